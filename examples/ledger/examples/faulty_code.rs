//! A serving process whose workflows and migration can end it, for the tests of crash attribution.

use std::process::{Command, ExitCode};
use std::time::Duration;

use quirelog::{App, Context, Migration, Result};

#[derive(Clone, Copy, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
enum Fault {
    StackOverflow,
    Abort,
    Exit,
    /// As the kernel ends a process that has used up its memory.
    KillAfterGrowth,
    Kill,
}

fn overflow_stack(depth: u64) -> u64 {
    if std::hint::black_box(depth) == u64::MAX { 0 } else { std::hint::black_box(overflow_stack(depth + 1)) }
}

fn kill_process() {
    _ = Command::new("sh").args(["-c", "kill -KILL $PPID"]).status();
}

fn end_process(fault: Fault) {
    match fault {
        Fault::StackOverflow => _ = overflow_stack(0),
        Fault::Abort => std::process::abort(),
        Fault::Exit => std::process::exit(3),
        Fault::Kill => kill_process(),
        Fault::KillAfterGrowth => {
            let mut blocks = Vec::new();
            for _ in 0..200 {
                blocks.push(std::hint::black_box(vec![1_u8; 2 << 20]));
                std::thread::sleep(Duration::from_millis(10));
            }
            kill_process();
        }
    }
}

/// `site` says where the workflow meets `fault`. The environment variable `IS_FIXED` removes the fault.
async fn run_faulty_workflow(context: Context, (site, fault): (String, Fault)) -> Result<()> {
    let meet_fault = move || {
        if std::env::var_os("IS_FIXED").is_none() {
            end_process(fault);
        }
        Result::<()>::Ok(())
    };
    if site == "start" {
        meet_fault()?;
    }
    context.wait_for_signal::<()>("proceed").await?;
    match site.as_str() {
        "function" => meet_fault()?,
        "transact" => context.transact("fail", |_| meet_fault()).await?,
        "attempt" => context.run("fail", async |_| meet_fault()).await?,
        "thread" => context.run("fail", async |_| tokio::task::spawn_blocking(meet_fault).await?).await?,
        _ => {}
    }
    Ok(())
}

/// Waits in an external call until the file at `path` exists.
async fn wait_for_file(context: Context, path: std::path::PathBuf) -> Result<()> {
    let poll_file = async |_| {
        while !path.exists() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        Ok(())
    };
    context.run("wait", poll_file).await
}

fn main() -> ExitCode {
    let migration = Migration::new(|db| {
        if db.prepare("SELECT 1 FROM sqlite_schema WHERE name = 'damaged'")?.exists([])? {
            end_process(Fault::StackOverflow);
        }
        Ok(())
    });
    App::new()
        .migration(1, migration)
        .workflow("run_faulty_workflow", run_faulty_workflow)
        .workflow("wait_for_file", wait_for_file)
        .serve()
}

//! A serving process whose workflows and migration can end it, for the tests of crash attribution.

use std::io::Write;
use std::process::{Command, ExitCode};
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use clap::Parser;
use quirelog::workflow::{Attempt, try_join_all};
use quirelog::{App, Context, Migration, Result, ServeOptions};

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

/// The environment variable `IS_FIXED` removes the fault.
fn meet_fault(fault: Fault) {
    if std::env::var_os("IS_FIXED").is_none() {
        end_process(fault);
    }
}

struct FaultyDestructor(Fault);

impl Drop for FaultyDestructor {
    fn drop(&mut self) {
        meet_fault(self.0);
    }
}

/// `site` says where the workflow meets `fault`.
async fn run_faulty_workflow(context: Context, (site, fault): (String, Fault)) -> Result<()> {
    let meet_fault = move || {
        meet_fault(fault);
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
        "eviction" => {
            let _guard = FaultyDestructor(fault);
            context.sleep("wait", Duration::from_secs(8)).await?;
        }
        _ => {}
    }
    Ok(())
}

async fn run_faulty_step(context: Context, fault: Fault) -> Result<()> {
    let step = context.transact("fail", |_| {
        meet_fault(fault);
        Ok(())
    });
    step.await
}

/// An input whose decoding meets the fault that it names, if any.
#[derive(serde::Deserialize)]
#[serde(from = "Option<Fault>")]
struct FaultyInput;

impl From<Option<Fault>> for FaultyInput {
    fn from(fault: Option<Fault>) -> Self {
        fault.into_iter().for_each(meet_fault);
        Self
    }
}

/// Waits in an external call until the file at `path` exists. Each attempt creates that path with the extension `started`.
async fn wait_for_file(context: Context, path: std::path::PathBuf) -> Result<()> {
    let poll_file = async |_| {
        std::fs::write(path.with_extension("started"), "")?;
        while !path.exists() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        Ok(())
    };
    context.run("wait", poll_file).await
}

/// As `wait_for_file`, for each of `paths` in turn.
async fn wait_for_files(context: Context, paths: Vec<std::path::PathBuf>) -> Result<()> {
    for path in paths {
        wait_for_file(context.clone(), path).await?;
    }
    Ok(())
}

/// One branch aborts on a spawned thread, each time `delay_ms` after the other branch has committed steps in this process.
async fn abort_beside_committing_branch(context: Context, delay_ms: u64) -> Result<()> {
    static CALL_COUNT: AtomicU32 = AtomicU32::new(0);
    let call = async |is_faulty: bool| {
        if !is_faulty {
            CALL_COUNT.fetch_add(1, Ordering::Relaxed);
            tokio::time::sleep(Duration::from_millis(20)).await;
            return Ok(());
        }
        while CALL_COUNT.load(Ordering::Relaxed) < 3 {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        tokio::time::sleep(Duration::from_millis(delay_ms)).await;
        Ok(tokio::task::spawn_blocking(|| end_process(Fault::Abort)).await?)
    };
    let run_branch = async |is_faulty| {
        for _ in 0..10_000 {
            context.run("call", async |_| call(is_faulty).await).await?;
        }
        Ok(())
    };
    try_join_all([true, false].map(run_branch)).await.map(drop)
}

/// Aborts on a spawned thread once it has removed the file at `path`. Each attempt writes its process id to that path with the
/// extension `started`.
async fn abort_after_file(context: Context, path: std::path::PathBuf) -> Result<()> {
    let call = async |_| {
        std::fs::write(path.with_extension("started"), std::process::id().to_string())?;
        while std::fs::remove_file(&path).is_err() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        Ok(tokio::task::spawn_blocking(|| end_process(Fault::Abort)).await?)
    };
    context.run("call", call).await
}

async fn make_marked_call(context: Context, call_marker: std::path::PathBuf) -> Result<()> {
    let call = async |_| {
        std::fs::write(&call_marker, "")?;
        tokio::time::sleep(Duration::from_secs(5)).await;
        Ok(())
    };
    context.run("call", call).await
}

/// Waits until `make_marked_call` has created `call_marker`, and removes it. It gives up after 5 s, since the engine runs
/// the suspects of a crash one at a time.
fn wait_for_call(call_marker: &str) {
    let deadline = Instant::now() + Duration::from_secs(5);
    while std::fs::remove_file(call_marker).is_err() && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(20));
    }
}

async fn make_slow_call(context: Context, duration_ms: u64) -> Result<()> {
    let call = async |_| {
        tokio::time::sleep(Duration::from_millis(duration_ms)).await;
        Ok(())
    };
    context.run("call", call).await
}

/// Makes overlapping calls of half a second, each of which appends its key to the file at `path`.
async fn log_calls(context: Context, (path, call_count): (std::path::PathBuf, usize)) -> Result<()> {
    let log_call = async |attempt: Attempt| {
        let mut file = std::fs::OpenOptions::new().append(true).create(true).open(&path)?;
        file.write_all(format!("{}\n", attempt.idempotency_key()).as_bytes())?;
        tokio::time::sleep(Duration::from_millis(500)).await;
        Ok(())
    };
    let make_calls = async |delay_ms| {
        context.sleep("delay", Duration::from_millis(delay_ms)).await?;
        for _ in 0..call_count {
            context.run("call", log_call).await?;
        }
        Ok(())
    };
    try_join_all([0, 250].map(make_calls)).await.map(drop)
}

/// Fails. A replay meets `fault` once the file at `path` exists.
async fn fail_in_replay(context: Context, (path, fault): (std::path::PathBuf, Fault)) -> Result<()> {
    if path.exists() {
        meet_fault(fault);
    }
    context.transact("fail", |db| Ok(db.execute_batch("SELECT * FROM absent_table")?)).await
}

/// Panics, which pauses it until another release is deployed. A replay meets `fault` once the file at `path` exists.
async fn panic_in_replay(_: Context, (path, fault): (std::path::PathBuf, Fault)) -> Result<()> {
    assert!(path.exists(), "{} is absent", path.display());
    meet_fault(fault);
    Ok(())
}

#[derive(Parser)]
struct CommandLine {
    #[command(flatten)]
    options: ServeOptions,
}

#[tokio::main]
async fn run_embedded(app: App) -> ExitCode {
    app.run(CommandLine::parse().options, std::future::pending())
        .await
        .map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}

/// The environment variable `IS_EMBEDDED` selects `App::run`, and `RELEASE` is the application's version.
fn main() -> ExitCode {
    let migration = Migration::new(|db| {
        if db.prepare("SELECT 1 FROM sqlite_schema WHERE name = 'damaged'")?.exists([])? {
            end_process(Fault::StackOverflow);
        }
        if db.prepare("SELECT 1 FROM sqlite_schema WHERE name = 'causes_kill'")?.exists([])? {
            end_process(Fault::Kill);
        }
        if db.prepare("SELECT 1 FROM sqlite_schema WHERE name = 'fatal_to_thread'")?.exists([])? {
            let mut statement = db.prepare("SELECT call_marker FROM fatal_to_thread")?;
            for call_marker in statement.query_map([], |row| row.get::<_, String>(0))? {
                wait_for_call(&call_marker?);
            }
            _ = std::thread::spawn(|| end_process(Fault::Abort)).join();
        }
        Ok(())
    });
    let app = App::new()
        .version(&std::env::var("RELEASE").unwrap_or_default())
        .migration(1, migration)
        .workflow("run_faulty_workflow", run_faulty_workflow)
        .workflow("run_faulty_step", run_faulty_step)
        .workflow("wait_for_file", wait_for_file)
        .workflow("wait_for_files", wait_for_files)
        .workflow("abort_beside_committing_branch", abort_beside_committing_branch)
        .workflow("abort_after_file", abort_after_file)
        .workflow("log_calls", log_calls)
        .workflow("make_marked_call", make_marked_call)
        .workflow("make_slow_call", make_slow_call)
        .workflow("fail_in_replay", fail_in_replay)
        .workflow("decode_input", async |_: Context, _: FaultyInput| Result::<()>::Ok(()))
        .workflow("panic_in_replay", panic_in_replay);
    if std::env::var_os("IS_EMBEDDED").is_some() { run_embedded(app) } else { app.serve() }
}

//! A program that owns its runtime, arguments and signals, and runs a serving process with `App::run`.
//!
//! `--release 2` adds a migration, a step with its version marker, and a workflow.

use clap::Parser;
use quirelog::{App, Context, Migration, Result, ServeOptions};
use tokio::signal::unix::{SignalKind, signal};

#[derive(Parser)]
struct Options {
    #[arg(long, env = "BILLING_RELEASE", default_value = "1")]
    release: u32,
    #[command(flatten)]
    serve: ServeOptions,
}

async fn post_event(context: &Context, name: &str) -> Result<()> {
    context.transact(name, |db| Ok(db.execute("INSERT INTO events(name) VALUES (?1)", [name]).map(drop)?)).await
}

async fn close_month(context: Context, release: u32) -> Result<()> {
    if release >= 2 && context.version("tax", 1).await >= 1 {
        post_event(&context, "tax").await?;
    }
    post_event(&context, "lock").await?;
    context.wait_for_signal::<bool>("approval").await?;
    post_event(&context, "close").await
}

fn create_app(release: u32) -> App {
    let app = App::new()
        .version(&release.to_string())
        .migration(1, Migration::from_sql("CREATE TABLE events(name TEXT NOT NULL)"))
        .workflow("close_month", move |context, (): ()| close_month(context, release));
    if release < 2 {
        return app;
    }
    app.migration(2, Migration::from_sql("CREATE UNIQUE INDEX events_by_name ON events(name)"))
        .workflow("audit", async |context: Context, (): ()| post_event(&context, "audit").await)
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    let mut terminate = signal(SignalKind::terminate())?;
    let shutdown_signal = async move { _ = terminate.recv().await };
    tokio::spawn(create_app(options.release).run(options.serve, shutdown_signal)).await?
}

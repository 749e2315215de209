//! The ledger application's binary: a serving process, or with `demo` a local cluster that shows the workflows.

mod demo;

use std::process::ExitCode;
use std::sync::Arc;

use clap::Parser;
use ledger::services::{FlakyBank, LogMailer};

#[global_allocator]
static ALLOCATOR: quirelog::Allocator = quirelog::Allocator;

/// Starts a temporary cluster, runs the example's workflows on it, and stops it
#[derive(Parser)]
#[command(name = "ledger demo", bin_name = "ledger demo")]
struct DemoOptions {}

fn main() -> anyhow::Result<ExitCode> {
    if std::env::args_os().nth(1).is_some_and(|argument| argument == "demo") {
        DemoOptions::parse_from(std::env::args_os().skip(1));
        return demo::run_demo().map(|()| ExitCode::SUCCESS);
    }
    Ok(ledger::create_app(Arc::new(FlakyBank::default()), Arc::new(LogMailer)).serve())
}

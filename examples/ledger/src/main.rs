//! The ledger application's binary: a serving process, or with `demo` a local cluster that shows the workflows.

use std::process::ExitCode;
use std::sync::Arc;

use ledger::services::{FlakyBank, LogMailer};

fn main() -> ExitCode {
    ledger::create_app(Arc::new(FlakyBank::default()), Arc::new(LogMailer)).serve()
}

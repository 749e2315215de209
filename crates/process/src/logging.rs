//! What a process writes to standard error: its log, and the error that ends it.

use std::fs::File;
use std::io::{IsTerminal, Write};
use std::os::fd::AsFd;
use std::process::ExitCode;
use std::sync::mpsc;
use std::time::Duration;

use parking_lot::Mutex;
use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::MakeWriter;

const MAX_QUEUED_LINE_COUNT: usize = 16_384;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

/// Dropping the guard waits for about a second at most, until the queued lines are written.
static QUEUE: Mutex<Option<(NonBlocking, WorkerGuard)>> = Mutex::new(None);

/// Logs to standard error: text on a terminal, otherwise one JSON object per line. `QUIRELOG_LOG` sets the filter.
pub fn init_logging() {
    install_subscriber(std::io::stderr);
}

/// As `init_logging`, for a node: a thread writes the lines, and those that a stalled reader leaves no room for are dropped.
/// A regular file has no reader, and is written directly, so that a kill loses no line. The process must end with `report_exit`.
pub fn init_queued_logging() {
    let stderr = std::io::stderr().as_fd().try_clone_to_owned().map(File::from);
    if stderr.and_then(|file| file.metadata()).is_ok_and(|metadata| metadata.is_file()) {
        return init_logging();
    }
    let builder = NonBlockingBuilder::default().buffered_lines_limit(MAX_QUEUED_LINE_COUNT).thread_name("log");
    let (writer, guard) = builder.finish(std::io::stderr());
    if install_subscriber(writer.clone()) {
        *QUEUE.lock() = Some((writer, guard));
    }
}

/// Returns false if there is one already, such as that of an application that embeds the engine.
fn install_subscriber(writer: impl for<'a> MakeWriter<'a> + Send + Sync + 'static) -> bool {
    let filter = EnvFilter::try_from_env("QUIRELOG_LOG").unwrap_or_else(|_| EnvFilter::new("warn,quirelog=info"));
    // By default a failed write is reported with `eprintln!`, which then panics in whichever task was logging.
    let builder = tracing_subscriber::fmt().with_env_filter(filter).with_writer(writer).log_internal_errors(false);
    if std::io::stderr().is_terminal() { builder.try_init() } else { builder.json().try_init() }.is_ok()
}

/// Prints an error with its causes, flushes the log, and converts the result to an exit code.
pub fn report_exit(result: anyhow::Result<()>) -> ExitCode {
    let message = result.err().map(|error| format!("error: {error:#}\n"));
    match (QUEUE.lock().take(), &message) {
        (Some((mut writer, guard)), _) => {
            _ = message.as_ref().map(|message| writer.write_all(message.as_bytes()));
            flush_queue(guard);
        }
        (None, Some(message)) => eprint!("{message}"),
        (None, None) => {}
    }
    if message.is_some() { ExitCode::FAILURE } else { ExitCode::SUCCESS }
}

/// With a full queue the guard prints to standard output, which may be the same stalled pipe.
fn flush_queue(guard: WorkerGuard) {
    let (sender, receiver) = mpsc::channel::<()>();
    if std::thread::Builder::new().spawn(move || drop((guard, sender))).is_ok() {
        _ = receiver.recv_timeout(FLUSH_TIMEOUT);
    }
}

//! The `quirelog` binary.

mod credentials;
mod operator;
mod recovery;

use std::io::Write;
use std::process::ExitCode;

use clap::{Parser, Subcommand};
use quirelog::{App, ServeOptions};
use quirelog_dev::{DevOptions, run_dev_cluster};
use quirelog_process::{init_logging, init_queued_logging, parse_options, report_exit, wait_for_shutdown_signal};
use quirelog_s3::{S3Options, S3Server};
use quirelog_store::{InitOptions, StoreOptions, initialize_store, run_store_node};
use tokio::runtime::Builder;

#[global_allocator]
static ALLOCATOR: quirelog::Allocator = quirelog::Allocator;

/// A durable execution engine in which every session owns a SQLite database.
#[derive(Parser)]
#[command(name = "quirelog", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a whole local cluster, one process per node
    Dev(DevOptions),
    /// Format the data directory of a founding store node of a new cluster. Use the same options on all, apart from --data-dir and --node-id
    InitStore(InitOptions),
    /// Force a stopped store node to continue without its lost peers. This can lose acknowledged steps
    RecoverStore(Box<recovery::RecoverCommand>),
    /// Run one store node
    Store(StoreOptions),
    /// Run one serving process with the built-in workflows
    Serve(Box<ServeOptions>),
    /// Run the in-memory server that the test engines of the Python and TypeScript SDKs start. It ends when its standard input is closed
    TestServer,
    /// Run the S3 emulator
    S3(S3Options),
    #[command(flatten)]
    Operator(operator::OperatorCommand),
    /// Create the cluster's certificate authority, if it is missing, and a certificate for each node
    Certificates(credentials::CertificateOptions),
    /// Manage the bearer tokens of the HTTP API
    #[command(subcommand)]
    Token(credentials::TokenCommand),
}

/// Ends without the destructors of C libraries. Background tasks may still run, and a TLS handshake that starts after the
/// destructor of aws-lc aborts the process.
#[expect(unsafe_code)]
fn main() {
    let status = i32::from(run_command() != ExitCode::SUCCESS);
    _ = std::io::stdout().flush();
    // SAFETY: `_exit` has no precondition.
    unsafe { libc::_exit(status) }
}

fn run_command() -> ExitCode {
    match parse_options::<Cli>().command {
        Command::Dev(options) => run_async(run_dev_cluster(options)),
        Command::InitStore(options) => report_exit(initialize_store(options)),
        Command::RecoverStore(command) => run_async(command.recover_store()),
        Command::Store(options) => {
            init_queued_logging();
            let mut builder = Builder::new_multi_thread();
            if std::env::var_os("TOKIO_WORKER_THREADS").is_none() {
                builder.worker_threads(count_store_threads(&options));
            }
            run_on_runtime(&mut builder, run_store_node(options))
        }
        Command::Serve(options) => App::new().serve_with(*options),
        Command::TestServer => {
            run_on_runtime(Builder::new_multi_thread().worker_threads(2), quirelog::testing::run_test_server())
        }
        Command::S3(options) => {
            init_queued_logging();
            run_async(run_s3_server(options))
        }
        Command::Operator(command) => run_async(operator::run_command(command)),
        Command::Certificates(options) => report_exit(credentials::create_certificates(options)),
        Command::Token(command) => report_exit(credentials::run_token_command(command)),
    }
}

/// A store node's work comes in small pieces, each of which wakes an idle worker if there is one. So workers beyond the
/// need only cost CPU time: see journal/store-writes-and-packets.md.
fn count_store_threads(options: &StoreOptions) -> usize {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    (core_count / 4).max(options.raft_threads as usize + 1).min(core_count)
}

fn run_async(command: impl Future<Output = anyhow::Result<()>>) -> ExitCode {
    run_on_runtime(&mut Builder::new_multi_thread(), command)
}

fn run_on_runtime(builder: &mut Builder, command: impl Future<Output = anyhow::Result<()>>) -> ExitCode {
    init_logging();
    report_exit(builder.enable_all().build().map_err(Into::into).and_then(|runtime| {
        let result = runtime.block_on(command);
        // A shutdown without a wait detaches threads while they exit, which can crash in glibc: see
        // journal/bug-crash-at-exit.md.
        std::mem::forget(runtime);
        result
    }))
}

async fn run_s3_server(options: S3Options) -> anyhow::Result<()> {
    let shutdown_signal = wait_for_shutdown_signal();
    tokio::select! {
        result = S3Server::bind(options).await?.serve() => result,
        () = shutdown_signal => Ok(()),
    }
}

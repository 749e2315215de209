//! The `quirelog-bench` command.

use clap::Parser;
use quirelog_bench::bulk_router::{BulkRouterOptions, run_bulk_router};
use quirelog_bench::fleet::{FleetCommand, run_fleet_command};
use quirelog_bench::floor::{BaselineHopOptions, run_baseline_hop};
use quirelog_bench::interactive::{InteractiveOptions, run_interactive};
use quirelog_bench::operations::{OperationsOptions, run_operations};
use quirelog_bench::overload::{OverloadOptions, run_overload};
use quirelog_bench::post_invoice::{PostInvoiceOptions, run_post_invoice};
use quirelog_bench::workflows::long_workflow::{LongWorkflowOptions, run_long_workflows};
use quirelog_bench::workflows::sleepers::{SleepersOptions, run_sleepers};
use quirelog_bench::workflows::workers::{WorkersOptions, run_workers};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Open-loop benchmarks that check every answer
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Post invoices to many small ledgers at a list of rates, optionally on PostgreSQL too
    PostInvoice(PostInvoiceOptions),
    /// Compare the locking policies of interactive transactions on a busy ledger, with clients that stall
    Interactive(InteractiveOptions),
    /// Time every other operation over HTTP and through the library, on a small and a large ledger
    Operations(OperationsOptions),
    /// Measure the serving processes' memory with a million sleeping workflows and with none
    Sleepers(SleepersOptions),
    /// Measure the CPU time of a step over one long workflow
    LongWorkflow(LongWorkflowOptions),
    /// Time the loss of a worker and a long replay, and measure a worker's memory with sleeping workflows
    Workers(WorkersOptions),
    /// Offer multiples of the capacity, then flood one ledger beside ordinary ones
    Overload(OverloadOptions),
    #[command(flatten)]
    Fleet(FleetCommand),
    /// Run one hop of the probe that times three round trips and an fsync between separate machines
    BaselineHop(BaselineHopOptions),
    /// Spread one bucket over several S3 emulators, for the processes of this machine
    BulkRouter(BulkRouterOptions),
}

/// With one worker per core, the thread that paces arrivals spends its time waking them. At 90,000 steps/s it then
/// sends 1% of the requests 4 ms late, and that delay counts as latency.
fn choose_worker_count() -> anyhow::Result<usize> {
    Ok((std::thread::available_parallelism()?.get() * 3 / 4).clamp(2, 12))
}

fn main() -> anyhow::Result<()> {
    let command = Command::parse();
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    if std::env::var_os("TOKIO_WORKER_THREADS").is_none() {
        builder.worker_threads(choose_worker_count()?);
    }
    builder.enable_all().build()?.block_on(run_command(command))
}

async fn run_command(command: Command) -> anyhow::Result<()> {
    quirelog_process::reserve_descriptors();
    let benchmark = async {
        match command {
            Command::PostInvoice(options) => run_post_invoice(options).await,
            Command::Interactive(options) => run_interactive(options).await,
            Command::Operations(options) => run_operations(options).await,
            Command::Sleepers(options) => run_sleepers(options).await,
            Command::LongWorkflow(options) => run_long_workflows(options).await,
            Command::Workers(options) => run_workers(options).await,
            Command::Overload(options) => run_overload(options).await,
            Command::BaselineHop(options) => run_baseline_hop(options).await,
            Command::BulkRouter(options) => run_bulk_router(options).await,
            Command::Fleet(command) => run_fleet_command(command).await,
        }
    };
    // Dropping the benchmark stops its processes and removes their data.
    tokio::select! {
        result = benchmark => result,
        () = quirelog_process::wait_for_shutdown_signal() => anyhow::bail!("interrupted"),
    }
}

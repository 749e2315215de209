//! The random mix of operations. The first ledgers get most of the traffic, and every other one is large.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use quirelog_process::parse_duration;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::ledger::{LARGE_DOCUMENT_COUNT, Probe, SMALL_DOCUMENT_COUNT, StepKind};
use crate::record::Ledger;
use crate::servers::{Route, Servers};

#[derive(Clone, Debug, clap::Parser)]
pub struct WorkloadOptions {
    /// How long to generate load. The check follows
    #[arg(long, value_parser = parse_duration, default_value = "60s")]
    pub duration: Duration,
    /// Number of ledgers
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
    pub ledgers: u16,
    /// Number of concurrent clients
    #[arg(long, default_value_t = 32)]
    pub clients: u16,
    /// Each client's delay between operations
    #[arg(long, value_parser = parse_duration, default_value = "10ms")]
    pub think_time: Duration,
    /// Largest difference between the clocks of two serving processes, allowed for when checking timers
    #[arg(long, value_parser = parse_duration, default_value = "0s")]
    pub max_clock_skew: Duration,
}

/// Creates ledgers, loads them for as long as `faults` runs, and checks them.
pub async fn run_workload(
    servers: &Servers<'_>,
    options: &WorkloadOptions,
    faults: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let document_counts = [SMALL_DOCUMENT_COUNT, LARGE_DOCUMENT_COUNT].into_iter().cycle().take(options.ledgers.into());
    let ledgers = join_all(document_counts.map(|document_count| Ledger::create(servers, document_count))).await;
    let Some(ledgers) = ledgers.into_iter().collect::<Option<Vec<_>>>() else { return Ok(()) };
    eprintln!("load started");

    let stop = CancellationToken::new();
    let run_client = async |_| {
        while !stop.is_cancelled() {
            let index = (rand::random::<f64>().powi(2) * ledgers.len() as f64) as usize;
            run_random_operation(&ledgers[index], &ledgers[rand::random_range(0..ledgers.len())]).await;
            sleep(options.think_time).await;
        }
    };
    let run_faults = async {
        let _stop_guard = stop.drop_guard_ref();
        faults.await
    };
    tokio::join!(run_faults, join_all((0..options.clients).map(run_client))).0?;
    eprintln!("load ended");
    try_join_all(ledgers.into_iter().map(|ledger| ledger.finish(options.max_clock_skew))).await?;
    Ok(())
}

async fn run_random_operation(ledger: &Ledger<'_>, other_ledger: &Ledger<'_>) -> Option<()> {
    let route = Route::Any;
    match rand::random_range(0..1000) {
        0..300 => ledger.commit_step(route, ledger.build_small_step()).await,
        300..580 => ledger.attempt_step(route, ledger.build_small_step()).await.then_some(()),
        580..590 => ledger.attempt_step(route, ledger.build_rewrite_step()).await.then_some(()),
        590..595 => ledger.attempt_step(route, ledger.build_delete_step()).await.then_some(()),
        595..615 => ledger.attempt_step(route, ledger.build_step(StepKind::ViolateConstraint)).await.then_some(()),
        615..680 => ledger.repeat_earlier_step(route).await.then_some(()),
        680..900 => ledger.attempt_query(route, Probe::Summary).await.ok(),
        900..902 => ledger.move_to(route, &other_ledger.get_status(route).await?.owner?).await,
        902..930 => ledger.attempt_query(route, Probe::Scan).await.ok(),
        930..955 => ledger.run_workflow().await,
        955..968 => ledger.attempt_maintenance(route, "checkpoint").await.ok(),
        968..973 => ledger.attempt_maintenance(route, "offload").await.ok(),
        973..978 => ledger.attempt_maintenance(route, "promote").await.ok(),
        978..982 => ledger.attempt_maintenance(route, "compact").await.ok(),
        982..988 => ledger.attempt_maintenance(route, "cleanup").await.ok(),
        988..990 => ledger.attempt_maintenance(route, "vacuum").await.ok(),
        990..992 => ledger.verify(route).await,
        992..994 => ledger.check_clone().await,
        994..996 => ledger.check_import().await,
        _ => check_snapshot(ledger).await,
    }
}

/// Reads a snapshot after the ledger has dropped its packs, and for half of them before that too.
async fn check_snapshot(ledger: &Ledger<'_>) -> Option<()> {
    let mut snapshot = ledger.create_snapshot(Route::Any).await?;
    if rand::random() {
        ledger.scan_snapshot(Route::Any, &mut snapshot).await?;
    }
    ledger.replace_all_packs(Route::Any).await?;
    ledger.scan_snapshot(Route::Any, &mut snapshot).await?;
    ledger.release_snapshot(Route::Any, snapshot).await
}

//! Brings a new fleet to the steady state of its hot tier.
//!
//! A clone has no tail and no garbage, and at the fleet's rate a quiet ledger needs hours for one cycle of checkpoint,
//! merge and promotion. So each ledger first gets a random number of steps, which leaves it at a random phase of that
//! cycle.

use std::time::Instant;

use anyhow::Context;
use futures::{StreamExt, TryStreamExt, stream};
use quirelog_testkit::FaultSettings;
use rand::RngExt;
use rand::rngs::SmallRng;

use super::cluster::{FleetCluster, build_normal_bulk_settings};
use super::hot_budget::{UNLIMITED_BUDGET_BYTES, set_hot_budget};
use super::ledger::WORKFLOW_TIMEOUT;
use super::run::Fleet;
use super::step::Operation;

const CONCURRENT_LEDGER_COUNT: usize = 192;

#[derive(clap::Args)]
#[command(next_help_heading = "Scenario")]
pub struct AgingOptions {
    /// Before the run, each small ledger gets a uniformly random number of requests up to this
    #[arg(long, value_name = "COUNT", default_value_t = 400)]
    small_aging_requests: u32,
    /// The same for each large ledger
    #[arg(long, value_name = "COUNT", default_value_t = 6_000)]
    large_aging_requests: u32,
}

/// Leaves the hot budget unlimited, so that the steady state is the one without pressure.
pub async fn age_ledgers(cluster: &FleetCluster, fleet: &Fleet, options: &AgingOptions) -> anyhow::Result<()> {
    set_hot_budget(&cluster.client, UNLIMITED_BUDGET_BYTES).await?;
    cluster.bulk.set_faults(FaultSettings::default()).await?;
    let started_at = Instant::now();
    // Large ledgers take the longest, so they start first.
    let request_counts = stream::iter(fleet.ledgers.iter().rev()).map(async |ledger| {
        let mut rng: SmallRng = rand::make_rng();
        let max_count = if ledger.is_large { options.large_aging_requests } else { options.small_aging_requests };
        let request_count = rng.random_range(0..=max_count);
        for _ in 0..request_count {
            let operation = Operation::generate(&mut rng, ledger.file.invoice_count);
            let result = ledger.send_request(&fleet.client, operation).await;
            result.with_context(|| format!("cannot age {}", ledger.session_id))?;
        }
        ledger.resolve_requests(&fleet.client, WORKFLOW_TIMEOUT).await?;
        anyhow::Ok(u64::from(request_count))
    });
    let request_counts: Vec<u64> = request_counts.buffer_unordered(CONCURRENT_LEDGER_COUNT).try_collect().await?;
    println!("aging: {} requests in {:.0?}", request_counts.iter().sum::<u64>(), started_at.elapsed());
    cluster.bulk.set_faults(build_normal_bulk_settings()).await
}

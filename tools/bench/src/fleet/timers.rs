//! The month-end scenario: many timers are due in the same second, beside the ordinary steps.

use std::time::Duration;

use anyhow::ensure;
use futures::{StreamExt, TryStreamExt, stream};
use jiff::Timestamp;
use quirelog_process::parse_duration;

use super::run::{Fleet, FleetOptions, format_stats};
use super::step::{Invoice, Operation};
use crate::load::LatencyStats;

const CONCURRENT_START_COUNT: usize = 256;
const BASELINE_S: f64 = 5.0;

#[derive(clap::Args)]
pub struct TimersOptions {
    #[command(flatten)]
    fleet: FleetOptions,
    /// Number of timers, spread evenly over the ledgers. Each posts an invoice
    #[arg(long, value_name = "COUNT", default_value_t = 50_000)]
    timers: u64,
    /// Time until they are due, in which they must all be created
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "40s")]
    before: Duration,
    /// Duration of the load after they are due
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "20s")]
    after: Duration,
}

pub async fn run_scenario(options: TimersOptions) -> anyhow::Result<()> {
    let (_cluster, fleet) = Fleet::create("timers", &options.fleet).await?;
    let due_instant = tokio::time::Instant::now() + options.before;
    let due_at = Timestamp::from_millisecond(Timestamp::now().as_millisecond())? + options.before;
    let script = async {
        let mut rng = rand::make_rng();
        let starts = stream::iter((0..options.timers).zip(fleet.ledgers.iter().cycle())).map(|(index, ledger)| {
            let (invoice, wake_at) = (Invoice::generate(&mut rng), due_at + Duration::from_millis(index % 1_000));
            ledger.send_request(&fleet.client, Operation::ScheduledInvoice { invoice, wake_at })
        });
        starts.buffer_unordered(CONCURRENT_START_COUNT).try_collect::<()>().await?;
        ensure!(Timestamp::now() < due_at, "the timers were due before all were created; raise --before");
        fleet.record_event("timers created");
        tokio::time::sleep_until(due_instant).await;
        Ok(fleet.record_event("timers due"))
    };
    let due_at_s = fleet.run_load(options.before + options.after, script).await?;
    fleet.print_latency("before the timers", due_at_s - BASELINE_S..due_at_s, |_| true);
    fleet.print_latency("after the timers", due_at_s.., |_| true);

    let mut stats = LatencyStats::default();
    for delay in fleet.finish().await? {
        stats.record(delay, true);
    }
    println!("timer lateness: {}", format_stats(&stats));
    ensure!(stats.get_success_count() == options.timers, "expected {} timers to fire", options.timers);
    Ok(())
}

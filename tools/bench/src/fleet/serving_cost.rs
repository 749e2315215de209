//! What the serving processes and the bucket did in a period.

use std::time::Instant;

use quirelog_testkit::Stats;

use super::cluster::{BYTES_PER_MIB, format_bulk_traffic};
use super::monitor::Monitor;

const COUNTERS: [&str; 5] = [
    "quirelog_commits_total",
    "quirelog_transactions_with_page_miss_total",
    "quirelog_forwarded_requests_total",
    "quirelog_session_opens_total",
    "process_cpu_seconds_total",
];

pub struct CostSample {
    taken_at: Instant,
    totals: [f64; COUNTERS.len()],
    bulk: Stats,
}

impl CostSample {
    pub async fn take(monitor: &Monitor) -> anyhow::Result<Self> {
        let taken_at = Instant::now();
        let (totals, bulk) = tokio::try_join!(monitor.sum_metrics(COUNTERS), monitor.bulk.get_stats())?;
        Ok(Self { taken_at, totals, bulk })
    }

    pub fn print_increase(&self, earlier: &Self, steps_per_s: f64) {
        let duration_s = (self.taken_at - earlier.taken_at).as_secs_f64();
        println!(
            "{}; {} objects of {:.0} MiB",
            format_bulk_traffic(&earlier.bulk, &self.bulk, steps_per_s * duration_s),
            self.bulk.object_count,
            self.bulk.stored_bytes as f64 / BYTES_PER_MIB
        );
        let [commit_count, miss_count, forward_count, open_count, cpu_s] =
            std::array::from_fn(|index| self.totals[index] - earlier.totals[index]);
        println!(
            "serving processes: {:.0} commits/s, {:.0} us of CPU each; {:.2}% had a page miss; {forward_count} \
             forwarded requests, {open_count} opens",
            commit_count / duration_s,
            1e6 * cpu_s / commit_count,
            100.0 * miss_count / commit_count,
        );
    }
}

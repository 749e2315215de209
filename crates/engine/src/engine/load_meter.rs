//! Measures the load that the control group rebalances by: the workers' busy time, divided among the slots in
//! proportion to their steps.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use quirelog_format::SlotId;
use quirelog_protocol::heartbeat::FULL_LOAD;
use quirelog_watchdog::get_suspended_time;
use tokio::runtime::RuntimeMetrics;

pub struct LoadMeter<'a> {
    workers: RuntimeMetrics,
    /// By `SlotId`, since the last report.
    step_counts: &'a [AtomicU32],
    reported_at: Instant,
    reported_busy_time: Duration,
}

impl<'a> LoadMeter<'a> {
    pub fn new(workers: RuntimeMetrics, step_counts: &'a [AtomicU32]) -> Self {
        Self { workers, step_counts, reported_at: Instant::now(), reported_busy_time: Duration::ZERO }
    }

    /// Returns the load of each slot that had steps since the last call.
    pub fn take_load(&mut self) -> Vec<(SlotId, u32)> {
        let worker_count = self.workers.num_workers();
        let total_busy_time: Duration =
            (0..worker_count).map(|index| self.workers.worker_total_busy_duration(index)).sum();
        let busy_time = total_busy_time.saturating_sub(get_suspended_time() + self.reported_busy_time);
        self.reported_busy_time += busy_time;
        let elapsed = std::mem::replace(&mut self.reported_at, Instant::now()).elapsed();
        let busy_share = busy_time.div_duration_f64(elapsed * worker_count as u32).min(1.0);

        let slots = (0..).map(SlotId).zip(self.step_counts);
        let used_slots = slots.filter(|(_, count)| count.load(Ordering::Relaxed) > 0);
        let step_counts: Vec<_> = used_slots.map(|(slot, count)| (slot, count.swap(0, Ordering::Relaxed))).collect();
        let step_count: f64 = step_counts.iter().map(|&(_, count)| f64::from(count)).sum();
        let load_per_step = busy_share * f64::from(FULL_LOAD) / step_count;
        step_counts.into_iter().map(|(slot, count)| (slot, (f64::from(count) * load_per_step).round() as u32)).collect()
    }
}

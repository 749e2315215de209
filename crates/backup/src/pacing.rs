//! Ends an archiver's interval early, so that a load that starts within it does not fill the shard and cause a gap.

use std::time::Duration;

use quirelog_format::ShardId;
use quirelog_protocol::Store;
use quirelog_protocol::shard::{Query, Reply};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::fetch_status;

/// An upload is due once the free room has shrunk by one part in this.
const CAPACITY_DIVISOR: u64 = 8;
/// In a larger room an upload is due as in this one, which keeps the queue in the store nodes' memory.
const MAX_PACED_ROOM_BYTES: u64 = 128 << 20;
/// The room is polled as often as this rate would fill it, so at least every 0.5 s.
const MAX_FILL_BYTES_PER_SECOND: f64 = (256 << 20) as f64;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns at `deadline`, or as soon as steps have taken a part of the free room of `shard`.
pub async fn wait_until_upload_is_due(store: &dyn Store, shard: ShardId, deadline: Instant) {
    let has_time = deadline > Instant::now() + MIN_POLL_INTERVAL;
    if !has_time || timeout_at(deadline, wait_for_less_capacity(store, shard)).await == Ok(None) {
        sleep_until(deadline).await;
    }
}

/// Returns `None` if the backup is off or the shard does not answer.
async fn wait_for_less_capacity(store: &dyn Store, shard: ShardId) -> Option<()> {
    // The room in the budget, and that below `MAX_PACED_ROOM_BYTES`.
    let mut peaks_bytes = [0; 2];
    loop {
        let status = fetch_status(store, shard).await.ok().filter(|status| status.retention_ms > 0)?;
        let Ok(Reply::Usage(usage)) = store.query(shard, Query::GetUsage).await else { return None };
        let queue_bytes = status.end_position - status.start_position;
        let limits_bytes = [usage.hot_budget_bytes.saturating_sub(usage.hot_bytes), MAX_PACED_ROOM_BYTES];
        let capacities_bytes = limits_bytes.map(|limit_bytes| limit_bytes.saturating_sub(queue_bytes));
        for (peak_bytes, capacity_bytes) in peaks_bytes.iter_mut().zip(capacities_bytes) {
            *peak_bytes = capacity_bytes.max(*peak_bytes);
            if queue_bytes > 0 && capacity_bytes < *peak_bytes - *peak_bytes / CAPACITY_DIVISOR {
                return Some(());
            }
        }
        let free_bytes = capacities_bytes[0].min(capacities_bytes[1]);
        sleep(Duration::from_secs_f64(free_bytes as f64 / MAX_FILL_BYTES_PER_SECOND).max(MIN_POLL_INTERVAL)).await;
    }
}

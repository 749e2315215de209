//! Which shards do not answer this process, and the operator's way to end a shard's wait for the bucket.

use std::time::Duration;

use futures::future::join_all;
use quirelog_format::ShardId;
use quirelog_protocol::shard::Query;
use tokio::time::{Instant, sleep, timeout};

use super::RollbackDetector;
use super::monitor::SHARD_TIMEOUT;

/// Longer than an election.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// Twice a shard's hold.
const SKIP_TIMEOUT: Duration = Duration::from_secs(10);
const SKIP_RETRY_DELAY: Duration = Duration::from_millis(200);

impl RollbackDetector {
    /// The shards that have left a poll unanswered for `SILENCE_TIMEOUT`, or have not answered since the start.
    pub fn list_unavailable_shards(&self) -> Vec<ShardId> {
        let status = self.status.borrow();
        let is_unavailable = |shard: &ShardId| {
            let status = &status.shards[usize::from(shard.0)];
            status.receipt.is_none() || status.unanswered_since.is_some_and(|time| time.elapsed() > SILENCE_TIMEOUT)
        };
        self.list_shards().filter(is_unavailable).collect()
    }

    pub(super) fn record_poll_start(&self, shard: ShardId) {
        self.status.send_if_modified(|status| {
            status.shards[usize::from(shard.0)].unanswered_since.get_or_insert_with(Instant::now);
            false
        });
    }

    /// Reports an empty bucket to each shard that awaits its check, on the operator's word that no store disk was restored. The
    /// shards still check the receipts of the serving processes. Returns the shards that do not serve afterwards: those that do not
    /// answer, and those whose absent node may be the survivor of a forced recovery.
    pub async fn skip_bucket_checks(&self) -> Vec<ShardId> {
        let skip_checks = async |shard| {
            while timeout(SKIP_RETRY_DELAY, self.poll_shard(shard)).await != Ok(true) {
                if let Some(hold_id) = self.fetch_history_status(shard).await.and_then(|status| status.hold_id) {
                    tracing::warn!(%shard, "skipping the check of the bucket, as the operator has asked");
                    let report = Query::ReportBucketCheck { hold_id, histories: Vec::new() };
                    let _ = timeout(SHARD_TIMEOUT, self.store.query(shard, report)).await;
                }
                sleep(SKIP_RETRY_DELAY).await;
            }
            self.wait_for_current_history(shard).await.is_ok()
        };
        let skips = self
            .list_shards()
            .map(async |shard| (timeout(SKIP_TIMEOUT, skip_checks(shard)).await != Ok(true)).then_some(shard));
        join_all(skips).await.into_iter().flatten().collect()
    }
}

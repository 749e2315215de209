//! Keeps the retry of a client that binds no sequence from running again after a delete.
//!
//! Such a retry has the same bytes as a new write, and the keys that would tell them apart are deleted with the session. So
//! the shard keeps the time of each id's last delete, and for the retention after it, such a client must bind its writes. See
//! journal/reuse-of-deleted-ids.md.

use std::sync::Arc;
use std::time::Duration;

use quirelog_format::{SessionId, ShardId};
use quirelog_protocol::StoreError;
use quirelog_protocol::shard::{Command, Query, Rejection, Reply, ShardSequence};

use super::Engine;
use crate::clock::{format_time, wait_briefly_for_clock_check, wait_for_clock_check};
use crate::error::{Error, ErrorCode, Result};

const DATING_RETRY_DELAY: Duration = Duration::from_secs(1);

impl Engine {
    /// Call it before each delete. `last_delete` is the tombstone that precedes the incarnation.
    pub async fn record_delete_time(&self, session: &SessionId, last_delete: Option<ShardSequence>) -> Result<()> {
        wait_briefly_for_clock_check(&*self.clock).await;
        let time = self.clock.read_commit_time();
        let command = Command::RecordDeleteTime {
            session: session.clone(),
            previous_delete: last_delete.unwrap_or_default(),
            time_ms: time.latest_ms(),
            earliest_ms: (time.lead_ms != 0).then(|| time.compute_lower_bound_ms()),
        };
        Ok(self.store.submit(self.find_shard(session), command).await.map(drop)?)
    }

    /// Fails unless the retention has passed since `last_delete`, the tombstone of `session`.
    pub(super) async fn check_unbound_write(&self, session: &SessionId, last_delete: ShardSequence) -> Result<()> {
        let deleted_at_ms = self.fetch_delete_time_ms(session).await.map_err(Error::mark_not_committed)?;
        let end_ms = deleted_at_ms.saturating_add(self.config.limits.retention.as_millis() as u64);
        if end_ms <= self.clock.read_time().earliest_ms() {
            return Ok(());
        }
        let detail = format!(
            "session {:?} was deleted, so until {} a write with an Idempotency-Key, or a workflow start, needs the header \
             Quirelog-Bound-Sequence; if this request is new, send it with -H 'Quirelog-Bound-Sequence: {}'; if it is a retry \
             from before the delete, it may have committed then",
            session.as_str(),
            format_time(end_ms),
            last_delete.0
        );
        Err(Error::new(ErrorCode::IdempotencyConflict, detail).mark_not_committed())
    }

    async fn fetch_delete_time_ms(&self, session: &SessionId) -> Result<u64> {
        let shard = self.find_shard(session);
        match self.store.query(shard, Query::GetDeleteTime(session.clone())).await {
            Ok(Reply::DeleteTime { time_ms }) => Ok(time_ms),
            Ok(_) => Err(Error::from_unexpected_reply("GetDeleteTime")),
            Err(StoreError::Rejected(Rejection::NotFound)) => self.date_tombstones(shard).await,
            Err(error) => Err(error.into()),
        }
    }

    /// Returns the time from which the tombstones count whose delete has no recorded time.
    async fn date_tombstones(&self, shard: ShardId) -> Result<u64> {
        match self.store.submit(shard, Command::DateTombstones { time_ms: self.clock.read_time().latest_ms() }).await? {
            Reply::DeleteTime { time_ms } => Ok(time_ms),
            _ => Err(Error::from_unexpected_reply("DateTombstones")),
        }
    }
}

/// Makes the tombstones that an earlier release left in `shard` without a time count from this first start after the upgrade.
pub(super) async fn date_upgraded_tombstones(engine: Arc<Engine>, shard: ShardId) {
    loop {
        wait_for_clock_check(&*engine.clock).await;
        let result = match engine.store.query(shard, Query::FindUndatedTombstone).await {
            Ok(_) => engine.date_tombstones(shard).await.map(drop),
            Err(StoreError::Rejected(Rejection::NotFound)) => Ok(()),
            Err(error) => Err(error.into()),
        };
        let Err(error) = result else { return };
        tracing::debug!(%shard, %error, "cannot date the shard's tombstones");
        tokio::time::sleep(DATING_RETRY_DELAY).await;
    }
}

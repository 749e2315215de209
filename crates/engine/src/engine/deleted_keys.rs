//! Keeps the keyed retry of a client that binds no sequence from running again after a delete.
//!
//! A session's keys are deleted with it, so its shard keeps the hashes of the last ones, and the range of all their
//! positions in the journal's index. See journal/bug-keyed-retry-after-delete.md.

use std::time::Duration;

use quirelog_format::SessionId;
use quirelog_protocol::StoreError;
use quirelog_protocol::shard::{Command, Query, Rejection, Reply, ShardSequence};
use rusqlite::Connection;
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_64;

use super::{BoundSession, Engine};
use crate::clock::wait_briefly_for_clock_check;
use crate::error::{Error, ErrorCode, Result};
use crate::idempotency_key::canonicalize_key;
use crate::journal::{compute_position, find_position_range, has_more_entries, is_restored, list_recent_keys};
use crate::session::{Session, Step};

const REQUIRED_CLUSTER_VERSION: u32 = 4;
const RECORDED_ENTRY_COUNT: u32 = 4_096;
/// Of a shard's share, and below the use at which steps are refused. From here on a delete is needed to free space, so it
/// succeeds although the journal cannot be read within `URGENT_READ_TIMEOUT`.
const URGENT_USE_PERCENT: u64 = 70;
const URGENT_READ_TIMEOUT: Duration = Duration::from_secs(5);

/// See `Command::RecordDeletedKeys`.
#[derive(Debug)]
struct KeySummary {
    key_hashes: Vec<u64>,
    is_complete: bool,
    position_range: Option<(i64, i64)>,
}

impl KeySummary {
    /// Any key may have been used.
    const UNREADABLE: Self =
        Self { key_hashes: Vec::new(), is_complete: false, position_range: Some((i64::MIN, i64::MAX)) };

    fn read(connection: &Connection) -> Result<Self> {
        Ok(Self {
            key_hashes: list_recent_keys(connection, RECORDED_ENTRY_COUNT)?.iter().map(|key| hash_key(key)).collect(),
            is_complete: !has_more_entries(connection, RECORDED_ENTRY_COUNT)?,
            position_range: find_position_range(connection)?,
        })
    }
}

impl Engine {
    /// Fails while the keys may become readable later, unless the delete is urgent. A damaged journal is no failure.
    pub async fn record_deleted_keys(&self, session: &Session) -> Result<()> {
        if !self.supports_deleted_keys() {
            return Ok(());
        }
        let read = async { session.read(|step| KeySummary::read(step.get_engine_connection())).await?.wait().await? };
        let is_urgent = session.pages().has_bulk_packs() && self.is_shard_nearly_full(session).await?;
        let result = if is_urgent { timeout(URGENT_READ_TIMEOUT, read).await } else { Ok(read.await) };
        let keys = match result {
            Ok(Ok(keys)) => keys,
            Ok(Err(error)) if error.is_ownership_lost || (error.is_retryable() && !is_urgent) => return Err(error),
            failure => {
                tracing::warn!(session = %session.id(), ?failure, "cannot read the keys of the session before its delete");
                KeySummary::UNREADABLE
            }
        };
        self.submit_key_summary(session.id(), session.pages().last_delete(), keys).await
    }

    /// As `record_deleted_keys`, for a session that cannot be opened.
    pub async fn record_unreadable_keys(&self, session: &SessionId, last_delete: Option<ShardSequence>) -> Result<()> {
        if !self.supports_deleted_keys() {
            return Ok(());
        }
        self.submit_key_summary(session, last_delete, KeySummary::UNREADABLE).await
    }

    async fn submit_key_summary(
        &self,
        session: &SessionId,
        last_delete: Option<ShardSequence>,
        keys: KeySummary,
    ) -> Result<()> {
        let KeySummary { key_hashes, is_complete, position_range } = keys;
        wait_briefly_for_clock_check(&*self.clock).await;
        let time = self.clock.read_commit_time();
        // Retention counts from the latest record. If two clocks disagree, a lookup by time needs the earlier time too.
        let earliest_ms = (time.lead_ms != 0).then(|| time.compute_lower_bound_ms());
        for time_ms in [time.latest_ms()].into_iter().chain(earliest_ms) {
            let command = Command::RecordDeletedKeys {
                session: session.clone(),
                key_hashes: key_hashes.clone(),
                is_complete,
                position_range,
                previous_delete: last_delete.unwrap_or_default(),
                time_ms,
            };
            self.store.submit(self.find_shard(session), command).await?;
        }
        Ok(())
    }

    /// Whether `key` may have committed in a deleted incarnation. Without hashes, only deletes since `cutoff_ms` count.
    async fn may_have_deleted_key(&self, session: &SessionId, key: &str, cutoff_ms: u64) -> Result<bool> {
        let (key_hash, position) = (hash_key(key), compute_position(&canonicalize_key(key)));
        let query = Query::FindDeletedKey { session: session.clone(), key_hash, position, cutoff_ms };
        match self.store.query(self.find_shard(session), query).await {
            Ok(_) => Ok(true),
            Err(StoreError::Rejected(Rejection::NotFound)) => Ok(false),
            Err(error) => Err(Error::from(error).mark_not_committed()),
        }
    }

    /// Returns the age of the last delete, if the shard shows that `key` did not commit in `target`, which is deleted.
    pub async fn find_delete_age_ms(&self, target: BoundSession<'_>, key: &str) -> Option<u32> {
        if !self.supports_deleted_keys() {
            return None;
        }
        // The caller compares the age with a duration that ends now, so slow queries must not add to it.
        let now_ms = self.clock.read_commit_time_ms();
        let query = Query::FindDeleteTime { session: target.id.clone(), sequence: target.sequence };
        let Ok(Reply::DeleteTime { time_ms }) = self.store.query(self.find_shard(target.id), query).await else {
            return None;
        };
        let age_ms = now_ms.saturating_sub(time_ms).try_into().unwrap_or(u32::MAX);
        (self.may_have_deleted_key(target.id, key, 0).await == Ok(false)).then_some(age_ms)
    }

    /// Fails if `key` may have committed in a deleted incarnation, unless an import has restored it. A restored journal
    /// has the key of every step that its database contains, so there only a recorded hash refuses a key.
    pub async fn check_deleted_key(&self, session: &Session, key: &str) -> Result<()> {
        self.check_key(session, key, self.compute_key_cutoff_ms(), |step| is_key_in_journal(step, key)).await
    }

    /// As `check_deleted_key`, but only a recorded hash refuses `request_id`, which need not be a version 7 UUID.
    pub async fn check_deleted_request_id(&self, session: &Session, request_id: &str) -> Result<()> {
        self.check_key(session, request_id, u64::MAX, |step| is_key_in_journal(step, request_id)).await
    }

    /// As `check_deleted_key`, for the start of a workflow that does not exist. No journal entry would keep it from running.
    pub async fn check_deleted_start_key(&self, session: &Session, key: &str) -> Result<()> {
        self.check_key(session, key, self.compute_key_cutoff_ms(), |_| Ok(false)).await
    }

    fn compute_key_cutoff_ms(&self) -> u64 {
        self.clock.read_time().earliest_ms().saturating_sub(self.config.limits.retention.as_millis() as u64)
    }

    async fn check_key(
        &self,
        session: &Session,
        key: &str,
        cutoff_ms: u64,
        is_in_journal: impl Fn(&mut Step<'_>) -> Result<bool> + Sync,
    ) -> Result<()> {
        if session.pages().last_delete().is_none() || !self.supports_deleted_keys() {
            return Ok(());
        }
        if !self.may_have_deleted_key(session.id(), key, cutoff_ms).await? {
            return Ok(());
        }
        let read = session.read(|step| match is_in_journal(step)? {
            true => Ok(None),
            false => is_restored(step.get_engine_connection()).map(Some),
        });
        match async { read.await?.wait().await? }.await {
            // The journal has the key, and the step itself compares the request.
            Ok(None) | Err(Error { code: ErrorCode::IdempotencyConflict, .. }) => Ok(()),
            Ok(Some(true)) if !self.may_have_deleted_key(session.id(), key, u64::MAX).await? => Ok(()),
            Ok(Some(_)) | Err(Error { code: ErrorCode::NotFound, .. }) => Err(Error::new(
                ErrorCode::IdempotencyConflict,
                format!(
                    "idempotency key {key:?} may have been used before session {:?} was deleted; to use it now, send \
                     Quirelog-Bound-Sequence",
                    session.id().as_str()
                ),
            )),
            Err(error) => Err(error.mark_not_committed()),
        }
    }

    async fn is_shard_nearly_full(&self, session: &Session) -> Result<bool> {
        match self.store.query(self.find_shard(session.id()), Query::GetUsage).await? {
            Reply::Usage(usage) => Ok(usage.hot_bytes >= usage.share_bytes / 100 * URGENT_USE_PERCENT),
            _ => Err(Error::from_unexpected_reply("GetUsage")),
        }
    }

    pub fn supports_deleted_keys(&self) -> bool {
        self.membership.get_routes().map.cluster_version >= REQUIRED_CLUSTER_VERSION
    }
}

fn is_key_in_journal(step: &mut Step<'_>, key: &str) -> Result<bool> {
    Ok(step.find_keyed_step(key, 0)?.is_some())
}

fn hash_key(key: &str) -> u64 {
    xxh3_64(canonicalize_key(key).as_bytes())
}

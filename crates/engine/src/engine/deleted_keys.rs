//! Keeps the keyed retry of a client that binds no sequence from running again after a delete.
//!
//! A session's keys are deleted with it, so its shard keeps the hashes of the last ones. See
//! journal/bug-keyed-retry-after-delete.md.

use std::time::Duration;

use quirelog_protocol::StoreError;
use quirelog_protocol::shard::{Command, Query, Rejection, Reply};
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_64;

use super::Engine;
use crate::error::{Error, ErrorCode, Result};
use crate::idempotency_key::canonicalize_key;
use crate::journal::list_recent_keys;
use crate::session::Session;

const REQUIRED_CLUSTER_VERSION: u32 = 4;
const RECORDED_ENTRY_COUNT: u32 = 4_096;
/// Of a shard's share, and below the use at which steps are refused. From here on a delete is needed to free space, so it
/// succeeds although the journal cannot be read within `URGENT_READ_TIMEOUT`.
const URGENT_USE_PERCENT: u64 = 70;
const URGENT_READ_TIMEOUT: Duration = Duration::from_secs(5);

impl Engine {
    /// Fails while the keys may become readable later, unless the delete is urgent. A damaged journal is no failure.
    pub async fn record_deleted_keys(&self, session: &Session) -> Result<()> {
        if !self.supports_deleted_keys() {
            return Ok(());
        }
        let read =
            async { session.read(|step| list_recent_keys(step.engine(), RECORDED_ENTRY_COUNT)).await?.wait().await? };
        let is_urgent = session.pages().has_bulk_packs() && self.is_shard_nearly_full(session).await?;
        let result = if is_urgent { timeout(URGENT_READ_TIMEOUT, read).await } else { Ok(read.await) };
        let keys = match result {
            Ok(Ok(keys)) => keys,
            Ok(Err(error)) if error.is_ownership_lost || (error.is_retryable() && !is_urgent) => return Err(error),
            failure => {
                tracing::warn!(session = %session.id(), ?failure, "cannot read the keys of the session before its delete");
                Vec::new()
            }
        };
        if !keys.is_empty() {
            let key_hashes = keys.iter().map(|key| hash_key(key)).collect();
            let command = Command::RecordDeletedKeys { session: session.id().clone(), key_hashes };
            self.store.submit(self.find_shard(session.id()), command).await?;
        }
        Ok(())
    }

    /// Fails if `key` committed in a deleted incarnation, unless an import has restored it.
    pub async fn check_deleted_key(&self, session: &Session, key: &str) -> Result<()> {
        if session.pages().last_delete().is_none() || !self.supports_deleted_keys() {
            return Ok(());
        }
        let query = Query::FindDeletedKey { session: session.id().clone(), key_hash: hash_key(key) };
        match self.store.query(self.find_shard(session.id()), query).await {
            Ok(_) => {}
            Err(StoreError::Rejected(Rejection::NotFound)) => return Ok(()),
            Err(error) => return Err(Error::from(error).mark_not_committed()),
        }
        let read =
            async { session.read(|step| step.find_keyed_step(key, 0).map(|step| step.is_some())).await?.wait().await? };
        match read.await {
            // The step itself compares the request.
            Ok(true) | Err(Error { code: ErrorCode::IdempotencyConflict, .. }) => Ok(()),
            Ok(false) | Err(Error { code: ErrorCode::NotFound, .. }) => Err(Error::new(
                ErrorCode::IdempotencyConflict,
                format!(
                    "idempotency key {key:?} was used before session {:?} was deleted; to use it again, send \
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

    fn supports_deleted_keys(&self) -> bool {
        self.membership.get_routes().map.cluster_version >= REQUIRED_CLUSTER_VERSION
    }
}

fn hash_key(key: &str) -> u64 {
    xxh3_64(canonicalize_key(key).as_bytes())
}

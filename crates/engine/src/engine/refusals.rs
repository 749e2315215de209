//! Keeps the late copy of a request that was refused for a missing session from acting once the session exists. See
//! journal/bug-refused-workflow-request-acts-later.md.

use quirelog_format::SessionId;
use quirelog_protocol::StoreError;
use quirelog_protocol::shard::{Command, Query, Rejection, Reply};
use xxhash_rust::xxh3::xxh3_64;

use super::Engine;
use crate::error::{Error, Result};

impl Engine {
    /// Returns whether the shard keeps `request_hash` for the retention.
    pub async fn record_refusal(&self, session: &SessionId, request_hash: u64) -> Result<bool> {
        let time = self.clock.read_time();
        let command = Command::RecordRefusal {
            session_hash: hash_session(session),
            request_hash,
            time_ms: time.latest_ms(),
            cutoff_ms: time.earliest_ms().saturating_sub(self.config.limits.retention.as_millis() as u64),
        };
        match self.store.submit(self.find_shard(session), command).await {
            Ok(_) => Ok(true),
            Err(StoreError::Rejected(Rejection::Invalid(_))) => Ok(false),
            Err(error) => Err(Error::from(error).mark_not_committed()),
        }
    }

    /// Returns the request hashes that `record_refusal` has recorded for `session`.
    pub async fn list_refusals(&self, session: &SessionId) -> Result<Vec<u64>> {
        let query = Query::ListRefusals { session_hash: hash_session(session) };
        match self.store.query(self.find_shard(session), query).await {
            Ok(Reply::Refusals(request_hashes)) => Ok(request_hashes),
            Ok(_) => Err(Error::from_unexpected_reply("ListRefusals")),
            Err(error) => Err(Error::from(error).mark_not_committed()),
        }
    }
}

fn hash_session(session: &SessionId) -> u64 {
    xxh3_64(session.as_str().as_bytes())
}

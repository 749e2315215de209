//! Gives all copies of a request for a snapshot the same one. See journal/bug-late-copy-of-a-write.md.

use quirelog_format::{Lsn, PinId, SessionId};
use quirelog_protocol::shard::{Command, Reply, ShardSequence};
use uuid::Uuid;
use xxhash_rust::xxh3::xxh3_64;

use super::Engine;
use crate::error::{Error, ErrorCode, Result};

impl Engine {
    /// Creates a snapshot of the current state and claims it in one command, so that no copy of the command or of the
    /// request leaves a second one. Returns `None`, and creates none, if `claim_snapshot` would refuse `sequence`.
    pub async fn create_claimed_snapshot(
        &self,
        session: &SessionId,
        request_id: &str,
        body: &[u8],
        sequence: Option<ShardSequence>,
        ttl_ms: u64,
    ) -> quirelog_pages::Result<Option<(PinId, Lsn)>> {
        let (request_hash, sequence) = match hash_request(session, request_id, body) {
            Some(request_hash) => (request_hash, sequence),
            None => (quirelog_random::draw_value(), None),
        };
        let command = Command::ClaimedSnapshot { session: session.clone(), ttl_ms, request_hash, sequence };
        match self.store.submit(self.find_shard(session), command).await? {
            Reply::SnapshotCreated { pin, lsn } => Ok(Some((pin, lsn))),
            Reply::Done => Ok(None),
            reply => Err(quirelog_pages::Error::Internal(format!("unexpected reply to ClaimedSnapshot: {reply:?}"))),
        }
    }

    /// Returns the snapshot of an earlier copy of the request, if there is one, and then releases `pin`. Only a
    /// `request_id` that is a UUID identifies copies. `sequence` is the one that the client has bound them to.
    pub async fn claim_snapshot(
        &self,
        session: &SessionId,
        request_id: &str,
        body: &[u8],
        sequence: Option<ShardSequence>,
        (pin, lsn): (PinId, Lsn),
    ) -> Result<(PinId, Lsn)> {
        let Some(request_hash) = hash_request(session, request_id, body) else { return Ok((pin, lsn)) };
        match self.store.submit(pin.shard(), Command::ClaimBoundSnapshot { request_hash, pin, lsn, sequence }).await? {
            Reply::SnapshotCreated { pin, lsn } => Ok((pin, lsn)),
            Reply::Done => {
                let detail =
                    "Quirelog-Bound-Sequence is too old to tell whether a copy of this request has created a snapshot";
                Err(Error {
                    current_sequence: Some(ShardSequence(pin.sequence())),
                    ..Error::new(ErrorCode::Superseded, detail).mark_not_committed()
                })
            }
            _ => Err(Error::from_unexpected_reply("ClaimBoundSnapshot")),
        }
    }
}

fn hash_request(session: &SessionId, request_id: &str, body: &[u8]) -> Option<u64> {
    let id = Uuid::try_parse(request_id).ok()?;
    Some(xxh3_64(&[id.as_bytes(), session.as_str().as_bytes(), body].concat()))
}

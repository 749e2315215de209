//! Gives all copies of a request for a snapshot the same one. See journal/bug-late-copy-of-a-write.md.

use quirelog_format::{Lsn, PinId, SessionId};
use quirelog_protocol::shard::{Command, Reply, ShardSequence};
use uuid::Uuid;
use xxhash_rust::xxh3::xxh3_64;

use super::Engine;
use crate::error::{Error, ErrorCode, Result};

const REQUIRED_CLUSTER_VERSION: u32 = 4;

impl Engine {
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
        let is_supported = self.membership.get_routes().map.cluster_version >= REQUIRED_CLUSTER_VERSION;
        let Some(id) = Uuid::try_parse(request_id).ok().filter(|_| is_supported) else { return Ok((pin, lsn)) };
        let request_hash = xxh3_64(&[id.as_bytes(), session.as_str().as_bytes(), body].concat());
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

//! What a shard tells owners about offloading idle sessions, and about the offloaded ones that will wake.

use quirelog_format::{Lsn, Manifest, SessionId, SessionUid};
use serde::{Deserialize, Serialize};

/// Above this use of its share, a shard lists sessions for offloading. The rest is for peaks and for the backup's queue.
pub const OFFLOAD_USE_PERCENT: u64 = 50;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColdestSessions {
    /// Of the shard's share.
    pub use_percent: u64,
    /// Sessions that the asking server does not have open, coldest first.
    pub closed: Vec<SessionId>,
    /// Those that it has open. Empty if the shard's closed sessions free enough.
    pub open: Vec<OpenSession>,
    /// The part of the shard's share that the asking server answers for, in proportion to its open sessions.
    pub server_share_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenSession {
    pub id: SessionId,
    pub lsn: Lsn,
    pub offloadable_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WakingSession {
    pub wake_at_ms: u64,
    pub uid: SessionUid,
    pub manifest: Manifest,
}

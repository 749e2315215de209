//! What a shard remembers of a deleted session, so that work meant for it does not reach a later incarnation.

use quirelog_format::SessionUid;
use serde::{Deserialize, Serialize};

/// The highest bit below a sequence's generation. A shard would need 2^39 allocations in one generation to set it.
const OMISSION_BIT: u64 = 1 << 39;

/// A point in a shard's history: a value of the counter from which it allocates uids and epochs. Each delete takes a
/// new one, so it is greater than every value that anyone saw before it. The default precedes all deletes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ShardSequence(pub u64);

impl ShardSequence {
    /// The highest value that the part of a uid's sequence below its generation may have.
    pub const MAX_COUNTER: u64 = OMISSION_BIT - 1;

    /// The tombstone of the session `uid` if a restore leaves it out. It precedes every sequence
    /// of the restored cluster, which starts a later generation.
    pub fn from_omitted_uid(uid: SessionUid) -> Self {
        Self(uid.sequence() | OMISSION_BIT)
    }

    /// Whether this tombstone is from `from_omitted_uid`, and not from a delete.
    pub fn is_omission(self) -> bool {
        self.0 & OMISSION_BIT != 0
    }
}

/// The last delete of a session id. The shard keeps it for good, because no time bounds how late a retry can be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tombstone {
    pub sequence: ShardSequence,
    /// Whether a write has created the session again since then.
    pub is_recreated: bool,
}

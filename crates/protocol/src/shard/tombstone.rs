//! What a shard remembers of a deleted session, so that work meant for it does not reach a later incarnation.

use serde::{Deserialize, Serialize};

/// A point in a shard's history: a value of the counter from which it allocates uids and epochs. Each delete takes a
/// new one, so it is greater than every value that anyone saw before it. The default precedes all deletes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ShardSequence(pub u64);

/// The last delete of a session id. The shard keeps it for good, because no time bounds how late a retry can be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tombstone {
    pub sequence: ShardSequence,
    /// Whether a write has created the session again since then.
    pub is_recreated: bool,
}

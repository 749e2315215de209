//! The request that creates the first replica of a shard again, after all of its replicas were lost.

use quirelog_format::ShardId;
use serde::{Deserialize, Serialize};

/// The new replica is empty, and awaits a restore. Send it to one node, and only after every node of the map has answered
/// `RequestBody::CheckShardAbsent` with `Done`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardFounding {
    pub shard: ShardId,
    /// Above every generation that the shard has had.
    pub generation: u64,
    /// That of the backup.
    pub retention_ms: u64,
}

impl ShardFounding {
    /// A sequence number has 8 bits for its generation.
    pub const MAX_GENERATION: u64 = 250;
}

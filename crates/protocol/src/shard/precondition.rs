//! What keeps the late copy of an operator's command from taking effect. See journal/bug-late-copy-of-a-write.md.

use quirelog_format::SessionId;
use serde::{Deserialize, Serialize};

use super::ShardSequence;

/// Part of the stored format of a log entry: only append variants.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Precondition {
    /// `session` has no tombstone above `sequence`.
    NoLaterDelete { session: SessionId, sequence: ShardSequence },
    /// The shard has applied no change of the retention with this sequence or a higher one. If it has, a change to the
    /// current `retention_ms` succeeds without effect.
    NoLaterRetentionChange(RetentionChange),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetentionChange {
    /// From `ControlCommand::AllocateSequence`.
    pub sequence: u64,
    pub retention_ms: u64,
}

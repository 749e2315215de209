//! The deterministic state machines of a shard and of the control group. They do no I/O and read no clock.
//!
//! A driver applies each committed `Command` to a [`ShardMachine`], and each `ControlCommand` to a [`ControlMachine`],
//! and flushes them from time to time. While it leads a group it also runs that group's supervisor, which turns the
//! passage of time into commands to propose.

mod control;
mod memory_store;
mod shard;
mod storage;

pub use control::{ControlMachine, ControlSupervisor, Member, MemberVersions, SupervisorConfig, check_replica_count};
pub use memory_store::MemoryStore;
pub use shard::{
    Answer, CopyRead, DirectCommits, EpochStatus, MissingValue, PendingRead, ShardMachine, ShardSupervisor,
    is_short_lived, validate_record,
};
pub use storage::{
    MAX_KEY_BYTES, MemoryStorage, ScanVisitor, StateChanges, StateStorage, StateValue, StateWrite, StorageError,
    is_value_intact,
};

//! What a store node needs from its disks. `disk` implements these traits on files, and `memory` for simulation.
//!
//! Every method may block. An implementation verifies a checksum on everything that it returns.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use quirelog_format::ShardId;
pub use quirelog_state::StateValue;
pub use raft::eraftpb::Entry;
use serde::{Deserialize, Serialize};

/// A Raft group: 0 is the control group, and `n + 1` is shard `n`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupId(pub u32);

impl GroupId {
    pub const CONTROL: Self = Self(0);
    const BUFFER_LOG_BIT: u32 = 1 << 31;

    /// The id under which the log stores this group's commit buffer. It is no group's own id.
    pub fn get_buffer_log(self) -> Self {
        Self(self.0 | Self::BUFFER_LOG_BIT)
    }

    pub fn is_buffer_log(self) -> bool {
        self.0 & Self::BUFFER_LOG_BIT != 0
    }

    /// For the id of a commit buffer's log, the group of that buffer. Any other id is returned unchanged.
    pub fn get_raft_group(self) -> Self {
        Self(self.0 & !Self::BUFFER_LOG_BIT)
    }

    /// The shard that this group replicates, or `None` for the control group.
    pub fn to_shard(self) -> Option<ShardId> {
        self.0.checked_sub(1).map(|shard| ShardId(shard as u16))
    }
}

impl From<ShardId> for GroupId {
    fn from(shard: ShardId) -> Self {
        Self(u32::from(shard.0) + 1)
    }
}

impl fmt::Display for GroupId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.to_shard() {
            Some(shard) => write!(formatter, "shard-{shard}"),
            None => formatter.write_str("control"),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DiskError {
    /// Stored data is damaged or missing. The affected replica is repaired from its peers.
    #[error("stored data is corrupt: {0}")]
    Corrupt(String),
    /// A read, write or fsync failed. The node stops.
    #[error("disk I/O failed: {0}")]
    Io(String),
    /// Stored data is intact, but this release cannot read it. The node stops and discards nothing.
    #[error("stored data was written by an incompatible release: {0}")]
    Incompatible(String),
}

pub type DiskResult<T> = Result<T, DiskError>;

/// Identifies one log write. The log and the witness each store the latest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteStamp {
    /// Random, and replaced whenever the node cannot prove that its log is complete.
    pub lineage: u64,
    pub sequence: u64,
}

/// A change to one group's log. The fields take effect in declaration order.
#[derive(Clone, Debug)]
pub struct LogWrite {
    pub group: GroupId,
    /// Removes all the group's entries, so that the next entry may have any index.
    pub clear: bool,
    /// Consecutive entries. They replace every stored entry at or after the first one's index, and leave no gap.
    pub entries: Vec<Entry>,
    /// Removes the entries below this index, which may be all of them.
    pub truncate_before: Option<u64>,
    /// Replaces the group's record: under 1 KiB, opaque to the log.
    pub record: Bytes,
}

/// The Raft logs of all groups.
pub trait LogStorage: Send + Sync {
    /// The stamp of the last write, or `None` for an empty log.
    fn read_stamp(&self) -> DiskResult<Option<WriteStamp>>;

    /// Whether damage has removed a write that had been synced. It stays set, across restarts, until the next `write`.
    fn has_lost_writes(&self) -> bool;

    /// The record of every group that has one, in group order.
    fn read_records(&self) -> DiskResult<Vec<(GroupId, Bytes)>>;

    fn read_record(&self, group: GroupId) -> DiskResult<Option<Bytes>>;

    /// A non-empty prefix of `indexes` that ends once it holds `max_bytes`. A missing entry is `Corrupt`.
    fn read_entries(&self, group: GroupId, indexes: Range<u64>, max_bytes: usize) -> DiskResult<Vec<Entry>>;

    /// Applies `writes` in order and stores `stamp`, with one fsync. A crash may keep a prefix of `writes`, but keeps
    /// `stamp` only with all of them. A group may appear several times. Only one thread calls this.
    fn write(&self, stamp: WriteStamp, writes: &[LogWrite]) -> DiskResult<()>;

    /// Frees the space of removed entries, and returns the groups whose oldest entries prevent freeing more. Called
    /// about once a second, concurrently with `write`.
    fn reclaim_space(&self) -> DiskResult<Vec<GroupId>>;
}

/// The applied state of all groups: one ordered key-value map per group, initially empty. A key has 1 to 23 bytes.
///
/// The calls that change one group never overlap.
pub trait AppliedStorage: Send + Sync {
    /// The groups that have a map, which may be empty.
    fn list_groups(&self) -> Vec<GroupId>;

    /// An immutable view of the group's map, unaffected by later writes and installs. Does not wait for I/O.
    fn open_view(&self, group: GroupId) -> Arc<dyn AppliedView>;

    /// Applies `changes` atomically and durably. Keys are distinct and ascending; `None` deletes. After `Corrupt` the
    /// changes are durable too, but a damaged value prevents freeing space until it is overwritten or deleted.
    fn write(&self, group: GroupId, changes: &[(Bytes, Option<StateValue>)]) -> DiskResult<()>;

    /// Starts an empty staged map for the group, and discards any earlier one. A restart discards it too.
    fn begin_staging(&self, group: GroupId) -> DiskResult<()>;

    /// Adds to the staged map. Keys ascend within and across calls.
    fn stage(&self, group: GroupId, pairs: &[(Bytes, Bytes)]) -> DiskResult<()>;

    /// Atomically and durably replaces the group's map with the staged one, which may be empty.
    fn install_staged(&self, group: GroupId) -> DiskResult<()>;

    /// Checks a bounded part of one map, and returns the damage in it. Successive calls cover all maps, repeatedly. A
    /// later `write` to the group removes damage that the storage can correct.
    fn scrub_next_range(&self) -> Option<(GroupId, DiskError)>;

    /// Fails once the device can read a map that it could not at the start, since only a start loads a replica.
    fn check_unreadable_maps(&self) -> DiskResult<()> {
        Ok(())
    }

    /// Does a bounded part of removing deleted values from the disk. The default is for a storage that keeps none.
    fn erase_dead_values(&self) -> DiskResult<()> {
        Ok(())
    }

    /// Deletes the node's old copies of damaged files. Call it only while its replicas lack nothing.
    fn erase_quarantined_copies(&self) {}
}

/// Takes a key and its value.
pub type ValueCheck<'a> = dyn Fn(&[u8], &[u8]) -> bool + 'a;

pub trait AppliedView: Send + Sync {
    fn get(&self, key: &[u8]) -> DiskResult<Option<Bytes>>;

    /// The pairs whose key starts with `prefix` and is greater than `after`, in key order, ending once they hold
    /// `max_bytes`. The result is empty only if there is no such pair.
    fn scan(&self, prefix: &[u8], after: Option<&[u8]>, max_bytes: usize) -> DiskResult<Vec<(Bytes, Bytes)>>;

    /// Reads every value, and returns the keys of those that are damaged or fail `is_intact`. A storage on disk
    /// keeps a copy of their files.
    fn find_damaged_keys(&self, is_intact: &ValueCheck<'_>) -> DiskResult<Vec<Bytes>>;

    /// The same view, except that it returns the bytes of a value that fails its checksum.
    fn open_unverified(&self) -> Arc<dyn AppliedView>;
}

/// The stamp of the last acknowledged log write, kept outside the data directory.
///
/// It must survive the process, and must never go back to an earlier value. It may vanish, and without an fsync it
/// must vanish when the operating system restarts.
pub trait Witness: Send + Sync {
    /// `None` if the witness is absent, damaged, or from before the operating system last started.
    fn read(&self) -> Option<WriteStamp>;

    /// Called after every log fsync, so it must take microseconds.
    fn write(&self, stamp: WriteStamp) -> DiskResult<()>;
}

#[derive(Clone)]
pub struct Disks {
    pub log: Arc<dyn LogStorage>,
    pub applied: Arc<dyn AppliedStorage>,
    pub witness: Arc<dyn Witness>,
}

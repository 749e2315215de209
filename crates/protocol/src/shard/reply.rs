//! A shard's answers to commands and queries.

use bytes::Bytes;
use quirelog_format::{
    CommitRecord, DatabaseState, Epoch, Lsn, Manifest, PackId, PinId, SessionId, SessionUid, WorkflowSummary,
};
use serde::{Deserialize, Serialize};

use super::{
    ArchiveStatus, ColdestSessions, Cut, HistoryStatus, Receipt, RetentionLease, RetentionStatus, SearchCandidate,
    ShardSequence, Tombstone, WakingSession,
};
use crate::control::ServerId;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Done,
    Opened { epoch: Epoch, image: Box<SessionImage> },
    Reserved(Vec<PackId>),
    Edited(Box<Manifest>),
    Pinned { pin: PinId, image: Box<SessionImage> },
    Credit(CreditGrant),
    Image(Box<SessionImage>),
    Blob(Bytes),
    Status(Box<SessionStatus>),
    Sessions(Vec<SessionStatus>),
    Due { sessions: Vec<DueSession>, sequence: ShardSequence },
    Garbage(Vec<GarbageObject>),
    PackStatuses(Vec<PackStatus>),
    Usage(ShardUsage),
    Tombstone(Option<Tombstone>),
    PinRenewed { ttl_ms: u64 },
    Pins(PinList),
    Receipt(Receipt),
    Cuts { announced: Cut, marked: Cut },
    ArchiveStatus(Box<ArchiveStatus>),
    ArchiveHeld(PinId),
    RetentionLease(RetentionLease),
    SnapshotCreated { pin: PinId, lsn: Lsn },
    ArchiveRetention(RetentionStatus),
    HistoryStatus(HistoryStatus),
    BulkObjects(Vec<BulkObject>),
    DeleteTime { time_ms: u64 },
    Refusals(Vec<u64>),
    UploadReserved { total_bytes: u64 },
    StateHash(u64),
    Coldest(ColdestSessions),
    Waking(Vec<WakingSession>),
    SessionIds(Vec<SessionId>),
    SearchCandidates(Vec<SearchCandidate>),
    UnindexedSessions(Vec<(SessionId, SessionUid, u32)>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    #[error("session does not exist")]
    NotFound,
    #[error("slot assignment is older than version {current_version}")]
    StaleAssignment { current_version: u64 },
    /// The epoch has ended. If the shard still remembers it, `last_lsn` is the last LSN that it accepted in that
    /// epoch, and no later one can ever be accepted. With `None`, the outcome of an earlier copy is unknown.
    #[error("epoch has ended")]
    Fenced { last_lsn: Option<Lsn> },
    /// An earlier record is missing. The epoch is intact: resend from `expected_lsn`.
    #[error("commit record is out of order: expected LSN {expected_lsn}")]
    OutOfOrder { expected_lsn: Lsn },
    /// An open or a delete has sealed the current epoch, which ends once the leader has collected its records. Repeat
    /// the command.
    #[error("the session's previous epoch has not ended yet")]
    EpochEnding,
    #[error("pin has expired or was released")]
    PinExpired,
    #[error("pack {0} has no hot blob")]
    PackMissing(PackId),
    #[error("hot tier budget is exhausted")]
    HotTierFull,
    /// The request breaks a protocol rule, such as a checksum that does not match.
    #[error("invalid request: {0}")]
    Invalid(String),
    /// Like `ValueLost`, it replaces only the reply: an open has taken effect. The leader removes a new pin.
    #[error("the leader's copy of the session's data is damaged, and no other replica has supplied one yet")]
    ValueMissing,
    #[error("data of the session is damaged on every store node that holds it")]
    ValueLost,
    #[error("a replica has yet to store the entries that released the listed objects")]
    ReplicaLagging,
    #[error("the session has {limit} snapshots, exports and clones in progress")]
    TooManyPins { limit: u32 },
    #[error("the session has reached its limit of {limit} snapshots")]
    TooManySnapshots { limit: u32 },
    #[error(
        "the session's snapshots, or those of its whole shard, retain {retained_bytes} bytes in the hot tier, above the \
         limit of {limit_bytes} bytes"
    )]
    SnapshotsTooLarge { retained_bytes: u64, limit_bytes: u64 },
    #[error(
        "the shard was rolled back and lacks steps that it acknowledged: start the store nodes that hold them, or \
         accept the loss with `quirelog recover-store`"
    )]
    RolledBack,
    #[error("the cluster is being restored from a backup")]
    Restoring,
    #[error("a later change has taken effect")]
    Superseded,
    /// The control group has lost the allocation, as after a restore of its disks.
    #[error("the sequence of the change has not been allocated")]
    SequenceUnallocated,
}

/// One complete state of a session.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionImage {
    pub session: SessionId,
    pub uid: SessionUid,
    /// In the reply to an open, the sequence of the id's tombstone, if it has one.
    pub last_delete: Option<ShardSequence>,
    pub manifest: Manifest,
    /// The records after `manifest.state.lsn`, in order.
    pub tail: Vec<CommitRecord>,
    pub summary: WorkflowSummary,
    /// Whole hot blobs within `preload_bytes`: bulk indexes first, then the warm set, then the newest hot packs.
    pub blobs: Vec<(PackId, Bytes)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionStatus {
    pub session: SessionId,
    pub uid: SessionUid,
    pub epoch: Epoch,
    /// The process that opened the current epoch, or `None` after a close.
    pub server: Option<ServerId>,
    pub state: DatabaseState,
    pub summary: WorkflowSummary,
    pub manifest: Manifest,
    pub tail_bytes: u64,
    pub hot_bytes: u64,
    pub bulk_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinList {
    /// Oldest first.
    pub pins: Vec<PinStatus>,
    /// The hot bytes that the pins together name and the session's current state does not.
    pub retained_bytes: u64,
    /// While `retained_bytes` is above this, a new snapshot is refused.
    pub retained_limit_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinStatus {
    pub pin: PinId,
    pub lsn: Lsn,
    pub ttl_ms: u64,
    /// Like `bulk_bytes`, it includes what the pin shares with other pins and with the current state.
    pub hot_bytes: u64,
    pub bulk_bytes: u64,
    pub is_session_deleted: bool,
    /// A past state in the backup, which takes no bytes of its own.
    pub is_archived: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DueSession {
    pub session: SessionId,
    pub wake_at_ms: Option<u64>,
    pub needs_maintenance: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GarbageObject {
    pub uid: SessionUid,
    pub pack: PackId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BulkObject {
    pub uid: SessionUid,
    pub pack: PackId,
    pub size_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PackStatus {
    Unallocated,
    Reserved,
    Live,
    Dead,
    /// No session or pin needs it, but the backup keeps its object.
    Retained,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CreditGrant {
    /// Bytes of commit records that the server may send and that the shard will not refuse.
    pub granted_bytes: u64,
    /// What the shard could still grant in this class.
    pub free_bytes: u64,
    /// The credit that this account may hold without a record that needs it.
    pub spare_limit_bytes: u64,
    /// Whether commits should be paced with `ArchiveCommand::ReserveUpload`.
    pub is_backup_behind: bool,
    pub usage: ShardUsage,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardUsage {
    pub session_count: u64,
    /// The sessions whose workflows wait for a release, after their own import or the restore of the cluster.
    pub held_session_count: u64,
    pub hot_bytes: u64,
    /// The limit in force, which `hot_bytes` never exceeds.
    pub hot_budget_bytes: u64,
    /// The shard's share of the configured budget. It is below `hot_budget_bytes` while the shard drains after the
    /// budget was lowered.
    pub share_bytes: u64,
    pub bulk_bytes: u64,
    pub bulk_object_count: u64,
    pub garbage_object_count: u64,
    pub promotion_backlog_bytes: u64,
    /// The configured threshold, lowered as `hot_bytes` approaches the budget.
    pub promotion_threshold_bytes: u64,
    /// A database up to this size is not promoted. It is the configured threshold, lowered only if such databases
    /// would otherwise fill the shard.
    pub max_hot_database_bytes: u64,
}

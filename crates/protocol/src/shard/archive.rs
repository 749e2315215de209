//! A shard's part in the backup: the events that it queues for the archiver, the cuts that order shards, and a restore.
//!
//! A **position** is a byte offset in the shard's endless stream of events. See docs/backup.md.

use bytes::Bytes;
use quirelog_format::{CommitRecord, Lsn, Manifest, PackId, PinId, SessionId, SessionUid, WorkflowSummary};
use serde::{Deserialize, Serialize};

use super::ShardSequence;

/// Positions of a later generation lie above all that a lost history can have used.
const POSITION_GENERATION_SHIFT: u32 = 56;

/// The rate to which a shard's commits are slowed while its backup is behind.
pub const MIN_THROTTLED_BYTES_PER_SECOND: u64 = 8_000_000;

/// The position at which the first recording of `generation` starts.
pub fn get_first_position(generation: u64) -> u64 {
    (generation << POSITION_GENERATION_SHIFT) + 1
}

/// The time before which a shard's history has expired: the retention and a quarter before its latest cut.
pub fn get_retention_cutoff_ms(latest_ms: u64, retention_ms: u64) -> u64 {
    latest_ms.saturating_sub(retention_ms).saturating_sub(retention_ms / 4)
}

pub fn get_position_generation(position: u64) -> u64 {
    position >> POSITION_GENERATION_SHIFT
}

/// Whether `position` is in the queue of a forced recovery's survivor, which is moved to end at the first position of the new
/// generation. No recording reaches the upper half of a generation's positions.
pub fn is_survivor_queue_position(position: u64) -> bool {
    (position >> (POSITION_GENERATION_SHIFT - 1)) & 1 == 1
}

/// A point in the history of all shards. Only `number` orders cuts. The cut has every step that was acknowledged before
/// `time_ms`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cut {
    pub number: u64,
    pub time_ms: u64,
}

/// Where one shard's log holds the cuts after `previous_number`, up to `cut`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutMark {
    pub cut: Cut,
    pub previous_number: u64,
    /// The position of the newest complete base, from which the events rebuild the shard at this mark.
    pub base_position: Option<u64>,
    pub last_sequence: ShardSequence,
}

/// The sessions and tombstones of a shard when a base starts. The base is complete once each session without an `image` has
/// had an `Image` or a `Delete`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    pub time_ms: u64,
    pub shard_count: u16,
    pub sessions: Vec<CatalogSession>,
    pub tombstones: Vec<(SessionId, ShardSequence)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogSession {
    pub id: SessionId,
    pub uid: SessionUid,
    pub lsn: Lsn,
    /// Holds the state at `lsn`, and is retained as long as the base.
    pub image: Option<ImageObject>,
}

/// An object with the image of one idle session. It has the key of a bulk pack of that session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImageObject {
    pub pack: PackId,
    pub size_bytes: u32,
}

/// A `Catalog` before protocol version 5.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleasedCatalog {
    pub time_ms: u64,
    pub shard_count: u16,
    pub sessions: Vec<(SessionId, SessionUid, Lsn)>,
    pub tombstones: Vec<(SessionId, ShardSequence)>,
}

impl From<ReleasedCatalog> for Catalog {
    fn from(ReleasedCatalog { time_ms, shard_count, sessions, tombstones }: ReleasedCatalog) -> Self {
        let sessions = sessions.into_iter().map(|(id, uid, lsn)| CatalogSession { id, uid, lsn, image: None });
        Self { time_ms, shard_count, sessions: sessions.collect(), tombstones }
    }
}

/// The time of a delete. Only at protocol version 4 it also describes the session's keys: see `Command::RecordDeletedKeys`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeleteRecord {
    pub session: SessionId,
    pub time_ms: u64,
    pub position_range: Option<(i64, i64)>,
    /// `None` once later deletes have displaced them.
    pub keys: Option<IncarnationKeys>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IncarnationKeys {
    pub key_hashes: Vec<u64>,
    pub is_complete: bool,
    pub previous_delete: ShardSequence,
}

/// Also a stored format: only append variants.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ArchiveEvent {
    Record(CommitRecord),
    /// Precedes the record at LSN 1.
    Create {
        session: SessionId,
        uid: SessionUid,
    },
    /// `pin` keeps the session's state at this point until the event is acknowledged.
    Image {
        session: SessionId,
        uid: SessionUid,
        pin: PinId,
    },
    Delete {
        session: SessionId,
        uid: SessionUid,
        tombstone: Option<ShardSequence>,
    },
    ReleasedBase(ReleasedCatalog),
    /// Before protocol version 5.
    Cut(CutMark),
    /// A new record, or at protocol version 4 after a `Base` a copy of an earlier one. `index` orders a shard's records.
    DeletedKeys {
        index: u64,
        record: DeleteRecord,
    },
    /// A mark that a time selects only after a `CutConfirmation`.
    UnconfirmedCut(CutMark),
    /// The earlier marks up to this number were in the log by this time.
    CutConfirmation(Cut),
    Base(Catalog),
    /// Asks for an `ImageObject` of the state that `pin` keeps. No segment has an entry for it.
    IdleImage {
        uid: SessionUid,
        pin: PinId,
        pack: PackId,
    },
}

impl ArchiveEvent {
    pub fn is_base(&self) -> bool {
        matches!(self, Self::Base(_) | Self::ReleasedBase(_))
    }
}

/// Part of the stored format of a log entry: only append variants. All reply `Done`, except `Hold` and `ReserveUpload`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ArchiveCommand {
    /// A retention of 0 turns the backup off and lets all of it expire.
    Configure {
        retention_ms: u64,
        time_ms: u64,
    },
    /// From now on the shard reports that its commits may lie after this cut.
    AnnounceCut(Cut),
    /// Places the cut after every acknowledged commit. Send it only after `AnnounceCut` was answered.
    MarkCut(Cut),
    /// The bucket holds the events from `start_position` to `end_position`, with these marks.
    Acknowledge {
        start_position: u64,
        end_position: u64,
        marks: Vec<CutMark>,
    },
    /// The events at `start_position` cannot be read, so the shard records a gap.
    Abandon {
        start_position: u64,
    },
    /// Gives up the history that ended more than the retention before `now_ms`.
    Expire {
        now_ms: u64,
    },
    /// Keeps an archived state from expiring, like a pin. Replies `ArchiveHeld`.
    Hold(RetentionLease),
    /// Asks the archiver to erase the deleted incarnations of the session, and ends their snapshots.
    RequestPurge(SessionId),
    /// The segments no longer hold `uids`, so their bulk objects may be deleted. From version 4 that includes every
    /// incarnation that `purge` covers, and the purge stays pending until the objects are gone.
    FinishPurge {
        purge: Purge,
        uids: Vec<SessionUid>,
    },
    Restore(RestoreCommand),
    /// A queued image names these packs, so those that are dead are retained as if they had died now.
    ExtendRetention(Vec<PackId>),
    /// The bucket has a copy of the held state, so the hold keeps only its session's bulk packs from now on.
    DetachHold(PinId),
    /// The bucket has no base of the history that the forced recovery into `generation` lost. It has no effect in another
    /// generation, or if the backup is on.
    ForgetLostBackup {
        generation: u64,
    },
    /// The sender had the reply to the `MarkCut` of this number before it read this time.
    ConfirmCut(Cut),
    /// While the backup is behind, adds to the shard's count of reserved bytes and replies `UploadReserved`. A copy only
    /// delays commits.
    ReserveUpload {
        size_bytes: u64,
    },
    /// As `Configure`. A base also starts as soon as it can, and becomes `RetentionStatus::replacing_base`.
    ConfigureAndDiscard {
        retention_ms: u64,
        time_ms: u64,
    },
    /// Gives up the history before `RetentionStatus::replacing_base`, if that is at this position.
    DiscardBefore {
        base_position: u64,
    },
    /// The bucket has no segment before this position. If that reaches `ArchiveStatus::discard_position`, and no bulk
    /// object awaits its deletion, the discard is complete.
    FinishDiscard {
        deleted_position: u64,
    },
    /// The bucket has these objects of `IdleImage` events. The `Acknowledge` of an event gives up an unconfirmed one.
    ConfirmImages(Vec<ImageObject>),
    /// The bucket has lost these image objects, so the next base copies their sessions again.
    ReplaceImages(Vec<(SessionId, PackId)>),
}

/// Fills an empty shard from a backup. Applying any of them twice is safe, so an interrupted restore can be repeated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestoreCommand {
    /// No session opens until `Finish` or its `Admit`. The shard's ids move to `generation`, above all of those of the source.
    Begin {
        point: RestorePoint,
        generation: u64,
    },
    AddTombstones(Vec<(SessionId, ShardSequence)>),
    /// The uid and the pack ids must be from a generation before the shard's.
    AddSession {
        session: SessionId,
        uid: SessionUid,
        manifest: Manifest,
        summary: WorkflowSummary,
    },
    AddBlob {
        pack: PackId,
        blob: Bytes,
    },
    AddRecords(Vec<CommitRecord>),
    /// Sessions open, but their workflows stay paused.
    Finish,
    ReleaseWorkflows,
    /// Removes each session that is not in `uids` and whose uid is above `after`, up to the last of `uids` or, with
    /// `is_last`, without a limit. With `is_last` it also fails if `Finish` would. `uids` is in ascending order.
    Prepare {
        after: Option<SessionUid>,
        uids: Vec<SessionUid>,
        is_last: bool,
    },
    /// Only in logs of version 4. `first_index` is the number of records that earlier commands of this restore have added.
    AddDeletedKeys {
        first_index: u64,
        records: Vec<DeleteRecord>,
    },
    /// Lets the id open before `Finish`. Its session must be complete at `state`, and is removed if that is `None`. Later
    /// commands of the restore change nothing under the id, and those that would add to it may be rejected.
    Admit {
        session: SessionId,
        state: Option<(SessionUid, Lsn)>,
        tombstone: Option<ShardSequence>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestorePoint {
    pub source: quirelog_format::ClusterId,
    pub cut: Cut,
}

impl RestorePoint {
    /// The point of a shard after a forced recovery, whose survivor had archived the cut `cut_number`. It has no time, so it
    /// equals the point of no restore.
    pub fn from_recovery(source: quirelog_format::ClusterId, cut_number: u64) -> Self {
        Self { source, cut: Cut { number: cut_number, time_ms: 0 } }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestoreStage {
    /// The shard was not restored, or its workflows have been released since.
    #[default]
    Running,
    Restoring(RestorePoint),
    Paused(RestorePoint),
    /// The shard was created for a restore that has not begun.
    Awaiting,
    /// From protocol version 4: a forced recovery may have lost a part of what the restore had added. The shard takes only
    /// a new `Begin`, which sets `has_begun`. The last `Prepare` after that makes it `Restoring` again.
    Recovered {
        point: RestorePoint,
        has_begun: bool,
    },
}

impl RestoreStage {
    /// Whether the shard opens no session that is not admitted.
    pub fn is_incomplete(self) -> bool {
        matches!(self, Self::Restoring(_) | Self::Awaiting | Self::Recovered { .. })
    }

    /// The `cut_number` of `RestorePoint::from_recovery`, if the shard awaits its release after a forced recovery.
    pub fn get_recovery_cut_number(self) -> Option<u64> {
        match self {
            Self::Paused(RestorePoint { cut: Cut { number, time_ms: 0 }, .. }) => Some(number),
            _ => None,
        }
    }
}

/// A past state that a snapshot or a clone reads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
// The hash of the released schema covers the name.
#[serde(rename = "ArchiveHold")]
pub struct RetentionLease {
    pub session: SessionId,
    pub uid: SessionUid,
    pub lsn: Lsn,
    /// The base from which the state is read.
    pub base_position: u64,
    pub ttl_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Purge {
    pub session: SessionId,
    /// The session's last delete, or a later sequence if that is from an earlier generation. Incarnations with a lower uid
    /// are erased.
    pub tombstone: ShardSequence,
    /// No later event holds data of those incarnations.
    pub position: u64,
}

impl Purge {
    /// The `position` in a status of a purge that only waits for the deletion of bulk objects. No archiver reaches it.
    pub const FINISHED_POSITION: u64 = u64::MAX;

    pub fn covers_incarnation(&self, session: &SessionId, uid: SessionUid) -> bool {
        self.session == *session && uid.sequence() < self.tombstone.0
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ArchiveQuery {
    /// Replies `Cuts`.
    GetCuts,
    /// Replies `ArchiveStatus`.
    GetStatus,
    /// Replies `Blob` with some whole events from `position`, which is empty at the end. It is `NotFound` if they are
    /// not queued or are lost, and `ValueMissing` while the leader fetches them from a peer.
    ReadEvents { position: u64 },
    /// Replies `RetentionLease`.
    GetHold(PinId),
    /// Replies `ArchiveRetention`.
    GetRetention,
    /// Replies `Done` if the incarnation `uid` was deleted at version 4, so that `RetentionStatus::unarchived_deletes` covers
    /// its successors, and otherwise `NotFound`.
    CheckDeleteRecord { session: SessionId, uid: SessionUid },
    /// Replies `SessionIds` with some of those for which the shard has refused a command during its restore.
    ListRequestedSessions,
    /// Replies `SessionIds` with those of each `RestoreCommand::Admit`, until the restore has finished.
    ListAdmittedSessions,
}

/// What keeps history beyond the retention.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetentionStatus {
    /// What `expired_position` would be without `attached_holds`.
    pub needed_position: u64,
    pub attached_holds: Vec<(PinId, RetentionLease)>,
    pub detached_pins: Vec<PinId>,
    /// The bases before this position were spaced for a longer retention.
    pub shortened_position: u64,
    /// The deleted incarnations that the pending purges cover, and that may have bulk objects.
    pub purged_uids: Vec<SessionUid>,
    pub unarchived_deletes: Vec<(SessionId, UnarchivedDelete)>,
    /// The deleted incarnations of earlier generations whose history has expired, and of which the shard has no snapshot
    /// or pack left. Any bulk object that they still have is from a lost history.
    pub expired_uids: Vec<SessionUid>,
    /// The position of each base from which a retained cut is restored, oldest first, with the time in milliseconds at which
    /// it expires once its predecessors have. That is `u64::MAX` for the newest.
    pub retained_bases: Vec<(u64, u64)>,
    /// Whether the shard retains a backup that only a history that a forced recovery lost can have started. Any base of it
    /// is at or after `needed_position`, and is not in `retained_bases`.
    pub may_have_lost_backup: bool,
    /// The first complete base after a `ConfigureAndDiscard`, until the earlier history has expired: its position, and the
    /// time of its first cut in milliseconds.
    pub replacing_base: Option<(u64, u64)>,
}

/// The incarnations of an id that had a predecessor and were deleted in a gap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnarchivedDelete {
    pub last_uid: SessionUid,
    pub max_lsn: Lsn,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveStatus {
    pub retention_ms: u64,
    pub announced: Cut,
    /// When the backup was turned on.
    pub enabled_at_ms: u64,
    /// The queue holds the events from `start_position` to `end_position`.
    pub start_position: u64,
    pub end_position: u64,
    /// No retained state needs an event before this.
    pub expired_position: u64,
    /// Whether `Expire` would have an effect at or after this time.
    pub next_expiry_ms: Option<u64>,
    /// Whether the shard waits for a base after a gap, or for its first.
    pub lacks_base: bool,
    /// The times of the first and last cut of each uninterrupted part of the archive, oldest first.
    pub ranges_ms: Vec<(u64, u64)>,
    /// The bulk objects that only the backup keeps.
    pub retained_bytes: u64,
    pub promotion_backlog_bytes: u64,
    pub purges: Vec<Purge>,
    /// The position of a `ConfigureAndDiscard`, while the bucket may have history from before it.
    pub discard_position: Option<u64>,
    pub restore_stage: RestoreStage,
    pub generation: u64,
    pub is_empty: bool,
}

//! Commands that change a shard. Applying any of them twice is safe.

use bytes::Bytes;
use quirelog_format::{
    CommitRecord, DatabaseState, Epoch, Lsn, PackId, PackInfo, PinId, SessionId, SessionUid, WorkflowSummary,
};
use serde::{Deserialize, Serialize};

use super::{
    ArchiveCommand, BulkCommand, ComparisonCommand, CreditClass, EnsembleCommand, IndexedWorkflows, KnownHistory,
    LocationVersion, Precondition, Rejection, RestoreCommand, ShardSequence, WriterId,
};
use crate::control::ServerId;
use crate::version::{BASE_VERSION, MIN_PROTOCOL_VERSION, PROTOCOL_VERSION};

/// Upper bound on one commit record's deltas, on one hot blob, and on the inline blobs of one edit together.
pub const MAX_BLOB_BYTES: usize = 2 << 20;

/// An owner's claim on a session. It is valid until the next open, close or delete.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ownership {
    pub uid: SessionUid,
    pub epoch: Epoch,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Ends the current epoch and starts a new one. Replies `Opened`.
    Open(OpenRequest),
    /// Ends the epoch. A session still at LSN 0 is removed. Replies `Done`.
    Close(Ownership),
    /// Appends to the tail. Replies `Done` if and only if this record, or an earlier copy, was accepted. Only a record
    /// that exceeds its server's credit can get `HotTierFull`, which leaves the epoch intact.
    Commit(CommitRecord),
    /// Allocates `count` pack ids in the reserved state. Replies `Reserved`.
    Reserve {
        ownership: Ownership,
        count: u32,
    },
    /// Stores the hot blob of a reserved pack ahead of the edit that adds it. Replies `Done`.
    Stage {
        ownership: Ownership,
        pack: PackId,
        blob: Bytes,
    },
    /// Changes the manifest. Replies `Edited`, also to a copy of the edit that was applied last.
    Edit(Edit),
    /// Gives up reservations, and the hold that the owner has on packs that its edits removed. Replies `Done`.
    Release {
        ownership: Ownership,
        packs: Vec<PackId>,
    },
    /// Like `Delete`, but leaves no tombstone. Only the logs of directory version 4 hold it.
    DeleteWithoutTombstone(Ownership),
    /// Pins the session's last accepted state. Replies `Pinned`.
    Pin {
        session: SessionId,
        ttl_ms: u64,
    },
    /// Restarts the pin's timeout. Replies `PinRenewed`.
    RenewPin(PinId),
    /// Replies `Done`, also if the pin is already gone.
    Unpin(PinId),
    /// Removes objects from the garbage list after their deletion from bulk storage. Replies `Done`.
    ForgetGarbage(Vec<PackId>),
    /// Raises the unspent credit that `server` holds of `class`: to `minimum_bytes` if the budget has room for that,
    /// and toward `target_bytes` as far as the server's fair share allows. Replies `Credit`.
    ///
    /// `returned_bytes` is the total of the credit that the server has given up so far. Its increase is deducted
    /// first, so a copy or a delayed request revokes nothing.
    RequestCredit {
        server: ServerId,
        class: CreditClass,
        minimum_bytes: u64,
        target_bytes: u64,
        returned_bytes: u64,
    },
    /// A decision of the shard's leader. Replies `Done`.
    Leader(LeaderCommand),
    /// Removes the session and records a `Tombstone` for its id. Its pins stay readable. Replies `Done`.
    Delete(Ownership),
    /// As `Pin`, within the limits on a session's snapshots. Replies `SnapshotCreated`.
    Snapshot {
        session: SessionId,
        ttl_ms: u64,
    },
    /// Starts every batch of a `StoreClient`. Replies `Receipt`. If the shard lacks a receipt of `known`, it rejects
    /// this and every later request with `RolledBack`, until a forced recovery.
    ExtendHistory {
        writer: WriterId,
        known: KnownHistory,
    },
    /// As `Commit`, for a record from the leader's commit buffer. It may have been acknowledged already, so it is never
    /// refused for lack of credit.
    CommitBuffered(CommitRecord),
    /// Replies `Done`.
    Ensemble(EnsembleCommand),
    Archive(ArchiveCommand),
    /// The new command of the next release that test builds can act as. No other process decodes it. Replies `Done`.
    NextRelease,
    /// As `Archive`, for a command whose late copy could undo a later one. Rejected with `Superseded` unless `precondition`
    /// holds.
    ConditionalArchive {
        precondition: Precondition,
        command: ArchiveCommand,
    },
    /// Only in logs of version 4. Preceded a `Delete` with what was known of the session's idempotency keys. Replies `Done`.
    RecordDeletedKeys {
        session: SessionId,
        /// Those of the last keys.
        key_hashes: Vec<u64>,
        /// Whether there are no other keys.
        is_complete: bool,
        /// The lowest and the highest position of all keys in the journal's index.
        position_range: Option<(i64, i64)>,
        /// The tombstone that preceded this incarnation, or the default.
        previous_delete: ShardSequence,
        time_ms: u64,
    },
    /// Keeps the shard from asking for the demotion of a small session whose promotion an operator requested. It lasts
    /// until the session exceeds the promotion threshold. Replies `Done`.
    KeepInBulk(Ownership),
    /// Follows the creation of `pin` for a client's request. If a copy of that request has created another, releases `pin`.
    /// Replies `SnapshotCreated` for the one that all copies share.
    ClaimSnapshot {
        request_hash: u64,
        pin: PinId,
        lsn: Lsn,
    },
    /// Precedes a move of the cluster's objects. Raises the version that `AtLocation` requires. Replies `Done`.
    FenceLocation(LocationVersion),
    /// As `command`, from a process whose location the control group has confirmed at `version`. Rejected with
    /// `Fenced` if that is below the fence. An earlier copy may have applied, so `last_lsn` is `None`.
    AtLocation {
        version: LocationVersion,
        command: Box<BulkCommand>,
    },
    /// Records that a request found no session, and removes refusals from before `cutoff_ms`. Replies `Done`, or is
    /// rejected with `Invalid` if the shard has no room for it.
    RecordRefusal {
        session_hash: u64,
        request_hash: u64,
        time_ms: u64,
        cutoff_ms: u64,
    },
    /// As `ClaimSnapshot`, which is no longer sent. `sequence` precedes all copies of the request. If the shard has removed
    /// a claim that may be theirs, it releases `pin` and replies `Done`.
    ClaimBoundSnapshot {
        request_hash: u64,
        pin: PinId,
        lsn: Lsn,
        sequence: Option<ShardSequence>,
    },
    /// As `Snapshot` and `ClaimBoundSnapshot` in one step, so that a copy creates no pin.
    ClaimedSnapshot {
        session: SessionId,
        ttl_ms: u64,
        request_hash: u64,
        sequence: Option<ShardSequence>,
    },
    Comparison(ComparisonCommand),
    /// Precedes a `Delete`. Replies `Done`.
    RecordDeleteTime {
        session: SessionId,
        /// The tombstone that preceded this incarnation, or the default.
        previous_delete: ShardSequence,
        time_ms: u64,
        /// If two clocks disagree, the earlier time, which a lookup by time needs too.
        earliest_ms: Option<u64>,
    },
    /// Gives `time_ms` to every tombstone without a recorded time, unless those have one already. Replies their `DeleteTime`.
    DateTombstones {
        time_ms: u64,
    },
    /// Has no effect unless the session is at that revision. Replies `Done`.
    IndexWorkflows {
        ownership: Ownership,
        workflows: IndexedWorkflows,
    },
}

impl Command {
    /// The cluster version from which the command may be logged. It has no wildcard, so that a new variant must name its own.
    #[inline]
    pub fn get_required_version(&self) -> u32 {
        match self {
            Self::NextRelease => PROTOCOL_VERSION + 1,
            // It precedes the upgrade of an earlier release's state, so it must not raise the shard's version.
            Self::Comparison(_) => BASE_VERSION,
            Self::RecordDeleteTime { .. } | Self::DateTombstones { .. } => 5,
            Self::Edit(Edit { kind: EditKind::Offload(_) | EditKind::RestoreIndex { .. }, .. }) => 5,
            Self::IndexWorkflows { .. } | Self::Archive(ArchiveCommand::Restore(RestoreCommand::Admit { .. })) => 5,
            Self::ConditionalArchive { .. } | Self::RecordDeletedKeys { .. } | Self::KeepInBulk(_) => 4,
            Self::ClaimSnapshot { .. }
            | Self::ClaimBoundSnapshot { .. }
            | Self::ClaimedSnapshot { .. }
            | Self::RecordRefusal { .. }
            | Self::FenceLocation(_)
            | Self::AtLocation { .. } => 4,
            Self::Archive(ArchiveCommand::Restore(RestoreCommand::Prepare { .. })) => 4,
            Self::Archive(ArchiveCommand::Restore(RestoreCommand::AddDeletedKeys { .. })) => 4,
            Self::Leader(LeaderCommand::SetProtocolVersion(version)) => (*version).max(4),
            Self::Archive(ArchiveCommand::ExtendRetention(_) | ArchiveCommand::DetachHold(_)) => 4,
            Self::Archive(ArchiveCommand::ForgetLostBackup { .. }) => 4,
            Self::Archive(ArchiveCommand::ConfirmCut(_) | ArchiveCommand::ReserveUpload { .. }) => 5,
            Self::Archive(ArchiveCommand::ConfigureAndDiscard { .. } | ArchiveCommand::DiscardBefore { .. }) => 5,
            Self::Archive(ArchiveCommand::FinishDiscard { .. } | ArchiveCommand::ConfirmImages(_)) => 5,
            Self::Archive(ArchiveCommand::ReplaceImages(_)) => 6,
            Self::Open(_)
            | Self::Close(_)
            | Self::Commit(_)
            | Self::Reserve { .. }
            | Self::Stage { .. }
            | Self::Edit(_)
            | Self::Release { .. }
            | Self::DeleteWithoutTombstone(_)
            | Self::Pin { .. }
            | Self::RenewPin(_)
            | Self::Unpin(_)
            | Self::ForgetGarbage(_)
            | Self::RequestCredit { .. }
            | Self::Leader(_)
            | Self::Delete(_)
            | Self::Snapshot { .. }
            | Self::ExtendHistory { .. }
            | Self::CommitBuffered(_)
            | Self::Ensemble(_)
            | Self::Archive(_) => BASE_VERSION,
        }
    }

    /// Fails if the cluster version does not allow the command yet.
    #[inline]
    pub fn check_cluster_version(&self, get_cluster_version: impl FnOnce() -> u32) -> Result<(), Rejection> {
        let required_version = self.get_required_version();
        if required_version > MIN_PROTOCOL_VERSION && required_version > get_cluster_version() {
            let detail = format!("the operation requires cluster version {required_version}; finish the upgrade");
            return Err(Rejection::Invalid(detail));
        }
        Ok(())
    }

    /// Whether `Store` keeps the command in call order with the others.
    pub fn is_ordered(&self) -> bool {
        !matches!(self, Self::Open(_) | Self::Stage { .. } | Self::ExtendHistory { .. })
    }

    /// Whether the log must hold every acknowledged record first. An open, a close and a delete seal the epoch instead.
    pub fn depends_on_commits(&self) -> bool {
        match self {
            Self::Commit(_)
            | Self::Edit(_)
            | Self::Pin { .. }
            | Self::Snapshot { .. }
            | Self::ClaimedSnapshot { .. }
            | Self::RequestCredit { .. }
            | Self::DeleteWithoutTombstone(_) => true,
            Self::Archive(command) | Self::ConditionalArchive { command, .. } => {
                matches!(command, ArchiveCommand::MarkCut(_))
            }
            Self::AtLocation { command, .. } => matches!(**command, BulkCommand::Edit(_)),
            Self::Open(_)
            | Self::Close(_)
            | Self::Delete(_)
            | Self::FenceLocation(_)
            | Self::Reserve { .. }
            | Self::Stage { .. }
            | Self::Release { .. }
            | Self::RenewPin(_)
            | Self::Unpin(_)
            | Self::ForgetGarbage(_)
            | Self::Leader(_)
            | Self::ExtendHistory { .. }
            | Self::CommitBuffered(_)
            | Self::NextRelease
            | Self::Comparison(_)
            | Self::RecordDeletedKeys { .. }
            | Self::RecordDeleteTime { .. }
            | Self::DateTombstones { .. }
            | Self::KeepInBulk(_)
            | Self::ClaimSnapshot { .. }
            | Self::ClaimBoundSnapshot { .. }
            | Self::RecordRefusal { .. }
            | Self::IndexWorkflows { .. }
            | Self::Ensemble(_) => false,
        }
    }
}

/// A leader's decision that depends on time or on the cluster map. `sequence` identifies the last renewal that the
/// leader saw, so the command has no effect if it lost a race with a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LeaderCommand {
    ExpirePin {
        pin: PinId,
        sequence: u64,
    },
    ExpireCredit {
        server: ServerId,
        class: CreditClass,
        sequence: u64,
    },
    /// Ends an epoch whose owner is gone, which frees its reservations, holds and placeholder.
    ExpireEpoch {
        ownership: Ownership,
        sequence: u64,
    },
    SetHotBudget {
        hot_budget_bytes: u64,
        map_version: u64,
    },
    /// Passes the cluster version on to the shard. Any other command that requires that version has the same effect.
    SetProtocolVersion(u32),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenRequest {
    pub session: SessionId,
    pub server: ServerId,
    /// `SlotAssignment::version` of the session's slot. The shard refuses one below the highest that it has seen.
    pub assignment_version: u64,
    /// Whether to create an absent session, at LSN 0.
    pub create: bool,
    /// How many bytes of hot blobs the reply may carry in `SessionImage::blobs`.
    pub preload_bytes: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edit {
    pub ownership: Ownership,
    /// The version of the manifest that this edit changes. An owner has one edit per session in flight.
    pub manifest_version: u64,
    pub kind: EditKind,
    /// The owner holds these until it sends `Release` or its epoch ends.
    pub remove: Vec<PackId>,
    /// Oldest first.
    pub add: Vec<NewPack>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EditKind {
    /// Advances the manifest to the state of an accepted record and drops the tail up to it. Adds on top.
    Checkpoint(DatabaseState),
    /// Keeps the manifest's state. Adds at the position of the newest removed pack, so the added packs must not hold
    /// an older version of any page than a pack that stays below that position.
    Merge,
    /// A staged transaction. `base` must be the last accepted state, and `state.lsn` the next LSN. Drops the whole
    /// tail and adds on top, so `add` starts with a checkpoint of that tail.
    Commit { base: DatabaseState, state: DatabaseState, summary: WorkflowSummary },
    /// As `Checkpoint`, but the state may be the manifest's. It must remove every hot pack and add only cold ones, and the
    /// bulk packs that stay become cold. Their indexes leave the shard once no epoch or pin can read them.
    Offload(DatabaseState),
    /// Makes a cold pack a bulk pack again. Does nothing if the manifest has no such cold pack.
    RestoreIndex { pack: PackId, index: Bytes },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NewPack {
    /// A hot pack without a reservation. The shard allocates its id and ignores `info.id`.
    Inline { info: PackInfo, blob: Bytes },
    /// A pack reserved by this epoch. `blob` is its hot blob, or `None` if that was staged.
    Reserved { info: PackInfo, blob: Option<Bytes> },
}

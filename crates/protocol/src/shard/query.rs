//! Reads of a shard.

use quirelog_format::{PackId, PinId, SessionId, SessionUid, SlotId};
use serde::{Deserialize, Serialize};

use super::{ArchiveQuery, KnownHistory, Ownership, WorkflowSearch};
use crate::control::ServerId;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    /// Replies `Done` if the epoch is current.
    CheckEpoch(Ownership),
    /// Returns the state of a session whose owner evicted it from memory. Replies `Image`.
    LoadSession {
        ownership: Ownership,
        preload_bytes: u32,
    },
    /// Returns a pinned state. Replies `Image`.
    LoadPin {
        pin: PinId,
        preload_bytes: u32,
    },
    /// Reads a range of a pack's hot blob. Blobs are immutable, so no read index is needed unless it is missing.
    /// Replies `Blob`.
    ReadBlob {
        pack: PackId,
        offset: u32,
        size_bytes: u32,
    },
    /// Replies `Status`.
    GetSession(SessionId),
    /// Lists sessions in id order, starting after `after`. Replies `Sessions`.
    ListSessions {
        prefix: String,
        after: Option<SessionId>,
        filter: SessionFilter,
        limit: u32,
    },
    /// Lists sessions of `slots` whose wake time is at most `until_ms` or that need maintenance. Replies `Due`: up
    /// to `limit` sessions by earliest wake time, then up to `limit` more that need maintenance, largest first.
    ListDue {
        slots: Vec<SlotId>,
        until_ms: u64,
        limit: u32,
    },
    /// Lists dead bulk packs whose objects may still exist. Replies `Garbage`.
    ListGarbage {
        limit: u32,
    },
    /// Replies `PackStatuses`, in the same order.
    GetPackStatuses(Vec<PackId>),
    /// Replies `Usage`.
    GetUsage,
    /// Replies `Tombstone`, with `None` if the id was never deleted.
    GetTombstone(SessionId),
    /// Lists the pins of the id's current and deleted sessions. Replies `Pins`.
    ListPins(SessionId),
    /// Replies `Receipt` with that of the last batch, unless the shard lacks one of these. It starts every batch of
    /// queries that is not verified by a hash, and its rejection counts for the whole batch.
    CheckHistory(KnownHistory),
    Archive(ArchiveQuery),
    /// Requires cluster version 4. Replies `HistoryStatus`, from the leader's memory and also during a hold.
    GetHistoryStatus,
    /// Requires cluster version 4. `histories` are all receipts that the sender found in the bucket after it learned
    /// `hold_id`. Answered like `GetHistoryStatus`.
    ReportBucketCheck {
        hold_id: u64,
        histories: Vec<KnownHistory>,
    },
    /// Requires cluster version 4. Lists the objects that a session, a pin or the backup needs, in pack order, starting
    /// after `after`. Replies `BulkObjects`.
    ListBulkObjects {
        after: Option<PackId>,
        limit: u32,
    },
    /// Replies `DeleteTime` for the last delete of an id that has a tombstone, or `NotFound` if that is undated.
    GetDeleteTime(SessionId),
    /// Replies `Done` if `GetDeleteTime` would fail for some tombstone, and otherwise `NotFound`.
    FindUndatedTombstone,
    /// Requires cluster version 4. Replies `Refusals`, with the `request_hash` of each `Command::RecordRefusal`.
    ListRefusals {
        session_hash: u64,
    },
    /// As `GetHistoryStatus`, from a process that can check the bucket. The leader may select it for that.
    OfferBucketCheck,
    /// Lists the sessions of `slots` that their owner `server` should offload. Replies `Coldest`.
    ListColdest {
        server: ServerId,
        slots: Vec<SlotId>,
        limit: u32,
    },
    /// Lists the offloaded sessions of `slots` by wake time and uid, from after `after` up to `until_ms`. Replies `Waking`.
    ListWaking {
        slots: Vec<SlotId>,
        after: (u64, SessionUid),
        until_ms: u64,
        limit: u32,
    },
    /// Replies `SearchCandidates`, in id order.
    SearchWorkflows(WorkflowSearch),
    /// Lists the sessions of the ascending `slots` that await an `IndexWorkflows`, starting after `after`. Replies
    /// `UnindexedSessions`, each with its revision.
    ListUnindexed {
        slots: Vec<SlotId>,
        after: Option<(SlotId, SessionUid)>,
        limit: u32,
    },
}

impl Query {
    pub fn get_known_history(&self) -> Option<KnownHistory> {
        if let Self::CheckHistory(known) = self { Some(*known) } else { None }
    }

    pub fn is_history_status_query(&self) -> bool {
        matches!(self, Self::GetHistoryStatus | Self::OfferBucketCheck | Self::ReportBucketCheck { .. })
    }

    /// Whether the log must hold every acknowledged record first. A wake time is polled, so it may be listed late.
    pub fn depends_on_commits(&self) -> bool {
        match self {
            Self::LoadSession { .. }
            | Self::GetSession(_)
            | Self::ListSessions { .. }
            | Self::SearchWorkflows(_)
            | Self::GetUsage
            | Self::ListPins(_) => true,
            Self::CheckEpoch(_)
            | Self::LoadPin { .. }
            | Self::ReadBlob { .. }
            | Self::ListDue { .. }
            | Self::ListColdest { .. }
            | Self::ListWaking { .. }
            | Self::ListGarbage { .. }
            | Self::ListUnindexed { .. }
            | Self::GetPackStatuses(_)
            | Self::GetTombstone(_)
            | Self::GetDeleteTime(_)
            | Self::FindUndatedTombstone
            | Self::ListRefusals { .. }
            | Self::Archive(_)
            | Self::GetHistoryStatus
            | Self::OfferBucketCheck
            | Self::ReportBucketCheck { .. }
            | Self::ListBulkObjects { .. }
            | Self::CheckHistory(_) => false,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SessionFilter {
    All,
    HasPausedWorkflows,
    HasFailedWorkflows,
    HasHeldWorkflows,
    AwaitsWorker,
}

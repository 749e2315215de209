//! Totals and secondary indexes over a shard's sessions.
//!
//! Each session contributes one `IndexEntry`, computed in constant time. A typical commit changes only the byte total.

use std::collections::BTreeSet;
use std::ops::Bound;

use quirelog_format::{ListingVersion, SessionId, SessionUid, SlotId};
use quirelog_protocol::shard::get_reclaimable_bytes;
use rustc_hash::FxHashMap;

use super::demotion::WokenActivity;
use super::offload::{OffloadKey, OffloadRank};
use super::pinned_bytes::PinnedBytes;
use super::pressure::HOT_DATABASE_FLOOR_BYTES;
use super::session::SessionRecord;
use super::workflow_index::WorkflowIndex;

/// Unpromoted bytes that a session may have on top of twice its size, or twice the threshold, without being due.
pub const MERGE_SLACK_BYTES: u64 = 64 << 10;

/// The default value contributes nothing.
#[derive(Debug, Default)]
pub struct IndexEntry {
    hot_bytes: u64,
    reclaimable_bytes: u64,
    /// A rewrite copies the records that clients pin, so it can add bytes, and a full shard then refuses it. An owner
    /// promotes a larger session instead.
    may_stay_unmerged: bool,
    pinned_bytes: PinnedBytes,
    warm_page_bytes: Option<u64>,
    bulk_size_class: Option<u32>,
    offload_rank: Option<OffloadRank>,
    activity: Option<WokenActivity>,
    bulk_bytes: u64,
    bulk_object_count: u64,
    is_visible: bool,
    wake_at_ms: Option<u64>,
    size_class: Option<u32>,
    has_paused_workflows: bool,
    has_failed_workflows: bool,
    has_held_workflows: bool,
    awaits_worker: bool,
    listing: ListingVersion,
    needs_compaction: bool,
    is_mergeable: bool,
    has_epoch_resources: bool,
}

impl SessionRecord {
    pub fn get_unpromoted_bytes(&self) -> u64 {
        self.bytes.tail + self.bytes.hot_packs
    }

    /// A merge frees none of the bytes that clients' pins share with the current state.
    pub fn get_reclaimable_bytes(&self) -> u64 {
        let shared_bytes = self.bytes.pinned.by_clients - self.bytes.pinned.retained_by_clients;
        let freed_bytes = (self.bytes.tail + self.bytes.rewrite_gain).saturating_sub(shared_bytes);
        get_reclaimable_bytes(freed_bytes, 0, self.state.size_bytes())
    }

    pub fn get_index_entry(&self) -> IndexEntry {
        IndexEntry {
            hot_bytes: self.bytes.hot,
            reclaimable_bytes: self.get_reclaimable_bytes(),
            may_stay_unmerged: self.bytes.pinned.by_clients > self.bytes.pinned.retained_by_clients
                && self.get_unpromoted_bytes().min(self.state.size_bytes()) <= HOT_DATABASE_FLOOR_BYTES / 4,
            pinned_bytes: self.bytes.pinned,
            warm_page_bytes: Some(self.bytes.warm_pages).filter(|&size_bytes| size_bytes > 0),
            bulk_size_class: (self.bytes.bulk_page_count > 0 && !self.bytes.has_cold_packs)
                .then(|| self.state.size_bytes().max(1).ilog2()),
            offload_rank: self.get_offload_rank(),
            activity: self.get_woken_activity(),
            bulk_bytes: self.bytes.bulk,
            bulk_object_count: self.bytes.bulk_object_count,
            is_visible: self.is_visible(),
            wake_at_ms: self.summary.get_deadline_ms(),
            size_class: self.get_unpromoted_bytes().checked_ilog2(),
            has_paused_workflows: self.summary.get_paused_count() > 0,
            has_failed_workflows: self.summary.failed_count > 0,
            has_held_workflows: self.summary.is_held(),
            awaits_worker: self.summary.awaits_worker(),
            // An earlier release stored its own version for a session that has no database.
            listing: if self.is_visible() { self.summary.listing } else { ListingVersion::default() },
            needs_compaction: self.bytes.bulk_page_count > 2 * u64::from(self.state.page_count),
            is_mergeable: self.get_unpromoted_bytes() > 2 * self.state.size_bytes() + MERGE_SLACK_BYTES,
            has_epoch_resources: self.owner.is_some() && (!self.is_visible() || self.bytes.epoch_pack_count > 0),
        }
    }
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct SessionIndex {
    pub session_count: u64,
    pub hot_bytes: u64,
    /// The part of `hot_bytes` that merges would free, without the sessions that may stay unmerged.
    pub reclaimable_bytes: u64,
    pub pinned_bytes: PinnedBytes,
    pub bulk_bytes: u64,
    pub bulk_object_count: u64,
    by_wake_time: BTreeSet<(SlotId, u64, SessionUid)>,
    /// The first wake time of each slot in `by_wake_time`. It spares a poll one tree search per slot with nothing due.
    earliest_wake_times_ms: FxHashMap<SlotId, u64>,
    /// By the binary logarithm of the unpromoted bytes, which rarely changes and suits any threshold.
    by_size_class: BTreeSet<(u32, SessionUid)>,
    pub paused: BTreeSet<SessionId>,
    pub failed: BTreeSet<SessionId>,
    pub held: BTreeSet<SessionId>,
    pub awaiting_worker: BTreeSet<SessionId>,
    pub workflows: WorkflowIndex,
    /// Sessions whose bulk packs hold over twice their pages.
    pub needing_compaction: BTreeSet<(SlotId, SessionUid)>,
    /// Sessions that a checkpoint and a merge of hot packs would at least halve.
    pub mergeable: BTreeSet<(SlotId, SessionUid)>,
    /// By the binary logarithm of the bytes that a merge would free.
    pub by_reclaim_class: BTreeSet<(u32, SessionUid)>,
    /// Sessions with a warm set, by the bytes of its pages.
    pub by_warm_page_bytes: BTreeSet<(u64, SessionUid)>,
    /// Sessions with bulk packs and no cold ones, by the binary logarithm of the database's size.
    pub by_bulk_size_class: BTreeSet<(u32, SessionUid)>,
    pub by_offload_rank: BTreeSet<OffloadKey>,
    /// Open sessions that have committed since their offload.
    pub by_woken_activity: BTreeSet<(SlotId, WokenActivity, SessionUid)>,
    /// Sessions with a placeholder, reservation or hold, which would leak if the epoch never ended.
    pub with_epoch_resources: BTreeSet<SessionUid>,
}

impl SessionIndex {
    pub fn replace_entry(&mut self, session: &SessionRecord, old: &IndexEntry, new: &IndexEntry) {
        self.session_count = self.session_count + u64::from(new.is_visible) - u64::from(old.is_visible);
        self.hot_bytes = self.hot_bytes + new.hot_bytes - old.hot_bytes;
        let get_expected_bytes = |entry: &IndexEntry| if entry.may_stay_unmerged { 0 } else { entry.reclaimable_bytes };
        self.reclaimable_bytes = self.reclaimable_bytes + get_expected_bytes(new) - get_expected_bytes(old);
        self.pinned_bytes.replace_term(old.pinned_bytes, new.pinned_bytes);
        self.bulk_bytes = self.bulk_bytes + new.bulk_bytes - old.bulk_bytes;
        self.bulk_object_count = self.bulk_object_count + new.bulk_object_count - old.bulk_object_count;

        let (id, uid) = (&session.id, session.uid);
        if old.wake_at_ms != new.wake_at_ms {
            let slot = id.slot();
            move_key(&mut self.by_wake_time, old.wake_at_ms, new.wake_at_ms, |wake_at_ms| (slot, wake_at_ms, uid));
            let earliest = self.search_wake_times(slot, u64::MAX).next();
            match earliest {
                Some((wake_at_ms, _)) => self.earliest_wake_times_ms.insert(slot, wake_at_ms),
                None => self.earliest_wake_times_ms.remove(&slot),
            };
        }
        move_key(&mut self.by_size_class, old.size_class, new.size_class, |size_class| (size_class, uid));
        move_key(&mut self.by_warm_page_bytes, old.warm_page_bytes, new.warm_page_bytes, |size_bytes| {
            (size_bytes, uid)
        });
        move_key(&mut self.by_bulk_size_class, old.bulk_size_class, new.bulk_size_class, |class| (class, uid));
        move_key(&mut self.by_offload_rank, old.offload_rank, new.offload_rank, |rank| (rank, uid, id.slot()));
        move_key(&mut self.by_woken_activity, old.activity, new.activity, |activity| (id.slot(), activity, uid));
        toggle_key(&mut self.paused, old.has_paused_workflows, new.has_paused_workflows, || id.clone());
        toggle_key(&mut self.failed, old.has_failed_workflows, new.has_failed_workflows, || id.clone());
        toggle_key(&mut self.awaiting_worker, old.awaits_worker, new.awaits_worker, || id.clone());
        if old.listing != new.listing {
            self.workflows.replace_version(id, uid, old.listing, new.listing);
        }
        toggle_key(&mut self.held, old.has_held_workflows, new.has_held_workflows, || id.clone());
        toggle_key(&mut self.needing_compaction, old.needs_compaction, new.needs_compaction, || (id.slot(), uid));
        toggle_key(&mut self.mergeable, old.is_mergeable, new.is_mergeable, || (id.slot(), uid));
        let [old_class, new_class] = [old, new].map(|entry| entry.reclaimable_bytes.checked_ilog2());
        move_key(&mut self.by_reclaim_class, old_class, new_class, |class| (class, uid));
        toggle_key(&mut self.with_epoch_resources, old.has_epoch_resources, new.has_epoch_resources, || uid);
    }

    /// Returns the wake times up to `until_ms` in `slot`, earliest first.
    pub fn iterate_waking(&self, slot: SlotId, until_ms: u64) -> impl Iterator<Item = (u64, SessionUid)> {
        let is_any_due = self.earliest_wake_times_ms.get(&slot).is_some_and(|&wake_at_ms| wake_at_ms <= until_ms);
        is_any_due.then(|| self.search_wake_times(slot, until_ms)).into_iter().flatten()
    }

    /// Returns the first wake time of each slot that has one, in no order.
    pub fn iterate_earliest_wake_times(&self) -> impl Iterator<Item = (SlotId, u64)> {
        self.earliest_wake_times_ms.iter().map(|(&slot, &wake_at_ms)| (slot, wake_at_ms))
    }

    /// As `iterate_waking`, for the entries above `after`.
    pub fn iterate_waking_after(
        &self,
        slot: SlotId,
        after: (u64, SessionUid),
        until_ms: u64,
    ) -> impl Iterator<Item = (u64, SessionUid)> {
        let entries = self.by_wake_time.range((Bound::Excluded((slot, after.0, after.1)), Bound::Unbounded));
        entries
            .take_while(move |entry| entry.0 == slot && entry.1 <= until_ms)
            .map(|&(_, wake_at_ms, uid)| (wake_at_ms, uid))
    }

    fn search_wake_times(&self, slot: SlotId, until_ms: u64) -> impl Iterator<Item = (u64, SessionUid)> {
        self.by_wake_time
            .range((slot, 0, SessionUid(0))..=(slot, until_ms, SessionUid(u64::MAX)))
            .map(|&(_, wake_at_ms, uid)| (wake_at_ms, uid))
    }

    /// Returns every session with over `size_bytes` unpromoted, and some with over half that, roughly largest first.
    pub fn iterate_largest(&self, size_bytes: u64) -> impl Iterator<Item = SessionUid> {
        let start = (size_bytes.saturating_add(1).ilog2(), SessionUid(0));
        self.by_size_class.range((Bound::Included(start), Bound::Unbounded)).rev().map(|&(_, uid)| uid)
    }
}

fn move_key<V: PartialEq, K: Ord>(set: &mut BTreeSet<K>, old: Option<V>, new: Option<V>, get_key: impl Fn(V) -> K) {
    if old != new {
        if let Some(value) = old {
            set.remove(&get_key(value));
        }
        set.extend(new.map(get_key));
    }
}

fn toggle_key<K: Ord>(set: &mut BTreeSet<K>, was_member: bool, is_member: bool, get_key: impl Fn() -> K) {
    move_key(set, was_member.then_some(()), is_member.then_some(()), |()| get_key());
}

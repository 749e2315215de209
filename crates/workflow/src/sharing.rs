//! Finds the entries of a replay whose result may have reached several branches. The order in which those branches resume
//! depends on the state of the combinators around them, which the journal does not record.
//!
//! A branch that waits can continue only after a wake-up. So a result reaches a second branch only if the code itself
//! causes a wake-up while it takes that result, as a `Shared` future does when it completes. That wake-up passes through
//! any number of combinators. See journal/bug-retry-misses-shared-step.md.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::task::Waker;

use rustc_hash::FxHashMap;

use super::channels::ChannelTracker;
use super::entry::{EntryKind, StepId};
use super::operations::{OperationId, Origin};
use super::wake::WakeFlag;

/// The reason of the pause of a workflow whose branches may have resumed in another order than in its replay.
pub const UNKNOWN_POLL_COUNT_REASON: &str = "several branches may have awaited one `Shared` step before cluster version 4, \
    and the journal does not show which of their steps of one name has which result and idempotency key; if `tokio::join!`, \
    `tokio::try_join!` or `stream::select` combines such branches, check the workflow's effects and cancel it by force, and \
    otherwise resume it";

/// Above this many futures, `join_all` polls them through a `FuturesUnordered`.
const MAX_NARROW_JOIN_WIDTH: usize = 30;

/// What the code does between the delivery of one entry and its next wait.
#[derive(Default)]
pub struct Delivery {
    index: u32,
    /// The waker of the entry's step. It identifies the innermost `Shared` or item of a `FuturesUnordered` around the step.
    waker: Option<Waker>,
    /// The value of `WakeFlag::get_wake_up_count` for as long as the code has caused no wake-up.
    pub expected_wake_up_count: u64,
    /// The same for `WakeFlag::get_total_wake_up_count`.
    pub expected_total_wake_up_count: u64,
    /// The operations that have been polled with `waker`.
    sibling_ids: Vec<OperationId>,
    /// For each operation that has been registered, the number of its polls with a combinator's waker.
    successor_poll_counts: FxHashMap<OperationId, u32>,
    /// Whether the delivery itself has woken the function more than once.
    pub has_several_receivers: bool,
    is_result_taken: bool,
    /// The operations that were polled after the code took the result and before it caused a wake-up.
    early_poll_ids: Vec<OperationId>,
    /// Whether an operation was registered after the code had caused a wake-up.
    has_late_successor: bool,
}

struct SharedEntry {
    index: u32,
    /// The number of operations that the entry's delivery registered.
    successor_count: usize,
    /// Whether the only evidence is a wake-up that resembles the yield of a stream.
    is_yield: bool,
    /// Whether that wake-up was by reference, or followed the registration of all the steps of a wide join. A `Shared`
    /// wakes its branches by value and before they resume, so this is none unless a combinator has deferred its wake-up.
    is_join_yield: bool,
}

#[derive(Default)]
pub struct SharingTracker {
    /// `None` outside a replay, and if no combinator with its own waker is around the last entry's step.
    pub delivery: Option<Delivery>,
    /// By ascending index.
    shared_entries: Vec<SharedEntry>,
    /// By kind and name, the origin's index of the last step. It omits the steps before the first shared entry.
    origin_indexes: FxHashMap<(EntryKind, Arc<str>), Option<u32>>,
    /// The last entry since whose delivery the code has registered two steps of one kind and name.
    collision_index: Option<u32>,
    /// The last entry whose delivery registered a step that has an entry too.
    last_followed_index: Option<u32>,
    /// The entries whose steps wake their branch as they take their result. An index is removed if
    /// that wake-up reaches the function at once, which it does not under `flatten_unordered`.
    pub unverified_yield_indexes: BTreeSet<u32>,
    /// `None` outside a dry run.
    pub channels: Option<ChannelTracker>,
}

impl Delivery {
    pub fn new(index: u32, waker: Option<Waker>, wake_flag: &WakeFlag) -> Self {
        let expected_wake_up_count = wake_flag.get_wake_up_count();
        let expected_total_wake_up_count = wake_flag.get_total_wake_up_count();
        Self { index, waker, expected_wake_up_count, expected_total_wake_up_count, ..Self::default() }
    }

    /// `waker` must be a combinator's.
    pub fn record_poll(&mut self, id: OperationId, waker: &Waker, wake_up_count: u64) {
        if self.is_result_taken && wake_up_count == self.expected_wake_up_count {
            self.early_poll_ids.push(id);
        }
        if self.waker.as_ref().is_some_and(|own| own.data() == waker.data()) {
            self.sibling_ids.push(id);
        }
        self.successor_poll_counts.entry(id).and_modify(|poll_count| *poll_count += 1);
    }

    fn build_shared_entry(
        &self,
        wake_flag: &WakeFlag,
        is_pending: impl Fn(&OperationId) -> bool,
    ) -> Option<SharedEntry> {
        // The future that owns `waker` has not completed, so the result has not left it.
        if self.sibling_ids.iter().any(&is_pending) {
            return None;
        }
        // A nested `FuturesUnordered` causes a wake-up too, but only after its branches have begun to wait.
        let is_nested_yield = !self.has_several_receivers && self.early_poll_ids.iter().any(&is_pending);
        // `flatten_unordered` turns a wake-up into a yield, after which it polls the woken branch again.
        let is_shared = (wake_flag.get_wake_up_count() != self.expected_wake_up_count && !is_nested_yield)
            || self.successor_poll_counts.values().any(|&poll_count| poll_count > 1);
        let has_wake_up = wake_flag.get_total_wake_up_count() != self.expected_total_wake_up_count;
        let successor_count = self.successor_poll_counts.len();
        let has_started_wide_join = successor_count > MAX_NARROW_JOIN_WIDTH;
        let is_join_yield = !is_shared
            && !self.has_several_receivers
            // A channel can wake by reference too, but its receivers register their steps afterwards.
            && !self.has_late_successor
            && (wake_flag.get_wake_up_count() == self.expected_wake_up_count || has_started_wide_join);
        let entry = SharedEntry { index: self.index, successor_count, is_yield: !is_shared, is_join_yield };
        (is_shared || has_wake_up).then_some(entry)
    }
}

impl SharingTracker {
    pub fn record_registration(&mut self, id: OperationId, step: &StepId, origin: Origin, wake_flag: &WakeFlag) {
        if let Some(channels) = &mut self.channels {
            channels.record_registration(step, wake_flag);
        }
        if let Some(delivery) = &mut self.delivery {
            delivery.has_late_successor |= wake_flag.get_total_wake_up_count() != delivery.expected_total_wake_up_count;
            delivery.successor_poll_counts.insert(id, 0);
        } else if self.shared_entries.is_empty() {
            return;
        }
        let previous_index = self.origin_indexes.insert((step.kind, step.name.clone()), origin.entry_index);
        self.collision_index = self.collision_index.max(previous_index.flatten());
    }

    /// Call it when a step that is polled with `waker` takes its result.
    pub fn record_result(&mut self, waker: &Waker, wake_flag: &WakeFlag) {
        let Some(delivery) = &mut self.delivery else { return };
        let is_first_result = !std::mem::replace(&mut delivery.is_result_taken, true);
        if is_first_result && self.unverified_yield_indexes.contains(&delivery.index) {
            let wake_up_count = wake_flag.get_total_wake_up_count();
            waker.wake_by_ref();
            if wake_flag.get_total_wake_up_count() != wake_up_count {
                self.unverified_yield_indexes.remove(&delivery.index);
            }
        }
    }

    pub fn record_entry(&mut self, origin: Origin) {
        self.last_followed_index = self.last_followed_index.max(origin.entry_index);
    }

    pub fn finish_delivery(&mut self, wake_flag: &WakeFlag, is_pending: impl Fn(&OperationId) -> bool) {
        if let Some(channels) = &mut self.channels {
            channels.finish_delivery();
        }
        let entry = self.delivery.take().and_then(|delivery| delivery.build_shared_entry(wake_flag, is_pending));
        self.shared_entries.extend(entry);
    }

    /// The shared entries since whose delivery the code has registered a step that has an entry.
    fn list_followed_entries(&self) -> impl DoubleEndedIterator<Item = &SharedEntry> {
        self.shared_entries.iter().filter(|entry| Some(entry.index) <= self.last_followed_index)
    }

    /// The indexes of the shared entries that precede two steps of one kind and name, in ascending order. It omits the
    /// yields, because they would pause the workflows of earlier releases that only use streams.
    pub fn list_collision_indexes(&self) -> impl Iterator<Item = u32> {
        self.list_followed_entries()
            .filter(|entry| !entry.is_yield)
            .map(|entry| entry.index)
            .filter(|&index| Some(index) <= self.collision_index)
    }

    /// The shared entries after which the names of the steps do not show the order of the branches.
    fn list_ambiguous_entries(&self) -> impl DoubleEndedIterator<Item = &SharedEntry> {
        let is_ambiguous =
            |entry: &&SharedEntry| entry.successor_count < 2 || Some(entry.index) <= self.collision_index;
        self.list_followed_entries().filter(is_ambiguous)
    }

    /// The index of the last ambiguous entry that `list_join_yield_indexes` omits.
    pub fn find_last_ambiguous_index(&self) -> Option<u32> {
        let channel_index =
            self.channels.as_ref().and_then(|channels| channels.find_last_ambiguous_index(self.last_followed_index));
        self.list_ambiguous_entries().rfind(|entry| !entry.is_join_yield).map(|entry| entry.index).max(channel_index)
    }

    /// The entries that are ambiguous unless another replay clears them from `unverified_yield_indexes`.
    pub fn list_join_yield_indexes(&self) -> impl Iterator<Item = u32> {
        self.list_ambiguous_entries().filter(|entry| entry.is_join_yield).map(|entry| entry.index)
    }
}

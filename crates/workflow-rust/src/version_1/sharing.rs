//! Finds the entries of a replay whose result may have reached several branches. The order in which those branches resume
//! depends on the state of the combinators around them, which the journal does not record.
//!
//! A branch that waits can continue only after a wake-up. So a result reaches a second branch only if the code itself
//! causes a wake-up while it takes that result, as a `Shared` future does when it completes. That wake-up passes through
//! any number of combinators. See journal/bug-retry-misses-shared-step.md.

use std::sync::Arc;
use std::task::Waker;

use quirelog_workflow::OperationId;
use quirelog_workflow_protocol::{EntryKind, StepId};
use rustc_hash::FxHashMap;

use crate::wake::WakeFlag;

/// What the code does between the delivery of one entry and its next wait.
#[derive(Default)]
pub struct Delivery {
    index: u32,
    /// The waker of the entry's step. It identifies the innermost `Shared` or item of a `FuturesUnordered` around the step.
    waker: Option<Waker>,
    /// The value of `WakeFlag::get_wake_up_count` for as long as the code has caused no wake-up.
    pub expected_wake_up_count: u64,
    /// The operations that have been polled with `waker`.
    sibling_ids: Vec<OperationId>,
    /// For each operation that has been registered, the number of its polls with a combinator's waker.
    successor_poll_counts: FxHashMap<OperationId, u32>,
    /// Whether the delivery itself has woken the function more than once.
    pub has_several_receivers: bool,
    is_result_taken: bool,
    /// The operations that were polled after the code took the result and before it caused a wake-up.
    early_poll_ids: Vec<OperationId>,
}

#[derive(Default)]
pub struct SharingTracker {
    /// `None` outside a replay, and if no combinator with its own waker is around the last entry's step.
    pub delivery: Option<Delivery>,
    /// In ascending order.
    shared_indexes: Vec<u32>,
    /// By kind and name, the origin's index of the last step. It omits the steps before the first shared entry.
    origin_indexes: FxHashMap<(EntryKind, Arc<str>), Option<u32>>,
    /// The last entry since whose delivery the code has registered two steps of one kind and name.
    collision_index: Option<u32>,
    /// The last entry whose delivery registered a step that has an entry too.
    last_followed_index: Option<u32>,
}

impl Delivery {
    pub fn new(index: u32, waker: Option<Waker>, wake_flag: &WakeFlag) -> Self {
        let expected_wake_up_count = wake_flag.get_wake_up_count();
        Self { index, waker, expected_wake_up_count, ..Self::default() }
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

    fn is_shared(&self, wake_flag: &WakeFlag, is_pending: impl Fn(&OperationId) -> bool) -> bool {
        // The future that owns `waker` has not completed, so the result has not left it.
        if self.sibling_ids.iter().any(&is_pending) {
            return false;
        }
        // A nested `FuturesUnordered` causes a wake-up too, but only after its branches have begun to wait.
        let is_nested_yield = !self.has_several_receivers && self.early_poll_ids.iter().any(&is_pending);
        // `flatten_unordered` turns a wake-up into a yield, after which it polls the woken branch again.
        (wake_flag.get_wake_up_count() != self.expected_wake_up_count && !is_nested_yield)
            || self.successor_poll_counts.values().any(|&poll_count| poll_count > 1)
    }
}

impl SharingTracker {
    pub fn record_registration(&mut self, id: OperationId, step: &StepId, origin_index: Option<u32>) {
        if let Some(delivery) = &mut self.delivery {
            delivery.successor_poll_counts.insert(id, 0);
        } else if self.shared_indexes.is_empty() {
            return;
        }
        let previous_index = self.origin_indexes.insert((step.kind, step.name.clone()), origin_index);
        self.collision_index = self.collision_index.max(previous_index.flatten());
    }

    /// Call it when a step takes its result.
    pub fn record_result(&mut self) {
        if let Some(delivery) = &mut self.delivery {
            delivery.is_result_taken = true;
        }
    }

    pub fn record_entry(&mut self, origin_index: Option<u32>) {
        self.last_followed_index = self.last_followed_index.max(origin_index);
    }

    pub fn finish_delivery(&mut self, wake_flag: &WakeFlag, is_pending: impl Fn(&OperationId) -> bool) {
        let delivery = self.delivery.take().filter(|delivery| delivery.is_shared(wake_flag, is_pending));
        self.shared_indexes.extend(delivery.map(|delivery| delivery.index));
    }

    /// The indexes of the shared entries that precede a recorded step and two steps of one kind and name, in ascending order.
    pub fn list_collision_indexes(&self) -> impl Iterator<Item = u32> {
        let max_index = self.last_followed_index.min(self.collision_index);
        self.shared_indexes.iter().copied().filter(move |&index| Some(index) <= max_index)
    }
}

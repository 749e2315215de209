//! Lowers the concurrency of a batch while a cancellation waits for its items' deferrals, which could otherwise overlap to its end.
//!
//! A batch is a combinator with more items than its limit. An item that has waited for the limit, and has had no result yet, is
//! suspended for as long as another item of that batch is inside a deferral. The limit is only an upper bound, and some item
//! always runs. No entry records the suspension, since a replay needs only the order of the results.
//! See journal/cancellation-and-branches.md.

use std::collections::BTreeSet;

use quirelog_workflow_protocol::EntryKind;

use super::{BranchId, BranchTree, NodeContent, NodeId};

// A branch can await another only by polling. An item whose deferrals exceed either count may be doing so, and suspends no other.
const MAX_DEFERRED_STEP_COUNT: u64 = 64;
const MAX_DEFERRED_TIMER_COUNT: u64 = 1;

/// The results that steps have returned.
#[derive(Clone, Copy, Default)]
pub struct ResultCounts {
    step_count: u64,
    deferred_step_count: u64,
    deferred_timer_count: u64,
}

impl ResultCounts {
    pub(super) fn count_result(&mut self, kind: EntryKind, is_deferred: bool) {
        if kind != EntryKind::Version {
            self.step_count += 1;
            self.deferred_step_count += u64::from(is_deferred);
            self.deferred_timer_count += u64::from(is_deferred && kind == EntryKind::Sleep);
        }
    }

    fn add_difference(&mut self, earlier: Self, later: Self) {
        self.step_count += later.step_count - earlier.step_count;
        self.deferred_step_count += later.deferred_step_count - earlier.deferred_step_count;
        self.deferred_timer_count += later.deferred_timer_count - earlier.deferred_timer_count;
    }

    fn may_be_polling(self) -> bool {
        self.deferred_step_count > MAX_DEFERRED_STEP_COUNT || self.deferred_timer_count > MAX_DEFERRED_TIMER_COUNT
    }
}

pub(super) struct BatchItem {
    batch: NodeId,
    has_waited: bool,
    results: ResultCounts,
}

impl BranchTree {
    /// Call it after a pending poll of the current branch, which is an item of `batch`. `initial_counts` preceded that poll.
    pub fn record_item_poll(&mut self, batch: NodeId, has_waited: bool, initial_counts: ResultCounts) {
        let new_item = BatchItem { batch, has_waited, results: ResultCounts::default() };
        let item = self.batch_items.entry(self.current_branch).or_insert(new_item);
        item.results.add_difference(initial_counts, self.result_counts);
    }

    /// The steps to suspend while a cancellation waits. It spares an item with a step for which `has_attempt` holds.
    pub fn find_postponed_steps(&self, has_attempt: impl Fn(NodeId) -> bool) -> BTreeSet<NodeId> {
        let (mut deferring_batches, mut candidates) = (BTreeSet::new(), Vec::new());
        for (&branch, BatchItem { batch, has_waited, results }) in &self.batch_items {
            let Some(steps) = self.list_undeferred_steps(branch) else {
                if !results.may_be_polling() {
                    deferring_batches.insert(batch);
                }
                continue;
            };
            if *has_waited && results.step_count == 0 && !steps.iter().copied().any(&has_attempt) {
                candidates.push((batch, steps));
            }
        }
        let postponed_items = candidates.into_iter().filter(|(batch, _)| deferring_batches.contains(batch));
        postponed_items.flat_map(|(_, steps)| steps).collect()
    }

    /// The steps that `branch` awaits, or `None` if one of them is inside a deferral.
    fn list_undeferred_steps(&self, branch: BranchId) -> Option<Vec<NodeId>> {
        let (mut steps, mut remaining_branches) = (Vec::new(), vec![branch]);
        while let Some(branch) = remaining_branches.pop() {
            let Some(id) = self.branches.get(&branch).and_then(|branch| branch.awaited_node) else { continue };
            let Some(node) = self.nodes.get(&id).filter(|node| !node.is_suspended) else { continue };
            match &node.content {
                _ if node.is_deferred => return None,
                NodeContent::Step(_) => steps.push(id),
                NodeContent::Combinator { branches, .. } => remaining_branches.extend(branches),
            }
        }
        Some(steps)
    }
}

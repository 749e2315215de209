//! Tells whether timing has decided the order in which a restored run begins its steps.
//!
//! A key or a message id counts the earlier steps of its name and stable branch. That count is the same in every history until the
//! code takes a result while another step of that branch stays active. The steps that begin from then on are *unordered*. Python
//! and TypeScript have only one branch. Everything here follows from the journal, so a replay rebuilds it.

use std::collections::BTreeSet;

use quirelog_workflow_protocol::BranchPath;
use rustc_hash::FxHashMap;

use crate::operations::{Operation, OperationId};
use crate::work::Work;

#[derive(Clone, Default)]
pub struct StepOrder {
    /// The entries before it are the same in every history.
    first_repeated_index: u32,
    is_common_entry: bool,
    /// The operations that are not suspended, by stable branch. No set is empty.
    active_ids: FxHashMap<BranchPath, BTreeSet<OperationId>>,
    /// The branch of the last result, and the first operation that began after it. The code may drop the others when it takes it.
    last_result: Option<(BranchPath, OperationId)>,
    first_unordered_id: Option<OperationId>,
    has_repeated_entry: bool,
    /// The due time of the timer that the restored state waited for with nothing else in progress, once it has fired. No history
    /// took a step before then. A later timer proves nothing, since a result may decide whether the code starts it.
    pub restored_timer_ms: Option<u64>,
}

impl StepOrder {
    /// `is_unordered` is the state in which an earlier run has ended.
    pub fn new(first_repeated_index: u32, is_unordered: bool) -> Self {
        Self { first_repeated_index, first_unordered_id: is_unordered.then_some(0), ..Self::default() }
    }

    /// The code does not await a marker.
    pub fn add_operation(&mut self, id: OperationId, operation: &Operation) {
        if !operation.is_suspended && !matches!(operation.work, Work::Marker(_)) {
            self.active_ids.entry(operation.step.branch.remove_ordinals()).or_default().insert(id);
        }
    }

    pub fn remove_operation(&mut self, id: OperationId, operation: &Operation) {
        let branch = operation.step.branch.remove_ordinals();
        if self.active_ids.get_mut(&branch).is_some_and(|ids| ids.remove(&id) && ids.is_empty()) {
            self.active_ids.remove(&branch);
        }
    }

    /// Call it before a replay completes the operation of the entry at `index`.
    pub fn record_replay(&mut self, index: u32) {
        self.is_common_entry = index < self.first_repeated_index;
    }

    /// Call it before the active `operation` is removed for its entry. Returns whether another history may have that entry at
    /// another position.
    pub fn record_entry(&mut self, operation: &Operation, is_success: bool) -> bool {
        self.first_unordered_id = self.find_first_unordered_id();
        self.last_result = None;
        if std::mem::take(&mut self.is_common_entry) || matches!(operation.work, Work::Marker(_)) {
            return false;
        }
        if !std::mem::replace(&mut self.has_repeated_entry, true)
            && is_success
            && let Work::Sleep { until_ms, .. } = operation.work
            && self.active_ids.len() == 1
            && self.active_ids.values().all(|ids| ids.len() == 1)
        {
            self.restored_timer_ms = Some(until_ms);
        }
        true
    }

    /// Records that a step of `branch` has ended. The operations from `next_id` on begin after that.
    pub fn record_result(&mut self, branch: &BranchPath, next_id: OperationId) {
        self.last_result = Some((branch.remove_ordinals(), next_id));
    }

    /// Whether operation `id` is unordered. The code must have taken the last result.
    pub fn is_unordered(&self, id: OperationId) -> bool {
        self.find_first_unordered_id().is_some_and(|first_id| first_id <= id)
    }

    fn find_first_unordered_id(&self) -> Option<OperationId> {
        self.first_unordered_id.or_else(|| {
            let (branch, next_id) = self.last_result.as_ref()?;
            (self.active_ids.get(branch)?.first()? < next_id).then_some(*next_id)
        })
    }
}

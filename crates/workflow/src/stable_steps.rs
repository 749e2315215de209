//! The step ids from which idempotency keys and the ids of started workflows are derived.
//!
//! A branch path counts the combinators before it, such as the timeouts that have expired while a workflow waited. A run that a
//! restore has set back counts others. So a stable id has only the indexes of its branches, and its occurrence counts the
//! run's steps with those indexes. See journal/engine-owned-branches.md.

use std::sync::Arc;

use quirelog_workflow_protocol::BranchPath;
use rustc_hash::FxHashMap;

use crate::entry::{EntryKind, StepId};

#[derive(Default)]
pub struct StableSteps {
    occurrence_counts: FxHashMap<(BranchPath, EntryKind, Arc<str>), u32>,
}

impl StableSteps {
    /// Call it once for each step that begins, also in a replay. It returns `None` if `step` is its own stable id or needs none.
    pub fn assign_id(&mut self, step: &StepId) -> Option<StepId> {
        if step.branch.is_root() || !matches!(step.kind, EntryKind::Run | EntryKind::Send | EntryKind::Call) {
            return None;
        }
        let branch = step.branch.remove_ordinals();
        let count = self.occurrence_counts.entry((branch.clone(), step.kind, step.name.clone())).or_default();
        let occurrence = std::mem::replace(count, *count + 1);
        Some(StepId { branch, occurrence, ..step.clone() })
    }
}

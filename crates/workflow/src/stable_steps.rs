//! The step ids from which idempotency keys and the ids of started workflows are derived.
//!
//! A branch path counts the combinators before it, such as the timeouts that have expired while a workflow waited. A run that a
//! restore has set back counts others. So a stable id has only the indexes of its branches, and its occurrence counts the
//! run's journal entries with those indexes. It must not count the steps that began: a replay may omit one that has no entry,
//! and would then derive a recorded key again. See journal/engine-owned-branches.md.

use std::sync::Arc;

use quirelog_workflow_protocol::BranchPath;
use rustc_hash::FxHashMap;

use crate::entry::{EntryKind, StepId};

type CountKey = (BranchPath, EntryKind, Arc<str>);

#[derive(Default)]
pub struct StableSteps {
    entry_counts: FxHashMap<CountKey, u32>,
}

impl StableSteps {
    /// Call it once for each entry, also in a replay.
    pub fn count_entry(&mut self, step: &StepId) {
        if let Some(key) = create_count_key(step) {
            *self.entry_counts.entry(key).or_default() += 1;
        }
    }

    /// The stable id of `step`, whose entry must be the journal's next. `None` if `step` is its own stable id or needs none.
    pub fn derive_id(&self, step: &StepId) -> Option<StepId> {
        let key = create_count_key(step)?;
        let occurrence = self.entry_counts.get(&key).copied().unwrap_or(0);
        Some(StepId { branch: key.0, occurrence, ..step.clone() })
    }
}

fn create_count_key(step: &StepId) -> Option<CountKey> {
    let has_derived_value =
        matches!(step.kind, EntryKind::RunKey | EntryKind::Send | EntryKind::Call | EntryKind::SendSignal);
    (has_derived_value && !step.branch.is_root()).then(|| (step.branch.remove_ordinals(), step.kind, step.name.clone()))
}

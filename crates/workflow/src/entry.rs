//! Journal entries, and the reasons for a pause.

use quirelog_workflow_protocol::{ArgumentHash, BranchPath};
pub use quirelog_workflow_protocol::{EntryKind, MAX_VALUE_BYTES, Outcome, StepId};

use crate::version_1::TrialPoll;

#[derive(Clone, Debug)]
pub struct Entry {
    pub step: StepId,
    pub outcome: Outcome,
    /// Only in journal version 2, and only in the first entry of a step.
    pub argument_hash: Option<ArgumentHash>,
    /// Only in journal version 1.
    pub trial_polls: Vec<TrialPoll>,
}

impl Entry {
    pub fn get_payload_size_bytes(&self) -> usize {
        self.outcome.as_ref().map_or_else(|error| error.message().len(), String::len)
    }

    pub fn build_cancellation() -> Self {
        let step =
            StepId { branch: BranchPath::default(), kind: EntryKind::Cancel, name: "cancel".into(), occurrence: 0 };
        Self { step, outcome: Ok("null".into()), argument_hash: None, trial_polls: Vec::new() }
    }
}

/// A bug in workflow code. It pauses the workflow, so that a corrected deployment can resume it.
#[derive(Clone, Debug)]
pub struct Defect(pub String);

impl Defect {
    pub fn from_panic(payload: Box<dyn std::any::Any + Send>) -> Self {
        Self(quirelog_engine::task::describe_panic(payload))
    }

    /// `code_behaviour` continues "but the code".
    pub fn from_mismatch(index: u32, step: &StepId, code_behaviour: &str) -> Self {
        Self(format!("replay mismatch at journal index {index}: the journal has {step}, but the code {code_behaviour}"))
    }
}

/// Whether the `reason` of a pause says that the code differs from the one that wrote the journal or accepted the input.
/// A paused workflow stores only this text.
pub fn is_code_mismatch(reason: &str) -> bool {
    ["replay mismatch ", "marker ", "invalid workflow input: "].iter().any(|prefix| reason.starts_with(prefix))
        || (reason.contains(": recorded value is not a valid ") && !reason.contains("panicked: "))
}

//! Keeps the timers whose deadlines passed while a workflow was failed from expiring before its retried steps end.
//!
//! The failures of those steps preceded the timers, so their new results do too, whatever the code does after a timer.

use std::sync::Arc;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use super::entry::{EntryKind, Outcome, StepId};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct TimerDelay {
    /// No timer expires before this time while the code awaits one of `steps`. It is finite because a retried step may
    /// depend on a timer's branch.
    pub until_ms: u64,
    pub steps: FxHashSet<StepId>,
    /// The name of the `run` step of `steps` whose next attempt the code is about to register.
    #[serde(skip)]
    next_attempt_name: Option<Arc<str>>,
}

impl TimerDelay {
    pub fn new(until_ms: u64, steps: FxHashSet<StepId>) -> Self {
        Self { until_ms, steps, next_attempt_name: None }
    }

    pub fn record_completion(&mut self, step: &StepId, outcome: &Outcome) {
        let is_retried = !self.steps.is_empty() && self.steps.remove(step);
        let has_next_attempt = is_retried && outcome.as_ref().is_err_and(|error| error.retry_at_ms.is_some());
        self.next_attempt_name = has_next_attempt.then(|| step.name.clone());
    }

    pub fn record_registration(&mut self, step: &StepId) {
        if self.next_attempt_name.take_if(|name| step.kind == EntryKind::Run && *name == step.name).is_some() {
            self.steps.insert(step.clone());
        }
    }
}

//! Keeps the timers whose deadlines passed while a workflow was failed from expiring before its retried steps end.
//!
//! The failures of those steps preceded the timers, so their new results do too, whatever the code does after a timer.
//! So do the steps that those results start: a `call` is sent before any timer can expire.

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use super::entry::{EntryKind, StepId};

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct TimerDelay {
    /// A timer with a later deadline is never delayed.
    pub retried_at_ms: u64,
    /// The latest time until which timers are delayed while the code awaits one of `steps`. It is finite because a
    /// retried step may depend on a timer's branch.
    pub until_ms: u64,
    pub steps: FxHashSet<StepId>,
    /// Whether the last completed step was one of `steps`.
    #[serde(skip)]
    is_after_retried_step: bool,
    #[serde(skip)]
    has_completed_retried_step: bool,
}

impl TimerDelay {
    /// Keeps the steps of earlier retries, which may still be pending.
    pub fn add_retry(&mut self, now_ms: u64, delay_ms: u64, steps: &FxHashSet<StepId>) {
        (self.retried_at_ms, self.until_ms) = (now_ms, self.until_ms.max(now_ms + delay_ms));
        self.steps.extend(steps.iter().cloned());
    }

    pub fn record_completion(&mut self, step: &StepId) {
        self.is_after_retried_step = !self.steps.is_empty() && self.steps.remove(step);
        self.has_completed_retried_step |= self.is_after_retried_step;
    }

    pub fn record_registration(&mut self, step: &StepId) {
        // A wait for a signal or a deadline starts nothing, so it may lose against a timer.
        let is_successor = self.is_after_retried_step && !matches!(step.kind, EntryKind::Signal | EntryKind::Sleep);
        // A buffered signal or an earlier timer can complete between a retried step and the call that depends on it.
        if is_successor || (self.has_completed_retried_step && step.kind == EntryKind::Call) {
            self.steps.insert(step.clone());
        }
    }
}

//! Workflows complete, take their steps in order, and wait for their timers.

use std::time::Duration;

use super::{Checker, Entry};
use crate::report::Rule;

impl Checker<'_> {
    pub(super) fn check_workflows(&mut self, max_clock_skew: Duration) {
        for run in &self.history.workflows {
            if run.completion.as_ref().is_none_or(|completion| completion.results.len() != run.steps.len()) {
                self.add_violation(Rule::WorkflowCompletion, format!("{} did not complete", run.id));
                continue;
            }
            let mut previous_entry: Option<&Entry> = None;
            for step in &run.steps {
                let name = format!("{} of {}", step.step.id, run.id);
                let Some(&entry) = self.entries_by_step_id.get(&*step.step.id) else {
                    self.add_violation(Rule::Durability, format!("{name} is absent, but the workflow completed"));
                    continue;
                };
                if previous_entry.is_some_and(|previous| previous.sequence > entry.sequence) {
                    self.add_violation(Rule::WorkflowCompletion, format!("{name} precedes the step before it"));
                }
                let sleep_end_ms = previous_entry.zip(step.sleep_ms).map(|(previous, ms)| previous.applied_at_ms + ms);
                let early_ms = sleep_end_ms.max(step.wake_at_ms).map_or(0, |due_ms| due_ms - entry.applied_at_ms);
                if early_ms > max_clock_skew.as_millis() as i64 {
                    self.add_violation(Rule::Timer, format!("{name} ran {early_ms} ms early"));
                }
                previous_entry = Some(entry);
            }
        }
    }
}

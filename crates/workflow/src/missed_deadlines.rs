//! Pauses a retried workflow that starts a timer, beside another step, for a deadline that passed while it was failed.
//!
//! The dry run of a retry cannot see such a timer, because it follows the result of a retried step. It would expire at
//! once, so a call that it races with and its timeout would both take effect. See journal/bug-retry-misses-absolute-deadline.md.

use std::ops::RangeInclusive;

use super::entry::{Defect, EntryKind, StepId};
use super::operations::{Operations, Queue};

const REASON_PREFIX: &str = "a deadline passed while the workflow was failed: ";

#[derive(Default)]
pub struct MissedDeadlines {
    /// From the first retried failure to the last retry.
    failed_interval_ms: Option<RangeInclusive<u64>>,
    /// The unchecked `Timer` steps whose deadline is in `failed_interval_ms`.
    timers: Vec<StepId>,
}

impl MissedDeadlines {
    pub fn new(failed_interval_ms: Option<RangeInclusive<u64>>) -> Self {
        Self { failed_interval_ms, timers: Vec::new() }
    }
}

pub fn is_pause_reason(reason: &str) -> bool {
    reason.starts_with(REASON_PREFIX)
}

impl Operations {
    /// Call it right before the `Timer` step `name` is registered.
    pub fn announce_deadline(&mut self, name: &str, deadline_ms: u64) {
        if self.missed_deadlines.failed_interval_ms.as_ref().is_some_and(|interval| interval.contains(&deadline_ms)) {
            let timer = self.get_next_step_id(EntryKind::Timer, name);
            self.missed_deadlines.timers.push(timer);
        }
    }

    /// Call it before anything is recorded, so that neither the deadline nor a call that began with it is in the journal.
    pub fn check_missed_deadlines(&mut self) -> Option<Defect> {
        // A replay would skip an unrecorded marker.
        if self.missed_deadlines.timers.is_empty() || self.find_due(Queue::Version, 0).is_some() {
            return None;
        }
        let timers = std::mem::take(&mut self.missed_deadlines.timers);
        let timer = timers.iter().find(|timer| self.find(timer).is_some())?;
        // A wait counts too: a buffered signal or an earlier timer ends it first, and its branch may then send a call.
        let step = self.list_pending_steps().find(|&step| step != timer)?;
        Some(Defect(format!(
            "{REASON_PREFIX}{timer} would expire at once, so both the branch of {step} and its timeout could take effect; deploy code \
             that gives this timer a later deadline, or cancel the workflow by force; `resume` with the same code lets the \
             timer expire, so use it only if that is safe"
        )))
    }
}

//! Pauses a workflow that a retry has made late, before it records a timer that would expire at once while another step is
//! in progress or can begin. A call and its timeout would both take effect. See journal/bug-retry-misses-absolute-deadline.md.
//!
//! The dry run of a retry cannot see such a timer, because it follows the result of a retried step. A `resume` accepts only
//! the pause that it ends: the check runs again, and passes if it gives the same reason.

use std::ops::RangeInclusive;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::entry::{Defect, EntryKind, StepId};
use super::operations::{Operations, Queue, Request};

const REASON_PREFIX: &str = "a deadline passed while the workflow was failed: ";
const IGNORED_TIMER_PREFIX: &str = "the retry was accepted for code that ignores ";

/// The time that a workflow, or one that it descends from, has lost: from the first retried failure to the last retry.
pub type FailedInterval = RangeInclusive<u64>;

/// The first overdue timer that the dry run of a retry has expired beside other work, without a reaction of the code.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct IgnoredTimer {
    pub step: StepId,
    pub retried_at_ms: u64,
}

#[derive(Default)]
pub struct MissedDeadlines {
    failed_interval: Option<FailedInterval>,
    /// The reason of the last pause that a `resume` has ended.
    accepted_reason: Option<String>,
    pub has_ignored_timers: bool,
    /// By `Timer` step, the deadlines that have been announced since the last check.
    deadlines_ms: FxHashMap<StepId, u64>,
    /// Those of them that were missed, in the order of their registration.
    missed_timers: Vec<(StepId, u64)>,
}

impl MissedDeadlines {
    pub fn new(
        failed_interval: Option<FailedInterval>,
        accepted_reason: Option<String>,
        has_ignored_timers: bool,
    ) -> Self {
        Self { failed_interval, accepted_reason, has_ignored_timers, ..Self::default() }
    }

    pub fn get_failed_interval(&self) -> Option<&FailedInterval> {
        self.failed_interval.as_ref()
    }
}

pub fn is_pause_reason(reason: &str) -> bool {
    reason.starts_with(REASON_PREFIX) || is_ignored_timer_reason(reason)
}

pub fn is_ignored_timer_reason(reason: &str) -> bool {
    reason.starts_with(IGNORED_TIMER_PREFIX)
}

pub fn format_ignored_timer_reason(timer: &StepId) -> String {
    format!(
        "{IGNORED_TIMER_PREFIX}{timer}, but the deployed code reacts to it, so both the retried steps and its timeout could take \
         effect; deploy the code of the retry again and resume, or cancel the workflow by force; `resume` with the same code \
         takes the timeout, so use it only if that is safe"
    )
}

impl Operations {
    /// Call it right before the `Timer` step `name` is registered.
    /// `is_absolute` is false if `deadline_ms` was computed from a duration.
    pub fn announce_timer(&mut self, name: &str, deadline_ms: u64, is_absolute: bool) {
        let Some(interval) = &self.missed_deadlines.failed_interval else { return };
        let is_missed = is_absolute && interval.contains(&deadline_ms);
        let step = self.get_next_step_id(EntryKind::Timer, name);
        self.missed_deadlines.deadlines_ms.insert(step.clone(), deadline_ms);
        if is_missed {
            self.missed_deadlines.missed_timers.push((step, deadline_ms));
        }
    }

    /// Whether `check_missed_deadlines` must precede the next record, so that neither a missed deadline nor a call that
    /// began with it is in the journal.
    pub fn needs_deadline_check(&mut self) -> bool {
        // A replay would skip an unrecorded marker.
        if self.missed_deadlines.deadlines_ms.is_empty() || self.find_due(Queue::Version, 0).is_some() {
            return false;
        }
        let mut timers = std::mem::take(&mut self.missed_deadlines.missed_timers);
        timers.retain(|(step, _)| self.find(step).is_some());
        if timers.is_empty() {
            self.missed_deadlines.deadlines_ms = FxHashMap::default();
        }
        self.missed_deadlines.missed_timers = timers;
        !self.missed_deadlines.missed_timers.is_empty()
    }

    /// `arrival_times_ms` has, by inbox name, the arrival of the oldest row that the code waits for.
    pub fn check_missed_deadlines(
        &mut self,
        arrival_times_ms: &FxHashMap<Arc<str>, u64>,
        now_ms: u64,
    ) -> Option<Defect> {
        let timers = std::mem::take(&mut self.missed_deadlines.missed_timers);
        let deadlines_ms = std::mem::take(&mut self.missed_deadlines.deadlines_ms);
        let (timer, deadline_ms) = timers.iter().max_by_key(|(_, deadline_ms)| *deadline_ms)?;
        // A wait counts only if it ends before the timer, because its branch may then send a call.
        let can_precede_timer = |step: &&StepId| match (step.kind, self.find(step).and_then(|id| self.get(id))) {
            (EntryKind::Timer, _) => {
                *step != timer && deadlines_ms.get(step).is_none_or(|other_ms| other_ms <= deadline_ms)
            }
            (kind, operation) => match operation.map(|operation| &operation.request) {
                Some(Request::Sleep { until_ms }) => until_ms <= deadline_ms,
                Some(Request::Receive { inbox_name }) if kind == EntryKind::Signal => {
                    arrival_times_ms.get(inbox_name).is_some_and(|arrival_ms| arrival_ms <= deadline_ms)
                }
                _ => true,
            },
        };
        let has_begun = |step: &StepId| matches!(step.kind, EntryKind::Reply | EntryKind::Run);
        let step = self.list_pending_steps().filter(can_precede_timer).min_by_key(|step| !has_begun(step))?;
        let other_timers = match timers.len() - 1 {
            0 => String::new(),
            count => format!(", as would {count} more of the timers that begin with it"),
        };
        let effect = match has_begun(step) {
            true => {
                "; that step may have taken effect already, and `resume` first delivers the replies that have arrived"
            }
            false => "",
        };
        // A recorded timeout may have passed during the pause. Naming it makes the next `resume` pause once more.
        let overdue_timer = self.find_due(Queue::Sleep, now_ms).and_then(|id| self.get(id));
        let overdue_timer = overdue_timer
            .map_or_else(String::new, |operation| format!("; {} is overdue and would expire too", operation.step));
        let reason = format!(
            "{REASON_PREFIX}{timer} would expire at once{other_timers}, so both the branch of {step} and its timeout could take \
             effect{effect}{overdue_timer}; deploy code that gives this timer a later deadline and resume, or cancel the workflow by force; \
             `resume` with the same code lets the timer expire, so use it only if that is safe"
        );
        (self.missed_deadlines.accepted_reason.as_ref() != Some(&reason)).then_some(Defect(reason))
    }
}

//! Decides for how long a waiting workflow stays in memory, and in its worker. See journal/workflow-eviction.md.
//!
//! Only an attempt that the code awaits keeps it there for an unlimited time while other workflows wait for its room.

use crate::operations::Operations;
use crate::work::Queue;

/// A waiting workflow stays in memory this long for each journal entry. Replaying an entry takes about a thousandth
/// of that, which bounds replay's share of elapsed time however long the journal grows.
const RESIDENCY_MS_PER_ENTRY: u64 = 1;
/// A nearer deadline is awaited in memory, because the shard is polled too rarely to serve it precisely.
const NEAR_DEADLINE_MS: u64 = 2_000;
const MIN_TIME_SLICE_MS: u64 = 100;
/// A suspended attempt is not polled, so it neither ends nor times out. An eviction makes it run again if it is resumed.
const SUSPENDED_ATTEMPT_RESIDENCY_MS: u64 = 60_000;
const CONTENDED_ATTEMPT_RESIDENCY_MS: u64 = 2_000;

pub(super) struct Residency {
    /// From this time on, the workflow leaves at any wait if others need its room. It is in proportion to its replay.
    time_slice_end_ms: u64,
    /// Since when all attempts have been suspended at each wait.
    suspended_at_ms: Option<u64>,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) struct WaitPlan {
    pub timeout_ms: u64,
    pub evicts_at_timeout: bool,
}

impl Residency {
    pub fn new(now_ms: u64, replayed_entry_count: u32) -> Self {
        let time_slice_ms = (u64::from(replayed_entry_count) * RESIDENCY_MS_PER_ENTRY).max(MIN_TIME_SLICE_MS);
        Self { time_slice_end_ms: now_ms + time_slice_ms, suspended_at_ms: None }
    }

    pub fn record_attempt_start(&mut self) {
        self.suspended_at_ms = None;
    }

    /// Returns `None` if the workflow leaves at once. `is_contended` means that others wait for an executor or its worker.
    pub fn plan_wait(
        &mut self,
        operations: &Operations,
        now_ms: u64,
        entry_count: u32,
        is_contended: bool,
    ) -> Option<WaitPlan> {
        let deadline_ms = operations.find_next_deadline().unwrap_or(u64::MAX);
        let stay_until = |timeout_ms| Some(WaitPlan { timeout_ms, evicts_at_timeout: false });
        if operations.has_queued(Queue::Attempt) {
            self.suspended_at_ms = None;
            return stay_until(deadline_ms);
        }
        self.suspended_at_ms = operations.has_attempt().then(|| self.suspended_at_ms.unwrap_or(now_ms));
        let attempt_residency_ms =
            if is_contended { CONTENDED_ATTEMPT_RESIDENCY_MS } else { SUSPENDED_ATTEMPT_RESIDENCY_MS };
        if self.suspended_at_ms.is_some_and(|suspended_at_ms| now_ms < suspended_at_ms + attempt_residency_ms) {
            return stay_until(deadline_ms.min(now_ms + CONTENDED_ATTEMPT_RESIDENCY_MS));
        }
        let eviction_ms = now_ms + u64::from(entry_count) * RESIDENCY_MS_PER_ENTRY;
        let (eviction_ms, horizon_ms) = match is_contended {
            true => [eviction_ms.min(self.time_slice_end_ms); 2].into(),
            false => (eviction_ms, eviction_ms.max(now_ms + NEAR_DEADLINE_MS)),
        };
        if deadline_ms <= horizon_ms {
            return stay_until(deadline_ms);
        }
        operations.has_queued(Queue::Receive).then_some(WaitPlan { timeout_ms: eviction_ms, evicts_at_timeout: true })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::entry::StepId;
    use crate::work::Work;

    #[test]
    fn long_journal_keeps_a_polling_workflow_only_for_its_time_slice_while_others_wait() {
        let is_resident = |now_ms: u64, is_contended| {
            let (mut operations, work) =
                (Operations::default(), Work::Sleep { until_ms: now_ms + 1_000, output: String::new() });
            let step = StepId { branch: Default::default(), kind: work.get_kind(), name: "poll".into(), occurrence: 0 };
            operations.insert(step, work, None);
            Residency::new(0, 50_000).plan_wait(&operations, now_ms, 50_000, is_contended).is_some()
        };
        assert_eq!(
            [is_resident(49_000, true), is_resident(49_001, true), is_resident(49_001, false)],
            [true, false, true]
        );
    }
}

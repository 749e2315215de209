//! Lets the overlapping deferrals of a batch end together, so that a pending cancellation finds a moment without one.
//!
//! Invariant: the workflow sees only what it could see without the cancellation, on a slower disk. No step is reordered or
//! withheld, because a deferral can depend on any of them. See journal/cancellation-and-branches.md.

use crate::operations::Operations;
use crate::work::Queue;

/// From the first delay of an execution to the end of its last. An attempt may be waiting for a delayed transaction.
const MAX_TOTAL_DELAY_MS: u64 = 5_000;

/// Transactions wait until no attempt is running. Then they commit in order, until none is left.
#[derive(Default)]
pub(super) struct TransactionDelay {
    /// Whether the queue of transactions has been empty since the cancellation was noticed, or since the last delay ended.
    is_collecting: bool,
    deadline_ms: Option<u64>,
}

impl TransactionDelay {
    /// Call it before each action. Returns the latest end of the delay, if the queued transactions must wait.
    pub(super) fn update_end_time(
        &mut self,
        operations: &Operations,
        is_cancel_pending: bool,
        now_ms: u64,
    ) -> Option<u64> {
        if !is_cancel_pending || !operations.has_queued(Queue::Transact) {
            self.is_collecting = is_cancel_pending;
            return None;
        }
        let deadline_ms = self.deadline_ms.unwrap_or(now_ms + MAX_TOTAL_DELAY_MS);
        // A timer must not win a race because of the delay.
        let has_early_timer =
            operations.list_queue(Queue::Sleep).next().is_some_and(|(due_ms, _)| due_ms <= deadline_ms);
        let next_attempt_ms = operations.list_queue(Queue::StartAttempt).next().map_or(u64::MAX, |(due_ms, _)| due_ms);
        self.is_collecting &= now_ms < deadline_ms
            && !has_early_timer
            && !operations.is_cancellable()
            && (operations.has_queued(Queue::Attempt) || next_attempt_ms <= now_ms);
        self.is_collecting.then(|| next_attempt_ms.min(*self.deadline_ms.insert(deadline_ms)))
    }
}

#[cfg(test)]
mod tests {
    use quirelog_workflow_protocol::AttemptPolicy;

    use super::*;
    use crate::entry::StepId;
    use crate::work::{Attempt, AttemptStage, Work};

    fn insert_work(operations: &mut Operations, work: Work) {
        let step = StepId { branch: Default::default(), kind: work.get_kind(), name: "step".into(), occurrence: 0 };
        operations.insert(step, work, None);
    }

    /// Delays a transaction at time 0.
    fn start_delay() -> (TransactionDelay, Operations) {
        let (mut delay, mut operations) = (TransactionDelay::default(), Operations::default());
        let policy = AttemptPolicy { max_attempts: 1, initial_backoff_ms: 0, max_backoff_ms: 0 };
        let attempt = Attempt { policy, idempotency_key: String::new(), number: 1, stage: AttemptStage::Running };
        operations.defer_cancellation(true);
        insert_work(&mut operations, Work::Attempt(attempt));
        assert_eq!(delay.update_end_time(&operations, true, 0), None);
        insert_work(&mut operations, Work::Transact);
        assert_eq!(delay.update_end_time(&operations, true, 0), Some(MAX_TOTAL_DELAY_MS));
        (delay, operations)
    }

    #[test]
    fn delay_ends_although_an_attempt_keeps_running() {
        let (mut delay, operations) = start_delay();
        assert_eq!(delay.update_end_time(&operations, true, MAX_TOTAL_DELAY_MS - 1), Some(MAX_TOTAL_DELAY_MS));
        assert_eq!(delay.update_end_time(&operations, true, MAX_TOTAL_DELAY_MS), None);
    }

    #[test]
    fn delay_ends_before_a_timer_could_expire_in_it() {
        let (mut delay, mut operations) = start_delay();
        insert_work(&mut operations, Work::Sleep { until_ms: MAX_TOTAL_DELAY_MS, output: String::new() });
        assert_eq!(delay.update_end_time(&operations, true, 1), None);
    }
}

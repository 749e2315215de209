//! Finds the steps that the code peeks at: it polls them without waiting, as `now_or_never` or a `select` with a `default`
//! arm does. No trial poll ever reaches such a step, so it is completed while the code holds it.
//!
//! The loser of a `select` and the items of a stream with a busy consumer are held too, but they stay suspended. Only the
//! executor uses this classification, and the journal records its outcome. See journal/bug-peeked-step-never-completes.md.

use std::task::Waker;

use quirelog_workflow::version_1::needs_trial_poll;
use quirelog_workflow_protocol::EntryKind;
use rustc_hash::FxHashSet;

/// The polls of one pending operation. Each epoch is a value of `PeekTracker::epoch`.
#[derive(Default)]
pub struct PollHistory {
    last_poll_epoch: u64,
    /// The last epoch in which a trial poll of any step reached this one.
    awaited_epoch: Option<u64>,
    /// The last epoch in which a poll ended its suspension.
    resumed_epoch: Option<u64>,
    /// The address of the combinator's waker in the last poll. It is `None` for the function's own and for a no-op waker.
    waker_address: Option<usize>,
}

#[derive(Default)]
pub struct PeekTracker {
    /// The number of completed steps whose kind `needs_trial_poll`.
    pub epoch: u64,
    /// The combinators' wakers of the steps that the trial polls of this epoch have reached.
    awaited_waker_addresses: FxHashSet<usize>,
}

impl PollHistory {
    pub fn record_resumption(&mut self) {
        self.resumed_epoch = Some(self.last_poll_epoch);
    }
}

impl PeekTracker {
    /// `combinator_waker` is `None` for the function's own waker.
    pub fn record_poll(&mut self, history: &mut PollHistory, combinator_waker: Option<&Waker>, is_trial: bool) {
        history.last_poll_epoch = self.epoch;
        history.waker_address = combinator_waker.map(|waker| waker.data().addr()).filter(|&address| address != 0);
        if is_trial {
            history.awaited_epoch = Some(self.epoch);
            self.awaited_waker_addresses.extend(history.waker_address);
        }
    }

    pub fn record_completion(&mut self, kind: EntryKind) {
        if needs_trial_poll(kind) {
            *self = Self { epoch: self.epoch + 1, ..Self::default() };
        }
    }

    /// Call it right after the operation's own trial poll has failed to reach it.
    pub fn is_peeked(&self, history: &PollHistory) -> bool {
        // A `select` polls its loser once more, when the winner's result arrives.
        let was_awaited = history.awaited_epoch.is_some_and(|epoch| history.last_poll_epoch <= epoch + 1);
        // Otherwise the step may be an item of a stream, which the trial polls of other items do not reach.
        let is_branch_polled =
            history.waker_address.is_none_or(|address| self.awaited_waker_addresses.contains(&address));
        !was_awaited && (is_branch_polled || history.resumed_epoch == Some(self.epoch))
    }
}

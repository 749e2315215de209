//! Compresses the trial polls of an entry against those of earlier entries.
//!
//! While the consumer of a stream waits, each ready step of that stream gets a trial poll, in nearly the same order for
//! each item. So a poll can link its step to the step that was polled before it, and a later poll stands for a chain of
//! linked steps.

use quirelog_workflow::version_1::TrialPoll;
use quirelog_workflow_protocol::StepId;
use rustc_hash::FxHashMap;

/// The links of the entries that have been delivered.
#[derive(Default)]
pub struct PollLinks {
    successors: FxHashMap<StepId, StepId>,
    last_step: Option<StepId>,
}

impl PollLinks {
    /// `polls` must have each step at most once. The poll of `entry_step` stays unlinked, because it may not be stored.
    pub fn compress_polls(&self, polls: &[TrialPoll], entry_step: &StepId) -> Vec<TrialPoll> {
        let (mut compressed_polls, mut previous_step) = (Vec::<TrialPoll>::new(), None);
        for poll in polls {
            let step = Some(&poll.step).filter(|&step| step != entry_step);
            let link = std::mem::replace(&mut previous_step, step).zip(step);
            let is_known = link.is_some_and(|(previous_step, step)| self.successors.get(previous_step) == Some(step));
            match compressed_polls.last_mut() {
                Some(last_poll) if is_known && poll.repeat_count == 0 => last_poll.successor_count += 1,
                _ => compressed_polls.push(TrialPoll { is_linked: link.is_some(), ..poll.clone() }),
            }
        }
        compressed_polls
    }

    /// Stores the link of `poll`, and returns its `successor_count` successors. Call it once for each poll, in journal order.
    pub fn expand_poll(&mut self, poll: &TrialPoll) -> Vec<StepId> {
        if let Some(last_step) = self.last_step.take().filter(|_| poll.is_linked) {
            self.successors.insert(last_step, poll.step.clone());
        }
        let chain = std::iter::successors(Some(&poll.step), |&step| self.successors.get(step));
        let successors = Vec::from_iter(chain.skip(1).take(poll.successor_count as usize).cloned());
        self.last_step = Some(successors.last().unwrap_or(&poll.step).clone());
        successors
    }

    pub fn forget_step(&mut self, step: &StepId) {
        self.successors.remove(step);
    }
}

#[cfg(test)]
mod tests {
    use quirelog_workflow_protocol::EntryKind;

    use super::*;

    fn create_step(occurrence: u32) -> StepId {
        StepId { branch: Default::default(), kind: EntryKind::Run, name: "pay".into(), occurrence }
    }

    #[test]
    fn expansion_restores_polls_whose_order_changes() {
        let (mut links, mut stored_counts) = (PollLinks::default(), Vec::new());
        let lists: [&[u32]; 6] =
            [&[1, 2, 3, 4, 5], &[2, 3, 4, 5], &[2, 4, 5, 6], &[2, 4, 5, 6, 0], &[6, 2, 4, 0, 5], &[5, 6, 2, 4]];
        for occurrences in lists {
            let steps = Vec::from_iter(occurrences.iter().copied().map(create_step));
            let polls = Vec::from_iter(steps.iter().cloned().map(TrialPoll::from));
            let (stored_polls, mut expanded_steps) = (links.compress_polls(&polls, &create_step(0)), Vec::new());
            for poll in &stored_polls {
                expanded_steps.push(poll.step.clone());
                expanded_steps.extend(links.expand_poll(poll));
            }
            assert_eq!(expanded_steps, steps);
            stored_counts.push(stored_polls.len());
        }
        assert_eq!(stored_counts, [5, 1, 3, 2, 4, 1]);
    }
}

//! Tells the messages that an origin has sent in surviving steps from those of lost steps.
//!
//! An outbox numbers its messages consecutively, and skips `MIN_SKIP_PER_GENERATION` or more at the first one of a new generation.
//! So the surviving sequence numbers are one run for each generation, and the lost ones follow the end of a run.

use std::collections::BTreeSet;

use crate::tables::outbox::MIN_SKIP_PER_GENERATION;

const MAX_RUN_LENGTH: i64 = MIN_SKIP_PER_GENERATION / 2;

#[derive(Clone, Default)]
pub struct SurvivingSequences {
    /// No message up to this one needs a settlement.
    settled_sequence: i64,
    /// The last sequence number of some surviving states, among them the last state of each generation.
    last_sequences: BTreeSet<i64>,
}

impl SurvivingSequences {
    pub fn add_state(&mut self, last_sequence: i64) {
        self.last_sequences.insert(last_sequence);
    }

    pub fn raise_settled_sequence(&mut self, sequence: i64) {
        self.settled_sequence = self.settled_sequence.max(sequence);
    }

    /// Every message up to the result has survived or is settled.
    pub fn find_last_contiguous(&self) -> i64 {
        let first_sequence = self.settled_sequence.max(self.last_sequences.first().copied().unwrap_or(0));
        let extend_run = |last, &next| if next - last < MAX_RUN_LENGTH { next } else { last };
        self.last_sequences.range(first_sequence..).fold(first_sequence, extend_run)
    }

    pub fn is_lost(&self, sequence: i64) -> bool {
        sequence > self.find_last_contiguous()
            && self.last_sequences.range(sequence..).next().is_none_or(|last| last - sequence >= MAX_RUN_LENGTH)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_after_the_last_state_of_each_generation_are_lost() {
        let (mut sequences, [first, second]) = (SurvivingSequences::default(), [1, 2].map(|count| count << 40));
        [5, 7, second + 2].into_iter().for_each(|last_sequence| sequences.add_state(last_sequence));
        let candidates = [3, 7, 8, first + 1, second + 1, second + 2, second + 3];
        let list_lost = |sequences: &SurvivingSequences| {
            Vec::from_iter(candidates.into_iter().filter(|sequence| sequences.is_lost(*sequence)))
        };
        assert_eq!(list_lost(&sequences), [8, first + 1, second + 3]);
        sequences.raise_settled_sequence(second);
        assert_eq!((list_lost(&sequences), sequences.find_last_contiguous()), (vec![second + 3], second + 2));
    }
}

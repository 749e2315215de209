//! Decides when a process polls a shard, which presents its receipts and shows whether the shard answers.
//!
//! A poll is needless while the shard reports that it serves requests, and the marker implies the process's receipts: a
//! rollback behind them is then one behind the marker, which its writer presents. It is also needless while the process's own
//! commands carry the receipts.

use std::time::Duration;

use quirelog_protocol::shard::{KnownHistory, Receipt};
use tokio::time::Instant;

pub(super) const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// Covers a bucket that was restored together with the shard, and whose marker has advanced again since.
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(30);

/// What a process knows of one shard when it decides.
#[derive(Clone, Copy)]
pub(super) struct Observation {
    pub known: KnownHistory,
    /// From the last check of the bucket, unless that failed.
    pub marker_receipt: Option<Receipt>,
    /// Whether the shard has a notice, of the generation that this process expects.
    pub has_notice: bool,
}

/// The receipts that a process got for its own commands.
fn get_own_receipts(known: KnownHistory) -> KnownHistory {
    KnownHistory { recorded: Receipt::default(), ..known }
}

pub(super) struct PollSchedule {
    polled_at: Instant,
    /// As of the last decision or poll.
    own_receipts: KnownHistory,
    /// The reply to the first poll that carried `own_receipts`. It implies them.
    implying_receipt: Option<Receipt>,
    /// Whether a poll has carried `own_receipts` and a marker's receipt of at least `implying_receipt`. Before that, the
    /// marker may belong to a restored history that has overtaken the lost one.
    is_in_marker: bool,
}

impl PollSchedule {
    pub fn new(now: Instant) -> Self {
        Self { polled_at: now, own_receipts: KnownHistory::default(), implying_receipt: None, is_in_marker: false }
    }

    /// `known` was read before the poll, and `receipt` is its result.
    pub fn record_poll(&mut self, now: Instant, known: KnownHistory, receipt: Option<Receipt>) {
        self.polled_at = now;
        self.update_own_receipts(known);
        self.implying_receipt = receipt.and(self.implying_receipt.or(receipt));
        let has_no_receipts = self.own_receipts == KnownHistory::default();
        self.is_in_marker = self.implying_receipt.is_some_and(|implying| has_no_receipts || known.recorded >= implying);
    }

    /// Call it at intervals of half of `POLL_INTERVAL`, so that a poll follows the last command within that interval.
    pub fn is_poll_due(
        &mut self,
        now: Instant,
        Observation { known, marker_receipt, has_notice }: Observation,
    ) -> bool {
        let has_new_receipts = self.update_own_receipts(known);
        let is_marker_current = marker_receipt.is_some_and(|receipt| receipt >= known.recorded);
        let is_needless = has_notice && (has_new_receipts || (self.is_in_marker && is_marker_current));
        now - self.polled_at >= if is_needless { MAX_POLL_INTERVAL } else { POLL_INTERVAL }
    }

    /// Returns whether they have changed.
    fn update_own_receipts(&mut self, known: KnownHistory) -> bool {
        let has_changed = std::mem::replace(&mut self.own_receipts, get_own_receipts(known)) != self.own_receipts;
        if has_changed {
            (self.implying_receipt, self.is_in_marker) = (None, false);
        }
        has_changed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_receipt(sequence: u64) -> Receipt {
        Receipt { sequence, ..Receipt::default() }
    }

    fn observe(acknowledged: u64, recorded: u64) -> Observation {
        let [acknowledged, recorded] = [acknowledged, recorded].map(create_receipt);
        let known = KnownHistory { acknowledged, recorded, buffered: None };
        Observation { known, marker_receipt: Some(recorded), has_notice: true }
    }

    /// Returns the seconds in which a poll is due, if `observations` are a second apart and each poll returns receipt 10.
    fn list_polls(observations: &[Observation]) -> Vec<u64> {
        let started_at = Instant::now();
        let mut schedule = PollSchedule::new(started_at);
        schedule.record_poll(started_at, KnownHistory::default(), Some(create_receipt(0)));
        let polls = (1..).zip(observations).filter(|&(second, observation)| {
            let now = started_at + Duration::from_secs(second);
            let is_due = schedule.is_poll_due(now, *observation);
            if is_due {
                schedule.record_poll(now, observation.known, Some(create_receipt(10)));
            }
            is_due
        });
        polls.map(|(second, _)| second).collect()
    }

    #[test]
    fn process_without_receipts_polls_rarely_while_it_has_notices() {
        assert_eq!(list_polls(&[observe(0, 3); 60]), [30, 60]);
        assert_eq!(list_polls(&[Observation { has_notice: false, ..observe(0, 3) }; 6]), [2, 4, 6]);
    }

    #[test]
    fn polls_start_after_the_last_command_and_end_with_one_that_carries_an_implying_marker() {
        let commands = [1, 2, 3, 4].map(|sequence| observe(sequence, 0));
        let observations = [&commands[..], &[observe(4, 9); 4], &[observe(4, 10); 10]].concat();
        assert_eq!(list_polls(&observations), [5, 7, 9]);
    }

    #[test]
    fn polls_resume_when_the_marker_is_unreadable_or_older() {
        for marker_receipt in [None, Some(create_receipt(9))] {
            let observations = [[observe(4, 10); 6], [Observation { marker_receipt, ..observe(4, 10) }; 6]].concat();
            assert_eq!(list_polls(&observations), [2, 7, 9, 11]);
        }
    }
}

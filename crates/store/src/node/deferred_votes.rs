//! The requests for votes that a follower has received just before it applies the receipt that they name.
//!
//! An owner learns of an entry when the followers learn that it is committed, so its next request often overtakes that
//! notice. If both followers abstained, the request would go to the leader. Answering later equals a late delivery.

use quirelog_protocol::control::ServerId;
use quirelog_protocol::envelope::CommandBatch;
use quirelog_protocol::shard::{KnownHistory, Ownership};

use super::Responder;
use super::config::to_ticks;

/// The notice is late if the leader is slow, and an abstention would send it more work. It never comes if the leader has
/// failed. The timeout is below the owner's probe delay.
const TIMEOUT_TICKS: u64 = to_ticks(120);
/// Each of many owners has several batches in flight.
const MAX_REQUEST_COUNT: usize = 1_024;
const MAX_BATCH_BYTES: usize = 64 << 20;

pub enum VoteSubject {
    Commits { server: Option<ServerId>, batch: CommandBatch },
    Epochs(Vec<Ownership>),
}

pub struct VoteRequest {
    pub known: KnownHistory,
    pub subject: VoteSubject,
    pub responder: Responder,
}

impl VoteRequest {
    fn get_batch_bytes(&self) -> usize {
        match &self.subject {
            VoteSubject::Commits { batch, .. } => batch.0.len(),
            VoteSubject::Epochs(ownerships) => size_of_val(&ownerships[..]),
        }
    }
}

#[derive(Default)]
pub struct DeferredVotes {
    /// Each with its deadline tick, in order of arrival.
    requests: Vec<(u64, VoteRequest)>,
    batch_bytes: usize,
}

impl DeferredVotes {
    pub fn is_full(&self) -> bool {
        self.requests.len() >= MAX_REQUEST_COUNT || self.batch_bytes >= MAX_BATCH_BYTES
    }

    pub fn push_request(&mut self, tick: u64, request: VoteRequest) {
        self.batch_bytes += request.get_batch_bytes();
        self.requests.push((tick + TIMEOUT_TICKS, request));
    }

    /// Removes the requests that have timed out at `tick`, or whose history `is_applied`.
    pub fn take_due_requests(&mut self, tick: u64, is_applied: impl Fn(KnownHistory) -> bool) -> Vec<VoteRequest> {
        let is_due =
            |(deadline_tick, request): &mut (u64, VoteRequest)| tick >= *deadline_tick || is_applied(request.known);
        let requests = self.requests.extract_if(.., is_due).map(|(_, request)| request);
        requests.inspect(|request| self.batch_bytes -= request.get_batch_bytes()).collect()
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    #[test]
    fn requests_are_bounded_by_count_and_by_bytes_until_they_are_taken() {
        let mut votes = DeferredVotes::default();
        for (batch_bytes, expected_count) in [(MAX_BATCH_BYTES / 64, 64), (100, MAX_REQUEST_COUNT)] {
            let bytes = Bytes::from(vec![0; batch_bytes]);
            while !votes.is_full() {
                let subject = VoteSubject::Commits { server: None, batch: CommandBatch(bytes.clone()) };
                votes.push_request(
                    0,
                    VoteRequest { known: KnownHistory::default(), subject, responder: Box::new(drop) },
                );
            }
            assert_eq!(votes.take_due_requests(TIMEOUT_TICKS, |_| false).len(), expected_count);
        }
    }
}

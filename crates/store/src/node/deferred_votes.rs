//! The requests for votes that a follower has received just before it applies the receipt that they name.
//!
//! An owner learns of an entry when the followers learn that it is committed, so its next request often overtakes that
//! notice. If both followers abstained, the request would go to the leader. Answering later equals a late delivery.

use quirelog_protocol::control::ServerId;
use quirelog_protocol::envelope::CommandBatch;
use quirelog_protocol::shard::{KnownHistory, Ownership};

use super::Responder;
use super::config::to_ticks;

/// The notice never comes if the leader has failed.
const TIMEOUT_TICKS: u64 = to_ticks(40);
const MAX_REQUEST_COUNT: usize = 64;

pub enum VoteSubject {
    Commits { server: Option<ServerId>, batch: CommandBatch },
    Epochs(Vec<Ownership>),
}

pub struct VoteRequest {
    pub known: KnownHistory,
    pub subject: VoteSubject,
    pub responder: Responder,
}

/// Each request with its deadline tick, in order of arrival.
#[derive(Default)]
pub struct DeferredVotes(Vec<(u64, VoteRequest)>);

impl DeferredVotes {
    pub fn is_full(&self) -> bool {
        self.0.len() >= MAX_REQUEST_COUNT
    }

    pub fn push_request(&mut self, tick: u64, request: VoteRequest) {
        self.0.push((tick + TIMEOUT_TICKS, request));
    }

    /// Removes the requests that have timed out at `tick`, or whose history `is_applied`.
    pub fn take_due_requests(&mut self, tick: u64, is_applied: impl Fn(KnownHistory) -> bool) -> Vec<VoteRequest> {
        let is_due =
            |(deadline_tick, request): &mut (u64, VoteRequest)| tick >= *deadline_tick || is_applied(request.known);
        self.0.extract_if(.., is_due).map(|(_, request)| request).collect()
    }
}

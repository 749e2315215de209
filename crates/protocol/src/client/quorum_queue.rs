//! Sends one shard's commit records, or its epoch checks, to all replicas, and completes each with a quorum of votes.
//!
//! Any call that gets no quorum goes on to the leader's queue, as do the other commands, which pass through here only to
//! keep their order: each leaves after the records before it are acknowledged or have gone to the leader themselves.

use std::collections::VecDeque;
use std::time::Duration;

use quirelog_format::ShardId;
use quirelog_process::Stage;
use tokio::time::Instant;

use super::StoreClientConfig;
use super::call::Call;
use super::history::Histories;
use crate::control::NodeId;
use crate::envelope::{CommandBatch, RequestBody};
use crate::shard::{MIN_MEMBER_COUNT, Query, Quorum, Reply, Votes};

/// How long the queue sends everything to the leader after it learned that the shard has no ensemble.
const SUSPENSION: Duration = Duration::from_millis(500);
/// A batch waits for at most this many probe delays for replicas that are only slow.
const MAX_PROBE_DELAY_COUNT: u32 = 5;

struct Batch {
    request_id: u64,
    sent_at: Instant,
    calls: Vec<Call>,
    /// The replicas that may still answer.
    awaited_nodes: Vec<NodeId>,
    /// For each quorum that a replica has named, the votes for each votable call.
    vote_counts: Vec<(Quorum, Vec<usize>)>,
    /// Whether a replica has answered without a vote for every call.
    has_refusal: bool,
}

impl Batch {
    fn count_votable_calls(&self) -> usize {
        self.calls.iter().filter(|call| call.is_votable()).count()
    }

    fn has_quorum(&self, vote_index: usize) -> bool {
        self.vote_counts.iter().any(|(quorum, counts)| counts[vote_index] >= quorum.vote_count)
    }

    /// Whether the votes so far and those of the responsive replicas can be a quorum, and no replica has refused. The leader
    /// would then need one of the same slow replicas, and a resend would add to their load.
    fn is_only_slow(&self, is_responsive: impl Fn(NodeId) -> bool) -> bool {
        let (vote_count, quorum_count) = match &self.vote_counts[..] {
            [] => (0, MIN_MEMBER_COUNT),
            [(quorum, counts)] => (counts.first().copied().unwrap_or(0), quorum.vote_count),
            _ => return false,
        };
        let responsive_count = self.awaited_nodes.iter().filter(|&&node| is_responsive(node)).count();
        !self.has_refusal && vote_count + responsive_count >= quorum_count
    }

    fn is_decided(&self, now: Instant, config: &StoreClientConfig, is_responsive: impl Fn(NodeId) -> bool) -> bool {
        self.awaited_nodes.is_empty()
            || (0..self.count_votable_calls()).all(|vote_index| self.has_quorum(vote_index))
            || now - self.sent_at >= config.probe_delay * MAX_PROBE_DELAY_COUNT
            || (now - self.sent_at >= config.probe_delay && !self.is_only_slow(is_responsive))
    }
}

pub(super) struct QuorumQueue {
    shard: ShardId,
    histories: Histories,
    queue: VecDeque<Call>,
    in_flight: VecDeque<Batch>,
    suspended_until: Instant,
}

/// What became of the calls of a decided batch.
pub(super) struct Decision {
    pub duration: Duration,
    pub acknowledged_count: usize,
    /// In call order.
    pub leader_calls: Vec<Call>,
}

impl QuorumQueue {
    pub fn new(shard: ShardId, histories: Histories, now: Instant) -> Self {
        Self { shard, histories, queue: VecDeque::new(), in_flight: VecDeque::new(), suspended_until: now }
    }

    pub fn push_call(&mut self, call: Call) {
        self.queue.push_back(call);
    }

    pub fn has_queued_calls(&self) -> bool {
        !self.queue.is_empty()
    }

    pub fn is_idle(&self) -> bool {
        self.queue.is_empty() && self.in_flight.is_empty()
    }

    /// Returns the next queued call if it gets no vote and follows no undecided record.
    pub fn take_leader_call(&mut self, now: Instant, has_voters: bool) -> Option<Call> {
        let can_vote = has_voters && now >= self.suspended_until;
        self.queue.pop_front_if(|call| self.in_flight.is_empty() && !(can_vote && call.is_votable()))
    }

    pub fn can_send(&self, now: Instant, config: &StoreClientConfig) -> bool {
        now >= self.suspended_until
            && self.in_flight.len() < config.vote_window
            && self.queue.iter().any(Call::is_votable)
    }

    /// Moves the next calls into flight, and returns their request for `nodes` and their count. Requires `can_send`.
    pub fn start_batch(
        &mut self,
        request_id: u64,
        nodes: Vec<NodeId>,
        now: Instant,
        config: &StoreClientConfig,
    ) -> (RequestBody, usize) {
        let (mut calls, mut records, mut ownerships) = (Vec::new(), Vec::new(), Vec::new());
        let is_full = |records: &Vec<u8>| records.len() >= config.max_batch_bytes;
        while let Some(mut call) = self.queue.pop_front_if(|_| !is_full(&records)) {
            call.end_stage(Stage::BatchWait);
            match &call {
                Call::Command { encoded, .. } if call.is_votable() => records.extend_from_slice(encoded),
                Call::Query { query: Query::CheckEpoch(ownership), .. } => ownerships.push(*ownership),
                _ => {}
            }
            calls.push(call);
        }
        let call_count = calls.len();
        self.in_flight.push_back(Batch {
            request_id,
            sent_at: now,
            calls,
            awaited_nodes: nodes,
            vote_counts: Vec::new(),
            has_refusal: false,
        });
        let (shard, known) = (self.shard, self.histories.get_known(self.shard));
        let body = if ownerships.is_empty() {
            RequestBody::VoteOnCommits {
                shard,
                server: self.histories.get_server(),
                known,
                batch: CommandBatch(records.into()),
            }
        } else {
            RequestBody::VoteOnEpochs { shard, known, ownerships }
        };
        (body, call_count)
    }

    pub fn record_votes(&mut self, request_id: u64, node: NodeId, votes: Votes, now: Instant) {
        let Some(batch) = self.in_flight.iter_mut().find(|batch| batch.request_id == request_id) else { return };
        let Some(node_index) = batch.awaited_nodes.iter().position(|awaited| *awaited == node) else { return };
        batch.awaited_nodes.swap_remove(node_index);
        batch.has_refusal |=
            !matches!(&votes, Votes::Cast { is_acknowledged, .. } if !is_acknowledged.contains(&false));
        match votes {
            Votes::Cast { quorum, is_acknowledged } if is_acknowledged.len() == batch.count_votable_calls() => {
                let index = batch.vote_counts.iter().position(|(named, _)| *named == quorum).unwrap_or_else(|| {
                    batch.vote_counts.push((quorum, vec![0; is_acknowledged.len()]));
                    batch.vote_counts.len() - 1
                });
                let counts = batch.vote_counts[index].1.iter_mut();
                counts.zip(is_acknowledged).for_each(|(count, vote)| *count += usize::from(vote));
            }
            // A replica that lags can say so while the others vote.
            Votes::NoEnsemble if batch.awaited_nodes.is_empty() && batch.vote_counts.is_empty() => {
                self.suspended_until = now + SUSPENSION;
            }
            _ => {}
        }
    }

    /// The connection to `node` has ended, so its answers will not come.
    pub fn stop_awaiting(&mut self, node: NodeId) {
        self.in_flight.iter_mut().for_each(|batch| batch.awaited_nodes.retain(|awaited| *awaited != node));
    }

    /// Completes the acknowledged calls of the oldest batch, if it is decided.
    pub fn take_decision(
        &mut self,
        now: Instant,
        config: &StoreClientConfig,
        is_responsive: impl Fn(NodeId) -> bool,
    ) -> Option<Decision> {
        let mut batch = self.in_flight.pop_front_if(|batch| batch.is_decided(now, config, is_responsive))?;
        let mut decision = Decision { duration: now - batch.sent_at, acknowledged_count: 0, leader_calls: Vec::new() };
        let (mut vote_indexes, mut acknowledged_calls) = (0.., Vec::with_capacity(batch.calls.len()));
        for mut call in std::mem::take(&mut batch.calls) {
            call.end_stage(Stage::QuorumRoundTrip);
            if call.is_votable() && vote_indexes.next().is_some_and(|vote_index| batch.has_quorum(vote_index)) {
                acknowledged_calls.push(call);
            } else {
                decision.leader_calls.push(call);
            }
        }
        // Each batch in the queue would wait as long again.
        if decision.duration >= config.probe_delay && decision.leader_calls.iter().any(Call::is_votable) {
            self.suspended_until = now + config.probe_delay;
        }
        decision.acknowledged_count = acknowledged_calls.len();
        let last_record = match acknowledged_calls.last() {
            Some(Call::Command { record, .. }) => *record,
            _ => None,
        };
        let results = acknowledged_calls.into_iter().map(|call| (call, Ok(Reply::Done)));
        match last_record {
            Some(record) => self.histories.record_quorum(self.shard, record, results),
            None => results.for_each(|(call, result)| call.complete_shard_call(result)),
        }
        Some(decision)
    }
}

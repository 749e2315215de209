//! Owners that commit directly over a network that delays and drops their requests, while successors take the session
//! over and a reader asks for its state. A former owner keeps sending, as one does after a pause.

use std::collections::BTreeMap;

use quirelog_format::{Lsn, SessionId, ShardId};
use quirelog_protocol::control::ServerId;
use quirelog_protocol::envelope::{CommandBatch, RequestBody, ResponseBody};
use quirelog_protocol::shard::{Command, CreditClass, KnownHistory, OpenRequest, Query, Reply, Votes};
use quirelog_store::node::ReplicaStatus;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::cluster::{Cluster, PendingResponse, SHARD, unwrap_reply, wrap_command};
use crate::ledger::Ledger;

pub const SERVER: ServerId = ServerId(2);
const MAX_OWNER_COUNT: usize = 3;
/// After this many rounds without a quorum, an owner sends its record again.
const RESEND_ROUND_COUNT: u64 = 40;

pub fn create_open_command() -> Command {
    let session = SessionId::new("direct").unwrap();
    Command::Open(OpenRequest { session, server: SERVER, assignment_version: 1, create: true, preload_bytes: 0 })
}

pub fn create_credit_command() -> Command {
    let (minimum_bytes, target_bytes) = (1 << 20, 1 << 20);
    Command::RequestCredit { server: SERVER, class: CreditClass::Small, minimum_bytes, target_bytes, returned_bytes: 0 }
}

pub fn create_vote_request(ledger: &Ledger) -> RequestBody {
    let batch = CommandBatch::encode([&ledger.create_next_commit()]);
    RequestBody::VoteOnCommits { shard: ShardId(0), server: Some(SERVER), known: KnownHistory::default(), batch }
}

pub fn create_status_request() -> RequestBody {
    RequestBody::Queries { shard: ShardId(0), queries: vec![Query::GetSession(SessionId::new("direct").unwrap())] }
}

/// The ledger as the epoch that `reply` opens continues it.
pub fn continue_ledger(reply: Reply) -> Ledger {
    let Reply::Opened { image, .. } = &reply else { panic!("expected Opened, got {reply:?}") };
    Ledger { acknowledged_count: image.tail.len() as u64, ..Ledger::new(ShardId(0), reply) }
}

/// Opens the session, and commits its first record through the leader.
pub fn open_ledger(cluster: &mut Cluster) -> Ledger {
    let mut ledger = continue_ledger(unwrap_reply(cluster.call_leader(wrap_command(&create_open_command()))));
    unwrap_reply(cluster.call_leader(wrap_command(&create_credit_command())));
    unwrap_reply(cluster.call_leader(wrap_command(&ledger.create_next_commit())));
    ledger.acknowledged_count += 1;
    cluster.run_ticks(1);
    ledger
}

struct Owner {
    ledger: Ledger,
    /// The LSN at which the next epoch began.
    final_lsn: Option<u64>,
    /// For the next record: the nodes that it is on its way to, by the round of its arrival.
    deliveries: Vec<(u64, u64)>,
    responses: Vec<(u64, PendingResponse)>,
    /// By ensemble.
    voters: BTreeMap<u64, Vec<u64>>,
    resend_round: u64,
}

impl Owner {
    fn new(ledger: Ledger) -> Self {
        let (deliveries, responses, voters) = Default::default();
        Self { ledger, final_lsn: None, deliveries, responses, voters, resend_round: 0 }
    }

    /// Returns whether the next record has a quorum.
    fn count_votes(&mut self) -> bool {
        let mut has_quorum = false;
        self.responses.retain(|(node, response)| {
            let response = response.poll_response();
            if let Some(ResponseBody::Votes(Votes::Cast { quorum, is_acknowledged })) = &response {
                let voters = self.voters.entry(quorum.ensemble_id).or_default();
                voters.extend(Some(*node).filter(|node| is_acknowledged[0] && !voters.contains(node)));
                has_quorum |= voters.len() >= quorum.vote_count;
            }
            response.is_none()
        });
        has_quorum
    }
}

pub struct DirectLoad {
    random: ChaCha8Rng,
    node_count: u64,
    round: u64,
    /// Oldest first.
    owners: Vec<Owner>,
    takeover: Option<PendingResponse>,
    /// The last acknowledged LSN when the read began.
    read: Option<(u64, PendingResponse)>,
    acknowledged_lsn: u64,
}

impl DirectLoad {
    pub fn new(cluster: &mut Cluster, node_count: u64, seed: u64) -> Self {
        let (random, owners) = (ChaCha8Rng::seed_from_u64(!seed), vec![Owner::new(open_ledger(cluster))]);
        Self { random, node_count, round: 0, owners, takeover: None, read: None, acknowledged_lsn: 1 }
    }

    pub fn run_round(&mut self, cluster: &mut Cluster) {
        cluster.run_round();
        self.round += 1;
        (0..self.owners.len()).for_each(|index| self.advance_owner(cluster, index));
        self.poll_takeover();
        self.poll_read();
        let Some(leader) = cluster.find_leader(SHARD) else { return };
        let ReplicaStatus { ensemble, membership, .. } = cluster.get_replica(leader, SHARD).unwrap();
        assert!(ensemble.iter().all(|node| membership.voters.contains(node)), "{ensemble:?} is outside {membership:?}");
        match self.random.random_range(0..100) {
            0..2 => drop(cluster.send_request(leader, wrap_command(&create_credit_command()))),
            2..5 if self.takeover.is_none() => {
                self.takeover = Some(cluster.send_request(leader, wrap_command(&create_open_command())));
            }
            5..15 if self.read.is_none() => {
                self.read = Some((self.acknowledged_lsn, cluster.send_request(leader, create_status_request())));
            }
            _ => {}
        }
    }

    fn advance_owner(&mut self, cluster: &mut Cluster, index: usize) {
        let owner = &mut self.owners[index];
        if owner.count_votes() {
            owner.ledger.acknowledged_count += 1;
            let lsn = owner.ledger.acknowledged_count;
            assert!(owner.final_lsn.is_none_or(|final_lsn| lsn <= final_lsn), "LSN {lsn} of an ended epoch is lost");
            self.acknowledged_lsn = self.acknowledged_lsn.max(lsn);
            (owner.deliveries, owner.responses, owner.voters, owner.resend_round) = Default::default();
        }
        if self.round >= owner.resend_round {
            owner.resend_round = self.round + RESEND_ROUND_COUNT;
            for node in 1..=self.node_count {
                let max_delay = [1, 1, 4, 200][self.random.random_range(0..4)];
                owner.deliveries.push((self.round + self.random.random_range(0..max_delay), node));
            }
        }
        for (_, node) in owner.deliveries.extract_if(.., |(round, _)| *round <= self.round) {
            owner.responses.push((node, cluster.send_request(node, create_vote_request(&owner.ledger))));
        }
    }

    fn poll_takeover(&mut self) {
        let Some(response) = self.takeover.as_ref().and_then(PendingResponse::poll_response) else { return };
        self.takeover = None;
        if let Some(reply) = find_reply(response) {
            self.add_owner(continue_ledger(reply));
        }
    }

    fn add_owner(&mut self, ledger: Ledger) {
        let lsn = ledger.acknowledged_count;
        assert!(lsn >= self.acknowledged_lsn, "LSN {} is lost: the successor opened {lsn}", self.acknowledged_lsn);
        self.owners.iter_mut().for_each(|owner| owner.final_lsn = owner.final_lsn.or(Some(lsn)));
        self.owners.push(Owner::new(ledger));
        self.owners.drain(..self.owners.len().saturating_sub(MAX_OWNER_COUNT));
    }

    fn poll_read(&mut self) {
        let Some((min_lsn, response)) = self.read.as_ref().and_then(|(lsn, read)| Some((*lsn, read.poll_response()?)))
        else {
            return;
        };
        self.read = None;
        if let Some(Reply::Status(status)) = find_reply(response) {
            assert!(status.state.lsn >= Lsn(min_lsn), "LSN {min_lsn} is lost to a read of {}", status.state.lsn);
        }
    }

    pub fn assert_nothing_lost(&mut self, cluster: &mut Cluster) {
        self.add_owner(continue_ledger(unwrap_reply(cluster.call_leader(wrap_command(&create_open_command())))));
    }
}

fn find_reply(response: ResponseBody) -> Option<Reply> {
    let ResponseBody::Replies(mut replies) = response else { return None };
    replies.pop()?.ok()
}

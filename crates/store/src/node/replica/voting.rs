//! Any replica's answers to an owner that commits, or confirms its epoch, directly with a quorum.
//!
//! A vote is a promise to report the record to every later collection, and to have cast it before applying the seal of
//! its epoch or the close of its ensemble.

use quirelog_faults::{Defect, has_defect};
use quirelog_format::DatabaseState;
use quirelog_protocol::control::ServerId;
use quirelog_protocol::envelope::{CommandBatch, ResponseBody};
use quirelog_protocol::shard::{Ensemble, KnownHistory, Ownership, Quorum, RecordId, Votes};
use quirelog_state::{EpochStatus, ShardMachine};

use super::Replica;
use crate::node::context::Context;
use crate::node::deferred_votes::{VoteRequest, VoteSubject};
use crate::node::machine::Machine;

impl Replica {
    pub(super) fn get_shard_machine(&self) -> Option<&ShardMachine> {
        let Some((Machine::Shard(machine), _)) = &self.state else { return None };
        Some(machine)
    }

    pub(super) fn get_ensemble(&self) -> Option<&Ensemble> {
        self.get_shard_machine()?.get_direct_commits().ensemble.as_ref()
    }

    /// Whether the replica has applied all that it may have applied before its start, seals included.
    pub(super) fn has_replayed_log(&self) -> bool {
        self.applied >= self.buffer.replay_position
    }

    /// Whether the ensemble, if there is one, names this replica's buffer.
    pub fn is_in_ensemble(&self) -> bool {
        let ensemble = self.get_ensemble();
        ensemble.is_none_or(|ensemble| ensemble.members.get(&self.get_node()) == Some(&self.buffer.get_id()))
    }

    /// Whether the replica has applied `record`, or holds it and all before it.
    pub(super) fn holds_record(&mut self, record: RecordId) -> bool {
        let Some((Machine::Shard(machine), _)) = &self.state else { return false };
        match machine.get_epoch_status(record.ownership) {
            EpochStatus::Current { state, .. } => {
                record.lsn <= self.buffer.contents.find_complete_lsn(record.ownership, state)
            }
            EpochStatus::Unknown | EpochStatus::Ended => !machine.lacks_record(record),
        }
    }

    /// A replica that lacks something that the owner knows to be acknowledged is behind, or was rolled back.
    fn find_quorum(&mut self, known: KnownHistory) -> Result<Quorum, Votes> {
        let holds_record = known.buffered.is_none_or(|record| self.holds_record(record));
        let machine = self.get_shard_machine().ok_or(Votes::Abstained)?;
        let has_history = holds_record && has_applied_receipts(machine, known);
        let direct_commits = machine.get_direct_commits();
        let has_replayed_log = self.has_replayed_log() || has_defect(Defect::VoteDuringReplay);
        match &direct_commits.ensemble {
            _ if !has_replayed_log || direct_commits.is_closing || !self.is_in_ensemble() => Err(Votes::Abstained),
            Some(ensemble) if has_history => Ok(ensemble.get_quorum()),
            Some(_) => Err(Votes::Abstained),
            None => Err(Votes::NoEnsemble),
        }
    }

    pub fn handle_vote_request(&mut self, context: &mut Context, request: VoteRequest) {
        // Also before a deferral, so that the records' fsync does not wait for the notice.
        let votes = self.compute_votes(context, &request);
        let may_hold_receipts = self.applied.index < self.raft.raft.raft_log.last_index()
            && self.get_shard_machine().is_some_and(|machine| !has_applied_receipts(machine, request.known));
        if may_hold_receipts && !self.deferred_votes.is_full() {
            self.deferred_votes.push_request(context.tick, request);
        } else {
            self.send_votes(context, request, votes);
        }
    }

    pub(super) fn answer_deferred_votes(&mut self, context: &mut Context) {
        let Some((Machine::Shard(machine), _)) = &self.state else { return };
        for request in self.deferred_votes.take_due_requests(context.tick, |known| has_applied_receipts(machine, known))
        {
            let votes = self.compute_votes(context, &request);
            self.send_votes(context, request, votes);
        }
    }

    fn compute_votes(&mut self, context: &mut Context, request: &VoteRequest) -> Votes {
        match &request.subject {
            VoteSubject::Commits { server, batch } => self.vote_on_commits(context, *server, request.known, batch),
            VoteSubject::Epochs(ownerships) => self.vote_on_epochs(request.known, ownerships),
        }
    }

    /// Votes for records leave only once the buffer is durable.
    fn send_votes(&self, context: &mut Context, request: VoteRequest, votes: Votes) {
        let needs_fsync = matches!((&request.subject, &votes), (VoteSubject::Commits { .. }, Votes::Cast { .. }))
            && !has_defect(Defect::VoteBeforeFsync);
        let sequence = if needs_fsync { self.buffer.get_write_sequence() } else { 0 };
        // A stalled log would hold responses without a bound.
        if sequence > context.persisted_sequence && context.is_log_stalled() {
            return (request.responder)(ResponseBody::Votes(Votes::Abstained));
        }
        context.respond_after(sequence, request.responder, ResponseBody::Votes(votes));
    }

    /// A replica that abstains keeps the records too: the leader proposes them, and a later vote needs them. It cannot
    /// tell its own lag from a rollback, after which an epoch is granted again, so it then keeps only those of the owner.
    fn vote_on_commits(
        &mut self,
        context: &mut Context,
        server: Option<ServerId>,
        known: KnownHistory,
        batch: &CommandBatch,
    ) -> Votes {
        let quorum = self.find_quorum(known);
        let (Some((Machine::Shard(machine), _)), Ok(requested_records)) = (&self.state, batch.decode_commits()) else {
            return Votes::Abstained;
        };
        let ownerships: Vec<_> = requested_records.iter().map(|record| RecordId::from(record).ownership).collect();
        machine.prefetch_sessions(&ownerships);
        let has_capacity = self.buffer.contents.get_size_bytes() < context.config.max_proposal_bytes as u64;
        let (mut candidates, mut records) = (Vec::with_capacity(ownerships.len()), requested_records);
        records.retain(|record| {
            let RecordId { ownership, lsn } = RecordId::from(record);
            let is_from_owner = match quorum {
                Ok(_) => true,
                Err(Votes::NoEnsemble) => false,
                Err(_) => machine.find_owner(ownership) == server,
            };
            let is_admitted = has_capacity && is_from_owner && machine.has_credit_for(record);
            let applied_state = find_unsealed_state(machine, ownership).filter(|_| is_admitted);
            candidates.push(applied_state.map(|state| (ownership, state, lsn)));
            applied_state.is_some_and(|state| lsn > state.lsn)
        });
        self.buffer.insert_records(context, records, batch, ownerships.len());
        let quorum = match quorum {
            Ok(quorum) => quorum,
            Err(votes) => return votes,
        };
        let is_acknowledged = candidates.into_iter().map(|candidate| {
            candidate
                .is_some_and(|(ownership, state, lsn)| lsn <= self.buffer.contents.find_complete_lsn(ownership, state))
        });
        Votes::Cast { quorum, is_acknowledged: is_acknowledged.collect() }
    }

    fn vote_on_epochs(&mut self, known: KnownHistory, ownerships: &[Ownership]) -> Votes {
        let (quorum, machine) = match (self.find_quorum(known), self.get_shard_machine()) {
            (Ok(quorum), Some(machine)) => (quorum, machine),
            (quorum, _) => return quorum.err().unwrap_or(Votes::Abstained),
        };
        let is_current = |ownership| find_unsealed_state(machine, ownership).is_some();
        Votes::Cast { quorum, is_acknowledged: ownerships.iter().copied().map(is_current).collect() }
    }

    pub(super) fn prune_buffer(&mut self, context: &mut Context) {
        let may_expire = self.has_replayed_log();
        if let Some((Machine::Shard(machine), _)) = &self.state {
            self.buffer.prune(context, machine, may_expire);
        }
    }
}

fn has_applied_receipts(machine: &ShardMachine, known: KnownHistory) -> bool {
    machine.check_history(KnownHistory { buffered: None, ..known }).is_ok()
}

fn find_unsealed_state(machine: &ShardMachine, ownership: Ownership) -> Option<DatabaseState> {
    match machine.get_epoch_status(ownership) {
        EpochStatus::Current { state, is_sealed } if !is_sealed || has_defect(Defect::VoteOnSealedEpoch) => Some(state),
        _ => None,
    }
}

//! Creates the first replica of a shard again, after all of its replicas were lost. See journal/shard-restore.md.
//!
//! The replica is the only voter. Its term, log index, ids and incarnations exceed all that an earlier generation can have used,
//! so a replica of the lost history can rejoin only by snapshot, and counts as lost until then.
//!
//! A founding takes three writes: a log record that marks the group's applied state as discarded, the applied state, and the
//! replica's own log record. A crash before the last one leaves an empty replica.

use quirelog_faults::{Defect, has_defect};
use quirelog_protocol::envelope::ResponseBody;
use quirelog_protocol::shard::ShardFounding;
use quirelog_state::ShardMachine;

use super::Replica;
use crate::node::Responder;
use crate::node::commit_buffer::CommitBuffer;
use crate::node::context::Context;
use crate::node::incarnation::Incarnation;
use crate::node::job::{JobKind, Outcome};
use crate::node::machine::LoadedState;
use crate::node::record::{AppliedRecord, LogPosition, LogRecord, Membership};
use crate::node::recovery::RECOVERY_GAP;
use crate::node::state_view::create_flush_batch;
use crate::storage::LogWrite;

/// Each generation adds one `RECOVERY_GAP` to the terms and indexes, and uses fewer than that.
const POSITIONS_PER_GENERATION: u64 = 4 * RECOVERY_GAP;

pub struct Founding {
    generation: u64,
    /// The sequence number of the first write, and the state to write once that is durable.
    unwritten_state: Option<(u64, Box<ShardMachine>)>,
    responder: Responder,
}

fn get_first_position(generation: u64) -> LogPosition {
    let number = generation * POSITIONS_PER_GENERATION;
    LogPosition { term: number, index: number }
}

impl Replica {
    /// Fails if this node holds a replica of the shard, or takes part in a group that has one.
    pub fn check_absence(&self) -> Result<(), String> {
        let evidence = if let Some(error) = &self.load_error {
            format!("holds a replica that it cannot load ({error})")
        } else if self.state.is_some() {
            format!("holds a replica whose log ends at {}", self.get_last_position())
        } else if self.founding.is_some() {
            "is creating a replica".to_owned()
        } else if self.download.is_some() {
            "is receiving a replica".to_owned()
        } else {
            return Ok(());
        };
        Err(evidence)
    }

    pub fn begin_founding(&mut self, context: &mut Context, request: ShardFounding, responder: Responder) {
        let machine = match self.create_founding_machine(context, request) {
            Ok(machine) => machine,
            Err(reason) => return responder(ResponseBody::Failed(reason)),
        };
        let (group, generation) = (self.group, request.generation);
        tracing::warn!(%group, generation, "creating the shard again, for a restore from its backup");
        let mut record = self.raft.store().record.clone();
        record.discard_replica(&Membership::default());
        let sequence = context.write_log(LogWrite { clear: true, ..record.to_write(group) });
        let buffer = CommitBuffer::create(context, group);
        *self = Self::create(context, group, record, buffer, LoadedState::default(), Vec::new(), false);
        self.founding = Some(Founding { generation, unwritten_state: Some((sequence, machine)), responder });
    }

    fn create_founding_machine(&self, context: &Context, request: ShardFounding) -> Result<Box<ShardMachine>, String> {
        let ShardFounding { shard, generation, .. } = request;
        self.check_absence()?;
        let map = context.map.as_ref().filter(|_| context.get_placement(self.group).contains(&self.get_node()));
        let map = map.ok_or_else(|| format!("has no cluster map that places shard {shard} on it"))?;
        if generation > ShardFounding::MAX_GENERATION {
            return Err(format!("generation {generation} exceeds {}", ShardFounding::MAX_GENERATION));
        }
        // A late copy of the request must not found the group again on a node that it has left.
        if self.raft.raft.term.max(self.get_newest_membership().index) >= get_first_position(generation).index {
            return Err(format!("has already seen generation {generation} of shard {shard}"));
        }
        Ok(Box::new(ShardMachine::create_for_restore(request, map.settings, map.cluster_version)))
    }

    /// Called on every tick of a founding.
    pub(super) fn advance_founding(&mut self, context: &mut Context) {
        let (group, node) = (self.group, self.get_node());
        let Some(founding) = &mut self.founding else { return };
        let state = founding.unwritten_state.take_if(|(sequence, _)| *sequence <= context.persisted_sequence);
        let Some((_, mut machine)) = state else { return };
        let position = get_first_position(founding.generation);
        let membership = Membership { index: position.index, voters: vec![node], learners: Vec::new() };
        let changes = create_flush_batch(machine.flush(), &AppliedRecord { position, membership });
        self.spawn_job(context, JobKind::Write, move |disks| {
            disks.applied.begin_staging(group)?;
            disks.applied.install_staged(group)?;
            disks.applied.write(group, &changes)?;
            Ok(Outcome::Founded(Box::new(LoadedState::load(disks, group)?)))
        });
    }

    pub(super) fn finish_founding(&mut self, context: &mut Context, state: LoadedState) {
        let Founding { generation, responder, .. } = self.founding.take().expect("only a founding has this outcome");
        // The operator has accepted the loss of the earlier history, so the replica needs no verification.
        let mut record = LogRecord { vote_floor: Some(state.applied.position), ..LogRecord::default() };
        record.reset_log(LogPosition::default());
        let placement = context.get_placement(self.group).iter().copied();
        for node in placement.filter(|_| !has_defect(Defect::FoundingReusesIncarnations)).chain([self.get_node()]) {
            record.incarnations.merge(node, Incarnation::create_first_of_generation(generation));
        }
        let buffer = CommitBuffer::create(context, self.group);
        *self = Self::create(context, self.group, record, buffer, state, Vec::new(), true);
        context.respond_after(self.write_sequence, responder, ResponseBody::Done);
    }
}

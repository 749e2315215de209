//! The leader's choice of the ensemble: the replicas whose votes acknowledge a direct commit.

use std::collections::BTreeMap;

use quirelog_faults::{Defect, has_defect};
use quirelog_protocol::control::NodeId;
use quirelog_protocol::shard::{BufferId, Command, EnsembleCommand, MIN_MEMBER_COUNT, Members};

use super::Replica;
use crate::node::census::compute_majority;
use crate::node::context::Context;
use crate::node::restriction::Partners;

/// The buffer that each replica reported last, and the last tick at which it was current with that buffer, or 0.
#[derive(Default)]
pub struct ReportedBuffers(BTreeMap<NodeId, (BufferId, u64)>);

impl ReportedBuffers {
    pub fn record_buffer(&mut self, node: NodeId, buffer: BufferId, is_current: bool, tick: u64) {
        if is_current {
            self.0.insert(node, (buffer, tick));
        } else if self.0.get(&node).is_none_or(|(known_buffer, _)| *known_buffer != buffer) {
            self.0.insert(node, (buffer, 0));
        }
    }
}

impl Replica {
    /// The voters that the placement keeps and that are alive. A member stays while its buffer is the same, and any
    /// other replica joins once it keeps up with the log.
    fn choose_members(&self, context: &Context) -> Members {
        let (Some(leadership), Some(machine)) = (&self.leadership, self.get_shard_machine()) else {
            return Members::new();
        };
        let (collector, placement) = (&leadership.collector, context.get_placement(self.group));
        let members = machine.get_direct_commits().ensemble.as_ref().map(|ensemble| &ensemble.members);
        let choose_buffer = |node: NodeId| {
            if node == self.get_node() {
                return Some(self.buffer.get_id());
            }
            let is_live =
                self.is_follower_live(context, node.0) || collector.tick_count < context.config.election_ticks;
            let member_buffer = members.and_then(|members| members.get(&node).copied()).filter(|_| is_live);
            let Some(&(buffer, current_tick)) = collector.buffers.0.get(&node) else { return member_buffer };
            let keeps_up =
                is_live && current_tick > 0 && context.tick - current_tick <= 2 * context.config.heartbeat_ticks;
            (keeps_up || member_buffer == Some(buffer)).then_some(buffer)
        };
        let voters = self.raft.store().membership.voters.iter().filter(|voter| placement.contains(voter));
        let chosen: Members = voters.filter_map(|&node| Some((node, choose_buffer(node)?))).collect();
        let may_commit_directly =
            context.config.has_direct_commits && self.is_history_confirmed() && !self.is_stopped();
        if may_commit_directly && chosen.len() >= MIN_MEMBER_COUNT { chosen } else { Members::new() }
    }

    /// The members and the size of their quorums. That is a majority of the replicas, not of the members, so a step is on as many
    /// disks while some replicas are down.
    fn choose_ensemble(&self, context: &Context) -> Option<(Members, usize)> {
        let members = self.choose_members(context);
        let replica_count = self.raft.store().membership.voters.len().min(context.get_placement(self.group).len());
        let vote_count =
            compute_majority(if has_defect(Defect::MajorityOfEnsemble) { members.len() } else { replica_count });
        (members.len() >= vote_count).then_some((members, vote_count))
    }

    /// The command that follows the collection of a closed ensemble.
    pub(super) fn create_ensemble_replacement(&self, context: &Context) -> EnsembleCommand {
        // A pending change may remove a voter, which no collection would then ask.
        match self.choose_ensemble(context).filter(|_| !self.raft.raft.has_pending_conf()) {
            Some((members, vote_count)) => EnsembleCommand::Open { members, vote_count },
            None => EnsembleCommand::Replace(Members::new()),
        }
    }

    pub(super) fn reconcile_ensemble(&mut self, context: &Context) {
        let (Some(_), Some(machine)) = (&self.leadership, self.get_shard_machine()) else { return };
        let direct_commits = machine.get_direct_commits();
        if self.has_unapplied_decisions() || direct_commits.is_closing || context.map.is_none() {
            return;
        }
        let chosen = self.choose_ensemble(context);
        let chosen_parts = chosen.as_ref().map(|(members, vote_count)| (members, *vote_count));
        let decision = match &direct_commits.ensemble {
            Some(ensemble) if Some((&ensemble.members, ensemble.vote_count)) != chosen_parts => EnsembleCommand::Close,
            None if chosen.is_some() && !self.raft.raft.has_pending_conf() && !self.is_history_in_doubt() => {
                self.create_ensemble_replacement(context)
            }
            _ => return,
        };
        let members = chosen.unwrap_or_default().0;
        tracing::info!(group = %self.group, members = ?members.keys(), "changing the ensemble");
        metrics::counter!("quirelog_store_ensemble_changes_total").increment(1);
        self.propose_decisions(vec![Command::Ensemble(decision)]);
    }

    /// Whether a collection would need no member but `node` and its `partners`.
    pub(super) fn is_ensemble_within(&self, node: NodeId, partners: &Partners) -> bool {
        let is_included = |member: &NodeId| *member == node || partners.nodes.contains(member);
        self.get_ensemble().is_none_or(|ensemble| ensemble.members.keys().all(is_included))
    }

    /// A replica is removed, which deletes its buffer, only once no collection can need it.
    pub(super) fn is_ensemble_member(&self, node: NodeId) -> bool {
        let ensemble = self.get_ensemble();
        self.has_unapplied_decisions() || ensemble.is_some_and(|ensemble| ensemble.members.contains_key(&node))
    }
}

//! A leader moves its group toward the placement in the cluster map, one change at a time: add a learner, promote it
//! once it has caught up, remove the surplus voter, and hand leadership to the preferred replica.

use std::collections::BTreeMap;

use quirelog_protocol::control::NodeId;
use raft::ProgressState;
use raft::eraftpb::{ConfChange, ConfChangeType};

use super::Replica;
use super::snapshot::TRANSFER_TIMEOUT_TICKS;
use crate::node::config::to_ticks;
use crate::node::context::Context;

/// A follower must keep up for this long before it is promoted or made leader.
const STABLE_TICKS: u64 = to_ticks(500);
/// A replica's lag score rises by this much with each tick that it spends behind the commit index, and falls by 1 with
/// any other. Clients wait for the leader, so a slow disk catches up after each fsync and no single sample shows it.
const LAG_SCORE_INCREMENT: u64 = 4;
/// Reached after 200 ms of lag in a row, or later by lagging for more than a fifth of the time.
const SLOW_LAG_SCORE: u64 = LAG_SCORE_INCREMENT * to_ticks(200);
/// How long after that a replica gives up and is refused leadership.
const SLOW_TICKS: u64 = to_ticks(10_000);

#[derive(Default)]
struct Lag {
    score: u64,
    slow_until_tick: u64,
    matched_index: u64,
    /// The last tick at which `matched_index` rose.
    progress_tick: Option<u64>,
}

/// A leader's view of which replicas, itself included, keep up with the commit index.
#[derive(Default)]
pub struct ProgressMonitor {
    /// The commit index at the previous heartbeat.
    previous_commit_index: u64,
    /// For each replica, whether it keeps up, and the tick since which that has been so.
    states: BTreeMap<NodeId, (bool, u64)>,
    /// The commit index at the previous tick.
    sampled_commit_index: u64,
    /// The ticks for which the commit index has stayed below the end of the leader's log without rising.
    pub(super) commit_wait_ticks: u64,
    lags: BTreeMap<NodeId, Lag>,
}

impl ProgressMonitor {
    pub fn is_stable(&self, node: NodeId, tick: u64) -> bool {
        self.states
            .get(&node)
            .is_some_and(|&(is_keeping_up, since_tick)| is_keeping_up && tick - since_tick >= STABLE_TICKS)
    }

    pub fn count_behind_ticks(&self, node: NodeId, tick: u64) -> u64 {
        self.states
            .get(&node)
            .map_or(0, |&(is_keeping_up, since_tick)| if is_keeping_up { 0 } else { tick - since_tick })
    }

    pub fn is_advancing(&self, node: NodeId, tick: u64) -> bool {
        let progress_tick = self.lags.get(&node).and_then(|lag| lag.progress_tick);
        progress_tick.is_some_and(|progress_tick| tick - progress_tick < TRANSFER_TIMEOUT_TICKS)
    }

    pub fn has_no_lag(&self, node: NodeId, tick: u64) -> bool {
        self.lags.get(&node).is_some_and(|lag| lag.score == 0) && !self.is_slow(node, tick)
    }

    pub fn is_slow(&self, node: NodeId, tick: u64) -> bool {
        self.lags.get(&node).is_some_and(|lag| tick < lag.slow_until_tick)
    }
}

impl Replica {
    pub(super) fn is_follower_live(&self, context: &Context, id: u64) -> bool {
        self.last_contact_ticks
            .get(&NodeId(id))
            .is_some_and(|tick| context.tick - tick <= context.config.election_ticks)
    }

    /// Also holds while a follower is silent because it installs a snapshot, or its link is congested.
    pub(super) fn is_follower_connected(&self, context: &Context, id: u64) -> bool {
        self.last_contact_ticks.get(&NodeId(id)).is_some_and(|tick| context.tick - tick < TRANSFER_TIMEOUT_TICKS)
    }

    pub(super) fn is_responsive(&self, context: &Context, node: NodeId) -> bool {
        let last_contact_tick = self.last_contact_ticks.get(&node);
        node == self.get_node()
            || last_contact_tick.is_some_and(|tick| context.tick - tick <= 2 * context.config.heartbeat_ticks)
    }

    /// Called on every tick. A silent replica is not scored, so leadership returns soon after a restart.
    pub(super) fn sample_lags(&mut self, context: &Context) {
        let Some(mut leadership) = self.leadership.take() else { return };
        let monitor = &mut leadership.monitor;
        monitor.lags.retain(|node, _| self.raft.raft.prs().get(node.0).is_some());
        for (&id, progress) in self.raft.raft.prs().iter() {
            let lag = monitor.lags.entry(NodeId(id)).or_default();
            if progress.matched >= monitor.sampled_commit_index || !self.is_responsive(context, NodeId(id)) {
                lag.score = lag.score.saturating_sub(1);
            } else {
                lag.score = (lag.score + LAG_SCORE_INCREMENT).min(SLOW_LAG_SCORE);
            }
            if progress.matched > std::mem::replace(&mut lag.matched_index, progress.matched) {
                lag.progress_tick = Some(context.tick);
            }
            if lag.score == SLOW_LAG_SCORE {
                lag.slow_until_tick = context.tick + SLOW_TICKS;
            }
        }
        let log = &self.raft.raft.raft_log;
        let is_waiting = monitor.sampled_commit_index == log.committed && log.committed < log.last_index();
        monitor.commit_wait_ticks = if is_waiting { monitor.commit_wait_ticks + 1 } else { 0 };
        monitor.sampled_commit_index = log.committed;
        self.leadership = Some(leadership);
    }

    fn update_monitor(&mut self, context: &Context) {
        let (raft, Some(mut leadership)) = (&self.raft.raft, self.leadership.take()) else { return };
        let monitor = &mut leadership.monitor;
        monitor.states.retain(|node, _| raft.prs().get(node.0).is_some());
        for (&id, progress) in raft.prs().iter() {
            let is_keeping_up = progress.state != ProgressState::Snapshot
                && progress.matched >= monitor.previous_commit_index
                && self.is_responsive(context, NodeId(id));
            let state = monitor.states.entry(NodeId(id)).or_insert((is_keeping_up, context.tick));
            if state.0 != is_keeping_up {
                *state = (is_keeping_up, context.tick);
            }
        }
        monitor.previous_commit_index = raft.raft_log.committed;
        self.leadership = Some(leadership);
    }

    pub(super) fn reconcile_placement(&mut self, context: &Context) {
        self.update_monitor(context);
        if self.raft.raft.lead_transferee.is_none() {
            self.transfer_leadership_if_urgent(context);
        }
        // A move would copy one of the differing states, and delete another.
        if self.get_divergence().is_some() {
            return;
        }
        let (raft, Some(leadership)) = (&self.raft.raft, &self.leadership) else { return };
        let placement = context.get_placement(self.group);
        // A membership change would enter the log ahead of the queued entries, whose indexes have been predicted.
        let has_queued_entries = self.predict_last_index() > raft.raft_log.last_index();
        if placement.is_empty() || has_queued_entries || raft.has_pending_conf() || raft.lead_transferee.is_some() {
            return;
        }
        let (node, membership, monitor) = (self.get_node(), &self.raft.store().membership, &leadership.monitor);
        let is_stable = |candidate: &NodeId| monitor.is_stable(*candidate, context.tick);
        let is_surplus = |member: &&NodeId| !placement.contains(member);
        let is_placed = placement.iter().all(|member| membership.voters.contains(member));
        let has_stable_majority = placement.iter().filter(|member| is_stable(member)).count() > placement.len() / 2;

        let change = if let Some(learner) = membership.learners.iter().find(is_surplus) {
            Some((ConfChangeType::RemoveNode, *learner))
        } else if let Some(absent) = placement.iter().find(|member| !membership.contains(**member)) {
            Some((ConfChangeType::AddLearnerNode, *absent))
        } else if let Some(learner) = membership.learners.iter().find(|learner| is_stable(learner)) {
            Some((ConfChangeType::AddNode, *learner))
        } else {
            // Voters that do not keep up leave first. Two dead voters of five would otherwise be two of four.
            let surplus_voters = membership.voters.iter().filter(is_surplus).filter(|voter| **voter != node);
            surplus_voters
                .min_by_key(|voter| is_stable(voter))
                .filter(|voter| is_placed && has_stable_majority && !self.is_ensemble_member(**voter))
                .map(|voter| (ConfChangeType::RemoveNode, *voter))
        };
        if let Some((change_type, member)) = change {
            // A membership change is safe only after an entry of this term has committed.
            if raft.commit_to_current_term() {
                tracing::info!(group = %self.group, ?change_type, node = member.0, "changing the membership");
                let change = ConfChange { change_type, node_id: member.0, ..Default::default() };
                self.raft.propose_conf_change(Vec::new(), change).expect("a leader accepts proposals");
            }
            return;
        }
        self.transfer_leadership_if_due(context);
    }
}

//! When a leader gives up leadership voluntarily, and to which voter.
//!
//! A successor restarts a running snapshot, and lacks the entries that only the leader retains for a lagging follower. So
//! a transfer waits while a follower catches up, unless the group would stall without it.

use std::collections::BTreeMap;

use quirelog_protocol::control::NodeId;

use super::Replica;
use super::placement::ProgressMonitor;
use crate::node::config::{DISK_STALL_TICKS, to_ticks};
use crate::node::context::Context;

/// A transfer blocks proposals until it ends, so a failed one is not repeated at once.
const RETRY_TICKS: u64 = to_ticks(5_000);
/// The minimum interval between a replica's transfers for one reason. A leader's own load can make it look slow.
const REPEAT_TICKS: u64 = to_ticks(30_000);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum TransferReason {
    /// A collection or a commit waits, and may need a member that only another voter can reach.
    UnreachableVoter,
    /// A leader applies only what its own disk holds, and proposes nothing while its flush is overdue.
    StalledDisk,
    SlowDisk,
    SlowOrLossyNetwork,
    /// The map no longer has this node's address, so a serving process that starts cannot reach it.
    RemovedFromCluster,
    RemovedFromPlacement,
    PreferredLeader,
}

impl TransferReason {
    fn is_urgent(self) -> bool {
        matches!(self, Self::UnreachableVoter | Self::StalledDisk | Self::RemovedFromCluster)
    }
}

/// The term and the tick of this replica's last transfer for each reason.
#[derive(Default)]
pub struct TransferHistory(BTreeMap<TransferReason, (u64, u64)>);

impl TransferHistory {
    fn allows_transfer(&self, reason: TransferReason, term: u64, tick: u64) -> bool {
        self.0.iter().all(|(&past_reason, &(past_term, past_tick))| {
            if past_term == term {
                tick - past_tick >= RETRY_TICKS
            } else {
                past_reason != reason || reason.is_urgent() || tick - past_tick >= REPEAT_TICKS
            }
        })
    }

    /// After a peer's restart, leadership returns to it without the `REPEAT_TICKS` delay.
    pub fn reset_return_delay(&mut self) {
        self.0.remove(&TransferReason::PreferredLeader);
    }
}

impl Replica {
    /// Such a transfer cannot wait for queued entries or a membership change, which its reason may block for good.
    pub(super) fn transfer_leadership_if_urgent(&mut self, context: &Context) {
        if self.choose_successor(context).is_some_and(|(_, reason)| reason.is_urgent()) {
            self.transfer_leadership_if_due(context);
        }
    }

    pub(super) fn transfer_leadership_if_due(&mut self, context: &Context) {
        let Some((successor, reason)) = self.choose_successor(context) else { return };
        let term = self.raft.raft.term;
        let is_deferred = !reason.is_urgent() && self.list_recovering_followers(context).next().is_some();
        if !is_deferred && self.transfers.allows_transfer(reason, term, context.tick) {
            tracing::info!(group = %self.group, term, to = successor.0, ?reason, "transferring leadership");
            self.transfers.0.insert(reason, (term, context.tick));
            self.raft.transfer_leader(successor.0);
        }
    }

    fn choose_successor(&self, context: &Context) -> Option<(NodeId, TransferReason)> {
        let (node, leadership) = (self.get_node(), self.leadership.as_ref()?);
        let (monitor, placement) = (&leadership.monitor, context.get_placement(self.group));
        let waited_ticks = leadership.collector.count_waited_ticks();
        let reaches_all = |member: NodeId| self.reaches_all_voters(context, member);
        let is_commit_stalled = monitor.commit_wait_ticks >= context.config.election_ticks;
        let is_cut_off = (waited_ticks >= context.config.election_ticks || is_commit_stalled) && !reaches_all(node);
        let fault = self.find_own_fault(context, monitor, is_cut_off);
        let is_placed = placement.contains(&node);
        // While nothing commits, a follower with a stalled log shows no lag.
        let has_uncommitted_entry = |member: NodeId| {
            let raft = &self.raft.raft;
            raft.prs().get(member.0).is_some_and(|progress| progress.matched > raft.raft_log.committed)
        };
        // Among five voters, a successor may reach a healthy majority although it misses a second faulty node.
        let is_any_reach_enough =
            monitor.commit_wait_ticks >= DISK_STALL_TICKS && self.raft.store().membership.voters.len() > 3;
        // While a voter lags, a preferred replica that reaches fewer voters may have no majority.
        let has_lagging_voter =
            placement.iter().any(|&member| member != node && !monitor.is_stable(member, context.tick));
        let keeps_reach =
            waited_ticks > context.config.heartbeat_ticks || (fault.is_none() && is_placed && has_lagging_voter);
        let needs_full_reach = (is_cut_off && !is_any_reach_enough) || (keeps_reach && reaches_all(node));
        let is_fast_enough =
            |member: NodeId| monitor.has_no_lag(member, context.tick) && !self.is_remote(context, member);
        let successor =
            placement.iter().copied().take_while(|&member| member != node || fault.is_some()).find(|&member| {
                member != node
                    && self.raft.store().membership.voters.contains(&member)
                    && monitor.is_stable(member, context.tick)
                    && (!needs_full_reach || reaches_all(member))
                    && (!is_commit_stalled || has_uncommitted_entry(member))
                    && (is_fast_enough(member) || !is_placed)
            })?;
        let reason = if is_placed { TransferReason::PreferredLeader } else { TransferReason::RemovedFromPlacement };
        Some((successor, fault.unwrap_or(reason)))
    }

    fn find_own_fault(&self, context: &Context, monitor: &ProgressMonitor, is_cut_off: bool) -> Option<TransferReason> {
        let node = self.get_node();
        // The data for a recovering follower delays its presences, and would delay a successor's too.
        let is_unreachable = |voter: &NodeId| {
            let is_heard =
                self.find_recent_peer_heartbeat(context, *voter).is_some_and(|presence| presence.hears_recipient);
            *voter != node && !is_heard && self.list_recovering_followers(context).all(|follower| follower != *voter)
        };
        if is_cut_off && self.get_newest_membership().voters.iter().any(is_unreachable) {
            Some(TransferReason::UnreachableVoter)
        } else if self.is_flush_stalled(context) {
            Some(TransferReason::StalledDisk)
        } else if context.map.as_ref().is_some_and(|map| !map.stores.contains_key(&node)) {
            Some(TransferReason::RemovedFromCluster)
        } else if monitor.is_slow(node, context.tick) {
            let is_stalled = monitor.count_behind_ticks(node, context.tick) >= context.config.election_ticks;
            Some(if is_stalled { TransferReason::StalledDisk } else { TransferReason::SlowDisk })
        } else {
            self.is_remote(context, node).then_some(TransferReason::SlowOrLossyNetwork)
        }
    }

    /// The followers that receive a snapshot or are far behind in the log, and have made progress recently.
    pub(super) fn list_recovering_followers(&self, context: &Context) -> impl Iterator<Item = NodeId> {
        let followers = self.raft.raft.prs().iter().filter(move |&(&id, progress)| {
            let Some(leadership) = &self.leadership else { return false };
            let is_uploading = self.is_uploading(context, NodeId(id));
            let is_far_behind = self.flush.count_bytes_after(progress.matched) >= context.config.retention_bytes / 2;
            let is_advancing = leadership.monitor.is_advancing(NodeId(id), context.tick);
            self.is_follower_connected(context, id) && (is_uploading || (is_far_behind && is_advancing))
        });
        followers.map(|(&id, _)| NodeId(id))
    }
}

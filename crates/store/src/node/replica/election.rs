//! When a replica may vote and when it campaigns.
//!
//! raft-rs draws election timeouts from the operating system, so only a leader is ticked, and this module times the
//! other roles from the node's seed.

use std::collections::BTreeSet;

use quirelog_faults::{Defect, has_defect};
use quirelog_protocol::control::NodeId;
use raft::StateRole;
use raft::eraftpb::EntryType;

use super::Replica;
use crate::node::config::to_ticks;
use crate::node::context::Context;
use crate::node::message::MemberMessage;
use crate::node::record::{LogPosition, Membership, RetainedLog};
use crate::node::verification::{
    ReplicaReport, Reports, Verification, find_newest_membership, has_lost_majority, is_first_start, verify_replica,
};

/// The delay between the campaigns of successive voters once the leader is known to be gone.
const CAMPAIGN_STAGGER_TICKS: u64 = to_ticks(60);
/// A pre-vote changes nothing, so it can be repeated sooner than an election.
const PRE_VOTE_RETRY_TICKS: u64 = to_ticks(100);

impl Replica {
    /// `None` while the replica is unverified and must stay out of Raft.
    pub(super) fn get_vote_floor(&self) -> Option<LogPosition> {
        let vote_floor = self.raft.store().record.vote_floor;
        vote_floor.or_else(|| has_defect(Defect::VoteFromOldDisk).then(LogPosition::default))
    }

    pub(super) fn get_last_position(&self) -> LogPosition {
        let log = &self.raft.raft.raft_log;
        LogPosition { term: log.last_term(), index: log.last_index() }
    }

    pub(super) fn is_caught_up(&self) -> bool {
        self.state.is_some() && self.get_vote_floor().is_some_and(|floor| self.get_last_position() >= floor)
    }

    pub(super) fn tick_election(&mut self, context: &mut Context) {
        // No other voter can answer a request or count a vote that has yet to leave.
        if self.get_leader().is_none() && self.term_write_sequence > context.persisted_sequence {
            return self.election_backoff.record_write_tick();
        }
        self.raft.raft.election_elapsed += 1;
        let timeout_ticks = match (self.raft.raft.state, self.get_leader()) {
            (StateRole::PreCandidate, _) => PRE_VOTE_RETRY_TICKS + self.election_timeout_ticks % PRE_VOTE_RETRY_TICKS,
            // All followers lose a leader at the same moment, so their campaigns are ordered to avoid a split vote.
            (_, Some(leader)) => {
                context.config.election_ticks + self.get_campaign_rank(context, Some(leader)) * CAMPAIGN_STAGGER_TICKS
            }
            (_, None) => self.get_leaderless_timeout_ticks(),
        };
        if self.raft.raft.election_elapsed as u64 >= timeout_ticks {
            self.raft.raft.leader_id = raft::INVALID_ID;
            self.campaign(context);
        }
    }

    fn get_leaderless_timeout_ticks(&self) -> u64 {
        self.election_backoff.extend_delay(self.election_timeout_ticks)
    }

    fn campaign(&mut self, context: &mut Context) {
        // A sole voter becomes leader at once, and raft-rs requires that a new leader's log be durable.
        let is_waiting_for_disk = self.raft.raft.prs().is_singleton() && !self.unpersisted_readies.is_empty();
        if !self.is_caught_up() || !self.raft.raft.promotable() || self.is_installing() || is_waiting_for_disk {
            return;
        }
        let election_ticks = context.config.election_ticks;
        self.election_timeout_ticks = election_ticks + context.generate_random() % (election_ticks / 4 + 1);
        self.raft.raft.election_elapsed = 0;
        self.raft.campaign().expect("a campaign request is never refused");
    }

    /// Shortens the election timeout of a replica that knows no leader: the earlier in the placement, the more.
    pub(super) fn schedule_campaign(&mut self, context: &Context) {
        let rank = self.get_campaign_rank(context, None);
        self.set_campaign_delay(1 + rank * CAMPAIGN_STAGGER_TICKS);
    }

    /// Two candidates of one term have split the vote, and with the third voter down neither can win.
    pub(super) fn handle_rival_candidate(&mut self, context: &Context, term: u64) {
        if self.raft.raft.state == StateRole::Candidate && self.raft.raft.term == term {
            let stagger_ticks = self.election_backoff.extend_delay(CAMPAIGN_STAGGER_TICKS);
            self.set_campaign_delay((1 + self.get_campaign_rank(context, None)) * stagger_ticks);
        }
    }

    fn get_campaign_rank(&self, context: &Context, absent_node: Option<NodeId>) -> u64 {
        let placement = context.get_placement(self.group);
        let order = if placement.is_empty() { &self.raft.store().membership.voters } else { placement };
        order.iter().filter(|&&node| Some(node) != absent_node).take_while(|&&node| node != self.get_node()).count()
            as u64
    }

    fn set_campaign_delay(&mut self, delay_ticks: u64) {
        self.raft.raft.election_elapsed = self.get_leaderless_timeout_ticks().saturating_sub(delay_ticks) as usize;
    }

    /// If `peer` is in fact alive, the other voters still hear it and refuse the pre-vote.
    pub fn handle_peer_closed(&mut self, context: &mut Context, peer: NodeId) {
        self.last_contact_ticks.remove(&peer);
        self.transfers.reset_return_delay();
        if self.is_leader() {
            self.raft.report_unreachable(peer.0);
        } else if self.get_leader() == Some(peer) {
            self.raft.raft.leader_id = raft::INVALID_ID;
            let rank = self.get_campaign_rank(context, Some(peer));
            self.set_campaign_delay(rank * CAMPAIGN_STAGGER_TICKS);
            if rank == 0 {
                self.campaign(context);
            }
        }
    }

    pub(super) fn get_newest_membership(&self) -> &Membership {
        let log = self.raft.store();
        std::cmp::max_by_key(&log.record.known_membership, &log.membership, |membership| membership.index)
    }

    /// While this holds, a leader proposes nothing. The promotion makes one old voter and the learner a quorum, and
    /// `verification` counts the learner's log only if it knows of that, which every later append tells it.
    pub(super) fn may_be_promoting_third_voter(&self) -> bool {
        let membership = &self.raft.store().membership;
        membership.voters.len() == 2 && !membership.learners.is_empty() && self.raft.raft.has_pending_conf()
    }

    pub(super) fn create_report(&self) -> ReplicaReport {
        let log = self.raft.store();
        let unstable_entries = self.raft.raft.raft_log.unstable_entries();
        let mut unapplied_entries = log.list_entries_after(self.applied.index).chain(unstable_entries);
        let change = unapplied_entries.find(|entry| entry.entry_type != EntryType::EntryNormal);
        ReplicaReport {
            term: self.raft.raft.term,
            last_position: self.get_last_position().max(log.record.discarded_position),
            membership: self.get_newest_membership().clone(),
            has_unapplied_change: change.is_some(),
            has_committed_change: change.is_some_and(|entry| entry.index <= self.raft.raft.raft_log.committed),
            is_caught_up: self.is_caught_up(),
            has_state: self.state.is_some(),
            retained_position: log.record.retained_log.as_ref().map(RetainedLog::get_last_position),
            loss: log.record.loss,
            incarnations: log.record.incarnations.clone(),
            registrations: self
                .list_registrations()
                .map(|(voter, registration)| (voter, registration.clone()))
                .collect(),
            partners: log.record.restrictions.get_reported_partners().cloned(),
        }
    }

    pub(super) fn send_report(&self, context: &mut Context, to: NodeId, generation: u64) {
        self.send_to_member(context, 0, to, MemberMessage::Report { generation, report: self.create_report().into() });
    }

    /// The other replicas' last reports, and a current one of this replica.
    pub(super) fn list_reports(&self) -> Reports {
        let mut reports = self.reports.clone();
        reports.insert(self.get_node(), self.create_report());
        reports
    }

    /// Call it after the writes of new entries are queued, so that the disk holds them before it forgets the loss.
    pub(super) fn clear_loss_if_caught_up(&mut self, context: &mut Context) {
        let record = &self.raft.store().record;
        if (record.loss.is_some() || record.is_loss_accepted) && self.is_caught_up() {
            let record = &mut self.raft.mut_store().record;
            (record.loss, record.is_loss_accepted) = (None, false);
            // The report that lets the replica join an ensemble waits for this, or a reboot would repeat the loss.
            self.write_record(context);
        }
    }

    /// A replica without a leader asks for reports: to be verified, to lower a vote floor that no log reaches any
    /// more, or to learn that it was removed.
    pub(super) fn request_reports(&mut self, context: &mut Context) {
        if self.get_leader().is_some() {
            self.reports.clear();
            return;
        }
        self.last_contact_ticks.retain(|_, tick| context.tick - *tick <= context.config.election_ticks);
        // A restricted replica may be ignoring the leader.
        if !self.has_data() && self.last_contact_ticks.is_empty() && self.get_restriction_status().is_none() {
            if self.get_vote_floor().is_none() {
                self.forget_other_nodes(context);
            }
            return;
        }
        let memberships = self.reports.values().map(|report| &report.membership).chain([self.get_newest_membership()]);
        let mut nodes: BTreeSet<_> = memberships.flat_map(Membership::list_nodes).collect();
        nodes.extend(self.last_contact_ticks.keys().chain(context.get_placement(self.group)));
        nodes.extend(&context.seed_nodes);
        nodes.remove(&self.get_node());
        for node in nodes {
            self.send_to_member(context, 0, node, MemberMessage::ReportRequest { generation: self.generation });
        }
        self.update_vote_floor(context);
    }

    /// Whether the committed `membership` shows that this replica's data is no longer needed.
    pub(super) fn is_removed_by(&self, context: &Context, membership: &Membership) -> bool {
        let (node, placement) = (self.get_node(), context.get_placement(self.group));
        self.has_data()
            && membership.index >= self.get_newest_membership().index
            && !membership.contains(node)
            && !placement.is_empty()
            && !placement.contains(&node)
    }

    pub(super) fn handle_report(&mut self, context: &mut Context, from: NodeId, report: ReplicaReport) {
        let node = self.get_node();
        // Such a reporter has not fenced this node's previous process.
        if self.get_incarnation(node).is_after(report.incarnations.get(node)) {
            return;
        }
        let is_from_member = self.get_newest_membership().contains(from) || report.membership.contains(from);
        for (other, incarnation) in report.incarnations.list_entries() {
            if other != node && (other != from || is_from_member) {
                self.learn_incarnation(context, other, incarnation);
            }
        }
        self.reports.insert(from, report);
        self.update_vote_floor(context);
    }

    /// A disk that names this node as the only voter may predate the group's growth. Other members would contact the
    /// node within an election timeout, or be among its seeds. A floor above its own log already proves a loss.
    fn can_trust_sole_voter_membership(&self, context: &Context) -> bool {
        let has_heard_all_seeds = context.seed_nodes.len() >= context.config.seed_address_count
            && context.seed_nodes.iter().all(|node| self.reports.contains_key(node));
        self.get_vote_floor().is_none() && context.tick >= context.config.election_ticks && has_heard_all_seeds
    }

    /// A voter that has answered and then gone silent must not hold the floor at a log that no other voter has.
    fn verify_by_reports(&self, context: &Context) -> Option<Verification> {
        let node = self.get_node();
        let voters = &find_newest_membership(&self.reports)?.voters;
        let absent_nodes = voters.iter().copied().filter(|&voter| self.is_member_absent(context, voter)).collect();
        let mut recent_reports = self.reports.clone();
        recent_reports.retain(|reporter, _| !BTreeSet::contains(&absent_nodes, reporter));
        let is_lowering = self.get_vote_floor().is_some() && !has_lost_majority(&self.reports);
        let lowered_verification = verify_replica(node, &recent_reports, &absent_nodes).filter(|_| is_lowering);
        lowered_verification.or_else(|| verify_replica(node, &self.reports, &absent_nodes))
    }

    fn update_vote_floor(&mut self, context: &mut Context) {
        if self.is_caught_up() || self.get_leader().is_some() {
            return;
        }
        let node = self.get_node();
        self.reports.insert(node, self.create_report());
        let Some(verification) = self.verify_by_reports(context) else { return };
        if verification.is_sole_voter && !self.can_trust_sole_voter_membership(context) {
            return;
        }
        let previous_floor = self.raft.mut_store().record.vote_floor.replace(verification.vote_floor);
        if previous_floor == Some(verification.vote_floor) {
            return;
        }
        if previous_floor.is_none() {
            tracing::debug!(group = %self.group, ?verification, "verified the replica");
            let incarnations = &mut self.raft.mut_store().record.incarnations;
            incarnations.merge(node, incarnations.get(node).to_verified());
            self.adopt_restriction(verification.partners);
            self.raft.raft.become_follower(verification.term, raft::INVALID_ID);
            if self.raft.raft.vote == raft::INVALID_ID {
                self.raft.raft.vote = node.0;
            }
            if is_first_start(&self.reports) {
                self.confirm_history(context);
            }
        }
        let (term, vote) = (self.raft.raft.term, self.raft.raft.vote);
        let record = &mut self.raft.mut_store().record;
        (record.term, record.vote) = (term, vote);
        self.write_record(context);
        self.exchange_peer_heartbeat(context);
        self.schedule_campaign(context);
    }
}

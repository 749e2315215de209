//! What members tell each other at every heartbeat, and when a replica takes and releases a `restriction`.

use std::collections::{BTreeMap, BTreeSet};

use quirelog_faults::{Defect, has_defect};
use quirelog_protocol::control::NodeId;
use serde::Serialize;

use super::peer_latency::PeerLatencies;
use super::{Replica, StateHash};
use crate::node::context::Context;
use crate::node::message::{MemberMessage, PeerHeartbeat};
use crate::node::record::Membership;
use crate::node::restriction::{Requirement, Restriction, RestrictionRequest, Restrictions};
use crate::node::verification::find_newest_membership;

pub struct PeerHeartbeatState {
    /// A member that has sent nothing counts as silent since this tick.
    start_tick: u64,
    /// The last presence from each member that knows this replica's incarnation, and its tick.
    received: BTreeMap<NodeId, (PeerHeartbeat, u64)>,
    /// Fixed for one restriction, so that the partner reaches it under load.
    requirement: Option<Requirement>,
    pub(super) peer_latencies: PeerLatencies,
    /// The members that have reported a confirmed history since a voter last took a new incarnation; see `restart`.
    pub(super) confirmed_members: BTreeSet<NodeId>,
}

impl PeerHeartbeatState {
    pub fn new(context: &Context) -> Self {
        let (received, peer_latencies, confirmed_members) = Default::default();
        Self { start_tick: context.tick, received, requirement: None, peer_latencies, confirmed_members }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct RestrictionStatus {
    pub partner: NodeId,
    /// Whether the partner alone can verify this replica after a restart.
    pub is_registered: bool,
}

impl Replica {
    fn get_restrictions(&self) -> &Restrictions {
        &self.raft.store().record.restrictions
    }

    pub(super) fn get_restriction_status(&self) -> Option<RestrictionStatus> {
        let Restriction { partner, is_releasing, .. } = self.get_restrictions().get_own()?;
        Some(RestrictionStatus { partner, is_registered: !is_releasing && self.is_request_granted(partner) })
    }

    fn is_request_granted(&self, partner: NodeId) -> bool {
        let sequence = self.get_restrictions().get_sequence();
        self.presence.received.get(&partner).is_some_and(|(presence, _)| presence.granted_sequence == sequence)
    }

    pub(super) fn list_restricted_voters(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.get_restrictions().list_restricted_voters(self.get_newest_membership().index)
    }

    pub(super) fn find_peer_heartbeat_tick(&self, member: NodeId) -> Option<u64> {
        self.presence.received.get(&member).map(|(_, tick)| *tick)
    }

    pub(super) fn find_reported_hash(&self, member: NodeId) -> Option<StateHash> {
        self.presence.received.get(&member)?.0.state_hash
    }

    pub(super) fn find_recent_peer_heartbeat(&self, context: &Context, member: NodeId) -> Option<&PeerHeartbeat> {
        let (presence, tick) = self.presence.received.get(&member)?;
        (context.tick - tick <= context.config.get_liveness_ticks()).then_some(presence)
    }

    /// Whether `node`, which may be this one, and each other voter hear each other.
    pub(super) fn reaches_all_voters(&self, context: &Context, node: NodeId) -> bool {
        let find_peer_heartbeat = |member| self.find_recent_peer_heartbeat(context, member);
        if node != self.get_node() {
            return find_peer_heartbeat(node).is_some_and(|presence| presence.reaches_all_voters);
        }
        let mut others = self.get_newest_membership().voters.iter().filter(|&&voter| voter != node);
        others.all(|&voter| find_peer_heartbeat(voter).is_some_and(|presence| presence.hears_recipient))
    }

    /// Whether Raft messages from `node` are ignored. No quorum counts a learner.
    pub(super) fn is_excluded(&self, node: NodeId) -> bool {
        let Some(restriction) = self.get_restrictions().get_own() else { return false };
        let membership = self.get_newest_membership();
        let is_learner = membership.index == restriction.membership_index && membership.learners.contains(&node);
        node != restriction.partner && !is_learner && !has_defect(Defect::IgnoreQuorumRestriction)
    }

    /// A replica on an old or empty disk knows the current members only from their reports.
    fn get_reported_membership(&self) -> &Membership {
        let own = self.get_newest_membership();
        find_newest_membership(&self.reports).filter(|reported| reported.index > own.index).unwrap_or(own)
    }

    /// Whether the group still needs both other voters, so that this replica adds no tolerance of failures.
    pub fn is_excluded_by_others(&self, context: &Context) -> bool {
        let is_recent = |tick: u64| context.tick - tick <= context.config.election_ticks;
        let mut received = self.presence.received.iter().filter(|(_, (_, tick))| is_recent(*tick));
        let is_leader_known = self.is_leader() || received.clone().any(|(&node, _)| self.get_leader() == Some(node));
        !is_leader_known || received.any(|(_, (presence, _))| presence.excludes_recipient)
    }

    /// Whether a restart without the witness would need no more than the voters that answer now.
    pub fn is_prepared_to_stop(&self, context: &Context) -> bool {
        let (Some(stop_tick), Some(voters)) = (context.stop_tick, self.list_other_voters()) else { return true };
        if self.list_restricted_voters().any(|voter| self.is_member_live(context, voter)) {
            return false;
        }
        if let Some(status) = self.get_restriction_status() {
            return status.is_registered || !self.is_member_live(context, status.partner);
        }
        let has_answered = |voter: &NodeId| self.last_message_ticks.get(voter).is_some_and(|&tick| tick > stop_tick);
        let has_waited = context.tick - stop_tick > context.config.get_liveness_ticks();
        voters.iter().all(has_answered) || (has_waited && self.find_partner(context).is_none())
    }

    /// `None` unless this replica is one of three voters and has caught up.
    fn list_other_voters(&self) -> Option<[NodeId; 2]> {
        let voters = &self.get_newest_membership().voters;
        let others: Vec<_> = voters.iter().copied().filter(|&voter| voter != self.get_node()).collect();
        others.try_into().ok().filter(|_| voters.len() == 3 && self.is_caught_up())
    }

    /// The voter to restrict this replica to, if the other has been silent for long enough.
    fn find_partner(&self, context: &Context) -> Option<NodeId> {
        let config = &context.config;
        let timeout_ticks = if context.stop_tick.is_some() { 0 } else { config.restriction_delay_ticks };
        let is_silent = |voter: NodeId| {
            let last_tick = self.last_message_ticks.get(&voter).copied().unwrap_or(self.presence.start_tick);
            context.tick - last_tick > timeout_ticks.max(config.get_liveness_ticks())
        };
        let is_available =
            |voter| self.find_recent_peer_heartbeat(context, voter).is_some_and(|presence| !presence.is_stopping);
        // A registration lets the partner alone confirm this replica's history.
        let [first, second] = self.list_other_voters().filter(|_| self.is_history_confirmed())?;
        let mut pairs = [(first, second), (second, first)].into_iter();
        pairs.find(|&(partner, absent)| is_available(partner) && is_silent(absent)).map(|(partner, _)| partner)
    }

    /// Returns whether the restriction has changed.
    fn update_restriction(&mut self, context: &mut Context) -> bool {
        let own = self.get_restrictions().get_own();
        let membership = self.get_reported_membership();
        let next = match own {
            None if membership.index > self.get_newest_membership().index => None,
            None => self.find_partner(context).map(|partner| Restriction {
                partner,
                membership_index: membership.index,
                is_releasing: false,
            }),
            Some(restriction) if membership.index > restriction.membership_index => None,
            Some(restriction) if restriction.is_releasing => {
                own.filter(|_| !self.is_request_granted(restriction.partner))
            }
            Some(restriction @ Restriction { partner, .. }) => {
                let is_back = |voter: &NodeId| *voter != partner && self.is_member_live(context, *voter);
                let is_partner_stopping =
                    self.presence.received.get(&partner).is_some_and(|(presence, _)| presence.is_stopping);
                Some(Restriction {
                    is_releasing: is_partner_stopping || membership.voters.iter().any(is_back),
                    ..restriction
                })
            }
        };
        if next != own {
            tracing::debug!(group = %self.group, restriction = ?next, "the quorum restriction changed");
            self.raft.mut_store().record.restrictions.set_own(next);
            self.presence.requirement = None;
            self.write_record(context);
        }
        next != own
    }

    /// `partner` has reported a registration of this node in the membership at `membership_index`.
    pub(super) fn adopt_restriction(&mut self, partner: NodeId, membership_index: u64) {
        let restriction = Restriction { partner, membership_index, is_releasing: false };
        self.raft.mut_store().record.restrictions.set_own(Some(restriction));
    }

    /// Called at every heartbeat.
    pub fn exchange_peer_heartbeat(&mut self, context: &mut Context) {
        if self.get_vote_floor().is_some() {
            self.update_restriction(context);
            self.send_peer_heartbeat(context);
        }
    }

    fn create_request(&mut self) -> Option<(NodeId, RestrictionRequest)> {
        let Restriction { partner, membership_index, is_releasing } = self.get_restrictions().get_own()?;
        // The floor covers what earlier incarnations acknowledged.
        let (term, position) = (self.raft.raft.term, self.get_last_position().max(self.get_vote_floor()?));
        let requirement = *self.presence.requirement.get_or_insert(Requirement { membership_index, term, position });
        let sequence = self.get_restrictions().get_sequence();
        Some((partner, RestrictionRequest { sequence, requirement: Some(requirement).filter(|_| !is_releasing) }))
    }

    fn send_peer_heartbeat(&mut self, context: &mut Context) {
        let (request, reaches_all_voters) = (self.create_request(), self.reaches_all_voters(context, self.get_node()));
        for member in self.get_reported_membership().list_nodes().filter(|&member| member != self.get_node()) {
            let mut partners = request.map(|(partner, _)| partner).into_iter().chain(self.list_restricted_voters());
            let presence = PeerHeartbeat {
                request: request.filter(|(partner, _)| *partner == member).map(|(_, request)| request),
                granted_sequence: self.get_restrictions().get_granted_sequence(member),
                excludes_recipient: partners.any(|partner| partner != member),
                is_stopping: context.stop_tick.is_some(),
                hears_recipient: self.find_recent_peer_heartbeat(context, member).is_some(),
                reaches_all_voters,
                is_history_confirmed: self.can_report_confirmed_history(),
                state_hash: self.state_hash,
                distance: self.create_latency_probe(context, member),
            };
            self.send_to_member(context, 0, member, MemberMessage::PeerHeartbeat(presence));
            if self.is_history_confirmed() && !presence.is_history_confirmed {
                self.send_to_member(context, 0, member, MemberMessage::OwnHistoryConfirmed);
            }
        }
    }

    pub(super) fn handle_peer_heartbeat(&mut self, context: &mut Context, from: NodeId, presence: PeerHeartbeat) {
        self.presence.received.insert(from, (presence, context.tick));
        self.handle_latency_probe(context, from, presence.distance);
        if self.get_vote_floor().is_none() {
            return;
        }
        if presence.is_history_confirmed {
            self.record_confirmed_member(context, from, self.get_leader() == Some(from));
        }
        let granted_request = presence.request.filter(|request| {
            request.sequence > self.get_restrictions().get_granted_sequence(from)
                && request
                    .requirement
                    .is_none_or(|requirement| self.meets_requirement(requirement) && self.is_ensemble_within(from))
        });
        if let Some(request) = granted_request {
            self.raft.mut_store().record.restrictions.grant_request(from, request);
            self.write_record(context);
        }
        // A restriction starts only at a heartbeat. Its later steps do not wait for one.
        let has_changed = self.get_restrictions().get_own().is_some() && self.update_restriction(context);
        if has_changed || granted_request.is_some() {
            self.send_peer_heartbeat(context);
        }
    }

    /// Compares the record, not raft-rs's memory, because only the record's entries are written before the registration.
    fn meets_requirement(&self, requirement: Requirement) -> bool {
        let record = &self.raft.store().record;
        self.is_caught_up()
            && self.get_newest_membership().index == requirement.membership_index
            && record.term >= requirement.term
            && record.get_last_position() >= requirement.position
    }
}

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
use crate::node::restriction::{Partners, Registration, Requirement, Restriction, RestrictionRequest, Restrictions};
use crate::node::verification::find_newest_membership;

pub struct PeerHeartbeatState {
    /// A member that has sent nothing counts as silent since this tick.
    pub(super) start_tick: u64,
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

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct RestrictionStatus {
    pub partners: BTreeSet<NodeId>,
    /// Whether the partners alone can verify this replica after a restart.
    pub is_registered: bool,
}

impl Replica {
    pub(super) fn get_restrictions(&self) -> &Restrictions {
        &self.raft.store().record.restrictions
    }

    pub(super) fn get_restriction_status(&self) -> Option<RestrictionStatus> {
        let Restriction { partners, is_releasing } = self.get_restrictions().get_own()?;
        let is_registered = !is_releasing && self.is_request_granted(partners);
        Some(RestrictionStatus { partners: partners.nodes.clone(), is_registered })
    }

    fn is_request_granted(&self, partners: &Partners) -> bool {
        partners.nodes.iter().all(|&partner| self.has_granted_request(partner))
    }

    fn has_granted_request(&self, partner: NodeId) -> bool {
        let sequence = self.get_restrictions().get_sequence();
        self.presence.received.get(&partner).is_some_and(|(presence, _)| presence.granted_sequence == sequence)
    }

    pub(super) fn list_registrations(&self) -> impl Iterator<Item = (NodeId, &Registration)> {
        self.get_restrictions().list_registrations(self.get_newest_membership().index)
    }

    /// The partners of this replica's restriction, and those of each registration that it holds.
    pub(super) fn list_known_partners(&self) -> impl Iterator<Item = &Partners> {
        let own = self.get_restrictions().get_own().map(|restriction| &restriction.partners);
        own.into_iter().chain(self.list_registrations().map(|(_, registration)| &registration.partners))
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
        let Some(Restriction { partners, .. }) = self.get_restrictions().get_own() else { return false };
        let membership = self.get_newest_membership();
        let is_learner = membership.index == partners.membership_index && membership.learners.contains(&node);
        !partners.nodes.contains(&node) && !is_learner && !has_defect(Defect::IgnoreQuorumRestriction)
    }

    /// A replica on an old or empty disk knows the current members only from their reports.
    pub(super) fn get_reported_membership(&self) -> &Membership {
        let own = self.get_newest_membership();
        find_newest_membership(&self.reports).filter(|reported| reported.index > own.index).unwrap_or(own)
    }

    /// Whether the group still needs all voters of a restriction, so that this replica adds no tolerance of failures.
    pub fn is_excluded_by_others(&self, context: &Context) -> bool {
        let is_recent = |tick: u64| context.tick - tick <= context.config.election_ticks;
        let mut received = self.presence.received.iter().filter(|(_, (_, tick))| is_recent(*tick));
        let is_leader_known = self.is_leader() || received.clone().any(|(&node, _)| self.get_leader() == Some(node));
        !is_leader_known || received.any(|(_, (presence, _))| presence.excludes_recipient)
    }

    /// Whether a restart without the witness would need no more than the voters that answer now.
    pub fn is_prepared_to_stop(&self, context: &Context) -> bool {
        let (Some(stop_tick), Some(voters)) = (context.stop_tick, self.list_other_voters()) else { return true };
        let needs_release = |(voter, registration): (NodeId, &Registration)| {
            self.is_member_live(context, voter) && !self.is_stopping_restricted(context, voter, registration)
        };
        if self.list_registrations().any(needs_release) {
            return false;
        }
        if let Some(Restriction { partners, is_releasing }) = self.get_restrictions().get_own() {
            let is_silent = |partner: &NodeId| !self.is_member_live(context, *partner);
            return if *is_releasing {
                partners.nodes.iter().any(is_silent)
            } else {
                partners.nodes.iter().all(|partner| is_silent(partner) || self.has_granted_request(*partner))
            };
        }
        let has_answered = |voter: &NodeId| self.last_message_ticks.get(voter).is_some_and(|&tick| tick > stop_tick);
        let has_waited = context.tick - stop_tick > context.config.get_liveness_ticks();
        voters.iter().all(has_answered) || (has_waited && self.find_partners(context).is_none())
    }

    fn is_member_available(&self, context: &Context, member: NodeId) -> bool {
        self.find_recent_peer_heartbeat(context, member).is_some_and(|presence| !presence.is_stopping)
    }

    /// Whether `voter` stops too and keeps its restriction, because a third partner stays and can verify both.
    fn is_stopping_restricted(&self, context: &Context, voter: NodeId, registration: &Registration) -> bool {
        let keeps_restriction = self.find_recent_peer_heartbeat(context, voter).is_some_and(|presence| {
            presence.is_stopping && presence.request.as_ref().is_some_and(|request| request.requirement.is_some())
        });
        keeps_restriction && registration.partners.nodes.iter().any(|&node| self.is_member_available(context, node))
    }

    /// `None` unless this replica is one of three or five voters and has caught up.
    fn list_other_voters(&self) -> Option<Vec<NodeId>> {
        let voters = &self.get_newest_membership().voters;
        let is_restrictable = matches!(voters.len(), 3 | 5) && voters.contains(&self.get_node()) && self.is_caught_up();
        is_restrictable.then(|| voters.iter().copied().filter(|&voter| voter != self.get_node()).collect())
    }

    /// Whether a restriction would exclude two of `voters` that have stopped as planned, one of them within the delay.
    /// It would then make the other four of five nodes wait for the partner that stops last, which a kill does not.
    fn is_group_stopping(&self, context: &Context, voters: &[NodeId]) -> bool {
        let has_announced_stop =
            |voter: &NodeId| self.presence.received.get(voter).is_some_and(|(presence, _)| presence.is_stopping);
        let is_recent =
            |voter: &NodeId| self.count_silent_ticks(context, *voter) <= context.config.restriction_delay_ticks;
        let is_excluded = |voter: &NodeId| {
            !self.is_member_live(context, *voter) && self.list_registrations().all(|(partner, _)| partner != *voter)
        };
        let excluded = Vec::from_iter(voters.iter().copied().filter(is_excluded));
        excluded.len() >= 2 && excluded.iter().all(has_announced_stop) && excluded.iter().any(is_recent)
    }

    /// The voters to restrict this replica to, if it is a bare majority with them and the others have been silent for long enough.
    /// One partner that stays is enough for a stopping replica, since that registers it jointly with one that has stopped.
    fn find_partners(&self, context: &Context) -> Option<Partners> {
        let config = &context.config;
        let is_stopping = context.stop_tick.is_some();
        let timeout_ticks = if is_stopping { 0 } else { config.restriction_delay_ticks };
        let is_silent =
            |voter| self.count_silent_ticks(context, voter) > timeout_ticks.max(config.get_liveness_ticks());
        // A registration lets the partners alone confirm this replica's history.
        let voters = self.list_other_voters().filter(|_| self.is_history_confirmed())?;
        if self.is_group_stopping(context, &voters) {
            return None;
        }
        let mut nodes: BTreeSet<_> = voters.iter().copied().filter(|&voter| !is_silent(voter)).collect();
        if is_stopping && 2 * nodes.len() < voters.len() {
            nodes.extend(self.list_registrations().map(|(voter, _)| voter));
        }
        let available_count = nodes.iter().filter(|&&voter| self.is_member_available(context, voter)).count();
        (2 * nodes.len() == voters.len() && available_count >= if is_stopping { 1 } else { nodes.len() })
            .then(|| Partners { membership_index: self.get_newest_membership().index, nodes })
    }

    /// Returns whether the restriction has changed.
    fn update_restriction(&mut self, context: &mut Context) -> bool {
        let own = self.get_restrictions().get_own();
        let membership = self.get_reported_membership();
        let next = match own {
            None if membership.index > self.get_newest_membership().index => None,
            None => self.find_partners(context).map(|partners| Restriction { partners, is_releasing: false }),
            Some(restriction) if membership.index > restriction.partners.membership_index => None,
            Some(restriction) if restriction.is_releasing => {
                own.filter(|_| !self.is_request_granted(&restriction.partners)).cloned()
            }
            Some(Restriction { partners, .. }) => {
                let is_back = |voter: &NodeId| !partners.nodes.contains(voter) && self.is_member_live(context, *voter);
                let is_stopping =
                    |partner| self.presence.received.get(partner).is_some_and(|(presence, _)| presence.is_stopping);
                // A stopping replica needs its restriction for its own restart, for as long as one partner stays.
                let min_stopping_count = if context.stop_tick.is_some() { partners.nodes.len() } else { 1 };
                let stopping_count = partners.nodes.iter().filter(|&partner| is_stopping(partner)).count();
                let is_releasing = stopping_count >= min_stopping_count || membership.voters.iter().any(is_back);
                Some(Restriction { partners: partners.clone(), is_releasing })
            }
        };
        let has_changed = next.as_ref() != own;
        if has_changed {
            tracing::debug!(group = %self.group, restriction = ?next, "the quorum restriction changed");
            self.raft.mut_store().record.restrictions.set_own(next);
            self.presence.requirement = None;
            self.write_record(context);
        }
        has_changed
    }

    /// Part of the verification. `partners` may hold registrations of this node.
    pub(super) fn adopt_restriction(&mut self, partners: Option<Partners>) {
        let restriction = partners.map(|partners| Restriction { partners, is_releasing: false });
        self.raft.mut_store().record.restrictions.set_own(restriction);
    }

    /// Called at every heartbeat.
    pub fn exchange_peer_heartbeat(&mut self, context: &mut Context) {
        if self.get_vote_floor().is_some() {
            self.update_restriction(context);
            self.send_peer_heartbeat(context);
        }
    }

    fn create_request(&mut self) -> Option<RestrictionRequest> {
        let Restriction { partners, is_releasing } = self.get_restrictions().get_own()?.clone();
        // The floor covers what earlier incarnations acknowledged.
        let (term, position) = (self.raft.raft.term, self.get_last_position().max(self.get_vote_floor()?));
        let requirement = self.presence.requirement.get_or_insert(Requirement { partners, term, position }).clone();
        let sequence = self.get_restrictions().get_sequence();
        Some(RestrictionRequest { sequence, requirement: Some(requirement).filter(|_| !is_releasing) })
    }

    fn send_peer_heartbeat(&mut self, context: &mut Context) {
        let (request, reaches_all_voters) = (self.create_request(), self.reaches_all_voters(context, self.get_node()));
        for member in self.get_reported_membership().list_nodes().filter(|&member| member != self.get_node()) {
            let is_partner = self.get_restrictions().get_own().is_some_and(|own| own.partners.nodes.contains(&member));
            let is_history_confirmed = self.can_report_confirmed_history();
            let presence = PeerHeartbeat {
                request: request.clone().filter(|_| is_partner),
                granted_sequence: self.get_restrictions().get_granted_sequence(member),
                excludes_recipient: self.list_known_partners().any(|partners| !partners.nodes.contains(&member)),
                is_stopping: context.stop_tick.is_some(),
                hears_recipient: self.find_recent_peer_heartbeat(context, member).is_some(),
                reaches_all_voters,
                is_history_confirmed,
                state_hash: self.state_hash,
                distance: self.create_latency_probe(context, member),
            };
            for relay in self.list_release_relays(context, member, &presence) {
                self.relay_to_member(context, relay, member, MemberMessage::PeerHeartbeat(presence.clone()));
            }
            self.send_to_member(context, 0, member, MemberMessage::PeerHeartbeat(presence));
            if self.is_history_confirmed() && !is_history_confirmed {
                self.send_to_member(context, 0, member, MemberMessage::OwnHistoryConfirmed);
            }
        }
    }

    /// Partners may be cut off from each other when an absent voter returns. So a request for a release, and its grant, also travel
    /// through the other voters.
    fn list_release_relays(&self, context: &Context, member: NodeId, heartbeat: &PeerHeartbeat) -> Vec<NodeId> {
        let mut heartbeats = self.find_recent_peer_heartbeat(context, member).into_iter().chain([heartbeat]);
        let is_releasing =
            heartbeats.any(|heartbeat| heartbeat.request.as_ref().is_some_and(|request| request.requirement.is_none()));
        let voters = self.get_reported_membership().voters.iter().copied();
        voters.filter(|&voter| is_releasing && voter != member && self.is_member_live(context, voter)).collect()
    }

    pub(super) fn handle_peer_heartbeat(&mut self, context: &mut Context, from: NodeId, presence: PeerHeartbeat) {
        self.presence.received.insert(from, (presence.clone(), context.tick));
        self.handle_latency_probe(context, from, presence.distance);
        if self.get_vote_floor().is_none() {
            return;
        }
        if presence.is_history_confirmed {
            self.record_confirmed_member(context, from, self.get_leader() == Some(from));
        }
        let node = self.get_node();
        let is_grantable = |request: &RestrictionRequest| {
            request.sequence > self.get_restrictions().get_granted_sequence(from)
                && request.requirement.as_ref().is_none_or(|requirement| {
                    self.meets_requirement(requirement) && self.is_ensemble_within(from, &requirement.partners)
                })
        };
        let has_new_registrations = match presence.request {
            Some(request) if is_grantable(&request) => {
                self.raft.mut_store().record.restrictions.grant_request(node, from, request);
                true
            }
            Some(_) => false,
            None => self.raft.mut_store().record.restrictions.drop_stale_registration(from),
        };
        if has_new_registrations {
            self.write_record(context);
        }
        // A restriction starts only at a heartbeat. Its later steps do not wait for one.
        let has_changed = self.get_restrictions().get_own().is_some() && self.update_restriction(context);
        if has_changed || has_new_registrations {
            self.send_peer_heartbeat(context);
        }
    }

    /// Compares the record, not raft-rs's memory, because only the record's entries are written before the registration.
    fn meets_requirement(&self, requirement: &Requirement) -> bool {
        let record = &self.raft.store().record;
        self.is_caught_up()
            && self.get_newest_membership().index == requirement.partners.membership_index
            && record.term >= requirement.term
            && record.get_last_position() >= requirement.position
    }
}

//! Lets a replica be verified while as many voters are down as its group tolerates.
//!
//! A replica needs reports that cover every quorum, because it may have been part of any. So once only a bare majority is left, it
//! stores a [`Restriction`]: it ignores the silent voters, and every quorum that it joins is led by itself or one of the others, its
//! *partners*. Each partner stores a [`Registration`] once its own log covers the replica's. From then on the partners' reports
//! cover whatever the replica may forget, whichever disk it restarts on.
//!
//! One of three voters has one partner, and one of five has two. If one of those two is restricted as well, every quorum of both
//! includes the other. That one's registration is then *joint*, and its report alone is enough.
//!
//! The invariant: while registrations can verify a replica, it keeps the restriction. It stores the restriction before it asks for
//! them, drops it only after each partner has dropped its own, and takes it from the reports when it is verified. A committed change
//! of the membership ends both. `journal/old-disks.md` and `journal/five-replicas.md` have the full argument.

pub mod stored_format;

use std::collections::{BTreeMap, BTreeSet};

use quirelog_protocol::control::NodeId;
use serde::{Deserialize, Serialize};

use super::record::LogPosition;

/// The voters with which a replica is a bare majority of one membership.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Partners {
    pub membership_index: u64,
    pub nodes: BTreeSet<NodeId>,
}

impl Partners {
    /// Given that these are the partners of `owner`, returns those of `partner` in the same majority, if that is part of it.
    pub fn translate_for(&self, owner: NodeId, partner: NodeId) -> Option<Self> {
        let mut nodes = self.nodes.clone();
        nodes.insert(owner);
        nodes.remove(&partner).then_some(Self { nodes, ..*self })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restriction {
    pub partners: Partners,
    /// Whether the replica has asked its partners to drop their registrations.
    pub is_releasing: bool,
}

/// What a partner stores about a restricted voter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    /// The holder's, so they include the voter.
    pub partners: Partners,
    /// Whether all of `partners` were restricted at one time, and none has been released since.
    pub is_joint: bool,
}

/// Repeated until the restriction ends, because a partner forgets its registrations when it has to be verified.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestrictionRequest {
    pub sequence: u64,
    /// `None` asks for a release.
    pub requirement: Option<Requirement>,
}

/// What covers every vote and acknowledgement that the replica gave before its restriction.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Requirement {
    pub partners: Partners,
    pub term: u64,
    pub position: LogPosition,
}

/// A replica's stored part in both roles.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Restrictions {
    own: Option<Restriction>,
    /// Of the restriction that the disk held when the replica became unverified.
    former_partners: Option<Partners>,
    /// Counts the changes of `own`, so that a partner can ignore a delayed request.
    sequence: u64,
    /// Of the last granted request from each voter's current incarnation.
    granted_sequences: BTreeMap<NodeId, u64>,
    registrations: BTreeMap<NodeId, Registration>,
}

impl Restrictions {
    pub fn get_own(&self) -> Option<&Restriction> {
        self.own.as_ref()
    }

    /// Those that may hold a registration of this replica.
    pub fn get_reported_partners(&self) -> Option<&Partners> {
        self.own.as_ref().map(|own| &own.partners).or(self.former_partners.as_ref())
    }

    pub fn get_sequence(&self) -> u64 {
        self.sequence
    }

    pub fn set_own(&mut self, restriction: Option<Restriction>) {
        (self.own, self.former_partners, self.sequence) = (restriction, None, self.sequence + 1);
    }

    /// For a replica that has to be verified: its disk may be old, so nothing on it is in force.
    pub fn invalidate(&mut self) {
        *self = Self { former_partners: self.get_reported_partners().cloned(), ..Self::default() };
    }

    pub fn get_granted_sequence(&self, voter: NodeId) -> u64 {
        self.granted_sequences.get(&voter).copied().unwrap_or(0)
    }

    /// `node` is this replica's.
    pub fn grant_request(&mut self, node: NodeId, voter: NodeId, request: RestrictionRequest) {
        self.granted_sequences.insert(voter, request.sequence);
        let partners = request.requirement.and_then(|requirement| requirement.partners.translate_for(voter, node));
        let Some(partners) = partners else { return self.drop_registration(voter) };
        if self.registrations.get(&voter).is_none_or(|known| known.partners != partners) {
            self.drop_registration(voter);
            self.registrations.insert(voter, Registration { partners: partners.clone(), is_joint: false });
        }
        if partners.nodes.iter().all(|&partner| self.is_registered_by_current_incarnation(partner, &partners)) {
            self.set_joint(&partners, true);
        }
    }

    /// Returns whether there was a registration of an earlier incarnation of `voter`, whose current one has not asked for any.
    pub fn drop_stale_registration(&mut self, voter: NodeId) -> bool {
        let is_stale = self.registrations.contains_key(&voter) && self.get_granted_sequence(voter) == 0;
        if is_stale {
            self.drop_registration(voter);
        }
        is_stale
    }

    fn drop_registration(&mut self, voter: NodeId) {
        if let Some(registration) = self.registrations.remove(&voter) {
            self.set_joint(&registration.partners, false);
        }
    }

    fn set_joint(&mut self, partners: &Partners, is_joint: bool) {
        let registrations = self.registrations.values_mut().filter(|registration| registration.partners == *partners);
        registrations.for_each(|registration| registration.is_joint = is_joint);
    }

    fn is_registered_by_current_incarnation(&self, voter: NodeId, partners: &Partners) -> bool {
        self.get_granted_sequence(voter) > 0
            && self.registrations.get(&voter).is_some_and(|registration| registration.partners == *partners)
    }

    /// Whether `voter` is known to be unverified, or restricted to the majority that this replica forms with `partners`.
    pub fn is_restricted_to(&self, voter: NodeId, partners: &Partners) -> bool {
        self.is_registered_by_current_incarnation(voter, partners)
            || self.registrations.get(&voter).is_some_and(|known| known.is_joint && known.partners == *partners)
    }

    /// A new incarnation of `voter` counts from 0 again. Its registration stays.
    pub fn reset_sequence(&mut self, voter: NodeId) {
        self.granted_sequences.remove(&voter);
    }

    /// Those for the membership at `membership_index`.
    pub fn list_registrations(&self, membership_index: u64) -> impl Iterator<Item = (NodeId, &Registration)> {
        let registrations = self.registrations.iter().map(|(&voter, registration)| (voter, registration));
        registrations.filter(move |(_, registration)| registration.partners.membership_index == membership_index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOLDER: NodeId = NodeId(1);

    fn register_voter(restrictions: &mut Restrictions, voter: u64, other_partner: u64) {
        let partners = Partners { membership_index: 1, nodes: [HOLDER, NodeId(other_partner)].into() };
        let requirement = Some(Requirement { partners, term: 1, position: LogPosition::default() });
        restrictions.grant_request(HOLDER, NodeId(voter), RestrictionRequest { sequence: 1, requirement });
    }

    fn count_joint_registrations(restrictions: &Restrictions) -> usize {
        restrictions.list_registrations(1).filter(|(_, registration)| registration.is_joint).count()
    }

    #[test]
    fn registration_is_joint_only_for_current_incarnations_and_until_one_release() {
        let mut restrictions = Restrictions::default();
        register_voter(&mut restrictions, 2, 3);
        restrictions.reset_sequence(NodeId(2));
        register_voter(&mut restrictions, 3, 2);
        assert_eq!(count_joint_registrations(&restrictions), 0);
        register_voter(&mut restrictions, 2, 3);
        restrictions.reset_sequence(NodeId(2));
        assert_eq!(count_joint_registrations(&restrictions), 2);
        restrictions.grant_request(HOLDER, NodeId(3), RestrictionRequest { sequence: 2, requirement: None });
        assert_eq!(count_joint_registrations(&restrictions), 0);
    }
}

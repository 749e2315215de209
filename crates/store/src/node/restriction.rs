//! Lets a replica be verified by one other voter while the third is down.
//!
//! A replica normally needs the reports of all voters, because it may have formed a quorum with any of them. So once one
//! voter is silent, it stores a [`Restriction`]: it ignores that voter, and every quorum that it joins includes the
//! other, its *partner*. The partner stores a [`Registration`] once its own log covers the replica's. From then on the
//! partner's report alone covers whatever the replica may forget, whichever disk the replica restarts on.
//!
//! The invariant: while a registration is in force, the replica keeps the restriction. It stores the restriction before
//! it asks for the registration, drops it only after the partner has dropped that, and takes it from the partner's report
//! when it is verified. A committed change of the membership ends both. `journal/old-disks.md` has the full argument.

use std::collections::BTreeMap;

use quirelog_protocol::control::NodeId;
use serde::{Deserialize, Serialize};

use super::record::LogPosition;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restriction {
    pub partner: NodeId,
    pub membership_index: u64,
    /// Whether the replica has asked the partner to drop the registration.
    pub is_releasing: bool,
}

/// What a partner stores about another voter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Registration {
    /// Of the last granted request from the voter's current incarnation.
    sequence: u64,
    /// The membership in which the voter is restricted. `None` after a release.
    membership_index: Option<u64>,
}

/// Repeated until the restriction ends, because a partner forgets its registrations when it has to be verified.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RestrictionRequest {
    pub sequence: u64,
    /// `None` asks for a release.
    pub requirement: Option<Requirement>,
}

/// What covers every vote and acknowledgement that the replica gave before its restriction.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Requirement {
    pub membership_index: u64,
    pub term: u64,
    pub position: LogPosition,
}

/// A replica's stored part in both roles. It is valid only while the replica stays verified.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Restrictions {
    own: Option<Restriction>,
    /// Counts the changes of `own`, so that a partner can ignore a delayed request.
    sequence: u64,
    registrations: BTreeMap<NodeId, Registration>,
}

impl Restrictions {
    pub fn get_own(&self) -> Option<Restriction> {
        self.own
    }

    pub fn get_sequence(&self) -> u64 {
        self.sequence
    }

    pub fn set_own(&mut self, restriction: Option<Restriction>) {
        (self.own, self.sequence) = (restriction, self.sequence + 1);
    }

    pub fn get_granted_sequence(&self, voter: NodeId) -> u64 {
        self.registrations.get(&voter).map_or(0, |registration| registration.sequence)
    }

    pub fn grant_request(&mut self, voter: NodeId, request: RestrictionRequest) {
        let membership_index = request.requirement.map(|requirement| requirement.membership_index);
        self.registrations.insert(voter, Registration { sequence: request.sequence, membership_index });
    }

    /// A new incarnation of `voter` counts from 0 again. Its registration stays.
    pub fn reset_sequence(&mut self, voter: NodeId) {
        self.registrations.entry(voter).and_modify(|registration| registration.sequence = 0);
    }

    /// The voters that are restricted to this replica in the membership at `membership_index`.
    pub fn list_restricted_voters(&self, membership_index: u64) -> impl Iterator<Item = NodeId> + '_ {
        let registrations = self.registrations.iter();
        registrations
            .filter(move |(_, entry)| entry.membership_index == Some(membership_index))
            .map(|(&voter, _)| voter)
    }
}

//! How a replica whose disk may be old or empty regains the right to acknowledge and vote.
//!
//! Such a replica may have forgotten a vote or an acknowledged entry, but another voter still holds each: a candidate
//! stores its term before it asks for votes, and a committed entry is on a majority. So the replica asks all other
//! voters for their status, and takes no part in Raft until the answers cover every majority; see `census`. It then adopts the
//! highest term, with its vote spent, and treats the voters' most advanced log as a *vote floor*: it votes only for logs that
//! reach the floor, and campaigns only when its own does. That argument needs one surviving copy, so while most voters
//! have evidence of a [`Loss`] nobody is verified, and the group waits for a current disk or a forced recovery.
//!
//! A leader or a candidate that has not answered may still count what the replica has forgotten. It needs a voter that has
//! answered too, whose message names the replica's new `incarnation`, and that voids the old acknowledgement.
//!
//! Fewer reports are enough if they show a `restriction`.

use std::collections::{BTreeMap, BTreeSet};

use quirelog_faults::{Defect, has_defect};
use quirelog_protocol::control::NodeId;
use serde::{Deserialize, Serialize};

use super::census::{MemberStatus, covers_each_majority};
use super::incarnation::Incarnations;
use super::record::{LogPosition, Loss, Membership};
use super::restriction::{Partners, Registration};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaReport {
    pub term: u64,
    pub last_position: LogPosition,
    pub membership: Membership,
    /// Whether the log holds a membership change that `membership` does not reflect.
    pub has_unapplied_change: bool,
    /// Whether the replica knows such a change to be committed.
    pub has_committed_change: bool,
    /// Whether the replica is verified and its log reaches its vote floor.
    pub is_caught_up: bool,
    pub has_state: bool,
    /// The end of the log of a replica that cannot be loaded. Its `last_position` covers only committed entries.
    pub retained_position: Option<LogPosition>,
    pub loss: Option<Loss>,
    pub incarnations: Incarnations,
    /// Those for `membership`; see `restriction`.
    pub registrations: BTreeMap<NodeId, Registration>,
    /// Present if the replica is restricted, or was when it became unverified.
    pub partners: Option<Partners>,
}

pub type Reports = BTreeMap<NodeId, ReplicaReport>;

#[derive(Clone, Debug)]
pub struct Verification {
    pub term: u64,
    pub vote_floor: LogPosition,
    /// Whether the newest reported membership has no other voter, so that no other report was required.
    pub is_sole_voter: bool,
    /// The voters that may hold registrations of the node, which must therefore restrict itself to them.
    pub partners: Option<Partners>,
}

pub fn find_newest_membership(reports: &Reports) -> Option<&Membership> {
    reports.values().map(|report| &report.membership).max_by_key(|membership| membership.index)
}

/// The evidence that `node` itself has reported, or that another report holds before `node` has learned of it.
pub fn find_loss(node: NodeId, reports: &Reports) -> Option<Loss> {
    let report = reports.get(&node)?;
    let empty_loss = (!report.has_state && report.retained_position.is_none()).then_some(Loss::Empty);
    if has_defect(Defect::IgnoreEvidenceOfLoss) {
        return empty_loss;
    }
    let stored = report.incarnations.get(node);
    let is_superseded = reports.values().any(|other| other.incarnations.get(node).is_verified_after(stored));
    empty_loss.or(report.loss).or(is_superseded.then_some(Loss::Superseded))
}

/// Whether a whole quorum has lost data. The remaining voter may then lack acknowledged entries, and would allocate
/// their epochs and pack ids again.
pub fn has_lost_majority(reports: &Reports) -> bool {
    find_newest_membership(reports).is_some_and(|Membership { voters, .. }| {
        voters.iter().filter_map(|&voter| find_loss(voter, reports)).count() > voters.len() / 2
    })
}

/// Whether no reporter has run before, so that no disk can be the backup of one that acknowledged anything.
pub fn is_first_start(reports: &Reports) -> bool {
    reports.iter().all(|(&node, report)| report.term <= 1 && report.incarnations.get(node).is_first())
}

/// The report of a fenced process lacks what its successor has acknowledged.
fn has_current_report(node: NodeId, reports: &Reports) -> bool {
    reports.get(&node).is_some_and(|report| {
        let reporter = report.incarnations.get(node);
        !reports.values().any(|other| other.incarnations.get(node).is_after(reporter))
    })
}

fn get_member_status(node: NodeId, reports: &Reports, absent_nodes: &BTreeSet<NodeId>) -> MemberStatus {
    match reports.get(&node).filter(|_| has_current_report(node, reports)) {
        None if absent_nodes.contains(&node) => MemberStatus::Absent,
        None => MemberStatus::Pending,
        Some(report) if !report.has_state || find_loss(node, reports).is_some() => MemberStatus::Lost,
        Some(report) if report.is_caught_up => MemberStatus::Intact,
        Some(_) => MemberStatus::Unproven,
    }
}

/// What the reports show of one restriction that `node` may be under.
struct RestrictionEvidence<'a> {
    node: NodeId,
    partners: Partners,
    reports: &'a Reports,
}

impl RestrictionEvidence<'_> {
    fn find_registration(&self, partner: NodeId) -> Option<&Registration> {
        let registration = self.reports.get(&partner)?.registrations.get(&self.node)?;
        (registration.partners.translate_for(partner, self.node).as_ref() == Some(&self.partners))
            .then_some(registration)
    }

    /// Whether the registrations of the partners that pass `is_accepted` cover the node.
    fn is_registered(&self, is_accepted: impl Fn(NodeId) -> bool) -> bool {
        let mut registrations =
            self.partners.nodes.iter().map(|&partner| self.find_registration(partner).filter(|_| is_accepted(partner)));
        registrations.clone().all(|registration| registration.is_some())
            || registrations.any(|registration| registration.is_some_and(|registration| registration.is_joint))
    }

    /// Whether a partner that has not answered may hold a registration that is joint, or that completes those of the others.
    fn may_be_registered(&self) -> bool {
        let (reporters, silent_partners): (Vec<NodeId>, Vec<_>) =
            self.partners.nodes.iter().partition(|&&partner| has_current_report(partner, self.reports));
        let is_restricted = |member: NodeId| {
            let partners = self.reports[&member].partners.as_ref();
            partners.and_then(|partners| partners.translate_for(member, self.node)).as_ref() == Some(&self.partners)
        };
        let may_be_joint = reporters.iter().chain([&self.node]).any(|&member| is_restricted(member))
            && reporters.iter().all(|&partner| is_restricted(partner) || !self.reports[&partner].is_caught_up);
        let may_be_at_all_partners = reporters.iter().all(|&partner| self.find_registration(partner).is_some());
        !silent_partners.is_empty() && (may_be_joint || may_be_at_all_partners)
    }
}

fn list_restriction_evidence(node: NodeId, membership_index: u64, reports: &Reports) -> Vec<RestrictionEvidence<'_>> {
    let candidates = reports.iter().flat_map(|(&reporter, report)| {
        let registered_partners = report.registrations.get(&node).map(|registration| &registration.partners);
        let named_partners = registered_partners.into_iter().chain(&report.partners);
        named_partners.filter_map(move |partners| partners.translate_for(reporter, node))
    });
    let candidates: BTreeSet<_> = candidates.filter(|partners| partners.membership_index == membership_index).collect();
    candidates.into_iter().map(|partners| RestrictionEvidence { node, partners, reports }).collect()
}

/// Returns `None` until enough replicas have answered. `reports` holds the report of `node` itself, and answers to
/// requests that it sent after it last lost its memory or its data.
pub fn verify_replica(node: NodeId, reports: &Reports, absent_nodes: &BTreeSet<NodeId>) -> Option<Verification> {
    let membership = find_newest_membership(reports)?;
    if has_lost_majority(reports) {
        return None;
    }
    let is_changing =
        reports.values().any(|report| report.has_unapplied_change && report.membership.index == membership.index);
    // A learner may already have been promoted by a change that these replicas have yet to apply.
    let possible_voters: Vec<_> =
        if is_changing { membership.list_nodes().collect() } else { membership.voters.clone() };
    let have_all_answered = possible_voters.iter().all(|&voter| has_current_report(voter, reports));
    let statuses =
        Vec::from_iter(membership.voters.iter().map(|&voter| get_member_status(voter, reports, absent_nodes)));
    let has_enough_answers = have_all_answered || (!is_changing && covers_each_majority(&statuses));
    let restrictions = list_restriction_evidence(node, membership.index, reports);
    let registered_restriction = restrictions.iter().find(|evidence| evidence.is_registered(|_| true));
    // Every quorum includes a partner, so their logs hold any change of the membership that may have been committed.
    let is_covered_by_partners = registered_restriction.is_some_and(|evidence| {
        evidence
            .is_registered(|partner| !reports[&partner].has_unapplied_change && has_current_report(partner, reports))
    });
    let mut possible_restrictions = restrictions.iter().filter(|evidence| evidence.may_be_registered());
    let restriction = registered_restriction.or_else(|| possible_restrictions.next());
    // Only the partner that has not answered knows which of two it has registered.
    if registered_restriction.is_none() && possible_restrictions.next().is_some() {
        return None;
    }
    // No quorum depends on a node that is not a voter, so a majority suffices, and a dead voter can be replaced.
    let intact_count =
        membership.voters.iter().filter(|voter| reports.get(voter).is_some_and(|report| report.is_caught_up)).count();
    let has_majority_without_node = !possible_voters.contains(&node) && intact_count > membership.voters.len() / 2;
    // A node that cannot campaign must not set a floor that no voter reaches. With three voters, a quorum has two of
    // them even after one promotion. A node that took part in a later change, or in a quorum with one of two voters,
    // knows that the promotion is committed. A sole voter sends a learner only durable entries.
    let voter_reports = reports.iter().filter(|(reporter, report)| {
        **reporter == node
            || membership.voters.contains(reporter)
            || membership.voters.len() == 1
            || report.has_committed_change
    });
    // A replica that cannot be loaded cannot campaign either, so its last entries count only if it may have committed
    // them with other voters that cannot be loaded or are lost.
    let impaired_reports = (membership.voters.iter()).filter_map(|&voter| {
        reports.get(&voter).filter(|report| !report.has_state || find_loss(voter, reports).is_some())
    });
    let has_impaired_majority = impaired_reports.clone().count() > membership.voters.len() / 2;
    let retained_positions =
        impaired_reports.filter_map(|report| report.retained_position).filter(|_| has_impaired_majority);
    (membership.index > 0 && (has_enough_answers || is_covered_by_partners || has_majority_without_node)).then(|| {
        Verification {
            term: reports.values().map(|report| report.term).max().unwrap_or_default(),
            vote_floor: voter_reports
                .map(|(_, report)| report.last_position)
                .chain(retained_positions)
                .max()
                .unwrap_or_default(),
            is_sole_voter: membership.voters == [node],
            partners: restriction.map(|evidence| evidence.partners.clone()),
        }
    })
}

//! Raft's elections and commits on up to six nodes whose disks can go back, with the rules that let such a node vote again.
//!
//! A leader appends one entry, and replicates its whole log at once. A request and its answer are one step, but the reports that
//! verify a replica come from different instants. One replica collects reports at a time. A disk that goes back returns to
//! its initial state, which loses the most. Each node has one process.

use std::ops::Range;

use quirelog_store::node::census::{Census, MemberStatus, compute_majority, covers_each_majority};
use stateright::{Model, Property};

const MAX_NODE_COUNT: usize = 6;
const MAX_TERM: usize = 2;
/// A bit for each node.
pub type NodeSet = u8;
/// A bit for each entry: bit T for the entry of term T, and `CHANGE_ENTRY` before that of term 1.
type Log = u8;
const CHANGE_ENTRY: Log = 1;

/// One rule that is switched off.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    /// One disk without a witness stands for a quorum whose other members are absent.
    TrustRebootedDisk,
    /// Two disks without witnesses verify each other while the third of three is absent.
    TrustTwoOfThree,
    /// A vote or an acknowledgement does not tell its recipient of the other voters' incarnations.
    CountEarlierIncarnation,
    /// A restricted replica joins the returned voters although its partner still holds the registration.
    ReleaseWithoutPartner,
    /// One of two partners verifies a replica although the other partner is not restricted.
    VerifyByOnePartner,
    /// A replica that is verified without one of its partners takes no restriction from the other reports.
    ForgetRestriction,
    /// The grant of a release does not tell the replica of the other partner's incarnation.
    ReleaseWithoutIncarnations,
    /// A replica is verified without one of four voters.
    IgnorePreviousVoters,
}

/// How often each fault may happen in one behaviour.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct FaultCounts {
    /// Of one machine, on its current disk.
    pub reboots: u8,
    /// Of all machines at once.
    pub power_losses: u8,
    /// A start on an old disk, without evidence of that.
    pub old_disks: u8,
    pub empty_disks: u8,
}

#[derive(Clone, Debug)]
pub struct Voters {
    /// Nodes `0..voter_count` are the voters at the start.
    pub voter_count: usize,
    /// The count that the first leader's first entry sets. It may differ from `voter_count` by one.
    pub next_voter_count: usize,
    pub faults: FaultCounts,
    /// How often a replica of the first majority may restrict its quorums to that majority. At 0, none is released either.
    pub restriction_count: u8,
    /// Whether all of that majority are restricted and registered at the start.
    pub is_restricted_at_start: bool,
    pub defect: Option<Defect>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Role {
    #[default]
    Follower,
    Candidate,
    Leader,
}

/// The term and the position that cover what a replica has promised.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Progress {
    term: u8,
    position: u8,
}

impl Progress {
    fn merge(self, other: Self) -> Self {
        Self { term: self.term.max(other.term), position: self.position.max(other.position) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    role: Role,
    term: u8,
    log: Log,
    has_applied_change: bool,
    /// `None` until the replica is verified, and 0 once its log reaches it.
    vote_floor: Option<u8>,
    has_evidence_of_loss: bool,
    /// No rule reads this. It only bounds the faults.
    is_rolled_back: bool,
    /// Present while the replica is restricted. An unverified replica only reports that.
    requirement: Option<Progress>,
    /// The replicas whose restrictions this one has registered, and those of them whose incarnation it still knows as current.
    registrations: NodeSet,
    current_registrations: NodeSet,
    has_joint_registration: bool,
    /// As the node appears in the running verification.
    reported_status: MemberStatus,
    was_rolled_back_at_report: bool,
    is_being_verified: bool,
    /// The votes for a candidate, or the acknowledgements of a leader's last entry.
    supporters: NodeSet,
    incarnations: [u8; MAX_NODE_COUNT],
}

const INITIAL_NODE: Node = Node {
    role: Role::Follower,
    term: 0,
    log: 0,
    has_applied_change: false,
    vote_floor: Some(0),
    has_evidence_of_loss: false,
    is_rolled_back: false,
    requirement: None,
    registrations: 0,
    current_registrations: 0,
    has_joint_registration: false,
    reported_status: MemberStatus::Absent,
    was_rolled_back_at_report: false,
    is_being_verified: false,
    supporters: 0,
    incarnations: [0; MAX_NODE_COUNT],
};

impl Node {
    fn get_position(&self) -> u8 {
        (Log::BITS - self.log.leading_zeros()) as u8
    }

    fn is_caught_up(&self) -> bool {
        self.vote_floor == Some(0)
    }

    fn get_status(&self) -> MemberStatus {
        match self {
            Self { has_evidence_of_loss: true, .. } => MemberStatus::Lost,
            _ if self.is_caught_up() => MemberStatus::Intact,
            _ => MemberStatus::Unproven,
        }
    }

    fn follow(&mut self, term: u8) {
        (self.role, self.term, self.supporters) = (Role::Follower, term, 0);
    }

    fn clear_floor_if_reached(&mut self) {
        if self.vote_floor.is_some_and(|floor| self.get_position() >= floor) {
            (self.vote_floor, self.has_evidence_of_loss, self.is_rolled_back) = (Some(0), false, false);
        }
    }
}

/// What the reports of the running verification show, apart from each reporter's status.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Reports {
    progress: Progress,
    has_applied_change: bool,
    has_unapplied_change: bool,
    has_joint_registration: bool,
    has_registration: bool,
    has_partner_without_registration: bool,
    has_restriction: bool,
    has_unrestricted_intact_member: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    nodes: [Node; MAX_NODE_COUNT],
    reports: Reports,
    /// By term: the leader's log at its election, and the log that it has committed.
    elected_logs: [Option<Log>; MAX_TERM + 1],
    committed_logs: [Log; MAX_TERM + 1],
    has_two_leaders: bool,
    remaining_campaigns: u8,
    remaining_restrictions: u8,
    remaining_faults: FaultCounts,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Campaign(usize),
    Vote { candidate: usize, voter: usize },
    Append { leader: usize, follower: usize },
    Reboot(usize),
    LosePower,
    LoseDisk { node: usize, is_empty: bool },
    StartVerification(usize),
    Report(usize),
    FinishVerification,
    Restrict(usize),
    Register { node: usize, partner: usize },
    Release(usize),
}

impl State {
    fn find_node_in_verification(&self) -> Option<usize> {
        self.nodes.iter().position(|node| node.is_being_verified)
    }

    fn end_verification(&mut self) {
        self.reports = Reports::default();
        for node in &mut self.nodes {
            (node.is_being_verified, node.was_rolled_back_at_report) = (false, false);
            node.reported_status = MemberStatus::Absent;
        }
    }

    /// `recipient` no longer counts what an earlier incarnation of `node` has told it.
    fn learn_incarnation(&mut self, recipient: usize, node: usize, incarnation: u8) {
        if incarnation > self.nodes[recipient].incarnations[node] {
            self.nodes[recipient].incarnations[node] = incarnation;
            self.nodes[recipient].supporters &= !(1 << node);
            self.nodes[recipient].current_registrations &= !(1 << node);
            if self.nodes[recipient].is_being_verified {
                self.nodes[node].reported_status = MemberStatus::Absent;
            }
        }
    }

    fn receive_message(&mut self, recipient: usize, sender: usize, has_all_incarnations: bool) {
        for (node, incarnation) in self.nodes[sender].incarnations.into_iter().enumerate() {
            if has_all_incarnations || node == sender {
                self.learn_incarnation(recipient, node, incarnation);
            }
        }
    }

    fn reboot_node(&mut self, node: usize) {
        if self.nodes[node].is_being_verified {
            self.end_verification();
        }
        let replica = &mut self.nodes[node];
        replica.follow(replica.term);
        replica.vote_floor = None;
        replica.requirement = replica.requirement.map(|_| Progress::default());
        (replica.registrations, replica.current_registrations, replica.has_joint_registration) = (0, 0, false);
        replica.incarnations[node] += 1;
    }

    /// Sorts the nodes of `range`, which the rules do not tell apart, so that most symmetric states become equal.
    fn sort_nodes(&mut self, range: Range<usize>) {
        let mut order: [usize; MAX_NODE_COUNT] = std::array::from_fn(|node| node);
        order[range].sort_by_key(|&index| {
            let node = self.nodes[index];
            let supported_terms = self.nodes.iter().filter(|other| other.supporters & 1 << index != 0);
            let known_count: u8 = self.nodes.iter().map(|other| other.incarnations[index]).sum();
            (
                Node {
                    supporters: 0,
                    registrations: 0,
                    current_registrations: 0,
                    incarnations: [0; MAX_NODE_COUNT],
                    ..node
                },
                node.registrations.count_ones(),
                self.nodes.iter().filter(|other| other.registrations & 1 << index != 0).count(),
                supported_terms.map(|other| other.term).sum::<u8>(),
                known_count,
                node.incarnations.iter().sum::<u8>(),
            )
        });
        self.nodes = order.map(|index| {
            let node = self.nodes[index];
            let permute = |nodes: NodeSet| (0..).zip(order).map(|(bit, old_bit)| (nodes >> old_bit & 1) << bit).sum();
            Node {
                supporters: permute(node.supporters),
                registrations: permute(node.registrations),
                current_registrations: permute(node.current_registrations),
                incarnations: order.map(|index| node.incarnations[index]),
                ..node
            }
        });
    }
}

impl Voters {
    fn has_defect(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    fn count_nodes(&self) -> usize {
        self.voter_count.max(self.next_voter_count)
    }

    fn count_voters(&self, has_applied_change: bool) -> usize {
        if has_applied_change { self.next_voter_count } else { self.voter_count }
    }

    fn list_restrictable_nodes(&self) -> Range<usize> {
        0..if self.restriction_count > 0 || self.is_restricted_at_start {
            compute_majority(self.voter_count)
        } else {
            0
        }
    }

    fn can_exchange(&self, state: &State, first: usize, second: usize) -> bool {
        let accepts = |node: usize, sender: usize| {
            let replica = &state.nodes[node];
            replica.vote_floor.is_some()
                && (replica.requirement.is_none() || sender < self.list_restrictable_nodes().end)
        };
        first != second && accepts(first, second) && accepts(second, first)
    }

    fn add_supporter(&self, state: &mut State, node: usize, supporter: usize) {
        state.receive_message(node, supporter, !self.has_defect(Defect::CountEarlierIncarnation));
        let replica = &mut state.nodes[node];
        replica.supporters |= 1 << supporter;
        let voter_count = self.count_voters(replica.has_applied_change);
        if ((replica.supporters & ((1 << voter_count) - 1)).count_ones() as usize) < compute_majority(voter_count) {
            return;
        }
        let term = usize::from(replica.term);
        let has_change = self.next_voter_count != self.voter_count;
        if replica.role == Role::Candidate {
            state.has_two_leaders |= state.elected_logs[term].replace(replica.log).is_some();
            replica.log |= if has_change && term == 1 { CHANGE_ENTRY } else { 1 << term };
            (replica.role, replica.supporters) = (Role::Leader, 1 << node);
            return;
        }
        state.committed_logs[term] = replica.log;
        replica.has_applied_change = replica.log & CHANGE_ENTRY != 0;
        if replica.log == CHANGE_ENTRY {
            (replica.log, replica.supporters) = (CHANGE_ENTRY | 1 << term, 1 << node);
        }
        if node >= self.count_voters(replica.has_applied_change) {
            replica.follow(replica.term);
        }
    }

    fn add_report(&self, state: &mut State, reporter: usize) {
        let node = state.find_node_in_verification().expect("a report is offered only during a verification");
        state.receive_message(reporter, node, false);
        state.receive_message(node, reporter, true);
        let (replica, reports) = (&mut state.nodes[reporter], &mut state.reports);
        (replica.reported_status, replica.was_rolled_back_at_report) = (replica.get_status(), replica.is_rolled_back);
        let sets_floor = reporter == node || reporter < self.count_voters(replica.has_applied_change);
        let position = if sets_floor { replica.get_position() } else { 0 };
        reports.progress = reports.progress.merge(Progress { term: replica.term, position });
        reports.has_applied_change |= replica.has_applied_change;
        reports.has_unapplied_change |= replica.log & CHANGE_ENTRY != 0 && !replica.has_applied_change;
        if [node, reporter].iter().all(|member| self.list_restrictable_nodes().contains(member)) {
            let has_registration = replica.registrations & 1 << node != 0;
            reports.has_joint_registration |= replica.has_joint_registration;
            reports.has_registration |= has_registration;
            reports.has_partner_without_registration |= reporter != node && !has_registration;
            reports.has_restriction |= replica.requirement.is_some();
            reports.has_unrestricted_intact_member |= replica.is_caught_up() && replica.requirement.is_none();
        }
    }

    /// Returns `None` if the reports do not suffice, or if more voters have failed than the guarantees allow.
    fn finish_verification(&self, state: &mut State) -> Option<()> {
        let (node, reports) = (state.find_node_in_verification()?, state.reports);
        let voters = &state.nodes[..self.count_voters(reports.has_applied_change)];
        let is_absent = |node: &Node| node.reported_status == MemberStatus::Absent;
        let quorum_size = compute_majority(voters.len());
        let statuses = Vec::from_iter(voters.iter().map(|voter| voter.reported_status));
        let census = Census::new(quorum_size, statuses.iter().copied());
        let answer_count = voters.iter().filter(|voter| !is_absent(voter)).count();
        let rolled_back_count = voters.iter().filter(|voter| voter.was_rolled_back_at_report).count();
        let is_changing = reports.has_unapplied_change && !reports.has_applied_change;
        let is_within_tolerance = voters.len() - answer_count + rolled_back_count < quorum_size;
        let has_no_lost_voter = voters.iter().all(|voter| voter.reported_status != MemberStatus::Lost);
        let is_covered = match self.defect {
            Some(Defect::TrustRebootedDisk) => answer_count >= quorum_size && has_no_lost_voter,
            Some(Defect::TrustTwoOfThree) => {
                voters.iter().filter(|voter| voter.reported_status == MemberStatus::Unproven).count() >= 2
            }
            _ if is_changing && state.nodes[..self.count_nodes()].iter().any(is_absent) => false,
            Some(Defect::IgnorePreviousVoters) => census.has_intact_member_in_each_quorum(),
            // A single loss is safe whatever else fails.
            _ => {
                covers_each_majority(&statuses)
                    && (census.has_intact_member_in_each_quorum() || is_within_tolerance || rolled_back_count <= 1)
            }
        };
        let has_absent_partner = state.nodes[self.list_restrictable_nodes()].iter().any(is_absent);
        let may_be_at_all_partners = reports.has_registration && !reports.has_partner_without_registration;
        let is_registered = reports.has_joint_registration
            || (may_be_at_all_partners && (!has_absent_partner || self.has_defect(Defect::VerifyByOnePartner)));
        if !is_covered && !is_registered {
            return None;
        }
        let may_be_joint = reports.has_restriction && !reports.has_unrestricted_intact_member;
        let may_be_registered = has_absent_partner
            && (may_be_at_all_partners || may_be_joint)
            && !self.has_defect(Defect::ForgetRestriction);
        let replica = &mut state.nodes[node];
        (replica.term, replica.vote_floor) = (reports.progress.term, Some(reports.progress.position));
        replica.requirement = (is_registered || may_be_registered).then_some(reports.progress);
        replica.clear_floor_if_reached();
        state.end_verification();
        Some(())
    }

    fn register_restriction(&self, state: &mut State, node: usize, partner: usize) -> Option<()> {
        state.receive_message(partner, node, true);
        let (requirement, replica) = (state.nodes[node].requirement?, &mut state.nodes[partner]);
        let progress = Progress { term: replica.term, position: replica.get_position() };
        (replica.is_caught_up() && progress.merge(requirement) == progress).then(|| {
            replica.registrations |= 1 << node;
            replica.current_registrations |= 1 << node;
            replica.has_joint_registration |=
                replica.current_registrations.count_ones() as usize + 1 == self.list_restrictable_nodes().len();
        })
    }

    fn release_restriction(&self, state: &mut State, node: usize) -> Option<()> {
        state.nodes[node].requirement = None;
        if self.has_defect(Defect::ReleaseWithoutPartner) {
            return Some(());
        }
        for partner in self.list_restrictable_nodes().filter(|&partner| partner != node) {
            state.receive_message(partner, node, true);
            if !self.has_defect(Defect::ReleaseWithoutIncarnations) {
                state.receive_message(node, partner, true);
            }
            let replica = &mut state.nodes[partner];
            replica.vote_floor?;
            replica.registrations &= !(1 << node);
            replica.current_registrations &= !(1 << node);
            replica.has_joint_registration = false;
        }
        Some(())
    }
}

impl Model for Voters {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut nodes = [INITIAL_NODE; MAX_NODE_COUNT];
        for node in self.list_restrictable_nodes().filter(|_| self.is_restricted_at_start) {
            let partners = ((1 << self.list_restrictable_nodes().end) - 1) & !(1 << node);
            nodes[node] = Node {
                requirement: Some(Progress::default()),
                registrations: partners,
                current_registrations: partners,
                has_joint_registration: true,
                ..INITIAL_NODE
            };
        }
        vec![State {
            nodes,
            reports: Reports::default(),
            elected_logs: Default::default(),
            committed_logs: Default::default(),
            has_two_leaders: false,
            remaining_campaigns: MAX_TERM as u8,
            remaining_restrictions: self.restriction_count,
            remaining_faults: self.faults,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let (faults, is_verifying) = (state.remaining_faults, state.find_node_in_verification().is_some());
        let mut offer = |is_enabled: bool, action| actions.extend(is_enabled.then_some(action));
        let nodes = || state.nodes.iter().enumerate().take(self.count_nodes());
        for (node, replica) in nodes() {
            let is_voter = node < self.count_voters(replica.has_applied_change);
            offer(state.remaining_campaigns > 0 && is_voter && replica.is_caught_up(), Action::Campaign(node));
            for (other_node, other) in nodes().filter(|&(other_node, _)| self.can_exchange(state, node, other_node)) {
                let is_complete = replica.get_position() >= other.get_position().max(other.vote_floor.unwrap_or(0));
                offer(
                    replica.role == Role::Candidate && other.term < replica.term && is_complete,
                    Action::Vote { candidate: node, voter: other_node },
                );
                offer(
                    replica.role == Role::Leader && other.term <= replica.term,
                    Action::Append { leader: node, follower: other_node },
                );
            }
            offer(faults.reboots > 0, Action::Reboot(node));
            offer(faults.old_disks > 0, Action::LoseDisk { node, is_empty: false });
            offer(faults.empty_disks > 0, Action::LoseDisk { node, is_empty: true });
            offer(!is_verifying && replica.vote_floor.is_none(), Action::StartVerification(node));
            offer(is_verifying && replica.reported_status == MemberStatus::Absent, Action::Report(node));
            if self.restriction_count > 0
                && self.list_restrictable_nodes().contains(&node)
                && replica.vote_floor.is_some()
            {
                let may_restrict = state.remaining_restrictions > 0 && replica.is_caught_up();
                offer(may_restrict && replica.requirement.is_none(), Action::Restrict(node));
                offer(replica.requirement.is_some(), Action::Release(node));
                for partner in self.list_restrictable_nodes().filter(|&partner| partner != node) {
                    offer(replica.requirement.is_some(), Action::Register { node, partner });
                }
            }
        }
        offer(faults.power_losses > 0, Action::LosePower);
        offer(is_verifying, Action::FinishVerification);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Campaign(node) => {
                state.remaining_campaigns -= 1;
                let replica = &mut state.nodes[node];
                (replica.role, replica.term, replica.supporters) = (Role::Candidate, replica.term + 1, 1 << node);
            }
            Action::Vote { candidate, voter } => {
                let term = state.nodes[candidate].term;
                state.nodes[voter].follow(term);
                state.receive_message(voter, candidate, false);
                self.add_supporter(&mut state, candidate, voter);
            }
            Action::Append { leader, follower } => {
                let (source, replica) = (state.nodes[leader], &mut state.nodes[follower]);
                replica.follow(source.term);
                replica.log = source.log;
                replica.has_applied_change |= source.has_applied_change;
                replica.clear_floor_if_reached();
                state.receive_message(follower, leader, false);
                self.add_supporter(&mut state, leader, follower);
            }
            Action::Reboot(node) => {
                state.remaining_faults.reboots -= 1;
                state.reboot_node(node);
            }
            Action::LosePower => {
                state.remaining_faults.power_losses -= 1;
                (0..self.count_nodes()).for_each(|node| state.reboot_node(node));
            }
            Action::LoseDisk { node, is_empty } => {
                let faults = &mut state.remaining_faults;
                *(if is_empty { &mut faults.empty_disks } else { &mut faults.old_disks }) -= 1;
                state.reboot_node(node);
                let Node { reported_status, was_rolled_back_at_report, incarnations, .. } = state.nodes[node];
                state.nodes[node] = Node {
                    vote_floor: None,
                    has_evidence_of_loss: is_empty,
                    is_rolled_back: true,
                    reported_status,
                    was_rolled_back_at_report,
                    incarnations: std::array::from_fn(|other| if other == node { incarnations[node] } else { 0 }),
                    ..INITIAL_NODE
                };
            }
            Action::StartVerification(node) => {
                state.nodes[node].is_being_verified = true;
                self.add_report(&mut state, node);
            }
            Action::Report(reporter) => self.add_report(&mut state, reporter),
            Action::FinishVerification => self.finish_verification(&mut state)?,
            Action::Restrict(node) => {
                state.remaining_restrictions -= 1;
                let replica = &mut state.nodes[node];
                replica.requirement = Some(Progress { term: replica.term, position: replica.get_position() });
            }
            Action::Register { node, partner } => self.register_restriction(&mut state, node, partner)?,
            Action::Release(node) => self.release_restriction(&mut state, node)?,
        }
        state.sort_nodes(self.list_restrictable_nodes());
        state.sort_nodes(self.list_restrictable_nodes().end..self.voter_count.min(self.next_voter_count));
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a term has one leader", |_, state: &State| !state.has_two_leaders),
            Property::always("a later leader has every committed entry", |_, state: &State| {
                state.elected_logs[2].is_none_or(|log| state.committed_logs[1] & !log == 0)
            }),
            Property::sometimes("both terms commit through every fault", |_, state: &State| {
                state.committed_logs[1..].iter().all(|log| *log != 0)
                    && state.remaining_faults == FaultCounts::default()
                    && state.nodes.iter().all(|node| node.is_caught_up())
            }),
        ]
    }
}

//! The direct commit protocol for one epoch of one session on three or five replicas.
//!
//! Raft is abstracted to its guarantees: there is one committed log, the leader has applied all of it, each replica
//! has applied a prefix, and a change of leader drops the proposals that are not committed. Any record that the owner
//! has sent can reach any replica at any later time, or never. An acknowledgement counts from the moment that it is
//! sent and for ever, which is the worst case for every property.

use quirelog_store::node::census::{Census, MemberStatus};
use stateright::{Model, Property};

const MAX_NODE_COUNT: usize = 5;
/// A bit for each node, or for each LSN.
type BitSet = u8;

/// One rule of the protocol that is switched off.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    /// A replica reports its records before it has applied the seal.
    ReportBeforeSeal,
    /// A restarted replica acknowledges before it has applied its log again.
    AcknowledgeDuringReplay,
    /// A replica keeps its buffer id although its disk may be old.
    KeepBufferId,
    /// The owner adds up acknowledgements of different ensembles.
    MixEnsembles,
    /// A replica acknowledges a record without holding the one before it.
    AcknowledgeGap,
    /// The leader pins the session without collecting the replicas' records.
    PinWithoutCollection,
    /// A replica confirms an epoch that it knows to be sealed.
    ConfirmSealedEpoch,
    /// The leader opens an ensemble without closing the previous one.
    SkipEnsembleClose,
    /// A quorum is a majority of the ensemble's members, also if two of five replicas are not among them.
    MajorityOfEnsemble,
}

/// How often each fault may happen in one behaviour.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct FaultCounts {
    pub restarts: u8,
    /// A start on an intact disk that the replica cannot prove intact.
    pub reboots: u8,
    /// Of all machines at once.
    pub power_losses: u8,
    /// A start on an old disk, without evidence of that.
    pub old_disks: u8,
    pub empty_disks: u8,
    pub leader_changes: u8,
    pub ensemble_changes: u8,
}

#[derive(Clone, Debug)]
pub struct Protocol {
    /// The number of replicas at the start, and after a change of the ensemble.
    pub replica_counts: [usize; 2],
    /// The replicas that the first ensemble leaves out.
    pub absent_count: usize,
    pub record_count: u8,
    pub faults: FaultCounts,
    /// Whether a query by the owner and a snapshot by another process run beside the commits.
    pub has_readers: bool,
    pub defect: Option<Defect>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Ensemble {
    id: u8,
    /// The buffer id of each member.
    members: [Option<u8>; MAX_NODE_COUNT],
    vote_count: u8,
    /// How many of its members may be absent or rolled back, according to the guarantees.
    tolerance: u8,
}

/// The shard's state after a prefix of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Shard {
    lsn: u8,
    is_sealed: bool,
    has_ended: bool,
    ensemble: Ensemble,
    is_ensemble_closing: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Entry {
    Record(u8),
    EndEpoch,
    OpenEnsemble(Ensemble),
    Pin,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    applied_index: u8,
    /// After a restart, the replica acknowledges nothing until it has applied this index.
    replay_index: u8,
    buffer_id: u8,
    /// The first buffer id after the last loss of which there is evidence.
    lineage_start: u8,
    /// Likewise for any loss. No rule reads it: it only bounds the faults.
    history_start: u8,
    records: BitSet,
}

/// The leader's collection of the replicas' records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Collection {
    start_index: u8,
    includes_pin: bool,
    statuses: [MemberStatus; MAX_NODE_COUNT],
    rolled_back_count: u8,
    records: BitSet,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Pin {
    NotStarted,
    Waiting { acknowledged_lsn: u8 },
    Done,
}

const MAX_ENSEMBLE_COUNT: usize = 3;
const MAX_RECORD_COUNT: usize = 3;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// The shard after each committed entry that changed it.
    log: Vec<Shard>,
    proposals: Vec<Entry>,
    collection: Option<Collection>,
    replicas: [Replica; MAX_NODE_COUNT],
    /// By LSN and ensemble id: the replicas that have acknowledged. Forgotten once the record is acknowledged.
    acknowledgements: [[BitSet; MAX_ENSEMBLE_COUNT]; MAX_RECORD_COUNT + 1],
    acknowledged_lsn: u8,
    /// Of the votes for `acknowledged_lsn`.
    acknowledging_ensemble_id: u8,
    /// By ensemble id: the replicas that have confirmed the epoch for a query that began after the epoch had ended.
    confirmations: [BitSet; MAX_ENSEMBLE_COUNT],
    pin: Pin,
    remaining_faults: FaultCounts,
    has_stale_read: bool,
    has_stale_pin: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    ReceiveRecord {
        node: usize,
        lsn: u8,
    },
    ApplyEntry(usize),
    /// The leader's own proposal of a record, or the owner's fallback to the log.
    CommitRecord,
    Seal,
    CloseEnsemble,
    StartCollection,
    Report(usize),
    /// `members` are those of the next ensemble, if the collection closes one.
    FinishCollection {
        members: BitSet,
    },
    CommitProposal,
    ChangeLeader,
    Restart {
        node: usize,
        applied_index: u8,
    },
    Reboot(usize),
    LosePower,
    LoseDisk {
        node: usize,
        applied_index: u8,
        is_empty: bool,
    },
    ConfirmEpoch(usize),
    StartPin,
}

impl State {
    fn get_shard(&self) -> Shard {
        *self.log.last().expect("the log starts with the initial state")
    }

    fn get_last_index(&self) -> u8 {
        self.log.len() as u8 - 1
    }

    fn append_entry(&mut self, change: impl FnOnce(&mut Shard)) {
        let mut shard = self.get_shard();
        change(&mut shard);
        if shard != self.get_shard() {
            self.log.push(shard);
        }
    }

    /// No rule tells the first `node_count` nodes apart, so this makes most symmetric states equal.
    fn sort_nodes(&mut self, node_count: usize) {
        let mut order: [usize; MAX_NODE_COUNT] = std::array::from_fn(|node| node);
        order[..node_count].sort_by_key(|&node| {
            let votes = self.acknowledgements.iter().flatten().chain(&self.confirmations);
            (
                self.replicas[node],
                self.get_shard().ensemble.members[node],
                self.collection.map(|collection| collection.statuses[node]),
                votes.fold(0u32, |bits, voters| bits << 1 | u32::from(voters >> node & 1)),
            )
        });
        self.replicas = order.map(|node| self.replicas[node]);
        let proposed_ensembles = self.proposals.iter_mut().filter_map(|entry| match entry {
            Entry::OpenEnsemble(ensemble) => Some(ensemble),
            _ => None,
        });
        for ensemble in self.log.iter_mut().map(|shard| &mut shard.ensemble).chain(proposed_ensembles) {
            ensemble.members = order.map(|node| ensemble.members[node]);
        }
        if let Some(collection) = &mut self.collection {
            collection.statuses = order.map(|node| collection.statuses[node]);
        }
        for voters in self.acknowledgements.iter_mut().flatten().chain(&mut self.confirmations) {
            *voters = (0..).zip(order).map(|(bit, node)| (*voters >> node & 1) << bit).sum();
        }
    }

    fn commit_record(&mut self, lsn: u8) {
        self.append_entry(|shard| shard.lsn += u8::from(!shard.has_ended && lsn == shard.lsn + 1));
    }
}

impl Protocol {
    fn has_defect(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    /// The state that `node` has applied, if it is a member of an open ensemble in it.
    fn find_open_ensemble(&self, state: &State, node: usize) -> Option<Shard> {
        let replica = state.replicas[node];
        let shard = state.log[usize::from(replica.applied_index)];
        let has_replayed =
            replica.applied_index >= replica.replay_index || self.has_defect(Defect::AcknowledgeDuringReplay);
        let is_member = shard.ensemble.members[node] == Some(replica.buffer_id);
        (has_replayed && is_member && !shard.is_ensemble_closing && !shard.has_ended).then_some(shard)
    }

    /// Adds the vote of `node` in `ensemble`, and returns whether that makes a quorum.
    fn add_vote(&self, votes: &mut [BitSet; MAX_ENSEMBLE_COUNT], ensemble: Ensemble, node: usize) -> bool {
        let voters = &mut votes[if self.has_defect(Defect::MixEnsembles) { 0 } else { usize::from(ensemble.id) }];
        *voters |= 1 << node;
        voters.count_ones() >= u32::from(ensemble.vote_count)
    }

    fn receive_record(&self, state: &mut State, node: usize, lsn: u8) {
        let replica = &mut state.replicas[node];
        if lsn > state.log[usize::from(replica.applied_index)].lsn {
            replica.records |= 1 << lsn;
        }
        let records = replica.records;
        let Some(shard) = self.find_open_ensemble(state, node).filter(|shard| !shard.is_sealed) else { return };
        let has_no_gap = (shard.lsn + 1..=lsn).all(|lsn| records & 1 << lsn != 0);
        if lsn > state.acknowledged_lsn
            && (has_no_gap || self.has_defect(Defect::AcknowledgeGap))
            && self.add_vote(&mut state.acknowledgements[usize::from(lsn)], shard.ensemble, node)
        {
            (state.acknowledged_lsn, state.acknowledging_ensemble_id) = (lsn, shard.ensemble.id);
            state.acknowledgements[..=usize::from(lsn)].fill([0; MAX_ENSEMBLE_COUNT]);
        }
    }

    fn report(&self, state: &mut State, node: usize) -> Option<()> {
        let (replica, collection) = (state.replicas[node], state.collection.as_mut()?);
        let shard = state.log[usize::from(collection.start_index)];
        let has_applied_seal = !(shard.is_sealed || shard.is_ensemble_closing)
            || replica.applied_index >= collection.start_index
            || self.has_defect(Defect::ReportBeforeSeal);
        // A replica that is no longer the member that the ensemble names acknowledges nothing in it.
        let may_report = has_applied_seal || shard.ensemble.members[node] != Some(replica.buffer_id);
        let member_buffer = shard.ensemble.members[node]?;
        (may_report && collection.statuses[node] == MemberStatus::Absent).then(|| {
            collection.statuses[node] = match replica {
                Replica { buffer_id, .. } if buffer_id == member_buffer => MemberStatus::Intact,
                Replica { lineage_start, .. } if lineage_start <= member_buffer => MemberStatus::Unproven,
                _ => MemberStatus::Lost,
            };
            collection.rolled_back_count += u8::from(replica.history_start > member_buffer);
            collection.records |= replica.records;
        })
    }

    fn create_ensemble(&self, id: u8, members: BitSet, replicas: &[Replica]) -> Ensemble {
        let replica_count = self.replica_counts[usize::from(id > 0)] as u8;
        let base_count =
            if self.has_defect(Defect::MajorityOfEnsemble) { members.count_ones() as u8 } else { replica_count };
        let get_member = |node: usize| (members & 1 << node != 0).then_some(replicas[node].buffer_id);
        Ensemble {
            id,
            members: std::array::from_fn(get_member),
            vote_count: base_count / 2 + 1,
            tolerance: replica_count / 2,
        }
    }

    /// The members that an ensemble may have after a change.
    fn list_member_sets(&self) -> impl Iterator<Item = BitSet> {
        let member_counts = self.replica_counts[1] / 2 + 1..=self.replica_counts[1];
        (0..1 << self.count_nodes())
            .filter(move |members: &BitSet| member_counts.contains(&(members.count_ones() as usize)))
    }

    /// A takeover beside a change of the replica count has too many states.
    fn has_takeover(&self) -> bool {
        self.replica_counts[0] == self.replica_counts[1]
    }

    fn count_nodes(&self) -> usize {
        self.replica_counts[0].max(self.replica_counts[1])
    }

    fn finish_collection(&self, state: &mut State, members: BitSet) -> Option<()> {
        let collection = state.collection.take()?;
        let shard = state.log[usize::from(collection.start_index)];
        let members_and_statuses = shard.ensemble.members.iter().zip(collection.statuses);
        let statuses = members_and_statuses.filter_map(|(member, status)| member.map(|_| status));
        let census = Census::new(shard.ensemble.vote_count.into(), statuses.clone());
        let absent_count = statuses.filter(|status| *status == MemberStatus::Absent).count() as u8;
        // A single loss is safe whatever else fails.
        let is_within_tolerance = collection.rolled_back_count <= 1
            || absent_count + collection.rolled_back_count <= shard.ensemble.tolerance;
        let has_enough_reports =
            census.has_intact_member_in_each_quorum() || (census.covers_each_quorum() && is_within_tolerance);
        let opens_ensemble = shard.is_ensemble_closing
            || (self.has_defect(Defect::SkipEnsembleClose) && usize::from(shard.ensemble.id) + 1 < MAX_ENSEMBLE_COUNT);
        if !has_enough_reports || (members != 0) != opens_ensemble {
            return None;
        }
        let lsns = (shard.lsn + 1..=self.record_count).filter(|lsn| collection.records & 1 << lsn != 0);
        state.proposals.extend(lsns.map(Entry::Record));
        state.proposals.extend((shard.is_sealed && !shard.has_ended).then_some(Entry::EndEpoch));
        if opens_ensemble {
            let ensemble = self.create_ensemble(shard.ensemble.id + 1, members, &state.replicas);
            state.proposals.push(Entry::OpenEnsemble(ensemble));
        }
        state.proposals.extend(collection.includes_pin.then_some(Entry::Pin));
        Some(())
    }

    fn commit_proposal(&self, state: &mut State) {
        match state.proposals.remove(0) {
            Entry::Record(lsn) => state.commit_record(lsn),
            Entry::EndEpoch => state.append_entry(|shard| shard.has_ended = true),
            Entry::OpenEnsemble(ensemble) => {
                state.append_entry(|shard| (shard.ensemble, shard.is_ensemble_closing) = (ensemble, false))
            }
            Entry::Pin => {
                if let Pin::Waiting { acknowledged_lsn } = std::mem::replace(&mut state.pin, Pin::Done) {
                    state.has_stale_pin = state.get_shard().lsn < acknowledged_lsn;
                }
            }
        }
    }

    fn replace_buffer_id(&self, replica: &mut Replica) {
        replica.buffer_id += u8::from(!self.has_defect(Defect::KeepBufferId));
    }
}

impl Model for Protocol {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let replicas = <[Replica; MAX_NODE_COUNT]>::default();
        let ensemble = self.create_ensemble(0, (1 << (self.replica_counts[0] - self.absent_count)) - 1, &replicas);
        vec![State {
            log: vec![Shard { lsn: 0, is_sealed: false, has_ended: false, ensemble, is_ensemble_closing: false }],
            proposals: Vec::new(),
            collection: None,
            replicas,
            acknowledgements: Default::default(),
            acknowledged_lsn: 0,
            acknowledging_ensemble_id: 0,
            confirmations: Default::default(),
            pin: Pin::NotStarted,
            remaining_faults: self.faults,
            has_stale_read: false,
            has_stale_pin: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let (shard, faults) = (state.get_shard(), state.remaining_faults);
        let mut offer = |is_enabled: bool, action| actions.extend(is_enabled.then_some(action));
        for (node, replica) in state.replicas.iter().enumerate().take(self.count_nodes()) {
            (1..=self.record_count).for_each(|lsn| offer(true, Action::ReceiveRecord { node, lsn }));
            offer(replica.applied_index < state.get_last_index(), Action::ApplyEntry(node));
            offer(state.collection.is_some(), Action::Report(node));
            offer(self.has_readers && shard.has_ended, Action::ConfirmEpoch(node));
            offer(faults.reboots > 0, Action::Reboot(node));
            for applied_index in 0..=replica.applied_index {
                offer(faults.restarts > 0, Action::Restart { node, applied_index });
                offer(faults.old_disks > 0, Action::LoseDisk { node, applied_index, is_empty: false });
            }
            offer(faults.empty_disks > 0, Action::LoseDisk { node, applied_index: 0, is_empty: true });
        }
        offer(faults.power_losses > 0, Action::LosePower);
        offer(shard.lsn < self.record_count, Action::CommitRecord);
        offer(!shard.is_sealed && self.has_takeover(), Action::Seal);
        offer(faults.ensemble_changes > 0 && !shard.is_ensemble_closing, Action::CloseEnsemble);
        // Any other collection only proposes records, which `CommitRecord` covers.
        let is_collection_due = (shard.is_sealed && !shard.has_ended)
            || shard.is_ensemble_closing
            || matches!(state.pin, Pin::Waiting { .. })
            || self.has_defect(Defect::SkipEnsembleClose);
        offer(is_collection_due && state.collection.is_none() && state.proposals.is_empty(), Action::StartCollection);
        let may_open_ensemble = shard.is_ensemble_closing || self.has_defect(Defect::SkipEnsembleClose);
        for members in [0].into_iter().chain(self.list_member_sets()) {
            offer(
                state.collection.is_some() && (members == 0 || may_open_ensemble),
                Action::FinishCollection { members },
            );
        }
        offer(!state.proposals.is_empty(), Action::CommitProposal);
        offer(faults.leader_changes > 0, Action::ChangeLeader);
        offer(self.has_readers && state.pin == Pin::NotStarted && !shard.has_ended, Action::StartPin);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::ReceiveRecord { node, lsn } => self.receive_record(&mut state, node, lsn),
            Action::ApplyEntry(node) => {
                let replica = &mut state.replicas[node];
                replica.applied_index += 1;
                let shard = state.log[usize::from(replica.applied_index)];
                replica.records &= if shard.has_ended { 0 } else { BitSet::MAX << (shard.lsn + 1) };
                if replica.applied_index >= replica.replay_index {
                    replica.replay_index = 0;
                }
            }
            Action::CommitRecord => state.commit_record(state.get_shard().lsn + 1),
            Action::Seal => state.append_entry(|shard| shard.is_sealed = true),
            Action::CloseEnsemble => {
                state.remaining_faults.ensemble_changes -= 1;
                state.append_entry(|shard| shard.is_ensemble_closing = true);
            }
            Action::StartCollection => {
                let (start_index, includes_pin) = (state.get_last_index(), matches!(state.pin, Pin::Waiting { .. }));
                let statuses = [MemberStatus::Absent; MAX_NODE_COUNT];
                state.collection =
                    Some(Collection { start_index, includes_pin, statuses, rolled_back_count: 0, records: 0 });
            }
            Action::Report(node) => self.report(&mut state, node)?,
            Action::FinishCollection { members } => self.finish_collection(&mut state, members)?,
            Action::CommitProposal => self.commit_proposal(&mut state),
            Action::ChangeLeader => {
                state.remaining_faults.leader_changes -= 1;
                (state.collection, state.proposals) = (None, Vec::new());
            }
            Action::Restart { node, applied_index } => {
                state.remaining_faults.restarts -= 1;
                let replica = &mut state.replicas[node];
                replica.replay_index = replica.replay_index.max(replica.applied_index);
                replica.applied_index = applied_index;
            }
            Action::Reboot(node) => {
                state.remaining_faults.reboots -= 1;
                self.replace_buffer_id(&mut state.replicas[node]);
            }
            Action::LosePower => {
                state.remaining_faults.power_losses -= 1;
                (state.collection, state.proposals) = (None, Vec::new());
                state.replicas[..self.count_nodes()].iter_mut().for_each(|replica| self.replace_buffer_id(replica));
            }
            Action::LoseDisk { node, applied_index, is_empty } => {
                let faults = &mut state.remaining_faults;
                *(if is_empty { &mut faults.empty_disks } else { &mut faults.old_disks }) -= 1;
                let replica = &mut state.replicas[node];
                self.replace_buffer_id(replica);
                let lineage_start = if is_empty { replica.buffer_id } else { replica.lineage_start };
                let (buffer_id, history_start) = (replica.buffer_id, replica.buffer_id);
                *replica = Replica { applied_index, buffer_id, lineage_start, history_start, ..Default::default() };
            }
            Action::ConfirmEpoch(node) => {
                let shard = self.find_open_ensemble(&state, node)?;
                if !shard.is_sealed || self.has_defect(Defect::ConfirmSealedEpoch) {
                    state.has_stale_read |= self.add_vote(&mut state.confirmations, shard.ensemble, node);
                }
            }
            Action::StartPin => {
                state.pin = Pin::Waiting { acknowledged_lsn: state.acknowledged_lsn };
                state.proposals.extend(self.has_defect(Defect::PinWithoutCollection).then_some(Entry::Pin));
            }
        }
        state.sort_nodes(self.count_nodes());
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a successor opens every acknowledged record", |_, state: &State| {
                !state.get_shard().has_ended || state.get_shard().lsn >= state.acknowledged_lsn
            }),
            Property::always("the log has the records of every replaced ensemble", |_, state: &State| {
                let shard = state.get_shard();
                shard.ensemble.id <= state.acknowledging_ensemble_id || shard.lsn >= state.acknowledged_lsn
            }),
            Property::always("no read is confirmed after its epoch", |_, state: &State| !state.has_stale_read),
            Property::always("a snapshot holds every acknowledged record", |_, state: &State| !state.has_stale_pin),
            Property::sometimes("a record is acknowledged before it is in the log", |_, state: &State| {
                state.acknowledged_lsn > state.get_shard().lsn
            }),
            Property::sometimes(
                "the epoch or the ensemble ends after every fault",
                |protocol: &Self, state: &State| {
                    (state.get_shard().has_ended || (!protocol.has_takeover() && state.get_shard().ensemble.id > 0))
                        && state.acknowledged_lsn == protocol.record_count
                        && state.remaining_faults == FaultCounts::default()
                },
            ),
        ]
    }
}

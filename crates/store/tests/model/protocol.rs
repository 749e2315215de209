//! The direct commit protocol for one epoch of one session on three replicas.
//!
//! Raft is abstracted to its guarantees: there is one committed log, the leader has applied all of it, each replica
//! has applied a prefix, and a change of leader drops the proposals that are not committed. Any record that the owner
//! has sent can reach any replica at any later time, or never. An acknowledgement counts from the moment that it is
//! sent and for ever, which is the worst case for every property.

use stateright::{Model, Property};

const REPLICA_COUNT: usize = 3;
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
}

/// How often each fault may happen in one behaviour.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct FaultCounts {
    pub restarts: u8,
    /// A start on an intact disk that the replica cannot prove intact.
    pub reboots: u8,
    /// A start on an old or empty disk. The protocol tolerates one in each ensemble.
    pub disk_losses: u8,
    pub leader_changes: u8,
    pub ensemble_changes: u8,
}

#[derive(Clone, Debug)]
pub struct Protocol {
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
    members: [Option<u8>; REPLICA_COUNT],
}

impl Ensemble {
    fn count_members(&self) -> u32 {
        self.members.iter().flatten().count() as u32
    }

    fn get_quorum(&self) -> u32 {
        self.count_members() / 2 + 1
    }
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

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    applied_index: u8,
    /// After a restart, the replica acknowledges nothing until it has applied this index.
    replay_index: u8,
    buffer_id: u8,
    records: BitSet,
}

/// The leader's collection of the replicas' records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Collection {
    start_index: u8,
    includes_pin: bool,
    buffer_ids: [Option<u8>; REPLICA_COUNT],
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
    replicas: [Replica; REPLICA_COUNT],
    /// By LSN and ensemble id: the replicas that have acknowledged. Forgotten once the record is acknowledged.
    acknowledgements: [[BitSet; MAX_ENSEMBLE_COUNT]; MAX_RECORD_COUNT + 1],
    acknowledged_lsn: u8,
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
    LoseDisk {
        node: usize,
        applied_index: u8,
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
        voters.count_ones() >= ensemble.get_quorum()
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
            state.acknowledged_lsn = lsn;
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
        (may_report && collection.buffer_ids[node].is_none()).then(|| {
            collection.buffer_ids[node] = Some(replica.buffer_id);
            collection.records |= replica.records;
        })
    }

    fn finish_collection(&self, state: &mut State, members: BitSet) -> Option<()> {
        let collection = state.collection.take()?;
        let shard = state.log[usize::from(collection.start_index)];
        let reports =
            || shard.ensemble.members.iter().zip(collection.buffer_ids).filter(|(member, _)| member.is_some());
        let intact_count = reports().filter(|(member, buffer_id)| *member == buffer_id).count() as u32;
        let has_enough_reports = intact_count + shard.ensemble.get_quorum() > shard.ensemble.count_members()
            || reports().all(|(_, buffer_id)| buffer_id.is_some());
        let opens_ensemble = shard.is_ensemble_closing
            || (self.has_defect(Defect::SkipEnsembleClose) && usize::from(shard.ensemble.id) + 1 < MAX_ENSEMBLE_COUNT);
        if !has_enough_reports || (members != 0) != opens_ensemble {
            return None;
        }
        let lsns = (shard.lsn + 1..=self.record_count).filter(|lsn| collection.records & 1 << lsn != 0);
        state.proposals.extend(lsns.map(Entry::Record));
        state.proposals.extend((shard.is_sealed && !shard.has_ended).then_some(Entry::EndEpoch));
        if opens_ensemble {
            let get_member = |node: usize| (members & 1 << node != 0).then_some(state.replicas[node].buffer_id);
            let ensemble = Ensemble { id: shard.ensemble.id + 1, members: std::array::from_fn(get_member) };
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
        let ensemble = Ensemble { id: 0, members: [Some(0); REPLICA_COUNT] };
        vec![State {
            log: vec![Shard { lsn: 0, is_sealed: false, has_ended: false, ensemble, is_ensemble_closing: false }],
            proposals: Vec::new(),
            collection: None,
            replicas: Default::default(),
            acknowledgements: Default::default(),
            acknowledged_lsn: 0,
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
        for (node, replica) in state.replicas.iter().enumerate() {
            (1..=self.record_count).for_each(|lsn| offer(true, Action::ReceiveRecord { node, lsn }));
            offer(replica.applied_index < state.get_last_index(), Action::ApplyEntry(node));
            offer(state.collection.is_some(), Action::Report(node));
            offer(self.has_readers && shard.has_ended, Action::ConfirmEpoch(node));
            offer(faults.reboots > 0, Action::Reboot(node));
            for applied_index in 0..=replica.applied_index {
                offer(faults.restarts > 0, Action::Restart { node, applied_index });
                offer(faults.disk_losses > 0, Action::LoseDisk { node, applied_index });
            }
        }
        offer(shard.lsn < self.record_count, Action::CommitRecord);
        offer(!shard.is_sealed, Action::Seal);
        offer(faults.ensemble_changes > 0 && !shard.is_ensemble_closing, Action::CloseEnsemble);
        // Any other collection only proposes records, which `CommitRecord` covers.
        let is_collection_due = (shard.is_sealed && !shard.has_ended)
            || shard.is_ensemble_closing
            || matches!(state.pin, Pin::Waiting { .. })
            || self.has_defect(Defect::SkipEnsembleClose);
        offer(is_collection_due && state.collection.is_none() && state.proposals.is_empty(), Action::StartCollection);
        for members in [0, 0b011, 0b101, 0b110, 0b111] {
            offer(state.collection.is_some(), Action::FinishCollection { members });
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
                state.collection = Some(Collection { start_index, includes_pin, buffer_ids: [None; 3], records: 0 });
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
            Action::LoseDisk { node, applied_index } => {
                state.remaining_faults.disk_losses -= 1;
                let replica = &mut state.replicas[node];
                *replica = Replica { applied_index, buffer_id: replica.buffer_id, ..Default::default() };
                self.replace_buffer_id(replica);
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
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a successor opens every acknowledged record", |_, state: &State| {
                !state.get_shard().has_ended || state.get_shard().lsn >= state.acknowledged_lsn
            }),
            Property::always("no read is confirmed after its epoch", |_, state: &State| !state.has_stale_read),
            Property::always("a snapshot holds every acknowledged record", |_, state: &State| !state.has_stale_pin),
            Property::sometimes("a record is acknowledged before it is in the log", |_, state: &State| {
                state.acknowledged_lsn > state.get_shard().lsn
            }),
            Property::sometimes("the epoch ends after every fault", |protocol: &Self, state: &State| {
                state.get_shard().has_ended
                    && state.acknowledged_lsn == protocol.record_count
                    && state.remaining_faults == FaultCounts::default()
            }),
        ]
    }
}

//! Random commands from current and fenced owners, applied to two replicas. One flushes and restarts at random; the
//! other never touches storage. Both must give the same replies, and agree with a model kept by the test.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use quirelog_format::*;
use quirelog_protocol::control::{ClusterSettings, ServerId};
use quirelog_protocol::shard::*;

use crate::expect_reply;
use crate::fixture::*;

const BUDGET_BYTES: u64 = 12_000;
/// Marks a deleted session in the model.
const DELETED_LSN: Lsn = Lsn(u64::MAX);
const SESSION_IDS: [&str; 2] = ["a", "b"];

#[derive(Clone, Copy, Debug)]
enum Action {
    Open,
    Commit,
    Checkpoint,
    Merge,
    Promote,
    Stage,
    CommitStaged,
    Release,
    Close,
    Delete,
    Pin,
    Unpin,
    RequestCredit,
    ForgetGarbage,
    Resend,
    Flush,
    Restart,
}

fn generate_action() -> impl Strategy<Value = Action> {
    use Action::*;
    let frequent = [Commit, Commit, Commit, Open, Checkpoint, Merge, Promote, Release, Resend, Flush];
    let rare = [Stage, CommitStaged, Close, Delete, Pin, Unpin, RequestCredit, ForgetGarbage, Restart];
    prop_oneof![5 => prop::sample::select(frequent.to_vec()), 2 => prop::sample::select(rare.to_vec())]
}

struct Model {
    restarting: Shard,
    steady: Shard,
    /// Every owner so far, fenced ones included.
    owners: Vec<Owner>,
    sent_commands: Vec<Command>,
    /// The last state that each session acknowledged.
    acknowledged_states: BTreeMap<SessionUid, DatabaseState>,
    record_charges: BTreeMap<(SessionUid, u64), u64>,
    pins: BTreeMap<PinId, SessionImage>,
    blob_sizes: BTreeMap<PackId, u64>,
    dead_packs: BTreeSet<PackId>,
}

impl Model {
    fn apply_once(&mut self, command: &Command) -> Result<Reply, Rejection> {
        let result = self.restarting.apply(command.clone());
        assert_eq!(result, self.steady.apply(command.clone()));
        match (command, &result) {
            (_, Ok(Reply::Opened { epoch, image })) => self.owners.push(Owner::from_image(*epoch, image)),
            (_, Ok(Reply::Pinned { pin, image })) => _ = self.pins.insert(*pin, (**image).clone()),
            (Command::Unpin(pin), _) => _ = self.pins.remove(pin),
            (Command::Commit(record), Ok(_)) => {
                self.record_charges.entry((record.uid, record.state.lsn.0)).or_insert(get_record_charge(record));
                self.acknowledge_state(record.uid, record.epoch, record.state);
            }
            (Command::Stage { pack, blob, .. }, Ok(_)) => _ = self.blob_sizes.insert(*pack, blob.len() as u64),
            (Command::Edit(edit), Ok(Reply::Edited(manifest))) => {
                self.blob_sizes.extend(manifest.packs.iter().map(|info| (info.id, info.hot_size_bytes())));
                self.acknowledge_state(edit.ownership.uid, edit.ownership.epoch, manifest.state);
                self.find_owner(edit.ownership.epoch).manifest = (**manifest).clone();
            }
            (Command::Delete(ownership), Ok(_)) => {
                self.acknowledged_states
                    .insert(ownership.uid, DatabaseState { lsn: DELETED_LSN, ..Default::default() });
            }
            _ => {}
        }
        result
    }

    fn find_owner(&mut self, epoch: Epoch) -> &mut Owner {
        self.owners.iter_mut().find(|owner| owner.ownership.epoch == epoch).unwrap()
    }

    fn acknowledge_state(&mut self, uid: SessionUid, epoch: Epoch, state: DatabaseState) {
        let owner = self.find_owner(epoch);
        owner.state = std::cmp::max_by_key(state, owner.state, |state| state.lsn);
        let known_state = self.acknowledged_states.entry(uid).or_default();
        assert!(known_state.lsn != state.lsn || *known_state == state, "two states were acknowledged at one LSN");
        *known_state = std::cmp::max_by_key(state, *known_state, |state| state.lsn);
    }

    /// Applies `command` twice. Unless it allocates an id, the copy must change nothing.
    fn send_command(&mut self, command: Command) -> Result<Reply, Rejection> {
        let first_result = self.apply_once(&command);
        let usage = self.steady.machine.get_usage();
        let second_result = self.apply_once(&command);
        if !matches!(command, Command::Open(_) | Command::Reserve { .. } | Command::Pin { .. }) {
            assert_eq!(first_result, second_result);
            assert_eq!(usage, self.steady.machine.get_usage());
        }
        self.sent_commands.push(command);
        second_result
    }

    fn reserve_pack(&mut self, ownership: Ownership) -> PackId {
        match self.send_command(Command::Reserve { ownership, count: 1 }) {
            Ok(Reply::Reserved(ids)) => ids[0],
            _ => PackId(1),
        }
    }

    fn create_command(&mut self, action: Action, choice: usize, size_bytes: usize) -> Option<Command> {
        let id = SESSION_IDS[choice % 2];
        if let Action::Open = action {
            return Some(create_open_command(id, choice as u64 % 3, 1, true));
        }
        let mut owner = self.owners.iter().rev().nth([0, 0, 0, 0, 1, 2, 2, 4][choice % 8])?.clone();
        let ownership = owner.ownership;
        let packs = owner.get_pack_ids();
        let newest_packs = packs[choice % packs.len().max(1)..].to_vec();
        Some(match action {
            Action::Commit => {
                owner.summary.wake_at_ms = (size_bytes > 500).then_some(choice as u64);
                owner.summary.paused_count = choice as u32 % 2;
                Command::Commit(owner.create_record(size_bytes))
            }
            Action::Checkpoint => Command::Edit(owner.create_checkpoint(size_bytes)),
            Action::Merge => {
                Command::Edit(owner.create_edit(EditKind::Merge, newest_packs, vec![owner.create_hot_pack(size_bytes)]))
            }
            Action::Promote => {
                let pack = owner.create_bulk_pack(self.reserve_pack(ownership));
                Command::Edit(owner.create_edit(EditKind::Merge, newest_packs, vec![pack]))
            }
            Action::Stage => {
                Command::Stage { ownership, pack: self.reserve_pack(ownership), blob: create_bytes(size_bytes) }
            }
            Action::CommitStaged => {
                let kind =
                    EditKind::Commit { base: owner.state, state: owner.get_next_state(), summary: owner.summary };
                Command::Edit(owner.create_edit(kind, Vec::new(), vec![owner.create_hot_pack(size_bytes)]))
            }
            Action::Release => {
                Command::Release { ownership, packs: self.blob_sizes.keys().copied().step_by(1 + choice % 2).collect() }
            }
            Action::Close => Command::Close(ownership),
            Action::Delete => Command::Delete(ownership),
            Action::Pin => Command::Pin { session: parse_id(id), ttl_ms: 1 },
            Action::Unpin => Command::Unpin(*self.pins.keys().nth(choice % self.pins.len().max(1))?),
            Action::RequestCredit => Command::RequestCredit {
                server: ServerId(choice as u64 % 3),
                class: CreditClass::Small,
                minimum_bytes: size_bytes as u64,
                target_bytes: 0,
                returned_bytes: choice as u64,
            },
            Action::ForgetGarbage => Command::ForgetGarbage(self.steady.list_garbage()),
            Action::Resend => self.sent_commands[choice % self.sent_commands.len()].clone(),
            Action::Open | Action::Flush | Action::Restart => return None,
        })
    }

    /// Returns the status of each visible session.
    fn check_acknowledged_states(&self) -> Vec<SessionStatus> {
        let query = Query::ListSessions { prefix: String::new(), after: None, filter: SessionFilter::All, limit: 9 };
        let sessions = expect_reply!(self.restarting.query(query), Reply::Sessions(sessions) => sessions);
        let mut expected_states = self.acknowledged_states.clone();
        expected_states.retain(|_, state| state.lsn != DELETED_LSN);
        assert_eq!(
            sessions.iter().map(|status| (status.uid, status.state)).collect::<BTreeMap<_, _>>(),
            expected_states
        );
        sessions
    }

    fn check_invariants(&mut self) {
        let sessions = self.check_acknowledged_states();
        let shard = &self.restarting;
        let mut retained_lsns: BTreeSet<(SessionUid, u64)> = BTreeSet::new();
        let mut manifests: Vec<&Manifest> = Vec::new();
        for status in &sessions {
            retained_lsns.extend((status.manifest.state.lsn.0 + 1..=status.state.lsn.0).map(|lsn| (status.uid, lsn)));
            manifests.push(&status.manifest);
        }
        for (pin, image) in &self.pins {
            assert_eq!(shard.load_pin(*pin), *image);
            retained_lsns.extend(image.tail.iter().map(|record| (record.uid, record.state.lsn.0)));
            manifests.push(&image.manifest);
        }
        for info in manifests.iter().flat_map(|manifest| &manifest.packs) {
            assert_eq!(shard.get_pack_status(info.id), PackStatus::Live);
        }
        assert!(shard.list_garbage().iter().all(|pack| shard.get_pack_status(*pack) == PackStatus::Dead));

        let mut expected_bytes: u64 = retained_lsns.iter().map(|key| self.record_charges[key]).sum();
        for (&pack, &size_bytes) in &self.blob_sizes {
            if shard.get_pack_status(pack) == PackStatus::Dead {
                self.dead_packs.insert(pack);
                continue;
            }
            assert!(!self.dead_packs.contains(&pack), "dead pack {pack} came back");
            let reply = shard.query(Query::ReadBlob { pack, offset: 0, size_bytes: size_bytes as u32 });
            assert_eq!(reply, Ok(Reply::Blob(create_bytes(size_bytes as usize))));
            expected_bytes += size_bytes;
        }
        assert_eq!(shard.get_hot_bytes(), expected_bytes);
        assert!(expected_bytes <= BUDGET_BYTES);
    }
}

proptest! {
    #[test]
    fn replicas_agree_and_invariants_hold(
        steps in prop::collection::vec((generate_action(), 0..1000usize, 64..2000usize), 1..150),
    ) {
        let settings = ClusterSettings { hot_budget_bytes: BUDGET_BYTES, ..SETTINGS };
        let mut model = Model {
            restarting: Shard::with_settings(settings),
            steady: Shard::with_settings(settings),
            owners: Vec::new(),
            sent_commands: Vec::new(),
            acknowledged_states: BTreeMap::new(),
            record_charges: BTreeMap::new(),
            pins: BTreeMap::new(),
            blob_sizes: BTreeMap::new(),
            dead_packs: BTreeSet::new(),
        };
        for (action, choice, size_bytes) in steps {
            match action {
                Action::Flush => model.restarting.flush(),
                Action::Restart => model.restarting.restart(),
                _ => {}
            }
            if let Some(command) = model.create_command(action, choice, size_bytes) {
                let _ = model.send_command(command);
            }
            model.check_invariants();
        }
        model.restarting.restart();
    }
}

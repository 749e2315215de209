//! Which sessions leave the hot tier and return to it, and what the shard keeps of them.

use bytes::Bytes;
use quirelog_format::{PackId, PackInfo, SLOT_COUNT, SessionId, SessionUid, SlotId, Tier};
use quirelog_protocol::control::{ClusterMap, ClusterSettings, ServerId};
use quirelog_protocol::shard::*;
use quirelog_state::ControlMachine;

use crate::expect_reply;
use crate::fixture::*;

const BUDGET_BYTES: u64 = 1_000_000;

fn create_shard() -> Shard {
    Shard::with_settings(ClusterSettings { hot_budget_bytes: BUDGET_BYTES, ..SETTINGS })
}

fn list_all_slots() -> Vec<SlotId> {
    (0..SLOT_COUNT).map(SlotId).collect()
}

impl Shard {
    fn close_session(&mut self, owner: &Owner) {
        self.apply(Command::Close(owner.ownership)).unwrap();
    }

    fn write_and_close(&mut self, id: &str, charge_bytes: usize) {
        let mut owner = self.open_session(id, 1);
        self.commit_record(&mut owner, charge_bytes).unwrap();
        self.close_session(&owner);
    }

    /// Replaces the tail and every pack with one cold pack.
    pub fn offload_session(&mut self, owner: &mut Owner) -> PackId {
        let id = self.reserve_pack(owner);
        let pack =
            NewPack::Reserved { info: owner.describe_pack(id, Tier::Cold, INDEX_BYTES), blob: Some(Bytes::new()) };
        let edit = owner.create_edit(EditKind::Offload(owner.state), owner.get_pack_ids(), vec![pack]);
        self.edit_manifest(owner, edit).unwrap();
        id
    }

    fn create_offloaded_session(&mut self, id: &str) {
        let mut owner = self.create_session(id, SMALL_PAGE_COUNT);
        self.offload_session(&mut owner);
        self.close_session(&owner);
    }

    /// Returns the owner of a large session whose only pack was a bulk pack and is now cold.
    fn create_large_offloaded_session(&mut self, before_offload: impl FnOnce(&mut Self)) -> (Owner, PackId) {
        let mut owner = self.create_session("a", LARGE_PAGE_COUNT);
        let id = self.reserve_pack(&owner);
        let index = create_bytes(INDEX_BYTES);
        let info = PackInfo {
            index_hash: xxhash_rust::xxh3::xxh3_64(&index),
            ..owner.describe_pack(id, Tier::Bulk, INDEX_BYTES)
        };
        let edit = owner.create_edit(
            EditKind::Checkpoint(owner.state),
            vec![],
            vec![NewPack::Reserved { info, blob: Some(index) }],
        );
        self.edit_manifest(&mut owner, edit).unwrap();
        self.flush();
        before_offload(self);
        let edit = owner.create_edit(EditKind::Offload(owner.state), vec![], vec![]);
        self.edit_manifest(&mut owner, edit).unwrap();
        (owner, id)
    }

    fn read_index(&self, pack: PackId) -> Result<Reply, Rejection> {
        self.query(Query::ReadBlob { pack, offset: 0, size_bytes: INDEX_BYTES as u32 })
    }

    /// Returns the closed and the open sessions.
    fn list_coldest(&self, server: u64) -> (Vec<String>, Vec<String>) {
        let query = Query::ListColdest { server: ServerId(server), slots: list_all_slots(), limit: 100 };
        let ColdestSessions { closed, open, .. } = expect_reply!(self.query(query), Reply::Coldest(coldest) => coldest);
        (closed.iter().map(ToString::to_string).collect(), open.iter().map(|session| session.id.to_string()).collect())
    }

    fn list_maintained(&self) -> Vec<String> {
        let reply = self.query(Query::ListDue { slots: list_all_slots(), until_ms: 0, limit: 100 });
        expect_reply!(reply, Reply::Due { sessions, .. } => sessions.iter().map(|due| due.session.to_string()).collect())
    }
}

#[test]
fn sessions_whose_last_commit_is_oldest_are_listed_until_they_cover_the_excess() {
    let mut shard = create_shard();
    ["a", "b", "c", "d", "e"].into_iter().for_each(|id| shard.write_and_close(id, 100_000));
    assert_eq!(shard.list_coldest(1), (vec![], vec![]));

    shard.write_and_close("a", 150_000);
    let reader = shard.open_session("b", 1);
    shard.close_session(&reader);
    for _ in 0..2 {
        assert_eq!(shard.list_coldest(1).0, ["b", "c"]);
        shard.restart();
    }
    shard.pin_session("b");
    assert_eq!(shard.list_coldest(1).0, ["c", "d"]);
}

#[test]
fn open_sessions_are_listed_only_if_the_closed_ones_free_too_little() {
    let mut shard = create_shard();
    let mut owner = shard.create_session("open", SMALL_PAGE_COUNT);
    shard.commit_record(&mut owner, 450_000).unwrap();
    shard.write_and_close("closed", 100_000);
    assert_eq!(shard.list_coldest(1), (vec!["closed".into()], vec![]));
    shard.commit_record(&mut owner, 100_000).unwrap();
    assert_eq!(shard.list_coldest(1), (vec!["closed".into()], vec!["open".into()]));
    // The owner has crashed.
    assert_eq!(shard.list_coldest(2), (vec!["open".into(), "closed".into()], vec![]));
}

#[test]
fn woken_sessions_with_short_tails_take_at_most_every_other_position() {
    let mut shard = create_shard();
    for id in ["short-1", "short-2", "short-3", "short-4"] {
        shard.create_offloaded_session(id);
        shard.write_and_close(id, 100);
    }
    ["a", "b", "c", "d", "e", "f", "g"].into_iter().for_each(|id| shard.write_and_close(id, 95_000));
    assert_eq!(shard.list_coldest(1).0, ["short-1", "a", "short-2", "b"]);
}

#[test]
fn offload_that_keeps_a_hot_pack_is_refused() {
    let mut shard = create_shard();
    let mut owner = shard.create_session("a", SMALL_PAGE_COUNT);
    let earlier_state = owner.state;
    shard.commit_record(&mut owner, 100).unwrap();
    shard.checkpoint_session(&mut owner, 1_000).unwrap();
    let edit = owner.create_edit(EditKind::Offload(owner.state), vec![], vec![]);
    assert_invalid(shard.apply(Command::Edit(edit.clone())), "must remove every hot pack");
    let stale_edit = Edit { kind: EditKind::Offload(earlier_state), ..edit };
    assert_invalid(shard.apply(Command::Edit(stale_edit)), "matches no record");
}

#[test]
fn index_of_a_cold_pack_stays_while_its_epoch_or_an_earlier_pin_can_read_it() {
    let (mut shard, mut pin) = (create_shard(), None);
    let (owner, pack) = shard.create_large_offloaded_session(|shard| pin = Some(shard.pin_session("a").0));
    assert_eq!(owner.manifest.packs[0].tier, Tier::Cold);
    shard.close_session(&owner);
    shard.restart();
    assert_eq!(shard.read_index(pack), Ok(Reply::Blob(create_bytes(INDEX_BYTES))));

    let reader = shard.open_session("a", 1);
    shard.apply(Command::Unpin(pin.unwrap())).unwrap();
    assert!(shard.read_index(pack).is_ok());
    shard.close_session(&reader);
    shard.restart();
    assert_eq!((shard.read_index(pack), shard.get_hot_bytes()), (Err(Rejection::PackMissing(pack)), 0));
    assert_eq!(shard.get_pack_status(pack), PackStatus::Live);
}

#[test]
fn index_that_is_dropped_and_restored_between_two_flushes_is_stored() {
    let mut shard = create_shard();
    let (owner, pack) = shard.create_large_offloaded_session(|_| {});
    shard.close_session(&owner);
    let mut owner = shard.open_session("a", 1);
    let create_edit = |index| owner.create_edit(EditKind::RestoreIndex { pack, index }, vec![], vec![]);
    assert_invalid(shard.apply(Command::Edit(create_edit(vec![0; INDEX_BYTES].into()))), "does not match");
    let edit = create_edit(create_bytes(INDEX_BYTES));
    shard.edit_manifest(&mut owner, edit).unwrap();
    shard.close_session(&owner);
    shard.restart();
    assert_eq!(owner.manifest.packs[0].tier, Tier::Bulk);
    assert_eq!(shard.read_index(pack), Ok(Reply::Blob(create_bytes(INDEX_BYTES))));
}

#[test]
fn offloaded_session_returns_after_one_commit_only_while_the_shard_has_spare_capacity() {
    let mut shard = create_shard();
    shard.create_offloaded_session("a");
    let mut owner = shard.open_session("a", 1);
    assert_eq!(shard.list_maintained(), [""; 0]);
    shard.commit_record(&mut owner, 100).unwrap();
    assert_eq!(shard.list_maintained(), ["a"]);

    shard.write_and_close("other", 400_000);
    assert_eq!(shard.list_maintained(), [""; 0]);
    shard.commit_record(&mut owner, 70_000).unwrap();
    assert_eq!(shard.list_maintained(), ["a"]);
    shard.close_session(&owner);
    assert_eq!(shard.list_maintained(), [""; 0]);
}

#[test]
fn offloaded_session_with_the_tail_of_an_earlier_epoch_returns_only_after_another_commit() {
    for charge_bytes in [100, 70_000] {
        let mut shard = create_shard();
        shard.create_offloaded_session("a");
        let mut owner = shard.open_session("a", 1);
        shard.commit_record(&mut owner, charge_bytes).unwrap();
        shard.close_session(&owner);
        let mut owner = shard.open_session("a", 1);
        assert_eq!(shard.list_maintained(), [""; 0]);
        shard.restart();
        assert_eq!(shard.list_maintained(), [""; 0]);
        shard.commit_record(&mut owner, 100).unwrap();
        assert_eq!(shard.list_maintained(), ["a"]);
    }
}

#[test]
fn burst_of_woken_sessions_is_listed_in_bounded_parts_and_delays_no_other_slot() {
    let mut shard = Shard::with_settings(ClusterSettings { hot_budget_bytes: 1 << 40, ..SETTINGS });
    let get_slot = |id: &str| SessionId::new(id).unwrap().slot();
    let mut wake_session = |id: &str| {
        shard.create_offloaded_session(id);
        let mut owner = shard.open_session(id, 1);
        shard.commit_record(&mut owner, 100).unwrap();
        owner
    };
    let ids = || (0..).map(|index| format!("s{index}"));
    let full_slot = get_slot("s0");
    let owners: Vec<_> = ids().filter(|id| get_slot(id) == full_slot).take(20).map(|id| wake_session(&id)).collect();
    let other_ids: Vec<_> = ids().filter(|id| get_slot(id) != full_slot).take(300).collect();
    other_ids.iter().for_each(|id| drop(wake_session(id)));
    let list_sessions = |shard: &Shard, slot| {
        let reply = shard.query(Query::ListDue { slots: vec![slot], until_ms: 0, limit: 1_024 });
        expect_reply!(reply, Reply::Due { sessions, .. } => sessions)
    };
    assert!(list_sessions(&shard, get_slot(&other_ids[299])).iter().any(|due| due.session.as_str() == other_ids[299]));
    let mut map = ClusterMap::clone(ControlMachine::create(SETTINGS, Default::default()).get_map());
    map.slots[usize::from(get_slot(&other_ids[299]).0)].server = Some(ServerId(2));
    assert_eq!(shard.machine.create_report(1, &map).unwrap().create_notice(ServerId(2)).due_at_ms, Some(0));
    assert_eq!(list_sessions(&shard, full_slot).len(), 16);
    owners[..16].iter().for_each(|owner| shard.close_session(owner));
    assert_eq!(list_sessions(&shard, full_slot).len(), 4);
}

#[test]
fn pages_of_waking_sessions_list_each_offloaded_one_once() {
    let mut shard = create_shard();
    let mut expected = Vec::new();
    for index in 0..60 {
        let (mut owner, wake_at_ms) = (shard.open_session(&format!("s{index}"), 1), 1_000 * (index % 4));
        owner.summary.wake_at_ms = Some(wake_at_ms);
        shard.commit_record(&mut owner, 100).unwrap();
        if index % 3 > 0 {
            shard.offload_session(&mut owner);
            expected.extend((1..=2_000).contains(&wake_at_ms).then_some((wake_at_ms, owner.ownership.uid)));
        }
        shard.close_session(&owner);
    }
    expected.sort();
    let mut listed = vec![(1, SessionUid(0))];
    loop {
        let query =
            Query::ListWaking { slots: list_all_slots(), after: listed[listed.len() - 1], until_ms: 2_000, limit: 7 };
        let page = expect_reply!(shard.query(query), Reply::Waking(page) => page);
        if page.is_empty() {
            break;
        }
        listed.extend(page.iter().map(|session| (session.wake_at_ms, session.uid)));
    }
    assert_eq!(listed[1..], expected);
}

#[test]
fn offloaded_session_answers_queries_and_a_former_owner_after_a_restart() {
    let mut shard = create_shard();
    let mut owner = shard.create_session("a", SMALL_PAGE_COUNT);
    let pack = shard.offload_session(&mut owner);
    shard.close_session(&owner);
    for _ in 0..2 {
        let status = expect_reply!(shard.query(Query::GetSession(parse_id("a"))), Reply::Status(status) => status);
        assert_eq!((status.state, &status.manifest, status.bulk_bytes), (owner.state, &owner.manifest, 1 << 20));
        assert_eq!(shard.get_pack_status(pack), PackStatus::Live);
        let late_commit = shard.commit_record(&mut owner.clone(), 100);
        assert_eq!(late_commit, Err(Rejection::Fenced { last_lsn: Some(owner.state.lsn) }));
        shard.restart();
    }
    let successor = shard.open_session("a", 2);
    shard.apply(Command::Delete(successor.ownership)).unwrap();
    assert_eq!(shard.list_garbage(), [pack]);
    shard.restart();
}

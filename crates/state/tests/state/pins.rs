use quirelog_faults::{Defect, set_thread_defect};
use quirelog_format::*;
use quirelog_protocol::control::{ClusterSettings, ControlCommand, ServerId};
use quirelog_protocol::shard::*;
use quirelog_state::{ControlMachine, ShardSupervisor};

use crate::control_slots::create_server_info;
use crate::expect_reply;
use crate::fixture::*;

fn collect_proposals(supervisor: &mut ShardSupervisor, shard: &Shard, start_ms: u64, end_ms: u64) -> Vec<Command> {
    (start_ms..=end_ms).step_by(100).flat_map(|now_ms| supervisor.tick(now_ms, &shard.machine, None)).collect()
}

#[test]
fn pin_survives_rewrite_failover_delete_and_restart() {
    let mut shard = Shard::new();
    let mut owner = shard.create_session("a", SMALL_PAGE_COUNT);
    let pinned_pack = shard.promote_session(&mut owner).unwrap();
    let record = shard.commit_record(&mut owner, 300).unwrap();
    let (pin, image) = shard.pin_session("a");
    assert_eq!(image.tail, [record]);

    let mut owner = shard.open_session("a", 2);
    shard.commit_record(&mut owner, 5_000).unwrap();
    shard.flush();
    let later_pack = shard.promote_session(&mut owner).unwrap();
    shard.apply(Command::Delete(owner.ownership)).unwrap();
    shard.restart();
    assert_eq!(shard.load_pin(pin), image);
    assert_eq!(shard.list_garbage(), [later_pack]);
    assert_eq!(shard.get_hot_bytes(), 300 + INDEX_BYTES as u64, "the pin keeps nothing newer than itself");

    shard.apply(Command::Unpin(pin)).unwrap();
    assert_eq!(shard.list_garbage(), [pinned_pack, later_pack]);
    assert_eq!(shard.apply(Command::RenewPin(pin)), Err(Rejection::PinExpired));
    assert_eq!(shard.get_hot_bytes(), 0);
}

#[test]
fn defect_collects_a_pinned_pack() {
    let mut shard = Shard::new();
    let mut owner = shard.create_session("a", SMALL_PAGE_COUNT);
    let pinned_pack = shard.promote_session(&mut owner).unwrap();
    shard.pin_session("a");
    set_thread_defect(Some(Defect::CleanupIgnoresPins));
    shard.promote_session(&mut owner).unwrap();
    assert_eq!(shard.list_garbage(), [pinned_pack]);
}

#[test]
fn renewal_wins_a_race_with_expiry() {
    let mut shard = Shard::new();
    shard.create_session("a", SMALL_PAGE_COUNT);
    let (pin, image) = shard.pin_session("a");
    let mut supervisor = ShardSupervisor::default();
    assert_eq!(collect_proposals(&mut supervisor, &shard, 0, 1_900), []);
    let expiry = collect_proposals(&mut supervisor, &shard, 2_000, 2_000).remove(0);

    shard.apply(Command::RenewPin(pin)).unwrap();
    shard.apply(expiry).unwrap();
    assert_eq!(shard.load_pin(pin), image);
    assert_eq!(collect_proposals(&mut supervisor, &shard, 2_100, 4_000), []);
    let expiry = collect_proposals(&mut supervisor, &shard, 4_100, 4_100).remove(0);
    shard.apply(expiry).unwrap();
    assert_eq!(shard.query(Query::LoadPin { pin, preload_bytes: 0 }), Err(Rejection::PinExpired));
}

#[test]
fn new_or_paused_leader_does_not_expire_pins_at_once() {
    let mut shard = Shard::new();
    shard.create_session("a", SMALL_PAGE_COUNT);
    shard.pin_session("a");
    let mut supervisor = ShardSupervisor::default();
    assert_eq!(collect_proposals(&mut supervisor, &shard, 50_000, 51_900), []);
    assert_eq!(collect_proposals(&mut supervisor, &shard, 90_000, 90_900), []);
    assert_eq!(collect_proposals(&mut supervisor, &shard, 91_000, 91_500).len(), 1);
}

#[test]
fn dead_owner_leaks_no_placeholder_or_reservation() {
    let mut shard = Shard::new();
    let importer = shard.open_session("import", 1);
    let staged = shard.reserve_pack(&importer);
    shard.apply(Command::Stage { ownership: importer.ownership, pack: staged, blob: create_bytes(500) }).unwrap();
    let promoter = shard.create_session("promotion", SMALL_PAGE_COUNT);
    let uploaded = shard.reserve_pack(&promoter);

    let mut control = ControlMachine::create(SETTINGS, Default::default());
    let mut supervisor = ShardSupervisor::default();
    for (server, expected_garbage) in [(1, vec![]), (2, vec![staged, uploaded])] {
        control.apply(ControlCommand::AddServer { server: ServerId(server), info: create_server_info(0) }).unwrap();
        for now_ms in (server * 20_000..(server + 1) * 20_000).step_by(100) {
            for command in supervisor.tick(now_ms, &shard.machine, Some(control.get_map())) {
                shard.apply(command).unwrap();
            }
        }
        assert_eq!(shard.list_garbage(), expected_garbage);
    }
    assert_eq!(shard.get_hot_bytes(), 100);
    assert_eq!(shard.query(Query::CheckEpoch(importer.ownership)), Err(Rejection::Fenced { last_lsn: Some(Lsn(0)) }));
}

#[test]
fn forgotten_placeholder_expires_unless_it_commits_first() {
    let mut shard = Shard::new();
    let forgotten = shard.open_session("forgotten", 1);
    let mut late = shard.open_session("late", 1);
    let proposals = collect_proposals(&mut ShardSupervisor::default(), &shard, 0, 3_600_000);
    shard.commit_record(&mut late, 100).unwrap();
    for command in proposals {
        shard.apply(command).unwrap();
    }
    assert!(shard.query(Query::CheckEpoch(forgotten.ownership)).is_err());
    assert_eq!(shard.open_session("late", 1).state, late.state);
}

fn create_snapshot(shard: &mut Shard) -> Result<PinId, Rejection> {
    let reply = shard.apply(Command::Snapshot { session: parse_id("a"), ttl_ms: 2_000 })?;
    Ok(expect_reply!(Ok::<_, ()>(reply), Reply::SnapshotCreated { pin, .. } => pin))
}

fn list_pins(shard: &Shard) -> PinList {
    expect_reply!(shard.query(Query::ListPins(parse_id("a"))), Reply::Pins(list) => list)
}

#[test]
fn snapshots_retain_a_bounded_part_of_the_shard_across_deletes() {
    let mut shard = Shard::with_settings(ClusterSettings { hot_budget_bytes: 1_000_000, ..SETTINGS });
    let mut pins = Vec::new();
    // Each round leaves a pack of 20,000 bytes and a record of 10,000 bytes to its snapshot.
    let rejection = loop {
        let mut owner = shard.create_session("a", SMALL_PAGE_COUNT);
        shard.checkpoint_session(&mut owner, 20_000).unwrap();
        shard.commit_record(&mut owner, 10_000).unwrap();
        match create_snapshot(&mut shard) {
            Ok(pin) => pins.push(pin),
            Err(rejection) => break rejection,
        }
        if pins.len() == 2 {
            shard.promote_session(&mut owner).unwrap();
            assert_eq!(list_pins(&shard).retained_bytes, 60_000);
        }
        shard.apply(Command::Delete(owner.ownership)).unwrap();
        shard.restart();
    };
    assert_eq!(rejection, Rejection::SnapshotsTooLarge { retained_bytes: 90_000, limit_bytes: 80_000 });
    let listed: Vec<_> =
        list_pins(&shard).pins.iter().map(|pin| (pin.pin, pin.hot_bytes, pin.is_session_deleted)).collect();
    assert_eq!(listed, pins.iter().map(|pin| (*pin, 30_000, true)).collect::<Vec<_>>());

    // An export still gets its pin, as does every entry of an older log.
    shard.pin_session("a");
    shard.apply(Command::Unpin(pins[0])).unwrap();
    create_snapshot(&mut shard).unwrap();
    assert_eq!(list_pins(&shard).retained_bytes, 60_000, "the current state does not count");
}

#[test]
fn snapshots_leave_pins_for_exports() {
    let mut shard = Shard::new();
    shard.create_session("a", SMALL_PAGE_COUNT);
    assert_eq!(std::iter::from_fn(|| create_snapshot(&mut shard).ok()).count(), 1_000);
    let mut pin = || shard.apply(Command::Pin { session: parse_id("a"), ttl_ms: 1 });
    assert_eq!(std::iter::from_fn(|| pin().ok()).count(), 24);
    assert_eq!(pin(), Err(Rejection::TooManyPins { limit: 1_024 }));
}

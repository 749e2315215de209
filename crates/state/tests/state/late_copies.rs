//! An operator's commands that arrive again after later ones, and after a restart.

use quirelog_format::{ClusterId, Lsn, PinId, SessionUid, SlotId};
use quirelog_protocol::control::{ChangeSubject, ControlCommand, ServerId, ServerInfo};
use quirelog_protocol::shard::{
    ArchiveCommand, Command, Cut, LeaderCommand, PackStatus, Precondition, Query, Rejection, Reply, RestoreCommand,
    RestorePoint, RetentionChange, RetentionLease, SessionImage, ShardSequence,
};
use quirelog_state::{ControlMachine, MemoryStorage, ShardMachine};

use crate::expect_reply;
use crate::fixture::{SETTINGS, SMALL_PAGE_COUNT, Shard, assert_invalid, create_bytes, parse_id};

#[test]
fn control_group_applies_each_change_once_and_in_sequence() {
    let (mut machine, mut storage) = (ControlMachine::create(SETTINGS, [].into()), MemoryStorage::default());
    let build_change = |sequence, hot_budget_bytes| ControlCommand::Sequenced {
        subject: ChangeSubject::HotBudget,
        sequence,
        command: Box::new(ControlCommand::SetHotBudget { hot_budget_bytes }),
    };
    let [first, second] = [(); 2].map(|()| {
        machine.apply(ControlCommand::AllocateSequence).unwrap();
        machine.get_map().version
    });
    assert_eq!(machine.apply(build_change(second + 1, 1 << 30)), Err(Rejection::SequenceUnallocated));
    machine.apply(build_change(second, 1 << 30)).unwrap();
    storage.write_changes(machine.flush());
    let mut machine = ControlMachine::load(&storage).unwrap().unwrap();
    for sequence in [first, second] {
        assert_eq!(machine.apply(build_change(sequence, 1 << 29)), Err(Rejection::Superseded));
    }
    for sequence in [second, first] {
        machine.apply(build_change(sequence, 1 << 30)).unwrap();
    }
    assert_eq!(machine.apply(build_change(second, 1 << 29)), Err(Rejection::Superseded));
    assert_eq!(machine.get_map().settings.hot_budget_bytes, 1 << 30);
}

#[test]
fn copy_of_a_refused_change_is_refused_after_the_reason_has_ended() {
    let (mut machine, mut storage) = (ControlMachine::create(SETTINGS, [].into()), MemoryStorage::default());
    let build_move = |sequence| ControlCommand::Sequenced {
        subject: ChangeSubject::Slot(SlotId(0)),
        sequence,
        command: Box::new(ControlCommand::MoveSlot { slot: SlotId(0), server_name: "server-1".into() }),
    };
    let [first, second] = [(); 2].map(|()| {
        machine.apply(ControlCommand::AllocateSequence).unwrap();
        machine.get_map().version
    });
    storage.write_changes(machine.flush());
    assert_invalid(machine.apply(build_move(second)), "accepts slots");
    storage.write_changes(machine.flush());
    let mut machine = ControlMachine::load(&storage).unwrap().unwrap();
    let info = ServerInfo { name: "server-1".into(), url: "http://server-1".into(), is_draining: false };
    machine.apply(ControlCommand::AddServer { server: ServerId(1), info }).unwrap();
    assert_invalid(machine.apply(build_move(second)), "accepts slots");
    // A refused change supersedes nothing.
    machine.apply(build_move(first)).unwrap();
}

#[test]
fn shard_applies_each_retention_once_and_in_sequence() {
    let build_change = |sequence, retention_ms| Command::ConditionalArchive {
        precondition: Precondition::NoLaterRetentionChange(RetentionChange { sequence, retention_ms }),
        command: ArchiveCommand::Configure { retention_ms, time_ms: 1 },
    };
    let mut shard = Shard::new();
    shard.apply(build_change(5, 60_000)).unwrap();
    shard.flush();
    shard.machine = ShardMachine::load(&shard.storage).unwrap().unwrap();
    for sequence in [4, 5] {
        assert_eq!(shard.apply(build_change(sequence, 0)), Err(Rejection::Superseded));
    }
    for sequence in [5, 3] {
        assert_eq!(shard.apply(build_change(sequence, 60_000)), Ok(Reply::Done));
    }
    assert_eq!(shard.apply(build_change(4, 0)), Err(Rejection::Superseded));
}

#[test]
fn shard_stores_a_limited_number_of_refusals_and_removes_only_expired_ones() {
    let mut shard = Shard::new();
    let build_command =
        |session_hash, time_ms, cutoff_ms| Command::RecordRefusal { session_hash, request_hash: 7, time_ms, cutoff_ms };
    for session_hash in 0..65_536 {
        shard.apply(build_command(session_hash, 10, 0)).unwrap();
    }
    shard.restart();
    assert!(matches!(shard.apply(build_command(65_536, 20, 10)), Err(Rejection::Invalid(_))));
    // A copy renews its refusal.
    shard.apply(build_command(0, 20, 10)).unwrap();
    shard.apply(build_command(65_537, 20, 11)).unwrap();
    shard.restart();
    for (session_hash, expected_hashes) in [(0, vec![7]), (1, vec![]), (65_536, vec![]), (65_537, vec![7])] {
        assert_eq!(shard.query(Query::ListRefusals { session_hash }), Ok(Reply::Refusals(expected_hashes)));
    }
}

#[test]
fn backup_retains_the_packs_of_a_restored_session_whose_uid_the_shard_has_used() {
    let mut shard = Shard::new();
    let apply_archive_command = |shard: &mut Shard, command| shard.apply(Command::Archive(command)).unwrap();
    shard.apply(Command::Leader(LeaderCommand::SetProtocolVersion(4))).unwrap();
    apply_archive_command(&mut shard, ArchiveCommand::Configure { retention_ms: 1_000, time_ms: 1 });
    let ownership = shard.open_session("uncommitted", 1).ownership;
    shard.apply(Command::Close(ownership)).unwrap();

    let mut source = Shard::new();
    let mut owner = source.create_session("a", SMALL_PAGE_COUNT);
    let pack = source.promote_session(&mut owner).unwrap();
    let SessionImage { session, uid, manifest, summary, .. } = source.pin_session("a").1;
    assert_eq!(uid, ownership.uid);
    let blob = create_bytes(manifest.packs[0].hot_size_bytes() as usize);
    for command in [
        RestoreCommand::Begin { point: RestorePoint { source: ClusterId(9), cut: Cut::default() }, generation: 1 },
        RestoreCommand::AddSession { session, uid, manifest, summary },
        RestoreCommand::AddBlob { pack, blob },
        RestoreCommand::Finish,
    ] {
        apply_archive_command(&mut shard, ArchiveCommand::Restore(command));
    }
    let mut owner = shard.open_session("a", 1);
    shard.promote_session(&mut owner).unwrap();
    assert_eq!(shard.get_pack_status(pack), PackStatus::Retained);
}

#[test]
fn copies_of_a_snapshot_request_share_one_snapshot_unless_it_has_expired() {
    check_snapshot_claims(|request_hash, pin, lsn| Command::ClaimSnapshot { request_hash, pin, lsn });
    check_snapshot_claims(|request_hash, pin, lsn| Command::ClaimBoundSnapshot {
        request_hash,
        pin,
        lsn,
        sequence: Some(ShardSequence(1)),
    });
}

#[test]
fn repeated_snapshot_command_creates_no_second_snapshot() {
    let mut shard = Shard::new();
    shard.create_session("a", SMALL_PAGE_COUNT);
    let create_snapshot = |shard: &mut Shard, request_hash| {
        let command = Command::ClaimedSnapshot { session: parse_id("a"), ttl_ms: 2_000, request_hash, sequence: None };
        let pin = expect_reply!(shard.apply(command), Reply::SnapshotCreated { pin, .. } => pin);
        shard.restart();
        pin
    };
    let [first, copy, other] = [1, 1, 2].map(|request_hash| create_snapshot(&mut shard, request_hash));
    assert_eq!(first, copy, "the repeated command created a second snapshot");
    shard.apply(Command::Unpin(first)).unwrap();
    assert_eq!(create_snapshot(&mut shard, 1), first);
    let list = expect_reply!(shard.query(Query::ListPins(parse_id("a"))), Reply::Pins(list) => list);
    assert_eq!(list.pins.iter().map(|status| status.pin).collect::<Vec<_>>(), [other]);
}

/// A known issue: see journal/bug-late-copy-of-a-write.md.
#[test]
#[should_panic(expected = "the repeated command created a second snapshot")]
fn known_issue_repeated_hold_command_creates_no_second_snapshot() {
    let mut shard = Shard::new();
    let hold =
        RetentionLease { session: parse_id("a"), uid: SessionUid(1), lsn: Lsn(1), base_position: 0, ttl_ms: 2_000 };
    let [first, copy] = [(); 2].map(|()| shard.apply(Command::Archive(ArchiveCommand::Hold(hold.clone()))).unwrap());
    assert_eq!(first, copy, "the repeated command created a second snapshot");
}

fn check_snapshot_claims(build_claim: fn(u64, PinId, Lsn) -> Command) {
    let mut shard = Shard::new();
    shard.create_session("a", SMALL_PAGE_COUNT);
    let create_snapshot = |shard: &mut Shard, request_hash| {
        let reply = shard.apply(Command::Snapshot { session: parse_id("a"), ttl_ms: 2_000 });
        let (pin, lsn) = expect_reply!(reply, Reply::SnapshotCreated { pin, lsn } => (pin, lsn));
        let claim = build_claim(request_hash, pin, lsn);
        let reply = shard.apply(claim.clone());
        shard.restart();
        assert_eq!(shard.apply(claim), reply);
        expect_reply!(reply, Reply::SnapshotCreated { pin, .. } => pin)
    };
    let list_pins = |shard: &Shard| -> Vec<_> {
        let list = expect_reply!(shard.query(Query::ListPins(parse_id("a"))), Reply::Pins(list) => list);
        list.pins.iter().map(|status| status.pin).collect()
    };
    let [first, copy, other] = [1, 1, 2].map(|request_hash| create_snapshot(&mut shard, request_hash));
    assert_eq!((copy, list_pins(&shard)), (first, vec![first, other]));

    shard.apply(Command::Unpin(first)).unwrap();
    for sequence in 0..100 {
        shard.apply(Command::Leader(LeaderCommand::ExpirePin { pin: other, sequence })).unwrap();
    }
    let [copy, replacement] = [1, 2].map(|request_hash| create_snapshot(&mut shard, request_hash));
    assert_eq!((copy, list_pins(&shard)), (first, vec![replacement]));
}

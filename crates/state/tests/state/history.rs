//! A shard notices that it lacks a batch that it once acknowledged.

use quirelog_format::{ClusterId, Lsn, SessionId, ShardId};
use quirelog_protocol::control::ClusterSettings;
use quirelog_protocol::shard::*;
use quirelog_state::{MemoryStorage, ShardMachine};

use crate::expect_reply;
use crate::fixture::{SETTINGS, Shard, create_open_command};

fn extend_history(machine: &mut ShardMachine, writer: u64, acknowledged: Receipt) -> Result<Receipt, Rejection> {
    let known = KnownHistory { acknowledged, ..KnownHistory::default() };
    let answer = machine.apply(Command::ExtendHistory { writer: WriterId::from_random(writer), known })?;
    Ok(expect_reply!(answer.resolve(&MemoryStorage::default()), Reply::Receipt(receipt) => receipt))
}

fn includes_receipt(machine: &ShardMachine, recorded: Receipt) -> bool {
    machine.query(&Query::CheckHistory(KnownHistory { recorded, ..KnownHistory::default() })).is_ok()
}

/// Requires that `machine` has never been flushed.
fn copy_machine(machine: &mut ShardMachine) -> ShardMachine {
    let mut storage = MemoryStorage::default();
    storage.write_changes(machine.flush());
    ShardMachine::load(&storage).unwrap().unwrap()
}

#[test]
fn batches_of_other_writers_do_not_hide_a_rollback() {
    let mut original = ShardMachine::create(ShardId(0), SETTINGS);
    let kept = extend_history(&mut original, 1, Receipt::default()).unwrap();
    let mut restored = copy_machine(&mut original);
    let lost = extend_history(&mut original, 1, kept).unwrap();
    for _ in 0..10 {
        extend_history(&mut restored, 2, Receipt::default()).unwrap();
    }
    assert!(includes_receipt(&restored, kept) && !includes_receipt(&restored, lost));

    assert_eq!(extend_history(&mut restored, 1, lost), Err(Rejection::RolledBack));
    let mut restarted = copy_machine(&mut restored);
    assert_eq!(extend_history(&mut restarted, 2, Receipt::default()), Err(Rejection::RolledBack));
    assert_eq!(restarted.apply(create_open_command("a", 1, 1, true)).err(), Some(Rejection::RolledBack));
    assert_eq!(restarted.query(&Query::ListGarbage { limit: 1 }).err(), Some(Rejection::RolledBack));
}

#[test]
fn forced_recovery_voids_the_receipts_of_every_generation_that_the_shard_has_met() {
    let mut recovered = ShardMachine::create(ShardId(0), SETTINGS);
    let mut stale = copy_machine(&mut recovered);
    let first_receipt = extend_history(&mut recovered, 1, Receipt::default()).unwrap();
    recovered.start_generation();
    recovered.start_generation();
    let receipt = extend_history(&mut recovered, 1, first_receipt).unwrap();

    assert_eq!(extend_history(&mut stale, 1, receipt), Err(Rejection::RolledBack));
    stale.start_generation();
    assert_eq!(extend_history(&mut stale, 1, receipt).unwrap().generation, 3);
}

#[test]
fn evicted_writer_causes_no_false_report_and_a_recent_one_is_still_checked() {
    let mut machine = ShardMachine::create(ShardId(0), SETTINGS);
    let receipts: Vec<_> =
        (0..3000).map(|writer| extend_history(&mut machine, writer, Receipt::default()).unwrap()).collect();
    assert!(receipts.iter().all(|receipt| includes_receipt(&machine, *receipt)));
    let unknown_writer = WriterId::from_random(3000);
    assert!(!includes_receipt(&machine, Receipt { writer: unknown_writer, ..receipts[2999] }));
}

#[test]
fn location_fence_outlasts_a_restart_and_rejects_only_earlier_confirmations() {
    let create_version = |map_version, move_count| LocationVersion { map_version, move_count };
    let mut original = ShardMachine::create(ShardId(0), SETTINGS);
    for fence in [create_version(7, 1), create_version(5, 1)] {
        original.apply(Command::FenceLocation(fence)).unwrap();
    }
    let mut machine = copy_machine(&mut original);
    let purge = Purge { session: SessionId::new("acme").unwrap(), tombstone: ShardSequence(1), position: 0 };
    for command in [
        Command::ForgetGarbage(Vec::new()),
        Command::Archive(ArchiveCommand::Acknowledge { start_position: 1, end_position: 2, marks: Vec::new() }),
        Command::Archive(ArchiveCommand::FinishPurge { purge, uids: Vec::new() }),
    ] {
        for (map_version, move_count, is_fenced) in [(6, 0, true), (7, 0, true), (7, 1, false), (8, 0, false)] {
            let command = command.clone().bind_to_location(|| Some(create_version(map_version, move_count)));
            let rejection = machine.apply(command.clone()).err();
            assert_eq!(rejection == Some(Rejection::Fenced { last_lsn: None }), is_fenced, "{command:?}");
        }
    }
}

#[test]
fn forced_recovery_keeps_the_objects_of_reservations_that_the_lost_history_may_have_published() {
    let mut shard = Shard::new();
    let (owner, importer) = (shard.create_session("a", 1), shard.open_session("imported", 1));
    let reserved_packs = [shard.reserve_pack(&owner), shard.reserve_pack(&importer)];
    let aborted_pack = shard.reserve_pack(&owner);
    shard.apply(Command::Release { ownership: owner.ownership, packs: vec![aborted_pack] }).unwrap();
    shard.flush();
    shard.machine.start_generation();
    shard.restart();
    assert_eq!(shard.list_garbage(), [aborted_pack]);
    assert_eq!(reserved_packs.map(|pack| shard.get_pack_status(pack)), [PackStatus::Unallocated; 2]);
}

#[test]
fn report_of_an_earlier_generation_releases_no_pack_of_a_lost_backup() {
    let mut shard = Shard::new();
    let mut owner = shard.create_session("a", 1);
    let lost_pack = shard.promote_session(&mut owner).unwrap();
    shard.machine.start_generation();
    shard.machine.start_generation();
    let (owner, mut new_owner) = (shard.open_session("a", 1), shard.create_session("b", 1));
    let new_pack = shard.promote_session(&mut new_owner).unwrap();
    for ownership in [owner.ownership, new_owner.ownership] {
        shard.apply(Command::Delete(ownership)).unwrap();
    }
    shard.flush();
    shard.restart();
    shard.apply(Command::Archive(ArchiveCommand::ForgetLostBackup { generation: 1 })).unwrap();
    assert_eq!(shard.list_garbage(), [new_pack]);
    shard.apply(Command::Archive(ArchiveCommand::ForgetLostBackup { generation: 2 })).unwrap();
    assert_eq!(shard.list_garbage(), [lost_pack, new_pack]);
}

#[test]
fn snapshot_of_a_lost_state_keeps_a_pack_that_died_before_the_first_cut_after_the_recovery() {
    let mut shard = Shard::new();
    let mut owner = shard.create_session("a", 1);
    let pack = shard.promote_session(&mut owner).unwrap();
    shard.machine.configure_archive(60_000, 1);
    shard.machine.start_generation();
    let owner = shard.open_session("a", 1);
    let (session, uid) = (SessionId::new("a").unwrap(), owner.ownership.uid);
    shard.apply(Command::Delete(owner.ownership)).unwrap();
    // The lost history has started a base above the survivor's positions.
    let hold = RetentionLease { session, uid, lsn: Lsn(1), base_position: 1 << 40, ttl_ms: 60_000 };
    shard.apply(Command::Archive(ArchiveCommand::Hold(hold))).unwrap();
    shard.machine.configure_archive(0, 2);
    assert_eq!(shard.get_pack_status(pack), PackStatus::Retained);
}

fn get_archive_status(shard: &Shard) -> ArchiveStatus {
    expect_reply!(shard.query(Query::Archive(ArchiveQuery::GetStatus)), Reply::ArchiveStatus(status) => *status)
}

fn mark_cut(shard: &mut Shard, time_ms: u64) -> Cut {
    let cut = Cut { number: time_ms, time_ms };
    for command in [ArchiveCommand::AnnounceCut(cut), ArchiveCommand::MarkCut(cut)] {
        shard.apply(Command::Archive(command)).unwrap();
    }
    cut
}

#[test]
fn recording_after_an_unrecorded_cut_does_not_start_at_the_first_position_of_its_generation() {
    let mut shard = Shard::new();
    shard.machine.start_generation();
    mark_cut(&mut shard, 5);
    shard.restart();
    shard.machine.configure_archive(60_000, 6);
    assert_eq!(get_archive_status(&shard).start_position, get_first_position(1) + 1);
}

#[test]
fn restore_after_a_forced_recovery_lets_the_lost_history_expire_only_after_the_retention() {
    for awaits_restore in [true, false] {
        let mut shard = Shard::new();
        let archive_cut = |shard: &mut Shard, time_ms| {
            let cut = mark_cut(shard, time_ms);
            let ArchiveStatus { start_position, end_position, .. } = get_archive_status(shard);
            let (base_position, last_sequence) = (Some(start_position), ShardSequence::default());
            let marks = vec![CutMark { cut, previous_number: 0, base_position, last_sequence }];
            shard.apply(Command::Archive(ArchiveCommand::Acknowledge { start_position, end_position, marks })).unwrap();
        };
        if awaits_restore {
            shard.machine.await_restore();
        }
        shard.machine.configure_archive(60_000, 1);
        archive_cut(&mut shard, 2);
        // The lost history has run the restore in generation 1.
        shard.machine.start_generation();
        shard.machine.start_generation();
        archive_cut(&mut shard, 100_000);
        let point = RestorePoint { source: ClusterId(2), cut: Cut { number: 1, time_ms: 1 } };
        let prepare = RestoreCommand::Prepare { after: None, uids: Vec::new(), is_last: true };
        for command in [RestoreCommand::Begin { point, generation: 1 }, prepare, RestoreCommand::Finish] {
            shard.apply(Command::Archive(ArchiveCommand::Restore(command))).unwrap();
        }
        assert_eq!(get_archive_status(&shard).ranges_ms, []);
        archive_cut(&mut shard, 200_000);
        for (now_ms, is_expired) in [(259_999, false), (260_000, true)] {
            shard.apply(Command::Archive(ArchiveCommand::Expire { now_ms })).unwrap();
            assert_eq!(get_archive_status(&shard).expired_position > get_first_position(1), is_expired, "at {now_ms}");
        }
    }
}

/// The archiver answers `NotFound` with `Abandon`.
#[test]
fn damaged_queue_chunk_of_one_replica_causes_no_gap() {
    let mut shard = Shard::new();
    shard.machine.configure_archive(60_000, 1);
    mark_cut(&mut shard, 2);
    shard.flush();
    let query = Query::Archive(ArchiveQuery::ReadEvents { position: get_archive_status(&shard).start_position });
    shard.query(query.clone()).unwrap();
    let key = shard.storage.0.keys().find(|key| key.starts_with(b"j")).unwrap().clone();
    shard.storage.0.insert(key, "damaged".into());
    let result = ShardMachine::load(&shard.storage).unwrap().unwrap().query(&query).map(drop);
    assert_ne!(result, Err(Rejection::NotFound), "the replica reports queued events as gone");
}

/// A known issue: see journal/bug-bucket-outage-drops-backup-history.md.
#[test]
#[should_panic(expected = "has dropped the queue")]
fn known_issue_images_of_a_session_with_many_packs_leave_no_gap() {
    let mut shard = Shard::with_settings(ClusterSettings { hot_budget_bytes: 64 << 30, ..SETTINGS });
    let mut owner = shard.create_session("a", 1);
    shard.machine.configure_archive(60_000, 1);
    let start_position = get_archive_status(&shard).start_position;
    for step_index in 0..1_500 {
        let state = owner.get_next_state();
        let kind = EditKind::Commit { base: owner.state, state, summary: owner.summary };
        let edit = owner.create_edit(kind, Vec::new(), vec![owner.create_hot_pack(10)]);
        shard.edit_manifest(&mut owner, edit).unwrap();
        owner.state = state;
        assert_eq!(
            get_archive_status(&shard).start_position,
            start_position,
            "step {step_index} has dropped the queue"
        );
    }
}

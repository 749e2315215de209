//! The stored archive state of a shard whose backup has never run. See journal/stale-archive-state.md.

use quirelog_format::{ClusterId, ShardId};
use quirelog_protocol::shard::*;
use quirelog_state::ShardMachine;

use crate::expect_reply;
use crate::fixture::*;

const ARCHIVE_KEY: &[u8] = b"a";
const POINT: RestorePoint = RestorePoint { source: ClusterId(8), cut: Cut { number: 1, time_ms: 1 } };

fn create_shard(protocol_version: u32) -> Shard {
    Shard { machine: ShardMachine::create_at_version(ShardId(0), SETTINGS, protocol_version), ..Shard::new() }
}

fn get_status(shard: &Shard) -> ArchiveStatus {
    expect_reply!(shard.query(Query::Archive(ArchiveQuery::GetStatus)), Reply::ArchiveStatus(status) => *status)
}

fn compute_hash(shard: &mut Shard) -> u64 {
    expect_reply!(shard.apply(Command::Comparison(ComparisonCommand::ComputeHash)), Reply::StateHash(hash) => hash)
}

fn request_purge(shard: &mut Shard) {
    let owner = shard.create_session("a", SMALL_PAGE_COUNT);
    shard.apply(Command::Delete(owner.ownership)).unwrap();
    shard.apply(Command::Archive(ArchiveCommand::RequestPurge(parse_id("a")))).unwrap();
}

fn apply_restore_commands(shard: &mut Shard, commands: impl IntoIterator<Item = RestoreCommand>) {
    for command in commands {
        shard.apply(Command::Archive(ArchiveCommand::Restore(command))).unwrap();
    }
}

/// Returns a shard at version 4 that has flushed after `flushed_count` commands of a restore, and then completed it.
fn create_restored_shard(flushed_count: usize) -> Shard {
    let mut shard = create_shard(4);
    shard.machine.await_restore();
    let begin = RestoreCommand::Begin { point: POINT, generation: 1 };
    let mut commands = [begin, RestoreCommand::Finish, RestoreCommand::ReleaseWorkflows].into_iter();
    apply_restore_commands(&mut shard, commands.by_ref().take(flushed_count));
    shard.flush();
    apply_restore_commands(&mut shard, commands);
    shard
}

/// Flushes as 0.3.0 did while the archive's state was the default, and loads the result.
fn restart_without_archive_write(shard: &mut Shard) {
    shard.storage.write_changes(Box::new(shard.machine.flush().filter(|(key, _)| key != ARCHIVE_KEY)));
    shard.machine = ShardMachine::load(&shard.storage).unwrap().unwrap();
}

#[test]
fn released_restore_does_not_return_at_a_restart() {
    (0..3).for_each(|flushed_count| create_restored_shard(flushed_count).restart());
}

#[test]
fn comparison_keeps_a_purge_that_is_not_stale() {
    let (mut backed_up_shard, mut recovered_shard) = (create_shard(4), create_shard(4));
    backed_up_shard.machine.configure_archive(60_000, 1);
    recovered_shard.machine.start_generation();
    for mut shard in [backed_up_shard, recovered_shard, Shard::new()] {
        request_purge(&mut shard);
        compute_hash(&mut shard);
        assert_eq!(get_status(&shard).purges.len(), 1);
    }
}

#[test]
fn stale_restore_stage_of_an_earlier_release_rejects_no_session() {
    for flushed_count in [0, 1] {
        let mut shard = create_restored_shard(flushed_count);
        shard.create_session("a", SMALL_PAGE_COUNT);
        let expected_hash = compute_hash(&mut shard);
        restart_without_archive_write(&mut shard);
        assert_eq!(compute_hash(&mut shard), expected_hash, "flushed_count is {flushed_count}");
        shard.create_session("b", SMALL_PAGE_COUNT);
    }
}

#[test]
fn incomplete_restore_stays_incomplete_at_a_restart() {
    let mut shard = create_shard(4);
    shard.machine.await_restore();
    shard.restart();
    shard.machine.start_generation();
    shard.restart();
    shard.apply(Command::Archive(ArchiveCommand::ForgetLostBackup { generation: 1 })).unwrap();
    shard.restart();

    let mut shard = create_shard(4);
    apply_restore_commands(&mut shard, [RestoreCommand::Begin { point: POINT, generation: 1 }]);
    shard.restart();
}

#[test]
#[should_panic(expected = "the released restore has returned")]
fn known_issue_earlier_release_stored_a_released_restore_as_held() {
    let mut shard = create_restored_shard(2);
    restart_without_archive_write(&mut shard);
    assert_eq!(get_status(&shard).restore_stage, RestoreStage::Running, "the released restore has returned");
}

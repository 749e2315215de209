//! The time of each id's last delete, and its migration from the records of version 4.

use quirelog_format::{ClusterId, SessionUid, ShardId};
use quirelog_protocol::control::ClusterSettings;
use quirelog_protocol::shard::{
    ArchiveCommand, ArchiveEvent, ArchiveQuery, Command, Cut, DeleteRecord, LeaderCommand, Query, Reply,
    RestoreCommand, RestorePoint, ShardSequence,
};
use quirelog_state::{MemoryStorage, ShardMachine};

use crate::expect_reply;
use crate::fixture::{SETTINGS, Shard, assert_invalid, parse_id};

const UPGRADE: Command = Command::Leader(LeaderCommand::SetProtocolVersion(5));

fn create_released_shard(settings: ClusterSettings) -> Shard {
    Shard { machine: ShardMachine::create_at_version(ShardId(0), settings, 4), storage: MemoryStorage::default() }
}

fn find_time_ms(shard: &Shard, id: &str) -> Option<u64> {
    let reply = shard.query(Query::GetDeleteTime(parse_id(id))).ok()?;
    Some(expect_reply!(Ok::<_, ()>(reply), Reply::DeleteTime { time_ms } => time_ms))
}

fn delete_session(shard: &mut Shard, id: &str) {
    let owner = shard.create_session(id, 1);
    shard.apply(Command::Delete(owner.ownership)).unwrap();
}

fn build_released_record(id: &str, time_ms: u64) -> Command {
    Command::RecordDeletedKeys {
        session: parse_id(id),
        key_hashes: (u64::MAX - 4_095..=u64::MAX).collect(),
        is_complete: true,
        position_range: Some((1, 1)),
        previous_delete: ShardSequence(5),
        time_ms,
    }
}

/// Turns the backup on, and returns the records with which its base starts.
fn list_copied_records(shard: &mut Shard) -> Vec<DeleteRecord> {
    shard.apply(Command::Archive(ArchiveCommand::Configure { retention_ms: 1_000, time_ms: 8 })).unwrap();
    let status =
        expect_reply!(shard.query(Query::Archive(ArchiveQuery::GetStatus)), Reply::ArchiveStatus(status) => status);
    let (mut position, mut records) = (status.start_position, Vec::new());
    while position < status.end_position {
        let bytes = expect_reply!(shard.query(Query::Archive(ArchiveQuery::ReadEvents { position })), Reply::Blob(bytes) => bytes);
        let (event, remainder) = postcard::take_from_bytes(&bytes).unwrap();
        position += (bytes.len() - remainder.len()) as u64;
        if let ArchiveEvent::DeletedKeys { record, .. } = event {
            records.push(record);
        }
    }
    records
}

#[test]
fn late_copy_of_a_record_does_not_lower_the_time_and_only_the_first_dating_counts() {
    let mut shard = Shard::new();
    for time_ms in [10, 30, 10] {
        let previous_delete = ShardSequence::default();
        shard
            .apply(Command::RecordDeleteTime { session: parse_id("a"), previous_delete, time_ms, earliest_ms: Some(1) })
            .unwrap();
        delete_session(&mut shard, "a");
    }
    assert!(shard.query(Query::FindUndatedTombstone).is_err());
    delete_session(&mut shard, "undated");
    shard.restart();
    assert_eq!([find_time_ms(&shard, "a"), find_time_ms(&shard, "undated")], [Some(30), None]);
    assert_eq!(shard.query(Query::FindUndatedTombstone), Ok(Reply::Done));
    for time_ms in [50, 70, 40] {
        assert_eq!(shard.apply(Command::DateTombstones { time_ms }), Ok(Reply::DeleteTime { time_ms: 50 }));
        shard.restart();
    }
    assert_eq!([find_time_ms(&shard, "a"), find_time_ms(&shard, "undated")], [Some(30), Some(50)]);
    assert!(shard.query(Query::FindUndatedTombstone).is_err());
}

#[test]
fn upgrade_keeps_the_times_of_version_4_and_drops_its_hashes() {
    let mut shard = create_released_shard(SETTINGS);
    // The first ten deletes are of one id, and the later ones displace its hashes.
    for index in 0..200 {
        shard.apply(build_released_record(&index.max(9).to_string(), index)).unwrap();
    }
    shard.restart();
    shard.apply(UPGRADE).unwrap();
    shard.restart();
    assert_eq!(["8", "9", "199"].map(|id| find_time_ms(&shard, id)), [None, Some(9), Some(199)]);
    let is_recorded = |id, sequence| {
        let query = ArchiveQuery::CheckDeleteRecord { session: parse_id(id), uid: SessionUid(sequence) };
        shard.query(Query::Archive(query)).is_ok()
    };
    assert_eq!(
        [is_recorded("8", 5), is_recorded("9", 4), is_recorded("199", 4), is_recorded("199", 5)],
        [false, true, false, true]
    );
    assert_invalid(shard.apply(build_released_record("a", 1)), "obsolete");
    assert_eq!(list_copied_records(&mut shard), []);
}

#[test]
fn log_of_version_4_replays_the_copy_in_a_base_and_its_restore() {
    let hot_budget_bytes = u64::from(SETTINGS.shard_count) << 20;
    let mut source = create_released_shard(ClusterSettings { hot_budget_bytes, ..SETTINGS });
    for index in 0..100 {
        source.apply(build_released_record(&index.to_string(), index)).unwrap();
    }
    let records = list_copied_records(&mut source);
    assert_eq!((records.len(), records[0].keys.is_some(), records[99].keys.is_some()), (100, false, true));

    let mut target = create_released_shard(SETTINGS);
    let begin =
        RestoreCommand::Begin { point: RestorePoint { source: ClusterId(9), cut: Cut::default() }, generation: 1 };
    let add_records =
        |end_index: usize| RestoreCommand::AddDeletedKeys { first_index: 0, records: records[..end_index].to_vec() };
    for command in [begin.clone(), add_records(98), begin, add_records(100), add_records(98), RestoreCommand::Finish] {
        target.apply(Command::Archive(ArchiveCommand::Restore(command))).unwrap();
        target.restart();
    }
    target.apply(UPGRADE).unwrap();
    assert_eq!(["0", "99"].map(|id| find_time_ms(&target, id)), [Some(0), Some(99)]);
}

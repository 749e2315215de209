//! Any commands and queries that decode, applied to a shard. Every replica applies a logged command, so one that
//! panics, or leaves a state that cannot be loaded, would stop the shard for good.

#![no_main]

use bytes::Bytes;
use quirelog_format::{Checksum, ClusterId, CommitRecord, DatabaseState, Lsn, SessionId, ShardId};
use quirelog_protocol::control::{ClusterSettings, ServerId};
use quirelog_protocol::shard::{Command, OpenRequest, Query, Rejection, Reply};
use quirelog_state::{Answer, MemoryStorage, ShardMachine};

const SETTINGS: ClusterSettings =
    ClusterSettings { cluster_id: ClusterId(1), shard_count: 1, hot_budget_bytes: 4096, promotion_threshold_bytes: 64 };

#[derive(serde::Deserialize)]
enum Operation {
    Command(Command),
    Query(Query),
    Restart,
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| quirelog_fuzz::run_with_allocation_limit(|| check_input(input)));

fn check_input(input: &[u8]) {
    let (mut machine, mut storage) = (create_shard(), MemoryStorage::default());
    let mut input = input;
    while let Ok((operation, remainder)) = postcard::take_from_bytes(input) {
        input = remainder;
        match operation {
            Operation::Command(command) => resolve_answer(machine.apply(command), &storage),
            Operation::Query(query) => resolve_answer(machine.query(&query), &storage),
            Operation::Restart => restart_shard(&mut machine, &mut storage),
        }
    }
    restart_shard(&mut machine, &mut storage);
}

/// The shard has an open session with one record, whose ids and checksums take one byte each.
fn create_shard() -> ShardMachine {
    let mut machine = ShardMachine::create(ShardId(0), SETTINGS);
    let session = SessionId::new("a").unwrap();
    let open = OpenRequest { session, server: ServerId(0), assignment_version: 0, create: true, preload_bytes: 0 };
    let reply = machine.apply(Command::Open(open)).unwrap().resolve(&MemoryStorage::default());
    let Ok(Reply::Opened { epoch, image }) = reply else { panic!("expected Opened, got {reply:?}") };
    let record = CommitRecord {
        uid: image.uid,
        epoch,
        previous_checksum: Checksum(0),
        state: DatabaseState { lsn: Lsn(1), page_size: 512, page_count: 1, checksum: Checksum(0) },
        summary: image.summary,
        deltas: Bytes::from_static(&[1]),
    };
    assert!(machine.apply(Command::Commit(record)).is_ok());
    machine
}

fn resolve_answer(result: Result<Answer, Rejection>, storage: &MemoryStorage) {
    if let Ok(answer) = result {
        answer.resolve(storage).unwrap();
    }
}

fn restart_shard(machine: &mut ShardMachine, storage: &mut MemoryStorage) {
    storage.write_changes(machine.flush());
    assert_eq!(ShardMachine::load(storage).unwrap().as_ref(), Some(&*machine));
}

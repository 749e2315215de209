//! Measures a shard's state machine alone: `cargo bench -p quirelog-state`.

use std::time::{Duration, Instant};

use bytes::Bytes;
use quirelog_format::*;
use quirelog_protocol::control::{ClusterSettings, ServerId};
use quirelog_protocol::shard::*;
use quirelog_state::{Answer, MemoryStorage, MemoryStore, ShardMachine};

const COMMIT_COUNT: u32 = 500_000;
const DELTA_BYTES: usize = 1_200;
const FLUSH_BYTES: u64 = 16 << 20;

/// Creates sessions that each have one record, and returns those records.
fn create_shard(session_count: u64, delta_bytes: usize, is_sleeping: bool) -> (ShardMachine, Vec<CommitRecord>) {
    let settings = ClusterSettings { shard_count: 1, hot_budget_bytes: 64 << 30, ..MemoryStore::DEFAULT_SETTINGS };
    let mut machine = ShardMachine::create(ShardId(0), settings);
    let deltas = Bytes::from(vec![1; delta_bytes]);
    let create_session = |index| {
        let session = SessionId::new(&format!("ledger-{index}")).unwrap();
        let request =
            OpenRequest { session, server: ServerId(1), assignment_version: 1, create: true, preload_bytes: 0 };
        let Ok(Answer::Ready(Reply::Opened { epoch, image })) = machine.apply(Command::Open(request)) else { panic!() };
        let state = DatabaseState { lsn: Lsn(1), page_size: 4096, page_count: 100, checksum: Checksum(0) };
        let summary = WorkflowSummary { wake_at_ms: is_sleeping.then_some(index), ..WorkflowSummary::default() };
        let record = CommitRecord {
            uid: image.uid,
            epoch,
            previous_checksum: Checksum(0),
            state,
            summary,
            deltas: deltas.clone(),
        };
        assert!(machine.apply(Command::Commit(record.clone())).is_ok());
        record
    };
    let records = (0..session_count).map(create_session).collect();
    (machine, records)
}

fn measure_call<T>(total: &mut Duration, call: impl FnOnce() -> T) -> T {
    let started_at = Instant::now();
    let output = call();
    *total += started_at.elapsed();
    output
}

fn measure_commits(session_count: u64) {
    let (mut machine, mut records) = create_shard(session_count, DELTA_BYTES, false);
    let mut storage = MemoryStorage::default();
    storage.write_changes(machine.flush());
    let [mut apply_time, mut flush_time, mut encode_time, mut load_time] = [Duration::ZERO; 4];
    let mut write_count = 0;
    for batch_index in 0..COMMIT_COUNT / 100 {
        let create_command = |index: u32| {
            // The fifth power of a uniform value approximates Zipf with s = 0.8.
            let uniform = xxhash_rust::xxh3::xxh3_64(&(batch_index * 100 + index).to_le_bytes()) as f64 / 2f64.powi(64);
            let record = &mut records[(uniform.powi(5) * session_count as f64) as usize];
            record.state.lsn = record.state.lsn.next();
            Command::Commit(record.clone())
        };
        let commands: Vec<Command> = (0..100).map(create_command).collect();
        assert!(measure_call(&mut apply_time, || commands.into_iter().all(|command| machine.apply(command).is_ok())));
        if machine.get_unflushed_bytes() >= FLUSH_BYTES {
            let changes = measure_call(&mut flush_time, || machine.flush());
            let encoded_changes =
                changes.map(|(key, value)| (key.clone(), value.map(|value| value.encode(&key).into())));
            let writes: Vec<_> = measure_call(&mut encode_time, || encoded_changes.collect());
            write_count += writes.len();
            storage.write_changes(Box::new(writes.into_iter()));
        }
    }
    let loaded = measure_call(&mut load_time, || ShardMachine::load(&storage).unwrap().unwrap());
    println!(
        "{session_count} sessions, per commit: apply {:?}, flush {:?}, encode {:?}, {:.2} values; load of {} MiB: {load_time:?}",
        apply_time / COMMIT_COUNT,
        flush_time / COMMIT_COUNT,
        encode_time / COMMIT_COUNT,
        write_count as f64 / f64::from(COMMIT_COUNT),
        loaded.get_usage().hot_bytes >> 20,
    );
}

fn measure_list_due() {
    let (machine, _) = create_shard(1_000_000, 0, true);
    for (until_ms, slot_count) in [(0, SLOT_COUNT / 60), (u64::MAX, SLOT_COUNT / 60), (0, SLOT_COUNT)] {
        let query = Query::ListDue { slots: (0..slot_count).map(SlotId).collect(), until_ms, limit: 256 };
        let mut total = Duration::ZERO;
        assert!((0..100).all(|_| measure_call(&mut total, || machine.query(&query).is_ok())));
        println!("ListDue of {slot_count} slots until {until_ms}, 1,000,000 sleeping sessions: {:?}", total / 100);
    }
}

fn main() {
    measure_commits(50_000);
    measure_commits(6_250);
    measure_list_due();
}

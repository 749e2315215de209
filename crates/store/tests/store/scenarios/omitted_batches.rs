//! Appends that name the batches which their owner has sent to the follower, and checkpoints without a collection.

use quirelog_faults::{Defect, set_thread_defect};
use quirelog_format::{CommitRecord, Compression, PackId, PackInfo, PageNumber, ShardId, Tier};
use quirelog_protocol::envelope::{CommandBatch, RequestBody};
use quirelog_protocol::shard::{Command, Edit, EditKind, KnownHistory, NewPack, Reply};

use super::cluster::{Cluster, SHARD, unwrap_reply, wrap_command};
use super::direct_commits::*;
use super::direct_load::{SERVER, create_status_request, create_vote_request};
use crate::ledger::Ledger;

/// Below the limit of the buffers.
const LARGE_DELTA_BYTES: usize = 6 << 10;

pub fn create_batch_request(records: &[CommitRecord]) -> RequestBody {
    let commands: Vec<_> = records.iter().cloned().map(Command::Commit).collect();
    let batch = CommandBatch::encode(&commands);
    RequestBody::VoteOnCommits { shard: ShardId(0), server: Some(SERVER), known: KnownHistory::default(), batch }
}

/// No time passes, so no timeout has a part in it. Returns the hot bytes of each of `nodes`.
fn apply_buffered_records(cluster: &mut Cluster, nodes: [u64; 3]) -> [u64; 3] {
    // The second collection tells the followers that the first one's entries are committed.
    for _ in 0..2 {
        let response = cluster.send_request(nodes[0], create_status_request());
        while cluster.run_round() {}
        unwrap_reply(response.poll_response().unwrap());
    }
    nodes.map(|node| cluster.get_replica(node, SHARD).unwrap().usage.unwrap().hot_bytes)
}

#[test]
fn leader_sends_a_batch_only_to_the_follower_that_lacks_it() {
    for holder_count in [3, 2] {
        let (mut cluster, ledger, roles) = create_cluster();
        let [initial_bytes, ..] = apply_buffered_records(&mut cluster, roles);
        let deltas = vec![7; LARGE_DELTA_BYTES].into();
        let request = create_batch_request(&[CommitRecord { deltas, ..ledger.create_record(2) }]);
        for &node in &roles[..holder_count] {
            assert_eq!(request_vote(&mut cluster, node, request.clone()), Some(true));
        }
        (cluster.frame_bytes, cluster.batch_request_count) = (0, 0);
        let hot_bytes = apply_buffered_records(&mut cluster, roles);
        assert!(hot_bytes.iter().all(|&size_bytes| size_bytes > initial_bytes + LARGE_DELTA_BYTES as u64));
        assert_eq!([cluster.frame_bytes / LARGE_DELTA_BYTES, cluster.batch_request_count], [3 - holder_count; 2]);
    }
}

fn apply_unequal_batches_with_the_same_first_record() -> [u64; 3] {
    let (mut cluster, ledger, roles) = create_cluster();
    let records = [2, 3].map(|lsn| ledger.create_record(lsn));
    for (node, record_count) in roles.into_iter().zip([2, 2, 1]) {
        assert_eq!(request_vote(&mut cluster, node, create_batch_request(&records[..record_count])), Some(true));
    }
    apply_buffered_records(&mut cluster, roles)
}

#[test]
fn follower_that_holds_a_part_of_a_batch_applies_all_of_it() {
    let hot_bytes = apply_unequal_batches_with_the_same_first_record();
    assert_eq!(hot_bytes, [hot_bytes[0]; 3]);
    set_thread_defect(Some(Defect::IdentifyBatchByFirstRecord));
    assert!(apply_unequal_batches_with_the_same_first_record()[2] < hot_bytes[2]);
}

#[test]
fn batches_that_reach_the_leader_out_of_order_are_applied_in_order() {
    let (mut cluster, mut ledger, [leader, first, _]) = create_cluster();
    let records: Vec<_> = (2..=7).map(|lsn| ledger.create_record(lsn)).collect();
    for batch in records.chunks(2) {
        assert_eq!(request_vote(&mut cluster, first, create_batch_request(batch)), Some(true));
    }
    for indexes in [4..6, 1..3, 0..2, 2..4] {
        request_vote(&mut cluster, leader, create_batch_request(&records[indexes]));
    }
    ledger.acknowledged_count = 7;
    cluster.kill_node(first);
    assert_successor_opens_everything(&mut cluster, &ledger);
}

#[test]
fn record_outlives_a_leader_that_dies_before_it_sends_the_omitted_batch() {
    let (mut cluster, mut ledger, [leader, first, _]) = create_cluster();
    commit_directly(&mut cluster, &mut ledger, [leader, first]);
    cluster.batch_request_count = 0;
    cluster.send_request(leader, create_status_request());
    while cluster.batch_request_count == 0 {
        assert!(cluster.run_round(), "the second follower has not asked for the batch");
    }
    cluster.kill_node(leader);
    assert_successor_opens_everything(&mut cluster, &ledger);
}

#[test]
fn follower_gets_an_entry_whose_batch_the_leader_has_evicted() {
    let (mut cluster, mut ledger, roles @ [leader, first, second]) = create_cluster();
    // Its requests arrive after the entry cache has been replaced.
    cluster.send_delays.insert(second, 10);
    for _ in 0..10 {
        commit_directly(&mut cluster, &mut ledger, [leader, first]);
        apply_buffered_records(&mut cluster, roles);
    }
    cluster.send_delays.clear();
    let applied_index = cluster.get_replica(leader, SHARD).unwrap().applied_index;
    cluster.wait_until(|cluster| cluster.get_replica(second, SHARD).unwrap().applied_index >= applied_index);
    let hot_bytes = apply_buffered_records(&mut cluster, roles);
    assert_eq!((hot_bytes, cluster.snapshot_chunk_count), ([hot_bytes[0]; 3], 0));
}

#[test]
fn log_keeps_up_with_slow_round_trips_while_each_follower_lacks_some_batches() {
    for delay_ticks in [1, 5, 8] {
        let (mut cluster, mut ledger, roles @ [leader, first, second]) = create_cluster();
        cluster.send_delays = roles.map(|node| (node, delay_ticks)).into();
        // A log that falls behind fills the leader's buffer, which then refuses its vote.
        for follower in [first, second].repeat(50) {
            assert_eq!(request_vote(&mut cluster, leader, create_vote_request(&ledger)), Some(true));
            request_vote(&mut cluster, follower, create_vote_request(&ledger));
            ledger.acknowledged_count += 1;
            cluster.run_ticks(3);
        }
        assert!(cluster.batch_request_count >= 50, "{} batch requests", cluster.batch_request_count);
        let response = cluster.send_request(leader, create_status_request());
        cluster.run_ticks(10 * delay_ticks);
        let Reply::Status(status) = unwrap_reply(response.poll_response().unwrap()) else { panic!("no status") };
        assert_eq!(status.state.lsn.0, ledger.acknowledged_count);
    }
}

#[test]
fn follower_repeats_a_lost_request_for_a_batch() {
    let (mut cluster, mut ledger, [leader, first, second]) = create_cluster();
    commit_directly(&mut cluster, &mut ledger, [leader, first]);
    cluster.send_delays.insert(second, 1);
    cluster.batch_request_count = 0;
    cluster.send_request(leader, create_status_request());
    while cluster.run_round() {}
    cluster.isolated_nodes.insert(second);
    cluster.run_ticks(1);
    cluster.isolated_nodes.clear();
    assert_eq!(cluster.batch_request_count, 0);
    let applied_index = cluster.get_replica(leader, SHARD).unwrap().applied_index;
    cluster.wait_until(|cluster| cluster.get_replica(second, SHARD).unwrap().applied_index >= applied_index);
    assert_eq!(cluster.batch_request_count, 1);
}

fn create_checkpoint(ledger: &Ledger) -> Command {
    let kind = EditKind::Checkpoint(ledger.create_record(ledger.acknowledged_count).state);
    let info = PackInfo {
        id: PackId(0),
        tier: Tier::Hot,
        is_warm_set: false,
        compression: Compression::Zstd,
        size_bytes: 100,
        index_size_bytes: 10,
        index_hash: 0,
        first_page: PageNumber(1),
        last_page: PageNumber(1),
        page_count: 1,
    };
    let add = vec![NewPack::Inline { info, blob: vec![0; 100].into() }];
    Command::Edit(Edit { ownership: ledger.ownership, manifest_version: 0, kind, remove: Vec::new(), add })
}

#[test]
fn checkpoint_needs_a_collection_only_if_the_leader_lacks_its_record() {
    for has_record in [true, false] {
        let (mut cluster, mut ledger, [leader, first, second]) = create_cluster();
        commit_directly(&mut cluster, &mut ledger, [first, if has_record { leader } else { second }]);
        let checkpoint = create_checkpoint(&ledger);
        // The checkpoint must not drop a later record that the log lacks.
        assert_eq!(request_vote(&mut cluster, first, create_vote_request(&ledger)), Some(true));
        cluster.collection_request_count = 0;
        let response = cluster.send_request(leader, wrap_command(&checkpoint));
        while cluster.run_round() {}
        assert!(matches!(unwrap_reply(response.poll_response().unwrap()), Reply::Edited(_)));
        assert_eq!(cluster.collection_request_count == 0, has_record);
        let Reply::Status(status) = unwrap_reply(cluster.call_leader(create_status_request())) else {
            panic!("no status")
        };
        assert_eq!(status.state.lsn.0, ledger.acknowledged_count + 1);
    }
}

//! Raft entries whose records are on disk only in the commit buffer.

use quirelog_protocol::control::NodeId;
use quirelog_store::memory::DiskImage;
use quirelog_store::node::force_recovery;
use quirelog_store::storage::Entry;

use super::cluster::{Cluster, LONG_WAIT_TICKS, SHARD};
use super::direct_commits::*;
use super::direct_load::create_vote_request;
use crate::ledger::Ledger;

/// More than the entry cache holds, and fewer than the log retains.
const RECORD_COUNT: u64 = 16;

/// Sends each record to every running node, and waits until it is in the log and has left the buffers.
fn commit_and_apply(cluster: &mut Cluster, ledger: &mut Ledger, record_count: u64) {
    for _ in 0..record_count {
        for node in cluster.list_running_nodes() {
            assert_eq!(request_vote(cluster, node, create_vote_request(ledger)), Some(true));
        }
        ledger.acknowledged_count += 1;
        cluster.wait_until(|cluster| {
            let mut nodes = cluster.list_running_nodes().into_iter();
            nodes.all(|node| cluster.get_replica(node, SHARD).unwrap().buffered_bytes == 0)
        });
    }
}

fn count_copies_in_log(image: &DiskImage, lsn: u64) -> usize {
    let deltas = lsn.to_le_bytes().repeat(32);
    let entries = image.entries.values().flat_map(|entries| entries.values());
    entries.filter(|entry| entry.data.windows(deltas.len()).any(|window| window == deltas)).count()
}

/// A restart of the first follower must read the records from its log.
fn create_unflushed_references() -> (Cluster, Ledger, [u64; 3]) {
    let (mut cluster, mut ledger, roles) = create_cluster();
    commit_and_apply(&mut cluster, &mut ledger, 2);
    let replica = cluster.get_replica(roles[1], SHARD).unwrap();
    assert!(replica.flushed_index < replica.applied_index);
    (cluster, ledger, roles)
}

#[test]
fn record_is_written_to_each_log_once_and_leaves_it_with_its_raft_entry() {
    let (mut cluster, mut ledger, roles) = create_cluster();
    commit_and_apply(&mut cluster, &mut ledger, RECORD_COUNT);
    for tick_count in [0, LONG_WAIT_TICKS] {
        cluster.run_ticks(tick_count);
        assert_eq!(roles.map(|node| count_copies_in_log(&cluster.copy_disk(node), ledger.acknowledged_count)), [1; 3]);
    }
    cluster.wait_until(|cluster| {
        roles.iter().all(|&node| cluster.copy_disk(node).entries[&SHARD.get_buffer_log()].is_empty())
    });
}

#[test]
fn references_outlast_restarts_and_a_forced_recovery() {
    let (mut cluster, ledger, [leader, first, second]) = create_unflushed_references();
    cluster.stalled_jobs.insert(first);
    for _ in 0..2 {
        cluster.run_ticks(LONG_WAIT_TICKS / 2);
        cluster.kill_node(first);
        cluster.start_node(first);
        cluster.stalled_jobs.insert(first);
        assert_eq!(cluster.get_replica(first, SHARD).unwrap().load_error, None);
    }
    (1..=3).for_each(|node| cluster.kill_node(node));
    force_recovery(&cluster.get_disk(first).to_disks(), NodeId(first), &[leader, second].map(NodeId)).unwrap();
    cluster.start_node(first);
    assert_successor_opens_everything(&mut cluster, &ledger);
}

#[test]
fn lagging_follower_gets_whole_entries_from_the_log_of_a_restarted_leader() {
    let (mut cluster, mut ledger, [leader, first, second]) = create_cluster();
    cluster.kill_node(second);
    wait_for_ensemble(&mut cluster, &[leader, first]);
    commit_and_apply(&mut cluster, &mut ledger, RECORD_COUNT);
    for node in [leader, first] {
        cluster.kill_node(node);
        cluster.start_node(node);
    }
    cluster.run_ticks(LONG_WAIT_TICKS);
    cluster.start_node(second);
    cluster.wait_until_settled();
    assert_eq!(cluster.snapshot_chunk_count, 0);
    assert_eq!(count_copies_in_log(&cluster.copy_disk(second), 2), 1);
}

#[test]
fn replica_whose_referenced_record_is_missing_or_replaced_is_rebuilt() {
    for is_replaced in [false, true] {
        let (mut cluster, ledger, [_, follower, _]) = create_unflushed_references();
        let mut image = cluster.copy_disk(follower);
        let entries = image.entries.get_mut(&SHARD.get_buffer_log()).unwrap();
        let (index, entry) = entries.pop_first().unwrap();
        let other_data = entries.values().next().unwrap().data.clone();
        entries.extend(is_replaced.then_some((index, Entry { data: other_data, ..entry })));
        cluster.restore_node(follower, image);
        assert!(cluster.get_replica(follower, SHARD).unwrap().load_error.is_some());
        cluster.wait_until_settled();
        assert_successor_opens_everything(&mut cluster, &ledger);
    }
}

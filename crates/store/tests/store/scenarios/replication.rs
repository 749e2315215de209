//! Commits, reads, elections and catching up, on intact disks.

use bytes::Bytes;
use quirelog_format::ShardId;
use quirelog_protocol::control::NodeId;
use quirelog_protocol::envelope::{CommandBatch, RequestBody, ResponseBody};
use quirelog_store::node::Input;
use quirelog_store::storage::{GroupId, LogWrite};

use super::cluster::{Cluster, LONG_WAIT_TICKS, SHARD};

#[test]
fn single_store_survives_a_power_loss() {
    let mut cluster = Cluster::create(1);
    cluster.commit_records(50);
    cluster.cut_power(1);
    cluster.start_node(1);
    cluster.assert_nothing_lost();
}

#[test]
fn any_two_nodes_resume_after_a_crash_of_all_that_follows_a_promotion() {
    let groups = [GroupId::CONTROL, SHARD];
    for started_nodes in [[1, 2], [1, 3], [2, 3]] {
        let mut cluster = Cluster::create(2);
        cluster.commit_records(5);
        cluster.start_node(3);
        cluster.wait_until(|cluster| {
            let has_three_voters = |node, group| {
                cluster.get_replica(node, group).is_some_and(|status| status.membership.voters.len() == 3)
            };
            (1..=3).all(|node| groups.iter().all(|&group| has_three_voters(node, group)))
        });
        (1..=3).for_each(|node| cluster.kill_node(node));
        started_nodes.into_iter().for_each(|node| cluster.start_node(node));
        cluster.wait_until(|cluster| groups.iter().all(|&group| cluster.find_leader(group).is_some()));
        cluster.assert_nothing_lost();
    }
}

#[test]
fn commit_waits_for_an_fsync_on_a_quorum() {
    let mut cluster = Cluster::create(3);
    let [leader, first, second] = cluster.get_roles();
    cluster.stalled_logs.extend([first, second]);
    let pending = cluster.send_request(leader, cluster.create_commit_request());
    cluster.run_ticks(LONG_WAIT_TICKS);
    assert_eq!(pending.poll_response(), None);
    cluster.stalled_logs.remove(&second);
    cluster.run_ticks(1);
    cluster.record_acknowledgement(pending.poll_response().unwrap());
}

#[test]
fn leader_replicates_during_its_own_fsync() {
    let mut cluster = Cluster::create(3);
    let [leader, follower, _] = cluster.get_roles();
    let last_index = cluster.get_replica(follower, SHARD).unwrap().last_index;
    cluster.stalled_logs.insert(leader);
    cluster.send_request(leader, cluster.create_commit_request());
    cluster.run_ticks(1);
    assert_eq!(cluster.get_replica(follower, SHARD).unwrap().last_index, last_index + 1);
}

#[test]
fn leader_with_a_stalled_disk_hands_over() {
    let mut cluster = Cluster::create(3);
    let [leader, ..] = cluster.get_roles();
    cluster.stalled_logs.insert(leader);
    cluster.assert_nothing_lost();
    assert_ne!(cluster.find_leader(SHARD), Some(leader));
}

#[test]
fn closed_connection_triggers_an_election_without_a_timeout() {
    let mut cluster = Cluster::create(3);
    let [leader, successor, _] = cluster.get_roles();
    cluster.kill_node(leader);
    cluster.run_ticks(1);
    assert_eq!(cluster.find_leader(SHARD), Some(successor));
}

#[test]
fn lagging_successor_does_not_delay_the_election_by_a_timeout() {
    let mut cluster = Cluster::create(3);
    let [leader, lagging, current] = cluster.get_roles();
    cluster.isolated_nodes.insert(lagging);
    cluster.commit_records(1);
    cluster.isolated_nodes.clear();
    cluster.kill_node(leader);
    cluster.run_ticks(5);
    assert_eq!(cluster.find_leader(SHARD), Some(current));
}

#[test]
fn closed_connection_or_isolation_of_a_follower_does_not_depose_a_live_leader() {
    let mut cluster = Cluster::create(3);
    let [leader, follower, _] = cluster.get_roles();
    let term = cluster.get_replica(leader, SHARD).unwrap().term;
    cluster.send_input(follower, Input::PeerClosed(NodeId(leader)));
    cluster.run_ticks(10);
    cluster.isolated_nodes.insert(follower);
    cluster.run_ticks(LONG_WAIT_TICKS);
    cluster.isolated_nodes.clear();
    cluster.wait_until_settled();
    assert_eq!(cluster.get_replica(leader, SHARD).unwrap().term, term);
}

#[test]
fn isolated_leader_answers_neither_queries_nor_commands() {
    let mut cluster = Cluster::create(3);
    let [leader, ..] = cluster.get_roles();
    cluster.isolated_nodes.insert(leader);
    let query = cluster.send_request(leader, cluster.create_load_request());
    let command = cluster.send_request(leader, cluster.create_commit_request());
    cluster.run_ticks(51);
    assert_ne!(cluster.find_leader(SHARD), Some(leader));
    cluster.commit_records(3);
    cluster.run_ticks(LONG_WAIT_TICKS);
    assert!(matches!(query.poll_response(), Some(ResponseBody::NotLeader { .. })));
    assert!(matches!(command.poll_response(), Some(ResponseBody::NotLeader { .. })));
    cluster.isolated_nodes.clear();
    cluster.assert_replica_complete(leader);
}

#[test]
fn proposals_beyond_the_limit_are_refused() {
    let mut cluster = Cluster::create(3);
    let [leader, ..] = cluster.get_roles();
    let requests: Vec<_> = (0..100).map(|_| cluster.send_request(leader, cluster.create_commit_request())).collect();
    assert_eq!(requests[0].poll_response(), None);
    assert_eq!(requests[99].poll_response(), Some(ResponseBody::Busy));
    cluster.assert_nothing_lost();
}

#[test]
fn malformed_batch_fails_without_stopping_a_replica() {
    let mut cluster = Cluster::create(3);
    let batch = CommandBatch(Bytes::from_static(&[0xff; 9]));
    let [leader, ..] = cluster.get_roles();
    let last_index = cluster.get_replica(leader, SHARD).unwrap().last_index;
    let response = cluster.call_leader(RequestBody::Commands { shard: ShardId(0), batch });
    assert!(matches!(response, ResponseBody::Failed(message) if message.contains("malformed")));
    assert_eq!(cluster.get_replica(leader, SHARD).unwrap().last_index, last_index);
    cluster.assert_nothing_lost();
    assert!(cluster.fatal_errors.is_empty());
}

#[test]
fn replica_stops_at_a_committed_entry_that_it_cannot_decode() {
    let mut cluster = Cluster::create(3);
    let [_, follower, _] = cluster.get_roles();
    cluster.commit_records(1);
    let index = cluster.get_replica(follower, SHARD).unwrap().last_index;
    cluster.kill_node(follower);
    let log = cluster.get_disk(follower).to_disks().log;
    let mut entries = log.read_entries(SHARD, index..index + 1, usize::MAX).unwrap();
    // The tag of a command that a later release could add.
    entries[0].data = Bytes::from_static(&[0x7f]);
    let (_, record) = log.read_records().unwrap().into_iter().find(|(group, _)| *group == SHARD).unwrap();
    let write = LogWrite { group: SHARD, clear: false, entries, truncate_before: None, record };
    log.write(log.read_stamp().unwrap().unwrap(), &[write]).unwrap();

    cluster.start_node(follower);
    cluster.wait_until(|cluster| cluster.fatal_errors.contains_key(&follower));
    let message = cluster.fatal_errors[&follower].to_string();
    assert!(message.contains(&format!("cannot decode entry {index} of shard-0")), "{message}");
    cluster.assert_nothing_lost();
}

#[test]
fn briefly_absent_follower_catches_up_from_the_log_on_disk() {
    let mut cluster = Cluster::create(3);
    let [_, follower, _] = cluster.get_roles();
    cluster.kill_node(follower);
    cluster.commit_records(25);
    cluster.start_node(follower);
    cluster.assert_replica_complete(follower);
    assert_eq!(cluster.snapshot_chunk_count, 0);
}

#[test]
fn follower_catches_up_after_a_full_window_of_lost_appends() {
    let mut cluster = Cluster::create(3);
    let [_, follower, _] = cluster.get_roles();
    cluster.commit_records(1);
    cluster.isolated_nodes.insert(follower);
    cluster.commit_records(70);
    cluster.isolated_nodes.clear();
    cluster.assert_replica_complete(follower);
}

#[test]
fn crash_at_any_point_of_a_snapshot_loses_nothing() {
    for round_count in (0..200).step_by(3) {
        let mut cluster = Cluster::create(3);
        let [_, follower, _] = cluster.get_roles();
        cluster.kill_node(follower);
        cluster.commit_records(90);
        cluster.start_node(follower);
        while cluster.snapshot_chunk_count == 0 {
            if !cluster.run_round() {
                cluster.advance_clock();
                assert!(cluster.tick < 1_000, "no snapshot was sent");
            }
        }
        for _ in 0..round_count {
            cluster.run_round();
        }
        cluster.kill_node(follower);
        cluster.start_node(follower);
        cluster.wait_until(|cluster| cluster.get_replica(follower, SHARD).unwrap().applied_index > 90);
        cluster.assert_replica_complete(follower);
    }
}

#[test]
fn query_during_a_flush_sees_the_flushed_records() {
    let mut cluster = Cluster::create(1);
    cluster.commit_records(20);
    cluster.stalled_jobs.insert(1);
    cluster.commit_records(20);
    let pending = cluster.send_request(1, cluster.create_load_request());
    cluster.run_ticks(1);
    cluster.stalled_jobs.clear();
    cluster.run_ticks(1);
    cluster.assert_complete(pending.poll_response().unwrap());
}

#[test]
fn stalled_flush_blocks_truncation_and_then_commits() {
    let mut cluster = Cluster::create(1);
    let first_index = cluster.get_replica(1, SHARD).unwrap().first_index;
    cluster.stalled_jobs.insert(1);
    let is_blocked = (0..200).any(|_| {
        let pending = cluster.send_request(1, cluster.create_commit_request());
        cluster.run_ticks(1);
        pending.poll_response().map(|response| cluster.record_acknowledgement(response)).is_none()
    });
    assert!(is_blocked);
    assert_eq!(cluster.get_replica(1, SHARD).unwrap().first_index, first_index);
    cluster.kill_node(1);
    cluster.start_node(1);
    cluster.assert_nothing_lost();
}

#[test]
fn idle_group_empties_its_log() {
    let mut cluster = Cluster::create(3);
    cluster.commit_records(1);
    cluster.wait_until(|cluster| (1..=3).all(|node| cluster.copy_disk(node).entries[&SHARD].is_empty()));
    cluster.commit_records(1);
    let [leader, ..] = cluster.get_roles();
    cluster.send_input(leader, Input::Truncate(SHARD));
    cluster.run_ticks(10);
    assert!(cluster.copy_disk(leader).entries[&SHARD].is_empty());
    (1..=3).for_each(|node| cluster.kill_node(node));
    (1..=3).for_each(|node| cluster.start_node(node));
    cluster.assert_nothing_lost();
}

//! Failed writes, lost files, and slow disks and networks.

use quirelog_protocol::envelope::ResponseBody;
use quirelog_store::node::Input;
use quirelog_store::storage::DiskError;

use super::cluster::{Cluster, LONG_WAIT_TICKS, PendingResponse, SHARD};

#[test]
fn failed_write_stops_the_node_and_acknowledges_nothing() {
    let mut cluster = Cluster::create(3);
    let [leader, ..] = cluster.get_roles();
    cluster.commit_records(20);
    (1..=3).for_each(|node| cluster.get_disk(node).image.lock().is_failing = true);
    let pending = cluster.send_request(leader, cluster.create_commit_request());
    cluster.wait_until(|cluster| cluster.fatal_errors.len() >= 2);
    assert!(matches!(cluster.fatal_errors[&leader], DiskError::Io(_)));
    assert!(matches!(pending.poll_response(), Some(ResponseBody::NotLeader { .. })));
    for node in 1..=3 {
        cluster.kill_node(node);
        cluster.get_disk(node).image.lock().is_failing = false;
        cluster.start_node(node);
    }
    cluster.assert_nothing_lost();
}

#[test]
fn corrupt_log_entry_at_start_rebuilds_the_replica() {
    let mut cluster = Cluster::create(3);
    let [_, follower, _] = cluster.get_roles();
    cluster.commit_records(3);
    let mut image = cluster.copy_disk(follower);
    image.entries.get_mut(&SHARD).unwrap().pop_last();
    cluster.restore_node(follower, image);
    cluster.assert_replica_complete(follower);
    assert!(cluster.snapshot_chunk_count > 0);
}

#[test]
fn lost_applied_state_rebuilds_the_replica() {
    let mut cluster = Cluster::create(3);
    let [leader, ..] = cluster.get_roles();
    cluster.commit_records(100);
    let mut image = cluster.copy_disk(leader);
    image.maps.clear();
    cluster.restore_node(leader, image);
    cluster.assert_replica_complete(leader);
}

#[test]
fn only_copy_that_cannot_be_loaded_stops_the_node_and_keeps_its_log() {
    let mut cluster = Cluster::create(1);
    cluster.commit_records(30);
    let mut image = cluster.copy_disk(1);
    let intact_maps = std::mem::take(&mut image.maps);
    cluster.restore_node(1, image);
    assert!(matches!(cluster.fatal_errors[&1], DiskError::Corrupt(_)));
    cluster.get_disk(1).image.lock().maps = intact_maps;
    cluster.start_node(1);
    cluster.assert_nothing_lost();
}

/// Commits one record at a time for 30 s, while each log write of `slow_node` takes `fsync_ticks`. Returns the ticks
/// that each commit took.
fn commit_beside_slow_disk(cluster: &mut Cluster, slow_node: u64, fsync_ticks: u64) -> Vec<u64> {
    let (mut durations, mut start_tick, mut pending) = (Vec::new(), cluster.tick, None);
    for tick in 1..=1_500 {
        if pending.is_none() {
            let leader = cluster.find_leader(SHARD);
            pending = leader.map(|leader| cluster.send_request(leader, cluster.create_commit_request()));
        }
        cluster.stalled_logs = Some(slow_node).filter(|_| tick % fsync_ticks != 0).into_iter().collect();
        cluster.run_ticks(1);
        let Some(response) = pending.as_ref().and_then(PendingResponse::poll_response) else { continue };
        pending = None;
        if !matches!(response, ResponseBody::NotLeader { .. }) {
            cluster.record_acknowledgement(response);
            durations.push(cluster.tick - std::mem::replace(&mut start_tick, cluster.tick));
        }
    }
    cluster.stalled_logs.clear();
    durations
}

#[test]
fn slow_follower_delays_no_commit() {
    let mut cluster = Cluster::create(3);
    let [_, follower, _] = cluster.get_roles();
    assert_eq!(commit_beside_slow_disk(&mut cluster, follower, 20), [1; 1_500]);
}

#[test]
fn leadership_leaves_a_slow_disk_once_and_returns_after_it_recovers() {
    for fsync_ticks in [3, 5, 10, 20, 50] {
        let mut cluster = Cluster::create(3);
        let [leader, ..] = cluster.get_roles();
        let term = cluster.get_replica(leader, SHARD).unwrap().term;
        let durations = commit_beside_slow_disk(&mut cluster, leader, fsync_ticks);
        let delay_ticks: u64 = durations.iter().map(|duration| duration - 1).sum();
        assert!(delay_ticks <= 50, "commits were delayed by {delay_ticks} ticks with fsync_ticks {fsync_ticks}");
        assert_eq!(cluster.get_replica(leader, SHARD).unwrap().term, term + 1);
        cluster.wait_until(|cluster| cluster.find_leader(SHARD) == Some(leader));
        cluster.assert_nothing_lost();
    }
}

#[test]
fn leadership_leaves_a_slow_network_once_and_returns_after_it_recovers() {
    let mut cluster = Cluster::create(3);
    let [leader, ..] = cluster.get_roles();
    let term = cluster.get_replica(leader, SHARD).unwrap().term;
    cluster.send_delays.insert(leader, 2);
    cluster.wait_until(|cluster| cluster.find_leader(SHARD).is_some_and(|successor| successor != leader));
    cluster.run_ticks(1_500);
    assert_eq!(cluster.get_replica(leader, SHARD).unwrap().term, term + 1);
    cluster.send_delays.clear();
    cluster.wait_until(|cluster| cluster.find_leader(SHARD) == Some(leader));
    cluster.assert_nothing_lost();
}

#[test]
fn leadership_stays_if_no_two_other_voters_are_near_each_other() {
    for slow_roles in [&[1][..], &[0, 1], &[1, 2], &[0, 1, 2]] {
        let mut cluster = Cluster::create(3);
        let roles = cluster.get_roles();
        let term = cluster.get_replica(roles[0], SHARD).unwrap().term;
        cluster.send_delays = slow_roles.iter().map(|&role| (roles[role], 2)).collect();
        cluster.run_ticks(1_500);
        assert_eq!(cluster.get_replica(roles[0], SHARD).unwrap().term, term, "slow roles are {slow_roles:?}");
    }
}

#[test]
fn leadership_leaves_only_a_node_that_loses_far_more_packets_than_the_others() {
    for (rates, should_move) in
        [([50, 0, 0], true), ([50, 6, 6], true), ([2, 0, 0], false), ([50, 40, 0], false), ([0, 50, 0], false)]
    {
        let mut cluster = Cluster::create(3);
        let roles = cluster.get_roles();
        let term = cluster.get_replica(roles[0], SHARD).unwrap().term;
        for (node, permille) in roles.into_iter().zip(rates).rev() {
            cluster.send_input(node, Input::PacketLoss { permille });
            cluster.run_ticks(10);
        }
        cluster.run_ticks(1_500);
        assert_eq!(cluster.get_replica(roles[0], SHARD).unwrap().term, term + u64::from(should_move), "{rates:?}");
        cluster.send_input(roles[0], Input::PacketLoss { permille: 0 });
        cluster.wait_until(|cluster| cluster.find_leader(SHARD) == Some(roles[0]));
    }
}

/// The log's files may keep truncated entries after the truncation itself is purged, and recovery then returns them.
#[test]
fn start_truncates_entries_that_recovery_has_revived() {
    let mut cluster = Cluster::create(3);
    let [_, follower, _] = cluster.get_roles();
    cluster.commit_records(5);
    let old_entries = cluster.copy_disk(follower).entries[&SHARD].clone();
    let old_entry = old_entries.values().next().unwrap().clone();
    cluster.run_ticks(10 * LONG_WAIT_TICKS);
    let mut image = cluster.copy_disk(follower);
    assert!(!image.entries[&SHARD].contains_key(&old_entry.index));
    image.entries.get_mut(&SHARD).unwrap().extend(old_entries);
    // The entries of a commit buffer start at index 1.
    image.entries.entry(SHARD.get_buffer_log()).or_default().insert(0, old_entry.clone());

    cluster.restore_node(follower, image);
    cluster.run_ticks(1);
    let image = cluster.copy_disk(follower);
    assert!(!image.entries[&SHARD].contains_key(&old_entry.index));
    assert!(image.entries[&SHARD.get_buffer_log()].is_empty());
}

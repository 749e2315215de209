//! Nodes that return with an old disk, an empty disk, or no witness.

use quirelog_faults::{Defect, set_thread_defect};
use quirelog_format::ShardId;
use quirelog_protocol::control::NodeId;
use quirelog_protocol::shard::Reply;
use quirelog_store::memory::DiskImage;
use quirelog_store::node::{Loss, force_recovery};
use quirelog_store::storage::WriteStamp;

use super::cluster::{Cluster, LONG_WAIT_TICKS, SHARD, unwrap_reply, wrap_command};
use crate::ledger::Ledger;

/// Leaves the last records only on the stopped leader, which is returned. The follower that also acknowledged them
/// runs on an earlier copy of its disk, beside a follower that never had them.
fn roll_back_one_of_two_copies(cluster: &mut Cluster, is_witness_kept: bool) -> u64 {
    let [leader, restored, lagging] = cluster.get_roles();
    let backup = cluster.copy_disk(restored);
    cluster.kill_node(lagging);
    cluster.commit_records(5);
    cluster.kill_node(leader);
    if !is_witness_kept {
        cluster.cut_power(restored);
    }
    cluster.restore_node(restored, backup);
    cluster.start_node(lagging);
    leader
}

#[test]
fn old_disk_does_not_elect_a_lagging_replica() {
    for is_witness_kept in [true, false] {
        let mut cluster = Cluster::create(3);
        let leader = roll_back_one_of_two_copies(&mut cluster, is_witness_kept);
        cluster.assert_no_leader();
        cluster.start_node(leader);
        cluster.assert_nothing_lost();
    }
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "OutOfOrder")]
fn voting_from_an_old_disk_is_detected() {
    let mut cluster = Cluster::create(3);
    set_thread_defect(Some(Defect::VoteFromOldDisk));
    roll_back_one_of_two_copies(&mut cluster, true);
    cluster.assert_nothing_lost();
}

#[test]
fn second_restart_does_not_make_an_old_disk_look_intact() {
    let mut cluster = Cluster::create(3);
    let [_, restored, _] = cluster.get_roles();
    roll_back_one_of_two_copies(&mut cluster, true);
    cluster.run_ticks(LONG_WAIT_TICKS);
    cluster.kill_node(restored);
    cluster.start_node(restored);
    cluster.assert_no_leader();
}

#[test]
fn verified_replica_that_has_not_caught_up_does_not_elect_a_lagging_replica() {
    let mut cluster = Cluster::create(3);
    let [leader, wiped, lagging] = cluster.get_roles();
    cluster.kill_node(lagging);
    cluster.commit_records(5);
    cluster.kill_node(leader);
    cluster.restore_node(wiped, DiskImage::default());
    cluster.stalled_jobs.insert(wiped);
    cluster.start_node(lagging);
    cluster.start_node(leader);
    // The leader answers the status request but replicates nothing, and the wiped node cannot stage a snapshot.
    cluster.partitioned_pairs = [[leader, lagging]].into();
    cluster.wait_until(|cluster| cluster.find_leader(SHARD) == Some(leader));
    cluster.kill_node(leader);
    cluster.assert_no_leader();
    (cluster.stalled_jobs, cluster.partitioned_pairs) = Default::default();
    cluster.start_node(leader);
    cluster.assert_replica_complete(wiped);
}

#[test]
fn old_disk_does_not_count_toward_a_commit_while_a_voter_is_unreachable() {
    let mut cluster = Cluster::create(3);
    let [leader, restored, absent] = cluster.get_roles();
    let backup = cluster.copy_disk(restored);
    cluster.commit_records(1);
    cluster.kill_node(absent);
    cluster.restore_node(restored, backup);
    let commit_index = cluster.get_replica(leader, SHARD).unwrap().commit_index;
    cluster.send_request(leader, cluster.create_commit_request());
    cluster.run_ticks(LONG_WAIT_TICKS);
    assert_eq!(cluster.get_replica(leader, SHARD).unwrap().commit_index, commit_index);
}

#[test]
fn follower_with_a_shorter_log_catches_up_under_the_same_idle_leader() {
    for is_wiped in [false, true] {
        let mut cluster = Cluster::create(3);
        let [leader, follower, _] = cluster.get_roles();
        let backup = if is_wiped { DiskImage::default() } else { cluster.copy_disk(follower) };
        cluster.commit_records(10);
        let before = cluster.get_replica(leader, SHARD).unwrap();
        cluster.restore_node(follower, backup);
        cluster.wait_until_settled();
        assert!(cluster.get_replica(follower, SHARD).unwrap().last_index >= before.last_index);
        assert_eq!(cluster.get_replica(leader, SHARD).unwrap().term, before.term);
        cluster.assert_replica_complete(follower);
    }
}

#[test]
fn heartbeat_does_not_commit_the_superseded_entries_of_an_old_disk() {
    let mut cluster = Cluster::create(3);
    let [deposed, ..] = cluster.get_roles();
    cluster.isolated_nodes.insert(deposed);
    for _ in 0..20 {
        cluster.send_request(deposed, cluster.create_commit_request());
    }
    cluster.run_ticks(1);
    let backup = cluster.copy_disk(deposed);
    cluster.run_ticks(LONG_WAIT_TICKS);
    cluster.commit_records(5);
    cluster.isolated_nodes.clear();
    cluster.run_ticks(10);
    cluster.restore_node(deposed, backup);
    cluster.assert_replica_complete(deposed);
}

#[test]
fn intact_node_resumes_service_while_another_stays_down() {
    let mut cluster = Cluster::create(3);
    let [leader, follower, _] = cluster.get_roles();
    cluster.commit_records(30);
    cluster.kill_node(leader);
    cluster.kill_node(follower);
    cluster.assert_no_leader();
    cluster.start_node(follower);
    cluster.assert_nothing_lost();
}

#[test]
fn power_loss_of_all_nodes_resumes_once_all_are_back() {
    for is_last_wiped in [false, true] {
        let mut cluster = Cluster::create(3);
        let [leader, follower, lagging] = cluster.get_roles();
        cluster.cut_power(lagging);
        cluster.commit_records(30);
        cluster.cut_power(leader);
        cluster.cut_power(follower);
        cluster.start_node(follower);
        cluster.start_node(lagging);
        cluster.assert_no_leader();
        let image = if is_last_wiped { DiskImage::default() } else { cluster.copy_disk(leader) };
        cluster.restore_node(leader, image);
        cluster.assert_replica_complete(leader);
    }
}

#[test]
fn two_empty_disks_do_not_elect_a_lagging_replica() {
    let mut cluster = Cluster::create(3);
    let [leader, follower, lagging] = cluster.get_roles();
    cluster.kill_node(lagging);
    cluster.commit_records(30);
    let follower_image = cluster.copy_disk(follower);
    cluster.restore_node(leader, DiskImage::default());
    cluster.restore_node(follower, DiskImage::default());
    cluster.start_node(lagging);
    cluster.assert_no_leader();
    let cause = cluster.get_replica(lagging, SHARD).unwrap().no_leader_cause.unwrap();
    assert!(cause.contains("most voters have lost data"), "{cause}");
    cluster.restore_node(follower, follower_image);
    cluster.assert_replica_complete(leader);
}

#[test]
fn one_intact_disk_restores_two_empty_ones_after_a_forced_recovery() {
    let mut cluster = Cluster::create(3);
    let [leader, follower, survivor] = cluster.get_roles();
    cluster.commit_records(30);
    cluster.restore_node(leader, DiskImage::default());
    cluster.restore_node(follower, DiskImage::default());
    cluster.assert_no_leader();
    cluster.kill_node(survivor);
    force_recovery(&cluster.get_disk(survivor).to_disks(), NodeId(survivor), &[leader, follower].map(NodeId)).unwrap();
    cluster.start_node(survivor);
    [leader, follower].into_iter().for_each(|node| cluster.restore_node(node, DiskImage::default()));
    cluster.wait_until(|cluster| cluster.get_replica(survivor, SHARD).unwrap().membership.voters.len() == 3);
    cluster.wait_until_settled();
    cluster.kill_node(survivor);
    let reply = unwrap_reply(cluster.call_leader(wrap_command(&Ledger::create_open_command(ShardId(0), 1))));
    let Reply::Opened { epoch, image } = reply else { panic!("expected Opened, got {reply:?}") };
    let ledger = cluster.ledger.as_mut().unwrap();
    ledger.assert_complete(Reply::Image(image));
    ledger.ownership.epoch = epoch;
    cluster.commit_records(1);
}

#[test]
fn second_disk_can_be_lost_while_the_first_awaits_its_snapshot() {
    let mut cluster = Cluster::create(3);
    let [_, first, second] = cluster.get_roles();
    cluster.commit_records(30);
    cluster.restore_node(first, DiskImage::default());
    cluster.stalled_jobs.insert(first);
    cluster.run_ticks(LONG_WAIT_TICKS);
    cluster.restore_node(second, DiskImage::default());
    cluster.run_ticks(LONG_WAIT_TICKS);
    cluster.stalled_jobs.clear();
    cluster.assert_replica_complete(second);
}

#[test]
fn empty_disks_never_form_a_cluster() {
    let mut cluster = Cluster::create(3);
    (1..=3).for_each(|node| cluster.restore_node(node, DiskImage::default()));
    cluster.assert_no_leader();
}

/// The leader commits with an acknowledgement that its sender has forgotten and one that arrives after the report of
/// its sender, and then loses its own unsynced copy. No report shows the entry, so no replica may have applied it.
#[test]
fn entry_that_no_report_shows_is_never_applied() {
    let mut cluster = Cluster::create_on_leader_path(3, None);
    let [leader, restored, late] = cluster.get_roles();
    cluster.run_ticks(10);
    let backup = cluster.copy_disk(restored);
    let applied_index = cluster.get_replica(late, SHARD).unwrap().applied_index;
    cluster.stalled_logs.insert(leader);
    cluster.partitioned_pairs = [[leader, late]].into();
    let response = cluster.send_request(leader, cluster.create_commit_request());
    cluster.run_ticks(1);

    cluster.partitioned_pairs.insert([leader, restored]);
    cluster.restore_node(restored, backup);
    // `late` reports only once the previous process of `restored` has been silent for three heartbeats.
    cluster.run_ticks(21);
    cluster.partitioned_pairs = [[leader, restored], [restored, late]].into();
    cluster.run_ticks(15);
    let late_replica = cluster.get_replica(late, SHARD).unwrap();
    assert_eq!((late_replica.last_index, response.poll_response()), (applied_index + 1, None));

    cluster.isolated_nodes.insert(late);
    cluster.kill_node(leader);
    cluster.start_node(leader);
    cluster.partitioned_pairs.clear();
    cluster.wait_until(|cluster| cluster.find_leader(SHARD).is_some());
    cluster.isolated_nodes.clear();
    cluster.wait_until_settled();
    let hot_bytes = [leader, late].map(|node| cluster.get_replica(node, SHARD).unwrap().usage.unwrap().hot_bytes);
    assert_eq!(hot_bytes[0], hot_bytes[1], "the replicas have diverged");
    cluster.assert_replica_complete(late);
}

/// Restarts all three nodes with `witnesses`, and returns the ones that they had.
fn replace_witnesses(cluster: &mut Cluster, witnesses: [Option<WriteStamp>; 3]) -> [Option<WriteStamp>; 3] {
    (1..=3).for_each(|node| cluster.kill_node(node));
    let previous_witnesses = [1, 2, 3]
        .map(|node| std::mem::replace(&mut *cluster.get_disk(node).witness.lock(), witnesses[node as usize - 1]));
    (1..=3).for_each(|node| cluster.start_node(node));
    previous_witnesses
}

#[test]
fn witnesses_of_earlier_runtime_directories_mark_no_disk_as_lost() {
    let mut cluster = Cluster::create(3);
    let mut earlier_witnesses = Vec::new();
    for _ in 0..3 {
        earlier_witnesses.push(replace_witnesses(&mut cluster, [None; 3]));
        cluster.assert_nothing_lost();
        cluster.wait_until_settled();
    }
    for witnesses in earlier_witnesses {
        replace_witnesses(&mut cluster, witnesses);
        assert_eq!([1, 2, 3].map(|node| cluster.get_replica(node, SHARD).unwrap().loss), [None; 3]);
        cluster.assert_nothing_lost();
    }
}

#[test]
fn witness_of_an_earlier_runtime_directory_lets_no_old_disk_vote() {
    let mut cluster = Cluster::create(3);
    let [_, restored, _] = cluster.get_roles();
    let earlier_witnesses = replace_witnesses(&mut cluster, [None; 3]);
    cluster.assert_nothing_lost();
    cluster.wait_until_settled();
    let leader = roll_back_one_of_two_copies(&mut cluster, false);
    cluster.kill_node(restored);
    *cluster.get_disk(restored).witness.lock() = earlier_witnesses[restored as usize - 1];
    cluster.start_node(restored);
    cluster.assert_no_leader();
    cluster.start_node(leader);
    cluster.assert_nothing_lost();
}

#[test]
fn witness_beyond_the_end_of_an_earlier_lineage_marks_the_disk_as_lost() {
    let mut cluster = Cluster::create(3);
    let [_, restored, _] = cluster.get_roles();
    let backup = cluster.copy_disk(restored);
    cluster.commit_records(5);
    cluster.isolated_nodes.insert(restored);
    let witness = cluster.get_disk(restored).witness.lock().take();
    cluster.restore_node(restored, backup);
    cluster.kill_node(restored);
    *cluster.get_disk(restored).witness.lock() = witness;
    cluster.start_node(restored);
    assert_eq!(cluster.get_replica(restored, SHARD).unwrap().loss, Some(Loss::BehindWitness));
}

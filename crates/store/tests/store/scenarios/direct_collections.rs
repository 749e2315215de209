//! Collections that must refuse to finish, and collections of many records.

use quirelog_format::SessionId;
use quirelog_protocol::control::{ControlCommand, NodeId};
use quirelog_protocol::envelope::ResponseBody;
use quirelog_protocol::shard::{Command, Rejection, Reply};
use quirelog_store::memory::DiskImage;
use quirelog_store::node::{TICK_MS, force_recovery};

use super::cluster::{Cluster, LONG_WAIT_TICKS, SHARD, unwrap_reply, wrap_command};
use super::direct_commits::*;
use super::direct_load::*;
use super::omitted_batches::create_batch_request;

/// Of the ledger's records, in the cluster's `max_message_bytes`.
const MAX_RECORD_COUNT_PER_REPORT: usize = 4;

type ImageEdit = fn(&mut DiskImage);

pub fn erase_disk(image: &mut DiskImage) {
    *image = DiskImage::default();
}

fn damage_buffer(image: &mut DiskImage) {
    image.entries.get_mut(&SHARD.get_buffer_log()).unwrap().pop_last().unwrap();
}

/// Restarts `node` without its witness, and waits until Raft no longer counts it as lost.
pub fn reboot_node(cluster: &mut Cluster, node: u64, edit_image: ImageEdit) {
    cluster.cut_power(node);
    edit_image(&mut cluster.get_disk(node).image.lock());
    cluster.start_node(node);
    cluster.wait_until(|cluster| {
        cluster.get_replica(node, SHARD).is_some_and(|replica| replica.is_caught_up && replica.loss.is_none())
    });
}

fn recover_node(cluster: &mut Cluster, node: u64, lost_nodes: [u64; 2]) {
    (1..=3).for_each(|node| cluster.kill_node(node));
    force_recovery(&cluster.get_disk(node).to_disks(), NodeId(node), &lost_nodes.map(NodeId)).unwrap();
    cluster.start_node(node);
}

#[track_caller]
fn assert_stall_cause(cluster: &mut Cluster, leader: u64, expected_parts: [&str; 2]) {
    cluster.run_ticks(2 * LONG_WAIT_TICKS);
    let status = serde_json::to_value(cluster.get_replica(leader, SHARD).unwrap()).unwrap();
    let cause = status["stalled_collection_cause"].as_str().expect("the status has no stalled_collection_cause");
    assert!(expected_parts.iter().all(|part| cause.contains(part)), "{cause}");
    assert!(!cluster.get_node_status(leader).unwrap().is_ready);
}

/// The first replica catches up with the log in between, which restores none of its buffered records.
#[test]
fn takeover_is_refused_after_both_voters_of_a_record_have_lost_it() {
    let edits: [[ImageEdit; 2]; 3] = [[erase_disk; 2], [damage_buffer, erase_disk], [erase_disk, damage_buffer]];
    for [edit_first, edit_second] in edits {
        let (mut cluster, mut ledger, [leader, first, second]) = create_cluster();
        commit_directly(&mut cluster, &mut ledger, [first, second]);
        cluster.partitioned_pairs = [[leader, second]].into();
        reboot_node(&mut cluster, first, edit_first);
        reboot_node(&mut cluster, first, |_| {});
        cluster.partitioned_pairs.clear();
        reboot_node(&mut cluster, second, edit_second);
        assert_open_waits(&mut cluster, leader);
        assert_stall_cause(&mut cluster, leader, [&format!("node {second} has lost"), "recover-store"]);

        recover_node(&mut cluster, leader, [first, second]);
        ledger.acknowledged_count -= 1;
        assert_successor_opens_everything(&mut cluster, &ledger);
    }
}

#[test]
fn forced_recovery_keeps_the_records_of_a_disk_that_was_found_again() {
    let (mut cluster, mut ledger, [leader, first, second]) = create_cluster();
    commit_directly(&mut cluster, &mut ledger, [first, second]);
    let image = cluster.copy_disk(second);
    cluster.partitioned_pairs = [[leader, second]].into();
    reboot_node(&mut cluster, first, erase_disk);
    cluster.partitioned_pairs.clear();
    reboot_node(&mut cluster, second, erase_disk);
    cluster.restore_node(second, image);
    cluster.run_ticks(LONG_WAIT_TICKS);
    recover_node(&mut cluster, leader, [first, second]);
    assert_successor_opens_everything(&mut cluster, &ledger);
}

#[test]
fn loss_stops_counting_once_the_replica_has_joined_an_ensemble() {
    let (mut cluster, mut ledger, [leader, first, second]) = create_cluster();
    for node in [first, second] {
        reboot_node(&mut cluster, node, erase_disk);
        cluster.wait_until_settled();
        cluster.run_ticks(1);
    }
    unwrap_reply(cluster.call_leader(wrap_command(&create_credit_command())));
    commit_directly(&mut cluster, &mut ledger, [first, second]);
    [leader, first, second].into_iter().for_each(|node| cluster.cut_power(node));
    (1..=3).for_each(|node| cluster.start_node(node));
    assert_successor_opens_everything(&mut cluster, &ledger);
}

/// The ensemble names the new buffer, but the replica reboots before it has applied that.
#[test]
fn loss_before_an_ensemble_does_not_count_against_it() {
    let (mut cluster, ledger, [leader, first, second]) = create_cluster();
    cluster.kill_node(first);
    wait_for_ensemble(&mut cluster, &[leader, second]);
    cluster.restore_node(first, DiskImage::default());
    while !cluster.get_replica(leader, SHARD).unwrap().ensemble.contains(&NodeId(first)) {
        if !cluster.run_round() {
            cluster.advance_clock();
        }
    }
    cluster.cut_power(first);
    cluster.restore_node(second, DiskImage::default());
    cluster.start_node(first);
    assert_successor_opens_everything(&mut cluster, &ledger);
}

/// Records that lack their predecessor expire, which must not make room while their writes are still queued.
#[test]
fn stalled_disk_queues_a_bounded_number_of_records() {
    let (mut cluster, mut ledger, [_, follower, _]) = create_cluster();
    cluster.stalled_logs.insert(follower);
    cluster.isolated_nodes.insert(follower);
    let mut send_records = |cluster: &mut Cluster| {
        for _ in 0..100 {
            ledger.acknowledged_count += 2;
            request_vote(cluster, follower, create_vote_request(&ledger));
        }
        cluster.run_ticks(LONG_WAIT_TICKS);
        cluster.count_queued_entries(follower)
    };
    let entry_count = send_records(&mut cluster);
    assert!(entry_count > 0);
    assert_eq!(send_records(&mut cluster), entry_count);
}

/// Raft has a leader and a quorum, and moves the replica of the absent member to a new node.
#[test]
fn member_that_is_gone_beside_a_rebooted_one_is_named_and_can_be_started_empty() {
    let (mut cluster, mut ledger, [leader, rebooted, gone]) = create_cluster();
    commit_directly(&mut cluster, &mut ledger, [rebooted, gone]);
    cluster.partitioned_pairs = [[leader, gone]].into();
    reboot_node(&mut cluster, rebooted, |_| {});
    cluster.kill_node(gone);
    cluster.partitioned_pairs.clear();
    cluster.start_node(4);
    cluster.run_ticks(LONG_WAIT_TICKS);
    cluster.change_cluster(ControlCommand::SetStoreLost { node: NodeId(gone), is_lost: true });
    cluster.wait_until(|cluster| cluster.get_replica(leader, SHARD).unwrap().membership.voters.contains(&NodeId(4)));
    assert_stall_cause(&mut cluster, leader, [&format!("node {gone} has not answered"), "empty data directory"]);

    cluster.restore_node(gone, DiskImage::default());
    assert_successor_opens_everything(&mut cluster, &ledger);
    cluster.wait_until_settled();
}

#[test]
fn pin_does_not_expire_ahead_of_a_renewal_that_waits_for_a_collection() {
    let (mut cluster, mut ledger, [leader, rebooted, gone]) = create_cluster();
    commit_directly(&mut cluster, &mut ledger, [rebooted, gone]);
    let ttl_ms = 2 * LONG_WAIT_TICKS * TICK_MS;
    let [renewed_pin, unused_pin] = [(); 2].map(|()| {
        let command = Command::Snapshot { session: SessionId::new("direct").unwrap(), ttl_ms };
        match unwrap_reply(cluster.call_leader(wrap_command(&command))) {
            Reply::SnapshotCreated { pin, .. } => pin,
            reply => panic!("{reply:?}"),
        }
    });
    cluster.partitioned_pairs = [[leader, gone]].into();
    reboot_node(&mut cluster, rebooted, |_| {});
    cluster.kill_node(gone);
    cluster.partitioned_pairs.clear();
    cluster.send_request(leader, wrap_command(&create_credit_command()));
    let renewal = cluster.send_request(leader, wrap_command(&Command::RenewPin(renewed_pin)));
    assert_stall_cause(&mut cluster, leader, [&format!("node {gone} has not answered"), "empty data directory"]);
    cluster.run_ticks(LONG_WAIT_TICKS / 2);

    cluster.start_node(gone);
    cluster.run_ticks(LONG_WAIT_TICKS);
    assert!(matches!(unwrap_reply(renewal.poll_response().unwrap()), Reply::PinRenewed { .. }));
    let response = cluster.call_leader(wrap_command(&Command::RenewPin(unused_pin)));
    assert!(matches!(&response, ResponseBody::Replies(replies) if replies[0] == Err(Rejection::PinExpired)));
}

/// The link stays down, so only the rebooted replica can finish the collection.
#[test]
fn leader_that_is_cut_off_from_a_needed_member_hands_over_to_a_replica_that_reaches_it() {
    let (mut cluster, mut ledger, [leader, rebooted, unreachable]) = create_cluster();
    commit_directly(&mut cluster, &mut ledger, [rebooted, unreachable]);
    cluster.partitioned_pairs = [[leader, unreachable]].into();
    reboot_node(&mut cluster, rebooted, |_| {});
    // The new leader must keep its role for as long as the member takes to answer.
    cluster.stalled_logs.insert(unreachable);
    cluster.wait_until(|cluster| cluster.find_leader(SHARD) == Some(rebooted));
    let term = cluster.get_replica(rebooted, SHARD).unwrap().term;
    cluster.run_ticks(LONG_WAIT_TICKS);
    assert_eq!(cluster.get_replica(rebooted, SHARD).unwrap().term, term);
    cluster.stalled_logs.clear();
    assert_successor_opens_everything(&mut cluster, &ledger);

    cluster.wait_until(|cluster| cluster.find_leader(SHARD) == Some(leader));
    assert_successor_opens_everything(&mut cluster, &ledger);
}

/// A full buffer is larger than a frame.
#[test]
fn large_buffer_is_collected_in_reports_of_bounded_size() {
    let (mut cluster, mut ledger, [leader, first, second]) = create_cluster();
    (0..5 * MAX_RECORD_COUNT_PER_REPORT).for_each(|_| commit_directly(&mut cluster, &mut ledger, [first, second]));
    let response = cluster.send_request(leader, create_status_request());
    while cluster.run_round() {}
    let Reply::Status(status) = unwrap_reply(response.poll_response().unwrap()) else { panic!("expected Status") };
    assert_eq!(status.state.lsn.0, ledger.acknowledged_count);
    let counts = &cluster.reported_record_counts;
    assert!(counts.iter().all(|&record_count| record_count <= MAX_RECORD_COUNT_PER_REPORT), "{counts:?}");
}

/// The buffer's log holds the last record twice: before the cursor of the first report, where it has expired, and after it.
#[test]
fn member_that_restarts_between_two_reports_reports_a_record_that_once_expired() {
    for has_expired_copy in [false, true] {
        let (mut cluster, mut ledger, [leader, first, second]) = create_cluster();
        cluster.isolated_nodes = [leader, first, second].into();
        commit_directly(&mut cluster, &mut ledger, [first, second]);
        if has_expired_copy {
            let last_record = ledger.create_record(ledger.acknowledged_count + MAX_RECORD_COUNT_PER_REPORT as u64);
            assert_eq!(request_vote(&mut cluster, first, create_batch_request(&[last_record])), Some(false));
        }
        cluster.run_ticks(LONG_WAIT_TICKS);
        (0..MAX_RECORD_COUNT_PER_REPORT).for_each(|_| commit_directly(&mut cluster, &mut ledger, [first, second]));
        cluster.kill_node(second);
        cluster.isolated_nodes.clear();
        while cluster.find_leader(SHARD).is_none() {
            if !cluster.run_round() {
                cluster.advance_clock();
            }
        }
        assert_eq!(cluster.find_leader(SHARD), Some(leader));
        cluster.send_request(leader, wrap_command(&create_open_command()));
        while cluster.reported_record_counts.is_empty() {
            assert!(cluster.run_round(), "no report has arrived");
        }
        assert_eq!(cluster.reported_record_counts, [MAX_RECORD_COUNT_PER_REPORT]);
        cluster.kill_node(first);
        cluster.start_node(first);
        assert_successor_opens_everything(&mut cluster, &ledger);
    }
}

/// Owners keep sending to a replica that lags, so its buffer fills with records that the leader has applied.
#[test]
fn lagging_replica_outside_the_ensemble_reports_no_records() {
    let (mut cluster, mut ledger, [leader, first, lagging]) = create_cluster();
    cluster.isolated_nodes.insert(lagging);
    wait_for_ensemble(&mut cluster, &[leader, first]);
    for _ in 0..10 {
        request_vote(&mut cluster, lagging, create_vote_request(&ledger));
        commit_directly(&mut cluster, &mut ledger, [leader, first]);
    }
    cluster.wait_until(|cluster| cluster.get_replica(leader, SHARD).unwrap().buffered_bytes == 0);
    assert!(cluster.get_replica(lagging, SHARD).unwrap().buffered_bytes > 0);
    cluster.reported_record_counts.clear();
    cluster.isolated_nodes.clear();
    wait_for_ensemble(&mut cluster, &[1, 2, 3]);
    assert_eq!(cluster.reported_record_counts, [0usize; 0]);
}

//! Records that a quorum has acknowledged and that the Raft log does not hold yet.

use quirelog_faults::{Defect, set_thread_defect};
use quirelog_format::{Lsn, ShardId};
use quirelog_protocol::control::{ControlCommand, NodeId, ServerInfo};
use quirelog_protocol::envelope::{CommandBatch, RequestBody, ResponseBody};
use quirelog_protocol::shard::{Command, KnownHistory, Query, RecordId, Rejection, Reply, Votes, WriterId};
use quirelog_store::memory::DiskImage;
use quirelog_store::node::force_recovery;
use quirelog_store::node::recovery::{
    RecoveryPlan, create_report, discard_replaced_replicas, read_buffered_records, recover_group,
};

use super::cluster::{Cluster, LONG_WAIT_TICKS, PendingResponse, SHARD, unwrap_reply, wrap_command};
use super::direct_load::*;
use crate::ledger::Ledger;

/// Returns the roles too.
pub fn create_cluster() -> (Cluster, Ledger, [u64; 3]) {
    let mut cluster = Cluster::create(3);
    wait_for_ensemble(&mut cluster, &[1, 2, 3]);
    let (ledger, roles) = (open_ledger(&mut cluster), cluster.get_roles());
    (cluster, ledger, roles)
}

#[track_caller]
pub fn wait_for_ensemble(cluster: &mut Cluster, nodes: &[u64]) {
    let mut expected: Vec<_> = nodes.iter().copied().map(NodeId).collect();
    expected.sort();
    cluster.wait_until(|cluster| {
        nodes.iter().all(|&node| cluster.get_replica(node, SHARD).is_some_and(|replica| replica.ensemble == expected))
    });
}

/// No time passes, so the leader proposes nothing.
pub fn request_vote(cluster: &mut Cluster, node: u64, request: RequestBody) -> Option<bool> {
    let response = cluster.send_request(node, request);
    while cluster.run_round() {}
    Some(
        matches!(response.poll_response()?, ResponseBody::Votes(Votes::Cast { is_acknowledged, .. }) if is_acknowledged[0]),
    )
}

#[track_caller]
pub fn commit_directly(cluster: &mut Cluster, ledger: &mut Ledger, nodes: [u64; 2]) {
    assert_eq!(nodes.map(|node| request_vote(cluster, node, create_vote_request(ledger))), [Some(true); 2]);
    ledger.acknowledged_count += 1;
}

#[track_caller]
pub fn assert_successor_opens_everything(cluster: &mut Cluster, ledger: &Ledger) {
    let successor = continue_ledger(unwrap_reply(cluster.call_leader(wrap_command(&create_open_command()))));
    assert_eq!(successor.acknowledged_count, ledger.acknowledged_count);
}

#[track_caller]
pub fn assert_open_waits(cluster: &mut Cluster, leader: u64) {
    for _ in 0..5 {
        let response = cluster.send_request(leader, wrap_command(&create_open_command()));
        cluster.run_ticks(10);
        let is_opened = matches!(response.poll_response(), Some(ResponseBody::Replies(replies)) if replies[0].is_ok());
        assert!(!is_opened, "the session was opened without a record");
    }
}

#[test]
fn followers_acknowledge_without_a_leader_and_a_successor_opens_their_records() {
    let (mut cluster, mut ledger, [leader, first, second]) = create_cluster();
    cluster.isolated_nodes.insert(leader);
    (0..3).for_each(|_| commit_directly(&mut cluster, &mut ledger, [first, second]));
    cluster.kill_node(leader);
    assert_successor_opens_everything(&mut cluster, &ledger);
}

#[test]
fn records_that_never_reached_the_leader_enter_the_log_without_a_request() {
    let (mut cluster, mut ledger, [_, first, second]) = create_cluster();
    let hot_bytes = cluster.get_replica(first, SHARD).unwrap().usage.unwrap().hot_bytes;
    commit_directly(&mut cluster, &mut ledger, [first, second]);
    assert!(cluster.get_replica(first, SHARD).unwrap().buffered_bytes > 0);
    cluster.wait_until(|cluster| (1..=3).all(|node| cluster.get_replica(node, SHARD).unwrap().buffered_bytes == 0));
    assert!(cluster.get_replica(first, SHARD).unwrap().usage.unwrap().hot_bytes > hot_bytes);
    cluster.wait_until(|cluster| cluster.copy_disk(first).entries[&SHARD].is_empty());
    cluster.run_ticks(LONG_WAIT_TICKS);
    let image = cluster.copy_disk(first);
    assert!(image.entries.get(&SHARD.get_buffer_log()).is_none_or(|entries| entries.is_empty()));
}

#[test]
fn record_leaves_the_buffer_when_it_is_applied_and_not_at_the_next_tick() {
    let (mut cluster, mut ledger, [leader, first, _]) = create_cluster();
    commit_directly(&mut cluster, &mut ledger, [leader, first]);
    let response = cluster.send_request(leader, create_status_request());
    while cluster.run_round() {}
    assert!(response.poll_response().is_some());
    assert_eq!(cluster.get_replica(leader, SHARD).unwrap().buffered_bytes, 0);
}

#[test]
fn slow_stream_of_records_adds_few_frames_to_the_heartbeats() {
    const HEARTBEAT_COUNT: usize = 20;
    let (mut cluster, mut ledger, [leader, first, _]) = create_cluster();
    let mut count_frames = |has_load: bool| {
        let initial_count = cluster.frame_count;
        for _ in 0..5 * HEARTBEAT_COUNT {
            if has_load {
                commit_directly(&mut cluster, &mut ledger, [leader, first]);
            }
            cluster.run_ticks(1);
        }
        cluster.frame_count - initial_count
    };
    let (idle_count, loaded_count) = (count_frames(false), count_frames(true));
    // For each follower, two frames of records and their acknowledgements.
    assert!(loaded_count <= idle_count + 8 * HEARTBEAT_COUNT, "{loaded_count} frames, and {idle_count} when idle");
}

/// Returns requests for a commit and an epoch check that name an entry which `follower` holds and has not applied.
fn overtake_commit_notice(cluster: &mut Cluster, ledger: &Ledger, leader: u64, follower: u64) -> [PendingResponse; 2] {
    let command = Command::ExtendHistory { writer: WriterId::from_random(7), known: KnownHistory::default() };
    cluster.stalled_logs.insert(follower);
    let response = cluster.send_request(leader, wrap_command(&command));
    while cluster.run_round() {}
    let Reply::Receipt(acknowledged) = unwrap_reply(response.poll_response().unwrap()) else { panic!("no receipt") };
    let (shard, known) = (ShardId(0), KnownHistory { acknowledged, ..KnownHistory::default() });
    let batch = CommandBatch::encode([&ledger.create_next_commit()]);
    let requests = [
        RequestBody::VoteOnCommits { shard, server: Some(SERVER), known, batch },
        RequestBody::VoteOnEpochs { shard, known, ownerships: vec![ledger.ownership] },
    ];
    let responses = requests.map(|request| cluster.send_request(follower, request));
    while cluster.run_round() {}
    assert!(responses.iter().all(|response| response.poll_response().is_none()));
    responses
}

#[test]
fn follower_votes_once_it_has_applied_the_receipt_that_a_request_names() {
    let (mut cluster, ledger, [leader, follower, _]) = create_cluster();
    let responses = overtake_commit_notice(&mut cluster, &ledger, leader, follower);
    cluster.stalled_logs.clear();
    while cluster.run_round() {}
    for response in responses.iter().map(PendingResponse::poll_response) {
        let Some(ResponseBody::Votes(Votes::Cast { is_acknowledged, .. })) = response else { panic!("{response:?}") };
        assert_eq!(is_acknowledged, [true]);
    }
}

#[test]
fn follower_abstains_if_it_cannot_apply_that_receipt_soon() {
    let (mut cluster, ledger, [leader, follower, _]) = create_cluster();
    let responses = overtake_commit_notice(&mut cluster, &ledger, leader, follower);
    cluster.run_ticks(5);
    assert!(responses.iter().all(|response| response.poll_response().is_none()));
    cluster.run_ticks(1);
    for response in responses {
        assert_eq!(response.poll_response(), Some(ResponseBody::Votes(Votes::Abstained)));
    }
}

#[test]
fn status_includes_a_record_that_only_followers_hold() {
    let (mut cluster, mut ledger, [leader, first, second]) = create_cluster();
    commit_directly(&mut cluster, &mut ledger, [first, second]);
    let response = cluster.send_request(leader, create_status_request());
    while cluster.run_round() {}
    let Reply::Status(status) = unwrap_reply(response.poll_response().unwrap()) else { panic!("expected Status") };
    assert_eq!(status.state.lsn, Lsn(ledger.acknowledged_count));
}

#[test]
fn vote_waits_for_the_fsync() {
    let (mut cluster, ledger, [_, follower, _]) = create_cluster();
    cluster.stalled_logs.insert(follower);
    assert_eq!(request_vote(&mut cluster, follower, create_vote_request(&ledger)), None);
}

#[test]
fn record_gets_no_vote_before_its_predecessor_or_without_credit() {
    let (mut cluster, mut ledger, [_, follower, _]) = create_cluster();
    let first_request = create_vote_request(&ledger);
    ledger.acknowledged_count += 1;
    let requests = [create_vote_request(&ledger), first_request, create_vote_request(&ledger)];
    assert_eq!(requests.map(|request| request_vote(&mut cluster, follower, request).unwrap()), [false, true, true]);
    ledger.acknowledged_count += 1;
    cluster.run_ticks(5 * LONG_WAIT_TICKS);
    assert_eq!(request_vote(&mut cluster, follower, create_vote_request(&ledger)), Some(false));
}

#[test]
fn former_owner_gets_no_quorum_for_a_commit_or_a_read_after_an_open_or_a_delete() {
    for is_delete in [false, true] {
        let (mut cluster, ledger, [leader, first, lagging]) = create_cluster();
        let ownerships = vec![ledger.ownership];
        let check = RequestBody::VoteOnEpochs { shard: ShardId(0), known: KnownHistory::default(), ownerships };
        assert_eq!(request_vote(&mut cluster, first, check.clone()), Some(true));
        cluster.isolated_nodes.insert(lagging);
        let command = if is_delete { Command::Delete(ledger.ownership) } else { create_open_command() };
        let response = cluster.send_request(leader, wrap_command(&command));
        while cluster.run_round() {}
        assert_eq!(response.poll_response(), Some(ResponseBody::Replies(vec![Err(Rejection::EpochEnding)])));
        for request in [check, create_vote_request(&ledger)] {
            let votes = [leader, first].map(|node| request_vote(&mut cluster, node, request.clone()));
            assert_eq!(votes, [Some(false); 2]);
        }
        unwrap_reply(cluster.call_leader(wrap_command(&command)));
    }
}

#[test]
fn buffered_records_survive_a_power_loss_with_one_empty_disk() {
    let (mut cluster, mut ledger, [_, first, second]) = create_cluster();
    commit_directly(&mut cluster, &mut ledger, [first, second]);
    (1..=3).for_each(|node| cluster.cut_power(node));
    *cluster.get_disk(first).image.lock() = DiskImage::default();
    (1..=3).for_each(|node| cluster.start_node(node));
    assert_successor_opens_everything(&mut cluster, &ledger);
}

/// The restored disk holds the whole Raft log, so only its buffer is old.
#[test]
fn takeover_waits_for_the_voter_that_an_old_buffer_formed_a_quorum_with() {
    let (mut cluster, mut ledger, [leader, restored, absent]) = create_cluster();
    let backup = cluster.copy_disk(restored);
    commit_directly(&mut cluster, &mut ledger, [restored, absent]);
    cluster.partitioned_pairs = [[leader, absent]].into();
    cluster.restore_node(restored, backup);
    cluster.wait_until(|cluster| cluster.get_replica(restored, SHARD).unwrap().is_caught_up);
    assert_open_waits(&mut cluster, leader);
    cluster.partitioned_pairs.clear();
    assert_successor_opens_everything(&mut cluster, &ledger);
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "opened without a record")]
fn old_buffer_that_keeps_its_id_is_detected() {
    set_thread_defect(Some(Defect::KeepBufferId));
    takeover_waits_for_the_voter_that_an_old_buffer_formed_a_quorum_with();
}

/// A follower applies a seal before it stores that the seal is committed.
#[test]
fn restarted_replica_does_not_forget_a_seal() {
    let (mut cluster, ledger, [leader, follower, _]) = create_cluster();
    let applied_index = cluster.get_replica(follower, SHARD).unwrap().applied_index;
    cluster.send_request(leader, wrap_command(&create_open_command()));
    while cluster.get_replica(follower, SHARD).unwrap().applied_index == applied_index {
        assert!(cluster.run_round());
    }
    cluster.isolated_nodes.insert(follower);
    cluster.kill_node(follower);
    cluster.start_node(follower);
    while cluster.run_round() {}
    assert_eq!(
        request_vote(&mut cluster, follower, create_vote_request(&ledger)),
        Some(false),
        "the seal is forgotten"
    );
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "the seal is forgotten")]
fn vote_before_the_replay_of_the_log_is_detected() {
    set_thread_defect(Some(Defect::VoteDuringReplay));
    restarted_replica_does_not_forget_a_seal();
}

#[test]
fn ensemble_follows_the_live_voters_so_that_a_second_one_can_reboot() {
    let (mut cluster, mut ledger, [leader, rebooted, dead]) = create_cluster();
    commit_directly(&mut cluster, &mut ledger, [rebooted, dead]);
    cluster.kill_node(dead);
    cluster.shut_down_node(rebooted);
    cluster.start_node(rebooted);
    assert_successor_opens_everything(&mut cluster, &ledger);
    wait_for_ensemble(&mut cluster, &[leader, rebooted]);
    cluster.start_node(dead);
    wait_for_ensemble(&mut cluster, &[1, 2, 3]);
}

#[test]
fn forced_recovery_keeps_the_survivors_buffered_records() {
    let (mut cluster, mut ledger, [leader, survivor, other]) = create_cluster();
    commit_directly(&mut cluster, &mut ledger, [survivor, other]);
    (1..=3).for_each(|node| cluster.kill_node(node));
    force_recovery(&cluster.get_disk(survivor).to_disks(), NodeId(survivor), &[leader, other].map(NodeId)).unwrap();
    cluster.start_node(survivor);
    assert_successor_opens_everything(&mut cluster, &ledger);
}

#[test]
fn forced_recovery_keeps_the_buffered_records_of_a_survivor_that_it_does_not_choose() {
    let (mut cluster, mut ledger, _) = create_cluster();
    // Among equal logs the lowest node is chosen.
    cluster.run_ticks(LONG_WAIT_TICKS);
    cluster.isolated_nodes.insert(1);
    commit_directly(&mut cluster, &mut ledger, [2, 3]);
    (1..=3).for_each(|node| cluster.kill_node(node));
    let [first, second] = [1, 2].map(|node| cluster.get_disk(node).to_disks());
    let reports = [(NodeId(1), create_report(&first).unwrap()), (NodeId(2), create_report(&second).unwrap())];
    let plan = RecoveryPlan::create(&reports.into(), &[]);
    assert_eq!(plan.groups[&SHARD].node, NodeId(1));
    for (group, _) in plan.list_groups_of(NodeId(1)) {
        let records = read_buffered_records(&second, group, None).unwrap();
        recover_group(&first, group, &plan, &[NodeId(3)], records).unwrap();
    }
    discard_replaced_replicas(&second, NodeId(2), &plan).unwrap();
    cluster.isolated_nodes.clear();
    (1..=2).for_each(|node| cluster.start_node(node));
    assert_successor_opens_everything(&mut cluster, &ledger);
}

/// Its sender may stop before it has sent a command.
#[test]
fn query_that_names_a_missing_record_stops_the_shard_for_every_process() {
    let (mut cluster, ledger, _) = create_cluster();
    let buffered = Some(RecordId { ownership: ledger.ownership, lsn: Lsn(ledger.acknowledged_count + 1) });
    let queries = vec![Query::CheckHistory(KnownHistory { buffered, ..KnownHistory::default() })];
    for request in [RequestBody::Queries { shard: ShardId(0), queries }, wrap_command(&create_open_command())] {
        assert_eq!(cluster.call_leader(request), ResponseBody::Replies(vec![Err(Rejection::RolledBack)]));
    }
}

#[test]
fn successor_of_a_removed_server_opens_its_records_at_the_first_attempt() {
    let (mut cluster, mut ledger, [leader, first, second]) = create_cluster();
    let info = ServerInfo { name: "server".to_owned(), url: "http://server".to_owned(), is_draining: false };
    cluster.change_cluster(ControlCommand::AddServer { server: SERVER, info });
    cluster.run_ticks(10);
    commit_directly(&mut cluster, &mut ledger, [first, second]);
    cluster.change_cluster(ControlCommand::RemoveServer(SERVER));
    cluster.run_ticks(10);
    let response = cluster.send_request(leader, wrap_command(&create_open_command()));
    while cluster.run_round() {}
    let successor = continue_ledger(unwrap_reply(response.poll_response().unwrap()));
    assert_eq!(successor.acknowledged_count, ledger.acknowledged_count);
}

#[test]
fn leader_path_has_no_ensemble() {
    let mut cluster = Cluster::create_on_leader_path(3, None);
    let ledger = open_ledger(&mut cluster);
    cluster.run_ticks(LONG_WAIT_TICKS);
    let response = cluster.send_request(1, create_vote_request(&ledger));
    assert_eq!(response.poll_response(), Some(ResponseBody::Votes(Votes::NoEnsemble)));
}

//! Every disk returns to a backup, and no witness shows it.

use quirelog_format::{Checksum, ShardId, SlotId};
use quirelog_protocol::control::{ClusterMap, ControlCommand, ControlReply, ControlRequest, ServerId, ServerInfo};
use quirelog_protocol::envelope::{CommandBatch, RequestBody, ResponseBody};
use quirelog_protocol::heartbeat::Heartbeat;
use quirelog_protocol::shard::{Command, HistoryStatus, KnownHistory, Query, Rejection, Reply, Votes, WriterId};
use quirelog_store::memory::DiskImage;
use quirelog_store::storage::GroupId;

use super::cluster::{Cluster, LONG_WAIT_TICKS, SHARD, unwrap_reply, wrap_command};
use super::control::read_watched_map;
use super::direct_commits::{commit_directly, create_cluster, request_vote, wait_for_ensemble};
use super::direct_load::*;

const NODES: [u64; 3] = [1, 2, 3];
/// Much longer than a request takes, and shorter than the hold.
const REQUEST_TICKS: u64 = 50;

fn back_up_disks(cluster: &mut Cluster) -> [DiskImage; 3] {
    cluster.run_ticks(1);
    NODES.map(|node| cluster.copy_disk(node))
}

fn restore_disks(cluster: &mut Cluster, backups: &[DiskImage; 3]) {
    NODES.into_iter().for_each(|node| cluster.cut_power(node));
    NODES.into_iter().zip(backups).for_each(|(node, backup)| cluster.restore_node(node, backup.clone()));
    cluster.wait_until_settled();
}

/// Returns the evidence of a batch that no earlier backup has.
fn extend_history(cluster: &mut Cluster) -> KnownHistory {
    let command = Command::ExtendHistory { writer: WriterId::from_random(7), known: KnownHistory::default() };
    let reply = unwrap_reply(cluster.call_leader(wrap_command(&command)));
    let Reply::Receipt(acknowledged) = reply else { panic!("expected Receipt, got {reply:?}") };
    KnownHistory { acknowledged, ..KnownHistory::default() }
}

fn is_answered_at_once(cluster: &mut Cluster, request: RequestBody) -> bool {
    let leader = cluster.find_leader(SHARD).unwrap();
    let response = cluster.send_request(leader, request);
    cluster.run_ticks(REQUEST_TICKS);
    matches!(response.poll_response(), Some(ResponseBody::Replies(_)))
}

#[test]
fn process_without_evidence_gets_nothing_before_a_later_one_with_evidence() {
    let (mut cluster, ledger, _) = create_cluster();
    let backups = back_up_disks(&mut cluster);
    let known = extend_history(&mut cluster);
    restore_disks(&mut cluster, &backups);
    // The hold starts with the first request.
    cluster.run_ticks(2 * LONG_WAIT_TICKS);

    let leader = cluster.find_leader(SHARD).unwrap();
    let requests = [create_status_request(), cluster.create_commit_request()];
    let responses = requests.map(|request| cluster.send_request(leader, request));
    cluster.run_ticks(REQUEST_TICKS);
    for node in NODES {
        assert_eq!(request_vote(&mut cluster, node, create_vote_request(&ledger)), Some(false));
        let (known, ownerships) = (KnownHistory::default(), vec![ledger.ownership]);
        let votes = cluster.send_request(node, RequestBody::VoteOnEpochs { shard: ShardId(0), known, ownerships });
        assert_eq!(votes.poll_response(), Some(ResponseBody::Votes(Votes::NoEnsemble)));
    }
    // Evidence from the bucket follows the sender's own.
    let queries = vec![Query::CheckHistory(KnownHistory::default()), Query::CheckHistory(known)];
    cluster.call_leader(RequestBody::Queries { shard: ShardId(0), queries });
    cluster.run_ticks(1);
    for response in responses {
        assert_eq!(response.poll_response(), Some(ResponseBody::Replies(vec![Err(Rejection::RolledBack)])));
    }
}

#[test]
fn hold_outlasts_a_restart_of_the_processes_and_then_ends() {
    let (mut cluster, mut ledger, _) = create_cluster();
    let backups = back_up_disks(&mut cluster);
    restore_disks(&mut cluster, &backups);
    NODES.into_iter().for_each(|node| cluster.kill_node(node));
    NODES.into_iter().for_each(|node| cluster.start_node(node));
    cluster.wait_until_settled();
    assert!(!is_answered_at_once(&mut cluster, create_status_request()));
    cluster.assert_nothing_lost();
    wait_for_ensemble(&mut cluster, &NODES);
    unwrap_reply(cluster.call_leader(wrap_command(&create_credit_command())));
    commit_directly(&mut cluster, &mut ledger, [1, 2]);
}

#[test]
fn shard_holds_requests_exactly_if_a_quorum_lacks_witnesses() {
    for rebooted_roles in [&[][..], &[0], &[1], &[2], &[0, 1], &[0, 2], &[1, 2], &[0, 1, 2]] {
        let mut cluster = Cluster::create(3);
        let nodes = cluster.get_roles();
        nodes.into_iter().for_each(|node| cluster.kill_node(node));
        rebooted_roles.iter().for_each(|&role| cluster.cut_power(nodes[role]));
        nodes.into_iter().for_each(|node| cluster.start_node(node));
        cluster.wait_until_settled();
        let is_answered = is_answered_at_once(&mut cluster, create_status_request());
        assert_eq!(is_answered, rebooted_roles.len() < 2, "the nodes at {rebooted_roles:?} of {nodes:?} rebooted");
        cluster.assert_nothing_lost();
    }
}

#[test]
fn two_restored_disks_beside_a_lagging_one_serve_nothing_before_the_evidence_arrives() {
    for (lagging_node, is_restarted) in NODES.into_iter().flat_map(|node| [(node, false), (node, true)]) {
        let (mut cluster, ..) = create_cluster();
        cluster.isolated_nodes.insert(lagging_node);
        let backups = back_up_disks(&mut cluster);
        cluster.run_ticks(LONG_WAIT_TICKS);
        let known = extend_history(&mut cluster);
        let restored_disks = NODES.into_iter().zip(backups).filter(|(node, _)| *node != lagging_node);
        restored_disks.for_each(|(node, backup)| {
            cluster.cut_power(node);
            cluster.restore_node(node, backup);
        });
        if is_restarted {
            cluster.kill_node(lagging_node);
            cluster.start_node(lagging_node);
        }
        cluster.isolated_nodes.clear();
        cluster.wait_until_settled();
        assert!(!is_answered_at_once(&mut cluster, create_status_request()), "node {lagging_node} lagged");
        let queries = vec![Query::CheckHistory(known)];
        let response = cluster.call_leader(RequestBody::Queries { shard: ShardId(0), queries });
        assert_eq!(response, ResponseBody::Replies(vec![Err(Rejection::RolledBack)]));
    }
}

fn fetch_history_status(cluster: &mut Cluster, query: Query) -> HistoryStatus {
    match unwrap_reply(cluster.call_leader(RequestBody::Queries { shard: ShardId(0), queries: vec![query] })) {
        Reply::HistoryStatus(status) => status,
        reply => panic!("expected HistoryStatus, got {reply:?}"),
    }
}

fn fetch_hold_id(cluster: &mut Cluster, query: Query) -> Option<u64> {
    fetch_history_status(cluster, query).hold_id
}

fn assert_hold_awaits_bucket(cluster: &mut Cluster) {
    let response = cluster.call_leader(create_status_request());
    assert!(matches!(&response, ResponseBody::Failed(message) if message.contains("marker")), "{response:?}");
}

#[test]
fn hold_ends_only_after_a_check_of_the_bucket_that_followed_its_start_and_one_at_its_end() {
    // The second check finds the receipts of a process that has published them during the hold.
    for finding_check in [None, Some(0), Some(1)] {
        let (mut cluster, ..) = create_cluster();
        cluster.requires_bucket_check = true;
        let backups = back_up_disks(&mut cluster);
        let known = extend_history(&mut cluster);
        restore_disks(&mut cluster, &backups);
        let mut earlier_id = 0;
        for check in 0..=finding_check.unwrap_or(1) {
            assert_hold_awaits_bucket(&mut cluster);
            let hold_id = fetch_hold_id(&mut cluster, Query::GetHistoryStatus).unwrap();
            fetch_hold_id(&mut cluster, Query::ReportBucketCheck { hold_id: earlier_id, histories: Vec::new() });
            assert_hold_awaits_bucket(&mut cluster);
            let histories = Vec::from_iter((finding_check == Some(check)).then_some(known));
            assert_eq!(fetch_hold_id(&mut cluster, Query::ReportBucketCheck { hold_id, histories }), None);
            earlier_id = hold_id;
        }
        let ResponseBody::Replies(replies) = cluster.call_leader(create_status_request()) else { panic!("no reply") };
        assert_eq!(replies[0].as_ref().err(), finding_check.map(|_| &Rejection::RolledBack));
    }
}

#[test]
fn held_shard_selects_one_process_at_a_time_to_check_the_bucket() {
    let (mut cluster, ..) = create_cluster();
    assert!(!fetch_history_status(&mut cluster, Query::OfferBucketCheck).is_selected);
    let backups = back_up_disks(&mut cluster);
    restore_disks(&mut cluster, &backups);
    for _ in 0..2 {
        assert!(!fetch_history_status(&mut cluster, Query::GetHistoryStatus).is_selected);
        let leader = cluster.find_leader(SHARD).unwrap();
        let offer = RequestBody::Queries { shard: ShardId(0), queries: vec![Query::OfferBucketCheck] };
        let offers: Vec<_> = (0..240).map(|_| cluster.send_request(leader, offer.clone())).collect();
        let replies = offers.iter().map(|offer| unwrap_reply(offer.poll_response().unwrap()));
        assert_eq!(
            replies.filter(|reply| matches!(reply, Reply::HistoryStatus(status) if status.is_selected)).count(),
            1
        );
        cluster.run_ticks(REQUEST_TICKS);
    }
}

#[test]
fn shard_has_a_notice_only_while_it_serves_requests() {
    for has_lost_batch in [false, true] {
        let (mut cluster, ..) = create_cluster();
        assert!(has_notice(&mut cluster));
        let backups = back_up_disks(&mut cluster);
        let known = extend_history(&mut cluster);
        restore_disks(&mut cluster, &backups);
        assert!(!has_notice(&mut cluster));
        let queries = vec![Query::CheckHistory(if has_lost_batch { known } else { KnownHistory::default() })];
        cluster.call_leader(RequestBody::Queries { shard: ShardId(0), queries });
        assert_eq!(has_notice(&mut cluster), !has_lost_batch);
    }
}

fn has_notice(cluster: &mut Cluster) -> bool {
    cluster.run_ticks(REQUEST_TICKS);
    let info = ServerInfo { name: String::new(), url: String::new(), is_draining: true };
    let heartbeat = Heartbeat { requests_notices: true, ..Heartbeat::new(ServerId(1), info) };
    match cluster.call_leader(RequestBody::Control(ControlRequest::Heartbeat(heartbeat))) {
        ResponseBody::Control(Ok(ControlReply::Heartbeat(reply))) => !reply.notices.is_empty(),
        response => panic!("expected Heartbeat, got {response:?}"),
    }
}

#[test]
fn new_cluster_does_not_hold_requests() {
    for node_count in [1, 3] {
        assert!(Cluster::create(node_count).tick < LONG_WAIT_TICKS);
    }
}

/// The former owner was unreachable during the hold.
#[test]
fn record_of_a_lost_epoch_does_not_displace_that_of_a_successor_with_the_same_epoch() {
    let (mut cluster, ..) = create_cluster();
    let backups = back_up_disks(&mut cluster);
    restore_disks(&mut cluster, &backups);
    cluster.assert_nothing_lost();
    wait_for_ensemble(&mut cluster, &NODES);
    unwrap_reply(cluster.call_leader(wrap_command(&create_credit_command())));
    let mut ledger = continue_ledger(unwrap_reply(cluster.call_leader(wrap_command(&create_open_command()))));
    cluster.run_ticks(1);

    let Command::Commit(mut lost_record) = ledger.create_next_commit() else { unreachable!() };
    lost_record.state.checksum = Checksum(999);
    let mut known = extend_history(&mut cluster);
    known.acknowledged.sequence += 1;
    let (server, batch) = (Some(ServerId(SERVER.0 + 1)), CommandBatch::encode([&Command::Commit(lost_record)]));
    for node in NODES {
        let request = RequestBody::VoteOnCommits { shard: ShardId(0), server, known, batch: batch.clone() };
        assert_eq!(request_vote(&mut cluster, node, request), Some(false));
    }
    let acknowledged_commit = ledger.create_next_commit();
    commit_directly(&mut cluster, &mut ledger, [1, 2]);
    let queries = vec![ledger.create_load_query()];
    let reply = unwrap_reply(cluster.call_leader(RequestBody::Queries { shard: ShardId(0), queries }));
    let Reply::Image(image) = reply else { panic!("expected Image, got {reply:?}") };
    assert_eq!(image.tail.last().map(|record| Command::Commit(record.clone())), Some(acknowledged_commit));
}

fn add_server(cluster: &mut Cluster, server: u64) {
    let info = ServerInfo { name: format!("server-{server}"), url: String::new(), is_draining: false };
    cluster.change_cluster(ControlCommand::AddServer { server: ServerId(server), info });
}

fn get_current_map(cluster: &mut Cluster) -> ClusterMap {
    let leader = cluster.find_leader(GroupId::CONTROL).unwrap();
    ClusterMap::clone(&cluster.get_map(leader))
}

/// A shard refuses an assignment whose version is below one that it has seen.
#[track_caller]
fn assert_watcher_replaces_map(cluster: &mut Cluster, lost_map: &ClusterMap) {
    let watch = RequestBody::Control(ControlRequest::WatchMap { known_version: lost_map.version });
    let map = read_watched_map(lost_map, cluster.call_leader(watch));
    assert!(map == get_current_map(cluster), "the watcher of version {} has another map", lost_map.version);
    assert!(map.slots.iter().all(|slot| slot.server.is_none() || slot.version > lost_map.version));
}

#[test]
fn watcher_of_a_lost_map_gets_the_current_one_however_many_changes_followed_the_restore() {
    for change_count in 0..4 {
        let mut cluster = Cluster::create(3);
        add_server(&mut cluster, 1);
        let backups = back_up_disks(&mut cluster);
        (2..4).for_each(|server| add_server(&mut cluster, server));
        let lost_map = get_current_map(&mut cluster);
        restore_disks(&mut cluster, &backups);
        for slot in (0..change_count).map(SlotId) {
            cluster.change_cluster(ControlCommand::MoveSlot { slot, server_name: "server-1".to_owned() });
        }
        cluster.run_ticks(REQUEST_TICKS);
        assert_watcher_replaces_map(&mut cluster, &lost_map);
    }
}

#[test]
fn watcher_of_a_lost_map_gets_the_current_one_after_each_restore_of_the_same_backup() {
    let mut cluster = Cluster::create(3);
    let backups = back_up_disks(&mut cluster);
    for server in 1..6 {
        add_server(&mut cluster, server);
        let lost_map = get_current_map(&mut cluster);
        restore_disks(&mut cluster, &backups);
        cluster.run_ticks(REQUEST_TICKS);
        assert_watcher_replaces_map(&mut cluster, &lost_map);
    }
}

//! When the object of a dead pack may be deleted.

use quirelog_faults::{Defect, set_thread_defect};
use quirelog_format::{PackId, ShardId};
use quirelog_protocol::control::{ControlCommand, NodeId};
use quirelog_protocol::envelope::{RequestBody, ResponseBody};
use quirelog_protocol::shard::{Command, PackStatus, Query, Rejection, Reply};

use super::cluster::{Cluster, LONG_WAIT_TICKS, unwrap_reply, wrap_command};

fn create_dead_pack(cluster: &mut Cluster) -> PackId {
    let ownership = cluster.ledger.as_ref().unwrap().ownership;
    let reply = unwrap_reply(cluster.call_leader(wrap_command(&Command::Reserve { ownership, count: 1 })));
    let Reply::Reserved(packs) = reply else { panic!("expected Reserved, got {reply:?}") };
    unwrap_reply(cluster.call_leader(wrap_command(&Command::Release { ownership, packs: packs.clone() })));
    packs[0]
}

fn query_shard(cluster: &mut Cluster, query: Query) -> ResponseBody {
    cluster.call_leader(RequestBody::Queries { shard: ShardId(0), queries: vec![query] })
}

/// Asserts that the collector and the sweeper would both delete `expected`, and no other of `packs`.
#[track_caller]
fn assert_deletable(cluster: &mut Cluster, packs: &[PackId], expected: &[PackId]) {
    cluster.run_ticks(LONG_WAIT_TICKS);
    let reply = unwrap_reply(query_shard(cluster, Query::ListGarbage { limit: 10 }));
    let Reply::Garbage(objects) = reply else { panic!("expected Garbage, got {reply:?}") };
    assert_eq!(Vec::from_iter(objects.iter().map(|object| object.pack)), expected, "the collector's packs");
    let statuses = packs.iter().map(|pack| if expected.contains(pack) { PackStatus::Dead } else { PackStatus::Live });
    let reply = unwrap_reply(query_shard(cluster, Query::GetPackStatuses(packs.to_vec())));
    assert_eq!(reply, Reply::PackStatuses(statuses.collect()));
}

fn release_a_pack_while_a_voter_is_down(cluster: &mut Cluster) -> ([PackId; 2], u64) {
    let [.., absent] = cluster.get_roles();
    let first_pack = create_dead_pack(cluster);
    assert_deletable(cluster, &[first_pack], &[first_pack]);
    cluster.kill_node(absent);
    let packs = [first_pack, create_dead_pack(cluster)];
    assert_deletable(cluster, &packs, &[first_pack]);
    (packs, absent)
}

#[test]
fn dead_pack_is_withheld_until_every_voter_holds_its_release() {
    let mut cluster = Cluster::create(3);
    let (packs, absent) = release_a_pack_while_a_voter_is_down(&mut cluster);
    let [leader, ..] = cluster.get_roles();
    cluster.kill_node(leader);
    cluster.start_node(leader);
    assert_deletable(&mut cluster, &packs, &[]);
    cluster.start_node(absent);
    assert_deletable(&mut cluster, &packs, &packs);
}

#[test]
fn dead_pack_is_released_once_the_absent_voter_is_replaced() {
    let mut cluster = Cluster::create(4);
    let (packs, absent) = release_a_pack_while_a_voter_is_down(&mut cluster);
    cluster.change_cluster(ControlCommand::RemoveStore(NodeId(absent)));
    assert_deletable(&mut cluster, &packs, &packs);
}

#[test]
fn collector_is_told_to_retry_while_a_live_voter_has_not_synced_the_release() {
    let mut cluster = Cluster::create(3);
    let [.., slow_follower] = cluster.get_roles();
    cluster.stalled_logs.insert(slow_follower);
    let pack = create_dead_pack(&mut cluster);
    let response = query_shard(&mut cluster, Query::ListGarbage { limit: 10 });
    assert_eq!(response, ResponseBody::Replies(vec![Err(Rejection::ReplicaLagging)]));
    cluster.stalled_logs.clear();
    assert_deletable(&mut cluster, &[pack], &[pack]);
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "the collector's packs")]
fn deleting_before_all_replicas_hold_the_release_is_detected() {
    set_thread_defect(Some(Defect::DeleteBeforeAllReplicas));
    release_a_pack_while_a_voter_is_down(&mut Cluster::create(3));
}

//! Stored values and log entries that fail their checksum.

use std::sync::Arc;

use bytes::Bytes;
use quirelog_format::{PackId, SessionId, ShardId};
use quirelog_protocol::control::NodeId;
use quirelog_protocol::envelope::{CommandBatch, RequestBody, ResponseBody};
use quirelog_protocol::shard::{ArchiveCommand, ArchiveQuery, Command, OpenRequest, Query, Rejection, Reply};
use quirelog_store::memory::DiskImage;
use quirelog_store::node::{Input, RecoveryOutcome, ReplicaStatus, force_recovery};
use quirelog_store::storage::{AppliedStorage, AppliedView, DiskError, DiskResult, GroupId};

use super::cluster::{Cluster, LONG_WAIT_TICKS, SHARD, unwrap_reply, wrap_command};
use crate::ledger::Ledger;

/// Longer than the flush interval.
const FLUSH_TICKS: u64 = 600;
/// Enough for a node that misses them to need a snapshot.
const MANY_RECORDS: usize = 100;
const SEGMENT_HEADER_OFFSET: usize = 4;
const BLOB: Bytes = Bytes::from_static(&[0xb1; 300]);

fn damage_values(image: &mut DiskImage, is_selected: impl Fn(&[u8], &[u8]) -> bool) {
    let values = Arc::make_mut(image.maps.get_mut(&SHARD).unwrap()).values.iter_mut();
    let damaged_count = values.filter_map(|(key, value)| value.take_if(|value| is_selected(key, value))).count();
    assert!(damaged_count > 0);
}

fn contains_bytes(value: &[u8], expected: &[u8]) -> bool {
    value.windows(expected.len()).any(|bytes| bytes == expected)
}

/// Damages the flushed segment that holds the record at `lsn`.
fn damage_record(cluster: &mut Cluster, node: u64, lsn: u64) {
    damage_values(&mut cluster.get_disk(node).image.lock(), |_, value| {
        contains_bytes(value, &lsn.to_le_bytes().repeat(32))
    });
    // A replica reopens its view at each heartbeat.
    cluster.run_ticks(10);
}

/// Unlike `damage_record`, leaves the rest of the segment readable.
fn flip_bit_in_deltas(cluster: &mut Cluster, node: u64, lsn: u64) {
    let disk = cluster.get_disk(node);
    let mut image = disk.image.lock();
    let (map, deltas) = (Arc::make_mut(image.maps.get_mut(&SHARD).unwrap()), lsn.to_le_bytes().repeat(32));
    let find_deltas = |(key, value): (&Bytes, &Option<Bytes>)| {
        Some((key.clone(), value.as_ref()?.windows(deltas.len()).position(|bytes| bytes == deltas)?))
    };
    let (key, offset) = map.values.iter().find_map(find_deltas).unwrap();
    map.flip_bit(&key, offset);
}

fn recover_shard(cluster: &mut Cluster, node: u64) -> RecoveryOutcome {
    let lost_nodes: Vec<_> = (1..=3).filter(|&other| other != node).map(NodeId).collect();
    let outcomes = force_recovery(&cluster.get_disk(node).to_disks(), NodeId(node), &lost_nodes).unwrap();
    outcomes.into_iter().find(|(group, _)| *group == SHARD).unwrap().1
}

fn damage_blob(cluster: &mut Cluster, node: u64) {
    damage_values(&mut cluster.get_disk(node).image.lock(), |_, value| contains_bytes(value, &BLOB));
    cluster.run_ticks(10);
}

/// Stores `BLOB` in the session `other`, and waits until it is flushed.
fn stage_blob(cluster: &mut Cluster) -> PackId {
    let Command::Open(request) = Ledger::create_open_command(ShardId(0), 1) else { unreachable!() };
    let open = Command::Open(OpenRequest { session: SessionId::new("other").unwrap(), ..request });
    let ownership = Ledger::new(ShardId(0), unwrap_reply(cluster.call_leader(wrap_command(&open)))).ownership;
    let reply = unwrap_reply(cluster.call_leader(wrap_command(&Command::Reserve { ownership, count: 1 })));
    let Reply::Reserved(packs) = reply else { panic!("expected Reserved, got {reply:?}") };
    unwrap_reply(cluster.call_leader(wrap_command(&Command::Stage { ownership, pack: packs[0], blob: BLOB })));
    cluster.run_ticks(FLUSH_TICKS);
    packs[0]
}

fn call_shard(cluster: &mut Cluster, request: RequestBody) -> Result<Reply, Rejection> {
    match cluster.call_leader(request) {
        ResponseBody::Replies(mut replies) => replies.pop().unwrap(),
        response => panic!("expected Replies, got {response:?}"),
    }
}

fn read_blob(cluster: &mut Cluster, pack: PackId) -> Result<Reply, Rejection> {
    let query = Query::ReadBlob { pack, offset: 0, size_bytes: BLOB.len() as u32 };
    call_shard(cluster, RequestBody::Queries { shard: ShardId(0), queries: vec![query] })
}

fn get_status(cluster: &Cluster, node: u64) -> ReplicaStatus {
    cluster.get_replica(node, SHARD).unwrap()
}

/// The connection closes too, or the leader would retain its log for `follower`.
fn isolate_until_stale(cluster: &mut Cluster, leader: u64, follower: u64) {
    cluster.isolated_nodes.insert(follower);
    cluster.send_input(leader, Input::PeerClosed(NodeId(follower)));
    cluster.commit_records(MANY_RECORDS);
}

/// Leaves the leader with the only current copy: one follower is stale and the other has an empty disk.
fn lose_both_followers(cluster: &mut Cluster, damage_leader: impl FnOnce(&mut Cluster, u64)) {
    let [leader, stale_follower, empty_follower] = cluster.get_roles();
    isolate_until_stale(cluster, leader, stale_follower);
    damage_leader(cluster, leader);
    cluster.restore_node(empty_follower, DiskImage::default());
    cluster.isolated_nodes.clear();
}

/// Leaves the only intact copy of record 50 on a stopped follower. Returns the leader, the isolated follower and that one.
fn stop_only_intact_replica(cluster: &mut Cluster) -> [u64; 3] {
    let [leader, stale_follower, current_follower] = cluster.get_roles();
    isolate_until_stale(cluster, leader, stale_follower);
    damage_record(cluster, leader, 50);
    cluster.kill_node(current_follower);
    [leader, stale_follower, current_follower]
}

#[test]
fn damaged_value_is_not_served_and_is_restored_from_a_peer() {
    let mut cluster = Cluster::create(3);
    let [leader, ..] = cluster.get_roles();
    let pack = stage_blob(&mut cluster);
    cluster.commit_records(30);
    damage_record(&mut cluster, leader, 3);
    damage_blob(&mut cluster, leader);
    cluster.assert_nothing_lost();
    assert_eq!(read_blob(&mut cluster, pack), Ok(Reply::Blob(BLOB)));
    cluster.kill_node(leader);
    cluster.start_node(leader);
    cluster.assert_replica_complete(leader);
    assert_eq!(cluster.snapshot_chunk_count, 0);
}

#[test]
fn damaged_value_delays_no_other_command_and_leaves_no_pin() {
    let mut cluster = Cluster::create(3);
    let [leader, ..] = cluster.get_roles();
    cluster.commit_records(30);
    damage_record(&mut cluster, leader, 3);
    let pin = Command::Pin { session: SessionId::new("ledger-0").unwrap(), ttl_ms: u64::MAX };
    // The first read finds the damage, and the second finds the value missing.
    for _ in 0..2 {
        let ledger = cluster.ledger.as_mut().unwrap();
        let batch = CommandBatch::encode([&pin, &ledger.create_next_commit()]);
        ledger.acknowledged_count += 1;
        let response = cluster.send_request(leader, RequestBody::Commands { shard: ShardId(0), batch });
        while cluster.run_round() {}
        let expected = ResponseBody::Replies(vec![Err(Rejection::ValueMissing), Ok(Reply::Done)]);
        assert_eq!(response.poll_response(), Some(expected));
    }
    cluster.assert_nothing_lost();
    let delete = Command::Delete(cluster.ledger.as_ref().unwrap().ownership);
    unwrap_reply(cluster.call_leader(wrap_command(&delete)));
    assert_eq!(get_status(&cluster, leader).usage.unwrap().hot_bytes, 0);
}

#[test]
fn background_scrub_repairs_a_value_that_nothing_reads_before_its_other_copies_are_lost() {
    let mut cluster = Cluster::create(3);
    let [leader, follower, other_follower] = cluster.get_roles();
    cluster.commit_records(30);
    damage_record(&mut cluster, follower, 3);
    let disk = cluster.get_disk(follower);
    let (group, error) = (0..100).find_map(|_| disk.scrub_next_range()).unwrap();
    cluster.send_input(follower, Input::Damaged(group, error));
    cluster.run_ticks(LONG_WAIT_TICKS);
    [leader, other_follower].into_iter().for_each(|node| damage_record(&mut cluster, node, 3));
    cluster.assert_nothing_lost();
}

#[test]
fn damaged_metadata_of_the_only_current_copy_loses_nothing() {
    let mut cluster = Cluster::create(3);
    lose_both_followers(&mut cluster, |cluster, leader| {
        damage_values(&mut cluster.get_disk(leader).image.lock(), |key, _| key[0] != b't');
        cluster.run_ticks(10);
    });
    (1..=3).for_each(|node| cluster.assert_replica_complete(node));
}

#[test]
fn stale_follower_supplies_the_values_that_the_only_current_copy_lacks() {
    let mut cluster = Cluster::create(3);
    cluster.commit_records(30);
    let pack = stage_blob(&mut cluster);
    lose_both_followers(&mut cluster, |cluster, leader| {
        damage_record(cluster, leader, 3);
        damage_blob(cluster, leader);
    });
    (1..=3).for_each(|node| cluster.assert_replica_complete(node));
    assert_eq!(read_blob(&mut cluster, pack), Ok(Reply::Blob(BLOB)));
}

#[test]
fn value_that_only_a_damaged_replica_held_costs_only_its_session() {
    let mut cluster = Cluster::create(3);
    let pack = stage_blob(&mut cluster);
    lose_both_followers(&mut cluster, |cluster, leader| damage_record(cluster, leader, 50));
    cluster.wait_until_settled();
    for node in 1..=3 {
        cluster.kill_node(node);
        cluster.start_node(node);
        cluster.wait_until_settled();
        let sessions = get_status(&cluster, node).repair.corrupt_sessions;
        assert_eq!(Vec::from_iter(sessions), [SessionId::new("ledger-0").unwrap()]);
    }
    // The shard still knows the session's last state, so an owner that holds the records goes on.
    cluster.commit_records(1);
    let load_request = cluster.create_load_request();
    assert_eq!(call_shard(&mut cluster, load_request), Err(Rejection::ValueLost));
    assert_eq!(read_blob(&mut cluster, pack), Ok(Reply::Blob(BLOB)));
}

#[test]
fn replicas_that_are_all_damaged_in_different_values_lose_nothing() {
    let mut cluster = Cluster::create(3);
    cluster.commit_records(MANY_RECORDS);
    cluster.run_ticks(FLUSH_TICKS);
    (1..=3).for_each(|node| damage_record(&mut cluster, node, 30 * node));
    cluster.assert_nothing_lost();
    cluster.wait_until_settled();
    (1..=3).for_each(|node| cluster.assert_replica_complete(node));
}

#[test]
fn replicas_that_all_start_with_different_damaged_values_lose_nothing() {
    let mut cluster = Cluster::create(3);
    cluster.commit_records(MANY_RECORDS);
    cluster.run_ticks(FLUSH_TICKS);
    (1..=3).for_each(|node| cluster.cut_power(node));
    (1..=3).for_each(|node| flip_bit_in_deltas(&mut cluster, node, 30 * node));
    (1..=3).for_each(|node| cluster.start_node(node));
    (1..=3).for_each(|node| cluster.assert_replica_complete(node));
}

#[test]
fn applied_state_that_outlives_its_log_is_not_replaced_by_a_stale_one() {
    let mut cluster = Cluster::create(3);
    let [leader, ..] = cluster.get_roles();
    let mut hot_bytes = 0;
    lose_both_followers(&mut cluster, |cluster, leader| {
        cluster.run_ticks(FLUSH_TICKS);
        hot_bytes = get_status(cluster, leader).usage.unwrap().hot_bytes;
        let mut image = cluster.copy_disk(leader);
        image.remove_log();
        cluster.restore_node(leader, image);
    });
    // Nothing shows that the lost log held no further record.
    cluster.assert_no_leader();
    (1..=3).for_each(|node| cluster.kill_node(node));
    assert!(recover_shard(&mut cluster, leader).is_recovered());
    cluster.start_node(leader);
    (1..=3).filter(|&node| node != leader).for_each(|node| cluster.restore_node(node, DiskImage::default()));
    cluster.wait_until(|cluster| cluster.find_leader(SHARD) == Some(leader));
    assert_eq!(get_status(&cluster, leader).usage.unwrap().hot_bytes, hot_bytes);
    cluster.assert_complete_after_recovery();
}

#[test]
fn sole_voter_without_its_log_leads_only_after_a_forced_recovery() {
    let mut cluster = Cluster::create(1);
    cluster.commit_records(30);
    cluster.run_ticks(FLUSH_TICKS);
    let hot_bytes = get_status(&cluster, 1).usage.unwrap().hot_bytes;
    cluster.cut_power(1);
    cluster.get_disk(1).image.lock().remove_log();
    cluster.start_node(1);
    cluster.assert_no_leader();
    cluster.kill_node(1);
    assert!(recover_shard(&mut cluster, 1).is_recovered());
    cluster.start_node(1);
    cluster.wait_until_settled();
    assert_eq!(get_status(&cluster, 1).usage.unwrap().hot_bytes, hot_bytes);
}

#[test]
fn forced_recovery_keeps_the_log_up_to_a_damaged_entry_and_names_an_unloadable_state() {
    let mut cluster = Cluster::create(3);
    let [leader, follower, _] = cluster.get_roles();
    cluster.run_ticks(FLUSH_TICKS);
    cluster.commit_records(3);
    let damaged_index = get_status(&cluster, leader).last_index - 1;
    (1..=3).for_each(|node| cluster.kill_node(node));
    cluster.get_disk(leader).image.lock().entries.get_mut(&SHARD).unwrap().remove(&damaged_index).unwrap();
    let outcome = recover_shard(&mut cluster, leader);
    let damage = Some(format!("entry {damaged_index} of {SHARD} is missing"));
    assert_eq!(outcome, RecoveryOutcome::Recovered { last_index: damaged_index - 1, damage });
    damage_values(&mut cluster.get_disk(follower).image.lock(), |key, _| key == b"h");
    assert!(matches!(recover_shard(&mut cluster, follower), RecoveryOutcome::Damaged(_)));
}

#[test]
fn damaged_leader_sends_no_snapshot_while_the_holder_of_a_copy_is_down() {
    let mut cluster = Cluster::create(3);
    let [leader, stale_follower, current_follower] = stop_only_intact_replica(&mut cluster);
    cluster.isolated_nodes.clear();
    cluster.run_ticks(LONG_WAIT_TICKS);
    assert_eq!(get_status(&cluster, leader).repair.missing_value_count, 1);
    assert!(get_status(&cluster, stale_follower).applied_index < 50);
    cluster.start_node(current_follower);
    (1..=3).for_each(|node| cluster.assert_replica_complete(node));
}

#[test]
fn unloadable_follower_supplies_records_beside_its_damaged_segment() {
    let mut cluster = Cluster::create(3);
    let [.., current_follower] = stop_only_intact_replica(&mut cluster);
    {
        let disk = cluster.get_disk(current_follower);
        let mut image = disk.image.lock();
        let map = Arc::make_mut(image.maps.get_mut(&SHARD).unwrap());
        let first_segment_key = map.values.keys().find(|key| key[0] == b't').unwrap().clone();
        map.flip_bit(&first_segment_key, SEGMENT_HEADER_OFFSET);
    }
    cluster.start_node(current_follower);
    cluster.run_ticks(1);
    assert!(get_status(&cluster, current_follower).load_error.is_some());
    cluster.isolated_nodes.clear();
    (1..=3).for_each(|node| cluster.assert_replica_complete(node));
}

#[test]
fn lagging_replica_does_not_report_a_value_as_lost_that_its_peers_have_freed() {
    let mut cluster = Cluster::create(3);
    let [_, follower, _] = cluster.get_roles();
    cluster.commit_records(30);
    cluster.run_ticks(FLUSH_TICKS);
    cluster.kill_node(follower);
    flip_bit_in_deltas(&mut cluster, follower, 3);
    let delete = Command::Delete(cluster.ledger.as_ref().unwrap().ownership);
    unwrap_reply(cluster.call_leader(wrap_command(&delete)));
    cluster.run_ticks(FLUSH_TICKS);
    cluster.stalled_logs.insert(follower);
    cluster.start_node(follower);
    cluster.run_ticks(LONG_WAIT_TICKS);
    let repair = get_status(&cluster, follower).repair;
    assert_eq!((repair.missing_value_count, repair.lost_value_count), (1, 0));
    cluster.stalled_logs.clear();
    cluster.wait_until(|cluster| get_status(cluster, follower).repair.missing_value_count == 0);
    assert_eq!(get_status(&cluster, follower).repair.lost_value_count, 0);
}

/// Reports each write as one whose compaction met a damaged value.
struct StorageWithDamagedValue(Arc<dyn AppliedStorage>);

impl AppliedStorage for StorageWithDamagedValue {
    fn list_groups(&self) -> Vec<GroupId> {
        self.0.list_groups()
    }

    fn open_view(&self, group: GroupId) -> Arc<dyn AppliedView> {
        self.0.open_view(group)
    }

    fn write(&self, group: GroupId, changes: &[(Bytes, Option<quirelog_state::StateValue>)]) -> DiskResult<()> {
        self.0.write(group, changes).and(Err(DiskError::Corrupt("a value fails its checksum".to_owned())))
    }

    fn begin_staging(&self, group: GroupId) -> DiskResult<()> {
        self.0.begin_staging(group)
    }

    fn stage(&self, group: GroupId, pairs: &[(Bytes, Bytes)]) -> DiskResult<()> {
        self.0.stage(group, pairs)
    }

    fn install_staged(&self, group: GroupId) -> DiskResult<()> {
        self.0.install_staged(group)
    }

    fn scrub_next_range(&self) -> Option<(GroupId, DiskError)> {
        self.0.scrub_next_range()
    }
}

#[test]
fn forced_recovery_continues_after_a_compaction_meets_a_damaged_value() {
    let mut cluster = Cluster::create(3);
    cluster.commit_records(30);
    (1..=3).for_each(|node| cluster.kill_node(node));
    let mut disks = cluster.get_disk(1).to_disks();
    disks.applied = Arc::new(StorageWithDamagedValue(disks.applied));
    let outcomes = force_recovery(&disks, NodeId(1), &[NodeId(2), NodeId(3)]).unwrap();
    assert!(outcomes.len() > 1 && outcomes.iter().all(|(_, outcome)| outcome.is_recovered()), "{outcomes:?}");
}

#[test]
fn damaged_log_entry_of_the_only_current_copy_loses_nothing() {
    let mut cluster = Cluster::create(3);
    let [leader, stale_follower, current_follower] = cluster.get_roles();
    cluster.isolated_nodes.insert(stale_follower);
    cluster.commit_records(20);
    let index = get_status(&cluster, stale_follower).last_index + 2;
    cluster.get_disk(leader).image.lock().entries.get_mut(&SHARD).unwrap().remove(&index).unwrap();
    cluster.restore_node(current_follower, DiskImage::default());
    cluster.isolated_nodes.clear();
    (1..=3).for_each(|node| cluster.assert_replica_complete(node));
}

#[test]
fn only_current_copy_that_cannot_be_loaded_is_kept_and_named() {
    let mut cluster = Cluster::create(3);
    let [leader, stale_follower, _] = cluster.get_roles();
    let mut intact_image = DiskImage::default();
    lose_both_followers(&mut cluster, |cluster, leader| {
        intact_image = cluster.copy_disk(leader);
        damage_record(cluster, leader, 50);
        cluster.kill_node(leader);
    });
    for _ in 0..2 {
        cluster.start_node(leader);
        cluster.assert_no_leader();
        assert!(get_status(&cluster, leader).load_error.unwrap().contains("is damaged"));
        let cause = get_status(&cluster, stale_follower).no_leader_cause.unwrap();
        assert!(cause.contains(&format!("node {leader} cannot load its damaged replica")), "{cause}");
        cluster.kill_node(leader);
    }
    cluster.get_disk(leader).image.lock().maps = intact_image.maps;
    cluster.start_node(leader);
    (1..=3).for_each(|node| cluster.assert_replica_complete(node));
}

#[test]
fn entry_that_only_an_unloadable_replica_holds_blocks_an_election() {
    let mut cluster = Cluster::create(3);
    let [leader, stale_follower, current_follower] = cluster.get_roles();
    cluster.commit_records(30);
    cluster.isolated_nodes.insert(stale_follower);
    // The leader's stored commit index does not cover this record.
    cluster.commit_records(1);
    damage_record(&mut cluster, leader, 3);
    cluster.kill_node(leader);
    cluster.restore_node(current_follower, DiskImage::default());
    cluster.start_node(leader);
    cluster.isolated_nodes.clear();
    cluster.assert_no_leader();
}

#[test]
fn sole_voter_with_a_damaged_value_serves_its_other_sessions() {
    let mut cluster = Cluster::create(1);
    cluster.commit_records(30);
    let pack = stage_blob(&mut cluster);
    damage_blob(&mut cluster, 1);
    for _ in 0..2 {
        assert_eq!(read_blob(&mut cluster, pack), Err(Rejection::ValueLost));
        cluster.assert_nothing_lost();
        cluster.kill_node(1);
        cluster.start_node(1);
    }
}

fn query_archive(cluster: &mut Cluster, query: ArchiveQuery) -> Result<Reply, Rejection> {
    call_shard(cluster, RequestBody::Queries { shard: ShardId(0), queries: vec![Query::Archive(query)] })
}

/// Retries while the leader fetches a copy.
fn read_event_queue(cluster: &mut Cluster) -> Result<Vec<u8>, Rejection> {
    let Reply::ArchiveStatus(status) = query_archive(cluster, ArchiveQuery::GetStatus)? else { unreachable!() };
    let (mut events, mut retry_count) = (Vec::new(), 0);
    while let position = status.start_position + events.len() as u64
        && position < status.end_position
    {
        match query_archive(cluster, ArchiveQuery::ReadEvents { position }) {
            Ok(Reply::Blob(bytes)) => events.extend(bytes),
            Err(Rejection::ValueMissing) if retry_count < LONG_WAIT_TICKS => {
                cluster.run_ticks(1);
                retry_count += 1;
            }
            result => return Err(result.unwrap_err()),
        }
    }
    Ok(events)
}

/// Restarts every node, with the stored queue of `damaged_nodes` damaged. Returns the events from before.
fn restart_with_damaged_queues(cluster: &mut Cluster, damaged_nodes: &[u64]) -> Vec<u8> {
    let configure = Command::Archive(ArchiveCommand::Configure { retention_ms: 60_000, time_ms: 1 });
    unwrap_reply(cluster.call_leader(wrap_command(&configure)));
    cluster.commit_records(MANY_RECORDS);
    cluster.run_ticks(FLUSH_TICKS);
    let events = read_event_queue(cluster).unwrap();
    for node in 1..=3 {
        cluster.kill_node(node);
        let disk = cluster.get_disk(node);
        let mut image = disk.image.lock();
        let map = Arc::make_mut(image.maps.get_mut(&SHARD).unwrap());
        let keys = Vec::from_iter(map.values.keys().filter(|key| key.starts_with(b"j")).cloned());
        assert!(!keys.is_empty());
        keys.iter().filter(|_| damaged_nodes.contains(&node)).for_each(|key| map.flip_bit(key, 0));
    }
    (1..=3).for_each(|node| cluster.start_node(node));
    events
}

#[test]
fn damaged_backup_queue_is_restored_from_the_only_intact_replica() {
    for damaged_nodes in [[1, 2], [2, 3], [1, 3]] {
        let mut cluster = Cluster::create(3);
        let events = restart_with_damaged_queues(&mut cluster, &damaged_nodes);
        assert!(read_event_queue(&mut cluster) == Ok(events.clone()), "damaged nodes: {damaged_nodes:?}");
        cluster.run_ticks(LONG_WAIT_TICKS + FLUSH_TICKS);
        (1..=3).for_each(|node| cluster.kill_node(node));
        damaged_nodes.into_iter().for_each(|node| cluster.start_node(node));
        let intact_node = (1..=3).find(|node| !damaged_nodes.contains(node)).unwrap();
        cluster.restore_node(intact_node, DiskImage::default());
        assert!(read_event_queue(&mut cluster) == Ok(events), "nodes {damaged_nodes:?} have not stored the copy");
    }
}

#[test]
fn backup_queue_that_is_damaged_on_every_replica_is_reported_as_gone() {
    let mut cluster = Cluster::create(3);
    restart_with_damaged_queues(&mut cluster, &[1, 2, 3]);
    assert_eq!(read_event_queue(&mut cluster), Err(Rejection::NotFound));
}

//! `StoreClient` under a paused clock, so every duration here is simulated time.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use quirelog_format::{ClusterId, Epoch, PackId, SessionUid, ShardId};
use quirelog_protocol::control::NodeId;
use quirelog_protocol::net::{MAX_FRAME_BYTES, Stream, Transport};
use quirelog_protocol::shard::{Command, Ownership, Query, Rejection, Reply};
use quirelog_protocol::{Store, StoreClient, StoreClientConfig, StoreError, StoreFuture};
use tokio::io::AsyncReadExt;
use tokio::time::{Instant, sleep};

use crate::mock_cluster::{MockCluster, create_command, create_config, wait_until};

const SHARD: ShardId = ShardId(0);
const OWNERSHIP: Ownership = Ownership { uid: SessionUid(1), epoch: Epoch(1) };

/// Returns a cluster led by node 1, and a client that has committed sequence 0 there.
async fn start_cluster(config: StoreClientConfig) -> (MockCluster, StoreClient) {
    let cluster = MockCluster::create();
    let client = cluster.connect_client(config).await;
    expect_success(submit_commands(&client, 0..1)).await;
    (cluster, client)
}

fn submit_commands(client: &StoreClient, sequences: Range<u64>) -> Vec<StoreFuture<Reply>> {
    sequences.map(|sequence| client.submit(SHARD, create_command(sequence))).collect()
}

async fn expect_success(replies: Vec<StoreFuture<Reply>>) {
    join_all(replies).await.into_iter().for_each(|reply| assert_eq!(reply, Ok(Reply::Done)));
}

#[tokio::test(start_paused = true)]
async fn calls_made_while_the_window_is_full_form_growing_batches() {
    let (cluster, client) = start_cluster(create_config()).await;
    cluster.lock().response_delay = Duration::from_millis(100);
    let mut replies = Vec::new();
    for sequence in 1..41 {
        replies.extend(submit_commands(&client, sequence..sequence + 1));
        sleep(Duration::from_millis(1)).await;
    }
    expect_success(replies).await;
    assert_eq!(cluster.lock().batch_sizes, [1, 1, 1, 6, 12, 18, 2]);
}

/// Returns a cluster whose nodes vote after `response_delay`, and a client that is connected to all of them.
async fn start_voting_cluster(config: StoreClientConfig, response_delay: Duration) -> (MockCluster, StoreClient) {
    let (cluster, client) = start_cluster(config).await;
    cluster.lock().vote_batch_sizes = Some(Vec::new());
    sleep(Duration::from_secs(1)).await;
    cluster.lock().response_delay = response_delay;
    (cluster, client)
}

fn check_epoch(client: &StoreClient) -> StoreFuture<Reply> {
    client.query(SHARD, Query::CheckEpoch(OWNERSHIP))
}

#[tokio::test(start_paused = true)]
async fn slow_votes_are_awaited_for_a_second_before_the_leader_gets_the_call() {
    let (cluster, client) = start_voting_cluster(create_config(), Duration::ZERO).await;
    expect_success(vec![check_epoch(&client)]).await;
    for (delay_ms, expected_count) in [(900, 0), (900, 0), (1_100, 1)] {
        let initial_count = cluster.lock().query_batch_count;
        cluster.lock().response_delay = Duration::from_millis(delay_ms);
        expect_success(vec![check_epoch(&client)]).await;
        assert_eq!(cluster.lock().query_batch_count - initial_count, expected_count, "delay of {delay_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn votes_of_silent_nodes_are_awaited_only_for_the_probe_delay() {
    let (cluster, client) = start_voting_cluster(create_config(), Duration::ZERO).await;
    expect_success(vec![check_epoch(&client)]).await;
    let initial_count = cluster.lock().query_batch_count;
    cluster.lock().paused_nodes.extend([NodeId(2), NodeId(3)]);
    let _reply = check_epoch(&client);
    sleep(create_config().probe_delay * 3 / 2).await;
    assert_eq!(cluster.lock().query_batch_count, initial_count + 1);
}

#[tokio::test(start_paused = true)]
async fn calls_beyond_a_burst_form_one_batch_per_flush_interval() {
    let config = StoreClientConfig { flush_interval: Duration::from_millis(10), vote_window: 100, ..create_config() };
    let (cluster, client) = start_voting_cluster(config, Duration::from_millis(50)).await;
    let mut replies = Vec::new();
    for _ in 0..45 {
        replies.push(check_epoch(&client));
        sleep(Duration::from_millis(1)).await;
    }
    expect_success(replies).await;
    let sizes = cluster.lock().vote_batch_sizes.take().unwrap();
    assert_eq!((&sizes[..8], sizes.len(), sizes.iter().sum()), (&[1; 8][..], 8 + 5, 45), "{sizes:?}");
}

#[tokio::test(start_paused = true)]
async fn caller_that_awaits_each_reply_never_waits_for_a_flush() {
    let config = StoreClientConfig { flush_interval: Duration::from_secs(1), ..create_config() };
    let (cluster, client) = start_voting_cluster(config, Duration::from_millis(1)).await;
    let started_at = Instant::now();
    for _ in 0..50 {
        assert_eq!(check_epoch(&client).await, Ok(Reply::Done));
    }
    assert!(started_at.elapsed() < Duration::from_secs(1));
    assert_eq!(cluster.lock().vote_batch_sizes, Some(vec![1; 50]));
}

/// The busy time of workers that never rest, on the paused clock of the test's thread.
fn read_saturated_busy_time() -> Duration {
    thread_local!(static STARTED_AT: Instant = Instant::now());
    STARTED_AT.with(Instant::elapsed)
}

fn create_saturated_config(flush_interval: Duration) -> StoreClientConfig {
    StoreClientConfig { flush_interval, read_busy_time: read_saturated_busy_time, ..create_config() }
}

#[tokio::test(start_paused = true)]
async fn saturated_process_batches_calls_that_an_idle_one_sends_singly() {
    let flush_interval = Duration::from_millis(10);
    let idle_config = StoreClientConfig { flush_interval, ..create_config() };
    for (config, expected_sizes) in
        [(idle_config, vec![1; 13]), (create_saturated_config(flush_interval), vec![1, 3, 4, 3, 2])]
    {
        let (cluster, client) = start_voting_cluster(config, Duration::ZERO).await;
        let mut replies = Vec::new();
        for _ in 0..13 {
            replies.push(check_epoch(&client));
            sleep(Duration::from_millis(7)).await;
        }
        expect_success(replies).await;
        assert_eq!(cluster.lock().vote_batch_sizes, Some(expected_sizes));
    }
}

#[tokio::test(start_paused = true)]
async fn expedited_call_of_a_saturated_process_waits_for_no_gap() {
    let config = create_saturated_config(Duration::from_secs(1));
    let (_cluster, client) = start_voting_cluster(config, Duration::ZERO).await;
    expect_success(vec![check_epoch(&client)]).await;
    let (started_at, reply) = (Instant::now(), check_epoch(&client));
    client.expedite_calls();
    expect_success(vec![reply]).await;
    assert!(started_at.elapsed() < Duration::from_secs(1));
}

#[tokio::test(start_paused = true)]
async fn batches_respect_the_byte_limit() {
    let (cluster, client) = start_cluster(StoreClientConfig { max_batch_bytes: 1100, ..create_config() }).await;
    expect_success(submit_commands(&client, 1..101)).await;
    assert_eq!(cluster.lock().batch_sizes.iter().max(), Some(&4));
}

#[tokio::test(start_paused = true)]
async fn a_command_is_sent_without_polling_its_future() {
    let (cluster, client) = start_cluster(create_config()).await;
    drop(submit_commands(&client, 1..3));
    wait_until(|| cluster.lock().accepted_count == 3).await;
}

#[tokio::test(start_paused = true)]
async fn a_rejection_caused_by_a_dropped_batch_is_not_reported() {
    let (cluster, client) = start_cluster(StoreClientConfig { max_batch_bytes: 1, ..create_config() }).await;
    cluster.lock().dropped_batch_count = 1;
    expect_success(submit_commands(&client, 1..10)).await;
}

#[tokio::test(start_paused = true)]
async fn a_full_leader_gets_one_resend_for_each_tick_and_none_of_an_accepted_batch() {
    let (cluster, client) = start_cluster(create_config()).await;
    cluster.lock().response_delay = Duration::from_secs(1);
    let mut replies = submit_commands(&client, 1..2);
    wait_until(|| cluster.lock().accepted_count == 2).await;
    cluster.lock().response_delay = Duration::from_millis(1);
    cluster.lock().busy_response_count = Some(0);
    replies.extend(submit_commands(&client, 2..5));
    sleep(10 * create_config().tick_interval).await;
    let busy_response_count = cluster.lock().busy_response_count.take().unwrap();
    assert!((2..=11).contains(&busy_response_count), "{busy_response_count} batches were sent");
    expect_success(replies).await;
    assert_eq!(cluster.lock().batch_sizes, [1, 1, 3]);
}

#[tokio::test(start_paused = true)]
async fn a_real_rejection_reaches_only_its_caller() {
    let (_cluster, client) = start_cluster(create_config()).await;
    let replies = join_all([1, 9, 2].map(|sequence| client.submit(SHARD, create_command(sequence)))).await;
    assert!(matches!(replies[..], [Ok(_), Err(StoreError::Rejected(Rejection::Invalid(_))), Ok(_)]), "{replies:?}");
}

#[tokio::test(start_paused = true)]
async fn a_read_of_a_missing_value_is_retried_until_it_is_repaired_or_unavailable() {
    let (cluster, client) = start_cluster(create_config()).await;
    let load_session = || client.query(SHARD, Query::LoadSession { ownership: OWNERSHIP, preload_bytes: 0 });
    cluster.lock().missing_value_count = 5;
    assert_eq!(load_session().await, Ok(Reply::Done));
    cluster.lock().missing_value_count = usize::MAX;
    assert_eq!(load_session().await, Err(StoreError::Unavailable(Rejection::ValueMissing.to_string())));
}

#[tokio::test(start_paused = true)]
async fn order_survives_leader_changes_and_closed_connections() {
    let (cluster, client) = start_cluster(StoreClientConfig { max_batch_bytes: 1100, ..create_config() }).await;
    cluster.lock().response_delay = Duration::from_millis(3);
    let mut replies = Vec::new();
    for round in 0..300 {
        replies.extend(submit_commands(&client, 1 + round * 5..6 + round * 5));
        sleep(Duration::from_millis(round % 17)).await;
        let node = NodeId(1 + round % 3);
        match round % 7 {
            0 => cluster.lock().leader = None,
            1 | 5 => cluster.lock().leader = Some(node),
            3 => cluster.close_connections(node),
            4 => cluster.lock().dropped_batch_count = 1,
            _ => {}
        }
    }
    expect_success(replies).await;
    assert_eq!(cluster.lock().accepted_count, 1501);
}

#[tokio::test(start_paused = true)]
async fn a_killed_or_silent_leader_is_replaced_before_its_connection_times_out() {
    for is_killed in [true, false] {
        let (cluster, client) = start_cluster(create_config()).await;
        cluster.lock().paused_nodes.insert(NodeId(1));
        cluster.lock().leader = Some(NodeId(3));
        if is_killed {
            cluster.lock().killed_nodes.insert(NodeId(1));
            cluster.close_connections(NodeId(1));
        }
        let start = Instant::now();
        expect_success(submit_commands(&client, 1..10)).await;
        let limit = Duration::from_millis(if is_killed { 100 } else { 300 });
        assert!(start.elapsed() <= limit, "failover took {:?}", start.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn an_unreachable_leader_is_used_through_a_relay_until_the_direct_path_returns() {
    let (cluster, client) = start_cluster(create_config()).await;
    assert_eq!(cluster.lock().relay_count, 0);
    cluster.lock().unreachable_nodes.insert(NodeId(1));
    cluster.close_connections(NodeId(1));
    expect_success(submit_commands(&client, 1..10)).await;
    assert_ne!(cluster.lock().relay_count, 0);

    cluster.lock().unreachable_nodes.clear();
    sleep(Duration::from_secs(10)).await;
    cluster.lock().batch_sizes.clear();
    // If the batch still went through a relay, closing the relays would cause a resend.
    cluster.lock().response_delay = Duration::from_millis(100);
    let replies = submit_commands(&client, 10..11);
    sleep(Duration::from_millis(50)).await;
    [2, 3].into_iter().for_each(|node| cluster.close_connections(NodeId(node)));
    expect_success(replies).await;
    assert_eq!(cluster.lock().batch_sizes, [1]);
}

#[tokio::test(start_paused = true)]
async fn a_connection_that_is_cut_off_moves_to_a_relay_before_a_heartbeat_would_time_out() {
    let (cluster, client) = start_cluster(create_config()).await;
    cluster.lock().unreachable_nodes.insert(NodeId(1));
    let start = Instant::now();
    expect_success(submit_commands(&client, 1..10)).await;
    assert!(start.elapsed() < Duration::from_millis(450), "{:?}", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn each_link_asks_one_relay_and_another_only_if_that_is_unreachable_too() {
    for unreachable_nodes in [&[1][..], &[1, 2], &[1, 3]] {
        let (cluster, client) = start_cluster(create_config()).await;
        cluster.lock().unreachable_nodes.extend(unreachable_nodes.iter().copied().map(NodeId));
        let start = Instant::now();
        expect_success(submit_commands(&client, 1..10)).await;
        assert!(start.elapsed() < Duration::from_millis(500), "{:?}", start.elapsed());
        // The links for commits and for the map.
        assert!(cluster.lock().relay_count <= 2 * unreachable_nodes.len(), "{}", cluster.lock().relay_count);
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_probe_is_repeated() {
    let (cluster, client) = start_cluster(create_config()).await;
    cluster.lock().leader = None;
    cluster.lock().is_dropping_probes = true;
    client.submit(SHARD, create_command(1)).await.unwrap_err();
    cluster.lock().leader = Some(NodeId(2));
    cluster.lock().is_dropping_probes = false;
    sleep(2 * create_config().request_timeout).await;
    expect_success(submit_commands(&client, 1..2)).await;
}

#[tokio::test(start_paused = true)]
async fn a_busy_connection_does_not_move_to_a_relay() {
    let (cluster, client) = start_cluster(create_config()).await;
    cluster.lock().paused_nodes.insert(NodeId(1));
    let replies = submit_commands(&client, 1..2);
    sleep(Duration::from_secs(2)).await;
    cluster.lock().paused_nodes.clear();
    expect_success(replies).await;
    let state = cluster.lock();
    assert_eq!((state.relay_count, &state.batch_sizes[..]), (0, &[1, 1][..]));
}

#[tokio::test(start_paused = true)]
async fn slow_handshakes_suspend_relays_for_a_while() {
    let cluster = MockCluster::create();
    cluster.lock().connect_delay = Duration::from_secs(1);
    let client = cluster.connect_client(create_config()).await;
    cluster.lock().connect_count = 0;
    expect_success(submit_commands(&client, 0..1)).await;
    // For commits and for the map, the leader and a probe of each other replica.
    assert_eq!(cluster.lock().connect_count, 6);

    cluster.lock().connect_delay = Duration::ZERO;
    sleep(Duration::from_secs(11)).await;
    cluster.lock().unreachable_nodes.insert(NodeId(1));
    expect_success(submit_commands(&client, 1..2)).await;
    assert_ne!(cluster.lock().relay_count, 0);
}

#[tokio::test(start_paused = true)]
async fn a_forked_client_shares_one_seed_connection_and_one_watch() {
    let cluster = MockCluster::create();
    let client = cluster.connect_client(create_config()).await.fork_client();
    cluster.lock().map_version = 5;
    client.watch_map().wait_for(|map| map.version == 5).await.unwrap();
    assert_eq!(cluster.lock().connect_count, 2);
    expect_success(submit_commands(&client, 0..1)).await;
}

#[tokio::test(start_paused = true)]
async fn a_slow_leader_receives_no_resends() {
    let (cluster, client) = start_cluster(create_config()).await;
    cluster.lock().response_delay = Duration::from_secs(5);
    expect_success(submit_commands(&client, 1..2)).await;
    assert_eq!(cluster.lock().batch_sizes, [1, 1]);
}

#[tokio::test(start_paused = true)]
async fn calls_time_out_without_a_leader_and_later_calls_succeed() {
    let (cluster, client) = start_cluster(create_config()).await;
    cluster.lock().leader = None;
    let start = Instant::now();
    let error = client.submit(SHARD, create_command(1)).await.unwrap_err();
    assert_eq!(error, StoreError::Unavailable("no leader of shard 0 answered within 10s".into()));
    assert_eq!(start.elapsed().as_secs(), 10);
    cluster.lock().leader = Some(NodeId(2));
    expect_success(submit_commands(&client, 1..5)).await;
}

#[tokio::test(start_paused = true)]
async fn a_full_queue_refuses_calls_until_it_drains() {
    let (_cluster, client) = start_cluster(StoreClientConfig { max_queued_bytes: 1000, ..create_config() }).await;
    let replies = join_all(submit_commands(&client, 1..11)).await;
    assert!(replies[..4].iter().all(Result::is_ok));
    assert!(replies[4..].iter().all(|reply| matches!(reply, Err(StoreError::Unavailable(_)))));
    expect_success(submit_commands(&client, 5..9)).await;
}

#[tokio::test(start_paused = true)]
async fn blocked_staging_delays_neither_commits_nor_epoch_checks() {
    let (_cluster, client) = start_cluster(create_config()).await;
    let stage = Command::Stage { ownership: OWNERSHIP, pack: PackId(1), blob: vec![0; 1 << 20].into() };
    let _staging = [client.submit(SHARD, stage.clone()), client.submit(SHARD, stage)];
    sleep(Duration::from_millis(50)).await;
    let start = Instant::now();
    expect_success(submit_commands(&client, 1..5)).await;
    expect_success(vec![client.query(SHARD, Query::CheckEpoch(OWNERSHIP))]).await;
    assert!(start.elapsed() < Duration::from_millis(10));
}

#[tokio::test(start_paused = true)]
async fn the_map_follows_a_new_control_leader_when_the_old_one_is_silent() {
    let (cluster, client) = start_cluster(create_config()).await;
    cluster.lock().paused_nodes.insert(NodeId(1));
    sleep(Duration::from_millis(1100)).await;
    cluster.lock().leader = Some(NodeId(2));
    cluster.lock().map_version = 5;
    let start = Instant::now();
    client.watch_map().wait_for(|map| map.version == 5).await.unwrap();
    assert!(start.elapsed() <= Duration::from_millis(300));
}

#[tokio::test(start_paused = true)]
async fn connect_needs_only_one_live_seed() {
    let cluster = MockCluster::create();
    cluster.lock().killed_nodes.insert(NodeId(1));
    cluster.lock().paused_nodes.insert(NodeId(2));
    cluster.lock().leader = Some(NodeId(3));
    expect_success(submit_commands(&cluster.connect_client(create_config()).await, 0..3)).await;
}

#[tokio::test(start_paused = true)]
async fn connect_names_a_cluster_id_mismatch() {
    let config = StoreClientConfig { cluster_id: Some(ClusterId(8)), ..create_config() };
    let cluster = MockCluster::create();
    let error = StoreClient::connect(Arc::new(cluster.clone()), config).await.err().unwrap();
    assert!(error.to_string().contains("remote cluster id is 7, expected 8"), "{error}");
    let connect_count = cluster.lock().connect_count;
    assert!(connect_count <= 20, "connect_count is {connect_count}");
}

#[tokio::test(start_paused = true)]
async fn nodes_that_now_belong_to_another_cluster_are_retried_rarely() {
    let (cluster, client) = start_cluster(create_config()).await;
    cluster.lock().other_cluster_id = Some(ClusterId(8));
    (1..=3).for_each(|node| cluster.close_connections(NodeId(node)));
    let start = tokio::time::Instant::now();
    client.submit(SHARD, create_command(0)).await.unwrap_err();
    // Two traffic classes on each of three nodes.
    let (connect_count, max_count) = (cluster.lock().connect_count as u64, 6 * start.elapsed().as_secs());
    assert!(connect_count <= max_count, "connect_count is {connect_count}, expected at most {max_count}");
    cluster.lock().other_cluster_id = None;
    expect_success(submit_commands(&client, 0..3)).await;
}

#[tokio::test(start_paused = true)]
async fn an_unknown_shard_is_rejected() {
    let (_cluster, client) = start_cluster(create_config()).await;
    let expected = Rejection::Invalid("shard 9 does not exist".into());
    assert_eq!(client.query(ShardId(9), Query::GetUsage).await, Err(expected.into()));
}

#[tokio::test(start_paused = true)]
async fn dropping_the_client_fails_its_calls_and_closes_its_connections() {
    let (cluster, client) = start_cluster(create_config()).await;
    cluster.lock().response_delay = Duration::from_secs(5);
    let reply = client.submit(SHARD, create_command(1));
    sleep(Duration::from_millis(10)).await;
    let previous_count = cluster.lock().closed_connection_count;
    drop(client);
    assert_eq!(reply.await, Err(StoreError::Unavailable("client is closed".into())));
    wait_until(|| cluster.lock().closed_connection_count >= previous_count + 2).await;
}

/// Gives `cluster` a blob above `MAX_FRAME_BYTES` whose parts all differ, and returns the reply that carries it.
fn set_oversized_blob(cluster: &MockCluster) -> Reply {
    let pattern: Vec<u8> = (0..251).collect();
    let blob = Bytes::from(pattern.repeat(MAX_FRAME_BYTES / 250));
    cluster.lock().blob = Some(blob.clone());
    Reply::Blob(blob)
}

fn read_blob(client: &StoreClient) -> StoreFuture<Reply> {
    client.query(SHARD, Query::ReadBlob { pack: PackId(1), offset: 0, size_bytes: MAX_FRAME_BYTES as u32 })
}

#[tokio::test(start_paused = true)]
async fn reply_that_exceeds_a_frame_arrives_directly_and_through_a_relay() {
    for is_relayed in [false, true] {
        let (cluster, client) = start_cluster(create_config()).await;
        cluster.lock().unreachable_nodes.extend(is_relayed.then_some(NodeId(1)));
        let expected = set_oversized_blob(&cluster);
        for _ in 0..2 {
            assert_eq!(read_blob(&client).await.map(|reply| reply == expected), Ok(true));
        }
        assert_eq!(cluster.lock().relay_count > 0, is_relayed);
    }
}

/// Limits what a client receives to 50 Mbit/s.
struct ThrottledTransport(MockCluster);

impl Transport for ThrottledTransport {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(async move {
            let (mut node_reader, mut node_writer) = tokio::io::split(self.0.connect(address).await?);
            let (client_end, proxy_end) = tokio::io::duplex(1 << 16);
            let (mut client_reader, mut client_writer) = tokio::io::split(proxy_end);
            tokio::spawn(async move { tokio::io::copy(&mut client_reader, &mut node_writer).await });
            tokio::spawn(async move {
                while tokio::io::copy(&mut (&mut node_reader).take(62_500), &mut client_writer).await? > 0 {
                    sleep(Duration::from_millis(10)).await;
                }
                io::Result::Ok(())
            });
            Ok(Box::new(client_end) as Stream)
        })
    }
}

#[tokio::test(start_paused = true)]
async fn reply_that_exceeds_a_frame_arrives_over_a_slow_link() {
    let cluster = MockCluster::create();
    let client = StoreClient::connect(Arc::new(ThrottledTransport(cluster.clone())), create_config()).await.unwrap();
    expect_success(submit_commands(&client, 0..1)).await;
    let expected = set_oversized_blob(&cluster);
    assert!(read_blob(&client).await == Ok(expected), "the reply does not arrive over a slow link");
}

#[tokio::test(start_paused = true)]
async fn connection_carries_one_reply_that_exceeds_a_frame_at_a_time() {
    let (cluster, client) = start_cluster(create_config()).await;
    let expected = set_oversized_blob(&cluster);
    let (first, second) = tokio::join!(read_blob(&client), read_blob(&client));
    assert_eq!(first.map(|reply| reply == expected), Ok(true));
    assert!(matches!(second, Err(StoreError::Unavailable(message)) if message.contains("exceeds the limit")));
}

#[tokio::test(start_paused = true)]
async fn reply_whose_connection_closes_between_its_parts_is_requested_again() {
    let (cluster, client) = start_cluster(create_config()).await;
    let expected = set_oversized_blob(&cluster);
    let mut reply = read_blob(&client);
    assert!(tokio::time::timeout(Duration::from_millis(5), &mut reply).await.is_err());
    cluster.close_connections(NodeId(1));
    assert_eq!(reply.await.map(|reply| reply == expected), Ok(true));
}

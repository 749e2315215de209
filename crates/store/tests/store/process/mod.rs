//! Store nodes as processes, with real sockets and disks, killed while every shard commits records.

mod cluster;
mod damage;
mod founding;

use std::time::{Duration, Instant};

use quirelog_format::ShardId;
use quirelog_protocol::control::{ControlCommand, ControlRequest, NodeId};
use quirelog_protocol::shard::Reply;
use quirelog_protocol::{Store, StoreClient};
use quirelog_store::{initialize_store, run_store_node};
use tokio::sync::watch;
use tokio::task::JoinSet;

use self::cluster::{ProcessCluster, SHARD_COUNT};
use crate::ledger::Ledger;

/// Commits to one ledger per shard without pause. Any error fails the test.
struct Load {
    client: StoreClient,
    /// The acknowledged records of each shard.
    counts: Vec<watch::Receiver<u64>>,
    /// Each returns its ledger and its longest commit.
    writers: JoinSet<(Ledger, Duration)>,
}

impl Load {
    async fn start(cluster: &ProcessCluster) -> Self {
        let mut load = Self { client: cluster.connect_client().await, counts: Vec::new(), writers: JoinSet::new() };
        for shard in (0..SHARD_COUNT).map(ShardId) {
            let client = load.client.clone();
            let reply = client.submit(shard, Ledger::create_open_command(shard, SHARD_COUNT)).await.unwrap();
            let (mut ledger, mut longest_commit) = (Ledger::new(shard, reply), Duration::ZERO);
            let (count_sender, count) = watch::channel(0);
            load.counts.push(count);
            load.writers.spawn(async move {
                while count_sender.send(ledger.acknowledged_count).is_ok() {
                    let start = Instant::now();
                    assert_eq!(client.submit(shard, ledger.create_next_commit()).await, Ok(Reply::Done));
                    ledger.acknowledged_count += 1;
                    longest_commit = longest_commit.max(start.elapsed());
                    // Bounds the size of the tail that the final check loads.
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
                (ledger, longest_commit)
            });
        }
        load
    }

    /// Waits for enough commits on every shard to flush and truncate its log.
    async fn wait_for_commits(&mut self) {
        let expected_counts: Vec<_> = self.counts.iter().map(|count| *count.borrow() + 200).collect();
        for (count, expected_count) in self.counts.iter_mut().zip(expected_counts) {
            count.wait_for(|&count| count >= expected_count).await.expect("a commit failed");
        }
    }

    async fn assert_nothing_lost(mut self) {
        self.wait_for_commits().await;
        self.counts.clear();
        for (ledger, longest_commit) in self.writers.join_all().await {
            println!("shard {}: longest commit {longest_commit:?}", ledger.shard);
            ledger.assert_complete(self.client.query(ledger.shard, ledger.create_load_query()).await.unwrap());
        }
    }
}

#[tokio::test]
async fn killing_each_node_in_turn_causes_no_error() {
    let mut cluster = ProcessCluster::start(3).await;
    let mut load = Load::start(&cluster).await;
    for node in 1..=3 {
        load.wait_for_commits().await;
        cluster.kill_node(node).await;
        load.wait_for_commits().await;
        cluster.start_node(node);
        cluster.wait_until_ready().await;
    }
    load.assert_nothing_lost().await;
}

#[tokio::test]
async fn one_of_two_killed_nodes_is_enough_to_resume() {
    let mut cluster = ProcessCluster::start(3).await;
    let mut load = Load::start(&cluster).await;
    load.wait_for_commits().await;
    cluster.kill_node(1).await;
    cluster.kill_node(2).await;
    cluster.wait_for_page(3, "/readyz", "503").await;
    cluster.wait_for_page(3, "/healthz", "200 OK").await;
    cluster.start_node(2);
    load.assert_nothing_lost().await;
}

#[tokio::test]
async fn planned_reboots_resume_while_a_node_is_down() {
    let mut cluster = ProcessCluster::start(3).await;
    let mut load = Load::start(&cluster).await;
    load.wait_for_commits().await;
    cluster.kill_node(3).await;
    for node in [2, 1, 2] {
        cluster.stop_node(node).await;
        let start = Instant::now();
        cluster.start_without_witness(node);
        cluster.wait_for_page(node, "/readyz", "200 OK").await;
        println!("node {node} was ready after {:?}", start.elapsed());
        load.wait_for_commits().await;
    }
    cluster.start_node(3);
    cluster.wait_until_ready().await;
    cluster.kill_node(1).await;
    load.assert_nothing_lost().await;
}

#[tokio::test]
async fn crashed_machine_resumes_while_a_node_is_down_even_with_a_wiped_disk() {
    let mut cluster = ProcessCluster::format(3);
    cluster.extra_arguments.push("--restrict-quorum-after=1s");
    (1..=3).for_each(|node| cluster.start_node(node));
    cluster.wait_until_ready().await;
    let mut load = Load::start(&cluster).await;
    cluster.kill_node(3).await;
    for (node, is_wiped) in [(1, false), (2, true)] {
        cluster
            .wait_for_page(node, "/metrics", &format!("quirelog_store_restricted_replicas {}\n", SHARD_COUNT + 1))
            .await;
        load.wait_for_commits().await;
        cluster.kill_node(node).await;
        if is_wiped {
            std::fs::remove_dir_all(cluster.get_data_directory(node)).unwrap();
        }
        cluster.start_without_witness(node);
        cluster.wait_until_ready().await;
    }
    load.assert_nothing_lost().await;
}

#[tokio::test]
async fn crash_soon_after_another_resumes_once_the_dead_node_starts_on_an_empty_directory() {
    let mut cluster = ProcessCluster::start(3).await;
    let mut load = Load::start(&cluster).await;
    cluster.kill_node(3).await;
    load.wait_for_commits().await;
    cluster.kill_node(2).await;
    cluster.start_without_witness(2);
    cluster.wait_for_page(2, "/status", "start it with an empty data directory").await;
    std::fs::remove_dir_all(cluster.get_data_directory(3)).unwrap();
    cluster.start_without_witness(3);
    load.assert_nothing_lost().await;
}

#[tokio::test]
async fn cluster_resumes_without_witnesses_and_with_one_wiped_disk() {
    let mut cluster = ProcessCluster::start(3).await;
    let mut load = Load::start(&cluster).await;
    load.wait_for_commits().await;
    for node in 1..=3 {
        cluster.kill_node(node).await;
        std::fs::remove_dir_all(cluster.get_runtime_directory(node)).unwrap();
    }
    std::fs::remove_dir_all(cluster.get_data_directory(1)).unwrap();
    (1..=3).for_each(|node| cluster.start_node(node));
    cluster.wait_until_ready().await;
    cluster.wait_for_page(1, "/metrics", "quirelog_store_snapshots_installed_total").await;
    cluster.kill_node(2).await;
    load.assert_nothing_lost().await;
}

#[tokio::test]
async fn second_process_with_a_used_node_id_is_ignored_until_the_first_stops() {
    let mut cluster = ProcessCluster::start(3).await;
    let mut load = Load::start(&cluster).await;
    cluster.start_node_with_id(4, 3);
    cluster.wait_for_page(1, "/metrics", "quirelog_store_duplicate_announcements_total").await;
    cluster.kill_node(2).await;
    load.wait_for_commits().await;
    assert!(cluster.fetch_page(4, "/readyz").await.contains("503"));
    cluster.start_node(2);
    cluster.kill_node(3).await;
    cluster.wait_until_ready().await;
    cluster.kill_node(1).await;
    load.assert_nothing_lost().await;
}

#[tokio::test]
async fn single_store_survives_a_kill() {
    let mut cluster = ProcessCluster::start(1).await;
    let mut load = Load::start(&cluster).await;
    load.wait_for_commits().await;
    cluster.kill_node(1).await;
    cluster.start_node(1);
    load.assert_nothing_lost().await;
}

#[tokio::test]
async fn new_node_joins_and_replaces_a_drained_one() {
    let mut cluster = ProcessCluster::start(3).await;
    let mut load = Load::start(&cluster).await;
    load.wait_for_commits().await;
    cluster.start_node(4);
    cluster.wait_until_ready().await;
    load.client.call_control(ControlRequest::Change(ControlCommand::DrainStore(NodeId(1)))).await.unwrap();
    cluster.wait_for_page(1, "/metrics", "quirelog_store_replicas 0\n").await;
    cluster.kill_node(1).await;
    cluster.kill_node(2).await;
    load.assert_nothing_lost().await;
}

#[tokio::test]
async fn data_directory_is_neither_reformatted_nor_used_by_another_node() {
    let cluster = ProcessCluster::format(2);
    let error = initialize_store(cluster.create_init_options(1)).unwrap_err();
    assert!(error.to_string().contains("not empty"), "{error:#}");

    let mut options = cluster.create_options(2);
    options.data_dir = cluster.get_data_directory(1);
    let error = run_store_node(options).await.unwrap_err();
    assert!(error.to_string().contains("belongs to node 1"), "{error:#}");

    let mut options = cluster.create_options(2);
    // Another test's child holds a copy of the previous run's listeners until its exec.
    options.listen.set_port(0);
    options.http_listen.set_port(0);
    options.runtime_dir = options.data_dir.join("runtime");
    let error = run_store_node(options).await.unwrap_err();
    assert!(format!("{error:#}").contains("inside the data directory"), "{error:#}");
}

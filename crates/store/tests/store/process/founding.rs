//! Founding members that `init-store` formatted with different options.

use std::time::Duration;

use quirelog_store::InitOptions;

use super::Load;
use super::cluster::{ProcessCluster, SHARD_COUNT, TIMEOUT};

const CONFLICT_METRIC: &str = "quirelog_store_founding_option_conflicts_total";

/// Starts a cluster whose node 3 has the options after `change`.
fn start_with_other_options(change: fn(&mut InitOptions), prepare: impl Fn(&ProcessCluster)) -> ProcessCluster {
    let mut cluster = ProcessCluster::format(3);
    let mut options = cluster.create_init_options(3);
    change(&mut options);
    cluster.reformat_node(options);
    prepare(&cluster);
    (1..=3).for_each(|node| cluster.start_node(node));
    cluster
}

/// Waits until each node has refused a peer in four checks, which take far longer than a cluster's first start.
async fn assert_start_refused(cluster: &ProcessCluster) {
    let deadline = tokio::time::Instant::now() + TIMEOUT;
    for node in 1..=3 {
        loop {
            let is_ready = cluster.fetch_page(node, "/readyz").await.contains("200 OK");
            assert!(!is_ready, "a cluster with unequal initial states started");
            let metrics = cluster.fetch_page(node, "/metrics").await;
            let conflict_count =
                metrics.lines().find_map(|line| line.strip_prefix(CONFLICT_METRIC)?.trim().parse().ok());
            if conflict_count >= Some(4u64) {
                break;
            }
            assert!(tokio::time::Instant::now() < deadline, "node {node} counted {conflict_count:?} conflicts");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
}

#[tokio::test]
async fn founders_with_different_options_start_only_after_a_new_format() {
    let changes: [fn(&mut InitOptions); 6] = [
        |options| options.hot_budget_bytes /= 2,
        |options| options.promotion_threshold_bytes /= 2,
        |options| options.shard_count += 1,
        |options| options.backup_retention = Duration::from_secs(3600),
        |options| options.await_restore = true,
        |options| options.members[0].zone = "east".to_owned(),
    ];
    for (index, change) in changes.into_iter().enumerate() {
        let mut cluster = start_with_other_options(change, |_| ());
        assert_start_refused(&cluster).await;
        if index == 0 {
            cluster.kill_node(3).await;
            let mut options = cluster.create_init_options(3);
            options.members.reverse();
            cluster.reformat_node(options);
            cluster.start_node(3);
            cluster.wait_until_ready().await;
            Load::start(&cluster).await.assert_nothing_lost().await;
        }
    }
}

/// Releases before 0.3.0 did not record the options, so only the comparison of the replicas shows the difference.
#[tokio::test]
async fn founders_without_a_record_of_their_different_options_stop_until_one_is_emptied() {
    let remove_options = |cluster: &ProcessCluster| {
        for path in (1..=3).map(|node| cluster.get_data_directory(node).join("identity.json")) {
            let mut identity: serde_json::Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
            identity.as_object_mut().unwrap().remove("founding_options").unwrap();
            std::fs::write(path, identity.to_string()).unwrap();
        }
    };
    let mut cluster = start_with_other_options(|options| options.hot_budget_bytes /= 2, remove_options);
    let deadline = tokio::time::Instant::now() + TIMEOUT;
    for node in 1..=3 {
        let expected_line = format!("\nquirelog_store_diverged_replicas {SHARD_COUNT}\n");
        while !cluster.fetch_page(node, "/metrics").await.contains(&expected_line) {
            assert!(tokio::time::Instant::now() < deadline, "node {node} runs a shard with unequal replicas");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        assert!(cluster.fetch_page(node, "/status").await.contains("[3] with hash"));
        assert!(!cluster.fetch_page(node, "/readyz").await.contains("200 OK"));
    }
    cluster.kill_node(3).await;
    std::fs::remove_dir_all(cluster.get_data_directory(3)).unwrap();
    cluster.start_node(3);
    cluster.wait_until_ready().await;
    Load::start(&cluster).await.assert_nothing_lost().await;
}

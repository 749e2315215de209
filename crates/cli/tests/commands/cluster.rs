use quirelog_testkit::{read_metric, wait_until};

use crate::cli::start_cluster;

#[tokio::test(flavor = "multi_thread")]
async fn nodes_are_drained_and_removed_and_the_budget_changes() {
    let (cluster, cli) = start_cluster(4).await;
    cli.expect_text(&["sql", "books", "CREATE TABLE item AS SELECT 7 AS value"]);
    assert!(cli.expect_text(&["cluster", "hot-budget", "auto"]).contains("automatic"));
    cli.expect_text(&["cluster", "hot-budget", "2GiB"]);
    cli.expect_text(&["cluster", "drain", "server-1", "--wait", "1m"]);
    cli.expect_text(&["cluster", "drain", "store-3", "--wait", "2m"]);
    assert_eq!(read_metric(&cluster.find_node("store-3").unwrap().url, "quirelog_store_replicas").await.unwrap(), 0.0);
    cli.expect_text(&["cluster", "remove", "store-3"]);
    let status = cli.expect_text(&["cluster", "status"]);
    assert!(
        status.contains("hot budget 2.0 GiB") && status.contains("store-2") && !status.contains("store-3"),
        "{status}"
    );
    assert!(status.lines().any(|line| line.starts_with("server-1") && line.ends_with(" 0 true")), "{status}");
    let slots = cli.expect_text(&["cluster", "slots"]);
    assert!(slots.contains(&format!("{} 0", cluster.find_node("server-1").unwrap().url)), "{slots}");
    assert_eq!(cli.expect_text(&["sql", "books", "SELECT value FROM item"]), "value\n7");

    // No other node can take its replicas.
    cli.expect_error(&["cluster", "drain", "store-2", "--wait", "500ms"], "store-2 still holds");
    cli.expect_error(&["cluster", "drain", "store-2", "--wait", "0s"], "no other node has room for");
    cli.expect_error(&["cluster", "drain", "store-3"], "no node is named \"store-3\"");

    let server_url = cluster.find_node("server-0").unwrap().url.clone();
    let count_underreplicated_shards = async || read_metric(&server_url, "quirelog_underreplicated_shards").await.ok();
    assert_eq!(count_underreplicated_shards().await, Some(0.0));
    cli.expect_text(&["cluster", "remove", "store-2"]);
    wait_until("an underreplicated shard", async || count_underreplicated_shards().await.filter(|&count| count > 0.0))
        .await;
}

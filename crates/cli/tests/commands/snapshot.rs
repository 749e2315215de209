use std::time::Duration;

use quirelog_client::Statement;
use serde_json::json;

use crate::cli::start_cluster;

#[tokio::test(flavor = "multi_thread")]
async fn snapshot_of_a_deleted_session_is_listed_and_released() {
    let (cluster, cli) = start_cluster(1).await;
    let session = cluster.client.session("acme");
    session.transact(&[Statement::new("CREATE TABLE item AS SELECT randomblob(100000)")]).await.unwrap();
    let snapshot_id = session.create_snapshot(Duration::from_secs(600)).await.unwrap().snapshot_id;
    session.delete().await.unwrap();

    let text = cli.expect_text(&["snapshot", "list", "acme"]);
    assert!(text.contains(&format!("\n{snapshot_id} 1 600000 ")), "{text}");
    assert!(cli.expect_json(&["snapshot", "list", "acme"])["retained_bytes"].as_u64().unwrap() > 100_000);
    cli.expect_text(&["snapshot", "release", "acme", &snapshot_id]);
    assert_eq!(cli.expect_json(&["snapshot", "list", "acme"])["snapshots"], json!([]));
}

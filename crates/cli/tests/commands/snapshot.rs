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

#[tokio::test(flavor = "multi_thread")]
async fn past_state_is_queried_cloned_and_purged() {
    let (_cluster, cli) = start_cluster(1).await;
    assert!(cli.expect_text(&["cluster", "status"]).contains("\nbackup off\n"));
    assert!(cli.expect_text(&["backup", "retention", "2days"]).contains("\nretention 2days\n"));
    cli.expect_text(&["sql", "acme", "CREATE TABLE item AS SELECT 'first' AS name"]);
    cli.expect_text(&["sql", "acme", "UPDATE item SET name = 'second'"]);
    cli.expect_text(&["session", "delete", "acme", "--yes"]);

    let snapshot = cli.expect_json(&["snapshot", "create", "acme", "--lsn", "1"]);
    let snapshot_id = snapshot["snapshot_id"].as_str().unwrap();
    assert_eq!(cli.expect_text(&["sql", "acme", "--snapshot", snapshot_id, "SELECT * FROM item"]), "name\nfirst");
    cli.expect_text(&["session", "clone", "acme", "copy", "--lsn", "2"]);
    assert_eq!(cli.expect_text(&["sql", "copy", "SELECT * FROM item"]), "name\nsecond");
    cli.expect_error(&["snapshot", "create", "acme", "--at", "yesterday"], "RFC 3339");
    cli.expect_error(&["backup", "purge", "copy"], "delete it first");
    cli.expect_text(&["backup", "purge", "acme"]);
    cli.expect_error(&["sql", "acme", "--snapshot", snapshot_id, "SELECT 1"], "snapshot_expired");
    assert_eq!(cli.expect_json(&["backup", "status"])["state"], "on");
}

#[tokio::test(flavor = "multi_thread")]
async fn session_is_restored_and_released() {
    let (cluster, cli) = start_cluster(1).await;
    cli.expect_text(&["backup", "retention", "2days"]);
    cli.expect_text(&["sql", "acme", "CREATE TABLE item AS SELECT 'first' AS name"]);
    cli.expect_text(&["sql", "acme", "UPDATE item SET name = 'second'"]);
    let script = json!({"steps": [{"signal": "paid"}]});
    cluster.client.session("acme").start_workflow("dunning", "sql_script", script).await.unwrap();

    cli.expect_error(&["session", "restore", "acme"], "--at or --lsn");
    let text = cli.expect_text(&["session", "restore", "acme", "--lsn", "1"]);
    assert!(text.starts_with("restored acme to LSN 1 ") && text.contains("its workflows are held"), "{text}");
    assert_eq!(cli.expect_text(&["sql", "acme", "SELECT * FROM item"]), "name\nfirst");
    let text = cli.expect_text(&["session", "held-work", "acme"]);
    assert!(text.contains("\ndunning sql_script requested "), "{text}");
    cli.expect_error(&["session", "release-workflows", "acme"], "set requested");
    cli.expect_text(&["session", "release-workflows", "acme", "--requested", "pause"]);
    assert_eq!(cli.expect_json(&["session", "status", "acme"])["paused_workflow_count"], 1);
}

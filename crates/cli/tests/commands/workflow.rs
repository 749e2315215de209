use serde_json::json;

use crate::cli::start_cluster;

#[tokio::test(flavor = "multi_thread")]
async fn workflows_are_started_signalled_and_cancelled() {
    let (cluster, cli) = start_cluster(1).await;
    // More steps than one page of a listing holds.
    let mut steps = vec![json!({"statements": [{"sql": "SELECT 1"}]}); 1_100];
    steps[0]["signal"] = "go/now".into();
    std::fs::write(cluster.directory().join("input.json"), json!({"steps": steps}).to_string()).unwrap();
    for id in ["first", "second"] {
        cli.expect_text(&["workflow", "start", "books", id, "sql_script", "@input.json"]);
    }
    cli.expect_error(&["workflow", "start", "books", "third", "sql_script", "{"], "not JSON");
    cli.expect_error(&["workflow", "start", "books", "third", "absent"], "is not registered");

    cli.expect_text(&["workflow", "signal", "books", "first", "go/now", r#"{"by": "ops"}"#]);
    assert_eq!(cli.expect_json(&["workflow", "status", "books", "first", "--wait", "1m"])["status"], "completed");
    let journal = cli.expect_json(&["workflow", "journal", "books", "first", "--limit", "5000"]);
    assert_eq!(journal.as_array().unwrap().iter().filter(|entry| entry["kind"] == "transact").count(), 1_100);

    assert_eq!(cli.expect_json(&["workflow", "resume", "books", "second"])["id"], "second");
    assert_eq!(cli.expect_json(&["workflow", "cancel", "books", "second", "--force"])["status"], "cancelled");
    let list = cli.expect_text(&["workflow", "list", "books", "--status", "cancelled"]);
    assert!(list.contains("\nsecond sql_script cancelled") && !list.contains("first"), "{list}");
}

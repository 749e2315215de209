use quirelog_client::{Client, Method, Request};
use quirelog_testkit::{Role, read_metric};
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

    for (id, is_started) in [("second", false), ("third", true)] {
        let output = cli.run(&["workflow", "start", "books", id, "sql_script", "@input.json"]);
        assert!(output.status.success());
        assert_eq!(String::from_utf8_lossy(&output.stderr).contains("nothing was started"), !is_started, "{id}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn workflows_that_match_a_search_are_retried_and_cancelled() {
    let (_cluster, cli) = start_cluster(1).await;
    let script = json!({"steps": [{"statements": [{"sql": "SELECT * FROM late"}]}, {"signal": "go"}]}).to_string();
    for session in ["a/1", "a/2", "b/1"] {
        cli.expect_text(&["workflow", "start", session, "w", "sql_script", &script, "--wait", "1m"]);
        cli.expect_text(&["sql", session, "CREATE TABLE late(n)"]);
    }
    let list_sessions = |status| {
        let workflows = cli.expect_json(&["workflow", "search", "--status", status]);
        workflows.as_array().unwrap().iter().map(|workflow| workflow["session"].clone()).collect::<Vec<_>>()
    };
    assert_eq!(list_sessions("failed"), ["a/1", "a/2", "b/1"]);
    cli.expect_error(&["workflow", "resume", "a/1", "w"], "use retry");
    let output = cli.run(&["workflow", "cancel", "a/1", "w", "--force"]);
    assert!(output.status.success() && String::from_utf8_lossy(&output.stderr).contains("failed and not cancelled"));
    assert_eq!(cli.expect_json(&["workflow", "retry-all", "--name", "other"])["accepted_count"], 0);
    assert_eq!(cli.expect_json(&["workflow", "retry-all", "--prefix", "a/"])["accepted_count"], 2);
    assert_eq!(list_sessions("failed"), ["b/1"]);
    cli.expect_text(&["workflow", "retry", "b/1", "w"]);
    quirelog_testkit::wait_until("all wait", async || (list_sessions("waiting").len() == 3).then_some(())).await;
    assert_eq!(cli.expect_json(&["workflow", "resume-all"])["accepted_count"], 0);
    cli.expect_text(&["workflow", "cancel-all", "--status", "waiting", "--prefix", "a/", "--force"]);
    assert_eq!(list_sessions("cancelled"), ["a/1", "a/2"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn metrics_count_each_start_and_end_of_a_workflow_once() {
    let (cluster, cli) = start_cluster(1).await;
    let scripts = [
        ("completed", json!({"steps": []}), "1m"),
        ("failed", json!({"steps": [{"statements": [{"sql": "SELECT * FROM absent"}]}]}), "1m"),
        ("cancelled", json!({"steps": [{"signal": "go"}]}), "0s"),
    ];
    for (id, script, wait) in scripts.iter().chain(&scripts) {
        cli.expect_text(&["workflow", "start", "books", id, "sql_script", &script.to_string(), "--wait", wait]);
    }
    cli.expect_text(&["workflow", "cancel", "books", "cancelled", "--force"]);
    let mut text = String::new();
    for node in cluster.list_nodes(Role::Server) {
        let client = Client::new([node.url]).unwrap();
        text += &client.send(Request::new(Method::GET, "/metrics")).await.unwrap().text().await.unwrap();
    }
    for (event, expected_count) in [("starts", 3), ("completions", 1), ("failures", 1), ("cancellations", 1)] {
        let name = format!("quirelog_workflow_{event}_total");
        assert!(text.contains(&format!("\n{name} {expected_count}\n")), "{name}: {text}");
    }
    assert_eq!(text.matches("# HELP ").count(), text.matches("# TYPE ").count(), "{text}");
}

#[tokio::test(flavor = "multi_thread")]
async fn imported_sessions_are_held_until_their_release() {
    let (cluster, cli) = start_cluster(1).await;
    cli.expect_text(&["workflow", "start", "sender", "w", "sql_script", r#"{"steps": []}"#, "--wait", "1m"]);
    cli.expect_text(&["sql", "target", "CREATE TABLE item(value)"]);
    for session in ["sender", "target"] {
        cli.expect_text(&["session", "export", session, &format!("{session}.db")]);
        cli.expect_text(&["session", "delete", session, "--yes"]);
    }
    let input = json!({"steps": [{"statements": [{"sql": "INSERT INTO item VALUES (1)"}]}]}).to_string();
    let message = json!({"start": {"workflow_id": "held", "name": "sql_script", "input": input}}).to_string();
    let db = rusqlite::Connection::open(cluster.directory().join("sender.db")).unwrap();
    db.execute("INSERT INTO _quirelog_workflow_outbox VALUES (1, 'target', 0, ?1)", [message]).unwrap();
    db.execute("UPDATE _quirelog_workflow_state SET last_sequence = 1", []).unwrap();
    db.close().unwrap();
    for session in ["sender", "target"] {
        cli.expect_text(&["session", "import", session, &format!("{session}.db"), "--engine-state", "keep"]);
    }
    assert_eq!(cli.expect_json(&["session", "list", "--workflows", "held"]).as_array().unwrap().len(), 2);
    // The alert's expression is evaluated on what the store nodes export.
    let (_, rule) = include_str!("../../../../deploy/alerts.yml").split_once("alert: WorkflowsHeld").unwrap();
    let (series, _) = rule.trim_start().strip_prefix("expr: max(").unwrap().split_once(") > 0\n").unwrap();
    let wait_for_held_count = async |expected_count| {
        let check_count = async || {
            let mut max_count = 0.0_f64;
            for node in cluster.list_nodes(Role::Store) {
                max_count = max_count.max(read_metric(&node.url, series).await.unwrap());
            }
            (max_count == expected_count).then_some(())
        };
        quirelog_testkit::wait_until("the alert's series counts the held sessions", check_count).await
    };
    wait_for_held_count(2.0).await;
    let held_work = cli.expect_text(&["session", "held-work", "sender"]);
    assert!(held_work.contains("target") && held_work.contains("unconfirmed"), "{held_work}");

    cli.expect_error(&["session", "release-all"], "1 sessions were not released");
    assert_eq!(cli.expect_json(&["session", "status", "target"])["is_held"], false);
    cli.expect_error(&["session", "release-workflows", "sender"], "deliver_to");
    cli.expect_text(&["session", "release-workflows", "sender", "--deliver-to", "target"]);
    wait_for_held_count(0.0).await;
    let is_delivered = || cli.expect_json(&["workflow", "list", "target"]) != json!([]);
    quirelog_testkit::wait_until("the message arrives", async || is_delivered().then_some(())).await;
    assert_eq!(cli.expect_json(&["workflow", "status", "target", "held", "--wait", "1m"])["status"], "completed");
    assert_eq!(cli.expect_text(&["sql", "target", "SELECT count(*) FROM item"]), "count(*)\n1");
}

#[tokio::test(flavor = "multi_thread")]
async fn workflow_shows_its_input_its_tree_and_its_entry_in_the_session_journal() {
    let (_cluster, cli) = start_cluster(1).await;
    let script = json!({"steps": [{"signal": "approval"}]});
    cli.expect_text(&["sql", "books", "CREATE TABLE items(n)"]);
    cli.expect_text(&["workflow", "start", "books", "w", "sql_script", &script.to_string(), "--wait", "10ms"]);
    assert_eq!(cli.expect_json(&["workflow", "status", "books", "w", "--wait", "10ms"])["input"], script);
    let is_waiting =
        async || (cli.expect_json(&["workflow", "status", "books", "w"])["status"] == "waiting").then_some(());
    quirelog_testkit::wait_until("the workflow waits", is_waiting).await;
    let tree = cli.expect_text(&["workflow", "tree", "books", "w", "--awaited"]);
    assert_eq!(
        tree,
        "WORKFLOW SESSION ID RELATION STATUS DETAIL\nsql_script books w - waiting waits for signal approval"
    );
    assert_eq!(cli.expect_json(&["workflow", "children", "books", "w"]), json!([]));
    cli.expect_error(&["workflow", "tree", "books", "w", "--limit", "1001"], "limit must be 1 to 1000");
    cli.expect_error(&["workflow", "retry-now", "books", "w"], "no step in a backoff");
    let journal = cli.expect_json(&["session", "journal", "books", "--after", "1"]);
    let kinds = Vec::from_iter(journal.as_array().unwrap().iter().map(|entry| &entry["kind"]));
    assert_eq!(kinds, ["workflow_start", "workflow_refusal"]);
}

//! Each bad request gets its documented error, directly and through forwarding, and changes nothing.

use std::time::Duration;

use serde_json::json;

use crate::harness::{Cluster, build_bulk_insert};

const TRANSACTIONS: &str = "/v1/sessions/a/transactions";
const INSERT: &str = "INSERT INTO items VALUES (1)";
const ENDLESS_ROWS: &str = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n)";

async fn assert_unchanged(cluster: &Cluster) {
    let api = cluster.api(0);
    assert_eq!(api.get_status("a").await["lsn"], 1);
    assert_eq!(api.query_value("a", "SELECT count(*) FROM items").await, 0);
    assert_eq!(api.transact("a", &[INSERT]).await.expect_ok()["lsn"], 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn malformed_body_is_invalid_request() {
    let cluster = Cluster::start(2).await;
    cluster.create_ledger("a", 0).await;
    let with_params =
        |params: &str| format!(r#"{{"statements": [{{"sql": "INSERT INTO items VALUES (?)", "params": {params}}}]}}"#);
    let cases = [
        (String::new(), "EOF"),
        (r#"{"statements": ["#.to_owned(), "EOF"),
        ("{}".to_owned(), "missing field `statements`"),
        (r#"{"statements": []}"#.to_owned(), "at least one"),
        (r#"{"statements": [{"sql": "SELECT 1"}]} x"#.to_owned(), "trailing"),
        (r#"{"statements": [{"sql": "SELECT 1", "param": []}]}"#.to_owned(), "unknown field `param`"),
        (with_params("7"), "an array or an object"),
        (with_params("[9223372036854775808]"), "64 bits"),
        (with_params("[-123456789012345678901234567890]"), "64 bits"),
        (with_params("[1e999]"), "range"),
        (with_params(r#"["\ud800"]"#), "surrogate"),
        (with_params(r#"[{"$base64": "!"}]"#), "$base64"),
        (with_params(r#"[{"a": 1}]"#), "$base64"),
        (with_params(&("[".repeat(100_000) + &"]".repeat(100_000))), "array"),
    ];
    for node in &cluster.nodes {
        for (body, expected_cause) in &cases {
            let problem =
                node.api.send("POST", TRANSACTIONS, None, body.clone()).await.expect_error(400, "invalid_request");
            assert!(problem["detail"].as_str().unwrap().contains(expected_cause), "{problem}");
            assert_eq!(problem["outcome"], "not_committed");
        }
        node.api.send("POST", TRANSACTIONS, None, &b"\"\xff\""[..]).await.expect_error(400, "invalid_request");
        for key in [String::new(), "k".repeat(257)] {
            node.api.transact_with_key("a", &key, &[INSERT]).await.expect_error(400, "invalid_request");
        }
    }
    assert_unchanged(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn bad_or_forbidden_sql_rolls_back_the_whole_step() {
    let cluster = Cluster::start(2).await;
    cluster.create_ledger("a", 0).await;
    let statements = [
        "SELEKT 1",
        "",
        "INSERT INTO missing VALUES (1)",
        "SELECT 1; SELECT 2",
        "SELECT ?",
        "DELETE FROM items \0 WHERE 0",
        "INSERT OR ROLLBACK INTO items(rowid) VALUES (1)",
        "SELECT 1e999",
        "SELECT CAST(x'ff' AS TEXT)",
        "COMMIT",
        "ATTACH ':memory:' AS other",
        "VACUUM",
        "PRAGMA journal_mode = OFF",
        "DELETE FROM _quirelog_journal",
        "DROP TABLE _quirelog_keys",
        "DROP VIEW _quirelog_version",
        "CREATE TABLE _quirelog_mine(a)",
    ];
    for node in &cluster.nodes {
        for sql in statements {
            let reply = node.api.transact("a", &[INSERT, sql]).await;
            assert_eq!(reply.status, 400, "{sql}");
            let problem = reply.expect_error(400, "sql_error");
            assert_eq!(
                (&problem["statement_index"], &problem["outcome"]),
                (&json!(1), &json!("not_committed")),
                "{sql}"
            );
        }
        for params in [json!([1, 2]), json!({"other": 1}), json!({"value": 1, "other": 2})] {
            let body = json!({"statements": [{"sql": "INSERT INTO items VALUES (:value)", "params": params}]});
            node.api.post(TRANSACTIONS, body).await.expect_error(400, "sql_error");
        }
        assert!(node.api.query("a", INSERT).await.expect_error(400, "sql_error").get("outcome").is_none());
    }
    assert_unchanged(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn request_beyond_a_limit_is_refused() {
    let cluster = Cluster::start_with(2, |config| {
        config.limits.max_request_bytes = 64 << 10;
        config.limits.max_result_bytes = 64 << 10;
        config.limits.sqlite.max_database_size_bytes = 256 << 10;
    })
    .await;
    cluster.create_ledger("a", 0).await;
    for node in &cluster.nodes {
        let oversized = format!("INSERT INTO items VALUES ('{}')", "x".repeat(8 << 20));
        for sql in [oversized, format!("{ENDLESS_ROWS} SELECT i FROM n"), build_bulk_insert(1_000)] {
            node.api.transact("a", &[INSERT, &sql]).await.expect_error(413, "limit_exceeded");
        }
        node.api
            .send("PUT", "/v1/sessions/b/database", None, vec![0; 300 << 10])
            .await
            .expect_error(413, "limit_exceeded");
    }
    assert_unchanged(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn endless_statement_times_out() {
    let timeout = Duration::from_millis(500);
    let cluster = Cluster::start_with(1, |config| config.limits.sqlite.execution_timeout = timeout).await;
    cluster.create_ledger("a", 0).await;
    let endless = format!("{ENDLESS_ROWS} SELECT count(*) FROM n");
    cluster.api(0).transact("a", &[INSERT, &endless]).await.expect_error(422, "step_timeout");
    cluster.api(0).query("a", &endless).await.expect_error(422, "step_timeout");
    assert_unchanged(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn unknown_route_method_or_field_gets_a_problem() {
    let cluster = Cluster::start(2).await;
    cluster.create_ledger("a", 0).await;
    let long_id_path = format!("/v1/sessions/{}", "x".repeat(257));
    let cases = [
        ("GET", "/", "", 404, "not_found"),
        ("GET", "/v1/sessions/a/nothing", "", 404, "not_found"),
        ("POST", "/v1/sessions/a/snapshots/zz/query", r#"{"statements": [{"sql": "SELECT 1"}]}"#, 404, "not_found"),
        ("POST", "/v1/sessions/a/move", r#"{"server": "nobody"}"#, 404, "not_found"),
        ("POST", "/v1/cluster/stores/nobody/drain", "", 404, "not_found"),
        ("GET", TRANSACTIONS, "", 405, "method_not_allowed"),
        ("GET", "/v1/sessions/a/verify", "", 405, "method_not_allowed"),
        ("POST", "/v1/cluster", "", 405, "method_not_allowed"),
        ("GET", "/v1/sessions/", "", 400, "invalid_request"),
        ("GET", "/v1/sessions/%ff", "", 400, "invalid_request"),
        ("GET", &long_id_path, "", 400, "invalid_request"),
        ("GET", "/v1/sessions?prefx=a", "", 400, "invalid_request"),
        ("GET", "/v1/sessions?limit=0", "", 400, "invalid_request"),
        ("GET", "/v1/sessions/a/journal?cursor=x", "", 400, "invalid_request"),
        ("POST", "/v1/sessions/a/vacuum", r#"{"full": true}"#, 400, "invalid_request"),
        ("POST", "/v1/sessions/a/snapshots", r#"{"ttl_ms": 0}"#, 400, "invalid_request"),
        ("POST", "/v1/sessions/a/clone", r#"{"target": ""}"#, 400, "invalid_request"),
    ];
    for node in &cluster.nodes {
        for (method, path, body, status, code) in cases {
            node.api.send(method, path, None, body).await.expect_error(status, code);
        }
    }
    assert_unchanged(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn write_error_has_an_outcome_when_its_path_ends_in_query() {
    let cluster = Cluster::start(1).await;
    let cases = [
        ("DELETE", "/v1/sessions/query", Some("not_committed")),
        ("POST", "/v1/sessions/a/workflows/w/signals/query", Some("not_committed")),
        ("POST", "/v1/sessions/a/query", None),
        ("POST", "/v1/sessions/a/snapshots/x/query", None),
    ];
    for (method, path, expected_outcome) in cases {
        let reply = cluster.api(0).send(method, path, None, "").await;
        assert_ne!(reply.status, 200, "{method} {path}");
        assert_eq!(reply.json()["outcome"].as_str(), expected_outcome, "{method} {path}");
    }
}

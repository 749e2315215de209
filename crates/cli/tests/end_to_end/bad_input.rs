//! Bad requests get the documented error from every serving process, and change nothing.

use quirelog_testkit::{Role, TestCluster};
use serde_json::{Value, json};

use crate::fixture::*;

const MAX_REQUEST_BYTES: usize = 16 << 20;

/// A transaction whose first statement is a valid write.
fn build_body(statement: Value) -> String {
    json!({ "statements": [{"sql": "CREATE TABLE partial (value)"}, statement] }).to_string()
}

/// Each case is a request body with the expected status and error code.
fn list_cases(attach_path: &str) -> Vec<(String, u16, &'static str)> {
    let malformed_bodies = [
        String::new(),
        "not JSON".into(),
        "[]".into(),
        r#"{"statements": [{"sql": "CREATE TABLE partial (value)"}"#.into(),
        r#"{"statements": [{"sql": "SELECT ?", "params": [9223372036854775808]}]}"#.into(),
        format!(r#"{{"statements": [{{"sql": "SELECT ?", "params": {}"#, "[".repeat(100_000)),
        build_body(json!({"sql": 1})),
        build_body(json!({"sql": "SELECT ?", "params": [{"$base64": "!"}]})),
    ];
    let rejected_statements = [
        "SELEC 1",
        "SELECT * FROM missing",
        "SELECT 1; SELECT 2",
        "CREATE TABLE twice (a, a)",
        "SELECT abs(-9223372036854775807 - 1)",
        "COMMIT",
        "BEGIN",
        "ROLLBACK",
        "VACUUM",
        &format!("VACUUM INTO '{attach_path}'"),
        &format!("ATTACH '{attach_path}' AS other"),
        "PRAGMA journal_mode = OFF",
        "PRAGMA writable_schema = ON",
        "SELECT load_extension('missing')",
        "CREATE TABLE _quirelog_extra (value)",
        "DELETE FROM _quirelog_journal",
    ];
    let oversized_bodies = [
        build_body(json!({"sql": "SELECT ?", "params": ["x".repeat(MAX_REQUEST_BYTES)]})),
        json!({ "statements": vec![json!({"sql": "SELECT 1"}); 100_001] }).to_string(),
        build_body(json!({"sql": "SELECT zeroblob(40000000)"})),
        build_body(json!({"sql": "SELECT length(randomblob(100000000))"})),
    ];
    let mut cases = Vec::from(malformed_bodies.map(|body| (body, 400, "invalid_request")));
    cases.extend(rejected_statements.map(|sql| (build_body(json!({ "sql": sql })), 400, "sql_error")));
    cases.extend(oversized_bodies.map(|body| (body, 413, "limit_exceeded")));
    cases
}

#[tokio::test]
async fn bad_requests_get_the_documented_error_and_change_nothing() {
    let cluster = TestCluster::start(|options| options.servers = 2).await.unwrap();
    let (existing, absent) = (cluster.client.session("existing"), cluster.client.session("absent"));
    execute_sql(&existing, "CREATE TABLE invoice AS SELECT 1200 AS amount").await;
    let export_database = async || existing.export().await.unwrap().bytes().await.unwrap();
    let (initial_lsn, initial_database) = (existing.get_status().await.unwrap().lsn, export_database().await);
    let attach_path = cluster.directory().join("attached.db");
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();

    for (body, expected_status, expected_code) in list_cases(attach_path.to_str().unwrap()) {
        for node in cluster.list_nodes(Role::Server) {
            for session in [&existing, &absent] {
                let url = format!("{}/v1/sessions/{}/transactions", node.url, session.id());
                let description = format!("{url} {body:.200}");
                let request = http.post(url).header("content-type", "application/json").header("idempotency-key", "k");
                let response = request.body(body.clone()).send().await.expect(&description);
                assert_eq!(response.status(), expected_status, "{description}");
                assert_eq!(response.headers()["content-type"], "application/problem+json", "{description}");
                let problem: Value = response.json().await.unwrap();
                assert_eq!(problem["code"], expected_code, "{description}");
                assert_eq!(problem["outcome"], "not_committed", "{description}");
                assert_eq!(problem["retryable"], false, "{description}");
                assert!(problem["detail"].as_str().is_some_and(|detail| !detail.is_empty()), "{description}");
                if expected_code == "sql_error" {
                    assert_eq!(problem["statement_index"], 1, "{description}");
                }
            }
        }
    }

    assert_eq!(existing.get_status().await.unwrap().lsn, initial_lsn);
    assert!(export_database().await == initial_database);
    assert_eq!(absent.get_status().await.unwrap_err().code(), Some("not_found"));
    assert!(!attach_path.exists());
    // No failure was recorded under the key.
    existing.transact_with_key("k", &[quirelog_client::Statement::new("CREATE TABLE partial (value)")]).await.unwrap();
}

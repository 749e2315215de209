use std::sync::atomic::Ordering;

use futures::future::join_all;
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use serde_json::json;

use crate::harness::{Api, Cluster};

const TRANSACTIONS: &str = "/v1/sessions/a/transactions";
const DAY_MS: u64 = 86_400_000;

#[tokio::test(flavor = "multi_thread")]
async fn transaction_returns_one_result_per_statement() {
    let cluster = Cluster::start(1).await;
    let statements = [
        "CREATE TABLE items(value)",
        "INSERT INTO items VALUES (1), (2)",
        "SELECT value FROM items WHERE value > 2",
        "UPDATE items SET value = 7 WHERE value = 2 RETURNING value AS updated",
        "CREATE INDEX by_value ON items(value)",
    ];
    let expected_results = json!([
        {"columns": [], "rows": [], "changes": 0},
        {"columns": [], "rows": [], "changes": 2},
        {"columns": ["value"], "rows": [], "changes": 0},
        {"columns": ["updated"], "rows": [[7]], "changes": 1},
        {"columns": [], "rows": [], "changes": 0},
    ]);
    let reply = cluster.api(0).transact("a", &statements).await;
    assert_eq!(reply.expect_ok(), json!({"lsn": 1, "results": expected_results}));
    assert_eq!(reply.headers["quirelog-owner"], cluster.api(0).url);
}

#[tokio::test(flavor = "multi_thread")]
async fn values_keep_their_sqlite_type() {
    let cluster = Cluster::start(1).await;
    let cases = [
        ("null", "null", "null"),
        ("true", "1", "integer"),
        ("9223372036854775807", "9223372036854775807", "integer"),
        ("-9223372036854775808", "-9223372036854775808", "integer"),
        ("1.0", "1.0", "real"),
        ("1E2", "100.0", "real"),
        ("0.30000000000000004", "0.30000000000000004", "real"),
        ("5e-324", "5e-324", "real"),
        (r#""""#, r#""""#, "text"),
        (r#""\u00e9\u0000\"""#, r#""é\u0000\"""#, "text"),
        (r#"{"$base64": "AP8="}"#, r#"{"$base64":"AP8="}"#, "blob"),
        (r#"{"$base64": ""}"#, r#"{"$base64":""}"#, "blob"),
    ];
    for (sent, expected, type_name) in cases {
        let body = format!(r#"{{"statements": [{{"sql": "SELECT ?1, typeof(?1)", "params": [{sent}]}}]}}"#);
        let reply = cluster.api(0).send("POST", TRANSACTIONS, None, body).await;
        let text = str::from_utf8(&reply.body).unwrap();
        assert!(text.contains(&format!(r#""rows":[[{expected},"{type_name}"]]"#)), "{sent} gave {text}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn object_binds_by_name_with_or_without_prefix() {
    let cluster = Cluster::start(1).await;
    let body = json!({"statements": [{"sql": "SELECT :a, @b, $c, :a", "params": {"a": 1, "@b": 2, "c": 3}}]});
    let reply = cluster.api(0).post(TRANSACTIONS, body).await.expect_ok();
    assert_eq!(reply["results"][0]["rows"], json!([[1, 2, 3, 1]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn cached_statement_follows_schema_change() {
    let cluster = Cluster::start(1).await;
    let api = cluster.api(0);
    let select = "SELECT * FROM t";
    let statements = ["CREATE TABLE t(a)", "INSERT INTO t VALUES (1)", select, "ALTER TABLE t ADD b DEFAULT 2", select];
    let reply = api.transact("a", &statements).await.expect_ok();
    assert_eq!(reply["results"][4], json!({"columns": ["a", "b"], "rows": [[1, 2]], "changes": 0}));
}

#[tokio::test(flavor = "multi_thread")]
async fn repeated_key_returns_the_first_reply_on_any_server() {
    let cluster = Cluster::start(2).await;
    cluster.create_ledger("a", 0).await;
    let statements = ["INSERT INTO items VALUES (0)", "INSERT INTO items VALUES (random()) RETURNING value"];
    for key in ["invoice 1", "018f6b1e-7c3a-7def-8abc-0123456789ab"] {
        let calls = (0..20).map(async |index| cluster.api(index % 2).transact_with_key("a", key, &statements).await);
        let replies = join_all(calls).await;
        replies[0].expect_ok();
        assert!(replies.iter().all(|reply| reply.body == replies[0].body));
        let conflict = cluster.api(1).transact_with_key("a", key, &["SELECT 1"]).await;
        assert_eq!(conflict.expect_error(409, "idempotency_conflict")["outcome"], "not_committed");
    }
    assert_eq!(cluster.api(1).query_value("a", "SELECT count(*) FROM items").await, 4);
}

#[tokio::test(flavor = "multi_thread")]
async fn key_compares_the_parsed_body() {
    let cluster = Cluster::start(1).await;
    let send = async |body: &'static str| cluster.api(0).send("POST", TRANSACTIONS, Some("k"), body).await;
    let first = send(r#"{"statements":[{"sql":"SELECT :a, :b","params":{"a":1,"b":"x"}}]}"#).await;
    let reformatted =
        send(r#"{ "statements": [ {"params": {"b": "\u0078", "a": 1}, "sql": "SELECT :a, :b"} ] }"#).await;
    assert_eq!(first.expect_ok(), reformatted.expect_ok());
    let other_type = send(r#"{"statements":[{"sql":"SELECT :a, :b","params":{"a":1.0,"b":"x"}}]}"#).await;
    other_type.expect_error(409, "idempotency_conflict");
}

#[tokio::test(flavor = "multi_thread")]
async fn failure_is_not_recorded_and_creates_no_session() {
    let cluster = Cluster::start(1).await;
    let api = cluster.api(0);
    let insert = ["INSERT INTO items VALUES (1)"];
    api.transact_with_key("a", "k", &insert).await.expect_error(400, "sql_error");
    api.get("/v1/sessions/a").await.expect_error(404, "not_found");
    api.query("a", "SELECT 1").await.expect_error(404, "not_found");
    api.get("/v1/sessions/a/journal").await.expect_error(404, "not_found");
    api.send("POST", "/v1/sessions/a/verify", None, "").await.expect_error(404, "not_found");
    assert_eq!(api.get("/v1/sessions").await.expect_ok()["sessions"], json!([]));

    cluster.create_ledger("a", 0).await;
    assert_eq!(api.transact_with_key("a", "k", &insert).await.expect_ok()["lsn"], 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn journal_lists_steps_in_order_by_page() {
    let cluster = Cluster::start(1).await;
    let api = cluster.api(0);
    for key in ["x", "y", "z"] {
        api.transact_with_key("a", key, &["SELECT 1"]).await.expect_ok();
    }
    let first = api.get("/v1/sessions/a/journal?cursor=&limit=2").await.expect_ok();
    let cursor = first["next_cursor"].as_str().unwrap();
    let second = api.get(&format!("/v1/sessions/a/journal?cursor={cursor}")).await.expect_ok();
    let entries = [&first, &second].into_iter().flat_map(|page| page["entries"].as_array().unwrap());
    let steps: Vec<_> = entries.map(|entry| json!([entry["lsn"], entry["key"]])).collect();
    assert_eq!(json!(steps), json!([[1, "x"], [2, "y"], [3, "z"]]));
    assert!(second["next_cursor"].is_null());
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_are_kept_for_the_retention_time_and_then_pruned() {
    let cluster = Cluster::start(1).await;
    let api = cluster.api(0);
    let run_steps = async |generation: u32| {
        for index in 0..128 {
            api.transact_with_key("a", &format!("{generation}-{index}"), &["SELECT 1"]).await.expect_ok();
            api.transact("a", &["SELECT 1"]).await.expect_ok();
        }
    };
    run_steps(0).await;
    cluster.clock.offset_ms.store(44 * DAY_MS, Ordering::Relaxed);
    run_steps(1).await;
    assert_eq!(api.transact_with_key("a", "0-0", &["SELECT 1"]).await.expect_ok()["lsn"], 1);

    cluster.clock.offset_ms.store(46 * DAY_MS, Ordering::Relaxed);
    run_steps(2).await;
    assert_eq!(api.query_value("a", "SELECT min(lsn) FROM _quirelog_journal").await, 257);
    let stale_key_count = api.query_value("a", "SELECT count(*) FROM _quirelog_keys WHERE lsn < 257").await;
    assert!(stale_key_count.as_u64().unwrap() < 128, "{stale_key_count} of 256 index entries are left");
    assert_eq!(api.transact_with_key("a", "1-0", &["SELECT 1"]).await.expect_ok()["lsn"], 257);
    assert_eq!(api.transact_with_key("a", "0-0", &["SELECT 2"]).await.expect_ok()["lsn"], 769);
}

#[tokio::test(flavor = "multi_thread")]
async fn wrong_clock_prunes_no_key_early() {
    let cluster = Cluster::start(1).await;
    let api = cluster.api(0);
    let run_steps = async || {
        for _ in 0..130 {
            api.transact("a", &["SELECT 1"]).await.expect_ok();
        }
    };
    for lead_days in [-46, 0, 46, 0] {
        cluster.clock.lead_ms.store(lead_days * DAY_MS as i64, Ordering::Relaxed);
        assert_eq!(api.transact_with_key("a", "first", &["SELECT 1"]).await.expect_ok()["lsn"], 1);
        run_steps().await;
    }
    cluster.clock.offset_ms.store(46 * DAY_MS, Ordering::Relaxed);
    run_steps().await;
    api.transact_with_key("a", "first", &["SELECT 2"]).await.expect_ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn session_id_is_percent_decoded_over_http2() {
    let cluster = Cluster::start(2).await;
    let encoded_id = "caf%C3%A9%2Fbooks%20%3F";
    cluster.create_ledger(encoded_id, 1).await;
    let api = Api { client: Client::builder(TokioExecutor::new()).http2_only(true).build_http(), ..cluster.api(0) };
    assert_eq!(api.transact(encoded_id, &["INSERT INTO items VALUES (1)"]).await.expect_ok()["lsn"], 2);
    assert_eq!(api.get_status(encoded_id).await["id"], "café/books ?");
}

//! Statement texts, imported schemas and migrations that need more than SQLite's or rusqlite's default handling.

use std::sync::OnceLock;
use std::time::Duration;

use futures::future::join_all;
use quirelog::{App, Migration};
use rusqlite::Connection;
use serde_json::json;
use tokio::sync::Notify;

use crate::harness::{Api, Cluster, HttpReply, wait_until};

const ENDLESS_QUERY: &str = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT max(i) FROM n";

/// Imports the result of running `sql` in a plain SQLite.
async fn import_schema(api: &Api, session: &str, query: &str, sql: &str) -> HttpReply {
    let file = tempfile::NamedTempFile::new().unwrap();
    Connection::open(&file).unwrap().execute_batch(&format!("PRAGMA synchronous = OFF; {sql}")).unwrap();
    let (path, contents) = (format!("/v1/sessions/{session}/database{query}"), std::fs::read(&file).unwrap());
    tokio::time::timeout(Duration::from_secs(60), api.send("PUT", &path, None, contents)).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn only_insert_update_and_delete_report_changes() {
    let cluster = Cluster::start(1).await;
    let cases = [
        ("CREATE VIRTUAL TABLE search USING fts5 (memo)", 0),
        ("CREATE VIRTUAL TABLE area USING rtree (id, low, high)", 0),
        ("/* first */ -- second\n ; insert INTO search VALUES ('a'), ('b')", 2),
        ("CREATE TABLE items (value)", 0),
        ("\u{feff}WITH v(a) AS (SELECT 1) INSERT INTO search SELECT a FROM v", 1),
        ("SAVEPOINT s", 0),
        ("REPLACE INTO search VALUES ('c')", 1),
        ("WITH v(a) AS (SELECT count(*) FROM search('c')) SELECT a FROM v", 0),
        ("UPDATE search SET memo = 'd'", 4),
        ("DELETE/**/FROM search", 4),
        ("RELEASE s", 0),
    ];
    let reply = cluster.api(0).transact("a", &cases.map(|(sql, _)| sql)).await.expect_ok();
    for (index, (sql, expected_count)) in cases.into_iter().enumerate() {
        assert_eq!(reply["results"][index]["changes"], expected_count, "{sql}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn array_is_bound_by_number_and_has_no_unused_value() {
    let cluster = Cluster::start(1).await;
    let api = cluster.api(0);
    let run = async |sql: &str| {
        let body = json!({"statements": [{"sql": sql, "params": [10, 20]}]}).to_string();
        api.send("POST", "/v1/sessions/a/transactions", None, body).await
    };
    for (sql, expected_row) in [
        ("SELECT $2, $1, $2", json!([20, 10, 20])),
        ("SELECT $2, '?', $1 /* ? */; -- why?", json!([20, "?", 10])),
        ("SELECT :2, :1", json!([20, 10])),
        ("SELECT ?2, ?1", json!([20, 10])),
        ("SELECT ?, ?2", json!([10, 20])),
        ("SELECT :b, :a", json!([10, 20])),
    ] {
        assert_eq!(run(sql).await.expect_ok()["results"][0]["rows"][0], expected_row, "{sql}");
    }
    for (sql, expected_detail) in [
        ("SELECT ?2", "no parameter for value 1"),
        ("SELECT ?2, '?' -- ?1", "no parameter for value 1"),
        ("SELECT $1, $3", "$3 does not fit"),
        ("SELECT $0, $1", "$0 does not fit"),
        ("SELECT $2::int, $1::int", "$2::int has a cast"),
        ("SELECT $2, $1, ?1", "mixes ? with"),
        ("SELECT $2, ?", "mixes ? with"),
        ("SELECT :a, $1", "mixes :a with"),
    ] {
        let problem = run(sql).await.expect_error(400, "sql_error");
        assert!(problem["detail"].as_str().unwrap().contains(expected_detail), "{sql}: {problem}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn unicode_space_at_the_end_of_a_statement_is_part_of_its_last_name() {
    let cluster = Cluster::start(1).await;
    let statements = ["CREATE TABLE t AS SELECT 1", "CREATE TABLE t\u{a0} AS SELECT 2", "SELECT * FROM t\u{a0}\n"];
    assert_eq!(cluster.api(0).transact("a", &statements).await.expect_ok()["results"][2]["rows"], json!([[2]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn statement_with_many_semicolons_runs_only_if_it_is_alone() {
    let cluster = Cluster::start(1).await;
    let sql = format!("SELECT length('{0}'){0} -- {0}", ";".repeat(100));
    assert_eq!(cluster.api(0).transact("a", &[&sql]).await.get_first_value(), 100);
    let problem = cluster.api(0).transact("a", &[&format!("{sql}\nSELECT 2")]).await.expect_error(400, "sql_error");
    assert_eq!(problem["detail"], "statement 0: Multiple statements provided");
}

#[tokio::test(flavor = "multi_thread")]
async fn second_statement_is_reported_instead_of_its_missing_table() {
    let cluster = Cluster::start(1).await;
    for (sql, expected_detail) in [
        ("CREATE TABLE t (a); CREATE INDEX i ON t (a)".to_owned(), "Multiple statements provided"),
        (format!("CREATE TABLE t (a){} SELECT a FROM t", ";".repeat(100)), "Multiple statements provided"),
        ("SELECT a FROM t; SELECT 1".to_owned(), "no such table: t"),
    ] {
        let problem = cluster.api(0).transact("a", &[&sql]).await.expect_error(400, "sql_error");
        assert_eq!(problem["detail"], format!("statement 0: {expected_detail}"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn dropping_the_engine_tables_of_an_import_runs_no_sql_of_the_file() {
    let cluster = Cluster::start(1).await;
    let statistics_trigger = format!(
        "PRAGMA writable_schema = ON; CREATE TABLE sqlite_stat1 (tbl UNIQUE, idx, stat); CREATE TABLE _quirelog_rows (a);
         CREATE TABLE link (name REFERENCES sqlite_stat1 (tbl) ON DELETE CASCADE);
         INSERT INTO sqlite_stat1 VALUES ('_quirelog_rows', NULL, 1); INSERT INTO link VALUES ('_quirelog_rows');
         CREATE TRIGGER g AFTER DELETE ON link BEGIN {ENDLESS_QUERY}; END"
    );
    let journal_view = format!("CREATE VIEW _quirelog_journal (request_hash) AS {ENDLESS_QUERY}");
    for (session, sql) in [("view", journal_view), ("trigger", statistics_trigger)] {
        import_schema(&cluster.api(0), session, "", &sql).await.expect_ok();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn edited_export_with_an_unknown_function_is_refused() {
    let cluster = Cluster::start(1).await;
    let sql = "CREATE TABLE _quirelog_journal (a); CREATE TABLE t (a DEFAULT (custom()))";
    import_schema(&cluster.api(0), "a", "?engine_state=drop", sql).await.expect_error(400, "invalid_database");
}

#[tokio::test(flavor = "multi_thread")]
async fn clone_of_an_import_with_an_orphan_row_refuses_another_in_its_place() {
    let cluster = Cluster::start(1).await;
    let (api, replacement) = (cluster.api(0), ["INSERT INTO line VALUES (8)", "DELETE FROM line WHERE invoice = 7"]);
    let sql = "PRAGMA foreign_keys = OFF; CREATE TABLE invoice (id PRIMARY KEY);
        CREATE TABLE line (invoice REFERENCES invoice DEFERRABLE INITIALLY DEFERRED); INSERT INTO line VALUES (7)";
    import_schema(&api, "a", "", sql).await.expect_ok();
    api.transact("a", &["INSERT INTO invoice VALUES (1)"]).await.expect_ok();
    api.post("/v1/sessions/a/clone", json!({"target": "b"})).await.expect_ok();
    let export = api.get("/v1/sessions/a/database").await.body;
    api.send("PUT", "/v1/sessions/c/database?engine_state=keep", None, export).await.expect_ok();
    for session in ["a", "b", "c"] {
        api.transact(session, &replacement).await.expect_error(400, "sql_error");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn migration_that_failed_on_an_absent_session_runs_on_its_import() {
    let create_app = || App::new().migration(1, Migration::from_sql("ALTER TABLE items ADD COLUMN memo"));
    let cluster = Cluster::start_app(1, create_app, |_| {}).await;
    cluster.api(0).transact("a", &["SELECT 1"]).await.expect_error(409, "migration_failed");
    import_schema(&cluster.api(0), "a", "", "CREATE TABLE items (value)").await.expect_ok();
    assert_eq!(cluster.api(0).query_value("a", "SELECT count(memo) FROM items").await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn import_with_a_breaking_migration_is_not_used_by_a_process_without_it() {
    let cluster = Cluster::start(1).await;
    cluster.api(0).transact("a", &["SELECT * FROM missing"]).await.expect_error(400, "sql_error");
    let sql = "CREATE VIEW quirelog_schema (version, min_version) AS SELECT 1, 1";
    import_schema(&cluster.api(0), "a", "", sql).await.expect_ok();
    cluster.api(0).query("a", "SELECT 1").await.expect_error(503, "unavailable");
}

#[tokio::test(flavor = "multi_thread")]
async fn step_that_waits_behind_an_import_obeys_its_breaking_migration() {
    let cluster = Cluster::start(1).await;
    let (api, slow_query) = (cluster.api(0), ENDLESS_QUERY.replace("FROM n)", "FROM n WHERE i < 200000)"));
    let sql = "CREATE TABLE items (value); CREATE VIEW quirelog_schema (version, min_version) AS SELECT 1, 1";
    for session in ["a", "b", "c"] {
        let first_failure = Notify::new();
        // Each step holds the session's lock for a while, so the others wait when the import takes it.
        let clients = (0..4).map(async |_| {
            loop {
                let reply = api.transact(session, &[&slow_query, "INSERT INTO items VALUES (1)"]).await;
                if reply.status != 400 {
                    return reply;
                }
                first_failure.notify_one();
            }
        });
        let import = async {
            first_failure.notified().await;
            import_schema(&api, session, "", sql).await.expect_ok();
        };
        for reply in tokio::join!(join_all(clients), import).0 {
            reply.expect_error(503, "unavailable");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn migration_that_hangs_fails_and_leaves_its_session_open_for_repair() {
    static RELEASE: OnceLock<()> = OnceLock::new();
    let create_app = || {
        let app = App::new().migration(1, Migration::from_sql("CREATE TABLE items (value)"));
        app.migration(
            2,
            Migration::new(|_| {
                RELEASE.wait();
                Ok(())
            }),
        )
    };
    let cluster = Cluster::start_app(1, create_app, |config| config.limits.migration_timeout = Duration::from_secs(1));
    let cluster = cluster.await;
    let api = cluster.api(0);
    let reply = tokio::time::timeout(Duration::from_secs(60), api.transact("a", &["SELECT 1"])).await;
    let repair = crate::harness::build_statements(&["INSERT INTO items VALUES (1)"]);
    let repair_reply = match reply {
        Ok(_) => Some(api.post("/v1/sessions/a/transactions?migrate=false", repair).await),
        Err(_) => None,
    };
    // The runtime cannot shut down while the thread hangs.
    RELEASE.set(()).unwrap();
    let problem = reply.unwrap().expect_error(409, "migration_failed");
    assert!(problem["detail"].as_str().unwrap().contains("migration 2 failed: it hung"), "{problem}");
    repair_reply.unwrap().expect_ok();
    wait_until(async || api.send("POST", "/v1/sessions/a/migrate", None, "").await.status == 200).await;
    assert_eq!(api.query_value("a", "SELECT version || ':' || count(*) FROM quirelog_schema, items").await, "2:1");
}

const CASCADING_TABLES: [&str; 6] = [
    "CREATE TABLE account (id INTEGER PRIMARY KEY)",
    "CREATE TABLE posting (id INTEGER PRIMARY KEY, account REFERENCES account ON DELETE CASCADE)",
    "CREATE TABLE tax (posting REFERENCES posting ON DELETE SET NULL)",
    "INSERT INTO account VALUES (1)",
    "INSERT INTO posting VALUES (1, 1)",
    "INSERT INTO tax VALUES (1)",
];

/// Each script runs as a transaction, and as a registered migration.
#[tokio::test(flavor = "multi_thread")]
async fn parent_can_be_dropped_first_only_if_adjacent_drops_remove_all_that_its_actions_reach() {
    const DROPS: &str = "DROP TABLE account|DROP TABLE posting|DROP TABLE tax";
    const TRIGGER: &str =
        "CREATE TABLE audit (a)|CREATE TRIGGER t AFTER UPDATE ON tax BEGIN INSERT INTO audit VALUES (1); END";
    let cluster = Cluster::start(1).await;
    let api = cluster.api(0);
    let cases = [
        (DROPS.to_owned(), true),
        ("drop table `Account`|-- next\nDROP TABLE IF EXISTS absent|DROP TABLE main.[tax]|DROP TABLE IF EXISTS \"posting\"".into(), true),
        (format!("{TRIGGER}|DROP TRIGGER t|{DROPS}|CREATE TABLE account (id)"), true),
        ("DROP TABLE account|DROP TABLE posting".into(), false),
        ("DROP TABLE account|SELECT count(*) FROM posting|DROP TABLE posting|DROP TABLE tax".into(), false),
        ("DROP TABLE account|DROP TABLE tax|EXPLAIN DROP TABLE posting".into(), false),
        ("DROP TABLE account|DROP TABLE tax|DROP TABLE IF EXISTS temp.posting".into(), false),
        (format!("CREATE TEMP TABLE posting (a)|{DROPS}"), false),
        ("CREATE TEMP TABLE posting (a)|DROP TABLE posting|DROP TABLE account|DROP TABLE tax".into(), false),
        (format!("{TRIGGER}|{DROPS}"), false),
    ];
    for (index, (script, is_allowed)) in cases.iter().enumerate() {
        let statements = Vec::from_iter(script.split('|'));
        let sessions = ["transaction", "migration"].map(|kind| format!("{kind}-{index}"));
        for session in &sessions {
            api.transact(session, &CASCADING_TABLES).await.expect_ok();
        }
        // The trial runs on an empty database.
        let schema = CASCADING_TABLES[..3].join(";").replace("TABLE", "TABLE IF NOT EXISTS");
        let migration = json!({"version": 1, "sql": format!("{schema};;\n{}", statements.join(";\n"))});
        let registration = json!({"prefix": sessions[1], "migrations": [migration]});
        api.send("PUT", "/v1/migrations", None, registration.to_string()).await.expect_ok();
        for reply in [api.transact(&sessions[0], &statements).await, api.transact(&sessions[1], &["SELECT 1"]).await] {
            let is_refused =
                reply.json()["detail"].as_str().is_some_and(|text| text.contains("account would change rows"));
            assert_eq!((reply.status == 200, is_refused), (*is_allowed, !is_allowed), "{script}: {reply:?}");
        }
    }
}

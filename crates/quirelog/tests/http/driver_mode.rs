//! Statements with a `mode`. Node 1 owns the session, and node 0 forwards to it.

use serde_json::{Value, json};

use crate::harness::{Api, Cluster};

const SCHEMA: [&str; 2] = [
    "CREATE TABLE invoice (id INTEGER PRIMARY KEY, memo varchar(9) UNIQUE)",
    "CREATE VIEW quirelog_schema (version, min_version) AS SELECT 0, 0",
];

async fn run_statement(api: &Api, route: &str, mode: &str, sql: &str) -> Value {
    let body = json!({"statements": [{"sql": sql, "mode": mode}]}).to_string();
    let reply = api.send("POST", &format!("/v1/sessions/a/{route}"), None, body).await;
    assert_eq!(reply.status, 200, "{sql}: {}", reply.json());
    reply.json()["results"][0].take()
}

async fn start_cluster() -> (Cluster, Api) {
    let cluster = Cluster::start(2).await;
    cluster.create_ledger("a", 1).await;
    let api = cluster.api(0);
    assert_eq!(api.transact("a", &SCHEMA).await.status, 200);
    (cluster, api)
}

#[tokio::test(flavor = "multi_thread")]
async fn driver_gets_declared_types_and_the_last_rowid() {
    let (_cluster, api) = start_cluster().await;
    let result = run_statement(&api, "transactions", "driver", "INSERT INTO invoice VALUES (7, 'a')").await;
    assert_eq!(result, json!({"columns": [], "rows": [], "changes": 1, "column_types": [], "last_insert_rowid": 7}));
    for sql in ["SELECT *, 1 FROM invoice", "SELECT *, 1 FROM invoice WHERE 0"] {
        let result = run_statement(&api, "query", "driver", sql).await;
        assert_eq!(result["column_types"], json!(["INTEGER", "varchar(9)", null]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn counters_are_unknown_only_in_a_step_of_a_driver() {
    let (_cluster, api) = start_cluster().await;
    for route in ["query", "transactions"] {
        assert_eq!(run_statement(&api, route, "driver", "SELECT 1").await["last_insert_rowid"], Value::Null);
        assert_eq!(api.query_value("a", "SELECT last_insert_rowid() || changes() || total_changes()").await, "000");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn described_statement_does_not_run() {
    let (_cluster, api) = start_cluster().await;
    for route in ["query", "transactions"] {
        let result = run_statement(&api, route, "describe", "INSERT INTO invoice VALUES (?, :memo) RETURNING id").await;
        assert_eq!(result["columns"], json!(["id"]));
        assert_eq!(
            result["description"],
            json!({"parameters": [null, ":memo"], "is_explain": false, "is_read_only": false})
        );
    }
    assert_eq!(api.query_value("a", "SELECT count(*) FROM invoice").await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn driver_does_not_see_the_engines_objects_in_the_schema() {
    let (_cluster, api) = start_cluster().await;
    for sql in [
        "SELECT name FROM sqlite_master",
        "/* tables */ select m.name from \"main\".\"SQLITE_MASTER\" AS m",
        "SELECT main.sqlite_schema.name FROM main . sqlite_schema",
        "WITH a AS (SELECT name FROM `sqlite_master`) SELECT * FROM a",
        "WITH RECURSIVE\"a\"AS (SELECT name FROM[main].sqlite_schema) SELECT * FROM a",
        "SELECT name FROM (SELECT * FROM sqlite_master UNION ALL SELECT * FROM sqlite_temp_master)",
        "SELECT m.name FROM sqlite_master m JOIN pragma_table_xinfo(m.name)",
        "SELECT name FROM pragma_table_list",
        "SELECT name FROM main.pragma_table_list( )",
        "PRAGMA table_list;",
        "PRAGMA main.table_list",
    ] {
        let rows = run_statement(&api, "query", "driver", sql).await["rows"].to_string();
        assert!(rows.contains("invoice") && !rows.contains("quirelog"), "{sql}: {rows}");
    }
    let view = "CREATE VIEW tables AS SELECT name FROM main.sqlite_master";
    run_statement(&api, "transactions", "driver", view).await;
    assert_eq!(api.query_value("a", "SELECT sql FROM sqlite_master WHERE name = 'tables'").await, view);
    assert_eq!(api.query_value("a", "SELECT count(*) FROM sqlite_master WHERE name = '_quirelog_keys'").await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn query_may_read_the_pragmas_that_sqlalchemy_reads() {
    let (_cluster, api) = start_cluster().await;
    assert_eq!(api.query_value("a", "PRAGMA read_uncommitted").await, 0);
    assert_eq!(run_statement(&api, "query", "driver", "PRAGMA temp.table_info(invoice)").await["rows"], json!([]));
}

//! Migrations and starts of workflows while the serving processes run different releases.

use std::time::Duration;

use futures::future::join_all;
use quirelog::{App, Context, Migration};
use serde_json::{Value, json};

use crate::harness::{Api, Cluster, HttpReply, wait_until};

fn create_old_app() -> App {
    let app = App::new().version("1").migration(1, Migration::from_sql("CREATE TABLE items(value)"));
    app.workflow("post", async |_: Context, cents: u32| Ok(cents))
}

fn create_new_app() -> App {
    let app = App::new().version("2").migration(1, Migration::from_sql("CREATE TABLE items(value)"));
    app.migration(2, Migration::from_sql("INSERT INTO items VALUES ('migration 2')"))
        .workflow("post", async |_: Context, cents: i32| Ok(cents))
        .workflow("audit", async |_: Context, year: u16| Ok(year))
}

async fn start_workflow(api: &Api, id: &str, name: &str, input: Value) -> HttpReply {
    let body = json!({"name": name, "input": input}).to_string();
    api.send("PUT", &format!("/v1/sessions/acme/workflows/{id}"), None, body).await
}

async fn wait_for_status(api: &Api, id: &str, status: &str) {
    wait_until(async || api.get(&format!("/v1/sessions/acme/workflows/{id}")).await.json()["status"] == status).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn start_that_only_another_release_accepts_runs_once_that_release_owns_the_session() {
    let mut cluster = Cluster::start_app(1, create_old_app, |_| {}).await;
    let api = cluster.api(0);
    api.transact("acme", &["SELECT 1"]).await.expect_ok();
    start_workflow(&api, "early", "audit", json!(2030)).await.expect_error(400, "invalid_request");
    cluster.add_node("server-new", create_new_app(), |_| {}).await;
    cluster.move_session("acme", 0).await;
    start_workflow(&api, "audit", "audit", json!(2030)).await.expect_ok();
    start_workflow(&api, "refund", "post", json!(-5)).await.expect_ok();
    for (name, input) in [("audti", json!(2030)), ("audit", json!("2030")), ("post", json!("5"))] {
        start_workflow(&api, "invalid", name, input).await.expect_error(400, "invalid_request");
    }
    wait_for_status(&api, "refund", "paused").await;
    let nodes = api.get("/v1/cluster").await.expect_ok()["nodes"].take();
    let get_versions = |node: &Value| json!([node["is_alive"], node["application_version"], node["schema_version"]]);
    assert_eq!([get_versions(&nodes[0]), get_versions(&nodes[1])], [json!([true, "1", 1]), json!([true, "2", 2])]);

    cluster.move_session("acme", 1).await;
    for id in ["audit", "refund"] {
        wait_for_status(&api, id, "completed").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn start_is_accepted_for_a_day_after_a_rollback_has_removed_its_workflow() {
    let mut cluster = Cluster::start_app(1, create_new_app, |_| {}).await;
    for name in ["server-old", "server-restarted"] {
        cluster.add_node(name, create_old_app(), |_| {}).await;
        // An unknown name makes the process ask its peers at once, as it would within milliseconds.
        start_workflow(&cluster.api(1), "absent", "absent", json!(1)).await.expect_error(400, "invalid_request");
        cluster.nodes.remove(0).server.stop().await;
        start_workflow(&cluster.api(0), name, "audit", json!(2030)).await.expect_ok();
    }
    cluster.clock.offset_ms.store(25 * 3_600_000, std::sync::atomic::Ordering::Relaxed);
    start_workflow(&cluster.api(0), "late", "audit", json!(2030)).await.expect_error(400, "invalid_request");
}

#[tokio::test(flavor = "multi_thread")]
async fn clones_and_imports_keep_their_schema_version() {
    let mut cluster = Cluster::start_app(1, create_old_app, |_| {}).await;
    cluster.api(0).transact("acme", &["SELECT 1"]).await.expect_ok();
    let old_export = cluster.api(0).get("/v1/sessions/acme/database").await.body;
    cluster.add_node("server-new", create_new_app(), |_| {}).await;
    cluster.nodes.remove(0).server.stop().await;
    let api = cluster.api(0);
    api.post("/v1/sessions/acme/clone", json!({"target": "old-clone"})).await.expect_ok();
    let reply = api.post("/v1/sessions/acme/migrate", json!({})).await.expect_ok();
    let status = api.get("/v1/sessions/acme").await.expect_ok();
    let [lsn, epoch] = ["lsn", "epoch"].map(|field| status[field].as_u64().unwrap());
    assert_eq!(reply, json!({"schema_version": 2, "lsn": lsn, "epoch": epoch}));
    api.post("/v1/sessions/acme/clone", json!({"target": "new-clone"})).await.expect_ok();
    for state in ["keep", "drop"] {
        // The refused start leaves an open session that does not exist yet.
        api.send("PUT", &format!("/v1/sessions/{state}/workflows/w"), None, r#"{"name": "absent"}"#).await;
        api.query(state, "SELECT 1").await.expect_error(404, "not_found");
        api.post(&format!("/v1/sessions/{state}/migrate"), json!({})).await.expect_error(404, "not_found");
        let path = format!("/v1/sessions/{state}/database?engine_state={state}");
        api.send("PUT", &path, None, old_export.clone()).await.expect_ok();
    }
    for session in ["acme", "old-clone", "new-clone", "keep", "drop"] {
        let counts = join_all((0..8).map(|_| api.query_value(session, "SELECT count(*) FROM items"))).await;
        assert_eq!(counts, [1; 8], "{session}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn migration_of_a_cold_session_may_exceed_the_step_timeout() {
    const SLOW_SQL: &str = "CREATE TABLE totals AS SELECT count(*) AS row_count FROM items WHERE length(hex(value)) > \
        (WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2000000) SELECT min(i) FROM n)";
    let mut cluster = Cluster::start_app(1, create_old_app, |_| {}).await;
    cluster.api(0).transact("acme", &[&crate::harness::build_bulk_insert(10_000)]).await.expect_ok();
    cluster.api(0).run_maintenance("acme", "promote").await;
    let app = create_old_app().migration(2, Migration::from_sql(SLOW_SQL));
    let shorten_timeout = |config: &mut quirelog::server::EngineConfig| {
        config.limits.sqlite.execution_timeout = Duration::from_millis(20);
    };
    cluster.add_node("server-new", app, shorten_timeout).await;
    cluster.nodes.remove(0).server.stop().await;
    let api = cluster.api(0);
    assert_eq!(api.query_value("acme", "SELECT row_count FROM totals").await, 10_000);
    api.transact("acme", &["DROP TABLE totals", SLOW_SQL]).await.expect_error(422, "step_timeout");
}

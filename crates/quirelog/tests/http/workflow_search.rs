//! `GET /v1/workflows`.

use std::time::Duration;

use futures::{StreamExt, stream};
use quirelog::{App, Context, Error};
use quirelog_format::{SLOT_COUNT, SessionId, ShardId, SlotId};
use quirelog_protocol::Store;
use quirelog_protocol::shard::{Query, Reply};
use serde_json::json;

use crate::harness::{Api, Cluster, build_statements, wait_until};

fn create_app() -> App {
    let end = async |_: Context, is_failing: bool| if is_failing { Err(Error::new("failed")) } else { Ok(()) };
    App::new().workflow("close", end).workflow("a&b", end)
}

async fn run_workflow(api: &Api, session: &str, id: &str, name: &str, is_failing: bool) {
    let path = format!("/v1/sessions/{session}/workflows/{id}?wait_ms=60000");
    api.send("PUT", &path, None, json!({"name": name, "input": is_failing}).to_string()).await.expect_ok();
}

/// Follows the cursor, and returns each workflow as `session/id`.
async fn search_workflows(api: &Api, query: &str, limit: usize) -> Vec<String> {
    let (mut found, mut cursor) = (Vec::new(), Some(String::new()));
    while let Some(current) = cursor {
        let page = api.get(&format!("/v1/workflows?{query}&limit={limit}&cursor={current}")).await.expect_ok();
        let workflows = page["workflows"].as_array().unwrap();
        assert!(workflows.len() <= limit);
        found.extend(workflows.iter().map(|found| format!("{}/{}", found["session"], found["id"]).replace('"', "")));
        cursor = page["next_cursor"].as_str().map(Into::into);
    }
    found
}

#[tokio::test(flavor = "multi_thread")]
async fn search_filters_and_pages_across_owners() {
    let cluster = Cluster::start_app(2, create_app, |_| {}).await;
    let api = cluster.api(0);
    for (index, session) in ["a", "b", "c"].into_iter().enumerate() {
        cluster.create_ledger(session, index % 2).await;
        for (id, name, is_failing) in [("1", "close", true), ("2", "close", false), ("3", "a&b", true)] {
            run_workflow(&api, session, id, name, is_failing).await;
        }
    }
    cluster.create_ledger("b-without-workflows", 1).await;
    for limit in [1, 2, 3, 4, 100] {
        let search = async |query| search_workflows(&api, query, limit).await;
        assert_eq!(search("status=failed").await, ["a/1", "a/3", "b/1", "b/3", "c/1", "c/3"]);
        assert_eq!(search("status=failed&name=a%26b").await, ["a/3", "b/3", "c/3"]);
        assert_eq!(search("status=completed").await, ["a/2", "b/2", "c/2"]);
        assert_eq!(search("name=close&prefix=b").await, ["b/1", "b/2"]);
        assert!(search("status=paused").await.is_empty());
    }
    for query in ["status=lost", "cursor=x", "limit=0"] {
        api.get(&format!("/v1/workflows?{query}")).await.expect_error(400, "invalid_request");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn search_for_failed_workflows_opens_no_other_session() {
    let mut cluster = Cluster::start_app(2, create_app, |_| {}).await;
    let api = cluster.api(0);
    for (session, is_failing) in [("failed", true), ("healthy", false)] {
        cluster.create_ledger(session, 1).await;
        run_workflow(&api, session, "1", "close", is_failing).await;
    }
    let epoch = api.get_status("healthy").await["epoch"].take();
    cluster.crash_node(1);
    wait_until(async || api.get_status("healthy").await["owner"] == "server-0").await;
    assert_eq!(search_workflows(&api, "status=failed", 10).await, ["failed/1"]);
    assert_eq!(api.get_status("healthy").await["epoch"], epoch);
}

#[tokio::test(flavor = "multi_thread")]
async fn search_continues_after_a_session_that_cannot_be_read() {
    let mut cluster = Cluster::start_app(1, create_app, |config| config.failover_timeout = Default::default()).await;
    let api = cluster.api(0);
    for session in ["a", "b", "c"] {
        run_workflow(&api, session, "1", "close", true).await;
    }
    // Nothing can reach this process, so a search fails for the session that it owns.
    cluster.add_node("server-1", create_app(), |config| config.url = "http://127.0.0.1:1".into()).await;
    for (session, owner_index) in [("a", 0), ("b", 1), ("c", 0)] {
        let path = format!("/v1/sessions/{session}/move");
        api.post(&path, json!({"server": cluster.nodes[owner_index].name})).await.expect_ok();
    }
    let get_page = async |cursor: &serde_json::Value| {
        api.get(&format!("/v1/workflows?status=failed&cursor={}", cursor.as_str().unwrap())).await
    };
    let first_page = get_page(&json!("")).await.expect_ok();
    let problem = get_page(&first_page["next_cursor"]).await.expect_error(503, "unavailable");
    assert!(problem["detail"].as_str().unwrap().starts_with(r#"session "b""#), "{problem}");
    let last_page = get_page(&problem["next_cursor"]).await.expect_ok();
    assert_eq!([&first_page["workflows"][0]["session"], &last_page["workflows"][0]["session"]], ["a", "c"]);
    assert!(last_page["next_cursor"].is_null());
}

const INDEX_INTERVAL: Duration = Duration::from_millis(20);

fn create_waiting_app() -> App {
    let wait = async |context: Context, is_failing: bool| {
        context.wait_for_signal::<()>("go").await?;
        if is_failing { Err(Error::new("failed")) } else { context.sleep("sleep", Duration::from_secs(86_400)).await }
    };
    create_app().workflow("wait", wait).workflow("remind", wait)
}

async fn start_indexing_cluster() -> (Cluster, Api) {
    let cluster =
        Cluster::start_app(2, create_waiting_app, |config| config.workflow_index_interval = INDEX_INTERVAL).await;
    let api = cluster.api(0);
    (cluster, api)
}

async fn wait_for_status(api: &Api, session: &str, id: &str, status: &str) {
    wait_until(async || api.get(&format!("/v1/sessions/{session}/workflows/{id}")).await.json()["status"] == status)
        .await;
}

async fn start_waiting_workflow(api: &Api, session: &str, id: &str, name: &str, is_failing: bool) {
    let body = json!({"name": name, "input": is_failing}).to_string();
    api.send("PUT", &format!("/v1/sessions/{session}/workflows/{id}"), None, body).await.expect_ok();
    wait_for_status(api, session, id, "waiting").await;
}

async fn count_unindexed_sessions(cluster: &Cluster) -> usize {
    let mut count = 0;
    for shard in (0..cluster.store.get_settings().shard_count).map(ShardId) {
        let query = Query::ListUnindexed { slots: (0..SLOT_COUNT).map(SlotId).collect(), after: None, limit: u32::MAX };
        let Ok(Reply::UnindexedSessions(sessions)) = cluster.store.query(shard, query).await else { panic!() };
        count += sessions.len();
    }
    count
}

async fn wait_for_index(cluster: &Cluster) {
    wait_until(async || count_unindexed_sessions(cluster).await == 0).await;
}

/// Closes the sessions of the second process, so that a request for one changes its epoch.
async fn fail_over(cluster: &mut Cluster, session: &str) {
    cluster.crash_node(1);
    wait_until(async || cluster.api(0).get_status(session).await["owner"] == "server-0").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn search_of_indexed_sessions_opens_none() {
    let (mut cluster, api) = start_indexing_cluster().await;
    for session in ["a", "b"] {
        cluster.create_ledger(session, 1).await;
        start_waiting_workflow(&api, session, "1", "wait", false).await;
        start_waiting_workflow(&api, session, "2", "wait", false).await;
        run_workflow(&api, session, "3", "close", true).await;
    }
    start_waiting_workflow(&api, "b", "4", "remind", false).await;
    wait_for_index(&cluster).await;
    run_workflow(&api, "a", "5", "a&b", false).await;
    api.transact("b", &["CREATE TABLE later(value)"]).await.expect_ok();
    wait_for_index(&cluster).await;
    fail_over(&mut cluster, "a").await;

    let get_epochs = async || [api.get_status("a").await["epoch"].take(), api.get_status("b").await["epoch"].take()];
    let epochs = get_epochs().await;
    for limit in [1, 3, 100] {
        let search = async |query| search_workflows(&api, query, limit).await;
        assert_eq!(search("status=waiting").await, ["a/1", "a/2", "b/1", "b/2", "b/4"]);
        assert_eq!(search("name=remind").await, ["b/4"]);
        assert_eq!(search("status=failed&name=close&prefix=a").await, ["a/3"]);
        assert_eq!(search("journal_version=2&prefix=b").await, ["b/1", "b/2", "b/3", "b/4"]);
        for query in ["status=running", "name=other", "journal_version=1", "status=completed&prefix=b"] {
            assert!(search(query).await.is_empty(), "{query}");
        }
    }
    assert_eq!(get_epochs().await, epochs);
    assert_eq!(search_workflows(&api, "name=a%26b", 10).await, ["a/5"]);
    assert_eq!(get_epochs().await[1], epochs[1]);
}

/// Compares every field with the listing of the session `a`, at once and again when the index has the change.
async fn assert_search_equals_listing(cluster: &Cluster) {
    let api = cluster.api(0);
    for _ in 0..2 {
        for query in ["", "status=waiting", "status=failed", "status=cancelled", "name=wait", "name=close"] {
            let mut found = api.get(&format!("/v1/workflows?limit=1000&{query}")).await.expect_ok()["workflows"].take();
            found
                .as_array_mut()
                .unwrap()
                .iter_mut()
                .for_each(|item| drop(item.as_object_mut().unwrap().remove("session")));
            let listing = api.get(&format!("/v1/sessions/a/workflows?limit=1000&{query}")).await;
            assert_eq!(
                found,
                if listing.status == 404 { json!([]) } else { listing.json()["workflows"].take() },
                "{query}"
            );
        }
        wait_for_index(cluster).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn search_sees_every_change_to_an_indexed_session() {
    let (cluster, api) = start_indexing_cluster().await;
    let post = async |path: &str, body| api.post(&format!("/v1/sessions/a/workflows/{path}"), body).await.expect_ok();
    for (id, is_failing) in [("1", false), ("2", true), ("3", false)] {
        start_waiting_workflow(&api, "a", id, "wait", is_failing).await;
        assert_search_equals_listing(&cluster).await;
    }
    post("1/signals/go", json!(null)).await;
    wait_until(async || api.get("/v1/sessions/a/workflows/1").await.json()["wake_at"].is_string()).await;
    assert_search_equals_listing(&cluster).await;
    post("2/signals/go", json!(null)).await;
    wait_for_status(&api, "a", "2", "failed").await;
    assert_search_equals_listing(&cluster).await;
    post("3/cancel", json!(null)).await;
    wait_for_status(&api, "a", "3", "cancelled").await;
    assert_search_equals_listing(&cluster).await;
    run_workflow(&api, "a", "4", "close", false).await;
    assert_search_equals_listing(&cluster).await;
    // These exceed the rows, and then the terms, that the index has room for.
    for ids in [10..40, 40..300] {
        for id in ids {
            start_waiting_workflow(&api, "a", &id.to_string(), "remind", false).await;
        }
        start_waiting_workflow(&api, "a", &format!("last-{}", api.get_status("a").await["lsn"]), "wait", false).await;
        assert_search_equals_listing(&cluster).await;
    }
    api.send("DELETE", "/v1/sessions/a", None, "").await.expect_ok();
    assert_search_equals_listing(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn steps_and_short_workflows_leave_the_index_current() {
    let (cluster, api) = start_indexing_cluster().await;
    start_waiting_workflow(&api, "a", "1", "wait", false).await;
    let fetch_revision = async || {
        let session = SessionId::new("a").unwrap();
        let shard = session.slot().shard(cluster.store.get_settings().shard_count);
        let Ok(Reply::Status(status)) = cluster.store.query(shard, Query::GetSession(session)).await else { panic!() };
        (status.summary.listing.revision, status.state.lsn.0)
    };
    let (revision, lsn) = fetch_revision().await;
    api.transact("a", &["CREATE TABLE items(value)"]).await.expect_ok();
    assert_eq!(fetch_revision().await, (revision, lsn + 1));
    // A start that takes long, as on a busy machine, takes several records.
    let is_short_run_indexed = async || {
        let (revision, lsn) = fetch_revision().await;
        run_workflow(&api, "a", &format!("short-{lsn}"), "close", false).await;
        let (next_revision, next_lsn) = fetch_revision().await;
        assert_eq!(next_revision == revision, next_lsn == lsn + 1);
        next_lsn == lsn + 1
    };
    wait_until(is_short_run_indexed).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pages_of_many_sessions_skip_none() {
    let (cluster, api) = start_indexing_cluster().await;
    let expected: Vec<_> = (0..700).map(|index| format!("s{index:03}/1")).collect();
    let runs =
        stream::iter(&expected).for_each_concurrent(32, |found| run_workflow(&api, &found[..4], "1", "close", true));
    runs.await;
    wait_for_index(&cluster).await;
    for limit in [100, 1_000] {
        assert_eq!(search_workflows(&api, "name=close", limit).await, expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn migration_leaves_an_offloaded_session_offloaded() {
    let mut cluster = Cluster::start(2).await;
    cluster.create_ledger("a", 1).await;
    let api = cluster.api(0);
    api.run_maintenance("a", "offload").await;
    fail_over(&mut cluster, "a").await;
    let migrations = json!({"migrations": [{"version": 1, "sql": "CREATE TABLE added AS SELECT randomblob(100000)"}]});
    api.send("PUT", "/v1/migrations", None, migrations.to_string()).await.expect_ok();
    assert_eq!(api.post("/v1/sessions/a/migrate", json!({})).await.expect_ok()["schema_version"], 1);
    wait_until(async || api.get_status("a").await["hot_bytes"] == 0).await;
    assert_eq!(api.query_value("a", "SELECT count(*) FROM added").await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn visit_closes_only_a_session_that_it_has_opened() {
    let (mut cluster, api) = start_indexing_cluster().await;
    cluster.create_ledger("a", 1).await;
    fail_over(&mut cluster, "a").await;
    let send = async |path: &str| {
        let body = if path == "migrate" { json!({}) } else { build_statements(&["SELECT 1"]) };
        api.post(&format!("/v1/sessions/a/{path}"), body).await.expect_ok();
        api.get_status("a").await["epoch"].as_u64().unwrap()
    };
    let mut epochs = Vec::new();
    for path in ["query?keep_open=false", "migrate", "query", "query?keep_open=false", "migrate", "query"] {
        epochs.push(send(path).await);
    }
    assert!(epochs[0] < epochs[1] && epochs[1] < epochs[2] && epochs[2..] == [epochs[2]; 4], "{epochs:?}");
}

//! `GET /v1/workflows`.

use quirelog::{App, Context, Error};
use serde_json::json;

use crate::harness::{Api, Cluster, wait_until};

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

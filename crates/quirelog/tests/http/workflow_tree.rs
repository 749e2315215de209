//! The parent, the children and the tree of a workflow, and the end of a backoff, through the Rust client.

use std::time::Duration;

use quirelog::workflow::{Attempt, EntryKind, RetryPolicy, try_join_all};
use quirelog::{App, Context, Error, Result};
use quirelog_client::{ChildListOptions, Client, Session, TreeNode, TreeOptions, WorkflowParent};
use serde_json::{Value, json};

use crate::harness::{Cluster, wait_until};
use crate::restore::{export_session, restore_session};

const DAY: Duration = Duration::from_secs(86_400);
const TIMEOUT: Duration = Duration::from_secs(50);

/// Returns the number of the attempt that has succeeded.
pub async fn close_ledger(context: Context, failure_count: u32) -> Result<u32> {
    let policy = RetryPolicy { initial_backoff: DAY, max_backoff: DAY, ..RetryPolicy::default() };
    let fetch_statement = async |attempt: Attempt| match attempt.number() > failure_count {
        true => Ok(attempt.number()),
        false => Err(Error::new("the bank is down")),
    };
    context.run_with_policy("fetch_statement", policy, fetch_statement).await
}

async fn close_group(context: Context, subsidiaries: Vec<(String, u32)>) -> Result<Vec<u32>> {
    let context = &context.with_session_creation();
    let calls = subsidiaries.iter().map(async |(session, count)| context.call(session, "close_ledger", count).await);
    try_join_all(calls).await
}

async fn close_holding(context: Context, (): ()) -> Result<Vec<u32>> {
    let context = context.with_session_creation();
    context.send("reports", "close_group", &[("archive", 0)]).await?;
    context.call("group", "close_group", &[("north", 0), ("south", 1)]).await
}

pub fn create_app() -> App {
    App::new()
        .workflow("close_ledger", close_ledger)
        .workflow("close_group", close_group)
        .workflow("close_holding", close_holding)
}

async fn start_cluster() -> (Cluster, Client) {
    let cluster = Cluster::start_app(2, create_app, |_| {}).await;
    let client = Client::new([&cluster.api(1).url]).unwrap();
    (cluster, client)
}

async fn fetch_nodes(session: &Session, awaited: bool, limit: u32) -> Vec<TreeNode> {
    session.get_workflow_tree("close", TreeOptions { awaited, limit: Some(limit) }).await.unwrap().nodes
}

/// Returns the awaited tree once it is a chain of `node_count` workflows that each wait for one event.
async fn wait_for_chain(session: &Session, node_count: usize) -> Vec<TreeNode> {
    let is_waiting = |node: &TreeNode| node.workflow.as_ref().is_some_and(|workflow| workflow.waiting_for.len() == 1);
    wait_until(async || {
        let nodes = fetch_nodes(session, true, 10).await;
        nodes.len() == node_count && nodes.iter().all(is_waiting)
    })
    .await;
    fetch_nodes(session, true, 10).await
}

fn format_nodes(nodes: &[TreeNode]) -> Vec<String> {
    let format_node = |node: &TreeNode| {
        let suffix = if node.has_more_children { " +" } else { "" };
        format!("{} {}{suffix}", node.depth, node.session.as_deref().unwrap())
    };
    nodes.iter().map(format_node).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn close_names_the_one_subsidiary_of_forty_that_it_awaits() {
    let (_cluster, client) = start_cluster().await;
    let (group, subsidiary) = (client.session("group"), client.session("subsidiary-17"));
    let input: Value = (0..40).map(|index| json!([format!("subsidiary-{index}"), u32::from(index == 17)])).collect();
    group.start_workflow("close", "close_group", input.clone()).await.unwrap();
    let node = wait_for_chain(&group, 2).await.remove(1);
    assert_eq!(
        (node.session.as_deref(), node.kind, node.is_awaited),
        (Some("subsidiary-17"), Some(EntryKind::Call), Some(true))
    );
    assert_eq!(node.workflow.unwrap().error, "the bank is down");

    let parent = group.get_workflow_with_input("close").await.unwrap();
    assert_eq!(parent.waiting_for[0].session.as_deref(), Some("subsidiary-17"));
    assert_eq!((parent.input, parent.parent, parent.token_name), (input, None, None));
    let child = subsidiary.get_workflow(&node.id).await.unwrap();
    assert_eq!(child.parent, Some(WorkflowParent { session: "group".into(), id: Some("close".into()) }));
    assert_eq!(child.input, Value::Null);

    let (mut options, mut children) = (ChildListOptions { limit: Some(16), ..Default::default() }, Vec::new());
    for expected_count in [16, 16, 8] {
        let page = group.list_workflow_children("close", &options).await.unwrap();
        assert_eq!((page.children.len(), page.next_cursor.is_some()), (expected_count, expected_count == 16));
        children.extend(page.children.into_iter().map(|child| (child.session.unwrap(), child.is_awaited.unwrap())));
        options.cursor = page.next_cursor.unwrap_or_default();
    }
    assert_eq!(children, Vec::from_iter((0..40).map(|index| (format!("subsidiary-{index}"), index == 17))));
    assert_eq!(format_nodes(&fetch_nodes(&group, false, 3).await), ["0 group +", "1 subsidiary-0", "1 subsidiary-17"]);

    assert_eq!(group.retry_workflow_now("close").await.unwrap_err().code(), Some("invalid_request"));
    subsidiary.retry_workflow_now(&node.id).await.unwrap();
    assert_eq!(group.wait_for_workflow("close", TIMEOUT).await.unwrap().output[17], 2);
    let nodes = fetch_nodes(&group, false, 41).await;
    assert!(nodes.len() == 41 && nodes.iter().all(|node| node.is_awaited != Some(true) && !node.has_more_children));
    assert!(nodes.into_iter().all(|node| node.workflow.unwrap().status == "completed"));
}

#[tokio::test(flavor = "multi_thread")]
async fn tree_has_sent_and_nested_workflows_and_prefers_the_awaited_ones() {
    let (cluster, client) = start_cluster().await;
    let (api, holding) = (cluster.api(0), client.session("holding"));
    holding.start_workflow("close", "close_holding", Value::Null).await.unwrap();
    wait_for_chain(&holding, 3).await;
    wait_until(async || fetch_nodes(&holding, false, 10).await.len() == 6).await;
    let nodes = fetch_nodes(&holding, false, 10).await;
    assert_eq!(format_nodes(&nodes), ["0 holding", "1 reports", "2 archive", "1 group", "2 north", "2 south"]);
    assert_eq!((nodes[1].kind, nodes[1].is_awaited), (Some(EntryKind::Send), Some(false)));
    assert_eq!(nodes[1].workflow.as_ref().unwrap().parent.as_ref().unwrap().session, "holding");
    assert_eq!(format_nodes(&fetch_nodes(&holding, false, 3).await), ["0 holding +", "1 group +", "2 south"]);
    assert_eq!(format_nodes(&fetch_nodes(&holding, false, 1).await), ["0 holding +"]);
    let journal = api.get("/v1/sessions/holding/workflows/close/journal").await.expect_ok();
    assert_eq!([0, 1].map(|index| journal["entries"][index]["session"].clone()), ["reports", "group"]);

    client.session("north").delete().await.unwrap();
    let node = fetch_nodes(&holding, false, 10).await.remove(4);
    assert!(node.workflow.is_none() && node.read_error.is_some(), "{node:?}");
    restore_session(&api, "copy", export_session(&api, "holding").await).await;
    assert_eq!(format_nodes(&fetch_nodes(&client.session("copy"), true, 10).await), ["0 copy", "1 group", "2 south"]);

    for (path, status, code) in [
        ("close/tree?limit=0", 400, "invalid_request"),
        ("close/tree?limit=1001", 400, "invalid_request"),
        ("close/children?cursor=first", 400, "invalid_request"),
        ("absent/tree", 404, "not_found"),
        ("absent/children", 404, "not_found"),
    ] {
        api.get(&format!("/v1/sessions/holding/workflows/{path}")).await.expect_error(status, code);
    }
    let page = api.get("/v1/sessions/holding/workflows/close/children?cursor=4294967295").await.expect_ok();
    assert_eq!(page, json!({"children": [], "next_cursor": null}));
}

#[tokio::test(flavor = "multi_thread")]
async fn tree_of_thousands_of_children_is_bounded_and_keeps_the_awaited_one() {
    const CHILD_COUNT: u32 = 2_000;
    let (_cluster, client) = start_cluster().await;
    let (group, get_input) = (client.session("group"), |index| match index {
        CHILD_COUNT => json!(["last", 1]),
        _ => json!([format!("subsidiary-{}", index % 20), 0]),
    });
    group.start_workflow("close", "close_group", (1..=CHILD_COUNT).map(get_input).collect()).await.unwrap();
    wait_for_chain(&group, 2).await;
    let nodes = format_nodes(&fetch_nodes(&group, false, 1_000).await);
    assert_eq!((nodes.len(), &*nodes[0], &*nodes[999]), (1_000, "0 group +", "1 last"));
}

#[tokio::test(flavor = "multi_thread")]
async fn tree_reports_a_session_that_does_not_answer() {
    let (cluster, client) = start_cluster().await;
    cluster.create_ledger("silent", 0).await;
    cluster.create_ledger("group", 1).await;
    let group = client.session("group");
    group.start_workflow("close", "close_group", json!([["silent", 1]])).await.unwrap();
    wait_for_chain(&group, 2).await;
    // A read waits for the commits before it.
    cluster.nodes[0].link.are_replies_held.send_replace(true);
    let api = cluster.api(0);
    let write = tokio::spawn(async move { api.transact("silent", &["CREATE TABLE late(value)"]).await });
    wait_until(async || {
        let read_error = fetch_nodes(&group, true, 10).await.remove(1).read_error;
        read_error.as_deref() == Some(r#"session "silent" did not answer within 5s"#)
    })
    .await;
    cluster.nodes[0].link.are_replies_held.send_replace(false);
    write.await.unwrap().expect_ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn repeat_of_retry_now_on_the_next_owner_leaves_the_later_backoff() {
    let (mut cluster, client) = start_cluster().await;
    cluster.create_ledger("a", 0).await;
    let (api, session, path) = (cluster.api(1), client.session("a"), "/v1/sessions/a/workflows/close");
    session.start_workflow("close", "close_ledger", json!(2)).await.unwrap();
    wait_for_chain(&session, 1).await;
    let retry_now = async |key| api.send("POST", &format!("{path}/retry_now"), Some(key), "").await;
    retry_now("first").await.expect_ok();
    cluster.crash_node(0);
    let count_attempts = async || {
        let journal = api.get(&format!("{path}/journal")).await.expect_ok();
        journal["entries"].as_array().unwrap().iter().filter(|entry| entry["kind"] == "run").count()
    };
    wait_until(async || count_attempts().await == 2).await;
    // The workflow is `running` between the commit of the failed attempt and that of its suspension.
    wait_for_chain(&session, 1).await;
    assert_eq!(retry_now("first").await.expect_ok()["status"], "waiting");
    assert_eq!(count_attempts().await, 2);
    retry_now("second").await.expect_ok();
    assert_eq!(session.wait_for_workflow("close", TIMEOUT).await.unwrap().output, 3);
    retry_now("second").await.expect_ok();
    retry_now("third").await.expect_error(400, "invalid_request");
}

#[tokio::test(flavor = "multi_thread")]
async fn session_without_tokens_and_messages_stores_nothing_more() {
    let (cluster, client) = start_cluster().await;
    let (api, session) = (cluster.api(0), client.session("a"));
    session.run_workflow("close", "close_ledger", json!(0), TIMEOUT).await.unwrap();
    assert_eq!(api.query_value("a", "SELECT version FROM _quirelog_workflow_state").await, 3);
    assert_eq!(api.query_value("a", "SELECT group_concat(kind) FROM _quirelog_journal").await, "workflow_start");
    let entry = session.list_journal(None).await.unwrap().entries.remove(0);
    assert_eq!((&*entry.kind, entry.token_name), ("workflow_start", None));
}

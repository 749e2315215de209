//! Workflows in sessions that were imported from UTF-16 files, whose engine tables have that encoding too.

use std::time::Duration;

use quirelog::workflow::join;
use quirelog::{App, Context, Result};
use quirelog_client::{Client, TreeOptions};
use serde_json::{Value, json};

use crate::harness::{Cluster, wait_until};
use crate::restore::{edit_file, export_session, import_session, restore_session};
use crate::workflow_tree::create_app as create_closing_app;

const ENCODINGS: [&str; 2] = ["UTF-16le", "UTF-16be"];
const TIMEOUT: Duration = Duration::from_secs(50);

async fn collect_signals(context: Context, [first, second]: [String; 2]) -> Result<[u32; 2]> {
    let (first, second) = join(context.wait_for_signal(&first), context.wait_for_signal(&second)).await;
    Ok([first?, second?])
}

fn create_app() -> App {
    create_closing_app().workflow("collect_signals", collect_signals)
}

async fn start_cluster(encoding: &str, sessions: &[&str]) -> (Cluster, Client) {
    let cluster = Cluster::start_app(2, create_app, |_| {}).await;
    let file = edit_file(&Default::default(), &format!("PRAGMA encoding = '{encoding}'; CREATE TABLE items(value)"));
    for session in sessions {
        import_session(&cluster.api(0), session, "", file.clone()).await.expect_ok();
    }
    let client = Client::new([&cluster.api(0).url]).unwrap();
    (cluster, client)
}

#[tokio::test(flavor = "multi_thread")]
async fn signal_is_taken_although_its_name_has_another_order_than_in_utf8() {
    for (encoding, names) in ENCODINGS.into_iter().zip([["paid", "оплата"], ["ｐ", "💶"]]) {
        let (_cluster, client) = start_cluster(encoding, &["a"]).await;
        let session = client.session("a");
        for (id, indexes) in [("forward", [0, 1]), ("backward", [1, 0])] {
            session.start_workflow(id, "collect_signals", json!(names)).await.unwrap();
            for (index, wait_count) in indexes.into_iter().zip([2, 1]) {
                wait_until(async || session.get_workflow(id).await.unwrap().waiting_for.len() == wait_count).await;
                // The second one stays in the inbox.
                for _ in 1..=wait_count {
                    session.signal_workflow(id, names[index], json!(index)).await.unwrap();
                }
            }
            assert_eq!(session.wait_for_workflow(id, TIMEOUT).await.unwrap().output, json!([0, 1]), "{encoding}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn call_and_backoff_are_listed_and_continue_after_an_export() {
    for encoding in ENCODINGS {
        let (cluster, client) = start_cluster(encoding, &["group", "north"]).await;
        let (api, group, north) = (cluster.api(0), client.session("group"), client.session("north"));
        group.start_workflow("закрытие", "close_group", json!([["north", 1]])).await.unwrap();
        let fetch_nodes = async || group.get_workflow_tree("закрытие", TreeOptions::default()).await.unwrap().nodes;
        wait_until(async || {
            let child = fetch_nodes().await.into_iter().nth(1).and_then(|node| node.workflow);
            child.is_some_and(|child| child.error == "the bank is down")
        })
        .await;
        let node = fetch_nodes().await.remove(1);
        assert_eq!(node.workflow.unwrap().parent.unwrap().id.as_deref(), Some("закрытие"));
        let file = export_session(&api, "north").await;
        north.retry_workflow_now(&node.id).await.unwrap();
        assert_eq!(group.wait_for_workflow("закрытие", TIMEOUT).await.unwrap().output, json!([2]));

        let copy = client.session("copy");
        restore_session(&api, "copy", file).await;
        assert_eq!(api.query_value("copy", "SELECT octet_length('a')").await, 2);
        copy.retry_workflow_now(&node.id).await.unwrap();
        assert_eq!(copy.wait_for_workflow(&node.id, TIMEOUT).await.unwrap().output, Value::from(2));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn keyed_start_does_not_run_again_after_a_delete() {
    for encoding in ENCODINGS {
        let (cluster, _client) = start_cluster(encoding, &["a"]).await;
        let (api, body) = (cluster.api(0), json!({"name": "close_ledger", "input": 0}).to_string());
        let start_workflow = async || api.send("PUT", "/v1/sessions/a/workflows/w", Some("key"), body.clone()).await;
        start_workflow().await.expect_ok();
        api.send("DELETE", "/v1/sessions/a", None, "").await.expect_ok();
        start_workflow().await.expect_error(409, "idempotency_conflict");
        assert_eq!(api.get("/v1/sessions/a").await.status, 404);
    }
}

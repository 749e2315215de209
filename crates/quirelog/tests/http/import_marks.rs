//! Sessions that release 0.3.0 imported. Commit 02f3a14 wrote the files in `data`: never rewrite them.
//!
//! `import-marks` is the session `target` after its import. It has the workflows `signalled` and `sleeping` of its export, and
//! three that imported messages started: `held`, which that release has paused, `returning-callee` and `waiting-callee`.
//! `copy-marks` is that export under the id `copy`, where `returning-callee` has paused before its reply. `imported-outbox` is
//! the session `sender`, whose last imported message waits for the session `absent`.

use std::sync::Weak;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use quirelog::App;
use quirelog::jiff::Timestamp;
use quirelog_engine::{Engine, EngineConfig};
use quirelog_format::{Lsn, SessionId, WorkflowSummary};
use serde_json::{Value, json};

use crate::harness::{Api, Cluster, wait_until};
use crate::restore::{release_session, restore_session};

const ITEMS_SQL: &str = "SELECT group_concat(value ORDER BY value) FROM items";

fn read_export(name: &str) -> Bytes {
    std::fs::read(format!("{}/tests/http/data/{name}-02f3a14.sqlite", env!("CARGO_MANIFEST_DIR"))).unwrap().into()
}

/// Starts a cluster in which `session` has exactly the tables of the export `name` and is due, as after an upgrade.
async fn start_upgraded_cluster(session: &str, name: &str) -> Cluster {
    let mut cluster = Cluster::start(0).await;
    let (store, bulk, clock) = (cluster.store.clone(), cluster.bulk.clone(), cluster.clock.clone());
    let engine = Engine::connect(store, bulk, clock, EngineConfig::default()).await.unwrap();
    engine.start(Weak::<quirelog_workflow::Runtime>::new()).await;
    let session = engine.open_session(&SessionId::new(session).unwrap(), true).await.unwrap();
    let import = session.stage_import(futures::stream::iter([Ok(read_export(name))]), u64::MAX).await.unwrap();
    let commit = session.commit_import(import, |_, step| {
        step.set_summary(WorkflowSummary { wake_at_ms: Some(0), ..WorkflowSummary::default() });
        Ok(Lsn(1_000))
    });
    commit.await.unwrap();
    engine.stop().await;
    cluster.add_node("server", App::new(), |_| {}).await;
    cluster
}

/// Sends `action` to the workflow, and returns the status at which it stops.
async fn continue_workflow(api: &Api, session: &str, id: &str, action: &str) -> Value {
    let path = format!("/v1/sessions/{session}/workflows/{id}");
    api.post(&format!("{path}/{action}"), Value::Null).await.expect_ok();
    api.get(&format!("{path}?wait_ms=50000")).await.expect_ok()["status"].take()
}

#[tokio::test(flavor = "multi_thread")]
async fn marked_workflow_pauses_once_when_it_is_next_due() {
    let imported = Cluster::start(1).await;
    restore_session(&imported.api(0), "target", read_export("import-marks")).await;
    for cluster in [start_upgraded_cluster("target", "import-marks").await, imported] {
        let api = cluster.api(0);
        assert_eq!(continue_workflow(&api, "target", "signalled", "signals/go").await, "paused");
        let deadline: Timestamp = "2100-01-01T00:01:00Z".parse().unwrap();
        cluster.clock.offset_ms.store(deadline.duration_since(Timestamp::now()).as_millis() as u64, Ordering::Relaxed);
        let sleeper = api.get("/v1/sessions/target/workflows/sleeping?wait_ms=50000").await.expect_ok();
        assert!(sleeper["error"].as_str().unwrap().contains("imported from an export"), "{sleeper}");
        assert_eq!(api.query_value("target", ITEMS_SQL).await, Value::Null);

        for id in ["held", "signalled", "sleeping"] {
            assert_eq!(continue_workflow(&api, "target", id, "resume").await, "completed", "{id}");
        }
        assert_eq!(api.query_value("target", ITEMS_SQL).await, "held,signalled,sleeping");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn marked_copy_of_a_callee_replies_only_after_a_resume() {
    let cluster = start_upgraded_cluster("copy", "copy-marks").await;
    let api = cluster.api(0);
    let message_count_sql = "SELECT last_sequence FROM _quirelog_workflow_state";
    assert_eq!(continue_workflow(&api, "copy", "waiting-callee", "cancel?force=true").await, "cancelled");
    assert_eq!(api.query_value("copy", message_count_sql).await, 0);
    assert_eq!(continue_workflow(&api, "copy", "returning-callee", "resume").await, "completed");
    assert_eq!(api.query_value("copy", message_count_sql).await, 1);
    assert_eq!(api.query_value("copy", ITEMS_SQL).await, "returning-callee");
}

#[tokio::test(flavor = "multi_thread")]
async fn session_whose_imported_message_awaits_its_target_is_held_after_the_upgrade() {
    let cluster = start_upgraded_cluster("sender", "imported-outbox").await;
    let api = cluster.api(0);
    wait_until(async || api.get_status("sender").await["is_held"] == true).await;
    let targets = api.get("/v1/sessions/sender/held_work").await.expect_ok()["targets"].take();
    assert_eq!(targets, json!([{"session": "absent", "state": "missing", "message_count": 1, "call_count": 0}]));

    cluster.create_ledger("absent", 0).await;
    release_session(&api, "sender").await;
    wait_until(async || api.get("/v1/sessions/absent/workflows/undelivered").await.json()["status"] == "completed")
        .await;
}

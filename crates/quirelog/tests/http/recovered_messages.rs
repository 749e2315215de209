//! After a forced recovery, each transfer is complete, absent, or listed by the settlement.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use object_store::ObjectStoreExt;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use quirelog::{App, Context};
use quirelog_backup::{
    Bucket, RestoreRecord, SettlementStage, SettlementStates, ShardArchive, fetch_status, write_settlements,
};
use quirelog_faults::{Switch, set_thread_switch};
use quirelog_format::{ClusterId, SessionId, ShardId};
use quirelog_pages::ImageVerifier;
use quirelog_state::MemoryStorage;
use quirelog_workflow::Settlement;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::backup_fixture::BackupCluster;
use crate::bucket::TestBucket;
use crate::harness::{HttpReply, wait_until};
use crate::restore::list_unconfirmed_targets;

const RELEASE_PATH: &str = "/v1/cluster/release_workflows";

async fn post_item(context: &Context, item: String) -> quirelog::Result<()> {
    context.transact("post", |db| Ok(db.execute("INSERT INTO items VALUES (?1)", [&item]).map(drop)?)).await
}

fn create_app() -> App {
    let credit = async |context: Context, id: String| post_item(&context, format!("credit {id}")).await;
    let transfer = async |context: Context, target: String| {
        let id = context.workflow_id().to_owned();
        post_item(&context, format!("debit {id}")).await?;
        context.send(&target, "credit", &id).await.map(drop)
    };
    // Each run sends the messages of its signal. An empty one makes it continue as new.
    let relay = async |context: Context, (): ()| {
        let messages = context.wait_for_signal::<Vec<(String, String, String)>>("messages").await?;
        for (kind, target, value) in &messages {
            match kind.as_str() {
                "start" => drop(context.send(target, "credit", value).await?),
                "call" => context.call::<()>(target, "credit", value).await?,
                "wait" => drop(context.wait_for_signal::<String>(value).await?),
                "post" => post_item(&context, value.clone()).await?,
                _ => context.send_signal(target, "relay", "note", value).await?,
            }
        }
        if messages.is_empty() { context.continue_as_new(&()).await } else { Ok(()) }
    };
    let delegate = async |context: Context, (sender, target): (String, String)| {
        context.call::<()>(&sender, "transfer", &target).await
    };
    App::new()
        .workflow("delegate", delegate)
        .workflow("credit", credit)
        .workflow("transfer", transfer)
        .workflow("relay", relay)
}

struct Fixture {
    backup: BackupCluster,
    /// Two of shard 0, and then two of shard 1.
    sessions: Vec<String>,
}

impl Fixture {
    async fn start() -> Self {
        let backup = BackupCluster::start_app(1, create_app, |_| {}).await;
        let shard_count = backup.cluster.store.get_settings().shard_count;
        let list_ids = |shard| {
            let ids = (0..).map(|index| format!("ledger-{index}"));
            ids.filter(move |id| SessionId::new(id).unwrap().slot().shard(shard_count) == ShardId(shard)).take(2)
        };
        let fixture = Self { backup, sessions: list_ids(0).chain(list_ids(1)).collect() };
        for session in &fixture.sessions {
            fixture.backup.api.transact(session, &["CREATE TABLE items(value)"]).await.expect_ok();
            fixture.start_workflow(session, "relay", "relay", Value::Null).await;
        }
        fixture.wait_until_idle().await;
        fixture.backup.wait_for_backup().await;
        fixture
    }

    /// A serving process answers 503 until it has noticed a forced recovery.
    async fn send_request(&self, method: &str, session: &str, path: &str, body: Value) -> HttpReply {
        let (path, mut reply) = (format!("/v1/sessions/{session}/{path}"), None);
        let send = async || self.backup.api.send_bound(session, method, &path, None, body.to_string()).await;
        wait_until(async || reply.insert(send().await).status != 503).await;
        reply.unwrap()
    }

    async fn query_value(&self, session: &str, sql: &str) -> Value {
        self.send_request("POST", session, "query", json!({"statements": [{"sql": sql}]})).await.get_first_value()
    }

    async fn start_workflow(&self, session: &str, id: &str, name: &str, input: Value) {
        let body = json!({"name": name, "input": input});
        self.send_request("PUT", session, &format!("workflows/{id}"), body).await.expect_ok();
    }

    /// Each message has its kind, the index of its target and its value.
    async fn send_relay_messages(&self, workflow_id: &str, messages: &[(&str, usize, &str)]) {
        let messages = messages.iter().map(|(kind, index, value)| json!([kind, self.sessions[*index], value]));
        let path = format!("workflows/{workflow_id}/signals/messages");
        self.send_request("POST", &self.sessions[2], &path, messages.collect()).await.expect_ok();
        self.wait_until_idle().await;
    }

    async fn get_sender_status(&self, workflow_id: &str) -> Value {
        let sql = format!("SELECT status FROM _quirelog_workflows WHERE id = '{workflow_id}'");
        self.query_value(&self.sessions[2], &sql).await
    }

    async fn run_transfer(&self, id: &str, sender_index: usize, target_index: usize) {
        self.start_workflow(&self.sessions[sender_index], id, "transfer", json!(self.sessions[target_index])).await;
        self.wait_until_idle().await;
    }

    /// Returns once two passes find the same states, without a running workflow or a message.
    async fn wait_until_idle(&self) {
        let sql = "SELECT (SELECT count(*) FROM _quirelog_workflows WHERE status = 'running') \
            + (SELECT count(*) FROM _quirelog_workflow_outbox)";
        let mut previous_replies = Vec::new();
        wait_until(async || {
            let mut replies = Vec::new();
            for session in &self.sessions {
                let reply = self.send_request("POST", session, "query", json!({"statements": [{"sql": sql}]})).await;
                if reply.get_first_value() != 0 {
                    return false;
                }
                replies.push(reply.json());
            }
            std::mem::replace(&mut previous_replies, replies.clone()) == replies
        })
        .await;
    }

    fn set_upload_delay(&self, delay: Duration) {
        self.backup.cluster.bulk.config_mut(|config| config.wait_put_per_call = delay);
    }

    fn copy_shard(&self, shard: u16) -> (ShardId, MemoryStorage) {
        (ShardId(shard), self.backup.cluster.store.copy_shard(ShardId(shard)))
    }

    async fn recover_shards(&mut self, survivors: impl IntoIterator<Item = (ShardId, MemoryStorage)>) {
        let link = Arc::downgrade(&self.backup.cluster.nodes[0].link);
        self.backup.cluster.crash_node(0);
        wait_until(async || link.strong_count() == 0).await;
        self.set_upload_delay(Duration::ZERO);
        let cluster = &mut self.backup.cluster;
        survivors.into_iter().for_each(|(shard, storage)| cluster.store.recover_and_pause_shard(shard, storage));
        cluster.add_node("server-0", create_app(), |config| config.backup_interval = Duration::from_millis(25)).await;
        self.backup.api = cluster.api(0);
    }

    /// Does what `backup compare-messages` does, and returns its report.
    async fn compare_messages(&self) -> Value {
        let (store, bulk) = (&*self.backup.cluster.store, self.backup.cluster.bulk.clone());
        let (settings, mut archives, mut records) = (store.get_settings(), Vec::new(), BTreeMap::new());
        for shard in (0..settings.shard_count).map(ShardId) {
            let status = fetch_status(store, shard).await.unwrap();
            archives.push(ShardArchive::new(Bucket::new(bulk.clone()), settings.cluster_id, shard));
            records.extend(
                status.restore_stage.get_recovery_cut_number().map(|number| (shard, (status.generation, number))),
            );
        }
        let states = SettlementStates::read(store, &archives, &[], None).await.unwrap();
        let (verifier, shards) = (ImageVerifier::new(bulk, settings.cluster_id), records.keys().copied().collect());
        let settlement = Settlement::plan(states, &[], verifier, shards, settings.shard_count).await.unwrap();
        for (shard, (generation, cut_number)) in records {
            let stage = SettlementStage::Planned(settlement.encode_repairs(shard, settings.shard_count));
            let record = RestoreRecord { cut_number, stage };
            archives[usize::from(shard.0)].write_restore_record(generation, &record).await.unwrap();
        }
        json!(settlement)
    }

    /// Releases the shards, and then the held sessions of `report`.
    async fn release_workflows(&self, report: &Value) {
        wait_until(async || self.backup.api.post(RELEASE_PATH, json!({})).await.status == 200).await;
        for session in report["held_sessions"].as_array().unwrap().iter().map(|id| id.as_str().unwrap()) {
            let choices = json!({"deliver_to": list_unconfirmed_targets(&self.backup.api, session).await});
            self.send_request("POST", session, "release_workflows", choices).await.expect_ok();
        }
        self.wait_until_idle().await;
    }

    async fn list_items(&self) -> Vec<String> {
        let mut items = Vec::new();
        for session in &self.sessions {
            let json = self.query_value(session, "SELECT json_group_array(value) FROM items").await;
            items.extend(serde_json::from_str::<Vec<String>>(json.as_str().unwrap()).unwrap());
        }
        items.sort();
        items
    }
}

/// The inputs of the workflows that the report's lost messages have started.
fn list_lost_inputs(report: &Value) -> BTreeSet<String> {
    let sends = report["lost_sends"].as_array().unwrap().iter();
    let workflows = sends.flat_map(|send| send["started_workflows"].as_array().unwrap());
    workflows.map(|workflow| serde_json::from_str(workflow["input"].as_str().unwrap()).unwrap()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn messages_that_only_the_queue_of_a_survivor_has_are_delivered_again_or_listed() {
    // A second recovery before the release may find that queue uploaded or not.
    for recovery_count in 1..=2 {
        let mut fixture = Fixture::start().await;
        fixture.set_upload_delay(Duration::from_secs(3_600));
        fixture.run_transfer("kept", 2, 0).await;
        let early_survivor = fixture.copy_shard(1);
        // Only an image describes this step.
        fixture.backup.api.run_maintenance(&fixture.sessions[0], "vacuum").await;
        fixture.run_transfer("incoming", 0, 2).await;
        fixture.run_transfer("outgoing", 3, 1).await;
        fixture.recover_shards([fixture.copy_shard(0), early_survivor]).await;
        for _ in 1..recovery_count {
            fixture.recover_shards([0, 1].map(|shard| fixture.copy_shard(shard))).await;
        }
        // The process uses the bucket only once the marker has the recovery.
        wait_until(async || fixture.backup.api.post(RELEASE_PATH, json!({})).await.status != 503).await;
        let refusal = fixture.backup.api.post(RELEASE_PATH, json!({})).await.json();
        assert!(refusal.to_string().contains("backup compare-messages"), "{refusal}");
        let report = fixture.compare_messages().await;
        assert_eq!((&report["redelivered_message_count"], &report["unchecked"]), (&json!(1), &json!([])), "{report}");
        assert_eq!(list_lost_inputs(&report), ["outgoing".to_owned()].into());
        assert_eq!(report["held_sessions"], json!([fixture.sessions[3]]));
        fixture.release_workflows(&report).await;
        let expected_items = ["credit incoming", "credit kept", "credit outgoing", "debit incoming", "debit kept"];
        assert_eq!(fixture.list_items().await, expected_items);
        fixture.backup.wait_for_backup().await;
        assert_eq!(fixture.backup.list_problems().await, [] as [String; 0]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn refused_release_delivers_no_message_whose_sender_a_second_recovery_has_lost() {
    let mut fixture = Fixture::start().await;
    fixture.recover_shards([fixture.copy_shard(0)]).await;
    let survivor = fixture.copy_shard(1);
    fixture.start_workflow(&fixture.sessions[2], "lost", "transfer", json!(fixture.sessions[0])).await;
    let outbox_sql = "SELECT count(*) FROM _quirelog_workflow_outbox";
    wait_until(async || fixture.query_value(&fixture.sessions[2], outbox_sql).await == 1).await;
    assert_eq!(fixture.compare_messages().await["redelivered_message_count"], 1);
    fixture.recover_shards([survivor]).await;
    wait_until(async || fixture.backup.api.post(RELEASE_PATH, json!({})).await.status == 400).await;
    let report = fixture.compare_messages().await;
    fixture.release_workflows(&report).await;
    assert_eq!(fixture.list_items().await, [] as [String; 0], "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn recovery_from_a_survivor_that_missed_a_release_settles_both_losses() {
    let mut fixture = Fixture::start().await;
    let first_survivor = fixture.copy_shard(1);
    fixture.run_transfer("first-incoming", 0, 2).await;
    fixture.run_transfer("first-outgoing", 2, 0).await;
    fixture.recover_shards([fixture.copy_shard(0), first_survivor]).await;
    fixture.start_workflow(&fixture.sessions[2], "paused", "transfer", json!(fixture.sessions[1])).await;
    let report = fixture.compare_messages().await;
    let survivor = fixture.copy_shard(1);
    fixture.release_workflows(&report).await;
    fixture.run_transfer("incoming", 0, 2).await;
    fixture.run_transfer("outgoing", 3, 0).await;
    fixture.recover_shards([survivor]).await;
    let report = fixture.compare_messages().await;
    assert_eq!(list_lost_inputs(&report), ["first-outgoing", "outgoing", "paused"].map(String::from).into());
    let sends = report["lost_sends"].as_array().unwrap();
    let restored_sends = sends.iter().filter(|send| send["started_workflows"][0]["is_parent_restored"] == true);
    assert_eq!(Vec::from_iter(restored_sends.map(|send| &send["started_workflows"][0]["parent"]["id"])), ["paused"]);
    fixture.release_workflows(&report).await;
    let credits =
        ["first-incoming", "first-outgoing", "incoming", "outgoing", "paused"].map(|id| format!("credit {id}"));
    let debits = ["first-incoming", "incoming", "paused"].map(|id| format!("debit {id}"));
    assert_eq!(fixture.list_items().await, [&credits[..], &debits[..]].concat(), "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn message_that_an_interrupted_release_has_delivered_is_listed_after_the_loss_of_its_sender() {
    let mut fixture = Fixture::start().await;
    fixture.recover_shards([fixture.copy_shard(0)]).await;
    let survivor = fixture.copy_shard(1);
    fixture.start_workflow(&fixture.sessions[2], "lost", "transfer", json!(fixture.sessions[0])).await;
    let outbox_sql = "SELECT count(*) FROM _quirelog_workflow_outbox";
    wait_until(async || fixture.query_value(&fixture.sessions[2], outbox_sql).await == 1).await;
    fixture.compare_messages().await;
    let credit_sql = "SELECT count(*) FROM _quirelog_workflows WHERE name = 'credit'";
    assert_eq!(fixture.query_value(&fixture.sessions[0], credit_sql).await, 0);
    // The release stops at the write of its record.
    fixture.set_upload_delay(Duration::from_secs(3_600));
    tokio::select! {
        () = wait_until(async || fixture.backup.api.post(RELEASE_PATH, json!({})).await.status == 200) => unreachable!(),
        () = wait_until(async || fixture.query_value(&fixture.sessions[0], credit_sql).await == 1) => {}
    }
    fixture.recover_shards([survivor]).await;
    let report = fixture.compare_messages().await;
    assert_eq!(list_lost_inputs(&report), ["lost".to_owned()].into(), "{report}");
    assert_eq!(report["held_sessions"], json!([fixture.sessions[2]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn recovered_shard_without_a_backup_runs_no_workflow_until_its_release() {
    let mut fixture = Fixture::start().await;
    fixture
        .backup
        .api
        .send("PUT", "/v1/cluster/backup", None, json!({"retention_ms": 0}).to_string())
        .await
        .expect_ok();
    fixture.recover_shards([fixture.copy_shard(1)]).await;
    fixture.start_workflow(&fixture.sessions[2], "held", "transfer", json!(fixture.sessions[0])).await;
    fixture.start_workflow(&fixture.sessions[0], "intact", "transfer", json!(fixture.sessions[1])).await;
    wait_until(async || fixture.list_items().await.contains(&"credit intact".to_owned())).await;
    assert_eq!(fixture.list_items().await, ["credit intact", "debit intact"]);
    fixture.release_workflows(&json!({"held_sessions": []})).await;
    assert_eq!(fixture.list_items().await, ["credit held", "credit intact", "debit held", "debit intact"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn pending_purge_erases_the_queue_of_a_survivor() {
    let mut fixture = Fixture::start().await;
    fixture.set_upload_delay(Duration::from_secs(3_600));
    let (api, path) = (&fixture.backup.api, format!("/v1/sessions/{}", fixture.sessions[0]));
    api.transact(&fixture.sessions[0], &["INSERT INTO items VALUES ('purged-value')"]).await.expect_ok();
    api.transact(&fixture.sessions[1], &["INSERT INTO items VALUES ('kept-value')"]).await.expect_ok();
    api.send("DELETE", &path, None, "").await.expect_ok();
    api.send("POST", &format!("{path}/purge"), None, "").await.expect_ok();
    fixture.recover_shards([fixture.copy_shard(0)]).await;
    let store = &*fixture.backup.cluster.store;
    wait_until(async || fetch_status(store, ShardId(0)).await.unwrap().purges.is_empty()).await;
    fixture.backup.wait_for_backup().await;
    let mut contents = String::new();
    for path in fixture.backup.list_all_paths().await.iter().filter(|path| path.as_ref().contains("/segments/")) {
        contents +=
            &String::from_utf8_lossy(&fixture.backup.cluster.bulk.get(path).await.unwrap().bytes().await.unwrap());
    }
    assert!(contents.contains("kept-value") && !contents.contains("purged-value"));
}

/// Each list of messages is that of one run.
#[tokio::test(flavor = "multi_thread")]
async fn recovered_sender_pauses_unless_it_repeats_its_listed_messages() {
    let (start, signal) = (|target, value| ("start", target, value), |target, value| ("signal", target, value));
    for (lost_runs, reruns, expected_status) in [
        (vec![vec![start(3, "a"), start(0, "b")]], vec![vec![start(3, "a"), start(0, "b")]], "completed"),
        (vec![vec![start(3, "a"), start(0, "b")]], vec![vec![start(1, "b")]], "paused"),
        (vec![vec![signal(0, "a")]], vec![vec![signal(0, "a")]], "completed"),
        (vec![vec![signal(0, "a")]], vec![vec![signal(0, "b")]], "paused"),
        (vec![vec![], vec![start(0, "a")]], vec![vec![], vec![start(0, "a")]], "completed"),
        (vec![vec![], vec![start(0, "a")]], vec![vec![], vec![start(0, "b")]], "paused"),
    ] {
        let mut fixture = Fixture::start().await;
        let run_relay = async |fixture: &Fixture, runs: &[Vec<(&str, usize, &str)>]| {
            for run in runs {
                let messages = run.iter().map(|(kind, index, value)| json!([kind, fixture.sessions[*index], value]));
                let path = "workflows/relay/signals/messages";
                fixture.send_request("POST", &fixture.sessions[2], path, messages.collect()).await.expect_ok();
                fixture.wait_until_idle().await;
            }
        };
        let survivor = fixture.copy_shard(1);
        run_relay(&fixture, &lost_runs).await;
        fixture.recover_shards([survivor]).await;
        let report = fixture.compare_messages().await;
        fixture.release_workflows(&report).await;
        run_relay(&fixture, &reruns).await;
        let (sender, target) = (&fixture.sessions[2], &fixture.sessions[0]);
        let status_sql = "SELECT status FROM _quirelog_workflows WHERE id = 'relay'";
        assert_eq!(fixture.query_value(sender, status_sql).await, expected_status, "{lost_runs:?}, {reruns:?}");
        let count_sql = "SELECT (SELECT count(*) FROM items) \
            + (SELECT count(*) FROM _quirelog_workflow_inbox WHERE name = 'signal:note')";
        assert_eq!(fixture.query_value(target, count_sql).await, 1, "{lost_runs:?}, {reruns:?}");
        if expected_status == "paused" {
            fixture.send_request("POST", sender, "workflows/relay/resume", json!({})).await.expect_ok();
            fixture.wait_until_idle().await;
            assert_eq!(fixture.query_value(sender, status_sql).await, "completed");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn repeated_start_of_a_lost_sender_pauses_before_its_message() {
    for (kind, precedes_release) in [("start", false), ("start", true), ("signal", false)] {
        let mut fixture = Fixture::start().await;
        let (sender, target, survivor) =
            (fixture.sessions[2].clone(), fixture.sessions[0].clone(), fixture.copy_shard(1));
        fixture.start_workflow(&sender, "lost", "relay", Value::Null).await;
        fixture.send_relay_messages("lost", &[(kind, 0, "a")]).await;
        fixture.recover_shards([survivor]).await;
        let report = fixture.compare_messages().await;
        // The repeated start gets another key, so its messages have other ids even in the same millisecond.
        fixture.start_workflow(&sender, "other", "relay", Value::Null).await;
        if precedes_release {
            fixture.start_workflow(&sender, "lost", "relay", Value::Null).await;
        }
        fixture.release_workflows(&report).await;
        fixture.start_workflow(&sender, "lost", "relay", Value::Null).await;
        for id in ["lost", "other"] {
            fixture.send_relay_messages(id, &[(kind, 0, "a")]).await;
        }
        let statuses = [fixture.get_sender_status("lost").await, fixture.get_sender_status("other").await];
        assert_eq!(statuses, ["paused", "completed"], "{kind}: {report}");
        let count_sql = "SELECT (SELECT count(*) FROM items) \
            + (SELECT count(*) FROM _quirelog_workflow_inbox WHERE name = 'signal:note')";
        assert_eq!(fixture.query_value(&target, count_sql).await, 2, "{kind}");
    }
}

/// See `journal/bug-restored-shard-repeats-changed-message.md`.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the repeat has credited twice")]
async fn known_issue_lost_sender_whose_session_is_created_after_the_release_pauses() {
    let mut fixture = Fixture::start().await;
    let (survivor, shard_count) = (fixture.copy_shard(1), fixture.backup.cluster.store.get_settings().shard_count);
    let is_in_shard = |id: &String| SessionId::new(id).unwrap().slot().shard(shard_count) == ShardId(1);
    let sender = (0..).map(|index| format!("newcomer-{index}")).find(is_in_shard).unwrap();
    let run_transfer = async |fixture: &mut Fixture| {
        let body = json!({"statements": [{"sql": "CREATE TABLE items(value)"}]});
        fixture.send_request("POST", &sender, "transactions", body).await.expect_ok();
        fixture.sessions.push(sender.clone());
        fixture.run_transfer("lost", 4, 0).await;
        fixture.sessions.pop();
    };
    run_transfer(&mut fixture).await;
    fixture.recover_shards([survivor]).await;
    assert_eq!(list_lost_inputs(&fixture.compare_messages().await), ["lost".to_owned()].into());
    fixture.release_workflows(&json!({"held_sessions": []})).await;
    run_transfer(&mut fixture).await;
    let items = fixture.list_items().await;
    assert!(items != ["credit lost"; 2], "the repeat has credited twice");
    assert_eq!(items, ["credit lost"]);
}

/// See `journal/bug-lost-parent-repeats-message-of-child.md`.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the repeat has credited twice")]
async fn known_issue_repeated_start_pauses_before_the_message_of_its_child() {
    let mut fixture = Fixture::start().await;
    let (survivor, input) = (fixture.copy_shard(1), json!([fixture.sessions[2], fixture.sessions[0]]));
    fixture.start_workflow(&fixture.sessions[2], "lost", "delegate", input.clone()).await;
    fixture.wait_until_idle().await;
    fixture.recover_shards([survivor]).await;
    let report = fixture.compare_messages().await;
    // The repeated start gets another key, so its child has another id even in the same millisecond.
    fixture.start_workflow(&fixture.sessions[2], "other", "relay", Value::Null).await;
    fixture.release_workflows(&report).await;
    fixture.start_workflow(&fixture.sessions[2], "lost", "delegate", input).await;
    fixture.wait_until_idle().await;
    let credit_count = fixture.query_value(&fixture.sessions[0], "SELECT count(*) FROM items").await;
    assert!(credit_count != 2, "the repeat has credited twice");
    assert_eq!(credit_count, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn release_delivers_signals_again_above_the_limit_of_unconsumed_signals() {
    let mut fixture = Fixture::start().await;
    let target = fixture.sessions[0].clone();
    let messages = json!([["wait", "", "first"], ["wait", "", "note"], ["wait", "", "end"]]);
    fixture.send_request("POST", &target, "workflows/relay/signals/messages", messages).await.expect_ok();
    fixture.wait_until_idle().await;
    for count in [100; 99].into_iter().chain([99]) {
        let signals = vec![json!({"id": "relay", "name": "note", "payload": "old"}); count];
        let body = json!({"statements": [], "workflows": {"signal": signals}});
        fixture.send_request("POST", &target, "transactions", body).await.expect_ok();
    }
    let survivor = fixture.copy_shard(0);
    // The lost steps consume one of the 9,999 signals, so the limit allows two more.
    fixture.send_request("POST", &target, "workflows/relay/signals/first", json!("")).await.expect_ok();
    fixture.wait_until_idle().await;
    fixture.send_relay_messages("relay", &[("signal", 0, "a"), ("signal", 0, "b")]).await;
    assert_eq!(fixture.get_sender_status("relay").await, "completed");
    fixture.recover_shards([survivor]).await;
    let report = fixture.compare_messages().await;
    fixture.release_workflows(&report).await;
    let count_sql = "SELECT count(*) FROM _quirelog_workflow_inbox WHERE name = 'signal:note'";
    assert_eq!(fixture.query_value(&target, count_sql).await, 10_001, "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn redelivered_signal_is_listed_after_the_loss_of_its_sender() {
    let mut fixture = Fixture::start().await;
    let (sender, target) = (fixture.sessions[2].clone(), fixture.sessions[0].clone());
    fixture.start_workflow(&target, "other", "relay", Value::Null).await;
    fixture.wait_until_idle().await;
    let [target_survivor, sender_survivor] = [0, 1].map(|shard| fixture.copy_shard(shard));
    fixture.start_workflow(&sender, "lost", "relay", Value::Null).await;
    fixture.send_relay_messages("lost", &[("signal", 0, "a")]).await;
    fixture.recover_shards([target_survivor]).await;
    let report = fixture.compare_messages().await;
    // This row of the inbox has a higher sequence number than the redelivered signal.
    fixture.backup.cluster.clock.offset_ms.fetch_add(10, Ordering::Relaxed);
    fixture.send_request("POST", &target, "workflows/other/signals/unrelated", Value::Null).await.expect_ok();
    fixture.release_workflows(&report).await;

    fixture.recover_shards([sender_survivor]).await;
    let report = fixture.compare_messages().await;
    assert_eq!(report["lost_sends"][0]["inbox_messages"][0]["value"], "\"a\"", "{report}");
    fixture.release_workflows(&report).await;
    fixture.start_workflow(&sender, "lost", "relay", Value::Null).await;
    fixture.send_relay_messages("lost", &[("signal", 0, "a")]).await;
    assert_eq!(fixture.get_sender_status("lost").await, "paused");
}

// The switch applies to one thread, so the runtime must have no other.
#[tokio::test]
async fn report_calls_no_restored_sender_lost_if_its_messages_do_not_name_it() {
    let mut fixture = Fixture::start().await;
    let survivor = fixture.copy_shard(1);
    set_thread_switch(Switch::NoMessageParents, true);
    let messages = [("call", 0, "a"), ("start", 0, "b")];
    fixture.send_relay_messages("relay", &messages).await;
    wait_until(async || fixture.list_items().await.len() == 2).await;
    set_thread_switch(Switch::NoMessageParents, false);
    fixture.recover_shards([survivor]).await;
    let report = fixture.compare_messages().await;
    let sends = report["lost_sends"].as_array().unwrap().iter();
    let workflows = sends.flat_map(|send| send["started_workflows"].as_array().unwrap());
    let parents = Value::from_iter(workflows.map(|start| json!([start["parent"]["id"], start["is_parent_restored"]])));
    assert_eq!(parents, json!([["relay", true], [null, null]]), "{report}");
}

/// The lost steps have sent `a` within the shard and `b` to another one. Returns the items at the pause of the rerun.
async fn rerun_shifted_message(rerun: &[(&str, usize, &str)]) -> (Fixture, Vec<String>) {
    let mut fixture = Fixture::start().await;
    let survivor = fixture.copy_shard(1);
    fixture.send_relay_messages("relay", &[("start", 3, "a"), ("start", 0, "b")]).await;
    fixture.recover_shards([survivor]).await;
    let report = fixture.compare_messages().await;
    fixture.release_workflows(&report).await;
    fixture.send_relay_messages("relay", rerun).await;
    assert_eq!(fixture.get_sender_status("relay").await, "paused");
    let items = fixture.list_items().await;
    (fixture, items)
}

#[tokio::test(flavor = "multi_thread")]
async fn last_message_of_a_rerun_that_omits_a_listed_one_waits_for_the_resume() {
    let (fixture, items) = rerun_shifted_message(&[("start", 1, "b")]).await;
    assert_eq!(items, ["credit b"]);
    fixture.send_request("POST", &fixture.sessions[2], "workflows/relay/resume", json!({})).await.expect_ok();
    fixture.wait_until_idle().await;
    assert_eq!(fixture.list_items().await, ["credit b"; 2]);
}

/// See `journal/bug-restored-sender-shifts-its-message.md`.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the second credit preceded the pause")]
async fn known_issue_shifted_message_before_a_transaction_waits_for_the_resume() {
    let (_, items) = rerun_shifted_message(&[("start", 1, "b"), ("post", 2, "done")]).await;
    assert!(items != ["credit b", "credit b", "done"], "the second credit preceded the pause");
    assert_eq!(items.iter().filter(|item| *item == "credit b").count(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn shard_without_a_settlement_gets_none_while_another_has_an_outdated_one() {
    let buckets = [(); 2].map(|()| Arc::new(ThrottledStore::new(TestBucket::create(), ThrottleConfig::default())));
    let record = RestoreRecord { cut_number: 1, stage: SettlementStage::Planned(b"{}".to_vec()) };
    let [new, outdated] = [0, 1].map(|shard| {
        let archive = ShardArchive::new(Bucket::new(buckets[usize::from(shard)].clone()), ClusterId(1), ShardId(shard));
        (archive, 1, record.clone())
    });
    write_settlements(std::slice::from_ref(&outdated)).await.unwrap();
    buckets[1].config_mut(|config| config.wait_put_per_call = Duration::from_secs(3_600));
    let records = [new, outdated];
    assert!(!matches!(tokio::time::timeout(Duration::from_secs(1), write_settlements(&records)).await, Ok(Ok(()))));
    assert_eq!(records[0].0.read_restore_record(1).await.unwrap(), None);
}

#[tokio::test(flavor = "multi_thread")]
async fn survivor_that_missed_the_release_of_its_restored_cluster_is_compared() {
    let Fixture { backup, sessions } = Fixture::start().await;
    let backup = backup.restore_app_into_new_cluster(u64::MAX, create_app()).await;
    let mut fixture = Fixture { backup, sessions };
    fixture.backup.set_retention(86_400_000).await;
    fixture.backup.wait_for_backup().await;
    let survivor = fixture.copy_shard(1);
    fixture.release_workflows(&json!({"held_sessions": []})).await;
    fixture.run_transfer("incoming", 0, 2).await;
    fixture.recover_shards([survivor]).await;
    let report = fixture.compare_messages().await;
    fixture.release_workflows(&report).await;
    assert_eq!(fixture.list_items().await, ["credit incoming", "debit incoming"], "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn random_recoveries_leave_each_transfer_complete_or_absent_or_listed() {
    const TRANSFER_COUNT: usize = 12;
    let (mut redelivered_count, mut listed_count) = (0, 0);
    for seed in 0..8 {
        let (mut random, mut fixture) = (StdRng::seed_from_u64(seed), Fixture::start().await);
        let shards = *[&[0][..], &[1], &[0, 1], &[0, 1]].choose(&mut random).unwrap();
        let copy_indexes = Vec::from_iter(shards.iter().map(|shard| (*shard, random.random_range(0..TRANSFER_COUNT))));
        let (outage_index, mut survivors) = (random.random_range(0..2 * TRANSFER_COUNT), Vec::new());
        for index in 0..TRANSFER_COUNT {
            if index == outage_index {
                fixture.set_upload_delay(Duration::from_secs(3_600));
            }
            let [sender, target] = [(); 2].map(|()| fixture.sessions.choose(&mut random).unwrap());
            fixture.start_workflow(sender, &format!("t{index}"), "transfer", json!(target)).await;
            if random.random_bool(0.5) {
                fixture.wait_until_idle().await;
            }
            let due_shards = copy_indexes.iter().filter(|(_, copy_index)| *copy_index == index);
            survivors.extend(due_shards.map(|(shard, _)| fixture.copy_shard(*shard)));
        }
        fixture.wait_until_idle().await;
        fixture.recover_shards(survivors).await;
        let report = fixture.compare_messages().await;
        assert_eq!((&report["unchecked"], &report["lost_targets"]), (&json!([]), &json!([])), "seed {seed}");
        fixture.release_workflows(&report).await;

        let (items, listed_ids) = (fixture.list_items().await, list_lost_inputs(&report));
        for id in (0..TRANSFER_COUNT).map(|index| format!("t{index}")) {
            let counts =
                ["debit", "credit"].map(|kind| items.iter().filter(|item| **item == format!("{kind} {id}")).count());
            let allowed_counts = if listed_ids.contains(&id) { [[0, 1], [1, 1]] } else { [[0, 0], [1, 1]] };
            assert!(allowed_counts.contains(&counts), "seed {seed}: {id} has {counts:?}, with {report}");
        }
        redelivered_count += report["redelivered_message_count"].as_u64().unwrap();
        listed_count += listed_ids.len();
    }
    assert!(redelivered_count > 0 && listed_count > 0);
}

/// A survivor is from before the comparison, from before the release, or from after it.
#[tokio::test(flavor = "multi_thread")]
async fn random_series_of_recoveries_leaves_each_transfer_complete_or_absent_or_listed() {
    for seed in 0..3 {
        let (mut random, mut fixture) = (StdRng::seed_from_u64(seed), Fixture::start().await);
        let (mut ids, mut listed_ids) = (Vec::new(), BTreeSet::new());
        let mut copies = [0, 1].map(|shard| vec![fixture.copy_shard(shard)]);
        let mut start_transfers = async |fixture: &Fixture, random: &mut StdRng| {
            for _ in 0..3 {
                let [sender, target] = [(); 2].map(|()| fixture.sessions.choose(random).unwrap());
                ids.push(format!("t{}", ids.len()));
                fixture.start_workflow(sender, ids.last().unwrap(), "transfer", json!(target)).await;
            }
        };
        for _ in 0..3 {
            start_transfers(&fixture, &mut random).await;
            fixture.wait_until_idle().await;
            let shards = *[&[0][..], &[1], &[0, 1]].choose(&mut random).unwrap();
            let mut take_survivor = |shard: &u16| {
                let copies = std::mem::take(&mut copies[usize::from(*shard)]);
                copies.choose(&mut random).unwrap().clone()
            };
            fixture.recover_shards(Vec::from_iter(shards.iter().map(&mut take_survivor))).await;
            let mut copy_shards = |fixture: &Fixture| {
                shards.iter().for_each(|shard| copies[usize::from(*shard)].push(fixture.copy_shard(*shard)));
            };
            copy_shards(&fixture);
            start_transfers(&fixture, &mut random).await;
            let report = fixture.compare_messages().await;
            fixture.backup.wait_for_backup().await;
            copy_shards(&fixture);
            assert_eq!((&report["unchecked"], &report["lost_targets"]), (&json!([]), &json!([])), "seed {seed}");
            listed_ids.extend(list_lost_inputs(&report));
            fixture.release_workflows(&report).await;
            copy_shards(&fixture);
        }
        let items = fixture.list_items().await;
        for id in ids {
            let counts =
                ["debit", "credit"].map(|kind| items.iter().filter(|item| **item == format!("{kind} {id}")).count());
            let is_allowed = matches!(counts, [0, 0] | [1, 1]) || (counts == [0, 1] && listed_ids.contains(&id));
            assert!(is_allowed, "seed {seed}: {id} has {counts:?}, and the reports have {listed_ids:?}");
        }
    }
}

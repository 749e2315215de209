//! After any kind of restore, a workflow pays nothing twice and refunds nothing that was paid, or it pauses first.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use object_store::ObjectStoreExt;
use parking_lot::Mutex;
use quirelog::workflow::{join_all, race};
use quirelog::{App, Context};
use quirelog_faults::{Switch, set_thread_switch};
use quirelog_format::ShardId;
use quirelog_state::MemoryStorage;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::backup_fixture::{BackupCluster, DAY_MS};
use crate::harness::{HttpReply, wait_until};
use crate::restore::{KEEP, export_session, import_session, list_unconfirmed_targets};

const HOUR: Duration = Duration::from_secs(3_600);
const SESSIONS: [&str; 2] = ["a", "b"];
const PAYEES: [&str; 2] = ["x", "y"];
const KINDS: [RestoreKind; 4] =
    [RestoreKind::Session, RestoreKind::Cluster, RestoreKind::Recovery, RestoreKind::Import];

#[derive(Clone, Copy, Debug, PartialEq)]
enum RestoreKind {
    /// Of both sessions, one after the other.
    Session,
    Cluster,
    /// A forced recovery of every shard.
    Recovery,
    Import,
}

enum Checkpoint {
    Lsns([u64; 2]),
    Time(u64),
    Shards(Vec<MemoryStorage>),
    Files([Bytes; 2]),
}

/// The purpose and the idempotency key of each request that the bank has had, in any history.
type Bank = Arc<Mutex<BTreeSet<(String, String)>>>;

async fn pay(context: &Context, bank: &Bank, purpose: &str) -> quirelog::Result<()> {
    let record_request = async |attempt: quirelog::workflow::Attempt| {
        bank.lock().insert((purpose.into(), attempt.idempotency_key().into()));
        Ok(())
    };
    context.run("pay", record_request).await
}

async fn post_item(context: &Context, item: &str) -> quirelog::Result<()> {
    context.transact("post", |db| Ok(db.execute("INSERT INTO items VALUES (?1)", [item]).map(drop)?)).await
}

/// Pays each payee at its signal, itself or through a message to `b`. With `shares_branch`, the payments count as one branch, as
/// all do in Python and TypeScript.
async fn pay_each(
    context: &Context,
    bank: &Bank,
    label: &str,
    shares_branch: bool,
    sends: bool,
) -> quirelog::Result<()> {
    let pay_after_signal = async |payee| {
        context.wait_for_signal::<()>(payee).await?;
        let purpose = format!("{label} {payee}");
        if sends { context.send("b", "pay", &purpose).await.map(drop) } else { pay(context, bank, &purpose).await }
    };
    let mut payments = PAYEES.map(|payee| pay_after_signal(payee).boxed());
    for payment in payments.iter_mut().filter(|_| shares_branch) {
        race(payment, context.now()).await;
    }
    join_all(payments).await.into_iter().collect()
}

fn create_app(bank: &Bank) -> App {
    macro_rules! with_bank {
        (|$context:ident, $bank:ident, $input:tt: $type:ty| $body:expr) => {{
            let bank = bank.clone();
            move |$context: Context, $input: $type| {
                let $bank = bank.clone();
                async move { $body }
            }
        }};
    }
    let transfer = async |context: Context, (): ()| {
        let (id, deadline) = (context.workflow_id(), context.now().await + 2 * HOUR);
        context.wait_for_signal::<()>("x").await?;
        match context.call_with_deadline::<()>("b", "pay_later", &id, deadline).await {
            Err(error) if error.is_not_run() => post_item(&context, &format!("refund {id}")).await,
            Err(error) if error.is_outcome_unknown() => Ok(()),
            result => result,
        }
    };
    let pay_later = with_bank!(|context, bank, purpose: String| {
        context.sleep("payment_run", HOUR).await?;
        pay(&context, &bank, &purpose).await
    });
    let fan_out = with_bank!(|context, bank, (shares_branch, sends): (bool, bool)| {
        pay_each(&context, &bank, context.workflow_id(), shares_branch, sends).await
    });
    let pay_daily = with_bank!(|context, bank, day: u32| {
        context.sleep("day", 24 * HOUR).await?;
        pay_each(&context, &bank, &format!("day {day}"), true, false).await?;
        context.continue_as_new::<()>(&(day + 1)).await
    });
    let poll_and_pay = with_bank!(|context, bank, (): ()| {
        while context.try_take_signal::<()>("approval").await?.is_none() {
            context.sleep("poll", HOUR).await?;
        }
        pay_each(&context, &bank, context.workflow_id(), true, false).await
    });
    let send_each = async |context: Context, (): ()| {
        for (target, purpose) in context.wait_for_signal::<Vec<(String, String)>>("messages").await? {
            context.send(&target, "pay", &purpose).await?;
        }
        Ok(())
    };
    App::new()
        .workflow("send_each", send_each)
        .workflow("poll_and_pay", poll_and_pay)
        .workflow("transfer", transfer)
        .workflow("pay", with_bank!(|context, bank, purpose: String| pay(&context, &bank, &purpose).await))
        .workflow("pay_later", pay_later)
        .workflow("fan_out", fan_out)
        .workflow("pay_daily", pay_daily)
}

struct Fixture {
    backup: BackupCluster,
    bank: Bank,
    /// What the release of a restored session does with its signals.
    signal_action: &'static str,
}

impl Fixture {
    async fn start() -> Self {
        let bank = Bank::default();
        let backup = BackupCluster::start_app(1, || create_app(&bank), |_| {}).await;
        for session in SESSIONS {
            backup.api.transact(session, &["CREATE TABLE items(value)"]).await.expect_ok();
        }
        Self { backup, bank, signal_action: "discard" }
    }

    /// A serving process answers 503 until it has noticed a forced recovery.
    async fn send_request(&self, method: &str, path: &str, key: Option<&str>, body: Value) -> HttpReply {
        let (session, mut reply) = (path.split('/').nth(3).unwrap(), None);
        let send = async || self.backup.api.send_bound(session, method, path, key, body.to_string()).await;
        wait_until(async || !matches!(reply.insert(send().await).status, 503)).await;
        reply.unwrap()
    }

    async fn query_value(&self, session: &str, sql: &str) -> Value {
        let (path, body) = (format!("/v1/sessions/{session}/query"), json!({"statements": [{"sql": sql}]}));
        self.send_request("POST", &path, None, body).await.get_first_value()
    }

    /// Returns once no workflow is running or due, and no message is on its way.
    async fn wait_until_idle(&self) {
        let now_ms = self.backup.take_time_ms().await;
        let sql = format!(
            "SELECT (SELECT count(*) FROM _quirelog_workflows WHERE status = 'running' OR status = 'waiting' AND wake_at_ms <= {now_ms}) \
            + (SELECT count(*) FROM _quirelog_workflow_outbox)"
        );
        let has_tables_sql = "SELECT count(*) FROM sqlite_schema WHERE name = '_quirelog_workflows'";
        wait_until(async || {
            for session in ["a", "b", "a"] {
                if self.query_value(session, has_tables_sql).await != 0 && self.query_value(session, &sql).await != 0 {
                    return false;
                }
            }
            true
        })
        .await;
    }

    async fn start_workflow(&self, id: &str, name: &str, input: Value) {
        let (path, body) = (format!("/v1/sessions/a/workflows/{id}"), json!({"name": name, "input": input}));
        self.send_request("PUT", &path, None, body).await.expect_ok();
        self.wait_until_idle().await;
    }

    /// Sends `a` a batch as another serving process does.
    async fn deliver_batch(&self, messages: Value, lost_starts: Value) {
        let batch = json!({"origin": "intact", "messages": messages, "lost_starts": lost_starts});
        self.send_request("POST", "/v1/sessions/a/workflow-messages", None, batch).await.expect_ok();
    }

    async fn get_workflow(&self, id: &str) -> Value {
        self.backup.api.get(&format!("/v1/sessions/a/workflows/{id}")).await.expect_ok()
    }

    async fn send_signal(&self, id: &str, name: &str) {
        let path = format!("/v1/sessions/a/workflows/{id}/signals/{name}");
        let reply = self.send_request("POST", &path, None, Value::Null).await;
        assert!(reply.status == 200 || reply.json()["code"] == "workflow_ended", "{}", reply.json());
        self.wait_until_idle().await;
    }

    fn advance_clock(&self, duration: Duration) {
        self.backup.cluster.clock.offset_ms.fetch_add(duration.as_millis() as u64, Ordering::Relaxed);
    }

    async fn wait_for(&self, duration: Duration) {
        self.advance_clock(duration);
        self.wait_until_idle().await;
    }

    fn list_shards(&self) -> impl Iterator<Item = ShardId> {
        (0..self.backup.cluster.store.get_settings().shard_count).map(ShardId)
    }

    async fn create_checkpoint(&self, kind: RestoreKind) -> Checkpoint {
        let (backup, api) = (&self.backup, &self.backup.api);
        backup.wait_for_backup().await;
        match kind {
            RestoreKind::Session => {
                let get_lsn = async |session| api.get_status(session).await["lsn"].as_u64().unwrap();
                Checkpoint::Lsns([get_lsn("a").await, get_lsn("b").await])
            }
            RestoreKind::Cluster => {
                let time_ms = backup.take_time_ms().await;
                backup.wait_for_backup().await;
                Checkpoint::Time(time_ms)
            }
            RestoreKind::Recovery => {
                Checkpoint::Shards(self.list_shards().map(|shard| backup.cluster.store.copy_shard(shard)).collect())
            }
            RestoreKind::Import => Checkpoint::Files([export_session(api, "a").await, export_session(api, "b").await]),
        }
    }

    /// `outage` passes before the workflows run again.
    async fn restore(mut self, checkpoint: Checkpoint, outage: Duration) -> Self {
        self.backup.wait_for_backup().await;
        match checkpoint {
            Checkpoint::Lsns(lsns) => {
                for (session, lsn) in SESSIONS.into_iter().zip(lsns) {
                    let (path, key) = (
                        format!("/v1/sessions/{session}/restore"),
                        format!("restore-{}", self.backup.take_time_ms().await),
                    );
                    self.send_request("POST", &path, Some(&key), json!({"lsn": lsn, "accept_unlisted": true}))
                        .await
                        .expect_ok();
                }
                self.release_sessions(outage).await;
            }
            Checkpoint::Time(time_ms) => {
                self.backup = self.backup.restore_app_into_new_cluster(time_ms, create_app(&self.bank)).await;
                self.advance_clock(outage);
                self.backup.set_retention(8 * DAY_MS).await;
                self.backup.api.post("/v1/cluster/release_workflows", json!({})).await.expect_ok();
            }
            Checkpoint::Shards(storages) => self.recover_shards(storages, outage).await,
            Checkpoint::Files(files) => {
                for session in SESSIONS {
                    self.backup.api.send("DELETE", &format!("/v1/sessions/{session}"), None, "").await.expect_ok();
                }
                for (session, file) in SESSIONS.into_iter().zip(files) {
                    import_session(&self.backup.api, session, KEEP, file).await.expect_ok();
                }
                self.release_sessions(outage).await;
            }
        }
        self.wait_until_idle().await;
        self
    }

    async fn recover_shards(&mut self, storages: Vec<MemoryStorage>, outage: Duration) {
        self.backup.cluster.crash_node(0);
        self.advance_clock(outage);
        for (shard, storage) in self.list_shards().zip(storages) {
            self.backup.cluster.store.recover_shard(shard, storage);
        }
        let (cluster, app) = (&mut self.backup.cluster, create_app(&self.bank));
        cluster.add_node("server-0", app, |config| config.backup_interval = Duration::from_millis(25)).await;
        self.backup.api = cluster.api(0);
    }

    async fn release_sessions(&self, outage: Duration) {
        self.advance_clock(outage);
        for session in SESSIONS {
            let targets = list_unconfirmed_targets(&self.backup.api, session).await;
            let choices =
                json!({"rewound": "rerun", "received": "rerun", "signals": self.signal_action, "deliver_to": targets});
            self.backup.api.post(&format!("/v1/sessions/{session}/release_workflows"), choices).await.expect_ok();
        }
    }

    /// Checks that purposes and keys correspond one to one, and that no refunded transfer was paid. Returns the paid purposes.
    async fn check_payments(&self, description: &str) -> Vec<String> {
        let requests = self.bank.lock().clone();
        let keys_by_purpose = BTreeMap::from_iter(requests.iter().cloned());
        assert_eq!(keys_by_purpose.len(), requests.len(), "{description}: a payment has two keys: {requests:?}");
        let key_count = BTreeSet::from_iter(keys_by_purpose.values()).len();
        assert_eq!(key_count, requests.len(), "{description}: two payments have one key: {requests:?}");
        for purpose in keys_by_purpose.keys() {
            let sql = format!("SELECT count(*) FROM items WHERE value = 'refund {purpose}'");
            assert_eq!(self.query_value("a", &sql).await, 0, "{description}: {purpose} was paid and refunded");
        }
        keys_by_purpose.into_keys().collect()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn call_whose_lost_steps_have_paid_is_not_refunded_after_its_deadline() {
    for (kind, was_sent) in KINDS.into_iter().flat_map(|kind| [(kind, true), (kind, false)]) {
        let fixture = Fixture::start().await;
        fixture.start_workflow("t", "transfer", Value::Null).await;
        if was_sent {
            fixture.send_signal("t", "x").await;
        }
        let checkpoint = fixture.create_checkpoint(kind).await;
        fixture.send_signal("t", "x").await;
        fixture.wait_for(HOUR + HOUR / 2).await;
        assert_eq!(fixture.get_workflow("t").await["status"], "completed");

        let fixture = fixture.restore(checkpoint, HOUR).await;
        fixture.send_signal("t", "x").await;
        wait_until(async || fixture.get_workflow("t").await["status"] == "completed").await;
        assert_eq!(fixture.check_payments(&format!("{kind:?}, {was_sent}")).await, ["t"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn steps_of_one_branch_in_another_order_keep_their_identities_or_pause() {
    for (kind, sends) in KINDS.into_iter().flat_map(|kind| [(kind, true), (kind, false)]) {
        let fixture = Fixture::start().await;
        fixture.start_workflow("f", "fan_out", json!([true, sends])).await;
        let checkpoint = fixture.create_checkpoint(kind).await;
        fixture.send_signal("f", "x").await;
        fixture.send_signal("f", "y").await;

        let fixture = fixture.restore(checkpoint, HOUR).await;
        fixture.send_signal("f", "y").await;
        fixture.send_signal("f", "x").await;
        let (description, workflow) = (format!("{kind:?}, {sends}"), fixture.get_workflow("f").await);
        assert_eq!(fixture.check_payments(&description).await, ["f x", "f y"]);
        // Only a message has a hash of its arguments in Rust, and only the restore of a session keeps that.
        if kind == RestoreKind::Session && sends {
            assert_eq!(workflow["status"], "completed", "{workflow}");
            continue;
        }
        assert!(
            workflow["error"].as_str().is_some_and(|error| error.contains("cannot tell whether")),
            "{description}: {workflow}"
        );
        fixture.backup.api.post("/v1/sessions/a/workflows/f/resume", json!({})).await.expect_ok();
        wait_until(async || fixture.get_workflow("f").await["status"] == "completed").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn workflow_does_not_pause_after_a_timer_that_no_lost_history_can_have_passed() {
    for kind in [RestoreKind::Cluster, RestoreKind::Recovery, RestoreKind::Import] {
        let fixture = Fixture::start().await;
        fixture.start_workflow("daily", "pay_daily", json!(1)).await;
        let checkpoint = fixture.create_checkpoint(kind).await;
        let fixture = fixture.restore(checkpoint, HOUR).await;
        // Its start is the first step after the restore, and it cannot have lost one.
        fixture.start_workflow("new", "fan_out", json!([true, false])).await;
        for (id, duration) in [("new", HOUR), ("daily", 24 * HOUR), ("daily", 25 * HOUR)] {
            fixture.wait_for(duration).await;
            for payee in PAYEES {
                fixture.send_signal(id, payee).await;
            }
        }
        let expected_purposes = ["day 1 x", "day 1 y", "day 2 x", "day 2 y", "new x", "new y"];
        assert_eq!(fixture.check_payments(&format!("{kind:?}")).await, expected_purposes);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn timers_that_the_lost_history_has_skipped_do_not_end_the_check() {
    for kind in [RestoreKind::Cluster, RestoreKind::Recovery, RestoreKind::Import] {
        let fixture = Fixture::start().await;
        let approve_and_pay = async |fixture: &Fixture, payees: [&str; 2]| {
            fixture.send_signal("p", "approval").await;
            fixture.wait_for(HOUR + HOUR / 4).await;
            for payee in payees {
                fixture.send_signal("p", payee).await;
            }
        };
        fixture.start_workflow("p", "poll_and_pay", Value::Null).await;
        let checkpoint = fixture.create_checkpoint(kind).await;
        approve_and_pay(&fixture, ["x", "y"]).await;

        let fixture = fixture.restore(checkpoint, HOUR / 4).await;
        for _ in 0..4 {
            fixture.wait_for(HOUR + HOUR / 4).await;
        }
        approve_and_pay(&fixture, ["y", "x"]).await;
        assert_eq!(fixture.check_payments(&format!("{kind:?}")).await, ["p x", "p y"]);
        assert_eq!(fixture.get_workflow("p").await["status"], "paused", "{kind:?}");
    }
}

/// The release of a restored shard leaves the same state: a marked workflow that was created after the lost history's steps.
#[tokio::test(flavor = "multi_thread")]
async fn timer_of_a_redelivered_start_does_not_end_the_check() {
    let mut fixture = Fixture::start().await;
    let Checkpoint::Lsns([lsn, _]) = fixture.create_checkpoint(RestoreKind::Session).await else { unreachable!() };
    fixture.start_workflow("undone", "pay_daily", json!(1)).await;
    fixture.backup.api.post("/v1/sessions/a/restore", json!({"lsn": lsn})).await.expect_ok();
    let start = json!({"start": {"workflow_id": "daily", "name": "pay_daily", "input": "1"}});
    fixture.deliver_batch(json!([[1, start]]), json!([])).await;
    let Checkpoint::Shards(storages) = fixture.create_checkpoint(RestoreKind::Recovery).await else { unreachable!() };
    fixture.recover_shards(storages, HOUR).await;
    fixture.query_value("a", "SELECT 1").await;
    fixture.backup.api.post("/v1/sessions/a/release_workflows", json!({"requested": "cancel"})).await.expect_ok();
    fixture.wait_until_idle().await;
    fixture.wait_for(25 * HOUR).await;
    fixture.send_signal("daily", "y").await;
    assert_eq!(fixture.get_workflow("daily").await["status"], "paused");
    assert!(fixture.bank.lock().is_empty());
}

/// The settlement of a restored shard knows only the messages that have arrived in another shard, here the one to `b`.
#[tokio::test(flavor = "multi_thread")]
async fn sender_of_a_restored_shard_pauses_only_before_a_message_that_replaces_a_listed_one() {
    for (messages, expected_status) in [
        (json!([["a", "first"], ["b", "second"]]), "completed"),
        (json!([["a", "changed"], ["b", "second"], ["b", "third"]]), "completed"),
        (json!([["a", "first"], ["b", "changed"]]), "paused"),
        (json!([["a", "first"], ["a", "second"]]), "paused"),
        (json!([["b", "second"]]), "paused"),
    ] {
        let fixture = Fixture::start().await;
        let send_messages = async |fixture: &Fixture, messages: Value| {
            fixture
                .send_request("POST", "/v1/sessions/a/workflows/s/signals/messages", None, messages)
                .await
                .expect_ok();
            fixture.wait_until_idle().await;
        };
        fixture.start_workflow("s", "send_each", Value::Null).await;
        let checkpoint = fixture.create_checkpoint(RestoreKind::Recovery).await;
        send_messages(&fixture, json!([["a", "first"], ["b", "second"]])).await;
        let id = fixture.query_value("b", "SELECT id FROM _quirelog_workflows").await;

        let fixture = fixture.restore(checkpoint, HOUR).await;
        let start = json!({"parent_id": "s", "name": "pay", "workflow_id": id, "target": "b", "input": "\"second\""});
        // This records the generation in the session, as a redelivery does.
        fixture.start_workflow("new", "send_each", Value::Null).await;
        fixture.deliver_batch(json!([]), json!([start])).await;
        send_messages(&fixture, messages.clone()).await;
        assert_eq!(fixture.get_workflow("s").await["status"], expected_status, "{messages}");
    }
}

/// Release 0.4.0 records its restores in no session, so this state equals that of workflows which began after one.
#[tokio::test(flavor = "multi_thread")]
async fn generation_that_an_earlier_release_has_opened_marks_no_workflow() {
    let fixture = Fixture::start().await;
    fixture.start_workflow("f", "fan_out", json!([true, false])).await;
    let checkpoint = fixture.create_checkpoint(RestoreKind::Recovery).await;
    let mut fixture = fixture.restore(checkpoint, HOUR).await;
    fixture.backup.cluster.crash_node(0);

    let (paths, cluster) = (fixture.backup.list_all_paths().await, &mut fixture.backup.cluster);
    let path = paths.iter().find(|path| path.as_ref().ends_with("/meta/marker")).unwrap();
    let bytes = cluster.bulk.get(path).await.unwrap().bytes().await.unwrap();
    let mut marker: Value = serde_json::from_str(str::from_utf8(&bytes).unwrap().lines().next().unwrap()).unwrap();
    for record in marker["shards"].as_array_mut().unwrap() {
        *record = json!({"receipt": record["receipt"], "open_generation": 1});
    }
    let json = marker.to_string();
    let object = format!("{json}\n{:016x}\n", xxhash_rust::xxh3::xxh3_64(json.as_bytes()));
    cluster.bulk.put(path, object.into()).await.unwrap();
    cluster.add_node("server-0", create_app(&fixture.bank), |_| {}).await;
    fixture.backup.api = cluster.api(0);

    for payee in PAYEES {
        fixture.send_signal("f", payee).await;
    }
    let status = fixture.get_workflow("f").await["status"].take();
    assert_ne!(status, "paused", "the upgrade paused the workflow");
    assert_eq!(status, "completed");
}

/// See `journal/bug-upgrade-marks-workflows-of-restored-cluster.md`. The switch applies to one thread.
#[tokio::test]
#[should_panic(expected = "the upgrade paused the workflow")]
async fn known_issue_workflow_that_began_during_a_rollback_after_a_restore_is_not_marked() {
    let fixture = Fixture::start().await;
    let checkpoint = fixture.create_checkpoint(RestoreKind::Recovery).await;
    let mut fixture = fixture.restore(checkpoint, HOUR).await;
    set_thread_switch(Switch::NoRestoreRecords, true);
    fixture.start_workflow("f", "fan_out", json!([true, false])).await;
    fixture.backup.cluster.crash_node(0);
    set_thread_switch(Switch::NoRestoreRecords, false);
    fixture.backup.cluster.add_node("server-0", create_app(&fixture.bank), |_| {}).await;
    fixture.backup.api = fixture.backup.cluster.api(0);

    for payee in PAYEES {
        fixture.send_signal("f", payee).await;
    }
    let status = fixture.get_workflow("f").await["status"].take();
    assert_ne!(status, "paused", "the upgrade paused the workflow");
    assert_eq!(status, "completed");
}

/// Takes random steps between up to three restores. A workflow whose branches have their own paths must complete.
async fn check_random_restores(seed: u64) {
    let (mut random, mut fixture) = (StdRng::seed_from_u64(seed), Fixture::start().await);
    let mut workflows = vec![("t1", "transfer", Value::Null), ("t2", "transfer", Value::Null)];
    for (id, input) in [
        ("shared", [true, false]),
        ("shared-sends", [true, true]),
        ("own", [false, false]),
        ("own-sends", [false, true]),
    ] {
        workflows.push((id, "fan_out", json!(input)));
    }
    let mut signals = Vec::new();
    for (id, name, input) in workflows {
        fixture.start_workflow(id, name, input).await;
        signals.extend(PAYEES.map(|payee| (id, payee)));
    }
    let take_steps = async |fixture: &Fixture, random: &mut StdRng, max_count: u32| {
        for _ in 0..random.random_range(0..=max_count) {
            match *signals.choose(random).unwrap() {
                (id @ ("t1" | "t2"), "y") if random.random_bool(0.3) => {
                    fixture
                        .send_request("POST", &format!("/v1/sessions/a/workflows/{id}/cancel"), None, json!({}))
                        .await;
                    fixture.wait_until_idle().await;
                }
                ("t1" | "t2", "y") => fixture.wait_for(HOUR * 3 / 4).await,
                (id, name) => fixture.send_signal(id, name).await,
            }
        }
    };
    for _ in 0..random.random_range(1..=3) {
        take_steps(&fixture, &mut random, 3).await;
        let checkpoint = fixture.create_checkpoint(*KINDS.choose(&mut random).unwrap()).await;
        take_steps(&fixture, &mut random, 16).await;
        fixture.signal_action = ["discard", "redeliver"].choose(&mut random).unwrap();
        fixture = fixture.restore(checkpoint, HOUR * random.random_range(0..3)).await;
    }
    let mut last_signals = signals.clone();
    last_signals.shuffle(&mut random);
    for (id, name) in last_signals {
        fixture.send_signal(id, name).await;
    }
    fixture.wait_for(3 * HOUR).await;
    let purposes = fixture.check_payments(&format!("seed {seed}")).await;
    for (id, payee) in signals.into_iter().filter(|(id, _)| id.starts_with("own")) {
        let workflow = fixture.get_workflow(id).await;
        // A new message pauses its workflow while an undone one of its name is not repeated, in whichever branch.
        if id == "own-sends"
            && workflow["error"].as_str().is_some_and(|error| error.contains("does not repeat its message"))
        {
            continue;
        }
        assert_eq!(workflow["status"], "completed", "seed {seed}: {workflow}");
        assert!(purposes.contains(&format!("{id} {payee}")), "seed {seed}: {id} has not paid {payee}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn random_restores_pay_nothing_twice_and_refund_nothing_that_was_paid() {
    for first_seed in [0, 4, 8] {
        futures::future::join_all((first_seed..first_seed + 4).map(|seed| Box::pin(check_random_restores(seed)))).await;
    }
}

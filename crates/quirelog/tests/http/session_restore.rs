//! A session is restored in place, and nothing that happened since is lost or repeated without a decision.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use quirelog::server::EngineConfig;
use quirelog::workflow::{Winner, race};
use quirelog::{App, Context};
use quirelog_engine::clock::format_time;
use quirelog_faults::{Switch, set_thread_switch};
use serde_json::{Value, json};

use crate::backup_fixture::{BackupCluster, DAY_MS, LIST_SQL};
use crate::harness::{HttpReply, build_bulk_insert, wait_until};
use crate::recovered_history::insert_after_recovery;
use crate::restore::{KEEP, export_session, import_session};

const HOUR_MS: u64 = 3_600_000;
const RESTORE_PATH: &str = "/v1/sessions/a/restore";
const RELEASE_PATH: &str = "/v1/sessions/a/release_workflows";

struct Fixture {
    backup: BackupCluster,
    /// The idempotency key of each external call.
    call_keys: Arc<Mutex<Vec<String>>>,
}

async fn post_item(context: &Context, item: &str) -> quirelog::Result<usize> {
    context.transact("post", |db| Ok(db.execute("INSERT INTO items VALUES (?1)", [item])?)).await
}

fn create_app(call_keys: Arc<Mutex<Vec<String>>>) -> App {
    let dun = async |context: Context, (): ()| {
        let payment = context.wait_for_signal_with_timeout::<String>("paid", Duration::from_millis(HOUR_MS)).await?;
        post_item(&context, payment.as_deref().unwrap_or("overdue")).await
    };
    let pay = move |context: Context, (target, needs_approval): (String, bool)| {
        let call_keys = call_keys.clone();
        async move {
            if needs_approval {
                context.wait_for_signal::<()>("approval").await?;
            }
            post_item(&context, "debit").await?;
            let call_keys = &call_keys;
            context
                .run("notify", |attempt| async move {
                    call_keys.lock().push(attempt.idempotency_key().to_owned());
                    Ok(())
                })
                .await?;
            context.call::<usize>(&target, "post", &"credit").await
        }
    };
    let tick = async |context: Context, number: u32| {
        context.sleep("tick", Duration::from_millis(HOUR_MS)).await?;
        post_item(&context, &format!("tick {number}")).await?;
        context.continue_as_new::<()>(&(number + 1)).await
    };
    let post = async |context: Context, item: String| post_item(&context, &item).await;
    let fail = async |_: Context, (): ()| Err::<(), _>(quirelog::Error::new("declined"));
    let transfer = async |context: Context, (): ()| {
        let deadline = context.now().await + Duration::from_millis(HOUR_MS);
        context.wait_for_signal::<()>("approval").await?;
        post_item(&context, "debit").await?;
        match context.call_with_deadline::<usize>("b", "post", &"credit", deadline).await {
            Err(error) if error.is_not_run() => post_item(&context, "refund").await,
            result => result,
        }
    };
    let collect = async |context: Context, (): ()| {
        for _ in 0..2 {
            post_item(&context, &context.wait_for_signal::<String>("item").await?).await?;
        }
        context.continue_as_new::<()>(&()).await
    };
    let forward = async |context: Context, item: String| context.send_signal("a", "collector", "item", &item).await;
    let confirm = async |context: Context, (): ()| {
        let sql = "UPDATE items SET value = 'confirmed'";
        context
            .transact("confirm", |db| Ok(db.query_row(&format!("{sql} RETURNING 1"), [], |row| row.get::<_, i64>(0))?))
            .await
    };
    let request = async |context: Context, (): ()| context.call::<i64>("a", "confirm", &()).await;
    let refer = async |context: Context, (): ()| {
        post_item(&context, "debit").await?;
        let sql = "SELECT 'credit for ' || max(rowid) FROM items";
        let item = context.transact("find", |db| Ok(db.query_row(sql, [], |row| row.get::<_, String>(0))?)).await?;
        context.call::<usize>("b", "post", &item).await
    };
    let announce = async |context: Context, repeats: bool| {
        let item = context.wait_for_signal::<String>("item").await?;
        context.send("b", "post", &item).await?;
        if repeats { context.continue_as_new::<()>(&repeats).await } else { Ok(()) }
    };
    let relay = async |context: Context, (): ()| {
        let item = context.wait_for_signal::<String>("item").await?;
        match context.send_signal("b", "collector", "item", &item).await {
            Err(error) if error.is_not_run() => post_item(&context, "refused").await,
            Err(error) if error.is_outcome_unknown() => post_item(&context, "unknown").await,
            result => result.map(|()| 0),
        }
    };
    let issue = async |context: Context, (): ()| {
        context.wait_for_signal::<()>("approval").await?;
        post_item(&context, "draft").await?;
        context.call::<i64>("a", "confirm", &()).await
    };
    let decide = async |context: Context, (): ()| {
        context.wait_for_signal::<String>("start").await?;
        let (approve, reject) =
            (context.wait_for_signal::<String>("approve"), context.wait_for_signal::<String>("reject"));
        let (Winner::First(decision) | Winner::Second(decision)) = race(approve, reject).await;
        post_item(&context, &decision?).await?;
        context.wait_for_signal::<()>("end").await
    };
    App::new()
        .workflow("decide", decide)
        .workflow("issue", issue)
        .workflow("send_item", async |context: Context, item: String| context.send("a", "post", &item).await)
        .workflow("announce", announce)
        .workflow("relay", relay)
        .workflow("refer", refer)
        .workflow("transfer", transfer)
        .workflow("collect", collect)
        .workflow("forward", forward)
        .workflow("confirm", confirm)
        .workflow("request", request)
        .workflow("dun", dun)
        .workflow("pay", pay)
        .workflow("tick", tick)
        .workflow("post", post)
        .workflow("fail", fail)
}

impl Fixture {
    /// Requests go to server 0, and server 1 owns the session `a`.
    async fn start() -> Self {
        Self::start_with(|_| {}).await
    }

    async fn start_with_short_retention() -> Self {
        Self::start_with(|config| config.limits.retention = Duration::from_millis(HOUR_MS)).await
    }

    async fn start_with(configure: impl Fn(&mut EngineConfig)) -> Self {
        let call_keys = Arc::<Mutex<_>>::default();
        let backup = BackupCluster::start_app(2, || create_app(call_keys.clone()), configure).await;
        backup.cluster.create_ledger("a", 1).await;
        backup.cluster.create_ledger("b", 0).await;
        Self { backup, call_keys }
    }

    async fn start_workflow(&self, session: &str, id: &str, name: &str, input: Value, expected_status: &str) {
        let (path, body) = (format!("/v1/sessions/{session}/workflows/{id}"), json!({"name": name, "input": input}));
        self.backup.api.send_bound(session, "PUT", &path, None, body.to_string()).await.expect_ok();
        self.wait_for_status(session, id, expected_status).await;
    }

    async fn get_workflow_status(&self, session: &str, id: &str) -> Value {
        self.backup.api.get(&format!("/v1/sessions/{session}/workflows/{id}")).await.expect_ok()["status"].take()
    }

    async fn wait_for_status(&self, session: &str, id: &str, status: &str) {
        wait_until(async || self.get_workflow_status(session, id).await == status).await;
    }

    async fn send_signal(&self, id: &str, name: &str, payload: Value) {
        let path = format!("/v1/sessions/a/workflows/{id}/signals/{name}");
        self.backup.api.send("POST", &path, Some(&format!("{id}-{name}")), payload.to_string()).await.expect_ok();
    }

    /// Returns once the workflow `collector` has posted `item` and waits again.
    async fn send_item(&self, item: &str) {
        let count_items = async || self.backup.api.query_value("a", "SELECT count(*) FROM items").await;
        let old_count = count_items().await;
        self.backup.api.post("/v1/sessions/a/workflows/collector/signals/item", json!(item)).await.expect_ok();
        wait_until(async || count_items().await != old_count).await;
        self.wait_for_status("a", "collector", "waiting").await;
    }

    /// Returns the LSN of the transaction.
    async fn send_signal_in_transaction(&self, id: &str, name: &str, payload: &str) -> Value {
        let body = json!({"statements": [], "workflows": {"signal": [{"id": id, "name": name, "payload": payload}]}});
        self.backup.api.post("/v1/sessions/a/transactions", body).await.expect_ok()["lsn"].take()
    }

    /// As `send_item`, from a transaction whose LSN it returns.
    async fn send_item_in_transaction(&self, item: &str) -> Value {
        let lsn = self.send_signal_in_transaction("collector", "item", item).await;
        wait_until(async || self.list_items("a").await.as_str().is_some_and(|items| items.ends_with(item))).await;
        self.wait_for_status("a", "collector", "waiting").await;
        lsn
    }

    /// The checkpoint keeps the states of `commit` out of the tail of the next image too.
    async fn run_in_unreadable_gap(&self, commit: impl Future) {
        let commit_and_checkpoint = async {
            commit.await;
            self.backup.api.run_maintenance("a", "checkpoint").await;
        };
        self.backup.run_in_gap(commit_and_checkpoint).await;
    }

    /// Checks that the restore is refused with `expected_detail` and changes nothing, and then accepts the loss.
    async fn restore_with_loss(&self, lsn: u64, expected_detail: &str) -> Value {
        let (api, items) = (&self.backup.api, self.list_items("a").await);
        let refusal = api.post(RESTORE_PATH, json!({"lsn": lsn})).await.expect_error(400, "invalid_request");
        assert!(refusal["detail"].as_str().unwrap().contains(expected_detail), "{refusal}");
        assert_eq!(self.list_items("a").await, items);
        api.post(RESTORE_PATH, json!({"lsn": lsn, "accept_unlisted": true})).await.expect_ok()
    }

    async fn get_lsn(&self) -> u64 {
        self.backup.api.get_status("a").await["lsn"].as_u64().unwrap()
    }

    async fn restore(&self, lsn: u64) -> Value {
        self.backup.api.post(RESTORE_PATH, json!({"lsn": lsn})).await.expect_ok()
    }

    async fn release(&self, choices: Value) -> HttpReply {
        self.backup.api.post(RELEASE_PATH, choices).await
    }

    async fn get_undone_work(&self) -> Value {
        self.backup.api.get("/v1/sessions/a/held_work").await.expect_ok()["undone"].take()
    }

    async fn list_items(&self, session: &str) -> Value {
        self.backup.api.query_value(session, LIST_SQL).await
    }

    async fn wait_for_items(&self, expected: &str) {
        wait_until(async || self.list_items("a").await == expected).await;
    }

    /// Lets the short retention pass, and returns once `b` has pruned its finished workflows and its keys.
    async fn prune_target(&self) {
        let api = &self.backup.api;
        self.advance_clock(2 * HOUR_MS);
        let sql = "SELECT (SELECT count(*) FROM _quirelog_workflows WHERE status = 'completed') \
            + (SELECT count(*) FROM _quirelog_journal WHERE kind = 'workflow_signal')";
        wait_until(async || {
            api.transact("b", &["SELECT 1"]).await.expect_ok();
            api.query_value("b", sql).await == 0
        })
        .await;
    }

    async fn wait_for_empty_outbox(&self) {
        let sql = "SELECT count(*) FROM _quirelog_workflow_outbox";
        wait_until(async || self.backup.api.query_value("a", sql).await == 0).await;
    }

    /// Returns the workflows of `b` once every message of `a` has arrived there, and none is running.
    async fn list_target_workflows(&self) -> Vec<Value> {
        self.wait_for_empty_outbox().await;
        let sql = "SELECT count(*) FROM _quirelog_workflows WHERE status IN ('running', 'waiting')";
        wait_until(async || self.backup.api.query_value("b", sql).await == 0).await;
        self.backup.api.get("/v1/sessions/b/workflows").await.expect_ok()["workflows"].as_array().unwrap().clone()
    }

    fn advance_clock(&self, duration_ms: u64) {
        self.backup.cluster.clock.offset_ms.fetch_add(duration_ms, Ordering::Relaxed);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn workflow_that_slept_throughout_continues_without_a_decision() {
    let fixture = Fixture::start().await;
    let (backup, api) = (&fixture.backup, &fixture.backup.api);
    backup.insert_values(&["invoice"]).await;
    fixture.start_workflow("a", "dunning", "dun", Value::Null, "waiting").await;
    let (lsn, time_ms) = (fixture.get_lsn().await, backup.take_time_ms().await);
    api.transact("a", &["DROP TABLE items"]).await.expect_ok();

    let reply = api.post(RESTORE_PATH, json!({"at": format_time(time_ms)})).await.expect_ok();
    assert_eq!(
        reply,
        json!({"lsn": lsn + 2, "restored_lsn": lsn, "replaced_lsn": lsn + 1, "undone_step_count": 1, "is_held": true})
    );
    assert_eq!(
        api.get("/v1/sessions/a/held_work").await.json(),
        json!({"is_held": true, "workflow_count": 1, "targets": []})
    );
    fixture.advance_clock(2 * HOUR_MS);
    backup.wait_for_backup().await;
    assert_eq!(fixture.list_items("a").await, "invoice");
    fixture.release(json!({})).await.expect_ok();
    fixture.wait_for_items("invoice,overdue").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn key_of_an_undone_step_is_refused_until_the_restore_is_undone() {
    let backup = BackupCluster::start().await;
    let api = &backup.api;
    let lsn = backup.insert_values(&["first"]).await;
    let insert =
        async |key: &str| api.transact_with_key("a", key, &[&format!("INSERT INTO items VALUES ('{key}')")]).await;
    let (kept_reply, undone_reply) = (insert("kept").await.expect_ok(), insert("undone").await.expect_ok());
    let restore = async |lsn: u64| api.post(RESTORE_PATH, json!({"lsn": lsn})).await.expect_ok();
    assert_eq!(restore(lsn + 1).await["is_held"], false);

    assert_eq!(insert("kept").await.expect_ok(), kept_reply);
    let refusal = insert("undone").await.expect_error(409, "idempotency_conflict");
    assert!(refusal["detail"].as_str().unwrap().contains("has undone that step"), "{refusal}");
    assert_eq!(insert("next").await.expect_ok()["lsn"], lsn + 4);
    assert_eq!(api.query_value("a", LIST_SQL).await, "first,kept,next");

    restore(lsn + 2).await;
    assert_eq!(insert("undone").await.expect_ok(), undone_reply);
    insert("next").await.expect_error(409, "idempotency_conflict");
    assert_eq!(api.query_value("a", LIST_SQL).await, "first,kept,undone");
    let kinds =
        api.query_value("a", &format!("SELECT group_concat(kind) FROM _quirelog_journal WHERE lsn > {lsn}")).await;
    assert_eq!(kinds, "transaction,transaction,restore,undone_transaction,restore");
}

#[tokio::test(flavor = "multi_thread")]
async fn every_state_around_a_restore_stays_in_the_backup() {
    let backup = BackupCluster::start().await;
    let (first_lsn, first_ms) = (backup.insert_values(&["1"]).await, backup.take_time_ms().await);
    let (second_lsn, second_ms) = (backup.insert_values(&["2"]).await, backup.take_time_ms().await);
    backup.api.post(RESTORE_PATH, json!({"lsn": first_lsn})).await.expect_ok();
    let restored_ms = backup.take_time_ms().await;
    let (last_lsn, last_ms) = (backup.insert_values(&["3"]).await, backup.take_time_ms().await);
    backup.wait_for_backup().await;
    let states = [
        (first_lsn, first_ms, "1"),
        (second_lsn, second_ms, "1,2"),
        (last_lsn - 1, restored_ms, "1"),
        (last_lsn, last_ms, "1,3"),
    ];
    for (lsn, time_ms, expected) in states {
        assert_eq!(backup.list_values_at_lsn(lsn).await, expected);
        assert_eq!(backup.list_values_at_time(time_ms).await, expected);
    }
    assert_eq!(backup.list_problems().await, [""; 0]);
    assert_eq!(backup.restore_into_new_cluster(u64::MAX).await.api.query_value("a", LIST_SQL).await, "1,3");
}

#[tokio::test(flavor = "multi_thread")]
async fn late_copy_of_a_restore_or_a_release_changes_nothing() {
    let fixture = Fixture::start().await;
    let api = &fixture.backup.api;
    fixture.start_workflow("a", "dunning", "dun", Value::Null, "waiting").await;
    let (body, old_sequence) = (json!({"lsn": fixture.get_lsn().await}).to_string(), "0");
    let send = async |path, key, sequence: &str, body: &str| {
        let headers = [("idempotency-key", key), ("quirelog-bound-sequence", sequence)];
        api.send_with_headers("POST", path, &headers, body.to_owned()).await
    };
    let (first, second) =
        tokio::join!(send(RESTORE_PATH, "sent", old_sequence, &body), send(RESTORE_PATH, "sent", old_sequence, &body));
    assert_eq!(first.expect_ok(), second.expect_ok());
    fixture.backup.insert_values(&["later"]).await;
    assert_eq!(send(RESTORE_PATH, "sent", old_sequence, &body).await.expect_ok(), first.json());
    send(RESTORE_PATH, "sent", old_sequence, r#"{"lsn": 1}"#).await.expect_error(409, "idempotency_conflict");

    // Their calls ended without a reply before that restore began.
    send(RESTORE_PATH, "delayed", old_sequence, &body).await.expect_error(409, "superseded");
    let refusal = send(RELEASE_PATH, "release", old_sequence, "").await;
    refusal.expect_error(409, "superseded");
    assert_eq!(
        (fixture.list_items("a").await, api.get_status("a").await["is_held"].take()),
        (json!("later"), json!(true))
    );
    send(RELEASE_PATH, "release", refusal.headers["quirelog-bound-sequence"].to_str().unwrap(), "").await.expect_ok();
    assert_eq!(api.get_status("a").await["is_held"], false);
}

#[tokio::test(flavor = "multi_thread")]
async fn rerun_repeats_no_message_and_keeps_the_keys_of_external_calls() {
    for kind in ["rewound", "requested"] {
        let fixture = Fixture::start().await;
        let mut lsn = fixture.get_lsn().await;
        fixture.start_workflow("a", "payment", "pay", json!(["b", true]), "waiting").await;
        if kind == "rewound" {
            lsn = fixture.get_lsn().await;
        }
        fixture.send_signal("payment", "approval", Value::Null).await;
        fixture.wait_for_status("a", "payment", "completed").await;
        for _ in 0..2 {
            fixture.restore(lsn).await;
            assert_eq!(fixture.list_items("a").await, Value::Null);
            let mut workflow = fixture.get_undone_work().await["workflows"][0].take();
            assert!(workflow["step_count"].take().as_u64() >= Some(5));
            let expected = json!({
                "id": "payment", "name": "pay", "kind": kind, "replaced_status": "completed", "step_count": null,
                "external_call_count": 1, "message_count": 1, "signal_count": 1, "has_continued_as_new": false,
            });
            assert_eq!(workflow, expected);
            fixture.release(json!({kind: "rerun"})).await.expect_error(400, "invalid_request");
            fixture.release(json!({"signals": "redeliver"})).await.expect_error(400, "invalid_request");
            fixture.release(json!({kind: "rerun", "signals": "redeliver"})).await.expect_ok();
            fixture.wait_for_status("a", "payment", "completed").await;
            assert_eq!([fixture.list_items("a").await, fixture.list_items("b").await], ["debit", "credit"]);
        }
        let keys = fixture.call_keys.lock().clone();
        assert_eq!(keys, [keys[0].as_str(); 3]);

        // The target has seen the outbox's next sequence numbers, and the workflow's key, in the undone steps.
        fixture.start_workflow("a", "next", "pay", json!(["b", false]), "completed").await;
        assert_eq!(fixture.list_items("b").await, "credit,credit");
        assert_ne!(fixture.call_keys.lock()[3], keys[0]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn message_that_arrived_after_the_restored_state_runs_again_in_order_or_is_cancelled() {
    for (action, expected_items) in
        [("rerun", json!("credit,1,2,3")), ("cancel", json!("1,2,3")), ("pause", json!("1,2,3"))]
    {
        let fixture = Fixture::start().await;
        let lsn = fixture.get_lsn().await;
        fixture.start_workflow("b", "payment", "pay", json!(["a", false]), "completed").await;
        for id in ["1", "2", "3"] {
            fixture.start_workflow("a", id, "post", json!(id), "completed").await;
        }
        fixture.start_workflow("a", "declined", "fail", Value::Null, "failed").await;
        fixture.restore(lsn).await;
        let work = fixture.get_undone_work().await;
        assert_eq!([&work["rewound_count"], &work["requested_count"], &work["received_count"]], [0, 4, 1]);
        // A late copy of a start finds its workflow.
        fixture.start_workflow("a", "1", "post", json!("1"), "paused").await;

        let targets = fixture.backup.api.get("/v1/sessions/a/held_work").await.json()["targets"].take();
        assert_eq!(targets, json!([]));
        fixture.release(json!({"requested": "rerun", "received": action})).await.expect_ok();
        fixture.wait_for_status("a", "3", "completed").await;
        assert_eq!((fixture.list_items("a").await, fixture.list_items("b").await), (expected_items, json!("debit")));
        let expected_status = match action {
            "rerun" => "completed",
            "cancel" => "cancelled",
            _ => "paused",
        };
        let received_id = work["workflows"][0]["id"].as_str().unwrap();
        assert_eq!(fixture.get_workflow_status("a", received_id).await, expected_status);
        assert_eq!(fixture.get_workflow_status("a", "declined").await, "paused");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn redelivered_signal_precedes_a_timeout_that_has_passed_since() {
    for (action, expected_item) in [("redeliver", "paid"), ("discard", "overdue")] {
        let fixture = Fixture::start().await;
        fixture.start_workflow("a", "dunning", "dun", Value::Null, "waiting").await;
        let lsn = fixture.get_lsn().await;
        fixture.send_signal("dunning", "paid", json!("paid")).await;
        fixture.wait_for_items("paid").await;
        fixture.backup.wait_for_backup().await;
        fixture.advance_clock(2 * HOUR_MS);
        // The second restore replaces a held state, in which the workflow has taken no step.
        fixture.restore(lsn).await;
        fixture.restore(lsn).await;
        fixture.send_signal("dunning", "paid", json!("paid")).await;
        let work = fixture.get_undone_work().await;
        assert_eq!([&work["rewound_count"], &work["signal_count"], &work["workflows"][0]["step_count"]], [1, 1, 2]);
        assert_eq!(work["workflows"][0]["replaced_status"], "completed");
        fixture.release(json!({"rewound": "rerun", "signals": action})).await.expect_ok();
        fixture.wait_for_status("a", "dunning", "completed").await;
        assert_eq!(fixture.list_items("a").await, expected_item);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn undo_of_a_restore_needs_no_decision_after_the_earlier_run_has_been_pruned() {
    let fixture = Fixture::start().await;
    fixture.start_workflow("a", "nightly", "tick", json!(1), "waiting").await;
    let lsn = fixture.get_lsn().await;
    fixture.backup.wait_for_backup().await;
    fixture.advance_clock(HOUR_MS + HOUR_MS / 2);
    let sql = "SELECT count(*) = 1 AND max(journal_key > key AND status = 'waiting') FROM _quirelog_workflows";
    wait_until(async || fixture.backup.api.query_value("a", sql).await == 1).await;
    let replaced_lsn = fixture.restore(lsn).await["replaced_lsn"].as_u64().unwrap();
    fixture.restore(replaced_lsn).await;
    assert_eq!(fixture.get_undone_work().await, Value::Null);
}

#[tokio::test(flavor = "multi_thread")]
async fn schedule_repeats_its_undone_runs_and_a_restore_of_the_replaced_state_needs_no_decision() {
    let fixture = Fixture::start().await;
    fixture.start_workflow("a", "nightly", "tick", json!(1), "waiting").await;
    let lsn = fixture.get_lsn().await;
    fixture.backup.wait_for_backup().await;
    fixture.advance_clock(HOUR_MS + HOUR_MS / 2);
    fixture.wait_for_items("tick 1").await;
    fixture.wait_for_status("a", "nightly", "waiting").await;
    let replaced_lsn = fixture.restore(lsn).await["replaced_lsn"].as_u64().unwrap();
    assert_eq!(fixture.get_undone_work().await["workflows"][0]["has_continued_as_new"], true);

    fixture.restore(replaced_lsn).await;
    assert_eq!((fixture.get_undone_work().await, fixture.list_items("a").await), (Value::Null, json!("tick 1")));
    for action in ["pause", "rerun"] {
        fixture.restore(lsn).await;
        fixture.release(json!({"rewound": action})).await.expect_ok();
        assert_eq!(fixture.get_workflow_status("a", "nightly").await, "paused");
        fixture.backup.api.post("/v1/sessions/a/workflows/nightly/resume", json!({})).await.expect_ok();
        fixture.wait_for_items("tick 1").await;
        fixture.wait_for_status("a", "nightly", "waiting").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn deleted_session_returns_with_its_workflows_and_lists_its_later_ones() {
    let fixture = Fixture::start().await;
    let (backup, api) = (&fixture.backup, &fixture.backup.api);
    fixture.start_workflow("a", "dunning", "dun", Value::Null, "waiting").await;
    let point = json!({"at": format_time(backup.take_time_ms().await)});
    // The arrival of a message has no journal entry, so without this step the time could select the state after it.
    backup.insert_values(&["undone"]).await;
    fixture.start_workflow("b", "payment", "pay", json!(["a", false]), "completed").await;
    backup.delete_session().await;
    backup.insert_values(&["successor"]).await;
    api.post(RESTORE_PATH, point.clone()).await.expect_error(409, "already_exists");
    backup.delete_session().await;

    api.post(RESTORE_PATH, point.clone()).await.expect_error(400, "invalid_request");
    api.post(RESTORE_PATH, json!({"at": point["at"], "accept_unlisted": true})).await.expect_ok();
    assert_eq!(fixture.get_undone_work().await["received_count"], 1);
    fixture.release(json!({"received": "rerun"})).await.expect_ok();
    fixture.wait_for_items("credit").await;
    fixture.advance_clock(2 * HOUR_MS);
    fixture.wait_for_items("credit,overdue").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_of_a_deleted_session_that_a_write_creates_meanwhile_does_not_blame_the_backup() {
    let fixture = Fixture::start().await;
    let backup = &fixture.backup;
    backup.wait_for_backup().await;
    backup.delete_session().await;
    backup.cluster.bulk.config_mut(|config| config.wait_get_per_call = Duration::from_millis(100));
    let write = async {
        tokio::time::sleep(Duration::from_millis(50)).await;
        backup.insert_values(&["successor"]).await
    };
    let (reply, _) = tokio::join!(backup.api.post(RESTORE_PATH, json!({"lsn": 1})), write);
    // The restore succeeds if the two requests do not overlap.
    if reply.json().get("restored_lsn").is_none() {
        reply.expect_error(409, "already_exists");
        assert_eq!(fixture.list_items("a").await, "successor");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn message_that_arrives_just_after_the_time_runs_once_whichever_state_is_selected() {
    let fixture = Fixture::start().await;
    let (lsn, time_ms) = (fixture.get_lsn().await, fixture.backup.take_time_ms().await);
    fixture.start_workflow("b", "payment", "pay", json!(["a", false]), "completed").await;
    let reply = fixture.backup.api.post(RESTORE_PATH, json!({"at": format_time(time_ms)})).await.expect_ok();
    let expected_kind = if reply["restored_lsn"] == lsn { "received" } else { "rewound" };
    assert_eq!(fixture.get_undone_work().await["workflows"][0]["kind"], expected_kind);
    assert_eq!(fixture.list_items("a").await, Value::Null);
    fixture.release(json!({expected_kind: "rerun"})).await.expect_ok();
    fixture.wait_for_items("credit").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn export_of_a_held_session_keeps_what_the_restore_has_undone() {
    let fixture = Fixture::start().await;
    let (api, lsn) = (&fixture.backup.api, fixture.get_lsn().await);
    fixture.start_workflow("a", "later", "post", json!("later"), "completed").await;
    fixture.restore(lsn).await;
    let (work, file) = (fixture.get_undone_work().await, export_session(api, "a").await);
    fixture.backup.delete_session().await;
    import_session(api, "a", KEEP, file).await.expect_ok();
    assert_eq!(fixture.get_undone_work().await, work);
    fixture.release(json!({"requested": "rerun"})).await.expect_ok();
    fixture.wait_for_items("later").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn state_in_any_tier_replaces_a_state_in_any_other() {
    const OPERATIONS: [&str; 3] = ["checkpoint", "promote", "offload"];
    let backup = BackupCluster::start().await;
    let (api, sum_sql) = (&backup.api, "SELECT json_array(count(*), max(hex(value))) FROM items");
    backup.insert_values(&["first"]).await;
    for (past_operation, current_operation) in
        OPERATIONS.into_iter().flat_map(|past| OPERATIONS.map(|current| (past, current)))
    {
        let lsn = api.transact("a", &[&build_bulk_insert(300)]).await.expect_ok()["lsn"].take();
        api.run_maintenance("a", past_operation).await;
        let expected = api.query_value("a", sum_sql).await;
        api.transact("a", &["DELETE FROM items", &build_bulk_insert(3_000)]).await.expect_ok();
        api.run_maintenance("a", current_operation).await;
        api.post(RESTORE_PATH, json!({"lsn": lsn})).await.expect_ok();
        assert_eq!(api.query_value("a", sum_sql).await, expected, "{past_operation}, {current_operation}");
        assert_eq!(api.query_value("a", "PRAGMA integrity_check").await, "ok");
        api.run_maintenance("a", "cleanup").await;
        assert_eq!(api.run_maintenance("a", "verify").await["ok"], true);
    }
    backup.wait_for_backup().await;
    assert_eq!(backup.list_problems().await, [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_that_cannot_list_what_it_undoes_is_refused() {
    let backup = BackupCluster::start_with(|config| config.limits.retention = Duration::from_millis(HOUR_MS)).await;
    let lsn = backup.insert_values(&["1", "2"]).await - 1;
    backup.api.post(RESTORE_PATH, json!({})).await.expect_error(400, "invalid_request");
    backup.api.post(RESTORE_PATH, json!({"lsn": lsn + 9})).await.expect_error(404, "not_found");
    backup.advance_to_next_base(3 * DAY_MS).await;
    backup.api.post(RESTORE_PATH, json!({"lsn": lsn})).await.expect_error(400, "invalid_request");
    assert_eq!(backup.api.query_value("a", LIST_SQL).await, "1,2");
    backup.api.post(RESTORE_PATH, json!({"lsn": lsn, "accept_unlisted": true})).await.expect_ok();
    assert_eq!(backup.api.query_value("a", LIST_SQL).await, "1");

    backup.run_in_gap(backup.delete_session()).await;
    backup.api.post(RESTORE_PATH, json!({"lsn": lsn})).await.expect_error(404, "not_found");
}

#[tokio::test(flavor = "multi_thread")]
async fn call_that_is_repeated_after_its_deadline_is_not_run_only_if_it_never_ran() {
    for (was_sent, expected_items) in [(true, json!(["debit", "credit"])), (false, json!(["debit,refund", null]))] {
        let fixture = Fixture::start().await;
        fixture.start_workflow("a", "payment", "transfer", Value::Null, "waiting").await;
        let lsn = fixture.get_lsn().await;
        if was_sent {
            fixture.send_signal("payment", "approval", Value::Null).await;
            fixture.wait_for_status("a", "payment", "completed").await;
        }
        fixture.restore(lsn).await;
        fixture.advance_clock(2 * HOUR_MS);
        fixture.send_signal("payment", "approval", Value::Null).await;
        fixture.release(json!({"rewound": "rerun", "signals": "redeliver"})).await.expect_ok();
        fixture.wait_for_status("a", "payment", "completed").await;
        assert_eq!(json!([fixture.list_items("a").await, fixture.list_items("b").await]), expected_items);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_that_loses_the_signals_of_an_earlier_run_is_refused_and_its_undo_repeats_none() {
    let fixture = Fixture::start().await;
    fixture.start_workflow("a", "collector", "collect", Value::Null, "waiting").await;
    fixture.send_item("1").await;
    let lsn = fixture.get_lsn().await;
    fixture.backup.run_in_gap(fixture.send_item("2")).await;
    fixture.send_item("3").await;
    let reply = fixture.restore_with_loss(lsn, "1 signals cannot be delivered again").await;
    assert_eq!(fixture.get_undone_work().await["signal_count"], 1);

    fixture.restore(reply["replaced_lsn"].as_u64().unwrap()).await;
    fixture.release(json!({"rewound": "rerun", "signals": "redeliver"})).await.expect_ok();
    fixture.send_item("4").await;
    assert_eq!(fixture.list_items("a").await, "1,2,3,4");
}

#[tokio::test(flavor = "multi_thread")]
async fn signals_of_a_later_run_are_delivered_again_even_if_an_earlier_one_was_equal() {
    let fixture = Fixture::start().await;
    fixture.start_workflow("a", "collector", "collect", Value::Null, "waiting").await;
    fixture.send_item("first").await;
    // The hold keeps the next signal in the inbox of the first run.
    fixture.restore(fixture.get_lsn().await).await;
    fixture.send_signal("collector", "item", json!("equal")).await;
    let lsn = fixture.get_lsn().await;
    fixture.release(json!({})).await.expect_ok();
    fixture.start_workflow("b", "forwarder", "forward", json!("equal"), "completed").await;
    fixture.wait_for_items("first,equal,equal").await;

    fixture.restore(lsn).await;
    assert_eq!(fixture.get_undone_work().await["signal_count"], 1);
    fixture.release(json!({"rewound": "rerun", "signals": "redeliver"})).await.expect_ok();
    assert_eq!(fixture.get_workflow_status("a", "collector").await, "paused");
    assert_eq!(fixture.list_items("a").await, "first");
    fixture.backup.api.post("/v1/sessions/a/workflows/collector/resume", json!({})).await.expect_ok();
    fixture.wait_for_items("first,equal,equal").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rerun_pauses_a_requested_workflow_whose_earlier_runs_it_would_skip() {
    let fixture = Fixture::start().await;
    let lsn = fixture.get_lsn().await;
    fixture.start_workflow("a", "nightly", "tick", json!(1), "waiting").await;
    fixture.backup.wait_for_backup().await;
    fixture.advance_clock(HOUR_MS + HOUR_MS / 2);
    fixture.wait_for_items("tick 1").await;
    fixture.wait_for_status("a", "nightly", "waiting").await;
    fixture.restore(lsn).await;
    fixture.release(json!({"requested": "rerun"})).await.expect_ok();
    let workflow = fixture.backup.api.get("/v1/sessions/a/workflows/nightly").await.expect_ok();
    assert_eq!(workflow["status"], "paused");
    assert!(workflow["error"].as_str().unwrap().contains("its earlier runs"), "{workflow}");
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_that_undoes_the_retry_of_a_callee_is_refused() {
    let fixture = Fixture::start().await;
    fixture.start_workflow("b", "caller", "request", Value::Null, "failed").await;
    let lsn = fixture.backup.insert_values(&["order"]).await;
    fixture.restore(lsn).await;
    let work = fixture.backup.api.get("/v1/sessions/a/held_work").await.expect_ok();
    assert_eq!(work.get("undone"), None);
    fixture.release(json!({})).await.expect_ok();

    fixture.backup.api.post("/v1/sessions/b/workflows/caller/retry", json!({})).await.expect_ok();
    fixture.wait_for_status("b", "caller", "completed").await;
    assert_eq!(fixture.list_items("a").await, "confirmed");
    fixture.restore_with_loss(lsn, "1 called workflows would stay failed").await;
    assert_eq!(fixture.list_items("a").await, "order");
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_of_a_deleted_session_can_be_corrected_and_keeps_what_arrived_since() {
    let fixture = Fixture::start().await;
    let lsn = fixture.backup.insert_values(&["1", "2"]).await;
    fixture.backup.delete_session().await;
    assert_eq!(fixture.restore(lsn - 1).await["replaced_lsn"], lsn);
    fixture.start_workflow("b", "payment", "pay", json!(["a", false]), "completed").await;
    for (lsn, expected_items) in [(lsn, "1,2,credit"), (lsn - 1, "1,credit")] {
        fixture.restore(lsn).await;
        fixture.release(json!({"received": "rerun"})).await.expect_ok();
        fixture.wait_for_items(expected_items).await;
    }

    // After a second delete, only the later incarnation knows the credit.
    let later_lsn = fixture.get_lsn().await;
    fixture.backup.delete_session().await;
    fixture.backup.api.post(RESTORE_PATH, json!({"lsn": lsn})).await.expect_error(400, "invalid_request");
    fixture.restore(later_lsn).await;
    fixture.restore(lsn).await;
    fixture.release(json!({"received": "rerun"})).await.expect_ok();
    fixture.wait_for_items("1,2,credit").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rerun_pauses_before_it_sends_a_message_with_another_input() {
    let fixture = Fixture::start().await;
    let lsn = fixture.get_lsn().await;
    fixture.backup.insert_values(&["mistake"]).await;
    fixture.start_workflow("a", "payment", "refer", Value::Null, "completed").await;
    // The second restore replaces a state in which the journal has no message.
    for _ in 0..2 {
        fixture.restore(lsn).await;
    }
    fixture.release(json!({"requested": "rerun"})).await.expect_ok();
    let workflow = fixture.backup.api.get("/v1/sessions/a/workflows/payment?wait_ms=60000").await.expect_ok();
    assert_eq!(fixture.list_items("b").await, "credit for 2");
    assert_eq!(workflow["status"], "paused");
    assert!(workflow["error"].as_str().unwrap().contains("does not repeat its message"), "{workflow}");

    fixture.backup.api.post("/v1/sessions/a/workflows/payment/resume", json!({})).await.expect_ok();
    fixture.wait_for_status("a", "payment", "completed").await;
    assert_eq!([fixture.list_items("a").await, fixture.list_items("b").await], ["debit", "credit for 2,credit for 1"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn rerun_pauses_before_it_refunds_a_call_whose_target_was_deleted_after_it_ran() {
    let fixture = Fixture::start().await;
    fixture.start_workflow("a", "payment", "transfer", Value::Null, "waiting").await;
    let lsn = fixture.get_lsn().await;
    fixture.send_signal("payment", "approval", Value::Null).await;
    fixture.wait_for_status("a", "payment", "completed").await;
    fixture.backup.api.send("DELETE", "/v1/sessions/b", None, "").await.expect_ok();
    fixture.restore(lsn).await;
    fixture.release(json!({"rewound": "rerun", "signals": "redeliver"})).await.expect_ok();
    let workflow = fixture.backup.api.get("/v1/sessions/a/workflows/payment?wait_ms=60000").await.expect_ok();
    assert_eq!([&workflow["status"], &fixture.list_items("a").await], ["paused", "debit"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn rerun_continues_a_workflow_that_only_an_undone_restore_had_paused() {
    let fixture = Fixture::start().await;
    let lsn = fixture.get_lsn().await;
    fixture.start_workflow("a", "dunning", "dun", Value::Null, "waiting").await;
    let replaced_lsn = fixture.restore(lsn).await["replaced_lsn"].as_u64().unwrap();
    fixture.send_signal("dunning", "paid", json!("paid")).await;
    fixture.restore(replaced_lsn).await;
    assert_eq!(fixture.get_undone_work().await["workflows"][0]["replaced_status"], "waiting");
    fixture.release(json!({"rewound": "rerun", "signals": "redeliver"})).await.expect_ok();
    fixture.wait_for_items("paid").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn repeated_send_whose_workflow_was_pruned_is_paused_in_its_target() {
    for (continues_as_new, is_release_late) in [(false, true), (false, false), (true, true), (true, false)] {
        let fixture = Fixture::start_with_short_retention().await;
        let api = &fixture.backup.api;
        fixture.start_workflow("a", "sender", "announce", json!(continues_as_new), "waiting").await;
        let lsn = fixture.get_lsn().await;
        let send_item = async |item| api.post("/v1/sessions/a/workflows/sender/signals/item", json!(item)).await;
        send_item("credit").await.expect_ok();
        wait_until(async || fixture.list_items("b").await == "credit").await;
        fixture.wait_for_empty_outbox().await;
        api.post(RESTORE_PATH, json!({"lsn": lsn, "accept_unlisted": true})).await.expect_ok();

        if is_release_late {
            fixture.prune_target().await;
        }
        fixture.release(json!({"rewound": "pause", "signals": "discard"})).await.expect_ok();
        api.post("/v1/sessions/a/workflows/sender/resume", json!({})).await.expect_ok();
        if !is_release_late {
            fixture.prune_target().await;
        }
        send_item("credit").await.expect_ok();
        wait_until(async || !fixture.list_target_workflows().await.is_empty()).await;
        let workflows = fixture.list_target_workflows().await;
        assert_eq!([&workflows[0]["status"], &fixture.list_items("b").await], ["paused", "credit"]);
        assert!(workflows[0]["error"].as_str().unwrap().contains("may have sent it before"), "{workflows:?}");

        // The run that the restore has replaced had sent nothing.
        if continues_as_new {
            send_item("new").await.expect_ok();
            wait_until(async || fixture.list_items("b").await == "credit,new").await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn send_after_the_import_of_an_old_export_is_paused_in_its_target_only_if_the_source_has_continued() {
    for has_source_continued in [true, false] {
        let fixture = Fixture::start_with_short_retention().await;
        let api = &fixture.backup.api;
        fixture.start_workflow("a", "sender", "announce", json!(false), "waiting").await;
        let send_item = async || api.post("/v1/sessions/a/workflows/sender/signals/item", json!("credit")).await;
        let file = export_session(api, "a").await;
        if has_source_continued {
            send_item().await.expect_ok();
            wait_until(async || fixture.list_items("b").await == "credit").await;
            fixture.wait_for_empty_outbox().await;
            fixture.prune_target().await;
        } else {
            fixture.advance_clock(2 * HOUR_MS);
        }
        fixture.backup.delete_session().await;
        import_session(api, "a", KEEP, file).await.expect_ok();
        fixture.release(json!({})).await.expect_ok();
        send_item().await.expect_ok();
        let count_sql = "SELECT count(*) FROM _quirelog_workflows WHERE id NOT NULL";
        wait_until(async || api.query("b", count_sql).await.json()["results"][0]["rows"][0][0] == 1).await;
        let workflows = fixture.list_target_workflows().await;
        let expected_status = if has_source_continued { "paused" } else { "completed" };
        assert_eq!([&workflows[0]["status"], &fixture.list_items("b").await], [expected_status, "credit"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn repeated_call_whose_workflow_was_pruned_has_an_unknown_outcome() {
    let fixture = Fixture::start_with_short_retention().await;
    fixture.start_workflow("a", "payment", "transfer", Value::Null, "waiting").await;
    let lsn = fixture.get_lsn().await;
    fixture.send_signal("payment", "approval", Value::Null).await;
    fixture.wait_for_status("a", "payment", "completed").await;
    fixture.restore(lsn).await;
    fixture.prune_target().await;
    fixture.release(json!({"rewound": "rerun", "signals": "redeliver"})).await.expect_ok();
    let workflow = fixture.backup.api.get("/v1/sessions/a/workflows/payment?wait_ms=60000").await.expect_ok();
    assert_eq!([fixture.list_items("a").await, fixture.list_items("b").await], ["debit", "credit"]);
    assert!(workflow["error"].as_str().unwrap().contains("no longer exists"), "{workflow}");
}

#[tokio::test(flavor = "multi_thread")]
async fn repeated_signal_gets_its_first_receipt_or_an_unknown_outcome() {
    for (has_receiver, is_pruned, expected_items) in [
        (true, false, json!([null, "credit"])),
        (true, true, json!(["unknown", "credit"])),
        (false, false, json!(["refused", null])),
    ] {
        let fixture = Fixture::start_with_short_retention().await;
        if has_receiver {
            fixture.start_workflow("b", "collector", "collect", Value::Null, "waiting").await;
        }
        fixture.start_workflow("a", "sender", "relay", Value::Null, "waiting").await;
        let lsn = fixture.get_lsn().await;
        fixture.send_signal("sender", "item", json!("credit")).await;
        fixture.wait_for_status("a", "sender", "completed").await;
        fixture.restore(lsn).await;
        if is_pruned {
            fixture.prune_target().await;
        }
        fixture.release(json!({"rewound": "rerun", "signals": "redeliver"})).await.expect_ok();
        fixture.wait_for_status("a", "sender", "completed").await;
        if has_receiver {
            fixture.wait_for_status("b", "collector", "waiting").await;
        }
        assert_eq!(json!([fixture.list_items("a").await, fixture.list_items("b").await]), expected_items);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn later_restores_never_rerun_a_cancelled_workflow() {
    let choices = json!({"rewound": "rerun", "signals": "redeliver"});
    for case in ["released", "within the hold", "cancelled in the hold"] {
        let fixture = Fixture::start().await;
        let cancel =
            async || fixture.backup.api.post("/v1/sessions/a/workflows/payment/cancel?force=true", json!({})).await;
        fixture.start_workflow("a", "payment", "pay", json!(["b", true]), "waiting").await;
        let mut lsn = fixture.get_lsn().await;
        if case == "cancelled in the hold" {
            fixture.send_signal("payment", "other", Value::Null).await;
        } else {
            cancel().await.expect_ok();
        }
        let reply = fixture.restore(lsn).await;
        match case {
            "released" => _ = fixture.release(choices.clone()).await.expect_ok(),
            "within the hold" => lsn = reply["lsn"].as_u64().unwrap(),
            _ => {
                cancel().await.expect_ok();
                fixture.restore(lsn).await;
                lsn = reply["replaced_lsn"].as_u64().unwrap();
            }
        }
        if case != "cancelled in the hold" {
            fixture.send_signal("payment", "approval", Value::Null).await;
        }
        fixture.restore(lsn).await;
        fixture.release(choices.clone()).await.expect_ok();
        assert_eq!(fixture.get_workflow_status("a", "payment").await, "paused", "{case}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn second_restore_lists_a_workflow_that_the_first_release_has_paused() {
    let fixture = Fixture::start().await;
    fixture.start_workflow("a", "dunning", "dun", Value::Null, "waiting").await;
    let lsn = fixture.get_lsn().await;
    fixture.backup.api.post("/v1/sessions/a/workflows/dunning/cancel?force=true", json!({})).await.expect_ok();
    for expected_status in ["cancelled", "paused"] {
        fixture.restore(lsn).await;
        assert_eq!(fixture.get_undone_work().await["workflows"][0]["replaced_status"], expected_status);
        fixture.release(json!({"rewound": "rerun"})).await.expect_ok();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn message_that_arrives_during_the_hold_follows_the_reruns() {
    let fixture = Fixture::start().await;
    let (api, lsn) = (&fixture.backup.api, fixture.get_lsn().await);
    let send_item = async |item: &str| {
        let body = json!({"name": "send_item", "input": item}).to_string();
        api.send("PUT", &format!("/v1/sessions/b/workflows/{item}?wait_ms=60000"), None, body).await.expect_ok();
        wait_until(async || api.query_value("b", "SELECT count(*) FROM _quirelog_workflow_outbox").await == 0).await;
    };
    let items = Vec::from_iter((0..42).map(|index| index.to_string()));
    for item in &items[..40] {
        send_item(item).await;
    }
    fixture.wait_for_items(&items[..40].join(",")).await;
    fixture.restore(lsn).await;
    send_item("40").await;
    fixture.release(json!({"received": "rerun"})).await.expect_ok();
    send_item("41").await;
    wait_until(async || api.query_value("a", "SELECT count(*) FROM items").await == 42).await;
    assert_eq!(fixture.list_items("a").await, items.join(","));
}

#[tokio::test(flavor = "multi_thread")]
async fn child_in_the_same_session_begins_when_its_parent_repeats_the_call() {
    let fixture = Fixture::start().await;
    let lsn = fixture.get_lsn().await;
    fixture.start_workflow("a", "invoice", "issue", Value::Null, "waiting").await;
    fixture.send_signal("invoice", "approval", Value::Null).await;
    fixture.wait_for_status("a", "invoice", "completed").await;
    // The second restore replaces a state in which the child awaits its parent.
    for _ in 0..2 {
        fixture.restore(lsn).await;
        let child_id = fixture.get_undone_work().await["workflows"][1]["id"].take();
        fixture.release(json!({"requested": "rerun", "received": "rerun", "signals": "discard"})).await.expect_ok();
        fixture.wait_for_status("a", "invoice", "waiting").await;
        assert_eq!(fixture.get_workflow_status("a", child_id.as_str().unwrap()).await, "paused");
    }

    fixture.backup.api.post("/v1/sessions/a/workflows/invoice/signals/approval", Value::Null).await.expect_ok();
    fixture.wait_for_status("a", "invoice", "completed").await;
    assert_eq!(fixture.list_items("a").await, "confirmed");
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_to_any_state_of_earlier_reruns_leaves_their_queue_runnable() {
    let fixture = Fixture::start().await;
    let rerun_from = async |lsn| {
        fixture.restore(lsn).await;
        let choices = json!({"rewound": "rerun", "requested": "rerun", "received": "rerun"});
        fixture.release(choices).await.expect_ok();
        let sql = "SELECT count(*) FROM _quirelog_workflows WHERE status != 'completed'";
        wait_until(async || fixture.backup.api.query_value("a", sql).await == 0).await;
    };
    let lsn = fixture.get_lsn().await;
    fixture.start_workflow("a", "parent", "send_item", json!("child"), "completed").await;
    fixture.wait_for_items("child").await;
    // The child has a lower key than these, and joins the queue while one of them runs.
    for index in 0..8 {
        fixture.start_workflow("a", &format!("later-{index}"), "post", json!("later"), "completed").await;
    }
    let released_lsn = fixture.get_lsn().await + 2;
    rerun_from(lsn).await;
    for lsn in released_lsn..fixture.get_lsn().await {
        fixture.start_workflow("a", &format!("new-{lsn}"), "post", json!("new"), "completed").await;
        rerun_from(lsn).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn signal_that_was_consumed_after_the_deadline_still_precedes_its_timeout() {
    let fixture = Fixture::start().await;
    fixture.start_workflow("a", "dunning", "dun", Value::Null, "waiting").await;
    let lsn = fixture.get_lsn().await;
    // The hold keeps the signal in the inbox until after the deadline.
    fixture.restore(lsn).await;
    fixture.send_signal("dunning", "paid", json!("paid")).await;
    fixture.advance_clock(2 * HOUR_MS);
    fixture.release(json!({})).await.expect_ok();
    fixture.wait_for_items("paid").await;

    fixture.restore(lsn).await;
    fixture.release(json!({"rewound": "rerun", "signals": "redeliver"})).await.expect_ok();
    fixture.wait_for_status("a", "dunning", "completed").await;
    assert_eq!(fixture.list_items("a").await, "paid");
}

#[tokio::test(flavor = "multi_thread")]
async fn signal_of_an_earlier_run_that_the_backup_lacks_refuses_the_restore_and_then_its_key() {
    let signal = json!({"id": "collector", "name": "item", "payload": "2"});
    for (route, body, expected_detail) in [
        ("transactions", json!({"statements": [], "workflows": {"signal": [signal]}}), "undone transactions sent them"),
        ("workflows/collector/signals/item", json!("2"), "1 signals cannot be delivered again"),
    ] {
        let fixture = Fixture::start().await;
        let path = format!("/v1/sessions/a/{route}");
        let send_signal = async || fixture.backup.api.send("POST", &path, Some("second"), body.to_string()).await;
        fixture.start_workflow("a", "collector", "collect", Value::Null, "waiting").await;
        fixture.send_item("1").await;
        let lsn = fixture.get_lsn().await;
        let consume_signal = async {
            send_signal().await.expect_ok();
            fixture.wait_for_items("1,2").await;
            fixture.wait_for_status("a", "collector", "waiting").await;
        };
        fixture.backup.run_in_gap(consume_signal).await;
        fixture.restore_with_loss(lsn, expected_detail).await;
        send_signal().await.expect_error(409, "idempotency_conflict");
    }
}

/// Each character of a pattern is the sender of one signal: a client, a transaction or a workflow.
#[tokio::test(flavor = "multi_thread")]
async fn signals_of_earlier_runs_are_delivered_again_in_their_order() {
    for (kept_pattern, undone_pattern) in [("c", "c"), ("c", "t"), ("ct", "ctwttc"), ("ctw", "tcwtt")] {
        let fixture = Fixture::start().await;
        let list_items = |count| Vec::from_iter((1..=count).map(|item: usize| (item % 4).to_string())).join(",");
        fixture.start_workflow("a", "collector", "collect", Value::Null, "waiting").await;
        let (pattern, mut lsn) = (format!("{kept_pattern}{undone_pattern}"), 0);
        for (count, sender) in (1..).zip(pattern.chars()) {
            let item = json!((count % 4).to_string());
            match sender {
                'c' => {
                    fixture.backup.api.post("/v1/sessions/a/workflows/collector/signals/item", item).await.expect_ok();
                }
                'w' => fixture.start_workflow("b", &format!("forward-{count}"), "forward", item, "completed").await,
                _ => {
                    let signal = json!({"id": "collector", "name": "item", "payload": item});
                    let body = json!({"statements": [], "workflows": {"signal": [signal]}});
                    fixture.backup.api.post("/v1/sessions/a/transactions", body).await.expect_ok();
                }
            }
            fixture.wait_for_items(&list_items(count)).await;
            fixture.wait_for_status("a", "collector", "waiting").await;
            if count == kept_pattern.len() {
                lsn = fixture.get_lsn().await;
            }
        }
        fixture.restore(lsn).await;
        assert_eq!(fixture.get_undone_work().await["signal_count"], undone_pattern.len(), "{pattern}");
        fixture.release(json!({"rewound": "rerun", "signals": "redeliver"})).await.expect_ok();
        fixture.wait_for_status("a", "collector", "paused").await;
        fixture.backup.api.send("POST", "/v1/sessions/a/workflows/collector/resume", None, "").await.expect_ok();
        fixture.send_signal("collector", "item", json!("end")).await;
        wait_until(async || fixture.list_items("a").await.as_str().unwrap().ends_with("end")).await;
        assert_eq!(fixture.list_items("a").await, format!("{},end", list_items(pattern.len())));
    }
}

// The switch applies to one thread, so the runtime must have no other.
#[tokio::test]
async fn signal_that_a_transaction_of_the_previous_release_has_sent_to_an_earlier_run_is_delivered_again() {
    let fixture = Fixture::start().await;
    set_thread_switch(Switch::NoRestoreRecords, true);
    fixture.start_workflow("a", "collector", "collect", Value::Null, "waiting").await;
    fixture.send_item("1").await;
    let lsn = fixture.get_lsn().await;
    let body =
        json!({"statements": [], "workflows": {"signal": [{"id": "collector", "name": "item", "payload": "2"}]}});
    fixture.backup.api.post("/v1/sessions/a/transactions", body).await.expect_ok();
    set_thread_switch(Switch::NoRestoreRecords, false);
    let rows_sql = "SELECT count(*) FROM _quirelog_workflow_senders WHERE origin GLOB 'signalled:?*'";
    assert_eq!(fixture.backup.api.query_value("a", rows_sql).await, 0);
    fixture.wait_for_items("1,2").await;
    fixture.wait_for_status("a", "collector", "waiting").await;
    fixture.restore(lsn).await;
    assert_eq!(fixture.get_undone_work().await["signal_count"], 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn refusal_names_the_transactions_that_signalled_a_pruned_run_of_a_later_workflow() {
    for precedes_last_run in [true, false] {
        let fixture = Fixture::start().await;
        let lsn = fixture.get_lsn().await;
        fixture.start_workflow("a", "collector", "collect", Value::Null, "waiting").await;
        let mut lost_lsns = Vec::new();
        for item in ["1", "2"] {
            if precedes_last_run {
                lost_lsns.push(fixture.send_item_in_transaction(item).await);
            } else {
                fixture.send_item(item).await;
                let sql = "SELECT max(lsn) FROM _quirelog_journal WHERE kind = 'workflow_signal'";
                lost_lsns.push(fixture.backup.api.query_value("a", sql).await);
            }
        }
        fixture.send_item_in_transaction("3").await;
        fixture.restore_with_loss(lsn, &format!("at the LSNs [{}, {}]; choose", lost_lsns[0], lost_lsns[1])).await;
        assert_eq!(fixture.get_undone_work().await["signal_count"], 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_undoes_a_transaction_that_started_and_signalled_the_first_workflow() {
    let fixture = Fixture::start().await;
    let lsn = fixture.get_lsn().await;
    let workflows = json!({
        "start": [{"id": "collector", "name": "collect", "input": null}],
        "signal": [{"id": "collector", "name": "item", "payload": "1"}],
    });
    let body = json!({"statements": [], "workflows": workflows});
    let reply = fixture.backup.api.post("/v1/sessions/a/transactions", body).await.expect_ok();
    fixture.send_item_in_transaction("2").await;
    fixture.send_item_in_transaction("3").await;
    fixture.restore_with_loss(lsn, &format!("at the LSNs [{}, ", reply["lsn"])).await;
}

/// See journal/bug-restore-drops-signals-of-later-workflow.md.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the refusal names the signal again")]
async fn known_issue_second_restore_names_no_signal_that_the_first_one_has_named() {
    let fixture = Fixture::start().await;
    let lsn = fixture.get_lsn().await;
    fixture.start_workflow("a", "collector", "collect", Value::Null, "waiting").await;
    let named_lsn = fixture.send_item_in_transaction("1").await;
    fixture.send_item_in_transaction("2").await;
    fixture.send_item_in_transaction("3").await;
    fixture.restore_with_loss(lsn, &format!("at the LSNs [{named_lsn}, ")).await;
    fixture.release(json!({"requested": "rerun", "signals": "redeliver"})).await.expect_ok();
    fixture.wait_for_status("a", "collector", "paused").await;
    fixture.send_signal_in_transaction("collector", "item", "4").await;
    let refusal = fixture.backup.api.post(RESTORE_PATH, json!({"lsn": lsn})).await.expect_error(400, "invalid_request");
    let is_named = refusal["detail"].as_str().unwrap().contains(&format!("at the LSNs [{named_lsn}, "));
    assert!(!is_named, "the refusal names the signal again");
}

#[tokio::test(flavor = "multi_thread")]
async fn accepted_loss_delivers_no_signal_of_a_transaction_that_the_refusal_has_named() {
    for is_started_later in [false, true] {
        let fixture = Fixture::start().await;
        let first_lsn = fixture.get_lsn().await;
        fixture.start_workflow("a", "collector", "collect", Value::Null, "waiting").await;
        let lsn = if is_started_later { first_lsn } else { fixture.get_lsn().await };
        fixture.run_in_unreadable_gap(fixture.send_item_in_transaction("1")).await;
        fixture.send_item_in_transaction("2").await;
        let last_lsn = fixture.send_item_in_transaction("3").await;
        fixture.restore_with_loss(lsn, &format!("the last at the LSNs [{last_lsn}]")).await;
        assert_eq!(fixture.get_undone_work().await["signal_count"], 0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn gap_before_the_first_continue_as_new_of_a_schedule_does_not_refuse_the_restore() {
    let fixture = Fixture::start().await;
    fixture.start_workflow("a", "nightly", "tick", json!(1), "waiting").await;
    let lsn = fixture.get_lsn().await;
    fixture.run_in_unreadable_gap(fixture.backup.insert_values(&["1", "2"])).await;
    fixture.advance_clock(HOUR_MS + HOUR_MS / 2);
    fixture.wait_for_items("1,2,tick 1").await;
    fixture.wait_for_status("a", "nightly", "waiting").await;
    fixture.restore(lsn).await;
}

/// Both signals of `names` arrive before the workflow races them. Returns its decision before and after a restore.
async fn rerun_race_of_signals(names: [&str; 2], uses_transactions: bool) -> [Value; 2] {
    let fixture = Fixture::start().await;
    let wait_for_decision = async || {
        wait_until(async || !fixture.list_items("a").await.is_null()).await;
        fixture.list_items("a").await
    };
    fixture.start_workflow("a", "invoice", "decide", Value::Null, "waiting").await;
    let lsn = fixture.get_lsn().await;
    for name in names.into_iter().chain(["start"]) {
        if uses_transactions {
            fixture.send_signal_in_transaction("invoice", name, name).await;
        } else {
            fixture.send_signal("invoice", name, json!(name)).await;
        }
        fixture.advance_clock(10);
    }
    let first_decision = wait_for_decision().await;
    fixture.restore(lsn).await;
    fixture.release(json!({"rewound": "rerun", "signals": "redeliver"})).await.expect_ok();
    [first_decision, wait_for_decision().await]
}

#[tokio::test(flavor = "multi_thread")]
async fn redelivered_signals_of_different_names_keep_their_order() {
    for names in [["approve", "reject"], ["reject", "approve"]] {
        assert_eq!(rerun_race_of_signals(names, false).await, [names[0]; 2]);
    }
}

/// See `journal/bug-redelivery-reorders-signal-names.md`.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the rerun took the second signal")]
async fn known_issue_redelivered_signals_of_transactions_keep_their_order() {
    let decisions = rerun_race_of_signals(["approve", "reject"], true).await;
    assert!(decisions != ["approve", "reject"], "the rerun took the second signal");
    assert_eq!(decisions, ["approve"; 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn state_of_a_lost_history_is_refused() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["1"]).await;
    let surviving_ms = backup.take_time_ms().await;
    backup.wait_for_backup().await;
    let survivor = backup.cluster.store.copy_shard(backup.shard);
    backup.insert_values(&["lost"]).await;
    let reused_lsn_ms = backup.take_time_ms().await;
    backup.insert_values(&["lost"; 5]).await;
    let unused_lsn_ms = backup.take_time_ms().await;
    backup.wait_for_backup().await;
    backup.cluster.store.recover_shard(backup.shard, survivor);
    backup.wait_for_backup().await;
    insert_after_recovery(&backup, "2").await;
    assert_eq!(backup.list_values_at_time(reused_lsn_ms).await, "1,lost");

    for time_ms in [reused_lsn_ms, unused_lsn_ms] {
        let reply = backup.api.post(RESTORE_PATH, json!({"at": format_time(time_ms)})).await;
        let refusal = reply.expect_error(400, "invalid_request");
        assert!(refusal["detail"].as_str().unwrap().contains("of the shard has lost"), "{refusal}");
    }
    assert_eq!(backup.api.query_value("a", LIST_SQL).await, "1,2");
    backup.api.post(RESTORE_PATH, json!({"at": format_time(surviving_ms)})).await.expect_ok();
    assert_eq!(backup.api.query_value("a", LIST_SQL).await, "1");
}

// The switch applies to one thread, so the runtime must have no other.
#[tokio::test]
async fn rerun_of_journal_version_1_keeps_its_version_and_its_keys() {
    let fixture = Fixture::start().await;
    let lsn = fixture.get_lsn().await;
    set_thread_switch(Switch::Version1Runs, true);
    fixture.start_workflow("a", "payment", "pay", json!(["b", false]), "completed").await;
    set_thread_switch(Switch::Version1Runs, false);
    fixture.restore(lsn).await;
    fixture.release(json!({"requested": "rerun"})).await.expect_ok();
    fixture.wait_for_status("a", "payment", "completed").await;
    let keys = fixture.call_keys.lock().clone();
    assert_eq!(keys, [keys[0].as_str(); 2]);
    assert_eq!(fixture.backup.api.get("/v1/sessions/a/workflows/payment").await.json()["journal_version"], 1);
}

#[tokio::test]
async fn restore_to_a_run_whose_successors_were_not_counted_is_refused() {
    let fixture = Fixture::start().await;
    let api = &fixture.backup.api;
    set_thread_switch(Switch::Version1Runs, true);
    fixture.start_workflow("a", "nightly", "tick", json!(1), "waiting").await;
    let lsn = fixture.get_lsn().await;
    fixture.backup.wait_for_backup().await;
    fixture.advance_clock(HOUR_MS + HOUR_MS / 2);
    fixture.wait_for_items("tick 1").await;
    fixture.wait_for_status("a", "nightly", "waiting").await;
    set_thread_switch(Switch::Version1Runs, false);

    fixture.restore_with_loss(lsn, "1 workflows could not be resumed").await;
    fixture.release(json!({"rewound": "rerun"})).await.expect_ok();
    api.post("/v1/sessions/a/workflows/nightly/resume", json!({})).await.expect_error(400, "invalid_request");
    assert_eq!(fixture.get_workflow_status("a", "nightly").await, "paused");
}

#[tokio::test]
async fn script_of_journal_version_1_binds_an_array_in_the_order_of_first_appearance() {
    let fixture = Fixture::start().await;
    let statement = json!({"sql": "INSERT INTO items VALUES ($2 || $1)", "params": ["a", "b"]});
    let cast = json!({"sql": "INSERT INTO items VALUES ($1::int)", "params": [7]});
    for (id, is_version_1, statements) in [("old", true, json!([statement, cast])), ("new", false, json!([statement]))]
    {
        set_thread_switch(Switch::Version1Runs, is_version_1);
        let script = json!({"steps": [{"signal": "due", "statements": statements}]});
        fixture.start_workflow("a", id, "sql_script", script, "waiting").await;
    }
    for id in ["old", "new"] {
        fixture.send_signal(id, "due", Value::Null).await;
        fixture.wait_for_status("a", id, "completed").await;
    }
    assert_eq!(fixture.list_items("a").await, "ab,7,ba");
}

/// See `journal/bug-stored-script-binds-other-values.md`.
#[tokio::test]
#[should_panic(expected = "is still open at the end of the step")]
async fn known_issue_script_of_journal_version_1_may_leave_a_savepoint_open() {
    let fixture = Fixture::start().await;
    set_thread_switch(Switch::Version1Runs, true);
    let statements = json!([{"sql": "SAVEPOINT posting"}, {"sql": "INSERT INTO items VALUES ('a')"}]);
    let script = json!({"steps": [{"signal": "due", "statements": statements}]});
    fixture.start_workflow("a", "old", "sql_script", script, "waiting").await;
    fixture.send_signal("old", "due", Value::Null).await;
    let get_workflow = async || fixture.backup.api.get("/v1/sessions/a/workflows/old").await.json();
    wait_until(async || matches!(get_workflow().await["status"].as_str(), Some("completed" | "failed"))).await;
    assert_eq!(get_workflow().await["error"], Value::Null);
    assert_eq!(fixture.list_items("a").await, "a");
}

/// The release of a restored shard sends such a message.
#[tokio::test(flavor = "multi_thread")]
async fn signal_with_its_first_time_precedes_a_timeout_that_has_passed_since() {
    let fixture = Fixture::start().await;
    fixture.start_workflow("a", "dunning", "dun", Value::Null, "waiting").await;
    let sent_at_ms = fixture.backup.take_time_ms().await;
    fixture.restore(fixture.get_lsn().await).await;
    fixture.advance_clock(2 * HOUR_MS);
    let signal = json!({
        "id": "0194bc0e-0000-7000-8000-000000000000", "workflow_id": "dunning", "name": "paid", "payload": "\"paid\"",
        "sender": {"session": "b", "workflow_key": 1}, "binding": {"after": 0}, "sent_at_ms": sent_at_ms,
    });
    let batch = json!({"origin": "sender", "messages": [[1, {"signal": signal}]]});
    fixture.backup.api.post("/v1/sessions/a/workflow-messages", batch).await.expect_ok();
    fixture.release(json!({})).await.expect_ok();
    fixture.wait_for_status("a", "dunning", "completed").await;
    assert_eq!(fixture.list_items("a").await, "paid");
}

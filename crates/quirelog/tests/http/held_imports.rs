//! A session that is imported with `engine_state=keep` is held until its release.

use std::sync::atomic::Ordering;
use std::time::Duration;

use quirelog::jiff::Timestamp;
use quirelog::{App, Context};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::harness::{Api, Cluster, wait_until};
use crate::restore::{KEEP, edit_file, export_session, import_session, release_session, restore_session};

const MINUTE_MS: u64 = 60_000;
const LEDGERS: [&str; 4] = ["a", "b", "c", "d"];
const TRANSFER_COUNT: u32 = 12;
/// Every deadline of a transfer is before this minute.
const END_MINUTE: u64 = 60;
/// Changes with every step of a workflow, and with every message that is acknowledged.
const PROGRESS_SQL: &str = "SELECT json_array((SELECT count(*) FROM items), \
    (SELECT count(*) FROM _quirelog_workflow_journal), (SELECT min(sequence) FROM _quirelog_workflow_outbox))";
const IS_IDLE_SQL: &str = "SELECT NOT EXISTS (SELECT 1 FROM _quirelog_workflow_outbox) AND NOT EXISTS (SELECT 1 \
    FROM _quirelog_workflows WHERE status = 'running' OR status = 'waiting' AND wake_at_ms <= {now_ms})";

#[derive(Serialize, Deserialize)]
struct Transfer {
    id: u32,
    target: String,
    awaits_reply: bool,
    debit_at: Timestamp,
    send_at: Timestamp,
    credit_at: Timestamp,
}

async fn post_item(context: &Context, item: String) -> quirelog::Result<usize> {
    context.transact("post", |db| Ok(db.execute("INSERT INTO items VALUES (?1)", [&item])?)).await
}

fn create_app() -> App {
    let transfer = async |context: Context, transfer: Transfer| {
        context.sleep_until("debit", transfer.debit_at).await?;
        post_item(&context, format!("debit {}", transfer.id)).await?;
        context.sleep_until("send", transfer.send_at).await?;
        match transfer.awaits_reply {
            true => {
                context.with_session_creation().call::<usize>(&transfer.target, "credit", &transfer).await.map(drop)
            }
            false => context.with_session_creation().send(&transfer.target, "credit", &transfer).await.map(drop),
        }
    };
    let credit = async |context: Context, transfer: Transfer| {
        context.sleep_until("credit", transfer.credit_at).await?;
        post_item(&context, format!("credit {}", transfer.id)).await
    };
    App::new().workflow("transfer", transfer).workflow("credit", credit)
}

/// Waits until no ledger has a message or a due workflow. A second equal reading shows that none was in between two ledgers.
async fn wait_until_idle(cluster: &Cluster, ledgers: &[&str]) {
    let api = cluster.api(0);
    let mut last_lsns = Vec::new();
    wait_until(async || {
        let now_ms = Timestamp::now().as_millisecond() as u64 + cluster.clock.offset_ms.load(Ordering::Relaxed);
        let (sql, mut lsns, mut is_idle) = (IS_IDLE_SQL.replace("{now_ms}", &now_ms.to_string()), Vec::new(), true);
        for ledger in ledgers {
            let reply = api.query(ledger, &sql).await;
            is_idle &= reply.get_first_value() == 1;
            lsns.push(reply.json()["lsn"].as_u64().unwrap());
        }
        std::mem::replace(&mut last_lsns, lsns.clone()) == lsns && is_idle
    })
    .await;
}

async fn start_random_transfers(cluster: &Cluster, random: &mut StdRng) {
    for ledger in LEDGERS {
        cluster.create_ledger(ledger, 0).await;
    }
    let now = Timestamp::now();
    for id in 0..TRANSFER_COUNT {
        // A deadline is half a minute from every time that the test sets.
        let mut deadlines = [(); 3]
            .map(|()| now + Duration::from_millis(random.random_range(0..END_MINUTE) * MINUTE_MS + MINUTE_MS / 2));
        deadlines.sort();
        let ([debit_at, send_at, credit_at], target) =
            (deadlines, LEDGERS[random.random_range(0..LEDGERS.len())].into());
        let input = Transfer { id, target, awaits_reply: random.random(), debit_at, send_at, credit_at };
        let path = format!("/v1/sessions/{}/workflows/{id}", LEDGERS[id as usize % LEDGERS.len()]);
        cluster
            .api(0)
            .send("PUT", &path, None, json!({"name": "transfer", "input": input}).to_string())
            .await
            .expect_ok();
    }
}

/// Moves ledgers with random transfers to another cluster, and returns all items once the transfers have ended. Unless the
/// source `is_idle`, its clock advances between the exports.
async fn move_random_ledgers(seed: u64, is_idle: bool) -> Vec<String> {
    let mut random = StdRng::seed_from_u64(seed);
    let source = Cluster::start_app(1, create_app, |_| {}).await;
    start_random_transfers(&source, &mut random).await;
    let mut export_minutes = LEDGERS.map(|_| random.random_range(0..END_MINUTE));
    if is_idle {
        export_minutes = [export_minutes[0]; LEDGERS.len()];
    }
    let (mut schedule, mut exports) = (Vec::from_iter(export_minutes.into_iter().zip(LEDGERS)), Vec::new());
    schedule.sort();
    for (minute, ledger) in schedule {
        source.clock.offset_ms.store(minute * MINUTE_MS, Ordering::Relaxed);
        if is_idle || random.random() {
            wait_until_idle(&source, &LEDGERS).await;
        }
        exports.push((ledger, export_session(&source.api(0), ledger).await));
    }

    let cluster = Cluster::start_app(2, create_app, |_| {}).await;
    let api = cluster.api(0);
    cluster.clock.offset_ms.store(END_MINUTE * MINUTE_MS, Ordering::Relaxed);
    exports.shuffle(&mut random);
    let mut held_ledgers = Vec::new();
    for (ledger, file) in exports {
        let db = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&db, &file).unwrap();
        let progress =
            rusqlite::Connection::open(&db).unwrap().query_row(PROGRESS_SQL, [], |row| row.get::<_, String>(0));
        held_ledgers.push((ledger, progress.unwrap()));
        import_session(&api, ledger, KEEP, file).await.expect_ok();
    }
    held_ledgers.shuffle(&mut random);
    let mut released_ledgers = Vec::new();
    while let Some((ledger, _)) = held_ledgers.last() {
        for (held_ledger, exported_progress) in &held_ledgers {
            let progress = api.query_value(held_ledger, PROGRESS_SQL).await;
            // A held ledger answers a request for a reply, which then waits in its outbox.
            let progress = progress.as_str().unwrap();
            let expected_prefix = exported_progress.trim_end_matches("null]");
            assert!(
                progress.starts_with(expected_prefix),
                "seed {seed}: {held_ledger} went from {exported_progress} to {progress}"
            );
        }
        release_session(&api, ledger).await;
        released_ledgers.push(*ledger);
        held_ledgers.pop();
        wait_until_idle(&cluster, &released_ledgers).await;
    }

    let mut items = Vec::new();
    for ledger in LEDGERS {
        // A call whose callee is missing from the target's export has an unknown outcome.
        let statuses = if is_idle { "('completed')" } else { "('completed', 'failed')" };
        let sql = format!("SELECT count(*) FROM _quirelog_workflows WHERE status NOT IN {statuses}");
        wait_until(async || api.query_value(ledger, &sql).await == 0).await;
        let rows = api.query_value(ledger, "SELECT json_group_array(value) FROM items").await;
        items.extend(serde_json::from_str::<Vec<String>>(rows.as_str().unwrap()).unwrap());
    }
    items.sort();
    items
}

fn list_expected_items(kinds: &[&str]) -> Vec<String> {
    let mut items: Vec<_> =
        kinds.iter().flat_map(|kind| (0..TRANSFER_COUNT).map(move |id| format!("{kind} {id}"))).collect();
    items.sort();
    items
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_exports_run_nothing_before_their_release_and_each_step_once_after_it() {
    let runs = (0..12).map(|seed| async move { (seed, move_random_ledgers(seed, true).await) });
    for (seed, items) in futures::future::join_all(runs).await {
        assert_eq!(items, list_expected_items(&["credit", "debit"]), "seed {seed}");
    }
}

/// The stated limit: a credit is lost if its target's export precedes the message and its sender's export follows it.
#[tokio::test(flavor = "multi_thread")]
async fn exports_from_different_times_run_nothing_before_their_release_and_can_lose_a_message_but_repeat_none() {
    let runs = (100..112).map(|seed| async move { (seed, move_random_ledgers(seed, false).await) });
    let mut lost_count = 0;
    for (seed, items) in futures::future::join_all(runs).await {
        assert!(items.is_sorted_by(|first, second| first < second), "seed {seed} repeated a step: {items:?}");
        assert!(items.ends_with(&list_expected_items(&["debit"])), "seed {seed}: {items:?}");
        lost_count += 2 * TRANSFER_COUNT as usize - items.len();
    }
    assert!(lost_count > 0, "every set of exports was a consistent cut");
}

async fn start_script(api: &Api, session: &str, id: &str, wait: Value) -> Value {
    let mut step = wait;
    step["statements"] = json!([{"sql": format!("INSERT INTO items VALUES ('{id}')")}]);
    let body = json!({"name": "sql_script", "input": {"steps": [step]}}).to_string();
    api.send("PUT", &format!("/v1/sessions/{session}/workflows/{id}"), None, body).await.expect_ok()
}

async fn list_held_sessions(api: &Api) -> Vec<Value> {
    let page = api.get("/v1/sessions?workflows=held").await.expect_ok();
    page["sessions"].as_array().unwrap().iter().map(|session| session["id"].clone()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn held_session_takes_requests_and_survives_a_failover_but_runs_no_workflow() {
    let mut cluster = Cluster::start(2).await;
    let api = cluster.api(1);
    cluster.create_ledger("source", 1).await;
    start_script(&api, "source", "timer", json!({"sleep_ms": MINUTE_MS})).await;
    start_script(&api, "source", "signal", json!({"signal": "go"})).await;
    wait_until_idle(&cluster, &["source"]).await;
    import_session(&api, "a", KEEP, export_session(&api, "source").await).await.expect_ok();
    cluster.move_session("a", 0).await;

    api.transact("a", &["INSERT INTO items VALUES ('transaction')"]).await.expect_ok();
    api.post("/v1/sessions/a/workflows/signal/signals/go", Value::Null).await.expect_ok();
    let workflow = start_script(&api, "a", "new", json!({})).await;
    assert_eq!(workflow["waiting_for"], json!([{"kind": "release", "name": "sql_script"}]));
    cluster.crash_node(0);
    api.run_maintenance("a", "vacuum").await;
    cluster.clock.offset_ms.store(2 * MINUTE_MS, Ordering::Relaxed);
    wait_until_idle(&cluster, &["source"]).await;

    let items_sql = "SELECT group_concat(value ORDER BY value) FROM items";
    assert_eq!(api.query_value("a", items_sql).await, "transaction");
    let status = api.get_status("a").await;
    assert_eq!((&status["is_held"], &status["wake_at"]), (&json!(true), &Value::Null));
    assert_eq!(list_held_sessions(&api).await, ["a"]);
    let held_work = api.get("/v1/sessions/a/held_work").await.expect_ok();
    assert_eq!(held_work, json!({"is_held": true, "workflow_count": 3, "targets": []}));

    for _ in 0..2 {
        release_session(&api, "a").await;
    }
    wait_until(async || api.query_value("a", items_sql).await == "new,signal,timer,transaction").await;
    assert_eq!(api.get_status("a").await["is_held"], false);
    assert_eq!(list_held_sessions(&api).await, [""; 0]);
    assert_eq!(api.get("/v1/sessions/a/held_work").await.expect_ok()["is_held"], false);
}

#[tokio::test(flavor = "multi_thread")]
async fn export_of_unfinished_work_that_records_no_session_id_needs_accept_repeats() {
    let cluster = Cluster::start(1).await;
    let api = cluster.api(0);
    cluster.create_ledger("source", 0).await;
    start_script(&api, "source", "w", json!({"signal": "go"})).await;
    let file = edit_file(&export_session(&api, "source").await, "DELETE FROM _quirelog_workflow_inputs WHERE key = 0");
    let problem = import_session(&api, "a", KEEP, file.clone()).await.expect_error(400, "invalid_request");
    assert!(problem["detail"].as_str().unwrap().contains("accept_repeats=true"), "{problem}");
    import_session(&api, "a", "?engine_state=drop&accept_repeats=true", file.clone())
        .await
        .expect_error(400, "invalid_request");
    api.get("/v1/sessions/a").await.expect_error(404, "not_found");

    let finished_file = edit_file(&file, "UPDATE _quirelog_workflows SET status = 'completed'");
    import_session(&api, "finished", KEEP, finished_file).await.expect_ok();
    restore_session(&api, "a", file).await;
    api.post("/v1/sessions/a/workflows/w/signals/go", Value::Null).await.expect_ok();
    assert_eq!(api.get("/v1/sessions/a/workflows/w?wait_ms=50000").await.expect_ok()["status"], "completed");
}

//! This release finishes the workflows in `data/workflows-02f3a14-*.sqlite`, two exports that release 02f3a14 wrote at
//! cluster version 4. A change that fails these tests breaks sleeping workflows: add new files instead of rewriting those.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use quirelog::jiff::Timestamp;
use quirelog::workflow::{Attempt, RetryPolicy, Winner, join, join_all, race};
use quirelog::{App, Context, Error, Result};
use serde_json::{Value, json};

use crate::harness::{Api, Cluster, wait_until};
use crate::restore::{export_session, import_session, release_session};

const SESSION: &str = "acme";
const SUPPLIER: &str = "supplier";
const HOUR: Duration = Duration::from_secs(3_600);
/// No timer of the files expires by the real clock.
const LONG_DELAY: Duration = Duration::from_secs(50 * 365 * 86_400);

/// While set, the payments with an odd index fail.
static IS_WRITING_FIXTURE: AtomicBool = AtomicBool::new(false);
static IS_SUPPLIER_LOCKED: AtomicBool = AtomicBool::new(false);

/// The result and the error of an attempt are both `"{index} {key}"`, so the journal shows which key each branch had.
async fn pay(context: &Context, index: u32) -> Result<String> {
    let policy = RetryPolicy { initial_backoff: LONG_DELAY, max_backoff: LONG_DELAY, ..RetryPolicy::default() };
    let send_payment = async |attempt: Attempt| {
        let receipt = format!("{index} {}", attempt.idempotency_key());
        let is_failure = index % 2 == 1 && IS_WRITING_FIXTURE.load(Ordering::Relaxed);
        if is_failure { Err(Error::new(receipt)) } else { Ok(receipt) }
    };
    context.run_with_policy("pay", policy, send_payment).await
}

/// Fails while the table `locks` has this workflow's id.
async fn post(context: &Context, index: u32) -> Result<()> {
    let row = (context.workflow_id(), index);
    let insert =
        context.transact("post", |db| Ok(db.execute("INSERT INTO postings VALUES (?1, ?2)", row).map(|_| index)?));
    assert_eq!(insert.await?, index);
    Ok(())
}

async fn pay_and_post(context: &Context, index: u32) -> Result<String> {
    // The payments of concurrent branches do not start in the order of the branches.
    if index.is_multiple_of(3) {
        context.now().await;
    }
    let receipt = pay(context, index).await?;
    post(context, index).await.map(|()| receipt)
}

/// Runs the program that is named by the workflow's id, and returns the receipts of its payments by index.
async fn run_program(context: Context, (): ()) -> Result<Vec<String>> {
    let context = &context;
    let pay_all = |count| (0..count).map(|index| pay_and_post(context, index));
    match context.workflow_id() {
        "sequential" => {
            let first = pay_and_post(context, 0).await?;
            context.random_uuid().await;
            context.sleep("term", LONG_DELAY).await?;
            Ok(vec![first, pay_and_post(context, 1).await?])
        }
        "between-attempts" => Ok(vec![pay_and_post(context, 0).await?, pay_and_post(context, 1).await?]),
        "narrow-join" => join_all(pay_all(6)).await.into_iter().collect(),
        "wide-join" => join_all(pay_all(40)).await.into_iter().collect(),
        "nested-race" => {
            let payments = join(pay_and_post(context, 0), join(pay_and_post(context, 1), pay_and_post(context, 2)));
            match race(payments, context.wait_for_signal_with_timeout::<()>("abort", 2 * LONG_DELAY)).await {
                Winner::First((first, (second, third))) => Ok(vec![first?, second?, third?]),
                Winner::Second(_) => Err(Error::new("aborted")),
            }
        }
        "futures-try-join" => futures::future::try_join_all(pay_all(6)).await,
        "tokio-join" => {
            let (first, second, third) =
                tokio::join!(pay_and_post(context, 0), pay_and_post(context, 1), pay_and_post(context, 2));
            Ok(vec![first?, second?, third?])
        }
        "stream" => {
            let mut receipts = vec![String::new(); 12];
            let payments = stream::iter(0..12).map(|index| async move { (index, pay(context, index).await) });
            let mut payments = payments.buffer_unordered(8);
            while let Some((index, receipt)) = payments.next().await {
                receipts[index as usize] = receipt?;
                post(context, index).await?;
            }
            Ok(receipts)
        }
        "shared" => {
            let rate = context.transact("rate", |_| Ok(7)).boxed().shared();
            let pay_at_rate = async |index| rate.clone().await.and(pay_and_post(context, index).await);
            let (first, second, third) = tokio::join!(pay_at_rate(0), pay_at_rate(1), pay_at_rate(2));
            Ok(vec![first?, second?, third?])
        }
        "held-wait" => {
            let (mut stop, mut receipts) = (pin!(context.wait_for_signal::<()>("continue")), Vec::new());
            while let Winner::Second(receipt) = race(&mut stop, pay_and_post(context, receipts.len() as u32 * 2)).await
            {
                receipts.push(receipt?);
                context.sleep("period", LONG_DELAY).await?;
            }
            Ok(receipts)
        }
        "peeked-wait" => {
            let (mut stop, mut receipts) = (pin!(context.wait_for_signal::<()>("continue")), Vec::new());
            while (&mut stop).now_or_never().is_none() {
                receipts.push(pay_and_post(context, receipts.len() as u32 * 2).await?);
                context.sleep("period", LONG_DELAY).await?;
            }
            Ok(receipts)
        }
        "markers" => {
            let payments = (0..6).map(|index| async move {
                if index < 3 {
                    assert_eq!(context.version("screening", 2).await, 2);
                }
                pay_and_post(context, index).await
            });
            join_all(payments).await.into_iter().collect()
        }
        "cancelled" => {
            let payments = (0..4).map(|index| async move {
                assert!(context.wait_for_signal::<()>("never").await.is_err_and(|error| error.is_cancelled()));
                pay_and_post(context, index).await
            });
            join_all(payments).await.into_iter().collect()
        }
        "failed" | "failed-twice" => Ok(vec![pay_and_post(context, 0).await?]),
        "failed-call" => {
            context.call::<()>(SUPPLIER, "post_credit", &()).await?;
            Ok(vec![pay_and_post(context, 0).await?])
        }
        "deadline-pause" => {
            let deadline = context.now().await + HOUR;
            let receipt = pay_and_post(context, 0).await?;
            let call = context.call::<()>(SUPPLIER, "await_approval", &());
            match race(call, context.sleep_until("deadline", deadline)).await {
                Winner::First(_) => Err(Error::new("the call won against a deadline that had passed")),
                Winner::Second(expiry) => expiry.map(|()| vec![receipt]),
            }
        }
        "ignored-timer" => {
            let ignored_timer = context.sleep("deadline", HOUR).then(|_| std::future::pending::<()>());
            let Winner::First(receipt) = race(pay_and_post(context, 0), ignored_timer).await else { unreachable!() };
            let receipt = receipt?;
            context.wait_for_signal::<()>("continue").await.map(|()| vec![receipt])
        }
        "pending-call" => {
            context.call::<()>(SUPPLIER, "await_approval", &()).await?;
            Ok(vec![pay_and_post(context, 0).await?])
        }
        "pending-outbox" => {
            context.send(SUPPLIER, "post_delivery", &1).await?;
            context.call::<()>(SUPPLIER, "post_delivery", &2).await?;
            Ok(vec![pay_and_post(context, 0).await?])
        }
        id => panic!("there is no program {id:?}"),
    }
}

/// Each program with its number of payments, and its status in the file.
const PROGRAMS: [(&str, usize, &str); 20] = [
    ("sequential", 2, "waiting"),
    ("between-attempts", 2, "waiting"),
    ("narrow-join", 6, "waiting"),
    ("wide-join", 40, "waiting"),
    ("nested-race", 3, "waiting"),
    ("futures-try-join", 6, "waiting"),
    ("tokio-join", 3, "waiting"),
    ("stream", 12, "waiting"),
    ("shared", 3, "waiting"),
    ("held-wait", 1, "waiting"),
    ("peeked-wait", 1, "waiting"),
    ("markers", 6, "waiting"),
    ("cancelled", 4, "waiting"),
    ("failed", 1, "failed"),
    ("failed-twice", 1, "failed"),
    ("failed-call", 1, "failed"),
    ("deadline-pause", 1, "paused"),
    ("ignored-timer", 1, "waiting"),
    ("pending-call", 1, "waiting"),
    ("pending-outbox", 1, "waiting"),
];

fn create_app() -> App {
    let lock_session = async |context: Context, (): ()| {
        let wait_for_release = |_: &_| {
            IS_SUPPLIER_LOCKED.store(true, Ordering::Relaxed);
            while IS_SUPPLIER_LOCKED.load(Ordering::Relaxed) {
                std::thread::sleep(Duration::from_millis(1));
            }
            Ok(())
        };
        context.transact("lock", wait_for_release).await
    };
    App::new()
        .workflow("program", run_program)
        .workflow("post_credit", async |context: Context, (): ()| post(&context, 0).await)
        .workflow("post_delivery", async |context: Context, index: u32| post(&context, index).await)
        .workflow("await_approval", async |context: Context, (): ()| context.wait_for_signal::<()>("continue").await)
        .workflow("lock_session", lock_session)
}

fn get_fixture_path(session: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/http/data/workflows-02f3a14-{session}.sqlite"))
}

async fn start_cluster() -> Cluster {
    Cluster::start_app(1, create_app, |config| config.limits.retention = 4 * LONG_DELAY).await
}

fn format_path(session: &str, suffix: &str) -> String {
    format!("/v1/sessions/{session}/workflows{suffix}")
}

async fn list_workflows(api: &Api, session: &str) -> Vec<Value> {
    api.get(&format_path(session, "")).await.expect_ok()["workflows"].as_array().unwrap().clone()
}

async fn post_request(api: &Api, session: &str, id: &str, request: &str) -> Value {
    api.post(&format_path(session, &format!("/{id}/{request}")), Value::Null).await.expect_ok()
}

async fn list_recorded_receipts(api: &Api, id: &str) -> BTreeSet<String> {
    let journal = api.get(&format_path(SESSION, &format!("/{id}/journal"))).await.expect_ok();
    let attempts = journal["entries"].as_array().unwrap().iter().filter(|entry| entry["kind"] == "run");
    attempts.map(|entry| entry["output"].as_str().or(entry["error"].as_str()).unwrap().to_owned()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn stored_workflows_finish_with_their_recorded_keys() {
    let cluster = start_cluster().await;
    let api = cluster.api(0);
    let last_write: Timestamp = "2027-01-11T00:00:00Z".parse().unwrap();
    let advance_clock = |time: Timestamp| {
        let offset_ms = time.as_millisecond() - Timestamp::now().as_millisecond();
        cluster.clock.offset_ms.store(offset_ms.max(0) as u64, Ordering::Relaxed);
    };
    advance_clock(last_write);
    for session in [SUPPLIER, SESSION] {
        let file = std::fs::read(get_fixture_path(session)).unwrap();
        import_session(&api, session, "?engine_state=keep", file.into()).await.expect_ok();
        api.transact(session, &["DROP TRIGGER locked"]).await.expect_ok();
    }
    for session in [SUPPLIER, SESSION] {
        release_session(&api, session).await;
    }
    for id in ["failed", "failed-twice", "failed-call"] {
        post_request(&api, SESSION, id, "retry").await;
    }
    // The workflow ignored this signal while it was failed, so a delayed copy must not reach it now.
    let signal_path = format_path(SESSION, "/failed/signals/ignored");
    api.send("POST", &signal_path, Some("ignored-signal"), "null").await.expect_error(409, "workflow_ended");
    post_request(&api, SESSION, "deadline-pause", "resume").await;
    for id in ["held-wait", "peeked-wait", "ignored-timer"] {
        post_request(&api, SESSION, id, "signals/continue").await;
    }
    let callees = list_workflows(&api, SUPPLIER).await;
    let callee = callees.iter().find(|workflow| workflow["name"] == "await_approval").unwrap();
    post_request(&api, SUPPLIER, callee["id"].as_str().unwrap(), "signals/continue").await;
    wait_until(async || list_workflows(&api, SESSION).await.iter().all(|workflow| workflow["status"] != "running"))
        .await;
    advance_clock(last_write + LONG_DELAY);
    wait_until(async || {
        let workflows = list_workflows(&api, SESSION).await;
        let paused_workflows = Vec::from_iter(workflows.iter().filter(|workflow| workflow["status"] == "paused"));
        assert!(paused_workflows.is_empty(), "{paused_workflows:?}");
        workflows.iter().all(|workflow| workflow["status"] == "completed")
    })
    .await;

    for (id, payment_count, _) in PROGRAMS {
        let mut workflow = api.get(&format_path(SESSION, &format!("/{id}"))).await.expect_ok();
        let receipts: Vec<String> = serde_json::from_value(workflow["output"].take()).unwrap();
        assert_eq!(receipts.len(), payment_count, "{id}");
        for (index, receipt) in receipts.iter().enumerate() {
            assert!(receipt.starts_with(&format!("{index} ")), "{id}: {receipts:?}");
        }
        let sql = format!("SELECT count(*) FROM postings WHERE workflow_id = '{id}'");
        assert_eq!(api.query_value(SESSION, &sql).await, payment_count, "{id}");
        // The journal still has the failed attempts of the released code, so another key would add a receipt.
        assert_eq!(list_recorded_receipts(&api, id).await, receipts.into_iter().collect(), "{id}");
    }
    let sql = "SELECT group_concat(branch_index ORDER BY branch_index) FROM postings";
    assert_eq!(api.query_value(SUPPLIER, sql).await, "0,1,2");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "wrote the files, with the code of release 02f3a14"]
async fn write_version_1_fixtures() {
    assert!(!get_fixture_path(SESSION).exists(), "the files exist and must not be rewritten");
    IS_WRITING_FIXTURE.store(true, Ordering::Relaxed);
    let cluster = start_cluster().await;
    let api = cluster.api(0);
    for session in [SESSION, SUPPLIER] {
        let schema = [
            "CREATE TABLE postings(workflow_id, branch_index, PRIMARY KEY (workflow_id, branch_index))",
            "CREATE TABLE locks(pattern)",
            "CREATE TRIGGER locked BEFORE INSERT ON postings \
             WHEN EXISTS (SELECT 1 FROM locks WHERE new.workflow_id GLOB pattern) \
             BEGIN SELECT RAISE(ABORT, 'the account is locked'); END",
        ];
        api.transact(session, &schema).await.expect_ok();
    }
    let sql = "INSERT INTO locks VALUES ('failed*'), ('deadline-pause'), ('ignored-timer')";
    api.transact(SESSION, &[sql]).await.expect_ok();
    api.transact(SUPPLIER, &["INSERT INTO locks VALUES ('*')"]).await.expect_ok();
    let start_workflow = async |session, id: &str, name| {
        let path = format_path(session, &format!("/{id}"));
        api.send("PUT", &path, None, json!({"name": name}).to_string()).await.expect_ok();
    };
    let wait_until_idle = async || {
        tokio::time::sleep(Duration::from_secs(1)).await;
        let is_idle = |workflow: &Value| workflow["status"] != "running";
        wait_until(async || list_workflows(&api, SESSION).await.iter().all(is_idle)).await;
    };
    for (id, ..) in &PROGRAMS[..PROGRAMS.len() - 1] {
        start_workflow(SESSION, id, "program").await;
    }
    wait_until_idle().await;
    post_request(&api, SESSION, "cancelled", "cancel").await;
    let signal_path = format_path(SESSION, "/failed/signals/ignored");
    api.send("POST", &signal_path, Some("ignored-signal"), "null".to_string()).await.expect_ok();
    cluster.clock.offset_ms.store(2 * HOUR.as_millis() as u64, Ordering::Relaxed);
    api.transact(SESSION, &["DELETE FROM locks WHERE pattern != 'failed*'"]).await.expect_ok();
    for id in ["failed-twice", "deadline-pause", "ignored-timer"] {
        post_request(&api, SESSION, id, "retry").await;
    }
    wait_until_idle().await;
    std::fs::write(get_fixture_path(SUPPLIER), export_session(&api, SUPPLIER).await).unwrap();
    start_workflow(SUPPLIER, "lock", "lock_session").await;
    wait_until(async || IS_SUPPLIER_LOCKED.load(Ordering::Relaxed)).await;
    start_workflow(SESSION, "pending-outbox", "program").await;
    wait_until_idle().await;
    for (workflow, (id, _, status)) in list_workflows(&api, SESSION).await.iter().zip(PROGRAMS) {
        assert_eq!((&workflow["id"], &workflow["status"]), (&id.into(), &status.into()), "{workflow}");
    }
    std::fs::write(get_fixture_path(SESSION), export_session(&api, SESSION).await).unwrap();
    IS_SUPPLIER_LOCKED.store(false, Ordering::Relaxed);
}

#[tokio::test(flavor = "multi_thread")]
async fn stored_workflows_show_only_the_lineage_that_was_recorded() {
    let cluster = start_cluster().await;
    let api = cluster.api(0);
    for session in [SUPPLIER, SESSION] {
        let file = std::fs::read(get_fixture_path(session)).unwrap();
        import_session(&api, session, "?engine_state=keep", file.into()).await.expect_ok();
    }
    let fetch_nodes =
        async |id: &str| api.get(&format_path(SESSION, &format!("/{id}/tree"))).await.expect_ok()["nodes"].take();
    let nodes = fetch_nodes("pending-call").await;
    assert_eq!((&nodes[1]["session"], &nodes[1]["is_awaited"]), (&SUPPLIER.into(), &true.into()));
    assert_eq!(nodes[1]["workflow"]["parent"], serde_json::json!({"session": SESSION}));
    assert_eq!(["parent", "token_name"].map(|field| nodes[0]["workflow"].get(field)), [None; 2]);

    let nodes = fetch_nodes("failed-call").await;
    assert_eq!((&nodes[1]["name"], &nodes[1]["session"]), (&"post_credit".into(), &Value::Null));
    assert!(nodes[1]["read_error"].as_str().unwrap().contains("did not record its session"));
}

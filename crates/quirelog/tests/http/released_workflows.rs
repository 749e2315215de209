//! This release finishes the workflows in `data/workflows-acb5a70.sqlite`, an export that release acb5a70 wrote. A
//! change that fails this test breaks sleeping workflows: add a new file instead of rewriting that one.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::{StreamExt, stream};
use quirelog::jiff::Timestamp;
use quirelog::workflow::{Attempt, RetryPolicy, join, join_all, race};
use quirelog::{App, Context, Error, Result};
use serde_json::{Value, json};

use crate::harness::{Api, Cluster, wait_until};
use crate::restore::{edit_file, export_session, restore_session};

const SESSION: &str = "acme";
const BACKOFF: Duration = Duration::from_secs(3_600);
/// The id and name of each workflow, with its number of branches.
const WORKFLOWS: [(&str, &str, u32); 9] = [
    ("narrow", "pay_concurrently", 4),
    ("wide", "pay_concurrently", 40),
    ("stream", "pay_from_stream", 12),
    ("cancelled-narrow", "pay_after_cancellation", 4),
    ("cancelled-wide", "pay_after_cancellation", 40),
    ("marked", "pay_after_markers", 6),
    ("abandoned-marker", "pay_after_abandoned_marker", 4),
    ("failed", "pay_after_postings", 4),
    ("caller", "pay_through_calls", 2),
];

/// While set, the payments with an odd index fail.
static IS_WRITING_FIXTURE: AtomicBool = AtomicBool::new(false);

/// The result and the error of an attempt are both `"{index} {key}"`, so the journal shows which key each branch had.
async fn pay(context: &Context, index: u32) -> Result<String> {
    let policy = RetryPolicy { initial_backoff: BACKOFF, max_backoff: BACKOFF, ..RetryPolicy::default() };
    let send_payment = async |attempt: Attempt| {
        let receipt = format!("{index} {}", attempt.idempotency_key());
        if index % 2 == 1 && IS_WRITING_FIXTURE.load(Ordering::Relaxed) {
            Err(Error::new(receipt))
        } else {
            Ok(receipt)
        }
    };
    context.run_with_policy("pay", policy, send_payment).await
}

async fn post(context: &Context, index: u32) -> Result<()> {
    let row = (context.workflow_id(), index);
    let insert =
        context.transact("post", |db| Ok(db.execute("INSERT INTO postings VALUES (?1, ?2)", row).map(|_| index)?));
    assert_eq!(insert.await?, index);
    Ok(())
}

async fn pay_concurrently(context: Context, branch_count: u32) -> Result<Vec<String>> {
    let context = &context;
    let payments = (0..branch_count).map(|index| async move {
        // The payments do not start in the order of the branches.
        if index % 3 == 0 {
            context.now().await;
        }
        let receipt = pay(context, index).await?;
        post(context, index).await.map(|()| receipt)
    });
    join_all(payments).await.into_iter().collect()
}

async fn pay_from_stream(context: Context, branch_count: u32) -> Result<Vec<String>> {
    let (context, mut receipts) = (&context, vec![String::new(); branch_count as usize]);
    let payments = stream::iter(0..branch_count).map(|index| async move { (index, pay(context, index).await) });
    let mut payments = payments.buffer_unordered(8);
    while let Some((index, receipt)) = payments.next().await {
        receipts[index as usize] = receipt?;
        post(context, index).await?;
    }
    Ok(receipts)
}

async fn pay_after_cancellation(context: Context, branch_count: u32) -> Result<Vec<String>> {
    let context = &context;
    let payments = (0..branch_count).map(|index| async move {
        if index % 3 == 0 {
            context.now().await;
        }
        assert!(context.wait_for_signal::<()>("never").await.is_err_and(|error| error.is_cancelled()));
        let receipt = pay(context, index).await?;
        post(context, index).await.map(|()| receipt)
    });
    join_all(payments).await.into_iter().collect()
}

async fn pay_after_markers(context: Context, branch_count: u32) -> Result<Vec<String>> {
    let context = &context;
    let payments = (0..branch_count).map(|index| async move {
        if index < 3 {
            assert_eq!(context.version("screening", 1).await, 1);
        }
        let receipt = pay(context, index).await?;
        post(context, index).await.map(|()| receipt)
    });
    join_all(payments).await.into_iter().collect()
}

/// The loser of the race reaches a marker, which the journal lacks.
async fn pay_after_abandoned_marker(context: Context, branch_count: u32) -> Result<Vec<String>> {
    let loser = async {
        context.version("screening", 1).await;
        pay(&context, u32::MAX).await
    };
    race(loser, async {}).await;
    pay_concurrently(context, branch_count).await
}

/// The table `postings` refuses the odd indexes of this workflow until the trigger `locked` is dropped.
async fn pay_after_postings(context: Context, branch_count: u32) -> Result<Vec<String>> {
    let context = &context;
    let payments = (0..branch_count).map(|index| async move {
        let (posting, receipt) = join(post(context, index), pay(context, 2 * index)).await;
        posting.and(receipt)
    });
    join_all(payments).await.into_iter().collect()
}

async fn pay_through_calls(context: Context, call_count: u32) -> Result<Vec<usize>> {
    let context = &context;
    let calls = (0..call_count).map(|index| async move {
        let receipts: Vec<String> = context.call(SESSION, "pay_concurrently", &(index + 2)).await?;
        post(context, index).await.map(|()| receipts.len())
    });
    join_all(calls).await.into_iter().collect()
}

fn create_app() -> App {
    App::new()
        .workflow("pay_concurrently", pay_concurrently)
        .workflow("pay_from_stream", pay_from_stream)
        .workflow("pay_after_cancellation", pay_after_cancellation)
        .workflow("pay_after_markers", pay_after_markers)
        .workflow("pay_after_abandoned_marker", pay_after_abandoned_marker)
        .workflow("pay_after_postings", pay_after_postings)
        .workflow("pay_through_calls", pay_through_calls)
}

fn get_fixture_path() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/http/data/workflows-acb5a70.sqlite")
}

async fn start_cluster(create_app: fn() -> App) -> Cluster {
    Cluster::start_app(1, create_app, |config| config.limits.retention = Duration::from_secs(100 * 365 * 86_400)).await
}

fn format_path(suffix: &str) -> String {
    format!("/v1/sessions/{SESSION}/workflows{suffix}")
}

async fn list_workflows(api: &Api) -> Vec<Value> {
    api.get(&format_path("")).await.expect_ok()["workflows"].as_array().unwrap().clone()
}

async fn list_recorded_receipts(api: &Api, id: &str) -> BTreeSet<String> {
    let journal = api.get(&format_path(&format!("/{id}/journal"))).await.expect_ok();
    let attempts = journal["entries"].as_array().unwrap().iter().filter(|entry| entry["kind"] == "run");
    attempts.map(|entry| entry["output"].as_str().or(entry["error"].as_str()).unwrap().to_owned()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn released_workflows_finish_with_their_recorded_keys() {
    let cluster = start_cluster(create_app).await;
    let (api, file) = (cluster.api(0), std::fs::read(get_fixture_path()).unwrap());
    restore_session(&api, SESSION, file.into()).await;
    api.transact(SESSION, &["DROP TRIGGER locked"]).await.expect_ok();
    // Of its two failures, only the second is at the end of the journal.
    api.post(&format_path("/failed/retry"), Value::Null).await.expect_ok();
    let get_final_status = |id: &str| if id == "failed" { "failed" } else { "completed" };
    let workflows = list_workflows(&api).await;
    assert_eq!(workflows.len(), WORKFLOWS.len() + 2);
    let written_at: Timestamp = workflows[0]["created_at"].as_str().unwrap().parse().unwrap();
    let offset_ms = (written_at + 2 * BACKOFF).as_millisecond() - Timestamp::now().as_millisecond();
    cluster.clock.offset_ms.store(offset_ms.max(0) as u64, Ordering::Relaxed);
    wait_until(async || {
        let workflows = list_workflows(&api).await;
        workflows.iter().all(|workflow| workflow["status"] == get_final_status(workflow["id"].as_str().unwrap()))
    })
    .await;
    api.post(&format_path("/failed/retry"), Value::Null).await.expect_error(400, "invalid_request");

    for id in workflows.iter().map(|workflow| workflow["id"].as_str().unwrap()) {
        let workflow = api.get(&format_path(&format!("/{id}?wait_ms=50000"))).await.expect_ok();
        assert_eq!(workflow["status"], get_final_status(id), "{workflow}");
        if id == "failed" {
            assert_eq!(list_recorded_receipts(&api, id).await.len(), 4);
            let sql = "SELECT group_concat(branch_index) FROM postings WHERE workflow_id = 'failed'";
            assert_eq!(api.query_value(SESSION, sql).await, "0,2,3");
            continue;
        }
        let output = workflow["output"].as_array().unwrap();
        let sql = format!("SELECT count(*) FROM postings WHERE workflow_id = '{id}'");
        assert_eq!(api.query_value(SESSION, &sql).await, output.len(), "{id}");
        if id == "caller" {
            assert_eq!(output, &[2, 3]);
            continue;
        }
        let receipts: Vec<String> = output.iter().map(|receipt| receipt.as_str().unwrap().into()).collect();
        for (index, receipt) in receipts.iter().enumerate() {
            assert!(receipt.starts_with(&format!("{index} ")), "{id}: {receipts:?}");
        }
        // The journal still has the failed attempts of the released code, so another key would add a receipt.
        assert_eq!(list_recorded_receipts(&api, id).await, receipts.into_iter().collect(), "{id}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn released_workflow_whose_keys_depend_on_an_unrecorded_marker_pauses_until_resumed() {
    async fn pay_after_added_marker(context: Context, branch_count: u32) -> Result<Vec<String>> {
        let context = &context;
        let payments = (0..branch_count).map(|index| async move {
            match index {
                1 => drop(context.version("screening", 1).await),
                2 => {}
                _ => drop(context.now().await),
            }
            let receipt = pay(context, index).await?;
            context.transact("post", |_| Ok(index)).await.map(|_| receipt)
        });
        join_all(payments).await.into_iter().collect()
    }
    let create_app = || App::new().workflow("pay_concurrently", pay_after_added_marker);
    let cluster = start_cluster(create_app).await;
    let (api, file) = (cluster.api(0), std::fs::read(get_fixture_path()).unwrap());
    restore_session(&api, SESSION, file.into()).await;
    let written_at: Timestamp = list_workflows(&api).await[0]["created_at"].as_str().unwrap().parse().unwrap();
    let offset_ms = (written_at + 2 * BACKOFF).as_millisecond() - Timestamp::now().as_millisecond();
    cluster.clock.offset_ms.store(offset_ms.max(0) as u64, Ordering::Relaxed);

    let path = format_path("/narrow?wait_ms=50000");
    let workflow = api.get(&path).await.expect_ok();
    assert_eq!(workflow["status"], "paused", "{workflow}");
    assert!(workflow["error"].as_str().unwrap().contains("an earlier release of Quirelog"), "{workflow}");
    api.post(&format_path("/narrow/resume"), Value::Null).await.expect_ok();
    let receipts = serde_json::from_value(api.get(&path).await.expect_ok()["output"].take()).unwrap();
    assert_eq!(list_recorded_receipts(&api, "narrow").await, receipts);
}

/// `pay_concurrently` with four branches that pass a fair lock before they pay. Branch 2 is polled before branch 1, so this
/// matches the released journal only if the marker suspends its branch, as it did in acb5a70.
async fn pay_after_marker_and_lock(context: Context, _: u32) -> Result<Vec<String>> {
    let (context, lock) = (&context, &tokio::sync::Mutex::new(()));
    let payments = [0, 2, 1, 3].map(|index| async move {
        match index {
            0 => {
                let _guard = lock.lock().await;
                context.now().await;
            }
            1 => {}
            2 => drop(context.version("screening", 1).await),
            _ => drop(context.now().await),
        }
        drop(lock.lock().await);
        let receipt = pay(context, index).await?;
        context.transact("post", |_| Ok(index)).await.map(|_| receipt)
    });
    let mut receipts = join_all(payments).await;
    receipts.swap(1, 2);
    receipts.into_iter().collect()
}

/// Runs the workflow `narrow` of the fixture with the code of `create_app`, until it ends or pauses for a marker.
async fn continue_narrow_workflow(create_app: fn() -> App) -> Value {
    let cluster = start_cluster(create_app).await;
    let (api, file) = (cluster.api(0), std::fs::read(get_fixture_path()).unwrap());
    restore_session(&api, SESSION, file.into()).await;
    let written_at: Timestamp = list_workflows(&api).await[0]["created_at"].as_str().unwrap().parse().unwrap();
    let offset_ms = (written_at + 2 * BACKOFF).as_millisecond() - Timestamp::now().as_millisecond();
    cluster.clock.offset_ms.store(offset_ms.max(0) as u64, Ordering::Relaxed);
    api.get(&format_path("/narrow?wait_ms=50000")).await.expect_ok()
}

/// A known issue: see journal/bug-upgrade-swaps-keys-behind-marker.md.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "a branch has the receipt of another")]
async fn known_issue_released_workflow_keeps_its_keys_if_a_lock_follows_an_unrecorded_marker() {
    let workflow =
        continue_narrow_workflow(|| App::new().workflow("pay_concurrently", pay_after_marker_and_lock)).await;
    if workflow["status"] == "paused" {
        return assert!(workflow["error"].as_str().unwrap().contains("an earlier release of Quirelog"), "{workflow}");
    }
    for (index, receipt) in workflow["output"].as_array().unwrap().iter().enumerate() {
        let is_own = receipt.as_str().unwrap().starts_with(&format!("{index} "));
        assert!(is_own, "a branch has the receipt of another: {workflow}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn released_workflow_finishes_if_its_branches_end_at_an_unrecorded_marker() {
    async fn pay_before_added_marker(context: Context, branch_count: u32) -> Result<Vec<String>> {
        let context = &context;
        let payments = (0..branch_count).map(|index| async move {
            if index % 3 == 0 {
                context.now().await;
            }
            let receipt = pay(context, index).await?;
            context.transact("post", |_| Ok(index)).await?;
            context.version("notification", 1).await;
            Ok(receipt)
        });
        join_all(payments).await.into_iter().collect()
    }
    let workflow = continue_narrow_workflow(|| App::new().workflow("pay_concurrently", pay_before_added_marker)).await;
    assert_eq!(workflow["status"], "completed", "{workflow}");
}

/// A known issue: see journal/bug-released-stream-replays-in-another-order.md. The inserted entries are in the order of 0.2.0,
/// which completed the payments 1 and 2 during the first posting. Its stream then returned 2 before 1.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the replay posted another item")]
async fn known_issue_released_stream_with_a_consumer_posts_each_item_once_or_pauses() {
    async fn post_approved_payments(context: Context, (): ()) -> Result<()> {
        context.wait_for_signal::<()>("start").await?;
        let context = &context;
        let payments = stream::iter(0..3).map(|index| context.run("pay", move |_| async move { Ok(index) }));
        let mut payments = payments.buffer_unordered(3);
        while let Some(index) = payments.next().await.transpose()? {
            context.transact("post", |db| Ok(db.execute("INSERT INTO postings VALUES (?1)", [index])?)).await?;
            context.wait_for_signal::<()>("approval").await?;
        }
        Ok(())
    }
    let cluster = start_cluster(|| App::new().workflow("main", post_approved_payments)).await;
    let api = cluster.api(0);
    api.send("PUT", &format_path("/w"), None, json!({"name": "main"}).to_string()).await.expect_ok();
    wait_until(async || list_workflows(&api).await[0]["status"] == "waiting").await;
    let sql = r#"
        UPDATE _quirelog_workflow_state SET last_version_1_key = last_key;
        DELETE FROM _quirelog_workflow_inputs WHERE key < -(1 << 48);
        INSERT INTO _quirelog_workflow_journal(position, kind, name, occurrence, committed_at_ms, error, output)
            SELECT journal_key << 24 | column1, column2, column3, column4, 0, NULL, column5 FROM _quirelog_workflows, (VALUES
            (0, 'signal', 'start', 0, 'null'),
            (1, 'run_key', 'pay', 0, '"a"'), (2, 'run_key', 'pay', 1, '"b"'), (3, 'run_key', 'pay', 2, '"c"'),
            (4, 'run', 'pay', 0, '0'), (5, 'run', 'pay', 1, '1'), (6, 'run', 'pay', 2, '2'),
            (7, 'transact', 'post', 0, '1'), (8, 'signal', 'approval', 0, 'null'), (9, 'transact', 'post', 1, '1'));
        CREATE TABLE postings(item_index);
        INSERT INTO postings VALUES (0), (2)"#;
    let file = edit_file(&export_session(&api, SESSION).await, sql);
    restore_session(&api, "upgraded", file).await;
    let path = "/v1/sessions/upgraded/workflows/w";
    for _ in 0..2 {
        api.post(&format!("{path}/signals/approval"), Value::Null).await.expect_ok();
    }
    if api.get(&format!("{path}?wait_ms=50000")).await.expect_ok()["status"] == "completed" {
        let postings = api.query_value("upgraded", "SELECT group_concat(item_index) FROM postings").await;
        assert_eq!(postings, "0,2,1", "the replay posted another item");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "writes the fixture of a new release"]
async fn write_workflow_fixture() {
    let path = get_fixture_path();
    assert!(!path.exists(), "{} exists and must not be rewritten", path.display());
    IS_WRITING_FIXTURE.store(true, Ordering::Relaxed);
    let cluster = start_cluster(create_app).await;
    let api = cluster.api(0);
    let schema = [
        "CREATE TABLE postings(workflow_id, branch_index, PRIMARY KEY (workflow_id, branch_index))",
        "CREATE TRIGGER locked BEFORE INSERT ON postings WHEN new.workflow_id = 'failed' AND new.branch_index % 2 \
         BEGIN SELECT RAISE(ABORT, 'the account is locked'); END",
    ];
    api.transact(SESSION, &schema).await.expect_ok();
    for (id, name, branch_count) in WORKFLOWS {
        let body = json!({"name": name, "input": branch_count}).to_string();
        api.send("PUT", &format_path(&format!("/{id}")), None, body).await.expect_ok();
    }
    let is_idle = async || {
        let workflows = list_workflows(&api).await;
        workflows.len() == WORKFLOWS.len() + 2 && workflows.iter().all(|workflow| workflow["status"] != "running")
    };
    wait_until(is_idle).await;
    for id in ["cancelled-narrow", "cancelled-wide"] {
        api.post(&format_path(&format!("/{id}/cancel")), Value::Null).await.expect_ok();
    }
    wait_until(is_idle).await;
    std::fs::create_dir_all(path.parent().unwrap()).unwrap();
    std::fs::write(path, export_session(&api, SESSION).await).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn released_workflow_leaves_its_backoffs_on_request_with_its_recorded_keys() {
    let cluster = start_cluster(create_app).await;
    let (api, file) = (cluster.api(0), std::fs::read(get_fixture_path()).unwrap().into());
    // The recorded backoffs may have ended by now.
    let sql = "UPDATE _quirelog_workflow_journal SET error = json_replace(error, '$.retry_at_ms', 1 << 45) WHERE kind = 'run'";
    restore_session(&api, SESSION, edit_file(&file, sql)).await;
    let mut workflow = api.post(&format_path("/narrow/retry_now?wait_ms=50000"), Value::Null).await.expect_ok();
    assert_eq!(workflow["status"], "completed", "{workflow}");
    assert_eq!(
        list_recorded_receipts(&api, "narrow").await,
        serde_json::from_value(workflow["output"].take()).unwrap()
    );
}

//! SQL and application code that holds its thread, on a process with one worker.

use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Condvar, Mutex};
use std::time::Duration;

use quirelog::{App, Context, Result};
use serde_json::{Value, json};
use tokio::task::JoinSet;

use crate::harness::{Api, Cluster, build_bulk_insert, build_statements, wait_until};

const INSERT: &str = "INSERT INTO items VALUES (1)";
const ENDLESS_QUERY: &str = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT count(*) FROM n";
/// Exceeds the inline budget.
const SLOW_QUERY: &str =
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 200000) SELECT max(i) FROM n";
const NO_TIMEOUT: Duration = Duration::from_secs(3_600);

/// Holds the threads that enter it until it is opened. Each test has its own in `LATCHES`.
struct Latch {
    entry_count: AtomicU32,
    is_open: Mutex<bool>,
    opened: Condvar,
}

static LATCHES: [Latch; 9] =
    [const { Latch { entry_count: AtomicU32::new(0), is_open: Mutex::new(false), opened: Condvar::new() } }; 9];

impl Latch {
    fn sleep_until_open(&self) {
        self.entry_count.fetch_add(1, Ordering::Relaxed);
        drop(self.opened.wait_while(self.is_open.lock().unwrap(), |is_open| !*is_open));
    }

    fn spin_until_open(&self) {
        self.entry_count.fetch_add(1, Ordering::Relaxed);
        while !*self.is_open.lock().unwrap() {
            (0..10_000).for_each(|_| std::hint::spin_loop());
        }
    }

    fn open(&self) {
        *self.is_open.lock().unwrap() = true;
        self.opened.notify_all();
    }

    fn get_entry_count(&self) -> u32 {
        self.entry_count.load(Ordering::Relaxed)
    }
}

async fn get_stuck(context: Context, (location, latch_index): (String, usize)) -> Result<()> {
    let latch = &LATCHES[latch_index];
    let insert_after = |wait: fn(&Latch)| {
        context.transact("insert", move |db| {
            db.execute(INSERT, [])?;
            wait(latch);
            Ok(())
        })
    };
    match location.as_str() {
        "function" => latch.spin_until_open(),
        "spinning_transaction" => return insert_after(Latch::spin_until_open).await,
        "sleeping_transaction" => return insert_after(Latch::sleep_until_open).await,
        "call" => {
            let call = context.run("call", async |_| {
                latch.sleep_until_open();
                Ok(())
            });
            call.await?
        }
        "task_of_call" => {
            context.run("call", async |_| Ok(tokio::spawn(async { latch.sleep_until_open() }).await?)).await?
        }
        _ => unreachable!(),
    }
    insert_after(|_| {}).await
}

async fn scan_items(context: Context, (): ()) -> Result<i64> {
    context.transact("scan", |db| Ok(db.query_row(&build_cold_query(), [], |row| row.get(0))?)).await
}

/// Moves to a blocking thread before it reads its first row.
fn build_cold_query() -> String {
    format!("SELECT length(value) FROM items WHERE rowid = ({SLOW_QUERY}) / 4000")
}

fn create_app() -> App {
    App::new().workflow("get_stuck", get_stuck).workflow("scan_items", scan_items)
}

async fn start_cluster(server_count: usize, step_timeout: Duration) -> Cluster {
    let cluster = Cluster::start_app(server_count, create_app, |config| {
        config.limits.sqlite.execution_timeout = step_timeout;
        config.pages.warm_set_bytes = 0;
    });
    let cluster = cluster.await;
    cluster.create_ledger("stuck", 0).await;
    cluster.create_ledger("other", 0).await;
    cluster
}

async fn start_stuck_workflow(api: &Api, id: &str, location: &str, latch_index: usize) {
    let body = json!({"name": "get_stuck", "input": [location, latch_index]}).to_string();
    api.send("PUT", &format!("/v1/sessions/stuck/workflows/{id}"), None, body).await.expect_ok();
}

async fn wait_for_workflow(api: &Api, id: &str) -> Value {
    api.get(&format!("/v1/sessions/stuck/workflows/{id}?wait_ms=55000")).await.expect_ok()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn one_long_function_call_delays_no_other_ledger() {
    let cluster = start_cluster(1, Duration::from_secs(30)).await;
    let api = cluster.api(0);
    // Takes about a second inside one instruction, and little memory.
    let sql = "SELECT printf('%.*c', 2000000, 'a') LIKE '%' || printf('%.*c', 250, 'a') || 'b'";
    let mut step_count = 0;
    let run_steps = async {
        loop {
            api.transact("other", &[INSERT]).await.expect_ok();
            step_count += 1;
        }
    };
    tokio::select! {
        biased;
        value = api.query_value("stuck", sql) => assert_eq!(value, 0),
        never = run_steps => never,
    }
    assert!(step_count > 10, "only {step_count} steps ran beside the function");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn long_pattern_is_matched_until_the_step_timeout() {
    let cluster = start_cluster(1, Duration::from_millis(500)).await;
    let build_query =
        |size_bytes| format!("SELECT printf('%.*cb', {size_bytes}, 'a') LIKE printf('%%%.*cB', 40000, 'a')");
    assert_eq!(cluster.api(0).query_value("stuck", &build_query(40_001)).await, 1);
    cluster.api(0).transact("stuck", &[&build_query(1_000_000)]).await.expect_error(422, "step_timeout");
}

/// A step of the hung workflow's own ledger waits for the lock until the pause.
async fn check_hang_is_paused(location: &str, latch_index: usize) {
    let mut cluster = start_cluster(2, Duration::from_millis(500)).await;
    let (api, latch) = (cluster.api(0), &LATCHES[latch_index]);
    start_stuck_workflow(&api, "w", location, latch_index).await;
    wait_until(async || latch.get_entry_count() == 1).await;
    let own_step = async { api.transact("stuck", &[INSERT]).await.expect_ok() };
    let other_step = async { api.transact("other", &[INSERT]).await.expect_ok() };
    let (workflow, ..) = tokio::join!(wait_for_workflow(&api, "w"), own_step, other_step);
    assert_eq!(workflow["status"], "paused");
    assert_eq!(workflow["error"], "the code hung: it computed or blocked for more than 1.5s without awaiting");

    cluster.crash_node(0);
    let api = cluster.api(0);
    assert_eq!(wait_for_workflow(&api, "w").await, workflow);
    assert_eq!(latch.get_entry_count(), 1);

    // The first run returns now too, and must commit nothing.
    latch.open();
    api.post("/v1/sessions/stuck/workflows/w/resume", json!({})).await.expect_ok();
    assert_eq!(wait_for_workflow(&api, "w").await["status"], "completed");
    assert_eq!(api.query_value("stuck", "SELECT count(*) FROM items").await, 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn workflow_that_loops_is_paused_and_stays_paused_on_the_next_owner() {
    check_hang_is_paused("function", 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn transaction_that_spins_is_paused_and_releases_its_ledger() {
    check_hang_is_paused("spinning_transaction", 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn transaction_that_sleeps_is_paused_and_releases_its_ledger() {
    check_hang_is_paused("sleeping_transaction", 2).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn hung_transaction_that_returns_on_the_same_owner_commits_nothing() {
    let cluster = start_cluster(1, Duration::from_millis(500)).await;
    let api = cluster.api(0);
    start_stuck_workflow(&api, "w", "sleeping_transaction", 3).await;
    assert_eq!(wait_for_workflow(&api, "w").await["status"], "paused");
    LATCHES[3].open();
    api.post("/v1/sessions/stuck/workflows/w/resume", json!({})).await.expect_ok();
    assert_eq!(wait_for_workflow(&api, "w").await["status"], "completed");
    assert_eq!(api.query_value("stuck", "SELECT count(*) FROM items").await, 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn workflow_that_hangs_in_the_transaction_of_its_start_is_paused_without_a_second_run() {
    for (location, latch_index) in [("function", 6), ("sleeping_transaction", 7)] {
        let cluster = start_cluster(1, Duration::from_millis(500)).await;
        let (api, latch) = (cluster.api(0), &LATCHES[latch_index]);
        let body = json!({"name": "get_stuck", "input": [location, latch_index]}).to_string();
        let workflow = api.send("PUT", "/v1/sessions/stuck/workflows/w?wait_ms=55000", None, body).await.expect_ok();
        assert_eq!((&workflow["status"], &workflow["is_started"]), (&json!("paused"), &json!(true)));
        assert_eq!(workflow["error"], "the code hung: it computed or blocked for more than 1.5s without awaiting");
        assert_eq!(latch.get_entry_count(), 1);

        latch.open();
        api.post("/v1/sessions/stuck/workflows/w/resume", json!({})).await.expect_ok();
        assert_eq!(wait_for_workflow(&api, "w").await["status"], "completed");
        assert_eq!(api.query_value("stuck", "SELECT count(*) FROM items").await, 1);
    }
}

/// Its input would otherwise stay in memory after the request has left the budget.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn awaited_start_whose_client_disconnects_while_the_session_is_locked_never_runs() {
    let cluster = start_cluster(1, NO_TIMEOUT).await;
    let (api, latch) = (cluster.api(0), &LATCHES[8]);
    start_stuck_workflow(&api, "holder", "sleeping_transaction", 8).await;
    wait_until(async || latch.get_entry_count() == 1).await;
    let run_queries = async || {
        for _ in 0..200 {
            api.query_value("other", "SELECT 1").await;
        }
    };
    let body = json!({"name": "get_stuck", "input": ["function", 8]}).to_string();
    tokio::select! {
        reply = api.send("PUT", "/v1/sessions/stuck/workflows/w?wait_ms=600000", None, body) => {
            panic!("reply while the session is locked: {reply:?}")
        }
        () = run_queries() => {}
    }
    run_queries().await;

    latch.open();
    assert_eq!(wait_for_workflow(&api, "holder").await["status"], "completed");
    api.transact("stuck", &[INSERT]).await.expect_ok();
    assert_eq!(api.query_value("stuck", "SELECT count(*) FROM items").await, 2);
    api.get("/v1/sessions/stuck/workflows/w").await.expect_error(404, "not_found");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn blocked_external_calls_delay_nothing_and_keep_their_own_timeout() {
    let cluster = start_cluster(1, Duration::from_millis(500)).await;
    let api = cluster.api(0);
    for index in 0..20 {
        start_stuck_workflow(&api, &index.to_string(), "call", 4).await;
    }
    start_stuck_workflow(&api, "20", "task_of_call", 4).await;
    wait_until(async || LATCHES[4].get_entry_count() == 21).await;
    api.transact("stuck", &[INSERT]).await.expect_ok();

    // Once this one is paused, the calls have been blocked for longer than the hang timeout of other code.
    let body = json!({"name": "get_stuck", "input": ["sleeping_transaction", 5]}).to_string();
    let reply = api.send("PUT", "/v1/sessions/other/workflows/w?wait_ms=55000", None, body).await;
    assert_eq!(reply.expect_ok()["status"], "paused");
    LATCHES[5].open();
    LATCHES[4].open();
    for index in 0..21 {
        assert_eq!(wait_for_workflow(&api, &index.to_string()).await["status"], "completed");
    }
    assert_eq!(LATCHES[4].get_entry_count(), 21);
}

/// Leaves `session` on node 1, with its rows only in bulk storage.
async fn make_cold(cluster: &Cluster, session: &str, row_count: u32) {
    cluster.api(0).transact(session, &[&build_bulk_insert(row_count)]).await.expect_ok();
    cluster.api(0).run_maintenance(session, "promote").await;
    cluster.move_session(session, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn transaction_that_waits_for_storage_has_not_hung() {
    let cluster = start_cluster(2, Duration::from_millis(500)).await;
    make_cold(&cluster, "stuck", 100).await;
    cluster.bulk.config_mut(|config| config.wait_get_per_call = Duration::from_secs(2));
    let body = json!({"name": "scan_items", "input": null}).to_string();
    let reply = cluster.api(1).send("PUT", "/v1/sessions/stuck/workflows/w?wait_ms=55000", None, body).await;
    assert_eq!(reply.expect_ok()["output"], 1_000);
}

/// Returns a cluster whose node 1 owns `other` and the cold `sessions`, and whose bulk storage never answers a read.
async fn start_cluster_with_stalled_storage(sessions: &[String], max_blocking_steps: Option<usize>) -> Cluster {
    let cluster = Cluster::start_with(2, |config| {
        let bulk = &mut config.pages.read.bulk;
        (bulk.attempt_timeout, bulk.demand_timeout, bulk.scan_timeout) = (NO_TIMEOUT, NO_TIMEOUT, NO_TIMEOUT);
        (config.limits.sqlite.execution_timeout, config.pages.warm_set_bytes) = (NO_TIMEOUT, 0);
        config.limits.max_blocking_steps = max_blocking_steps.unwrap_or(config.limits.max_blocking_steps);
    });
    let cluster = cluster.await;
    cluster.create_ledger("other", 1).await;
    for session in sessions {
        cluster.create_ledger(session, 0).await;
        make_cold(&cluster, session, 1_000).await;
        // The schema's pages are not what the tests wait for.
        cluster.api(1).query_value(session, "SELECT count(*) FROM sqlite_schema").await;
    }
    cluster.bulk.config_mut(|config| config.wait_get_per_call = NO_TIMEOUT);
    cluster
}

/// `sql` takes the only thread for queries. It is sent to the owner, and through a process that forwards it.
async fn check_query_is_cancelled(sql: &str) {
    check_request_is_cancelled("/v1/sessions/stuck/query", build_statements(&[sql])).await;
}

async fn check_request_is_cancelled(path: &str, body: Value) {
    let cluster = start_cluster_with_stalled_storage(&["stuck".into()], Some(1)).await;
    let owner = cluster.api(1);
    for api in [cluster.api(1), cluster.api(0)] {
        let is_thread_taken =
            async || tokio::time::timeout(Duration::from_secs(1), owner.query("other", SLOW_QUERY)).await.is_err();
        tokio::select! {
            reply = api.post(path, body.clone()) => panic!("the query ended: {reply:?}"),
            () = wait_until(is_thread_taken) => {}
        }
        assert_eq!(owner.query_value("other", SLOW_QUERY).await, 200_000);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn running_query_is_cancelled_when_its_client_leaves() {
    check_query_is_cancelled(ENDLESS_QUERY).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn statement_of_a_read_only_transaction_is_cancelled_when_its_client_leaves() {
    check_request_is_cancelled("/v1/sessions/stuck/query/interactive", build_statements(&[ENDLESS_QUERY])).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn libsql_query_is_cancelled_when_its_client_leaves() {
    let body = json!({"requests": [{"type": "execute", "stmt": {"sql": ENDLESS_QUERY}}]});
    check_request_is_cancelled("/libsql/stuck/db/v2/pipeline", body).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn cold_read_is_cancelled_when_its_client_leaves() {
    check_query_is_cancelled(&build_cold_query()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn reports_that_wait_for_storage_delay_no_other_ledger() {
    let sessions: Vec<_> = (0..18).map(|index| format!("cold-{index}")).collect();
    let cluster = start_cluster_with_stalled_storage(&sessions, None).await;
    let (api, mut reports) = (cluster.api(1), JoinSet::new());
    for session in sessions.iter().cycle().take(72) {
        let (report_api, session) = (api.clone(), session.clone());
        reports.spawn(async move { report_api.query(&session, &build_cold_query()).await });
        assert_eq!(api.query_value("other", SLOW_QUERY).await, 200_000);
    }
    api.transact("other", &[&format!("INSERT INTO items {SLOW_QUERY}")]).await.expect_ok();
    assert!(reports.try_join_next().is_none());
}

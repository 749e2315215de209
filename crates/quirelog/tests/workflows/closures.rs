//! The variables that the closures of steps capture. See journal/closures-and-replay.md.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::io::Read;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, Mutex};

use anyhow::Result;
use quirelog::testing::TestEngine;
use quirelog::workflow::{RetryPolicy, Status, race};
use quirelog::{App, Context};

use crate::fixtures::*;

const SUM_SQL: &str = "SELECT sum(length(hex(data))) FROM blobs WHERE rowid BETWEEN ?1 AND ?2";

/// The session's table `blobs` has 12,000 rows, none of which is in memory.
async fn start_cold_engine(app: App) -> Result<TestEngine> {
    let mut engine = TestEngine::start(app).await?;
    engine.set_replay_checks(false);
    let fill = "CREATE TABLE blobs AS WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers LIMIT 12000) \
        SELECT randomblob(1000) AS data FROM numbers";
    engine.execute(SESSION, &[fill]).await?;
    call_route(&mut engine, "POST", &["promote"], "").await?;
    engine.crash();
    Ok(engine)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn closure_is_called_again_on_new_variables_after_a_page_miss() -> Result<()> {
    static CALL_COUNT: AtomicU32 = AtomicU32::new(0);
    let post_lines = async |context: Context, (): ()| {
        let lines = Mutex::new(vec!["a", "b"]);
        context.now().await;
        let post = context.transact("post", |db| {
            CALL_COUNT.fetch_add(1, Ordering::Relaxed);
            for line in std::mem::take(&mut *lines.lock().unwrap()) {
                insert_event(db, line)?;
            }
            Ok(db.query_row(SUM_SQL, [1, 12_000], |row| row.get::<_, i64>(0))?)
        });
        post.await
    };
    // On a loaded machine the closure's first run can be a blocking one, which waits for its pages.
    for _ in 0..10 {
        let mut engine = start_cold_engine(App::new().workflow("main", post_lines)).await?;
        start_main(&mut engine).await?;
        assert_eq!(read_events(&mut engine, SESSION).await?, ["a", "b"]);
        assert_eq!(engine.get_journal(SESSION, ID).await?.len(), 2);
        if CALL_COUNT.swap(0, Ordering::Relaxed) > 1 {
            return Ok(());
        }
    }
    panic!("the closure missed no page")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn page_miss_does_not_repeat_a_held_attempt() -> Result<()> {
    static ATTEMPT_COUNT: AtomicU32 = AtomicU32::new(0);
    static HAS_BEGUN: tokio::sync::Notify = tokio::sync::Notify::const_new();
    static MAY_END: AtomicBool = AtomicBool::new(false);
    let pay_twice = async |context: Context, (): ()| {
        let mut slow_payment = std::pin::pin!(context.run("slow", async |_| {
            ATTEMPT_COUNT.fetch_add(1, Ordering::Relaxed);
            HAS_BEGUN.notify_one();
            while !MAY_END.load(Ordering::Relaxed) {
                tokio::time::sleep(std::time::Duration::from_millis(1)).await;
            }
            Ok(())
        }));
        let fast_payment = context.run("fast", async |_| {
            HAS_BEGUN.notified().await;
            Ok(())
        });
        race(&mut slow_payment, fast_payment).await;
        let scan = context.transact("scan", |db| {
            MAY_END.store(true, Ordering::Relaxed);
            Ok(db.query_row(SUM_SQL, [1, 12_000], |row| row.get::<_, i64>(0))?)
        });
        scan.await?;
        slow_payment.await
    };
    let mut engine = start_cold_engine(App::new().workflow("main", pay_twice)).await?;
    start_main(&mut engine).await?;
    engine.get_output::<()>(SESSION, ID).await?;
    assert_eq!(ATTEMPT_COUNT.load(Ordering::Relaxed), 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replays_of_a_long_workflow_on_a_cold_session_are_bounded() -> Result<()> {
    const STEP_COUNT: u32 = 1_200;
    static AWAITED_STEP_COUNT: AtomicU32 = AtomicU32::new(0);
    let scan = async |context: Context, (): ()| {
        for index in 0..STEP_COUNT {
            AWAITED_STEP_COUNT.fetch_add(1, Ordering::Relaxed);
            let range = [10 * index + 1, 10 * index + 10];
            context.transact("scan", |db| Ok(db.query_row(SUM_SQL, range, |row| row.get::<_, i64>(0))?)).await?;
        }
        Ok(())
    };
    let mut engine = start_cold_engine(App::new().workflow("main", scan)).await?;
    start_main(&mut engine).await?;
    engine.get_output::<()>(SESSION, ID).await?;
    let replayed_count = AWAITED_STEP_COUNT.load(Ordering::Relaxed) - STEP_COUNT;
    assert!((1..4 * STEP_COUNT).contains(&replayed_count), "{replayed_count} steps were replayed");
    Ok(())
}

/// Without the checks that only a test engine makes, and with a replay after each step.
async fn run_as_in_production(app: App) -> Result<TestEngine> {
    let mut engine = TestEngine::start(app).await?;
    engine.set_replay_checks(false);
    engine.set_eviction(true);
    start_main(&mut engine).await.map(|_| engine)
}

async fn get_pause_reason(engine: &mut TestEngine) -> Result<String> {
    let workflow = engine.get_workflow(SESSION, ID).await?;
    assert_eq!(workflow.status, Status::Paused);
    Ok(workflow.error.unwrap_or_default())
}

/// As a thread-local generator, it makes no system call.
fn draw_hidden_value() -> String {
    RandomState::new().hash_one(0).to_string()
}

fn draw_uuid() -> String {
    uuid::Uuid::new_v4().to_string()
}

/// Its workflow posts the value of `read_value` twice.
fn create_posting_app(read_value: fn() -> String) -> App {
    let post_twice = move |context: Context, (): ()| async move {
        let value = read_value();
        for name in ["debit", "credit"] {
            context.transact(name, |db| insert_event(db, &value)).await?;
        }
        Ok(())
    };
    App::new().workflow("main", post_twice)
}

async fn post_captured_value(read_value: fn() -> String) {
    let mut engine = run_as_in_production(create_posting_app(read_value)).await.unwrap();
    let events = read_events(&mut engine, SESSION).await.unwrap();
    assert_eq!(events.first(), events.last(), "the transactions got different values");
}

#[tokio::test]
async fn closures_that_capture_the_system_time_get_one_value() {
    post_captured_value(|| format!("{:?}", std::time::SystemTime::now())).await;
}

#[tokio::test]
async fn closures_of_steps_read_the_real_clock() -> Result<()> {
    let read_clocks = async |context: Context, (): ()| {
        let read_clock = || Ok(quirelog::jiff::Timestamp::now());
        let times =
            [context.transact("read", |_| read_clock()).await?, context.run("read", async |_| read_clock()).await?];
        Ok(times.map(|time| time.as_second()))
    };
    let mut engine = TestEngine::start(App::new().workflow("main", read_clocks)).await?;
    let start_s = quirelog::jiff::Timestamp::now().as_second();
    start_main(&mut engine).await?;
    let range_s = start_s..=quirelog::jiff::Timestamp::now().as_second();
    assert!(engine.get_output::<[i64; 2]>(SESSION, ID).await?.iter().all(|time_s| range_s.contains(time_s)));
    Ok(())
}

#[tokio::test]
async fn captured_uuid_pauses_a_replay_until_the_code_no_longer_draws_it() -> Result<()> {
    let mut engine = run_as_in_production(create_posting_app(draw_uuid)).await?;
    assert!(get_pause_reason(&mut engine).await?.contains("a random value from outside the context"));
    assert_eq!(read_events(&mut engine, SESSION).await?.len(), 1);

    engine.deploy(create_posting_app(|| "corrected".into()));
    engine.resume_workflow(SESSION, ID).await?;
    assert_eq!(read_events(&mut engine, SESSION).await?[1..], ["corrected"]);
    Ok(())
}

/// As the generator of a tracer's ids, it draws a seed at its first use in a process. A test clears `is_seeded` for a restart.
fn seed_generator(is_seeded: &AtomicBool) {
    if !is_seeded.swap(true, Ordering::Relaxed) {
        draw_uuid();
    }
}

#[tokio::test]
async fn generators_that_are_seeded_in_each_process_pause_no_replay_and_no_retry() -> Result<()> {
    static ARE_SEEDED: [AtomicBool; 2] = [const { AtomicBool::new(false) }; 2];
    let post = async |context: Context, (): ()| {
        for is_seeded in &ARE_SEEDED {
            seed_generator(is_seeded);
            post_event(&context, "line").await?;
        }
        context.sleep("settlement", DAY).await?;
        context.transact("close", |db| Ok(db.execute("INSERT INTO closings VALUES (1)", [])?)).await
    };
    let restart_process = |engine: &mut TestEngine| {
        engine.crash();
        ARE_SEEDED.iter().for_each(|is_seeded| is_seeded.store(false, Ordering::Relaxed));
    };
    let mut engine = TestEngine::start(App::new().workflow("main", post)).await?;
    start_main(&mut engine).await?;
    restart_process(&mut engine);
    engine.advance_clock(DAY).await?;
    assert_eq!(engine.get_workflow(SESSION, ID).await?.status, Status::Failed);

    engine.execute(SESSION, &["CREATE TABLE closings (id)"]).await?;
    restart_process(&mut engine);
    engine.retry_workflow(SESSION, ID).await?;
    assert_eq!(engine.get_output::<usize>(SESSION, ID).await?, 1);
    assert_eq!(read_events(&mut engine, SESSION).await?, ["line", "line"]);
    Ok(())
}

#[tokio::test]
async fn captured_uuid_pauses_a_replay_also_beside_a_generator_that_is_seeded_once() -> Result<()> {
    static IS_SEEDED: AtomicBool = AtomicBool::new(false);
    let draw_traced_uuid = || {
        seed_generator(&IS_SEEDED);
        draw_uuid()
    };
    let mut engine = run_as_in_production(create_posting_app(draw_traced_uuid)).await?;
    assert!(get_pause_reason(&mut engine).await?.contains("a random value from outside the context"));
    assert_eq!(read_events(&mut engine, SESSION).await?.len(), 1);
    Ok(())
}

#[tokio::test]
async fn test_engine_accepts_a_transaction_that_iterates_over_a_map() -> Result<()> {
    let post = async |context: Context, cents_by_account: HashMap<String, u32>| {
        let post_all = context
            .transact("post", |db| cents_by_account.keys().try_for_each(|account| insert_event(db, account).map(drop)));
        post_all.await
    };
    let mut engine = TestEngine::start(App::new().workflow("main", post)).await?;
    let cents_by_account = HashMap::<_, _>::from_iter((0..20).map(|index| (index.to_string(), index)));
    engine.start_workflow(SESSION, ID, "main", &cents_by_account).await?;
    assert_eq!(read_events(&mut engine, SESSION).await?.len(), 20);
    Ok(())
}

#[tokio::test]
async fn test_engine_accepts_a_transaction_that_stores_the_json_of_a_map() -> Result<()> {
    let post = async |context: Context, (): ()| {
        let json = serde_json::to_string(&[create_map()]).unwrap();
        context.transact("post", |db| insert_event(db, &json)).await
    };
    let mut engine = TestEngine::start(App::new().workflow("main", post)).await?;
    start_main(&mut engine).await?;
    assert_eq!(read_events(&mut engine, SESSION).await?.len(), 1);
    Ok(())
}

#[tokio::test]
async fn closures_may_draw_random_values_and_read_the_clock() -> Result<()> {
    let post = async |context: Context, (): ()| {
        let counts = HashMap::from([("a", 1), ("b", 2), ("c", 3), ("d", 4)]);
        context.run("draw", async |_| Ok(draw_uuid())).await?;
        context.transact("draw", |db| insert_event(db, &draw_uuid())).await?;
        for _ in 0..20 {
            context.transact("read", |db| insert_event(db, &quirelog::jiff::Timestamp::now().to_string())).await?;
        }
        Ok(counts)
    };
    for evicts in [false, true] {
        let mut engine = TestEngine::start(App::new().workflow("main", post)).await?;
        engine.set_eviction(evicts);
        start_main(&mut engine).await?;
        assert_eq!(engine.get_output::<HashMap<String, u32>>(SESSION, ID).await?.len(), 4);
        assert_eq!(read_events(&mut engine, SESSION).await?.len(), 21);
    }
    Ok(())
}

#[tokio::test]
async fn test_engine_reports_what_a_replay_would_change() -> Result<()> {
    let number_lines = async |context: Context, (): ()| {
        let count = AtomicU32::new(0);
        for _ in 0..2 {
            context.transact("post", |db| insert_event(db, &count.fetch_add(1, Ordering::Relaxed).to_string())).await?;
        }
        Ok(())
    };
    let charge = async |context: Context, posts: bool| {
        let receipt = Arc::new(Mutex::new("absent"));
        context.run("charge", async |_| Ok(std::mem::replace(&mut *receipt.lock().unwrap(), "paid").len())).await?;
        if posts {
            context.transact("post", |db| insert_event(db, &receipt.lock().unwrap())).await?;
        }
        Ok(*receipt.lock().unwrap())
    };
    let notify = async |context: Context, (): ()| {
        let id = draw_uuid();
        context.run("notify", async |_| Ok(id.len())).await
    };
    for (app, expected_text) in [
        (create_posting_app(draw_hidden_value), "transact \"debit\" runs `INSERT"),
        (App::new().workflow("main", number_lines), "('1')`, and after a replay `INSERT"),
        (
            App::new().workflow("main", move |context, ()| charge(context, true)),
            "('paid')`, and after a replay `INSERT",
        ),
        (
            App::new().workflow("main", move |context, ()| charge(context, false)),
            "after a replay it returns `\"absent\"`",
        ),
        (App::new().workflow("main", notify), "has drawn random ones"),
    ] {
        let mut engine = TestEngine::start(app).await?;
        let report =
            async { start_main(&mut engine).await.and(engine.run_until_idle().await) }.await.unwrap_err().to_string();
        assert!(report.contains("a replay would differ") && report.contains(expected_text), "{report}");
    }
    Ok(())
}

#[tokio::test]
async fn steps_with_arguments_pause_a_replay_with_other_values_or_another_order() -> Result<()> {
    static IS_REVERSED: AtomicBool = AtomicBool::new(false);
    let list_in_varying_order = || {
        let lines = if IS_REVERSED.fetch_xor(true, Ordering::Relaxed) { ["b", "a"] } else { ["a", "b"] };
        Vec::from(lines.map(String::from))
    };
    let cases: [fn() -> Vec<String>; 2] = [|| vec![draw_hidden_value()], list_in_varying_order];
    for (list_lines, begins_with_run) in cases.into_iter().flat_map(|case| [(case, false), (case, true)]) {
        let post = move |context: Context, (): ()| async move {
            let lines = list_lines();
            if begins_with_run {
                let count_lines = |_, lines: Vec<String>| async move { Ok(lines.len()) };
                context.run_with_arguments("notify", RetryPolicy::default(), lines.clone(), count_lines).await?;
            }
            for name in ["debit", "credit"] {
                context.transact_with_arguments(name, lines.clone(), |db, lines| insert_event(db, &lines[0])).await?;
            }
            Ok(())
        };
        let mut engine = run_as_in_production(App::new().workflow("main", post)).await?;
        assert!(get_pause_reason(&mut engine).await?.contains("gives that step other arguments"));
        assert_eq!(read_events(&mut engine, SESSION).await?.len(), usize::from(!begins_with_run));
    }
    Ok(())
}

#[tokio::test]
async fn steps_with_arguments_get_copies_and_ignore_the_order_of_a_map() -> Result<()> {
    let post = async |context: Context, (): ()| {
        let cents = HashMap::<_, _>::from_iter((0..8).map(|index| (index.to_string(), index)));
        let arguments = (cents, Some(None::<u32>));
        let sum = |_, (cents, _): (HashMap<String, u32>, _)| async move { Ok(cents.values().sum::<u32>()) };
        let total = context.run_with_arguments("sum", RetryPolicy::default(), arguments.clone(), sum).await?;
        let post = context.transact_with_arguments("post", arguments, |db, (cents, option)| {
            insert_event(db, &format!("{} {option:?}", cents.len()))
        });
        post.await.map(|_| total)
    };
    let mut engine = run_as_in_production(App::new().workflow("main", post)).await?;
    assert_eq!(engine.get_output::<u32>(SESSION, ID).await?, 28);
    assert_eq!(read_events(&mut engine, SESSION).await?, ["8 Some(None)"]);
    Ok(())
}

/// An assumption of docs/guarantees.md.
#[tokio::test]
async fn value_that_steps_pass_through_a_static_is_absent_in_another_process() -> Result<()> {
    static RECEIPT: Mutex<&str> = Mutex::new("absent");
    let post_receipt = async |context: Context, (): ()| {
        context.run("charge", async |_| Ok(std::mem::replace(&mut *RECEIPT.lock().unwrap(), "paid").len())).await?;
        context.sleep("settlement", DAY).await?;
        context.transact("post", |db| insert_event(db, &RECEIPT.lock().unwrap())).await
    };
    let mut engine = TestEngine::start(App::new().workflow("main", post_receipt)).await?;
    start_main(&mut engine).await?;
    engine.crash();
    *RECEIPT.lock().unwrap() = "absent";
    engine.advance_clock(DAY).await?;
    assert_eq!(read_events(&mut engine, SESSION).await?, ["absent"]);
    Ok(())
}

/// A known issue: see journal/bug-typescript-closures-are-unchecked.md.
#[tokio::test]
#[should_panic(expected = "the transactions got different values")]
async fn known_issue_closures_that_capture_a_random_value_get_one_value_or_pause() {
    post_captured_value(draw_hidden_value).await;
}

/// The same known issue.
#[tokio::test]
#[should_panic(expected = "the external calls got different values")]
async fn known_issue_external_calls_that_capture_a_random_value_get_one_value_or_pause() {
    static SENT_VALUES: Mutex<Vec<String>> = Mutex::new(Vec::new());
    let send_twice = async |context: Context, (): ()| {
        let value = draw_hidden_value();
        for name in ["reserve", "charge"] {
            let send = async |_| {
                SENT_VALUES.lock().unwrap().push(value.clone());
                Ok(())
            };
            context.run(name, send).await?;
        }
        Ok(())
    };
    run_as_in_production(App::new().workflow("main", send_twice)).await.unwrap();
    let values = SENT_VALUES.lock().unwrap().clone();
    assert_eq!(values.first(), values.last(), "the external calls got different values");
}

/// The same known issue.
#[tokio::test]
#[should_panic(expected = "the replay lacks the change")]
async fn known_issue_closure_that_changes_a_mutex_is_replayed_or_pauses() {
    let count_lines = async |context: Context, (): ()| {
        let line_count = Arc::new(Mutex::new(0));
        context.transact("post", |db| insert_event(db, "a").map(|_| *line_count.lock().unwrap() += 1)).await?;
        Ok(*line_count.lock().unwrap())
    };
    let mut engine = run_as_in_production(App::new().workflow("main", count_lines)).await.unwrap();
    assert_ne!(engine.get_output::<u32>(SESSION, ID).await.ok(), Some(0), "the replay lacks the change");
}

/// The same known issue.
#[tokio::test]
#[should_panic(expected = "the transactions got different values")]
async fn known_issue_closures_that_capture_an_instant_get_one_value_or_pause() {
    post_captured_value(|| format!("{:?}", std::time::Instant::now())).await;
}

/// The same known issue.
#[tokio::test]
#[should_panic(expected = "the transactions got different values")]
async fn known_issue_closures_that_capture_the_order_of_a_map_get_one_value_or_pause() {
    post_captured_value(|| format!("{:?}", create_map().keys())).await;
}

/// The same known issue. As with `getrandom` 0.2, the draw does not pass through the C library's function.
#[tokio::test]
#[should_panic(expected = "the transactions got different values")]
async fn known_issue_closures_that_capture_a_direct_draw_get_one_value_or_pause() {
    let draw_bytes = || {
        let mut bytes = [0; 16];
        std::fs::File::open("/dev/urandom").unwrap().read_exact(&mut bytes).unwrap();
        format!("{bytes:?}")
    };
    post_captured_value(draw_bytes).await;
}

fn create_map() -> HashMap<String, u32> {
    (0..30).map(|index| (format!("it's {index}"), index)).collect()
}

/// A known issue: see journal/bug-rust-message-hash-ignores-order.md.
#[tokio::test]
#[should_panic(expected = "the replay has accepted another order")]
async fn known_issue_message_with_a_list_in_another_order_pauses_a_replay() {
    let send_accounts = async |context: Context, (): ()| {
        context.send(SESSION, "rank", &Vec::from_iter(create_map().into_keys())).await?;
        post_event(&context, "sent").await?;
        post_event(&context, "confirmed").await
    };
    let app = App::new().workflow("main", send_accounts).workflow("rank", async |_: Context, _: Vec<String>| Ok(()));
    let status = run_as_in_production(app).await.unwrap().get_workflow(SESSION, ID).await.unwrap().status;
    assert_eq!(status, Status::Paused, "the replay has accepted another order");
}

/// A known issue: see journal/python-round-trips.md.
#[tokio::test]
#[should_panic(expected = "the skipped field was lost")]
async fn known_issue_result_with_a_skipped_field_is_kept_or_pauses() {
    #[derive(serde::Serialize, serde::Deserialize)]
    struct Quote {
        #[serde(skip)]
        fee_cents: u32,
    }
    let read_fee =
        async |context: Context, (): ()| Ok(context.transact("quote", |_| Ok(Quote { fee_cents: 7 })).await?.fee_cents);
    let mut engine = run_as_in_production(App::new().workflow("main", read_fee)).await.unwrap();
    assert_ne!(engine.get_output::<u32>(SESSION, ID).await.ok(), Some(0), "the skipped field was lost");
}

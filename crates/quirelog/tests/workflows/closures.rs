//! The variables that the closures of steps capture. See journal/closures-and-replay.md.

use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex};

use anyhow::Result;
use quirelog::testing::TestEngine;
use quirelog::{App, Context};

use crate::fixtures::*;

const SUM_SQL: &str = "SELECT sum(length(hex(data))) FROM blobs WHERE rowid BETWEEN ?1 AND ?2";

/// The session's table `blobs` has 12,000 rows, none of which is in memory.
async fn start_cold_engine(app: App) -> Result<TestEngine> {
    let mut engine = TestEngine::start(app).await?;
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
    let mut engine = start_cold_engine(App::new().workflow("main", post_lines)).await?;
    start_main(&mut engine).await?;
    assert_eq!(read_events(&mut engine, SESSION).await?, ["a", "b"]);
    assert!(CALL_COUNT.load(Ordering::Relaxed) > 1, "the closure missed no page");
    assert_eq!(engine.get_journal(SESSION, ID).await?.len(), 2);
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

/// Posts the value of `read_value` twice, with a replay in between.
async fn post_captured_value(read_value: fn() -> String) {
    let post_twice = move |context: Context, (): ()| async move {
        let value = read_value();
        for name in ["debit", "credit"] {
            context.transact(name, |db| insert_event(db, &value)).await?;
        }
        Ok(())
    };
    let mut engine = TestEngine::start(App::new().workflow("main", post_twice)).await.unwrap();
    engine.set_eviction(true);
    start_main(&mut engine).await.unwrap();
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
    post_captured_value(|| std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), 0).to_string()).await;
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
    let mut engine = TestEngine::start(App::new().workflow("main", count_lines)).await.unwrap();
    engine.set_eviction(true);
    start_main(&mut engine).await.unwrap();
    assert_ne!(engine.get_output::<u32>(SESSION, ID).await.ok(), Some(0), "the replay lacks the change");
}

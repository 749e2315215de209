//! When a waiting workflow leaves memory, observed through its local variables.

use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use quirelog::testing::TestEngine;
use quirelog::workflow::{Status, race};
use quirelog::{App, Context};
use tokio::sync::{Notify, Semaphore};

use crate::fixtures::*;

#[tokio::test]
async fn long_waits_hold_no_memory() -> Result<()> {
    let token = Arc::new(());
    let weak_token = Arc::downgrade(&token);
    let app = App::new().workflow("main", move |context: Context, waits_for_signal: bool| {
        let token = weak_token.upgrade();
        async move {
            let _held_while_resident = token;
            post_event(&context, "start").await?;
            if waits_for_signal { context.wait_for_signal("go").await } else { context.sleep("wait", DAY).await }
        }
    });
    let mut engine = TestEngine::start(app).await?;
    engine.set_replay_checks(false);
    for index in 0..50 {
        engine.start_workflow(SESSION, &index.to_string(), "main", &(index % 2 == 0)).await?;
    }
    engine.advance_clock(Duration::from_secs(1)).await?;
    assert_eq!(engine.list_workflows(SESSION, Some(Status::Waiting)).await?.len(), 50);
    let eviction = async {
        while Arc::strong_count(&token) > 1 {
            tokio::task::yield_now().await;
        }
    };
    Ok(tokio::time::timeout(Duration::from_secs(30), eviction).await?)
}

#[tokio::test]
async fn replay_work_does_not_grow_with_the_journal() -> Result<()> {
    const STEP_COUNT: u64 = 600;
    const GAP: Duration = Duration::from_millis(20);
    for waits_for_signal in [false, true] {
        let iteration_count = Arc::new(AtomicU64::new(0));
        let counter = iteration_count.clone();
        let app = App::new().workflow("main", move |context: Context, (): ()| {
            let counter = counter.clone();
            async move {
                for _ in 0..STEP_COUNT {
                    counter.fetch_add(1, Ordering::Relaxed);
                    post_event(&context, "step").await?;
                    if waits_for_signal {
                        context.wait_for_signal("go").await?
                    } else {
                        context.sleep("gap", GAP).await?
                    }
                }
                Ok(())
            }
        });
        let mut engine = TestEngine::start(app).await?;
        engine.set_replay_checks(false);
        start_main(&mut engine).await?;
        for _ in 0..STEP_COUNT {
            engine.advance_clock(GAP).await?;
            if waits_for_signal {
                engine.send_signal(SESSION, ID, "go", &()).await?;
            }
        }
        engine.get_output::<()>(SESSION, ID).await?;
        // A replay after every wait would make 180,000 iterations.
        assert!(iteration_count.load(Ordering::Relaxed) < 2 * STEP_COUNT, "{iteration_count:?} iterations");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn more_due_workflows_than_executors_all_run_once() -> Result<()> {
    const WORKFLOW_COUNT: u32 = 2_600;
    let post_later = async |context: Context, (): ()| {
        context.sleep("wait", DAY).await?;
        post_event(&context, "due").await
    };
    let mut engine = TestEngine::start(App::new().workflow("main", post_later)).await?;
    engine.set_replay_checks(false);
    for index in 0..WORKFLOW_COUNT {
        engine.start_workflow(SESSION, &index.to_string(), "main", &()).await?;
    }
    engine.advance_clock(DAY).await?;
    assert_eq!(engine.query::<(u32,)>(SESSION, "SELECT count(*) FROM events").await?, [(WORKFLOW_COUNT,)]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn session_whose_workflows_sleep_is_closed_and_reopened_when_one_is_due() -> Result<()> {
    let post_later = async |context: Context, (): ()| {
        context.sleep("wait", DAY).await?;
        post_event(&context, "due").await
    };
    let mut engine = TestEngine::start(App::new().workflow("main", post_later)).await?;
    engine.set_replay_checks(false);
    start_main(&mut engine).await?;
    let mut epochs = Vec::new();
    for idle_time in [Duration::ZERO, Duration::from_secs(50), Duration::from_secs(70)] {
        tokio::time::sleep(idle_time).await;
        assert_eq!(get_status(&mut engine).await?, Status::Waiting);
        epochs.push(call_route(&mut engine, "GET", &[], "").await?["epoch"].as_u64());
    }
    assert!(epochs[0] == epochs[1] && epochs[1] < epochs[2], "{epochs:?}");
    tokio::time::sleep(Duration::from_secs(70)).await;
    engine.advance_clock(DAY).await?;
    assert_eq!(read_events(&mut engine, SESSION).await?, ["due"]);
    Ok(())
}

#[tokio::test]
async fn eviction_at_every_step_replays_the_function_after_each_entry() -> Result<()> {
    let start_count = Arc::new(AtomicU64::new(0));
    let counter = start_count.clone();
    let app = App::new().workflow("main", move |context: Context, (): ()| {
        counter.fetch_add(1, Ordering::Relaxed);
        async move {
            context.now().await;
            post_event(&context, "first").await?;
            post_event(&context, "second").await
        }
    });
    let mut engine = TestEngine::start(app).await?;
    engine.set_replay_checks(false);
    engine.set_eviction(true);
    engine.start_workflow(SESSION, "main", "main", &()).await?;
    assert_eq!(engine.get_journal(SESSION, "main").await?.len(), 3);
    assert_eq!(start_count.load(Ordering::Relaxed), 4);
    Ok(())
}

#[tokio::test]
async fn suspended_attempt_keeps_its_workflow_for_a_minute_and_is_repeated_with_its_key() -> Result<()> {
    for (wait_duration, expected_attempt_count) in [(Duration::from_secs(30), 1), (DAY, 2)] {
        let (token, keys) = (Arc::new(()), Arc::new(Mutex::new(Vec::new())));
        let (weak_token, recorded_keys) = (Arc::downgrade(&token), keys.clone());
        let (has_begun, may_end) = (Arc::new(Notify::new()), Arc::new(Semaphore::new(0)));
        let permits = may_end.clone();
        let app = App::new().workflow("main", move |context: Context, (): ()| {
            let (token, keys) = (weak_token.upgrade(), recorded_keys.clone());
            let (has_begun, may_end) = (has_begun.clone(), permits.clone());
            async move {
                let _held_while_resident = token;
                let mut loser = pin!(context.run("slow", async |attempt| {
                    keys.lock().unwrap().push(attempt.idempotency_key().to_owned());
                    has_begun.notify_one();
                    Ok(may_end.acquire().await.is_ok())
                }));
                let winner = context.run("fast", async |_| {
                    has_begun.notified().await;
                    Ok(())
                });
                race(&mut loser, winner).await;
                context.wait_for_signal::<()>("go").await?;
                loser.await
            }
        });
        let mut engine = TestEngine::start(app).await?;
        engine.set_replay_checks(false);
        start_main(&mut engine).await?;
        engine.advance_clock(wait_duration).await?;
        let eviction = async {
            while expected_attempt_count > 1 && Arc::strong_count(&token) > 1 {
                // The executor may have read the clock only after the last advance.
                engine.advance_clock(wait_duration).await?;
                tokio::task::yield_now().await;
            }
            anyhow::Ok(())
        };
        tokio::time::timeout(Duration::from_secs(30), eviction).await??;
        may_end.add_permits(1);
        engine.send_signal(SESSION, ID, "go", &()).await?;
        assert!(engine.get_output::<bool>(SESSION, ID).await?);
        let keys = keys.lock().unwrap();
        assert_eq!(*keys, vec![keys[0].clone(); expected_attempt_count]);
    }
    Ok(())
}

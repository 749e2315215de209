use std::sync::Arc;

use anyhow::Result;
use quirelog::testing::{TestEngine, TestRequest};
use quirelog::workflow::{Status, WorkflowInfo, join, race, try_map_concurrent};
use quirelog::{App, Context};
use tokio::sync::Notify;

use crate::fixtures::*;

async fn reserve_and_compensate(context: Context, (): ()) -> quirelog::Result<()> {
    post_event(&context, "reserve").await?;
    let (timer, signal) = join(context.sleep("wait", 30 * DAY), context.wait_for_signal::<()>("go")).await;
    if timer.as_ref().is_err_and(|error| error.is_cancelled()) && signal.is_err_and(|error| error.is_cancelled()) {
        context.sleep("cool_off", DAY).await?;
        post_event(&context, "release").await?;
    }
    timer
}

#[tokio::test]
async fn cancellation_interrupts_every_wait_and_lets_compensation_finish() {
    check_with_crashes(
        || App::new().workflow("main", reserve_and_compensate),
        async |engine| {
            start_main(engine).await?;
            engine.run_until_idle().await?;
            assert!(engine.cancel_workflow(SESSION, ID).await?.is_cancel_requested);
            assert_eq!(get_status(engine).await?, Status::Waiting);
            engine.cancel_workflow(SESSION, ID).await?;
            engine.advance_clock(DAY).await?;
            assert_eq!(get_status(engine).await?, Status::Cancelled);
            assert_eq!(read_events(engine, SESSION).await?, ["reserve", "release"]);
            Ok(())
        },
    )
    .await;
}

#[tokio::test]
async fn forced_cancellation_skips_compensation() -> Result<()> {
    let mut engine = TestEngine::start(App::new().workflow("main", reserve_and_compensate)).await?;
    start_main(&mut engine).await?;
    engine.run_until_idle().await?;
    let segments = &["workflows", ID, "cancel"];
    let request = TestRequest { method: "POST", segments, query: "force=true", ..TestRequest::default() };
    assert_eq!(engine.send_request::<WorkflowInfo>(SESSION, request).await?.status, Status::Cancelled);
    engine.advance_clock(31 * DAY).await?;
    assert_eq!(read_events(&mut engine, SESSION).await?, ["reserve"]);
    Ok(())
}

#[tokio::test]
async fn deferred_cancellation_arrives_after_its_scope() {
    async fn protect_steps(context: Context, (): ()) -> quirelog::Result<i64> {
        let protected_steps = async {
            context.sleep("wait", DAY).await?;
            post_event(&context, "protected").await
        };
        context.defer_cancellation(protected_steps).await?;
        post_event(&context, "unprotected").await
    }
    check_with_crashes(
        || App::new().workflow("main", protect_steps),
        async |engine| {
            start_main(engine).await?;
            engine.cancel_workflow(SESSION, ID).await?;
            engine.advance_clock(DAY).await?;
            assert_eq!(get_status(engine).await?, Status::Cancelled);
            assert_eq!(read_events(engine, SESSION).await?, ["protected"]);
            Ok(())
        },
    )
    .await;
}

#[tokio::test]
async fn cancellation_ends_a_batch_whose_deferrals_overlap() {
    async fn pay_batch(context: Context, (): ()) -> quirelog::Result<()> {
        let context = &context;
        let pay_item = |index: u32| async move {
            post_event(context, "prepare").await?;
            let payment = async {
                context.sleep("settle", DAY * (2 + index % 2)).await?;
                post_event(context, "pay").await
            };
            context.defer_cancellation(payment).await
        };
        try_map_concurrent(0..6, 2, pay_item).await.map(drop)
    }
    check_with_crashes(
        || App::new().workflow("main", pay_batch),
        async |engine| {
            start_main(engine).await?;
            engine.run_until_idle().await?;
            engine.cancel_workflow(SESSION, ID).await?;
            engine.advance_clock(30 * DAY).await?;
            assert_eq!(get_status(engine).await?, Status::Cancelled);
            assert_eq!(read_events(engine, SESSION).await?, ["prepare", "prepare", "pay", "pay"]);
            Ok(())
        },
    )
    .await;
}

#[tokio::test]
async fn deferral_completes_a_step_that_began_before_it() -> Result<()> {
    async fn await_approval(context: Context, (): ()) -> quirelog::Result<u32> {
        let mut approval = std::pin::pin!(context.wait_for_signal::<u32>("approval"));
        race(&mut approval, context.sleep("reminder", DAY)).await;
        context.defer_cancellation(approval).await
    }
    let mut engine = TestEngine::start(App::new().workflow("main", await_approval)).await?;
    start_main(&mut engine).await?;
    engine.advance_clock(2 * DAY).await?;
    engine.cancel_workflow(SESSION, ID).await?;
    engine.run_until_idle().await?;
    engine.send_signal(SESSION, ID, "approval", &7).await?;
    assert_eq!(engine.get_output::<u32>(SESSION, ID).await?, 7);
    Ok(())
}

#[tokio::test]
async fn cancellation_interrupts_an_attempt_in_progress() -> Result<()> {
    let started = Arc::new(Notify::new());
    let attempt_started = started.clone();
    let app = App::new().workflow("main", move |context: Context, (): ()| {
        let started = attempt_started.clone();
        let hang = move |_| {
            started.notify_one();
            std::future::pending::<quirelog::Result<()>>()
        };
        async move { context.run("hang", hang).await }
    });
    let mut engine = TestEngine::start(app).await?;
    start_main(&mut engine).await?;
    started.notified().await;
    engine.cancel_workflow(SESSION, ID).await?;
    assert_eq!(get_status(&mut engine).await?, Status::Cancelled);
    assert!(engine.get_journal(SESSION, ID).await?.iter().all(|entry| entry.error.is_none()));
    Ok(())
}

#[tokio::test]
async fn cancelling_a_finished_workflow_changes_nothing() -> Result<()> {
    let mut engine = TestEngine::start(App::new().workflow("main", async |_: Context, (): ()| Ok(5))).await?;
    start_main(&mut engine).await?;
    engine.run_until_idle().await?;
    assert!(!engine.cancel_workflow(SESSION, ID).await?.is_cancel_requested);
    assert_eq!(engine.get_output::<u32>(SESSION, ID).await?, 5);
    Ok(())
}

#[tokio::test]
async fn repeated_cancel_request_spares_the_next_run() {
    async fn count_cancellations(context: Context, count: u32) -> quirelog::Result<u32> {
        match context.wait_for_signal::<()>("finish").await {
            Ok(()) => Ok(count),
            Err(_) => context.continue_as_new(&(count + 1)).await,
        }
    }
    check_with_crashes(
        || App::new().workflow("main", count_cancellations),
        async |engine| {
            engine.start_workflow(SESSION, ID, "main", &0).await?;
            for key in ["first", "first", "second"] {
                let (segments, idempotency_key) = (&["workflows", ID, "cancel"], Some(key));
                let query = "wait_ms=0";
                let request =
                    TestRequest { method: "POST", segments, query, idempotency_key, ..TestRequest::default() };
                engine.send_request::<WorkflowInfo>(SESSION, request).await?;
                engine.run_until_idle().await?;
            }
            engine.send_signal(SESSION, ID, "finish", &()).await?;
            assert_eq!(engine.get_output::<u32>(SESSION, ID).await?, 2);
            Ok(())
        },
    )
    .await;
}

#[tokio::test]
async fn cancellation_that_follows_a_delivered_one_reaches_the_next_run() {
    async fn count_cancellations(context: Context, count: u32) -> quirelog::Result<u32> {
        if context.wait_for_signal::<()>("finish").await.is_ok() {
            return Ok(count);
        }
        context.sleep("compensate", DAY).await?;
        context.continue_as_new(&(count + 1)).await
    }
    check_with_crashes(
        || App::new().workflow("main", count_cancellations),
        async |engine| {
            engine.start_workflow(SESSION, ID, "main", &0).await?;
            for _ in 0..2 {
                engine.cancel_workflow(SESSION, ID).await?;
                engine.run_until_idle().await?;
            }
            engine.advance_clock(2 * DAY).await?;
            engine.send_signal(SESSION, ID, "finish", &()).await?;
            assert_eq!(engine.get_output::<u32>(SESSION, ID).await?, 2);
            Ok(())
        },
    )
    .await;
}

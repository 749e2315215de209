use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;

use anyhow::Result;
use quirelog::testing::{TestEngine, TestRequest};
use quirelog::workflow::{Status, WorkflowInfo, join, map_concurrent, race, try_join, try_map_concurrent};
use quirelog::{App, Context};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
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

/// A known issue: see journal/bug-overlapping-deferrals-lose-cancellation.md.
#[tokio::test]
#[should_panic(expected = "the cancelled batch completed")]
async fn known_issue_cancellation_ends_a_batch_whose_deferrals_overlap() {
    async fn pay_batch(context: Context, (): ()) -> quirelog::Result<()> {
        let context = &context;
        let pay_item = |index: u32| async move {
            post_event(context, "prepare").await?;
            context.defer_cancellation(context.sleep("settle", if index == 0 { DAY } else { 2 * DAY })).await
        };
        try_map_concurrent(0..6, 2, pay_item).await.map(drop)
    }
    let mut engine = TestEngine::start(App::new().workflow("main", pay_batch)).await.unwrap();
    start_main(&mut engine).await.unwrap();
    engine.run_until_idle().await.unwrap();
    engine.cancel_workflow(SESSION, ID).await.unwrap();
    engine.advance_clock(30 * DAY).await.unwrap();
    let status = get_status(&mut engine).await.unwrap();
    assert_ne!(status, Status::Completed, "the cancelled batch completed");
    assert_eq!(status, Status::Cancelled);
}

/// The last item sends the signal that the first awaits inside its scope.
#[tokio::test]
async fn pending_cancellation_does_not_block_a_scope_that_awaits_a_later_items_signal() -> Result<()> {
    async fn run_batch(context: Context, (): ()) -> quirelog::Result<()> {
        let context = &context;
        let run_item = |index: u32| async move {
            match index {
                0 => context.defer_cancellation(context.wait_for_signal::<()>("done")).await.map(drop),
                1 => context.sleep("work", DAY).await,
                2 => post_event(context, "item").await.map(drop),
                _ => context.send_signal(SESSION, ID, "done", &()).await.map(drop),
            }
        };
        // The cancellation may interrupt the last item once its signal has ended the scope.
        map_concurrent(0..4, 2, run_item).await.into_iter().take(3).collect()
    }
    let mut engine = run_with_pending_cancellation(App::new().workflow("main", run_batch)).await?;
    assert_eq!(get_status(&mut engine).await?, Status::Completed);
    assert_eq!(read_events(&mut engine, SESSION).await?, ["item"]);
    Ok(())
}

/// The first item's scope polls until all others have ended, with or without a timer.
#[tokio::test]
async fn pending_cancellation_does_not_starve_a_scope_that_awaits_later_items() -> Result<()> {
    async fn run_batch(context: Context, has_timer: bool) -> quirelog::Result<()> {
        let (context, done_count) = (&context, &AtomicU32::new(0));
        let run_item = |index: u32| async move {
            if index > 0 {
                context.sleep("cutoff", if index == 1 { DAY } else { Duration::ZERO }).await?;
                post_event(context, "item").await?;
                done_count.fetch_add(1, Ordering::Relaxed);
                return Ok(());
            }
            let poll_items = async {
                context.sleep("cutoff", DAY).await?;
                while done_count.load(Ordering::Relaxed) < 4 {
                    match has_timer {
                        true => context.sleep("poll", DAY).await?,
                        false => context.transact("poll", |_| Ok(())).await?,
                    }
                }
                Ok(())
            };
            context.defer_cancellation(poll_items).await
        };
        try_map_concurrent(0..5, 2, run_item).await.map(drop)
    }
    for has_timer in [true, false] {
        let app = App::new().workflow("main", move |context: Context, (): ()| run_batch(context, has_timer));
        let mut engine = run_with_pending_cancellation(app).await?;
        assert_eq!(get_status(&mut engine).await?, Status::Completed);
        assert_eq!(read_events(&mut engine, SESSION).await?, ["item"; 4]);
    }
    Ok(())
}

#[tokio::test]
async fn batch_that_a_cancellation_cannot_interrupt_runs_to_its_end() -> Result<()> {
    /// The scope is around the batch, beside it, or around each whole item.
    async fn run_batch(context: Context, scope_position: u32) -> quirelog::Result<()> {
        let (context, is_done) = (&context, &AtomicBool::new(false));
        let pay_item = |index: u32| async move {
            if scope_position < 2 {
                post_event(context, "prepare").await?;
            }
            context.defer_cancellation(context.sleep("settle", if index == 0 { DAY } else { 2 * DAY })).await
        };
        let batch = async {
            let result = try_map_concurrent(0..8, 2, pay_item).await.map(drop);
            is_done.store(true, Ordering::Relaxed);
            result
        };
        let poll_batch = async {
            while !is_done.load(Ordering::Relaxed) {
                context.sleep("poll", DAY).await?;
            }
            Ok(())
        };
        match scope_position {
            0 => context.defer_cancellation(batch).await,
            1 => try_join(batch, context.defer_cancellation(poll_batch)).await.map(drop),
            _ => batch.await,
        }
    }
    for scope_position in 0..3 {
        let app = App::new().workflow("main", move |context: Context, (): ()| run_batch(context, scope_position));
        let mut engine = run_with_pending_cancellation(app).await?;
        assert_eq!(get_status(&mut engine).await?, Status::Completed, "position {scope_position}");
    }
    Ok(())
}

/// Cancels `main` while it defers that for a day, and lets it end. It can start `credit`.
async fn run_with_pending_cancellation(app: App) -> Result<TestEngine> {
    let app = app.workflow("credit", async |context: Context, (): ()| post_event(&context, "credit").await);
    let mut engine = TestEngine::start(app).await?;
    start_main(&mut engine).await?;
    engine.run_until_idle().await?;
    assert!(engine.cancel_workflow(SESSION, ID).await?.is_cancel_requested);
    engine.advance_clock(30 * DAY).await?;
    Ok(engine)
}

/// The test's clock stands still while an attempt runs, so a delay would never end.
#[tokio::test]
async fn pending_cancellation_does_not_delay_a_transaction_beside_an_attempt() -> Result<()> {
    static DEBIT_COMMITTED: Notify = Notify::const_new();
    async fn pay(context: Context, (): ()) -> quirelog::Result<()> {
        let payment = async {
            context.sleep("cutoff", DAY).await?;
            let wait_for_debit = async |_| {
                DEBIT_COMMITTED.notified().await;
                Ok(())
            };
            let notify_audit = async |_| {
                DEBIT_COMMITTED.notify_one();
                Ok(())
            };
            let debit = async {
                context.run("authorize", async |_| Ok(())).await?;
                post_event(&context, "debit").await?;
                context.run("notify", notify_audit).await
            };
            let (audit_result, debit_result) = join(context.run("audit", wait_for_debit), debit).await;
            audit_result.and(debit_result)
        };
        context.defer_cancellation(payment).await
    }
    let mut engine = run_with_pending_cancellation(App::new().workflow("main", pay)).await?;
    assert_eq!(get_status(&mut engine).await?, Status::Completed);
    assert_eq!(read_events(&mut engine, SESSION).await?, ["debit"]);
    Ok(())
}

#[tokio::test]
async fn cancellation_does_not_separate_a_debit_from_its_messages() -> Result<()> {
    async fn split_payment(context: Context, (): ()) -> quirelog::Result<()> {
        let debit = async {
            context.sleep("cutoff", DAY).await?;
            post_event(&context, "debit").await
        };
        context.defer_cancellation(debit).await?;
        // More than the journal's buffer holds.
        for _ in 0..300 {
            context.with_session_creation().send("payee", "credit", &()).await?;
        }
        post_event(&context, "next").await.map(drop)
    }
    let mut engine = run_with_pending_cancellation(App::new().workflow("main", split_payment)).await?;
    assert_eq!(get_status(&mut engine).await?, Status::Cancelled);
    assert_eq!(read_events(&mut engine, SESSION).await?, ["debit"]);
    assert_eq!(read_events(&mut engine, "payee").await?.len(), 300);
    Ok(())
}

/// Up to its last message, it takes the same steps as the loop in the next test.
#[tokio::test]
async fn cancellation_does_not_separate_a_loop_of_sends_from_its_total() -> Result<()> {
    async fn charge_fees(context: Context, (): ()) -> quirelog::Result<()> {
        context.defer_cancellation(context.sleep("cutoff", DAY)).await?;
        for _ in 0..10 {
            context.with_session_creation().send("payee", "credit", &()).await?;
        }
        context.with_session_creation().send("total", "credit", &()).await.map(drop)
    }
    let mut engine = run_with_pending_cancellation(App::new().workflow("main", charge_fees)).await?;
    assert_eq!(read_events(&mut engine, "payee").await?.len(), 10);
    assert_eq!(read_events(&mut engine, "total").await?.len(), 1);
    Ok(())
}

/// A known issue: see journal/bug-cancellation-never-interrupts-send.md.
#[tokio::test]
#[should_panic(expected = "the cancelled loop completed")]
async fn known_issue_cancellation_interrupts_a_loop_of_sends() {
    async fn charge_fees(context: Context, (): ()) -> quirelog::Result<()> {
        context.defer_cancellation(context.sleep("cutoff", DAY)).await?;
        for _ in 0..10 {
            context.with_session_creation().send("payee", "credit", &()).await?;
        }
        Ok(())
    }
    let mut engine = run_with_pending_cancellation(App::new().workflow("main", charge_fees)).await.unwrap();
    let status = get_status(&mut engine).await.unwrap();
    assert_ne!(status, Status::Completed, "the cancelled loop completed");
    assert_eq!(status, Status::Cancelled);
}

#[tokio::test]
async fn random_branches_beside_a_deferral_end_with_their_transactions_in_order() -> Result<()> {
    /// Each transaction posts the number of those that began before it.
    async fn take_random_steps(context: &Context, seed: u64, post_count: &AtomicU32) -> quirelog::Result<()> {
        let mut random = StdRng::seed_from_u64(seed);
        context.sleep("cutoff", DAY).await?;
        for _ in 0..8 {
            match random.random_range(0..5) {
                0 => context.sleep("delay", DAY).await?,
                1 => context.run("notify", async |_| Ok(())).await?,
                2 => _ = context.with_session_creation().call::<i64>("payee", "credit", &()).await?,
                _ => _ = post_event(context, &format!("{:02}", post_count.fetch_add(1, Ordering::Relaxed))).await?,
            }
        }
        Ok(())
    }
    async fn run_branches(context: Context, seed: u64) -> quirelog::Result<u32> {
        let (post_count, is_done) = (AtomicU32::new(0), AtomicBool::new(false));
        let other_branch = async {
            take_random_steps(&context, 2 * seed, &post_count).await?;
            is_done.store(true, Ordering::Relaxed);
            Ok(())
        };
        let deferred_branch = async {
            take_random_steps(&context, 2 * seed + 1, &post_count).await?;
            while !is_done.load(Ordering::Relaxed) {
                context.sleep("poll", DAY).await?;
            }
            Ok(post_count.load(Ordering::Relaxed))
        };
        let (result, output) = join(other_branch, context.defer_cancellation(deferred_branch)).await;
        result.and(output)
    }
    for seed in 0..20 {
        let app = App::new().workflow("main", move |context: Context, (): ()| run_branches(context, seed));
        let mut engine = run_with_pending_cancellation(app).await?;
        assert_eq!(get_status(&mut engine).await?, Status::Completed, "seed {seed}");
        let post_count = engine.get_output::<u32>(SESSION, ID).await?;
        let expected_events = Vec::from_iter((0..post_count).map(|index| format!("{index:02}")));
        assert_eq!(read_events(&mut engine, SESSION).await?, expected_events, "seed {seed}");
    }
    Ok(())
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

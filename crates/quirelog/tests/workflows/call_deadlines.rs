//! `call_with_deadline`: the caller's result must agree with what the called workflow has done.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use anyhow::Result;
use quirelog::testing::{ErrorCode, TestEngine};
use quirelog::workflow::{RetryPolicy, Status, Winner, WorkflowInfo, join, race};
use quirelog::{App, Context, Error};

use crate::fixtures::*;
use crate::retry::{post_if_repaired, read_transfer_events};

const TARGET: &str = "other";
const HOUR: Duration = Duration::from_secs(3_600);

/// Calls `callee` after half a day, with a deadline of a day. Returns `ok`, `not_run` or `outcome_unknown`.
async fn transfer(context: Context, (callee, shape): (String, String)) -> quirelog::Result<&'static str> {
    let deadline = context.now().await + DAY;
    context.sleep("delay", DAY / 2).await?;
    match context.call_with_deadline::<()>(TARGET, &callee, &shape, deadline).await {
        Ok(()) => Ok("ok"),
        Err(error) if error.is_not_run() => post_event(&context, "refund").await.map(|_| "not_run"),
        Err(error) if error.is_outcome_unknown() => Ok("outcome_unknown"),
        Err(error) => Err(error),
    }
}

async fn credit(context: Context, shape: String) -> quirelog::Result<()> {
    let post_credit = async || post_event(&context, "credit").await.map(drop);
    let wait_past_deadline = async || context.sleep("wait", 2 * DAY).await;
    match shape.as_str() {
        "at_once" => post_credit().await,
        "after_wait" => {
            wait_past_deadline().await?;
            post_credit().await
        }
        "after_failed_transaction" => {
            _ = post_if_repaired(&context, "check", "check").await;
            wait_past_deadline().await?;
            post_credit().await
        }
        "before_wait" => {
            post_credit().await?;
            wait_past_deadline().await
        }
        "uncancellable" => {
            post_credit().await?;
            context.defer_cancellation(wait_past_deadline()).await
        }
        "undone" => {
            post_credit().await?;
            _ = wait_past_deadline().await;
            post_event(&context, "undo").await?;
            Err(Error::new("the credit was undone"))
        }
        "message" => {
            context.send(TARGET, "credit", &"at_once").await?;
            wait_past_deadline().await
        }
        "call" => {
            context.call::<()>(TARGET, "credit", &"at_once").await?;
            wait_past_deadline().await
        }
        "earlier_run" => {
            post_credit().await?;
            context.continue_as_new(&"after_wait").await
        }
        "paused" => panic!("a defect"),
        "after_repair" => post_if_repaired(&context, "credit", "credit").await.map(drop),
        "wait_after_repair" => {
            post_if_repaired(&context, "credit", "credit").await?;
            wait_past_deadline().await
        }
        _ => unreachable!("unknown shape {shape:?}"),
    }
}

fn create_app() -> App {
    App::new().workflow("main", transfer).workflow("credit", credit)
}

async fn start_transfer(engine: &mut TestEngine, callee: &str, shape: &str) -> Result<()> {
    engine.execute(TARGET, &["CREATE TABLE IF NOT EXISTS events(event TEXT)"]).await?;
    engine.start_workflow(SESSION, ID, "main", &(callee, shape)).await?;
    engine.run_until_idle().await
}

/// Lets every timer expire, and returns the caller's output or error with the events of both sessions.
async fn finish_transfer(engine: &mut TestEngine) -> Result<String> {
    engine.advance_clock(5 * DAY).await?;
    let WorkflowInfo { output, error, .. } = engine.get_workflow(SESSION, ID).await?;
    let result = output.map(|output| serde_json::from_str(output.get())).transpose()?.or(error).unwrap_or_default();
    Ok(format!("{result}: {}", read_transfer_events(engine).await?.join(" ")))
}

#[tokio::test]
async fn result_of_a_call_agrees_with_the_effects_of_its_callee() -> Result<()> {
    for (shape, expected_result) in [
        ("at_once", "ok: credit"),
        ("after_wait", "not_run: refund"),
        ("after_failed_transaction", "not_run: refund"),
        ("paused", "not_run: refund"),
        ("before_wait", "outcome_unknown: credit"),
        ("message", "outcome_unknown: credit"),
        ("call", "outcome_unknown: credit"),
        ("earlier_run", "outcome_unknown: credit"),
        ("uncancellable", "ok: credit"),
        ("undone", "the credit was undone: credit undo"),
    ] {
        let mut engine = TestEngine::start(create_app()).await?;
        start_transfer(&mut engine, "credit", shape).await?;
        assert_eq!(finish_transfer(&mut engine).await?, expected_result, "{shape}");
    }
    Ok(())
}

#[tokio::test]
async fn callee_is_cancelled_at_the_deadline_under_crashes() {
    for (shape, expected_result) in [("after_wait", "not_run: refund"), ("before_wait", "outcome_unknown: credit")] {
        let scenario = async |engine: &mut TestEngine| {
            start_transfer(engine, "credit", shape).await?;
            engine.advance_clock(DAY - Duration::from_millis(1)).await?;
            assert_eq!(get_status(engine).await?, Status::Waiting);
            engine.advance_clock(Duration::from_millis(1)).await?;
            assert_eq!(get_status(engine).await?, Status::Completed);
            assert_eq!(finish_transfer(engine).await?, expected_result);
            Ok(())
        };
        check_with_crashes(create_app, scenario).await;
    }
}

#[tokio::test]
async fn call_whose_deadline_has_passed_is_not_sent() -> Result<()> {
    let mut engine = TestEngine::start(create_app()).await?;
    start_transfer(&mut engine, "credit", "at_once").await?;
    engine.simulate_outage(2 * DAY);
    assert_eq!(finish_transfer(&mut engine).await?, "not_run: refund");
    assert!(engine.list_workflows(TARGET, None).await?.is_empty());
    Ok(())
}

#[tokio::test]
async fn callee_without_code_does_not_run_after_a_late_deployment() -> Result<()> {
    let mut engine = TestEngine::start(create_app()).await?;
    start_transfer(&mut engine, "new_credit", "at_once").await?;
    engine.advance_clock(DAY + HOUR).await?;
    engine.deploy(create_app().workflow("new_credit", credit));
    assert_eq!(finish_transfer(&mut engine).await?, "not_run: refund");
    Ok(())
}

/// The attempt loses a race, so the journal never gets its result.
#[tokio::test]
async fn callee_that_has_begun_an_attempt_never_counts_as_not_run() -> Result<()> {
    let attempt_count = Arc::new(AtomicU32::new(0));
    let shared_count = attempt_count.clone();
    let app = create_app().workflow("pay", move |context: Context, _: String| {
        let attempt_count = shared_count.clone();
        async move {
            let make_attempt = |_| {
                attempt_count.fetch_add(1, Ordering::Relaxed);
                std::future::pending::<quirelog::Result<()>>()
            };
            race(
                context.run_with_policy("pay", RetryPolicy::default(), make_attempt),
                post_if_repaired(&context, "check", "check"),
            )
            .await;
            context.sleep("wait", 2 * DAY).await
        }
    });
    let mut engine = TestEngine::start(app).await?;
    start_transfer(&mut engine, "pay", "").await?;
    assert_eq!(finish_transfer(&mut engine).await?, "outcome_unknown: ");
    assert_eq!(attempt_count.load(Ordering::Relaxed), 1);
    Ok(())
}

#[tokio::test]
async fn retried_call_keeps_its_deadline() -> Result<()> {
    for (shape, failure_duration, expected_result) in [
        ("after_repair", HOUR, "ok: credit"),
        ("wait_after_repair", HOUR, "outcome_unknown: credit"),
        ("after_repair", DAY, "not_run: refund"),
    ] {
        let mut engine = TestEngine::start(create_app()).await?;
        start_transfer(&mut engine, "credit", shape).await?;
        engine.advance_clock(DAY / 2 + failure_duration).await?;
        engine.execute(TARGET, &["CREATE TABLE repaired(n)"]).await?;
        engine.retry_workflow(SESSION, ID).await?;
        assert_eq!(finish_transfer(&mut engine).await?, expected_result, "{shape} after {failure_duration:?}");
    }
    Ok(())
}

/// A deadline is not part of a step's identity, so the code that is deployed for a retry may add one.
#[tokio::test]
async fn deadline_that_a_retry_adds_to_a_call_decides_its_reply() -> Result<()> {
    async fn transfer_without_deadline(context: Context, (callee, shape): (String, String)) -> quirelog::Result<()> {
        context.now().await;
        context.sleep("delay", DAY / 2).await?;
        context.call(TARGET, &callee, &shape).await
    }
    for (shape, failure_duration, expected_result) in
        [("wait_after_repair", HOUR, "outcome_unknown: credit"), ("after_repair", DAY, "not_run: refund")]
    {
        let app = App::new().workflow("main", transfer_without_deadline).workflow("credit", credit);
        let mut engine = TestEngine::start(app).await?;
        start_transfer(&mut engine, "credit", shape).await?;
        engine.advance_clock(DAY / 2 + failure_duration).await?;
        engine.execute(TARGET, &["CREATE TABLE repaired(n)"]).await?;
        engine.deploy(create_app());
        engine.retry_workflow(SESSION, ID).await?;
        assert_eq!(finish_transfer(&mut engine).await?, expected_result, "{shape}");
    }
    Ok(())
}

#[tokio::test]
async fn callee_behind_a_predecessor_is_not_run_and_releases_no_successor() -> Result<()> {
    let app = create_app().workflow("queue", async |context: Context, (): ()| {
        context.send(TARGET, "new_credit", &"at_once").await?;
        let deadline = context.now().await + DAY;
        let (result, sent) = join(
            context.call_with_deadline::<()>(TARGET, "credit", &"at_once", deadline),
            context.send(TARGET, "credit", &"at_once"),
        )
        .await;
        sent.map(|_| result.is_err_and(|error| error.is_not_run()))
    });
    let mut engine = TestEngine::start(app).await?;
    engine.execute(TARGET, &["CREATE TABLE events(event TEXT)"]).await?;
    engine.start_workflow(SESSION, ID, "queue", &()).await?;
    engine.advance_clock(DAY + HOUR).await?;
    assert!(engine.get_output::<bool>(SESSION, ID).await?);
    assert!(read_events(&mut engine, TARGET).await?.is_empty());
    engine.deploy(create_app().workflow("new_credit", credit));
    engine.advance_clock(HOUR).await?;
    assert_eq!(read_events(&mut engine, TARGET).await?, ["credit", "credit"]);
    Ok(())
}

/// The example of docs/workflows.md.
#[tokio::test]
async fn cancelled_transfer_that_defers_its_cancellation_credits_or_refunds() -> Result<()> {
    async fn transfer_and_refund(context: Context, (callee, shape): (String, String)) -> quirelog::Result<()> {
        let deadline = context.now().await + DAY;
        let steps = async {
            post_event(&context, "debit").await?;
            let result = context.call_with_deadline(TARGET, &callee, &shape, deadline).await;
            if result.as_ref().is_err_and(|error| !error.is_outcome_unknown()) {
                post_event(&context, "refund").await?;
            }
            result
        };
        context.defer_cancellation(steps).await
    }
    for (shape, expected_events) in [
        ("after_wait", &["debit", "refund"][..]),
        ("after_repair", &["debit", "refund"]),
        ("undone", &["debit", "refund", "credit", "undo"]),
        ("uncancellable", &["debit", "credit"]),
    ] {
        let app = App::new().workflow("main", transfer_and_refund).workflow("credit", credit);
        let mut engine = TestEngine::start(app).await?;
        start_transfer(&mut engine, "credit", shape).await?;
        engine.cancel_workflow(SESSION, ID).await?;
        engine.advance_clock(5 * DAY).await?;
        assert_eq!(read_transfer_events(&mut engine).await?, expected_events, "{shape}");
    }
    Ok(())
}

/// Without the deferral, the cancellation ends the wait for the reply, and the deadline with it.
#[tokio::test]
async fn cancelled_caller_leaves_its_callee_running_past_the_deadline() -> Result<()> {
    let mut engine = TestEngine::start(create_app()).await?;
    start_transfer(&mut engine, "credit", "after_wait").await?;
    engine.advance_clock(DAY - HOUR).await?;
    engine.cancel_workflow(SESSION, ID).await?;
    assert_eq!(finish_transfer(&mut engine).await?, "the workflow was cancelled: credit");
    Ok(())
}

/// The failed callee stays failed, and the caller's result is its timeout, as after an outage before the call.
#[tokio::test]
async fn retry_of_a_call_that_races_with_a_past_deadline_has_no_effect_at_either_end() -> Result<()> {
    let race_credit = async |context: Context, (callee, shape): (String, String)| match race(
        context.call::<()>(TARGET, &callee, &shape),
        context.sleep("deadline", DAY),
    )
    .await
    {
        Winner::First(result) => result,
        Winner::Second(_) => Err(Error::new("timeout")),
    };
    let mut engine = TestEngine::start(App::new().workflow("main", race_credit).workflow("credit", credit)).await?;
    start_transfer(&mut engine, "credit", "after_repair").await?;
    engine.execute(TARGET, &["CREATE TABLE repaired(n)"]).await?;
    engine.advance_clock(2 * DAY).await?;
    engine.retry_workflow(SESSION, ID).await?;
    assert_eq!(finish_transfer(&mut engine).await?, "timeout: ");
    assert_eq!(get_error_code(engine.retry_workflow(SESSION, ID).await), ErrorCode::InvalidRequest);
    assert_eq!(engine.list_workflows(TARGET, Some(Status::Failed)).await?.len(), 1);
    Ok(())
}

/// The caller takes the reply late, so it outlasts the failed callee.
#[tokio::test]
async fn retry_of_a_call_whose_callee_was_pruned_has_an_unknown_outcome() -> Result<()> {
    let mut engine = TestEngine::start(create_app()).await?;
    start_transfer(&mut engine, "new_credit", "after_repair").await?;
    engine.advance_clock(DAY / 2).await?;
    engine.deploy(App::new().workflow("new_credit", credit));
    engine.advance_clock(3 * DAY).await?;
    engine.deploy(create_app().workflow("new_credit", credit));
    engine.advance_clock(44 * DAY).await?;
    assert!(engine.list_workflows(TARGET, None).await?.is_empty());
    engine.retry_workflow(SESSION, ID).await?;
    assert_eq!(finish_transfer(&mut engine).await?, "outcome_unknown: ");
    Ok(())
}

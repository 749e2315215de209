//! `retry_workflow_now` ends the backoffs that have begun, and nothing else.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use quirelog::testing::{ErrorCode, TestEngine};
use quirelog::workflow::{Attempt, EntryKind, RetryPolicy, Status, join, race};
use quirelog::{App, Context, Error};

use crate::fixtures::*;

/// Returns the number of the attempt that has succeeded.
async fn charge(context: &Context, backoff: Duration, failure_count: u32) -> quirelog::Result<u32> {
    let policy = RetryPolicy { initial_backoff: backoff, max_backoff: backoff, ..RetryPolicy::default() };
    let send_request = async |attempt: Attempt| match attempt.number() > failure_count {
        true => Ok(attempt.number()),
        false => Err(Error::new("the bank is down")),
    };
    context.run_with_policy("charge", policy, send_request).await
}

async fn count_attempts(engine: &mut TestEngine) -> Result<usize> {
    Ok(engine.get_journal(SESSION, ID).await?.iter().filter(|entry| entry.kind == EntryKind::Run).count())
}

#[tokio::test]
async fn each_request_makes_one_attempt_of_each_step_and_expires_no_timer() {
    let run_main = async |context: Context, (): ()| {
        let (first, second) = join(charge(&context, DAY, 1), charge(&context, DAY, 2)).await;
        post_event(&context, "charged").await?;
        context.sleep("settlement", DAY).await?;
        Ok((first?, second?))
    };
    let scenario = async |engine: &mut TestEngine| {
        start_main(engine).await?;
        for expected_count in [2, 4] {
            assert_eq!(count_attempts(engine).await?, expected_count);
            engine.retry_workflow_now(SESSION, ID).await?;
        }
        assert_eq!((count_attempts(engine).await?, get_status(engine).await?), (5, Status::Waiting));
        assert_eq!(get_error_code(engine.retry_workflow_now(SESSION, ID).await), ErrorCode::InvalidRequest);
        engine.simulate_outage(2 * DAY);
        assert_eq!(engine.get_output::<(u32, u32)>(SESSION, ID).await?, (2, 3));
        assert_eq!(read_events(engine, SESSION).await?, ["charged"]);
        Ok(())
    };
    check_with_crashes(|| App::new().workflow("main", run_main), scenario).await;
}

/// A near deadline keeps the workflow in memory, where it does not read its journal again.
#[tokio::test]
async fn workflow_in_memory_makes_its_attempt_without_a_replay() -> Result<()> {
    let run_count = Arc::new(Mutex::new(0));
    let counter = run_count.clone();
    let run_main = move |context: Context, (): ()| {
        *counter.lock() += 1;
        async move { join(charge(&context, DAY, 2), context.sleep("near", Duration::from_secs(1))).await.0 }
    };
    let mut engine = TestEngine::start(App::new().workflow("main", run_main)).await?;
    engine.set_replay_checks(false);
    start_main(&mut engine).await?;
    for expected_count in [1, 2] {
        assert_eq!(count_attempts(&mut engine).await?, expected_count);
        engine.retry_workflow_now(SESSION, ID).await?;
    }
    assert_eq!((count_attempts(&mut engine).await?, *run_count.lock()), (3, 1));
    Ok(())
}

#[tokio::test]
async fn request_for_a_dropped_step_is_refused_and_ends_no_later_backoff() -> Result<()> {
    let run_main = async |context: Context, (): ()| {
        race(charge(&context, DAY, 1), context.wait_for_signal::<()>("stop")).await;
        context.wait_for_signal::<()>("start").await?;
        charge(&context, 3 * DAY, 1).await
    };
    let mut engine = TestEngine::start(App::new().workflow("main", run_main)).await?;
    start_main(&mut engine).await?;
    assert_eq!(count_attempts(&mut engine).await?, 1);
    engine.send_signal(SESSION, ID, "stop", &()).await?;
    engine.run_until_idle().await?;
    assert_eq!(get_error_code(engine.retry_workflow_now(SESSION, ID).await), ErrorCode::InvalidRequest);
    engine.send_signal(SESSION, ID, "start", &()).await?;
    assert_eq!((count_attempts(&mut engine).await?, get_status(&mut engine).await?), (2, Status::Waiting));
    Ok(())
}

/// A held step makes no attempt, so the request's notice is still in the inbox when the later backoff begins.
#[tokio::test]
async fn accepted_request_for_a_step_that_is_then_dropped_ends_no_later_backoff() -> Result<()> {
    let run_main = async |context: Context, (): ()| {
        let mut held_charge = Box::pin(charge(&context, DAY, 1));
        race(&mut held_charge, context.wait_for_signal::<()>("stop")).await;
        context.wait_for_signal::<()>("start").await?;
        drop(held_charge);
        charge(&context, 3 * DAY, 1).await
    };
    let mut engine = TestEngine::start(App::new().workflow("main", run_main)).await?;
    start_main(&mut engine).await?;
    assert_eq!(count_attempts(&mut engine).await?, 1);
    engine.send_signal(SESSION, ID, "stop", &()).await?;
    engine.run_until_idle().await?;
    engine.retry_workflow_now(SESSION, ID).await?;
    assert_eq!(count_attempts(&mut engine).await?, 1);
    engine.send_signal(SESSION, ID, "start", &()).await?;
    assert_eq!((count_attempts(&mut engine).await?, get_status(&mut engine).await?), (2, Status::Waiting));
    Ok(())
}

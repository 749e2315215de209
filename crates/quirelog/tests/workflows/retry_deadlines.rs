//! Timers that begin after a retry, with a deadline that passed during the failure.

use std::time::Duration;

use anyhow::Result;
use futures::FutureExt;
use futures::future::{Either, select, try_join, try_join_all};
use jiff::Timestamp;
use quirelog::testing::TestEngine;
use quirelog::workflow::{Status, Winner, race};
use quirelog::{App, Context};

use crate::fixtures::*;
use crate::retry::{create_credit_app, fail_transfer, post_if_repaired, read_transfer_events, start_failed_transfer};

async fn race_credit(context: &Context, timer: impl Future<Output = quirelog::Result<()>>) -> quirelog::Result<i64> {
    match race(context.call("other", "credit", &()), timer).await {
        Winner::First(result) => result,
        Winner::Second(_) => post_event(context, "refund").await,
    }
}

/// The steps after the debit, which `shape` selects.
async fn transfer(context: Context, (shape, deadline): (String, Timestamp)) -> quirelog::Result<i64> {
    let context = &context;
    let timer = context.sleep_until("deadline", deadline);
    let compute_remaining_time = async || {
        // The test clock does not advance during the debit, unlike a real one.
        context.sleep("latency", Duration::from_secs(1)).await?;
        Ok::<_, quirelog::Error>(Duration::try_from(deadline.duration_since(context.now().await)).unwrap_or_default())
    };
    let read_deadline_and_sleep = async {
        let deadline = context.transact("read_deadline", |_| Ok(deadline)).await?;
        context.sleep_until("deadline", deadline).await
    };
    match shape.as_str() {
        "race" => race_credit(context, timer).await,
        "remaining_time" => race_credit(context, context.sleep("deadline", compute_remaining_time().await?)).await,
        "signal_timeout" => {
            let abort = context.wait_for_signal_with_timeout::<()>("abort", compute_remaining_time().await?);
            race_credit(context, abort.map(|result| result.map(drop))).await
        }
        "timer_after_read" => race_credit(context, read_deadline_and_sleep).await,
        "two_calls_and_timer_after_read" => {
            let calls = async {
                context.call::<i64>("other", "credit", &()).await?;
                context.call("other", "credit", &()).await
            };
            match race(calls, read_deadline_and_sleep).await {
                Winner::First(result) => result,
                Winner::Second(_) => post_event(context, "refund").await,
            }
        }
        "second_timer" | "later_second_timer" => {
            try_join(post_event(context, "fee"), context.sleep_until("deadline", deadline - DAY / 2)).await?;
            let extension = if shape == "second_timer" { Duration::ZERO } else { 3 * DAY / 2 };
            race_credit(context, context.sleep_until("deadline", deadline + extension)).await
        }
        "long_schedule" => {
            let ticks = (0..10).map(|index| context.sleep_until("tick", deadline + index * DAY / 2));
            try_join_all(ticks).await.map(|_| 0)
        }
        "zero_delay" => Ok(try_join(post_event(context, "audit"), context.sleep("delay", Duration::ZERO)).await?.0),
        "harmless_timer" => Ok(try_join(post_event(context, "audit"), timer).await?.0),
        "enclosing_timeout" => {
            let credit = async {
                post_event(context, "fee").await?;
                try_join(context.call::<i64>("other", "credit", &()), timer).await
            };
            match race(credit, context.sleep("timeout", DAY / 2)).await {
                Winner::First(result) => Ok(result?.0),
                Winner::Second(_) => post_event(context, "refund").await,
            }
        }
        "held_timer" => {
            let timer = timer.boxed();
            let start = context.wait_for_signal::<()>("start").boxed();
            let Either::Right((_, mut timer)) = select(timer, std::future::ready(())).await else {
                unreachable!("a timer is recorded before it expires")
            };
            start.await?;
            race_credit(context, &mut timer).await
        }
        "joined_schedule" => {
            try_join_all([deadline - DAY / 2, deadline].map(|time| context.sleep_until("tick", time))).await.map(|_| 0)
        }
        "stoppable_schedule" => {
            for time in [deadline - DAY / 2, deadline] {
                if let Winner::Second(_) =
                    race(context.wait_for_signal::<()>("stop"), context.sleep_until("tick", time)).await
                {
                    post_event(context, "invoice").await?;
                }
            }
            Ok(0)
        }
        "signal_polling" => {
            context.wait_for_signal::<()>("start").await?;
            while context.wait_for_signal_with_timeout::<()>("item", Duration::ZERO).await?.is_some() {
                post_event(context, "item").await?;
            }
            Ok(0)
        }
        "staggered_join" => {
            let post_after_delay = |index: u32| async move {
                context.sleep("delay", index * DAY / 24).await?;
                post_event(context, "post").await
            };
            try_join_all([0, 1].map(post_after_delay)).await.map(|_| 0)
        }
        _ => unreachable!("unknown shape {shape:?}"),
    }
}

/// `path` has the name of a shape, after the ways in which the deadline is passed on.
async fn forward_deadline(context: Context, (path, deadline): (String, Option<Timestamp>)) -> quirelog::Result<i64> {
    let deadline = match deadline {
        Some(deadline) => deadline,
        None => {
            let deadline = context.now().await + DAY;
            post_if_repaired(&context, "debit", "debit").await?;
            deadline
        }
    };
    match path.split_once('/') {
        Some(("call", rest)) => context.call(SESSION, "main", &(rest, deadline)).await,
        Some(("timed_call", rest)) => {
            let input = (rest, deadline);
            match race(context.call(SESSION, "main", &input), context.sleep("timeout", DAY / 2)).await {
                Winner::First(result) => result,
                Winner::Second(_) => post_event(&context, "refund").await,
            }
        }
        Some(("send", rest)) => context.send(SESSION, "main", &(rest, deadline)).await.map(|_| 0),
        Some(("delay", rest)) => {
            context.sleep("delay", 2 * DAY).await?;
            context.continue_as_new(&(rest, deadline)).await
        }
        Some((_, rest)) => context.continue_as_new(&(rest, deadline)).await,
        None => transfer(context, (path, deadline)).await,
    }
}

fn create_app() -> App {
    #[derive(serde::Deserialize)]
    #[serde(untagged)]
    enum Input {
        Path(String),
        Forwarded(String, Timestamp),
    }
    create_credit_app().workflow("main", |context, input| match input {
        Input::Path(path) => forward_deadline(context, (path, None)),
        Input::Forwarded(path, deadline) => forward_deadline(context, (path, Some(deadline))),
    })
}

/// Retries the debit a day after the deadline, and lets another day pass.
async fn retry_after_missed_deadline(path: &str) -> Result<TestEngine> {
    let mut engine = start_failed_transfer(create_app(), path, 2 * DAY).await?;
    engine.retry_workflow(SESSION, ID).await?;
    engine.advance_clock(DAY).await?;
    Ok(engine)
}

/// One workflow of the session must be paused for a missed deadline.
async fn expect_pause(engine: &mut TestEngine, expected_events: &[&str], label: &str) -> Result<()> {
    assert_eq!(read_transfer_events(engine).await?, expected_events, "{label}");
    let workflows = engine.list_workflows(SESSION, Some(Status::Paused)).await?;
    let reasons = Vec::from_iter(workflows.into_iter().filter_map(|workflow| workflow.error));
    assert!(matches!(&reasons[..], [reason] if reason.starts_with("a deadline passed")), "{label}: {reasons:?}");
    Ok(())
}

#[tokio::test]
async fn callee_of_a_retried_workflow_pauses_for_a_past_deadline_in_its_input() -> Result<()> {
    for path in ["call/race", "send/race", "call/call/send/call/race"] {
        expect_pause(&mut retry_after_missed_deadline(path).await?, &["debit"], path).await?;
    }
    Ok(())
}

#[tokio::test]
async fn run_after_continue_as_new_pauses_for_a_past_deadline_in_its_input() -> Result<()> {
    for path in ["restart/race", "restart/restart/call/race"] {
        expect_pause(&mut retry_after_missed_deadline(path).await?, &["debit"], path).await?;
    }
    Ok(())
}

#[tokio::test]
async fn missed_deadline_is_passed_on_under_crashes() {
    let scenario = async |engine: &mut TestEngine| {
        fail_transfer(engine, "restart/call/race", 2 * DAY).await?;
        engine.retry_workflow(SESSION, ID).await?;
        expect_pause(engine, &["debit"], "crashes").await
    };
    check_with_crashes(create_app, scenario).await;
}

#[tokio::test]
async fn retry_before_the_deadline_pauses_no_workflow() -> Result<()> {
    for path in ["call/race", "restart/race", "remaining_time", "signal_timeout", "timer_after_read"] {
        let mut engine = start_failed_transfer(create_app(), path, DAY / 2).await?;
        engine.retry_workflow(SESSION, ID).await?;
        engine.advance_clock(DAY / 4).await?;
        assert_eq!(engine.get_output::<i64>(SESSION, ID).await?, 1, "{path}");
        assert_eq!(read_transfer_events(&mut engine).await?, ["debit", "credit"], "{path}");
    }
    Ok(())
}

/// A `race` does not withdraw a call that it has sent, so the pause only restricts what a retry adds.
#[tokio::test]
async fn late_workflow_that_was_never_retried_takes_the_timeout_of_a_sent_call() -> Result<()> {
    for path in ["delay/race", "delay/call/race", "delay/remaining_time", "delay/timer_after_read"] {
        let mut engine = TestEngine::start(create_app()).await?;
        for session in [SESSION, "other"] {
            engine.execute(session, &["CREATE TABLE repaired(n)"]).await?;
        }
        engine.start_workflow(SESSION, ID, "main", &path).await?;
        engine.advance_clock(3 * DAY).await?;
        assert_eq!(read_transfer_events(&mut engine).await?, ["debit", "refund", "credit"], "{path}");
    }
    Ok(())
}

#[tokio::test]
async fn resume_for_one_missed_deadline_keeps_the_pause_for_the_next() {
    let scenario = async |engine: &mut TestEngine| {
        fail_transfer(engine, "second_timer", 2 * DAY).await?;
        engine.retry_workflow(SESSION, ID).await?;
        engine.advance_clock(DAY).await?;
        expect_pause(engine, &["debit"], "first pause").await?;
        engine.resume_workflow(SESSION, ID).await?;
        expect_pause(engine, &["debit", "fee"], "second pause").await
    };
    check_with_crashes(create_app, scenario).await;
}

/// Further deadlines of the schedule pass during the pause.
#[tokio::test]
async fn one_resume_ends_the_pause_of_a_running_schedule() -> Result<()> {
    let mut engine = retry_after_missed_deadline("long_schedule").await?;
    expect_pause(&mut engine, &["debit"], "before the resume").await?;
    engine.resume_workflow(SESSION, ID).await?;
    engine.advance_clock(5 * DAY).await?;
    assert_eq!(get_status(&mut engine).await?, Status::Completed);
    Ok(())
}

#[tokio::test]
async fn constant_zero_duration_pauses_neither_a_retried_workflow_nor_its_callee() -> Result<()> {
    for path in ["zero_delay", "timed_call/zero_delay"] {
        let mut engine = retry_after_missed_deadline(path).await?;
        assert_eq!(read_transfer_events(&mut engine).await?, ["debit", "audit"], "{path}");
        assert_eq!(get_status(&mut engine).await?, Status::Completed, "{path}");
    }
    Ok(())
}

#[tokio::test]
async fn resume_pauses_again_for_a_recorded_timeout_that_passed_during_the_pause() -> Result<()> {
    let mut engine = retry_after_missed_deadline("enclosing_timeout").await?;
    engine.resume_workflow(SESSION, ID).await?;
    expect_pause(&mut engine, &["debit", "fee"], "after the resume").await?;
    let reason = get_error_message(&mut engine).await?;
    assert!(reason.contains("timeout") && reason.contains("is overdue and would expire too"), "{reason}");
    engine.resume_workflow(SESSION, ID).await?;
    assert_eq!(get_status(&mut engine).await?, Status::Completed);
    Ok(())
}

/// Fails if the workflow has refunded.
async fn assert_no_refund(mut engine: TestEngine) {
    engine.advance_clock(DAY).await.unwrap();
    let events = read_transfer_events(&mut engine).await.unwrap();
    assert!(!events.contains(&"refund".to_owned()), "a call and its timeout both took effect: {events:?}");
}

/// A known issue: see journal/bug-timeout-passes-during-deadline-pause.md.
#[tokio::test]
#[should_panic(expected = "a call and its timeout both took effect")]
async fn caller_takes_no_timeout_while_its_callee_is_paused_for_a_missed_deadline() {
    assert_no_refund(retry_after_missed_deadline("timed_call/harmless_timer").await.unwrap()).await;
}

/// A known issue: see journal/bug-timeout-passes-during-deadline-pause.md.
#[tokio::test]
#[should_panic(expected = "a call and its timeout both took effect")]
async fn deadline_that_passes_during_a_pause_counts_as_missed() {
    let mut engine = retry_after_missed_deadline("later_second_timer").await.unwrap();
    engine.resume_workflow(SESSION, ID).await.unwrap();
    assert_no_refund(engine).await;
}

/// A known issue: see journal/bug-needless-deadline-pause.md.
#[tokio::test]
#[should_panic(expected = "a call and its timeout both took effect")]
async fn missed_timer_that_is_held_during_a_wait_pauses_before_its_race() {
    let mut engine = retry_after_missed_deadline("held_timer").await.unwrap();
    engine.send_signal(SESSION, ID, "start", &()).await.unwrap();
    assert_no_refund(engine).await;
}

/// A known issue: see journal/bug-call-precedes-deadline-pause.md.
#[tokio::test]
#[should_panic(expected = "a call and its timeout both took effect")]
async fn resume_before_the_reply_of_a_sent_call_takes_no_timeout() {
    let mut engine = start_failed_transfer(create_app(), "timer_after_read", 2 * DAY).await.unwrap();
    engine.retry_workflow(SESSION, ID).await.unwrap();
    assert_eq!(get_status(&mut engine).await.unwrap(), Status::Paused);
    engine.resume_workflow(SESSION, ID).await.unwrap();
    assert_no_refund(engine).await;
}

#[tokio::test]
async fn resume_after_extending_one_of_two_missed_deadlines_keeps_the_pause_for_the_other() -> Result<()> {
    let create_app = |extensions: [Duration; 2]| {
        create_credit_app().workflow("main", move |context: Context, _: String| async move {
            let deadline = context.now().await + DAY;
            post_if_repaired(&context, "debit", "debit").await?;
            let timers = extensions.map(|extension| context.sleep_until("deadline", deadline + extension));
            try_join_all(timers.map(|timer| race_credit(&context, timer).boxed())).await
        })
    };
    for extensions in [[10 * DAY, Duration::ZERO], [Duration::ZERO, 10 * DAY]] {
        let mut engine = start_failed_transfer(create_app([Duration::ZERO; 2]), "", 2 * DAY).await?;
        engine.retry_workflow(SESSION, ID).await?;
        expect_pause(&mut engine, &["debit"], "no extension").await?;
        engine.deploy(create_app(extensions));
        engine.resume_workflow(SESSION, ID).await?;
        expect_pause(&mut engine, &["debit"], "one extension").await?;
    }
    Ok(())
}

/// A known issue: see journal/bug-retry-misses-remaining-time.md.
#[tokio::test]
#[should_panic(expected = "a call and its timeout both took effect")]
async fn retried_workflow_pauses_for_a_sleep_of_the_time_until_a_missed_deadline() {
    assert_no_refund(retry_after_missed_deadline("remaining_time").await.unwrap()).await;
}

/// A known issue: see journal/bug-retry-misses-remaining-time.md.
#[tokio::test]
#[should_panic(expected = "a call and its timeout both took effect")]
async fn retried_workflow_pauses_for_a_signal_timeout_of_the_time_until_a_missed_deadline() {
    assert_no_refund(retry_after_missed_deadline("signal_timeout").await.unwrap()).await;
}

#[tokio::test]
async fn resume_delivers_the_reply_of_a_call_that_was_sent_before_the_pause() {
    let scenario = async |engine: &mut TestEngine| {
        fail_transfer(engine, "timer_after_read", 2 * DAY).await?;
        engine.retry_workflow(SESSION, ID).await?;
        engine.advance_clock(DAY).await?;
        expect_pause(engine, &["debit", "credit"], "before the resume").await?;
        let reason = get_error_message(engine).await?;
        engine.resume_workflow(SESSION, ID).await?;
        assert_eq!(read_transfer_events(engine).await?, ["debit", "credit"]);
        assert_eq!(engine.get_output::<i64>(SESSION, ID).await?, 1);
        assert!(reason.contains("may have taken effect already"), "{reason}");
        Ok(())
    };
    check_with_crashes(create_app, scenario).await;
}

#[tokio::test]
async fn call_after_a_delivered_reply_pauses_again() -> Result<()> {
    let mut engine = retry_after_missed_deadline("two_calls_and_timer_after_read").await?;
    engine.resume_workflow(SESSION, ID).await?;
    expect_pause(&mut engine, &["debit", "credit"], "after the resume").await
}

#[tokio::test]
async fn timer_that_no_other_step_can_precede_causes_no_pause() -> Result<()> {
    for (shape, event) in [("stoppable_schedule", "invoice"), ("signal_polling", "item"), ("staggered_join", "post")] {
        let mut engine = retry_after_missed_deadline(shape).await?;
        for name in ["item", "item", "start"] {
            engine.send_signal(SESSION, ID, name, &()).await?;
        }
        assert_eq!(read_transfer_events(&mut engine).await?, ["debit", event, event], "{shape}");
        assert_eq!(get_status(&mut engine).await?, Status::Completed, "{shape}");
    }
    Ok(())
}

/// A known issue: see journal/bug-needless-deadline-pause.md.
#[tokio::test]
#[should_panic(expected = "the workflow paused for timers that race with nothing")]
async fn retried_workflow_completes_a_join_of_missed_deadlines() {
    let mut engine = retry_after_missed_deadline("joined_schedule").await.unwrap();
    let status = get_status(&mut engine).await.unwrap();
    assert_ne!(status, Status::Paused, "the workflow paused for timers that race with nothing");
    assert_eq!(status, Status::Completed);
}

#[tokio::test]
async fn one_resume_completes_a_join_of_missed_deadlines() -> Result<()> {
    let mut engine = retry_after_missed_deadline("joined_schedule").await?;
    engine.resume_workflow(SESSION, ID).await?;
    assert_eq!(get_status(&mut engine).await?, Status::Completed);
    Ok(())
}

/// Any other release, including an earlier one that lacks the check, would resume a pause that has a release.
#[tokio::test]
async fn pause_for_a_missed_deadline_stores_no_release() -> Result<()> {
    let mut engine = retry_after_missed_deadline("second_timer").await?;
    assert_eq!(get_status(&mut engine).await?, Status::Paused);
    assert_eq!(engine.query::<(u32,)>(SESSION, "SELECT count(output) FROM _quirelog_workflows").await?, [(0,)]);
    Ok(())
}

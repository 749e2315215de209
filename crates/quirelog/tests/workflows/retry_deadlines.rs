//! Timers that begin after their deadline, because a failure or a long wait has made the workflow late.

use std::time::Duration;

use anyhow::Result;
use futures::FutureExt;
use futures::future::Either;
use jiff::Timestamp;
use quirelog::testing::TestEngine;
use quirelog::workflow::{Status, Winner, race};
use quirelog::workflow::{try_join, try_join_all};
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
        "second_timer" => {
            try_join(post_event(context, "fee"), context.sleep_until("deadline", deadline - DAY / 2)).await?;
            race_credit(context, timer).await
        }
        "call_after_signal" => {
            let call = async {
                context.wait_for_signal::<()>("start").await?;
                context.call("other", "credit", &()).await
            };
            match race(call, timer).await {
                Winner::First(result) => result,
                Winner::Second(_) => post_event(context, "refund").await,
            }
        }
        "attempt" => {
            match race(context.run("pay", async |_| -> quirelog::Result<i64> { panic!("a late attempt") }), timer).await
            {
                Winner::First(result) => result,
                Winner::Second(_) => post_event(context, "refund").await,
            }
        }
        "long_schedule" => {
            let ticks = (0..10).map(|index| context.sleep_until("tick", deadline + index * DAY / 2));
            try_join_all(ticks).await.map(|_| 0)
        }
        "zero_delay" => Ok(try_join(post_event(context, "audit"), context.sleep("delay", Duration::ZERO)).await?.0),
        "harmless_timer" => Ok(try_join(post_event(context, "audit"), timer).await?.0),
        "held_timer" => {
            let timer = timer.boxed();
            let start = context.wait_for_signal::<()>("start").boxed();
            let Either::Right((_, mut timer)) = race_and_keep_loser(timer, std::future::ready(())).await else {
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

/// Each path with the events that follow the debit, if that commits after the deadline.
const LATE_PATHS: [(&str, &[&str]); 19] = [
    ("race", &["refund"]),
    ("call/race", &["refund"]),
    ("send/race", &["refund"]),
    ("call/call/send/call/race", &["refund"]),
    ("restart/restart/call/race", &["refund"]),
    ("remaining_time", &["refund"]),
    ("signal_timeout", &["refund"]),
    ("held_timer", &["refund"]),
    ("call_after_signal", &["refund"]),
    ("attempt", &["refund"]),
    ("second_timer", &["fee", "refund"]),
    ("zero_delay", &["audit"]),
    ("timed_call/zero_delay", &["audit"]),
    ("timed_call/harmless_timer", &["audit"]),
    ("long_schedule", &[]),
    ("joined_schedule", &[]),
    ("stoppable_schedule", &["invoice", "invoice"]),
    ("signal_polling", &["item", "item"]),
    ("staggered_join", &["post", "post"]),
];

/// Sends the signals that some shapes wait for, and returns the events after the debit once the workflow has completed.
async fn finish_transfer(engine: &mut TestEngine) -> Result<Vec<String>> {
    for name in ["item", "item", "start"] {
        if get_status(engine).await?.is_active() {
            engine.send_signal(SESSION, ID, name, &()).await?;
        }
    }
    engine.advance_clock(5 * DAY).await?;
    assert_eq!(get_status(engine).await?, Status::Completed);
    let mut events = read_transfer_events(engine).await?;
    assert_eq!(events.remove(0), "debit");
    Ok(events)
}

#[tokio::test]
async fn workflow_that_is_retried_after_its_deadline_takes_only_the_timeout() -> Result<()> {
    for (path, expected_events) in LATE_PATHS {
        let mut engine = start_failed_transfer(create_app(), path, 2 * DAY).await?;
        engine.retry_workflow(SESSION, ID).await?;
        assert_eq!(finish_transfer(&mut engine).await?, expected_events, "{path}");
    }
    Ok(())
}

async fn start_late_transfer(path: &str) -> Result<TestEngine> {
    let mut engine = TestEngine::start(create_app()).await?;
    for session in [SESSION, "other"] {
        engine.execute(session, &["CREATE TABLE repaired(n)"]).await?;
    }
    engine.start_workflow(SESSION, ID, "main", &format!("delay/{path}")).await?;
    engine.advance_clock(2 * DAY).await?;
    Ok(engine)
}

#[tokio::test]
async fn late_workflow_that_was_never_retried_takes_only_the_timeout() -> Result<()> {
    for (path, expected_events) in LATE_PATHS {
        assert_eq!(finish_transfer(&mut start_late_transfer(path).await?).await?, expected_events, "{path}");
    }
    Ok(())
}

#[tokio::test]
async fn call_is_not_sent_if_its_deadline_passed_during_an_outage() {
    async fn transfer_after_delay(context: Context, (): ()) -> quirelog::Result<i64> {
        let deadline = context.now().await + DAY;
        context.sleep("delay", DAY / 2).await?;
        race_credit(&context, context.sleep_until("deadline", deadline)).await
    }
    let scenario = async |engine: &mut TestEngine| {
        engine.execute("other", &["CREATE TABLE repaired(n)"]).await?;
        start_main(engine).await?;
        engine.run_until_idle().await?;
        engine.simulate_outage(2 * DAY);
        engine.advance_clock(DAY).await?;
        assert_eq!(read_transfer_events(engine).await?, ["refund"]);
        Ok(())
    };
    check_with_crashes(|| create_credit_app().workflow("main", transfer_after_delay), scenario).await;
}

#[tokio::test]
async fn retry_after_the_deadline_takes_only_the_timeout_under_crashes() {
    let scenario = async |engine: &mut TestEngine| {
        fail_transfer(engine, "restart/call/race", 2 * DAY).await?;
        engine.retry_workflow(SESSION, ID).await?;
        assert_eq!(finish_transfer(engine).await?, ["refund"]);
        Ok(())
    };
    check_with_crashes(create_app, scenario).await;
}

#[tokio::test]
async fn retry_before_the_deadline_sends_the_call() -> Result<()> {
    for path in ["call/race", "restart/race", "remaining_time", "signal_timeout", "timer_after_read"] {
        let mut engine = start_failed_transfer(create_app(), path, DAY / 2).await?;
        engine.retry_workflow(SESSION, ID).await?;
        assert_eq!(finish_transfer(&mut engine).await?, ["credit"], "{path}");
    }
    Ok(())
}

/// The limit that docs/guarantees.md states. This call leaves before the transaction that reads its deadline.
#[tokio::test]
async fn sent_call_takes_effect_after_losing_a_race() -> Result<()> {
    assert_eq!(finish_transfer(&mut start_late_transfer("timer_after_read").await?).await?, ["refund", "credit"]);
    Ok(())
}

//! Continuing a failed workflow, and the text of its error.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context as _, Result};
use futures::future::Either;
use futures::{FutureExt, TryFutureExt};
use quirelog::testing::{TestEngine, TestRequest};
use quirelog::workflow::try_join;
use quirelog::workflow::{RetryPolicy, Status, Winner, WorkflowInfo, join, race};
use quirelog::{App, Context};

use crate::fixtures::*;

/// Posts `event`, but fails until `repair_session` has run.
pub async fn post_if_repaired(context: &Context, name: &str, event: &str) -> quirelog::Result<i64> {
    context.transact(name, |db| db.execute("DELETE FROM repaired", []).map(|_| insert_event(db, event))?).await
}

async fn repair_session(engine: &mut TestEngine) -> Result<()> {
    assert_eq!(get_status(engine).await?, Status::Failed);
    engine.execute(SESSION, &["CREATE TABLE IF NOT EXISTS repaired(n)"]).await
}

async fn expect_refusal(engine: &mut TestEngine, session: &str, id: &str, expected_reason: &str) {
    let message = engine.retry_workflow(session, id).await.expect_err("the retry is refused").to_string();
    assert!(message.contains(expected_reason), "{message}");
}

#[tokio::test]
async fn retry_runs_the_failed_steps_and_no_committed_one() {
    async fn close(context: Context, (): ()) -> quirelog::Result<i64> {
        _ = post_if_repaired(&context, "optional", "optional").await;
        post_event(&context, "lock").await?;
        let failures = join(post_if_repaired(&context, "post", "first"), post_if_repaired(&context, "post", "second"));
        let (concurrent, (first, second)) = join(post_event(&context, "concurrent"), failures).await;
        first.and(second).and(concurrent)?;
        post_event(&context, "unlock").await
    }
    let scenario = async |engine: &mut TestEngine| {
        start_main(engine).await?;
        repair_session(engine).await?;
        assert!(engine.resume_workflow(SESSION, ID).await.unwrap_err().to_string().contains("use retry"));
        engine.retry_workflow(SESSION, ID).await?;
        assert_eq!(read_events(engine, SESSION).await?, ["lock", "concurrent", "first", "second", "unlock"]);
        assert_eq!(engine.list_summaries().await?[0].1.failed_count, 0);
        expect_refusal(engine, SESSION, ID, "it is completed, not failed").await;
        Ok(())
    };
    check_with_crashes(|| App::new().workflow("main", close), scenario).await;
}

#[tokio::test]
async fn retry_is_refused_after_a_later_step_of_another_branch() -> Result<()> {
    let close = async |context: Context, (): ()| {
        join(post_if_repaired(&context, "post", "post"), post_event(&context, "concurrent")).await.0
    };
    let mut engine = TestEngine::start(App::new().workflow("main", close)).await?;
    start_main(&mut engine).await?;
    repair_session(&mut engine).await?;
    expect_refusal(&mut engine, SESSION, ID, "the journal has further steps after it").await;
    assert_eq!(engine.get_journal(SESSION, ID).await?.len(), 2);
    assert_eq!(get_status(&mut engine).await?, Status::Failed);
    Ok(())
}

#[tokio::test]
async fn retry_keeps_a_failure_whose_compensation_failed_too() -> Result<()> {
    let transfer = async |context: Context, (): ()| match post_if_repaired(&context, "credit", "credit").await {
        Err(_) => post_if_repaired(&context, "refund", "refund").await,
        result => result,
    };
    let mut engine = TestEngine::start(App::new().workflow("main", transfer)).await?;
    start_main(&mut engine).await?;
    repair_session(&mut engine).await?;
    engine.retry_workflow(SESSION, ID).await?;
    assert_eq!(read_events(&mut engine, SESSION).await?, ["refund"]);
    Ok(())
}

#[tokio::test]
async fn retry_is_refused_after_a_compensation() -> Result<()> {
    // The second branch waits for a step with the name of the first one's compensation.
    async fn transfer(context: Context, (): ()) -> quirelog::Result<(i64, i64)> {
        let credit = async {
            let result = post_if_repaired(&context, "credit", "credit").await;
            if result.is_err() {
                context.transact("adjust", |db| insert_event(db, "refund")).await?;
            }
            result
        };
        let fee = async {
            post_event(&context, "debit").await?;
            context.transact("adjust", |db| insert_event(db, "fee")).await
        };
        try_join(credit, fee).await
    }
    let mut engine = TestEngine::start(App::new().workflow("main", transfer)).await?;
    start_main(&mut engine).await?;
    repair_session(&mut engine).await?;
    expect_refusal(&mut engine, SESSION, ID, "would fail again").await;
    assert_eq!(read_events(&mut engine, SESSION).await?, ["debit", "refund"]);
    Ok(())
}

#[tokio::test]
async fn retry_of_a_caller_continues_the_chain_of_failed_calls() {
    async fn relay(context: Context, sessions: Vec<String>) -> quirelog::Result<i64> {
        post_event(&context, "before").await?;
        match sessions.split_first() {
            Some((next, rest)) => context.with_session_creation().call(next, "main", &rest).await?,
            None => post_if_repaired(&context, "credit", "credit").await?,
        };
        post_event(&context, "after").await
    }
    let scenario = async |engine: &mut TestEngine| {
        engine.start_workflow(SESSION, ID, "main", &["middle", "last"]).await?;
        assert_eq!(get_status(engine).await?, Status::Failed);
        let callee_id = engine.list_workflows("last", None).await?.remove(0).id;
        expect_refusal(engine, "last", &callee_id, "retry the caller in session \"middle\"").await;
        engine.retry_workflow(SESSION, ID).await?;
        assert_eq!(get_error_message(engine).await?, "no such table: repaired");

        engine.execute("last", &["CREATE TABLE repaired(n)"]).await?;
        engine.retry_workflow(SESSION, ID).await?;
        assert_eq!(read_events(engine, "last").await?, ["before", "credit", "after"]);
        for session in [SESSION, "middle"] {
            assert_eq!(read_events(engine, session).await?, ["before", "after"]);
        }
        assert!(engine.list_summaries().await?.iter().all(|(_, summary)| summary.failed_count == 0));
        Ok(())
    };
    check_with_crashes(|| App::new().workflow("main", relay), scenario).await;
}

#[tokio::test]
async fn call_is_not_retried_after_a_compensation_at_either_end_or_a_delete() -> Result<()> {
    async fn transfer(context: Context, compensating_session: String) -> quirelog::Result<i64> {
        let result = match context.session_id() {
            "other" => post_if_repaired(&context, "credit", "credit").await,
            _ => context.with_session_creation().call("other", "main", &compensating_session).await,
        };
        if result.is_err() && context.session_id() == compensating_session {
            post_event(&context, "refund").await?;
        }
        result
    }
    let mut engine = TestEngine::start(App::new().workflow("main", transfer)).await?;
    for id in [SESSION, "other", "none"] {
        engine.start_workflow(SESSION, id, "main", &id).await?;
    }
    engine.run_until_idle().await?;
    engine.execute("other", &["CREATE TABLE repaired(n)"]).await?;
    expect_refusal(&mut engine, SESSION, SESSION, "would fail again").await;
    engine.retry_workflow(SESSION, "other").await?;
    let error = engine.get_workflow(SESSION, "other").await?.error.unwrap();
    assert!(error.starts_with("the called workflow refused the retry: a retry would fail again"), "{error}");
    assert_eq!(read_events(&mut engine, "other").await?, ["refund"]);
    engine
        .send_request::<serde_json::Value>("other", TestRequest { method: "DELETE", ..TestRequest::default() })
        .await?;
    expect_refusal(&mut engine, SESSION, "none", "was deleted").await;
    Ok(())
}

#[tokio::test]
async fn retry_gets_the_reply_that_arrived_after_the_failure() -> Result<()> {
    async fn caller(context: Context, (): ()) -> quirelog::Result<(u8, i64)> {
        let context = context.with_session_creation();
        try_join(context.call("other", "callee", &()), post_if_repaired(&context, "post", "post")).await
    }
    let callee = async |context: Context, (): ()| context.sleep("work", DAY).await.map(|()| 7);
    let mut engine = TestEngine::start(App::new().workflow("main", caller).workflow("callee", callee)).await?;
    start_main(&mut engine).await?;
    engine.advance_clock(2 * DAY).await?;
    repair_session(&mut engine).await?;
    engine.retry_workflow(SESSION, ID).await?;
    assert_eq!(engine.get_output::<(u8, i64)>(SESSION, ID).await?, (7, 1));
    assert_eq!(engine.list_workflows("other", None).await?.len(), 1);
    Ok(())
}

#[tokio::test]
async fn retry_waits_again_for_a_signal_whose_payload_did_not_decode() -> Result<()> {
    let approve = async |context: Context, (): ()| {
        context.wait_for_signal_with_timeout::<u32>("approval", DAY).await.map_err(|_| quirelog::Error::new("refused"))
    };
    let mut engine = TestEngine::start(App::new().workflow("main", approve)).await?;
    start_main(&mut engine).await?;
    engine.send_signal(SESSION, ID, "approval", &"seven").await?;
    assert_eq!(get_status(&mut engine).await?, Status::Failed);
    engine.retry_workflow(SESSION, ID).await?;
    engine.send_signal(SESSION, ID, "approval", &7).await?;
    assert_eq!(engine.get_output::<u32>(SESSION, ID).await?, 7);
    Ok(())
}

#[tokio::test]
async fn each_retry_key_makes_one_more_attempt_under_the_same_idempotency_key() -> Result<()> {
    static ATTEMPT_KEYS: parking_lot::Mutex<Vec<String>> = parking_lot::Mutex::new(Vec::new());
    async fn charge(context: Context, (): ()) -> quirelog::Result<()> {
        let attempt = async |attempt: quirelog::workflow::Attempt| {
            ATTEMPT_KEYS.lock().push(attempt.idempotency_key().into());
            Err(quirelog::Error::new("the bank is down"))
        };
        context.run_with_policy("charge", RetryPolicy { max_attempts: 2, ..RetryPolicy::default() }, attempt).await
    }
    let mut engine = TestEngine::start(App::new().workflow("main", charge)).await?;
    start_main(&mut engine).await?;
    for key in ["first", "first", "second"] {
        engine.advance_clock(DAY).await?;
        let (segments, idempotency_key) = (&["workflows", ID, "retry"], Some(key));
        let request = TestRequest { method: "POST", segments, idempotency_key, ..TestRequest::default() };
        engine.send_request::<WorkflowInfo>(SESSION, request).await?;
    }
    assert_eq!(get_status(&mut engine).await?, Status::Failed);
    let keys = ATTEMPT_KEYS.lock();
    assert_eq!(*keys, vec![keys[0].clone(); 4]);
    Ok(())
}

#[tokio::test]
async fn error_keeps_its_causes_and_a_retry_runs_the_fixed_code() -> Result<()> {
    async fn parse_rate(context: Context, text: &str) -> quirelog::Result<u32> {
        post_event(&context, "lock").await?;
        Ok(text.parse().context("invalid rate").context("cannot close")?)
    }
    let create_app = |text| App::new().workflow("main", move |context, (): ()| parse_rate(context, text));
    let mut engine = TestEngine::start(create_app("x")).await?;
    start_main(&mut engine).await?;
    assert_eq!(get_error_message(&mut engine).await?, "cannot close: invalid rate: invalid digit found in string");
    engine.deploy(create_app("7"));
    engine.retry_workflow(SESSION, ID).await?;
    assert_eq!(engine.get_output::<u32>(SESSION, ID).await?, 7);
    assert_eq!(read_events(&mut engine, SESSION).await?, ["lock"]);
    Ok(())
}

/// Posts `refund` instead of waiting for `step` for more than a day, if the result of a transaction says so.
async fn wait_until_overdue(
    context: &Context,
    step: impl Future<Output = quirelog::Result<i64>>,
) -> quirelog::Result<i64> {
    match race_and_keep_loser(Box::pin(step), Box::pin(context.sleep("deadline", DAY))).await {
        Either::Left((result, _)) => result,
        Either::Right((_, step)) => match context.transact("is_overdue", |_| Ok(true)).await? {
            true => post_event(context, "refund").await,
            false => step.await,
        },
    }
}

/// Credits the session `other` beside a deadline of a day. The credit, or the debit before it, fails until a repair.
async fn transfer_with_deadline(context: Context, shape: String) -> quirelog::Result<i64> {
    let context = &context;
    let call = context.call::<i64>("other", "credit", &()).boxed();
    let debit = post_if_repaired(context, "debit", "debit").boxed();
    let deadline = context.sleep("deadline", DAY).boxed();
    match shape.as_str() {
        "select" => race_and_keep_loser(call, deadline.map_ok(|()| 0).boxed()).await.factor_first().0,
        "race" => match race(call, deadline.and_then(|()| post_event(context, "refund")).boxed()).await {
            Winner::First(result) | Winner::Second(result) => result,
        },
        "conditional" => wait_until_overdue(context, call).await,
        "conditional_with_later_timer" => {
            Ok(try_join(wait_until_overdue(context, call), context.sleep("unrelated", 5 * DAY / 2)).await?.0)
        }
        "debit_and_call" => wait_until_overdue(context, debit.and_then(|_| call).boxed()).await,
        "debit_and_send" => {
            let transfer = async {
                debit.await?;
                context.send("other", "credit", &()).await?;
                context.wait_for_signal("confirmation").await
            };
            wait_until_overdue(context, transfer).await
        }
        // Only the transaction's result tells this timeout from a reminder.
        "joined_timeout" => {
            let is_credited = AtomicBool::new(false);
            let timeout = async {
                deadline.await?;
                if context.transact("is_overdue", |_| Ok(!is_credited.load(Ordering::Relaxed))).await? {
                    post_event(context, "refund").await?;
                }
                Ok(())
            };
            Ok(try_join(call.inspect_ok(|_| is_credited.store(true, Ordering::Relaxed)), timeout).await?.0)
        }
        // The timer is not polled during the debit.
        "suspended_timer" => {
            let check = context.transact("check", |_| Ok(())).boxed();
            let Either::Left((_, deadline)) = race_and_keep_loser(check, deadline).await else { return Ok(0) };
            debit.await?;
            match race(call, deadline).await {
                Winner::First(result) => result,
                Winner::Second(_) => post_event(context, "refund").await,
            }
        }
        // The timer starts no step, but the call is no longer polled.
        "suspended_call" => {
            let mut decision = context.wait_for_signal::<i64>("decision").boxed();
            assert!(matches!(race(&mut decision, std::future::ready(())).await, Winner::Second(())));
            match race_and_keep_loser(call, deadline).await {
                Either::Left((result, _)) => result,
                Either::Right((_, _call)) => decision.await,
            }
        }
        "reminder" => Ok(try_join(call, deadline.and_then(|()| post_event(context, "reminder")).boxed()).await?.0),
        "minimum_duration" => Ok(try_join(call, deadline).await?.0),
        _ => unreachable!("unknown shape {shape:?}"),
    }
}

const TIMEOUT_SHAPES: [&str; 9] = [
    "select",
    "race",
    "conditional",
    "conditional_with_later_timer",
    "debit_and_call",
    "debit_and_send",
    "joined_timeout",
    "suspended_timer",
    "suspended_call",
];

/// The callee replies an hour after its credit.
pub fn create_credit_app() -> App {
    App::new().workflow("credit", async |context: Context, (): ()| {
        let row_id = post_if_repaired(&context, "credit", "credit").await?;
        context.sleep("delay", DAY / 24).await.map(|()| row_id)
    })
}

/// Lets the transfer fail, and repairs both sessions after `delay`.
pub async fn fail_transfer(engine: &mut TestEngine, shape: &str, delay: Duration) -> Result<()> {
    engine.execute("other", &["CREATE TABLE accounts(n)"]).await?;
    engine.start_workflow(SESSION, ID, "main", &shape).await?;
    engine.advance_clock(delay).await?;
    repair_session(engine).await?;
    engine.execute("other", &["CREATE TABLE repaired(n)"]).await
}

pub async fn start_failed_transfer(app: App, shape: &str, delay: Duration) -> Result<TestEngine> {
    let mut engine = TestEngine::start(app).await?;
    fail_transfer(&mut engine, shape, delay).await?;
    Ok(engine)
}

pub async fn read_transfer_events(engine: &mut TestEngine) -> Result<Vec<String>> {
    Ok([read_events(engine, SESSION).await?, read_events(engine, "other").await?].concat())
}

#[tokio::test]
async fn retry_after_the_deadline_takes_the_timeout_and_continues_no_call() -> Result<()> {
    for shape in TIMEOUT_SHAPES {
        let app = create_credit_app().workflow("main", transfer_with_deadline);
        let mut engine = start_failed_transfer(app, shape, 2 * DAY).await?;
        engine.retry_workflow(SESSION, ID).await?;
        engine.advance_clock(3 * DAY).await?;
        let expected_events: &[&str] = match shape {
            "select" | "suspended_call" => &[],
            "suspended_timer" => &["debit", "refund"],
            // The code never drops the call, so it takes effect as it would after an outage.
            "joined_timeout" => &["refund", "credit"],
            _ => &["refund"],
        };
        assert_eq!(read_transfer_events(&mut engine).await?, expected_events, "{shape}");
    }
    Ok(())
}

#[tokio::test]
async fn deadline_that_passes_between_a_retry_and_the_resumed_run_continues_no_call() -> Result<()> {
    start_version_1_runs();
    let create_app = || create_credit_app().workflow("main", transfer_with_deadline);
    let mut engine = start_failed_transfer(create_app(), "race", DAY / 2).await?;
    // This code passes the dry run of the retry, and pauses the resumed run.
    engine.deploy(create_credit_app().workflow("main", async |context: Context, shape: String| {
        let defect = context.transact("defect", |_| -> quirelog::Result<()> { panic!("a defect") });
        join(transfer_with_deadline(context.clone(), shape), defect).await.0
    }));
    engine.retry_workflow(SESSION, ID).await?;
    assert_eq!(get_status(&mut engine).await?, Status::Paused);
    engine.advance_clock(DAY).await?;
    engine.deploy(create_app());
    engine.resume_workflow(SESSION, ID).await?;
    assert_eq!(read_transfer_events(&mut engine).await?, ["refund"]);
    Ok(())
}

#[tokio::test]
async fn retry_before_the_deadline_continues_the_transfer() -> Result<()> {
    for shape in TIMEOUT_SHAPES {
        let app = create_credit_app().workflow("main", transfer_with_deadline);
        let mut engine = start_failed_transfer(app, shape, DAY / 2).await?;
        engine.retry_workflow(SESSION, ID).await?;
        engine.send_signal(SESSION, ID, "confirmation", &1).await?;
        engine.advance_clock(3 * DAY).await?;
        assert_eq!(engine.get_output::<i64>(SESSION, ID).await?, 1, "{shape}");
        let mut events = read_transfer_events(&mut engine).await?;
        events.retain(|event| event != "debit");
        assert_eq!(events, ["credit"], "{shape}");
    }
    Ok(())
}

#[tokio::test]
async fn accepted_retry_beside_a_deadline_credits_once_under_crashes() {
    for (shape, delay, expected_events) in [
        ("conditional", DAY / 2, &["credit"][..]),
        ("debit_and_call", DAY / 2, &["debit", "credit"]),
        ("minimum_duration", 2 * DAY, &["credit"]),
        ("reminder", 2 * DAY, &["reminder", "credit"]),
    ] {
        let scenario = async |engine: &mut TestEngine| {
            fail_transfer(engine, shape, delay).await?;
            engine.retry_workflow(SESSION, ID).await?;
            engine.advance_clock(3 * DAY).await?;
            assert_eq!(engine.get_output::<i64>(SESSION, ID).await?, 1, "{shape}");
            assert_eq!(read_transfer_events(engine).await?, expected_events, "{shape}");
            Ok(())
        };
        check_with_crashes(|| create_credit_app().workflow("main", transfer_with_deadline), scenario).await;
    }
}

#[tokio::test]
async fn deadline_after_a_retry_expires_on_time() -> Result<()> {
    let app = create_credit_app().workflow("main", transfer_with_deadline);
    let mut engine = start_failed_transfer(app, "race", DAY - DAY / 48).await?;
    engine.retry_workflow(SESSION, ID).await?;
    engine.advance_clock(DAY / 40).await?;
    assert_eq!(read_events(&mut engine, SESSION).await?, ["refund"]);
    Ok(())
}

#[tokio::test]
async fn retry_of_fixed_code_sends_no_call_that_races_with_a_past_deadline() -> Result<()> {
    async fn parse_and_transfer(context: Context, amount_text: &str) -> quirelog::Result<i64> {
        let transfer = async {
            context.transact("check", |_| Ok(())).await?;
            amount_text.parse::<u32>()?;
            context.call("other", "credit", &()).await
        };
        wait_until_overdue(&context, transfer).await
    }
    let create_app =
        |text| create_credit_app().workflow("main", move |context, _: String| parse_and_transfer(context, text));
    let mut engine = start_failed_transfer(create_app("x"), "", 2 * DAY).await?;
    engine.deploy(create_app("7"));
    engine.retry_workflow(SESSION, ID).await?;
    assert_eq!(read_transfer_events(&mut engine).await?, ["refund"]);
    Ok(())
}

#[tokio::test]
async fn timely_signal_starts_no_call_after_a_past_deadline() -> Result<()> {
    async fn transfer_after_approval(context: Context, (): ()) -> quirelog::Result<i64> {
        context.wait_for_signal::<()>("start").await?;
        let approval = context.wait_for_signal::<()>("approval");
        wait_until_overdue(&context, approval.and_then(|()| context.call("other", "credit", &())).boxed()).await
    }
    for has_second_signal in [false, true] {
        let mut engine = TestEngine::start(create_credit_app().workflow("main", transfer_after_approval)).await?;
        engine.execute("other", &["CREATE TABLE repaired(n)"]).await?;
        start_main(&mut engine).await?;
        engine.send_signal(SESSION, ID, "approval", &"invalid").await?;
        if has_second_signal {
            engine.send_signal(SESSION, ID, "approval", &()).await?;
        }
        engine.send_signal(SESSION, ID, "start", &()).await?;
        engine.advance_clock(2 * DAY).await?;
        engine.retry_workflow(SESSION, ID).await?;
        assert_eq!(read_transfer_events(&mut engine).await?, ["refund"]);
    }
    Ok(())
}

async fn transfer_beside_fee(context: Context, timeout: Duration) -> quirelog::Result<i64> {
    let transfer = async {
        match race(context.call("other", "credit", &()), context.sleep("deadline", timeout)).await {
            Winner::First(result) => result,
            Winner::Second(_) => post_event(&context, "refund").await,
        }
    };
    Ok(try_join(transfer, post_if_repaired(&context, "fee", "fee")).await?.0)
}

#[tokio::test]
async fn raced_reply_wins_after_a_retry_only_if_it_arrived_in_time() -> Result<()> {
    for (timeout, expected_events) in [(DAY, &["fee", "credit"][..]), (DAY / 48, &["fee", "refund", "credit"])] {
        let mut engine = TestEngine::start(create_credit_app().workflow("main", transfer_beside_fee)).await?;
        engine.execute("other", &["CREATE TABLE repaired(n)"]).await?;
        engine.start_workflow(SESSION, ID, "main", &timeout).await?;
        engine.advance_clock(DAY / 12).await?;
        engine.advance_clock(2 * DAY).await?;
        repair_session(&mut engine).await?;
        engine.retry_workflow(SESSION, ID).await?;
        assert_eq!(read_transfer_events(&mut engine).await?, expected_events);
    }
    Ok(())
}

#[tokio::test]
async fn retry_is_accepted_if_a_timely_reply_has_a_buffered_signal_beside_it() {
    let transfer_after_start = async |context: Context, (): ()| {
        context.wait_for_signal::<()>("start").await?;
        transfer_beside_fee(context, DAY).await
    };
    let mut engine = TestEngine::start(create_credit_app().workflow("main", transfer_after_start)).await.unwrap();
    engine.execute("other", &["CREATE TABLE repaired(n)"]).await.unwrap();
    start_main(&mut engine).await.unwrap();
    for name in ["unrelated", "start"] {
        engine.send_signal(SESSION, ID, name, &()).await.unwrap();
    }
    engine.advance_clock(DAY / 12).await.unwrap();
    assert_eq!(engine.list_workflows("other", None).await.unwrap()[0].status, Status::Completed);
    engine.advance_clock(2 * DAY).await.unwrap();
    repair_session(&mut engine).await.unwrap();
    engine.retry_workflow(SESSION, ID).await.unwrap();
    assert_eq!(read_transfer_events(&mut engine).await.unwrap(), ["fee", "credit"]);
}

//! Continuing a failed workflow, and the text of its error.

use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::{Context as _, Result};
use quirelog::testing::{TestEngine, TestRequest};
use quirelog::workflow::{RetryPolicy, Status, Winner, WorkflowInfo, join, race};
use quirelog::{App, Context};

use crate::fixtures::*;

/// Posts `event`, but fails until `repair_session` has run.
async fn post_if_repaired(context: &Context, name: &str, event: &str) -> quirelog::Result<i64> {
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
        let ((first, second), concurrent) = join(failures, post_event(&context, "concurrent")).await;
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
        futures::future::try_join(credit, fee).await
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
            Some((next, rest)) => context.call(next, "main", &rest).await?,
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
            _ => context.call("other", "main", &compensating_session).await,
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
        futures::future::try_join(context.call("other", "callee", &()), post_if_repaired(&context, "post", "post"))
            .await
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

#[tokio::test]
async fn retry_is_refused_if_the_failed_step_would_lose_against_a_past_deadline() -> Result<()> {
    async fn call_with_deadline(context: Context, shape: String) -> quirelog::Result<i64> {
        let call = Box::pin(context.call("other", "credit", &()));
        let deadline = Box::pin(async {
            context.sleep("deadline", DAY).await?;
            if shape != "select" {
                post_event(&context, &shape).await?;
            }
            Ok(0)
        });
        match shape.as_str() {
            "select" => futures::future::select(call, deadline).await.factor_first().0,
            "race" => match race(call, deadline).await {
                Winner::First(result) | Winner::Second(result) => result,
            },
            _ => futures::future::try_join(call, deadline).await.map(|(row_id, _)| row_id),
        }
    }
    let credit = async |context: Context, (): ()| post_if_repaired(&context, "credit", "credit").await;
    let mut engine =
        TestEngine::start(App::new().workflow("main", call_with_deadline).workflow("credit", credit)).await?;
    for shape in ["select", "race", "try_join"] {
        engine.start_workflow(SESSION, shape, "main", &shape).await?;
    }
    engine.advance_clock(DAY).await?;
    engine.execute("other", &["CREATE TABLE repaired(n)"]).await?;
    for shape in ["select", "race"] {
        expect_refusal(&mut engine, SESSION, shape, "whose deadline has passed").await;
    }
    assert!(read_events(&mut engine, "other").await?.is_empty());
    // This timer does not end the call.
    engine.retry_workflow(SESSION, "try_join").await?;
    assert_eq!(engine.get_output::<i64>(SESSION, "try_join").await?, 1);
    Ok(())
}

/// Calls `credit`, which fails until it is repaired, and posts `event` a day after the start.
async fn start_call_beside_timer(shape: &str) -> Result<TestEngine> {
    async fn call_beside_timer(context: Context, shape: String) -> quirelog::Result<i64> {
        let call = Box::pin(context.call("other", "credit", &()));
        let timer = Box::pin(async { context.sleep("timer", DAY).await.and(post_event(&context, "event").await) });
        if shape == "select" {
            return futures::future::select(call, timer).await.factor_first().0;
        }
        match race(futures::future::try_join(call, timer), context.wait_for_signal("abort")).await {
            Winner::First(result) => result.map(|(row_id, _)| row_id),
            Winner::Second(result) => result,
        }
    }
    let credit = async |context: Context, (): ()| post_if_repaired(&context, "credit", "credit").await;
    let mut engine =
        TestEngine::start(App::new().workflow("main", call_beside_timer).workflow("credit", credit)).await?;
    engine.start_workflow(SESSION, ID, "main", &shape).await?;
    engine.advance_clock(DAY).await?;
    engine.execute("other", &["CREATE TABLE repaired(n)"]).await?;
    Ok(engine)
}

#[tokio::test]
async fn retry_ignores_a_past_deadline_on_the_same_side_of_a_race() -> Result<()> {
    let mut engine = start_call_beside_timer("same_side").await?;
    engine.retry_workflow(SESSION, ID).await?;
    assert_eq!(engine.get_output::<i64>(SESSION, ID).await?, 1);
    Ok(())
}

#[tokio::test]
async fn retry_does_not_abandon_a_call_that_select_races_with_a_past_deadline() -> Result<()> {
    let mut engine = start_call_beside_timer("select").await?;
    expect_refusal(&mut engine, SESSION, ID, "whose deadline has passed").await;
    for session in [SESSION, "other"] {
        assert!(read_events(&mut engine, session).await?.is_empty(), "{session}");
    }
    Ok(())
}

#[tokio::test]
async fn retry_tells_select_from_try_join_whatever_steps_follow_the_past_deadline() -> Result<()> {
    #[derive(serde::Serialize, serde::Deserialize)]
    struct Receipt {
        row_id: i64,
    }
    async fn call_beside_steps(context: Context, (is_select, is_polling): (bool, bool)) -> quirelog::Result<i64> {
        let call = Box::pin(context.call("other", "credit", &()));
        let timer = Box::pin(async {
            context.sleep("timer", DAY).await?;
            while is_polling && !context.transact("is_cancelled", |_| Ok(true)).await? {
                context.sleep("timer", DAY).await?;
            }
            context.version("notice", 1).await;
            context.wait_for_signal::<u32>("approval").await?;
            context.run("notice", async |_| Ok(String::new())).await?;
            context.call::<()>("other", "notify", &()).await?;
            Ok(context.transact("post", |db| Ok(Receipt { row_id: insert_event(db, "post")? })).await?.row_id)
        });
        match is_select {
            true => futures::future::select(call, timer).await.factor_first().0,
            false => futures::future::try_join(call, timer).await.map(|(row_id, _)| row_id),
        }
    }
    let credit = async |context: Context, (): ()| post_if_repaired(&context, "credit", "credit").await;
    let app = App::new().workflow("main", call_beside_steps).workflow("credit", credit);
    let mut engine = TestEngine::start(app.workflow("notify", async |_: Context, (): ()| Ok(()))).await?;
    for (id, input) in [("select", (true, false)), ("polling", (true, true)), ("try_join", (false, false))] {
        engine.start_workflow(SESSION, id, "main", &input).await?;
    }
    engine.advance_clock(DAY).await?;
    engine.execute("other", &["CREATE TABLE repaired(n)"]).await?;
    for id in ["select", "polling"] {
        expect_refusal(&mut engine, SESSION, id, "whose deadline has passed").await;
    }
    engine.retry_workflow(SESSION, "try_join").await?;
    engine.send_signal(SESSION, "try_join", "approval", &7).await?;
    assert_eq!(read_events(&mut engine, SESSION).await?, ["post"]);
    assert_eq!(read_events(&mut engine, "other").await?, ["credit"]);
    Ok(())
}

/// Posts `event` instead of waiting for `step` for more than a day. A placeholder for `is_overdue` keeps waiting.
async fn wait_until_overdue(
    context: &Context,
    step: impl Future<Output = quirelog::Result<i64>>,
) -> quirelog::Result<i64> {
    use futures::future::{Either, select};
    match select(Box::pin(step), Box::pin(context.sleep("timer", DAY))).await {
        Either::Left((result, _)) => result,
        Either::Right((_, step)) => match context.transact("is_overdue", |_| Ok(true)).await? {
            true => post_event(context, "event").await,
            false => step.await,
        },
    }
}

/// The input is the number of hours for which the callee sleeps after its credit.
fn create_conditional_deadline_app() -> App {
    let main = async |context: Context, hour_count: u32| {
        wait_until_overdue(&context, context.call("other", "credit", &hour_count)).await
    };
    let credit = async |context: Context, hour_count: u32| {
        let row_id = post_if_repaired(&context, "credit", "credit").await?;
        context.sleep("delay", hour_count * DAY / 24).await.map(|()| row_id)
    };
    App::new().workflow("main", main).workflow("credit", credit)
}

#[tokio::test]
async fn retry_does_not_abandon_a_call_whose_past_deadline_applies_under_a_condition() {
    for hour_count in [0, 23] {
        let scenario = async |engine: &mut TestEngine| {
            engine.start_workflow(SESSION, ID, "main", &hour_count).await?;
            engine.advance_clock(DAY).await?;
            engine.retry_workflow(SESSION, ID).await?;
            engine.advance_clock(2 * DAY).await?;
            engine.execute("other", &["CREATE TABLE repaired(n)"]).await?;
            engine.retry_workflow(SESSION, ID).await?;
            engine.advance_clock(hour_count * DAY / 24).await?;
            assert!(read_events(engine, SESSION).await?.is_empty(), "the timeout of the retried call took effect");
            assert_eq!(read_events(engine, "other").await?, ["credit"]);
            assert_eq!(get_status(engine).await?, Status::Completed);
            Ok(())
        };
        check_with_crashes(create_conditional_deadline_app, scenario).await;
    }
}

#[tokio::test]
async fn past_deadline_expires_once_the_retried_call_has_had_its_original_time() -> Result<()> {
    let mut engine = TestEngine::start(create_conditional_deadline_app()).await?;
    engine.start_workflow(SESSION, ID, "main", &100).await?;
    engine.advance_clock(3 * DAY).await?;
    engine.execute("other", &["CREATE TABLE repaired(n)"]).await?;
    engine.retry_workflow(SESSION, ID).await?;
    engine.advance_clock(DAY / 2).await?;
    assert_eq!(get_status(&mut engine).await?, Status::Waiting);
    engine.advance_clock(DAY).await?;
    assert_eq!(read_events(&mut engine, SESSION).await?, ["event"]);
    Ok(())
}

#[tokio::test]
async fn past_deadline_waits_for_the_call_that_follows_a_retried_step() {
    let main = async |context: Context, (): ()| {
        let transfer = async {
            post_if_repaired(&context, "debit", "debit").await?;
            context.call("other", "credit", &1).await
        };
        wait_until_overdue(&context, transfer).await
    };
    let scenario = async |engine: &mut TestEngine| {
        engine.execute("other", &["CREATE TABLE repaired(n)"]).await?;
        engine.start_workflow(SESSION, ID, "transfer", &()).await?;
        engine.advance_clock(2 * DAY).await?;
        repair_session(engine).await?;
        engine.retry_workflow(SESSION, ID).await?;
        engine.advance_clock(DAY / 12).await?;
        assert_eq!(read_events(engine, "other").await?, ["credit"]);
        assert_eq!(read_events(engine, SESSION).await?, ["debit"], "the timeout of the call took effect");
        Ok(())
    };
    check_with_crashes(move || create_conditional_deadline_app().workflow("transfer", main), scenario).await;
}

/// Starts `transfer`, whose callee fails, and retries it two days later after a repair of the callee's session.
async fn retry_transfer_after_two_days(app: App) -> Result<TestEngine> {
    let mut engine = TestEngine::start(app).await?;
    engine.start_workflow(SESSION, ID, "transfer", &()).await?;
    engine.advance_clock(2 * DAY).await?;
    engine.execute("other", &["CREATE TABLE repaired(n)"]).await?;
    engine.retry_workflow(SESSION, ID).await?;
    Ok(engine)
}

/// Retries the debit of a transfer after its deadline. `wait_kind` selects the wait that follows the debit.
/// Returns the events of the caller's session and of the callee's.
async fn retry_debit_before_wait(wait_kind: &str) -> Result<[Vec<String>; 2]> {
    async fn transfer_after_wait(context: Context, wait_kind: String) -> quirelog::Result<i64> {
        let start_time = context.now().await;
        let transfer = async {
            let debit = post_if_repaired(&context, "debit", "debit");
            if wait_kind == "joined_timer" {
                futures::future::try_join(debit, context.sleep("hold", DAY / 24)).await?;
            } else {
                debit.await?;
                match wait_kind.as_str() {
                    "signal" => context.wait_for_signal("approval").await?,
                    "confirmation" => {
                        context.send("other", "credit", &1).await?;
                        return context.wait_for_signal("confirmation").await;
                    }
                    _ => context.sleep_until("hold", start_time).await?,
                }
            }
            context.call("other", "credit", &1).await
        };
        context.wait_for_signal::<()>("start").await?;
        wait_until_overdue(&context, transfer).await
    }
    let app = create_conditional_deadline_app().workflow("transfer", transfer_after_wait);
    let mut engine = TestEngine::start(app).await?;
    engine.execute("other", &["CREATE TABLE repaired(n)"]).await?;
    engine.start_workflow(SESSION, ID, "transfer", &wait_kind).await?;
    for name in ["approval", "start"] {
        engine.send_signal(SESSION, ID, name, &()).await?;
    }
    engine.advance_clock(2 * DAY).await?;
    repair_session(&mut engine).await?;
    engine.retry_workflow(SESSION, ID).await?;
    engine.advance_clock(DAY / 12).await?;
    Ok([read_events(&mut engine, SESSION).await?, read_events(&mut engine, "other").await?])
}

#[tokio::test]
async fn past_deadline_waits_for_the_call_after_a_buffered_signal_or_an_earlier_timer() -> Result<()> {
    for wait_kind in ["signal", "timer", "joined_timer"] {
        assert_eq!(retry_debit_before_wait(wait_kind).await?, [["debit"], ["credit"]], "wait_kind: {wait_kind}");
    }
    Ok(())
}

/// See `journal/bug-retry-abandons-next-call.md`.
#[tokio::test]
#[should_panic(expected = "both the call and its timeout took effect")]
async fn past_deadline_does_not_expire_right_after_a_send() {
    let [caller_events, callee_events] = retry_debit_before_wait("confirmation").await.unwrap();
    assert!(caller_events == ["debit"] || callee_events.is_empty(), "both the call and its timeout took effect");
}

#[tokio::test]
async fn past_deadline_waits_for_the_call_of_an_earlier_retry() -> Result<()> {
    async fn transfer_and_notify(context: Context, (): ()) -> quirelog::Result<(i64, i64)> {
        let notify = async {
            context.call::<i64>("third", "credit", &1).await?;
            post_if_repaired(&context, "notify", "notify").await
        };
        futures::future::try_join(wait_until_overdue(&context, context.call("other", "credit", &1)), notify).await
    }
    let app = create_conditional_deadline_app().workflow("transfer", transfer_and_notify);
    let mut engine = TestEngine::start(app).await?;
    engine.execute("third", &["CREATE TABLE repaired(n)"]).await?;
    engine.start_workflow(SESSION, ID, "transfer", &()).await?;
    engine.advance_clock(2 * DAY).await?;
    engine.execute("other", &["CREATE TABLE repaired(n)"]).await?;
    engine.retry_workflow(SESSION, ID).await?;
    assert_eq!(get_status(&mut engine).await?, Status::Failed);
    repair_session(&mut engine).await?;
    engine.retry_workflow(SESSION, ID).await?;
    engine.advance_clock(DAY / 12).await?;
    assert_eq!(read_events(&mut engine, "other").await?, ["credit"]);
    assert_eq!(read_events(&mut engine, SESSION).await?, ["notify"], "the timeout of the call took effect");
    Ok(())
}

#[tokio::test]
async fn deadline_after_a_retry_expires_on_time_beside_a_past_one() -> Result<()> {
    async fn transfer_with_reminder(context: Context, (): ()) -> quirelog::Result<(i64, i64)> {
        let context = &context;
        let post_after = |name: &'static str, delay| async move {
            context.sleep(name, delay).await?;
            post_event(context, name).await
        };
        let transfer = async {
            match race(context.call("other", "credit", &18), post_after("deadline", 5 * DAY / 2)).await {
                Winner::First(result) | Winner::Second(result) => result,
            }
        };
        futures::future::try_join(post_after("reminder", DAY), transfer).await
    }
    let app = create_conditional_deadline_app().workflow("transfer", transfer_with_reminder);
    let mut engine = retry_transfer_after_two_days(app).await?;
    engine.advance_clock(13 * DAY / 24).await?;
    assert_eq!(read_events(&mut engine, SESSION).await?, ["reminder", "deadline"]);
    Ok(())
}

/// A known issue: see journal/bug-retry-delays-later-deadline.md.
#[tokio::test]
#[should_panic(expected = "the timeout of the retried call took effect")]
async fn past_deadline_waits_for_a_retried_call_beyond_an_unrelated_timer() {
    async fn transfer_beside_timer(context: Context, (): ()) -> quirelog::Result<(i64, ())> {
        let transfer = wait_until_overdue(&context, context.call("other", "credit", &18));
        futures::future::try_join(transfer, context.sleep("unrelated", 5 * DAY / 2)).await
    }
    let app = create_conditional_deadline_app().workflow("transfer", transfer_beside_timer);
    let mut engine = retry_transfer_after_two_days(app).await.unwrap();
    engine.advance_clock(DAY).await.unwrap();
    let events = read_events(&mut engine, SESSION).await.unwrap();
    assert!(events.is_empty(), "the timeout of the retried call took effect");
}

#[tokio::test]
async fn past_deadline_waits_for_a_retried_transaction_and_for_further_attempts() -> Result<()> {
    async fn pay_until_overdue(context: Context, is_transaction: bool) -> quirelog::Result<i64> {
        static ATTEMPT_COUNT: AtomicU32 = AtomicU32::new(0);
        let send_request = async |_| match ATTEMPT_COUNT.fetch_add(1, Ordering::Relaxed) {
            0 => Err(quirelog::Error::terminal("the account is locked")),
            1 | 2 => Err(quirelog::Error::new("the bank is down")),
            _ => Ok(0),
        };
        let step = async {
            match is_transaction {
                true => post_if_repaired(&context, "pay", "pay").await,
                false => context.run("pay", send_request).await,
            }
        };
        let steps = futures::future::try_join(wait_until_overdue(&context, step), context.wait_for_signal("approval"));
        steps.await.map(|(row_id, ())| row_id)
    }
    for is_transaction in [true, false] {
        let mut engine = TestEngine::start(App::new().workflow("main", pay_until_overdue)).await?;
        engine.start_workflow(SESSION, ID, "main", &is_transaction).await?;
        engine.advance_clock(2 * DAY).await?;
        repair_session(&mut engine).await?;
        engine.retry_workflow(SESSION, ID).await?;
        // It arrives after the deadline, so it is taken only once the timer has been dropped.
        engine.send_signal(SESSION, ID, "approval", &()).await?;
        engine.advance_clock(DAY / 24).await?;
        assert_eq!(read_events(&mut engine, SESSION).await?, Vec::from_iter(is_transaction.then_some("pay")));
        assert_eq!(get_status(&mut engine).await?, Status::Completed);
    }
    Ok(())
}

#[tokio::test]
async fn retry_continues_a_stream_whose_consumer_takes_a_step_after_a_past_timer() -> Result<()> {
    async fn consume_items(context: Context, (): ()) -> quirelog::Result<()> {
        use futures::{FutureExt, StreamExt};
        let call = context.call::<i64>("other", "credit", &()).map(|result| result.map(drop)).boxed();
        let mut items = futures::stream::FuturesUnordered::from_iter([call, context.sleep("timer", DAY).boxed()]);
        while let Some(result) = items.next().await {
            result?;
            post_event(&context, "item").await?;
        }
        Ok(())
    }
    let credit = async |context: Context, (): ()| post_if_repaired(&context, "credit", "credit").await;
    let mut engine = TestEngine::start(App::new().workflow("main", consume_items).workflow("credit", credit)).await?;
    start_main(&mut engine).await?;
    engine.advance_clock(DAY).await?;
    engine.execute("other", &["CREATE TABLE repaired(n)"]).await?;
    engine.retry_workflow(SESSION, ID).await?;
    assert_eq!(read_events(&mut engine, SESSION).await?, ["item", "item"]);
    Ok(())
}

//! Branches that the engine owns: the combinators, what is refused, keys and arguments, and runs of journal version 1.

use std::collections::HashSet;
use std::pin::pin;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use anyhow::Result;
use futures::{FutureExt, StreamExt, stream};
use quirelog::testing::{TestEngine, TestRequest};
use quirelog::workflow::{Status, Winner, join, join_all, map_concurrent, race, try_join_all};
use quirelog::{App, Context, Error};
use quirelog_faults::{Defect, Switch, set_thread_defect, set_thread_switch};
use serde_json::Value;
use tokio::time::timeout;

use crate::fixtures::*;

async fn use_foreign_combinator(context: Context, shape: String) -> quirelog::Result<()> {
    let context = &context;
    let post = |event| post_event(context, event);
    match shape.as_str() {
        "join" => drop(futures::future::join(post("first"), post("second")).await),
        "join_macro" => drop(tokio::join!(context.send(SESSION, "main", &"none"), post("second"))),
        "stream" => {
            stream::iter(["first", "second"]).map(post).buffer_unordered(2).for_each(async |_| ()).boxed().await
        }
        "peek" => drop(context.wait_for_signal::<()>("stop").now_or_never()),
        "shared" => {
            let step = post("first").boxed().shared();
            _ = join(step.clone(), step).await;
        }
        "channel" => {
            let (sender, receiver) = futures::channel::oneshot::channel();
            _ = join(post("first").map(|result| sender.send(result)), receiver).await;
        }
        "timeout" => drop(timeout(DAY, post("first")).await),
        "timeout_in_branch" => drop(join(post("first"), timeout(DAY, post("second"))).await),
        "timeout_around_join" => drop(timeout(DAY, join(post("first"), post("second"))).await),
        "buffered_source" => {
            stream::once(post("first")).map(|_| post("second")).buffered(1).for_each(async |_| ()).boxed().await
        }
        "select_channel" => {
            let (_sender, receiver) = futures::channel::oneshot::channel::<()>();
            _ = futures::future::select(receiver, post("first").boxed()).await;
        }
        _ => {}
    }
    post("last").await.map(drop)
}

#[tokio::test]
async fn foreign_concurrency_pauses_before_any_effect_and_names_its_replacement() -> Result<()> {
    let cases = [
        ("join", "`join`"),
        ("join_macro", "`join`"),
        ("stream", "`map_concurrent`"),
        ("peek", "`try_take_signal`"),
        ("shared", "await it once"),
        ("channel", "`map_concurrent`"),
        ("timeout", "`race`"),
        ("timeout_in_branch", "`race`"),
        ("timeout_around_join", "`race`"),
        ("buffered_source", "`map_concurrent`"),
        ("select_channel", "`race`"),
    ];
    for (shape, expected_advice) in cases {
        let mut engine = TestEngine::start(App::new().workflow("main", use_foreign_combinator)).await?;
        engine.start_workflow(SESSION, ID, "main", &shape).await?;
        let report = engine.run_until_idle().await.expect_err(shape).to_string();
        assert!(report.contains("unsupported concurrency") && report.contains(expected_advice), "{report}");
        assert_eq!(get_status(&mut engine).await?, Status::Paused);
        assert!(engine.get_journal(SESSION, ID).await?.is_empty(), "{shape}");
        assert!(read_events(&mut engine, SESSION).await?.is_empty(), "{shape}");
    }
    Ok(())
}

#[tokio::test]
async fn sequential_streams_and_combinators_in_a_closure_are_no_violation() -> Result<()> {
    async fn post_in_order(context: Context, (): ()) -> quirelog::Result<u32> {
        let context = &context;
        stream::iter(["first", "second"]).for_each(|event| post_event(context, event).map(drop)).boxed().await;
        let fetch = |value: u32| tokio::task::yield_now().map(move |()| value);
        context.run("fetch", async |_| Ok(join_all([fetch(1), fetch(2)]).await.into_iter().sum())).await
    }
    let mut engine = TestEngine::start(App::new().workflow("main", post_in_order)).await?;
    start_main(&mut engine).await?;
    assert_eq!(engine.get_output::<u32>(SESSION, ID).await?, 3);
    assert_eq!(read_events(&mut engine, SESSION).await?, ["first", "second"]);
    Ok(())
}

#[tokio::test]
async fn wakers_that_held_steps_idle_streams_and_attempts_retain_are_no_violation() {
    async fn post_in_order(context: Context, (): ()) -> quirelog::Result<()> {
        let context = &context;
        let mut stop = pin!(context.wait_for_signal::<()>("stop"));
        race(&mut stop, post_event(context, "race")).await;
        let mut row_ids = stream::iter(["first", "second"]).map(|event| post_event(context, event)).buffered(1).boxed();
        while let Some(row_id) = row_ids.next().await {
            row_id?;
            post_event(context, "body").await?;
        }
        post_event(context, "shared").boxed().shared().await?;
        let fetch = async |_| Ok(timeout(DAY, tokio::task::yield_now()).await.is_ok());
        assert!(context.run("fetch", fetch).await?);
        stop.await
    }
    let scenario = async |engine: &mut TestEngine| {
        start_main(engine).await?;
        assert_eq!(read_events(engine, SESSION).await?, ["race", "first", "body", "second", "body", "shared"]);
        engine.send_signal(SESSION, ID, "stop", &()).await?;
        engine.get_output::<()>(SESSION, ID).await
    };
    check_with_crashes(|| App::new().workflow("main", post_in_order), scenario).await;
}

#[tokio::test]
async fn map_concurrent_keeps_its_limit_and_try_join_all_ends_at_the_first_error() {
    async fn post_items(context: Context, (): ()) -> quirelog::Result<(Vec<u32>, String)> {
        let (context, running_count) = (&context, &AtomicU32::new(0));
        let post_item = |day_count: u32| async move {
            assert!(running_count.fetch_add(1, Ordering::Relaxed) < 2);
            context.sleep("delay", day_count * DAY).await?;
            post_event(context, &day_count.to_string()).await?;
            running_count.fetch_sub(1, Ordering::Relaxed);
            Ok::<_, Error>(day_count)
        };
        let day_counts = map_concurrent([4, 1, 2], 2, post_item).await.into_iter().collect::<Result<_, _>>()?;
        let fail = |day_count: u32| async move {
            context.sleep("delay", day_count * DAY).await?;
            Err::<(), _>(Error::new(day_count.to_string()))
        };
        Ok((day_counts, try_join_all([99, 1].map(fail)).await.unwrap_err().to_string()))
    }
    for is_version_1 in [false, true] {
        set_thread_switch(Switch::Version1Runs, is_version_1);
        let scenario = async |engine: &mut TestEngine| {
            start_main(engine).await?;
            engine.advance_clock(5 * DAY).await?;
            assert_eq!(engine.get_output::<(Vec<u32>, String)>(SESSION, ID).await?, (vec![4, 1, 2], "1".into()));
            assert_eq!(read_events(engine, SESSION).await?, ["1", "2", "4"]);
            assert_eq!(engine.get_workflow(SESSION, ID).await?.warning, None);
            Ok(())
        };
        check_with_crashes(|| App::new().workflow("main", post_items), scenario).await;
    }
}

#[tokio::test]
async fn held_loser_of_a_race_with_a_send_leaves_its_signal_for_the_next_run() {
    async fn pay_until_stopped(context: Context, period: u32) -> quirelog::Result<u32> {
        if context.try_take_signal::<()>("stop").await?.is_some() {
            return Ok(period);
        }
        let mut stop = pin!(context.wait_for_signal::<()>("stop"));
        assert!(matches!(race(&mut stop, context.send(SESSION, "pay", &())).await, Winner::Second(Ok(_))));
        context.sleep("period", DAY).await?;
        context.continue_as_new(&(period + 1)).await
    }
    let pay = async |context: Context, (): ()| post_event(&context, "payment").await;
    for is_version_1 in [false, true] {
        set_thread_switch(Switch::Version1Runs, is_version_1);
        let scenario = async |engine: &mut TestEngine| {
            engine.start_workflow(SESSION, ID, "main", &0).await?;
            engine.advance_clock(DAY / 2).await?;
            engine.send_signal(SESSION, ID, "stop", &()).await?;
            engine.advance_clock(3 * DAY).await?;
            assert_eq!(read_events(engine, SESSION).await?, ["payment"]);
            assert_eq!(engine.get_output::<u32>(SESSION, ID).await?, 1);
            Ok(())
        };
        check_with_crashes(|| App::new().workflow("main", pay_until_stopped).workflow("pay", pay), scenario).await;
    }
}

#[tokio::test]
async fn timely_signal_wins_against_a_held_deadline_beside_a_send() -> Result<()> {
    assert!(does_signal_win_against_held_deadline().await?);
    Ok(())
}

#[tokio::test]
async fn held_timer_that_stays_active_is_found() -> Result<()> {
    set_thread_defect(Some(Defect::HeldTimerStaysActive));
    assert!(!does_signal_win_against_held_deadline().await?);
    Ok(())
}

async fn does_signal_win_against_held_deadline() -> Result<bool> {
    async fn wait_beside_send(context: Context, (): ()) -> quirelog::Result<bool> {
        let mut deadline = pin!(context.sleep("deadline", 2 * DAY));
        race(&mut deadline, context.sleep("first", DAY)).await;
        context.sleep("second", 3 * DAY).await?;
        let stop = race(context.wait_for_signal::<()>("stop"), &mut deadline);
        let (winner, result) = join(stop, context.send(SESSION, "notify", &())).await;
        result.map(|_| matches!(winner, Winner::First(_)))
    }
    let app = App::new().workflow("main", wait_beside_send).workflow("notify", async |_: Context, (): ()| Ok(()));
    let mut engine = TestEngine::start(app).await?;
    start_main(&mut engine).await?;
    engine.advance_clock(DAY + DAY / 2).await?;
    engine.send_signal(SESSION, ID, "stop", &()).await?;
    engine.advance_clock(5 * DAY).await?;
    engine.get_output(SESSION, ID).await
}

#[tokio::test]
async fn message_to_an_absent_session_is_not_run_unless_it_may_create_the_session() -> Result<()> {
    async fn notify(context: Context, (): ()) -> quirelog::Result<()> {
        assert!(context.send("mistyped", "post", &()).await.is_err_and(|error| error.is_not_run()));
        context.with_session_creation().call::<i64>("created", "post", &()).await?;
        context.call::<i64>("late", "post", &()).await.map(drop)
    }
    let post = async |context: Context, (): ()| post_event(&context, "posting").await;
    let mut engine = TestEngine::start(App::new().workflow("main", notify).workflow("post", post)).await?;
    start_main(&mut engine).await?;
    assert_eq!(get_error_message(&mut engine).await?, "the call was not run, because session \"late\" does not exist");
    engine.execute("late", &["CREATE TABLE events(event)"]).await?;
    engine.retry_workflow(SESSION, ID).await?;
    assert_eq!(read_events(&mut engine, "late").await?, ["posting"]);
    let sessions = Vec::from_iter(engine.list_summaries().await?.into_iter().map(|(session, _)| session));
    assert_eq!(sessions, ["created", "late", SESSION]);
    Ok(())
}

#[tokio::test]
async fn replay_pauses_for_another_input_of_a_message_but_not_for_another_order() -> Result<()> {
    let create_app = |cents: u32| {
        let send = move |context: Context, (): ()| async move {
            context.send(SESSION, "pay", &(cents, HashSet::<u32>::from_iter(0..50))).await?;
            context.sleep("first", DAY).await?;
            context.sleep("second", DAY).await
        };
        App::new().workflow("main", send).workflow("pay", async |_: Context, _: Value| Ok(()))
    };
    let mut engine = TestEngine::start(create_app(100)).await?;
    start_main(&mut engine).await?;
    engine.advance_clock(DAY).await?;
    assert_eq!(get_status(&mut engine).await?, Status::Waiting);
    engine.deploy(create_app(200));
    engine.advance_clock(DAY).await?;
    assert!(
        get_error_message(&mut engine).await?.ends_with("send \"pay\", but the code gives that step other arguments")
    );
    Ok(())
}

#[tokio::test]
async fn keys_differ_between_steps_runs_workflows_and_incarnations() -> Result<()> {
    async fn collect_keys(context: Context, mut keys: Vec<String>) -> quirelog::Result<Vec<String>> {
        let get_key = || context.run("pay", async |attempt| Ok(attempt.idempotency_key().to_owned()));
        keys.extend([get_key().await?, get_key().await?]);
        keys.extend(try_join_all([get_key(), get_key()]).await?);
        if keys.len() < 8 { context.continue_as_new(&keys).await } else { Ok(keys) }
    }
    let mut engine = TestEngine::start(App::new().workflow("main", collect_keys)).await?;
    let mut keys = HashSet::new();
    for _ in 0..2 {
        for id in ["first", "second"] {
            engine.start_workflow(SESSION, id, "main", &Vec::<String>::new()).await?;
            keys.extend(engine.get_output::<Vec<String>>(SESSION, id).await?);
        }
        call_route(&mut engine, "DELETE", &[], "").await?;
    }
    assert_eq!(keys.len(), 32);
    Ok(())
}

#[tokio::test]
async fn run_of_version_1_reports_foreign_code_and_a_marker_selects_the_converted_code() -> Result<()> {
    async fn post_period(context: Context, period: u32, is_converted: bool) -> quirelog::Result<()> {
        let (first, second) = (context.sleep("term", DAY), post_event(&context, "posting"));
        let (first, second) = match is_converted && context.version("branches", 1).await >= 1 {
            true => join(first, second).await,
            false => futures::future::join(first, second).await,
        };
        first.and(second)?;
        context.sleep("rest", Duration::ZERO).await?;
        if period == 0 { context.continue_as_new(&1).await } else { Ok(()) }
    }
    let create_app = |is_converted| {
        App::new().workflow("main", move |context: Context, period: u32| post_period(context, period, is_converted))
    };
    let list_ids = async |engine: &mut TestEngine, query| {
        let request = TestRequest { method: "GET", segments: &["workflows"], query, ..TestRequest::default() };
        let page: Value = engine.send_request(SESSION, request).await?;
        anyhow::Ok(Vec::from_iter(page["workflows"].as_array().unwrap().iter().map(|workflow| workflow["id"].clone())))
    };
    let mut engine = TestEngine::start(create_app(false)).await?;
    start_version_1_runs();
    engine.start_workflow(SESSION, ID, "main", &0).await?;
    let workflow = engine.get_workflow(SESSION, ID).await?;
    assert_eq!((workflow.status, workflow.journal_version), (Status::Waiting, 1));
    assert!(workflow.warning.unwrap().starts_with("unsupported concurrency: transact \"posting\" began while"));

    set_thread_switch(Switch::Version1Runs, false);
    engine.deploy(create_app(true));
    engine.start_workflow(SESSION, "new", "main", &0).await?;
    assert_eq!(list_ids(&mut engine, "journal_version=1").await?, [ID]);
    assert_eq!(list_ids(&mut engine, "journal_version=2").await?, ["new"]);
    engine.advance_clock(DAY).await?;
    let workflow = engine.get_workflow(SESSION, ID).await?;
    assert_eq!((workflow.status, workflow.journal_version, workflow.warning), (Status::Waiting, 2, None));
    assert!(list_ids(&mut engine, "journal_version=1").await?.is_empty());
    engine.advance_clock(DAY).await?;
    assert_eq!(get_status(&mut engine).await?, Status::Completed);
    assert_eq!(read_events(&mut engine, SESSION).await?.len(), 4);
    Ok(())
}

async fn check_report(app: App) {
    let mut engine = TestEngine::start(app).await.unwrap();
    start_main(&mut engine).await.unwrap();
    let result = engine.advance_clock(2 * DAY).await;
    assert!(result.is_err_and(|error| error.to_string().contains("unsupported concurrency")), "nothing was reported");
}

#[tokio::test]
async fn tokio_timeout_around_a_wait_is_reported() {
    let wait = async |context: Context, (): ()| {
        Ok(timeout(Duration::from_secs(60), context.wait_for_signal::<()>("stop")).await.is_ok())
    };
    check_report(App::new().workflow("main", wait)).await;
}

#[tokio::test]
async fn tokio_timeout_inside_an_adapter_with_its_own_waker_is_reported() {
    check_timeouts_inside_adapters().await;
}

/// Only this runtime polls a workflow in a section of the watchdog.
#[tokio::test(flavor = "multi_thread")]
async fn tokio_timeout_inside_an_adapter_is_reported_on_a_multi_thread_runtime() {
    check_timeouts_inside_adapters().await;
}

async fn check_timeouts_inside_adapters() {
    for form in 0..4 {
        let wait = move |context: Context, (): ()| async move {
            let stop = context.wait_for_signal::<()>("stop");
            let steps = if form == 1 {
                race(stop, context.sleep("week", 7 * DAY)).map(drop).boxed()
            } else {
                stop.map(drop).boxed()
            };
            let has_ended = timeout(DAY, steps).map(|result| result.is_ok()).boxed();
            match form {
                2 => _ = stream::FuturesUnordered::from_iter([has_ended]).count().await,
                3 => _ = join(context.sleep("month", 30 * DAY), has_ended.shared()).await,
                _ => _ = has_ended.shared().await,
            }
            Ok(())
        };
        check_report(App::new().workflow("main", wait)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn shared_step_beside_an_attempt_with_a_tokio_timer_is_no_violation() -> Result<()> {
    async fn look_up_rate(context: Context, (): ()) -> quirelog::Result<u32> {
        let fetch_rate = async |_| tokio::time::sleep(Duration::from_millis(1)).map(|()| Ok(7)).await;
        let rate = context.run("rate", fetch_rate).boxed().shared();
        let post = async {
            let lock = tokio::sync::Mutex::new(());
            let _guard = lock.lock().await;
            post_event(&context, "posting").await
        };
        let (first_rate, posting) = join(rate.clone(), post.boxed().shared()).await;
        posting?;
        Ok(first_rate? + rate.await?)
    }
    let mut engine = TestEngine::start(App::new().workflow("main", look_up_rate)).await?;
    start_main(&mut engine).await?;
    assert_eq!(engine.get_output::<u32>(SESSION, ID).await?, 14);
    Ok(())
}

#[tokio::test]
async fn detached_task_is_reported_although_its_workflow_ends_before_it_runs() {
    let spawn_step = async |context: Context, continues_as_new: bool| {
        let task_context = context.clone();
        tokio::spawn(async move {
            std::future::pending::<()>().await;
            post_event(&task_context, "posting").await
        });
        if continues_as_new { context.continue_as_new(&false).await } else { Ok(()) }
    };
    for continues_as_new in [false, true] {
        let mut engine = TestEngine::start(App::new().workflow("main", spawn_step)).await.unwrap();
        let error = async {
            engine.start_workflow(SESSION, ID, "main", &continues_as_new).await?;
            engine.run_until_idle().await
        };
        let error = error.await.unwrap_err();
        assert!(error.to_string().contains("outlives the workflow's function"), "{error}");
    }
}

#[tokio::test]
async fn context_in_a_task_that_an_attempt_awaits_is_no_violation() {
    let read_in_task = async |context: Context, (): ()| {
        let read_session_id = |_| {
            let task_context = context.clone();
            async move { Ok(tokio::spawn(async move { task_context.session_id().to_owned() }).await?) }
        };
        context.run("read", read_session_id).await
    };
    let mut engine = TestEngine::start(App::new().workflow("main", read_in_task)).await.unwrap();
    start_main(&mut engine).await.unwrap();
    assert_eq!(engine.get_output::<String>(SESSION, ID).await.unwrap(), SESSION);
}

#[tokio::test]
async fn step_in_a_detached_task_is_reported() {
    let spawn_step = async |context: Context, (): ()| {
        let task_context = context.clone();
        tokio::spawn(async move { post_event(&task_context, "posting").await });
        context.sleep("term", DAY).await
    };
    check_report(App::new().workflow("main", spawn_step)).await;
}

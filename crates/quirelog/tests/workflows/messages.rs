use anyhow::Result;
use quirelog::testing::{ErrorCode, TestEngine, TestRequest};
use quirelog::workflow::{Status, join_all, race};
use quirelog::{App, Context, Error};

use crate::fixtures::*;

const TARGET: &str = "target";

async fn send_all(context: Context, events: Vec<String>) -> quirelog::Result<()> {
    for event in events {
        context.with_session_creation().send(TARGET, "receive", &event).await?;
    }
    Ok(())
}

async fn receive(context: Context, event: String) -> quirelog::Result<()> {
    post_event(&context, &event).await?;
    post_event(&context, &event).await.map(drop)
}

async fn halve_later(context: Context, number: u32) -> quirelog::Result<u32> {
    post_event(&context, "called").await?;
    context.sleep("wait", DAY).await?;
    if number.is_multiple_of(2) { Ok(number / 2) } else { Err(Error::new("odd")) }
}

async fn call_all(
    context: Context,
    (target, numbers): (String, Vec<u32>),
) -> quirelog::Result<Vec<Result<u32, String>>> {
    let context = context.with_session_creation();
    let results = join_all(numbers.iter().map(|number| context.call(&target, "halve_later", number))).await;
    Ok(results.into_iter().map(|result| result.map_err(|error| error.to_string())).collect())
}

/// Calls `workflow_name` in `target`, and returns what the result says about whether it ran.
async fn classify_call(context: Context, (target, workflow_name): (String, String)) -> quirelog::Result<String> {
    let class = match context.with_session_creation().call::<u32>(&target, &workflow_name, &8).await {
        Ok(_) => "completed",
        Err(error) if error.is_not_run() => "not run",
        Err(error) if error.is_outcome_unknown() => "unknown",
        Err(_) => "failed",
    };
    Ok(class.into())
}

async fn relay_call(context: Context, number: u32) -> quirelog::Result<u32> {
    context.with_session_creation().call(TARGET, "halve_later", &number).await
}

async fn start_classified_call(engine: &mut TestEngine, id: &str, target: &str, workflow_name: &str) -> Result<()> {
    engine.start_workflow(SESSION, id, "classify_call", &(target, workflow_name)).await?;
    engine.run_until_idle().await
}

async fn delete_target(engine: &mut TestEngine) -> Result<()> {
    let request = TestRequest { method: "DELETE", ..TestRequest::default() };
    engine.send_request::<serde_json::Value>(TARGET, request).await.map(drop)
}

fn create_app() -> App {
    let app = App::new().workflow("classify_call", classify_call).workflow("relay_call", relay_call);
    let app = app.workflow("send_all", send_all).workflow("receive", receive);
    app.workflow("call_all", call_all).workflow("halve_later", halve_later)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sent_workflows_run_once_and_in_order() {
    check_with_crashes(create_app, async |engine| {
        engine.start_workflow(SESSION, ID, "send_all", &["a", "b", "c"]).await?;
        assert_eq!(read_events(engine, TARGET).await?, ["a", "a", "b", "b", "c", "c"]);
        Ok(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn order_holds_across_batches() -> Result<()> {
    let events: Vec<_> = (0..600).map(|index| index.to_string()).collect();
    let mut engine = TestEngine::start(create_app()).await?;
    engine.start_workflow(SESSION, ID, "send_all", &events).await?;
    let expected_events: Vec<_> = events.iter().flat_map(|event| [event.clone(), event.clone()]).collect();
    assert_eq!(read_events(&mut engine, TARGET).await?, expected_events);
    Ok(())
}

#[tokio::test]
async fn call_returns_the_output_or_error_of_a_workflow_in_any_session() {
    for target in [TARGET, SESSION] {
        check_with_crashes(create_app, async |engine| {
            engine.start_workflow(SESSION, ID, "call_all", &(target, [8, 3])).await?;
            engine.advance_clock(DAY).await?;
            assert_eq!(engine.get_output::<Vec<Result<u32, String>>>(SESSION, ID).await?, [Ok(4), Err("odd".into())]);
            assert_eq!(read_events(engine, target).await?, ["called", "called"]);
            Ok(())
        })
        .await;
    }
}

#[tokio::test]
async fn cancelled_callee_fails_its_caller() -> Result<()> {
    let mut engine = TestEngine::start(create_app()).await?;
    engine.start_workflow(SESSION, ID, "call_all", &(TARGET, [8])).await?;
    let callees = engine.list_workflows(TARGET, Some(Status::Waiting)).await?;
    engine.cancel_workflow(TARGET, &callees[0].id).await?;
    let results: Vec<Result<u32, String>> = engine.get_output(SESSION, ID).await?;
    assert_eq!(results, [Err("the called workflow was cancelled".into())]);
    Ok(())
}

#[tokio::test]
async fn messages_of_a_recreated_or_cloned_sender_are_not_taken_for_duplicates() -> Result<()> {
    let mut engine = TestEngine::start(create_app()).await?;
    engine.start_workflow(SESSION, ID, "send_all", &["original"]).await?;
    engine.run_until_idle().await?;
    call_route(&mut engine, "POST", &["clone"], r#"{"target": "clone"}"#).await?;
    call_route(&mut engine, "DELETE", &[], "").await?;
    for (session, event) in [(SESSION, "recreated"), ("clone", "cloned")] {
        engine.start_workflow(session, ID, "send_all", &[event]).await?;
        engine.run_until_idle().await?;
    }
    assert_eq!(
        read_events(&mut engine, TARGET).await?,
        ["original", "original", "recreated", "recreated", "cloned", "cloned"]
    );
    Ok(())
}

#[tokio::test]
async fn reply_does_not_recreate_a_deleted_caller() -> Result<()> {
    let mut engine = TestEngine::start(create_app()).await?;
    engine.start_workflow(SESSION, ID, "call_all", &(TARGET, [8])).await?;
    engine.run_until_idle().await?;
    call_route(&mut engine, "DELETE", &[], "").await?;
    engine.advance_clock(DAY).await?;
    assert_eq!(engine.list_workflows(TARGET, Some(Status::Completed)).await?.len(), 1);
    assert_eq!(get_error_code(call_route(&mut engine, "GET", &[], "").await), ErrorCode::NotFound);
    Ok(())
}

#[tokio::test]
async fn reply_for_a_deleted_caller_does_not_reach_its_successor() -> Result<()> {
    let mut engine = TestEngine::start(create_app()).await?;
    engine.start_workflow(SESSION, ID, "call_all", &(TARGET, [8])).await?;
    engine.advance_clock(DAY / 2).await?;
    call_route(&mut engine, "DELETE", &[], "").await?;
    engine.start_workflow(SESSION, ID, "call_all", &(TARGET, [20])).await?;
    engine.advance_clock(DAY).await?;
    assert_eq!(engine.get_output::<Vec<Result<u32, String>>>(SESSION, ID).await?, [Ok(10)]);
    Ok(())
}

#[tokio::test]
async fn clone_does_not_run_the_workflows_of_its_source() -> Result<()> {
    let mut engine = TestEngine::start(create_app()).await?;
    engine.start_workflow(SESSION, ID, "halve_later", &2).await?;
    engine.run_until_idle().await?;
    call_route(&mut engine, "POST", &["clone"], r#"{"target": "clone"}"#).await?;
    assert!(engine.list_workflows("clone", None).await?.is_empty());
    assert!(engine.list_summaries().await?.contains(&("clone".into(), Default::default())));
    assert_eq!(read_events(&mut engine, "clone").await?, ["called"]);
    Ok(())
}

#[tokio::test]
async fn new_message_does_not_recreate_a_deleted_target() {
    check_with_crashes(create_app, async |engine| {
        engine.execute(TARGET, &["CREATE TABLE items(value)"]).await?;
        delete_target(engine).await?;
        engine.start_workflow(SESSION, "sender", "send_all", &["lost"]).await?;
        start_classified_call(engine, ID, TARGET, "halve_later").await?;
        assert_eq!(engine.get_output::<String>(SESSION, ID).await?, "not run");
        assert_eq!(get_error_code(engine.query::<(u8,)>(TARGET, "SELECT 1").await), ErrorCode::NotFound);

        engine.execute(TARGET, &["CREATE TABLE items(value)"]).await?;
        engine.start_workflow(SESSION, "later_sender", "send_all", &["new"]).await?;
        assert_eq!(read_events(engine, TARGET).await?, ["new", "new"]);
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn call_ends_with_an_unknown_outcome_if_its_target_is_deleted_meanwhile() -> Result<()> {
    for is_recreated in [false, true] {
        let mut engine = TestEngine::start(create_app()).await?;
        start_classified_call(&mut engine, ID, TARGET, "halve_later").await?;
        engine.advance_clock(DAY / 4).await?;
        assert_eq!(get_status(&mut engine).await?, Status::Waiting);
        delete_target(&mut engine).await?;
        if is_recreated {
            start_classified_call(&mut engine, "too_early", TARGET, "halve_later").await?;
            engine.execute(TARGET, &["CREATE TABLE items(value)"]).await?;
            start_classified_call(&mut engine, "later", TARGET, "halve_later").await?;
        }
        engine.advance_clock(DAY).await?;
        assert_eq!(engine.get_output::<String>(SESSION, ID).await?, "unknown");
        if is_recreated {
            assert_eq!(engine.get_output::<String>(SESSION, "too_early").await?, "not run");
            assert_eq!(engine.get_output::<String>(SESSION, "later").await?, "completed");
            assert_eq!(read_events(&mut engine, TARGET).await?, ["called"]);
        }
    }
    Ok(())
}

#[tokio::test]
async fn callee_that_ran_is_not_reported_as_not_run() -> Result<()> {
    let mut engine = TestEngine::start(create_app()).await?;
    engine.execute(TARGET, &["CREATE TABLE items(value)"]).await?;
    delete_target(&mut engine).await?;
    start_classified_call(&mut engine, ID, "relay", "relay_call").await?;
    assert_eq!(engine.get_output::<String>(SESSION, ID).await?, "failed");
    Ok(())
}

/// A plain failure would tell the caller that the callee has cleaned up, or had no effect.
#[tokio::test]
async fn callee_that_is_cancelled_by_force_has_an_unknown_outcome() -> Result<()> {
    let mut engine = TestEngine::start(create_app()).await?;
    start_classified_call(&mut engine, ID, TARGET, "halve_later").await?;
    let callee = engine.list_workflows(TARGET, Some(Status::Waiting)).await?.remove(0);
    let segments = &["workflows", &callee.id, "cancel"];
    let request = TestRequest { method: "POST", segments, query: "force=true", ..TestRequest::default() };
    assert_eq!(engine.send_request::<serde_json::Value>(TARGET, request).await?["status"], "cancelled");
    assert_eq!(read_events(&mut engine, TARGET).await?, ["called"]);
    assert_eq!(engine.get_output::<String>(SESSION, ID).await?, "unknown");
    Ok(())
}

#[tokio::test]
async fn callee_whose_output_is_too_large_to_send_is_not_reported_as_failed() -> Result<()> {
    let app = create_app().workflow("report", async |_: Context, _: u32| Ok("x".repeat(2 << 20)));
    let mut engine = TestEngine::start(app).await?;
    start_classified_call(&mut engine, ID, TARGET, "report").await?;
    assert_eq!(engine.get_output::<String>(SESSION, ID).await?, "unknown");
    Ok(())
}

async fn echo(_: Context, number: u32) -> quirelog::Result<u32> {
    Ok(number)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replies_to_lost_races_do_not_displace_signals() -> Result<()> {
    async fn abandon_calls(context: Context, call_count: u32) -> quirelog::Result<()> {
        let context = context.with_session_creation();
        let numbers: Vec<_> = (0..call_count).collect();
        // Messages precede transactions, so each call is sent before the transaction wins.
        for chunk in numbers.chunks(100) {
            race(
                join_all(chunk.iter().map(|number| context.call::<u32>(TARGET, "echo", number))),
                post_event(&context, "abandon"),
            )
            .await;
        }
        context.wait_for_signal("go").await
    }
    let mut engine = TestEngine::start(App::new().workflow("main", abandon_calls).workflow("echo", echo)).await?;
    engine.start_workflow(SESSION, ID, "main", &10_000).await?;
    assert_eq!(engine.list_workflows(TARGET, Some(Status::Completed)).await?.len(), 10_000);
    engine.send_signal(SESSION, ID, "go", &()).await?;
    engine.get_output(SESSION, ID).await
}

#[tokio::test]
async fn continue_as_new_keeps_no_reply_of_the_previous_run() -> Result<()> {
    async fn abandon_calls(context: Context, is_first_run: bool) -> quirelog::Result<()> {
        if !is_first_run {
            return context.wait_for_signal("go").await;
        }
        // One reply arrives before the restart, and one after it.
        for workflow_name in ["echo", "halve_later"] {
            let context = context.with_session_creation();
            race(context.call::<u32>(TARGET, workflow_name, &8), post_event(&context, "abandon")).await;
        }
        context.sleep("wait", DAY / 2).await?;
        context.continue_as_new(&false).await
    }
    let mut engine = TestEngine::start(create_app().workflow("main", abandon_calls).workflow("echo", echo)).await?;
    engine.start_workflow(SESSION, ID, "main", &true).await?;
    engine.advance_clock(2 * DAY).await?;
    assert_eq!(engine.list_workflows(TARGET, Some(Status::Completed)).await?.len(), 2);
    assert_eq!(engine.query::<(u32,)>(SESSION, "SELECT count(*) FROM _quirelog_workflow_inbox").await?, [(0,)]);
    assert!(engine.list_summaries().await?.contains(&(SESSION.into(), Default::default())), "no call is checked");
    Ok(())
}

#[tokio::test]
async fn continue_as_new_does_not_let_the_next_workflow_begin() -> Result<()> {
    async fn post_batches(context: Context, remaining_count: u32) -> quirelog::Result<()> {
        post_event(&context, "batch").await?;
        if remaining_count > 1 { context.continue_as_new(&(remaining_count - 1)).await } else { Ok(()) }
    }
    let send_both = async |context: Context, (): ()| {
        context.with_session_creation().send(TARGET, "post_batches", &20).await?;
        context.with_session_creation().send(TARGET, "receive", &"close").await
    };
    let mut engine =
        TestEngine::start(create_app().workflow("main", send_both).workflow("post_batches", post_batches)).await?;
    start_main(&mut engine).await?;
    assert_eq!(read_events(&mut engine, TARGET).await?, [&["batch"; 20][..], &["close"; 2]].concat());
    Ok(())
}

#[tokio::test]
async fn result_that_is_too_large_for_the_journal_is_an_unknown_outcome() -> Result<()> {
    let create_text = || Ok("x".repeat(17 << 20));
    let app = create_app().workflow("large_output", move |_: Context, _: u32| async move { create_text() }).workflow(
        "large_attempt",
        move |context: Context, _: u32| async move {
            context.run("fetch", move |_| async move { create_text() }).await.map(|text| text.len())
        },
    );
    let mut engine = TestEngine::start(app).await?;
    for name in ["large_output", "large_attempt"] {
        start_classified_call(&mut engine, name, TARGET, name).await?;
        assert_eq!(engine.get_output::<String>(SESSION, name).await?, "unknown", "{name}");
    }
    Ok(())
}

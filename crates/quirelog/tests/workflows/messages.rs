use anyhow::Result;
use quirelog::testing::{ErrorCode, TestEngine};
use quirelog::workflow::{Status, join_all};
use quirelog::{App, Context, Error};

use crate::fixtures::*;

const TARGET: &str = "target";

async fn send_all(context: Context, events: Vec<String>) -> quirelog::Result<()> {
    for event in events {
        context.send(TARGET, "receive", &event).await?;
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
    let results = join_all(numbers.iter().map(|number| context.call(&target, "halve_later", number))).await;
    Ok(results.into_iter().map(|result| result.map_err(|error| error.to_string())).collect())
}

fn create_app() -> App {
    let app = App::new().workflow("send_all", send_all).workflow("receive", receive);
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

//! A copy of a request that arrives after the request was answered changes nothing, even if the request had no effect.

use anyhow::Result;
use quirelog::testing::{ErrorCode, TestEngine, TestRequest};
use quirelog::workflow::{Status, WorkflowInfo};
use quirelog::{App, Context};

use crate::fixtures::*;

const ACTIONS: [&[&str]; 2] = [&["signals", "approval"], &["cancel"]];

async fn send_action(engine: &mut TestEngine, action: &[&str]) -> Result<Status> {
    let segments = &[&["workflows", ID], action].concat();
    let request = TestRequest { method: "POST", segments, idempotency_key: Some("key"), ..TestRequest::default() };
    Ok(engine.send_request::<WorkflowInfo>(SESSION, request).await?.status)
}

/// Fails until the table `repaired` exists.
async fn wait_for_approval(context: Context, (): ()) -> quirelog::Result<()> {
    context.transact("check", |db| Ok(db.execute("DELETE FROM repaired", [])?)).await?;
    context.wait_for_signal("approval").await
}

async fn start_failing_workflow() -> Result<TestEngine> {
    let mut engine = TestEngine::start(App::new().workflow("main", wait_for_approval)).await?;
    start_main(&mut engine).await?;
    assert_eq!(get_status(&mut engine).await?, Status::Failed);
    engine.execute(SESSION, &["CREATE TABLE repaired(n)"]).await?;
    Ok(engine)
}

#[tokio::test]
async fn cancellation_of_a_failed_workflow_does_not_reach_its_retry() -> Result<()> {
    let mut engine = start_failing_workflow().await?;
    for _ in 0..2 {
        assert_eq!(send_action(&mut engine, &["cancel"]).await?, Status::Failed);
    }
    engine.retry_workflow(SESSION, ID).await?;
    assert_eq!(get_error_code(send_action(&mut engine, &["cancel"]).await), ErrorCode::WorkflowEnded);
    assert_eq!(get_status(&mut engine).await?, Status::Waiting);
    Ok(())
}

#[tokio::test]
async fn failed_workflow_keeps_one_copy_of_a_signal_for_its_retry() {
    let scenario = async |engine: &mut TestEngine| {
        start_main(engine).await?;
        assert_eq!(get_status(engine).await?, Status::Failed);
        for _ in 0..2 {
            assert_eq!(send_action(engine, ACTIONS[0]).await?, Status::Failed);
        }
        engine.execute(SESSION, &["CREATE TABLE repaired(n)"]).await?;
        engine.retry_workflow(SESSION, ID).await?;
        engine.get_output::<()>(SESSION, ID).await?;
        // The repeat of an accepted signal succeeds, although a new one is refused.
        assert_eq!(send_action(engine, ACTIONS[0]).await?, Status::Completed);
        assert_eq!(get_error_code(engine.send_signal(SESSION, ID, "approval", &()).await), ErrorCode::WorkflowEnded);
        assert_eq!(engine.query::<(u32,)>(SESSION, "SELECT count(*) FROM _quirelog_workflow_inbox").await?, [(0,)]);
        Ok(())
    };
    check_with_crashes(|| App::new().workflow("main", wait_for_approval), scenario).await;
}

#[tokio::test]
async fn request_for_an_ended_workflow_does_not_reach_the_next_workflow_with_that_id() -> Result<()> {
    for action in ACTIONS {
        let mut engine = start_failing_workflow().await?;
        engine.retry_workflow(SESSION, ID).await?;
        engine.cancel_workflow(SESSION, ID).await?;
        engine.advance_clock(44 * DAY).await?;
        match action {
            ["cancel"] => assert_eq!(send_action(&mut engine, action).await?, Status::Cancelled),
            _ => assert_eq!(get_error_code(send_action(&mut engine, action).await), ErrorCode::WorkflowEnded),
        }
        engine.advance_clock(3 * DAY).await?;
        start_main(&mut engine).await?;
        assert_eq!(get_error_code(send_action(&mut engine, action).await), ErrorCode::WorkflowEnded);
        assert_eq!(get_status(&mut engine).await?, Status::Waiting, "{action:?}");
    }
    Ok(())
}

#[tokio::test]
async fn ignored_resume_does_not_end_a_later_pause() -> Result<()> {
    let create_app = |panics: bool| {
        App::new().workflow("main", move |context: Context, (): ()| async move {
            context.sleep("wait", DAY).await?;
            assert!(!panics);
            Ok(())
        })
    };
    let mut engine = TestEngine::start(create_app(true)).await?;
    start_main(&mut engine).await?;
    assert!(send_action(&mut engine, &["resume"]).await?.is_active());
    engine.advance_clock(DAY).await?;
    engine.deploy(create_app(false));
    assert_eq!(send_action(&mut engine, &["resume"]).await?, Status::Paused);
    engine.resume_workflow(SESSION, ID).await?;
    engine.get_output(SESSION, ID).await
}

#[tokio::test]
async fn refused_retry_does_not_reach_a_later_failure() {
    let scenario = async |engine: &mut TestEngine| {
        engine.execute(SESSION, &["CREATE TABLE repaired(n)"]).await?;
        start_main(engine).await?;
        assert_eq!(get_error_code(send_action(engine, &["retry"]).await), ErrorCode::InvalidRequest);
        engine.send_signal(SESSION, ID, "approval", &"invalid payload").await?;
        assert_eq!(get_status(engine).await?, Status::Failed);
        assert_eq!(get_error_code(send_action(engine, &["retry"]).await), ErrorCode::InvalidRequest);
        assert_eq!(get_status(engine).await?, Status::Failed);
        engine.retry_workflow(SESSION, ID).await?;
        assert_eq!(get_status(engine).await?, Status::Waiting);
        Ok(())
    };
    check_with_crashes(|| App::new().workflow("main", wait_for_approval), scenario).await;
}

#[tokio::test]
async fn refused_signal_may_be_sent_again_under_its_key() -> Result<()> {
    let mut engine = TestEngine::start(App::new().workflow("main", wait_for_approval)).await?;
    engine.execute(SESSION, &["CREATE TABLE repaired(n)"]).await?;
    assert_eq!(get_error_code(send_action(&mut engine, &["signals", "approval"]).await), ErrorCode::NotFound);
    start_main(&mut engine).await?;
    send_action(&mut engine, &["signals", "approval"]).await?;
    engine.get_output(SESSION, ID).await
}

#[tokio::test]
async fn recorded_refusal_has_another_hash_than_its_request() -> Result<()> {
    let mut engine = TestEngine::start(App::new().workflow("main", wait_for_approval)).await?;
    engine.execute(SESSION, &["CREATE TABLE repaired(n)"]).await?;
    assert_eq!(get_error_code(send_action(&mut engine, &["cancel"]).await), ErrorCode::NotFound);
    start_main(&mut engine).await?;
    assert_eq!(get_error_code(send_action(&mut engine, &["cancel"]).await), ErrorCode::NotFound);
    assert_eq!(get_error_code(send_action(&mut engine, &["resume"]).await), ErrorCode::IdempotencyConflict);
    engine.cancel_workflow(SESSION, ID).await?;
    let sql = "SELECT count(DISTINCT request_hash) FROM _quirelog_journal WHERE kind IN ('workflow_refusal', 'workflow_cancel')";
    assert_eq!(engine.query::<(i64,)>(SESSION, sql).await?, [(2,)]);
    Ok(())
}

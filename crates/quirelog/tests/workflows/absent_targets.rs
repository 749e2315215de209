//! Messages to a session that does not exist.

use anyhow::Result;
use quirelog::testing::{TestEngine, TestRequest};
use quirelog::workflow::Status;
use quirelog::{App, Context};

use crate::fixtures::*;

const TARGET: &str = "other";
const METHODS: [&str; 3] = ["send", "call", "call_with_deadline"];

async fn send_credit(context: &Context, method: &str, may_create: bool) -> quirelog::Result<()> {
    let context = if may_create { context.with_session_creation() } else { context.clone() };
    match method {
        "send" => context.send(TARGET, "credit", &()).await.map(drop),
        "call" => context.call(TARGET, "credit", &()).await,
        _ => context.call_with_deadline(TARGET, "credit", &(), context.now().await + DAY).await,
    }
}

/// `main` returns whether its message was not run, and `strict` fails with that error.
fn create_app() -> App {
    App::new()
        .workflow("credit", async |context: Context, (): ()| post_event(&context, "credit").await.map(drop))
        .workflow("strict", async |context: Context, method: String| send_credit(&context, &method, false).await)
        .workflow("main", async |context: Context, (method, may_create): (String, bool)| {
            match send_credit(&context, &method, may_create).await {
                Err(error) if error.is_not_run() => Ok(true),
                result => result.map(|()| false),
            }
        })
}

/// Also checks that the sender has never enqueued a message, and that it is the only session.
async fn assert_not_run(engine: &mut TestEngine) -> Result<()> {
    assert!(engine.get_output::<bool>(SESSION, ID).await?);
    assert_eq!(engine.query::<(i64,)>(SESSION, "SELECT last_sequence FROM _quirelog_workflow_state").await?, [(0,)]);
    assert_eq!(engine.list_summaries().await?.len(), 1);
    Ok(())
}

#[tokio::test]
async fn message_to_an_absent_session_is_not_run() {
    for method in METHODS {
        let scenario = async |engine: &mut TestEngine| {
            engine.start_workflow(SESSION, ID, "main", &(method, false)).await?;
            assert_not_run(engine).await
        };
        check_with_crashes(create_app, scenario).await;
    }
}

#[tokio::test]
async fn message_creates_its_target_if_the_step_asks_to() -> Result<()> {
    for method in METHODS {
        let mut engine = TestEngine::start(create_app()).await?;
        engine.start_workflow(SESSION, ID, "main", &(method, true)).await?;
        assert!(!engine.get_output::<bool>(SESSION, ID).await?, "{method}");
        assert_eq!(read_events(&mut engine, TARGET).await?, ["credit"], "{method}");
    }
    Ok(())
}

async fn start_with_deleted_target() -> Result<TestEngine> {
    let mut engine = TestEngine::start(create_app()).await?;
    engine.execute(TARGET, &["CREATE TABLE events(event TEXT)"]).await?;
    let request = TestRequest { method: "DELETE", ..TestRequest::default() };
    engine.send_request::<serde_json::Value>(TARGET, request).await?;
    Ok(engine)
}

#[tokio::test]
async fn no_message_recreates_a_deleted_session() -> Result<()> {
    for (method, may_create) in METHODS.into_iter().flat_map(|method| [(method, false), (method, true)]) {
        let mut engine = start_with_deleted_target().await?;
        engine.start_workflow(SESSION, ID, "main", &(method, may_create)).await?;
        assert_not_run(&mut engine).await?;
    }
    Ok(())
}

#[tokio::test]
async fn retry_sends_the_message_once_its_target_exists() -> Result<()> {
    for method in METHODS {
        let mut engine = TestEngine::start(create_app()).await?;
        engine.start_workflow(SESSION, ID, "strict", &method).await?;
        assert!(get_error_message(&mut engine).await?.ends_with(r#"session "other" does not exist"#), "{method}");
        engine.execute(TARGET, &["CREATE TABLE events(event TEXT)"]).await?;
        engine.retry_workflow(SESSION, ID).await?;
        assert_eq!(get_status(&mut engine).await?, Status::Completed, "{method}");
        assert_eq!(read_events(&mut engine, TARGET).await?, ["credit"], "{method}");
    }
    Ok(())
}

/// Code that an earlier release began does not expect `send` to fail.
#[tokio::test]
async fn message_of_journal_version_1_to_a_deleted_session_is_dropped_later() -> Result<()> {
    start_version_1_runs();
    for method in METHODS {
        let mut engine = start_with_deleted_target().await?;
        engine.start_workflow(SESSION, ID, "main", &(method, false)).await?;
        assert_eq!(engine.get_output::<bool>(SESSION, ID).await?, method != "send", "{method}");
        assert_eq!(engine.list_summaries().await?.len(), 1);
    }
    Ok(())
}

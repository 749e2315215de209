//! Short workflows, which run inside the transaction of a start that waits.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::Result;
use quirelog::testing::{ErrorCode, TestEngine, TestRequest};
use quirelog::workflow::Status;
use quirelog::{App, Context, Error};
use serde_json::{Value, json};

use crate::fixtures::*;

async fn post_invoice(context: Context, ending: String) -> quirelog::Result<(i64, String)> {
    context.version("tax", 2).await;
    let time = context.now().await;
    let post = context.transact("post", |db| {
        let row_id = insert_event(db, &ending)?;
        if ending == "rejection" { Err(Error::new("rejected")) } else { Ok(row_id) }
    });
    let row_id = post.await?;
    match ending.as_str() {
        "second_step" => _ = post_event(&context, "second").await?,
        "external_call" => context.run("notify", async |_| Ok(())).await?,
        "error" => return Err(Error::new("failed")),
        "panic" => panic!("defect"),
        _ => {}
    }
    Ok((row_id, time.to_string()))
}

fn create_app() -> App {
    App::new().workflow("main", post_invoice)
}

async fn run_workflow(engine: &mut TestEngine, id: &str, input: &str, key: Option<&str>) -> Result<Value> {
    let (segments, body) = (&["workflows", id], json!({"name": "main", "input": input}).to_string());
    let request = TestRequest { method: "PUT", segments, query: "wait_ms=60000", idempotency_key: key, body };
    engine.send_request(SESSION, request).await
}

/// Also opens the session, as any first request does.
async fn read_lsn(engine: &mut TestEngine) -> Result<u64> {
    let reply = call_route(engine, "POST", &["query"], r#"{"statements": [{"sql": "SELECT 1"}]}"#).await?;
    Ok(reply["lsn"].as_u64().expect("a query's reply has an LSN"))
}

async fn start_engine(app: App) -> Result<TestEngine> {
    let mut engine = TestEngine::start(app).await?;
    engine.set_replay_checks(false);
    engine.set_eviction(false);
    engine.execute(SESSION, &["CREATE TABLE events(event TEXT)"]).await?;
    Ok(engine)
}

#[tokio::test]
async fn short_workflow_is_one_record_with_the_rows_and_the_reply_of_three() -> Result<()> {
    let mut results = Vec::new();
    for (is_awaited, expected_record_count) in [(true, 1), (false, 3)] {
        let mut engine = start_engine(create_app()).await?;
        let initial_lsn = read_lsn(&mut engine).await?;
        let key = "01900000-0000-7000-8000-000000000000";
        if !is_awaited {
            let body = json!({"name": "main", "input": "output"}).to_string();
            let segments = &["workflows", ID];
            let request = TestRequest { method: "PUT", segments, idempotency_key: Some(key), body, query: "" };
            engine.send_request::<Value>(SESSION, request).await?;
        }
        let reply = run_workflow(&mut engine, ID, "output", Some(key)).await?;
        assert_eq!((&reply["status"], &reply["is_started"]), (&json!("completed"), &json!(true)));
        engine.crash();
        assert_eq!(read_lsn(&mut engine).await? - initial_lsn, expected_record_count);
        let mut tables = Vec::new();
        for table in ["events", "_quirelog_workflows", "_quirelog_workflow_inputs", "_quirelog_workflow_journal"] {
            tables.push(engine.query::<Vec<Value>>(SESSION, &format!("SELECT * FROM {table}")).await?);
        }
        results.push((reply, tables, engine.list_summaries().await?));
    }
    assert_eq!(results[0], results[1]);
    Ok(())
}

#[tokio::test]
async fn first_workflow_of_a_reopened_session_is_one_record() -> Result<()> {
    let mut engine = start_engine(create_app()).await?;
    let initial_lsn = read_lsn(&mut engine).await?;
    engine.crash();
    assert_eq!(run_workflow(&mut engine, ID, "output", None).await?["status"], "completed");
    assert_eq!(read_lsn(&mut engine).await?, initial_lsn + 1);
    Ok(())
}

#[tokio::test]
async fn series_of_failed_steps_keeps_at_most_seven_later_workflows_from_the_short_path() -> Result<()> {
    let mut engine = start_engine(create_app()).await?;
    for index in 0..70 {
        assert_eq!(run_workflow(&mut engine, &format!("failed-{index}"), "rejection", None).await?["status"], "failed");
    }
    for index in 0..7 {
        run_workflow(&mut engine, &format!("skipped-{index}"), "output", None).await?;
    }
    let initial_lsn = read_lsn(&mut engine).await?;
    run_workflow(&mut engine, ID, "output", None).await?;
    assert_eq!(read_lsn(&mut engine).await?, initial_lsn + 1);
    Ok(())
}

#[tokio::test]
async fn repeated_start_of_a_short_workflow_runs_nothing() -> Result<()> {
    let mut engine = start_engine(create_app()).await?;
    let mut reply = run_workflow(&mut engine, ID, "output", Some("first")).await?;
    let lsn = read_lsn(&mut engine).await?;
    assert_eq!(run_workflow(&mut engine, ID, "output", Some("first")).await?, reply);
    reply["is_started"] = false.into();
    assert_eq!(run_workflow(&mut engine, ID, "output", Some("second")).await?, reply);
    assert_eq!(get_error_code(run_workflow(&mut engine, ID, "other", None).await), ErrorCode::IdempotencyConflict);
    assert_eq!(read_lsn(&mut engine).await?, lsn);
    Ok(())
}

#[tokio::test]
async fn awaited_workflow_commits_each_step_once_under_every_crash_plan() {
    let cases: [(_, _, &[&str]); 6] = [
        ("output", Status::Completed, &["output"]),
        ("second_step", Status::Completed, &["second_step", "second"]),
        ("external_call", Status::Completed, &["external_call"]),
        ("error", Status::Failed, &["error"]),
        ("rejection", Status::Failed, &[]),
        ("panic", Status::Paused, &["panic"]),
    ];
    for (ending, expected_status, expected_events) in cases {
        let scenario = async |engine: &mut TestEngine| {
            engine.set_eviction(false);
            engine.execute(SESSION, &["CREATE TABLE events(event TEXT)"]).await?;
            let reply = run_workflow(engine, ID, ending, None).await?;
            assert_eq!((&reply["status"], &reply["is_started"]), (&json!(expected_status), &json!(true)));
            // The reply has passed the output gate, so it survives a crash.
            engine.crash();
            assert_eq!(get_status(engine).await?, expected_status);
            assert_eq!(read_events(engine, SESSION).await?, expected_events);
            Ok(())
        };
        check_with_crashes(create_app, scenario).await;
    }
}

#[tokio::test]
async fn workflow_that_is_never_short_is_rarely_rolled_back() -> Result<()> {
    let run_count = Arc::new(AtomicU32::new(0));
    let counter = run_count.clone();
    let app = App::new().workflow("main", move |context: Context, ending: String| {
        counter.fetch_add(1, Ordering::Relaxed);
        post_invoice(context, ending)
    });
    let mut engine = start_engine(app).await?;
    for index in 0..100 {
        run_workflow(&mut engine, &index.to_string(), "second_step", None).await?;
    }
    // Those are the starts 1, 2, 4, and so on up to 64.
    assert_eq!(run_count.load(Ordering::Relaxed), 100 + 7);
    assert_eq!(read_events(&mut engine, SESSION).await?.len(), 200);
    Ok(())
}

#[tokio::test]
async fn short_workflow_is_pruned_after_its_retention() -> Result<()> {
    let mut engine = start_engine(create_app()).await?;
    run_workflow(&mut engine, ID, "output", None).await?;
    engine.advance_clock(47 * DAY).await?;
    assert_eq!(get_error_code(engine.get_workflow(SESSION, ID).await), ErrorCode::NotFound);
    Ok(())
}

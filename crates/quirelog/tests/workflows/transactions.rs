use anyhow::Result;
use quirelog::testing::TestEngine;
use quirelog::workflow::{EntryKind, Status};
use quirelog::{App, Context, Error};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::to_raw_value;

use crate::fixtures::*;

#[tokio::test]
async fn each_transaction_commits_once() {
    async fn post_three(context: Context, (): ()) -> quirelog::Result<Vec<i64>> {
        Ok(vec![post_event(&context, "a").await?, post_event(&context, "b").await?, post_event(&context, "a").await?])
    }
    check_with_crashes(
        || App::new().workflow("main", post_three),
        async |engine| {
            start_main(engine).await?;
            assert_eq!(engine.get_output::<Vec<i64>>(SESSION, ID).await?, [1, 2, 3]);
            assert_eq!(read_events(engine, SESSION).await?, ["a", "b", "a"]);
            let journal = engine.get_journal(SESSION, ID).await?;
            let entries: Vec<_> = journal.iter().map(|entry| (entry.index, entry.kind, entry.name.as_str())).collect();
            assert_eq!(
                entries,
                [(0, EntryKind::Transact, "a"), (1, EntryKind::Transact, "b"), (2, EntryKind::Transact, "a")]
            );
            Ok(())
        },
    )
    .await;
}

#[tokio::test]
async fn failed_transaction_rolls_back_and_its_error_is_replayed() {
    async fn fail_then_post(context: Context, (): ()) -> quirelog::Result<()> {
        let result =
            context.transact("fail", |db| insert_event(db, "lost").and(Err::<(), _>(Error::new("no funds")))).await;
        post_event(&context, "kept").await?;
        context.sleep("wait", DAY).await?;
        result
    }
    check_with_crashes(
        || App::new().workflow("main", fail_then_post),
        async |engine| {
            start_main(engine).await?;
            engine.advance_clock(DAY).await?;
            assert_eq!(get_status(engine).await?, Status::Failed);
            assert_eq!(get_error_message(engine).await?, "no funds");
            assert_eq!(read_events(engine, SESSION).await?, ["kept"]);
            Ok(())
        },
    )
    .await;
}

#[tokio::test]
async fn rollbacks_deferred_constraints_and_forbidden_statements_fail_only_their_step() -> Result<()> {
    async fn run_statements(context: Context, statements: Vec<String>) -> quirelog::Result<Vec<bool>> {
        let mut successes = Vec::new();
        for sql in &statements {
            // Leaves a buffered journal entry in the same transaction.
            context.now().await;
            let result = context.transact("statement", |db| Ok(db.execute_batch(sql)?)).await;
            successes.push(result.is_ok());
        }
        context.sleep("wait", DAY).await?;
        Ok(successes)
    }
    let statements = [
        "CREATE TABLE parents(id INTEGER PRIMARY KEY); \
         CREATE TABLE children(parent REFERENCES parents DEFERRABLE INITIALLY DEFERRED); INSERT INTO parents VALUES (1)",
        "INSERT INTO children VALUES (2)",
        "INSERT INTO parents VALUES (3); INSERT OR ROLLBACK INTO parents VALUES (1)",
        "DELETE FROM _quirelog_workflow_journal",
        "INSERT INTO children VALUES (1)",
    ];
    let mut engine = TestEngine::start(App::new().workflow("main", run_statements)).await?;
    engine.start_workflow(SESSION, ID, "main", &statements).await?;
    engine.advance_clock(DAY).await?;
    assert_eq!(engine.get_output::<Vec<bool>>(SESSION, ID).await?, [true, false, false, false, true]);
    let sql = "SELECT id FROM parents UNION ALL SELECT parent FROM children";
    assert_eq!(engine.query::<(i64,)>(SESSION, sql).await?, [(1,), (1,)]);
    Ok(())
}

#[tokio::test]
async fn recorded_time_and_random_values_survive_replay() {
    async fn record_values(context: Context, (): ()) -> quirelog::Result<String> {
        let values = format!("{} {} {}", context.now().await, context.random_u64().await, context.random_uuid().await);
        context.transact("store", |db| insert_event(db, &values)).await?;
        context.sleep("wait", DAY).await?;
        Ok(values)
    }
    check_with_crashes(
        || App::new().workflow("main", record_values),
        async |engine| {
            start_main(engine).await?;
            engine.advance_clock(DAY).await?;
            let values: String = engine.get_output(SESSION, ID).await?;
            assert!(values.starts_with("2030-01-01T00:00:00Z "), "{values}");
            assert_eq!(read_events(engine, SESSION).await?, [values]);
            Ok(())
        },
    )
    .await;
}

#[tokio::test]
async fn live_result_is_the_decoded_one() -> Result<()> {
    #[derive(serde::Serialize, serde::Deserialize)]
    struct StepResult {
        #[serde(skip)]
        is_original: bool,
    }
    let skip_field = async |context: Context, (): ()| {
        Ok(context.transact("step", |_| Ok(StepResult { is_original: true })).await?.is_original)
    };
    let mut engine = TestEngine::start(App::new().workflow("main", skip_field)).await?;
    start_main(&mut engine).await?;
    assert!(!engine.get_output::<bool>(SESSION, ID).await?);
    Ok(())
}

#[tokio::test]
async fn result_that_cannot_be_replayed_pauses_without_committing() -> Result<()> {
    let return_nan =
        async |context: Context, (): ()| context.transact("ratio", |db| insert_event(db, "a").map(|_| f64::NAN)).await;
    let mut engine = TestEngine::start(App::new().workflow("main", return_nan)).await?;
    start_main(&mut engine).await?;
    assert_eq!(get_status(&mut engine).await?, Status::Paused);
    assert!(get_error_message(&mut engine).await?.starts_with("transact \"ratio\": result does not survive"));
    assert!(read_events(&mut engine, SESSION).await?.is_empty());
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn closure_that_unwraps_a_page_miss_or_runs_long_is_run_again() -> Result<()> {
    let sum_sizes = async |context: Context, (): ()| {
        let sql = "SELECT sum(length(hex(data))) FROM blobs";
        context.transact("scan", |db| Ok(db.query_row(sql, [], |row| row.get::<_, i64>(0)).unwrap())).await
    };
    let mut engine = TestEngine::start(App::new().workflow("main", sum_sizes)).await?;
    let fill = "CREATE TABLE blobs AS WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers LIMIT 12000) \
        SELECT randomblob(1000) AS data FROM numbers";
    engine.execute(SESSION, &[fill]).await?;
    call_route(&mut engine, "POST", &["promote"], "").await?;
    engine.crash();
    start_main(&mut engine).await?;
    assert_eq!(engine.get_output::<i64>(SESSION, ID).await?, 24_000_000);
    Ok(())
}

#[tokio::test]
async fn session_without_workflows_has_no_workflow_tables() -> Result<()> {
    let mut engine = TestEngine::start(App::new()).await?;
    engine.execute(SESSION, &["CREATE TABLE notes(text)"]).await?;
    assert!(engine.list_workflows(SESSION, None).await?.is_empty());
    let sql = "SELECT count(*) FROM sqlite_schema WHERE name LIKE '%workflow%'";
    assert_eq!(engine.query::<(u32,)>(SESSION, sql).await?, [(0,)]);
    Ok(())
}

#[tokio::test]
async fn nested_options_and_infinities_in_step_results_are_preserved() {
    const VALUES: [Option<Option<f64>>; 4] = [None, Some(None), Some(Some(f64::INFINITY)), Some(Some(1.5))];
    async fn describe_results(context: Context, (): ()) -> quirelog::Result<String> {
        let transaction_result = context.transact("read", |_| Ok(VALUES)).await?;
        let call_result = context.run("fetch", async |_| Ok(Some(()))).await?;
        context.sleep("wait", DAY).await?;
        Ok(format!("{transaction_result:?} {call_result:?}"))
    }
    check_with_crashes(
        || App::new().workflow("main", describe_results),
        async |engine| {
            start_main(engine).await?;
            engine.advance_clock(DAY).await?;
            assert_eq!(engine.get_output::<String>(SESSION, ID).await?, format!("{VALUES:?} Some(())"));
            let journal = call_route(engine, "GET", &["workflows", ID, "journal"], "").await?;
            assert_eq!(journal["entries"][0]["output"], serde_json::json!([null, null, null, 1.5]));
            Ok(())
        },
    )
    .await;
}

fn deserialize_some<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Option<Option<u8>>, D::Error> {
    Option::deserialize(deserializer).map(Some)
}

/// JSON loses nothing of this type: `None` is an absent field, and `Some(None)` is `null`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct LimitPatch {
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_some")]
    limit: Option<Option<u8>>,
}

const CLEAR_LIMIT: LimitPatch = LimitPatch { limit: Some(None) };

/// See `journal/bug-intended-null-pauses-workflow.md`.
#[tokio::test]
#[should_panic(expected = "the output paused the workflow")]
async fn known_issue_patch_field_in_an_output_does_not_pause_the_workflow() {
    assert_eq!(pass_value(CLEAR_LIMIT, "output").await.unwrap(), None, "the output paused the workflow");
}

/// See `journal/bug-intended-null-pauses-workflow.md`.
#[tokio::test]
#[should_panic(expected = "the input paused the workflow")]
async fn known_issue_patch_field_in_the_input_of_an_untyped_callee_does_not_pause_the_workflow() {
    assert_eq!(pass_value(CLEAR_LIMIT, "call").await.unwrap(), None, "the input paused the workflow");
}

#[tokio::test]
async fn patch_field_reaches_the_next_run_without_a_pause() {
    let main = async |context: Context, patch: LimitPatch| match patch.limit {
        None => context.continue_as_new(&CLEAR_LIMIT).await,
        Some(_) => Ok(format!("{:?}", patch.limit)),
    };
    let scenario = async |engine: &mut TestEngine| {
        engine.start_workflow(SESSION, ID, "main", &LimitPatch { limit: None }).await?;
        engine.run_until_idle().await?;
        assert_eq!(engine.get_output::<String>(SESSION, ID).await?, "Some(None)");
        Ok(())
    };
    check_with_crashes(|| App::new().workflow("main", main), scenario).await;
}

#[tokio::test]
async fn input_of_continue_as_new_that_loses_a_value_beside_a_patch_field_pauses_the_workflow() -> Result<()> {
    let main = async |context: Context, (patch, _): (LimitPatch, Option<Option<u8>>)| match patch.limit {
        None => context.continue_as_new(&(CLEAR_LIMIT, Some(None::<u8>))).await,
        Some(_) => Ok(()),
    };
    let mut engine = TestEngine::start(App::new().workflow("main", main)).await?;
    engine.start_workflow(SESSION, ID, "main", &(LimitPatch { limit: None }, None::<u8>)).await?;
    assert_eq!(get_status(&mut engine).await?, Status::Paused);
    assert!(get_error_message(&mut engine).await?.contains("would become null"));
    Ok(())
}

#[tokio::test]
async fn patch_field_reaches_a_typed_callee_without_a_pause() {
    async fn clear_limit(context: Context, (): ()) -> quirelog::Result<String> {
        let description = context.with_session_creation().call("other", "describe", &CLEAR_LIMIT).await?;
        context.sleep("wait", DAY).await?;
        Ok(description)
    }
    let describe = async |_: Context, patch: LimitPatch| Ok(format!("{:?}", patch.limit));
    check_with_crashes(
        || App::new().workflow("main", clear_limit).workflow("describe", describe),
        async |engine| {
            start_main(engine).await?;
            engine.advance_clock(DAY).await?;
            assert_eq!(engine.get_output::<String>(SESSION, ID).await?, "Some(None)");
            Ok(())
        },
    )
    .await;
}

#[tokio::test]
async fn input_that_loses_a_value_beside_a_patch_field_pauses_the_workflow() -> Result<()> {
    let main = async |context: Context, (): ()| {
        context.with_session_creation().send("other", "callee", &(CLEAR_LIMIT, Some(()))).await
    };
    let callee = async |_: Context, _: (LimitPatch, Option<()>)| Ok(());
    let mut engine = TestEngine::start(App::new().workflow("main", main).workflow("callee", callee)).await?;
    start_main(&mut engine).await?;
    assert_eq!(get_status(&mut engine).await?, Status::Paused);
    assert!(get_error_message(&mut engine).await?.contains("would become null"));
    Ok(())
}

#[tokio::test]
async fn raw_value_passes_an_intended_null_as_an_input_and_an_output() -> Result<()> {
    let main = async |context: Context, (): ()| {
        let patch: LimitPatch =
            context.with_session_creation().call("other", "echo", &to_raw_value(&CLEAR_LIMIT)?).await?;
        Ok(to_raw_value(&(format!("{:?}", patch.limit), patch, Some(Value::Null), f64::NAN))?)
    };
    let echo = async |_: Context, patch: LimitPatch| Ok(to_raw_value(&patch)?);
    let mut engine = TestEngine::start(App::new().workflow("main", main).workflow("echo", echo)).await?;
    start_main(&mut engine).await?;
    let expected_output = serde_json::json!(["Some(None)", {"limit": null}, null, null]);
    assert_eq!(engine.get_output::<Value>(SESSION, ID).await?, expected_output);
    Ok(())
}

/// Passes `value` to `destination`. Returns the error of the pause, or `None` if the workflow continued.
async fn pass_value<T: Serialize + Copy + Send + Sync + 'static>(
    value: T,
    destination: &str,
) -> Result<Option<String>> {
    let main = move |context: Context, destination: Value| async move {
        match destination.as_str() {
            Some("output") => return Ok(vec![value]),
            Some("send") => drop(context.with_session_creation().send("other", "callee", &[value]).await?),
            Some("call") => context.with_session_creation().call("other", "callee", &[value]).await?,
            Some("continue_as_new") => context.continue_as_new(&[value]).await?,
            _ => {}
        }
        Ok(Vec::new())
    };
    let app = App::new().workflow("main", main).workflow("callee", async |_: Context, _: Value| Ok(()));
    let mut engine = TestEngine::start(app).await?;
    engine.start_workflow(SESSION, ID, "main", &destination).await?;
    let workflow = engine.get_workflow(SESSION, ID).await?;
    if workflow.status == Status::Paused {
        assert!(engine.get_journal(SESSION, ID).await?.is_empty(), "{destination}");
    }
    Ok(workflow.error.filter(|_| workflow.status == Status::Paused))
}

#[tokio::test]
async fn input_or_output_that_would_become_null_pauses_the_workflow() -> Result<()> {
    for destination in ["output", "send", "call", "continue_as_new"] {
        let errors = [
            pass_value(f64::INFINITY, destination).await?,
            pass_value(Some(f32::NAN), destination).await?,
            pass_value(Some(None::<u8>), destination).await?,
            pass_value(Some(()), destination).await?,
        ];
        for error in errors {
            assert!(error.is_some_and(|error| error.contains("would become null")), "{destination}");
        }
        assert_eq!(pass_value((None::<()>, (), Some(Some(1.5)), Some("null")), destination).await?, None);
    }
    Ok(())
}

/// Release 0.2.0 sent such an input as `null`, as the first deployment does here.
#[tokio::test]
async fn recorded_message_whose_input_became_null_still_replays() -> Result<()> {
    start_version_1_runs();
    async fn send_ratio(context: Context, ratio: Option<f64>) -> quirelog::Result<()> {
        context.with_session_creation().send("other", "callee", &ratio).await?;
        context.sleep("wait", DAY).await
    }
    let create_app = |ratio| {
        let app = App::new().workflow("main", move |context, (): ()| send_ratio(context, ratio));
        app.workflow("callee", async |_: Context, _: Option<f64>| Ok(()))
    };
    let mut engine = TestEngine::start(create_app(None)).await?;
    start_main(&mut engine).await?;
    assert_eq!(get_status(&mut engine).await?, Status::Waiting);
    engine.deploy(create_app(Some(f64::NAN)));
    engine.advance_clock(DAY).await?;
    engine.get_output(SESSION, ID).await
}

#[tokio::test]
async fn result_that_a_custom_deserializer_keeps_from_being_preserved_pauses_the_workflow() -> Result<()> {
    #[derive(Serialize, Deserialize)]
    struct Patch(#[serde(deserialize_with = "deserialize_some")] Option<Option<u8>>);
    let main = async |context: Context, (): ()| {
        let step = context.transact("read", |db| insert_event(db, "read").map(|_| (Patch(Some(None)), Some(()))));
        Ok(step.await?.1.is_some())
    };
    let mut engine = TestEngine::start(App::new().workflow("main", main)).await?;
    start_main(&mut engine).await?;
    assert_eq!(get_status(&mut engine).await?, Status::Paused);
    assert!(get_error_message(&mut engine).await?.contains("would become null"));
    assert!(read_events(&mut engine, SESSION).await?.is_empty());
    Ok(())
}

#[tokio::test]
async fn test_engine_refuses_an_input_or_signal_that_would_become_null() -> Result<()> {
    let main = async |context: Context, _: Option<f64>| context.wait_for_signal::<Option<f64>>("ratio").await;
    let mut engine = TestEngine::start(App::new().workflow("main", main)).await?;
    let error = engine.start_workflow(SESSION, ID, "main", &f64::NAN).await.expect_err("the start is refused");
    assert!(error.to_string().contains("would become null"), "{error}");
    engine.start_workflow(SESSION, ID, "main", &1.5).await?;
    let error = engine.send_signal(SESSION, ID, "ratio", &f64::NAN).await.expect_err("the signal is refused");
    assert!(error.to_string().contains("would become null"), "{error}");
    Ok(())
}

//! The HTTP routes and the built-in `sql_script`.

use anyhow::Result;
use quirelog::testing::{ErrorCode, TestEngine, TestRequest};
use quirelog::workflow::{Status, WorkflowInfo};
use quirelog::{App, Context};
use serde::de::IgnoredAny;
use serde_json::{Value, json};

use crate::fixtures::*;

async fn call_with_query(
    engine: &mut TestEngine,
    method: &str,
    segments: &[&str],
    query: &str,
    body: &str,
) -> Result<Value> {
    engine
        .send_request(SESSION, TestRequest { method, segments, query, idempotency_key: None, body: body.into() })
        .await
}

#[tokio::test]
async fn start_says_whether_its_request_started_the_workflow() {
    async fn start_with_key(engine: &mut TestEngine, key: &str) -> Result<(Status, Option<bool>)> {
        let body = json!({"name": "sql_script", "input": {"steps": [{"signal": "go"}]}}).to_string();
        let (segments, idempotency_key) = (&["workflows", ID], Some(key));
        let request = TestRequest { method: "PUT", segments, idempotency_key, body, ..TestRequest::default() };
        let workflow: WorkflowInfo = engine.send_request(SESSION, request).await?;
        Ok((workflow.status, workflow.is_started))
    }
    let scenario = async |engine: &mut TestEngine| {
        assert_eq!(start_with_key(engine, "first").await?.1, Some(true));
        engine.cancel_workflow(SESSION, ID).await?;
        assert_eq!(engine.get_workflow(SESSION, ID).await?.is_started, None);
        assert_eq!(start_with_key(engine, "second").await?, (Status::Cancelled, Some(false)));
        // A client repeats its request after a lost reply.
        assert_eq!(start_with_key(engine, "first").await?, (Status::Cancelled, Some(true)));
        Ok(())
    };
    check_with_crashes(App::new, scenario).await;
}

#[tokio::test]
async fn sql_script_waits_and_returns_exact_values() {
    let script = json!({ "steps": [
        { "statements": [{ "sql": "CREATE TABLE numbers(n)" }] },
        { "sleep_ms": 1_000, "statements": [{ "sql": "INSERT INTO numbers VALUES (?)", "params": [i64::MAX] }] },
        { "wake_at": "2030-01-03T01:00:00+01:00", "statements": [{ "sql": "INSERT INTO numbers VALUES (2.0)" }] },
        { "signal": "go", "statements": [{ "sql": "SELECT n FROM numbers" }] },
    ] });
    check_with_crashes(App::new, async |engine| {
        engine.start_workflow(SESSION, ID, "sql_script", &script).await?;
        engine.advance_clock(3 * DAY).await?;
        assert_eq!(get_status(engine).await?, Status::Waiting);
        engine.send_signal(SESSION, ID, "go", &()).await?;
        let output: Value = engine.get_output(SESSION, ID).await?;
        assert_eq!(output["results"][3], json!([{ "columns": ["n"], "rows": [[i64::MAX], [2.0]], "changes": 0 }]));

        let journal = call_route(engine, "GET", &["workflows", ID, "journal"], "").await?;
        let steps: Vec<_> =
            journal["entries"].as_array().unwrap().iter().filter(|entry| entry["kind"] == "transact").collect();
        assert_eq!(output["results"], steps.iter().map(|step| step["output"].clone()).collect::<Value>());
        assert_eq!(steps[1]["committed_at"], "2030-01-01T00:00:01Z");
        assert_eq!(steps[2]["committed_at"], "2030-01-03T00:00:00Z");
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn failed_script_step_keeps_the_earlier_ones() -> Result<()> {
    let script = json!({ "steps": [
        { "statements": [{ "sql": "CREATE TABLE events(event)" }, { "sql": "INSERT INTO events VALUES ('kept')" }] },
        { "statements": [{ "sql": "INSERT INTO events VALUES ('lost')" }, { "sql": "SELECT * FROM absent" }] },
    ] });
    let mut engine = TestEngine::start(App::new()).await?;
    engine.start_workflow(SESSION, ID, "sql_script", &script).await?;
    assert_eq!(get_error_message(&mut engine).await?, "step 1: statement 1: no such table: absent");
    assert_eq!(read_events(&mut engine, SESSION).await?, ["kept"]);
    Ok(())
}

#[tokio::test]
async fn start_is_idempotent_on_the_parsed_body_and_can_wait() -> Result<()> {
    let mut engine = TestEngine::start(App::new()).await?;
    let mut put =
        async |body: &str| call_with_query(&mut engine, "PUT", &["workflows", ID], "wait_ms=60000", body).await;
    let mut first =
        put(r#"{"name":"sql_script","input":{"steps":[{"name":"a","statements":[{"sql":"SELECT random()"}]}]}}"#)
            .await?;
    assert_eq!(first["status"], "completed");
    let reordered =
        r#"{"input": {"steps": [{"statements": [{"sql": "SELECT random()"}], "name": "a"}]}, "name": "sql_script"}"#;
    first["is_started"] = false.into();
    assert_eq!(put(reordered).await?, first);
    assert_eq!(
        get_error_code(put(r#"{"name":"sql_script","input":{"steps":[]}}"#).await),
        ErrorCode::IdempotencyConflict
    );
    Ok(())
}

#[tokio::test]
async fn wait_ends_at_its_timeout() -> Result<()> {
    let mut engine = TestEngine::start(App::new()).await?;
    engine.start_workflow(SESSION, ID, "sql_script", &json!({ "steps": [{ "signal": "go" }] })).await?;
    engine.run_until_idle().await?;
    assert_eq!(call_with_query(&mut engine, "GET", &["workflows", ID], "wait_ms=5", "").await?["status"], "waiting");
    Ok(())
}

#[tokio::test]
async fn invalid_start_names_its_cause_and_creates_nothing() -> Result<()> {
    let mut engine = TestEngine::start(App::new()).await?;
    for (body, expected_cause) in [
        (r#"{"name": "sql_scrip"}"#, "\"sql_scrip\" is not registered; known: sql_script"),
        (r#"{"name": "sql_script", "input": {"steps": [{"sleep": 5}]}}"#, "unknown field `sleep`"),
        (r#"{"name": "sql_script", "input": {"steps": [{"sleep_ms": -5}]}}"#, "-5"),
        (r#"{"name": "sql_script", "input": {"steps": [{"wake_at": "tomorrow"}]}}"#, "invalid sql_script input"),
        (r#"{"input": {}}"#, "missing field `name`"),
    ] {
        let result = call_route(&mut engine, "PUT", &["workflows", ID], body).await;
        assert!(result.as_ref().is_err_and(|error| error.to_string().contains(expected_cause)), "{result:?}");
        assert_eq!(get_error_code(result), ErrorCode::InvalidRequest);
    }
    assert_eq!(get_error_code(call_route(&mut engine, "GET", &[], "").await), ErrorCode::NotFound);
    Ok(())
}

#[tokio::test]
async fn absent_workflow_is_not_found_on_every_route() -> Result<()> {
    let mut engine = TestEngine::start(App::new()).await?;
    engine.execute(SESSION, &["CREATE TABLE notes(text)"]).await?;
    let routes: [(_, &[_]); 5] = [
        ("GET", &[]),
        ("GET", &["journal"]),
        ("POST", &["signals", "go"]),
        ("POST", &["cancel"]),
        ("POST", &["resume"]),
    ];
    for (method, suffix) in routes {
        let result = call_route(&mut engine, method, &[&["workflows", ID], suffix].concat(), "").await;
        assert_eq!(get_error_code(result), ErrorCode::NotFound, "{method} {suffix:?}");
    }
    Ok(())
}

#[tokio::test]
async fn list_filters_by_status_and_pages() -> Result<()> {
    let mut engine = TestEngine::start(App::new()).await?;
    for (id, steps) in [("c", json!([{ "signal": "go" }])), ("b", json!([])), ("a", json!([{ "signal": "go" }]))] {
        engine.start_workflow(SESSION, id, "sql_script", &json!({ "steps": steps })).await?;
    }
    engine.run_until_idle().await?;
    let first_page = call_with_query(&mut engine, "GET", &["workflows"], "status=waiting&limit=1", "").await?;
    assert_eq!(first_page["workflows"][0]["id"], "c");
    let query = format!("status=waiting&limit=1&cursor={}", first_page["next_cursor"].as_str().unwrap());
    let second_page = call_with_query(&mut engine, "GET", &["workflows"], &query, "").await?;
    assert_eq!((&second_page["workflows"][0]["id"], &second_page["next_cursor"]), (&json!("a"), &Value::Null));
    Ok(())
}

#[tokio::test]
async fn repeated_start_and_signal_are_compared_with_every_digit() -> Result<()> {
    let app = App::new().workflow("main", async |context: Context, _: IgnoredAny| context.sleep("wait", DAY).await);
    let mut engine = TestEngine::start(app).await?;
    let cases = [
        ("100000000000000000000000000001", "100000000000000000000000000002", false),
        (r#"{"amount": [0.10000000000000000001]}"#, r#"{"amount": [0.10000000000000000002]}"#, false),
        ("1e-400", "2e-400", false),
        ("1", "1.0", false),
        ("1.5", "-1.5", false),
        ("1.5", "15.0", false),
        ("1", r#""1""#, false),
        (r#""1.0""#, r#""1.00""#, false),
        (r#""\"1.0""#, r#""\"1.00""#, false),
        (r#"["\\", 1.50, 0.0, true]"#, r#"["\u005c",0.15E+1,0e7,true]"#, true),
        (r#"{"a": 1200.0, "é": -0.05}"#, r#"{"\u00e9": -5e-2, "a": 12e2}"#, true),
    ];
    for (index, (first, second, is_repeat)) in cases.into_iter().enumerate() {
        let id = &index.to_string();
        let mut send_requests = async |json: &str| {
            let body = format!(r#"{{"name": "main", "input": {json}}}"#);
            let start = call_route(&mut engine, "PUT", &["workflows", id], &body).await;
            let (segments, idempotency_key) = (&["workflows", id, "signals", "go"], Some(id.as_str()));
            let signal = TestRequest { method: "POST", segments, query: "", idempotency_key, body: json.into() };
            [start, engine.send_request(SESSION, signal).await]
        };
        assert!(send_requests(first).await.iter().all(Result::is_ok), "{first}");
        for result in send_requests(second).await {
            assert_eq!(result.is_ok(), is_repeat, "{first} and {second}");
            assert!(is_repeat || get_error_code(result) == ErrorCode::IdempotencyConflict);
        }
    }
    Ok(())
}

#[tokio::test]
async fn sql_script_that_waits_for_an_impossible_signal_name_is_refused() -> Result<()> {
    let mut engine = TestEngine::start(App::new()).await?;
    for name in [String::new(), "x".repeat(257)] {
        let script = serde_json::json!({"steps": [{"signal": name}]});
        let start = engine.start_workflow(SESSION, ID, "sql_script", &script).await;
        assert_eq!(get_error_code(start), ErrorCode::InvalidRequest);
    }
    Ok(())
}

//! A table that records which steps committed, and a driver that repeats a scenario under every crash plan.

use std::time::Duration;

use anyhow::Result;
use futures::future::Either;
use quirelog::rusqlite::Connection;
use quirelog::testing::{CrashPlan, ErrorCode, RequestError, TestEngine, TestRequest};
use quirelog::workflow::{Status, Winner, race};
use quirelog::{App, Context};

pub const SESSION: &str = "ledger";
pub const ID: &str = "workflow-1";
pub const DAY: Duration = Duration::from_secs(86_400);

pub fn insert_event(db: &Connection, event: &str) -> quirelog::Result<i64> {
    db.execute("CREATE TABLE IF NOT EXISTS events(event TEXT)", [])?;
    db.execute("INSERT INTO events VALUES (?1)", [event])?;
    Ok(db.last_insert_rowid())
}

/// A step called `event` that appends `event` to the table. Returns the row id.
pub async fn post_event(context: &Context, event: &str) -> quirelog::Result<i64> {
    context.transact(event, |db| insert_event(db, event)).await
}

pub async fn read_events(engine: &mut TestEngine, session: &str) -> Result<Vec<String>> {
    engine.run_until_idle().await?;
    if engine.query::<(u8,)>(session, "SELECT 1 FROM sqlite_schema WHERE name = 'events'").await?.is_empty() {
        return Ok(Vec::new());
    }
    let rows: Vec<(String,)> = engine.query(session, "SELECT event FROM events ORDER BY rowid").await?;
    Ok(rows.into_iter().map(|(event,)| event).collect())
}

/// Starts the workflow `main` without input.
pub async fn start_main(engine: &mut TestEngine) -> Result<()> {
    engine.start_workflow(SESSION, ID, "main", &()).await.map(drop)
}

pub async fn get_status(engine: &mut TestEngine) -> Result<Status> {
    Ok(engine.get_workflow(SESSION, ID).await?.status)
}

pub async fn get_error_message(engine: &mut TestEngine) -> Result<String> {
    Ok(engine.get_workflow(SESSION, ID).await?.error.expect("the workflow has an error"))
}

pub fn get_error_code<T: std::fmt::Debug>(result: Result<T>) -> ErrorCode {
    result.expect_err("the request is refused").downcast::<RequestError>().expect("the engine refused it").code
}

/// Runs `scenario` without a crash, with crashes around every commit, and with a single crash at each commit in turn.
/// The single crashes cover the states in which the process has run ahead of the store.
pub async fn check_with_crashes(create_app: impl Fn() -> App, scenario: impl AsyncFn(&mut TestEngine) -> Result<()>) {
    let run_scenario = async |plan| {
        eprintln!("crash plan: {plan:?}");
        let mut engine = TestEngine::start(create_app()).await.expect("the engine starts");
        engine.set_crash_plan(plan);
        scenario(&mut engine).await.expect("the scenario succeeds");
        engine.get_crash_count()
    };
    let scenario_crash_count = run_scenario(CrashPlan::Never).await;
    assert!(run_scenario(CrashPlan::AtEveryCommit).await > scenario_crash_count);
    let mut commit_count = 0;
    while run_scenario(CrashPlan::AfterCommits(commit_count)).await > scenario_crash_count {
        commit_count += 1;
    }
}

/// Calls a route of `SESSION`.
pub async fn call_route(
    engine: &mut TestEngine,
    method: &str,
    segments: &[&str],
    body: &str,
) -> Result<serde_json::Value> {
    engine.send_request(SESSION, TestRequest { method, segments, body: body.into(), ..TestRequest::default() }).await
}

/// The runs that this test starts from now on get journal version 1, whose code may use any combinator.
pub fn start_version_1_runs() {
    quirelog_faults::set_thread_switch(quirelog_faults::Switch::Version1Runs, true);
}

/// Races two futures, and returns the winner's output with the loser.
pub async fn race_and_keep_loser<A: Future + Unpin, B: Future + Unpin>(
    mut first: A,
    mut second: B,
) -> Either<(A::Output, B), (B::Output, A)> {
    match race(&mut first, &mut second).await {
        Winner::First(output) => Either::Left((output, second)),
        Winner::Second(output) => Either::Right((output, first)),
    }
}

//! The Rust runner of `clients/workflow-corpus`.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use futures::FutureExt;
use futures::future::BoxFuture;
use quirelog::jiff::Timestamp;
use quirelog::rusqlite::Connection;
use quirelog::testing::{CrashPlan, TestEngine};
use quirelog::workflow::{RetryPolicy, Schedule, Status, race_all, try_join_all};
use quirelog::{App, Context, Error, Result};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::fixtures::{SESSION, read_events};

const ID: &str = "main";
const WORKFLOW_NAME: &str = "program";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Case {
    name: String,
    program: Value,
    #[serde(default)]
    actions: Vec<Action>,
    status: Status,
    output: Option<Value>,
    error: Option<String>,
    journal: Vec<Vec<Value>>,
    #[serde(default)]
    rows: BTreeMap<String, Vec<String>>,
}

#[derive(Deserialize)]
#[serde(tag = "action", rename_all = "snake_case")]
enum Action {
    AdvanceClock { duration_ms: u64 },
    SimulateOutage { duration_ms: u64 },
    SendSignal { name: String, payload: Value },
    Cancel,
    Retry,
    Resume,
    Execute { sql: String },
    Deploy { release: u32 },
    ExpectStatus { status: Status },
}

type Program = Vec<Instruction>;

#[derive(Deserialize)]
struct Instruction {
    release: Option<u32>,
    #[serde(flatten)]
    operation: Operation,
}

#[derive(Deserialize)]
#[serde(tag = "op", rename_all = "snake_case")]
enum Operation {
    Transact { name: String, sql: Vec<String>, fail: Option<String> },
    Run { name: String, value: Value, max_attempts: u32, failure_count: u32, is_terminal: Option<bool> },
    Sleep { name: String, duration_ms: u64 },
    SleepUntil { name: String, deadline: Timestamp },
    SleepUntilNext { name: String, expression: String, time_zone: String, after: Timestamp },
    WaitForSignal { name: String, timeout_ms: Option<u64> },
    TryTakeSignal { name: String },
    Send { session: String, program: Value, create_session: Option<bool> },
    Call { session: String, program: Value, deadline: Option<Timestamp> },
    SendSignal { session: String, workflow_id: String, name: String, payload: Value },
    Now,
    ReadSystemClock,
    RandomU64,
    RandomUuid,
    Version { name: String, current_version: u32, program: Program },
    All { branches: Vec<Program> },
    Race { branches: Vec<Program> },
    Catch { program: Program },
    DeferCancellation { program: Program },
    ContinueAsNew { program: Value },
    Fail { message: String },
}

struct Interpreter {
    context: Context,
    release: u32,
}

impl Interpreter {
    fn run_program<'a>(&'a self, program: &'a Program) -> BoxFuture<'a, Result<Vec<Value>>> {
        let run = async move {
            let mut results = Vec::new();
            for Instruction { release, operation } in program {
                if release.is_none_or(|release| release == self.release) {
                    results.push(self.run_operation(operation).await?);
                }
            }
            Ok(results)
        };
        run.boxed()
    }

    async fn run_operation(&self, operation: &Operation) -> Result<Value> {
        let context = &self.context;
        Ok(match operation {
            Operation::Transact { name, sql, fail } => {
                json!(context.transact(name, |db| execute_statements(db, sql, fail.as_deref())).await?)
            }
            Operation::Run { name, value, max_attempts, failure_count, is_terminal } => {
                let policy = RetryPolicy {
                    max_attempts: *max_attempts,
                    max_backoff: Duration::from_secs(1),
                    ..RetryPolicy::default()
                };
                let create_error = if *is_terminal == Some(true) { Error::terminal } else { Error::new };
                let run = context.run_with_policy(name, policy, |attempt| async move {
                    match attempt.number() <= *failure_count {
                        true => Err(create_error(format!("attempt {} failed", attempt.number()))),
                        false => Ok(value.clone()),
                    }
                });
                run.await?
            }
            Operation::Sleep { name, duration_ms } => {
                json!(context.sleep(name, Duration::from_millis(*duration_ms)).await?)
            }
            Operation::SleepUntil { name, deadline } => json!(context.sleep_until(name, *deadline).await?),
            Operation::SleepUntilNext { name, expression, time_zone, after } => {
                let schedule = Schedule::new(expression, time_zone)?;
                json!(context.sleep_until_next(name, &schedule, *after).await?.as_millisecond())
            }
            Operation::WaitForSignal { name, timeout_ms: None } => {
                json!([context.wait_for_signal::<Value>(name).await?])
            }
            Operation::WaitForSignal { name, timeout_ms: Some(timeout_ms) } => Value::from_iter(
                context.wait_for_signal_with_timeout::<Value>(name, Duration::from_millis(*timeout_ms)).await?,
            ),
            Operation::TryTakeSignal { name } => Value::from_iter(context.try_take_signal::<Value>(name).await?),
            Operation::Send { session, program, create_session } => {
                let sender =
                    if *create_session == Some(true) { context.with_session_creation() } else { context.clone() };
                sender.send(session, WORKFLOW_NAME, program).await.map(|_| Value::Null)?
            }
            Operation::Call { session, program, deadline: None } => {
                context.call(session, WORKFLOW_NAME, program).await?
            }
            Operation::Call { session, program, deadline: Some(deadline) } => {
                context.call_with_deadline(session, WORKFLOW_NAME, program, *deadline).await?
            }
            Operation::SendSignal { session, workflow_id, name, payload } => {
                json!(context.send_signal(session, workflow_id, name, payload).await?)
            }
            Operation::Now => json!(context.now().await.as_millisecond()),
            Operation::ReadSystemClock => json!(Timestamp::now().as_millisecond()),
            Operation::RandomU64 => context.random_u64().map(|_| Value::Null).await,
            Operation::RandomUuid => context.random_uuid().map(|_| Value::Null).await,
            Operation::Version { name, current_version, program } => {
                let version = context.version(name, *current_version).await;
                let results = if version == 0 { Vec::new() } else { self.run_program(program).await? };
                Value::from_iter([json!(version)].into_iter().chain(results))
            }
            Operation::All { branches } => json!(try_join_all(self.start_branches(branches)).await?),
            Operation::Race { branches } => {
                let (index, result) = race_all(self.start_branches(branches)).await;
                json!([index, result?])
            }
            Operation::Catch { program } => match self.run_program(program).await {
                Ok(results) => json!(results),
                Err(error) => json!(error)["kind"].take(),
            },
            Operation::DeferCancellation { program } => {
                json!(context.defer_cancellation(self.run_program(program)).await?)
            }
            Operation::ContinueAsNew { program } => context.continue_as_new(program).await?,
            Operation::Fail { message } => return Err(Error::new(message)),
        })
    }

    fn start_branches<'a>(&'a self, branches: &'a [Program]) -> Vec<BoxFuture<'a, Result<Vec<Value>>>> {
        branches.iter().map(|branch| self.run_program(branch)).collect()
    }
}

fn execute_statements(db: &Connection, statements: &[String], failure: Option<&str>) -> Result<Option<i64>> {
    let mut value = None;
    for sql in statements {
        value = db.prepare(sql)?.query_map([], |row| row.get(0))?.next().transpose()?;
    }
    failure.map_or(Ok(value), |message| Err(Error::new(message)))
}

fn create_app(release: u32) -> App {
    App::new().workflow(WORKFLOW_NAME, move |context: Context, program: Program| async move {
        Interpreter { context, release }.run_program(&program).await
    })
}

async fn perform_action(engine: &mut TestEngine, action: &Action) -> anyhow::Result<()> {
    match action {
        Action::AdvanceClock { duration_ms } => engine.advance_clock(Duration::from_millis(*duration_ms)).await?,
        Action::SimulateOutage { duration_ms } => engine.simulate_outage(Duration::from_millis(*duration_ms)),
        Action::SendSignal { name, payload } => _ = engine.send_signal(SESSION, ID, name, payload).await?,
        Action::Cancel => _ = engine.cancel_workflow(SESSION, ID).await?,
        Action::Retry => _ = engine.retry_workflow(SESSION, ID).await?,
        Action::Resume => _ = engine.resume_workflow(SESSION, ID).await?,
        Action::Execute { sql } => engine.execute(SESSION, &[sql]).await?,
        Action::Deploy { release } => engine.deploy(create_app(*release)),
        Action::ExpectStatus { status } => {
            let workflow = engine.get_workflow(SESSION, ID).await?;
            ensure!(workflow.status == *status, "expected the status {status}: {workflow:?}");
        }
    }
    engine.run_until_idle().await
}

async fn check_case(case: &Case, configure: fn(&mut TestEngine)) -> anyhow::Result<()> {
    let mut engine = TestEngine::start(create_app(1)).await?;
    for session in [SESSION, "other"] {
        engine.execute(session, &["CREATE TABLE events(event)"]).await?;
    }
    configure(&mut engine);
    engine.start_workflow(SESSION, ID, WORKFLOW_NAME, &case.program).await?;
    for action in case.actions.iter().chain([&Action::ExpectStatus { status: case.status }]) {
        perform_action(&mut engine, action).await?;
    }
    if let Some(expected_output) = &case.output {
        let output: Value = engine.get_output(SESSION, ID).await?;
        ensure!(output == *expected_output, "the output is {output}");
    }
    if let Some(expected_text) = &case.error {
        let error = engine.get_workflow(SESSION, ID).await?.error.unwrap_or_default();
        ensure!(error.contains(expected_text), "the error is {error:?}");
    }
    let journal = serde_json::to_string(&engine.get_journal(SESSION, ID).await?)?;
    let entries: Vec<Value> = serde_json::from_str(&journal)?;
    let is_match = |(entry, expected_fields): (&Value, &Vec<Value>)| {
        let is_error_expected = match expected_fields.get(3).and_then(Value::as_str) {
            Some(text) => entry["error"].as_str().is_some_and(|error| error.contains(text)),
            None => entry["error"].is_null(),
        };
        is_error_expected
            && ["kind", "name", "output"].iter().zip(expected_fields).all(|(name, value)| entry[name] == *value)
    };
    ensure!(
        entries.len() == case.journal.len() && entries.iter().zip(&case.journal).all(is_match),
        "the journal is {journal}"
    );
    for (session, expected_events) in &case.rows {
        let events = read_events(&mut engine, session).await?;
        ensure!(events == *expected_events, "session {session} has {events:?}");
    }
    Ok(())
}

async fn check_corpus(configure: fn(&mut TestEngine)) -> anyhow::Result<()> {
    let mut case_count = 0;
    for file in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../clients/workflow-corpus"))? {
        let path = file?.path();
        if path.extension().is_some_and(|extension| extension == "json") {
            for case in serde_json::from_slice::<Vec<Case>>(&std::fs::read(&path)?)? {
                check_case(&case, configure).await.with_context(|| case.name.clone())?;
                case_count += 1;
            }
        }
    }
    ensure!(case_count > 0, "the corpus is empty");
    Ok(())
}

#[tokio::test]
async fn corpus_passes() -> anyhow::Result<()> {
    check_corpus(|_| {}).await
}

#[tokio::test]
async fn corpus_passes_with_an_eviction_at_every_step() -> anyhow::Result<()> {
    check_corpus(|engine| engine.set_eviction(true)).await
}

#[tokio::test]
async fn corpus_passes_with_a_crash_at_every_commit() -> anyhow::Result<()> {
    check_corpus(|engine| engine.set_crash_plan(CrashPlan::AtEveryCommit)).await
}

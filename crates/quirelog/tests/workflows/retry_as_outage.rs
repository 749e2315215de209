//! Seeded random programs, each run twice. One step fails in the first execution, which is retried after an outage. The
//! second stops before that step's entry, as a crash does, and continues after the same outage. Both must take the same steps.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use futures::FutureExt;
use futures::future::BoxFuture;
use jiff::Timestamp;
use quirelog::testing::TestEngine;
use quirelog::workflow::try_join_all;
use quirelog::workflow::{EntryKind, JournalEntry, Status, Winner, race};
use quirelog::{App, Context, Error};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::fixtures::*;

const HOUR: Duration = Duration::from_secs(3_600);
const SIGNAL_COUNT: u32 = 3;

#[derive(Debug)]
enum Program {
    /// Each step has its own label, which is also its name.
    Step {
        label: u32,
        kind: StepKind,
    },
    Sequence(Vec<Program>),
    TryJoinAll(Vec<Program>),
    Race(Box<[Program; 2]>),
}

#[derive(Clone, Copy, Debug)]
enum StepKind {
    Transact {
        is_faulty: bool,
    },
    Run {
        is_faulty: bool,
    },
    Send,
    Call,
    Sleep {
        hour_count: u32,
    },
    /// The deadline counts from the start of the workflow.
    SleepUntil {
        hour_count: u32,
    },
    Signal {
        index: u32,
    },
}

fn generate_program(random: &mut StdRng, next_label: &mut u32, depth: u32) -> Program {
    let (shape, count) = (if depth == 0 { 0u32 } else { random.random_range(0..7) }, random.random_range(2..4));
    let mut generate_child = || generate_program(random, next_label, depth - 1);
    match shape {
        1..3 => return Program::Sequence((0..count).map(|_| generate_child()).collect()),
        3..5 => return Program::TryJoinAll((0..count).map(|_| generate_child()).collect()),
        5.. => return Program::Race(Box::new([generate_child(), generate_child()])),
        0 => *next_label += 1,
    }
    let (is_faulty, hour_count) = (random.random_ratio(1, 3), random.random_range(0..30));
    let kind = match random.random_range(0..10) {
        0..3 => StepKind::Transact { is_faulty },
        3 => StepKind::Run { is_faulty },
        4 => StepKind::Send,
        5 | 6 => StepKind::Call,
        7 => StepKind::Sleep { hour_count },
        8 => StepKind::SleepUntil { hour_count },
        _ => StepKind::Signal { index: random.random_range(0..SIGNAL_COUNT) },
    };
    Program::Step { label: *next_label, kind }
}

struct Execution {
    program: Arc<Program>,
    /// Whether a faulty step panics instead of failing, which pauses the workflow without an entry.
    stops_before_failure: bool,
    is_repaired: AtomicBool,
}

impl Execution {
    fn check_fault(&self, is_faulty: bool) -> quirelog::Result<()> {
        if !is_faulty || self.is_repaired.load(Ordering::Relaxed) {
            return Ok(());
        }
        assert!(!self.stops_before_failure, "the execution stops here");
        Err(Error::terminal("the step is faulty"))
    }

    fn evaluate<'a>(
        &'a self,
        context: &'a Context,
        start: Timestamp,
        program: &'a Program,
    ) -> BoxFuture<'a, quirelog::Result<()>> {
        let evaluate_child = move |child| self.evaluate(context, start, child);
        let evaluation = async move {
            match program {
                Program::Step { label, kind } => self.take_step(context, start, *label, *kind).await?,
                Program::Sequence(children) => {
                    for child in children {
                        evaluate_child(child).await?;
                    }
                }
                Program::TryJoinAll(children) => drop(try_join_all(children.iter().map(evaluate_child)).await?),
                Program::Race(children) => match race(evaluate_child(&children[0]), evaluate_child(&children[1])).await
                {
                    Winner::First(result) | Winner::Second(result) => result?,
                },
            }
            Ok(())
        };
        evaluation.boxed()
    }

    async fn take_step(&self, context: &Context, start: Timestamp, label: u32, kind: StepKind) -> quirelog::Result<()> {
        let name = &label.to_string();
        match kind {
            StepKind::Transact { is_faulty } => {
                context.transact(name, |db| self.check_fault(is_faulty).and(insert_event(db, name).map(drop))).await
            }
            StepKind::Run { is_faulty } => context.run(name, |_| async move { self.check_fault(is_faulty) }).await,
            StepKind::Send => context.send("other", "callee", &label).await.map(drop),
            StepKind::Call => context.call("other", "callee", &label).await,
            StepKind::Sleep { hour_count } => context.sleep(name, hour_count * HOUR).await,
            StepKind::SleepUntil { hour_count } => context.sleep_until(name, start + hour_count * HOUR).await,
            StepKind::Signal { index } => {
                context.wait_for_signal_with_timeout::<()>(&format!("signal-{index}"), 2 * DAY).await.map(drop)
            }
        }
    }
}

/// Replies after a delay that no other step has, so that the order of events does not depend on the scheduler.
async fn post_label(context: Context, label: u32) -> quirelog::Result<()> {
    post_event(&context, &label.to_string()).await?;
    context.sleep("delay", label * Duration::from_millis(600_001)).await
}

/// The entries of the journal without their values, and the events of both sessions.
type Observation = (Vec<(EntryKind, String, Option<String>)>, Vec<String>, Vec<String>);

/// Returns `None` if the program reaches no faulty step.
async fn execute_program(program: &Arc<Program>, seed: u64, stops_before_failure: bool) -> Result<Option<Observation>> {
    let execution = Arc::new(Execution { program: program.clone(), stops_before_failure, is_repaired: false.into() });
    let shared_execution = execution.clone();
    let app = App::new().workflow("callee", post_label).workflow("main", move |context: Context, (): ()| {
        let execution = shared_execution.clone();
        async move { execution.evaluate(&context, context.now().await, &execution.program).await }
    });
    let (mut engine, mut random) = (TestEngine::start(app).await?, StdRng::seed_from_u64(seed));
    engine.execute("other", &["CREATE TABLE events(event TEXT)"]).await?;
    start_main(&mut engine).await?;
    while get_status(&mut engine).await?.is_active() {
        engine.advance_clock(HOUR).await?;
    }
    if get_status(&mut engine).await? == Status::Completed {
        return Ok(None);
    }
    for _ in 0..random.random_range(0..SIGNAL_COUNT) {
        engine.advance_clock(random.random_range(0..30) * HOUR).await?;
        engine.send_signal(SESSION, ID, &format!("signal-{}", random.random_range(0..SIGNAL_COUNT)), &()).await?;
    }
    engine.simulate_outage(random.random_range(0..40) * HOUR);
    engine.run_until_idle().await?;
    execution.is_repaired.store(true, Ordering::Relaxed);
    match stops_before_failure {
        true => engine.resume_workflow(SESSION, ID).await?,
        false => engine.retry_workflow(SESSION, ID).await?,
    };
    engine.advance_clock(30 * DAY).await?;
    engine.get_output::<()>(SESSION, ID).await?;
    let journal = engine.get_journal(SESSION, ID).await?;
    check_timers_precede_messages(&journal)?;
    let entries = journal.into_iter().map(|entry| (entry.kind, entry.name, entry.error)).collect();
    Ok(Some((entries, read_events(&mut engine, SESSION).await?, read_events(&mut engine, "other").await?)))
}

/// No timer may expire after a message that was recorded while that timer was due.
fn check_timers_precede_messages(journal: &[JournalEntry]) -> Result<()> {
    let mut timers = HashMap::new();
    // The timeouts of signals share their names.
    for entry in journal.iter().filter(|entry| !entry.name.starts_with("signal")) {
        match entry.kind {
            EntryKind::Timer => {
                let deadline: Timestamp = serde_json::from_str(entry.output.as_ref().context("no deadline")?.get())?;
                timers.insert(&entry.name, (deadline, None));
            }
            EntryKind::Send | EntryKind::Call => {
                let due_timers = timers.values_mut().filter(|(deadline, _)| *deadline <= entry.committed_at);
                due_timers.for_each(|(_, message_index)| *message_index = Some(entry.index));
            }
            EntryKind::Sleep if let Some((_, Some(message_index))) = timers.remove(&entry.name) => {
                anyhow::bail!("the message at index {message_index} precedes the due timer at index {}", entry.index)
            }
            _ => {}
        }
    }
    Ok(())
}

#[tokio::test]
async fn retry_equals_a_stop_before_the_failure_followed_by_an_outage() -> Result<()> {
    let mut retry_count = 0;
    for seed in 0..300 {
        let program = Arc::new(generate_program(&mut StdRng::seed_from_u64(seed), &mut 0, 4));
        let describe_case = || format!("seed {seed}: {program:?}");
        let Some(retried) = execute_program(&program, seed, false).await.with_context(describe_case)? else { continue };
        let resumed = execute_program(&program, seed, true).await.with_context(describe_case)?;
        assert_eq!(Some(retried), resumed, "{}", describe_case());
        retry_count += 1;
    }
    ensure!(retry_count > 100, "only {retry_count} programs failed");
    Ok(())
}

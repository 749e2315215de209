//! Seeded random programs of nested branches, whose steps all have one name and take their arguments from one shared counter.
//!
//! They run with cancellations, added markers, retries, held waits, outages, extra polls and a crash at every entry. Each step
//! must keep its argument and its key, no acknowledged signal may be lost, and no message may precede an event that is due.

use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::task::Poll;

use anyhow::{Context as _, Result, bail, ensure};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use quirelog::jiff::Timestamp;
use quirelog::testing::{CrashPlan, ErrorCode, RequestError, TestEngine};
use quirelog::workflow::{RetryPolicy, Status, Winner};
use quirelog::workflow::{join, join_all, map_concurrent, race, race_all, try_join, try_join_all, try_map_concurrent};
use quirelog::{App, Context, Error};
use quirelog_faults::{Defect, Switch, set_thread_defect, set_thread_switch};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::fixtures::*;

const STEP_NAME: &str = "step";
const LAST_RELEASE: u32 = 2;
const MAX_DAY_COUNT: u32 = 500;

/// Identifies one step of a program.
type Label = u32;
/// A step's label and the value that it took from the counter.
type Argument = (Label, u32);

#[derive(Debug)]
enum Program {
    Transact {
        label: Label,
        fails_until_repair: bool,
    },
    Run {
        label: Label,
        fails_until_repair: bool,
        failed_attempt_count: u32,
    },
    Send(Label),
    Call(Label),
    SleepUntil {
        label: Label,
        day: u32,
    },
    WaitForSignal(Label),
    TryTakeSignal,
    Now,
    /// A marker that exists from `release` on, and what it guards.
    Marker {
        release: u32,
        body: Box<Program>,
    },
    Sequence(Vec<Program>),
    Join {
        pair: Box<[Program; 2]>,
        is_fail_fast: bool,
    },
    JoinAll {
        branches: Vec<Program>,
        limit: Option<usize>,
        is_fail_fast: bool,
    },
    Race(Box<[Program; 2]>),
    RaceAll(Vec<Program>),
    /// Races the first program of each round with one `stop`, which it holds during the second.
    HeldStop {
        stop: Box<Program>,
        rounds: Vec<[Program; 2]>,
        is_stop_first: bool,
    },
    /// Runs the second program if the first fails.
    Compensate(Box<[Program; 2]>),
    DeferCancellation(Box<Program>),
}

struct Generator {
    random: StdRng,
    next_label: Label,
    max_label: Label,
}

impl Generator {
    fn generate_list(&mut self, count: usize, depth: u32) -> Vec<Program> {
        (0..count).map(|_| self.generate_program(depth)).collect()
    }

    fn generate_pair(&mut self, depth: u32) -> Box<[Program; 2]> {
        Box::new([self.generate_program(depth), self.generate_program(depth)])
    }

    fn generate_step(&mut self, kinds: Range<u32>) -> Program {
        let (label, fails_until_repair) = (self.next_label, self.random.random_ratio(1, 10));
        self.next_label += 1;
        match self.random.random_range(kinds) {
            0..2 => Program::WaitForSignal(label),
            2..4 => Program::SleepUntil { label, day: self.random.random_range(0..8) },
            4..7 => Program::Transact { label, fails_until_repair },
            7..10 => Program::Run { label, fails_until_repair, failed_attempt_count: self.random.random_range(0..2) },
            10..13 => Program::Send(label),
            13 => Program::Call(label),
            14 => Program::TryTakeSignal,
            15 => Program::Now,
            _ => Program::Sequence(Vec::new()),
        }
    }

    fn generate_program(&mut self, depth: u32) -> Program {
        if depth == 0 || self.next_label >= self.max_label {
            return self.generate_step(0..17);
        }
        let (count, depth, is_fail_fast) = (self.random.random_range(2..5), depth - 1, self.random.random());
        match self.random.random_range(0..14) {
            0..2 => Program::Sequence(self.generate_list(count, depth)),
            2 => Program::Join { pair: self.generate_pair(depth), is_fail_fast },
            3 => Program::JoinAll { branches: self.generate_list(count, depth), limit: None, is_fail_fast },
            4 => Program::JoinAll {
                branches: self.generate_list(count + 1, depth),
                limit: Some(count / 2),
                is_fail_fast,
            },
            5 => Program::Race(self.generate_pair(depth)),
            6 => Program::RaceAll(self.generate_list(count, depth)),
            7..10 => {
                let stop = if self.random.random() { self.generate_step(0..4) } else { self.generate_program(depth) };
                let rounds =
                    (0..count).map(|_| [self.generate_program(depth / 2), self.generate_step(2..10)]).collect();
                Program::HeldStop { stop: Box::new(stop), rounds, is_stop_first: self.random.random() }
            }
            10 => Program::Compensate(self.generate_pair(depth)),
            11 => Program::DeferCancellation(Box::new(self.generate_program(depth))),
            _ => {
                let release = self.random.random_range(0..=LAST_RELEASE);
                let marker = Program::Marker { release, body: Box::new(self.generate_program(depth / 2)) };
                Program::Sequence(vec![marker, self.generate_program(depth)])
            }
        }
    }
}

/// What the test shares with every execution of the workflow.
#[derive(Default)]
struct Environment {
    start_time: Timestamp,
    /// That version records polls, so it cannot replay extra ones, which differ between executions.
    is_version_1: bool,
    /// It is never reset, so each execution makes other extra polls.
    poll_count: AtomicU32,
    is_repaired: AtomicBool,
    /// The test's clock is at least on this day.
    day: AtomicU32,
    acknowledged_signal_count: AtomicU32,
    attempts: Mutex<BTreeSet<(Argument, String)>>,
    /// The labels of the `send` steps that have returned in any execution.
    returned_sends: Mutex<BTreeSet<Label>>,
    /// Those of the last execution that returned.
    received_signals: Mutex<Vec<u32>>,
    errors: Mutex<Vec<String>>,
}

/// The state of one execution of the workflow's function.
struct Execution<'a> {
    context: &'a Context,
    environment: &'a Environment,
    release: u32,
    counter: AtomicU32,
    received_signals: Mutex<Vec<u32>>,
    /// By label, the day of a timer or `None` for a signal, and the scope of the wait.
    waits: Mutex<BTreeMap<Label, (Option<u32>, Scope)>>,
}

/// For each held future around a step, whether the code awaits it.
type Scope = Vec<Arc<AtomicBool>>;

struct WaitGuard<'a>(&'a Execution<'a>, Label);

impl Drop for WaitGuard<'_> {
    fn drop(&mut self) {
        self.0.waits.lock().remove(&self.1);
    }
}

impl Environment {
    fn run_step(&self, argument: Argument, fails_until_repair: bool) -> quirelog::Result<Argument> {
        if fails_until_repair && !self.is_repaired.load(Relaxed) {
            return Err(Error::terminal(format!("{argument:?}")));
        }
        Ok(argument)
    }
}

impl<'a> Execution<'a> {
    fn draw_argument(&self, label: Label) -> Argument {
        (label, self.counter.fetch_add(1, Relaxed))
    }

    fn check_result(&self, argument: Argument, result: quirelog::Result<Argument>) -> quirelog::Result<()> {
        let is_own = match &result {
            Ok(recorded_argument) => *recorded_argument == argument,
            Err(error) => error.is_cancelled() || error.message() == format!("{argument:?}"),
        };
        if !is_own {
            self.environment
                .errors
                .lock()
                .push(format!("the step with argument {argument:?} got the result {result:?}"));
        }
        result.map(drop)
    }

    async fn wait<T>(&'a self, label: Label, day: Option<u32>, scope: Scope, step: impl Future<Output = T>) -> T {
        self.waits.lock().insert(label, (day, scope));
        let _guard = WaitGuard(self, label);
        step.await
    }

    /// The first execution in which a `send` returns is the one that recorded it.
    async fn send_message(&self, label: Label, is_holdable: bool) -> quirelog::Result<()> {
        let environment = self.environment;
        let (day, signal_count) = (environment.day.load(Relaxed), environment.acknowledged_signal_count.load(Relaxed));
        self.context.send(SESSION, STEP_NAME, &self.draw_argument(label)).await?;
        let has_signal = signal_count as usize > self.received_signals.lock().len();
        // Journal version 1 may record a held message, which then returns later.
        let is_first_return =
            environment.returned_sends.lock().insert(label) && !(environment.is_version_1 && is_holdable);
        for (wait_label, (wait_day, scope)) in self.waits.lock().iter().filter(|_| is_first_return) {
            if scope.iter().all(|is_awaited| is_awaited.load(Relaxed))
                && wait_day.map_or(has_signal, |due_day| due_day <= day)
            {
                environment.errors.lock().push(format!("message {label} was recorded while wait {wait_label} was due"));
            }
        }
        Ok(())
    }

    /// The future polls the program more often than it is woken for, and wakes itself.
    fn evaluate(&'a self, program: &'a Program, scope: &Scope) -> BoxFuture<'a, quirelog::Result<()>> {
        let (mut future, environment) = (Box::pin(self.evaluate_program(program, scope.clone())), self.environment);
        let poll_repeatedly = poll_fn(move |context| {
            let draw = environment.poll_count.fetch_add(1, Relaxed).wrapping_mul(0x9e37_79b9) >> 24;
            let draw = if environment.is_version_1 { u32::MAX } else { draw };
            for _ in 0..=u32::from(draw < 64) {
                if let Poll::Ready(result) = future.poll_unpin(context) {
                    return Poll::Ready(result);
                }
            }
            if draw % 16 == 0 {
                context.waker().wake_by_ref();
            }
            Poll::Pending
        });
        poll_repeatedly.boxed()
    }

    async fn evaluate_program(&'a self, program: &'a Program, scope: Scope) -> quirelog::Result<()> {
        let Self { context, environment, .. } = *self;
        let evaluate = |program| self.evaluate(program, &scope);
        match program {
            &Program::Transact { label, fails_until_repair } => {
                let argument = self.draw_argument(label);
                let step = context.transact(STEP_NAME, |db| {
                    insert_event(db, &label.to_string())?;
                    environment.run_step(argument, fails_until_repair)
                });
                self.check_result(argument, step.await)
            }
            &Program::Run { label, fails_until_repair, failed_attempt_count } => {
                let argument = self.draw_argument(label);
                let policy = RetryPolicy { initial_backoff: DAY, max_backoff: DAY, ..RetryPolicy::default() };
                let step = context.run_with_policy(STEP_NAME, policy, |attempt| async move {
                    environment.attempts.lock().insert((argument, attempt.idempotency_key().into()));
                    for _ in 0..environment.poll_count.load(Relaxed) % 4 {
                        tokio::task::yield_now().await;
                    }
                    if attempt.number() <= failed_attempt_count {
                        return Err(Error::new("the service is unavailable"));
                    }
                    environment.run_step(argument, fails_until_repair)
                });
                self.check_result(argument, step.await)
            }
            &Program::Send(label) => self.send_message(label, !scope.is_empty()).await,
            &Program::Call(label) => {
                let argument = self.draw_argument(label);
                self.check_result(argument, context.call(SESSION, STEP_NAME, &argument).await)
            }
            &Program::SleepUntil { label, day } => {
                let step = context.sleep_until(STEP_NAME, environment.start_time + day * DAY);
                self.wait(label, Some(day), scope, step).await
            }
            &Program::WaitForSignal(label) => {
                let number = self.wait(label, None, scope, context.wait_for_signal(STEP_NAME)).await?;
                self.received_signals.lock().push(number);
                Ok(())
            }
            Program::TryTakeSignal => {
                let number: Option<u32> = context.try_take_signal(STEP_NAME).await?;
                self.received_signals.lock().extend(number);
                Ok(())
            }
            Program::Now => context.now().map(|_| Ok(())).await,
            Program::Marker { release, body } => {
                if self.release >= *release && context.version(&format!("release-{release}"), 1).await >= 1 {
                    evaluate(body).await?;
                }
                Ok(())
            }
            Program::Sequence(parts) => {
                for part in parts {
                    evaluate(part).await?;
                }
                Ok(())
            }
            Program::Join { pair, is_fail_fast: true } => {
                try_join(evaluate(&pair[0]), evaluate(&pair[1])).await.map(drop)
            }
            Program::Join { pair, is_fail_fast: false } => {
                let (first, second) = join(evaluate(&pair[0]), evaluate(&pair[1])).await;
                first.and(second)
            }
            Program::JoinAll { branches, limit, is_fail_fast } => match (*limit, is_fail_fast) {
                (None, false) => join_all(branches.iter().map(evaluate)).await.into_iter().collect(),
                (None, true) => try_join_all(branches.iter().map(evaluate)).await.map(drop),
                (Some(limit), false) => map_concurrent(branches, limit, evaluate).await.into_iter().collect(),
                (Some(limit), true) => try_map_concurrent(branches, limit, evaluate).await.map(drop),
            },
            Program::Race(pair) => match race(evaluate(&pair[0]), evaluate(&pair[1])).await {
                Winner::First(result) | Winner::Second(result) => result,
            },
            Program::RaceAll(branches) => race_all(branches.iter().map(evaluate)).await.1,
            Program::HeldStop { stop, rounds, is_stop_first } => {
                let is_awaited = Arc::new(AtomicBool::new(false));
                let mut stop = self.evaluate(stop, &[scope.clone(), vec![is_awaited.clone()]].concat());
                for [step, pause] in rounds {
                    let mut step = evaluate(step);
                    is_awaited.store(true, Relaxed);
                    let (winner_index, result) = match is_stop_first {
                        true => race_all([&mut stop, &mut step]).await,
                        false => race_all([&mut step, &mut stop]).await,
                    };
                    is_awaited.store(false, Relaxed);
                    drop(step);
                    result?;
                    if (winner_index == 0) == *is_stop_first {
                        break;
                    }
                    evaluate(pause).await?;
                }
                Ok(())
            }
            Program::Compensate(pair) => match evaluate(&pair[0]).await {
                Ok(()) => Ok(()),
                Err(_) => evaluate(&pair[1]).await,
            },
            Program::DeferCancellation(body) => context.defer_cancellation(evaluate(body)).await,
        }
    }
}

fn create_app(program: &Arc<Program>, environment: &Arc<Environment>, release: u32) -> App {
    let (program, environment) = (program.clone(), environment.clone());
    let commit_label = async |context: Context, argument: Argument| {
        post_event(&context, &argument.0.to_string()).await.map(|_| argument)
    };
    App::new().workflow(STEP_NAME, commit_label).workflow("main", move |context: Context, (): ()| {
        let (program, environment) = (program.clone(), environment.clone());
        async move {
            let (counter, received_signals, waits) = Default::default();
            let execution =
                Execution { context: &context, environment: &environment, release, counter, received_signals, waits };
            let result = execution.evaluate(&program, &Scope::new()).await;
            environment.received_signals.lock().clone_from(&execution.received_signals.lock());
            result
        }
    })
}

#[derive(Clone, Copy)]
struct Settings {
    max_label: Label,
    crashes_at_every_entry: bool,
    is_version_1: bool,
    /// Shows that the test engine's own check reports no correct program. It costs a replay for each step.
    checks_replays: bool,
}

const PLAIN_SETTINGS: Settings =
    Settings { max_label: 30, crashes_at_every_entry: false, is_version_1: false, checks_replays: false };

/// What the seeds have exercised, so that a change of the generator cannot make the test empty.
#[derive(Debug, Default)]
struct Coverage {
    retry_count: u32,
    cancellation_count: u32,
    received_signal_count: usize,
    entry_count: usize,
}

fn has_error_code(error: &anyhow::Error, code: ErrorCode) -> bool {
    error.downcast_ref().is_some_and(|error: &RequestError| error.code == code)
}

/// Each day may bring a signal, a cancellation, a deployment and an outage, in which timers become due together.
async fn run_to_end(
    engine: &mut TestEngine,
    random: &mut StdRng,
    program: &Arc<Program>,
    environment: &Arc<Environment>,
    coverage: &mut Coverage,
) -> Result<()> {
    let mut release = 0;
    for day in 1..MAX_DAY_COUNT {
        let workflow = engine.get_workflow(SESSION, ID).await?;
        match workflow.status {
            Status::Paused => bail!("the workflow paused: {:?}", workflow.error),
            Status::Completed | Status::Cancelled => return Ok(()),
            Status::Failed => {
                environment.is_repaired.store(true, Relaxed);
                match engine.retry_workflow(SESSION, ID).await {
                    Ok(_) => coverage.retry_count += 1,
                    Err(error) if has_error_code(&error, ErrorCode::InvalidRequest) => {
                        ensure!(error.to_string().contains("a retry would fail again"), "{error}");
                        return Ok(());
                    }
                    Err(error) => return Err(error),
                }
                continue;
            }
            Status::Running | Status::Waiting => {}
        }
        if random.random_ratio(1, 12) {
            engine.cancel_workflow(SESSION, ID).await?;
            coverage.cancellation_count += 1;
        } else if random.random_ratio(2, 3) {
            let number = environment.acknowledged_signal_count.load(Relaxed);
            engine.send_signal(SESSION, ID, STEP_NAME, &number).await?;
            environment.acknowledged_signal_count.store(number + 1, Relaxed);
        }
        if release < LAST_RELEASE && random.random() {
            release += 1;
            engine.deploy(create_app(program, environment, release));
        }
        let remaining_time = (environment.start_time + day * DAY).duration_since(engine.now()).try_into()?;
        if random.random_ratio(1, 3) {
            engine.simulate_outage(remaining_time);
        } else {
            engine.advance_clock(remaining_time).await?;
        }
        environment.day.store(day, Relaxed);
    }
    bail!("the workflow is still active after {MAX_DAY_COUNT} days")
}

async fn check_seed(seed: u64, settings: Settings, coverage: &mut Coverage) -> Result<()> {
    let mut generator = Generator { random: StdRng::seed_from_u64(seed), next_label: 0, max_label: settings.max_label };
    let program =
        Arc::new(Program::JoinAll { branches: generator.generate_list(2, 3), limit: None, is_fail_fast: true });
    let mut engine = TestEngine::start(App::new()).await?;
    engine.set_replay_checks(settings.checks_replays);
    let environment =
        Environment { start_time: engine.now(), is_version_1: settings.is_version_1, ..Default::default() };
    let environment = Arc::new(environment);
    engine.deploy(create_app(&program, &environment, 0));
    if settings.crashes_at_every_entry {
        engine.set_crash_plan(CrashPlan::AtEveryCommit);
    }
    start_main(&mut engine).await?;
    run_to_end(&mut engine, &mut generator.random, &program, &environment, coverage).await?;

    if let Some(error) = environment.errors.lock().first() {
        bail!("{error}");
    }
    let (mut labels, mut keys) = (BTreeSet::new(), BTreeSet::new());
    for ((label, _), key) in environment.attempts.lock().iter() {
        ensure!(labels.insert(*label), "step {label} had two arguments or two keys");
        ensure!(keys.insert(key.clone()), "step {label} had the key of another step");
    }
    let events = read_events(&mut engine, SESSION).await?;
    ensure!(BTreeSet::from_iter(&events).len() == events.len(), "a step committed twice: {events:?}");

    let sql = "SELECT output + 0 FROM _quirelog_workflow_inbox WHERE name GLOB 'signal:*' ORDER BY sequence";
    let buffered_signals = engine.query::<(u32,)>(SESSION, sql).await?.into_iter().map(|(number,)| number);
    let mut signals = environment.received_signals.lock().clone();
    coverage.received_signal_count += signals.len();
    signals.extend(buffered_signals);
    let is_complete = signals.iter().copied().eq(0..environment.acknowledged_signal_count.load(Relaxed));
    ensure!(is_complete, "an acknowledged signal was lost or reordered: {signals:?}");
    coverage.entry_count += engine.get_journal(SESSION, ID).await?.len();
    Ok(())
}

async fn check_seeds(seeds: Range<u64>, settings: Settings) -> Result<()> {
    set_thread_switch(Switch::UnbufferedJournal, settings.crashes_at_every_entry);
    set_thread_switch(Switch::Version1Runs, settings.is_version_1);
    let mut coverage = Coverage::default();
    for seed in seeds {
        check_seed(seed, settings, &mut coverage).await.with_context(|| format!("seed {seed}"))?;
    }
    eprintln!("{coverage:?}");
    ensure!(
        coverage.retry_count > 0 && coverage.cancellation_count > 0 && coverage.received_signal_count > 0,
        "{coverage:?}"
    );
    Ok(())
}

#[tokio::test]
async fn small_programs_keep_their_arguments_keys_and_signals() -> Result<()> {
    check_seeds(0..500, PLAIN_SETTINGS).await
}

#[tokio::test]
async fn large_programs_keep_their_arguments_keys_and_signals() -> Result<()> {
    check_seeds(1_000..1_200, Settings { max_label: 200, checks_replays: true, ..PLAIN_SETTINGS }).await
}

#[tokio::test]
async fn programs_keep_their_arguments_keys_and_signals_with_a_crash_at_every_entry() -> Result<()> {
    check_seeds(2_000..2_100, Settings { crashes_at_every_entry: true, ..PLAIN_SETTINGS }).await
}

#[tokio::test]
async fn programs_keep_their_arguments_keys_and_signals_in_journal_version_1() -> Result<()> {
    check_seeds(3_000..3_300, Settings { is_version_1: true, ..PLAIN_SETTINGS }).await
}

#[tokio::test]
async fn planted_defects_are_found() {
    let cases = [
        (Defect::HeldStepStaysActive, "an acknowledged signal was lost"),
        (Defect::KeyIgnoresBranch, "had the key of another step"),
        (Defect::MarkerIgnoresReplay, "replay mismatch"),
        (Defect::MessagePrecedesDueWait, "was due"),
        (Defect::RandomBranchOrder, "got the result"),
    ];
    for (defect, expected_message) in cases {
        find_defect(defect, expected_message).await;
    }
}

/// Such an attempt is never polled, so this test waits once for the test engine's idle timeout.
#[tokio::test]
async fn held_attempt_that_stays_active_is_found() {
    find_defect(Defect::HeldAttemptStaysActive, "workflows are still running").await;
}

async fn find_defect(defect: Defect, expected_message: &str) {
    set_thread_defect(Some(defect));
    for seed in 0..500 {
        let result = check_seed(seed, PLAIN_SETTINGS, &mut Coverage::default()).await;
        if result.is_err_and(|error| error.to_string().contains(expected_message)) {
            return eprintln!("seed {seed} found {defect:?}");
        }
    }
    panic!("no seed found {defect:?}");
}

//! Seeded random programs of journal version 1, whose steps all have one name. Each step must get its own result and idempotency key under
//! any nesting of combinators, and across added markers, cancellation, eviction, crashes and retries.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use futures::future::{BoxFuture, Either, OptionFuture, select, select_all, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use quirelog::testing::{CrashPlan, ErrorCode, RequestError, TestEngine};
use quirelog::workflow::{Attempt, RetryPolicy, Status, Winner, join, join_all, race};
use quirelog::{App, Context, Error};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::Notify;

use crate::fixtures::*;
use crate::held_steps::{RACE_COMBINATORS, race_with_stop};

const STEP_NAME: &str = "step";
const LAST_RELEASE: u32 = 2;
const FIRST_PIPELINE_SEED: u64 = 1_000_000;
const FIRST_FAN_OUT_SEED: u64 = 2_000_000;
const FIRST_PEEK_SEED: u64 = 3_000_000;
const FIRST_HELD_STOP_SEED: u64 = 4_000_000;
/// Longer than any step takes, so only the time before a retry can use it up.
const DEADLINE_DAY_COUNT: u32 = 20;
const MAX_DAY_COUNT: u32 = 2_000;

/// Identifies one `transact` or `run` step of a program. Labels ascend in the order of the program's text.
type Label = u32;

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
    Sleep {
        day_count: u32,
    },
    Now,
    /// A `call` or a `send` of a workflow that commits `label`.
    Message {
        label: Label,
        is_call: bool,
    },
    /// Races the first program of each round with one `stop`, which it holds during the second. `None` is a signal.
    HeldStop {
        stop: Option<Box<Program>>,
        rounds: Vec<[Program; 2]>,
        combinator: &'static str,
        is_stop_first: bool,
    },
    /// A marker that exists from `release` on, and the steps that it guards.
    Marker {
        release: u32,
        body: Box<Program>,
    },
    Sequence(Vec<Program>),
    Join(Box<[Program; 2]>),
    JoinAll(Vec<Program>),
    TryJoinAll(Vec<Program>),
    Race(Box<[Program; 2]>),
    /// Runs the second program if the first fails.
    Compensate(Box<[Program; 2]>),
    /// Two merged streams of `producers`. The next of `consumers` runs after each item, while neither is polled.
    Stream {
        limit: usize,
        producers: [Vec<Program>; 2],
        consumers: Vec<Program>,
    },
    /// A stream of `producers`, each in a stream of its own. Each consumer overlaps with the wait for the next item. Most
    /// producers first await one of the `shared` programs, and both are awaited after each consumer.
    Pipeline {
        shared: Box<[Program; 2]>,
        producers: Vec<Program>,
        consumers: Vec<Program>,
    },
    /// All `branches` but the first await `shared`, under `tokio::join!` or a loop of `select_all`. `stream_depths` are the
    /// numbers of `FuturesUnordered` around `shared` and around all branches.
    FanOut {
        shared: Box<Program>,
        branches: Box<[Program; 3]>,
        stream_depths: [u32; 2],
        is_rotating: bool,
    },
    /// Polls a stream of `producers` once before each of `batches`, without waiting, and then drains it.
    Peek {
        producers: [Vec<Program>; 2],
        batches: Vec<Program>,
        combinator: PeekCombinator,
        has_noop_waker: bool,
    },
    /// Abandons a step after `DEADLINE_DAY_COUNT` days, if the result of a transaction says so.
    ConditionalDeadline(Box<Program>),
}

#[derive(Clone, Copy, Debug)]
enum PeekCombinator {
    Join,
    RotatingSelect,
    Unordered,
}

struct Generator {
    random: StdRng,
    next_label: Label,
    max_label: Label,
    has_pipelines: bool,
    has_fan_outs: bool,
    has_peeks: bool,
    has_held_stops: bool,
    /// For each `Compensate`, the first label of its body, the first of its compensation, and the first after both.
    compensations: Vec<[Label; 3]>,
}

impl Generator {
    fn generate_list(&mut self, count: usize, depth: u32) -> Vec<Program> {
        (0..count).map(|_| self.generate_program(depth)).collect()
    }

    fn generate_pair(&mut self, depth: u32) -> Box<[Program; 2]> {
        Box::new([self.generate_program(depth), self.generate_program(depth)])
    }

    fn generate_step(&mut self) -> Program {
        let (label, fails_until_repair) = (self.next_label, self.random.random_ratio(1, 6));
        self.next_label += 1;
        if self.has_held_stops && self.random.random_ratio(1, 2) {
            return Program::Message { label, is_call: self.random.random() };
        }
        match self.random.random_range(0..12) {
            0..4 => Program::Transact { label, fails_until_repair },
            4..8 => Program::Run { label, fails_until_repair, failed_attempt_count: self.random.random_range(0..2) },
            8..10 => Program::Sleep { day_count: self.random.random_range(1..3) },
            10 => Program::Now,
            _ => Program::Sequence(Vec::new()),
        }
    }

    fn generate_program(&mut self, depth: u32) -> Program {
        if depth == 0 || self.next_label >= self.max_label {
            return self.generate_step();
        }
        let (count, depth) = (self.random.random_range(2..5), depth - 1);
        if self.has_fan_outs && self.random.random_ratio(1, 2) {
            return Program::FanOut {
                shared: Box::new(self.generate_step()),
                branches: Box::new([(); 3].map(|()| self.generate_program(depth / 2))),
                stream_depths: [(); 2].map(|()| self.random.random_range(0..3)),
                is_rotating: self.random.random(),
            };
        }
        if self.has_held_stops && self.random.random_ratio(1, 2) {
            let stop = match self.random.random_range(0..3) {
                0 => None,
                1 => Some(Program::Sleep { day_count: self.random.random_range(1..3) }),
                _ => Some(self.generate_step()),
            };
            let generate_round = |_| match self.random.random() {
                true => [self.generate_step(), Program::Sleep { day_count: 1 }],
                false => *self.generate_pair(depth.min(1)),
            };
            return Program::HeldStop {
                stop: stop.map(Box::new),
                rounds: (0..count).map(generate_round).collect(),
                combinator: RACE_COMBINATORS[self.random.random_range(0..RACE_COMBINATORS.len())],
                is_stop_first: self.random.random(),
            };
        }
        if self.has_peeks && self.random.random_ratio(1, 2) {
            let combinators = [PeekCombinator::Join, PeekCombinator::RotatingSelect, PeekCombinator::Unordered];
            return Program::Peek {
                producers: [self.generate_list(count, depth.min(1)), self.generate_list(count - 1, 0)],
                batches: self.generate_list(2 * count, 0),
                combinator: combinators[self.random.random_range(0..combinators.len())],
                has_noop_waker: self.random.random(),
            };
        }
        if self.has_pipelines && self.random.random_ratio(1, 3) {
            let (shared, producers) = (self.generate_pair(0), self.generate_list(2 * count, depth.min(1)));
            return Program::Pipeline { shared, producers, consumers: self.generate_list(2 * count, 0) };
        }
        match self.random.random_range(0..13) {
            0 | 1 => Program::Sequence(self.generate_list(count, depth)),
            2 => Program::Join(self.generate_pair(depth)),
            3 => Program::JoinAll(self.generate_list(count, depth)),
            // Above 30 futures, `join_all` polls them in the order of their wake-ups.
            4 if self.max_label > 100 => Program::JoinAll(self.generate_list(30 + count, depth.min(1))),
            5 => Program::TryJoinAll(self.generate_list(count, depth)),
            6 => Program::Race(self.generate_pair(depth)),
            7 | 8 => {
                let (body_label, body) = (self.next_label, self.generate_program(depth));
                let (compensation_label, compensation) = (self.next_label, self.generate_program(depth));
                self.compensations.push([body_label, compensation_label, self.next_label]);
                Program::Compensate(Box::new([body, compensation]))
            }
            9 => {
                let producers = [self.generate_list(count, depth), self.generate_list(count - 2, depth)];
                let (limit, consumers) = (self.random.random_range(1..4), self.generate_list(2 * count - 2, 0));
                Program::Stream { limit, producers, consumers }
            }
            _ => {
                let release = self.random.random_range(0..=LAST_RELEASE);
                let marker = Program::Marker { release, body: Box::new(self.generate_step()) };
                Program::Sequence(vec![marker, self.generate_program(depth)])
            }
        }
    }
}

/// The state that the test shares with every run of the workflow.
#[derive(Default)]
struct Environment {
    is_repaired: AtomicBool,
    are_attempts_blocked: AtomicBool,
    blocked_attempt: Notify,
    attempts: Mutex<Vec<(Label, String)>>,
    /// The labels of the `transact` closures and attempts that ran after the repair.
    repeated_labels: Mutex<BTreeSet<Label>>,
}

#[derive(Clone, Copy)]
struct Interpreter<'a> {
    context: &'a Context,
    environment: &'a Environment,
    release: u32,
    /// Pairs of a step's label and the label in its result, which differ.
    foreign_results: &'a Mutex<Vec<(Label, Label)>>,
}

impl Environment {
    fn start_step(&self, label: Label, fails_until_repair: bool) -> quirelog::Result<Label> {
        if self.is_repaired.load(Ordering::Relaxed) {
            self.repeated_labels.lock().insert(label);
        } else if fails_until_repair {
            return Err(Error::terminal(label.to_string()));
        }
        Ok(label)
    }

    /// Wakes its task at times that the journal does not record.
    async fn send_request(&self, label: Label, attempt: &Attempt) {
        self.attempts.lock().push((label, attempt.idempotency_key().into()));
        for _ in 0..label * 7 % 5 {
            tokio::task::yield_now().await;
        }
        while self.are_attempts_blocked.load(Ordering::Relaxed) {
            self.blocked_attempt.notify_waiters();
            tokio::time::sleep(Duration::from_micros(u64::from(label * 7 % 5) * 500)).await;
        }
    }
}

impl<'a> Interpreter<'a> {
    fn check_result(self, label: Label, result: quirelog::Result<Label>) -> quirelog::Result<()> {
        let result_label = result.clone().unwrap_or_else(|error| error.message().parse().unwrap_or(label));
        if result_label != label {
            self.foreign_results.lock().push((label, result_label));
        }
        result.map(drop)
    }

    fn evaluate_boxed(self, program: &'a Program) -> BoxFuture<'a, quirelog::Result<()>> {
        Box::pin(self.evaluate_program(program))
    }

    async fn evaluate_program(self, program: &'a Program) -> quirelog::Result<()> {
        let Self { context, environment, .. } = self;
        let evaluate_all = |programs: &'a [Program]| -> Vec<_> {
            programs.iter().map(|program| self.evaluate_boxed(program)).collect()
        };
        match program {
            &Program::Transact { label, fails_until_repair } => {
                let step = context.transact(STEP_NAME, |db| {
                    insert_event(db, &label.to_string())?;
                    environment.start_step(label, fails_until_repair)
                });
                self.check_result(label, step.await)
            }
            &Program::Run { label, fails_until_repair, failed_attempt_count } => {
                let policy = RetryPolicy { initial_backoff: DAY, max_backoff: DAY, ..RetryPolicy::default() };
                let step = context.run_with_policy(STEP_NAME, policy, |attempt| async move {
                    environment.send_request(label, &attempt).await;
                    if attempt.number() <= failed_attempt_count {
                        return Err(Error::new(label.to_string()));
                    }
                    environment.start_step(label, fails_until_repair)
                });
                self.check_result(label, step.await)
            }
            Program::Sleep { day_count } => context.sleep(STEP_NAME, *day_count * DAY).await,
            Program::Now => {
                context.now().await;
                Ok(())
            }
            &Program::Message { label, is_call: true } => {
                self.check_result(label, context.call(SESSION, STEP_NAME, &label).await)
            }
            Program::Message { label, is_call: false } => context.send(SESSION, STEP_NAME, label).await.map(drop),
            Program::HeldStop { stop, rounds, combinator, is_stop_first } => {
                let mut stop = match stop {
                    Some(stop) => self.evaluate_boxed(stop).map(drop).boxed(),
                    None => context.wait_for_signal::<()>(STEP_NAME).map(drop).boxed(),
                };
                let mut round_count = 0;
                for [step, pause] in rounds {
                    match race_with_stop(&mut stop, self.evaluate_boxed(step), combinator, *is_stop_first).await {
                        Some(result) => result?,
                        None => break,
                    }
                    self.evaluate_boxed(pause).await?;
                    round_count += 1;
                }
                // A replay that stops in another round differs from the recorded count.
                self.check_result(round_count, context.transact(STEP_NAME, |_| Ok(round_count)).await)
            }
            Program::Marker { release, body } => {
                if self.release >= *release && context.version(&format!("release-{release}"), 1).await >= 1 {
                    self.evaluate_boxed(body).await?;
                }
                Ok(())
            }
            Program::Sequence(parts) => {
                for part in evaluate_all(parts) {
                    part.await?;
                }
                Ok(())
            }
            Program::Join(pair) => {
                let (first, second) = join(self.evaluate_boxed(&pair[0]), self.evaluate_boxed(&pair[1])).await;
                first.and(second)
            }
            Program::JoinAll(parts) => join_all(evaluate_all(parts)).await.into_iter().collect(),
            Program::TryJoinAll(parts) => try_join_all(evaluate_all(parts)).await.map(drop),
            Program::Race(pair) => match race(self.evaluate_boxed(&pair[0]), self.evaluate_boxed(&pair[1])).await {
                Winner::First(result) | Winner::Second(result) => result,
            },
            Program::Compensate(pair) => {
                let result = self.evaluate_boxed(&pair[0]).await;
                if result.is_err() {
                    self.evaluate_boxed(&pair[1]).await?;
                }
                result
            }
            Program::Stream { limit, producers: [first, second], consumers } => {
                let first = stream::iter(evaluate_all(first)).buffer_unordered(*limit).boxed();
                let second = stream::iter(evaluate_all(second)).buffered(*limit).boxed();
                let (mut items, mut result) = (stream::select(first, second), Ok(()));
                for consumer in evaluate_all(consumers) {
                    let item = items.next().await.expect("there is one item for each consumer");
                    result = result.and(item).and(consumer.await);
                }
                result
            }
            Program::Pipeline { shared, producers, consumers } => {
                let shared = shared.each_ref().map(|program| self.evaluate_boxed(program).shared());
                let mut batches = Vec::new();
                for (index, producer) in evaluate_all(producers).into_iter().enumerate() {
                    let dependency = (index % 3 > 0).then(|| shared[index % 2].clone());
                    batches.push(
                        async move {
                            OptionFuture::from(dependency).await;
                            FuturesUnordered::from_iter([producer]).next().await.expect("the stream has one item")
                        }
                        .boxed(),
                    );
                }
                let (mut items, mut result) = (stream::iter(batches).buffer_unordered(4).boxed(), Ok(()));
                for consumer in evaluate_all(consumers) {
                    let (item, consumed) = join(items.next(), consumer).await;
                    result = result.and(item.expect("there is one item for each consumer")).and(consumed);
                    result = join_all(shared.clone()).await.into_iter().fold(result, Result::and);
                }
                result
            }
            Program::FanOut { shared, branches, stream_depths, is_rotating } => {
                let shared = nest_in_streams(self.evaluate_boxed(shared), stream_depths[0]).shared();
                let first = self.evaluate_boxed(&branches[0]);
                let [second, third] =
                    [1, 2].map(|index| shared.clone().then(move |_| self.evaluate_boxed(&branches[index])).boxed());
                let join_branches = async move {
                    if *is_rotating {
                        let (first, second, third) = tokio::join!(first, second, third);
                        return first.and(second).and(third);
                    }
                    let (mut pending_branches, mut result) = (vec![first, second, third], Ok(()));
                    while !pending_branches.is_empty() {
                        let (branch_result, _, rest) = select_all(pending_branches).await;
                        (pending_branches, result) = (rest, result.and(branch_result));
                    }
                    result
                };
                nest_in_streams(join_branches.boxed(), stream_depths[1]).await
            }
            Program::Peek { producers, batches, combinator, has_noop_waker } => {
                let [first, second] = producers.each_ref().map(|programs| evaluate_all(programs));
                let items = match combinator {
                    PeekCombinator::Join => {
                        join_all(first.into_iter().chain(second)).map(stream::iter).flatten_stream().boxed()
                    }
                    PeekCombinator::RotatingSelect => stream::select(
                        stream::iter(first).flat_map(stream::once),
                        stream::iter(second).flat_map(stream::once),
                    )
                    .boxed(),
                    PeekCombinator::Unordered => FuturesUnordered::from_iter(first.into_iter().chain(second)).boxed(),
                };
                let (mut items, mut results) = (items.fuse(), Vec::new());
                for batch in evaluate_all(batches) {
                    if *has_noop_waker {
                        results.extend(items.next().now_or_never().flatten());
                    } else if let Poll::Ready(item) = futures::poll!(items.next()) {
                        results.extend(item);
                    }
                    results.push(batch.await);
                }
                while let Some(item) = items.next().await {
                    results.push(item);
                }
                results.into_iter().collect()
            }
            Program::ConditionalDeadline(step) => {
                match select(self.evaluate_boxed(step), context.sleep(STEP_NAME, DEADLINE_DAY_COUNT * DAY).boxed())
                    .await
                {
                    Either::Left((result, _)) => result,
                    Either::Right((expiry, step)) => {
                        expiry?;
                        let is_overdue = context.transact(STEP_NAME, |_| Ok(true));
                        if is_overdue.await? { Ok(()) } else { step.await }
                    }
                }
            }
        }
    }
}

fn nest_in_streams<'a, T: Send + 'a>(future: BoxFuture<'a, T>, depth: u32) -> BoxFuture<'a, T> {
    (0..depth).fold(future, |future, _| {
        let first_item = StreamExt::into_future(FuturesUnordered::from_iter([future]));
        first_item.map(|(item, _)| item.expect("the stream has one item")).boxed()
    })
}

fn create_app(program: &Arc<Program>, environment: &Arc<Environment>, release: u32) -> App {
    let (program, environment) = (program.clone(), environment.clone());
    let commit_label =
        async |context: Context, label: Label| post_event(&context, &label.to_string()).await.map(|_| label);
    App::new().workflow(STEP_NAME, commit_label).workflow("main", move |context: Context, (): ()| {
        let (program, environment) = (program.clone(), environment.clone());
        async move {
            let (context, environment, foreign_results) = (&context, &*environment, &Mutex::default());
            let result = Interpreter { context, environment, release, foreign_results }.evaluate_boxed(&program).await;
            // Only the end of the function reports them, so that they do not influence the dry runs of a retry.
            let foreign_results = foreign_results.lock().clone();
            assert!(foreign_results.is_empty(), "steps got the results of other steps: {foreign_results:?}");
            result
        }
    })
}

/// Cancels the workflow a day later, while attempts are in progress if it starts any.
async fn cancel_during_attempts(engine: &mut TestEngine, environment: &Environment) -> Result<()> {
    engine.simulate_outage(DAY);
    environment.are_attempts_blocked.store(true, Ordering::Relaxed);
    let blocked_attempt = environment.blocked_attempt.notified();
    // Restarts the process, so that the selection does not interrupt that.
    if let refusal @ Err(_) = engine.send_signal(SESSION, ID, "unused", &()).await {
        assert_eq!(get_error_code(refusal), ErrorCode::WorkflowEnded);
    }
    tokio::select! {
        biased;
        () = blocked_attempt => {}
        result = engine.run_until_idle() => result?,
    }
    engine.cancel_workflow(SESSION, ID).await?;
    environment.are_attempts_blocked.store(false, Ordering::Relaxed);
    Ok(())
}

async fn advance_until_inactive(engine: &mut TestEngine) -> Result<Status> {
    for _ in 0..MAX_DAY_COUNT {
        let workflow = engine.get_workflow(SESSION, ID).await?;
        ensure!(workflow.status != Status::Paused, "the workflow paused: {:?}", workflow.error);
        if !workflow.status.is_active() {
            return Ok(workflow.status);
        }
        engine.advance_clock(DAY).await?;
    }
    anyhow::bail!("the workflow is still active after {MAX_DAY_COUNT} days")
}

async fn read_labels(engine: &mut TestEngine) -> Result<Vec<Label>> {
    read_events(engine, SESSION).await?.iter().map(|event| Ok(event.parse()?)).collect()
}

async fn check_seed(seed: u64, max_label: Label, crash_plan: CrashPlan) -> Result<()> {
    start_version_1_runs();
    let mut generator = Generator {
        random: StdRng::seed_from_u64(seed),
        next_label: 0,
        max_label,
        has_pipelines: (FIRST_PIPELINE_SEED..FIRST_FAN_OUT_SEED).contains(&seed),
        has_fan_outs: (FIRST_FAN_OUT_SEED..FIRST_PEEK_SEED).contains(&seed),
        has_peeks: (FIRST_PEEK_SEED..FIRST_HELD_STOP_SEED).contains(&seed),
        has_held_stops: seed >= FIRST_HELD_STOP_SEED,
        compensations: Vec::new(),
    };
    let branches = match generator.has_fan_outs {
        true => vec![generator.generate_program(2), Program::ConditionalDeadline(Box::new(generator.generate_step()))],
        false => generator.generate_list(3, 3),
    };
    let program = Arc::new(Program::JoinAll(branches));
    let Generator { mut random, compensations, has_fan_outs, has_held_stops, .. } = generator;
    let environment = Arc::new(Environment::default());
    let mut engine = TestEngine::start(create_app(&program, &environment, 0)).await?;
    engine.set_crash_plan(crash_plan);
    start_main(&mut engine).await?;
    for release in 1..=LAST_RELEASE {
        if random.random_ratio(1, 4) {
            engine.set_crash_plan(CrashPlan::Never);
            cancel_during_attempts(&mut engine, &environment).await?;
            engine.set_crash_plan(crash_plan);
        }
        engine.advance_clock(random.random_range(0..2) * DAY).await?;
        if has_held_stops {
            engine.advance_clock(DAY / 4).await?;
            if engine.get_workflow(SESSION, ID).await?.status.is_active() {
                engine.send_signal(SESSION, ID, STEP_NAME, &()).await?;
            }
        }
        engine.deploy(create_app(&program, &environment, release));
    }
    let mut status = advance_until_inactive(&mut engine).await?;

    let mut effect_labels = read_labels(&mut engine).await?;
    effect_labels.extend(environment.attempts.lock().iter().map(|(label, _)| label));
    environment.is_repaired.store(true, Ordering::Relaxed);
    if has_fan_outs {
        engine.advance_clock(random.random_range(0..2) * DEADLINE_DAY_COUNT * DAY).await?;
    }
    while status == Status::Failed {
        match engine.retry_workflow(SESSION, ID).await {
            Ok(_) => status = advance_until_inactive(&mut engine).await?,
            Err(error)
                if error.downcast_ref().is_some_and(|error: &RequestError| error.code == ErrorCode::InvalidRequest) =>
            {
                break;
            }
            Err(error) => return Err(error),
        }
    }

    let (mut keys_by_label, mut labels_by_key) = (BTreeMap::new(), BTreeMap::new());
    for (label, key) in environment.attempts.lock().clone() {
        ensure!(*keys_by_label.entry(label).or_insert(key.clone()) == key, "step {label} had two keys");
        ensure!(*labels_by_key.entry(key).or_insert(label) == label, "step {label} had the key of another step");
    }
    let labels = read_labels(&mut engine).await?;
    ensure!(labels.iter().collect::<BTreeSet<_>>().len() == labels.len(), "a step committed twice: {labels:?}");
    for [body_label, compensation_label, end_label] in compensations {
        let is_compensated = effect_labels.iter().any(|label| (compensation_label..end_label).contains(label));
        let repeated_label = environment.repeated_labels.lock().range(body_label..compensation_label).next().copied();
        ensure!(!is_compensated || repeated_label.is_none(), "step {repeated_label:?} ran after its compensation");
    }
    Ok(())
}

async fn check_seeds(seeds: std::ops::Range<u64>, max_label: Label, crash_plan: CrashPlan) -> Result<()> {
    for seed in seeds {
        check_seed(seed, max_label, crash_plan).await.with_context(|| format!("seed {seed}"))?;
    }
    Ok(())
}

#[tokio::test]
async fn steps_of_small_programs_keep_their_results_and_keys() -> Result<()> {
    check_seeds(0..300, 20, CrashPlan::Never).await
}

#[tokio::test]
async fn steps_of_wide_programs_keep_their_results_and_keys() -> Result<()> {
    check_seeds(1_000..1_100, 200, CrashPlan::Never).await
}

#[tokio::test]
async fn steps_keep_their_results_and_keys_if_every_commit_is_followed_by_a_replay() -> Result<()> {
    check_seeds(2_000..2_030, 20, CrashPlan::AtEveryCommit).await
}

#[tokio::test]
async fn steps_of_nested_streams_and_shared_futures_keep_their_results_and_keys() -> Result<()> {
    check_seeds(FIRST_PIPELINE_SEED..FIRST_PIPELINE_SEED + 150, 60, CrashPlan::Never).await
}

#[tokio::test]
async fn steps_of_shared_fan_outs_and_conditional_deadlines_keep_their_results_and_keys() -> Result<()> {
    check_seeds(FIRST_FAN_OUT_SEED..FIRST_FAN_OUT_SEED + 600, 20, CrashPlan::Never).await
}

#[tokio::test]
async fn peeked_steps_keep_their_results_and_keys() -> Result<()> {
    check_seeds(FIRST_PEEK_SEED..FIRST_PEEK_SEED + 300, 40, CrashPlan::Never).await?;
    check_seeds(FIRST_PEEK_SEED + 300..FIRST_PEEK_SEED + 320, 20, CrashPlan::AtEveryCommit).await
}

#[tokio::test]
async fn steps_that_race_with_a_held_stop_keep_their_results_and_keys() -> Result<()> {
    check_seeds(FIRST_HELD_STOP_SEED..FIRST_HELD_STOP_SEED + 300, 40, CrashPlan::Never).await
}

#[tokio::test]
async fn races_with_a_held_stop_keep_their_winners_if_every_commit_is_followed_by_a_replay() -> Result<()> {
    check_seeds(FIRST_HELD_STOP_SEED + 300..FIRST_HELD_STOP_SEED + 340, 20, CrashPlan::AtEveryCommit).await
}

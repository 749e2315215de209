//! One run of journal version 2: turns activations into polls of the function, and what its steps did into commands.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::task::Waker;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use quirelog_engine::error::Result;
use quirelog_faults::has_defect;
use quirelog_workflow::{Defect, Exit, Instance};
use quirelog_workflow_protocol::{Activation, ArgumentHash, Command, Error, Job, Marker, Outcome, Request, StepId};
use rusqlite::Connection;
use rustc_hash::FxHashMap;

use crate::Attempt;
use crate::branch_tree::{BranchTree, NodeId, VIOLATION_PREFIX};
use crate::definition::Program;
use crate::function::{BatchEnd, Function};
use crate::step::{CONNECTION, StepEvent, StepTable};
use crate::wake::WakeFlag;

const ESCAPED_CONTEXT: &str = "a clone of `Context` outlives the workflow's function, as in a spawned task, where no step can \
    run; use `join` of `quirelog::workflow` or `Context::send` for steps, and give a task a copy of `session_id()` instead";

pub struct RustInstance {
    function: Function,
    steps: Arc<Mutex<Steps>>,
    /// The rest of the attempts that were taken from the wake flag.
    woken_attempts: BTreeSet<NodeId>,
}

#[derive(Default)]
struct Steps {
    /// In the order of their starts.
    states: BTreeMap<NodeId, StepState>,
    /// The steps that the core has not ended.
    nodes_by_step: FxHashMap<StepId, NodeId>,
    commands: Vec<Command>,
    exit: Option<Exit>,
    /// The step whose closure may run during the current poll.
    transaction_node: Option<NodeId>,
    transaction_result: Option<Result<Outcome, Defect>>,
    deferral_count: i32,
    wake_flag: Arc<WakeFlag>,
    is_replay: bool,
    /// Those of the current activation.
    recorded_versions: FxHashMap<StepId, u32>,
    /// What a marker has last returned, by its name and its current version.
    returned_versions: FxHashMap<(Arc<str>, u32), u32>,
}

struct StepState {
    id: StepId,
    waker: Option<Waker>,
    outcome: Option<Outcome>,
    /// As the core knows it.
    is_suspended: bool,
    is_attempt_woken: bool,
    new_attempt: Option<Attempt>,
}

impl StepState {
    fn new(id: &StepId, outcome: Option<Outcome>) -> Self {
        Self { id: id.clone(), waker: None, outcome, is_suspended: false, is_attempt_woken: false, new_attempt: None }
    }
}

impl RustInstance {
    pub fn new(program: &Program, input: String) -> Self {
        let steps = Arc::new(Mutex::new(Steps::default()));
        let wake_flag = steps.lock().wake_flag.clone();
        Self {
            function: program.create_function(input, BranchTree::create_shared(false), steps.clone(), wake_flag),
            steps,
            woken_attempts: BTreeSet::new(),
        }
    }

    pub fn answer_activation(&mut self, activation: Activation) -> Vec<Command> {
        self.function.time_ms = Some(activation.time_ms);
        self.function.random_draws.get_or_insert_default();
        self.steps.lock().apply_activation(activation);
        self.run_code()
    }

    pub fn has_random_draws(&self) -> bool {
        self.function.random_draws.is_some_and(|draws| draws.hash.is_some())
    }

    /// Polls the function, and then looks for a foreign future beside each new step that an adapter such as `Shared` hides. A replay
    /// does not, since 0.4.0 has run such code.
    fn poll_and_check_adapters(&mut self) -> BatchEnd {
        let mut end = self.function.poll_batch();
        let adapted_nodes = std::mem::take(&mut self.function.tree.lock().adapted_nodes);
        for (node, branch_waker) in adapted_nodes {
            let mut steps = self.steps.lock();
            if !matches!(end, BatchEnd::Idle) || steps.is_replay || steps.exit.is_some() {
                break;
            }
            steps.wake_step(node, |_| {});
            drop(steps);
            branch_waker.wake();
            end = self.function.poll_batch_without_budget();
            if matches!(end, BatchEnd::Awake) {
                self.function.tree.lock().report_foreign_future(node);
            }
        }
        end
    }

    fn poll_until_idle(&mut self) {
        let exit = match self.poll_and_check_adapters() {
            BatchEnd::Idle => None,
            BatchEnd::Awake => {
                let description =
                    "the code awaits a future that is not a step and keeps waking itself; use `Context::sleep`";
                self.function.tree.lock().report_violation(description.into());
                None
            }
            BatchEnd::Returned(exit) => Some(exit),
            // The unwinding has dropped steps that were awaited, which is no violation.
            BatchEnd::Panicked(defect) => return self.steps.lock().exit = Some(Exit::Paused(defect)),
        };
        let mut steps = self.steps.lock();
        steps.exit = match self.function.tree.lock().get_violation() {
            Some(violation) => Some(Exit::Paused(Defect(violation.into()))),
            None => steps.exit.take().or(exit),
        };
    }

    fn run_code(&mut self) -> Vec<Command> {
        self.poll_until_idle();
        let mut steps = self.steps.lock();
        for (node, is_suspended) in self.function.tree.lock().take_changed_steps() {
            steps.declare_suspension(node, is_suspended);
        }
        let (exit, mut commands) = (steps.exit.take(), std::mem::take(&mut steps.commands));
        drop(steps);
        commands.extend(exit.map(|exit| match exit {
            Exit::Paused(Defect(reason)) => Command::Pause { reason },
            _ if self.release_context() => Command::Pause { reason: format!("{VIOLATION_PREFIX}{ESCAPED_CONTEXT}") },
            Exit::Returned(outcome) => Command::Finish { outcome },
            Exit::ContinuedAsNew { input } => Command::ContinueAsNew { input },
        }));
        commands
    }

    /// Drops the function with its attempts, and returns whether a clone of its `Context` still exists. The task that has
    /// that clone may not have run yet, so this is the only sign of the steps that it would take.
    fn release_context(&mut self) -> bool {
        self.function.drop_future();
        Arc::strong_count(&self.steps) > 1
    }
}

impl Instance for RustInstance {
    fn activate(&mut self, activation: Activation) -> BoxFuture<'_, Result<Vec<Command>>> {
        Box::pin(std::future::ready(Ok(self.answer_activation(activation))))
    }

    fn receive_commands(&mut self) -> BoxFuture<'_, Result<Vec<Command>>> {
        Box::pin(async {
            loop {
                if self.woken_attempts.is_empty() {
                    self.woken_attempts = self.function.wake_flag.wait_for_attempts().await;
                }
                // One at a time, so that the panic of an attempt does not discard the result of another.
                while let Some(node) = self.woken_attempts.pop_first() {
                    self.steps.lock().wake_step(node, |state| state.is_attempt_woken = true);
                    let commands = self.run_code();
                    if !commands.is_empty() {
                        return Ok(commands);
                    }
                }
                // An attempt may wake itself.
                tokio::task::yield_now().await;
            }
        })
    }

    fn exclude_subscriber_draws(&mut self) {
        self.function.random_draws.get_or_insert_default().excludes_subscriber = true;
    }

    fn run_transaction(&mut self, step: &StepId, connection: &Connection) -> Result<Outcome, Defect> {
        let mut steps = self.steps.lock();
        steps.transaction_node = steps.nodes_by_step.get(step).copied();
        if let Some(node) = steps.transaction_node {
            steps.wake_step(node, |_| {});
        }
        drop(steps);
        CONNECTION.set(connection, || self.poll_until_idle());
        let mut steps = self.steps.lock();
        steps.transaction_node = None;
        match (steps.transaction_result.take(), &steps.exit) {
            (_, Some(Exit::Paused(defect))) => Err(defect.clone()),
            (result, _) => result.unwrap_or_else(|| Err(Defect(format!("{step}: a wake-up did not reach its future")))),
        }
    }
}

impl Steps {
    fn apply_activation(&mut self, Activation { job, is_replay, markers, .. }: Activation) {
        self.is_replay = is_replay && !has_defect(quirelog_faults::Defect::MarkerIgnoresReplay);
        self.recorded_versions = markers.into_iter().map(|marker| (marker.step, marker.version)).collect();
        match job {
            Job::Start => {}
            Job::Deliver { step, outcome } => self.end_step(&step, outcome),
            Job::Cancel => {
                let steps = self.states.values().map(|state| state.id.clone());
                for step in Vec::from_iter(steps.filter(StepId::is_cancellable)) {
                    self.end_step(&step, Err(Error::cancelled()));
                }
            }
            Job::StartAttempt { step, number, idempotency_key } => {
                let Some(&node) = self.nodes_by_step.get(&step) else { return };
                let attempt = Attempt::new(idempotency_key, number);
                self.states.entry(node).and_modify(|state| state.new_attempt = Some(attempt));
                self.wake_flag.wake_attempt(node);
            }
        }
    }

    fn end_step(&mut self, step: &StepId, outcome: Outcome) {
        if let Some(node) = self.nodes_by_step.remove(step) {
            self.wake_step(node, |state| state.outcome = Some(outcome));
        }
    }

    fn wake_step(&mut self, node: NodeId, add_event: impl FnOnce(&mut StepState)) {
        let Some(state) = self.states.get_mut(&node) else { return };
        add_event(state);
        if let Some(waker) = state.waker.take() {
            waker.wake();
        }
    }

    fn declare_suspension(&mut self, node: NodeId, is_suspended: bool) {
        let Some(state) = self.states.get_mut(&node).filter(|state| self.nodes_by_step.contains_key(&state.id)) else {
            return;
        };
        if std::mem::replace(&mut state.is_suspended, is_suspended) != is_suspended {
            let step = state.id.clone();
            self.commands.push(if is_suspended { Command::Suspend { step } } else { Command::Resume { step } });
        }
    }
}

impl StepTable for Steps {
    fn start_step(&mut self, node: NodeId, step: &StepId, request: Request, argument_hash: Option<ArgumentHash>) {
        self.states.insert(node, StepState::new(step, None));
        self.nodes_by_step.insert(step.clone(), node);
        self.commands.push(Command::Start { step: step.clone(), request, argument_hash });
    }

    fn start_marker(&mut self, node: NodeId, step: &StepId, current_version: u32) {
        let (key, recorded_version) = ((step.name.clone(), current_version), self.recorded_versions.remove(step));
        let version = if recorded_version.is_none() && self.is_replay {
            self.returned_versions.entry(key).or_insert(0);
            0
        } else {
            let version = recorded_version.or(self.returned_versions.get(&key).copied()).unwrap_or(current_version);
            self.returned_versions.insert(key, version);
            self.commands.push(Command::PassMarker(Marker { step: step.clone(), version }));
            version
        };
        self.states.insert(node, StepState::new(step, Some(Ok(version.to_string()))));
    }

    fn refuse_message(&mut self, _: NodeId, defect: Defect) {
        self.set_exit(Exit::Paused(defect));
    }

    fn poll_step(&mut self, node: NodeId, waker: &Waker) -> Option<StepEvent> {
        let state = self.states.get_mut(&node)?;
        if let Some(outcome) = state.outcome.take() {
            return Some(StepEvent::Ended(outcome));
        }
        state.waker = Some(waker.clone());
        if self.transaction_node.take_if(|transaction_node| *transaction_node == node).is_some() {
            return Some(StepEvent::RunTransaction);
        }
        std::mem::take(&mut state.is_attempt_woken).then(|| StepEvent::PollAttempt {
            new_attempt: state.new_attempt.take(),
            waker: self.wake_flag.create_attempt_waker(node),
        })
    }

    fn end_transaction(&mut self, result: Result<Outcome, Defect>) {
        self.transaction_result = Some(result);
    }

    fn end_attempt(&mut self, node: NodeId, outcome: Outcome) {
        self.commands
            .extend(self.states.get(&node).map(|state| Command::EndAttempt { step: state.id.clone(), outcome }));
    }

    fn reject_signal(&mut self, node: NodeId) {
        self.commands.extend(self.states.get(&node).map(|state| Command::RejectSignal { step: state.id.clone() }));
    }

    fn drop_step(&mut self, node: NodeId) {
        if let Some(StepState { id, .. }) = self.states.remove(&node)
            && self.nodes_by_step.remove(&id).is_some()
        {
            self.commands.push(Command::Drop { step: id });
        }
    }

    fn add_cancellation_deferrals(&mut self, count: i32) {
        self.deferral_count += count;
        self.commands.push(Command::DeferCancellation { is_deferred: self.deferral_count > 0 });
    }

    fn request_poll(&mut self, node: NodeId) {
        self.wake_flag.wake_attempt(node);
    }

    fn set_exit(&mut self, exit: Exit) {
        self.exit.get_or_insert(exit);
    }
}

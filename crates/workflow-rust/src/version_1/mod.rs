//! Runs of journal version 1, which releases up to 0.3.0 began. **This module is frozen.**
//!
//! Such a journal identifies a step by its order among all branches, and its code may use any combinator. So the replay repeats
//! recorded polls, and infers from wakers what the code awaits. A change to the number or the order of polls can exchange the
//! results of sleeping workflows: see `released_workflows` and `version_1_journals` among the tests of the `quirelog` crate.

mod instance;
mod markers;
mod peeks;
mod poll_links;
mod poll_order;
mod replay;
mod sharing;
mod steps;

use futures::future::BoxFuture;
pub use poll_order::{PollOrder, Scheduler};
use quirelog_engine::error::Result;
use quirelog_workflow::version_1::JournalOrder;
use quirelog_workflow::{Defect, Entry, Exit, OperationId, Operations, Queue, ReplayEnd, Run, StepOrder, StoredEntry};
use quirelog_workflow_protocol::Outcome;
use rusqlite::Connection;

use self::instance::Instance;
use self::replay::{Replay, ReplayChooser};
use crate::Attempt;
use crate::definition::Program;

pub struct Version1Run {
    replay: Replay,
    /// `None` once the replay has ended.
    chooser: Option<ReplayChooser>,
    /// After the replay, the instance has these only while it runs.
    operations: Operations,
    has_reported_violation: bool,
    /// Each pass of the replay begins with it.
    step_order: Option<StepOrder>,
}

impl Version1Run {
    pub fn new(program: Program, input: String, order: JournalOrder) -> Self {
        let chooser = ReplayChooser::new(program, input, order);
        Self {
            replay: chooser.create_first_pass(),
            chooser: Some(chooser),
            operations: Operations::default(),
            has_reported_violation: false,
            step_order: None,
        }
    }

    fn exchange_operations(&mut self) {
        std::mem::swap(&mut self.operations, &mut self.replay.instance.lock_steps().operations);
    }

    fn call_instance<T>(&mut self, call: impl FnOnce(&mut Instance) -> T) -> T {
        self.exchange_operations();
        let value = call(&mut self.replay.instance);
        self.exchange_operations();
        value
    }
}

fn complete_at_once<'a, T: Send + 'a>(value: T) -> BoxFuture<'a, Result<T>> {
    Box::pin(std::future::ready(Ok(value)))
}

impl Run for Version1Run {
    fn get_operations(&mut self) -> &mut Operations {
        &mut self.operations
    }

    fn track_step_order(&mut self, order: StepOrder) {
        self.replay.instance.lock_steps().operations.track_step_order(order.clone());
        self.step_order = Some(order);
    }

    fn replay_page(&mut self, page: Vec<StoredEntry>) -> BoxFuture<'_, Result<()>> {
        self.replay.replay_page(page);
        complete_at_once(())
    }

    fn finish_replay(&mut self, has_passed_end: bool) -> BoxFuture<'_, Result<ReplayEnd>> {
        let chooser = self.chooser.as_mut().expect("the replay has not ended");
        let end = chooser.finish_replay(&mut self.replay, has_passed_end);
        if end == ReplayEnd::Done {
            self.chooser = None;
            self.exchange_operations();
        } else if let Some(order) = self.step_order.take() {
            self.track_step_order(order);
        }
        complete_at_once(end)
    }

    fn advance(&mut self) -> BoxFuture<'_, Result<()>> {
        self.operations.exit = self.call_instance(|instance| {
            instance.advance().or_else(|| {
                instance.poll_attempts();
                instance.advance()
            })
        });
        // A panic drops awaited steps.
        if !self.has_reported_violation && !matches!(self.operations.exit, Some(Exit::Paused(_))) {
            self.operations.version_1.violation =
                self.replay.instance.function.tree.lock().get_violation().map(Into::into);
            self.has_reported_violation = self.operations.version_1.violation.is_some();
        }
        complete_at_once(())
    }

    fn confirm_awaited(&mut self, id: OperationId) -> bool {
        let queue = self.operations.get(id).map(|operation| operation.work.get_queue().0);
        self.call_instance(|instance| {
            let mut steps = instance.lock_steps();
            if let Some(defect) = steps.take_refusal(id) {
                steps.operations.exit = Some(Exit::Paused(defect));
                return false;
            }
            let needs_poll = match queue {
                Some(Queue::Message) => steps.is_overtaken(id),
                queue => matches!(queue, Some(Queue::Sleep | Queue::Receive | Queue::SignalCheck)),
            };
            drop(steps);
            !needs_poll || instance.check_completable(id)
        })
    }

    fn complete_entry(&mut self, id: OperationId, entry: &mut Entry) {
        self.call_instance(|instance| instance.lock_steps().complete_entry(id, entry));
    }

    fn deliver(&mut self, entry: Entry) {
        self.call_instance(|instance| instance.deliver(entry));
    }

    fn run_transaction(&mut self, id: OperationId, connection: &Connection) -> Option<Result<Outcome, Defect>> {
        self.call_instance(|instance| instance.run_transaction(id, connection))
    }

    fn start_attempt(&mut self, id: OperationId, idempotency_key: String, number: u32) {
        self.replay.instance.lock_steps().start_attempt(id, Attempt::new(idempotency_key, number));
    }

    fn wait_for_attempts(&mut self) -> BoxFuture<'_, Result<()>> {
        let wake_flag = self.replay.instance.function.wake_flag.clone();
        Box::pin(async move {
            wake_flag.wait().await;
            Ok(())
        })
    }
}

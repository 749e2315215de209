//! The workflow's half of an operation: futures that register it, do its application work, and decode its outcome.

use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::task::Poll;

use parking_lot::Mutex;
use rusqlite::Connection;
use serde::de::DeserializeOwned;

use super::Result;
use super::entry::{Defect, EntryKind, Outcome, StepId};
use super::null_markers::decode_with_markers;
use super::operations::{Exit, OperationId, Operations, Request};

// The executor holds the transaction and polls the workflow inside it. Passing the connection this way lets a step's
// closure borrow the workflow's local variables.
scoped_tls::scoped_thread_local!(pub static CONNECTION: Connection);

/// A registered operation. Dropping it withdraws the operation, which is how the loser of a race has no effect.
pub struct PendingStep<'a> {
    operations: &'a Mutex<Operations>,
    id: OperationId,
    step: StepId,
}

impl<'a> PendingStep<'a> {
    pub fn register(operations: &'a Mutex<Operations>, kind: EntryKind, name: &str, request: Request) -> Self {
        let (id, step) = operations.lock().register(kind, name, request);
        Self { operations, id, step }
    }

    pub fn get_step_id(&self) -> StepId {
        self.step.clone()
    }

    /// Waits for an operation that the executor completes by itself.
    pub async fn wait<T: DeserializeOwned>(self) -> Result<T> {
        let poll_outcome = |context: &mut std::task::Context<'_>| {
            self.operations.lock().poll_outcome(self.id, context.waker()).map_or(Poll::Pending, Poll::Ready)
        };
        self.decode(poll_fn(poll_outcome).await).await
    }

    /// Waits for a `Transact` operation, and runs `body` each time the executor opens a transaction for it.
    pub async fn wait_for_transaction<T: DeserializeOwned>(
        self,
        mut body: impl FnMut(&Connection) -> Result<Outcome, Defect>,
    ) -> Result<T> {
        let outcome = poll_fn(|context| {
            let mut operations = self.operations.lock();
            if let Some(outcome) = operations.poll_outcome(self.id, context.waker()) {
                return Poll::Ready(outcome);
            }
            if operations
                .transaction
                .as_ref()
                .is_some_and(|active| active.operation == self.id && active.result.is_none())
            {
                drop(operations);
                // Caught here, so that the workflow survives a closure that unwraps the error of a page miss.
                let result = catch_unwind(AssertUnwindSafe(|| CONNECTION.with(&mut body)));
                let result = result.unwrap_or_else(|payload| Err(Defect::from_panic(payload)));
                if let Some(active) = &mut self.operations.lock().transaction {
                    active.result = Some(result.map_err(|defect| self.add_step_to_defect(defect)));
                }
            }
            Poll::Pending
        });
        self.decode(outcome.await).await
    }

    /// Waits for a `StartAttempt` operation. `attempt` is polled only when the executor asks for that, or in a peek.
    pub async fn wait_for_attempt<T: DeserializeOwned>(
        self,
        attempt: impl Future<Output = Result<Outcome, Defect>>,
    ) -> Result<T> {
        let mut attempt = pin!(attempt);
        let result = poll_fn(|context| {
            let mut operations = self.operations.lock();
            if let Some(outcome) = operations.poll_outcome(self.id, context.waker()) {
                return Poll::Ready(Ok(outcome));
            }
            if !operations.take_attempt_permit(self.id) {
                return Poll::Pending;
            }
            let waker = operations.wake_flag.create_attempt_waker(self.id);
            drop(operations);
            match std::task::ready!(attempt.as_mut().poll(&mut std::task::Context::from_waker(&waker))) {
                Ok(outcome) => self.operations.lock().replace_request(self.id, Request::Record(outcome, None)),
                Err(defect) => return Poll::Ready(Err(defect)),
            };
            Poll::Pending
        });
        match result.await {
            Ok(outcome) => self.decode(outcome).await,
            Err(defect) => exit_workflow(self.operations, Exit::Paused(self.add_step_to_defect(defect))).await,
        }
    }

    async fn decode<T: DeserializeOwned>(&self, outcome: Outcome) -> Result<T> {
        let json = outcome?;
        // The whitespace in a signal or a reply may be a client's.
        if matches!(self.step.kind, EntryKind::Transact | EntryKind::Run)
            && let Some(value) = decode_with_markers(&json)
        {
            return Ok(value);
        }
        let defect = match serde_json::from_str(&json) {
            Ok(value) => return Ok(value),
            Err(error) => Defect(format!("recorded value is not a valid {}: {error}", std::any::type_name::<T>())),
        };
        exit_workflow(self.operations, Exit::Paused(self.add_step_to_defect(defect))).await
    }

    fn add_step_to_defect(&self, Defect(reason): Defect) -> Defect {
        Defect(format!("{}: {reason}", self.step))
    }
}

impl Drop for PendingStep<'_> {
    fn drop(&mut self) {
        self.operations.lock().withdraw(self.id);
    }
}

/// Keeps a cancellation undelivered for as long as it exists.
pub struct CancellationDeferral<'a>(&'a Mutex<Operations>);

impl<'a> CancellationDeferral<'a> {
    pub fn new(operations: &'a Mutex<Operations>) -> Self {
        operations.lock().cancellation_deferral_count += 1;
        Self(operations)
    }
}

impl Drop for CancellationDeferral<'_> {
    fn drop(&mut self) {
        let mut operations = self.0.lock();
        operations.cancellation_deferral_count -= 1;
        operations.has_ended_deferral = true;
    }
}

/// Stops the workflow function from inside a step. The executor drops the function, so this never returns.
pub async fn exit_workflow<T>(operations: &Mutex<Operations>, exit: Exit) -> T {
    operations.lock().exit.get_or_insert(exit);
    std::future::pending().await
}

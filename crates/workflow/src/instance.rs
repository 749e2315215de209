//! A workflow function in memory: polling it, delivering journal entries to it, and matching them on replay. No I/O.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Poll, Wake, Waker};

use parking_lot::MutexGuard;
use rusqlite::Connection;
use tokio::sync::Notify;

use super::Context;
use super::entry::{Defect, Entry, EntryKind, Outcome};
use super::operations::{ActiveTransaction, Exit, OperationId, Operations, Queue};
use super::registry::WorkflowFuture;
use super::runtime::HangGuard;
use super::step::CONNECTION;

/// Bounds the polls between two steps, since a future inside a `run` attempt may wake itself forever.
const MAX_POLL_COUNT: usize = 1_024;
const MAX_LISTED_STEP_COUNT: usize = 8;

/// One run of a workflow's code. The runtime sees only the operations that it registers, so the code could be in
/// another language or process.
pub trait Instance: Send {
    fn get_workflow_id(&self) -> &str;

    fn lock_operations(&self) -> MutexGuard<'_, Operations>;

    fn get_wake_flag(&self) -> Arc<WakeFlag>;

    /// Runs the code until all of its branches wait, and returns its exit if it has stopped.
    fn advance(&mut self) -> Option<Exit>;

    /// Runs the body of the `transact` operation `id` on `connection`. The operation stays pending. Returns `None`
    /// if the code holds the step's future without polling it.
    fn run_transaction(&mut self, id: OperationId, connection: &Connection) -> Option<Result<Outcome, Defect>>;
}

/// An async Rust function in this process.
pub struct FutureInstance {
    /// `None` once it has returned or panicked.
    future: Option<WorkflowFuture>,
    context: Context,
    wake_flag: Arc<WakeFlag>,
    waker: Waker,
    hang_guard: Arc<HangGuard>,
}

#[derive(Default)]
pub struct WakeFlag {
    is_set: AtomicBool,
    notify: Notify,
}

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.is_set.store(true, Ordering::Release);
        self.notify.notify_one();
    }
}

impl WakeFlag {
    /// Resolves once the workflow must be polled again.
    pub async fn wait(&self) {
        while !self.is_set.load(Ordering::Acquire) {
            self.notify.notified().await;
        }
    }
}

impl FutureInstance {
    pub fn new(context: Context, future: WorkflowFuture, hang_guard: Arc<HangGuard>) -> Self {
        let wake_flag = Arc::new(WakeFlag { is_set: AtomicBool::new(true), notify: Notify::new() });
        Self { future: Some(future), context, waker: wake_flag.clone().into(), wake_flag, hang_guard }
    }

    fn poll_until_idle(&mut self) {
        for _ in 0..MAX_POLL_COUNT {
            let Some(future) = &mut self.future else { return };
            if !self.wake_flag.is_set.swap(false, Ordering::AcqRel) {
                return;
            }
            let mut context = std::task::Context::from_waker(&self.waker);
            let poll = AssertUnwindSafe(|| future.as_mut().poll(&mut context));
            let exit = match self.hang_guard.run_code(|| catch_unwind(poll)) {
                Ok(Poll::Pending) => continue,
                Ok(Poll::Ready(result)) => result.map_or_else(Exit::Paused, Exit::Returned),
                Err(payload) => Exit::Paused(Defect::from_panic(payload)),
            };
            self.future = None;
            self.lock_operations().exit.get_or_insert(exit);
        }
    }
}

impl Drop for FutureInstance {
    /// The destructors of the function's variables are application code too.
    fn drop(&mut self) {
        if let Some(future) = self.future.take() {
            self.hang_guard.run_code(|| drop(future));
        }
    }
}

impl Instance for FutureInstance {
    fn get_workflow_id(&self) -> &str {
        self.context.workflow_id()
    }

    fn lock_operations(&self) -> MutexGuard<'_, Operations> {
        self.context.shared.operations.lock()
    }

    fn get_wake_flag(&self) -> Arc<WakeFlag> {
        self.wake_flag.clone()
    }

    fn advance(&mut self) -> Option<Exit> {
        self.poll_until_idle();
        self.lock_operations().exit.take()
    }

    fn run_transaction(&mut self, id: OperationId, connection: &Connection) -> Option<Result<Outcome, Defect>> {
        let mut operations = self.lock_operations();
        operations.transaction = Some(ActiveTransaction { operation: id, result: None, deferred_wakers: Vec::new() });
        operations.wake(id);
        drop(operations);
        CONNECTION.set(connection, || self.poll_until_idle());
        let transaction = self.lock_operations().transaction.take()?;
        transaction.deferred_wakers.into_iter().for_each(Waker::wake);
        transaction.result
    }
}

impl dyn Instance {
    pub fn is_cancellable(&self) -> bool {
        self.lock_operations().cancellation_deferral_count == 0
    }

    /// Completes the operation that `entry` belongs to, or all of them for a cancellation. Returns false if the
    /// function is not waiting for such an entry.
    pub fn deliver(&mut self, entry: Entry) -> bool {
        let mut operations = self.lock_operations();
        if entry.step.kind == EntryKind::Cancel {
            // A live run records every known value before it takes a cancellation.
            let is_expected = operations.find_due(Queue::Record, 0).is_none();
            if is_expected {
                operations.cancel_pending();
            }
            return is_expected;
        }
        operations.find(&entry.step).map(|id| operations.complete(id, entry.outcome)).is_some()
    }

    /// Delivers the journal's entry at `index`, or describes how the code differs from the journal.
    pub fn replay(&mut self, index: u32, entry: Entry) -> Result<(), Defect> {
        let step = entry.step.clone();
        let code_behaviour = loop {
            match self.advance() {
                Some(Exit::Paused(defect)) => return Err(defect),
                Some(Exit::Returned(Ok(_))) => break "returned".to_string(),
                Some(Exit::Returned(Err(error))) => break format!("returned the error {:?}", error.message()),
                Some(Exit::ContinuedAsNew { .. }) => break "called continue_as_new".to_string(),
                None => {}
            }
            // A live run records a marker before anything else, so a marker that is not next was added later.
            let mut operations = self.lock_operations();
            let is_marker_next = step.kind == EntryKind::Version && operations.find(&step).is_some();
            if let Some(id) = operations.find_due(Queue::Version, 0).filter(|_| !is_marker_next) {
                operations.complete(id, Ok("0".into()));
                continue;
            }
            drop(operations);
            if self.deliver(entry) {
                return Ok(());
            }
            break self.describe_pending_steps();
        };
        Err(Defect(format!(
            "replay mismatch at journal index {index}: the journal has {step}, but the code {code_behaviour}"
        )))
    }

    fn describe_pending_steps(&self) -> String {
        let operations = self.lock_operations();
        let steps: Vec<_> =
            operations.list_pending_steps().take(MAX_LISTED_STEP_COUNT).map(ToString::to_string).collect();
        if steps.is_empty() {
            "awaits a future that is not a step".into()
        } else {
            format!("expects {}", steps.join(" or "))
        }
    }
}

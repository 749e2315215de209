//! The future of a workflow's function. Every poll of it, and its drop, runs under the hang guard.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use futures::FutureExt;
use futures::future::BoxFuture;
use quirelog_workflow::{Defect, Exit, HangGuard};
use quirelog_workflow_protocol::Outcome;
use tokio::task::unconstrained;

use crate::branch_tree::{SharedTree, run_with_tree};
use crate::system_clock::run_at_time;
use crate::system_random::{RandomDraws, run_with_draws};
use crate::wake::WakeFlag;
use crate::waker_probe::{poll_and_check_branch, run_without_budget};

/// Bounds the polls without progress, since a future that is not a step may wake itself forever.
const MAX_POLL_COUNT: usize = 1_024;

pub type WorkflowFuture = BoxFuture<'static, Result<Outcome, Defect>>;

pub struct Function {
    /// `None` once it has returned or panicked.
    future: Option<WorkflowFuture>,
    pub tree: SharedTree,
    pub wake_flag: Arc<WakeFlag>,
    /// What the system clock shows to the function. `None` in journal version 1.
    pub time_ms: Option<u64>,
    /// `None` in journal version 1.
    pub random_draws: Option<RandomDraws>,
    waker: Waker,
    hang_guard: Arc<HangGuard>,
}

/// Why `Function::poll_batch` has returned.
pub enum BatchEnd {
    /// Nothing has woken the function since its last poll, or it has stopped earlier.
    Idle,
    /// It was still awake after `MAX_POLL_COUNT` polls.
    Awake,
    Returned(Exit),
    Panicked(Defect),
}

impl Function {
    pub fn new(future: WorkflowFuture, tree: SharedTree, wake_flag: Arc<WakeFlag>, hang_guard: Arc<HangGuard>) -> Self {
        let waker = Waker::from(wake_flag.clone());
        waker.wake_by_ref();
        Self { future: Some(future), tree, wake_flag, time_ms: None, random_draws: None, waker, hang_guard }
    }

    /// Polls the function for as long as it has been woken.
    pub fn poll_batch(&mut self) -> BatchEnd {
        self.poll_while_woken(false)
    }

    /// As `poll_batch`, but the function stays awake if a woken branch awaits a timer, a channel or a socket of tokio.
    pub fn poll_batch_without_budget(&mut self) -> BatchEnd {
        self.poll_while_woken(true)
    }

    fn poll_while_woken(&mut self, exhausts_budget: bool) -> BatchEnd {
        for _ in 0..MAX_POLL_COUNT {
            let Some(future) = &mut self.future else { return BatchEnd::Idle };
            if !self.wake_flag.take_wake_up() {
                return BatchEnd::Idle;
            }
            // `tokio::select!` polls no branch while the task's cooperative budget is exhausted.
            let mut future = if exhausts_budget { future.left_future() } else { unconstrained(future).right_future() };
            let poll = AssertUnwindSafe(|| {
                let mut context = Context::from_waker(&self.waker);
                poll_and_check_branch(&self.tree, &mut context, |context| future.poll_unpin(context))
            });
            let observed_poll =
                || run_at_time(self.time_ms, || run_with_draws(&mut self.random_draws, || catch_unwind(poll)));
            let run = || run_with_tree(Some(self.tree.clone()), observed_poll);
            // The guard lifts the budget, so it comes first.
            let run = || if exhausts_budget { run_without_budget(run).unwrap_or(Ok(Poll::Pending)) } else { run() };
            let end = match self.hang_guard.run_code(run) {
                Ok(Poll::Pending) => continue,
                Ok(Poll::Ready(result)) => BatchEnd::Returned(result.map_or_else(Exit::Paused, Exit::Returned)),
                Err(payload) => BatchEnd::Panicked(Defect::from_panic(payload)),
            };
            self.drop_future();
            return end;
        }
        BatchEnd::Awake
    }

    /// The destructors of the function's variables are application code too.
    pub fn drop_future(&mut self) {
        self.tree.lock().mark_exit();
        if let Some(future) = self.future.take() {
            self.hang_guard.run_code(|| drop(future));
        }
    }
}

impl Drop for Function {
    fn drop(&mut self) {
        self.drop_future();
    }
}

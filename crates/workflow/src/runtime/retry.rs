//! The retry of a failed workflow. See journal/retry-as-crash-recovery.md.
//!
//! A retry removes only the failures at the end of the journal. What remains is the journal that a crash before those
//! entries would have left, so the workflow continues as after an outage. A failed transaction committed nothing, and a
//! failed `run` step keeps its key. A failed call is not made again: the caller waits for it once more, and its executor
//! sends a message that retries the called workflow in the same way.

use std::sync::Arc;
use std::time::Duration;

use quirelog_engine::error::{Error, ErrorCode, Result};
use quirelog_engine::session::{Session, Step};
use rustc_hash::FxHashMap;
use tokio::time::{Instant, sleep};

use super::binding::fetch_binding;
use super::crashes::run_monitored;
use super::dry_run::replay_journal;
use super::loader::needs_worker;
use super::{Runtime, Task};
use crate::Status;
use crate::entry::Defect;
use crate::message::{Binding, Caller};
use crate::operations::Exit;
use crate::tables::calls::{self, CalleeRetry};
use crate::tables::lifecycle::{self, WorkflowRow};
use crate::tables::{self, journal, progress};
use crate::work::SentCall;

const REFUSAL_ADVICE: &str = "read the workflow's journal and start a new workflow for the steps that have not committed; \
    its `run` steps get new idempotency keys, so first check the effect of each `run` and `call` that began and did not succeed";

/// For a worker that is reconnecting. Every later message from the caller's session waits meanwhile.
const CALLEE_WORKER_TIMEOUT: Duration = Duration::from_secs(3);
const CALLEE_WORKER_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Valid only for the failure that it was made for, so `SessionState::retry_lock` is held until it is applied.
pub struct RetryPlan {
    key: i64,
    /// `None` if the error came from the code.
    first_removed_index: Option<u32>,
    callee_retries: Vec<CalleeRetry>,
}

/// By workflow id, the plan or the reason why there is none.
pub type CalleePlans = FxHashMap<String, Result<RetryPlan>>;

impl Runtime {
    /// Fails with `invalid_request` if a retry cannot make progress.
    pub(crate) async fn plan_retry(self: &Arc<Self>, session: &Arc<Session>, row: &WorkflowRow) -> Result<RetryPlan> {
        let plan = run_monitored(self, session, row.key, || self.replay_for_retry(session, row)).await?;
        plan.map_err(|blamed| {
            Error::invalid_request(format!("the workflow cannot be replayed, since {}", blamed.reason))
        })
    }

    async fn replay_for_retry(self: &Arc<Self>, session: &Arc<Session>, row: &WorkflowRow) -> Result<RetryPlan> {
        let mut dry_run = replay_journal(self, session, row, None, Vec::new()).await?;
        let mut exit = dry_run.exit.take();
        let failures = dry_run.into_final_failures();
        let first_removed_index = failures.last().map(|failure| failure.index);
        if first_removed_index.is_some() {
            exit = replay_journal(self, session, row, first_removed_index, Vec::new()).await?.exit;
        }
        match exit {
            Some(Exit::Paused(Defect(reason))) => {
                return Err(Error::invalid_request(format!(
                    "the deployed code cannot continue the workflow: {reason}"
                )));
            }
            Some(Exit::Returned(Err(error))) => {
                return Err(Error::invalid_request(format!(
                    "a retry would fail again with {:?}, because the error came from the code or from a call that cannot \
                     continue, or the journal has further steps after it, of any branch; deploy a fix and retry, or {REFUSAL_ADVICE}",
                    error.message()
                )));
            }
            _ => {}
        }
        let mut callee_retries = Vec::new();
        for SentCall { target, callee_id, deadline_ms } in failures.into_iter().filter_map(|failure| failure.callee) {
            let binding = fetch_binding(&self.engine, session, &target).await?;
            if binding == Binding::Deleted {
                let detail =
                    format!("the failed call cannot continue, because session {:?} was deleted", target.as_str());
                return Err(Error::invalid_request(detail));
            }
            callee_retries.push(CalleeRetry { target, callee_id, binding, deadline_ms });
        }
        Ok(RetryPlan { key: row.key, first_removed_index, callee_retries })
    }

    /// Plans the retries of those of `callee_ids` that have failed.
    pub(super) async fn plan_callee_retries(
        self: &Arc<Self>,
        session: &Arc<Session>,
        callee_ids: Vec<&String>,
    ) -> Result<CalleePlans> {
        let (mut plans, worker_deadline) = (CalleePlans::default(), Instant::now() + CALLEE_WORKER_TIMEOUT);
        for id in callee_ids.into_iter().filter(|_| session.exists()) {
            let read = session.read_ungated(|step| match tables::has_tables(step.get_engine_connection())? {
                true => lifecycle::find_by_id(step.get_engine_connection(), id),
                false => Ok(None),
            });
            if let Some(row) = read.await?.filter(|row| row.status == Status::Failed) {
                match self.plan_retry(session, &row).await {
                    Err(error)
                        if error.is_retryable() && self.wait_for_code(session, row.key, worker_deadline).await? =>
                    {
                        return Err(error);
                    }
                    // Returning any other error would block every later message from the caller's session.
                    plan => plans.insert(id.clone(), plan),
                };
            }
        }
        Ok(plans)
    }

    /// Returns false if the workflow `key` needs a worker, and none has connected by `deadline`.
    async fn wait_for_code(&self, session: &Session, key: i64, deadline: Instant) -> Result<bool> {
        let source = session.read_ungated(|step| lifecycle::read_source(step.get_engine_connection(), key)).await?;
        while needs_worker(self, &source) && !self.workers.has_worker(session.id().as_str(), &source.name, &[]) {
            if Instant::now() >= deadline {
                return Ok(false);
            }
            sleep(CALLEE_WORKER_POLL_INTERVAL).await;
        }
        Ok(true)
    }
}

impl RetryPlan {
    /// `row` must be failed. Returns the tasks to wake.
    pub fn apply(&self, step: &Step<'_>, row: &WorkflowRow) -> Result<Vec<Task>> {
        if row.key != self.key || row.is_expired(step) {
            return Err(Error::invalid_request("the workflow cannot be retried, because its retention has ended"));
        }
        let db = step.get_engine_connection();
        if let Some(index) = self.first_removed_index {
            journal::truncate_journal(db, row.journal_key, index)?;
            progress::mark_end_passed(db, row)?;
        }
        for retry in &self.callee_retries {
            calls::insert_unsent_retry(step, row.key, retry)?;
        }
        row.mark_running(db, step.now_ms())?;
        Ok(vec![Task::Execute(row.key)])
    }
}

/// Applies a `Message::Retry`. The caller gets a reply in every case. Returns the tasks to wake.
pub fn retry_callee(step: &Step<'_>, callee_id: &str, caller: &Caller, plans: &CalleePlans) -> Result<Vec<Task>> {
    let row =
        lifecycle::find_callee(step.get_engine_connection(), callee_id)?.filter(|row| row.status == Status::Failed);
    let Some((row, plan)) = row.zip(plans.get(callee_id)) else {
        return lifecycle::resend_reply(step, callee_id, caller, None).map(Vec::from_iter);
    };
    // The copy of a caller has another session id. The real caller may have compensated, and the reply would go to it.
    let other_caller =
        lifecycle::find_caller(step.get_engine_connection(), row.key)?.filter(|own| own.session != caller.session);
    let apply_plan = |plan: &RetryPlan| match other_caller {
        Some(Caller { session, .. }) => {
            Err(Error::invalid_request(format!("its caller is in session {:?}", session.as_str())))
        }
        None => plan.apply(step, &row),
    };
    let refusal = match plan.as_ref().map(apply_plan) {
        Ok(Err(error)) if error.code == ErrorCode::InvalidRequest => error,
        Ok(result) => {
            let tasks = result?;
            // The retried code may have added or removed the call's deadline, which decides the reply to a cancellation.
            return lifecycle::update_caller(step.get_engine_connection(), row.key, caller).map(|()| tasks);
        }
        Err(error) => error.clone(),
    };
    let error = crate::Error::new(format!("the called workflow refused the retry: {refusal}"));
    Ok(vec![lifecycle::enqueue_reply(step, caller.clone(), callee_id.to_owned(), &Err(error), None)?])
}

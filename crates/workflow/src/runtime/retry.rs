//! Decides which journal entries a retry of a failed workflow removes. See journal/workflow-retry.md.
//!
//! It removes only failures that no later entry depends on. So a committed step never runs again, and neither does a
//! failed step that the workflow has compensated for. A failed call is not made again: the caller waits for it once
//! more, and a message retries the called workflow in the same way.
//!
//! A retried step ends late: after the entries that followed its failure, and after the deadlines that have passed since.
//! The retry is refused unless a dry run on recorded results shows that the code does not react to either.

use std::sync::Arc;

use quirelog_engine::clock::require_reliable_time;
use quirelog_engine::error::{Error, ErrorCode, Result};
use quirelog_engine::session::{Session, Step};
use quirelog_format::SessionId;
use rustc_hash::FxHashMap;

use super::binding::fetch_binding;
use super::dry_run::replay_journal;
use super::{Runtime, Task};
use crate::Status;
use crate::entry::Defect;
use crate::message::{Binding, Caller, Message, OutgoingMessage};
use crate::missed_deadlines::IgnoredTimer;
use crate::operations::Exit;
use crate::tables::lifecycle::{self, WorkflowRow};
use crate::tables::{self, journal, ordering, outbox, progress};

const REFUSAL_ADVICE: &str = "read the workflow's journal and start a new workflow for the steps that have not committed; \
    its `run` steps get new idempotency keys, so first check the effect of each `run` and `call` that began and did not succeed";

/// Valid only for the failure that it was made for, so `SessionState::retry_lock` is held until it is applied.
pub struct RetryPlan {
    key: i64,
    /// In ascending order.
    removed_indexes: Vec<u32>,
    callee_retries: Vec<OutgoingMessage>,
    ignored_timer: Option<IgnoredTimer>,
}

/// By workflow id, the plan or the reason why there is none.
pub type CalleePlans = FxHashMap<String, Result<RetryPlan>>;

impl Runtime {
    /// Fails with `invalid_request` if a retry cannot make progress.
    pub(crate) async fn plan_retry(self: &Arc<Self>, session: &Arc<Session>, row: &WorkflowRow) -> Result<RetryPlan> {
        let mut original = replay_journal(self, session, row).await?;
        let (failures, failed_calls) = (original.list_unhandled_failures(), original.list_failed_calls());
        // Withholds the longest suffix of `failures` without which the other entries reach the same steps. It tries all
        // of them first, and then bisects.
        let (mut range, mut first_index) = (0..failures.len(), 0);
        while !range.is_empty() {
            match original.can_withhold(self, session, row, &failures[first_index..]).await? {
                true => range.end = first_index,
                false => range.start = first_index + 1,
            }
            first_index = range.start.midpoint(range.end);
        }
        let removed_steps = &failures[range.end..];
        let mut dry_run = match removed_steps {
            [] => original,
            _ => original.replay_without(self, session, row, removed_steps).await?,
        };
        match dry_run.exit.take() {
            Some(Exit::Paused(Defect(reason))) => {
                return Err(Error::invalid_request(format!(
                    "the deployed code cannot continue the workflow: {reason}"
                )));
            }
            Some(Exit::Returned(Err(error))) => {
                return Err(Error::invalid_request(format!(
                    "a retry would fail again with {:?}, because the error came from the code or from a call that cannot \
                     continue, or the workflow took further steps after it; deploy a fix and retry, or {REFUSAL_ADVICE}",
                    error.message()
                )));
            }
            _ => {}
        }
        require_reliable_time(&*self.engine.clock).await?;
        let now_ms = self.engine.clock.now_ms();
        if let Some(timer) = dry_run.find_overdue_timeout(session, row, now_ms).await? {
            return Err(Error::invalid_request(format!(
                "the retried steps may race with {timer}, whose deadline has passed, so both they and its timeout could \
                 take effect; deploy code that does nothing after this timer (await `std::future::pending()` inside the raced \
                 future), retry, and keep that code on every process until the workflow has ended, because any other code \
                 pauses the workflow; or {REFUSAL_ADVICE}"
            )));
        }
        let mut callee_retries = Vec::new();
        for (target, callee_id) in removed_steps.iter().filter_map(|(_, step)| failed_calls.get(step)) {
            callee_retries.push(self.build_callee_retry(session, row, target, callee_id).await?);
        }
        let removed_indexes = removed_steps.iter().map(|&(index, _)| index).collect();
        let ignored_timer = dry_run.first_concurrent_timer.map(|step| IgnoredTimer { step, retried_at_ms: now_ms });
        Ok(RetryPlan { key: row.key, removed_indexes, ignored_timer, callee_retries })
    }

    async fn build_callee_retry(
        &self,
        session: &Session,
        row: &WorkflowRow,
        target: &SessionId,
        callee_id: &str,
    ) -> Result<OutgoingMessage> {
        let binding = fetch_binding(&self.engine, session, target).await?;
        if binding == Binding::Deleted {
            let detail = format!("the failed call cannot continue, because session {:?} was deleted", target.as_str());
            return Err(Error::invalid_request(detail));
        }
        let caller = Caller { session: session.id().clone(), workflow_key: row.key, is_tracked: true };
        let message = Message::Retry { callee_id: callee_id.to_owned(), caller, binding };
        Ok(OutgoingMessage { target: target.clone(), message })
    }

    /// Plans the retries of those of `callee_ids` that have failed.
    pub(super) async fn plan_callee_retries(
        self: &Arc<Self>,
        session: &Arc<Session>,
        callee_ids: Vec<&String>,
    ) -> Result<CalleePlans> {
        let mut plans = CalleePlans::default();
        for id in callee_ids.into_iter().filter(|_| session.exists()) {
            let read = session.read_ungated(|step| match tables::has_tables(step.get_engine_connection())? {
                true => lifecycle::find_by_id(step.get_engine_connection(), id),
                false => Ok(None),
            });
            if let Some(row) = read.await?.filter(|row| row.status == Status::Failed) {
                match self.plan_retry(session, &row).await {
                    Err(error) if error.is_retryable() => return Err(error),
                    // Returning any other error would block every later message from the caller's session.
                    plan => plans.insert(id.clone(), plan),
                };
            }
        }
        Ok(plans)
    }
}

impl RetryPlan {
    /// `row` must be failed. Returns the tasks to wake.
    pub fn apply(&self, step: &Step<'_>, row: &WorkflowRow) -> Result<Vec<Task>> {
        if row.key != self.key || row.is_expired(step) {
            return Err(Error::invalid_request("the workflow cannot be retried, because its retention has ended"));
        }
        self.extend_failed_interval(step, row)?;
        journal::remove_entries(step.get_engine_connection(), row.journal_key, &self.removed_indexes)?;
        if !self.removed_indexes.is_empty() {
            progress::mark_end_passed(step.get_engine_connection(), row)?;
        }
        row.mark_running(step.get_engine_connection(), step.now_ms())?;
        let mut tasks = vec![Task::Execute(row.key)];
        for outgoing in &self.callee_retries {
            outbox::enqueue_message(step, outgoing)?;
            tasks.push(Task::Deliver(outgoing.target.clone()));
        }
        Ok(tasks)
    }

    /// The interval begins with the first removed failure, or with the last entry if the error came from the code.
    fn extend_failed_interval(&self, step: &Step<'_>, row: &WorkflowRow) -> Result<()> {
        let last_index = journal::count_entries(step.get_engine_connection(), row.journal_key)?.saturating_sub(1);
        let index = self.removed_indexes.first().copied().unwrap_or(last_index);
        let entry = journal::read_entries(step.get_engine_connection(), row.journal_key, index, 1)?.pop();
        let failed_at_ms = entry.map_or(0, |entry| entry.committed_at_ms);
        ordering::update_overrides(step.get_engine_connection(), row.journal_key, |overrides| {
            let (start_ms, end_ms) =
                overrides.failed_interval_ms.take().map_or((u64::MAX, 0), |range| range.into_inner());
            overrides.failed_interval_ms = Some(start_ms.min(failed_at_ms)..=end_ms.max(step.now_ms()));
            overrides.ignored_timers.extend(self.ignored_timer.clone());
        })
    }
}

/// Applies a `Message::Retry`. The caller gets a reply in every case. Returns the tasks to wake.
pub fn retry_callee(step: &Step<'_>, callee_id: &str, caller: &Caller, plans: &CalleePlans) -> Result<Vec<Task>> {
    let row =
        lifecycle::find_by_id(step.get_engine_connection(), callee_id)?.filter(|row| row.status == Status::Failed);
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
        Ok(result) => return result,
        Err(error) => error.clone(),
    };
    let error = crate::Error::new(format!("the called workflow refused the retry: {refusal}"));
    Ok(vec![lifecycle::enqueue_reply(step, caller.clone(), callee_id.to_owned(), &Err(error), None)?])
}

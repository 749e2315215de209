//! Replays the journal of a failed or paused workflow against this process's code, to learn whether it could continue.
//! Replay runs no transaction and no external call, so a dry run has no effect.

use std::sync::Arc;

use quirelog_engine::error::{Error, Result};
use quirelog_engine::session::Session;
use rustc_hash::FxHashSet;

use super::loader::{PAGE_ENTRY_COUNT, announce_markers, start_instance};
use super::{Runtime, WorkflowSession};
use crate::EntryKind;
use crate::entry::{Entry, StepId};
use crate::instance::Instance;
use crate::markers::MarkerMode;
use crate::operations::{Exit, FailedCalls, OperationId, Origin, Queue};
use crate::tables::journal::{self, StoredEntry};
use crate::tables::lifecycle::{self, WorkflowRow};
use crate::tables::progress;

/// A branch that takes more steps in `find_abandoned_step` counts as one that may end with any of them.
const MAX_PROBED_STEP_COUNT: usize = 20_000;

/// An entry's index and step.
pub type IndexedStep = (u32, StepId);

pub struct DryRun {
    /// `None` if the code waits for a step after the journal's last entry.
    pub exit: Option<Exit>,
    instance: Box<dyn Instance>,
    marker_mode: MarkerMode,
    /// Whether the code did not get to the end of the journal.
    is_mismatch: bool,
    /// By entry index, up to the first mismatch. It is `None` for a withheld entry whose step was not pending.
    origins: Vec<Option<Origin>>,
    /// The entries that may be the failure of a step, by ascending index.
    possible_failures: Vec<IndexedStep>,
    withheld_entries: Vec<Entry>,
}

/// Replays the whole journal, as the loader does.
pub async fn replay_journal(runtime: &Arc<Runtime>, session: &Arc<Session>, row: &WorkflowRow) -> Result<DryRun> {
    let dry_run = replay_entries(runtime, session, row, MarkerMode::Skip, &[]).await?;
    if !dry_run.is_mismatch || !dry_run.instance.lock_operations().markers.has_skipped {
        return Ok(dry_run);
    }
    let second_run = replay_entries(runtime, session, row, MarkerMode::Suspend, &[]).await?;
    Ok(if second_run.is_mismatch { dry_run } else { second_run })
}

/// `withheld_steps` must be in ascending order.
async fn replay_entries(
    runtime: &Arc<Runtime>,
    session: &Arc<Session>,
    row: &WorkflowRow,
    marker_mode: MarkerMode,
    withheld_steps: &[IndexedStep],
) -> Result<DryRun> {
    let read = session.read_ungated(|step| {
        let db = step.engine();
        let journal_bytes = journal::count_bytes(db, row.journal_key)?;
        Ok((lifecycle::read_source(db, row.key)?, journal_bytes, progress::has_passed_end(db, row)?))
    });
    let (source, journal_bytes, has_passed_end) = session.run_workflow_transaction(read).await?;
    let definition = runtime.registry.get_definition(&source.name);
    let definition = definition.ok_or_else(|| Error::invalid_request(runtime.describe_missing_code(&source.name)))?;
    let pool = &session.get_admission().work_memory;
    let _permit = pool.acquire(session.get_key(), (source.input.len() + journal_bytes).min(pool.capacity() / 4)).await;
    let instance = start_instance(runtime, session, row.key, definition, source, marker_mode);
    let (origins, possible_failures, withheld_entries) = Default::default();
    let mut dry_run =
        DryRun { exit: None, instance, marker_mode, is_mismatch: false, origins, possible_failures, withheld_entries };
    let mut next_index = 0;
    loop {
        let read = session.read_ungated(|step| {
            journal::read_replay_page(step.engine(), row.journal_key, next_index, PAGE_ENTRY_COUNT)
        });
        let page = session.run_workflow_transaction(read).await?;
        let Some(last) = page.last() else { break };
        next_index = last.index + 1;
        announce_markers(&*dry_run.instance, &page);
        for stored in page {
            let is_withheld = withheld_steps.binary_search_by_key(&stored.index, |&(index, _)| index).is_ok();
            dry_run.replay_entry(stored, is_withheld);
        }
    }
    if dry_run.exit.is_none() {
        dry_run.instance.finish_replay(has_passed_end || !withheld_steps.is_empty());
        dry_run.exit = dry_run.instance.advance();
    }
    Ok(dry_run)
}

impl DryRun {
    fn replay_entry(&mut self, StoredEntry { index, entry, .. }: StoredEntry, is_withheld: bool) {
        if may_be_failure(&entry) {
            self.possible_failures.push((index, entry.step.clone()));
        }
        if self.exit.is_some() {
            self.is_mismatch |= !is_withheld;
        } else if is_withheld {
            self.exit = self.instance.advance_replay(None);
            // The last poll stands for the delivery, as in `journal::remove_entries`.
            for poll in entry.trial_polls.iter().chain([&entry.step.clone().into()]) {
                self.instance.repeat_trial_poll(poll);
            }
            self.origins.push(self.instance.lock_operations().find_origin(&entry.step));
            self.withheld_entries.push(entry);
        } else {
            match self.instance.replay(index, entry) {
                Ok(origin) => self.origins.push(Some(origin)),
                Err(defect) => (self.exit, self.is_mismatch) = (Some(Exit::Paused(defect)), true),
            }
        }
    }

    pub fn list_failed_calls(&self) -> FailedCalls {
        self.instance.lock_operations().failed_calls.clone()
    }

    /// The failures whose delivery started no step that the journal has, by ascending index.
    pub fn list_unhandled_failures(&self) -> Vec<IndexedStep> {
        let followed_indexes: FxHashSet<_> = self.origins.iter().filter_map(|&origin| origin?.entry_index).collect();
        let operations = self.instance.lock_operations();
        let is_failure = |step: &StepId| match step.kind {
            EntryKind::Signal => operations.rejected_signals.contains(step),
            EntryKind::Reply => operations.failed_calls.contains_key(step),
            _ => true,
        };
        let failures = self.possible_failures.iter().filter(|(_, step)| is_failure(step));
        failures.filter(|(index, _)| !followed_indexes.contains(index)).cloned().collect()
    }

    /// Replays the journal again, without the entries of `steps`.
    pub async fn replay_without(
        &mut self,
        runtime: &Arc<Runtime>,
        session: &Arc<Session>,
        row: &WorkflowRow,
        steps: &[IndexedStep],
    ) -> Result<Self> {
        replay_entries(runtime, session, row, self.marker_mode, steps).await
    }

    /// Whether `dry_run`, which withheld `steps`, waits for those and gave every other entry to the same step as this run.
    ///
    /// Kind, name and occurrence cannot show that, because a branch that no longer reaches a step leaves that step's
    /// occurrence to another branch. So each step must have the same origin too, and the withheld entries, delivered
    /// last, must end the workflow: a branch whose entry was taken would wait for it. The branches that await a shared
    /// step may resume in another order once an earlier failure is withheld, which only steps of different names show.
    pub fn is_equivalent_to(&self, mut dry_run: Self, steps: &[IndexedStep]) -> bool {
        // Code that was deployed after the failure need not have the failed steps, but it must have all the others.
        let matched_count = self.origins.len();
        let (matched_steps, unmatched_steps) =
            steps.split_at(steps.partition_point(|&(index, _)| (index as usize) < matched_count));
        let ambiguous_index = self.instance.lock_operations().sharing.find_last_ambiguous_index();
        !dry_run.is_mismatch
            && steps.iter().all(|&(index, _)| Some(index) >= ambiguous_index)
            && dry_run.origins.starts_with(&self.origins)
            && dry_run.origins.len() <= matched_count + unmatched_steps.len()
            && matched_steps.iter().all(|(_, step)| dry_run.instance.lock_operations().find(step).is_some())
            && (self.is_mismatch || self.exit.is_none() || dry_run.deliver_withheld_entries())
    }

    /// Returns whether the code has then stopped.
    fn deliver_withheld_entries(&mut self) -> bool {
        self.instance.lock_operations().markers.mode = self.marker_mode;
        self.withheld_entries.drain(..).any(|entry| {
            self.instance.deliver(entry);
            self.instance.advance_replay(None).is_some()
        })
    }

    /// The latest deadline of the timers that are due at `now_ms`.
    pub fn find_last_past_deadline(&self, now_ms: u64) -> Option<u64> {
        let operations = self.instance.lock_operations();
        let deadlines_ms = operations.list_queue(Queue::Sleep).map(|(deadline_ms, _)| deadline_ms);
        deadlines_ms.take_while(|&deadline_ms| deadline_ms <= now_ms).last()
    }

    /// The index of the entry after which the code registered the pending `step`, or 0 if no entry precedes that.
    pub fn find_origin_index(&self, step: &StepId) -> Option<u32> {
        Some(self.instance.lock_operations().find_origin(step)?.entry_index.unwrap_or(0))
    }

    /// Returns a timer that is due at `now_ms`, and one of `steps` that may lose against it. Expires the due timers.
    pub fn find_timed_out_step(&mut self, steps: &[IndexedStep], now_ms: u64) -> Option<(StepId, StepId)> {
        // A wait for a signal starts nothing, so it may end with its timeout.
        let mut steps: Vec<_> =
            steps.iter().map(|(_, step)| step).filter(|step| step.kind != EntryKind::Signal).collect();
        steps.retain(|step| self.instance.lock_operations().find(step).is_some());
        let (first_new_id, mut first_timer) = (self.instance.lock_operations().get_next_id(), None);
        loop {
            let mut operations = self.instance.lock_operations();
            let Some(id) = operations.find_due(Queue::Sleep, now_ms) else { break };
            let (timer, race_path) = operations.get(id).map(|timer| (timer.step.clone(), timer.race_path.clone()))?;
            operations.complete(id, Ok("null".into()));
            drop(operations);
            self.instance.advance();
            let operations = self.instance.lock_operations();
            // The timer's side of a `race` may take further steps before it wins.
            let may_lose = |step: &StepId| {
                let operation = operations.find(step).and_then(|id| operations.get(id));
                operation.is_none_or(|operation| race_path.competes_with(&operation.race_path))
            };
            if let Some(&step) = steps.iter().find(|step| may_lose(step)) {
                return Some((timer, step.clone()));
            }
            first_timer.get_or_insert(timer);
        }
        Some((first_timer?, self.find_abandoned_step(&steps, first_new_id)?.clone()))
    }

    /// Runs the other branches to their ends on placeholder results, and returns one of `steps` unless the code then
    /// still waits for all of them. Only that tells `select` from `try_join`. The waits for signals and later deadlines
    /// whose ids are below `first_new_id` stay pending, since no due timer has led to them.
    fn find_abandoned_step<'a>(&mut self, steps: &[&'a StepId], first_new_id: OperationId) -> Option<&'a StepId> {
        let (first_step, step_set) = (*steps.first()?, FxHashSet::from_iter(steps.iter().copied()));
        self.instance.lock_operations().uses_placeholders = true;
        let mut min_id = 0;
        for _ in 0..MAX_PROBED_STEP_COUNT {
            let mut operations = self.instance.lock_operations();
            let Some((id, operation)) = operations.find_first_pending(min_id) else {
                return steps.iter().copied().find(|step| operations.find(step).is_none());
            };
            min_id = id + 1;
            let is_earlier_wait =
                id < first_new_id && matches!(operation.step.kind, EntryKind::Signal | EntryKind::Sleep);
            if is_earlier_wait || step_set.contains(&operation.step) {
                continue;
            }
            let outcome = operations.take_record(id).map_or_else(|| Ok("null".into()), |(entry, _)| entry.outcome);
            operations.complete(id, outcome);
            drop(operations);
            if self.instance.advance().is_some() {
                break;
            }
        }
        Some(first_step)
    }
}

fn may_be_failure(entry: &Entry) -> bool {
    match entry.step.kind {
        EntryKind::Transact | EntryKind::Run => entry.outcome.as_ref().is_err_and(|error| error.retry_at_ms.is_none()),
        EntryKind::Signal | EntryKind::Reply => true,
        _ => false,
    }
}

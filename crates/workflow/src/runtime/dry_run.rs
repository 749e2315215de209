//! Replays the journal of a failed or paused workflow against this process's code, to learn whether it could continue.
//! Replay runs no transaction and no external call, so a dry run has no effect.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::task::Waker;

use quirelog_engine::error::{Error, Result};
use quirelog_engine::session::Session;
use rustc_hash::FxHashSet;

use super::loader::{PAGE_ENTRY_COUNT, announce_markers, start_instance};
use super::{Runtime, WorkflowSession};
use crate::EntryKind;
use crate::entry::{Entry, StepId};
use crate::instance::Instance;
use crate::markers::MarkerMode;
use crate::missed_deadlines::IgnoredTimer;
use crate::operations::{Exit, FailedCalls, OperationId, Origin, Queue, Request};
use crate::tables::journal::{self, StoredEntry};
use crate::tables::lifecycle::{self, WorkflowRow};
use crate::tables::{inbox, progress};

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
    consumer_probe: Option<ConsumerProbe>,
    /// Whether the replay has stopped before an entry.
    is_partial: bool,
    /// The first timer that `find_interfering_timer` has expired beside other work.
    pub first_concurrent_timer: Option<StepId>,
}

/// Finds a step that began after a withheld failure, and during which the code does not poll the failed step. So does
/// the consumer of a stream. It has received the error before that step, whose arguments may therefore depend on it.
#[derive(Default)]
struct ConsumerProbe {
    /// By entry index, the waker of its step.
    wakers: Vec<Option<Waker>>,
    /// By ascending index.
    failures: Vec<IndexedStep>,
    /// The addresses of the wakers of the steps that are polled together with one of `failures`. Those belong to the
    /// stream items that contain a failure, at any depth.
    failure_waker_addresses: FxHashSet<usize>,
    /// The initial value of `SharingTracker::unverified_yield_indexes`.
    join_yield_indexes: BTreeSet<u32>,
    has_found_consumer: bool,
}

impl ConsumerProbe {
    /// Call it while the code waits for `step`, for each entry. It adds polls, which may change the order of branches.
    fn probe_entry(&mut self, instance: &mut dyn Instance, index: u32, step: &StepId, is_withheld: bool) {
        let operations = instance.lock_operations();
        let waker = operations.find(step).and_then(|id| operations.get(id)?.waker.clone());
        let origin_index = operations.find_origin(step).and_then(|origin| origin.entry_index);
        drop(operations);
        if is_withheld {
            self.failures.push((index, step.clone()));
            self.failure_waker_addresses.extend(waker.as_ref().map(|waker| waker.data().addr()));
            is_failure_suspended(instance, step, &mut self.failure_waker_addresses);
        } else if let Some(origin_index) = origin_index
            && !self.has_found_consumer
            && !waker.as_ref().is_some_and(|waker| self.is_other_item(instance, waker, origin_index))
        {
            let mut earlier_failures = self.failures.iter().take_while(|&&(index, _)| index <= origin_index);
            self.has_found_consumer = earlier_failures
                .any(|(_, failed_step)| is_failure_suspended(instance, failed_step, &mut self.failure_waker_addresses));
        }
        self.wakers.push(waker);
    }

    /// Whether the step with `waker` continues the stream item of the entry at `origin_index`, and that item has no
    /// failure. Probing such steps would take quadratic time in a wide `join_all`.
    fn is_other_item(&self, instance: &dyn Instance, waker: &Waker, origin_index: u32) -> bool {
        let origin_waker = self.wakers.get(origin_index as usize).and_then(Option::as_ref);
        origin_waker.is_some_and(|origin_waker| origin_waker.data() == waker.data())
            && !instance.get_wake_flag().is_target_of(waker)
            && !self.failure_waker_addresses.contains(&waker.data().addr())
    }
}

/// Whether `step` is pending and not polled. Adds the wakers of the steps that its wake-up polls to `waker_addresses`.
fn is_failure_suspended(instance: &mut dyn Instance, step: &StepId, waker_addresses: &mut FxHashSet<usize>) -> bool {
    let Some(id) = instance.lock_operations().find(step) else { return false };
    instance.lock_operations().poll_log = Some(Vec::new());
    let is_polled = instance.check_polled(id);
    let mut operations = instance.lock_operations();
    let polled_ids = operations.poll_log.take().into_iter().flatten();
    waker_addresses.extend(polled_ids.filter_map(|id| Some(operations.get(id)?.waker.as_ref()?.data().addr())));
    !is_polled
}

/// Replays the whole journal, as the loader does.
pub async fn replay_journal(runtime: &Arc<Runtime>, session: &Arc<Session>, row: &WorkflowRow) -> Result<DryRun> {
    replay_until(runtime, session, row, None).await
}

/// As `replay_journal`, but it stops before the entry of `end_step`, if there is one.
pub async fn replay_until(
    runtime: &Arc<Runtime>,
    session: &Arc<Session>,
    row: &WorkflowRow,
    end_step: Option<&StepId>,
) -> Result<DryRun> {
    let dry_run = replay_entries(runtime, session, row, MarkerMode::Skip, &[], None, end_step).await?;
    if !dry_run.is_mismatch || !dry_run.instance.lock_operations().markers.has_skipped {
        return Ok(dry_run);
    }
    let second_run = replay_entries(runtime, session, row, MarkerMode::Suspend, &[], None, end_step).await?;
    Ok(if second_run.is_mismatch { dry_run } else { second_run })
}

/// `withheld_steps` must be in ascending order.
async fn replay_entries(
    runtime: &Arc<Runtime>,
    session: &Arc<Session>,
    row: &WorkflowRow,
    marker_mode: MarkerMode,
    withheld_steps: &[IndexedStep],
    mut consumer_probe: Option<ConsumerProbe>,
    end_step: Option<&StepId>,
) -> Result<DryRun> {
    let read = session.read_ungated(|step| {
        let db = step.get_engine_connection();
        let journal_bytes = journal::count_bytes(db, row.journal_key)?;
        Ok((lifecycle::read_source(db, row.key)?, journal_bytes, progress::has_passed_end(db, row)?))
    });
    let (source, journal_bytes, has_passed_end) = session.run_workflow_transaction(read).await?;
    let definition = runtime.registry.get_definition(&source.name);
    let definition = definition.ok_or_else(|| Error::invalid_request(runtime.describe_missing_code(&source.name)))?;
    let pool = &session.get_admission().work_memory;
    let _permit = pool.acquire(session.get_key(), (source.input.len() + journal_bytes).min(pool.capacity() / 4)).await;
    let instance = start_instance(runtime, session, row.key, definition, source, marker_mode);
    instance.lock_operations().sharing.channels = Some(Default::default());
    if let Some(probe) = &mut consumer_probe {
        instance.lock_operations().sharing.unverified_yield_indexes = std::mem::take(&mut probe.join_yield_indexes);
    }
    let (origins, possible_failures, withheld_entries) = Default::default();
    let mut dry_run = DryRun {
        exit: None,
        instance,
        marker_mode,
        is_mismatch: false,
        origins,
        possible_failures,
        withheld_entries,
        consumer_probe,
        is_partial: false,
        first_concurrent_timer: None,
    };
    let mut next_index = 0;
    while !dry_run.is_partial {
        let read = session.read_ungated(|step| {
            journal::read_replay_page(step.get_engine_connection(), row.journal_key, next_index, PAGE_ENTRY_COUNT)
        });
        let page = session.run_workflow_transaction(read).await?;
        let Some(last) = page.last() else { break };
        next_index = last.index + 1;
        announce_markers(&*dry_run.instance, &page);
        for stored in page {
            if Some(&stored.entry.step) == end_step {
                dry_run.is_partial = true;
                break;
            }
            let is_withheld = withheld_steps.binary_search_by_key(&stored.index, |&(index, _)| index).is_ok();
            dry_run.replay_entry(stored, is_withheld);
        }
    }
    if dry_run.exit.is_none() {
        dry_run.instance.finish_replay(has_passed_end || dry_run.is_partial || !withheld_steps.is_empty());
        dry_run.exit = dry_run.instance.advance();
    }
    Ok(dry_run)
}

impl DryRun {
    fn replay_entry(&mut self, StoredEntry { index, entry, .. }: StoredEntry, is_withheld: bool) {
        if may_be_failure(&entry) {
            self.possible_failures.push((index, entry.step.clone()));
        }
        if let Some(probe) = self.consumer_probe.as_mut().filter(|_| self.exit.is_none()) {
            self.exit = self.instance.advance_replay((!is_withheld).then_some(&entry.step));
            probe.probe_entry(&mut *self.instance, index, &entry.step, is_withheld);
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
        replay_entries(runtime, session, row, self.marker_mode, steps, None, None).await
    }

    /// Whether the other entries are independent of the failures `steps`.
    pub async fn can_withhold(
        &mut self,
        runtime: &Arc<Runtime>,
        session: &Arc<Session>,
        row: &WorkflowRow,
        steps: &[IndexedStep],
    ) -> Result<bool> {
        let dry_run = self.replay_without(runtime, session, row, steps).await?;
        if !self.is_equivalent_to(dry_run, steps) {
            return Ok(false);
        }
        let first_index = steps.first().map(|&(index, _)| index);
        if self.origins.iter().flatten().all(|origin| origin.entry_index < first_index) {
            return Ok(true);
        }
        let mut join_yield_indexes =
            BTreeSet::from_iter(self.instance.lock_operations().sharing.list_join_yield_indexes());
        join_yield_indexes.retain(|&index| Some(index) > first_index);
        let probe = Some(ConsumerProbe { join_yield_indexes, ..ConsumerProbe::default() });
        let dry_run = replay_entries(runtime, session, row, self.marker_mode, steps, probe, None).await?;
        let are_yields_verified = dry_run.instance.lock_operations().sharing.unverified_yield_indexes.is_empty();
        Ok(!dry_run.is_mismatch
            && are_yields_verified
            && dry_run.consumer_probe.is_some_and(|probe| !probe.has_found_consumer))
    }

    /// Whether `dry_run`, which withheld `steps`, waits for those and gave every other entry to the same step as this run.
    ///
    /// Kind, name and occurrence cannot show that, because a branch that no longer reaches a step leaves that step's
    /// occurrence to another branch. So each step must have the same origin too, and the withheld entries, delivered
    /// last, must end the workflow: a branch whose entry was taken would wait for it. The branches that await a shared
    /// step may resume in another order once an earlier failure is withheld, which only steps of different names show.
    fn is_equivalent_to(&self, mut dry_run: Self, steps: &[IndexedStep]) -> bool {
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

    /// Returns a timer that is overdue at `now_ms`, if both its timeout and other work could take effect.
    pub async fn find_overdue_timeout(
        &mut self,
        session: &Arc<Session>,
        row: &WorkflowRow,
        now_ms: u64,
    ) -> Result<Option<StepId>> {
        if let Some(timer) = self.deliver_timely_replies(session, row, now_ms).await? {
            return Ok(Some(timer));
        }
        let inbox_names = self.list_inbox_names();
        let read = session.read_ungated(|step| inbox::has_any_row(step.get_engine_connection(), row.key, &inbox_names));
        let has_buffered_event = session.run_workflow_transaction(read).await?;
        Ok(self.find_interfering_timer(now_ms, has_buffered_event))
    }

    /// Repeats `find_overdue_timeout` for the retry that ignored `timer`. The replay must have stopped before its expiry.
    pub async fn find_reaction(
        &mut self,
        session: &Arc<Session>,
        row: &WorkflowRow,
        timer: &IgnoredTimer,
    ) -> Result<Option<StepId>> {
        if self.exit.is_some() || self.instance.lock_operations().find(&timer.step).is_none() {
            return Ok(None);
        }
        match self.is_partial {
            // The events that preceded the expiry are in the journal.
            true => Ok(self.find_interfering_timer(timer.retried_at_ms, false)),
            false => self.find_overdue_timeout(session, row, timer.retried_at_ms).await,
        }
    }

    /// The names of the inbox rows that the code waits for.
    fn list_inbox_names(&self) -> Vec<Arc<str>> {
        self.list_receivers().into_iter().map(|(_, inbox_name)| inbox_name).collect()
    }

    fn list_receivers(&self) -> Vec<(OperationId, Arc<str>)> {
        let operations = self.instance.lock_operations();
        let get_receiver = |(_, id)| match &operations.get(id)?.request {
            Request::Receive { inbox_name } => Some((id, inbox_name.clone())),
            _ => None,
        };
        operations.list_queue(Queue::Receive).filter_map(get_receiver).collect()
    }

    /// Delivers the buffered replies that the executor would take before it expires a timer that is overdue at `now_ms`.
    /// It stops where the executor would first record a value. If a buffered signal could precede them, the state in which the
    /// timer expires is unknown, so it delivers none and returns that timer.
    async fn deliver_timely_replies(
        &mut self,
        session: &Arc<Session>,
        row: &WorkflowRow,
        now_ms: u64,
    ) -> Result<Option<StepId>> {
        let receivers = self.list_receivers();
        let read = session.read_ungated(|step| {
            let mut replies = Vec::new();
            for (id, name) in &receivers {
                replies.extend(
                    inbox::find_oldest_row(step.get_engine_connection(), row.key, name)?
                        .map(|sequence| (*id, sequence)),
                );
            }
            Ok((replies, inbox::count_signals(step.get_engine_connection(), row.key)? > 0))
        });
        let (mut replies, has_signal) = session.run_workflow_transaction(read).await?;
        while let Some(deadline_ms) = self.find_overdue_deadline(now_ms)
            && let Some(index) =
                replies.iter().position(|&(_, sequence)| inbox::extract_arrival_ms(sequence) <= deadline_ms)
        {
            if has_signal {
                let operations = self.instance.lock_operations();
                let timer = operations.find_due(Queue::Sleep, now_ms).and_then(|id| operations.get(id));
                return Ok(timer.map(|timer| timer.step.clone()));
            }
            let (id, sequence) = replies.remove(index);
            if !self.instance.check_polled(id) {
                // The executor may take it after a later reply, which would change their order.
                if self.instance.lock_operations().get(id).is_some() {
                    break;
                }
                continue;
            }
            let read = session.read_ungated(|step| inbox::read_row(step.get_engine_connection(), sequence));
            let outcome = session.run_workflow_transaction(read).await?;
            self.instance.lock_operations().complete(id, outcome);
            if self.instance.advance().is_some() {
                break;
            }
        }
        Ok(None)
    }

    /// The deadline of the timer that the executor expires next, unless it would first record a value.
    fn find_overdue_deadline(&self, now_ms: u64) -> Option<u64> {
        let operations = self.instance.lock_operations();
        let (deadline_ms, _) = operations.list_queue(Queue::Sleep).next()?;
        (deadline_ms <= now_ms && operations.find_unrecorded().is_none()).then_some(deadline_ms)
    }

    /// Expires the timers that are overdue at `now_ms`, and returns one that starts or ends a step while other work is in
    /// progress. Only real results would show whether its branch is a reminder or a timeout of that work.
    ///
    /// A wait for a timer or a signal is no such work, unless `has_buffered_event`: it may end with its timeout.
    fn find_interfering_timer(&mut self, now_ms: u64, has_buffered_event: bool) -> Option<StepId> {
        let is_work = |step: &StepId| has_buffered_event || !matches!(step.kind, EntryKind::Signal | EntryKind::Sleep);
        let timer_ids = self.instance.lock_operations().list_overdue_timers(now_ms);
        let mut last_concurrent_timer = None;
        for id in timer_ids {
            let mut operations = self.instance.lock_operations();
            let Some(timer) = operations.get(id).map(|timer| timer.step.clone()) else { continue };
            let has_work = operations.list_pending_steps().any(is_work);
            let expected_state = (operations.get_progress(), operations.count_pending() - 1);
            operations.complete(id, Ok("null".into()));
            drop(operations);
            let has_exit = self.instance.advance().is_some();
            let operations = self.instance.lock_operations();
            // The progress differs too if the code holds the timer without polling it, so that its effect is unknown.
            if has_work && (has_exit || (operations.get_progress(), operations.count_pending()) != expected_state) {
                return Some(timer);
            }
            last_concurrent_timer = has_work.then_some(timer);
            self.first_concurrent_timer = self.first_concurrent_timer.take().or(last_concurrent_timer.clone());
        }
        // After a timer, `select` may hold a step without polling it, and drop it later.
        let timer = last_concurrent_timer?;
        let operations = self.instance.lock_operations();
        let work = operations.list_pending_steps().filter(|step| is_work(step));
        let work_ids = Vec::from_iter(work.filter_map(|step| operations.find(step)));
        drop(operations);
        work_ids.into_iter().any(|id| !self.instance.check_polled(id)).then_some(timer)
    }
}

fn may_be_failure(entry: &Entry) -> bool {
    match entry.step.kind {
        EntryKind::Transact | EntryKind::Run => entry.outcome.as_ref().is_err_and(|error| error.retry_at_ms.is_none()),
        EntryKind::Signal | EntryKind::Reply => true,
        _ => false,
    }
}

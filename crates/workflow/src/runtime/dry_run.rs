//! Replays the journal of a failed or paused workflow against this process's code, to learn whether it could continue.
//! Replay runs no transaction and no external call, so a dry run has no effect.

use std::sync::Arc;

use quirelog_engine::error::{Error, Result};
use quirelog_engine::session::Session;

use super::loader::{create_run, create_worker_run, needs_worker, read_page, share_replay_memory};
use super::worker_waits::describe_missing_worker;
use super::{Runtime, WorkflowSession};
use crate::entry::{Entry, EntryKind, StepId};
use crate::operations::Exit;
use crate::run::{ReplayEnd, Run, SeedingRepeats};
use crate::tables::journal::{self, StoredEntry};
use crate::tables::lifecycle::{self, WorkflowRow};
use crate::tables::progress;
use crate::version_1::JournalOrder;
use crate::work::SentCall;
use crate::workers::{Placement, PrefetchFallback, RunMode, RunRequest};

pub struct DryRun {
    /// `None` if the code waits for a step after the last replayed entry.
    pub exit: Option<Exit>,
    run: Box<dyn Run>,
    /// The index and step of each entry after the last one that cannot be a failure.
    possible_failures: Vec<(u32, StepId)>,
}

/// The entry of a step that returned an error to the code.
pub struct Failure {
    pub index: u32,
    pub callee: Option<SentCall>,
}

/// Replays the journal as the loader does. With `end_index`, it replays only the entries before that index. While
/// the code of a worker pauses, it tries the other builds, but none of `excluded_builds`.
pub async fn replay_journal(
    runtime: &Arc<Runtime>,
    session: &Arc<Session>,
    row: &WorkflowRow,
    end_index: Option<u32>,
    mut excluded_builds: Vec<String>,
) -> Result<DryRun> {
    let (mut repeats, mut fallback) = (SeedingRepeats::default(), PrefetchFallback::default());
    loop {
        let mut dry_run =
            replay_in_one_build(runtime, session, row, end_index, &excluded_builds, &fallback, &repeats).await?;
        if repeats.take_repeat(dry_run.run.has_conflicting_draws()) || fallback.take_repeat(&mut *dry_run.run) {
            continue;
        }
        let is_paused = matches!(dry_run.exit, Some(Exit::Paused(_)));
        let instance = dry_run.run.as_worker_instance().filter(|_| is_paused);
        if !instance.is_some_and(|instance| instance.exclude_build(&mut excluded_builds)) {
            return Ok(dry_run);
        }
    }
}

async fn replay_in_one_build(
    runtime: &Arc<Runtime>,
    session: &Arc<Session>,
    row: &WorkflowRow,
    end_index: Option<u32>,
    excluded_builds: &[String],
    fallback: &PrefetchFallback,
    repeats: &SeedingRepeats,
) -> Result<DryRun> {
    let read = session.read_ungated(|step| {
        let db = step.get_engine_connection();
        let journal_bytes = journal::count_bytes(db, row.journal_key)?;
        Ok((lifecycle::read_source(db, row.key)?, journal_bytes, progress::has_passed_end(db, row)?))
    });
    let (mut source, journal_bytes, has_passed_end) = session.run_workflow_transaction(read).await?;
    let size_bytes = source.input.len() + journal_bytes;
    let run = if needs_worker(runtime, &source) && runtime.is_worker_workflow(session.id(), &source.name) {
        let request = RunRequest { session, workflow_id: &source.id, name: &source.name, excluded_builds };
        match runtime.workers.place_run(request).await {
            Placement::Assigned(assignment) => {
                Some(create_worker_run(runtime, session, &mut source, assignment, RunMode::Dry))
            }
            Placement::NoWorker => return Err(Error::unavailable(describe_missing_worker(&source.name))),
            Placement::Blamed(reason) => {
                return Err(Error::invalid_request(format!("the workflow cannot be replayed, since {reason}")));
            }
        }
    } else {
        create_run(runtime, session, row.key, &mut source, JournalOrder::CONFIRMED)
    };
    let mut run = run.ok_or_else(|| Error::invalid_request(runtime.describe_missing_code(&source.name)))?;
    let pool = &session.get_admission().work_memory;
    let permit = pool.acquire(session.get_key(), size_bytes.min(pool.capacity() / 4)).await;
    share_replay_memory(&mut *run, permit.amount());
    fallback.prepare_run(&mut *run);
    repeats.prepare_run(&mut *run);
    loop {
        let (mut next_index, mut possible_failures) = (0, Vec::new());
        loop {
            let mut page = read_page(session, source.journal, next_index).await?;
            page.retain(|stored| end_index.is_none_or(|end_index| stored.index < end_index));
            let Some(last) = page.last() else { break };
            next_index = last.index + 1;
            for StoredEntry { index, entry, .. } in &page {
                match may_be_failure(entry) {
                    true => possible_failures.push((*index, entry.step.clone())),
                    false => possible_failures.clear(),
                }
            }
            run.replay_page(page).await?;
        }
        if run.finish_replay(has_passed_end || end_index.is_some()).await? == ReplayEnd::Done {
            run.advance().await?;
            return Ok(DryRun { exit: run.get_operations().exit.take(), run, possible_failures });
        }
    }
}

impl DryRun {
    /// The failures at the end of the journal, last first. They exclude one that the code handled with a recorded step.
    pub fn into_final_failures(mut self) -> Vec<Failure> {
        let operations = self.run.get_operations();
        let entries = self.possible_failures.iter().rev();
        let unhandled_entries = entries.take_while(|(index, _)| Some(*index) > operations.last_followed_index);
        let failures = unhandled_entries.map_while(|(index, step)| {
            let callee = operations.failed_calls.get(step).cloned();
            let is_failure = match step.kind {
                EntryKind::Signal | EntryKind::SignalCheck => operations.rejected_signals.contains(step),
                EntryKind::Reply => callee.is_some(),
                _ => true,
            };
            is_failure.then_some(Failure { index: *index, callee })
        });
        failures.collect()
    }
}

fn may_be_failure(entry: &Entry) -> bool {
    match entry.step.kind {
        // A message with an error was not sent.
        EntryKind::Transact | EntryKind::Run | EntryKind::Send | EntryKind::Call | EntryKind::SendSignal => {
            entry.outcome.as_ref().is_err_and(|error| error.retry_at_ms.is_none())
        }
        EntryKind::Signal | EntryKind::SignalCheck | EntryKind::Reply => true,
        _ => false,
    }
}

//! Replays the journal of a failed or paused workflow against this process's code, to learn whether it could continue.
//! Replay runs no transaction and no external call, so a dry run has no effect.

use std::sync::Arc;

use quirelog_engine::error::{Error, Result};
use quirelog_engine::session::Session;

use super::loader::{PAGE_ENTRY_COUNT, announce_markers, start_instance};
use super::{Runtime, WorkflowSession};
use crate::EntryKind;
use crate::entry::{Entry, StepId};
use crate::instance::Instance;
use crate::markers::MarkerMode;
use crate::operations::{Exit, FailedCall};
use crate::tables::journal::{self, StoredEntry};
use crate::tables::lifecycle::{self, WorkflowRow};
use crate::tables::progress;

pub struct DryRun {
    /// `None` if the code waits for a step after the last replayed entry.
    pub exit: Option<Exit>,
    instance: Box<dyn Instance>,
    /// Whether the code did not get to the last entry.
    is_mismatch: bool,
    /// The index and step of each entry after the last one that cannot be a failure.
    possible_failures: Vec<(u32, StepId)>,
    /// The last entry whose delivery started a step that has an entry too.
    last_followed_index: Option<u32>,
}

/// The entry of a step that returned an error to the code.
pub struct Failure {
    pub index: u32,
    pub callee: Option<FailedCall>,
}

/// Replays the journal as the loader does. With `end_index`, it replays only the entries before that index.
pub async fn replay_journal(
    runtime: &Arc<Runtime>,
    session: &Arc<Session>,
    row: &WorkflowRow,
    end_index: Option<u32>,
) -> Result<DryRun> {
    let dry_run = replay_entries(runtime, session, row, MarkerMode::Skip, end_index).await?;
    if !dry_run.is_mismatch || !dry_run.instance.lock_operations().markers.has_skipped {
        return Ok(dry_run);
    }
    let second_run = replay_entries(runtime, session, row, MarkerMode::Suspend, end_index).await?;
    Ok(if second_run.is_mismatch { dry_run } else { second_run })
}

async fn replay_entries(
    runtime: &Arc<Runtime>,
    session: &Arc<Session>,
    row: &WorkflowRow,
    marker_mode: MarkerMode,
    end_index: Option<u32>,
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
    let mut dry_run =
        DryRun { exit: None, instance, is_mismatch: false, possible_failures: Vec::new(), last_followed_index: None };
    let mut next_index = 0;
    loop {
        let read = session.read_ungated(|step| {
            journal::read_replay_page(step.get_engine_connection(), row.journal_key, next_index, PAGE_ENTRY_COUNT)
        });
        let mut page = session.run_workflow_transaction(read).await?;
        page.retain(|stored| end_index.is_none_or(|end_index| stored.index < end_index));
        let Some(last) = page.last() else { break };
        next_index = last.index + 1;
        announce_markers(&*dry_run.instance, &page);
        page.into_iter().for_each(|stored| dry_run.replay_entry(stored));
    }
    if dry_run.exit.is_none() {
        dry_run.instance.finish_replay(has_passed_end || end_index.is_some());
        dry_run.exit = dry_run.instance.advance();
    }
    Ok(dry_run)
}

impl DryRun {
    fn replay_entry(&mut self, StoredEntry { index, entry, .. }: StoredEntry) {
        match may_be_failure(&entry) {
            true => self.possible_failures.push((index, entry.step.clone())),
            false => self.possible_failures.clear(),
        }
        if !self.is_mismatch {
            match self.instance.replay(index, entry) {
                Ok(origin_index) => self.last_followed_index = self.last_followed_index.max(origin_index),
                Err(defect) => (self.exit, self.is_mismatch) = (Some(Exit::Paused(defect)), true),
            }
        }
    }

    /// The failures at the end of the journal, last first. They exclude one that the code handled with a recorded step.
    pub fn into_final_failures(self) -> Vec<Failure> {
        let operations = self.instance.lock_operations();
        let entries = self.possible_failures.iter().rev();
        let unhandled_entries = entries.take_while(|(index, _)| Some(*index) > self.last_followed_index);
        let failures = unhandled_entries.map_while(|(index, step)| {
            let callee = operations.failed_calls.get(step).cloned();
            let is_failure = match step.kind {
                EntryKind::Signal => operations.rejected_signals.contains(step),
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
        EntryKind::Transact | EntryKind::Run => entry.outcome.as_ref().is_err_and(|error| error.retry_at_ms.is_none()),
        EntryKind::Signal | EntryKind::Reply => true,
        _ => false,
    }
}

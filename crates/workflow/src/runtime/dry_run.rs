//! Replays the journal of a failed or paused workflow against this process's code, to learn whether it could continue.
//! Replay runs no transaction and no external call, so a dry run has no effect.

use std::sync::Arc;

use quirelog_engine::error::{Error, Result};
use quirelog_engine::session::Session;
use rustc_hash::FxHashSet;

use super::loader::{PAGE_ENTRY_COUNT, start_instance};
use super::{Runtime, WorkflowSession};
use crate::EntryKind;
use crate::entry::{Defect, StepId};
use crate::instance::Instance;
use crate::operations::{Exit, FailedCalls};
use crate::tables::journal::{self, StoredEntry};
use crate::tables::lifecycle::{self, WorkflowRow};

pub struct DryRun {
    /// `None` if the code waits for a step after the journal's last entry.
    pub exit: Option<Exit>,
    /// The entries that were withheld from the code, and that no later entry depends on. By ascending index.
    pub withheld_steps: Vec<(u32, StepId)>,
    /// The entries whose delivery started a step that the journal has too.
    pub followed_indexes: FxHashSet<u32>,
    /// The signals whose payload did not decode.
    pub rejected_signals: FxHashSet<StepId>,
    pub failed_calls: FailedCalls,
}

/// Withholds the entries for which `is_withheld` holds, until a later entry does not replay without them.
pub async fn replay_journal(
    runtime: &Arc<Runtime>,
    session: &Arc<Session>,
    row: &WorkflowRow,
    is_withheld: impl Fn(&StoredEntry) -> bool,
) -> Result<DryRun> {
    let read = session.read_ungated(|step| {
        let db = step.engine();
        Ok((lifecycle::read_source(db, row.key)?, journal::count_bytes(db, row.journal_key)?))
    });
    let (source, journal_bytes) = session.run_workflow_transaction(read).await?;
    let definition = runtime.registry.get_definition(&source.name);
    let definition = definition.ok_or_else(|| Error::invalid_request(runtime.describe_missing_code(&source.name)))?;
    let pool = &session.get_admission().work_memory;
    let _permit = pool.acquire(session.get_key(), (source.input.len() + journal_bytes).min(pool.capacity() / 4)).await;
    let mut instance = start_instance(runtime, session, row.key, definition, source);
    let (mut withheld, mut next_index) = (Vec::new(), 0);
    // For each delivered entry, the first operation id after it and its index.
    let (mut deliveries, mut followed_indexes) = (Vec::new(), FxHashSet::default());
    let exit = loop {
        let read = session
            .read_ungated(|step| journal::read_entries(step.engine(), row.journal_key, next_index, PAGE_ENTRY_COUNT));
        let page = session.run_workflow_transaction(read).await?;
        let Some(last) = page.last() else { break instance.advance() };
        next_index = last.index + 1;
        let replay_or_withhold = |stored| {
            if is_withheld(&stored) {
                withheld.push(stored);
                return Ok(());
            }
            let index = stored.index;
            replay_entry(&mut *instance, stored, &mut withheld)?;
            let operations = instance.lock_operations();
            let earlier_count = deliveries.partition_point(|&(id, _)| id <= operations.last_completed_id);
            followed_indexes.extend(deliveries[..earlier_count].last().map(|&(_, index)| index));
            deliveries.push((operations.next_id, index));
            Ok(())
        };
        if let Err(defect) = page.into_iter().try_for_each(replay_or_withhold) {
            break Some(Exit::Paused(defect));
        }
    };
    let mut operations = instance.lock_operations();
    Ok(DryRun {
        exit,
        withheld_steps: withheld.into_iter().map(|stored| (stored.index, stored.entry.step)).collect(),
        followed_indexes,
        rejected_signals: std::mem::take(&mut operations.rejected_signals),
        failed_calls: std::mem::take(&mut operations.failed_calls),
    })
}

fn replay_entry(
    instance: &mut (dyn Instance + 'static),
    stored: StoredEntry,
    withheld: &mut Vec<StoredEntry>,
) -> Result<(), Defect> {
    // A cancellation matches any pending step, so it would complete the withheld ones.
    let may_be_concurrent = !withheld.is_empty() && stored.entry.step.kind != EntryKind::Cancel;
    if may_be_concurrent && instance.replay(stored.index, stored.entry.clone()).is_ok() {
        return Ok(());
    }
    withheld.drain(..).chain([stored]).try_for_each(|stored| instance.replay(stored.index, stored.entry))
}

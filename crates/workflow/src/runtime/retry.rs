//! Decides which journal entries a retry of a failed workflow removes. See journal/workflow-retry.md.
//!
//! It removes only failures that no later entry depends on. So a committed step never runs again, and neither does a
//! failed step that the workflow has compensated for.

use std::sync::Arc;

use quirelog_engine::error::{Error, Result};
use quirelog_engine::session::Session;

use super::Runtime;
use super::dry_run::replay_journal;
use crate::EntryKind;
use crate::entry::{Defect, Entry};
use crate::operations::Exit;
use crate::tables::journal::StoredEntry;
use crate::tables::lifecycle::WorkflowRow;

/// Returns the indexes of the entries to remove, in ascending order, or why a retry cannot make progress.
pub async fn plan_retry(runtime: &Arc<Runtime>, session: &Arc<Session>, row: &WorkflowRow) -> Result<Vec<u32>> {
    let original = replay_journal(runtime, session, row, |_| false).await?;
    let is_withheld = |stored: &StoredEntry| {
        (is_failed_step(&stored.entry) || original.rejected_signals.contains(&stored.entry.step))
            // A concurrent branch could otherwise match the following step by its name.
            && !original.followed_indexes.contains(&stored.index)
    };
    let dry_run = replay_journal(runtime, session, row, is_withheld).await?;
    match dry_run.exit {
        Some(Exit::Paused(Defect(reason))) => {
            Err(Error::invalid_request(format!("the deployed code cannot continue the workflow: {reason}")))
        }
        Some(Exit::Returned(Err(error))) if dry_run.withheld_indexes.is_empty() => {
            Err(Error::invalid_request(format!(
                "a retry would fail again with {:?}, because the error came from the code or from a called workflow, or \
             the workflow took further steps after it; deploy a fix or start a new workflow",
                error.message()
            )))
        }
        _ => Ok(dry_run.withheld_indexes),
    }
}

/// Excludes the error of a `call`, because a second call would repeat the steps that the called workflow committed.
fn is_failed_step(entry: &Entry) -> bool {
    matches!(entry.step.kind, EntryKind::Transact | EntryKind::Run)
        && entry.outcome.as_ref().is_err_and(|error| error.retry_at_ms.is_none())
}

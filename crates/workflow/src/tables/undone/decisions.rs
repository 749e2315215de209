//! Applies a release's decisions to the undone workflows.

use quirelog_api::hold::{ReleaseChoices, SignalAction, UndoneAction, UndoneKind};
use quirelog_engine::error::Result;
use quirelog_engine::session::Step;
use rusqlite::Connection;

use super::comparison::read_row;
use super::{Mark, find_mark, has_table};
use crate::Status;
use crate::tables::lifecycle::WorkflowRow;
use crate::tables::{Json, execute};

const PAUSE_REASON: &str = "a restore of its session has undone steps of the workflow; resume it to take them again, or cancel \
    it by force";

/// Drops the table. `choices` must decide on each count of `read_undone_work` that is not 0.
pub fn apply_choices(step: &Step<'_>, choices: &ReleaseChoices, retention_ms: u64) -> Result<()> {
    let (db, now_ms) = (step.get_engine_connection(), step.now_ms());
    if !has_table(db)? {
        return Ok(());
    }
    let sql = "SELECT key FROM _quirelog_workflow_undone ORDER BY key";
    let keys: Vec<i64> = db.prepare(sql)?.query_map([], |row| row.get(0))?.collect::<rusqlite::Result<_>>()?;
    let sender = format!("restore-{}", step.lsn());
    for key in keys {
        let Some(mark) = find_mark(db, key)? else { continue };
        if choices.signals == Some(SignalAction::Discard) {
            let sql =
                "DELETE FROM _quirelog_workflow_inbox WHERE key = ?1 AND sequence IN (SELECT value FROM json_each(?2))";
            execute(db, sql, (key, Json(&mark.signal_sequences)))?;
        }
        // A wait that ends without an entry must be recorded, also before a pause.
        read_row(db, key)?.wake(db, now_ms)?;
        let row = read_row(db, key)?;
        match choose_action(&mark, &row, choices).filter(|_| mark.needs_action(row.status)) {
            Some(UndoneAction::Cancel) => {
                row.cancel_by_force(step, retention_ms)?;
                row.release_successor(db, now_ms)?;
            }
            Some(UndoneAction::Pause) if row.status != Status::Paused => {
                row.mark_paused(db, PAUSE_REASON, None)?;
                row.release_successor(db, now_ms)?;
            }
            Some(UndoneAction::Rerun) if mark.kind != UndoneKind::Rewound => enqueue_rerun(db, &row, &sender, now_ms)?,
            _ => {}
        }
    }
    Ok(db.execute_batch("DROP TABLE _quirelog_workflow_undone")?)
}

/// A client or a caller may have acted on a failure or a cancellation, as with a refund, so a rerun must not reverse it unasked.
/// Nor may it skip runs unasked, as that of a workflow which the restore has copied in a later run than its first.
fn choose_action(mark: &Mark, row: &WorkflowRow, choices: &ReleaseChoices) -> Option<UndoneAction> {
    let action = match mark.kind {
        UndoneKind::Rewound => choices.rewound,
        UndoneKind::Requested => choices.requested,
        UndoneKind::Received => choices.received,
    };
    let skips_runs = mark.kind != UndoneKind::Rewound && row.journal_key != row.key;
    // The messages of pruned runs are unknown, so a rerun could not pause before one that has changed.
    let has_pruned_runs = mark.kind == UndoneKind::Rewound && mark.counts.has_continued_as_new;
    let may_rerun = !skips_runs
        && !has_pruned_runs
        && mark.replaced_status.is_some_and(|status| status.is_active() || status == Status::Completed);
    action.map(|action| if action == UndoneAction::Rerun && !may_rerun { UndoneAction::Pause } else { action })
}

/// The workflows begin in their first order, as if `sender` had sent them all.
fn enqueue_rerun(db: &Connection, row: &WorkflowRow, sender: &str, now_ms: u64) -> Result<()> {
    row.mark_running(db, now_ms)?;
    let sql = "UPDATE _quirelog_workflows SET sender = ?2, \
        wake_at_ms = iif(EXISTS (SELECT 1 FROM _quirelog_workflows WHERE sender = ?2), NULL, wake_at_ms) WHERE key = ?1";
    execute(db, sql, (row.key, sender)).map(drop)
}

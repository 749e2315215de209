//! Applies a release's decisions to the undone workflows.

use quirelog_api::hold::{ReleaseChoices, SignalAction, UndoneAction, UndoneKind};
use quirelog_engine::error::Result;
use quirelog_engine::session::Step;
use quirelog_format::SessionId;
use rusqlite::Connection;

use super::comparison::read_row;
use super::{Mark, allows_rerun, find_mark, has_table};
use crate::Status;
use crate::runtime::Task;
use crate::tables::lifecycle::{self, RERUN_SENDER, WorkflowRow};
use crate::tables::{Json, Millis, execute, lineage};

const PAUSE_REASON: &str = "a restore of its session has undone steps of the workflow; resume it to take them again, or cancel \
    it by force";

const AWAITED_MESSAGE_REASON: &str = "a restore has undone the step of this session that started the workflow, so it begins \
    when its parent repeats that step; resume it to begin now, or cancel it by force";

/// Drops the table. `choices` must decide on each count of `read_undone_work` that is not 0.
pub fn apply_choices(step: &Step<'_>, session: &SessionId, choices: &ReleaseChoices, retention_ms: u64) -> Result<()> {
    let (db, now_ms) = (step.get_engine_connection(), step.now_ms());
    // The scan for new workers may have covered the session before its restore.
    let sql = "UPDATE _quirelog_workflows SET wake_at_ms = ?2 \
        WHERE (status IN ('running', 'waiting')) = 1 AND wake_at_ms = ?1 AND deferred_at_ms IS NOT NULL";
    execute(db, sql, (Millis(lifecycle::WORKER_WAKE_AT_MS), Millis(now_ms)))?;
    if !has_table(db)? {
        return Ok(());
    }
    let sql = "SELECT key FROM _quirelog_workflow_undone ORDER BY key";
    let keys: Vec<i64> = db.prepare(sql)?.query_map([], |row| row.get(0))?.collect::<rusqlite::Result<_>>()?;
    let mut has_reruns = false;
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
            // A deployment resumes a workflow that its code has paused.
            Some(UndoneAction::Pause) if row.status != Status::Paused || lifecycle::is_paused_by_code(db, key)? => {
                row.mark_paused(db, PAUSE_REASON, None)?;
                row.release_successor(db, now_ms)?;
            }
            Some(UndoneAction::Rerun) if mark.kind == UndoneKind::Received && has_parent_in(db, key, session)? => {
                row.mark_paused(db, AWAITED_MESSAGE_REASON, None)?;
            }
            Some(UndoneAction::Rerun) if mark.kind != UndoneKind::Rewound => {
                row.mark_running(db, now_ms)?;
                execute(db, "UPDATE _quirelog_workflows SET sender = ?2 WHERE key = ?1", (key, RERUN_SENDER))?;
                has_reruns = true;
            }
            _ => {}
        }
    }
    if has_reruns {
        merge_queues(db, now_ms)?;
    }
    Ok(db.execute_batch("DROP TABLE _quirelog_workflow_undone")?)
}

/// A rerun must not skip runs unasked, as that of a workflow which the restore has copied in a later run than its first.
fn choose_action(mark: &Mark, row: &WorkflowRow, choices: &ReleaseChoices) -> Option<UndoneAction> {
    let action = match mark.kind {
        UndoneKind::Rewound => choices.rewound,
        UndoneKind::Requested => choices.requested,
        UndoneKind::Received => choices.received,
    };
    let skips_runs = mark.kind != UndoneKind::Rewound && row.journal_key != row.key;
    // The messages of pruned runs are unknown, so a rerun could not pause before one that has changed.
    let has_pruned_runs = mark.kind == UndoneKind::Rewound && mark.counts.has_continued_as_new;
    let may_rerun = !skips_runs && !has_pruned_runs && allows_rerun(mark.replaced_status);
    action.map(|action| if action == UndoneAction::Rerun && !may_rerun { UndoneAction::Pause } else { action })
}

fn has_parent_in(db: &Connection, key: i64, session: &SessionId) -> Result<bool> {
    Ok(lineage::read_start(db, key)?.1.is_some_and(|parent| parent.session == session.as_str()))
}

/// Makes the reruns and all other workflows that have not begun one queue, in the order of their first starts. A rerun's own
/// sender is no longer known.
fn merge_queues(db: &Connection, now_ms: u64) -> Result<()> {
    let sql = "UPDATE _quirelog_workflows SET sender = ?1 WHERE sender IS NOT NULL";
    execute(db, sql, [RERUN_SENDER])?;
    // A child that joined an earlier queue may have the lowest key without having been its head.
    let sql = "UPDATE _quirelog_workflows SET wake_at_ms = \
        iif(key = (SELECT min(key) FROM _quirelog_workflows WHERE sender = ?1), coalesce(wake_at_ms, ?2), NULL) \
        WHERE sender = ?1";
    execute(db, sql, (RERUN_SENDER, Millis(now_ms))).map(drop)
}

pub(super) fn awaits_message(db: &Connection, row: &WorkflowRow) -> Result<bool> {
    Ok(row.status == Status::Paused && lifecycle::read_error(db, row.key)? == AWAITED_MESSAGE_REASON)
}

/// Call it when a message repeats the start of the workflow `row`. If the workflow has waited for that, it joins the queue of
/// `sender`. Returns the task that runs it.
pub fn start_awaiting_child(step: &Step<'_>, row: &WorkflowRow, sender: &str) -> Result<Option<Task>> {
    let db = step.get_engine_connection();
    if !awaits_message(db, row)? {
        return Ok(None);
    }
    let (sender, is_first) = lifecycle::choose_queue(db, sender)?;
    row.mark_running(db, step.now_ms())?;
    let sql = "UPDATE _quirelog_workflows SET sender = ?2, wake_at_ms = iif(?3, wake_at_ms, NULL) WHERE key = ?1";
    execute(db, sql, (row.key, sender, is_first))?;
    Ok(is_first.then_some(Task::Execute(row.key)))
}

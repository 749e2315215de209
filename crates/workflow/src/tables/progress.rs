//! Whether a workflow has executed the code that follows its last journal entry. A wait for a signal has no entry, so
//! the journal does not tell, and a version marker that is added before that wait must return 0.
//!
//! The status `waiting` proves it. When that status ends without a new entry, the position of the journal's end is stored
//! in the table of inputs, under the negated key of the workflow, where earlier releases ignore it. That row is void once
//! the journal ends elsewhere.

use quirelog_engine::error::Result;
use rusqlite::Connection;

use super::lifecycle::WorkflowRow;
use super::{execute, journal};

fn format_end_position(db: &Connection, row: &WorkflowRow) -> Result<String> {
    Ok(journal::compute_position(row.journal_key, journal::count_entries(db, row.journal_key)?).to_string())
}

pub fn mark_end_passed(db: &Connection, row: &WorkflowRow) -> Result<()> {
    let sql = "INSERT OR REPLACE INTO _quirelog_workflow_inputs VALUES (-?1, ?2)";
    execute(db, sql, (row.key, format_end_position(db, row)?)).map(drop)
}

pub fn has_passed_end(db: &Connection, row: &WorkflowRow) -> Result<bool> {
    let sql = "SELECT 1 FROM _quirelog_workflow_inputs WHERE key = -?1 AND input = ?2";
    Ok(row.is_idle() || db.prepare_cached(sql)?.exists((row.key, format_end_position(db, row)?))?)
}

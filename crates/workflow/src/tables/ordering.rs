//! What a replay needs, besides the entries, to poll concurrent branches in their first order.
//!
//! The rows are in the table of inputs, where earlier releases ignore them. A row's key is `FIRST_KEY` minus a journal
//! position. It holds the trial polls of the entry at that position, with that entry's commit time, which voids the row
//! if an earlier release moves or replaces the entry. The row for a journal's last position, which no entry has, says
//! that its unrecorded markers are replayed under `MarkerMode::Skip`.

use quirelog_engine::error::Result;
use rusqlite::{Connection, OptionalExtension};

use super::journal::{MAX_ENTRY_COUNT, compute_position};
use super::{Json, execute};
use crate::entry::StepId;

const FIRST_KEY: i64 = -(1 << 48);

fn compute_key(journal_key: i64, index: u32) -> i64 {
    FIRST_KEY - compute_position(journal_key, index)
}

/// The entry at `index` must exist.
pub fn write_trial_polls(db: &Connection, journal_key: i64, index: u32, steps: &[StepId]) -> Result<()> {
    if steps.is_empty() {
        return Ok(());
    }
    let sql = "INSERT OR REPLACE INTO _quirelog_workflow_inputs \
        SELECT ?1, json_array(committed_at_ms, json(?3)) FROM _quirelog_workflow_journal WHERE position = ?2";
    execute(db, sql, (compute_key(journal_key, index), compute_position(journal_key, index), Json(steps))).map(drop)
}

pub fn read_trial_polls(db: &Connection, journal_key: i64, index: u32) -> Result<Vec<StepId>> {
    let sql = "SELECT input ->> 1 FROM _quirelog_workflow_inputs WHERE key = ?1 \
        AND input ->> 0 = (SELECT committed_at_ms FROM _quirelog_workflow_journal WHERE position = ?2)";
    let parameters = (compute_key(journal_key, index), compute_position(journal_key, index));
    let steps = db.prepare_cached(sql)?.query_row(parameters, |row| row.get(0)).optional()?;
    Ok(steps.map_or_else(Vec::new, |Json(steps)| steps))
}

/// Deletes the rows of `indexes`.
pub fn delete_rows(db: &Connection, journal_key: i64, indexes: std::ops::RangeInclusive<u32>) -> Result<()> {
    let keys = (compute_key(journal_key, *indexes.end()), compute_key(journal_key, *indexes.start()));
    execute(db, "DELETE FROM _quirelog_workflow_inputs WHERE key BETWEEN ?1 AND ?2", keys).map(drop)
}

pub fn confirm_marker_order(db: &Connection, journal_key: i64) -> Result<()> {
    let sql = "INSERT OR IGNORE INTO _quirelog_workflow_inputs VALUES (?1, 'true')";
    execute(db, sql, [compute_key(journal_key, MAX_ENTRY_COUNT)]).map(drop)
}

pub fn is_marker_order_confirmed(db: &Connection, journal_key: i64) -> Result<bool> {
    let sql = "SELECT 1 FROM _quirelog_workflow_inputs WHERE key = ?1";
    Ok(db.prepare_cached(sql)?.exists([compute_key(journal_key, MAX_ENTRY_COUNT)])?)
}

//! Ends the backoffs of a workflow's `run` steps early. See journal/workflow-inspection.md.
//!
//! The entry of a failed attempt has the time of the next one, which workflow code never sees. Setting it to 0 is therefore all
//! that a later owner needs. An executor that has read the old times learns of the change from a notice: an inbox row that no
//! step awaits, and that lists those times. So a notice that is read late ends no later backoff.

use std::collections::BTreeSet;

use quirelog_engine::error::Result;
use rusqlite::Connection;

use super::journal::{MAX_ENTRY_COUNT, compute_position};
use super::lifecycle::WorkflowRow;
use super::{Json, Millis, execute, inbox};

const NOTICE_NAME: &str = "backoffs:";

/// Makes the next attempts due. Returns false, and changes nothing, if no backoff lasts beyond `now_ms`.
pub fn end_backoffs(db: &Connection, row: &WorkflowRow, now_ms: u64) -> Result<bool> {
    let sql = "SELECT position, CAST(error -> 'retry_at_ms' AS TEXT) FROM _quirelog_workflow_journal \
        WHERE position BETWEEN ?1 AND ?2 AND kind = 'run' AND error ->> 'retry_at_ms' > ?3";
    let [first_position, last_position] = [0, MAX_ENTRY_COUNT].map(|index| compute_position(row.journal_key, index));
    let (positions, end_times): (Vec<i64>, Vec<String>) = db
        .prepare_cached(sql)?
        .query_map((first_position, last_position, Millis(now_ms)), |row| <(i64, String)>::try_from(row))?
        .collect::<rusqlite::Result<_>>()?;
    if positions.is_empty() {
        return Ok(false);
    }
    for position in positions {
        let sql =
            "UPDATE _quirelog_workflow_journal SET error = json_set(error, '$.retry_at_ms', 0) WHERE position = ?1";
        execute(db, sql, [position])?;
    }
    inbox::insert_row(db, row.key, NOTICE_NAME, &Ok(format!("[{}]", end_times.join(","))), now_ms).map(|()| true)
}

/// Ends the backoffs that last until one of `end_times_ms`. Their steps were dropped, which no entry shows, so `end_backoffs`
/// would report an attempt that never begins.
pub fn clear_backoffs(db: &Connection, row: &WorkflowRow, end_times_ms: &BTreeSet<u64>) -> Result<()> {
    let sql = "UPDATE _quirelog_workflow_journal SET error = json_set(error, '$.retry_at_ms', 0) \
        WHERE position BETWEEN ?1 AND ?2 AND kind = 'run' AND error ->> 'retry_at_ms' IN (SELECT value FROM json_each(?3))";
    let [first_position, last_position] = [0, MAX_ENTRY_COUNT].map(|index| compute_position(row.journal_key, index));
    execute(db, sql, (first_position, last_position, Json(end_times_ms))).map(drop)
}

/// Deletes the workflow's notices, and returns the times at which their backoffs would have ended.
pub fn take_notices(db: &Connection, key: i64) -> Result<BTreeSet<u64>> {
    let mut end_times_ms = BTreeSet::new();
    while let Some(sequence) = inbox::find_oldest_row(db, key, NOTICE_NAME)? {
        // An imported row may hold any JSON, and the journal has the new times in any case.
        let json = inbox::take_row(db, sequence)?.unwrap_or_default();
        end_times_ms.extend(serde_json::from_str::<Vec<u64>>(&json).unwrap_or_default());
    }
    Ok(end_times_ms)
}

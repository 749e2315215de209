//! Reads of the workflow tables for clients.

use quirelog_engine::error::Result;
use quirelog_engine::session::Step;
use rusqlite::{Connection, Row};
use serde_json::value::RawValue;

use super::{Json, Millis, build_corruption_error, journal, query_page};
use crate::context::convert_to_timestamp;
use crate::status::{JournalPage, WorkflowPage};
use crate::{JournalEntry, Status, Wait, WaitKind, WorkflowInfo};

macro_rules! select_info {
    ($output:literal, $condition:literal) => {
        concat!(
            "SELECT id, name, status, error, cancellation > 0, created_at_ms, wake_at_ms, key, ",
            $output,
            // The index of statuses lacks these columns, so they are read only where they can be set.
            ", CASE status WHEN 'waiting' THEN output END, CASE status WHEN 'waiting' THEN deferred_at_ms END",
            " FROM _quirelog_workflows WHERE ",
            $condition
        )
    };
}

fn convert_row(row: &Row<'_>, is_held: bool) -> rusqlite::Result<WorkflowInfo> {
    let status: Status = row.get(2)?;
    let (wake_at, deferred_at): (Option<Millis>, Option<Millis>) = (row.get(6)?, row.get(10)?);
    let waiting_for = match status {
        _ if is_held && status.is_active() => vec![Wait { kind: WaitKind::Release, name: row.get(1)? }],
        Status::Running if wake_at.is_none() => vec![Wait { kind: WaitKind::Predecessor, name: row.get(1)? }],
        // The column is only informative, so a value that does not decode must not fail the request.
        _ if let Ok(Json(waits)) = row.get(9) => waits,
        _ if deferred_at.is_some() => vec![Wait { kind: WaitKind::Code, name: row.get(1)? }],
        _ => Vec::new(),
    };
    let wake_at = wake_at.filter(|_| status == Status::Waiting);
    Ok(WorkflowInfo {
        id: row.get(0)?,
        name: row.get(1)?,
        status,
        output: row.get::<_, Option<Json<_>>>(8)?.map(|output| output.0),
        error: row.get(3)?,
        waiting_for,
        is_cancel_requested: row.get(4)?,
        created_at: convert_to_timestamp(row.get::<_, Millis>(5)?.0),
        wake_at: wake_at.map(|time| convert_to_timestamp(time.0)),
        is_started: None,
    })
}

pub fn read_workflow(step: &Step<'_>, key: i64) -> Result<WorkflowInfo> {
    Ok(step
        .get_engine_connection()
        .prepare_cached(select_info!("CASE status WHEN 'completed' THEN output END", "key = ?1"))?
        .query_row([key], |row| convert_row(row, step.summary().is_held()))?)
}

/// Lists workflows in the order in which they were started. An empty `name` matches all.
pub fn list_workflows(
    step: &Step<'_>,
    status: Option<Status>,
    name: &str,
    after_key: i64,
    limit: u32,
) -> Result<WorkflowPage> {
    let sql = match status {
        // The literal conditions select the partial indexes.
        Some(Status::Completed) => {
            select_info!(
                "NULL",
                "status = 'completed' AND key > ?2 AND +id IS NOT NULL AND ?4 IN ('', name) ORDER BY key LIMIT ?3"
            )
        }
        Some(_) => select_info!(
            "NULL",
            "status != 'completed' AND status = ?1 AND key > ?2 AND +id IS NOT NULL AND ?4 IN ('', name) ORDER BY key LIMIT ?3"
        ),
        None => select_info!(
            "NULL",
            "?1 IS NULL AND key > ?2 AND +id IS NOT NULL AND ?4 IN ('', name) ORDER BY key LIMIT ?3"
        ),
    };
    let (db, is_held) = (step.get_engine_connection(), step.summary().is_held());
    let list_after = |key: i64, limit| {
        query_page(db, sql, (status, key, limit, name), |row| Ok((row.get(7)?, convert_row(row, is_held)?)))
    };
    let rows: Vec<(i64, WorkflowInfo)> = list_after(after_key, limit)?;
    let next_cursor = match rows.last() {
        Some(&(last_key, _)) if !list_after(last_key, 1)?.is_empty() => Some(last_key.to_string()),
        _ => None,
    };
    Ok(WorkflowPage { workflows: rows.into_iter().map(|(_, workflow)| workflow).collect(), next_cursor })
}

pub fn list_journal(db: &Connection, journal_key: i64, first_index: u32, limit: u32) -> Result<JournalPage> {
    let mut entries = Vec::new();
    for stored in journal::read_entries(db, journal_key, first_index, limit)? {
        let (output, error) = match stored.entry.outcome {
            Ok(json) => (Some(RawValue::from_string(json).map_err(build_corruption_error)?), None),
            Err(error) => (None, Some(error.to_string())),
        };
        let (name, kind) = (stored.entry.step.name.to_string(), stored.entry.step.kind);
        let committed_at = convert_to_timestamp(stored.committed_at_ms);
        entries.push(JournalEntry { index: stored.index, name, kind, output, error, committed_at });
    }
    let next_index = first_index + entries.len() as u32;
    let next_cursor = (next_index < journal::count_entries(db, journal_key)?).then(|| next_index.to_string());
    Ok(JournalPage { entries, next_cursor })
}

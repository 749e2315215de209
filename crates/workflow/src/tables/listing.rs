//! Reads of the workflow tables for clients.

use quirelog_api::workflow::WorkflowListOptions;
use quirelog_engine::error::Result;
use quirelog_engine::session::Step;
use rusqlite::{Connection, Row};
use serde_json::value::RawValue;

use super::{Json, Millis, build_corruption_error, journal, lifecycle, lineage, ordering, query_page, query_value};
use crate::time::convert_to_timestamp;
use crate::{JournalEntry, Status, Wait, WaitKind, WorkflowInfo};
use crate::{JournalPage, WorkflowPage};

/// `?1` is the last key of journal version 1.
macro_rules! select_info {
    ($output:literal, $condition:expr) => {
        concat!(
            "SELECT id, name, status, error, cancellation > 0, created_at_ms, wake_at_ms, key, ",
            $output,
            // The index of statuses lacks these columns, so they are read only where they can be set.
            ", CASE status WHEN 'waiting' THEN output END, CASE status WHEN 'waiting' THEN deferred_at_ms END",
            ", CASE WHEN key <= ?1 AND journal_key <= ?1 THEN journal_key END AS version_1_key",
            " FROM _quirelog_workflows WHERE ",
            $condition
        )
    };
}

/// Returns the journal's key too, if it has version 1.
fn convert_row(row: &Row<'_>, is_held: bool) -> rusqlite::Result<(WorkflowInfo, Option<i64>)> {
    let status: Status = row.get(2)?;
    let (wake_at, deferred_at): (Option<Millis>, Option<Millis>) = (row.get(6)?, row.get(10)?);
    let waiting_for = match status {
        _ if is_held && status.is_active() => vec![Wait::new(WaitKind::Release, row.get(1)?)],
        Status::Running if wake_at.is_none() => vec![Wait::new(WaitKind::Predecessor, row.get(1)?)],
        // The column is only informative, so a value that does not decode must not fail the request.
        _ if let Ok(Json(waits)) = row.get(9) => waits,
        _ if deferred_at.is_some() => vec![Wait::new(WaitKind::Code, row.get(1)?)],
        _ => Vec::new(),
    };
    let wake_at = wake_at.filter(|time| status == Status::Waiting && time.0 != lifecycle::WORKER_WAKE_AT_MS);
    let version_1_key: Option<i64> = row.get(11)?;
    let workflow = WorkflowInfo {
        id: row.get(0)?,
        name: row.get(1)?,
        status,
        output: row.get::<_, Option<Json<_>>>(8)?.map(|output| output.0),
        error: row.get(3)?,
        waiting_for,
        is_cancel_requested: row.get(4)?,
        created_at: convert_to_timestamp(row.get::<_, Millis>(5)?.0),
        wake_at: wake_at.map(|time| convert_to_timestamp(time.0)),
        journal_version: if version_1_key.is_some() { 1 } else { 2 },
        warning: None,
        is_started: None,
        parent: None,
        token_name: None,
        input: None,
    };
    Ok((workflow, version_1_key))
}

fn add_warning(db: &Connection, (workflow, version_1_key): (WorkflowInfo, Option<i64>)) -> Result<WorkflowInfo> {
    let warning = version_1_key.map_or(Ok(None), |key| ordering::find_violation(db, key))?;
    Ok(WorkflowInfo { warning, ..workflow })
}

pub fn read_workflow(step: &Step<'_>, key: i64) -> Result<WorkflowInfo> {
    let (db, is_held) = (step.get_engine_connection(), step.summary().is_held());
    let mut statement = db.prepare_cached(select_info!("CASE status WHEN 'completed' THEN output END", "key = ?2"))?;
    let row = statement.query_row([journal::read_last_version_1_key(db)?, key], |row| convert_row(row, is_held))?;
    let (token_name, parent) = lineage::read_start(db, key)?;
    Ok(WorkflowInfo { token_name, parent, ..add_warning(db, row)? })
}

pub fn read_input(db: &Connection, key: i64) -> Result<Box<RawValue>> {
    query_value(db, "SELECT input FROM _quirelog_workflow_inputs WHERE key = ?1", [key]).map(|Json(input)| input)
}

/// Lists the workflows that match `filter`, in the order in which they were started.
pub fn list_workflows(
    step: &Step<'_>,
    filter: &WorkflowListOptions,
    after_key: i64,
    limit: u32,
) -> Result<WorkflowPage> {
    macro_rules! select_page {
        ($status_condition:literal) => {
            select_info!(
                "NULL",
                concat!(
                    $status_condition,
                    " AND key > ?3 AND +id IS NOT NULL AND ?4 IN ('', name) AND (?5 IS NULL OR \
                     (+status NOT IN ('completed', 'cancelled') AND ?5 = iif(version_1_key IS NULL, 2, 1))) ORDER BY key LIMIT ?6"
                )
            )
        };
    }
    let sql = match filter.status {
        // The literal conditions select the partial indexes.
        Some(Status::Completed) => select_page!("status = 'completed'"),
        Some(_) => select_page!("status != 'completed' AND status = ?2"),
        None => select_page!("?2 IS NULL"),
    };
    let (db, is_held) = (step.get_engine_connection(), step.summary().is_held());
    let last_version_1_key = journal::read_last_version_1_key(db)?;
    let list_after = |key: i64, limit| {
        let parameters = (last_version_1_key, filter.status, key, &filter.name, filter.journal_version, limit);
        query_page(db, sql, parameters, |row| Ok((row.get::<_, i64>(7)?, convert_row(row, is_held)?)))
    };
    let rows = list_after(after_key, limit)?;
    let next_cursor = match rows.last() {
        Some(&(last_key, _)) if !list_after(last_key, 1)?.is_empty() => Some(last_key.to_string()),
        _ => None,
    };
    Ok(WorkflowPage {
        workflows: rows.into_iter().map(|(_, row)| add_warning(db, row)).collect::<Result<_>>()?,
        next_cursor,
    })
}

/// Returns every workflow that has not completed, each with its key, in the order in which they were started.
pub fn list_incomplete(step: &Step<'_>) -> Result<Vec<(i64, WorkflowInfo)>> {
    let (db, is_held) = (step.get_engine_connection(), step.summary().is_held());
    let mut statement =
        db.prepare_cached(select_info!("NULL", "status != 'completed' AND +id IS NOT NULL ORDER BY +key"))?;
    let rows = statement
        .query_map([journal::read_last_version_1_key(db)?], |row| Ok((row.get(7)?, convert_row(row, is_held)?)))?;
    rows.map(|row| row.map_err(Into::into).and_then(|(key, row)| Ok((key, add_warning(db, row)?)))).collect()
}

/// Returns the status and name of up to `limit` of the completed workflows, or of the others.
pub fn list_names(db: &Connection, is_completed: bool, limit: usize) -> Result<Vec<(Status, String)>> {
    // The literal conditions select the partial indexes.
    let sql = match is_completed {
        true => {
            "SELECT status, name FROM _quirelog_workflows WHERE status = 'completed' AND +id IS NOT NULL LIMIT ?1 + 0"
        }
        false => {
            "SELECT status, name FROM _quirelog_workflows WHERE status != 'completed' AND +id IS NOT NULL LIMIT ?1 + 0"
        }
    };
    Ok(db.prepare_cached(sql)?.query_map([limit as i64], |row| row.try_into())?.collect::<Result<_, _>>()?)
}

pub fn list_journal(db: &Connection, journal_key: i64, first_index: u32, limit: u32) -> Result<JournalPage> {
    let mut entries = Vec::new();
    let stored_entries = journal::read_entries(db, journal::find_journal(db, journal_key)?, first_index, limit)?;
    let next_index = first_index + stored_entries.len() as u32;
    let mut targets = lineage::list_targets(db, journal_key, first_index..next_index)?;
    for stored in stored_entries {
        let (output, error) = match stored.entry.outcome {
            Ok(json) => (Some(RawValue::from_string(json).map_err(build_corruption_error)?), None),
            Err(error) => (None, Some(error.to_string())),
        };
        let (name, kind) = (stored.entry.step.name.to_string(), stored.entry.step.kind);
        let committed_at = convert_to_timestamp(stored.committed_at_ms);
        entries.push(JournalEntry {
            index: stored.index,
            branch: stored.entry.step.branch.as_str().into(),
            name,
            kind,
            output,
            error,
            committed_at,
            session: targets.remove(&stored.index),
        });
    }
    let next_cursor = (next_index < journal::count_entries(db, journal_key)?).then(|| next_index.to_string());
    Ok(JournalPage { entries, next_cursor })
}

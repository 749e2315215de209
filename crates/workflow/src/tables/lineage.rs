//! What started a workflow, and which workflows it has started. Only clients read these columns, so no replay depends on them.
//! See journal/workflow-inspection.md.

use std::collections::BTreeMap;
use std::ops::Range;

use quirelog_api::workflow_tree::{ChildPage, WorkflowChild};
use quirelog_engine::error::Result;
use quirelog_format::SessionId;
use rusqlite::Connection;

use super::journal::{self, MAX_ENTRY_COUNT, compute_position};
use super::lifecycle::{self, WorkflowRow};
use super::{Json, calls, execute, schema};
use crate::{EntryKind, WorkflowParent};

/// The most journal entries that one page of children reads.
const MAX_SCANNED_ENTRY_COUNT: u32 = 100_000;

pub(super) fn record_start(
    db: &Connection,
    key: i64,
    token_name: Option<&str>,
    parent: Option<&WorkflowParent>,
) -> Result<()> {
    if token_name.is_none() && parent.is_none() {
        return Ok(());
    }
    schema::ensure_lineage_columns(db)?;
    let sql = "UPDATE _quirelog_workflows SET token_name = ?2, parent = ?3 WHERE key = ?1";
    execute(db, sql, (key, token_name, parent.map(Json))).map(drop)
}

/// Returns the name of the token and the parent. Earlier releases stored only the session of a caller.
pub(super) fn read_start(db: &Connection, key: i64) -> Result<(Option<String>, Option<WorkflowParent>)> {
    if schema::read_version(db)?.has_lineage_columns {
        let sql = "SELECT token_name, parent FROM _quirelog_workflows WHERE key = ?1";
        let (token_name, parent): (Option<String>, Option<Json<_>>) =
            db.prepare_cached(sql)?.query_row([key], |row| row.try_into())?;
        if token_name.is_some() || parent.is_some() {
            return Ok((token_name, parent.map(|parent| parent.0)));
        }
    }
    let caller = lifecycle::find_caller(db, key)?;
    Ok((None, caller.map(|caller| WorkflowParent { session: caller.session.to_string(), id: None })))
}

/// Adds `target` to the journal entry at `index`, which has sent a message.
pub fn record_target(db: &Connection, journal_key: i64, index: u32, target: &SessionId) -> Result<()> {
    schema::ensure_lineage_columns(db)?;
    let sql = "UPDATE _quirelog_workflow_journal SET target = ?2 WHERE position = ?1";
    execute(db, sql, (compute_position(journal_key, index), target.as_str())).map(drop)
}

/// Returns the recorded targets of the journal entries at `indexes`, by index.
pub(super) fn list_targets(db: &Connection, journal_key: i64, indexes: Range<u32>) -> Result<BTreeMap<u32, String>> {
    if !schema::read_version(db)?.has_lineage_columns {
        return Ok(BTreeMap::new());
    }
    let sql = "SELECT position & ?3, target FROM _quirelog_workflow_journal \
        WHERE position >= ?1 AND position < ?2 AND target IS NOT NULL";
    let [start, end] = [indexes.start, indexes.end].map(|index| compute_position(journal_key, index));
    let mut statement = db.prepare_cached(sql)?;
    Ok(statement.query_map((start, end, MAX_ENTRY_COUNT), |row| row.try_into())?.collect::<rusqlite::Result<_>>()?)
}

/// Lists at most `limit` children of the current run of `parent`, from the journal entry at `first_index`.
pub fn list_children(
    db: &Connection,
    parent: &WorkflowRow,
    lists_only_awaited: bool,
    first_index: u32,
    limit: u32,
) -> Result<ChildPage> {
    macro_rules! select_children {
        ($target:literal) => {
            concat!(
                "SELECT position & ?3, kind, name, output, ",
                $target,
                " FROM _quirelog_workflow_journal WHERE position >= ?1 AND position < ?2 \
                AND kind IN ('send', 'call') AND error IS NULL ORDER BY position"
            )
        };
    }
    // A failed workflow keeps its calls for a retry.
    let is_finished = parent.status.is_finished();
    let has_awaited_calls = !is_finished && calls::has_calls(db, parent.key)?;
    let mut page = ChildPage::default();
    if lists_only_awaited && !has_awaited_calls {
        return Ok(page);
    }
    let entry_count = journal::count_entries(db, parent.journal_key)?;
    let end_index = first_index.saturating_add(MAX_SCANNED_ENTRY_COUNT).min(entry_count);
    page.next_cursor = (end_index < entry_count).then(|| end_index.to_string());

    let has_targets = schema::read_version(db)?.has_lineage_columns;
    let mut statement =
        db.prepare_cached(if has_targets { select_children!("target") } else { select_children!("NULL") })?;
    let [start, end] = [first_index, end_index].map(|index| compute_position(parent.journal_key, index));
    for row in statement.query_map((start, end, MAX_ENTRY_COUNT), |row| row.try_into())? {
        let (index, kind, name, Json(id), target): (u32, EntryKind, String, Json<String>, Option<String>) = row?;
        let is_call = kind == EntryKind::Call;
        let awaited_target = if is_call && has_awaited_calls { calls::find_target(db, parent.key, &id)? } else { None };
        // Release 0.1.0 had no table of calls, so only for an entry with a target does a missing row prove a reply.
        let is_known = awaited_target.is_some() || target.is_some() || !is_call || is_finished;
        let is_awaited = is_known.then_some(awaited_target.is_some());
        if lists_only_awaited && is_awaited != Some(true) {
            continue;
        }
        if page.children.len() == limit as usize {
            page.next_cursor = Some(index.to_string());
            break;
        }
        page.children.push(WorkflowChild { index, kind, session: target.or(awaited_target), id, name, is_awaited });
    }
    Ok(page)
}

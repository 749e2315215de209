//! Workflow journals. An entry's row id is its journal's key followed by its index, so each journal is contiguous.

use quirelog_engine::error::Result;
use rusqlite::Connection;

use super::{Json, Millis, execute, ordering, query_page, read_outcome};
use crate::entry::{Entry, EntryKind, StepId};

const INDEX_BITS: u32 = 24;
pub const MAX_ENTRY_COUNT: u32 = (1 << INDEX_BITS) - 1;

pub struct StoredEntry {
    pub index: u32,
    pub committed_at_ms: u64,
    pub entry: Entry,
}

pub(super) fn compute_position(journal_key: i64, index: u32) -> i64 {
    journal_key << INDEX_BITS | i64::from(index.min(MAX_ENTRY_COUNT))
}

pub fn append_entry(
    db: &Connection,
    journal_key: i64,
    index: u32,
    entry: &Entry,
    now_ms: u64,
    is_rollback_possible: bool,
) -> Result<()> {
    let StepId { kind, name, occurrence } = &entry.step;
    let (error, output) = (entry.outcome.as_ref().err().map(Json), entry.outcome.as_ref().ok());
    let row = (compute_position(journal_key, index), kind, name, occurrence, Millis(now_ms), error, output);
    let sql = "INSERT INTO _quirelog_workflow_journal(position, kind, name, occurrence, committed_at_ms, error, output) \
        VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7)";
    execute(db, sql, row)?;
    ordering::record_trial_polls(db, journal_key, index, entry, is_rollback_possible)
}

pub fn count_entries(db: &Connection, journal_key: i64) -> Result<u32> {
    let sql =
        "SELECT coalesce(max(position) - ?1 + 1, 0) FROM _quirelog_workflow_journal WHERE position BETWEEN ?1 AND ?2";
    super::query_value(db, sql, (compute_position(journal_key, 0), compute_position(journal_key, MAX_ENTRY_COUNT)))
}

pub fn count_bytes(db: &Connection, journal_key: i64) -> Result<usize> {
    let sql = "SELECT total(octet_length(output)) FROM _quirelog_workflow_journal WHERE position BETWEEN ?1 AND ?2";
    let range = (compute_position(journal_key, 0), compute_position(journal_key, MAX_ENTRY_COUNT));
    super::query_value(db, sql, range).map(|size_bytes: f64| size_bytes as usize)
}

/// Deletes the entries from `first_index` on, and keeps the journal ready for new ones.
pub fn truncate_journal(db: &Connection, journal_key: i64, first_index: u32) -> Result<()> {
    let last_index = count_entries(db, journal_key)?.saturating_sub(1);
    let range = (compute_position(journal_key, first_index), compute_position(journal_key, last_index));
    execute(db, "DELETE FROM _quirelog_workflow_journal WHERE position BETWEEN ?1 AND ?2", range)?;
    ordering::delete_rows(db, journal_key, first_index..=last_index)
}

/// Returns at most `limit` entries, starting at `first_index`. It returns fewer if they are large.
pub fn read_entries(db: &Connection, journal_key: i64, first_index: u32, limit: u32) -> Result<Vec<StoredEntry>> {
    let sql = "SELECT position & ?3, committed_at_ms, kind, name, occurrence, error, output \
        FROM _quirelog_workflow_journal WHERE position >= ?1 AND position < ?2 ORDER BY position";
    let start = compute_position(journal_key, first_index);
    let end = compute_position(journal_key, first_index.saturating_add(limit));
    query_page(db, sql, (start, end, MAX_ENTRY_COUNT), |row| {
        let step = StepId { kind: row.get(2)?, name: row.get(3)?, occurrence: row.get(4)? };
        let entry = Entry { step, outcome: read_outcome(row, 5)?, trial_polls: Vec::new() };
        Ok(StoredEntry { index: row.get(0)?, committed_at_ms: row.get::<_, Millis>(1)?.0, entry })
    })
}

/// As `read_entries`, but with the trial polls, and the page does not end between two markers. A replay must know all
/// the markers that follow an entry before it runs the code that follows it.
pub fn read_replay_page(db: &Connection, journal_key: i64, first_index: u32, limit: u32) -> Result<Vec<StoredEntry>> {
    let mut page = read_entries(db, journal_key, first_index, limit)?;
    while let Some(last) = page.last().filter(|last| last.entry.step.kind == EntryKind::Version) {
        let next_entry = read_entries(db, journal_key, last.index + 1, 1)?.pop();
        let Some(next_entry) = next_entry else { break };
        page.push(next_entry);
    }
    let is_exact = ordering::is_exact(db, journal_key)?;
    for StoredEntry { index, entry, .. } in &mut page {
        entry.trial_polls = ordering::read_trial_polls(db, journal_key, *index, &entry.step, is_exact)?;
    }
    Ok(page)
}

/// Deletes at most `limit` entries from the end of a journal, and returns their number.
pub fn delete_entries(db: &Connection, journal_key: i64, limit: u32) -> Result<u32> {
    let entry_count = count_entries(db, journal_key)?;
    let kept_count = entry_count.saturating_sub(limit);
    let range = (compute_position(journal_key, kept_count), compute_position(journal_key, entry_count));
    execute(db, "DELETE FROM _quirelog_workflow_journal WHERE position >= ?1 AND position < ?2", range)?;
    ordering::delete_rows(db, journal_key, kept_count..=MAX_ENTRY_COUNT)?;
    Ok(entry_count - kept_count)
}

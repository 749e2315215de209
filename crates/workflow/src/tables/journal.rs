//! Workflow journals. An entry's row id is its journal's key followed by its index, so each journal is contiguous.

use quirelog_engine::error::Result;
use rusqlite::Connection;

use super::{Json, Millis, execute, ordering, query_page, query_value, read_outcome, schema};
use crate::entry::{Entry, EntryKind, StepId};

const INDEX_BITS: u32 = 24;
pub const MAX_ENTRY_COUNT: u32 = (1 << INDEX_BITS) - 1;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum JournalVersion {
    /// Steps are counted across all branches, and `ordering` has the polls.
    One = 1,
    /// Steps have branch paths and argument hashes.
    Two = 2,
}

#[derive(Clone, Copy)]
pub struct Journal {
    pub key: i64,
    pub version: JournalVersion,
}

/// The journals with higher keys have version 2.
pub fn read_last_version_1_key(db: &Connection) -> Result<i64> {
    match schema::read_version(db)?.has_added_columns {
        true => query_value(db, "SELECT last_version_1_key FROM _quirelog_workflow_state", []),
        false => Ok(i64::MAX),
    }
}

pub fn find_journal(db: &Connection, key: i64) -> Result<Journal> {
    let version = if key <= read_last_version_1_key(db)? { JournalVersion::One } else { JournalVersion::Two };
    Ok(Journal { key, version })
}

pub struct StoredEntry {
    pub index: u32,
    pub committed_at_ms: u64,
    pub entry: Entry,
}

pub(super) fn compute_position(journal_key: i64, index: u32) -> i64 {
    journal_key << INDEX_BITS | i64::from(index.min(MAX_ENTRY_COUNT))
}

pub fn append_entry(db: &Connection, journal: Journal, index: u32, entry: &Entry, now_ms: u64) -> Result<()> {
    let StepId { branch, kind, name, occurrence } = &entry.step;
    let (error, output) = (entry.outcome.as_ref().err().map(Json), entry.outcome.as_ref().ok());
    let (position, time) = (compute_position(journal.key, index), Millis(now_ms));
    if journal.version == JournalVersion::One {
        let sql = "INSERT INTO _quirelog_workflow_journal(position, kind, name, occurrence, committed_at_ms, error, output) \
            VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7)";
        execute(db, sql, (position, kind, name, occurrence, time, error, output))?;
        return ordering::record_trial_polls(db, journal.key, index, entry);
    }
    let branch = (!branch.is_root()).then(|| branch.as_str());
    let row = (position, kind, name, occurrence, time, error, output, branch, entry.argument_hash);
    let sql = "INSERT INTO _quirelog_workflow_journal \
        (position, kind, name, occurrence, committed_at_ms, error, output, branch, argument_hash) \
        VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, ?9)";
    execute(db, sql, row).map(drop)
}

pub fn count_entries(db: &Connection, journal_key: i64) -> Result<u32> {
    let sql =
        "SELECT coalesce(max(position) - ?1 + 1, 0) FROM _quirelog_workflow_journal WHERE position BETWEEN ?1 AND ?2";
    query_value(db, sql, (compute_position(journal_key, 0), compute_position(journal_key, MAX_ENTRY_COUNT)))
}

pub fn count_bytes(db: &Connection, journal_key: i64) -> Result<usize> {
    let sql = "SELECT total(octet_length(output)) FROM _quirelog_workflow_journal WHERE position BETWEEN ?1 AND ?2";
    let range = (compute_position(journal_key, 0), compute_position(journal_key, MAX_ENTRY_COUNT));
    query_value(db, sql, range).map(|size_bytes: f64| size_bytes as usize)
}

/// Deletes the entries from `first_index` on, and keeps the journal ready for new ones.
pub fn truncate_journal(db: &Connection, journal_key: i64, first_index: u32) -> Result<()> {
    let last_index = count_entries(db, journal_key)?.saturating_sub(1);
    let range = (compute_position(journal_key, first_index), compute_position(journal_key, last_index));
    execute(db, "DELETE FROM _quirelog_workflow_journal WHERE position BETWEEN ?1 AND ?2", range)?;
    ordering::delete_rows(db, journal_key, first_index..=last_index)
}

/// Returns at most `limit` entries, starting at `first_index`. It returns fewer if they are large.
pub fn read_entries(db: &Connection, journal: Journal, first_index: u32, limit: u32) -> Result<Vec<StoredEntry>> {
    macro_rules! select_entries {
        ($version_2_columns:literal) => {
            concat!(
                "SELECT position & ?3, committed_at_ms, kind, name, occurrence, error, output, ",
                $version_2_columns,
                " FROM _quirelog_workflow_journal WHERE position >= ?1 AND position < ?2 ORDER BY position"
            )
        };
    }
    let sql = match journal.version {
        JournalVersion::One => select_entries!("'', NULL"),
        JournalVersion::Two => select_entries!("coalesce(branch, ''), argument_hash"),
    };
    let start = compute_position(journal.key, first_index);
    let end = compute_position(journal.key, first_index.saturating_add(limit));
    query_page(db, sql, (start, end, MAX_ENTRY_COUNT), |row| {
        let branch = row.get::<_, String>(7)?.as_str().into();
        let step = StepId { branch, kind: row.get(2)?, name: row.get(3)?, occurrence: row.get(4)? };
        let entry = Entry { step, outcome: read_outcome(row, 5)?, argument_hash: row.get(8)?, trial_polls: Vec::new() };
        Ok(StoredEntry { index: row.get(0)?, committed_at_ms: row.get::<_, Millis>(1)?.0, entry })
    })
}

/// As `read_entries`. In version 1 the entries have their trial polls, and the page does not end between two markers: that
/// replay must know all the markers that follow an entry before it runs the code that follows it.
pub fn read_replay_page(db: &Connection, journal: Journal, first_index: u32, limit: u32) -> Result<Vec<StoredEntry>> {
    let mut page = read_entries(db, journal, first_index, limit)?;
    if journal.version == JournalVersion::Two {
        return Ok(page);
    }
    while let Some(last) = page.last().filter(|last| last.entry.step.kind == EntryKind::Version) {
        let next_entry = read_entries(db, journal, last.index + 1, 1)?.pop();
        let Some(next_entry) = next_entry else { break };
        page.push(next_entry);
    }
    let is_exact = ordering::is_exact(db, journal.key)?;
    for StoredEntry { index, entry, .. } in &mut page {
        entry.trial_polls = ordering::read_trial_polls(db, journal.key, *index, &entry.step, is_exact)?;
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

//! What a replay of journal version 1 needs, besides the entries, to poll concurrent branches in their first order.
//!
//! The rows are in the table of inputs, where earlier releases ignore them. A row's key is `FIRST_KEY` minus a journal
//! position. It holds the trial polls of the entry at that position, with that entry's commit time, which voids the row
//! if an earlier release moves or replaces the entry. The row for a journal's last position, which no entry has, says
//! that its unrecorded markers are replayed under `MarkerMode::Skip`.
//!
//! If that row is `EXACT_JOURNAL`, all trial polls of the journal are known. An entry without a row then had the one poll
//! that the executor needs to complete its step.
//!
//! The row for the position before the last is a JSON object with the `Overrides`. Only a cancellation can replace it.

use std::ops::RangeInclusive;

use quirelog_engine::error::Result;
use rusqlite::{Connection, OptionalExtension};
use serde::{Deserialize, Serialize};

use super::journal::{MAX_ENTRY_COUNT, compute_position, count_entries};
use super::{Json, execute};
use crate::entry::{Entry, StepId};
use crate::version_1::{AMBIGUOUS_ORDER_REASON, JournalOrder, TrialPoll, UNKNOWN_POLL_COUNT_REASON, needs_trial_poll};

const FIRST_KEY: i64 = -(1 << 48);
const EXACT_JOURNAL: &str = r#""exact""#;

/// What the executions of a run have found. Release 0.3.0 stored further fields, which are ignored.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct Overrides {
    /// The number of entries at the last pause with `UNKNOWN_POLL_COUNT_REASON`. A `resume` accepts their replay order.
    confirmed_entry_count: u32,
    /// Why the code would pause a run of journal version 2.
    violation: Option<String>,
}

fn compute_key(journal_key: i64, index: u32) -> i64 {
    FIRST_KEY - compute_position(journal_key, index)
}

/// The trial polls of an entry that has no row.
fn list_implied_polls(step: &StepId, is_exact: bool) -> Vec<TrialPoll> {
    let is_polled = is_exact && needs_trial_poll(step.kind);
    Vec::from_iter(is_polled.then(|| step.clone().into()))
}

/// Stores the trial polls of the new `entry`, which must exist at `index`.
pub fn record_trial_polls(db: &Connection, journal_key: i64, index: u32, entry: &Entry) -> Result<()> {
    let Entry { step, trial_polls: polls, .. } = entry;
    if (polls.is_empty() && !needs_trial_poll(step.kind))
        || *polls == list_implied_polls(step, is_exact(db, journal_key)?)
    {
        return Ok(());
    }
    let sql = "INSERT OR REPLACE INTO _quirelog_workflow_inputs \
        SELECT ?1, json_array(committed_at_ms, json(?3)) FROM _quirelog_workflow_journal WHERE position = ?2";
    execute(db, sql, (compute_key(journal_key, index), compute_position(journal_key, index), Json(polls))).map(drop)
}

pub fn read_trial_polls(
    db: &Connection,
    journal_key: i64,
    index: u32,
    step: &StepId,
    is_exact: bool,
) -> Result<Vec<TrialPoll>> {
    let sql = "SELECT input ->> 1 FROM _quirelog_workflow_inputs WHERE key = ?1 \
        AND input ->> 0 = (SELECT committed_at_ms FROM _quirelog_workflow_journal WHERE position = ?2)";
    let parameters = (compute_key(journal_key, index), compute_position(journal_key, index));
    let polls = db.prepare_cached(sql)?.query_row(parameters, |row| row.get(0)).optional()?;
    Ok(polls.map_or_else(|| list_implied_polls(step, is_exact), |Json(polls)| polls))
}

/// The journal must be empty. This confirms its marker order too.
pub fn mark_exact(db: &Connection, journal_key: i64) -> Result<()> {
    let sql =
        "INSERT INTO _quirelog_workflow_inputs VALUES (?1, ?2) ON CONFLICT DO UPDATE SET input = ?2 WHERE input != ?2";
    execute(db, sql, (compute_key(journal_key, MAX_ENTRY_COUNT), EXACT_JOURNAL)).map(drop)
}

pub fn is_exact(db: &Connection, journal_key: i64) -> Result<bool> {
    let sql = "SELECT 1 FROM _quirelog_workflow_inputs WHERE key = ?1 AND input = ?2";
    Ok(db.prepare_cached(sql)?.exists((compute_key(journal_key, MAX_ENTRY_COUNT), EXACT_JOURNAL))?)
}

/// Deletes the rows of `indexes`.
pub fn delete_rows(db: &Connection, journal_key: i64, indexes: RangeInclusive<u32>) -> Result<()> {
    let keys = (compute_key(journal_key, *indexes.end()), compute_key(journal_key, *indexes.start()));
    execute(db, "DELETE FROM _quirelog_workflow_inputs WHERE key BETWEEN ?1 AND ?2", keys).map(drop)
}

pub fn confirm_marker_order(db: &Connection, journal_key: i64) -> Result<()> {
    let sql = "INSERT OR IGNORE INTO _quirelog_workflow_inputs VALUES (?1, 'true')";
    execute(db, sql, [compute_key(journal_key, MAX_ENTRY_COUNT)]).map(drop)
}

pub fn read_order(db: &Connection, journal_key: i64) -> Result<JournalOrder> {
    let sql = "SELECT 1 FROM _quirelog_workflow_inputs WHERE key = ?1";
    Ok(JournalOrder {
        is_exact: is_exact(db, journal_key)?,
        is_marker_order_confirmed: db.prepare_cached(sql)?.exists([compute_key(journal_key, MAX_ENTRY_COUNT)])?,
        confirmed_entry_count: read_overrides(db, journal_key)?.confirmed_entry_count,
    })
}

/// Returns whether the pause with `reason` is for an order that the journal does not show. A `resume` then accepts that order.
pub fn record_unknown_order(db: &Connection, journal_key: i64, reason: &str) -> Result<bool> {
    if reason == UNKNOWN_POLL_COUNT_REASON {
        let confirmed_entry_count = count_entries(db, journal_key)?;
        write_overrides(db, journal_key, &Overrides { confirmed_entry_count, ..read_overrides(db, journal_key)? })?;
    }
    Ok([UNKNOWN_POLL_COUNT_REASON, AMBIGUOUS_ORDER_REASON].contains(&reason))
}

/// Returns whether it is the run's first.
pub fn record_violation(db: &Connection, journal_key: i64, violation: &str) -> Result<bool> {
    let mut overrides = read_overrides(db, journal_key)?;
    let is_first = overrides.violation.replace(violation.into()).is_none();
    write_overrides(db, journal_key, &overrides).map(|()| is_first)
}

pub fn find_violation(db: &Connection, journal_key: i64) -> Result<Option<String>> {
    Ok(read_overrides(db, journal_key)?.violation)
}

fn read_overrides(db: &Connection, journal_key: i64) -> Result<Overrides> {
    let sql = "SELECT input FROM _quirelog_workflow_inputs WHERE key = ?1 AND json_type(input) = 'object'";
    let key = compute_key(journal_key, MAX_ENTRY_COUNT - 1);
    let overrides = db.prepare_cached(sql)?.query_row([key], |row| row.get(0)).optional()?;
    Ok(overrides.map_or_else(Overrides::default, |Json(overrides)| overrides))
}

fn write_overrides(db: &Connection, journal_key: i64, overrides: &Overrides) -> Result<()> {
    let sql = "INSERT OR REPLACE INTO _quirelog_workflow_inputs VALUES (?1, ?2)";
    execute(db, sql, (compute_key(journal_key, MAX_ENTRY_COUNT - 1), Json(overrides))).map(drop)
}

//! What a replay needs, besides the entries, to poll concurrent branches in their first order.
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

use super::journal::{MAX_ENTRY_COUNT, compute_position};
use super::{Json, execute};
use crate::entry::{Entry, StepId, TrialPoll};
use crate::peeks::needs_trial_poll;

const FIRST_KEY: i64 = -(1 << 48);
const EXACT_JOURNAL: &str = r#""exact""#;

/// What a pause has decided for the later runs of a journal. Release 0.3.0 stored further fields, which are ignored.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Overrides {
    /// The number of entries at the last pause with `UNKNOWN_POLL_COUNT_REASON`. A `resume` accepts their replay order.
    pub confirmed_entry_count: u32,
}

fn compute_key(journal_key: i64, index: u32) -> i64 {
    FIRST_KEY - compute_position(journal_key, index)
}

/// The trial polls of an entry that has no row.
fn list_implied_polls(step: &StepId, is_exact: bool) -> Vec<TrialPoll> {
    let is_polled = is_exact && needs_trial_poll(step.kind);
    Vec::from_iter(is_polled.then(|| step.clone().into()))
}

/// Stores the trial polls of the new `entry`, which must exist at `index`. If `is_rollback_possible`, it omits those that
/// change only the number of polls, so that an earlier release replays a cancellation in the same order.
pub fn record_trial_polls(
    db: &Connection,
    journal_key: i64,
    index: u32,
    entry: &Entry,
    is_rollback_possible: bool,
) -> Result<()> {
    if entry.trial_polls.is_empty() && list_implied_polls(&entry.step, true).is_empty() {
        return Ok(());
    }
    let (is_exact, mut polls) = (is_exact(db, journal_key)?, entry.trial_polls.clone());
    if is_rollback_possible && !is_exact {
        polls.iter_mut().for_each(|poll| poll.repeat_count = 0);
        polls.pop_if(|last| last.step == entry.step);
    }
    write_trial_polls(db, journal_key, index, &entry.step, &polls, is_exact)
}

/// The entry of `step` must exist at `index`.
fn write_trial_polls(
    db: &Connection,
    journal_key: i64,
    index: u32,
    step: &StepId,
    polls: &[TrialPoll],
    is_exact: bool,
) -> Result<()> {
    if polls == list_implied_polls(step, is_exact) {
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

pub fn is_marker_order_confirmed(db: &Connection, journal_key: i64) -> Result<bool> {
    let sql = "SELECT 1 FROM _quirelog_workflow_inputs WHERE key = ?1";
    Ok(db.prepare_cached(sql)?.exists([compute_key(journal_key, MAX_ENTRY_COUNT)])?)
}

pub fn read_overrides(db: &Connection, journal_key: i64) -> Result<Overrides> {
    let sql = "SELECT input FROM _quirelog_workflow_inputs WHERE key = ?1 AND json_type(input) = 'object'";
    let key = compute_key(journal_key, MAX_ENTRY_COUNT - 1);
    let overrides = db.prepare_cached(sql)?.query_row([key], |row| row.get(0)).optional()?;
    Ok(overrides.map_or_else(Overrides::default, |Json(overrides)| overrides))
}

pub fn update_overrides(db: &Connection, journal_key: i64, update: impl FnOnce(&mut Overrides)) -> Result<()> {
    let mut overrides = read_overrides(db, journal_key)?;
    update(&mut overrides);
    let sql = "INSERT OR REPLACE INTO _quirelog_workflow_inputs VALUES (?1, ?2)";
    execute(db, sql, (compute_key(journal_key, MAX_ENTRY_COUNT - 1), Json(&overrides))).map(drop)
}

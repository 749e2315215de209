//! Marks the workflows that may have taken steps which their journals lack, after any kind of restore. See
//! journal/one-mark-for-every-restore.md.
//!
//! A restore of a cluster or a shard and a forced recovery all begin a new generation, and change no session. So every workflow
//! and message of a session is marked until the session records that generation. From then on these rows among the senders tell:
//!
//! | Row | Value |
//! | --- | --- |
//! | `lost:` | The last key of a marked workflow |
//! | `lost:messages` | The last sequence number of a marked message |
//! | `lost:generation` | The generation that those cover |
//! | `lost:import` | The time of the last import, or of its release, until which the source may have run |
//! | `lost:export` | A time that precedes the export of that import |
//! | `lost:source:ORIGIN` | The last sequence number that the export has under its origin |
//!
//! A workflow also has a `RestoreMark` once it runs again, if a marked message started it, or if a session's restore undid its steps.

use quirelog_engine::error::Result;
use quirelog_engine::session::Step;
use quirelog_faults::{Switch, has_switch};
use quirelog_format::get_generation;
use rusqlite::{Connection, OptionalExtension, Row};
use serde::{Deserialize, Serialize};

use super::lifecycle::WorkflowRow;
use super::{Json, Millis, execute, inbox, journal, query_value};
use crate::message::{EarlierCopies, LostHistory, Message, MessageBatch, OutboxPosition, Signal};

/// Release 0.4.0 keeps an inbox row with this prefix until it prunes the workflow, and ignores this name.
const MARK_INBOX_NAME: &str = "repeat:mark";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct RestoreMark {
    /// The generation in which the row `lost:` was last applied to this mark.
    generation: Option<u64>,
    /// Whether a step that the journal lacks may have had an effect.
    pub may_have_effect: bool,
    /// Present while a history of which the session has no record may have taken the workflow's next steps.
    pub lost_history: Option<LostHistory>,
    /// The key of a journal, and the number of its entries that every history has.
    common_prefix: (i64, u32),
    /// Whether timing has decided the order of an earlier run's steps.
    pub is_unordered: bool,
    /// Whether an operator has resumed the workflow from a pause for the identity of a step, since the last restore.
    pub is_accepted: bool,
}

impl RestoreMark {
    /// For a workflow that a marked message starts. It ran in `lost_history` if its sender came that far.
    pub fn inherit(step: &Step<'_>, lost_history: LostHistory) -> Self {
        let generation = Some(get_generation(step.epoch().0));
        Self { generation, may_have_effect: true, lost_history: Some(lost_history), ..Self::default() }
    }

    pub fn find_row(db: &Connection, key: i64) -> Result<Option<Self>> {
        let sql = "SELECT output FROM _quirelog_workflow_inbox WHERE key = ?1 AND name = ?2";
        let mark = db.prepare_cached(sql)?.query_row((key, MARK_INBOX_NAME), |row| row.get(0)).optional()?;
        Ok(mark.map(|Json(mark)| mark))
    }

    pub fn write_row(&self, db: &Connection, key: i64) -> Result<()> {
        let json = serde_json::to_string(self).expect("a mark serializes to JSON");
        let sql = "UPDATE _quirelog_workflow_inbox SET output = ?3 WHERE key = ?1 AND name = ?2";
        match execute(db, sql, (key, MARK_INBOX_NAME, &json))? {
            0 => inbox::insert_row(db, key, MARK_INBOX_NAME, &Ok(json), 0),
            _ => Ok(()),
        }
    }

    /// The index of the first entry of the journal `journal_key` that another history may lack, or have in another order.
    pub fn get_first_repeated_index(&self, journal_key: i64) -> u32 {
        if self.common_prefix.0 == journal_key { self.common_prefix.1 } else { 0 }
    }

    /// Records another restore, which has left the workflow as `row`.
    pub(super) fn add_restore(&mut self, db: &Connection, row: &WorkflowRow) -> Result<()> {
        let is_repeating = self.common_prefix.0 == row.journal_key || self.lost_history.is_some();
        let max_count = if is_repeating { self.get_first_repeated_index(row.journal_key) } else { u32::MAX };
        self.common_prefix = (row.journal_key, journal::count_entries(db, row.journal_key)?.min(max_count));
        self.is_accepted = false;
        Ok(())
    }

    /// Adds what the mark of another state of the session knows of the workflow's run `journal_key`.
    pub(super) fn merge_mark(&mut self, other: &Self, journal_key: i64) {
        self.may_have_effect |= other.may_have_effect;
        self.is_unordered |= other.is_unordered;
        other.lost_history.into_iter().for_each(|history| self.add_unrecorded_steps(history.end_ms));
        if other.common_prefix.0 == journal_key {
            self.common_prefix.1 = self.common_prefix.1.min(other.common_prefix.1);
        }
    }

    /// Records a history without a record, which continued the workflow until `end_ms` at most.
    pub(super) fn add_unrecorded_steps(&mut self, end_ms: u64) {
        let end_ms = self.lost_history.map_or(0, |own| own.end_ms).max(end_ms);
        self.lost_history = Some(LostHistory { end_ms, expires_at_ms: None });
        self.may_have_effect = true;
    }

    /// Returns the mark under which the workflow `row` runs from now on, and whether its row must be written.
    ///
    /// A lost history is forgotten `retention_ms` after the workflow has run again, like the keys and ids by which a repeat is
    /// recognized.
    pub fn read_for_run(step: &Step<'_>, row: &WorkflowRow, retention_ms: u64) -> Result<Option<(Self, bool)>> {
        let (db, generation) = (step.get_engine_connection(), Some(get_generation(step.epoch().0)));
        let stored_mark = Self::find_row(db, row.key)?;
        let mut mark = stored_mark.clone();
        if mark.as_ref().is_none_or(|mark| mark.generation != generation) && row.key <= read_last_lost_key(step, db)? {
            let (mark, import_time_ms) = (mark.get_or_insert_default(), read_value(db, "lost:import")? as u64);
            mark.add_restore(db, row)?;
            mark.add_unrecorded_steps(step.get_restore_time_ms().unwrap_or(0).max(import_time_ms));
            mark.generation = generation;
        }
        let Some(mut mark) = mark else { return Ok(None) };
        mark.lost_history.take_if(|history| {
            *history.expires_at_ms.get_or_insert(step.now_ms().saturating_add(retention_ms))
                < step.read_time().earliest_ms()
        });
        let is_changed = stored_mark.as_ref() != Some(&mark);
        Ok(Some((mark, is_changed)))
    }
}

pub(super) fn read_value(db: &Connection, origin: &str) -> Result<i64> {
    query_value(db, "SELECT coalesce((SELECT sequence FROM _quirelog_workflow_senders WHERE origin = ?1), 0)", [origin])
}

fn write_value(db: &Connection, origin: &str, value: i64) -> Result<()> {
    execute(db, "REPLACE INTO _quirelog_workflow_senders VALUES (?1, ?2)", (origin, value)).map(drop)
}

pub(super) fn raise_value(db: &Connection, origin: &str, value: i64) -> Result<()> {
    if read_value(db, origin)? < value { write_value(db, origin, value) } else { Ok(()) }
}

fn is_generation_recorded(step: &Step<'_>, db: &Connection) -> Result<bool> {
    let generation = get_generation(step.epoch().0) as i64;
    // Release 0.4.0 records no generation, so nothing tells which workflows are older than one that it has opened.
    Ok(step.get_restore_time_ms().is_none()
        || has_switch(Switch::NoRestoreRecords)
        || read_value(db, "lost:generation")? >= generation)
}

/// `db` is a state of the session of `step`.
fn read_last_lost_key(step: &Step<'_>, db: &Connection) -> Result<i64> {
    match is_generation_recorded(step, db)? {
        true => read_value(db, "lost:"),
        false => query_value(db, "SELECT last_key FROM _quirelog_workflow_state", []),
    }
}

/// Call it before a step inserts a workflow, or writes a `RestoreMark` from `read_for_run`.
pub fn record_generation(step: &Step<'_>) -> Result<()> {
    if is_generation_recorded(step, step.get_engine_connection())? { Ok(()) } else { mark_session(step) }
}

/// Marks every workflow and message that the session has.
pub fn mark_session(step: &Step<'_>) -> Result<()> {
    let db = step.get_engine_connection();
    let sql = "SELECT last_key, last_sequence FROM _quirelog_workflow_state";
    let (last_key, last_sequence) = db.prepare_cached(sql)?.query_row([], |row| row.try_into())?;
    raise_value(db, "lost:", last_key)?;
    raise_value(db, "lost:messages", last_sequence)?;
    raise_value(db, "lost:generation", get_generation(step.epoch().0) as i64)
}

/// The source of an export may have continued its workflows. A copy under another id derives other keys and ids, so it repeats
/// none of those steps.
pub fn record_import(step: &Step<'_>, is_copy: bool) -> Result<()> {
    let db = step.get_engine_connection();
    // The source's shard has other generations.
    write_value(db, "lost:generation", get_generation(step.epoch().0) as i64)?;
    execute(db, "DELETE FROM _quirelog_workflow_senders WHERE origin GLOB 'lost:source:*'", [])?;
    if is_copy {
        return Ok(());
    }
    let sql = "INSERT INTO _quirelog_workflow_senders SELECT 'lost:source:' || origin, last_sequence FROM _quirelog_workflow_state";
    execute(db, sql, [])?;
    write_value(db, "lost:export", read_last_commit_time_ms(db)?)?;
    let sql = "UPDATE _quirelog_workflow_inbox SET output = json_remove(output, '$.generation') WHERE name = ?1";
    execute(db, sql, [MARK_INBOX_NAME])?;
    write_value(db, "lost:import", step.now_ms() as i64)?;
    mark_session(step)
}

/// The latest time of a step that the tables record.
fn read_last_commit_time_ms(db: &Connection) -> Result<i64> {
    let sql = "SELECT max((SELECT coalesce(max(committed_at_ms), 0) FROM _quirelog_workflow_journal), \
        (SELECT coalesce(max(created_at_ms), 0) FROM _quirelog_workflows WHERE id NOT NULL))";
    let time_ms: i64 = query_value(db, sql, [])?;
    if !db.table_exists(Some("main"), "_quirelog_journal")? {
        return Ok(time_ms);
    }
    let sql = "SELECT CAST(coalesce(max(committed_at_ms), 0) AS INTEGER) FROM _quirelog_journal";
    Ok(time_ms.max(query_value(db, sql, [])?))
}

/// Call it when a hold ends.
pub(super) fn record_release(step: &Step<'_>) -> Result<()> {
    let sql = "UPDATE _quirelog_workflow_senders SET sequence = ?1 WHERE origin = 'lost:import'";
    execute(step.get_engine_connection(), sql, [Millis(step.now_ms())]).map(drop)
}

/// Gives the restored state of `step` the marks of the state `replaced`. Call it before that state adopts any key.
pub(super) fn copy_session_marks(step: &Step<'_>, replaced: &Connection) -> Result<()> {
    record_generation(step)?;
    let db = step.get_engine_connection();
    raise_value(db, "lost:", read_last_lost_key(step, replaced)?)?;
    raise_value(db, "lost:import", read_value(replaced, "lost:import")?)
}

/// Whether a step of the workflow `key` that its journal lacks may have had an effect.
pub(super) fn may_have_effect(step: &Step<'_>, key: i64) -> Result<bool> {
    let db = step.get_engine_connection();
    Ok(key <= read_last_lost_key(step, db)? || RestoreMark::find_row(db, key)?.is_some_and(|mark| mark.may_have_effect))
}

/// Marks the messages of `batch` that a lost history may have delivered. Their workflows may have run there.
pub fn mark_batch(step: &Step<'_>, batch: &mut MessageBatch, retention_ms: u64) -> Result<()> {
    let db = step.get_engine_connection();
    let last_sequence = if is_generation_recorded(step, db)? { read_value(db, "lost:messages")? } else { i64::MAX };
    for (_, message) in batch.messages.iter_mut().take_while(|(sequence, _)| *sequence <= last_sequence) {
        message.add_lost_history(LostHistory { end_ms: step.now_ms(), expires_at_ms: None });
    }
    batch.messages.iter_mut().try_for_each(|(_, message)| add_source_copies(step, message, retention_ms))
}

/// The source of an import may have sent `message` after the export, and its target may have pruned that copy since. Only a
/// target that has had a later message of the source treats it as such a repeat.
fn add_source_copies(step: &Step<'_>, message: &mut Message, retention_ms: u64) -> Result<()> {
    let (Message::Start { lost_history: Some(history), earlier_copies: earlier_copies @ None, .. }
    | Message::Signal(Signal { lost_history: Some(history), earlier_copies: earlier_copies @ None, .. })) = message
    else {
        return Ok(());
    };
    let db = step.get_engine_connection();
    let may_be_pruned = history.end_ms <= read_value(db, "lost:import")? as u64
        && (read_value(db, "lost:export")? as u64).saturating_add(retention_ms) < step.read_time().latest_ms();
    if may_be_pruned {
        let sql = "SELECT substr(origin, length('lost:source:') + 1), sequence + 1 FROM _quirelog_workflow_senders \
            WHERE origin GLOB 'lost:source:*'";
        let read_position = |row: &Row<'_>| Ok(OutboxPosition { origin: row.get(0)?, sequence: row.get(1)? });
        let position = db.prepare_cached(sql)?.query_row([], read_position).optional()?;
        *earlier_copies = position.map(|position| EarlierCopies::Unacknowledged(vec![position]));
    }
    Ok(())
}

/// Fails if an imported file has a mark that a workflow could not read.
pub(super) fn check_rows(db: &Connection) -> Result<()> {
    let mut statement = db.prepare("SELECT output FROM _quirelog_workflow_inbox WHERE name = ?1")?;
    let marks = statement.query_map([MARK_INBOX_NAME], |row| row.get::<_, Json<RestoreMark>>(0).map(drop))?;
    Ok(marks.collect::<rusqlite::Result<()>>()?)
}

//! Workflows that a message starts although an import has left open whether it should. Each pauses before its first step.
//!
//! The rows are among the senders, where earlier releases ignore them. The sequence of `hold:` with a workflow's key is a
//! `Hold`. That of `history:` is a time since which the data of an imported session is known to have had its id.

use quirelog_engine::error::Result;
use rusqlite::Connection;

use super::lifecycle::MESSAGE_START_HASH;
use super::{Millis, execute, journal, query_value};
use crate::message::SourcePosition;

/// Starts the `error` of a held workflow. A resume of all paused workflows must leave those out.
pub const HOLD_REASON_PREFIX: &str = "the workflow is held after an import";
/// Bounds the time that `may_repeat_workflow` takes.
const MAX_INSPECTED_ROW_COUNT: u32 = 10_000;

#[derive(Clone, Copy)]
pub enum Hold {
    UnknownIncarnation = 0,
    PossibleRepeat = 1,
}

pub fn insert_hold(db: &Connection, id: &str, hold: Hold) -> Result<()> {
    let sql =
        "REPLACE INTO _quirelog_workflow_senders SELECT 'hold:' || key, ?2 FROM _quirelog_workflows WHERE id = ?1";
    execute(db, sql, (id, hold as i64)).map(drop)
}

/// `None` once the workflow has taken a step: a resume by release 0.2.0 leaves the row of the hold.
pub fn find_hold_reason(db: &Connection, key: i64) -> Result<Option<String>> {
    let sql = "SELECT (SELECT sequence FROM _quirelog_workflow_senders, _quirelog_workflows \
        WHERE origin = 'hold:' || ?1 AND key = ?1 AND journal_key = key)";
    let cause = match query_value::<Option<i64>>(db, sql, [key])? {
        None => return Ok(None),
        Some(_) if journal::count_entries(db, key)? > 0 => return Ok(None),
        Some(hold) if hold == Hold::PossibleRepeat as i64 => {
            "release 0.2.0 may have sent its message already, but an earlier workflow with the same name and input does not \
            prove that: it is a repeat only if the source took this same step after the sender's export, and a workflow whose \
            id is in a sender's journal, or that accounts for another held message, is from another step"
        }
        Some(_) => {
            "this session's export does not show that it had this id when the message was sent, so the message may be for a \
            session that was deleted"
        }
    };
    Ok(Some(format!(
        "{HOLD_REASON_PREFIX} and has taken no step: {cause}; resume it by its id to run it, or cancel it by force"
    )))
}

pub(super) fn delete_hold(db: &Connection, key: i64) -> Result<()> {
    execute(db, "DELETE FROM _quirelog_workflow_senders WHERE origin = 'hold:' || ?1", [key]).map(drop)
}

/// `None` unless the session was imported with its engine state.
pub fn find_history_start_ms(db: &Connection) -> Result<Option<i64>> {
    query_value(db, "SELECT (SELECT sequence FROM _quirelog_workflow_senders WHERE origin = 'history:')", [])
}

/// Records an import at `now_ms`. Only if the export `is_own`, the session's history starts with its oldest record.
pub(super) fn record_history_start(db: &Connection, is_own: bool, now_ms: u64) -> Result<()> {
    let mut start_ms = None;
    if is_own {
        if find_history_start_ms(db)?.is_some() {
            return Ok(());
        }
        let sql = "SELECT (SELECT created_at_ms FROM _quirelog_workflows WHERE id NOT NULL ORDER BY key LIMIT 1)";
        start_ms = query_value::<Option<i64>>(db, sql, [])?;
        if db.table_exists(None, "_quirelog_journal")? {
            let sql = "SELECT (SELECT committed_at_ms FROM _quirelog_journal ORDER BY lsn LIMIT 1)";
            start_ms = start_ms.into_iter().chain(query_value::<Option<i64>>(db, sql, [])?).min();
        }
    }
    let sql = "REPLACE INTO _quirelog_workflow_senders VALUES ('history:', coalesce(?1, ?2))";
    execute(db, sql, (start_ms, Millis(now_ms))).map(drop)
}

/// Whether the sender's source may have started the workflow `name` with `input` here, under a random id and after the
/// export at `position`. `continue_as_new` replaces the input of such a row.
///
/// Its `start_hash` is 0 if release 0.2.0 received the message, and `MESSAGE_START_HASH` if this one did. Of the latter rows,
/// those that follow this session's last import have derived ids. So do those whose UUID starts with the sender's creation time.
pub fn may_repeat_workflow(db: &Connection, position: &SourcePosition, name: &str, input: &str) -> Result<bool> {
    let sql = "SELECT EXISTS (SELECT 1 FROM _quirelog_workflow_senders WHERE origin = ?1 AND sequence > ?2)";
    if !query_value::<bool>(db, sql, (&position.origin, position.last_sequence))? {
        return Ok(false);
    }
    let sql = "SELECT max(sequence) FROM _quirelog_workflow_senders WHERE origin GLOB 'keys:*'";
    let max_key = query_value::<Option<i64>>(db, sql, [])?.unwrap_or(i64::MAX);
    let created_at_ms = position.workflow_created_at_ms;
    let derived_id_prefix = format!("{:08x}-{:04x}", created_at_ms >> 16, created_at_ms & 0xffff);
    let sql = "SELECT coalesce(max(is_match) OR (count(*) = ?4 AND min(created_at_ms) >= ?3), 0) FROM ( \
        SELECT created_at_ms, iif(name = ?1 AND created_at_ms >= ?3 AND (start_hash = 0 \
                OR (start_hash = ?5 AND substr(id, 1, 13) != ?6 AND key <= ?7)), journal_key != key \
            OR (SELECT input = ?2 FROM _quirelog_workflow_inputs WHERE key = workflow.key), 0) AS is_match \
        FROM _quirelog_workflows AS workflow ORDER BY key DESC LIMIT ?4)";
    let min_created_at = Millis(created_at_ms.saturating_sub(super::copies::CLOCK_MARGIN_MS));
    let parameters =
        (name, input, min_created_at, MAX_INSPECTED_ROW_COUNT, MESSAGE_START_HASH, derived_id_prefix, max_key);
    query_value(db, sql, parameters)
}

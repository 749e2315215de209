//! The entries of the steps that a session's restore has undone. They stay in the journal, so that a late copy of such a
//! step is refused, and a time still selects the state that the session had then.

use quirelog_format::Lsn;
use rusqlite::{Connection, OptionalExtension};

use super::commit_times::{is_marked_unpruned, mark_unpruned};
use super::{IdempotencyRecord, Journal, NewEntry, StepKind, find_earliest_time_ms, has_commit_times, has_schema};
use crate::error::{Error, ErrorCode, Result};

/// `find_keyed_row` tests for it.
const KIND_PREFIX: &str = "undone_";

/// Appends the entries of `replaced` after `restored_lsn` to the journal of `restored`, and returns how many of them were not
/// undone before. An entry whose kind and LSN satisfy `is_lasting` stays valid, so its key still gets the first reply.
pub fn copy_undone_entries(
    replaced: &Connection,
    restored: &Connection,
    restored_lsn: Lsn,
    is_lasting: impl Fn(&str, Lsn) -> bool,
) -> Result<u64> {
    if !has_schema(replaced)? {
        return Ok(0);
    }
    let sql = "SELECT lsn, committed_at_ms, kind, name, request_hash, reply FROM _quirelog_journal WHERE lsn > ?1 ORDER BY lsn";
    let (mut statement, has_earliest_times) = (replaced.prepare(sql)?, has_commit_times(replaced)?);
    let (journal, mut undone_count) = (Journal::default(), 0);
    for row in statement.query_map([restored_lsn.0 as i64], |row| row.try_into())? {
        let (lsn, committed_at_ms, mut kind, name, request_hash, mut reply): (
            i64,
            i64,
            String,
            String,
            Option<i64>,
            Option<Vec<u8>>,
        ) = row?;
        if !kind.starts_with(KIND_PREFIX) && !is_lasting(StepKind::decode(&kind).name, Lsn(lsn as u64)) {
            kind.insert_str(0, KIND_PREFIX);
            (reply, undone_count) = (None, undone_count + 1);
        }
        let (lsn, reply) = (Lsn(lsn as u64), reply.unwrap_or_default());
        let entry = NewEntry {
            lsn,
            committed_at_ms: committed_at_ms as u64,
            earliest_ms: if has_earliest_times { find_earliest_time_ms(replaced, lsn)? } else { None },
            kind: StepKind::decode(&kind),
            name: &name,
            record: request_hash.map(|hash| IdempotencyRecord { request_hash: hash as u64, reply: &reply }),
        };
        journal.append(restored, &entry, 0, |_| false)?;
    }
    if is_marked_unpruned(replaced)? {
        mark_unpruned(restored)?;
    }
    Ok(undone_count)
}

/// Whether a step after `lsn` was committed before `cutoff_ms`, or has been pruned.
pub fn has_expired_entries(connection: &Connection, lsn: Lsn, cutoff_ms: u64) -> Result<bool> {
    if !has_schema(connection)? {
        return Ok(false);
    }
    let sql = "SELECT committed_at_ms < ?2 OR (?3 AND lsn > ?1 + 1 AND lsn = (SELECT min(lsn) FROM _quirelog_journal)) \
        FROM _quirelog_journal WHERE lsn > ?1 ORDER BY lsn LIMIT 1";
    let parameters = (lsn.0 as i64, cutoff_ms as i64, !is_marked_unpruned(connection)?);
    Ok(connection.query_row(sql, parameters, |row| row.get(0)).optional()?.unwrap_or(false))
}

pub(super) fn build_refusal(key: &str, lsn: i64) -> Error {
    let detail = format!(
        "idempotency key {key:?} was used at LSN {lsn}, and a restore of the session has undone that step; use a new key to \
         repeat it"
    );
    Error::new(ErrorCode::IdempotencyConflict, detail)
}

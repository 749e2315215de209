//! Both ends of messaging: the sender's unacknowledged messages, and the receiver's position in each outbox.

use quirelog_engine::error::{Error, ErrorCode, Result};
use quirelog_engine::session::Step;
use quirelog_format::{Epoch, SessionId, get_generation, get_generation_start};
use rusqlite::{Connection, OptionalExtension};

use super::{Json, Millis, build_corruption_error, calls, execute, message_digests, query_page, query_value, undone};
use crate::message::{EarlierCopies, Message, MessageBatch, OutgoingMessage};

pub const MAX_BATCH_MESSAGE_COUNT: u32 = 128;
/// Exceeds the number of messages in a lost history. It is far below the size of a generation, so that the sequence
/// numbers of a session that was never imported stay in their generation, as version 0.2.0 expects.
pub const MIN_SKIP_PER_GENERATION: i64 = 1 << 32;

/// After a forced recovery of the shard, the sequence number skips those that receivers may have seen in the lost
/// history. The messages that survived keep theirs, so they are still recognized as duplicates.
pub fn enqueue_message(step: &Step<'_>, outgoing: &OutgoingMessage) -> Result<()> {
    let db = step.get_engine_connection();
    message_digests::record_missing_digests(db)?;
    advance_sequence(db, step.epoch())?;
    let mut repeat = outgoing.message.is_repeat().then(|| outgoing.message.clone());
    if let Some((id, earlier_copies)) = repeat.as_mut().and_then(Message::get_earlier_copies_mut) {
        *earlier_copies = Some(undone::take_earlier_copies(db, id)?);
    }
    let message = repeat.as_ref().unwrap_or(&outgoing.message);
    let sql = "INSERT INTO _quirelog_workflow_outbox SELECT last_sequence, ?1, ?2, ?3 FROM _quirelog_workflow_state";
    execute(db, sql, (outgoing.target.as_str(), Millis(step.now_ms()), Json(message)))?;
    message_digests::record_digest(db, outgoing.target.as_str(), message)?;
    calls::track_call(step, &outgoing.target, &outgoing.message)
}

/// An imported `last_sequence` may be past the start of the generation of `epoch`, so it also skips for each generation
/// since the last message. That message's generation is stored among the senders as `generation:`, unless it is 0.
fn advance_sequence(db: &Connection, epoch: Epoch) -> Result<()> {
    let (generation, mut skip_count) = (get_generation(epoch.0) as i64, 0);
    if generation > 0 {
        let sql = "SELECT coalesce((SELECT sequence FROM _quirelog_workflow_senders WHERE origin = 'generation:'), 0)";
        let last_generation: i64 = query_value(db, sql, [])?;
        if last_generation < generation {
            skip_count = (generation - last_generation) * MIN_SKIP_PER_GENERATION;
            execute(db, "REPLACE INTO _quirelog_workflow_senders VALUES ('generation:', ?1)", [generation])?;
        }
    }
    let sql = "UPDATE _quirelog_workflow_state SET last_sequence = max(last_sequence + ?1, ?2) + 1";
    execute(db, sql, [skip_count, get_generation_start(epoch.0) as i64]).map(drop)
}

/// Stores the binding of message `sequence`, which has not been sent in this cluster.
pub fn update_binding(step: &Step<'_>, sequence: i64, message: &Message) -> Result<()> {
    let sql = "UPDATE _quirelog_workflow_outbox SET message = ?2 WHERE sequence = ?1";
    execute(step.get_engine_connection(), sql, (sequence, Json(message)))?;
    calls::update_binding(step, message)
}

/// At most `limit` sessions: those with a message to send, then those with a call that is due for a check.
pub fn list_targets(db: &Connection, now_ms: u64, limit: u32) -> Result<Vec<SessionId>> {
    let sql = "SELECT DISTINCT target FROM _quirelog_workflow_outbox LIMIT ?1 + 0";
    let mut targets = query_page(db, sql, [limit], |row| row.get::<_, String>(0))?;
    targets.extend(calls::list_due_targets(db, now_ms, limit - targets.len() as u32)?);
    targets.iter().map(|target| SessionId::new(target).map_err(build_corruption_error)).collect()
}

/// Fails with `invalid_database` if the engine did not enqueue the oldest row for `target`.
pub fn read_batch(db: &Connection, target: &SessionId) -> Result<MessageBatch> {
    let sql =
        "SELECT sequence, message FROM _quirelog_workflow_outbox WHERE target = ?1 ORDER BY sequence LIMIT ?2 + 0";
    let parameters = (target.as_str(), MAX_BATCH_MESSAGE_COUNT);
    let mut messages = query_page(db, sql, parameters, |row| Ok((row.get(0)?, row.get::<_, Json<_>>(1)?.0)))?;
    match (message_digests::count_genuine_messages(db, target.as_str(), &messages)?, messages.first()) {
        (0, Some((sequence, _))) => {
            let detail = format!("the engine did not enqueue outbox row {sequence}, so it is not sent to {target}");
            return Err(Error::new(ErrorCode::InvalidDatabase, detail));
        }
        (message_count, _) => messages.truncate(message_count),
    }
    let (origin, last_sequence) = find_origin(db, messages.first().map_or(i64::MAX, |(sequence, _)| *sequence))?;
    messages.retain(|(sequence, _)| *sequence <= last_sequence);
    let sql = "SELECT (SELECT substr(origin, 7) FROM _quirelog_workflow_senders WHERE origin GLOB 'first:*')";
    let first_origin = query_value(db, sql, [])?;
    Ok(MessageBatch { origin, first_origin, messages, ..MessageBatch::default() })
}

/// Call it before `replace_origin`. The origin that orders the session's messages is stored among the senders with the prefix
/// `first:`. A copy under another id has an order of its own.
pub(super) fn record_first_origin(db: &Connection, is_copy: bool) -> Result<()> {
    let sql = if is_copy {
        "DELETE FROM _quirelog_workflow_senders WHERE origin GLOB 'first:*'"
    } else {
        "INSERT INTO _quirelog_workflow_senders SELECT 'first:' || origin, 0 FROM _quirelog_workflow_state \
        WHERE NOT EXISTS (SELECT 1 FROM _quirelog_workflow_senders WHERE origin GLOB 'first:*')"
    };
    execute(db, sql, []).map(drop)
}

/// Makes a restored session a new sender, because its source may have used the next sequence numbers. The messages in
/// the outbox keep their origin, so those that had arrived are still recognized as duplicates. That origin is stored
/// among the senders, with the prefix `own:` and its last sequence number.
pub(super) fn replace_origin(db: &Connection) -> Result<()> {
    let last_sequence: Option<i64> = query_value(db, "SELECT max(sequence) FROM _quirelog_workflow_outbox", [])?;
    if let Some(last_sequence) = last_sequence
        && find_former_origin(db, last_sequence)?.is_none()
    {
        let sql = "INSERT INTO _quirelog_workflow_senders SELECT 'own:' || origin, ?1 FROM _quirelog_workflow_state";
        execute(db, sql, [last_sequence])?;
    }
    let sql = "INSERT INTO _quirelog_workflow_senders SELECT 'keys:' || origin, last_key FROM _quirelog_workflow_state \
        WHERE NOT EXISTS (SELECT 1 FROM _quirelog_workflow_senders WHERE origin GLOB 'keys:*' AND sequence >= last_key)";
    execute(db, sql, [])?;
    // The source's shard has other generations.
    execute(db, "DELETE FROM _quirelog_workflow_senders WHERE origin = 'generation:'", [])?;
    execute(db, "UPDATE _quirelog_workflow_state SET origin = ?1", [generate_origin()]).map(drop)
}

/// Makes `db`, an earlier state of `replaced`, treat the keys that `replaced` has allocated as its own. So no key is used twice,
/// and a workflow that is copied from `replaced` keeps its identity. Call it before `replace_origin`.
pub(super) fn adopt_keys(db: &Connection, replaced: &Connection) -> Result<()> {
    let sql = "SELECT origin, sequence FROM _quirelog_workflow_senders WHERE origin GLOB 'keys:*' \
        UNION ALL SELECT 'keys:' || origin, last_key FROM _quirelog_workflow_state \
        WHERE NOT EXISTS (SELECT 1 FROM _quirelog_workflow_senders WHERE origin GLOB 'keys:*' AND sequence >= last_key)";
    for row in replaced.prepare(sql)?.query_map([], |row| <(String, i64)>::try_from(row))? {
        let (origin, last_key) = row?;
        execute(db, "REPLACE INTO _quirelog_workflow_senders VALUES (?1, ?2)", (origin, last_key))?;
        execute(db, "UPDATE _quirelog_workflow_state SET last_key = max(last_key, ?1)", [last_key])?;
    }
    Ok(())
}

/// The origin that the session had when it allocated `journal_key`. A restore stores the former origin among the senders,
/// with the prefix `keys:` and its last key.
pub(super) fn find_key_origin(db: &Connection, journal_key: i64) -> Result<String> {
    let sql = "SELECT coalesce((SELECT substr(origin, 6) FROM _quirelog_workflow_senders \
        WHERE origin GLOB 'keys:*' AND sequence >= ?1 ORDER BY sequence LIMIT 1), origin) FROM _quirelog_workflow_state";
    query_value(db, sql, [journal_key])
}

/// Whether the session had allocated `key` before its last restore or import, or that of its shard, or the workflow `key` has
/// the id of a sender that such a restore has lost.
pub(super) fn is_restored_key(db: &Connection, key: i64) -> Result<bool> {
    let sql = "SELECT EXISTS (SELECT 1 FROM _quirelog_workflow_senders \
        WHERE (origin GLOB 'keys:*' OR origin = 'lost:') AND sequence >= ?1) \
        OR EXISTS (SELECT 1 FROM _quirelog_workflow_inbox WHERE key = ?1 AND name = 'repeat:start')";
    query_value(db, sql, [key])
}

pub(super) fn read_creation_time_ms(db: &Connection, sequence: i64) -> Result<u64> {
    let sql = "SELECT created_at_ms FROM _quirelog_workflow_outbox WHERE sequence = ?1";
    query_value(db, sql, [sequence]).map(|Millis(time_ms)| time_ms)
}

pub fn read_origin(db: &Connection) -> Result<String> {
    query_value(db, "SELECT origin FROM _quirelog_workflow_state", [])
}

pub(super) fn generate_origin() -> String {
    quirelog_random::draw_uuid().simple().to_string()
}

/// The origin of message `sequence`, and the last sequence number that can have that origin.
pub(super) fn find_origin(db: &Connection, sequence: i64) -> Result<(String, i64)> {
    match find_former_origin(db, sequence)? {
        Some(former_origin) => Ok(former_origin),
        None => Ok((read_origin(db)?, i64::MAX)),
    }
}

/// If message `sequence` was enqueued before a restore, returns its origin and that origin's last sequence number.
fn find_former_origin(db: &Connection, sequence: i64) -> Result<Option<(String, i64)>> {
    let sql = "SELECT substr(origin, 5), sequence FROM _quirelog_workflow_senders \
        WHERE origin GLOB 'own:*' AND sequence >= ?1 ORDER BY sequence LIMIT 1";
    Ok(db.prepare_cached(sql)?.query_row([sequence], |row| row.try_into()).optional()?)
}

pub fn delete_messages(db: &Connection, target: &SessionId, last_sequence: i64) -> Result<()> {
    let sql = "DELETE FROM _quirelog_workflow_outbox WHERE target = ?1 AND sequence <= ?2";
    let listing_sql = "SELECT sequence FROM _quirelog_workflow_outbox WHERE target = ?1 AND sequence <= ?2";
    for sequence in db.prepare_cached(listing_sql)?.query_map((target.as_str(), last_sequence), |row| row.get(0))? {
        message_digests::delete_digest(db, sequence?)?;
    }
    execute(db, sql, (target.as_str(), last_sequence)).map(drop)
}

/// Records that message `sequence` of the outbox `origin` has arrived. Returns false if it is a duplicate.
pub fn accept_sequence(db: &Connection, origin: &str, sequence: i64) -> Result<bool> {
    let sql = "INSERT INTO _quirelog_workflow_senders VALUES (?1, ?2) \
        ON CONFLICT DO UPDATE SET sequence = ?2 WHERE sequence < ?2";
    Ok(execute(db, sql, (origin, sequence))? > 0)
}

/// Whether one of a message's `earlier_copies` may have arrived.
pub fn may_have_received(db: &Connection, earlier_copies: Option<&EarlierCopies>) -> Result<bool> {
    let Some(EarlierCopies::Unacknowledged(positions)) = earlier_copies else { return Ok(earlier_copies.is_some()) };
    let mut statement =
        db.prepare_cached("SELECT 1 FROM _quirelog_workflow_senders WHERE origin = ?1 AND sequence >= ?2")?;
    for position in positions {
        if statement.exists((&position.origin, position.sequence))? {
            return Ok(true);
        }
    }
    Ok(false)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the sequence number of a message that is enqueued in `generation`.
    fn allocate_sequence(db: &Connection, generation: u64) -> i64 {
        let epoch = (0..generation).fold(0, |sequence, _| quirelog_format::skip_to_next_generation(sequence));
        advance_sequence(db, Epoch(epoch + 1)).unwrap();
        query_value(db, "SELECT last_sequence FROM _quirelog_workflow_state", []).unwrap()
    }

    #[test]
    fn imported_sender_skips_the_sequences_of_every_lost_history() {
        for source_generation in 0..5 {
            let db = Connection::open_in_memory().unwrap();
            crate::tables::ensure_tables(&db, &SessionId::new("a").unwrap()).unwrap();
            assert_eq!(get_generation(allocate_sequence(&db, source_generation) as u64), source_generation);
            replace_origin(&db).unwrap();
            let mut received_sequence = 0;
            // Each lost history starts at the import.
            for generations in [0..1, 1..2, 2..4, 4..5, 5..7] {
                let lost_history = db.unchecked_transaction().unwrap();
                for generation in generations {
                    let sequence = allocate_sequence(&db, generation);
                    assert!(sequence > received_sequence, "generation {generation} after {source_generation}");
                    received_sequence = allocate_sequence(&db, generation);
                    assert_eq!(received_sequence, sequence + 1);
                }
                lost_history.rollback().unwrap();
            }
        }
    }
}

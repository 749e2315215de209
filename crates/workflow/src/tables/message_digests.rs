//! A second record of each outbox row, so that no single row which the engine did not write can act in another session.
//!
//! Among the senders, the row `outbox:SEQUENCE` has the digest of a message, and `outbox:` the last sequence number that has
//! one. Releases up to 0.4.0 record none, so a later message passes if the session has allocated its sequence number.

use quirelog_engine::error::Result;
use rusqlite::Connection;

use super::{Json, execute, query_value};
use crate::message::{Message, Signal};
use crate::run_identity::hash_parts;

const RECORD_SQL: &str = "REPLACE INTO _quirelog_workflow_senders VALUES ('outbox:' || ?1, ?2)";

/// Omits the binding and the earlier copies, which change while the message waits.
fn compute_digest(target: &str, message: &Message) -> i64 {
    let parts: [&str; 5] = match message {
        Message::Start { workflow_id, name, input, .. } => ["start", workflow_id, name, input, ""],
        Message::Signal(Signal { id, workflow_id, name, payload, .. }) => ["signal", workflow_id, name, payload, id],
        Message::Reply { callee_id, outcome: Ok(output), .. } => ["reply", callee_id, "", output, ""],
        Message::Reply { callee_id, outcome: Err(_), .. } => ["error", callee_id, "", "", ""],
        Message::ResendReply { callee_id, .. } => ["resend_reply", callee_id, "", "", ""],
        Message::Retry { callee_id, .. } => ["retry", callee_id, "", "", ""],
        Message::Cancel { callee_id } => ["cancel", callee_id, "", "", ""],
    };
    u128::from_le_bytes(hash_parts(parts.into_iter().chain([target]))) as i64
}

/// The last sequence number that has a digest, and the last that was allocated.
fn read_last_sequences(db: &Connection) -> Result<(i64, i64)> {
    let sql = "SELECT coalesce((SELECT sequence FROM _quirelog_workflow_senders WHERE origin = 'outbox:'), 0), \
        last_sequence FROM _quirelog_workflow_state";
    Ok(db.prepare_cached(sql)?.query_row([], |row| row.try_into())?)
}

/// Records the messages that an earlier release has enqueued. Call it before allocating a sequence number.
pub(super) fn record_missing_digests(db: &Connection) -> Result<()> {
    let (recorded_sequence, last_sequence) = read_last_sequences(db)?;
    if recorded_sequence < last_sequence {
        let sql =
            "SELECT sequence, target, message FROM _quirelog_workflow_outbox WHERE sequence > ?1 AND sequence <= ?2";
        let mut statement = db.prepare_cached(sql)?;
        for row in statement.query_map([recorded_sequence, last_sequence], |row| row.try_into())? {
            let (sequence, target, Json(message)): (i64, String, _) = row?;
            execute(db, RECORD_SQL, (sequence, compute_digest(&target, &message)))?;
        }
        execute(db, RECORD_SQL, ("", last_sequence))?;
    }
    Ok(())
}

/// Records the message that has the session's last sequence number.
pub(super) fn record_digest(db: &Connection, target: &str, message: &Message) -> Result<()> {
    let sequence: i64 = query_value(db, "SELECT last_sequence FROM _quirelog_workflow_state", [])?;
    execute(db, RECORD_SQL, (sequence, compute_digest(target, message)))?;
    execute(db, RECORD_SQL, ("", sequence)).map(drop)
}

/// Accepts the outbox of a file that an operator has supplied.
pub fn replace_digests(db: &Connection) -> Result<()> {
    execute(db, "DELETE FROM _quirelog_workflow_senders WHERE origin GLOB 'outbox:*'", [])?;
    record_missing_digests(db)
}

pub(super) fn delete_digest(db: &Connection, sequence: i64) -> Result<()> {
    execute(db, "DELETE FROM _quirelog_workflow_senders WHERE origin = 'outbox:' || ?1", [sequence]).map(drop)
}

/// Returns how many of the first `messages` the engine has enqueued for `target`.
pub(super) fn count_genuine_messages(db: &Connection, target: &str, messages: &[(i64, Message)]) -> Result<usize> {
    let (recorded_sequence, last_sequence) = read_last_sequences(db)?;
    let mut lookup =
        db.prepare_cached("SELECT 1 FROM _quirelog_workflow_senders WHERE origin = 'outbox:' || ?1 AND sequence = ?2")?;
    for (index, (sequence, message)) in messages.iter().enumerate() {
        let is_genuine = match *sequence <= recorded_sequence {
            true => lookup.exists((sequence, compute_digest(target, message)))?,
            false => *sequence <= last_sequence,
        };
        if !is_genuine {
            return Ok(index);
        }
    }
    Ok(messages.len())
}

#[cfg(test)]
mod tests {
    use quirelog_format::SessionId;

    use super::*;
    use crate::tables::{ensure_tables, outbox};

    #[test]
    fn batch_ends_before_a_row_that_was_added_or_changed() {
        let [victim, friend] = ["victim", "friend"].map(|id| SessionId::new(id).unwrap());
        for (forgery, target, expected_sequences) in [
            ("SELECT 1", &friend, Some(vec![2, 3])),
            ("UPDATE _quirelog_workflow_outbox SET message = replace(message, 'c3', 'other')", &friend, Some(vec![2])),
            ("UPDATE _quirelog_workflow_outbox SET target = 'victim' WHERE sequence = 2", &victim, None),
            (
                "INSERT INTO _quirelog_workflow_outbox SELECT 1, 'victim', 0, message FROM _quirelog_workflow_outbox LIMIT 1",
                &victim,
                None,
            ),
        ] {
            let db = Connection::open_in_memory().unwrap();
            ensure_tables(&db, &friend).unwrap();
            for sequence in 1..=3 {
                let message = Json(Message::Cancel { callee_id: format!("c{sequence}") });
                execute(
                    &db,
                    "INSERT INTO _quirelog_workflow_outbox VALUES (?1, 'friend', 0, ?2)",
                    (sequence, &message),
                )
                .unwrap();
                execute(&db, "UPDATE _quirelog_workflow_state SET last_sequence = ?1", [sequence]).unwrap();
                record_digest(&db, "friend", &message.0).unwrap();
            }
            outbox::delete_messages(&db, &friend, 1).unwrap();
            db.prepare(forgery).unwrap().raw_query().next().unwrap();
            let batch = outbox::read_batch(&db, target).ok();
            let sequences = batch.map(|batch| Vec::from_iter(batch.messages.iter().map(|(sequence, _)| *sequence)));
            assert_eq!(sequences, expected_sequences, "{forgery}");
        }
    }
}

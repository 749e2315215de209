//! Marks the messages that a session may have sent before its restore. A target recognizes a repeat by its id, but only until it
//! prunes that id. With the mark it can tell a pruned message from a new one, however late the repeat arrives.
//!
//! A workflow's inbox has the ids of those messages as rows `repeat:id`. The ids of a pruned run are unknown, so a row
//! `repeat:runs` marks all messages of the runs before that number. The rows end with the workflow.
//!
//! Such a message has been delivered, unless it was still in the outbox. The rows `unacknowledged:ID ORIGIN` among the senders
//! have the outbox positions of those copies, until the repeat takes them along.

use std::collections::BTreeSet;

use quirelog_engine::error::Result;
use rusqlite::{Connection, Params};

use super::comparison::compute_journal_range;
use crate::message::{EarlierCopies, Message, OutboxPosition};
use crate::tables::lifecycle::WorkflowRow;
use crate::tables::{Json, execute, inbox, outbox, query_value, schema};

/// The messages of one run that its session may have sent before a restore.
#[derive(Default)]
pub struct RepeatedMessages {
    ids: BTreeSet<String>,
    is_pruned_run: bool,
}

impl RepeatedMessages {
    pub fn read_rows(db: &Connection, key: i64) -> Result<Self> {
        let is_pruned_run = read_run_number(db, key)? < read_pruned_run_count(db, key)?;
        Ok(Self { ids: list_marked_ids(db, key)?, is_pruned_run })
    }

    /// Call it before `message` is enqueued, which adds its unacknowledged copies.
    pub fn mark_message(&self, message: &mut Message) {
        if let Some((id, earlier_copies)) = message.get_earlier_copies_mut()
            && (self.is_pruned_run || self.ids.contains(id))
        {
            *earlier_copies = Some(EarlierCopies::Delivered);
        }
    }
}

/// Records in `restored` which messages of its workflow `row` the state `replaced` has sent. `replaced_row` is `None` if that
/// state has pruned the workflow.
pub(super) fn record_sent_messages(
    replaced: &Connection,
    replaced_row: Option<&WorkflowRow>,
    restored: &Connection,
    row: &WorkflowRow,
) -> Result<()> {
    let mut pruned_run_count = i64::MAX;
    if let Some(replaced_row) = replaced_row {
        pruned_run_count = read_run_number(replaced, row.key)?.max(read_pruned_run_count(replaced, row.key)?);
        let known_ids = list_sent_ids(restored, row)?;
        for id in list_sent_ids(replaced, replaced_row)?.difference(&known_ids) {
            inbox::insert_row(restored, row.key, "repeat:id", &Ok(serde_json::json!(id).to_string()), 0)?;
        }
    }
    if pruned_run_count > read_run_number(restored, row.key)?.max(read_pruned_run_count(restored, row.key)?) {
        inbox::insert_row(restored, row.key, "repeat:runs", &Ok(pruned_run_count.to_string()), 0)?;
    }
    Ok(())
}

/// Records in `restored` the messages that `replaced` has sent without an acknowledgement, and marks those in the outbox of
/// `restored`, which a rerun after an earlier restore may have repeated under another origin.
pub(super) fn record_unacknowledged_messages(replaced: &Connection, restored: &Connection) -> Result<()> {
    execute(restored, "DELETE FROM _quirelog_workflow_senders WHERE origin GLOB 'unacknowledged:*'", [])?;
    let insert_sql = "REPLACE INTO _quirelog_workflow_senders VALUES (?1, ?2)";
    let sql = "SELECT origin, sequence FROM _quirelog_workflow_senders WHERE origin GLOB 'unacknowledged:*'";
    for row in replaced.prepare(sql)?.query_map([], |row| <(String, i64)>::try_from(row))? {
        execute(restored, insert_sql, row?)?;
    }
    visit_outbox(replaced, |position, mut message| {
        let Some((id, earlier_copies)) = message.get_earlier_copies_mut() else { return Ok(()) };
        let earlier_positions = match earlier_copies.take() {
            Some(EarlierCopies::Delivered) => return Ok(()),
            Some(EarlierCopies::Unacknowledged(positions)) => positions,
            None => Vec::new(),
        };
        earlier_positions.into_iter().chain([position]).try_for_each(|OutboxPosition { origin, sequence }| {
            execute(restored, insert_sql, (format!("unacknowledged:{id} {origin}"), sequence)).map(drop)
        })
    })?;
    visit_outbox(restored, |position, mut message| {
        let Some((id, earlier_copies)) = message.get_earlier_copies_mut() else { return Ok(()) };
        let mut copies = take_earlier_copies(restored, id)?;
        if let EarlierCopies::Unacknowledged(positions) = &mut copies {
            positions.retain(|earlier_position| *earlier_position != position);
        }
        *earlier_copies = Some(copies);
        let sql = "UPDATE _quirelog_workflow_outbox SET message = ?2 WHERE sequence = ?1";
        execute(restored, sql, (position.sequence, Json(&message))).map(drop)
    })
}

/// Returns the earlier copies of the repeated message `id`, and deletes their rows.
pub fn take_earlier_copies(db: &Connection, id: &str) -> Result<EarlierCopies> {
    // `!` follows the space in ASCII.
    let sql = "DELETE FROM _quirelog_workflow_senders WHERE origin > ?1 || ' ' AND origin < ?1 || '!' \
        RETURNING substr(origin, length(?1) + 2), sequence";
    let mut statement = db.prepare_cached(sql)?;
    let positions = statement.query_map([format!("unacknowledged:{id}")], |row| {
        Ok(OutboxPosition { origin: row.get(0)?, sequence: row.get(1)? })
    })?;
    let positions: Vec<_> = positions.collect::<rusqlite::Result<_>>()?;
    Ok(if positions.is_empty() { EarlierCopies::Delivered } else { EarlierCopies::Unacknowledged(positions) })
}

/// `visit` may update the message's row.
fn visit_outbox(db: &Connection, mut visit: impl FnMut(OutboxPosition, Message) -> Result<()>) -> Result<()> {
    let mut statement = db.prepare("SELECT sequence FROM _quirelog_workflow_outbox")?;
    let sequences: Vec<i64> = statement.query_map([], |row| row.get(0))?.collect::<rusqlite::Result<_>>()?;
    sequences.into_iter().try_for_each(|sequence| {
        let sql = "SELECT message FROM _quirelog_workflow_outbox WHERE sequence = ?1";
        let Json(message) = query_value(db, sql, [sequence])?;
        visit(OutboxPosition { origin: outbox::find_origin(db, sequence)?.0, sequence }, message)
    })
}

/// The ids of the messages in the journal of `row`, and of those that are marked.
fn list_sent_ids(db: &Connection, row: &WorkflowRow) -> Result<BTreeSet<String>> {
    let sql = "SELECT output FROM _quirelog_workflow_journal WHERE position BETWEEN ?1 AND ?2 \
        AND kind IN ('send', 'call', 'send_signal') AND error IS NULL";
    let mut ids = list_marked_ids(db, row.key)?;
    ids.append(&mut query_ids(db, sql, compute_journal_range(row.journal_key))?);
    Ok(ids)
}

fn list_marked_ids(db: &Connection, key: i64) -> Result<BTreeSet<String>> {
    query_ids(db, "SELECT output FROM _quirelog_workflow_inbox WHERE key = ?1 AND name = 'repeat:id'", [key])
}

fn query_ids(db: &Connection, sql: &str, parameters: impl Params) -> Result<BTreeSet<String>> {
    let mut statement = db.prepare_cached(sql)?;
    let outputs = statement.query_map(parameters, |row| row.get::<_, String>(0))?;
    // An imported file can have any JSON there, which is then the id of no message.
    outputs.map(|output| Ok(serde_json::from_str(&output?).unwrap_or_default())).collect()
}

fn read_pruned_run_count(db: &Connection, key: i64) -> Result<i64> {
    let sql = "SELECT coalesce(max(CAST(output AS INTEGER)), 0) FROM _quirelog_workflow_inbox \
        WHERE key = ?1 AND name = 'repeat:runs'";
    query_value(db, sql, [key])
}

fn read_run_number(db: &Connection, key: i64) -> Result<i64> {
    if !schema::read_version(db)?.has_added_columns {
        return Ok(0);
    }
    query_value(db, "SELECT coalesce(run_number, 0) FROM _quirelog_workflows WHERE key = ?1", [key])
}

#[cfg(test)]
mod tests {
    use quirelog_format::SessionId;

    use super::*;

    /// A state of the sender `origin` whose outbox may have the message `m`, at sequence number 5.
    fn create_state(origin: &str, has_message: bool) -> Connection {
        let db = Connection::open_in_memory().unwrap();
        crate::tables::ensure_tables(&db, &SessionId::new("a").unwrap()).unwrap();
        execute(&db, "UPDATE _quirelog_workflow_state SET origin = ?1", [origin]).unwrap();
        let message = r#"{"start":{"workflow_id":"m","name":"n","input":"1","caller":null}}"#;
        let sql = "INSERT INTO _quirelog_workflow_outbox SELECT 5, 'b', 0, ?1 WHERE ?2";
        execute(&db, sql, (message, has_message)).unwrap();
        db
    }

    fn restore_state(replaced: &Connection, origin: &str, has_message: bool) -> Connection {
        let restored = create_state(origin, has_message);
        record_unacknowledged_messages(replaced, &restored).unwrap();
        restored
    }

    fn read_outbox_copies(db: &Connection) -> EarlierCopies {
        let Json::<Message>(mut message) =
            query_value(db, "SELECT message FROM _quirelog_workflow_outbox", []).unwrap();
        message.get_earlier_copies_mut().unwrap().1.take().unwrap()
    }

    /// Asks a target that has received the messages of the origin `first` up to `last_sequence`.
    fn may_have_arrived(copies: &EarlierCopies, last_sequence: i64) -> bool {
        let target = create_state("target", false);
        outbox::accept_sequence(&target, "first", last_sequence).unwrap();
        outbox::may_have_received(&target, Some(copies)).unwrap()
    }

    #[test]
    fn repeat_of_an_unacknowledged_message_is_new_only_if_its_first_copy_has_not_arrived() {
        let first_restore = restore_state(&create_state("first", true), "first", false);
        let second_restore = restore_state(&first_restore, "first", false);
        for db in [first_restore, second_restore] {
            let copies = take_earlier_copies(&db, "m").unwrap();
            assert_eq!([4, 5].map(|last_sequence| may_have_arrived(&copies, last_sequence)), [false, true]);
            // From now on only the outbox shows that the repeat is unacknowledged.
            assert!(may_have_arrived(&take_earlier_copies(&db, "m").unwrap(), 4));
        }
    }

    #[test]
    fn message_in_a_restored_outbox_is_new_only_if_no_other_copy_has_arrived() {
        let undo = restore_state(&restore_state(&create_state("first", true), "first", false), "first", true);
        assert!(!may_have_arrived(&read_outbox_copies(&undo), 5));

        let after_acknowledged_repeat = restore_state(&create_state("second", false), "first", true);
        assert!(may_have_arrived(&read_outbox_copies(&after_acknowledged_repeat), 4));

        let after_unacknowledged_copy =
            read_outbox_copies(&restore_state(&create_state("first", true), "second", true));
        assert_eq!(
            [4, 5].map(|last_sequence| may_have_arrived(&after_unacknowledged_copy, last_sequence)),
            [false, true]
        );
    }
}

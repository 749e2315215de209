//! Takes over the workflow tables of an imported export. The file is untrusted, and the runtime retries without end on
//! a row that it cannot read, so every row is read here first.

use quirelog_engine::error::{Error, Result};
use quirelog_engine::session::{Session, Step};
use quirelog_format::SessionId;
use rusqlite::{Connection, Row};
use serde::de::IgnoredAny;

use super::schema::{self, SchemaVersion};
use super::{Json, Millis, calls, copies, ensure_tables, holds, outbox, query_value, update_summary};
use crate::message::{Binding, Caller, Message};
use crate::{EntryKind, Status};

pub const UNFINISHED_WORK_SQL: &str = "SELECT 1 FROM _quirelog_workflows \
    WHERE status != 'completed' AND status IN ('running', 'waiting', 'paused') \
    UNION ALL SELECT 1 FROM _quirelog_workflow_outbox";

/// The other rows of the table have a prefix that ends with a colon.
pub const RECEIPTS_SQL: &str = "SELECT 1 FROM _quirelog_workflow_senders WHERE origin NOT GLOB '*:*'";

/// Each rule with the condition under which it holds. A journal position has 24 bits for the index and 39 for the key.
const INVARIANTS: [(&str, &str); 6] = [
    ("there is one state row", "SELECT count(*) = 1 FROM _quirelog_workflow_state"),
    (
        "last_key covers all keys",
        "SELECT last_key BETWEEN 0 AND 1 << 38 AND NOT EXISTS (SELECT 1 FROM _quirelog_workflows \
            WHERE min(key, journal_key) < 1 OR max(key, journal_key) > last_key) \
         AND NOT EXISTS (SELECT 1 FROM _quirelog_workflow_inputs WHERE key > last_key) \
         AND NOT EXISTS (SELECT 1 FROM _quirelog_workflow_journal WHERE position >= (last_key + 1) << 24) \
         FROM _quirelog_workflow_state",
    ),
    (
        "last_sequence covers all messages",
        "SELECT last_sequence BETWEEN 0 AND 1 << 62 \
         AND NOT EXISTS (SELECT 1 FROM _quirelog_workflow_outbox WHERE sequence > last_sequence) \
         FROM _quirelog_workflow_state",
    ),
    (
        "paused_count and failed_count match the workflows",
        "SELECT paused_count = (SELECT count(*) FROM _quirelog_workflows WHERE status = 'paused') \
         AND failed_count = (SELECT count(*) FROM _quirelog_workflows WHERE status = 'failed') \
         FROM _quirelog_workflow_state",
    ),
    (
        "each workflow has an id and an input",
        "SELECT NOT EXISTS (SELECT 1 FROM _quirelog_workflows LEFT JOIN _quirelog_workflow_inputs USING (key) \
            WHERE iif(id IS NULL, status != 'completed', input IS NULL))",
    ),
    (
        "no journal has a gap",
        "SELECT NOT EXISTS (SELECT 1 FROM _quirelog_workflow_journal AS entry WHERE position & 0xffffff \
            AND NOT EXISTS (SELECT 1 FROM _quirelog_workflow_journal WHERE position = entry.position - 1))",
    ),
];

/// The schemas that a file must match, given the definition of each table that it has.
pub fn list_schemas<'a>(find_definition: impl Fn(&str) -> Option<&'a str>) -> Vec<&'static str> {
    find_definition("_quirelog_workflows").map_or_else(Vec::new, |definition| {
        let has_calls_table = find_definition("_quirelog_workflow_calls").is_some();
        schema::list_definitions(SchemaVersion {
            has_calls_table,
            has_added_columns: definition.contains("run_number"),
        })
    })
}

/// The tables must match `list_schemas`.
pub fn restore_workflows(session: &Session, step: &mut Step<'_>) -> Result<()> {
    let db = step.get_engine_connection();
    check_columns(db)?;
    for (rule, sql) in INVARIANTS {
        if db.query_row(sql, [], |row| row.get(0)).ok() != Some(true) {
            return Err(Error::invalid_request(format!("the workflow tables break the rule that {rule}")));
        }
    }
    let is_same_session = copies::compare_session(db, session.id())?;
    record_history_start(session, step, is_same_session)?;
    outbox::record_source(db, is_same_session)?;
    outbox::replace_origin(db)?;
    copies::mark_copies(db, session.id(), is_same_session == Some(true), step.now_ms())?;
    rebind_own_messages(session, db)?;
    if has_calls_table(db)? {
        calls::request_replies(db, step.now_ms())?;
    }
    update_summary(step)
}

/// Records the import of a file that has no workflow tables, since an imported message may be for it.
pub fn create_tables(session: &Session, step: &mut Step<'_>) -> Result<()> {
    ensure_tables(step.get_engine_connection(), session.id())?;
    record_history_start(session, step, None)
}

/// An export that names no session counts as that of `session` only if it is the first incarnation of that id.
fn record_history_start(session: &Session, step: &Step<'_>, is_same_session: Option<bool>) -> Result<()> {
    let is_own = is_same_session.unwrap_or(session.pages().last_delete().is_none());
    holds::record_history_start(step.get_engine_connection(), is_own, step.now_ms())
}

/// Both ends of a message or call within the session were restored together, so it continues in the new incarnation.
fn rebind_own_messages(session: &Session, db: &Connection) -> Result<()> {
    let binding = Binding::After(session.pages().last_delete().unwrap_or_default());
    let parameters = (session.id().as_str(), Json(binding));
    let sql = "UPDATE _quirelog_workflow_outbox SET message = json_set(message, ?3 || '.binding', json(?2)) \
        WHERE target = ?1 AND message -> ?3 IS NOT NULL";
    for path in ["$.start", "$.retry"] {
        db.execute(sql, (parameters.0, &parameters.1, path))?;
    }
    if has_calls_table(db)? {
        db.execute("UPDATE _quirelog_workflow_calls SET binding = ?2 WHERE target = ?1", parameters)?;
    }
    Ok(())
}

fn has_calls_table(db: &Connection) -> rusqlite::Result<bool> {
    db.table_exists(None, "_quirelog_workflow_calls")
}

fn check_columns(db: &Connection) -> Result<()> {
    type JsonText = Json<IgnoredAny>;
    type Failure = Option<Json<crate::Error>>;
    macro_rules! check {
        ($selection:literal, $($column:ty),+) => {
            check_rows(db, $selection, |row| <($($column,)+)>::try_from(row).map(drop))?
        };
    }
    check!("origin, last_key, last_sequence FROM _quirelog_workflow_state", String, i64, i64);
    check!("status, cancellation, journal_key, start_hash FROM _quirelog_workflows", Status, u8, i64, i64);
    check!("wake_at_ms, deferred_at_ms FROM _quirelog_workflows", Option<Millis>, Option<Millis>);
    check!("sender, error, caller FROM _quirelog_workflows", Option<String>, Option<String>, Option<Json<Caller>>);
    check!(
        "id, name, created_at_ms, output FROM _quirelog_workflows WHERE id NOT NULL",
        String,
        String,
        Millis,
        Option<JsonText>
    );
    check!("input FROM _quirelog_workflow_inputs", JsonText);
    check!("kind, name, occurrence, committed_at_ms FROM _quirelog_workflow_journal", EntryKind, String, u32, Millis);
    check!("error, iif(error IS NULL, output, 'null') FROM _quirelog_workflow_journal", Failure, JsonText);
    check!(
        "key, name, error, iif(error IS NULL, output, 'null') FROM _quirelog_workflow_inbox",
        i64,
        String,
        Failure,
        JsonText
    );
    check!(
        "json_quote(target), created_at_ms, message FROM _quirelog_workflow_outbox",
        Json<SessionId>,
        Millis,
        Json<Message>
    );
    check!("origin, sequence FROM _quirelog_workflow_senders", String, i64);

    let has_calls = has_calls_table(db)?;
    let has_added_columns = db.column_exists(None, "_quirelog_workflows", "run_number")?;
    let version: i64 = query_value(db, "SELECT version FROM _quirelog_workflow_state", [])?;
    let expected_version = SchemaVersion { has_calls_table: has_calls, has_added_columns }.encode();
    if version != expected_version {
        return Err(Error::invalid_request(format!(
            "the workflow tables have version {version}, expected {expected_version}"
        )));
    }
    if has_added_columns {
        check!("version, last_version_1_key FROM _quirelog_workflow_state", i64, i64);
        check!("key, run_number FROM _quirelog_workflows", i64, Option<u32>);
        check!("branch, argument_hash FROM _quirelog_workflow_journal", Option<String>, Option<u32>);
    }
    if has_added_columns && has_calls {
        check!("key, deadline_ms FROM _quirelog_workflow_calls", i64, Option<Millis>);
    }
    if has_calls {
        check!("key, callee_id, json_quote(target) FROM _quirelog_workflow_calls", i64, String, Json<SessionId>);
        check!(
            "binding, created_at_ms, check_at_ms FROM _quirelog_workflow_calls",
            Json<Binding>,
            Millis,
            Option<Millis>
        );
    }
    Ok(())
}

fn check_rows(db: &Connection, selection: &str, read_row: impl FnMut(&Row<'_>) -> rusqlite::Result<()>) -> Result<()> {
    let mut statement = db.prepare(&format!("SELECT {selection}"))?;
    let result = statement.query_map([], read_row)?.collect::<rusqlite::Result<()>>();
    result.map_err(|error| Error::invalid_request(format!("SELECT {selection} failed: {error}")))
}

//! Takes over the workflow tables of an imported export. The file is untrusted, and the runtime retries without end on
//! a row that it cannot read, so every row is read here first.

use quirelog_engine::error::{Error, Result};
use quirelog_engine::session::{Session, Step};
use quirelog_format::SessionId;
use rusqlite::{Connection, Row};
use serde::de::IgnoredAny;

use super::schema::{self, SchemaVersion};
use super::{Json, Millis, calls, copies, execute, holds, lost_steps, outbox, query_value, undone};
use crate::message::{Binding, Caller, Message};
use crate::{EntryKind, Status, WorkflowParent};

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
        let (has_added_columns, has_lineage_columns) =
            (definition.contains("run_number"), definition.contains("token_name"));
        let version = SchemaVersion { has_calls_table, has_added_columns, has_lineage_columns };
        let mut schemas = schema::list_definitions(version);
        schemas.extend(find_definition(undone::TABLE_NAME).map(|_| undone::SCHEMA));
        schemas
    })
}

/// The tables must match `list_schemas`.
pub fn check_tables(db: &Connection) -> Result<()> {
    check_columns(db)?;
    undone::check_rows(db)?;
    lost_steps::check_rows(db)?;
    for (rule, sql) in INVARIANTS {
        if db.query_row(sql, [], |row| row.get(0)).ok() != Some(true) {
            return Err(Error::invalid_request(format!("the workflow tables break the rule that {rule}")));
        }
    }
    Ok(())
}

/// The tables must have passed `check_tables`.
pub fn restore_workflows(session: &Session, step: &Step<'_>) -> Result<()> {
    let db = step.get_engine_connection();
    let is_copy = copies::compare_session(db, session.id())? == Some(false);
    outbox::record_first_origin(db, is_copy)?;
    outbox::replace_origin(db)?;
    copies::adopt_tables(db, session.id(), is_copy)?;
    // The source may be another cluster, with other sequences and uids.
    execute(db, "DELETE FROM _quirelog_workflow_senders WHERE origin = 'restore:' OR origin GLOB 'incarnation:*'", [])?;
    // Both ends of a message or call within the session were restored together, so it continues in the new incarnation.
    holds::rebind_pending_work(db, session.id(), Binding::After(session.pages().last_delete().unwrap_or_default()))?;
    if has_calls_table(db)? {
        calls::request_replies(db, step.now_ms())?;
    }
    Ok(())
}

/// Whether the tables have unfinished work but name no session. Release 0.2.0 wrote those, and drew the ids of messages at
/// random, so no receiver recognizes a message that the source sent after the export.
pub fn may_repeat_messages(db: &Connection, session: &SessionId) -> Result<bool> {
    Ok(copies::compare_session(db, session)?.is_none() && db.prepare(UNFINISHED_WORK_SQL)?.exists([])?)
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
    let has_lineage_columns = db.column_exists(None, "_quirelog_workflows", "token_name")?;
    let version: i64 = query_value(db, "SELECT version FROM _quirelog_workflow_state", [])?;
    let expected_version =
        SchemaVersion { has_calls_table: has_calls, has_added_columns, has_lineage_columns }.encode();
    if version != expected_version {
        return Err(Error::invalid_request(format!(
            "the workflow tables have version {version}, expected {expected_version}"
        )));
    }
    if has_added_columns {
        check!("version, last_version_1_key FROM _quirelog_workflow_state", i64, i64);
        check!("start_key_hash, run_number FROM _quirelog_workflows", Option<i64>, Option<u32>);
        check!("key, restarted_at_ms FROM _quirelog_workflows", i64, Option<Millis>);
        check!("branch, argument_hash FROM _quirelog_workflow_journal", Option<String>, Option<i64>);
    }
    if has_lineage_columns {
        check!("token_name, parent FROM _quirelog_workflows", Option<String>, Option<Json<WorkflowParent>>);
        check!("position, target FROM _quirelog_workflow_journal", i64, Option<String>);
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

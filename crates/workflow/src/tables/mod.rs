//! The workflow tables of a session. They are created by its first workflow, so other sessions pay nothing.
//!
//! Everything that the runtime knows is in these rows, written in the transaction of the step that it belongs to.
//! The shard's `WorkflowSummary` is derived from them: call `update_summary` in each transaction that changes a
//! status, a wake time, the outbox or the calls.

pub mod calls;
pub mod copies;
pub mod holds;
pub mod inbox;
pub mod journal;
pub mod lifecycle;
pub mod listing;
pub mod ordering;
pub mod outbox;
pub mod progress;
pub mod restore;

use quirelog_engine::error::{Error, Result};
use quirelog_engine::session::Step;
use quirelog_format::{SessionId, WorkflowSummary};
use rusqlite::types::{Assign, FromSql, FromSqlError, FromSqlResult, ValueRef};
use rusqlite::{Connection, Params, Row, ToSql};
use serde::Serialize;
use serde::de::DeserializeOwned;

const SCHEMA_VERSION: i64 = 1;
/// Adds the table of `calls`.
const SCHEMA_VERSION_WITH_CALLS: i64 = 2;

/// `wake_at_ms` is when the runtime must next look at a row: at once while it runs, at its earliest deadline while it
/// waits, and at the end of retention once it has finished. `sender` is set while a workflow that a message started
/// holds back the later ones from the same outbox. A row without an `id` only marks a journal for pruning. The
/// index of wake times keeps active rows apart, so that no timer queues behind a day's expired workflows. Rows that have not
/// completed are scattered over the history, so their index holds every column of a listing.
const SCHEMA: &str = "
    CREATE TABLE _quirelog_workflow_state(version INTEGER, origin TEXT, last_key INTEGER, last_sequence INTEGER, \
        paused_count INTEGER, failed_count INTEGER);
    CREATE TABLE _quirelog_workflows(key INTEGER PRIMARY KEY, id TEXT UNIQUE, name TEXT, status TEXT, \
        wake_at_ms INTEGER, cancellation INTEGER, sender TEXT, journal_key INTEGER, created_at_ms INTEGER, \
        deferred_at_ms INTEGER, start_hash INTEGER, caller TEXT, error TEXT, output TEXT);
    CREATE INDEX _quirelog_workflows_completed ON _quirelog_workflows(status) WHERE status = 'completed';
    CREATE INDEX _quirelog_workflows_by_status ON _quirelog_workflows(status, key, id, name, cancellation, \
        created_at_ms, wake_at_ms, error) WHERE status != 'completed';
    CREATE INDEX _quirelog_workflows_by_wake ON _quirelog_workflows(status IN ('running', 'waiting'), wake_at_ms) \
        WHERE wake_at_ms IS NOT NULL;
    CREATE INDEX _quirelog_workflows_by_sender ON _quirelog_workflows(sender) WHERE sender IS NOT NULL;
    CREATE TABLE _quirelog_workflow_inputs(key INTEGER PRIMARY KEY, input TEXT);
    CREATE TABLE _quirelog_workflow_journal(position INTEGER PRIMARY KEY, kind TEXT, name TEXT, occurrence INTEGER, \
        committed_at_ms INTEGER, error TEXT, output TEXT);
    CREATE TABLE _quirelog_workflow_inbox(sequence INTEGER PRIMARY KEY, key INTEGER, name TEXT, error TEXT, output TEXT);
    CREATE INDEX _quirelog_workflow_inbox_by_name ON _quirelog_workflow_inbox(key, name);
    CREATE TABLE _quirelog_workflow_outbox(sequence INTEGER PRIMARY KEY, target TEXT, created_at_ms INTEGER, message TEXT);
    CREATE INDEX _quirelog_workflow_outbox_by_target ON _quirelog_workflow_outbox(target);
    CREATE TABLE _quirelog_workflow_senders(origin TEXT PRIMARY KEY, sequence INTEGER) WITHOUT ROWID;";

pub fn has_tables(db: &Connection) -> Result<bool> {
    if !db.prepare_cached("SELECT 1 FROM sqlite_schema WHERE name = '_quirelog_workflow_state'")?.exists([])? {
        return Ok(false);
    }
    match read_version(db)? {
        SCHEMA_VERSION | SCHEMA_VERSION_WITH_CALLS => Ok(true),
        version => Err(Error::unavailable(format!(
            "the session's workflow tables have version {version}, but this process supports only {SCHEMA_VERSION} and \
            {SCHEMA_VERSION_WITH_CALLS}"
        ))),
    }
}

fn read_version(db: &Connection) -> Result<i64> {
    query_value(db, "SELECT version FROM _quirelog_workflow_state", [])
}

pub fn ensure_tables(db: &Connection, session: &SessionId) -> Result<()> {
    if !has_tables(db)? {
        db.execute_batch(SCHEMA)?;
        let origin = outbox::generate_origin();
        execute(db, "INSERT INTO _quirelog_workflow_state VALUES (?1, ?2, 0, 0, 0, 0)", (SCHEMA_VERSION, origin))?;
    }
    copies::record_session(db, session)
}

pub fn update_summary(step: &mut Step<'_>) -> Result<()> {
    let sql = "SELECT (SELECT min(wake_at_ms) FROM _quirelog_workflows \
            WHERE (status IN ('running', 'waiting')) = 1 AND wake_at_ms IS NOT NULL), \
        (SELECT min(wake_at_ms) FROM _quirelog_workflows \
            WHERE (status IN ('running', 'waiting')) = 0 AND wake_at_ms IS NOT NULL), \
        (SELECT created_at_ms FROM _quirelog_workflow_outbox ORDER BY sequence LIMIT 1), paused_count, failed_count, \
        version FROM _quirelog_workflow_state";
    let (workflow_wake, expiry, outbox_wake, paused_count, failed_count, version): (
        _,
        Option<Millis>,
        _,
        u32,
        u32,
        i64,
    ) = step.get_engine_connection().prepare_cached(sql)?.query_row([], |row| row.try_into())?;
    // Wake times are by this process's clock, and expiry also waits for the store nodes' clocks.
    let expiry = expiry.map(|time| Millis(time.0.saturating_add_signed(step.read_time().lead_ms.max(0))));
    let call_check =
        if version == SCHEMA_VERSION_WITH_CALLS { calls::find_next_check(step.get_engine_connection())? } else { None };
    let wake_at_ms = [workflow_wake, expiry, outbox_wake, call_check].into_iter().flatten().map(|time| time.0).min();
    step.set_summary(WorkflowSummary { wake_at_ms, paused_count, failed_count });
    Ok(())
}

/// Returns the number of changed rows.
fn execute(db: &Connection, sql: &str, parameters: impl Params) -> Result<usize> {
    Ok(db.prepare_cached(sql)?.execute(parameters)?)
}

fn query_value<T: FromSql>(db: &Connection, sql: &str, parameters: impl Params) -> Result<T> {
    Ok(db.prepare_cached(sql)?.query_row(parameters, |row| row.get(0))?)
}

/// Bounds the size of one page of rows. The row that crosses the bound is still included.
const MAX_PAGE_BYTES: usize = 1 << 20;

/// Returns the first rows of a query: all of them, unless their text exceeds `MAX_PAGE_BYTES`.
fn query_page<T>(
    db: &Connection,
    sql: &str,
    parameters: impl Params,
    convert_row: impl Fn(&Row<'_>) -> rusqlite::Result<T>,
) -> Result<Vec<T>> {
    let mut statement = db.prepare_cached(sql)?;
    let column_count = statement.column_count();
    let mut rows = statement.query(parameters)?;
    let (mut page, mut size_bytes) = (Vec::new(), 0);
    while size_bytes < MAX_PAGE_BYTES
        && let Some(row) = rows.next()?
    {
        let texts = (0..column_count).filter_map(|index| row.get_ref(index).ok()?.as_bytes().ok());
        size_bytes += texts.map(<[u8]>::len).sum::<usize>();
        page.push(convert_row(row)?);
    }
    Ok(page)
}

/// Reads an outcome from the column `error_index` and the `output` column after it.
fn read_outcome(row: &Row<'_>, error_index: usize) -> rusqlite::Result<super::entry::Outcome> {
    match row.get::<_, Option<Json<_>>>(error_index)? {
        Some(Json(error)) => Ok(Err(error)),
        None => Ok(Ok(row.get(error_index + 1)?)),
    }
}

fn build_corruption_error(detail: impl std::fmt::Display) -> Error {
    Error::internal(format!("invalid workflow tables: {detail}"))
}

/// Unix time in milliseconds, as a column value.
struct Millis(u64);

impl ToSql for Millis {
    fn to_sql(&self, parameter: Assign<'_>) -> rusqlite::Result<()> {
        i64::try_from(self.0).unwrap_or(i64::MAX).to_sql(parameter)
    }
}

impl FromSql for Millis {
    fn column_result(value: ValueRef<'_>) -> FromSqlResult<Self> {
        let time_ms = value.as_i64()?;
        time_ms.try_into().map(Self).map_err(|_| FromSqlError::OutOfRange(time_ms))
    }
}

/// A value stored as JSON text.
struct Json<T>(T);

impl<T: Serialize> ToSql for Json<T> {
    fn to_sql(&self, parameter: Assign<'_>) -> rusqlite::Result<()> {
        let json = serde_json::to_string(&self.0);
        json.map_err(|error| rusqlite::Error::ToSqlConversionFailure(error.into()))?.to_sql(parameter)
    }
}

impl<T: DeserializeOwned> FromSql for Json<T> {
    fn column_result(value: ValueRef<'_>) -> FromSqlResult<Self> {
        serde_json::from_str(value.as_str()?).map(Self).map_err(FromSqlError::other)
    }
}

//! The workflow tables of a session. They are created by its first workflow, so other sessions pay nothing.
//!
//! Everything that the runtime knows is in these rows, written in the transaction of the step that it belongs to.
//! The shard's `WorkflowSummary` is derived from them: call `update_summary` in each transaction that changes a
//! status, a wake time, the outbox or the calls.

pub mod backoffs;
pub mod calls;
pub mod copies;
pub mod deadlines;
pub mod holds;
pub mod import_marks;
pub mod inbox;
pub mod journal;
pub mod lifecycle;
pub mod lineage;
pub mod listing;
pub mod lost_steps;
pub mod message_digests;
pub mod ordering;
pub mod outbox;
pub mod progress;
pub mod restore;
pub mod schema;
pub mod signals;
pub mod traffic;
pub mod undone;

use quirelog_engine::error::{Error, Result};
use quirelog_engine::session::Step;
use quirelog_format::{SessionId, WorkflowSummary};
use quirelog_sqlite::has_schema_object;
use rusqlite::types::{Assign, FromSql, FromSqlError, FromSqlResult, ValueRef};
use rusqlite::{Connection, Params, Row, ToSql};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub fn has_tables(db: &Connection) -> Result<bool> {
    if !has_schema_object(db, "_quirelog_workflow_state")? {
        return Ok(false);
    }
    schema::read_version(db).map(|_| true)
}

pub fn ensure_tables(db: &Connection, session: &SessionId) -> Result<()> {
    if !has_tables(db)? {
        schema::create_tables(db)?;
    }
    copies::record_session(db, session)
}

/// Returns the first time after `now_ms` at which a workflow or a call is due, and the first expiry. `u64::MAX` means none.
pub fn find_next_due_times(db: &Connection, now_ms: u64) -> Result<(u64, u64)> {
    let sql = "SELECT (SELECT min(wake_at_ms) FROM _quirelog_workflows \
            WHERE (status IN ('running', 'waiting')) = 1 AND wake_at_ms > ?1), \
        (SELECT min(wake_at_ms) FROM _quirelog_workflows \
            WHERE (status IN ('running', 'waiting')) = 0 AND wake_at_ms IS NOT NULL), version FROM _quirelog_workflow_state";
    let (workflow_wake, expiry, version) = db.prepare_cached(sql)?.query_row([Millis(now_ms)], |row| row.try_into())?;
    let has_calls_table = schema::SchemaVersion::decode(version)?.has_calls_table;
    let call_check = if has_calls_table { calls::find_check_after(db, now_ms)? } else { None };
    let get_time_ms = |time: Option<Millis>| time.map_or(u64::MAX, |time| time.0);
    Ok((get_time_ms(workflow_wake).min(get_time_ms(call_check)), get_time_ms(expiry)))
}

pub fn update_summary(step: &mut Step<'_>) -> Result<()> {
    let sql = "SELECT (SELECT min(wake_at_ms) FROM _quirelog_workflows \
            WHERE (status IN ('running', 'waiting')) = 1 AND wake_at_ms IS NOT NULL), \
        (SELECT min(wake_at_ms) FROM _quirelog_workflows \
            WHERE (status IN ('running', 'waiting')) = 0 AND wake_at_ms IS NOT NULL), \
        (SELECT created_at_ms FROM _quirelog_workflow_outbox ORDER BY sequence LIMIT 1), paused_count, failed_count, \
        version, EXISTS (SELECT 1 FROM _quirelog_workflows WHERE (status IN ('running', 'waiting')) = 1 \
            AND wake_at_ms = 0x7fffffffffffffff AND deferred_at_ms IS NOT NULL) FROM _quirelog_workflow_state";
    let (workflow_wake, expiry, outbox_wake, paused_count, failed_count, version, awaits_worker): (
        Option<Millis>,
        Option<Millis>,
        _,
        u32,
        u32,
        i64,
        bool,
    ) = step.get_engine_connection().prepare_cached(sql)?.query_row([], |row| row.try_into())?;
    let workflow_wake = workflow_wake.filter(|time| time.0 != lifecycle::WORKER_WAKE_AT_MS);
    let paused_count = paused_count | if awaits_worker { WorkflowSummary::AWAITS_WORKER_FLAG } else { 0 };
    let expiry = expiry.map(|time| Millis(compute_expiry_wake_ms(step, time.0)));
    let has_calls_table = schema::SchemaVersion::decode(version)?.has_calls_table;
    let call_check = if has_calls_table { calls::find_next_check(step.get_engine_connection())? } else { None };
    let wake_at_ms = [workflow_wake, expiry, outbox_wake, call_check].into_iter().flatten().map(|time| time.0).min();
    let wake_at_ms = if step.summary().is_held() { step.summary().wake_at_ms } else { wake_at_ms };
    step.set_summary(WorkflowSummary {
        wake_at_ms,
        paused_count,
        failed_count,
        listing: step.summary().listing.advance(),
    });
    Ok(())
}

/// As `update_summary`, if the session is not held and the step's only change to the workflows is a completed one of `name`.
/// The index stays valid.
fn update_summary_after_short_run(step: &mut Step<'_>, name: &str, expires_at_ms: Option<u64>) {
    let mut summary = step.summary();
    summary.listing.short_run_names |= crate::search_index::hash_completed_name(name);
    let expiry_wake_ms = expires_at_ms.map(|time_ms| compute_expiry_wake_ms(step, time_ms.min(i64::MAX as u64)));
    summary.wake_at_ms = summary.wake_at_ms.into_iter().chain(expiry_wake_ms).min();
    step.set_summary(summary);
}

/// Wake times are by this process's clock, and expiry also waits for the store nodes' clocks.
fn compute_expiry_wake_ms(step: &Step<'_>, expires_at_ms: u64) -> u64 {
    expires_at_ms.saturating_add_signed(step.read_time().lead_ms.max(0))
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
///
/// A frequent query has `LIMIT ?1 + 0`, because SQLite compiles a statement again whenever a plain `LIMIT ?1` is bound.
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

pub fn build_corruption_error(detail: impl std::fmt::Display) -> Error {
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

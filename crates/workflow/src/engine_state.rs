//! What an import does with the journal, idempotency keys and workflows in the export of a session.

use std::collections::BTreeSet;

pub use quirelog_api::session::{EngineState, ImportOptions};
use quirelog_engine::error::{Error, ErrorCode, Result};
use quirelog_engine::journal::{self, drop_engine_tables};
use quirelog_engine::session::{Session, Step};
use quirelog_format::Lsn;
use rusqlite::Connection;

use crate::tables::{self, copies, holds, lost_steps, message_digests, restore};

/// Leaves room for any number of later steps below 2^53, the largest integer that every JSON client reads exactly.
const MAX_RESTORED_LSN: i64 = 1 << 52;

/// Runs on the imported file, and returns the LSN of the session's first commit.
pub fn import_engine_state(session: &Session, step: &mut Step<'_>, options: ImportOptions) -> Result<Lsn> {
    if options.accept_repeats && options.engine_state != Some(EngineState::Keep) {
        return Err(Error::invalid_request("accept_repeats=true needs engine_state=keep"));
    }
    match options.engine_state {
        Some(EngineState::Keep) => restore_engine_state(session, step, options.accept_repeats),
        None if let Some(description) = find_live_state(step.get_engine_connection()) => {
            Err(Error::invalid_request(format!(
                "the file holds {description}; pass engine_state=keep to restore its journal, keys and workflows, or \
             engine_state=drop to import only your tables"
            )))
        }
        _ => drop_engine_tables(step.get_engine_connection()).map(|()| Lsn(1)),
    }
}

/// A query fails if the file lacks that table, or has another table of that name. One that would run SQL from the file,
/// through a view, a virtual table or a generated column, is skipped: no export has those.
fn find_live_state(db: &Connection) -> Option<&'static str> {
    let queries = [
        (
            "idempotency keys",
            &["_quirelog_journal"][..],
            "SELECT 1 FROM _quirelog_journal WHERE request_hash IS NOT NULL OR reply IS NOT NULL",
        ),
        ("unfinished workflows", &["_quirelog_workflows", "_quirelog_workflow_outbox"], restore::UNFINISHED_WORK_SQL),
        // The id makes a repeated start harmless, and a failed workflow can be retried.
        ("finished workflows", &["_quirelog_workflows"], "SELECT 1 FROM _quirelog_workflows WHERE id IS NOT NULL"),
        ("receipts of messages", &["_quirelog_workflow_senders"], restore::RECEIPTS_SQL),
    ];
    let has_rows = |sql| db.prepare(sql).and_then(|mut statement| statement.exists([])).unwrap_or(false);
    let is_plain = |table: &&str| is_plain_table(db, table).unwrap_or(false);
    let found = queries.into_iter().find(|(_, tables, sql)| tables.iter().all(is_plain) && has_rows(sql));
    found.map(|(description, ..)| description)
}

fn is_plain_table(db: &Connection, table: &str) -> rusqlite::Result<bool> {
    let sql = "SELECT 1 FROM sqlite_schema WHERE name = ? COLLATE NOCASE AND sql LIKE 'CREATE TABLE%'";
    let mut is_plain = db.prepare(sql)?.exists([table])?;
    if is_plain {
        db.pragma(None, "table_xinfo", table, |row| row.get("hidden").map(|hidden: i64| is_plain &= hidden == 0))?;
    }
    Ok(is_plain)
}

fn restore_engine_state(session: &Session, step: &mut Step<'_>, accepts_repeats: bool) -> Result<Lsn> {
    // The records of the import must not make it fail for a file at the size limit.
    step.remove_size_limit();
    let db = step.get_engine_connection();
    let last_lsn = check_export(db).map_err(|error| {
        let detail = format!("engine_state=keep needs an unmodified export: {}", error.detail);
        Error::new(ErrorCode::InvalidDatabase, detail)
    })?;
    if !tables::has_tables(db)? {
        tables::ensure_tables(db, session.id())?;
    } else if !accepts_repeats && restore::may_repeat_messages(db, session.id())? {
        return Err(Error::invalid_request(
            "the export has unfinished workflows or messages but records no session id, as release 0.2.0 writes it, so a \
             message that its source sent after the export would run a second time; pass accept_repeats=true if the source \
             has taken no step since, or if you will check for repeats yourself",
        ));
    } else {
        message_digests::replace_digests(db)?;
        lost_steps::record_import(step, copies::compare_session(db, session.id())? == Some(false))?;
        restore::restore_workflows(session, step)?;
    }
    holds::hold_workflows(step)?;
    // LSNs continue after the journal's, so a retried key still gets its first reply.
    Ok(last_lsn.next())
}

/// Returns the last LSN of the file's journal, or 0 if it has none.
fn check_export(db: &Connection) -> Result<Lsn> {
    let objects = list_engine_objects(db)?;
    let has_table = |table: &str| objects.iter().any(|(name, ..)| name == table);
    let find_definition = |table: &str| objects.iter().find(|(name, ..)| name == table)?.2.as_deref();
    let (journal_schemas, workflow_schemas) =
        (journal::list_schemas(has_table), restore::list_schemas(find_definition));
    check_schema(db, &objects, journal_schemas.iter().chain(&workflow_schemas))?;
    if !workflow_schemas.is_empty() {
        restore::check_tables(db)?;
    }
    if journal_schemas.is_empty() {
        return Ok(Lsn(0));
    }
    journal::check_key_filters(db)?;
    find_last_lsn(db)
}

/// The name, the type in lower case, and the SQL of a schema row.
type SchemaObject = (String, String, Option<String>);

/// Includes every index and trigger on an engine table, whatever its name.
fn list_engine_objects(db: &Connection) -> rusqlite::Result<BTreeSet<SchemaObject>> {
    let sql = r"SELECT name, lower(type), sql FROM sqlite_schema
        WHERE name LIKE '\_quirelog\_%' ESCAPE '\' OR tbl_name LIKE '\_quirelog\_%' ESCAPE '\'";
    db.prepare(sql)?.query_map([], |row| row.try_into())?.collect()
}

/// Fails unless `objects` are exactly what `schemas` create, and their B-trees are well formed.
fn check_schema<'a>(
    db: &Connection,
    objects: &BTreeSet<SchemaObject>,
    mut schemas: impl Iterator<Item = &'a &'a str>,
) -> Result<()> {
    let expected = Connection::open_in_memory()?;
    schemas.try_for_each(|schema| expected.execute_batch(schema))?;
    if let Some((name, kind, _)) = objects.symmetric_difference(&list_engine_objects(&expected)?).next() {
        return Err(Error::invalid_request(format!("{kind} {name} is missing, unknown or has another definition")));
    }
    for (name, ..) in objects.iter().filter(|(_, kind, _)| kind == "table") {
        let problem: String = db.query_row(&format!("PRAGMA integrity_check({name})"), [], |row| row.get(0))?;
        if problem != "ok" {
            return Err(Error::invalid_request(format!("table {name} is malformed: {problem}")));
        }
    }
    Ok(())
}

/// Also checks the type of every value in the journal.
fn find_last_lsn(db: &Connection) -> Result<Lsn> {
    let sql = "SELECT lsn, committed_at_ms, kind, name, request_hash, reply FROM _quirelog_journal ORDER BY lsn";
    let mut statement = db.prepare(sql)?;
    let mut last_lsn = 0;
    for row in
        statement.query_map([], |row| <(i64, i64, String, String, Option<i64>, Option<Vec<u8>>)>::try_from(row))?
    {
        let (lsn, committed_at_ms, kind, _, request_hash, reply) = row?;
        let is_reply_valid = match (request_hash, reply) {
            // Release 0.3.0 stored the key of a start.
            (None, Some(key)) => {
                matches!(kind.as_str(), "workflow_start" | "workflow_repeated_start") && str::from_utf8(&key).is_ok()
            }
            (request_hash, reply) => request_hash.is_some() == reply.is_some(),
        };
        if !(1..=MAX_RESTORED_LSN).contains(&lsn) || committed_at_ms < 0 || !is_reply_valid {
            return Err(Error::invalid_request(format!("_quirelog_journal has an invalid row at LSN {lsn}")));
        }
        last_lsn = lsn as u64;
    }
    Ok(Lsn(last_lsn))
}

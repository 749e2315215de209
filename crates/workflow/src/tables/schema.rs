//! The definitions of the workflow tables, and the columns that a session of an earlier release gains.
//!
//! That happens with its next workflow, run or call. Until then it can be read without a write, so only
//! queries that concern such a run or call may name the added columns.
//!
//! A session gains the columns of `lineage` with its first value for one of them, because even a NULL enlarges each row.

use quirelog_engine::error::{Error, Result};
use rusqlite::Connection;

use super::{execute, outbox, query_value};

/// The value of `_quirelog_workflow_state.version`, from 1 to 6.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct SchemaVersion {
    pub has_calls_table: bool,
    pub has_added_columns: bool,
    /// Implies `has_added_columns`.
    pub has_lineage_columns: bool,
}

impl SchemaVersion {
    pub fn encode(self) -> i64 {
        1 + i64::from(self.has_calls_table)
            + 2 * (i64::from(self.has_added_columns) + i64::from(self.has_lineage_columns))
    }

    pub fn decode(version: i64) -> Result<Self> {
        if !(1..=6).contains(&version) {
            let detail =
                format!("the session's workflow tables have version {version}, but this process supports 1 to 6");
            return Err(Error::unavailable(detail));
        }
        Ok(Self { has_calls_table: version % 2 == 0, has_added_columns: version > 2, has_lineage_columns: version > 4 })
    }
}

/// `wake_at_ms` is when the runtime must next look at a row: at once while it runs, at its earliest deadline while it
/// waits, and at the end of retention once it has finished. `sender` is set while a workflow that a message started
/// holds back the later ones from the same outbox. A row without an `id` only marks a journal for pruning. The
/// index of wake times keeps active rows apart, so that no timer queues behind a day's expired workflows. Rows that have not
/// completed are scattered over the history, so their index holds every column of a listing.
macro_rules! format_tables {
    ($state_columns:literal, $workflow_columns:expr, $journal_columns:expr) => {
        concat!("
    CREATE TABLE _quirelog_workflow_state(version INTEGER, origin TEXT, last_key INTEGER, last_sequence INTEGER, \
        paused_count INTEGER, failed_count INTEGER", $state_columns, ");
    CREATE TABLE _quirelog_workflows(key INTEGER PRIMARY KEY, id TEXT UNIQUE, name TEXT, status TEXT, \
        wake_at_ms INTEGER, cancellation INTEGER, sender TEXT, journal_key INTEGER, created_at_ms INTEGER, \
        deferred_at_ms INTEGER, start_hash INTEGER, caller TEXT, error TEXT, output TEXT", $workflow_columns, ");
    CREATE INDEX _quirelog_workflows_completed ON _quirelog_workflows(status) WHERE status = 'completed';
    CREATE INDEX _quirelog_workflows_by_status ON _quirelog_workflows(status, key, id, name, cancellation, \
        created_at_ms, wake_at_ms, error) WHERE status != 'completed';
    CREATE INDEX _quirelog_workflows_by_wake ON _quirelog_workflows(status IN ('running', 'waiting'), wake_at_ms) \
        WHERE wake_at_ms IS NOT NULL;
    CREATE INDEX _quirelog_workflows_by_sender ON _quirelog_workflows(sender) WHERE sender IS NOT NULL;
    CREATE TABLE _quirelog_workflow_inputs(key INTEGER PRIMARY KEY, input TEXT);
    CREATE TABLE _quirelog_workflow_journal(position INTEGER PRIMARY KEY, kind TEXT, name TEXT, occurrence INTEGER, \
        committed_at_ms INTEGER, error TEXT, output TEXT", $journal_columns, ");
    CREATE TABLE _quirelog_workflow_inbox(sequence INTEGER PRIMARY KEY, key INTEGER, name TEXT, error TEXT, output TEXT);
    CREATE INDEX _quirelog_workflow_inbox_by_name ON _quirelog_workflow_inbox(key, name);
    CREATE TABLE _quirelog_workflow_outbox(sequence INTEGER PRIMARY KEY, target TEXT, created_at_ms INTEGER, message TEXT);
    CREATE INDEX _quirelog_workflow_outbox_by_target ON _quirelog_workflow_outbox(target);
    CREATE TABLE _quirelog_workflow_senders(origin TEXT PRIMARY KEY, sequence INTEGER) WITHOUT ROWID;")
    };
}

macro_rules! format_calls_table {
    ($call_columns:literal) => {
        concat!(
            "
    CREATE TABLE _quirelog_workflow_calls(key INTEGER, callee_id TEXT, target TEXT, binding TEXT, \
        created_at_ms INTEGER, check_at_ms INTEGER",
            $call_columns,
            ", PRIMARY KEY (key, callee_id)) WITHOUT ROWID;
    CREATE INDEX _quirelog_workflow_calls_by_check ON _quirelog_workflow_calls(check_at_ms, target);"
        )
    };
}

const RELEASED_TABLES: &str = format_tables!("", "", "");
const RELEASED_CALLS_TABLE: &str = format_calls_table!("");

/// A run has journal version 1 unless its `journal_key` exceeds `last_version_1_key`. `run_number` counts the workflow's
/// `continue_as_new` calls since the column exists. It is NULL for none, as is `branch` for the root. `start_key_hash`
/// identifies the request that started the workflow. `restarted_at_ms` is the time of the last `continue_as_new`.
macro_rules! format_current_tables {
    ($workflow_columns:literal, $journal_columns:literal) => {
        format_tables!(
            ", last_version_1_key INTEGER",
            concat!(", run_number INTEGER, start_key_hash INTEGER, restarted_at_ms INTEGER", $workflow_columns),
            concat!(", branch TEXT, argument_hash INTEGER", $journal_columns)
        )
    };
}

const TABLES: &str = format_current_tables!("", "");
const TABLES_WITH_LINEAGE: &str = format_current_tables!(", token_name TEXT, parent TEXT", ", target TEXT");
const CALLS_TABLE: &str = format_calls_table!(", deadline_ms INTEGER");

const ADD_COLUMNS: &str = "
    ALTER TABLE _quirelog_workflow_state ADD COLUMN last_version_1_key INTEGER;
    ALTER TABLE _quirelog_workflows ADD COLUMN run_number INTEGER;
    ALTER TABLE _quirelog_workflows ADD COLUMN start_key_hash INTEGER;
    ALTER TABLE _quirelog_workflows ADD COLUMN restarted_at_ms INTEGER;
    ALTER TABLE _quirelog_workflow_journal ADD COLUMN branch TEXT;
    ALTER TABLE _quirelog_workflow_journal ADD COLUMN argument_hash INTEGER;
    UPDATE _quirelog_workflow_state SET last_version_1_key = last_key";
const ADD_CALL_COLUMNS: &str = "ALTER TABLE _quirelog_workflow_calls ADD COLUMN deadline_ms INTEGER";
const ADD_LINEAGE_COLUMNS: &str = "
    ALTER TABLE _quirelog_workflows ADD COLUMN token_name TEXT;
    ALTER TABLE _quirelog_workflows ADD COLUMN parent TEXT;
    ALTER TABLE _quirelog_workflow_journal ADD COLUMN target TEXT";

/// The statements that create the tables of `version`.
pub fn list_definitions(version: SchemaVersion) -> Vec<&'static str> {
    let (tables, calls_table) = match version {
        SchemaVersion { has_lineage_columns: true, .. } => (TABLES_WITH_LINEAGE, CALLS_TABLE),
        SchemaVersion { has_added_columns: true, .. } => (TABLES, CALLS_TABLE),
        _ => (RELEASED_TABLES, RELEASED_CALLS_TABLE),
    };
    Vec::from_iter(std::iter::once(tables).chain(version.has_calls_table.then_some(calls_table)))
}

/// The tables must exist.
pub fn read_version(db: &Connection) -> Result<SchemaVersion> {
    SchemaVersion::decode(query_value(db, "SELECT version FROM _quirelog_workflow_state", [])?)
}

fn write_version(db: &Connection, version: SchemaVersion) -> Result<()> {
    execute(db, "UPDATE _quirelog_workflow_state SET version = ?1", [version.encode()]).map(drop)
}

pub(super) fn create_tables(db: &Connection) -> Result<()> {
    db.execute_batch(TABLES)?;
    let version = SchemaVersion { has_calls_table: false, has_added_columns: true, has_lineage_columns: false };
    let sql = "INSERT INTO _quirelog_workflow_state VALUES (?1, ?2, 0, 0, 0, 0, 0)";
    execute(db, sql, (version.encode(), outbox::generate_origin())).map(drop)
}

/// The tables must exist. Returns their new version.
pub(super) fn ensure_added_columns(db: &Connection) -> Result<SchemaVersion> {
    let mut version = read_version(db)?;
    if !std::mem::replace(&mut version.has_added_columns, true) {
        db.execute_batch(ADD_COLUMNS)?;
        if version.has_calls_table {
            db.execute_batch(ADD_CALL_COLUMNS)?;
        }
        write_version(db, version)?;
    }
    Ok(version)
}

/// The tables must exist.
pub(super) fn ensure_lineage_columns(db: &Connection) -> Result<()> {
    let version = ensure_added_columns(db)?;
    if !version.has_lineage_columns {
        db.execute_batch(ADD_LINEAGE_COLUMNS)?;
        write_version(db, SchemaVersion { has_lineage_columns: true, ..version })?;
    }
    Ok(())
}

pub(super) fn ensure_calls_table(db: &Connection) -> Result<()> {
    let version = ensure_added_columns(db)?;
    if !version.has_calls_table {
        db.execute_batch(CALLS_TABLE)?;
        write_version(db, SchemaVersion { has_calls_table: true, ..version })?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_database(version: SchemaVersion) -> Connection {
        let db = Connection::open_in_memory().unwrap();
        list_definitions(version).into_iter().for_each(|sql| db.execute_batch(sql).unwrap());
        db.execute("INSERT INTO _quirelog_workflow_state(version) VALUES (?1)", [version.encode()]).unwrap();
        db
    }

    /// An import compares the text of each definition.
    #[test]
    fn added_columns_give_the_definitions_of_new_tables() {
        let read_schema = |db: &Connection| -> String {
            query_value(db, "SELECT group_concat(sql ORDER BY name) FROM sqlite_schema", []).unwrap()
        };
        for has_calls_table in [false, true] {
            let db = create_database(SchemaVersion {
                has_calls_table,
                has_added_columns: false,
                has_lineage_columns: false,
            });
            let version = ensure_added_columns(&db).unwrap();
            assert!(version == read_version(&db).unwrap());
            assert_eq!(read_schema(&db), read_schema(&create_database(version)));
            ensure_lineage_columns(&db).unwrap();
            let version = SchemaVersion { has_lineage_columns: true, ..version };
            assert!(version == read_version(&db).unwrap());
            assert_eq!(read_schema(&db), read_schema(&create_database(version)));
        }
    }
}

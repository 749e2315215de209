//! Records which tables a step's statements have copied from, so that a table under a new name inherits only their violations.
//!
//! It overestimates: a statement counts as copying from every table that it reads into every table that it writes. A table is
//! identified by its rowid in `sqlite_schema`, which a rename keeps.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::c_int;

use rusqlite::{Connection, OptionalExtension, ffi};

/// Stands for all TEMP tables.
const TEMP_ROWID: i64 = i64::MIN;

#[derive(Default)]
pub(crate) struct RowSources {
    compiled: Option<TableAccesses>,
    /// The initial tables whose values each table may have. Without an entry, a table has only its own.
    sources_by_rowid: BTreeMap<i64, BTreeSet<i64>>,
    /// A `ROLLBACK TO` can restore a dropped table whose rowid another has used.
    may_have_rolled_back: bool,
}

/// Of the statements that were compiled since the last one started. `None` is a TEMP table.
#[derive(Default)]
struct TableAccesses {
    read_tables: BTreeSet<Option<String>>,
    written_tables: BTreeSet<Option<String>>,
    creates_table: bool,
}

impl RowSources {
    /// Takes the authorizer's arguments. `may_be_rebuild` is false for a step without DDL and with enforcement.
    pub fn observe_action(&mut self, action: c_int, table: &str, database: Option<&str>, may_be_rebuild: bool) {
        let is_creation = matches!(action, ffi::SQLITE_CREATE_TABLE | ffi::SQLITE_CREATE_TEMP_TABLE);
        if !(may_be_rebuild || is_creation || self.compiled.is_some()) || table.starts_with("sqlite_") {
            return;
        }
        let accesses = self.compiled.get_or_insert_default();
        let name = || (database != Some("temp")).then(|| table.to_owned());
        match action {
            ffi::SQLITE_READ => _ = accesses.read_tables.insert(name()),
            ffi::SQLITE_INSERT | ffi::SQLITE_UPDATE | ffi::SQLITE_CREATE_TEMP_TABLE => {
                accesses.written_tables.insert(name());
            }
            ffi::SQLITE_SAVEPOINT => self.may_have_rolled_back |= table == "ROLLBACK",
            ffi::SQLITE_CREATE_TABLE => accesses.creates_table = true,
            _ => {}
        }
    }

    pub fn has_compiled_statement(&self) -> bool {
        self.compiled.is_some()
    }

    /// Must precede the next statement if `has_compiled_statement`.
    pub fn start_statement(&mut self, connection: &Connection) -> rusqlite::Result<()> {
        let Some(TableAccesses { read_tables, written_tables, creates_table }) = self.compiled.take() else {
            return Ok(());
        };
        let stays_in_table = read_tables.len() == 1 && read_tables == written_tables;
        if !creates_table && (read_tables.is_empty() || written_tables.is_empty() || stays_in_table) {
            return Ok(());
        }
        let mut sources = BTreeSet::new();
        for rowid in find_rowids(connection, &read_tables)? {
            sources.extend(self.list_sources(rowid));
        }
        for rowid in find_rowids(connection, &written_tables)? {
            self.sources_by_rowid.entry(rowid).or_insert_with(|| [rowid].into()).extend(&sources);
        }
        if creates_table {
            let sql = "SELECT coalesce(max(rowid), 0) FROM main.sqlite_schema";
            let max_rowid: i64 = connection.prepare_cached(sql)?.query_row([], |row| row.get(0))?;
            // A dropped table may have had this rowid.
            self.sources_by_rowid.insert(max_rowid.saturating_add(1), sources);
        }
        Ok(())
    }

    /// Returns the sources of the table at `rowid`, if it has some and all are among `candidate_rowids`. Otherwise its rows may
    /// come from any table, through the application or through a copy that was not recorded.
    pub(super) fn find_sources_among(&self, rowid: i64, candidate_rowids: &BTreeSet<i64>) -> Option<BTreeSet<i64>> {
        let sources = self.list_sources(rowid);
        (!self.may_have_rolled_back && !sources.is_empty() && sources.is_subset(candidate_rowids)).then_some(sources)
    }

    /// Returns the rowids that the sources of the table at `rowid` had before the step.
    fn list_sources(&self, rowid: i64) -> BTreeSet<i64> {
        self.sources_by_rowid.get(&rowid).cloned().unwrap_or_else(|| [rowid].into())
    }
}

/// It omits views, whose tables the authorizer reports too.
fn find_rowids(connection: &Connection, tables: &BTreeSet<Option<String>>) -> rusqlite::Result<Vec<i64>> {
    let sql = "SELECT rowid FROM main.sqlite_schema WHERE type = 'table' AND name = ? COLLATE NOCASE";
    let find_rowid = |table: &Option<String>| match table {
        Some(name) => connection.prepare_cached(sql)?.query_row([name], |row| row.get(0)).optional(),
        None => Ok(Some(TEMP_ROWID)),
    };
    tables.iter().filter_map(|table| find_rowid(table).transpose()).collect()
}

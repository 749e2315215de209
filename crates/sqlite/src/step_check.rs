//! Observes the statements and rows of one step, and checks its result for what SQLite's own checks miss.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ffi::c_int;
use std::sync::Arc;

use rusqlite::{Connection, ffi};

use crate::error::create_sql_error;
use crate::ffi::{Handle, RowChange};
use crate::foreign_keys::{
    BaseStateReader, ChangedKeys, DroppedTables, Enforcement, Layout, RESET_VIOLATION_COUNT_SQL, RowSources,
    SchemaChanges, compare_violations, find_or_read_layout,
};
use crate::sandbox::{ReplacedRows, check_indexes, create_replace_error, get_lossy_text};
use crate::transaction::{read_base_state, run_restricted};

/// Lasts as long as its connection.
#[derive(Default)]
pub(crate) struct StepObserver {
    /// Of the schema that the step started with. A connection that only runs queries has none.
    layout: RefCell<Option<Arc<Layout>>>,
    pub enforcement: RefCell<Enforcement>,
    pub dropped_tables: RefCell<DroppedTables>,
    pub row_sources: RefCell<RowSources>,
    changed_keys: RefCell<ChangedKeys>,
    replaced_rows: RefCell<ReplacedRows>,
    last_run: Cell<StatementRun>,
    /// `Some` while a statement is compiled only to find the table that it drops.
    drop_probe: RefCell<Option<Option<String>>>,
}

/// Tells the start of a statement from the start of a foreign key action, which SQLite traces with its statement's text.
#[derive(Clone, Copy, Default)]
pub(crate) struct StatementRun {
    pub address: usize,
    /// SQLite adds to this count only when the statement returns, which it also does to be compiled again.
    pub instruction_count: c_int,
    pub compilation_count: c_int,
    /// False at the first start of a statement, which can have the address of an earlier one.
    pub has_started: bool,
}

/// What a step did, as `StepObserver::finish_step` returns it.
pub(crate) struct StepRecord {
    pub schema_changes: SchemaChanges,
    dropped_tables: DroppedTables,
    row_sources: RowSources,
    changed_keys: ChangedKeys,
    replaced_tables: BTreeSet<String>,
}

impl StepObserver {
    pub fn start_step(
        &self,
        connection: &Connection,
        has_compiled_ddl: bool,
        has_virtual_table: bool,
    ) -> rusqlite::Result<()> {
        if has_compiled_ddl || self.layout.borrow().is_none() {
            // A closure that panicked has left changes, whose indexes refer to the old layout.
            self.changed_keys.take();
            let layout = match has_compiled_ddl || has_virtual_table {
                true => Arc::new(Layout::read(connection)?),
                false => find_or_read_layout(connection)?,
            };
            self.layout.replace(Some(layout));
        }
        Ok(())
    }

    pub fn finish_step(&self) -> StepRecord {
        self.last_run.take();
        StepRecord {
            schema_changes: self.enforcement.take().changes,
            dropped_tables: self.dropped_tables.take(),
            row_sources: self.row_sources.take(),
            changed_keys: self.changed_keys.take(),
            replaced_tables: self.replaced_rows.take().suspect_tables,
        }
    }

    /// The memory that grows with the rows that the step has changed.
    pub fn get_size_bytes(&self) -> usize {
        self.changed_keys.borrow().get_size_bytes() + self.replaced_rows.borrow().get_size_bytes()
    }

    /// Whether a DELETE may remove the rows of `table` unobserved. The step must not have changed the schema.
    pub fn may_ignore_deletes(&self, table: &str) -> bool {
        // Without enforcement, a blob handle can write a key, and that starts no statement.
        !self.enforcement.borrow().changes.has_disabled_enforcement
            && self.layout.borrow().as_ref().is_some_and(|layout| layout.find_table(table.as_bytes()).is_none())
    }

    /// Takes a change of a row in `main`.
    pub fn observe_change(&self, change: &RowChange<'_>, has_compiled_ddl: bool) {
        self.replaced_rows.borrow_mut().observe_change(change);
        if let Some(layout) = &*self.layout.borrow() {
            self.changed_keys.borrow_mut().observe_change(layout, change, has_compiled_ddl);
        }
    }

    /// Takes a trace event with the text of one of the user's own statements, which `get_sql` returns. An error is
    /// that of the statement, which has not begun.
    pub fn observe_run<'a>(
        &self,
        handle: &Handle,
        run: StatementRun,
        get_sql: impl FnOnce() -> &'a [u8],
    ) -> rusqlite::Result<()> {
        let last_run = self.last_run.replace(run);
        let is_other_statement = run.address != last_run.address || !run.has_started;
        if !is_other_statement && run.instruction_count == last_run.instruction_count {
            return Ok(());
        }
        // After a compilation, this may still be an action of the same run.
        if is_other_statement || run.compilation_count == last_run.compilation_count {
            self.replaced_rows.borrow_mut().start_statement();
        }
        let (connection, sandbox) = (handle.get_engine_connection(), &handle.context().sandbox);
        if self.row_sources.borrow().has_compiled_statement() {
            sandbox.is_active.set(false);
            let result = self.row_sources.borrow_mut().start_statement(connection);
            sandbox.is_active.set(true);
            result?;
        }
        // A `DROP TABLE IF EXISTS` can be compiled before its table is created, and then only that DDL has been authorized.
        if !sandbox.has_compiled_ddl.get() {
            return Ok(());
        }
        sandbox.is_active.set(false);
        let dropped_table = self.find_dropped_table(connection, get_sql());
        let is_enforced = self.enforcement.borrow().is_pragma_on();
        let result =
            self.dropped_tables.borrow_mut().start_statement(connection, dropped_table.as_deref(), is_enforced);
        sandbox.is_active.set(true);
        result
    }

    /// The authorizer sees a statement when it is compiled, which may be long before it runs. So this compiles it again.
    fn find_dropped_table(&self, connection: &Connection, sql: &[u8]) -> Option<String> {
        sql.windows(4).find(|word| word.eq_ignore_ascii_case(b"drop"))?;
        self.drop_probe.replace(Some(None));
        // `authorize_probe` makes this fail.
        drop(connection.prepare(&String::from_utf8_lossy(sql)));
        self.drop_probe.take().flatten()
    }

    /// Takes the authorizer's arguments. Returns whether to allow the action if `find_dropped_table` is running.
    pub fn authorize_probe(&self, action: c_int, table: &str) -> Option<bool> {
        let mut probe = self.drop_probe.borrow_mut();
        let dropped_table = probe.as_mut()?;
        if action == ffi::SQLITE_DROP_TABLE {
            *dropped_table = Some(table.to_ascii_lowercase());
        }
        // SQLite first asks for the delete of the table's schema row.
        Some(action == ffi::SQLITE_DELETE && table == "sqlite_master")
    }
}

impl StepRecord {
    /// Returns the real cause if SQLite has reported a malformed database for an index that the step itself corrupted.
    pub fn explain_missing_index_entry(&self) -> Option<rusqlite::Error> {
        self.replaced_tables.first().map(|table| create_replace_error(table, "a row is missing from an index"))
    }

    /// Fails if the step has left an orphan or a corrupt index.
    /// `is_first_step` is false if an earlier step has run in the same transaction.
    pub fn check_result(mut self, handle: &Handle, is_first_step: bool) -> rusqlite::Result<()> {
        let (connection, sandbox) = (handle.get_engine_connection(), &handle.context().sandbox);
        // COMMIT would fail on this too, but by then the engine could no longer record the step as failed.
        if !self.schema_changes.has_bypassed_count() && handle.has_deferred_violations() {
            return Err(create_sql_error(ffi::SQLITE_CONSTRAINT_FOREIGNKEY, "FOREIGN KEY constraint failed"));
        }
        let layout = sandbox.observer.layout.borrow();
        let Some(layout) = &*layout else { return Ok(()) };
        if !self.replaced_tables.is_empty() {
            for table in list_tables(connection)? {
                if self.schema_changes.may_have_had_name(&table, &self.replaced_tables, &layout.table_names) {
                    run_restricted(handle, || check_indexes(connection, &table))?;
                }
            }
        }

        let read_step_base: BaseStateReader<'_> =
            &|read| if is_first_step { read_base_state(handle, read).map(|()| true) } else { Ok(false) };
        let Self { schema_changes, dropped_tables, changed_keys, row_sources, .. } = &mut self;
        let suspect_keys = if sandbox.has_compiled_ddl.get() {
            let orphaned_tables = &dropped_tables.orphaned_tables;
            changed_keys.find_suspect_keys_after_ddl(
                layout,
                connection,
                read_step_base,
                schema_changes,
                orphaned_tables,
            )?
        } else {
            changed_keys.find_suspect_keys(layout, connection, read_step_base)?
        };
        if !suspect_keys.is_empty() {
            let dropped_rowids = dropped_tables.list_rowids(connection)?;
            read_base_state(handle, |base| {
                compare_violations(base, connection, &suspect_keys, schema_changes, &dropped_rowids, row_sources)
            })?;
        }
        if schema_changes.has_bypassed_count() {
            connection.execute_batch(RESET_VIOLATION_COUNT_SQL)?;
        }
        Ok(())
    }
}

fn list_tables(connection: &Connection) -> rusqlite::Result<Vec<String>> {
    connection
        .prepare("SELECT name FROM main.sqlite_schema WHERE lower(type) = 'table'")?
        .query_map([], |row| Ok(get_lossy_text(row, "name")?.to_ascii_lowercase()))?
        .collect()
}

//! Decides when SQLite enforces foreign keys during a step, and records the step's changes of tables.
//!
//! SQLite ignores `PRAGMA foreign_keys` inside a transaction, so the sandbox applies it. `DROP TABLE` always compiles
//! without enforcement, so it never changes the rows of another table.

use std::collections::BTreeSet;
use std::ffi::c_int;

use rusqlite::ffi;

use crate::sandbox::parse_boolean;

/// The statements that a step has compiled. A table has the name that it had then, in lower case.
#[derive(Default)]
pub(crate) struct SchemaChanges {
    /// The step has run `PRAGMA foreign_keys = OFF`.
    pub has_disabled_enforcement: bool,
    /// SQLite then adds up two counts, and reports only whether one of them is positive.
    has_set_defer_pragma: bool,
    pub altered_tables: BTreeSet<String>,
    pub dropped_tables: BTreeSet<String>,
    pub renamed_tables: BTreeSet<String>,
    pub tables_with_renamed_columns: BTreeSet<String>,
    pub tables_with_dropped_columns: BTreeSet<String>,
    /// Of any table.
    pub dropped_columns: BTreeSet<String>,
}

/// `initial_tables` has the tables that the step started with.
impl SchemaChanges {
    /// Whether SQLite's count of violations cannot tell the engine that SQLite would refuse the step.
    pub fn has_bypassed_count(&self) -> bool {
        self.has_disabled_enforcement
            || self.has_set_defer_pragma
            || !self.dropped_tables.is_empty()
            || !self.altered_tables.is_empty()
    }

    /// False if `table` is the table that had this name throughout the step, with at most added columns.
    pub fn is_redefined(&self, table: &str, initial_tables: &BTreeSet<String>) -> bool {
        !self.is_stable_name(table, initial_tables)
            || self.tables_with_renamed_columns.contains(table)
            || self.tables_with_dropped_columns.contains(table)
    }

    /// Whether the table that now has the name `table` may have had one of `names` during the step.
    pub fn may_have_had_name(&self, table: &str, names: &BTreeSet<String>, initial_tables: &BTreeSet<String>) -> bool {
        // The authorizer is not told the new name in a rename, but the table had a name that was renamed.
        names.contains(table)
            || (!self.is_stable_name(table, initial_tables) && !names.is_disjoint(&self.renamed_tables))
    }

    fn is_stable_name(&self, table: &str, initial_tables: &BTreeSet<String>) -> bool {
        initial_tables.contains(table) && !self.dropped_tables.contains(table) && !self.renamed_tables.contains(table)
    }
}

#[derive(Default)]
pub(crate) struct Enforcement {
    is_disabled_by_pragma: bool,
    is_compiling_drop: bool,
    last_altered_table: String,
    pub changes: SchemaChanges,
}

impl Enforcement {
    /// Takes the authorizer's arguments for an allowed action. Returns the new value of `SQLITE_DBCONFIG_ENABLE_FKEY`
    /// if it changes. Changing it expires all prepared statements.
    pub fn observe_action(
        &mut self,
        action: c_int,
        first: &str,
        second: Option<&str>,
        third: Option<&str>,
    ) -> Option<bool> {
        let (was_enabled, changes) = (self.is_enabled(), &mut self.changes);
        // SQLite compiles the foreign key actions of a DROP TABLE before it deletes the table's schema row.
        self.is_compiling_drop &=
            action == ffi::SQLITE_READ || (action == ffi::SQLITE_DELETE && first != "sqlite_master");
        match (action, second) {
            (ffi::SQLITE_PRAGMA, Some(value)) if first.eq_ignore_ascii_case("foreign_keys") => {
                self.is_disabled_by_pragma = parse_boolean(value) == Some(false);
                changes.has_disabled_enforcement |= self.is_disabled_by_pragma;
            }
            (ffi::SQLITE_PRAGMA, Some(_)) if first.eq_ignore_ascii_case("defer_foreign_keys") => {
                changes.has_set_defer_pragma = true;
            }
            (ffi::SQLITE_DROP_TABLE, _) => {
                self.is_compiling_drop = true;
                changes.dropped_tables.insert(first.to_ascii_lowercase());
            }
            (ffi::SQLITE_ALTER_TABLE, Some(table)) => {
                self.last_altered_table = table.to_ascii_lowercase();
                changes.altered_tables.insert(self.last_altered_table.clone());
                // ALTER COLUMN names its column too.
                if let Some(column) = third {
                    changes.dropped_columns.insert(column.to_ascii_lowercase());
                    changes.tables_with_dropped_columns.insert(self.last_altered_table.clone());
                }
            }
            // RENAME calls these functions, which user SQL cannot.
            (ffi::SQLITE_FUNCTION, Some("sqlite_rename_table")) => {
                changes.renamed_tables.insert(self.last_altered_table.clone());
            }
            (ffi::SQLITE_FUNCTION, Some("sqlite_rename_column")) => {
                changes.tables_with_renamed_columns.insert(self.last_altered_table.clone());
            }
            _ => {}
        }
        (self.is_enabled() != was_enabled).then_some(!was_enabled)
    }

    /// Takes the value of `SQLITE_DBCONFIG_ENABLE_FKEY`. A change by user code counts as `PRAGMA foreign_keys`.
    pub fn observe_setting(&mut self, is_enabled: bool) {
        if is_enabled != self.is_enabled() {
            (self.is_disabled_by_pragma, self.is_compiling_drop) = (!is_enabled, false);
            self.changes.has_disabled_enforcement = true;
        }
    }

    /// The value that the step has given `PRAGMA foreign_keys`.
    pub fn is_pragma_on(&self) -> bool {
        !self.is_disabled_by_pragma
    }

    fn is_enabled(&self) -> bool {
        !self.is_disabled_by_pragma && !self.is_compiling_drop
    }
}

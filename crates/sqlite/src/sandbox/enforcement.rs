//! Decides when SQLite enforces foreign keys during a step, and records what escaped enforcement.
//!
//! SQLite ignores `PRAGMA foreign_keys` inside a transaction, so the sandbox applies it. `DROP TABLE` always compiles
//! without enforcement, so it never changes the rows of another table. `foreign_keys.rs` checks the result.

use std::collections::BTreeSet;
use std::ffi::c_int;

use rusqlite::ffi;

use super::parse_boolean;

/// Table names are in lower case.
#[derive(Default)]
pub(crate) struct UncheckedChanges {
    /// The step has run `PRAGMA foreign_keys = OFF`.
    pub has_disabled_enforcement: bool,
    /// Any table may hold a violation, for example because SQLite's count of them was not zero when it became unreliable.
    pub affects_all_tables: bool,
    /// The step may have repaired an imported violation, which SQLite subtracts from its count.
    pub has_changed_orphan_rows: bool,
    /// SQLite may have counted with the outdated values of a row. See `nested_writes.rs`.
    pub has_nested_writes: bool,
    /// SQLite may have miscounted a parent's children. See `miscounted_keys.rs`.
    pub has_miscounted_key: bool,
    /// The targets of each ALTER TABLE other than DROP COLUMN.
    pub altered_tables: BTreeSet<String>,
    pub has_renamed_column: bool,
    has_altered_temporary_table: bool,
    /// SQLite's count of deferred violations was not zero at an ALTER TABLE.
    pub had_violations_at_alter: bool,
    /// Their names before the rename.
    pub renamed_tables: BTreeSet<String>,
    /// Of any table.
    pub dropped_columns: BTreeSet<String>,
    tables_with_dropped_columns: BTreeSet<String>,
    /// Written, altered or dropped since the first unchecked change.
    pub changed_tables: BTreeSet<String>,
    pub dropped_tables: BTreeSet<String>,
    repeatedly_dropped_tables: BTreeSet<String>,
    /// The subset of `dropped_tables` that the step created again.
    recreated_tables: BTreeSet<String>,
    /// The tables that were dropped, or lost a column, while `recreated_tables` had another, which may be their parent.
    tables_dropped_after_recreation: BTreeSet<String>,
    /// The subset of `dropped_tables` that the step dropped before any `PRAGMA foreign_keys = OFF`.
    pub tables_dropped_without_pragma: BTreeSet<String>,
}

impl UncheckedChanges {
    /// Whether the step may have had a key, or a name for a parent, that neither its first nor its last schema shows.
    /// `initial_tables` has the tables of the first.
    pub fn may_have_intermediate_schema(&self, initial_tables: &BTreeSet<String>) -> bool {
        // The first schema has all the keys of any other dropped table, under the same name.
        let is_intermediate = |table: &String| {
            !initial_tables.contains(table)
                || self.repeatedly_dropped_tables.contains(table)
                || self.altered_tables.contains(table)
        };
        // The authorizer is not told the new name in a rename.
        let is_altered = |table: &String| self.altered_tables.contains(table) || !self.renamed_tables.is_empty();
        self.has_altered_temporary_table
            || self.tables_with_dropped_columns.iter().any(is_altered)
            || self.dropped_tables.iter().any(|table| is_intermediate(table) && is_altered(table))
            || self
                .tables_dropped_after_recreation
                .iter()
                .any(|table| is_intermediate(table) || self.recreated_tables.contains(table))
    }

    fn record_drop_after_recreation(&mut self, table: &str) {
        if self.recreated_tables.iter().any(|name| name != table) {
            self.tables_dropped_after_recreation.insert(table.to_owned());
        }
    }
}

#[derive(Default)]
pub(crate) struct Enforcement {
    is_disabled_by_pragma: bool,
    is_compiling_drop: bool,
    last_altered_table: String,
    changes: Option<UncheckedChanges>,
    /// The tables that the statements compiled in this step write, alter, drop, or drop an index of.
    pub compiled_targets: BTreeSet<String>,
}

impl Enforcement {
    /// Takes the authorizer's arguments for an allowed action. Returns the new value of `SQLITE_DBCONFIG_ENABLE_FKEY`
    /// if it changes. Changing it expires all prepared statements, so every later write passes through here.
    pub fn observe_action(
        &mut self,
        action: c_int,
        first: &str,
        second: Option<&str>,
        third: Option<&str>,
        has_deferred_violations: impl Fn() -> bool,
    ) -> Option<bool> {
        let was_enabled = self.is_enabled();
        // SQLite compiles the foreign key actions of a DROP TABLE before it deletes the table's schema row.
        self.is_compiling_drop &=
            action == ffi::SQLITE_READ || (action == ffi::SQLITE_DELETE && first != "sqlite_master");
        match (action, second) {
            (ffi::SQLITE_PRAGMA, Some(value)) if first.eq_ignore_ascii_case("foreign_keys") => {
                let is_disabled = parse_boolean(value) == Some(false);
                // ROLLBACK TO can have restored a count other than zero while enforcement was off.
                if std::mem::replace(&mut self.is_disabled_by_pragma, is_disabled) || is_disabled {
                    self.start_recording(has_deferred_violations()).has_disabled_enforcement = true;
                }
            }
            // Turning it off makes SQLite forget the deferred violations.
            (ffi::SQLITE_PRAGMA, Some(_))
                if first.eq_ignore_ascii_case("defer_foreign_keys") && has_deferred_violations() =>
            {
                self.start_recording(true);
            }
            (ffi::SQLITE_DROP_TABLE, _) => {
                self.is_compiling_drop = true;
                let changes = self.start_recording(has_deferred_violations());
                let table = first.to_ascii_lowercase();
                if !changes.dropped_tables.insert(table.clone()) {
                    changes.repeatedly_dropped_tables.insert(table.clone());
                }
                changes.record_drop_after_recreation(&table);
                if !changes.has_disabled_enforcement {
                    changes.tables_dropped_without_pragma.insert(table);
                }
                self.record_change(first);
            }
            (ffi::SQLITE_CREATE_TABLE, _) if let Some(changes) = &mut self.changes => {
                changes.recreated_tables.extend(changes.dropped_tables.get(&first.to_ascii_lowercase()).cloned());
            }
            // The DROP TABLE failed to compile, and this is a later statement. Enabling enforcement now would be too late,
            // because SQLite decides whether a DELETE needs it before it calls the authorizer.
            (ffi::SQLITE_DELETE, _) if self.is_compiling_drop && !self.is_deleted_by_drop(first) => {
                self.start_recording(true);
                self.record_change(first);
            }
            (ffi::SQLITE_INSERT | ffi::SQLITE_UPDATE | ffi::SQLITE_DELETE, _) => self.record_change(first),
            (ffi::SQLITE_ALTER_TABLE, Some(table)) => {
                let changes = self.start_recording(false);
                changes.had_violations_at_alter |= has_deferred_violations();
                changes.has_altered_temporary_table |= first == "temp";
                match third {
                    // ALTER COLUMN names its column too, and adds or renames nothing.
                    Some(column) => {
                        changes.dropped_columns.insert(column.to_ascii_lowercase());
                        changes.record_drop_after_recreation(&table.to_ascii_lowercase());
                        changes.tables_with_dropped_columns.insert(table.to_ascii_lowercase());
                    }
                    None => drop(changes.altered_tables.insert(table.to_ascii_lowercase())),
                }
                self.last_altered_table = table.to_ascii_lowercase();
                self.record_change(table);
            }
            // RENAME TO calls this function, which user SQL cannot.
            (ffi::SQLITE_FUNCTION, Some("sqlite_rename_table")) => {
                let table = self.last_altered_table.clone();
                self.start_recording(false).renamed_tables.insert(table);
            }
            (ffi::SQLITE_FUNCTION, Some("sqlite_rename_column")) => {
                self.start_recording(false).has_renamed_column = true
            }
            (ffi::SQLITE_DROP_INDEX, Some(table)) => drop(self.compiled_targets.insert(table.to_ascii_lowercase())),
            _ => {}
        }
        (self.is_enabled() != was_enabled).then_some(!was_enabled)
    }

    /// Takes the value of `SQLITE_DBCONFIG_ENABLE_FKEY`. A change by user code counts as `PRAGMA foreign_keys`.
    pub fn observe_setting(&mut self, is_enabled: bool, has_deferred_violations: impl Fn() -> bool) {
        if is_enabled != self.is_enabled() {
            (self.is_disabled_by_pragma, self.is_compiling_drop) = (!is_enabled, false);
            self.start_recording(has_deferred_violations()).has_disabled_enforcement = true;
        }
    }

    /// SQLite opens a writable blob handle on a child key only while enforcement is off.
    pub fn observe_blob_handle(&mut self) {
        if !self.is_enabled() {
            self.start_recording(true);
        }
    }

    /// Ends the step. After `Some`, the caller must enable enforcement again.
    pub fn take_changes(&mut self) -> Option<UncheckedChanges> {
        std::mem::take(self).changes
    }

    fn is_enabled(&self) -> bool {
        !self.is_disabled_by_pragma && !self.is_compiling_drop
    }

    /// A DROP TABLE deletes the rows of its table and their statistics.
    fn is_deleted_by_drop(&self, table: &str) -> bool {
        let is_dropped = |changes: &UncheckedChanges| changes.dropped_tables.contains(&table.to_ascii_lowercase());
        table.starts_with("sqlite_") || self.changes.as_ref().is_some_and(is_dropped)
    }

    fn start_recording(&mut self, affects_all_tables: bool) -> &mut UncheckedChanges {
        let changes = self.changes.get_or_insert_default();
        changes.affects_all_tables |= affects_all_tables;
        changes
    }

    fn record_change(&mut self, table: &str) {
        self.compiled_targets.insert(table.to_ascii_lowercase());
        if let Some(changes) = &mut self.changes {
            changes.changed_tables.insert(table.to_ascii_lowercase());
        }
    }
}

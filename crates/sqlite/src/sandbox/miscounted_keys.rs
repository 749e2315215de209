//! Finds the steps in which SQLite may have miscounted the violations of a key because of its definition: a key with
//! two collations, or one of `indexed_trees.rs`.
//!
//! A foreign key without parent columns uses the primary key's index, even if the `PRIMARY KEY` clause overrides the
//! collation of a column. SQLite then finds a child's parent by the index's collation, but a parent's children by the
//! column's. The wrong count can also cancel a violation of any other key that the step wrote.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::c_int;

use rusqlite::{Connection, ffi};

use super::enforcement::UncheckedChanges;
use super::foreign_keys::Schema;
use super::get_lossy_text;
use super::indexed_trees::{BaseStateCheck, IndexedTree, find_indexed_trees, may_refer_to_itself};
use super::nested_writes::{
    Execution, Write, WriteTracker, contains_keyword, normalize_name, strip_literals_and_comments,
};
use super::orphan_rows::skip_unreadable;
use super::parent_key::{ParentKey, read_column_collation};
use super::write_graph::WriteGraph;
use super::written_rows::RowLog;

/// The parent table of a key with two collations. Names are in lower case.
struct CollatedParent {
    table: String,
    key_columns: Vec<String>,
    /// A column's collation may equate two keys, so an insert can subtract the violation of another key's child.
    may_match_other_children: bool,
    has_foreign_key: bool,
    /// A foreign key names columns of this table, so an upsert that leaves the primary key alone can violate it.
    has_other_parent_key: bool,
    has_replace_clause: bool,
    has_rowid: bool,
}

#[derive(Default)]
pub(crate) struct MiscountedKeys {
    /// Of the schema that the connection opened with.
    initial_parents: Vec<CollatedParent>,
    initial_trees: Vec<IndexedTree>,
    /// The connection has compiled an UPDATE of the key of one of `initial_trees`.
    has_compiled_tree_update: bool,
    has_created_index: bool,
    has_dropped_index: bool,
    /// The first schema or a later statement has a `COLLATE` in a `PRIMARY KEY` clause.
    has_collated_table: bool,
    has_defined_key: bool,
    /// The target of the last CREATE TABLE or ALTER TABLE.
    last_defined_table: String,
    /// The tables that such a statement may have made refer to themselves.
    defined_trees: BTreeSet<String>,
    has_created_temporary_table: bool,
    /// The writes of the statements compiled in this step, by table.
    compiled_writes: BTreeMap<String, BTreeSet<Write>>,
    has_compiled_trigger_write: bool,
    /// The step began without cached statements.
    has_expired_statements: bool,
    /// SQLite's count of deferred violations was above zero at the start of a tracked statement of this step.
    had_violations: bool,
}

impl MiscountedKeys {
    pub fn read(connection: &Connection) -> rusqlite::Result<Self> {
        let (tables, initial_trees) = (list_collated_tables(connection)?, find_indexed_trees(connection, false)?);
        let initial_parents = find_collated_parents(connection, &tables)?;
        Ok(Self { initial_parents, initial_trees, has_collated_table: !tables.is_empty(), ..Self::default() })
    }

    /// Without DDL, no step of the connection needs `find_miscounted_tables` until this is true.
    pub fn may_miscount(&self) -> bool {
        !self.initial_parents.is_empty() || self.has_compiled_tree_update
    }

    /// The caller must expire the cached statements if `may_miscount` holds, and after DDL.
    pub fn start_step(&mut self, has_expired_statements: bool) {
        self.has_expired_statements = has_expired_statements;
        self.compiled_writes.clear();
        (self.has_compiled_trigger_write, self.had_violations) = (false, false);
    }

    /// Takes the authorizer's arguments for an allowed action.
    pub fn observe_action(&mut self, action: c_int, table: &str, column: Option<&str>, is_in_trigger: bool) {
        self.has_created_temporary_table |= action == ffi::SQLITE_CREATE_TEMP_TABLE;
        match action {
            ffi::SQLITE_CREATE_TABLE | ffi::SQLITE_CREATE_TEMP_TABLE if !table.starts_with("sqlite_") => {
                self.last_defined_table = table.to_ascii_lowercase()
            }
            ffi::SQLITE_ALTER_TABLE => self.last_defined_table = column.unwrap_or_default().to_ascii_lowercase(),
            _ => {}
        }
        self.has_created_index |= matches!(action, ffi::SQLITE_CREATE_INDEX | ffi::SQLITE_CREATE_TEMP_INDEX);
        self.has_dropped_index |= action == ffi::SQLITE_DROP_INDEX;
        if let Some(write) = Write::from_action(action, column).filter(|_| !table.starts_with("sqlite_")) {
            if let Write::Update { column } = &write {
                self.has_compiled_tree_update |= (self.initial_trees.iter())
                    .any(|tree| tree.get_table().eq_ignore_ascii_case(table) && tree.may_set_key(column));
            }
            self.compiled_writes.entry(table.to_ascii_lowercase()).or_default().insert(write);
            self.has_compiled_trigger_write |= is_in_trigger;
        }
    }

    pub fn start_statement(&mut self, sql: &[u8], has_compiled_ddl: bool, has_deferred_violations: bool) {
        self.had_violations |= has_deferred_violations;
        if has_compiled_ddl {
            self.has_collated_table |= has_collated_key_clause(sql);
            if contains_keyword(sql, "references")
                && contains_keyword(&strip_literals_and_comments(sql, true), "references")
            {
                self.has_defined_key = true;
                if may_refer_to_itself(&self.last_defined_table, &normalize_name(sql)) {
                    self.defined_trees.insert(self.last_defined_table.clone());
                }
            }
        }
    }

    /// Returns the tables that the step may have written if its count of violations may be wrong, and otherwise none.
    pub fn find_miscounted_tables(
        &self,
        connection: &Connection,
        tracker: &mut WriteTracker,
        row_log: &RowLog,
        has_compiled_ddl: bool,
        changes: Option<&UncheckedChanges>,
        check_base_state: BaseStateCheck<'_>,
    ) -> rusqlite::Result<BTreeSet<String>> {
        let final_parents = match has_compiled_ddl && !self.compiled_writes.is_empty() {
            true => find_collated_parents(connection, &list_collated_tables(connection)?)?,
            false => Vec::new(),
        };
        let parents: Vec<_> = self.initial_parents.iter().chain(&final_parents).collect();
        let no_changes = UncheckedChanges::default();
        let changes = changes.unwrap_or(&no_changes);
        let has_renamed_parent = parents.iter().any(|parent| {
            let is_initial = self.initial_parents.iter().any(|other| other.table == parent.table);
            may_be_renamed(&parent.table, is_initial, changes)
        });
        // Neither the first nor the last schema of `main` shows such a parent under the name by which it was written.
        let may_have_unknown_parent =
            has_renamed_parent || (self.has_collated_table && self.may_have_intermediate_key(changes));

        let executions = tracker.list_executions();
        let may_have_had_violations =
            self.had_violations || executions.iter().any(|execution| execution.has_unknown_writes);
        let mut may_miscount = may_have_unknown_parent;
        for parent in parents {
            let Some(writes) = self.compiled_writes.get(&parent.table) else { continue };
            let has_insert = writes.contains(&Write::Insert);
            // After DDL, the table may have had other indexes.
            let may_update_unique_key = || match has_compiled_ddl {
                true => Ok(writes.iter().any(|write| matches!(write, Write::Update { .. }))),
                false => may_update_unique_column(connection, &parent.table, writes),
            };
            // A REPLACE deletes a row only for an insert into its table or an update of a unique key.
            may_miscount |= self.may_have_removed_key(parent, &executions, has_compiled_ddl)
                && (has_insert || writes.contains(&Write::Delete) || may_update_unique_key()?);
            // SQLite subtracts nothing from a count of zero.
            may_miscount |= parent.may_match_other_children
                && has_insert
                && (may_have_had_violations
                    || parent.has_foreign_key
                    || self.has_compiled_trigger_write
                    || (parent.has_other_parent_key && may_update_unique_key()?));
        }
        if !may_miscount && !self.may_miscount_tree(connection, row_log, has_compiled_ddl, changes, check_base_state)? {
            return Ok(BTreeSet::new());
        }
        let mut tables: BTreeSet<_> = self.compiled_writes.keys().cloned().collect();
        // A cached statement did not pass the authorizer. One before the step's first DDL matters only if it left a violation.
        if !self.has_expired_statements && (may_have_had_violations || self.has_compiled_tree_update) {
            tables.extend(tracker.list_compiled_tables().cloned());
        }
        Ok(tables)
    }

    fn may_have_intermediate_key(&self, changes: &UncheckedChanges) -> bool {
        let has_dropped = !changes.dropped_tables.is_empty() || !changes.dropped_columns.is_empty();
        self.has_defined_key && (has_dropped || self.has_created_temporary_table)
    }

    fn may_miscount_tree(
        &self,
        connection: &Connection,
        row_log: &RowLog,
        has_compiled_ddl: bool,
        changes: &UncheckedChanges,
        check_base_state: BaseStateCheck<'_>,
    ) -> rusqlite::Result<bool> {
        let mut updated_columns = Vec::new();
        for (table, writes) in &self.compiled_writes {
            updated_columns.extend(writes.iter().filter_map(|write| match write {
                Write::Update { column } => Some((table, column)),
                _ => None,
            }));
        }
        if updated_columns.is_empty() {
            return Ok(false);
        }
        let has_updated = |table: &str| updated_columns.iter().any(|(name, _)| *name == table);
        if self.may_have_intermediate_key(changes)
            && self.has_created_index
            && self.defined_trees.iter().any(|table| has_updated(table))
        {
            return Ok(true);
        }
        let final_trees = match has_compiled_ddl {
            true => find_indexed_trees(connection, self.has_created_index && self.has_dropped_index)?,
            false => Vec::new(),
        };
        for tree in self.initial_trees.iter().chain(&final_trees) {
            let has_set_key =
                updated_columns.iter().any(|(table, column)| *table == tree.get_table() && tree.may_set_key(column));
            let is_initial = self.initial_trees.iter().any(|other| other.get_table() == tree.get_table());
            let may_have_used_other_name = may_be_renamed(tree.get_table(), is_initial, changes)
                && (has_updated(tree.get_table()) || changes.renamed_tables.iter().any(|table| has_updated(table)));
            if may_have_used_other_name
                || (has_set_key && tree.may_have_updated_own_parent(connection, row_log, check_base_state)?)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn may_have_removed_key(&self, parent: &CollatedParent, executions: &[&Execution], has_compiled_ddl: bool) -> bool {
        let Some(writes) = self.compiled_writes.get(&parent.table) else { return false };
        let may_delete_or_update_key = writes.iter().any(|write| match write {
            Write::Insert => false,
            Write::Update { column } => parent.key_columns.contains(column),
            Write::Delete => true,
        });
        // After DDL, SQLite may not trace a trigger, and the table may have had another definition.
        let is_reported_by_hook = parent.has_rowid && !has_compiled_ddl;
        if !is_reported_by_hook {
            return may_delete_or_update_key
                || parent.has_replace_clause
                || (has_compiled_ddl && self.has_compiled_trigger_write)
                || executions.iter().any(|execution| execution.has_replace_keyword || execution.has_unknown_writes);
        }
        executions.iter().any(|execution| {
            let has_written_parent = execution.has_repeated_row_by_table.contains_key(&parent.table);
            let may_replace = parent.has_replace_clause || execution.has_replace_keyword;
            // The hook does not report the delete of a REPLACE, and a trigger can end the statement before its insert.
            execution.has_unknown_writes
                || (has_written_parent && may_delete_or_update_key)
                || (may_replace && (has_written_parent || !execution.fired_triggers.is_empty()))
        })
    }
}

/// Whether `writes` has an update of a column on which the rowid or a unique index of `table` may depend.
fn may_update_unique_column(connection: &Connection, table: &str, writes: &BTreeSet<Write>) -> rusqlite::Result<bool> {
    let (compiled_writes, removed_tables) = Default::default();
    let graph = WriteGraph::read(connection, &compiled_writes, false, &removed_tables)?;
    for write in writes {
        if let Write::Update { column } = write
            && graph.may_cause_conflict(table, column)?
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether the step may have written `table` under other names of itself or its columns. `is_initial` is false if only
/// the step's last schema has its key.
fn may_be_renamed(table: &str, is_initial: bool, changes: &UncheckedChanges) -> bool {
    (changes.has_renamed_column || !changes.renamed_tables.is_empty())
        && (!is_initial || changes.altered_tables.contains(table) || changes.dropped_tables.contains(table))
}

/// Returns the definition of each table whose `PRIMARY KEY` clause has a `COLLATE`, by name.
fn list_collated_tables(connection: &Connection) -> rusqlite::Result<BTreeMap<String, String>> {
    let mut statement =
        connection.prepare("SELECT name, sql FROM main.sqlite_schema WHERE lower(type) = 'table' AND sql NOTNULL")?;
    let (mut rows, mut tables) = (statement.query([])?, BTreeMap::new());
    while let Some(row) = rows.next()? {
        let sql = get_lossy_text(row, "sql").unwrap_or_default();
        if has_collated_key_clause(sql.as_bytes()) {
            tables.insert(get_lossy_text(row, "name")?.to_ascii_lowercase(), sql);
        }
    }
    Ok(tables)
}

/// `tables` is the result of `list_collated_tables`.
fn find_collated_parents(
    connection: &Connection,
    tables: &BTreeMap<String, String>,
) -> rusqlite::Result<Vec<CollatedParent>> {
    let mut parents = Vec::new();
    if tables.is_empty() {
        return Ok(parents);
    }
    let schema = Schema::read(connection)?;
    for key in schema.keys.iter().filter(|key| key.parent_columns.is_empty()) {
        let Some(sql) = tables.get(&key.parent) else { continue };
        let Some(ParentKey::Indexed(columns)) = skip_unreadable(schema.resolve_parent_key(key))? else { continue };
        let mut overridden_collations = Vec::new();
        for column in &columns {
            let collation = skip_unreadable(read_column_collation(connection, &key.parent, &column.name))?;
            overridden_collations.extend(collation.filter(|name| !name.eq_ignore_ascii_case(&column.collation)));
        }
        if overridden_collations.is_empty() {
            continue;
        }
        // `index_info` reports a WITHOUT ROWID table's primary key, and nothing for another table.
        let mut has_rowid = true;
        connection.pragma(Some("main"), "index_info", &key.parent, |_| {
            has_rowid = false;
            Ok(())
        })?;
        parents.push(CollatedParent {
            table: key.parent.clone(),
            key_columns: columns.into_iter().map(|column| column.name).collect(),
            may_match_other_children: overridden_collations.iter().any(|name| !name.eq_ignore_ascii_case("BINARY")),
            has_foreign_key: schema.keys.iter().any(|other_key| other_key.child == key.parent),
            has_other_parent_key: (schema.keys.iter())
                .any(|other_key| other_key.parent == key.parent && !other_key.parent_columns.is_empty()),
            has_replace_clause: contains_keyword(&strip_literals_and_comments(sql.as_bytes(), true), "replace"),
            has_rowid,
        });
    }
    Ok(parents)
}

/// Whether the statement `sql` has a `COLLATE` within the parentheses that follow a `KEY`.
fn has_collated_key_clause(sql: &[u8]) -> bool {
    if !contains_keyword(sql, "collate") {
        return false;
    }
    let sql = strip_literals_and_comments(sql, true).to_ascii_lowercase();
    memchr::memmem::find_iter(&sql, b"key").any(|start| {
        let (rest, mut depth) = (&sql[start + b"key".len()..], 0);
        let clause_size = rest.iter().position(|byte| {
            depth += i32::from(*byte == b'(') - i32::from(*byte == b')');
            depth <= 0 && byte.is_ascii_graphic()
        });
        contains_keyword(&rest[..clause_size.unwrap_or(rest.len())], "collate")
    })
}

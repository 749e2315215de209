//! Records the child rows whose key a step wrote and the parent keys that it removed, and looks them up at its end.
//!
//! The record only grows, so after a failed statement or a `ROLLBACK TO` it has more than the step changed. That is
//! harmless, because the lookups read the final state.

use std::collections::{BTreeMap, BTreeSet};

use rusqlite::{Connection, ToSql};

use super::enforcement::SchemaChanges;
use super::layout::{KeyColumns, KeyLayout, Layout, Locator, TableLayout};
use super::parent_key::{IndexedColumn, ParentKey};
use super::removed_parents::RemovedParentLookup;
use super::schema::{ForeignKey, Schema};
use super::skip_unreadable;
use crate::ffi::{Column, Operation, OwnedValue, RowChange, run_with_default_row_estimate};
use crate::sandbox::{get_lossy_text, quote_identifier};

/// Beyond this size of a step's record, a key that the step changes again is compared in full.
const MAX_RECORD_SIZE_BYTES: usize = 16 << 20;

/// Runs a function on the state that the step started from, and returns false if that state is not available.
pub(crate) type BaseStateReader<'a> =
    &'a dyn Fn(&mut dyn FnMut(&Connection) -> rusqlite::Result<()>) -> rusqlite::Result<bool>;

/// The changes of one step. Its indexes refer to the `Layout` of the schema that the step started with.
#[derive(Default)]
pub(crate) struct ChangedKeys {
    /// By table index.
    tables: BTreeMap<usize, TableChanges>,
    /// The keys of which a change was not recorded.
    incomplete_keys: BTreeSet<usize>,
    size_bytes: usize,
    /// The tables that are not in the layout, and were written after DDL.
    other_tables: BTreeMap<Vec<u8>, Writes>,
}

#[derive(Clone, Copy, Default)]
struct Writes {
    has_new_rows: bool,
    has_old_rows: bool,
}

impl Writes {
    fn add(&mut self, operation: Operation) {
        self.has_new_rows |= operation != Operation::Delete;
        self.has_old_rows |= operation != Operation::Insert;
    }
}

#[derive(Default)]
struct TableChanges {
    writes: Writes,
    /// For each of the layout's `child_keys`, whether the step wrote it in one of `child_rows`. Empty without such a row.
    written_child_keys: Vec<bool>,
    child_rows: Rows,
    /// By key index. Holds the values of each key in turn.
    removed_parent_keys: BTreeMap<usize, Vec<OwnedValue>>,
    /// The updated and deleted rows, if a parent key has a virtual column, whose old value the hook does not report.
    virtual_parent_rows: Rows,
}

/// The locators of some rows of one table, each as the parameters of `Locator::build_clause`, in turn.
#[derive(Default)]
struct Rows(Vec<OwnedValue>);

impl Rows {
    /// Returns the added size in bytes, or `None` if the row has no locator.
    fn add(&mut self, locator: &Locator, copy_value: impl Fn(Column) -> Option<OwnedValue>) -> Option<usize> {
        match locator {
            Locator::Rowid(_) => {
                let OwnedValue::Integer(rowid) = copy_value(Column::Rowid)? else { return None };
                if let [.., OwnedValue::Integer(first), OwnedValue::Integer(last)] = &mut self.0[..]
                    && (*first..=last.saturating_add(1)).contains(&rowid)
                {
                    *last = rowid.max(*last);
                    return Some(0);
                }
                self.0.extend([rowid; 2].map(OwnedValue::Integer));
                Some(2 * size_of::<OwnedValue>())
            }
            Locator::PrimaryKey { columns, .. } => append_values(&mut self.0, columns, copy_value),
            Locator::Hidden => None,
        }
    }

    fn list_parameters(&self, locator: &Locator) -> impl Iterator<Item = &[OwnedValue]> {
        self.0.chunks(if let Locator::PrimaryKey { columns, .. } = locator { columns.len() } else { 2 })
    }
}

/// Appends the values of all `columns` or of none, and returns their size in bytes.
fn append_values(
    values: &mut Vec<OwnedValue>,
    columns: &[Column],
    copy_value: impl Fn(Column) -> Option<OwnedValue>,
) -> Option<usize> {
    let start = values.len();
    values.extend(columns.iter().map_while(|column| copy_value(*column)));
    if values.len() < start + columns.len() {
        values.truncate(start);
        return None;
    }
    Some(values[start..].iter().map(OwnedValue::get_size_bytes).sum())
}

impl ChangedKeys {
    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn observe_change(&mut self, layout: &Layout, change: &RowChange<'_>, has_compiled_ddl: bool) {
        let Some(table_index) = layout.find_table(change.table) else {
            if has_compiled_ddl {
                match self.other_tables.get_mut(change.table) {
                    Some(writes) => writes.add(change.operation),
                    None => self.other_tables.entry(change.table.to_vec()).or_default().add(change.operation),
                }
            }
            return;
        };
        let (table, changes) = (&layout.tables[table_index], self.tables.entry(table_index).or_default());
        changes.writes.add(change.operation);
        let may_change_any = |columns: &[Column]| columns.iter().any(|column| change.may_change(*column));
        let has_room = self.size_bytes < MAX_RECORD_SIZE_BYTES;

        if change.operation != Operation::Delete && !table.child_keys.is_empty() {
            // A row that was recorded before it moved is no longer at that locator.
            let has_moved = match &table.locator {
                Locator::PrimaryKey { columns, .. } => may_change_any(columns),
                _ => change.may_change(Column::Rowid),
            };
            let mut added_bytes = None;
            for (index, key) in table.child_keys.iter().enumerate() {
                if has_moved || may_change_any(&key.columns) {
                    changes.written_child_keys.resize(table.child_keys.len(), false);
                    changes.written_child_keys[index] = true;
                    let add_row = || changes.child_rows.add(&table.locator, |column| change.copy_new_value(column));
                    added_bytes = added_bytes.or_else(|| has_room.then(add_row)?);
                    self.incomplete_keys.extend(added_bytes.is_none().then_some(key.key_index));
                }
            }
            self.size_bytes += added_bytes.unwrap_or(0);
        }
        if change.operation != Operation::Insert {
            for KeyColumns { key_index, columns } in table.parent_keys.iter().filter(|key| may_change_any(&key.columns))
            {
                let copy_value = |column| change.copy_old_value(column);
                let added_bytes = match has_room {
                    true if columns.contains(&Column::Virtual) => {
                        changes.virtual_parent_rows.add(&table.locator, copy_value)
                    }
                    true => {
                        append_values(changes.removed_parent_keys.entry(*key_index).or_default(), columns, copy_value)
                    }
                    false => None,
                };
                self.incomplete_keys.extend(added_bytes.is_none().then_some(*key_index));
                self.size_bytes += added_bytes.unwrap_or(0);
            }
        }
    }

    /// Returns the keys that may have a new violation, if the step has not changed the schema.
    pub fn find_suspect_keys(
        &self,
        layout: &Layout,
        connection: &Connection,
        read_base_state: BaseStateReader<'_>,
    ) -> rusqlite::Result<BTreeSet<ForeignKey>> {
        self.look_up_keys(layout, connection, read_base_state, false, |_| true)
    }

    /// Returns the keys that may have a new violation after DDL. `orphaned_tables` has those whose parent was dropped.
    pub fn find_suspect_keys_after_ddl(
        &self,
        layout: &Layout,
        connection: &Connection,
        read_base_state: BaseStateReader<'_>,
        changes: &SchemaChanges,
        orphaned_tables: &BTreeSet<String>,
    ) -> rusqlite::Result<BTreeSet<ForeignKey>> {
        let (schema, initial_tables) = (Schema::read(connection)?, &layout.table_names);
        let indexes_by_key: BTreeMap<_, _> = layout.keys.iter().map(|key| &key.definition).zip(0..).collect();
        let tables_with_new_rows = self.list_tables(layout, |writes| writes.has_new_rows);
        let tables_with_old_rows = self.list_tables(layout, |writes| writes.has_old_rows);
        let may_be_in = |table: &str, names| changes.may_have_had_name(table, names, initial_tables);

        let (mut recorded_keys, mut suspect_keys) = (BTreeSet::new(), BTreeSet::new());
        for key in &schema.keys {
            let is_written =
                may_be_in(&key.child, &tables_with_new_rows) || may_be_in(&key.parent, &tables_with_old_rows);
            if !changes.is_redefined(&key.child, initial_tables)
                && !changes.is_redefined(&key.parent, initial_tables)
                && let Some(&index) = indexes_by_key.get(key)
                && (!is_written || layout.keys[index as usize].parent_key == schema.resolve_parent_key(key)?)
            {
                recorded_keys.insert(key);
                continue;
            }
            // With enforcement, ALTER TABLE keeps each row's parent, unless it drops the parent's column or adds a generated key.
            let may_have_lost_parent_column = may_be_in(&key.parent, &changes.tables_with_dropped_columns)
                && (may_be_in(&key.parent, &changes.tables_with_renamed_columns)
                    || key.parent_columns.iter().any(|name| changes.dropped_columns.contains(name)));
            if is_written
                || changes.has_disabled_enforcement
                || changes.dropped_tables.contains(&key.parent)
                || may_be_in(&key.child, orphaned_tables)
                || may_have_lost_parent_column
                || (may_be_in(&key.child, &changes.altered_tables) && has_generated_column(connection, key)?)
            {
                suspect_keys.insert(key.clone());
            }
        }
        let is_recorded = |index: usize| recorded_keys.contains(&layout.keys[index].definition);
        suspect_keys.extend(self.look_up_keys(layout, connection, read_base_state, true, is_recorded)?);
        Ok(suspect_keys)
    }

    fn list_tables(&self, layout: &Layout, is_selected: impl Fn(Writes) -> bool) -> BTreeSet<String> {
        let tables = self.tables.iter().map(|(index, changes)| (layout.tables[*index].name.as_bytes(), changes.writes));
        let tables = tables.chain(self.other_tables.iter().map(|(name, writes)| (&name[..], *writes)));
        let names = tables.filter(|(_, writes)| is_selected(*writes)).map(|(name, _)| name);
        names.map(|name| String::from_utf8_lossy(name).to_ascii_lowercase()).collect()
    }

    /// Returns the selected keys that the lookups do not clear. That includes those whose lookups cannot run.
    fn look_up_keys(
        &self,
        layout: &Layout,
        connection: &Connection,
        read_base_state: BaseStateReader<'_>,
        is_after_ddl: bool,
        is_selected: impl Fn(usize) -> bool,
    ) -> rusqlite::Result<BTreeSet<ForeignKey>> {
        let mut suspect_indexes = self.incomplete_keys.clone();
        for (table_index, changes) in &self.tables {
            let table = &layout.tables[*table_index];
            let child_keys = table.child_keys.iter().zip(&changes.written_child_keys);
            let checks = child_keys.map(|(key, is_written)| (key.key_index, *is_written && is_selected(key.key_index)));
            if !changes.child_rows.0.is_empty() && checks.clone().any(|(_, is_checked)| is_checked) {
                let flags = checks.clone().map(|(_, is_checked)| is_checked);
                let look_up_rows = || has_orphan(connection, layout, table, &changes.child_rows, flags);
                if skip_unreadable(run_with_default_row_estimate(connection, &table.name, look_up_rows))? != Some(false)
                {
                    suspect_indexes.extend(checks.filter_map(|(index, is_checked)| is_checked.then_some(index)));
                }
            }
            for KeyColumns { key_index, columns } in table.parent_keys.iter().filter(|key| is_selected(key.key_index)) {
                let key = &layout.keys[*key_index];
                let may_have_orphans = match changes.removed_parent_keys.get(key_index) {
                    Some(removed_keys) => may_have_orphans(connection, key, is_after_ddl, removed_keys),
                    None if !changes.virtual_parent_rows.0.is_empty() && columns.contains(&Column::Virtual) => {
                        read_old_keys(read_base_state, table, key, &changes.virtual_parent_rows).and_then(|keys| {
                            keys.map_or(Ok(true), |keys| may_have_orphans(connection, key, is_after_ddl, &keys))
                        })
                    }
                    None => continue,
                };
                suspect_indexes.extend((skip_unreadable(may_have_orphans)? != Some(false)).then_some(*key_index));
            }
        }
        let suspect_indexes = suspect_indexes.into_iter().filter(|index| is_selected(*index));
        Ok(suspect_indexes.map(|index| layout.keys[index].definition.clone()).collect())
    }
}

/// Whether one of `rows` violates one of the table's `child_keys` whose flag is set.
fn has_orphan(
    connection: &Connection,
    layout: &Layout,
    table: &TableLayout,
    rows: &Rows,
    flags: impl Iterator<Item = bool>,
) -> rusqlite::Result<bool> {
    let mut statement = connection.prepare_cached(table.get_orphan_query(&layout.keys))?;
    let first_flag_number = statement.parameter_count() - table.child_keys.len() + 1;
    bind_values(&mut statement, first_flag_number, flags)?;
    for parameters in rows.list_parameters(&table.locator) {
        bind_values(&mut statement, 1, parameters)?;
        if statement.raw_query().next()?.is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}

fn bind_values(
    statement: &mut rusqlite::Statement<'_>,
    first_number: usize,
    values: impl IntoIterator<Item: ToSql>,
) -> rusqlite::Result<()> {
    (first_number..).zip(values).try_for_each(|(number, value)| statement.raw_bind_parameter(number, value))
}

fn may_have_orphans(
    connection: &Connection,
    key: &KeyLayout,
    is_after_ddl: bool,
    removed_keys: &[OwnedValue],
) -> rusqlite::Result<bool> {
    let ParentKey::Indexed(parent_columns) = &key.parent_key else { return Ok(true) };
    let lookup = match key.removed_parent_lookup.get() {
        Some(lookup) => lookup,
        None => {
            let lookup = RemovedParentLookup::build(connection, &key.definition, parent_columns)?;
            // Other connections share `key`, and still have the schema from before.
            if is_after_ddl {
                return lookup.may_have_orphans(connection, removed_keys);
            }
            key.removed_parent_lookup.get_or_init(|| lookup)
        }
    };
    lookup.may_have_orphans(connection, removed_keys)
}

/// Returns the parent keys that `rows` had before the step. A key that the step both added and removed needs no lookup,
/// because the step wrote each child that it did not have before.
fn read_old_keys(
    read_base_state: BaseStateReader<'_>,
    table: &TableLayout,
    key: &KeyLayout,
    rows: &Rows,
) -> rusqlite::Result<Option<Vec<OwnedValue>>> {
    let ParentKey::Indexed(columns) = &key.parent_key else { return Ok(None) };
    let operands: Vec<_> = columns.iter().map(IndexedColumn::build_operand).collect();
    let (name, clause) = (quote_identifier(&table.name), table.locator.build_clause("parent"));
    let sql = format!("SELECT {} FROM main.{name} AS parent {clause}", operands.join(", "));
    let (mut values, mut size_bytes) = (Vec::new(), 0);
    let is_available = read_base_state(&mut |base| {
        // This loads the schema.
        base.table_exists(Some("main"), &*table.name)?;
        let mut statement = run_with_default_row_estimate(base, &table.name, || base.prepare(&sql))?;
        for parameters in rows.list_parameters(&table.locator) {
            let mut old_rows = statement.query(rusqlite::params_from_iter(parameters))?;
            while size_bytes < MAX_RECORD_SIZE_BYTES
                && let Some(row) = old_rows.next()?
            {
                for index in 0..columns.len() {
                    size_bytes += values.push_mut(OwnedValue::from(row.get_ref(index)?)).get_size_bytes();
                }
            }
        }
        Ok(())
    })?;
    Ok((is_available && size_bytes < MAX_RECORD_SIZE_BYTES).then_some(values))
}

fn has_generated_column(connection: &Connection, key: &ForeignKey) -> rusqlite::Result<bool> {
    let mut is_found = false;
    connection.pragma(Some("main"), "table_xinfo", &key.child, |row| {
        let name = get_lossy_text(row, "name")?.to_ascii_lowercase();
        is_found |= row.get::<_, i64>("hidden")? != 0 && key.child_columns.contains(&name);
        Ok(())
    })?;
    Ok(is_found)
}

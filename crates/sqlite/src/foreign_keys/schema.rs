//! The foreign keys of a schema, and the SQL that finds their violations. All names are in lower case.

use std::collections::BTreeMap;

use rusqlite::Connection;

use super::parent_key::{IndexedColumn, ParentKey, resolve_parent_key};
use crate::sandbox::{get_lossy_text, quote_identifier};

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ForeignKey {
    pub child: String,
    pub parent: String,
    pub child_columns: Vec<String>,
    /// Empty if the key refers to the parent's primary key.
    pub parent_columns: Vec<String>,
    pub on_delete: String,
    pub on_update: String,
}

/// The conditions are on a row of the child table, under the name `child`.
impl ForeignKey {
    pub fn list_child_operands(&self) -> Vec<String> {
        self.child_columns.iter().map(|column| format!("child.{}", quote_identifier(column))).collect()
    }

    /// Holds if the row needs a parent row.
    pub fn build_reference_condition(&self) -> String {
        self.list_child_operands().iter().map(|column| format!("{column} NOTNULL")).collect::<Vec<_>>().join(" AND ")
    }

    /// Holds if the row has a parent row.
    fn build_parent_condition(&self, parent_columns: &[IndexedColumn]) -> String {
        let condition = self.build_join_condition(parent_columns.iter().map(IndexedColumn::build_operand));
        format!("EXISTS (SELECT 1 FROM main.{} AS parent WHERE {condition})", quote_identifier(&self.parent))
    }

    /// Holds if the row violates the key.
    pub(super) fn build_orphan_condition(&self, parent_columns: &[IndexedColumn]) -> String {
        format!("{} AND NOT {}", self.build_reference_condition(), self.build_parent_condition(parent_columns))
    }

    /// Selects the rows that an action would change for any parent row. Unlike SQLite's check, an action compares with the
    /// collation of the parent's column, and not of its index.
    pub(super) fn build_action_query(&self, parent_columns: &[IndexedColumn]) -> String {
        let operands = parent_columns.iter().map(|column| format!("parent.{}", quote_identifier(&column.name)));
        let [parent, child] = [&self.parent, &self.child].map(|name| quote_identifier(name));
        format!(
            "SELECT 1 FROM main.{child} AS child, main.{parent} AS parent WHERE {}",
            self.build_join_condition(operands)
        )
    }

    /// Selects the key values of each row that violates the key, as one text, and then their types and lengths.
    pub(super) fn build_violation_query(&self, parent_key: &ParentKey) -> String {
        let operands = self.list_child_operands();
        let values: Vec<_> = operands.iter().map(|column| format!("CAST({column} AS TEXT)")).collect();
        let types: Vec<_> = operands.iter().map(|column| format!("typeof({column}) || length({column})")).collect();
        let select = format!(
            "SELECT {}, {} FROM main.{} AS child",
            values.join(" || ', ' || "),
            types.join(" || "),
            quote_identifier(&self.child)
        );
        match parent_key {
            ParentKey::Missing => format!("{select} WHERE {}", self.build_reference_condition()),
            // SQLite builds an automatic index for a join, but not for a correlated subquery.
            ParentKey::Unindexed(names) => {
                let columns: Vec<_> = names.iter().map(|name| format!("parent.{}", quote_identifier(name))).collect();
                format!(
                    "{select} LEFT JOIN (SELECT DISTINCT {} FROM main.{} AS parent) AS parent ON {} WHERE {} AND {} ISNULL",
                    columns.join(", "),
                    quote_identifier(&self.parent),
                    self.build_join_condition(columns.iter().cloned()),
                    self.build_reference_condition(),
                    columns[0]
                )
            }
            ParentKey::Indexed(columns) => format!("{select} WHERE {}", self.build_orphan_condition(columns)),
        }
    }

    /// The operand order and the unary plus select the parent's collation and affinity, as SQLite's check does.
    fn build_join_condition(&self, parent_operands: impl Iterator<Item = String>) -> String {
        let operands = parent_operands.zip(self.list_child_operands());
        operands.map(|(parent, child)| format!("{parent} = +{child}")).collect::<Vec<_>>().join(" AND ")
    }
}

pub(super) struct Schema<'a> {
    pub connection: &'a Connection,
    /// The rowid of each table in `sqlite_schema`, which a rename keeps.
    pub table_rowids: BTreeMap<String, i64>,
    pub keys: Vec<ForeignKey>,
}

impl<'a> Schema<'a> {
    pub fn read(connection: &'a Connection) -> rusqlite::Result<Self> {
        Self::read_keys_containing(connection, "")
    }

    /// Reads only the keys that refer to `parent`.
    pub fn read_keys_to(connection: &'a Connection, parent: &str) -> rusqlite::Result<Self> {
        // However a definition quotes the name, it contains this part of it.
        let prefix = parent.split(|character: char| !character.is_ascii_alphanumeric() && character != '_').next();
        let mut schema = Self::read_keys_containing(connection, prefix.unwrap_or_default())?;
        schema.keys.retain(|key| key.parent == parent);
        Ok(schema)
    }

    pub fn resolve_parent_key(&self, key: &ForeignKey) -> rusqlite::Result<ParentKey> {
        match self.table_rowids.contains_key(&key.parent) {
            true => resolve_parent_key(self.connection, key),
            false => Ok(ParentKey::Missing),
        }
    }

    /// Reads the keys of the tables whose definition contains `text`.
    fn read_keys_containing(connection: &'a Connection, text: &str) -> rusqlite::Result<Self> {
        let mut statement = connection.prepare(
            "SELECT name, (instr(lower(sql), 'references') AND instr(lower(sql), ?)) IS 1, rowid
             FROM main.sqlite_schema WHERE lower(type) = 'table'",
        )?;
        let (mut rows, mut table_rowids, mut keys) = (statement.query([text])?, BTreeMap::new(), Vec::new());
        while let Some(row) = rows.next()? {
            let table = get_lossy_text(row, "name")?.to_ascii_lowercase();
            if row.get(1)? {
                read_keys(connection, &table, &mut keys)?;
            }
            table_rowids.insert(table, row.get(2)?);
        }
        Ok(Self { connection, table_rowids, keys })
    }
}

fn read_keys(connection: &Connection, table: &str, keys: &mut Vec<ForeignKey>) -> rusqlite::Result<()> {
    connection.pragma(Some("main"), "foreign_key_list", table, |row| {
        let get_name = |column| get_lossy_text(row, column).map(|name| name.to_ascii_lowercase());
        if row.get::<_, i64>("seq")? == 0 {
            keys.push(ForeignKey {
                child: table.to_owned(),
                parent: get_name("table")?,
                child_columns: Vec::new(),
                parent_columns: Vec::new(),
                on_delete: row.get("on_delete")?,
                on_update: row.get("on_update")?,
            });
        }
        if let Some(key) = keys.last_mut() {
            key.child_columns.push(get_name("from")?);
            key.parent_columns.extend(get_name("to").ok());
        }
        Ok(())
    })
}

//! Follows a statement's writes through triggers and foreign key actions, for `nested_writes.rs`.
//!
//! Every approximation errs toward a nested write, which costs the step a scan. All names are in lower case.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

use rusqlite::Connection;

use super::foreign_keys::{ForeignKey, Schema};
use super::get_lossy_text;
use super::nested_writes::{
    CompiledWrites, Execution, NestedWrites, Write, contains_keyword, strip_literals_and_comments,
};

#[derive(Debug, PartialEq)]
enum Timing {
    Before,
    After,
    InsteadOf,
}

struct Trigger {
    name: String,
    table: String,
    timing: Timing,
    /// `insert`, `update` or `delete`.
    event: String,
    sql: String,
}

#[derive(Default)]
struct Columns {
    /// The columns on which neither a foreign key nor the identity of a row depends.
    non_key: BTreeSet<String>,
    non_primary_key: BTreeSet<String>,
}

pub(super) struct WriteGraph<'a> {
    connection: &'a Connection,
    compiled_writes: &'a CompiledWrites,
    has_compiled_ddl: bool,
    removed_tables: &'a BTreeSet<&'a String>,
    /// Only those with compiled writes.
    triggers: Vec<Trigger>,
    /// The tables that may have an `ON CONFLICT REPLACE` clause.
    tables_with_replace: BTreeSet<String>,
    /// The CREATE INDEX statements of unique indexes, by name.
    unique_index_sql: BTreeMap<String, String>,
    has_temporary_key: bool,
    keys: OnceCell<Vec<ForeignKey>>,
}

impl<'a> WriteGraph<'a> {
    pub fn read(
        connection: &'a Connection,
        compiled_writes: &'a CompiledWrites,
        has_compiled_ddl: bool,
        removed_tables: &'a BTreeSet<&'a String>,
    ) -> rusqlite::Result<Self> {
        let mut graph = Self {
            connection,
            compiled_writes,
            has_compiled_ddl,
            removed_tables,
            triggers: Vec::new(),
            tables_with_replace: BTreeSet::new(),
            unique_index_sql: BTreeMap::new(),
            has_temporary_key: false,
            keys: OnceCell::new(),
        };
        for schema in ["main"].into_iter().chain(has_compiled_ddl.then_some("temp")) {
            let mut statement =
                connection.prepare(&format!("SELECT * FROM {schema}.sqlite_schema WHERE sql NOTNULL"))?;
            let mut rows = statement.query([])?;
            while let Some(row) = rows.next()? {
                let get_text = |column| get_lossy_text(row, column).unwrap_or_default().to_ascii_lowercase();
                let [kind, name, table, sql] = ["type", "name", "tbl_name", "sql"].map(get_text);
                if kind == "trigger" && compiled_writes.contains_key(&Some(name.clone())) {
                    let (timing, event) = parse_trigger_header(&sql);
                    graph.triggers.push(Trigger { name, table, timing, event: event.to_owned(), sql });
                } else if kind == "index" && schema == "main" && sql.contains("unique") {
                    graph.unique_index_sql.insert(name, sql);
                } else if kind == "table" {
                    let sql = strip_literals_and_comments(sql.as_bytes(), true);
                    graph.has_temporary_key |= schema == "temp" && contains_keyword(&sql, "references");
                    graph.tables_with_replace.extend(contains_keyword(&sql, "replace").then_some(name));
                }
            }
        }
        Ok(graph)
    }

    /// Adds the tables in which `execution` may have changed a key of a row that it was deleting or updating.
    pub fn collect_nested_writes(&self, execution: &Execution, result: &mut NestedWrites) -> rusqlite::Result<()> {
        if execution.has_unknown_writes || self.has_temporary_key {
            for (trigger, writes) in self.compiled_writes {
                for (table, write) in writes {
                    let may_be_nested =
                        matches!((write, trigger), (Write::Update { .. }, _) | (Write::Insert, Some(_)));
                    if may_be_nested && self.may_have_repeated_row(execution, table)? {
                        result.add_table(table, execution.has_replace_keyword || !self.tables_with_replace.is_empty());
                    }
                }
            }
            return Ok(());
        }
        // When a schema change makes SQLite compile a statement again, it traces nothing until a table is opened.
        let may_be_untraced = |trigger: &Trigger| self.has_compiled_ddl && trigger.timing == Timing::InsteadOf;
        let triggers: Vec<_> = (self.triggers.iter())
            .filter(|trigger| execution.fired_triggers.contains(&trigger.name) || may_be_untraced(trigger))
            .collect();
        let has_untraced_keyword = |keyword| {
            triggers.iter().any(|trigger| may_be_untraced(trigger) && contains_keyword(trigger.sql.as_bytes(), keyword))
        };
        let has_replace = execution.has_replace_keyword || has_untraced_keyword("replace");
        let may_replace = |table: &str| has_replace || self.tables_with_replace.contains(table);

        // Each table, with the writes that start between the read of one of its rows and the write of that row.
        let mut roots = BTreeMap::<_, Vec<_>>::new();
        for trigger in triggers.iter().filter(|trigger| trigger.timing == Timing::Before && trigger.event != "insert") {
            roots.entry((trigger.table.clone(), false)).or_default().extend(self.list_writes(trigger));
        }
        // The delete of a REPLACE changes another row only through an action or a recursive trigger.
        if (execution.has_run_action || execution.may_have_recursive_triggers)
            && (execution.has_update_keyword || has_untraced_keyword("update"))
        {
            // The update of a foreign key action never replaces a row.
            let top_level_writes = self.compiled_writes.get(&None).filter(|_| execution.has_top_level_update_keyword);
            let mut writes = top_level_writes.cloned().unwrap_or_default();
            writes.extend(triggers.iter().flat_map(|trigger| self.list_writes(trigger)));
            // The statements of a trigger inherit the REPLACE of the INSERT that fires it.
            let has_replacing_update = execution.has_statement_with_both_keywords
                || (has_replace
                    && triggers.iter().any(|trigger| trigger.event != "update" || may_be_untraced(trigger)));
            for (table, write) in writes {
                if let Write::Update { column } = write
                    && (has_replacing_update || self.tables_with_replace.contains(&table))
                    && self.may_cause_conflict(&table, &column)?
                {
                    roots.insert((table.clone(), true), vec![(table, Write::Delete)]);
                }
            }
        }
        for ((table, is_replace), writes) in &roots {
            if self.may_have_repeated_row(execution, table)?
                && self.may_change_key(
                    table,
                    &self.expand_writes(writes.clone(), &triggers, may_replace)?,
                    *is_replace,
                )?
            {
                result.add_table(table, *is_replace);
            }
        }
        Ok(())
    }

    pub fn list_written_tables(&self, executions: &BTreeSet<Execution>) -> rusqlite::Result<BTreeSet<String>> {
        let mut tables = BTreeSet::new();
        for table in self.compiled_writes.values().flatten().map(|(table, _)| table).collect::<BTreeSet<_>>() {
            // The tracking may have begun only with the step's first DDL.
            if self.has_compiled_ddl
                || executions.iter().any(|execution| execution.has_repeated_row_by_table.contains_key(table))
                || self.may_lack_rowids(table)?
            {
                tables.insert(table.clone());
            }
        }
        Ok(tables)
    }

    /// Returns `pending_writes` and all the writes that they can cause.
    fn expand_writes(
        &self,
        mut pending_writes: Vec<(String, Write)>,
        triggers: &[&Trigger],
        may_replace: impl Fn(&str) -> bool,
    ) -> rusqlite::Result<BTreeSet<(String, Write)>> {
        let mut writes = BTreeSet::new();
        while let Some((table, write)) = pending_writes.pop() {
            if !writes.insert((table.clone(), write.clone())) {
                continue;
            }
            let (event, has_actions) = match &write {
                Write::Insert => ("insert", false),
                Write::Update { column } => ("update", !self.read_columns(&table)?.non_key.contains(column)),
                Write::Delete => ("delete", true),
            };
            for trigger in triggers.iter().filter(|trigger| trigger.table == table && trigger.event == event) {
                pending_writes.extend(self.list_writes(trigger));
            }
            for key in self.get_keys()?.iter().filter(|key| has_actions && key.parent == table) {
                match if write == Write::Delete { &*key.on_delete } else { &*key.on_update } {
                    "NO ACTION" | "RESTRICT" => {}
                    "CASCADE" if write == Write::Delete => pending_writes.push((key.child.clone(), Write::Delete)),
                    _ => pending_writes.extend(
                        key.child_columns.iter().cloned().map(|column| (key.child.clone(), Write::Update { column })),
                    ),
                }
            }
            if may_replace(&table) {
                pending_writes.push((table, Write::Delete));
            }
        }
        Ok(writes)
    }

    /// With `is_replace`, any column counts, because it may be the key of an index.
    fn may_change_key(
        &self,
        table: &str,
        writes: &BTreeSet<(String, Write)>,
        is_replace: bool,
    ) -> rusqlite::Result<bool> {
        if !self.get_keys()?.iter().any(|key| key.child == table || key.parent == table) {
            return Ok(false);
        }
        let columns = self.read_columns(table)?;
        Ok(writes.iter().filter(|(name, _)| name == table).any(|(_, write)| match write {
            Write::Update { column } => is_replace || !columns.non_key.contains(column),
            Write::Insert => writes.contains(&(table.to_owned(), Write::Delete)),
            // SQLite skips a row that no longer exists.
            Write::Delete => false,
        }))
    }

    /// False if neither the primary key of `table` nor one of its unique indexes depends on `column`.
    pub fn may_cause_conflict(&self, table: &str, column: &str) -> rusqlite::Result<bool> {
        // `column` and the generated columns, by id.
        let (mut may_conflict, mut dependent_columns) = (true, BTreeMap::new());
        self.connection.pragma(Some("main"), "table_xinfo", table, |row| {
            let name = get_lossy_text(row, "name")?.to_ascii_lowercase();
            if name == column {
                may_conflict = row.get::<_, i64>("pk")? != 0 || column == "rowid";
            }
            if name == column || row.get::<_, i64>("hidden")? != 0 {
                dependent_columns.insert(row.get::<_, i64>("cid")?, name);
            }
            Ok(())
        })?;
        self.connection.pragma(Some("main"), "index_list", table, |index| {
            if !index.get::<_, bool>("unique")? {
                return Ok(());
            }
            let name = get_lossy_text(index, "name")?;
            // SQLite does not report the columns of an expression or of a WHERE clause.
            let may_expression_depend = (self.unique_index_sql.get(&name.to_ascii_lowercase()))
                .is_none_or(|sql| dependent_columns.values().any(|column| may_contain_name(sql, column)));
            may_conflict |=
                (index.get("partial")? && may_expression_depend) || name.contains(char::REPLACEMENT_CHARACTER);
            self.connection.pragma(Some("main"), "index_info", name, |row| {
                let column_id: i64 = row.get("cid")?;
                may_conflict |= dependent_columns.contains_key(&column_id) || (column_id < 0 && may_expression_depend);
                Ok(())
            })
        })?;
        Ok(may_conflict)
    }

    fn may_have_repeated_row(&self, execution: &Execution, table: &String) -> rusqlite::Result<bool> {
        // After DDL, the REPLACE may be in an untraced trigger or a removed table.
        let may_replace =
            execution.has_replace_keyword || self.has_compiled_ddl || self.tables_with_replace.contains(table);
        match execution.has_repeated_row_by_table.get(table) {
            Some(true) => return Ok(true),
            Some(false) if execution.may_have_recursive_triggers && may_replace => return Ok(true),
            // The update hook reports only the new rowid of a row that moves.
            Some(false) => {
                let columns = self.read_columns(table)?.non_primary_key;
                if self.list_updated_columns().any(|(name, column)| name == table && !columns.contains(column)) {
                    return Ok(true);
                }
            }
            None => {}
        }
        self.may_lack_rowids(table)
    }

    fn may_lack_rowids(&self, table: &String) -> rusqlite::Result<bool> {
        let mut may_lack_rowids = self.has_temporary_key || self.removed_tables.contains(table);
        // `index_info` reports a WITHOUT ROWID table's primary key, and nothing for another table.
        self.connection.pragma(Some("main"), "index_info", table, |_| {
            may_lack_rowids = true;
            Ok(())
        })?;
        Ok(may_lack_rowids)
    }

    fn list_writes(&self, trigger: &Trigger) -> Vec<(String, Write)> {
        self.compiled_writes[&Some(trigger.name.clone())].iter().cloned().collect()
    }

    fn list_updated_columns(&self) -> impl Iterator<Item = (&String, &String)> {
        self.compiled_writes.values().flatten().filter_map(|(table, write)| match write {
            Write::Update { column } => Some((table, column)),
            _ => None,
        })
    }

    fn get_keys(&self) -> rusqlite::Result<&[ForeignKey]> {
        match self.keys.get() {
            Some(keys) => Ok(keys),
            None => Schema::read(self.connection).map(|schema| &**self.keys.get_or_init(|| schema.keys)),
        }
    }

    fn read_columns(&self, table: &str) -> rusqlite::Result<Columns> {
        let (keys, mut columns, mut has_generated_key) = (self.get_keys()?, Columns::default(), false);
        self.connection.pragma(Some("main"), "table_xinfo", table, |row| {
            let name = get_lossy_text(row, "name")?.to_ascii_lowercase();
            let is_key = keys.iter().any(|key| {
                (key.child == table && key.child_columns.contains(&name))
                    || (key.parent == table && key.parent_columns.contains(&name))
            });
            has_generated_key |= is_key && row.get::<_, i64>("hidden")? != 0;
            // The authorizer calls every alias of the rowid `rowid`, even if a column has that name.
            if row.get::<_, i64>("pk")? == 0 && name != "rowid" {
                columns.non_key.extend((!is_key).then(|| name.clone()));
                columns.non_primary_key.insert(name);
            }
            Ok(())
        })?;
        if has_generated_key {
            columns.non_key.clear();
        }
        Ok(columns)
    }
}

/// False if no token of `sql` is the identifier `name`, quoted or not.
pub(super) fn may_contain_name(sql: &str, name: &str) -> bool {
    // A quoted name doubles its quote character.
    name.contains(['"', '\'', '`', char::REPLACEMENT_CHARACTER]) || sql.contains(name)
}

/// Returns the timing and the event of `sql`, a valid CREATE TRIGGER statement in lower case.
fn parse_trigger_header(mut sql: &str) -> (Timing, &str) {
    let is_name_part = |character: char| matches!(character, 'a'..='z' | '0'..='9' | '_' | '$' | '\u{80}'..);
    let mut tokens = Vec::new();
    while let Some(first) = sql.chars().next() {
        let find_end = |start: usize, end: &str| sql[start..].find(end).map(|index| start + index + end.len());
        let (size, is_token) = match first {
            '-' if sql.starts_with("--") => (find_end(2, "\n"), false),
            '/' if sql.starts_with("/*") => (find_end(2, "*/"), false),
            '"' | '\'' | '`' => (find_end(1, &sql[..1]), true),
            '[' => (find_end(1, "]"), true),
            // SQLite reads a byte order mark between tokens as a space.
            _ if is_name_part(first) && first != '\u{feff}' => (sql.find(|character| !is_name_part(character)), true),
            _ => (Some(first.len_utf8()), first == '.'),
        };
        let token;
        (token, sql) = sql.split_at(size.unwrap_or(sql.len()));
        if matches!(token, "insert" | "update" | "delete") {
            let timing = match tokens[..] {
                // The last token is the trigger's name.
                [.., "trigger" | "exists" | ".", _] => Timing::Before,
                [.., "after"] => Timing::After,
                [.., "of"] => Timing::InsteadOf,
                _ => Timing::Before,
            };
            return (timing, token);
        }
        tokens.extend(is_token.then_some(token));
    }
    (Timing::Before, "")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trigger_header_is_parsed_despite_names_and_comments() {
        for (header, timing, event) in [
            ("t delete", Timing::Before, "delete"),
            ("after delete", Timing::Before, "delete"),
            ("main.after update of a", Timing::Before, "update"),
            ("\"after \"\" insert\" before update", Timing::Before, "update"),
            ("t /* after insert */ -- after insert\n delete", Timing::Before, "delete"),
            ("[delete]after\u{c}insert", Timing::After, "insert"),
            ("é$delete instead of \u{feff}update", Timing::InsteadOf, "update"),
        ] {
            let sql = format!("create trigger {header} on t begin insert into u values (1); end");
            assert_eq!(parse_trigger_header(&sql), (timing, event), "{header}");
        }
    }
}

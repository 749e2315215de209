//! Finds the statements that may have changed a row while they were already deleting or updating it.
//!
//! SQLite reads a row's values, runs its BEFORE triggers and the deletes of REPLACE, and then counts foreign key
//! violations with the values that it read. If a trigger or a key's action has changed them, the count is wrong.
//!
//! The authorizer reports what each trigger can write, the trace callback which triggers a statement fired, and the
//! update hook which rows it wrote twice. `write_graph.rs` compares that with the schema. The pre-update hook would also
//! see WITHOUT ROWID tables, but a default build of SQLite does not have it.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::c_int;

use rusqlite::{Connection, ffi};

use super::foreign_keys::Schema;
use super::write_graph::WriteGraph;
use super::{get_lossy_text, is_ddl_action};
use crate::error::create_sql_error;

/// Per statement and table. Beyond it, a row is assumed to have been written twice.
const MAX_TRACKED_ROW_COUNT: usize = 100_000;
const MAX_SAFE_EXECUTION_COUNT: usize = 256;

/// Names are in lower case.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Write {
    Insert,
    Update { column: String },
    Delete,
}

impl Write {
    /// Takes the authorizer's arguments.
    pub fn from_action(action: c_int, column: Option<&str>) -> Option<Self> {
        match action {
            ffi::SQLITE_INSERT => Some(Self::Insert),
            ffi::SQLITE_UPDATE => Some(Self::Update { column: column.unwrap_or_default().to_ascii_lowercase() }),
            ffi::SQLITE_DELETE => Some(Self::Delete),
            _ => None,
        }
    }
}

/// The tables and writes of each trigger. `None` has those of the statements themselves and of foreign key actions.
pub(super) type CompiledWrites = BTreeMap<Option<String>, BTreeSet<(String, Write)>>;

/// One run of a statement, with its triggers. Names are in lower case.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Execution {
    pub fired_triggers: BTreeSet<String>,
    pub has_update_keyword: bool,
    pub has_replace_keyword: bool,
    pub has_statement_with_both_keywords: bool,
    /// Like `has_update_keyword`, without the statements of triggers.
    pub has_top_level_update_keyword: bool,
    /// SQLite started a foreign key action, whether or not that changed a row.
    pub has_run_action: bool,
    /// The deletes of REPLACE, which the update hook does not report, may have fired triggers.
    pub may_have_recursive_triggers: bool,
    /// The rowid tables that it wrote, and whether it updated or deleted a row that it had already written.
    pub has_repeated_row_by_table: BTreeMap<String, bool>,
    /// `fired_triggers` or the step's last schema may not show all that it ran.
    pub has_unknown_writes: bool,
}

#[derive(Default)]
struct WrittenRows {
    rowids: BTreeSet<i64>,
    has_repeated_row: bool,
}

#[derive(Default)]
pub(crate) struct NestedWrites {
    /// Every table that the step may have written.
    pub written_tables: BTreeSet<String>,
    /// The tables in which the delete of an UPDATE's REPLACE may have changed the row being updated.
    replaced_tables: BTreeSet<String>,
}

impl NestedWrites {
    pub(super) fn add_table(&mut self, table: &str, is_replace: bool) {
        self.written_tables.insert(table.to_owned());
        self.replaced_tables.extend(is_replace.then(|| table.to_owned()));
    }

    /// Fails if such an UPDATE wrote back the old value of a column that it does not set, but not its index entry.
    pub fn check_indexes(&self, connection: &Connection, renamed_tables: &BTreeSet<String>) -> rusqlite::Result<()> {
        if self.replaced_tables.is_empty() {
            return Ok(());
        }
        let (schema, is_renamed) = (Schema::read(connection)?, !self.replaced_tables.is_disjoint(renamed_tables));
        let is_selected = |table: &&String| {
            self.replaced_tables.contains(*table)
                || (is_renamed && schema.keys.iter().any(|key| key.child == **table || key.parent == **table))
        };
        schema.tables.iter().filter(is_selected).try_for_each(|table| {
            connection.pragma(Some("main"), "integrity_check", table, |row| {
                let problem = get_lossy_text(row, "integrity_check")?;
                if !problem.contains(" index ") {
                    return Ok(());
                }
                Err(create_replace_error(table, &problem))
            })
        })
    }

    /// Fails if such an UPDATE can be the reason why a statement of the step found no index entry for a row.
    pub fn check_missing_index_entry(&self) -> rusqlite::Result<()> {
        let create_error = |table: &String| create_replace_error(table, "a row is missing from an index");
        self.replaced_tables.first().map(create_error).map_or(Ok(()), Err)
    }
}

fn create_replace_error(table: &str, problem: &str) -> rusqlite::Error {
    let message = format!(
        "REPLACE in table {table} changed the row being updated ({problem}); delete the conflicting row first, or run \
         REINDEX"
    );
    create_sql_error(ffi::SQLITE_CONSTRAINT, message)
}

/// The DDL of a connection.
#[derive(Default)]
struct SchemaChanges {
    /// The table of the last CREATE TABLE, which the authorizer reports even if it exists.
    pending_table: Option<String>,
    created_tables: BTreeSet<String>,
    dropped_temporary_tables: BTreeSet<String>,
    /// False if the last schema has every trigger, key and REPLACE clause, as after the DROP of a staging table.
    may_have_removed_definition: bool,
    /// The REPLACE of such a trigger may be neither traced nor in the last schema.
    may_have_removed_view_trigger: bool,
}

impl SchemaChanges {
    fn observe_action(&mut self, action: c_int, table: &str) {
        if is_ddl_action(action) && action != ffi::SQLITE_CREATE_INDEX {
            self.pending_table = (action == ffi::SQLITE_CREATE_TABLE).then(|| table.to_ascii_lowercase());
        }
        match action {
            ffi::SQLITE_UPDATE if table == "sqlite_master" => self.created_tables.extend(self.pending_table.take()),
            // SQLite reports the triggers of a dropped table separately.
            ffi::SQLITE_DROP_TEMP_TABLE => drop(self.dropped_temporary_tables.insert(table.to_ascii_lowercase())),
            ffi::SQLITE_DROP_TABLE if self.created_tables.contains(&table.to_ascii_lowercase()) => {}
            ffi::SQLITE_DROP_TABLE
            | ffi::SQLITE_DROP_INDEX
            | ffi::SQLITE_DROP_TRIGGER
            | ffi::SQLITE_DROP_TEMP_TRIGGER
            | ffi::SQLITE_ALTER_TABLE => self.may_have_removed_definition = true,
            _ => {}
        }
    }
}

#[derive(Default)]
pub(crate) struct WriteTracker {
    /// Kept for the life of the connection, because a cached statement does not pass the authorizer again.
    compiled_writes: CompiledWrites,
    /// Executions without a nested write, given `compiled_writes` and the schema that the connection opened with.
    safe_executions: BTreeSet<Execution>,
    executions: BTreeSet<Execution>,
    /// Moved out of `executions` at each statement that may drop or rename an object.
    executions_before_removal: BTreeSet<Execution>,
    schema_changes: SchemaChanges,
    may_have_recursive_triggers: bool,
    current_execution: Execution,
    current_rows: BTreeMap<Vec<u8>, WrittenRows>,
    /// The address of the running statement, and its number of instructions in earlier runs.
    pub current_statement: Option<(usize, c_int)>,
}

/// False if no statement on a schema with the text `schema_sql` can have a nested write that affects a foreign key.
pub(crate) fn may_have_nested_writes(schema_sql: &[u8]) -> bool {
    contains_keyword(schema_sql, "references")
        && (contains_keyword(schema_sql, "trigger") || contains_keyword(schema_sql, "set"))
}

/// Also matches in a literal or a comment, but not a part of a name, nor a function call. `keyword` is in lower case.
pub(crate) fn contains_keyword(sql: &[u8], keyword: &str) -> bool {
    let (keyword, is_name_part) = (keyword.as_bytes(), |byte: &u8| byte.is_ascii_alphabetic() || *byte == b'_');
    memchr::memchr2_iter(keyword[0], keyword[0].to_ascii_uppercase(), sql).any(|start| {
        let end = start + keyword.len();
        sql.get(start..end).is_some_and(|word| word.eq_ignore_ascii_case(keyword))
            && !sql[..start].last().is_some_and(is_name_part)
            && !sql.get(end).is_some_and(|byte| is_name_part(byte) || *byte == b'(')
    })
}

/// Replaces each literal, quoted name and comment by a space. From a token whose end is unknown, the text is kept: a line
/// comment unless `has_line_breaks`, or a parameter such as `$name(suffix)`, whose suffix may contain quotes.
pub(super) fn strip_literals_and_comments(mut sql: &[u8], has_line_breaks: bool) -> Vec<u8> {
    let is_name_part = |byte: &&u8| byte.is_ascii_alphanumeric() || matches!(byte, b'_' | 0x80..);
    let mut stripped_sql = Vec::new();
    loop {
        let (start_size, terminator): (usize, &[u8]) = match sql {
            [] => break,
            [b'-', b'-', ..] if !has_line_breaks => break,
            [b'$' | b'@' | b':' | b'#', rest @ ..] if rest.iter().find(|byte| !is_name_part(byte)) == Some(&b'(') => {
                break;
            }
            [b'-', b'-', ..] => (2, b"\n"),
            [b'/', b'*', ..] => (2, b"*/"),
            [b'\'' | b'"' | b'`', ..] => (1, &sql[..1]),
            [b'[', ..] => (1, b"]"),
            [byte, rest @ ..] => {
                stripped_sql.push(*byte);
                sql = rest;
                continue;
            }
        };
        let rest = &sql[start_size..];
        sql = memchr::memmem::find(rest, terminator).map_or(&[], |index| &rest[index + terminator.len()..]);
        stripped_sql.push(b' ');
    }
    stripped_sql.extend(sql);
    stripped_sql
}

/// Ignores the word `replace` outside the phrases of the clause, unless a comment could separate their keywords.
fn may_have_replace_clause(sql: &[u8]) -> bool {
    let mut words = sql.split(|byte| !byte.is_ascii_alphabetic()).filter(|word| !word.is_empty());
    let mut last_words: [&[u8]; 3] = [b""; 3];
    let ends_clause = |word| {
        last_words = [last_words[1], last_words[2], word];
        let has_word = |index: usize, keyword: &str| last_words[index].eq_ignore_ascii_case(keyword.as_bytes());
        (has_word(1, "replace") && has_word(2, "into"))
            || ((has_word(0, "insert") || has_word(0, "update")) && has_word(1, "or") && has_word(2, "replace"))
    };
    contains_keyword(sql, "replace")
        && ([b"--", b"/*"].iter().any(|marker| memchr::memmem::find(sql, *marker).is_some()) || words.any(ends_clause))
}

pub(super) fn normalize_name(name: &[u8]) -> String {
    String::from_utf8_lossy(name).to_ascii_lowercase()
}

impl WriteTracker {
    /// Takes the authorizer's arguments for an allowed action.
    pub fn observe_action(&mut self, action: c_int, table: &str, column: Option<&str>, trigger: Option<&[u8]>) {
        self.schema_changes.observe_action(action, table);
        self.may_have_recursive_triggers |=
            action == ffi::SQLITE_PRAGMA && column.is_some() && table.eq_ignore_ascii_case("recursive_triggers");
        let Some(write) = Write::from_action(action, column) else { return };
        let writes = self.compiled_writes.entry(trigger.map(normalize_name)).or_default();
        if !table.starts_with("sqlite_") && writes.insert((table.to_ascii_lowercase(), write)) {
            self.safe_executions.clear();
        }
    }

    pub fn start_step(&mut self) {
        self.finish_statement();
        self.executions.clear();
        self.executions_before_removal.clear();
    }

    pub fn start_statement(&mut self, statement: (usize, c_int), sql: &[u8], has_compiled_ddl: bool) {
        self.finish_statement();
        self.current_statement = Some(statement);
        self.observe_keywords(sql, true);
        self.current_execution.has_top_level_update_keyword = self.current_execution.has_update_keyword;
        if !has_compiled_ddl {
            return;
        }
        let sql = &strip_literals_and_comments(sql, true);
        self.schema_changes.may_have_removed_definition |= contains_keyword(sql, "create")
            && (contains_keyword(sql, "references") || contains_keyword(sql, "replace"));
        if contains_keyword(sql, "drop") || contains_keyword(sql, "rename") {
            self.executions_before_removal.extend(std::mem::take(&mut self.executions));
            self.schema_changes.may_have_removed_view_trigger |=
                contains_keyword(sql, "view") || contains_keyword(sql, "trigger");
        }
        // An untraced trigger that writes a WITHOUT ROWID table leaves the execution empty.
        if contains_keyword(sql, "insert") || contains_keyword(sql, "delete") {
            self.executions.insert(Execution::default());
        }
    }

    /// Takes the comment that SQLite traces at the start of a trigger, or of one of its statements.
    pub fn observe_trigger_comment(&mut self, comment: &[u8]) {
        match comment.strip_prefix(b"-- TRIGGER ") {
            Some(name) => drop(self.current_execution.fired_triggers.insert(normalize_name(name))),
            // SQLite has replaced the line breaks of the statement by spaces.
            None => self.observe_keywords(comment.strip_prefix(b"-- ").unwrap_or(comment), false),
        }
    }

    pub fn record_foreign_key_action(&mut self) {
        self.current_execution.has_run_action = true;
    }

    pub fn record_unknown_writes(&mut self) {
        self.current_execution.has_unknown_writes = true;
    }

    /// Takes the update hook's arguments.
    pub fn observe_row(&mut self, action: c_int, table: &[u8], rowid: i64) {
        let rows = match self.current_rows.get_mut(table) {
            Some(rows) => rows,
            None => self.current_rows.entry(table.to_vec()).or_default(),
        };
        rows.has_repeated_row |= action != ffi::SQLITE_INSERT
            && (rows.rowids.len() == MAX_TRACKED_ROW_COUNT || rows.rowids.contains(&rowid));
        if action != ffi::SQLITE_DELETE && !rows.has_repeated_row && rows.rowids.len() < MAX_TRACKED_ROW_COUNT {
            rows.rowids.insert(rowid);
        }
    }

    /// Ends the current statement, and returns the executions of this step.
    pub(super) fn list_executions(&mut self) -> Vec<&Execution> {
        self.finish_statement();
        self.executions.iter().chain(&self.executions_before_removal).collect()
    }

    /// The tables that any statement of this connection can write.
    pub(super) fn list_compiled_tables(&self) -> impl Iterator<Item = &String> {
        self.compiled_writes.values().flatten().map(|(table, _)| table)
    }

    /// Ends the step. `removed_tables` has the names of the tables that it dropped or renamed.
    pub fn find_nested_writes(
        &mut self,
        connection: &Connection,
        has_compiled_ddl: bool,
        removed_tables: &BTreeSet<&String>,
    ) -> rusqlite::Result<Option<NestedWrites>> {
        self.finish_statement();
        for mut execution in std::mem::take(&mut self.executions_before_removal) {
            execution.has_unknown_writes |=
                self.schema_changes.may_have_removed_definition && self.may_nest_writes(&execution, has_compiled_ddl);
            execution.has_replace_keyword |=
                execution.has_unknown_writes && self.schema_changes.may_have_removed_view_trigger;
            self.executions.insert(execution);
        }
        if has_compiled_ddl || self.safe_executions.len() > MAX_SAFE_EXECUTION_COUNT {
            self.safe_executions.clear();
        }
        let candidates: Vec<_> = (self.executions.iter())
            .filter(|execution| {
                !self.safe_executions.contains(execution) && self.may_nest_writes(execution, has_compiled_ddl)
            })
            .collect();
        if !candidates.is_empty() {
            let removed_tables =
                removed_tables.iter().copied().chain(&self.schema_changes.dropped_temporary_tables).collect();
            let graph = WriteGraph::read(connection, &self.compiled_writes, has_compiled_ddl, &removed_tables)?;
            let mut nested_writes = NestedWrites::default();
            for execution in candidates {
                graph.collect_nested_writes(execution, &mut nested_writes)?;
            }
            if !nested_writes.written_tables.is_empty() {
                nested_writes.written_tables.extend(graph.list_written_tables(&self.executions)?);
                return Ok(Some(nested_writes));
            }
        }
        self.safe_executions.extend(std::mem::take(&mut self.executions));
        Ok(None)
    }

    fn may_nest_writes(&self, execution: &Execution, has_compiled_ddl: bool) -> bool {
        let mut trigger_writes =
            self.compiled_writes.iter().filter(|(trigger, _)| trigger.is_some()).flat_map(|(_, writes)| writes);
        execution.has_unknown_writes
            || execution.has_update_keyword
            // After DDL, SQLite may trace neither an INSTEAD OF trigger nor its UPDATE.
            || (has_compiled_ddl && trigger_writes.any(|(_, write)| matches!(write, Write::Update { .. })))
            || self.compiled_writes.keys().flatten().any(|trigger| execution.fired_triggers.contains(trigger))
    }

    fn observe_keywords(&mut self, sql: &[u8], has_line_breaks: bool) {
        if !contains_keyword(sql, "update") && !contains_keyword(sql, "replace") {
            return;
        }
        let sql = &strip_literals_and_comments(sql, has_line_breaks);
        let (has_update, has_replace) = (contains_keyword(sql, "update"), may_have_replace_clause(sql));
        self.current_execution.has_update_keyword |= has_update;
        self.current_execution.has_replace_keyword |= has_replace;
        self.current_execution.has_statement_with_both_keywords |= has_update && has_replace;
    }

    fn finish_statement(&mut self) {
        self.current_statement = None;
        let mut execution = std::mem::take(&mut self.current_execution);
        for (table, rows) in std::mem::take(&mut self.current_rows) {
            *execution.has_repeated_row_by_table.entry(normalize_name(&table)).or_default() |= rows.has_repeated_row;
        }
        if execution != Execution::default() {
            execution.may_have_recursive_triggers = self.may_have_recursive_triggers;
            self.executions.insert(execution);
        }
    }
}

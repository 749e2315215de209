//! Plain SQLite as the oracle of what a step may commit. It shares no SQL with the engine's checks.

use std::collections::BTreeMap;

use quirelog_sqlite::rusqlite::Connection;
use quirelog_sqlite::rusqlite::config::DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY;
use quirelog_sqlite::rusqlite::types::Value;

use crate::fixture::*;

/// The number of violations with each child table and key values.
type Violations = BTreeMap<(String, String), usize>;

pub struct Outcome {
    pub dump: Vec<Vec<Value>>,
    /// SQLite's own verdict, from its count of violations.
    pub has_committed: bool,
    /// Whether the indexes are intact and no violation is new. `None` if SQLite cannot check a key.
    pub is_valid: Option<bool>,
    pub has_failed_statement: bool,
    /// The indexes of the `DROP TABLE` statements that were skipped.
    pub skipped_drops: Vec<usize>,
}

pub fn split_statements(script: &str) -> impl Iterator<Item = &str> {
    script.split(';').map(str::trim).filter(|sql| !sql.is_empty())
}

/// Runs `script` in one transaction, and ignores the errors of its statements. `PRAGMA foreign_keys` takes effect, as in a step.
/// Unless `is_drop_enforced`, a `DROP TABLE` runs without enforcement, or is skipped if with it it would change another table.
pub fn run_on_plain_sqlite(schema: &str, script: &str, is_drop_enforced: bool) -> Outcome {
    let db = Connection::open_in_memory().unwrap();
    db.execute_batch(&format!("PRAGMA foreign_keys = OFF; {schema}")).unwrap();
    let may_rebuild = script.contains("DROP TABLE") && script.contains("CREATE TABLE");
    let has_stable_names = !script.contains("RENAME TO") && !may_rebuild;
    let old_violations = count_violations(&db, has_stable_names);
    db.execute_batch("BEGIN").unwrap();
    let (mut is_enforced, mut has_failed_statement, mut skipped_drops) = (true, false, Vec::new());
    for (index, sql) in split_statements(script).enumerate() {
        is_enforced = sql.strip_prefix("PRAGMA foreign_keys = ").map_or(is_enforced, |value| value == "ON");
        let dropped_table = sql.strip_prefix("DROP TABLE ");
        if is_enforced && !is_drop_enforced && dropped_table.is_some_and(|table| would_drop_change_rows(&db, table)) {
            skipped_drops.push(index);
            has_failed_statement = true;
            continue;
        }
        db.set_db_config(SQLITE_DBCONFIG_ENABLE_FKEY, is_enforced && (is_drop_enforced || dropped_table.is_none()))
            .unwrap();
        has_failed_statement |= query_rows(&db, sql).is_err();
    }
    let dump = dump_database(&db).unwrap();
    let is_intact = query_value::<String>(&db, "PRAGMA integrity_check").unwrap() == "ok";
    db.set_db_config(SQLITE_DBCONFIG_ENABLE_FKEY, false).unwrap();
    let is_valid = match (old_violations, count_violations(&db, has_stable_names)) {
        _ if !is_intact => Some(false),
        (Some(old), Some(new)) => Some(new.iter().all(|(violation, count)| old.get(violation) >= Some(count))),
        _ => None,
    };
    Outcome { dump, has_committed: db.execute_batch("COMMIT").is_ok(), is_valid, has_failed_statement, skipped_drops }
}

/// Tries the statement with enforcement, which is deferred so that a key without an action does not stop it.
fn would_drop_change_rows(db: &Connection, table: &str) -> bool {
    let is_deferred: bool = query_value(db, "PRAGMA defer_foreign_keys").unwrap();
    db.set_db_config(SQLITE_DBCONFIG_ENABLE_FKEY, true).unwrap();
    db.execute_batch("SAVEPOINT trial; PRAGMA defer_foreign_keys = ON").unwrap();
    let old_rows = dump_other_tables(db, table);
    let has_changed =
        db.execute_batch(&format!("DROP TABLE {table}")).is_ok() && dump_other_tables(db, table) != old_rows;
    db.execute_batch(&format!("PRAGMA defer_foreign_keys = {is_deferred}; ROLLBACK TO trial; RELEASE trial")).unwrap();
    has_changed
}

fn list_tables(db: &Connection) -> Vec<String> {
    let mut statement = db.prepare("SELECT name FROM sqlite_schema WHERE type = 'table' ORDER BY name").unwrap();
    statement.query_map([], |row| row.get(0)).unwrap().map(Result::unwrap).collect()
}

fn dump_other_tables(db: &Connection, table: &str) -> Vec<Vec<Vec<Value>>> {
    let tables = list_tables(db).into_iter().filter(|other| other != table);
    tables.map(|table| query_rows(db, &format!("SELECT * FROM {table}")).unwrap()).collect()
}

/// Each key must have one column. Enforcement must be off.
fn count_violations(db: &Connection, has_stable_names: bool) -> Option<Violations> {
    let mut violations = Violations::new();
    if query_rows(db, "PRAGMA foreign_key_check").ok()?.is_empty() {
        return Some(violations);
    }
    for table in list_tables(db) {
        let sql = format!(
            "SELECT \"from\", \"table\" || coalesce('(' || \"to\" || ')', '') FROM pragma_foreign_key_list('{table}')"
        );
        let mut statement = db.prepare(&sql).unwrap();
        let keys: Vec<(String, String)> =
            statement.query_map([], |row| row.try_into()).unwrap().map(Result::unwrap).collect();
        for (column, parent) in keys {
            // `foreign_key_check` does not identify the rows of a WITHOUT ROWID table, so it checks a copy of the column.
            let sql = format!(
                "CREATE TABLE probe (value REFERENCES {parent}); INSERT INTO probe SELECT {column} FROM {table}"
            );
            db.execute_batch(&sql).ok()?;
            // A rebuild may change the column's affinity.
            let value = if has_stable_names { "value" } else { "CAST(value AS TEXT)" };
            let sql = format!(
                "SELECT {value} FROM probe WHERE rowid IN (SELECT rowid FROM pragma_foreign_key_check('probe'))"
            );
            for row in query_rows(db, &sql).unwrap() {
                let key = if has_stable_names { format!("{table}.{column}") } else { String::new() };
                *violations.entry((key, format!("{row:?}"))).or_default() += 1;
            }
            db.execute_batch("DROP TABLE probe").unwrap();
        }
    }
    Some(violations)
}

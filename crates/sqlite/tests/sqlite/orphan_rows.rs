//! The cost of an imported file's foreign key violations, and keys that SQLite cannot enforce.

use std::time::Duration;

use quirelog_sqlite::{Error, Limits};

use crate::fixture::*;
use crate::import::{create_file, import_file};

const DEFERRED: &str = "DEFERRABLE INITIALLY DEFERRED";

pub fn import_sql(sql: &str) -> TestDatabase {
    let limits = Limits { execution_timeout: Duration::from_secs(3), ..Limits::default() };
    let file = create_file(&format!("PRAGMA foreign_keys = OFF; {sql}"));
    TestDatabase { limits, ..import_file(&create_pool(), &file, &limits).unwrap() }
}

/// Makes each read of the rows of `table` fail.
pub fn remove_root_page(database: &mut TestDatabase, table: &str) {
    let sql = format!("SELECT rootpage FROM sqlite_schema WHERE name = '{table}'");
    database.snapshot.missing_numbers.insert(database.query(&sql));
    database.database = create_pool().create_database();
}

/// Expects that a step has read a table without its root page.
#[track_caller]
pub fn expect_scan(result: StepResult<()>) {
    assert!(matches!(result, Err(Error::Page(_))), "{result:?}");
}

#[test]
fn key_without_a_usable_parent_index_is_checked_in_less_than_quadratic_time() {
    let integers = select_integers(50_000);
    for (parent_definition, reference) in [
        ("(number TEXT)", "(number)"),
        ("(number TEXT, UNIQUE (number COLLATE NOCASE))", "(number)"),
        ("(number TEXT, PRIMARY KEY (number COLLATE NOCASE))", ""),
    ] {
        let mut database = import_sql(&format!(
            "CREATE TABLE account {parent_definition}; INSERT INTO account SELECT n FROM {integers};
             CREATE TABLE entry (account REFERENCES account {reference}); INSERT INTO entry SELECT * FROM account"
        ));
        database.execute("PRAGMA foreign_keys = OFF; INSERT INTO entry VALUES (7)").unwrap();
        expect_sql_error(database.execute("PRAGMA foreign_keys = OFF; INSERT INTO entry VALUES (0)"), "FOREIGN KEY");
    }
}

#[test]
fn key_without_a_parent_table_causes_no_scan() {
    let mut database = import_sql(&format!(
        "CREATE TABLE entry (account REFERENCES dropped, memo); INSERT INTO entry SELECT n, '' FROM {}",
        select_integers(1_000)
    ));
    database.execute("UPDATE entry SET memo = 'a' WHERE rowid = 1").unwrap();
    remove_root_page(&mut database, "entry");
    database.execute("ALTER TABLE entry ADD COLUMN note").unwrap();
}

#[test]
fn violation_of_a_key_that_becomes_enforceable_does_not_hide_a_new_one() {
    const CREATE_TABLE: &str = "CREATE TABLE account (number);";
    const CREATE_INDEX: &str = "CREATE UNIQUE INDEX account_number ON account (number);";
    const EXCHANGE: &str = "INSERT INTO line VALUES (9); DELETE FROM entry WHERE account = 5;";
    let create_parent = format!("{CREATE_TABLE} {CREATE_INDEX}");
    let rename_entry = format!(
        "ALTER TABLE entry RENAME TO item; CREATE TABLE entry (account REFERENCES account (number) {DEFERRED})"
    );
    for (imported_sql, earlier_steps, step) in [
        ("", vec![&*create_parent], EXCHANGE.to_owned()),
        ("", vec![], format!("{create_parent} {EXCHANGE}")),
        ("", vec![], format!("{create_parent} {EXCHANGE} DROP TABLE account")),
        ("", vec![&rename_entry, &create_parent], EXCHANGE.replace("entry", "item")),
        (CREATE_TABLE, vec![CREATE_INDEX], EXCHANGE.to_owned()),
        (CREATE_TABLE, vec![], format!("{CREATE_INDEX} {EXCHANGE} DROP INDEX account_number")),
        (&create_parent, vec!["DROP INDEX account_number", CREATE_INDEX], EXCHANGE.to_owned()),
    ] {
        println!("{imported_sql} {earlier_steps:?} {step}");
        let mut database = import_sql(&format!(
            "{imported_sql} CREATE TABLE entry (account REFERENCES account (number) {DEFERRED});
             INSERT INTO entry VALUES (5); CREATE TABLE invoice (id INTEGER PRIMARY KEY);
             CREATE TABLE line (invoice REFERENCES invoice {DEFERRED})"
        ));
        earlier_steps.into_iter().for_each(|sql| database.execute(sql).unwrap());
        expect_sql_error(database.execute(&step), "FOREIGN KEY");
        database.execute(&step.replace("(9)", "(NULL)")).unwrap();
    }
}

#[test]
fn key_of_any_definition_gets_no_new_violation() {
    for (parent_definition, reference) in [
        ("(a INTEGER PRIMARY KEY, b)", "(a) REFERENCES parent"),
        ("(a INTEGER PRIMARY KEY, b)", "(a) REFERENCES parent (A)"),
        ("(a INTEGER PRIMARY KEY, b)", "(a) REFERENCES parent (b)"),
        ("(a INTEGER PRIMARY KEY, b)", "(a, b) REFERENCES parent"),
        ("(a INTEGER PRIMARY KEY, b, UNIQUE (b, a))", "(a, b) REFERENCES parent (a, b)"),
        ("(a INTEGER PRIMARY KEY DESC, b)", "(a) REFERENCES parent"),
        ("(a UNIQUE, b)", "(a) REFERENCES parent"),
        ("(a UNIQUE, b)", "(a, b) REFERENCES parent (a, b)"),
        ("(a UNIQUE, b)", "(a) REFERENCES parent (c)"),
        ("(a COLLATE nocase, b, UNIQUE (a COLLATE NOCASE))", "(a) REFERENCES parent (a)"),
        ("(a, b, PRIMARY KEY (a COLLATE NOCASE))", "(a) REFERENCES parent (a)"),
        ("(a, b, PRIMARY KEY (a COLLATE NOCASE))", "(a) REFERENCES parent"),
        ("(a, b, PRIMARY KEY (b, a)) WITHOUT ROWID", "(a, b) REFERENCES parent"),
        ("(a, b, PRIMARY KEY (b, a)) WITHOUT ROWID", "(a) REFERENCES parent (b)"),
        ("(a, b, PRIMARY KEY (a, a))", "(a, b) REFERENCES parent"),
        ("(a, b AS (a) UNIQUE)", "(a) REFERENCES parent (b)"),
        ("(a, b); CREATE INDEX i ON parent (a)", "(a) REFERENCES parent (a)"),
        ("(a, b); CREATE UNIQUE INDEX i ON parent (a) WHERE b", "(a) REFERENCES parent (a)"),
        ("(a, b); CREATE UNIQUE INDEX i ON parent (a + 0)", "(a) REFERENCES parent (a)"),
    ] {
        println!("{parent_definition}; {reference}");
        let mut database = import_sql(&format!(
            "CREATE TABLE parent {parent_definition}; CREATE TABLE child (a, b, FOREIGN KEY {reference});
             INSERT INTO child VALUES (1, 1), (2, 2)"
        ));
        database.execute("PRAGMA foreign_keys = OFF; UPDATE child SET rowid = rowid + 10").unwrap();
        let result = database.execute("PRAGMA foreign_keys = OFF; UPDATE child SET a = 3 WHERE a = 2");
        expect_sql_error(result, "has no row in parent");
    }
}

const TWO_KEYS: &str = "CREATE TABLE account (id INTEGER PRIMARY KEY); CREATE TABLE entry (account REFERENCES account);
    CREATE TABLE invoice (id INTEGER PRIMARY KEY); CREATE TABLE line (invoice REFERENCES invoice);
    INSERT INTO entry VALUES (5); INSERT INTO invoice VALUES (1); INSERT INTO line VALUES (1), (70), (80);";

#[test]
fn step_reads_no_imported_violation_of_other_tables() {
    let mut database = import_sql(TWO_KEYS);
    database.execute("INSERT INTO entry VALUES (NULL)").unwrap();
    remove_root_page(&mut database, "entry");
    for sql in ["CREATE TABLE note (a)", "INSERT INTO note VALUES (1)", "INSERT INTO invoice VALUES (70)"] {
        database.execute(sql).unwrap_or_else(|error| panic!("{sql}: {error}"));
    }
}

#[test]
fn steps_beside_imported_violations_share_a_connection() {
    let (pool, file) = (create_pool(), create_file(&format!("PRAGMA foreign_keys = OFF; {TWO_KEYS}")));
    let mut database = import_file(&pool, &file, &Limits::default()).unwrap();
    let connection_count = pool.opened_connection_count();
    (0..3).for_each(|_| database.execute("INSERT INTO line VALUES (1)").unwrap());
    assert_eq!(pool.opened_connection_count(), connection_count + 1);
}

#[test]
fn list_of_violations_of_an_earlier_release_is_dropped() {
    let schema = format!(
        "{TWO_KEYS} CREATE TABLE _quirelog_orphan_rows (
            foreign_key TEXT, number INTEGER, child TEXT NOT NULL, locator, key_values TEXT, PRIMARY KEY (foreign_key, number)
        ) WITHOUT ROWID; INSERT INTO _quirelog_orphan_rows VALUES ('key', 1, 'entry', 1, '5')"
    );
    let mut stored = TestDatabase::create(
        &create_pool(),
        &format!("PRAGMA defer_foreign_keys = ON; {schema}; PRAGMA defer_foreign_keys = OFF"),
    );
    stored.execute("DELETE FROM entry").unwrap();
    for database in [stored, import_sql(&schema)] {
        assert_eq!(database.query::<i64>("SELECT count(*) FROM sqlite_schema WHERE name = '_quirelog_orphan_rows'"), 0);
    }
}

/// The new parent subtracts three violations from SQLite's count of one.
#[test]
fn parent_of_imported_violations_may_follow_a_new_child() {
    let mut database = import_sql(&format!(
        "CREATE TABLE account (id INTEGER PRIMARY KEY); CREATE TABLE line (account REFERENCES account {DEFERRED});
         INSERT INTO line VALUES (5), (5)"
    ));
    database.execute("INSERT INTO line VALUES (5); INSERT INTO account VALUES (5)").unwrap();
}

/// The step leaves SQLite's count for deferred keys at 1, and its count for the pragma at -1.
#[test]
fn repair_under_the_defer_pragma_commits() {
    let mut database = import_sql(&format!(
        "CREATE TABLE account (id INTEGER PRIMARY KEY); CREATE TABLE line (account REFERENCES account {DEFERRED});
         INSERT INTO line VALUES (5)"
    ));
    let script = "INSERT INTO line VALUES (9); PRAGMA defer_foreign_keys = ON; INSERT INTO account VALUES (9)";
    database.execute(script).unwrap();
    expect_sql_error(database.execute(&script.replacen('9', "8", 1).replace('9', "5")), "line(account) = (8)");
}

#[test]
fn removed_virtual_parent_key_is_found_without_a_scan() {
    for table_option in ["", "WITHOUT ROWID"] {
        let mut database = import_sql(&format!(
            "CREATE TABLE document (id INTEGER PRIMARY KEY, body, code AS (body ->> 'code') UNIQUE) {table_option};
             CREATE TABLE link (code REFERENCES document (code) {DEFERRED}, memo); CREATE INDEX link_code ON link (code);
             INSERT INTO document VALUES (1, json_object('code', 'a')); INSERT INTO link VALUES ('a', ''), ('z', '')"
        ));
        let rekey = "UPDATE document SET body = json_object('code', 'b'); DELETE FROM link WHERE code = 'z'";
        expect_sql_error(database.execute(rekey), "link(code) = (a)");
        let result = database.write(|transaction| {
            let insert = "INSERT INTO document VALUES (2, json_object('code', 'c')); INSERT INTO link VALUES ('c', '')";
            transaction.run_application_sql(|db| db.execute_batch(insert))?;
            transaction.run_application_sql(|db| db.execute_batch(&rekey.replace(");", ") WHERE id = 2;")))
        });
        expect_sql_error(result, "link(code) = (c)");
        database
            .execute(&format!(
                "INSERT INTO link SELECT NULL, n FROM {}; INSERT INTO document VALUES (3, json_object('code', 'y'));
            INSERT INTO link SELECT 'y', n FROM {0}",
                select_integers(3000)
            ))
            .unwrap();
        let last_leaf = database.query("SELECT pageno FROM dbstat WHERE name = 'link_code' ORDER BY path DESC");
        remove_root_page(&mut database, "link");
        database.snapshot.missing_numbers.insert(last_leaf);
        database.execute("UPDATE document SET body = json_set(body, '$.memo', 1) WHERE id = 1").unwrap();
    }
}

#[test]
fn table_without_keys_is_truncated_and_later_rows_are_still_observed() {
    const EXCHANGE: &str = "UPDATE line SET invoice = iif(invoice = 1, 90, 1) WHERE invoice < 80;";
    let mut database = import_sql(&format!(
        "{TWO_KEYS} CREATE TABLE log (a); INSERT INTO log VALUES (1); CREATE VIRTUAL TABLE search USING fts5 (a, content = '');
         CREATE TABLE note (a); INSERT INTO note VALUES (1);
         CREATE TRIGGER t AFTER DELETE ON note BEGIN INSERT INTO search (search) VALUES ('delete-all'); {EXCHANGE} END"
    ));
    let program = database.run_step(|db| query_rows(db, "EXPLAIN DELETE FROM log")).unwrap();
    assert!(format!("{program:?}").contains("Clear"), "{program:?}");
    for script in [&format!("DELETE FROM log; {EXCHANGE}"), "DELETE FROM note"] {
        expect_sql_error(database.execute(script), "line(invoice) = (90)");
    }
    let result = database.run_step(|db| {
        let mut update = db.prepare(EXCHANGE)?;
        db.prepare("DELETE FROM log").and_then(|_| update.execute([]))
    });
    expect_sql_error(result, "line(invoice) = (90)");
}

#[test]
fn imported_violation_cannot_move_to_another_column_beside_a_rename() {
    let mut database = import_sql(
        "CREATE TABLE account (id INTEGER PRIMARY KEY); CREATE TABLE entry (debit REFERENCES account, credit REFERENCES account);
         INSERT INTO entry VALUES (5, NULL)",
    );
    let prefix = "PRAGMA foreign_keys = OFF; ALTER TABLE entry RENAME debit TO source;";
    expect_sql_error(
        database.execute(&format!("{prefix} UPDATE entry SET source = NULL, credit = 5")),
        "entry(credit) = (5)",
    );
    database.execute(prefix).unwrap();
}

/// Descending rowids form no range, so each takes its own entry in the step's record.
#[test]
fn orphan_after_more_writes_than_a_step_records_is_found() {
    let mut database = import_sql(TWO_KEYS);
    database.limits = Limits::default();
    let script = format!(
        "PRAGMA foreign_keys = OFF; INSERT INTO line (rowid, invoice) SELECT -n, 1 FROM {}; INSERT INTO line VALUES (9)",
        select_integers(400_000)
    );
    expect_sql_error(database.execute(&script), "line(invoice) = (9)");
    database.execute(&script.replace("(9)", "(1)")).unwrap();
}

#[test]
fn orphan_in_a_table_whose_columns_hide_the_rowid_is_found() {
    for columns in ["_rowid_", "_rowid_, rowid, oid", "_rowid_, rowid, oid, id INTEGER PRIMARY KEY"] {
        let mut database = import_sql(&format!("{TWO_KEYS} CREATE TABLE t ({columns}, invoice REFERENCES invoice)"));
        database.execute("INSERT INTO t (invoice) VALUES (1)").unwrap();
        let result = database.execute("PRAGMA foreign_keys = OFF; INSERT INTO t (invoice) VALUES (9)");
        expect_sql_error(result, "t(invoice) = (9)");
    }
}

#[test]
fn write_by_a_cached_statement_or_a_trigger_does_not_hide_a_new_violation() {
    const UPDATE: &str = "UPDATE line SET invoice = iif(invoice = 1, 90, 1) WHERE invoice < 80 AND";
    let mut database = import_sql(&format!(
        "{TWO_KEYS} CREATE TABLE note (a); CREATE TRIGGER t AFTER INSERT ON note BEGIN {UPDATE} new.a; END"
    ));
    for sql in [&format!("{UPDATE} ?"), "INSERT INTO note VALUES (?)"] {
        let mut run_cached = |is_applied: bool| database.run_step(|db| db.prepare_cached(sql)?.execute([is_applied]));
        run_cached(false).unwrap();
        expect_sql_error(run_cached(true), "FOREIGN KEY");
    }
}

#[test]
fn imported_violation_that_is_deleted_and_inserted_again_does_not_hide_a_new_one() {
    const REINSERT: &str = "DELETE FROM entry; PRAGMA foreign_keys = OFF; INSERT INTO entry VALUES (1, 5);";
    let mut database = import_sql(&format!(
        "CREATE TABLE account (id INTEGER PRIMARY KEY); CREATE TABLE line (account REFERENCES account {DEFERRED});
         CREATE TABLE entry (id INTEGER PRIMARY KEY, account REFERENCES account {DEFERRED});
         INSERT INTO entry VALUES (1, 5)"
    ));
    expect_sql_error(database.execute(&format!("INSERT INTO line VALUES (9); {REINSERT}")), "FOREIGN KEY");
    database.execute(REINSERT).unwrap();
}

#[test]
fn imported_violation_that_returns_with_a_replaced_parent_does_not_hide_a_new_one() {
    for replacement in [
        "DROP TABLE batch; CREATE TABLE batch (id INTEGER PRIMARY KEY)",
        "CREATE TABLE new_batch (id INTEGER PRIMARY KEY); DROP TABLE batch; ALTER TABLE new_batch RENAME TO batch",
    ] {
        let mut database = import_sql(&format!(
            "CREATE TABLE account (id INTEGER PRIMARY KEY); CREATE TABLE line (account REFERENCES account {DEFERRED});
             CREATE TABLE batch (id INTEGER PRIMARY KEY); CREATE TABLE entry (batch REFERENCES batch {DEFERRED});
             INSERT INTO entry VALUES (5)"
        ));
        let script = format!("INSERT INTO batch VALUES (5); {replacement}");
        expect_sql_error(database.execute(&format!("INSERT INTO line VALUES (9); {script}")), "line(account) = (9)");
        database.execute(&script).unwrap();
    }
}

#[test]
fn violation_that_a_savepoint_restores_without_enforcement_is_checked() {
    let mut database = import_sql(&format!(
        "CREATE TABLE account (id INTEGER PRIMARY KEY); CREATE TABLE line (account REFERENCES account {DEFERRED});
         CREATE TABLE batch (id INTEGER PRIMARY KEY); CREATE TABLE entry (batch REFERENCES batch {DEFERRED})"
    ));
    let script = "INSERT INTO line VALUES (9); SAVEPOINT s; DELETE FROM line; PRAGMA foreign_keys = OFF; ROLLBACK TO s; RELEASE s;
         INSERT INTO entry VALUES (5); PRAGMA foreign_keys = ON; INSERT INTO batch VALUES (5);";
    expect_sql_error(database.execute(script), "line(account) = (9)");
    database.execute(&format!("{script} INSERT INTO account VALUES (9)")).unwrap();
}

/// SQLite subtracts the violation of the deleted row twice, for the trigger's update and for the delete.
#[test]
fn before_trigger_that_changes_its_own_row_does_not_hide_a_new_violation() {
    let mut database = import_sql(&format!(
        "CREATE TABLE account (id INTEGER PRIMARY KEY); CREATE TABLE line (account REFERENCES account {DEFERRED});
         CREATE TABLE batch (id INTEGER PRIMARY KEY);
         CREATE TABLE entry (batch REFERENCES batch ON DELETE SET NULL {DEFERRED});
         CREATE TRIGGER delete_batch BEFORE DELETE ON entry BEGIN DELETE FROM batch WHERE id = old.batch; END;
         INSERT INTO batch VALUES (1); INSERT INTO entry VALUES (1)"
    ));
    let result = database.execute("INSERT INTO line VALUES (9); DELETE FROM entry");
    expect_sql_error(result, "line(account) = (9)");
    database.execute("DELETE FROM entry").unwrap();
}

#[test]
fn removed_parent_key_whose_text_does_not_convert_back_is_found() {
    for (encoding, value) in [
        ("UTF-8", "9e999"),
        ("UTF-8", "-9e999"),
        ("UTF-16le", "CAST(x'00d8' AS TEXT)"),
        ("UTF-16be", "CAST(x'd8000041' AS TEXT)"),
        ("UTF-16be", "CAST(x'0041ffff' AS TEXT)"),
    ] {
        let mut database = import_sql(&format!(
            "PRAGMA encoding = '{encoding}'; CREATE TABLE parent (id TEXT PRIMARY KEY); INSERT INTO parent VALUES ({value});
             CREATE TABLE child (parent REFERENCES parent); INSERT INTO child VALUES ({value})"
        ));
        expect_sql_error(database.execute("PRAGMA foreign_keys = OFF; DELETE FROM parent"), "has no row in parent");
    }
}

#[test]
fn write_scans_no_child_table_that_was_analyzed_with_few_rows() {
    for (table_options, index_sql) in
        [("", ""), ("", "CREATE INDEX by_account ON posting (account);"), ("WITHOUT ROWID", "")]
    {
        for (row_count, analyze_sql) in [(2, ""), (1, "ANALYZE"), (2, "ANALYZE"), (5, "ANALYZE")] {
            let schema = format!(
                "CREATE TABLE account (id INTEGER PRIMARY KEY); INSERT INTO account VALUES (1);
                 CREATE TABLE posting (id INTEGER PRIMARY KEY, account REFERENCES account, memo) {table_options};
                 {index_sql} INSERT INTO posting SELECT n, 1, '' FROM {}; {analyze_sql}",
                select_integers(row_count)
            );
            let mut database = TestDatabase::create(&create_pool(), &schema);
            let fill_sql =
                format!("INSERT INTO posting SELECT n + 9, 1, zeroblob(200) FROM {}", select_integers(2_000));
            database.execute(&fill_sql).unwrap();
            // The first leaf of the table and of its index, which only a scan reads.
            let first_leaves = ["posting", if index_sql.is_empty() { "posting" } else { "by_account" }].map(|name| {
                database.query(&format!(
                    "SELECT pageno FROM dbstat WHERE name = '{name}' AND pagetype = 'leaf' ORDER BY path"
                ))
            });
            first_leaves.into_iter().for_each(|number| _ = database.snapshot.missing_numbers.insert(number));
            database.database = create_pool().create_database();
            let result = database.execute("INSERT INTO posting VALUES (5000, 1, '')");
            assert!(!matches!(result, Err(Error::Page(_))), "the step scanned the child table of {schema}");
            result.unwrap();
        }
    }
}

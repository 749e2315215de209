//! Table rebuilds and the foreign key pragmas, in the shapes that migration tools generate.

use quirelog_sqlite::Limits;

use crate::fixture::*;
use crate::import::{create_file, import_file};
use crate::orphan_rows::remove_root_page;

const OFF: &str = "PRAGMA foreign_keys=OFF;";
const ON: &str = "PRAGMA foreign_keys=ON;";
const ACTIONS: [&str; 6] =
    ["ON DELETE CASCADE", "ON DELETE SET NULL", "ON DELETE SET DEFAULT", "ON DELETE RESTRICT", "", DEFERRED];
const DEFERRED: &str = "DEFERRABLE INITIALLY DEFERRED";

fn build_schema(action: &str) -> String {
    format!(
        "CREATE TABLE Invoice (id INTEGER PRIMARY KEY, memo); INSERT INTO invoice VALUES (1, 'a'), (2, 'b');
         CREATE TABLE line (id INTEGER PRIMARY KEY, invoice REFERENCES INVOICE {action});
         INSERT INTO line VALUES (1, 1), (2, 2), (3, NULL);
         CREATE TABLE tax (line REFERENCES line (id) {action}); INSERT INTO tax VALUES (1);"
    )
}

fn create_ledger(action: &str) -> TestDatabase {
    TestDatabase::create(&create_pool(), &build_schema(action))
}

fn build_rebuild(table: &str, columns: &str, filter: &str) -> String {
    format!(
        "CREATE TABLE new_{table} ({columns}); INSERT INTO new_{table} SELECT * FROM {table} {filter};
         DROP TABLE {table}; ALTER TABLE new_{table} RENAME TO {table};"
    )
}

fn build_invoice_rebuild(filter: &str) -> String {
    build_rebuild("invoice", "id INTEGER PRIMARY KEY, memo NOT NULL", filter)
}

fn list_references(database: &TestDatabase) -> String {
    database.query("SELECT (SELECT group_concat(invoice) FROM line) || ';' || (SELECT group_concat(line) FROM tax)")
}

#[test]
fn rebuild_with_foreign_keys_off_keeps_child_rows() {
    let invoice = build_invoice_rebuild("");
    for action in ACTIONS {
        let line = build_rebuild("line", &format!("id INTEGER PRIMARY KEY, invoice REFERENCES invoice {action}"), "");
        let tax = build_rebuild("tax", &format!("line REFERENCES line (id) {action}"), "");
        for script in [
            format!("{OFF} {invoice} PRAGMA foreign_key_check; {ON}"),
            format!("PRAGMA defer_foreign_keys=ON; {OFF} {invoice} {line} {ON} PRAGMA defer_foreign_keys=OFF"),
            // Drizzle turns enforcement on again after the first of several tables.
            format!("{OFF} {line} {ON} {tax}"),
            format!("UPDATE invoice SET memo = 'c'; pragma Foreign_Keys('no'); {invoice}"),
            format!(
                "{OFF} PRAGMA legacy_alter_table=ON; ALTER TABLE invoice RENAME TO old;
                 CREATE TABLE invoice (id INTEGER PRIMARY KEY, memo); INSERT INTO invoice SELECT * FROM old; DROP TABLE old"
            ),
        ] {
            let mut database = create_ledger(action);
            database.execute(&script).unwrap_or_else(|error| panic!("{action}: {script}: {error}"));
            assert_eq!(list_references(&database), "1,2;1", "{action}: {script}");
            expect_sql_error(database.execute("INSERT INTO line VALUES (4, 9)"), "FOREIGN KEY");
        }
    }
}

#[test]
fn rebuild_without_the_pragma_is_refused_only_if_it_would_change_child_rows() {
    for action in ACTIONS {
        let line = build_rebuild("line", &format!("id INTEGER PRIMARY KEY, invoice REFERENCES invoice {action}"), "");
        for script in [build_invoice_rebuild(""), format!("{OFF} {} {ON} {line}", build_invoice_rebuild(""))] {
            let mut database = create_ledger(action);
            let result = database.execute(&script);
            if action.contains("CASCADE") || action.contains("SET") {
                expect_sql_error(result, "run PRAGMA foreign_keys = OFF first");
            } else {
                result.unwrap();
            }
            assert_eq!(list_references(&database), "1,2;1", "{action}");
        }
    }
}

#[test]
fn drop_table_succeeds_if_no_reference_outlives_the_step() {
    for action in ACTIONS {
        for script in [
            "DROP TABLE tax; DROP TABLE line; DROP TABLE invoice".to_owned(),
            "DELETE FROM tax; DELETE FROM line; DROP TABLE invoice".to_owned(),
            format!("{OFF} DROP TABLE invoice; DROP TABLE line; DROP TABLE tax; {}", build_schema(action)),
            "CREATE VIRTUAL TABLE search USING fts5 (memo); INSERT INTO search VALUES ('a'); DROP TABLE search"
                .to_owned(),
        ] {
            create_ledger(action).execute(&script).unwrap_or_else(|error| panic!("{action}: {script}: {error}"));
        }
        expect_sql_error(create_ledger(action).execute("DROP TABLE invoice; DROP TABLE line"), "FOREIGN KEY");
    }
}

#[test]
fn actions_run_again_after_a_drop_and_after_the_pragma() {
    for prefix in ["CREATE TABLE scratch (a); ANALYZE; DROP TABLE scratch;".to_owned(), format!("{OFF} {ON}")] {
        let mut database = create_ledger("ON DELETE CASCADE");
        database.execute(&format!("{prefix} DELETE FROM invoice")).unwrap();
        assert_eq!(database.query::<i64>("SELECT count(*) FROM line"), 1, "{prefix}");
    }
}

#[test]
fn statement_after_a_drop_that_does_not_compile_is_enforced() {
    for table in ["report", "search_data", "sqlite_sequence"] {
        for (sql, expected_line_count) in [
            ("DELETE FROM invoice", Some(1)),
            ("DELETE FROM invoice WHERE id = 1; DROP VIEW report", Some(2)),
            ("DELETE FROM invoice WHERE id = 1; INSERT INTO invoice (id) VALUES (1)", Some(2)),
            ("UPDATE invoice SET id = id + 10", None),
            ("INSERT INTO line VALUES (4, 9)", None),
        ] {
            let mut database = create_ledger("ON DELETE CASCADE");
            let schema = "CREATE VIEW report AS SELECT 1; CREATE VIRTUAL TABLE search USING fts5(memo);
                CREATE TABLE counter (id INTEGER PRIMARY KEY AUTOINCREMENT)";
            database.execute(schema).unwrap();
            let result = database.run_step(|db| {
                db.execute(&format!("DROP TABLE IF EXISTS {table}"), []).unwrap_err();
                db.execute_batch(sql)?;
                query_value::<i64>(db, "SELECT count(*) FROM line")
            });
            match expected_line_count {
                Some(line_count) => assert_eq!(result.unwrap(), line_count, "{table}: {sql}"),
                None => expect_sql_error(result, "FOREIGN KEY"),
            }
        }
    }
}

#[test]
fn step_that_leaves_a_new_violation_fails() {
    const ORPHAN: &str = "INSERT INTO line VALUES (4, 9);";
    const DEFER: &str = "PRAGMA defer_foreign_keys";
    for script in [
        format!("{OFF} {ORPHAN}"),
        format!("{OFF} {ORPHAN} {ON}"),
        format!("{OFF} DELETE FROM invoice WHERE id = 2"),
        format!("{OFF} {ORPHAN} ALTER TABLE line RENAME TO item"),
        format!("{OFF} DROP TABLE invoice"),
        format!("{OFF} ALTER TABLE tax ADD COLUMN invoice DEFAULT 9 REFERENCES invoice"),
        format!("{OFF} {}", build_invoice_rebuild("WHERE id = 1")),
        build_invoice_rebuild("WHERE id = 1"),
        format!("{OFF} {}", build_rebuild("line", "renamed INTEGER PRIMARY KEY, invoice", "")),
        format!("{DEFER}=ON; {ORPHAN} {DEFER}=OFF"),
        format!("{ORPHAN} {DEFER}=OFF"),
        format!("{ORPHAN} {OFF}"),
        format!("{ORPHAN} SAVEPOINT s; DELETE FROM line WHERE id = 4; {OFF} ROLLBACK TO s; RELEASE s"),
        format!("CREATE TABLE scratch (a); DROP TABLE scratch; {ORPHAN}"),
        // Adding the parent of row 4 cancels the violation in `tax` in SQLite's count.
        format!("{OFF} {ORPHAN} {ON} INSERT INTO tax VALUES (8); INSERT INTO invoice VALUES (9, 'c')"),
    ] {
        println!("{script}");
        let mut database = create_ledger(DEFERRED);
        expect_sql_error(database.execute(&script), "FOREIGN KEY constraint failed");
    }
    let result = create_ledger("").execute(&format!("{DEFER}=ON; {ORPHAN} {DEFER}=OFF"));
    expect_sql_error(result, "line(invoice) = (9) has no row in invoice");
}

#[test]
fn cached_statement_is_checked_and_enforced_again_in_the_next_step() {
    let mut database = create_ledger("");
    let insert_line = |db: &quirelog_sqlite::rusqlite::Connection, invoice: i64| {
        db.prepare_cached("INSERT INTO line VALUES (NULL, ?1)")?.execute([invoice])
    };
    let result = database.write(|transaction| {
        transaction.run_application_sql(|db| insert_line(db, 1))?;
        let error =
            transaction.run_application_sql(|db| db.execute_batch(OFF).and_then(|()| insert_line(db, 9))).unwrap_err();
        assert!(error.to_string().contains("has no row in invoice"), "{error}");
        transaction.run_application_sql(|db| insert_line(db, 9))
    });
    expect_sql_error(result, "FOREIGN KEY");
}

#[test]
fn violations_in_an_imported_file_do_not_block_a_rebuild() {
    let file = create_file(&format!("{OFF} {} INSERT INTO tax VALUES (7), (8)", build_schema("")));
    let mut database = import_file(&create_pool(), &file, &Limits::default()).unwrap();
    let tax = build_rebuild("tax", "line TEXT REFERENCES line", "ORDER BY 1 DESC");
    database.execute(&format!("{OFF} {tax} ALTER TABLE line RENAME TO item")).unwrap();
    for change in ["INSERT INTO tax VALUES (7)", "UPDATE tax SET line = 9 WHERE line = 8"] {
        expect_sql_error(database.execute(&format!("{OFF} {change}")), "has no row in item");
    }
}

#[test]
fn check_agrees_with_sqlite_on_affinity_collation_and_composite_keys() {
    let types = ["INTEGER", "TEXT", "TEXT COLLATE NOCASE", "REAL", "BLOB"];
    let values = ["1", "'1'", "'01'", "1.0", "'a'", "'A'", "x'61'", "NULL"];
    let pool = create_pool();
    for (parent_type, child_type) in types.iter().flat_map(|parent| types.map(|child| (parent, child))) {
        let schema = format!(
            "CREATE TABLE parent (b, a {parent_type}, PRIMARY KEY (a, b)); INSERT INTO parent VALUES (0, 1), (0, 'a');
             CREATE TABLE child (id PRIMARY KEY, a {child_type}, b, FOREIGN KEY (a, b) REFERENCES parent) WITHOUT ROWID"
        );
        let mut database = TestDatabase::create(&pool, &schema);
        for value in values {
            let insert = format!("REPLACE INTO child VALUES (1, {value}, 0)");
            let is_valid = database.execute(&insert).is_ok();
            assert_eq!(database.execute(&format!("{OFF} {insert}")).is_ok(), is_valid, "{schema}: {value}");
        }
    }
}

#[test]
fn check_reads_only_the_tables_that_the_step_could_affect() {
    let mut database = create_ledger("");
    database.execute("CREATE TABLE note (a); CREATE TABLE scratch (a)").unwrap();
    database.snapshot.missing_numbers.insert(database.query("SELECT rootpage FROM sqlite_schema WHERE name = 'tax'"));
    database.execute(&format!("{OFF} {}", build_rebuild("note", "a NOT NULL", ""))).unwrap();
    database.execute("DROP TABLE scratch; INSERT INTO line VALUES (4, 1)").unwrap();
    let result = database.execute(&format!("{OFF} DELETE FROM line WHERE id = 4"));
    assert!(matches!(result, Err(quirelog_sqlite::Error::Page(_))), "{result:?}");
}

#[test]
fn parent_that_is_rebuilt_under_a_temporary_name_is_checked() {
    let rebuild = build_rebuild("draft", "id INTEGER PRIMARY KEY, memo", "WHERE id = 2");
    for final_name in ["invoice", "receipt"] {
        let script =
            format!("ALTER TABLE invoice RENAME TO draft; {rebuild} ALTER TABLE draft RENAME TO {final_name};");
        expect_sql_error(create_ledger("").execute(&script), "FOREIGN KEY");
        let mut empty_database = TestDatabase::create(&create_pool(), "CREATE TABLE other (a)");
        expect_sql_error(empty_database.execute(&(build_schema("") + &script)), "FOREIGN KEY");
        create_ledger("").execute(&script.replace("WHERE id = 2", "")).unwrap();
    }
}

#[test]
fn added_generated_column_with_a_foreign_key_is_checked() {
    let mut database = create_ledger("");
    expect_sql_error(database.execute("ALTER TABLE tax ADD COLUMN b AS (line + 5) REFERENCES line"), "FOREIGN KEY");
    database.execute("ALTER TABLE tax ADD COLUMN b AS (line + 1) REFERENCES line").unwrap();
}

fn import_ledger_with_orphans(action: &str, table_option: &str) -> TestDatabase {
    let file = create_file(&format!(
        "{OFF} CREATE TABLE invoice (id INTEGER PRIMARY KEY); INSERT INTO invoice VALUES (1);
         CREATE TABLE line (id INTEGER PRIMARY KEY, invoice REFERENCES invoice {action}) {table_option};
         INSERT INTO line VALUES (1, 1), (2, 70), (3, 80);"
    ));
    import_file(&create_pool(), &file, &Limits::default()).unwrap()
}

#[test]
fn repair_of_an_imported_violation_does_not_hide_a_new_one() {
    for (action, sql) in [
        (DEFERRED, "INSERT INTO line VALUES (9, 90); DELETE FROM line WHERE id = 2"),
        (DEFERRED, "INSERT INTO line VALUES (9, 90); INSERT INTO invoice VALUES (70)"),
        (DEFERRED, "DELETE FROM invoice; UPDATE line SET invoice = NULL WHERE id = 2"),
        ("", "UPDATE line SET invoice = iif(id = 1, 90, 1) WHERE id < 3"),
        (DEFERRED, "UPDATE invoice SET id = 70"),
        (
            DEFERRED,
            "INSERT INTO line VALUES (9, 90); UPDATE line SET id = 19 WHERE id = 9; DELETE FROM line WHERE id = 2",
        ),
        (DEFERRED, "INSERT INTO line VALUES (9, 90); REPLACE INTO line VALUES (2, 1)"),
    ] {
        for table_option in ["", "WITHOUT ROWID"] {
            for earlier_sql in
                ["", "DELETE FROM line WHERE id = 3", "ALTER TABLE line RENAME TO a; ALTER TABLE a RENAME TO Line"]
            {
                let mut database = import_ledger_with_orphans(action, table_option);
                database.execute(earlier_sql).unwrap();
                expect_sql_error(database.execute(sql), "FOREIGN KEY");
            }
        }
    }
}

#[test]
fn imported_violations_may_remain_across_renames_and_repairs() {
    let mut database = import_ledger_with_orphans(DEFERRED, "");
    database.execute("INSERT INTO line VALUES (4, 2); INSERT INTO invoice VALUES (2)").unwrap();
    database.execute("ALTER TABLE line RENAME TO item; UPDATE item SET id = id + 10").unwrap();
    database.vacuum();
    expect_sql_error(
        database.execute("INSERT INTO item VALUES (9, 90); DELETE FROM item WHERE id = 12"),
        "FOREIGN KEY",
    );
    database.execute("INSERT INTO invoice VALUES (70)").unwrap();
    database.execute("DELETE FROM item WHERE invoice = 80").unwrap();
}

#[test]
fn repair_of_an_imported_violation_hides_no_change_of_a_child_or_a_parent() {
    for (action, prefix) in [(DEFERRED, ""), ("", "PRAGMA defer_foreign_keys = ON;")] {
        for new_violation in [
            "INSERT INTO line VALUES (9, 90)",
            "UPDATE line SET invoice = 90 WHERE id = 1",
            "DELETE FROM invoice",
            "UPDATE invoice SET code = 'b'",
            "INSERT INTO invoice (id) VALUES (2); INSERT INTO line VALUES (9, 2); DELETE FROM invoice WHERE id = 2",
            "INSERT INTO line VALUES (9, 90); ALTER TABLE invoice ADD memo DEFAULT 1",
        ] {
            for repair in ["DELETE FROM line WHERE id = 2", "INSERT INTO invoice (id) VALUES (70)"] {
                let script = format!("{prefix} {new_violation}; {repair}");
                println!("{script}");
                let mut database = import_ledger_with_orphans(action, "");
                let schema = format!(
                    "ALTER TABLE invoice ADD code; UPDATE invoice SET code = 'a';
                     CREATE UNIQUE INDEX invoice_code ON invoice (code);
                     CREATE TABLE payment (code REFERENCES invoice (code) {action}); INSERT INTO payment VALUES ('a')"
                );
                database.execute(if new_violation.contains("code") { &schema } else { "" }).unwrap();
                expect_sql_error(database.execute(&script), "FOREIGN KEY");
            }
        }
    }
}

#[test]
fn valid_step_with_a_deferred_violation_causes_no_scan_beside_imported_ones() {
    for sql in [
        "UPDATE line SET memo = 'sent'",
        "UPDATE invoice SET memo = 'paid'",
        "DELETE FROM line WHERE id = 2",
        "DELETE FROM invoice WHERE id = 1; DELETE FROM line WHERE id = 1",
        "CREATE TABLE note (id INTEGER PRIMARY KEY, parent REFERENCES note); INSERT INTO note VALUES (1, 1); DELETE FROM note",
    ] {
        let mut database = import_ledger_with_orphans(DEFERRED, "");
        let schema = "ALTER TABLE invoice ADD memo; ALTER TABLE line ADD memo;
            CREATE TABLE label (id PRIMARY KEY); CREATE TABLE tag (label REFERENCES label)";
        database.execute(schema).unwrap();
        remove_root_page(&mut database, "tag");
        let script = format!(
            "INSERT INTO label VALUES (1); INSERT INTO line VALUES (9, 90, ''); INSERT INTO invoice (id) VALUES (90); {sql}"
        );
        database.execute(&script).unwrap_or_else(|error| panic!("{sql}: {error}"));
    }
}

#[test]
fn replaced_parent_column_is_checked() {
    let schema = "CREATE TABLE account (id, number); CREATE UNIQUE INDEX account_number ON account (number);
        CREATE TABLE entry (account REFERENCES account (number));
        INSERT INTO account VALUES (1, 40); INSERT INTO entry VALUES (40)";
    for replacement in [
        "DROP COLUMN number; ALTER TABLE account ADD COLUMN number DEFAULT 41",
        "RENAME number TO old; ALTER TABLE account DROP old; ALTER TABLE account ADD old DEFAULT 41",
    ] {
        let mut database = TestDatabase::create(&create_pool(), schema);
        database.execute("DROP INDEX account_number").unwrap();
        expect_sql_error(database.execute("ALTER TABLE account DROP COLUMN NUMBER"), "FOREIGN KEY");
        expect_sql_error(database.execute(&format!("ALTER TABLE account {replacement}")), "FOREIGN KEY");
        database.execute(&format!("ALTER TABLE account {}", replacement.replace("41", "40"))).unwrap();
    }
}

#[test]
fn redefined_generated_column_is_checked() {
    let mut database = create_ledger("");
    let add_column = |offset: u32| format!("ALTER TABLE tax ADD COLUMN b AS (line + {offset}) REFERENCES line");
    database.execute(&add_column(0)).unwrap();
    expect_sql_error(database.execute(&format!("ALTER TABLE tax DROP COLUMN b; {}", add_column(8))), "FOREIGN KEY");
    database.execute(&format!("ALTER TABLE tax DROP COLUMN b; {}", add_column(1))).unwrap();
}

#[test]
fn removed_violation_of_an_added_generated_column_does_not_hide_another() {
    const ORPHAN: &str = "INSERT INTO tax VALUES (9);";
    let add_column = format!("ALTER TABLE draft ADD COLUMN b AS (a) REFERENCES draft {DEFERRED};");
    let create_draft = "TABLE draft (id INTEGER PRIMARY KEY, a); INSERT INTO draft VALUES (1, 7);";
    for start in [format!("{add_column} {ORPHAN}"), format!("{ORPHAN} {add_column}")] {
        for end in ["", "ALTER TABLE draft DROP COLUMN b", "DROP TABLE draft"] {
            for prefix in [String::new(), format!("CREATE TEMP {create_draft}")] {
                let script = format!("{prefix} {start} DELETE FROM draft WHERE id = 1; {end}");
                println!("{script}");
                let mut database = create_ledger(DEFERRED);
                database.execute(&format!("CREATE {create_draft}")).unwrap();
                expect_sql_error(database.execute(&script), "FOREIGN KEY");
                database.execute(&script.replace("(9)", "(2)")).unwrap();
            }
        }
    }
}

#[test]
fn adding_or_dropping_an_unrelated_column_reads_no_child_table() {
    let mut database = create_ledger("");
    database.snapshot.missing_numbers.insert(database.query("SELECT rootpage FROM sqlite_schema WHERE name = 'line'"));
    for change in ["ADD COLUMN note", "RENAME COLUMN note TO remark", "DROP COLUMN remark"] {
        database.execute(&format!("ALTER TABLE invoice {change}")).unwrap();
    }
}

#[test]
fn added_generated_key_with_the_names_of_a_renamed_one_is_checked() {
    for rename in [
        "ALTER TABLE tax RENAME line TO old",
        "ALTER TABLE tax RENAME TO old; CREATE TABLE tax (a); INSERT INTO tax VALUES (1)",
    ] {
        let script = format!("{rename}; ALTER TABLE tax ADD line AS (9) REFERENCES line (id)");
        expect_sql_error(create_ledger("").execute(&script), "tax(line) = (9)");
        create_ledger("").execute(&script.replace("(9)", "(2)")).unwrap();
    }
}

#[test]
fn key_that_lasts_one_step_does_not_hide_a_violation_after_its_parent_is_recreated() {
    for removal in ["DROP TABLE child", "ALTER TABLE child DROP parent"] {
        let script = format!(
            "CREATE TABLE parent (id INTEGER PRIMARY KEY); CREATE TABLE child (a, parent REFERENCES parent {DEFERRED});
             INSERT INTO parent VALUES (1); INSERT INTO child VALUES (1, 1);
             DROP TABLE parent; CREATE TABLE parent (id INTEGER PRIMARY KEY);
             INSERT INTO tax VALUES (9); DELETE FROM child; {removal}"
        );
        expect_sql_error(create_ledger(DEFERRED).execute(&script), "tax(line) = (9)");
        create_ledger(DEFERRED).execute(&script.replace("(9)", "(2)")).unwrap();
    }
}

#[test]
fn imported_violation_does_not_hide_an_orphan_whose_key_is_stored_as_text() {
    for key in ["'1'", "'1.0'", "' 01'"] {
        let mut database = import_ledger_with_orphans(DEFERRED, "");
        database.execute(&format!("UPDATE line SET invoice = {key} WHERE id = 1")).unwrap();
        expect_sql_error(database.execute("DELETE FROM invoice; DELETE FROM line WHERE id = 2"), "FOREIGN KEY");
    }
}

/// A scan of `entry` for each deleted batch would exceed the step's timeout.
#[test]
fn reload_of_a_parent_table_does_not_scan_its_children_for_each_row() {
    let integers = select_integers(60_000);
    let build_load = |offset: u32| {
        format!("INSERT INTO batch SELECT 1, {offset} + n FROM {integers}; INSERT INTO entry SELECT * FROM batch;")
    };
    for index in ["", "CREATE INDEX entry_company ON entry (company);"] {
        let mut database = import_ledger_with_orphans(DEFERRED, "");
        let schema = format!(
            "CREATE TABLE batch (company INT, id INT, PRIMARY KEY (company, id));
             CREATE TABLE entry (company INT, batch INT, FOREIGN KEY (company, batch) REFERENCES batch {DEFERRED}); {index}"
        );
        database.execute(&(schema + &build_load(0))).unwrap();
        // The last row keeps the rowids of the deleted batches from being reused.
        let reload = format!("DELETE FROM entry; DELETE FROM batch WHERE id < 60000; {}", build_load(100_000));
        let keep_orphan = "DELETE FROM entry WHERE batch < 59999; DELETE FROM batch WHERE id < 60000;";
        let script = format!("INSERT INTO line VALUES (9, 90); INSERT INTO invoice VALUES (90); {reload}");
        let snapshot = database.snapshot.clone();
        database.execute(&script).unwrap();

        let script = format!("{keep_orphan} {} DELETE FROM line WHERE id = 2", build_load(100_000));
        let result = TestDatabase::open(&create_pool(), snapshot).execute(&script);
        expect_sql_error(result, "entry(company, batch) = (1, 59999)");
    }
}

#[test]
fn imported_violation_does_not_hide_an_orphan_whose_text_key_is_stored_as_a_number() {
    let mut database = import_ledger_with_orphans(DEFERRED, "");
    let schema = format!(
        "CREATE TABLE account (code TEXT PRIMARY KEY); CREATE TABLE entry (account REFERENCES account {DEFERRED});
         INSERT INTO account VALUES ('4000'); INSERT INTO entry VALUES (4000);"
    );
    database.execute(&schema).unwrap();
    let result = database.execute("DELETE FROM account WHERE code = '4000'; DELETE FROM line WHERE id = 2");
    assert!(result.is_err(), "the step left an orphan");
}

/// `foreign_key_check` decides which child values refer to the parent.
#[test]
fn imported_violation_hides_no_orphan_of_any_affinity() {
    let types = ["INT", "REAL", "TEXT", "TEXT COLLATE NOCASE", "TEXT COLLATE RTRIM", "BLOB", "ANY"];
    let values = ["4", "4.0", "'4'", "'4.0'", "'04'", "'4 '", "0.1 + 0.2", "1e20", "'1.0E+20'", "'a'", "'A'", "x'34'"];
    let (mut database, mut reference_count) = (import_ledger_with_orphans(DEFERRED, ""), 0);
    let initial_snapshot = database.snapshot.clone();
    for (parent_type, child_type) in types.iter().flat_map(|parent| types.map(|child| (parent, child))) {
        for index in ["", "CREATE INDEX entry_account ON entry (account)"] {
            let get_option = |column_type: &str| if column_type == "ANY" { "STRICT" } else { "" };
            let schema = format!(
                "CREATE TABLE account (code {parent_type} PRIMARY KEY) {};
                 CREATE TABLE entry (account {child_type} REFERENCES account {DEFERRED}) {}; {index}",
                get_option(parent_type),
                get_option(child_type)
            );
            database.snapshot = initial_snapshot.clone();
            database.execute(&schema).unwrap();
            let empty_snapshot = database.snapshot.clone();
            for (key, value) in values.iter().flat_map(|key| values.map(|value| (key, value))) {
                database.snapshot = empty_snapshot.clone();
                let rows = format!("INSERT INTO account VALUES ({key}); INSERT INTO entry VALUES ({value})");
                if database.execute(&rows).is_ok()
                    && database.query::<i64>("SELECT count(*) FROM pragma_foreign_key_check('entry')") == 0
                {
                    reference_count += 1;
                    let result = database.execute("DELETE FROM account; DELETE FROM line WHERE id = 2");
                    assert!(result.is_err(), "the step left an orphan: {schema}; {rows}");
                }
            }
        }
    }
    assert!(reference_count > 1000, "{reference_count}");
}

#[test]
fn children_of_a_removed_text_key_are_found_through_their_index() {
    for child_type in ["", "INT", "TEXT"] {
        let mut database = import_ledger_with_orphans(DEFERRED, "");
        let schema = format!(
            "CREATE TABLE account (code TEXT PRIMARY KEY); INSERT INTO account VALUES ('4000'), ('cash');
             CREATE TABLE entry (account {child_type} REFERENCES account {DEFERRED}, memo);
             CREATE INDEX entry_account ON entry (account); INSERT INTO account VALUES ('1');
             INSERT INTO entry SELECT 1, n FROM {}",
            select_integers(5000)
        );
        database.execute(&schema).unwrap();
        let sql =
            "SELECT pageno FROM dbstat WHERE name = 'entry_account' AND pagetype = 'leaf' ORDER BY path LIMIT 1, 1";
        database.snapshot.missing_numbers.insert(database.query(sql));
        remove_root_page(&mut database, "entry");
        let script =
            "INSERT INTO line VALUES (9, 90); INSERT INTO invoice VALUES (90); DELETE FROM account WHERE code > '1'";
        database.execute(script).unwrap_or_else(|error| panic!("{child_type}: {error}"));
    }
}

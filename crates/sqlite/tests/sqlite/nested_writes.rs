//! Statements that change a row while they delete or update it, through a BEFORE trigger or REPLACE.

use quirelog_sqlite::rusqlite::ffi;

use crate::fixture::*;
use crate::orphan_rows::{expect_scan, remove_root_page};

const DEFERRED: &str = "DEFERRABLE INITIALLY DEFERRED";
const CLEAR_PARENT: &str = "UPDATE node SET parent = NULL WHERE id = old.id; DELETE FROM node WHERE id = old.parent;";
const HIDE_ORPHAN: &str = "INSERT INTO line VALUES (9); DELETE FROM node WHERE id = 2";

/// Node 1 is the parent of node 2, and node 3 of node 4.
fn create_tree(name_options: &str, table_options: &str, sql: &str) -> TestDatabase {
    let schema = format!(
        "CREATE TABLE account (id INTEGER PRIMARY KEY); CREATE TABLE line (account REFERENCES account {DEFERRED});
         CREATE TABLE node (
             id INTEGER PRIMARY KEY, name UNIQUE {name_options}, parent REFERENCES node ON DELETE SET NULL {DEFERRED}, memo
         ) {table_options};
         INSERT INTO node VALUES (1, 'a', NULL, ''), (2, 'b', 1, ''), (3, 'c', NULL, ''), (4, 'd', 3, ''); {sql}"
    );
    TestDatabase::create(&create_pool(), &schema)
}

fn execute_cached(database: &mut TestDatabase, script: &str) -> StepResult<()> {
    database.run_step(|db| script.split(';').try_for_each(|sql| db.prepare_cached(sql)?.execute([]).map(drop)))
}

#[test]
fn before_trigger_that_changes_a_key_of_its_row_leaves_no_orphan() {
    let on_delete = |body: &str| format!("CREATE TRIGGER t DELETE ON node BEGIN {body} END;");
    let reinsert = "DELETE FROM node WHERE id < 3; INSERT INTO node (id) VALUES (old.id);";
    let view = format!(
        "CREATE VIEW v AS SELECT * FROM node; CREATE TRIGGER u INSTEAD OF DELETE ON v BEGIN {CLEAR_PARENT} END;"
    );
    let on_update = format!("CREATE TRIGGER t BEFORE UPDATE ON node BEGIN {CLEAR_PARENT} END");
    for (schema, script) in [
        (on_delete(CLEAR_PARENT), HIDE_ORPHAN),
        (on_delete(reinsert), HIDE_ORPHAN),
        // SQLite runs the newer trigger first.
        (
            on_delete("INSERT INTO node (id) VALUES (old.id);")
                + "CREATE TRIGGER u DELETE ON node BEGIN REPLACE INTO node (id, name) VALUES (1, 'b');
                   REPLACE INTO node (id, name) VALUES (8, 'b'); END",
            HIDE_ORPHAN,
        ),
        (on_delete("REPLACE INTO node (id, name) VALUES (8, 'a');"), HIDE_ORPHAN),
        (view + &on_delete("DELETE FROM v WHERE id = old.id;"), HIDE_ORPHAN),
        (
            on_delete(&format!("{CLEAR_PARENT} INSERT INTO f VALUES ('a');")) + "CREATE VIRTUAL TABLE f USING fts5(a)",
            HIDE_ORPHAN,
        ),
        (on_update.clone(), "INSERT INTO line VALUES (9); UPDATE node SET parent = 3 WHERE id = 2"),
        (on_update, "INSERT INTO line VALUES (9); UPDATE node SET id = 7, parent = 3 WHERE id = 2"),
    ] {
        for table_options in ["", "WITHOUT ROWID"] {
            println!("{schema} {table_options} {script}");
            let mut database = create_tree("", table_options, &schema);
            for _ in 0..2 {
                expect_sql_error(execute_cached(&mut database, script), "line(account) = (9)");
            }
            execute_cached(&mut database, &script.replace("(9)", "(NULL)")).unwrap();
        }
    }
}

#[test]
fn replace_that_changes_the_updated_row_leaves_no_orphan_and_no_corrupt_index() {
    for (name_options, update) in [("", "UPDATE OR REPLACE"), ("ON CONFLICT REPLACE", "UPDATE")] {
        for table_options in ["", "WITHOUT ROWID"] {
            let mut database = create_tree(name_options, table_options, "");
            let sql = format!("{update} node SET name = ? WHERE id = 2");
            let mut set_name = |name: &str| database.run_step(|db| db.prepare_cached(&sql)?.execute([name]));
            set_name("c").unwrap();
            expect_sql_error(set_name("a"), "node(parent) = (1)");
        }
    }
    let trigger = "CREATE TRIGGER t AFTER INSERT ON account BEGIN UPDATE node SET name = 'a' WHERE id = 2; END";
    expect_sql_error(create_tree("", "", trigger).execute("REPLACE INTO account VALUES (1)"), "node(parent) = (1)");
    for suffix in ["", "INSERT INTO node (id) VALUES (1)", "ALTER TABLE node RENAME TO item"] {
        let mut database = create_tree("ON CONFLICT REPLACE", "", "CREATE INDEX node_parent ON node (parent)");
        let result = database.execute(&format!("UPDATE node SET name = 'a' WHERE id = 2; {suffix}"));
        expect_sql_error(result, "index node_parent");
    }
}

#[test]
fn index_that_replace_left_incomplete_is_not_reported_as_a_malformed_database() {
    for sql in ["DELETE FROM node WHERE id = 2", "UPDATE node SET parent = NULL"] {
        let mut database = create_tree("", "", "CREATE INDEX node_parent ON node (parent)");
        let script = format!("UPDATE OR REPLACE node SET name = 'a' WHERE id = 2; {sql}");
        expect_sql_error(database.execute(&script), "delete the conflicting row first");
        expect_sql_error(execute_cached(&mut database, &script), "delete the conflicting row first");
        database.execute(sql).unwrap();
    }
}

#[test]
fn trigger_that_lasts_one_step_leaves_no_orphan() {
    for (kind, suffix) in [("TEMP", ""), ("", "DROP TRIGGER t"), ("", "ALTER TABLE node RENAME TO item")] {
        let trigger = format!("CREATE {kind} TRIGGER t BEFORE DELETE ON node BEGIN {CLEAR_PARENT} END");
        let result = create_tree("", "", "").execute(&format!("{trigger}; {HIDE_ORPHAN}; {suffix}"));
        expect_sql_error(result, "line(account) = (9)");
    }
}

#[test]
#[allow(unsafe_code)]
fn step_that_replaces_the_trace_callback_leaves_no_orphan() {
    let mut database = create_tree("", "", &format!("CREATE TRIGGER t BEFORE DELETE ON node BEGIN {CLEAR_PARENT} END"));
    let result = database.run_step(|db| {
        // SAFETY: the connection is open.
        unsafe { ffi::sqlite3_trace_v2(db.handle(), 0, None, std::ptr::null_mut()) };
        db.execute_batch(HIDE_ORPHAN)
    });
    expect_sql_error(result, "line(account) = (9)");
}

#[test]
fn ordinary_triggers_and_replace_cause_no_scan() {
    const TRIGGERS: &str = "CREATE TABLE audit (id PRIMARY KEY);
        CREATE TRIGGER a BEFORE UPDATE ON node WHEN new.name = '' BEGIN SELECT RAISE(ABORT, 'empty name'); END;
        CREATE TRIGGER b BEFORE DELETE ON node BEGIN REPLACE INTO audit VALUES (old.id); END;";
    const SET_MEMO: &str =
        "CREATE TRIGGER c BEFORE UPDATE OF name ON node BEGIN UPDATE node SET memo = 'm' WHERE id = old.id; END;";
    const SET_PARENT: &str =
        "CREATE TRIGGER d AFTER UPDATE OF name ON node BEGIN UPDATE node SET parent = 3 WHERE id = old.id; END;";
    const MOVE_CHILDREN: &str =
        "CREATE TRIGGER e BEFORE DELETE ON node BEGIN UPDATE node SET parent = old.parent WHERE parent = old.id; END";
    for (table_options, trigger, update) in [
        ("", MOVE_CHILDREN, "UPDATE OR REPLACE"),
        ("", SET_MEMO, "UPDATE"),
        ("WITHOUT ROWID", SET_MEMO, "UPDATE"),
        ("WITHOUT ROWID", SET_PARENT, "UPDATE"),
    ] {
        let mut database = create_tree("", table_options, &format!("{TRIGGERS} {trigger}"));
        database.execute("CREATE TABLE label (id PRIMARY KEY); CREATE TABLE tag (label REFERENCES label)").unwrap();
        remove_root_page(&mut database, "tag");
        for sql in [
            "UPDATE node SET name = replace(name, 'b', 'x') WHERE id = 2",
            "REPLACE INTO node (id, name) VALUES (8, 'a'); UPDATE node SET parent = 8; UPDATE node SET parent = NULL",
            &format!("{update} node SET parent = 3 WHERE id = 4"),
            "DELETE FROM node WHERE id = 3",
        ] {
            let script = format!("INSERT INTO label VALUES (NULL); {sql}");
            database.execute(&script).unwrap_or_else(|error| panic!("{table_options} {sql}: {error}"));
        }
        expect_scan(database.execute("DROP TABLE label"));
    }
}

/// Each row of `entry` updates a node. A scan fails, because `tag` is unreadable.
fn create_ledger(name_options: &str) -> TestDatabase {
    let schema = "CREATE TABLE entry (id INTEGER PRIMARY KEY, node REFERENCES node, memo);
        CREATE TABLE label (id PRIMARY KEY); CREATE TABLE tag (label REFERENCES label);
        CREATE TRIGGER t AFTER INSERT ON entry BEGIN
            UPDATE node SET memo = new.memo WHERE id = new.node; INSERT INTO label VALUES (NULL);
        END";
    let mut database = create_tree(name_options, "", schema);
    remove_root_page(&mut database, "tag");
    database
}

#[test]
fn replace_causes_no_scan_if_its_triggers_update_no_unique_column() {
    for (name_options, insert, memo) in
        [("", "REPLACE", ""), ("", "INSERT", "replace the roof"), ("ON CONFLICT REPLACE", "INSERT", "")]
    {
        let mut database = create_ledger(name_options);
        database.execute("UPDATE node SET name = 'x' WHERE id = 1").unwrap();
        database.execute(&format!("{insert} INTO entry VALUES (1, 2, '{memo}'), (2, 2, '')")).unwrap();
    }
}

#[test]
fn replace_in_a_literal_causes_no_scan() {
    let mut database = create_ledger("");
    let trigger = "CREATE TRIGGER u AFTER UPDATE OF name ON node BEGIN INSERT INTO entry (node) VALUES (new.id); END";
    database.execute(&format!("{trigger}; UPDATE node SET name = 'repair or replace' WHERE id = 2")).unwrap();
    for update in ["update\nor\treplace", "UPDATE OR /* a */ REPLACE", "UPDATE -- a\n OR REPLACE"] {
        let result = create_tree("", "", "").execute(&format!("{update} node SET name = 'a' WHERE id = 2"));
        expect_sql_error(result, "node(parent) = (1)");
    }
}

#[test]
fn drop_of_a_staging_table_causes_no_scan() {
    for kind in ["TEMP", ""] {
        let script = format!(
            "CREATE {kind} TABLE staging (id UNIQUE, node, memo); INSERT INTO staging (id) VALUES (1), (2);
             UPDATE staging SET node = 2; INSERT INTO entry SELECT * FROM staging; DROP TABLE staging"
        );
        create_ledger("").execute(&script).unwrap();
    }
}

#[test]
fn replace_through_any_unique_index_leaves_no_orphan() {
    for index in [
        "CREATE UNIQUE INDEX i ON node (memo)",
        "CREATE UNIQUE INDEX i ON node (abs(memo))",
        "ALTER TABLE node ADD copy AS (memo); CREATE UNIQUE INDEX i ON node (copy)",
        "ALTER TABLE node ADD kind DEFAULT 0; CREATE UNIQUE INDEX i ON node (kind) WHERE memo = 1",
    ] {
        for suffix in ["", "DROP INDEX i"] {
            let mut database = create_tree("", "", &format!("UPDATE node SET memo = id; {index}"));
            let result = database.execute(&format!("UPDATE OR REPLACE node SET memo = 1 WHERE id = 2; {suffix}"));
            expect_sql_error(result, "node(parent) = (1)");
        }
    }
}

#[test]
fn before_trigger_that_replace_fires_leaves_no_orphan() {
    let trigger = format!("CREATE TRIGGER t BEFORE DELETE ON node WHEN old.parent NOTNULL BEGIN {CLEAR_PARENT} END");
    for values in ["8, 'b'", "2, 'x'"] {
        let script = format!(
            "PRAGMA recursive_triggers = ON; INSERT INTO line VALUES (9); REPLACE INTO node (id, name) VALUES ({values})"
        );
        expect_sql_error(create_tree("", "", &trigger).execute(&script), "line(account) = (9)");
    }
}

#[test]
fn dropped_temporary_table_leaves_no_orphan() {
    let script = format!(
        "CREATE TEMP TABLE node (id PRIMARY KEY, parent REFERENCES node {DEFERRED}) WITHOUT ROWID;
         INSERT INTO node VALUES (1, NULL), (2, 1); CREATE TRIGGER t BEFORE DELETE ON node BEGIN {CLEAR_PARENT} END;
         {HIDE_ORPHAN}; DROP TABLE node"
    );
    expect_sql_error(create_tree("", "", "").execute(&script), "line(account) = (9)");
}

#[test]
fn cached_write_to_a_view_after_ddl_leaves_no_orphan() {
    let schema = "CREATE VIEW v AS SELECT name FROM node; CREATE INDEX node_parent ON node (parent);
        CREATE TRIGGER t INSTEAD OF INSERT ON v BEGIN UPDATE OR REPLACE node SET name = new.name WHERE id = 2; END";
    for table_options in ["", "WITHOUT ROWID"] {
        for suffix in ["", "DROP VIEW v", "DROP TRIGGER t"] {
            let (mut database, insert) = (create_tree("", table_options, schema), "INSERT INTO v VALUES (?)");
            database.run_step(|db| db.prepare_cached(insert)?.execute(["x"])).unwrap();
            let result = database.run_step(|db| {
                db.execute_batch("CREATE TABLE other (a)")?;
                db.prepare_cached(insert)?.execute(["a"])?;
                db.execute_batch(suffix)
            });
            expect_sql_error(result, "index node_parent");
        }
    }
}

/// The update of `node` by the trigger may cause a conflict.
fn create_ledger_with_partial_index() -> TestDatabase {
    let mut database = create_ledger("CHECK (name <> 'replace')");
    database.execute("CREATE UNIQUE INDEX root_name ON node (name) WHERE memo = ''").unwrap();
    database
}

#[test]
fn keywords_in_literals_and_comments_cause_no_scan() {
    for memo in ["'replace tyres -- van'", "'it''s /* replace into'", "'' -- or replace into\n", "/* replace */ ''"] {
        let sql = format!("INSERT INTO entry VALUES (1, 2, {memo}), (2, 2, '')");
        create_ledger_with_partial_index().execute(&sql).unwrap();
    }
    let mut database = create_ledger_with_partial_index();
    database.execute("CREATE TRIGGER u AFTER INSERT ON entry BEGIN SELECT 'replace -- van'; END").unwrap();
    database.execute("INSERT INTO entry VALUES (1, 2, ''), (2, 2, '')").unwrap();
}

#[test]
fn quote_in_another_token_does_not_hide_a_replace_clause() {
    let update = "UPDATE OR REPLACE node SET name = 'a' WHERE id = 2";
    for column in ["1 -- '\n", "1 /* ' */", "1 /*/ ' */", "1 AS [']", "1 AS \"'\"", "1 AS `'`", "'--'", "$a::b(')"] {
        let sql = format!("WITH unused AS (SELECT {column}) {update}");
        expect_sql_error(create_tree("", "", "").run_step(|db| db.prepare(&sql)?.raw_execute()), "node(parent) = (1)");
    }
    let update = update.replace(" OR ", " -- it's\n OR ");
    let mut database = create_tree("", "", &format!("CREATE TRIGGER t AFTER INSERT ON account BEGIN {update}; END"));
    expect_sql_error(database.execute("INSERT INTO account VALUES (1)"), "node(parent) = (1)");
}

#[test]
fn insert_or_replace_without_a_conflict_causes_no_scan() {
    let result = create_ledger_with_partial_index().execute("REPLACE INTO entry VALUES (1, 2, ''), (2, 2, '')");
    assert!(result.is_ok(), "the step scanned a table: {result:?}");
}

#[test]
fn replace_that_runs_an_action_causes_no_scan_if_no_unique_index_names_the_updated_column() {
    for index in ["(name) WHERE parent ISNULL", "(lower(name))"] {
        let mut database = create_ledger("");
        let schema =
            "CREATE TABLE item (entry REFERENCES entry ON DELETE CASCADE); INSERT INTO entry VALUES (1, 2, '')";
        database.execute(&format!("{schema}; CREATE UNIQUE INDEX i ON node {index}")).unwrap();
        database.execute("REPLACE INTO entry VALUES (1, 2, ''), (2, 2, '')").unwrap();
    }
}

#[test]
fn added_column_and_drop_of_an_unrelated_table_cause_no_scan() {
    let mut database = create_ledger("");
    database.execute("CREATE TABLE legacy (a); ALTER TABLE label ADD first").unwrap();
    let result = database.execute("ALTER TABLE label ADD second; DROP TABLE legacy");
    assert!(result.is_ok(), "the step scanned a table: {result:?}");
}

#[test]
fn unrelated_alter_and_drop_cause_no_scan() {
    for script in [
        "ALTER TABLE label RENAME TO category; DROP TABLE legacy",
        "DROP TABLE legacy; ALTER TABLE label RENAME id TO code; CREATE TABLE legacy (a)",
        "ALTER TABLE label ADD memo; ALTER TABLE legacy DROP b",
        "CREATE TABLE staging (a); ALTER TABLE label ADD memo; DROP TABLE staging",
    ] {
        let mut database = create_ledger("");
        database.execute("CREATE TABLE legacy (a, b)").unwrap();
        database.execute(script).unwrap_or_else(|error| panic!("{script}: {error}"));
    }
}

#[test]
fn replace_that_runs_an_action_in_another_table_causes_no_scan() {
    let mut database = create_ledger_with_partial_index();
    let schema = "CREATE TABLE item (entry REFERENCES entry ON DELETE CASCADE); INSERT INTO entry VALUES (1, 2, '')";
    database.execute(schema).unwrap();
    let result = database.execute("REPLACE INTO entry VALUES (1, 2, ''), (2, 2, '')");
    assert!(result.is_ok(), "the step scanned a table: {result:?}");
}

#[test]
fn replace_of_two_rows_in_a_trigger_corrupts_no_index() {
    for table_option in ["", "WITHOUT ROWID"] {
        for parent in [1, 2] {
            let schema = format!(
                "CREATE TABLE node (
                     id INTEGER PRIMARY KEY, name UNIQUE, code UNIQUE, parent REFERENCES node ON DELETE SET NULL
                 ) {table_option};
                 CREATE INDEX node_parent ON node (parent); CREATE TABLE event (id);
                 INSERT INTO node VALUES (1, 1, 1, NULL), (2, 2, 2, NULL), (3, 3, 3, {parent});
                 CREATE TRIGGER t AFTER INSERT ON event BEGIN UPDATE OR REPLACE node SET name = 1, code = 2 WHERE id = 3; END"
            );
            let result = TestDatabase::create(&create_pool(), &schema).execute("INSERT INTO event VALUES (1)");
            expect_sql_error(result, "REPLACE in table node");
        }
    }
}

//! Tables that refer to themselves and have an index on an expression.

use crate::fixture::*;
use crate::orphan_rows::{expect_scan, import_sql, remove_root_page};

/// SQLite's own error, or the start of the engine's.
const VIOLATION: &str = "FOREIGN KEY constraint failed";

fn create_tree(key: &str, index: &str) -> TestDatabase {
    let schema = format!(
        "CREATE TABLE company (id INTEGER PRIMARY KEY);
         CREATE TABLE item (company PRIMARY KEY REFERENCES company DEFERRABLE INITIALLY DEFERRED) WITHOUT ROWID;
         CREATE TABLE Node (id INTEGER PRIMARY KEY, code INT UNIQUE, name, parent INT REFERENCES node ({key}), label AS (name));
         CREATE INDEX node_parent ON node {index};
         CREATE TABLE entry (node INT REFERENCES node, company REFERENCES company); CREATE INDEX entry_node ON entry (node);
         INSERT INTO node VALUES (1, 1, 'a', NULL), (2, 2, 'b', 2), (3, 3, 'c', 1), (4, 4, 'd', 3)"
    );
    TestDatabase::create(&create_pool(), &schema)
}

#[test]
fn update_of_a_row_that_is_its_own_parent_hides_no_orphan() {
    for key in ["id", "code"] {
        for index in ["(parent, lower(name))", "(parent, label)"] {
            let mut database = create_tree(key, index);
            let sql = format!("UPDATE node SET {key} = {key}, parent = iif(id = 1, ?, parent)");
            // The second run finds the statement in the cache.
            for _ in 0..2 {
                let result = database.run_step(|db| db.prepare_cached(&sql)?.execute([9]));
                expect_sql_error(result, VIOLATION);
            }
            database.run_step(|db| db.prepare_cached(&sql)?.execute([2])).unwrap();
        }
    }
}

#[test]
fn update_of_a_row_that_is_its_own_parent_hides_no_orphan_of_a_cached_statement() {
    const UPDATE: &str = "UPDATE node SET id = id WHERE id = 2";
    for suffix in ["", "UPDATE node SET parent = 1 WHERE id = 2", "ALTER TABLE node RENAME TO a"] {
        let mut database = create_tree("id", "(parent, lower(name))");
        let schema = "DROP TABLE entry; DROP TABLE node; CREATE TABLE node (
                id INTEGER PRIMARY KEY, parent INT REFERENCES node DEFERRABLE INITIALLY DEFERRED
            ); CREATE INDEX node_parent ON node (parent, -id); INSERT INTO node VALUES (1, NULL), (2, 2)";
        database.execute(schema).unwrap();
        expect_sql_error(database.run_step(|db| query_rows(db, "INSERT INTO item VALUES (9)")), "FOREIGN KEY");
        let result = database.run_step(|db| {
            query_rows(db, "INSERT INTO item VALUES (9)")?;
            db.execute_batch(&format!("{UPDATE}; {suffix}"))
        });
        expect_sql_error(result, VIOLATION);
    }
}

#[test]
fn tree_that_lasts_one_step_hides_no_orphan() {
    for (kind, suffix) in [("", ""), ("", "DROP INDEX i"), ("", "DROP TABLE draft"), ("TEMP", "")] {
        let script = format!(
            "CREATE {kind} TABLE draft (id INTEGER PRIMARY KEY, parent INT REFERENCES draft DEFERRABLE INITIALLY DEFERRED);
             CREATE INDEX i ON draft (parent, -id); INSERT INTO draft VALUES (1, 1);
             INSERT INTO item VALUES (9); UPDATE draft SET id = id; {suffix}"
        );
        expect_sql_error(create_tree("id", "(parent)").execute(&script), VIOLATION);
    }
}

#[test]
fn update_of_a_tree_causes_no_scan() {
    let mut database = create_tree("id", "(parent, lower(name))");
    database.execute("CREATE TABLE a (b UNIQUE, c REFERENCES company)").unwrap();
    remove_root_page(&mut database, "entry");
    for sql in [
        "UPDATE node SET id = id, name = 'e', parent = 1 WHERE id > 2",
        "UPDATE node SET id = 5 WHERE id = 4",
        "UPDATE node SET id = id WHERE id = 2",
        "UPDATE node SET name = 'f'; UPDATE node SET name = 'g'",
        "CREATE INDEX node_name ON node (upper(name)); UPDATE node SET id = id WHERE id = 3",
        "CREATE TABLE new_a (b UNIQUE, c REFERENCES company);
         DROP TABLE a; ALTER TABLE new_a RENAME TO a; UPDATE node SET name = 'h'",
    ] {
        let script = format!("{sql}; INSERT INTO company VALUES (NULL)");
        database.execute(&script).unwrap_or_else(|error| panic!("{sql}: {error}"));
    }
    expect_scan(database.execute("DROP TABLE company"));
}

/// `node` has no row that is its own parent. A scan of the keys to `company` reads `entry`, which a save does not need.
fn create_ledger(table_option: &str, extra_schema: &str) -> TestDatabase {
    let schema = format!(
        "CREATE TABLE company (id INTEGER PRIMARY KEY);
         CREATE TABLE item (company PRIMARY KEY REFERENCES company DEFERRABLE INITIALLY DEFERRED) WITHOUT ROWID;
         CREATE TABLE tag (company REFERENCES company DEFERRABLE INITIALLY DEFERRED);
         CREATE TABLE node (
            id INTEGER PRIMARY KEY, name, updated_at, parent INT REFERENCES node DEFERRABLE INITIALLY DEFERRED
         ) {table_option};
         CREATE TABLE entry (node INT REFERENCES node, company REFERENCES company); CREATE INDEX entry_node ON entry (node);
         INSERT INTO node VALUES (1, 'a', 0, NULL), (2, 'b', 0, 1), (3, 'c', 0, 2); {extra_schema}"
    );
    TestDatabase::create(&create_pool(), &schema)
}

const SIBLING_INDEX: &str = "CREATE UNIQUE INDEX node_sibling ON node (parent, lower(name));";
const UPDATE_TRIGGER: &str =
    "CREATE TRIGGER node_update AFTER UPDATE ON node BEGIN UPDATE node SET updated_at = 1 WHERE id = new.id; END;";

#[test]
fn save_of_all_columns_causes_no_scan() {
    const SAVE: &str = "UPDATE node SET id = 2, name = 'd', parent = 1 WHERE id = 2";
    for table_option in ["", "WITHOUT ROWID"] {
        for trigger in ["", UPDATE_TRIGGER] {
            let mut database = create_ledger(table_option, &format!("{SIBLING_INDEX} {trigger}"));
            remove_root_page(&mut database, "entry");
            for sql in [
                SAVE,
                &format!("{SAVE}; {SAVE}"),
                "INSERT INTO node VALUES (2, 'e', 0, 1) ON CONFLICT (id) DO UPDATE SET id = excluded.id, name = 'e'",
                "UPDATE node SET id = id WHERE id = 1; INSERT INTO node VALUES (4, 'f', 0, 1);
                 UPDATE node SET id = 4, name = 'g' WHERE id = 4",
                &format!("{SAVE}; INSERT INTO node VALUES (5, 'h', 0, 1); DELETE FROM node WHERE id = 5"),
                "UPDATE node SET id = 4, name = 'i' WHERE id = 4; DELETE FROM node WHERE id = 4",
            ] {
                let script = format!("{sql}; INSERT INTO company VALUES (NULL)");
                database.execute(&script).unwrap_or_else(|error| panic!("{table_option} {trigger} {sql}: {error}"));
            }
        }
    }
}

#[test]
fn expression_index_without_the_child_column_causes_no_scan_and_hides_no_orphan() {
    for table_option in ["", "WITHOUT ROWID"] {
        for parent_index in ["", "CREATE INDEX node_parent ON node (parent);"] {
            let schema = format!(
                "CREATE INDEX node_name ON node (lower(name)); {parent_index} UPDATE node SET parent = 1 WHERE id = 1"
            );
            let mut database = create_ledger(table_option, &schema);
            remove_root_page(&mut database, "entry");
            database.execute("UPDATE node SET id = id; INSERT INTO company VALUES (NULL)").unwrap();
            expect_sql_error(database.execute("INSERT INTO item VALUES (9); UPDATE node SET id = id"), "FOREIGN KEY");
        }
    }
}

#[test]
fn row_that_was_its_own_parent_before_or_after_the_step_hides_no_orphan() {
    for table_option in ["", "WITHOUT ROWID"] {
        for trigger in ["", UPDATE_TRIGGER] {
            for (old_parent, suffix) in
                [(2, ""), (3, "UPDATE node SET parent = 2 WHERE id = 3"), (3, "DELETE FROM node WHERE id = 3")]
            {
                let schema = format!("{SIBLING_INDEX} {trigger} UPDATE node SET parent = {old_parent} WHERE id = 3");
                let script = format!(
                    "INSERT INTO item VALUES (9); UPDATE node SET parent = 3 WHERE id = 3;
                     UPDATE node SET id = id WHERE id = 3; {suffix}"
                );
                expect_sql_error(create_ledger(table_option, &schema).execute(&script), "FOREIGN KEY");
            }
        }
    }
}

const TRANSIENT_SELF_REFERENCE: &str = "UPDATE node SET parent = 3 WHERE id = 3; UPDATE node SET id = id WHERE id = 3;
    UPDATE node SET parent = 2 WHERE id = 3";

#[test]
fn row_that_is_its_own_parent_only_during_the_step_hides_no_orphan_with_a_rowid() {
    let imported = import_sql(&format!(
        "CREATE TABLE company (id INTEGER PRIMARY KEY); CREATE TABLE old (a REFERENCES company); INSERT INTO old VALUES (1);
         CREATE TABLE tag (company REFERENCES company DEFERRABLE INITIALLY DEFERRED);
         CREATE TABLE node (id INTEGER PRIMARY KEY, name, parent INT REFERENCES node DEFERRABLE INITIALLY DEFERRED);
         INSERT INTO node VALUES (2, 'b', NULL), (3, 'c', 2); {SIBLING_INDEX}"
    ));
    for mut database in [create_ledger("", SIBLING_INDEX), imported] {
        let script = format!("INSERT INTO tag VALUES (9); {TRANSIENT_SELF_REFERENCE}");
        expect_sql_error(database.execute(&script), VIOLATION);
    }
}

#[test]
fn row_that_is_its_own_parent_only_during_the_step_hides_no_orphan_without_a_rowid() {
    let script = format!("INSERT INTO item VALUES (9); {TRANSIENT_SELF_REFERENCE}");
    expect_sql_error(create_ledger("", SIBLING_INDEX).execute(&script), VIOLATION);
}

#[test]
fn update_of_a_composite_key_beside_an_expression_index_succeeds() {
    let schema = "CREATE TABLE account (
            id INTEGER PRIMARY KEY, company INT, code TEXT, name TEXT, parent TEXT, note,
            UNIQUE (company, code), FOREIGN KEY (company, parent) REFERENCES account (company, code)
        );
        CREATE UNIQUE INDEX account_name ON account (company, lower(name));
        INSERT INTO account VALUES (1, 1, '1000', 'Assets', NULL, NULL), (2, 1, '1100', 'Cash', '1000', NULL)";
    let mut database = TestDatabase::create(&create_pool(), schema);
    database.execute("UPDATE account SET name = 'Assets', parent = NULL, note = 'a' WHERE id = 1").unwrap();
    let result = database.execute(
        "UPDATE account SET company = 1, code = '1000', name = 'Assets', parent = NULL, note = 'b' WHERE id = 1",
    );
    assert!(result.is_ok(), "the valid update failed: {result:?}");
}

#[test]
fn update_of_a_key_beside_a_partial_expression_index_succeeds() {
    let result = create_tree("id", "(-id) WHERE parent NOTNULL").execute("UPDATE node SET id = 3 WHERE id = 3");
    assert!(result.is_ok(), "the valid update failed: {result:?}");
}

#[test]
fn save_in_a_tree_without_rowids_reads_only_its_own_pages() {
    let rows = format!("INSERT INTO node SELECT n + 10, 'a', 0, n + 9 FROM {} WHERE n > 1", select_integers(5000));
    let schema = format!("{SIBLING_INDEX} INSERT INTO node VALUES (11, 'a', 0, 3); {rows}");
    let mut database = create_ledger("WITHOUT ROWID", &schema);
    let first_leaves = ["node", "node_sibling"].map(|name| {
        database.query(&format!("SELECT pageno FROM dbstat WHERE name = '{name}' AND pagetype = 'leaf' ORDER BY path"))
    });
    for page_number in first_leaves {
        database.snapshot.missing_numbers.insert(page_number);
    }
    database.database = create_pool().create_database();
    database.execute("UPDATE node SET name = 'b' WHERE id = 4000").unwrap();
    let result = database.execute("UPDATE node SET id = 4000, name = 'c' WHERE id = 4000");
    assert!(result.is_ok(), "the save read the whole tree: {result:?}");
}

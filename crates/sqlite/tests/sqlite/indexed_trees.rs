//! Tables that refer to themselves and have an index on an expression.

use crate::fixture::*;
use crate::orphan_rows::remove_root_page;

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
                expect_sql_error(result, "node(parent) = (9)");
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
        expect_sql_error(result, "item(company) = (9)");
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
        expect_sql_error(create_tree("id", "(parent)").execute(&script), "item(company) = (9)");
    }
}

#[test]
fn update_of_a_row_with_another_parent_causes_no_scan() {
    let mut database = create_tree("id", "(parent, lower(name))");
    database.execute("CREATE TABLE a (b UNIQUE, c REFERENCES company)").unwrap();
    remove_root_page(&mut database, "entry");
    for sql in [
        "UPDATE node SET id = id, name = 'e', parent = 1 WHERE id > 2",
        "UPDATE node SET id = 5 WHERE id = 4",
        "UPDATE node SET name = 'f'; UPDATE node SET name = 'g'",
        "CREATE INDEX node_name ON node (upper(name)); UPDATE node SET id = id WHERE id = 3",
        "CREATE TABLE new_a (b UNIQUE, c REFERENCES company);
         DROP TABLE a; ALTER TABLE new_a RENAME TO a; UPDATE node SET name = 'h'",
    ] {
        let script = format!("{sql}; INSERT INTO company VALUES (NULL)");
        database.execute(&script).unwrap_or_else(|error| panic!("{sql}: {error}"));
    }
    let result = database.execute("UPDATE node SET id = id WHERE id = 2; INSERT INTO company VALUES (NULL)");
    assert!(matches!(result, Err(quirelog_sqlite::Error::Page(_))), "{result:?}");
}

/// See `journal/bug-expression-index-hides-orphan.md`.
#[test]
#[should_panic(expected = "the valid update failed")]
fn update_of_a_key_beside_a_partial_expression_index_succeeds() {
    let result = create_tree("id", "(-id) WHERE parent NOTNULL").execute("UPDATE node SET id = 3 WHERE id = 3");
    assert!(result.is_ok(), "the valid update failed: {result:?}");
}

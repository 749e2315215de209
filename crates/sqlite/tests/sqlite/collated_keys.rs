//! Foreign keys to a `PRIMARY KEY` clause that overrides the collation of its column.

use quirelog_sqlite::rusqlite::Connection;

use crate::fixture::*;
use crate::orphan_rows::{expect_scan, remove_root_page};

const DEFERRED: &str = "DEFERRABLE INITIALLY DEFERRED";
const TABLE_OPTIONS: [&str; 2] = ["", "WITHOUT ROWID"];

fn build_schema(column_collation: &str, key_collation: &str, table_option: &str, action: &str) -> String {
    format!(
        "CREATE TABLE Account (
            Code TEXT COLLATE {column_collation}, name UNIQUE, balance, PRIMARY KEY (code COLLATE {key_collation})
         ) {table_option};
         CREATE TABLE line (account TEXT REFERENCES account {action}); CREATE INDEX line_account ON line (account);
         CREATE TABLE note (id INTEGER PRIMARY KEY); CREATE TABLE tag (note REFERENCES note {DEFERRED});
         INSERT INTO account VALUES ('cash', 'Cash', 0), ('unused', 'Unused', 0);"
    )
}

/// The update hook misses their rows, so the lookup of written rows cannot find an orphan among them.
fn remove_child_rowids(schema: &str) -> String {
    (schema.replace(" REFERENCES", " PRIMARY KEY REFERENCES"))
        .replace(&format!("{DEFERRED})"), &format!("{DEFERRED}) WITHOUT ROWID"))
}

/// Runs each statement of `script` from the connection's cache.
fn execute_cached(db: &Connection, script: &str) -> quirelog_sqlite::rusqlite::Result<()> {
    script.split(';').try_for_each(|sql| query_rows(db, sql).map(drop))
}

#[test]
fn parent_whose_primary_key_clause_has_a_collation_keeps_its_children() {
    for (collation, value) in [("NOCASE", "'CASH'"), ("RTRIM", "'cash '")] {
        for action in ["", "ON DELETE CASCADE ON UPDATE CASCADE", "ON DELETE RESTRICT ON UPDATE RESTRICT", DEFERRED] {
            for table_option in TABLE_OPTIONS {
                let schema = build_schema("BINARY", collation, table_option, action);
                let schema = format!("{schema} INSERT INTO line VALUES ({value});");
                let mut database = TestDatabase::create(&create_pool(), &schema);
                for sql in [
                    "DELETE FROM account WHERE code = 'cash'",
                    "UPDATE account SET code = 'bank' WHERE code = 'cash'",
                    "REPLACE INTO account VALUES ('bank', 'Cash', 0)",
                    "UPDATE OR REPLACE account SET name = 'Cash' WHERE code = 'unused'",
                    "INSERT INTO account VALUES ('bank', 'Cash', 0) ON CONFLICT (name) DO UPDATE SET code = 'bank'",
                ] {
                    println!("{schema} {sql}");
                    // The second run finds the statement in the cache.
                    for _ in 0..2 {
                        expect_sql_error(database.run_step(|db| execute_cached(db, sql)), "has no row in account");
                    }
                    let mut empty_database = TestDatabase::create(&create_pool(), "CREATE TABLE other (a)");
                    expect_sql_error(empty_database.execute(&format!("{schema} {sql}")), "has no row in account");
                }
                database.execute("DELETE FROM account WHERE code = 'unused'").unwrap();
                database.execute("DELETE FROM line; DELETE FROM account").unwrap();
            }
        }
    }
}

#[test]
fn parent_that_only_the_collation_of_its_column_matches_does_not_cancel_a_violation() {
    for table_option in TABLE_OPTIONS {
        let mut database = TestDatabase::create(
            &create_pool(),
            &remove_child_rowids(&build_schema("NOCASE", "BINARY", table_option, DEFERRED)),
        );
        let script = "INSERT INTO line VALUES ('BANK'); INSERT INTO account (code) VALUES ('bank')";
        expect_sql_error(database.execute(script), "line(account) = (BANK)");
        database.execute(&script.replace("BANK", "bank")).unwrap();
    }
}

#[test]
fn uncounted_violation_of_a_collated_key_does_not_cancel_one_of_another_key() {
    const ORPHAN: &str = "INSERT INTO tag VALUES (9)";
    let schema =
        remove_child_rowids(&build_schema("BINARY", "NOCASE", "", DEFERRED)) + "INSERT INTO line VALUES ('CASH');";
    for removal in [
        "DELETE FROM account; DELETE FROM line",
        "ALTER TABLE account RENAME TO a; DELETE FROM a; DELETE FROM line; ALTER TABLE a RENAME TO b",
        "ALTER TABLE account RENAME code TO a; UPDATE account SET a = a || 1; ALTER TABLE account RENAME a TO b; \
         DELETE FROM line",
        "DELETE FROM account; DELETE FROM line; DROP TABLE line; DROP TABLE account",
    ] {
        let script = format!("{ORPHAN}; {removal}");
        expect_sql_error(TestDatabase::create(&create_pool(), &schema).execute(&script), "tag(note) = (9)");
        TestDatabase::create(&create_pool(), &schema).execute(removal).unwrap();
    }
    for (kind, cleanup) in [("", ""), ("", "DROP TABLE child; DROP TABLE parent"), ("TEMP", "")] {
        let mut database =
            TestDatabase::create(&create_pool(), &schema.replace("COLLATE NOCASE", "").replace("CASH", "cash"));
        let script = format!(
            "CREATE {kind} TABLE parent (code, PRIMARY KEY/**/((code) COLLATE NOCASE));
             CREATE {kind} TABLE child (code REFERENCES parent {DEFERRED});
             INSERT INTO parent VALUES ('a'); INSERT INTO child VALUES ('A');
             DELETE FROM parent; DELETE FROM child; {cleanup}"
        );
        expect_sql_error(database.run_step(|db| execute_cached(db, ORPHAN)), "FOREIGN KEY");
        let result = database.run_step(|db| execute_cached(db, ORPHAN).and_then(|()| db.execute_batch(&script)));
        expect_sql_error(result, "tag(note) = (9)");
        database.execute(&script).unwrap();
    }
}

#[test]
fn step_on_a_collated_key_causes_no_scan() {
    for (column_collation, key_collation) in [("BINARY", "NOCASE"), ("NOCASE", "BINARY")] {
        for table_option in TABLE_OPTIONS {
            let schema = build_schema(column_collation, key_collation, table_option, "");
            let mut database = TestDatabase::create(&create_pool(), &schema);
            database.execute("DELETE FROM account WHERE code = 'unused'").unwrap();
            // A scan of `tag` reads its first leaf. An insert reads only the last.
            database
                .execute(&format!(
                    "INSERT INTO note VALUES (1); INSERT INTO tag SELECT 1 FROM {}",
                    select_integers(5000)
                ))
                .unwrap();
            let first_leaf_sql = "SELECT pageno FROM dbstat WHERE name = 'tag' AND pagetype = 'leaf' ORDER BY path";
            database.snapshot.missing_numbers.insert(database.query(first_leaf_sql));
            database.database = create_pool().create_database();
            for sql in [
                "INSERT INTO account (code) VALUES ('bank'); INSERT INTO line VALUES ('bank')",
                "INSERT INTO account (code) VALUES ('cash') ON CONFLICT DO UPDATE SET balance = 1",
                "UPDATE account SET name = 'Till', balance = 1 WHERE code = 'cash'",
                "UPDATE line SET account = 'cash'; DELETE FROM line",
                "CREATE TEMP TABLE staging AS SELECT 'tax'; INSERT INTO account (code) SELECT * FROM staging; DROP TABLE staging",
                "ALTER TABLE account ADD memo; UPDATE account SET memo = 'a'",
                "DELETE FROM account WHERE code = 'none'",
                "DELETE FROM account WHERE code = 'tax'",
            ] {
                let script = format!("{sql}; INSERT INTO tag VALUES (1)");
                database.execute(&script).unwrap_or_else(|error| panic!("{schema} {sql}: {error}"));
            }
            expect_scan(database.execute("DROP TABLE note"));
        }
    }
}

#[test]
fn removal_of_a_key_with_one_collation_causes_no_scan() {
    for (columns, reference) in [
        ("code TEXT COLLATE NOCASE PRIMARY KEY", ""),
        ("code TEXT PRIMARY KEY COLLATE NOCASE", ""),
        ("code TEXT COLLATE nocase, PRIMARY KEY (code COLLATE NOCASE)", ""),
        ("code TEXT, PRIMARY KEY (code COLLATE BINARY)", ""),
        ("code TEXT UNIQUE, PRIMARY KEY (code COLLATE NOCASE)", "(code)"),
    ] {
        let schema = format!(
            "CREATE TABLE account ({columns}); INSERT INTO account VALUES ('cash'); CREATE TABLE note (id PRIMARY KEY);
             CREATE TABLE line (account TEXT REFERENCES account {reference}, note REFERENCES note);
             CREATE INDEX a ON line (account); CREATE INDEX b ON line (account COLLATE NOCASE)"
        );
        let mut database = TestDatabase::create(&create_pool(), &schema);
        remove_root_page(&mut database, "line");
        database
            .execute("DELETE FROM account; INSERT INTO note VALUES (1)")
            .unwrap_or_else(|error| panic!("{columns}: {error}"));
    }
}

#[test]
fn replace_in_another_table_causes_no_scan() {
    for table_option in TABLE_OPTIONS {
        let schema = build_schema("BINARY", "NOCASE", table_option, "")
            + "CREATE UNIQUE INDEX account_name ON account (lower(name)); INSERT INTO line VALUES ('CASH');
               CREATE TABLE last_note (id PRIMARY KEY, note);
               CREATE TRIGGER post AFTER INSERT ON note BEGIN
                   UPDATE account SET balance = balance + 1 WHERE code = 'cash';
                   INSERT OR REPLACE INTO last_note VALUES (1, new.id);
               END";
        let mut database = TestDatabase::create(&create_pool(), &schema);
        let result = database.execute("UPDATE OR REPLACE account SET name = 'CASH' WHERE code = 'unused'");
        expect_sql_error(result, "has no row in account");
        remove_root_page(&mut database, "line");
        remove_root_page(&mut database, "line_account");
        for _ in 0..2 {
            database.run_step(|db| execute_cached(db, "INSERT INTO note VALUES (NULL)")).unwrap();
        }
    }
}

#[test]
fn upsert_that_updates_another_parent_key_commits_no_orphan() {
    for table_option in TABLE_OPTIONS {
        let schema = build_schema("NOCASE", "BINARY", table_option, "")
            + "CREATE TABLE budget (name REFERENCES account (name));
               INSERT INTO line VALUES ('cash'); INSERT INTO budget VALUES ('Cash')";
        let mut database = TestDatabase::create(&create_pool(), &schema);
        let upsert = "INSERT INTO account VALUES ('cash', 'Till', 1), ('CASH', 'Safe', 1) ON CONFLICT DO UPDATE SET";
        expect_sql_error(database.execute(&format!("{upsert} name = excluded.name")), "budget(name) = (Cash)");
        remove_root_page(&mut database, "budget");
        database.execute("INSERT INTO account (code) VALUES ('cash') ON CONFLICT DO UPDATE SET balance = 1").unwrap();
    }
}

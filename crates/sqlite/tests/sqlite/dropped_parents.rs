//! A `DROP TABLE` without `PRAGMA foreign_keys = OFF` has SQLite's result, or fails its step.

use crate::fixture::*;

const CHANGING_ACTIONS: [&str; 3] = ["CASCADE", "SET NULL", "SET DEFAULT"];
const REFUSAL: &str = "DROP TABLE account would change rows of";
const CREATE_ACCOUNT: &str = "CREATE TABLE account (id INTEGER PRIMARY KEY);";
const REBUILD: &str =
    "CREATE TABLE new_account (id INTEGER PRIMARY KEY); INSERT INTO new_account SELECT * FROM account;
    DROP TABLE account; ALTER TABLE new_account RENAME TO account;";

fn build_schema(action: &str) -> String {
    format!(
        "{CREATE_ACCOUNT} CREATE TABLE posting (id INTEGER PRIMARY KEY, account REFERENCES account ON DELETE {action});
         INSERT INTO account VALUES (1), (2); INSERT INTO posting VALUES (1, 1), (2, 2);"
    )
}

fn create_ledger(action: &str) -> TestDatabase {
    TestDatabase::create(&create_pool(), &build_schema(action))
}

#[test]
fn rebuild_that_skips_an_action_is_refused_whatever_the_step_created_or_renamed() {
    for action in CHANGING_ACTIONS {
        let rebuild_posting = format!(
            "CREATE TABLE new_posting (id INTEGER PRIMARY KEY, account REFERENCES account ON DELETE {action});
             INSERT INTO new_posting SELECT * FROM posting; DROP TABLE posting; ALTER TABLE new_posting RENAME TO posting;"
        );
        for script in [
            format!("DROP TABLE posting; DROP TABLE account; {} {REBUILD}", build_schema(action)),
            format!("ALTER TABLE posting RENAME TO entry; {REBUILD}"),
            format!("{REBUILD} ALTER TABLE posting RENAME TO entry; CREATE TABLE posting (a); DROP TABLE posting"),
            format!("{rebuild_posting} {REBUILD}"),
            format!("{REBUILD} {rebuild_posting}"),
            format!("{REBUILD} CREATE TABLE archive AS SELECT count(*) FROM posting; DROP TABLE posting"),
            format!("{REBUILD} SAVEPOINT s; DROP TABLE posting; ROLLBACK TO s; RELEASE s"),
        ] {
            println!("{script}");
            expect_sql_error(create_ledger(action).execute(&script), REFUSAL);
        }
    }
}

#[test]
fn drop_that_changes_no_remaining_row_commits() {
    for action in CHANGING_ACTIONS {
        for script in [
            format!(
                "CREATE TABLE saved AS SELECT * FROM posting; DELETE FROM posting; {REBUILD}
                 INSERT INTO posting SELECT * FROM saved"
            ),
            format!(
                "DELETE FROM account; DROP TABLE account; {CREATE_ACCOUNT} INSERT INTO account VALUES (7);
                 INSERT INTO posting VALUES (7, 7)"
            ),
            "SAVEPOINT s; DROP TABLE account; ROLLBACK TO s; RELEASE s; INSERT INTO posting VALUES (3, 1)".to_owned(),
            format!("DROP TABLE account; DROP TABLE posting; {}", build_schema(action)),
            "EXPLAIN DROP TABLE account; INSERT INTO posting VALUES (3, 1)".to_owned(),
        ] {
            let result = create_ledger(action).run_step(|db| {
                script.split(';').filter(|sql| !sql.is_empty()).try_for_each(|sql| query_rows(db, sql).map(drop))
            });
            result.unwrap_or_else(|error| panic!("{action}: {script}: {error}"));
        }
    }
}

#[test]
fn earlier_pragma_keeps_child_rows_only_if_the_step_does_not_restore_them() {
    let prefix = format!(
        "PRAGMA foreign_keys = OFF; PRAGMA foreign_keys = ON; CREATE TABLE saved AS SELECT account FROM posting; {REBUILD}"
    );
    for restore in [
        "INSERT INTO posting (account) SELECT * FROM saved",
        "ALTER TABLE posting RENAME TO entry; INSERT INTO entry (account) SELECT * FROM saved",
    ] {
        expect_sql_error(create_ledger("CASCADE").execute(&format!("{prefix} {restore}")), REFUSAL);
    }
    let mut database = create_ledger("CASCADE");
    database.execute(&format!("{prefix} ALTER TABLE posting ADD memo")).unwrap();
    assert_eq!(database.query::<i64>("SELECT count(*) FROM posting"), 2);
}

#[test]
fn drop_is_checked_when_it_runs_and_not_when_it_is_compiled() {
    let mut database = create_ledger("CASCADE");
    database.execute("DELETE FROM posting").unwrap();
    let result = database.run_step(|db| {
        let mut statement = db.prepare("DROP TABLE account")?;
        db.execute_batch("INSERT INTO posting VALUES (1, 1)")?;
        statement.execute([])?;
        db.execute_batch(&format!("{CREATE_ACCOUNT} INSERT INTO account VALUES (1)"))
    });
    expect_sql_error(result, REFUSAL);
}

#[test]
fn drop_is_refused_if_its_action_would_reach_a_trigger_or_a_grandchild() {
    for (schema, script) in [
        (
            "CREATE TABLE audit (id); CREATE TRIGGER t AFTER DELETE ON posting BEGIN INSERT INTO audit VALUES (old.id); END",
            "DROP TABLE account; DROP TABLE posting",
        ),
        (
            "CREATE TABLE tax (posting REFERENCES posting ON DELETE CASCADE); INSERT INTO tax VALUES (1)",
            "DROP TABLE account; CREATE TABLE archive AS SELECT * FROM tax; DROP TABLE tax; DROP TABLE posting",
        ),
    ] {
        let mut database = create_ledger("CASCADE");
        database.execute(schema).unwrap();
        expect_sql_error(database.execute(script), REFUSAL);
        database.execute(&format!("PRAGMA foreign_keys = OFF; {script}")).unwrap();
    }
}

#[test]
fn refused_drop_leaves_the_transaction_able_to_commit() {
    let mut database = create_ledger("CASCADE");
    let result = database.write(|transaction| {
        transaction.get_engine_connection().execute_batch("CREATE TABLE _quirelog_journal (lsn)")?;
        let script = format!("{REBUILD} DELETE FROM posting WHERE id = 1");
        Ok(transaction.run_application_sql(|db| db.execute_batch(&script)).unwrap_err().to_string())
    });
    assert!(result.unwrap().contains(REFUSAL));
    assert_eq!(database.query::<i64>("SELECT count(*) FROM posting"), 2);
}

#[test]
fn drop_after_a_failed_alter_and_a_rollback_commits() {
    let result = create_ledger("CASCADE").run_step(|db| {
        db.execute_batch(
            "SAVEPOINT s; DROP TABLE posting; CREATE TABLE posting (a, b); INSERT INTO posting VALUES (1, 1)",
        )?;
        db.execute_batch("ALTER TABLE posting RENAME a TO b").unwrap_err();
        db.execute_batch("ROLLBACK TO s; DROP TABLE posting; RELEASE s")
    });
    result.unwrap();
}

/// See `journal/foreign-keys-from-changed-rows.md`.
#[test]
#[should_panic(expected = "expected a SQL error")]
fn known_issue_join_with_using_counts_as_a_use_of_the_child_table() {
    let script = "DROP TABLE account;
        CREATE TABLE total AS SELECT count(*) FROM posting JOIN (SELECT 1 AS account) USING (account); DROP TABLE posting";
    expect_sql_error(create_ledger("CASCADE").execute(script), REFUSAL);
}

/// See `journal/foreign-keys-from-changed-rows.md`.
#[test]
#[should_panic(expected = "posting count: 4")]
fn known_issue_restoring_kept_rows_into_a_rebuilt_child_table_is_refused() {
    let mut database = create_ledger("CASCADE");
    let result = database.execute(&format!(
        "PRAGMA foreign_keys = OFF; PRAGMA foreign_keys = ON; CREATE TABLE saved AS SELECT account FROM posting; {REBUILD}
         CREATE TABLE entry (id INTEGER PRIMARY KEY, account REFERENCES account ON DELETE CASCADE);
         INSERT INTO entry SELECT * FROM posting; DROP TABLE posting; INSERT INTO entry (account) SELECT * FROM saved"
    ));
    assert!(result.is_err(), "posting count: {}", database.query::<i64>("SELECT count(*) FROM entry"));
}

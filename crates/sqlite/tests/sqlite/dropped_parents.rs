//! A `DROP TABLE` with `PRAGMA foreign_keys` on has SQLite's result, or fails.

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
            "DROP TABLE account; DROP TABLE posting".to_owned(),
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
            "SAVEPOINT s; DELETE FROM posting; DROP TABLE account; ROLLBACK TO s; RELEASE s; INSERT INTO posting VALUES (3, 1)".to_owned(),
            format!("DROP TABLE posting; DROP TABLE account; {}", build_schema(action)),
            "EXPLAIN DROP TABLE account; INSERT INTO posting VALUES (3, 1)".to_owned(),
        ] {
            let result = create_ledger(action).run_step(|db| {
                script.split(';').filter(|sql| !sql.is_empty()).try_for_each(|sql| query_rows(db, sql).map(drop))
            });
            result.unwrap_or_else(|error| panic!("{action}: {script}: {error}"));
        }
    }
}

/// The statements before `ROLLBACK TO` would return rows that the action deletes in plain SQLite.
#[test]
fn drop_is_refused_in_a_savepoint_that_is_rolled_back_later() {
    let script = "SAVEPOINT s; DROP TABLE account; SELECT count(*) FROM posting; ROLLBACK TO s; RELEASE s";
    expect_sql_error(create_ledger("CASCADE").execute(script), REFUSAL);
}

#[test]
fn drop_is_refused_after_the_pragma_is_on_again() {
    let prefix = format!(
        "PRAGMA foreign_keys = OFF; PRAGMA foreign_keys = ON; CREATE TABLE saved AS SELECT account FROM posting; {REBUILD}"
    );
    for restore in [
        "INSERT INTO posting (account) SELECT * FROM saved",
        "ALTER TABLE posting RENAME TO entry; INSERT INTO entry (account) SELECT * FROM saved",
        "CREATE TABLE entry (id INTEGER PRIMARY KEY, account REFERENCES account ON DELETE CASCADE);
         INSERT INTO entry SELECT * FROM posting; DROP TABLE posting; INSERT INTO entry (account) SELECT * FROM saved",
        "",
    ] {
        expect_sql_error(create_ledger("CASCADE").execute(&format!("{prefix} {restore}")), REFUSAL);
    }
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

#[test]
fn join_with_using_cannot_see_rows_that_an_action_would_have_deleted() {
    let script = "DROP TABLE account;
        CREATE TABLE total AS SELECT count(*) FROM posting JOIN (SELECT 1 AS account) USING (account); DROP TABLE posting";
    expect_sql_error(create_ledger("CASCADE").execute(script), REFUSAL);
}

#[test]
fn refused_drop_fails_alone_and_can_run_again() {
    let mut database = create_ledger("CASCADE");
    let result = database.run_step(|db| {
        db.execute_batch("INSERT INTO posting VALUES (3, 1)")?;
        let mut statement = db.prepare("DROP TABLE account")?;
        for _ in 0..2 {
            assert!(statement.execute([]).unwrap_err().to_string().contains(REFUSAL));
        }
        let posting_count: i64 = query_value(db, "SELECT count(*) FROM posting JOIN account ON account.id = account")?;
        db.execute_batch("DELETE FROM posting")?;
        statement.execute([]).map(|_| posting_count)
    });
    assert_eq!(result.unwrap(), 3);
    assert_eq!(database.query::<String>("SELECT group_concat(name) FROM sqlite_schema"), "posting");
}

#[test]
fn drop_that_was_compiled_before_its_table_existed_is_checked() {
    let result = TestDatabase::create(&create_pool(), "CREATE TABLE other (a)").run_step(|db| {
        let mut statement = db.prepare("DROP TABLE IF EXISTS account")?;
        db.execute_batch(&build_schema("CASCADE"))?;
        statement.execute([])?;
        db.execute_batch(&format!("{CREATE_ACCOUNT} INSERT INTO account VALUES (1), (2)"))
    });
    expect_sql_error(result, REFUSAL);
}

#[test]
fn drop_of_a_tree_is_refused_only_if_its_action_can_reach_another_table() {
    let create_trigger = |event| {
        format!(
            "CREATE TABLE audit (a); CREATE TRIGGER t AFTER {event} ON account BEGIN INSERT INTO audit VALUES (1); END"
        )
    };
    let label =
        "CREATE TABLE label (parent REFERENCES account (parent) ON UPDATE CASCADE); INSERT INTO label VALUES (1)";
    for (action, schema, is_refused) in [
        ("CASCADE", String::new(), false),
        ("CASCADE", create_trigger("UPDATE"), false),
        ("CASCADE", create_trigger("DELETE"), true),
        ("SET NULL", create_trigger("UPDATE"), true),
        ("SET NULL", label.to_owned(), true),
    ] {
        let tree = format!(
            "CREATE TABLE account (id INTEGER PRIMARY KEY, parent UNIQUE REFERENCES account ON DELETE {action});
             INSERT INTO account VALUES (1, NULL), (2, 1); {schema}"
        );
        let result = TestDatabase::create(&create_pool(), &tree).execute("DROP TABLE account");
        if is_refused { expect_sql_error(result, REFUSAL) } else { result.unwrap() }
    }
}

/// See `journal/bug-parent-dropped-before-child-is-refused.md`.
#[test]
#[should_panic(expected = "DROP TABLE account would change rows of")]
fn known_issue_parent_can_be_dropped_before_its_cascading_child() {
    create_ledger("CASCADE").execute("DROP TABLE account; DROP TABLE posting").unwrap();
}

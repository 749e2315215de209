//! User SQL that a virtual table runs when it flushes, or that an import compiles or runs.

use std::time::Duration;

use quirelog_sqlite::{Error, Limits};

use crate::fixture::*;
use crate::import::{create_file, import_file};

const ENDLESS_QUERY: &str = "WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s) SELECT max(n) FROM s";

const INSERT: &str = "INSERT INTO search VALUES ('rent')";

/// Each flush of `search` replaces row 10 of its shadow table, which fires a trigger with `trigger_body`.
fn create_database(trigger_body: &str) -> TestDatabase {
    let schema = format!(
        "CREATE TABLE _quirelog_journal (entry); CREATE VIRTUAL TABLE search USING fts5 (memo);
         CREATE TABLE link (id REFERENCES search_data (id) ON DELETE CASCADE); INSERT INTO link VALUES (10);
         CREATE TRIGGER flush AFTER DELETE ON link BEGIN {trigger_body}; END;"
    );
    TestDatabase::create(&create_pool(), &schema)
}

/// Flushes at the end of the user's SQL, at an engine statement's savepoint, and at the commit.
fn flush_at_each_point(database: &mut TestDatabase) -> [StepResult<()>; 3] {
    [
        database.write(|transaction| transaction.user_or_abort(|db| db.execute_batch(INSERT))),
        database
            .write(|transaction| transaction.get_engine_connection().execute_batch(&format!("{INSERT}; SAVEPOINT s"))),
        database.write(|transaction| transaction.get_engine_connection().execute_batch(INSERT)),
    ]
}

#[test]
fn trigger_that_a_flush_fires_cannot_write_an_engine_table() {
    let mut database = create_database("INSERT INTO _quirelog_journal VALUES ('forged')");
    let results = flush_at_each_point(&mut database);
    assert_eq!(database.query::<i64>("SELECT count(*) FROM _quirelog_journal"), 0, "{results:?}");
    assert!(results.iter().all(Result::is_err), "{results:?}");
}

#[test]
fn trigger_that_a_flush_fires_times_out() {
    let mut database = create_database(ENDLESS_QUERY);
    database.limits.execution_timeout = Duration::from_millis(200);
    let results = flush_at_each_point(&mut database);
    // At a savepoint, the trigger's own savepoint makes FTS5 flush within a flush, which it refuses.
    assert!(matches!(results, [Err(_), Err(_), Err(Error::Timeout(_))]), "{results:?}");
}

#[test]
fn error_in_a_flush_is_the_error_of_the_user_sql() {
    let mut database = create_database("SELECT RAISE(ABORT, 'refused')");
    let step = database.write(|transaction| {
        let result = transaction.run_application_sql(|db| db.execute_batch(INSERT));
        transaction.get_engine_connection().execute_batch("INSERT INTO _quirelog_journal VALUES ('failed')")?;
        Ok(result)
    });
    assert!(step.unwrap().is_err());
    assert_eq!(database.query::<i64>("SELECT count(*) FROM search"), 0);
    assert_eq!(database.query::<String>("SELECT entry FROM _quirelog_journal"), "failed");
}

#[test]
fn import_of_a_file_whose_schema_runs_an_endless_query_is_refused() {
    let file = create_file(&format!(
        "CREATE VIRTUAL TABLE search USING fts5 (memo); DROP TABLE search_config;
         CREATE VIEW search_config (k, v) AS SELECT 'version', ({ENDLESS_QUERY})"
    ));
    let limits = Limits { execution_timeout: Duration::from_millis(200), ..Limits::default() };
    let error = import_file(&create_pool(), &file, &limits).err();
    assert!(matches!(&error, Some(Error::InvalidDatabase(reason)) if reason.contains("timeout")), "{error:?}");
}

/// VACUUM would copy its rows, and so run the views behind it.
#[test]
fn import_of_a_virtual_table_with_a_root_page_is_refused() {
    let file = create_file(
        "CREATE VIRTUAL TABLE search USING fts5 (memo); PRAGMA writable_schema = ON;
         UPDATE sqlite_schema SET rootpage = 2 WHERE name = 'search'",
    );
    let error = import_file(&create_pool(), &file, &Limits::default()).err();
    assert!(matches!(&error, Some(Error::InvalidDatabase(reason)) if reason.contains("root page")), "{error:?}");
}

#[test]
fn statement_without_a_loop_times_out() {
    let mut database = TestDatabase::create(&create_pool(), "CREATE TABLE t AS SELECT hex(zeroblob(4000000)) AS memo");
    // Its 200,000 calls would take many minutes.
    let sql = format!("SELECT {} FROM t", vec![vec!["unicode(lower(memo))"; 200].join("+"); 1000].join(","));
    database.limits.execution_timeout = Duration::from_secs(2);
    let result = database.read(|db| query_rows(db, &sql));
    assert!(matches!(result, Err(Error::Timeout(_))), "{result:?}");
}

#[test]
fn trigger_that_a_virtual_table_fires_cannot_write_a_shadow_table() {
    let mut database = TestDatabase::create(&create_pool(), "CREATE TABLE t (a)");
    // SQLite refuses to create the trigger only if the shadow table exists already.
    let schema = "CREATE TABLE link (id REFERENCES search_content (id) ON DELETE CASCADE);
        CREATE TRIGGER g AFTER DELETE ON link BEGIN UPDATE search_content SET c0 = 'forged'; END;
        CREATE VIRTUAL TABLE search USING fts5 (memo);
        INSERT INTO search (rowid, memo) VALUES (1, 'rent'), (2, 'fee'); INSERT INTO link VALUES (1)";
    database.execute(schema).unwrap();
    // The virtual table caches the statement that fires the trigger.
    for _ in 0..2 {
        expect_sql_error(database.execute("DELETE FROM search WHERE rowid = 1"), "may not be modified");
    }
    assert_eq!(database.query::<String>("SELECT group_concat(memo) FROM search"), "rent,fee");
}

#[test]
fn loading_a_schema_times_out() {
    let tables: String = (0..2000).map(|index| format!("CREATE TABLE t{index} (a UNIQUE);")).collect();
    let mut database = TestDatabase::create(&create_pool(), &tables);
    database.limits.execution_timeout = Duration::from_micros(500);
    let mut has_opened = false;
    let result = database.write(|_| Ok(std::mem::replace(&mut has_opened, true)));
    assert!(matches!(result, Err(Error::Timeout(_))) && !has_opened, "{result:?}");
}

#[test]
fn statement_without_a_loop_or_an_allocation_times_out() {
    let mut database = TestDatabase::create(&create_pool(), "CREATE TABLE t AS SELECT hex(zeroblob(500000)) AS memo");
    database.limits.execution_timeout = Duration::from_millis(20);
    for term in ["length(memo)", "CAST(memo AS REAL)", "memo"] {
        // It takes at least 200 ms, and then overflows.
        let sum = [term; 250].join("+");
        let sql = format!("SELECT abs(CAST(0 * ({sum}) AS INTEGER) - 9223372036854775807 - 1) FROM t");
        let mut message = String::new();
        let result = database.read(|db| query_rows(db, &sql).inspect_err(|error| message = error.to_string()));
        assert!(!message.contains("integer overflow"), "the sum of {term} ran to its end");
        assert!(matches!(result, Err(Error::Timeout(_))), "{term}: {result:?}");
    }
}

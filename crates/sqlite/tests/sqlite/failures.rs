//! Rollbacks, page misses, panics and limits: none may commit part of a step or be mistaken for a SQL error.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use quirelog_format::{DatabaseState, Page, PageNumber, PageReadError, PageSource};
use quirelog_sqlite::rusqlite::{self, Connection};
use quirelog_sqlite::{ConnectionPool, Error, LimitExceeded, PoolOptions};

use crate::fixture::*;

const SCHEMA: &str = "
    CREATE TABLE t (a UNIQUE); INSERT INTO t VALUES (1);
    CREATE TABLE _quirelog_journal (entry);
    CREATE TABLE child (a REFERENCES t (a) DEFERRABLE INITIALLY DEFERRED);
    CREATE TRIGGER refuse_13 BEFORE INSERT ON t WHEN new.a = 13 BEGIN SELECT RAISE(ROLLBACK, 'no 13'); END;";
const CHILD_ROOT_PAGE: u32 = 5;
const FULL_ROLLBACKS: [&str; 2] = ["INSERT OR ROLLBACK INTO t VALUES (1)", "INSERT INTO t VALUES (13)"];
const ENDLESS_QUERY: &str = "WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s) SELECT count(*) FROM s";

fn create_database() -> TestDatabase {
    TestDatabase::create(&create_pool(), SCHEMA)
}

fn execute_ignoring_errors(db: &Connection, statements: &[&str]) -> rusqlite::Result<()> {
    statements.iter().for_each(|sql| drop(db.execute_batch(sql)));
    Ok(())
}

#[test]
fn ignored_full_rollback_fails_the_step() {
    for rollback_sql in FULL_ROLLBACKS {
        let mut database = create_database();
        let statements = [
            "INSERT INTO t VALUES (2)",
            rollback_sql,
            "INSERT INTO t VALUES (3)",
            "SAVEPOINT s; INSERT INTO t VALUES (4)",
        ];
        expect_sql_error(database.run_step(|db| execute_ignoring_errors(db, &statements)), "rolled back the whole");
        database.execute("INSERT INTO t VALUES (5)").unwrap();
        assert_eq!(database.query::<String>("SELECT group_concat(a) FROM t"), "1,5");
    }
}

#[test]
fn ignored_failure_without_a_savepoint_commits_nothing() {
    let other_failures =
        ["INSERT INTO t VALUES (1)", "INSERT INTO child VALUES (99)", "ALTER TABLE child RENAME TO _quirelog_x"];
    for failing_sql in FULL_ROLLBACKS.into_iter().chain(other_failures) {
        let mut database = create_database();
        let sql = format!("INSERT INTO t VALUES (2); {failing_sql}");
        let result = database.write(|transaction| {
            transaction.user_or_abort(|db| db.execute_batch(&sql)).unwrap_err();
            transaction.run_application_sql(|db| db.execute_batch("INSERT INTO t VALUES (3)")).unwrap_err();
            Ok(())
        });
        assert!(matches!(result, Err(Error::RolledBack)), "{failing_sql}: {result:?}");
        let insert_row = |db: &Connection| db.execute_batch("SAVEPOINT s; INSERT INTO t VALUES (4); RELEASE s");
        database.write(|transaction| transaction.user_or_abort(insert_row)).unwrap();
        assert_eq!(database.query::<String>("SELECT group_concat(a) FROM t"), "1,4");
    }
}

#[test]
fn engine_rows_commit_after_a_failed_step() {
    let other_failures =
        ["INSERT INTO t VALUES (1)", "INSERT INTO child VALUES (99)", "ALTER TABLE child RENAME TO _quirelog_x"];
    for failing_sql in FULL_ROLLBACKS.into_iter().chain(other_failures) {
        let mut database = TestDatabase::create(&create_tiny_pool(512), SCHEMA);
        let sql = format!("INSERT INTO t SELECT n + 100 FROM {}; {failing_sql}", select_integers(5000));
        database
            .write(|transaction| {
                let error = transaction.run_application_sql(|db| db.execute_batch(&sql)).unwrap_err();
                transaction
                    .get_engine_connection()
                    .execute("INSERT INTO _quirelog_journal VALUES (?)", [error.to_string()])
            })
            .unwrap();
        let sql = "SELECT (SELECT count(*) FROM t) || (SELECT count(*) FROM child) || count(*) FROM _quirelog_journal";
        assert_eq!(database.query::<String>(sql), "101", "{failing_sql}");
    }
}

#[test]
fn full_rollback_after_an_engine_write_commits_nothing() {
    let result = create_database().write(|transaction| {
        transaction.get_engine_connection().execute_batch("INSERT INTO _quirelog_journal VALUES (1)")?;
        transaction.run_application_sql(|db| db.execute_batch(FULL_ROLLBACKS[0])).unwrap_err();
        transaction.get_engine_connection().execute_batch("INSERT INTO _quirelog_journal VALUES (2)").unwrap_err();
        Ok(())
    });
    assert!(matches!(result, Err(Error::RolledBack)), "{result:?}");
}

#[test]
fn deferred_foreign_key_is_checked_at_the_end_of_the_step() {
    let mut database = create_database();
    expect_sql_error(database.execute("INSERT INTO child VALUES (2)"), "FOREIGN KEY constraint failed");
    database.execute("INSERT INTO child VALUES (2); INSERT INTO t VALUES (2)").unwrap();
}

#[test]
fn page_miss_is_reported_whatever_user_code_does_with_the_error() {
    let bodies: [fn(&Connection) -> rusqlite::Result<()>; 3] = [
        |db| db.execute_batch("SELECT * FROM child"),
        |db| {
            execute_ignoring_errors(
                db,
                &["INSERT INTO t VALUES (2)", "SELECT * FROM child", "INSERT INTO t VALUES (3)"],
            )
        },
        |db| {
            db.execute_batch("SELECT * FROM child").unwrap();
            Ok(())
        },
    ];
    let pool = create_pool();
    let mut database = TestDatabase::create(&pool, SCHEMA);
    database.snapshot.missing_numbers.insert(CHILD_ROOT_PAGE);
    for body in bodies {
        let result = database.run_step(body);
        assert!(matches!(result, Err(Error::Page(PageReadError::Miss(PageNumber(CHILD_ROOT_PAGE))))), "{result:?}");
    }
    database.snapshot.missing_numbers.clear();
    assert_eq!(database.run_step(|db| query_value::<i64>(db, "SELECT count(*) FROM t")).unwrap(), 1);
    assert_eq!(pool.opened_connection_count(), 2, "a miss must not cost the connection");
}

#[test]
fn panic_in_the_closure_leaves_the_pool_usable() {
    let mut database = create_database();
    let outcome = catch_unwind(AssertUnwindSafe(|| {
        database.run_step::<()>(|db| {
            db.execute_batch("INSERT INTO t VALUES (2)")?;
            panic!("user code failed")
        })
    }));
    assert_eq!(outcome.unwrap_err().downcast_ref::<&str>(), Some(&"user code failed"));
    database.execute("INSERT INTO t VALUES (3)").unwrap();
    assert_eq!(database.query::<String>("SELECT group_concat(a) FROM t"), "1,3");
}

#[test]
fn leaked_statement_does_not_affect_later_steps() {
    let mut database = create_database();
    database
        .run_step(|db| {
            let rows = Box::leak(Box::new(Box::leak(Box::new(db.prepare("SELECT a FROM t")?)).query([])?));
            rows.next().map(drop)
        })
        .unwrap();
    database.execute("DROP TABLE child; INSERT INTO t VALUES (2)").unwrap();
    assert_eq!(database.query::<i64>("SELECT count(*) FROM t"), 2);
}

/// Calls `before_read` when SQLite reads the `child` table.
struct HookedSource {
    snapshot: Snapshot,
    before_read: fn(),
}

impl PageSource for HookedSource {
    fn state(&self) -> DatabaseState {
        self.snapshot.state
    }

    fn read_page(&self, number: PageNumber) -> Result<Page, PageReadError> {
        if number.0 == CHILD_ROOT_PAGE {
            (self.before_read)();
        }
        self.snapshot.read_page(number)
    }
}

fn read_with_hook(database: &TestDatabase, before_read: fn()) -> StepResult<()> {
    let source = Arc::new(HookedSource { snapshot: database.snapshot.clone(), before_read });
    database.database.read(source, &database.limits, |t| {
        t.run_application_sql(|db| db.execute_batch("SELECT * FROM child; SELECT 1"))
    })
}

#[test]
fn panic_in_the_page_source_reaches_the_caller() {
    let database = create_database();
    let outcome = catch_unwind(AssertUnwindSafe(|| read_with_hook(&database, || panic!("source failed"))));
    assert_eq!(outcome.unwrap_err().downcast_ref::<&str>(), Some(&"source failed"));
}

#[test]
fn time_blocked_on_pages_is_not_execution_time() {
    let mut database = create_database();
    database.limits.execution_timeout = Duration::from_secs(1);
    read_with_hook(&database, || std::thread::sleep(Duration::from_millis(1100))).unwrap();
}

#[test]
fn time_off_the_cpu_is_not_execution_time() {
    let mut database = create_database();
    let timeout = Duration::from_millis(200);
    database.limits.execution_timeout = timeout;
    let pause_and_run = |database: &mut TestDatabase, sql| {
        database.run_step(|db| {
            std::thread::sleep(timeout * 2);
            db.execute_batch(sql)
        })
    };
    pause_and_run(&mut database, "INSERT INTO t VALUES (2)").unwrap();
    let result = pause_and_run(&mut database, ENDLESS_QUERY);
    assert!(matches!(result, Err(Error::Timeout(_))), "{result:?}");

    database.limits.inline_budget = Some(Duration::from_millis(2));
    let result = pause_and_run(&mut database, "INSERT INTO t VALUES (3)");
    assert!(matches!(result, Err(Error::InlineBudgetExceeded)), "{result:?}");
}

#[test]
fn endless_query_times_out_even_if_its_error_is_ignored() {
    let mut database = create_database();
    database.limits.execution_timeout = Duration::from_millis(20);
    let result = database.run_step(|db| execute_ignoring_errors(db, &["INSERT INTO t VALUES (2)", ENDLESS_QUERY]));
    assert!(matches!(result, Err(Error::Timeout(_))), "{result:?}");
}

#[test]
fn inline_budget_stops_long_queries_endless_loops_and_spills() {
    let mut database = TestDatabase::create(&create_tiny_pool(512), SCHEMA);
    database.limits.inline_budget = Some(Duration::from_millis(2));
    let mut results = vec![
        database.execute(ENDLESS_QUERY),
        database.run_step(|db| std::iter::repeat(()).try_for_each(|()| db.execute_batch("SELECT 1"))),
        database.run_step(|db| std::iter::repeat(()).try_for_each(|()| query_value::<i64>(db, "SELECT 1").map(drop))),
    ];
    database.limits.inline_budget = Some(Duration::MAX);
    results.push(database.execute("INSERT INTO t VALUES (randomblob(50000))"));
    assert!(results.iter().all(|result| matches!(result, Err(Error::InlineBudgetExceeded))), "{results:?}");
}

#[test]
fn database_at_its_size_limit_can_change_but_not_grow() {
    let mut database = create_database();
    database.limits.max_database_size_bytes = 4096;
    let result = database.execute("INSERT INTO t VALUES (randomblob(10000))");
    assert!(matches!(result, Err(Error::Limit(LimitExceeded::DatabaseSize { limit_bytes: 4096 }))), "{result:?}");
    database.execute("DELETE FROM t").unwrap();
}

#[test]
fn endless_sort_stops_at_the_temporary_file_limit() {
    let mut database = create_database();
    database.limits.max_database_size_bytes = 4 << 20;
    let result = database.execute(&format!("SELECT randomblob(1000) FROM {} ORDER BY 1", select_integers(1 << 40)));
    assert!(matches!(result, Err(Error::Limit(LimitExceeded::TemporaryFileSize { .. }))), "{result:?}");
}

#[test]
fn value_size_limit_applies_to_user_sql_only() {
    let mut database = create_database();
    database.limits.max_value_size_bytes = 1000;
    expect_sql_error(database.execute("INSERT INTO t VALUES (randomblob(2000))"), "too big");
    database
        .write(|t| t.get_engine_connection().execute_batch("INSERT INTO _quirelog_journal VALUES (randomblob(2000))"))
        .unwrap();
}

#[test]
fn memory_limit_stops_a_query_whose_error_is_ignored() {
    let mut database = create_database();
    database.limits.max_memory_bytes = 8 << 20;
    let sql = format!("SELECT group_concat(hex(randomblob(1000))) FROM {}", select_integers(20_000));
    let result = database.run_step(|db| execute_ignoring_errors(db, &["INSERT INTO t VALUES (2)", &sql]));
    assert!(matches!(result, Err(Error::Limit(LimitExceeded::Memory { .. }))), "{result:?}");
    assert_eq!(database.query::<i64>("SELECT count(*) FROM t"), 1);
}

#[test]
fn a_large_value_is_not_built_inline() {
    let mut database = create_database();
    let sql = "INSERT INTO t VALUES (length(randomblob(20000000)))";
    database.limits.inline_budget = Some(Duration::from_secs(3600));
    let result = database.execute(sql);
    assert!(matches!(result, Err(Error::InlineBudgetExceeded)), "{result:?}");
    database.limits.inline_budget = None;
    database.execute(sql).unwrap();
}

#[test]
fn deleted_temporary_directory_is_created_again() {
    let parent = tempfile::tempdir().unwrap();
    let temporary_directory = parent.path().join("cache/sql");
    let pool =
        ConnectionPool::new(PoolOptions { temporary_directory: temporary_directory.clone(), ..Default::default() });
    let database = TestDatabase::create(&pool, "CREATE TABLE t AS SELECT randomblob(3000000) AS a");
    assert_eq!(database.query::<i64>("SELECT length(a) FROM t"), 3_000_000);
    assert_eq!(std::os::unix::fs::MetadataExt::mode(&temporary_directory.metadata().unwrap()) & 0o777, 0o700);
}

/// Flips a bit in each of this process's open files in `directory`, and returns their number.
fn damage_temporary_files(directory: &Path) -> usize {
    let paths = fs::read_dir("/proc/self/fd").unwrap().flatten().map(|entry| entry.path());
    // Filtering ends before any open, which could reuse a listed descriptor that another thread has closed.
    let paths: Vec<_> =
        paths.filter(|path| fs::read_link(path).is_ok_and(|target| target.starts_with(directory))).collect();
    let files: Vec<_> = paths.iter().map(|path| File::options().read(true).write(true).open(path).unwrap()).collect();
    for file in &files {
        let (offset, mut byte) = (file.metadata().unwrap().len() / 2, [0]);
        file.read_exact_at(&mut byte, offset).unwrap();
        file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
    }
    files.len()
}

#[test]
fn damaged_temporary_file_fails_the_step_and_commits_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let temporary_directory = directory.path().canonicalize().unwrap();
    let options = PoolOptions { cache_size_bytes: 1 << 20, ..PoolOptions::default() };
    let pool = ConnectionPool::new(PoolOptions { temporary_directory: temporary_directory.clone(), ..options });
    let mut database = TestDatabase::create(&pool, "CREATE TABLE t (a)");
    for (before_damage, after_damage) in [
        ("INSERT INTO t VALUES (randomblob(8000000))", ""),
        ("CREATE TEMP TABLE u AS SELECT randomblob(8000000) AS a", "INSERT INTO t SELECT substr(a, -1) FROM u"),
    ] {
        let result = database.run_step(|db| {
            db.execute_batch(before_damage)?;
            assert!(damage_temporary_files(&temporary_directory) > 0);
            db.execute_batch(after_damage)
        });
        assert!(matches!(result, Err(Error::Io(_))), "{before_damage}: {result:?}");
        assert_eq!(database.query::<i64>("SELECT count(*) FROM t"), 0);
    }
}

#[test]
fn large_step_commits_without_a_usable_temporary_directory() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let pool = ConnectionPool::new(PoolOptions { temporary_directory: file.path().to_owned(), ..Default::default() });
    let database = TestDatabase::create(&pool, "CREATE TABLE t AS SELECT randomblob(3000000) AS a");
    assert_eq!(database.query::<i64>("SELECT length(a) FROM t"), 3_000_000);
}

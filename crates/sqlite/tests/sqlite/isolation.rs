//! Databases share connections, and nothing else.

use quirelog_sqlite::rusqlite::config::DbConfig;
use quirelog_sqlite::rusqlite::functions::FunctionFlags;
use quirelog_sqlite::{ConnectionPool, PoolOptions};

use crate::fixture::*;

const SCHEMA: &str = "CREATE TABLE t (a); CREATE TABLE _quirelog_journal (entry)";

fn create_pair(pool: &ConnectionPool, schema: &str) -> [TestDatabase; 2] {
    [(); 2].map(|()| TestDatabase::create(pool, schema))
}

#[test]
fn databases_with_one_schema_share_one_connection() {
    let pool = create_pool();
    let mut databases = create_pair(&pool, SCHEMA);
    let initial_count = pool.opened_connection_count();
    for round in 1..=10 {
        for (value, database) in (1..).zip(&mut databases) {
            database.execute(&format!("CREATE TABLE IF NOT EXISTS t (a); INSERT INTO t VALUES ({value})")).unwrap();
            expect_sql_error(database.execute("DELETE FROM t; SELECT missing"), "no such column");
            let sum = database.run_step(|db| query_value::<i64>(db, "SELECT sum(a) FROM t, json_each('[0]')"));
            assert_eq!(sum.unwrap(), round * value);
        }
    }
    assert_eq!(pool.opened_connection_count(), initial_count + 1);
}

#[test]
fn idle_connections_are_bounded() {
    let pool =
        ConnectionPool::new(PoolOptions { max_idle_connections: 2, schema_cache_bytes: 0, ..PoolOptions::default() });
    let databases = [0, 1, 2].map(|index| TestDatabase::create(&pool, &format!("CREATE TABLE t{index} (a)")));
    let initial_count = pool.opened_connection_count();
    for index in [0, 1, 0, 1, 2, 1, 0] {
        assert_eq!(databases[index].query::<i64>(&format!("SELECT count(*) FROM t{index}")), 0);
    }
    assert_eq!(pool.opened_connection_count(), initial_count + 4);
}

#[test]
fn one_thread_uses_the_whole_capacity_and_replaces_the_oldest_connections() {
    let pool = ConnectionPool::new(PoolOptions { max_idle_connections: 64, ..PoolOptions::default() });
    let databases: Vec<_> =
        (0..128).map(|index| TestDatabase::create(&pool, &format!("CREATE TABLE t{index} (a)"))).collect();
    let initial_count = pool.opened_connection_count();
    for group in databases.chunks(64) {
        for database in group.iter().cycle().take(3 * 64) {
            assert_eq!(database.query::<i64>("SELECT count(*) FROM sqlite_schema"), 1);
        }
    }
    assert_eq!(pool.opened_connection_count(), initial_count + 128);
}

#[test]
fn page_cache_is_kept_only_for_the_same_state() {
    let mut database = TestDatabase::create(&create_pool(), SCHEMA);
    let old_snapshot = database.snapshot.clone();
    let count_rows =
        |database: &mut TestDatabase| database.run_step(|db| query_value::<i64>(db, "SELECT count(*) FROM t"));
    database.execute("INSERT INTO t VALUES (1)").unwrap();
    database.snapshot.missing_numbers.insert(2);
    assert_eq!(count_rows(&mut database).unwrap(), 1);
    database.snapshot = old_snapshot;
    assert_eq!(count_rows(&mut database).unwrap(), 0);
}

#[test]
fn schemas_with_the_same_cookie_are_told_apart() {
    // The default is at the end of an overflow chain, under an interior page of the schema tree.
    let filler: String = (0..20).map(|index| format!("CREATE TABLE filler{index} (a);")).collect();
    let mut database = TestDatabase::create(&create_tiny_pool(512), &filler);
    let old_snapshot = database.snapshot.clone();
    for default in [1, 2] {
        database.snapshot = old_snapshot.clone();
        database.execute(&format!("CREATE TABLE t (a /* {} */ DEFAULT {default})", " ".repeat(3000))).unwrap();
        let value = database.run_step(|db| query_value::<i64>(db, "INSERT INTO t DEFAULT VALUES RETURNING a"));
        assert_eq!(value.unwrap(), default);
    }
}

#[test]
fn counters_start_at_zero_and_ignore_engine_writes() {
    const COUNTERS_SQL: &str = "SELECT last_insert_rowid() || ',' || changes() || ',' || total_changes()";
    for mut database in create_pair(&create_pool(), SCHEMA) {
        let result = database.write(|transaction| {
            transaction.get_engine_connection().execute_batch("INSERT INTO _quirelog_journal VALUES (1), (2), (3)")?;
            transaction.run_application_sql(|db| {
                assert_eq!((db.last_insert_rowid(), db.changes()), (0, 0));
                assert_eq!(query_value::<String>(db, COUNTERS_SQL)?, "0,0,0");
                db.execute_batch("INSERT INTO t VALUES (1), (2)")?;
                query_value::<String>(db, COUNTERS_SQL)
            })
        });
        assert_eq!(result.unwrap(), "2,2,2");
    }
}

#[test]
fn temp_objects_and_rolled_back_ddl_end_with_the_step() {
    let [mut first, mut second] = create_pair(&create_pool(), SCHEMA);
    for (sql, is_committed) in [
        ("CREATE TEMP TABLE u (a); INSERT INTO u VALUES (1)", true),
        ("CREATE TABLE temp.u AS SELECT 1", true),
        ("CREATE VIEW temp.u AS SELECT 1", true),
        ("SAVEPOINT s; CREATE TABLE u (a); ROLLBACK TO s; RELEASE s", true),
        ("CREATE TABLE u (a); SELECT missing", false),
    ] {
        assert_eq!(first.execute(sql).is_ok(), is_committed, "{sql}");
        expect_sql_error(second.execute("SELECT * FROM u"), "no such table");
    }
}

#[test]
fn settings_end_with_the_step() {
    let [mut first, mut second] = create_pair(&create_pool(), SCHEMA);
    for pragma in ["PRAGMA recursive_triggers", "PRAGMA defer_foreign_keys", "PRAGMA legacy_alter_table"] {
        first.execute(&format!("{pragma} = ON")).unwrap();
        assert!(!second.run_step(|db| query_value::<bool>(db, pragma)).unwrap(), "{pragma}");
        first.run_step(|db| db.prepare(&format!("{pragma} = ON")).map(drop)).unwrap();
        assert!(!second.run_step(|db| query_value::<bool>(db, pragma)).unwrap(), "{pragma}, prepared only");
    }
    first.execute("PRAGMA temp.user_version = 1").unwrap();
    assert!(!second.run_step(|db| query_value::<bool>(db, "PRAGMA temp.user_version")).unwrap());
    first.run_step(|db| db.prepare("PRAGMA foreign_keys = OFF").map(drop)).unwrap();
    assert!(second.run_step(|db| query_value::<bool>(db, "PRAGMA foreign_keys")).unwrap());
    first.run_step(|db| db.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY, false)).unwrap();
    assert!(second.run_step(|db| query_value::<bool>(db, "PRAGMA foreign_keys")).unwrap());
}

#[test]
fn registered_functions_do_not_reach_other_steps() {
    let [mut first, mut second] = create_pair(&create_pool(), SCHEMA);
    let mut register = |name: &str, argument_count| {
        first.run_step(|db| db.create_scalar_function(name, argument_count, FunctionFlags::SQLITE_UTF8, |_| Ok(99)))
    };
    for (name, argument_count) in [("abs", 1), ("abs", -1), ("ABS", 2), ("sqlite_version", -1), ("quirelog_decimal", 1)]
    {
        expect_sql_error(register(name, argument_count), "is built in");
        assert_eq!(second.run_step(|db| query_value::<i64>(db, "SELECT abs(-1)")).unwrap(), 1);
    }
    register("custom", 1).unwrap();
    expect_sql_error(second.execute("SELECT custom(1)"), "no such function: custom");
}

#[test]
fn kept_interrupt_handle_cannot_stop_a_later_step() {
    let [mut first, mut second] = create_pair(&create_pool(), SCHEMA);
    let handle = first.run_step(|db| Ok(db.get_interrupt_handle())).unwrap();
    let row_count = second.run_step(|db| {
        let mut statement = db.prepare(&format!("SELECT n FROM {}", select_integers(10)))?;
        let rows = statement.query_map([], |_| {
            handle.interrupt();
            Ok(())
        })?;
        Ok(rows.collect::<Result<Vec<_>, _>>()?.len())
    });
    assert_eq!(row_count.unwrap(), 10);
}

#[test]
fn full_text_indexes_stay_apart() {
    let mut databases = create_pair(&create_pool(), "CREATE VIRTUAL TABLE f USING fts5 (a)");
    for round in 1..=20 {
        for (word, database) in ["debit", "credit"].into_iter().zip(&mut databases) {
            database.execute(&format!("INSERT INTO f VALUES ('{word}')")).unwrap();
            expect_sql_error(
                database.execute("INSERT INTO f VALUES ('debit credit'); SELECT missing"),
                "no such column",
            );
            assert_eq!(database.query::<i64>(&format!("SELECT count(*) FROM f ('{word}')")), round);
            assert_eq!(database.query::<i64>("SELECT count(*) FROM f ('debit OR credit')"), round);
        }
    }
    for mut database in databases {
        database.execute("INSERT INTO f (f) VALUES ('integrity-check')").unwrap();
    }
}

#[test]
fn threads_share_the_pool() {
    let pool = ConnectionPool::new(PoolOptions { max_idle_connections: 2, ..PoolOptions::default() });
    std::thread::scope(|scope| {
        for value in 1..=4 {
            let mut database = TestDatabase::create(&pool, SCHEMA);
            scope.spawn(move || {
                for round in 1..=300 {
                    database.execute(&format!("INSERT INTO t VALUES ({value})")).unwrap();
                    assert_eq!(database.query::<i64>("SELECT sum(a) FROM t"), round * value);
                }
            });
        }
    });
}

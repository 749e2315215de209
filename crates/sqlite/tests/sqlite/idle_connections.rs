//! What a connection keeps between transactions, as seen in the pages that they read.

use std::sync::Arc;

use parking_lot::Mutex;
use quirelog_format::{DatabaseState, Page, PageNumber, PageReadError, PageSource};
use quirelog_sqlite::rusqlite::{self, Connection};
use quirelog_sqlite::{Database, Limits, Transaction, has_schema_object};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;

struct RecordingSource {
    snapshot: Snapshot,
    read_numbers: Mutex<Vec<u32>>,
}

impl PageSource for RecordingSource {
    fn state(&self) -> DatabaseState {
        self.snapshot.state
    }

    fn read_page(&self, number: PageNumber) -> Result<Page, PageReadError> {
        self.read_numbers.lock().push(number.0);
        self.snapshot.read_page(number)
    }
}

/// The numbers of the pages that a query with `body` reads from `snapshot`.
fn list_read_pages<T>(
    database: &Database,
    snapshot: &Snapshot,
    body: impl FnOnce(&Connection) -> rusqlite::Result<T>,
) -> Vec<u32> {
    let source = Arc::new(RecordingSource { snapshot: snapshot.clone(), read_numbers: Mutex::default() });
    database.read(source.clone(), &Limits::default(), |transaction| body(transaction.get_engine_connection())).unwrap();
    std::mem::take(&mut source.read_numbers.lock())
}

fn count_rows(connection: &Connection) -> rusqlite::Result<i64> {
    query_value(connection, "SELECT count(*) FROM t")
}

#[test]
fn connection_keeps_its_pages_only_if_it_is_used_twice_in_a_row() {
    let pool = create_pool();
    let [first, second] = ["a", "b"].map(|column| TestDatabase::create(&pool, &format!("CREATE TABLE t ({column})")));
    let run_query = |test: &TestDatabase| list_read_pages(&test.database, &test.snapshot, count_rows);
    for test in [&first, &second, &first, &second] {
        run_query(test);
    }
    let initial_count = pool.opened_connection_count();
    let read_counts = [&first, &second, &first, &first, &first, &first].map(|test| run_query(test).len());
    assert_eq!(read_counts, [2, 2, 2, 2, 0, 0]);
    assert_eq!(pool.opened_connection_count(), initial_count);
}

#[test]
fn connection_with_a_running_statement_is_not_reused() {
    let pool = create_pool();
    let test = TestDatabase::create(&pool, "CREATE TABLE t (a); INSERT INTO t VALUES (1), (2)");
    assert_eq!(test.query::<i64>("SELECT count(*) FROM t"), 2);
    let initial_count = pool.opened_connection_count();
    let leak_statement = |transaction: &mut Transaction| {
        let mut statement = transaction.get_engine_connection().prepare("SELECT a FROM t")?;
        let mut rows = statement.query([])?;
        rows.next()?;
        std::mem::forget(rows);
        std::mem::forget(statement);
        Ok::<_, rusqlite::Error>(())
    };
    test.database.read(test.get_source(), &test.limits, leak_statement).unwrap();
    assert_eq!(pool.opened_connection_count(), initial_count);
    assert_eq!(test.query::<i64>("SELECT count(*) FROM t"), 2);
    assert_eq!(pool.opened_connection_count(), initial_count + 1);
}

/// Its `sqlite_schema` has several pages, and `t` has page 2.
fn build_large_schema() -> String {
    let tables = (0..100).map(|index| format!("CREATE TABLE t{index} (a DEFAULT '{}');", "x".repeat(200)));
    format!("CREATE TABLE t (a); {}", tables.collect::<String>())
}

#[test]
fn isolated_handle_shares_the_known_schema_but_no_cached_page() {
    let mut test = TestDatabase::create(&create_pool(), &build_large_schema());
    test.execute("INSERT INTO t VALUES (1)").unwrap();
    let run_query = |database: &Database| list_read_pages(database, &test.snapshot, count_rows);
    assert_eq!(run_query(&test.database), [0; 0]);
    assert_eq!(run_query(&test.database.create_isolated_handle()), [1, 2]);
    assert_eq!(run_query(&test.database), [1, 2]);
}

#[test]
fn repeated_lookup_of_an_object_reads_no_page() {
    let pool = create_pool();
    let test = TestDatabase::create(&pool, &build_large_schema());
    let look_up_objects = |connection: &Connection| {
        assert!(has_schema_object(connection, "t99")? && !has_schema_object(connection, "T99")?);
        Ok(())
    };
    assert!(list_read_pages(&test.database, &test.snapshot, look_up_objects).len() > 4);
    assert_eq!(list_read_pages(&test.database.create_isolated_handle(), &test.snapshot, look_up_objects), [0; 0]);
}

#[test]
fn lookup_of_an_object_matches_the_schema_table_through_random_changes_and_rollbacks() {
    const NAMES: [&str; 6] = ["a", "b", "c", "d", "e", "f"];
    let check_lookup = |connection: &Connection, random: &mut ChaCha8Rng| {
        let name = *NAMES.choose(random).unwrap();
        let sql = "SELECT 1 FROM main.sqlite_schema WHERE name = ?";
        assert_eq!(has_schema_object(connection, name)?, connection.prepare(sql)?.exists([name])?, "{name}");
        Ok::<_, rusqlite::Error>(())
    };
    for seed in 0..20 {
        let (pool, mut random) = (create_pool(), ChaCha8Rng::seed_from_u64(seed));
        let mut tests = [(); 3].map(|()| TestDatabase::create(&pool, "CREATE TABLE t (a)"));
        for _ in 0..200 {
            let name = NAMES.choose(&mut random).unwrap();
            let sql = match random.random_range(0..10) {
                0 => format!("CREATE TABLE IF NOT EXISTS {name} (x)"),
                1 => format!("DROP TABLE IF EXISTS {name}"),
                2 => format!("CREATE TABLE IF NOT EXISTS {name} (x); SELECT absent"),
                3 => format!("ALTER TABLE {name} RENAME TO {}", NAMES.choose(&mut random).unwrap()),
                _ => "INSERT INTO t VALUES (1)".to_owned(),
            };
            let (is_committed, is_engine_sql) = (random.random_bool(0.8), random.random_bool(0.3));
            let result = tests[random.random_range(0..3)].write(|transaction| {
                check_lookup(transaction.get_engine_connection(), &mut random)?;
                drop(match is_engine_sql {
                    true => transaction.get_engine_connection().execute_batch(&sql),
                    false => transaction.run_application_sql(|connection| connection.execute_batch(&sql)),
                });
                check_lookup(transaction.get_engine_connection(), &mut random)?;
                if is_committed { Ok(()) } else { Err(rusqlite::Error::InvalidQuery) }
            });
            assert_eq!(result.is_ok(), is_committed, "seed {seed}, {sql}: {result:?}");
        }
    }
}

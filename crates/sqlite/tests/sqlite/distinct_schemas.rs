//! Databases that have the same tables, but their own root pages and statistics.

use quirelog_format::Page;
use quirelog_sqlite::rusqlite::Connection;
use quirelog_sqlite::{ConnectionPool, PoolOptions};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;

/// Table `t` gets a root page that depends on `index`.
fn create_migrated_database(pool: &ConnectionPool, index: usize) -> TestDatabase {
    let schema = format!(
        "CREATE TABLE document (body); INSERT INTO document VALUES (zeroblob({index} * 512));
         CREATE TABLE t (a, b); CREATE INDEX t_a ON t (a); CREATE INDEX t_b ON t (b); INSERT INTO t VALUES (0, 0);"
    );
    TestDatabase::create(pool, &schema)
}

fn create_small_pool(schema_cache_bytes: u64) -> ConnectionPool {
    let options = PoolOptions { page_size: 512, max_idle_connections: 2, schema_cache_bytes, ..PoolOptions::default() };
    ConnectionPool::new(options)
}

#[test]
fn analyzed_databases_keep_one_connection_across_writes_and_queries() {
    let pool = create_small_pool(PoolOptions::default().schema_cache_bytes);
    let mut databases: Vec<_> = (0..300).map(|index| create_migrated_database(&pool, index)).collect();
    databases.iter_mut().for_each(|database| database.execute("ANALYZE").unwrap());
    let initial_count = pool.opened_connection_count();
    for round in 1..=3 {
        for (value, database) in (1..).zip(&mut databases) {
            database.execute(&format!("INSERT INTO t VALUES ({value}, 0)")).unwrap();
            assert_eq!(database.query::<i64>("SELECT sum(a) FROM t"), round * value);
        }
    }
    assert_eq!(pool.opened_connection_count(), initial_count + databases.len());
}

#[test]
fn clones_of_an_analyzed_database_share_one_connection() {
    let pool = create_pool();
    let mut source = create_migrated_database(&pool, 0);
    source.execute("ANALYZE").unwrap();
    let initial_count = pool.opened_connection_count();
    for value in 1..=10 {
        TestDatabase::open(&pool, source.snapshot.clone()).execute(&format!("UPDATE t SET a = {value}")).unwrap();
    }
    assert_eq!(pool.opened_connection_count(), initial_count + 1);
}

#[test]
fn schema_cache_stays_within_its_memory_and_keeps_the_most_recent_connections() {
    const CAPACITY_BYTES: u64 = 2 << 20;
    let pool = create_small_pool(CAPACITY_BYTES);
    let databases: Vec<_> = (0..200).map(|index| create_migrated_database(&pool, index)).collect();
    let count_opens = |databases: &[TestDatabase]| {
        let initial_count = pool.opened_connection_count();
        for database in databases {
            assert_eq!(database.query::<i64>("SELECT count(*) FROM t"), 1);
            assert!(pool.get_schema_cache_bytes() <= CAPACITY_BYTES);
        }
        pool.opened_connection_count() - initial_count
    };
    count_opens(&databases);
    assert_eq!(count_opens(&databases[190..]), 0);
    assert_eq!(count_opens(&databases[10..20]), 10);
}

#[test]
fn database_with_a_virtual_table_leaves_no_stale_connections_in_the_schema_cache() {
    let pool = create_small_pool(u64::MAX);
    let mut database = TestDatabase::create(&pool, "CREATE VIRTUAL TABLE note USING fts5 (body)");
    let sizes_bytes: Vec<_> = (1..=40)
        .map(|row_count| {
            // The write goes through another pool, so the connection of the previous query stays at its state.
            let mut writer = TestDatabase::open(&create_pool(), database.snapshot.clone());
            writer.execute("INSERT INTO note VALUES ('paid')").unwrap();
            database.snapshot = writer.snapshot;
            assert_eq!(database.query::<i64>("SELECT count(*) FROM note ('paid')"), row_count);
            pool.get_schema_cache_bytes()
        })
        .collect();
    assert!(sizes_bytes[39] < 2 * sizes_bytes[9], "{sizes_bytes:?}");
}

fn generate_step(random: &mut ChaCha8Rng, table_count: usize) -> String {
    let table = format!("t{}", random.random_range(0..table_count));
    let [first_modulus, second_modulus] = [(); 2].map(|()| [1, 3, 1000].choose(random).unwrap());
    match random.random_range(0..8) {
        0 => "ANALYZE".to_owned(),
        1 => format!("ANALYZE {table}"),
        2 => format!("UPDATE sqlite_stat1 SET stat = '1000 {first_modulus}' WHERE idx = '{table}_a'"),
        3 => "DELETE FROM sqlite_stat4".to_owned(),
        4 => format!("DELETE FROM {table} WHERE rowid % 3 = 0"),
        _ => {
            let numbers = select_integers(random.random_range(1..80));
            format!("INSERT INTO {table} SELECT n * 7 % {first_modulus}, n * 11 % {second_modulus} FROM {numbers}")
        }
    }
}

/// The order of the rows, like the plan, depends on the statistics.
fn assert_matches_plain_sqlite(database: &mut TestDatabase, table_count: usize, description: &str) {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, database.snapshot.pages.iter().map(Page::to_vec).collect::<Vec<_>>().concat()).unwrap();
    let reference = Connection::open(&file).unwrap();
    for index in 0..table_count {
        let query = format!("SELECT rowid, a, b FROM t{index} WHERE a IN (0, 1, 7) AND b IN (0, 2, 11)");
        for sql in [format!("EXPLAIN QUERY PLAN {query}"), query] {
            let expected_rows = query_rows(&reference, &sql).unwrap();
            assert_eq!(database.read(|db| query_rows(db, &sql)).unwrap(), expected_rows, "{description}: {sql}");
            assert_eq!(database.run_step(|db| query_rows(db, &sql)).unwrap(), expected_rows, "{description}: {sql}");
        }
    }
}

#[test]
fn random_root_pages_and_statistics_give_the_plans_and_rows_of_plain_sqlite() {
    for seed in 0..12 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (pool, table_count) = (create_small_pool(u64::MAX), random.random_range(1..6));
        let encoding = ["UTF-8", "UTF-16le", "UTF-16be"][seed as usize % 3];
        let mut databases = [(); 4].map(|()| {
            let mut schema = format!("PRAGMA encoding = '{encoding}'; CREATE TABLE document (body);");
            for index in 0..table_count {
                // Some databases get equal root pages, so that only their statistics tell them apart.
                let size_bytes = if random.random_bool(0.15) { 2000 } else { 0 };
                schema += &format!(
                    "INSERT INTO document VALUES (zeroblob({size_bytes})); CREATE TABLE t{index} (a, b);
                     CREATE INDEX t{index}_a ON t{index} (a); CREATE INDEX t{index}_b ON t{index} (b);"
                );
            }
            TestDatabase::create(&pool, &format!("{schema} ANALYZE"))
        });
        for step_index in 0..60 {
            let database = &mut databases[random.random_range(0..4)];
            let sql = generate_step(&mut random, table_count);
            database.execute(&sql).unwrap();
            assert_matches_plain_sqlite(database, table_count, &format!("seed {seed}, step {step_index}, {sql}"));
        }
    }
}

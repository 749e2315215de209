//! Write sets. `Snapshot::apply` checks the checksum, the previous pages and the absence of gaps in each.

use std::sync::Arc;

use quirelog_format::{Checksum, DatabaseState, Page, PageNumber, PageReadError, PageSource, WriteSet, WrittenPages};
use quirelog_sqlite::rusqlite::Error;
use quirelog_sqlite::{ConnectionPool, Limits, PoolOptions};

use crate::fixture::*;

fn capture(database: &TestDatabase, sql: &str) -> Option<WriteSet> {
    let source = database.get_source();
    database
        .database
        .write(source, &database.limits, |transaction| transaction.run_application_sql(|db| db.execute_batch(sql)))
        .unwrap()
        .1
}

#[test]
fn one_row_update_writes_one_page() {
    let database = TestDatabase::create(&create_pool(), "CREATE TABLE t (a); INSERT INTO t VALUES (5)");
    let WrittenPages::Memory(writes) = capture(&database, "UPDATE t SET a = 6").unwrap().pages else {
        panic!("spilled")
    };
    assert_eq!(writes.iter().map(|write| write.after.number()).collect::<Vec<_>>(), [PageNumber(2)]);
}

#[test]
fn transaction_without_net_change_has_no_write_set() {
    let database = TestDatabase::create(&create_pool(), "CREATE TABLE t (a); INSERT INTO t VALUES (5)");
    for sql in
        ["SELECT 1", "UPDATE t SET a = 6; UPDATE t SET a = 5", "SAVEPOINT s; DELETE FROM t; ROLLBACK TO s; RELEASE s"]
    {
        assert!(capture(&database, sql).is_none(), "{sql}");
    }
}

#[test]
fn pages_allocated_and_freed_in_one_transaction_are_zeros() {
    let mut database = TestDatabase::create(&create_pool(), "CREATE TABLE t (a)");
    // SQLite skips writing freed pages only outside a savepoint, and `user` always opens one.
    let sql = "INSERT INTO t VALUES (randomblob(200000)); DELETE FROM t WHERE rowid = 1";
    database.write(|transaction| transaction.get_engine_connection().execute_batch(sql)).unwrap();
    let zero_page_count =
        database.snapshot.pages.iter().filter(|page| page.to_bytes().iter().all(|byte| *byte == 0)).count();
    assert!(zero_page_count > 40, "zero_page_count is {zero_page_count}");
    database.snapshot.dump_as_file();
}

#[test]
fn large_transaction_spills_and_vacuum_shrinks_it_at_every_page_size() {
    for page_size in (9..=16).map(|exponent| 1 << exponent) {
        let mut database =
            TestDatabase::create(&create_tiny_pool(page_size), "CREATE TABLE t (a INTEGER PRIMARY KEY, b)");
        let insert_sql =
            format!("INSERT INTO t SELECT NULL, randomblob({}) FROM {}", page_size / 4, select_integers(200));
        let write_set = capture(&database, &insert_sql).unwrap();
        assert!(matches!(write_set.pages, WrittenPages::Spilled(_)));
        database.snapshot.apply(write_set);
        assert_eq!(database.snapshot.state.page_size, page_size);

        database.execute("DELETE FROM t WHERE a > 2").unwrap();
        assert!(database.snapshot.state.page_count > 50);
        database.vacuum();
        assert_eq!(database.snapshot.state.page_count, 2);
        database.execute(&insert_sql).unwrap();
        assert_eq!(database.snapshot.dump_as_file(), database.read(dump_database).unwrap());
        assert_eq!(database.query::<i64>("SELECT count(*) FROM t"), 202);
    }
}

#[test]
fn vacuum_shrinks_a_database_that_stays_above_the_size_limit() {
    let mut database = TestDatabase::create(&create_pool(), "CREATE TABLE t (a INTEGER PRIMARY KEY, b)");
    database.execute(&format!("INSERT INTO t SELECT NULL, randomblob(3000) FROM {}", select_integers(100))).unwrap();
    database.execute("DELETE FROM t WHERE a > 50").unwrap();
    database.limits.max_database_size_bytes = 10 * 4096;
    database.vacuum();
    assert_eq!(database.snapshot.state.page_count, 52);
    assert_eq!(database.query::<i64>("SELECT count(*) FROM t"), 50);
}

#[test]
fn large_sort_and_index_build_run_within_a_small_memory_limit() {
    let directory = tempfile::tempdir().unwrap();
    let temporary_directory = directory.path().to_owned();
    let pool =
        ConnectionPool::new(PoolOptions { cache_size_bytes: 1 << 20, temporary_directory, ..PoolOptions::default() });
    let mut database = TestDatabase::create(&pool, "CREATE TABLE t (a)");
    database.limits.max_memory_bytes = 8 << 20;
    database.execute(&format!("INSERT INTO t SELECT randomblob(500) FROM {}", select_integers(40_000))).unwrap();
    assert_eq!(database.query::<i64>("SELECT count(*) FROM (SELECT a FROM t GROUP BY a)"), 40_000);
    database
        .execute("SAVEPOINT s; UPDATE t SET a = 0; ROLLBACK TO s; RELEASE s; CREATE UNIQUE INDEX i ON t (a)")
        .unwrap();
    assert_eq!(database.query::<String>("PRAGMA integrity_check"), "ok");
    assert_eq!(std::fs::read_dir(&directory).unwrap().count(), 0);
}

/// A small database followed by unreferenced zero pages, which cost no memory.
struct PaddedSource {
    state: DatabaseState,
    pages: Vec<Page>,
    zeros: bytes::Bytes,
}

impl PageSource for PaddedSource {
    fn state(&self) -> DatabaseState {
        self.state
    }

    fn read_page(&self, number: PageNumber) -> Result<Page, PageReadError> {
        let page = self.pages.iter().rfind(|page| page.number() == number);
        Ok(page.cloned().unwrap_or_else(|| Page::new(number, self.zeros.clone())))
    }
}

impl PaddedSource {
    fn compute_checksum(&self) -> Checksum {
        (1..=self.state.page_count)
            .fold(Checksum(0), |sum, number| sum ^ self.read_page(PageNumber(number)).unwrap().hash())
    }

    fn apply(&self, write_set: WriteSet) -> Self {
        let WrittenPages::Memory(writes) = write_set.pages else { panic!("spilled") };
        let pages = self.pages.iter().cloned().chain(writes.into_iter().map(|write| write.after)).collect();
        let state = DatabaseState { page_count: write_set.page_count, checksum: write_set.checksum, ..self.state };
        let source = Self { state, pages, zeros: self.zeros.clone() };
        assert_eq!(source.compute_checksum(), state.checksum);
        source
    }
}

#[test]
fn database_crosses_the_lock_byte_page_in_both_directions() {
    const LOCK_BYTE_PAGE: u32 = (1 << 30) / 65536 + 1;
    let pool = ConnectionPool::new(PoolOptions { page_size: 65536, ..PoolOptions::default() });
    let TestDatabase { database, snapshot: Snapshot { mut state, mut pages, .. }, .. } =
        TestDatabase::create(&pool, "CREATE TABLE t (a)");
    state.page_count = LOCK_BYTE_PAGE - 2;
    let mut first_page = pages[0].to_vec();
    first_page[28..32].copy_from_slice(&state.page_count.to_be_bytes());
    pages[0] = Page::new(PageNumber(1), first_page.into());
    let mut source = PaddedSource { state, pages, zeros: vec![0; 65536].into() };
    source.state.checksum = source.compute_checksum();
    let (source, limits, value) = (Arc::new(source), Limits::default(), vec![7_u8; 300_000]);

    let (_, write_set) = database
        .write(source.clone(), &limits, |t| {
            t.run_application_sql(|db| db.execute("INSERT INTO t VALUES (?)", [&value]))
        })
        .unwrap();
    let grown = Arc::new(source.apply(write_set.unwrap()));
    assert!(grown.state.page_count > LOCK_BYTE_PAGE);
    assert!(grown.pages.contains(&Page::new(PageNumber(LOCK_BYTE_PAGE), source.zeros.clone())));

    let shrunk = Arc::new(grown.apply(database.vacuum(grown.clone(), &limits).unwrap().unwrap()));
    assert!(shrunk.state.page_count < 10);
    let stored: Vec<u8> =
        database.read(shrunk, &limits, |t| t.run_application_sql(|db| query_value(db, "SELECT a FROM t"))).unwrap();
    assert_eq!(stored, value);
}

#[test]
fn rolled_back_rows_leave_no_bytes_in_free_pages() {
    const INSERT: &str = "INSERT INTO t VALUES (replace(hex(zeroblob(20000)), '00', 'dra' || 'ft'))";
    let failing_insert = format!("{INSERT}, (NULL)");
    for (pool, auto_vacuum) in [(create_pool(), 0), (create_tiny_pool(512), 0), (create_tiny_pool(512), 2)] {
        let schema = "CREATE TABLE t (a NOT NULL); INSERT INTO t VALUES (zeroblob(300000)); DELETE FROM t";
        let file = crate::import::create_file(&format!(
            "PRAGMA page_size = 512; PRAGMA auto_vacuum = {auto_vacuum}; {schema}"
        ));
        let snapshot = crate::import::import_file(&pool, &file, &Limits::default()).unwrap().snapshot;
        for rollback in ["savepoint", "statement", "step"] {
            let mut database = TestDatabase::open(&pool, snapshot.clone());
            let result = database.write(|transaction| {
                match rollback {
                    "savepoint" => transaction.run_application_sql(|db| {
                        db.execute_batch(&format!("SAVEPOINT s; {INSERT}; ROLLBACK TO s; RELEASE s"))
                    })?,
                    "statement" => transaction
                        .run_application_sql(|db| Ok::<_, Error>(db.execute_batch(&failing_insert).is_err()))
                        .map(drop)?,
                    _ => drop(
                        transaction
                            .run_application_sql(|db| db.execute_batch(&format!("{INSERT}; SELECT missing")))
                            .unwrap_err(),
                    ),
                }
                transaction
                    .get_engine_connection()
                    .execute_batch("INSERT INTO _quirelog_journal VALUES (zeroblob(2000))")
            });
            result.unwrap();
            let has_text = |page: &Page| page.to_vec().windows(5).any(|bytes| bytes == b"draft");
            assert!(!database.snapshot.pages.iter().any(has_text), "{rollback}, auto_vacuum {auto_vacuum}");
            database.execute(INSERT).unwrap();
            assert_eq!(database.snapshot.dump_as_file(), database.read(dump_database).unwrap());
        }
    }
}

#[test]
fn vacuum_removes_a_deleted_key_from_the_statistics() {
    let schema = "CREATE TABLE customer (email UNIQUE); INSERT INTO customer VALUES ('erased@example.com'), ('kept')";
    let mut database = TestDatabase::create(&create_pool(), schema);
    database.execute("ANALYZE").unwrap();
    database.execute("DELETE FROM customer WHERE email != 'kept'").unwrap();
    let has_key = |database: &TestDatabase| {
        database.snapshot.pages.iter().any(|page| memchr::memmem::find(&page.to_bytes(), b"erased@").is_some())
    };
    assert!(has_key(&database));
    database.vacuum();
    assert!(!has_key(&database));
    assert_eq!(database.query::<i64>("SELECT count(*) FROM sqlite_stat1"), 1);
}

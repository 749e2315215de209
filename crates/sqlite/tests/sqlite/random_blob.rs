//! The engine's `randomblob`.

use std::sync::mpsc;
use std::time::Duration;

use quirelog_sqlite::rusqlite::{Connection, ffi};

use crate::fixture::*;

#[test]
fn random_blobs_differ_and_have_the_sizes_that_sqlite_gives_them() {
    let schema = "CREATE TABLE t (a, id DEFAULT (randomblob(16))); INSERT INTO t (a) VALUES (1), (2)";
    let database = TestDatabase::create(&create_pool(), schema);
    assert_eq!(database.query::<i64>("SELECT count(DISTINCT id) FROM t"), 2);
    let sql = "SELECT length(randomblob(column1)) FROM (VALUES (NULL), (-5), (0), (2.9), ('7'), ('x'), (100000))";
    let expected = query_rows(&Connection::open_in_memory().unwrap(), sql).unwrap();
    assert_eq!(database.read(|db| query_rows(db, sql)).unwrap(), expected);
}

#[test]
#[allow(unsafe_code)]
fn random_blob_does_not_take_the_mutex_that_write_transactions_need() {
    let database = TestDatabase::create(&create_pool(), "CREATE TABLE t (a)");
    let query_length = || database.query::<i64>("SELECT length(randomblob(1000))");
    query_length();
    let (sender, receiver) = mpsc::channel();
    // SAFETY: the mutex is static, and this thread leaves it after entering it once.
    let result = std::thread::scope(|scope| unsafe {
        let mutex = ffi::sqlite3_mutex_alloc(ffi::SQLITE_MUTEX_STATIC_PRNG);
        ffi::sqlite3_mutex_enter(mutex);
        scope.spawn(move || sender.send(query_length()));
        let result = receiver.recv_timeout(Duration::from_secs(30));
        ffi::sqlite3_mutex_leave(mutex);
        result
    });
    assert_eq!(result, Ok(1000));
}

//! Transactions that stay open between calls.

use std::thread;

use quirelog_sqlite::{Error, SuspendedTransaction, reserve_transaction_memory};

use crate::fixture::*;

const INSERT: &str = "INSERT INTO item VALUES (1)";

fn begin_transaction(test: &TestDatabase) -> SuspendedTransaction {
    test.database.begin_suspended(test.get_source(), &test.limits, false, 0).unwrap()
}

fn execute_on_new_thread(test: &TestDatabase, transaction: SuspendedTransaction, sql: &str) -> SuspendedTransaction {
    let (source, limits) = (test.get_source(), test.limits);
    let resume =
        move || transaction.resume(source, &limits, |application| application.get_connection().execute_batch(sql));
    let (transaction, result) = thread::scope(|scope| scope.spawn(resume).join()).unwrap().unwrap();
    result.map(|()| transaction).unwrap()
}

#[test]
fn transaction_moves_between_threads_and_returns_its_connection_without_its_writes() {
    let pool = create_pool();
    let mut test = TestDatabase::create(&pool, "CREATE TABLE item(value)");
    test.execute(INSERT).unwrap();
    let opened_count = pool.opened_connection_count();
    for (is_committed, expected_row_count) in [(false, 1), (true, 3), (false, 3)] {
        let mut transaction = begin_transaction(&test);
        for sql in [INSERT, "SAVEPOINT open_point", INSERT] {
            transaction = execute_on_new_thread(&test, transaction, sql);
        }
        if is_committed {
            let source = test.get_source();
            let commit =
                test.database.commit_suspended(transaction, source, &test.limits, |_| Ok(()), |_, result| result);
            let ((), write_set) = commit.map_err(|error: Error<rusqlite::Error>| error.to_string()).unwrap();
            test.snapshot.apply(write_set.unwrap());
        } else {
            drop(transaction);
        }
        assert_eq!(test.query::<i64>("SELECT count(*) FROM item"), expected_row_count);
    }
    assert_eq!(pool.opened_connection_count(), opened_count);
}

#[test]
fn memory_of_a_transaction_counts_its_pages_but_not_its_results() {
    let test = TestDatabase::create(&create_pool(), "CREATE TABLE item(value)");
    let reserve_result = |_: &quirelog_sqlite::ApplicationSql<'_>| reserve_transaction_memory(4 << 20).unwrap();
    let (transaction, ()) = begin_transaction(&test).resume(test.get_source(), &test.limits, reserve_result).unwrap();
    assert!(transaction.get_memory_bytes() < 512 << 10);
    let transaction = execute_on_new_thread(&test, transaction, "INSERT INTO item VALUES (zeroblob(2000000))");
    assert!(transaction.get_memory_bytes() > 1 << 20);
}

const FOREIGN_KEY_SCHEMA: &str = "CREATE TABLE parent(id TEXT PRIMARY KEY) WITHOUT ROWID;
    CREATE TABLE child(id REFERENCES parent); CREATE TABLE item(value)";

#[test]
fn rolled_back_transaction_leaves_no_changed_keys_for_the_next_step_of_its_connection() {
    let pool = create_pool();
    let [mut first, mut second] = [0; 2].map(|_| TestDatabase::create(&pool, FOREIGN_KEY_SCHEMA));
    first.execute("INSERT INTO parent VALUES ('a')").unwrap();
    second.execute("INSERT INTO parent VALUES ('b'); INSERT INTO child VALUES ('b')").unwrap();
    let child_page_number = second.query("SELECT rootpage FROM sqlite_schema WHERE name = 'child'");
    second.snapshot.missing_numbers.insert(child_page_number);
    drop(execute_on_new_thread(&first, begin_transaction(&first), "DELETE FROM parent"));
    // A check of the deleted key would read the page.
    second.execute(INSERT).unwrap();
}

#[test]
fn memory_of_a_transaction_counts_its_changed_keys() {
    let mut test = TestDatabase::create(&create_pool(), FOREIGN_KEY_SCHEMA);
    test.execute("INSERT INTO parent VALUES (hex(zeroblob(50000)))").unwrap();
    let mut transaction = begin_transaction(&test);
    for _ in 0..100 {
        transaction = execute_on_new_thread(&test, transaction, "UPDATE parent SET id = hex(randomblob(50000))");
    }
    assert!(transaction.get_memory_bytes() > 10_000_000, "{}", transaction.get_memory_bytes());
}

//! Closures that retry after any SQL error, and so ignore their interruption.

use std::time::Duration;

use quirelog_sqlite::Error;
use quirelog_sqlite::rusqlite::{self, Connection};

use crate::fixture::*;
use crate::orphan_rows::remove_root_page;

const MAX_ATTEMPT_COUNT: i64 = 100_000;
const INSERT: &str = "INSERT INTO invoice (number) VALUES (?)";
const INSERT_RETURNING: &str = "INSERT INTO invoice (number) VALUES (?) RETURNING id";
const UPDATE: &str = "UPDATE invoice SET number = ? WHERE id = 0";

/// The numbers up to 2,000 are taken.
fn create_invoices() -> TestDatabase {
    let schema = format!(
        "CREATE TABLE invoice (id INTEGER PRIMARY KEY, number UNIQUE); CREATE TABLE audit (memo);
         INSERT INTO invoice SELECT n, n FROM {}; INSERT INTO invoice VALUES (0, 0)",
        select_integers(2000)
    );
    TestDatabase::create(&create_pool(), &schema)
}

/// Returns the first number for which `attempt` succeeds.
fn retry_numbers(mut attempt: impl FnMut(i64) -> rusqlite::Result<usize>) -> Option<i64> {
    (1..MAX_ATTEMPT_COUNT).find(|number| attempt(*number).is_ok())
}

fn insert_returning(db: &Connection, number: i64) -> rusqlite::Result<usize> {
    db.query_row(INSERT_RETURNING, [number], |_| Ok(1))
}

/// Runs `find_number` after each kind of interruption in `interrupt_steps`, and then again without one.
fn check_loop_ends(interrupt_steps: &[fn(&mut TestDatabase)], find_number: impl Fn(&Connection) -> Option<i64>) {
    for (index, interrupt_step) in interrupt_steps.iter().enumerate() {
        let mut database = create_invoices();
        let (snapshot, limits, mut number) = (database.snapshot.clone(), database.limits, None);
        interrupt_step(&mut database);
        let mut result = Ok(());
        // On a loaded machine, the inline budget can end before the closure starts.
        while number.is_none() {
            result = database.run_step(|db| {
                _ = db.execute("INSERT INTO audit VALUES ('first')", []);
                _ = query_value::<i64>(
                    db,
                    &format!("SELECT max(n) FROM {} CROSS JOIN invoice", select_integers(1 << 60)),
                );
                number = Some(find_number(db));
                Ok(())
            });
        }
        assert!(number.flatten().is_some(), "the closure was not stopped by interruption {index}");
        assert!(matches!(result, Err(Error::Page(_) | Error::InlineBudgetExceeded | Error::Timeout(_))), "{result:?}");

        (database.snapshot, database.limits) = (snapshot, limits);
        assert_eq!(database.run_step(|db| Ok(find_number(db))).unwrap(), Some(2001));
        assert_eq!(database.query::<i64>("SELECT count(*) FROM invoice WHERE number = 2001"), 1);
    }
}

fn remove_invoice_page(database: &mut TestDatabase) {
    remove_root_page(database, "invoice");
}

fn set_inline_budget(database: &mut TestDatabase) {
    database.limits.inline_budget = Some(Duration::from_millis(20));
}

fn shorten_timeout(database: &mut TestDatabase) {
    database.limits.execution_timeout = Duration::from_millis(50);
}

#[test]
fn closure_that_ignores_every_error_stops_after_an_interruption() {
    let interruptions = [remove_invoice_page, set_inline_budget, shorten_timeout];
    for sql in [INSERT, UPDATE] {
        check_loop_ends(&interruptions, |db| retry_numbers(|number| db.execute(sql, [number])));
        check_loop_ends(&interruptions, |db| retry_numbers(|number| db.prepare_cached(sql)?.execute([number])));
    }
    check_loop_ends(&interruptions[1..], |db| retry_numbers(|number| insert_returning(db, number)));
    check_loop_ends(&interruptions[..1], |db| {
        let mut statement = (0..MAX_ATTEMPT_COUNT).find_map(|_| db.prepare(INSERT).ok())?;
        retry_numbers(|number| statement.execute([number]))
    });
}

#[test]
fn loop_that_ends_at_an_error_still_ends_after_a_retry_loop() {
    let (mut database, mut has_ended) = (create_invoices(), false);
    remove_invoice_page(&mut database);
    let result = database.run_step(|db| {
        retry_numbers(|number| db.execute(INSERT, [number]));
        let mut statement = db.prepare("INSERT OR IGNORE INTO invoice (number) VALUES (?)")?;
        has_ended = (1..MAX_ATTEMPT_COUNT).any(|number| statement.execute([number]) != Ok(0));
        Ok(())
    });
    assert!(has_ended && matches!(result, Err(Error::Page(_))), "{result:?}");
}

/// See `journal/bug-closure-ignores-interruption.md`.
#[test]
#[should_panic(expected = "the closure was not stopped")]
fn known_issue_closure_that_retries_until_it_reads_a_row_stops_after_a_page_miss() {
    check_loop_ends(&[remove_invoice_page], |db| retry_numbers(|number| insert_returning(db, number)));
}

//! Ends a closure that retries after any SQL error, although its transaction has failed.
//!
//! A callback cannot unwind through SQLite, so only a statement's result can end a loop. Some loops end at an error and
//! others at a success, so the statements of such a closure alternate between both. The transaction is discarded anyway.

use std::cell::Cell;

/// A closure that returns its errors never leaves the first mode.
const STATEMENT_COUNT_PER_MODE: u32 = 100;

/// What happens to a statement after the transaction has failed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum FailureMode {
    Fail,
    /// It runs until it needs a missing page or reaches the progress handler. It may commit to the overlay.
    Run,
    /// Like `Run`, but it inserts no row, updates no column and reads NULL, so that a write needs no page of its table.
    Skip,
}

/// Counts the statements that user code has attempted since the transaction failed.
#[derive(Default)]
pub(crate) struct FailedStatementCounter(Cell<u32>);

impl FailedStatementCounter {
    pub fn reset(&self) {
        self.0.set(0);
    }

    pub fn get_mode(&self) -> FailureMode {
        [FailureMode::Fail, FailureMode::Run, FailureMode::Skip][(self.0.get() / STATEMENT_COUNT_PER_MODE % 3) as usize]
    }

    /// Returns true if the mode has changed. The caller must then expire all prepared statements.
    pub fn count_statement(&self) -> bool {
        self.0.update(|count| count.wrapping_add(1));
        self.0.get().is_multiple_of(STATEMENT_COUNT_PER_MODE)
    }
}

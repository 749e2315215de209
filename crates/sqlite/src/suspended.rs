//! A transaction that stays open between calls, without a thread.
//!
//! It owns a connection that is in the middle of one step's application SQL. Each call may come from another thread, and
//! has its own page source, timer and memory budget. A call that fails ends the transaction.

use std::convert::Infallible;
use std::sync::Arc;

use quirelog_format::{PageSource, WriteSet};
use rusqlite::Connection;

use crate::connection::{Access, PooledConnection, Request, StateKey};
use crate::error::Failure;
use crate::ffi::{Handle, run_on_sql_stack, run_with_allocation_check};
use crate::memory_budget::MemoryBudget;
use crate::random::RandomSeed;
use crate::transaction::SuspendedStep;
use crate::{ConnectionPool, Database, Error, Limits, Transaction};

/// Dropping it rolls it back.
pub struct SuspendedTransaction {
    pool: ConnectionPool,
    /// `None` during a call, and once the transaction has ended.
    connection: Option<Box<PooledConnection>>,
    access: Access,
    state: StateKey,
    step: SuspendedStep,
    memory_bytes: i64,
}

/// The sandboxed connection of a `SuspendedTransaction`, during one call.
pub struct ApplicationSql<'a>(pub(crate) &'a Handle);

impl ApplicationSql<'_> {
    pub fn get_connection(&self) -> &Connection {
        self.0.get_application_connection()
    }

    /// Makes the next values of `random()` and `randomblob()` a function of `seed`.
    pub fn set_random_seed(&self, seed: RandomSeed) {
        self.0.context().random.set_seed(Some(seed));
    }

    /// See `Transaction::take_denial_reason`.
    pub fn take_denial_reason(&self) -> Option<String> {
        self.0.context().sandbox.denial_reason.take()
    }

    /// Whether a statement has rolled back the whole transaction.
    pub fn is_rolled_back(&self) -> bool {
        self.0.context().is_rolled_back.get()
    }

    /// Whether a statement that can write has run, even if it changed nothing.
    pub fn has_written(&self) -> bool {
        self.0.has_written()
    }

    /// As `has_written`, but a write to a TEMP table does not count.
    pub fn has_written_main(&self) -> bool {
        self.0.has_written_main()
    }
}

impl Database {
    /// Begins a transaction on the state of `source`, in which SQL's `'now'` is the Unix time `time_ms`. Every later call
    /// must pass a source of the same state.
    pub fn begin_suspended(
        &self,
        source: Arc<dyn PageSource>,
        limits: &Limits,
        is_read_only: bool,
        time_ms: u64,
    ) -> Result<SuspendedTransaction, Error<Infallible>> {
        let access = if is_read_only { Access::Read } else { Access::Write };
        let begin = || {
            let request = self.create_request(source.clone(), limits, access)?;
            let Request { state, schema, .. } = request;
            let connection = self.pool.acquire_connection(&request)?;
            connection.attach_request(request);
            connection.get_context().fixed_time_ms.set(Some(time_ms));
            self.record_schema([state; 2], schema);
            let (pool, connection, step) = (self.pool.clone(), Some(connection), SuspendedStep::default());
            Ok(SuspendedTransaction { pool, connection, access, state, step, memory_bytes: 0 })
        };
        let mut transaction = run_on_sql_stack(begin).map_err(Error::Io).flatten()?;
        let step = transaction.run_call(source, limits, |connection| {
            connection.begin(access)?;
            let step = connection.run_body(|transaction| transaction.begin_suspended_step());
            step.map_err(|error| error.replace_body(Error::Sqlite))
        })?;
        transaction.step = step;
        Ok(transaction)
    }

    /// Runs `application_sql` as the last call of `transaction`, and ends the step's application SQL as
    /// `Transaction::run_application_sql` does, except that it releases open savepoints. `body` gets that result, and then
    /// the transaction commits as in `write`.
    pub fn commit_suspended<A, AE: From<rusqlite::Error>, T, E>(
        &self,
        mut transaction: SuspendedTransaction,
        source: Arc<dyn PageSource>,
        limits: &Limits,
        application_sql: impl FnOnce(&ApplicationSql<'_>) -> Result<A, AE>,
        body: impl FnOnce(&mut Transaction<'_>, Result<A, AE>) -> Result<T, E>,
    ) -> Result<(T, Option<WriteSet>), Error<E>> {
        let SuspendedTransaction { access, state, step, .. } = transaction;
        let mut connection = transaction.take_connection();
        let commit = || {
            connection.get_context().resume_source(source, limits);
            let result = connection.run_to_end(access, state, limits, |connection| {
                connection.run_body(|transaction| {
                    let result = transaction.finish_suspended_step(step, application_sql);
                    body(transaction, result)
                })
            });
            self.release_connection(connection, state, &result);
            result
        };
        run_on_sql_stack(commit).map_err(Error::Io)?
    }
}

impl SuspendedTransaction {
    /// Continues the step's application SQL. A failed statement is not an error here.
    pub fn resume<T>(
        mut self,
        source: Arc<dyn PageSource>,
        limits: &Limits,
        body: impl FnOnce(&ApplicationSql<'_>) -> T,
    ) -> Result<(Self, T), Error<Infallible>> {
        let run_body = |connection: &PooledConnection| {
            // As an `Ok`, the value would be lost if a statement has rolled back the transaction.
            let Err(error) = connection.run_body(|transaction| Err::<Infallible, _>(transaction.resume_sandbox(body)));
            match error {
                Error::Body(value) => Ok(value),
                failure => Err(failure.replace_body(|_| unreachable!("the previous arm takes the value"))),
            }
        };
        self.run_call(source, limits, run_body).map(|value| (self, value))
    }

    /// What SQLite has allocated for the transaction so far, and the record of its changes.
    pub fn get_memory_bytes(&self) -> usize {
        let get_record_bytes =
            |connection: &PooledConnection| connection.get_context().sandbox.observer.get_size_bytes();
        self.memory_bytes.max(0) as usize + self.connection.as_deref().map_or(0, get_record_bytes)
    }

    /// The rest of its memory, which depends on the session and the machine: the parsed schema, and the temporary files that
    /// their disk has refused.
    pub fn get_overhead_bytes(&self) -> usize {
        self.connection.as_deref().map_or(0, PooledConnection::get_overhead_bytes)
    }

    fn take_connection(&mut self) -> Box<PooledConnection> {
        self.connection.take().expect("a transaction is not used after a failed call")
    }

    fn run_call<T>(
        &mut self,
        source: Arc<dyn PageSource>,
        limits: &Limits,
        call: impl FnOnce(&PooledConnection) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        let mut connection = self.take_connection();
        let run = || {
            let budget = MemoryBudget::start(limits);
            let context = connection.get_context();
            context.resume_source(source, limits);
            let result = run_with_allocation_check(context, || call(&connection));
            if let Err(failure) = &result {
                self.roll_back(connection, failure, budget);
                return result;
            }
            context.suspend_source();
            connection.add_retained_bytes(budget.get_sqlite_bytes());
            self.memory_bytes += budget.get_sqlite_bytes();
            self.connection = Some(connection);
            result
        };
        run_on_sql_stack(run).map_err(Error::Io)?
    }

    fn roll_back<E>(&self, mut connection: Box<PooledConnection>, cause: &Error<E>, budget: MemoryBudget) {
        connection.discard_step();
        connection.clean_up(self.access, self.state, Err(cause), budget);
        if connection.is_reusable {
            self.pool.release_connection(connection);
        }
    }
}

impl Drop for SuspendedTransaction {
    fn drop(&mut self) {
        if let Some(connection) = self.connection.take() {
            self.roll_back(connection, &Error::Body(()), MemoryBudget::start_unlimited());
        }
    }
}

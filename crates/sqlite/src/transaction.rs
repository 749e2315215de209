//! A running transaction, as the engine's closure sees it.

use std::time::Duration;

use rusqlite::{Connection, ffi};

use crate::connection::SchemaProperties;
use crate::error::{Failure, create_sql_error};
use crate::ffi::Handle;
use crate::foreign_keys::DROP_ORPHAN_LIST_SQL;
use crate::import::set_user_actions_enabled;
use crate::sandbox::{check_user_schema, count_reserved_objects};
use crate::step_check::StepRecord;
use crate::suspended::ApplicationSql;

/// What the end of a step's application SQL needs from its start.
#[derive(Clone, Copy, Default)]
pub(crate) struct SuspendedStep {
    reserved_object_count: i64,
}

/// The borrow rules keep the two connections apart: no engine statement is reachable while user code runs.
pub struct Transaction<'a> {
    handle: &'a Handle,
    /// As of the start of the transaction.
    properties: SchemaProperties,
}

impl<'a> Transaction<'a> {
    pub(crate) fn new(handle: &'a Handle, properties: SchemaProperties) -> Self {
        Self { handle, properties }
    }

    /// Runs `inspection`, which may run SQL from the schema, under the sandbox's rules and a new `timeout`.
    pub(crate) fn inspect_schema(
        &self,
        timeout: Duration,
        inspection: impl FnOnce(&Connection) -> rusqlite::Result<()>,
    ) -> rusqlite::Result<()> {
        self.handle.context().restart_timer(timeout);
        run_restricted(self.handle, || inspection(self.handle.get_application_connection()))
    }

    pub(crate) fn rewrite_schema_rows(&self, rows: crate::structure::SchemaRows) -> rusqlite::Result<()> {
        rows.rewrite_rows(self.handle)
    }

    /// Must run in autocommit mode. A plain `VACUUM` would copy its output back page by page, through a rollback journal.
    pub(crate) fn vacuum(&self) -> rusqlite::Result<()> {
        let (context, connection) = (self.handle.context(), self.get_engine_connection());
        // The samples of `ANALYZE` are copies of index keys, whose rows may have been deleted.
        let sql = "SELECT 1 FROM sqlite_schema WHERE name = 'sqlite_stat4' COLLATE NOCASE AND rootpage > 0";
        if connection.prepare(sql)?.exists([])? {
            set_user_actions_enabled(connection, false)?;
            connection.execute_batch("DELETE FROM sqlite_stat4")?;
        }
        context.vacuum_output.replace(Some(context.borrow_overlay().create_empty()));
        let result = self.handle.run_with_registered_vfs(|| connection.execute_batch("VACUUM INTO 'vacuum-output'"));
        let output = context.vacuum_output.take().expect("only this function takes the output");
        result.map(|()| *context.borrow_overlay() = output)
    }

    /// The same transaction with a shorter lifetime, for a wrapper that holds one by value.
    pub fn reborrow(&mut self) -> Transaction<'_> {
        Transaction { ..*self }
    }

    /// Runs all user SQL of one step in the sandbox. `last_insert_rowid()`, `changes()` and `total_changes()` start
    /// at 0.
    ///
    /// If this returns `Err`, the user's changes are rolled back and the transaction can still commit engine rows. The
    /// exception is a statement that rolls back the whole transaction after earlier writes: then nothing can commit.
    /// A deferred foreign key violation, a forbidden schema change and a full rollback that `body` ignored are reported
    /// here, through `E::from`.
    pub fn run_application_sql<T, E: From<rusqlite::Error>>(
        &mut self,
        body: impl FnOnce(&Connection) -> Result<T, E>,
    ) -> Result<T, E> {
        let has_earlier_writes = self.handle.has_written();
        self.open_step_savepoint()?;
        let result = self.run_in_sandbox(body);
        self.close_step_savepoint(result, has_earlier_writes)
    }

    /// Starts what `run_application_sql` does, as the transaction's first operation.
    pub(crate) fn begin_suspended_step(&self) -> rusqlite::Result<SuspendedStep> {
        self.open_step_savepoint()?;
        Ok(SuspendedStep { reserved_object_count: self.require_success(self.enter_sandbox())? })
    }

    /// Continues after `begin_suspended_step`.
    pub(crate) fn resume_sandbox<T>(&self, body: impl FnOnce(&ApplicationSql<'_>) -> T) -> T {
        let context = self.handle.context();
        self.handle.set_max_value_size(context.limits.get().max_value_size_bytes);
        context.sandbox.is_active.set(true);
        body(&ApplicationSql(self.handle))
    }

    /// The release of the step's savepoint also releases those that the application has left open.
    pub(crate) fn finish_suspended_step<T, E: From<rusqlite::Error>>(
        &self,
        step: SuspendedStep,
        body: impl FnOnce(&ApplicationSql<'_>) -> Result<T, E>,
    ) -> Result<T, E> {
        let result = self.resume_sandbox(body);
        self.close_step_savepoint(self.leave_sandbox(step.reserved_object_count, result), false)
    }

    fn open_step_savepoint(&self) -> rusqlite::Result<()> {
        self.check_alive()?;
        self.require_success(execute_cached(self.handle, "SAVEPOINT _quirelog_step"))
    }

    fn close_step_savepoint<T, E: From<rusqlite::Error>>(
        &self,
        result: Result<T, E>,
        has_earlier_writes: bool,
    ) -> Result<T, E> {
        let (handle, context) = (self.handle, self.handle.context());
        if context.has_failed() {
            return result;
        }
        let cleanup = match (&result, context.is_rolled_back.get()) {
            (Ok(_), _) => execute_cached(handle, "RELEASE _quirelog_step"),
            (Err(_), false) => execute_cached(handle, "ROLLBACK TO _quirelog_step")
                .and_then(|()| execute_cached(handle, "RELEASE _quirelog_step")),
            (Err(_), true) if has_earlier_writes => Ok(()),
            (Err(_), true) => self.restart(),
        };
        self.require_success(cleanup)?;
        result
    }

    /// Like `user`, but after an `Err` the transaction cannot commit. That saves a savepoint.
    pub fn user_or_abort<T, E: From<rusqlite::Error>>(
        &mut self,
        body: impl FnOnce(&Connection) -> Result<T, E>,
    ) -> Result<T, E> {
        self.check_alive()?;
        self.run_in_sandbox(body).inspect_err(|_| self.handle.context().is_rolled_back.set(true))
    }

    /// The unrestricted connection, with its own `prepare_cached` cache. It must not issue transaction control.
    pub fn get_engine_connection(&self) -> &Connection {
        self.handle.get_engine_connection()
    }

    /// Makes SQL's `'now'` and `CURRENT_TIMESTAMP` the Unix time `time_ms` for the rest of the transaction.
    pub fn set_time(&mut self, time_ms: u64) {
        self.handle.context().fixed_time_ms.set(Some(time_ms));
    }

    /// Makes the next values of `random()` and `randomblob()` a function of `seed`, or unpredictable again if it is `None`.
    pub fn set_random_seed(&mut self, seed: Option<crate::RandomSeed>) {
        self.handle.context().random.set_seed(seed);
    }

    /// Whether SQL has read the time in this transaction, or drawn a value since `set_random_seed` set a seed.
    pub fn has_read_time_or_seed(&self) -> bool {
        let context = self.handle.context();
        context.has_read_time.get() || context.random.has_drawn_from_seed()
    }

    /// Lets this transaction grow the database past `Limits::max_database_size_bytes`.
    pub fn remove_size_limit(&mut self) {
        self.handle.context().limits.update(|limits| crate::Limits { max_database_size_bytes: u64::MAX, ..limits });
    }

    /// Replaces `Limits::execution_timeout` for this transaction.
    pub fn set_execution_timeout(&mut self, execution_timeout: Duration) {
        self.handle.context().limits.update(|limits| crate::Limits { execution_timeout, ..limits });
    }

    /// The rule behind the last "not authorized" error of `user`, to append to that error's message.
    pub fn take_denial_reason(&mut self) -> Option<String> {
        self.handle.context().sandbox.denial_reason.take()
    }

    fn run_in_sandbox<T, E: From<rusqlite::Error>>(
        &self,
        body: impl FnOnce(&Connection) -> Result<T, E>,
    ) -> Result<T, E> {
        let reserved_object_count = self.require_success(self.enter_sandbox())?;
        let result = body(self.handle.get_application_connection()).and_then(|value| {
            self.check_alive()?;
            self.handle.context().sandbox.savepoint_names.check_released(self.get_engine_connection())?;
            Ok(value)
        });
        self.leave_sandbox(reserved_object_count, result)
    }

    /// `result` is that of the application's SQL.
    fn leave_sandbox<T, E: From<rusqlite::Error>>(
        &self,
        reserved_object_count: i64,
        result: Result<T, E>,
    ) -> Result<T, E> {
        let result = result.and_then(|value| Ok(self.flush_virtual_tables().map(|()| value)?));
        let has_missed_index_entry = result.is_err() && self.handle.has_missed_index_entry();
        self.handle.context().sandbox.is_active.set(false);
        self.handle.set_row_hook(false);
        self.handle.set_max_value_size(u32::MAX);
        let bypass_check = self.check_violation();
        let result = result.and_then(|value| Ok(bypass_check.map(|()| value)?));
        let record = self.handle.context().sandbox.observer.finish_step();
        if record.schema_changes.has_bypassed_count() {
            self.handle.restore_foreign_keys();
        }
        let target_check = match self.properties.may_have_virtual_table(self.handle.context()) {
            true => self.handle.context().sandbox.check_trigger_targets(self.get_engine_connection()),
            false => Ok(()),
        };
        let result = result.and_then(|value| Ok(target_check.map(|()| value)?));
        if has_missed_index_entry && let Some(error) = record.explain_missing_index_entry() {
            return Err(error.into());
        }
        result.and_then(|value| Ok(self.check_user_changes(reserved_object_count, record).map(|()| value)?))
    }

    /// Fails if user code has bypassed the authorizer, through `blob_open` or `set_db_config`.
    fn check_violation(&self) -> rusqlite::Result<()> {
        let sandbox = &self.handle.context().sandbox;
        sandbox.record_violation(self.handle.restore_required_options());
        sandbox.record_violation(sandbox.blob_handles.finish_step(self.get_engine_connection()));
        // A savepoint does not undo `SQLITE_DBCONFIG_RESET_DATABASE`.
        sandbox.violation.take().map_or(Ok(()), Err).inspect_err(|_| self.handle.context().is_rolled_back.set(true))
    }

    fn flush_virtual_tables(&self) -> rusqlite::Result<()> {
        self.check_alive()?;
        // FTS tables buffer their writes until the next savepoint or the commit, and writing them can fire triggers.
        if self.properties.may_have_virtual_table(self.handle.context()) && self.handle.has_written() {
            execute_cached(self.handle, "SAVEPOINT flush")?;
            execute_cached(self.handle, "RELEASE flush")?;
        }
        Ok(())
    }

    /// Returns the current number of objects with a reserved name.
    fn enter_sandbox(&self) -> rusqlite::Result<i64> {
        let (handle, context) = (self.handle, self.handle.context());
        let reserved_object_count = match context.sandbox.has_compiled_ddl.get() {
            true => count_reserved_objects(handle.get_engine_connection(), "main")?,
            false => self.properties.reserved_object_count,
        };
        if !context.is_read_only.get() {
            context.sandbox.observer.start_step(
                handle.get_engine_connection(),
                context.sandbox.has_compiled_ddl.get(),
                self.properties.is_bound_to_state,
            )?;
        }
        handle.reset_counters();
        handle.set_max_value_size(context.limits.get().max_value_size_bytes);
        context.sandbox.denial_reason.take();
        if !context.is_read_only.get() {
            if self.properties.may_have_virtual_table(context) {
                handle.unmark_external_content_tables();
            }
            handle.install_trace_callback();
            handle.set_row_hook(true);
        }
        context.sandbox.is_active.set(true);
        Ok(reserved_object_count)
    }

    fn check_alive(&self) -> rusqlite::Result<()> {
        let context = self.handle.context();
        if context.has_failed() {
            Err(create_interruption_error())
        } else if context.is_rolled_back.get() {
            Err(create_sql_error(ffi::SQLITE_ABORT_ROLLBACK, Failure::RolledBack.to_string()))
        } else {
            Ok(())
        }
    }

    fn check_user_changes(&self, reserved_object_count: i64, record: StepRecord) -> rusqlite::Result<()> {
        let (handle, context) = (self.handle, self.handle.context());
        self.check_alive()?;
        if !handle.has_written() {
            return Ok(());
        }
        // SQLite takes no lock on the TEMP database, so the VFS cannot refuse that write.
        if context.is_read_only.get() {
            return Err(create_sql_error(ffi::SQLITE_READONLY, "attempt to write a readonly database"));
        }
        record.check_result(handle, !context.has_run_step.replace(true))?;
        if context.sandbox.has_compiled_ddl.get() {
            check_user_schema(self.get_engine_connection(), reserved_object_count)?;
        }
        // The list holds key values, which must not outlive their rows.
        if self.properties.has_orphan_list {
            self.get_engine_connection().execute_batch(DROP_ORPHAN_LIST_SQL)?;
        }
        Ok(())
    }

    /// Begins again after a full rollback that undid only the user's writes.
    fn restart(&self) -> rusqlite::Result<()> {
        let (handle, context) = (self.handle, self.handle.context());
        // A SAVEPOINT after the rollback starts another transaction.
        roll_back_if_open(handle)?;
        context.borrow_overlay().discard_writes();
        handle.reset_page_cache();
        context.is_rolled_back.set(false);
        execute_cached(handle, "BEGIN")
    }

    /// Fails the whole transaction on an error, after which the user's changes cannot be told from the engine's.
    fn require_success<T>(&self, result: rusqlite::Result<T>) -> rusqlite::Result<T> {
        result.map_err(|error| {
            let copy = create_sql_error(ffi::SQLITE_ABORT, error.to_string());
            let context = self.handle.context();
            if !context.has_failed() {
                context.record_failure(Failure::Sqlite(error));
            }
            copy
        })
    }
}

/// Runs `body` on a second connection, which sees the state that the transaction of `handle` started from.
pub(crate) fn read_base_state(
    handle: &Handle,
    body: impl FnOnce(&Connection) -> rusqlite::Result<()>,
) -> rusqlite::Result<()> {
    let context = handle.context();
    let result = Handle::open(context.create_base_context()).and_then(|base| {
        let result = body(base.get_engine_connection());
        if let Some(payload) = base.context().source_panic.take() {
            context.source_panic.set(Some(payload));
        }
        base.context().take_failure().map_or(Ok(result), Err)
    });
    result.unwrap_or_else(|failure| {
        context.record_failure(failure);
        Err(create_interruption_error())
    })
}

fn create_interruption_error() -> rusqlite::Error {
    create_sql_error(ffi::SQLITE_INTERRUPT, "the transaction was interrupted")
}

/// Applies the sandbox's rules to `code`, an engine operation that may run SQL from the schema.
pub(crate) fn run_restricted<T>(handle: &Handle, code: impl FnOnce() -> T) -> T {
    let context = handle.context();
    handle.set_max_value_size(context.limits.get().max_value_size_bytes);
    context.sandbox.is_active.set(true);
    let value = code();
    context.sandbox.is_active.set(false);
    handle.set_max_value_size(u32::MAX);
    value
}

pub(crate) fn execute_cached(handle: &Handle, sql: &str) -> rusqlite::Result<()> {
    handle.get_engine_connection().prepare_cached(sql)?.execute([]).map(drop)
}

pub(crate) fn roll_back_if_open(handle: &Handle) -> rusqlite::Result<()> {
    if handle.get_engine_connection().is_autocommit() { Ok(()) } else { execute_cached(handle, "ROLLBACK") }
}

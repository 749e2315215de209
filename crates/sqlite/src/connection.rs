//! A pooled connection: runs one transaction at a time, on any database whose schema fingerprint matches.
//!
//! Between transactions it keeps its parsed schema and its prepared statements. A busy one also keeps its cached pages, tagged
//! with the exact state that they belong to. A connection in which anything else may have changed is closed instead of reused.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use quirelog_format::{Checksum, PageSource, WriteSet};

use crate::capture::{capture_write_set, zero_written_free_pages};
use crate::context::Context;
use crate::error::Failure;
use crate::ffi::{Handle, mark_non_utf8_schema, run_with_allocation_check};
use crate::foreign_keys::{RESET_VIOLATION_COUNT_SQL, has_orphan_list};
use crate::memory_budget::{MemoryBudget, get_exceeded_memory_limit};
use crate::sandbox::count_reserved_objects;
use crate::schema::SchemaFingerprint;
use crate::structure::mark_new_database;
use crate::transaction::{execute_cached, roll_back_if_open, run_restricted};
use crate::{Error, Limits, PoolOptions, Transaction};

/// With these two, an idle connection holds little memory whatever it last ran.
const MAX_IDLE_CACHE_SIZE_BYTES: i32 = 512 << 10;
const MAX_RETAINED_BYTES: i64 = 4 << 20;
/// Keeps the pool bounded in a process where SQLite's allocations cannot be measured.
const MIN_CONNECTION_BYTES: i64 = 64 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Access {
    Read,
    Write,
    /// Writes without an enclosing transaction, as VACUUM requires.
    Autocommit,
}

/// Identifies the contents of one database. With `database_id`, a checksum collision cannot cross sessions.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct StateKey {
    pub database_id: u64,
    pub page_count: u32,
    pub checksum: Checksum,
}

impl StateKey {
    pub fn apply(self, write_set: Option<&WriteSet>) -> Self {
        write_set.map_or(self, |write_set| Self {
            page_count: write_set.page_count,
            checksum: write_set.checksum,
            ..self
        })
    }
}

/// What a transaction needs from a connection.
pub(crate) struct Request<'a> {
    pub source: Arc<dyn PageSource>,
    pub limits: &'a Limits,
    pub access: Access,
    pub state: StateKey,
    pub schema: SchemaFingerprint,
}

/// What the schema held when the connection was opened.
#[derive(Clone, Copy)]
pub(crate) struct SchemaProperties {
    pub reserved_object_count: i64,
    /// Virtual tables cache table contents in the connection, which the fingerprint does not cover. Such a connection
    /// serves only its own state.
    pub is_bound_to_state: bool,
    pub has_orphan_list: bool,
}

impl SchemaProperties {
    pub fn may_have_virtual_table(&self, context: &Context) -> bool {
        self.is_bound_to_state || context.sandbox.has_compiled_ddl.get()
    }
}

pub(crate) struct PooledConnection {
    handle: Handle,
    pub schema: SchemaFingerprint,
    properties: SchemaProperties,
    /// The state that the page cache holds pages of.
    state: StateKey,
    /// Allocated by `open`: mostly the parsed schema, and cached pages.
    initial_bytes: i64,
    /// Net allocation of all its transactions: mostly cached statements and pages.
    retained_bytes: i64,
    pub is_reusable: bool,
    /// Whether its pages stay cached after the current or last transaction. A connection that alternates with others frees
    /// them while they are in the CPU's cache, so that its thread's next transaction reuses that memory.
    pub keeps_pages: bool,
}

impl PooledConnection {
    pub fn open(options: Arc<PoolOptions>, request: &Request) -> Result<Self, Failure> {
        let budget = MemoryBudget::start(request.limits);
        let context = Context::new(options);
        context.attach_source(request.source.clone(), request.limits);
        // Inline, the small memory limit bounds the time of parsing the schema.
        context.is_interruptible.set(request.limits.inline_budget.is_none());
        let mut handle = Handle::open(context)?;
        let result = configure_connection(&mut handle);
        handle.context().is_interruptible.set(false);
        let properties = handle.context().resolve_result(result)?;
        Ok(Self {
            handle,
            schema: request.schema,
            properties,
            state: request.state,
            initial_bytes: budget.get_used_bytes(),
            retained_bytes: 0,
            is_reusable: false,
            keeps_pages: true,
        })
    }

    pub fn can_serve(&self, request: &Request) -> bool {
        self.schema == request.schema && (!self.properties.is_bound_to_state || self.state == request.state)
    }

    /// The id of the only database that the connection can serve, if it is bound to a state.
    pub fn get_bound_database(&self) -> Option<u64> {
        self.properties.is_bound_to_state.then_some(self.state.database_id)
    }

    /// Frees the page cache, and returns the memory that remains: mostly the parsed schema and cached statements.
    pub fn shrink_memory(&mut self) -> u64 {
        if self.keeps_pages {
            let budget = MemoryBudget::start_unlimited();
            self.handle.reset_page_cache();
            self.retained_bytes += budget.get_used_bytes();
        }
        (self.initial_bytes + self.retained_bytes).max(MIN_CONNECTION_BYTES) as u64
    }

    /// Runs one transaction. Afterwards `is_reusable` tells whether the connection may return to the pool.
    pub fn run<T, E>(
        &mut self,
        request: Request,
        body: impl FnOnce(&mut Transaction<'_>) -> Result<T, E>,
    ) -> Result<(T, Option<WriteSet>), Error<E>> {
        let Request { access, state, limits, .. } = request;
        self.run_to_end(access, state, limits, |connection| {
            connection.attach_request(request);
            connection.begin(access).map_err(Failure::widen)?;
            connection.run_body(body)
        })
    }

    pub fn get_context(&self) -> &Context {
        self.handle.context()
    }

    pub fn get_overhead_bytes(&self) -> usize {
        (self.initial_bytes + self.get_context().spill_memory_bytes.load(Ordering::Relaxed)).max(0) as usize
    }

    pub fn add_retained_bytes(&mut self, size_bytes: i64) {
        self.retained_bytes += size_bytes;
    }

    pub fn attach_request(&self, request: Request) {
        if self.state != request.state {
            self.handle.reset_page_cache();
        }
        self.handle.context().attach_source(request.source, request.limits);
    }

    /// Runs `code`, the rest of a transaction on `state`, and then commits it or rolls it back.
    pub fn run_to_end<T, E>(
        &mut self,
        access: Access,
        state: StateKey,
        limits: &Limits,
        code: impl FnOnce(&Self) -> Result<T, Error<E>>,
    ) -> Result<(T, Option<WriteSet>), Error<E>> {
        let budget = MemoryBudget::start(limits);
        let result = run_with_allocation_check(self.handle.context(), || {
            let value = code(self)?;
            Ok((value, self.commit(access).map_err(Failure::widen)?))
        });
        self.clean_up(access, state, result.as_ref().map(|(_, write_set)| write_set.as_ref()), budget);
        result
    }

    /// Stops observing a step that will not reach its checks. The connection's next step may be another session's.
    pub fn discard_step(&self) {
        self.handle.set_row_hook(false);
        drop(self.handle.context().sandbox.observer.finish_step());
    }

    /// Ends a transaction on `state`, and sets `is_reusable`.
    pub fn clean_up<E>(
        &mut self,
        access: Access,
        state: StateKey,
        result: Result<Option<&WriteSet>, &Error<E>>,
        budget: MemoryBudget,
    ) {
        let (handle, context) = (&self.handle, self.handle.context());
        // A rollback may need memory even when the transaction has exhausted its budget.
        let (used_bytes, has_exhausted_memory) = (budget.get_used_bytes(), get_exceeded_memory_limit().is_some());
        let cleanup_budget = MemoryBudget::start_unlimited();
        let is_idle = roll_back_if_open(handle).is_ok() && !handle.has_running_statement();
        // A rollback does not restore free pages byte for byte, so the cache matches no state after one.
        if result.is_err() || !self.keeps_pages || handle.get_page_cache_size_bytes() > MAX_IDLE_CACHE_SIZE_BYTES {
            handle.reset_page_cache();
        }
        handle.remove_trace_callbacks();
        context.detach_source();
        if let Some(payload) = context.source_panic.take() {
            resume_unwind(payload);
        }

        self.retained_bytes += used_bytes + cleanup_budget.get_used_bytes();
        self.state = state.apply(result.ok().flatten());
        let may_be_inconsistent = match result {
            Ok(_) | Err(Error::Body(_)) => false,
            Err(Error::Page(_) | Error::InlineBudgetExceeded) => self.properties.is_bound_to_state,
            Err(_) => true,
        };
        self.is_reusable = is_idle
            && !may_be_inconsistent
            && !has_exhausted_memory
            && !context.has_refused_allocation.get()
            && access != Access::Autocommit
            && state.page_count > 0
            && self.retained_bytes <= MAX_RETAINED_BYTES
            && !context.sandbox.has_compiled_ddl.get()
            && !context.sandbox.has_set_pragma.get()
            && !context.sandbox.has_registered_code.get()
            && !context.sandbox.savepoint_names.is_full()
            && !handle.have_settings_changed();
    }

    pub fn begin(&self, access: Access) -> Result<(), Failure> {
        let (handle, context) = (&self.handle, self.handle.context());
        if context.limits.get().allows_long_patterns {
            context.resolve_result(handle.replace_pattern_functions())?;
        }
        context.is_read_only.set(access == Access::Read);
        if access != Access::Autocommit {
            context.resolve_result(execute_cached(handle, "BEGIN"))?;
        }
        context.may_commit.set(access == Access::Autocommit);
        Ok(())
    }

    pub fn run_body<T, E>(&self, body: impl FnOnce(&mut Transaction<'_>) -> Result<T, E>) -> Result<T, Error<E>> {
        let (handle, context) = (&self.handle, self.handle.context());
        context.is_interruptible.set(true);
        let outcome = catch_unwind(AssertUnwindSafe(|| body(&mut Transaction::new(handle, self.properties))));
        context.is_interruptible.set(false);
        context.sandbox.is_active.set(false);
        handle.set_max_value_size(u32::MAX);
        match (context.take_failure(), outcome) {
            // This includes a panic, such as an `unwrap` of the error that a page miss caused.
            (Some(failure), _) => Err(failure.widen()),
            (None, Err(payload)) => resume_unwind(payload),
            (None, Ok(Err(error))) => Err(Error::Body(error)),
            (None, Ok(Ok(_))) if context.is_rolled_back.get() => Err(Error::RolledBack),
            (None, Ok(Ok(value))) => Ok(value),
        }
    }

    fn commit(&self, access: Access) -> Result<Option<WriteSet>, Failure> {
        let (handle, context) = (&self.handle, self.handle.context());
        if access != Access::Autocommit {
            context.may_commit.set(true);
            // A virtual table may flush now, and so fire a user's triggers.
            let may_run_user_sql = access == Access::Write && self.properties.may_have_virtual_table(context);
            let commit = || commit_checked_steps(handle);
            context.is_interruptible.set(may_run_user_sql);
            let result = if may_run_user_sql { run_restricted(handle, commit) } else { commit() };
            context.is_interruptible.set(false);
            context.may_commit.set(false);
            context.resolve_result(result)?;
        }
        if access == Access::Write && zero_written_free_pages(context)? {
            handle.reset_page_cache();
        }
        let is_new = access == Access::Write && context.borrow_overlay().base.page_count == 0;
        if is_new || access == Access::Autocommit {
            mark_new_database(context)?;
        }
        capture_write_set(context)
    }
}

/// SQLite also refuses to commit if its count of violations is negative, as after the repair of imported ones. It does not
/// report that before, and each step has already been checked.
fn commit_checked_steps(handle: &Handle) -> rusqlite::Result<()> {
    handle.skip_change_counter();
    match execute_cached(handle, "COMMIT") {
        Err(error) if handle.context().has_run_step.get() && is_foreign_key_error(&error) => {
            handle.get_engine_connection().execute_batch(RESET_VIOLATION_COUNT_SQL)?;
            execute_cached(handle, "COMMIT")
        }
        result => result,
    }
}

fn is_foreign_key_error(error: &rusqlite::Error) -> bool {
    error.sqlite_error().is_some_and(|error| error.extended_code.get() == rusqlite::ffi::SQLITE_CONSTRAINT_FOREIGNKEY)
}

fn configure_connection(handle: &mut Handle) -> rusqlite::Result<SchemaProperties> {
    let page_size = handle.context().borrow_overlay().page_size;
    let cache_page_count = handle.context().options.cache_size_bytes / u64::from(page_size);
    // Clones and exports copy free pages, so `secure_delete` keeps deleted rows and dropped tables out of them.
    handle.get_engine_connection().execute_batch(&format!(
        "PRAGMA page_size = {page_size}; PRAGMA cache_size = {cache_page_count}; PRAGMA synchronous = OFF;
         PRAGMA temp_store = FILE; PRAGMA foreign_keys = ON; PRAGMA secure_delete = ON;"
    ))?;
    // SQLite ignores the root page of a virtual table, so an imported file may have any.
    let sql = "SELECT count(*) FILTER (WHERE lower(type) = 'table' AND (rootpage < 2 OR sql NOT LIKE 'CREATE TABLE%')), \
        coalesce(group_concat(sql), '') FROM sqlite_schema";
    let (is_bound_to_state, is_utf8) =
        handle.get_engine_connection().query_row(sql, [], |row| Ok((row.get(0)?, row.get_ref(1)?.as_str().is_ok())))?;
    if !is_utf8 {
        mark_non_utf8_schema(handle.get_engine_connection())?;
    }
    handle.context().sandbox.has_set_pragma.set(false);
    handle.record_settings()?;
    Ok(SchemaProperties {
        reserved_object_count: count_reserved_objects(handle.get_engine_connection(), "main")?,
        is_bound_to_state,
        has_orphan_list: has_orphan_list(handle.get_engine_connection())?,
    })
}

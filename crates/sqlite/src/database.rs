//! The per-session handle: finds the schema fingerprint of a state, and runs a transaction on a matching connection.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use quirelog_format::{PageSource, WriteSet};

use crate::connection::{Access, PooledConnection, Request, StateKey};
use crate::error::Failure;
use crate::ffi::run_on_sql_stack;
use crate::schema::SchemaFingerprint;
use crate::{ConnectionPool, Error, Limits, Transaction};

const KNOWN_STATE_COUNT: usize = 4;

/// A session's handle. Its transactions may run concurrently: each sees only its own `source`.
pub struct Database {
    pub(crate) pool: ConnectionPool,
    id: u64,
    known_schema: Mutex<Option<KnownSchema>>,
}

/// Keyed by state rather than by schema cookie: after a rejected commit, one cookie can stand for two schemas.
struct KnownSchema {
    /// The last states that had `schema`, oldest first. A query may run on an older state than the next write.
    states: [StateKey; KNOWN_STATE_COUNT],
    schema: SchemaFingerprint,
}

impl Database {
    pub(crate) fn new(pool: ConnectionPool) -> Self {
        static DATABASE_COUNT: AtomicU64 = AtomicU64::new(0);
        Self { pool, id: DATABASE_COUNT.fetch_add(1, Ordering::Relaxed), known_schema: Mutex::new(None) }
    }

    /// A handle for the same states, which never uses the pages that a connection has cached for this one, nor the reverse.
    /// It does not read a schema again that this one knows.
    pub fn create_isolated_handle(&self) -> Self {
        let handle = Self::new(self.pool.clone());
        *handle.known_schema.lock() = self.known_schema.lock().as_ref().map(|known| KnownSchema {
            states: known.states.map(|state| StateKey { database_id: handle.id, ..state }),
            schema: known.schema,
        });
        handle
    }

    /// Runs `body` in one transaction on `source`. The write set is `None` if no page changed.
    pub fn write<T, E>(
        &self,
        source: Arc<dyn PageSource>,
        limits: &Limits,
        body: impl FnOnce(&mut Transaction<'_>) -> Result<T, E>,
    ) -> Result<(T, Option<WriteSet>), Error<E>> {
        self.run_transaction(source, limits, Access::Write, body)
    }

    /// Runs `body` in one transaction on `source` in which every write is a SQL error.
    pub fn read<T, E>(
        &self,
        source: Arc<dyn PageSource>,
        limits: &Limits,
        body: impl FnOnce(&mut Transaction<'_>) -> Result<T, E>,
    ) -> Result<T, Error<E>> {
        self.run_transaction(source, limits, Access::Read, body).map(|(value, _)| value)
    }

    /// Rebuilds the database without free pages. Needs a blocking source.
    pub fn vacuum(&self, source: Arc<dyn PageSource>, limits: &Limits) -> Result<Option<WriteSet>, Error<Infallible>> {
        self.vacuum_after(source, limits, |_| Ok(()))
    }

    /// As `vacuum`. `prepare` gets the engine's connection first, and its changes are part of the result.
    pub fn vacuum_after(
        &self,
        source: Arc<dyn PageSource>,
        limits: &Limits,
        prepare: impl FnOnce(&rusqlite::Connection) -> rusqlite::Result<()>,
    ) -> Result<Option<WriteSet>, Error<Infallible>> {
        let rebuild = |transaction: &mut Transaction<'_>| {
            prepare(transaction.get_engine_connection())?;
            transaction.vacuum()
        };
        self.run_transaction(source, limits, Access::Autocommit, rebuild)
            .map(|((), write_set)| write_set)
            .map_err(|error| error.replace_body(Error::Sqlite))
    }

    fn run_transaction<T, E>(
        &self,
        source: Arc<dyn PageSource>,
        limits: &Limits,
        access: Access,
        body: impl FnOnce(&mut Transaction<'_>) -> Result<T, E>,
    ) -> Result<(T, Option<WriteSet>), Error<E>> {
        run_on_sql_stack(|| self.run_on_connection(source, limits, access, body)).map_err(Error::Io)?
    }

    fn run_on_connection<T, E>(
        &self,
        source: Arc<dyn PageSource>,
        limits: &Limits,
        access: Access,
        body: impl FnOnce(&mut Transaction<'_>) -> Result<T, E>,
    ) -> Result<(T, Option<WriteSet>), Error<E>> {
        let request = self.create_request(source, limits, access).map_err(Failure::widen)?;
        let mut connection = self.pool.acquire_connection(&request).map_err(Failure::widen)?;
        let state = request.state;
        let result = connection.run(request, body);
        self.release_connection(connection, state, &result);
        result
    }

    pub(crate) fn create_request<'a>(
        &self,
        source: Arc<dyn PageSource>,
        limits: &'a Limits,
        access: Access,
    ) -> Result<Request<'a>, Failure> {
        let base = source.state();
        let state = StateKey { database_id: self.id, page_count: base.page_count, checksum: base.checksum };
        let schema = self.get_schema(&*source, state, limits)?;
        Ok(Request { source, limits, access, state, schema })
    }

    /// Takes the connection of a transaction that started from `state` and ended with `result`.
    pub(crate) fn release_connection<T, E>(
        &self,
        connection: Box<PooledConnection>,
        state: StateKey,
        result: &Result<(T, Option<WriteSet>), Error<E>>,
    ) {
        if connection.is_reusable {
            // A reusable connection changed no schema.
            let write_set = result.as_ref().ok().and_then(|(_, write_set)| write_set.as_ref());
            self.record_schema([state, state.apply(write_set)], connection.schema);
            self.pool.release_connection(connection);
        }
    }

    pub(crate) fn record_schema(&self, states: [StateKey; 2], schema: SchemaFingerprint) {
        let mut known = self.known_schema.lock();
        known.take_if(|known| known.schema != schema);
        let known = known.get_or_insert(KnownSchema { states: [states[0]; KNOWN_STATE_COUNT], schema });
        for state in states {
            let index = known.states.iter().position(|known_state| *known_state == state).unwrap_or(0);
            known.states[index] = state;
            known.states[index..].rotate_left(1);
        }
    }

    fn get_schema(
        &self,
        source: &dyn PageSource,
        state: StateKey,
        limits: &Limits,
    ) -> Result<SchemaFingerprint, Failure> {
        if let Some(known) = self.known_schema.lock().as_ref().filter(|known| known.states.contains(&state)) {
            return Ok(known.schema);
        }
        SchemaFingerprint::read(source, limits)
    }
}

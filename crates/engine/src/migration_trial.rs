//! Runs migrations on an empty database in memory: before they are registered, since one that fails there would fail in
//! every new session, and for a transaction that reads an absent session.

use std::collections::BTreeMap;
use std::sync::Arc;

use quirelog_admission::SessionKey;
use quirelog_format::{DatabaseState, Page, PageNumber, PageReadError, PageSource, WriteSet, WrittenPages};
use quirelog_sqlite::{Database, Error as SqliteError, LimitExceeded, Limits, Transaction};
use quirelog_watchdog::{pause_if_due, run_blocking};
use rusqlite::Connection;
use tokio_util::sync::CancellationToken;

use crate::Engine;
use crate::cancellation::prepare_cancellation;
use crate::error::{Error, ErrorCode, Result};
use crate::session::{MigrationInputs, SchemaVersion, TransactionResources, record_schema_version};
use crate::sql::{execute_registered_script, execute_script};
use crate::task::can_block;

#[derive(Clone, Default)]
pub(crate) struct MemoryDatabase {
    state: DatabaseState,
    pages: BTreeMap<PageNumber, Page>,
    cancellation: Option<CancellationToken>,
    /// Whether a migration has read the time or the random values of its `MigrationInputs`.
    pub depends_on_inputs: bool,
}

impl PageSource for MemoryDatabase {
    fn state(&self) -> DatabaseState {
        self.state
    }

    fn read_page(&self, number: PageNumber) -> Result<Page, PageReadError> {
        self.pages.get(&number).cloned().ok_or(PageReadError::FetchFailed(number))
    }

    fn is_cancelled(&self) -> bool {
        pause_if_due();
        self.cancellation.as_ref().is_some_and(CancellationToken::is_cancelled)
    }
}

/// Migrations that put more into an empty database are refused.
const MAX_DATABASE_BYTES: u64 = 64 << 20;

impl MemoryDatabase {
    fn apply_writes(
        &mut self,
        WriteSet { page_size, page_count, checksum, pages, .. }: WriteSet,
    ) -> std::io::Result<()> {
        self.state = DatabaseState { page_size, page_count, checksum, ..self.state };
        let pages: Vec<_> = match pages {
            WrittenPages::Memory(writes) => writes.into_iter().map(|write| write.after).collect(),
            WrittenPages::Spilled(mut pages) => {
                std::iter::from_fn(|| pages.read_next_page().transpose()).collect::<Result<_, _>>()?
            }
        };
        self.pages.extend(pages.into_iter().map(|page| (page.number(), page)));
        Ok(())
    }
}

/// Runs migrations one after another, under the rules and limits of a step.
pub(crate) struct MigrationTrial {
    database: Database,
    pages: Arc<MemoryDatabase>,
    limits: Limits,
    inputs: Option<MigrationInputs>,
}

impl MigrationTrial {
    pub fn new(
        resources: &TransactionResources,
        cancellation: Option<CancellationToken>,
        inputs: Option<MigrationInputs>,
    ) -> Self {
        Self {
            inputs,
            database: resources.create_database(),
            pages: Arc::new(MemoryDatabase { cancellation, ..MemoryDatabase::default() }),
            limits: Limits {
                max_database_size_bytes: MAX_DATABASE_BYTES,
                allows_long_patterns: true,
                ..resources.limits.sqlite
            },
        }
    }

    /// It blocks. The inner error says why the migration to `schema` failed.
    pub fn run_migration(
        &mut self,
        schema: SchemaVersion,
        body: impl FnOnce(&Connection) -> Result<(), String>,
    ) -> Result<Result<(), String>> {
        let migrate = |transaction: &mut Transaction<'_>| {
            if let Some(inputs) = self.inputs {
                inputs.apply_to_transaction(transaction, schema.version);
            }
            let result = transaction.run_application_sql(|connection| {
                body(connection).map_err(|reason| Error::new(ErrorCode::SqlError, reason))?;
                Ok(record_schema_version(connection, schema.version, schema.min_version)?)
            });
            result.map(|()| transaction.has_read_time_or_seed()).map_err(|error: Error| {
                Vec::from_iter([Some(error.detail), transaction.take_denial_reason()].into_iter().flatten()).join(": ")
            })
        };
        let run = || self.database.write(self.pages.clone(), &self.limits, migrate);
        match if can_block() { run_blocking(run) } else { run() } {
            Ok((has_read_inputs, write_set)) => {
                let pages = Arc::make_mut(&mut self.pages);
                pages.depends_on_inputs |= has_read_inputs;
                let result = write_set.map_or(Ok(()), |writes| pages.apply_writes(writes));
                result.map(Ok).map_err(|error| Error::unavailable(format!("cannot read a temporary file: {error}")))
            }
            Err(SqliteError::Body(reason)) => Ok(Err(reason)),
            Err(SqliteError::Limit(limit @ LimitExceeded::ProcessMemory { .. })) => {
                Err(Error::new(ErrorCode::Overloaded, limit.to_string()))
            }
            Err(error) => Ok(Err(error.to_string())),
        }
    }

    pub fn into_database(self) -> Arc<MemoryDatabase> {
        self.pages
    }
}

impl Engine {
    /// Fails with `invalid_request` if one of `scripts` does. It takes a thread of `key`, and ends when its client leaves.
    /// `registered` are the prefix's current scripts.
    pub async fn try_migrations(&self, scripts: &[String], registered: &[String], key: SessionKey) -> Result<()> {
        let mut trial = MigrationTrial::new(&self.resources, prepare_cancellation().await, None);
        let _permit = self.resources.admission.query_threads.acquire(key, 1).await;
        for (version, script) in (1..).zip(scripts) {
            let is_registered = registered.get(version as usize - 1) == Some(script);
            let execute = if is_registered { execute_registered_script } else { execute_script };
            let body = |connection: &Connection| execute(connection, script).map_err(|error| error.detail);
            trial.run_migration(SchemaVersion { version, min_version: 0 }, body)?.map_err(|reason| {
                Error::invalid_request(format!("migration {version} fails on an empty database: {reason}"))
            })?;
        }
        Ok(())
    }
}

//! An application's numbered schema migrations. See journal/migrations.md.
//!
//! Each migration is one step, which also replaces the view that holds the session's schema version. So it commits once,
//! and every copy of the database carries its version. Whoever runs application SQL calls `Session::migrate` first.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use metrics::counter;
use quirelog_protocol::migration_catalog::MigrationCatalog;
use quirelog_sqlite::{RandomSeed, Transaction};
use rusqlite::Connection;
use sha2::{Digest, Sha256};
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::{Session, Step, StepError};
use crate::crash_monitor::CodeUnit;
use crate::error::{Error, ErrorCode, Outcome, Result};
use crate::migration_trial::{MemoryDatabase, MigrationTrial};
use crate::sql::{execute_registered_script, execute_script};
use crate::task::{describe_panic, run_to_completion};

/// A view has no page that could be cold. Its name is not reserved, so that clones and imports keep it.
const VERSION_VIEW: &str = "main.quirelog_schema";

pub type MigrationBody = dyn Fn(&Connection) -> Result<(), String> + Send + Sync;

#[derive(Clone)]
pub struct Migration {
    pub body: Arc<MigrationBody>,
    /// Whether a process that lacks this migration must not use a session that has it.
    pub is_breaking: bool,
}

impl Migration {
    /// Runs the statements in `sql`.
    pub fn from_sql(sql: String) -> Self {
        let body = move |connection: &Connection| execute_script(connection, &sql).map_err(|error| error.detail);
        Self { body: Arc::new(body), is_breaking: false }
    }
}

/// SQL's time and random values in the migrations of an absent session, so that they commit what their preview has shown.
#[derive(Clone, Copy)]
pub(crate) struct MigrationInputs {
    pub random_seed: RandomSeed,
    pub time_ms: u64,
}

impl MigrationInputs {
    pub fn apply_to_transaction(mut self, transaction: &mut Transaction<'_>, version: u32) {
        self.random_seed[..4].copy_from_slice(&version.to_le_bytes());
        transaction.set_random_seed(Some(self.random_seed));
        transaction.set_time(self.time_ms);
    }
}

/// A transaction that commits the migrations which it has deferred.
#[derive(Clone, Copy)]
pub(super) struct Creator {
    pub inputs: MigrationInputs,
    /// Whether it holds the session's `transaction_turn`.
    pub has_turn: bool,
}

/// Tells a migration from the others that a build can run.
#[derive(Clone, Copy)]
pub(crate) struct MigrationId {
    pub version: u32,
    /// Of the prefix and the script of a registered migration.
    script_hash: Option<u128>,
}

impl MigrationId {
    /// Each prefix has its own migration of a version, so the unit's `build_id` includes the hash.
    pub fn create_code_unit(self, build_id: &str) -> CodeUnit {
        let build_id = self.script_hash.map_or_else(|| build_id.into(), |hash| format!("{build_id} {hash:032x}"));
        CodeUnit::Migration { version: self.version, build_id }
    }
}

/// Migration `n` is at index `n - 1`.
pub type Migrations = Arc<Vec<Migration>>;

/// What an open session remembers, so that a step only compares the revision of the registered migrations.
#[derive(Default)]
pub struct MigrationState {
    /// The session is current under every revision below it.
    next_revision: AtomicU64,
    /// Locked while migrations run. A failure is kept, with its revision, since each attempt may take as long as the
    /// database is large.
    failure: Mutex<Option<(u64, Error)>>,
    /// When `run_migrations` last failed for a reason other than a migration, and its error.
    last_engine_error: parking_lot::Mutex<Option<(Instant, Error)>>,
}

impl MigrationState {
    fn is_current(&self, revision: u64) -> bool {
        revision < self.next_revision.load(Ordering::Acquire)
    }
}

/// Where a session's migrations come from.
#[derive(Clone, Copy)]
enum MigrationSource<'a> {
    Compiled(&'a [Migration]),
    /// With their prefix.
    Registered(&'a str, &'a [String]),
}

impl<'a> MigrationSource<'a> {
    fn select(session: &Session, compiled: &'a [Migration], catalog: &'a MigrationCatalog) -> Result<Self> {
        match catalog.find_scripts(session.id().as_str()) {
            None => Ok(Self::Compiled(compiled)),
            Some((prefix, scripts)) if compiled.is_empty() => Ok(Self::Registered(prefix, scripts)),
            Some((prefix, _)) => {
                let detail =
                    format!("migrations are registered for the prefix {prefix:?}, but its owner has compiled ones");
                Err(Error::new(ErrorCode::MigrationFailed, detail))
            }
        }
    }

    fn get_latest_version(self) -> u32 {
        match self {
            Self::Compiled(migrations) => migrations.len() as u32,
            Self::Registered(_, scripts) => scripts.len() as u32,
        }
    }

    fn find_successor(self, version: u32) -> Option<(MigrationId, Migration)> {
        let (script_hash, migration) = match self {
            Self::Compiled(migrations) => (None, migrations.get(version as usize)?.clone()),
            Self::Registered(prefix, scripts) => {
                let script = scripts.get(version as usize)?;
                let hash = Sha256::digest(format!("{prefix:?}{script}"));
                let script = script.clone();
                let body = move |connection: &Connection| {
                    execute_registered_script(connection, &script).map_err(|error| error.detail)
                };
                (
                    hash.first_chunk().copied().map(u128::from_le_bytes),
                    Migration { body: Arc::new(body), is_breaking: false },
                )
            }
        };
        Some((MigrationId { version: version + 1, script_hash }, migration))
    }
}

#[derive(Clone, Copy, Default)]
pub struct SchemaVersion {
    /// The last migration that has committed.
    pub version: u32,
    /// The last breaking one.
    pub min_version: u32,
}

impl SchemaVersion {
    fn check_supported(self, latest_version: u32) -> Result<()> {
        if self.min_version > latest_version {
            return Err(Error::unavailable(format!(
                "the session has the breaking migration {}, but its owner has migrations only up to {latest_version}",
                self.min_version
            )));
        }
        Ok(())
    }
}

/// Why a migration's transaction was rolled back.
enum Rollback {
    Engine(Error),
    Migration(String),
}

impl From<Error> for Rollback {
    fn from(error: Error) -> Self {
        Self::Engine(error)
    }
}

impl From<StepError> for Rollback {
    fn from(error: StepError) -> Self {
        Self::Migration(Error::from(error).detail)
    }
}

impl From<rusqlite::Error> for Rollback {
    fn from(error: rusqlite::Error) -> Self {
        Self::Migration(Error::from(error).detail)
    }
}

impl Session {
    /// Commits the migrations that the session lacks, without waiting for durability, and creates it if it is absent.
    /// Those are `migrations`, which this process has compiled, or else the ones that are registered for the session.
    /// Without migrations it stays absent, so the caller's step needs `Step::check_no_breaking_migration`.
    ///
    /// The inner error says why application SQL must not run. Return it from a transaction, whose gate then covers it.
    pub async fn migrate(self: &Arc<Self>, migrations: &Migrations) -> Result<Result<()>> {
        self.migrate_as(migrations, None).await
    }

    async fn migrate_as(self: &Arc<Self>, migrations: &Migrations, creator: Option<Creator>) -> Result<Result<()>> {
        if self.is_migrated() {
            return Ok(Ok(()));
        }
        let catalog = self.executor.resources.routes.load().map.migrations.clone();
        let queued_at = Instant::now();
        let result = if migrations.is_empty() && catalog.find_scripts(self.id().as_str()).is_none() {
            Box::pin(self.run_migrations(migrations, &catalog, None, queued_at)).await
        } else {
            // A transaction that has read the preview under the lock must be the one that creates the session.
            let mut turn_guard = None;
            if !self.exists() && !creator.is_some_and(|creator| creator.has_turn) {
                let turn = Box::pin(self.run_until_closed(self.transaction_turn.clone().lock_owned())).await;
                turn_guard = Some(turn.map_err(Error::mark_not_committed)?);
            }
            let (session, migrations, inputs) =
                (self.clone(), migrations.clone(), creator.map(|creator| creator.inputs));
            // A long migration must outlast the clients that time out on it.
            let task = Box::pin(run_to_completion(async move {
                let _turn_guard = turn_guard;
                session.run_migrations(&migrations, &catalog, inputs, queued_at).await
            }));
            self.run_until_closed(task).await.flatten().flatten()
        };
        result.map_err(|error| error.with_outcome(Outcome::NotCommitted))
    }

    /// As `migrate`, for a caller without a transaction whose gate would cover the inner error.
    pub async fn require_migrations(self: &Arc<Self>, migrations: &Migrations) -> Result<()> {
        self.require_migrations_as(migrations, None).await
    }

    pub(super) async fn require_migrations_as(
        self: &Arc<Self>,
        migrations: &Migrations,
        creator: Option<Creator>,
    ) -> Result<()> {
        let Err(error) = self.migrate_as(migrations, creator).await? else { return Ok(()) };
        let confirmation = async { self.confirm().await?.wait().await };
        Err(confirmation.await.err().unwrap_or(error).mark_not_committed())
    }

    /// Whether `migrate` would create the session.
    pub fn is_created_by_migration(&self, migrations: &Migrations) -> bool {
        let is_registered =
            || self.executor.resources.routes.load().map.migrations.find_scripts(self.id().as_str()).is_some();
        !self.exists() && (!migrations.is_empty() || is_registered())
    }

    /// Returns the database that `migrate` would create, without committing it. Dropping the future interrupts it.
    pub(super) async fn preview_migrations(
        self: &Arc<Self>,
        migrations: &Migrations,
        inputs: MigrationInputs,
    ) -> Result<Arc<MemoryDatabase>> {
        let cancellation = CancellationToken::new();
        let cancel_on_drop = cancellation.clone().drop_guard();
        let (session, migrations) = (self.clone(), migrations.clone());
        let task = run_to_completion(async move {
            let resources = &session.executor.resources;
            let catalog = resources.routes.load().map.migrations.clone();
            let source = MigrationSource::select(&session, &migrations, &catalog)?;
            let mut trial = MigrationTrial::new(resources, Some(cancellation.clone()), Some(inputs));
            let mut schema = SchemaVersion::default();
            while let Some((id, migration)) = source.find_successor(schema.version) {
                let version = id.version;
                let describe_failure =
                    |reason| Error::new(ErrorCode::MigrationFailed, format!("migration {version} failed: {reason}"));
                let _guard = session.admit_migration(id).await.map_err(describe_failure)?;
                // As for a step, other sessions get the thread between two migrations.
                let permit = resources.admission.query_threads.acquire(session.get_key(), 1);
                let _permit = cancellation
                    .run_until_cancelled(permit)
                    .await
                    .ok_or_else(|| Error::unavailable("the preview of the migrations was cancelled"))?;
                schema = SchemaVersion {
                    version,
                    min_version: if migration.is_breaking { version } else { schema.min_version },
                };
                trial
                    .run_migration(schema, |connection| run_body(&session, id, &migration, connection))?
                    .map_err(describe_failure)?;
            }
            Ok(trial.into_database())
        });
        let database = self.run_until_closed(task).await.flatten().flatten().map_err(Error::mark_not_committed)?;
        // The token would also interrupt the queries of `database`.
        cancel_on_drop.disarm();
        Ok(database)
    }

    /// Whether an earlier `migrate` has found the session current, so that the next one would do nothing.
    pub fn is_migrated(&self) -> bool {
        self.migration.is_current(self.executor.resources.routes.load().map.migrations.revision)
    }

    /// Makes the next `migrate` read the version again, and repeat a migration that failed.
    pub async fn reset_migration_state(&self) {
        // A closed session runs no migration again.
        drop(self.reset_and_lock_migrations().await);
    }

    /// As `reset_migration_state`, and `migrate` waits until the guard is dropped.
    pub(super) async fn reset_and_lock_migrations(&self) -> Result<MutexGuard<'_, Option<(u64, Error)>>> {
        let mut failure = self.run_until_closed(self.migration.failure.lock()).await?;
        *failure = None;
        self.migration.next_revision.store(0, Ordering::Release);
        Ok(failure)
    }

    async fn run_migrations(
        self: &Arc<Self>,
        compiled: &[Migration],
        catalog: &MigrationCatalog,
        inputs: Option<MigrationInputs>,
        queued_at: Instant,
    ) -> Result<Result<()>> {
        let source = match MigrationSource::select(self, compiled, catalog) {
            Ok(source) => source,
            Err(error) => return Ok(Err(error)),
        };
        let last_engine_error = &self.migration.last_engine_error;
        let mut failure = self.run_until_closed(self.migration.failure.lock()).await?;
        // Otherwise the Nth caller in the queue would wait for N timeouts of the same read or write.
        if let Some((_, error)) = last_engine_error.lock().as_ref().filter(|(failed_at, _)| *failed_at > queued_at) {
            return Err(error.clone());
        }
        let record_error = |error: &Error| *last_engine_error.lock() = Some((Instant::now(), error.clone()));
        failure.take_if(|(revision, _)| *revision < catalog.revision);
        while failure.is_none() && !self.migration.is_current(catalog.revision) {
            match self.run_next_migration(source, inputs).await.inspect_err(record_error)? {
                Ok(true) => self.migration.next_revision.store(catalog.revision + 1, Ordering::Release),
                Ok(false) => {}
                Err(error) => *failure = Some((catalog.revision, error)),
            }
        }
        Ok(failure.clone().map_or(Ok(()), |(_, error)| Err(error)))
    }

    /// Returns whether the session is now current. A session that needs no migration is only read.
    async fn run_next_migration(
        self: &Arc<Self>,
        source: MigrationSource<'_>,
        inputs: Option<MigrationInputs>,
    ) -> Result<Result<bool>> {
        let latest_version = source.get_latest_version();
        let read = self.read_ungated(|step| Ok(step.read_schema_version()));
        let schema = match if self.exists() { read.await? } else { Ok(SchemaVersion::default()) } {
            Ok(schema) => schema,
            // An application without migrations may have an object of its own with the view's name.
            Err(_) if latest_version == 0 => SchemaVersion::default(),
            Err(error) => return Ok(Err(error)),
        };
        if let Err(error) = schema.check_supported(latest_version) {
            return Ok(Err(error));
        }
        let Some((id, migration)) = source.find_successor(schema.version) else { return Ok(Ok(true)) };
        let version = id.version;
        let result = match self.admit_migration(id).await {
            Err(reason) => Err(Rollback::Migration(reason)),
            Ok(_guard) => self.write(|step| apply_migration(self, step, id, &migration, inputs)).await?.into_ungated(),
        };
        match result {
            Ok(is_applied) => {
                counter!("quirelog_migrations_total").increment(is_applied.into());
                Ok(Ok(is_applied && version == latest_version))
            }
            Err(Rollback::Engine(error)) => Err(error),
            Err(Rollback::Migration(reason)) => {
                counter!("quirelog_migration_failures_total").increment(1);
                tracing::warn!(session = %self.id(), version, reason, "migration failed");
                Ok(Err(Error::new(ErrorCode::MigrationFailed, format!("migration {version} failed: {reason}"))))
            }
        }
    }
}

/// Returns false if an import or a client has changed the version since it was read.
fn apply_migration(
    session: &Arc<Session>,
    step: &mut Step<'_>,
    id: MigrationId,
    migration: &Migration,
    inputs: Option<MigrationInputs>,
) -> Result<bool, Rollback> {
    let (version, previous) = (id.version, step.read_schema_version()?);
    if previous.version != version - 1 {
        return Ok(false);
    }
    let min_version = if migration.is_breaking { version } else { previous.min_version };
    step.set_execution_timeout(session.executor.resources.limits.migration_timeout);
    if let Some(inputs) = inputs {
        step.set_migration_inputs(inputs, version);
    }
    let result = step.run_application_sql(|connection| {
        run_body(session, id, migration, connection).map_err(Rollback::Migration)?;
        Ok(record_schema_version(connection, version, min_version)?)
    });
    result.map_err(|rollback| match rollback {
        Rollback::Migration(reason) => Rollback::Migration(step.add_denial_reason(reason)),
        rollback => rollback,
    })?;
    step.append_journal("migration", &version.to_string())?;
    Ok(true)
}

fn run_body(
    session: &Arc<Session>,
    id: MigrationId,
    migration: &Migration,
    connection: &Connection,
) -> Result<(), String> {
    let result = session.run_migration_code(id, || catch_unwind(AssertUnwindSafe(|| (migration.body)(connection))));
    result.unwrap_or_else(|payload| Err(describe_panic(payload)))
}

pub(crate) fn record_schema_version(connection: &Connection, version: u32, min_version: u32) -> rusqlite::Result<()> {
    connection.execute_batch(&format!(
        "DROP VIEW IF EXISTS {VERSION_VIEW};
         CREATE VIEW {VERSION_VIEW}(version, min_version) AS SELECT {version}, {min_version}"
    ))
}

impl Step<'_> {
    /// For a process without migrations. An import or a clone may have created the session since `Session::migrate`.
    pub fn check_no_breaking_migration(&mut self) -> Result<()> {
        self.read_schema_version().unwrap_or_default().check_supported(0)
    }

    /// Reads in the sandbox, because a client can define the view.
    pub fn read_schema_version(&mut self) -> Result<SchemaVersion> {
        let result = self.run_application_sql(|connection| {
            let sql = "SELECT 1 FROM sqlite_schema WHERE name = 'quirelog_schema' COLLATE NOCASE";
            if !connection.prepare_cached(sql)?.exists([])? {
                return Ok(SchemaVersion::default());
            }
            let mut statement =
                connection.prepare_cached(&format!("SELECT version, min_version FROM {VERSION_VIEW}"))?;
            statement.query_row([], |row| Ok(SchemaVersion { version: row.get(0)?, min_version: row.get(1)? }))
        });
        result.map_err(|error| {
            Error::new(ErrorCode::MigrationFailed, format!("cannot read the version from {VERSION_VIEW}: {error}"))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn blame_of_a_migration_covers_only_its_own_prefix_and_script() {
        let (faulty, corrected) = (["SELECT 1".to_owned()], ["SELECT 2".to_owned()]);
        let compiled = [Migration::from_sql("SELECT 1".into())];
        let sources = [
            MigrationSource::Registered("a/", &faulty),
            MigrationSource::Registered("a/", &faulty),
            MigrationSource::Registered("a/", &corrected),
            MigrationSource::Registered("b/", &faulty),
            MigrationSource::Compiled(&compiled),
        ];
        let units = sources.map(|source| source.find_successor(0).unwrap().0.create_code_unit("build"));
        assert_eq!(units[0], units[1]);
        assert_eq!(BTreeSet::from(units).len(), 4);
    }
}

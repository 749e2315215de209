//! Runs migrations on an empty database in memory before they are registered, since one that fails there would fail in
//! every new session.

use std::collections::BTreeMap;
use std::sync::Arc;

use quirelog_format::{DatabaseState, Page, PageNumber, PageReadError, PageSource, WriteSet, WrittenPages};
use quirelog_sqlite::{Error as SqliteError, Transaction};
use quirelog_watchdog::run_blocking;

use crate::Engine;
use crate::error::{Error, Result};
use crate::session::record_schema_version;

#[derive(Clone, Default)]
struct MemoryDatabase {
    state: DatabaseState,
    pages: BTreeMap<PageNumber, Page>,
}

impl PageSource for MemoryDatabase {
    fn state(&self) -> DatabaseState {
        self.state
    }

    fn read_page(&self, number: PageNumber) -> Result<Page, PageReadError> {
        self.pages.get(&number).cloned().ok_or(PageReadError::FetchFailed(number))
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

impl Engine {
    /// Fails with `invalid_request` if one of `scripts` does, under the rules and limits of a step.
    pub async fn try_migrations(&self, scripts: &[String]) -> Result<()> {
        let threads = &self.resources.admission.query_threads;
        let _permit = threads.acquire(quirelog_admission::SessionKey::PROCESS, 1).await;
        let limits = quirelog_sqlite::Limits {
            max_database_size_bytes: MAX_DATABASE_BYTES,
            allows_long_patterns: true,
            ..self.resources.limits.sqlite
        };
        let (database, mut source) = (self.resources.create_database(), Arc::new(MemoryDatabase::default()));
        run_blocking(|| {
            for (version, script) in (1..).zip(scripts) {
                let reason = match database
                    .write(source.clone(), &limits, |transaction| run_script(transaction, script, version))
                {
                    Ok(((), write_set)) => {
                        let result = write_set.map_or(Ok(()), |writes| Arc::make_mut(&mut source).apply_writes(writes));
                        result.map_err(|error| Error::unavailable(format!("cannot read a temporary file: {error}")))?;
                        continue;
                    }
                    Err(SqliteError::Body(reason)) => reason,
                    Err(error) => error.to_string(),
                };
                return Err(Error::invalid_request(format!(
                    "migration {version} fails on an empty database: {reason}"
                )));
            }
            Ok(())
        })
    }
}

fn run_script(transaction: &mut Transaction<'_>, script: &str, version: u32) -> Result<(), String> {
    let result = transaction.run_application_sql(|connection| {
        connection.execute_batch(script).and_then(|()| record_schema_version(connection, version, 0))
    });
    result.map_err(|error| {
        let reasons = [Some(Error::from(error).detail), transaction.take_denial_reason()];
        Vec::from_iter(reasons.into_iter().flatten()).join(": ")
    })
}

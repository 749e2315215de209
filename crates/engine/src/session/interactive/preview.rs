//! Keeps a transaction that only reads from creating an absent session through its migrations.
//!
//! It reads the result of those migrations from memory, under the lock if it takes one. Before its first write it commits them,
//! with the same time and random values and without giving up its turn, and runs its log again on the session.
//! If they read the time or a random value, it commits them at once, since a later transaction would see another result.

use std::sync::Arc;

use quirelog_api::sql::StatementMode;
use quirelog_api::sql::text::{Tokens, is_query_text, matches_any};
use quirelog_format::{Lsn, PageSource};

use super::InteractiveTransaction;
use super::lock::{IdleLock, MAX_HOLD_DURATION, TransactionLock};
use super::retained_view::RetainedView;
use crate::error::Result;
use crate::migration_trial::MemoryDatabase;
use crate::session::migration::Creator;
use crate::session::{MigrationInputs, Migrations};
use crate::sql::Statement;

pub(super) struct Preview {
    migrations: Migrations,
    inputs: MigrationInputs,
    /// `None` before the first request.
    pub database: Option<Arc<MemoryDatabase>>,
    /// Once the transaction has a TEMP table, only a statement's run shows whether it writes the session.
    pub has_temporary_writes: bool,
}

impl InteractiveTransaction {
    /// Replaces `Session::migrate` before the first request. Call `commit_migrations` before `finish`.
    pub fn defer_migrations(&mut self, migrations: &Migrations) {
        let time_ms = self.session.executor.resources.clock.now_ms();
        let inputs = MigrationInputs { random_seed: quirelog_random::draw_value(), time_ms };
        self.preview =
            Some(Preview { migrations: migrations.clone(), inputs, database: None, has_temporary_writes: false });
    }

    /// Whether `statements` would run without creating the session.
    pub fn is_preview_sufficient(&self, statements: &[Statement<'_>]) -> bool {
        self.preview.is_some() && !self.has_written && !statements.iter().any(may_write)
    }

    /// Has no effect unless migrations are deferred.
    pub async fn commit_migrations(&mut self) -> Result<()> {
        let Some(preview) = &self.preview else { return Ok(()) };
        // Each migration is a step, which takes the write lock itself.
        let turn_guard = self.lock.take().and_then(IdleLock::resume).map(|lock| lock.turn_guard);
        let creator = Creator { inputs: preview.inputs, has_turn: turn_guard.is_some() };
        Box::pin(self.session.require_migrations_as(&preview.migrations, Some(creator))).await?;
        self.discard_suspended();
        (self.preview, self.view, self.validated_lsn) = (None, None, None);
        if let Some(turn_guard) = turn_guard {
            let lock = TransactionLock::acquire_in_turn(&self.session, turn_guard).await?;
            self.keep_lock(Some(lock));
        }
        Ok(())
    }

    pub(super) async fn prepare_preview(&mut self, statements: &[Statement<'_>]) -> Result<()> {
        let is_sufficient = |preview: &&Preview| {
            self.is_preview_sufficient(statements) || (preview.has_temporary_writes && !self.has_written)
        };
        let Some(preview) = self.preview.as_ref().filter(is_sufficient) else {
            return self.commit_migrations().await;
        };
        if preview.database.is_some() {
            return Ok(());
        }
        let (migrations, inputs) = (preview.migrations.clone(), preview.inputs);
        let lock = self.resume_lock().await?;
        let mut database = None;
        if !self.session.exists() {
            let result = self.session.preview_migrations(&migrations, inputs).await?;
            if !result.depends_on_inputs {
                // A migration in Rust can take values from outside SQL, such as a UUID, which only a second run reveals.
                let other_result = self.session.preview_migrations(&migrations, inputs).await;
                database = other_result.is_ok_and(|other| other.state() == result.state()).then_some(result);
            }
        }
        let view = self.session.get_view().await?;
        if view.state().lsn != Lsn(0) || database.is_none() {
            self.keep_lock(lock);
            return self.commit_migrations().await;
        }
        self.session.gate_on_view((), &view).wait().await.map_err(|error| error.mark_not_committed())?;
        self.view = Some(RetainedView::new(&self.session, view));
        self.preview = Some(Preview { migrations, inputs, database, has_temporary_writes: false });
        self.keep_lock(lock);
        Ok(())
    }

    /// Keeps `lock` for the rest of the request.
    fn keep_lock(&mut self, lock: Option<TransactionLock>) {
        self.lock = lock.map(|lock| lock.restart_deadline().start_idle_timer(&self.session, MAX_HOLD_DURATION));
    }
}

/// Any other statement, including an invalid one, runs on the preview. If it writes there, the next request commits the
/// migrations.
fn may_write(statement: &Statement<'_>) -> bool {
    const WRITE_KEYWORDS: [&str; 9] =
        ["INSERT", "REPLACE", "UPDATE", "DELETE", "WITH", "DROP", "ALTER", "ANALYZE", "REINDEX"];
    const WRITE_PRAGMAS: [&str; 4] = ["user_version", "application_id", "optimize", "incremental_vacuum"];
    let mut tokens = Tokens::new(&statement.sql).skip_while(|token| token.matches(";"));
    let has_write_keyword = match tokens.next() {
        // The name may be quoted.
        Some(keyword) if keyword.matches("PRAGMA") => {
            let sql = statement.sql.to_ascii_lowercase();
            WRITE_PRAGMAS.iter().any(|name| sql.contains(name))
        }
        Some(keyword) if keyword.matches("CREATE") => {
            !tokens.next().is_some_and(|token| matches_any(&token, &["TEMP", "TEMPORARY"]))
        }
        keyword => keyword.is_some_and(|keyword| matches_any(&keyword, &WRITE_KEYWORDS)),
    };
    has_write_keyword && !matches!(statement.mode, Some(StatementMode::Describe)) && !is_query_text(&statement.sql)
}

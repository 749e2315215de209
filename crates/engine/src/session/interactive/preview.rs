//! Keeps a transaction that only reads from creating an absent session through its migrations.
//!
//! It reads the result of those migrations from memory, without the lock. Before its first write it commits them, and runs its
//! log again on the session, as after any other step that has overtaken it.

use std::sync::Arc;

use quirelog_api::sql::StatementMode;
use quirelog_api::sql::text::{Tokens, is_query_text, matches_any};
use quirelog_format::{Lsn, PageSource};

use super::InteractiveTransaction;
use super::retained_view::RetainedView;
use crate::error::Result;
use crate::migration_trial::MemoryDatabase;
use crate::session::Migrations;
use crate::sql::Statement;

pub(super) struct Preview {
    migrations: Migrations,
    /// `None` before the first request.
    pub database: Option<Arc<MemoryDatabase>>,
}

impl InteractiveTransaction {
    /// Replaces `Session::migrate` before the first request. Call `commit_migrations` before `finish`.
    pub fn defer_migrations(&mut self, migrations: &Migrations) {
        self.preview = Some(Preview { migrations: migrations.clone(), database: None });
    }

    /// Whether `statements` would run without creating the session.
    pub fn is_preview_sufficient(&self, statements: &[Statement<'_>]) -> bool {
        self.preview.is_some() && !self.has_written && statements.iter().all(leaves_database_unchanged)
    }

    /// Has no effect unless migrations are deferred.
    pub async fn commit_migrations(&mut self) -> Result<()> {
        let Some(preview) = &self.preview else { return Ok(()) };
        Box::pin(self.session.require_migrations(&preview.migrations)).await?;
        self.discard_suspended();
        (self.preview, self.view, self.validated_lsn) = (None, None, None);
        Ok(())
    }

    pub(super) async fn prepare_preview(&mut self, statements: &[Statement<'_>]) -> Result<()> {
        let Some(preview) = self.preview.as_ref().filter(|_| self.is_preview_sufficient(statements)) else {
            return self.commit_migrations().await;
        };
        if preview.database.is_some() {
            return Ok(());
        }
        let migrations = preview.migrations.clone();
        let database = self.session.preview_migrations(&migrations).await?;
        let view = self.session.get_view().await?;
        if view.state().lsn != Lsn(0) {
            return self.commit_migrations().await;
        }
        self.session.gate_on_view((), &view).wait().await.map_err(|error| error.mark_not_committed())?;
        self.view = Some(RetainedView::new(&self.session, view));
        self.preview = Some(Preview { migrations, database: Some(database) });
        Ok(())
    }
}

/// Includes what drivers send around their queries: savepoints, and the pragmas of a connection.
fn leaves_database_unchanged(statement: &Statement<'_>) -> bool {
    const CONNECTION_PRAGMAS: [&str; 4] =
        ["foreign_keys", "defer_foreign_keys", "legacy_alter_table", "recursive_triggers"];
    let mut tokens = Tokens::new(&statement.sql);
    let is_control = match (tokens.next(), tokens.next()) {
        (Some(keyword), Some(name)) if keyword.matches("PRAGMA") => matches_any(&name, &CONNECTION_PRAGMAS),
        (keyword, _) => keyword.is_some_and(|keyword| matches_any(&keyword, &["SAVEPOINT", "RELEASE", "ROLLBACK"])),
    };
    is_control || matches!(statement.mode, Some(StatementMode::Describe)) || is_query_text(&statement.sql)
}

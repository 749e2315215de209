//! The lock of a statement with `/* FOR UPDATE */`. A transaction keeps it until it ends, however slow its client is.
//!
//! Only such statements wait for it, so it never delays a step. See journal/bug-select-for-update-held-no-lock.md.

use std::time::Duration;

use tokio::sync::OwnedMutexGuard;

use super::{InteractiveTransaction, TransactionAccess};
use crate::error::{Error, ErrorCode, Result};
use crate::sql::Statement;

/// A comment, so that the statement is valid in SQLite and on earlier releases.
const FOR_UPDATE_COMMENT: &str = "/* FOR UPDATE */";
/// For one request. The client repeats it until its own timeout.
const WAIT_TIMEOUT: Duration = Duration::from_secs(5);

impl InteractiveTransaction {
    /// Takes the lock if one of `statements` asks for it, and moves the transaction to the session's current state.
    pub(super) async fn lock_for_update(&mut self, statements: &[Statement<'_>]) -> Result<()> {
        let is_requested = || statements.iter().any(|statement| statement.sql.contains(FOR_UPDATE_COMMENT));
        if self.options.access != TransactionAccess::Locking || !is_requested() {
            return Ok(());
        }
        if self.update_guard.is_none() {
            self.update_guard = Some(self.acquire_update_lock().await?);
        }
        if self.is_overtaken() {
            // That step has created the session, so a preview of its migrations is stale too.
            self.commit_migrations().await?;
            // The log runs again on the new view, and fails with a conflict if one of its results has changed.
            self.discard_suspended();
            self.view = None;
        }
        Ok(())
    }

    async fn acquire_update_lock(&mut self) -> Result<OwnedMutexGuard<()>> {
        let update_lock = self.session.update_lock.clone();
        if let Ok(guard) = update_lock.clone().try_lock_owned() {
            return Ok(guard);
        }
        // The holder needs the write lock to commit.
        self.lock = None;
        let wait = tokio::time::timeout(WAIT_TIMEOUT, update_lock.lock_owned());
        self.session.run_until_closed(wait).await?.map_err(|_| {
            let detail = "another open transaction holds the session's lock for FOR UPDATE";
            Error::new(ErrorCode::Overloaded, detail).mark_not_committed()
        })
    }
}

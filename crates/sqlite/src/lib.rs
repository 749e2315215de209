//! SQLite over a page source: VFS, overlay and SQL sandbox.
#![allow(unused)]

mod error;
mod options;

use std::convert::Infallible;
use std::sync::Arc;

pub use error::{Error, LimitExceeded};
pub use options::{Limits, PoolOptions};
use quirelog_format::{PageSource, WriteSet};
pub use rusqlite;
use rusqlite::Connection;

/// The connections of a process. Cloning shares them.
#[derive(Clone)]
pub struct ConnectionPool;

impl ConnectionPool {
    pub fn new(options: PoolOptions) -> Self {
        todo!()
    }

    /// Creates the handle of one session. It holds no connection, and is valid for any state of any database.
    pub fn create_database(&self) -> Database {
        todo!()
    }

    /// Validates the SQLite database in `file` (readable and writable; modified in place), runs `body` on it as a
    /// write transaction, and returns the whole result as one spilled write set on top of the absent database. Blocks.
    pub fn import<T, E>(
        &self,
        file: std::fs::File,
        limits: &Limits,
        body: impl FnOnce(&mut Transaction<'_>) -> Result<T, E>,
    ) -> Result<(T, WriteSet), Error<E>> {
        todo!()
    }
}

/// A session's handle. Its transactions may run concurrently: each sees only its own `source`.
pub struct Database;

impl Database {
    /// Runs `body` in one transaction on `source`. The write set is `None` if no page changed.
    pub fn write<T, E>(
        &self,
        source: Arc<dyn PageSource>,
        limits: &Limits,
        body: impl FnOnce(&mut Transaction<'_>) -> Result<T, E>,
    ) -> Result<(T, Option<WriteSet>), Error<E>> {
        todo!()
    }

    /// Runs `body` in one transaction on `source` in which every write is a SQL error.
    pub fn read<T, E>(
        &self,
        source: Arc<dyn PageSource>,
        limits: &Limits,
        body: impl FnOnce(&mut Transaction<'_>) -> Result<T, E>,
    ) -> Result<T, Error<E>> {
        todo!()
    }

    /// Rebuilds the database without free pages. Needs a blocking source.
    pub fn vacuum(&self, source: Arc<dyn PageSource>, limits: &Limits) -> Result<Option<WriteSet>, Error<Infallible>> {
        todo!()
    }
}

pub struct Transaction<'a>(&'a ());

impl Transaction<'_> {
    /// Runs all user SQL of one step in the sandbox. If this returns `Err`, the user's changes are rolled back and the
    /// transaction can still commit engine rows. A deferred foreign key violation, a forbidden schema change and a
    /// full rollback that `body` ignored are reported here, through `E::from`.
    pub fn user<T, E: From<rusqlite::Error>>(
        &mut self,
        body: impl FnOnce(&Connection) -> Result<T, E>,
    ) -> Result<T, E> {
        todo!()
    }

    /// The same transaction under a shorter lifetime, for a wrapper that owns it.
    pub fn reborrow(&mut self) -> Transaction<'_> {
        Transaction(self.0)
    }

    /// The unrestricted connection, with its own `prepare_cached` cache. It must not issue transaction control.
    pub fn engine(&self) -> &Connection {
        todo!()
    }

    /// The rule behind the last "not authorized" error of `user`, to append to that error's message.
    pub fn take_denial_reason(&mut self) -> Option<String> {
        todo!()
    }
}

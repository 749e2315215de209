//! A schema migration, as an application writes it.

use std::sync::Arc;

use rusqlite::Connection;

/// A change to the schema or data of every session, for [`App::migration`](crate::App::migration).
///
#[doc = include_str!("../../../docs/migrations.md")]
pub struct Migration(pub(crate) quirelog_engine::session::Migration);

impl Migration {
    /// Runs the statements in `sql`, which must not include `BEGIN` or `COMMIT`.
    pub fn from_sql(sql: impl Into<String>) -> Self {
        Self(quirelog_engine::session::Migration::from_sql(sql.into()))
    }

    /// Runs `body` in one transaction. Like the closure of a `transact` step, it may be called again after a rollback.
    pub fn new(body: impl Fn(&Connection) -> crate::Result<()> + Send + Sync + 'static) -> Self {
        let body = Arc::new(move |db: &Connection| body(db).map_err(|error| error.to_string()));
        Self(quirelog_engine::session::Migration { body, is_breaking: false })
    }

    /// Keeps a process that has only earlier migrations from running SQL on a session that has this one.
    pub fn mark_breaking(mut self) -> Self {
        self.0.is_breaking = true;
        self
    }
}

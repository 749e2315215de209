//! An open session: one epoch of one database on its owner.

use quirelog_format::{Lsn, SessionId, SessionUid, WorkflowSummary};
use rusqlite::Connection;

use crate::error::{Error, Result};
use crate::workflow;

/// It is never evicted while another `Arc` to it exists. Once closed it stays closed; a reopen makes a new one.
pub struct Session {
    pub workflows: workflow::SessionState,
}

impl Session {
    pub fn id(&self) -> &SessionId {
        todo!()
    }

    pub fn uid(&self) -> SessionUid {
        todo!()
    }

    /// The summary of the last step, durable or not.
    pub fn summary(&self) -> WorkflowSummary {
        todo!()
    }

    pub fn is_closed(&self) -> bool {
        todo!()
    }

    /// Resolves once the session is fenced, deleted or handed over.
    pub async fn wait_until_closed(&self) {
        todo!()
    }

    /// Runs `body` as one transaction under the session lock, again after each page miss, and does not wait for
    /// durability. The inner error is the step's own (`body`'s, a timeout, a limit, a deferred constraint) and
    /// rolled it back. The outer error is the infrastructure's: never record it as the step's result.
    pub async fn write<T: Send, E: From<Error> + Send>(
        &self,
        body: impl FnMut(&mut Step<'_>) -> Result<T, E> + Send,
    ) -> Result<Gated<Result<T, E>>> {
        todo!()
    }

    /// Runs `body` on a snapshot that includes every earlier `write`, without the session lock.
    pub async fn read<T: Send, E: From<Error> + Send>(
        &self,
        body: impl FnMut(&mut Step<'_>) -> Result<T, E> + Send,
    ) -> Result<Gated<Result<T, E>>> {
        todo!()
    }

    /// A gate for everything written so far, with an epoch check.
    pub fn confirm(&self) -> Gated<()> {
        todo!()
    }
}

/// One run of a transaction. In a `read`, every write fails.
pub struct Step<'a> {
    connection: &'a Connection,
}

impl Step<'_> {
    /// Runs application SQL in the sandbox.
    pub fn user<T>(&mut self, body: impl FnOnce(&Connection) -> T) -> T {
        todo!()
    }

    /// The connection with access to the `_quirelog_*` tables.
    pub fn engine(&self) -> &Connection {
        todo!()
    }

    /// The LSN that a `write` commits at, or that a `read` sees.
    pub fn lsn(&self) -> Lsn {
        todo!()
    }

    pub fn now_ms(&self) -> u64 {
        todo!()
    }

    /// Adds this step to the session's journal, at most once per step.
    pub fn append_journal(&mut self, kind: &str, name: &str) -> Result<()> {
        todo!()
    }

    /// Like `append_journal` with an idempotency record, unless `key` is recorded. In that case it returns the
    /// earlier step, or `idempotency_conflict` if `request_hash` differs.
    pub fn find_keyed_step(&mut self, key: &str, request_hash: u64) -> Result<Option<KeyedStep>> {
        todo!()
    }

    /// Adds this step to the session's journal under `key`, which `find_keyed_step` did not find.
    pub fn append_keyed_journal(&mut self, kind: &str, key: &str, request_hash: u64, reply: &[u8]) -> Result<()> {
        todo!()
    }

    pub fn summary(&self) -> WorkflowSummary {
        todo!()
    }

    /// Takes effect only if the step changes the database.
    pub fn set_summary(&mut self, summary: WorkflowSummary) {
        todo!()
    }
}

pub struct KeyedStep {
    pub lsn: Lsn,
    pub reply: Vec<u8>,
}

/// A value that must not leave the process before the state that it was computed from is durable.
#[must_use]
pub struct Gated<T> {
    value: T,
}

impl<T> Gated<T> {
    pub async fn wait(self) -> Result<T> {
        todo!()
    }

    /// For use inside the session only: a later gate of the same session covers this one.
    pub fn into_ungated(self) -> T {
        self.value
    }

    /// Separates the value, for use inside the session only, from its gate.
    pub fn split(self) -> (T, Gated<()>) {
        todo!()
    }
}

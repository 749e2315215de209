//! Refuses a request that is bound to an earlier incarnation of its session. See journal/incarnations.md.

use std::sync::Arc;

use quirelog_faults::{Defect, has_defect};
use quirelog_format::{Lsn, SessionId};
use quirelog_protocol::StoreError;
use quirelog_protocol::shard::{Command, Query, Rejection, Reply, ShardSequence, Tombstone};

use super::Engine;
use crate::error::{Error, ErrorCode, Result};
use crate::session::Session;

/// The incarnation that a session had, or was to get next, at one sequence of its shard.
#[derive(Clone, Copy)]
pub struct BoundSession<'a> {
    pub id: &'a SessionId,
    pub sequence: ShardSequence,
    /// Whether the client relies on a key or a workflow id to make its retries harmless, but has chosen no sequence.
    pub is_unbound_retryable: bool,
}

impl BoundSession<'_> {
    /// Fails if `last_delete` came after the bound sequence.
    pub fn check_incarnation(self, last_delete: Option<ShardSequence>) -> Result<()> {
        if last_delete.is_none_or(|sequence| sequence <= self.sequence) || has_defect(Defect::NoSessionIncarnationCheck)
        {
            return Ok(());
        }
        let detail = format!("session {:?} was deleted while the request was in progress", self.id.as_str());
        Err(Error::new(ErrorCode::SessionDeleted, detail))
    }
}

impl Engine {
    /// Like `open_session`, for one incarnation. Every handler of a client's request uses it.
    pub async fn open_bound_session(self: &Arc<Self>, target: BoundSession<'_>, create: bool) -> Result<Arc<Session>> {
        let session = self.open_incarnation(target, create).await?;
        self.check_binding(target, session.pages().last_delete()).await.map(|()| session)
    }

    async fn open_incarnation(self: &Arc<Self>, target: BoundSession<'_>, create: bool) -> Result<Arc<Session>> {
        let session = self.open_session(target.id, create).await.map_err(Error::mark_not_committed)?;
        target.check_incarnation(session.pages().last_delete()).map(|()| session)
    }

    /// Fails if the request may be the retry of one from before `last_delete`, and has no sequence that would tell.
    pub async fn check_binding(&self, target: BoundSession<'_>, last_delete: Option<ShardSequence>) -> Result<()> {
        match last_delete.filter(|_| target.is_unbound_retryable) {
            // The future would enlarge that of every step.
            Some(last_delete) => Box::pin(self.check_unbound_write(target.id, last_delete)).await,
            None => Ok(()),
        }
    }

    /// Like `open_bound_session`, for a step that creates an absent session. Fails if a restore has left that session out,
    /// because the step would continue its ledger from an empty state.
    pub async fn open_or_create_session(self: &Arc<Self>, target: BoundSession<'_>) -> Result<Arc<Session>> {
        let session = self.open_incarnation(target, true).await?;
        if session.pages().last_delete().is_some_and(ShardSequence::is_omission) && !session.exists() {
            let detail = format!(
                "session {:?} was damaged in the backup, so the restore left it out; import a file or clone a session to \
                 this id to use it again",
                target.id.as_str()
            );
            return Err(Error::new(ErrorCode::CorruptData, detail).mark_not_committed());
        }
        self.check_binding(target, session.pages().last_delete()).await.map(|()| session)
    }

    /// Sends a `query` about `session` whose reply reaches a client although the session was not opened.
    pub async fn query_session(&self, session: &SessionId, query: Query) -> Result<Reply> {
        let shard = self.find_shard(session);
        self.rollback_detector.wait_for_current_history(shard).await?;
        let reply = self.store.query(shard, query).await;
        if matches!(reply, Err(StoreError::Rejected(Rejection::Restoring))) {
            // Only a refused command tells a restore to take the session first. If it already has, the pin expires at once.
            let _ = self.store.submit(shard, Command::Pin { session: session.clone(), ttl_ms: 1 }).await;
        }
        Ok(reply?)
    }

    /// Whether the shard has a durable step of `session`.
    pub async fn fetch_existence(&self, session: &SessionId) -> Result<bool> {
        match self.query_session(session, Query::GetSession(session.clone())).await {
            Ok(Reply::Status(status)) => Ok(status.state.lsn != Lsn(0)),
            Ok(_) => Err(Error::from_unexpected_reply("GetSession")),
            Err(Error { code: ErrorCode::NotFound, .. }) => Ok(false),
            Err(error) => Err(error.mark_not_committed()),
        }
    }

    /// Afterwards this process binds requests to a sequence that covers the tombstone.
    pub async fn fetch_tombstone(&self, session: &SessionId) -> Result<Option<Tombstone>> {
        let reply = self.query_session(session, Query::GetTombstone(session.clone())).await;
        let Reply::Tombstone(tombstone) = reply.map_err(Error::mark_not_committed)? else {
            return Err(Error::from_unexpected_reply("GetTombstone"));
        };
        Ok(tombstone
            .inspect(|tombstone| self.membership.observe_sequence(self.find_shard(session), tombstone.sequence)))
    }
}

//! Keeps a request from taking effect on a later incarnation of its session than the one that it was meant for.
//!
//! The process that receives a request binds it to the highest sequence of the shard that it has seen, which costs no
//! round trip. The owner refuses every attempt if the session has a tombstone above that sequence. So all attempts
//! that run do so in one incarnation, whose journal deduplicates them. See journal/incarnations.md.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use quirelog_format::SessionId;
use quirelog_protocol::shard::{Query, Reply, ShardSequence, Tombstone};

use super::SessionRequest;
use crate::engine::Engine;
use crate::error::{Error, ErrorCode, Result};
use crate::session::Session;

/// The sequence that a request is bound to.
#[derive(Default)]
pub struct BoundSequence(AtomicU64);

impl BoundSequence {
    pub fn get(&self) -> ShardSequence {
        ShardSequence(self.0.load(Ordering::Relaxed))
    }

    pub fn set(&self, sequence: ShardSequence) {
        self.0.store(sequence.0, Ordering::Relaxed);
    }
}

impl SessionRequest {
    /// Fails if `last_delete` came after the sequence that the request is bound to.
    pub(super) fn check_incarnation(&self, last_delete: Option<ShardSequence>) -> Result<()> {
        if last_delete.is_none_or(|sequence| sequence <= self.bound_sequence.get()) {
            return Ok(());
        }
        let detail = format!("session {:?} was deleted while the request was in progress", self.session.as_str());
        Err(Error::new(ErrorCode::SessionDeleted, detail))
    }
}

impl Engine {
    /// Like `open_session`, for the incarnation that `request` is bound to. Every handler of a client's request uses it.
    pub async fn open_bound_session(self: &Arc<Self>, request: &SessionRequest, create: bool) -> Result<Arc<Session>> {
        let session = self.open_session(&request.session, create).await?;
        request.check_incarnation(session.pages().last_delete())?;
        Ok(session)
    }

    /// Afterwards this process binds requests to a sequence that covers the tombstone.
    pub async fn fetch_tombstone(&self, session: &SessionId) -> Result<Option<Tombstone>> {
        let shard = self.find_shard(session);
        let Reply::Tombstone(tombstone) = self.store.query(shard, Query::GetTombstone(session.clone())).await? else {
            return Err(Error::from_unexpected_reply("GetTombstone"));
        };
        Ok(tombstone.inspect(|tombstone| self.membership.observe_sequence(shard, tombstone.sequence)))
    }
}

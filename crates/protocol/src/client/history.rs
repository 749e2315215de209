//! Starts each batch with what this process knows of the shard's history, so that a shard that lacks any of it refuses
//! the batch instead of answering from an earlier state.

use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use quirelog_format::ShardId;

use crate::control::ServerId;
use crate::shard::{Command, KnownHistory, Query, Receipt, RecordId, WriterId};

/// Shared by a client and its forks.
#[derive(Clone)]
pub(super) struct Histories {
    writer: WriterId,
    /// The serving process that the first open named.
    server: Arc<OnceLock<ServerId>>,
    /// By `ShardId`.
    known: Arc<Mutex<Vec<KnownHistory>>>,
}

impl Histories {
    pub fn new(shard_count: u16) -> Self {
        let writer = WriterId::from_random(quirelog_random::draw_value());
        Self {
            writer,
            server: Arc::default(),
            known: Arc::new(Mutex::new(vec![KnownHistory::default(); shard_count.into()])),
        }
    }

    pub fn create_command(&self, shard: ShardId) -> Command {
        Command::ExtendHistory { writer: self.writer, known: self.get_known(shard) }
    }

    pub fn create_query(&self, shard: ShardId) -> Query {
        Query::CheckHistory(self.get_known(shard))
    }

    pub fn get_known(&self, shard: ShardId) -> KnownHistory {
        self.lock()[usize::from(shard.0)]
    }

    pub fn get_server(&self) -> Option<ServerId> {
        self.server.get().copied()
    }

    pub fn record_server(&self, server: ServerId) {
        self.server.get_or_init(|| server);
    }

    pub fn record_quorum(&self, shard: ShardId, record: RecordId) {
        self.lock()[usize::from(shard.0)].buffered = Some(record);
    }

    pub fn record_acknowledgement(&self, shard: ShardId, receipt: Receipt) {
        let known = &mut self.lock()[usize::from(shard.0)];
        known.acknowledged = known.acknowledged.max(receipt);
    }

    pub fn require_receipt(&self, shard: ShardId, receipt: Receipt) {
        if let Some(known) = self.lock().get_mut(usize::from(shard.0)) {
            known.recorded = known.recorded.max(receipt);
        }
    }

    fn lock(&self) -> MutexGuard<'_, Vec<KnownHistory>> {
        self.known.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

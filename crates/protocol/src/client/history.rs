//! Starts each batch with what this process knows of the shard's history, so that a shard that lacks any of it refuses
//! the batch instead of answering from an earlier state.

use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use quirelog_format::ShardId;

use super::receipt_file::ReceiptFile;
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
    file: Arc<OnceLock<ReceiptFile>>,
}

impl Histories {
    pub fn new(shard_count: u16) -> Self {
        let writer = WriterId::from_random(quirelog_random::draw_value());
        Self {
            writer,
            server: Arc::default(),
            known: Arc::new(Mutex::new(vec![KnownHistory::default(); shard_count.into()])),
            file: Arc::default(),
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
        self.update_known(shard, |known| known.buffered = Some(record));
    }

    pub fn record_acknowledgement(&self, shard: ShardId, receipt: Receipt) {
        self.update_known(shard, |known| known.acknowledged = known.acknowledged.max(receipt));
    }

    pub fn require_receipt(&self, shard: ShardId, receipt: Receipt) {
        self.update_known(shard, |known| known.recorded = known.recorded.max(receipt));
    }

    /// A marker's receipt from the file does not become `recorded`, which tells a shard that this run has read the marker.
    pub fn attach_file(&self, path: &Path) -> io::Result<Vec<Receipt>> {
        let shard_count = self.lock().len();
        let (file, stored_histories) = ReceiptFile::open(path, shard_count)?;
        let mut histories = self.lock();
        for ((shard, known), stored) in (0..).map(ShardId).zip(histories.iter_mut()).zip(&stored_histories) {
            known.acknowledged = known.acknowledged.max(stored.acknowledged).max(stored.recorded);
            known.buffered = known.buffered.or(stored.buffered);
            file.write_history(shard, *known);
        }
        self.file.set(file).map_err(|_| io::Error::other("a receipt file is already attached"))?;
        Ok(stored_histories.iter().map(|stored| stored.recorded).collect())
    }

    fn update_known(&self, shard: ShardId, update: impl FnOnce(&mut KnownHistory)) {
        let mut histories = self.lock();
        let Some(known) = histories.get_mut(usize::from(shard.0)) else { return };
        let previous = *known;
        update(known);
        if let Some(file) = self.file.get().filter(|_| *known != previous) {
            file.write_history(shard, *known);
        }
    }

    fn lock(&self) -> MutexGuard<'_, Vec<KnownHistory>> {
        self.known.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

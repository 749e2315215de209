//! Starts each batch with what this process knows of the shard's history, so that a shard that lacks any of it refuses
//! the batch instead of answering from an earlier state.

use std::io;
use std::path::Path;
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, Mutex, OnceLock};
use std::thread;
use std::time::Duration;

use quirelog_format::ShardId;
use tokio::task::JoinSet;

use super::receipt_file::ReceiptFile;
use super::receipt_sync::{CallResult, ReceiptSync};
use crate::ReceiptPublisher;
use crate::control::ServerId;
use crate::shard::{Command, KnownHistory, Query, Receipt, RecordId, WriterId};

/// Shared by a client and its forks.
#[derive(Clone)]
pub(super) struct Histories {
    writer: WriterId,
    /// The serving process that the first open named.
    server: Arc<OnceLock<ServerId>>,
    sync: Arc<ReceiptSync>,
    workers: Arc<OnceLock<SyncWorkers>>,
}

/// Dropping it ends the threads that write and sync the receipt file, and the task that publishes receipts.
struct SyncWorkers {
    write_requests: SyncSender<()>,
    _task: JoinSet<()>,
}

impl SyncWorkers {
    fn request_write(&self) {
        // If the channel is full, a write has yet to start.
        let _ = self.write_requests.try_send(());
    }
}

impl Histories {
    pub fn new(shard_count: u16, is_sync_strict: bool) -> Self {
        let (writer, sync) = (WriterId::from_random(quirelog_random::draw_value()), ReceiptSync::new(is_sync_strict));
        sync.lock().histories = vec![KnownHistory::default(); shard_count.into()];
        Self { writer, server: Arc::default(), sync: Arc::new(sync), workers: Arc::default() }
    }

    pub fn create_command(&self, shard: ShardId) -> Command {
        Command::ExtendHistory { writer: self.writer, known: self.get_known(shard) }
    }

    pub fn create_query(&self, shard: ShardId) -> Query {
        Query::CheckHistory(self.get_known(shard))
    }

    pub fn get_known(&self, shard: ShardId) -> KnownHistory {
        self.sync.lock().histories[usize::from(shard.0)]
    }

    pub fn get_receipt_delay(&self) -> Duration {
        self.sync.get_last_delay()
    }

    pub fn get_server(&self) -> Option<ServerId> {
        self.server.get().copied()
    }

    pub fn record_server(&self, server: ServerId) {
        self.server.get_or_init(|| server);
    }

    /// Delivers `results` once `record` is recorded; see `ReceiptSync`.
    pub fn record_quorum(&self, shard: ShardId, record: RecordId, results: impl Iterator<Item = CallResult>) {
        self.complete_batch(shard, |known| known.buffered = Some(record), results);
    }

    /// Delivers `results` once `receipt` is recorded; see `ReceiptSync`.
    pub fn record_acknowledgement(&self, shard: ShardId, receipt: Receipt, results: impl Iterator<Item = CallResult>) {
        self.complete_batch(shard, |known| known.acknowledged = known.acknowledged.max(receipt), results);
    }

    pub fn require_receipt(&self, shard: ShardId, receipt: Receipt) {
        let mut state = self.sync.lock();
        let known = state.histories.get_mut(usize::from(shard.0));
        let Some(known) = known.filter(|known| known.recorded < receipt) else { return };
        known.recorded = receipt;
        if let Some(workers) = self.workers.get() {
            state.record_change();
            workers.request_write();
        }
    }

    pub fn attach_file(&self, path: &Path, publish: ReceiptPublisher) -> io::Result<Vec<Receipt>> {
        let mut file = ReceiptFile::new(path.to_owned());
        // The thread repeats and reports a failed read.
        let _ = self.sync.load_file(&mut file);
        let recorded_receipts = file.get_recorded_receipts().to_vec();
        let ((write_requests, write_receiver), (sync_requests, sync_receiver)) =
            (mpsc::sync_channel(1), mpsc::sync_channel(1));
        let file = Arc::new(Mutex::new(file));
        let (sync, thread_file) = (self.sync.clone(), file.clone());
        let run_syncs = move || sync.run_syncs(&thread_file, &sync_receiver);
        thread::Builder::new().name("receipt-sync".to_owned()).spawn(run_syncs)?;
        let sync = self.sync.clone();
        let run_writes = move || sync.run_writes(&file, &write_receiver, &sync_requests);
        thread::Builder::new().name("receipt-write".to_owned()).spawn(run_writes)?;
        let sync = self.sync.clone();
        let task = JoinSet::from_iter([async move { sync.run_publications(&publish).await }]);
        self.workers.get_or_init(|| SyncWorkers { write_requests, _task: task }).request_write();
        Ok(recorded_receipts)
    }

    fn complete_batch(
        &self,
        shard: ShardId,
        update: impl FnOnce(&mut KnownHistory),
        results: impl Iterator<Item = CallResult>,
    ) {
        let mut state = self.sync.lock();
        update(&mut state.histories[usize::from(shard.0)]);
        let Some(workers) = self.workers.get() else {
            drop(state);
            return results.for_each(|(call, result)| call.complete_shard_call(result));
        };
        self.sync.withhold_results(&mut state, results.collect());
        drop(state);
        workers.request_write();
    }
}

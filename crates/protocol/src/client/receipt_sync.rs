//! Withholds the results of commands until their receipts are recorded outside the store.
//!
//! One thread writes the receipt file and another syncs it, so a frozen file system blocks no worker, and a slow sync no
//! write. A write releases the results, unless the mode is strict or the sync is overdue: then only a sync does. If the
//! sync fails or is overdue, a task also publishes the receipts in the bucket, and the first success releases the results. If
//! both fail, they are released without evidence: they are durable on a quorum, and neither a cache nor the bucket may
//! stop small sessions.

use std::collections::VecDeque;
use std::fs::File;
use std::future::pending;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, SyncSender};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::call::Call;
use super::receipt_file::{ReceiptFile, sync_file};
use crate::ReceiptPublisher;
use crate::shard::{KnownHistory, Rejection, Reply};

/// The least time between the starts of two syncs, unless the mode is strict.
const SYNC_INTERVAL: Duration = Duration::from_millis(10);
/// A sync is overdue once a receipt has been unsynced for this long.
const PUBLICATION_DELAY: Duration = Duration::from_millis(100);
/// After this time a sync counts as failed.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// A slower bucket counts as down. If each batch waits for a request of 500 ms, small sessions refuse steps.
const PUBLICATION_TIMEOUT: Duration = Duration::from_millis(300);
const HEDGE_INTERVAL: Duration = Duration::from_millis(110);
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub(super) type CallResult = (Call, Result<Reply, Rejection>);

#[derive(Default)]
pub(super) struct SyncState {
    /// By `ShardId`.
    pub histories: Vec<KnownHistory>,
    /// Counts the changes of `histories`.
    version: u64,
    /// The `version` of the last batch of results.
    result_version: u64,
    /// The last `version` that was synced, published, or released without evidence.
    settled_version: u64,
    /// Each batch with the `version` that must be recorded first and its time of arrival, in ascending order.
    withheld_batches: VecDeque<(u64, Instant, Vec<CallResult>)>,
    /// The last write of the file, until its sync starts.
    unsynced_write: Option<FileWrite>,
    /// No change that the synced file lacks is older.
    unsynced_since: Option<Instant>,
    has_sync_failed: bool,
    /// Whether the publishing task awaits `ReceiptSync::wakeup`.
    is_task_waiting: bool,
}

struct FileWrite {
    file: Arc<File>,
    version: u64,
    started_at: Instant,
}

impl SyncState {
    pub fn record_change(&mut self) {
        self.version += 1;
        self.unsynced_since.get_or_insert_with(Instant::now);
    }

    /// The time until the sync has taken `limit`. It is zero after a failure.
    fn get_remaining_time(&self, limit: Duration) -> Duration {
        let elapsed = self.unsynced_since.map_or(Duration::ZERO, |since| since.elapsed());
        if self.has_sync_failed { Duration::ZERO } else { limit.saturating_sub(elapsed) }
    }
}

#[derive(Default)]
pub(super) struct ReceiptSync {
    /// See `StoreClientConfig::is_receipt_sync_strict`.
    is_strict: bool,
    /// Never held during I/O.
    state: Mutex<SyncState>,
    wakeup: Notify,
    /// How long the oldest batch of the last release was withheld.
    last_delay_us: AtomicU64,
}

impl ReceiptSync {
    pub fn new(is_strict: bool) -> Self {
        Self { is_strict, ..Self::default() }
    }

    pub fn lock(&self) -> MutexGuard<'_, SyncState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn get_last_delay(&self) -> Duration {
        Duration::from_micros(self.last_delay_us.load(Ordering::Relaxed))
    }

    /// The caller must request a write afterwards.
    pub fn withhold_results(&self, state: &mut SyncState, results: Vec<CallResult>) {
        state.record_change();
        state.result_version = state.version;
        state.withheld_batches.push_back((state.version, Instant::now(), results));
        if std::mem::take(&mut state.is_task_waiting) {
            self.wakeup.notify_one();
        }
    }

    fn settle_version(&self, version: u64) {
        let mut state = self.lock();
        state.settled_version = state.settled_version.max(version);
        self.release_results(state, version);
    }

    fn release_results(&self, mut state: MutexGuard<'_, SyncState>, last_version: u64) {
        let batch_count = state.withheld_batches.partition_point(|(version, ..)| *version <= last_version);
        let batches: Vec<_> = state.withheld_batches.drain(..batch_count).collect();
        if let Some((_, withheld_at, _)) = batches.first() {
            self.last_delay_us.store(withheld_at.elapsed().as_micros() as u64, Ordering::Relaxed);
        }
        drop(state);
        for (call, result) in batches.into_iter().flat_map(|(.., results)| results) {
            call.complete_shard_call(result);
        }
    }

    fn copy_histories(&self) -> (u64, Vec<KnownHistory>) {
        let state = self.lock();
        (state.version, state.histories.clone())
    }

    /// A marker's receipt from the file does not become `recorded`, which tells a shard that this run has read the marker.
    pub fn load_file(&self, file: &mut ReceiptFile) -> io::Result<()> {
        let stored_histories = file.read_histories()?;
        for (known, stored) in self.lock().histories.iter_mut().zip(stored_histories) {
            known.acknowledged = known.acknowledged.max(stored.acknowledged).max(stored.recorded);
            known.buffered = known.buffered.or(stored.buffered);
        }
        Ok(())
    }

    /// Blocks until `requests` is closed.
    pub fn run_writes(&self, file: &Mutex<ReceiptFile>, requests: &Receiver<()>, sync_requests: &SyncSender<()>) {
        for () in requests {
            match self.write_histories(file) {
                // If the channel is full, a sync has yet to start.
                Ok(()) => drop(sync_requests.try_send(())),
                Err(error) => {
                    self.record_failure(file, &error);
                    std::thread::sleep(RETRY_DELAY);
                }
            }
        }
    }

    /// Blocks until `requests` is closed.
    pub fn run_syncs(&self, file: &Mutex<ReceiptFile>, requests: &Receiver<()>) {
        for () in requests {
            let started_at = Instant::now();
            if let Err(error) = self.sync_last_write() {
                self.record_failure(file, &error);
                std::thread::sleep(RETRY_DELAY);
            } else if !self.is_strict {
                std::thread::sleep(SYNC_INTERVAL.saturating_sub(started_at.elapsed()));
            }
        }
    }

    fn write_histories(&self, file: &Mutex<ReceiptFile>) -> io::Result<()> {
        let mut file = file.lock().unwrap_or_else(PoisonError::into_inner);
        // A write must not replace receipts that this run could not read.
        if !file.is_loaded() {
            self.load_file(&mut file)?;
        }
        let (started_at, (version, histories)) = (Instant::now(), self.copy_histories());
        let write = FileWrite { file: file.write_histories(&histories)?, version, started_at };
        let mut state = self.lock();
        state.unsynced_write = Some(write);
        if !self.is_strict && !state.get_remaining_time(PUBLICATION_DELAY).is_zero() {
            self.release_results(state, version);
        }
        Ok(())
    }

    fn sync_last_write(&self) -> io::Result<()> {
        let Some(FileWrite { file, version, started_at }) = self.lock().unsynced_write.take() else { return Ok(()) };
        sync_file(&file)?;
        let mut state = self.lock();
        state.unsynced_since = (state.version > version).then_some(started_at);
        state.has_sync_failed = false;
        drop(state);
        self.settle_version(version);
        Ok(())
    }

    fn record_failure(&self, file: &Mutex<ReceiptFile>, error: &io::Error) {
        metrics::counter!("quirelog_receipt_file_failures_total").increment(1);
        if !std::mem::replace(&mut self.lock().has_sync_failed, true) {
            tracing::warn!(%error, "cannot update the receipt file; steps wait for the bucket instead");
        }
        self.wakeup.notify_one();
        // A failed sync may also have dropped a write that ran beside it, which a later sync would then not repeat.
        let mut file = file.lock().unwrap_or_else(PoisonError::into_inner);
        file.close_file();
        let _discarded_write = self.lock().unsynced_write.take();
    }

    pub async fn run_publications(&self, publish: &ReceiptPublisher) {
        loop {
            self.wait_for_overdue_results(PUBLICATION_DELAY).await;
            let (version, histories) = self.copy_histories();
            if timeout(PUBLICATION_TIMEOUT, publish_until_success(publish, &histories)).await.is_ok() {
                self.settle_version(version);
                continue;
            }
            tokio::select! {
                biased;
                () = self.wait_for_bucket(publish) => {}
                () = self.release_without_evidence() => {}
            }
        }
    }

    /// Returns once a result, withheld or not, is unsettled while the sync has failed or has taken `limit`.
    async fn wait_for_overdue_results(&self, limit: Duration) {
        loop {
            let delay = {
                let mut state = self.lock();
                let remaining_time = state.get_remaining_time(limit);
                if remaining_time.is_zero() && state.settled_version < state.result_version {
                    return;
                }
                state.is_task_waiting = remaining_time.is_zero();
                if state.is_task_waiting { limit } else { remaining_time }
            };
            let _ = timeout(delay, self.wakeup.notified()).await;
        }
    }

    async fn wait_for_bucket(&self, publish: &ReceiptPublisher) {
        loop {
            sleep(RETRY_DELAY).await;
            if timeout(PUBLICATION_TIMEOUT, publish(&self.copy_histories().1)).await == Ok(true) {
                return;
            }
        }
    }

    /// It never returns.
    async fn release_without_evidence(&self) {
        loop {
            self.wait_for_overdue_results(STALL_TIMEOUT).await;
            // A client that has its reply must find it counted.
            let version = {
                let state = self.lock();
                metrics::counter!("quirelog_unsynced_receipts_total").increment(state.withheld_batches.len() as u64);
                state.version
            };
            self.settle_version(version);
        }
    }
}

async fn publish_until_success(publish: &ReceiptPublisher, histories: &[KnownHistory]) {
    let mut attempts = FuturesUnordered::new();
    loop {
        attempts.push(async {
            if !publish(histories).await {
                pending::<()>().await;
            }
        });
        if timeout(HEDGE_INTERVAL, attempts.next()).await.is_ok() {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicBool;

    use tempfile::TempDir;
    use tokio::sync::{mpsc, oneshot};

    use super::*;
    use crate::StoreError;
    use crate::shard::Query;

    fn withhold_result(sync: &ReceiptSync, sequence: u64) -> oneshot::Receiver<Result<Reply, StoreError>> {
        let ((sender, receiver), mut state) = (oneshot::channel(), sync.lock());
        state.histories.resize(1, KnownHistory::default());
        state.histories[0].acknowledged.sequence = sequence;
        let call = Call::Query { query: Query::GetUsage, reply_bytes: 0, sender };
        sync.withhold_results(&mut state, vec![(call, Ok(Reply::Done))]);
        receiver
    }

    fn create_file(directory: &TempDir) -> Mutex<ReceiptFile> {
        Mutex::new(ReceiptFile::new(directory.path().join("receipts")))
    }

    fn read_sequence(directory: &TempDir) -> u64 {
        create_file(directory).lock().unwrap().read_histories().unwrap()[0].acknowledged.sequence
    }

    #[test]
    fn in_strict_mode_only_a_sync_of_a_file_that_still_exists_releases_a_result() {
        let (directory, sync) = (tempfile::tempdir().unwrap(), ReceiptSync::new(true));
        let file = create_file(&directory);
        let mut result = withhold_result(&sync, 1);
        sync.write_histories(&file).unwrap();
        assert!(result.try_recv().is_err());
        sync.sync_last_write().unwrap();
        assert!(result.try_recv().is_ok());

        let mut result = withhold_result(&sync, 2);
        sync.write_histories(&file).unwrap();
        std::fs::remove_dir_all(directory.path()).unwrap();
        sync.record_failure(&file, &sync.sync_last_write().unwrap_err());
        assert!(result.try_recv().is_err());
        sync.write_histories(&file).and_then(|()| sync.sync_last_write()).unwrap();
        assert!(result.try_recv().is_ok());
        assert_eq!(read_sequence(&directory), 2);
    }

    #[tokio::test(start_paused = true)]
    async fn write_releases_a_result_until_the_sync_is_overdue() {
        let (directory, sync) = (tempfile::tempdir().unwrap(), ReceiptSync::new(false));
        let file = create_file(&directory);
        let mut result = withhold_result(&sync, 1);
        assert!(result.try_recv().is_err());
        sync.write_histories(&file).unwrap();
        assert!(result.try_recv().is_ok());
        assert_eq!(read_sequence(&directory), 1);

        sleep(PUBLICATION_DELAY).await;
        let mut result = withhold_result(&sync, 2);
        sync.write_histories(&file).unwrap();
        assert!(result.try_recv().is_err());
        sync.sync_last_write().unwrap();
        assert!(result.try_recv().is_ok());

        let mut result = withhold_result(&sync, 3);
        sync.write_histories(&file).unwrap();
        assert!(result.try_recv().is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn after_a_write_to_a_deleted_file_only_a_sync_releases_a_result() {
        let (directory, sync) = (tempfile::tempdir().unwrap(), ReceiptSync::new(false));
        let file = create_file(&directory);
        sync.write_histories(&file).unwrap();
        std::fs::remove_dir_all(directory.path()).unwrap();
        let mut result = withhold_result(&sync, 1);
        sync.record_failure(&file, &sync.write_histories(&file).unwrap_err());
        sync.write_histories(&file).unwrap();
        assert!(result.try_recv().is_err());
        sync.sync_last_write().unwrap();
        assert!(result.try_recv().is_ok());
    }

    #[test]
    fn write_beside_a_failed_sync_is_not_taken_for_synced() {
        let (directory, sync) = (tempfile::tempdir().unwrap(), ReceiptSync::new(true));
        let (file, mut result) = (create_file(&directory), withhold_result(&sync, 1));
        sync.write_histories(&file).unwrap();
        sync.record_failure(&file, &io::Error::other("injected sync failure"));
        sync.sync_last_write().unwrap();
        assert!(result.try_recv().is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn receipt_of_a_released_result_is_published_once_when_its_sync_is_overdue() {
        let (directory, sync) = (tempfile::tempdir().unwrap(), Arc::new(ReceiptSync::new(false)));
        let (task_sync, (sender, mut publications)) = (sync.clone(), mpsc::unbounded_channel());
        let publish: ReceiptPublisher = Box::new(move |histories| {
            Box::pin(std::future::ready(sender.send(histories[0].acknowledged.sequence).is_ok()))
        });
        tokio::spawn(async move { task_sync.run_publications(&publish).await });
        let (started_at, mut result) = (Instant::now(), withhold_result(&sync, 7));
        sync.write_histories(&create_file(&directory)).unwrap();
        assert!(result.try_recv().is_ok());
        assert_eq!(timeout(STALL_TIMEOUT, publications.recv()).await, Ok(Some(7)));
        assert_eq!(started_at.elapsed(), PUBLICATION_DELAY);
        assert!(timeout(10 * STALL_TIMEOUT, publications.recv()).await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_sync_waits_for_the_bucket_once_per_outage() {
        let (sync, is_bucket_up) = (Arc::new(ReceiptSync::default()), Arc::new(AtomicBool::new(true)));
        let (task_sync, is_up) = (sync.clone(), is_bucket_up.clone());
        let publish: ReceiptPublisher = Box::new(move |_| Box::pin(std::future::ready(is_up.load(Ordering::Relaxed))));
        tokio::spawn(async move { task_sync.run_publications(&publish).await });
        let measure_wait = async || {
            let started_at = Instant::now();
            withhold_result(&sync, 1).await.unwrap().unwrap();
            assert_eq!(sync.get_last_delay(), started_at.elapsed());
            started_at.elapsed()
        };
        assert_eq!([measure_wait().await, measure_wait().await], [PUBLICATION_DELAY, Duration::ZERO]);
        for expected_wait in [STALL_TIMEOUT - PUBLICATION_DELAY, PUBLICATION_TIMEOUT] {
            is_bucket_up.store(false, Ordering::Relaxed);
            assert_eq!([measure_wait().await, measure_wait().await], [expected_wait, Duration::ZERO]);
            is_bucket_up.store(true, Ordering::Relaxed);
            sleep(2 * RETRY_DELAY).await;
        }
    }
}

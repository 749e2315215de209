//! Withholds the results of commands until their receipts are durable outside the store.
//!
//! A thread syncs the receipt file, once for all receipts that arrived during the previous sync. If that fails or is slow, a
//! task also publishes them in the bucket, and the first success releases the results. If both fail, the results are
//! released without evidence: they are durable on a quorum, and neither a cache nor the bucket may stop small sessions.

use std::collections::VecDeque;
use std::future::pending;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::Receiver;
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

/// How long a receipt may be unsynced before it is published too.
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
    /// Each batch with the `version` that must be durable first and its time of arrival, in ascending order.
    withheld_batches: VecDeque<(u64, Instant, Vec<CallResult>)>,
    /// No change that the file lacks is older.
    unsynced_since: Option<Instant>,
    has_sync_failed: bool,
    /// Whether the publishing task awaits `ReceiptSync::wakeup`.
    is_task_waiting: bool,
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
    /// Never held during I/O.
    state: Mutex<SyncState>,
    wakeup: Notify,
    /// How long the oldest batch of the last release was withheld.
    last_delay_us: AtomicU64,
}

impl ReceiptSync {
    pub fn lock(&self) -> MutexGuard<'_, SyncState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn get_last_delay(&self) -> Duration {
        Duration::from_micros(self.last_delay_us.load(Ordering::Relaxed))
    }

    /// The caller must request a sync afterwards.
    pub fn withhold_results(&self, state: &mut SyncState, results: Vec<CallResult>) {
        state.record_change();
        state.withheld_batches.push_back((state.version, Instant::now(), results));
        if std::mem::take(&mut state.is_task_waiting) {
            self.wakeup.notify_one();
        }
    }

    fn release_results(&self, durable_version: u64) {
        let mut state = self.lock();
        let batch_count = state.withheld_batches.partition_point(|(version, ..)| *version <= durable_version);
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
    pub fn run_syncs(&self, file: &Mutex<ReceiptFile>, requests: &Receiver<()>) {
        for () in requests {
            if let Err(error) = self.sync_histories(file) {
                file.lock().unwrap_or_else(PoisonError::into_inner).close_file();
                metrics::counter!("quirelog_receipt_file_failures_total").increment(1);
                if !std::mem::replace(&mut self.lock().has_sync_failed, true) {
                    tracing::warn!(%error, "cannot update the receipt file; steps wait for the bucket instead");
                }
                self.wakeup.notify_one();
                std::thread::sleep(RETRY_DELAY);
            }
        }
    }

    fn sync_histories(&self, file: &Mutex<ReceiptFile>) -> io::Result<()> {
        let mut file = file.lock().unwrap_or_else(PoisonError::into_inner);
        // A write must not replace receipts that this run could not read.
        if !file.is_loaded() {
            self.load_file(&mut file)?;
        }
        let (started_at, (version, histories)) = (Instant::now(), self.copy_histories());
        let written_file = file.write_histories(&histories)?;
        drop(file);
        sync_file(&written_file)?;
        let mut state = self.lock();
        state.unsynced_since = (state.version > version).then_some(started_at);
        state.has_sync_failed = false;
        drop(state);
        self.release_results(version);
        Ok(())
    }

    /// Lets the receipts that arrive during a slow sync outlast a crash of the process. At most one thread blocks in this.
    fn start_unsynced_write(self: &Arc<Self>, file: &Arc<Mutex<ReceiptFile>>) {
        let (sync, file) = (self.clone(), file.clone());
        tokio::task::spawn_blocking(move || {
            let mut file = file.try_lock().ok().filter(|file| file.is_open())?;
            file.write_histories(&sync.copy_histories().1).ok()
        });
    }

    pub async fn run_publications(self: &Arc<Self>, file: &Arc<Mutex<ReceiptFile>>, publish: &ReceiptPublisher) {
        loop {
            self.wait_for_overdue_results(PUBLICATION_DELAY).await;
            self.start_unsynced_write(file);
            let (version, histories) = self.copy_histories();
            if timeout(PUBLICATION_TIMEOUT, publish_until_success(publish, &histories)).await.is_ok() {
                self.release_results(version);
                continue;
            }
            tokio::select! {
                biased;
                () = self.wait_for_bucket(publish) => {}
                () = self.release_without_evidence(file) => {}
            }
        }
    }

    /// Returns once results are withheld while the sync has failed or has taken `limit`.
    async fn wait_for_overdue_results(&self, limit: Duration) {
        loop {
            let delay = {
                let mut state = self.lock();
                let remaining_time = state.get_remaining_time(limit);
                if remaining_time.is_zero() && !state.withheld_batches.is_empty() {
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
    async fn release_without_evidence(self: &Arc<Self>, file: &Arc<Mutex<ReceiptFile>>) {
        loop {
            self.wait_for_overdue_results(STALL_TIMEOUT).await;
            self.start_unsynced_write(file);
            // A client that has its reply must find it counted.
            let version = {
                let state = self.lock();
                metrics::counter!("quirelog_unsynced_receipts_total").increment(state.withheld_batches.len() as u64);
                state.version
            };
            self.release_results(version);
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

    use tokio::sync::oneshot;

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

    #[test]
    fn only_a_sync_of_a_file_that_still_exists_releases_a_result() {
        let (directory, sync) = (tempfile::tempdir().unwrap(), ReceiptSync::default());
        let path = directory.path().join("receipts");
        let file = Mutex::new(ReceiptFile::new(path.clone()));
        let mut result = withhold_result(&sync, 1);
        assert!(result.try_recv().is_err());
        sync.sync_histories(&file).unwrap();
        assert!(result.try_recv().is_ok());

        std::fs::remove_dir_all(directory.path()).unwrap();
        let mut result = withhold_result(&sync, 2);
        assert!(sync.sync_histories(&file).is_err() && result.try_recv().is_err());
        file.lock().unwrap().close_file();
        sync.sync_histories(&file).unwrap();
        assert!(result.try_recv().is_ok());
        assert_eq!(ReceiptFile::new(path).read_histories().unwrap()[0].acknowledged.sequence, 2);
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_sync_waits_for_the_bucket_once_per_outage() {
        let (sync, is_bucket_up) = (Arc::new(ReceiptSync::default()), Arc::new(AtomicBool::new(true)));
        let (task_sync, is_up) = (sync.clone(), is_bucket_up.clone());
        let publish: ReceiptPublisher = Box::new(move |_| Box::pin(std::future::ready(is_up.load(Ordering::Relaxed))));
        let file = Arc::new(Mutex::new(ReceiptFile::new("unused".into())));
        tokio::spawn(async move { task_sync.run_publications(&file, &publish).await });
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

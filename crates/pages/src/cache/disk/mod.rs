//! The disk cache: a local copy of packs of both tiers, one sparse file for each, which outlives the process.
//!
//! A file is named by its pack's content, and every block that is read is checked against the pack's index. So a
//! damaged, stale or foreign file, a failed write, and a read that races with an eviction are all just misses.
//!
//! Writes pass through a bounded queue to one writer, and are dropped if it is behind.

mod cached_pack;
mod directory;
mod draft;
mod file;
mod policy;
mod table;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

pub(crate) use cached_pack::CachedPack;
use directory::{Directory, delete_caches};
pub(crate) use draft::DraftPack;
use parking_lot::Mutex;
use quirelog_format::{Block, ClusterId, PackId, SessionUid};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SetOnce, mpsc};
use tokio::time::{Instant, timeout_at};

/// Limit on the blocks that wait for the writer.
const MAX_QUEUED_BYTES: usize = 32 << 20;
/// Limit on the blocking threads that a disk which does not answer can hold.
const MAX_CONCURRENT_READS: usize = 32;
const MAX_JOBS_PER_BATCH: usize = 256;
/// No caller waits longer for the disk alone. By then bulk storage would probably have answered too.
const SLOW_DISK_TIME: Duration = Duration::from_millis(200);
const TICK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct DiskCacheConfig {
    pub directory: PathBuf,
    /// With `None`, the size follows the free space of the file system. 0 turns the cache off.
    pub size_bytes: Option<u64>,
}

type Job = Box<dyn FnOnce(&Directory) + Send>;

pub(crate) struct DiskCache {
    directory: Arc<Directory>,
    jobs: mpsc::UnboundedSender<Job>,
    /// One permit per byte.
    queue_budget: Arc<Semaphore>,
    read_permits: Arc<Semaphore>,
    /// Held by a thread that runs steps while it reads a file system without non-blocking reads.
    blocking_read_lock: Mutex<()>,
    /// Set once the files of earlier processes are known.
    loaded: Arc<SetOnce<()>>,
    /// Whether the last read that waited for the disk took longer than `SLOW_DISK_TIME`.
    is_slow: AtomicBool,
}

impl DiskCache {
    /// Must be called inside a tokio runtime. A full or failing disk is no error. Returns `None` if `size_bytes` is 0.
    pub fn start(config: &DiskCacheConfig, cluster: ClusterId) -> io::Result<Option<Arc<Self>>> {
        if config.size_bytes == Some(0) {
            // No sweep would remove a deleted session from the files of earlier processes.
            let parent = config.directory.clone();
            tokio::task::spawn_blocking(move || delete_caches(&parent, None));
            return Ok(None);
        }
        let (directory, loaded) = (Arc::new(Directory::new(config, cluster)), Arc::new(SetOnce::new()));
        directory.check_path()?;
        let (jobs, receiver) = mpsc::unbounded_channel();
        tokio::spawn(run_writer(directory.clone(), receiver, loaded.clone()));
        Ok(Some(Arc::new(Self {
            directory,
            jobs,
            queue_budget: Arc::new(Semaphore::new(MAX_QUEUED_BYTES)),
            read_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_READS)),
            blocking_read_lock: Mutex::new(()),
            loaded,
            is_slow: AtomicBool::new(false),
        })))
    }

    /// The packs that have a file.
    pub fn list_packs(&self) -> Vec<PackId> {
        let entries = self.directory.list_entries().into_iter();
        entries.filter(|entry| entry.table.get().is_some()).map(|entry| entry.name.key.id).collect()
    }

    /// Removes the packs that `is_dead` selects, each as soon as it has no reader.
    pub fn remove_packs(&self, is_dead: impl Fn(SessionUid, PackId) -> bool) {
        let entries = self.directory.list_entries().into_iter();
        entries.filter(|entry| is_dead(entry.name.uid, entry.name.key.id)).for_each(|entry| entry.mark_dead());
    }

    /// Whether `size_bytes` fit without evicting a block of a pack that is in use.
    pub fn has_capacity(&self, size_bytes: u64) -> bool {
        self.directory.has_capacity(size_bytes)
    }

    pub fn get_capacity_bytes(&self) -> u64 {
        self.directory.get_capacity_bytes()
    }

    /// Before this returns, the blocks that earlier processes left look absent.
    pub async fn wait_until_loaded(&self) {
        self.loaded.wait().await;
    }

    /// Waits until the writer has run every job that was queued before this call.
    async fn wait_for_writes(&self) {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        self.queue_job(move |_| _ = sender.send(()));
        receiver.await.ok();
    }

    fn queue_job(&self, job: impl FnOnce(&Directory) + Send + 'static) {
        // The writer ends before its sender only when the runtime shuts down.
        self.jobs.send(Box::new(job)).ok();
    }

    /// The job that holds the blocks drops the permit.
    async fn reserve_queue_capacity(&self, size_bytes: u64) -> OwnedSemaphorePermit {
        let permit = self.queue_budget.clone().acquire_many_owned(size_bytes.min(MAX_QUEUED_BYTES as u64) as u32);
        permit.await.expect("the semaphore is never closed")
    }

    fn set_slow(&self, is_slow: bool) {
        self.is_slow.store(is_slow, Relaxed);
    }
}

fn record_dropped_write(size_bytes: u64) {
    metrics::counter!("quirelog_disk_cache_dropped_bytes_total").increment(size_bytes);
}

fn count_bytes(blocks: &[Block]) -> u64 {
    blocks.iter().map(|block| block.bytes().len() as u64).sum()
}

/// Runs the jobs in order on a blocking thread. Only this task creates, changes and deletes files.
async fn run_writer(directory: Arc<Directory>, mut receiver: mpsc::UnboundedReceiver<Job>, loaded: Arc<SetOnce<()>>) {
    let load = move |directory: &Directory| {
        directory.load_files();
        loaded.set(()).ok();
    };
    let mut jobs: Vec<Job> = vec![Box::new(load)];
    let mut next_tick_at = Instant::now();
    loop {
        if next_tick_at <= Instant::now() {
            next_tick_at = Instant::now() + TICK_INTERVAL;
            jobs.push(Box::new(Directory::run_tick));
        }
        let (batch, directory) = (std::mem::take(&mut jobs), directory.clone());
        let run_batch = move || {
            for job in batch {
                job(&directory);
                directory.enforce_capacity();
            }
        };
        if let Err(error) = tokio::task::spawn_blocking(run_batch).await
            && let Ok(panic) = error.try_into_panic()
        {
            std::panic::resume_unwind(panic);
        }
        if timeout_at(next_tick_at, receiver.recv_many(&mut jobs, MAX_JOBS_PER_BATCH)).await == Ok(0) {
            return;
        }
    }
}

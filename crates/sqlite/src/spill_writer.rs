//! The threads that create, write and close spill files, so that a file system that blocks writes blocks no step.

use std::collections::BTreeMap;
use std::fs::{DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread::Builder;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// The unit of reads, writes and checksums, and that in which a sparse file takes memory.
pub(crate) const BLOCK_BYTES: u64 = 4096;
/// A step does not wait longer for an operation, unless it lacks the memory to continue without it.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_secs(1);
const THREAD_COUNT: usize = 8;

pub(crate) type Block = [u8; BLOCK_BYTES as usize];
/// By index.
pub(crate) type Blocks = BTreeMap<u64, Box<Block>>;
pub(crate) type Job = Box<dyn FnOnce() + Send>;

/// One unlinked file, which its first batch creates. Its operations take effect in the order of the calls.
pub(crate) struct SpillWriter {
    pub directory: PathBuf,
    pub file: Arc<OnceLock<File>>,
    /// Without a thread, the caller runs the jobs.
    pub queue: Option<mpsc::Sender<Job>>,
}

/// Dropping it cancels a write that has not begun.
pub(crate) struct Batch {
    pub blocks: Blocks,
    started_at: Instant,
    result: Mutex<Option<io::Result<()>>>,
    finished: Condvar,
}

impl SpillWriter {
    pub fn new(directory: &Path) -> Self {
        Self { directory: directory.into(), file: Arc::default(), queue: choose_queue() }
    }

    pub fn start_batch(&self, blocks: Blocks) -> Arc<Batch> {
        let batch =
            Arc::new(Batch { blocks, started_at: Instant::now(), result: None.into(), finished: Condvar::new() });
        let (weak_batch, file, directory) = (Arc::downgrade(&batch), self.file.clone(), self.directory.clone());
        self.run_job(Box::new(move || {
            if let Some(batch) = weak_batch.upgrade() {
                let result = write_blocks(&file, &directory, &batch.blocks);
                *batch.result.lock() = Some(result);
                batch.finished.notify_one();
            }
        }));
        batch
    }

    /// It only frees space, so it reports no error.
    pub fn start_truncation(&self, block_count: u64) {
        if self.file.get().is_some() {
            let file = self.file.clone();
            self.run_job(Box::new(move || _ = file.get().map(|file| file.set_len(block_count * BLOCK_BYTES))));
        }
    }

    fn run_job(&self, job: Job) {
        match &self.queue {
            Some(queue) => queue.send(job).unwrap_or_else(|error| error.0()),
            None => job(),
        }
    }
}

impl Drop for SpillWriter {
    /// Closing an unlinked file frees its blocks, which is a write.
    fn drop(&mut self) {
        let (file, (sender, closed)) = (std::mem::take(&mut self.file), mpsc::channel::<()>());
        let is_created = file.get().is_some();
        self.run_job(Box::new(move || drop((file, sender))));
        if is_created {
            _ = closed.recv_timeout(STALL_TIMEOUT);
        }
    }
}

impl Batch {
    /// Returns `None` if the write has not ended `timeout` after its start.
    pub fn wait_for_result(&self, timeout: Duration) -> Option<io::Result<()>> {
        let mut result = self.result.lock();
        self.finished.wait_while_until(&mut result, |result| result.is_none(), self.started_at + timeout);
        Some(result.as_ref()?.as_ref().copied().map_err(|error| io::Error::new(error.kind(), error.to_string())))
    }
}

fn choose_queue() -> Option<mpsc::Sender<Job>> {
    static QUEUES: [Mutex<Option<mpsc::Sender<Job>>>; THREAD_COUNT] = [const { Mutex::new(None) }; _];
    static FILE_COUNT: AtomicUsize = AtomicUsize::new(0);
    let mut queue = QUEUES[FILE_COUNT.fetch_add(1, Ordering::Relaxed) % THREAD_COUNT].lock();
    if queue.is_none() {
        let (sender, receiver) = mpsc::channel::<Job>();
        Builder::new()
            .name("spill-writer".to_owned())
            .spawn(move || receiver.into_iter().for_each(|job| job()))
            .ok()?;
        *queue = Some(sender);
    }
    queue.clone()
}

fn write_blocks(file: &OnceLock<File>, directory: &Path, blocks: &Blocks) -> io::Result<()> {
    let file = match file.get() {
        Some(file) => file,
        None => create_file(directory).map(|new_file| file.get_or_init(|| new_file))?,
    };
    blocks.iter().try_for_each(|(index, block)| file.write_all_at(&**block, index * BLOCK_BYTES))
}

fn create_file(directory: &Path) -> io::Result<File> {
    match tempfile::tempfile_in(directory) {
        // It may be inside a cache directory, which can be deleted at any time.
        Err(error) if error.kind() == ErrorKind::NotFound => {
            DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
            tempfile::tempfile_in(directory)
        }
        result => result,
    }
}

//! A page source that waits for misses, for long statements on blocking threads.
//!
//! Misses that ascend through the file go to a `ScanReader`, and those that walk a B-tree to a `WalkReader`. Any other
//! costs a round trip. Once the waits have cost a part of the time to download the whole database, that download starts
//! beside them, so no access pattern waits much longer than it takes.

use std::collections::VecDeque;
use std::sync::{Arc, Once, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use quirelog_format::{DatabaseState, Page, PageNumber, PageReadError, PageSource};
use tokio::runtime::Handle;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::walk_detector::WalkDetector;
use super::walk_reader::{MAX_BATCH_BYTES, WalkReader};
use crate::read::{PackError, RecentBlocks, ScanReader};
use crate::task::{TaskHandle, spawn_cancellable};
use crate::{Error, Result, View};

const MAX_WALK_COUNT: usize = 4;
/// The download starts after waits of its duration divided by this. It ends with the transaction, so starting early
/// wastes little. journal/cold-reads.md compares values.
const DOWNLOAD_START_DIVISOR: u32 = 8;
/// More than a scan waits for before its own read-ahead starts, which a download would only duplicate.
const MIN_WAIT_COUNT: u32 = 4;
/// The batches of a walk during the download, which is about to bring their blocks with far fewer requests.
const MAX_BATCH_BYTES_DURING_DOWNLOAD: usize = 512 << 10;

pub struct BlockingSource {
    view: View,
    runtime: Handle,
    readers: Mutex<Readers>,
    first_miss: Once,
    cancellation: OnceLock<CancellationToken>,
    bulk_wait_listener: Mutex<Option<Box<dyn FnOnce() + Send>>>,
    error: Mutex<Option<Error>>,
}

struct Readers {
    scan: ScanReader,
    recent_blocks: RecentBlocks,
    detector: WalkDetector,
    /// Most recently advanced first.
    walks: VecDeque<WalkReader>,
    /// Excludes waits for the scan's read-ahead, which already runs at the speed of the link.
    wait_time: Duration,
    /// Those waits since the last one for the scan.
    wait_count: u32,
    download: Option<TaskHandle<()>>,
}

impl Readers {
    fn find_buffered_page(&self, number: PageNumber) -> Option<Page> {
        let find_in_walks = || self.walks.iter().find_map(|walk| walk.find_buffered_page(number));
        self.scan.find_buffered_page(number).or_else(find_in_walks)
    }
}

impl View {
    /// A source for a blocking thread, with read-ahead. Must be called inside a tokio runtime.
    pub fn create_blocking_source(&self) -> Arc<BlockingSource> {
        let scan = ScanReader::new(self.0.packs.clone());
        Arc::new(BlockingSource {
            view: self.clone(),
            runtime: Handle::current(),
            readers: Mutex::new(Readers {
                scan,
                recent_blocks: RecentBlocks::default(),
                detector: WalkDetector::default(),
                walks: VecDeque::new(),
                wait_time: Duration::ZERO,
                wait_count: 0,
                download: None,
            }),
            cancellation: OnceLock::new(),
            bulk_wait_listener: Mutex::default(),
            first_miss: Once::new(),
            error: Mutex::default(),
        })
    }

    /// Copies the view's bulk packs into the disk cache, if it has room, before a transaction that reads every page.
    pub async fn download_packs(&self) -> Result<()> {
        self.check_read(self.0.packs.download_packs().await).await
    }
}

impl BlockingSource {
    /// Makes read-ahead fill the caches, for a statement that passes over the same part of the file several times.
    pub fn cache_read_ahead(&self) {
        self.readers.lock().scan.fill_caches = true;
    }

    /// Makes every wait for a page fail once `token` is cancelled. Only the first call has an effect.
    pub fn cancel_on(&self, token: CancellationToken) {
        self.cancellation.get_or_init(|| token);
    }

    /// Calls `listener` before the first wait for bulk storage.
    pub fn set_bulk_wait_listener(&self, listener: impl FnOnce() + Send + 'static) {
        *self.bulk_wait_listener.lock() = Some(Box::new(listener));
    }

    /// The cause of the first `PageReadError::FetchFailed`. Until it is taken, only pages in memory can be read.
    pub fn take_error(&self) -> Option<Error> {
        self.error.lock().take()
    }

    fn load_page(&self, number: PageNumber) -> Result<Page> {
        let readers = &mut *self.readers.lock();
        let page = if let Some(stored) = readers.find_buffered_page(number) {
            self.view.0.apply_tail(stored)?
        } else if let Some(index) = readers.walks.iter().position(|walk| walk.is_in_next_batch(number)) {
            let walk = readers.walks.remove(index);
            self.wait_for_page(readers, walk, number)?
        } else if let Some(page) = self.try_read_page(readers, number)? {
            page
        } else {
            let walk = readers.detector.detect_walk(number).map(|plan| WalkReader::new(self.view.clone(), plan));
            self.wait_for_page(readers, walk, number)?
        };
        readers.detector.observe_page(&page);
        Ok(page)
    }

    fn try_read_page(&self, readers: &mut Readers, number: PageNumber) -> Result<Option<Page>> {
        match self.view.0.tail.get_version(number) {
            Some(_) => self.view.0.try_read_page(number),
            None => Ok(self.view.0.packs.try_scan_page(number, &mut readers.recent_blocks)),
        }
    }

    fn wait_for_page(&self, readers: &mut Readers, walk: Option<WalkReader>, number: PageNumber) -> Result<Page> {
        // The transaction has failed, but a closure that ignores errors would wait again in each statement.
        if self.error.lock().is_some() {
            return Err(PackError::Interrupted.into());
        }
        if self.view.0.packs.needs_bulk_read(number) {
            self.bulk_wait_listener.lock().take().into_iter().for_each(|listener| listener());
        }
        let fetch = async {
            let (started_at, is_walk) = (Instant::now(), walk.is_some());
            let page = self.fetch_page(readers, walk, number).await?;
            if is_walk || !readers.scan.is_reading_ahead() {
                readers.wait_time += started_at.elapsed();
                readers.wait_count += 1;
                self.start_download_if_due(readers);
            } else {
                readers.wait_count = 0;
            }
            Ok(page)
        };
        let result = match self.cancellation.get() {
            Some(token) => self.runtime.block_on(token.run_until_cancelled(fetch)),
            None => Some(self.runtime.block_on(fetch)),
        };
        result.unwrap_or_else(|| Err(PackError::Interrupted.into()))
    }

    /// A failed download costs only time: the read that needs the page reports the error.
    fn start_download_if_due(&self, readers: &mut Readers) {
        let packs = &self.view.0.packs;
        let is_due = |time: Duration| !time.is_zero() && readers.wait_time >= time / DOWNLOAD_START_DIVISOR;
        if readers.download.is_none()
            && readers.wait_count >= MIN_WAIT_COUNT
            && packs.estimate_download_time().is_some_and(is_due)
        {
            metrics::counter!("quirelog_pack_downloads_total").increment(1);
            let packs = packs.clone();
            readers.download = Some(spawn_cancellable(async move { packs.download_packs().await }));
        }
    }

    /// Waits for page `number`, from the next batch of `walk` if there is one.
    async fn fetch_page(&self, readers: &mut Readers, walk: Option<WalkReader>, number: PageNumber) -> Result<Page> {
        // This counts toward background filling. The other pages of a scan are no candidates for the warm set.
        self.first_miss.call_once(|| self.view.record_misses(&[number]));
        if let Some(mut walk) = walk {
            readers.walks.truncate(MAX_WALK_COUNT - 1);
            let is_downloading = readers.download.as_ref().is_some_and(|download| !download.is_finished());
            walk.advance_batch(if is_downloading { MAX_BATCH_BYTES_DURING_DOWNLOAD } else { MAX_BATCH_BYTES }).await?;
            readers.walks.push_front(walk);
            if let Some(stored) = readers.find_buffered_page(number) {
                return self.view.0.apply_tail(stored);
            }
            // No pack has a page that was added in the tail.
            if let Some(page) = self.view.0.try_read_page(number)? {
                return Ok(page);
            }
        }
        self.view.0.apply_tail(self.view.check_read(readers.scan.read_page(number).await).await?)
    }
}

impl PageSource for BlockingSource {
    fn state(&self) -> DatabaseState {
        self.view.state()
    }

    fn read_page(&self, number: PageNumber) -> Result<Page, PageReadError> {
        self.load_page(number).map_err(|error| {
            self.error.lock().get_or_insert(error);
            PageReadError::FetchFailed(number)
        })
    }
}

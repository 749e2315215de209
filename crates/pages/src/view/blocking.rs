//! A page source that waits for misses, for long statements on blocking threads.

use std::sync::{Arc, Once};
use std::time::Duration;

use parking_lot::Mutex;
use quirelog_format::{DatabaseState, Page, PageNumber, PageReadError, PageSource};
use tokio::runtime::Handle;
use tokio::time::Instant;

use crate::read::ScanReader;
use crate::{Error, Result, View};

pub struct BlockingSource {
    view: View,
    runtime: Handle,
    reader: Mutex<ScanReader>,
    first_miss: Once,
    // These have their own locks, so that reading them does not wait for a fetch.
    error: Mutex<Option<Error>>,
    wait_time: Mutex<Duration>,
}

impl View {
    /// A source for a blocking thread, with read-ahead. Must be called inside a tokio runtime.
    pub fn create_blocking_source(&self) -> Arc<BlockingSource> {
        Arc::new(BlockingSource {
            view: self.clone(),
            runtime: Handle::current(),
            reader: Mutex::new(ScanReader::new(self.0.packs.clone())),
            first_miss: Once::new(),
            error: Mutex::default(),
            wait_time: Mutex::default(),
        })
    }
}

impl BlockingSource {
    /// The cause of the last `PageReadError::FetchFailed`.
    pub fn take_error(&self) -> Option<Error> {
        self.error.lock().take()
    }

    /// Total time spent waiting for pages, which does not count toward a step's timeout.
    pub fn get_wait_time(&self) -> Duration {
        *self.wait_time.lock()
    }

    fn load_page(&self, number: PageNumber) -> Result<Page> {
        if let Some(page) = self.view.0.try_read_page(number)? {
            return Ok(page);
        }
        let mut reader = self.reader.lock();
        self.runtime.block_on(async {
            // This starts prefetch. The other pages of a scan are no candidates for the warm set.
            self.first_miss.call_once(|| self.view.record_misses(&[number]));
            let started_at = Instant::now();
            let stored = self.view.check_read(reader.read_page(number).await).await;
            *self.wait_time.lock() += started_at.elapsed();
            self.view.0.apply_tail(stored?)
        })
    }
}

impl PageSource for BlockingSource {
    fn state(&self) -> DatabaseState {
        self.view.state()
    }

    fn read_page(&self, number: PageNumber) -> Result<Page, PageReadError> {
        self.load_page(number).map_err(|error| {
            *self.error.lock() = Some(error);
            PageReadError::FetchFailed(number)
        })
    }
}

//! A page source that waits for misses, for long statements on blocking threads.

use std::sync::{Arc, Once};

use parking_lot::Mutex;
use quirelog_format::{DatabaseState, Page, PageNumber, PageReadError, PageSource};
use tokio::runtime::Handle;

use super::siblings::SiblingPredictor;
use crate::bulk::Priority;
use crate::read::ScanReader;
use crate::{Error, Result, View};

pub struct BlockingSource {
    view: View,
    runtime: Handle,
    reader: Mutex<ScanReader>,
    predictor: Mutex<SiblingPredictor>,
    first_miss: Once,
    error: Mutex<Option<Error>>,
}

impl View {
    /// A source for a blocking thread, with read-ahead. Must be called inside a tokio runtime.
    pub fn create_blocking_source(&self) -> Arc<BlockingSource> {
        Arc::new(BlockingSource {
            view: self.clone(),
            runtime: Handle::current(),
            reader: Mutex::new(ScanReader::new(self.0.packs.clone())),
            predictor: Mutex::default(),
            first_miss: Once::new(),
            error: Mutex::default(),
        })
    }
}

impl BlockingSource {
    /// Makes read-ahead fill the caches, for a statement that passes over the same part of the file several times.
    pub fn cache_read_ahead(&self) {
        self.reader.lock().fill_caches = true;
    }

    /// The cause of the last `PageReadError::FetchFailed`.
    pub fn take_error(&self) -> Option<Error> {
        self.error.lock().take()
    }

    fn load_page(&self, number: PageNumber) -> Result<Page> {
        let buffered = self.reader.lock().find_buffered_page(number);
        let page = match buffered {
            Some(stored) => self.view.0.apply_tail(stored)?,
            None => self.view.0.try_read_page(number)?.map_or_else(|| self.fetch_page(number), Ok)?,
        };
        self.predictor.lock().observe_page(&page);
        Ok(page)
    }

    fn fetch_page(&self, number: PageNumber) -> Result<Page> {
        let siblings = self.predictor.lock().predict_pages(number, |page| self.view.read_page(page).is_ok());
        let mut reader = self.reader.lock();
        self.runtime.block_on(async {
            // This starts prefetch. The other pages of a scan are no candidates for the warm set.
            self.first_miss.call_once(|| self.view.record_misses(&[number]));
            let Some(mut numbers) = siblings else {
                return self.view.0.apply_tail(self.view.check_read(reader.read_page(number).await).await?);
            };
            numbers.retain(|sibling| (1..=self.view.state().page_count).contains(&sibling.0));
            numbers.insert(0, number);
            Ok(self.view.load_pages(&numbers, Priority::Scan).await?.swap_remove(0))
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

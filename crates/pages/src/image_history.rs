//! Every state of an archived image, from that of its manifest to that of its last record.

use std::ops::RangeInclusive;
use std::sync::Arc;

use parking_lot::Mutex;
use quirelog_format::{
    DatabaseState, Lsn, Page, PageDelta, PageNumber, PageReadError, PageSource, WorkflowSummary, apply_deltas,
    split_deltas,
};
use quirelog_protocol::shard::SessionImage;
use rustc_hash::FxHashMap;

use crate::{BlockingSource, Error, ImageVerifier, Result};

/// Deltas are applied on use, and only once if the states are read in ascending order.
pub struct ImageHistory {
    manifest_pages: Arc<BlockingSource>,
    /// That of the manifest, and then that of each record. The image has a summary for its manifest only if it has no record.
    states: Vec<(DatabaseState, Option<WorkflowSummary>)>,
    changed_pages: FxHashMap<PageNumber, ChangedPage>,
    delta_error: Mutex<Option<Error>>,
}

#[derive(Default)]
struct ChangedPage {
    /// The record of each of `deltas`.
    lsns: Vec<Lsn>,
    deltas: Vec<PageDelta>,
    /// The version that was read last, and the number of deltas that it includes.
    cached_version: Mutex<Option<(Page, usize)>>,
}

struct HistorySource {
    history: Arc<ImageHistory>,
    state: DatabaseState,
}

impl ImageVerifier {
    /// The records of `image` must follow each other. Must be called inside a tokio runtime.
    pub fn open_history(&self, mut image: SessionImage) -> Result<Arc<ImageHistory>> {
        let mut states = vec![(image.manifest.state, image.tail.is_empty().then_some(image.summary))];
        let mut changed_pages = FxHashMap::<_, ChangedPage>::default();
        for record in std::mem::take(&mut image.tail) {
            for delta in split_deltas(&record.deltas, record.state.page_size)? {
                let page = changed_pages.entry(delta.number()).or_default();
                page.lsns.push(record.state.lsn);
                page.deltas.push(delta);
            }
            states.push((record.state, Some(record.summary)));
        }
        let manifest_pages = self.open_image(image)?.create_blocking_source();
        Ok(Arc::new(ImageHistory { manifest_pages, states, changed_pages, delta_error: Mutex::default() }))
    }
}

impl ImageHistory {
    pub fn get_lsns(&self) -> RangeInclusive<u64> {
        self.states[0].0.lsn.0..=self.states[self.states.len() - 1].0.lsn.0
    }

    /// Returns a source that blocks. `lsn` must be within `get_lsns`.
    pub fn open_state(self: &Arc<Self>, lsn: Lsn) -> Arc<dyn PageSource> {
        Arc::new(HistorySource { history: self.clone(), state: self.get_entry(lsn).0 })
    }

    pub fn find_summary(&self, lsn: Lsn) -> Option<WorkflowSummary> {
        self.get_entry(lsn).1
    }

    fn get_entry(&self, lsn: Lsn) -> &(DatabaseState, Option<WorkflowSummary>) {
        &self.states[(lsn.0 - self.get_lsns().start()) as usize]
    }

    /// The cause of a `PageReadError`.
    pub fn take_error(&self) -> Option<Error> {
        self.delta_error.lock().take().or_else(|| self.manifest_pages.take_error())
    }
}

impl PageSource for HistorySource {
    fn state(&self) -> DatabaseState {
        self.state
    }

    fn read_page(&self, number: PageNumber) -> Result<Page, PageReadError> {
        let ImageHistory { manifest_pages, changed_pages, delta_error, .. } = &*self.history;
        let Some(page) = changed_pages.get(&number).filter(|page| page.lsns[0] <= self.state.lsn) else {
            return manifest_pages.read_page(number);
        };
        let delta_count = page.lsns.partition_point(|lsn| *lsn <= self.state.lsn);
        let mut cached_version = page.cached_version.lock();
        let (base, deltas) = match cached_version.clone().filter(|(_, count)| *count <= delta_count) {
            Some((version, count)) if count == delta_count => return Ok(version),
            Some((version, count)) => (Some(version), &page.deltas[count..delta_count]),
            None => {
                let deltas = &page.deltas[..delta_count];
                let needs_base = deltas.iter().all(PageDelta::needs_base);
                (needs_base.then(|| manifest_pages.read_page(number)).transpose()?, deltas)
            }
        };
        let version = apply_deltas(base.as_ref(), deltas).map_err(|error| {
            *delta_error.lock() = Some(error.into());
            PageReadError::FetchFailed(number)
        })?;
        *cached_version = Some((version.clone(), delta_count));
        Ok(version)
    }
}

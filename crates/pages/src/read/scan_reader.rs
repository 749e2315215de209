//! Reads pages one at a time for a long query, and reads ahead where the misses ascend.
//!
//! The leaves of a table that grew by appends ascend through the file, with the pages of other B-trees between them.
//! So a sequence tolerates gaps and short steps back. Several are tracked at once, for joins.

use std::collections::VecDeque;

use futures::TryStreamExt;
use futures::stream::BoxStream;
use quirelog_format::{Page, PageNumber};

use super::{PackError, PackSet, PageSelection};
use crate::bulk::Priority;

const MAX_SEQUENCE_COUNT: usize = 4;
/// Number of ascending misses after which read-ahead starts.
const MIN_SEQUENCE_LENGTH: u32 = 3;
/// A miss continues a sequence if it is at most this many units of read-ahead past the sequence's last page.
const MAX_GAP_SEGMENTS: u32 = 4;
/// Number of consumed segments that are kept for steps back.
const KEPT_SEGMENT_COUNT: usize = 4;

pub struct ScanReader {
    set: PackSet,
    /// Whether the blocks that come from read-ahead enter the caches. By default a scan evicts nothing.
    pub fill_caches: bool,
    max_gap_pages: u32,
    /// Most recently used first.
    sequences: VecDeque<Sequence>,
}

#[derive(Default)]
struct Sequence {
    /// The highest page that was missed, or taken from `read_ahead`.
    last_page: u32,
    length: u32,
    read_ahead: Option<BoxStream<'static, Result<Vec<Page>, PackError>>>,
    segments: VecDeque<Vec<Page>>,
}

impl Sequence {
    fn find_page(&self, number: PageNumber) -> Option<&Page> {
        let mut segments = self.segments.iter().rev();
        segments.find_map(|pages| Some(&pages[pages.binary_search_by_key(&number, Page::number).ok()?]))
    }
}

impl ScanReader {
    pub fn new(set: PackSet) -> Self {
        let pages_per_segment = set.0.store.0.config.scan_request_bytes / set.manifest().state.page_size.max(1);
        Self {
            max_gap_pages: MAX_GAP_SEGMENTS * pages_per_segment.max(1),
            set,
            fill_caches: false,
            sequences: VecDeque::new(),
        }
    }

    pub async fn read_page(&mut self, number: PageNumber) -> Result<Page, PackError> {
        if let Some(page) = self.set.try_read_page(number) {
            return Ok(page);
        }
        if let Some(page) = self.sequences.iter().find_map(|sequence| sequence.find_page(number)) {
            return Ok(page.clone());
        }
        let mut sequence = self.take_sequence(number);
        sequence.length += 1;
        let page = if sequence.length >= MIN_SEQUENCE_LENGTH {
            self.advance_sequence(&mut sequence, number).await?
        } else {
            sequence.last_page = number.0;
            self.set.fetch_pages(&[number], Priority::Demand).await?.pop()
        };
        self.sequences.push_front(sequence);
        page.ok_or_else(|| self.set.describe_absent_page(number))
    }

    /// Removes and returns the sequence that `number` continues, or makes room for a new one.
    fn take_sequence(&mut self, number: PageNumber) -> Sequence {
        let is_continued =
            |sequence: &Sequence| (1..=self.max_gap_pages).contains(&number.0.saturating_sub(sequence.last_page));
        if let Some(sequence) =
            self.sequences.iter().position(is_continued).and_then(|index| self.sequences.remove(index))
        {
            return sequence;
        }
        if self.sequences.len() == MAX_SEQUENCE_COUNT {
            // Random lookups beside a scan must not displace it.
            let idle_index = self.sequences.iter().rposition(|sequence| sequence.read_ahead.is_none());
            self.sequences.remove(idle_index.unwrap_or(MAX_SEQUENCE_COUNT - 1));
        }
        Sequence::default()
    }

    async fn advance_sequence(&self, sequence: &mut Sequence, number: PageNumber) -> Result<Option<Page>, PackError> {
        let read_ahead = match &mut sequence.read_ahead {
            Some(read_ahead) => read_ahead,
            empty => {
                let pages = number.0..=self.set.manifest().state.page_count;
                let selection = PageSelection {
                    packs: None,
                    pages,
                    priority: Priority::Scan,
                    bypass_caches: false,
                    fill_caches: self.fill_caches,
                };
                empty.insert(self.set.stream_segments(selection, None))
            }
        };
        while sequence.last_page < number.0
            && let Some(pages) = read_ahead.try_next().await?
        {
            sequence.last_page = pages.last().map_or(sequence.last_page, |page| page.number().0);
            if sequence.segments.len() == KEPT_SEGMENT_COUNT {
                sequence.segments.pop_front();
            }
            sequence.segments.push_back(pages);
        }
        Ok(sequence.find_page(number).cloned())
    }
}

//! Reads pages one at a time for a long query, and reads ahead where the misses ascend.
//!
//! The leaves of a table that grew by appends ascend through the file, with the pages of other B-trees between them.
//! So a sequence tolerates gaps and short steps back. Several are tracked at once, for joins.

use std::collections::VecDeque;

use futures::StreamExt;
use quirelog_faults::{Defect, has_defect};
use quirelog_format::{Page, PageNumber};
use tokio::sync::mpsc;

use super::read_ahead::{PageBatch, WindowPolicy};
use super::{PackError, PackSet, PageSelection};
use crate::bulk::Priority;
use crate::task::{TaskHandle, spawn_cancellable};

const MAX_SEQUENCE_COUNT: usize = 4;
/// Number of ascending misses after which read-ahead starts.
const MIN_SEQUENCE_LENGTH: u32 = 3;
/// A miss continues a sequence if it is at most this many units of read-ahead past the sequence's last page.
const MAX_GAP_SEGMENTS: u32 = 4;
/// Number of consumed segments that are kept for steps back.
const KEPT_SEGMENT_COUNT: usize = 4;
/// Number of decompressed segments that wait for the consumer.
const QUEUED_SEGMENT_COUNT: usize = 3;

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
    read_ahead: Option<SegmentFeed>,
    segments: VecDeque<PageBatch>,
}

/// A task plans the reads and starts the decompression, because a scan is often limited by the consumer's thread.
struct SegmentFeed {
    /// The end of the pages is the message `Ok(None)`. The channel also closes if the runtime drops the task.
    receiver: mpsc::Receiver<Result<Option<PageBatch>, PackError>>,
    _task: TaskHandle<()>,
}

impl SegmentFeed {
    fn start(set: &PackSet, first_page: PageNumber, fill_caches: bool) -> Self {
        let pages = first_page.0..=set.manifest().state.page_count;
        let selection =
            PageSelection { packs: None, pages, priority: Priority::Scan, bypass_caches: false, fill_caches };
        let mut segments = set.stream_batches(selection, None, WindowPolicy::SlowStart);
        let (sender, receiver) = mpsc::channel(QUEUED_SEGMENT_COUNT);
        let task = spawn_cancellable(async move {
            while let Ok(permit) = sender.reserve().await {
                permit.send(segments.next().await.transpose());
            }
            Ok(())
        });
        Self { receiver, _task: task }
    }

    /// Returns `None` after the last page.
    async fn receive_segment(&mut self) -> Result<Option<PageBatch>, PackError> {
        match self.receiver.recv().await {
            Some(segment) => segment,
            None if has_defect(Defect::LostReadAheadEndsScan) => Ok(None),
            None => Err(PackError::Interrupted),
        }
    }
}

impl Sequence {
    fn find_page(&self, number: PageNumber) -> Option<&Page> {
        self.segments.iter().rev().find_map(|segment| segment.find_page(number))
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

    /// Returns the page if it is in one of the last segments of read-ahead.
    pub fn find_buffered_page(&self, number: PageNumber) -> Option<Page> {
        self.sequences.iter().find_map(|sequence| sequence.find_page(number)).cloned()
    }

    /// Whether the last miss was served by read-ahead.
    pub(crate) fn is_reading_ahead(&self) -> bool {
        self.sequences.front().is_some_and(|sequence| sequence.read_ahead.is_some())
    }

    pub async fn read_page(&mut self, number: PageNumber) -> Result<Page, PackError> {
        if let Some(page) = self.find_buffered_page(number).or_else(|| self.set.try_read_page(number)) {
            return Ok(page);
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
        let read_ahead =
            sequence.read_ahead.get_or_insert_with(|| SegmentFeed::start(&self.set, number, self.fill_caches));
        while sequence.last_page < number.0
            && let Some(segment) = read_ahead.receive_segment().await?
        {
            sequence.last_page = segment.pages.last().map_or(sequence.last_page, |page| page.number().0);
            if sequence.segments.len() == KEPT_SEGMENT_COUNT {
                sequence.segments.pop_front();
            }
            sequence.segments.push_back(segment);
        }
        Ok(sequence.find_page(number).cloned())
    }
}

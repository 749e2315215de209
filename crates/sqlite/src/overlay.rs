//! The main database file as one transaction sees it: its own writes over the source's pages.
//!
//! A page inside the file that is neither written nor a surviving source page reads as zeros, as in a sparse file.
//! SQLite leaves such pages: the lock-byte page, and pages that it allocates and frees in one transaction.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use quirelog_format::{DatabaseState, Page, PageNumber};
use roaring::RoaringBitmap;

use crate::LimitExceeded;
use crate::context::Context;
use crate::error::Failure;
use crate::schema::decode_integer;
use crate::spill_file::SpillFile;

/// The header bytes that SQLite reads before each transaction. It keeps its page cache only if they are unchanged.
const FILE_VERSION_RANGE: Range<usize> = 24..40;

/// The change counter in the header, and the copy of it that validates the header's page count.
const CHANGE_COUNTER_RANGES: [Range<usize>; 2] = [24..28, 92..96];

pub(crate) enum OverlayPages {
    Memory(BTreeMap<u32, Page>),
    /// Each page is at its offset in the database.
    Disk {
        file: SpillFile,
        numbers: RoaringBitmap,
    },
}

impl Default for OverlayPages {
    fn default() -> Self {
        Self::Memory(BTreeMap::new())
    }
}

#[derive(Default)]
pub(crate) struct Overlay {
    pub base: DatabaseState,
    pub page_size: u32,
    pub page_count: u32,
    /// Source pages above this number were truncated, even if the file has grown again.
    pub surviving_page_count: u32,
    pub pages: OverlayPages,
    /// `FILE_VERSION_RANGE` as SQLite last read or wrote it. Write sets leave out the change counter, so the source's
    /// copy would make SQLite drop a valid cache. The connection resets the cache itself when the state differs.
    file_version: [u8; 16],
}

pub(crate) fn get_page_offset(number: u32, page_size: u32) -> u64 {
    u64::from(number - 1) * u64::from(page_size)
}

impl Overlay {
    pub fn reset(&mut self, base: DatabaseState, default_page_size: u32) {
        self.base = base;
        self.page_size = if base.page_size == 0 { default_page_size } else { base.page_size };
        self.discard_writes();
    }

    /// An empty file with the same page size and size limit.
    pub fn create_empty(&self) -> Self {
        Self { base: self.base, page_size: self.page_size, ..Self::default() }
    }

    pub fn discard_writes(&mut self) {
        self.page_count = self.base.page_count;
        self.surviving_page_count = self.base.page_count;
        self.pages = OverlayPages::default();
    }

    pub fn size_bytes(&self) -> u64 {
        u64::from(self.page_count) * u64::from(self.page_size)
    }

    pub fn is_written(&self, number: u32) -> bool {
        match &self.pages {
            OverlayPages::Memory(pages) => pages.contains_key(&number),
            OverlayPages::Disk { numbers, .. } => numbers.contains(number),
        }
    }

    /// The header field at offset 32. It is 0 if no page is free.
    pub fn get_first_freelist_trunk(&self) -> u32 {
        decode_integer(&self.file_version[8..12])
    }

    /// Reads a page or part of one. Returns the number of bytes read: all, or none beyond the end of the file.
    pub fn read(&mut self, context: &Context, buffer: &mut [u8], offset: u64) -> Result<usize, Failure> {
        if offset >= self.size_bytes() {
            return Ok(0);
        }
        if offset == FILE_VERSION_RANGE.start as u64 && buffer.len() == FILE_VERSION_RANGE.len() {
            buffer.copy_from_slice(&self.file_version);
            return Ok(buffer.len());
        }
        let number = (offset / u64::from(self.page_size)) as u32 + 1;
        context.sandbox.blob_handles.observe_page_read(number);
        let start = (offset % u64::from(self.page_size)) as usize;
        let range = start..start + buffer.len();
        if range.end > self.page_size as usize {
            return Err(self.describe_misalignment(buffer.len(), offset));
        }
        let mut copy_page = |page: &Page| match buffer.len() == page.size_bytes() {
            true => page.copy_to_slice(buffer),
            false => buffer.copy_from_slice(&page.to_bytes()[range.clone()]),
        };
        match &self.pages {
            OverlayPages::Memory(pages) if let Some(page) = pages.get(&number) => copy_page(page),
            OverlayPages::Disk { file, numbers } if numbers.contains(number) => {
                file.read_exact_at(buffer, offset).map_err(Failure::Io)?;
            }
            _ if number <= self.surviving_page_count => {
                context.visit_source_page(PageNumber(number), copy_page)?;
            }
            _ => buffer.fill(0),
        }
        self.record_file_version(buffer, offset);
        Ok(buffer.len())
    }

    pub fn write(&mut self, context: &Context, bytes: &[u8], offset: u64) -> Result<(), Failure> {
        let page_size = u64::from(self.page_size);
        if bytes.len() as u64 != page_size || !offset.is_multiple_of(page_size) {
            return Err(self.describe_misalignment(bytes.len(), offset));
        }
        // A database that is already above the limit can still change and shrink.
        let limit_bytes = context.limits.get().max_database_size_bytes;
        if offset + page_size > limit_bytes.max(self.base.size_bytes()) {
            return Err(Failure::Limit(LimitExceeded::DatabaseSize { limit_bytes }));
        }
        self.record_file_version(bytes, offset);
        let number = (offset / page_size) as u32 + 1;
        if number > 1 || self.surviving_page_count == 0 {
            return self.store_page(context, number, bytes);
        }
        // Only other processes that share a file need the change counter. Freezing it keeps page 1 out of most write
        // sets.
        let (before, mut bytes) = (context.read_source_page(PageNumber(1))?.to_bytes(), bytes.to_vec());
        for range in CHANGE_COUNTER_RANGES {
            bytes[range.clone()].copy_from_slice(&before[range]);
        }
        match &self.pages {
            OverlayPages::Memory(pages) if bytes == before && !pages.contains_key(&1) => Ok(()),
            _ => self.store_page(context, 1, &bytes),
        }
    }

    pub fn store_page(&mut self, context: &Context, number: u32, bytes: &[u8]) -> Result<(), Failure> {
        match &mut self.pages {
            OverlayPages::Memory(pages) => {
                pages.insert(number, Page::copy_from_slice(PageNumber(number), bytes));
            }
            OverlayPages::Disk { file, numbers } => {
                file.write_all_at(bytes, get_page_offset(number, self.page_size)).map_err(Failure::Io)?;
                numbers.insert(number);
            }
        }
        self.page_count = self.page_count.max(number);
        self.spill_if_large(context, 0)
    }

    pub fn truncate(&mut self, size_bytes: u64) -> Result<(), Failure> {
        self.page_count = (size_bytes / u64::from(self.page_size)) as u32;
        self.surviving_page_count = self.surviving_page_count.min(self.page_count);
        match &mut self.pages {
            OverlayPages::Memory(pages) => pages.retain(|number, _| *number <= self.page_count),
            OverlayPages::Disk { file, numbers } => {
                file.set_len(size_bytes).map_err(Failure::Io)?;
                numbers.remove_range(self.page_count + 1..);
            }
        }
        Ok(())
    }

    /// Moves the pages to disk if they, with `extra_page_count` more, exceed the spill threshold.
    pub fn spill_if_large(&mut self, context: &Context, extra_page_count: u64) -> Result<(), Failure> {
        if let OverlayPages::Memory(pages) = &self.pages
            && (pages.len() as u64 + extra_page_count) * u64::from(self.page_size)
                > context.options.spill_threshold_bytes
        {
            let mut file = context.create_temporary_file()?;
            for (number, page) in pages {
                file.write_all_at(&page.to_bytes(), get_page_offset(*number, self.page_size)).map_err(Failure::Io)?;
            }
            self.pages = OverlayPages::Disk { file, numbers: pages.keys().collect() };
        }
        Ok(())
    }

    fn record_file_version(&mut self, bytes: &[u8], offset: u64) {
        if offset == 0 && bytes.len() == self.page_size as usize {
            self.file_version.copy_from_slice(&bytes[FILE_VERSION_RANGE]);
        }
    }

    fn describe_misalignment(&self, size_bytes: usize, offset: u64) -> Failure {
        let page_size = self.page_size;
        Failure::Io(io::Error::other(format!(
            "access of {size_bytes} bytes at offset {offset} does not fit page_size {page_size}"
        )))
    }
}

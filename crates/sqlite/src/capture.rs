//! Turns the overlay of a committed transaction into a write set.
//!
//! It runs after COMMIT has returned, because SQLite truncates the file after its last sync. Pages are compared with
//! the source, never with what SQLite read: SQLite overwrites free pages without reading them, and rewrites pages that
//! a savepoint rollback restored.

mod free_pages;

use std::io;

pub(crate) use free_pages::zero_written_free_pages;
use quirelog_format::{Checksum, Page, PageNumber, PageWrite, SpilledPages, WriteSet, WrittenPages};
use roaring::RoaringBitmap;

use crate::context::Context;
use crate::error::Failure;
use crate::overlay::{OverlayPages, get_page_offset};
use crate::spill_file::SpillFile;

/// Returns `None` if the database is unchanged.
pub(crate) fn capture_write_set(context: &Context) -> Result<Option<WriteSet>, Failure> {
    let mut overlay = context.borrow_overlay();
    let (base, page_size, page_count) = (overlay.base, overlay.page_size, overlay.page_count);
    let new_numbers = overlay.surviving_page_count + 1..=page_count;
    if let OverlayPages::Memory(pages) = &overlay.pages {
        let zero_page_count = new_numbers.clone().filter(|number| !pages.contains_key(number)).count();
        overlay.spill_if_large(context, zero_page_count as u64)?;
    }

    let mut comparison = Comparison { context, base_page_count: base.page_count, checksum: base.checksum };
    for number in page_count + 1..=base.page_count {
        comparison.checksum ^= context.read_source_page(PageNumber(number))?.hash();
    }
    let (is_empty, pages) = match std::mem::take(&mut overlay.pages) {
        OverlayPages::Memory(mut pages) => {
            for number in new_numbers {
                pages
                    .entry(number)
                    .or_insert_with(|| Page::new(PageNumber(number), vec![0; page_size as usize].into()));
            }
            let mut writes = Vec::with_capacity(pages.len());
            for page in pages.into_values() {
                writes.extend(comparison.compare_page(page)?);
            }
            (writes.is_empty(), WrittenPages::Memory(writes))
        }
        OverlayPages::Disk { mut file, mut numbers } => {
            numbers.insert_range(new_numbers);
            file.set_len(overlay.size_bytes()).map_err(Failure::Io)?;
            let changed_numbers = comparison.compare_file(&file, &numbers, page_size)?;
            (changed_numbers.is_empty(), FilePages::create_spilled(file, changed_numbers, page_size))
        }
    };
    let is_unchanged = is_empty && page_count == base.page_count;
    let (checksum, upper_pages) = (comparison.checksum, context.upper_pages.take());
    Ok((!is_unchanged).then_some(WriteSet { page_size, page_count, checksum, pages, upper_pages }))
}

/// Updates the database checksum while it compares written pages with the source's.
struct Comparison<'a> {
    context: &'a Context,
    base_page_count: u32,
    checksum: Checksum,
}

impl Comparison<'_> {
    fn compare_page(&mut self, after: Page) -> Result<Option<PageWrite>, Failure> {
        let number = after.number();
        let before = (number.0 <= self.base_page_count).then(|| self.context.read_source_page(number)).transpose()?;
        if let Some(before) = &before {
            if *before == after {
                return Ok(None);
            }
            self.checksum ^= before.hash();
        }
        self.checksum ^= after.hash();
        Ok(Some(PageWrite { before, after }))
    }

    /// Returns the subset of `numbers` that changed.
    fn compare_file(
        &mut self,
        file: &SpillFile,
        numbers: &RoaringBitmap,
        page_size: u32,
    ) -> Result<RoaringBitmap, Failure> {
        let mut changed_numbers = RoaringBitmap::new();
        for number in numbers {
            let bytes = read_file_page(file, number, page_size).map_err(Failure::Io)?;
            if self.compare_page(Page::new(PageNumber(number), bytes.into()))?.is_some() {
                changed_numbers.insert(number);
            }
        }
        Ok(changed_numbers)
    }
}

fn read_file_page(file: &SpillFile, number: u32, page_size: u32) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; page_size as usize];
    file.read_exact_at(&mut bytes, get_page_offset(number, page_size))?;
    Ok(bytes)
}

/// Selected pages of a file that has the layout of a database.
struct FilePages {
    file: SpillFile,
    page_size: u32,
    page_count: u32,
    remaining_numbers: roaring::bitmap::IntoIter,
}

impl FilePages {
    fn create_spilled(file: SpillFile, numbers: RoaringBitmap, page_size: u32) -> WrittenPages {
        let page_count = numbers.len() as u32;
        WrittenPages::Spilled(Box::new(Self { file, page_size, page_count, remaining_numbers: numbers.into_iter() }))
    }
}

impl SpilledPages for FilePages {
    fn page_count(&self) -> u32 {
        self.page_count
    }

    fn read_next_page(&mut self) -> io::Result<Option<Page>> {
        let Some(number) = self.remaining_numbers.next() else { return Ok(None) };
        Ok(Some(Page::new(PageNumber(number), read_file_page(&self.file, number, self.page_size)?.into())))
    }
}

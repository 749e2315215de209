//! Page deltas: the payload of a commit record.
//!
//! A delta reads only the previous version of its own page, so a reader can apply a tail lazily, page by page.
//! Applying a delta checks the hash of the result, so a wrong base or a damaged record never yields a page.

mod diff;
mod operation;

use bytes::Bytes;

use crate::encoding::{Decoder, check_page_size, ensure_well_formed, write_varint};
use crate::{Checksum, FormatError, Page, PageNumber, PageWrite};

const VERSION: u8 = 1;
const TYPICAL_RECORD_BYTES: usize = 1024;

/// The change that one transaction made to one page. Cloning shares the record's bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PageDelta {
    number: PageNumber,
    page_size: u32,
    hash: Checksum,
    needs_base: bool,
    operations: Bytes,
}

impl PageDelta {
    pub fn number(&self) -> PageNumber {
        self.number
    }

    /// The hash of the resulting page.
    pub fn hash(&self) -> Checksum {
        self.hash
    }

    /// Whether the result depends on the previous version of the page.
    pub fn needs_base(&self) -> bool {
        self.needs_base
    }

    /// Returns the resulting page. `base` is ignored unless `needs_base()`.
    pub fn apply(&self, base: Option<&Page>) -> Result<Page, FormatError> {
        apply_deltas(base, std::slice::from_ref(self))
    }
}

/// Encodes `writes`, which must be in strictly ascending page order, as `CommitRecord::deltas`.
pub fn encode_deltas(writes: &[PageWrite]) -> Bytes {
    let mut record = Vec::with_capacity(TYPICAL_RECORD_BYTES);
    let mut operations = Vec::with_capacity(TYPICAL_RECORD_BYTES);
    let (mut before_buffer, mut after_buffer) = (Vec::new(), Vec::new());
    let mut previous_number = 0;
    record.push(VERSION);
    for PageWrite { before, after } in writes {
        let number = after.number().0;
        assert!(number > previous_number, "page {number} follows page {previous_number} in a write set");
        operations.clear();
        let gaps = [before.as_ref().unwrap_or(after).get_gap(), after.get_gap()];
        let common_gap = gaps[0].start.max(gaps[1].start)..gaps[0].end.min(gaps[1].end);
        let before_bytes = before.as_ref().map(|page| page.get_bytes(&mut before_buffer));
        let needs_base = diff::diff_page(before_bytes, after.get_bytes(&mut after_buffer), common_gap, &mut operations);
        write_varint(&mut record, number - previous_number);
        write_varint(&mut record, (operations.len() as u32) << 1 | u32::from(needs_base));
        record.extend_from_slice(&after.hash().0.to_le_bytes());
        record.extend_from_slice(&operations);
        previous_number = number;
    }
    // Records stay in memory until they are durable, so they carry no spare capacity.
    record.into_boxed_slice().into()
}

/// Splits `CommitRecord::deltas` into one delta per page, in ascending page order, without copying or applying any.
pub fn split_deltas(record: &Bytes, page_size: u32) -> Result<Vec<PageDelta>, FormatError> {
    check_page_size(page_size)?;
    let mut decoder = Decoder(record);
    decoder.check_version("commit record", VERSION)?;
    let mut deltas = Vec::new();
    let mut number = 0u32;
    while !decoder.is_empty() {
        let gap = decoder.read_varint()?;
        ensure_well_formed!(gap > 0 && gap <= u32::MAX - number, "page number gap {gap} after page {number}");
        number += gap;
        let header = decoder.read_varint()?;
        let hash = Checksum(decoder.read_u64()?);
        let operations = record.slice_ref(decoder.read_bytes(header as usize >> 1)?);
        deltas.push(PageDelta { number: PageNumber(number), page_size, hash, needs_base: header & 1 == 1, operations });
    }
    Ok(deltas)
}

/// Applies consecutive `deltas` of one page, oldest first, and checks the hash of the final version.
pub fn apply_deltas(base: Option<&Page>, deltas: &[PageDelta]) -> Result<Page, FormatError> {
    let Some(last) = deltas.last() else { return Err(FormatError::InvalidArgument("deltas is empty".into())) };
    let page_size = last.page_size as usize;
    let (mut current, deltas) = match (deltas.iter().rposition(|delta| !delta.needs_base), base) {
        (Some(start), _) => (vec![0; page_size], &deltas[start..]),
        (None, Some(base)) if base.size_bytes() == page_size => (base.to_vec(), deltas),
        (None, _) => {
            let message = format!("delta of page {} needs a base of {page_size} bytes", last.number);
            return Err(FormatError::InvalidArgument(message));
        }
    };
    let mut copied_bytes = Vec::new();
    for delta in deltas {
        operation::apply_operations(&delta.operations, &mut current, &mut copied_bytes)?;
    }
    let page = Page::new(last.number, current.into());
    if page.hash() != last.hash {
        return Err(FormatError::ChecksumMismatch(format!("page {} after its deltas", last.number)));
    }
    Ok(page)
}

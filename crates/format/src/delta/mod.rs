//! Page deltas: the payload of a commit record.
//!
//! A delta reads only the previous version of its own page, so a reader can apply a tail lazily, page by page.
//! Applying a delta checks the hash of the result, so a wrong base or a damaged record never yields a page.

mod btree_page;
mod diff;
mod edit;
mod mask;
mod operation;

use bytes::Bytes;

use crate::encoding::{Decoder, check_page_size, ensure_well_formed, write_varint};
use crate::{Checksum, FormatError, Page, PageNumber, PageWrite};

const VERSION: u8 = 2;
/// The version of releases up to 0.3.0. Its headers have one bit for the encoding, so it has only the first two.
const RELEASED_VERSION: u8 = 1;
const ENCODING_BITS: u32 = 2;
const TYPICAL_RECORD_BYTES: usize = 1024;

/// The discriminants are stored in the low bits of a delta's header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Encoding {
    /// Operations on a page of zeros.
    WholePage = 0,
    Operations = 1,
    Edit = 2,
}

impl Encoding {
    fn from_code(code: usize) -> Result<Self, FormatError> {
        let encoding = [Self::WholePage, Self::Operations, Self::Edit].get(code).copied();
        encoding.ok_or_else(|| FormatError::Malformed(format!("unknown delta encoding {code}")))
    }
}

/// The change that one transaction made to one page. Cloning shares the record's bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PageDelta {
    number: PageNumber,
    page_size: u32,
    hash: Checksum,
    encoding: Encoding,
    payload: Bytes,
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
        self.encoding != Encoding::WholePage
    }

    /// Returns the resulting page. `base` is ignored unless `needs_base()`.
    pub fn apply(&self, base: Option<&Page>) -> Result<Page, FormatError> {
        apply_deltas(base, std::slice::from_ref(self))
    }
}

/// Encodes `writes`, which must be in strictly ascending page order, as `CommitRecord::deltas`.
pub fn encode_deltas(writes: &[PageWrite]) -> Bytes {
    let mut record = Vec::with_capacity(TYPICAL_RECORD_BYTES);
    let mut payload = Vec::with_capacity(TYPICAL_RECORD_BYTES);
    let mut page_buffers = [Vec::new(), Vec::new()];
    let mut previous_number = 0;
    record.push(VERSION);
    for write in writes {
        let number = write.after.number().0;
        assert!(number > previous_number, "page {number} follows page {previous_number} in a write set");
        let encoding = encode_page(write, &mut page_buffers, &mut payload);
        write_varint(&mut record, number - previous_number);
        write_varint(&mut record, (payload.len() as u32) << ENCODING_BITS | encoding as u32);
        record.extend_from_slice(&write.after.hash().0.to_le_bytes());
        record.extend_from_slice(&payload);
        previous_number = number;
    }
    // Records stay in memory until they are durable, so they carry no spare capacity.
    let record = record.into_boxed_slice().into();
    debug_assert_eq!(decode_pages(&record, writes), Ok(writes.iter().map(|write| write.after.clone()).collect()));
    record
}

/// Replaces the contents of `payload`.
fn encode_page(write: &PageWrite, page_buffers: &mut [Vec<u8>; 2], payload: &mut Vec<u8>) -> Encoding {
    let (PageWrite { before, after }, [before_buffer, after_buffer]) = (write, page_buffers);
    payload.clear();
    if let Some(before) = before {
        assert_eq!(before.size_bytes(), after.size_bytes(), "both versions of a page have the same size");
        if edit::encode_edit(before, after, payload).is_some() {
            return Encoding::Edit;
        }
        payload.clear();
    }
    let gaps = [before.as_ref().unwrap_or(after).get_gap(), after.get_gap()];
    let common_gap = gaps[0].start.max(gaps[1].start)..gaps[0].end.min(gaps[1].end);
    let before_bytes = before.as_ref().map(|page| page.get_bytes(before_buffer));
    let needs_base = diff::diff_page(before_bytes, after.get_bytes(after_buffer), common_gap, payload);
    if needs_base { Encoding::Operations } else { Encoding::WholePage }
}

/// Applies `record` to the earlier versions in `writes`.
fn decode_pages(record: &Bytes, writes: &[PageWrite]) -> Result<Vec<Page>, FormatError> {
    let Some(first) = writes.first() else { return Ok(Vec::new()) };
    let deltas = split_deltas(record, first.after.size_bytes() as u32)?;
    deltas.iter().zip(writes).map(|(delta, write)| delta.apply(write.before.as_ref())).collect()
}

/// Splits `CommitRecord::deltas` into one delta per page, in ascending page order, without copying or applying any.
pub fn split_deltas(record: &Bytes, page_size: u32) -> Result<Vec<PageDelta>, FormatError> {
    check_page_size(page_size)?;
    let mut decoder = Decoder(record);
    let encoding_bits = match decoder.read_u8()? {
        RELEASED_VERSION => 1,
        VERSION => ENCODING_BITS,
        version => return Err(FormatError::UnsupportedVersion { format: "commit record", version }),
    };
    let mut deltas = Vec::new();
    let mut number = 0u32;
    while !decoder.is_empty() {
        let gap = decoder.read_varint()?;
        ensure_well_formed!(gap > 0 && gap <= u32::MAX - number, "page number gap {gap} after page {number}");
        number += gap;
        let header = decoder.read_varint()? as usize;
        let encoding = Encoding::from_code(header & ((1 << encoding_bits) - 1))?;
        let hash = Checksum(decoder.read_u64()?);
        let payload = record.slice_ref(decoder.read_bytes(header >> encoding_bits)?);
        deltas.push(PageDelta { number: PageNumber(number), page_size, hash, encoding, payload });
    }
    Ok(deltas)
}

/// Applies consecutive `deltas` of one page, oldest first, and checks the hash of the final version.
pub fn apply_deltas(base: Option<&Page>, deltas: &[PageDelta]) -> Result<Page, FormatError> {
    let Some(last) = deltas.last() else { return Err(FormatError::InvalidArgument("deltas is empty".into())) };
    let page_size = last.page_size as usize;
    let (mut current, deltas) = match (deltas.iter().rposition(|delta| !delta.needs_base()), base) {
        (Some(start), _) => (vec![0; page_size], &deltas[start..]),
        (None, Some(base)) if base.size_bytes() == page_size => (base.to_vec(), deltas),
        (None, _) => {
            let message = format!("delta of page {} needs a base of {page_size} bytes", last.number);
            return Err(FormatError::InvalidArgument(message));
        }
    };
    let mut copied_bytes = Vec::new();
    for PageDelta { encoding, payload, .. } in deltas {
        match encoding {
            Encoding::WholePage | Encoding::Operations => {
                operation::apply_operations(payload, &mut current, &mut copied_bytes)?;
            }
            Encoding::Edit => edit::apply_edit(payload, &mut current)?,
        }
    }
    let page = Page::new(last.number, current.into());
    if page.hash() != last.hash {
        return Err(FormatError::ChecksumMismatch(format!("page {} after its deltas", last.number)));
    }
    Ok(page)
}

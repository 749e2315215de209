//! The operations of a page delta. Each produces the next `length` bytes of the page; bytes after the last one are
//! kept. A delta that needs no base is applied to a page of zeros.

use super::mask::read_masked;
use crate::FormatError;
use crate::encoding::{Decoder, ensure_well_formed, write_varint};

const KEEP: u32 = 0;
const LITERAL: u32 = 1;
const COPY: u32 = 2;
const ZERO: u32 = 3;
const KIND_BITS: u32 = 2;

#[derive(Clone, Copy)]
pub(super) enum Operation<'a> {
    /// The base's bytes at the same offset.
    Keep,
    Literal(&'a [u8]),
    /// The base's bytes at `source_offset`.
    Copy {
        source_offset: usize,
    },
    Zero,
    /// Masked against the resulting page's own bytes, `period_bytes` earlier. Its header follows that of an empty literal.
    Periodic {
        period_bytes: usize,
        masked_bytes: &'a [u8],
    },
}

impl<'a> Operation<'a> {
    pub fn encode(self, length: usize, output: &mut Vec<u8>) {
        let header = (length as u32) << KIND_BITS;
        match self {
            Self::Keep => write_varint(output, header | KEEP),
            Self::Zero => write_varint(output, header | ZERO),
            Self::Literal(bytes) => {
                write_varint(output, header | LITERAL);
                output.extend_from_slice(bytes);
            }
            Self::Periodic { period_bytes, masked_bytes } => {
                for value in [LITERAL as usize, length, period_bytes, masked_bytes.len()] {
                    write_varint(output, value as u32);
                }
                output.extend_from_slice(masked_bytes);
            }
            Self::Copy { source_offset } => {
                write_varint(output, header | COPY);
                write_varint(output, source_offset as u32);
            }
        }
    }

    fn decode(decoder: &mut Decoder<'a>) -> Result<(Self, usize), FormatError> {
        let header = decoder.read_varint()?;
        if header == LITERAL {
            let [length, period_bytes, size_bytes] =
                [(); 3].map(|()| decoder.read_varint().map(|value| value as usize));
            let masked_bytes = decoder.read_bytes(size_bytes?)?;
            return Ok((Self::Periodic { period_bytes: period_bytes?, masked_bytes }, length?));
        }
        let length = (header >> KIND_BITS) as usize;
        let operation = match header & ((1 << KIND_BITS) - 1) {
            KEEP => Self::Keep,
            LITERAL => Self::Literal(decoder.read_bytes(length)?),
            COPY => Self::Copy { source_offset: decoder.read_varint()? as usize },
            _ => Self::Zero,
        };
        Ok((operation, length))
    }
}

/// Turns `page` from the base into the result in place, so the cost follows the size of the change.
/// `copied_bytes` is a scratch buffer.
pub(super) fn apply_operations(
    operations: &[u8],
    page: &mut [u8],
    copied_bytes: &mut Vec<u8>,
) -> Result<(), FormatError> {
    // Copies read the base, so the first pass saves their sources before the second overwrites any.
    copied_bytes.clear();
    let mut decoder = Decoder(operations);
    let mut offset = 0;
    while !decoder.is_empty() {
        let (operation, length) = Operation::decode(&mut decoder)?;
        offset += length;
        ensure_well_formed!(offset <= page.len(), "delta ends at offset {offset} of a {}-byte page", page.len());
        if let Operation::Copy { source_offset } = operation {
            ensure_well_formed!(source_offset <= page.len() - length, "copy of {length} bytes from {source_offset}");
            copied_bytes.extend_from_slice(&page[source_offset..][..length]);
        }
    }
    let mut decoder = Decoder(operations);
    let mut sources = Decoder(copied_bytes);
    let mut offset = 0;
    while !decoder.is_empty() {
        let (operation, length) = Operation::decode(&mut decoder)?;
        let target = &mut page[offset..][..length];
        match operation {
            Operation::Keep => {}
            Operation::Literal(bytes) => target.copy_from_slice(bytes),
            Operation::Copy { .. } => target.copy_from_slice(sources.read_bytes(length)?),
            Operation::Zero => target.fill(0),
            Operation::Periodic { period_bytes, masked_bytes } => {
                ensure_well_formed!(period_bytes <= offset, "period of {period_bytes} bytes at offset {offset}");
                read_masked(&mut Decoder(masked_bytes), page, offset..offset + length, offset - period_bytes)?;
            }
        }
        offset += length;
    }
    Ok(())
}

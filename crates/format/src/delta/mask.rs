//! Bytes that resemble a reference of the same length. Each eight become a bit mask of those that differ from it, followed by
//! the differing bytes.

use std::ops::Range;

use crate::FormatError;
use crate::encoding::Decoder;

const GROUP_BYTES: usize = u8::BITS as usize;

/// The size of the output of `write_masked`. `reference` is at least as long as `bytes`.
pub(super) fn count_masked_bytes(bytes: &[u8], reference: &[u8]) -> usize {
    bytes.len().div_ceil(GROUP_BYTES) + bytes.iter().zip(reference).filter(|(byte, other)| byte != other).count()
}

pub(super) fn write_masked(bytes: &[u8], reference: &[u8], output: &mut Vec<u8>) {
    let mut end = output.len();
    output.resize(end + bytes.len().div_ceil(GROUP_BYTES) + bytes.len(), 0);
    for (group, reference) in bytes.chunks(GROUP_BYTES).zip(reference[..bytes.len()].chunks(GROUP_BYTES)) {
        let (mask_offset, mut mask) = (end, 0);
        end += 1;
        // A branch on each byte would be unpredictable.
        for (bit_index, (byte, other)) in group.iter().zip(reference).enumerate() {
            output[end] = *byte;
            end += usize::from(byte != other);
            mask |= u8::from(byte != other) << bit_index;
        }
        output[mask_offset] = mask;
    }
    output.truncate(end);
}

/// Decodes `bytes[range]` in ascending order, against the reference at `reference_offset` of `bytes`. So a reference that
/// precedes the range can overlap it. Both must be within `bytes`.
pub(super) fn read_masked(
    decoder: &mut Decoder<'_>,
    bytes: &mut [u8],
    range: Range<usize>,
    reference_offset: usize,
) -> Result<(), FormatError> {
    let mut mask = 0;
    for (index, offset) in range.enumerate() {
        mask = if index.is_multiple_of(GROUP_BYTES) { decoder.read_u8()? } else { mask >> 1 };
        bytes[offset] = if mask & 1 == 1 { decoder.read_u8()? } else { bytes[reference_offset + index] };
    }
    Ok(())
}

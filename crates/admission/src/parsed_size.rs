//! The memory that a JSON text needs once it is parsed, which can be 16 times the size of the text.

use memchr::{memchr2, memchr3};

/// A smaller text is not scanned, which keeps the scan off the path of a typical step.
const MIN_SCANNED_BYTES: usize = 8 << 10;
const PARSED_VALUE_BYTES: usize = 32;
/// The mean of a statement and its map of named parameters.
const PARSED_OBJECT_BYTES: usize = 320;

/// It does not include the text itself, and is 0 for a small one.
pub fn estimate_parsed_bytes(json: &[u8]) -> usize {
    if json.len() < MIN_SCANNED_BYTES {
        return 0;
    }
    let (mut parsed_bytes, mut is_in_string, mut remainder) = (0, false, json);
    while let Some(index) =
        if is_in_string { memchr2(b'"', b'\\', remainder) } else { memchr3(b'"', b',', b'{', remainder) }
    {
        match remainder[index] {
            b'"' => is_in_string = !is_in_string,
            b',' => parsed_bytes += PARSED_VALUE_BYTES,
            b'{' => parsed_bytes += PARSED_OBJECT_BYTES,
            _ => {}
        }
        remainder = remainder.get(index + 1 + usize::from(remainder[index] == b'\\')..).unwrap_or_default();
    }
    parsed_bytes
}

//! Hashes parameters, and writes SQLite values as JSON. It keeps the SQLite type exactly and never rounds.

use quirelog_api::sql::{EncodedBlob, SqlValue};
use rusqlite::types::ValueRef;
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::error::{Error, ErrorCode, Result};

pub fn extend_hash_with_value(hash: u64, value: &SqlValue<'_>) -> u64 {
    match value {
        SqlValue::Null => extend_hash(hash, b'n', &[]),
        SqlValue::Integer(integer) => extend_hash(hash, b'i', &integer.to_le_bytes()),
        SqlValue::Real(real) => extend_hash(hash, b'r', &real.to_le_bytes()),
        SqlValue::Text(text) => extend_hash(hash, b't', text.as_bytes()),
        SqlValue::Blob(bytes) => extend_hash(hash, b'b', bytes),
    }
}

/// Adds one tagged field to a request hash. The result is stored in the journal, so it must never change.
pub fn extend_hash(hash: u64, tag: u8, bytes: &[u8]) -> u64 {
    let mut state = [tag; 17];
    state[..8].copy_from_slice(&hash.to_le_bytes());
    state[8..16].copy_from_slice(&xxh3_64_with_seed(bytes, 0).to_le_bytes());
    xxh3_64_with_seed(&state, 0)
}

/// The size of a text's or a blob's JSON form without its punctuation, and 0 for any other value.
pub fn get_min_json_size(value: ValueRef<'_>) -> usize {
    let get_escaped_size = |byte: &u8| match byte {
        b'"' | b'\\' | b'\n' | b'\r' | b'\t' | 0x08 | 0x0c => 2,
        ..0x20 => 6,
        _ => 1,
    };
    match value {
        ValueRef::Text(bytes) if !needs_escapes(bytes) => bytes.len(),
        ValueRef::Text(bytes) => bytes.iter().map(get_escaped_size).sum(),
        ValueRef::Blob(bytes) => bytes.len().div_ceil(3) * 4,
        _ => 0,
    }
}

/// Whether `text` has a control character, a quote or a backslash. It tests eight bytes at a time.
fn needs_escapes(text: &[u8]) -> bool {
    const ONES: u64 = u64::MAX / 0xff;
    // Sets the high bit of some byte if a byte of `word` is below `limit`, and only then.
    let flag_below = |word: u64, limit: u64| word.wrapping_sub(ONES * limit) & !word;
    let (chunks, rest) = text.as_chunks();
    let mut flags = 0;
    for &chunk in chunks {
        let word = u64::from_ne_bytes(chunk);
        flags |= flag_below(word, 0x20) | flag_below(word ^ (ONES * 0x22), 1) | flag_below(word ^ (ONES * 0x5c), 1);
    }
    flags & (ONES * 0x80) != 0 || rest.iter().any(|byte| matches!(byte, ..0x20 | b'"' | b'\\'))
}

/// Appends the JSON form of the value in column `column_index` of a result row.
pub fn write_value(value: ValueRef<'_>, column_index: usize, output: &mut Vec<u8>) -> Result<()> {
    let reject = |problem| Error::new(ErrorCode::SqlError, format!("result column {column_index} holds {problem}"));
    match value {
        ValueRef::Null => output.extend_from_slice(b"null"),
        ValueRef::Integer(integer) => write_json(&integer, output),
        ValueRef::Real(real) if real.is_finite() => write_json(&real, output),
        ValueRef::Real(_) => return Err(reject("an infinite real, which JSON cannot represent")),
        ValueRef::Text(bytes) => {
            let text = str::from_utf8(bytes).map_err(|_| reject("text that is not UTF-8; cast it to BLOB"))?;
            if needs_escapes(bytes) {
                write_json(&text, output);
            } else {
                output.push(b'"');
                output.extend_from_slice(bytes);
                output.push(b'"');
            }
        }
        ValueRef::Blob(bytes) => write_json(&EncodedBlob::new(bytes), output),
    }
    Ok(())
}

pub fn write_json(value: &impl Serialize, output: &mut Vec<u8>) {
    serde_json::to_writer(output, value).expect("scalars serialize to a vector without error");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_is_written_and_sized_as_serde_json_writes_it() {
        for character in '\0'..='\u{100}' {
            for prefix_length in 0..17 {
                let text = format!("{}{character}xxx", "x".repeat(prefix_length));
                let (value, mut output) = (ValueRef::Text(text.as_bytes()), Vec::new());
                write_value(value, 0, &mut output).unwrap();
                assert_eq!(output, serde_json::to_vec(&text).unwrap());
                assert_eq!(get_min_json_size(value) + 2, output.len());
            }
        }
    }
}

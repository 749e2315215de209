//! SQLite's `json_patch`, applied in pieces so that it can be interrupted.
//!
//! SQLite searches the target for each key of the patch, which takes up to the product of their sizes. It merges the keys
//! in order, so a series of smaller patches has the same result. They run on a plain connection, where the function is
//! not replaced. <https://sqlite.org/jsonb.html> describes the binary format that is split here.

use std::cell::OnceCell;

use rusqlite::types::ValueRef;
use rusqlite::{Connection, ffi};

/// The largest product of a piece's size and the document's, in bytes. It takes a few milliseconds.
const MAX_SIZE_PRODUCT: usize = 1 << 25;
/// SQLite refuses a deeper document.
const MAX_DEPTH: usize = 1_000;
const OBJECT_TYPE: u8 = 12;
/// An object whose size is in the next four bytes.
const OBJECT_HEADER: u8 = 14 << 4 | OBJECT_TYPE;

thread_local!(static PLAIN_CONNECTION: OnceCell<Connection> = const { OnceCell::new() });

/// Passes the result of `function_name(target, patch)` to `visit_result`. The function is `json_patch` or `jsonb_patch`.
pub(crate) fn apply_patch<T>(
    function_name: &str,
    [target, patch]: [ValueRef<'_>; 2],
    should_interrupt: impl Fn() -> bool,
    visit_result: impl FnOnce(ValueRef<'_>) -> T,
) -> rusqlite::Result<T> {
    let get_size_bytes = |value: ValueRef<'_>| value.as_bytes().map_or(0, <[u8]>::len);
    let max_piece_bytes = MAX_SIZE_PRODUCT / (get_size_bytes(target) + get_size_bytes(patch)).max(1);
    if get_size_bytes(patch) <= max_piece_bytes || target == ValueRef::Null {
        return evaluate_expression(&format!("{function_name}(?, ?)"), &[target, patch], visit_result);
    }
    let compute_blob = |expression: &str, arguments: &[ValueRef<'_>]| {
        evaluate_expression(expression, arguments, |blob| blob.as_bytes().unwrap_or_default().to_vec())
    };
    let (mut document, patch) = (compute_blob("jsonb(?)", &[target])?, compute_blob("jsonb(?)", &[patch])?);
    split_patch(&patch, max_piece_bytes, &mut Vec::new(), &mut |piece| {
        if should_interrupt() {
            return Err(rusqlite::Error::SqliteFailure(ffi::Error::new(ffi::SQLITE_INTERRUPT), None));
        }
        document = compute_blob("jsonb_patch(?, ?)", &[ValueRef::Blob(&document), ValueRef::Blob(piece)])?;
        Ok(())
    })?;
    let conversion = format!("{}(?)", function_name.trim_end_matches("_patch"));
    evaluate_expression(&conversion, &[ValueRef::Blob(&document)], visit_result)
}

/// Whether SQLite's JSON functions read `blob` as JSONB. They read any other blob as text.
pub(crate) fn is_jsonb(blob: &[u8]) -> rusqlite::Result<bool> {
    evaluate_expression("json_valid(?, 4)", &[ValueRef::Blob(blob)], |result| result == ValueRef::Integer(1))
}

fn evaluate_expression<T>(
    expression: &str,
    arguments: &[ValueRef<'_>],
    visit_result: impl FnOnce(ValueRef<'_>) -> T,
) -> rusqlite::Result<T> {
    PLAIN_CONNECTION.with(|cell| {
        let connection = match cell.get() {
            Some(connection) => connection,
            None => Connection::open_in_memory().map(|connection| cell.get_or_init(|| connection))?,
        };
        let parameters = rusqlite::params_from_iter(arguments.iter().copied());
        let mut statement = connection.prepare_cached(&format!("SELECT {expression}"))?;
        statement.query_row(parameters, |row| row.get_ref(0).map(visit_result))
    })
}

/// Visits patches that together equal `value` under the nested `keys`. Only an array or a scalar exceeds `max_piece_bytes`.
fn split_patch<'a>(
    value: &'a [u8],
    max_piece_bytes: usize,
    keys: &mut Vec<&'a [u8]>,
    visit_piece: &mut dyn FnMut(&[u8]) -> rusqlite::Result<()>,
) -> rusqlite::Result<()> {
    let is_large_object = value.len() > max_piece_bytes && value[0] & 15 == OBJECT_TYPE && keys.len() <= MAX_DEPTH;
    let payload = measure_element(value).map(|(header_bytes, _)| &value[header_bytes..]);
    let Some(mut members) = payload.filter(|members| is_large_object && !members.is_empty()) else {
        return visit_piece(&nest_value(keys, value));
    };
    while !members.is_empty() {
        let mut size_bytes = 0;
        while let Some((key, value)) = parse_member(&members[size_bytes..])
            && size_bytes + key.len() + value.len() <= max_piece_bytes
        {
            size_bytes += key.len() + value.len();
        }
        if let (0, Some((key, value))) = (size_bytes, parse_member(members)) {
            keys.push(key);
            split_patch(value, max_piece_bytes, keys, visit_piece)?;
            keys.pop();
            size_bytes = key.len() + value.len();
        } else {
            // SQLite reports a malformed member.
            size_bytes = if size_bytes == 0 { members.len() } else { size_bytes };
            visit_piece(&nest_value(keys, &[&encode_object_header(size_bytes), &members[..size_bytes]].concat()))?;
        }
        members = &members[size_bytes..];
    }
    Ok(())
}

fn nest_value(keys: &[&[u8]], value: &[u8]) -> Vec<u8> {
    let header_bytes = encode_object_header(0).len();
    let size_bytes = value.len() + keys.iter().map(|key| header_bytes + key.len()).sum::<usize>();
    let mut document = Vec::with_capacity(size_bytes);
    for key in keys {
        document.extend(encode_object_header(size_bytes - document.len() - header_bytes));
        document.extend(*key);
    }
    document.extend(value);
    document
}

fn encode_object_header(payload_bytes: usize) -> [u8; 5] {
    let [first, second, third, fourth] = (payload_bytes as u32).to_be_bytes();
    [OBJECT_HEADER, first, second, third, fourth]
}

/// Returns the first key and its value, each with its header.
fn parse_member(members: &[u8]) -> Option<(&[u8], &[u8])> {
    let (key, remainder) = members.split_at(measure_element(members)?.1);
    Some((key, &remainder[..measure_element(remainder)?.1]))
}

/// Returns the sizes of the first element's header and of the whole element, or `None` if it is truncated.
fn measure_element(bytes: &[u8]) -> Option<(usize, usize)> {
    let (header_bytes, payload_bytes) = match usize::from(bytes.first()? >> 4) {
        size_code @ ..12 => (1, size_code),
        size_code => {
            let digits = bytes.get(1..=1 << (size_code - 12))?;
            (1 + digits.len(), digits.iter().fold(0, |size, digit| size << 8 | usize::from(*digit)))
        }
    };
    (payload_bytes <= bytes.len() - header_bytes).then(|| (header_bytes, header_bytes + payload_bytes))
}

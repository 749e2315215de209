//! Replaces SQLite's quadratic string functions with those of `text_search`, `pattern` and `json_patch`.

use std::ffi::{CStr, c_int};

use rusqlite::ffi::{self, sqlite3_context, sqlite3_value};
use rusqlite::types::ValueRef;

use super::call::{Call, CallError, CallResult, Value};
use super::long_patterns::{LONG_PATTERN_MESSAGE, MAX_BUILT_IN_PATTERN_BYTES};
use super::{ScalarFunction, create_function};
use crate::context::Context;
use crate::json_patch::{apply_patch, is_jsonb};
use crate::pattern::Pattern;
use crate::text_search;

/// SQLite's default limit.
const MAX_PATTERN_BYTES: usize = 50_000;

macro_rules! export {
    ($function:expr) => {{
        unsafe extern "C" fn call(
            raw: *mut sqlite3_context,
            argument_count: c_int,
            arguments: *mut *mut sqlite3_value,
        ) {
            // SAFETY: SQLite calls this as `install_functions` registered it.
            unsafe { Call::run(raw, argument_count, arguments, ffi::sqlite3_user_data(raw), $function) }
        }
        call
    }};
}

/// The forms of `trim` and `unhex` with one argument are linear already.
const FUNCTIONS: [(&CStr, c_int, ScalarFunction); 8] = [
    (c"instr", 2, export!(find_substring)),
    (c"replace", 3, export!(replace_text)),
    (c"unhex", 2, export!(decode_hex)),
    (c"ltrim", 2, export!(trim_text::<true, false>)),
    (c"rtrim", 2, export!(trim_text::<false, true>)),
    (c"trim", 2, export!(trim_text::<true, true>)),
    (c"json_patch", 2, export!(|call| patch_json(call, "json_patch"))),
    (c"jsonb_patch", 2, export!(|call| patch_json(call, "jsonb_patch"))),
];
const PATTERN_FUNCTIONS: [(&CStr, c_int, ScalarFunction); 3] = [
    (c"like", 2, export!(match_pattern::<true>)),
    (c"like", 3, export!(match_pattern::<true>)),
    (c"glob", 2, export!(match_pattern::<false>)),
];

/// # Safety
/// `database` must be open, and `context` must outlive it.
pub(super) unsafe fn install_text_functions(
    database: *mut ffi::sqlite3,
    context: *const Context,
) -> rusqlite::Result<()> {
    // SAFETY: guaranteed by the caller.
    unsafe {
        ffi::sqlite3_limit(database, ffi::SQLITE_LIMIT_LIKE_PATTERN_LENGTH, MAX_BUILT_IN_PATTERN_BYTES);
        install_functions(database, context, &FUNCTIONS)
    }
}

/// # Safety
/// `database` must be open, and `context` must outlive it.
pub(super) unsafe fn install_pattern_functions(
    database: *mut ffi::sqlite3,
    context: *const Context,
) -> rusqlite::Result<()> {
    // SAFETY: guaranteed by the caller.
    unsafe { install_functions(database, context, &PATTERN_FUNCTIONS) }
}

/// # Safety
/// `database` must be open, and `context` must outlive it.
unsafe fn install_functions(
    database: *mut ffi::sqlite3,
    context: *const Context,
    functions: &[(&CStr, c_int, ScalarFunction)],
) -> rusqlite::Result<()> {
    // SAFETY: guaranteed by the caller.
    functions.iter().try_for_each(|&(name, argument_count, function)| unsafe {
        let subtype_flag = if name == c"json_patch" { ffi::SQLITE_RESULT_SUBTYPE } else { 0 };
        create_function(database, name, argument_count, ffi::SQLITE_DETERMINISTIC | subtype_flag, context, function)
    })
}

fn find_substring(call: &Call) -> CallResult {
    let (haystack, needle) = (&call.arguments[0], &call.arguments[1]);
    let find_in_text = |haystack: &Value, needle: &Value| match (haystack.get_text(), needle.get_text()) {
        (Some(haystack), Some(needle)) => Ok(text_search::find_in_text(haystack, needle)),
        _ => Err(CallError(ffi::SQLITE_NOMEM)),
    };
    let position = match (haystack.get_type(), needle.get_type()) {
        (ffi::SQLITE_NULL, _) | (_, ffi::SQLITE_NULL) => return Ok(()),
        _ if needle.get_size_bytes() == 0 => 1,
        (ffi::SQLITE_BLOB, ffi::SQLITE_BLOB) => text_search::find_in_blob(haystack.get_blob()?, needle.get_blob()?),
        // Reading a blob as text would change the type of its register.
        (ffi::SQLITE_BLOB, _) => haystack.visit_copy(|haystack| find_in_text(haystack, needle))?,
        (_, ffi::SQLITE_BLOB) => needle.visit_copy(|needle| find_in_text(haystack, needle))?,
        _ => find_in_text(haystack, needle)?,
    };
    call.set_integer(position as i64)
}

fn match_pattern<const IS_LIKE: bool>(call: &Call) -> CallResult {
    if call.arguments[0].get_size_bytes() > MAX_PATTERN_BYTES {
        return call.set_error(LONG_PATTERN_MESSAGE);
    }
    let mut escape = None;
    if let Some(argument) = call.arguments.get(2) {
        let Some(mut characters) = argument.get_text().map(text_search::decode_text) else { return Ok(()) };
        escape = characters.next();
        if escape.is_none() || characters.next().is_some() {
            return call.set_error("ESCAPE expression must be a single character");
        }
    }
    let Some((pattern, text)) = call.get_two_texts() else { return Ok(()) };
    let pattern = if IS_LIKE { Pattern::parse_like(pattern, escape) } else { Pattern::parse_glob(pattern) };
    call.set_integer(pattern.matches(text, &mut call.create_interrupt_check())?.into())
}

fn replace_text(call: &Call) -> CallResult {
    let Some((text, pattern)) = call.get_two_texts() else { return Ok(()) };
    if pattern.first().is_none_or(|byte| *byte == 0) {
        return call.set_text(text);
    }
    let Some(replacement) = call.arguments[2].get_text() else { return Ok(()) };
    let mut size_bytes = 0;
    text_search::replace_all(text, pattern, replacement, |piece| size_bytes += piece.len());
    let mut output = call.allocate_output(size_bytes)?;
    text_search::replace_all(text, pattern, replacement, |piece| output.append(piece));
    call.set_text(output.get_bytes())
}

fn decode_hex(call: &Call) -> CallResult {
    let Some((text, separators)) = call.get_two_texts() else { return Ok(()) };
    let mut output = call.allocate_output(text.len() / 2)?;
    if text_search::decode_hex(text, separators, &mut call.create_interrupt_check(), |piece| output.append(piece))? {
        return call.set_blob(output.get_bytes());
    }
    Ok(())
}

fn trim_text<const TRIMS_START: bool, const TRIMS_END: bool>(call: &Call) -> CallResult {
    let Some((mut text, characters)) = call.get_two_texts() else { return Ok(()) };
    let mut check = call.create_interrupt_check();
    if TRIMS_START {
        text = text_search::trim_start(text, characters, &mut check)?;
    }
    if TRIMS_END {
        text = text_search::trim_end(text, characters, &mut check)?;
    }
    call.set_text(text)
}

/// Converts a blob that is not JSONB from the database's text encoding to UTF-8.
fn decode_text_blob(value: &Value) -> Result<Option<Vec<u8>>, CallError> {
    if value.get_type() != ffi::SQLITE_BLOB || is_jsonb(value.get_blob()?).map_err(|_| CallError(ffi::SQLITE_NOMEM))? {
        return Ok(None);
    }
    value.visit_copy(|copy| Ok(Some(copy.get_text().ok_or(CallError(ffi::SQLITE_NOMEM))?.to_vec())))
}

fn patch_json(call: &Call, function_name: &str) -> CallResult {
    let texts = [decode_text_blob(&call.arguments[0])?, decode_text_blob(&call.arguments[1])?];
    let get_argument = |index: usize| match &texts[index] {
        Some(text) => Ok(ValueRef::Text(text)),
        None => call.arguments[index].to_reference(),
    };
    let arguments = [get_argument(0)?, get_argument(1)?];
    let set_result = |result: ValueRef<'_>| match result {
        ValueRef::Text(text) => call.set_json_text(text),
        ValueRef::Blob(blob) => call.set_blob(blob),
        _ => Ok(()),
    };
    apply_patch(function_name, arguments, || call.context.should_interrupt(), set_result).unwrap_or_else(|error| {
        match error.sqlite_error().map(|error| error.extended_code.get()) {
            None | Some(ffi::SQLITE_ERROR) => call.set_error(&error.to_string()),
            Some(code) => Err(CallError(code)),
        }
    })
}

//! Replaces SQLite's quadratic string functions with those of `text_search` and `pattern`.

use std::ffi::{CStr, c_int};
use std::ptr;

use rusqlite::ffi::{self, sqlite3_context, sqlite3_value};

use super::long_patterns::{LONG_PATTERN_MESSAGE, MAX_BUILT_IN_PATTERN_BYTES};
use super::{ScalarFunction, create_function};
use crate::context::Context;
use crate::pattern::Pattern;
use crate::text_search::{self, InterruptCheck, Interrupted};

/// SQLite's default limit.
const MAX_PATTERN_BYTES: usize = 50_000;

/// A result code for the call.
struct CallError(c_int);

impl From<Interrupted> for CallError {
    fn from(_: Interrupted) -> Self {
        Self(ffi::SQLITE_INTERRUPT)
    }
}

/// A call's result is NULL unless it is set.
type CallResult = Result<(), CallError>;

macro_rules! export {
    ($function:expr) => {{
        unsafe extern "C" fn call(
            raw: *mut sqlite3_context,
            argument_count: c_int,
            arguments: *mut *mut sqlite3_value,
        ) {
            // SAFETY: SQLite calls this as `install_functions` registered it.
            unsafe { call_function(raw, argument_count, arguments, $function) }
        }
        call
    }};
}

/// The forms of `trim` and `unhex` with one argument are linear already.
const FUNCTIONS: [(&CStr, c_int, ScalarFunction); 6] = [
    (c"instr", 2, export!(find_substring)),
    (c"replace", 3, export!(replace_text)),
    (c"unhex", 2, export!(decode_hex)),
    (c"ltrim", 2, export!(trim_text::<true, false>)),
    (c"rtrim", 2, export!(trim_text::<false, true>)),
    (c"trim", 2, export!(trim_text::<true, true>)),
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
        create_function(database, name, argument_count, ffi::SQLITE_DETERMINISTIC, context, function)
    })
}

/// # Safety
/// `raw` must be a running call with these arguments, whose user data is a live `Context`.
unsafe fn call_function(
    raw: *mut sqlite3_context,
    argument_count: c_int,
    arguments: *mut *mut sqlite3_value,
    function: fn(&Call) -> CallResult,
) {
    // SAFETY: guaranteed by the caller.
    unsafe {
        let arguments = std::slice::from_raw_parts(arguments.cast::<Value>(), argument_count as usize);
        let call = Call { raw, arguments, context: &*ffi::sqlite3_user_data(raw).cast::<Context>() };
        match function(&call) {
            Ok(()) => {}
            Err(CallError(ffi::SQLITE_NOMEM)) => ffi::sqlite3_result_error_nomem(raw),
            Err(CallError(code)) => ffi::sqlite3_result_error_code(raw, code),
        }
    }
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
        let (start, size_bytes) = (output.start.cast(), output.size_bytes as u64);
        // SAFETY: the call is running, and SQLite copies the bytes.
        unsafe { ffi::sqlite3_result_blob64(call.raw, start, size_bytes, ffi::SQLITE_TRANSIENT()) };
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

/// A running call of a function.
struct Call<'a> {
    raw: *mut sqlite3_context,
    arguments: &'a [Value],
    context: &'a Context,
}

impl Call<'_> {
    fn get_two_texts(&self) -> Option<(&[u8], &[u8])> {
        Some((self.arguments[0].get_text()?, self.arguments[1].get_text()?))
    }

    fn create_interrupt_check(&self) -> InterruptCheck<impl Fn() -> bool> {
        InterruptCheck::new(|| self.context.should_interrupt())
    }

    /// SQLite's allocator charges the transaction's memory budget.
    fn allocate_output(&self, capacity_bytes: usize) -> Result<Output, CallError> {
        // SAFETY: the call is running, and a negative value only reads the limit.
        unsafe {
            let limit_bytes =
                ffi::sqlite3_limit(ffi::sqlite3_context_db_handle(self.raw), ffi::SQLITE_LIMIT_LENGTH, -1);
            if capacity_bytes > limit_bytes as usize {
                return Err(CallError(ffi::SQLITE_TOOBIG));
            }
            let start = ffi::sqlite3_malloc64(capacity_bytes as u64 + 1).cast::<u8>();
            if start.is_null() {
                Err(CallError(ffi::SQLITE_NOMEM))
            } else {
                Ok(Output { start, size_bytes: 0, capacity_bytes })
            }
        }
    }

    fn set_integer(&self, value: i64) -> CallResult {
        // SAFETY: the call is running.
        unsafe { ffi::sqlite3_result_int64(self.raw, value) };
        Ok(())
    }

    fn set_error(&self, message: &str) -> CallResult {
        // SAFETY: the call is running, and SQLite copies the message.
        unsafe { ffi::sqlite3_result_error(self.raw, message.as_ptr().cast(), message.len() as c_int) };
        Ok(())
    }

    fn set_text(&self, text: &[u8]) -> CallResult {
        let size_bytes = c_int::try_from(text.len()).map_err(|_| CallError(ffi::SQLITE_TOOBIG))?;
        // SAFETY: the call is running, and SQLite copies the bytes.
        unsafe { ffi::sqlite3_result_text(self.raw, text.as_ptr().cast(), size_bytes, ffi::SQLITE_TRANSIENT()) };
        Ok(())
    }
}

/// A live value. Reading it in one form invalidates a slice of another, so each function reads it in one.
#[repr(transparent)]
struct Value(*mut sqlite3_value);

impl Value {
    fn get_type(&self) -> c_int {
        // SAFETY: the value is live.
        unsafe { ffi::sqlite3_value_type(self.0) }
    }

    fn get_size_bytes(&self) -> usize {
        // SAFETY: the value is live.
        unsafe { ffi::sqlite3_value_bytes(self.0) as usize }
    }

    /// `None` for NULL, and after a failed allocation, which also fails the statement.
    fn get_text(&self) -> Option<&[u8]> {
        // SAFETY: the value is live, and its size is read after the conversion.
        unsafe {
            let start = ffi::sqlite3_value_text(self.0);
            (!start.is_null()).then(|| std::slice::from_raw_parts(start, self.get_size_bytes()))
        }
    }

    fn get_blob(&self) -> Result<&[u8], CallError> {
        if self.get_size_bytes() == 0 {
            return Ok(&[]);
        }
        // SAFETY: the value is a live blob.
        let blob = unsafe {
            let start = ffi::sqlite3_value_blob(self.0).cast::<u8>();
            (!start.is_null()).then(|| std::slice::from_raw_parts(start, self.get_size_bytes()))
        };
        blob.ok_or(CallError(ffi::SQLITE_NOMEM))
    }

    fn visit_copy<T>(&self, visit: impl FnOnce(&Self) -> Result<T, CallError>) -> Result<T, CallError> {
        // SAFETY: the value is live. The copy is freed after its last use, and freeing null does nothing.
        unsafe {
            let copy = Self(ffi::sqlite3_value_dup(self.0));
            let result = if copy.0.is_null() { Err(CallError(ffi::SQLITE_NOMEM)) } else { visit(&copy) };
            ffi::sqlite3_value_free(copy.0);
            result
        }
    }
}

/// A buffer from SQLite's allocator.
struct Output {
    start: *mut u8,
    size_bytes: usize,
    capacity_bytes: usize,
}

impl Output {
    fn append(&mut self, piece: &[u8]) {
        assert!(piece.len() <= self.capacity_bytes - self.size_bytes, "the output exceeds its capacity");
        // SAFETY: the buffer has room for `piece`, which lies outside it.
        unsafe { ptr::copy_nonoverlapping(piece.as_ptr(), self.start.add(self.size_bytes), piece.len()) };
        self.size_bytes += piece.len();
    }

    fn get_bytes(&self) -> &[u8] {
        // SAFETY: `append` has initialized these bytes.
        unsafe { std::slice::from_raw_parts(self.start, self.size_bytes) }
    }
}

impl Drop for Output {
    fn drop(&mut self) {
        // SAFETY: the buffer is from `sqlite3_malloc64`.
        unsafe { ffi::sqlite3_free(self.start.cast()) };
    }
}

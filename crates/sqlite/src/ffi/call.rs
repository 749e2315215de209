//! A safe view of one call of a SQL function: its arguments, its result and its buffers.

use std::ffi::{c_int, c_uint, c_void};
use std::ptr;

use rusqlite::ffi::{self, sqlite3_context, sqlite3_value};
use rusqlite::types::ValueRef;

use crate::context::Context;
use crate::text_search::{InterruptCheck, Interrupted};

/// Makes other JSON functions embed a text as JSON instead of quoting it.
const JSON_SUBTYPE: c_uint = b'J' as c_uint;

/// A result code for the call.
pub(super) struct CallError(pub c_int);

impl From<Interrupted> for CallError {
    fn from(_: Interrupted) -> Self {
        Self(ffi::SQLITE_INTERRUPT)
    }
}

/// A call's result is NULL unless it is set.
pub(super) type CallResult = Result<(), CallError>;

/// A running call of a function.
pub(super) struct Call<'a> {
    raw: *mut sqlite3_context,
    pub arguments: &'a [Value],
    pub context: &'a Context,
}

impl Call<'_> {
    /// # Safety
    /// `raw` must be a running call with these arguments, and `context` a live `Context`.
    pub unsafe fn run(
        raw: *mut sqlite3_context,
        argument_count: c_int,
        arguments: *mut *mut sqlite3_value,
        context: *mut c_void,
        function: impl FnOnce(&Call) -> CallResult,
    ) {
        // SAFETY: guaranteed by the caller.
        unsafe {
            let arguments = std::slice::from_raw_parts(arguments.cast::<Value>(), argument_count as usize);
            match function(&Call { raw, arguments, context: &*context.cast::<Context>() }) {
                Ok(()) => {}
                Err(CallError(ffi::SQLITE_NOMEM)) => ffi::sqlite3_result_error_nomem(raw),
                Err(CallError(code)) => ffi::sqlite3_result_error_code(raw, code),
            }
        }
    }

    pub fn get_two_texts(&self) -> Option<(&[u8], &[u8])> {
        Some((self.arguments[0].get_text()?, self.arguments[1].get_text()?))
    }

    pub fn create_interrupt_check(&self) -> InterruptCheck<impl Fn() -> bool> {
        InterruptCheck::new(|| self.context.should_interrupt())
    }

    /// SQLite's allocator charges the transaction's memory budget.
    pub fn allocate_output(&self, capacity_bytes: usize) -> Result<Output, CallError> {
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

    pub fn create_text_builder(&self) -> TextBuilder {
        // SAFETY: the call is running. After a failed allocation SQLite returns an object that only reports the error.
        TextBuilder(unsafe { ffi::sqlite3_str_new(ffi::sqlite3_context_db_handle(self.raw)) })
    }

    pub fn set_blob(&self, blob: &[u8]) -> CallResult {
        // SAFETY: the call is running, and SQLite copies the bytes.
        unsafe {
            ffi::sqlite3_result_blob64(self.raw, blob.as_ptr().cast(), blob.len() as u64, ffi::SQLITE_TRANSIENT())
        };
        Ok(())
    }

    /// The function must have the flag `SQLITE_RESULT_SUBTYPE`.
    pub fn set_json_text(&self, text: &[u8]) -> CallResult {
        // SAFETY: the call is running.
        self.set_text(text).map(|()| unsafe { ffi::sqlite3_result_subtype(self.raw, JSON_SUBTYPE) })
    }

    pub fn set_integer(&self, value: i64) -> CallResult {
        // SAFETY: the call is running.
        unsafe { ffi::sqlite3_result_int64(self.raw, value) };
        Ok(())
    }

    pub fn set_error(&self, message: &str) -> CallResult {
        // SAFETY: the call is running, and SQLite copies the message.
        unsafe { ffi::sqlite3_result_error(self.raw, message.as_ptr().cast(), message.len() as c_int) };
        Ok(())
    }

    pub fn set_text(&self, text: &[u8]) -> CallResult {
        let size_bytes = c_int::try_from(text.len()).map_err(|_| CallError(ffi::SQLITE_TOOBIG))?;
        // SAFETY: the call is running, and SQLite copies the bytes.
        unsafe { ffi::sqlite3_result_text(self.raw, text.as_ptr().cast(), size_bytes, ffi::SQLITE_TRANSIENT()) };
        Ok(())
    }
}

/// A live value. Reading it in one form invalidates a slice of another, so each function reads it in one.
#[repr(transparent)]
pub(super) struct Value(*mut sqlite3_value);

impl Value {
    /// # Safety
    /// `raw` must be live for as long as the result is used.
    pub unsafe fn from_raw(raw: *mut sqlite3_value) -> Self {
        Self(raw)
    }

    pub fn get_type(&self) -> c_int {
        // SAFETY: the value is live.
        unsafe { ffi::sqlite3_value_type(self.0) }
    }

    pub fn get_integer(&self) -> i64 {
        // SAFETY: the value is live.
        unsafe { ffi::sqlite3_value_int64(self.0) }
    }

    pub fn to_reference(&self) -> Result<ValueRef<'_>, CallError> {
        Ok(match self.get_type() {
            ffi::SQLITE_INTEGER => ValueRef::Integer(self.get_integer()),
            // SAFETY: the value is live.
            ffi::SQLITE_FLOAT => ValueRef::Real(unsafe { ffi::sqlite3_value_double(self.0) }),
            ffi::SQLITE_TEXT => ValueRef::Text(self.get_text().ok_or(CallError(ffi::SQLITE_NOMEM))?),
            ffi::SQLITE_BLOB => ValueRef::Blob(self.get_blob()?),
            _ => ValueRef::Null,
        })
    }

    pub fn get_size_bytes(&self) -> usize {
        // SAFETY: the value is live.
        unsafe { ffi::sqlite3_value_bytes(self.0) as usize }
    }

    /// `None` for NULL, and after a failed allocation, which also fails the statement.
    pub fn get_text(&self) -> Option<&[u8]> {
        // SAFETY: the value is live, and its size is read after the conversion.
        unsafe {
            let start = ffi::sqlite3_value_text(self.0);
            (!start.is_null()).then(|| std::slice::from_raw_parts(start, self.get_size_bytes()))
        }
    }

    pub fn get_blob(&self) -> Result<&[u8], CallError> {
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

    pub fn visit_copy<T>(&self, visit: impl FnOnce(&Self) -> Result<T, CallError>) -> Result<T, CallError> {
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
pub(super) struct Output {
    start: *mut u8,
    size_bytes: usize,
    capacity_bytes: usize,
}

impl Output {
    pub fn append(&mut self, piece: &[u8]) {
        assert!(piece.len() <= self.capacity_bytes - self.size_bytes, "the output exceeds its capacity");
        // SAFETY: the buffer has room for `piece`, which lies outside it.
        unsafe { ptr::copy_nonoverlapping(piece.as_ptr(), self.start.add(self.size_bytes), piece.len()) };
        self.size_bytes += piece.len();
    }

    pub fn get_bytes(&self) -> &[u8] {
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

/// A text of unknown size, within the size limit of a value and the transaction's memory budget.
pub(super) struct TextBuilder(*mut ffi::sqlite3_str);

impl TextBuilder {
    /// Appends `piece` up to its first NUL. `get_text` reports a failure.
    pub fn append(&mut self, piece: &[u8]) {
        let size_bytes = memchr::memchr(0, piece).unwrap_or(piece.len());
        // SAFETY: the builder is live, and `piece` is part of a value, whose size fits.
        unsafe { ffi::sqlite3_str_append(self.0, piece.as_ptr().cast(), size_bytes as c_int) };
    }

    pub fn get_text(&self) -> Result<&[u8], CallError> {
        // SAFETY: the builder is live, and has a buffer unless it is empty.
        unsafe {
            match (ffi::sqlite3_str_errcode(self.0), ffi::sqlite3_str_length(self.0) as usize) {
                (ffi::SQLITE_OK, 0) => Ok(b""),
                (ffi::SQLITE_OK, size_bytes) => {
                    Ok(std::slice::from_raw_parts(ffi::sqlite3_str_value(self.0).cast(), size_bytes))
                }
                (code, _) => Err(CallError(code)),
            }
        }
    }
}

impl Drop for TextBuilder {
    fn drop(&mut self) {
        // SAFETY: the builder is live. Finishing it frees it, and returns its buffer or null.
        unsafe { ffi::sqlite3_free(ffi::sqlite3_str_finish(self.0).cast()) };
    }
}

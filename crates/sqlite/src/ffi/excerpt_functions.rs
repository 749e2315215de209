//! Replaces FTS5's `highlight` and `snippet` with those of `excerpt`.

use std::ffi::{c_char, c_int, c_void};
use std::ops::Range;
use std::ptr;

use rusqlite::ffi::{self, Fts5Context, Fts5ExtensionApi, sqlite3_context, sqlite3_value};

use super::call::{Call, CallError, CallResult};
use super::check_result_code;
use crate::context::Context;
use crate::excerpt::{Highlighter, Match, Window, find_best_window, is_sentence_start};

const MAX_SNIPPET_TOKEN_COUNT: i64 = 64;

/// Calls a method of `Fts5ExtensionApi` on a `Row`.
macro_rules! call_api {
    ($row:expr, $method:ident $(, $argument:expr)*) => {
        // SAFETY: the row's call is running, and the arguments are those that fts5.h documents for the method.
        $row.api.$method.map_or(ffi::SQLITE_MISUSE, |method| unsafe { method($row.cursor $(, $argument)*) })
    };
}

/// # Safety
/// `database` must be open, and `context` must outlive it.
pub(super) unsafe fn install_excerpt_functions(
    database: *mut ffi::sqlite3,
    context: *const Context,
) -> rusqlite::Result<()> {
    let (mut statement, mut api) = (ptr::null_mut(), ptr::null_mut::<ffi::fts5_api>());
    // SAFETY: guaranteed by the caller. The statement writes `api`, which lives as long as the connection.
    unsafe {
        let sql = c"SELECT fts5(?)".as_ptr();
        check_result_code(ffi::sqlite3_prepare_v2(database, sql, -1, &raw mut statement, ptr::null_mut()))?;
        ffi::sqlite3_bind_pointer(statement, 1, (&raw mut api).cast(), c"fts5_api_ptr".as_ptr(), None);
        ffi::sqlite3_step(statement);
        check_result_code(ffi::sqlite3_finalize(statement))?;
        let create_function = api.as_ref().and_then(|api| api.xCreateFunction).ok_or(rusqlite::Error::InvalidQuery)?;
        let context = context.cast_mut().cast();
        check_result_code(create_function(api, c"highlight".as_ptr(), context, Some(call_function::<false>), None))?;
        check_result_code(create_function(api, c"snippet".as_ptr(), context, Some(call_function::<true>), None))
    }
}

unsafe extern "C" fn call_function<const IS_SNIPPET: bool>(
    api: *const Fts5ExtensionApi,
    cursor: *mut Fts5Context,
    raw: *mut sqlite3_context,
    argument_count: c_int,
    arguments: *mut *mut sqlite3_value,
) {
    // SAFETY: FTS5 passes valid pointers, and the user data is the context of `install_excerpt_functions`.
    unsafe {
        let row = Row { api: &*api, cursor };
        let Some(get_user_data) = row.api.xUserData else { return };
        Call::run(raw, argument_count, arguments, get_user_data(cursor), |call| {
            if IS_SNIPPET { build_snippet(call, &row) } else { build_highlight(call, &row) }
        });
    }
}

fn build_highlight(call: &Call, row: &Row) -> CallResult {
    let [column, opening, closing] = call.arguments else {
        return call.set_error("wrong number of arguments to function highlight()");
    };
    let column = clamp_column(column.get_integer());
    let text = match row.get_text(column) {
        Err(CallError(ffi::SQLITE_RANGE)) => return call.set_text(b""),
        Ok(None) => return Ok(()),
        text => text?.unwrap_or_default(),
    };
    let (matches, mut output) = (row.list_matches(column)?, call.create_text_builder());
    let markers = [opening, closing].map(|marker| marker.get_text().unwrap_or_default());
    let mut highlighter = Highlighter::new(text, &matches, markers, None, |piece| output.append(piece));
    row.visit_tokens(call, column, text, &mut |position, offsets| highlighter.add_token(position.into(), offsets))?;
    highlighter.finish_text(None);
    call.set_text(output.get_text()?)
}

fn build_snippet(call: &Call, row: &Row) -> CallResult {
    let [column, opening, closing, ellipsis, window_size] = call.arguments else {
        return call.set_error("wrong number of arguments to function snippet()");
    };
    let window_size = window_size.get_integer().clamp(0, MAX_SNIPPET_TOKEN_COUNT);
    let columns = match clamp_column(column.get_integer()) {
        ..0 => 0..=call_api!(row, xColumnCount) - 1,
        column => column..=column,
    };
    let (mut best_column, mut best) = (*columns.start(), Window::default());
    for column in columns {
        let window = find_column_window(call, row, column, window_size)?;
        if window.score > best.score {
            (best_column, best) = (column, window);
        }
    }
    let Some(text) = row.get_text(best_column)? else { return Ok(()) };
    let (matches, mut output) = (row.list_matches(best_column)?, call.create_text_builder());
    let [opening, closing, ellipsis] = [opening, closing, ellipsis].map(|value| value.get_text().unwrap_or_default());
    if best.first_position > 0 {
        output.append(ellipsis);
    }
    let last_position = best.first_position + window_size - 1;
    let window = (last_position >= 0).then_some(best.first_position..=last_position);
    let has_more_tokens = last_position + 1 < row.count_tokens(best_column)?;
    let mut highlighter = Highlighter::new(text, &matches, [opening, closing], window, |piece| output.append(piece));
    let mut add_token = |position: i32, offsets| highlighter.add_token(position.into(), offsets);
    row.visit_tokens(call, best_column, text, &mut add_token)?;
    highlighter.finish_text(has_more_tokens.then_some(ellipsis));
    call.set_text(output.get_text()?)
}

fn find_column_window(call: &Call, row: &Row, column: c_int, window_size: i64) -> Result<Window, CallError> {
    let (text, mut sentence_positions) = (row.get_text(column)?.unwrap_or_default(), Vec::new());
    row.visit_tokens(call, column, text, &mut |position, offsets| {
        if position == 0 || is_sentence_start(text, offsets.start) {
            sentence_positions.push(position);
        }
    })?;
    let (matches, token_count) = (row.list_matches(column)?, row.count_tokens(column)?);
    if matches.last().is_some_and(|last| i64::from(last.first_position) > token_count) {
        return Err(CallError(ffi::SQLITE_CORRUPT_VTAB));
    }
    Ok(find_best_window(&matches, &sentence_positions, token_count, window_size, &mut call.create_interrupt_check())?)
}

fn clamp_column(column: i64) -> c_int {
    column.clamp(-1, c_int::MAX.into()) as c_int
}

/// The current row of a running call.
struct Row<'a> {
    api: &'a Fts5ExtensionApi,
    cursor: *mut Fts5Context,
}

/// Takes the offsets of a token, and returns a result code.
type TokenVisitor<'a> = &'a mut dyn FnMut(Range<usize>) -> c_int;

impl Row<'_> {
    fn get_text(&self, column: c_int) -> Result<Option<&[u8]>, CallError> {
        let (mut start, mut size_bytes) = (ptr::null(), 0);
        check_code(call_api!(self, xColumnText, column, &raw mut start, &raw mut size_bytes))?;
        // SAFETY: the text is valid until the cursor moves.
        Ok((!start.is_null()).then(|| unsafe { std::slice::from_raw_parts(start.cast(), size_bytes as usize) }))
    }

    fn count_tokens(&self, column: c_int) -> Result<i64, CallError> {
        let mut token_count = 0;
        check_code(call_api!(self, xColumnSize, column, &raw mut token_count)).map(|()| token_count.into())
    }

    fn list_matches(&self, column: c_int) -> Result<Vec<Match>, CallError> {
        let (mut match_count, mut matches) = (0, Vec::new());
        check_code(call_api!(self, xInstCount, &raw mut match_count))?;
        for index in 0..match_count {
            let (mut phrase, mut match_column, mut position) = (0, 0, 0);
            check_code(call_api!(self, xInst, index, &raw mut phrase, &raw mut match_column, &raw mut position))?;
            if match_column == column {
                let last_position = position.saturating_add(call_api!(self, xPhraseSize, phrase) - 1);
                matches.push(Match { phrase_index: phrase as u32, first_position: position, last_position });
            }
        }
        // Only a damaged index yields another order.
        matches.sort_by_key(|found| found.first_position);
        Ok(matches)
    }

    /// Passes the position and the offsets of each token of `text` to `visit`.
    fn visit_tokens(
        &self,
        call: &Call,
        column: c_int,
        text: &[u8],
        visit: &mut dyn FnMut(i32, Range<usize>),
    ) -> CallResult {
        let (mut locale, mut locale_bytes) = (ptr::null(), 0);
        check_code(call_api!(self, xColumnLocale, column, &raw mut locale, &raw mut locale_bytes))?;
        let (mut token_count, mut check) = (0, call.create_interrupt_check());
        let mut visitor: TokenVisitor<'_> = &mut |offsets| {
            let result = check.count_comparisons(offsets.len());
            visit(token_count, offsets);
            token_count += 1;
            result.map_or(ffi::SQLITE_INTERRUPT, |()| ffi::SQLITE_OK)
        };
        let (start, size_bytes, visitor) = (text.as_ptr().cast(), text.len() as c_int, (&raw mut visitor).cast());
        check_code(call_api!(self, xTokenize_v2, start, size_bytes, locale, locale_bytes, visitor, Some(visit_token)))
    }
}

unsafe extern "C" fn visit_token(
    visitor: *mut c_void,
    flags: c_int,
    _: *const c_char,
    _: c_int,
    start_offset: c_int,
    end_offset: c_int,
) -> c_int {
    if flags & ffi::FTS5_TOKEN_COLOCATED != 0 {
        return ffi::SQLITE_OK;
    }
    // SAFETY: this is the visitor of `Row::visit_tokens`, which is waiting for the tokenizer.
    (unsafe { &mut *visitor.cast::<TokenVisitor<'_>>() })(start_offset as usize..end_offset as usize)
}

fn check_code(code: c_int) -> CallResult {
    if code == ffi::SQLITE_OK { Ok(()) } else { Err(CallError(code)) }
}

//! A safe view of one row that is about to be inserted, updated or deleted, as the pre-update hook reports it.
//!
//! The hook reports every row of every ordinary table, including those of triggers, foreign key actions and REPLACE. It
//! does not report DDL, nor that a failed statement or a `ROLLBACK TO` has undone a change.

use std::ffi::{CStr, c_int};
use std::ptr;

use rusqlite::ToSql;
use rusqlite::ffi::{self, sqlite3, sqlite3_value};
use rusqlite::types::{Assign, ValueRef};

use super::call::Value;

// The bindings omit SQLite's functions for UTF-16.
unsafe extern "C" {
    fn sqlite3_value_text16(value: *mut sqlite3_value) -> *const u8;
    fn sqlite3_value_bytes16(value: *mut sqlite3_value) -> c_int;
}

type ValueReader = unsafe extern "C" fn(*mut sqlite3, c_int, *mut *mut sqlite3_value) -> c_int;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Operation {
    Insert,
    Update,
    Delete,
}

/// Where the hook finds the value of a column.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Column {
    Rowid,
    /// Has the `cid` of `PRAGMA table_xinfo`.
    Stored(c_int),
    /// SQLite does not compute a virtual column for the hook.
    Virtual,
}

pub(crate) struct RowChange<'a> {
    database: *mut sqlite3,
    pub operation: Operation,
    /// In the letter case of its definition.
    pub table: &'a [u8],
    /// Both are 0 in a WITHOUT ROWID table, and equal unless an update changes the rowid.
    pub old_rowid: i64,
    pub new_rowid: i64,
    /// False for a write through a blob handle.
    has_new_values: bool,
}

impl<'a> RowChange<'a> {
    /// # Safety
    /// These must be the arguments of a call of the pre-update hook, which must outlast the result.
    pub(super) unsafe fn new(database: *mut sqlite3, action: c_int, table: &'a CStr, rowids: [i64; 2]) -> Self {
        let operation = match action {
            ffi::SQLITE_INSERT => Operation::Insert,
            // SAFETY: guaranteed by the caller.
            ffi::SQLITE_DELETE if unsafe { ffi::sqlite3_preupdate_blobwrite(database) } < 0 => Operation::Delete,
            _ => Operation::Update,
        };
        let ([old_rowid, new_rowid], has_new_values) = (rowids, action != ffi::SQLITE_DELETE);
        Self { database, operation, table: table.to_bytes(), old_rowid, new_rowid, has_new_values }
    }

    /// The number of triggers and foreign key actions between the statement and this change.
    pub fn get_depth(&self) -> u32 {
        // SAFETY: the hook is running.
        unsafe { ffi::sqlite3_preupdate_depth(self.database) }.cast_unsigned()
    }

    /// False only for an update that leaves both the type and the bytes of `column` as they are.
    pub fn may_change(&self, column: Column) -> bool {
        if self.operation != Operation::Update {
            return true;
        }
        if column == Column::Rowid {
            return self.old_rowid != self.new_rowid;
        }
        let (Some(old), Some(new)) = (self.read_old_value(column), self.read_new_value(column)) else { return true };
        // The sign of a zero can matter to a comparison as text.
        match (old.to_reference(), new.to_reference()) {
            (Ok(ValueRef::Real(old)), Ok(ValueRef::Real(new))) => old.to_bits() != new.to_bits(),
            (Ok(old), Ok(new)) => old != new,
            _ => true,
        }
    }

    /// Returns `None` if SQLite cannot supply the value.
    pub fn copy_old_value(&self, column: Column) -> Option<OwnedValue> {
        match column {
            Column::Rowid => Some(OwnedValue::Integer(self.old_rowid)),
            _ => Some(self.read_old_value(column)?.to_reference().ok()?.into()),
        }
    }

    /// Returns `None` if SQLite cannot supply the value.
    pub fn copy_new_value(&self, column: Column) -> Option<OwnedValue> {
        match column {
            Column::Rowid => Some(OwnedValue::Integer(self.new_rowid)),
            _ => Some(self.read_new_value(column)?.to_reference().ok()?.into()),
        }
    }

    fn read_old_value(&self, column: Column) -> Option<Value> {
        (self.operation != Operation::Insert).then(|| self.read_value(ffi::sqlite3_preupdate_old, column))?
    }

    fn read_new_value(&self, column: Column) -> Option<Value> {
        self.has_new_values.then(|| self.read_value(ffi::sqlite3_preupdate_new, column))?
    }

    /// The result is valid until the hook returns.
    fn read_value(&self, reader: ValueReader, column: Column) -> Option<Value> {
        let (Column::Stored(index), mut raw) = (column, ptr::null_mut()) else { return None };
        // SAFETY: the hook is running, and SQLite checks `index`.
        unsafe {
            let is_readable = reader(self.database, index, &raw mut raw) == ffi::SQLITE_OK && !is_malformed_utf16(raw);
            is_readable.then(|| Value::from_raw(raw))
        }
    }
}

/// Whether `value` is text that SQLite would change by converting it to UTF-8 and back.
///
/// # Safety
/// `value` must be valid.
unsafe fn is_malformed_utf16(value: *mut sqlite3_value) -> bool {
    // SAFETY: guaranteed by the caller; the text is valid until the next call on `value`.
    let units = unsafe {
        if ffi::sqlite3_value_type(value) != ffi::SQLITE_TEXT || ffi::sqlite3_value_encoding(value) == ffi::SQLITE_UTF8
        {
            return false;
        }
        let (text, size_bytes) = (sqlite3_value_text16(value), sqlite3_value_bytes16(value));
        if text.is_null() {
            return true;
        }
        std::slice::from_raw_parts(text, size_bytes as usize).as_chunks().0
    };
    char::decode_utf16(units.iter().copied().map(u16::from_ne_bytes))
        .any(|character| matches!(character, Err(_) | Ok('\u{fffe}' | '\u{ffff}')))
}

/// Unlike `rusqlite::types::Value`, it can hold text that is not UTF-8.
pub(crate) enum OwnedValue {
    Null,
    Integer(i64),
    Real(f64),
    Text(Box<[u8]>),
    Blob(Box<[u8]>),
}

impl OwnedValue {
    pub fn get_size_bytes(&self) -> usize {
        match self {
            Self::Text(bytes) | Self::Blob(bytes) => size_of::<Self>() + bytes.len(),
            _ => size_of::<Self>(),
        }
    }
}

impl From<ValueRef<'_>> for OwnedValue {
    fn from(value: ValueRef<'_>) -> Self {
        match value {
            ValueRef::Null => Self::Null,
            ValueRef::Integer(integer) => Self::Integer(integer),
            ValueRef::Real(real) => Self::Real(real),
            ValueRef::Text(text) => Self::Text(text.into()),
            ValueRef::Blob(blob) => Self::Blob(blob.into()),
        }
    }
}

impl ToSql for OwnedValue {
    fn to_sql(&self, parameter: Assign<'_>) -> rusqlite::Result<()> {
        let value = match self {
            Self::Null => ValueRef::Null,
            Self::Integer(integer) => ValueRef::Integer(*integer),
            Self::Real(real) => ValueRef::Real(*real),
            Self::Text(text) => ValueRef::Text(text),
            Self::Blob(blob) => ValueRef::Blob(blob),
        };
        value.to_sql(parameter)
    }
}

//! The VFS of one connection. The main database and the output of a vacuum are overlays of the context; every other file
//! (rollback journal, statement journal, sorter, TEMP database) is an anonymous `TemporaryFile`. No path is ever opened.
//!
//! A transaction has its state to itself and nothing outlives it, so syncs are no-ops, and locks only keep queries from
//! writing.

use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::sync::atomic::Ordering::Relaxed;
use std::time::SystemTime;
use std::{ptr, slice};

use rusqlite::ffi::{self, sqlite3_file, sqlite3_vfs};

use super::check_result_code;
use crate::context::Context;
use crate::error::Failure;
use crate::overlay::Overlay;
use crate::temporary_file::TemporaryFile;

/// The Unix epoch on SQLite's time scale: Julian day 2440587.5, in milliseconds.
const UNIX_EPOCH_JULIAN_MS: i64 = 210_866_760_000_000;

/// Each connection has its own VFS, because `xOpen` has no other way to find the connection.
pub(super) struct Vfs {
    raw: *mut sqlite3_vfs,
    name: CString,
}

impl Vfs {
    /// # Safety
    /// `context` and the result must outlive every connection that is opened with this VFS.
    pub unsafe fn new(context: *const Context) -> rusqlite::Result<Self> {
        let name = CString::new(format!("quirelog-{context:p}"))?;
        // SAFETY: the platform's VFS is static. Its sleep and randomness methods, which the copy inherits, ignore
        // their VFS argument. The box and `name` stay allocated until `drop`.
        unsafe {
            let platform = ffi::sqlite3_vfs_find(c"unix".as_ptr()).as_ref().expect("SQLite has a unix VFS");
            let raw = Box::into_raw(Box::new(sqlite3_vfs {
                iVersion: 2,
                szOsFile: size_of::<OpenFile>() as c_int,
                mxPathname: platform.mxPathname,
                zName: name.as_ptr(),
                pAppData: context.cast_mut().cast(),
                xOpen: Some(open_file),
                xDelete: Some(delete_file),
                xAccess: Some(check_access),
                xFullPathname: Some(resolve_path),
                xRandomness: platform.xRandomness,
                xSleep: platform.xSleep,
                xCurrentTimeInt64: Some(get_current_time),
                ..std::mem::zeroed()
            }));
            Ok(Self { raw, name })
        }
    }

    /// Runs `code`, in which SQLite can find the VFS by its name. SQLite scans the list of all registered ones under a
    /// global mutex, so those of idle connections are not in it.
    pub fn run_registered<T>(&self, code: impl FnOnce() -> rusqlite::Result<T>) -> rusqlite::Result<T> {
        // SAFETY: `raw` is valid until `drop`, which unregisters it if `code` has panicked.
        check_result_code(unsafe { ffi::sqlite3_vfs_register(self.raw, 0) })?;
        let result = code();
        // SAFETY: as above. A connection keeps its pointer to the VFS.
        unsafe { ffi::sqlite3_vfs_unregister(self.raw) };
        result
    }

    pub fn name(&self) -> &CStr {
        &self.name
    }
}

impl Drop for Vfs {
    fn drop(&mut self) {
        // SAFETY: `raw` is the box from `new`, and by its contract no connection uses it any more.
        unsafe {
            ffi::sqlite3_vfs_unregister(self.raw);
            drop(Box::from_raw(self.raw));
        }
    }
}

#[repr(C)]
struct OpenFile {
    base: sqlite3_file,
    context: *const Context,
    kind: FileKind,
}

enum FileKind {
    Main,
    VacuumOutput,
    Temporary(TemporaryFile),
}

enum FileContents<'a> {
    Database(&'a mut Overlay),
    Temporary(&'a mut TemporaryFile),
}

static IO_METHODS: ffi::sqlite3_io_methods = ffi::sqlite3_io_methods {
    iVersion: 1,
    xClose: Some(close_file),
    xRead: Some(read_file),
    xWrite: Some(write_file),
    xTruncate: Some(truncate_file),
    xSync: Some(ignore_request),
    xFileSize: Some(get_file_size),
    xLock: Some(lock_file),
    xUnlock: Some(ignore_request),
    xCheckReservedLock: Some(check_reserved_lock),
    xFileControl: Some(control_file),
    xSectorSize: None,
    xDeviceCharacteristics: Some(get_device_characteristics),
    xShmMap: None,
    xShmLock: None,
    xShmBarrier: None,
    xShmUnmap: None,
    xFetch: None,
    xUnfetch: None,
};

unsafe extern "C" fn open_file(
    vfs: *mut sqlite3_vfs,
    _name: ffi::sqlite3_filename,
    file: *mut sqlite3_file,
    flags: c_int,
    output_flags: *mut c_int,
) -> c_int {
    // SAFETY: `pAppData` is the context, which outlives the connection.
    let context = unsafe { &*(*vfs).pAppData.cast::<Context>() };
    let kind = match flags & ffi::SQLITE_OPEN_MAIN_DB {
        0 => FileKind::Temporary(TemporaryFile::default()),
        _ if context.vacuum_output.borrow().is_some() => FileKind::VacuumOutput,
        _ => FileKind::Main,
    };
    // SAFETY: `file` points to `szOsFile` writable bytes with 8-byte alignment, and `output_flags` is null or valid.
    unsafe {
        let base = sqlite3_file { pMethods: &raw const IO_METHODS };
        file.cast::<OpenFile>().write(OpenFile { base, context, kind });
        if !output_flags.is_null() {
            *output_flags = flags;
        }
    }
    ffi::SQLITE_OK
}

extern "C" fn delete_file(_: *mut sqlite3_vfs, _name: *const c_char, _sync_directory: c_int) -> c_int {
    ffi::SQLITE_OK
}

/// No journal or WAL file exists before a transaction.
unsafe extern "C" fn check_access(_: *mut sqlite3_vfs, _name: *const c_char, _: c_int, exists: *mut c_int) -> c_int {
    // SAFETY: SQLite passes a valid output pointer.
    unsafe { *exists = 0 };
    ffi::SQLITE_OK
}

unsafe extern "C" fn resolve_path(_: *mut sqlite3_vfs, name: *const c_char, size: c_int, output: *mut c_char) -> c_int {
    // SAFETY: `name` is a C string, and `output` has room for `size` bytes.
    unsafe { ffi::sqlite3_snprintf(size, output, c"%s".as_ptr(), name) };
    ffi::SQLITE_OK
}

unsafe extern "C" {
    /// Defined in `sqlite.c`.
    fn quirelog_is_statement_time(database: *const ffi::sqlite3, output: *const i64) -> c_int;
}

unsafe extern "C" fn get_current_time(vfs: *mut sqlite3_vfs, julian_ms: *mut i64) -> c_int {
    // SAFETY: `pAppData` is the context, which outlives the connection.
    let context = unsafe { &*(*vfs).pAppData.cast::<Context>() };
    let read_system_clock = || SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as u64);
    let time_ms = context.fixed_time_ms.get().unwrap_or_else(read_system_clock);
    // SAFETY: the connection is the caller, so it is open and this thread has it.
    let is_statement_time = || unsafe { quirelog_is_statement_time(context.database.load(Relaxed), julian_ms) != 0 };
    context.has_read_time.update(|has_read_time| has_read_time || is_statement_time());
    // SAFETY: SQLite passes a valid output pointer.
    unsafe { *julian_ms = UNIX_EPOCH_JULIAN_MS.saturating_add_unsigned(time_ms) };
    ffi::SQLITE_OK
}

unsafe extern "C" fn close_file(file: *mut sqlite3_file) -> c_int {
    // SAFETY: `open_file` initialized `file`, and SQLite closes it once.
    unsafe { (*file.cast::<OpenFile>()).kind = FileKind::Main };
    ffi::SQLITE_OK
}

/// Runs `operation`, and records its failure in the context, so that user code cannot hide it.
///
/// # Safety
/// `file` must be open, and used by no other thread.
unsafe fn run_file_operation(
    file: *mut sqlite3_file,
    operation: impl FnOnce(&Context, FileContents<'_>) -> Result<c_int, Failure>,
) -> c_int {
    // SAFETY: `open_file` initialized `file`, and the context outlives the connection.
    let (context, kind) = unsafe {
        let file = &mut *file.cast::<OpenFile>();
        (&*file.context, &mut file.kind)
    };
    let result = match kind {
        FileKind::Main => operation(context, FileContents::Database(&mut context.borrow_overlay())),
        FileKind::Temporary(file) => operation(context, FileContents::Temporary(file)),
        FileKind::VacuumOutput => match context.vacuum_output.borrow_mut().as_mut() {
            Some(output) => operation(context, FileContents::Database(output)),
            None => Err(Failure::Io(std::io::Error::other("the output of a vacuum was used after its end"))),
        },
    };
    result.unwrap_or_else(|failure| {
        context.record_failure(failure);
        ffi::SQLITE_IOERR
    })
}

unsafe extern "C" fn read_file(file: *mut sqlite3_file, buffer: *mut c_void, size: c_int, offset: i64) -> c_int {
    // SAFETY: `file` is open. `buffer` has room for `size` bytes, and is written before it is read.
    unsafe {
        let buffer = slice::from_raw_parts_mut(buffer.cast::<u8>(), size as usize);
        run_file_operation(file, |context, contents| {
            let read_size = match contents {
                FileContents::Temporary(temporary) => temporary.read(buffer, offset as u64)?,
                FileContents::Database(overlay) => overlay.read(context, buffer, offset as u64)?,
            };
            buffer[read_size..].fill(0);
            Ok(if read_size == buffer.len() { ffi::SQLITE_OK } else { ffi::SQLITE_IOERR_SHORT_READ })
        })
    }
}

unsafe extern "C" fn write_file(file: *mut sqlite3_file, buffer: *const c_void, size: c_int, offset: i64) -> c_int {
    // SAFETY: `file` is open, and `buffer` holds `size` bytes.
    unsafe {
        let bytes = slice::from_raw_parts(buffer.cast::<u8>(), size as usize);
        run_file_operation(file, |context, contents| {
            match contents {
                FileContents::Temporary(temporary) => temporary.write(context, bytes, offset as u64)?,
                FileContents::Database(overlay) => overlay.write(context, bytes, offset as u64)?,
            }
            Ok(ffi::SQLITE_OK)
        })
    }
}

unsafe extern "C" fn truncate_file(file: *mut sqlite3_file, size_bytes: i64) -> c_int {
    // SAFETY: `file` is open.
    unsafe {
        run_file_operation(file, |_, contents| {
            match contents {
                FileContents::Temporary(temporary) => temporary.truncate(size_bytes as u64)?,
                FileContents::Database(overlay) => overlay.truncate(size_bytes as u64)?,
            }
            Ok(ffi::SQLITE_OK)
        })
    }
}

unsafe extern "C" fn get_file_size(file: *mut sqlite3_file, size_bytes: *mut i64) -> c_int {
    // SAFETY: `file` is open, and SQLite passes a valid output pointer.
    unsafe {
        run_file_operation(file, |_, contents| {
            *size_bytes = match contents {
                FileContents::Temporary(temporary) => temporary.size_bytes(),
                FileContents::Database(overlay) => overlay.size_bytes(),
            } as i64;
            Ok(ffi::SQLITE_OK)
        })
    }
}

unsafe extern "C" fn lock_file(file: *mut sqlite3_file, level: c_int) -> c_int {
    // SAFETY: `open_file` initialized `file`, and the context outlives the connection.
    let is_read_only = unsafe { &*(*file.cast::<OpenFile>()).context }.is_read_only.get();
    if is_read_only && level > ffi::SQLITE_LOCK_SHARED { ffi::SQLITE_READONLY } else { ffi::SQLITE_OK }
}

extern "C" fn ignore_request(_: *mut sqlite3_file, _: c_int) -> c_int {
    ffi::SQLITE_OK
}

unsafe extern "C" fn check_reserved_lock(_: *mut sqlite3_file, is_reserved: *mut c_int) -> c_int {
    // SAFETY: SQLite passes a valid output pointer.
    unsafe { ptr::write(is_reserved, 0) };
    ffi::SQLITE_OK
}

extern "C" fn control_file(_: *mut sqlite3_file, _operation: c_int, _argument: *mut c_void) -> c_int {
    ffi::SQLITE_NOTFOUND
}

/// Without this flag SQLite would journal all pages of a sector together when pages are smaller than 4 KiB.
extern "C" fn get_device_characteristics(_: *mut sqlite3_file) -> c_int {
    ffi::SQLITE_IOCAP_POWERSAFE_OVERWRITE
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ffi::Handle;

    #[test]
    fn vfs_of_an_open_connection_is_registered_only_on_request() {
        crate::initialize_sqlite();
        let context = Context::new(Default::default());
        context.borrow_overlay().reset(Default::default(), 4096);
        let handle = Handle::open(context).ok().unwrap();
        let name = CString::new(format!("quirelog-{:p}", handle.context())).unwrap();
        // SAFETY: `name` is a C string.
        let is_registered = || !unsafe { ffi::sqlite3_vfs_find(name.as_ptr()) }.is_null();
        assert!(!is_registered());
        assert!(handle.run_with_registered_vfs(|| Ok(is_registered())).unwrap());
        assert!(!is_registered());
    }
}

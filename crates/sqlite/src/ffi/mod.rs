//! Everything that touches SQLite's C interface. The callbacks here only translate; the decisions are in safe code.

mod allocator;
mod counters;
mod handle;
mod hooks;
mod math;
mod random_blob;
mod vfs;

pub use allocator::{initialize_sqlite, release_free_memory};
pub(crate) use counters::RESET_CHANGES_SQL;
pub(crate) use handle::Handle;
pub(crate) use math::list_math_function_names;

fn check_result_code(code: std::ffi::c_int) -> rusqlite::Result<()> {
    match code {
        rusqlite::ffi::SQLITE_OK => Ok(()),
        _ => Err(rusqlite::Error::SqliteFailure(rusqlite::ffi::Error::new(code), None)),
    }
}

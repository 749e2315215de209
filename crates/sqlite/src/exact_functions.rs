//! SQL functions for what SQLite computes only approximately or not at all: decimals, microseconds and time zones.
//!
//! No schema may call them, so that every exported file works in any SQLite. See journal/python-drivers.md.

mod decimals;
mod timestamps;

use rusqlite::Connection;
use rusqlite::functions::FunctionFlags;

const FLAGS: FunctionFlags =
    FunctionFlags::SQLITE_UTF8.union(FunctionFlags::SQLITE_DETERMINISTIC).union(FunctionFlags::SQLITE_DIRECTONLY);

pub(crate) fn install_exact_functions(connection: &Connection) -> rusqlite::Result<()> {
    decimals::install_functions(connection)?;
    timestamps::install_functions(connection)
}

fn create_error(message: impl ToString) -> rusqlite::Error {
    rusqlite::Error::UserFunctionError(message.to_string().into())
}

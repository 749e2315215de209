//! Runs the script of a migration under the rules of a step's statements.

use quirelog_api::sql::text::check_line_endings;
use rusqlite::fallible_iterator::FallibleIterator;
use rusqlite::{Batch, Connection};

use crate::error::{Error, ErrorCode, Result};

/// `Connection::execute_batch` would stop at a NUL, bind NULL to a parameter, and compute only a query's first row.
pub(crate) fn execute_script(connection: &Connection, script: &str) -> Result<()> {
    if script.contains('\0') {
        return Err(Error::new(ErrorCode::SqlError, "the script holds a NUL character"));
    }
    check_line_endings(script).map_err(|reason| Error::new(ErrorCode::SqlError, reason))?;
    let mut statements = Batch::new(connection, script);
    while let Some(mut statement) = statements.next()? {
        if statement.parameter_count() > 0 {
            let name = statement.parameter_name(1).unwrap_or("?");
            return Err(Error::new(ErrorCode::SqlError, format!("parameter {name} has no value in a script")));
        }
        let mut rows = statement.raw_query();
        while rows.next()?.is_some() {}
    }
    Ok(())
}

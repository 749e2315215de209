//! Refuses a step that leaves a savepoint open. Its author expects to roll back to it later, but the step commits.

use std::cell::RefCell;
use std::collections::BTreeSet;

use rusqlite::{Connection, ffi};

use super::quote_identifier;
use crate::error::create_sql_error;

/// Each name costs every step of the connection one statement.
const MAX_RETAINED_NAME_COUNT: usize = 16;

/// The savepoints that user SQL has named on a connection. A cached statement does not pass the authorizer again.
#[derive(Default)]
pub(crate) struct SavepointNames(RefCell<BTreeSet<String>>);

impl SavepointNames {
    pub fn add_name(&self, name: &str) {
        self.0.borrow_mut().insert(name.to_ascii_lowercase());
    }

    /// If so, the connection must not be reused.
    pub fn is_full(&self) -> bool {
        self.0.borrow().len() > MAX_RETAINED_NAME_COUNT
    }

    /// SQLite does not list the open savepoints, but only an open one can be released.
    pub fn check_released(&self, connection: &Connection) -> rusqlite::Result<()> {
        // A virtual table may run statements during the release.
        let names = self.0.borrow().clone();
        for name in names {
            match connection.prepare_cached(&format!("RELEASE {}", quote_identifier(&name)))?.execute([]) {
                Err(rusqlite::Error::SqliteFailure(_, Some(message))) if message.starts_with("no such savepoint") => {}
                Err(error) => return Err(error),
                Ok(_) => {
                    let message = format!(
                        "savepoint {name} is still open at the end of the step; a step is one transaction, so RELEASE it \
                         in the same request or closure"
                    );
                    return Err(create_sql_error(ffi::SQLITE_ERROR, message));
                }
            }
        }
        Ok(())
    }
}

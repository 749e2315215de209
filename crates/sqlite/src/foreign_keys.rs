//! Checks that a step leaves no new row without its parent.
//!
//! SQLite only keeps a count of violations, in which one that disappears cancels another: an imported one, or one that
//! it has miscounted. So its refusals stand, but a count of zero proves nothing. A new orphan was either written or has
//! lost its parent, and both are observed:
//!
//! - `changed_keys.rs` looks up each child key that the step wrote, and each parent key that it removed.
//! - `enforcement.rs` records the DDL and the pragmas, which change keys without changing rows.
//! - `comparison.rs` decides about each key that either of them could not clear, by a scan of its child table.
//!
//! See `journal/foreign-keys-from-changed-rows.md`.

mod changed_keys;
mod comparison;
mod dropped_tables;
mod enforcement;
mod key_identity;
mod layout;
mod parent_key;
mod removed_parents;
mod row_sources;
mod schema;
mod shared_layouts;

pub(crate) use changed_keys::{BaseStateReader, ChangedKeys};
pub(crate) use comparison::compare_violations;
pub(crate) use dropped_tables::DroppedTables;
pub use dropped_tables::announce_later_drops;
pub(crate) use enforcement::{Enforcement, SchemaChanges};
pub(crate) use layout::Layout;
pub(crate) use row_sources::RowSources;
use rusqlite::{ErrorCode, ffi};
pub(crate) use shared_layouts::find_or_read_layout;

use crate::error::create_sql_error;

/// Turning this pragma off also resets SQLite's count of deferred violations.
pub(crate) const RESET_VIOLATION_COUNT_SQL: &str = "PRAGMA defer_foreign_keys = OFF";
/// Release 0.3.0 listed the violations of an imported file in this table. An import or a step drops it.
pub(crate) const DROP_ORPHAN_LIST_SQL: &str = "DROP TABLE IF EXISTS main._quirelog_orphan_rows";

pub(crate) fn has_orphan_list(connection: &rusqlite::Connection) -> rusqlite::Result<bool> {
    connection.table_exists(Some("main"), "_quirelog_orphan_rows")
}

fn create_violation_error(detail: String) -> rusqlite::Error {
    create_sql_error(ffi::SQLITE_CONSTRAINT_FOREIGNKEY, format!("FOREIGN KEY constraint failed: {detail}"))
}

/// Returns `None` for an error that comes from the schema or the pages, such as a table that no longer exists.
fn skip_unreadable<T>(result: rusqlite::Result<T>) -> rusqlite::Result<Option<T>> {
    match result {
        Err(error) if matches!(error.sqlite_error_code(), Some(ErrorCode::DatabaseCorrupt | ErrorCode::Unknown)) => {
            Ok(None)
        }
        Err(rusqlite::Error::SqlInputError { .. }) => Ok(None),
        result => result.map(Some),
    }
}

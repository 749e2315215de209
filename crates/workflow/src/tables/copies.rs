//! Tells an export that is imported under its own id from a copy under another. The input with key 0 is the id of the
//! session that has the tables.

use quirelog_engine::error::Result;
use quirelog_format::SessionId;
use rusqlite::Connection;

use super::{execute, query_value};

pub fn record_session(db: &Connection, session: &SessionId) -> Result<()> {
    let sql = "INSERT OR IGNORE INTO _quirelog_workflow_inputs VALUES (0, json_quote(?1))";
    execute(db, sql, [session.as_str()]).map(drop)
}

/// Whether the tables are those of `session`. `None` if they name no session, as in release 0.2.0.
pub fn compare_session(db: &Connection, session: &SessionId) -> Result<Option<bool>> {
    let sql = "SELECT (SELECT input = json_quote(?1) FROM _quirelog_workflow_inputs WHERE key = 0)";
    query_value(db, sql, [session.as_str()])
}

/// Gives the imported tables to `session`. The callers of a copy's workflows await the source, so the copy forgets them.
pub(super) fn adopt_tables(db: &Connection, session: &SessionId, is_copy: bool) -> Result<()> {
    if is_copy {
        execute(db, "UPDATE _quirelog_workflows SET caller = NULL WHERE caller IS NOT NULL", [])?;
    }
    execute(db, "DELETE FROM _quirelog_workflow_inputs WHERE key = 0", [])?;
    record_session(db, session)
}

//! What one state of a session shows of its messages, for the restore of a shard. Each query accepts a database without the
//! workflow tables.

use std::collections::BTreeMap;

use quirelog_engine::error::Result;
use quirelog_format::SessionId;
use rusqlite::Connection;

use super::{build_corruption_error, has_tables, lifecycle, outbox, query_value};
use crate::message::MessageBatch;

/// Sequence numbers, by the origin of an outbox.
pub type Positions = BTreeMap<String, i64>;

#[derive(Clone, Default)]
pub struct Traffic {
    /// The last message that the session has enqueued under each of its origins.
    pub sent: Positions,
    /// The last message that it has received from each origin.
    pub received: Positions,
    pub has_outbox_rows: bool,
}

fn query_positions(db: &Connection, sql: &str) -> Result<Positions> {
    Ok(db.prepare_cached(sql)?.query_map([], |row| row.try_into())?.collect::<rusqlite::Result<_>>()?)
}

pub fn read_traffic(db: &Connection) -> Result<Traffic> {
    if !has_tables(db)? {
        return Ok(Traffic::default());
    }
    let sent_sql = "SELECT substr(origin, 5), sequence FROM _quirelog_workflow_senders WHERE origin GLOB 'own:*' \
        UNION ALL SELECT origin, last_sequence FROM _quirelog_workflow_state";
    let received_sql = "SELECT origin, sequence FROM _quirelog_workflow_senders WHERE origin NOT GLOB '*:*'";
    Ok(Traffic {
        sent: query_positions(db, sent_sql)?,
        received: query_positions(db, received_sql)?,
        has_outbox_rows: query_value(db, "SELECT EXISTS (SELECT 1 FROM _quirelog_workflow_outbox)", [])?,
    })
}

/// Returns the next batch for each target that `is_included`. Every batch that has left the session is that of some state.
pub fn list_next_batches(
    db: &Connection,
    is_included: impl Fn(&SessionId) -> bool,
) -> Result<Vec<(SessionId, MessageBatch)>> {
    let mut batches = Vec::new();
    if has_tables(db)? {
        let mut statement = db.prepare_cached("SELECT DISTINCT target FROM _quirelog_workflow_outbox")?;
        for target in statement.query_map([], |row| row.get::<_, String>(0))? {
            let target = SessionId::new(&target?).map_err(build_corruption_error)?;
            if is_included(&target) {
                let batch = outbox::read_batch(db, &target)?;
                batches.push((target, batch));
            }
        }
    }
    Ok(batches)
}

/// The sequence number of the last message from `origin`, or 0.
pub fn read_position(db: &Connection, origin: &str) -> Result<i64> {
    let sql = "SELECT coalesce((SELECT sequence FROM _quirelog_workflow_senders WHERE origin = ?1), 0)";
    if has_tables(db)? { query_value(db, sql, [origin]) } else { Ok(0) }
}

pub fn read_last_key(db: &Connection) -> Result<i64> {
    if has_tables(db)? { query_value(db, "SELECT last_key FROM _quirelog_workflow_state", []) } else { Ok(0) }
}

/// The id, name and input of each workflow with a key above `key`. The tables must exist.
pub fn list_workflows_after(db: &Connection, key: i64) -> Result<Vec<(String, String, String)>> {
    let sql = "SELECT id, name, input FROM _quirelog_workflows JOIN _quirelog_workflow_inputs USING (key) \
        WHERE key > ?1 AND id NOT NULL ORDER BY key";
    Ok(db.prepare_cached(sql)?.query_map([key], |row| row.try_into())?.collect::<rusqlite::Result<_>>()?)
}

/// Whether a caller may still cancel one of the session's workflows at a deadline.
pub fn has_callee_with_deadline(db: &Connection) -> Result<bool> {
    let sql = "SELECT EXISTS (SELECT 1 FROM _quirelog_workflows WHERE status != 'completed' \
        AND status IN ('running', 'waiting', 'paused') AND caller ->> 'deadline_ms' NOT NULL)";
    Ok(has_tables(db)? && query_value(db, sql, [])?)
}

pub fn has_workflow(db: &Connection, id: &str) -> Result<bool> {
    Ok(has_tables(db)? && lifecycle::find_by_id(db, id)?.is_some())
}

//! Gives each message that the release of a restored shard has listed to the workflow that sent it.
//!
//! If the start of that workflow is lost too, a client or a parent may repeat it under the same id. Until then the message is an
//! inbox row of the key 0, whose name is `lost:` and that id. The row `lost:starts` among the senders has the time at which those rows expire.

use quirelog_engine::error::Result;
use quirelog_engine::session::Step;
use quirelog_format::get_generation;
use rusqlite::Connection;

use super::messages::insert_lost_start;
use crate::message::LostStart;
use crate::tables::lost_steps::{raise_value, read_value};
use crate::tables::{Json, execute, inbox, lifecycle};

const NO_WORKFLOW_KEY: i64 = 0;
const EXPIRY_ROW_NAME: &str = "lost:starts";

pub fn record_lost_starts(step: &Step<'_>, starts: &[LostStart], retention_ms: u64) -> Result<()> {
    let db = step.get_engine_connection();
    for start in starts {
        if let Some(parent) = lifecycle::find_by_id(db, &start.parent_id)? {
            insert_lost_start(db, parent.key, start)?;
        } else {
            let json = serde_json::to_string(start).expect("a start serializes to JSON");
            inbox::insert_row(db, NO_WORKFLOW_KEY, &format!("lost:{}", start.parent_id), &Ok(json), 0)?;
            let expires_at_ms = step.read_time().latest_ms().saturating_add(retention_ms);
            raise_value(db, EXPIRY_ROW_NAME, expires_at_ms.try_into().unwrap_or(i64::MAX))?;
        }
    }
    Ok(())
}

/// Call it after the workflow `id` has been inserted under `key`.
pub fn adopt_lost_starts(step: &Step<'_>, key: i64, id: &str) -> Result<()> {
    let db = step.get_engine_connection();
    let expires_at_ms = if get_generation(step.epoch().0) == 0 { 0 } else { read_value(db, EXPIRY_ROW_NAME)? };
    if expires_at_ms == 0 {
        return Ok(());
    }
    if (expires_at_ms as u64) < step.read_time().earliest_ms() {
        inbox::delete_rows(db, NO_WORKFLOW_KEY, u32::MAX)?;
        return execute(db, "DELETE FROM _quirelog_workflow_senders WHERE origin = ?1", [EXPIRY_ROW_NAME]).map(drop);
    }
    let sql = "DELETE FROM _quirelog_workflow_inbox WHERE key = ?1 AND name = 'lost:' || ?2 RETURNING output";
    let mut statement = db.prepare_cached(sql)?;
    // An imported file can have any JSON there.
    let starts = statement.query_map((NO_WORKFLOW_KEY, id), |row| Ok(row.get::<_, Json<LostStart>>(0).ok()))?;
    let starts: Vec<_> = starts.collect::<rusqlite::Result<_>>()?;
    starts.into_iter().flatten().try_for_each(|Json(start)| insert_lost_start(db, key, &start))
}

/// Adds the messages without a workflow that only `replaced` has.
pub(super) fn copy_lost_starts(replaced: &Connection, restored: &Connection) -> Result<()> {
    let sql = "SELECT name, output FROM _quirelog_workflow_inbox WHERE key = ?1";
    let insert_sql = "INSERT INTO _quirelog_workflow_inbox(key, name, output) SELECT ?1, ?2, ?3 \
        WHERE NOT EXISTS (SELECT 1 FROM _quirelog_workflow_inbox WHERE key = ?1 AND name = ?2 AND output = ?3)";
    for row in replaced.prepare(sql)?.query_map([NO_WORKFLOW_KEY], |row| <(String, String)>::try_from(row))? {
        let (name, json) = row?;
        execute(restored, insert_sql, (NO_WORKFLOW_KEY, name, json))?;
    }
    raise_value(restored, EXPIRY_ROW_NAME, read_value(replaced, EXPIRY_ROW_NAME)?)
}

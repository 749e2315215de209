//! The idempotency keys and message ids of the steps that restores of the session have undone, with the hashes of their
//! arguments. A rerun takes each again for the step with those arguments. Each restore adds to the rows, which end with the run.

use std::collections::BTreeSet;

use quirelog_engine::error::Result;
use quirelog_workflow_protocol::BranchPath;
use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use super::comparison::compute_journal_range;
use crate::EntryKind;
use crate::tables::{Json, inbox, schema};

/// That of an undone message without a step name. Release 0.4.0 copies such a row at a restore, and deletes it with the run.
const INBOX_NAME: &str = "sent:";

#[derive(Serialize, Deserialize)]
pub struct UndoneStep {
    /// Without its ordinals.
    pub branch: BranchPath,
    pub kind: EntryKind,
    pub name: String,
    pub argument_hash: Option<i64>,
    /// The idempotency key, or the id of the message.
    pub id: String,
}

/// In the order in which they were first taken.
pub fn list_undone_steps(db: &Connection, key: i64) -> Result<Vec<UndoneStep>> {
    let sql = "SELECT output FROM _quirelog_workflow_inbox WHERE key = ?1 AND name = ?2 ORDER BY sequence";
    let mut statement = db.prepare_cached(sql)?;
    let steps = statement.query_map((key, INBOX_NAME), |row| row.get(0).map(|Json(step)| step))?;
    Ok(steps.collect::<rusqlite::Result<_>>()?)
}

/// The steps with a key or a message that the journal `journal_key` has.
pub fn list_journaled_steps(db: &Connection, journal_key: i64) -> Result<Vec<UndoneStep>> {
    let columns =
        if schema::read_version(db)?.has_added_columns { "coalesce(branch, ''), argument_hash" } else { "'', NULL" };
    let sql = format!(
        "SELECT kind, name, CAST(output ->> '$' AS TEXT), {columns} FROM _quirelog_workflow_journal \
        WHERE position BETWEEN ?1 AND ?2 AND kind IN ('run_key', 'send', 'call', 'send_signal') AND error IS NULL \
        AND json_type(output) = 'text' ORDER BY position"
    );
    let mut statement = db.prepare_cached(&sql)?;
    let steps = statement.query_map(compute_journal_range(journal_key), |row| {
        let (kind, name, id, branch, argument_hash): (_, _, _, String, _) = row.try_into()?;
        Ok(UndoneStep { branch: BranchPath::from(&*branch).remove_ordinals(), kind, name, argument_hash, id })
    })?;
    Ok(steps.collect::<rusqlite::Result<_>>()?)
}

/// Adds the steps that only `replaced` knows. Both states must have the workflow `key` in the run `journal_key`.
pub(super) fn copy_steps(replaced: &Connection, restored: &Connection, key: i64, journal_key: i64) -> Result<()> {
    let list_steps = |db| {
        Ok::<_, quirelog_engine::error::Error>([list_undone_steps(db, key)?, list_journaled_steps(db, journal_key)?])
    };
    let mut known_ids = BTreeSet::from_iter(list_steps(restored)?.into_iter().flatten().map(|step| step.id));
    for step in list_steps(replaced)?.into_iter().flatten().filter(|step| known_ids.insert(step.id.clone())) {
        let json = serde_json::to_string(&step).expect("a step serializes to JSON");
        inbox::insert_row(restored, key, INBOX_NAME, &Ok(json), 0)?;
    }
    Ok(())
}

/// Fails if an imported file has a row that a workflow could not read.
pub(super) fn check_rows(db: &Connection) -> Result<()> {
    let mut statement = db.prepare("SELECT output FROM _quirelog_workflow_inbox WHERE name = ?1")?;
    let steps = statement.query_map([INBOX_NAME], |row| row.get::<_, Json<UndoneStep>>(0).map(drop))?;
    Ok(steps.collect::<rusqlite::Result<()>>()?)
}

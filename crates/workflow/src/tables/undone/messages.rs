//! The messages that a workflow sent in undone steps. Its target recognizes a repeat by an id that covers the message's input,
//! so a rerun that sends another input, such as a new rowid, would take effect twice. The workflow pauses instead.
//!
//! Each message is a row of the workflow's inbox, which no step awaits: its name is `sent:` and the step's name, and its output
//! is that of the step. The rows end with the run.
//!
//! The restore of a shard knows only the messages that have arrived in other shards, so a message that it does not list need not
//! be a changed one. It also stores each `LostStart`, as a row `repeat:start`, which shows the position of the listed ones.
//! Those pass to the next run, and the workflow pauses before it ends without one.

use std::collections::{BTreeMap, BTreeSet};

use quirelog_engine::error::Result;
use rusqlite::Connection;

use super::comparison::compute_journal_range;
use crate::entry::{Defect, EntryKind, Outcome, StepId};
use crate::message::LostStart;
use crate::tables::{Json, execute, inbox, lifecycle};

const PAUSE_REASON_PREFIX: &str = "the workflow does not repeat its message";

macro_rules! select_journaled_messages {
    () => {
        "SELECT name, output FROM _quirelog_workflow_journal WHERE position BETWEEN ?2 AND ?3 \
        AND kind IN ('send', 'call', 'send_signal') AND error IS NULL"
    };
}

macro_rules! select_undone_messages {
    () => {
        "SELECT substr(name, length('sent:') + 1), output FROM _quirelog_workflow_inbox WHERE key = ?1 AND name GLOB 'sent:?*'"
    };
}

/// The name and the output of each step that has sent a message.
type Messages = BTreeSet<(String, String)>;

fn list_messages(db: &Connection, sql: &str, key: i64, journal_key: i64) -> Result<Messages> {
    let (first_position, last_position) = compute_journal_range(journal_key);
    let mut statement = db.prepare_cached(sql)?;
    let messages = statement.query_map([key, first_position, last_position], |row| row.try_into())?;
    Ok(messages.collect::<rusqlite::Result<_>>()?)
}

/// Adds the messages that only `replaced` knows. Both states must have the workflow `key` in the run `journal_key`.
pub(super) fn copy_messages(replaced: &Connection, restored: &Connection, key: i64, journal_key: i64) -> Result<()> {
    let sql = concat!(select_undone_messages!(), " UNION ALL ", select_journaled_messages!());
    let known_messages = list_messages(restored, sql, key, journal_key)?;
    for (name, output) in list_messages(replaced, sql, key, journal_key)?.difference(&known_messages) {
        inbox::insert_row(restored, key, &format!("sent:{name}"), &Ok(output.clone()), 0)?;
    }
    Ok(())
}

/// Records a message that the lost steps of a restored shard have sent, as a session's restore does. A repeated row is harmless.
pub(super) fn insert_lost_start(db: &Connection, key: i64, start: &LostStart) -> Result<()> {
    let output = serde_json::json!(start.workflow_id).to_string();
    for inbox_name in [&format!("sent:{}", start.name), "repeat:id"] {
        inbox::insert_row(db, key, inbox_name, &Ok(output.clone()), 0)?;
    }
    let json = serde_json::to_string(start).expect("a start serializes to JSON");
    inbox::insert_row(db, key, "repeat:start", &Ok(json), 0)
}

fn format_pause_prefix(step_name: &str) -> String {
    format!("{PAUSE_REASON_PREFIX} {step_name:?}:")
}

/// Call it at a resume. If the workflow `key` has paused before a changed message, that accepts the changed messages of that name.
pub fn delete_messages_after_pause(db: &Connection, key: i64) -> Result<()> {
    let (reason, mut statement) = (lifecycle::read_error(db, key)?, db.prepare_cached(select_undone_messages!())?);
    let names: BTreeSet<String> = statement.query_map([key], |row| row.get(0))?.collect::<rusqlite::Result<_>>()?;
    let Some(name) = names.iter().find(|name| reason.starts_with(&format_pause_prefix(name))) else { return Ok(()) };
    execute(db, "DELETE FROM _quirelog_workflow_inbox WHERE key = ?1 AND name = 'sent:' || ?2", (key, name)).map(drop)
}

/// Those of one run that it has not sent again.
#[derive(Default)]
pub struct UnrepeatedMessages {
    outputs_by_name: BTreeMap<String, BTreeSet<String>>,
    /// By output, those that the restore of a shard has listed.
    lost_starts: BTreeMap<String, LostStart>,
}

impl UnrepeatedMessages {
    pub fn read_rows(db: &Connection, key: i64, journal_key: i64) -> Result<Self> {
        let sql = concat!(
            select_undone_messages!(),
            " AND (substr(name, length('sent:') + 1), output) NOT IN (",
            select_journaled_messages!(),
            ")"
        );
        let mut outputs_by_name = BTreeMap::<_, BTreeSet<_>>::new();
        for (name, output) in list_messages(db, sql, key, journal_key)? {
            outputs_by_name.entry(name).or_default().insert(output);
        }
        let mut lost_starts = BTreeMap::new();
        if !outputs_by_name.is_empty() {
            let sql = "SELECT output FROM _quirelog_workflow_inbox WHERE key = ?1 AND name = 'repeat:start'";
            // Without its row, a message counts as one of a complete list.
            for Json(start) in
                db.prepare_cached(sql)?.query_map([key], |row| row.get::<_, Json<LostStart>>(0))?.flatten()
            {
                lost_starts.insert(serde_json::json!(start.workflow_id).to_string(), start);
            }
        }
        Ok(Self { outputs_by_name, lost_starts })
    }

    /// Those that the restore of a shard has listed, each with its name and its output.
    fn iterate_listed(&self) -> impl Iterator<Item = (&String, &String)> {
        let messages =
            self.outputs_by_name.iter().flat_map(|(name, outputs)| outputs.iter().map(move |output| (name, output)));
        messages.filter(|(_, output)| self.lost_starts.contains_key(*output))
    }

    /// Fails if the workflow would end without a listed message. `check_step` cannot tell that a message with another target and
    /// another position replaces it.
    pub fn check_end(&self) -> Result<(), Defect> {
        let Some((name, output)) = self.iterate_listed().next() else { return Ok(()) };
        Err(Defect(format!(
            "{} before its restore it sent {output} to session {:?}, and now it ends without that message; resume it to end \
             although the message stays in effect, or cancel it by force",
            format_pause_prefix(name),
            self.lost_starts[output].target.as_str()
        )))
    }

    /// Call it after the workflow `key` has continued as new. The lost steps may have sent the listed messages in a later run.
    pub fn keep_listed_rows(&self, db: &Connection, key: i64) -> Result<()> {
        self.iterate_listed()
            .try_for_each(|(name, output)| inbox::insert_row(db, key, &format!("sent:{name}"), &Ok(output.clone()), 0))
    }

    /// Fails if `step` sends a new message or cannot send one, before the run has repeated all messages of that name. A
    /// `LostStart` counts only if `may_replace` says that the step may be a changed form of it.
    pub fn check_step(
        &mut self,
        step: &StepId,
        outcome: &Outcome,
        may_replace: impl Fn(&LostStart) -> bool,
    ) -> Result<(), Defect> {
        let is_message = matches!(step.kind, EntryKind::Send | EntryKind::Call | EntryKind::SendSignal);
        let Some(outputs) = self.outputs_by_name.get_mut(&*step.name).filter(|_| is_message) else { return Ok(()) };
        if outcome.as_ref().is_ok_and(|output| outputs.remove(output)) {
            return Ok(());
        }
        match outputs.iter().find(|output| self.lost_starts.get(*output).is_none_or(&may_replace)) {
            Some(earlier_id) => Err(Defect(format!(
                "{} before its restore it sent {earlier_id}, and now the target or the \
                 input differs, the target is gone, or the workflow was started again; resume it to continue although its earlier messages stay in effect, or \
                 cancel it by force",
                format_pause_prefix(&step.name)
            ))),
            None => Ok(()),
        }
    }
}

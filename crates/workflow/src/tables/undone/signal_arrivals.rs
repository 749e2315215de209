//! The signals that a run has received, with times that order them among its timers as in its journal.
//!
//! An entry has the time at which the workflow consumed its signal. That may be after the deadline of a timeout which the signal
//! has beaten, as when no worker was connected.

use std::collections::BTreeMap;

use jiff::Timestamp;
use quirelog_engine::error::Result;
use rusqlite::Connection;
use rustc_hash::FxHashMap;

use crate::EntryKind;
use crate::schedule::ScheduledTimer;
use crate::tables::journal::{self, MAX_ENTRY_COUNT, StoredEntry};
use crate::tables::lifecycle::WorkflowRow;
use crate::tables::traffic::LastKeys;
use crate::tables::{build_corruption_error, has_tables, inbox};
use crate::time::convert_deadline_to_ms;

#[derive(Clone)]
pub struct Signal {
    pub name: String,
    pub payload: String,
    pub arrival_ms: u64,
}

/// The timers of a journal up to some entry.
#[derive(Default)]
struct Timers {
    /// By deadline, when the first timer with it began.
    start_times_ms: BTreeMap<u64, u64>,
    /// The time just after the last deadline that has expired.
    min_arrival_ms: u64,
}

impl Timers {
    /// A time after the timers that have expired and before the others, for a signal that was consumed at `consumed_at_ms`.
    fn choose_arrival_ms(&self, consumed_at_ms: u64) -> u64 {
        match self.start_times_ms.range(self.min_arrival_ms..).next() {
            Some((&deadline_ms, &start_ms)) if deadline_ms <= consumed_at_ms => {
                start_ms.clamp(self.min_arrival_ms, deadline_ms)
            }
            _ => consumed_at_ms.max(self.min_arrival_ms),
        }
    }
}

/// The signals of the workflow's inbox, after those that its current run has consumed.
pub fn list_signals(db: &Connection, row: &WorkflowRow) -> Result<Vec<Signal>> {
    let (journal, mut signals) = (journal::find_journal(db, row.journal_key)?, Vec::new());
    let (mut timers, mut deadlines_ms, mut next_index) = (Timers::default(), FxHashMap::default(), 0);
    while let page = journal::read_entries(db, journal, next_index, MAX_ENTRY_COUNT)?
        && let Some(last) = page.last()
    {
        next_index = last.index + 1;
        for StoredEntry { entry, committed_at_ms, .. } in page {
            let (step, Ok(output)) = (entry.step, entry.outcome) else { continue };
            let payload = match step.kind {
                EntryKind::Timer => {
                    let deadline_ms = parse_deadline_ms(&output)?;
                    timers.start_times_ms.entry(deadline_ms).or_insert(committed_at_ms);
                    deadlines_ms.insert(step.replace_kind(EntryKind::Sleep), deadline_ms);
                    continue;
                }
                EntryKind::Sleep if let Some(deadline_ms) = deadlines_ms.remove(&step) => {
                    timers.min_arrival_ms = timers.min_arrival_ms.max(deadline_ms.saturating_add(1));
                    continue;
                }
                EntryKind::Signal => &*output,
                EntryKind::SignalCheck if output != "[]" => output.get(1..output.len() - 1).unwrap_or_default(),
                _ => continue,
            };
            let arrival_ms = timers.choose_arrival_ms(committed_at_ms);
            signals.push(Signal { name: step.name.to_string(), payload: payload.into(), arrival_ms });
        }
    }
    let sql = "SELECT substr(name, length('signal:') + 1), output, sequence FROM _quirelog_workflow_inbox \
        WHERE key = ?1 AND name GLOB 'signal:*' ORDER BY sequence";
    for inbox_row in db.prepare_cached(sql)?.query_map([row.key], |row| row.try_into())? {
        let (name, payload, sequence) = inbox_row?;
        signals.push(Signal { name, payload, arrival_ms: inbox::extract_arrival_ms(sequence) });
    }
    Ok(signals)
}

/// The signals that the step after the state of `last_keys` has added to the inbox, each with the key of its workflow.
pub fn list_signals_after(db: &Connection, last_keys: LastKeys) -> Result<Vec<(i64, Signal)>> {
    let sql = "SELECT key, substr(name, length('signal:') + 1), output, sequence FROM _quirelog_workflow_inbox \
        WHERE sequence > ?1 AND name GLOB 'signal:*' AND key > 0 ORDER BY sequence";
    let mut signals = Vec::new();
    if has_tables(db)? {
        for row in db.prepare_cached(sql)?.query_map([last_keys.inbox], |row| row.try_into())? {
            let (key, name, payload, sequence) = row?;
            signals.push((key, Signal { name, payload, arrival_ms: inbox::extract_arrival_ms(sequence) }));
        }
    }
    Ok(signals)
}

/// `output` is that of a `timer` entry.
fn parse_deadline_ms(output: &str) -> Result<u64> {
    let deadline = serde_json::from_str::<Timestamp>(output)
        .or_else(|_| serde_json::from_str::<ScheduledTimer>(output).map(|timer| timer.deadline));
    deadline.map(convert_deadline_to_ms).map_err(|error| build_corruption_error(format!("timer {output}: {error}")))
}

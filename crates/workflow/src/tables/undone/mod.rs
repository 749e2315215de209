//! The workflows whose steps a session's restore has undone. The table exists from that restore to the release, which must say
//! what happens to them. See journal/session-restore.md.

mod comparison;
mod decisions;
mod identities;
mod lost_starts;
mod messages;
mod repeats;
mod signal_arrivals;

pub use comparison::{Losses, check_resumable, record_undone_workflows};
pub use decisions::{apply_choices, start_awaiting_child};
pub use identities::{UndoneStep, list_journaled_steps, list_undone_steps};
pub use lost_starts::{adopt_lost_starts, record_lost_starts};
pub use messages::{UnrepeatedMessages, delete_messages_after_pause};
use quirelog_api::hold::{UndoneKind, UndoneWork, UndoneWorkflow};
use quirelog_engine::error::Result;
pub use repeats::{RepeatedMessages, take_earlier_copies};
use rusqlite::{Connection, OptionalExtension, Row};
pub use signal_arrivals::{Signal, list_signals_after};

use super::{Json, execute};
use crate::Status;

pub const TABLE_NAME: &str = "_quirelog_workflow_undone";
/// `signals` has the sequence numbers of the rows that the restore has added to the inbox.
pub const SCHEMA: &str = "CREATE TABLE _quirelog_workflow_undone(key INTEGER PRIMARY KEY, kind TEXT, replaced_status TEXT, \
    replaced_lsn INTEGER, step_count INTEGER, external_call_count INTEGER, message_count INTEGER, \
    has_continued_as_new INTEGER, signals TEXT)";
const MAX_LISTED_WORKFLOW_COUNT: usize = 1_000;

macro_rules! select_marks {
    ($clauses:literal) => {
        concat!(
            "SELECT key, json_quote(kind), replaced_status, replaced_lsn, step_count, external_call_count, message_count, ",
            "has_continued_as_new, signals, id, name, status ",
            "FROM _quirelog_workflow_undone JOIN _quirelog_workflows USING (key) ",
            $clauses
        )
    };
}

/// One row of the table.
struct Mark {
    key: i64,
    kind: UndoneKind,
    replaced_status: Option<Status>,
    replaced_lsn: i64,
    counts: StepCounts,
    signal_sequences: Vec<i64>,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct StepCounts {
    step_count: u32,
    external_call_count: u32,
    message_count: u32,
    has_continued_as_new: bool,
}

impl StepCounts {
    fn combine(self, other: Self, combine_counts: fn(u32, u32) -> u32) -> Self {
        Self {
            step_count: combine_counts(self.step_count, other.step_count),
            external_call_count: combine_counts(self.external_call_count, other.external_call_count),
            message_count: combine_counts(self.message_count, other.message_count),
            has_continued_as_new: self.has_continued_as_new || other.has_continued_as_new,
        }
    }
}

/// Whether a workflow that had `replaced_status` may run again unasked. A client or a caller may have acted on a failure or a
/// cancellation, as with a refund.
fn allows_rerun(replaced_status: Option<Status>) -> bool {
    replaced_status.is_some_and(|status| status.is_active() || status == Status::Completed)
}

impl Mark {
    fn from_row(row: &Row<'_>) -> rusqlite::Result<Self> {
        Ok(Self {
            key: row.get(0)?,
            kind: row.get::<_, Json<_>>(1)?.0,
            replaced_status: row.get(2)?,
            replaced_lsn: row.get(3)?,
            counts: StepCounts {
                step_count: row.get(4)?,
                external_call_count: row.get(5)?,
                message_count: row.get(6)?,
                has_continued_as_new: row.get(7)?,
            },
            signal_sequences: row.get::<_, Json<_>>(8)?.0,
        })
    }

    /// A row that exists keeps its kind, because the restored state then has the workflow as an earlier restore left it.
    fn write_row(&self, db: &Connection) -> Result<()> {
        let StepCounts { step_count, external_call_count, message_count, has_continued_as_new } = self.counts;
        let sql = "INSERT INTO _quirelog_workflow_undone VALUES (?1, ?2 ->> '$', ?3, ?4, ?5, ?6, ?7, ?8, ?9) \
            ON CONFLICT DO UPDATE SET (replaced_status, replaced_lsn, step_count, external_call_count, message_count, \
                has_continued_as_new) = (?3, ?4, ?5, ?6, ?7, ?8), \
            signals = (SELECT json_group_array(value) FROM (SELECT value FROM json_each(signals) UNION SELECT value FROM json_each(?9)))";
        let (kind, signals) = (Json(self.kind), Json(&self.signal_sequences));
        let row = (
            self.key,
            kind,
            self.replaced_status,
            self.replaced_lsn,
            step_count,
            external_call_count,
            message_count,
            has_continued_as_new,
            signals,
        );
        execute(db, sql, row).map(drop)
    }

    /// Whether the release decides on the workflow, which has `status` now. An operator can do so first, with a resume or a
    /// cancellation.
    fn needs_action(&self, status: Status) -> bool {
        if self.kind == UndoneKind::Rewound { !status.is_finished() } else { status == Status::Paused }
    }
}

fn has_table(db: &Connection) -> Result<bool> {
    Ok(db.table_exists(Some("main"), TABLE_NAME)?)
}

/// The table must exist.
fn find_mark(db: &Connection, key: i64) -> Result<Option<Mark>> {
    Ok(db.prepare_cached(select_marks!("WHERE key = ?1"))?.query_row([key], Mark::from_row).optional()?)
}

pub fn read_undone_work(db: &Connection) -> Result<Option<UndoneWork>> {
    if !has_table(db)? {
        return Ok(None);
    }
    let (mut work, mut statement) = (UndoneWork::default(), db.prepare(select_marks!("ORDER BY key"))?);
    for row in statement.query_map([], |row| Ok((Mark::from_row(row)?, row.get(9)?, row.get(10)?, row.get(11)?)))? {
        let (mark, id, name, status): (_, _, _, Status) = row?;
        let kind_count = match mark.kind {
            UndoneKind::Rewound => &mut work.rewound_count,
            UndoneKind::Requested => &mut work.requested_count,
            UndoneKind::Received => &mut work.received_count,
        };
        *kind_count += u64::from(mark.needs_action(status));
        let signal_count = mark.signal_sequences.len() as u64;
        work.signal_count += if matches!(status, Status::Completed | Status::Cancelled) { 0 } else { signal_count };
        if work.workflows.len() < MAX_LISTED_WORKFLOW_COUNT {
            work.workflows.push(UndoneWorkflow {
                id,
                name,
                kind: mark.kind,
                replaced_status: mark.replaced_status,
                step_count: mark.counts.step_count.into(),
                external_call_count: mark.counts.external_call_count.into(),
                message_count: mark.counts.message_count.into(),
                signal_count,
                has_continued_as_new: mark.counts.has_continued_as_new,
            });
        }
    }
    Ok(Some(work))
}

/// Fails if an imported file has a row that the release could not read.
pub(super) fn check_rows(db: &Connection) -> Result<()> {
    identities::check_rows(db)?;
    read_undone_work(db).map(drop)
}

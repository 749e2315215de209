//! What a shard's index holds of a session's workflows, and how a search reads it. See journal/workflow-index.md.
//!
//! The index is valid until `tables::update_summary` runs. Only a running workflow's row changes without that, so a
//! session that has one gets no rows.

use bytes::Bytes;
use quirelog_api::workflow::{SearchOptions, WorkflowListOptions};
use quirelog_engine::error::Result;
use quirelog_engine::session::Step;
use quirelog_protocol::codec::{decode_message, encode_message};
use quirelog_protocol::shard::{IndexedWorkflows, MAX_INDEXED_ROWS_BYTES, WorkflowTerms};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::requests::check_journal_version;
use crate::tables::{self, listing};
use crate::{PageRange, Status, Wait, WaitKind, WorkflowInfo, WorkflowPage, convert_to_timestamp};

/// With more workflows of one kind than this, a session matches every search for that kind.
const MAX_SCANNED_COUNT: usize = 256;
/// More rows exceed `MAX_INDEXED_ROWS_BYTES` in any case.
const MAX_ROW_COUNT: usize = 48;
const BITS_PER_NAME: u32 = 3;

/// A stored format, as are the hashes of the terms and the order of the variants of `Status` and `WaitKind`.
#[derive(Serialize, Deserialize)]
struct Row {
    key: i64,
    id: String,
    name: String,
    status: Status,
    error: Option<String>,
    /// The fields of each `Wait`, whose own encoding omits an absent one.
    waiting_for: Vec<(WaitKind, String, Option<String>)>,
    is_cancel_requested: bool,
    created_at_ms: u64,
    wake_at_ms: Option<u64>,
    journal_version: u32,
    warning: Option<String>,
}

impl Row {
    fn new((key, workflow): (i64, WorkflowInfo)) -> Self {
        let WorkflowInfo {
            id, name, status, error, waiting_for, is_cancel_requested, journal_version, warning, ..
        } = workflow;
        let created_at_ms = workflow.created_at.as_millisecond() as u64;
        let wake_at_ms = workflow.wake_at.map(|time| time.as_nanosecond().cast_unsigned().div_ceil(1_000_000) as u64);
        Self {
            key,
            id,
            name,
            status,
            error,
            waiting_for: waiting_for.into_iter().map(|Wait { kind, name, session }| (kind, name, session)).collect(),
            is_cancel_requested,
            created_at_ms,
            wake_at_ms,
            journal_version,
            warning,
        }
    }

    fn into_workflow(self) -> WorkflowInfo {
        WorkflowInfo {
            id: self.id,
            name: self.name,
            status: self.status,
            output: None,
            error: self.error,
            waiting_for: self
                .waiting_for
                .into_iter()
                .map(|(kind, name, session)| Wait { kind, name, session })
                .collect(),
            is_cancel_requested: self.is_cancel_requested,
            created_at: convert_to_timestamp(self.created_at_ms),
            wake_at: self.wake_at_ms.map(convert_to_timestamp),
            journal_version: self.journal_version,
            warning: self.warning,
            is_started: None,
            parent: None,
            token_name: None,
            input: None,
        }
    }

    fn matches_filter(&self, filter: &WorkflowListOptions) -> bool {
        filter.status.is_none_or(|status| status == self.status)
            && (filter.name.is_empty() || filter.name == self.name)
            && filter
                .journal_version
                .is_none_or(|version| version == self.journal_version && self.status != Status::Cancelled)
    }
}

/// Returns a name's bits in a Bloom filter of `bit_count` bits.
fn hash_name(name: &str, bit_count: u64) -> u64 {
    let hash = xxh3_64(name.as_bytes());
    (0..BITS_PER_NAME).fold(0, |bits, index| bits | 1 << ((hash >> (16 * index)) % bit_count))
}

pub(crate) fn hash_completed_name(name: &str) -> u32 {
    hash_name(name, u32::BITS.into()) as u32
}

fn get_status_bit(status: Status) -> u8 {
    1 << status as u8
}

pub(crate) fn read_indexed_workflows(step: &Step<'_>) -> Result<IndexedWorkflows> {
    let (db, revision, mut terms) =
        (step.get_engine_connection(), step.summary().listing.revision, WorkflowTerms::default());
    if !tables::has_tables(db)? {
        return Ok(IndexedWorkflows { revision, terms, rows: None });
    }
    let [incomplete, completed] =
        [false, true].map(|is_completed| listing::list_names(db, is_completed, MAX_SCANNED_COUNT + 1));
    let (incomplete, completed) = (incomplete?, completed?);
    for (status, name) in &incomplete {
        terms.statuses |= get_status_bit(*status);
        terms.names |= hash_name(name, u64::BITS.into());
    }
    if incomplete.len() > MAX_SCANNED_COUNT {
        terms = WorkflowTerms::ALL;
    }
    terms.completed_names = match completed.len() > MAX_SCANNED_COUNT {
        true => u32::MAX,
        false => completed.iter().fold(0, |bits, (_, name)| bits | hash_completed_name(name)),
    };
    let mut rows = None;
    if incomplete.len() <= MAX_ROW_COUNT && terms.statuses & get_status_bit(Status::Running) == 0 {
        let workflows: Vec<_> = listing::list_incomplete(step)?.into_iter().map(Row::new).collect();
        rows = Some(Bytes::from(encode_message(&workflows))).filter(|rows| rows.len() <= MAX_INDEXED_ROWS_BYTES);
    }
    Ok(IndexedWorkflows { revision, terms, rows })
}

/// Returns the terms of a search, and whether completed workflows can match it.
pub fn build_search_terms(options: &SearchOptions) -> Result<(WorkflowTerms, bool)> {
    check_journal_version(options.journal_version)?;
    let statuses = options.status.map_or(u8::MAX, get_status_bit) & !get_status_bit(Status::Completed);
    let name = Some(options.name.as_str()).filter(|name| !name.is_empty());
    let names = name.map_or(0, |name| hash_name(name, u64::BITS.into()));
    let includes_completed =
        options.status.is_none_or(|status| status == Status::Completed) && options.journal_version.is_none();
    Ok((WorkflowTerms { names, statuses, completed_names: name.map_or(0, hash_completed_name) }, includes_completed))
}

/// Returns what the session's owner would list, given the `rows` of a `SearchCandidate`.
pub fn list_indexed_workflows(rows: &[u8], options: &WorkflowListOptions) -> Result<WorkflowPage> {
    let (after_key, limit): (i64, _) = PageRange { cursor: &options.cursor, limit: options.limit }.parse()?;
    let mut rows: Vec<Row> = decode_message(rows).map_err(tables::build_corruption_error)?;
    rows.retain(|row| row.key > after_key && row.matches_filter(options));
    let next_cursor = (rows.len() > limit as usize).then(|| rows[limit as usize - 1].key.to_string());
    Ok(WorkflowPage { workflows: rows.into_iter().take(limit as usize).map(Row::into_workflow).collect(), next_cursor })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::WaitKind::*;

    #[test]
    fn stored_numbers_do_not_change() {
        let statuses =
            [Status::Running, Status::Waiting, Status::Paused, Status::Completed, Status::Failed, Status::Cancelled];
        assert_eq!(encode_message(&statuses), [0, 1, 2, 3, 4, 5]);
        let kinds = [Timer, Signal, Retry, Call, Code, Migration, Predecessor, Release, Worker];
        assert_eq!(encode_message(&kinds), [0, 1, 2, 3, 4, 5, 6, 7, 8]);
        // The XXH3 of no bytes is 0x2d06_8005_38d3_94c2.
        assert_eq!(hash_name("", 64), 1 << 0x02 | 1 << 0x13 | 1 << 0x05);
    }
}

//! Compares a restored state with the one that it replaces, and takes over what arrived from outside in between: starts and
//! signals. Their senders were told that they are durable, so only the release may drop them.
//!
//! After an earlier restore, the restored state need not be an ancestor of the replaced one.

use std::collections::BTreeMap;

use quirelog_api::hold::UndoneKind;
use quirelog_engine::error::{Error, Result};
use quirelog_engine::session::{ReplacedState, Step};
use quirelog_format::Lsn;
use rusqlite::types::Value;
use rusqlite::{Connection, params_from_iter};

use super::decisions::awaits_message;
use super::identities::copy_steps;
use super::lost_starts::copy_lost_starts;
use super::messages::copy_messages;
use super::repeats::{record_sent_messages, record_unacknowledged_messages};
use super::signal_arrivals::{Signal, list_signals};
use super::{Mark, SCHEMA, StepCounts, allows_rerun, find_mark, has_table};
use crate::message::format_signal_inbox_name;
use crate::session_restore::{PrunedSignals, SignalSearch};
use crate::tables::journal::{self, JournalVersion, MAX_ENTRY_COUNT, compute_position};
use crate::tables::lifecycle::{self, Cancellation, MESSAGE_START_HASH, WorkflowRow};
use crate::tables::lost_steps::{self, RestoreMark};
use crate::tables::signals::{self, AcceptedSignals};
use crate::tables::{build_corruption_error, deadlines, execute, inbox, outbox, query_value, schema};
use crate::{EntryKind, Status};

const PAUSE_REASON: &str = "the workflow was started after the state to which its session was restored, so its steps are \
    undone; resume it to take them again, or cancel it by force";

const LATER_RUN_PAUSE_REASON: &str = "the workflow was started after the state to which its session was restored, and has \
    continued as new, so the steps of its earlier runs are undone and cannot be taken again; resume it to take only those of \
    its last run, or cancel it by force and start it again under another id";

const UNCOUNTED_RUNS_PAUSE_REASON: &str = "the workflow was restored to a run of release 0.3.0 or earlier, and the ids of \
    the messages that its later runs have sent cannot be derived again, so those would take effect twice; cancel it by force, \
    and start it again after those runs";

/// What other sessions and clients were told is durable, and no decision of the release brings back.
#[derive(Default)]
pub struct Losses {
    /// The LSNs at which the signals arrived that runs may have consumed before they continued as new.
    pub signal_lsns: Vec<i64>,
    /// The called workflows that are failed in the restored state, although their callers have retried them since.
    pub retried_callee_ids: Vec<String>,
    /// For each workflow that has continued as new, the last undone transaction that sent it a signal.
    pub signalling_transaction_lsns: Vec<u64>,
    /// The workflows whose pruned runs may have derived message ids from their journal keys, which a rerun does not get again.
    pub uncounted_run_ids: Vec<String>,
    /// Where the backup has the signals among those.
    pub search: SignalSearch,
}

struct Comparison<'a> {
    restored: &'a Connection,
    restored_lsn: Lsn,
    now_ms: u64,
    replaced: &'a ReplacedState<'a>,
    has_replaced_marks: bool,
    has_restored_marks: bool,
    /// Those after `restored_lsn` that have not been copied.
    accepted_signals: AcceptedSignals,
    pruned_signals: &'a PrunedSignals,
    /// That of the last restore, or 0. Its release may have discarded the signals before it.
    last_restore_lsn: u64,
    has_pruned_runs: bool,
    losses: Losses,
}

/// `step` writes the restored state. Both states must have the workflow tables.
pub fn record_undone_workflows(
    step: &Step<'_>,
    restored_lsn: Lsn,
    replaced: &ReplacedState<'_>,
    pruned_signals: &PrunedSignals,
    last_restore_lsn: u64,
) -> Result<Losses> {
    let restored = step.get_engine_connection();
    schema::ensure_added_columns(restored)?;
    // `copy_row` copies every column.
    if schema::read_version(replaced.connection)?.has_lineage_columns {
        schema::ensure_lineage_columns(restored)?;
    }
    let last_key: i64 = query_value(restored, "SELECT last_key FROM _quirelog_workflow_state", [])?;
    lost_steps::copy_session_marks(step, replaced.connection)?;
    copy_lost_starts(replaced.connection, restored)?;
    adopt_journal_versions(restored, replaced.connection)?;
    outbox::adopt_keys(restored, replaced.connection)?;
    record_unacknowledged_messages(replaced.connection, restored)?;
    let (has_replaced_marks, has_restored_marks) = (has_table(replaced.connection)?, has_table(restored)?);
    let mut comparison = Comparison {
        restored,
        restored_lsn,
        now_ms: step.now_ms(),
        replaced,
        has_replaced_marks,
        has_restored_marks,
        accepted_signals: AcceptedSignals::read_journal(replaced.connection, restored_lsn)?,
        pruned_signals,
        last_restore_lsn,
        has_pruned_runs: false,
        losses: Losses::default(),
    };
    let sql = "SELECT key FROM _quirelog_workflows WHERE status != 'completed' AND status != 'cancelled' AND key > ?1";
    for key in list_keys(restored, sql, 0)? {
        comparison.compare_workflow(&read_row(restored, key)?, UndoneKind::Rewound)?;
    }
    let sql = "SELECT key FROM _quirelog_workflows WHERE key > ?1 AND +id IS NOT NULL ORDER BY key";
    for key in list_keys(replaced.connection, sql, last_key)? {
        if let Some(row) = copy_start(replaced.connection, restored, key)? {
            let kind = if row.start_hash == MESSAGE_START_HASH { UndoneKind::Received } else { UndoneKind::Requested };
            comparison.compare_workflow(&row, kind)?;
        }
    }
    // Otherwise a release has discarded the remaining ones, or their workflows have ended in the restored state.
    if comparison.has_pruned_runs {
        comparison.losses.signal_lsns.extend(comparison.accepted_signals.into_sorted_lsns());
        comparison.losses.signal_lsns.sort_unstable();
    }
    let Losses { signal_lsns, search, .. } = &mut comparison.losses;
    search.lsns.extend(signal_lsns.iter().map(|lsn| *lsn as u64));
    let unrecorded_lsn = signals::find_last_unrecorded_lsn(replaced.connection)?;
    search.last_unrecorded_lsn = unrecorded_lsn.unwrap_or(u64::MAX).min(replaced.lsn.0);
    Ok(comparison.losses)
}

/// A copied workflow keeps the version of its journal, on which its keys and ids depend. Call it before `restored` adopts keys.
fn adopt_journal_versions(restored: &Connection, replaced: &Connection) -> Result<()> {
    let last_key: i64 = query_value(replaced, "SELECT last_key FROM _quirelog_workflow_state", [])?;
    let sql = "UPDATE _quirelog_workflow_state SET last_version_1_key = max(last_version_1_key, ?1) \
        WHERE last_key <= last_version_1_key";
    execute(restored, sql, [journal::read_last_version_1_key(replaced)?.min(last_key)]).map(drop)
}

fn is_paused_for_uncounted_runs(db: &Connection, key: i64) -> Result<bool> {
    Ok(lifecycle::read_error(db, key)? == UNCOUNTED_RUNS_PAUSE_REASON)
}

/// Fails with `invalid_request` if no resume can continue the paused workflow `key` correctly.
pub fn check_resumable(db: &Connection, key: i64) -> Result<()> {
    match is_paused_for_uncounted_runs(db, key)? {
        true => Err(Error::invalid_request(UNCOUNTED_RUNS_PAUSE_REASON)),
        false => Ok(()),
    }
}

impl Comparison<'_> {
    /// Marks the workflow `row` of the restored state, unless the replaced one has nothing more of it.
    fn compare_workflow(&mut self, row: &WorkflowRow, kind: UndoneKind) -> Result<()> {
        let (key, replaced_lsn) = (row.key, self.replaced.lsn.0 as i64);
        let mut mark = Mark {
            key,
            kind,
            replaced_status: None,
            replaced_lsn,
            counts: StepCounts::default(),
            signal_sequences: Vec::new(),
        };
        let replaced_row = lifecycle::find_by_key(self.replaced.connection, key)?;
        record_sent_messages(self.replaced.connection, replaced_row.as_ref(), self.restored, row)?;
        let Some(replaced_row) = replaced_row else {
            self.mark_lost_steps(row, None, &mark)?;
            return if row.status.is_finished() { Ok(()) } else { self.write_mark(&mark) };
        };
        if !self.has_pruned_replaced_run(row, &replaced_row)? {
            mark.counts = self.count_undone_steps(row, &replaced_row, kind)?;
        }
        mark.signal_sequences = self.copy_signals(row, &replaced_row, kind)?;
        if row.journal_key == replaced_row.journal_key {
            copy_messages(self.replaced.connection, self.restored, key, row.journal_key)?;
            copy_steps(self.replaced.connection, self.restored, key, row.journal_key)?;
        }
        self.mark_lost_steps(row, Some(&replaced_row), &mark)?;
        let is_newly_cancelled =
            row.cancellation == Cancellation::None && replaced_row.cancellation != Cancellation::None;
        let is_cancelling = is_newly_cancelled && !replaced_row.status.is_finished();
        mark.replaced_status = Some(match replaced_row.status {
            _ if is_cancelling => Status::Cancelled,
            // An earlier release has decided on its rerun.
            _ if awaits_message(self.replaced.connection, &replaced_row)? => Status::Waiting,
            status => status,
        });
        let has_progressed = mark.counts != StepCounts::default()
            || is_newly_cancelled
            || (!replaced_row.status.is_active() && replaced_row.status != row.status);
        let has_earlier_mark = self.merge_earlier_marks(&mut mark, row)?;
        self.check_pruned_runs(row, &replaced_row, kind)?;
        self.has_pruned_runs |= mark.counts.has_continued_as_new;
        if row.status == Status::Failed
            && mark.replaced_status != Some(Status::Failed)
            && (mark.counts.step_count > 0 || mark.replaced_status == Some(Status::Completed))
            && lifecycle::find_caller(self.restored, key)?.is_some()
        {
            self.losses.retried_callee_ids.push(read_id(self.restored, key)?);
        }
        if kind != UndoneKind::Rewound || has_progressed || has_earlier_mark || !mark.signal_sequences.is_empty() {
            self.write_mark(&mark)?;
        }
        Ok(())
    }

    /// Adds what the unreleased restores of both states know of the workflow `row` to `mark`. No workflow runs during a hold, so
    /// nobody has decided on that. Returns whether the replaced state has such a mark that still applies.
    fn merge_earlier_marks(&self, mark: &mut Mark, row: &WorkflowRow) -> Result<bool> {
        let find_mark = |has_marks, db| if has_marks { find_mark(db, row.key) } else { Ok(None) };
        let mut earlier_mark = find_mark(self.has_replaced_marks, self.replaced.connection)?;
        // The pause of a copied start is the earlier restore's own, and nobody has compensated for it.
        if let Some(earlier) = earlier_mark.as_ref().filter(|earlier| earlier.kind != UndoneKind::Rewound)
            && mark.replaced_status == Some(Status::Paused)
        {
            mark.replaced_status = earlier.replaced_status;
        }
        // A restore that undoes the earlier one has its steps, but not what was cancelled during the hold.
        let is_undone_end = |status| status == Some(Status::Cancelled) && row.cancellation == Cancellation::None;
        earlier_mark.take_if(|earlier| {
            (self.restored_lsn.0 as i64) >= earlier.replaced_lsn && !is_undone_end(earlier.replaced_status)
        });
        if let Some(earlier) = &earlier_mark {
            mark.replaced_lsn = earlier.replaced_lsn;
            mark.counts = mark.counts.combine(earlier.counts, u32::saturating_add);
        }
        let own_mark = find_mark(self.has_restored_marks, self.restored)?;
        for other in earlier_mark.iter().chain(&own_mark) {
            mark.counts = mark.counts.combine(other.counts, u32::max);
            if allows_rerun(mark.replaced_status) {
                mark.replaced_status = other.replaced_status;
            }
        }
        Ok(earlier_mark.is_some())
    }

    /// Writes the `RestoreMark` of the workflow `row`, if it has undone steps from this restore or an earlier one. `mark` must
    /// count only this one's. `replaced_row` is `None` if the replaced state has pruned the workflow.
    fn mark_lost_steps(&self, row: &WorkflowRow, replaced_row: Option<&WorkflowRow>, mark: &Mark) -> Result<()> {
        let (own_mark, replaced_mark) =
            (RestoreMark::find_row(self.restored, row.key)?, RestoreMark::find_row(self.replaced.connection, row.key)?);
        let has_record = replaced_row.is_some_and(|replaced_row| replaced_row.journal_key <= row.journal_key);
        if has_record && mark.counts.step_count == 0 && own_mark.is_none() && replaced_mark.is_none() {
            return Ok(());
        }
        let mut restore_mark = own_mark.unwrap_or_default();
        restore_mark.add_restore(self.restored, row)?;
        replaced_mark.iter().for_each(|other| restore_mark.merge_mark(other, row.journal_key));
        if let Some(replaced_row) = replaced_row {
            restore_mark.may_have_effect |= deadlines::has_journaled_effect(self.replaced.connection, replaced_row)?;
        }
        if !has_record {
            restore_mark.add_unrecorded_steps(self.now_ms);
        }
        restore_mark.write_row(self.restored, row.key)
    }

    /// Records what is lost with the runs between those of `row` and `replaced_row`, if they differ, or with those before a copied start.
    fn check_pruned_runs(&mut self, row: &WorkflowRow, replaced_row: &WorkflowRow, kind: UndoneKind) -> Result<()> {
        let replaced = self.replaced.connection;
        let is_later_run = is_copied_later_run(row, kind);
        let is_same_run = row.journal_key == replaced_row.journal_key && !is_later_run;
        self.losses.search.keys.extend((row.journal_key < replaced_row.journal_key).then_some(row.key));
        if let Some(lsn) = signals::find_transaction_signal(replaced, row.key, self.restored_lsn)? {
            self.losses.search.keys.extend(is_later_run.then_some(row.key));
            if is_same_run || self.pruned_signals.covers_transaction(row.key, lsn.0) {
                signals::record_transaction_signal(self.restored, row.key, lsn)?;
            } else {
                self.losses.signalling_transaction_lsns.push(lsn.0);
                self.losses
                    .search
                    .lsns
                    .extend((is_later_run || row.journal_key < replaced_row.journal_key).then_some(lsn.0));
            }
        }
        let has_uncounted_runs = journal::read_last_version_1_key(replaced)?.min(replaced_row.journal_key)
            > row.journal_key
            || (row.journal_key == replaced_row.journal_key && is_paused_for_uncounted_runs(replaced, row.key)?);
        if has_uncounted_runs && journal::find_journal(self.restored, row.journal_key)?.version == JournalVersion::One {
            self.losses.uncounted_run_ids.push(read_id(self.restored, row.key)?);
            row.mark_paused(self.restored, UNCOUNTED_RUNS_PAUSE_REASON, None)?;
            row.release_successor(self.restored, self.now_ms)?;
        }
        Ok(())
    }

    fn write_mark(&mut self, mark: &Mark) -> Result<()> {
        if !std::mem::replace(&mut self.has_restored_marks, true) {
            self.restored.execute_batch(SCHEMA)?;
        }
        mark.write_row(self.restored)
    }

    /// Whether this restore undoes an unreleased one, which had set the workflow back to an earlier run than that of `row`. The
    /// restored state has taken the steps of that run, but may have pruned their entries.
    fn has_pruned_replaced_run(&self, row: &WorkflowRow, replaced_row: &WorkflowRow) -> Result<bool> {
        Ok(replaced_row.journal_key < row.journal_key
            && self.has_replaced_marks
            && find_mark(self.replaced.connection, row.key)?
                .is_some_and(|mark| mark.replaced_lsn <= self.restored_lsn.0 as i64))
    }

    /// Counts the entries of `replaced_row` from the first one that `row` lacks.
    fn count_undone_steps(
        &self,
        row: &WorkflowRow,
        replaced_row: &WorkflowRow,
        kind: UndoneKind,
    ) -> Result<StepCounts> {
        let first_journal_key = if kind == UndoneKind::Rewound { row.journal_key } else { row.key };
        let has_continued_as_new = replaced_row.journal_key > first_journal_key;
        let mut counts = StepCounts { has_continued_as_new, ..StepCounts::default() };
        let sql = "SELECT kind, committed_at_ms FROM _quirelog_workflow_journal WHERE position BETWEEN ?1 AND ?2 ORDER BY position";
        let range = compute_journal_range(replaced_row.journal_key);
        let (mut restored_statement, mut replaced_statement) =
            (self.restored.prepare_cached(sql)?, self.replaced.connection.prepare_cached(sql)?);
        let mut restored_entries = restored_statement.query_map(range, |row| <(EntryKind, i64)>::try_from(row))?;
        for entry in replaced_statement.query_map(range, |row| <(EntryKind, i64)>::try_from(row))? {
            let entry @ (kind, _) = entry?;
            if counts.step_count > 0 || restored_entries.next().transpose()? != Some(entry) {
                counts.step_count += 1;
                counts.external_call_count += u32::from(kind == EntryKind::Run);
                counts.message_count +=
                    u32::from(matches!(kind, EntryKind::Send | EntryKind::Call | EntryKind::SendSignal));
            }
        }
        Ok(counts)
    }

    /// Adds the signals that only `replaced_row` has received to the inbox of `row`, and returns their sequence numbers. They
    /// keep their arrival times, so a timeout that has passed since does not overtake them.
    fn copy_signals(&mut self, row: &WorkflowRow, replaced_row: &WorkflowRow, kind: UndoneKind) -> Result<Vec<i64>> {
        let mut signals = self.list_later_signals(row, replaced_row, kind)?;
        let is_ordered = has_arrival_lsns(&signals);
        if is_ordered {
            signals.sort_by_key(|(lsn, _)| *lsn);
        }
        let mut signals = Vec::from_iter(signals.into_iter().map(|(_, signal)| signal));
        // A consumed signal arrived before the later ones. Without the LSNs, only their order within each name is known.
        let mut next_arrivals_ms = BTreeMap::new();
        for signal in signals.iter_mut().rev() {
            let next_arrival_ms =
                next_arrivals_ms.entry((!is_ordered).then(|| signal.name.clone())).or_insert(u64::MAX);
            *next_arrival_ms = signal.arrival_ms.min(*next_arrival_ms);
            signal.arrival_ms = *next_arrival_ms;
        }
        signals.sort_by_key(|signal| signal.arrival_ms);
        let mut sequence = inbox::find_last_event_sequence(self.restored, row.key)?;
        let insert_signal = |Signal { name, payload, arrival_ms }| {
            let inbox_name = format_signal_inbox_name(&name);
            sequence = inbox::insert_past_row(self.restored, row.key, &inbox_name, &payload, arrival_ms, sequence)?;
            Ok(sequence)
        };
        signals.into_iter().map(insert_signal).collect()
    }

    /// The signals of `replaced_row` that `row` has not received, each with the LSN of its arrival if that is known.
    fn list_later_signals(
        &mut self,
        row: &WorkflowRow,
        replaced_row: &WorkflowRow,
        kind: UndoneKind,
    ) -> Result<Vec<(Option<u64>, Signal)>> {
        let mut signals = list_signals(self.replaced.connection, replaced_row)?;
        let is_same_run = row.journal_key == replaced_row.journal_key;
        if is_same_run {
            let mut known_counts = BTreeMap::<_, u32>::new();
            for signal in list_signals(self.restored, row)? {
                *known_counts.entry((signal.name, signal.payload)).or_default() += 1;
            }
            signals.retain(|signal| {
                let count = known_counts.get_mut(&(signal.name.clone(), signal.payload.clone()));
                count.filter(|count| **count > 0).map(|count| *count -= 1).is_none()
            });
        }
        let id = read_id(self.restored, row.key)?;
        if is_copied_later_run(row, kind) {
            return self.list_last_run_signals(row.key, &id, signals);
        }
        // Neither state has what the earlier runs consumed, so between two runs only the LSN of its arrival shows a signal as new.
        let (mut later_signals, mut lost_lsn) = (Vec::new(), None);
        let loses_transactions = self.loses_transaction_signals(row.key)?;
        for (lsn, signal @ Signal { name, payload, .. }) in self.pruned_signals.list_signals(row.key) {
            let is_from_transaction = !self.accepted_signals.has_signal_at(*lsn, &id, name, payload);
            if *lsn <= self.last_restore_lsn {
                lost_lsn = is_from_transaction.then_some(*lsn).or(lost_lsn);
            } else if !(is_from_transaction && loses_transactions) {
                self.accepted_signals.remove_signal_at(*lsn, &id, name, payload);
                later_signals.push((Some(*lsn), signal.clone()));
            }
        }
        self.losses.signalling_transaction_lsns.extend(lost_lsn);
        let pruned_count = later_signals.len();
        for signal in signals.into_iter().rev() {
            let lsn = self.accepted_signals.remove_signal(&id, &signal.name, &signal.payload);
            later_signals.extend((lsn.is_some() || is_same_run).then_some((lsn, signal)));
        }
        later_signals[pruned_count..].reverse();
        if pruned_count > 0 {
            later_signals.sort_by_key(|(lsn, _)| *lsn);
        }
        Ok(later_signals)
    }

    /// Whether the search is incomplete for the workflow `key`. The refusal then names all of its transactions' signals as lost, so
    /// none of them may be copied.
    fn loses_transaction_signals(&self, key: i64) -> Result<bool> {
        let last_lsn = signals::find_transaction_signal(self.replaced.connection, key, self.restored_lsn)?;
        Ok(match last_lsn {
            Some(lsn) => !self.pruned_signals.covers_transaction(key, lsn.0),
            None => self.pruned_signals.failure.is_some() && self.pruned_signals.has_searched(key),
        })
    }

    /// For a copied start whose earlier runs cannot be taken again. `signals` are those of its last run. Records the other signals
    /// of transactions as lost.
    fn list_last_run_signals(
        &mut self,
        key: i64,
        id: &str,
        signals: Vec<Signal>,
    ) -> Result<Vec<(Option<u64>, Signal)>> {
        let loses_transactions = self.loses_transaction_signals(key)?;
        let mut transaction_lsns = BTreeMap::<_, Vec<_>>::new();
        for (lsn, Signal { name, payload, .. }) in self.pruned_signals.list_signals(key) {
            if !loses_transactions && !self.accepted_signals.has_signal_at(*lsn, id, name, payload) {
                transaction_lsns.entry((name.clone(), payload.clone())).or_default().push(*lsn);
            }
        }
        let mut last_run_signals = Vec::new();
        for signal in signals.into_iter().rev() {
            let lsn = self.accepted_signals.remove_signal(id, &signal.name, &signal.payload);
            let lsn = lsn.or_else(|| transaction_lsns.get_mut(&(signal.name.clone(), signal.payload.clone()))?.pop());
            last_run_signals.extend((lsn.is_some() || !loses_transactions).then_some((lsn, signal)));
        }
        last_run_signals.reverse();
        self.losses.signal_lsns.extend(transaction_lsns.into_values().flatten().map(|lsn| lsn as i64));
        Ok(last_run_signals)
    }
}

/// Whether `row` is from `copy_start`, for a workflow that has continued as new.
fn is_copied_later_run(row: &WorkflowRow, kind: UndoneKind) -> bool {
    kind != UndoneKind::Rewound && row.journal_key > row.key
}

/// Whether each signal has an LSN, and those agree with the order within each name. An LSN is matched by the signal's contents, so
/// it can be that of an equal signal which a release has discarded.
fn has_arrival_lsns(signals: &[(Option<u64>, Signal)]) -> bool {
    let mut last_lsns = BTreeMap::new();
    signals.iter().all(|(lsn, signal)| lsn.is_some() && last_lsns.insert(&signal.name, *lsn).flatten() <= *lsn)
}

/// Inserts the workflow `key` of `replaced` as it was at the start of its current run, and pauses it. Returns `None` if an
/// unfinished workflow of `restored` has its id. That one has been pruned in `replaced`, and is marked for it.
fn copy_start(replaced: &Connection, restored: &Connection, key: i64) -> Result<Option<WorkflowRow>> {
    match lifecycle::find_by_id(restored, &read_id(replaced, key)?)? {
        Some(earlier) if earlier.status.is_finished() => {
            lifecycle::prune_workflows(restored, &[earlier.key], u32::MAX)?
        }
        Some(_) => return Ok(None),
        None => {}
    }
    copy_row(replaced, restored, "_quirelog_workflows", key)?;
    copy_row(replaced, restored, "_quirelog_workflow_inputs", key)?;
    let sql = "UPDATE _quirelog_workflows SET status = 'running', cancellation = 0, sender = NULL WHERE key = ?1";
    execute(restored, sql, [key])?;
    let row = read_row(restored, key)?;
    row.mark_paused(restored, if row.journal_key == key { PAUSE_REASON } else { LATER_RUN_PAUSE_REASON }, None)?;
    read_row(restored, key).map(Some)
}

fn copy_row(source: &Connection, target: &Connection, table: &str, key: i64) -> Result<()> {
    let mut statement = source.prepare_cached(&format!("SELECT * FROM {table} WHERE key = ?1"))?;
    let (columns, column_count) = (Vec::from_iter(statement.column_names()).join(", "), statement.column_count());
    let values: Vec<Value> =
        statement.query_row([key], |row| (0..column_count).map(|index| row.get(index)).collect())?;
    let sql = format!("INSERT INTO {table}({columns}) VALUES ({})", vec!["?"; column_count].join(", "));
    execute(target, &sql, params_from_iter(values)).map(drop)
}

pub(super) fn compute_journal_range(journal_key: i64) -> (i64, i64) {
    (compute_position(journal_key, 0), compute_position(journal_key, MAX_ENTRY_COUNT))
}

fn list_keys(db: &Connection, sql: &str, after_key: i64) -> Result<Vec<i64>> {
    Ok(db.prepare(sql)?.query_map([after_key], |row| row.get(0))?.collect::<rusqlite::Result<_>>()?)
}

fn read_id(db: &Connection, key: i64) -> Result<String> {
    query_value(db, "SELECT id FROM _quirelog_workflows WHERE key = ?1", [key])
}

pub(super) fn read_row(db: &Connection, key: i64) -> Result<WorkflowRow> {
    lifecycle::find_by_key(db, key)?.ok_or_else(|| build_corruption_error(format!("workflow {key} has no row")))
}

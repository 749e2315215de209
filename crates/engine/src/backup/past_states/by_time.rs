//! The state at a time: the one before the first journal entry that was committed later.
//!
//! The cut after the time only tells where to start. An entry gets its time before its step is durable, so the step can
//! enter the log any number of cuts later, and the search continues until a journal has a later entry.

use std::ops::RangeInclusive;

use quirelog_backup::{Cursor, LateChanges, Listing, PastState, SessionHistory, fetch_status};
use quirelog_format::{Epoch, Lsn, PinId, SessionUid, WorkflowSummary};
use quirelog_pages::View;
use rusqlite::{Connection, OptionalExtension};

use super::{NeighborTimes, Search};
use crate::clock::{TOLERANCE_MS, format_time};
use crate::error::{Error, ErrorCode, Result};
use crate::journal::find_earliest_time_ms;
use crate::session::{SessionExecutor, Step};

/// The client's clock may be this far ahead.
const MAX_FUTURE_MS: u64 = 2_000;
/// A creation or delete without a journal entry is ordered against a time only by a cut that is at most this far from it.
const MAX_CUT_DISTANCE_MS: u64 = 2_000;
/// Two clocks that are within the tolerance of the store nodes' time can differ by this much.
const MAX_SKEW_MS: u64 = 2 * TOLERANCE_MS.unsigned_abs();
/// A cut that is further ahead of this process's clock may be from a fast clock.
const MAX_CUT_LEAD_MS: u64 = TOLERANCE_MS.unsigned_abs();

enum Selection {
    /// With the `committed_at_ms` of the next entry.
    Found(PastState, Option<u64>),
    Absent,
    /// The bucket lacks a step that may be from before the time, or the confirmation of the cut after the time.
    Undecided,
    /// The session was created or deleted at an unknown time in the interval.
    Ambiguous(RangeInclusive<u64>),
}

/// The requested time, and the changes around it whose own times may be from a fast clock.
struct SearchTime {
    time_ms: u64,
    late_changes: LateChanges,
}

/// The journal entries on either side of a time.
#[derive(Clone, Copy, Default)]
struct Neighbors {
    earlier_lsn: Option<Lsn>,
    later_lsn: Option<Lsn>,
    /// The `committed_at_ms` of the entry at `later_lsn`.
    later_time_ms: u64,
    /// Whether the entry at `later_lsn` may precede the time, because its `committed_at_ms` may be from a fast clock.
    is_later_uncertain: bool,
}

impl Search<'_> {
    pub(super) async fn hold_time(&self, time_ms: u64) -> Result<(PinId, View, NeighborTimes)> {
        let mut selection = Selection::Absent;
        let live = self.fetch_listing().await?;
        let status = fetch_status(&*self.engine.store, self.shard).await?;
        let latest_ms = status.ranges_ms.last().map_or(0, |range| range.1).max(self.engine.clock.read_checked_ms());
        if (self.cutoff_ms..=latest_ms + MAX_FUTURE_MS).contains(&time_ms) {
            self.wait_for_archiver(|status| status.ranges_ms.last().is_some_and(|range| range.1 > time_ms)).await?;
            // A late cut does not show that the bucket has the changes up to `time_ms`.
            if status.ranges_ms.last().is_some_and(|range| range.1 > self.read_earliest_ms() + MAX_CUT_LEAD_MS) {
                self.wait_for_events(&status).await?;
            }
            selection = self.select_state(time_ms, live, status.generation).await?;
            if matches!(selection, Selection::Undecided) {
                self.wait_for_events(&fetch_status(&*self.engine.store, self.shard).await?).await?;
                selection = self.select_state(time_ms, live, status.generation).await?;
            }
        }
        let time = format_time(time_ms);
        match selection {
            Selection::Found(state, next_ms) => {
                let (guard, view) = self.create_hold(&state).await?;
                let last_ms = self.read_journal(&state, &view, read_last_commit_time_ms).await?;
                Ok((guard.into_pin(), view, NeighborTimes { last_ms, next_ms }))
            }
            Selection::Absent => Err(self.describe_absence(&time, "").await),
            Selection::Ambiguous(interval) => {
                let (start, end) = (format_time(*interval.start()), format_time(*interval.end()));
                let cause = format!(
                    "The session was created or deleted at an unknown time between {start} and {end}; select a time \
                     outside that interval, or an LSN. "
                );
                Err(self.describe_absence(&time, &cause).await)
            }
            Selection::Undecided => Err(Error::new(
                ErrorCode::BulkUnavailable,
                format!(
                    "the backup does not have all changes around {time} yet; retry, or select the state by its LSN"
                ),
            )),
        }
    }

    fn read_earliest_ms(&self) -> u64 {
        self.engine.clock.read_commit_time().earliest_ms()
    }

    /// `live` and `generation` are what the shard had when the request began.
    async fn select_state(&self, time_ms: u64, live: Listing, generation: u64) -> Result<Selection> {
        let Some((history, cursor, interval, timeline)) = self.archive.find_time(self.session, time_ms).await? else {
            let ranges = fetch_status(&*self.engine.store, self.shard).await?.ranges_ms;
            if ranges.iter().any(|range| (range.0..range.1).contains(&time_ms)) {
                let detail = format!("the bucket does not list the changes at {}", format_time(time_ms));
                return Err(Error::new(ErrorCode::BulkUnavailable, detail));
            }
            return Ok(Selection::Absent);
        };
        let time = SearchTime { time_ms, late_changes: timeline.find_late_changes(self.read_earliest_ms()) };
        let is_start_distant = time_ms - interval.start_ms > MAX_CUT_DISTANCE_MS;
        let end_ms = interval.end_ms.unwrap_or_else(|| self.engine.clock.read_checked_ms());
        let is_end_distant = end_ms.saturating_sub(time_ms) > MAX_CUT_DISTANCE_MS;
        let mut max_uid = None;
        if is_start_distant || is_end_distant {
            // A record with a time after the interval is from a fast clock.
            max_uid = history.find_deleted_uid(&interval, time_ms + 1..=end_ms + MAX_CUT_DISTANCE_MS).await?;
        }
        let deleted_states = cursor.list_deleted_states();
        let selection = self.search_journals(history, cursor, max_uid, (&time, end_ms), live, generation).await?;
        let Selection::Found(state, _) = &selection else { return Ok(selection) };
        let uid = state.get_uid();
        if let Some(bounds_ms) = time.late_changes.find_delete_bounds_ms(uid).filter(|ms| *ms.start() <= time_ms) {
            return Ok(Selection::Ambiguous(*bounds_ms.start()..=time_ms.max(*bounds_ms.end())));
        }
        let may_be_deleted =
            is_start_distant && Some(uid) != max_uid && deleted_states.contains(&(uid, state.get_lsn()));
        let may_be_created_later = is_end_distant
            && Some(uid) > interval.previous_uid
            && self.find_neighbors(state, get_max_imported_lsn(state), &time, None).await?.earlier_lsn.is_none();
        Ok(match interval.end_ms {
            _ if !may_be_deleted && !may_be_created_later => selection,
            None if !may_be_deleted => Selection::Undecided,
            _ => Selection::Ambiguous(interval.start_ms..=end_ms),
        })
    }

    /// `max_uid` is an incarnation that was deleted after `time`, so that its successors did not exist yet. The cut at
    /// `cursor` was marked by `cut_ms`.
    async fn search_journals(
        &self,
        mut history: SessionHistory<'_>,
        mut cursor: Cursor,
        max_uid: Option<SessionUid>,
        (time, cut_ms): (&SearchTime, u64),
        live: Listing,
        generation: u64,
    ) -> Result<Selection> {
        let (states, mut selected, mut next_ms) = (cursor.list_states(), None, None);
        for (index, state) in states.iter().cloned().enumerate() {
            if max_uid.is_some_and(|uid| state.get_uid() > uid) {
                continue;
            }
            let neighbors = self.find_neighbors(&state, Lsn(0), time, Some(cut_ms)).await?;
            match neighbors.later_lsn {
                None if index > 0 => return Ok(Selection::Found(state, None)),
                None => {
                    selected = Some(state);
                    break;
                }
                Some(later_lsn) => match find_exact_state(&mut history, &state, Lsn(later_lsn.0 - 1), neighbors).await?
                {
                    Selection::Absent if index + 1 < states.len() => {}
                    selection => return Ok(selection),
                },
            }
        }
        while selected.as_ref().is_none_or(|state| (Some(state.get_uid()), state.get_lsn()) != (live.uid, live.lsn)) {
            let Some(state) = history.find_next_state(&mut cursor).await? else {
                // A forced recovery has ended an earlier generation, so no step is added to it.
                if history.generation == generation && cursor.is_behind(live) {
                    return Ok(Selection::Undecided);
                }
                break;
            };
            let previous_lsn = selected.as_ref().filter(|old| old.get_uid() == state.get_uid()).map(PastState::get_lsn);
            let after_lsn = previous_lsn.unwrap_or(get_max_imported_lsn(&state));
            let neighbors @ Neighbors { earlier_lsn, later_lsn, .. } =
                self.find_neighbors(&state, after_lsn, time, None).await?;
            match earlier_lsn {
                Some(lsn) if later_lsn.is_some() => {
                    return find_exact_state(&mut history, &state, lsn, neighbors).await;
                }
                Some(lsn) => match find_exact_state(&mut history, &state, lsn, neighbors).await? {
                    Selection::Found(state, _) => selected = Some(state),
                    selection => return Ok(selection),
                },
                None if previous_lsn.is_none() => break,
                None if later_lsn.is_some() => {
                    next_ms = Some(neighbors.later_time_ms);
                    break;
                }
                None => {}
            }
        }
        Ok(selected.map_or(Selection::Absent, |state| Selection::Found(state, next_ms)))
    }

    async fn read_journal<T: Send>(
        &self,
        state: &PastState,
        view: &View,
        read: impl Fn(&Connection) -> Result<T> + Send + Sync,
    ) -> Result<T> {
        let executor = SessionExecutor::new(&self.engine.resources, self.session.into(), Epoch::default());
        let read = |step: &mut Step<'_>| read(step.get_engine_connection());
        match executor.read(view, WorkflowSummary::default(), read, None).await.flatten() {
            Err(error) => Err(self.explain_expiry(state, error).await),
            result => result,
        }
    }

    /// Considers only the entries above `after_lsn`. A cut that includes `state` was marked by `cut_ms`. Fails if the
    /// clocks disagree on whether the next entry precedes `time`.
    async fn find_neighbors(
        &self,
        state: &PastState,
        after_lsn: Lsn,
        time: &SearchTime,
        cut_ms: Option<u64>,
    ) -> Result<Neighbors> {
        let time_ms = time.time_ms;
        let (guard, view) = self.create_hold(state).await?;
        let neighbors =
            self.read_journal(state, &view, |connection| read_neighbors(connection, after_lsn, time_ms, cut_ms)).await;
        guard.release_hold().await?;
        if let Ok(Neighbors { later_lsn: Some(lsn), later_time_ms, is_later_uncertain, .. }) = neighbors
            && (is_later_uncertain || time.may_follow_step(state.get_uid(), lsn, later_time_ms))
        {
            let cause = format!(
                "The clocks disagreed on whether the step at LSN {lsn} was committed before that time; select the state \
                 by its LSN. "
            );
            return Err(self.describe_absence(&format_time(time_ms), &cause).await);
        }
        neighbors
    }
}

impl SearchTime {
    /// Whether late cuts show that the step's `committed_at_ms` is from a fast clock, and allow that it preceded this time.
    fn may_follow_step(&self, uid: SessionUid, lsn: Lsn, committed_at_ms: u64) -> bool {
        self.late_changes.find_step_bounds_ms(uid, lsn).is_some_and(|bounds_ms| {
            *bounds_ms.start() <= self.time_ms && committed_at_ms > bounds_ms.end() + MAX_CUT_DISTANCE_MS
        })
    }
}

/// An imported journal has entries from before its session existed.
fn get_max_imported_lsn(state: &PastState) -> Lsn {
    Lsn(state.get_image_lsn().0.saturating_sub(1))
}

/// Finds the state at `lsn` of the incarnation of `later_state`.
async fn find_exact_state(
    history: &mut SessionHistory<'_>,
    later_state: &PastState,
    lsn: Lsn,
    neighbors: Neighbors,
) -> Result<Selection> {
    let state = match later_state.rewind_to(lsn) {
        None if lsn > Lsn(0) => history.find_state(later_state.get_uid(), lsn).await?,
        state => state,
    };
    let next_ms = neighbors.later_lsn.map(|_| neighbors.later_time_ms);
    Ok(state.map_or(Selection::Absent, |state| Selection::Found(state, next_ms)))
}

fn read_last_commit_time_ms(connection: &Connection) -> Result<Option<u64>> {
    if !connection.table_exists(None, "_quirelog_journal")? {
        return Ok(None);
    }
    let sql = "SELECT committed_at_ms FROM _quirelog_journal ORDER BY lsn DESC LIMIT 1";
    Ok(connection.query_row(sql, [], |row| row.get::<_, i64>(0)).optional()?.map(|time_ms| time_ms as u64))
}

/// Reads backwards, since the entries are among the last. An entry that is over `MAX_SKEW_MS` later than `time_ms` is from
/// a fast clock if an earlier one follows it. If it is later by less, either of the two clocks may have been wrong.
fn read_neighbors(connection: &Connection, after_lsn: Lsn, time_ms: u64, cut_ms: Option<u64>) -> Result<Neighbors> {
    if !connection.table_exists(None, "_quirelog_journal")? {
        return Ok(Neighbors::default());
    }
    let sql = "SELECT lsn, committed_at_ms FROM _quirelog_journal WHERE lsn > ?1 ORDER BY lsn DESC";
    let mut statement = connection.prepare(sql)?;
    let (mut earlier_lsn, mut later_entry, mut has_earlier_successor) = (None, None, false);
    for row in statement.query_map([after_lsn.0 as i64], |row| <(i64, i64)>::try_from(row))? {
        let (lsn, committed_at_ms) = row.map(|(lsn, time_ms)| (Lsn(lsn as u64), time_ms as u64))?;
        if committed_at_ms <= time_ms {
            earlier_lsn.get_or_insert(lsn);
            if time_ms - committed_at_ms >= MAX_SKEW_MS {
                break;
            }
        } else if earlier_lsn.is_none() || committed_at_ms - time_ms <= MAX_SKEW_MS {
            has_earlier_successor |= earlier_lsn.is_some();
            (earlier_lsn, later_entry) = (None, Some((lsn, committed_at_ms)));
        }
    }
    let Some((lsn, committed_at_ms)) = later_entry else {
        return Ok(Neighbors { earlier_lsn, ..Neighbors::default() });
    };
    let is_later_uncertain = has_earlier_successor
        || cut_ms.is_some_and(|cut_ms| committed_at_ms.saturating_sub(cut_ms) > MAX_SKEW_MS + MAX_CUT_DISTANCE_MS)
        || find_earliest_time_ms(connection, lsn)?.is_some_and(|earliest_ms| earliest_ms <= time_ms);
    Ok(Neighbors { earlier_lsn, later_lsn: Some(lsn), later_time_ms: committed_at_ms, is_later_uncertain })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::journal::{Journal, NewEntry};

    const TIME_MS: u64 = 10_000_000;

    /// `offsets_s` has the commit times from LSN 1 on, in seconds after `TIME_MS`.
    fn read_neighbors_of_offsets(offsets_s: &[i64]) -> Neighbors {
        let (connection, journal) = (Connection::open_in_memory().unwrap(), Journal::default());
        for (lsn, offset_s) in (1..).map(Lsn).zip(offsets_s) {
            let committed_at_ms = TIME_MS.saturating_add_signed(offset_s * 1_000);
            let entry = NewEntry { lsn, committed_at_ms, earliest_ms: None, kind: "".into(), name: "", record: None };
            journal.append(&connection, &entry, 0, |_| false).unwrap();
        }
        read_neighbors(&connection, Lsn(0), TIME_MS, None).unwrap()
    }

    #[test]
    fn later_entry_is_uncertain_if_an_earlier_one_follows_it() {
        let cases: [(&[i64], _); 7] = [
            (&[-11, 6, -3], true),
            (&[-15, 2, -2], true),
            (&[-60, 11, 9, -1, 60], true),
            (&[-60, 3_600, -1], false),
            (&[-60, 3_600, -1, 2], false),
            (&[-60, -1, -3, 4, 2], false),
            (&[3, -60, -1, 60], false),
        ];
        for (offsets_s, is_expected_uncertain) in cases {
            assert_eq!(read_neighbors_of_offsets(offsets_s).is_later_uncertain, is_expected_uncertain, "{offsets_s:?}");
        }
    }

    #[test]
    fn first_later_entry_counts_although_a_slower_clock_timed_its_successors() {
        // The commit times from LSN 1 on, in seconds after `TIME_MS`, and the expected earlier and later LSN.
        let cases: [(&[i64], _, _); 6] = [
            (&[-60, 3, -1], Some(1), Some(2)),
            (&[-60, -2, 1, -3, -1, 2, 60], Some(2), Some(3)),
            (&[3, -1], None, Some(1)),
            (&[-60, 3_600, -1], Some(3), None),
            (&[3, -60, -1, 60], Some(3), Some(4)),
            (&[-1, 0], Some(2), None),
        ];
        for (offsets_s, expected_earlier_lsn, expected_later_lsn) in cases {
            let Neighbors { earlier_lsn, later_lsn, .. } = read_neighbors_of_offsets(offsets_s);
            let expected_lsns = (expected_earlier_lsn.map(Lsn), expected_later_lsn.map(Lsn));
            assert_eq!((earlier_lsn, later_lsn), expected_lsns, "{offsets_s:?}");
        }
    }
}

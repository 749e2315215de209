//! Finds the changes of a session that were committed while a fast clock timed the cuts.
//!
//! The correction of that clock shows as a step back in the times of the cuts, and the start of its error as an earlier
//! jump of at least that size. The two sizes bound the error of the cuts between them.

use std::ops::RangeInclusive;

use quirelog_format::{Lsn, SessionUid};

use crate::cut_times::MAX_CUT_DISTANCE_MS;
use crate::segment::Entry;

/// The cuts of two processes whose clocks pass the clock check can step back by this much.
const MAX_TOLERATED_STEP_BACK_MS: u64 = 5_000;

#[derive(Clone, Copy, Debug)]
enum ChangeKind {
    /// The steps up to this LSN.
    Steps(Lsn),
    Delete,
}

#[derive(Clone, Copy, Debug)]
struct Change {
    uid: SessionUid,
    kind: ChangeKind,
    /// The number of cuts before the change.
    cut_count: usize,
}

/// The cuts of a shard and the changes of one session, in log order.
#[derive(Default)]
pub struct Timeline {
    cut_times_ms: Vec<u64>,
    changes: Vec<Change>,
}

/// The changes of a `Timeline`, with the bounds of the true times of its late cuts.
pub struct LateChanges {
    timeline: Timeline,
    /// By the index of the cut.
    late_bounds_ms: Vec<Option<RangeInclusive<u64>>>,
}

impl Timeline {
    pub(crate) fn add_entry(&mut self, entry: &Entry) {
        let (uid, kind) = match *entry {
            Entry::Records { uid, last_lsn: lsn, .. }
            | Entry::Image { uid, lsn, .. }
            | Entry::IncrementalImage { uid, lsn, .. } => (uid, ChangeKind::Steps(lsn)),
            Entry::Delete { uid, .. } => (uid, ChangeKind::Delete),
            Entry::Cut(mark) => return self.cut_times_ms.push(mark.cut.time_ms),
            _ => return,
        };
        self.changes.push(Change { uid, kind, cut_count: self.cut_times_ms.len() });
    }

    /// `now_ms` must have been read after the entries. It counts as a last cut, which exposes a clock that is still fast.
    pub fn find_late_changes(mut self, now_ms: u64) -> LateChanges {
        self.cut_times_ms.push(now_ms);
        LateChanges { late_bounds_ms: compute_late_bounds(&self.cut_times_ms), timeline: self }
    }
}

impl LateChanges {
    /// The bounds of the true time of the step at `lsn`, if a cut next to it is late.
    pub fn find_step_bounds_ms(&self, uid: SessionUid, lsn: Lsn) -> Option<RangeInclusive<u64>> {
        self.find_bounds_ms(uid, |kind| matches!(kind, ChangeKind::Steps(last_lsn) if lsn <= last_lsn))
    }

    /// The bounds of the true time of the delete of `uid`, if a cut next to it is late.
    pub fn find_delete_bounds_ms(&self, uid: SessionUid) -> Option<RangeInclusive<u64>> {
        self.find_bounds_ms(uid, |kind| matches!(kind, ChangeKind::Delete))
    }

    fn find_bounds_ms(&self, uid: SessionUid, is_match: impl Fn(ChangeKind) -> bool) -> Option<RangeInclusive<u64>> {
        let Timeline { cut_times_ms, changes } = &self.timeline;
        let end_index = changes.iter().find(|change| change.uid == uid && is_match(change.kind))?.cut_count;
        let start_index = end_index.checked_sub(1)?;
        let (start, end) = (&self.late_bounds_ms[start_index], &self.late_bounds_ms[end_index]);
        let start_ms = start.as_ref().map_or(cut_times_ms[start_index], |bounds| *bounds.start());
        let end_ms = end.as_ref().map_or(cut_times_ms[end_index], |bounds| *bounds.end());
        (start.is_some() || end.is_some()).then_some(start_ms..=end_ms)
    }
}

/// Returns the bounds of the true time of each cut that lies between a jump and the step back that undoes it.
fn compute_late_bounds(times_ms: &[u64]) -> Vec<Option<RangeInclusive<u64>>> {
    let mut bounds_ms: Vec<Option<RangeInclusive<u64>>> = vec![None; times_ms.len()];
    // The index of the cut after each jump that no step back has undone, and the size of the jump.
    let mut jumps = Vec::new();
    for (index, pair) in (1..).zip(times_ms.windows(2)) {
        let (jump_ms, step_back_ms) = (pair[1].saturating_sub(pair[0]), pair[0].saturating_sub(pair[1]));
        if jump_ms > MAX_CUT_DISTANCE_MS {
            jumps.push((index, jump_ms));
        }
        if step_back_ms <= MAX_TOLERATED_STEP_BACK_MS {
            continue;
        }
        // An outage is a jump too, so the nearest size decides.
        let candidates = jumps.iter().rev().filter(|(_, jump_ms)| jump_ms + MAX_CUT_DISTANCE_MS >= step_back_ms);
        let Some(&(first_index, jump_ms)) = candidates.min_by_key(|(_, jump_ms)| *jump_ms) else { continue };
        for (bounds, time_ms) in bounds_ms[first_index..index].iter_mut().zip(&times_ms[first_index..]) {
            let (start_ms, end_ms) = bounds.take().map_or((*time_ms, *time_ms), RangeInclusive::into_inner);
            *bounds = Some(start_ms.saturating_sub(jump_ms.max(step_back_ms))..=end_ms.saturating_sub(step_back_ms));
        }
        jumps.retain(|(other_index, _)| *other_index < first_index);
        // The correction may be partial.
        let remaining_ms = jump_ms.saturating_sub(step_back_ms);
        if remaining_ms > MAX_TOLERATED_STEP_BACK_MS {
            jumps.push((first_index, remaining_ms));
        }
    }
    bounds_ms
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the index and the bounds of each late cut. All times are in seconds.
    fn list_late_cuts(times_s: &[u64]) -> Vec<(usize, u64, u64)> {
        let times_ms: Vec<_> = times_s.iter().map(|time_s| time_s * 1_000).collect();
        let bounds_ms = compute_late_bounds(&times_ms).into_iter().enumerate();
        bounds_ms.filter_map(|(index, bounds)| bounds.map(|ms| (index, ms.start() / 1_000, ms.end() / 1_000))).collect()
    }

    #[test]
    fn outages_and_tolerated_skews_make_no_cut_late() {
        for times_s in [&[1, 2, 3][..], &[1, 600, 601, 9_000], &[1, 600, 601, 596, 597], &[100, 101, 42, 43, 104]] {
            assert_eq!(list_late_cuts(times_s), [], "{times_s:?}");
        }
    }

    /// Tests a stated limit: the cuts are those of clocks that became fast during the outage. See docs/guarantees.md.
    #[test]
    fn step_back_makes_the_cuts_since_an_earlier_outage_late() {
        // An outage of 40 s, and later a clock that is set back by 7 s.
        assert_eq!(list_late_cuts(&[1, 41, 42, 43, 37]), [(1, 1, 35), (2, 2, 36), (3, 3, 37)]);
    }

    #[test]
    fn cuts_between_a_jump_and_its_step_back_are_late() {
        let cases: [(&[u64], &[_]); 5] = [
            (&[1, 2, 63, 64, 5], &[(2, 2, 4), (3, 3, 5)]),
            // An outage of 500 s before the fault, and one during it.
            (&[1, 501, 562, 1_062, 1_003], &[(2, 501, 503), (3, 1_001, 1_003)]),
            // The process was down for 10 s before its clock was correct.
            (&[1, 62, 63, 13], &[(1, 1, 12), (2, 2, 13)]),
            (&[1, 62, 3, 4, 65, 6], &[(1, 1, 3), (4, 4, 6)]),
            // The clock is corrected in two steps.
            (&[101, 222, 163, 104], &[(1, 39, 104), (2, 101, 104)]),
        ];
        for (times_s, expected_cuts) in cases {
            assert_eq!(list_late_cuts(times_s), expected_cuts, "{times_s:?}");
        }
    }
}

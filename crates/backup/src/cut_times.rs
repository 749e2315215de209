//! Decides whether a cut was created by the time that it claims.
//!
//! A wrong clock can give cuts late or early times. Either shows as a step back in the times of a shard's marks. The cuts
//! before that step were late if their duration fits between the cuts around them. Otherwise those after it are early.

use std::ops::RangeInclusive;

use quirelog_protocol::shard::CutMark;

/// Consecutive cuts of one clock are at most this far apart. It is also the error that two clocks may have.
pub(crate) const MAX_CUT_DISTANCE_MS: u64 = 2_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum CutTiming {
    /// No earlier mark has a time after the limit, or those that have were late.
    WithinLimit,
    /// The cut may have been created after the limit.
    MayBeEarly,
    /// The earlier marks with a time after the limit reach back to the first that was given.
    NeedsEarlierMarks,
}

/// Checks the last of `marks`, which are in log order. Its time is at most `limit_ms`.
pub(crate) fn check_cut_time(marks: &[CutMark], limit_ms: u64) -> CutTiming {
    let Some(last_index) = marks.iter().rposition(|mark| mark.cut.time_ms > limit_ms) else {
        return CutTiming::WithinLimit;
    };
    // A process that resumes can create one cut with the time of its pause, so a second cut must confirm the time.
    if last_index + 2 == marks.len() {
        return CutTiming::MayBeEarly;
    }
    let (next_ms, mut duration_ms) = (marks[last_index + 1].cut.time_ms, 0);
    for pair in marks[..=last_index].windows(2).rev() {
        let (previous_ms, time_ms) = (pair[0].cut.time_ms, pair[1].cut.time_ms);
        if time_ms.abs_diff(previous_ms) <= MAX_CUT_DISTANCE_MS {
            duration_ms += time_ms.saturating_sub(previous_ms);
        } else if previous_ms <= next_ms {
            let was_late = duration_ms <= next_ms - previous_ms + MAX_CUT_DISTANCE_MS;
            return if was_late { CutTiming::WithinLimit } else { CutTiming::MayBeEarly };
        }
    }
    if marks[0].cut.time_ms > next_ms { CutTiming::NeedsEarlierMarks } else { CutTiming::MayBeEarly }
}

/// Whether the last of `marks` and its successor `next` enclose `limit_ms` although an earlier run of cuts has passed it.
/// Returns the times in milliseconds that both runs claim.
pub(crate) fn find_overlap(marks: &[CutMark], next: Option<&CutMark>, limit_ms: u64) -> Option<RangeInclusive<u64>> {
    let last_index = marks.iter().rposition(|mark| mark.cut.time_ms > limit_ms)?;
    let (start_ms, end_ms) = (marks.get(last_index + 1)?.cut.time_ms, marks[last_index].cut.time_ms);
    let next_ms = next.map_or(limit_ms + 1, |next| next.cut.time_ms);
    let encloses_limit = next_ms > limit_ms && next_ms - marks.last()?.cut.time_ms <= MAX_CUT_DISTANCE_MS;
    (encloses_limit && end_ms - start_ms > MAX_CUT_DISTANCE_MS).then_some(start_ms..=end_ms)
}

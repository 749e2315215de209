//! The state of the whole cluster's backup, from those of its shards.

use quirelog_api::backup::{BackupState, BackupStatus, Gap};
use quirelog_backup::is_restore_incomplete;
use quirelog_protocol::shard::{ArchiveStatus, RestoreStage};

use crate::clock::format_time;

/// `statuses` has `None` for a shard that did not answer.
pub(super) fn summarize_statuses(statuses: &[Option<ArchiveStatus>], now_ms: u64) -> BackupStatus {
    let shards = || statuses.iter().flatten();
    let state = if is_restore_incomplete(statuses) {
        BackupState::Restoring
    } else if shards().any(|shard| shard.retention_ms == 0) {
        BackupState::Off
    } else if statuses.contains(&None) {
        BackupState::Unknown
    } else if shards().any(|shard| shard.lacks_base) {
        BackupState::WritingBase
    } else {
        BackupState::On
    };
    let ranges = list_common_ranges(statuses);
    let enabled_at_ms = shards().map(|shard| shard.enabled_at_ms).max().filter(|time_ms| *time_ms > 0);
    let covered_ms = ranges.last().map(|range| range.1).or(enabled_at_ms).filter(|_| state != BackupState::Off);
    let is_complete = !statuses.contains(&None);
    let describe_gap = |pair: &[(u64, u64)]| Gap { from: format_time(pair[0].1), to: format_time(pair[1].0) };
    let count_purges = |shard: &ArchiveStatus| shard.purges.len() + usize::from(shard.discard_position.is_some());
    BackupStatus {
        state,
        retention_ms: shards().map(|shard| shard.retention_ms).min().unwrap_or_default(),
        age_ms: covered_ms.filter(|_| is_complete).map(|time_ms| now_ms.saturating_sub(time_ms)),
        earliest_at: ranges.first().filter(|_| is_complete).map(|range| format_time(range.0)),
        latest_at: ranges.last().filter(|_| is_complete).map(|range| format_time(range.1)),
        gaps: ranges.windows(2).map(describe_gap).collect(),
        queued_bytes: shards().map(|shard| shard.end_position - shard.start_position).sum(),
        retained_bulk_bytes: shards().map(|shard| shard.retained_bytes).sum(),
        pending_purge_count: is_complete.then(|| shards().map(count_purges).sum()),
        are_workflows_paused: shards().any(|shard| shard.restore_stage != RestoreStage::Running),
    }
}

/// Continues the backup's age while a shard does not answer, since that shard's part may not be written either.
#[derive(Default)]
pub struct AgeEstimate {
    /// The time that the backup covered when every shard last answered, or the first time that one did not.
    covered_ms: Option<u64>,
}

impl AgeEstimate {
    pub fn complete_status(&mut self, mut status: BackupStatus, now_ms: u64) -> BackupStatus {
        if status.state == BackupState::Unknown {
            status.age_ms = Some(now_ms.saturating_sub(*self.covered_ms.get_or_insert(now_ms)));
        } else {
            self.covered_ms = status.age_ms.map(|age_ms| now_ms - age_ms);
        }
        status
    }
}

/// One process reports for the cluster. The others pass `None` and report 0, so the maximum is the cluster's value.
pub fn publish_metrics(status: Option<&BackupStatus>) {
    let get_value = |get_field: fn(&BackupStatus) -> u64| status.map_or(0, get_field) as f64;
    metrics::gauge!("quirelog_backup_off").set(get_value(|status| (status.state == BackupState::Off).into()));
    metrics::gauge!("quirelog_backup_age_seconds").set(get_value(|status| status.age_ms.unwrap_or(0)) / 1000.0);
    metrics::gauge!("quirelog_backup_gaps").set(get_value(|status| status.gaps.len() as u64));
    metrics::gauge!("quirelog_backup_queued_bytes").set(get_value(|status| status.queued_bytes));
}

/// The times that every shard with a status has archived, in ascending order.
pub fn list_common_ranges(statuses: &[Option<ArchiveStatus>]) -> Vec<(u64, u64)> {
    statuses.iter().flatten().map(|shard| shard.ranges_ms.clone()).reduce(intersect_ranges).unwrap_or_default()
}

/// Both lists and the result are in ascending order.
fn intersect_ranges(left: Vec<(u64, u64)>, right: Vec<(u64, u64)>) -> Vec<(u64, u64)> {
    let overlaps = left.iter().flat_map(|one| right.iter().map(|other| (one.0.max(other.0), one.1.min(other.1))));
    overlaps.filter(|(first, last)| first <= last).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn silent_shard_leaves_purges_and_times_unknown_and_lets_the_reported_age_grow() {
        let create_status =
            |last_ms| Some(ArchiveStatus { retention_ms: 1, ranges_ms: vec![(1_000, last_ms)], ..Default::default() });
        let mut estimate = AgeEstimate::default();
        estimate.complete_status(summarize_statuses(&[create_status(9_000), create_status(9_000)], 10_000), 10_000);
        let status = summarize_statuses(&[create_status(99_000), None], 100_000);
        assert_eq!((status.pending_purge_count, status.age_ms, &status.latest_at), (None, None, &None));
        assert_eq!(estimate.complete_status(status, 100_000).age_ms, Some(91_000));
    }

    #[test]
    fn a_gap_of_one_shard_is_a_gap_of_the_cluster_and_the_slowest_shard_sets_the_age() {
        let create_status = |ranges_ms| Some(ArchiveStatus { retention_ms: 1, ranges_ms, ..ArchiveStatus::default() });
        let statuses = [create_status(vec![(1_000, 9_000)]), create_status(vec![(2_000, 3_000), (5_000, 9_500)])];
        let status = summarize_statuses(&statuses, 10_000);
        assert_eq!((status.state, status.age_ms), (BackupState::On, Some(1_000)));
        assert_eq!(status.earliest_at, Some(format_time(2_000)));
        assert_eq!(status.gaps, [Gap { from: format_time(3_000), to: format_time(5_000) }]);
    }
}

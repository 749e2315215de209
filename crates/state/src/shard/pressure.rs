//! How a shard frees space as it fills: the thresholds that fall, and the sessions that become due for maintenance.
//!
//! Use includes unspent credit, as it does for the limits, or steps could be refused while no maintenance is due.

use quirelog_format::{SessionUid, SlotId};
use quirelog_protocol::shard::{get_max_warm_set_bytes, is_warm_set_oversized};

use super::ShardMachine;
use super::budget::take_percent;
use super::index::MERGE_SLACK_BYTES;
use super::session::SessionRecord;

/// Over this range of use the promotion threshold falls to its floor. From its start, sessions that a merge would halve
/// are due.
const PROMOTION_PERCENTS: [u64; 2] = [50, 75];
/// Above this use, enough sessions that stay hot are due for a merge to get back to it, and so are oversized warm sets.
const RECLAIM_PERCENT: u64 = 66;
/// Over this range of the use that no other maintenance can free, ever smaller databases are promoted. That is the last
/// resort, because their steps then depend on bulk storage. It ends before the steps of large sessions are refused.
const HOT_DATABASE_PERCENTS: [u64; 2] = [73, 77];
/// A database up to this size is never promoted. The floor of the promotion threshold is a quarter of it.
pub const HOT_DATABASE_FLOOR_BYTES: u64 = 2 << 20;

#[derive(Clone, Copy)]
pub struct Thresholds {
    pub promotion_bytes: u64,
    /// At least `promotion_bytes`.
    pub hot_database_bytes: u64,
}

impl ShardMachine {
    fn get_used_bytes(&self) -> u64 {
        self.get_charged_bytes() + self.header.budget.credit_bytes
    }

    fn get_bytes_above(&self, percent: u64) -> u64 {
        self.get_used_bytes().saturating_sub(take_percent(self.header.budget.get_share_bytes(), percent))
    }

    pub(super) fn get_thresholds(&self) -> Thresholds {
        let configured_bytes = self.header.budget.settings.promotion_threshold_bytes;
        let share_bytes = self.header.budget.get_share_bytes();
        // In a small share, a few sessions just under a floor of 2 MiB would fill the shard for good.
        let floor_bytes = HOT_DATABASE_FLOOR_BYTES.min(configured_bytes / 4).min(share_bytes / 32);
        let interpolate = |used_bytes: u64, percents: [u64; 2], floor_bytes: u64| {
            let [start_bytes, end_bytes] = percents.map(|percent| take_percent(share_bytes, percent));
            let span_bytes = (end_bytes - start_bytes).max(1);
            let excess_bytes = used_bytes.saturating_sub(start_bytes).min(span_bytes);
            let reduction = u128::from(configured_bytes - floor_bytes) * u128::from(excess_bytes);
            configured_bytes - (reduction / u128::from(span_bytes)) as u64
        };
        let mut used_bytes = self.get_used_bytes();
        let promotion_bytes = interpolate(used_bytes, PROMOTION_PERCENTS, floor_bytes / 4);
        if self.get_bytes_above(HOT_DATABASE_PERCENTS[0]) > 0 {
            let backlog =
                self.iterate_over_threshold(Thresholds { promotion_bytes, hot_database_bytes: configured_bytes });
            let promotable_bytes: u64 = (backlog.filter(|session| session.state.size_bytes() > configured_bytes))
                .map(|session| session.get_unpromoted_bytes() - session.get_reclaimable_bytes())
                .sum();
            let warm_limit_bytes = get_max_warm_set_bytes(promotion_bytes);
            let warm_excess_bytes: u64 =
                (self.iterate_oversized_warm_sets(promotion_bytes).map(|session| session.bytes))
                    .map(|bytes| take_percent(bytes.warm_set, 100 - warm_limit_bytes * 100 / bytes.warm_pages))
                    .sum();
            used_bytes -= self.index.reclaimable_bytes
                + promotable_bytes
                + warm_excess_bytes
                + self.header.budget.get_excess_credit_bytes();
        }
        Thresholds { promotion_bytes, hot_database_bytes: interpolate(used_bytes, HOT_DATABASE_PERCENTS, floor_bytes) }
    }

    /// Returns only sessions whose maintenance takes them off this list. A session can appear more than once.
    /// Offloaded sessions that should return are listed by slot, in `iterate_returning`.
    pub(super) fn iterate_maintenance_due(&self) -> impl Iterator<Item = (SlotId, SessionUid)> {
        let thresholds = self.get_thresholds();
        let mergeable = (self.get_bytes_above(PROMOTION_PERCENTS[0]) > 0).then_some(&self.index.mergeable);
        // An owner works through its list at a limited pace. A promotion frees the most for its cost to the store nodes,
        // and a merge never waits for bulk storage, so they alternate.
        let (mut next, mut other): (Box<dyn Iterator<Item = _>>, Box<dyn Iterator<Item = _>>) = (
            Box::new(self.iterate_reclaimable(thresholds).fuse()),
            Box::new(self.iterate_over_threshold(thresholds).fuse()),
        );
        let alternate = move || {
            std::mem::swap(&mut next, &mut other);
            other.next().or_else(|| next.next())
        };
        let get_key = |session: &SessionRecord| (session.id.slot(), session.uid);
        std::iter::from_fn(alternate)
            .chain(self.iterate_oversized_warm_sets(thresholds.promotion_bytes))
            .map(get_key)
            .chain(mergeable.into_iter().flatten().copied())
            .chain(self.index.needing_compaction.iter().copied())
            .chain(self.iterate_demotable().map(get_key))
    }

    /// Largest first.
    fn iterate_oversized_warm_sets(&self, promotion_bytes: u64) -> impl Iterator<Item = &SessionRecord> {
        let is_needed = self.get_bytes_above(RECLAIM_PERCENT) > 0;
        let is_listed = move |page_bytes| is_needed && is_warm_set_oversized(page_bytes, promotion_bytes);
        let entries = self.index.by_warm_page_bytes.iter().rev();
        entries.take_while(move |(page_bytes, _)| is_listed(*page_bytes)).map(|(_, uid)| &self.sessions[uid])
    }

    /// Returns the sessions that stay hot and free the most, and no more than the excess calls for. Merging all at once
    /// would slow their steps.
    fn iterate_reclaimable(&self, thresholds: Thresholds) -> impl Iterator<Item = &SessionRecord> {
        let mut excess_bytes = self.get_bytes_above(RECLAIM_PERCENT);
        let sessions = self.index.by_reclaim_class.iter().rev().map(|(_, uid)| &self.sessions[uid]);
        let sessions = (excess_bytes > 0).then_some(sessions).into_iter().flatten();
        sessions.filter(move |session| session.state.size_bytes() <= thresholds.hot_database_bytes).take_while(
            move |session| {
                let is_needed = excess_bytes > 0;
                excess_bytes = excess_bytes.saturating_sub(session.get_reclaimable_bytes());
                is_needed
            },
        )
    }

    /// A database that stays hot is listed only once a merge would shrink it.
    pub(super) fn iterate_over_threshold(&self, thresholds: Thresholds) -> impl Iterator<Item = &SessionRecord> {
        let Thresholds { promotion_bytes, hot_database_bytes } = thresholds;
        let merge_limit_bytes = hot_database_bytes.saturating_mul(2).saturating_add(MERGE_SLACK_BYTES);
        self.index.iterate_largest(promotion_bytes).map(|uid| &self.sessions[&uid]).filter(move |session| {
            let is_promotable = session.state.size_bytes() > hot_database_bytes;
            session.get_unpromoted_bytes() > if is_promotable { promotion_bytes } else { merge_limit_bytes }
        })
    }
}

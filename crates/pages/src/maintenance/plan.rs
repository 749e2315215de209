//! Which job a session runs next, as a pure function of its state and its shard's use.
//! journal/maintenance-scheduler.md and journal/checkpoint-frequency.md explain the rules.

use std::time::Duration;

use quirelog_protocol::shard::{
    ShardUsage, get_demotion_capacity_bytes, get_max_warm_set_bytes, get_reclaimable_bytes, is_warm_set_oversized,
};

use crate::PagesConfig;

/// The usual ratio of a page's size to its size in a hot pack.
const COMPRESSION_RATIO: u64 = 2;
/// A page that goes to bulk storage costs CPU time but no write of a store node, so it counts this many times less.
pub(super) const BULK_COST_DIVISOR: u64 = 4;
/// Sizes of a tail, in percent of the checkpoint maximums. At this one, a tail that grew slowly is due: only a busy
/// session saves enough writes to be worth a slower open.
const SLOW_TAIL_PERCENT: u64 = 25;
/// At this one, the tail no longer waits for bulk storage.
const OVERDUE_PERCENT: u64 = 200;
/// At this one, steps wait. The reply to an open, which holds the tail, then still fits in one frame.
const FULL_PERCENT: u64 = 300;
/// A tail grew slowly if the last checkpoint is at least this old.
const SLOW_TAIL_AGE: Duration = Duration::from_secs(10);

/// A session runs one job per lane at a time. The lanes take disjoint packs as input, so a checkpoint never waits for
/// the upload of packs, nor a promotion for a compaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lane {
    Hot,
    Promotion,
    Compaction,
    /// Its job takes every pack, so it runs alone.
    Offload,
}

impl Lane {
    pub const ALL: [Self; 4] = [Self::Hot, Self::Promotion, Self::Compaction, Self::Offload];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Job {
    /// The tail becomes hot packs.
    Checkpoint,
    /// Some hot packs become fewer.
    HotMerge,
    /// The tail and the hot packs become hot packs without garbage, compressed harder.
    Rewrite,
    /// The tail and the hot packs become bulk objects.
    TailPromotion,
    /// The hot packs become bulk objects.
    PackPromotion,
    /// Some bulk objects become fewer.
    Compaction,
    /// The warm set becomes a smaller one, or none.
    WarmSetShrink,
    /// The bulk objects of a small database become hot packs.
    Demotion,
    /// The tail and all packs become cold packs.
    Offload,
    /// The cold packs of a large database become bulk packs and a hot warm set.
    Onload,
}

impl Job {
    pub fn get_lane(self) -> Lane {
        match self {
            Self::Checkpoint | Self::HotMerge | Self::Rewrite | Self::WarmSetShrink => Lane::Hot,
            Self::TailPromotion | Self::PackPromotion | Self::Onload => Lane::Promotion,
            Self::Offload => Lane::Offload,
            Self::Compaction | Self::Demotion => Lane::Compaction,
        }
    }

    pub fn replaces_tail(self) -> bool {
        matches!(self, Self::Checkpoint | Self::Rewrite | Self::TailPromotion | Self::Offload)
    }

    pub fn merges_hot_packs(self) -> bool {
        matches!(self, Self::HotMerge | Self::Rewrite | Self::WarmSetShrink)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Urgency {
    /// Waits for the shard's pacer.
    Deferrable,
    /// Steps or memory depend on it.
    Urgent,
    /// A caller waits for it, so it also skips the delay after a failure.
    Requested,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Plan {
    pub job: Job,
    pub urgency: Urgency,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum TailStatus {
    #[default]
    Short,
    /// A checkpoint would write no more than the records that it replaces.
    Worthwhile,
    Due,
    Overdue,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct TailSize {
    pub record_bytes: u64,
    /// Of the pages that the records changed.
    pub page_bytes: u64,
}

impl TailSize {
    fn reaches_percent(self, config: &PagesConfig, percent: u64) -> bool {
        self.record_bytes * 100 >= config.max_checkpoint_tail_bytes.saturating_mul(percent)
            || self.page_bytes * 100 >= config.max_checkpoint_page_bytes.saturating_mul(percent)
    }

    pub fn is_full(self, config: &PagesConfig) -> bool {
        self.reaches_percent(config, FULL_PERCENT)
    }

    /// `get_age` returns the time since the last checkpoint. Most commits do not need to read the clock for it.
    pub fn get_status(self, config: &PagesConfig, get_age: impl Fn() -> Duration) -> TailStatus {
        let min_bytes = config.min_checkpoint_tail_bytes.max(self.page_bytes).max(1);
        if self.reaches_percent(config, OVERDUE_PERCENT) {
            TailStatus::Overdue
        } else if self.reaches_percent(config, 100)
            || (self.reaches_percent(config, SLOW_TAIL_PERCENT) && get_age() >= SLOW_TAIL_AGE)
        {
            TailStatus::Due
        } else if self.record_bytes >= min_bytes && get_age() >= config.checkpoint_interval {
            TailStatus::Worthwhile
        } else {
            TailStatus::Short
        }
    }
}

/// Everything about a session that decides its next jobs.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct SessionFacts {
    pub size_bytes: u64,
    /// The database's size at the last checkpoint.
    pub checkpoint_size_bytes: u64,
    pub tail: TailSize,
    pub tail_status: TailStatus,
    /// Without the warm set.
    pub hot_pack_bytes: u64,
    /// Of the hot warm set.
    pub warm_page_bytes: u64,
    pub has_cold_packs: bool,
    pub has_cold_warm_set: bool,
    /// Whether the hot tier holds anything of the session's current state.
    pub has_hot_data: bool,
    pub rewrite_gain_bytes: u64,
    /// The pages of the bulk packs per 100 pages of the database, rounded up.
    pub bulk_page_percent: u64,
    /// Whether a caller waits for the lane's job, indexed by `Lane`.
    pub is_requested: [bool; Lane::ALL.len()],
    /// Whether the shard asks for maintenance.
    pub is_listed: bool,
    /// Whether the shard had no room for the output of the rewrite that it asked for.
    pub is_rewrite_refused: bool,
    /// Whether that rewrite is done. A busy session always has new garbage, so each request gets only one.
    pub is_rewritten: bool,
    pub should_check_hot_packs: bool,
    pub should_check_bulk_packs: bool,
    pub previous_hot_job: Option<Job>,
    /// Whether a promotion could start now, and the last one was neither slow nor a failure.
    pub is_promotion_prompt: bool,
}

/// The inputs of the decision.
pub(super) struct Planner<'a> {
    pub session: SessionFacts,
    pub usage: ShardUsage,
    pub config: &'a PagesConfig,
}

impl Planner<'_> {
    pub fn plan_job(&self, lane: Lane) -> Option<Plan> {
        let create_plan = |job, urgency| Some(Plan { job, urgency });
        let session = &self.session;
        let tail_urgency = if session.tail_status >= TailStatus::Due { Urgency::Urgent } else { Urgency::Deferrable };
        match (lane, session.is_requested[lane as usize]) {
            (Lane::Hot, true) => create_plan(Job::Checkpoint, Urgency::Requested),
            (Lane::Promotion, true) => create_plan(Job::PackPromotion, Urgency::Requested),
            (Lane::Compaction, true) => create_plan(Job::Compaction, Urgency::Requested),
            (Lane::Offload, true) => create_plan(Job::Offload, Urgency::Requested),
            (Lane::Hot, false) => match self.choose_hot_job()? {
                Job::HotMerge => create_plan(Job::HotMerge, Urgency::Urgent),
                job => create_plan(job, tail_urgency),
            },
            (Lane::Promotion, false) if self.should_promote_tail() => create_plan(Job::TailPromotion, tail_urgency),
            (Lane::Promotion, false) if self.should_promote_packs() => {
                create_plan(Job::PackPromotion, Urgency::Deferrable)
            }
            (Lane::Promotion, false) if self.find_listed_job() == Some(Job::Onload) => {
                create_plan(Job::Onload, Urgency::Deferrable)
            }
            (Lane::Compaction, false) if self.find_listed_job() == Some(Job::Demotion) => {
                create_plan(Job::Demotion, Urgency::Deferrable)
            }
            (Lane::Compaction, false) if session.should_check_bulk_packs => {
                create_plan(Job::Compaction, Urgency::Deferrable)
            }
            _ => None,
        }
    }

    fn choose_hot_job(&self) -> Option<Job> {
        let session = &self.session;
        if self.should_promote_tail() {
            return None;
        }
        let should_merge =
            session.should_check_hot_packs && !(session.is_promotion_prompt && self.should_promote_packs());
        let listed_job = self.find_listed_job().filter(|job| job.get_lane() == Lane::Hot);
        // Without this, a session that is always due for a checkpoint would never merge.
        if should_merge && session.previous_hot_job == Some(Job::Checkpoint) {
            Some(Job::HotMerge)
        } else if session.tail_status >= TailStatus::Due {
            Some(Job::Checkpoint)
        } else {
            let checkpoint = (session.tail_status == TailStatus::Worthwhile).then_some(Job::Checkpoint);
            listed_job.or(checkpoint).or(should_merge.then_some(Job::HotMerge))
        }
    }

    fn is_large(&self) -> bool {
        self.session.size_bytes > self.usage.max_hot_database_bytes
    }

    /// A checkpoint whose packs would be promoted at once is written to bulk storage instead.
    fn should_promote_tail(&self) -> bool {
        let session = &self.session;
        let checkpointed_bytes = session.hot_pack_bytes + session.tail.page_bytes / COMPRESSION_RATIO;
        let can_skip_hot_tier = session.is_promotion_prompt
            && session.tail.record_bytes > 0
            && self.is_large()
            && checkpointed_bytes > self.usage.promotion_threshold_bytes;
        let is_listed = self.find_listed_job() == Some(Job::TailPromotion);
        match session.tail_status {
            TailStatus::Short => is_listed,
            TailStatus::Worthwhile => is_listed || can_skip_hot_tier,
            TailStatus::Due => can_skip_hot_tier,
            TailStatus::Overdue => false,
        }
    }

    fn should_promote_packs(&self) -> bool {
        // Each staged commit brings a warm set of its own, and a promotion combines them.
        self.session.warm_page_bytes > self.config.warm_set_bytes
            || (self.is_large() && self.session.hot_pack_bytes > self.usage.promotion_threshold_bytes)
            || self.find_listed_job() == Some(Job::PackPromotion)
    }

    /// The next job toward taking the session off its shard's list, apart from compaction.
    pub fn find_listed_job(&self) -> Option<Job> {
        let session = Some(&self.session).filter(|session| session.is_listed)?;
        let (tail_bytes, size_bytes) = (session.tail.record_bytes, session.size_bytes);
        let unpromoted_bytes = tail_bytes + session.hot_pack_bytes;
        // A rewrite needs room for its output, and a promotion only for an index.
        let may_promote = self.is_large() || session.is_rewrite_refused;
        let has_garbage = unpromoted_bytes > size_bytes
            || get_reclaimable_bytes(tail_bytes, session.rewrite_gain_bytes, size_bytes) > 0;
        if may_promote && unpromoted_bytes.min(size_bytes) > self.usage.promotion_threshold_bytes {
            Some(if tail_bytes > 0 { Job::TailPromotion } else { Job::PackPromotion })
        } else if session.warm_page_bytes > 0 && session.bulk_page_percent == 0 {
            Some(Job::WarmSetShrink)
        } else if !may_promote && has_garbage && !session.is_rewritten {
            Some(Job::Rewrite)
        } else if session.checkpoint_size_bytes > size_bytes {
            // The manifest's page count decides what is garbage, so a shrink must be checkpointed first.
            Some(Job::Checkpoint)
        } else if is_warm_set_oversized(session.warm_page_bytes, self.usage.promotion_threshold_bytes) {
            Some(Job::WarmSetShrink)
        } else {
            let capacity_bytes = get_demotion_capacity_bytes(self.usage.hot_bytes, self.usage.share_bytes);
            if session.has_cold_warm_set || (session.has_cold_packs && self.is_large()) {
                return (session.has_hot_data && capacity_bytes > 0).then_some(Job::Onload);
            }
            // With more garbage, the shard may have listed the session only for a compaction.
            ((1..=200).contains(&session.bulk_page_percent) && !may_promote && size_bytes <= capacity_bytes)
                .then_some(Job::Demotion)
        }
    }

    /// What the pacer charges before `job` starts, in bytes of pages. A compaction is charged as it reads instead.
    pub fn estimate_cost_bytes(&self, job: Job) -> u64 {
        let session = &self.session;
        // An evicted session does not know its tail's pages.
        let tail_bytes = session.tail.page_bytes.max(session.tail.record_bytes);
        let pack_bytes = session.hot_pack_bytes * COMPRESSION_RATIO;
        let warm_set_bytes = get_warm_set_limit_bytes(self.config, &self.usage);
        match job {
            Job::Checkpoint => tail_bytes,
            Job::Rewrite | Job::Demotion => session.size_bytes,
            Job::WarmSetShrink | Job::Onload => warm_set_bytes,
            Job::TailPromotion => (tail_bytes + pack_bytes) / BULK_COST_DIVISOR + warm_set_bytes,
            Job::PackPromotion => pack_bytes / BULK_COST_DIVISOR + warm_set_bytes,
            Job::HotMerge | Job::Compaction | Job::Offload => 0,
        }
    }
}

pub(super) fn get_warm_set_limit_bytes(config: &PagesConfig, usage: &ShardUsage) -> u64 {
    config.warm_set_bytes.min(get_max_warm_set_bytes(usage.promotion_threshold_bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    fn plan_jobs(session: SessionFacts) -> [Option<Job>; 2] {
        let usage =
            ShardUsage { promotion_threshold_bytes: 8 * MIB, max_hot_database_bytes: 8 * MIB, ..Default::default() };
        let planner = Planner { session, usage, config: &PagesConfig::default() };
        [Lane::Hot, Lane::Promotion].map(|lane| planner.plan_job(lane).map(|plan| plan.job))
    }

    fn create_busy_large_session() -> SessionFacts {
        SessionFacts {
            size_bytes: 500 * MIB,
            tail: TailSize { record_bytes: 4 * MIB, page_bytes: 64 * MIB },
            tail_status: TailStatus::Due,
            is_promotion_prompt: true,
            ..Default::default()
        }
    }

    #[test]
    fn long_tail_skips_the_hot_tier_only_while_bulk_storage_keeps_up() {
        let session = create_busy_large_session();
        assert_eq!(plan_jobs(session), [None, Some(Job::TailPromotion)]);
        for session in [
            SessionFacts { is_promotion_prompt: false, ..session },
            SessionFacts { is_promotion_prompt: false, is_listed: true, hot_pack_bytes: 6 * MIB, ..session },
            SessionFacts { tail_status: TailStatus::Overdue, ..session },
            SessionFacts { size_bytes: 8 * MIB, ..session },
        ] {
            assert_eq!(plan_jobs(session), [Some(Job::Checkpoint), None], "{session:?}");
        }
    }

    #[test]
    fn only_a_busy_session_gets_a_long_tail() {
        let get_status = |page_mib, age_s| {
            let tail = TailSize { record_bytes: MIB, page_bytes: page_mib * MIB };
            tail.get_status(&PagesConfig::default(), || Duration::from_secs(age_s))
        };
        assert_eq!([get_status(15, 600), get_status(63, 9)], [TailStatus::Short; 2]);
        assert_eq!([get_status(16, 10), get_status(64, 0)], [TailStatus::Due; 2]);
    }

    #[test]
    fn checkpoints_and_merges_alternate_while_both_are_due() {
        let session = SessionFacts { size_bytes: MIB, should_check_hot_packs: true, ..create_busy_large_session() };
        for (previous, next) in [(Job::Checkpoint, Job::HotMerge), (Job::HotMerge, Job::Checkpoint)] {
            assert_eq!(plan_jobs(SessionFacts { previous_hot_job: Some(previous), ..session })[0], Some(next));
        }
    }
}

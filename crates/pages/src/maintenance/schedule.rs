//! The maintenance state of one session: what is requested, waiting and running. It is under the session's mutex.
//!
//! At most one running job replaces the tail, and no two running jobs remove the same pack.

use std::time::Duration;

use quirelog_format::{PackId, PackInfo, Tier};
use quirelog_protocol::shard::ShardUsage;
use quirelog_random::Backoff;
use tokio::sync::oneshot;
use tokio::task::AbortHandle;
use tokio::time::Instant;

use super::plan::{Job, Lane, Plan, SessionFacts, TailSize, TailStatus};
use crate::session::State;
use crate::{Error, PagesConfig, Result};

/// The longest delay after a failure, as a multiple of the first.
const MAX_RETRY_DELAY_FACTOR: u32 = 64;

pub(super) type Waiter = oneshot::Sender<Result<()>>;

#[derive(Default)]
pub(super) enum LaneStatus {
    #[default]
    Idle,
    /// `task` waits for admission and holds nothing of the session, so it can be aborted.
    Waiting {
        plan: Plan,
        task: AbortHandle,
    },
    Running(Job),
}

/// The shard's request for maintenance.
pub(super) struct Listing {
    pub usage: ShardUsage,
    pub confirmed_at: Instant,
    pub is_rewrite_refused: bool,
    pub is_rewritten: bool,
}

/// The last attempt of `job` failed.
struct Failure {
    job: Job,
    error: Error,
    backoff: Backoff,
    retry_at: Instant,
}

#[derive(Default)]
pub(crate) struct Schedule {
    /// Indexed by `Lane`, like `waiters`.
    pub(super) lanes: [LaneStatus; Lane::ALL.len()],
    /// The callers whose requested job has not started.
    pub(super) waiters: [Vec<Waiter>; Lane::ALL.len()],
    pub(super) listing: Option<Box<Listing>>,
    /// The callers that wait for the first failure, or for all lanes to be idle.
    pub(super) idle_waiters: Vec<Waiter>,
    /// As of the last dispatch.
    pub(super) tail_status: TailStatus,
    /// Set by the memory budget.
    pub(super) is_checkpoint_requested: bool,
    pub(super) last_checkpoint_at: Option<Instant>,
    /// Set by an edit that may have made a merge in that tier worthwhile.
    should_check_hot_packs: bool,
    should_check_bulk_packs: bool,
    previous_hot_job: Option<Job>,
    /// The input of the running promotion of packs, once that is chosen. Hot merges leave it alone.
    pub(super) promoting_packs: Option<Vec<PackId>>,
    /// Whether the last promotion was abandoned for a checkpoint.
    pub(super) was_promotion_slow: bool,
    failures: Vec<Failure>,
}

impl Schedule {
    pub fn get_checkpoint_error(&self) -> Option<Error> {
        self.find_failure(Job::Checkpoint).map(|failure| failure.error.clone())
    }

    pub fn can_checkpoint(&self) -> bool {
        self.find_failure(Job::Checkpoint).is_none()
    }

    pub fn is_checkpoint_pending(&self) -> bool {
        self.is_checkpoint_requested && self.can_checkpoint()
    }

    /// Whether the shard had no room for the last checkpoint.
    fn is_checkpoint_refused(&self) -> bool {
        self.find_failure(Job::Checkpoint).is_some_and(|failure| failure.error == Error::HotTierFull)
    }

    pub fn is_listed(&self) -> bool {
        self.listing.is_some()
    }

    /// A tail that was reloaded meanwhile would have deltas whose base the job replaces.
    pub fn is_replacing_tail(&self) -> bool {
        self.iterate_running_jobs().any(Job::replaces_tail)
    }

    fn iterate_running_jobs(&self) -> impl Iterator<Item = Job> {
        self.lanes.iter().filter_map(|lane| if let LaneStatus::Running(job) = lane { Some(*job) } else { None })
    }

    fn find_failure(&self, job: Job) -> Option<&Failure> {
        self.failures.iter().find(|failure| failure.job == job)
    }

    pub(super) fn find_retry_time(&self, job: Job) -> Option<Instant> {
        self.find_failure(job).map(|failure| failure.retry_at)
    }

    pub(super) fn set_merge_check(&mut self, tier: Tier, should_check: bool) {
        match tier {
            Tier::Hot => self.should_check_hot_packs = should_check,
            Tier::Bulk | Tier::Cold => self.should_check_bulk_packs = should_check,
        }
    }

    /// Whether `job` must wait for a running job of another lane.
    pub(super) fn has_conflict(&self, job: Job) -> bool {
        self.iterate_running_jobs().any(|running| match (job, running) {
            (Job::Offload, _) | (_, Job::Offload) => true,
            (Job::TailPromotion, other) | (other, Job::TailPromotion) => other.get_lane() == Lane::Hot,
            (Job::PackPromotion, _) => running.merges_hot_packs(),
            (_, Job::PackPromotion) => job.merges_hot_packs() && self.promoting_packs.is_none(),
            _ => false,
        })
    }

    /// Returns the callers that the job answers.
    pub(super) fn start_job(&mut self, job: Job) -> Vec<Waiter> {
        assert!(!self.has_conflict(job), "{job:?} conflicts with a running job");
        assert!(!(job.replaces_tail() && self.is_replacing_tail()), "{job:?} is a second job on the tail");
        let lane = job.get_lane() as usize;
        assert!(matches!(self.lanes[lane], LaneStatus::Waiting { .. }), "{job:?} was not dispatched");
        self.lanes[lane] = LaneStatus::Running(job);
        std::mem::take(&mut self.waiters[lane])
    }

    /// Returns whether `result` is the first of a series of failures.
    pub(super) fn finish_job(
        &mut self,
        job: Job,
        started_at: Instant,
        result: &Result<()>,
        config: &PagesConfig,
    ) -> bool {
        let lane = job.get_lane();
        let status = std::mem::take(&mut self.lanes[lane as usize]);
        assert!(matches!(status, LaneStatus::Running(running) if running == job), "{job:?} was not running");
        match lane {
            Lane::Hot => self.previous_hot_job = Some(job),
            Lane::Promotion => self.promoting_packs = None,
            Lane::Compaction | Lane::Offload => {}
        }
        let Err(error) = result else {
            // A job that replaced the tail also ends the failure of a checkpoint.
            let is_resolved = |failed: Job| match lane {
                Lane::Promotion if failed.get_lane() == lane => true,
                _ => failed == job || (failed == Job::Checkpoint && job.replaces_tail()),
            };
            self.failures.retain(|failure| !is_resolved(failure.job));
            self.listing.iter_mut().for_each(|listing| listing.is_rewritten |= job == Job::Rewrite);
            return false;
        };
        // While bulk storage is down, merging is the only way to free hot bytes.
        self.should_check_hot_packs |= lane == Lane::Promotion;
        let (is_refused, was_checkpoint_refused) = (*error == Error::HotTierFull, self.is_checkpoint_refused());
        match &mut self.listing {
            Some(listing) if job == Job::Rewrite && is_refused => listing.is_rewrite_refused = true,
            // The listed job runs next.
            Some(_) if job == Job::Checkpoint && is_refused && !was_checkpoint_refused => {}
            // The shard lists the session again.
            _ => {
                self.listing.take_if(|_| !matches!(job, Job::HotMerge | Job::Compaction));
                send_result(std::mem::take(&mut self.idle_waiters), result);
            }
        }
        let previous = self.failures.extract_if(.., |failure| failure.job == job).next();
        let first_backoff = Backoff::new(config.retry_delay, config.retry_delay * MAX_RETRY_DELAY_FACTOR);
        let mut backoff = previous.as_ref().map_or(first_backoff, |failure| failure.backoff);
        let retry_at = started_at + backoff.draw_delay();
        self.failures.push(Failure { job, error: error.clone(), backoff, retry_at });
        previous.is_none()
    }
}

pub(super) fn send_result(waiters: Vec<Waiter>, result: &Result<()>) {
    for waiter in waiters {
        // The caller may have gone away.
        waiter.send(result.clone()).ok();
    }
}

impl State {
    fn get_tail_size(&self) -> TailSize {
        let page_count = self.snapshot.as_ref().map_or(0, |snapshot| snapshot.tail.page_count());
        TailSize { record_bytes: self.tail_bytes, page_bytes: page_count * u64::from(self.current.page_size) }
    }

    /// The pages of the bulk packs per 100 pages of the database, rounded up.
    pub(super) fn get_bulk_page_percent(&self) -> u64 {
        let bulk_packs = self.manifest.packs.iter().filter(|pack| pack.tier.has_object() && !pack.is_warm_set);
        let page_count: u64 = bulk_packs.map(|pack| u64::from(pack.page_count)).sum();
        (100 * page_count).div_ceil(self.manifest.state.page_count.max(1).into())
    }

    /// Whether steps must wait for a checkpoint.
    pub fn is_tail_full(&self, config: &PagesConfig) -> bool {
        self.get_tail_size().is_full(config)
    }

    pub(super) fn get_tail_status(&self, config: &PagesConfig) -> TailStatus {
        let schedule = &self.maintenance;
        let get_age = || schedule.last_checkpoint_at.map_or(Duration::MAX, |time| time.elapsed());
        match self.get_tail_size().get_status(config, get_age) {
            _ if !schedule.waiters[Lane::Hot as usize].is_empty() => TailStatus::Overdue,
            // A due checkpoint would precede or abort the listed job, and only that job frees the room for it.
            _ if schedule.is_listed() && schedule.is_checkpoint_refused() => TailStatus::Worthwhile,
            status if schedule.is_checkpoint_requested => status.max(TailStatus::Due),
            status => status,
        }
    }

    pub(super) fn collect_facts(&self, config: &PagesConfig, has_promotion_permit: bool) -> SessionFacts {
        let schedule = &self.maintenance;
        let packs = &self.manifest.packs;
        let warm_packs = packs.iter().filter(|pack| pack.is_warm_set && pack.tier == Tier::Hot);
        let get_page_bytes = |pack: &PackInfo| u64::from(pack.page_count) * u64::from(self.current.page_size);
        let has_failed = schedule.failures.iter().any(|failure| failure.job.get_lane() == Lane::Promotion);
        SessionFacts {
            size_bytes: self.current.size_bytes(),
            checkpoint_size_bytes: self.manifest.state.size_bytes(),
            tail: self.get_tail_size(),
            tail_status: self.get_tail_status(config),
            hot_pack_bytes: self.get_hot_pack_bytes(),
            warm_page_bytes: warm_packs.map(get_page_bytes).sum(),
            has_cold_packs: self.manifest.has_cold_packs(),
            has_cold_warm_set: packs.iter().any(|pack| pack.is_warm_set && pack.tier == Tier::Cold),
            has_hot_data: self.tail_bytes > 0 || packs.iter().any(|pack| pack.tier != Tier::Cold),
            rewrite_gain_bytes: self.manifest.estimate_rewrite_gain_bytes(),
            bulk_page_percent: self.get_bulk_page_percent(),
            is_requested: schedule.waiters.each_ref().map(|waiters| !waiters.is_empty()),
            is_listed: schedule.is_listed(),
            is_rewrite_refused: schedule.listing.as_ref().is_some_and(|listing| listing.is_rewrite_refused),
            is_rewritten: schedule.listing.as_ref().is_some_and(|listing| listing.is_rewritten),
            should_check_hot_packs: schedule.should_check_hot_packs,
            should_check_bulk_packs: schedule.should_check_bulk_packs,
            previous_hot_job: schedule.previous_hot_job,
            is_promotion_prompt: match schedule.lanes[Lane::Promotion as usize] {
                LaneStatus::Running(job) => job == Job::TailPromotion,
                _ => has_promotion_permit && !has_failed && !schedule.was_promotion_slow,
            },
        }
    }
}

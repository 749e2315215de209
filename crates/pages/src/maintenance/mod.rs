//! Background maintenance: when each job is due, and the tasks that run them.
//!
//! A session has a task for a job only while that job is due. The three jobs have separate locks and permits and take
//! disjoint packs as input, so a checkpoint never waits for an upload, nor a promotion for a compaction.

mod checkpoint;
mod forced;
mod merge;
mod pack_builder;
mod policy;
mod promotion;
mod publish;
mod reclaim;
mod warm_set;

use std::sync::{Arc, Weak};

pub(crate) use checkpoint::load_tail_pages;
pub(crate) use pack_builder::{BuiltPack, PackBuilder};
use quirelog_format::{PackId, Tier};
use tokio::sync::{MutexGuard, SemaphorePermit};
use tokio::time::Instant;
pub(crate) use warm_set::{PageUsage, WarmSetBuilder};

use self::policy::MergeGoal;
use crate::session::{Session, State};
use crate::{Error, PagesConfig, Result};

const MAX_BACKOFF_EXPONENT: u32 = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Job {
    /// Checkpoints and merges of hot packs.
    Hot,
    Promotion,
    Compaction,
}

impl Job {
    pub const ALL: [Self; 3] = [Self::Hot, Self::Promotion, Self::Compaction];

    fn from_merged_tier(tier: Tier) -> Self {
        if tier == Tier::Hot { Self::Hot } else { Self::Compaction }
    }

    pub fn get_concurrency(self, config: &PagesConfig) -> usize {
        match self {
            Self::Hot => config.hot_job_count,
            Self::Promotion => config.bulk_job_count,
            Self::Compaction => config.bulk_job_count / 4,
        }
        .max(1)
    }
}

#[derive(Default)]
pub(crate) struct MaintenanceState {
    /// Indexed by `Job`.
    has_task: [bool; Job::ALL.len()],
    is_checkpoint_requested: bool,
    last_checkpoint_at: Option<Instant>,
    /// Why the last background checkpoint failed, until one succeeds.
    checkpoint_error: Option<Error>,
    /// Set by an edit that may have made a merge in that tier worthwhile.
    should_check_hot_packs: bool,
    should_check_bulk_packs: bool,
    /// The input of the running promotion, which hot merges leave alone.
    promoting_packs: Vec<PackId>,
    is_listed_maintenance_running: bool,
}

impl MaintenanceState {
    pub fn can_checkpoint(&self) -> bool {
        self.checkpoint_error.is_none()
    }

    pub fn is_checkpoint_pending(&self) -> bool {
        self.is_checkpoint_requested && self.can_checkpoint()
    }

    pub fn get_checkpoint_error(&self) -> Option<Error> {
        self.checkpoint_error.clone()
    }
}

impl State {
    fn get_tail_page_bytes(&self) -> u64 {
        self.snapshot.as_ref().map_or(0, |snapshot| snapshot.tail.page_count() * u64::from(self.current.page_size))
    }

    pub fn is_tail_above_maximum(&self, config: &PagesConfig, factor: u64) -> bool {
        self.tail_bytes >= config.max_checkpoint_tail_bytes.saturating_mul(factor)
            || self.get_tail_page_bytes() >= config.max_checkpoint_page_bytes.saturating_mul(factor)
    }

    /// Below the maximums, a checkpoint waits until it writes no more than the records that it replaces.
    /// journal/checkpoint-frequency.md compares the alternatives.
    fn is_checkpoint_due(&self, config: &PagesConfig) -> bool {
        let is_worthwhile = self.tail_bytes >= config.min_checkpoint_tail_bytes.max(self.get_tail_page_bytes())
            && self.maintenance.last_checkpoint_at.is_none_or(|time| time.elapsed() >= config.checkpoint_interval);
        is_worthwhile || self.is_checkpoint_urgent(config)
    }

    fn is_checkpoint_urgent(&self, config: &PagesConfig) -> bool {
        self.maintenance.is_checkpoint_requested || self.is_tail_above_maximum(config, 1)
    }
}

impl Session {
    /// The only scheduling that a commit needs: the other jobs become due through edits.
    pub fn schedule_checkpoint(self: &Arc<Self>, state: &mut State) {
        self.schedule_job(state, Job::Hot);
    }

    pub fn request_checkpoint(self: &Arc<Self>, state: &mut State) {
        state.maintenance.is_checkpoint_requested = true;
        self.schedule_checkpoint(state);
    }

    pub fn schedule_maintenance(self: &Arc<Self>, state: &mut State) {
        for job in Job::ALL {
            self.schedule_job(state, job);
        }
    }

    fn schedule_job(self: &Arc<Self>, state: &mut State, job: Job) {
        if !state.maintenance.has_task[job as usize] && self.is_job_due(state, job) {
            state.maintenance.has_task[job as usize] = true;
            tokio::spawn(run_job_while_due(Arc::downgrade(self), job));
        }
    }

    fn is_job_due(&self, state: &State, job: Job) -> bool {
        let config = &self.services.config;
        let is_due = match job {
            Job::Hot => state.maintenance.should_check_hot_packs || state.is_checkpoint_due(config),
            Job::Promotion => {
                let usage = self.get_account(&state.current).get_usage();
                let warm_packs = state.manifest.packs.iter().filter(|pack| pack.is_warm_set);
                let warm_page_count: u64 = warm_packs.map(|pack| u64::from(pack.page_count)).sum();
                // Each staged commit brings a warm set of its own, and a promotion combines them.
                warm_page_count * u64::from(state.current.page_size) > config.warm_set_bytes
                    || (state.current.size_bytes() > usage.max_hot_database_bytes
                        && state.get_hot_pack_bytes() > usage.promotion_threshold_bytes)
            }
            Job::Compaction => state.maintenance.should_check_bulk_packs,
        };
        is_due && state.check_not_lost().is_ok()
    }

    async fn lock_job(&self, job: Job) -> MutexGuard<'_, ()> {
        self.job_locks[job as usize].lock().await
    }

    /// The caller holds the job's lock, so a session never has more than one permit of a job.
    async fn acquire_permit(&self, job: Job) -> SemaphorePermit<'_> {
        self.services.job_permits[job as usize].acquire().await.expect("job permits are never closed")
    }

    /// Does one checkpoint, merge or promotion, if `job` is still due.
    async fn run_job_once(self: &Arc<Self>, job: Job) -> Result<()> {
        let _job_guard = self.lock_job(job).await;
        let is_checkpoint_due = {
            let state = self.state.lock();
            if !self.is_job_due(&state, job) {
                return Ok(());
            }
            state.is_checkpoint_due(&self.services.config)
        };
        match job {
            Job::Hot => {
                if is_checkpoint_due {
                    let result = self.write_checkpoint().await;
                    self.state.lock().maintenance.checkpoint_error = result.clone().err();
                    result?;
                }
                // A merge follows every checkpoint, or a session that is always due for one would never merge.
                self.merge_if_worthwhile(Tier::Hot).await
            }
            Job::Promotion => self.promote_packs().await,
            Job::Compaction => self.merge_if_worthwhile(Tier::Bulk).await,
        }
    }

    async fn merge_if_worthwhile(self: &Arc<Self>, tier: Tier) -> Result<()> {
        let set_flag = |should_check| {
            let maintenance = &mut self.state.lock().maintenance;
            match tier {
                Tier::Hot => maintenance.should_check_hot_packs = should_check,
                Tier::Bulk => maintenance.should_check_bulk_packs = should_check,
            }
        };
        set_flag(false);
        let result = self.merge_packs(tier, MergeGoal::Amortized).await;
        if result != Ok(false) {
            set_flag(true);
        }
        result.map(drop)
    }
}

/// Holds the session only during an attempt, so that retries do not keep a dropped session alive.
async fn run_job_while_due(session: Weak<Session>, job: Job) {
    let mut failure_count = 0;
    loop {
        let Some(session) = session.upgrade() else { return };
        let result = session.run_job_once(job).await;
        {
            let mut state = session.state.lock();
            if !session.is_job_due(&state, job) {
                state.maintenance.has_task[job as usize] = false;
                return;
            }
        }
        let Err(error) = result else {
            failure_count = 0;
            tokio::task::yield_now().await;
            continue;
        };
        if failure_count == 0 {
            tracing::warn!(session = %session.id, ?job, %error, "maintenance failed and will be retried");
        }
        metrics::counter!("quirelog_maintenance_failures_total").increment(1);
        // The uid spreads out the retries of sessions that failed together.
        let jitter = 1.0 + (session.ownership.uid.0 % 16) as f64 / 32.0;
        let delay = session.services.config.retry_delay.mul_f64(jitter) * (1 << failure_count);
        failure_count = (failure_count + 1).min(MAX_BACKOFF_EXPONENT);
        drop(session);
        tokio::time::sleep(delay).await;
    }
}

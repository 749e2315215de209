//! Runs the jobs that the planner chooses. A lane has a task only while it has a job.
//!
//! A job first waits, holding nothing of its session, for its retry time, a permit and its shard's pacer. It is then
//! planned again, since its reason may be gone. A job that has started is never cancelled from outside: an edit that
//! is abandoned in flight costs the epoch.

use std::sync::{Arc, Weak};

use quirelog_format::{ShardId, Tier};
use quirelog_protocol::shard::ShardUsage;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use super::checkpoint::write_checkpoint;
use super::merge::{demote_packs, merge_packs, rewrite_session};
use super::offload::{offload_session, onload_session};
use super::pacer::Pacer;
use super::plan::{Job, Lane, Plan, Planner, Urgency};
use super::promotion::{promote_packs, promote_tail};
use super::requests::confirm_listing;
use super::schedule::{LaneStatus, Waiter, send_result};
use super::warm_set::shrink_warm_set;
use crate::session::{PageSession, State};
use crate::{PagesConfig, Result};

/// What the jobs of all sessions share.
pub(crate) struct JobLimits {
    /// Taken once a job's pages are in memory, so that an outage of bulk storage cannot occupy them all.
    pub(super) hot_permits: Semaphore,
    promotion_permits: Arc<Semaphore>,
    compaction_permits: Arc<Semaphore>,
    /// Indexed by shard.
    pacers: Vec<Pacer>,
}

impl JobLimits {
    pub fn new(config: &PagesConfig, shard_count: u16) -> Self {
        let create_semaphore = |permit_count: usize| Semaphore::new(permit_count.max(1));
        Self {
            hot_permits: create_semaphore(config.hot_job_count),
            promotion_permits: create_semaphore(config.bulk_job_count).into(),
            compaction_permits: create_semaphore(config.bulk_job_count / 4).into(),
            pacers: (0..shard_count).map(|_| Pacer::new(shard_count)).collect(),
        }
    }

    pub fn get_pacer(&self, shard: ShardId) -> &Pacer {
        &self.pacers[usize::from(shard.0)]
    }

    /// Fails if an urgent promotion would have to wait, because a checkpoint must then replace it.
    async fn acquire_permit(&self, plan: Plan) -> Result<Option<OwnedSemaphorePermit>, NoPermit> {
        let permits = match plan.job.get_lane() {
            Lane::Hot | Lane::Offload => return Ok(None),
            Lane::Promotion => self.promotion_permits.clone(),
            Lane::Compaction => self.compaction_permits.clone(),
        };
        let permit = match plan.urgency {
            Urgency::Urgent => permits.try_acquire_owned().ok(),
            Urgency::Deferrable | Urgency::Requested => permits.acquire_owned().await.ok(),
        };
        permit.map(Some).ok_or(NoPermit)
    }
}

struct NoPermit;

/// Proof that the schedule lists `plan.job` as running, which gives it the right to its input.
pub(super) struct JobGuard {
    pub session: Arc<PageSession>,
    pub plan: Plan,
    started_at: Instant,
    waiters: Vec<Waiter>,
}

impl JobGuard {
    /// Charges the pacer for work whose size was not known at the start.
    pub async fn wait_for_turn(&self, cost_bytes: u64) {
        if self.plan.urgency == Urgency::Deferrable {
            let account = self.session.get_account(&self.session.state.lock().current);
            let pacer = self.session.services.job_limits.get_pacer(self.session.shard());
            pacer.wait_for_turn(cost_bytes, || account.get_usage()).await;
        }
    }

    fn finish(self, result: Result<()>) {
        let (session, job) = (&self.session, self.plan.job);
        let mut state = session.state.lock();
        let is_first_failure = state.maintenance.finish_job(job, self.started_at, &result, &session.services.config);
        dispatch_jobs(session, &mut state);
        let is_lost = state.check_not_lost().is_err();
        drop(state);
        if let Err(error) = &result
            && !is_lost
        {
            if is_first_failure {
                tracing::warn!(session = %session.id, ?job, %error, "maintenance failed");
            }
            metrics::counter!("quirelog_maintenance_failures_total").increment(1);
        }
        send_result(self.waiters, &result);
    }
}

/// The account of an idle session may have an older use than the shard's request for maintenance.
pub(super) fn get_planning_usage(session: &PageSession, state: &State) -> ShardUsage {
    match &state.maintenance.listing {
        Some(listing) => listing.usage,
        None => session.get_account(&state.current).get_usage(),
    }
}

fn create_planner<'a>(session: &'a PageSession, state: &State, has_permit: bool) -> Planner<'a> {
    let services = &session.services;
    let has_promotion_permit = has_permit || services.job_limits.promotion_permits.available_permits() > 0;
    let usage = get_planning_usage(session, state);
    Planner { session: state.collect_facts(&services.config, has_promotion_permit), usage, config: &services.config }
}

/// The only scheduling that a commit needs: it changes no other fact.
pub(crate) fn dispatch_after_commit(session: &Arc<PageSession>, state: &mut State) {
    if state.get_tail_status(&session.services.config) != state.maintenance.tail_status {
        dispatch_jobs(session, state);
    }
}

/// Makes every lane that runs no job wait for the one that is planned now. Call it after changing a fact.
pub(crate) fn dispatch_jobs(session: &Arc<PageSession>, state: &mut State) {
    let (planner, result) = (create_planner(session, state, false), state.check_not_lost());
    let schedule = &mut state.maintenance;
    schedule.tail_status = planner.session.tail_status;
    schedule.listing.take_if(|_| planner.find_listed_job().is_none());
    for lane in Lane::ALL {
        let plan = planner.plan_job(lane).filter(|_| result.is_ok());
        match &schedule.lanes[lane as usize] {
            LaneStatus::Running(_) => continue,
            LaneStatus::Waiting { plan: waiting_plan, .. } if plan == Some(*waiting_plan) => continue,
            LaneStatus::Waiting { task, .. } => task.abort(),
            LaneStatus::Idle => {}
        }
        schedule.lanes[lane as usize] = plan.map_or(LaneStatus::Idle, |plan| {
            let retry_at = schedule.find_retry_time(plan.job).filter(|_| plan.urgency != Urgency::Requested);
            let task = tokio::spawn(run_job(Arc::downgrade(session), plan, retry_at)).abort_handle();
            LaneStatus::Waiting { plan, task }
        });
    }
    if result.is_err() {
        schedule.waiters.iter_mut().for_each(|waiters| send_result(std::mem::take(waiters), &result));
    }
    if schedule.lanes.iter().all(|lane| matches!(lane, LaneStatus::Idle)) {
        send_result(std::mem::take(&mut schedule.idle_waiters), &result);
    }
    session.changed.notify_waiters();
}

/// Holds the session only for short times before the job starts, so that a wait keeps no dropped session alive.
async fn run_job(weak_session: Weak<PageSession>, plan: Plan, retry_at: Option<Instant>) -> Option<()> {
    if let Some(retry_at) = retry_at {
        tokio::time::sleep_until(retry_at).await;
    }
    let services = weak_session.upgrade()?.services.clone();
    let permit = services.job_limits.acquire_permit(plan).await;
    let (shard, account, cost_bytes) = {
        let session = weak_session.upgrade()?;
        let state = session.state.lock();
        let cost_bytes = create_planner(&session, &state, true).estimate_cost_bytes(plan.job);
        (session.shard(), session.get_account(&state.current).clone(), cost_bytes)
    };
    if plan.urgency == Urgency::Deferrable && cost_bytes > 0 {
        services.job_limits.get_pacer(shard).wait_for_turn(cost_bytes, || account.get_usage()).await;
    }
    let session = weak_session.upgrade()?;
    if plan.urgency == Urgency::Deferrable {
        confirm_listing(&session).await;
    }
    let guard = start_job(&session, plan.job.get_lane(), permit.is_ok()).await?;
    // Boxed, because most tasks are waiting and would each carry the state of the largest job.
    let result = Box::pin(execute_job(&guard)).await;
    drop(permit);
    guard.finish(result);
    Some(())
}

/// Plans the lane again, and starts its job once no running job conflicts with it.
async fn start_job(session: &Arc<PageSession>, lane: Lane, is_admitted: bool) -> Option<JobGuard> {
    loop {
        let changed = session.changed.notified();
        {
            let state = &mut *session.state.lock();
            let status = &state.maintenance.lanes[lane as usize];
            // An abort takes effect only at the next await.
            if !matches!(status, LaneStatus::Waiting { task, .. } if task.id() == tokio::task::id()) {
                return None;
            }
            let plan = create_planner(session, state, lane == Lane::Promotion).plan_job(lane);
            let Some(plan) = plan.filter(|_| is_admitted && state.check_not_lost().is_ok()) else {
                state.maintenance.lanes[lane as usize] = LaneStatus::Idle;
                dispatch_jobs(session, state);
                return None;
            };
            if !state.maintenance.has_conflict(plan.job) {
                let waiters = state.maintenance.start_job(plan.job);
                // The other lanes were planned on the assumption that this one waits.
                dispatch_jobs(session, state);
                return Some(JobGuard { session: session.clone(), plan, started_at: Instant::now(), waiters });
            }
        }
        changed.await;
    }
}

async fn execute_job(guard: &JobGuard) -> Result<()> {
    match guard.plan.job {
        Job::Checkpoint => write_checkpoint(guard).await,
        Job::HotMerge => merge_packs(guard, Tier::Hot).await,
        Job::Rewrite => rewrite_session(guard).await,
        Job::TailPromotion => promote_tail(guard).await,
        Job::PackPromotion => promote_packs(guard).await,
        Job::Compaction => merge_packs(guard, Tier::Bulk).await,
        Job::WarmSetShrink => shrink_warm_set(guard).await,
        Job::Demotion => demote_packs(guard).await,
        Job::Offload => offload_session(guard).await,
        Job::Onload => onload_session(guard).await,
    }
}

//! Maintenance on request: by an operator, or because the shard lists the session as due.
//!
//! Each request runs in its own task. A caller that goes away would otherwise abandon an edit in flight, which costs
//! the epoch.

use std::sync::Arc;

use quirelog_format::Tier;
use quirelog_protocol::shard::{Query, Reply, ShardUsage, get_reclaimable_bytes};

use super::Job;
use super::policy::MergeGoal;
use crate::error::expect_reply;
use crate::session::Session;
use crate::{Error, Result};

async fn run_detached(job: impl Future<Output = Result<()>> + Send + 'static) -> Result<()> {
    tokio::spawn(job).await.map_err(|error| Error::StoreUnavailable(format!("maintenance task ended: {error}")))?
}

impl Session {
    pub async fn force_checkpoint(self: &Arc<Self>) -> Result<()> {
        let session = self.clone();
        run_detached(async move {
            let _job_guard = match session.job_locks[Job::Hot as usize].try_lock() {
                Ok(guard) => guard,
                Err(_) => {
                    // Makes a promotion of the tail give up the lock.
                    session.state.lock().maintenance.is_checkpoint_requested = true;
                    session.lock_job(Job::Hot).await
                }
            };
            session.write_checkpoint().await
        })
        .await
    }

    pub async fn force_promotion(self: &Arc<Self>) -> Result<()> {
        self.force_checkpoint().await?;
        self.promote_now().await
    }

    pub async fn force_compaction(self: &Arc<Self>) -> Result<()> {
        self.merge_until(Tier::Bulk, MergeGoal::Complete).await
    }

    async fn promote_now(self: &Arc<Self>) -> Result<()> {
        let session = self.clone();
        run_detached(async move {
            let _job_guard = session.lock_job(Job::Promotion).await;
            session.promote_packs().await
        })
        .await
    }

    async fn merge_until(self: &Arc<Self>, tier: Tier, goal: MergeGoal) -> Result<()> {
        let session = self.clone();
        run_detached(async move {
            let _job_guard = session.lock_job(Job::from_merged_tier(tier)).await;
            // Each merge removes a pack or all garbage of one. The bound ends the loop under continuous writes.
            let pack_count = session.state.lock().manifest.packs.len();
            for _ in 0..2 * pack_count {
                if !session.merge_packs(tier, goal).await? {
                    break;
                }
            }
            Ok(())
        })
        .await
    }

    /// Ends every condition for which a shard lists a session: afterwards it has no tail, its hot packs are promoted
    /// or free of garbage, and its bulk packs hold less than twice its pages.
    pub async fn run_listed_maintenance(self: &Arc<Self>) -> Result<()> {
        if std::mem::replace(&mut self.state.lock().maintenance.is_listed_maintenance_running, true) {
            return Ok(());
        }
        let session = self.clone();
        run_detached(async move {
            let result = session.reduce_stored_bytes().await;
            session.state.lock().maintenance.is_listed_maintenance_running = false;
            result
        })
        .await
    }

    async fn promote_listed_session(self: &Arc<Self>, usage: &ShardUsage) -> Result<()> {
        let is_under_pressure = usage.promotion_threshold_bytes < self.services.settings.promotion_threshold_bytes;
        if is_under_pressure && self.promote_tail_and_packs().await? {
            return Ok(());
        }
        // Promoting the packs that exist frees the room that a refused checkpoint needs.
        let checkpoint_result = self.force_checkpoint().await;
        self.promote_now().await.and(checkpoint_result)
    }

    async fn reduce_stored_bytes(self: &Arc<Self>) -> Result<()> {
        expect_reply!(Reply::Usage(usage) = self.send_query(Query::GetUsage).await?);
        let (size_bytes, unpromoted_bytes, reclaimable_bytes) = {
            let state = self.state.lock();
            let (size_bytes, rewrite_gain_bytes) =
                (state.current.size_bytes(), state.manifest.estimate_rewrite_gain_bytes());
            let reclaimable_bytes = get_reclaimable_bytes(state.tail_bytes, rewrite_gain_bytes, size_bytes);
            (size_bytes, state.tail_bytes + state.get_hot_pack_bytes(), reclaimable_bytes)
        };
        // Background jobs may have done the work since the shard made its list.
        let is_over_threshold = unpromoted_bytes.min(size_bytes) > usage.promotion_threshold_bytes;
        if size_bytes > usage.max_hot_database_bytes {
            if is_over_threshold {
                self.promote_listed_session(&usage).await?;
            }
        } else if unpromoted_bytes > size_bytes || reclaimable_bytes > 0 {
            match self.merge_tail_and_packs().await {
                // A merge needs room for its output, and a promotion only for an index.
                Err(Error::HotTierFull) if is_over_threshold => self.promote_listed_session(&usage).await?,
                result => result?,
            }
        }
        // The manifest's page count decides what is garbage, so a shrink must be checkpointed first.
        if self.state.lock().manifest.state.size_bytes() > size_bytes {
            self.force_checkpoint().await?;
        }
        self.merge_until(Tier::Bulk, MergeGoal::Amortized).await
    }
}

//! A serving process's part in the restore of a shard in place. See journal/shard-restore.md.

use std::sync::atomic::Ordering;

use quirelog_backup::{RestoreRecord, SettlementStage, fetch_status};
use quirelog_format::{ShardId, get_generation};
use quirelog_protocol::shard::{ArchiveStatus, RestoreStage};

use crate::engine::Engine;
use crate::error::{Error, Result};
use crate::session::Session;

/// Why the settlement of a shard has not been applied.
pub struct SettlementFailure {
    pub error: Error,
    /// Replaces the stored settlement, for the next comparison to read.
    pub revised_settlement: Option<Vec<u8>>,
}

impl From<Error> for SettlementFailure {
    fn from(error: Error) -> Self {
        Self { error, revised_settlement: None }
    }
}

impl Engine {
    /// The shard of `session`, and the generation of its epoch.
    pub fn get_history(&self, session: &Session) -> (ShardId, u64) {
        (self.find_shard(session.id()), get_generation(session.pages().epoch().0))
    }

    /// Fails if this process knows that a later generation has replaced that result of `get_history`.
    pub fn check_history(&self, (shard, generation): (ShardId, u64)) -> Result<()> {
        if generation < self.rollback_detector.get_recorded_generation(shard) {
            return Err(Error::unavailable(format!("generation {generation} of shard {shard} has been replaced")));
        }
        Ok(())
    }

    /// Whether the shard of `session` was restored in place or recovered by force, and has not been released since.
    pub async fn awaits_settlement(&self, session: &Session) -> Result<bool> {
        let (shard, generation) = self.get_history(session);
        if generation <= self.backup.released_generations[usize::from(shard.0)].load(Ordering::Relaxed) {
            return Ok(false);
        }
        let status = fetch_status(&*self.store, shard).await?;
        self.backup.observe_release(shard, &status);
        Ok(self.is_restored_in_place(&status))
    }

    pub(super) fn is_restored_in_place(&self, status: &ArchiveStatus) -> bool {
        let cluster = self.membership.get_routes().map.settings.cluster_id;
        matches!(status.restore_stage, RestoreStage::Restoring(point) | RestoreStage::Paused(point) if point.source == cluster)
    }

    /// Passes the settlement of each shard's generation to `apply_settlement`, unless that has succeeded before. It applies none
    /// while a shard lacks its own, because that shard's loss can have outdated the others.
    pub(super) async fn settle_shards<F: Future<Output = Result<(), SettlementFailure>>>(
        &self,
        shards: &[(ShardId, ArchiveStatus)],
        apply_settlement: impl Fn(Vec<u8>) -> F,
    ) -> Result<()> {
        let mut plans = Vec::new();
        for (shard, status) in shards.iter().filter(|(_, status)| self.is_restored_in_place(status)) {
            plans.extend(self.read_pending_plan(*shard, status).await?.map(|plan| (*shard, status.generation, plan)));
        }
        for (shard, generation, (cut_number, settlement)) in plans {
            let archive = self.get_shard_archive(shard);
            if let Err(SettlementFailure { error, revised_settlement }) = apply_settlement(settlement).await {
                if let Some(stage) = revised_settlement.map(SettlementStage::Planned) {
                    archive.write_restore_record(generation, &RestoreRecord { cut_number, stage }).await?;
                }
                return Err(error);
            }
            archive.erase_earlier_settlements(generation).await?;
            let announced_number = fetch_status(&*self.store, shard).await?.announced.number;
            let record = RestoreRecord { cut_number, stage: SettlementStage::Delivered { announced_number } };
            archive.write_restore_record(generation, &record).await?;
            quirelog_faults::reach("restore.settled");
        }
        // The deliveries can outlast another forced recovery.
        for (shard, status) in shards {
            if fetch_status(&*self.store, *shard).await?.generation != status.generation {
                return Err(Error::unavailable(format!("shard {shard} was recovered or restored during the release")));
            }
        }
        Ok(())
    }

    /// Returns the cut number and the settlement of the shard's generation, or `None` if there is nothing to apply.
    async fn read_pending_plan(&self, shard: ShardId, status: &ArchiveStatus) -> Result<Option<(u64, Vec<u8>)>> {
        let is_recovered = status.restore_stage.get_recovery_cut_number().is_some();
        match self.get_shard_archive(shard).read_restore_record(status.generation).await? {
            Some(RestoreRecord { stage: SettlementStage::Delivered { .. }, .. }) => Ok(None),
            Some(RestoreRecord { cut_number, stage: SettlementStage::Planned(settlement) }) => {
                Ok(Some((cut_number, settlement)))
            }
            // Without a backup there is nothing to compare.
            _ if is_recovered && status.retention_ms == 0 => Ok(None),
            _ if is_recovered => Err(Error::invalid_request(format!(
                "the messages of shard {shard} have not been compared since its forced recovery; run `quirelog backup \
                 compare-messages`"
            ))),
            _ => Err(Error::invalid_request(format!(
                "the restore of shard {shard} has not compared its messages with the other shards; run `quirelog backup \
                 restore-shard` again"
            ))),
        }
    }
}

//! A serving process's part in the restore of a shard in place. See journal/shard-restore.md.

use std::sync::atomic::Ordering;

use quirelog_backup::{RestoreRecord, SettlementStage, fetch_status};
use quirelog_format::{ShardId, get_generation};
use quirelog_protocol::shard::{ArchiveStatus, RestoreStage};

use crate::engine::Engine;
use crate::error::{Error, Result};
use crate::session::Session;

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

    /// Passes the settlement of the shard's generation to `apply_settlement`, unless that has succeeded before.
    pub(super) async fn settle_shard<F: Future<Output = Result<()>>>(
        &self,
        shard: ShardId,
        status: &ArchiveStatus,
        apply_settlement: impl FnOnce(Vec<u8>) -> F,
    ) -> Result<()> {
        let (archive, generation) = (self.get_shard_archive(shard), status.generation);
        let is_recovered = status.restore_stage.get_recovery_cut_number().is_some();
        match archive.read_restore_record(generation).await? {
            Some(RestoreRecord { stage: SettlementStage::Delivered { .. }, .. }) => Ok(()),
            Some(RestoreRecord { cut_number, stage: SettlementStage::Planned(settlement) }) => {
                apply_settlement(settlement).await?;
                archive.erase_earlier_settlements(generation).await?;
                let announced_number = fetch_status(&*self.store, shard).await?.announced.number;
                let record = RestoreRecord { cut_number, stage: SettlementStage::Delivered { announced_number } };
                archive.write_restore_record(generation, &record).await?;
                quirelog_faults::reach("restore.settled");
                Ok(())
            }
            // Without a backup there is nothing to compare.
            _ if is_recovered && status.retention_ms == 0 => Ok(()),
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

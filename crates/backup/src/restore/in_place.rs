//! Plans the restore of lost shards into their own cluster. See journal/shard-restore.md.
//!
//! The shards keep their sessions' ids and objects. `RestorePlan::restore_cluster` fills them.

use futures::future::try_join_all;
use quirelog_format::{ShardId, get_generation};
use quirelog_protocol::control::ClusterSettings;
use quirelog_protocol::shard::{Cut, RestorePoint, get_position_generation};

use crate::chain::Chain;
use crate::plan::ShardPlan;
use crate::{Bucket, Error, RestorePlan, RestoreRecord, Result, SettlementStage, format_time};

impl RestorePlan {
    /// Plans for the last cut up to `max_time_ms` that all of `shards` have archived, or for `interrupted_point`.
    pub async fn create_in_place(
        bucket: &Bucket,
        settings: ClusterSettings,
        shards: &[ShardId],
        max_time_ms: Option<u64>,
        interrupted_point: Option<RestorePoint>,
    ) -> Result<Self> {
        let number = interrupted_point.map_or(u64::MAX, |point| point.cut.number);
        let limit = Cut { number, time_ms: max_time_ms.unwrap_or(u64::MAX) };
        let plan = Self::create_for_shards(bucket, settings.cluster_id, shards.iter().copied(), limit).await?;
        if let Some(point) = interrupted_point.filter(|point| *point != plan.point) {
            return Err(Error::Refused(format!(
                "an earlier run began to restore the state of {}; repeat its options",
                format_time(point.cut.time_ms)
            )));
        }
        let is_for_latest = interrupted_point.is_none() && max_time_ms.is_none();
        if is_for_latest && let Some(evidence) = plan.find_later_history(None).await? {
            return Err(plan.refuse_older_state(&evidence));
        }
        plan.check_settings(settings).map(|()| plan)
    }

    /// Reads the parts of the segments that the restore needs. Call it before the restore begins, since that fixes its cut.
    pub async fn check_segments(&self, report_progress: &(dyn Fn(u64) + Sync)) -> Result<()> {
        let check_shard = async |plan: &ShardPlan| {
            for chains in plan.iterate_batches() {
                if let Err(error) = plan.load_unpurged_images(chains).await {
                    return Err(match error {
                        Error::Missing(_) | Error::Corrupt(_) => Error::Refused(format!(
                            "the state of {} cannot be restored: {error}. Select an earlier one with --at",
                            format_time(self.point.cut.time_ms)
                        )),
                        error => error,
                    });
                }
                report_progress(chains.iter().map(Chain::get_size_bytes).sum());
            }
            Ok(())
        };
        try_join_all(self.shards.iter().map(check_shard)).await.map(drop)
    }

    /// The highest generation that the archive of `shard` names.
    pub async fn find_used_generation(&self, shard: ShardId) -> Result<u64> {
        let plan = self.get_shard_plan(shard);
        let base_position = plan.archive.list_bases().await?.last().map(|base| base.position);
        let base_position = base_position.max(plan.archive.read_latest_base_position().await?).unwrap_or_default();
        let sequences = plan.tombstones.values().chain([&plan.mark.last_sequence]);
        Ok(sequences.map(|sequence| get_generation(sequence.0)).fold(get_position_generation(base_position), u64::max))
    }

    pub(crate) fn get_shard_plan(&self, shard: ShardId) -> &ShardPlan {
        self.shards.iter().find(|plan| plan.archive.layout.shard == shard).expect("the caller names a planned shard")
    }

    /// Stores `stage` for the restore of `shard` in `generation`.
    pub async fn write_record(&self, shard: ShardId, generation: u64, stage: SettlementStage) -> Result<()> {
        let record = RestoreRecord { cut_number: self.point.cut.number, stage };
        self.get_shard_plan(shard).archive.write_restore_record(generation, &record).await
    }

    /// The shards whose planned state follows a restore in place, and precedes the delivery of its settlement. Each has the cut of
    /// that restore.
    pub async fn list_unsettled_shards(&self) -> Result<Vec<(ShardId, u64)>> {
        let find_cut = async |plan: &ShardPlan| {
            let generation = get_generation(plan.mark.last_sequence.0);
            let number = plan.archive.find_unsettled_cut(generation, plan.mark.cut.number).await?;
            Ok::<_, Error>(number.map(|number| (plan.archive.layout.shard, number)))
        };
        Ok(try_join_all(self.shards.iter().map(find_cut)).await?.into_iter().flatten().collect())
    }
}

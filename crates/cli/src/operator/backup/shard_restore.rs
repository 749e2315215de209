//! `quirelog backup restore-shard`, and `compare-messages`, which is its last stage alone. See journal/shard-restore.md.
//!
//! Its stages are: check that the shards are lost, plan, raise their generations, found them, fill them, and plan the settlement
//! of their messages. A repeated command finds the stage from the store nodes, and continues there.

mod replicas;
mod report;

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use futures::future::try_join_all;
use quirelog_backup::{
    Bucket, RestorePlan, RestoreRecord, SettlementStage, SettlementStates, ShardArchive, fetch_status,
    write_settlements,
};
use quirelog_engine::RecoveryBucket;
use quirelog_engine::clock::{format_time, parse_time};
use quirelog_format::ShardId;
use quirelog_pages::ImageVerifier;
use quirelog_pages::bulk::BulkOptions;
use quirelog_protocol::control::{ClusterSettings, ControlReply, ControlRequest};
use quirelog_protocol::net::{TcpTransport, TlsOptions};
use quirelog_protocol::shard::{RestorePoint, RestoreStage, ShardFounding};
use quirelog_protocol::{Store, StoreClient, StoreClientConfig};
use quirelog_workflow::Settlement;

use self::report::{Report, RestoredShards};
use super::bucket::check_time;
use crate::operator::output::{Output, start_progress};
use crate::recovery::open_bucket;

const RISK: &str = "The restore loses the shard's steps that its backup lacks, which are those of the last seconds before the loss \
    if the backup was current. The lost nodes must never start on their old data directories again. If one of their disks can \
    still be read, run recover-store on it instead. Pass --accept-data-loss to continue";

const RELEASE_WITHOUT_BACKUP: &str = "After a forced recovery, run `quirelog backup release-workflows`. If a serving process of \
    0.4.0 refuses that, run `quirelog backup compare-messages` or upgrade the serving processes first";

#[derive(clap::Args)]
pub struct RestoreShardCommand {
    /// The shards of which every replica is lost
    #[arg(value_name = "SHARD", required = true)]
    shards: Vec<u16>,
    /// Accept the loss of the steps that the backup of those shards lacks
    #[arg(long)]
    accept_data_loss: bool,
    /// Use the last state without a step that began after this time, in RFC 3339 [default: the latest]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    at: Option<u64>,
    #[command(flatten)]
    cluster: ClusterOptions,
}

#[derive(clap::Args)]
pub struct ClusterOptions {
    /// Addresses of some store nodes, separated by commas
    #[arg(long, env = "QUIRELOG_STORES", value_name = "HOST:PORT", value_delimiter = ',', required = true)]
    stores: Vec<String>,
    /// Print one JSON document
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    bulk: BulkOptions,
    #[command(flatten)]
    tls: TlsOptions,
}

struct ShardRestore {
    store: StoreClient,
    settings: ClusterSettings,
    /// In ascending order, like `other_shards`.
    shards: Vec<ShardId>,
    other_shards: Vec<ShardId>,
}

/// What the store nodes hold of the shards to restore.
#[derive(Default)]
struct Progress {
    absent_shards: Vec<ShardId>,
    /// Of those that an earlier run has founded.
    generations: BTreeMap<ShardId, u64>,
    point: Option<RestorePoint>,
    /// Whether one of those lacks sessions.
    has_incomplete_shard: bool,
}

impl RestoreShardCommand {
    pub async fn restore_shards(self) -> anyhow::Result<()> {
        quirelog_process::reserve_descriptors();
        let (restore, bulk) = (self.cluster.connect(&self.shards).await?, &self.cluster.bulk);
        let (store, settings) = (&restore.store, restore.settings);
        let mut progress = restore.fetch_progress().await?;
        let retention_ms = restore.fetch_retention_ms().await?;
        let metadata = open_bucket(bulk, settings.cluster_id).await?;
        restore.check_bucket(&metadata, bulk).await?;
        let bucket = Bucket::new(bulk.build_store().context("invalid bulk storage options")?);
        let plan = match RestorePlan::create_in_place(&bucket, settings, &restore.shards, self.at, progress.point).await
        {
            Ok(plan) => plan,
            Err(error) if !restore.has_lost_cut(&bucket, &progress).await => return Err(error.into()),
            Err(error) => {
                ensure!(self.accept_data_loss, "the backup no longer has the restored cut: {error}. {RISK}");
                let (mut settlement, recovered_shards) =
                    restore.plan_settlement(None, progress.generations, &metadata, &bucket).await?;
                settlement.unchecked.push(format!("the backup no longer has the restored cut: {error}"));
                let restored_shards = progress.point.map(|point| RestoredShards::from_point(point, &restore.shards));
                return self.cluster.print_report(Report { restored_shards, recovered_shards, settlement });
            }
        };
        check_time(self.at, &plan)?;
        let time = format_time(plan.point.cut.time_ms);
        // The cut of an earlier run is older than the backup of a shard that was lost since.
        if let (Some(_), Some(shard), None) = (progress.point, progress.absent_shards.first(), self.at) {
            bail!(
                "an earlier run has restored some of those shards to {time}, and shard {shard} was lost after it; name only \
                 the shards without a replica, or pass --at {} to accept the loss of all their steps since then",
                format_time(plan.get_selecting_time_ms())
            );
        }
        if progress.point.is_none() {
            let progress = start_progress("checking", Some(plan.get_size_bytes()));
            plan.check_segments(&|size_bytes| progress.inc(size_bytes)).await?;
        }
        ensure!(self.accept_data_loss, "the backup has the shard as of {time}. {RISK}");

        let incomplete = "the restore is incomplete; the same command continues it";
        for shard in std::mem::take(&mut progress.absent_shards) {
            let used_generation = plan.find_used_generation(shard).await?;
            // The plan has taken time, and the serving processes refuse any replica that precedes the new generation.
            replicas::check_absence(store, shard).await?;
            let generation = metadata.raise_generation(shard, used_generation).await?;
            replicas::found_shard(store, ShardFounding { shard, generation, retention_ms })
                .await
                .context(incomplete)?;
            progress.generations.insert(shard, generation);
        }
        let omissions = restore.fill_shards(&plan, &progress.generations).await.context(incomplete)?;
        eprintln!("the sessions take queries and transactions again, as of {time}; comparing their messages");

        for (&shard, &generation) in &progress.generations {
            plan.record_deleted_sessions(shard, generation).await.context(incomplete)?;
        }
        let (settlement, recovered_shards) =
            restore.plan_settlement(Some(&plan), progress.generations, &metadata, &bucket).await.context(incomplete)?;
        let restored_shards = RestoredShards::new(&plan, &restore.shards, omissions);
        self.cluster.print_report(Report { restored_shards: Some(restored_shards), recovered_shards, settlement })
    }
}

impl ClusterOptions {
    /// `quirelog backup compare-messages`.
    pub async fn compare_messages(self) -> anyhow::Result<()> {
        quirelog_process::reserve_descriptors();
        let restore = self.connect(&[]).await?;
        let metadata = open_bucket(&self.bulk, restore.settings.cluster_id).await?;
        restore.check_bucket(&metadata, &self.bulk).await?;
        let bucket = Bucket::new(self.bulk.build_store().context("invalid bulk storage options")?);
        if let Some(report) = restore.settle_without_backup(&bucket).await? {
            return self.print_report(report);
        }
        restore.fetch_retention_ms().await?;
        let (settlement, recovered_shards) = restore.plan_settlement(None, BTreeMap::new(), &metadata, &bucket).await?;
        self.print_report(Report { restored_shards: None, recovered_shards, settlement })
    }

    fn print_report(&self, report: Report) -> anyhow::Result<()> {
        Output { is_json: self.json }.print_message(&report, &report)?;
        eprintln!(
            "note: the shard's workflows, and messages to it, are held until you run `quirelog backup release-workflows`"
        );
        report.check_outcome()
    }

    async fn connect(&self, lost_shards: &[u16]) -> anyhow::Result<ShardRestore> {
        let transport = Arc::new(TcpTransport::new(&self.tls)?);
        let store = StoreClient::connect(transport, StoreClientConfig::new(self.stores.clone())).await?;
        let settings = store.watch_map().borrow().settings;
        if let Some(shard) = lost_shards.iter().find(|shard| **shard >= settings.shard_count) {
            bail!("there is no shard {shard}: the cluster has the shards 0 to {}", settings.shard_count - 1);
        }
        let (shards, other_shards): (_, Vec<_>) =
            (0..settings.shard_count).map(ShardId).partition(|shard| lost_shards.contains(&shard.0));
        ensure!(!other_shards.is_empty(), "if every shard is lost, use `quirelog backup restore` with a new cluster");
        Ok(ShardRestore { store, settings, shards, other_shards })
    }
}

impl ShardRestore {
    /// Fails unless each shard has no replica, or is in a restore in place.
    async fn fetch_progress(&self) -> anyhow::Result<Progress> {
        let mut progress = Progress::default();
        for &shard in &self.shards {
            let holders = replicas::list_holders(&self.store, shard).await?;
            if holders.is_empty() {
                progress.absent_shards.push(shard);
                continue;
            }
            let Ok(status) = fetch_status(&self.store, shard).await else {
                bail!(
                    "shard {shard} does not answer, but is not lost: {}. Recover it from those replicas with `quirelog \
                     recover-store`, or start their nodes on empty directories to give them up",
                    holders.join("; ")
                );
            };
            match status.restore_stage {
                RestoreStage::Awaiting if status.generation > 0 => {}
                RestoreStage::Restoring(point)
                | RestoreStage::Recovered { point, .. }
                | RestoreStage::Paused(point)
                    if point.source == self.settings.cluster_id
                        && status.restore_stage.get_recovery_cut_number().is_none() =>
                {
                    let is_same = progress.point.replace(point).is_none_or(|other| other == point);
                    ensure!(is_same, "different commands have restored those shards; repeat each one by itself");
                }
                // A serving process of 0.4.0 refuses the release of such a shard, and names this command.
                stage if stage.get_recovery_cut_number().is_some() && status.retention_ms == 0 => {
                    bail!("shard {shard} is not lost, and its backup is off. {RELEASE_WITHOUT_BACKUP}")
                }
                _ => bail!("shard {shard} is not lost: {}", holders.join("; ")),
            }
            progress.generations.insert(shard, status.generation);
            progress.has_incomplete_shard |= status.restore_stage.is_incomplete();
        }
        Ok(progress)
    }

    /// Whether an earlier run has filled all shards from a cut that has since expired, or was discarded or damaged.
    async fn has_lost_cut(&self, bucket: &Bucket, progress: &Progress) -> bool {
        use quirelog_backup::Error::{Corrupt, Missing, Refused};
        let create_plan = || RestorePlan::create_in_place(bucket, self.settings, &self.shards, None, progress.point);
        progress.absent_shards.is_empty()
            && !progress.has_incomplete_shard
            && matches!(create_plan().await, Err(Refused(_) | Missing(_) | Corrupt(_)))
    }

    /// Returns `None` unless the backup is off and some shard is recovered. Those get an empty settlement, without which a serving
    /// process of 0.4.0 refuses their release.
    async fn settle_without_backup(&self, bucket: &Bucket) -> anyhow::Result<Option<Report>> {
        let ClusterSettings { cluster_id, shard_count, .. } = self.settings;
        let (mut settlement, mut recovered_shards, mut records) = (Settlement::default(), Vec::new(), Vec::new());
        for &shard in &self.other_shards {
            // `fetch_retention_ms` reports a shard that does not answer.
            let Some(status) = fetch_status(&self.store, shard).await.ok().filter(|status| status.retention_ms == 0)
            else {
                return Ok(None);
            };
            if let Some(cut_number) = status.restore_stage.get_recovery_cut_number() {
                let stage = SettlementStage::Planned(settlement.encode_repairs(shard, shard_count));
                let archive = ShardArchive::new(bucket.clone(), cluster_id, shard);
                records.push((archive, status.generation, RestoreRecord { cut_number, stage }));
                settlement.unchecked.push(format!("shard {shard}: the backup is off"));
                recovered_shards.push(shard);
            }
        }
        write_settlements(&records).await?;
        Ok((!records.is_empty()).then_some(Report { restored_shards: None, recovered_shards, settlement }))
    }

    /// Returns that of the other shards, and fails unless they serve.
    async fn fetch_retention_ms(&self) -> anyhow::Result<u64> {
        let fetch_retention_ms = async |&shard: &ShardId| {
            let advice = "recover it first, or name it in `restore-shard` if it has no replica left";
            let status = fetch_status(&self.store, shard)
                .await
                .with_context(|| format!("shard {shard} does not answer; {advice}"))?;
            ensure!(
                !status.restore_stage.is_incomplete(),
                "shard {shard} awaits a restore too; name it in `restore-shard`"
            );
            ensure!(
                status.retention_ms > 0,
                "the backup of shard {shard} is off, so no messages can be compared. {RELEASE_WITHOUT_BACKUP}"
            );
            Ok(status.retention_ms)
        };
        Ok(try_join_all(self.other_shards.iter().map(fetch_retention_ms)).await?.into_iter().fold(0, u64::max))
    }

    /// A copy of the prefix would have an older backup, and the serving processes would not see the new generation.
    async fn check_bucket(&self, metadata: &RecoveryBucket, bulk: &BulkOptions) -> anyhow::Result<()> {
        let ControlReply::ReplicaState(state) = self.store.call_control(ControlRequest::ReadReplica).await? else {
            bail!("the control group's reply has another type");
        };
        metadata
            .check_identity(state.identity.context("no serving process of the cluster has reached a bucket")?)
            .await?;
        let path = bulk.get_location()?.path;
        match state.location.map(|location| location.path) {
            Some(recorded_path) if recorded_path != path => bail!("the cluster uses {recorded_path}, not {path}"),
            _ => Ok(()),
        }
    }

    /// Returns one line for each session that is left out.
    async fn fill_shards(
        &self,
        plan: &RestorePlan,
        generations: &BTreeMap<ShardId, u64>,
    ) -> anyhow::Result<Vec<String>> {
        for (&shard, &generation) in generations {
            // A step must not be acknowledged by the founder's disk alone.
            replicas::wait_for_voters(&self.store, shard).await?;
            if fetch_status(&self.store, shard).await?.restore_stage.is_incomplete() {
                plan.write_record(shard, generation, SettlementStage::Unplanned).await?;
            }
        }
        let progress = start_progress("restoring", Some(plan.get_size_bytes()));
        let omissions =
            plan.restore_cluster(&self.store, self.settings, &|size_bytes| progress.inc(size_bytes)).await?;
        Ok([plan.describe_omissions(), omissions].concat())
    }

    /// Plans and stores the settlement of the restored shards, which have `generations`, and of all that a forced recovery has
    /// paused. Their lost steps can have exchanged messages. It also returns the latter.
    async fn plan_settlement(
        &self,
        plan: Option<&RestorePlan>,
        mut generations: BTreeMap<ShardId, u64>,
        metadata: &RecoveryBucket,
        bucket: &Bucket,
    ) -> anyhow::Result<(Settlement, Vec<ShardId>)> {
        let ClusterSettings { cluster_id, shard_count, .. } = self.settings;
        let open_archive = |shard| ShardArchive::new(bucket.clone(), cluster_id, shard);
        let (mut recovered_shards, mut unchecked) = (Vec::new(), Vec::new());
        for &shard in &self.other_shards {
            let status = fetch_status(&self.store, shard).await?;
            if let Some(cut_number) = status.restore_stage.get_recovery_cut_number() {
                // No purge completes from here on, since the settlement can have its session's messages.
                let archive = open_archive(shard);
                match archive.read_restore_record(status.generation).await {
                    Ok(None) => {
                        let record = RestoreRecord { cut_number, stage: SettlementStage::Unplanned };
                        archive.write_restore_record(status.generation, &record).await?;
                    }
                    Ok(Some(_)) | Err(quirelog_backup::Error::Corrupt(_)) => {}
                    Err(error) => return Err(error.into()),
                }
                recovered_shards.push(shard);
                generations.insert(shard, status.generation);
            } else if matches!(status.restore_stage, RestoreStage::Paused(point) if point.source == cluster_id) {
                ensure!(
                    !self.shards.is_empty(),
                    "shard {shard} is restored and not released; repeat its `restore-shard` instead"
                );
                unchecked.push(format!(
                    "shard {shard} was restored by another command, and its release may deliver messages of these lost steps"
                ));
            }
        }
        ensure!(!generations.is_empty(), "no shard awaits its release after a forced recovery");
        let mut earlier_plans = Vec::new();
        for (&shard, &generation) in &generations {
            if let Some(RestoreRecord { stage: SettlementStage::Planned(bytes), .. }) =
                open_archive(shard).read_intact_restore_record(generation).await?
            {
                earlier_plans.push(bytes);
            }
        }
        // From then on the other sessions refuse a message that a lost step had sent.
        metadata.wait_for_open_generations(&generations).await?;
        let archives = Vec::from_iter((0..shard_count).map(ShardId).map(open_archive));
        let states = SettlementStates::read(&self.store, &archives, &self.shards, plan).await?;
        let (verifier, shards) = (ImageVerifier::new(bucket.store.clone(), cluster_id), generations.keys().copied());
        let mut settlement = Settlement::plan(states, &earlier_plans, verifier, shards.collect(), shard_count).await?;
        settlement.unchecked.extend(unchecked);
        let mut records = Vec::new();
        for (&shard, &generation) in &generations {
            let RestoreStage::Paused(point) = fetch_status(&self.store, shard).await?.restore_stage else {
                bail!("shard {shard} no longer awaits its release");
            };
            let stage = SettlementStage::Planned(settlement.encode_repairs(shard, shard_count));
            records.push((open_archive(shard), generation, RestoreRecord { cut_number: point.cut.number, stage }));
        }
        write_settlements(&records).await?;
        Ok((settlement, recovered_shards))
    }
}

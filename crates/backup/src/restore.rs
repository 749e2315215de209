//! Fills an empty cluster from a plan. It only reads the source's objects: bulk packs are copied to the new cluster's keys.

mod on_demand;

use std::collections::BTreeMap;
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, UNIX_EPOCH};

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use quirelog_format::{ClusterId, CommitRecord, ObjectKey, PackInfo, SessionId, SessionUid, ShardId, get_generation};
use quirelog_protocol::control::ClusterSettings;
use quirelog_protocol::shard::{
    ArchiveCommand, ArchiveStatus, Cut, Query, Rejection, Reply, RestoreCommand, RestoreStage, SessionImage,
    ShardSequence,
};
use quirelog_protocol::{Store, StoreError};
use tokio::sync::Semaphore;

use self::on_demand::OnDemandShard;
use crate::chain::Chain;
use crate::orphans::delete_orphan_packs;
use crate::plan::ShardPlan;
use crate::verify::{EXPIRY_TIMEOUT, LoadedImages};
use crate::{Bucket, Error, RestorePlan, Result, fetch_status, submit_command};

const SHARD_CONCURRENCY: usize = 8;
const SESSION_CONCURRENCY: usize = 32;
const COPY_CONCURRENCY: usize = 512;
const MAX_RECORDS_BYTES: usize = 512 << 10;
const MAX_TOMBSTONE_COUNT: usize = 2048;
const MAX_UID_COUNT: usize = 16_384;
/// The part of a shard's share that the restored bytes may fill. Steps of large sessions are refused a little above it.
const MAX_USE_PERCENT: u64 = 70;

/// Why each session is left out.
type Omissions = BTreeMap<SessionUid, String>;

/// The cluster that is being filled.
struct Target<'a> {
    store: &'a dyn Store,
    cluster: ClusterId,
    copy_permits: Semaphore,
    report_progress: &'a (dyn Fn(u64) + Sync),
}

impl RestorePlan {
    /// Plans a restore into the cluster behind `store`, which must be empty. If a restore into it was interrupted, the plan
    /// is for the same cut.
    pub async fn create_for_cluster(
        bucket: &Bucket,
        source: ClusterId,
        max_time_ms: Option<u64>,
        store: &dyn Store,
        settings: ClusterSettings,
    ) -> Result<Self> {
        if source == settings.cluster_id {
            let advice = "create the new cluster with another --cluster-id";
            return Err(Error::Refused(format!(
                "the store nodes have the source's cluster id, {:016x}; {advice}",
                source.0
            )));
        }
        let statuses = try_join_all((0..settings.shard_count).map(|shard| fetch_status(store, ShardId(shard)))).await?;
        let has_undone_shard = statuses.iter().any(is_awaiting_after_recovery);
        let interrupted_point = statuses.iter().find_map(|status| match status.restore_stage {
            RestoreStage::Paused(point) if has_undone_shard => Some(point),
            RestoreStage::Restoring(point) | RestoreStage::Recovered { point, .. } => Some(point),
            RestoreStage::Running | RestoreStage::Paused(_) | RestoreStage::Awaiting => None,
        });
        let is_available = statuses.iter().all(|status| match status.restore_stage {
            RestoreStage::Running | RestoreStage::Awaiting => status.is_empty,
            RestoreStage::Restoring(point) | RestoreStage::Recovered { point, .. } | RestoreStage::Paused(point) => {
                Some(point) == interrupted_point
            }
        });
        if !is_available {
            let has_finished = statuses.iter().all(|status| matches!(status.restore_stage, RestoreStage::Paused(_)));
            let advice = match has_finished {
                true => "a restore into it has already finished",
                false if has_undone_shard => {
                    "a forced recovery has undone the restore of a shard; stop the clients, whose steps reach no cut, and \
                     restore this cluster's own backup into a new one, created with --await-restore"
                }
                false => "restore into a new one, created with --await-restore",
            };
            return Err(Error::Refused(format!("the cluster has had sessions; {advice}")));
        }
        let number = interrupted_point.map_or(u64::MAX, |point| point.cut.number);
        let is_for_latest = interrupted_point.is_none() && max_time_ms.is_none();
        let latest_cut_ms = if is_for_latest { bucket.read_latest_cut(source).await? } else { None };
        let plan = Self::create(bucket, source, Cut { number, time_ms: max_time_ms.unwrap_or(u64::MAX) }).await?;
        if interrupted_point.is_some_and(|point| point != plan.point) {
            let advice = "repeat its options, or restore into a newly created cluster";
            return Err(Error::Refused(format!("the cluster holds part of another restore; {advice}")));
        }
        if is_for_latest && let Some(evidence) = plan.find_later_history(latest_cut_ms).await? {
            let [time, selecting_time] = [plan.point.cut.time_ms, plan.get_selecting_time_ms()]
                .map(|time_ms| humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(time_ms)));
            let advice =
                format!("try again later, or pass --at {selecting_time} to accept the loss of the later steps");
            return Err(Error::Refused(format!("the last complete state is from {time}, but {evidence}; {advice}")));
        }
        plan.check_settings(settings).map(|()| plan)
    }

    fn check_settings(&self, settings: ClusterSettings) -> Result<()> {
        let shard_count = self.shards.len() as u64;
        if u64::from(settings.shard_count) != shard_count {
            return Err(Error::Refused(format!("the new cluster must be created with --shard-count {shard_count}")));
        }
        let largest_bytes = self.shards.iter().map(ShardPlan::get_size_bytes).max().unwrap_or_default();
        let needed_mib = (largest_bytes * shard_count * 100 / MAX_USE_PERCENT).div_ceil(1 << 20);
        if settings.hot_budget_bytes < needed_mib << 20 {
            let advice =
                format!("run `quirelog cluster hot-budget {needed_mib}MiB`, and lower it again after the restore");
            return Err(Error::Refused(format!(
                "the hot budget of {} bytes is too small; {advice}",
                settings.hot_budget_bytes
            )));
        }
        Ok(())
    }

    /// No session opens until every shard is complete, unless `opens_on_demand`. `report_progress` gets each finished part of `get_size_bytes`.
    /// Returns one line for each session that is left out because a bulk object of it is lost.
    pub async fn restore_cluster(
        &self,
        store: &dyn Store,
        cluster: ClusterId,
        report_progress: &(dyn Fn(u64) + Sync),
    ) -> Result<Vec<String>> {
        self.restore_and_report_omissions(store, cluster, report_progress, &|_| {}).await
    }

    /// Like `restore_cluster`. `report_omissions` gets the lines of the shards that this run fills before any of them
    /// finishes, because a restore that has finished cannot be repeated.
    pub async fn restore_and_report_omissions(
        &self,
        store: &dyn Store,
        cluster: ClusterId,
        report_progress: &(dyn Fn(u64) + Sync),
        report_omissions: &(dyn Fn(Vec<String>) + Sync),
    ) -> Result<Vec<String>> {
        if let Some(ShardPlan { archive, .. }) = self.shards.first() {
            archive.bucket.restore_migrations(archive.layout.cluster, self.point.cut.time_ms, store).await?;
        }
        let target = Target { store, cluster, copy_permits: Semaphore::new(COPY_CONCURRENCY), report_progress };
        let statuses = try_join_all(self.shards.iter().map(|shard| fetch_status(store, shard.get_id()))).await?;
        let get_stage = |shard: &ShardPlan| statuses[usize::from(shard.get_id().0)].restore_stage;
        let unfinished_shards: Vec<_> =
            self.shards.iter().filter(|shard| get_stage(shard) != RestoreStage::Paused(self.point)).collect();
        // Once a shard has finished, those that are `Restoring` are complete, and a serving process may finish one at any time.
        let (incomplete_shards, complete_shards): (Vec<_>, Vec<_>) = self.shards.iter().partition(|shard| {
            unfinished_shards.len() == self.shards.len()
                || matches!(get_stage(shard), RestoreStage::Recovered { .. })
                || is_awaiting_after_recovery(&statuses[usize::from(shard.get_id().0)])
        });
        let begin = |shard: &&ShardPlan| {
            // The tombstone of a purge can be from a generation after the cut.
            let last_sequence = shard.tombstones.values().copied().fold(shard.mark.last_sequence, Ord::max);
            let generation = get_generation(last_sequence.0) + 1;
            target.submit(shard.get_id(), RestoreCommand::Begin { point: self.point, generation })
        };
        try_join_all(incomplete_shards.iter().map(begin)).await?;
        let restores: Vec<_> = incomplete_shards.iter().map(|shard| target.restore_shard(shard)).collect();
        let restores = stream::iter(restores).buffer_unordered(SHARD_CONCURRENCY);
        let early_omissions = Mutex::default();
        let on_demand_target = Target { copy_permits: Semaphore::new(COPY_CONCURRENCY), ..target };
        let on_demand = async {
            if let Some(first) = incomplete_shards.first().filter(|_| self.opens_on_demand) {
                let bucket = Bucket::new(first.archive.bucket.store.clone());
                let shards = incomplete_shards.iter().map(|plan| OnDemandShard::new(plan, bucket.clone()));
                let tasks: Vec<_> =
                    shards.map(|shard| on_demand_target.serve_requests(shard, &early_omissions)).collect();
                try_join_all(tasks).await?;
            }
            std::future::pending().await
        };
        let shard_omissions: Vec<_> = tokio::select! {
            biased;
            result = on_demand => result,
            result = restores.try_collect() => result,
        }?;
        let mut omissions = early_omissions.into_inner().unwrap_or_else(PoisonError::into_inner);
        omissions.extend(shard_omissions.into_iter().flatten());
        report_omissions(omissions.values().cloned().collect());
        try_join_all(unfinished_shards.iter().map(|shard| target.prepare_shard(shard, &omissions))).await?;
        quirelog_faults::reach("restore.copied");
        let finish = |shard: &&ShardPlan| target.submit(shard.get_id(), RestoreCommand::Finish);
        try_join_all(unfinished_shards.iter().map(finish)).await?;
        for chains in
            complete_shards.iter().flat_map(|shard| shard.chains.chunks(SESSION_CONCURRENCY)).collect::<Vec<_>>()
        {
            let lookups: Vec<_> = chains.iter().map(|chain| target.find_earlier_omission(chain)).collect();
            omissions.extend(try_join_all(lookups).await?.into_iter().flatten());
        }
        Ok(omissions.into_values().collect())
    }
}

impl ShardPlan {
    fn get_id(&self) -> ShardId {
        self.archive.layout.shard
    }

    /// The packs of a cut that has expired are not lost, and a later cut has their sessions.
    async fn check_cut_after_omission(&self) -> Result<()> {
        self.check_retention(EXPIRY_TIMEOUT, "restore").await
    }
}

impl Target<'_> {
    fn submit(&self, shard: ShardId, command: RestoreCommand) -> impl Future<Output = Result<()>> + use<> {
        submit_command(self.store, shard, ArchiveCommand::Restore(command))
    }

    async fn restore_shard(&self, plan: &ShardPlan) -> Result<Omissions> {
        let mut omissions = Omissions::new();
        self.add_tombstones(plan, plan.tombstones.clone().into_iter().collect()).await?;
        for chains in plan.iterate_batches() {
            omissions.extend(self.restore_batch(plan, chains).await?);
            (self.report_progress)(chains.iter().map(|chain| chain.get_size_bytes()).sum());
        }
        if !omissions.is_empty() {
            plan.check_cut_after_omission().await?;
        }
        let lost_chains = plan.chains.iter().filter(|chain| omissions.contains_key(&chain.uid));
        let omitted_sessions = lost_chains.map(|chain| (&chain.uid, &chain.session)).chain(&plan.omitted_sessions);
        // They keep messages and steps from creating the omitted sessions again.
        let tombstones =
            omitted_sessions.map(|(uid, session)| (session.clone(), ShardSequence::from_omitted_uid(*uid)));
        self.add_tombstones(plan, tombstones.collect()).await?;
        Ok(omissions)
    }

    async fn restore_batch(&self, plan: &ShardPlan, chains: &[Chain]) -> Result<Omissions> {
        let LoadedImages { images, lost_sessions } = plan.load_unpurged_images(chains).await?;
        if images.len() + lost_sessions.len() < chains.len() {
            return Err(Error::Refused("a session was purged during the restore; repeat it to continue".to_owned()));
        }
        let mut omissions: Omissions =
            lost_sessions.iter().map(|(uid, session, error)| (*uid, describe_omission(session, error))).collect();
        // A serving process that starts now expects an object for each bulk pack that a shard has.
        let copies: Vec<_> = images.iter().map(|image| self.copy_session_packs(plan, image)).collect();
        omissions.extend(try_join_all(copies).await?.into_iter().flatten());
        let images: Vec<_> = images.into_iter().filter(|image| !omissions.contains_key(&image.uid)).collect();
        let restores = stream::iter(images).map(|image| self.restore_session(image));
        restores.buffer_unordered(SESSION_CONCURRENCY).try_collect::<()>().await.map(|()| omissions)
    }

    async fn add_tombstones(&self, plan: &ShardPlan, tombstones: Vec<(SessionId, ShardSequence)>) -> Result<()> {
        for tombstones in tombstones.chunks(MAX_TOMBSTONE_COUNT) {
            self.submit(plan.get_id(), RestoreCommand::AddTombstones(tombstones.to_vec())).await?;
        }
        Ok(())
    }

    /// Returns the omission of `chain` if an earlier run left it out of a shard that has finished.
    async fn find_earlier_omission(&self, chain: &Chain) -> Result<Option<(SessionUid, String)>> {
        let query = |query| self.store.query(chain.uid.shard(), query);
        match query(Query::GetSession(chain.session.clone())).await {
            Ok(Reply::Status(status)) if status.uid == chain.uid => return Ok(None),
            Ok(_) | Err(StoreError::Rejected(Rejection::NotFound)) => {}
            Err(error) => return Err(error.into()),
        }
        let Reply::Tombstone(tombstone) = query(Query::GetTombstone(chain.session.clone())).await? else {
            return Err(Error::from_unexpected_reply("GetTombstone"));
        };
        let is_deleted =
            tombstone.is_some_and(|tombstone| tombstone.sequence > ShardSequence::from_omitted_uid(chain.uid));
        let line = format!("session {:?} was left out by an earlier run", chain.session.as_str());
        Ok((!is_deleted).then_some((chain.uid, line)))
    }

    /// Removes what an interrupted run added and this one lacks, and checks that the rest is complete.
    async fn prepare_shard(&self, plan: &ShardPlan, omissions: &Omissions) -> Result<()> {
        let uids: Vec<_> =
            plan.chains.iter().map(|chain| chain.uid).filter(|uid| !omissions.contains_key(uid)).collect();
        let mut after = None;
        for start in (0..uids.len().max(1)).step_by(MAX_UID_COUNT) {
            let end = uids.len().min(start + MAX_UID_COUNT);
            let command =
                RestoreCommand::Prepare { after, uids: uids[start..end].to_vec(), is_last: end == uids.len() };
            self.submit(plan.get_id(), command).await?;
            after = uids[..end].last().copied();
        }
        // The backup of a history of this cluster that a forced recovery lost names the packs of the sessions that it
        // created, whose uids follow the cut.
        // An admitted session may have dropped a pack that was copied again afterwards.
        let admitted_ids = self.list_admitted_ids(plan.get_id()).await?;
        let is_purged = |uid: SessionUid| match plan.chains.binary_search_by_key(&uid, |chain| chain.uid) {
            Ok(index) => admitted_ids.contains(&plan.chains[index].session),
            Err(_) => uid.sequence() <= plan.mark.last_sequence.0,
        };
        delete_orphan_packs(self.store, &plan.archive.bucket, self.cluster, plan.get_id(), is_purged).await
    }

    /// Returns the session's omission if one of its bulk objects is lost.
    async fn copy_session_packs(&self, plan: &ShardPlan, image: &SessionImage) -> Result<Option<(SessionUid, String)>> {
        let copies: Vec<_> = list_bulk_packs(image).map(|info| self.copy_pack(plan, image.uid, info)).collect();
        let problem = try_join_all(copies).await?.into_iter().flatten().next();
        Ok(problem.map(|error| (image.uid, describe_omission(&image.session, &error))))
    }

    /// Returns what is wrong with the source's object, if the target cannot get an intact copy.
    async fn copy_pack(&self, plan: &ShardPlan, uid: SessionUid, info: &PackInfo) -> Result<Option<Error>> {
        let _permit = self.copy_permits.acquire().await;
        let bucket = &plan.archive.bucket;
        let [source, target] =
            [plan.archive.layout.cluster, self.cluster].map(|cluster| get_pack_path(cluster, uid, info));
        match bucket.copy_object(&source, &target, info.size_bytes).await {
            // An interrupted run may have copied it.
            Ok(()) | Err(Error::Missing(_)) => {}
            Err(error) => return Err(error),
        }
        // S3 sends status 200 before a copy finishes.
        let Err(error) = check_pack_size(bucket, &target, info).await else { return Ok(None) };
        match check_pack_size(bucket, &source, info).await {
            Err(damage @ (Error::Missing(_) | Error::Corrupt(_)))
                if matches!(error, Error::Missing(_) | Error::Corrupt(_)) =>
            {
                Ok(Some(damage))
            }
            _ => Err(error),
        }
    }

    /// An admitted session may have changed in any way since it was complete, so the shard may reject its parts.
    async fn restore_session(&self, image: SessionImage) -> Result<()> {
        let (id, shard) = (image.session.clone(), image.uid.shard());
        match self.add_session(image).await {
            Err(Error::Store(StoreError::Rejected(_))) if self.list_admitted_ids(shard).await?.contains(&id) => Ok(()),
            result => result,
        }
    }

    async fn add_session(&self, image: SessionImage) -> Result<()> {
        let SessionImage { session, uid, manifest, tail, summary, blobs, .. } = image;
        self.submit(uid.shard(), RestoreCommand::AddSession { session, uid, manifest, summary }).await?;
        for (pack, blob) in blobs.into_iter().filter(|(_, blob)| !blob.is_empty()) {
            self.submit(uid.shard(), RestoreCommand::AddBlob { pack, blob }).await?;
        }
        let mut records = tail.into_iter().peekable();
        while records.peek().is_some() {
            let mut size_bytes = 0;
            let take_record = || {
                let record: CommitRecord = records.next_if(|_| size_bytes < MAX_RECORDS_BYTES)?;
                size_bytes += record.deltas.len();
                Some(record)
            };
            let command = RestoreCommand::AddRecords(std::iter::from_fn(take_record).collect());
            self.submit(uid.shard(), command).await?;
        }
        Ok(())
    }
}

fn describe_omission(session: &SessionId, error: &Error) -> String {
    format!("session {:?} was left out: {error}", session.as_str())
}

/// Whether a forced recovery may have returned the shard to its state before a restore.
fn is_awaiting_after_recovery(status: &ArchiveStatus) -> bool {
    status.restore_stage == RestoreStage::Awaiting && status.generation > 0
}

pub(crate) fn list_bulk_packs(image: &SessionImage) -> impl Iterator<Item = &PackInfo> {
    image.manifest.packs.iter().filter(|info| info.tier.has_object())
}

pub(crate) fn get_pack_path(cluster: ClusterId, uid: SessionUid, info: &PackInfo) -> Path {
    Path::from(ObjectKey { cluster, uid, pack: info.id }.to_string())
}

pub(crate) async fn check_pack_size(bucket: &Bucket, path: &Path, info: &PackInfo) -> Result<()> {
    match bucket.get_object_size(path).await? {
        size_bytes if size_bytes == info.size_bytes => Ok(()),
        size_bytes => Err(Error::Corrupt(format!("{path} has {size_bytes} bytes, expected {}", info.size_bytes))),
    }
}

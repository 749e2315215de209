//! Fills an empty cluster from a plan. It only reads the source's objects: bulk packs are copied to the new cluster's keys.
//!
//! A plan of `in_place` fills only its own shards, in the source cluster, and copies nothing.
//!
//! It reads the archive of each source shard once, and sends each session to the shard that `ShardMap` gives it.

mod in_place;
mod on_demand;
mod shard_map;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, PoisonError};

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use quirelog_format::{ClusterId, CommitRecord, ObjectKey, PackInfo, SessionId, SessionUid, ShardId, get_generation};
use quirelog_protocol::control::ClusterSettings;
use quirelog_protocol::shard::{
    ArchiveCommand, ArchiveStatus, Cut, Query, Rejection, Reply, RestoreCommand, RestorePoint, RestoreStage,
    SessionImage, ShardSequence,
};
use quirelog_protocol::{Store, StoreError};
use tokio::sync::Semaphore;

use self::on_demand::OnDemandShard;
use self::shard_map::ShardMap;
use crate::chain::Chain;
use crate::orphans::delete_orphan_packs;
use crate::plan::ShardPlan;
use crate::verify::{EXPIRY_TIMEOUT, LoadedImages};
use crate::{Bucket, Error, RestorePlan, Result, fetch_status, format_time, submit_command};

const SHARD_CONCURRENCY: usize = 8;
/// For each target of a source shard, up to `SHARD_CONCURRENCY` of them.
const SESSION_CONCURRENCY: usize = 32;
const COPY_CONCURRENCY: usize = 512;
const MAX_RECORDS_BYTES: usize = 512 << 10;
const MAX_TOMBSTONE_COUNT: usize = 2048;
const MAX_UID_COUNT: usize = 16_384;
/// The part of a shard's share that the restored bytes may fill. Steps of large sessions are refused a little above it.
const MAX_USE_PERCENT: u64 = 70;

/// Why each session is left out, by its uid in the source.
type Omissions = BTreeMap<SessionUid, String>;

/// The cluster that is being filled.
struct Target<'a> {
    store: &'a dyn Store,
    cluster: ClusterId,
    sources: &'a [ShardPlan],
    shard_map: ShardMap,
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
                    "a forced recovery has undone the restore of a shard; fill it from this cluster's own backup with `quirelog \
                     backup restore-shard`"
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
            return Err(plan.refuse_older_state(&evidence));
        }
        plan.check_settings(settings).map(|()| plan)
    }

    fn refuse_older_state(&self, evidence: &str) -> Error {
        let [time, selecting_time] = [self.point.cut.time_ms, self.get_selecting_time_ms()].map(format_time);
        let advice = format!("try again later, or pass --at {selecting_time} to accept the loss of the later steps");
        Error::Refused(format!("the last complete state is from {time}, but {evidence}; {advice}"))
    }

    fn is_in_place(&self, settings: ClusterSettings) -> bool {
        self.point.source == settings.cluster_id
    }

    fn create_shard_map(&self, settings: ClusterSettings) -> ShardMap {
        let source_count = if self.is_in_place(settings) { settings.shard_count } else { self.shards.len() as u16 };
        ShardMap::new(source_count, settings.shard_count)
    }

    fn list_target_shards(&self, settings: ClusterSettings) -> Vec<ShardId> {
        match self.is_in_place(settings) {
            true => self.shards.iter().map(|plan| plan.archive.layout.shard).collect(),
            false => self.create_shard_map(settings).iterate_targets().collect(),
        }
    }

    fn check_settings(&self, settings: ClusterSettings) -> Result<()> {
        let (shard_map, shard_count) = (self.create_shard_map(settings), u64::from(settings.shard_count));
        let mut sizes_bytes = vec![0; usize::from(settings.shard_count)];
        for chain in self.shards.iter().flat_map(|shard| &shard.chains) {
            sizes_bytes[usize::from(shard_map.convert_uid(&chain.session, chain.uid)?.shard().0)] +=
                chain.get_size_bytes();
        }
        let largest_bytes = sizes_bytes.into_iter().max().unwrap_or_default();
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
        settings: ClusterSettings,
        report_progress: &(dyn Fn(u64) + Sync),
    ) -> Result<Vec<String>> {
        self.restore_and_report_omissions(store, settings, report_progress, &|_| {}).await
    }

    /// Like `restore_cluster`. `report_omissions` gets the lines of the shards that this run fills before any of them
    /// finishes, because a restore that has finished cannot be repeated.
    pub async fn restore_and_report_omissions(
        &self,
        store: &dyn Store,
        settings: ClusterSettings,
        report_progress: &(dyn Fn(u64) + Sync),
        report_omissions: &(dyn Fn(Vec<String>) + Sync),
    ) -> Result<Vec<String>> {
        if let Some(ShardPlan { archive, .. }) = self.shards.first().filter(|_| !self.is_in_place(settings)) {
            archive.bucket.restore_migrations(archive.layout.cluster, self.point.cut.time_ms, store).await?;
            archive.bucket.restore_worker_names(archive.layout.cluster, self.point.cut.time_ms, store).await?;
        }
        let (cluster, sources, shard_map) = (settings.cluster_id, &self.shards[..], self.create_shard_map(settings));
        let copy_permits = Semaphore::new(COPY_CONCURRENCY);
        let target = Target { store, cluster, sources, shard_map, copy_permits, report_progress };
        let shards = self.list_target_shards(settings);
        let statuses = try_join_all(shards.iter().map(|shard| fetch_status(store, *shard))).await?;
        let statuses: BTreeMap<_, _> = shards.iter().copied().zip(statuses).collect();
        let get_status = |shard: &ShardId| &statuses[shard];
        let is_unfinished = |shard: &ShardId| get_status(shard).restore_stage != RestoreStage::Paused(self.point);
        let unfinished_shards: Vec<_> = shards.iter().copied().filter(is_unfinished).collect();
        // Once a shard has finished, those that are `Restoring` are complete, and a serving process may finish one at any time.
        let (incomplete_shards, complete_shards): (BTreeSet<_>, BTreeSet<_>) =
            shards.iter().copied().partition(|shard| {
                unfinished_shards.len() == statuses.len()
                    || matches!(get_status(shard).restore_stage, RestoreStage::Recovered { .. })
                    || is_awaiting_after_recovery(get_status(shard))
            });
        try_join_all(incomplete_shards.iter().map(|shard| target.begin_shard(*shard, self.point))).await?;
        let restores: Vec<_> = sources.iter().map(|source| target.restore_source(source, &incomplete_shards)).collect();
        let restores = stream::iter(restores).buffer_unordered(SHARD_CONCURRENCY);
        let early_omissions = Mutex::default();
        let on_demand_target = Target { copy_permits: Semaphore::new(COPY_CONCURRENCY), ..target };
        let on_demand = async {
            if let Some(first) = sources.first().filter(|_| self.opens_on_demand) {
                let bucket = Bucket::new(first.archive.bucket.store.clone());
                let sources: Vec<_> = sources.iter().map(|plan| OnDemandShard::new(plan, bucket.clone())).collect();
                let serve_requests =
                    |shard: &ShardId| on_demand_target.serve_requests(*shard, &sources, &early_omissions);
                try_join_all(incomplete_shards.iter().map(serve_requests).collect::<Vec<_>>()).await?;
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
        try_join_all(unfinished_shards.iter().map(|shard| target.prepare_shard(*shard, &omissions))).await?;
        quirelog_faults::reach("restore.copied");
        let finish = |shard: &ShardId| target.submit(*shard, RestoreCommand::Finish);
        try_join_all(unfinished_shards.iter().map(finish)).await?;
        let complete_chains: Vec<_> = complete_shards.iter().flat_map(|shard| target.iterate_chains(*shard)).collect();
        for chains in complete_chains.chunks(SESSION_CONCURRENCY) {
            let lookups: Vec<_> = chains.iter().map(|chain| target.find_earlier_omission(chain)).collect();
            omissions.extend(try_join_all(lookups).await?.into_iter().flatten());
        }
        Ok(omissions.into_values().collect())
    }
}

impl ShardPlan {
    /// The packs of a cut that has expired are not lost, and a later cut has their sessions.
    async fn check_cut_after_omission(&self) -> Result<()> {
        self.check_retention(EXPIRY_TIMEOUT, "restore").await
    }
}

impl Target<'_> {
    fn submit(&self, shard: ShardId, command: RestoreCommand) -> impl Future<Output = Result<()>> + use<> {
        submit_command(self.store, shard, ArchiveCommand::Restore(command))
    }

    fn iterate_sources(&self, shard: ShardId) -> impl Iterator<Item = &ShardPlan> {
        let find_index = |source| self.sources.binary_search_by_key(&source, |plan| plan.archive.layout.shard).ok();
        self.shard_map.iterate_sources(shard).filter_map(find_index).map(|index| &self.sources[index])
    }

    /// The sessions that go to `shard`.
    fn iterate_chains(&self, shard: ShardId) -> impl Iterator<Item = &Chain> {
        let chains = self.iterate_sources(shard).flat_map(|source| &source.chains);
        chains.filter(move |chain| self.shard_map.find_target(&chain.session) == shard)
    }

    /// The last generation that a source of `shard` had at the cut.
    fn find_cut_generation(&self, shard: ShardId) -> u64 {
        self.iterate_sources(shard).map(|source| get_generation(source.mark.last_sequence.0)).max().unwrap_or_default()
    }

    fn begin_shard(&self, shard: ShardId, point: RestorePoint) -> impl Future<Output = Result<()>> + use<> {
        // The tombstone of a purge can be from a generation after the cut.
        let tombstones = self.iterate_sources(shard).flat_map(|source| source.tombstones.values());
        let generation =
            tombstones.map(|sequence| get_generation(sequence.0)).fold(self.find_cut_generation(shard), Ord::max);
        self.submit(shard, RestoreCommand::Begin { point, generation: generation + 1 })
    }

    /// Restores the sessions and tombstones of `plan` that go to one of `shards`.
    async fn restore_source(&self, plan: &ShardPlan, shards: &BTreeSet<ShardId>) -> Result<Omissions> {
        let mut omissions = Omissions::new();
        self.add_tombstones(plan.tombstones.clone().into_iter().collect(), shards).await?;
        for chains in plan.iterate_batches() {
            let is_included = |chain: &&Chain| shards.contains(&self.shard_map.find_target(&chain.session));
            let chains: Vec<_> = chains.iter().filter(is_included).cloned().collect();
            omissions.extend(self.restore_batch(plan, &chains).await?);
            (self.report_progress)(chains.iter().map(Chain::get_size_bytes).sum());
        }
        if !omissions.is_empty() {
            plan.check_cut_after_omission().await?;
        }
        let lost_chains = plan.chains.iter().filter(|chain| omissions.contains_key(&chain.uid));
        let omitted_sessions = lost_chains.map(|chain| (&chain.uid, &chain.session)).chain(&plan.omitted_sessions);
        // They keep messages and steps from creating the omitted sessions again.
        let tombstones = omitted_sessions
            .map(|(uid, session)| Ok((session.clone(), self.compute_omission_tombstone(session, *uid)?)));
        self.add_tombstones(tombstones.collect::<Result<_>>()?, shards).await?;
        Ok(omissions)
    }

    /// `uid` is that of the source.
    fn compute_omission_tombstone(&self, session: &SessionId, uid: SessionUid) -> Result<ShardSequence> {
        self.shard_map.convert_uid(session, uid).map(ShardSequence::from_omitted_uid)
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
        let concurrency = SESSION_CONCURRENCY * self.shard_map.count_targets_per_source().min(SHARD_CONCURRENCY);
        restores.buffer_unordered(concurrency).try_collect::<()>().await.map(|()| omissions)
    }

    /// Adds those of `tombstones` that go to one of `shards`.
    async fn add_tombstones(
        &self,
        tombstones: Vec<(SessionId, ShardSequence)>,
        shards: &BTreeSet<ShardId>,
    ) -> Result<()> {
        let mut tombstones_by_shard = BTreeMap::<_, Vec<_>>::new();
        for tombstone in tombstones {
            tombstones_by_shard.entry(self.shard_map.find_target(&tombstone.0)).or_default().push(tombstone);
        }
        tombstones_by_shard.retain(|shard, _| shards.contains(shard));
        for (shard, tombstones) in tombstones_by_shard {
            for tombstones in tombstones.chunks(MAX_TOMBSTONE_COUNT) {
                self.submit(shard, RestoreCommand::AddTombstones(tombstones.to_vec())).await?;
            }
        }
        Ok(())
    }

    /// Returns the omission of `chain` if an earlier run left it out of a shard that has finished.
    async fn find_earlier_omission(&self, chain: &Chain) -> Result<Option<(SessionUid, String)>> {
        let uid = self.shard_map.convert_uid(&chain.session, chain.uid)?;
        let query = |query| self.store.query(uid.shard(), query);
        match query(Query::GetSession(chain.session.clone())).await {
            Ok(Reply::Status(status)) if status.uid == uid => return Ok(None),
            Ok(_) | Err(StoreError::Rejected(Rejection::NotFound)) => {}
            Err(error) => return Err(error.into()),
        }
        let Reply::Tombstone(tombstone) = query(Query::GetTombstone(chain.session.clone())).await? else {
            return Err(Error::from_unexpected_reply("GetTombstone"));
        };
        let is_deleted = tombstone.is_some_and(|tombstone| tombstone.sequence > ShardSequence::from_omitted_uid(uid));
        let line = format!("session {:?} was left out by an earlier run", chain.session.as_str());
        Ok((!is_deleted).then_some((chain.uid, line)))
    }

    /// Removes what an interrupted run added and this one lacks, and checks that the rest is complete.
    async fn prepare_shard(&self, shard: ShardId, omissions: &Omissions) -> Result<()> {
        let chains =
            self.iterate_chains(shard).map(|chain| Ok((self.shard_map.convert_uid(&chain.session, chain.uid)?, chain)));
        let chains: BTreeMap<_, _> = chains.collect::<Result<_>>()?;
        let uids: Vec<_> =
            chains.iter().filter(|(_, chain)| !omissions.contains_key(&chain.uid)).map(|(uid, _)| *uid).collect();
        let mut after = None;
        for start in (0..uids.len().max(1)).step_by(MAX_UID_COUNT) {
            let end = uids.len().min(start + MAX_UID_COUNT);
            let command =
                RestoreCommand::Prepare { after, uids: uids[start..end].to_vec(), is_last: end == uids.len() };
            self.submit(shard, command).await?;
            after = uids[..end].last().copied();
        }
        // Nothing was copied, and the retained history names the packs that the shard does not know.
        if self.sources[0].archive.layout.cluster == self.cluster {
            return Ok(());
        }
        // The backup of a history of this cluster that a forced recovery lost names the packs of the sessions that it
        // created, whose uids follow the cut.
        // An admitted session may have dropped a pack that was copied again afterwards. No purge finds the copies of
        // an omitted session.
        let (admitted_ids, cut_generation) = (self.list_admitted_ids(shard).await?, self.find_cut_generation(shard));
        let is_purged = |uid: SessionUid| match chains.get(&uid) {
            Some(chain) => admitted_ids.contains(&chain.session) || omissions.contains_key(&chain.uid),
            None => get_generation(uid.sequence()) <= cut_generation,
        };
        delete_orphan_packs(self.store, &self.sources[0].archive.bucket, self.cluster, shard, is_purged).await
    }

    /// Returns the session's omission if one of its bulk objects is lost.
    async fn copy_session_packs(&self, plan: &ShardPlan, image: &SessionImage) -> Result<Option<(SessionUid, String)>> {
        let copies: Vec<_> = list_bulk_packs(image).map(|info| self.copy_pack(plan, image, info)).collect();
        let problem = try_join_all(copies).await?.into_iter().flatten().next();
        Ok(problem.map(|error| (image.uid, describe_omission(&image.session, &error))))
    }

    /// Returns what is wrong with the source's object, if the target cannot get an intact copy.
    async fn copy_pack(&self, plan: &ShardPlan, image: &SessionImage, info: &PackInfo) -> Result<Option<Error>> {
        let _permit = self.copy_permits.acquire().await;
        let bucket = &plan.archive.bucket;
        let (uid, pack) = (
            self.shard_map.convert_uid(&image.session, image.uid)?,
            self.shard_map.convert_pack(&image.session, info.id)?,
        );
        let source = get_pack_path(plan.archive.layout.cluster, image.uid, info);
        let target = Path::from(ObjectKey { cluster: self.cluster, uid, pack }.to_string());
        let copy = if source == target { Ok(()) } else { bucket.copy_object(&source, &target, info.size_bytes).await };
        match copy {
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
        let image = self.shard_map.convert_image(image)?;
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

//! This process's part in the backup: it creates cuts and archives shards while it owns their first slots, and keeps the
//! workflows of a restored cluster paused.

mod past_states;
mod shard_restore;
mod status;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::try_join_all;
pub use past_states::{NeighborTimes, PastPoint};
use quirelog_api::backup::BackupSettings;
use quirelog_api::backup::BackupStatus;
use quirelog_backup::{
    Archiver, Bucket, CleanupState, CutClock, DIGEST_FAN_OUT, DigestWriter, ShardArchive, fetch_status,
    finish_remaining_shards, get_cutoff_ms, is_restore_incomplete, submit_command, wait_until_upload_is_due,
};
use quirelog_format::{SessionId, ShardId, get_generation};
use quirelog_protocol::shard::{
    ArchiveCommand, ArchiveStatus, Command, Precondition, Query, Rejection, Reply, RestoreCommand, RestoreStage,
};
use quirelog_protocol::{Store, StoreError};

use quirelog_protocol::worker_workflows::WorkerWorkflows;
use tokio::runtime::Handle;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until};

pub use self::shard_restore::SettlementFailure;
use crate::clock::{Clock, format_time, wait_briefly_for_clock_check};
use crate::engine::Engine;
use crate::error::{Error, ErrorCode, Outcome, Result};
use crate::session::Session;

const MAX_CUT_INTERVAL: Duration = Duration::from_secs(1);
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(250);

pub struct Backup {
    bucket: Bucket,
    cuts: Arc<CutClock>,
    images: past_states::ImageCache,
    /// By `ShardId`: the highest generation whose workflows are known not to be paused. A restore starts a new one.
    released_generations: Vec<AtomicU64>,
    /// By `ShardId`: notified when a workflow waits for that knowledge.
    release_requests: Vec<Notify>,
    /// The time of the last cut that this process has seen archived by all shards.
    latest_cut_ms: AtomicU64,
    /// When the cleanups of this process's shards last refreshed `latest_cut_ms`.
    refreshed_at: tokio::sync::Mutex<Option<Instant>>,
    /// The last revision of the registered migrations that this process has written to the bucket.
    copied_migration_revision: AtomicU64,
    /// What this process last wrote to the bucket.
    copied_worker_names: parking_lot::Mutex<Arc<WorkerWorkflows>>,
}

impl Backup {
    pub fn new(store: Arc<dyn Store>, bucket: Bucket, shard_count: u16) -> Self {
        Self {
            bucket,
            cuts: Arc::new(CutClock::new(store, shard_count)),
            images: Default::default(),
            released_generations: (0..shard_count).map(|_| AtomicU64::new(0)).collect(),
            release_requests: (0..shard_count).map(|_| Notify::new()).collect(),
            latest_cut_ms: AtomicU64::new(0),
            refreshed_at: Default::default(),
            copied_migration_revision: AtomicU64::new(0),
            copied_worker_names: Default::default(),
        }
    }

    fn observe_release(&self, shard: ShardId, status: &ArchiveStatus) {
        if status.restore_stage == RestoreStage::Running {
            self.released_generations[usize::from(shard.0)].fetch_max(status.generation, Ordering::Relaxed);
        }
    }

    fn update_latest_cut(&self, statuses: &[Option<ArchiveStatus>]) {
        if let Some(&(_, time_ms)) = status::list_common_ranges(statuses).last().filter(|_| !statuses.contains(&None)) {
            self.latest_cut_ms.store(time_ms, Ordering::Relaxed);
        }
    }

    /// Asks the shards at most once in `interval`. The result stays the same while one of them is down.
    async fn fetch_latest_cut_ms(&self, interval: Duration) -> u64 {
        let mut refreshed_at = self.refreshed_at.lock().await;
        if refreshed_at.is_none_or(|time| time.elapsed() >= interval) {
            self.update_latest_cut(&self.cuts.fetch_statuses().await);
            *refreshed_at = Some(Instant::now());
        }
        self.latest_cut_ms.load(Ordering::Relaxed)
    }
}

impl From<quirelog_backup::Error> for Error {
    fn from(error: quirelog_backup::Error) -> Self {
        use quirelog_backup::Error::*;
        let code = match error {
            Store(error) => return error.into(),
            // An object that expired during the request is not looked for again.
            BulkUnavailable(_) | Missing(_) => ErrorCode::BulkUnavailable,
            Corrupt(_) => ErrorCode::CorruptData,
            Refused(_) => ErrorCode::InvalidRequest,
        };
        Self::new(code, error.to_string())
    }
}

impl Engine {
    /// Call it between a durable commit of `cause` and a commit of `effect` that depends on it, so that no restore has the
    /// second without the first.
    pub async fn order_commits(&self, cause: &SessionId, effect: &SessionId) -> Result<()> {
        let (cause, effect) = (self.find_shard(cause), self.find_shard(effect));
        Ok(self.backup.cuts.order_shards(cause, effect).await?)
    }

    /// False in a restored cluster until its workflows are released. The poll for due sessions then wakes them.
    pub fn may_run_workflows(&self, session: &Session) -> bool {
        let generation = get_generation(session.pages().epoch().0);
        if generation == 0 {
            return true;
        }
        let index = usize::from(self.find_shard(session.id()).0);
        let is_released = generation <= self.backup.released_generations[index].load(Ordering::Relaxed);
        if !is_released {
            self.backup.release_requests[index].notify_one();
        }
        is_released
    }

    /// A retention of 0 turns the backup off and deletes it.
    pub async fn configure_backup(&self, settings: BackupSettings, precondition: Precondition) -> Result<()> {
        let time_ms = read_cut_time_ms(self.clock.clone()).await;
        let command = match settings {
            BackupSettings { retention_ms, discard_history: false } => {
                ArchiveCommand::Configure { retention_ms, time_ms }
            }
            BackupSettings { retention_ms, .. } => ArchiveCommand::ConfigureAndDiscard { retention_ms, time_ms },
        };
        self.submit_to_all_shards(command, precondition).await
    }

    /// A released shard forgets its restore, so none is released before all have finished, and `apply_settlement` has succeeded
    /// for each one that was restored in place.
    pub async fn release_workflows<F: Future<Output = Result<(), SettlementFailure>>>(
        &self,
        apply_settlement: impl Fn(Vec<u8>) -> F,
    ) -> Result<()> {
        let statuses = try_join_all(self.list_shards().map(|shard| fetch_status(&*self.store, shard))).await?;
        let statuses: Vec<_> = statuses.into_iter().map(Some).collect();
        if is_restore_incomplete(&statuses) {
            return Err(Error::unavailable(
                "the restore has not finished; run `quirelog backup restore` or `restore-shard`",
            ));
        }
        finish_remaining_shards(&*self.store, &statuses).await?;
        let mut held_shards = Vec::from_iter(self.list_shards().zip(statuses.into_iter().flatten()));
        held_shards.retain(|(_, status)| status.restore_stage != RestoreStage::Running);
        let release = async {
            self.settle_shards(&held_shards, &apply_settlement).await?;
            let command = ArchiveCommand::Restore(RestoreCommand::ReleaseWorkflows);
            let replies = held_shards.iter().map(|(shard, _)| submit_command(&*self.store, *shard, command.clone()));
            Ok(try_join_all(Vec::from_iter(replies)).await.map(drop)?)
        };
        // A part of it may have taken effect.
        release.await.map_err(|error: Error| error.with_outcome(Outcome::Unknown))
    }

    /// Starts to erase the deleted incarnations of `session` from the backup.
    pub async fn request_purge(&self, session: &SessionId, precondition: Precondition) -> Result<()> {
        if self.has_foreign_tombstone(session).await? {
            return Ok(());
        }
        match self
            .submit_conditionally(self.find_shard(session), ArchiveCommand::RequestPurge(session.clone()), precondition)
            .await
        {
            Err(quirelog_backup::Error::Store(StoreError::Rejected(Rejection::NotFound))) => {
                Err(Error::not_found(format!("session {:?} was never deleted; delete it first", session.as_str())))
            }
            Err(quirelog_backup::Error::Store(StoreError::Rejected(Rejection::Invalid(detail)))) => {
                // An earlier copy of the command may have been the one that reached the limit.
                Err(Error::new(ErrorCode::Overloaded, detail).with_outcome(Outcome::Unknown))
            }
            result => Ok(result?),
        }
    }

    /// Whether a restore by release 0.2.0 has left a tombstone above the uid of the live or the next incarnation, which a
    /// purge would erase. A delete replaces the tombstone, so this cluster has no deleted incarnation to purge.
    async fn has_foreign_tombstone(&self, session: &SessionId) -> Result<bool> {
        let Some(tombstone) = self.fetch_tombstone(session).await? else { return Ok(false) };
        let query = |query| self.store.query(self.find_shard(session), query);
        let Reply::Due { sequence, .. } = query(Query::ListDue { slots: Vec::new(), until_ms: 0, limit: 1 }).await?
        else {
            return Err(Error::from_unexpected_reply("ListDue"));
        };
        if sequence < tombstone.sequence {
            return Ok(true);
        }
        match query(Query::GetSession(session.clone())).await {
            Ok(Reply::Status(status)) => Ok(status.uid.sequence() < tombstone.sequence.0),
            Ok(_) => Err(Error::from_unexpected_reply("GetSession")),
            Err(StoreError::Rejected(Rejection::NotFound)) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    pub async fn fetch_backup_status(&self) -> BackupStatus {
        let statuses = self.backup.cuts.fetch_statuses().await;
        let mut status = status::summarize_statuses(&statuses, self.clock.read_checked_ms());
        let now_ms = self.clock.read_time().earliest_ms();
        let cutoff_at = statuses.iter().flatten().map(|shard| get_cutoff_ms(shard, now_ms)).max().map(format_time);
        status.earliest_at = status.earliest_at.max(cutoff_at).min(status.latest_at.clone());
        status
    }

    pub(crate) fn spawn_backup_tasks(self: &Arc<Self>, runtime: &Handle) {
        self.spawn_task(runtime, create_cuts);
        self.spawn_task(runtime, record_latest_cuts);
        let (archiver_runtime, archiver_store) = match &self.config.archiver_channel {
            Some((runtime, store)) => (runtime, self.bucket_verifier.create_fenced_store(store.clone())),
            None => (runtime, self.store.clone()),
        };
        for shard in self.list_shards() {
            let archiver =
                Archiver::new(archiver_store.clone(), self.get_shard_archive(shard), self.config.backup_interval);
            let upload_count = archiver.watch_upload_count();
            self.spawn_task(archiver_runtime, |engine| archive_shard(engine, shard, archiver));
            self.spawn_task(runtime, |engine| write_digests(engine, shard, upload_count));
            self.spawn_task(runtime, |engine| clean_up_archive(engine, shard));
            self.spawn_task(runtime, |engine| watch_release(engine, shard));
        }
    }

    async fn submit_to_all_shards(&self, command: ArchiveCommand, precondition: Precondition) -> Result<()> {
        let replies =
            self.list_shards().map(|shard| self.submit_conditionally(shard, command.clone(), precondition.clone()));
        // One shard may apply a command that another rejects.
        try_join_all(replies).await.map(drop).map_err(|error| Error::from(error).with_outcome(Outcome::Unknown))
    }

    async fn submit_conditionally(
        &self,
        shard: ShardId,
        command: ArchiveCommand,
        precondition: Precondition,
    ) -> quirelog_backup::Result<()> {
        Ok(self.store.submit(shard, Command::ConditionalArchive { precondition, command }).await.map(drop)?)
    }

    pub fn get_cluster_version(&self) -> u32 {
        self.membership.get_routes().map.cluster_version
    }

    fn get_shard_archive(&self, shard: ShardId) -> ShardArchive {
        ShardArchive::new(self.backup.bucket.clone(), self.membership.get_routes().map.settings.cluster_id, shard)
    }

    fn create_archiver(&self, shard: ShardId) -> Archiver {
        Archiver::new(self.store.clone(), self.get_shard_archive(shard), self.config.backup_interval)
    }

    /// The first slots of the shards have different owners, as a rule. Two owners during a handover are harmless.
    fn owns_first_slot(&self, shard: ShardId) -> bool {
        self.membership.get_routes().map.slots[usize::from(shard.0)].server == Some(self.membership.server)
    }

    /// Returns at once after a takeover, so that the steps at risk stay few.
    async fn wait_for_first_slot(&self, shard: ShardId) {
        let server = Some(self.membership.server);
        self.membership.wait_for_routes(|routes| routes.map.slots[usize::from(shard.0)].server == server).await;
    }
}

async fn read_cut_time_ms(clock: Arc<dyn Clock>) -> u64 {
    wait_briefly_for_clock_check(&*clock).await;
    clock.read_checked_ms()
}

async fn create_cuts(engine: Arc<Engine>) {
    let mut age = status::AgeEstimate::default();
    loop {
        let next_cut_at = Instant::now() + engine.config.backup_interval.min(MAX_CUT_INTERVAL);
        engine.backup.images.drop_unused_images();
        if engine.owns_first_slot(ShardId(0)) {
            let statuses = engine.backup.cuts.fetch_statuses().await;
            let clock = engine.clock.clone();
            let now_ms = read_cut_time_ms(clock.clone()).await;
            status::publish_metrics(Some(&age.complete_status(status::summarize_statuses(&statuses, now_ms), now_ms)));
            engine.backup.cuts.create_cut(&statuses, now_ms, move || read_cut_time_ms(clock.clone())).await;
            engine.backup.update_latest_cut(&statuses);
            if let Err(error) = finish_remaining_shards(&*engine.store, &statuses).await {
                tracing::warn!(%error, "cannot finish the restore of a shard");
            }
        } else {
            age = Default::default();
            status::publish_metrics(None);
        }
        sleep_until(next_cut_at).await;
    }
}

/// Apart from `create_cuts`, which must not wait for the bucket.
async fn record_latest_cuts(engine: Arc<Engine>) {
    let cluster = engine.membership.get_routes().map.settings.cluster_id;
    let (record, mut recorded_ms) = (engine.backup.bucket.open_latest_cut_record(cluster), 0);
    loop {
        sleep(engine.config.backup_interval).await;
        let time_ms = engine.backup.latest_cut_ms.load(Ordering::Relaxed);
        if time_ms != recorded_ms && engine.owns_first_slot(ShardId(0)) {
            match record.write_line(&time_ms.to_string(), time_ms).await {
                Ok(()) => recorded_ms = time_ms,
                Err(error) => tracing::warn!(%error, "cannot record the latest cut"),
            }
        }
    }
}

async fn archive_shard(engine: Arc<Engine>, shard: ShardId, archiver: Archiver) {
    let interval = engine.config.backup_interval;
    // The random start keeps the shards from being read at the same time.
    let first_upload_at = Instant::now() + interval.mul_f64(quirelog_random::draw_value());
    wait_until_upload_is_due(&*engine.store, shard, first_upload_at).await;
    loop {
        engine.wait_for_first_slot(shard).await;
        let started_at = Instant::now();
        copy_migrations(&engine).await;
        if shard == ShardId(0) {
            copy_worker_names(&engine).await;
        }
        archiver.set_cluster_version(engine.get_cluster_version());
        let delay = archiver.archive_events().await.unwrap_or_else(|error| {
            tracing::warn!(%shard, %error, "cannot archive the shard");
            interval
        });
        // A longer delay leaves the bandwidth to promotions, which make room for steps.
        if delay > interval {
            sleep_until(started_at + delay).await;
        } else {
            wait_until_upload_is_due(&*engine.store, shard, started_at + delay).await;
        }
    }
}

/// Call it before an upload, so that the bucket has the migrations of each cut. It does not depend on the retention.
async fn copy_migrations(engine: &Engine) {
    let (map, copied_revision) = (engine.membership.get_routes().map.clone(), &engine.backup.copied_migration_revision);
    if map.migrations.revision > copied_revision.load(Ordering::Relaxed) {
        match engine.backup.bucket.write_migration_catalog(map.settings.cluster_id, &map.migrations).await {
            Ok(()) => _ = copied_revision.fetch_max(map.migrations.revision, Ordering::Relaxed),
            Err(error) => tracing::warn!(%error, "cannot copy the registered migrations to the bucket"),
        }
    }
}

async fn copy_worker_names(engine: &Engine) {
    let (map, copied_names) = (engine.membership.get_routes().map.clone(), &engine.backup.copied_worker_names);
    if *copied_names.lock() != map.worker_workflows {
        match engine.backup.bucket.write_worker_names(map.settings.cluster_id, &map.worker_workflows).await {
            Ok(()) => *copied_names.lock() = map.worker_workflows.clone(),
            Err(error) => tracing::warn!(%error, "cannot copy the names of the workers' workflows to the bucket"),
        }
    }
}

/// Apart from `archive_shard`, whose uploads must not wait for it.
async fn write_digests(engine: Arc<Engine>, shard: ShardId, mut upload_count: watch::Receiver<usize>) {
    let mut writer = DigestWriter::new(engine.store.clone(), engine.get_shard_archive(shard));
    let mut due_count = DIGEST_FAN_OUT;
    while let Ok(count) = upload_count.wait_for(|count| *count >= due_count).await.map(|count| *count) {
        let remaining_count = writer.write_digests().await.unwrap_or_else(|error| {
            tracing::warn!(%shard, %error, "cannot write the digests of the shard's backup");
            DIGEST_FAN_OUT
        });
        due_count = count + remaining_count;
    }
}

async fn clean_up_archive(engine: Arc<Engine>, shard: ShardId) {
    let (archiver, mut state) = (engine.create_archiver(shard), CleanupState::default());
    let mut next_sweep_at = Instant::now();
    loop {
        sleep(engine.config.backup_interval).await;
        engine.wait_for_first_slot(shard).await;
        // A paused archiver may have written an expired or purged segment since.
        if Instant::now() >= next_sweep_at {
            state.request_sweep();
            next_sweep_at = Instant::now() + engine.config.sweep_interval;
        }
        let common_cut_ms = engine.backup.fetch_latest_cut_ms(engine.config.backup_interval).await;
        let now_ms = engine.clock.read_time().earliest_ms();
        archiver.set_cluster_version(engine.get_cluster_version());
        if let Err(error) = archiver.clean_up(now_ms, common_cut_ms, &mut state).await {
            tracing::warn!(%shard, %error, "cannot clean up the shard's backup");
        }
    }
}

async fn watch_release(engine: Arc<Engine>, shard: ShardId) {
    let index = usize::from(shard.0);
    loop {
        engine.backup.release_requests[index].notified().await;
        match fetch_status(&*engine.store, shard).await {
            Ok(status) if status.restore_stage == RestoreStage::Running => {
                engine.backup.observe_release(shard, &status)
            }
            _ => sleep(RELEASE_POLL_INTERVAL).await,
        }
    }
}

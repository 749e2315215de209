//! Copies a shard's queue of events to the bucket, and deletes what has expired.
//!
//! An archiver keeps nothing that another would need. It acknowledges a segment only after its upload, and the shard
//! takes only an acknowledgement that starts where its queue does. So any number of archivers may run, pause and crash.

use std::future::ready;
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use quirelog_format::{PinId, SessionUid, ShardId};
use quirelog_protocol::shard::{
    ArchiveCommand, ArchiveEvent, ArchiveQuery, ArchiveStatus, Catalog, Query, Rejection, Reply,
    is_survivor_queue_position,
};
use quirelog_protocol::{Store, StoreError};
use tokio::sync::{SemaphorePermit, watch};
use tokio::time::{Instant, sleep};

use crate::catalog::encode_catalog;
use crate::cutoff::OldestDeletes;
use crate::idle_images::ImageRequest;
use crate::latest_uploads::{CATALOG_RECORD_NAME, SEGMENT_RECORD_NAME};
use crate::layout::{BaseKey, SegmentKey};
use crate::orphans::delete_orphan_packs;
use crate::pinned_images::{PinnedImage, PreviousImages};
use crate::purge::Targets;
use crate::purge_records::PurgeRecord;
use crate::segment::{Entry, SegmentBuilder, take_event};
use crate::{Error, Result, RotatingRecord, ShardArchive, fetch_status, get_cutoff_ms, submit_command};

/// A segment ends with the event or image that passes this size.
const SEGMENT_TARGET_BYTES: u64 = 32 << 20;
/// A segment grows beyond this size only with one of the process's permits, which bound the memory of all its archivers.
pub(crate) const LARGE_SEGMENT_BYTES: u64 = 4 << 20;
const INCREMENTAL_IMAGE_CLUSTER_VERSION: u32 = 6;
const IMAGE_REPLACEMENT_CLUSTER_VERSION: u32 = 6;
/// An incremental image at the end of the queue waits this long for another event. Each cut is one.
const NEXT_EVENT_TIMEOUT: Duration = Duration::from_secs(5);
const NEXT_EVENT_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Images are loaded with a concurrency in this range, such that those of the recent mean size take `IMAGE_WINDOW_BYTES`. Each
/// offload queues a tiny image, and the round trips to the shard would otherwise limit their rate.
const IMAGE_CONCURRENCIES: (u64, u64) = (4, 32);
const IMAGE_WINDOW_BYTES: u64 = 2 << 20;
const DELETE_CONCURRENCY: usize = 8;
const MAX_FAILED_DELETE_COUNT: usize = 64;
/// After a slow upload the archiver waits this multiple of its duration, if promotions need the bandwidth.
const SLOW_UPLOAD_DELAY_FACTOR: u32 = 4;
/// Only the next upload shows that the bucket has recovered, so this bounds how long the backup lags after a fault.
const MAX_SLOW_UPLOAD_DELAY: Duration = Duration::from_secs(8);
/// What awaits an upload must fit in the shard's free room. So the interval shrinks, by up to the second factor, until
/// a segment takes one part in the first of that room. A segment below the third value is not worth the query.
const FREE_CAPACITY_DIVISOR: f64 = 8.0;
const MAX_INTERVAL_DIVISOR: u32 = 16;
const MIN_PACED_SEGMENT_BYTES: u64 = 256 << 10;

pub struct Archiver {
    pub(crate) store: Arc<dyn Store>,
    pub(crate) archive: ShardArchive,
    pub(crate) shard: ShardId,
    interval: Duration,
    /// When the last call of `archive_events` started.
    polled_at: Mutex<Instant>,
    /// A moving average.
    mean_image_bytes: AtomicU64,
    previous_images: Mutex<PreviousImages>,
    cluster_version: AtomicU32,
    upload_count: watch::Sender<usize>,
    segment_record: RotatingRecord,
    catalog_record: RotatingRecord,
}

/// A segment while its events are read.
#[derive(Default)]
struct SegmentDraft<'a> {
    builder: SegmentBuilder,
    /// Its `end_position` is that of the segment.
    previous_images: PreviousImages,
    /// Set while the last event is an incremental image, with which no segment may end.
    last_incremental_image: Option<PinnedImage>,
    image_requests: Vec<ImageRequest>,
    memory_permit: Option<SemaphorePermit<'a>>,
}

/// What one process has found done. It only spares requests.
#[derive(Default)]
pub struct CleanupState {
    /// That of the last cleanup outside a restore.
    generation: u64,
    deleted_position: u64,
    is_erased: bool,
    targets: Targets,
    copied_pins: Option<Vec<PinId>>,
    oldest_deletes: OldestDeletes,
    /// The last `RetentionStatus::expired_uids` whose packs were deleted.
    swept_uids: Vec<SessionUid>,
    are_lost_packs_swept: bool,
    /// The bases that have a retention record.
    recorded_positions: Vec<u64>,
    /// The generation in which the bucket had a base of a lost history.
    lost_backup_generation: Option<u64>,
    /// The last base whose image objects were compared with the bucket.
    checked_base_position: u64,
}

impl CleanupState {
    /// Makes the next cleanup list the bucket for objects that a late PUT has brought back.
    pub fn request_sweep(&mut self) {
        (self.deleted_position, self.is_erased, self.are_lost_packs_swept) = (0, false, false);
        self.recorded_positions.clear();
        self.lost_backup_generation = None;
    }
}

impl Archiver {
    pub fn new(store: Arc<dyn Store>, archive: ShardArchive, interval: Duration) -> Self {
        Self {
            store,
            shard: archive.layout.shard,
            segment_record: archive.open_upload_record(SEGMENT_RECORD_NAME),
            catalog_record: archive.open_upload_record(CATALOG_RECORD_NAME),
            archive,
            interval,
            polled_at: Mutex::new(Instant::now()),
            mean_image_bytes: AtomicU64::new(IMAGE_WINDOW_BYTES),
            previous_images: Mutex::default(),
            cluster_version: AtomicU32::new(0),
            upload_count: watch::Sender::new(0),
        }
    }

    /// Allows the formats that only the releases which support `cluster_version` read.
    pub fn set_cluster_version(&self, cluster_version: u32) {
        self.cluster_version.store(cluster_version, Ordering::Relaxed);
    }

    /// The number of segments that this archiver has uploaded.
    pub fn watch_upload_count(&self) -> watch::Receiver<usize> {
        self.upload_count.subscribe()
    }

    /// Uploads one segment, if there are events. Returns the time from the start of this call to the next.
    pub async fn archive_events(&self) -> Result<Duration> {
        let now = Instant::now();
        let period = now - std::mem::replace(&mut *self.polled_at.lock().unwrap_or_else(PoisonError::into_inner), now);
        let status = fetch_status(&*self.store, self.shard).await?;
        let start = status.start_position;
        if start == status.end_position {
            return Ok(self.interval);
        }
        let build = async {
            let mut damaged_pins = Vec::new();
            loop {
                let SegmentDraft { builder, previous_images, image_requests, memory_permit, .. } =
                    self.build_segment(&status, &damaged_pins).await?;
                let (marks, key) = (builder.list_marks(), SegmentKey { start, end: previous_images.end_position });
                match self.encode_segment(builder, key).await? {
                    Ok(upload) => {
                        let image_objects = self.upload_idle_images(image_requests).await?;
                        break Ok((upload, marks, previous_images, image_objects, memory_permit));
                    }
                    Err(pin) => damaged_pins.push(pin),
                }
            }
        };
        let (upload, marks, previous_images, image_objects, memory_permit) = match build.await {
            // The shard ignores this if it has moved on.
            Err(Error::Store(StoreError::Rejected(Rejection::NotFound | Rejection::PinExpired))) => {
                self.submit(ArchiveCommand::Abandon { start_position: start }).await?;
                return Ok(self.interval);
            }
            result => result?,
        };
        let (end, size_bytes) = (previous_images.end_position, upload.size_bytes);
        quirelog_faults::reach("archive.built");
        let path = self.archive.layout.get_segment_path(SegmentKey { start, end });
        let upload_time = upload.finish().await?;
        drop(memory_permit);
        // The record of the gap before the next base must name the last segment of the lost history.
        if !is_survivor_queue_position(start) {
            self.segment_record.write_line(path.filename().unwrap_or_default(), status.announced.time_ms).await?;
        }
        quirelog_faults::reach("archive.uploaded");
        metrics::counter!("quirelog_backup_bytes_total").increment(size_bytes);
        self.upload_count.send_modify(|count| *count += 1);
        if !image_objects.is_empty() {
            self.submit(ArchiveCommand::ConfirmImages(image_objects)).await?;
        }
        self.submit(ArchiveCommand::Acknowledge { start_position: start, end_position: end, marks }).await?;
        *self.previous_images.lock().unwrap_or_else(PoisonError::into_inner) = previous_images;
        // If the segment expired during its upload, the cleanup may have listed the bucket before it arrived.
        let ArchiveStatus { expired_position, retention_ms, .. } = fetch_status(&*self.store, self.shard).await?;
        if end <= expired_position {
            self.delete_expired_objects(expired_position, retention_ms > 0).await?;
        }
        Ok(if upload_time > self.interval && self.may_pause_for_promotions().await? {
            now.elapsed() + (upload_time * SLOW_UPLOAD_DELAY_FACTOR).min(MAX_SLOW_UPLOAD_DELAY)
        } else if end < status.end_position {
            Duration::ZERO
        } else if status.lacks_base {
            self.interval / 8
        } else {
            self.choose_interval(size_bytes, period).await
        })
    }

    /// Whether promotions wait for the bucket, and the queue is too short to overflow during a pause.
    async fn may_pause_for_promotions(&self) -> Result<bool> {
        let status = fetch_status(&*self.store, self.shard).await?;
        let queue_bytes = status.end_position - status.start_position;
        if status.promotion_backlog_bytes == 0 || queue_bytes >= SEGMENT_TARGET_BYTES / 2 {
            return Ok(false);
        }
        let Reply::Usage(usage) = self.query(Query::GetUsage).await? else {
            return Err(Error::from_unexpected_reply("GetUsage"));
        };
        Ok(queue_bytes as f64 * FREE_CAPACITY_DIVISOR <= usage.hot_budget_bytes.saturating_sub(usage.hot_bytes) as f64)
    }

    /// The shard produced a segment of `size_bytes` within `period`.
    async fn choose_interval(&self, size_bytes: u64, period: Duration) -> Duration {
        if size_bytes >= MIN_PACED_SEGMENT_BYTES
            && let Ok(Reply::Usage(usage)) = self.query(Query::GetUsage).await
        {
            let target_bytes = usage.hot_budget_bytes.saturating_sub(usage.hot_bytes) as f64 / FREE_CAPACITY_DIVISOR;
            let interval = Duration::try_from_secs_f64(period.as_secs_f64() * target_bytes / size_bytes as f64);
            return interval.unwrap_or(self.interval).clamp(self.interval / MAX_INTERVAL_DIVISOR, self.interval);
        }
        self.interval
    }

    /// Reads about the events that `status` lists. The images of `damaged_pins` have a blob that no replica can read.
    async fn build_segment(&self, status: &ArchiveStatus, damaged_pins: &[PinId]) -> Result<SegmentDraft<'_>> {
        let mut previous_images = self.previous_images.lock().unwrap_or_else(PoisonError::into_inner).clone();
        if std::mem::replace(&mut previous_images.end_position, status.start_position) != status.start_position {
            previous_images.start_period();
        }
        let mut draft = SegmentDraft { previous_images, ..SegmentDraft::default() };
        let mut empty_since = None;
        while draft.previous_images.end_position < status.end_position || draft.last_incremental_image.is_some() {
            let events = self.read_events(draft.previous_images.end_position).await?;
            if events.is_empty() {
                if empty_since.get_or_insert_with(Instant::now).elapsed() >= NEXT_EVENT_TIMEOUT {
                    break;
                }
                sleep(NEXT_EVENT_POLL_INTERVAL).await;
            } else if self.add_events(&mut draft, events, status, damaged_pins).await?.is_break() {
                break;
            }
        }
        if let Some(pinned) = draft.last_incremental_image.take() {
            draft.previous_images.add_image(&pinned, false);
            draft.builder.complete_last_image(&pinned);
            self.reserve_segment_memory(&mut draft).await;
        }
        Ok(draft)
    }

    /// Returns the next events from `position`, each with its encoding.
    async fn read_events(&self, position: u64) -> Result<Vec<(ArchiveEvent, Bytes)>> {
        let Reply::Blob(mut bytes) = self.query(Query::Archive(ArchiveQuery::ReadEvents { position })).await? else {
            return Err(Error::from_unexpected_reply("ReadEvents"));
        };
        let mut events = Vec::new();
        while !bytes.is_empty() {
            events.push(take_event(&mut bytes).map_err(|problem| Error::Corrupt(format!("the queue {problem}")))?);
        }
        Ok(events)
    }

    /// Breaks where the segment must end. A base starts a segment.
    async fn add_events<'a>(
        &'a self,
        draft: &mut SegmentDraft<'a>,
        events: Vec<(ArchiveEvent, Bytes)>,
        status: &ArchiveStatus,
        damaged_pins: &[PinId],
    ) -> Result<ControlFlow<()>> {
        let pins: Vec<_> = events.iter().filter_map(|(event, _)| get_image_pin(event)).collect();
        let load_image =
            |pin| async move { if damaged_pins.contains(&pin) { Ok(None) } else { self.load_pinned_image(pin).await } };
        let mut images = stream::iter(pins).map(load_image).buffered(self.choose_image_concurrency());
        let may_be_incremental = self.cluster_version.load(Ordering::Relaxed) >= INCREMENTAL_IMAGE_CLUSTER_VERSION;
        for (event, encoded) in events {
            let SegmentDraft { builder, previous_images, .. } = draft;
            let (start, position, size_bytes) = (status.start_position, previous_images.end_position, encoded.len());
            let (mut incremental_image, mut is_complete_large_image) = (None, false);
            if event.is_base() {
                if position > start {
                    return Ok(ControlFlow::Break(()));
                }
                previous_images.start_period();
            }
            match event {
                ArchiveEvent::Base(catalog) => self.upload_catalog(catalog, position, status).await?,
                ArchiveEvent::ReleasedBase(catalog) => self.upload_catalog(catalog.into(), position, status).await?,
                ArchiveEvent::IdleImage { uid, pin, pack } => draft.image_requests.push((uid, pin, pack)),
                ArchiveEvent::Record(record) => builder.add_record(&record, encoded),
                ArchiveEvent::Create { session, uid } => builder.add_entry(Entry::Create { session, uid }),
                ArchiveEvent::Image { session, uid, pin } => match images.try_next().await?.flatten() {
                    Some(pinned) => {
                        let previous_bytes = builder.size_bytes;
                        let new_blob_keys = previous_images.add_image(&pinned, may_be_incremental);
                        let is_incremental = new_blob_keys.is_some();
                        builder.add_pinned_image(&pinned, new_blob_keys);
                        self.record_image_size(builder.size_bytes - previous_bytes);
                        is_complete_large_image = !is_incremental && pinned.is_large();
                        incremental_image = is_incremental.then_some(pinned);
                    }
                    // A rebuild reads only uploaded segments.
                    None if builder.has_session(uid) => return Ok(ControlFlow::Break(())),
                    None => {
                        previous_images.remove_session(uid);
                        self.rebuild_image(builder, start, session, uid, pin).await?
                    }
                },
                ArchiveEvent::Delete { session, uid, tombstone } => {
                    previous_images.remove_session(uid);
                    builder.add_entry(Entry::Delete { session, uid, tombstone });
                }
                ArchiveEvent::Cut(mark) => builder.add_entry(Entry::Cut(mark)),
                ArchiveEvent::UnconfirmedCut(mark) => builder.add_entry(Entry::UnconfirmedCut(mark)),
                ArchiveEvent::CutConfirmation(cut) => builder.add_entry(Entry::CutConfirmation(cut)),
                ArchiveEvent::DeletedKeys { .. } => builder.add_deleted_keys(encoded),
            }
            previous_images.end_position += size_bytes as u64;
            let is_full = builder.size_bytes >= SEGMENT_TARGET_BYTES && incremental_image.is_none();
            draft.last_incremental_image = incremental_image;
            self.reserve_segment_memory(draft).await;
            if is_full || is_complete_large_image {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// A holder of a permit waits only for the shard and the bucket, which have timeouts.
    async fn reserve_segment_memory<'a>(&'a self, draft: &mut SegmentDraft<'a>) {
        if draft.builder.size_bytes > LARGE_SEGMENT_BYTES && draft.memory_permit.is_none() {
            draft.memory_permit = self.archive.bucket.large_segment_permits.acquire().await.ok();
        }
    }

    fn choose_image_concurrency(&self) -> usize {
        let image_count = IMAGE_WINDOW_BYTES / self.mean_image_bytes.load(Ordering::Relaxed).max(1);
        image_count.clamp(IMAGE_CONCURRENCIES.0, IMAGE_CONCURRENCIES.1) as usize
    }

    fn record_image_size(&self, size_bytes: u64) {
        let mean_bytes = self.mean_image_bytes.load(Ordering::Relaxed);
        let weight = IMAGE_CONCURRENCIES.1;
        self.mean_image_bytes.store((mean_bytes * (weight - 1) + size_bytes) / weight, Ordering::Relaxed);
    }

    async fn upload_catalog(&self, catalog: Catalog, position: u64, status: &ArchiveStatus) -> Result<()> {
        let path = self.archive.layout.get_base_path(BaseKey { position, time_ms: catalog.time_ms });
        self.archive.bucket.put_object(&path, encode_catalog(catalog, position).into()).await?;
        self.catalog_record.write_line(path.filename().unwrap_or_default(), status.announced.time_ms).await?;
        // The backup starts here, so earlier objects belong to one that was turned off.
        if status.ranges_ms.is_empty() && !self.fetch_retention().await?.may_have_lost_backup {
            self.archive.write_expiry_record(position).await
        } else {
            self.archive.write_gap_record(position).await
        }
    }

    /// Lets history expire, deletes its objects, and runs the pending purges. A restore needs a cut that all shards have, so
    /// the one at `common_cut_ms` does not expire.
    pub async fn clean_up(&self, now_ms: u64, common_cut_ms: u64, state: &mut CleanupState) -> Result<()> {
        let mut status = fetch_status(&*self.store, self.shard).await?;
        if !status.restore_stage.is_incomplete()
            && std::mem::replace(&mut state.generation, status.generation) != status.generation
        {
            state.request_sweep();
        }
        let now_ms = now_ms.min(common_cut_ms.saturating_add(status.retention_ms).saturating_sub(1));
        if status.next_expiry_ms.is_some_and(|expiry_ms| expiry_ms <= now_ms) {
            state.recorded_positions.clear();
            let bases = self.fetch_retention().await?.retained_bases;
            if let Some(&(position, _)) = bases.iter().find(|(_, expiry_ms)| *expiry_ms > now_ms) {
                self.prepare_expiry(position, status.expired_position).await?;
            }
            self.submit(ArchiveCommand::Expire { now_ms }).await?;
            status = fetch_status(&*self.store, self.shard).await?;
        }
        let mut retention = self.fetch_retention().await?;
        if let Some((base_position, _)) = retention.replacing_base.filter(|(_, first_ms)| *first_ms <= common_cut_ms) {
            state.recorded_positions.clear();
            self.prepare_expiry(base_position, status.expired_position).await?;
            self.submit(ArchiveCommand::DiscardBefore { base_position }).await?;
            (status, retention) = (fetch_status(&*self.store, self.shard).await?, self.fetch_retention().await?);
        }
        if retention.may_have_lost_backup
            && status.retention_ms == 0
            && state.lost_backup_generation != Some(status.generation)
        {
            if self.archive.has_base_from(retention.needed_position).await? {
                state.lost_backup_generation = Some(status.generation);
            } else {
                self.submit(ArchiveCommand::ForgetLostBackup { generation: status.generation }).await?;
            }
        }
        retention.attached_holds.retain(|(_, hold)| hold.base_position < retention.needed_position);
        if !retention.attached_holds.is_empty() {
            // A state that cannot be read must not keep a purge from running.
            if let Err(error) = self.detach_holds(retention.attached_holds).await {
                tracing::warn!(shard = %self.shard, %error, "cannot copy the state of a snapshot that delays the expiry");
            }
            (status, state.copied_pins) = (fetch_status(&*self.store, self.shard).await?, None);
        }
        if status.expired_position > state.deleted_position {
            quirelog_faults::reach("archive.expired");
            match self.delete_expired_objects(status.expired_position, status.retention_ms > 0).await {
                Ok(()) => state.deleted_position = status.expired_position,
                Err(error) => tracing::warn!(shard = %self.shard, %error, "cannot delete an expired object"),
            }
        }
        if status.discard_position.is_some_and(|position| position <= state.deleted_position) {
            self.submit(ArchiveCommand::FinishDiscard { deleted_position: state.deleted_position }).await?;
        }
        let positions = retention.retained_bases.iter().map(|(position, _)| *position);
        let positions: Vec<_> = positions.filter(|position| *position >= status.expired_position).collect();
        if positions != state.recorded_positions {
            match self.archive.write_retention_records(&positions).await {
                Ok(()) => state.recorded_positions = positions,
                Err(error) => tracing::warn!(shard = %self.shard, %error, "cannot record a retained base"),
            }
        }
        // The queue of a survivor has moved above the positions of the purges that wait for it.
        let may_purge = !is_survivor_queue_position(status.start_position);
        let purges = status.purges.iter().filter(|purge| may_purge && purge.position <= status.start_position);
        let mut records: Vec<_> =
            purges.map(|purge| PurgeRecord { purge: purge.clone(), expired_until_ms: None }).collect();
        if status.retention_ms > 0 && retention.needed_position < retention.shortened_position && may_purge {
            let (position, cutoff_ms) = (retention.needed_position, get_cutoff_ms(&status, now_ms));
            records.extend(
                self.find_expired_deletes(position, status.generation, cutoff_ms, &mut state.oldest_deletes).await?,
            );
        }
        if !records.is_empty() || !state.is_erased {
            (state.is_erased, state.copied_pins) = (false, None);
            let extended_records = self.extend_over_lost_segments(&records, status.generation).await?;
            self.erase_sessions(&extended_records, status.expired_position, &mut state.targets).await?;
            state.is_erased = true;
        }
        if state.copied_pins.as_ref() != Some(&retention.detached_pins) {
            state.copied_pins = Some(self.delete_unheld_copies().await?);
        }
        // The segments of a backup that is off end with its dropped queue.
        let erased_position = if status.retention_ms == 0 { u64::MAX } else { state.targets.erased_position };
        records.retain(|record| record.purge.position <= erased_position);
        // A snapshot of a lost state outlives an expired delete, so only a requested purge deletes its packs.
        let requested_purges: Vec<_> =
            records.iter().filter(|record| record.expired_until_ms.is_none()).map(|record| &record.purge).collect();
        if status.generation > 0 && !requested_purges.is_empty() {
            let known_uids = self.fetch_retention().await?.purged_uids;
            self.delete_lost_packs(&requested_purges, known_uids, &state.targets).await?;
            self.sweep_discarded_history(&status, true).await?;
        }
        if !requested_purges.is_empty() && self.has_pending_settlement().await? {
            records.retain(|record| record.expired_until_ms.is_some());
        }
        for record in records {
            self.finish_purge(&record.purge, &state.targets).await?;
            state.oldest_deletes.records.retain(|other| *other != record);
        }
        if std::mem::replace(&mut state.are_lost_packs_swept, true) {
            return Ok(());
        }
        if let Err(error) = self.abort_obsolete_uploads(status.start_position).await {
            tracing::warn!(shard = %self.shard, %error, "cannot abort the obsolete multipart uploads of segments");
        }
        if status.retention_ms > 0
            && self.cluster_version.load(Ordering::Relaxed) >= IMAGE_REPLACEMENT_CLUSTER_VERSION
            && let Err(error) = self.replace_lost_images(&mut state.checked_base_position).await
        {
            tracing::warn!(shard = %self.shard, %error, "cannot check the image objects of the newest base");
        }
        // A shard that was restored in place lacks the purges that were pending, but the bucket has their records.
        let recorded_purges = state.targets.list_requested_purges();
        if status.generation > 0 && !status.restore_stage.is_incomplete() && !recorded_purges.is_empty() {
            self.delete_lost_packs(&recorded_purges, Vec::new(), &state.targets).await?;
        }
        if retention.expired_uids != state.swept_uids {
            let ShardArchive { bucket, layout, .. } = &self.archive;
            let is_expired = |uid| retention.expired_uids.binary_search(&uid).is_ok();
            delete_orphan_packs(&*self.store, bucket, layout.cluster, self.shard, is_expired).await?;
            state.swept_uids = retention.expired_uids;
        }
        self.sweep_discarded_history(&status, false).await
    }

    /// Deletes the retention records of the bases before `position`, before the shard releases their packs. It fails
    /// only if the bucket takes neither a DELETE nor a PUT.
    async fn prepare_expiry(&self, position: u64, expired_position: u64) -> Result<()> {
        if let Err(error) = self.delete_retention_records(position).await {
            tracing::warn!(shard = %self.shard, %error, "cannot delete a retention record");
            // An undeletable record must not stop the expiry, provided that an expiry record can override it.
            self.archive.write_expiry_record(expired_position).await?;
        }
        Ok(())
    }

    async fn delete_retention_records(&self, end_position: u64) -> Result<()> {
        let mut records = self.archive.list_retention_records().await?;
        records.retain(|(_, position)| *position < end_position);
        self.delete_objects(records.into_iter().map(|(path, _)| path).collect()).await
    }

    /// Catalogs go before segments, so that no reader starts from a base whose segments are partly gone. Digests, purge
    /// records and expiry records go last. With `needs_record`, the expiry record for `position` stays.
    async fn delete_expired_objects(&self, position: u64, needs_record: bool) -> Result<()> {
        let layout = self.archive.layout;
        let bases = self.archive.list_bases().await?.into_iter().filter(|base| base.position < position);
        let base_paths: Vec<_> = bases.map(|base| layout.get_base_path(base)).collect();
        // A bucket that is full refuses the record, and needs the deletions.
        if !base_paths.is_empty()
            && let Err(error) = self.archive.write_expiry_record(position).await
        {
            tracing::warn!(shard = %self.shard, %error, "cannot record the expired position");
        }
        let segments = self.archive.list_segments(0..position).await?.into_iter();
        let records = self.archive.list_purge_records(layout.get_purge_prefix()).await?.into_iter();
        let mut record_paths: Vec<_> = records.filter(|(_, end)| *end <= position).map(|(path, _)| path).collect();
        let gaps = self.archive.list_gap_records().await?.into_iter().filter(|key| key.start < position);
        record_paths.extend(gaps.map(|key| layout.get_gap_path(key)));
        let digests = self.archive.list_digests(0..position).await?;
        record_paths.extend(digests.into_iter().map(|key| layout.get_digest_path(key)));
        let record_result = self.delete_retention_records(position).await;
        let base_result = self.delete_objects(base_paths).await;
        self.delete_objects(segments.map(|(key, _)| layout.get_segment_path(key)).collect()).await.and(base_result)?;
        self.delete_objects(record_paths).await?;
        let mut records = self.archive.list_expiry_records().await?;
        // The newest one covers a catalog that a late PUT brings back.
        records.retain(|(_, end)| *end < position || (*end == position && !needs_record));
        self.delete_objects(records.into_iter().map(|(path, _)| path).collect()).await.and(record_result)
    }

    /// An object that cannot be deleted does not keep the others, unless so many fail that the bucket seems to be down.
    async fn delete_objects(&self, paths: Vec<Path>) -> Result<()> {
        let bucket = &self.archive.bucket;
        let deletions = stream::iter(paths).map(|path| async move { bucket.delete_object(&path).await });
        let errors = deletions.buffer_unordered(DELETE_CONCURRENCY).filter_map(|result| ready(result.err()));
        errors.take(MAX_FAILED_DELETE_COUNT).collect::<Vec<_>>().await.pop().map_or(Ok(()), Err)
    }

    pub(crate) async fn query(&self, query: Query) -> Result<Reply> {
        Ok(self.store.query(self.shard, query).await?)
    }

    pub(crate) async fn submit(&self, command: ArchiveCommand) -> Result<()> {
        submit_command(&*self.store, self.shard, command).await
    }
}

fn get_image_pin(event: &ArchiveEvent) -> Option<PinId> {
    if let ArchiveEvent::Image { pin, .. } = event { Some(*pin) } else { None }
}

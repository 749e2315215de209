//! Checks that a restore would succeed, with nothing but the bucket.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use quirelog_format::{PackInfo, SessionId, SessionUid, get_generation};
use quirelog_pages::ImageVerifier;
use quirelog_protocol::codec::decode_message;
use quirelog_protocol::shard::{
    CatalogSession, CutMark, ImageObject, SessionImage, get_first_position, get_position_generation,
};
use tokio::time::{Instant, sleep};

use crate::chain::Chain;
use crate::layout::BaseKey;
use crate::plan::ShardPlan;
use crate::restore::{check_pack_size, get_pack_path};
use crate::segment::{Entry, Image};
use crate::{Error, RestorePlan, Result};

const SHARD_CONCURRENCY: usize = 4;
const READ_CONCURRENCY: usize = 8;
/// The garbage collector can delete the packs of an expired period some backup intervals before its catalog is deleted.
pub(crate) const EXPIRY_TIMEOUT: Duration = Duration::from_secs(10);
const EXPIRY_POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, Default)]
pub struct VerifyOptions {
    /// Only checks that the bulk packs exist with their sizes, without reading any page.
    pub skip_pages: bool,
    /// Also checks the catalogs and segments before the plan's bases, and that their bulk packs exist.
    pub include_history: bool,
}

#[derive(Debug, Default)]
pub struct Verification {
    /// Empty if the backup is intact.
    pub problems: Vec<String>,
}

#[derive(Default)]
pub(crate) struct LoadedImages {
    pub images: Vec<SessionImage>,
    /// The sessions whose image object is missing or damaged.
    pub lost_sessions: Vec<(SessionUid, SessionId, Error)>,
}

/// An object of the retained history, other than a segment or a catalog.
enum OldObject {
    Pack(PackInfo),
    Image(ImageObject),
}

impl Verification {
    /// An error that says nothing about the backup ends the verification.
    fn record_result<T>(&mut self, session: Option<&SessionId>, result: Result<T>) -> Result<Option<T>> {
        match (result, session) {
            (Ok(value), _) => return Ok(Some(value)),
            (Err(error @ (Error::BulkUnavailable(_) | Error::Store(_))), _) => return Err(error),
            (Err(error), Some(session)) => self.problems.push(format!("session {:?}: {error}", session.as_str())),
            (Err(error), None) => self.problems.push(error.to_string()),
        }
        Ok(None)
    }
}

impl RestorePlan {
    /// `report_progress` gets each finished part of `get_size_bytes`.
    pub async fn verify(&self, options: VerifyOptions, report_progress: &(dyn Fn(u64) + Sync)) -> Result<Verification> {
        let checks: Vec<_> =
            self.shards.iter().map(|shard| shard.verify(options, self.is_for_latest, report_progress)).collect();
        let mut checks = stream::iter(checks).buffered(SHARD_CONCURRENCY);
        let mut total = Verification { problems: self.describe_omissions() };
        while let Some(Verification { problems }) = checks.try_next().await? {
            total.problems.extend(problems);
        }
        let (archive, last_ms) = (&self.shards[0].archive, self.point.cut.time_ms);
        let oldest_base =
            if options.include_history { archive.list_retained_bases().await?.first().copied() } else { None };
        let first_ms = oldest_base.map_or(last_ms, |base| base.time_ms);
        total.problems.extend(archive.bucket.verify_migrations(self.point.source, first_ms, last_ms).await?);
        Ok(total)
    }

    /// Fails if the plan's cut has expired, or the backup was turned off.
    pub async fn check_retention(&self) -> Result<()> {
        let checks = self.shards.iter().map(|shard| shard.check_retention(Duration::ZERO, "verification"));
        try_join_all(checks).await.map(drop)
    }
}

impl ShardPlan {
    async fn verify(
        &self,
        options: VerifyOptions,
        is_for_latest: bool,
        report_progress: &(dyn Fn(u64) + Sync),
    ) -> Result<Verification> {
        let mut verification = Verification::default();
        self.verify_segments(options, is_for_latest, &mut verification).await?;
        for generation in 1..=get_generation(self.mark.last_sequence.0) {
            verification.record_result(None, self.archive.read_restore_record(generation).await)?;
        }
        let verifier = ImageVerifier::new(self.archive.bucket.store.clone(), self.archive.layout.cluster);
        for chains in self.iterate_batches() {
            let LoadedImages { images, lost_sessions } =
                verification.record_result(None, self.load_unpurged_images(chains).await)?.unwrap_or_default();
            let verify_image = |image: SessionImage| async {
                let (session, uid) = (image.session.clone(), image.uid);
                let result = match self.verify_image(&verifier, image, options).await {
                    Err(error) => {
                        let is_purged = self.archive.is_purged(&session, uid, self.get_base_position()).await;
                        is_purged.and_then(|is_purged| if is_purged { Ok(()) } else { Err(error) })
                    }
                    result => result,
                };
                (session, result)
            };
            let losses = stream::iter(lost_sessions).map(|(_, session, error)| (session, Err(error)));
            let mut results = losses.chain(stream::iter(images).map(verify_image).buffered(READ_CONCURRENCY));
            let mut has_missing_pack = false;
            let is_intact = verification.problems.is_empty();
            while let Some((session, result)) = results.next().await {
                has_missing_pack |= matches!(result, Err(Error::Missing(_)));
                verification.record_result(Some(&session), result)?;
            }
            // Turning the backup off releases its packs before the archiver can record that.
            if is_intact && has_missing_pack {
                self.check_retention(EXPIRY_TIMEOUT, "verification").await?;
            }
            report_progress(chains.iter().map(|chain| chain.get_size_bytes()).sum());
        }
        if !verification.problems.is_empty() {
            self.check_retention(Duration::ZERO, "verification").await?;
        }
        Ok(verification)
    }

    /// Fails if the plan's base has expired, or does so within `timeout`. The error names `operation`.
    pub(crate) async fn check_retention(&self, timeout: Duration, operation: &str) -> Result<()> {
        let deadline = Instant::now() + timeout;
        while !self.archive.has_expired(self.get_base_position()).await? {
            if Instant::now() >= deadline {
                return Ok(());
            }
            sleep(EXPIRY_POLL_INTERVAL).await;
        }
        let shard = self.archive.layout.shard;
        Err(Error::Refused(format!("that state of shard {shard} has expired during the {operation}")))
    }

    fn get_base_position(&self) -> u64 {
        self.mark.base_position.unwrap_or_default()
    }

    /// Returns `None` instead of the error of an object at `position` that has expired since it was listed.
    async fn ignore_expired<T>(&self, position: u64, result: Result<T>) -> Result<Option<T>> {
        match result {
            Err(Error::Missing(_)) if self.archive.has_expired(position).await? => Ok(None),
            result => result.map(Some),
        }
    }

    /// Leaves out the sessions whose extents or objects a purge has erased since the plan was made.
    pub(crate) async fn load_unpurged_images(&self, chains: &[Chain]) -> Result<LoadedImages> {
        let (mut chains, position) = (chains.to_vec(), self.get_base_position());
        let results = loop {
            let error = match self.archive.load_images(&chains).await {
                Err(error @ Error::Corrupt(_)) => error,
                result => break result?,
            };
            let (records, chain_count) = (self.archive.read_all_purge_records().await?, chains.len());
            chains.retain(|chain| {
                !records.iter().any(|record| record.covers_events(&chain.session, chain.uid, position))
            });
            if chains.len() == chain_count {
                return Err(error);
            }
        };
        let mut loaded = LoadedImages::default();
        for (Chain { session, uid, .. }, result) in chains.into_iter().zip(results) {
            match result {
                Ok(image) => loaded.images.push(image),
                Err(_) if self.archive.is_purged(&session, uid, position).await? => {}
                Err(error) => loaded.lost_sessions.push((uid, session, error)),
            }
        }
        Ok(loaded)
    }

    /// A hole ends a plan's search early, so a lost segment would otherwise look like an older, intact backup.
    async fn verify_segments(
        &self,
        options: VerifyOptions,
        is_for_latest: bool,
        verification: &mut Verification,
    ) -> Result<()> {
        let bases = self.archive.list_retained_bases().await?;
        let first_base =
            if options.include_history { bases.first().map(|base| base.position) } else { self.mark.base_position };
        let mut first_position = first_base.unwrap_or_default();
        let mut segments = self.archive.list_segments(first_position..u64::MAX).await?;
        // A period that expires during the listing is listed in part.
        let bases = self.archive.list_retained_bases().await?;
        first_position = bases.first().map_or(first_position, |base| base.position.max(first_position));
        segments.retain(|(key, _)| key.start >= first_position);
        verification.problems.extend(self.describe_holes(&bases, &segments));
        let mut ends: BTreeSet<_> = segments.iter().map(|(key, _)| key.end).collect();
        let read_segment = |(key, size_bytes)| async move { (key, self.archive.read_segment(key, size_bytes).await) };
        let mut results = stream::iter(segments).map(read_segment).buffered(READ_CONCURRENCY);
        let (mut named_bases, mut objects_by_id) = (BTreeSet::new(), BTreeMap::new());
        let mut unconnected_bases = Vec::new();
        while let Some((key, result)) = results.next().await {
            let result = self.ignore_expired(key.start, result).await;
            let Some((bytes, entries)) = verification.record_result(None, result)?.flatten() else { continue };
            let base = bases.iter().rfind(|base| base.position <= key.start);
            // A base's copy of the deleted keys precedes even the cut that starts a recording.
            let entries =
                entries.iter().filter(|entry| !matches!(entry, Entry::DeletedKeys { .. } | Entry::CutConfirmation(_)));
            for (index, entry) in entries.enumerate() {
                match entry {
                    Entry::Cut(mark) | Entry::UnconfirmedCut(mark) => {
                        named_bases.extend(mark.base_position.filter(|position| *position > first_position));
                        // Only the first mark after the base gets here with a position that is not yet an end.
                        if let Some(base) = base.filter(|base| base.position > first_position)
                            && ends.insert(base.position)
                            && continues_recording(base, (key.start, index), mark)
                        {
                            unconnected_bases.push((*base, mark.base_position == Some(base.position)));
                        }
                    }
                    Entry::Image { session, uid, extent: Some(extent), .. }
                    | Entry::IncrementalImage { session, uid, extent, .. }
                        if options.include_history =>
                    {
                        let image = extent.extract_bytes(&bytes, 0).ok().and_then(|bytes| decode_message(&bytes).ok());
                        let packs = image.into_iter().flat_map(|image: Image| image.manifest.packs);
                        let packs = packs.filter(|info| info.tier.has_object());
                        objects_by_id.extend(
                            packs.map(|info| (info.id, (key.start, session.clone(), *uid, OldObject::Pack(info)))),
                        );
                    }
                    _ => {}
                }
            }
        }
        let deadline = Instant::now() + EXPIRY_TIMEOUT;
        // The first base after the backup is turned on looks like a continuation if it is complete before its first cut.
        // What precedes it is then being deleted.
        for (base, may_be_first) in unconnected_bases {
            while !self.archive.has_expired(base.position - 1).await? {
                if !may_be_first || Instant::now() >= deadline {
                    let path = self.archive.layout.get_base_path(base);
                    verification.problems.push(format!("the segment before {path} is missing"));
                    break;
                }
                sleep(EXPIRY_POLL_INTERVAL).await;
            }
        }
        // In a copy of a live backup, these records name objects that were uploaded after the copy's listing.
        if is_for_latest {
            verification.problems.extend(self.archive.check_latest_segment().await?);
            named_bases.extend(self.archive.read_latest_base_position().await?);
        }
        for key in self.archive.list_gap_records().await?.into_iter().filter(|key| key.start >= first_position) {
            verification.problems.extend(self.archive.check_recorded_segment(key).await?);
        }
        let (_, recorded_positions) = self.archive.read_retained_positions().await?;
        // Bases start and expire during the verification.
        let bases = self.archive.list_retained_bases().await?;
        let listed_positions: BTreeSet<_> = bases.iter().map(|base| base.position).collect();
        let later_positions =
            named_bases.difference(&listed_positions).filter(|base| Some(*base) > listed_positions.first());
        let mut lost_positions: BTreeSet<_> = later_positions.copied().collect();
        if options.include_history {
            // These bases were retained both before and after the listing.
            let (_, mut positions) = self.archive.read_retained_positions().await?;
            positions.retain(|position| recorded_positions.binary_search(position).is_ok());
            if positions.is_empty() {
                lost_positions.extend(self.find_lost_oldest_base().await?);
            }
            lost_positions.extend(positions.into_iter().filter(|position| !listed_positions.contains(position)));
        }
        for position in lost_positions {
            let prefix = self.archive.layout.get_base_prefix();
            verification.problems.push(format!("the catalog {prefix}/{position:016x}-* is missing"));
        }
        for base in bases.into_iter().filter(|base| base.position >= first_position) {
            let result = self.archive.read_catalog(base).await;
            let catalog = verification.record_result(None, self.ignore_expired(base.position, result).await)?.flatten();
            let sessions = catalog.filter(|_| options.include_history).into_iter().flat_map(|catalog| catalog.sessions);
            objects_by_id.extend(sessions.filter_map(|CatalogSession { id, uid, image, .. }| {
                image.map(|object| (object.pack, (base.position, id, uid, OldObject::Image(object))))
            }));
        }
        let deadline = OnceLock::new();
        let mut results = stream::iter(objects_by_id.into_values())
            .map(|object| self.verify_old_object(object, &deadline))
            .buffered(READ_CONCURRENCY);
        while let Some((session, result)) = results.next().await {
            verification.record_result(Some(&session), result)?;
        }
        Ok(())
    }

    /// An expiry whose record could not be written looks like a loss until it has deleted the base's first segment too.
    async fn find_lost_oldest_base(&self) -> Result<Option<u64>> {
        let Some(position) = self.archive.find_retained_base_without_catalog().await? else { return Ok(None) };
        let deadline = Instant::now() + EXPIRY_TIMEOUT;
        while Instant::now() < deadline {
            sleep(EXPIRY_POLL_INTERVAL).await;
            if self.archive.find_retained_base_without_catalog().await? != Some(position) {
                return Ok(None);
            }
        }
        Ok(Some(position))
    }

    /// `position` is that of the last segment or base that names the object, which may have expired or been purged since it
    /// was read. All objects of the shard wait for their expiry until one `deadline`.
    async fn verify_old_object(
        &self,
        (position, session, uid, object): (u64, SessionId, SessionUid, OldObject),
        deadline: &OnceLock<Instant>,
    ) -> (SessionId, Result<()>) {
        let check = async {
            let result = self.check_old_object(uid, object).await;
            if result.is_ok() || self.archive.is_purged(&session, uid, position).await? {
                return Ok(());
            }
            let may_expire = matches!(result, Err(Error::Missing(_)));
            while !self.archive.has_expired(position).await? {
                if !may_expire || Instant::now() >= *deadline.get_or_init(|| Instant::now() + EXPIRY_TIMEOUT) {
                    return result;
                }
                sleep(EXPIRY_POLL_INTERVAL).await;
            }
            Ok(())
        };
        let result = check.await;
        (session, result)
    }

    async fn check_old_object(&self, uid: SessionUid, object: OldObject) -> Result<()> {
        let packs = match object {
            OldObject::Pack(info) => vec![info],
            OldObject::Image(object) => self.archive.read_image_object(uid, object).await?.manifest.packs,
        };
        self.check_pack_sizes(uid, &packs).await
    }

    async fn check_pack_sizes(&self, uid: SessionUid, packs: &[PackInfo]) -> Result<()> {
        for info in packs.iter().filter(|info| info.tier.has_object()) {
            check_pack_size(&self.archive.bucket, &get_pack_path(self.archive.layout.cluster, uid, info), info).await?;
        }
        Ok(())
    }

    async fn verify_image(&self, verifier: &ImageVerifier, image: SessionImage, options: VerifyOptions) -> Result<()> {
        let (uid, packs) = (image.uid, image.manifest.packs.clone());
        let check_sizes = || self.check_pack_sizes(uid, &packs);
        check_sizes().await?;
        if options.skip_pages {
            return Ok(());
        }
        match verifier.verify_pages(image).await {
            Ok(()) => Ok(()),
            Err(quirelog_pages::Error::BulkUnavailable(detail)) => Err(Error::BulkUnavailable(detail)),
            // A pack may have been deleted since the first check.
            Err(error) => check_sizes().await.and(Err(Error::Corrupt(error.to_string()))),
        }
    }
}

/// Whether `base` follows earlier events, judged by the first `mark` after it, which is at `location`: a segment's start
/// and an entry's index. A new recording has no complete base, starts a generation, or starts with the cut whose time its
/// base has. A continuing base has the time of the previous cut, and no cut's number is below its time.
fn continues_recording(base: &BaseKey, location: (u64, usize), mark: &CutMark) -> bool {
    mark.base_position.is_some()
        && base.position > get_first_position(get_position_generation(base.position)) + 1
        && base.time_ms <= mark.previous_number
        && (location, mark.cut.time_ms) != ((base.position, 0), base.time_ms)
}

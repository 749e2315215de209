//! Checks that a restore would succeed, with nothing but the bucket.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use quirelog_format::{PackInfo, SessionId, SessionUid, Tier};
use quirelog_pages::ImageVerifier;
use quirelog_protocol::codec::decode_message;
use quirelog_protocol::shard::{CutMark, SessionImage};

use crate::layout::BaseKey;
use crate::plan::ShardPlan;
use crate::restore::{check_pack_size, get_pack_path, list_bulk_packs};
use crate::segment::{Entry, Image};
use crate::{Error, RestorePlan, Result};

const SHARD_CONCURRENCY: usize = 4;
const READ_CONCURRENCY: usize = 8;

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
        let checks: Vec<_> = self.shards.iter().map(|shard| shard.verify(options, report_progress)).collect();
        let mut checks = stream::iter(checks).buffered(SHARD_CONCURRENCY);
        let mut total = Verification { problems: self.describe_omissions() };
        while let Some(Verification { problems }) = checks.try_next().await? {
            total.problems.extend(problems);
        }
        Ok(total)
    }
}

impl ShardPlan {
    async fn verify(&self, options: VerifyOptions, report_progress: &(dyn Fn(u64) + Sync)) -> Result<Verification> {
        let mut verification = Verification::default();
        self.verify_segments(options, &mut verification).await?;
        let verifier = ImageVerifier::new(self.archive.bucket.store.clone(), self.archive.layout.cluster);
        for chains in self.iterate_batches() {
            let images = verification.record_result(None, self.archive.load_images(chains).await)?.unwrap_or_default();
            let verify_image = |image: SessionImage| async {
                (image.session.clone(), self.verify_image(&verifier, image, options).await)
            };
            let mut results = stream::iter(images).map(verify_image).buffered(READ_CONCURRENCY);
            while let Some((session, result)) = results.next().await {
                verification.record_result(Some(&session), result)?;
            }
            report_progress(chains.iter().map(|chain| chain.get_size_bytes()).sum());
        }
        Ok(verification)
    }

    /// A hole ends a plan's search early, so a lost segment would otherwise look like an older, intact backup.
    async fn verify_segments(&self, options: VerifyOptions, verification: &mut Verification) -> Result<()> {
        let bases = self.archive.list_bases().await?;
        let first_base =
            if options.include_history { bases.first().map(|base| base.position) } else { self.mark.base_position };
        let segments = self.archive.list_segments(first_base.unwrap_or_default()..u64::MAX).await?;
        verification.problems.extend(self.describe_holes(&bases, &segments));
        let mut ends: BTreeSet<_> = segments.iter().map(|(key, _)| key.end).collect();
        let read_segment = |(key, size_bytes)| async move { (key, self.archive.read_segment(key, size_bytes).await) };
        let mut results = stream::iter(segments).map(read_segment).buffered(READ_CONCURRENCY);
        let first_position = first_base.unwrap_or_default();
        let (mut named_bases, mut packs_by_id) = (BTreeSet::new(), BTreeMap::new());
        while let Some((key, result)) = results.next().await {
            let Some((bytes, entries)) = verification.record_result(None, result)? else { continue };
            let base = bases.iter().rfind(|base| base.position <= key.start);
            for (index, entry) in entries.iter().enumerate() {
                match entry {
                    Entry::Cut(mark) => {
                        named_bases.extend(mark.base_position.filter(|position| *position > first_position));
                        // Only the first mark after the base gets here with a position that is not yet an end.
                        if let Some(base) = base.filter(|base| base.position > first_position)
                            && ends.insert(base.position)
                            && continues_recording(base, (key.start, index), mark)
                        {
                            let path = self.archive.layout.get_base_path(*base);
                            verification.problems.push(format!("the segment before {path} is missing"));
                        }
                    }
                    Entry::Image { session, uid, extent: Some(extent), .. } if options.include_history => {
                        let image = extent.extract_bytes(&bytes, 0).ok().and_then(|bytes| decode_message(&bytes).ok());
                        let packs = image.into_iter().flat_map(|image: Image| image.manifest.packs);
                        let packs = packs.filter(|info| info.tier == Tier::Bulk);
                        packs_by_id.extend(packs.map(|info| (info.id, (key.start, session.clone(), *uid, info))));
                    }
                    _ => {}
                }
            }
        }
        // Bases start and expire during the verification.
        let bases = self.archive.list_bases().await?;
        let listed_positions: BTreeSet<_> = bases.iter().map(|base| base.position).collect();
        for position in named_bases.difference(&listed_positions).filter(|base| Some(*base) > listed_positions.first())
        {
            let prefix = self.archive.layout.get_base_prefix();
            verification.problems.push(format!("the catalog {prefix}/{position:016x}-* is missing"));
        }
        for base in bases.into_iter().filter(|base| base.position >= first_position) {
            verification.record_result(None, self.archive.read_catalog(base).await)?;
        }
        let mut results =
            stream::iter(packs_by_id.into_values()).map(|pack| self.verify_old_pack(pack)).buffered(READ_CONCURRENCY);
        while let Some((session, result)) = results.next().await {
            verification.record_result(Some(&session), result)?;
        }
        Ok(())
    }

    /// `position` is that of the last segment that names the pack, which may have expired or been purged since it was read.
    async fn verify_old_pack(
        &self,
        (position, session, uid, info): (u64, SessionId, SessionUid, PackInfo),
    ) -> (SessionId, Result<()>) {
        let check = async {
            let path = get_pack_path(self.archive.layout.cluster, uid, &info);
            let result = check_pack_size(&self.archive.bucket, &path, &info).await;
            let is_expected = result.is_ok()
                || self.archive.list_bases().await?.iter().all(|base| base.position > position)
                || self.archive.is_purged(&session, uid, position).await?;
            if is_expected { Ok(()) } else { result }
        };
        let result = check.await;
        (session, result)
    }

    async fn verify_image(&self, verifier: &ImageVerifier, image: SessionImage, options: VerifyOptions) -> Result<()> {
        for info in list_bulk_packs(&image) {
            let path = get_pack_path(self.archive.layout.cluster, image.uid, info);
            check_pack_size(&self.archive.bucket, &path, info).await?;
        }
        match options.skip_pages {
            true => Ok(()),
            false => verifier.verify_pages(image).await.map_err(|error| match error {
                quirelog_pages::Error::BulkUnavailable(detail) => Error::BulkUnavailable(detail),
                error => Error::Corrupt(error.to_string()),
            }),
        }
    }
}

/// Whether `base` follows earlier events, judged by the first `mark` after it, which is at `location`: a segment's start
/// and an entry's index. A new recording has no complete base, or starts with the cut whose time its base has.
fn continues_recording(base: &BaseKey, location: (u64, usize), mark: &CutMark) -> bool {
    mark.base_position.is_some() && (location, mark.cut.time_ms) != ((base.position, 0), base.time_ms)
}

//! Checks that a restore would succeed, with nothing but the bucket.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use quirelog_format::SessionId;
use quirelog_pages::ImageVerifier;
use quirelog_protocol::shard::SessionImage;

use crate::plan::ShardPlan;
use crate::restore::{check_pack_size, get_pack_path, list_bulk_packs};
use crate::{Error, RestorePlan, Result};

const SHARD_CONCURRENCY: usize = 4;
const READ_CONCURRENCY: usize = 8;

#[derive(Clone, Copy, Debug, Default)]
pub struct VerifyOptions {
    /// Only checks that the bulk packs exist with their sizes, without reading any page.
    pub skip_pages: bool,
    /// Also checks the segments before the plan's bases.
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
        let mut known_starts: BTreeSet<_> = bases.iter().map(|base| base.position).collect();
        for (key, _) in &segments {
            if !known_starts.contains(&key.start) {
                let path = self.archive.layout.get_segment_path(*key);
                verification.problems.push(format!("the segment or catalog before {path} is missing"));
            }
            known_starts.insert(key.end);
        }
        let read_segment =
            |(key, size_bytes)| async move { self.archive.read_segment(key, size_bytes).await.map(drop) };
        let mut results = stream::iter(segments).map(read_segment).buffered(READ_CONCURRENCY);
        while let Some(result) = results.next().await {
            verification.record_result(None, result)?;
        }
        Ok(())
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

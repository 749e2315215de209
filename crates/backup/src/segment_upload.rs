//! Encodes a segment and uploads it, in memory that does not depend on the size of its images.
//!
//! The blobs of an image are read from the shard only as the upload reaches them. A segment appears in the bucket only when
//! `SegmentUpload::finish` succeeds, or fails with an unknown outcome.

use std::pin::pin;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use quirelog_format::PinId;
use xxhash_rust::xxh3::Xxh3;

use crate::layout::{SegmentKey, parse_segment_key};
use crate::multipart::MultipartUpload;
use crate::segment::{ExtentPart, SegmentBuilder, encode_checked};
use crate::{Archiver, Bucket, Result};

/// A larger segment is uploaded in parts. Only one with a large image has this size.
pub(crate) const MAX_SINGLE_UPLOAD_BYTES: u64 = 48 << 20;
/// S3 takes 10,000 parts, so a segment over 70 GiB has larger ones.
const MIN_PART_BYTES: u64 = 8 << 20;
const MAX_PART_COUNT: u64 = 9_000;
const BLOB_READ_CONCURRENCY: usize = 8;

pub(crate) struct SegmentUpload {
    bucket: Bucket,
    path: Path,
    /// The bytes that are not yet sent.
    buffer: Vec<u8>,
    pub size_bytes: u64,
    multipart: Option<MultipartUpload>,
}

impl SegmentUpload {
    /// `expected_bytes` is the approximate size of the segment.
    pub async fn start(bucket: Bucket, path: Path, expected_bytes: u64) -> Result<Self> {
        let part_size_bytes = MIN_PART_BYTES.max(expected_bytes / MAX_PART_COUNT) as usize;
        let (multipart, capacity_bytes) = match expected_bytes > MAX_SINGLE_UPLOAD_BYTES {
            true => (Some(MultipartUpload::start(&bucket, &path, part_size_bytes).await?), part_size_bytes),
            false => (None, expected_bytes as usize),
        };
        Ok(Self { bucket, path, buffer: Vec::with_capacity(capacity_bytes), size_bytes: 0, multipart })
    }

    pub async fn append_bytes(&mut self, mut bytes: &[u8]) -> Result<()> {
        self.size_bytes += bytes.len() as u64;
        // Cloudflare R2 requires parts of one size, and a last part that is no larger.
        while let Some(multipart) = &mut self.multipart
            && let Some((head, rest)) = bytes.split_at_checked(multipart.part_size_bytes - self.buffer.len())
        {
            self.buffer.extend_from_slice(head);
            let next_buffer = Vec::with_capacity(multipart.part_size_bytes);
            multipart.add_part(std::mem::replace(&mut self.buffer, next_buffer).into()).await?;
            bytes = rest;
        }
        self.buffer.extend_from_slice(bytes);
        Ok(())
    }

    /// Returns the time that the bucket took for the bytes.
    pub async fn finish(self) -> Result<Duration> {
        match self.multipart {
            Some(multipart) => multipart.finish(self.buffer.into()).await,
            None => self.bucket.put_object(&self.path, self.buffer.into()).await,
        }
    }
}

impl Archiver {
    /// The inner error is the pin of an image with a blob that is lost on every replica.
    pub(crate) async fn encode_segment(
        &self,
        builder: SegmentBuilder,
        key: SegmentKey,
    ) -> Result<Result<SegmentUpload, PinId>> {
        let (bucket, path) = (self.archive.bucket.clone(), self.archive.layout.get_segment_path(key));
        let mut upload = SegmentUpload::start(bucket, path, builder.size_bytes).await?;
        let (mut entries, parts) = builder.into_parts();
        let mut blob_keys = Vec::new();
        for part in parts.iter().flat_map(|(_, parts)| parts) {
            blob_keys.extend(if let ExtentPart::Blob { key, .. } = part { Some(*key) } else { None });
        }
        let mut blobs = pin!(stream::iter(blob_keys).map(|key| self.read_blob(key)).buffered(BLOB_READ_CONCURRENCY));
        for (entry_index, parts) in parts {
            let (offset, mut hasher) = (upload.size_bytes, Xxh3::new());
            for part in parts {
                let bytes = match part {
                    ExtentPart::Bytes(bytes) => bytes,
                    ExtentPart::Blob { pin, .. } => match blobs.try_next().await?.flatten() {
                        Some(blob) => blob,
                        None => return Ok(Err(pin)),
                    },
                };
                hasher.update(&bytes);
                upload.append_bytes(&bytes).await?;
            }
            entries[entry_index].set_extent(offset..upload.size_bytes, hasher.digest());
        }
        let index = encode_checked(&entries, key.start);
        upload.buffer.reserve_exact(index.len());
        upload.append_bytes(&index).await?;
        Ok(Ok(upload))
    }

    /// Aborts the uploads in parts that killed archivers have left of the events before `start_position`.
    pub(crate) async fn abort_obsolete_uploads(&self, start_position: u64) -> Result<()> {
        let bucket = &self.archive.bucket;
        for (path, id) in bucket.list_uploads(&self.archive.layout.get_segment_prefix()).await? {
            if parse_segment_key(&path).is_some_and(|key| key.start < start_position) {
                bucket.abort_upload(&path, &id).await?;
            }
        }
        Ok(())
    }
}

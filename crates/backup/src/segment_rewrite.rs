//! Zeroes extents of a stored segment, in memory that does not depend on its size.
//!
//! No byte that changed in transit may be stored. An extent that fails its checksum is copied only if it is damaged in the bucket.

use std::ops::Range;

use bytes::Bytes;
use object_store::path::Path;
use xxhash_rust::xxh3::Xxh3;

use crate::archiver::LARGE_SEGMENT_BYTES;
use crate::layout::SegmentKey;
use crate::segment::{Entry, Extent, TRAILER_BYTES, decode_checked, encode_checked, get_checked_size};
use crate::segment_upload::{MAX_SINGLE_UPLOAD_BYTES, SegmentUpload};
use crate::{Error, Result, ShardArchive};

const READ_BYTES: u64 = 8 << 20;
const MAX_COPY_COUNT: usize = 6;

/// The new index of a segment, and the ranges of its body that become zero.
pub(crate) type Erasure = (Vec<Entry>, Vec<Range<u64>>);

/// Returns the indexes of `range` in a buffer that holds `buffer_range` of the segment.
fn intersect_range(range: &Range<u64>, buffer_range: &Range<u64>) -> Range<usize> {
    let get_index = |offset: u64| (offset.clamp(buffer_range.start, buffer_range.end) - buffer_range.start) as usize;
    get_index(range.start)..get_index(range.end)
}

/// Hashes the extents of a body that arrives in consecutive parts.
struct ExtentChecker {
    /// In descending order of offset. `hasher` has the bytes of the last one that have arrived.
    extents: Vec<Extent>,
    hasher: Xxh3,
    /// The offset and the actual hash of each extent that fails its checksum.
    mismatches: Vec<(u64, u64)>,
}

impl ExtentChecker {
    fn new(entries: &[Entry]) -> Self {
        let mut extents: Vec<_> = entries.iter().filter_map(Entry::get_extent).collect();
        extents.sort_unstable_by_key(|extent| std::cmp::Reverse((extent.offset, extent.size_bytes)));
        Self { extents, hasher: Xxh3::new(), mismatches: Vec::new() }
    }

    fn add_part(&mut self, bytes: &[u8], range: &Range<u64>) {
        while let Some(extent) = self.extents.last() {
            self.hasher.update(&bytes[intersect_range(&extent.get_range(), range)]);
            if extent.get_range().end > range.end {
                return;
            }
            let hash = std::mem::take(&mut self.hasher).digest();
            self.mismatches.extend((hash != extent.hash).then_some((extent.offset, hash)));
            self.extents.pop();
        }
    }
}

impl ShardArchive {
    /// `size_bytes` is the listed size of the segment. `erase_entries` gets its index.
    pub(crate) async fn rewrite_segment(
        &self,
        key: SegmentKey,
        size_bytes: u64,
        erase_entries: impl Fn(Vec<Entry>) -> Erasure,
    ) -> Result<()> {
        let _permit = match size_bytes > LARGE_SEGMENT_BYTES {
            true => self.bucket.large_segment_permits.acquire().await.ok(),
            false => None,
        };
        let path = self.layout.get_segment_path(key);
        if size_bytes <= MAX_SINGLE_UPLOAD_BYTES {
            return self.rewrite_whole_segment(key, size_bytes, erase_entries).await;
        }
        let mut previous_mismatches = Vec::new();
        for _ in 0..MAX_COPY_COUNT {
            // A rival's rewrite during the copy also causes mismatches, so each copy reads the index again.
            let (entries, body_bytes) = self.read_index_and_body_size(key, &path).await?;
            let (entries, zero_ranges) = erase_entries(entries);
            let mut checker = ExtentChecker::new(&entries);
            let mut upload = SegmentUpload::start(self.bucket.clone(), path.clone(), size_bytes).await?;
            for start in (0..body_bytes).step_by(READ_BYTES as usize) {
                let range = start..body_bytes.min(start + READ_BYTES);
                let mut bytes = self.read_range(&path, range.clone(), |bytes| Ok(Vec::from(bytes))).await?;
                checker.add_part(&bytes, &range);
                zero_ranges.iter().for_each(|zero_range| bytes[intersect_range(zero_range, &range)].fill(0));
                upload.append_bytes(&bytes).await?;
            }
            if checker.mismatches.is_empty() || checker.mismatches == previous_mismatches {
                upload.append_bytes(&encode_checked(&entries, key.start)).await?;
                return upload.finish().await.map(drop);
            }
            previous_mismatches = checker.mismatches;
        }
        Err(Error::BulkUnavailable(format!("{path} was damaged in transit in each of {MAX_COPY_COUNT} copies")))
    }

    async fn rewrite_whole_segment(
        &self,
        key: SegmentKey,
        size_bytes: u64,
        erase_entries: impl Fn(Vec<Entry>) -> Erasure,
    ) -> Result<()> {
        let path = self.layout.get_segment_path(key);
        let (bytes, entries) = match self.read_segment(key, size_bytes).await {
            Err(Error::Corrupt(_)) => {
                let decode = |bytes: Bytes| decode_checked(&bytes, key.start).map(|entries| (bytes, entries));
                self.bucket.read_object(&path, None, size_bytes, decode).await?
            }
            result => result?,
        };
        let mut body = Vec::from(bytes);
        body.truncate(body.len() - get_checked_size(&body).unwrap_or_default());
        let (entries, zero_ranges) = erase_entries(entries);
        zero_ranges.iter().for_each(|range| body[range.start as usize..range.end as usize].fill(0));
        body.extend(encode_checked(&entries, key.start));
        self.bucket.put_object(&path, body.into()).await.map(drop)
    }

    async fn read_index_and_body_size(&self, key: SegmentKey, path: &Path) -> Result<(Vec<Entry>, u64)> {
        let size_bytes = self.bucket.get_object_size(path).await?;
        let get_body_size = |trailer: Bytes| {
            let index_bytes = get_checked_size(&trailer).ok_or("has no trailer")?;
            size_bytes.checked_sub(index_bytes as u64).ok_or_else(|| "is smaller than its index".to_owned())
        };
        let trailer_range = size_bytes.saturating_sub(TRAILER_BYTES as u64)..size_bytes;
        let body_bytes = self.read_range(path, trailer_range, get_body_size).await?;
        let decode_index = |bytes: Bytes| match get_checked_size(&bytes) == Some(bytes.len()) {
            true => decode_checked(&bytes, key.start),
            false => Err(format!("has no index at offset {body_bytes}")),
        };
        Ok((self.read_range(path, body_bytes..size_bytes, decode_index).await?, body_bytes))
    }

    async fn read_range<T>(
        &self,
        path: &Path,
        range: Range<u64>,
        decode: impl Fn(Bytes) -> Result<T, String>,
    ) -> Result<T> {
        let (size_bytes, end) = (range.end - range.start, range.end);
        let decode_complete = |bytes: Bytes| match bytes.len() as u64 == size_bytes {
            true => decode(bytes),
            false => Err(format!("ends before offset {end}")),
        };
        self.bucket.read_object(path, Some(range.into()), size_bytes, decode_complete).await
    }
}

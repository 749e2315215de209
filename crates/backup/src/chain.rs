//! Reads a shard's archive. A **period** is the segments from the start of one base to that of the next.
//!
//! A listing only proposes segments. They are used if their positions join up from a base, so an incomplete listing can
//! hide a state, but never change one.

use std::collections::BTreeMap;
use std::iter::once;
use std::mem::take;
use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{GetRange, ObjectMeta};
use quirelog_format::{ClusterId, Lsn, PackId, SessionId, SessionUid, ShardId};
use quirelog_protocol::codec::decode_message;
use quirelog_protocol::shard::{ArchiveEvent, CatalogSession, CutMark, DeleteRecord, ImageObject, SessionImage};

use crate::confirmations::Confirmations;
use crate::layout::{BaseKey, Layout, SegmentKey, parse_base_key, parse_segment_key};
use crate::pinned_images::get_blob_key;
use crate::segment::{Entry, Extent, Image, decode_checked, get_checked_size, take_event};
use crate::{Bucket, Error, Result};

pub const READ_CONCURRENCY: usize = 64;
/// The first read of an index. A larger one takes a second request.
const INDEX_READ_BYTES: u64 = 128 << 10;
/// Above the bucket's own limit, so that one slow read does not hold up the later ones.
const OBJECT_CONCURRENCY: usize = 1024;

/// The contents of extents, by segment and offset.
type Extents = BTreeMap<(SegmentKey, u64), Bytes>;
pub(crate) type Blobs = Vec<(PackId, Bytes)>;

#[derive(Clone)]
pub struct ShardArchive {
    pub(crate) bucket: Bucket,
    pub(crate) layout: Layout,
    first_position: u64,
    pub(crate) last_position: u64,
}

/// Entries in log order, each with its segment.
#[derive(Default)]
pub(crate) struct Period {
    pub entries: Vec<(SegmentKey, Entry)>,
    pub confirmations: Confirmations,
    pub end_position: u64,
}

impl Period {
    pub fn start(position: u64) -> Self {
        Self { end_position: position, ..Self::default() }
    }

    /// `select_entries` drops the entries that the caller does not need.
    pub fn add_segment(&mut self, key: SegmentKey, entries: Vec<Entry>, select_entries: impl FnOnce(&mut Vec<Entry>)) {
        let mut entries = entries.into_iter().filter_map(|entry| self.confirmations.absorb_entry(entry)).collect();
        select_entries(&mut entries);
        self.entries.extend(entries.into_iter().map(|entry| (key, entry)));
        self.end_position = key.end;
    }

    pub fn iterate_marks(&self) -> impl Iterator<Item = &CutMark> {
        self.entries.iter().filter_map(|(_, entry)| entry.get_mark())
    }
}

#[derive(Clone, Debug)]
enum Origin {
    Creation,
    /// A complete image and the incremental ones after it, of which the last is the origin.
    Extents(Vec<(SegmentKey, Extent)>),
    /// Incremental images after the origin of the chain that is loaded just before this one.
    Increments(Vec<(SegmentKey, Extent)>),
    Object(ImageObject),
}

/// Where the archive holds a state of a session: an image, unless it starts empty, and the records after it.
#[derive(Clone, Debug)]
pub(crate) struct Chain {
    pub session: SessionId,
    pub uid: SessionUid,
    pub first_lsn: Lsn,
    pub last_lsn: Lsn,
    origin: Origin,
    records: Vec<(SegmentKey, Extent)>,
}

impl Chain {
    /// The chain that `entry` starts, if any. `previous` is the session's chain up to `entry`.
    pub fn start(segment: SegmentKey, entry: &Entry, previous: Option<&Self>) -> Option<Self> {
        let (session, uid, lsn, origin) = match entry {
            Entry::Create { session, uid } => (session, uid, Lsn(0), Origin::Creation),
            Entry::Image { session, uid, lsn, extent } => {
                (session, uid, *lsn, Origin::Extents(vec![(segment, (*extent)?)]))
            }
            Entry::IncrementalImage { session, uid, lsn, extent } => {
                let earlier_extents = previous.map_or(&[][..], Self::get_image_extents);
                (session, uid, *lsn, Origin::Extents([earlier_extents, &[(segment, *extent)]].concat()))
            }
            _ => return None,
        };
        Some(Self { session: session.clone(), uid: *uid, first_lsn: lsn, last_lsn: lsn, origin, records: Vec::new() })
    }

    /// The chain that starts with a base, if its catalog names an image of the session.
    pub fn from_catalog(CatalogSession { id, uid, lsn, image }: &CatalogSession) -> Option<Self> {
        let origin = Origin::Object((*image)?);
        Some(Self { session: id.clone(), uid: *uid, first_lsn: *lsn, last_lsn: *lsn, origin, records: Vec::new() })
    }

    pub fn add_records(&mut self, segment: SegmentKey, extent: Extent, last_lsn: Lsn) {
        self.records.push((segment, extent));
        self.last_lsn = last_lsn;
    }

    pub fn get_size_bytes(&self) -> u64 {
        let object_bytes = if let Origin::Object(object) = self.origin { object.size_bytes.into() } else { 0 };
        object_bytes + self.iterate_extents().map(|(_, extent)| extent.size_bytes).sum::<u64>()
    }

    fn get_image_extents(&self) -> &[(SegmentKey, Extent)] {
        if let Origin::Extents(extents) | Origin::Increments(extents) = &self.origin { extents } else { &[] }
    }

    /// Returns this chain without the images of `previous`, if it has all of them and a later one.
    pub fn skip_images_of(&self, previous: &Self) -> Option<Self> {
        let (extents, previous_extents) = (self.get_image_extents(), previous.get_image_extents());
        let increments = extents.strip_prefix(previous_extents)?;
        (!previous_extents.is_empty() && !increments.is_empty())
            .then(|| Self { origin: Origin::Increments(increments.to_vec()), ..self.clone() })
    }

    fn iterate_extents(&self) -> impl Iterator<Item = &(SegmentKey, Extent)> {
        self.get_image_extents().iter().chain(&self.records)
    }

    fn describe_problem(&self, problem: String) -> Error {
        Error::Corrupt(format!("session {:?} {problem}", self.session.as_str()))
    }

    /// Decodes the last image, and takes the blobs that it leaves out from the earlier ones, or from `previous_blobs`.
    fn decode_image(&self, extents: &Extents, previous_blobs: Blobs) -> Result<Image, String> {
        let mut images = self.get_image_extents().iter().rev().map(|(segment, extent)| {
            decode_message::<Image>(&extents[&(*segment, extent.offset)]).map_err(|error| error.to_string())
        });
        let mut image = images.next().ok_or("has no image")??;
        if images.len() == 0 && image.blobs.len() == image.manifest.packs.len() {
            return Ok(image);
        }
        let mut blobs: BTreeMap<_, _> = image.manifest.packs.iter().map(|info| (get_blob_key(info), None)).collect();
        let earlier_blobs = images.map(|image| image.map(|image| image.blobs)).chain([Ok(previous_blobs)]);
        for source_blobs in once(Ok(take(&mut image.blobs))).chain(earlier_blobs) {
            for (pack, blob) in source_blobs? {
                blobs.entry((pack, blob.len() as u64)).and_modify(|known| *known = Some(blob));
            }
        }
        for info in &image.manifest.packs {
            let blob = blobs.remove(&get_blob_key(info)).flatten();
            image.blobs.push((info.id, blob.ok_or_else(|| format!("has no image with the blob of pack {}", info.id))?));
        }
        Ok(image)
    }

    /// Checks that each record continues the state before it, and that the result is at `last_lsn`.
    fn append_records(&self, mut image: Image, extents: &Extents) -> Result<SessionImage, String> {
        let get_bytes = |(segment, extent): &(SegmentKey, Extent)| extents[&(*segment, extent.offset)].clone();
        let mut state = image.get_state();
        for mut bytes in self.records.iter().map(get_bytes) {
            while !bytes.is_empty() && state.lsn < self.last_lsn {
                let (ArchiveEvent::Record(record), _) = take_event(&mut bytes)? else {
                    return Err("has another event among its records".into());
                };
                if (record.uid, record.state.lsn, record.previous_checksum)
                    != (self.uid, state.lsn.next(), state.checksum)
                {
                    return Err(format!(
                        "has a record at LSN {} that does not follow LSN {}",
                        record.state.lsn, state.lsn
                    ));
                }
                (state, image.summary) = (record.state, record.summary);
                image.tail.push(record);
            }
        }
        if state.lsn != self.last_lsn {
            return Err(format!("ends at LSN {}, expected {}", state.lsn, self.last_lsn));
        }
        Ok(image.into_session_image(self.session.clone(), self.uid))
    }
}

impl ShardArchive {
    pub fn new(bucket: Bucket, cluster: ClusterId, shard: ShardId) -> Self {
        Self { bucket, layout: Layout { cluster, shard }, first_position: 0, last_position: u64::MAX }
    }

    /// Ignores the bases before `first_position`. An expired one stays listed for a while after its packs are deleted.
    pub fn skip_to(self, first_position: u64) -> Self {
        Self { first_position, ..self }
    }

    /// Ignores the bases that start after `last_position`, and the segments that end after it.
    pub(crate) fn stop_at(self, last_position: u64) -> Self {
        Self { last_position: last_position.min(self.last_position), ..self }
    }

    /// Oldest first.
    pub(crate) async fn list_bases(&self) -> Result<Vec<BaseKey>> {
        Ok(self.list_base_uploads().await?.into_iter().map(|(base, _)| base).collect())
    }

    /// Oldest first, each with the time in milliseconds at which the bucket last modified its catalog.
    pub(crate) async fn list_base_uploads(&self) -> Result<Vec<(BaseKey, u64)>> {
        let prefix = self.layout.get_base_prefix();
        let objects = self.bucket.list_objects(&prefix, prefix.clone(), |_| true).await?;
        Ok(objects
            .iter()
            .filter_map(|object| {
                Some((parse_base_key(&object.location)?, object.last_modified.timestamp_millis() as u64))
            })
            .filter(|(base, _)| (self.first_position..=self.last_position).contains(&base.position))
            .collect())
    }

    /// Returns the segments that start in `positions`, with their sizes.
    pub(crate) async fn list_segments(&self, positions: Range<u64>) -> Result<Vec<(SegmentKey, u64)>> {
        Ok(self.list_segment_objects(positions).await?.into_iter().map(|(key, object)| (key, object.size)).collect())
    }

    pub(crate) async fn list_segment_objects(&self, positions: Range<u64>) -> Result<Vec<(SegmentKey, ObjectMeta)>> {
        let [after, end] =
            [positions.start, positions.end].map(|start| self.layout.get_segment_path(SegmentKey { start, end: 0 }));
        let objects = self.bucket.list_objects(&self.layout.get_segment_prefix(), after, |path| *path < end).await?;
        let segments = objects.into_iter().filter_map(|object| Some((parse_segment_key(&object.location)?, object)));
        Ok(segments.filter(|(key, _)| key.end <= self.last_position).collect())
    }

    /// `object_bytes` is an upper bound of the size of the segment.
    pub(crate) async fn read_index(&self, key: SegmentKey, object_bytes: u64) -> Result<Vec<Entry>> {
        let path = self.layout.get_segment_path(key);
        let read = |size_bytes: u64| {
            let decode = move |bytes: Bytes| match get_checked_size(&bytes) {
                Some(needed_bytes) if (size_bytes + 1..=object_bytes).contains(&(needed_bytes as u64)) => {
                    Ok(Err(needed_bytes as u64))
                }
                _ => decode_checked(&bytes, key.start).map(Ok),
            };
            self.bucket.read_object(&path, Some(GetRange::Suffix(size_bytes)), size_bytes, decode)
        };
        let mut size_bytes = INDEX_READ_BYTES.min(object_bytes.max(1));
        loop {
            match read(size_bytes).await? {
                Ok(entries) => return Ok(entries),
                Err(needed_bytes) => size_bytes = needed_bytes,
            }
        }
    }

    /// Reads the period of `bases[index]`. `select_entries` drops the entries of a segment that the caller does not need.
    pub(crate) async fn read_period(
        &self,
        bases: &[BaseKey],
        index: usize,
        mut select_entries: impl FnMut(&mut Vec<Entry>),
    ) -> Result<Period> {
        let start = bases[index].position;
        let segments = self.list_segments(start..bases.get(index + 1).map_or(u64::MAX, |base| base.position)).await?;
        let read_index =
            |(key, size_bytes)| async move { Ok::<_, Error>((key, self.read_index(key, size_bytes).await?)) };
        let mut indexes = stream::iter(join_segments(start, segments)).map(read_index).buffered(READ_CONCURRENCY);
        let mut period = Period::start(start);
        while let Some((key, entries)) = indexes.try_next().await? {
            period.add_segment(key, entries, &mut select_entries);
        }
        Ok(period)
    }

    /// Takes one request for each segment, so the sessions should be neighbours in uid order. A lost image object fails
    /// only its own session.
    pub(crate) async fn load_images(&self, chains: &[Chain]) -> Result<Vec<Result<SessionImage>>> {
        self.load_images_after(Blobs::new(), chains).await
    }

    /// `previous_blobs` are those of the image that the first chain continues, if it is from `Chain::skip_images_of`.
    pub(crate) async fn load_images_after(
        &self,
        mut previous_blobs: Blobs,
        chains: &[Chain],
    ) -> Result<Vec<Result<SessionImage>>> {
        let mut extents_by_segment = BTreeMap::<SegmentKey, Vec<Extent>>::new();
        for (segment, extent) in chains.iter().flat_map(Chain::iterate_extents) {
            extents_by_segment.entry(*segment).or_default().push(*extent);
        }
        let reads = stream::iter(extents_by_segment).map(|(segment, extents)| self.read_extents(segment, extents));
        let extents = reads.buffer_unordered(READ_CONCURRENCY).try_concat().await?.into_iter().collect();
        let mut loads = Vec::new();
        for chain in chains {
            let image = match &chain.origin {
                Origin::Creation | Origin::Object(_) => Ok(Image::default()),
                Origin::Extents(_) => chain.decode_image(&extents, Blobs::new()),
                Origin::Increments(_) => chain.decode_image(&extents, previous_blobs),
            };
            let image = image.map_err(|problem| chain.describe_problem(problem))?;
            previous_blobs = image.blobs.clone();
            loads.push(self.complete_image(chain, image, &extents));
        }
        stream::iter(loads).buffered(OBJECT_CONCURRENCY).try_collect().await
    }

    /// `image` is the origin of `chain`, unless that is an object.
    async fn complete_image(&self, chain: &Chain, image: Image, extents: &Extents) -> Result<Result<SessionImage>> {
        let image = match &chain.origin {
            Origin::Creation | Origin::Extents(_) | Origin::Increments(_) => image,
            Origin::Object(object) => match self.read_image_object(chain.uid, *object).await {
                Err(error @ (Error::Missing(_) | Error::Corrupt(_))) => return Ok(Err(error)),
                result => result?,
            },
        };
        chain.append_records(image, extents).map(Ok).map_err(|problem| chain.describe_problem(problem))
    }

    /// Returns the records in the `extents` of `Entry::DeletedKeys`, each with its index.
    pub(crate) async fn read_deleted_keys(
        &self,
        segment: SegmentKey,
        extents: Vec<Extent>,
    ) -> Result<Vec<(u64, DeleteRecord)>> {
        let mut records = Vec::new();
        for (_, mut bytes) in self.read_extents(segment, extents).await? {
            while !bytes.is_empty() {
                let Ok((ArchiveEvent::DeletedKeys { index, record }, _)) = take_event(&mut bytes) else {
                    let path = self.layout.get_segment_path(segment);
                    return Err(Error::Corrupt(format!("{path} has a malformed record of deleted keys")));
                };
                records.push((index, record));
            }
        }
        Ok(records)
    }

    async fn read_extents(&self, segment: SegmentKey, extents: Vec<Extent>) -> Result<Vec<((SegmentKey, u64), Bytes)>> {
        let ranges = extents.iter().map(Extent::get_range);
        let range =
            ranges.reduce(|left, right| left.start.min(right.start)..left.end.max(right.end)).unwrap_or_default();
        let (path, start, size_bytes) = (self.layout.get_segment_path(segment), range.start, range.end - range.start);
        let decode = |bytes: Bytes| {
            extents.iter().map(|extent| Ok(((segment, extent.offset), extent.extract_bytes(&bytes, start)?))).collect()
        };
        self.bucket.read_object(&path, Some(range.into()), size_bytes, decode).await
    }

    /// Reads a whole segment and checks all of it.
    pub(crate) async fn read_segment(&self, key: SegmentKey, size_bytes: u64) -> Result<(Bytes, Vec<Entry>)> {
        let decode = |bytes: Bytes| {
            let entries: Vec<Entry> = decode_checked(&bytes, key.start)?;
            entries
                .iter()
                .filter_map(Entry::get_extent)
                .try_for_each(|extent| extent.extract_bytes(&bytes, 0).map(drop))?;
            Ok((bytes, entries))
        };
        self.bucket.read_object(&self.layout.get_segment_path(key), None, size_bytes, decode).await
    }
}

/// Returns the sequence of `segments` that reaches furthest from `start`. A replaced archiver can leave segments that
/// overlap others, and those are as true as any.
pub(crate) fn join_segments(start: u64, mut segments: Vec<(SegmentKey, u64)>) -> Vec<(SegmentKey, u64)> {
    segments.sort_unstable();
    let mut reached_ends = BTreeMap::new();
    for segment @ (key, _) in segments {
        if key.start == start || reached_ends.contains_key(&key.start) {
            reached_ends.entry(key.end).or_insert(segment);
        }
    }
    let last = reached_ends.last_key_value().map(|(_, segment)| *segment);
    let mut path: Vec<_> = std::iter::successors(last, |(key, _)| reached_ends.get(&key.start).copied()).collect();
    path.reverse();
    path
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn segments_join_past_overlaps_and_stop_at_a_hole() {
        let join = |ranges: &[(u64, u64)]| {
            let segments = ranges.iter().map(|&(start, end)| (SegmentKey { start, end }, 0)).collect();
            join_segments(1, segments).into_iter().map(|(key, _)| (key.start, key.end)).collect::<Vec<_>>()
        };
        assert_eq!(join(&[(1, 5), (1, 7), (5, 9), (9, 12), (13, 20)]), [(1, 5), (5, 9), (9, 12)]);
        assert_eq!(join(&[(2, 5), (5, 9)]), []);
    }
}

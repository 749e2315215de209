//! Digests: trees over the segments of a period, with which a lookup reads only the indexes that name its session.
//!
//! A digest is derived from the segments, and no restore needs one. It says only where a session has entries, which a purge
//! does not add to. See journal/backup-digests.md.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use quirelog_format::{SessionId, SessionUid};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::chain::{Period, READ_CONCURRENCY, join_segments};
use crate::layout::{BaseKey, DigestKey, SegmentKey, parse_digest_key};
use crate::segment::{Entry, decode_checked};
use crate::{Error, Result, ShardArchive};

pub(crate) const MAX_CHILD_COUNT: usize = u64::BITS as usize;
const DIGEST_SIZE_HINT_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Node {
    Segment(SegmentKey),
    Digest(DigestKey),
}

impl Node {
    pub fn get_range(self) -> SegmentKey {
        let (Self::Segment(range) | Self::Digest(DigestKey { range, .. })) = self;
        range
    }

    pub fn get_level(self) -> u64 {
        if let Self::Digest(key) = self { key.level } else { 0 }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Digest {
    /// In log order.
    children: Vec<Node>,
    /// By the hash of a session's id or uid: a bit for each child that names it.
    child_masks: BTreeMap<u32, u64>,
    /// Each segment below the digest in log order, with its entries that name no session.
    shared_entries: Vec<(SegmentKey, Vec<Entry>)>,
}

fn hash_id(session: &SessionId) -> u32 {
    xxh3_64(session.as_str().as_bytes()) as u32
}

fn hash_uid(uid: SessionUid) -> u32 {
    xxh3_64(&uid.0.to_le_bytes()) as u32
}

impl Digest {
    pub fn add_segment(&mut self, key: SegmentKey, mut entries: Vec<Entry>) {
        let uid_hashes = entries.iter().filter_map(Entry::get_uid).map(hash_uid);
        self.add_child(
            Node::Segment(key),
            uid_hashes.chain(entries.iter().filter_map(Entry::get_session).map(hash_id)),
        );
        entries.retain(|entry| entry.get_uid().is_none());
        entries.shrink_to_fit();
        self.shared_entries.push((key, entries));
    }

    pub fn add_digest(&mut self, key: DigestKey, child: Self) {
        self.add_child(Node::Digest(key), child.child_masks.into_keys());
        self.shared_entries.extend(child.shared_entries);
    }

    fn add_child(&mut self, child: Node, hashes: impl Iterator<Item = u32>) {
        assert!(self.children.len() < MAX_CHILD_COUNT, "a digest has at most {MAX_CHILD_COUNT} children");
        hashes.for_each(|hash| *self.child_masks.entry(hash).or_default() |= 1 << self.children.len());
        self.children.push(child);
    }

    fn iterate_matching_children(&self, hashes: &[u32]) -> impl Iterator<Item = Node> {
        let mask = hashes.iter().filter_map(|hash| self.child_masks.get(hash)).fold(0, |left, right| left | right);
        self.children.iter().enumerate().filter(move |(index, _)| mask & (1 << index) != 0).map(|(_, child)| *child)
    }
}

/// One session's view of one period.
struct PeriodReader<'a> {
    archive: &'a ShardArchive,
    filter: SessionFilter<'a>,
    digests: BTreeMap<DigestKey, Digest>,
    entries_by_segment: BTreeMap<SegmentKey, Vec<Entry>>,
}

/// Keeps the entries of one session id, and those that name no session.
#[derive(Clone)]
pub(crate) struct SessionFilter<'a> {
    pub session: &'a SessionId,
    /// The incarnations that are known so far.
    pub uids: BTreeSet<SessionUid>,
}

impl SessionFilter<'_> {
    /// The segment that introduces an incarnation must come before its others.
    fn select_entries(&mut self, entries: &mut Vec<Entry>) {
        entries.retain(|entry| {
            self.uids.extend(entry.get_uid().filter(|_| entry.get_session() == Some(self.session)));
            entry.get_uid().is_none_or(|uid| self.uids.contains(&uid))
        });
        entries.shrink_to_fit();
    }
}

impl PeriodReader<'_> {
    async fn read_period(mut self, start: u64, roots: &[Node]) -> Result<Period> {
        // The first pass finds the incarnations that start in the period, and the second their records.
        for _ in 0..2 {
            let mut keys = self.find_segments(roots).await?;
            keys.retain(|key| !self.entries_by_segment.contains_key(key));
            let archive = self.archive;
            let read_index = |key| async move { Ok::<_, Error>((key, archive.read_index(key, u64::MAX).await?)) };
            let mut indexes = stream::iter(keys).map(read_index).buffered(READ_CONCURRENCY);
            while let Some((key, mut entries)) = indexes.try_next().await? {
                self.filter.select_entries(&mut entries);
                self.entries_by_segment.insert(key, entries);
            }
        }
        let mut period = Period::start(start);
        for root in roots {
            let segments = match root {
                Node::Segment(key) => vec![(*key, Vec::new())],
                Node::Digest(key) => self.digests.remove(key).unwrap_or_default().shared_entries,
            };
            for (key, shared_entries) in segments {
                period.add_segment(key, self.entries_by_segment.remove(&key).unwrap_or(shared_entries), |_| {});
            }
        }
        Ok(period)
    }

    /// Returns the segments among `roots`, and those below them that may name the session.
    async fn find_segments(&mut self, roots: &[Node]) -> Result<BTreeSet<SegmentKey>> {
        let uid_hashes = self.filter.uids.iter().copied().map(hash_uid);
        let hashes: Vec<_> = uid_hashes.chain([hash_id(self.filter.session)]).collect();
        let (mut nodes, mut segments) = (roots.to_vec(), BTreeSet::new());
        while !nodes.is_empty() {
            let mut keys = Vec::new();
            for node in nodes {
                match node {
                    Node::Segment(key) => drop(segments.insert(key)),
                    Node::Digest(key) => keys.push(key),
                }
            }
            let new_keys: Vec<_> = keys.iter().filter(|key| !self.digests.contains_key(key)).copied().collect();
            let archive = self.archive;
            let read_digest = |key| async move { Ok::<_, Error>((key, archive.read_digest(key).await?)) };
            let reads = stream::iter(new_keys).map(read_digest).buffer_unordered(READ_CONCURRENCY / 4);
            self.digests.extend(reads.try_collect::<Vec<_>>().await?);
            nodes = keys.iter().flat_map(|key| self.digests[key].iterate_matching_children(&hashes)).collect();
        }
        Ok(segments)
    }
}

impl ShardArchive {
    /// Reads the period of `bases[index]`, with only the entries that pass `filter`.
    pub(crate) async fn read_session_period(
        &self,
        bases: &[BaseKey],
        index: usize,
        mut filter: SessionFilter<'_>,
    ) -> Result<Period> {
        let roots = self.list_roots(bases, index).await?;
        let (digests, entries_by_segment) = Default::default();
        let reader = PeriodReader { archive: self, filter: filter.clone(), digests, entries_by_segment };
        match reader.read_period(bases[index].position, &roots).await {
            Err(error @ (Error::Missing(_) | Error::Corrupt(_))) if roots.iter().any(|root| root.get_level() > 0) => {
                tracing::warn!(%error, "a lookup reads every index of a period instead of its digests");
                self.read_period(bases, index, |entries| filter.select_entries(entries)).await
            }
            result => result,
        }
    }

    /// Returns the digests that join up from `bases[index]`, followed by the segments of the period that none covers.
    pub(crate) async fn list_roots(&self, bases: &[BaseKey], index: usize) -> Result<Vec<Node>> {
        let (start, end) = (bases[index].position, bases.get(index + 1).map_or(u64::MAX, |base| base.position));
        // A writer that had not listed the next base may have passed it.
        let digests = self.list_digests(start..end).await?.into_iter().filter(|key| key.range.end <= end);
        let digests = digests.map(|key| (key.range, key.level)).collect();
        let digests = join_segments(start, digests).into_iter().map(|(range, level)| DigestKey { range, level });
        let mut roots: Vec<_> = digests.map(Node::Digest).collect();
        let start = roots.last().map_or(start, |root| root.get_range().end);
        if start < end {
            let segments = join_segments(start, self.list_segments(start..end).await?);
            roots.extend(segments.into_iter().map(|(key, _)| Node::Segment(key)));
        }
        Ok(roots)
    }

    /// Returns the digests that start in `positions`.
    pub(crate) async fn list_digests(&self, positions: Range<u64>) -> Result<Vec<DigestKey>> {
        let [after, end] = [positions.start, positions.end]
            .map(|start| self.layout.get_digest_path(DigestKey { range: SegmentKey { start, end: 0 }, level: 0 }));
        let objects = self.bucket.list_objects(&self.layout.get_digest_prefix(), after, |path| *path < end).await?;
        let keys = objects.iter().filter_map(|object| parse_digest_key(&object.location));
        Ok(keys.filter(|key| key.range.end <= self.last_position).collect())
    }

    pub(crate) async fn read_digest(&self, key: DigestKey) -> Result<Digest> {
        let decode = |bytes: Bytes| decode_checked(&bytes, key.compute_seed());
        self.bucket.read_object(&self.layout.get_digest_path(key), None, DIGEST_SIZE_HINT_BYTES, decode).await
    }
}

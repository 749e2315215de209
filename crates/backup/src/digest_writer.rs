//! Writes the digests of a shard's periods. It works from the bucket alone, so any number of writers may run and crash.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use quirelog_protocol::Store;

use crate::digest::{Digest, MAX_CHILD_COUNT, Node};
use crate::layout::{BaseKey, DigestKey, SegmentKey};
use crate::segment::{Entry, encode_checked};
use crate::{Error, Result, ShardArchive, fetch_status};

/// This many consecutive segments, or digests of one level, get a digest. A lookup reads fewer of each level.
pub const DIGEST_FAN_OUT: usize = 8;
/// The periods of an earlier release get their digests gradually.
const MAX_PERIOD_COUNT_PER_CALL: usize = 3;

pub struct DigestWriter {
    store: Arc<dyn Store>,
    archive: ShardArchive,
    /// The base positions of the periods that have ended and need no further digest. It only spares requests.
    finished_positions: BTreeSet<u64>,
}

enum Child {
    Segment(SegmentKey, Vec<Entry>),
    Digest(DigestKey, Digest),
}

impl DigestWriter {
    pub fn new(store: Arc<dyn Store>, archive: ShardArchive) -> Self {
        Self { store, archive, finished_positions: BTreeSet::new() }
    }

    /// Returns the number of uploads after which the next digest is due.
    pub async fn write_digests(&mut self) -> Result<usize> {
        let mut upload_count = DIGEST_FAN_OUT;
        let bases = self.archive.clone().skip_to(self.fetch_expired_position().await?).list_bases().await?;
        self.finished_positions.retain(|position| bases.first().is_some_and(|base| base.position <= *position));
        let indexes = (0..bases.len()).rev().filter(|index| !self.finished_positions.contains(&bases[*index].position));
        for index in indexes.take(MAX_PERIOD_COUNT_PER_CALL).collect::<Vec<_>>() {
            match self.write_period_digests(&bases, index).await {
                Ok(segment_count) if index + 1 == bases.len() => upload_count -= segment_count,
                Ok(_) => {}
                // Lookups read the segments of this period, and the other periods still get their digests.
                Err(error @ (Error::Missing(_) | Error::Corrupt(_))) => tracing::warn!(%error, "cannot write a digest"),
                Err(error) => return Err(error),
            }
            self.finished_positions.extend((index + 1 < bases.len()).then_some(bases[index].position));
        }
        Ok(upload_count)
    }

    /// Returns the number of segments that wait for more to get a digest, which is below `DIGEST_FAN_OUT`.
    async fn write_period_digests(&self, bases: &[BaseKey], index: usize) -> Result<usize> {
        let (mut roots, next_base) = (self.archive.list_roots(bases, index).await?, bases.get(index + 1));
        // A replaced archiver can have left a segment that no other continues.
        roots
            .pop_if(|root| matches!(root, Node::Segment(key) if next_base.is_none_or(|base| base.position != key.end)));
        while let Some(indexes) = select_children(&roots, next_base.is_some()) {
            let key = self.write_digest(&roots[indexes.clone()]).await?;
            // The cleanup may have listed the bucket before the digest arrived.
            if key.range.start < self.fetch_expired_position().await? {
                return self.archive.bucket.delete_object(&self.archive.layout.get_digest_path(key)).await.map(|()| 0);
            }
            roots.splice(indexes, [Node::Digest(key)]);
        }
        Ok(roots.iter().rev().take_while(|root| root.get_level() == 0).count())
    }

    async fn write_digest(&self, children: &[Node]) -> Result<DigestKey> {
        let archive = &self.archive;
        let read_child = |node| async move {
            Ok::<_, Error>(match node {
                Node::Segment(key) => Child::Segment(key, archive.read_index(key, u64::MAX).await?),
                Node::Digest(key) => Child::Digest(key, archive.read_digest(key).await?),
            })
        };
        let mut reads = stream::iter(children.to_vec()).map(read_child).buffered(DIGEST_FAN_OUT);
        let mut digest = Digest::default();
        while let Some(child) = reads.try_next().await? {
            match child {
                Child::Segment(key, entries) => digest.add_segment(key, entries),
                Child::Digest(key, child) => digest.add_digest(key, child),
            }
        }
        let range =
            SegmentKey { start: children[0].get_range().start, end: children[children.len() - 1].get_range().end };
        let key = DigestKey { range, level: children.iter().map(|child| child.get_level() + 1).max().unwrap_or(1) };
        let payload = encode_checked(&digest, key.compute_seed()).into();
        archive.bucket.put_object(&archive.layout.get_digest_path(key), payload).await.map(|_| key)
    }

    async fn fetch_expired_position(&self) -> Result<u64> {
        Ok(fetch_status(&*self.store, self.archive.layout.shard).await?.expired_position)
    }
}

/// Returns the indexes of the roots that get the next digest. A period that has ended gets a single root.
fn select_children(roots: &[Node], has_ended: bool) -> Option<Range<usize>> {
    let has_one_level = |nodes: &[Node]| nodes.iter().all(|node| node.get_level() == nodes[0].get_level());
    match roots.windows(DIGEST_FAN_OUT).position(has_one_level) {
        Some(start) => Some(start..start + DIGEST_FAN_OUT),
        None => (has_ended && roots.len() > 1).then(|| 0..roots.len().min(MAX_CHILD_COUNT)),
    }
}

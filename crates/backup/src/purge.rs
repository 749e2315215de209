//! Erases deleted sessions from the segments, ahead of their expiry.
//!
//! This is the only rewrite of an object. The other sessions' extents keep their offsets, so their readers are unaffected.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use quirelog_format::{SessionId, SessionUid};
use quirelog_protocol::shard::{ArchiveCommand, Purge};

use crate::chain::READ_CONCURRENCY;
use crate::layout::SegmentKey;
use crate::segment::{Entry, encode_checked, get_checked_size};
use crate::{Archiver, Error, Result};

/// The incarnations to erase.
struct Targets<'a> {
    purges: &'a [Purge],
    purges_by_uid: BTreeMap<SessionUid, &'a Purge>,
}

impl Targets<'_> {
    fn add_incarnation(&mut self, session: &SessionId, uid: SessionUid) {
        let purge = self.purges.iter().find(|purge| purge.session == *session && uid.sequence() < purge.tombstone.0);
        self.purges_by_uid.extend(purge.map(|purge| (uid, purge)));
    }

    fn find_purge(&self, entry: &Entry) -> Option<&Purge> {
        self.purges_by_uid.get(&entry.get_uid()?).copied().filter(|_| !matches!(entry, Entry::Delete { .. }))
    }
}

impl Archiver {
    /// Call it once the shard's queue starts at or after the position of each purge.
    pub(crate) async fn purge_sessions(&self, purges: Vec<Purge>) -> Result<()> {
        let archive = &self.archive;
        let mut targets = Targets { purges: &purges, purges_by_uid: BTreeMap::new() };
        // After a gap, a session's records can precede every entry with its id.
        for base in archive.list_bases().await? {
            archive
                .read_catalog(base)
                .await?
                .sessions
                .iter()
                .for_each(|(session, uid, _)| targets.add_incarnation(session, *uid));
        }
        let end_position = purges.iter().map(|purge| purge.position).max().unwrap_or_default();
        let read_index = |(key, size_bytes)| async move {
            Ok::<_, Error>((key, size_bytes, archive.read_index(key, size_bytes).await?))
        };
        let segments = archive.list_segments(0..end_position).await?;
        let mut indexes = stream::iter(segments).map(read_index).buffered(READ_CONCURRENCY / 4);
        let mut affected_segments = BTreeSet::new();
        while let Some((key, size_bytes, entries)) = indexes.try_next().await? {
            for entry in &entries {
                if let Entry::Create { session, uid }
                | Entry::Image { session, uid, .. }
                | Entry::Delete { session, uid, .. } = entry
                {
                    targets.add_incarnation(session, *uid);
                }
                affected_segments.extend(targets.find_purge(entry).map(|_| (key, size_bytes)));
            }
        }
        for (key, size_bytes) in affected_segments {
            self.rewrite_segment(key, size_bytes, &targets).await?;
        }
        for purge in &purges {
            let uids =
                targets.purges_by_uid.iter().filter(|(_, other)| **other == purge).map(|(uid, _)| *uid).collect();
            self.submit(ArchiveCommand::FinishPurge { purge: purge.clone(), uids }).await?;
            tracing::info!(session = %purge.session, "purged from the backup");
        }
        Ok(())
    }

    /// Zeroes the extents of `targets`. A restore then finds each of them deleted, so that no message creates it again.
    async fn rewrite_segment(&self, key: SegmentKey, size_bytes: u64, targets: &Targets<'_>) -> Result<()> {
        let (bytes, entries) = self.archive.read_segment(key, size_bytes).await?;
        let mut body = bytes[..bytes.len() - get_checked_size(&bytes).unwrap_or_default()].to_vec();
        let erase_entry = |entry: Entry| {
            let Some(purge) = targets.find_purge(&entry) else { return Some(entry) };
            let range = entry.get_extent().unwrap_or_default().get_range();
            body[range.start as usize..range.end as usize].fill(0);
            let (session, uid, tombstone) = (purge.session.clone(), entry.get_uid()?, Some(purge.tombstone));
            (!matches!(entry, Entry::Records { .. })).then_some(Entry::Delete { session, uid, tombstone })
        };
        let entries: Vec<_> = entries.into_iter().filter_map(erase_entry).collect();
        body.extend(encode_checked(&entries, key.start));
        self.archive.bucket.put_object(&self.archive.layout.get_segment_path(key), body.into()).await
    }
}

//! Erases deleted sessions from the segments, ahead of their expiry.
//!
//! This is the only rewrite of an object. The other sessions' extents keep their offsets, so their readers are unaffected.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use object_store::ObjectMeta;
use quirelog_format::{SessionId, SessionUid};
use quirelog_protocol::shard::{
    ArchiveCommand, Purge, get_first_position, get_position_generation, is_survivor_queue_position,
};
use xxhash_rust::xxh3::xxh3_64;

use crate::chain::READ_CONCURRENCY;
use crate::layout::{BaseKey, SegmentKey};
use crate::orphans::delete_orphan_packs;
use crate::purge_records::PurgeRecord;
use crate::segment::Entry;
use crate::segment_rewrite::Erasure;
use crate::{Archiver, Error, Result, ShardArchive};

/// A pass is repeated only if it changed a segment, so more of them mean that another process keeps writing old ones.
const MAX_PASS_COUNT: usize = 8;
/// A segment that is still not listed when one that is this much newer is, counts as lost.
const MAX_LISTING_DELAY_SECONDS: i64 = 900;

/// The incarnations to erase, and the segments that are known to lack them.
#[derive(Default)]
pub(crate) struct Targets {
    records: BTreeMap<SessionId, Vec<PurgeRecord>>,
    sessions_by_uid: BTreeMap<SessionUid, SessionId>,
    /// With a hash of the version that was read.
    clean_segments: BTreeMap<SegmentKey, u64>,
    /// The last pass has read every event before this position.
    pub erased_position: u64,
}

impl Targets {
    fn replace_records(&mut self, records: Vec<PurgeRecord>) {
        let old_records = std::mem::take(&mut self.records);
        for record in records {
            if old_records.get(&record.purge.session).is_none_or(|records| !records.contains(&record)) {
                self.clean_segments.clear();
            }
            self.records.entry(record.purge.session.clone()).or_default().push(record);
        }
        self.sessions_by_uid.retain(|_, session| self.records.contains_key(session));
    }

    pub fn list_requested_purges(&self) -> Vec<&Purge> {
        let records = self.records.values().flatten().filter(|record| record.expired_until_ms.is_none());
        records.map(|record| &record.purge).collect()
    }

    fn add_incarnation(&mut self, session: &SessionId, uid: SessionUid) {
        if self.find_record(session, uid, 0).is_some() {
            self.sessions_by_uid.insert(uid, session.clone());
        }
    }

    fn list_uids(&self, purge: &Purge) -> impl Iterator<Item = SessionUid> {
        let sessions = self.sessions_by_uid.iter();
        sessions.filter(|(uid, session)| purge.covers_incarnation(session, **uid)).map(|(uid, _)| *uid)
    }

    fn find_record(&self, session: &SessionId, uid: SessionUid, position: u64) -> Option<&PurgeRecord> {
        self.records.get(session)?.iter().find(|record| record.covers_events(session, uid, position))
    }

    fn find_purge(&self, segment: SegmentKey, entry: &Entry) -> Option<&Purge> {
        let uid = entry.get_uid().filter(|_| !matches!(entry, Entry::Delete { .. }))?;
        Some(&self.find_record(self.sessions_by_uid.get(&uid)?, uid, segment.start)?.purge)
    }

    /// A restore then finds each of the targets deleted, so that no message creates it again.
    fn erase_entries(&self, segment: SegmentKey, entries: Vec<Entry>) -> Erasure {
        let mut zero_ranges = Vec::new();
        let erase_entry = |entry: Entry| {
            let Some(purge) = self.find_purge(segment, &entry) else { return Some(entry) };
            zero_ranges.extend(entry.get_extent().map(|extent| extent.get_range()));
            let (session, uid, tombstone) = (purge.session.clone(), entry.get_uid()?, Some(purge.tombstone));
            (!matches!(entry, Entry::Records { .. })).then_some(Entry::Delete { session, uid, tombstone })
        };
        (entries.into_iter().filter_map(erase_entry).collect(), zero_ranges)
    }
}

fn hash_version(object: &ObjectMeta) -> u64 {
    xxh3_64(format!("{:?} {} {}", object.e_tag, object.size, object.last_modified).as_bytes())
}

/// Returns the position up to which the listing has no hole, so that a listing that lags completes no purge.
fn find_listed_position(bases: &[BaseKey], segments: &[(SegmentKey, ObjectMeta)], expired_position: u64) -> u64 {
    let get_seconds = |object: &ObjectMeta| object.last_modified.timestamp();
    let newest_seconds = segments.iter().map(|(_, object)| get_seconds(object)).max().unwrap_or_default();
    let mut known_starts: BTreeSet<_> = bases.iter().map(|base| base.position).collect();
    let mut position = expired_position;
    for (key, object) in segments.iter().filter(|(key, _)| key.start >= expired_position) {
        let is_connected = known_starts.contains(&key.start) || is_survivor_queue_position(key.start);
        if !is_connected && newest_seconds - get_seconds(object) < MAX_LISTING_DELAY_SECONDS {
            break;
        }
        known_starts.insert(key.end);
        position = position.max(key.end);
    }
    position
}

/// A damaged object may have the data, so it keeps a purge pending. It must not keep the others from being erased.
fn skip_damage<T>(result: Result<T>, position: u64, erased_position: &mut u64) -> Result<Option<T>> {
    if let Err(error @ Error::Corrupt(_)) = &result {
        tracing::error!(%error, "a purge cannot complete until this object expires or is deleted");
        *erased_position = position.min(*erased_position);
        return Ok(None);
    }
    result.map(Some)
}

impl Archiver {
    /// Returns `records`, with each requested purge extended over the segments of a history that a forced recovery lost.
    /// They lie above the shard's positions until it starts a recording in `generation`.
    pub(crate) async fn extend_over_lost_segments(
        &self,
        records: &[PurgeRecord],
        generation: u64,
    ) -> Result<Vec<PurgeRecord>> {
        let mut records = records.to_vec();
        let positions: Vec<_> = (records.iter_mut().filter(|record| record.expired_until_ms.is_none()))
            .map(|record| &mut record.purge.position)
            .filter(|position| get_position_generation(**position) < generation)
            .collect();
        if let Some(start) = positions.iter().map(|position| **position).min() {
            let segments = self.archive.list_segments(start..get_first_position(generation)).await?;
            let end = segments.iter().map(|(key, _)| key.end).max().unwrap_or_default();
            positions.into_iter().for_each(|position| *position = end.max(*position));
        }
        Ok(records)
    }

    /// Stores `new_records`, and erases what they and the stored records cover. The shard's queue must start at or after
    /// the position of each.
    pub(crate) async fn erase_sessions(
        &self,
        new_records: &[PurgeRecord],
        expired_position: u64,
        targets: &mut Targets,
    ) -> Result<()> {
        for record in new_records.iter().filter(|record| record.purge.position > expired_position) {
            if targets.records.get(&record.purge.session).is_none_or(|records| !records.contains(record)) {
                self.archive.write_purge_record(record).await?;
            }
        }
        // A rewrite may have been based on a segment from before another archiver's purge, so a further pass follows it.
        for _ in 0..MAX_PASS_COUNT {
            targets.replace_records([self.archive.read_all_purge_records().await?, new_records.to_vec()].concat());
            if targets.records.values().flatten().any(|record| record.expired_until_ms.is_some()) {
                // A snapshot outlives the retention. A requested purge has ended those that it covers.
                let mut holds = self.fetch_retention().await?.attached_holds;
                holds.retain(|(_, hold)| targets.find_record(&hold.session, hold.uid, hold.base_position).is_some());
                self.detach_holds(holds).await?;
            }
            if self.run_erasure_pass(expired_position, targets).await? {
                return Ok(());
            }
        }
        Err(Error::BulkUnavailable(format!("purged segments still changed after {MAX_PASS_COUNT} passes")))
    }

    /// Deletes the bulk objects that the incarnations of `purges` and `known_uids` got in a history that a forced recovery lost.
    pub(crate) async fn delete_lost_packs(
        &self,
        purges: &[&Purge],
        known_uids: Vec<SessionUid>,
        targets: &Targets,
    ) -> Result<()> {
        let uids: BTreeSet<_> = purges.iter().flat_map(|purge| targets.list_uids(purge)).chain(known_uids).collect();
        let ShardArchive { bucket, layout, .. } = &self.archive;
        delete_orphan_packs(&*self.store, bucket, layout.cluster, self.shard, |uid| uids.contains(&uid)).await
    }

    /// Lets the shard delete the bulk objects of the incarnations that `erase_sessions` has erased for `purge`.
    pub(crate) async fn finish_purge(&self, purge: &Purge, targets: &Targets) -> Result<()> {
        let uids = targets.list_uids(purge).collect();
        self.submit(ArchiveCommand::FinishPurge { purge: purge.clone(), uids }).await?;
        tracing::info!(session = %purge.session, "purged from the backup");
        Ok(())
    }

    /// Returns true if it found nothing to erase.
    async fn run_erasure_pass(&self, expired_position: u64, targets: &mut Targets) -> Result<bool> {
        let archive = &self.archive;
        let Some(end_position) = targets.records.values().flatten().map(|record| record.purge.position).max() else {
            *targets = Targets::default();
            return Ok(true);
        };
        let mut segments = archive.list_segment_objects(0..u64::MAX).await?;
        let bases = archive.list_bases().await?;
        let listed_position = find_listed_position(&bases, &segments, expired_position);
        let mut erased_position = listed_position;
        segments.retain(|(key, _)| key.start < end_position || is_survivor_queue_position(key.start));
        let mut clean_segments = BTreeMap::new();
        segments.retain(|(key, object)| {
            let version = targets.clean_segments.get(key).filter(|version| **version == hash_version(object));
            clean_segments.extend(version.map(|version| (*key, *version)));
            version.is_none()
        });
        // A failed pass leaves none, because it may have met new incarnations.
        targets.clean_segments.clear();
        let (has_skipped_segments, uid_count) = (!clean_segments.is_empty(), targets.sessions_by_uid.len());
        // After a gap, a session's records can precede every entry with its id.
        for base in bases.into_iter().filter(|base| !segments.is_empty() && base.position < end_position) {
            let catalog = skip_damage(archive.read_catalog(base).await, base.position, &mut erased_position)?;
            for session in catalog.iter().flat_map(|catalog| &catalog.sessions) {
                targets.add_incarnation(&session.id, session.uid);
            }
        }
        let has_damaged_catalog = erased_position < listed_position;
        let read_index =
            |(key, object): (_, ObjectMeta)| async move { (key, archive.read_index(key, object.size).await, object) };
        let mut indexes = stream::iter(segments).map(read_index).buffered(READ_CONCURRENCY / 4);
        let mut affected_segments = BTreeSet::new();
        while let Some((key, result, object)) = indexes.next().await {
            let Some(entries) = skip_damage(result, key.start, &mut erased_position)? else { continue };
            for entry in &entries {
                if let (Some(session), Some(uid)) = (entry.get_session(), entry.get_uid()) {
                    targets.add_incarnation(session, uid);
                }
            }
            if entries.iter().any(|entry| targets.find_purge(key, entry).is_some()) {
                affected_segments.insert((key, object.size));
            } else {
                clean_segments.insert(key, hash_version(&object));
            }
        }
        for &(key, size_bytes) in &affected_segments {
            archive.rewrite_segment(key, size_bytes, |entries| targets.erase_entries(key, entries)).await?;
        }
        // A skipped segment may have records of an incarnation that only this pass has met.
        if has_skipped_segments && targets.sessions_by_uid.len() > uid_count {
            return Ok(false);
        }
        if !has_damaged_catalog {
            targets.clean_segments = clean_segments;
        }
        targets.erased_position = erased_position;
        Ok(affected_segments.is_empty())
    }
}

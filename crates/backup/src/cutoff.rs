//! Ends the history at a time, although objects expire only a base at a time.
//!
//! A shard starts four bases in each retention, but those from before the retention was shortened are further apart. No
//! lookup returns what they hold from before the cutoff, and the sessions that were deleted before it are purged.

use std::collections::BTreeSet;

use quirelog_protocol::shard::{ArchiveStatus, Purge, Query, Reply, get_position_generation, get_retention_cutoff_ms};

use crate::purge_records::PurgeRecord;
use crate::segment::Entry;
use crate::{Archiver, Error, Result};

/// The time before which the shard's history has expired.
pub fn get_cutoff_ms(status: &ArchiveStatus, now_ms: u64) -> u64 {
    let latest_ms = status.ranges_ms.last().map_or(0, |range| range.1.min(now_ms));
    get_retention_cutoff_ms(latest_ms, status.retention_ms)
}

/// The deletes of the oldest period whose sessions have yet to be purged.
#[derive(Default)]
pub(crate) struct OldestDeletes {
    base_position: u64,
    pub records: Vec<PurgeRecord>,
}

impl Archiver {
    /// Returns a record for each delete before `cutoff_ms`. Later periods are left alone: the oldest one expires first.
    /// `generation` is the shard's current one.
    pub(crate) async fn find_expired_deletes(
        &self,
        base_position: u64,
        generation: u64,
        cutoff_ms: u64,
        deletes: &mut OldestDeletes,
    ) -> Result<Vec<PurgeRecord>> {
        if deletes.base_position != base_position {
            let bases = self.archive.clone().skip_to(base_position).list_bases().await?;
            // A period that old is about to be followed by another.
            if bases.len() < 2 || bases[0].time_ms >= cutoff_ms {
                return Ok(Vec::new());
            }
            let select_entries = |entries: &mut Vec<Entry>| {
                entries.retain(|entry| matches!(entry, Entry::Delete { .. } | Entry::Cut(_)));
            };
            let (mut records, mut time_ms) = (Vec::new(), bases[1].time_ms);
            for (segment, entry) in self.archive.read_period(&bases, 0, select_entries).await?.entries.into_iter().rev()
            {
                match entry {
                    Entry::Cut(mark) => time_ms = mark.cut.time_ms,
                    Entry::Delete { session, tombstone: Some(tombstone), .. } => {
                        let purge = Purge { session, tombstone, position: segment.end };
                        records.push(PurgeRecord { purge, expired_until_ms: Some(time_ms) });
                    }
                    _ => {}
                }
            }
            *deletes = OldestDeletes { base_position, records };
        }
        let is_expired = |record: &&PurgeRecord| record.expired_until_ms < Some(cutoff_ms);
        // A forced recovery may have undone a delete. Its purge would release packs that the new generation's backup names.
        if get_position_generation(base_position) < generation {
            let mut unconfirmed_tombstones = BTreeSet::new();
            for PurgeRecord { purge, .. } in deletes.records.iter().filter(is_expired).collect::<Vec<_>>() {
                if !self.has_tombstone(purge).await? {
                    unconfirmed_tombstones.insert(purge.tombstone);
                }
            }
            deletes.records.retain(|record| !unconfirmed_tombstones.contains(&record.purge.tombstone));
        }
        Ok(deletes.records.iter().filter(is_expired).cloned().collect())
    }

    /// Whether `purge.tombstone` is the last delete of `purge.session` in the shard.
    async fn has_tombstone(&self, purge: &Purge) -> Result<bool> {
        match self.query(Query::GetTombstone(purge.session.clone())).await? {
            Reply::Tombstone(tombstone) => Ok(tombstone.is_some_and(|tombstone| tombstone.sequence == purge.tombstone)),
            _ => Err(Error::from_unexpected_reply("GetTombstone")),
        }
    }
}

//! Ends the history at a time, although objects expire only a base at a time.
//!
//! A shard starts four bases in each retention, but those from before the retention was shortened are further apart. No
//! lookup returns what they hold from before the cutoff, and the sessions that were deleted before it are purged.

use quirelog_protocol::shard::{ArchiveStatus, Purge, get_retention_cutoff_ms};

use crate::purge_records::PurgeRecord;
use crate::segment::Entry;
use crate::{Archiver, Result};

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
    pub(crate) async fn find_expired_deletes(
        &self,
        base_position: u64,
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
        Ok(deletes.records.iter().filter(|record| record.expired_until_ms < Some(cutoff_ms)).cloned().collect())
    }
}

//! Reads the events that the survivor of a forced recovery had not uploaded. Their segments end at the first position of the new
//! generation, and belong to no period. See journal/settling-a-forced-recovery.md.

use quirelog_protocol::shard::{get_first_position, is_survivor_queue_position};

use crate::chain::join_segments;
use crate::layout::SegmentKey;
use crate::segment::Entry;
use crate::{Error, Result, ShardArchive};

/// No queue is larger.
const MAX_QUEUE_BYTES: u64 = 1 << 54;

pub(crate) struct SurvivorQueue {
    /// Where the entries continue the segments of the earlier generation.
    pub original_position: u64,
    pub entries: Vec<(SegmentKey, Entry)>,
}

impl ShardArchive {
    /// Returns the newest complete queue up to `generation` whose survivor had archived the cut `cut_number`. A recovery of a shard
    /// that awaits its release adds none.
    pub(crate) async fn find_survivor_queue(&self, generation: u64, cut_number: u64) -> Result<Option<SurvivorQueue>> {
        for end in (1..=generation).rev().map(get_first_position) {
            let segments = self.list_segments(end - MAX_QUEUE_BYTES..end).await?;
            let Some(start) = segments.first().map(|(key, _)| key.start) else { continue };
            let segments = join_segments(start, segments);
            if !is_survivor_queue_position(start) || segments.last().is_none_or(|(key, _)| key.end != end) {
                continue;
            }
            let mut entries = Vec::new();
            for (key, size_bytes) in segments {
                match self.read_index(key, size_bytes).await {
                    Err(Error::Missing(_) | Error::Corrupt(_)) => return Ok(None),
                    result => entries.extend(result?.into_iter().map(|entry| (key, entry))),
                }
            }
            let mark = entries.first().and_then(|(_, entry)| entry.get_mark());
            if let Some(mark) = mark.filter(|mark| mark.cut.number == cut_number) {
                return Ok(Some(SurvivorQueue { original_position: mark.previous_number, entries }));
            }
        }
        Ok(None)
    }
}

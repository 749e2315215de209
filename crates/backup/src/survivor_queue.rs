//! Reads the events that the survivor of a forced recovery had not uploaded. Their segments end at the first position of the new
//! generation, and belong to no period. See journal/settling-a-forced-recovery.md.

use quirelog_protocol::shard::{get_first_position, get_position_generation, is_survivor_queue_position};

use crate::chain::join_segments;
use crate::layout::SegmentKey;
use crate::segment::Entry;
use crate::{Error, Result, ShardArchive};

/// No queue is larger.
const MAX_QUEUE_BYTES: u64 = 1 << 54;

pub(crate) struct SurvivorQueue {
    /// The generation that the recovery has begun.
    pub generation: u64,
    /// The last cut that the survivor had archived.
    pub cut_number: u64,
    /// Where the entries continue the segments of an earlier generation.
    pub original_position: u64,
    /// A mark among them stands for a recovery whose own queue had not been uploaded.
    pub entries: Vec<(SegmentKey, Entry)>,
}

impl ShardArchive {
    /// Returns the queue of the recovery that has begun `generation`, if the archive has all of it.
    pub(crate) async fn read_survivor_queue(&self, generation: u64) -> Result<Option<SurvivorQueue>> {
        let (mut position, mut entries) = (get_first_position(generation), Vec::new());
        loop {
            let Some(earlier_entries) = self.read_queue_entries(position).await? else { return Ok(None) };
            entries.splice(..0, earlier_entries);
            let Some(&mark) = entries.first().and_then(|(_, entry)| entry.get_mark()) else { return Ok(None) };
            if mark.previous_number >= position {
                return Ok(None);
            }
            entries.remove(0);
            position = mark.previous_number;
            if !is_survivor_queue_position(position) {
                let cut_number = mark.cut.number;
                return Ok(Some(SurvivorQueue { generation, cut_number, original_position: position, entries }));
            }
        }
    }

    /// Returns the entries of a queue that precede `end_position`, or `None` if a segment is damaged.
    async fn read_queue_entries(&self, end_position: u64) -> Result<Option<Vec<(SegmentKey, Entry)>>> {
        let generation = get_position_generation(end_position) + u64::from(is_survivor_queue_position(end_position));
        let first_position = get_first_position(generation) - MAX_QUEUE_BYTES;
        let segments = self.clone().stop_at(end_position).list_segments(first_position..end_position).await?;
        let Some(start) = segments.first().map(|(key, _)| key.start) else { return Ok(Some(Vec::new())) };
        let (segments, mut entries) = (join_segments(start, segments), Vec::new());
        if segments.last().is_none_or(|(key, _)| key.end != end_position) {
            return Ok(None);
        }
        for (key, size_bytes) in segments {
            match self.read_index(key, size_bytes).await {
                Err(Error::Missing(_) | Error::Corrupt(_)) => return Ok(None),
                result => entries.extend(result?.into_iter().map(|entry| (key, entry))),
            }
        }
        Ok(Some(entries))
    }
}

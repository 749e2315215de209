//! The encoded events that the archiver has yet to acknowledge.
//!
//! A flush stores the new ones, and memory keeps a bounded part of those. Replicas differ in their chunks, and one may
//! lack a chunk that was damaged until a peer supplies its events, so no decision depends on this.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use quirelog_protocol::shard::Reply;

use crate::shard::{Answer, PendingRead, keys};
use crate::storage::{StateStorage, StateWrite, StorageError, decode_payload, encode_parts};

const CHUNK_BYTES: usize = 256 << 10;
/// A stored chunk that would exceed this is read from storage.
const MAX_CACHED_BYTES: usize = 128 << 20;

#[derive(Debug, Default, PartialEq, Eq)]
pub struct EventQueue {
    /// By position. Each holds whole events.
    chunks: BTreeMap<u64, Chunk>,
    open_chunk: Vec<u8>,
    open_position: u64,
    deleted_positions: Vec<u64>,
    /// The end of each range of queued events that no chunk has, by its start. Both are boundaries of events.
    holes: BTreeMap<u64, u64>,
}

#[derive(Debug, PartialEq, Eq)]
struct Chunk {
    size_bytes: usize,
    /// `None` only if it is stored.
    events: Option<Bytes>,
    is_stored: bool,
    needs_write: bool,
}

impl EventQueue {
    /// `position` is the end of the previous event, unless the queue is empty. Returns the size of `event`.
    pub fn push_event(&mut self, position: u64, event: &impl serde::Serialize) -> u64 {
        if self.open_chunk.is_empty() {
            self.open_position = position;
        }
        let old_size_bytes = self.open_chunk.len();
        postcard::to_extend(event, &mut self.open_chunk).expect("events always serialize");
        let size_bytes = self.open_chunk.len() - old_size_bytes;
        if self.open_chunk.len() >= CHUNK_BYTES {
            self.close_chunk();
        }
        size_bytes as u64
    }

    fn close_chunk(&mut self) {
        if !self.open_chunk.is_empty() {
            let events = Bytes::copy_from_slice(&self.open_chunk);
            self.open_chunk.clear();
            self.open_chunk.shrink_to(2 * CHUNK_BYTES);
            self.insert_chunk(self.open_position, events);
        }
    }

    fn insert_chunk(&mut self, position: u64, events: Bytes) {
        // The write replaces a chunk that an interrupted flush has left at this position, or a damaged one.
        let is_stored = self.deleted_positions.extract_if(.., |deleted| *deleted == position).count() > 0;
        let chunk = Chunk { size_bytes: events.len(), events: Some(events), is_stored, needs_write: true };
        self.chunks.insert(position, chunk);
    }

    pub fn list_hole_positions(&self) -> impl Iterator<Item = u64> {
        self.holes.keys().copied()
    }

    /// Returns the start of the hole that has `position`.
    pub fn find_hole(&self, position: u64) -> Option<u64> {
        self.holes.range(..=position).next_back().filter(|(_, end)| position < **end).map(|(start, _)| *start)
    }

    /// `events` are whole events from `position`. Returns whether a hole starts there and got some of them.
    pub fn fill_hole(&mut self, position: u64, mut events: Bytes) -> bool {
        let Some(&end) = self.holes.get(&position).filter(|_| !events.is_empty()) else { return false };
        events.truncate((end - position) as usize);
        self.holes.remove(&position);
        self.insert_hole(position + events.len() as u64..end);
        self.insert_chunk(position, events);
        true
    }

    fn insert_hole(&mut self, positions: Range<u64>) {
        if !positions.is_empty() {
            self.holes.insert(positions.start, positions.end);
        }
    }

    /// Returns the events from `position` to the end of their chunk.
    pub fn read_events(&self, position: u64) -> Option<Answer> {
        if !self.open_chunk.is_empty() && position >= self.open_position {
            let events = self.open_chunk.get((position - self.open_position) as usize..)?;
            return Some(Answer::Ready(Reply::Blob(Bytes::copy_from_slice(events))));
        }
        let (start, chunk) = self.chunks.range(..=position).next_back()?;
        let offset = (position - start) as usize;
        (offset < chunk.size_bytes).then(|| match &chunk.events {
            Some(events) => Answer::Ready(Reply::Blob(events.slice(offset..))),
            None => Answer::Pending(Box::new(PendingRead::from_event_chunk(*start, offset))),
        })
    }

    /// Drops the chunks that end at or before `position`.
    pub fn trim(&mut self, position: u64) {
        self.close_chunk();
        let is_dead = |start: &u64, chunk: &mut Chunk| start + chunk.size_bytes as u64 <= position;
        let dead_chunks = self.chunks.extract_if(..position, is_dead);
        self.deleted_positions.extend(dead_chunks.filter(|(_, chunk)| chunk.is_stored).map(|(start, _)| start));
        if let Some((_, end)) = self.holes.extract_if(..position, |_, _| true).last() {
            self.insert_hole(position..end);
        }
    }

    /// Makes the next flush rewrite or delete the damaged chunk at `position`. The queue starts at `start_position`.
    pub fn discard_chunk(&mut self, position: u64, start_position: u64) {
        match self.chunks.get_mut(&position) {
            Some(chunk) if chunk.events.is_some() => chunk.needs_write = true,
            _ if self.deleted_positions.contains(&position) => {}
            _ => {
                if let Some(chunk) = self.chunks.remove(&position) {
                    self.insert_hole(position.max(start_position)..position + chunk.size_bytes as u64);
                }
                self.deleted_positions.push(position);
            }
        }
    }

    pub fn flush(&mut self) -> impl Iterator<Item = StateWrite> + use<> {
        self.close_chunk();
        let (mut new_chunks, mut cached_bytes) = (Vec::new(), 0);
        for (&position, chunk) in &mut self.chunks {
            let Some(events) = &chunk.events else { continue };
            if std::mem::take(&mut chunk.needs_write) {
                chunk.is_stored = true;
                new_chunks.push((keys::get_event_key(position), events.clone()));
            }
            cached_bytes += chunk.size_bytes;
            chunk.events.take_if(|_| cached_bytes > MAX_CACHED_BYTES);
        }
        let deletions = std::mem::take(&mut self.deleted_positions).into_iter();
        let deletions = deletions.map(|position| (keys::get_event_key(position), None));
        deletions.chain(new_chunks.into_iter().map(|(key, events)| encode_parts(key, &[&events])))
    }

    /// A damaged chunk leaves a hole. Also leaves out the chunks after `positions`: a flush may store them before the state
    /// that has their events.
    pub fn load(storage: &dyn StateStorage, positions: Range<u64>) -> Result<Self, StorageError> {
        let (mut queue, mut loaded_bytes) = (Self::default(), 0);
        storage.scan_prefix(keys::EVENT_PREFIX, &mut |key, value| {
            if let Some(keys::Key::Events(position)) = keys::Key::parse(key) {
                match decode_payload(key, value) {
                    Ok(_) if position >= positions.end => queue.deleted_positions.push(position),
                    Ok(events) => {
                        let size_bytes = events.len();
                        loaded_bytes += size_bytes;
                        let events = (loaded_bytes <= MAX_CACHED_BYTES).then_some(events);
                        queue
                            .chunks
                            .insert(position, Chunk { size_bytes, events, is_stored: true, needs_write: false });
                    }
                    Err(StorageError::Corrupt(_)) => queue.deleted_positions.push(position),
                    Err(error) => return Err(error),
                }
            }
            Ok(())
        })?;
        let chunk_ranges = queue.chunks.iter().map(|(start, chunk)| *start..start + chunk.size_bytes as u64);
        let mut covered_position = positions.start;
        for range in Vec::from_iter(chunk_ranges.chain(std::iter::once(positions.end..positions.end))) {
            queue.insert_hole(covered_position..range.start);
            covered_position = covered_position.max(range.end);
        }
        Ok(queue)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryStorage;

    fn flush_queue(queue: &mut EventQueue, storage: &mut MemoryStorage) {
        let writes: Vec<_> = queue.flush().collect();
        assert_eq!(BTreeMap::from_iter(writes.clone()).len(), writes.len(), "a flush names a key twice");
        storage.write_changes(Box::new(writes.into_iter().map(crate::storage::convert_write)));
    }

    fn read_events(queue: &EventQueue, position: u64) -> Option<Bytes> {
        let Answer::Ready(Reply::Blob(events)) = queue.read_events(position)? else { panic!("events are not cached") };
        Some(events)
    }

    /// The queue after a crash that kept the chunks at positions 1 and 2, but only the state that ends at position 1.
    fn load_after_interrupted_flush() -> (EventQueue, MemoryStorage) {
        let (mut queue, mut storage) = (EventQueue::default(), MemoryStorage::default());
        for position in 0..3 {
            queue.push_event(position, &(position as u8));
            flush_queue(&mut queue, &mut storage);
        }
        let queue = EventQueue::load(&storage, 0..1).unwrap();
        assert_eq!([0, 1, 2].map(|position| read_events(&queue, position)), [Some(vec![0].into()), None, None]);
        (queue, storage)
    }

    #[test]
    fn other_events_replace_the_chunks_of_an_interrupted_flush() {
        let (mut queue, mut storage) = load_after_interrupted_flush();
        queue.push_event(1, &[7_u8, 8]);
        flush_queue(&mut queue, &mut storage);
        let queue = EventQueue::load(&storage, 0..3).unwrap();
        assert_eq!(
            [1, 2].map(|position| read_events(&queue, position)),
            [vec![7, 8], vec![8]].map(|events| Some(events.into()))
        );
    }

    #[test]
    fn chunks_of_an_interrupted_flush_leave_storage_although_their_replacement_is_never_stored() {
        let (mut queue, mut storage) = load_after_interrupted_flush();
        queue.push_event(1, &7_u8);
        queue.trim(2);
        flush_queue(&mut queue, &mut storage);
        assert_eq!(storage, MemoryStorage::default());
    }
}

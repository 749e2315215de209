//! Which blocks of one pack are on disk, and how often each was read.

use std::ops::Range;
use std::sync::atomic::{AtomicU8, AtomicU64, Ordering::Relaxed};

/// A use count saturates here, so a block that is no longer read loses its rank after four halvings.
pub(super) const MAX_USE_COUNT: u8 = 15;
const ABSENT: u8 = 0;

/// Readers and the writer change it without a lock. A lost update costs at most one miss.
pub(super) struct BlockTable {
    end_offsets: Box<[u64]>,
    /// `ABSENT`, or the use count plus one.
    states: Box<[AtomicU8]>,
    absent_bytes: AtomicU64,
}

impl BlockTable {
    /// All blocks start absent.
    pub fn new(sizes_bytes: impl Iterator<Item = u32>) -> Self {
        let end_offsets: Box<[u64]> = sizes_bytes
            .scan(0, |end_offset, size_bytes| {
                *end_offset += u64::from(size_bytes);
                Some(*end_offset)
            })
            .collect();
        let absent_bytes = end_offsets.last().copied().unwrap_or(0).into();
        Self { states: end_offsets.iter().map(|_| ABSENT.into()).collect(), end_offsets, absent_bytes }
    }

    pub fn list_blocks(&self) -> Range<u32> {
        0..self.states.len() as u32
    }

    pub fn get_byte_range(&self, blocks: Range<u32>) -> Range<u64> {
        let get_offset = |index: u32| index.checked_sub(1).map_or(0, |last| self.end_offsets[last as usize]);
        get_offset(blocks.start)..get_offset(blocks.end)
    }

    pub fn get_block_bytes(&self, block_index: u32) -> u64 {
        let range = self.get_byte_range(block_index..block_index + 1);
        range.end - range.start
    }

    /// Returns `None` if the block is absent.
    pub fn get_use_count(&self, block_index: u32) -> Option<u8> {
        self.states.get(block_index as usize)?.load(Relaxed).checked_sub(1)
    }

    pub fn contains_block(&self, block_index: u32) -> bool {
        self.get_use_count(block_index).is_some()
    }

    pub fn count_absent_bytes(&self) -> u64 {
        self.absent_bytes.load(Relaxed)
    }

    pub fn is_empty(&self) -> bool {
        !self.list_blocks().any(|block_index| self.contains_block(block_index))
    }

    /// Keeps a higher use count.
    pub fn mark_present(&self, block_index: u32, use_count: u8) {
        if self.states[block_index as usize].fetch_max(use_count.min(MAX_USE_COUNT) + 1, Relaxed) == ABSENT {
            self.absent_bytes.fetch_sub(self.get_block_bytes(block_index), Relaxed);
        }
    }

    /// Returns whether the block was present.
    pub fn mark_absent(&self, block_index: u32) -> bool {
        let was_present = self.states[block_index as usize].swap(ABSENT, Relaxed) != ABSENT;
        if was_present {
            self.absent_bytes.fetch_add(self.get_block_bytes(block_index), Relaxed);
        }
        was_present
    }

    pub fn record_use(&self, block_index: u32) {
        self.update_use_count(block_index, |use_count| (use_count + 1).min(MAX_USE_COUNT));
    }

    pub fn halve_use_counts(&self) {
        self.list_blocks().for_each(|block_index| self.update_use_count(block_index, |use_count| use_count / 2));
    }

    fn update_use_count(&self, block_index: u32, update: impl Fn(u8) -> u8) {
        if let Some(use_count) = self.get_use_count(block_index) {
            let state = &self.states[block_index as usize];
            state.compare_exchange(use_count + 1, update(use_count) + 1, Relaxed, Relaxed).ok();
        }
    }

    /// The longest run of absent blocks around the absent block `block_index`.
    pub fn find_absent_run(&self, block_index: u32) -> Range<u32> {
        let block_count = self.list_blocks().end;
        let start = (0..block_index).rfind(|&index| self.contains_block(index)).map_or(0, |index| index + 1);
        start..(block_index..block_count).find(|&index| self.contains_block(index)).unwrap_or(block_count)
    }

    pub fn encode_states(&self) -> Vec<u8> {
        self.states.iter().map(|state| state.load(Relaxed)).collect()
    }

    /// `states` has one byte for each block, of any value.
    pub fn decode_states(&self, states: &[u8]) {
        for (block_index, state) in self.list_blocks().zip(states) {
            self.mark_absent(block_index);
            state.checked_sub(1).inspect(|&use_count| self.mark_present(block_index, use_count));
        }
    }
}

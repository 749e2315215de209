//! The last blocks that one transaction read from the disk cache. Without them, a scan reads and verifies a block once for
//! each of its pages.

use std::collections::VecDeque;

use quirelog_format::Block;

use crate::cache::PackKey;

/// A scan alternates between the packs that hold its pages.
const MAX_BLOCK_COUNT: usize = 4;

/// Newest first.
#[derive(Default)]
pub(crate) struct RecentBlocks(VecDeque<((PackKey, u32), Block)>);

impl RecentBlocks {
    /// `id` is the pack and the index of the block.
    pub(super) fn find_or_read(&mut self, id: (PackKey, u32), read: impl FnOnce() -> Option<Block>) -> Option<Block> {
        if let Some((_, block)) = self.0.iter().find(|(known_id, _)| *known_id == id) {
            return Some(block.clone());
        }
        let block = read()?;
        self.0.truncate(MAX_BLOCK_COUNT - 1);
        self.0.push_front((id, block.clone()));
        Some(block)
    }
}

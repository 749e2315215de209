//! Read-ahead for a walk over a B-tree whose pages are scattered over the file, such as an index of random keys.
//!
//! The misses of such a walk do not ascend, so `ScanReader` cannot predict them, but their parent page lists them.

use std::collections::VecDeque;

use quirelog_format::{Page, PageNumber};

use crate::btree::{find_rightmost_child, list_children};

/// Enough for the paths of a few B-trees.
const MAX_PARENT_COUNT: usize = 16;
const MAX_WINDOW_PAGE_COUNT: usize = 512;

#[derive(Default)]
pub struct SiblingPredictor {
    /// The interior pages that were read last, newest first.
    parents: VecDeque<Page>,
    /// Grows with each miss that continues a walk.
    window_page_count: usize,
}

impl SiblingPredictor {
    pub fn observe_page(&mut self, page: &Page) {
        if find_rightmost_child(page).is_some() {
            self.parents.truncate(MAX_PARENT_COUNT - 1);
            self.parents.push_front(page.clone());
        }
    }

    /// Returns the pages that follow the missed page `number` in its B-tree, if they are scattered and the page
    /// before it has been read. They are hints, and may be any numbers.
    pub fn predict_pages(
        &mut self,
        number: PageNumber,
        is_in_memory: impl Fn(PageNumber) -> bool,
    ) -> Option<Vec<PageNumber>> {
        let (siblings, index) = self.parents.iter().find_map(|parent| {
            let children: Vec<_> = list_children(parent).collect();
            children.iter().position(|&child| child == number).map(|index| (children, index))
        })?;
        // In a random order, half of the steps descend.
        let is_scattered = 4 * siblings.windows(2).filter(|pair| pair[0] > pair[1]).count() > siblings.len();
        if !is_scattered || !siblings[..index].last().is_none_or(|&previous| is_in_memory(previous)) {
            return None;
        }
        self.window_page_count = (4 * self.window_page_count).clamp(2, MAX_WINDOW_PAGE_COUNT);
        Some(siblings[index + 1..].iter().take(self.window_page_count).copied().collect())
    }
}

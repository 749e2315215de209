//! Recognizes a walk over a B-tree from the pages that a transaction reads, and lists the pages that it reads next.
//!
//! The leaves of an index that grew by inserts are scattered over the file, so only their parents predict them. Any
//! page can look like an interior one, so every number here is a hint.

use std::collections::VecDeque;
use std::iter::successors;
use std::sync::Arc;

use quirelog_format::{Page, PageNumber};
use roaring::RoaringBitmap;

use crate::btree::list_children;

/// Enough for the cursors of a join. Each node keeps its ancestors.
const MAX_RECENT_NODE_COUNT: usize = 16;
/// SQLite's limit on the depth of a B-tree.
const MAX_DEPTH: usize = 20;
/// Siblings up to this far apart count as sequential, and are left to `ScanReader`.
const MAX_SEQUENTIAL_GAP_PAGES: u32 = 16;

/// An interior page that the transaction has read.
struct Node {
    children: Vec<PageNumber>,
    position: Option<Position>,
}

#[derive(Clone)]
struct Position {
    parent: Arc<Node>,
    child_index: usize,
}

impl Position {
    /// This position, then that of its parent, and so on.
    fn iterate_path(&self) -> impl Iterator<Item = &Self> {
        successors(Some(self), |position| position.parent.position.as_ref())
    }
}

#[derive(Default)]
pub(super) struct WalkDetector {
    /// Newest first.
    recent_nodes: VecDeque<Arc<Node>>,
    read_pages: RoaringBitmap,
}

/// The pages of one level of a B-tree that a walk has yet to read, in its order.
pub(super) struct WalkPlan {
    /// The known pages of that level, then the later parents whose children are not yet listed, and so on upward.
    pub levels: Vec<VecDeque<PageNumber>>,
    is_descending: bool,
}

impl WalkPlan {
    /// Appends the children of `parent`, which comes from the level above, to `level`.
    pub fn add_children(&mut self, level: usize, parent: &Page) {
        let mut children: Vec<_> = list_children(parent).collect();
        if self.is_descending {
            children.reverse();
        }
        self.levels[level].extend(children);
    }
}

impl WalkDetector {
    /// A page that was read before starts no walk, and random lookups read their interior pages again and again.
    pub fn observe_page(&mut self, page: &Page) {
        if !self.read_pages.insert(page.number().0) {
            return;
        }
        let children: Vec<_> = list_children(page).collect();
        if !children.is_empty() {
            let position = self.find_position(page.number()).filter(|found| found.iterate_path().count() < MAX_DEPTH);
            self.recent_nodes.truncate(MAX_RECENT_NODE_COUNT - 1);
            self.recent_nodes.push_front(Arc::new(Node { children, position }));
        }
    }

    /// Returns a plan that starts with the missed page `number`, if exactly one of its adjacent siblings has been read.
    pub fn detect_walk(&self, number: PageNumber) -> Option<WalkPlan> {
        let position = self.find_position(number)?;
        let siblings = &position.parent.children;
        let is_read = |index: usize| siblings.get(index).is_some_and(|sibling| self.read_pages.contains(sibling.0));
        let is_descending = match (is_read(position.child_index.wrapping_sub(1)), is_read(position.child_index + 1)) {
            (true, false) if !is_sequential(siblings) => false,
            (false, true) => true,
            _ => return None,
        };
        let list_later_siblings = |Position { parent, child_index }: &Position| match is_descending {
            true => parent.children[..*child_index].iter().rev().copied().collect(),
            false => parent.children[child_index + 1..].iter().copied().collect(),
        };
        let mut levels: Vec<VecDeque<_>> = position.iterate_path().map(list_later_siblings).collect();
        levels[0].push_front(number);
        Some(WalkPlan { levels, is_descending })
    }

    fn find_position(&self, number: PageNumber) -> Option<Position> {
        let iterate_ancestors =
            |node| successors(Some(node), |node: &&Arc<Node>| Some(&node.position.as_ref()?.parent));
        let parent =
            self.recent_nodes.iter().flat_map(iterate_ancestors).find(|node| node.children.contains(&number))?;
        let child_index = parent.children.iter().position(|child| *child == number)?;
        Some(Position { parent: parent.clone(), child_index })
    }
}

/// Whether nine in ten of `siblings` closely follow the previous one.
fn is_sequential(siblings: &[PageNumber]) -> bool {
    let is_jump = |pair: &&[PageNumber]| !(1..=MAX_SEQUENTIAL_GAP_PAGES).contains(&pair[1].0.wrapping_sub(pair[0].0));
    10 * siblings.windows(2).filter(is_jump).count() < siblings.len()
}

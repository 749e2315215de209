//! Verifies that no page of a file has two owners, and that no write by SQLite can give it a second one.
//!
//! It makes the checks of `PRAGMA quick_check` on B-trees, the freelist and pointer maps. Unlike that, it runs no SQL from
//! the file, and reads the pages of all trees together in ascending order, which suits read-ahead.

use bytes::Bytes;
use quirelog_format::{PageNumber, PageSource};

use crate::error::Failure;
use crate::schema::{HEADER_SIZE_BYTES, decode_integer, decode_varint, get_local_payload_size};

/// The most pages of one level that wait for their check, at 32 bytes each.
const MAX_BATCH_PAGE_COUNT: usize = 1 << 17;
/// SQLite's `BTCURSOR_MAX_DEPTH`.
const MAX_TREE_DEPTH: u8 = 20;
const MIN_USABLE_SIZE: usize = 480;
const LOCK_BYTE_OFFSET: u32 = 1 << 30;
/// SQLite decodes a payload size into 32 bits.
const MAX_PAYLOAD_SIZE: usize = i32::MAX as usize;
const MAX_PAYLOAD_SIZE_VARINT_BYTES: usize = 5;
const MIN_CELL_SIZE: usize = 4;

/// The types of a pointer map's entries.
#[derive(Clone, Copy)]
enum PageRole {
    Root = 1,
    Free = 2,
    FirstOverflow = 3,
    LaterOverflow = 4,
    Child = 5,
}

/// A B-tree page that is claimed, and not yet read.
#[derive(Clone, Copy)]
struct Node {
    number: u32,
    parent: u32,
    tree_index: u32,
    depth: u8,
    min_rowid: i64,
    max_rowid: i64,
}

/// What the pages of one B-tree must agree on.
#[derive(Clone, Copy, Default)]
struct Tree {
    has_rowids: Option<bool>,
    leaf_depth: Option<u8>,
}

struct Cell {
    end_offset: usize,
    left_child: Option<u32>,
    rowid: Option<i64>,
    /// The first page and the page count.
    overflow: Option<(u32, usize)>,
}

pub(super) struct PageGraph<'a> {
    source: &'a dyn PageSource,
    header: Bytes,
    page_count: u32,
    usable_size: usize,
    lock_byte_page: u32,
    /// 0 unless the database has auto-vacuum, and with it pointer maps.
    largest_root: u32,
    /// One bit for each page number.
    claimed_pages: Vec<u64>,
    trees: Vec<Tree>,
    last_pointer_map: Option<(u32, Bytes)>,
}

fn describe_page(number: u32, problem: impl std::fmt::Display) -> Failure {
    Failure::InvalidDatabase(format!("it is malformed: page {number} {problem}"))
}

impl<'a> PageGraph<'a> {
    pub fn new(source: &'a dyn PageSource) -> Result<Self, Failure> {
        let header = source.read_page(PageNumber(1)).map_err(Failure::Page)?.to_bytes();
        let (page_count, usable_size) = (source.state().page_count, header.len() - usize::from(header[20]));
        if usable_size < MIN_USABLE_SIZE {
            return Err(describe_page(1, format_args!("leaves only {usable_size} usable bytes in a page")));
        }
        Ok(Self {
            source,
            page_count,
            usable_size,
            lock_byte_page: LOCK_BYTE_OFFSET / header.len() as u32 + 1,
            largest_root: decode_integer(&header[52..56]),
            claimed_pages: vec![0; page_count as usize / 64 + 1],
            trees: Vec::new(),
            last_pointer_map: None,
            header,
        })
    }

    pub fn check_trees(&mut self, roots: &[u32]) -> Result<(), Failure> {
        let mut nodes = Vec::new();
        for &number in roots {
            self.claim_page(number)?;
            let tree_index = self.trees.len() as u32;
            nodes.push(Node { number, parent: 0, tree_index, depth: 1, min_rowid: i64::MIN, max_rowid: i64::MAX });
            self.trees.push(Tree::default());
        }
        self.check_batch(nodes)
    }

    /// Call it after `check_trees` for page 1 and all other `roots`.
    pub fn check_remaining_pages(mut self, roots: &[u32]) -> Result<(), Failure> {
        self.check_freelist()?;
        if self.largest_root == 0 {
            // A page without an owner is only wasted.
            return Ok(());
        }
        // Auto-vacuum moves any page, and takes each one up to `largest_root` for a root.
        let list_pages = |last_number| (2..=last_number).filter(|number| !self.is_reserved_page(*number));
        if let Some(number) = list_pages(self.page_count).find(|number| !self.is_claimed(*number)) {
            return Err(describe_page(number, "is neither used nor free"));
        }
        let largest_root = roots.iter().copied().max().unwrap_or(1);
        if self.largest_root != largest_root || list_pages(largest_root).count() != roots.len() {
            return Err(describe_page(self.largest_root, "does not end a sequence of all root pages"));
        }
        Ok(())
    }

    fn check_batch(&mut self, mut nodes: Vec<Node>) -> Result<(), Failure> {
        nodes.sort_unstable_by_key(|node| node.number);
        let (mut children, mut extents) = (Vec::new(), Vec::new());
        for node in nodes {
            self.check_node(node, &mut children, &mut extents)?;
            if children.len() >= MAX_BATCH_PAGE_COUNT {
                self.check_batch(std::mem::take(&mut children))?;
            }
        }
        if children.is_empty() { Ok(()) } else { self.check_batch(children) }
    }

    /// `extents` is a buffer for the start and end offsets of the page's cells and free blocks.
    fn check_node(
        &mut self,
        node: Node,
        children: &mut Vec<Node>,
        extents: &mut Vec<(usize, usize)>,
    ) -> Result<(), Failure> {
        let Node { number, parent, depth, .. } = node;
        self.check_pointer_map(number, if parent == 0 { PageRole::Root } else { PageRole::Child }, parent)?;
        let page = self.read_page(number)?;
        let header_offset = if number == 1 { HEADER_SIZE_BYTES } else { 0 };
        let header = &page[header_offset..];
        let (has_rowids, is_leaf) = match header[0] {
            0x02 => (false, false),
            0x05 => (true, false),
            0x0a => (false, true),
            0x0d => (true, true),
            _ => return Err(describe_page(number, "is not a B-tree page")),
        };
        let tree = &mut self.trees[node.tree_index as usize];
        if *tree.has_rowids.get_or_insert(has_rowids) != has_rowids {
            return Err(describe_page(number, "has another type than the root of its B-tree"));
        }
        if depth > MAX_TREE_DEPTH || (is_leaf && *tree.leaf_depth.get_or_insert(depth) != depth) {
            return Err(describe_page(number, format_args!("is at depth {depth} of an unbalanced B-tree")));
        }
        let cell_count = decode_integer(&header[3..5]) as usize;
        let pointers_offset = header_offset + if is_leaf { 8 } else { 12 };
        let content_offset = (decode_integer(&header[5..7]) as usize).checked_sub(1).map_or(65536, |offset| offset + 1);
        let may_be_empty = number == 1 || (is_leaf && parent == 0);
        if !(pointers_offset + 2 * cell_count..=page.len()).contains(&content_offset)
            || (cell_count == 0 && !may_be_empty)
        {
            return Err(describe_page(
                number,
                format_args!("cannot have {cell_count} cells at offset {content_offset}"),
            ));
        }

        extents.clear();
        let child = Node { parent: number, depth: depth + 1, ..node };
        // `None` after the largest rowid.
        let mut next_rowid = Some(node.min_rowid);
        let describe_order = || describe_page(number, "has a rowid out of order");
        for pointer in page[pointers_offset..][..2 * cell_count].chunks_exact(2) {
            let offset = decode_integer(pointer) as usize;
            let cell = parse_cell(&page, offset, has_rowids, is_leaf)
                .ok_or_else(|| describe_page(number, format_args!("has an invalid cell at offset {offset}")))?;
            extents.push((offset, cell.end_offset));
            let min_rowid = next_rowid.ok_or_else(describe_order)?;
            if let Some(rowid) = cell.rowid {
                if !(min_rowid..=node.max_rowid).contains(&rowid) {
                    return Err(describe_order());
                }
                next_rowid = rowid.checked_add(1);
            }
            if let Some(number) = cell.left_child {
                self.claim_page(number)?;
                children.push(Node { number, min_rowid, max_rowid: cell.rowid.unwrap_or(i64::MAX), ..child });
            }
            if let Some((first_number, page_count)) = cell.overflow {
                self.check_overflow_chain(number, first_number, page_count)?;
            }
        }
        if !is_leaf {
            let number = decode_integer(&header[8..12]);
            self.claim_page(number)?;
            children.push(Node { number, min_rowid: next_rowid.ok_or_else(describe_order)?, ..child });
        }
        match count_fragmented_bytes(&page, decode_integer(&header[1..3]) as usize, content_offset, extents) {
            Some(size_bytes) if size_bytes == usize::from(header[7]) => Ok(()),
            _ => Err(describe_page(number, "has cells or free blocks that overlap or do not fill it")),
        }
    }

    fn check_overflow_chain(&mut self, owner: u32, first_number: u32, page_count: usize) -> Result<(), Failure> {
        let (mut role, mut previous_number, mut number) = (PageRole::FirstOverflow, owner, first_number);
        for _ in 0..page_count {
            self.claim_page(number)?;
            self.check_pointer_map(number, role, previous_number)?;
            let next_number = decode_integer(&self.read_page(number)?[..4]);
            (role, previous_number, number) = (PageRole::LaterOverflow, number, next_number);
        }
        if number == 0 { Ok(()) } else { Err(describe_page(previous_number, "does not end its overflow chain")) }
    }

    fn check_freelist(&mut self) -> Result<(), Failure> {
        let (mut trunk_number, mut free_count) = (decode_integer(&self.header[32..36]), 0);
        while trunk_number != 0 {
            self.claim_page(trunk_number)?;
            self.check_pointer_map(trunk_number, PageRole::Free, 0)?;
            let trunk = self.read_page(trunk_number)?;
            let leaf_count = decode_integer(&trunk[4..8]);
            let leaves = (trunk[8..].get(..4 * leaf_count as usize))
                .ok_or_else(|| describe_page(trunk_number, format_args!("cannot list {leaf_count} free pages")))?;
            for number in leaves.chunks_exact(4).map(decode_integer) {
                self.claim_page(number)?;
                self.check_pointer_map(number, PageRole::Free, 0)?;
            }
            free_count += 1 + leaf_count;
            trunk_number = decode_integer(&trunk[..4]);
        }
        match decode_integer(&self.header[36..40]) {
            header_count if header_count == free_count => Ok(()),
            header_count => Err(describe_page(1, format_args!("counts {header_count} free pages, not {free_count}"))),
        }
    }

    fn claim_page(&mut self, number: u32) -> Result<(), Failure> {
        if !(1..=self.page_count).contains(&number) || self.is_reserved_page(number) {
            return Err(describe_page(number, "is referenced, but reserved or outside the file"));
        }
        if self.is_claimed(number) {
            return Err(describe_page(number, "is referenced twice"));
        }
        self.claimed_pages[number as usize / 64] |= 1 << (number % 64);
        Ok(())
    }

    fn is_claimed(&self, number: u32) -> bool {
        self.claimed_pages[number as usize / 64] & 1 << (number % 64) != 0
    }

    fn is_reserved_page(&self, number: u32) -> bool {
        number == self.lock_byte_page || self.find_pointer_map(number) == Some(number)
    }

    /// The pointer map that has the entry of page `number`, or is that page.
    fn find_pointer_map(&self, number: u32) -> Option<u32> {
        (self.largest_root != 0 && number > 1).then(|| {
            let map_number = number - (number - 2) % (self.usable_size as u32 / 5 + 1);
            map_number + u32::from(map_number == self.lock_byte_page)
        })
    }

    /// Page `number` must be claimed.
    fn check_pointer_map(&mut self, number: u32, role: PageRole, parent: u32) -> Result<(), Failure> {
        let Some(map_number) = self.find_pointer_map(number) else { return Ok(()) };
        let map = match self.last_pointer_map.take() {
            Some((last_number, map)) if last_number == map_number => map,
            _ => self.read_page(map_number)?,
        };
        let entry = &map[5 * (number - map_number - 1) as usize..][..5];
        if entry[0] != role as u8 || decode_integer(&entry[1..]) != parent {
            return Err(describe_page(number, "has a wrong entry in its pointer map"));
        }
        self.last_pointer_map = Some((map_number, map));
        Ok(())
    }

    /// Returns the usable part.
    fn read_page(&self, number: u32) -> Result<Bytes, Failure> {
        if self.source.is_cancelled() {
            return Err(Failure::Cancelled);
        }
        Ok(self.source.read_page(PageNumber(number)).map_err(Failure::Page)?.to_bytes().slice(..self.usable_size))
    }
}

/// `page` is the usable part of a B-tree page.
fn parse_cell(page: &[u8], start_offset: usize, has_rowids: bool, is_leaf: bool) -> Option<Cell> {
    let read_number = |offset: usize| page.get(offset..offset + 4).map(decode_integer);
    let mut cell = Cell { end_offset: start_offset, left_child: None, rowid: None, overflow: None };
    if !is_leaf {
        cell.left_child = Some(read_number(start_offset)?);
        cell.end_offset += 4;
    }
    let mut payload_size = 0;
    if is_leaf || !has_rowids {
        let size_offset = cell.end_offset;
        (payload_size, cell.end_offset) = decode_varint(page, size_offset)?;
        if payload_size > MAX_PAYLOAD_SIZE || cell.end_offset - size_offset > MAX_PAYLOAD_SIZE_VARINT_BYTES {
            return None;
        }
    }
    if has_rowids {
        let (rowid, end_offset) = decode_varint(page, cell.end_offset)?;
        (cell.rowid, cell.end_offset) = (Some(rowid as i64), end_offset);
    }
    let local_size = get_local_payload_size(payload_size, page.len(), has_rowids);
    cell.end_offset += local_size;
    if local_size < payload_size {
        cell.overflow = Some((read_number(cell.end_offset)?, (payload_size - local_size).div_ceil(page.len() - 4)));
        cell.end_offset += 4;
    }
    cell.end_offset = cell.end_offset.max(start_offset + MIN_CELL_SIZE);
    Some(cell)
}

/// Adds the page's free blocks to the `extents` of its cells, and returns the bytes of the content area that none covers.
/// Returns `None` if two overlap, or one is outside that area.
fn count_fragmented_bytes(
    page: &[u8],
    mut free_offset: usize,
    content_offset: usize,
    extents: &mut Vec<(usize, usize)>,
) -> Option<usize> {
    while free_offset != 0 {
        let block = page.get(free_offset..free_offset + 4)?;
        let (next_offset, size) = (decode_integer(&block[..2]) as usize, decode_integer(&block[2..]) as usize);
        if size < 4 || (next_offset != 0 && next_offset < free_offset + size) {
            return None;
        }
        extents.push((free_offset, free_offset + size));
        free_offset = next_offset;
    }
    extents.sort_unstable();
    let (mut previous_end, mut size_bytes) = (content_offset, 0);
    for &(start, end) in extents.iter() {
        size_bytes += start.checked_sub(previous_end)?;
        previous_end = end;
    }
    Some(size_bytes + page.len().checked_sub(previous_end)?)
}

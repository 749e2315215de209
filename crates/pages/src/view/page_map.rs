//! A persistent ordered map by page number: a clone is a snapshot, and an update copies only the nodes that one still shares.
//!
//! It is a radix tree with 32 children to a node. A node's bitmap is stored in its parent, so a lookup reads one cache line
//! for each level, and none of a leaf that lacks the page.
//!
//! Invariant: no node is empty, and all leaves are at the same depth.

use std::sync::Arc;

use quirelog_format::PageNumber;

const LEVEL_BITS: u32 = u32::BITS.ilog2();

#[derive(Clone)]
pub(super) struct PageMap<T> {
    root: Option<Node<T>>,
    /// The bits of a number below those that select a child of the root.
    root_shift: u32,
    entry_count: usize,
}

#[derive(Clone)]
enum Node<T> {
    Leaf(SparseArray<T>),
    Branch(SparseArray<Node<T>>),
}

/// Maps the indexes `0..32` to elements.
#[derive(Clone)]
struct SparseArray<T> {
    bitmap: u32,
    /// The elements in the order of their indexes, followed by `None`.
    slots: Arc<[Option<T>]>,
}

impl<T> Default for PageMap<T> {
    fn default() -> Self {
        Self { root: None, root_shift: 0, entry_count: 0 }
    }
}

impl<T: Clone + Send + Sync> PageMap<T> {
    pub fn count_entries(&self) -> usize {
        self.entry_count
    }

    pub fn get_value(&self, number: PageNumber) -> Option<&T> {
        let (mut node, mut shift) = (self.root.as_ref().filter(|_| self.is_in_range(number))?, self.root_shift);
        loop {
            match node {
                Node::Leaf(values) => return values.get_element(compute_index(number, shift)),
                Node::Branch(children) => node = children.get_element(compute_index(number, shift))?,
            }
            shift -= LEVEL_BITS;
        }
    }

    /// # Panics
    /// If the map has `number`.
    pub fn insert_value(&mut self, number: PageNumber, value: T) {
        while !self.is_in_range(number) {
            self.root = self.root.take().map(|root| Node::Branch(SparseArray::new(0, root)));
            self.root_shift += LEVEL_BITS;
        }
        match &mut self.root {
            Some(root) => root.insert_value(number, self.root_shift, value),
            None => self.root = Some(Node::new(number, self.root_shift, value)),
        }
        self.entry_count += 1;
    }

    pub fn remove_value(&mut self, number: PageNumber) -> Option<T> {
        // An absent number must not copy shared nodes.
        self.get_value(number)?;
        let value = self.root.as_mut()?.remove_value(number, self.root_shift)?;
        self.root.take_if(|root| root.get_bitmap() == 0);
        self.entry_count -= 1;
        Some(value)
    }

    /// In ascending order.
    pub fn iterate_entries(&self) -> impl Iterator<Item = (PageNumber, &T)> {
        self.root.iter().flat_map(|root| root.iterate_entries(0))
    }

    /// Returns 0 if the map is empty.
    pub fn find_max_number(&self) -> PageNumber {
        let (mut node, mut number) = (self.root.as_ref(), 0);
        while let Some(current) = node {
            let index = current.get_bitmap().ilog2();
            number = number << LEVEL_BITS | index;
            node = if let Node::Branch(children) = current { children.get_element(index) } else { None };
        }
        PageNumber(number)
    }

    fn is_in_range(&self, number: PageNumber) -> bool {
        number.0 >> self.root_shift < u32::BITS
    }
}

fn compute_index(number: PageNumber, shift: u32) -> u32 {
    (number.0 >> shift) % u32::BITS
}

impl<T: Clone + Send + Sync> Node<T> {
    fn new(number: PageNumber, shift: u32, value: T) -> Self {
        let index = compute_index(number, shift);
        match shift {
            0 => Self::Leaf(SparseArray::new(index, value)),
            _ => Self::Branch(SparseArray::new(index, Self::new(number, shift - LEVEL_BITS, value))),
        }
    }

    fn get_bitmap(&self) -> u32 {
        match self {
            Self::Leaf(values) => values.bitmap,
            Self::Branch(children) => children.bitmap,
        }
    }

    fn insert_value(&mut self, number: PageNumber, shift: u32, value: T) {
        let index = compute_index(number, shift);
        match self {
            Self::Leaf(values) => values.insert_element(index, value),
            Self::Branch(children) => match children.get_element_mut(index) {
                Some(child) => child.insert_value(number, shift - LEVEL_BITS, value),
                None => children.insert_element(index, Self::new(number, shift - LEVEL_BITS, value)),
            },
        }
    }

    fn remove_value(&mut self, number: PageNumber, shift: u32) -> Option<T> {
        let index = compute_index(number, shift);
        match self {
            Self::Leaf(values) => values.remove_element(index),
            Self::Branch(children) => {
                let child = children.get_element_mut(index)?;
                let value = child.remove_value(number, shift - LEVEL_BITS);
                if child.get_bitmap() == 0 {
                    children.remove_element(index);
                }
                value
            }
        }
    }

    /// `prefix` has the indexes of the levels above.
    fn iterate_entries(&self, prefix: u32) -> Box<dyn Iterator<Item = (PageNumber, &T)> + Send + '_> {
        let append_index = move |index| prefix << LEVEL_BITS | index;
        match self {
            Self::Leaf(values) => {
                Box::new(values.iterate_elements().map(move |(index, value)| (PageNumber(append_index(index)), value)))
            }
            Self::Branch(children) => Box::new(
                children.iterate_elements().flat_map(move |(index, child)| child.iterate_entries(append_index(index))),
            ),
        }
    }
}

impl<T: Clone> SparseArray<T> {
    fn new(index: u32, element: T) -> Self {
        Self { bitmap: 1 << index, slots: Arc::new([Some(element)]) }
    }

    fn count_elements(&self) -> usize {
        self.bitmap.count_ones() as usize
    }

    fn count_elements_before(&self, index: u32) -> usize {
        (self.bitmap & ((1 << index) - 1)).count_ones() as usize
    }

    fn find_slot(&self, index: u32) -> Option<usize> {
        (self.bitmap & 1 << index != 0).then(|| self.count_elements_before(index))
    }

    fn get_element(&self, index: u32) -> Option<&T> {
        self.slots[self.find_slot(index)?].as_ref()
    }

    fn get_element_mut(&mut self, index: u32) -> Option<&mut T> {
        let slot = self.find_slot(index)?;
        Arc::make_mut(&mut self.slots)[slot].as_mut()
    }

    fn insert_element(&mut self, index: u32, element: T) {
        assert!(self.find_slot(index).is_none(), "index {index} already has an element");
        let (slot, element_count) = (self.count_elements_before(index), self.count_elements());
        if element_count == self.slots.len() {
            self.resize_slots(2 * element_count);
        }
        let slots = Arc::make_mut(&mut self.slots);
        slots[element_count] = Some(element);
        slots[slot..=element_count].rotate_right(1);
        self.bitmap |= 1 << index;
    }

    fn remove_element(&mut self, index: u32) -> Option<T> {
        let (slot, element_count) = (self.find_slot(index)?, self.count_elements());
        let slots = Arc::make_mut(&mut self.slots);
        let element = slots[slot].take();
        slots[slot..element_count].rotate_left(1);
        self.bitmap &= !(1 << index);
        if element_count > 1 && element_count - 1 <= self.slots.len() / 4 {
            self.resize_slots(self.slots.len() / 2);
        }
        element
    }

    fn resize_slots(&mut self, slot_count: usize) {
        let slots = Arc::make_mut(&mut self.slots);
        self.slots = (0..slot_count).map(|slot| slots.get_mut(slot)?.take()).collect();
    }

    fn iterate_elements(&self) -> impl Iterator<Item = (u32, &T)> {
        (0..u32::BITS).filter(|index| self.bitmap & 1 << index != 0).zip(self.slots.iter().flatten())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng};

    use super::*;

    fn assert_matches_model(map: &PageMap<u64>, model: &BTreeMap<PageNumber, u64>) {
        assert!(map.iterate_entries().eq(model.iter().map(|(number, value)| (*number, value))));
        assert_eq!(map.count_entries(), model.len());
        assert_eq!(map.find_max_number(), model.keys().next_back().copied().unwrap_or(PageNumber(0)));
        map.root.iter().for_each(assert_is_compact);
    }

    fn assert_is_compact(node: &Node<u64>) {
        let (element_count, slot_count) = match node {
            Node::Leaf(values) => (values.count_elements(), values.slots.len()),
            Node::Branch(children) => {
                children.iterate_elements().for_each(|(_, child)| assert_is_compact(child));
                (children.count_elements(), children.slots.len())
            }
        };
        assert!(slot_count < 4 * element_count, "{slot_count} slots for {element_count} elements");
    }

    #[test]
    fn map_and_its_snapshots_match_an_ordered_map_through_random_changes() {
        for (seed, max_number) in (0..).zip([1, 31, 32, 100, 1_024, 5_000, 1 << 20, u32::MAX]) {
            let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
            let (mut map, mut model, mut snapshots) = (PageMap::default(), BTreeMap::new(), Vec::new());
            for value in 0..20_000_u64 {
                // The range grows, so that the root does.
                let number = PageNumber(random.random_range(1..=u64::from(max_number).min(1 + value.pow(3))) as u32);
                assert_eq!(map.get_value(number), model.get(&number));
                // The map alternately fills and empties.
                let is_filling = random.random_bool(if value / 2_500 % 2 == 0 { 0.9 } else { 0.05 });
                let removed_number =
                    model.range(number..).next().filter(|_| !is_filling).map_or(number, |entry| *entry.0);
                assert_eq!(map.remove_value(removed_number), model.remove(&removed_number));
                if is_filling {
                    map.insert_value(number, value);
                    model.insert(number, value);
                }
                snapshots.extend(random.random_bool(0.01).then(|| (map.clone(), model.clone())));
            }
            snapshots.push((map, model));
            snapshots.iter().for_each(|(map, model)| assert_matches_model(map, model));
        }
    }
}

//! A small unordered map by page number. A lookup reads one cache line of keys, and has one branch.

use quirelog_format::PageNumber;

const SLOT_COUNT: usize = 16;

#[derive(Clone)]
pub(super) struct PageSlots<T> {
    /// Of `values`, followed by zeros.
    numbers: [u32; SLOT_COUNT],
    values: Vec<T>,
}

impl<T> Default for PageSlots<T> {
    fn default() -> Self {
        Self { numbers: [0; SLOT_COUNT], values: Vec::new() }
    }
}

impl<T> PageSlots<T> {
    pub fn get_value(&self, number: PageNumber) -> Option<&T> {
        self.values.get(self.find_index(number))
    }

    pub fn get_value_mut(&mut self, number: PageNumber) -> Option<&mut T> {
        let index = self.find_index(number);
        self.values.get_mut(index)
    }

    /// `number` must be absent. If all slots are taken, the entry with the lowest rank is replaced and returned.
    pub fn insert_value(
        &mut self,
        number: PageNumber,
        value: T,
        get_rank: impl Fn(&T) -> u64,
    ) -> Option<(PageNumber, T)> {
        if let Some(slot) = self.numbers.get_mut(self.values.len()) {
            *slot = number.0;
            self.values.reserve_exact(1);
            self.values.push(value);
            return None;
        }
        let index = (0..SLOT_COUNT).min_by_key(|&index| get_rank(&self.values[index]))?;
        let old_number = std::mem::replace(&mut self.numbers[index], number.0);
        Some((PageNumber(old_number), std::mem::replace(&mut self.values[index], value)))
    }

    pub fn remove_value(&mut self, number: PageNumber) -> Option<T> {
        let index = Some(self.find_index(number)).filter(|&index| index < self.values.len())?;
        let last_index = self.values.len() - 1;
        self.numbers[index] = self.numbers[last_index];
        self.numbers[last_index] = 0;
        Some(self.values.swap_remove(index))
    }

    pub fn iterate_entries(&self) -> impl ExactSizeIterator<Item = (PageNumber, &T)> {
        self.numbers.iter().map(|&number| PageNumber(number)).zip(&self.values)
    }

    /// Returns 0 if the map is empty.
    pub fn find_max_number(&self) -> PageNumber {
        PageNumber(self.numbers.into_iter().fold(0, u32::max))
    }

    /// Returns an index beyond `values` if `number` is absent.
    fn find_index(&self, number: PageNumber) -> usize {
        let add_match = |bits: u32, (index, other): (usize, &u32)| bits | u32::from(*other == number.0) << index;
        self.numbers.iter().enumerate().fold(0, add_match).trailing_zeros() as usize
    }
}

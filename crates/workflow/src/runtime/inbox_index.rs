//! Finds the oldest inbox row that a workflow waits for, without a lookup for each of its waits.
//!
//! The index holds only hints, and checks each one against the table before it is used. So it stays valid when a
//! transaction is rolled back.

use std::collections::BTreeSet;
use std::sync::Arc;

use quirelog_engine::error::Result;
use rusqlite::Connection;

use crate::tables::inbox;

/// Precedes the sequence number of every row.
const MIN_SEQUENCE: i64 = i64::MIN;

#[derive(Default)]
pub struct InboxIndex {
    /// Inbox names that may have a row, each after a lower bound of its oldest row's sequence number.
    candidates: BTreeSet<(i64, Arc<str>)>,
    /// The newest row that the last scan found, until it is taken. A row that has arrived since is newer.
    newest_scanned_sequence: Option<i64>,
}

impl InboxIndex {
    /// Call it when the workflow begins or continues to wait for `name`, whose rows an earlier scan may have skipped.
    pub fn add_awaited_name(&mut self, name: Arc<str>) {
        if self.newest_scanned_sequence.is_some() {
            self.candidates.insert((MIN_SEQUENCE, name));
        }
    }

    /// Call it when the row `sequence` is deleted, since a later row may then get the same number.
    pub fn remove_row(&mut self, sequence: i64) {
        self.newest_scanned_sequence.take_if(|newest_sequence| *newest_sequence == sequence);
    }

    /// Returns the sequence number and the name of the oldest row of workflow `key` whose name is awaited.
    /// `find_awaited_name` returns the first awaited name that does not sort before its argument.
    pub fn find_oldest_row(
        &mut self,
        db: &Connection,
        key: i64,
        find_awaited_name: impl Fn(&str) -> Option<Arc<str>>,
    ) -> Result<Option<(i64, Arc<str>)>> {
        while let Some((min_sequence, name)) = self.candidates.first().cloned()
            && Some(min_sequence) <= self.newest_scanned_sequence
        {
            let is_awaited = find_awaited_name(&name).is_some_and(|awaited_name| awaited_name == name);
            let sequence = if is_awaited { inbox::find_oldest_row(db, key, &name)? } else { None };
            if sequence == Some(min_sequence) {
                return Ok(Some((min_sequence, name)));
            }
            self.candidates.pop_first();
            self.candidates.extend(sequence.map(|sequence| (sequence, name)));
        }
        self.candidates = scan_inbox(db, key, find_awaited_name)?;
        self.newest_scanned_sequence = self.candidates.last().map(|&(sequence, _)| sequence);
        Ok(self.candidates.first().cloned())
    }
}

/// Returns the oldest row of each awaited name. The awaited and the stored names are both sorted, and each side skips
/// to the next name of the other, so the number of lookups depends only on the smaller side.
fn scan_inbox(
    db: &Connection,
    key: i64,
    find_awaited_name: impl Fn(&str) -> Option<Arc<str>>,
) -> Result<BTreeSet<(i64, Arc<str>)>> {
    let (mut rows, mut awaited_name) = (BTreeSet::new(), find_awaited_name(""));
    // No string sorts between `name` and this argument.
    let find_next_name = |name: &str| find_awaited_name(&format!("{name}\0"));
    if awaited_name.is_some() && !inbox::has_utf8_order(db)? {
        // The two sides are sorted differently, so neither can skip.
        for name in std::iter::successors(awaited_name, |name| find_next_name(name)) {
            rows.extend(inbox::find_oldest_row(db, key, &name)?.map(|sequence| (sequence, name)));
        }
        return Ok(rows);
    }
    while let Some(min_name) = &awaited_name
        && let Some((sequence, name)) = inbox::find_first_row_from_name(db, key, min_name)?
    {
        awaited_name = find_awaited_name(&name);
        if awaited_name.as_ref() == Some(&name) {
            awaited_name = find_next_name(&name);
            rows.insert((sequence, name));
        }
    }
    Ok(rows)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::ops::Bound;

    use quirelog_format::SessionId;

    use super::*;

    const KEY: i64 = 1;

    struct TestInbox {
        db: Connection,
        index: InboxIndex,
        awaited_names: BTreeSet<Arc<str>>,
        lookup_count: Cell<usize>,
    }

    impl TestInbox {
        fn new(encoding: &str) -> Self {
            let db = Connection::open_in_memory().unwrap();
            db.pragma_update(None, "encoding", encoding).unwrap();
            crate::tables::ensure_tables(&db, &SessionId::new("a").unwrap()).unwrap();
            Self { db, index: InboxIndex::default(), awaited_names: BTreeSet::new(), lookup_count: Cell::new(0) }
        }

        fn insert_row(&self, name: &str) {
            inbox::insert_row(&self.db, KEY, name, &Ok("null".into()), 0).unwrap();
        }

        fn await_name(&mut self, name: &str) {
            self.awaited_names.insert(name.into());
            self.index.add_awaited_name(name.into());
        }

        fn take_oldest_row(&mut self) -> Option<String> {
            let find_awaited_name = |name: &str| {
                self.lookup_count.set(self.lookup_count.get() + 1);
                assert!(self.lookup_count.get() < 1_000_000, "the scan does not end");
                self.awaited_names.range::<str, _>((Bound::Included(name), Bound::Unbounded)).next().cloned()
            };
            let (sequence, name) = self.index.find_oldest_row(&self.db, KEY, find_awaited_name).unwrap()?;
            inbox::take_row(&self.db, sequence).unwrap().unwrap();
            self.index.remove_row(sequence);
            self.awaited_names.remove(&name);
            Some(name.to_string())
        }
    }

    #[test]
    fn random_arrivals_and_waits_yield_the_oldest_awaited_row() {
        ["UTF-8", "UTF-16le", "UTF-16be"].into_iter().for_each(check_random_arrivals_and_waits);
    }

    fn check_random_arrivals_and_waits(encoding: &str) {
        // Each encoding sorts them in another order.
        const NAMES: [&str; 12] =
            ["0", "1", "10", "paid", "payé", "zapłacono", "zapo", "оплата", "支付", "ｐ", "💶", "\u{100}"];
        let (mut inbox, mut stored_names) = (TestInbox::new(encoding), Vec::<String>::new());
        for step_index in 0..20_000u64 {
            let random_value = xxhash_rust::xxh3::xxh3_64(&step_index.to_le_bytes());
            let name = NAMES[(random_value / 8) as usize % NAMES.len()].to_owned();
            match random_value % 8 {
                0 => {
                    inbox.insert_row(&name);
                    stored_names.push(name);
                }
                1..=4 => inbox.await_name(&name),
                5 => _ = inbox.awaited_names.remove(name.as_str()),
                _ => {
                    let index = stored_names.iter().position(|name| inbox.awaited_names.contains(name.as_str()));
                    assert_eq!(
                        inbox.take_oldest_row(),
                        index.map(|index| stored_names.remove(index)),
                        "{encoding}: {step_index}"
                    );
                }
            }
        }
    }

    #[test]
    fn lookups_grow_linearly_with_the_width_of_a_fan_out() {
        const CALL_COUNT: usize = 2_000;
        for batch_size in [1, 100, CALL_COUNT] {
            let mut inbox = TestInbox::new("UTF-8");
            let names = Vec::from_iter((0..CALL_COUNT).map(|index| format!("reply:{}", index * 7 % CALL_COUNT)));
            names.iter().for_each(|name| inbox.await_name(name));
            (0..CALL_COUNT).for_each(|index| inbox.insert_row(&format!("signal:{index}")));
            for batch in names.chunks(batch_size) {
                batch.iter().for_each(|name| inbox.insert_row(name));
                assert_eq!(Vec::from_iter(std::iter::from_fn(|| inbox.take_oldest_row())), batch);
            }
            assert!(inbox.lookup_count.get() < 10 * CALL_COUNT, "{batch_size}: {:?}", inbox.lookup_count);
        }
    }
}

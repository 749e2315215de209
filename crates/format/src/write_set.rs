//! The pages that one committed SQLite transaction changed: the input of a commit record or of a staged commit.

use std::io;

use crate::{Checksum, Page};

/// The effect of one transaction on the database file.
///
/// It holds every page in `1..=page_count` whose bytes changed, and every page above the previous page count. A page
/// that SQLite allocated without writing (the lock-byte page included) is present as zeros.
pub struct WriteSet {
    pub page_size: u32,
    pub page_count: u32,
    /// The database checksum after the transaction.
    pub checksum: Checksum,
    pub pages: WrittenPages,
    /// A hint for caching: some of the upper pages that the transaction read and that its source could not lend. They are
    /// the versions from before the transaction. See `Page::is_upper_page`.
    pub upper_pages: Vec<Page>,
}

pub enum WrittenPages {
    /// In ascending page order.
    Memory(Vec<PageWrite>),
    /// A transaction too large for memory and for one log entry.
    Spilled(Box<dyn SpilledPages>),
}

#[derive(Clone, Debug)]
pub struct PageWrite {
    /// `None` for a page above the previous page count.
    pub before: Option<Page>,
    pub after: Page,
}

/// Pages on local disk, read once in ascending page order. Calls may block on that disk.
pub trait SpilledPages: Send {
    /// The number of pages that `read_next_page` returns in total.
    fn page_count(&self) -> u32;

    fn read_next_page(&mut self) -> io::Result<Option<Page>>;
}

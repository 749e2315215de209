//! Database pages, the rolling database checksum, and the interface through which SQLite reads pages.

use std::ops::{BitXor, BitXorAssign};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{DatabaseState, PageNumber};

/// The hash of one page, or the XOR of the hashes of pages `1..=page_count` of a database.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Checksum(pub u64);

impl BitXor for Checksum {
    type Output = Self;

    fn bitxor(self, other: Self) -> Self {
        Self(self.0 ^ other.0)
    }
}

impl BitXorAssign for Checksum {
    fn bitxor_assign(&mut self, other: Self) {
        self.0 ^= other.0;
    }
}

/// One immutable version of a page. `hash` always covers `number` and `bytes`. Cloning shares the bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    number: PageNumber,
    hash: Checksum,
    bytes: Bytes,
}

impl Page {
    pub fn new(number: PageNumber, bytes: Bytes) -> Self {
        let hash = Checksum(xxhash_rust::xxh3::xxh3_64_with_seed(&bytes, u64::from(number.0)));
        Self { number, hash, bytes }
    }

    pub fn number(&self) -> PageNumber {
        self.number
    }

    pub fn hash(&self) -> Checksum {
        self.hash
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }
}

/// Why a page could not be returned. A failed read is never replaced by zeros.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PageReadError {
    /// A non-blocking source does not have the page in memory. Fetch it and run the transaction again.
    #[error("page {0} is not in memory")]
    Miss(PageNumber),
    /// A blocking source failed to fetch the page. The source keeps the cause for its caller.
    #[error("page {0} could not be fetched")]
    FetchFailed(PageNumber),
}

/// One immutable state of a database.
pub trait PageSource: Send + Sync {
    fn state(&self) -> DatabaseState;

    /// Returns page `number`, which must be in `1..=state().page_count`.
    fn read_page(&self, number: PageNumber) -> Result<Page, PageReadError>;
}

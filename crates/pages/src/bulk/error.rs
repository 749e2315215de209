//! The failures of reading and writing packs, by what the caller should do next.

use quirelog_format::{FormatError, PackId};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PackError {
    /// Retry later. A write may have been applied, or may be applied later.
    #[error("bulk storage is unavailable: {0}")]
    BulkUnavailable(String),
    /// Retry later.
    #[error("hot tier is unavailable: {0}")]
    StoreUnavailable(String),
    /// Expected if the reader's epoch or pin has ended, so check that first. Otherwise data is lost.
    #[error("pack {0} does not exist")]
    Missing(PackId),
    /// Repeated reads returned bytes that the manifest does not vouch for.
    #[error("corrupt data: {0}")]
    Corrupt(String),
}

impl From<FormatError> for PackError {
    fn from(error: FormatError) -> Self {
        Self::Corrupt(error.to_string())
    }
}

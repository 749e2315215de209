//! The failures of reading and writing packs, by what the caller should do next.

use quirelog_format::PackId;

use crate::Damage;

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
    /// The runtime dropped a task that the operation depends on.
    #[error("the serving process is shutting down")]
    Interrupted,
    /// An invariant of the engine is broken.
    #[error("internal error: {0}")]
    Internal(String),
    /// Repeated reads returned bytes that fail their checksum.
    #[error("corrupt data: {0}")]
    Corrupt(Damage),
}

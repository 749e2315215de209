//! Evidence that stored data is damaged. It is the only cause of `corrupt_data`.
//!
//! There is no constructor from a message alone: each takes a failed checksum or the identity of what is missing. Any
//! other surprise is `Internal`, and a task that ended early is `Interrupted`.

use quirelog_format::{Checksum, FormatError, PackId, Tier};
use quirelog_protocol::shard::Rejection;

use crate::read::PackError;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Damage(String);

impl Damage {
    /// The reader's epoch or pin must have been confirmed after the read.
    pub(crate) fn from_missing_pack(pack: PackId) -> Self {
        Self(PackError::Missing(pack).to_string())
    }

    /// For `Rejection::ValueLost`: the hot blob of `pack`, or else the tail, fails its checksum on every replica.
    pub(crate) fn from_lost_value(pack: Option<PackId>) -> Self {
        let subject = pack.map_or("tail".to_owned(), |pack| format!("hot blob of pack {pack}"));
        Self(format!("{subject}: {}", Rejection::ValueLost))
    }

    /// Returns damage to `subject` unless the checksums are equal.
    pub(crate) fn check_checksum(
        subject: impl FnOnce() -> String,
        actual: Checksum,
        expected: Checksum,
    ) -> Result<(), Self> {
        if actual == expected {
            Ok(())
        } else {
            Err(Self(format!("{} has {actual:?}, expected {expected:?}", subject())))
        }
    }
}

impl PackError {
    /// Repeated reads of the copy of `pack` in `tier` returned bytes with another size or hash than its manifest entry.
    pub(crate) fn from_failed_verification(pack: PackId, tier: Tier, cause: FormatError) -> Self {
        let copy = if tier.has_object() { "bulk object" } else { "hot blob" };
        let detail = format!("{copy} of pack {pack}: {cause}");
        match cause {
            FormatError::ChecksumMismatch(_) | FormatError::Malformed(_) => Self::Corrupt(Damage(detail)),
            FormatError::UnsupportedVersion { .. } | FormatError::InvalidArgument(_) => Self::Internal(detail),
        }
    }
}

/// For bytes that have passed the checks of their tier, or that this process is encoding.
impl From<FormatError> for PackError {
    fn from(error: FormatError) -> Self {
        match error {
            FormatError::ChecksumMismatch(_) => Self::Corrupt(Damage(error.to_string())),
            _ => Self::Internal(error.to_string()),
        }
    }
}

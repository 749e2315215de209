//! Errors of this crate, and what is known about a commit that failed.

use quirelog_format::FormatError;
use quirelog_protocol::StoreError;
use quirelog_protocol::shard::Rejection;

use crate::Damage;
use crate::read::PackError;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("session does not exist")]
    NotFound,
    #[error("session already exists")]
    AlreadyExists,
    /// The epoch has ended, or the slot's assignment is outdated. Route the request again.
    #[error("this process no longer owns the session")]
    Fenced,
    /// Another commit came after the view that a write set is based on. Run the transaction again on a new view.
    #[error("session changed after the transaction's view was taken")]
    StaleView,
    #[error("snapshot has expired or was released")]
    PinExpired,
    /// Some of the session's snapshots must be released or expire first.
    #[error("{0}")]
    SnapshotLimit(Rejection),
    /// Some of the session's exports and clones must end first.
    #[error("{0}")]
    PinLimit(Rejection),
    #[error("hot tier budget is exhausted")]
    HotTierFull,
    #[error("the session's shard is saturated: {pending_count} commits of this process await it")]
    ShardOverloaded { pending_count: usize },
    /// Other work holds the memory that the operation needs.
    #[error("the serving process has no memory left for {0}")]
    MemoryExhausted(&'static str),
    #[error("store is unavailable: {0}")]
    StoreUnavailable(String),
    /// The shard has not restored the session yet, so the session has had no owner in this cluster.
    #[error("store is unavailable: {}", Rejection::Restoring)]
    Restoring,
    #[error("bulk storage is unavailable: {0}")]
    BulkUnavailable(String),
    /// Reading the pages of a spilled write set or of an import failed.
    #[error("cannot read input pages: {0}")]
    Input(String),
    /// The runtime dropped a task that the operation depends on.
    #[error("the serving process is shutting down")]
    Interrupted,
    /// An invariant of the engine is broken. It is no evidence that stored data is damaged.
    #[error("internal error: {0}")]
    Internal(String),
    #[error("corrupt data: {0}")]
    Corrupt(#[from] Damage),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The commit is not in the session's history and never will be.
    NotCommitted,
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{cause}")]
pub struct CommitError {
    pub outcome: Outcome,
    pub cause: Error,
}

impl CommitError {
    pub(crate) fn not_committed(cause: Error) -> Self {
        Self { outcome: Outcome::NotCommitted, cause }
    }

    pub(crate) fn unknown(cause: Error) -> Self {
        Self { outcome: Outcome::Unknown, cause }
    }
}

impl From<StoreError> for Error {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Unavailable(detail) => Self::StoreUnavailable(detail),
            StoreError::Rejected(Rejection::NotFound) => Self::NotFound,
            StoreError::Rejected(Rejection::Fenced { .. } | Rejection::StaleAssignment { .. }) => Self::Fenced,
            StoreError::Rejected(Rejection::PinExpired) => Self::PinExpired,
            StoreError::Rejected(Rejection::HotTierFull) => Self::HotTierFull,
            StoreError::Rejected(Rejection::Restoring) => Self::Restoring,
            StoreError::Rejected(
                rejection @ (Rejection::ValueMissing | Rejection::RolledBack | Rejection::EpochEnding),
            ) => Self::StoreUnavailable(rejection.to_string()),
            StoreError::Rejected(Rejection::ValueLost) => Damage::from_lost_value(None).into(),
            StoreError::Rejected(rejection @ Rejection::TooManyPins { .. }) => Self::PinLimit(rejection),
            StoreError::Rejected(
                rejection @ (Rejection::TooManySnapshots { .. } | Rejection::SnapshotsTooLarge { .. }),
            ) => Self::SnapshotLimit(rejection),
            StoreError::Rejected(rejection) => Self::Internal(rejection.to_string()),
        }
    }
}

/// `Missing` means corruption only while the reader's epoch or pin lasts: `View::check_read` checks that first.
impl From<PackError> for Error {
    fn from(error: PackError) -> Self {
        match error {
            PackError::BulkUnavailable(detail) => Self::BulkUnavailable(detail),
            PackError::StoreUnavailable(detail) => Self::StoreUnavailable(detail),
            PackError::Interrupted => Self::Interrupted,
            PackError::Internal(detail) => Self::Internal(detail),
            PackError::Missing(pack) => Damage::from_missing_pack(pack).into(),
            PackError::Corrupt(damage) => damage.into(),
        }
    }
}

impl From<FormatError> for Error {
    fn from(error: FormatError) -> Self {
        PackError::from(error).into()
    }
}

/// Destructures a shard's reply, or returns `Internal` if it is another variant.
macro_rules! expect_reply {
    ($pattern:pat = $reply:expr) => {
        let $pattern = $reply else {
            return Err($crate::Error::Internal(format!("shard did not reply with {}", stringify!($pattern))).into());
        };
    };
}
pub(crate) use expect_reply;

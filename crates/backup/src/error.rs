//! The failures of the backup, by what the caller should do next.

use quirelog_protocol::StoreError;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Retry later.
    #[error("bulk storage is unavailable: {0}")]
    BulkUnavailable(String),
    #[error(transparent)]
    Store(#[from] StoreError),
    /// Expected if the object has expired. Otherwise data is lost.
    #[error("the object {0} does not exist")]
    Missing(String),
    #[error("the backup is damaged: {0}")]
    Corrupt(String),
    /// The request cannot succeed as it is.
    #[error("{0}")]
    Refused(String),
}

pub type Result<T, E = Error> = std::result::Result<T, E>;

impl Error {
    pub(crate) fn from_unexpected_reply(request_name: &str) -> Self {
        StoreError::Unavailable(format!("{request_name} got a reply of another kind")).into()
    }
}

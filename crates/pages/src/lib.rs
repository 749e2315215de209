//! Page reads, commit pipeline, checkpoint, promotion, compaction and cleanup.
#![allow(dead_code)]

mod api;
mod config;
mod error;

pub use api::{BlockingSource, Gate, OwnedSession, Pages, Verification, View};
pub use config::PagesConfig;
pub use error::{CommitError, Error, Outcome, Result};

pub mod bulk {
    pub trait BulkStore: object_store::ObjectStore + object_store::multipart::MultipartStore {}
    impl<T: object_store::ObjectStore + object_store::multipart::MultipartStore> BulkStore for T {}
}
pub mod read {
    #[derive(Clone, Debug, Default)]
    pub struct ReadConfig {}
    pub struct PackStore;
}

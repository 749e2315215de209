//! The core of a serving process: cluster membership, open sessions, and the execution of their transactions.
//!
//! It knows neither workflows nor HTTP. Applications use it through the `quirelog` crate.

mod backup;
mod bucket_verification;
pub mod cancellation;
pub mod clock;
mod cluster_metadata;
pub mod crash_monitor;
mod delay_queue;
mod engine;
pub mod error;
mod forced_recovery;
pub mod idempotency_key;
mod input_decoding;
pub mod journal;
mod migration_trial;
mod rollback_detection;
pub mod session;
mod skip_backoff;
pub mod sql;
pub mod task;

pub use backup::{NeighborTimes, PastPoint, SettlementFailure};
pub use delay_queue::DelayQueue;
pub use engine::{BoundSession, Engine, EngineConfig, Limits, SessionWaker};
pub use forced_recovery::RecoveryBucket;
pub use rollback_detection::{claim_bucket, complete_startup_verification};
pub use skip_backoff::SkipBackoff;

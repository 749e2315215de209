//! The core of a serving process: cluster membership, open sessions, and the execution of their transactions.
//!
//! It knows neither workflows nor HTTP. Applications use it through the `quirelog` crate.

pub mod cancellation;
pub mod clock;
mod engine;
pub mod error;
pub mod idempotency_key;
pub mod journal;
pub mod session;
pub mod sql;
pub mod task;

pub use engine::{
    BackupStatus, BoundSession, Engine, EngineConfig, Limits, PastPoint, SessionWaker, claim_bucket, end_holds,
};

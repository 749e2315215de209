//! The workers that are connected to this process, and the runs that they hold. See docs/worker-protocol.md.
//!
//! A worker stores nothing and is not trusted. It reaches a session only through the mailbox of a run, which one executor
//! reads. So once the executor has dropped a run, nothing that the worker sends for it has an effect.

mod connection;
mod instance;
mod mailbox;
mod pool;
mod replay;
mod run_permits;
mod suspects;
mod validation;
mod worker;

pub use connection::{MessageSink, WorkerConnection, WorkerPermissions};
pub use instance::WorkerInstance;
pub(crate) use instance::{Failure, RetryLimit, RunMode};
pub(crate) use mailbox::Message;
pub use pool::WorkerPool;
pub(crate) use pool::{Placement, RunRequest};
pub(crate) use replay::PrefetchFallback;
pub(crate) use validation::{check_error, check_value};
pub(crate) use worker::Assignment;

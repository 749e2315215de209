//! Shares a serving process among its sessions.
//!
//! There are two mechanisms. The [`Scheduler`] orders the starts of work by the CPU time that each session has had. A
//! [`Pool`] lends a resource that work keeps for a while. [`Admission`] holds the instances of a process.

mod parsed_size;
mod pool;
mod scheduler;
mod work_queue;

pub use parsed_size::estimate_parsed_bytes;
pub use pool::{Permit, Pool, PoolExhausted, compute_headroom};
use quirelog_format::{SessionId, SessionUid};
pub use scheduler::{Class, Refusal, Scheduler};
use tokio::runtime::Handle;

/// The blocking threads that the queries of one session may occupy.
pub const MAX_SESSION_THREAD_COUNT: usize = 4;

pub struct AdmissionLimits {
    /// For requests, and the same again for replies.
    pub request_memory_bytes: usize,
    pub work_memory_bytes: usize,
    /// For queries, and the same again for steps.
    pub thread_count: usize,
}

/// Everything that steps, queries, replays and transfers must wait for.
pub struct Admission {
    pub cpu: Scheduler,
    /// Requests, from their first byte until their reply is built. It also bounds each session's queue of steps.
    pub request_memory: Pool,
    /// Replies, from before their step commits until their last byte is written. It is apart from `request_memory`, so
    /// that clients that read slowly cannot get small requests refused.
    pub reply_memory: Pool,
    /// Replays of workflows, and imports.
    pub work_memory: Pool,
    /// Queries that are too slow for a worker, or wait for storage. Such a thread is cheap, so the pool only ends a flood.
    pub query_threads: Pool,
    /// The same for steps. They have their own, so that no number of queries delays one.
    pub step_threads: Pool,
}

impl Admission {
    /// For the workers of the current runtime.
    pub fn new(limits: &AdmissionLimits) -> Self {
        Self {
            cpu: Scheduler::new(&Handle::current()),
            request_memory: Pool::new("memory for requests", limits.request_memory_bytes),
            reply_memory: Pool::new("memory for unsent replies", limits.request_memory_bytes),
            work_memory: Pool::with_bounded_overtaking("memory for replays and imports", limits.work_memory_bytes),
            query_threads: Pool::with_session_limit(
                "threads for queries",
                limits.thread_count,
                MAX_SESSION_THREAD_COUNT,
            ),
            step_threads: Pool::new("threads for steps", limits.thread_count),
        }
    }
}

/// The session that work is charged to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SessionKey(u64);

impl SessionKey {
    /// For work that belongs to no session.
    pub const PROCESS: Self = Self(0);

    /// For a client's work that names no session. `token_id` is a hash, or 0 without a token.
    pub fn from_token(token_id: u64) -> Self {
        Self(token_id)
    }
}

impl From<&SessionId> for SessionKey {
    fn from(id: &SessionId) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(id.as_str().as_bytes()))
    }
}

/// For the page layer, which knows sessions by uid. One pool must not mix the two kinds of key.
impl From<SessionUid> for SessionKey {
    fn from(uid: SessionUid) -> Self {
        Self(uid.0)
    }
}

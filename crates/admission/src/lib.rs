//! Shares a serving process among its sessions.

mod pool;

pub use pool::{Permit, Pool, PoolExhausted};
use quirelog_format::{SessionId, SessionUid};

/// The session that work is charged to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SessionKey(u64);

impl SessionKey {
    /// For work that belongs to no session.
    pub const PROCESS: Self = Self(0);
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

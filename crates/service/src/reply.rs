//! The reply of a session's owner, and the memory budget that a large reply stays in until its last byte is written.

use std::io;

use bytes::Bytes;
use parking_lot::Mutex;
use quirelog_admission::{Permit, Pool, SessionKey};
use quirelog_engine::Engine;
use quirelog_engine::error::{Error, ErrorCode, Outcome, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::timeout;

/// A smaller reply counts as part of its connection or stream.
pub const MIN_CHARGED_REPLY_BYTES: usize = 8 << 10;

/// A `T` in the form in which it was produced, so that only a caller that needs the other form pays for a conversion.
#[derive(Debug)]
pub enum Reply<T> {
    Value(T),
    /// From another process, or written directly from SQLite's rows.
    Json(Bytes),
}

impl<T: Serialize + DeserializeOwned> Reply<T> {
    pub fn into_value(self) -> Result<T> {
        match self {
            Self::Value(value) => Ok(value),
            Self::Json(json) => serde_json::from_slice(&json).map_err(|error| {
                Error::internal(format!("invalid reply from the session's owner: {error}"))
                    .with_outcome(Outcome::Unknown)
            }),
        }
    }

    pub fn into_json(self) -> Bytes {
        match self {
            Self::Value(value) => serde_json::to_vec(&value).expect("reply types serialize to JSON").into(),
            Self::Json(json) => json,
        }
    }

    pub(crate) fn count_json_bytes(&self) -> usize {
        match self {
            Self::Value(value) => {
                let mut counter = ByteCounter(0);
                serde_json::to_writer(&mut counter, value).expect("reply types serialize to JSON");
                counter.0
            }
            Self::Json(json) => json.len(),
        }
    }
}

struct ByteCounter(usize);

impl io::Write for ByteCounter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0 += bytes.len();
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The permit for the reply to one request.
pub struct ReplyMemory {
    session: SessionKey,
    permit: Mutex<Option<Permit>>,
}

fn get_pool(engine: &Engine) -> &Pool {
    &engine.resources.admission.reply_memory
}

impl ReplyMemory {
    pub fn new(session: SessionKey) -> Self {
        Self { session, permit: Mutex::default() }
    }

    pub(crate) fn take_permit_from(&self, other: Self) {
        *self.permit.lock() = other.permit.into_inner();
    }

    /// For the transport, which holds the permit until it has written the reply.
    pub fn take_permit(&self, engine: &Engine) -> Permit {
        self.permit.lock().take().unwrap_or_else(|| get_pool(engine).create_permit(self.session))
    }

    /// A transaction calls it before it commits, so that a refusal leaves nothing behind.
    pub fn reserve_bytes(&self, engine: &Engine, size_bytes: usize) -> Result<()> {
        if size_bytes >= MIN_CHARGED_REPLY_BYTES {
            let mut permit = self.permit.lock();
            permit.get_or_insert_with(|| get_pool(engine).create_permit(self.session)).try_resize(size_bytes)?;
        }
        Ok(())
    }

    /// As `reserve_bytes`, for a reply that another process holds in the meantime.
    pub async fn wait_for_bytes(&self, engine: &Engine, size_bytes: usize) -> Result<()> {
        if size_bytes >= MIN_CHARGED_REPLY_BYTES {
            *self.permit.lock() = None;
            let permit =
                timeout(engine.config.limits.transfer_timeout, get_pool(engine).acquire(self.session, size_bytes));
            let refuse = |_| Error::new(ErrorCode::Overloaded, "too many large replies are waiting for their clients");
            *self.permit.lock() = Some(permit.await.map_err(refuse)?);
        }
        Ok(())
    }
}

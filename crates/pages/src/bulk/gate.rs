//! Keeps a process out of a bucket that is not known to be its cluster's.

use std::sync::Arc;

use parking_lot::Mutex;

use super::PackError;

/// While it is closed, every operation on bulk storage fails without a request. It starts open. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct BulkGate {
    closure_reason: Arc<Mutex<Option<String>>>,
}

impl BulkGate {
    pub fn open(&self) {
        *self.closure_reason.lock() = None;
    }

    pub fn close(&self, reason: String) {
        *self.closure_reason.lock() = Some(reason);
    }

    pub fn check(&self) -> Result<(), PackError> {
        self.closure_reason.lock().clone().map_or(Ok(()), |reason| Err(PackError::BulkUnavailable(reason)))
    }
}

//! Keeps a process out of a bucket that is not known to be its cluster's.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use super::PackError;

/// While it is closed, every operation on bulk storage fails without a request. It starts open. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct BulkGate {
    closure_reason: Arc<Mutex<Option<String>>>,
    /// `None` if the location cannot move.
    confirmed_until: watch::Sender<Option<Instant>>,
}

impl BulkGate {
    pub fn open(&self) {
        *self.closure_reason.lock() = None;
    }

    pub fn close(&self, reason: String) {
        *self.closure_reason.lock() = Some(reason);
    }

    /// States that the gate's state covers the writes that finish up to `deadline`. Later ones wait for the next call.
    pub fn confirm_until(&self, deadline: Instant) {
        self.confirmed_until.send_replace(Some(deadline));
    }

    /// Fails if a write that has just finished may have missed a move of the location, as after a pause of this process.
    pub(super) async fn confirm_write(&self) -> Result<(), PackError> {
        if self.confirmed_until.borrow().is_none() {
            return Ok(());
        }
        let (finished_at, mut receiver) = (Some(Instant::now()), self.confirmed_until.subscribe());
        receiver.wait_for(|deadline| *deadline >= finished_at).await.expect("self holds the sender");
        self.check()
    }

    pub fn check(&self) -> Result<(), PackError> {
        self.closure_reason.lock().clone().map_or(Ok(()), |reason| Err(PackError::BulkUnavailable(reason)))
    }
}

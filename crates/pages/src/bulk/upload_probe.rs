//! After a staged commit has failed for want of bulk storage, the next ones first check that it responds.
//!
//! The session's other steps wait for each attempt, so the repeats of one large step would otherwise block it throughout an outage.

use std::sync::Arc;
use std::time::Duration;

use object_store::ObjectStoreExt;
use object_store::path::Path;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::retry::PROBE_KEY;
use super::{BulkStore, PackError};

/// A probe continues after this, so a slow link passes at a later attempt.
const PROBE_WAIT_TIMEOUT: Duration = Duration::from_secs(1);
/// An older failure says nothing about the present.
const MAX_FAILURE_AGE: Duration = Duration::from_secs(60);

/// The time of the last failed upload or probe, unless a probe has been answered since.
#[derive(Clone, Default)]
pub(super) struct UploadProbe(Arc<Mutex<Option<Instant>>>);

impl UploadProbe {
    pub fn record_failure(&self) {
        *self.0.lock() = Some(Instant::now());
    }

    pub async fn require_response(&self, store: &Arc<dyn BulkStore>, probe_timeout: Duration) -> Result<(), PackError> {
        use object_store::Error::{NotFound, PermissionDenied};

        if self.0.lock().is_none_or(|failed_at| failed_at.elapsed() > MAX_FAILURE_AGE) {
            return Ok(());
        }
        self.record_failure();
        let (state, store) = (self.clone(), store.clone());
        let probe = tokio::spawn(async move {
            let reply = timeout(probe_timeout, store.get(&Path::from(PROBE_KEY))).await;
            // S3 denies the request for an absent key unless the credentials may list the bucket.
            let is_answered = matches!(reply, Ok(Ok(_) | Err(NotFound { .. } | PermissionDenied { .. })));
            state.0.lock().take_if(|_| is_answered);
            is_answered
        });
        match timeout(PROBE_WAIT_TIMEOUT, probe).await {
            Ok(Ok(true)) => Ok(()),
            _ => Err(PackError::BulkUnavailable(format!(
                "the upload of a large step has failed recently, and a probe did not succeed within {PROBE_WAIT_TIMEOUT:?}"
            ))),
        }
    }
}

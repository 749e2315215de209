//! Tells the control group whether this process can use the bucket. A process that cannot, while its peers can, loses its
//! slots, and with them the large sessions that it cannot read and the shards that it cannot archive.

use std::time::Duration;

use quirelog_protocol::control::{BucketAccess, ControlRequest};
use tokio::time::{Instant, sleep, timeout};

use super::BucketVerifier;

const REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// The latest checks of the marker that all had the same result.
#[derive(Clone, Copy)]
pub(super) struct CheckSeries {
    has_access: bool,
    first_started_at: Instant,
    last_started_at: Instant,
}

impl BucketVerifier {
    pub(crate) fn record_access(&self, has_access: bool, started_at: Instant) {
        let mut series = self.access_checks.lock();
        let current = series.filter(|series| series.has_access == has_access);
        let first_started_at = current.map_or(started_at, |series| series.first_started_at);
        *series = Some(CheckSeries { has_access, first_started_at, last_started_at: started_at });
    }

    pub(crate) async fn report_access(&self) {
        loop {
            sleep(REPORT_INTERVAL).await;
            let Some(series) = *self.access_checks.lock() else { continue };
            let access = BucketAccess {
                has_access: series.has_access,
                first_check_age_ms: series.first_started_at.elapsed().as_millis() as u64,
                last_check_age_ms: series.last_started_at.elapsed().as_millis() as u64,
            };
            let request = ControlRequest::ReportBucketAccess { server: self.server, access };
            let _ = timeout(REPORT_INTERVAL, self.store.call_control(request)).await;
        }
    }
}

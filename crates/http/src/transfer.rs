//! Bounds the time for which a client can hold memory by sending or reading slowly.

use std::pin::pin;
use std::time::Duration;

use quirelog_admission::Pool;
use quirelog_engine::error::{Error, ErrorCode, Result};
use tokio::time::{Instant, timeout};

/// A transfer that is slower than this falls behind, and times out in the end.
const MIN_BYTES_PER_SECOND: f64 = (16 << 10) as f64;
/// Shortens the timeout while other clients need the memory.
const SCARCE_TIMEOUT_DIVISOR: u32 = 15;

/// Times the waits for one request body or reply. Time in which the server is the slow side does not count.
pub struct TransferTimer<'a> {
    /// The pool that the transfer's memory comes from.
    pool: &'a Pool,
    /// The pool's count when the transfer began.
    refusal_count: u64,
    timeout: Duration,
    /// How far the client is behind the minimum rate.
    lag: Duration,
}

impl<'a> TransferTimer<'a> {
    pub fn new(pool: &'a Pool, timeout: Duration) -> Self {
        Self { pool, refusal_count: pool.get_refusal_count(), timeout, lag: Duration::ZERO }
    }

    pub async fn wait_for_client<T>(&mut self, progress: impl Future<Output = T>) -> Result<T> {
        let (mut progress, scarce_timeout) = (pin!(progress), self.timeout / SCARCE_TIMEOUT_DIVISOR);
        let check_interval = scarce_timeout / 2;
        loop {
            if self.lag >= self.timeout {
                let detail = format!("the client fell {:?} behind {MIN_BYTES_PER_SECOND} bytes/s", self.timeout);
                return Err(Error::invalid_request(detail));
            }
            if self.lag >= scarce_timeout && self.pool.is_scarce(self.refusal_count) {
                let detail =
                    format!("the client fell {scarce_timeout:?} behind while other requests needed its memory");
                return Err(Error::new(ErrorCode::Overloaded, detail));
            }
            let started_at = Instant::now();
            let result = timeout(check_interval, &mut progress).await;
            // A longer wait means that this process was paused or busy.
            self.lag += started_at.elapsed().min(check_interval);
            if let Ok(value) = result {
                return Ok(value);
            }
        }
    }

    pub fn record_progress(&mut self, size_bytes: usize) {
        self.lag = self.lag.saturating_sub(Duration::from_secs_f64(size_bytes as f64 / MIN_BYTES_PER_SECOND));
    }
}

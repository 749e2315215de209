//! Waiting on a condition.

use std::time::{Duration, Instant};

const TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Polls `condition` until it returns a value. Panics with `description` after a timeout that only a hang reaches.
pub async fn wait_until<T>(description: &str, mut condition: impl AsyncFnMut() -> Option<T>) -> T {
    let started_at = Instant::now();
    loop {
        if let Some(value) = condition().await {
            return value;
        }
        assert!(started_at.elapsed() < TIMEOUT, "timed out after {TIMEOUT:?} waiting until {description}");
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

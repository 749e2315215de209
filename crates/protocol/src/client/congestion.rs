//! Tells an overloaded cluster from a broken path, by how long the handshakes take that do succeed.
//!
//! Extra connection attempts get around a broken path. Under overload they multiply the handshakes that cause it, and
//! the cluster never recovers. journal/sixty-machines.md has the measurement.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

const SLOW_HANDSHAKE: Duration = Duration::from_millis(200);
/// A slow handshake suspends extra attempts for this multiple of its duration.
const SUSPENSION_FACTOR: u32 = 10;

/// Clones share the time at which the suspension ends.
#[derive(Clone)]
pub(super) struct Congestion(Arc<watch::Sender<Instant>>);

impl Congestion {
    pub fn new() -> Self {
        Self(Arc::new(watch::Sender::new(Instant::now())))
    }

    pub async fn observe_handshake<T, E>(&self, handshake: impl Future<Output = Result<T, E>>) -> Result<T, E> {
        let started_at = Instant::now();
        let value = handshake.await?;
        let duration = started_at.elapsed();
        if duration >= SLOW_HANDSHAKE {
            self.0.send_modify(|ends_at| *ends_at = (*ends_at).max(Instant::now() + duration * SUSPENSION_FACTOR));
        }
        Ok(value)
    }

    pub async fn wait_until_clear(&self) {
        let get_end = || Some(*self.0.borrow()).filter(|&ends_at| ends_at > Instant::now());
        while let Some(ends_at) = get_end() {
            sleep_until(ends_at).await;
        }
    }
}

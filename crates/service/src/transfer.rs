//! Payloads that arrive or leave in pieces, and the time for which a client can hold memory by sending or reading slowly.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::BoxStream;
use parking_lot::Mutex;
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
    /// Applies instead while other clients need the memory.
    scarce_timeout: Duration,
    /// How far the client is behind the minimum rate.
    lag: Duration,
}

impl<'a> TransferTimer<'a> {
    pub fn new(pool: &'a Pool, timeout: Duration) -> Self {
        let scarce_timeout = timeout / SCARCE_TIMEOUT_DIVISOR;
        Self { pool, refusal_count: pool.get_refusal_count(), timeout, scarce_timeout, lag: Duration::ZERO }
    }

    /// For the reply to a forwarding process, which waits up to `timeout` for memory before it reads. A timeout here closes
    /// the connection that all its requests share, so it comes only after that.
    pub fn for_peer(pool: &'a Pool, timeout: Duration) -> Self {
        Self { scarce_timeout: 2 * timeout, ..Self::new(pool, 2 * timeout) }
    }

    pub async fn wait_for_client<T>(&mut self, progress: impl Future<Output = T>) -> Result<T> {
        let mut progress = pin!(progress);
        let check_interval = self.timeout / SCARCE_TIMEOUT_DIVISOR / 2;
        loop {
            self.check_lag()?;
            let started_at = Instant::now();
            let result = timeout(check_interval, &mut progress).await;
            // A longer wait means that this process was paused or busy.
            self.record_wait(started_at.elapsed().min(check_interval));
            if let Ok(value) = result {
                return Ok(value);
            }
        }
    }

    pub fn check_lag(&self) -> Result<()> {
        if self.lag >= self.timeout {
            let detail = format!("the client fell {:?} behind {MIN_BYTES_PER_SECOND} bytes/s", self.timeout);
            return Err(Error::invalid_request(detail));
        }
        if self.lag >= self.scarce_timeout && self.pool.is_scarce(self.refusal_count) {
            let detail =
                format!("the client fell {:?} behind while other requests needed its memory", self.scarce_timeout);
            return Err(Error::new(ErrorCode::Overloaded, detail));
        }
        Ok(())
    }

    pub fn record_wait(&mut self, duration: Duration) {
        self.lag += duration;
    }

    pub fn record_progress(&mut self, size_bytes: usize) {
        self.lag = self.lag.saturating_sub(Duration::from_secs_f64(size_bytes as f64 / MIN_BYTES_PER_SECOND));
    }
}

/// The file of an import, which is too large to hold in memory.
pub struct Upload {
    /// If the client has declared it.
    pub size_bytes: Option<u64>,
    pub chunks: BoxStream<'static, Result<Bytes>>,
}

impl Upload {
    pub(crate) async fn read_chunk(&mut self, timer: &mut TransferTimer<'_>) -> Result<Option<Bytes>> {
        let chunk = timer.wait_for_client(self.chunks.next()).await?.transpose()?;
        Ok(chunk.inspect(|chunk| timer.record_progress(chunk.len())))
    }
}

/// Holds an upload between the attempts of its request. The attempt that takes it is the last.
pub struct UploadSlot(Mutex<Option<Upload>>);

impl UploadSlot {
    pub(crate) fn new(upload: Upload) -> Self {
        Self(Mutex::new(Some(upload)))
    }

    pub fn take_upload(&self) -> Result<Upload> {
        self.0.lock().take().ok_or_else(|| Error::internal("an earlier attempt of the import has taken its upload"))
    }

    pub(crate) fn is_taken(&self) -> bool {
        self.0.lock().is_none()
    }
}

pub fn check_body_size(size_bytes: u64, max_bytes: u64) -> Result<()> {
    if size_bytes > max_bytes {
        return Err(Error::limit_exceeded(format!("the request body exceeds the limit of {max_bytes} bytes")));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use quirelog_admission::SessionKey;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn peer_may_wait_for_the_whole_timeout_while_memory_is_scarce() {
        let (pool, timeout) = (Pool::new("memory", 100), Duration::from_secs(30));
        let timers = [TransferTimer::new(&pool, timeout), TransferTimer::for_peer(&pool, timeout)];
        let mut permit = pool.create_permit(SessionKey::PROCESS);
        permit.try_resize(60).unwrap();
        assert!(pool.create_permit(SessionKey::PROCESS).try_resize(60).is_err());
        for (mut timer, is_peer) in timers.into_iter().zip([false, true]) {
            assert_eq!(timer.wait_for_client(tokio::time::sleep(timeout)).await.is_ok(), is_peer);
        }
    }
}

//! Times an attempt out for lack of progress, so that a slow transfer finishes and an unanswered one is soon repeated.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

tokio::task_local! {
    static CURRENT_PROGRESS: Progress;
}

/// The times at which an attempt sent or received bytes. Clones share them.
#[derive(Clone)]
pub(super) struct Progress(Arc<Mutex<TransferTimes>>);

struct TransferTimes {
    first_at: Option<Instant>,
    /// Before the first transfer, the start of the attempt.
    last_at: Instant,
}

impl Progress {
    fn new() -> Self {
        Self(Arc::new(Mutex::new(TransferTimes { first_at: None, last_at: Instant::now() })))
    }

    /// Outside `run_until_idle`, nothing reads the result.
    pub fn get_current() -> Self {
        CURRENT_PROGRESS.try_with(Self::clone).unwrap_or_else(|_| Self::new())
    }

    pub fn record_transfer(&self) {
        let (mut times, now) = (self.0.lock(), Instant::now());
        *times = TransferTimes { first_at: times.first_at.or(Some(now)), last_at: now };
    }

    pub fn get_first_transfer_time(&self) -> Option<Instant> {
        self.0.lock().first_at
    }

    pub fn get_last_transfer_time(&self) -> Instant {
        self.0.lock().last_at
    }
}

/// Returns `None` once `attempt` has recorded no transfer for `idle_timeout`.
pub(super) async fn run_until_idle<T>(idle_timeout: Duration, attempt: impl Future<Output = T>) -> Option<T> {
    let progress = Progress::new();
    let mut attempt = pin!(CURRENT_PROGRESS.scope(progress.clone(), attempt));
    loop {
        let transferred_at = progress.get_last_transfer_time();
        match timeout_at(transferred_at + idle_timeout, &mut attempt).await {
            Ok(result) => return Some(result),
            Err(_) if progress.get_last_transfer_time() == transferred_at => return None,
            Err(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use axum::body::{Body, Bytes};
    use futures::StreamExt;
    use object_store::ClientConfigKey;
    use object_store::client::HttpService;
    use tokio::time::sleep;

    use super::super::transport::Transport;
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn attempt_times_out_only_after_its_last_transfer() {
        let started_at = Instant::now();
        let attempt = async {
            for _ in 0..100 {
                sleep(Duration::from_secs(3)).await;
                Progress::get_current().record_transfer();
            }
            std::future::pending::<()>().await;
        };
        assert_eq!(run_until_idle(Duration::from_secs(4), attempt).await, None);
        assert_eq!(started_at.elapsed(), Duration::from_secs(304));
    }

    #[tokio::test]
    async fn transport_records_the_bytes_of_both_directions() {
        let progress = Progress::new();
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let request = http::Request::post(format!("http://{}", listener.local_addr().unwrap()));
        let server_progress = progress.clone();
        // The upload exceeds the sockets' buffers, so its end is sent only once the server reads.
        let respond = async move |body: Body| {
            let first_transfer_at = server_progress.get_last_transfer_time();
            body.into_data_stream().count().await;
            (server_progress.get_last_transfer_time() > first_transfer_at).to_string()
        };
        tokio::spawn(axum::serve(listener, axum::Router::new().fallback(respond)).into_future());
        let is_enabled = |key| matches!(key, ClientConfigKey::AllowHttp | ClientConfigKey::NoSystemCertificates);
        let transport = Transport::new(|key| is_enabled(key).then(|| "true".into())).unwrap();
        let request = request.body(Bytes::from(vec![0; 128 << 20]).into()).unwrap();
        let response = CURRENT_PROGRESS.scope(progress.clone(), transport.call(request)).await.unwrap();
        let headers_received_at = progress.get_last_transfer_time();
        assert_eq!(response.into_body().bytes().await.unwrap(), "true");
        assert!(progress.get_last_transfer_time() > headers_received_at);
    }
}

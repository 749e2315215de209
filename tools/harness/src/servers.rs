//! Sends single attempts to serving processes, and retries above them, so that the outcome of each is observed.

use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use quirelog_client::{Client, ClientOptions, Error, Outcome, Request};
use serde::de::DeserializeOwned;

use crate::report::{Report, Rule};

/// Longer than a serving process retries, so that its own errors arrive.
const LONG_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(30);
/// Abandons requests while they are in progress, and keeps clients active while a process is paused.
const SHORT_ATTEMPT_TIMEOUT: Duration = Duration::from_millis(1500);
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// Which serving process receives a request, by index.
#[derive(Clone, Copy, Debug)]
pub enum Route {
    Any,
    Only(usize),
    Except(usize),
}

#[derive(Debug)]
pub struct Failure {
    /// The server's error code, or `no_reply`.
    pub code: String,
    pub detail: String,
    pub outcome: Outcome,
    pub is_retryable: bool,
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let code = error.code().unwrap_or("no_reply").into();
        Self { code, outcome: error.outcome(), is_retryable: error.is_retryable(), detail: format!("{error:?}") }
    }
}

pub struct Servers<'a> {
    clients: Vec<Client>,
    retry_timeout: Duration,
    pub report: &'a Report,
    pub started_move_count: AtomicU64,
    pub ended_move_count: AtomicU64,
}

impl<'a> Servers<'a> {
    /// Retries for `options.retry_timeout`.
    pub fn new(urls: &[String], options: ClientOptions, report: &'a Report) -> anyhow::Result<Self> {
        let retry_timeout = options.retry_timeout;
        let options = ClientOptions {
            retry_timeout: Duration::ZERO,
            attempt_timeout: LONG_ATTEMPT_TIMEOUT,
            uses_only_given_urls: true,
            ..options
        };
        let clients = urls.iter().map(|url| Client::with_options([url], options.clone())).collect::<Result<_, _>>()?;
        Ok(Self { clients, retry_timeout, report, started_move_count: 0.into(), ended_move_count: 0.into() })
    }

    /// Makes one attempt. An error that is not retryable is a violation unless its code is in `expected_codes`.
    pub async fn attempt<T, F: Future<Output = Result<T, Error>>>(
        &self,
        route: Route,
        description: &str,
        expected_codes: &[&str],
        send: impl FnOnce(Client) -> F,
    ) -> Result<T, Failure> {
        let server_count = self.clients.len();
        let index = match route {
            Route::Any => rand::random_range(0..server_count),
            Route::Only(index) => index,
            Route::Except(index) => (index + rand::random_range(1..server_count)) % server_count,
        };
        let is_short = matches!(route, Route::Any) && rand::random_bool(0.85);
        let timeout = if is_short { SHORT_ATTEMPT_TIMEOUT } else { LONG_ATTEMPT_TIMEOUT };
        let result = match tokio::time::timeout(timeout, send(self.clients[index].clone())).await {
            Ok(result) => result.map_err(Failure::from),
            Err(_) => Err(Failure {
                code: "no_reply".into(),
                detail: format!("timeout after {timeout:?}"),
                outcome: Outcome::Unknown,
                is_retryable: true,
            }),
        };
        if let Err(Failure { code, detail, is_retryable, .. }) = &result {
            self.report.add_count(&format!("errors.{code}"), 1);
            if !is_retryable && !expected_codes.contains(&&**code) {
                self.report.add_violation(Rule::UnexpectedError, format!("{description} on server {index}: {detail}"));
            }
        }
        result
    }

    pub async fn call_once<T: DeserializeOwned>(
        &self,
        route: Route,
        request: &Request,
        expected_codes: &[&str],
    ) -> Result<T, Failure> {
        let description = format!("{} {}", request.method, request.path);
        self.attempt(route, &description, expected_codes, |client| async move { client.call(request.clone()).await })
            .await
    }

    /// Retries `request` until it succeeds. `None` means that a violation was reported.
    pub async fn call<T: DeserializeOwned>(&self, route: Route, request: &Request) -> Option<T> {
        self.retry(&request.path, async || self.call_once(route, request, &[]).await).await
    }

    /// Repeats `attempt` until it succeeds or fails with an error that is not retryable.
    pub async fn retry<T>(&self, description: &str, mut attempt: impl AsyncFnMut() -> Result<T, Failure>) -> Option<T> {
        let started_at = Instant::now();
        loop {
            match attempt().await {
                Ok(value) => return Some(value),
                Err(failure) if !failure.is_retryable => return None,
                Err(failure) if started_at.elapsed() > self.retry_timeout => {
                    let detail =
                        format!("{description} still fails after {:?}: {}", self.retry_timeout, failure.detail);
                    self.report.add_violation(Rule::Liveness, detail);
                    return None;
                }
                Err(_) => tokio::time::sleep(RETRY_DELAY).await,
            }
        }
    }
}

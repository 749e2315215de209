//! Sending one request: choosing a serving process, retrying, and tracking what is known about the outcome.

use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use quick_cache::sync::Cache;
use reqwest::header::{CONTENT_TYPE, RETRY_AFTER};
use reqwest::{Body, Certificate, Method, RequestBuilder, Response, StatusCode, Url};
use serde::de::DeserializeOwned;
use serde_json::Value;
use serde_json::value::RawValue;

use crate::resolver::SharedResolver;
use crate::throttle::Throttle;
use crate::{Error, Outcome, Problem, Session};

const SESSION_CACHE_CAPACITY: usize = 100_000;
const BOUND_SEQUENCE_HEADER: &str = "quirelog-bound-sequence";
const URL_CACHE_CAPACITY: usize = 1_000;
/// How long all requests avoid a process that did not reply, unless another process names it as an owner.
const FAILED_URL_TIMEOUT: Duration = Duration::from_secs(30);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A timeout does not close an HTTP/2 connection, so only pings detect a broken one.
const PING_INTERVAL: Duration = Duration::from_secs(2);
const PING_TIMEOUT: Duration = Duration::from_secs(8);
const SHARED_CONNECTION_TIMEOUT: Duration = Duration::from_secs(1);
const INITIAL_BACKOFF: Duration = Duration::from_millis(10);
/// As the server's `Retry-After`.
const THROTTLED_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_BACKOFF: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct ClientOptions {
    /// Surrounding whitespace and a byte order mark are ignored, so the contents of a token file can be passed as read.
    pub token: Option<String>,
    /// PEM certificates to trust instead of the system's.
    pub ca_certificates: Option<Vec<u8>>,
    /// Time after which the first attempt of a short request is abandoned. It doubles with each such timeout.
    pub attempt_timeout: Duration,
    /// No retry starts later than this after the first attempt. Zero disables retries.
    pub retry_timeout: Duration,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            token: None,
            ca_certificates: None,
            attempt_timeout: Duration::from_secs(10),
            retry_timeout: Duration::from_secs(60),
        }
    }
}

/// A request to any route.
#[derive(Clone, Debug)]
pub struct Request {
    pub method: Method,
    /// Percent-encoded, with the query string.
    pub path: String,
    /// The session whose owner should receive the request.
    pub session: Option<String>,
    pub idempotency_key: Option<String>,
    pub body: Option<Value>,
    /// JSON text that is sent in place of `body`. Unlike a `Value`, it keeps every digit of a number.
    pub raw_body: Option<Box<RawValue>>,
    /// Whether the request may be sent again after an attempt with an unknown outcome.
    pub is_idempotent: bool,
    /// Disables the attempt timeout, for requests whose duration grows with the database.
    pub is_long_running: bool,
}

impl Request {
    pub fn new(method: Method, path: impl Into<String>) -> Self {
        Self {
            method,
            path: path.into(),
            session: None,
            idempotency_key: None,
            body: None,
            raw_body: None,
            is_idempotent: true,
            is_long_running: false,
        }
    }

    pub fn with_body(self, body: Value) -> Self {
        Self { body: Some(body), ..self }
    }

    pub fn with_raw_body(self, raw_body: Box<RawValue>) -> Self {
        Self { raw_body: Some(raw_body), ..self }
    }

    pub fn with_key(self, idempotency_key: &str) -> Self {
        Self { idempotency_key: Some(idempotency_key.into()), ..self }
    }

    pub fn without_timeout(self) -> Self {
        Self { is_long_running: true, ..self }
    }
}

/// A pool of connections to one cluster. Cloning shares it.
#[derive(Clone)]
pub struct Client(Arc<ClientState>);

struct ClientState {
    /// Uses HTTP/2 with TLS, so that a stall does not cost a handshake for each delayed request.
    http: reqwest::Client,
    /// Uses a connection for each request, so that a transfer cannot exhaust the flow control window of others.
    long_running_http: reqwest::Client,
    options: ClientOptions,
    urls: Vec<Arc<str>>,
    next_url_index: AtomicUsize,
    retry_count: AtomicU64,
    owner_urls: Cache<String, Arc<str>>,
    /// Only sessions that were once deleted have an entry.
    bound_sequences: Cache<String, u64>,
    failure_times: Cache<Arc<str>, Instant>,
    /// The HTTPS URLs for which `wait_for_shared_connection` has run since their last broken connection.
    connected_urls: Cache<Arc<str>, ()>,
    url_throttle: Throttle,
    session_throttle: Throttle,
}

impl Client {
    /// `urls` are the base URLs of one or more serving processes.
    pub fn new(urls: impl IntoIterator<Item: AsRef<str>>) -> Result<Self, Error> {
        Self::with_options(urls, ClientOptions::default())
    }

    pub fn with_options(urls: impl IntoIterator<Item: AsRef<str>>, options: ClientOptions) -> Result<Self, Error> {
        let urls: Vec<Arc<str>> = urls.into_iter().map(|url| url.as_ref().trim_end_matches('/').into()).collect();
        if urls.is_empty() {
            return Err(Error::InvalidArgument("urls is empty".into()));
        }
        if let Some(url) = urls.iter().find(|url| !url.starts_with("http://") && !url.starts_with("https://")) {
            return Err(Error::InvalidArgument(format!("URL `{url}` must start with http:// or https://")));
        }
        if let Some(url) = urls.iter().find(|url| options.token.is_some() && !is_confidential(url)) {
            return Err(Error::InvalidArgument(format!("URL `{url}` would send the token unencrypted; use https://")));
        }
        let resolver = SharedResolver::new();
        let create_builder = || {
            let builder =
                reqwest::Client::builder().connect_timeout(CONNECT_TIMEOUT).dns_resolver(resolver.clone()).no_proxy();
            reqwest::Result::Ok(match &options.ca_certificates {
                Some(certificates) => builder.tls_certs_only(Certificate::from_pem_bundle(certificates)?),
                None if urls.iter().any(|url| url.starts_with("https://")) => builder,
                // Plain HTTP must work on a machine without a certificate store.
                None => builder.tls_certs_only([]),
            })
        };
        Ok(Self(Arc::new(ClientState {
            http: create_builder()?
                .http2_keep_alive_interval(PING_INTERVAL)
                .http2_keep_alive_timeout(PING_TIMEOUT)
                .build()?,
            long_running_http: create_builder()?.http1_only().build()?,
            options,
            urls,
            next_url_index: 0.into(),
            owner_urls: Cache::new(SESSION_CACHE_CAPACITY),
            bound_sequences: Cache::new(SESSION_CACHE_CAPACITY),
            retry_count: 0.into(),
            failure_times: Cache::new(URL_CACHE_CAPACITY),
            connected_urls: Cache::new(URL_CACHE_CAPACITY),
            url_throttle: Throttle::new(),
            session_throttle: Throttle::new(),
        })))
    }

    pub fn session(&self, id: impl Into<String>) -> Session {
        Session::new(self.clone(), id.into())
    }

    /// The attempts after a request's first, summed over all requests of this client and its clones.
    pub fn get_retry_count(&self) -> u64 {
        self.0.retry_count.load(Ordering::Relaxed)
    }

    pub async fn get_cluster(&self) -> Result<Value, Error> {
        self.call(Request::new(Method::GET, "/v1/cluster")).await
    }

    /// Sends `request`, with retries, and parses the JSON reply.
    pub async fn call<T: DeserializeOwned>(&self, request: Request) -> Result<T, Error> {
        self.send_with_retries(request, Response::json).await
    }

    /// Sends `request`, with retries, and returns the successful response with its body unread.
    pub async fn send(&self, request: Request) -> Result<Response, Error> {
        self.send_with_retries(request, |response| std::future::ready(Ok(response))).await
    }

    /// Sends a streamed body, once: a stream cannot be read again.
    pub(crate) async fn upload(&self, request: Request, content_type: &str, body: Body) -> Result<Response, Error> {
        let attach_body = |builder: RequestBuilder| builder.header(CONTENT_TYPE, content_type).body(body);
        self.send_attempt(&request, &self.choose_url(&request), &mut None, attach_body)
            .await
            .map_err(|(error, _)| error)
    }

    async fn send_with_retries<T, F: Future<Output = reqwest::Result<T>>>(
        &self,
        request: Request,
        read_response: impl Fn(Response) -> F,
    ) -> Result<T, Error> {
        let started_at = Instant::now();
        let mut attempt_timeout = self.0.options.attempt_timeout;
        let mut backoff = INITIAL_BACKOFF;
        let mut may_have_committed = false;
        let mut bound_sequence = self.find_bound_sequence(&request);
        loop {
            let url = self.choose_url(&request);
            if !request.is_long_running {
                self.wait_for_shared_connection(&url).await;
            }
            let sent_sequence = bound_sequence;
            let set_timeout = |builder: RequestBuilder| {
                if request.is_long_running { builder } else { builder.timeout(attempt_timeout) }
            };
            let (error, retry_after) = match self.send_attempt(&request, &url, &mut bound_sequence, set_timeout).await {
                Ok(response) => match read_response(response).await {
                    Ok(value) => return Ok(value),
                    Err(error) => (error.into(), None),
                },
                Err(failure) => failure,
            };
            may_have_committed |= error.outcome() == Outcome::Unknown;
            if bound_sequence != sent_sequence && !may_have_committed {
                continue;
            }
            if let Error::Transport { source, .. } = &error {
                if source.is_timeout() {
                    attempt_timeout *= 2;
                } else {
                    self.0.connected_urls.remove(&url);
                }
                request.session.as_ref().and_then(|session| self.0.owner_urls.remove(session));
                self.0.failure_times.insert(url, Instant::now());
            }
            // Without jitter, requests that were refused together would return together.
            let delay = retry_after.unwrap_or_default().max(backoff).mul_f64(rand::random_range(1.0..2.0));
            let is_retry_safe = request.is_idempotent || !may_have_committed;
            if !error.is_retryable() || !is_retry_safe || started_at.elapsed() + delay > self.0.options.retry_timeout {
                return Err(if may_have_committed { error.with_unknown_outcome() } else { error });
            }
            tokio::time::sleep(delay).await;
            self.0.retry_count.fetch_add(1, Ordering::Relaxed);
            backoff = (backoff * 2).min(MAX_BACKOFF);
        }
    }

    /// All attempts of a write carry one sequence, so that none runs in a session that was deleted after another.
    fn find_bound_sequence(&self, request: &Request) -> Option<u64> {
        let is_repeatable_write = request.idempotency_key.is_some() || request.method == Method::PUT;
        let session = request.session.as_ref().filter(|_| is_repeatable_write)?;
        Some(self.0.bound_sequences.get(session).unwrap_or(0))
    }

    /// Avoids failed processes while there is another choice: a paused one costs a whole timeout on every attempt.
    fn choose_url(&self, request: &Request) -> Arc<str> {
        let state = &self.0;
        let get_failure_time =
            |url: &str| state.failure_times.get(url).filter(|time| time.elapsed() < FAILED_URL_TIMEOUT);
        let owner_url = request.session.as_ref().and_then(|session| state.owner_urls.get(session));
        owner_url.filter(|url| get_failure_time(url).is_none()).unwrap_or_else(|| {
            let first_index = state.next_url_index.fetch_add(1, Ordering::Relaxed) % state.urls.len();
            let urls = state.urls[first_index..].iter().chain(&state.urls[..first_index]);
            urls.min_by_key(|url| get_failure_time(url)).unwrap_or(&state.urls[first_index]).clone()
        })
    }

    /// Until a TLS handshake has negotiated HTTP/2, each concurrent request would open a connection of its own, and all
    /// but one would be discarded. An error is left for the request itself to report.
    async fn wait_for_shared_connection(&self, url: &Arc<str>) {
        if url.starts_with("https://") {
            let timeout = SHARED_CONNECTION_TIMEOUT.min(self.0.options.attempt_timeout);
            let connect = async {
                let _ = self.0.http.get(format!("{url}/healthz")).timeout(timeout).send().await;
                Ok::<_, Infallible>(())
            };
            let Ok(()) = self.0.connected_urls.get_or_insert_async(url, connect).await;
        }
    }

    fn build_attempt(&self, request: &Request, url: &str) -> RequestBuilder {
        let state = &self.0;
        let http = if request.is_long_running { &state.long_running_http } else { &state.http };
        let mut builder = http.request(request.method.clone(), format!("{url}{}", request.path));
        if let Some(token) = &state.options.token {
            builder = builder.bearer_auth(token.trim_start_matches('\u{feff}').trim());
        }
        if let Some(key) = &request.idempotency_key {
            // The conversion from a string refuses everything beyond ASCII.
            builder = builder.header("idempotency-key", key.as_bytes());
        }
        match (&request.raw_body, &request.body) {
            (Some(raw_body), _) => builder.json(raw_body),
            (None, Some(body)) => builder.json(body),
            (None, None) => builder,
        }
    }

    /// A failure comes with the server's `Retry-After`, if any. A refusal for an outdated `bound_sequence` updates it.
    async fn send_attempt(
        &self,
        request: &Request,
        url: &str,
        bound_sequence: &mut Option<u64>,
        configure: impl FnOnce(RequestBuilder) -> RequestBuilder,
    ) -> Result<Response, (Error, Option<Duration>)> {
        let acquire_permits = |session| {
            let permits = self.0.session_throttle.acquire_permit(session).zip(self.0.url_throttle.acquire_permit(url));
            permits.ok_or_else(|| (Error::create_throttled(url), Some(THROTTLED_RETRY_DELAY)))
        };
        // A long poll or a transfer would occupy the window without loading the server.
        let permits =
            request.session.as_deref().filter(|_| !request.is_long_running).map(acquire_permits).transpose()?;
        let mut builder = configure(self.build_attempt(request, url));
        if let Some(sequence) = *bound_sequence {
            builder = builder.header(BOUND_SEQUENCE_HEADER, sequence);
        }
        let response = builder.send().await.map_err(|error| (error.into(), None))?;
        let get_header = |name: &str| response.headers().get(name).and_then(|value| value.to_str().ok());
        if let Some((session_permit, url_permit)) = permits {
            let is_process_refusal = get_header("quirelog-overload-scope") == Some("process");
            url_permit.record_reply(is_process_refusal);
            session_permit.record_reply(response.status() == StatusCode::TOO_MANY_REQUESTS && !is_process_refusal);
        }
        // Following an owner from HTTPS to HTTP would expose the token.
        let has_same_scheme = |url: &&str| url.split_once("://").is_some_and(|(s, _)| s == response.url().scheme());
        if let (Some(session), Some(owner_url)) =
            (&request.session, get_header("quirelog-owner").filter(has_same_scheme))
        {
            if self.0.owner_urls.get(session).as_deref() != Some(owner_url) {
                self.0.owner_urls.insert(session.clone(), owner_url.into());
            }
            if response.status().is_success() && self.0.failure_times.contains_key(owner_url) {
                self.0.failure_times.remove(owner_url);
            }
        }
        if response.status().is_success() {
            return Ok(response);
        }
        if let (Some(session), Some(Ok(sequence))) =
            (&request.session, get_header(BOUND_SEQUENCE_HEADER).map(str::parse))
        {
            self.0.bound_sequences.insert(session.clone(), sequence);
            *bound_sequence = Some(sequence);
        }
        let retry_after = get_header(RETRY_AFTER.as_str()).and_then(|s| s.parse().ok()).map(Duration::from_secs);
        let status = response.status().as_u16();
        let problem: Problem = response.json().await.map_err(|error| (error.into(), retry_after))?;
        Err((Error::Problem(Problem { status, ..problem }), retry_after))
    }
}

/// Whether requests to `url` are encrypted or stay on this machine.
fn is_confidential(url: &str) -> bool {
    let Ok(url) = Url::parse(url) else { return false };
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    url.scheme() == "https" || host == "localhost" || host.parse().is_ok_and(|address: IpAddr| address.is_loopback())
}

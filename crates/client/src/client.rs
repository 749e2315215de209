//! Sending one request: its attempts, and what is known about their outcome.

use std::collections::BTreeMap;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::OptionFuture;
use quick_cache::sync::Cache;
use quirelog_api::backup::BackupSettings;
use quirelog_api::cluster::{ClusterStatus, ClusterVersion, SequenceReply};
use quirelog_random::Backoff;
use reqwest::header::CONTENT_TYPE;
use reqwest::{Body, Method, RequestBuilder, Response, StatusCode};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::Value;
use serde_json::value::RawValue;

use crate::attempt::{Attempt, Reply, ReplyBody, ReplyHead};
use crate::balancer::{REQUEST_ID, send_with_copies};
use crate::binding::{Binding, allows_copies};
use crate::endpoint::Endpoint;
use crate::export::check_export;
use crate::parameter::StatementsBody;
use crate::router::Router;
use crate::throttle::{OverloadScope, Permit, Throttle};
use crate::upload::report_progress;
use crate::{Error, Outcome, Problem, Session, SlotMap, StepReply};

const SESSION_CACHE_CAPACITY: usize = 100_000;
const INITIAL_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_secs(2);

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
    /// Never contacts the URLs that serving processes advertise. Otherwise it uses those that answer a probe.
    pub uses_only_given_urls: bool,
    /// Sends requests on one WebSocket for each serving process, where that can be opened. Otherwise each is an HTTP request.
    pub uses_stream: bool,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            token: None,
            ca_certificates: None,
            attempt_timeout: Duration::from_secs(10),
            retry_timeout: Duration::from_secs(60),
            uses_only_given_urls: false,
            uses_stream: true,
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
    /// Without one, a transaction or a write to a workflow gets a new key for each call.
    pub idempotency_key: Option<String>,
    pub body: Option<Value>,
    /// JSON text that is sent in place of `body`. Unlike a `Value`, it keeps every digit of a number.
    pub raw_body: Option<Box<RawValue>>,
    /// Whether the request may be sent again after an attempt with an unknown outcome.
    pub is_idempotent: bool,
    /// For requests whose duration grows with the database: an attempt times out only while its process is silent.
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

    pub(crate) fn with_json(self, body: &impl serde::Serialize) -> Self {
        self.with_raw_body(serde_json::value::to_raw_value(body).expect("request types serialize to JSON"))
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

    /// Whether the server needs an idempotency key to recognize a second attempt of this request.
    fn needs_key(&self) -> bool {
        let route = self.path.strip_prefix("/v1/sessions/").and_then(|path| path.split(['/', '?']).nth(1));
        matches!(self.method, Method::POST | Method::PUT)
            && matches!(route, Some("transactions" | "workflows" | "restore"))
    }

    /// Whether the server recognizes the attempts of one call by their request id: a refused signal's key may be used
    /// again, and a snapshot has none.
    fn needs_request_id(&self) -> bool {
        let mut segments = self.path.split('/').skip(2);
        self.method == Method::POST
            && matches!(
                [(); 7].map(|()| segments.next()),
                [Some("sessions"), _, Some("snapshots"), None, ..]
                    | [Some("sessions"), _, Some("workflows"), _, Some("signals"), Some(_), None]
            )
    }
}

/// A pool of connections to one cluster. Cloning shares it.
#[derive(Clone)]
pub struct Client(Arc<ClientState>);

struct ClientState {
    router: Arc<Router>,
    options: ClientOptions,
    retry_count: AtomicU64,
    /// Only sessions that were once deleted have an entry.
    bound_sequences: Cache<String, u64>,
    throttle: Throttle,
}

/// How one attempt failed.
pub(crate) struct Failure {
    pub error: Error,
    /// The least delay before a retry.
    pub retry_after: Duration,
    /// The session's current sequence, if the attempt was refused for an outdated one.
    pub current_sequence: Option<u64>,
    /// Set if the attempt was refused with status 429.
    pub overload_scope: Option<OverloadScope>,
}

/// What a call sends and expects, which decides the transports that can carry it.
#[derive(Clone, Copy)]
enum Exchange<'a> {
    Json,
    /// As `Json`, with this body in place of the request's.
    Statements(&'a StatementsBody<'a>),
    /// The caller reads the response itself.
    Http,
}

impl<'a> Exchange<'a> {
    fn get_statements(self) -> Option<&'a StatementsBody<'a>> {
        if let Self::Statements(body) = self { Some(body) } else { None }
    }
}

impl<E: Into<Error>> From<E> for Failure {
    fn from(error: E) -> Self {
        Self { error: error.into(), retry_after: Duration::ZERO, current_sequence: None, overload_scope: None }
    }
}

impl Client {
    /// `urls` are the base URLs of one or more serving processes, or of a load balancer.
    pub fn new(urls: impl IntoIterator<Item: AsRef<str>>) -> Result<Self, Error> {
        Self::with_options(urls, ClientOptions::default())
    }

    pub fn with_options(urls: impl IntoIterator<Item: AsRef<str>>, options: ClientOptions) -> Result<Self, Error> {
        let urls = urls.into_iter().map(|url| url.as_ref().trim_end_matches('/').into()).collect();
        Ok(Self(Arc::new(ClientState {
            router: Router::new(urls, &options)?,
            options,
            retry_count: 0.into(),
            bound_sequences: Cache::new(SESSION_CACHE_CAPACITY),
            throttle: Throttle::new(),
        })))
    }

    pub fn session(&self, id: impl Into<String>) -> Session {
        Session::new(self.clone(), id.into())
    }

    pub(crate) fn get_retry_timeout(&self) -> Duration {
        self.0.options.retry_timeout
    }

    /// The attempts after a request's first, summed over all requests of this client and its clones.
    pub fn get_retry_count(&self) -> u64 {
        self.0.retry_count.load(Ordering::Relaxed)
    }

    pub async fn get_cluster_status(&self) -> Result<ClusterStatus, Error> {
        self.call(Request::new(Method::GET, "/v1/cluster")).await
    }

    /// As `get_cluster_status`, with any field that a later server adds.
    pub async fn get_cluster(&self) -> Result<Value, Error> {
        self.call(Request::new(Method::GET, "/v1/cluster")).await
    }

    /// Returns the backup's status. A retention of 0 turns the backup off and deletes it.
    pub async fn set_backup_retention(&self, retention: Duration) -> Result<Value, Error> {
        self.configure_backup(retention, false).await
    }

    /// As `set_backup_retention`. The backup also gets a new base, and loses all earlier history once that is complete.
    pub async fn discard_backup_history(&self, retention: Duration) -> Result<Value, Error> {
        self.configure_backup(retention, true).await
    }

    async fn configure_backup(&self, retention: Duration, discard_history: bool) -> Result<Value, Error> {
        let body =
            BackupSettings { retention_ms: u64::try_from(retention.as_millis()).unwrap_or(u64::MAX), discard_history };
        self.call(Request::new(Method::PUT, "/v1/cluster/backup").with_json(&body)).await
    }

    /// Ends an upgrade, after which no node can be rolled back. Fails unless every node supports `cluster_version`.
    pub async fn set_cluster_version(&self, cluster_version: u32) -> Result<Value, Error> {
        let body = ClusterVersion { cluster_version };
        self.call(Request::new(Method::PUT, "/v1/cluster/version").with_json(&body)).await
    }

    /// Lets the workflows of a restored cluster run.
    pub async fn release_workflows(&self) -> Result<(), Error> {
        self.call_without_result(Request::new(Method::POST, "/v1/cluster/release_workflows")).await
    }

    pub async fn get_slot_map(&self) -> Result<SlotMap, Error> {
        self.call(Request::new(Method::GET, "/v1/slots")).await
    }

    /// Sends `request`, with retries, and parses the JSON reply.
    pub async fn call<T: DeserializeOwned>(&self, request: Request) -> Result<T, Error> {
        self.send_with_retries(request, Exchange::Json, ReplyBody::parse_json).await
    }

    pub(crate) async fn call_with_statements<T: DeserializeOwned>(
        &self,
        request: Request,
        body: &StatementsBody<'_>,
    ) -> Result<T, Error> {
        self.send_with_retries(request, Exchange::Statements(body), ReplyBody::parse_json).await
    }

    pub(crate) async fn commit_statements(
        &self,
        request: Request,
        body: &StatementsBody<'_>,
    ) -> Result<StepReply, Error> {
        self.send_with_retries(request, Exchange::Statements(body), ReplyBody::parse_step_reply).await
    }

    /// Only a whole JSON object shows that the success is the server's, and not the page of a proxy.
    pub(crate) async fn call_without_result(&self, request: Request) -> Result<(), Error> {
        self.call::<BTreeMap<String, IgnoredAny>>(request).await.map(drop)
    }

    pub(crate) async fn download(&self, request: Request) -> Result<Response, Error> {
        let check_response =
            |body: ReplyBody| std::future::ready(check_export(body.into_response(), self.0.options.attempt_timeout));
        self.send_with_retries(request, Exchange::Http, check_response).await
    }

    /// Sends `request` over HTTP, with retries, and returns the successful response with its body unread. A proxy can send such
    /// a response too, so use `call` for a write.
    pub async fn send(&self, request: Request) -> Result<Response, Error> {
        self.send_with_retries(request, Exchange::Http, |body| std::future::ready(Ok(body.into_response()))).await
    }

    /// Sends a streamed body, once: a stream cannot be read again.
    pub(crate) async fn upload<T: DeserializeOwned>(
        &self,
        request: Request,
        content_type: &str,
        body: Body,
    ) -> Result<T, Error> {
        let binding = Binding::choose(&request);
        let sequence = self.find_sequence(&binding).await?;
        let endpoint = self.0.router.choose_endpoint(request.session.as_deref());
        let body = report_progress(body, endpoint.clone());
        let attach_body = |builder: RequestBuilder| builder.header(CONTENT_TYPE, content_type).body(body);
        let attempt = Attempt {
            request: &request,
            statements: None,
            sequence_header: binding.build_header(sequence),
            id_header: None,
        };
        let send_request = pin!(attempt.send_over_http(&self.0.router, &endpoint, None, attach_body));
        let attempt =
            async { Ok(self.send_attempt(&request, &endpoint, &binding, send_request).await?.parse_json().await?) };
        fail_on_silence(&endpoint, self.0.options.attempt_timeout, attempt).await.map_err(|failure| failure.error)
    }

    async fn send_with_retries<T, F: Future<Output = Result<T, Error>>>(
        &self,
        mut request: Request,
        exchange: Exchange<'_>,
        read_body: impl Fn(ReplyBody) -> F,
    ) -> Result<T, Error> {
        // `Transaction` chooses which of its requests need a key.
        let fields = exchange.get_statements().and_then(|body| body.fields.as_ref());
        let is_interactive = fields.is_some_and(|fields| fields.interactive.is_some());
        if request.idempotency_key.is_none() && request.needs_key() && !is_interactive {
            // The server indexes version 7 UUIDs by time, so checking a new key never reads bulk storage.
            request.idempotency_key = Some(uuid::Uuid::now_v7().to_string());
        }
        let binding = Binding::choose(&request);
        let sequence = self.find_sequence(&binding).await?;
        request.is_idempotent &= allows_copies(&request);
        self.send_bound(request, &binding, sequence, exchange, read_body).await
    }

    async fn send_bound<T, F: Future<Output = Result<T, Error>>>(
        &self,
        request: Request,
        binding: &Binding,
        mut bound_sequence: Option<u64>,
        exchange: Exchange<'_>,
        read_body: impl Fn(ReplyBody) -> F,
    ) -> Result<T, Error> {
        let (router, session) = (&self.0.router, request.session.as_deref());
        let started_at = Instant::now();
        let has_time_for = |delay| started_at.elapsed() + delay < self.0.options.retry_timeout;
        // A long-running attempt can stall at any age.
        let may_copy = || match request.is_long_running {
            true => request.is_idempotent && !self.0.options.retry_timeout.is_zero(),
            false => request.is_idempotent && has_time_for(Duration::ZERO),
        };
        let request_id = request.needs_request_id().then(|| uuid::Uuid::now_v7().to_string());
        let run_attempt = |endpoint: Arc<Endpoint>, bound_sequence, timeout| {
            let (request, read_body, request_id) = (&request, &read_body, request_id.as_deref());
            Box::pin(async move {
                let needs_attempt_id = request.is_long_running && request_id.is_none();
                let attempt_id = needs_attempt_id.then(|| uuid::Uuid::now_v7().to_string());
                let (endpoint, request_id) = (&endpoint, request_id.or(attempt_id.as_deref()));
                let send_request = move |id_header_name| async move {
                    let (sequence_header, id_header) =
                        (binding.build_header(bound_sequence), request_id.map(|id| (id_header_name, id)));
                    let attempt =
                        Attempt { request, statements: exchange.get_statements(), sequence_header, id_header };
                    let timeout = (!request.is_long_running).then_some(timeout);
                    let send_request = pin!(match self.0.options.uses_stream && !matches!(exchange, Exchange::Http) {
                        true => attempt.send(router, endpoint, timeout).left_future(),
                        false => Box::pin(attempt.send_over_http(router, endpoint, timeout, |builder| builder))
                            .right_future(),
                    });
                    let body = self.send_attempt(request, endpoint, binding, send_request).await?;
                    Ok(read_body(body).await?)
                };
                if !request.is_long_running {
                    return send_request(REQUEST_ID).await;
                }
                let try_start_copy = || {
                    let is_due = may_copy() && endpoint.may_be_load_balancer() && !endpoint.is_suspected();
                    self.0.retry_count.fetch_add(is_due.into(), Ordering::Relaxed);
                    is_due
                };
                let attempt = send_with_copies(send_request, timeout, try_start_copy);
                Box::pin(fail_on_silence(endpoint, self.0.options.attempt_timeout, attempt)).await
            })
        };
        let mut attempt_timeout = self.0.options.attempt_timeout;
        let mut backoff = Backoff::new(INITIAL_BACKOFF, MAX_BACKOFF);
        let mut may_have_committed = false;
        let mut endpoint = router.choose_endpoint(session);
        if let Binding::CachedIncarnation(session) = binding
            && request.is_idempotent
            && !self.0.options.retry_timeout.is_zero()
        {
            bound_sequence = bound_sequence.max(Some(router.find_sequence(&endpoint, session).await));
        }
        // The first attempt that stalled stays in progress, so that a wrong suspicion does not restart a slow step.
        let mut stalled_attempt = None;
        loop {
            let mut permit = None;
            if let Some(session) = session.filter(|_| self.0.throttle.has_windows()) {
                let wait = Box::pin(self.wait_for_permit(&mut endpoint, session, exchange, started_at));
                let result = tokio::select! {
                    biased;
                    Some(Ok(value)) = OptionFuture::from(stalled_attempt.as_mut()) => return Ok(value),
                    result = wait => result,
                };
                let outcome = if may_have_committed { Outcome::Unknown } else { Outcome::NotCommitted };
                permit = Some(result.map_err(|error| error.with_outcome(outcome))?);
            }
            let mut attempt = run_attempt(endpoint.clone(), bound_sequence, attempt_timeout);
            let wait_for_stall = router.wait_for_stall(&endpoint, session, stalled_attempt.is_some());
            let result = tokio::select! {
                biased;
                Some(Ok(value)) = OptionFuture::from(stalled_attempt.as_mut()) => return Ok(value),
                result = &mut attempt => result,
                Some(other) = wait_for_stall.map(|other| may_copy().then_some(other)), if may_copy() => {
                    stalled_attempt.get_or_insert(attempt.fuse());
                    (endpoint, may_have_committed) = (other, true);
                    self.0.retry_count.fetch_add(1, Ordering::Relaxed);
                    continue;
                }
            };
            let overload_scope = result.as_ref().err().and_then(|failure| failure.overload_scope);
            if let Some((session, scope)) = session.zip(overload_scope) {
                self.0.throttle.record_refusal(router.compute_targets(&endpoint, session), scope);
            }
            permit.iter_mut().for_each(|permit| permit.record_reply(overload_scope));
            let Failure { error, retry_after, current_sequence, .. } = match result {
                Ok(value) => return Ok(value),
                Err(failure) => failure,
            };
            may_have_committed |= error.outcome() == Outcome::Unknown;
            if current_sequence.is_some() && current_sequence != bound_sequence && !may_have_committed {
                bound_sequence = current_sequence;
                continue;
            }
            if matches!(&error, Error::Transport { source, .. } if source.is_timeout()) {
                attempt_timeout *= 2;
            }
            // Without jitter, requests that were refused together would return together.
            let delay = backoff.draw_delay().max(retry_after.mul_f64(rand::random_range(1.0..2.0)));
            let is_retry_safe = request.is_idempotent || !may_have_committed;
            if !error.is_retryable() || !is_retry_safe || !has_time_for(delay) {
                return Err(if may_have_committed { error.with_outcome(Outcome::Unknown) } else { error });
            }
            // A refusal for another cause, such as a full inbox, must not block the requests that would end it.
            permit.take_if(|_| !retry_after.is_zero());
            tokio::time::sleep(delay).await;
            self.0.retry_count.fetch_add(1, Ordering::Relaxed);
            endpoint = router.choose_endpoint(session);
        }
    }

    /// Waits in the throttle until the retry timeout. It replaces `endpoint` if that has stopped replying meanwhile.
    async fn wait_for_permit(
        &self,
        endpoint: &mut Arc<Endpoint>,
        session: &str,
        exchange: Exchange<'_>,
        started_at: Instant,
    ) -> Result<Permit<'_>, Error> {
        let ClientState { router, throttle, options, .. } = &*self.0;
        let queued_since = exchange.get_statements().map_or(Some(started_at), |body| body.get_queue_time(started_at));
        loop {
            let targets = router.compute_targets(endpoint, session);
            let mut acquisition = pin!(throttle.acquire_permit(targets, queued_since.map(Into::into)));
            if let Some(permit) = acquisition.as_mut().now_or_never() {
                return Ok(permit);
            }
            let timeout = options.retry_timeout.checked_sub(started_at.elapsed());
            let permit = OptionFuture::from(timeout.map(|timeout| tokio::time::timeout(timeout, acquisition))).await;
            let permit = permit.and_then(Result::ok).ok_or_else(|| Error::create_throttled(&endpoint.url))?;
            if !endpoint.is_suspected() {
                return Ok(permit);
            }
            let previous_endpoint = std::mem::replace(endpoint, router.choose_endpoint(Some(session)));
            if Arc::ptr_eq(endpoint, &previous_endpoint) {
                return Ok(permit);
            }
        }
    }

    /// Returns the sequence for all attempts of a call. A request without a binding has none.
    async fn find_sequence(&self, binding: &Binding) -> Result<Option<u64>, Error> {
        let Some(lookup) = binding.build_lookup() else {
            return Ok(binding.get_session().map(|session| self.0.bound_sequences.get(session).unwrap_or(0)));
        };
        match self
            .send_bound(lookup, &Binding::None, None, Exchange::Json, ReplyBody::parse_json::<SequenceReply>)
            .boxed()
            .await
        {
            Ok(reply) => Ok(Some(reply.sequence)),
            Err(error) => Err(error.with_outcome(Outcome::NotCommitted)),
        }
    }

    /// Runs `send_request`, and applies what the reply says about the cluster.
    async fn send_attempt(
        &self,
        request: &Request,
        endpoint: &Arc<Endpoint>,
        binding: &Binding,
        send_request: Pin<&mut impl Future<Output = Result<Reply, Failure>>>,
    ) -> Result<ReplyBody, Failure> {
        let state = &self.0;
        let Reply { head, body } = send_request.await?;
        let ReplyHead { status, owner_url, overload_scope, current_sequence, retry_after } = head;
        endpoint.record_reply();
        if let (Some(session), Some(owner_url)) = (&request.session, owner_url) {
            state.router.record_owner(endpoint, session, &owner_url);
        }
        if (200..300).contains(&status) {
            return Ok(body);
        }
        if let (Some(session), Some(sequence)) = (binding.get_session(), current_sequence) {
            state.bound_sequences.insert(session.clone(), sequence);
        }
        let error =
            body.parse_json().await.map_or_else(|error| error, |problem| Error::Problem(Problem { status, ..problem }));
        // After a refusal by admission control, the throttle decides when there is room for the next attempt.
        let retry_after = if overload_scope.is_some() { Duration::ZERO } else { retry_after };
        let overload_scope =
            (status == StatusCode::TOO_MANY_REQUESTS).then(|| overload_scope.unwrap_or(OverloadScope::Session));
        Err(Failure { error, retry_after, current_sequence, overload_scope })
    }
}

async fn fail_on_silence<T>(
    endpoint: &Arc<Endpoint>,
    timeout: Duration,
    attempt: impl Future<Output = Result<T, Failure>>,
) -> Result<T, Failure> {
    tokio::select! {
        biased;
        result = attempt => result,
        () = endpoint.wait_for_silence(timeout) => {
            let detail = format!("{} has answered neither the request nor a health check for {timeout:?}", endpoint.url);
            Err(Error::create_unavailable(detail, Outcome::Unknown).into())
        }
    }
}

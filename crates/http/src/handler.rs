//! The entry point of every HTTP request: it authenticates, reads the body within the limits, and adds the reply's headers.

use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use futures::future::AbortHandle;
use futures::{FutureExt, StreamExt};
use http::request::Parts;
use http::{HeaderName, HeaderValue, Request};
use hyper::body::Incoming;
use metrics::{Histogram, histogram};
use quirelog_admission::Permit;
use quirelog_engine::Limits;
use quirelog_engine::error::{Error, Outcome, Result};
use quirelog_format::SessionId;
use quirelog_process::{Stage, StageTimer};
use quirelog_service::{
    AdmissionError, Grant, MIN_CHARGED_REPLY_BYTES, Reply, ReplyMemory, RequestAdmission, RequestId, SessionService,
    TransferTimer, Upload, parse_session_id, reserve_parsed_memory,
};
use quirelog_workflow::MAX_BATCH_BYTES;

use crate::body::Payload;
use crate::cluster_identity::IdentityHeader;
use crate::headers::{
    ASSIGNMENT_VERSION, CHANGE_SEQUENCE, CLUSTER_IDENTITY, read_integer_header, read_request_id, read_request_options,
};
use crate::link::negotiate_version;
use crate::query::check_query_names;
use crate::refusal::RefusalReplies;
use crate::reply::attach_memory;
use crate::response::UrgentReply;
use crate::response::{Response, build_problem_response, build_raw_json_response, get_error_counter};
use crate::route::{LIBSQL_PREFIX, Route};
use crate::security::Security;
use crate::session_routes::SessionRequest;
use crate::stream::{DecodedTransaction, Upgrade, accept_handshake};
use crate::{console, libsql, process_routes, session_routes};

pub(crate) const OWNER: HeaderName = HeaderName::from_static("quirelog-owner");

/// What a request knows about its connection.
pub struct Connection {
    pub has_node_certificate: bool,
    /// Closes it. A stream has none.
    abort_handle: Option<AbortHandle>,
    /// Set if it continues as a stream.
    pub upgrade: OnceLock<Upgrade>,
}

impl Connection {
    pub fn new(has_node_certificate: bool, abort_handle: Option<AbortHandle>) -> Self {
        Self { has_node_certificate, abort_handle, upgrade: OnceLock::new() }
    }
}

pub struct Handler {
    /// Empty until the process has joined the cluster.
    member: OnceLock<(Arc<SessionService>, IdentityHeader)>,
    pub(crate) limits: Limits,
    pub(crate) security: Security,
    refusal_replies: RefusalReplies,
    transaction_durations: Histogram,
    query_durations: Histogram,
}

/// A request that has passed authorization.
struct AuthorizedRequest {
    route: Route,
    parts: Parts,
    body: Payload,
    grant: Grant,
    id: Option<RequestId>,
}

impl Handler {
    pub fn new(limits: &Limits, security: Security) -> Self {
        Self {
            member: OnceLock::new(),
            limits: limits.clone(),
            security,
            refusal_replies: RefusalReplies::new(),
            transaction_durations: histogram!("quirelog_request_duration_seconds", "route" => "transactions"),
            query_durations: histogram!("quirelog_request_duration_seconds", "route" => "query"),
        }
    }

    /// Until this call, only health checks, metrics, the console's files and the OpenAPI document are served. A second call has no effect.
    pub fn set_service(&self, service: Arc<SessionService>) {
        let identity = IdentityHeader::new(service.engine.clone());
        _ = self.member.set((service, identity));
    }

    pub fn get_service(&self) -> Option<&SessionService> {
        self.member.get().map(|(service, _)| &**service)
    }

    pub(crate) fn handle_request(
        &self,
        request: Request<Incoming>,
        connection: &Connection,
    ) -> impl Future<Output = Response> {
        let is_head = request.method() == http::Method::HEAD;
        let expected_identity = request.headers().get(CLUSTER_IDENTITY).cloned();
        let cluster_check = expected_identity.as_ref().map_or(Ok(()), |identity| self.check_cluster(identity));
        // The sender compares for equality, also if only one side knows the second part of the value.
        let accepted_identity = expected_identity.filter(|_| cluster_check.is_ok());
        let (parts, body) = request.into_parts();
        self.serve_request(parts, Payload::Http(body), connection, cluster_check).map(move |mut response| {
            if let Some(identity) = accepted_identity.or_else(|| Some(self.member.get()?.1.get_value())) {
                response.headers_mut().insert(CLUSTER_IDENTITY, identity);
            }
            if is_head { remove_body(response) } else { response }
        })
    }

    fn check_cluster(&self, expected_identity: &HeaderValue) -> Result<()> {
        let (_, identity) = self.member.get().ok_or_else(create_not_joined_error)?;
        identity.matches(expected_identity).then_some(()).ok_or_else(|| {
            let own_identity = identity.get_value();
            Error::unavailable(format!(
                "the request is for cluster {expected_identity:?}, but this is {own_identity:?}"
            ))
        })
    }

    pub(crate) async fn serve_request(
        &self,
        mut parts: Parts,
        body: Payload,
        connection: &Connection,
        cluster_check: Result<()>,
    ) -> Response {
        let is_forwarded = parts.headers.contains_key(ASSIGNMENT_VERSION);
        let is_libsql = parts.uri.path().starts_with(LIBSQL_PREFIX);
        let normalization = if is_libsql { libsql::normalize_uri(&mut parts.uri) } else { Ok(()) };
        let route = normalization.and_then(|()| Route::resolve(&parts.method, parts.uri.path()));
        let is_on_stream = matches!(body, Payload::Stream(_));
        let route = if is_on_stream { route.and_then(Route::check_stream_support) } else { route };
        let is_write = route.as_ref().map_or(!parts.method.is_safe(), |route| route.is_write());
        let build_error_response = |mut error: Error| {
            get_error_counter(error.code).increment(1);
            error.is_ownership_lost &= is_forwarded;
            if is_libsql { libsql::build_error_response(error) } else { build_problem_response(&error, is_write) }
        };
        let grant = cluster_check
            .and_then(|()| self.security.authorize_request(route, &parts, connection.has_node_certificate));
        let (route, grant) = match grant.and_then(|grant| check_query_names(grant.0, &parts.uri).map(|()| grant)) {
            Ok(grant) => grant,
            Err(error) => {
                body.discard();
                let mut response = build_error_response(error);
                if response.status() == http::StatusCode::METHOD_NOT_ALLOWED
                    && let Ok(methods) = Route::list_methods(parts.uri.path()).join(", ").try_into()
                {
                    response.headers_mut().insert(http::header::ALLOW, methods);
                }
                return response;
            }
        };
        let id = read_request_id(&parts.headers);
        let registration = self.get_service().zip(id.as_ref()).map(|(service, id)| service.register_request(id));
        let _registration = match registration.transpose() {
            Ok(registration) => registration,
            Err(error) => {
                body.skip().await;
                return build_error_response(error);
            }
        };
        if !route.is_session_route() {
            let request = AuthorizedRequest { route, parts, body, grant, id };
            return Box::pin(self.serve_process_request(request, connection))
                .await
                .unwrap_or_else(build_error_response);
        }
        let session = match route.decode_parameter(parts.uri.path(), "{session}").and_then(|id| parse_session_id(&id)) {
            Ok(session) => session,
            Err(error) => return build_error_response(error),
        };
        let Some(service) = self.get_service() else { return build_error_response(create_not_joined_error()) };
        let admission = service.create_admission(&session);
        let mut timer = StageTimer::start_sampled();
        let response = match admission.admit_request(body.count_buffered_bytes(parts.version)).await {
            Ok(permit) => {
                timer.end_stage(Stage::Admission);
                let request = AuthorizedRequest { route, parts, body, grant, id };
                let work = pin!(self.serve_session_request(service, session.clone(), request, permit, connection));
                admission.measure_work(work).await.unwrap_or_else(build_error_response)
            }
            Err(error) if is_libsql => {
                let error = match error {
                    AdmissionError::Memory(error) => error,
                    AdmissionError::Cpu(refusal) => self.refusal_replies.get_error(refusal),
                };
                let refusal = async {
                    let body = body.read_small_body().await.ok_or_else(|| error.clone())?;
                    libsql::refuse_request(service, session.clone(), grant, route, &body, error).await
                };
                Box::pin(refusal).await.unwrap_or_else(build_error_response)
            }
            Err(error) => {
                body.skip().await;
                match error {
                    AdmissionError::Memory(error) => build_error_response(error),
                    AdmissionError::Cpu(refusal) => self.refusal_replies.build_response(refusal, is_write),
                }
            }
        };
        self.finish_session_response(&admission, &session, response, is_on_stream).await
    }

    /// As `serve_request`. Returns the body of a small success, and any other response as the error.
    pub(crate) async fn serve_transaction(&self, transaction: DecodedTransaction) -> Result<Bytes, Box<Response>> {
        let DecodedTransaction { session, grant, options, request, size_bytes } = transaction;
        let service = self.get_service().expect("a stream opens only after the process has joined");
        let (admission, mut timer) = (service.create_admission(&session), StageTimer::start_sampled());
        let context = service.create_context(session, grant, options);
        let result = match admission.admit_request(size_bytes).await {
            Ok(_permit) => {
                timer.end_stage(Stage::Admission);
                let started_at = Instant::now();
                let result = admission.measure_work(pin!(service.execute_transaction(&context, &request))).await;
                self.transaction_durations.record(started_at.elapsed());
                match result.map(Reply::into_json) {
                    Ok(json) if json.len() < MIN_CHARGED_REPLY_BYTES => return Ok(json),
                    result => result.and_then(|json| {
                        let response = build_raw_json_response(json);
                        attach_memory(&service.engine, &context.reply_memory, response, &None, false)
                            .map_err(|error| error.with_outcome(Outcome::Unknown))
                    }),
                }
            }
            Err(AdmissionError::Memory(error)) => Err(error),
            Err(AdmissionError::Cpu(refusal)) => Ok(self.refusal_replies.build_response(refusal, true)),
        };
        let response = result.unwrap_or_else(|error| {
            get_error_counter(error.code).increment(1);
            build_problem_response(&Error { is_ownership_lost: false, ..error }, true)
        });
        Err(Box::new(Box::pin(self.finish_session_response(&admission, &context.session, response, true)).await))
    }

    async fn finish_session_response(
        &self,
        admission: &RequestAdmission<'_>,
        session: &SessionId,
        mut response: Response,
        is_on_stream: bool,
    ) -> Response {
        if response.status() == http::StatusCode::TOO_MANY_REQUESTS {
            admission.wait_for_refusal_turn(is_on_stream).await;
        }
        self.visit_owner_url(session, |url| response.headers_mut().extend(url.map(|url| (OWNER, url.clone()))));
        response
    }

    pub(crate) fn visit_owner_url(&self, session: &SessionId, visit: impl FnOnce(Option<&HeaderValue>)) {
        let routes = self.get_service().map(|service| service.engine.membership.get_routes());
        visit(routes.as_ref().and_then(|routes| routes.find_owner_url(session)));
    }

    async fn serve_session_request(
        &self,
        service: &SessionService,
        session: SessionId,
        AuthorizedRequest { route, parts, body, grant, id }: AuthorizedRequest,
        mut permit: Permit,
        connection: &Connection,
    ) -> Result<Response> {
        let started_at = Instant::now();
        let options = read_request_options(&parts.headers, id)?;
        if route.is_libsql_route() {
            let body = self.read_body(service, route, &parts, connection, body, &mut permit).await?;
            if let Err(error) = reserve_parsed_memory(&body, &mut permit) {
                return Box::pin(libsql::refuse_request(service, session, grant, route, &body, error)).await;
            }
            let memory = ReplyMemory::new((&session).into());
            let backend = libsql::Backend::new(service, session, grant, options, &memory, &mut permit)?;
            let response = Box::pin(libsql::serve_request(backend, route, &body)).await?;
            return attach_memory(&service.engine, &memory, response, &connection.abort_handle, false)
                .map_err(|error| error.with_outcome(Outcome::Unknown));
        }
        let context = service.create_context(session, grant, options);
        let change_sequence = read_integer_header(&parts.headers, CHANGE_SEQUENCE)?;
        let (body, upload) = if route == Route::ImportDatabase {
            (Bytes::new(), body.into_upload().map(|upload| self.authenticate_chunks(upload, &parts, connection)))
        } else {
            let body = self.read_body(service, route, &parts, connection, body, &mut permit).await?;
            reserve_parsed_memory(&body, &mut permit)?;
            (body, None)
        };
        if context.is_forwarded() {
            negotiate_version(&parts.headers, service.engine.membership.get_routes().map.cluster_version)?;
        }
        // Freed before the wait for durability, their memory is reused while it is still in the CPU's cache.
        drop(parts.headers);
        let request = SessionRequest { route, uri: parts.uri, body, change_sequence };
        let result = session_routes::dispatch_request(service, &context, &request, upload).await;
        match route {
            _ if context.is_forwarded() => {}
            Route::Transact => self.transaction_durations.record(started_at.elapsed()),
            Route::Query => self.query_durations.record(started_at.elapsed()),
            _ => {}
        }
        // A transaction has reserved its reply already. Another write has committed, and its client must repeat it.
        let mut response = result?;
        if context.is_reply_urgent.load(std::sync::atomic::Ordering::Relaxed) {
            response.extensions_mut().insert(UrgentReply);
        }
        attach_memory(
            &service.engine,
            &context.reply_memory,
            response,
            &connection.abort_handle,
            context.is_forwarded(),
        )
        .map_err(|error| error.with_outcome(Outcome::Unknown))
    }

    async fn serve_process_request(&self, request: AuthorizedRequest, connection: &Connection) -> Result<Response> {
        let AuthorizedRequest { route, parts, body, grant, .. } = request;
        if route.is_console_route() {
            return console::serve_file(parts.uri.path());
        }
        let service = self.get_service().ok_or_else(create_not_joined_error);
        if let Some(response) = process_routes::serve_probe(route, service.clone())? {
            return Ok(response);
        }
        let service = service?;
        if route == Route::OpenStream {
            let (response, upgrade) = accept_handshake(&parts, grant)?;
            _ = connection.upgrade.set(upgrade);
            return Ok(response);
        }
        let mut permit = service.engine.resources.admission.request_memory.create_permit(grant.get_admission_key());
        let body = self.read_body(service, route, &parts, connection, body, &mut permit).await?;
        let response = process_routes::dispatch_request(service, &grant, route, &parts, &body).await?;
        attach_memory(
            &service.engine,
            &ReplyMemory::new(grant.get_admission_key()),
            response,
            &connection.abort_handle,
            false,
        )
        .map_err(|error| error.with_outcome(Outcome::Unknown))
    }

    /// Fails the upload at its first chunk after the revocation of its token.
    fn authenticate_chunks(&self, upload: Upload, parts: &Parts, connection: &Connection) -> Upload {
        let (security, parts, has_node_certificate) =
            (self.security.clone(), parts.clone(), connection.has_node_certificate);
        let authenticate =
            move |chunk| security.authorize_request(Ok(Route::ImportDatabase), &parts, has_node_certificate).and(chunk);
        Upload { chunks: upload.chunks.map(authenticate).boxed(), ..upload }
    }

    async fn read_body(
        &self,
        service: &SessionService,
        route: Route,
        parts: &Parts,
        connection: &Connection,
        body: Payload,
        permit: &mut Permit,
    ) -> Result<Bytes> {
        // A refused batch would block its outbox for ever, so the limit on clients' requests does not apply to it.
        let max_bytes = if route == Route::DeliverMessages { MAX_BATCH_BYTES } else { self.limits.max_request_bytes };
        let timer =
            TransferTimer::new(&service.engine.resources.admission.request_memory, self.limits.transfer_timeout);
        let body = body.read_bytes(max_bytes, permit, timer).await?;
        // The token may have been revoked while the body arrived.
        self.security.authorize_request(Ok(route), parts, connection.has_node_certificate).map(|_| body)
    }
}

/// The process can own slots already, so one that forwards to it must retry.
fn create_not_joined_error() -> Error {
    Error::ownership_lost("this process has not joined the cluster yet")
}

/// hyper omits the body of a reply to HEAD only over HTTP/1.1.
fn remove_body(response: Response) -> Response {
    let (mut parts, body) = response.into_parts();
    if let Some(size_bytes) = body.size_hint().exact() {
        parts.headers.insert(http::header::CONTENT_LENGTH, size_bytes.into());
    }
    Response::from_parts(parts, Body::empty())
}

//! The entry point of every HTTP request: it authorizes, applies the limits, builds the reply's headers and records metrics.

use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::AbortHandle;
use http::request::Parts;
use http::{HeaderMap, HeaderName, HeaderValue, Request};
use hyper::body::Incoming;
use metrics::{Histogram, histogram};
use parking_lot::Mutex;
use quirelog_admission::{Class, Permit, SessionKey};
use quirelog_engine::error::{Error, Outcome, Result};
use quirelog_engine::idempotency_key::parse_key_header;
use quirelog_engine::{Engine, Limits};
use quirelog_format::SessionId;
use quirelog_process::{Stage, StageTimer};
use quirelog_workflow::MAX_BATCH_BYTES;
use serde_json::json;

use super::body::{discard_body, read_body, reserve_parsed_memory, reserve_unread_body, skip_body};
use super::change_sequence::CHANGE_SEQUENCE;
use super::cluster_identity::CLUSTER_IDENTITY;
use super::forward::{ASSIGNMENT_VERSION, BOUND_SEQUENCE, IDEMPOTENCY_KEY, has_unbound_key, negotiate_version};
use super::incarnation::BoundSequence;
use super::openapi::build_document;
use super::query::check_query_names;
use super::refusal::RefusalReplies;
use super::reply::ReplyMemory;
use super::request::{parse_body, parse_session_id};
use super::response::{build_problem_response, get_error_counter};
use super::running_requests::{RequestId, RunningRequests};
use super::transfer::TransferTimer;
use super::{Response, Route, Router, SessionRequest, build_json_response, cluster, database};
use crate::security::{Security, SessionPrefix};

const OWNER: HeaderName = HeaderName::from_static("quirelog-owner");

/// What a request knows about its connection.
pub struct Connection {
    pub has_node_certificate: bool,
    /// Closes it.
    pub abort_handle: AbortHandle,
}

pub struct Service {
    /// Empty until the process has joined the cluster.
    pub router: OnceLock<Arc<Router>>,
    pub(super) limits: Limits,
    pub(super) security: Security,
    refusal_replies: RefusalReplies,
    running_requests: RunningRequests,
    transaction_durations: Histogram,
    query_durations: Histogram,
}

impl Service {
    pub fn new(limits: &Limits, security: Security) -> Self {
        Self {
            router: OnceLock::new(),
            limits: limits.clone(),
            security,
            refusal_replies: RefusalReplies::new(),
            running_requests: RunningRequests::default(),
            transaction_durations: histogram!("quirelog_request_duration_seconds", "route" => "transactions"),
            query_durations: histogram!("quirelog_request_duration_seconds", "route" => "query"),
        }
    }

    pub fn handle_request(
        &self,
        request: Request<Incoming>,
        connection: &Connection,
    ) -> impl Future<Output = Response> {
        let is_head = request.method() == http::Method::HEAD;
        let expected_identity = request.headers().get(CLUSTER_IDENTITY).cloned();
        let cluster_check = expected_identity.as_ref().map_or(Ok(()), |identity| self.check_cluster(identity));
        // The sender compares for equality, also if only one side knows the second part of the value.
        let accepted_identity = expected_identity.filter(|_| cluster_check.is_ok());
        self.serve_request(request, connection, cluster_check).map(move |mut response| {
            if let Some(identity) = accepted_identity.or_else(|| self.router.get()?.identity.find_advertised_value()) {
                response.headers_mut().insert(CLUSTER_IDENTITY, identity);
            }
            if is_head { remove_body(response) } else { response }
        })
    }

    fn check_cluster(&self, expected_identity: &HeaderValue) -> Result<()> {
        let identity = &self.require_router()?.identity;
        identity.matches(expected_identity).then_some(()).ok_or_else(|| {
            let own_identity = identity.get_value();
            Error::unavailable(format!(
                "the request is for cluster {expected_identity:?}, but this is {own_identity:?}"
            ))
        })
    }

    async fn serve_request(
        &self,
        request: Request<Incoming>,
        connection: &Connection,
        cluster_check: Result<()>,
    ) -> Response {
        let (parts, body) = request.into_parts();
        let is_forwarded = parts.headers.contains_key(ASSIGNMENT_VERSION);
        let route = Route::resolve(&parts.method, parts.uri.path());
        let is_write = route.as_ref().map_or(!parts.method.is_safe(), |route| route.is_write());
        let build_error_response = |mut error: Error| {
            get_error_counter(error.code).increment(1);
            error.is_ownership_lost &= is_forwarded;
            build_problem_response(&error, is_write)
        };
        let grant = cluster_check
            .and_then(|()| self.security.authorize_request(route, &parts, connection.has_node_certificate));
        let (route, prefix) = match grant.and_then(|grant| check_query_names(grant.0, &parts.uri).map(|()| grant)) {
            Ok(grant) => grant,
            Err(error) => {
                discard_body(body);
                let mut response = build_error_response(error);
                if response.status() == http::StatusCode::METHOD_NOT_ALLOWED
                    && let Ok(methods) = Route::list_methods(parts.uri.path()).join(", ").try_into()
                {
                    response.headers_mut().insert(http::header::ALLOW, methods);
                }
                return response;
            }
        };
        let _registration = match self.running_requests.register_request(&parts.headers) {
            Ok(registration) => registration,
            Err(error) => {
                skip_body(body).await;
                return build_error_response(error);
            }
        };
        if !route.is_session_route() {
            return Box::pin(self.serve_process_request(route, parts, body, prefix, connection))
                .await
                .unwrap_or_else(build_error_response);
        }
        let session = match route.decode_parameter(parts.uri.path(), "{session}").and_then(|id| parse_session_id(&id)) {
            Ok(session) => session,
            Err(error) => return build_error_response(error),
        };
        let router = match self.require_router() {
            Ok(router) => router,
            Err(error) => return build_error_response(error),
        };
        let (cpu, key) = (&router.engine.resources.admission.cpu, SessionKey::from(&session));
        let mut timer = StageTimer::start_sampled();
        let mut permit = router.engine.resources.admission.request_memory.create_permit(key);
        let mut response = if let Err(error) = reserve_unread_body(&body, parts.version, &mut permit) {
            skip_body(body).await;
            build_error_response(error)
        } else if let Err(refusal) = cpu.admit_request(key).await {
            drop(permit);
            skip_body(body).await;
            self.refusal_replies.build_response(refusal, is_write)
        } else {
            timer.end_stage(Stage::Admission);
            let work =
                pin!(self.serve_session_request(route, session.clone(), parts, (body, permit), prefix, connection));
            cpu.measure_work(Class::Request, key, work).await.unwrap_or_else(build_error_response)
        };
        if response.status() == http::StatusCode::TOO_MANY_REQUESTS {
            cpu.wait_for_turn(Class::Refusal, key).await;
        }
        if let Some(url) = router.engine.membership.get_routes().find_owner_url(&session) {
            response.headers_mut().insert(OWNER, url.clone());
        }
        response
    }

    async fn serve_session_request(
        &self,
        route: Route,
        session: SessionId,
        parts: Parts,
        (body, mut permit): (Incoming, Permit),
        prefix: SessionPrefix,
        connection: &Connection,
    ) -> Result<Response> {
        let started_at = Instant::now();
        let router = self.require_router()?;
        let key = SessionKey::from(&session);
        let mut request = SessionRequest {
            idempotency_key: read_or_generate_key(&parts.headers, &router.engine)?,
            session,
            route,
            uri: parts.uri,
            body: Bytes::new(),
            upload: Mutex::default(),
            reply_memory: ReplyMemory::new(key),
            bound_sequence: BoundSequence::from_header(read_integer_header(&parts.headers, BOUND_SEQUENCE)?),
            has_unbound_key: has_unbound_key(&parts.headers),
            is_key_generated: !parts.headers.contains_key(IDEMPOTENCY_KEY),
            change_sequence: read_integer_header(&parts.headers, CHANGE_SEQUENCE)?,
            id: RequestId::from_headers(&parts.headers),
        };
        if route == Route::ImportDatabase {
            if let Err(error) = database::authorize_import(&request, &prefix) {
                discard_body(body);
                return Err(error);
            }
            *request.upload.get_mut() = Some(Body::new(body));
        } else {
            request.body = self.read_body(request.route, body, &mut permit).await?;
            reserve_parsed_memory(&request.body, &mut permit)?;
        }
        let assignment_version = read_integer_header(&parts.headers, ASSIGNMENT_VERSION)?;
        let result = if let Some(version) = assignment_version {
            negotiate_version(&parts.headers, router.engine.membership.get_routes().map.cluster_version)?;
            router.serve_forwarded(&request, version).await
        } else {
            if route == Route::CloneSession {
                prefix.check_session(database::parse_clone_target(&request)?.as_str())?;
            }
            // Freed before the wait for durability, their memory is reused while it is still in the CPU's cache.
            drop(parts.headers);
            let result = router.call_session(&request).await;
            match route {
                Route::Transact => self.transaction_durations.record(started_at.elapsed()),
                Route::Query => self.query_durations.record(started_at.elapsed()),
                _ => {}
            }
            result
        };
        // A transaction has reserved its reply already. Another write has committed, and its client must repeat it.
        let result = request.reply_memory.attach_to_response(
            &router.engine,
            result?,
            &connection.abort_handle,
            assignment_version.is_some(),
        );
        result.map_err(|error| error.with_outcome(Outcome::Unknown))
    }

    async fn serve_process_request(
        &self,
        route: Route,
        parts: Parts,
        body: Incoming,
        prefix: SessionPrefix,
        connection: &Connection,
    ) -> Result<Response> {
        match route {
            Route::CheckHealth => Ok(build_json_response(&json!({"status": "ok"}))),
            Route::CheckReadiness => {
                let engine = &self.require_router()?.engine;
                engine.rollback_detector.check_readiness()?;
                engine.membership.check_readiness().map_err(Error::unavailable)?;
                Ok(build_json_response(&json!({"status": "ready"})))
            }
            Route::GetMetrics => {
                let mut response = Response::new(quirelog_process::install_metrics().render().into());
                let content_type = HeaderValue::from_static("text/plain; version=0.0.4");
                response.headers_mut().insert(http::header::CONTENT_TYPE, content_type);
                Ok(response)
            }
            Route::GetOpenapiDocument => Ok(build_json_response(&build_document())),
            Route::ArmFaultPoints if !quirelog_faults::IS_ENABLED => {
                Err(Error::not_found("this build has no fault points"))
            }
            _ => {
                let engine = &self.require_router()?.engine;
                let mut permit = engine.resources.admission.request_memory.create_permit(SessionKey::PROCESS);
                let body = self.read_body(route, body, &mut permit).await?;
                if route == Route::ArmFaultPoints {
                    quirelog_faults::arm_points(parse_body(&body)?);
                    return Ok(build_json_response(&json!({})));
                }
                let change_sequence = read_integer_header(&parts.headers, CHANGE_SEQUENCE)?;
                let response =
                    cluster::handle_request(self.require_router()?, route, &parts.uri, &body, prefix, change_sequence)
                        .await?;
                ReplyMemory::new(SessionKey::PROCESS)
                    .attach_to_response(engine, response, &connection.abort_handle, false)
                    .map_err(|error| error.with_outcome(Outcome::Unknown))
            }
        }
    }

    async fn read_body(&self, route: Route, mut body: Incoming, permit: &mut Permit) -> Result<Bytes> {
        // A refused batch would block its outbox for ever, so the limit on clients' requests does not apply to it.
        let max_bytes = if route == Route::DeliverMessages { MAX_BATCH_BYTES } else { self.limits.max_request_bytes };
        let pool = &self.require_router()?.engine.resources.admission.request_memory;
        let timer = TransferTimer::new(pool, self.limits.transfer_timeout);
        read_body(&mut body, max_bytes, permit, timer).await.inspect_err(|_| discard_body(body))
    }

    /// While refusals wait, a new connection would only add to them, so it waits too, in the kernel's queue.
    pub async fn wait_for_connection_turn(&self) {
        if let Some(router) = self.router.get() {
            router.engine.resources.admission.cpu.wait_for_turn(Class::Connection, SessionKey::PROCESS).await;
        }
    }

    fn require_router(&self) -> Result<&Arc<Router>> {
        self.router.get().ok_or_else(|| Error::unavailable("this process has not joined the cluster yet"))
    }
}

/// A generated key deduplicates the engine's own retries. It is a version 7 UUID, which the journal indexes cheaply.
fn read_or_generate_key(headers: &HeaderMap, engine: &Engine) -> Result<String> {
    let values = headers.get_all(IDEMPOTENCY_KEY).iter().map(HeaderValue::as_bytes);
    Ok(parse_key_header(values, headers.contains_key(ASSIGNMENT_VERSION))?
        .unwrap_or_else(|| quirelog_random::draw_time_ordered_uuid(engine.clock.now_ms()).to_string()))
}

/// hyper omits the body of a reply to HEAD only over HTTP/1.1.
fn remove_body(response: Response) -> Response {
    let (mut parts, body) = response.into_parts();
    if let Some(size_bytes) = body.size_hint().exact() {
        parts.headers.insert(http::header::CONTENT_LENGTH, size_bytes.into());
    }
    Response::from_parts(parts, Body::empty())
}

fn read_integer_header(headers: &HeaderMap, name: HeaderName) -> Result<Option<u64>> {
    let parse_value = |value: &HeaderValue| {
        let integer = value.to_str().ok().and_then(|text| text.parse().ok());
        integer.ok_or_else(|| Error::invalid_request(format!("{name} must be an integer")))
    };
    headers.get(&name).map(parse_value).transpose()
}

//! The requests of one stream. Each has its own task, so that one stream can use every core, and so that a step on a
//! blocking thread suspends no other.

use std::collections::HashMap;
use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{AbortHandle, AbortRegistration, Abortable, Aborted};
use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::request::Parts;
use http::{HeaderName, HeaderValue, Method, StatusCode};
use parking_lot::Mutex;
use quirelog_admission::Permit;
use quirelog_engine::cancellation::run_cancellable;
use quirelog_engine::error::{Error, Outcome, OverloadScope, Result};
use quirelog_format::SessionId;
use quirelog_process::{Stage, StageTimer};
use quirelog_stream::{ClientMessage, Delivery, MAX_REQUESTS_IN_PROGRESS, Outbox, write_json_string};
use tokio::sync::Notify;

use super::statements::StatementTable;
use super::transaction::DecodedTransaction;
use crate::body::Payload;
use crate::handler::{Connection, Handler, OWNER};
use crate::listener::MAX_HEADER_BYTES;
use crate::response::{Response, UrgentReply, build_problem_response, get_error_counter};

const REPLY_HEAD_BYTES: usize = 192;
static OWNER_NAME: HeaderName = OWNER;

pub struct Requests {
    pub handler: Arc<Handler>,
    pub outbox: Outbox,
    connection: Connection,
    authorization: Option<HeaderValue>,
    /// By id. A request leaves once its reply is in `outbox`, or once it has stopped after a cancellation.
    in_progress: Mutex<HashMap<u64, AbortHandle>>,
    became_idle: Notify,
}

/// Keeps a large reply inside the memory budget until it has been written.
struct ChargedBody {
    body: Bytes,
    _permit: Arc<Permit>,
}

impl AsRef<[u8]> for ChargedBody {
    fn as_ref(&self) -> &[u8] {
        &self.body
    }
}

impl Requests {
    pub fn new(handler: Arc<Handler>, has_node_certificate: bool, authorization: Option<HeaderValue>) -> Arc<Self> {
        Arc::new(Self {
            handler,
            outbox: Outbox::default(),
            connection: Connection::new(has_node_certificate, None),
            authorization,
            in_progress: Mutex::default(),
            became_idle: Notify::new(),
        })
    }

    /// A request that is invalid by itself gets a reply. An error ends the stream.
    pub fn start_request(
        self: &Arc<Self>,
        id: u64,
        message: &ClientMessage,
        statements: &StatementTable,
    ) -> Result<()> {
        let Some(abort_registration) = self.register_request(id, message.method != "GET")? else { return Ok(()) };
        let body = statements.build_body(message.body, message.statements.as_deref());
        let request = body.and_then(|body| Ok((self.build_parts(message)?, Payload::Stream(body))));
        match request {
            Ok((parts, payload)) => {
                let requests = self.clone();
                tokio::spawn(async move {
                    let response = Abortable::new(requests.serve_request(parts, payload), abort_registration).await;
                    requests.finish_request(id, response.ok());
                });
            }
            Err(error) => self.finish_request(id, Some(build_error_response(&error, message.method != "GET"))),
        }
        Ok(())
    }

    /// As `start_request`.
    pub fn start_transaction(self: &Arc<Self>, id: u64, transaction: DecodedTransaction) -> Result<()> {
        let Some(abort_registration) = self.register_request(id, true)? else { return Ok(()) };
        let (requests, mut timer, mut dispatch_timer) =
            (self.clone(), StageTimer::start_sampled(), StageTimer::start_sampled());
        tokio::spawn(async move {
            dispatch_timer.end_stage(Stage::Dispatch);
            let session = transaction.session.clone();
            let reply = pin!(requests.handler.serve_transaction(transaction));
            match Abortable::new(AssertUnwindSafe(reply).catch_unwind(), abort_registration).await {
                Ok(Ok(Ok(json))) => requests.finish_transaction(id, &session, &json),
                Ok(Ok(Err(response))) => requests.finish_request(id, Some(*response)),
                Ok(Err(_)) => requests.finish_request(id, Some(build_panic_response(true))),
                Err(Aborted) => requests.finish_request(id, None),
            }
            timer.end_stage(Stage::Request);
        });
        Ok(())
    }

    /// Returns `None` after it has refused the request.
    fn register_request(&self, id: u64, is_write: bool) -> Result<Option<AbortRegistration>> {
        let (abort_handle, abort_registration) = AbortHandle::new_pair();
        let mut in_progress = self.in_progress.lock();
        if in_progress.insert(id, abort_handle).inspect(AbortHandle::abort).is_some() {
            return Err(Error::invalid_request(format!("request id {id} is already in use")));
        }
        if in_progress.len() <= MAX_REQUESTS_IN_PROGRESS {
            return Ok(Some(abort_registration));
        }
        drop(in_progress);
        let detail = format!("a stream can have {MAX_REQUESTS_IN_PROGRESS} requests in progress");
        let response = build_error_response(&Error::overloaded(OverloadScope::Process, detail), is_write);
        self.finish_request(id, Some(response));
        Ok(None)
    }

    pub fn cancel_request(&self, id: u64) {
        self.in_progress.lock().get(&id).inspect(|request| request.abort());
        self.outbox.cancel_reply(id);
    }

    pub fn cancel_all(&self) {
        self.in_progress.lock().values().for_each(AbortHandle::abort);
    }

    pub fn is_idle(&self) -> bool {
        self.in_progress.lock().is_empty()
    }

    pub async fn wait_until_idle(&self) {
        while !self.is_idle() {
            self.became_idle.notified().await;
        }
    }

    /// Returns a request that has only the stream's credentials.
    pub fn create_parts(&self) -> Parts {
        let (mut parts, ()) = http::Request::new(()).into_parts();
        parts.headers.extend(self.authorization.clone().map(|value| (AUTHORIZATION, value)));
        parts
    }

    fn build_parts(&self, ClientMessage { method, path, headers, .. }: &ClientMessage) -> Result<Parts> {
        let header_bytes: usize = headers.0.iter().map(|(name, value)| name.len() + value.len()).sum();
        if method.len() + path.len() + header_bytes > MAX_HEADER_BYTES as usize {
            return Err(Error::limit_exceeded(format!("the path and headers exceed {MAX_HEADER_BYTES} bytes")));
        }
        let mut parts = self.create_parts();
        let parsed_method = method.parse().ok().filter(|method| method != Method::HEAD);
        parts.method = parsed_method.ok_or_else(|| Error::invalid_request(format!("invalid method {method:?}")))?;
        let uri = path.parse().ok().filter(|_| path.starts_with("/v1/"));
        parts.uri = uri.ok_or_else(|| {
            Error::invalid_request(format!("path {path:?} must start with /v1/ and be percent-encoded"))
        })?;
        for (name, value) in &headers.0 {
            // HTTP drops the whitespace around a value, and an idempotency key must be the same on both transports.
            let header =
                name.parse::<HeaderName>().ok().zip(HeaderValue::from_bytes(value.trim_ascii().as_bytes()).ok());
            let header = header.filter(|(name, _)| name != AUTHORIZATION);
            if header.is_none_or(|(name, value)| parts.headers.try_append(name, value).is_err()) {
                return Err(Error::invalid_request(format!("header {name:?} or its value is not valid on a stream")));
            }
        }
        Ok(parts)
    }

    async fn serve_request(self: &Arc<Self>, parts: Parts, payload: Payload) -> Response {
        let is_write = !parts.method.is_safe();
        let response = if crate::route::is_cancellable(parts.uri.path()) {
            let requests = self.clone();
            let query =
                async move { requests.handler.serve_request(parts, payload, &requests.connection, Ok(())).await };
            run_cancellable(Box::pin(query)).left_future()
        } else {
            self.handler.serve_request(parts, payload, &self.connection, Ok(())).right_future()
        };
        AssertUnwindSafe(response).catch_unwind().await.unwrap_or_else(|_| build_panic_response(is_write))
    }

    fn finish_transaction(&self, id: u64, session: &SessionId, json: &[u8]) {
        let mut text = Vec::with_capacity(REPLY_HEAD_BYTES + json.len());
        self.handler.visit_owner_url(session, |url| {
            write_reply_head(&mut text, id, StatusCode::OK, url.map(|url| (&OWNER_NAME, url)).into_iter());
        });
        text.extend_from_slice(json);
        self.outbox.push_message(&text, Bytes::new(), Delivery::Reply(id));
        self.finish_request(id, None);
    }

    /// A cancelled request has no `response`.
    fn finish_request(&self, id: u64, response: Option<Response>) {
        if let Some(response) = response {
            let is_urgent = response.extensions().get::<UrgentReply>().is_some();
            let (head, body) = encode_reply(id, response);
            self.outbox.push_message(&head, body, Delivery::Reply(id));
            if is_urgent {
                self.outbox.expedite_messages();
            }
        }
        let mut in_progress = self.in_progress.lock();
        in_progress.remove(&id);
        if in_progress.is_empty() {
            self.became_idle.notify_one();
        }
    }
}

/// Over HTTP a panic closes the connection, but here that would fail every other request too.
fn build_panic_response(is_write: bool) -> Response {
    build_error_response(&Error::internal("the request panicked").with_outcome(Outcome::Unknown), is_write)
}

fn build_error_response(error: &Error, is_write: bool) -> Response {
    get_error_counter(error.code).increment(1);
    build_problem_response(error, is_write)
}

/// Returns the reply's text up to its body, and the body.
fn encode_reply(id: u64, response: Response) -> (Vec<u8>, Bytes) {
    let (mut parts, body) = response.into_parts();
    let mut head = Vec::with_capacity(REPLY_HEAD_BYTES);
    write_reply_head(&mut head, id, parts.status, parts.headers.iter().filter(|(name, _)| *name != CONTENT_TYPE));
    let body = axum::body::to_bytes(body, usize::MAX).now_or_never().and_then(Result::ok);
    let body = body.expect("`Route::check_stream_support` refuses the routes with a streamed reply");
    match parts.extensions.remove::<Arc<Permit>>() {
        Some(permit) => (head, Bytes::from_owner(ChargedBody { body, _permit: permit })),
        None => (head, body),
    }
}

fn write_reply_head<'a>(
    text: &mut Vec<u8>,
    id: u64,
    status: StatusCode,
    headers: impl Iterator<Item = (&'a HeaderName, &'a HeaderValue)>,
) {
    text.extend_from_slice(br#"{"type":"reply","id":"#);
    serde_json::to_writer(&mut *text, &id).expect("writing to a vector cannot fail");
    text.extend_from_slice(br#","status":"#);
    text.extend_from_slice(status.as_str().as_bytes());
    text.extend_from_slice(br#","headers":{"#);
    for (index, (name, value)) in headers.enumerate() {
        text.extend((index > 0).then_some(b','));
        write_json_string(text, name.as_str());
        text.push(b':');
        write_json_string(text, &String::from_utf8_lossy(value.as_bytes()));
    }
    text.extend_from_slice(br#"},"body":"#);
}

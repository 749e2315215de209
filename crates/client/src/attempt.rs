//! One attempt of a request, on the endpoint's stream or over HTTP, and its reply in a form that both share.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use quirelog_api::sql::{StatementResult, StepReply};
use quirelog_stream::Scanner;
use reqwest::{RequestBuilder, Response};
use serde::de::DeserializeOwned;

use crate::client::Failure;
use crate::endpoint::Endpoint;
use crate::parameter::StatementsBody;
use crate::router::Router;
use crate::stream::{PendingReply, StreamEnd};
use crate::throttle::OverloadScope;
use crate::{Error, Outcome, Problem, Request, TransportError};

#[derive(Clone, Copy)]
pub(crate) struct Attempt<'a> {
    pub request: &'a Request,
    /// Takes the place of the request's body, so that a stream can use registered statements.
    pub statements: Option<&'a StatementsBody<'a>>,
    pub sequence_header: Option<(&'static str, u64)>,
    pub id_header: Option<(&'static str, &'a str)>,
}

pub(crate) struct Reply {
    pub head: ReplyHead,
    pub body: ReplyBody,
}

#[derive(Default)]
pub(crate) struct ReplyHead {
    pub status: u16,
    pub owner_url: Option<String>,
    /// Set if admission control has refused the request.
    pub overload_scope: Option<OverloadScope>,
    /// The session's current sequence, if the attempt was refused for an outdated one.
    pub current_sequence: Option<u64>,
    pub retry_after: Duration,
}

pub(crate) enum ReplyBody {
    /// Not read yet.
    Http(Box<Response>),
    Stream(Bytes),
}

impl ReplyHead {
    pub fn parse<'a>(status: u16, get_header: impl Fn(&str) -> Option<&'a str>) -> Self {
        let parse_header = |name| get_header(name).and_then(|text| text.parse().ok());
        Self {
            status,
            owner_url: get_header("quirelog-owner").map(String::from),
            overload_scope: match get_header("quirelog-overload-scope") {
                Some("process") => Some(OverloadScope::Process),
                Some("shard") => Some(OverloadScope::Shard),
                Some("session") => Some(OverloadScope::Session),
                _ => None,
            },
            current_sequence: parse_header(crate::binding::BOUND_SEQUENCE),
            retry_after: Duration::from_secs(parse_header("retry-after").unwrap_or(0)),
        }
    }
}

impl ReplyBody {
    pub async fn parse_json<T: DeserializeOwned>(self) -> Result<T, Error> {
        match self {
            Self::Http(response) => Ok(Box::pin(response.json()).await?),
            Self::Stream(json) => serde_json::from_slice(&json).map_err(|error| Error::Transport {
                source: TransportError::InvalidReply(error),
                outcome: Outcome::Unknown,
            }),
        }
    }

    pub async fn parse_step_reply(self) -> Result<StepReply, Error> {
        if let Self::Stream(json) = &self
            && let Some(reply) = str::from_utf8(json).ok().and_then(|json| Scanner::new(json).read_all(scan_step_reply))
        {
            return Ok(reply);
        }
        self.parse_json().await
    }

    pub fn into_response(self) -> Response {
        match self {
            Self::Http(response) => *response,
            Self::Stream(json) => http::Response::new(json).into(),
        }
    }
}

/// Reads the reply to statements that have no columns, as most writes.
fn scan_step_reply(scanner: &mut Scanner<'_>) -> Option<StepReply> {
    scanner.skip_literal(r#"{"lsn":"#)?;
    let lsn = scanner.read_unsigned()?;
    scanner.skip_literal(r#","results":"#)?;
    let results = scanner.read_list(|scanner| {
        scanner.skip_literal(r#"{"columns":[],"rows":[],"changes":"#)?;
        let changes = scanner.read_unsigned()?;
        scanner.skip_literal("}").map(|()| StatementResult { changes, ..StatementResult::default() })
    })?;
    let timeline = scanner.skip_literal(r#","timeline":"#).map_or(Some(0), |()| scanner.read_unsigned())?;
    scanner.skip_literal("}").map(|()| StepReply { lsn, timeline, results })
}

impl Attempt<'_> {
    /// Uses HTTP where the stream is not open or does not suit the request.
    pub async fn send(
        self,
        router: &Arc<Router>,
        endpoint: &Arc<Endpoint>,
        timeout: Option<Duration>,
    ) -> Result<Reply, Failure> {
        if self.suits_stream(endpoint)
            && let Some(stream) = endpoint.stream_slot.get_or_open_stream(router, endpoint).await
            && let Some(pending_reply) = stream.send_request(&self)
        {
            return wait_for_reply(pending_reply, endpoint, timeout).await;
        }
        self.send_over_http(router, endpoint, timeout, |builder| builder).boxed().await
    }

    fn suits_stream(self, endpoint: &Endpoint) -> bool {
        let Request { path, is_long_running, .. } = self.request;
        // HTTP encodes any other byte of a path, and a copy of a long-running attempt must be able to reach another process
        // behind a load balancer.
        path.starts_with("/v1/")
            && path.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"/%-_.~?&=".contains(&byte))
            && !(*is_long_running && endpoint.may_be_load_balancer())
    }

    pub async fn send_over_http(
        self,
        router: &Router,
        endpoint: &Endpoint,
        timeout: Option<Duration>,
        configure: impl FnOnce(RequestBuilder) -> RequestBuilder,
    ) -> Result<Reply, Failure> {
        let pool = if self.request.is_long_running {
            router.pools.exclusive.clone()
        } else {
            endpoint.get_shared_pool().await
        };
        let builder = router.add_headers(self.build_http_request(&pool, &endpoint.url));
        let builder = timeout.into_iter().fold(builder, RequestBuilder::timeout);
        let response = configure(builder).send().await.inspect_err(|error| {
            // A step that is slower than the attempt's timeout says nothing about the process.
            if error.is_connect() || !(error.is_timeout() || error.is_builder()) {
                endpoint.mark_suspected();
            }
        })?;
        if !router.verify_reply(endpoint, &response) {
            let detail = format!(
                "{} leads to another cluster than this client's; a replaced cluster needs a new client",
                endpoint.url
            );
            let outcome = response.json::<Problem>().await.ok().and_then(|problem| problem.outcome);
            return Err(Error::create_unavailable(detail, outcome.unwrap_or(Outcome::Unknown)).into());
        }
        let head = ReplyHead::parse(response.status().as_u16(), |name| response.headers().get(name)?.to_str().ok());
        Ok(Reply { head, body: ReplyBody::Http(Box::new(response)) })
    }

    fn build_http_request(self, pool: &reqwest::Client, url: &str) -> RequestBuilder {
        let request = self.request;
        let mut builder = pool.request(request.method.clone(), [url, &request.path].concat());
        let key = request.idempotency_key.as_deref().map(|key| ("idempotency-key", key));
        for (name, value) in key.into_iter().chain(self.id_header) {
            // The conversion from a string refuses everything beyond ASCII.
            builder = builder.header(name, value.as_bytes());
        }
        if let Some((name, sequence)) = self.sequence_header {
            builder = builder.header(name, sequence);
        }
        match (self.statements, &request.raw_body, &request.body) {
            (Some(body), ..) => builder.json(body),
            (None, Some(raw_body), _) => builder.json(raw_body),
            (None, None, Some(body)) => builder.json(body),
            (None, None, None) => builder,
        }
    }
}

async fn wait_for_reply(
    pending_reply: PendingReply<'_>,
    endpoint: &Endpoint,
    timeout: Option<Duration>,
) -> Result<Reply, Failure> {
    let result = match timeout {
        Some(timeout) => tokio::time::timeout(timeout, pending_reply.wait()).await.map_err(|_| {
            let source = TransportError::StreamTimeout { url: endpoint.url.clone(), timeout };
            Error::Transport { source, outcome: Outcome::Unknown }
        })?,
        None => pending_reply.wait().await,
    };
    result.map_err(|StreamEnd { cause, outcome }| {
        if outcome == Outcome::Unknown {
            endpoint.mark_suspected();
        }
        Error::Transport { source: TransportError::StreamEnded { url: endpoint.url.clone(), cause }, outcome }.into()
    })
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// Each text that differs from `text` by one inserted, replaced or removed character.
    pub fn list_mutations(text: &str) -> impl Iterator<Item = String> {
        text.char_indices().flat_map(move |(offset, character)| {
            let insertions = ["", "0", "9", "-", ".", "e", ",", "\"", "\\", "[", "]", "{", "}", " ", "\n"].into_iter();
            insertions.flat_map(move |inserted| {
                [offset, offset + character.len_utf8()].map(|end| [&text[..offset], inserted, &text[end..]].concat())
            })
        })
    }

    #[test]
    fn scanned_step_reply_equals_that_of_serde_json() {
        let result = r#"{"columns":[],"rows":[],"changes":10}"#;
        for timeline in ["", r#","timeline":18446744073709551615"#] {
            let mut accepted_count = 0;
            for text in list_mutations(&format!(r#"{{"lsn":20,"results":[{result},{result}]{timeline}}}"#)) {
                let Some(reply) = Scanner::new(&text).read_all(scan_step_reply) else { continue };
                assert_eq!(serde_json::from_str(&text).ok(), Some(reply), "{text}");
                accepted_count += 1;
            }
            assert!(accepted_count > 100, "{accepted_count} variants were accepted");
        }
    }
}

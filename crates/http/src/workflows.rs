//! The routes for workflows, and the messages that their sessions exchange.

use std::time::Duration;

use futures::future::BoxFuture;
use http::Method;
use quirelog_engine::error::{Error, Result};
use quirelog_format::SessionId;
use quirelog_workflow::{MessageBatch, PageRange, Peer, SessionWorkflows, Status};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::request::parse_body;
use crate::{Response, Route, Router, SessionRequest, build_json_response};

/// Long enough for a workflow without slow compensation, so that the reply usually shows it as cancelled.
const DEFAULT_CANCEL_WAIT_MS: u64 = 1_000;

#[derive(Deserialize, schemars::JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct StartBody<'a> {
    name: String,
    #[serde(borrow)]
    input: Option<&'a RawValue>,
}

impl StartBody<'_> {
    fn get_input(&self) -> &str {
        self.input.map_or("null", RawValue::get)
    }
}

#[derive(Deserialize, schemars::JsonSchema)]
pub struct Parameters {
    wait_ms: Option<u64>,
    #[serde(default)]
    force: bool,
    status: Option<Status>,
    #[serde(default)]
    name: String,
    cursor: Option<String>,
    limit: Option<u32>,
}

/// Serves a workflow route on the session's owner.
pub async fn handle_request(router: &Router, request: &SessionRequest) -> Result<Response> {
    let Parameters { wait_ms, force, status, name, cursor, limit } = request.parse_query()?;
    let workflows = SessionWorkflows {
        runtime: &router.workflows,
        target: request.get_target(),
        has_unbound_key: request.has_unbound_key,
    };
    let range = PageRange { cursor: cursor.as_deref().unwrap_or_default(), limit };
    let get_wait_timeout = |default_ms| Duration::from_millis(wait_ms.unwrap_or(default_ms));
    let (key, decode_id) = (&request.idempotency_key, || request.decode_parameter("{id}"));
    let workflow = match request.route {
        Route::StartWorkflow => {
            let start: StartBody = request.parse_body()?;
            let (name, input) = (&start.name, start.get_input());
            let validation = router.peers.validate_start(name, input, &request.body).await;
            workflows.start_workflow(&decode_id()?, name, input, key, validation, get_wait_timeout(0)).await?
        }
        Route::GetWorkflow => workflows.get_workflow(&decode_id()?, get_wait_timeout(0)).await?,
        Route::SignalWorkflow => {
            let payload = if request.body.is_empty() { "null" } else { request.parse_body::<&RawValue>()?.get() };
            let request_id = request.id.as_ref().and_then(|id| id.get_text());
            workflows.send_signal(&decode_id()?, &request.decode_parameter("{name}")?, payload, key, request_id).await?
        }
        Route::CancelWorkflow => {
            workflows.cancel_workflow(&decode_id()?, force, key, get_wait_timeout(DEFAULT_CANCEL_WAIT_MS)).await?
        }
        Route::ResumeWorkflow => workflows.resume_workflow(&decode_id()?, key).await?,
        Route::RetryWorkflow => workflows.retry_workflow(&decode_id()?, key, get_wait_timeout(0)).await?,
        Route::ListWorkflows => return Ok(build_json_response(&workflows.list_workflows(status, &name, range).await?)),
        Route::ListWorkflowJournal => {
            return Ok(build_json_response(&workflows.get_journal(&decode_id()?, range).await?));
        }
        Route::DeliverMessages => {
            router.workflows.receive_messages(&request.session, &request.parse_body()?).await?;
            return Ok(build_json_response(&()));
        }
        route => return Err(route.reject_dispatch()),
    };
    Ok(build_json_response(&workflow))
}

/// Tells another process whether this one's code accepts a start.
pub fn validate_start(router: &Router, body: &[u8]) -> Result<Response> {
    let start: StartBody = parse_body(body)?;
    router.registry.validate_start(&start.name, start.get_input()).map_err(Error::invalid_request)?;
    Ok(build_json_response(&()))
}

impl Peer for Router {
    fn send_messages<'a>(&'a self, target: &'a SessionId, batch: &'a MessageBatch) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            // This fails at once if another process owns the target. Only then is the batch encoded.
            match self.workflows.receive_messages(target, batch).await {
                Err(error) if error.is_ownership_lost => {}
                result => return result,
            }
            let body = serde_json::to_vec(batch).expect("messages serialize to JSON").into();
            let request =
                SessionRequest::new(target.clone(), Method::POST, &["workflow-messages"], batch.origin.clone(), body)?;
            self.call_session(&request).await.map(drop)
        })
    }
}

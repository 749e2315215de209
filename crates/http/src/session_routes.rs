//! The routes under `/v1/sessions/{session}`: from a request to a call of the service, and from the arguments of a
//! forwarded call back to a request.

use axum::body::Body;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use http::{HeaderValue, Method, Uri};
use quirelog_api::EmptyRequest;
use quirelog_engine::error::{Error, Result};
use quirelog_format::SessionId;
use quirelog_service::{
    Export, InteractiveBody, Maintenance, OwnerRequest, Reply, RequestContext, SessionService, StatementRequest,
    Statements, Upload, parse_json,
};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;

use crate::body::convert_to_body;
use crate::query::{check_query_names, parse_query};
use crate::response::{Response, build_json_response, build_raw_json_response};
use crate::route::{Route, SESSIONS_PREFIX, encode_segment};

pub struct SessionRequest {
    pub route: Route,
    pub uri: Uri,
    /// Empty for an import, whose body is an `Upload`.
    pub body: Bytes,
    pub change_sequence: Option<u64>,
}

impl SessionRequest {
    fn decode_statements(&self) -> Result<StatementRequest> {
        Ok(StatementRequest { statements: Statements::from_json(self.body.clone()), options: parse_query(&self.uri)? })
    }

    /// Returns the default value for an empty body.
    fn parse_optional_body<T: DeserializeOwned + Default>(&self) -> Result<T> {
        if self.body.trim_ascii().is_empty() { Ok(T::default()) } else { parse_json(&self.body) }
    }

    fn check_no_fields(&self) -> Result<()> {
        self.parse_optional_body::<EmptyRequest>().map(drop)
    }
}

/// Serves `/v1/sessions/{session}/{segments}?{query}` without a connection, and returns the body of the reply.
pub async fn call_session_route(
    service: &SessionService,
    context: &RequestContext,
    method: &Method,
    segments: &[&str],
    query: &str,
    body: Bytes,
) -> Result<Bytes> {
    let segments = [context.session.as_str()].into_iter().chain(segments.iter().copied());
    let path = segments.map(encode_segment).collect::<Vec<_>>().join("/");
    let uri = Uri::try_from(format!("{SESSIONS_PREFIX}{path}?{query}"))
        .map_err(|error| Error::invalid_request(format!("invalid path or query: {error}")))?;
    let route = Route::resolve(method, uri.path())?;
    check_query_names(route, &uri)?;
    let request = SessionRequest { route, uri, body, change_sequence: None };
    let response = dispatch_request(service, context, &request, None).await?;
    let body = axum::body::to_bytes(response.into_body(), usize::MAX).await;
    body.map_err(|error| Error::unavailable(format!("cannot read the reply: {error}")))
}

pub async fn dispatch_request(
    service: &SessionService,
    context: &RequestContext,
    request: &SessionRequest,
    upload: Option<Upload>,
) -> Result<Response> {
    if request.route != Route::Transact {
        return dispatch_boxed(service, context, request, upload).await;
    }
    let reply = service.execute_transaction(context, &request.decode_statements()?).await?;
    Ok(build_raw_json_response(reply.into_json()))
}

/// Each call is boxed by itself, which keeps the future of a transaction small.
fn dispatch_boxed<'a>(
    service: &'a SessionService,
    context: &'a RequestContext,
    request: &'a SessionRequest,
    upload: Option<Upload>,
) -> BoxFuture<'a, Result<Response>> {
    let SessionRequest { route, uri, body, change_sequence } = request;
    let decode = move |placeholder| route.decode_parameter(uri.path(), placeholder);
    let run_maintenance = |maintenance| {
        encode_reply(async move {
            request.check_no_fields()?;
            service.run_maintenance(context, maintenance).await
        })
    };
    match route {
        Route::Query => {
            encode_reply(async move { service.execute_query(context, &request.decode_statements()?).await })
        }
        Route::TransactInteractively | Route::QueryInteractively => encode_reply(async move {
            let body = InteractiveBody { json: body.clone(), is_read_only: *route == Route::QueryInteractively };
            service.execute_interactive(context, &body).await
        }),
        Route::ListJournal => encode_reply(async move { service.list_journal(context, &parse_query(uri)?).await }),
        Route::StartWorkflow => encode_reply(async move {
            service.start_workflow(context, &decode("{id}")?, &parse_json(body)?, &parse_query(uri)?).await
        }),
        Route::GetWorkflow => {
            encode_reply(async move { service.get_workflow(context, &decode("{id}")?, &parse_query(uri)?).await })
        }
        Route::SignalWorkflow => encode_reply(async move {
            let payload = if body.is_empty() { RawValue::NULL } else { parse_json(body)? };
            service.signal_workflow(context, &decode("{id}")?, &decode("{name}")?, payload).await
        }),
        Route::CancelWorkflow => {
            encode_reply(async move { service.cancel_workflow(context, &decode("{id}")?, &parse_query(uri)?).await })
        }
        Route::ResumeWorkflow => encode_reply(async move { service.resume_workflow(context, &decode("{id}")?).await }),
        Route::RetryWorkflow => {
            encode_reply(async move { service.retry_workflow(context, &decode("{id}")?, &parse_query(uri)?).await })
        }
        Route::RetryWorkflowNow => {
            encode_reply(async move { service.retry_workflow_now(context, &decode("{id}")?, &parse_query(uri)?).await })
        }
        Route::ListWorkflowChildren => {
            encode_reply(
                async move { service.list_workflow_children(context, &decode("{id}")?, &parse_query(uri)?).await },
            )
        }
        Route::GetWorkflowTree => {
            encode_value(async move { service.get_workflow_tree(context, &decode("{id}")?, &parse_query(uri)?).await })
        }
        Route::ListWorkflows => encode_reply(async move { service.list_workflows(context, &parse_query(uri)?).await }),
        Route::ListWorkflowJournal => {
            encode_reply(
                async move { service.list_workflow_journal(context, &decode("{id}")?, &parse_query(uri)?).await },
            )
        }
        Route::DeliverMessages => {
            encode_reply(async move { service.deliver_messages(context, &parse_json(body)?).await })
        }
        Route::GetSequence => encode_value(service.get_sequence(context)),
        Route::CreateSnapshot => {
            encode_value(async move { service.create_snapshot(context, &request.parse_optional_body()?, body).await })
        }
        Route::ListSnapshots => encode_value(service.list_snapshots(context)),
        Route::QuerySnapshot => encode_reply(async move {
            service.query_snapshot(context, &decode("{snapshot_id}")?, &Statements::from_json(body.clone())).await
        }),
        Route::ReleaseSnapshot => {
            encode_value(async move { service.release_snapshot(context, &decode("{snapshot_id}")?).await })
        }
        Route::ImportDatabase => encode_reply(async move {
            let upload = upload.ok_or_else(|| Error::invalid_request("an import needs a body"))?;
            service.import_database(context, upload, &parse_query(uri)?).await
        }),
        Route::ExportDatabase => {
            service.export_database(context).map(|export| export.map(build_export_response)).boxed()
        }
        Route::CloneSession => encode_reply(async move { service.clone_session(context, &parse_json(body)?).await }),
        Route::CopyDatabase => encode_reply(async move { service.copy_database(context, &parse_json(body)?).await }),
        Route::RestoreSession => {
            encode_reply(async move { service.restore_session(context, &parse_json(body)?).await })
        }
        Route::GetHeldWork => encode_reply(service.get_held_work(context)),
        Route::ReleaseSessionWorkflows => {
            encode_reply(
                async move { service.release_session_workflows(context, &request.parse_optional_body()?).await },
            )
        }
        Route::MigrateSession => encode_reply(async move {
            request.check_no_fields()?;
            service.migrate_session(context).await
        }),
        Route::CheckpointSession => run_maintenance(Maintenance::Checkpoint),
        Route::PromoteSession => run_maintenance(Maintenance::Promote),
        Route::OffloadSession => run_maintenance(Maintenance::Offload),
        Route::CompactSession => run_maintenance(Maintenance::Compact),
        Route::CleanUpSession => run_maintenance(Maintenance::Cleanup),
        Route::VacuumSession => run_maintenance(Maintenance::Vacuum),
        Route::VerifySession => encode_reply(async move {
            request.check_no_fields()?;
            service.verify_session(context).await
        }),
        Route::PurgeSession => encode_value(service.purge_session(context)),
        Route::MoveSession => {
            encode_value(async move { service.move_session(context, *change_sequence, parse_json(body)?).await })
        }
        Route::GetSession => encode_reply(service.get_session_status(context)),
        Route::DeleteSession => encode_reply(async move {
            request.check_no_fields()?;
            service.delete_session(context).await
        }),
        _ => std::future::ready(Err(route.reject_dispatch())).boxed(),
    }
}

fn encode_reply<'a, T: Serialize + DeserializeOwned>(
    call: impl Future<Output = Result<Reply<T>>> + Send + 'a,
) -> BoxFuture<'a, Result<Response>> {
    call.map(|reply| Ok(build_raw_json_response(reply?.into_json()))).boxed()
}

fn encode_value<'a, T: Serialize>(
    call: impl Future<Output = Result<T>> + Send + 'a,
) -> BoxFuture<'a, Result<Response>> {
    call.map(|value| Ok(build_json_response(&value?))).boxed()
}

fn build_export_response(Export { lsn, size_bytes, chunks }: Export) -> Response {
    let mut response = Response::new(Body::from_stream(chunks));
    let headers = response.headers_mut();
    headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/vnd.sqlite3"));
    headers.insert(CONTENT_LENGTH, size_bytes.into());
    // A proxy may remove or recompute `Content-Length`.
    headers.insert("quirelog-size-bytes", size_bytes.into());
    headers.insert("quirelog-lsn", lsn.into());
    response
}

/// The inverse of `dispatch_request`. Returns the route, the path with its query, and the body.
pub fn encode_request(session: &SessionId, request: OwnerRequest<'_>) -> Result<(Route, String, Body)> {
    use OwnerRequest::*;
    let (route, session) = (Route::from(request.get_operation()), session.as_str());
    let path = match request {
        SignalWorkflow { id, name, .. } => route.format_path(&[session, id, name]),
        StartWorkflow { id, .. }
        | GetWorkflow { id, .. }
        | CancelWorkflow { id, .. }
        | ResumeWorkflow { id }
        | RetryWorkflow { id, .. }
        | RetryWorkflowNow { id, .. }
        | ListWorkflowChildren { id, .. }
        | ListWorkflowJournal { id, .. } => route.format_path(&[session, id]),
        _ => route.format_path(&[session]),
    };
    let (query, body) = match request {
        Transact(request) | Query(request) => {
            (encode_query(&request.options), request.statements.encode_json()?.into())
        }
        Interactive(body) => (String::new(), body.json.clone().into()),
        StartWorkflow { workflow, options, .. } => (encode_query(options), encode_body(workflow)),
        SignalWorkflow { payload, .. } => (String::new(), encode_body(payload)),
        GetWorkflow { options, .. } => (encode_query(options), Body::empty()),
        ListWorkflowChildren { options, .. } => (encode_query(options), Body::empty()),
        RetryWorkflow { options, .. } | RetryWorkflowNow { options, .. } => (encode_query(options), Body::empty()),
        CancelWorkflow { options, .. } => (encode_query(options), Body::empty()),
        ListJournal(options) | ListWorkflowJournal { options, .. } => (encode_query(options), Body::empty()),
        ListWorkflows(options) => (encode_query(options), Body::empty()),
        DeliverMessages(batch) => (String::new(), encode_body(batch)),
        CopyDatabase(source) => (String::new(), encode_body(source)),
        ImportDatabase { upload, options } => (encode_query(options), convert_to_body(upload.take_upload()?)),
        RestoreSession(options) => (String::new(), encode_body(options)),
        ReleaseSessionWorkflows(choices) => (String::new(), encode_body(choices)),
        ResumeWorkflow { .. }
        | GetHeldWork
        | MigrateSession
        | RunMaintenance(_)
        | VerifySession
        | GetSession
        | DeleteSession => (String::new(), Body::empty()),
    };
    Ok((route, if query.is_empty() { path } else { format!("{path}?{query}") }, body))
}

fn encode_query(options: &impl Serialize) -> String {
    serde_urlencoded::to_string(options).expect("options have only scalar fields")
}

pub fn encode_body(value: &(impl Serialize + ?Sized)) -> Body {
    serde_json::to_vec(value).expect("request types serialize to JSON").into()
}

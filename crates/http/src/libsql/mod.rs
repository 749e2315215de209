//! libSQL's Hrana protocol, as JSON over HTTP. `docs/libsql.md` describes it for users.
//!
//! The process that receives a request interprets it, and calls the service as a client would. It keeps nothing between
//! requests: `state` travels in the baton. `step` classifies a statement, `batch` groups statements into calls of `backend`,
//! and `output` encodes their results.

mod backend;
mod batch;
mod error;
mod output;
#[cfg(test)]
mod parser_fuzz;
mod path;
mod request;
mod state;
mod step;

use std::collections::BTreeMap;

pub use backend::Backend;
use batch::BatchRunner;
use error::HranaError;
use http::HeaderValue;
use http::header::CONTENT_TYPE;
use output::{Output, StepOutcome, StepResult};
pub use path::normalize_uri;
use quirelog_api::sql::text::split_script;
use quirelog_engine::error::{Error, Result};
use quirelog_format::SessionId;
use quirelog_service::{Grant, ReplyMemory, RequestOptions, SessionService, parse_json};
use request::{Batch, CursorBody, PipelineBody, RequestKind, StreamRequest};
use serde_json::json;
use state::{ConnectionState, MAX_STORED_SQL_BYTES, MAX_STORED_SQL_COUNT, StreamState};
use step::{Step, StepKind};

use crate::body::MAX_SMALL_BODY_BYTES;
use crate::response::{Response, build_encoded_problem_response, build_json_response};
use crate::route::Route;

const MAX_SCRIPT_STATEMENT_COUNT: usize = 100_000;
/// A statement of a script as a step, as a statement for the service, and as a result. The request's permit covers only its text.
const SCRIPT_STATEMENT_BYTES: usize = 512;

type HranaResult<T> = std::result::Result<T, HranaError>;

pub async fn serve_request(backend: Backend<'_>, route: Route, body: &[u8]) -> Result<Response> {
    match route {
        Route::ExecuteLibsqlPipeline | Route::ExecuteLibsqlV2Pipeline => {
            serve_pipeline(backend, parse_json(body)?).await
        }
        Route::ExecuteLibsqlCursor => serve_cursor(backend, parse_json(body)?).await,
        _ => Ok(build_json_response(&json!({}))),
    }
}

/// Returns `error`, unless the request is small and either continues a transaction or needs no call of the service. Its
/// statements then fail with `error`, and its `ROLLBACK` has its usual result.
pub async fn refuse_request(
    service: &SessionService,
    session: SessionId,
    grant: Grant,
    route: Route,
    body: &[u8],
    error: Error,
) -> Result<Response> {
    if body.len() as u64 > MAX_SMALL_BODY_BYTES || body.is_empty() {
        return Err(error);
    }
    let mut permit = service.engine.resources.admission.request_memory.create_permit((&session).into());
    let memory = ReplyMemory::new((&session).into());
    service.create_admission(&session).wait_for_refusal_turn(false).await;
    let mut backend = Backend::new(service, session, grant, RequestOptions::default(), &memory, &mut permit)?;
    backend.refusal = Some(error);
    serve_request(backend, route, body).await
}

/// For an error of the whole request. A client shows its message only in this form.
pub fn build_error_response(error: Error) -> Response {
    let body = serde_json::to_vec(&HranaError::from_write_error(error.clone())).expect("an error serializes to JSON");
    let mut response = build_encoded_problem_response(&error, body.into());
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
    response
}

async fn serve_pipeline(backend: Backend<'_>, body: PipelineBody<'_>) -> Result<Response> {
    let mut stream = Stream::open(backend, body.baton.as_deref())?;
    stream.backend.closes_stream = body.requests.iter().any(|request| matches!(request.kind, RequestKind::Close));
    stream.backend.closes_earlier_transaction =
        stream.backend.closes_stream && !stream.state.connection.is_autocommit();
    let last_sql_index = body
        .requests
        .iter()
        .rposition(|request| matches!(request.kind, RequestKind::Execute | RequestKind::Batch | RequestKind::Sequence));
    for (index, request) in body.requests.iter().enumerate() {
        stream.backend.has_later_request = Some(index) < last_sql_index;
        stream.output.write_text(if index == 0 { "" } else { "," });
        if let Err(error) = stream.serve_request(request).await {
            stream.output.write_json(&json!({"type": "error", "error": error}));
        }
    }
    stream.output.write_text("]}");
    stream.build_response(r#","results":["#, "application/json")
}

async fn serve_cursor(backend: Backend<'_>, body: CursorBody<'_>) -> Result<Response> {
    let mut stream = Stream::open(backend, body.baton.as_deref())?;
    let outcomes = stream.run_batch(&body.batch).await;
    stream.output.write_cursor_entries(&outcomes);
    stream.build_response("}\n", "text/plain; charset=utf-8")
}

/// A stream during one HTTP request.
struct Stream<'a> {
    backend: Backend<'a>,
    state: StreamState,
    is_closed: bool,
    /// The request's baton was in a transaction.
    continues_transaction: bool,
    /// How much more stored text the request may refer to.
    sql_budget_bytes: usize,
    output: Output,
}

impl<'a> Stream<'a> {
    fn open(backend: Backend<'a>, baton: Option<&str>) -> Result<Self> {
        let (mut state, sql_budget_bytes) =
            (StreamState::decode_baton(baton, backend.get_session())?, backend.get_limits().max_request_bytes);
        state.detect_restart(&backend.get_process_identity());
        Ok(Self {
            continues_transaction: !state.connection.is_autocommit(),
            backend,
            state,
            is_closed: false,
            sql_budget_bytes,
            output: Output::default(),
        })
    }

    /// `infix` goes between the fields that both endpoints start with and the output.
    fn build_response(mut self, infix: &str, content_type: &'static str) -> Result<Response> {
        // An HTTP error would leave a client in a transaction that it has rolled back, or make it forget one.
        if let Some(error) =
            self.backend.refusal.take_if(|_| self.backend.has_refused_call && !self.continues_transaction)
        {
            return Err(error);
        }
        let baton = json!((!self.is_closed).then(|| self.state.encode_baton(self.backend.get_process_identity())));
        self.output.prepend_text(format!(r#"{{"baton":{baton},"base_url":null{infix}"#));
        let mut response = Response::new(self.output.into_body(self.backend.into_permit()));
        response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
        Ok(response)
    }

    /// Writes the result if it is a success.
    async fn serve_request(&mut self, request: &StreamRequest<'_>) -> HranaResult<()> {
        if self.is_closed {
            return Err(HranaError::from_message("the stream is closed"));
        }
        let StreamState { stored_sql, connection, .. } = &mut self.state;
        let (backend, output) = (&mut self.backend, &mut self.output);
        let mut resolve = |sql, sql_id| resolve_sql(sql, sql_id, stored_sql, &mut self.sql_budget_bytes);
        match request.kind {
            RequestKind::Execute => {
                let message = require_field(request.stmt.as_ref(), "stmt")?;
                let step = Step::from_message(resolve(&message.sql, message.sql_id), message, None);
                let result = run_single_step(backend, connection, step).await?;
                start_response(output, "execute").write_text(r#","result":"#).write_result(&result);
            }
            RequestKind::Batch => {
                let outcomes = self.run_batch(require_field(request.batch.as_ref(), "batch")?).await;
                start_response(&mut self.output, "batch").write_text(r#","result":"#).write_batch_result(&outcomes);
            }
            RequestKind::Sequence => {
                let script = resolve(&request.sql, request.sql_id)?;
                let statement_count = split_script(script).take(MAX_SCRIPT_STATEMENT_COUNT + 1).count();
                if statement_count > MAX_SCRIPT_STATEMENT_COUNT {
                    let detail = format!("the script exceeds the limit of {MAX_SCRIPT_STATEMENT_COUNT} statements");
                    return Err(Error::limit_exceeded(detail).into());
                }
                backend.reserve_script_memory(statement_count * SCRIPT_STATEMENT_BYTES)?;
                let steps: Vec<_> = split_script(script).map(Step::from_sql).collect();
                let result = BatchRunner::new(backend, connection, &steps).run_script().await;
                backend.reserve_script_memory(0)?;
                result?;
                start_response(output, "sequence");
            }
            RequestKind::Describe => {
                let mut step = Step::from_sql(resolve(&request.sql, request.sql_id)?);
                let mut result = StepResult::default();
                // Compiling a pragma would set it, and the sandbox does not compile transaction control.
                if matches!(step.kind, StepKind::Query | StepKind::Write) {
                    step.kind = StepKind::Describe;
                    result = run_single_step(backend, connection, step).await?;
                }
                start_response(output, "describe").write_text(r#","result":"#).write_description(&result);
            }
            RequestKind::StoreSql => {
                store_sql(
                    stored_sql,
                    require_field(request.sql_id, "sql_id")?,
                    require_field(request.sql.clone(), "sql")?,
                )?;
                start_response(output, "store_sql");
            }
            RequestKind::CloseSql => {
                stored_sql.remove(&require_field(request.sql_id, "sql_id")?);
                start_response(output, "close_sql");
            }
            RequestKind::GetAutocommit => {
                start_response(output, "get_autocommit")
                    .write_text(r#","is_autocommit":"#)
                    .write_json(&connection.is_autocommit());
            }
            RequestKind::Close => {
                self.is_closed = true;
                _ = run_single_step(backend, connection, Step::from_sql("ROLLBACK")).await;
                start_response(output, "close");
            }
        }
        self.output.write_text("}}");
        Ok(())
    }

    async fn run_batch(&mut self, batch: &Batch<'_>) -> Vec<StepOutcome> {
        let StreamState { stored_sql, connection, .. } = &mut self.state;
        let mut steps = Vec::with_capacity(batch.steps.len());
        for step in &batch.steps {
            let sql = resolve_sql(&step.stmt.sql, step.stmt.sql_id, stored_sql, &mut self.sql_budget_bytes);
            steps.push(Step::from_message(sql, &step.stmt, step.condition.as_ref()));
        }
        BatchRunner::new(&mut self.backend, connection, &steps).run_batch().await
    }
}

async fn run_single_step(
    backend: &mut Backend<'_>,
    state: &mut ConnectionState,
    step: Step<'_>,
) -> HranaResult<StepResult> {
    let outcome = BatchRunner::new(backend, state, &[step]).run_batch().await.pop().flatten();
    outcome.expect("a step without a condition runs")
}

fn start_response<'a>(output: &'a mut Output, kind: &str) -> &'a mut Output {
    output.write_text(r#"{"type":"ok","response":{"type":"#).write_json(&kind)
}

fn require_field<T>(value: Option<T>, name: &str) -> HranaResult<T> {
    value.ok_or_else(|| Error::invalid_request(format!("the request has no {name}")).into())
}

fn resolve_sql<'a>(
    sql: &'a Option<String>,
    sql_id: Option<i32>,
    stored_sql: &'a BTreeMap<i32, String>,
    budget_bytes: &mut usize,
) -> HranaResult<&'a str> {
    let sql_id = match (sql, sql_id) {
        (Some(sql), None) => return Ok(sql),
        (None, Some(sql_id)) => sql_id,
        _ => return Err(Error::invalid_request("exactly one of sql and sql_id is required").into()),
    };
    let sql =
        stored_sql.get(&sql_id).ok_or_else(|| Error::invalid_request(format!("sql_id {sql_id} is not stored")))?;
    *budget_bytes = (budget_bytes.checked_sub(sql.len()))
        .ok_or_else(|| Error::limit_exceeded("with each sql_id expanded, the request exceeds the size limit"))?;
    Ok(sql)
}

fn store_sql(stored_sql: &mut BTreeMap<i32, String>, sql_id: i32, sql: String) -> Result<()> {
    if stored_sql.contains_key(&sql_id) {
        return Err(Error::invalid_request(format!("sql_id {sql_id} is already stored")));
    }
    if stored_sql.len() >= MAX_STORED_SQL_COUNT
        || stored_sql.values().map(String::len).sum::<usize>() + sql.len() > MAX_STORED_SQL_BYTES
    {
        return Err(Error::limit_exceeded(format!(
            "a stream stores at most {MAX_STORED_SQL_COUNT} SQL texts, of {MAX_STORED_SQL_BYTES} bytes in total"
        )));
    }
    stored_sql.insert(sql_id, sql);
    Ok(())
}

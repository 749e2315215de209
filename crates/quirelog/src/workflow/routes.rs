//! The HTTP routes for workflows. The engine may serve a request again after a failover, so each one is idempotent.

use std::sync::Arc;
use std::time::Duration;

use rusqlite::Connection;
use serde::Deserialize;
use serde_json::value::RawValue;

use super::context::convert_to_ms;
use super::entry::MAX_VALUE_BYTES;
use super::message::{MAX_PAYLOAD_BYTES, format_signal_inbox_name};
use super::request_hash::hash_request;
use super::runtime::{Task, receive_messages, wake_task};
use super::status::WorkflowPage;
use super::tables::lifecycle::{self, Cancellation, NewWorkflow, WorkflowRow};
use super::tables::{self, inbox, listing};
use super::{Status, WorkflowInfo, check_name};
use crate::engine::Engine;
use crate::error::{Error, ErrorCode, Outcome, Result};
use crate::http::{Response, Route, SessionRequest, build_json_response};
use crate::session::{Session, Step};

const MAX_WAIT: Duration = Duration::from_secs(600);
/// Long enough for a workflow without slow compensation, so that the reply usually shows it as cancelled.
const DEFAULT_CANCEL_WAIT: Duration = Duration::from_secs(1);
const MAX_BUFFERED_SIGNAL_COUNT: u32 = 10_000;
const MAX_PAGE_ROW_COUNT: u32 = 10_000;

#[derive(Deserialize, schemars::JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct StartBody<'a> {
    name: String,
    #[serde(borrow)]
    input: Option<&'a RawValue>,
}

#[derive(Deserialize, schemars::JsonSchema)]
pub struct Parameters {
    wait_ms: Option<u64>,
    #[serde(default)]
    force: bool,
    status: Option<Status>,
    cursor: Option<String>,
    limit: Option<u32>,
}

struct Handler<'a> {
    engine: &'a Arc<Engine>,
    request: &'a SessionRequest,
    parameters: Parameters,
}

/// Serves a workflow route on the session's owner.
pub async fn handle_request(engine: &Arc<Engine>, request: &SessionRequest) -> Result<Response> {
    let handler = Handler { engine, request, parameters: request.parse_query()? };
    let decode_id = || request.decode_parameter("{id}");
    match request.route {
        Route::ListWorkflows => handler.list_workflows().await,
        Route::StartWorkflow => handler.start_workflow(&decode_id()?).await,
        Route::GetWorkflow => handler.get_workflow(&decode_id()?).await,
        Route::ListWorkflowJournal => handler.get_journal(&decode_id()?).await,
        Route::SignalWorkflow => handler.send_signal(&decode_id()?, &request.decode_parameter("{name}")?).await,
        Route::CancelWorkflow => handler.cancel_workflow(&decode_id()?).await,
        Route::ResumeWorkflow => handler.resume_workflow(&decode_id()?).await,
        Route::DeliverMessages => {
            receive_messages(engine, &request.session, &request.parse_body()?).await?;
            Ok(build_json_response(&()))
        }
        route => Err(route.reject_dispatch()),
    }
}

impl Handler<'_> {
    async fn open_session(&self, create: bool) -> Result<Arc<Session>> {
        self.engine.open_bound_session(self.request, create).await
    }

    async fn start_workflow(&self, id: &str) -> Result<Response> {
        let StartBody { name, input } = self.request.parse_body()?;
        let input = input.map_or("null", RawValue::get);
        check_name("workflow id", id)?;
        check_size("input", input, MAX_VALUE_BYTES)?;
        let start_hash = hash_request(&[&name], input)? as i64;
        // A repeated request succeeds even where the code is missing, so this error waits for the lookup.
        let validation = match self.engine.registry.get_definition(&name) {
            Some(definition) => (definition.validate_input)(input),
            None => Err(format!(
                "workflow {name:?} is not registered; known: {}",
                self.engine.registry.list_names().join(", ")
            )),
        };
        let session = self.open_session(true).await?;
        let write = self.write(&session, |step, tasks| {
            let db = step.engine();
            tables::ensure_tables(db)?;
            if let Some(row) = lifecycle::find_by_id(db, id)? {
                let detail = format!("workflow {id:?} was started with a different name or input");
                let is_repeat = row.start_hash == start_hash;
                return if is_repeat { Ok(row.key) } else { Err(Error::new(ErrorCode::IdempotencyConflict, detail)) };
            }
            validation.clone().map_err(Error::invalid_request)?;
            let workflow = NewWorkflow { id, name: &name, input, start_hash, sender: None, caller: None };
            tasks.extend(lifecycle::insert_workflow(db, &workflow, step.now_ms())?);
            let key = find_workflow(db, id)?.key;
            step.append_journal("workflow_start", id)?;
            Ok(key)
        });
        let workflow = write.await?;
        let workflow = self.wait_for_workflow(&session, workflow, Duration::ZERO).await;
        Ok(build_json_response(&workflow.map_err(|error| error.with_outcome(Outcome::Unknown))?))
    }

    async fn get_workflow(&self, id: &str) -> Result<Response> {
        let session = self.open_session(false).await?;
        let read = session.read(|step| {
            let key = find_workflow(step.engine(), id)?.key;
            Ok::<_, Error>((key, listing::read_workflow(step.engine(), key)?))
        });
        let workflow = read.await?.wait().await??;
        Ok(build_json_response(&self.wait_for_workflow(&session, workflow, Duration::ZERO).await?))
    }

    /// Returns the workflow once it has finished or paused, or as it is after `wait_ms`.
    async fn wait_for_workflow(
        &self,
        session: &Session,
        (key, workflow): (i64, WorkflowInfo),
        default_timeout: Duration,
    ) -> Result<WorkflowInfo> {
        let timeout = self.parameters.wait_ms.map_or(default_timeout, Duration::from_millis);
        if timeout.is_zero() || !workflow.status.is_active() {
            return Ok(workflow);
        }
        let deadline = tokio::time::Instant::now() + timeout.min(MAX_WAIT);
        let mut watcher = session.workflows.watch(key);
        loop {
            let read = session
                .read(|step| listing::read_workflow(step.engine(), find_workflow(step.engine(), &workflow.id)?.key));
            let (result, gate) = read.await?.split();
            if !result.as_ref().is_ok_and(|workflow| workflow.status.is_active())
                || tokio::time::Instant::now() >= deadline
            {
                return gate.wait().await.and(result);
            }
            tokio::select! {
                biased;
                () = watcher.wait() => {}
                () = tokio::time::sleep_until(deadline) => {}
                () = session.wait_until_closed() => return Err(Error::ownership_lost("the session was closed")),
            }
        }
    }

    async fn list_workflows(&self) -> Result<Response> {
        let (after_key, limit) = self.parse_page_parameters()?;
        let session = self.open_session(false).await?;
        let read = session.read(|step| match tables::has_tables(step.engine())? {
            true => listing::list_workflows(step.engine(), self.parameters.status, after_key, limit),
            false => Ok(WorkflowPage { workflows: Vec::new(), next_cursor: None }),
        });
        Ok(build_json_response(&read.await?.wait().await??))
    }

    async fn get_journal(&self, id: &str) -> Result<Response> {
        let (first_index, limit) = self.parse_page_parameters()?;
        let session = self.open_session(false).await?;
        let read = session.read(|step| {
            listing::list_journal(step.engine(), find_workflow(step.engine(), id)?.journal_key, first_index, limit)
        });
        Ok(build_json_response(&read.await?.wait().await??))
    }

    fn parse_page_parameters<T: std::str::FromStr + Default>(&self) -> Result<(T, u32)> {
        let cursor = match self.parameters.cursor.as_deref() {
            None | Some("") => T::default(),
            Some(cursor) => cursor.parse().map_err(|_| Error::invalid_request(format!("invalid cursor {cursor:?}")))?,
        };
        Ok((cursor, self.parameters.limit.unwrap_or(MAX_PAGE_ROW_COUNT).clamp(1, MAX_PAGE_ROW_COUNT)))
    }

    async fn send_signal(&self, id: &str, name: &str) -> Result<Response> {
        let payload = if self.request.body.is_empty() { "null" } else { self.request.parse_body::<&RawValue>()?.get() };
        check_name("signal name", name)?;
        check_size("signal payload", payload, MAX_PAYLOAD_BYTES)?;
        let (idempotency_key, request_hash) = (&self.request.idempotency_key, hash_request(&[id, name], payload)?);
        let session = self.open_session(false).await?;
        let write = self.write(&session, |step, tasks| {
            let is_repeat = step.find_keyed_step(idempotency_key, request_hash)?.is_some();
            let db = step.engine();
            let row = find_workflow(db, id)?;
            // The reply shows the status, from which the client can tell that the signal came too late.
            if is_repeat || row.status.is_finished() {
                return Ok(row.key);
            }
            if inbox::count_signals(db, row.key)? >= MAX_BUFFERED_SIGNAL_COUNT {
                let detail = format!("workflow {id:?} has {MAX_BUFFERED_SIGNAL_COUNT} unconsumed signals");
                return Err(Error::new(ErrorCode::Overloaded, detail));
            }
            inbox::insert_row(db, row.key, &format_signal_inbox_name(name), &Ok(payload.into()))?;
            tasks.extend(row.wake(db, step.now_ms())?);
            step.append_keyed_journal("workflow_signal", idempotency_key, request_hash, &[])?;
            Ok(row.key)
        });
        Ok(build_json_response(&write.await?.1))
    }

    async fn cancel_workflow(&self, id: &str) -> Result<Response> {
        let retention_ms = convert_to_ms(self.engine.config.limits.retention);
        // After `continue_as_new` the row no longer shows the cancellation, so only the key identifies a repeat.
        let idempotency_key = &self.request.idempotency_key;
        let request_hash = hash_request(&[id], &self.parameters.force.to_string())?;
        let session = self.open_session(false).await?;
        let write = self.write(&session, |step, tasks| {
            let is_repeat = step.find_keyed_step(idempotency_key, request_hash)?.is_some();
            let (db, now_ms) = (step.engine(), step.now_ms());
            let row = find_workflow(db, id)?;
            if is_repeat || row.status.is_finished() {
                return Ok(row.key);
            }
            if row.cancellation == Cancellation::None {
                row.set_cancellation(db, Cancellation::Requested)?;
                tasks.extend(row.wake(db, now_ms)?);
            }
            if self.parameters.force {
                tasks.extend(row.finish(step, &Err(super::Error::cancelled()), retention_ms)?);
                tasks.extend(row.release_successor(db, now_ms)?);
                tasks.push(Task::Execute(row.key));
            }
            step.append_keyed_journal("workflow_cancel", idempotency_key, request_hash, &[])?;
            Ok(row.key)
        });
        let (key, workflow) = write.await?;
        session.workflows.notify_watchers(key);
        let workflow = self.wait_for_workflow(&session, (key, workflow), DEFAULT_CANCEL_WAIT).await;
        Ok(build_json_response(&workflow.map_err(|error| error.with_outcome(Outcome::Unknown))?))
    }

    async fn resume_workflow(&self, id: &str) -> Result<Response> {
        let session = self.open_session(false).await?;
        let write = self.write(&session, |step, tasks| {
            let row = find_workflow(step.engine(), id)?;
            if row.status == Status::Paused || row.deferred_at_ms.is_some() {
                row.mark_running(step.engine(), step.now_ms())?;
                tasks.push(Task::Execute(row.key));
            }
            Ok(row.key)
        });
        Ok(build_json_response(&write.await?.1))
    }

    /// Commits `body`, which returns a workflow's key and collects tasks to wake. The tasks start before the commit
    /// is durable, and the workflow is returned after.
    async fn write(
        &self,
        session: &Arc<Session>,
        body: impl Fn(&mut Step<'_>, &mut Vec<Task>) -> Result<i64> + Sync,
    ) -> Result<(i64, WorkflowInfo)> {
        session.pages().wait_for_backlog_room().await?;
        let write = session.write(|step| {
            let mut tasks = Vec::new();
            let key = body(step, &mut tasks)?;
            tables::update_summary(step)?;
            Ok::<_, Error>(((key, listing::read_workflow(step.engine(), key)?), tasks))
        });
        let (result, gate) = write.await?.split();
        let result = result.map(|(workflow, tasks)| {
            tasks.into_iter().for_each(|task| wake_task(self.engine, session, task));
            workflow
        });
        gate.wait().await.and(result)
    }
}

fn find_workflow(db: &Connection, id: &str) -> Result<WorkflowRow> {
    let row = if tables::has_tables(db)? { lifecycle::find_by_id(db, id)? } else { None };
    row.ok_or_else(|| Error::not_found(format!("workflow {id:?} does not exist")))
}

fn check_size(description: &str, json: &str, limit_bytes: usize) -> Result<()> {
    if json.len() > limit_bytes {
        return Err(Error::limit_exceeded(format!(
            "{description} has {} bytes, over the limit of {limit_bytes}",
            json.len()
        )));
    }
    Ok(())
}

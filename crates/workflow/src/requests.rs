//! Clients' requests about workflows. The engine may serve a request again after a failover, so each one is idempotent.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use quirelog_api::workflow::WorkflowListOptions;
use quirelog_api::workflow_tree::{ChildListOptions, ChildPage};
use quirelog_engine::BoundSession;
use quirelog_engine::error::{Error, ErrorCode, Outcome, Result};
use quirelog_engine::idempotency_key::canonicalize_key;
use quirelog_engine::journal::StepKind;
use quirelog_engine::session::{Session, Step};
use rusqlite::Connection;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::actions::{StartRequest, validate_signal};
use super::request_hash::hash_request;
use super::restore_check::accept_after_pause;
use super::runtime::{Runtime, Task, WakeGuard, WorkflowSession, try_short_run};
use super::tables::lifecycle::{self, WorkflowRow, build_ended_error};
use super::tables::{self, backoffs, import_marks, lineage, listing, signals, undone};
use super::time::convert_to_ms;
use super::{Status, WorkflowInfo, events};
use crate::{JournalPage, WorkflowPage};

const MAX_WAIT: Duration = Duration::from_secs(600);
const MAX_PAGE_ROW_COUNT: u32 = 10_000;
/// What earlier releases recorded in place of a `workflow_ended` refusal.
const IGNORED_REPLY: &[u8] = b"ignored";

/// A page of a listing.
pub struct PageRange<'a> {
    /// The `next_cursor` of the previous page, or empty for the first.
    pub cursor: &'a str,
    pub limit: Option<u32>,
}

impl PageRange<'_> {
    pub(crate) fn parse<T: std::str::FromStr + Default>(&self) -> Result<(T, u32)> {
        let cursor = match self.cursor {
            "" => T::default(),
            cursor => cursor.parse().map_err(|_| Error::invalid_request(format!("invalid cursor {cursor:?}")))?,
        };
        Ok((cursor, self.limit.unwrap_or(MAX_PAGE_ROW_COUNT).clamp(1, MAX_PAGE_ROW_COUNT)))
    }
}

pub(crate) fn check_journal_version(journal_version: Option<u32>) -> Result<()> {
    match journal_version {
        Some(version @ (0 | 3..)) => {
            Err(Error::invalid_request(format!("journal_version must be 1 or 2, but is {version}")))
        }
        _ => Ok(()),
    }
}

/// A request that takes effect once for each `idempotency_key`.
#[derive(Clone, Copy)]
struct KeyedRequest<'a> {
    workflow_id: &'a str,
    kind: &'a str,
    hash: u64,
    idempotency_key: &'a str,
    /// The key under which a refused request is recorded, so that a late copy of it has no effect either.
    refusal_key: Option<&'a str>,
}

impl<'a> KeyedRequest<'a> {
    fn new(workflow_id: &'a str, kind: &'a str, hash: u64, idempotency_key: &'a str) -> Self {
        Self { workflow_id, kind, hash, idempotency_key, refusal_key: Some(idempotency_key) }
    }

    /// The `request_hash` of a stored refusal.
    fn get_refusal_hash(&self) -> u64 {
        !self.hash
    }

    /// Identifies the request's copies among the refusals that its shard has recorded.
    fn compute_identity_hash(&self) -> Option<u64> {
        self.refusal_key.map(|key| xxh3_64_with_seed(canonicalize_key(key).as_bytes(), self.hash))
    }

    /// The keys under which the journal may have a copy of the request.
    fn iterate_keys(&self) -> impl Iterator<Item = &'a str> + use<'a> {
        std::iter::once(self.idempotency_key).chain(self.refusal_key.filter(|&key| key != self.idempotency_key))
    }

    /// Returns whether a copy of the request has been applied, or the error with which one was refused.
    fn check_repeat(&self, step: &mut Step<'_>) -> Result<bool> {
        for key in self.iterate_keys() {
            let recorded = step.find_keyed_step(key, self.hash).or_else(|error| match error.code {
                ErrorCode::IdempotencyConflict => step.find_keyed_step(key, self.get_refusal_hash()),
                _ => Err(error),
            });
            let Some(recorded) = recorded? else { continue };
            let (code, detail) = match &*recorded.reply {
                [] => return Ok(true),
                IGNORED_REPLY => (ErrorCode::WorkflowEnded, "the workflow had ended".to_owned()),
                refusal => serde_json::from_slice(refusal)
                    .map_err(|error| Error::internal(format!("invalid refusal at LSN {}: {error}", recorded.lsn.0)))?,
            };
            return Err(Error::new(code, format!("the request with key {key:?} was refused earlier: {detail}")));
        }
        Ok(false)
    }
}

/// The workflows of one session, on its owner. A `wait_timeout` is how long the reply waits for the workflow to finish
/// or pause.
pub struct SessionWorkflows<'a> {
    pub runtime: &'a Arc<Runtime>,
    pub target: BoundSession<'a>,
    /// That of the request, which its writes record.
    pub token_name: Option<&'a Arc<str>>,
}

impl SessionWorkflows<'_> {
    async fn open_session(&self) -> Result<Arc<Session>> {
        self.runtime.engine.open_bound_session(self.target, false).await
    }

    /// Opens the session for `write_once`. If it does not exist, its shard records the refusal of `request`.
    async fn open_for_request(&self, request: KeyedRequest<'_>) -> Result<Arc<Session>> {
        match (self.open_with_refusals().await, request.compute_identity_hash()) {
            (Err(Error { code: ErrorCode::NotFound, .. }), Some(hash)) => {
                let is_recorded = self.runtime.engine.record_refusal(self.target.id, hash).await?;
                // A session that was created meanwhile may have read its refusals already, so its journal must decide.
                self.open_with_refusals().await.map_err(|error| match error.code {
                    ErrorCode::NotFound if !is_recorded => error.with_outcome(Outcome::Unknown),
                    _ => error,
                })
            }
            (result, _) => result,
        }
    }

    async fn open_with_refusals(&self) -> Result<Arc<Session>> {
        let session = self.open_session().await?;
        if session.workflows().refusals.get().is_none() {
            // The list is final once the session's creation is durable. The read fails if the session does not exist.
            let read = async { session.read(|_| Ok::<_, Error>(())).await?.wait().await? };
            read.await.map_err(Error::mark_not_committed)?;
            let refusals = self.runtime.engine.list_refusals(self.target.id).await?;
            _ = session.workflows().refusals.set(refusals);
        }
        Ok(session)
    }

    /// `input` must be valid JSON. A repeated request succeeds whatever `validation` says about `name` and `input`.
    /// `id` identifies a repeat. `idempotency_key` tells the retry of the request that started the workflow from another
    /// request.
    pub async fn start_workflow(
        &self,
        id: &str,
        name: &str,
        input: &str,
        idempotency_key: &str,
        validation: Result<()>,
        mut wait_timeout: Duration,
    ) -> Result<WorkflowInfo> {
        let request =
            Arc::new(StartRequest::new(id, name, input, idempotency_key, self.token_name.cloned(), validation)?);
        let session = self.runtime.engine.open_or_create_session(self.target).await?;
        // The reply to a start that does not wait must not depend on the speed of the workflow's code.
        if !wait_timeout.is_zero() {
            let deadline = Instant::now() + wait_timeout.min(MAX_WAIT);
            if let Some(workflow) = try_short_run(self.runtime, &session, &request, deadline).await? {
                return Ok(workflow);
            }
            wait_timeout = deadline.saturating_duration_since(Instant::now());
        }
        let (is_inserted, is_started) = (AtomicBool::new(false), AtomicBool::new(true));
        let find_repeat = |step: &mut Step<'_>| {
            let db = step.get_engine_connection();
            let row = if tables::has_tables(db)? { lifecycle::find_by_id(db, id)? } else { None };
            let Some(row) = row.filter(|row| row.start_hash == request.hash) else { return Ok(None) };
            Ok(lifecycle::is_started_by(db, row.key, request.key_hash)?.then_some(row.key))
        };
        let write = self.write(&session, find_repeat, |step, tasks| {
            let (key, is_new) = request.insert_workflow(step, session.id(), tasks)?;
            if is_new {
                request.append_journal(step)?;
                tables::signals::record_complete_rows(step, self.runtime.engine.get_cluster_version())?;
            }
            is_inserted.store(is_new, Ordering::Relaxed);
            let is_own = is_new || lifecycle::is_started_by(step.get_engine_connection(), key, request.key_hash)?;
            is_started.store(is_own, Ordering::Relaxed);
            Ok(Ok(key))
        });
        let workflow = write.await?;
        if is_inserted.into_inner() {
            events::report_start(session.id(), id, name);
        }
        let workflow = self.wait_for_workflow(&session, workflow, wait_timeout).await;
        let workflow = workflow.map_err(|error| error.with_outcome(Outcome::Unknown))?;
        Ok(WorkflowInfo { is_started: Some(is_started.into_inner()), ..workflow })
    }

    pub async fn get_workflow(&self, id: &str, wait_timeout: Duration) -> Result<WorkflowInfo> {
        let session = self.open_session().await?;
        let read = session.read(|step| {
            let key = find_workflow(step.get_engine_connection(), id)?.key;
            Ok::<_, Error>((key, listing::read_workflow(step, key)?))
        });
        let workflow = read.await?.wait().await??;
        self.wait_for_workflow(&session, workflow, wait_timeout).await
    }

    pub async fn get_workflow_with_input(&self, id: &str, wait_timeout: Duration) -> Result<WorkflowInfo> {
        if !wait_timeout.is_zero() {
            self.get_workflow(id, wait_timeout).await?;
        }
        let session = self.open_session().await?;
        let read = session.read(|step| {
            let key = find_workflow(step.get_engine_connection(), id)?.key;
            let input = Some(listing::read_input(step.get_engine_connection(), key)?);
            Ok(WorkflowInfo { input, ..listing::read_workflow(step, key)? })
        });
        read.await?.wait().await?
    }

    /// Returns the workflow once it has finished or paused, or as it is after `timeout`.
    async fn wait_for_workflow(
        &self,
        session: &Session,
        (key, workflow): (i64, WorkflowInfo),
        timeout: Duration,
    ) -> Result<WorkflowInfo> {
        if timeout.is_zero() || !workflow.status.is_active() {
            return Ok(workflow);
        }
        let deadline = Instant::now() + timeout.min(MAX_WAIT);
        let mut watcher = session.workflows().watch(key);
        loop {
            let read = session.read(|step| {
                listing::read_workflow(step, find_workflow(step.get_engine_connection(), &workflow.id)?.key)
            });
            let (result, gate) = read.await?.split();
            if !result.as_ref().is_ok_and(|workflow| workflow.status.is_active()) || Instant::now() >= deadline {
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

    pub async fn list_workflows(&self, options: &WorkflowListOptions) -> Result<WorkflowPage> {
        check_journal_version(options.journal_version)?;
        let (after_key, limit) = PageRange { cursor: &options.cursor, limit: options.limit }.parse()?;
        let session = self.open_session().await?;
        let read = session.read(|step| match tables::has_tables(step.get_engine_connection())? {
            true => listing::list_workflows(step, options, after_key, limit),
            false => Ok(WorkflowPage { workflows: Vec::new(), next_cursor: None }),
        });
        read.await?.wait().await?
    }

    pub async fn get_journal(&self, id: &str, range: PageRange<'_>) -> Result<JournalPage> {
        let (first_index, limit) = range.parse()?;
        let session = self.open_session().await?;
        let read = session.read(|step| {
            listing::list_journal(
                step.get_engine_connection(),
                find_workflow(step.get_engine_connection(), id)?.journal_key,
                first_index,
                limit,
            )
        });
        read.await?.wait().await?
    }

    pub async fn list_children(&self, id: &str, options: &ChildListOptions) -> Result<ChildPage> {
        let (first_index, limit) = PageRange { cursor: &options.cursor, limit: options.limit }.parse()?;
        let session = self.open_session().await?;
        let read = session.read(|step| {
            let db = step.get_engine_connection();
            lineage::list_children(db, &find_workflow(db, id)?, options.awaited, first_index, limit)
        });
        read.await?.wait().await?
    }

    /// `payload` must be valid JSON. A failed workflow keeps the signal for its retry. A refused signal may be sent again
    /// under its key once the workflow exists, so `request_id` identifies its copies.
    pub async fn send_signal(
        &self,
        id: &str,
        name: &str,
        payload: &str,
        idempotency_key: &str,
        request_id: Option<&str>,
    ) -> Result<WorkflowInfo> {
        let request =
            KeyedRequest::new(id, signals::JOURNAL_KIND, validate_signal(id, name, payload)?, idempotency_key);
        // Only a UUID is unique for as long as the journal keeps it.
        let refusal_key = request_id.filter(|id| uuid::Uuid::try_parse(id).is_ok());
        let request = KeyedRequest { refusal_key, ..request };
        let session = self.open_for_request(request).await?;
        let write = self.write_once(&session, request, |step, row, tasks| {
            tasks.extend(signals::buffer_signal(step, row, id, name, payload)?);
            Ok(())
        });
        Ok(write.await?.1)
    }

    pub async fn cancel_workflow(
        &self,
        id: &str,
        force: bool,
        idempotency_key: &str,
        wait_timeout: Duration,
    ) -> Result<WorkflowInfo> {
        let retention_ms = convert_to_ms(self.runtime.engine.config.limits.retention);
        // After `continue_as_new` the row no longer shows the cancellation, so only the key identifies a repeat.
        let request =
            KeyedRequest::new(id, "workflow_cancel", hash_request(&[id], &force.to_string())?, idempotency_key);
        let is_ended = AtomicBool::new(false);
        let session = self.open_for_request(request).await?;
        let write = self.write_once(&session, request, |step, row, tasks| {
            step.remove_size_limit();
            if row.status.is_finished() {
                return Err(build_ended_error(id, row.status));
            }
            let (db, now_ms) = (step.get_engine_connection(), step.now_ms());
            tasks.extend(row.request_cancellation(db, now_ms)?);
            if force {
                tasks.extend(row.cancel_by_force(step, retention_ms)?);
                tasks.extend(row.release_successor(db, now_ms)?);
                tasks.push(Task::Execute(row.key));
                is_ended.store(true, Ordering::Relaxed);
            }
            Ok(())
        });
        let (key, workflow) = match write.await {
            // The workflow does not run, which is what the request asks for, unless it has been retried since the refusal.
            Err(error) if error.code == ErrorCode::WorkflowEnded => {
                let workflow = self.get_workflow(id, Duration::ZERO).await?;
                return if workflow.status.is_finished() { Ok(workflow) } else { Err(error) };
            }
            result => result?,
        };
        if is_ended.into_inner() {
            events::report_finish(session.id(), id, Some(&crate::Error::cancelled()));
        }
        session.workflows().notify_watchers(key);
        let workflow = self.wait_for_workflow(&session, (key, workflow), wait_timeout).await;
        workflow.map_err(|error| error.with_outcome(Outcome::Unknown))
    }

    /// Runs a paused workflow again, once for each `idempotency_key`.
    pub async fn resume_workflow(&self, id: &str, idempotency_key: &str) -> Result<WorkflowInfo> {
        let request = KeyedRequest::new(id, "workflow_resume", hash_request(&[id], r#""resume""#)?, idempotency_key);
        let session = self.open_for_request(request).await?;
        let write = self.write_once(&session, request, |step, row, tasks| {
            step.remove_size_limit();
            if row.status == Status::Failed {
                return Err(Error::invalid_request(format!(
                    "workflow {id:?} has failed and is not paused; use retry to continue it from the step that failed"
                )));
            }
            if row.status == Status::Paused || row.deferred_at_ms.is_some() {
                import_marks::delete_marks_after_pause(step.get_engine_connection(), row.key)?;
                undone::check_resumable(step.get_engine_connection(), row.key)?;
                accept_after_pause(step.get_engine_connection(), row.key)?;
                undone::delete_messages_after_pause(step.get_engine_connection(), row.key)?;
                row.mark_running(step.get_engine_connection(), step.now_ms())?;
                tasks.push(Task::Execute(row.key));
            }
            Ok(())
        });
        Ok(write.await?.1)
    }

    /// Continues a failed workflow from the step that failed, once for each `idempotency_key`.
    pub async fn retry_workflow(
        &self,
        id: &str,
        idempotency_key: &str,
        wait_timeout: Duration,
    ) -> Result<WorkflowInfo> {
        let request = KeyedRequest::new(id, "workflow_retry", hash_request(&[id], r#""retry""#)?, idempotency_key);
        let session = self.open_for_request(request).await?;
        let (queued_at, retry_failure) = (Instant::now(), &session.workflows().retry_failure);
        let retry_guard = session.workflows().retry_lock.lock().await;
        retry_failure.check_since(queued_at)?;
        let read = session.read(|step| match request.check_repeat(step)? {
            true => Err(Error::invalid_request(format!("idempotency key {idempotency_key:?} has been used"))),
            false => find_retryable_workflow(step, id),
        });
        // The write answers a repeat without the plan, and records any other refusal.
        let row = async { read.await?.wait().await }.await.inspect_err(|error| retry_failure.record_error(error))?;
        let plan = match row {
            Ok(row) => self.runtime.plan_retry(&session, &row).await,
            Err(error) => Err(error),
        };
        let write = self.write_once(&session, request, |step, _, tasks| {
            let plan = plan.as_ref().map_err(Error::clone)?;
            step.remove_size_limit();
            tasks.extend(plan.apply(step, &find_retryable_workflow(step, id)?)?);
            Ok(())
        });
        let workflow = write.await.inspect_err(|error| {
            // The plan's error, such as a missing worker, concerns only this workflow.
            if !plan.as_ref().is_err_and(|plan_error| plan_error.code == error.code) {
                retry_failure.record_error(error);
            }
        })?;
        drop(retry_guard);
        let workflow = self.wait_for_workflow(&session, workflow, wait_timeout).await;
        workflow.map_err(|error| error.with_outcome(Outcome::Unknown))
    }

    /// Makes the next attempt of each `run` step that is in its backoff, once for each `idempotency_key`.
    pub async fn retry_workflow_now(
        &self,
        id: &str,
        idempotency_key: &str,
        wait_timeout: Duration,
    ) -> Result<WorkflowInfo> {
        let request =
            KeyedRequest::new(id, "workflow_retry_now", hash_request(&[id], r#""retry_now""#)?, idempotency_key);
        let session = self.open_for_request(request).await?;
        let write = self.write_once(&session, request, |step, row, tasks| {
            step.remove_size_limit();
            let (db, now_ms) = (step.get_engine_connection(), step.now_ms());
            let reason = match row.status {
                Status::Running | Status::Waiting if backoffs::end_backoffs(db, row, now_ms)? => {
                    tasks.extend(row.wake(db, now_ms)?);
                    return Ok(());
                }
                Status::Running | Status::Waiting => {
                    "its attempt may have begun already, or the step may belong to a workflow that it has called".into()
                }
                Status::Failed => "it has failed; use retry".into(),
                Status::Paused => "it is paused; use resume".into(),
                status => format!("it is {status}"),
            };
            Err(Error::invalid_request(format!("workflow {id:?} has no step in a backoff: {reason}")))
        });
        let workflow = self.wait_for_workflow(&session, write.await?, wait_timeout).await;
        workflow.map_err(|error| error.with_outcome(Outcome::Unknown))
    }

    /// Commits `body` unless a copy of `request` has been answered. A key is recorded even if `body` changes nothing, since
    /// a copy may arrive after the workflow has been retried, or after its id has been used again. `body` must not change
    /// anything before it fails with `invalid_request` or `workflow_ended`.
    async fn write_once(
        &self,
        session: &Arc<Session>,
        request: KeyedRequest<'_>,
        body: impl Fn(&mut Step<'_>, &WorkflowRow, &mut Vec<Task>) -> Result<()> + Sync,
    ) -> Result<(i64, WorkflowInfo)> {
        let refusals = session.workflows().refusals.get().expect("open_for_request has read the refusals");
        let is_refused = request.compute_identity_hash().is_some_and(|hash| refusals.contains(&hash));
        let build_kind = |name| StepKind::new(name, self.token_name.map(|token_name| &**token_name));
        let find_repeat = |step: &mut Step<'_>| match request.check_repeat(step)? {
            true => Ok(Some(find_workflow(step.get_engine_connection(), request.workflow_id)?.key)),
            false => Ok(None),
        };
        let write = self.write(session, find_repeat, |step, tasks| {
            if let Some(key) = find_repeat(step)? {
                return Ok(Ok(key));
            }
            let row = find_workflow(step.get_engine_connection(), request.workflow_id);
            let row = match is_refused {
                true => Err(Error::not_found("the request was refused earlier, when its session did not exist")),
                false => row,
            };
            let error = match row.and_then(|row| body(step, &row, tasks).map(|()| row.key)) {
                Ok(key) => {
                    step.append_keyed_journal(build_kind(request.kind), request.idempotency_key, request.hash, &[])?;
                    return Ok(Ok(key));
                }
                Err(error) => error,
            };
            let refusal_key = match error.code {
                ErrorCode::NotFound | ErrorCode::InvalidRequest => request.refusal_key,
                // No later request for this workflow can succeed, so the key need not stay free.
                ErrorCode::WorkflowEnded => request.refusal_key.or(Some(request.idempotency_key)),
                _ => None,
            };
            let Some(refusal_key) = refusal_key else { return Err(error) };
            let refusal = serde_json::json!([error.code, error.detail]).to_string();
            step.remove_size_limit();
            step.append_keyed_journal(
                build_kind(signals::REFUSAL_JOURNAL_KIND),
                refusal_key,
                request.get_refusal_hash(),
                refusal.as_bytes(),
            )?;
            Ok(Err(error))
        });
        write.await
    }

    /// Commits `body`, which returns a workflow's key or a refusal that it has recorded, and collects tasks to wake. The
    /// tasks start before the commit is durable, and the workflow is returned after.
    /// `find_repeat` only reads, and returns the workflow's key if a copy of the request has been applied.
    async fn write(
        &self,
        session: &Arc<Session>,
        find_repeat: impl Fn(&mut Step<'_>) -> Result<Option<i64>> + Sync,
        body: impl Fn(&mut Step<'_>, &mut Vec<Task>) -> Result<Result<i64>> + Sync,
    ) -> Result<(i64, WorkflowInfo)> {
        let mut wake_guard = WakeGuard::new(session);
        let write = session.write(|step| {
            let mut tasks = Vec::new();
            let key = match body(step, &mut tasks)? {
                Ok(key) => key,
                Err(refusal) => return Ok(Err(refusal)),
            };
            tables::update_summary(step)?;
            wake_guard.tasks = tasks;
            Ok::<_, Error>(Ok((key, listing::read_workflow(step, key)?)))
        });
        let read_repeat = |step: &mut Step<'_>| {
            let Some(key) = find_repeat(step)? else { return Ok(None) };
            Ok(Some((key, listing::read_workflow(step, key)?)))
        };
        let (result, gate) = match write.await {
            Ok(gated) => gated.split(),
            Err(error) => return Box::pin(session.replace_refusal_with_repeat(error, read_repeat)).await,
        };
        let result = result.flatten().inspect(|_| wake_guard.wake_tasks(self.runtime));
        gate.wait().await.and(result)
    }
}

pub(crate) fn find_workflow(db: &Connection, id: &str) -> Result<WorkflowRow> {
    let row = if tables::has_tables(db)? { lifecycle::find_by_id(db, id)? } else { None };
    row.ok_or_else(|| Error::not_found(format!("workflow {id:?} does not exist")))
}

fn find_retryable_workflow(step: &Step<'_>, id: &str) -> Result<WorkflowRow> {
    let row = find_workflow(step.get_engine_connection(), id)?;
    let reason = match row.status {
        Status::Failed if row.is_expired(step) => "its retention has ended".into(),
        Status::Failed if let Some(caller) = lifecycle::find_caller(step.get_engine_connection(), row.key)? => format!(
            "its caller may have compensated for its error; retry the caller in session {:?}, which continues both",
            caller.session.as_str()
        ),
        Status::Failed => return Ok(row),
        Status::Paused => "it is paused, not failed; use resume".into(),
        status => format!("it is {status}, not failed"),
    };
    Err(Error::invalid_request(format!("workflow {id:?} cannot be retried, because {reason}")))
}

pub(crate) fn check_size(description: &str, json: &str, limit_bytes: usize) -> Result<()> {
    if json.len() > limit_bytes {
        return Err(Error::limit_exceeded(format!(
            "{description} has {} bytes, over the limit of {limit_bytes}",
            json.len()
        )));
    }
    Ok(())
}

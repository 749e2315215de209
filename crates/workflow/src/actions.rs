//! Starts and signals that are part of a client's step. The step's idempotency key covers them.

use std::sync::Arc;
use std::time::Duration;

use quirelog_api::transaction::WorkflowActions;
use quirelog_engine::error::{Error, ErrorCode, Result};
use quirelog_engine::idempotency_key::canonicalize_key;
use quirelog_engine::journal::StepKind;
use quirelog_engine::session::{Session, Step};
use quirelog_format::SessionId;
use serde_json::value::RawValue;
use uuid::Uuid;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::entry::MAX_VALUE_BYTES;
use crate::message::MAX_PAYLOAD_BYTES;
use crate::request_hash::hash_request;
use crate::requests::{check_size, find_workflow};
use crate::runtime::{Runtime, Task, WakeGuard};
use crate::tables::lifecycle::{self, NewWorkflow};
use crate::tables::{self, signals};
use crate::time::convert_to_ms;
use crate::{check_name, events};

const MAX_ACTION_COUNT: usize = 1_000;

/// A client's request to start a workflow.
pub(crate) struct StartRequest {
    pub id: String,
    pub name: String,
    pub input: String,
    /// When the first copy of the request was sent, if its idempotency key is a version 7 UUID.
    pub created_at_ms: Option<u64>,
    pub hash: i64,
    /// Tells a retry of the request that started the workflow from another request.
    pub key_hash: i64,
    /// No hash covers it, so a repeat may use another token.
    pub token_name: Option<Arc<str>>,
    /// Whether some process can run the workflow. It does not matter for a repeat.
    validation: Result<()>,
}

impl StartRequest {
    /// `input` must be valid JSON.
    pub fn new(
        id: &str,
        name: &str,
        input: &str,
        idempotency_key: &str,
        token_name: Option<Arc<str>>,
        validation: Result<()>,
    ) -> Result<Self> {
        check_name("workflow id", id)?;
        check_size("input", input, MAX_VALUE_BYTES)?;
        let hash = hash_request(&[name], input)? as i64;
        let key = canonicalize_key(idempotency_key);
        let key_hash = xxh3_64(key.as_bytes()) as i64;
        let key_time = Uuid::try_parse(&key).ok().and_then(|uuid| uuid.get_timestamp()).map(|time| time.to_unix());
        let created_at_ms =
            key_time.map(|(seconds, nanoseconds)| Duration::new(seconds, nanoseconds)).map(convert_to_ms);
        Ok(Self {
            id: id.into(),
            name: name.into(),
            input: input.into(),
            created_at_ms,
            hash,
            key_hash,
            token_name,
            validation,
        })
    }

    pub fn is_valid(&self) -> bool {
        self.validation.is_ok()
    }

    pub fn describe_workflow(&self) -> NewWorkflow<'_> {
        let (Self { id, name, input, .. }, start_key_hash) = (self, Some(self.key_hash));
        NewWorkflow {
            id,
            name,
            input,
            start_hash: self.hash,
            start_key_hash,
            sender: None,
            caller: None,
            token_name: self.token_name.as_deref(),
            parent: None,
        }
    }

    /// For a start that is a step of its own.
    pub fn append_journal(&self, step: &mut Step<'_>) -> Result<()> {
        step.append_journal(StepKind::new("workflow_start", self.token_name.as_deref()), &self.id)
    }

    /// Returns the workflow's key, and false if it had been started before.
    pub fn insert_workflow(&self, step: &Step<'_>, session: &SessionId, tasks: &mut Vec<Task>) -> Result<(i64, bool)> {
        let (db, id) = (step.get_engine_connection(), &self.id);
        tables::ensure_tables(db, session)?;
        if let Some(row) = lifecycle::find_by_id(db, id)? {
            if row.start_hash != self.hash {
                let detail = format!("workflow {id:?} was started with a different name or input");
                return Err(Error::new(ErrorCode::IdempotencyConflict, detail));
            }
            return Ok((row.key, false));
        }
        self.validation.clone()?;
        tasks.extend(lifecycle::insert_workflow(step, &self.describe_workflow())?);
        Ok((find_workflow(db, id)?.key, true))
    }
}

/// Returns the request's hash. `payload` must be valid JSON.
pub(crate) fn validate_signal(id: &str, name: &str, payload: &str) -> Result<u64> {
    check_name("signal name", name)?;
    check_size("signal payload", payload, MAX_PAYLOAD_BYTES)?;
    hash_request(&[id, name], payload)
}

/// Validated `WorkflowActions`.
pub struct PreparedActions {
    runtime: Arc<Runtime>,
    starts: Vec<StartRequest>,
    /// The workflow's id, the signal's name and its payload.
    signals: Vec<[String; 3]>,
    hash: u64,
}

/// Adds `PreparedActions` to one step.
pub struct ActionWriter<'a> {
    actions: &'a PreparedActions,
    session: &'a Arc<Session>,
    wake_guard: WakeGuard<'a>,
    new_starts: Vec<&'a StartRequest>,
}

impl PreparedActions {
    /// `validate_start` takes a workflow's name and input, and tells whether some process can run it.
    pub async fn new<'a, F: Future<Output = Result<()>>>(
        runtime: &Arc<Runtime>,
        actions: &'a WorkflowActions,
        idempotency_key: &str,
        token_name: Option<Arc<str>>,
        validate_start: impl Fn(&'a str, Option<&'a RawValue>) -> F,
    ) -> Result<Self> {
        let action_count = actions.start.len() + actions.signal.len();
        if action_count > MAX_ACTION_COUNT {
            let detail =
                format!("workflows has {action_count} starts and signals, over the limit of {MAX_ACTION_COUNT}");
            return Err(Error::limit_exceeded(detail));
        }
        let get_json = |value: &'a Option<Box<RawValue>>| value.as_deref().map_or("null", RawValue::get);
        let (mut starts, mut signals, mut hash) = (Vec::new(), Vec::new(), actions.start.len() as u64);
        for start in &actions.start {
            let validation = validate_start(&start.name, start.input.as_deref()).await;
            let request = StartRequest::new(
                &start.id,
                &start.name,
                get_json(&start.input),
                idempotency_key,
                token_name.clone(),
                validation,
            )?;
            hash = xxh3_64_with_seed(&request.hash.to_le_bytes(), xxh3_64_with_seed(start.id.as_bytes(), hash));
            starts.push(request);
        }
        for signal in &actions.signal {
            let (id, name, payload) = (&*signal.id, &*signal.name, get_json(&signal.payload));
            hash = xxh3_64_with_seed(&validate_signal(id, name, payload)?.to_le_bytes(), hash);
            signals.push([id, name, payload].map(str::to_owned));
        }
        Ok(Self { runtime: runtime.clone(), starts, signals, hash })
    }

    /// Adds the actions to the hash of a request's statements. The journal stores the result.
    pub fn extend_hash(&self, request_hash: u64) -> u64 {
        xxh3_64_with_seed(&self.hash.to_le_bytes(), request_hash)
    }

    pub fn create_writer<'a>(&'a self, session: &'a Arc<Session>) -> ActionWriter<'a> {
        ActionWriter { actions: self, session, wake_guard: WakeGuard::new(session), new_starts: Vec::new() }
    }
}

impl ActionWriter<'_> {
    /// Call it in each run of the step. After an error, the step must not commit.
    pub fn write_actions(&mut self, step: &mut Step<'_>) -> Result<()> {
        let (mut tasks, mut new_starts) = (Vec::new(), Vec::new());
        for start in &self.actions.starts {
            let (_, is_inserted) = start.insert_workflow(step, self.session.id(), &mut tasks)?;
            new_starts.extend(is_inserted.then_some(start));
        }
        if !new_starts.is_empty() {
            signals::record_complete_rows(step, self.actions.runtime.engine.get_cluster_version())?;
        }
        for [id, name, payload] in &self.actions.signals {
            let row = find_workflow(step.get_engine_connection(), id)?;
            tasks.extend(signals::buffer_signal(step, &row, id, name, payload)?);
            signals::record_transaction_signal(step.get_engine_connection(), row.key, step.lsn())?;
        }
        (self.wake_guard.tasks, self.new_starts) = (tasks, new_starts);
        tables::update_summary(step)
    }

    /// Call it once the step has committed, before it is durable.
    pub fn wake_workflows(self) {
        self.wake_guard.wake_tasks(&self.actions.runtime);
        self.new_starts.iter().for_each(|start| events::report_start(self.session.id(), &start.id, &start.name));
    }
}

//! Admits a worker, and routes its messages to their runs. It never blocks, and decodes no more than routing needs.

use std::sync::Arc;

use bytes::Bytes;
use quirelog_api::worker::WorkerInfo;
use quirelog_engine::error::{Error, Result};
use quirelog_workflow_protocol::worker::{Header, Hello, MessageType, Pause, ServerMessage};
use serde::de::DeserializeOwned;

use super::mailbox::{Channel, Interruption, Message};
use super::validation::truncate_reason;
use super::worker::Worker;
use crate::{Runtime, check_name, convert_to_timestamp};

const MAX_WORKFLOW_COUNT: usize = 1_000;
const MAX_RUN_COUNT: u32 = 100_000;

/// A worker's stream. No method blocks.
pub trait MessageSink: Send + Sync {
    fn push_message(&self, json: Bytes);

    /// Writes the queued messages without a wait for more.
    fn expedite_messages(&self);
}

/// What a worker's token allows.
#[derive(Clone, Debug)]
pub struct WorkerPermissions {
    /// Of the sessions whose workflows it may run.
    pub prefix: String,
    /// The names that it may run. A pattern that ends in `*` matches every name that starts with the rest.
    pub workflow_patterns: Vec<String>,
    /// Of the sessions to which its workflows may send messages, besides those of `prefix`.
    pub target_prefixes: Vec<String>,
}

/// The worker is connected from its `hello` until this is dropped.
pub struct WorkerConnection {
    runtime: Arc<Runtime>,
    /// Until the `hello`.
    admission: Option<(WorkerPermissions, Box<dyn MessageSink>)>,
    worker: Option<Arc<Worker>>,
}

impl WorkerPermissions {
    fn allows_workflow(&self, name: &str) -> bool {
        let is_match =
            |pattern: &String| pattern.strip_suffix('*').map_or(pattern == name, |start| name.starts_with(start));
        self.workflow_patterns.iter().any(is_match)
    }

    /// Returns the prefix of the sessions that the worker serves.
    fn check_hello(&self, hello: &Hello) -> Result<String> {
        check_name("worker_id", &hello.worker_id)?;
        check_name("build_id", &hello.build_id)?;
        if !(1..=MAX_RUN_COUNT).contains(&hello.max_run_count) {
            let detail = format!("max_run_count must be 1 to {MAX_RUN_COUNT}, but is {}", hello.max_run_count);
            return Err(Error::invalid_request(detail));
        }
        if hello.workflows.len() > MAX_WORKFLOW_COUNT {
            let detail =
                format!("workflows has {} names, over the limit of {MAX_WORKFLOW_COUNT}", hello.workflows.len());
            return Err(Error::invalid_request(detail));
        }
        hello.workflows.iter().try_for_each(|name| check_name("workflow name", name))?;
        if let Some(name) = hello.workflows.iter().find(|name| !self.allows_workflow(name)) {
            let detail =
                format!("the token may run the workflows {:?}, which exclude {name:?}", self.workflow_patterns);
            return Err(Error::forbidden(detail));
        }
        let prefix = hello.prefix.as_ref().unwrap_or(&self.prefix);
        if !prefix.is_empty() {
            check_name("prefix", prefix)?;
        }
        if !prefix.starts_with(&self.prefix) {
            let detail =
                format!("the token is limited to the session prefix {:?}, which excludes {prefix:?}", self.prefix);
            return Err(Error::forbidden(detail));
        }
        Ok(prefix.clone())
    }
}

impl WorkerConnection {
    pub fn new(runtime: Arc<Runtime>, permissions: WorkerPermissions, sink: Box<dyn MessageSink>) -> Self {
        Self { runtime, admission: Some((permissions, sink)), worker: None }
    }

    /// After an error, the caller must close the stream.
    pub fn handle_message(&mut self, json: &[u8]) -> Result<()> {
        let Header { message_type, run_id, lock_id } = decode_message(json)?;
        if message_type == MessageType::Hello {
            return self.admit_worker(decode_message(json)?);
        }
        let worker = self.worker.as_ref().ok_or_else(|| Error::invalid_request("a worker must send hello first"))?;
        let report_missing = |field| Error::invalid_request(format!("invalid worker message: missing field `{field}`"));
        let channel = match message_type {
            MessageType::Drain => {
                worker.start_drain();
                return Ok(());
            }
            MessageType::IsolationAcquired => {
                worker.grant_isolation(lock_id.ok_or_else(|| report_missing("lock_id"))?);
                return Ok(());
            }
            MessageType::Hello | MessageType::Pause => None,
            MessageType::Commands => Some(Channel::Answers),
            MessageType::EndAttempt => Some(Channel::AttemptResults),
            MessageType::ExecuteStatements | MessageType::CommitTransaction | MessageType::FailTransaction => {
                Some(Channel::TransactionRequests)
            }
        };
        let Some(mailbox) = worker.find_mailbox(run_id.ok_or_else(|| report_missing("run_id"))?) else { return Ok(()) };
        match channel {
            Some(channel) => mailbox.push_message(channel, Message::new(message_type, json)),
            None => {
                let Pause { reason } = decode_message(json)?;
                mailbox.interrupt_run(Interruption::Defect(truncate_reason(reason)));
            }
        }
        Ok(())
    }

    fn admit_worker(&mut self, hello: Hello) -> Result<()> {
        let admission = self.admission.take();
        let (permissions, sink) =
            admission.ok_or_else(|| Error::invalid_request("a worker must send hello only once"))?;
        let prefix = permissions.check_hello(&hello)?;
        let Hello { worker_id, build_id, mut workflows, max_run_count, .. } = hello;
        workflows.sort_unstable();
        workflows.dedup();
        if let Some(name) = workflows.iter().find(|name| self.runtime.registry.get_definition(name).is_some()) {
            return Err(Error::invalid_request(format!("workflow {name:?} is compiled into the serving process")));
        }
        tracing::info!(worker_id, build_id, prefix, workflow_count = workflows.len(), "a worker has connected");
        let info = WorkerInfo {
            id: worker_id,
            build_id,
            prefix,
            workflows,
            connected_at: convert_to_timestamp(self.runtime.engine.clock.now_ms()),
            servers: vec![self.runtime.engine.config.name.clone()],
            run_count: 0,
            max_run_count,
            is_draining: false,
        };
        let worker = Arc::new(Worker::new(info, permissions, sink));
        self.runtime.workers.add_worker(&worker, || worker.send_message(&ServerMessage::Welcome));
        self.worker = Some(worker);
        Ok(())
    }
}

impl Drop for WorkerConnection {
    fn drop(&mut self) {
        let Some(worker) = &self.worker else { return };
        self.runtime.workers.remove_worker(worker);
        let worker_id = &worker.info.id;
        match worker.mark_lost() {
            0 => tracing::info!(worker_id, "a worker has disconnected"),
            run_count => tracing::warn!(worker_id, run_count, "a worker has disconnected without a drain"),
        }
    }
}

fn decode_message<T: DeserializeOwned>(json: &[u8]) -> Result<T> {
    serde_json::from_slice(json).map_err(|error| Error::invalid_request(format!("invalid worker message: {error}")))
}

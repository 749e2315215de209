//! The routes of one session.

use std::time::Duration;

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use quirelog_api::session::{CloneOptions, LsnReply, MigrationReply, MoveOptions, RestoreOptions, RestoreReply};
use quirelog_api::snapshot::SnapshotOptions;
use quirelog_api::workflow::NewWorkflow;
use reqwest::{Body, Method, Response};
use serde_json::Value;
use serde_json::value::to_raw_value;
use tokio_util::io::ReaderStream;

use crate::parameter::{BodyFields, StatementsBody};
use crate::{
    Client, EngineState, Error, HeldWork, ImportOptions, Outcome, PastPoint, ReleaseChoices, Request, SessionStatus,
    Snapshot, SnapshotList, Statement, StepPage, StepReply, TransactionOptions, Verification, Workflow,
};

const RESERVED_CHARACTERS: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_');

const UPLOAD_CHUNK_BYTES: usize = 1 << 20;
/// A delete may read slow bulk storage, so the attempt timeout is too short. Behind a load balancer nothing else ends it.
const DELETE_TIMEOUT: Duration = Duration::from_secs(120);

/// Streams `file` to [`Session::import`]. `Body::from` reads a file 4 KiB at a time, which takes several times as long.
pub fn build_file_body(file: tokio::fs::File) -> Body {
    Body::wrap_stream(ReaderStream::with_capacity(file, UPLOAD_CHUNK_BYTES))
}

/// Percent-encodes `text` for a path segment or a query value.
pub fn encode_path_segment(text: &str) -> String {
    utf8_percent_encode(text, RESERVED_CHARACTERS).collect()
}

/// Fails for `.` and `..`, which URL normalization would turn into another route even when percent-encoded.
fn encode_id(id: &str) -> Result<String, Error> {
    match id {
        "" | "." | ".." => Err(Error::InvalidArgument(format!("id `{id}` cannot be a URL path segment"))),
        _ => Ok(encode_path_segment(id)),
    }
}

#[derive(Clone)]
pub struct Session {
    client: Client,
    id: String,
}

impl Session {
    pub(crate) fn new(client: Client, id: String) -> Self {
        Self { client, id }
    }

    pub fn id(&self) -> &str {
        &self.id
    }

    pub(crate) fn get_client(&self) -> &Client {
        &self.client
    }

    /// A request to `path` below this session, for `Client::call`.
    pub fn build_request(&self, method: Method, path: &str) -> Result<Request, Error> {
        let path = ["/v1/sessions/", &encode_id(&self.id)?, path].concat();
        Ok(Request { session: Some(self.id.clone()), ..Request::new(method, path) })
    }

    /// A request to `path` below a workflow, for `Client::call`.
    pub fn build_workflow_request(&self, method: Method, workflow_id: &str, path: &str) -> Result<Request, Error> {
        self.build_request(method, &format!("/workflows/{}{path}", encode_id(workflow_id)?))
    }

    /// Commits `statements` as one step, under a new idempotency key.
    pub async fn transact(&self, statements: &[Statement]) -> Result<StepReply, Error> {
        self.transact_with_options(TransactionOptions::default(), statements).await
    }

    /// Commits `statements` at most once per `idempotency_key`. A repeated call returns the first reply.
    pub async fn transact_with_key(&self, idempotency_key: &str, statements: &[Statement]) -> Result<StepReply, Error> {
        let options = TransactionOptions { idempotency_key: Some(idempotency_key), ..TransactionOptions::default() };
        self.transact_with_options(options, statements).await
    }

    pub async fn transact_with_options(
        &self,
        options: TransactionOptions<'_>,
        statements: &[Statement],
    ) -> Result<StepReply, Error> {
        let (if_lsn, if_timeline) = options.if_version.map(|version| (version.lsn, version.timeline)).unzip();
        let fields = BodyFields { if_lsn, if_timeline, workflows: options.workflows, interactive: None };
        let has_fields = if_lsn.is_some() || options.workflows.is_some();
        let body = StatementsBody::new(statements, has_fields.then_some(fields))?;
        let request = self.build_request(Method::POST, "/transactions")?;
        let request = Request { idempotency_key: options.idempotency_key.map(String::from), ..request };
        self.client.commit_statements(request, &body).await
    }

    pub async fn query(&self, statements: &[Statement]) -> Result<StepReply, Error> {
        self.query_path("/query", statements).await
    }

    pub async fn get_status(&self) -> Result<SessionStatus, Error> {
        self.client.call(self.build_request(Method::GET, "")?).await
    }

    /// Returns the first page of the session's committed steps, or the page at `cursor`, a previous page's `next_cursor`.
    pub async fn list_journal(&self, cursor: Option<&str>) -> Result<StepPage, Error> {
        let path = format!("/journal?cursor={}", encode_path_segment(cursor.unwrap_or_default()));
        self.client.call(self.build_request(Method::GET, &path)?).await
    }

    /// Not retried after an unknown outcome, because a retry could delete a re-created session.
    pub async fn delete(&self) -> Result<(), Error> {
        let request = Request { is_idempotent: false, ..self.build_request(Method::DELETE, "")?.without_timeout() };
        tokio::time::timeout(DELETE_TIMEOUT, self.client.call_without_result(request)).await.unwrap_or_else(|_| {
            Err(Error::create_unavailable(
                format!("the delete got no reply within {DELETE_TIMEOUT:?}"),
                Outcome::Unknown,
            ))
        })
    }

    /// Runs the application's migrations that the session lacks, and returns its schema version.
    pub async fn migrate(&self) -> Result<u32, Error> {
        let request = self.build_request(Method::POST, "/migrate")?.without_timeout();
        Ok(self.client.call::<MigrationReply>(request).await?.schema_version)
    }

    pub async fn verify(&self) -> Result<Verification, Error> {
        self.client.call(self.build_request(Method::POST, "/verify")?.without_timeout()).await
    }

    /// `operation` is `checkpoint`, `promote`, `offload`, `compact`, `cleanup` or `vacuum`. A vacuum is not retried after an unknown outcome.
    pub async fn run_maintenance(&self, operation: &str) -> Result<(), Error> {
        let request = self.build_request(Method::POST, &format!("/{}", encode_id(operation)?))?;
        self.client.call_without_result(request.without_timeout()).await
    }

    pub async fn move_to(&self, server_name: &str) -> Result<(), Error> {
        let request = self.build_request(Method::POST, "/move")?.with_json(&MoveOptions { server: server_name.into() });
        self.client.call_without_result(request).await
    }

    /// Creates the session `target_id` as a copy of this one and returns its LSN.
    pub async fn clone_to(&self, target_id: &str) -> Result<u64, Error> {
        self.send_clone(CloneOptions { target: target_id.into(), at: None, lsn: None }).await
    }

    /// As `clone_to`, for a past state from the backup. Works also after the session was deleted.
    pub async fn clone_past_to(&self, target_id: &str, point: &PastPoint) -> Result<u64, Error> {
        let (at, lsn) = point.split_fields();
        self.send_clone(CloneOptions { target: target_id.into(), at, lsn }).await
    }

    /// Replaces the session, which may have been deleted, with a past state from the backup. Its workflows are then held until
    /// `release_workflows`. `options` can be a `PastPoint`.
    pub async fn restore(&self, options: impl Into<RestoreOptions>) -> Result<RestoreReply, Error> {
        self.client
            .call(self.build_request(Method::POST, "/restore")?.with_json(&options.into()).without_timeout())
            .await
    }

    /// Starts to erase the deleted session from the backup. `Client::get_cluster` counts the purges that are pending.
    pub async fn purge(&self) -> Result<(), Error> {
        self.client.call_without_result(self.build_request(Method::POST, "/purge")?).await
    }

    async fn send_clone(&self, options: CloneOptions) -> Result<u64, Error> {
        let request = self.build_request(Method::POST, "/clone")?.with_json(&options);
        Ok(self.client.call::<LsnReply>(Request { is_idempotent: false, ..request.without_timeout() }).await?.lsn)
    }

    /// Creates the session from a SQLite file and returns its LSN. Not retried. An export that holds idempotency keys,
    /// workflows or receipts of messages is refused: use `import_with`.
    pub async fn import(&self, database: impl Into<Body>) -> Result<u64, Error> {
        self.upload_database("/database", database.into()).await
    }

    /// As `import`, for the export of a session. `options` can be an `EngineState`. After `Keep`, call `release_workflows`.
    pub async fn import_with(
        &self,
        database: impl Into<Body>,
        options: impl Into<ImportOptions>,
    ) -> Result<u64, Error> {
        let ImportOptions { engine_state, accept_repeats } = options.into();
        let engine_state = engine_state.map(|engine_state| match engine_state {
            EngineState::Keep => "engine_state=keep",
            EngineState::Drop => "engine_state=drop",
        });
        let parameters: Vec<_> =
            engine_state.into_iter().chain(accept_repeats.then_some("accept_repeats=true")).collect();
        self.upload_database(&format!("/database?{}", parameters.join("&")), database.into()).await
    }

    /// Returns what `release_workflows` would let run.
    pub async fn get_held_work(&self) -> Result<HeldWork, Error> {
        self.client.call(self.build_request(Method::GET, "/held_work")?).await
    }

    /// Lets the workflows and messages of a restored or imported session run. It is refused unless `choices` decides on each
    /// target that is missing or unconfirmed, and on what a restore has undone.
    pub async fn release_workflows(&self, choices: &ReleaseChoices) -> Result<(), Error> {
        let request = self.build_request(Method::POST, "/release_workflows")?.with_json(choices);
        self.client.call_without_result(request).await
    }

    /// The response's body is a SQLite file. Reading it fails unless it is complete.
    pub async fn export(&self) -> Result<Response, Error> {
        self.client.download(self.build_request(Method::GET, "/database")?.without_timeout()).await
    }

    pub async fn create_snapshot(&self, ttl: Duration) -> Result<Snapshot, Error> {
        let options = SnapshotOptions { at: None, lsn: None, ttl_ms: Some(ttl.as_millis() as u64) };
        self.client.call(self.build_request(Method::POST, "/snapshots")?.with_json(&options)).await
    }

    /// Pins a past state from the backup. Works also after the session was deleted.
    pub async fn create_past_snapshot(&self, point: &PastPoint, ttl: Duration) -> Result<Snapshot, Error> {
        let (at, lsn) = point.split_fields();
        let options = SnapshotOptions { at, lsn, ttl_ms: Some(ttl.as_millis() as u64) };
        self.client.call(self.build_request(Method::POST, "/snapshots")?.with_json(&options).without_timeout()).await
    }

    /// Works also after the session was deleted.
    pub async fn list_snapshots(&self) -> Result<SnapshotList, Error> {
        self.client.call(self.build_request(Method::GET, "/snapshots")?).await
    }

    pub async fn query_snapshot(&self, snapshot_id: &str, statements: &[Statement]) -> Result<StepReply, Error> {
        self.query_path(&format!("/snapshots/{}/query", encode_id(snapshot_id)?), statements).await
    }

    pub async fn release_snapshot(&self, snapshot_id: &str) -> Result<(), Error> {
        let request = self.build_request(Method::DELETE, &format!("/snapshots/{}", encode_id(snapshot_id)?))?;
        self.client.call_without_result(request).await
    }

    /// Starts workflow `name` at most once per `workflow_id`. If that id is in use, also by a workflow that has ended,
    /// it returns that workflow with `is_started` false.
    pub async fn start_workflow(&self, workflow_id: &str, name: &str, input: Value) -> Result<Workflow, Error> {
        self.send_start(self.build_workflow_request(Method::PUT, workflow_id, "")?, name, input).await
    }

    /// As [`start_workflow`](Self::start_workflow) followed by [`wait_for_workflow`](Self::wait_for_workflow), in one
    /// request. A short workflow is then one commit.
    pub async fn run_workflow(
        &self,
        workflow_id: &str,
        name: &str,
        input: Value,
        timeout: Duration,
    ) -> Result<Workflow, Error> {
        let request =
            self.build_workflow_request(Method::PUT, workflow_id, &format!("?wait_ms={}", timeout.as_millis()));
        self.send_start(request?.without_timeout(), name, input).await
    }

    async fn send_start(&self, request: Request, name: &str, input: Value) -> Result<Workflow, Error> {
        let input = to_raw_value(&input).expect("a `Value` serializes to JSON");
        self.client.call(request.with_json(&NewWorkflow { name: name.into(), input: Some(&input) })).await
    }

    pub async fn get_workflow(&self, workflow_id: &str) -> Result<Workflow, Error> {
        self.client.call(self.build_workflow_request(Method::GET, workflow_id, "")?).await
    }

    pub async fn get_workflow_with_input(&self, workflow_id: &str) -> Result<Workflow, Error> {
        self.client.call(self.build_workflow_request(Method::GET, workflow_id, "?include_input=true")?).await
    }

    /// Returns the workflow once it has finished, or as it is after `timeout`.
    pub async fn wait_for_workflow(&self, workflow_id: &str, timeout: Duration) -> Result<Workflow, Error> {
        let request =
            self.build_workflow_request(Method::GET, workflow_id, &format!("?wait_ms={}", timeout.as_millis()));
        self.client.call(request?.without_timeout()).await
    }

    pub async fn signal_workflow(&self, workflow_id: &str, signal_name: &str, payload: Value) -> Result<(), Error> {
        let path = format!("/signals/{}", encode_id(signal_name)?);
        let request = self.build_workflow_request(Method::POST, workflow_id, &path)?;
        self.client.call_without_result(request.with_body(payload)).await
    }

    pub async fn cancel_workflow(&self, workflow_id: &str) -> Result<Workflow, Error> {
        self.client.call(self.build_workflow_request(Method::POST, workflow_id, "/cancel")?).await
    }

    pub async fn resume_workflow(&self, workflow_id: &str) -> Result<Workflow, Error> {
        self.client.call(self.build_workflow_request(Method::POST, workflow_id, "/resume")?).await
    }

    /// Continues a failed workflow from the step that failed.
    pub async fn retry_workflow(&self, workflow_id: &str) -> Result<Workflow, Error> {
        self.client.call(self.build_workflow_request(Method::POST, workflow_id, "/retry")?).await
    }

    /// Makes the next attempt of each `run` step that is in its backoff. It is refused if there is none.
    pub async fn retry_workflow_now(&self, workflow_id: &str) -> Result<Workflow, Error> {
        self.client.call(self.build_workflow_request(Method::POST, workflow_id, "/retry_now")?).await
    }

    async fn upload_database(&self, path: &str, database: Body) -> Result<u64, Error> {
        let request = self.build_request(Method::PUT, path)?.without_timeout();
        Ok(self.client.upload::<LsnReply>(request, "application/vnd.sqlite3", database).await?.lsn)
    }

    async fn query_path(&self, path: &str, statements: &[Statement]) -> Result<StepReply, Error> {
        let body = StatementsBody::new(statements, None)?;
        self.client.call_with_statements(self.build_request(Method::POST, path)?, &body).await
    }
}

impl From<PastPoint> for RestoreOptions {
    fn from(point: PastPoint) -> Self {
        let (at, lsn) = point.split_fields();
        Self { at, lsn, accept_unlisted: false }
    }
}

//! The test engine's client side. Every method calls the session service, as a transport does.

use anyhow::{Result, bail};
use quirelog_api::PageOptions;
use quirelog_api::sql::{Statement, StatementList};
use quirelog_api::workflow::{CancelOptions, NewWorkflow, WaitOptions, WorkflowListOptions};
use quirelog_engine::error::Result as ServiceResult;
use quirelog_format::SessionId;
use quirelog_http::call_session_route;
use quirelog_service::{Grant, RequestContext, RequestOptions, SessionService, StatementRequest, Statements};
use quirelog_workflow::{JournalEntry, Status, WorkflowInfo};
use quirelog_workflow_rust::check_plain_json;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::to_raw_value;
use uuid::Uuid;

use super::TestEngine;

const NO_WAIT: WaitOptions = WaitOptions { wait_ms: None };

/// A request for a route under `/v1/sessions/{session}`, for [`TestEngine::send_request`].
#[derive(Clone, Debug, Default)]
pub struct TestRequest<'a> {
    /// The HTTP method.
    pub method: &'a str,
    /// The path segments after the session id, not percent-encoded.
    pub segments: &'a [&'a str],
    /// The query string, without the question mark.
    pub query: &'a str,
    /// The `Idempotency-Key` header. The default is a new version 7 UUID, as over HTTP.
    pub idempotency_key: Option<&'a str>,
    /// The JSON body.
    pub body: String,
}

#[derive(Deserialize)]
struct QueryReply<Row> {
    results: (QueryResult<Row>,),
}

#[derive(Deserialize)]
struct QueryResult<Row> {
    rows: Vec<Row>,
}

impl TestEngine {
    /// Sends any request and parses its reply. An error reply becomes a [`RequestError`](super::RequestError).
    pub async fn send_request<T: DeserializeOwned>(&mut self, session: &str, request: TestRequest<'_>) -> Result<T> {
        let (method, body) = (request.method.parse()?, axum::body::Bytes::from(request.body));
        let reply = self.call_with_key(session, request.idempotency_key, async |service, context| {
            call_session_route(service, context, &method, request.segments, request.query, body.clone()).await
        });
        Ok(serde_json::from_slice(&reply.await?)?)
    }

    async fn call_service<T>(
        &mut self,
        session: &str,
        call: impl AsyncFn(&SessionService, &RequestContext) -> ServiceResult<T>,
    ) -> Result<T> {
        self.call_with_key(session, None, call).await
    }

    /// Repeats `call` after each crash, with the same idempotency key.
    async fn call_with_key<T>(
        &mut self,
        session: &str,
        key: Option<&str>,
        call: impl AsyncFn(&SessionService, &RequestContext) -> ServiceResult<T>,
    ) -> Result<T> {
        let (session, key) = (SessionId::new(session)?, key.map_or_else(|| Uuid::now_v7().to_string(), String::from));
        let result = self.call_process(async |service| {
            let options = RequestOptions { idempotency_key: Some(key.clone()), ..RequestOptions::default() };
            let mut context = service.create_context(session.clone(), Grant::Peer, options);
            // No request is in flight during another, so none can be a retry from before a delete.
            context.is_unbound = false;
            call(service, &context).await
        });
        Ok(result.await??)
    }

    /// Commits `statements` as one transaction.
    pub async fn execute(&mut self, session: &str, statements: &[&str]) -> Result<()> {
        let request = build_statement_request(statements);
        self.call_service(session, async |service, context| service.execute_transaction(context, &request).await)
            .await?;
        Ok(())
    }

    /// Returns the rows of `sql`, each as a tuple such as `(String, i64)`.
    pub async fn query<Row: DeserializeOwned>(&mut self, session: &str, sql: &str) -> Result<Vec<Row>> {
        let request = build_statement_request(&[sql]);
        let reply = self.call_service(session, async |service, context| service.execute_query(context, &request).await);
        Ok(serde_json::from_slice::<QueryReply<Row>>(&reply.await?.into_json())?.results.0.rows)
    }

    /// Starts the workflow registered as `name`, and returns once the start is durable.
    pub async fn start_workflow(
        &mut self,
        session: &str,
        id: &str,
        name: &str,
        input: &impl Serialize,
    ) -> Result<WorkflowInfo> {
        check_plain_json("the input", input).map_err(anyhow::Error::msg)?;
        let input = to_raw_value(input)?;
        let workflow = NewWorkflow { name: name.into(), input: Some(&input) };
        self.call_service(session, async |service, context| {
            service.start_workflow(context, id, &workflow, &NO_WAIT).await?.into_value()
        })
        .await
    }

    /// Sends a signal, and returns once it is durable.
    pub async fn send_signal(
        &mut self,
        session: &str,
        id: &str,
        name: &str,
        payload: &impl Serialize,
    ) -> Result<WorkflowInfo> {
        check_plain_json("the payload", payload).map_err(anyhow::Error::msg)?;
        let payload = to_raw_value(payload)?;
        self.call_service(session, async |service, context| {
            service.signal_workflow(context, id, name, &payload).await?.into_value()
        })
        .await
    }

    /// Asks a workflow to cancel.
    pub async fn cancel_workflow(&mut self, session: &str, id: &str) -> Result<WorkflowInfo> {
        let options = CancelOptions { force: false, wait_ms: Some(0) };
        self.call_service(session, async |service, context| {
            service.cancel_workflow(context, id, &options).await?.into_value()
        })
        .await
    }

    /// Resumes a paused workflow.
    pub async fn resume_workflow(&mut self, session: &str, id: &str) -> Result<WorkflowInfo> {
        self.call_service(session, async |service, context| service.resume_workflow(context, id).await?.into_value())
            .await
    }

    /// Continues a failed workflow from the step that failed.
    pub async fn retry_workflow(&mut self, session: &str, id: &str) -> Result<WorkflowInfo> {
        self.call_service(session, async |service, context| {
            service.retry_workflow(context, id, &NO_WAIT).await?.into_value()
        })
        .await
    }

    /// Ends the backoffs of a workflow's `run` steps.
    pub async fn retry_workflow_now(&mut self, session: &str, id: &str) -> Result<WorkflowInfo> {
        self.call_service(session, async |service, context| {
            service.retry_workflow_now(context, id, &NO_WAIT).await?.into_value()
        })
        .await
    }

    /// Runs until idle, and returns the workflow's state.
    pub async fn get_workflow(&mut self, session: &str, id: &str) -> Result<WorkflowInfo> {
        self.run_until_idle().await?;
        self.call_service(session, async |service, context| {
            service.get_workflow(context, id, &Default::default()).await?.into_value()
        })
        .await
    }

    /// Runs until idle, and returns the workflow's output. It is an error if the workflow has not completed.
    pub async fn get_output<T: DeserializeOwned>(&mut self, session: &str, id: &str) -> Result<T> {
        let workflow = self.get_workflow(session, id).await?;
        if workflow.status != Status::Completed {
            bail!("workflow {id:?} is {}: {}", workflow.status, workflow.error.as_deref().unwrap_or("no error"));
        }
        Ok(serde_json::from_str(workflow.output.as_ref().map_or("null", |output| output.get()))?)
    }

    /// Runs until idle, and returns the workflow's whole journal.
    pub async fn get_journal(&mut self, session: &str, id: &str) -> Result<Vec<JournalEntry>> {
        self.run_until_idle().await?;
        let read_page = async |service: &SessionService, context: &RequestContext, cursor: String| {
            let page = service.list_workflow_journal(context, id, &PageOptions { cursor, limit: None }).await?;
            page.into_value().map(|page| (page.entries, page.next_cursor))
        };
        self.read_pages(session, read_page).await
    }

    /// Runs until idle, and returns the session's workflows that have `status`, or all of them, oldest first.
    pub async fn list_workflows(&mut self, session: &str, status: Option<Status>) -> Result<Vec<WorkflowInfo>> {
        self.run_until_idle().await?;
        self.read_workflows(session, status).await
    }

    pub(super) async fn read_workflows(&mut self, session: &str, status: Option<Status>) -> Result<Vec<WorkflowInfo>> {
        let read_page = async |service: &SessionService, context: &RequestContext, cursor: String| {
            let options = WorkflowListOptions { status, cursor, ..WorkflowListOptions::default() };
            service.list_workflows(context, &options).await?.into_value().map(|page| (page.workflows, page.next_cursor))
        };
        self.read_pages(session, read_page).await
    }

    /// `read_page` returns the items at a cursor, and the next cursor.
    async fn read_pages<Item>(
        &mut self,
        session: &str,
        read_page: impl AsyncFn(&SessionService, &RequestContext, String) -> ServiceResult<(Vec<Item>, Option<String>)>,
    ) -> Result<Vec<Item>> {
        let (mut items, mut next_cursor) = (Vec::new(), Some(String::new()));
        while let Some(cursor) = next_cursor {
            let page =
                self.call_service(session, async |service, context| read_page(service, context, cursor.clone()).await);
            let (page_items, cursor) = page.await?;
            items.extend(page_items);
            next_cursor = cursor;
        }
        Ok(items)
    }
}

fn build_statement_request(statements: &[&str]) -> StatementRequest {
    let build_statement = |sql: &&str| Statement { sql: sql.to_string().into(), ..Statement::default() };
    let list =
        StatementList { statements: statements.iter().map(build_statement).collect(), ..StatementList::default() };
    StatementRequest { statements: Statements::from_list(list), options: Default::default() }
}

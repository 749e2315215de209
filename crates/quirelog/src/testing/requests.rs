//! The test engine's client side. Every method goes through the HTTP routes, without a socket.

use anyhow::{Result, bail};
use http::Method;
use quirelog_format::SessionId;
use quirelog_http::{SessionRequest, check_query_names};
use quirelog_workflow::{JournalEntry, JournalPage, Status, WorkflowInfo, WorkflowPage, check_plain_json};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};
use serde_json::json;
use uuid::Uuid;

use super::TestEngine;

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

#[derive(Serialize)]
struct StartBody<'a, I> {
    name: &'a str,
    input: &'a I,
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
        let key = request.idempotency_key.map_or_else(|| Uuid::now_v7().to_string(), String::from);
        let (method, body) = (request.method.parse::<Method>()?, request.body.into());
        let mut session_request = SessionRequest::new(SessionId::new(session)?, method, request.segments, key, body)?;
        session_request.uri = format!("{}?{}", session_request.uri, request.query).parse()?;
        check_query_names(session_request.route, &session_request.uri)?;
        let response = self.call_process(async |router| router.call_session(&session_request).await).await??;
        let body = axum::body::to_bytes(response.into_body(), usize::MAX).await?;
        Ok(serde_json::from_slice(if body.is_empty() { b"null" } else { &body })?)
    }

    async fn call_route<T: DeserializeOwned>(
        &mut self,
        session: &str,
        method: &str,
        segments: &[&str],
        body: String,
    ) -> Result<T> {
        self.send_request(session, TestRequest { method, segments, body, ..TestRequest::default() }).await
    }

    /// Commits `statements` as one transaction.
    pub async fn execute(&mut self, session: &str, statements: &[&str]) -> Result<()> {
        let statements: Vec<_> = statements.iter().map(|sql| json!({ "sql": sql })).collect();
        let body = json!({ "statements": statements }).to_string();
        self.call_route::<IgnoredAny>(session, "POST", &["transactions"], body).await.map(drop)
    }

    /// Returns the rows of `sql`, each as a tuple such as `(String, i64)`.
    pub async fn query<Row: DeserializeOwned>(&mut self, session: &str, sql: &str) -> Result<Vec<Row>> {
        let body = json!({ "statements": [{ "sql": sql }] }).to_string();
        Ok(self.call_route::<QueryReply<Row>>(session, "POST", &["query"], body).await?.results.0.rows)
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
        self.call_route(session, "PUT", &["workflows", id], serde_json::to_string(&StartBody { name, input })?).await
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
        self.call_route(session, "POST", &["workflows", id, "signals", name], serde_json::to_string(payload)?).await
    }

    /// Asks a workflow to cancel.
    pub async fn cancel_workflow(&mut self, session: &str, id: &str) -> Result<WorkflowInfo> {
        let segments = &["workflows", id, "cancel"];
        let request = TestRequest { method: "POST", segments, query: "wait_ms=0", ..TestRequest::default() };
        self.send_request(session, request).await
    }

    /// Resumes a paused workflow.
    pub async fn resume_workflow(&mut self, session: &str, id: &str) -> Result<WorkflowInfo> {
        self.call_route(session, "POST", &["workflows", id, "resume"], String::new()).await
    }

    /// Continues a failed workflow from the step that failed.
    pub async fn retry_workflow(&mut self, session: &str, id: &str) -> Result<WorkflowInfo> {
        self.call_route(session, "POST", &["workflows", id, "retry"], String::new()).await
    }

    /// Runs until idle, and returns the workflow's state.
    pub async fn get_workflow(&mut self, session: &str, id: &str) -> Result<WorkflowInfo> {
        self.run_until_idle().await?;
        self.call_route(session, "GET", &["workflows", id], String::new()).await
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
        self.read_pages(session, &["workflows", id, "journal"], "", |page: JournalPage| {
            (page.entries, page.next_cursor)
        })
        .await
    }

    /// Runs until idle, and returns the session's workflows that have `status`, or all of them, oldest first.
    pub async fn list_workflows(&mut self, session: &str, status: Option<Status>) -> Result<Vec<WorkflowInfo>> {
        let filter = status.map_or_else(String::new, |status| format!("&status={status}"));
        self.read_pages(session, &["workflows"], &filter, |page: WorkflowPage| (page.workflows, page.next_cursor)).await
    }

    async fn read_pages<Page: DeserializeOwned, Item>(
        &mut self,
        session: &str,
        segments: &[&str],
        filter: &str,
        split_page: fn(Page) -> (Vec<Item>, Option<String>),
    ) -> Result<Vec<Item>> {
        self.run_until_idle().await?;
        let (mut items, mut next_cursor) = (Vec::new(), Some(String::new()));
        while let Some(cursor) = next_cursor {
            let query = &format!("cursor={cursor}{filter}");
            let request = TestRequest { method: "GET", segments, query, ..TestRequest::default() };
            let (page_items, cursor) = split_page(self.send_request(session, request).await?);
            items.extend(page_items);
            next_cursor = cursor;
        }
        Ok(items)
    }
}

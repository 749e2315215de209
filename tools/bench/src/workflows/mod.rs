//! What sleeping and long workflows cost, and the requests that the workflow benchmarks share.

pub mod long_workflow;
pub mod sleepers;
pub mod workers;

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use quirelog_client::{Client, Method, Session, Statement, Workflow};
use serde_json::{Value, json};

pub const COUNTER_QUERY: &str = "SELECT value FROM counter";
const TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Starts a workflow and returns its output, in one request.
pub async fn run_workflow(
    client: &Client,
    session: &Session,
    id: &str,
    name: &str,
    input: Value,
) -> anyhow::Result<Value> {
    let request = session.build_workflow_request(Method::PUT, id, &format!("?wait_ms={}", TIMEOUT.as_millis()))?;
    get_output(client.call(request.with_body(json!({ "name": name, "input": input })).without_timeout()).await?)
}

pub async fn wait_for_output(session: &Session, id: &str) -> anyhow::Result<Value> {
    get_output(session.wait_for_workflow(id, TIMEOUT).await?)
}

fn get_output(workflow: Workflow) -> anyhow::Result<Value> {
    ensure!(workflow.status == "completed", "workflow {} is {}: {}", workflow.id, workflow.status, workflow.error);
    Ok(workflow.output)
}

pub async fn query_value(session: &Session, sql: &str) -> anyhow::Result<i64> {
    let reply = session.query(&[Statement::new(sql)]).await?;
    let value = reply.results.first().and_then(|result| result.rows.first()?.first()?.as_i64());
    value.with_context(|| format!("{sql} returned no integer"))
}

/// Fails if the counter passes `expected_value` or does not reach it.
pub async fn wait_for_counter(session: &Session, expected_value: i64) -> anyhow::Result<()> {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let value = query_value(session, COUNTER_QUERY).await?;
        if value >= expected_value || Instant::now() > deadline {
            ensure!(value == expected_value, "the counter of {} is {value}, expected {expected_value}", session.id());
            return Ok(());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

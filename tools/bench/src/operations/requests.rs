//! Operations over HTTP, each timed from the request to its parsed reply.

use std::time::Duration;

use anyhow::Context;
use quirelog_client::{Method, Request, Session, Statement};
use rand::seq::IndexedRandom;
use serde_json::{Value, json};
use uuid::Uuid;

use super::ledger::{HISTORY_STEP_COUNT, Ledger, check_answer, time_future};
use crate::app::{COUNTER_SCHEMA, INVOICE_QUERY};
use crate::fleet::ledger_file::compute_invoice_amount;
use crate::workflows::{COUNTER_QUERY, query_value, run_workflow, wait_for_output};

const PAGE_ROW_COUNT: usize = 100;
const RANGE_ROW_COUNT: i64 = 400;
const SNAPSHOT_TTL: Duration = Duration::from_secs(60);

/// In the order in which they run.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum HttpOperation {
    Query,
    RangeQuery,
    CreateSnapshot,
    QuerySnapshot,
    SessionStatus,
    ListSessions,
    ListSteps,
    WorkflowStatus,
    WorkflowJournal,
    ListWorkflows,
    ListWaitingWorkflows,
    Signal,
    StartWorkflow,
    TenStepWorkflow,
    CallWorkflow,
    CreateSession,
    CloneSession,
    DeleteSession,
}

impl Ledger {
    pub fn count_available_samples(&self, operation: HttpOperation, sample_count: u32) -> u32 {
        if matches!(operation, HttpOperation::DeleteSession) { self.clone_count } else { sample_count }
    }

    /// Takes sample `index` of `operation`, and checks its answer afterwards.
    pub async fn time_request(&mut self, operation: HttpOperation, index: u32) -> anyhow::Result<Duration> {
        use HttpOperation::*;
        let mut duration = Duration::ZERO;
        match operation {
            Query | RangeQuery | CreateSnapshot | QuerySnapshot => self.send_query(operation, &mut duration).await,
            SessionStatus | ListSessions | ListSteps | WorkflowStatus | WorkflowJournal | ListWorkflows
            | ListWaitingWorkflows => self.send_lookup(operation, &mut duration).await,
            Signal | StartWorkflow | TenStepWorkflow | CallWorkflow => {
                self.send_workflow_request(operation, index, &mut duration).await
            }
            CreateSession | CloneSession | DeleteSession => {
                self.send_session_request(operation, index, &mut duration).await
            }
        }?;
        Ok(duration)
    }

    async fn send_query(&self, operation: HttpOperation, duration: &mut Duration) -> anyhow::Result<()> {
        let (session, first_id) = (&self.session, self.choose_invoice_id());
        let (mut last_id, mut statements) = (first_id, [Statement::new(INVOICE_QUERY).bind(first_id)]);
        let reply = match operation {
            HttpOperation::Query => time_future(duration, session.query(&statements)).await?,
            HttpOperation::RangeQuery => {
                last_id = self.file.invoice_count.min(first_id + RANGE_ROW_COUNT - 1);
                let sql = "SELECT amount FROM invoice WHERE id BETWEEN ? AND ?";
                statements = [Statement::new(sql).bind(first_id).bind(last_id)];
                time_future(duration, session.query(&statements)).await?
            }
            _ => {
                let mut query_duration = Duration::ZERO;
                let snapshot_id = time_future(duration, session.create_snapshot(SNAPSHOT_TTL)).await?.snapshot_id;
                let reply = time_future(&mut query_duration, session.query_snapshot(&snapshot_id, &statements)).await?;
                session.release_snapshot(&snapshot_id).await?;
                if matches!(operation, HttpOperation::QuerySnapshot) {
                    *duration = query_duration;
                }
                reply
            }
        };
        let amounts: Vec<_> = reply.results.into_iter().flat_map(|result| result.rows).flatten().collect();
        check_answer(amounts, (first_id..=last_id).map(compute_invoice_amount).collect::<Vec<_>>())
    }

    async fn send_lookup(&self, operation: HttpOperation, duration: &mut Duration) -> anyhow::Result<()> {
        let id = self.session.id();
        let workflow_id = self.finished_ids.choose(&mut rand::rng()).context("the history is empty")?;
        let cursor = rand::random_range(0..self.finished_ids.len() - PAGE_ROW_COUNT);
        let page = format!("limit={PAGE_ROW_COUNT}&cursor={cursor}");
        // The route, a field of its reply, and that field's value, or its length if it is a list.
        let (path, field, expected) = match operation {
            HttpOperation::SessionStatus => (format!("/{id}"), "id", json!(id)),
            HttpOperation::ListSessions => (format!("?prefix={id}"), "sessions", json!(2)),
            HttpOperation::ListSteps => (format!("/{id}/journal?{page}"), "entries", json!(PAGE_ROW_COUNT)),
            HttpOperation::WorkflowStatus => (format!("/{id}/workflows/{workflow_id}"), "status", json!("completed")),
            HttpOperation::WorkflowJournal => {
                (format!("/{id}/workflows/{workflow_id}/journal"), "entries", json!(HISTORY_STEP_COUNT))
            }
            HttpOperation::ListWorkflows => (format!("/{id}/workflows?{page}"), "workflows", json!(PAGE_ROW_COUNT)),
            _ => (format!("/{id}/workflows?status=waiting"), "workflows", json!(self.waiting_ids.len())),
        };
        let request = Request { session: Some(id.into()), ..Request::new(Method::GET, format!("/v1/sessions{path}")) };
        let reply: Value = time_future(duration, self.client.call(request.without_timeout())).await?;
        check_answer(reply[field].as_array().map_or_else(|| reply[field].clone(), |list| json!(list.len())), expected)
    }

    async fn send_workflow_request(
        &mut self,
        operation: HttpOperation,
        index: u32,
        duration: &mut Duration,
    ) -> anyhow::Result<()> {
        let (client, session) = (&self.client, &self.session);
        let (id, mut expected) = (&Uuid::new_v4().to_string(), self.choose_invoice_id());
        let output = match operation {
            HttpOperation::Signal => {
                let id = &self.waiting_ids[index as usize];
                time_future(duration, session.signal_workflow(id, "go", json!(expected))).await?;
                wait_for_output(session, id).await?
            }
            HttpOperation::StartWorkflow => {
                time_future(duration, session.start_workflow(id, "echo", json!(expected))).await?;
                wait_for_output(session, id).await?
            }
            HttpOperation::TenStepWorkflow => {
                self.counter_value += 10;
                expected = self.counter_value;
                time_future(duration, run_workflow(client, session, id, "count", json!(10))).await?
            }
            _ => {
                let input = json!([self.peer.id(), expected]);
                time_future(duration, run_workflow(client, session, id, "call_peer", input)).await?
            }
        };
        check_answer(output, expected)
    }

    async fn send_session_request(
        &mut self,
        operation: HttpOperation,
        index: u32,
        duration: &mut Duration,
    ) -> anyhow::Result<()> {
        let get_session = |kind| -> Session { self.client.session(format!("{kind}-{}-{index}", self.session.id())) };
        match operation {
            HttpOperation::CreateSession => {
                let session = get_session("new");
                check_answer(time_future(duration, session.transact(&[Statement::new(COUNTER_SCHEMA)])).await?.lsn, 1)
            }
            HttpOperation::CloneSession => {
                let clone = get_session("clone");
                time_future(duration, self.session.clone_to(clone.id())).await?;
                self.clone_count += 1;
                check_answer(query_value(&clone, COUNTER_QUERY).await?, self.counter_value)
            }
            _ => {
                let clone = get_session("clone");
                time_future(duration, clone.delete()).await?;
                check_answer(clone.get_status().await.err().as_ref().and_then(|error| error.code()), Some("not_found"))
            }
        }
    }
}

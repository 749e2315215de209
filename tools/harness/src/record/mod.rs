//! Operations on one ledger that record themselves in its history.
//!
//! An operation must run to its end: one that is dropped midway leaves its effects unrecorded. Those that return
//! `None` have given up, and have reported any violation.

mod copies;
mod finish;
mod workflows;

use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use quirelog_client::{Method, Outcome, Request, SessionStatus, Statement, StepReply, Verification};
use serde::de::IgnoredAny;
use serde_json::json;

use crate::history::{Attempt, AttemptOutcome, History, Interval, Observation, Read, Write, get_time_us};
use crate::ledger::{Probe, Step, StepKind, build_schema};
use crate::report::Rule;
use crate::servers::{Failure, Route, Servers};

pub struct Ledger<'a> {
    pub id: String,
    servers: &'a Servers<'a>,
    document_count: u32,
    next_id: AtomicU64,
    history: Mutex<History>,
    /// Targets of clones and imports that failed, with the reported outcome.
    failed_copies: Mutex<Vec<(String, Outcome)>>,
}

fn build_request(method: Method, session_id: &str, path: &str) -> Request {
    Request::new(method, format!("/v1/sessions/{session_id}{path}"))
}

fn build_sql_request(session_id: &str, path: &str, statements: &[Statement]) -> Request {
    build_request(Method::POST, session_id, path).with_body(json!({ "statements": statements }))
}

impl<'a> Ledger<'a> {
    /// Creates a session with a random id and `document_count` documents.
    pub async fn create(servers: &'a Servers<'a>, document_count: u32) -> Option<Self> {
        let id = format!("harness-{:016x}", rand::random::<u64>());
        let request = build_sql_request(&id, "/transactions", &build_schema()).with_key(&id);
        servers.call::<IgnoredAny>(Route::Any, &request).await?;
        let (history, failed_copies) = Default::default();
        let ledger = Self { id, servers, document_count, next_id: 0.into(), history, failed_copies };
        ledger.commit_step(Route::Any, ledger.build_rewrite_step()).await?;
        Some(ledger)
    }

    fn allocate_id(&self, prefix: &str) -> String {
        format!("{prefix}-{}", self.next_id.fetch_add(1, Ordering::Relaxed))
    }

    pub fn build_step(&self, kind: StepKind) -> Step {
        Step { id: self.allocate_id("step"), seed: rand::random(), kind }
    }

    pub fn build_small_step(&self) -> Step {
        let first_id = rand::random_range(0..self.document_count);
        self.build_step(StepKind::WriteDocuments { first_id, count: rand::random_range(1..=3) })
    }

    pub fn build_rewrite_step(&self) -> Step {
        self.build_step(StepKind::WriteDocuments { first_id: 0, count: self.document_count })
    }

    pub fn build_delete_step(&self) -> Step {
        self.build_step(StepKind::DeleteDocuments { first_id: rand::random_range(0..self.document_count) })
    }

    async fn attempt_write(&self, route: Route, write: &mut Write) -> Result<(), Failure> {
        let step = &write.step;
        let request = build_sql_request(&self.id, "/transactions", &step.build_statements());
        let request = Request { idempotency_key: write.has_key.then(|| step.id.clone()), ..request };
        let expected_codes = if matches!(step.kind, StepKind::ViolateConstraint) { &["sql_error"][..] } else { &[] };
        let start_us = get_time_us();
        let (outcome, count_name, result) = match self.servers.call_once(route, &request, expected_codes).await {
            Ok(reply) => (AttemptOutcome::Committed(reply), "attempts.committed", Ok(())),
            Err(failure) => match (failure.outcome, &*failure.code) {
                (Outcome::NotCommitted, "no_reply") => {
                    (AttemptOutcome::NotCommitted, "attempts.not_sent", Err(failure))
                }
                (Outcome::NotCommitted, "sql_error") => (AttemptOutcome::NotCommitted, "attempts.failed", Err(failure)),
                (Outcome::NotCommitted, _) => (AttemptOutcome::NotCommitted, "attempts.not_committed", Err(failure)),
                (Outcome::Unknown, "no_reply") => (AttemptOutcome::Unknown, "attempts.no_reply", Err(failure)),
                (Outcome::Unknown, _) => (AttemptOutcome::Unknown, "attempts.unknown", Err(failure)),
            },
        };
        self.servers.report.add_count(count_name, 1);
        write.attempts.push(Attempt { interval: Interval::end_now(start_us), outcome });
        result
    }

    /// Makes one attempt, with or without a key. Returns whether it succeeded.
    pub async fn attempt_step(&self, route: Route, step: Step) -> bool {
        let mut write = Write { step, has_key: rand::random(), attempts: Vec::new() };
        let result = self.attempt_write(route, &mut write).await;
        self.history.lock().writes.push(write);
        result.is_ok()
    }

    /// Repeats `step` under its key until it is acknowledged.
    pub async fn commit_step(&self, route: Route, step: Step) -> Option<()> {
        let mut write = Write { step, has_key: true, attempts: Vec::new() };
        let result = self.servers.retry(&self.id, async || self.attempt_write(route, &mut write).await).await;
        self.history.lock().writes.push(write);
        result
    }

    /// Sends a random earlier step again, whatever its outcome was. Returns whether it succeeded.
    pub async fn repeat_earlier_step(&self, route: Route) -> bool {
        let (index, mut write) = {
            let writes = &self.history.lock().writes;
            let first_index = if rand::random() { 0 } else { writes.len().saturating_sub(20) };
            let index = rand::random_range(first_index..writes.len());
            // The ledger's first step has a key.
            let index = writes[..=index].iter().rposition(|write| write.has_key).unwrap_or_default();
            (index, Write { step: writes[index].step.clone(), has_key: true, attempts: Vec::new() })
        };
        let result = self.attempt_write(route, &mut write).await;
        self.servers.report.add_count("repeated_keys", 1);
        let attempts = &mut self.history.lock().writes[index].attempts;
        attempts.append(&mut write.attempts);
        attempts.sort_by_key(|attempt| attempt.interval.end_us);
        result.is_ok()
    }

    pub async fn attempt_query(&self, route: Route, probe: Probe) -> Result<(), Failure> {
        let request = build_sql_request(&self.id, "/query", &probe.build_statements());
        let start_us = get_time_us();
        let StepReply { lsn, results, .. } = self.servers.call_once(route, &request, &[]).await?;
        let observations = vec![Observation { probe, results }];
        self.record_read(Read { kind: "query", interval: Interval::end_now(start_us), lsn: Some(lsn), observations });
        Ok(())
    }

    pub async fn query(&self, route: Route, probe: Probe) -> Option<()> {
        self.servers.retry(&self.id, async || self.attempt_query(route, probe.clone()).await).await
    }

    fn record_read(&self, read: Read) {
        self.servers.report.add_count(&format!("reads.{}", read.kind), 1);
        self.history.lock().reads.push(read);
    }

    /// `operation` is `checkpoint`, `promote`, `offload`, `compact`, `cleanup` or `vacuum`.
    pub async fn attempt_maintenance(&self, route: Route, operation: &str) -> Result<(), Failure> {
        let request = build_request(Method::POST, &self.id, &format!("/{operation}"));
        self.servers.call_once::<IgnoredAny>(route, &request, &[]).await?;
        self.servers.report.add_count(&format!("maintenance.{operation}"), 1);
        Ok(())
    }

    pub async fn run_maintenance(&self, route: Route, operation: &str) -> Option<()> {
        self.servers.retry(operation, async || self.attempt_maintenance(route, operation).await).await
    }

    pub async fn get_status(&self, route: Route) -> Option<SessionStatus> {
        self.servers.call(route, &build_request(Method::GET, &self.id, "")).await
    }

    pub async fn move_to(&self, route: Route, server_name: &str) -> Option<()> {
        let request = build_request(Method::POST, &self.id, "/move").with_body(json!({ "server": server_name }));
        // A serving process that is down or draining is refused, and so is the earlier of two concurrent moves.
        let attempt = async || {
            let Servers { started_move_count, ended_move_count, report, .. } = self.servers;
            let earlier_move_count = ended_move_count.load(Ordering::SeqCst);
            started_move_count.fetch_add(1, Ordering::SeqCst);
            let expected_codes = ["not_found", "invalid_request", "superseded"];
            let result = self.servers.call_once::<IgnoredAny>(route, &request, &expected_codes).await;
            // An attempt that has ended has a lower sequence than this one, even if its outcome is unknown.
            let is_concurrent = started_move_count.load(Ordering::SeqCst) > earlier_move_count + 1;
            ended_move_count.fetch_add(1, Ordering::SeqCst);
            if !is_concurrent && result.as_ref().is_err_and(|failure| failure.code == "superseded") {
                let detail = format!("{} was superseded, but no other move was concurrent", request.path);
                report.add_violation(Rule::UnexpectedError, detail);
            }
            result
        };
        self.servers.retry(&request.path, attempt).await?;
        self.servers.report.add_count("moves", 1);
        Some(())
    }

    pub async fn verify(&self, route: Route) -> Option<()> {
        self.verify_session(route, &self.id).await
    }

    async fn verify_session(&self, route: Route, session_id: &str) -> Option<()> {
        let reply: Verification = self.servers.call(route, &build_request(Method::POST, session_id, "/verify")).await?;
        self.servers.report.add_count("verifications", 1);
        if !reply.ok {
            self.servers.report.add_violation(Rule::Verify, format!("{session_id}: {:?}", reply.problems));
        }
        Some(())
    }
}

//! Snapshots, clones and imports: each fixes one state of a ledger, which is then read while the ledger changes.

use quirelog_client::{Error, Method, Snapshot, StepReply};
use serde::de::IgnoredAny;
use serde_json::json;

use super::{Ledger, build_request, build_sql_request};
use crate::history::{Interval, Observation, Read, get_time_us};
use crate::ledger::Probe;
use crate::random_faults::FULL_HOT_BUDGET_BYTES;
use crate::report::{Report, Rule};
use crate::servers::{Failure, Route};

const SNAPSHOT_TTL_MS: u64 = 60_000;
const SNAPSHOT_LIMIT_CODE: &str = "limit_exceeded";

pub struct OpenSnapshot {
    path: String,
    read: Read,
}

/// The limit on snapshots is a share of the hot budget. Shards learn of a new budget late, so the limit that the refusal
/// states shows which budget applied, and the time of the request does not.
fn is_caused_by_lowered_budget(refusal: &Failure, report: &Report) -> bool {
    let parse_limit_bytes = || refusal.detail.split_once("limit of ")?.1.split_once(" bytes")?.0.parse::<u64>().ok();
    report.get_count("faults.FillHotTier") > 0
        && parse_limit_bytes().is_some_and(|limit_bytes| limit_bytes < FULL_HOT_BUDGET_BYTES)
}

impl Ledger<'_> {
    pub async fn create_snapshot(&self, route: Route) -> Option<OpenSnapshot> {
        let request = build_request(Method::POST, &self.id, "/snapshots").with_body(json!({"ttl_ms": SNAPSHOT_TTL_MS}));
        let start_us = get_time_us();
        let attempt = async || match self.servers.call_once(route, &request, &[SNAPSHOT_LIMIT_CODE]).await {
            Err(failure) if failure.code == SNAPSHOT_LIMIT_CODE => {
                let is_retryable = is_caused_by_lowered_budget(&failure, self.servers.report);
                if !is_retryable {
                    let detail = format!("POST {}: {}", request.path, failure.detail);
                    self.servers.report.add_violation(Rule::UnexpectedError, detail);
                }
                Err(Failure { is_retryable, ..failure })
            }
            result => result,
        };
        let Snapshot { snapshot_id, lsn, .. } = self.servers.retry(&request.path, attempt).await?;
        let interval = Interval::end_now(start_us);
        let read = Read { kind: "snapshot", interval, lsn: Some(lsn), observations: Vec::new() };
        Some(OpenSnapshot { path: format!("/snapshots/{snapshot_id}"), read })
    }

    pub async fn scan_snapshot(&self, route: Route, snapshot: &mut OpenSnapshot) -> Option<()> {
        let request = build_sql_request(&self.id, &format!("{}/query", snapshot.path), &Probe::Scan.build_statements());
        let attempt = async || self.servers.call_once(route, &request, &["snapshot_expired"]).await;
        let Some(StepReply { lsn, results, .. }) = self.servers.retry(&request.path, attempt).await else {
            let age_ms = (get_time_us() - snapshot.read.interval.start_us) / 1000;
            if age_ms < SNAPSHOT_TTL_MS {
                let detail = format!("{}: a snapshot is unreadable {age_ms} ms after its creation", self.id);
                self.servers.report.add_violation(Rule::SnapshotIsolation, detail);
            }
            return None;
        };
        if Some(lsn) != snapshot.read.lsn {
            let detail = format!("{}: a snapshot at LSN {:?} answered at LSN {lsn}", self.id, snapshot.read.lsn);
            self.servers.report.add_violation(Rule::SnapshotIsolation, detail);
        }
        snapshot.read.observations.push(Observation { probe: Probe::Scan, results });
        Some(())
    }

    pub async fn release_snapshot(&self, route: Route, snapshot: OpenSnapshot) -> Option<()> {
        self.record_read(snapshot.read);
        self.servers.call::<IgnoredAny>(route, &build_request(Method::DELETE, &self.id, &snapshot.path)).await.map(drop)
    }

    pub async fn check_clone(&self) -> Option<()> {
        let copy_id = self.allocate_id(&self.id);
        let request = build_request(Method::POST, &self.id, "/clone").with_body(json!({ "target": copy_id }));
        let start_us = get_time_us();
        let result = self.servers.call_once::<IgnoredAny>(Route::Any, &request, &[]).await;
        self.check_copy("clone", copy_id, Interval::end_now(start_us), result.map(drop)).await
    }

    /// Exports the ledger and imports the file as a new session.
    pub async fn check_import(&self) -> Option<()> {
        let copy_id = self.allocate_id(&self.id);
        let start_us = get_time_us();
        let file = self.export_database().await?;
        let interval = Interval::end_now(start_us);
        let id = &copy_id;
        let import = self.servers.attempt(Route::Any, id, &[], |client| async move {
            client.session(id).import_with(file, quirelog_client::EngineState::Drop).await
        });
        let result = import.await;
        self.check_copy("import", copy_id, interval, result.map(drop)).await
    }

    pub(super) async fn export_database(&self) -> Option<Vec<u8>> {
        let download = |client: quirelog_client::Client| async move {
            let response = client.send(build_request(Method::GET, &self.id, "/database")).await?;
            Ok::<_, Error>(response.bytes().await?.into())
        };
        self.servers.retry("export", async || self.servers.attempt(Route::Any, "export", &[], download).await).await
    }

    async fn check_copy(
        &self,
        kind: &'static str,
        copy_id: String,
        interval: Interval,
        creation: Result<(), Failure>,
    ) -> Option<()> {
        if let Err(failure) = creation {
            self.failed_copies.lock().push((copy_id, failure.outcome));
            return None;
        }
        // The copy must outlive the packs that it was made from.
        self.replace_all_packs(Route::Any).await?;
        let mut observations = Vec::new();
        for (path, probe) in [("/query", Probe::Scan), ("/transactions", Probe::StepOnCopy(self.build_small_step()))] {
            let request = build_sql_request(&copy_id, path, &probe.build_statements()).with_key(&copy_id);
            let StepReply { results, .. } = self.servers.call(Route::Any, &request).await?;
            observations.push(Observation { probe, results });
        }
        self.record_read(Read { kind, interval, lsn: None, observations });
        self.verify_session(Route::Any, &copy_id).await?;
        self.delete_session(&copy_id).await
    }

    /// Rewrites every document and deletes the packs that this makes obsolete.
    pub async fn replace_all_packs(&self, route: Route) -> Option<()> {
        self.commit_step(route, self.build_rewrite_step()).await?;
        for operation in ["checkpoint", "promote", "compact", "cleanup"] {
            self.run_maintenance(route, operation).await?;
        }
        Some(())
    }

    /// Sends a request without a body to a session, and returns whether the session existed.
    pub(super) async fn call_if_present(&self, method: Method, session_id: &str) -> Option<bool> {
        let request = build_request(method, session_id, "");
        let attempt = async || match self.servers.call_once::<IgnoredAny>(Route::Any, &request, &["not_found"]).await {
            Err(failure) if failure.code == "not_found" => Ok(false),
            result => result.map(|_| true),
        };
        self.servers.retry(&request.path, attempt).await
    }

    pub(super) async fn delete_session(&self, session_id: &str) -> Option<()> {
        self.call_if_present(Method::DELETE, session_id).await.map(drop)
    }
}

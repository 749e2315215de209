//! Reads a ledger's final state and checks its history against it.

use std::time::{Duration, Instant};

use quirelog_client::{Method, Outcome};
use serde::Deserialize;

use super::{Ledger, build_request};
use crate::check::check_history;
use crate::history::{FinalState, JournalEntry};
use crate::ledger::Probe;
use crate::report::Rule;
use crate::servers::Route;

const WORKFLOW_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Deserialize)]
struct JournalPage {
    entries: Vec<JournalEntry>,
    next_cursor: Option<String>,
}

impl Ledger<'_> {
    /// Checks the ledger and deletes it. After a violation it keeps the ledger, and saves its history and final
    /// database in a temporary directory.
    pub async fn finish(self, max_clock_skew: Duration) -> anyhow::Result<()> {
        let report = self.servers.report;
        let Some((file, journal)) = self.read_final_state().await else {
            report.add_violation(Rule::Liveness, format!("{}: the final state is unreadable", self.id));
            return Ok(());
        };
        let directory = tempfile::Builder::new().prefix(&self.id).tempdir()?;
        let database_path = directory.path().join("final.sqlite");
        std::fs::write(&database_path, file)?;
        let final_state = FinalState { database: rusqlite::Connection::open(database_path)?, journal };
        let history = std::mem::take(&mut *self.history.lock());

        let mut acknowledgement_times_us: Vec<_> =
            history.writes.iter().filter_map(|write| Some(write.list_replies().next()?.0.end_us)).collect();
        acknowledgement_times_us.sort_unstable();
        let max_gap_us = acknowledgement_times_us.windows(2).map(|pair| pair[1] - pair[0]).max();
        report.raise_maximum("max_ms_between_acknowledgements", max_gap_us.unwrap_or_default() / 1000);
        report.add_count("acknowledged_steps", acknowledgement_times_us.len() as u64);
        report.add_count("workflows", history.workflows.len() as u64);
        report.add_count("checked_ledgers", 1);

        let check = move || (check_history(&history, &final_state, max_clock_skew), history);
        let (violations, history) = tokio::task::spawn_blocking(check).await?;
        if violations.is_empty() {
            if report.has_passed() {
                self.delete_session(&self.id).await;
            }
            return Ok(());
        }
        std::fs::write(directory.path().join("history.json"), serde_json::to_vec(&history)?)?;
        report.add_history_directory(directory);
        for violation in violations {
            report.add_violation(violation.rule, format!("{}: {}", self.id, violation.detail));
        }
        Ok(())
    }

    async fn read_final_state(&self) -> Option<(Vec<u8>, Vec<JournalEntry>)> {
        let mut workflows = std::mem::take(&mut self.history.lock().workflows);
        let deadline = Instant::now() + WORKFLOW_TIMEOUT;
        for run in &mut workflows {
            let timeout = deadline.saturating_duration_since(Instant::now()).max(Duration::from_secs(5));
            self.wait_for_workflow(run, timeout).await;
        }
        self.history.lock().workflows = workflows;
        self.check_failed_copies().await?;
        self.commit_step(Route::Any, self.build_small_step()).await?;
        self.query(Route::Any, Probe::Scan).await?;
        self.verify(Route::Any).await?;
        let file = self.export_database().await?;
        Some((file, self.read_journal().await?))
    }

    async fn check_failed_copies(&self) -> Option<()> {
        let failed_copies = std::mem::take(&mut *self.failed_copies.lock());
        for (copy_id, outcome) in failed_copies {
            if !self.call_if_present(Method::GET, &copy_id).await? {
                continue;
            }
            if outcome == Outcome::NotCommitted {
                let detail = format!("{copy_id} exists, but its creation was not_committed");
                self.servers.report.add_violation(Rule::NotCommitted, detail);
            }
            self.verify_session(Route::Any, &copy_id).await?;
            self.delete_session(&copy_id).await?;
        }
        Some(())
    }

    async fn read_journal(&self) -> Option<Vec<JournalEntry>> {
        let mut journal = Vec::new();
        let mut path = "/journal".to_string();
        loop {
            let page: JournalPage = self.servers.call(Route::Any, &build_request(Method::GET, &self.id, &path)).await?;
            journal.extend(page.entries);
            let Some(cursor) = page.next_cursor else { return Some(journal) };
            path = format!("/journal?cursor={}", quirelog_client::encode_path_segment(&cursor));
        }
    }
}

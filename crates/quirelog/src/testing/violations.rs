//! Fails a test whose workflow makes steps concurrent in a way that pauses it in production, or would differ after a replay.

use anyhow::{Result, bail};
use quirelog_workflow::Status;
use quirelog_workflow_rust::{REPLAY_CHECK_PREFIX, VIOLATION_PREFIX};

use super::TestEngine;

impl TestEngine {
    /// Reports each such pause once, so that a test can go on to deploy a fix and resume the workflow.
    pub(super) async fn check_violations(&mut self) -> Result<()> {
        for (session, _) in
            self.list_summaries().await?.into_iter().filter(|(_, summary)| summary.get_paused_count() > 0)
        {
            for workflow in self.read_workflows(&session, Some(Status::Paused)).await? {
                let is_violation = |reason: &String| {
                    [VIOLATION_PREFIX, REPLAY_CHECK_PREFIX].iter().any(|prefix| reason.starts_with(prefix))
                };
                let Some(reason) = workflow.error.filter(is_violation) else {
                    continue;
                };
                let report = format!("workflow {:?} of session {session:?} is paused: {reason}", workflow.id);
                if self.reported_violations.insert(report.clone()) {
                    bail!(report);
                }
            }
        }
        Ok(())
    }
}

//! The metrics and log lines of a workflow's life cycle. Starts and completions are frequent, so they log at debug level.

use metrics::counter;
use quirelog_format::SessionId;

use crate::Error;

pub fn report_start(session: &SessionId, workflow_id: &str, name: &str) {
    counter!("quirelog_workflow_starts_total").increment(1);
    tracing::debug!(%session, workflow_id, name, "workflow started");
}

/// `error` is `None` for a workflow that returned an output.
pub fn report_finish(session: &SessionId, workflow_id: &str, error: Option<&Error>) {
    match error {
        None => {
            counter!("quirelog_workflow_completions_total").increment(1);
            tracing::debug!(%session, workflow_id, "workflow completed");
        }
        Some(error) if error.is_cancelled() => {
            counter!("quirelog_workflow_cancellations_total").increment(1);
            tracing::info!(%session, workflow_id, "workflow cancelled");
        }
        Some(error) => {
            counter!("quirelog_workflow_failures_total").increment(1);
            tracing::warn!(%session, workflow_id, error = error.message(), "workflow failed");
        }
    }
}

/// For a run of journal version 1 whose code would pause any later run.
pub fn report_violation(session: &SessionId, workflow_id: &str, violation: &str) {
    counter!("quirelog_workflow_concurrency_warnings_total").increment(1);
    tracing::warn!(%session, workflow_id, violation, "the next run of this workflow will pause");
}

pub fn report_pause(session: &SessionId, workflow_id: &str, reason: &str) {
    counter!("quirelog_workflow_pauses_total").increment(1);
    tracing::warn!(%session, workflow_id, reason, "workflow paused");
}

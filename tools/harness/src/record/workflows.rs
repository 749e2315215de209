//! Runs `sql_script` workflows with timers and signals.

use std::time::Duration;

use jiff::Timestamp;
use quirelog_client::{Method, Workflow};
use serde::de::IgnoredAny;
use serde_json::json;

use super::{Ledger, build_request};
use crate::history::{Completion, WorkflowRun, WorkflowStep, get_time_us};
use crate::servers::Route;

impl Ledger<'_> {
    /// Starts a workflow and sends its two signals. Every request is sent again after it was acknowledged: if the
    /// first signal were buffered twice, the step that waits for the second would commit before that is sent.
    pub async fn run_workflow(&self) -> Option<()> {
        let id = self.allocate_id("workflow");
        // The engine awaits deadlines beyond 2 s through the store, and nearer ones in memory.
        let sleep_ms = if rand::random_bool(0.3) { 2500 } else { rand::random_range(1..300) };
        let wake_at = Timestamp::now() + Duration::from_millis(rand::random_range(0..4000));
        let enabled_at_us = get_time_us();
        let build_step =
            |sleep_ms, wake_at_ms| WorkflowStep { step: self.build_small_step(), enabled_at_us, sleep_ms, wake_at_ms };
        let mut steps = vec![
            build_step(None, None),
            build_step(None, None),
            build_step(None, None),
            build_step(Some(sleep_ms), None),
            build_step(None, Some(wake_at.as_millisecond())),
        ];
        let signal_step_indexes = [1, 2];
        let script = steps.iter().enumerate().map(|(index, step)| {
            json!({
                "statements": step.step.build_statements(),
                "signal": signal_step_indexes.contains(&index).then_some("approval"),
                "sleep_ms": step.sleep_ms,
                "wake_at": step.wake_at_ms.map(|_| wake_at),
            })
        });
        let body = json!({"name": "sql_script", "input": {"steps": script.collect::<Vec<_>>()}});
        let start = build_request(Method::PUT, &self.id, &format!("/workflows/{id}")).with_body(body);
        self.servers.call::<IgnoredAny>(Route::Any, &start).await?;
        for index in signal_step_indexes {
            let signal = build_request(Method::POST, &self.id, &format!("/workflows/{id}/signals/approval"));
            let signal = signal.with_key(&format!("{id}-{index}")).with_body(json!(index));
            steps[index].enabled_at_us = get_time_us();
            for request in [&signal, &signal, &start] {
                self.servers.call::<IgnoredAny>(Route::Any, request).await?;
            }
        }
        self.history.lock().workflows.push(WorkflowRun { id, steps, completion: None });
        Some(())
    }

    /// Records the output of `run` if it completes within `timeout`.
    pub(super) async fn wait_for_workflow(&self, run: &mut WorkflowRun, timeout: Duration) -> Option<()> {
        let request = build_request(Method::GET, &self.id, &format!("/workflows/{}?wait_ms=1000", run.id));
        let poll = async {
            loop {
                let workflow: Workflow = self.servers.call(Route::Any, &request).await?;
                if !["running", "waiting"].contains(&&*workflow.status) {
                    return Some(workflow);
                }
            }
        };
        let mut workflow = tokio::time::timeout(timeout, poll).await.ok()??;
        let results = serde_json::from_value(workflow.output.get_mut("results")?.take()).ok()?;
        run.completion = Some(Completion { observed_at_us: get_time_us(), results });
        Some(())
    }
}

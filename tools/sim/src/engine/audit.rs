//! What the clients check after the fault phase.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use axum::body::Body;
use futures::future::join_all;
use http::{Method, Request, Response, StatusCode};
use serde_json::Value;

use super::client::Client;
use crate::Check;
use crate::environment::{Host, format_server_url};
use crate::scenario::Scenario;

/// How long a cluster that may have lost data is asked for each session.
const REFUSAL_TIMEOUT_MS: u64 = 8_000;

/// Returns once the workflows have finished by themselves and every session has committed again.
pub async fn wait_for_recovery(scenario: Arc<Scenario>) {
    let client = Client { scenario: scenario.clone(), host: Host::Client };
    client.wait_until_idle().await;
    for (session, workflow) in scenario.effects.list_runnable_workflows() {
        let info = client.get_until_answered(&format!("/{session}/workflows/{workflow}")).await;
        if info["status"] != "completed" {
            let detail = format!("workflow {workflow} of the idle session {session} is {info}, expected completed");
            scenario.world.record_violation(Check::Workflows, detail);
        }
        scenario.world.count_event("workflows.completed");
    }
    for session in &scenario.sessions {
        while !client.insert_effect(session.as_str(), 1).await {
            scenario.world.sleep_randomly(50..250).await;
        }
    }
}

/// Reads every session, which must hold the effects of all runnable workflows. If the faults can lose data, a refusal
/// is accepted too, once a process reports that it is not ready.
pub async fn read_sessions(scenario: Arc<Scenario>) {
    let client = Client { scenario: scenario.clone(), host: Host::Client };
    let Scenario { world, effects, suite, .. } = &*scenario;
    let deadline_ms = world.get_time_ms() + REFUSAL_TIMEOUT_MS;
    let read_session = async |session: &str| loop {
        match client.read_effects(session).await {
            Some(_) if suite.can_lose_data() => return world.count_event("sessions.served_after_data_loss"),
            Some(list) => return effects.check_completeness(session, &list),
            None if suite.can_lose_data()
                && world.get_time_ms() > deadline_ms
                && client.is_refusal_reported().await =>
            {
                return world.count_event("sessions.refused_after_data_loss");
            }
            None => world.sleep_randomly(50..250).await,
        }
    };
    join_all(scenario.sessions.iter().map(|session| read_session(session.as_str()))).await;
}

/// A wake time on a later day is that of the end of retention.
fn has_work(status: &Value) -> bool {
    status["wake_at"].as_str().is_some_and(|time| time < "2030-01-02")
}

impl Client {
    /// A listing opens no session, so it helps no workflow. Two equal listings show all shards at one instant.
    async fn wait_until_idle(&self) {
        let mut previous_states = None;
        loop {
            let listing = self.get_until_answered("").await;
            let sessions = listing["sessions"].as_array().expect("a listing has sessions");
            let states = sessions.iter().map(|status| [&status["uid"], &status["lsn"]].map(Value::clone));
            let states = Some(states.collect::<Vec<_>>());
            if states == previous_states && !sessions.iter().any(has_work) {
                return;
            }
            previous_states = states;
            self.scenario.world.sleep_randomly(100..300).await;
        }
    }

    async fn is_refusal_reported(&self) -> bool {
        let transport = self.scenario.create_transport(self.host);
        let checks = self.scenario.list_servers().into_iter().map(|server| {
            let request = Request::get(format!("{}/readyz", format_server_url(server))).body(Body::empty());
            transport.send_http_request(request.expect("the URL is valid"))
        });
        let is_unready = |response: Response<Body>| response.status() == StatusCode::SERVICE_UNAVAILABLE;
        self.scenario.has_unready_store.load(Ordering::Relaxed)
            || join_all(checks).await.into_iter().flatten().any(is_unready)
    }

    /// Returns `Null` for an error that is not retryable.
    async fn get_until_answered(&self, path: &str) -> Value {
        loop {
            match self.send_request(Method::GET, path, None, &Value::Null).await {
                Err(failure) if failure.retryable => self.scenario.world.sleep_randomly(50..250).await,
                reply => return reply.unwrap_or_default(),
            }
        }
    }
}

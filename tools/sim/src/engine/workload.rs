//! What the clients do during the fault phase.

use std::sync::Arc;

use futures::future::{join_all, join3};
use http::Method;
use parking_lot::Mutex;
use quirelog_format::SessionId;
use serde_json::{Value, json};

use super::client::Client;
use super::moves::Move;
use super::workflow::{Action, SIGNAL_NAME, WORKFLOW_NAME};
use crate::Suite;
use crate::checker::OperationId;
use crate::environment::Host;
use crate::scenario::{FAULT_PHASE_MS, Scenario};

const CLIENT_COUNT: usize = 6;
const MAX_SIGNAL_ATTEMPT_COUNT: u64 = 10;

/// Returns once the fault phase is over and every operation has ended.
pub async fn run_workload(scenario: Arc<Scenario>) {
    let client = Client { scenario, host: Host::Client };
    // In some runs the last of three sessions gets only messages.
    let written_session_count = client.scenario.world.draw_item(&[2, client.scenario.sessions.len()]);
    let written_sessions = &client.scenario.sessions[..written_session_count];
    let moves = Mutex::default();
    let operations = join_all((0..CLIENT_COUNT).map(|_| client.run_operations(written_sessions, &moves)));
    let past_reads = join_all((0..CLIENT_COUNT / 2).map(|_| client.read_past_states()));
    join3(operations, client.delete_sessions(), past_reads).await;
}

impl Client {
    fn is_fault_phase(&self) -> bool {
        self.scenario.world.get_time_ms() < FAULT_PHASE_MS
    }

    fn draw_session(&self) -> String {
        self.scenario.world.draw_item(&self.scenario.sessions).to_string()
    }

    async fn run_operations(&self, written_sessions: &[SessionId], moves: &Mutex<Vec<Move>>) {
        let world = &self.scenario.world;
        while self.is_fault_phase() {
            let (session, max_attempt_count) = (self.draw_session(), world.draw_item(&[1, 4]));
            let written_session = world.draw_item(written_sessions).to_string();
            match world.draw_number(0..100) {
                0..35 => drop(self.insert_effect(&written_session, max_attempt_count).await),
                35..55 => drop(self.read_effects(&session).await),
                55..60 => self.read_snapshot(&session).await,
                60..90 => self.run_workflow(&written_session, max_attempt_count).await,
                90..98 => {
                    let route = world.draw_item(&["checkpoint", "promote", "offload", "compact", "cleanup"]);
                    drop(self.send_request(Method::POST, &format!("/{session}/{route}"), None, &Value::Null).await);
                }
                _ => self.move_session(&session, moves).await,
            }
            world.sleep_randomly(0..150).await;
        }
    }

    async fn read_past_states(&self) {
        while self.scenario.suite == Suite::Backup && self.is_fault_phase() {
            self.scenario.world.sleep_randomly(0..300).await;
            self.read_past_state(&self.draw_session()).await;
        }
    }

    /// Never deletes the first session, so that the strictest checks apply to it.
    async fn delete_sessions(&self) {
        let Scenario { world, sessions, suite, .. } = &*self.scenario;
        while *suite == Suite::Deletes && self.is_fault_phase() {
            world.sleep_randomly(0..1_000).await;
            let session = world.draw_item(&sessions[1..]).to_string();
            // An effect can be seen to return only if it was seen before the delete.
            self.read_effects(&session).await;
            world.sleep_randomly(1..3).await;
            self.delete_session(&session).await;
        }
    }

    async fn run_workflow(&self, session: &str, max_attempt_count: u64) {
        let Scenario { world, effects, .. } = &*self.scenario;
        let operation = effects.create_operation(session);
        let mut actions = self.generate_actions(operation, session);
        let needs_signal = world.draw_chance(15);
        if needs_signal {
            actions.insert(1, Action::WaitForSignal);
        }
        let wait_ms = if needs_signal { 0 } else { world.draw_item(&[0, 2_000]) };
        let path = format!("/{session}/workflows/{operation}");
        let body = json!({"name": WORKFLOW_NAME, "input": actions});
        let start = (Method::PUT, &*format!("{path}?wait_ms={wait_ms}"), &body);
        // Without a key, only the incarnation check keeps a server's own retry from running after a delete.
        let reply = if self.scenario.suite == Suite::Deletes && max_attempt_count == 1 {
            self.send_keyless_write(operation, start).await
        } else {
            self.send_write(operation, max_attempt_count, start).await
        };
        if reply.is_err() {
            return;
        }
        if needs_signal {
            world.sleep_randomly(0..300).await;
            let signal = (Method::POST, &*format!("{path}/signals/{SIGNAL_NAME}"), &json!([]));
            if self.send_write(effects.create_operation(session), MAX_SIGNAL_ATTEMPT_COUNT, signal).await.is_err() {
                return;
            }
            world.count_event("workflows.signals");
        }
        effects.record_runnable_workflow(operation);
    }

    fn generate_actions(&self, operation: OperationId, session: &str) -> Vec<Action> {
        let Scenario { world, effects, .. } = &*self.scenario;
        let create_insert = |session: &str| Action::Insert {
            effect: effects.create_effect(operation, session),
            padding: self.generate_padding(),
        };
        let mut actions = vec![create_insert(session)];
        for _ in 0..world.draw_number(1..4) {
            let target = self.draw_session();
            actions.push(match world.draw_number(0..6) {
                0..2 if target != session => Action::Send { actions: vec![create_insert(&target)], target },
                2..4 if target != session => {
                    let sleep = Action::Sleep { duration_ms: world.draw_item(&[0, 300]) };
                    Action::Call { actions: vec![create_insert(&target), sleep], target }
                }
                // The longest timer takes the workflow out of memory.
                0 | 2 | 4 => Action::Sleep { duration_ms: world.draw_item(&[20, 400, 2_500]) },
                _ => Action::CallService { duration_ms: world.draw_number(2..600) },
            });
            if world.draw_chance(50) || matches!(actions.last(), Some(Action::CallService { .. })) {
                actions.push(create_insert(session));
            }
        }
        actions
    }
}

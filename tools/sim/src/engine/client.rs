//! An HTTP client that sends each attempt to a random server, and enters what it learns in the history of effects.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, to_bytes};
use http::{Method, Request};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::workflow::{CREATE_TABLE_SQL, INSERT_EFFECT_SQL, LIST_EFFECTS_SQL};
use crate::Check;
use crate::checker::{EffectId, OperationId, parse_effects};
use crate::environment::{Host, HttpError, format_server_url};
use crate::scenario::Scenario;

#[derive(Clone)]
pub struct Client {
    pub scenario: Arc<Scenario>,
    pub host: Host,
}

/// The fields of an error reply, or their equivalent for a request without a reply.
#[derive(Debug, Deserialize)]
pub struct Failure {
    pub code: String,
    detail: String,
    pub retryable: bool,
    outcome: Option<String>,
}

impl Failure {
    fn from_http_error(error: HttpError) -> Self {
        let outcome = if error == HttpError::Refused { "not_committed" } else { "unknown" };
        Self { code: "no_reply".into(), detail: format!("{error:?}"), retryable: true, outcome: Some(outcome.into()) }
    }

    fn is_not_committed(&self) -> bool {
        self.outcome.as_deref() == Some("not_committed")
    }

    /// The value that the refusal of an unbound write after a delete names.
    fn find_required_sequence(&self) -> Option<u64> {
        let (_, rest) = self.detail.split_once("-H 'Quirelog-Bound-Sequence: ")?;
        rest.split_once('\'')?.0.parse().ok()
    }

    fn is_missing_table(&self) -> bool {
        self.code == "sql_error" && self.detail.ends_with("no such table: effects")
    }
}

pub type Reply = Result<Value, Failure>;

impl Client {
    /// One attempt. `path` is under `/v1/sessions`.
    pub async fn send_request(&self, method: Method, path: &str, key: Option<&str>, body: &Value) -> Reply {
        self.send_bound_request(method, path, key, None, body).await
    }

    async fn send_bound_request(
        &self,
        method: Method,
        path: &str,
        key: Option<&str>,
        sequence: Option<u64>,
        body: &Value,
    ) -> Reply {
        let Scenario { world, .. } = &*self.scenario;
        let server = world.draw_item(&self.scenario.list_servers());
        let request =
            Request::builder().method(&method).uri(format!("{}/v1/sessions{path}", format_server_url(server)));
        let request = key.into_iter().fold(request, |request, key| request.header("idempotency-key", key));
        let request =
            sequence.into_iter().fold(request, |request, sequence| request.header("quirelog-bound-sequence", sequence));
        let request = request.body(if body.is_null() { Body::empty() } else { body.to_string().into() });
        let exchange = async {
            let transport = self.scenario.create_transport(self.host);
            let (parts, body) = transport.send_http_request(request.expect("the path is valid")).await?.into_parts();
            Ok((parts.status, to_bytes(body, usize::MAX).await.map_err(|_| HttpError::NoReply)?))
        };
        let request_timeout = Duration::from_millis(world.draw_item(&[500, 3_000, 8_000, 8_000]));
        let result = timeout(request_timeout, exchange).await.unwrap_or(Err(HttpError::NoReply));
        tracing::debug!(?server, %method, path, key, %body, ?result, "request");
        let (status, body) = result.map_err(Failure::from_http_error)?;
        world.extend_trace((status, &body));
        if status.is_success() {
            return Ok(serde_json::from_slice(&body).expect("a reply is JSON"));
        }
        let failure: Failure = serde_json::from_slice(&body).expect("an error reply has the documented fields");
        if !self.is_expected_failure(path, sequence, &failure) {
            world.record_violation(Check::ErrorClasses, format!("{method} {path} failed with {failure:?}"));
        }
        Err(failure)
    }

    /// Every request is valid, and no fault gets damaged data past the store.
    fn is_expected_failure(&self, path: &str, sequence: Option<u64>, failure: &Failure) -> bool {
        match failure.code.as_str() {
            "unavailable" | "overloaded" | "hot_tier_full" | "bulk_unavailable" | "not_found" => true,
            // Only a write has an outcome.
            "session_deleted" => self.scenario.suite == crate::Suite::Deletes && failure.outcome.is_some(),
            "idempotency_conflict" => {
                self.scenario.suite == crate::Suite::Deletes
                    && sequence.is_none()
                    && failure.find_required_sequence().is_some()
            }
            // `move_session` checks that another move was concurrent.
            "superseded" => path.ends_with("/move"),
            // The target of a move was draining.
            "invalid_request" => failure.detail.ends_with("accepts slots"),
            // Snapshots whose release failed are still alive.
            "limit_exceeded" => failure.detail.contains("snapshots, or those of its whole shard, retain"),
            _ => failure.is_missing_table(),
        }
    }

    /// Makes up to `max_attempt_count` attempts of `operation`, with one idempotency key.
    pub async fn send_write(
        &self,
        operation: OperationId,
        max_attempt_count: u64,
        request: (Method, &str, &Value),
    ) -> Reply {
        self.send_attempts(operation, Some(&format!("key-{operation}")), max_attempt_count, request).await
    }

    /// Makes one attempt, because no server could tell a second one from a new write after a delete.
    pub async fn send_keyless_write(&self, operation: OperationId, request: (Method, &str, &Value)) -> Reply {
        self.send_attempts(operation, None, 1, request).await
    }

    async fn send_attempts(
        &self,
        operation: OperationId,
        key: Option<&str>,
        max_attempt_count: u64,
        (method, path, body): (Method, &str, &Value),
    ) -> Reply {
        let Scenario { world, effects, .. } = &*self.scenario;
        let (mut attempt_count, mut may_have_committed, mut sequence) = (0, false, None);
        loop {
            attempt_count += 1;
            effects.record_attempt(operation);
            let reply = self.send_bound_request(method.clone(), path, key, sequence, body).await;
            match &reply {
                Ok(_) => world.count_event("requests.acknowledged"),
                Err(failure) if failure.is_not_committed() => effects.record_not_committed(operation),
                Err(_) => world.count_event("requests.unknown"),
            }
            if let Err(failure) = &reply {
                may_have_committed |= !failure.is_not_committed();
                // As the refusal advises, only a request that is known to be new is bound to the next incarnation.
                if sequence.is_none()
                    && !may_have_committed
                    && let Some(required) = failure.find_required_sequence()
                {
                    (sequence, attempt_count) = (Some(required), attempt_count - 1);
                    continue;
                }
            }
            if attempt_count == max_attempt_count || !reply.as_ref().is_err_and(|failure| failure.retryable) {
                return reply;
            }
            world.sleep_randomly(0..300).await;
        }
    }

    /// Returns whether the transaction was acknowledged.
    pub async fn insert_effect(&self, session: &str, max_attempt_count: u64) -> bool {
        let Scenario { world, effects, .. } = &*self.scenario;
        let (start_ms, operation) = (world.get_time_ms(), effects.create_operation(session));
        let effect = effects.create_effect(operation, session);
        let body = json!({"statements": [
            {"sql": CREATE_TABLE_SQL},
            {"sql": INSERT_EFFECT_SQL, "params": [effect, self.generate_padding()]},
            {"sql": LIST_EFFECTS_SQL},
        ]});
        let request = (Method::POST, &*format!("/{session}/transactions"), &body);
        let Ok(reply) = self.send_write(operation, max_attempt_count, request).await else { return false };
        let list = parse_last_result(&reply);
        if list.last() != Some(&effect) {
            world.record_violation(Check::Atomicity, format!("the insert of {effect} into {session} got {list:?}"));
        }
        effects.record_acknowledged_state(session, reply["lsn"].as_u64().expect("a step has an LSN"), list.clone());
        effects.record_observation(session, start_ms, list);
        true
    }

    pub async fn read_effects(&self, session: &str) -> Option<Vec<EffectId>> {
        self.query_effects(session, self.scenario.world.get_time_ms(), &format!("/{session}/query")).await
    }

    /// Reads through a snapshot, which any server answers from the store and bulk storage.
    pub async fn read_snapshot(&self, session: &str) {
        let (start_ms, path) = (self.scenario.world.get_time_ms(), format!("/{session}/snapshots"));
        let Ok(reply) = self.send_request(Method::POST, &path, None, &json!({"ttl_ms": 20_000})).await else { return };
        let path = format!("{path}/{}", reply["snapshot_id"].as_str().expect("a snapshot has an id"));
        if self.query_effects(session, start_ms, &format!("{path}/query")).await.is_some() {
            self.scenario.world.count_event("reads.pinned");
        }
        drop(self.send_request(Method::DELETE, &path, None, &Value::Null).await);
    }

    async fn query_effects(&self, session: &str, start_ms: u64, path: &str) -> Option<Vec<EffectId>> {
        let body = json!({"statements": [{"sql": LIST_EFFECTS_SQL}]});
        let list = match self.send_request(Method::POST, path, None, &body).await {
            Ok(reply) => parse_last_result(&reply),
            Err(failure) if failure.code == "not_found" || failure.is_missing_table() => Vec::new(),
            Err(_) => return None,
        };
        self.scenario.effects.record_observation(session, start_ms, list.clone());
        Some(list)
    }

    pub async fn delete_session(&self, session: &str) {
        let effects = &self.scenario.effects;
        let delete = effects.record_delete_attempt(session);
        match self.send_request(Method::DELETE, &format!("/{session}"), None, &Value::Null).await {
            Ok(_) => effects.record_delete_outcome(delete, true),
            Err(failure) if failure.is_not_committed() => effects.record_delete_outcome(delete, false),
            Err(_) => {}
        }
    }

    /// Hardly compressible, so that the database outgrows the promotion threshold.
    pub fn generate_padding(&self) -> String {
        let world = &self.scenario.world;
        (0..world.draw_item(&[0, 4, 40])).map(|_| format!("{:016x}", world.draw_seed())).collect()
    }
}

pub fn parse_last_result(reply: &Value) -> Vec<EffectId> {
    let value = reply["results"].as_array().and_then(|results| results.last()?["rows"][0][0].as_str());
    parse_effects(value.expect("the last statement returns one text value"))
}

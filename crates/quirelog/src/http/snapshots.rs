//! Snapshots: pins that any serving process can read.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use quirelog_format::{Epoch, PageSource, PinId, SessionId, WorkflowSummary};
use quirelog_pages::View;
use rustc_hash::FxHashMap;
use serde::Deserialize;
use serde_json::json;

use super::transactions::{execute_query, parse_statements};
use super::{Response, SessionRequest, build_json_response};
use crate::engine::Engine;
use crate::error::{Error, ErrorCode, Result};
use crate::session::Executor;

const DEFAULT_TTL_MS: u64 = 60_000;
const MAX_TTL_MS: u64 = 86_400_000;

/// The executors of the sessions with a snapshot query in progress. Sharing one bounds a session's concurrent queries.
#[derive(Default)]
pub struct SnapshotExecutors(Mutex<FxHashMap<SessionId, Weak<Executor>>>);

impl SnapshotExecutors {
    fn get_executor(&self, engine: &Engine, session: &SessionId) -> Arc<Executor> {
        let mut executors = self.0.lock();
        executors.get(session).and_then(Weak::upgrade).unwrap_or_else(|| {
            executors.retain(|_, executor| executor.strong_count() > 0);
            let executor = Arc::new(Executor::new(&engine.runner, Epoch::default()));
            executors.insert(session.clone(), Arc::downgrade(&executor));
            executor
        })
    }
}

#[derive(Default, Deserialize, schemars::JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SnapshotOptions {
    ttl_ms: Option<u64>,
}

pub async fn create_snapshot(engine: &Engine, request: &SessionRequest) -> Result<Response> {
    let ttl_ms = request.parse_optional_body::<SnapshotOptions>()?.ttl_ms.unwrap_or(DEFAULT_TTL_MS);
    if !(1..=MAX_TTL_MS).contains(&ttl_ms) {
        return Err(Error::invalid_request(format!("ttl_ms must be 1 to {MAX_TTL_MS}, but is {ttl_ms}")));
    }
    let (pin, view) = create_pin(engine, &request.session, ttl_ms).await?;
    Ok(build_json_response(&json!({"snapshot_id": format!("{:016x}", pin.0), "lsn": view.state().lsn})))
}

pub async fn query_snapshot(engine: &Engine, request: &SessionRequest) -> Result<Response> {
    let list = parse_statements(request)?;
    let view = engine.pages.open_pin(&request.session, parse_snapshot_id(engine, request)?).await?;
    let executor = engine.snapshot_executors.get_executor(engine, &request.session);
    executor.read(&view, WorkflowSummary::default(), |step| execute_query(step, &list)).await?
}

/// Succeeds if the snapshot is already gone, so that a client can retry.
pub async fn release_snapshot(engine: &Engine, request: &SessionRequest) -> Result<Response> {
    let pin = parse_snapshot_id(engine, request)?;
    // Opening the pin proves that it belongs to this session.
    match engine.pages.open_pin(&request.session, pin).await.map_err(Error::from) {
        Ok(_) => engine.pages.release_pin(pin).await?,
        Err(error) if error.code == ErrorCode::SnapshotExpired => {}
        Err(error) => return Err(error),
    }
    Ok(build_json_response(&json!({})))
}

fn parse_snapshot_id(engine: &Engine, request: &SessionRequest) -> Result<PinId> {
    let id = request.decode_parameter("{snapshot_id}")?;
    let pin = u64::from_str_radix(&id, 16).ok().map(PinId);
    pin.filter(|pin| pin.shard() == engine.find_shard(&request.session))
        .ok_or_else(|| Error::not_found(format!("{id:?} is not a snapshot id of this session")))
}

async fn create_pin(engine: &Engine, session: &SessionId, ttl_ms: u64) -> Result<(PinId, View)> {
    engine.pages.create_pin(session.clone(), Duration::from_millis(ttl_ms)).await.map_err(|error| match error {
        quirelog_pages::Error::NotFound => Error::session_not_found(session),
        error => error.into(),
    })
}

/// The pin of an export or a clone. Dropping it releases the pin.
pub struct TemporaryPin {
    pub view: View,
    pin: PinId,
    engine: Arc<Engine>,
}

impl TemporaryPin {
    pub async fn create(engine: &Arc<Engine>, session: &SessionId) -> Result<Self> {
        let (pin, view) = create_pin(engine, session, DEFAULT_TTL_MS).await?;
        Ok(Self { view, pin, engine: engine.clone() })
    }
}

impl Drop for TemporaryPin {
    fn drop(&mut self) {
        let (pages, pin) = (self.engine.pages.clone(), self.pin);
        // If the release fails, the pin expires.
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            runtime.spawn(async move { pages.release_pin(pin).await });
        }
    }
}

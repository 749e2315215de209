//! Snapshots: pins that any serving process can read.

use std::sync::Arc;
use std::time::Duration;

use quirelog_engine::clock::parse_time;
use quirelog_engine::error::{Error, ErrorCode, Outcome, Result};
use quirelog_engine::session::SessionExecutor;
use quirelog_engine::{Engine, PastPoint};
use quirelog_format::{Epoch, Lsn, PageSource, PinId, SessionId, WorkflowSummary};
use quirelog_pages::View;
use quirelog_protocol::shard::{PinList, PinStatus, Query, Reply, ShardSequence};
use serde::Deserialize;
use serde_json::json;

use super::incarnation::check_last_delete;
use super::sessions::query_shard;
use super::transactions::{execute_query, parse_statements};
use super::{Response, SessionRequest, build_json_response};

const DEFAULT_TTL_MS: u64 = 60_000;
const MAX_TTL_MS: u64 = 86_400_000;
const PAST_ID_PREFIX: &str = "past-";

#[derive(Default, Deserialize, schemars::JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SnapshotOptions {
    ttl_ms: Option<u64>,
    /// A past time in RFC 3339, for a state from the backup.
    at: Option<String>,
    /// A past LSN, instead of `at`.
    lsn: Option<u64>,
}

/// Returns `None` for the current state.
pub fn parse_past_point(at: Option<&str>, lsn: Option<u64>) -> Result<Option<PastPoint>> {
    match (at, lsn) {
        (Some(_), Some(_)) => Err(Error::invalid_request("give either at or lsn, not both")),
        (Some(text), None) => {
            parse_time(text).map(|time_ms| Some(PastPoint::Time(time_ms))).map_err(Error::invalid_request)
        }
        (None, lsn) => Ok(lsn.map(|lsn| PastPoint::Lsn(Lsn(lsn)))),
    }
}

pub async fn create_snapshot(engine: &Engine, request: &SessionRequest) -> Result<Response> {
    let SnapshotOptions { ttl_ms, at, lsn } = request.parse_optional_body()?;
    let (ttl_ms, point) = (ttl_ms.unwrap_or(DEFAULT_TTL_MS), parse_past_point(at.as_deref(), lsn)?);
    if !(1..=MAX_TTL_MS).contains(&ttl_ms) {
        return Err(Error::invalid_request(format!("ttl_ms must be 1 to {MAX_TTL_MS}, but is {ttl_ms}")));
    }
    wait_for_current_history(engine, &request.session).await?;
    if request.bound_sequence.get_fixed().is_some() {
        check_last_delete(engine, request).await?;
    }
    let request_id = request.id.as_ref().and_then(|id| id.get_text()).unwrap_or_default();
    let sequence = request.bound_sequence.get_fixed().map(ShardSequence);
    let build_response = |(pin, lsn): (PinId, Lsn)| {
        build_json_response(&json!({"snapshot_id": format_snapshot_id(pin, point.is_some()), "lsn": lsn}))
    };
    if point.is_none() {
        let result =
            engine.create_claimed_snapshot(&request.session, request_id, &request.body, sequence, ttl_ms).await;
        if let Some(snapshot) = result.map_err(|error| convert_creation_error(error, &request.session))? {
            return Ok(build_response(snapshot));
        }
    }
    let snapshot = match point {
        Some(point) => {
            let (pin, view) = engine.create_past_snapshot(&request.session, point, ttl_ms).await?;
            (pin, view.state().lsn)
        }
        None => (engine.pages.create_snapshot(request.session.clone(), Duration::from_millis(ttl_ms)).await)
            .map_err(|error| convert_creation_error(error, &request.session))?,
    };
    let claim = engine.claim_snapshot(&request.session, request_id, &request.body, sequence, snapshot).await;
    claim.map(build_response).map_err(|error| match error.code {
        ErrorCode::Superseded => error,
        _ => error.with_outcome(Outcome::Unknown),
    })
}

/// Includes the pins of running exports and clones. An id that has none gets an empty list, whether or not it exists.
pub async fn list_snapshots(engine: &Engine, request: &SessionRequest) -> Result<Response> {
    let list = fetch_pins(engine, &request.session).await?;
    let describe_snapshot = |status: &PinStatus| {
        json!({
            "snapshot_id": format_snapshot_id(status.pin, status.is_archived), "lsn": status.lsn, "ttl_ms": status.ttl_ms,
            "pinned_bytes": status.hot_bytes + status.bulk_bytes, "hot_bytes": status.hot_bytes,
            "bulk_bytes": status.bulk_bytes, "is_session_deleted": status.is_session_deleted,
            "is_archived": status.is_archived,
        })
    };
    let snapshots: Vec<_> = list.pins.iter().map(describe_snapshot).collect();
    Ok(build_json_response(&json!({
        "snapshots": snapshots, "retained_bytes": list.retained_bytes, "retained_limit_bytes": list.retained_limit_bytes,
    })))
}

async fn fetch_pins(engine: &Engine, session: &SessionId) -> Result<PinList> {
    match query_shard(engine, engine.find_shard(session), Query::ListPins(session.clone())).await? {
        Reply::Pins(list) => Ok(list),
        _ => Err(Error::from_unexpected_reply("ListPins")),
    }
}

pub async fn query_snapshot(engine: &Engine, request: &SessionRequest) -> Result<Response> {
    let list = parse_statements(request)?;
    wait_for_current_history(engine, &request.session).await?;
    let view = match parse_snapshot_id(engine, request)? {
        (pin, true) => engine.open_past_snapshot(&request.session, pin).await?,
        (pin, false) => engine.pages.open_pin(&request.session, pin).await?,
    };
    let executor = SessionExecutor::new(&engine.resources, (&request.session).into(), Epoch::default());
    executor.read(&view, WorkflowSummary::default(), |step| execute_query(engine, request, step, &list), None).await?
}

/// Succeeds if the snapshot is already gone, so that a client can retry.
pub async fn release_snapshot(engine: &Engine, request: &SessionRequest) -> Result<Response> {
    let (pin, is_archived) = parse_snapshot_id(engine, request)?;
    wait_for_current_history(engine, &request.session).await?;
    // The pin must belong to this session. Opening it would take memory, which a release must not wait for.
    let check = match is_archived {
        true => engine.fetch_hold(&request.session, pin).await.map(drop),
        false => fetch_pins(engine, &request.session).await.and_then(|list| {
            let is_listed = list.pins.iter().any(|status| status.pin == pin && !status.is_archived);
            if is_listed { Ok(()) } else { Err(quirelog_pages::Error::PinExpired.into()) }
        }),
    };
    match check {
        Ok(()) => engine.pages.release_pin(pin).await?,
        Err(error) if error.code == ErrorCode::SnapshotExpired => {}
        Err(error) => return Err(error),
    }
    Ok(build_json_response(&json!({})))
}

/// A pin needs no open session, so nothing else checks that a forced recovery has not replaced its shard.
async fn wait_for_current_history(engine: &Engine, session: &SessionId) -> Result<()> {
    engine.rollback_detector.wait_for_current_history(engine.find_shard(session)).await
}

fn format_snapshot_id(pin: PinId, is_archived: bool) -> String {
    format!("{}{:016x}", if is_archived { PAST_ID_PREFIX } else { "" }, pin.0)
}

/// Also returns whether the snapshot is of a past state.
fn parse_snapshot_id(engine: &Engine, request: &SessionRequest) -> Result<(PinId, bool)> {
    let id = request.decode_parameter("{snapshot_id}")?;
    let pin = u64::from_str_radix(id.strip_prefix(PAST_ID_PREFIX).unwrap_or(&id), 16).ok().map(PinId);
    pin.filter(|pin| pin.shard() == engine.find_shard(&request.session))
        .map(|pin| (pin, id.starts_with(PAST_ID_PREFIX)))
        .ok_or_else(|| Error::not_found(format!("{id:?} is not a snapshot id of this session")))
}

fn convert_creation_error(error: quirelog_pages::Error, session: &SessionId) -> Error {
    match error {
        quirelog_pages::Error::NotFound => Error::session_not_found(session),
        error => error.into(),
    }
}

/// The pin of an export or a clone. Dropping it releases the pin.
pub struct TemporaryPin {
    pub view: View,
    pin: PinId,
    engine: Arc<Engine>,
}

impl TemporaryPin {
    pub async fn create(engine: &Arc<Engine>, session: &SessionId) -> Result<Self> {
        wait_for_current_history(engine, session).await?;
        let creation = engine.pages.create_pin(session.clone(), Duration::from_millis(DEFAULT_TTL_MS)).await;
        let (pin, view) = creation.map_err(|error| convert_creation_error(error, session))?;
        Ok(Self { view, pin, engine: engine.clone() })
    }

    pub async fn create_past(engine: &Arc<Engine>, session: &SessionId, point: PastPoint) -> Result<Self> {
        wait_for_current_history(engine, session).await?;
        let (pin, view) = engine.create_past_snapshot(session, point, DEFAULT_TTL_MS).await?;
        Ok(Self { view, pin, engine: engine.clone() })
    }

    /// For the errors of reading `view`. The pin expires if the process is paused, and the request can then be repeated.
    pub fn convert_error(error: impl Into<Error>) -> Error {
        match error.into() {
            error @ Error { code: ErrorCode::SnapshotExpired, .. } => Error { code: ErrorCode::Unavailable, ..error },
            error => error,
        }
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

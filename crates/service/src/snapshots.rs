//! Snapshots: pins that any serving process can read.

use std::sync::Arc;
use std::time::Duration;

use quirelog_api::EmptyReply;
use quirelog_api::snapshot::{Snapshot, SnapshotList, SnapshotOptions, SnapshotStatus};
use quirelog_api::sql::StepReply;
use quirelog_engine::clock::{format_time, parse_time};
use quirelog_engine::error::{Error, ErrorCode, Outcome, Result};
use quirelog_engine::session::{SessionExecutor, Step};
use quirelog_engine::{Engine, NeighborTimes, PastPoint};
use quirelog_format::{Epoch, Lsn, PageSource, PinId, SessionId, SessionUid, WorkflowSummary};
use quirelog_pages::View;
use quirelog_protocol::shard::{self, PinList, PinStatus, Query};

use crate::context::RequestContext;
use crate::incarnation::check_last_delete;
use crate::operation::Operation;
use crate::reply::Reply;
use crate::service::SessionService;
use crate::statements::Statements;
use crate::transactions::read_statements;

const DEFAULT_TTL_MS: u64 = 60_000;
const MAX_TTL_MS: u64 = 86_400_000;
const PAST_ID_PREFIX: &str = "past-";

impl SessionService {
    /// Pins the current state, or a past one. Requests with the same `fingerprint`, which is the text of `options` as the
    /// client sent it, and the same UUID as their id get one snapshot.
    pub async fn create_snapshot(
        &self,
        context: &RequestContext,
        options: &SnapshotOptions,
        fingerprint: &[u8],
    ) -> Result<Snapshot> {
        context.authorize_operation(Operation::CreateSnapshot)?;
        let engine = &*self.engine;
        let (ttl_ms, point) =
            (options.ttl_ms.unwrap_or(DEFAULT_TTL_MS), parse_past_point(options.at.as_deref(), options.lsn)?);
        if !(1..=MAX_TTL_MS).contains(&ttl_ms) {
            return Err(Error::invalid_request(format!("ttl_ms must be 1 to {MAX_TTL_MS}, but is {ttl_ms}")));
        }
        wait_for_current_history(engine, &context.session).await?;
        if context.fixed_sequence.is_some() || context.has_client_key {
            check_last_delete(engine, context).await?;
        }
        let (request_id, sequence) = (context.get_request_id_text().unwrap_or_default(), context.fixed_sequence);
        let build_reply = |(pin, Lsn(lsn)), times: NeighborTimes| Snapshot {
            snapshot_id: format_snapshot_id(pin, point.is_some()),
            lsn,
            committed_at: times.last_ms.map(format_time),
            next_committed_at: times.next_ms.map(format_time),
        };
        if point.is_none() {
            let result =
                engine.create_claimed_snapshot(&context.session, request_id, fingerprint, sequence, ttl_ms).await;
            if let Some(snapshot) = result.map_err(|error| convert_creation_error(error, &context.session))? {
                return Ok(build_reply(snapshot, NeighborTimes::default()));
            }
        }
        let mut times = NeighborTimes::default();
        let snapshot = match point {
            Some(point) => {
                let (pin, view);
                (pin, view, times) = engine.create_past_snapshot(&context.session, point, ttl_ms).await?;
                (pin, view.state().lsn)
            }
            None => (engine.pages.create_snapshot(context.session.clone(), Duration::from_millis(ttl_ms)).await)
                .map_err(|error| convert_creation_error(error, &context.session))?,
        };
        let claim = engine.claim_snapshot(&context.session, request_id, fingerprint, sequence, snapshot).await;
        // An earlier copy of the request can have selected another state.
        let claim =
            claim.map(|claimed| build_reply(claimed, if claimed.1 == snapshot.1 { times } else { Default::default() }));
        claim.map_err(|error| match error.code {
            ErrorCode::Superseded => error,
            _ => error.with_outcome(Outcome::Unknown),
        })
    }

    /// Includes the pins of running exports and clones. An id that has none gets an empty list, whether or not it exists.
    pub async fn list_snapshots(&self, context: &RequestContext) -> Result<SnapshotList> {
        context.authorize_operation(Operation::ListSnapshots)?;
        let PinList { pins, retained_bytes, retained_limit_bytes, .. } =
            fetch_pins(&self.engine, &context.session).await?;
        Ok(SnapshotList {
            snapshots: pins.iter().map(describe_snapshot).collect(),
            retained_bytes,
            retained_limit_bytes,
        })
    }

    pub async fn query_snapshot(
        &self,
        context: &RequestContext,
        snapshot_id: &str,
        statements: &Statements,
    ) -> Result<Reply<StepReply>> {
        context.authorize_operation(Operation::QuerySnapshot)?;
        let (engine, list) = (&*self.engine, statements.decode_list()?);
        wait_for_current_history(engine, &context.session).await?;
        let view = match parse_snapshot_id(engine, &context.session, snapshot_id)? {
            (pin, true) => engine.open_past_snapshot(&context.session, pin).await?,
            (pin, false) => engine.pages.open_pin(&context.session, pin).await?,
        };
        let executor = SessionExecutor::new(&engine.resources, (&context.session).into(), Epoch::default());
        // A pin does not record its timeline. With the first, its LSN can match no state of a later one.
        let run_statements =
            |step: &mut Step<'_>| read_statements(engine, &context.reply_memory, step, 0, list.borrow_dependent());
        executor.read(&view, WorkflowSummary::default(), run_statements, None).await?
    }

    /// Succeeds if the snapshot is already gone, so that a client can retry.
    pub async fn release_snapshot(&self, context: &RequestContext, snapshot_id: &str) -> Result<EmptyReply> {
        context.authorize_operation(Operation::ReleaseSnapshot)?;
        let engine = &*self.engine;
        let (pin, is_archived) = parse_snapshot_id(engine, &context.session, snapshot_id)?;
        wait_for_current_history(engine, &context.session).await?;
        // The pin must belong to this session. Opening it would take memory, which a release must not wait for.
        let check = match is_archived {
            true => engine.fetch_hold(&context.session, pin).await.map(drop),
            false => fetch_pins(engine, &context.session).await.and_then(|list| {
                let is_listed = list.pins.iter().any(|status| status.pin == pin && !status.is_archived);
                if is_listed { Ok(()) } else { Err(quirelog_pages::Error::PinExpired.into()) }
            }),
        };
        match check {
            Ok(()) => engine.pages.release_pin(pin).await?,
            Err(error) if error.code == ErrorCode::SnapshotExpired => {}
            Err(error) => return Err(error),
        }
        Ok(EmptyReply {})
    }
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

pub async fn fetch_pins(engine: &Engine, session: &SessionId) -> Result<PinList> {
    match engine.query_session(session, Query::ListPins(session.clone())).await? {
        shard::Reply::Pins(list) => Ok(list),
        _ => Err(Error::from_unexpected_reply("ListPins")),
    }
}

fn describe_snapshot(status: &PinStatus) -> SnapshotStatus {
    SnapshotStatus {
        snapshot_id: format_snapshot_id(status.pin, status.is_archived),
        lsn: status.lsn.0,
        ttl_ms: status.ttl_ms,
        pinned_bytes: status.hot_bytes + status.bulk_bytes,
        hot_bytes: status.hot_bytes,
        bulk_bytes: status.bulk_bytes,
        is_session_deleted: status.is_session_deleted,
        is_archived: status.is_archived,
    }
}

/// A pin needs no open session, so nothing else checks that a forced recovery has not replaced its shard.
async fn wait_for_current_history(engine: &Engine, session: &SessionId) -> Result<()> {
    engine.rollback_detector.wait_for_current_history(engine.find_shard(session)).await
}

fn format_snapshot_id(pin: PinId, is_archived: bool) -> String {
    format!("{}{:016x}", if is_archived { PAST_ID_PREFIX } else { "" }, pin.0)
}

/// Also returns whether the snapshot is of a past state.
fn parse_snapshot_id(engine: &Engine, session: &SessionId, id: &str) -> Result<(PinId, bool)> {
    let pin = u64::from_str_radix(id.strip_prefix(PAST_ID_PREFIX).unwrap_or(id), 16).ok().map(PinId);
    pin.filter(|pin| pin.shard() == engine.find_shard(session))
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
    release: PinRelease,
}

struct PinRelease {
    pin: PinId,
    engine: Arc<Engine>,
}

impl TemporaryPin {
    pub async fn create(engine: &Arc<Engine>, session: &SessionId) -> Result<Self> {
        wait_for_current_history(engine, session).await?;
        let creation = engine.pages.create_pin(session.clone(), Duration::from_millis(DEFAULT_TTL_MS)).await;
        let (pin, view) = creation.map_err(|error| convert_creation_error(error, session))?;
        Ok(Self { view, release: PinRelease { pin, engine: engine.clone() } })
    }

    /// As `create`, with the limits of snapshots. Returns `None` if it would exceed them.
    pub async fn create_within_limits(engine: &Arc<Engine>, session: &SessionId) -> Result<Option<Self>> {
        wait_for_current_history(engine, session).await?;
        let pin = match engine.pages.create_snapshot(session.clone(), Duration::from_millis(DEFAULT_TTL_MS)).await {
            Ok((pin, _)) => pin,
            Err(quirelog_pages::Error::SnapshotLimit(_)) => return Ok(None),
            Err(error) => return Err(convert_creation_error(error, session)),
        };
        let release = PinRelease { pin, engine: engine.clone() };
        let view = engine.pages.open_uncharged_pin(session, pin, DEFAULT_TTL_MS).await.map_err(Self::convert_error)?;
        Ok(Some(Self { view, release }))
    }

    pub async fn create_past(engine: &Arc<Engine>, session: &SessionId, point: PastPoint) -> Result<Self> {
        wait_for_current_history(engine, session).await?;
        let (pin, view, _) = engine.create_past_snapshot(session, point, DEFAULT_TTL_MS).await?;
        Ok(Self { view, release: PinRelease { pin, engine: engine.clone() } })
    }

    /// Pins the last state of the deleted incarnation `uid`, which must be the last one unless `accepts_successor`.
    pub async fn create_deleted(
        engine: &Arc<Engine>,
        session: &SessionId,
        uid: SessionUid,
        accepts_successor: bool,
    ) -> Result<Self> {
        let (pin, view) = engine.create_deleted_snapshot(session, uid, accepts_successor, DEFAULT_TTL_MS).await?;
        Ok(Self { view, release: PinRelease { pin, engine: engine.clone() } })
    }

    /// For a pin from `create_past`. Fails unless the session's current history has the state.
    pub async fn check_surviving(&self, session: &SessionId) -> Result<()> {
        if !self.release.engine.is_lost_state(session, self.release.pin, &self.view, DEFAULT_TTL_MS).await? {
            return Ok(());
        }
        Err(Error::invalid_request(format!(
            "that state is among the steps that a restore or a forced recovery of the shard has lost, and session {:?} may have \
             used their LSNs and workflow keys again; choose an earlier or a later state, or clone that one to another id",
            session.as_str()
        )))
    }

    /// The sequence that the shard allocated for the pin.
    pub fn get_sequence(&self) -> shard::ShardSequence {
        shard::ShardSequence(self.release.pin.sequence())
    }

    /// For the errors of reading `view`. The pin expires if the process is paused, and the request can then be repeated.
    pub fn convert_error(error: impl Into<Error>) -> Error {
        match error.into() {
            error @ Error { code: ErrorCode::SnapshotExpired, .. } => Error { code: ErrorCode::Unavailable, ..error },
            error => error,
        }
    }
}

impl Drop for PinRelease {
    fn drop(&mut self) {
        let (pages, pin) = (self.engine.pages.clone(), self.pin);
        // If the release fails, the pin expires.
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            runtime.spawn(async move { pages.release_pin(pin).await });
        }
    }
}

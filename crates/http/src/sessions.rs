//! Sessions as a whole: status, listing, delete, move and maintenance.

use std::sync::Arc;

use base64::Engine as _;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use futures::future::try_join_all;
use http::Uri;
use quirelog_engine::Engine;
use quirelog_engine::clock::format_time;
use quirelog_engine::error::{Error, ErrorCode, Outcome, Result};
use quirelog_engine::session::Session;
use quirelog_engine::task::run_to_completion;
use quirelog_format::{Lsn, SessionId, ShardId, Tier};
use quirelog_protocol::control::{ChangeSubject, ControlCommand};
use quirelog_protocol::shard::{Command, Ownership, Precondition, Query, Reply, SessionFilter, SessionStatus};
use serde::Deserialize;
use serde_json::{Value, json};

use super::change_sequence::{change_in_sequence, supports_sequences};
use super::cluster::find_server;
use super::incarnation::check_last_delete;
use super::request::{NoFields, parse_query};
use super::transactions::{truncate_page, validate_page_size};
use super::{Response, SessionRequest, build_json_response};
use crate::security::SessionPrefix;

pub async fn get_status(engine: &Engine, request: &SessionRequest) -> Result<Response> {
    Ok(build_status_response(engine, &fetch_status(engine, &request.session).await?))
}

pub fn build_status_response(engine: &Engine, status: &SessionStatus) -> Response {
    build_json_response(&describe_session(engine, status))
}

/// The bytes that the session's owner would have to read from bulk storage, if this process knows them.
pub fn count_uncached_bytes(engine: &Engine, status: &SessionStatus) -> Option<u64> {
    let is_owner =
        engine.membership.get_routes().get_assignment(&status.session).server == Some(engine.membership.server);
    let is_known = is_owner || status.manifest.packs.iter().all(|pack| pack.tier == Tier::Hot);
    is_known.then(|| engine.pages.pack_store().count_uncached_bulk_bytes(status.uid, &status.manifest))
}

/// For a query whose reply reaches the client although no session was opened.
pub async fn query_shard(engine: &Engine, shard: ShardId, query: Query) -> Result<Reply> {
    engine.rollback_detector.wait_for_current_history(shard).await?;
    Ok(engine.store.query(shard, query).await?)
}

pub async fn fetch_status(engine: &Engine, session: &SessionId) -> Result<SessionStatus> {
    match query_shard(engine, engine.find_shard(session), Query::GetSession(session.clone())).await {
        Ok(Reply::Status(status)) if status.state.lsn != Lsn(0) => Ok(*status),
        Ok(Reply::Status(_)) | Err(Error { code: ErrorCode::NotFound, .. }) => Err(Error::session_not_found(session)),
        Ok(_) => Err(Error::from_unexpected_reply("GetSession")),
        Err(error) => Err(error.mark_not_committed()),
    }
}

fn describe_session(engine: &Engine, status: &SessionStatus) -> Value {
    let count_packs = |tier| status.manifest.packs.iter().filter(|pack| pack.tier == tier).count();
    json!({
        "id": status.session,
        "uid": format!("{:016x}", status.uid.0),
        "owner": engine.membership.get_routes().find_owner(&status.session).map(|owner| &owner.name),
        "epoch": status.epoch,
        "lsn": status.state.lsn,
        "size_bytes": status.state.size_bytes(),
        "hot_bytes": status.hot_bytes,
        "bulk_bytes": status.bulk_bytes,
        "uncached_bytes": count_uncached_bytes(engine, status),
        "tail_bytes": status.tail_bytes,
        "checkpoint_lsn": status.manifest.state.lsn,
        "hot_pack_count": count_packs(Tier::Hot),
        "bulk_pack_count": count_packs(Tier::Bulk),
        "slot": status.session.slot(),
        "shard": status.uid.shard(),
        "wake_at": status.summary.wake_at_ms.map(format_time),
        "paused_workflow_count": status.summary.paused_count,
        "failed_workflow_count": status.summary.failed_count,
    })
}

#[derive(Deserialize, schemars::JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ListQuery {
    #[serde(default)]
    prefix: String,
    #[serde(default)]
    cursor: String,
    limit: Option<u32>,
    workflows: Option<WorkflowFilter>,
}

#[derive(Deserialize, schemars::JsonSchema)]
#[serde(rename_all = "snake_case")]
enum WorkflowFilter {
    Paused,
    Failed,
}

pub async fn list_sessions(engine: &Engine, uri: &Uri, prefix: SessionPrefix) -> Result<Response> {
    let query: ListQuery = parse_query(uri)?;
    let limit = validate_page_size(query.limit)?;
    let after = (!query.cursor.is_empty()).then(|| decode_cursor(&query.cursor)).transpose()?;
    let filter = match query.workflows {
        None => SessionFilter::All,
        Some(WorkflowFilter::Paused) => SessionFilter::HasPausedWorkflows,
        Some(WorkflowFilter::Failed) => SessionFilter::HasFailedWorkflows,
    };
    let mut statuses = fetch_statuses(engine, prefix.restrict_listing(query.prefix)?, after, filter, limit + 1).await?;
    let next_cursor =
        truncate_page(&mut statuses, limit).map(|last| BASE64_URL_SAFE_NO_PAD.encode(last.session.as_str()));
    let sessions: Vec<_> = statuses.iter().map(|status| describe_session(engine, status)).collect();
    Ok(build_json_response(&json!({"sessions": sessions, "next_cursor": next_cursor})))
}

/// Returns the first `limit` matching sessions of each shard, merged in id order.
pub async fn fetch_statuses(
    engine: &Engine,
    prefix: String,
    after: Option<SessionId>,
    filter: SessionFilter,
    limit: u32,
) -> Result<Vec<SessionStatus>> {
    let list = Query::ListSessions { prefix, after, filter, limit };
    let mut statuses = Vec::new();
    for reply in try_join_all(engine.list_shards().map(|shard| query_shard(engine, shard, list.clone()))).await? {
        let Reply::Sessions(shard_statuses) = reply else { return Err(Error::from_unexpected_reply("ListSessions")) };
        statuses.extend(shard_statuses);
    }
    statuses.sort_unstable_by(|left, right| left.session.cmp(&right.session));
    Ok(statuses)
}

fn decode_cursor(cursor: &str) -> Result<SessionId> {
    let decode = || SessionId::new(str::from_utf8(&BASE64_URL_SAFE_NO_PAD.decode(cursor).ok()?).ok()?).ok();
    decode().ok_or_else(|| Error::invalid_request(format!("cursor {cursor:?} is not valid")))
}

pub async fn delete_session(engine: &Arc<Engine>, request: &SessionRequest) -> Result<Response> {
    request.parse_optional_body::<NoFields>()?;
    match engine.open_bound_session(request.get_target(), false).await {
        Ok(session) => {
            let engine = engine.clone();
            run_to_completion(async move { session.delete_after(engine.record_deleted_keys(&session)).await }).await??
        }
        Err(error) if error.code == ErrorCode::CorruptData => delete_unreadable_session(engine, request).await?,
        Err(error) => return Err(error),
    }
    Ok(build_json_response(&json!({})))
}

/// An open that fails on a lost tail has still started an epoch, which is all that a delete needs.
async fn delete_unreadable_session(engine: &Engine, request: &SessionRequest) -> Result<()> {
    let session = &request.session;
    let SessionStatus { uid, epoch, .. } = fetch_status(engine, session).await?;
    let last_delete = engine.fetch_tombstone(session).await?.map(|tombstone| tombstone.sequence);
    request.get_target().check_incarnation(last_delete)?;
    engine.record_unreadable_keys(session, last_delete).await.map_err(Error::mark_not_committed)?;
    let reply = engine.store.submit(engine.find_shard(session), Command::Delete(Ownership { uid, epoch })).await;
    reply.map(drop).map_err(|error| Error::from(error).with_outcome(Outcome::Unknown))
}

#[derive(Deserialize, schemars::JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct MoveOptions {
    server: String,
}

pub async fn move_session(engine: &Engine, request: &SessionRequest) -> Result<Response> {
    let MoveOptions { server: server_name } = request.parse_body()?;
    find_server(engine, &server_name)?;
    let status = fetch_status(engine, &request.session).await?;
    let slot = request.session.slot();
    let command = ControlCommand::MoveSlot { slot, server_name };
    change_in_sequence(engine, ChangeSubject::Slot(slot), request.change_sequence, command).await?;
    Ok(build_status_response(engine, &status))
}

#[derive(Clone, Copy)]
pub enum Maintenance {
    Checkpoint,
    Promote,
    Compact,
    Cleanup,
    Vacuum,
    Verify,
}

impl Maintenance {
    async fn run(self, session: Arc<Session>) -> Result<Value> {
        let (mut lsn, pages) = (session.require_present().await?, session.pages());
        // Each of these sends several commands.
        let convert_error = |error| Error::from(error).with_outcome(Outcome::Unknown);
        match self {
            Self::Checkpoint => pages.checkpoint().await.map_err(convert_error)?,
            Self::Promote => pages.promote().await.map_err(convert_error)?,
            Self::Compact => pages.compact().await.map_err(convert_error)?,
            Self::Cleanup => pages.cleanup().await.map_err(convert_error)?,
            Self::Vacuum => lsn = session.vacuum().await?,
            Self::Verify => {
                let result = pages.verify().await?;
                return Ok(json!({"lsn": result.lsn, "ok": result.problems.is_empty(), "problems": result.problems}));
            }
        }
        Ok(json!({"lsn": lsn}))
    }
}

pub async fn run_maintenance(
    engine: &Arc<Engine>,
    request: &SessionRequest,
    maintenance: Maintenance,
) -> Result<Response> {
    request.parse_optional_body::<NoFields>()?;
    let session = engine.open_bound_session(request.get_target(), false).await?;
    Ok(build_json_response(&run_to_completion(maintenance.run(session)).await??))
}

/// Returns once the shard has recorded the purge. The cluster's status counts it until it is complete.
pub async fn purge_session(engine: &Engine, request: &SessionRequest) -> Result<Response> {
    // Until cluster version 4, the late copy of a refused command would purge the session after its delete.
    let Some(sequence) = check_last_delete(engine, request).await? else {
        return Err(Error::not_found(format!(
            "session {:?} was never deleted; delete it first",
            request.session.as_str()
        )));
    };
    let precondition = Precondition::NoLaterDelete { session: request.session.clone(), sequence };
    engine.request_purge(&request.session, supports_sequences(engine).then_some(precondition)).await?;
    Ok(build_json_response(&json!({})))
}

//! Sessions as a whole: status, listing, delete, move and maintenance.

use std::sync::Arc;
use std::time::Duration;

use base64::Engine as _;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use futures::future::try_join_all;
use quirelog_api::EmptyReply;
use quirelog_api::cluster::SequenceReply;
use quirelog_api::session::{
    LsnReply, MoveOptions, SessionListOptions, SessionPage, SessionStatus, StoppedStatus, Verification,
};
use quirelog_engine::Engine;
use quirelog_engine::clock::format_time;
use quirelog_engine::error::{Error, ErrorCode, Outcome, Result};
use quirelog_engine::session::Session;
use quirelog_engine::task::run_to_completion;
use quirelog_format::{Lsn, SessionId, ShardId, Tier};
use quirelog_protocol::control::{ChangeSubject, ControlCommand};
use quirelog_protocol::shard::{self, Command, Ownership, Precondition, Query, SessionFilter};
use tokio::time::timeout;

use crate::authorization::Grant;
use crate::change_sequence::change_in_sequence;
use crate::cluster::find_server;
use crate::context::RequestContext;
use crate::incarnation::{TOMBSTONE_TIMEOUT, check_last_delete, fetch_last_delete};
use crate::link::{Maintenance, OwnerRequest};
use crate::operation::Operation;
use crate::paging::{truncate_page, validate_page_size};
use crate::reply::Reply;
use crate::service::SessionService;

/// How long a session's status waits for the owner to report its local copy.
const OWNER_STATUS_TIMEOUT: Duration = Duration::from_millis(500);

impl SessionService {
    /// Only the owner knows the state of its local copy. If it does not answer, the status omits that.
    pub async fn get_session_status(&self, context: &RequestContext) -> Result<Reply<SessionStatus>> {
        let engine = &*self.engine;
        let serve = || async { Ok(describe_session(engine, &fetch_status(engine, &context.session).await?)) };
        if context.is_forwarded() {
            let serve = || async { serve().await.map(Reply::Value) };
            return self.router.route_to_owner(context, OwnerRequest::GetSession, serve).await;
        }
        context.authorize_operation(Operation::GetSession)?;
        let status = serve().await?;
        if status.uncached_bytes.is_none() {
            let assignment = engine.membership.get_routes().get_assignment(&context.session);
            let forward = self.router.forward_to_owner(context, OwnerRequest::GetSession, assignment);
            if let Ok(Ok(json)) = timeout(OWNER_STATUS_TIMEOUT, forward).await {
                return Ok(Reply::Json(json));
            }
        }
        Ok(Reply::Value(status))
    }

    /// Lists the sessions that `grant` covers, in id order.
    pub async fn list_sessions(&self, grant: &Grant, options: &SessionListOptions) -> Result<SessionPage> {
        let limit = validate_page_size(options.limit)?;
        let after = (!options.cursor.is_empty()).then(|| decode_cursor(&options.cursor)).transpose()?;
        let filter = match options.workflows {
            None => SessionFilter::All,
            Some(StoppedStatus::Paused) => SessionFilter::HasPausedWorkflows,
            Some(StoppedStatus::Failed) => SessionFilter::HasFailedWorkflows,
            Some(StoppedStatus::Held) => SessionFilter::HasHeldWorkflows,
        };
        let prefix = grant.restrict_listing(&options.prefix)?;
        let mut statuses = fetch_statuses(&self.engine, prefix, after, filter, limit + 1).await?;
        let next_cursor =
            truncate_page(&mut statuses, limit).map(|last| BASE64_URL_SAFE_NO_PAD.encode(last.session.as_str()));
        let sessions = statuses.iter().map(|status| describe_session(&self.engine, status)).collect();
        Ok(SessionPage { sessions, next_cursor })
    }

    /// Returns a value for `RequestOptions::bound_sequence`.
    pub async fn get_sequence(&self, context: &RequestContext) -> Result<SequenceReply> {
        context.authorize_operation(Operation::GetSequence)?;
        let last_delete = fetch_last_delete(&self.engine, &context.session).await?;
        // A request for a snapshot needs a recent one.
        let sequence = last_delete.unwrap_or_default().max(self.engine.membership.get_known_sequence(&context.session));
        Ok(SequenceReply { sequence: sequence.0 })
    }

    pub async fn delete_session(&self, context: &RequestContext) -> Result<Reply<EmptyReply>> {
        let serve = || delete_on_owner(&self.engine, context);
        let reply = self.router.route_to_owner(context, OwnerRequest::DeleteSession, serve).await?;
        if !context.is_forwarded() {
            // The client's next write through this process is then bound to the next incarnation from its first attempt.
            let _ = timeout(TOMBSTONE_TIMEOUT, self.engine.fetch_tombstone(&context.session)).await;
        }
        Ok(reply)
    }

    /// Returns once the shard has recorded the purge. The cluster's status counts it until it is complete.
    pub async fn purge_session(&self, context: &RequestContext) -> Result<EmptyReply> {
        context.authorize_operation(Operation::PurgeSession)?;
        let session = &context.session;
        let Some(sequence) = check_last_delete(&self.engine, context).await? else {
            return Err(Error::not_found(format!("session {:?} was never deleted; delete it first", session.as_str())));
        };
        let precondition = Precondition::NoLaterDelete { session: session.clone(), sequence };
        self.engine.request_purge(session, precondition).await?;
        Ok(EmptyReply {})
    }

    /// Moves the session's slot. `sequence` is one from `allocate_change_sequence`.
    pub async fn move_session(
        &self,
        context: &RequestContext,
        sequence: Option<u64>,
        MoveOptions { server: server_name }: MoveOptions,
    ) -> Result<SessionStatus> {
        context.authorize_operation(Operation::MoveSession)?;
        find_server(&self.engine, &server_name)?;
        let status = fetch_status(&self.engine, &context.session).await?;
        let slot = context.session.slot();
        let command = ControlCommand::MoveSlot { slot, server_name };
        change_in_sequence(&self.engine, ChangeSubject::Slot(slot), sequence, command).await?;
        Ok(describe_session(&self.engine, &status))
    }

    pub async fn run_maintenance(&self, context: &RequestContext, maintenance: Maintenance) -> Result<Reply<LsnReply>> {
        let serve = || async {
            let session = self.engine.open_bound_session(context.get_write_target(), false).await?;
            let Lsn(lsn) = run_to_completion(maintain_session(session, maintenance)).await??;
            Ok(Reply::Value(LsnReply { lsn }))
        };
        self.router.route_to_owner(context, OwnerRequest::RunMaintenance(maintenance), serve).await
    }

    /// Rereads every page from the durable tiers.
    pub async fn verify_session(&self, context: &RequestContext) -> Result<Reply<Verification>> {
        let serve = || async {
            let session = self.engine.open_bound_session(context.get_write_target(), false).await?;
            let verify = async move {
                session.require_present().await?;
                let result = session.pages().verify().await?;
                let (lsn, ok) = (result.lsn.0, result.problems.is_empty());
                Ok(Reply::Value(Verification { lsn, ok, problems: result.problems }))
            };
            run_to_completion(verify).await?
        };
        self.router.route_to_owner(context, OwnerRequest::VerifySession, serve).await
    }
}

/// The bytes that the session's owner would have to read from bulk storage, if this process knows them.
fn count_uncached_bytes(engine: &Engine, status: &shard::SessionStatus) -> Option<u64> {
    let is_owner =
        engine.membership.get_routes().get_assignment(&status.session).server == Some(engine.membership.server);
    let is_known = is_owner || status.manifest.packs.iter().all(|pack| pack.tier == Tier::Hot);
    is_known.then(|| engine.pages.pack_store().count_uncached_bulk_bytes(status.uid, &status.manifest))
}

/// For a query whose reply reaches the client although no session was opened.
pub async fn query_shard(engine: &Engine, shard: ShardId, query: Query) -> Result<shard::Reply> {
    engine.rollback_detector.wait_for_current_history(shard).await?;
    Ok(engine.store.query(shard, query).await?)
}

pub async fn fetch_status(engine: &Engine, session: &SessionId) -> Result<shard::SessionStatus> {
    match engine.query_session(session, Query::GetSession(session.clone())).await {
        Ok(shard::Reply::Status(status)) if status.state.lsn != Lsn(0) => Ok(*status),
        Ok(shard::Reply::Status(_)) | Err(Error { code: ErrorCode::NotFound, .. }) => {
            Err(Error::session_not_found(session))
        }
        Ok(_) => Err(Error::from_unexpected_reply("GetSession")),
        Err(error) => Err(error.mark_not_committed()),
    }
}

fn describe_session(engine: &Engine, status: &shard::SessionStatus) -> SessionStatus {
    let count_packs = |tier| status.manifest.packs.iter().filter(|pack| pack.tier == tier).count();
    SessionStatus {
        id: status.session.to_string(),
        uid: format!("{:016x}", status.uid.0),
        owner: engine.membership.get_routes().find_owner(&status.session).map(|owner| owner.name.clone()),
        epoch: status.epoch.0,
        lsn: status.state.lsn.0,
        size_bytes: status.state.size_bytes(),
        hot_bytes: status.hot_bytes,
        bulk_bytes: status.bulk_bytes,
        uncached_bytes: count_uncached_bytes(engine, status),
        tail_bytes: status.tail_bytes,
        checkpoint_lsn: status.manifest.state.lsn.0,
        hot_pack_count: count_packs(Tier::Hot),
        bulk_pack_count: count_packs(Tier::Bulk) + count_packs(Tier::Cold),
        slot: status.session.slot().0,
        shard: status.uid.shard().0,
        wake_at: status.summary.get_deadline_ms().map(format_time),
        is_held: status.summary.is_held(),
        paused_workflow_count: status.summary.get_paused_count().into(),
        failed_workflow_count: status.summary.failed_count.into(),
    }
}

/// Returns the first `limit` matching sessions of each shard, merged in id order.
pub async fn fetch_statuses(
    engine: &Engine,
    prefix: String,
    after: Option<SessionId>,
    filter: SessionFilter,
    limit: u32,
) -> Result<Vec<shard::SessionStatus>> {
    let list = Query::ListSessions { prefix, after, filter, limit };
    let mut statuses = Vec::new();
    for reply in try_join_all(engine.list_shards().map(|shard| query_shard(engine, shard, list.clone()))).await? {
        let shard::Reply::Sessions(shard_statuses) = reply else {
            return Err(Error::from_unexpected_reply("ListSessions"));
        };
        statuses.extend(shard_statuses);
    }
    statuses.sort_unstable_by(|left, right| left.session.cmp(&right.session));
    Ok(statuses)
}

fn decode_cursor(cursor: &str) -> Result<SessionId> {
    let decode = || SessionId::new(str::from_utf8(&BASE64_URL_SAFE_NO_PAD.decode(cursor).ok()?).ok()?).ok();
    decode().ok_or_else(|| Error::invalid_request(format!("cursor {cursor:?} is not valid")))
}

async fn delete_on_owner(engine: &Arc<Engine>, context: &RequestContext) -> Result<Reply<EmptyReply>> {
    match engine.open_bound_session(context.get_write_target(), false).await {
        Ok(session) => {
            let engine = engine.clone();
            run_to_completion(async move {
                let record_time = engine.record_delete_time(session.id(), session.pages().last_delete());
                session.delete_after(record_time).await
            })
            .await??
        }
        Err(error) if error.code == ErrorCode::CorruptData => delete_unreadable_session(engine, context).await?,
        Err(error) => return Err(error),
    }
    Ok(Reply::Value(EmptyReply {}))
}

/// An open that fails on a lost tail has still started an epoch, which is all that a delete needs.
async fn delete_unreadable_session(engine: &Engine, context: &RequestContext) -> Result<()> {
    let session = &context.session;
    let shard::SessionStatus { uid, epoch, .. } = fetch_status(engine, session).await?;
    let last_delete = fetch_last_delete(engine, session).await?;
    context.get_write_target().check_incarnation(last_delete)?;
    engine.check_binding(context.get_write_target(), last_delete).await?;
    engine.record_delete_time(session, last_delete).await.map_err(Error::mark_not_committed)?;
    let reply = engine.store.submit(engine.find_shard(session), Command::Delete(Ownership { uid, epoch })).await;
    reply.map(drop).map_err(|error| Error::from(error).with_outcome(Outcome::Unknown))
}

async fn maintain_session(session: Arc<Session>, maintenance: Maintenance) -> Result<Lsn> {
    let (lsn, pages) = (session.require_present().await?, session.pages());
    let result = match maintenance {
        Maintenance::Checkpoint => pages.checkpoint().await,
        Maintenance::Promote => pages.promote().await,
        Maintenance::Offload => pages.offload().await,
        Maintenance::Compact => pages.compact().await,
        Maintenance::Cleanup => pages.cleanup().await,
        Maintenance::Vacuum => return session.vacuum().await,
    };
    // Each of these sends several commands.
    result.map(|()| lsn).map_err(|error| Error::from(error).with_outcome(Outcome::Unknown))
}

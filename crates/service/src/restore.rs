//! Restores a session to one of its past states, in place.

use std::sync::Arc;

use quirelog_api::session::{RestoreOptions, RestoreReply};
use quirelog_engine::error::{Error, Result};
use quirelog_engine::task::run_to_completion;
use quirelog_engine::{Engine, PastPoint};
use quirelog_workflow::RestoreRequest;
use xxhash_rust::xxh3::xxh3_64;

use crate::context::RequestContext;
use crate::database::{PAST_STATE_HOT_BYTES, acquire_copy_memory};
use crate::link::OwnerRequest;
use crate::reply::Reply;
use crate::service::SessionService;
use crate::snapshots::{TemporaryPin, parse_past_point};

impl SessionService {
    /// Replaces the session's database with a past state in one step, at most once for the context's idempotency key, and holds
    /// its workflows. The session may have been deleted.
    pub async fn restore_session(
        &self,
        context: &RequestContext,
        options: &RestoreOptions,
    ) -> Result<Reply<RestoreReply>> {
        let serve = || async { restore_on_owner(&self.engine, context, options).await.map(Reply::Value) };
        self.router.route_to_owner(context, OwnerRequest::RestoreSession(options), serve).await
    }
}

async fn restore_on_owner(
    engine: &Arc<Engine>,
    context: &RequestContext,
    options: &RestoreOptions,
) -> Result<RestoreReply> {
    let point = parse_past_point(options.at.as_deref(), options.lsn)?;
    let point = point.ok_or_else(|| Error::invalid_request("a restore needs at or lsn"))?;
    let request = RestoreRequest {
        idempotency_key: context.idempotency_key.clone(),
        token_name: context.token_name.clone(),
        hash: hash_point(point),
        client_sequence: context.get_client_sequence(),
        accepts_unlisted: options.accept_unlisted,
        retention: engine.config.limits.retention,
    };
    let session = engine.open_bound_session(context.get_write_target(), true).await?;
    let exists = session.exists();
    if exists && let Some(reply) = request.find_first_reply(&session).await? {
        return Ok(reply);
    }
    let permit = acquire_copy_memory(engine, &context.session, PAST_STATE_HOT_BYTES).await;
    let past = TemporaryPin::create_past(engine, &context.session, point).await?;
    // An LSN selects only among the surviving states.
    if matches!(point, PastPoint::Time(_)) {
        past.check_surviving(&context.session).await?;
    }
    let uid = past.view.get_uid();
    if exists {
        RestoreRequest::check_incarnation(&session, uid).await?;
    }
    let deleted = if exists {
        None
    } else {
        let deleted = TemporaryPin::create_deleted(engine, &context.session, uid, options.accept_unlisted).await;
        // If a write has created the session meanwhile, `past` may be of that incarnation, which was never deleted.
        session.require_absent().await?;
        Some(deleted?)
    };
    let engine = engine.clone();
    let restore = async move {
        let (_permit, deleted) = (permit, deleted.as_ref().map(|pin| &pin.view));
        let replace = request.restore_state(&engine, &session, &past.view, deleted, past.get_sequence());
        let reply = replace.await.map_err(TemporaryPin::convert_error)?;
        tracing::warn!(session = %session.id(), ?reply, "restored the session to a past state");
        Ok(reply)
    };
    run_to_completion(restore).await?
}

/// Journals store it.
fn hash_point(point: PastPoint) -> u64 {
    let text = match point {
        PastPoint::Lsn(lsn) => format!("restore lsn {lsn}"),
        PastPoint::Time(time_ms) => format!("restore time {time_ms}"),
    };
    xxh3_64(text.as_bytes())
}

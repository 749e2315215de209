//! Keeps a write from taking effect on a later incarnation of its session than the one that it was meant for.
//!
//! The process that receives a request binds it to the highest sequence of the shard that it has seen, which costs no
//! round trip. The owner refuses every attempt if the session has a tombstone above that sequence. So all attempts
//! that run do so in one incarnation, whose journal deduplicates them. A client that retries by itself
//! chooses the sequence instead, and keeps it for all of its attempts. See journal/incarnations.md.

use std::time::Duration;

use quirelog_engine::Engine;
use quirelog_engine::error::{Error, Outcome, Result};
use quirelog_format::SessionId;
use quirelog_protocol::shard::ShardSequence;

use crate::context::RequestContext;

/// How long a reply waits for this process to read a tombstone.
pub const TOMBSTONE_TIMEOUT: Duration = Duration::from_secs(1);

pub async fn fetch_last_delete(engine: &Engine, session: &SessionId) -> Result<Option<ShardSequence>> {
    Ok(engine.fetch_tombstone(session).await?.map(|tombstone| tombstone.sequence))
}

/// For a write that no owner serves. Returns the sequence of the last delete, unless that came after the sender's sequence.
pub async fn check_last_delete(engine: &Engine, context: &RequestContext) -> Result<Option<ShardSequence>> {
    let last_delete = fetch_last_delete(engine, &context.session).await?;
    if context.fixed_sequence.is_some() {
        let check = context.get_write_target().check_incarnation(last_delete);
        check.map_err(|refusal| Error { current_sequence: last_delete, ..refusal })?;
    }
    engine.check_binding(context.get_write_target(), last_delete).await?;
    Ok(last_delete)
}

/// Returns the highest sequence that this process knows, to which the request is now bound unless its sender chose one.
pub fn bind_request(engine: &Engine, context: &RequestContext) -> ShardSequence {
    let sequence = engine.membership.get_known_sequence(&context.session);
    context.bind_to_sequence(sequence);
    sequence
}

/// Handles the `refusal` of an attempt for its sequence. If the delete may have preceded the request and no attempt
/// ran, the request may be bound again: here, which returns `Ok`, or by the client that chose the sequence.
pub async fn rebind_request(
    engine: &Engine,
    context: &RequestContext,
    refusal: Error,
    is_first_attempt: bool,
    sequence_on_arrival: ShardSequence,
) -> Result<()> {
    let Ok(tombstone) = engine.fetch_tombstone(&context.session).await else {
        return Err(if is_first_attempt { Error::unavailable("cannot read the session's tombstone") } else { refusal });
    };
    let may_have_run = !is_first_attempt && tombstone.is_none_or(|tombstone| tombstone.sequence > sequence_on_arrival);
    if may_have_run {
        return Err(refusal);
    }
    let current_sequence = Some(bind_request(engine, context));
    if context.fixed_sequence.is_none() {
        return Ok(());
    }
    Err(Error { current_sequence, ..refusal.with_outcome(Outcome::NotCommitted) })
}

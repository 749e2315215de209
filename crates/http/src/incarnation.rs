//! Keeps a write from taking effect on a later incarnation of its session than the one that it was meant for.
//!
//! The process that receives a request binds it to the highest sequence of the shard that it has seen, which costs no
//! round trip. The owner refuses every attempt if the session has a tombstone above that sequence. So all attempts
//! that run do so in one incarnation, whose journal deduplicates them. A client that retries by itself
//! chooses the sequence instead, and keeps it for all of its attempts. See journal/incarnations.md.

use std::sync::atomic::{AtomicU64, Ordering};

use quirelog_engine::error::{Error, Outcome, Result};
use quirelog_engine::{BoundSession, Engine};
use quirelog_protocol::shard::ShardSequence;
use serde_json::json;
use tokio::time::Instant;

use super::{Response, Route, Router, SessionRequest, build_json_response};

/// The sequence that a request is bound to.
#[derive(Default)]
pub struct BoundSequence {
    sequence: AtomicU64,
    /// Whether the sender chose it, in which case this process never changes it.
    is_fixed: bool,
}

impl BoundSequence {
    pub fn from_header(sequence: Option<u64>) -> Self {
        Self { sequence: sequence.unwrap_or(0).into(), is_fixed: sequence.is_some() }
    }

    pub fn get(&self) -> ShardSequence {
        ShardSequence(self.sequence.load(Ordering::Relaxed))
    }

    /// The sequence, if the sender chose it.
    pub fn get_fixed(&self) -> Option<u64> {
        self.is_fixed.then(|| self.get().0)
    }

    fn set(&self, sequence: ShardSequence) {
        if !self.is_fixed {
            self.sequence.store(sequence.0, Ordering::Relaxed);
        }
    }
}

impl SessionRequest {
    /// A read takes any incarnation. Refusing it would report a session as deleted that may have existed throughout.
    pub(super) fn get_target(&self) -> BoundSession<'_> {
        let sequence = if self.route.is_write() { self.bound_sequence.get() } else { ShardSequence(u64::MAX) };
        BoundSession { id: &self.session, sequence }
    }
}

pub async fn get_sequence(engine: &Engine, request: &SessionRequest) -> Result<Response> {
    let sequence = engine.fetch_tombstone(&request.session).await?.map(|tombstone| tombstone.sequence);
    // A request for a snapshot needs a recent one.
    let sequence = sequence.unwrap_or_default().max(engine.membership.get_known_sequence(&request.session));
    Ok(build_json_response(&json!({"sequence": sequence})))
}

/// For a write that no owner serves. Returns the sequence of the last delete, unless that came after the sender's sequence.
pub async fn check_last_delete(engine: &Engine, request: &SessionRequest) -> Result<Option<ShardSequence>> {
    let last_delete = engine.fetch_tombstone(&request.session).await?.map(|tombstone| tombstone.sequence);
    if request.bound_sequence.is_fixed {
        let check = request.get_target().check_incarnation(last_delete);
        check.map_err(|refusal| Error { current_sequence: last_delete, ..refusal })?;
    }
    Ok(last_delete)
}

impl Router {
    /// Returns the highest sequence that this process knows, to which `request` is now bound unless its sender chose one.
    pub(super) fn bind_request(&self, request: &SessionRequest) -> ShardSequence {
        let sequence = self.engine.membership.get_known_sequence(&request.session);
        request.bound_sequence.set(sequence);
        sequence
    }

    /// Handles the `refusal` of an attempt for its sequence. If the delete may have preceded the request and no attempt
    /// ran, the request may be bound again: here, which returns `Ok`, or by the client that chose the sequence.
    pub(super) async fn rebind_request(
        &self,
        request: &SessionRequest,
        refusal: Error,
        is_first_attempt: bool,
        (arrived_at, sequence_on_arrival): (Instant, ShardSequence),
    ) -> Result<()> {
        let Ok(tombstone) = self.engine.fetch_tombstone(&request.session).await else {
            return Err(if is_first_attempt {
                Error::unavailable("cannot read the session's tombstone")
            } else {
                refusal
            });
        };
        let may_have_run =
            !is_first_attempt && tombstone.is_none_or(|tombstone| tombstone.sequence > sequence_on_arrival);
        // No retry may create the session again.
        let needs_age = (may_have_run || request.bound_sequence.is_fixed)
            && tombstone.is_some_and(|tombstone| tombstone.is_recreated)
            && (records_key(request) || is_repeatable(request.route));
        let elapsed_ms = arrived_at.elapsed().as_millis();
        let delete_age_ms = match needs_age {
            true => self.engine.find_delete_age_ms(request.get_target(), &request.idempotency_key).await,
            false => None,
        };
        if may_have_run && delete_age_ms.is_none_or(|age_ms| u128::from(age_ms) < elapsed_ms) {
            return Err(refusal);
        }
        let current_sequence = Some(self.bind_request(request));
        if !request.bound_sequence.is_fixed {
            return Ok(());
        }
        Err(Error { current_sequence, delete_age_ms, ..refusal.with_outcome(Outcome::NotCommitted) })
    }
}

/// Whether every attempt that takes effect leaves the idempotency key of `request` in the journal.
fn records_key(request: &SessionRequest) -> bool {
    use Route::*;
    matches!(request.route, Transact | StartWorkflow | SignalWorkflow | CancelWorkflow | ResumeWorkflow | RetryWorkflow)
        && !(request.is_key_generated && request.bound_sequence.is_fixed)
}

/// Whether the engine does the work of `route` without a request too, so that a run in two incarnations is harmless.
fn is_repeatable(route: Route) -> bool {
    use Route::*;
    matches!(
        route,
        MigrateSession | CheckpointSession | PromoteSession | CompactSession | CleanUpSession | VerifySession
    )
}

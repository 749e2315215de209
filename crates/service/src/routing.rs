//! Brings a request to its session's owner.
//!
//! Only the process that first received a request retries it. A forwarded copy takes one hop, runs at most once, and
//! only under the slot assignment that its sender saw, so a paused owner cannot run it after a later attempt.
//! Every attempt is also bound to one `incarnation` of the session.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use quirelog_engine::Engine;
use quirelog_engine::error::{Error, ErrorCode, Outcome, Result};
use quirelog_format::SessionId;
use quirelog_protocol::control::SlotAssignment;
use quirelog_random::Backoff;
use tokio::time::{Instant, timeout};

use crate::context::RequestContext;
use crate::incarnation::{bind_request, rebind_request};
use crate::link::{OwnerRequest, PeerLink};
use crate::reply::Reply;

const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(2), Duration::from_millis(200));
/// How long an owner waits for the map that the forwarding process already has.
const MAP_CATCH_UP_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a previous owner that is still a member may take to answer a request in progress.
const HANDOVER_TIMEOUT: Duration = Duration::from_millis(250);

pub struct Router {
    engine: Arc<Engine>,
    link: Arc<dyn PeerLink>,
}

impl Router {
    pub fn new(engine: Arc<Engine>, link: Arc<dyn PeerLink>) -> Self {
        Self { engine, link }
    }

    /// Authorizes `request`, and serves it across failovers: with `serve` while this process owns the session, and
    /// otherwise by forwarding it.
    pub async fn route_to_owner<T, F: Future<Output = Result<Reply<T>>>>(
        &self,
        context: &RequestContext,
        request: OwnerRequest<'_>,
        serve: impl Fn() -> F,
    ) -> Result<Reply<T>> {
        let (engine, operation) = (&*self.engine, request.get_operation());
        context.authorize_operation(operation)?;
        if let Some(version) = context.assignment_version {
            self.check_assignment(&context.session, version).await?;
            return serve().await.map_err(|mut error| {
                // A process that has stopped still has its assignment, but the sender can retry on its successor.
                error.is_ownership_lost |= error.code == ErrorCode::Unavailable && !engine.is_owner(&context.session);
                error
            });
        }
        let sequence_on_arrival = bind_request(engine, context);
        let mut outcome = Outcome::NotCommitted;
        let mut backoff = RETRY_BACKOFF;
        let mut deadline = None;
        let mut may_have_reached_session = false;
        loop {
            let assignment = engine.membership.get_routes().get_assignment(&context.session);
            let result = if assignment.server == Some(engine.membership.server) {
                serve().await
            } else {
                self.forward_to_owner(context, request, assignment).boxed().await.map(Reply::Json)
            };
            let Err(error) = result else { return result };
            if error.outcome == Outcome::Unknown {
                outcome = Outcome::Unknown;
            }
            let is_first_attempt = !may_have_reached_session;
            // A restored tombstone exceeds `sequence_on_arrival` although its delete preceded the request. No attempt
            // reaches a session before its restore, unless it is still in flight.
            may_have_reached_session = !error.is_awaiting_restore || outcome == Outcome::Unknown;
            let deadline = *deadline.get_or_insert_with(|| Instant::now() + engine.config.failover_timeout);
            let is_refused_by_sequence =
                error.code == ErrorCode::SessionDeleted && error.outcome == Outcome::NotCommitted;
            if is_refused_by_sequence && can_retry(request, outcome) {
                let refusal = error.with_outcome(outcome);
                rebind_request(engine, context, refusal, is_first_attempt, sequence_on_arrival).boxed().await?;
                continue;
            }
            if !error.is_ownership_lost || !can_retry(request, outcome) || Instant::now() >= deadline {
                return Err(error.with_outcome(outcome));
            }
            metrics::counter!("quirelog_request_retries_total").increment(1);
            let _ = timeout(backoff.draw_delay(), self.wait_for_reassignment(&context.session, assignment)).await;
        }
    }

    /// Makes one attempt.
    pub async fn forward_to_owner(
        &self,
        context: &RequestContext,
        request: OwnerRequest<'_>,
        assignment: SlotAssignment,
    ) -> Result<Bytes> {
        let find_url = || Some(self.engine.membership.get_routes().map.servers.get(&assignment.server?)?.url.clone());
        let url = find_url().ok_or_else(|| Error::ownership_lost("no serving process owns the session's slot"))?;
        let reassignment = async {
            self.wait_for_reassignment(&context.session, assignment).await;
            if matches!(request, OwnerRequest::CopyDatabase(_)) {
                // A process that was removed as slow still answers, and only its answer allows another attempt. The link
                // ends the wait if that process fails a health check.
                std::future::pending::<()>().await;
            } else if find_url().is_some() {
                tokio::time::sleep(HANDOVER_TIMEOUT).await;
            }
        };
        tokio::select! {
            biased;
            result = self.link.forward_request(&url, assignment.version, context, request) => result,
            () = reassignment => {
                Err(Error::ownership_lost("the slot moved before its owner replied").with_outcome(Outcome::Unknown))
            }
        }
    }

    async fn check_assignment(&self, session: &SessionId, version: u64) -> Result<()> {
        let membership = &self.engine.membership;
        let _ = timeout(MAP_CATCH_UP_TIMEOUT, membership.wait_for_routes(|routes| routes.map.version >= version)).await;
        let expected = SlotAssignment { server: Some(membership.server), version };
        if membership.get_routes().get_assignment(session) != expected {
            return Err(Error::ownership_lost(format!("this process does not hold slot assignment {version}")));
        }
        Ok(())
    }

    async fn wait_for_reassignment(&self, session: &SessionId, assignment: SlotAssignment) {
        self.engine.membership.wait_for_routes(|routes| routes.get_assignment(session) != assignment).await
    }
}

/// A delete, an import and a clone have no idempotency record, so a second attempt could misreport the first.
fn can_retry(request: OwnerRequest<'_>, outcome: Outcome) -> bool {
    match request {
        OwnerRequest::ImportDatabase { upload, .. } => !upload.is_taken(),
        OwnerRequest::DeleteSession | OwnerRequest::CopyDatabase(_) => outcome == Outcome::NotCommitted,
        _ => true,
    }
}

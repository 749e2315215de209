//! Brings a session request to its handler, on the session's owner if the route needs it.
//!
//! Only the process that first received a request retries it. A forwarded copy takes one hop, runs at most once, and
//! only under the slot assignment that its sender saw, so a paused owner cannot run it after a later attempt.
//! Every attempt is also bound to one `incarnation` of the session.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use quirelog_engine::error::{Error, ErrorCode, Outcome, Result};
use quirelog_engine::{BoundSession, Engine};
use quirelog_protocol::control::SlotAssignment;
use quirelog_random::Backoff;
use quirelog_workflow::{Registry, Runtime};
use tokio::time::{Instant, timeout};

use super::cluster_identity::{ClusterTransport, IdentityHeader};
use super::peers::Peers;
use super::sessions::Maintenance;
use super::{
    Forwarder, Response, Route, SessionRequest, Transport, database, incarnation, migrations, sessions, snapshots,
    transactions, workflows,
};

const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(2), Duration::from_millis(200));
/// How long an owner waits for the map that the forwarding process already has.
const MAP_CATCH_UP_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a previous owner that is still a member may take to answer a request in progress.
const HANDOVER_TIMEOUT: Duration = Duration::from_millis(250);
/// How long the reply to a delete waits for this process to read the tombstone.
const TOMBSTONE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a session's status waits for the owner to report its local copy.
const OWNER_STATUS_TIMEOUT: Duration = Duration::from_millis(500);

/// An engine and its workflow runtime, as a member of the cluster.
pub struct Router {
    pub engine: Arc<Engine>,
    pub(crate) workflows: Arc<Runtime>,
    pub(crate) registry: Arc<Registry>,
    pub(crate) peers: Arc<Peers>,
    pub(crate) identity: Arc<IdentityHeader>,
    forwarder: Forwarder,
}

impl Router {
    /// Starts `engine`, and returns once the process has joined the cluster. Workflows run while the result exists.
    pub async fn start(engine: Arc<Engine>, registry: Arc<Registry>, transport: Arc<dyn Transport>) -> Arc<Self> {
        let identity = IdentityHeader::new(engine.clone());
        let transport = Arc::new(ClusterTransport { transport, identity: identity.clone() });
        let router = Arc::new_cyclic(|router: &Weak<Self>| Self {
            workflows: Arc::new(Runtime::new(engine.clone(), registry.clone(), router.clone())),
            peers: Peers::new(engine.clone(), registry.clone(), transport.clone()),
            registry,
            engine,
            identity,
            forwarder: Forwarder::new(transport),
        });
        router.engine.start(Arc::<Runtime>::downgrade(&router.workflows)).await;
        router.workflows.spawn_tasks();
        router.engine.spawn_task(&tokio::runtime::Handle::current(), |_| router.peers.clone().watch_members());
        router
    }

    /// Serves `request` on the session's owner, here or elsewhere, across failovers. An error reply is an `Err`.
    pub async fn call_session(&self, request: &SessionRequest) -> Result<Response> {
        // These routes read the shard or a pin, which any process can do.
        match request.route {
            Route::GetSession => self.route_status(request).boxed().await,
            Route::GetSequence => incarnation::get_sequence(&self.engine, request).boxed().await,
            Route::ExportDatabase => database::export_database(&self.engine, request).boxed().await,
            Route::MoveSession => sessions::move_session(&self.engine, request).boxed().await,
            Route::CloneSession => self.route_to_owner(&database::build_copy_request(request)?).boxed().await,
            Route::CreateSnapshot => snapshots::create_snapshot(&self.engine, request).boxed().await,
            Route::ListSnapshots => snapshots::list_snapshots(&self.engine, request).boxed().await,
            Route::QuerySnapshot => snapshots::query_snapshot(&self.engine, request).boxed().await,
            Route::ReleaseSnapshot => snapshots::release_snapshot(&self.engine, request).boxed().await,
            Route::PurgeSession => sessions::purge_session(&self.engine, request).boxed().await,
            Route::ImportDatabase => self.route_import(request).boxed().await,
            Route::DeleteSession => self.route_delete(request).boxed().await,
            _ => self.route_to_owner(request).await,
        }
    }

    pub(super) async fn serve_forwarded(&self, request: &SessionRequest, version: u64) -> Result<Response> {
        let _ = timeout(
            MAP_CATCH_UP_TIMEOUT,
            self.engine.membership.wait_for_routes(|routes| routes.map.version >= version),
        )
        .await;
        let expected = SlotAssignment { server: Some(self.engine.membership.server), version };
        if self.engine.membership.get_routes().get_assignment(&request.session) != expected {
            return Err(Error::ownership_lost(format!("this process does not hold slot assignment {version}")));
        }
        self.serve_on_owner(request).await.map_err(|mut error| {
            // A process that has stopped still has its assignment, but the sender can retry on its successor.
            error.is_ownership_lost |= error.code == ErrorCode::Unavailable && !self.engine.is_owner(&request.session);
            error
        })
    }

    /// Only the owner knows the state of its local copy. If it does not answer, the status omits that.
    async fn route_status(&self, request: &SessionRequest) -> Result<Response> {
        let status = sessions::fetch_status(&self.engine, &request.session).await?;
        if sessions::count_uncached_bytes(&self.engine, &status).is_none() {
            let assignment = self.engine.membership.get_routes().get_assignment(&request.session);
            if let Ok(Ok(response)) = timeout(OWNER_STATUS_TIMEOUT, self.forward_to_owner(request, assignment)).await {
                return Ok(response);
            }
        }
        Ok(sessions::build_status_response(&self.engine, &status))
    }

    /// A refusal would consume the upload, so the first attempt must know of every earlier delete.
    async fn route_import(&self, request: &SessionRequest) -> Result<Response> {
        let fetch_last_delete = async || {
            self.engine.fetch_tombstone(&request.session).await.map(|last| last.map(|tombstone| tombstone.sequence))
        };
        let target = BoundSession { id: &request.session, sequence: fetch_last_delete().await?.unwrap_or_default() };
        let result = self.route_to_owner(request).await;
        // A delete ends the epoch as a failover does, and an import has no second attempt that would tell them apart.
        if let Err(error @ Error { is_ownership_lost: true, .. }) = &result
            && let Ok(Ok(last_delete)) = timeout(TOMBSTONE_TIMEOUT, fetch_last_delete()).await
        {
            target.check_incarnation(last_delete).map_err(|refusal| refusal.with_outcome(error.outcome))?;
        }
        result
    }

    /// The client's next write through this process is then bound to the next incarnation from its first attempt.
    async fn route_delete(&self, request: &SessionRequest) -> Result<Response> {
        let response = self.route_to_owner(request).await?;
        let _ = timeout(TOMBSTONE_TIMEOUT, self.engine.fetch_tombstone(&request.session)).await;
        Ok(response)
    }

    async fn route_to_owner(&self, request: &SessionRequest) -> Result<Response> {
        let arrival = (Instant::now(), self.bind_request(request));
        let mut outcome = Outcome::NotCommitted;
        let mut backoff = RETRY_BACKOFF;
        let mut deadline = None;
        loop {
            let assignment = self.engine.membership.get_routes().get_assignment(&request.session);
            let result = if assignment.server == Some(self.engine.membership.server) {
                self.serve_on_owner(request).await
            } else {
                self.forward_to_owner(request, assignment).boxed().await
            };
            let Err(error) = result else { return result };
            if error.outcome == Outcome::Unknown {
                outcome = Outcome::Unknown;
            }
            let is_first_attempt = deadline.is_none();
            let deadline = *deadline.get_or_insert_with(|| Instant::now() + self.engine.config.failover_timeout);
            if error.code == ErrorCode::SessionDeleted && can_retry(request, outcome) {
                self.rebind_request(request, error.with_outcome(outcome), is_first_attempt, arrival).boxed().await?;
                continue;
            }
            if !error.is_ownership_lost || !can_retry(request, outcome) || Instant::now() >= deadline {
                return Err(error.with_outcome(outcome));
            }
            metrics::counter!("quirelog_request_retries_total").increment(1);
            let _ = timeout(backoff.draw_delay(), self.wait_for_reassignment(request, assignment)).await;
        }
    }

    async fn forward_to_owner(&self, request: &SessionRequest, assignment: SlotAssignment) -> Result<Response> {
        let find_url = || Some(self.engine.membership.get_routes().map.servers.get(&assignment.server?)?.url.clone());
        let url = find_url().ok_or_else(|| Error::ownership_lost("no serving process owns the session's slot"))?;
        let reassignment = async {
            self.wait_for_reassignment(request, assignment).await;
            if find_url().is_some() {
                tokio::time::sleep(HANDOVER_TIMEOUT).await;
            }
        };
        tokio::select! {
            biased;
            result = self.forwarder.forward(&self.engine, request, &url, assignment.version) => result,
            // Without the control group, the slot of a paused owner never moves.
            error = self.forwarder.wait_until_unresponsive(&url) => Err(error),
            () = reassignment => {
                Err(Error::ownership_lost("the slot moved before its owner replied").with_outcome(Outcome::Unknown))
            }
        }
    }

    async fn wait_for_reassignment(&self, request: &SessionRequest, assignment: SlotAssignment) {
        self.engine.membership.wait_for_routes(|routes| routes.get_assignment(&request.session) != assignment).await
    }

    /// Every route but the first is boxed, to keep the future of a transaction small.
    async fn serve_on_owner(&self, request: &SessionRequest) -> Result<Response> {
        let run_maintenance = |maintenance| sessions::run_maintenance(&self.engine, request, maintenance).boxed();
        let handler = match request.route {
            Route::Transact => return transactions::run_transaction(self, request).await,
            Route::GetSession => sessions::get_status(&self.engine, request).boxed(),
            Route::Query => transactions::run_query(self, request).boxed(),
            Route::MigrateSession => migrations::migrate_session(self, request).boxed(),
            Route::ListJournal => transactions::list_journal(&self.engine, request).boxed(),
            Route::ImportDatabase => database::import_database(&self.engine, request).boxed(),
            Route::CopyDatabase => database::copy_database(&self.engine, request).boxed(),
            Route::DeleteSession => sessions::delete_session(&self.engine, request).boxed(),
            Route::CheckpointSession => run_maintenance(Maintenance::Checkpoint),
            Route::PromoteSession => run_maintenance(Maintenance::Promote),
            Route::CompactSession => run_maintenance(Maintenance::Compact),
            Route::CleanUpSession => run_maintenance(Maintenance::Cleanup),
            Route::VacuumSession => run_maintenance(Maintenance::Vacuum),
            Route::VerifySession => run_maintenance(Maintenance::Verify),
            _ => workflows::handle_request(self, request).boxed(),
        };
        handler.await
    }
}

/// A delete, an import and a clone have no idempotency record, so a second attempt could misreport the first.
fn can_retry(request: &SessionRequest, outcome: Outcome) -> bool {
    match request.route {
        Route::ImportDatabase => request.upload.lock().is_some(),
        Route::DeleteSession | Route::CopyDatabase => outcome == Outcome::NotCommitted,
        _ => true,
    }
}

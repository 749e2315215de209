//! A serving process without SQL: the production store client and page layer under a random workload.

mod background;
mod owner;
mod readers;
mod shutdown;
mod transaction;

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use quirelog_format::SessionId;
use quirelog_pages::{Error, OwnedSession, Pages, Result};
use quirelog_protocol::control::{ServerId, SlotAssignment};

use crate::Check;
use crate::checker::ObservedStore;
use crate::environment::{BulkClient, Host, World};
use crate::scenario::Scenario;

pub struct Server {
    pub scenario: Arc<Scenario>,
    pub store: Arc<ObservedStore>,
    pub pages: Pages,
    world: Arc<World>,
    host: Host,
    id: ServerId,
    owned_sessions: Mutex<BTreeMap<SessionId, OwnedSession>>,
}

pub async fn run_server(scenario: Arc<Scenario>, host: Host) {
    let server = Arc::new(Server::connect(scenario.clone(), host).await);
    for session in &scenario.sessions {
        tokio::spawn(server.clone().compete_for_session(session.clone()));
    }
    if scenario.uses_assignment {
        tokio::spawn(server.clone().send_heartbeats());
    }
    if scenario.world.draw_chance(15) {
        tokio::spawn(server.clone().exit_during_scan());
    }
    tokio::spawn(server.clone().read_pins());
    tokio::spawn(server.clone().maintain_listed_sessions());
    tokio::spawn(server.delete_dead_objects());
}

fn create_pages(scenario: &Scenario, store: &Arc<ObservedStore>, host: Host, id: ServerId) -> Pages {
    let bulk = Arc::new(BulkClient { bucket: scenario.bucket.clone(), host });
    let pages = Pages::new(store.clone(), bulk, scenario.settings, id, scenario.generate_pages_config());
    pages.expect("only a disk cache can fail to open")
}

impl Server {
    pub async fn connect(scenario: Arc<Scenario>, host: Host) -> Self {
        let store = ObservedStore::connect(scenario.clone(), host).await;
        let (world, id) = (scenario.world.clone(), ServerId(scenario.world.draw_seed()));
        let pages = create_pages(&scenario, &store, host, id);
        Self { scenario, store, pages, world, host, id, owned_sessions: Mutex::default() }
    }

    pub async fn open_session(&self, id: &SessionId, assignment_version: u64, create: bool) -> Result<OwnedSession> {
        let history = &self.scenario.history;
        let start = history.start_read(id);
        let result = self.pages.open_session(id.clone(), assignment_version, create).await;
        match &result {
            Ok(session) => history.record_open(&start, session),
            Err(Error::NotFound) => history.record_not_found(&start),
            Err(_) => {}
        }
        result.inspect(|_| self.world.count_event("sessions.opened"))
    }

    pub async fn verify_session(&self, session: &OwnedSession) -> Result<()> {
        session.verify().await?.problems.pop().map_or(Ok(()), |problem| Err(Error::Internal(problem)))
    }

    /// No fault damages stored data, so `Corrupt` is always a violation, as is `Internal`.
    pub fn check_result<T>(&self, result: Result<T>) -> Option<T> {
        let error = match result {
            Ok(value) => return Some(value),
            Err(error) => error,
        };
        tracing::debug!(%error, "operation failed");
        match error {
            Error::Corrupt(_) | Error::Internal(_) => {
                self.world.record_violation(Check::ConsistentReads, error.to_string())
            }
            Error::HotTierFull => self.world.count_event("errors.hot_tier_full"),
            Error::BulkUnavailable(_) => self.world.count_event("errors.bulk_unavailable"),
            Error::StoreUnavailable(_) => self.world.count_event("errors.store_unavailable"),
            Error::PinExpired => self.world.count_event("errors.pin_expired"),
            _ => {}
        }
        None
    }

    fn spawn_operation(self: &Arc<Self>, operation: impl Future<Output = Result<()>> + Send + 'static) {
        let server = self.clone();
        tokio::spawn(async move { server.check_result(operation.await) });
    }

    /// From this process's copy of the cluster map, which may be stale.
    fn get_assignment(&self, session: &SessionId) -> SlotAssignment {
        self.store.client.watch_map().borrow().slots[usize::from(session.slot().0)]
    }
}

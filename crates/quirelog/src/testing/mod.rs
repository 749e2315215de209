//! Runs an application's workflows inside a test, with a clock that the test advances and crashes that it chooses.
//!
//! The engine is the production one. Only the store and bulk storage are in memory.
//!
//! ```
//! use std::time::Duration;
//!
//! use quirelog::testing::{CrashPlan, TestEngine};
//! use quirelog::{App, Context};
//!
//! async fn remind(context: Context, customer: String) -> quirelog::Result<String> {
//!     context.sleep("grace_period", Duration::from_secs(30 * 86_400)).await?;
//!     Ok(format!("reminded {customer}"))
//! }
//!
//! # #[tokio::main]
//! # async fn main() -> anyhow::Result<()> {
//! let mut engine = TestEngine::start(App::new().workflow("remind", remind)).await?;
//! engine.set_crash_plan(CrashPlan::AtEveryCommit);
//! engine.start_workflow("ledger-1", "reminder-1", "remind", &"Ada").await?;
//! engine.advance_clock(Duration::from_secs(30 * 86_400)).await?;
//! assert_eq!(engine.get_output::<String>("ledger-1", "reminder-1").await?, "reminded Ada");
//! # Ok(())
//! # }
//! ```

mod api_listener;
mod clock;
mod crash;
mod requests;
mod server;
mod violations;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context as _, Result, bail};
use clock::ManualClock;
pub use crash::CrashPlan;
use crash::{DurableStore, StoreConnection};
use jiff::Timestamp;
use object_store::memory::InMemory;
use quirelog_engine::clock::Clock;
pub use quirelog_engine::error::{Error as RequestError, ErrorCode};
use quirelog_engine::{Engine, EngineConfig};
use quirelog_format::{ShardId, WorkflowSummary};
use quirelog_http::{HttpLink, create_tcp_transport};
use quirelog_protocol::Store;
use quirelog_protocol::control::ClusterSettings;
use quirelog_protocol::shard::{Query, Reply, SessionFilter};
use quirelog_service::SessionService;
use quirelog_state::MemoryStore;
use quirelog_workflow::{Registry, convert_to_ms, convert_to_timestamp};
pub use requests::TestRequest;
#[doc(hidden)]
pub use server::run_test_server;
use tokio::net::TcpListener;
use tokio_util::sync::DropGuard;

use crate::App;

/// 2030-01-01T00:00:00Z.
const START_TIME_MS: u64 = 1_893_456_000_000;
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// A cluster of one serving process. Its clock starts at 2030-01-01T00:00:00Z.
///
/// Workflows run in the background. Requests are retried across crashes with the same idempotency key.
pub struct TestEngine {
    durable: Arc<DurableStore>,
    bulk: Arc<InMemory>,
    clock: Arc<ManualClock>,
    registry: Arc<Registry>,
    process: Option<Process>,
    reported_violations: BTreeSet<String>,
    /// Only the test server has one.
    api_listener: Option<Arc<TcpListener>>,
}

struct Process {
    service: Arc<SessionService>,
    connection: Arc<StoreConnection>,
    _api_guard: Option<DropGuard>,
}

impl Drop for Process {
    fn drop(&mut self) {
        self.service.engine.abort();
        self.connection.close(self.service.engine.membership.server);
    }
}

impl TestEngine {
    /// Starts an empty cluster that runs `app`.
    pub async fn start(app: App) -> Result<Self> {
        Self::start_with_listener(app, None).await
    }

    async fn start_with_listener(app: App, api_listener: Option<Arc<TcpListener>>) -> Result<Self> {
        // With one shard, one query sees all sessions at the same instant.
        let store = MemoryStore::new(ClusterSettings { shard_count: 1, ..MemoryStore::DEFAULT_SETTINGS });
        let mut test_engine = Self {
            durable: DurableStore::new(store),
            bulk: Arc::default(),
            clock: Arc::new(ManualClock::new(START_TIME_MS)),
            registry: Arc::new(app.registry),
            process: None,
            reported_violations: BTreeSet::new(),
            api_listener,
        };
        test_engine.set_replay_checks(true);
        test_engine.ensure_process().await?;
        Ok(test_engine)
    }

    /// The time on the test's clock.
    pub fn now(&self) -> Timestamp {
        convert_to_timestamp(self.clock.now_ms())
    }

    /// Chooses when the process crashes from now on.
    pub fn set_crash_plan(&mut self, plan: CrashPlan) {
        self.durable.set_crash_plan(plan);
    }

    /// Chooses whether a workflow leaves memory after each journal entry, so that every step follows a replay. It stays
    /// while it has a `run` step in progress, whose attempts would otherwise be repeated.
    pub fn set_eviction(&mut self, is_at_every_step: bool) {
        self.registry.evicts_at_every_step.store(is_at_every_step, Ordering::Relaxed);
    }

    /// Chooses whether each run is compared with a replayed copy of itself, which is the default. That finds a closure which
    /// captures a random value or changes a variable. It calls the workflow's function and each transaction's closure several
    /// times, so turn it off in a test that counts those calls.
    pub fn set_replay_checks(&mut self, is_enabled: bool) {
        self.registry.checks_replays.store(is_enabled, Ordering::Relaxed);
    }

    /// The number of crashes and deployments so far.
    pub fn get_crash_count(&self) -> u32 {
        self.durable.get_crash_count()
    }

    /// Crashes the process now. The next call that needs it restarts it.
    pub fn crash(&mut self) {
        self.durable.cut_connection();
        self.process = None;
    }

    /// Replaces the process with one that runs `app`.
    pub fn deploy(&mut self, app: App) {
        self.crash();
        let is_at_every_step = self.registry.evicts_at_every_step.load(Ordering::Relaxed);
        let checks_replays = self.registry.checks_replays.load(Ordering::Relaxed);
        self.registry = Arc::new(app.registry);
        self.set_replay_checks(checks_replays);
        self.set_eviction(is_at_every_step);
    }

    /// Returns once no workflow can progress without a signal or a later time, and all messages are delivered. An
    /// external call in progress is waited for: its timeout runs on real time.
    ///
    /// It fails, once for each, if a workflow has paused because it made steps concurrent without the combinators of
    /// [`workflow`](crate::workflow), or because [a replay would differ](Self::set_replay_checks). So do the methods that run until idle.
    pub async fn run_until_idle(&mut self) -> Result<()> {
        let durable = self.durable.clone();
        let run = async {
            while self.find_next_wake_ms().await?.is_some_and(|wake_ms| wake_ms <= self.clock.now_ms()) {
                let progress = durable.progress.notified();
                self.call_process(async |service| service.engine.wake_due_sessions().await).await??;
                let _ = tokio::time::timeout(POLL_INTERVAL, progress).await;
            }
            self.check_violations().await
        };
        let result = tokio::time::timeout(IDLE_TIMEOUT, run).await;
        result.with_context(|| format!("workflows are still running after {IDLE_TIMEOUT:?}"))?
    }

    /// Moves the clock forward by `duration`, stopping at each deadline on the way until the workflows are idle.
    pub async fn advance_clock(&mut self, duration: Duration) -> Result<()> {
        let target_ms = self.clock.now_ms() + convert_to_ms(duration);
        self.run_until_idle().await?;
        while self.clock.now_ms() < target_ms {
            let next_ms = self.find_next_wake_ms().await?.unwrap_or(target_ms);
            self.clock.set_time(next_ms.clamp(self.clock.now_ms(), target_ms));
            self.run_until_idle().await?;
        }
        Ok(())
    }

    /// Sets the clock back by `duration`, as a clock correction or a failover to a machine with a slower clock does.
    pub fn set_clock_back(&mut self, duration: Duration) {
        self.clock.set_time(self.clock.now_ms().saturating_sub(convert_to_ms(duration)));
    }

    /// Crashes the process and moves the clock forward by `duration` while it is down.
    pub fn simulate_outage(&mut self, duration: Duration) {
        self.crash();
        self.clock.set_time(self.clock.now_ms() + convert_to_ms(duration));
    }

    /// What the store indexes about the workflows of each session, by session id. It leaves out `listing`, which counts commits.
    pub async fn list_summaries(&self) -> Result<Vec<(String, WorkflowSummary)>> {
        let query =
            Query::ListSessions { prefix: String::new(), after: None, filter: SessionFilter::All, limit: u32::MAX };
        let Reply::Sessions(sessions) = self.durable.store.query(ShardId(0), query).await? else {
            bail!("the store did not answer with a list of sessions");
        };
        let clear_listing = |summary| WorkflowSummary { listing: Default::default(), ..summary };
        Ok(sessions.into_iter().map(|status| (status.session.to_string(), clear_listing(status.summary))).collect())
    }

    async fn find_next_wake_ms(&self) -> Result<Option<u64>> {
        Ok(self.list_summaries().await?.into_iter().filter_map(|(_, summary)| summary.wake_at_ms).min())
    }

    /// Runs `call` on the process, and again on its successor after each crash.
    async fn call_process<T>(&mut self, call: impl AsyncFn(&SessionService) -> T) -> Result<T> {
        loop {
            let process = self.ensure_process().await?;
            tokio::select! {
                biased;
                () = process.connection.wait_until_cut() => {}
                value = call(&process.service) => return Ok(value),
            }
        }
    }

    async fn ensure_process(&mut self) -> Result<&Process> {
        loop {
            if let Some(process) = self.process.take().filter(|process| !process.connection.is_cut()) {
                return Ok(self.process.insert(process));
            }
            let connection = self.durable.connect();
            let (bulk, clock, registry) = (self.bulk.clone(), self.clock.clone(), self.registry.clone());
            let mut config = EngineConfig::default();
            if let Some(listener) = &self.api_listener {
                config.url = format!("http://{}", listener.local_addr()?);
            }
            let engine = Engine::connect(connection.clone(), bulk, clock, config).await?;
            let link = HttpLink::new(engine.clone(), create_tcp_transport(None));
            let service = SessionService::start(engine, registry, link).await;
            let _api_guard =
                self.api_listener.clone().map(|listener| api_listener::serve_api(listener, service.clone()));
            self.process = Some(Process { service, connection, _api_guard });
        }
    }
}

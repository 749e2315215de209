//! Keeps application code that ends its process from following its session through every failover. See
//! journal/crash-attribution.md.
//!
//! The evidence is in the control group, because the code may hold its session's lock, and the session may not exist
//! yet. Code is *tracked* there only while there is a reason, so an ordinary step costs no message.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use quirelog_format::{SLOT_COUNT, SessionId};
use quirelog_protocol::Store;
use quirelog_protocol::control::{ClusterMap, ControlCommand, ControlReply, ControlRequest};
use quirelog_protocol::crash::{CODE_CLAIM_VERSION, CodeEvent, CrashCommand, CrashState};
pub use quirelog_protocol::crash::{CodeId, CodeUnit};
use quirelog_watchdog::{CRASH_REPORT_TIMEOUT, CrashListener, SectionCrashListener};
use tokio::runtime::Handle;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::{sleep, timeout};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::Engine;
use crate::session::{MigrationId, Session};

/// Code runs unobserved rather than wait longer for the control group, which is not on the commit path.
const CONTROL_TIMEOUT: Duration = Duration::from_millis(500);
const CONTROL_RETRY_DELAY: Duration = Duration::from_millis(100);
/// How long suspected code waits while another process runs it. That process may have hung instead of ending.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(30);
/// Work that becomes due this long after a takeover may repeat a request whose commit was lost with the former owner.
const REPEAT_PERIOD_MS: u64 = 1_000;
/// How long a request may be the repeat of one that caused a crash which was reported without a name.
const UNATTRIBUTED_REPEAT_PERIOD_MS: u64 = 600_000;
/// A migration that has ended processes in this many sessions is faulty by itself, and runs in no further one.
const MAX_BLAMED_SESSION_COUNT: usize = 2;

pub struct CrashMonitor {
    engine: Weak<Engine>,
    runtime: Handle,
    build_id: String,
    states: ArcSwap<BTreeMap<CodeId, CrashState>>,
    /// `states` and `inherited_until_ms` cover the assignments up to this version of the map.
    map_version: AtomicU64,
    map_version_changed: Notify,
    /// By slot: work that was due by this time may have been running in a process that was lost.
    inherited_until_ms: Box<[AtomicU64]>,
    has_unattributed_crash: AtomicBool,
    outbox: Mutex<Outbox>,
    outbox_changed: Notify,
    /// One permit for all kinds of code, since a loss with two isolated suspects blames neither.
    isolation: Arc<Semaphore>,
    is_crashing: AtomicBool,
}

#[derive(Default)]
struct Outbox {
    events: Vec<(CodeId, CodeEvent)>,
    /// Dropped once the control group has `events`.
    waiters: Vec<oneshot::Sender<()>>,
    guard_counts: BTreeMap<CodeId, usize>,
}

pub enum CodeAdmission {
    Untracked,
    /// Drop the guard once the code has made durable progress.
    Tracked(TrackingGuard),
    /// The code must not run.
    Blamed {
        reason: String,
    },
}

/// While it exists, the loss of this process counts against the code.
pub struct TrackingGuard {
    monitor: Arc<CrashMonitor>,
    code: CodeId,
    /// `Finished`, or `Withdrawn` for a claim.
    end_event: CodeEvent,
    _isolation_permit: Option<OwnedSemaphorePermit>,
}

struct CodeListener {
    monitor: Arc<CrashMonitor>,
    code: CodeId,
}

impl CrashMonitor {
    /// Installs the process's handlers of fatal signals. `build_id` tells this program's migrations from another's.
    pub(crate) fn start(engine: &Arc<Engine>, build_id: String) -> Arc<Self> {
        let monitor = Arc::new(Self {
            engine: Arc::downgrade(engine),
            runtime: Handle::current(),
            build_id,
            states: ArcSwap::default(),
            map_version: AtomicU64::new(0),
            map_version_changed: Notify::new(),
            inherited_until_ms: (0..SLOT_COUNT).map(|_| AtomicU64::new(0)).collect(),
            has_unattributed_crash: AtomicBool::new(false),
            outbox: Mutex::default(),
            outbox_changed: Notify::new(),
            isolation: Arc::new(Semaphore::new(1)),
            is_crashing: AtomicBool::new(false),
        });
        if let Err(error) = quirelog_watchdog::watch_crashes(Arc::downgrade(&monitor) as _) {
            tracing::warn!(%error, "cannot watch for crashes, so code that ends this process is found later");
        }
        engine.spawn_task(&monitor.runtime, |engine| monitor.clone().follow_map(engine));
        engine.spawn_task(&monitor.runtime, |engine| monitor.clone().send_events(engine));
        monitor
    }

    pub(crate) fn identify_migration(&self, session: &SessionId, migration: MigrationId) -> CodeId {
        CodeId { session: Some(session.clone()), unit: migration.create_code_unit(&self.build_id) }
    }

    pub(crate) fn identify_input(&self, workflow_name: &str, input: &str) -> CodeId {
        let input_and_build_hash = xxh3_64_with_seed(input.as_bytes(), xxh3_64(self.build_id.as_bytes()));
        let unit = CodeUnit::InputDecoder { workflow_name: workflow_name.to_owned(), input_and_build_hash };
        CodeId { session: None, unit }
    }

    pub fn create_listener(self: &Arc<Self>, code: CodeId) -> Arc<dyn SectionCrashListener> {
        Arc::new(CodeListener { monitor: self.clone(), code })
    }

    /// Returns once the evidence from the former owner of `session` is known. Call it before the other checks.
    pub async fn wait_for_evidence(&self, session: &Session) {
        self.wait_for_map_version(session.assignment_version).await;
    }

    pub(crate) async fn wait_for_map_version(&self, map_version: u64) {
        let is_known = || self.map_version.load(Ordering::Acquire) >= map_version;
        let wait = async {
            loop {
                let changed = self.map_version_changed.notified();
                if is_known() {
                    return;
                }
                changed.await;
            }
        };
        if !is_known() && self.engine.upgrade().is_some_and(|engine| engine.membership.is_control_group_available()) {
            _ = Box::pin(timeout(CONTROL_TIMEOUT, wait)).await;
        }
    }

    /// Whether work in `session` that was due at `due_at_ms` may have been running in a process that was lost.
    pub fn is_inherited(&self, session: &SessionId, due_at_ms: u64) -> bool {
        let until_ms = self.inherited_until_ms[usize::from(session.slot().0)].load(Ordering::Relaxed);
        until_ms != 0 && due_at_ms <= until_ms
    }

    /// Whether any work of `session` that is due by `now_ms` may have been running in a process that was lost.
    pub fn has_inherited_work(&self, session: &Session, now_ms: u64) -> bool {
        self.is_inherited(session.id(), now_ms.min(session.initial_wake_at_ms.unwrap_or(u64::MAX)))
    }

    /// Whether a request for `session` may repeat one whose migration or decoder ended the former owner. Such code has no
    /// due time, and tracking costs each request a round trip, so the period is long only after a reported crash.
    pub(crate) fn may_repeat_fatal_request(&self, session: &SessionId, now_ms: u64) -> bool {
        let has_crash = self.has_unattributed_crash.load(Ordering::Relaxed);
        self.is_inherited(session, now_ms.saturating_sub(if has_crash { UNATTRIBUTED_REPEAT_PERIOD_MS } else { 0 }))
    }

    /// As `may_repeat_fatal_request`, for a request whose first copy may be known to have been sent at `created_at_ms`.
    pub fn may_be_fatal_request(&self, session: &SessionId, created_at_ms: Option<u64>, now_ms: u64) -> bool {
        let created_at_ms = created_at_ms.unwrap_or(now_ms.saturating_sub(UNATTRIBUTED_REPEAT_PERIOD_MS));
        self.is_inherited(session, created_at_ms) || self.may_repeat_fatal_request(session, now_ms)
    }

    pub fn has_evidence(&self, session: &SessionId) -> bool {
        let first_code = CodeId { session: Some(session.clone()), unit: CodeUnit::Workflow { id: String::new() } };
        self.states.load().range(first_code..).next().is_some_and(|(code, _)| code.session.as_ref() == Some(session))
    }

    fn supports_claims(&self) -> bool {
        let engine = self.engine.upgrade();
        engine.is_some_and(|engine| engine.membership.get_routes().map.cluster_version >= CODE_CLAIM_VERSION)
    }

    /// Call it before `code` runs.
    pub async fn admit_code(self: &Arc<Self>, code: CodeId, is_inherited: bool) -> CodeAdmission {
        let mut state = self.find_state(&code);
        if state.is_none() && !is_inherited {
            return CodeAdmission::Untracked;
        }
        let (mut isolation_permit, mut _claim) = (None, None);
        if state == Some(CrashState::Isolated) {
            isolation_permit = self.isolation.clone().acquire_owned().await.ok();
        }
        if matches!(state, Some(CrashState::Suspected | CrashState::Isolated)) && self.supports_claims() {
            _claim = Some(self.track_code(code.clone(), CodeEvent::Claimed));
            _ = Box::pin(timeout(CLAIM_TIMEOUT, self.wait_for_claim(&code))).await;
            state = self.find_state(&code);
        }
        if let Some(CrashState::Blamed { cause }) = state {
            return CodeAdmission::Blamed { reason: format!("its code ended a serving process: {cause}") };
        }
        let mut guard = self.track_code(code, if is_inherited { CodeEvent::Inherited } else { CodeEvent::Started });
        guard._isolation_permit = isolation_permit;
        self.flush_events().await;
        CodeAdmission::Tracked(guard)
    }

    /// Keeps one suspect from ending several processes at once. Returns once no other process runs `code`, it is no longer a
    /// suspect, or the control group is unavailable.
    async fn wait_for_claim(&self, code: &CodeId) {
        while let Some(engine) = self.engine.upgrade().filter(|engine| engine.membership.is_control_group_available()) {
            let is_sent = self.flush_events().await;
            let reply =
                timeout(CONTROL_TIMEOUT, engine.store.call_control(ControlRequest::ListTrackingServers(code.clone())));
            if let Ok(Ok(ControlReply::TrackingServers { servers, map_version })) = reply.await {
                // The loss of the process that ran the code may have blamed it.
                self.wait_for_map_version(map_version).await;
                let is_free = servers.contains(&engine.membership.server) || (is_sent && servers.is_empty());
                let is_suspect = matches!(self.find_state(code), Some(CrashState::Suspected | CrashState::Isolated));
                if !is_suspect || (is_free && self.map_version.load(Ordering::Acquire) >= map_version) {
                    return;
                }
            }
            sleep(CONTROL_RETRY_DELAY).await;
            if is_sent {
                self.outbox.lock().events.push((code.clone(), CodeEvent::Claimed));
            }
        }
    }

    /// Lets `code` run again.
    pub async fn clear_blame(&self, code: CodeId) {
        self.remove_state(&code);
        self.outbox.lock().events.push((code, CodeEvent::Cleared));
        self.flush_events().await;
    }

    pub(crate) async fn clear_migration_blame(&self, session: &SessionId) {
        let states = self.states.load_full();
        let is_migration =
            |code: &&CodeId| code.session.as_ref() == Some(session) && matches!(code.unit, CodeUnit::Migration { .. });
        for code in states.keys().filter(is_migration) {
            self.clear_blame(code.clone()).await;
        }
    }

    fn find_state(&self, code: &CodeId) -> Option<CrashState> {
        let states = self.states.load();
        if let CodeUnit::Migration { .. } = code.unit {
            let blames = states.iter().filter_map(|(other, state)| match state {
                CrashState::Blamed { cause } if other.unit == code.unit => Some(cause.as_str()),
                _ => None,
            });
            let blames = Vec::from_iter(blames.take(MAX_BLAMED_SESSION_COUNT));
            if blames.len() == MAX_BLAMED_SESSION_COUNT {
                // The sessions may be another tenant's, so only the log names them.
                let cause = format!("in {MAX_BLAMED_SESSION_COUNT} sessions: {}", blames.join("; "));
                return Some(CrashState::Blamed { cause });
            }
        }
        states.get(code).cloned()
    }

    fn remove_state(&self, code: &CodeId) {
        if self.states.load().contains_key(code) {
            self.states.rcu(|states| {
                let mut states = BTreeMap::clone(states);
                states.remove(code);
                states
            });
        }
    }

    fn track_code(self: &Arc<Self>, code: CodeId, event: CodeEvent) -> TrackingGuard {
        let mut outbox = self.outbox.lock();
        *outbox.guard_counts.entry(code.clone()).or_default() += 1;
        outbox.events.push((code.clone(), event));
        self.outbox_changed.notify_one();
        let end_event = if event == CodeEvent::Claimed { CodeEvent::Withdrawn } else { CodeEvent::Finished };
        TrackingGuard { monitor: self.clone(), code, end_event, _isolation_permit: None }
    }

    /// Returns whether the control group has the events.
    async fn flush_events(&self) -> bool {
        let (waiter, is_sent) = oneshot::channel();
        self.outbox.lock().waiters.push(waiter);
        self.outbox_changed.notify_one();
        timeout(CONTROL_TIMEOUT, is_sent).await.is_ok()
    }

    /// One batch at a time, so that the events of a piece of code keep their order.
    async fn send_events(self: Arc<Self>, engine: Arc<Engine>) {
        loop {
            self.outbox_changed.notified().await;
            let (events, _waiters) = {
                let mut outbox = self.outbox.lock();
                (std::mem::take(&mut outbox.events), std::mem::take(&mut outbox.waiters))
            };
            if !events.is_empty() {
                let command = CrashCommand::RecordEvents { server: engine.membership.server, events };
                call_until_answered(&*engine.store, ControlRequest::Change(ControlCommand::Crash(command))).await;
            }
        }
    }

    /// The states change only before or with the removal of a process, and concern a session only at its owner.
    async fn follow_map(self: Arc<Self>, engine: Arc<Engine>) {
        let membership = &engine.membership;
        let mut previous_map: Option<Arc<ClusterMap>> = None;
        loop {
            let map = membership.get_routes().map.clone();
            let mut is_affected = previous_map.as_ref().is_none_or(|previous| previous.servers != map.servers);
            let until_ms = engine.clock.now_ms() + REPEAT_PERIOD_MS;
            for (index, slot) in map.slots.iter().enumerate().filter(|(_, slot)| slot.server == Some(membership.server))
            {
                let previous = previous_map.as_deref().map(|previous| (previous, previous.slots[index]));
                if previous.is_some_and(|(_, previous_slot)| previous_slot == *slot) {
                    continue;
                }
                is_affected = true;
                let has_live_owner = previous.is_some_and(|(previous_map, previous_slot)| {
                    previous_slot.server.is_some_and(|owner| {
                        map.servers.contains_key(&owner)
                            || previous_map.servers.get(&owner).is_some_and(|info| info.is_draining)
                    })
                });
                self.inherited_until_ms[index].store(if has_live_owner { 0 } else { until_ms }, Ordering::Relaxed);
            }
            if is_affected
                && let ControlReply::CrashStates { states, has_unattributed_crash } =
                    call_until_answered(&*engine.store, ControlRequest::ListCrashStates).await
            {
                self.states.store(Arc::new(states.into_iter().collect()));
                self.has_unattributed_crash.store(has_unattributed_crash, Ordering::Relaxed);
            }
            self.map_version.store(map.version, Ordering::Release);
            self.map_version_changed.notify_waiters();
            membership.wait_for_routes(|routes| routes.map.version != map.version).await;
            previous_map = Some(map);
        }
    }

    /// Blocks. The process's memory may be damaged, so its sessions stop committing meanwhile.
    fn send_report(&self, code: Option<CodeId>, cause: &str) {
        let Some(engine) = self.engine.upgrade().filter(|engine| !engine.stopped.is_cancelled()) else { return };
        self.is_crashing.store(true, Ordering::Relaxed);
        let (runtime, store) =
            engine.config.heartbeat_channel.clone().unwrap_or_else(|| (self.runtime.clone(), engine.store.clone()));
        let command =
            CrashCommand::ReportCrash { server: engine.membership.server, code: code.clone(), cause: cause.to_owned() };
        let (sender, is_sent) = std::sync::mpsc::channel::<()>();
        runtime.spawn(async move {
            call_until_answered(&*store, ControlRequest::Change(ControlCommand::Crash(command))).await;
            drop(sender);
        });
        let (session, unit) = code.map(|code| (code.session, code.unit)).unzip();
        let session = session.flatten().map(tracing::field::display);
        match unit {
            Some(CodeUnit::Workflow { id }) => {
                tracing::error!(session, workflow_id = id, cause, "a workflow is ending this process");
            }
            Some(CodeUnit::Migration { version, .. }) => {
                tracing::error!(session, version, cause, "a migration is ending this process");
            }
            Some(CodeUnit::InputDecoder { workflow_name, .. }) => {
                tracing::error!(workflow_name, cause, "the decoding of a workflow's input is ending this process");
            }
            None => tracing::error!(cause, "a thread outside any workflow or migration is ending this process"),
        }
        engine.abort();
        _ = is_sent.recv_timeout(CRASH_REPORT_TIMEOUT);
    }
}

impl CrashListener for CrashMonitor {
    fn report_crash(&self, cause: &str) {
        self.send_report(None, cause);
    }
}

impl CrashListener for CodeListener {
    fn report_crash(&self, cause: &str) {
        self.monitor.send_report(Some(self.code.clone()), cause);
    }
}

impl SectionCrashListener for CodeListener {
    fn report_memory_growth(&self) -> Box<dyn Send> {
        Box::new(self.monitor.track_code(self.code.clone(), CodeEvent::Started))
    }
}

impl Drop for TrackingGuard {
    fn drop(&mut self) {
        let mut outbox = self.monitor.outbox.lock();
        if let Some(guard_count @ 2..) = outbox.guard_counts.get_mut(&self.code) {
            *guard_count -= 1;
        } else if !self.monitor.is_crashing.load(Ordering::Relaxed) {
            outbox.guard_counts.remove(&self.code);
            outbox.events.push((self.code.clone(), self.end_event));
            self.monitor.outbox_changed.notify_one();
            if self.end_event == CodeEvent::Finished {
                self.monitor.remove_state(&self.code);
            }
        }
    }
}

async fn call_until_answered(store: &dyn Store, request: ControlRequest) -> ControlReply {
    loop {
        match store.call_control(request.clone()).await {
            Ok(reply) => return reply,
            Err(error) => tracing::debug!(%error, "cannot exchange crash evidence with the control group"),
        }
        sleep(CONTROL_RETRY_DELAY).await;
    }
}

//! One simulated process's connection to the store. A crash cuts it for good, at a chosen commit.

use std::sync::Arc;

use parking_lot::Mutex;
use quirelog_format::ShardId;
use quirelog_protocol::control::{ControlReply, ControlRequest, NodeId, ServerId};
use quirelog_protocol::shard::{Command, Query, Reply};
use quirelog_protocol::{Store, StoreFuture};
use quirelog_state::MemoryStore;
use serde::Deserialize;
use tokio::sync::Notify;

/// When the simulated serving process crashes. It restarts at once with empty memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CrashPlan {
    /// Only on [`TestEngine::crash`](super::TestEngine::crash).
    #[default]
    Never,
    /// Once: after this many further commits, just before the next one becomes durable.
    AfterCommits(u32),
    /// Twice for each commit: just before it becomes durable, and just after, before the process learns so.
    AtEveryCommit,
}

/// The state that outlives crashes.
pub struct DurableStore {
    pub store: MemoryStore,
    /// Notified after each commit and crash.
    pub progress: Notify,
    schedule: Mutex<CrashSchedule>,
}

#[derive(Default)]
struct CrashSchedule {
    plan: CrashPlan,
    was_last_commit_lost: bool,
    /// Only the connection with this number works.
    crash_count: u32,
}

pub struct StoreConnection {
    durable: Arc<DurableStore>,
    crash_count: u32,
}

impl DurableStore {
    pub fn new(store: MemoryStore) -> Arc<Self> {
        Arc::new(Self { store, progress: Notify::new(), schedule: Mutex::default() })
    }

    pub fn connect(self: &Arc<Self>) -> Arc<StoreConnection> {
        Arc::new(StoreConnection { durable: self.clone(), crash_count: self.get_crash_count() })
    }

    pub fn set_crash_plan(&self, plan: CrashPlan) {
        self.schedule.lock().plan = plan;
    }

    pub fn get_crash_count(&self) -> u32 {
        self.schedule.lock().crash_count
    }

    pub fn cut_connection(&self) {
        self.schedule.lock().crash_count += 1;
    }
}

impl StoreConnection {
    /// Lets the control group see the death of `server`, so that its successor can join.
    pub fn close(&self, server: ServerId) {
        self.durable.store.disconnect_server(server);
    }

    pub fn is_cut(&self) -> bool {
        self.durable.get_crash_count() != self.crash_count
    }

    pub async fn wait_until_cut(&self) {
        loop {
            let progress = self.durable.progress.notified();
            if self.is_cut() {
                return;
            }
            progress.await;
        }
    }

    /// The schedule stays locked during `call`, so that nothing reaches the store after a crash.
    fn forward<T: Send + 'static>(
        &self,
        call: impl FnOnce(&mut CrashSchedule) -> Option<StoreFuture<T>>,
    ) -> StoreFuture<T> {
        let mut schedule = self.durable.schedule.lock();
        let reply = if schedule.crash_count == self.crash_count { call(&mut schedule) } else { None };
        reply.unwrap_or_else(|| Box::pin(std::future::pending()))
    }
}

impl Store for StoreConnection {
    fn submit(&self, shard: ShardId, command: Command) -> StoreFuture<Reply> {
        let store = &self.durable.store;
        if !matches!(command, Command::Commit(_)) {
            return self.forward(|_| Some(store.submit(shard, command)));
        }
        let reply = self.forward(|schedule| {
            match &mut schedule.plan {
                CrashPlan::Never => return Some(store.submit(shard, command)),
                CrashPlan::AfterCommits(remaining_count @ 1..) => {
                    *remaining_count -= 1;
                    return Some(store.submit(shard, command));
                }
                CrashPlan::AfterCommits(0) => schedule.plan = CrashPlan::Never,
                CrashPlan::AtEveryCommit => {
                    if schedule.was_last_commit_lost {
                        drop(store.submit(shard, command));
                    }
                    schedule.was_last_commit_lost ^= true;
                }
            }
            schedule.crash_count += 1;
            None
        });
        self.durable.progress.notify_waiters();
        reply
    }

    fn query(&self, shard: ShardId, query: Query) -> StoreFuture<Reply> {
        self.forward(|_| Some(self.durable.store.query(shard, query)))
    }

    fn call_control(&self, request: ControlRequest) -> StoreFuture<ControlReply> {
        self.forward(|_| Some(self.durable.store.call_control(request)))
    }

    fn fetch_map_version(&self, node: NodeId, address: String) -> StoreFuture<u64> {
        self.forward(|_| Some(self.durable.store.fetch_map_version(node, address)))
    }
}

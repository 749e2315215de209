//! A cluster in memory with tiny thresholds, on tokio's paused clock.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::TryStreamExt;
use object_store::{ObjectMeta, ObjectStore};
use quirelog_format::{PackInfo, SessionId, ShardId, Tier};
use quirelog_pages::{OwnedSession, Pages, PagesConfig};
use quirelog_protocol::Store;
use quirelog_protocol::control::{ClusterSettings, ServerId};
use quirelog_protocol::shard::{Query, Reply, SessionStatus, ShardUsage};
use quirelog_state::MemoryStore;

use crate::faulty_store::FaultyStore;
use crate::mock_bulk::MockBulk;

pub const THRESHOLD_BYTES: u64 = 32 << 10;
pub const SHARD: ShardId = ShardId(0);

pub fn create_config() -> PagesConfig {
    let mut config = PagesConfig {
        max_blob_bytes: 16 << 10,
        min_checkpoint_tail_bytes: 2 << 10,
        max_checkpoint_tail_bytes: 8 << 10,
        max_checkpoint_page_bytes: 32 << 10,
        warm_set_bytes: 8 << 10,
        max_bulk_pack_bytes: 256 << 10,
        ..PagesConfig::default()
    };
    config.read.use_blocking_threads = false;
    config.read.bulk_block_bytes = 2 << 10;
    config
}

/// Checkpoints happen only on request.
pub fn create_manual_config() -> PagesConfig {
    PagesConfig {
        min_checkpoint_tail_bytes: u64::MAX,
        max_checkpoint_tail_bytes: u64::MAX,
        max_checkpoint_page_bytes: u64::MAX,
        ..create_config()
    }
}

pub struct Cluster {
    pub store: Arc<MemoryStore>,
    pub bulk: Arc<MockBulk>,
    server_count: AtomicU64,
}

/// A serving process with empty caches.
pub struct Server {
    pub pages: Pages,
    pub store: Arc<FaultyStore>,
}

pub fn create_id(name: &str) -> SessionId {
    SessionId::new(name).unwrap()
}

impl Server {
    pub async fn open_session(&self, name: &str) -> OwnedSession {
        self.pages.open_session(create_id(name), 1, true).await.unwrap()
    }
}

impl Cluster {
    pub fn new() -> Self {
        Self::with_budget(1 << 30)
    }

    pub fn with_budget(hot_budget_bytes: u64) -> Self {
        Self::with_limits(hot_budget_bytes, THRESHOLD_BYTES)
    }

    pub fn with_limits(hot_budget_bytes: u64, promotion_threshold_bytes: u64) -> Self {
        let settings = ClusterSettings {
            shard_count: 1,
            hot_budget_bytes,
            promotion_threshold_bytes,
            ..MemoryStore::DEFAULT_SETTINGS
        };
        Self { store: Arc::new(MemoryStore::new(settings)), bulk: Arc::default(), server_count: AtomicU64::new(0) }
    }

    pub fn start_server(&self, config: PagesConfig) -> Server {
        let store = Arc::new(FaultyStore::new(self.store.clone()));
        let server = ServerId(self.server_count.fetch_add(1, Ordering::Relaxed));
        let pages = Pages::new(store.clone(), self.bulk.clone(), self.store.get_settings(), server, config).unwrap();
        Server { pages, store }
    }

    /// Opens the session on a new server.
    pub async fn open_session(&self, name: &str) -> OwnedSession {
        self.start_server(create_config()).open_session(name).await
    }

    pub async fn get_status(&self, name: &str) -> SessionStatus {
        match self.store.query(SHARD, Query::GetSession(create_id(name))).await.unwrap() {
            Reply::Status(status) => *status,
            reply => panic!("unexpected reply {reply:?}"),
        }
    }

    pub async fn get_usage(&self) -> ShardUsage {
        match self.store.query(SHARD, Query::GetUsage).await.unwrap() {
            Reply::Usage(usage) => usage,
            reply => panic!("unexpected reply {reply:?}"),
        }
    }

    pub async fn needs_maintenance(&self, name: &str) -> bool {
        let query = Query::ListDue { slots: vec![create_id(name).slot()], until_ms: 0, limit: 10 };
        match self.store.query(SHARD, query).await.unwrap() {
            Reply::Due { sessions, .. } => {
                sessions.iter().any(|due| due.session.as_str() == name && due.needs_maintenance)
            }
            reply => panic!("unexpected reply {reply:?}"),
        }
    }

    pub async fn list_packs(&self, name: &str, tier: Tier) -> Vec<PackInfo> {
        self.get_status(name).await.manifest.packs.into_iter().filter(|pack| pack.tier == tier).collect()
    }

    pub async fn list_objects(&self) -> Vec<ObjectMeta> {
        self.bulk.objects.list(None).try_collect().await.unwrap()
    }

    pub fn count_bulk_requests(&self, operation: &str) -> usize {
        self.bulk.state.lock().requests.iter().filter(|(name, _)| *name == operation).count()
    }

    /// Makes every bulk request fail, or ends that.
    pub fn set_bulk_outage(&self, is_down: bool) {
        let fault_count = if is_down { 1_000_000 } else { 0 };
        self.bulk.state.lock().faults = vec![crate::mock_bulk::Fault::Error; fault_count].into();
    }
}

/// The paused clock advances only when no task can run, so this returns once background work is done or blocked.
pub async fn wait_until_idle() {
    tokio::time::sleep(Duration::from_millis(1)).await;
}

pub async fn wait_until(condition: impl AsyncFn() -> bool) {
    let wait = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(600), wait).await.expect("condition holds within 600 simulated seconds");
}

//! The cluster shape and the thresholds of one seed. All are tiny, so that seconds of load reach every code path.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use quirelog_format::{ClusterId, SessionId, ShardId};
use quirelog_pages::PagesConfig;
use quirelog_protocol::StoreClientConfig;
use quirelog_protocol::control::{ClusterSettings, NodeId, ReplicaCount, StoreInfo};
use quirelog_store::node::{NodeConfig, PartitionTable, TICK_MS};

use crate::Suite;
use crate::checker::{EffectHistory, History};
use crate::environment::{Bucket, Host, HostTransport, Network, World};

pub const FAULT_PHASE_MS: u64 = 6_000;

/// What all processes of a simulation share.
pub struct Scenario {
    pub suite: Suite,
    pub world: Arc<World>,
    pub network: Arc<Network>,
    pub bucket: Arc<Bucket>,
    /// Of the `Pages` suite.
    pub history: History,
    /// Of the other suites.
    pub effects: EffectHistory,
    pub settings: ClusterSettings,
    /// Zero except in the `Backup` suite.
    pub backup_retention: Duration,
    pub store_count: u64,
    /// At the start.
    pub replica_count: ReplicaCount,
    pub changes_replica_count: bool,
    /// In the `LostDisks` suite, the store node that lags but keeps its disk, unless it is the only one.
    pub surviving_node: u64,
    /// As of the last sample.
    pub has_unready_store: AtomicBool,
    pub server_count: u64,
    pub sessions: Vec<SessionId>,
    pub max_page_count: u64,
    /// Whether servers send heartbeats and mostly follow the slot assignment. Otherwise they compete freely.
    pub uses_assignment: bool,
    /// Whether store nodes flush after every batch, so that replicas often store the same log position.
    flushes_every_batch: bool,
    /// The processes that asked to exit, each with the work of its blocking threads.
    pub exits: Mutex<Vec<(Host, BoxFuture<'static, ()>)>>,
}

pub fn create_store_info(node: u64) -> StoreInfo {
    StoreInfo { name: format!("store-{node}"), address: format!("{node}:1"), zone: String::new(), is_draining: false }
}

/// Rises by more than any simulated time between two calls, so that each client finds its workers always busy.
fn read_saturated_busy_time() -> Duration {
    static CALL_COUNT: AtomicU64 = AtomicU64::new(0);
    Duration::from_secs(3_600 * CALL_COUNT.fetch_add(1, Ordering::Relaxed))
}

impl Scenario {
    pub fn generate(world: Arc<World>, suite: Suite) -> Self {
        let shard_count = world.draw_item(if suite == Suite::Backup { &[1, 2, 3] } else { &[1, 1, 2] });
        let retention_ms = if suite == Suite::Backup { world.draw_item(&[800, 2_500, 3_600_000]) } else { 0 };
        // The engine's own tables take about 20 pages.
        let small_budget_bytes = if suite == Suite::Pages { 64 << 10 } else { 256 << 10 };
        let store_count = world.draw_item(match suite {
            Suite::LostDisks => &[1, 3, 3, 3, 4],
            Suite::Replicas => &[5, 5, 6],
            _ => &[3, 3, 3, 4],
        });
        let changes_replica_count = suite == Suite::Replicas && world.draw_chance(50);
        let has_five_replicas = suite == Suite::Replicas && (!changes_replica_count || world.draw_chance(50));
        let create_session_id = |index| SessionId::new(&format!("ledger-{index}")).expect("the id is short");
        Self {
            network: Arc::new(Network::new(world.clone())),
            bucket: Arc::new(Bucket::new(world.clone())),
            history: History::new(world.clone()),
            effects: EffectHistory::new(world.clone()),
            settings: ClusterSettings {
                cluster_id: ClusterId(1),
                shard_count,
                hot_budget_bytes: u64::from(shard_count)
                    * world.draw_item(&[small_budget_bytes, small_budget_bytes, 1 << 30]),
                promotion_threshold_bytes: world.draw_item(&[4 << 10, 8 << 10, 32 << 10]),
            },
            backup_retention: Duration::from_millis(retention_ms),
            store_count,
            replica_count: if has_five_replicas { ReplicaCount::Five } else { ReplicaCount::Three },
            changes_replica_count,
            surviving_node: 1 + world.draw_number(0..store_count),
            has_unready_store: AtomicBool::new(false),
            server_count: world.draw_item(if suite == Suite::Pages { &[2, 2, 3] } else { &[1, 2, 2, 3] }),
            sessions: (0..world.draw_number(2..4)).map(create_session_id).collect(),
            max_page_count: world.draw_item(&[12, 40, 64]),
            uses_assignment: world.draw_chance(20),
            flushes_every_batch: world.draw_chance(20),
            exits: Mutex::default(),
            suite,
            world,
        }
    }

    /// Ends the process of `host` after this millisecond. It restarts soon after.
    pub fn request_exit(&self, host: Host, blocking_work: BoxFuture<'static, ()>) {
        self.exits.lock().push((host, blocking_work));
    }

    pub fn list_shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.settings.shard_count).map(ShardId)
    }

    pub fn list_store_addresses(&self) -> Vec<String> {
        (1..=self.store_count).map(|node| create_store_info(node).address).collect()
    }

    pub fn list_stores(&self) -> Vec<Host> {
        (1..=self.store_count).map(Host::Store).collect()
    }

    pub fn list_servers(&self) -> Vec<Host> {
        (1..=self.server_count).map(Host::Server).collect()
    }

    pub fn list_hosts(&self) -> Vec<Host> {
        [self.list_stores(), self.list_servers()].concat()
    }

    pub fn create_transport(&self, host: Host) -> Arc<HostTransport> {
        Arc::new(HostTransport { network: self.network.clone(), host })
    }

    pub fn generate_node_config(&self, node: u64) -> NodeConfig {
        let world = &self.world;
        let mut config = NodeConfig {
            partitions: PartitionTable::new(world.draw_item(&[1, 1, 2])),
            max_message_bytes: world.draw_item(&[16 << 10, 1 << 20]),
            max_proposal_bytes: world.draw_item(&[32 << 10, 1 << 20]),
            entry_cache_bytes: world.draw_item(&[1 << 10, 1 << 20]),
            flush_bytes: if self.flushes_every_batch { 1 } else { world.draw_item(&[8 << 10, 64 << 10, 1 << 20]) },
            retention_bytes: world.draw_item(&[8 << 10, 1 << 20]),
            // The default is longer than the fault phase.
            comparison_ticks: 500 / TICK_MS,
            ..NodeConfig::new(NodeId(node), create_store_info(node), world.draw_seed())
        };
        config.supervisor.store_timeout_ms = 1_000;
        // The default would fill the fault phase after a power loss of all nodes.
        if self.suite != Suite::RestoredCluster {
            config.restart_hold_ticks = config.get_liveness_ticks();
        }
        config.absence_ticks = config.get_liveness_ticks();
        config.requires_bucket_check = self.suite != Suite::Pages;
        // No fault lasts as long as the default delay.
        if config.seed.is_multiple_of(2) {
            config.restriction_delay_ticks = config.get_liveness_ticks();
        }
        config
    }

    pub fn generate_client_config(&self) -> StoreClientConfig {
        let config = StoreClientConfig {
            request_timeout: Duration::from_millis(self.world.draw_item(&[500, 2_000, 10_000])),
            silence_timeout: Duration::from_millis(self.world.draw_item(&[600, 3_000])),
            max_batch_bytes: self.world.draw_item(&[1 << 10, 1 << 20]),
            ..StoreClientConfig::new(self.list_store_addresses())
        };
        // The client then leaves a gap between its flushes, as in a process that is short of CPU time.
        let is_saturated = self.world.is_seed_selected(4);
        if is_saturated { StoreClientConfig { read_busy_time: read_saturated_busy_time, ..config } } else { config }
    }

    pub fn generate_pages_config(&self) -> PagesConfig {
        let world = &self.world;
        let mut config = PagesConfig {
            tail_memory_bytes: world.draw_item(&[0, 8 << 10, 1 << 20]),
            preload_bytes: world.draw_item(&[0, 2 << 10, 1 << 20]),
            window_record_count: world.draw_item(&[2, 16]),
            admission_timeout: Duration::from_millis(300),
            max_blob_bytes: world.draw_item(&[4 << 10, 16 << 10]),
            min_checkpoint_tail_bytes: 1 << 10,
            max_checkpoint_tail_bytes: 4 << 10,
            max_checkpoint_page_bytes: 16 << 10,
            checkpoint_interval: Duration::from_millis(world.draw_item(&[0, 300])),
            merge_fan_in: world.draw_item(&[2, 3, 4]),
            warm_set_bytes: 2 << 10,
            max_bulk_pack_bytes: world.draw_item(&[8 << 10, 64 << 10]),
            ..PagesConfig::default()
        };
        let read = &mut config.read;
        read.use_blocking_threads = false;
        read.memory_cache_bytes = world.draw_item(&[8 << 10, 256 << 10]);
        (read.bulk_block_bytes, read.hot_read_bytes, read.scan_request_bytes) = (4 << 10, 4 << 10, 16 << 10);
        (read.cold_request_bytes, read.wake_read_bytes) = world.draw_item(&[(4 << 10, 8 << 10), (16 << 10, 1 << 20)]);
        read.bulk.part_size_bytes = world.draw_item(&[4 << 10, 1 << 20]);
        read.bulk.max_attempts = world.draw_item(&[3, 10]);
        read.bulk.attempt_timeout = Duration::from_millis(300);
        read.bulk.demand_timeout = Duration::from_secs(1);
        config
    }
}

//! Settings of an engine.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use quirelog_pages::PagesConfig;
use quirelog_pages::bulk::BulkLocation;
use quirelog_protocol::Store;
use quirelog_sqlite::PoolOptions;
use tokio::runtime::Handle;

pub struct EngineConfig {
    pub name: String,
    /// Where other processes reach this one's HTTP API.
    pub url: String,
    /// The failure domain, or empty.
    pub zone: String,
    /// See `ServerProfile`.
    pub code_hash: u64,
    /// Authenticates this process to the others when it forwards a request.
    pub peer_tls: Option<rustls::ClientConfig>,
    pub limits: Limits,
    pub pages: PagesConfig,
    pub pool: PoolOptions,
    pub max_open_sessions: usize,
    /// How long a request is routed again after its session lost its owner.
    pub failover_timeout: Duration,
    /// How long a planned stop waits for external calls in progress.
    pub drain_timeout: Duration,
    /// Time between two listings of a shard's due sessions, while any are due.
    pub due_poll_interval: Duration,
    /// Whether idle sessions leave the hot tier while their shard is over half full. Without it, small sessions survive an
    /// outage of bulk storage up to a higher use, but their number is limited by the hot budget. See journal/idle-tiering.md.
    pub offloads_idle_sessions: bool,
    pub garbage_collection_interval: Duration,
    pub sweep_interval: Duration,
    /// A session's workflows are indexed once they have not changed for one or two of these intervals.
    pub workflow_index_interval: Duration,
    /// Time between two uploads of a shard's changes to the backup.
    pub backup_interval: Duration,
    /// Without it, the process cannot tell the cluster's objects from a copy of them.
    pub bulk_location: Option<BulkLocation>,
    /// Where the process's receipts outlast its crash.
    pub receipt_directory: Option<PathBuf>,
    /// Identifies the program. With it, the engine handles the process's fatal signals, and finds the code that caused them.
    pub build_id: Option<String>,
    /// A runtime and a store client that SQL cannot starve. Without them, heartbeats share the engine's.
    pub heartbeat_channel: Option<(Handle, Arc<dyn Store>)>,
    /// The same for the archivers, whose round trips would otherwise each wait behind a saturated process's steps.
    pub archiver_channel: Option<(Handle, Arc<dyn Store>)>,
}

impl Default for EngineConfig {
    fn default() -> Self {
        Self {
            name: "local".to_owned(),
            url: "http://127.0.0.1:0".to_owned(),
            zone: String::new(),
            code_hash: 0,
            peer_tls: None,
            limits: Limits::default(),
            pages: PagesConfig::default(),
            pool: PoolOptions::default(),
            max_open_sessions: 65_536,
            failover_timeout: Duration::from_secs(10),
            drain_timeout: Duration::from_secs(10),
            due_poll_interval: Duration::from_millis(250),
            offloads_idle_sessions: true,
            garbage_collection_interval: Duration::from_secs(2),
            sweep_interval: Duration::from_secs(900),
            workflow_index_interval: Duration::from_secs(10),
            backup_interval: Duration::from_secs(3),
            bulk_location: None,
            receipt_directory: None,
            build_id: None,
            heartbeat_channel: None,
            archiver_channel: None,
        }
    }
}

#[derive(Clone)]
pub struct Limits {
    /// HTTP connections, those of peers included. Further ones are closed at once.
    pub max_connections: usize,
    /// How long a connection may take to deliver its next request's headers, idle time included.
    pub header_timeout: Duration,
    pub max_request_bytes: usize,
    pub max_result_bytes: usize,
    /// Memory for all requests in progress, and the same again for unsent replies.
    pub request_memory_bytes: usize,
    /// Memory for the replays of workflows, for imports and for clones, and the same again for the tails of exports.
    pub work_memory_bytes: usize,
    /// Memory for all open interactive transactions. One session may use half of it.
    pub transaction_memory_bytes: usize,
    /// Memory for the old states that open interactive transactions read. One session may use half of it.
    pub retained_view_memory_bytes: usize,
    /// Memory for one interactive transaction: its statements, its last results and its SQLite connection.
    pub max_transaction_bytes: usize,
    pub max_transaction_duration: Duration,
    /// How long an interactive transaction stays open without a request.
    pub transaction_idle_timeout: Duration,
    /// How long the silent client of a transaction that runs again after conflicts may keep the session's lock. A longer one
    /// lets a slower function commit sooner on a row that others keep changing, and delays the session's other steps by as much.
    /// See journal/interactive-transactions.md.
    pub rerun_lock_timeout: Duration,
    /// How long a client may keep a request's body or a reply waiting.
    pub transfer_timeout: Duration,
    /// How long a step may wait while its session is throttled.
    pub throttle_timeout: Duration,
    /// Steps of all sessions that may run on blocking threads at once, and the same number of queries.
    pub max_blocking_steps: usize,
    /// How long a transaction may occupy an async worker.
    pub inline_budget: Duration,
    /// The execution timeout of a migration. Its code counts as hung after half as long again.
    pub migration_timeout: Duration,
    /// How long idempotency keys and finished workflows are kept.
    pub retention: Duration,
    pub sqlite: quirelog_sqlite::Limits,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_connections: 16_384,
            header_timeout: Duration::from_secs(120),
            max_request_bytes: 16 << 20,
            max_result_bytes: 32 << 20,
            request_memory_bytes: 256 << 20,
            work_memory_bytes: 512 << 20,
            transaction_memory_bytes: 512 << 20,
            retained_view_memory_bytes: 512 << 20,
            max_transaction_bytes: 128 << 20,
            max_transaction_duration: Duration::from_secs(600),
            transaction_idle_timeout: Duration::from_secs(60),
            rerun_lock_timeout: Duration::from_millis(40),
            transfer_timeout: Duration::from_secs(30),
            throttle_timeout: Duration::from_secs(10),
            max_blocking_steps: 512,
            inline_budget: Duration::from_millis(5),
            migration_timeout: Duration::from_secs(3_600),
            retention: Duration::from_secs(45 * 86_400),
            sqlite: quirelog_sqlite::Limits::default(),
        }
    }
}

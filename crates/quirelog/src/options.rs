//! The command-line options of a serving process.

use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use quirelog_engine::EngineConfig;
use quirelog_pages::bulk::BulkOptions;
use quirelog_pages::read::DiskCacheConfig;
use quirelog_process::{is_loopback_authority, parse_duration, parse_size_bytes};
use quirelog_protocol::net::TlsOptions;

/// A bound on the threads that a process has for heartbeats, logging, metrics and the like.
const SERVICE_THREAD_COUNT: usize = 16;

/// The engine's own retries of a request must find its idempotency record.
const MIN_RETENTION: Duration = Duration::from_secs(600);
const MIN_BACKUP_INTERVAL: Duration = Duration::from_millis(50);
const MIN_SQL_MEMORY_BYTES: u64 = 32 << 20;
const MIN_HUGE_PAGE_MEMORY_BYTES: u64 = 8 << 30;
/// The default of `--memory-cache` for 1.5 to 3 GiB of memory, and for an unknown amount.
const BASE_CACHE_BYTES: u64 = 192 << 20;
/// With less, the tails have no room for a transaction of 8 MiB.
const MIN_CACHE_BYTES: u64 = 32 << 20;

/// Options of a serving process.
#[derive(Clone, Debug, clap::Args)]
pub struct ServeOptions {
    /// Name of this process, unique in the cluster [default: the host and port of its URL]
    #[arg(long, env = "QUIRELOG_NAME")]
    pub name: Option<String>,
    /// Failure domain. The processes of a zone that falls silent lose their slots together
    #[arg(long, env = "QUIRELOG_ZONE", default_value = "")]
    pub zone: String,
    /// Address of the HTTP API
    #[arg(long, env = "QUIRELOG_LISTEN", value_name = "ADDRESS", default_value = "127.0.0.1:7400")]
    pub listen: SocketAddr,
    /// URL at which clients and other serving processes reach this one [default: from --listen]
    #[arg(long, env = "QUIRELOG_ADVERTISE_URL", value_name = "URL")]
    pub advertise_url: Option<http::Uri>,
    /// Addresses of some store nodes, separated by commas
    #[arg(long, env = "QUIRELOG_STORES", value_name = "HOST:PORT", value_delimiter = ',', required = true)]
    pub stores: Vec<String>,
    /// Directory for the disk cache, temporary files and the receipts that reveal restored store disks. It may be
    /// deleted while the process is down [default: no disk cache]
    #[arg(long, env = "QUIRELOG_CACHE_DIR", value_name = "DIR")]
    pub cache_dir: Option<PathBuf>,
    /// Sync each receipt before the reply instead of about 10 ms after it, so that it outlasts any power loss of this
    /// machine. That adds an fsync to every step
    #[arg(long, env = "QUIRELOG_STRICT_RECEIPTS", requires = "cache_dir")]
    pub strict_receipts: bool,
    /// Worker threads [default: the number of cores]
    #[arg(long, env = "QUIRELOG_THREADS", value_name = "COUNT")]
    pub threads: Option<NonZeroUsize>,
    /// Worker threads that are never suspended. The others run only while these cannot keep up, which saves CPU time
    #[arg(long, env = "QUIRELOG_MIN_ACTIVE_THREADS", value_name = "COUNT", default_value = "1")]
    pub min_active_threads: NonZeroUsize,

    /// Memory that this process may use, which sets the defaults of its caches. Give each process its share of a machine
    /// that runs several [default: the machine's, or the limit of the process's cgroup]
    #[arg(long, env = "QUIRELOG_MEMORY", value_name = "SIZE", value_parser = parse_size_bytes)]
    pub memory: Option<u64>,
    /// Keep the heap in transparent huge pages, which saves CPU time and returns less free memory to the system [default:
    /// true if --memory is at least 8GiB]
    #[arg(long, env = "QUIRELOG_HUGE_PAGES", value_name = "BOOL")]
    pub huge_pages: Option<bool>,
    /// Memory for cached pack pages [default: 1/16 of --memory, and at least 192MiB unless that exceeds 1/8]
    #[arg(long, env = "QUIRELOG_MEMORY_CACHE", value_name = "SIZE", value_parser = parse_size_bytes)]
    pub memory_cache: Option<u64>,
    /// Disk space for the local copy of sessions, under --cache-dir. 0 turns it off [default: four fifths of the free
    /// space, shared with other serving processes on the disk]
    #[arg(long, env = "QUIRELOG_DISK_CACHE", value_name = "SIZE", value_parser = parse_size_bytes)]
    pub disk_cache: Option<u64>,
    /// Bytes a second that all serving processes together may download to complete their local copies. 0 turns that off
    #[arg(long, env = "QUIRELOG_FILL_RATE", value_name = "SIZE", value_parser = parse_size_bytes, default_value = "512MiB")]
    pub fill_rate: u64,
    /// Memory for the pages that open sessions changed since their last checkpoint [default: twice the default of
    /// --memory-cache]
    #[arg(long, env = "QUIRELOG_TAIL_MEMORY", value_name = "SIZE", value_parser = parse_size_bytes)]
    pub tail_memory: Option<u64>,
    /// Memory for requests in progress, and as much again for unsent replies; beyond it they get `overloaded`
    #[arg(long, env = "QUIRELOG_REQUEST_MEMORY", value_name = "SIZE", value_parser = parse_size_bytes, default_value = "256MiB")]
    pub request_memory: u64,
    /// Memory for replays of workflows, imports and clones; beyond it they wait. Exports have as much again
    #[arg(long, env = "QUIRELOG_WORK_MEMORY", value_name = "SIZE", value_parser = parse_size_bytes, default_value = "512MiB")]
    pub work_memory: u64,
    /// Memory for running SQL and its results, beyond 8MiB per transaction. One transaction may use half of it
    #[arg(long, env = "QUIRELOG_SQL_MEMORY", value_name = "SIZE", value_parser = parse_size_bytes, default_value = "1GiB")]
    pub sql_memory: u64,
    /// Open sessions above which idle ones are closed early
    #[arg(long, env = "QUIRELOG_MAX_OPEN_SESSIONS", value_name = "COUNT", default_value = "65536")]
    pub max_open_sessions: NonZeroUsize,
    /// Most sessions opened per second, where a tiny one counts less. A higher rate ends a large failover sooner, and delays
    /// the other sessions more meanwhile [default: 1000 for each thread]
    #[arg(long, env = "QUIRELOG_MAX_OPEN_RATE", value_name = "COUNT")]
    pub max_open_rate: Option<NonZeroU32>,
    /// Do not move idle sessions to bulk storage when their shard is over half full. Small sessions then work through an outage of
    /// bulk storage up to 73% use, but the hot budget must hold all of them. Give every serving process the same setting
    #[arg(long, env = "QUIRELOG_KEEP_IDLE_SESSIONS_HOT")]
    pub keep_idle_sessions_hot: bool,
    /// SQLite connections kept between transactions with their cached pages
    #[arg(long, env = "QUIRELOG_MAX_IDLE_CONNECTIONS", value_name = "COUNT", default_value = "256")]
    pub max_idle_connections: usize,
    /// Memory for the parsed schemas and prepared statements of sessions that cannot share them
    #[arg(long, env = "QUIRELOG_SCHEMA_CACHE", value_name = "SIZE", value_parser = parse_size_bytes, default_value = "768MiB")]
    pub schema_cache: u64,

    /// Largest request body, other than an import
    #[arg(long, env = "QUIRELOG_MAX_REQUEST_SIZE", value_name = "SIZE", value_parser = parse_size_bytes, default_value = "16MiB")]
    pub max_request_size: u64,
    /// Largest JSON results of one transaction or query
    #[arg(long, env = "QUIRELOG_MAX_RESULT_SIZE", value_name = "SIZE", value_parser = parse_size_bytes, default_value = "32MiB")]
    pub max_result_size: u64,
    /// Largest database of one session
    #[arg(long, env = "QUIRELOG_MAX_DATABASE_SIZE", value_name = "SIZE", value_parser = parse_size_bytes, default_value = "64GiB")]
    pub max_database_size: u64,
    /// Most CPU time of one transaction or query
    #[arg(long, env = "QUIRELOG_STEP_TIMEOUT", value_name = "DURATION", value_parser = parse_duration, default_value = "30s")]
    pub step_timeout: Duration,
    /// How long a transaction function that runs again after conflicts may pause and keep its session's lock. Raise it if slow
    /// or distant functions often run again on busy rows. The session's other steps then wait for as long
    #[arg(long, env = "QUIRELOG_RERUN_LOCK_TIMEOUT", value_name = "DURATION", value_parser = parse_duration, default_value = "40ms")]
    pub rerun_lock_timeout: Duration,
    /// How long a planned stop waits for external calls in progress, before the next owner repeats them
    #[arg(long, env = "QUIRELOG_DRAIN_TIMEOUT", value_name = "DURATION", value_parser = parse_duration, default_value = "10s")]
    pub drain_timeout: Duration,
    /// How long idempotency keys, journal entries and finished workflows are kept
    #[arg(long, env = "QUIRELOG_RETENTION", value_name = "DURATION", value_parser = parse_duration, default_value = "45days")]
    pub retention: Duration,
    /// Time between two searches of bulk storage for objects that failed uploads left behind
    #[arg(long, env = "QUIRELOG_SWEEP_INTERVAL", value_name = "DURATION", value_parser = parse_duration, default_value = "15m")]
    pub sweep_interval: Duration,
    /// Time between two uploads of a shard's changes to the backup. A shorter one puts fewer steps at risk, and costs more
    /// requests
    #[arg(long, env = "QUIRELOG_BACKUP_INTERVAL", value_name = "DURATION", value_parser = parse_duration, default_value = "3s")]
    pub backup_interval: Duration,

    /// File of bearer token hashes, from `quirelog token create`. Required, with TLS, to listen beyond loopback
    #[arg(long, env = "QUIRELOG_TOKENS", value_name = "FILE")]
    pub tokens: Option<PathBuf>,
    /// Most HTTP connections; further ones are closed at once
    #[arg(long, env = "QUIRELOG_MAX_CONNECTIONS", value_name = "COUNT", default_value = "16384")]
    pub max_connections: NonZeroUsize,
    /// Longest wait for a connection's next request headers, idle time included
    #[arg(long, env = "QUIRELOG_HEADER_TIMEOUT", value_name = "DURATION", value_parser = parse_duration, default_value = "2m")]
    pub header_timeout: Duration,

    #[command(flatten)]
    pub bulk: BulkOptions,
    #[command(flatten)]
    pub tls: TlsOptions,
}

impl ServeOptions {
    #[cfg(target_os = "linux")]
    pub(crate) fn uses_huge_pages(&self) -> bool {
        self.huge_pages.unwrap_or_else(|| self.read_memory_bytes() >= Some(MIN_HUGE_PAGE_MEMORY_BYTES))
    }

    fn read_memory_bytes(&self) -> Option<u64> {
        self.memory.or_else(quirelog_process::read_memory_limit_bytes)
    }

    /// The default of every option, with the addresses of some store nodes. It reads no argument and no variable.
    pub fn new(stores: impl IntoIterator<Item: Into<String>>) -> Self {
        let command = <Self as clap::Args>::augment_args(clap::Command::new("serve"));
        let matches = command.mut_args(|option| option.env(None)).get_matches_from(["serve", "--stores=unused"]);
        let defaults =
            <Self as clap::FromArgMatches>::from_arg_matches(&matches).expect("every other option has a default");
        Self { stores: stores.into_iter().map(Into::into).collect(), ..defaults }
    }

    /// Also creates the directories under `cache_dir`. `address` is the one that the listener was bound to.
    pub(crate) fn build_config(&self, address: SocketAddr) -> anyhow::Result<EngineConfig> {
        ensure!(self.retention >= MIN_RETENTION, "--retention must be at least {MIN_RETENTION:?}");
        ensure!(
            self.backup_interval >= MIN_BACKUP_INTERVAL,
            "--backup-interval must be at least {MIN_BACKUP_INTERVAL:?}"
        );
        ensure!(self.sql_memory >= MIN_SQL_MEMORY_BYTES, "--sql-memory must be at least {MIN_SQL_MEMORY_BYTES} bytes");
        let peer_tls = self.tls.load_client_config()?;
        let scheme = if peer_tls.is_some() { "https" } else { "http" };
        let authority = match &self.advertise_url {
            Some(url) => {
                let is_base_url = url.scheme_str() == Some(scheme) && url.path() == "/";
                let authority = url.authority().filter(|_| is_base_url);
                authority
                    .with_context(|| format!("--advertise-url must have the form {scheme}://HOST:PORT"))?
                    .to_string()
            }
            None => {
                ensure!(!address.ip().is_unspecified(), "--listen {address} needs --advertise-url");
                address.to_string()
            }
        };
        ensure!(
            self.tokens.is_some() || is_loopback_authority(&authority),
            "--advertise-url names {authority}, which is not loopback, so TLS and --tokens are required"
        );
        let mut config = EngineConfig {
            url: format!("{scheme}://{authority}"),
            peer_tls,
            name: self.name.clone().unwrap_or(authority),
            zone: self.zone.clone(),
            max_open_sessions: self.max_open_sessions.get(),
            sweep_interval: self.sweep_interval,
            backup_interval: self.backup_interval,
            ..EngineConfig::default()
        };
        if let Some(thread_limit) = quirelog_process::read_thread_limit() {
            let worker_count = self.threads.map_or_else(std::thread::available_parallelism, Ok)?.get();
            // Each worker has a standby. Queries and steps each get a quarter of the rest, which leaves half for file I/O.
            let free_count = (thread_limit as usize).saturating_sub(2 * worker_count + SERVICE_THREAD_COUNT);
            config.limits.max_blocking_steps = (free_count / 4).clamp(1, config.limits.max_blocking_steps);
        }
        config.limits.max_connections = self.max_connections.get();
        config.limits.header_timeout = self.header_timeout;
        config.limits.max_request_bytes = self.max_request_size as usize;
        config.limits.max_result_bytes = self.max_result_size as usize;
        config.limits.request_memory_bytes = self.request_memory as usize;
        config.limits.work_memory_bytes = self.work_memory as usize;
        config.drain_timeout = self.drain_timeout;
        config.limits.retention = self.retention;
        config.limits.rerun_lock_timeout = self.rerun_lock_timeout;
        config.limits.sqlite.execution_timeout = self.step_timeout;
        config.limits.sqlite.max_process_memory_bytes = self.sql_memory;
        config.limits.sqlite.max_memory_bytes = self.sql_memory / 2;
        config.limits.sqlite.max_database_size_bytes = self.max_database_size;
        config.pool.max_idle_connections = self.max_idle_connections;
        config.pool.schema_cache_bytes = self.schema_cache;
        config.pages.max_opens_per_s = self.max_open_rate.map(NonZeroU32::get);
        config.offloads_idle_sessions = !self.keep_idle_sessions_hot;
        let cache_bytes = compute_cache_bytes(self.read_memory_bytes());
        config.pages.tail_memory_bytes = self.tail_memory.unwrap_or(2 * cache_bytes);
        config.pages.read.memory_cache_bytes = self.memory_cache.unwrap_or(cache_bytes);
        config.pages.read.fill_cluster_bytes_per_s = self.fill_rate;
        if let Some(directory) = &self.cache_dir {
            std::fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
            config.pool.temporary_directory = directory.clone();
            config.receipt_directory = Some(directory.clone());
            let disk_cache = DiskCacheConfig { directory: directory.clone(), size_bytes: self.disk_cache };
            config.pages.read.disk_cache = Some(disk_cache);
        }
        Ok(config)
    }
}

/// The default of `--memory-cache`. Together with the tails it takes 3/16 of a large machine, which leaves room for the kernel's
/// cache of the local copy, and for a few processes that do not know of each other. See journal/cache-sizes.md.
fn compute_cache_bytes(memory_bytes: Option<u64>) -> u64 {
    let Some(memory_bytes) = memory_bytes else { return BASE_CACHE_BYTES };
    (memory_bytes / 16).max((memory_bytes / 8).clamp(MIN_CACHE_BYTES, BASE_CACHE_BYTES))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn caches_follow_the_memory_unless_their_sizes_are_given() {
        let compute_sizes_mib = |memory_mib: u64, tail_memory| {
            let options = ServeOptions { memory: Some(memory_mib << 20), tail_memory, ..ServeOptions::new(["store"]) };
            let pages = options.build_config(options.listen).unwrap().pages;
            [pages.read.memory_cache_bytes >> 20, pages.tail_memory_bytes >> 20]
        };
        assert_eq!(compute_sizes_mib(0, None), [32, 64]);
        assert_eq!(compute_sizes_mib(512, None), [64, 128]);
        assert_eq!(compute_sizes_mib(2 << 10, None), [192, 384]);
        assert_eq!(compute_sizes_mib(64 << 10, None), [4 << 10, 8 << 10]);
        assert_eq!(compute_sizes_mib(64 << 10, Some(1 << 20)), [4 << 10, 1]);
    }
}

//! A store node as a process: real disks, threads and sockets around the driver.

mod disk_space;
mod http;
mod http_listener;
mod identity;
mod recovery;
mod threads;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use quirelog_format::ClusterId;
use quirelog_protocol::control::{ClusterSettings, NodeId, StoreInfo};
use quirelog_protocol::net::{ConnectionHandler, Listener, TcpTransport};
use quirelog_protocol::version::VersionRange;
use quirelog_state::check_replica_count;
use tokio::task::spawn_blocking;

use self::http_listener::HttpListener;
use self::identity::KnownCluster;
use self::recovery::PendingRecovery;
pub use self::recovery::Survivor;
use self::threads::DiskThreads;
use crate::disk::{DiskConfig, open_disks, open_disks_with_config, require_current_directory, upgrade_directory};
use crate::driver::{Driver, DriverParts};
use crate::node::{NodeConfig, PartitionTable, TICK_MS, format_disks_with_backup};
use crate::options::{InitOptions, StoreOptions};

/// Long, because the memory that a flush frees is needed again for the next one.
const MEMORY_RELEASE_INTERVAL: Duration = Duration::from_secs(60);

/// The unflushed entries may take this fraction of the memory. A running flush and a slow disk hold a few times as much.
const MEMORY_BYTES_PER_FLUSH_BYTE: u64 = 32;

/// At most half of the log, which would otherwise ask for earlier flushes.
fn choose_flush_budget_bytes() -> usize {
    let memory_bytes = quirelog_process::read_memory_limit_bytes().unwrap_or(0);
    (memory_bytes / MEMORY_BYTES_PER_FLUSH_BYTE).min(DiskConfig::default().log_purge_threshold_bytes / 2) as usize
}

fn get_default_name(node: NodeId) -> String {
    format!("store-{}", node.0)
}

/// The founding members are formatted one by one, so their common id cannot be random.
fn derive_cluster_id(stores: &BTreeMap<NodeId, StoreInfo>) -> ClusterId {
    let members: Vec<_> = stores.iter().map(|(node, info)| format!("{}={}", node.0, info.address)).collect();
    ClusterId(xxhash_rust::xxh3::xxh3_64(members.join(",").as_bytes()))
}

/// Lists every option that goes into the initial state, apart from the cluster id, which the handshake compares.
/// Nodes compare the stored texts, so the format must not change within a cluster version.
fn describe_founding_options(options: &InitOptions) -> String {
    let mut members: Vec<_> =
        options.members.iter().map(|member| format!("{}={}@{}", member.node.0, member.address, member.zone)).collect();
    members.sort();
    format!(
        "members={} shard-count={} replica-count={} hot-budget={} promotion-threshold={} backup-retention={}ms await-restore={}",
        members.join(","),
        options.shard_count,
        options.replica_count.get(),
        options.hot_budget_bytes,
        options.promotion_threshold_bytes,
        options.backup_retention.as_millis(),
        options.await_restore
    )
}

/// Formats the data directory of a founding member of a new cluster.
pub fn initialize_store(options: InitOptions) -> anyhow::Result<()> {
    let founding_options = Some(describe_founding_options(&options));
    let InitOptions {
        data_dir,
        node_id,
        cluster_id,
        members,
        shard_count,
        replica_count,
        hot_budget_bytes,
        promotion_threshold_bytes,
        backup_retention,
        await_restore,
    } = options;
    let mut stores = BTreeMap::new();
    for member in members {
        let name = get_default_name(member.node);
        let info = StoreInfo { name, address: member.address, zone: member.zone, is_draining: false };
        ensure!(stores.insert(member.node, info).is_none(), "--members lists node {} twice", member.node.0);
    }
    let (node, cluster_id) = (NodeId(node_id), cluster_id.map_or_else(|| derive_cluster_id(&stores), ClusterId));
    ensure!(stores.contains_key(&node), "--members does not list --node-id {node_id}");
    check_replica_count(replica_count, stores.values()).map_err(anyhow::Error::msg)?;
    let describe_directory = || format!("cannot format {}", data_dir.display());
    std::fs::create_dir_all(&data_dir).with_context(describe_directory)?;
    let mut files = std::fs::read_dir(&data_dir).with_context(describe_directory)?.flatten();
    // The root of a fresh ext4 volume is not quite empty.
    ensure!(
        files.all(|file| file.file_name() == "lost+found"),
        "cannot format {}: it is not empty",
        data_dir.display()
    );
    // No witness is left behind, so the first start waits for the other founding members.
    let runtime_directory = tempfile::tempdir().context("cannot create a temporary directory")?;
    let disks = open_disks(&data_dir, runtime_directory.path()).with_context(describe_directory)?;
    identity::write_identity(
        &data_dir,
        KnownCluster { id: cluster_id, version: VersionRange::get_supported().max, founding_options },
        node,
    )?;
    let settings = ClusterSettings { cluster_id, shard_count, hot_budget_bytes, promotion_threshold_bytes };
    format_disks_with_backup(&disks, node, settings, stores, replica_count, backup_retention, await_restore)
        .with_context(describe_directory)
}

/// Runs a store node until SIGINT, SIGTERM or a fatal error.
pub async fn run_store_node(options: StoreOptions) -> anyhow::Result<()> {
    let mut shutdown = std::pin::pin!(quirelog_process::wait_for_shutdown_signal());
    quirelog_process::install_metrics();
    quirelog_process::reserve_descriptors();
    quirelog_allocator::start_release_thread(MEMORY_RELEASE_INTERVAL);
    // Each flush frees, on a disk thread, tens of thousands of blocks that a Raft thread allocated.
    quirelog_allocator::defer_heap_collection();
    let listener = Listener::bind(options.listen, &options.tls).await?;
    let mut http_listener = HttpListener::bind(options.http_listen, &options.tls).await?;
    let listen_address = listener.get_local_address()?;
    let is_reachable = options.advertise.is_some() || !listen_address.ip().is_unspecified();
    ensure!(is_reachable, "--listen is {listen_address}, so --advertise is required");
    let node = NodeId(options.node_id);
    let info = StoreInfo {
        name: options.name.clone().unwrap_or_else(|| get_default_name(node)),
        address: options.advertise.clone().unwrap_or_else(|| listen_address.to_string()),
        zone: options.zone.clone(),
        is_draining: false,
    };
    let mut config = NodeConfig::new(node, info, rand::random());
    config.partitions = PartitionTable::new(options.raft_threads as usize);
    config.retention_bytes = options.log_retention_bytes as usize;
    config.restriction_delay_ticks = options.restrict_quorum_after.as_millis() as u64 / TICK_MS;
    config.has_direct_commits = options.commit_path == crate::options::CommitPath::Direct;
    config.supervisor.shards_per_server = options.shards_per_server;
    config.snapshot_bytes_per_second = options.snapshot_bytes_per_second;
    match options.flush_bytes {
        Some(flush_bytes) => config.flush_bytes = flush_bytes as usize,
        None => config.flush_budget_bytes = choose_flush_budget_bytes(),
    }
    config.limit_log_age(options.erasure_interval);

    let (data_directory, threads) = (options.data_dir.clone(), Arc::new(DiskThreads::start()?));
    let stored_cluster = identity::read_identity(&data_directory, node)?;
    if options.upgrade {
        upgrade_directory(&data_directory)?;
    }
    require_current_directory(&data_directory)?;
    let cluster_id = stored_cluster.as_ref().map(|cluster| cluster.id);
    config.founding_options = stored_cluster.as_ref().and_then(|cluster| cluster.founding_options.clone());
    let recovery = cluster_id.map(|id| PendingRecovery::open(&options, id, config.info.address.clone()));
    let describe_recovery = || format!("cannot recover {}", data_directory.display());
    if let Some(recovery) = recovery.transpose().with_context(describe_recovery)?.flatten() {
        tokio::select! {
            result = recovery.recover_node() => result.with_context(describe_recovery)?,
            () = listener.accept_connections(recovery.clone()) => return Ok(()),
            () = http_listener.serve(recovery.clone().create_router()) => return Ok(()),
            () = &mut shutdown => return Ok(()),
        }
    }
    let scheduler = threads.clone();
    let (driver, run) = spawn_blocking(move || {
        let StoreOptions { data_dir, runtime_dir, peers, tls, erasure_interval, .. } = options;
        let transport = Arc::new(TcpTransport::new(&tls)?);
        let disks =
            open_disks_with_config(&data_dir, &runtime_dir, DiskConfig { erasure_interval, ..DiskConfig::default() })?;
        anyhow::Ok(Driver::open(DriverParts { config, cluster_id, seeds: peers, disks, scheduler, transport })?)
    })
    .await?
    .with_context(|| format!("cannot open {}", data_directory.display()))?;

    tracing::info!(node = node.0, address = %listen_address, "store node started");
    if stored_cluster.is_none() {
        tracing::info!("the data directory is empty: waiting for a member of an existing cluster");
    }
    let planned_stop = async {
        shutdown.await;
        driver.prepare_stop().await;
    };
    let result = tokio::select! {
        error = run => Err(error.context("store node stopped")),
        result = maintain_identity(&driver, &data_directory, node, stored_cluster) => result,
        never = disk_space::report_disk_space(&driver, &data_directory) => match never {},
        () = listener.serve(driver.clone()) => Ok(()),
        () = http_listener.serve(http::create_router(driver.clone())) => Ok(()),
        () = planned_stop => Ok(()),
    };
    spawn_blocking(move || threads.stop()).await?;
    result
}

/// Stores the cluster's id once it is known, and each higher cluster version. Fails at one that this release lacks.
async fn maintain_identity(
    driver: &Driver,
    data_directory: &Path,
    node: NodeId,
    mut stored: Option<KnownCluster>,
) -> anyhow::Result<()> {
    loop {
        if let (Some(id), Some(version)) = (driver.get_identity().cluster_id, driver.get_cluster_version())
            && stored.as_ref().is_none_or(|cluster| cluster.version < version)
        {
            identity::check_cluster_version(version)?;
            let founding_options = stored.and_then(|cluster| cluster.founding_options);
            let (cluster, data_directory) = (KnownCluster { id, version, founding_options }, data_directory.to_owned());
            stored = Some(cluster.clone());
            spawn_blocking(move || identity::write_identity(&data_directory, cluster, node)).await??;
        }
        tokio::time::sleep(Duration::from_millis(TICK_MS)).await;
    }
}

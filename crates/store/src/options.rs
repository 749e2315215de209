//! Command-line options of a store node.

use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::path::PathBuf;
use std::time::Duration;

use quirelog_process::{parse_duration, parse_size_bytes};
use quirelog_protocol::control::{AUTOMATIC_HOT_BUDGET, NodeId, ReplicaCount};
use quirelog_protocol::net::TlsOptions;

const MIN_SNAPSHOT_BYTES_PER_SECOND: u64 = 16 << 20;

/// Options of [`run_store_node`](crate::run_store_node).
#[derive(Clone, Debug, clap::Args)]
pub struct StoreOptions {
    /// Directory of the log and the applied state. A node with an empty directory joins an existing cluster.
    #[arg(long, env = "QUIRELOG_DATA_DIR")]
    pub data_dir: PathBuf,
    /// Directory of the witness, which proves after a restart that the data directory lost nothing. Keep it outside
    /// the data directory and out of backups. Without it, a restarted node first asks the other replicas.
    #[arg(long, env = "QUIRELOG_RUNTIME_DIR")]
    pub runtime_dir: PathBuf,
    /// Positive number, unique in the cluster.
    #[arg(long, env = "QUIRELOG_NODE_ID", value_parser = clap::value_parser!(u64).range(1..))]
    pub node_id: u64,
    /// Name in the cluster map [default: store-<node id>]
    #[arg(long, env = "QUIRELOG_NAME")]
    pub name: Option<String>,
    /// Failure domain. The replicas of a group are spread over zones.
    #[arg(long, env = "QUIRELOG_ZONE", default_value = "")]
    pub zone: String,
    /// Address of the store protocol, for serving processes and other store nodes.
    #[arg(long, env = "QUIRELOG_LISTEN", default_value = "127.0.0.1:7500")]
    pub listen: SocketAddr,
    /// `host:port` at which others reach `--listen` [default: the listen address]
    #[arg(long, env = "QUIRELOG_ADVERTISE")]
    pub advertise: Option<String>,
    /// Address of /healthz, /readyz, /status and /metrics. Beyond loopback it serves HTTPS, and requires TLS.
    #[arg(long, env = "QUIRELOG_HTTP_LISTEN", default_value = "127.0.0.1:7510")]
    pub http_listen: SocketAddr,
    /// `host:port` of other store nodes, separated by commas. One reachable node is enough to find the rest.
    #[arg(long, env = "QUIRELOG_PEERS", value_delimiter = ',')]
    pub peers: Vec<String>,
    /// Number of threads that run Raft groups.
    #[arg(long, env = "QUIRELOG_RAFT_THREADS", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=64))]
    pub raft_threads: u32,
    /// Per shard: log bytes after which the applied state is written to disk. Memory use is a small multiple of it.
    /// By default the shards share 1/32 of the memory or 512MiB, whichever is less, and each gets at least 16MiB.
    #[arg(long = "flush-size", env = "QUIRELOG_FLUSH_SIZE", value_parser = parse_size_bytes)]
    pub flush_bytes: Option<u64>,
    /// Per shard: log bytes kept even if they are flushed, so that a restarted node can catch up without a snapshot.
    #[arg(long = "log-retention", env = "QUIRELOG_LOG_RETENTION", default_value = "128MiB", value_parser = parse_size_bytes)]
    pub log_retention_bytes: u64,
    /// Bytes per second at which this node copies replicas from its peers, after a failure or a change of the cluster.
    #[arg(long = "snapshot-rate", env = "QUIRELOG_SNAPSHOT_RATE", value_name = "SIZE", default_value = "128MiB", value_parser = parse_snapshot_rate)]
    pub snapshot_bytes_per_second: u64,
    /// How long one of three replicas, or two of five, may be silent before the others form quorums only with each other. From then on
    /// this machine can crash and resume without the silent peers, which in turn can rejoin only while the others run.
    #[arg(long, env = "QUIRELOG_RESTRICT_QUORUM_AFTER", value_name = "DURATION", default_value = "30s", value_parser = parse_duration)]
    pub restrict_quorum_after: Duration,
    /// The longest time between two rewrites of the files that still hold deleted data, which is gone after two of them.
    #[arg(long, env = "QUIRELOG_ERASURE_INTERVAL", value_name = "DURATION", default_value = "12h", value_parser = parse_duration)]
    pub erasure_interval: Duration,
    /// How commits reach a quorum in the shards that this node leads. Use the same value on every node.
    #[arg(long, env = "QUIRELOG_COMMIT_PATH", value_enum, default_value_t = CommitPath::Direct)]
    pub commit_path: CommitPath,
    /// Concentrate each serving process's slots in this many shards, for larger commit batches. Use the same value on every node [default: all shards]
    #[arg(long, env = "QUIRELOG_SHARDS_PER_SERVER", value_name = "COUNT")]
    pub shards_per_server: Option<NonZeroU16>,
    /// Take over a data directory of release 0.3.0 or earlier, which cannot be rolled back. Stop all nodes first. It has no effect on any other directory.
    #[arg(long, env = "QUIRELOG_UPGRADE")]
    pub upgrade: bool,
    #[command(flatten)]
    pub tls: TlsOptions,
}

fn parse_snapshot_rate(text: &str) -> Result<u64, String> {
    match parse_size_bytes(text).map_err(|error| error.to_string())? {
        // The leader gives up on a receiver that requests no chunk for 10 s.
        ..MIN_SNAPSHOT_BYTES_PER_SECOND => Err("expected at least 16MiB".to_owned()),
        bytes_per_second => Ok(bytes_per_second),
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum CommitPath {
    /// The serving process writes to all replicas, and a majority acknowledges.
    Direct,
    /// The serving process writes to the shard's leader, which replicates.
    Leader,
}

/// Options of [`initialize_store`](crate::initialize_store). All but `data_dir` and `node_id` must be the same on
/// every founding member.
#[derive(Clone, Debug, clap::Args)]
pub struct InitOptions {
    /// Directory to format. It must be absent or empty.
    #[arg(long, env = "QUIRELOG_DATA_DIR")]
    pub data_dir: PathBuf,
    /// This node's id, one of `--members`.
    #[arg(long, env = "QUIRELOG_NODE_ID", value_parser = clap::value_parser!(u64).range(1..))]
    pub node_id: u64,
    /// Decimal number that names the cluster. The status and the object keys have it in hexadecimal [default: a hash of --members]
    #[arg(long, env = "QUIRELOG_CLUSTER_ID")]
    pub cluster_id: Option<u64>,
    /// The founding members as `id=host:port` or `id=host:port@zone`, separated by commas.
    #[arg(long, env = "QUIRELOG_MEMBERS", value_delimiter = ',', required = true, value_parser = parse_member)]
    pub members: Vec<FoundingMember>,
    /// Number of shards. Only a restore into a new cluster changes it.
    #[arg(long, env = "QUIRELOG_SHARD_COUNT", default_value_t = 16, value_parser = clap::value_parser!(u16).range(1..=1024))]
    pub shard_count: u16,
    /// Replicas of each shard: 3, or 5 to survive two failures at once. `quirelog cluster replica-count` changes it later.
    #[arg(long, env = "QUIRELOG_REPLICA_COUNT", value_name = "COUNT", default_value = "3")]
    pub replica_count: ReplicaCount,
    /// Size of the hot tier, counting one replica. With `auto` it follows the store nodes' disks, so that new nodes add room.
    #[arg(long = "hot-budget", env = "QUIRELOG_HOT_BUDGET", value_name = "SIZE", default_value = "auto", value_parser = parse_hot_budget)]
    pub hot_budget_bytes: u64,
    /// Size of a session's hot packs above which the older ones move to bulk storage.
    #[arg(long = "promotion-threshold", env = "QUIRELOG_PROMOTION_THRESHOLD", default_value = "8MiB", value_parser = parse_size_bytes)]
    pub promotion_threshold_bytes: u64,
    /// How long the backup in the bucket keeps every past state. 0 turns it off.
    #[arg(long, env = "QUIRELOG_BACKUP_RETENTION", value_name = "DURATION", default_value = "7days", value_parser = parse_duration)]
    pub backup_retention: Duration,
    /// Refuse all sessions until `quirelog backup restore` has filled the cluster.
    #[arg(long, env = "QUIRELOG_AWAIT_RESTORE")]
    pub await_restore: bool,
}

/// Options of [`Survivor::open`](crate::Survivor::open).
#[derive(Clone, Debug, clap::Args)]
pub struct RecoverOptions {
    /// Data directory of the surviving node, which must be stopped.
    #[arg(long)]
    pub data_dir: PathBuf,
    /// The surviving node's id.
    #[arg(long)]
    pub node_id: u64,
    /// Ids of the store nodes whose disks are lost for good, separated by commas. Use the same on every survivor.
    /// Omit it if every node has its restored backup.
    #[arg(long, value_delimiter = ',')]
    pub lost_nodes: Vec<u64>,
    /// Confirm that acknowledged steps may be lost. Without it, the command states the risks and changes nothing.
    #[arg(long)]
    pub accept_data_loss: bool,
    /// Take over a data directory of release 0.3.0 or earlier, which cannot be rolled back.
    #[arg(long)]
    pub upgrade: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FoundingMember {
    pub node: NodeId,
    pub address: String,
    pub zone: String,
}

/// Returns `AUTOMATIC_HOT_BUDGET` for `auto`.
pub fn parse_hot_budget(text: &str) -> Result<u64, String> {
    if text.eq_ignore_ascii_case("auto") {
        return Ok(AUTOMATIC_HOT_BUDGET);
    }
    match parse_size_bytes(text) {
        Ok(0) => Err("expected `auto` or a size above 0".to_owned()),
        result => result.map_err(|error| error.to_string()),
    }
}

fn parse_member(text: &str) -> Result<FoundingMember, String> {
    let describe_error = || format!("expected id=host:port or id=host:port@zone with a positive id, found {text:?}");
    let (id, location) = text.split_once('=').ok_or_else(describe_error)?;
    let (address, zone) = location.split_once('@').unwrap_or((location, ""));
    let node = id.trim().parse().ok().filter(|&id| id > 0).map(NodeId).ok_or_else(describe_error)?;
    address.rsplit_once(':').and_then(|(_, port)| port.parse::<u16>().ok()).ok_or_else(describe_error)?;
    Ok(FoundingMember { node, address: address.to_owned(), zone: zone.to_owned() })
}

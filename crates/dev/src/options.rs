//! Options of a local cluster.

use std::path::PathBuf;
use std::time::Duration;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::{Parser, value_parser};
use quirelog_process::{parse_duration, parse_size_bytes};

#[derive(Clone, Debug, Parser)]
pub struct DevOptions {
    /// Everything the cluster stores. Starting again on the same directory resumes it
    #[arg(long, env = "QUIRELOG_DATA_DIR", value_name = "DIR", default_value = ".quirelog")]
    pub data_dir: PathBuf,
    /// First of a contiguous range of loopback ports; 0 picks free ports
    #[arg(long, env = "QUIRELOG_PORT", default_value_t = 7400)]
    pub port: u16,
    /// Number of serving processes
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u16).range(1..=200))]
    pub servers: u16,
    /// Number of store nodes [default: the replica count, or the number that the data directory was created with]
    #[arg(long, value_parser = value_parser!(u16).range(1..=20))]
    pub stores: Option<u16>,
    /// Replicas of each shard, 3 or 5 [default: 3, or the current count]
    #[arg(long, env = "QUIRELOG_REPLICA_COUNT", value_name = "COUNT", value_parser = PossibleValuesParser::new(["3", "5"]).try_map(|text| text.parse::<u16>()))]
    pub replica_count: Option<u16>,
    /// An application that embeds the engine, run in place of `quirelog serve`
    #[arg(long, env = "QUIRELOG_SERVER_BINARY", value_name = "PATH")]
    pub server_binary: Option<PathBuf>,
    /// Hot pack bytes per session above which older packs are promoted; fixed at creation [default: 8MiB]
    #[arg(long, env = "QUIRELOG_PROMOTION_THRESHOLD", value_name = "SIZE", value_parser = parse_size_bytes)]
    pub promotion_threshold: Option<u64>,
    /// Hot tier bytes for the whole cluster, counting one replica [default: 4GiB, or the current budget]
    #[arg(long, env = "QUIRELOG_HOT_BUDGET", value_name = "SIZE", value_parser = parse_size_bytes)]
    pub hot_budget: Option<u64>,
    /// Number of shards; fixed at creation [default: 4]
    #[arg(long, env = "QUIRELOG_SHARD_COUNT")]
    pub shard_count: Option<u16>,
    /// How long the backup keeps every past state; 0 turns it off [default: 0, or the current retention]
    #[arg(long, env = "QUIRELOG_BACKUP_RETENTION", value_name = "DURATION", value_parser = parse_duration)]
    pub backup_retention: Option<Duration>,
    /// Refuse all sessions until `quirelog backup restore` has filled the cluster; applies at creation
    #[arg(long, env = "QUIRELOG_AWAIT_RESTORE")]
    pub await_restore: bool,
    /// Leave a node that died down, for fault tests
    #[arg(long, env = "QUIRELOG_NO_RESTART")]
    pub no_restart: bool,
    /// An extra argument for every serving process; may be repeated
    #[arg(long = "server-arg", value_name = "ARGUMENT", allow_hyphen_values = true)]
    pub server_arguments: Vec<String>,
    /// An extra argument for every store node; may be repeated
    #[arg(long = "store-arg", value_name = "ARGUMENT", allow_hyphen_values = true)]
    pub store_arguments: Vec<String>,
    /// Use this S3 endpoint, with the AWS_* variables' credentials, instead of starting the S3 emulator. Name the bucket
    /// with --server-arg=--bulk-bucket=NAME
    #[arg(long, value_name = "URL")]
    pub bulk_endpoint: Option<String>,
    /// A command, split at spaces, that runs every node, such as `taskset -c 0-19` or `env QUIRELOG_LOG=debug`
    #[arg(long, value_name = "COMMAND", value_delimiter = ' ')]
    pub wrapper: Vec<String>,
    /// Turns TLS on, with the files `ca.crt`, `node.crt` and `node.key` of this directory for every node. It is for tests.
    #[arg(long, hide = true)]
    pub certificate_directory: Option<PathBuf>,
}

impl DevOptions {
    /// The defaults, but in `data_directory` and on free ports.
    pub fn new(data_directory: impl Into<PathBuf>) -> Self {
        Self { data_dir: data_directory.into(), ..Self::parse_from(["dev", "--port=0"]) }
    }
}

//! The Quirelog cluster under test: started in a temporary directory, or already running at given URLs.

use std::path::PathBuf;

use anyhow::Context;
use quirelog_client::ClientOptions;
use quirelog_dev::{DevOptions, LocalCluster, Node, Role, find_quirelog_binary};
use quirelog_testkit::enable_tls;
use tempfile::TempDir;

use crate::cpu::{RoleProcess, read_allowed_cores, set_allowed_cores};
use crate::credentials::CredentialOptions;
use crate::floor::BaselineProbe;
use crate::stages::StageProbe;

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct ClusterOptions {
    /// Use these serving processes, separated by commas, instead of starting a cluster
    #[arg(long, value_name = "URL", value_delimiter = ',')]
    pub urls: Vec<String>,
    #[command(flatten)]
    pub credentials: CredentialOptions,
    /// Start the cluster with TLS on every connection but that to bulk storage, and with bearer tokens
    #[arg(long, conflicts_with = "urls")]
    pub tls: bool,
    /// The first `baseline-hop` of each chain on the machines of the cluster at --urls, separated by commas
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', requires = "urls")]
    pub baseline_addresses: Vec<String>,
    /// The HTTP ports of the store nodes of the cluster at --urls, separated by commas, for their stages of a step
    #[arg(long, value_name = "URL", value_delimiter = ',', env = "QUIRELOG_BENCH_STORE_URLS")]
    pub store_urls: Vec<String>,
    /// The `quirelog` binary to measure. The workflow benchmarks run the `quirelog-bench-server` beside it [default: the
    /// one beside this program]
    #[arg(long, value_name = "FILE", conflicts_with = "urls")]
    pub binary: Option<PathBuf>,
    /// Cores for the system under test, as for `taskset -c`
    #[arg(long, value_name = "LIST")]
    pub cpus: Option<String>,
    /// Where to create the temporary data directory. It must be on a disk, or fsync costs nothing
    #[arg(long, value_name = "DIR", default_value = "/var/tmp")]
    pub parent_dir: PathBuf,
    /// Number of serving processes
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..=200))]
    pub servers: u16,
    /// Number of store nodes
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..=20))]
    pub stores: u16,
    /// Number of shards
    #[arg(long, default_value_t = 4)]
    pub shards: u16,
    /// Turn the backup on, with this retention
    #[arg(long, value_name = "DURATION", value_parser = quirelog_process::parse_duration, conflicts_with = "urls")]
    pub backup_retention: Option<std::time::Duration>,
    /// Use this S3 endpoint, as `quirelog dev` does, so that the bucket need not share the nodes' disk and cores
    #[arg(long, value_name = "URL", conflicts_with = "urls")]
    pub bulk_endpoint: Option<String>,
    /// Worker threads of each serving process
    #[arg(long, value_name = "COUNT", default_value_t = 5)]
    pub server_threads: u16,
    /// Network threads of each store node
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    pub store_threads: u16,
    /// An extra argument for every serving process; may be repeated
    #[arg(long = "server-arg", value_name = "ARGUMENT", allow_hyphen_values = true)]
    pub server_arguments: Vec<String>,
    /// An extra argument for every store node; may be repeated
    #[arg(long = "store-arg", value_name = "ARGUMENT", allow_hyphen_values = true)]
    pub store_arguments: Vec<String>,
}

impl ClusterOptions {
    pub fn create_data_directory(&self) -> anyhow::Result<TempDir> {
        let directory = tempfile::Builder::new().prefix("quirelog-bench-").tempdir_in(&self.parent_dir);
        directory.with_context(|| format!("cannot write to --parent-dir {}", self.parent_dir.display()))
    }

    /// The command prefix that confines a process to `--cpus`.
    pub fn build_affinity_wrapper(&self) -> Vec<String> {
        self.cpus.iter().flat_map(|cpus| ["taskset", "-c", cpus]).map(String::from).collect()
    }
}

/// Dropping it stops the processes that it started and removes their data.
pub struct BenchCluster {
    pub urls: Vec<String>,
    /// Holds the credentials.
    pub client_options: ClientOptions,
    pub floor: BaselineProbe,
    pub stages: StageProbe,
    /// `None` with `--urls`. The processes come first, so that they end before their files are removed.
    pub local: Option<(LocalCluster, TempDir)>,
}

impl BenchCluster {
    /// `configure` can change the options of a cluster that is started. A `server_binary` is looked up beside `--binary`.
    pub async fn start(options: &ClusterOptions, configure: impl FnOnce(&mut DevOptions)) -> anyhow::Result<Self> {
        let mut client_options = options.credentials.load_client_options()?;
        if !options.urls.is_empty() {
            let floor = BaselineProbe::new(&options.baseline_addresses);
            let stages = StageProbe::new(options.urls.iter().chain(&options.store_urls), &client_options)?;
            return Ok(Self { urls: options.urls.clone(), client_options, floor, stages, local: None });
        }
        let directory = options.create_data_directory()?;
        let mut dev_options = DevOptions {
            servers: options.servers,
            stores: Some(options.stores),
            shard_count: Some(options.shards),
            backup_retention: options.backup_retention,
            bulk_endpoint: options.bulk_endpoint.clone(),
            server_arguments: options.server_arguments.clone(),
            store_arguments: options.store_arguments.clone(),
            wrapper: options.build_affinity_wrapper(),
            ..DevOptions::new(directory.path())
        };
        dev_options.wrapper.extend([
            "env".into(),
            format!("TOKIO_WORKER_THREADS={}", options.store_threads),
            format!("QUIRELOG_THREADS={}", options.server_threads),
        ]);
        let binary = options.binary.clone().map_or_else(find_quirelog_binary, Ok)?;
        if options.tls {
            client_options = enable_tls(&mut dev_options, &binary)?;
        }
        configure(&mut dev_options);
        dev_options.server_binary = dev_options.server_binary.map(|name| binary.with_file_name(name));
        let cluster = LocalCluster::start(&dev_options, &binary).await?;
        eprintln!("started a cluster; its nodes are listed in {}/cluster.json", directory.path().display());
        let urls = cluster.list_nodes(Role::Server).into_iter().map(|node| node.url).collect();
        let floor = BaselineProbe::start_local(directory.path())?;
        let node_urls = cluster.nodes().iter().filter(|node| node.role != Role::S3).map(|node| &node.url);
        let stages = StageProbe::new(node_urls, &client_options)?;
        Ok(Self { urls, client_options, floor, stages, local: Some((cluster, directory)) })
    }

    /// Gives each serving process `core_count` of the cores that the cluster may use, the workers as many as there are
    /// workers, and the other nodes the rest. Does nothing if that leaves less than one core per store node.
    pub fn partition_cores(&self, core_count: usize, worker_pids: &[u32]) -> anyhow::Result<()> {
        let Some((cluster, _)) = &self.local else { return Ok(()) };
        let get_pid = |node: &Node| node.pid.with_context(|| format!("{} is not running", node.name));
        let cores = read_allowed_cores(get_pid(&cluster.nodes()[0])?)?;
        let server_core_count = cluster.list_nodes(Role::Server).len() * core_count;
        if cores.len() < server_core_count + worker_pids.len() + cluster.list_nodes(Role::Store).len() {
            return Ok(());
        }
        let (server_cores, other_cores) = cores.split_at(server_core_count);
        let (worker_cores, other_cores) = other_cores.split_at(worker_pids.len());
        worker_pids.iter().try_for_each(|&pid| set_allowed_cores(pid, worker_cores))?;
        // The serving processes are the first nodes.
        let core_sets = server_cores.chunks(core_count).chain(std::iter::repeat(other_cores));
        cluster.nodes().iter().zip(core_sets).try_for_each(|(node, cores)| set_allowed_cores(get_pid(node)?, cores))
    }

    pub fn list_processes(&self) -> Vec<RoleProcess> {
        let get_role_name = |role| match role {
            Role::Server => "server",
            Role::Store => "store",
            Role::S3 => "s3",
        };
        let nodes = self.local.iter().flat_map(|(cluster, _)| cluster.nodes());
        nodes.filter_map(|node| Some((get_role_name(node.role), node.pid?))).collect()
    }
}

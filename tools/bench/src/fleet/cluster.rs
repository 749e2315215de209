//! The cluster under test, local or at `--urls`, with the probes that the scenarios read.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use quirelog_client::{Client, ClientOptions, Request, build_file_body};
use quirelog_dev::{DevOptions, LocalCluster, Node, Role};
use quirelog_testkit::{BulkProbe, FaultSettings, Stats};
use reqwest::Method;
use serde_json::Value;

use super::ledger_file::{LedgerFile, LedgerSpec};
use crate::cluster::{BenchCluster, ClusterOptions};

pub const BYTES_PER_MIB: f64 = (1 << 20) as f64;
const BALANCE_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Of an even share.
const MIN_SLOT_SHARE: f64 = 0.9;

#[derive(Clone, clap::Args)]
pub struct FleetClusterOptions {
    #[command(flatten)]
    pub common: ClusterOptions,
    /// The bulk storage stand-in of the cluster at --urls
    #[arg(long, value_name = "URL", requires = "urls", help_heading = "Cluster")]
    bulk_url: Option<String>,
    /// Holds the generated ledger files, which later runs reuse
    #[arg(long, value_name = "DIR", default_value = "target/fleet", help_heading = "Scenario")]
    pub ledger_dir: PathBuf,
}

impl FleetClusterOptions {
    pub async fn prepare_ledger_file(&self, spec: LedgerSpec) -> anyhow::Result<LedgerFile> {
        let directory = self.ledger_dir.clone();
        tokio::task::spawn_blocking(move || LedgerFile::open_or_generate(&directory, spec)).await?
    }
}

/// The latency of healthy bulk storage.
pub fn build_normal_bulk_settings() -> FaultSettings {
    FaultSettings { latency_ms: 30.0, latency_p99_ms: 200.0, ..FaultSettings::default() }
}

/// Sets the shortest retention that a serving process accepts, unless `--server-arg` has one.
pub fn configure_retention(options: &mut DevOptions) {
    options.wrapper.extend(["env".into(), "QUIRELOG_RETENTION=10m".into()]);
}

pub fn format_bulk_traffic(earlier: &Stats, later: &Stats, step_count: f64) -> String {
    let per_step = |get_total: fn(&Stats) -> u64| (get_total(later) - get_total(earlier)) as f64 / step_count;
    format!(
        "bulk storage per step: {:.4} GETs of {:.0} bytes in all, {:.4} PUTs of {:.0} bytes in all",
        per_step(|stats| stats.get_count),
        per_step(|stats| stats.get_bytes),
        per_step(|stats| stats.put_count),
        per_step(|stats| stats.put_bytes),
    )
}

pub struct FleetCluster {
    pub base: BenchCluster,
    pub client: Client,
    pub bulk: BulkProbe,
}

impl FleetCluster {
    pub async fn start(options: &FleetClusterOptions, configure: impl FnOnce(&mut DevOptions)) -> anyhow::Result<Self> {
        let base = BenchCluster::start(&options.common, configure).await?;
        let client = Client::with_options(&base.urls, base.client_options.clone())?;
        let bulk_url = match &base.local {
            Some((processes, _)) => processes.find_node("s3")?.url.clone(),
            None => options.bulk_url.clone().context("--urls needs --bulk-url")?,
        };
        Ok(Self { base, client, bulk: BulkProbe(bulk_url) })
    }

    pub fn get_processes(&mut self) -> anyhow::Result<&mut LocalCluster> {
        let (processes, _) = self.base.local.as_mut().context("this scenario starts its own cluster; omit --urls")?;
        Ok(processes)
    }

    /// Returns none for a cluster at `--urls`.
    pub fn list_local_nodes(&self, role: Role) -> Vec<Node> {
        self.base.local.iter().flat_map(|(processes, _)| processes.list_nodes(role)).collect()
    }

    pub fn create_client(
        &self,
        urls: &[String],
        attempt_timeout: Duration,
        retry_timeout: Duration,
    ) -> anyhow::Result<Client> {
        let options = ClientOptions { attempt_timeout, retry_timeout, ..self.base.client_options.clone() };
        Ok(Client::with_options(urls, options)?)
    }

    pub async fn find_server_name(&self, url: &str) -> anyhow::Result<String> {
        let status = self.client.get_cluster().await?;
        let node = status["nodes"].as_array().into_iter().flatten().find(|node| node["url"] == url);
        Ok(node.and_then(|node| node["name"].as_str()).with_context(|| format!("no server advertises {url}"))?.into())
    }

    pub async fn import_ledger(&self, session_id: &str, file: &LedgerFile) -> anyhow::Result<()> {
        let session = self.client.session(session_id);
        // The reply is `not_found`, but it names the owner, so that the upload is not forwarded.
        drop(session.get_status().await);
        let result = session.import(build_file_body(tokio::fs::File::open(&file.path).await?)).await;
        result.map(drop).with_context(|| format!("cannot import {}", file.path.display()))
    }

    /// Empties the caches of a local cluster, and waits until the slots are balanced.
    pub async fn prepare_for_load(&mut self) -> anyhow::Result<()> {
        match self.base.local {
            Some(_) => self.restart_servers().await,
            None => self.wait_until_balanced().await,
        }
    }

    /// Restarts every serving process with empty caches.
    pub async fn restart_servers(&mut self) -> anyhow::Result<()> {
        let processes = self.get_processes()?;
        for node in processes.list_nodes(Role::Server) {
            processes.kill_node(&node.name)?;
            node.cache_dir.map(std::fs::remove_dir_all).transpose()?;
        }
        processes.start_stopped_nodes()?;
        processes.wait_until_ready().await?;
        self.wait_until_balanced().await
    }

    /// The first process to join may get every slot, and the others get theirs gradually.
    pub async fn wait_until_balanced(&self) -> anyhow::Result<()> {
        let deadline = Instant::now() + BALANCE_TIMEOUT;
        while !self.is_balanced().await? {
            ensure!(Instant::now() < deadline, "the slots are not balanced after {BALANCE_TIMEOUT:?}");
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn is_balanced(&self) -> anyhow::Result<bool> {
        let status = self.client.get_cluster().await?;
        let nodes = status["nodes"].as_array().context("the cluster status has no nodes")?;
        let slot_counts: Vec<_> = nodes.iter().filter_map(|node| node["slot_count"].as_f64()).collect();
        let mean_count = slot_counts.iter().sum::<f64>() / slot_counts.len() as f64;
        Ok(slot_counts.iter().all(|&count| count >= MIN_SLOT_SHARE * mean_count))
    }

    /// Returns the name of the store node that leads the most Raft groups.
    pub async fn find_busiest_leader(&mut self) -> anyhow::Result<String> {
        let stores = self.get_processes()?.list_nodes(Role::Store);
        let store_client = Client::new(stores.iter().map(|node| &node.url))?;
        let status: Value = store_client.call(Request::new(Method::GET, "/status")).await?;
        let replicas = status["replicas"].as_array().context("the store status has no replicas")?;
        // Node ids count from 1.
        let count_groups = |node_id: u64| replicas.iter().filter(|replica| replica["leader"] == node_id).count();
        let counts = (1..).map(count_groups).zip(stores).filter(|(count, _)| *count > 0);
        let (group_count, node) = counts.max_by_key(|(count, _)| *count).context("no group has a leader")?;
        println!("{} leads {group_count} of {} groups", node.name, replicas.len());
        Ok(node.name)
    }
}

/// `field` is a line of /proc/PID/status: `VmRSS` for resident memory, `VmHWM` for its peak.
pub fn read_memory_mib(node: &Node, field: &str) -> anyhow::Result<f64> {
    read_process_memory_mib(node.pid.context("node never started")?, field)
}

pub fn read_process_memory_mib(pid: u32, field: &str) -> anyhow::Result<f64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status"))?;
    let line = status.lines().find(|line| line.starts_with(field));
    let kibibytes = line.and_then(|line| line.split_whitespace().nth(1));
    Ok(kibibytes.with_context(|| format!("process {pid} reports no {field}"))?.parse::<f64>()? / 1024.0)
}

//! The worker processes that run the workflow in another language.

use std::time::Duration;

use anyhow::{Context, ensure};
use quirelog_client::api::worker::WorkerList;
use quirelog_client::{Client, Method, Request};
use tokio::process::{Child, Command};

use crate::cluster::{BenchCluster, ClusterOptions};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Workers")]
pub struct WorkerOptions {
    /// With `--step workflow`, the program and the arguments of a worker, separated by spaces. It gets the URLs of the
    /// serving processes as further arguments [default: the workflow runs in Rust, in the serving processes]
    #[arg(long, value_name = "COMMAND", conflicts_with = "tls")]
    pub worker_command: Option<String>,
    /// Number of worker processes, and of the cores of --cpus that they get
    #[arg(long, value_name = "COUNT", default_value_t = 4, requires = "worker_command",
        value_parser = clap::value_parser!(u16).range(1..=200))]
    pub workers: u16,
}

/// Dropping it kills the processes.
#[derive(Default)]
pub struct Workers(Vec<Child>);

impl Workers {
    /// Returns when each worker has reached every serving process. Without a `worker_command` it starts none.
    pub async fn start(
        options: &WorkerOptions,
        cluster_options: &ClusterOptions,
        cluster: &BenchCluster,
    ) -> anyhow::Result<Self> {
        let Some(worker_command) = &options.worker_command else { return Ok(Self::default()) };
        let mut command = Command::new("env");
        command.args(cluster_options.build_affinity_wrapper()).args(worker_command.split_whitespace());
        command.args(&cluster.urls).kill_on_drop(true);
        let mut workers = Self((0..options.workers).map(|_| command.spawn()).collect::<Result<_, _>>()?);
        let connection = tokio::time::timeout(CONNECT_TIMEOUT, workers.wait_until_connected(cluster)).await;
        connection.with_context(|| format!("the workers have not connected after {CONNECT_TIMEOUT:?}"))??;
        Ok(workers)
    }

    pub fn list_pids(&self) -> Vec<u32> {
        self.0.iter().filter_map(Child::id).collect()
    }

    async fn wait_until_connected(&mut self, cluster: &BenchCluster) -> anyhow::Result<()> {
        let client = Client::with_options(&cluster.urls, cluster.client_options.clone())?;
        loop {
            for child in &mut self.0 {
                ensure!(child.try_wait()?.is_none(), "a process of --worker-command has exited");
            }
            let list: WorkerList = client.call(Request::new(Method::GET, "/v1/workers")).await?;
            if list.workers.iter().filter(|worker| worker.servers.len() >= cluster.urls.len()).count() >= self.0.len() {
                return Ok(());
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

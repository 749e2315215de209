//! What the loss of a worker, a long replay and sleeping workflows cost.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use quirelog_client::api::worker::WorkerList;
use quirelog_client::{Client, Method, Request, Session};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use super::{POLL_INTERVAL, TIMEOUT, wait_for_output};
use crate::cluster::{BenchCluster, ClusterOptions};
use crate::fleet::cluster::read_process_memory_mib;
use crate::load::LatencyStats;
use crate::post_invoice::{WorkerOptions, Workers};

const SESSION_COUNT: usize = 100;
const CONCURRENT_START_COUNT: usize = 64;
/// The memory is read after each batch of sleepers, so that the first includes what the worker allocates only once.
const SLEEPER_BATCH_COUNT: usize = 4;
/// For the requests that wait for the workflows to reach their owners.
const SETTLING_DELAY: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct WorkersOptions {
    #[command(flatten)]
    cluster: ClusterOptions,
    /// The program and the arguments of a worker, separated by spaces. It gets the URLs of the serving processes as further
    /// arguments
    #[arg(long, value_name = "COMMAND")]
    worker_command: String,
    /// Workflows with an attempt in progress in the worker that fails
    #[arg(long, value_name = "COUNT", default_value_t = 1_000)]
    runs: usize,
    /// Entries of the journal that is replayed
    #[arg(long, value_name = "COUNT", default_value_t = 10_000)]
    entries: u64,
    /// Workflows that wait for a signal
    #[arg(long, value_name = "COUNT", default_value_t = 40_000)]
    sleepers: usize,
}

struct Benchmark {
    options: WorkersOptions,
    cluster: BenchCluster,
    client: Client,
}

pub async fn run_workers(options: WorkersOptions) -> anyhow::Result<()> {
    let cluster = BenchCluster::start(&options.cluster, |_| {}).await?;
    let client = Client::with_options(&cluster.urls, cluster.client_options.clone())?;
    let benchmark = Benchmark { options, cluster, client };
    benchmark.measure_loss("killed", Signal::KILL).await?;
    benchmark.measure_loss("silent", Signal::STOP).await?;
    benchmark.measure_replay().await?;
    benchmark.measure_sleepers().await?;
    println!("all checks passed");
    Ok(())
}

impl Benchmark {
    /// Returns the worker and its process id, once `worker_count` workers are connected.
    async fn start_worker(&self, worker_count: usize) -> anyhow::Result<(Workers, u32)> {
        self.wait_for_workers(|list| list.workers.len() == worker_count - 1).await?;
        let options = WorkerOptions { worker_command: Some(self.options.worker_command.clone()), workers: 1 };
        let workers = Workers::start(&options, &self.options.cluster, &self.cluster).await?;
        let server_count = self.cluster.urls.len();
        self.wait_for_workers(|list| {
            list.workers.iter().filter(|worker| worker.servers.len() == server_count).count() == worker_count
        })
        .await?;
        let pid = workers.list_pids().pop().context("the worker has exited")?;
        Ok((workers, pid))
    }

    async fn wait_for_workers(&self, condition: impl Fn(&WorkerList) -> bool) -> anyhow::Result<()> {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let list: WorkerList = self.client.call(Request::new(Method::GET, "/v1/workers")).await?;
            if condition(&list) {
                return Ok(());
            }
            ensure!(Instant::now() < deadline, "after {TIMEOUT:?} the workers are {list:?}");
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    async fn wait_for_run_count(&self, run_count: usize) -> anyhow::Result<()> {
        let count_runs = |list: &WorkerList| list.workers.iter().map(|worker| worker.run_count as usize).sum::<usize>();
        self.wait_for_workers(|list| count_runs(list) == run_count).await
    }

    /// Returns each workflow's session and id.
    async fn start_workflows(
        &self,
        label: &str,
        workflow_count: usize,
        name: &str,
        input: Value,
    ) -> anyhow::Result<Vec<(Session, String)>> {
        let start_workflow = async |index: usize| {
            let (session, id) =
                (self.client.session(format!("ledger-{}", index % SESSION_COUNT)), format!("{label}-{index}"));
            session.start_workflow(&id, name, input.clone()).await?;
            Ok((session, id))
        };
        stream::iter(0..workflow_count).map(start_workflow).buffer_unordered(CONCURRENT_START_COUNT).try_collect().await
    }

    /// Each workflow's attempt never ends in the first worker, and returns the process id in any other.
    async fn measure_loss(&self, label: &str, signal: Signal) -> anyhow::Result<()> {
        let (_failing_worker, failing_pid) = self.start_worker(1).await?;
        let workflows = self.start_workflows(label, self.options.runs, "hold_attempt", json!(failing_pid)).await?;
        self.wait_for_run_count(workflows.len()).await?;
        let (_other_worker, other_pid) = self.start_worker(2).await?;
        let wait_for_end = async |(session, id): &(Session, String)| {
            let output = wait_for_output(session, id).await?;
            ensure!(output == other_pid, "workflow {id} has the output {output}, expected {other_pid}");
            Ok(Instant::now())
        };
        let fail_worker = async {
            tokio::time::sleep(SETTLING_DELAY).await;
            kill_process(Pid::from_raw(failing_pid as i32).context("the process id is 0")?, signal)?;
            Ok(Instant::now())
        };
        let (end_times, failed_at) = tokio::try_join!(try_join_all(workflows.iter().map(wait_for_end)), fail_worker)?;
        let mut stats = LatencyStats::default();
        end_times.into_iter().for_each(|ended_at| stats.record(ended_at - failed_at, true));
        println!("from a {label} worker to the outputs of its {} workflows: {stats}", workflows.len());
        Ok(())
    }

    async fn measure_replay(&self) -> anyhow::Result<()> {
        let entry_count = self.options.entries;
        let (worker, _) = self.start_worker(1).await?;
        let workflows = self.start_workflows("journal", 3, "sum_steps", json!(entry_count)).await?;
        self.wait_until_evicted(&workflows).await?;
        drop(worker);
        let _worker = self.start_worker(1).await?;
        let mut durations = Vec::new();
        for (session, id) in &workflows {
            let started_at = Instant::now();
            session.signal_workflow(id, "continue", Value::Null).await?;
            let output = wait_for_output(session, id).await?;
            durations.push(started_at.elapsed());
            ensure!(output == (0..entry_count).sum::<u64>(), "workflow {id} has the output {output}");
        }
        println!(
            "from a signal to the output, with a replay of {entry_count} entries in a new worker: {durations:.0?}"
        );
        Ok(())
    }

    async fn measure_sleepers(&self) -> anyhow::Result<()> {
        let (_worker, pid) = self.start_worker(1).await?;
        let (batch_size, mut sizes_mib) = (self.options.sleepers / SLEEPER_BATCH_COUNT, Vec::new());
        sizes_mib.push(read_process_memory_mib(pid, "VmRSS")?);
        for index in 0..SLEEPER_BATCH_COUNT {
            let workflows =
                self.start_workflows(&format!("sleeper-{index}"), batch_size, "sum_steps", json!(1)).await?;
            self.wait_until_evicted(&workflows).await?;
            sizes_mib.push(read_process_memory_mib(pid, "VmRSS")?);
        }
        println!("resident MiB of a worker, at first and after each {batch_size} sleeping workflows: {sizes_mib:.1?}");
        Ok(())
    }

    async fn wait_until_evicted(&self, workflows: &[(Session, String)]) -> anyhow::Result<()> {
        let wait_until_waiting = async |(session, id): &(Session, String)| loop {
            let workflow = session.get_workflow(id).await?;
            if workflow.status == "waiting" {
                return Ok(());
            }
            ensure!(workflow.status == "running", "workflow {id} is {}: {}", workflow.status, workflow.error);
            tokio::time::sleep(POLL_INTERVAL).await;
        };
        let waits = stream::iter(workflows).map(wait_until_waiting);
        waits.buffer_unordered(CONCURRENT_START_COUNT).try_collect::<()>().await?;
        self.wait_for_run_count(0).await
    }
}

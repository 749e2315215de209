//! The processes of a local cluster: starting, signalling, restarting and stopping them.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, ExitStatus};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use reqwest::Certificate;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::layout::{Layout, prepare_layout, write_json_file};
use crate::{DevOptions, Node, Role};

const READY_TIMEOUT: Duration = Duration::from_secs(120);
const STOP_TIMEOUT: Duration = Duration::from_secs(3);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const RESTART_INTERVAL: Duration = Duration::from_millis(500);

/// Dropping it kills every node.
pub struct LocalCluster {
    layout: Layout,
    children: BTreeMap<String, Child>,
    cluster_file: PathBuf,
    http: reqwest::Client,
    _directory_lock: File,
}

/// Finds the `quirelog` binary that Cargo built beside the running program or test.
pub fn find_quirelog_binary() -> anyhow::Result<PathBuf> {
    let program = std::env::current_exe()?;
    let mut candidates = program.ancestors().skip(1).take(2).map(|directory| directory.join("quirelog"));
    candidates.find(|path| path.is_file()).with_context(|| {
        format!("no `quirelog` binary beside {}; run `cargo build` with the same profile", program.display())
    })
}

impl LocalCluster {
    /// Creates or resumes the cluster in `options.data_dir` and returns once it takes steps.
    pub async fn start(options: &DevOptions, quirelog_binary: &Path) -> anyhow::Result<Self> {
        let mut options = options.clone();
        fs::create_dir_all(options.data_dir.join("logs"))
            .with_context(|| format!("cannot create --data-dir {}", options.data_dir.display()))?;
        options.data_dir = options.data_dir.canonicalize()?;
        if let Some(path) = &mut options.server_binary {
            *path = path.canonicalize().with_context(|| format!("cannot find --server-binary {}", path.display()))?;
        }
        let directory_lock = File::open(&options.data_dir)?;
        ensure!(directory_lock.try_lock().is_ok(), "a cluster is already running in {}", options.data_dir.display());
        let cluster_file = options.data_dir.join("cluster.json");
        if cluster_file.exists() {
            fs::remove_file(&cluster_file)?;
        }
        let read_authority =
            |directory: &PathBuf| anyhow::Ok(Certificate::from_pem(&fs::read(directory.join("ca.crt"))?)?);
        let authority = options.certificate_directory.as_ref().map(read_authority).transpose()?;
        let mut cluster = Self {
            layout: prepare_layout(&options, &quirelog_binary.canonicalize()?)?,
            children: BTreeMap::new(),
            cluster_file,
            http: reqwest::Client::builder().no_proxy().tls_certs_only(authority).timeout(PROBE_TIMEOUT).build()?,
            _directory_lock: directory_lock,
        };
        cluster.start_stopped_nodes()?;
        cluster.wait_until_ready().await?;
        let changes = [
            options.replica_count.map(|count| ("replica_count", json!({ "replica_count": count }))),
            options.hot_budget.map(|size_bytes| ("hot_budget", json!({ "hot_budget_bytes": size_bytes }))),
            options
                .backup_retention
                .map(|retention| ("backup", json!({ "retention_ms": retention.as_millis() as u64 }))),
        ];
        for (setting, body) in changes.into_iter().flatten().filter(|_| cluster.layout.is_resumed) {
            let url = format!("{}/v1/cluster/{setting}", cluster.nodes()[0].url);
            cluster.http.put(url).json(&body).send().await?.error_for_status()?;
        }
        cluster.write_cluster_file()?;
        Ok(cluster)
    }

    /// Serving processes first, then store nodes, then the S3 emulator.
    pub fn nodes(&self) -> &[Node] {
        &self.layout.nodes
    }

    pub fn find_node(&self, name: &str) -> anyhow::Result<&Node> {
        self.nodes().iter().find(|node| node.name == name).with_context(|| format!("no node is named {name}"))
    }

    pub fn list_nodes(&self, role: Role) -> Vec<Node> {
        self.nodes().iter().filter(|node| node.role == role).cloned().collect()
    }

    /// Adds a node, or replaces the one with the same name, without starting it.
    pub fn define_node(&mut self, node: Node) {
        match self.layout.nodes.iter_mut().find(|existing| existing.name == node.name) {
            Some(existing) => *existing = node,
            None => self.layout.nodes.push(node),
        }
    }

    pub fn is_running(&mut self, name: &str) -> bool {
        self.children.get_mut(name).is_some_and(|child| matches!(child.try_wait(), Ok(None)))
    }

    /// Does nothing if the node has exited.
    pub fn signal_node(&mut self, name: &str, signal: Signal) -> anyhow::Result<()> {
        self.find_node(name)?;
        // A child that has not been reaped still holds its pid, so the signal cannot reach another process.
        if self.is_running(name) {
            kill_process(Pid::from_child(&self.children[name]), signal)?;
        }
        Ok(())
    }

    /// Sends SIGKILL and waits for the process to exit.
    pub fn kill_node(&mut self, name: &str) -> anyhow::Result<()> {
        self.signal_node(name, Signal::KILL)?;
        self.children.remove(name).map(|mut child| child.wait()).transpose()?;
        Ok(())
    }

    /// Starts the node unless it is running. It does not wait for the node to be ready.
    pub fn start_node(&mut self, name: &str) -> anyhow::Result<()> {
        if !self.is_running(name) {
            let node = self.layout.nodes.iter_mut().find(|node| node.name == name);
            self.children.insert(name.into(), node.with_context(|| format!("no node is named {name}"))?.spawn()?);
        }
        Ok(())
    }

    pub fn start_stopped_nodes(&mut self) -> anyhow::Result<()> {
        let names: Vec<_> = self.nodes().iter().rev().map(|node| node.name.clone()).collect();
        names.iter().try_for_each(|name| self.start_node(name))
    }

    /// Reaps the nodes that exited without `kill_node`, and returns their names and exit statuses.
    pub fn take_exited_nodes(&mut self) -> Vec<(String, ExitStatus)> {
        let poll_child = |(name, child): (&String, &mut Child)| Some((name.clone(), child.try_wait().ok()??));
        let exited_nodes: Vec<_> = self.children.iter_mut().filter_map(poll_child).collect();
        self.children.retain(|name, _| exited_nodes.iter().all(|(exited_name, _)| exited_name != name));
        exited_nodes
    }

    /// Waits until every started node answers `/readyz`. Fails if one exits.
    pub async fn wait_until_ready(&mut self) -> anyhow::Result<()> {
        let deadline = Instant::now() + READY_TIMEOUT;
        for node in self.nodes().to_vec() {
            while self.children.contains_key(&node.name) && !self.is_ready(&node).await {
                if let Some((name, status)) = self.take_exited_nodes().pop() {
                    bail!("{name} exited ({status}):\n{}", self.find_node(&name)?.read_log_tail());
                }
                if Instant::now() > deadline {
                    bail!("{} is not ready after {READY_TIMEOUT:?}:\n{}", node.name, node.read_log_tail());
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    /// Stops the serving processes, then the rest: SIGTERM first, SIGKILL after a timeout.
    pub async fn stop(mut self) -> anyhow::Result<()> {
        for roles in [&[Role::Server][..], &[Role::Store, Role::S3]] {
            let nodes: Vec<_> = roles.iter().flat_map(|&role| self.list_nodes(role)).collect();
            nodes.iter().try_for_each(|node| self.signal_node(&node.name, Signal::TERM))?;
            let deadline = Instant::now() + STOP_TIMEOUT;
            while nodes.iter().any(|node| self.is_running(&node.name)) && Instant::now() < deadline {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            nodes.iter().try_for_each(|node| self.kill_node(&node.name))?;
        }
        Ok(())
    }

    async fn is_ready(&self, node: &Node) -> bool {
        let response = self.http.get(format!("{}/readyz", node.url)).send().await;
        response.is_ok_and(|response| response.status().is_success())
    }

    fn write_cluster_file(&self) -> anyhow::Result<()> {
        write_json_file(&self.cluster_file, &json!({ "nodes": self.nodes() }))
    }

    /// Reports nodes that exit and, unless `no_restart` is set, starts them again. Returns only on an error.
    async fn supervise(&mut self, no_restart: bool) -> anyhow::Result<()> {
        loop {
            tokio::time::sleep(RESTART_INTERVAL).await;
            for (name, status) in self.take_exited_nodes() {
                eprintln!("{name} exited ({status}); its log is {}", self.find_node(&name)?.log_file.display());
                if !no_restart {
                    self.start_node(&name)?;
                    self.write_cluster_file()?;
                }
            }
        }
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        // Errors mean that the process has already exited.
        self.children.values_mut().for_each(|child| drop(child.kill()));
        self.children.values_mut().for_each(|child| drop(child.wait()));
        drop(fs::remove_file(&self.cluster_file));
    }
}

/// Runs `quirelog dev` until SIGINT or SIGTERM.
pub async fn run_dev_cluster(options: DevOptions) -> anyhow::Result<()> {
    let mut shutdown_signal = std::pin::pin!(quirelog_process::wait_for_shutdown_signal());
    let binary = std::env::current_exe()?;
    let mut cluster = tokio::select! {
        cluster = LocalCluster::start(&options, &binary) => cluster?,
        () = &mut shutdown_signal => return Ok(()),
    };
    let url = &cluster.nodes()[0].url;
    let example_body: Value = json!({"statements": [
        {"sql": "CREATE TABLE IF NOT EXISTS invoice (id INTEGER PRIMARY KEY, amount INTEGER)"},
        {"sql": "INSERT INTO invoice (amount) VALUES (?) RETURNING id", "params": [1200]},
    ]});
    println!("Quirelog is ready at {url}. Its nodes are listed in {}.\n", cluster.cluster_file.display());
    println!(
        "  curl {url}/v1/sessions/acme/transactions -H 'Content-Type: application/json' \\\n    -d '{example_body}'\n"
    );
    println!("Press Ctrl-C to stop it.");
    tokio::select! {
        result = cluster.supervise(options.no_restart) => result?,
        () = shutdown_signal => {}
    }
    cluster.stop().await
}

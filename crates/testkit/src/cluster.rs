//! A local cluster in a temporary directory.

use std::ops::{Deref, DerefMut};
use std::path::Path;

use quirelog_client::Client;
use quirelog_dev::{DevOptions, LocalCluster, Role, find_quirelog_binary};
use tempfile::TempDir;

use crate::BulkProbe;

/// Dereferences to `LocalCluster` for process control. If the test panics, it prints the end of every node's log.
pub struct TestCluster {
    // Declared before `directory`, so that the processes end before their files are removed.
    processes: LocalCluster,
    directory: TempDir,
    pub client: Client,
}

impl TestCluster {
    /// Starts three serving processes, three store nodes and the S3 emulator, unless `configure` changes that.
    pub async fn start(configure: impl FnOnce(&mut DevOptions)) -> anyhow::Result<Self> {
        let directory = tempfile::Builder::new().prefix("quirelog-test-").tempdir()?;
        let mut options = DevOptions::new(directory.path());
        // Tests run side by side, so a worker per core in every process would only add contention.
        options.wrapper = ["env", "TOKIO_WORKER_THREADS=2", "QUIRELOG_THREADS=2"].map(String::from).into();
        configure(&mut options);
        let processes = LocalCluster::start(&options, &find_quirelog_binary()?).await?;
        let client = Client::new(processes.list_nodes(Role::Server).iter().map(|node| &node.url))?;
        Ok(Self { processes, directory, client })
    }

    pub fn directory(&self) -> &Path {
        self.directory.path()
    }

    pub fn get_bulk_probe(&self) -> anyhow::Result<BulkProbe> {
        Ok(BulkProbe(self.find_node("s3")?.url.clone()))
    }

    /// Sends SIGKILL to every node at once.
    pub fn kill_all_nodes(&mut self) -> anyhow::Result<()> {
        let nodes = self.nodes().to_vec();
        nodes.iter().try_for_each(|node| self.signal_node(&node.name, crate::Signal::KILL))?;
        nodes.iter().try_for_each(|node| self.kill_node(&node.name))
    }
}

impl Deref for TestCluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.processes
    }
}

impl DerefMut for TestCluster {
    fn deref_mut(&mut self) -> &mut LocalCluster {
        &mut self.processes
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for node in self.nodes() {
                eprintln!("--- {}\n{}", node.name, node.read_log_tail());
            }
        }
    }
}

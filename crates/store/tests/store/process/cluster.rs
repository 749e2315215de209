//! Store nodes as child processes on loopback, with real disks. Each child is this test binary, running `run_child`.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use clap::Parser;
use parking_lot::RwLock;
use quirelog_protocol::control::NodeId;
use quirelog_protocol::net::{TcpTransport, TlsOptions};
use quirelog_protocol::{StoreClient, StoreClientConfig};
use quirelog_store::{FoundingMember, InitOptions, StoreOptions, initialize_store, run_store_node};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::process::{Child, Command};

pub const SHARD_COUNT: u16 = 4;
const ARGUMENTS_VARIABLE: &str = "STORE_TEST_CHILD_ARGUMENTS";
pub const TIMEOUT: Duration = Duration::from_secs(60);

/// Until its exec, a child shares every descriptor of this process, and would keep the lock of a log being formatted.
static SPAWN_LOCK: RwLock<()> = RwLock::new(());

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    options: StoreOptions,
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "the entry point of the child processes"]
async fn run_child() {
    let Ok(arguments) = std::env::var(ARGUMENTS_VARIABLE) else { return };
    quirelog_process::init_logging();
    run_store_node(Arguments::parse_from(arguments.lines()).options).await.unwrap();
}

pub struct ProcessCluster {
    children: BTreeMap<u64, Child>,
    /// The store address and the HTTP address of each node.
    addresses: BTreeMap<u64, [SocketAddr; 2]>,
    directory: TempDir,
    /// Further arguments of the nodes that start from now on.
    pub extra_arguments: Vec<&'static str>,
}

impl ProcessCluster {
    /// Formats nodes `1..=node_count` and starts none.
    pub fn format(node_count: u64) -> Self {
        let mut cluster = Self {
            children: BTreeMap::new(),
            addresses: BTreeMap::new(),
            directory: TempDir::new().unwrap(),
            extra_arguments: Vec::new(),
        };
        (1..=node_count).for_each(|node| cluster.allocate_addresses(node));
        let _no_spawn = SPAWN_LOCK.read();
        (1..=node_count).for_each(|node| initialize_store(cluster.create_init_options(node)).unwrap());
        cluster
    }

    /// Formats the stopped node of `options` again.
    pub fn reformat_node(&self, options: InitOptions) {
        std::fs::remove_dir_all(&options.data_dir).unwrap();
        let _ = std::fs::remove_dir_all(self.get_runtime_directory(options.node_id));
        let _no_spawn = SPAWN_LOCK.read();
        initialize_store(options).unwrap();
    }

    pub async fn start(node_count: u64) -> Self {
        let mut cluster = Self::format(node_count);
        (1..=node_count).for_each(|node| cluster.start_node(node));
        cluster.wait_until_ready().await;
        cluster
    }

    /// Each node has a random loopback address, so that no other test can take its port while it is down.
    fn allocate_addresses(&mut self, node: u64) {
        let host = [127, rand::random_range(1..255), rand::random(), rand::random_range(1..255)];
        // Another test's child holds a copy of the socket until its exec. Only a listening one would keep the port.
        let bind_socket = |()| {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind(SocketAddr::from((host, 0))).and_then(|()| socket.set_reuseaddr(true)).unwrap();
            socket
        };
        self.addresses
            .entry(node)
            .or_insert_with(|| [(); 2].map(bind_socket).map(|socket| socket.local_addr().unwrap()));
    }

    pub fn create_init_options(&self, node_id: u64) -> InitOptions {
        let members = self.addresses.iter().map(|(&node, [address, _])| FoundingMember {
            node: NodeId(node),
            address: address.to_string(),
            zone: String::new(),
        });
        InitOptions {
            replica_count: Default::default(),
            backup_retention: std::time::Duration::ZERO,
            await_restore: false,
            data_dir: self.get_data_directory(node_id),
            node_id,
            cluster_id: None,
            members: members.collect(),
            shard_count: SHARD_COUNT,
            hot_budget_bytes: 1 << 30,
            promotion_threshold_bytes: 8 << 20,
        }
    }

    pub fn get_data_directory(&self, node: u64) -> PathBuf {
        self.directory.path().join(format!("data-{node}"))
    }

    pub fn get_runtime_directory(&self, node: u64) -> PathBuf {
        self.directory.path().join(format!("runtime-{node}"))
    }

    fn list_store_addresses(&self) -> Vec<String> {
        self.addresses.values().map(|[address, _]| address.to_string()).collect()
    }

    fn create_arguments(&self, node: u64) -> String {
        let [address, http_address] = self.addresses[&node];
        format!(
            "store\n--node-id={node}\n--data-dir={}\n--runtime-dir={}\n--listen={address}\n--http-listen={http_address}\n\
             --peers={}\n--raft-threads={node}\n--flush-size=16KiB\n--log-retention=32KiB",
            self.get_data_directory(node).display(),
            self.get_runtime_directory(node).display(),
            self.list_store_addresses().join(","),
        )
    }

    pub fn create_options(&self, node: u64) -> StoreOptions {
        Arguments::parse_from(self.create_arguments(node).lines()).options
    }

    pub fn start_node(&mut self, node: u64) {
        self.start_node_with_id(node, node);
    }

    /// Starts a process with the addresses and directories of `node`, and `--node-id` set to `node_id`.
    pub fn start_node_with_id(&mut self, node: u64, node_id: u64) {
        self.allocate_addresses(node);
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["--exact", "process::cluster::run_child", "--ignored", "--nocapture"]);
        let arguments =
            self.create_arguments(node).replace(&format!("--node-id={node}"), &format!("--node-id={node_id}"));
        let arguments = format!("{arguments}\n{}", self.extra_arguments.join("\n"));
        command.env(ARGUMENTS_VARIABLE, arguments).stdout(Stdio::null()).kill_on_drop(true);
        command.env("QUIRELOG_LOG", std::env::var("QUIRELOG_LOG").unwrap_or_else(|_| "error".to_owned()));
        let _no_format = SPAWN_LOCK.write();
        self.children.insert(node, command.spawn().unwrap());
    }

    /// Sends SIGKILL. The node must not have stopped by itself.
    pub async fn kill_node(&mut self, node: u64) {
        let mut child = self.children.remove(&node).unwrap();
        assert_eq!(child.try_wait().unwrap(), None, "node {node} had stopped");
        child.kill().await.unwrap();
    }

    /// Sends SIGTERM, and asserts that the node exits with status 0.
    pub async fn stop_node(&mut self, node: u64) {
        let mut child = self.children.remove(&node).unwrap();
        kill_process(Pid::from_raw(child.id().unwrap() as i32).unwrap(), Signal::TERM).unwrap();
        assert!(child.wait().await.unwrap().success());
    }

    /// Starts the stopped `node` without its runtime directory, as after a reboot or the replacement of its pod.
    pub fn start_without_witness(&mut self, node: u64) {
        std::fs::remove_dir_all(self.get_runtime_directory(node)).unwrap();
        self.start_node(node);
    }

    pub async fn connect_client(&self) -> StoreClient {
        let transport = Arc::new(TcpTransport::new(&TlsOptions::default()).unwrap());
        let config =
            StoreClientConfig { request_timeout: TIMEOUT, ..StoreClientConfig::new(self.list_store_addresses()) };
        let client = StoreClient::connect(transport, config).await.unwrap();
        let shard_count = client.watch_map().borrow().settings.shard_count;
        for shard in (0..shard_count).map(quirelog_format::ShardId) {
            tokio::spawn(report_bucket_checks(client.clone(), shard));
        }
        client
    }

    /// The whole HTTP response, or an empty string if the node is not listening.
    pub async fn fetch_page(&self, node: u64, path: &str) -> String {
        let mut response = String::new();
        if let Ok(mut stream) = TcpStream::connect(self.addresses[&node][1]).await {
            stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await.unwrap();
            let _ = stream.read_to_string(&mut response).await;
        }
        response
    }

    pub async fn wait_for_page(&self, node: u64, path: &str, expected_text: &str) {
        let poll_page = async {
            while !self.fetch_page(node, path).await.contains(expected_text) {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        if tokio::time::timeout(TIMEOUT, poll_page).await.is_err() {
            panic!("{path} of node {node} lacks {expected_text:?}: {}", self.fetch_page(node, "/status").await);
        }
    }

    pub async fn wait_until_ready(&self) {
        for &node in self.children.keys() {
            self.wait_for_page(node, "/readyz", "200 OK").await;
        }
    }
}

/// Ends each hold of `shard` as a serving process with an empty bucket would.
async fn report_bucket_checks(client: StoreClient, shard: quirelog_format::ShardId) {
    use quirelog_protocol::Store;
    use quirelog_protocol::shard::{HistoryStatus, Query, Reply};

    loop {
        let status = client.query(shard, Query::GetHistoryStatus).await;
        if let Ok(Reply::HistoryStatus(HistoryStatus { hold_id: Some(hold_id), .. })) = status {
            let _ = client.query(shard, Query::ReportBucketCheck { hold_id, histories: Vec::new() }).await;
        }
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    }
}

//! The `quirelog dev` command and its `cluster.json`.

use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use quirelog_client::Client;
use quirelog_testkit::{Node, Role, Signal, wait_until};
use rustix::process::{Pid, kill_process, test_kill_process};
use serde_json::Value;

use crate::fixture::{execute_sql, query_rows};

/// Dropping it sends SIGTERM and waits for the process to exit.
struct ChildGuard(Child);

impl ChildGuard {
    fn spawn(command: &mut Command) -> Self {
        let command = command.envs([("TOKIO_WORKER_THREADS", "2"), ("QUIRELOG_THREADS", "2")]);
        Self(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap())
    }
}

impl Drop for ChildGuard {
    fn drop(&mut self) {
        if let Ok(None) = self.0.try_wait() {
            kill_process(Pid::from_child(&self.0), Signal::TERM).unwrap();
            self.0.wait().unwrap();
        }
    }
}

struct DevProcess {
    child: ChildGuard,
    cluster_file: PathBuf,
}

fn build_dev_command(data_directory: &Path, arguments: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_quirelog"));
    command.args(["dev", "--port", "0", "--data-dir"]).arg(data_directory).args(arguments);
    command
}

fn get_pid(node: &Node) -> Pid {
    Pid::from_raw(node.pid.unwrap() as i32).unwrap()
}

fn is_running(node: &Node) -> bool {
    test_kill_process(get_pid(node)).is_ok()
}

async fn wait_until_ready(node: &Node) {
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let probe = async || http.get(format!("{}/readyz", node.url)).send().await.ok()?.error_for_status().ok();
    wait_until("the node is ready", probe).await;
}

impl DevProcess {
    async fn start(data_directory: &Path, arguments: &[&str]) -> Self {
        let mut child = ChildGuard::spawn(&mut build_dev_command(data_directory, arguments));
        let cluster_file = data_directory.join("cluster.json");
        wait_until("cluster.json exists", async || {
            assert_eq!(child.0.try_wait().unwrap(), None, "quirelog dev exited");
            cluster_file.exists().then_some(())
        })
        .await;
        Self { child, cluster_file }
    }

    fn read_nodes(&self) -> Vec<Node> {
        let mut contents: Value = serde_json::from_slice(&std::fs::read(&self.cluster_file).unwrap()).unwrap();
        serde_json::from_value(contents["nodes"].take()).unwrap()
    }

    fn build_client(&self) -> Client {
        Client::new([&self.read_nodes()[0].url]).unwrap()
    }

    /// Asserts that `signal` ends the command successfully and leaves no child running.
    fn stop(mut self, signal: Signal) {
        let nodes = self.read_nodes();
        kill_process(Pid::from_child(&self.child.0), signal).unwrap();
        assert!(self.child.0.wait().unwrap().success());
        assert!(!nodes.iter().any(is_running));
    }
}

#[tokio::test]
async fn dev_lists_its_nodes_and_restarts_one_that_dies() {
    let directory = tempfile::tempdir().unwrap();
    let dev = DevProcess::start(directory.path(), &[]).await;
    let nodes = dev.read_nodes();
    let names: Vec<_> = nodes.iter().map(|node| node.name.as_str()).collect();
    assert_eq!(names, ["server-0", "server-1", "server-2", "store-0", "store-1", "store-2", "s3"]);
    for node in &nodes {
        let node_directory = if node.role == Role::Server { &node.cache_dir } else { &node.data_dir };
        assert!(is_running(node) && node_directory.as_ref().unwrap().is_dir(), "{node:?}");
    }
    let session = dev.build_client().session("acme");
    execute_sql(&session, "CREATE TABLE invoice AS SELECT 1200 AS amount").await;

    for index in [0, 3, 6] {
        kill_process(get_pid(&nodes[index]), Signal::KILL).unwrap();
        let find_new_node = async || Some(dev.read_nodes().remove(index)).filter(|node| node.pid != nodes[index].pid);
        let restarted_node = wait_until("cluster.json has the new pid", find_new_node).await;
        assert_eq!(restarted_node.url, nodes[index].url);
        wait_until_ready(&restarted_node).await;
    }
    assert_eq!(query_rows(&session, "SELECT * FROM invoice").await, [[1200]]);

    let second_dev = build_dev_command(directory.path(), &[]).output().unwrap();
    assert!(!second_dev.status.success());
    assert!(String::from_utf8_lossy(&second_dev.stderr).contains("already running"));
    dev.stop(Signal::INT);
}

#[tokio::test]
async fn node_stays_down_with_no_restart_until_its_command_is_run() {
    let directory = tempfile::tempdir().unwrap();
    let dev = DevProcess::start(directory.path(), &["--no-restart", "--servers", "1", "--stores", "1"]).await;
    let session = dev.build_client().session("acme");
    execute_sql(&session, "CREATE TABLE invoice AS SELECT 1200 AS amount").await;
    session.run_maintenance("promote").await.unwrap();

    let nodes = dev.read_nodes();
    for node in &nodes {
        kill_process(get_pid(node), Signal::KILL).unwrap();
        // The pid exists until the supervisor reaps it, which is also when it would restart the node.
        wait_until("the node is reaped", async || (!is_running(node)).then_some(())).await;
    }
    assert!(dev.read_nodes().iter().map(get_pid).eq(nodes.iter().map(get_pid)));
    std::fs::remove_dir_all(nodes[0].cache_dir.as_ref().unwrap()).unwrap();

    let run_command = |node: &Node| ChildGuard::spawn(Command::new(&node.command[0]).args(&node.command[1..]));
    let mut children: Vec<_> = nodes.iter().map(run_command).collect();
    assert_eq!(query_rows(&session, "SELECT * FROM invoice").await, [[1200]]);
    assert!(children.iter_mut().all(|child| child.0.try_wait().unwrap().is_none()));
    dev.stop(Signal::TERM);
}

#[tokio::test]
async fn dev_resumes_its_data_and_applies_a_changed_hot_budget() {
    let directory = tempfile::tempdir().unwrap();
    let runs: [(&[&str], u64); 3] =
        [(&["--hot-budget", "64MiB"], 64 << 20), (&["--hot-budget", "128MiB"], 128 << 20), (&[], 128 << 20)];
    for (run_index, (arguments, expected_budget_bytes)) in runs.into_iter().enumerate() {
        let dev = DevProcess::start(directory.path(), arguments).await;
        let client = dev.build_client();
        assert_eq!(client.get_cluster().await.unwrap()["hot_budget_bytes"], expected_budget_bytes);
        let session = client.session("acme");
        execute_sql(&session, "CREATE TABLE IF NOT EXISTS run (id INTEGER PRIMARY KEY)").await;
        execute_sql(&session, "INSERT INTO run DEFAULT VALUES").await;
        assert_eq!(query_rows(&session, "SELECT count(*) FROM run").await, [[run_index + 1]]);
        dev.stop(Signal::TERM);
    }
}

#[test]
fn dev_refuses_a_port_that_is_in_use() {
    let (directory, listener) = (tempfile::tempdir().unwrap(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let port = listener.local_addr().unwrap().port().to_string();
    let mut command = Command::new(env!("CARGO_BIN_EXE_quirelog"));
    let output = command.args(["dev", "--port", &port, "--data-dir"]).arg(directory.path()).output().unwrap();
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains(&format!("port {port} is in use")));
}

//! A PostgreSQL primary and two standbys on loopback. A commit waits for fsync on the primary and on one standby.

use std::fs::File;
use std::io::Write;
use std::net::{Ipv4Addr, TcpListener};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::Duration;

use anyhow::{Context, ensure};
use rustix::process::{Pid, Signal, geteuid, kill_process};
use tempfile::TempDir;
use tokio_postgres::{Client, NoTls};

use crate::cluster::ClusterOptions;
use crate::cpu::{RoleProcess, list_child_pids};

/// PostgreSQL refuses to run as root, so root runs it as `nobody`.
const NOBODY_ID: u32 = 65_534;
/// The standbys replay the WAL of the aging on one core each.
const READY_TIMEOUT: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const WAL_SEGMENT_BYTES: u64 = 16 << 20;
const MIN_WAL_BYTES: u64 = 8 << 30;
/// The lowest `checkpoint_timeout` that PostgreSQL accepts.
const MIN_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(30);
/// Its default.
const MAX_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(300);
const SETTINGS: &str = "
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = 600
shared_buffers = 8GB
wal_buffers = 64MB
max_wal_size = 32GB
jit = off
synchronous_standby_names = 'ANY 1 (node1, node2)'
";

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "PostgreSQL")]
pub struct PostgresOptions {
    /// Also measure PostgreSQL, with the programs in this directory
    #[arg(long, value_name = "DIR", conflicts_with = "urls")]
    pub postgres_bin: Option<PathBuf>,
    /// As --rates, for PostgreSQL
    #[arg(long, value_name = "RATES", value_delimiter = ',', value_parser = clap::value_parser!(u32).range(1..),
        default_value = "14000,16000,17000,18000,19000,20000,22000")]
    pub postgres_rates: Vec<u32>,
    /// Size of the connection pool
    #[arg(long, value_name = "COUNT", default_value_t = 64, value_parser = clap::value_parser!(u16).range(1..=500))]
    pub postgres_connections: u16,
    /// Calls in flight on each connection
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=64))]
    pub postgres_pipeline_depth: u16,
    /// An extra line for postgresql.conf; may be repeated
    #[arg(long = "postgres-setting", value_name = "LINE")]
    pub postgres_settings: Vec<String>,
}

/// Dropping it stops the servers and removes their data.
pub struct PostgresCluster {
    binary_directory: PathBuf,
    wrapper: Vec<String>,
    directory: TempDir,
    /// The primary comes first.
    servers: Vec<(Child, u16)>,
}

impl PostgresCluster {
    /// Checkpoints are spaced so that one falls into each measurement of `rate_duration`.
    pub async fn start(
        options: &PostgresOptions,
        cluster_options: &ClusterOptions,
        rate_duration: Duration,
    ) -> anyhow::Result<Self> {
        let binary_directory = options.postgres_bin.as_ref().and_then(|directory| directory.canonicalize().ok());
        let mut cluster = Self {
            binary_directory: binary_directory.context("--postgres-bin is not a directory")?,
            wrapper: cluster_options.build_affinity_wrapper(),
            directory: cluster_options.create_data_directory()?,
            servers: Vec::new(),
        };
        if geteuid().is_root() {
            std::os::unix::fs::chown(cluster.directory.path(), Some(NOBODY_ID), Some(NOBODY_ID))?;
        }
        cluster.run_tool("initdb", "-D node0 -U postgres --auth=trust --no-locale --no-data-checksums --no-sync")?;
        let mut config = File::options().append(true).open(cluster.directory.path().join("node0/postgresql.conf"))?;
        let checkpoint_interval = rate_duration.clamp(MIN_CHECKPOINT_INTERVAL, MAX_CHECKPOINT_INTERVAL);
        writeln!(config, "checkpoint_timeout = {}s", checkpoint_interval.as_secs())?;
        writeln!(config, "{SETTINGS}min_wal_size = {MIN_WAL_BYTES}B\n{}", options.postgres_settings.join("\n"))?;
        cluster.start_server()?;
        cluster.wait_until_true("SELECT true").await?;
        for index in 1..=2 {
            let port = cluster.servers[0].1;
            cluster
                .run_tool("pg_basebackup", &format!("-h 127.0.0.1 -p {port} -U postgres -D node{index} -R -c fast"))?;
            cluster.start_server()?;
        }
        cluster.wait_until_true("SELECT count(*) = 2 FROM pg_stat_replication WHERE sync_state = 'quorum'").await?;
        Ok(cluster)
    }

    pub async fn connect(&self) -> anyhow::Result<Client> {
        connect_to_port(self.servers[0].1).await
    }

    /// Leaves recycled WAL segments on every server, as after long use. A new segment is zero-filled and synced in the
    /// commit path, and those stalls would set the p99.
    pub async fn preallocate_wal(&self, size_bytes: u64) -> anyhow::Result<()> {
        let client = self.connect().await?;
        for _ in 0..size_bytes.min(MIN_WAL_BYTES).div_ceil(WAL_SEGMENT_BYTES) {
            client.batch_execute("SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal()").await?;
        }
        self.checkpoint_servers().await
    }

    /// Each standby first replays all of the WAL.
    pub async fn checkpoint_servers(&self) -> anyhow::Result<()> {
        for (_, port) in &self.servers {
            self.wait_until_true("SELECT bool_and(replay_lsn = pg_current_wal_flush_lsn()) FROM pg_stat_replication")
                .await?;
            connect_to_port(*port).await?.batch_execute("CHECKPOINT").await?;
        }
        Ok(())
    }

    pub fn list_processes(&self) -> Vec<RoleProcess> {
        let servers = ["primary", "standby", "standby"].into_iter().zip(&self.servers);
        let list_server_processes = |(role, (child, _)): (&'static str, &(Child, u16))| {
            list_child_pids(child.id()).into_iter().chain([child.id()]).map(move |pid| (role, pid))
        };
        servers.flat_map(list_server_processes).collect()
    }

    fn build_command(&self, program: &str, arguments: &str) -> Command {
        let mut command = Command::new("env");
        command.args(&self.wrapper).arg(self.binary_directory.join(program)).args(arguments.split(' '));
        command.current_dir(self.directory.path());
        if geteuid().is_root() {
            command.uid(NOBODY_ID).gid(NOBODY_ID);
        }
        command
    }

    fn run_tool(&self, program: &str, arguments: &str) -> anyhow::Result<()> {
        let output =
            self.build_command(program, arguments).output().with_context(|| format!("cannot run {program}"))?;
        ensure!(output.status.success(), "{program} failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }

    fn start_server(&mut self) -> anyhow::Result<()> {
        let name = format!("node{}", self.servers.len());
        let port = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?.local_addr()?.port();
        let log_file = File::options().create(true).append(true).open(self.directory.path().join("servers.log"))?;
        let mut command = self.build_command("postgres", &format!("-D {name} -p {port} -c cluster_name={name}"));
        self.servers.push((command.stderr(log_file).spawn()?, port));
        Ok(())
    }

    async fn wait_until_true(&self, query: &str) -> anyhow::Result<()> {
        let evaluate_query = async || anyhow::Ok(self.connect().await?.query_one(query, &[]).await?.try_get(0)?);
        let poll_query = async {
            while !evaluate_query().await.unwrap_or(false) {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        tokio::time::timeout(READY_TIMEOUT, poll_query).await.with_context(|| {
            let log = std::fs::read_to_string(self.directory.path().join("servers.log")).unwrap_or_default();
            format!("`{query}` is not true after {READY_TIMEOUT:?}:\n{log}")
        })
    }
}

impl Drop for PostgresCluster {
    fn drop(&mut self) {
        for (child, _) in &mut self.servers {
            // SIGQUIT makes a server stop its children at once. Errors mean that it has already exited.
            _ = kill_process(Pid::from_child(child), Signal::QUIT);
            _ = child.wait();
        }
    }
}

async fn connect_to_port(port: u16) -> anyhow::Result<Client> {
    let (client, connection) =
        tokio_postgres::connect(&format!("host=127.0.0.1 port={port} user=postgres"), NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

//! Turns options into the nodes of a cluster, and keeps what must stay the same when it resumes.

use std::env::var_os;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use crate::ports::{PortRange, is_port_free};
use crate::{DevOptions, Node, Role};

const FORMAT_VERSION: u32 = 1;
/// Each kind of node gets at least this many ports, so that the default ones are 7400, 7410, 7420 and 7430.
const MIN_PORT_GROUP_SIZE: u16 = 10;

/// The contents of `dev.json`.
#[derive(Serialize, Deserialize)]
struct SavedSettings {
    version: u32,
    cluster_id: u64,
    first_port: u16,
    /// The cluster map holds these addresses, so they outlive a change of `--port`.
    store_ports: Vec<u16>,
    shard_count: u16,
    promotion_threshold_bytes: u64,
    initial_hot_budget_bytes: u64,
    /// Until this is set, no node has run, and formatting starts over.
    is_formatted: bool,
}

pub struct Layout {
    pub nodes: Vec<Node>,
    pub is_resumed: bool,
    _ports: PortRange,
}

fn format_address(port: u16) -> String {
    format!("127.0.0.1:{port}")
}

/// Replaces `path` atomically and durably.
pub fn write_json_file(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    let directory = path.parent().context("path has no parent")?;
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.write_all(&serde_json::to_vec_pretty(value)?)?;
    file.as_file().sync_all()?;
    file.persist(path).with_context(|| format!("cannot write {}", path.display()))?;
    Ok(std::fs::File::open(directory)?.sync_all()?)
}

/// Creates the cluster in `options.data_dir` if that holds none. `data_dir` and `binary` must be absolute.
pub fn prepare_layout(options: &DevOptions, binary: &Path) -> anyhow::Result<Layout> {
    let settings_path = options.data_dir.join("dev.json");
    let saved_settings = load_settings(&settings_path, options)?;
    let is_resumed = saved_settings.is_some();
    let new_store_count = options.stores.or(options.replica_count).unwrap_or(3);
    let store_count = saved_settings.as_ref().map_or(new_store_count, |s| s.store_ports.len() as u16);
    ensure!(
        options.replica_count != Some(5) || store_count >= 5,
        "--replica-count 5 needs 5 store nodes, and the cluster has {store_count}"
    );
    let server_group_size = options.servers.max(MIN_PORT_GROUP_SIZE);
    let store_group_size = store_count.max(MIN_PORT_GROUP_SIZE);
    let port_count = server_group_size + store_group_size + MIN_PORT_GROUP_SIZE + store_count;
    let ports = match options.port {
        0 => PortRange::claim_free(port_count + store_count, saved_settings.as_ref().map(|saved| saved.first_port))?,
        port => PortRange::new_fixed(port),
    };
    ensure!(ports.first_port <= u16::MAX - port_count - store_count, "--port {} is too high", options.port);

    let mut settings = saved_settings.unwrap_or_else(|| SavedSettings {
        version: FORMAT_VERSION,
        cluster_id: rand::random(),
        first_port: ports.first_port,
        store_ports: (port_count - store_count..port_count).map(|offset| ports.first_port + offset).collect(),
        shard_count: options.shard_count.unwrap_or(4),
        promotion_threshold_bytes: options.promotion_threshold.unwrap_or(8 << 20),
        initial_hot_budget_bytes: options.hot_budget.unwrap_or(4 << 30),
        is_formatted: false,
    });
    let http_ports: Vec<u16> = (ports.first_port..u16::MAX)
        .filter(|port| !settings.store_ports.contains(port))
        .take(port_count.into())
        .collect();
    let (server_ports, other_ports) = http_ports.split_at(server_group_size.into());
    let (server_ports, store_http_ports) =
        (&server_ports[..options.servers.into()], &other_ports[..store_count.into()]);
    let s3_port = other_ports[usize::from(store_group_size)];
    for &port in [server_ports, store_http_ports, &[s3_port], &settings.store_ports].concat().iter() {
        ensure!(
            is_port_free(port),
            "port {port} is in use; stop what listens there, or create a cluster with another --port"
        );
    }

    let builder = NodeBuilder { options, binary, settings: &settings };
    let mut nodes: Vec<_> =
        server_ports.iter().enumerate().map(|(index, &port)| builder.build_server(index, port, s3_port)).collect();
    nodes.extend(store_http_ports.iter().enumerate().map(|(index, &port)| builder.build_store(index, port)));
    if options.bulk_endpoint.is_none() {
        nodes.push(builder.build_s3(s3_port));
    }
    if !is_resumed {
        write_json_file(&settings_path, &settings)?;
        (0..store_count.into()).try_for_each(|index| builder.format_store(index))?;
        settings.is_formatted = true;
        write_json_file(&settings_path, &settings)?;
    }
    Ok(Layout { nodes, is_resumed, _ports: ports })
}

/// Returns the settings of the cluster that the directory holds, after checking `options` against them.
fn load_settings(path: &Path, options: &DevOptions) -> anyhow::Result<Option<SavedSettings>> {
    if !path.exists() {
        ensure!(!options.data_dir.join("store-0").exists(), "{} is missing; restore it to resume", path.display());
        return Ok(None);
    }
    let settings: SavedSettings =
        serde_json::from_slice(&std::fs::read(path)?).with_context(|| format!("cannot parse {}", path.display()))?;
    ensure!(settings.version == FORMAT_VERSION, "{} has unknown version {}", path.display(), settings.version);
    if !settings.is_formatted {
        return Ok(None);
    }
    let fixed_options = [
        ("--stores", options.stores.map(u64::from), settings.store_ports.len() as u64),
        ("--shard-count", options.shard_count.map(u64::from), settings.shard_count.into()),
        ("--promotion-threshold", options.promotion_threshold, settings.promotion_threshold_bytes),
    ];
    for (flag, requested, saved) in fixed_options {
        ensure!(
            requested.is_none_or(|requested| requested == saved),
            "the cluster in {} was created with {flag} {saved}; omit {flag} or use another --data-dir",
            options.data_dir.display()
        );
    }
    Ok(Some(settings))
}

struct NodeBuilder<'a> {
    options: &'a DevOptions,
    binary: &'a Path,
    settings: &'a SavedSettings,
}

impl NodeBuilder<'_> {
    fn build_server(&self, index: usize, port: u16, s3_port: u16) -> Node {
        let name = format!("server-{index}");
        let cache_directory = self.options.data_dir.join(format!("{name}-cache"));
        let mut arguments = vec![
            format!("--name={name}"),
            format!("--listen={}", format_address(port)),
            format!("--stores={}", self.format_store_addresses()),
            format!("--cache-dir={}", cache_directory.display()),
        ];
        match &self.options.bulk_endpoint {
            Some(endpoint) => arguments.push(format!("--bulk-endpoint={endpoint}")),
            None => arguments
                .extend([format!("--bulk-endpoint=http://{}", format_address(s3_port)), "--bulk-anonymous".into()]),
        }
        arguments.extend(self.options.server_arguments.iter().cloned());
        let program = match &self.options.server_binary {
            Some(path) => vec![path.display().to_string()],
            None => self.build_program("serve"),
        };
        let node_count = u64::from(self.options.servers) + self.settings.store_ports.len() as u64;
        let memory_bytes = quirelog_process::read_memory_limit_bytes().filter(|_| var_os("QUIRELOG_MEMORY").is_none());
        let memory_bytes = memory_bytes.map(|size_bytes| size_bytes / node_count);
        Node {
            cache_dir: Some(cache_directory),
            memory_bytes,
            ..self.build_node(name, Role::Server, port, program, arguments)
        }
    }

    fn build_store(&self, index: usize, http_port: u16) -> Node {
        let name = format!("store-{index}");
        let data_directory = self.get_store_directory(index);
        let mut arguments = vec![
            format!("--name={name}"),
            format!("--node-id={}", index + 1),
            format!("--data-dir={}", data_directory.display()),
            format!("--runtime-dir={}", self.options.data_dir.join("run").join(&name).display()),
            format!("--listen={}", format_address(self.settings.store_ports[index])),
            format!("--http-listen={}", format_address(http_port)),
            format!("--peers={}", self.format_store_addresses()),
            "--upgrade".into(),
        ];
        arguments.extend(self.options.store_arguments.iter().cloned());
        let node = self.build_node(name, Role::Store, http_port, self.build_program("store"), arguments);
        Node { data_dir: Some(data_directory), ..node }
    }

    fn build_s3(&self, port: u16) -> Node {
        let data_directory = self.options.data_dir.join("s3");
        let arguments =
            vec![format!("--data-dir={}", data_directory.display()), format!("--listen={}", format_address(port))];
        let node = self.build_node("s3".into(), Role::S3, port, self.build_program("s3"), arguments);
        Node { data_dir: Some(data_directory), ..node }
    }

    fn build_node(
        &self,
        name: String,
        role: Role,
        port: u16,
        program: Vec<String>,
        mut arguments: Vec<String>,
    ) -> Node {
        let certificate_directory = self.options.certificate_directory.as_ref().filter(|_| role != Role::S3);
        if let Some(directory) = certificate_directory {
            let files = [("ca", "ca.crt"), ("cert", "node.crt"), ("key", "node.key")];
            arguments.extend(files.map(|(flag, file)| format!("--tls-{flag}={}", directory.join(file).display())));
        }
        let scheme = if certificate_directory.is_some() && role == Role::Server { "https" } else { "http" };
        Node {
            log_file: self.options.data_dir.join("logs").join(format!("{name}.log")),
            name,
            role,
            pid: None,
            url: format!("{scheme}://{}", format_address(port)),
            data_dir: None,
            cache_dir: None,
            memory_bytes: None,
            command: [self.options.wrapper.clone(), program, arguments].concat(),
        }
    }

    fn build_program(&self, subcommand: &str) -> Vec<String> {
        vec![self.binary.display().to_string(), subcommand.into()]
    }

    fn format_store(&self, index: usize) -> anyhow::Result<()> {
        let data_directory = self.get_store_directory(index);
        if data_directory.exists() {
            std::fs::remove_dir_all(&data_directory)?;
        }
        let settings = self.settings;
        let members = (1..).zip(&settings.store_ports).map(|(id, &port)| format!("{id}={}", format_address(port)));
        let output = Command::new(self.binary)
            .arg("init-store")
            .args([
                format!("--data-dir={}", data_directory.display()),
                format!("--node-id={}", index + 1),
                format!("--cluster-id={}", settings.cluster_id),
                format!("--members={}", members.collect::<Vec<_>>().join(",")),
                format!("--shard-count={}", settings.shard_count),
                format!("--hot-budget={}", settings.initial_hot_budget_bytes),
                format!("--promotion-threshold={}", settings.promotion_threshold_bytes),
            ])
            .args(self.options.replica_count.map(|count| format!("--replica-count={count}")))
            .args(self.options.await_restore.then_some("--await-restore"))
            .env_remove("QUIRELOG_CONFIG")
            // Unlike a flag, a variable does no harm to a binary of an earlier release.
            .env(
                "QUIRELOG_BACKUP_RETENTION",
                format!("{}ms", self.options.backup_retention.unwrap_or_default().as_millis()),
            )
            .output()
            .with_context(|| format!("cannot run {}", self.binary.display()))?;
        ensure!(output.status.success(), "init-store failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }

    fn get_store_directory(&self, index: usize) -> PathBuf {
        self.options.data_dir.join(format!("store-{index}"))
    }

    fn format_store_addresses(&self) -> String {
        self.settings.store_ports.iter().map(|&port| format_address(port)).collect::<Vec<_>>().join(",")
    }
}

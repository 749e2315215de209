//! TCP proxies on loopback: a load balancer, and a network to the store that is slow or lossy for one process.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use parking_lot::Mutex;
use quirelog_dev::{LocalCluster, Node, Role};

/// Linux's minimum.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
const CHUNK_BYTES: usize = 64 << 10;

/// Applies to what one side of a connection sends.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkFault {
    pub delay: Duration,
    /// The share of reads that arrive a retransmission timeout late, and hold up the bytes behind them.
    pub loss_ratio: f64,
}

#[derive(Default)]
struct Settings {
    target: Option<SocketAddr>,
    fault: LinkFault,
    /// The source ports of the connections that `fault` applies to.
    faulty_ports: BTreeSet<u16>,
}

/// Runs on threads of its own, so that it does not depend on the caller's runtime.
pub struct TcpProxy {
    pub address: SocketAddr,
    settings: Arc<Mutex<Settings>>,
}

impl TcpProxy {
    pub fn start(target: SocketAddr) -> io::Result<Self> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let settings = Arc::new(Mutex::new(Settings { target: Some(target), ..Settings::default() }));
        let proxy = Self { address: listener.local_addr()?, settings: settings.clone() };
        thread::spawn(move || {
            for source in listener.incoming().flatten() {
                let Some(target) = settings.lock().target else { return };
                // If the target is down, the source sees its connection close.
                let _ = forward_connection(source, target, settings.clone());
            }
        });
        Ok(proxy)
    }

    /// Existing connections keep their target.
    pub fn set_target(&self, target: SocketAddr) {
        self.settings.lock().target = Some(target);
    }
}

impl Drop for TcpProxy {
    fn drop(&mut self) {
        self.settings.lock().target = None;
        // Wakes the thread that accepts.
        let _ = TcpStream::connect(self.address);
    }
}

fn forward_connection(source: TcpStream, target: SocketAddr, settings: Arc<Mutex<Settings>>) -> io::Result<()> {
    let (source_port, target) = (source.peer_addr()?.port(), TcpStream::connect(target)?);
    let get_fault = move || {
        let settings = settings.lock();
        if settings.faulty_ports.contains(&source_port) { settings.fault } else { LinkFault::default() }
    };
    forward_bytes(target.try_clone()?, source.try_clone()?, LinkFault::default)?;
    forward_bytes(source, target, get_fault)
}

fn forward_bytes(
    mut reader: TcpStream,
    mut writer: TcpStream,
    get_fault: impl Fn() -> LinkFault + Send + 'static,
) -> io::Result<()> {
    writer.set_nodelay(true)?;
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || {
        let mut buffer = vec![0; CHUNK_BYTES];
        while let Ok(size_bytes @ 1..) = reader.read(&mut buffer) {
            let LinkFault { delay, loss_ratio } = get_fault();
            let arrival_time = Instant::now() + delay + RETRANSMISSION_TIMEOUT * rand::random_bool(loss_ratio).into();
            if sender.send((arrival_time, buffer[..size_bytes].to_vec())).is_err() {
                return;
            }
        }
    });
    thread::spawn(move || {
        let _ = receiver.iter().try_for_each(|(arrival_time, chunk)| {
            thread::sleep(arrival_time.saturating_duration_since(Instant::now()));
            writer.write_all(&chunk)
        });
        writer.shutdown(Shutdown::Both)
    });
    Ok(())
}

/// A proxy in front of each store node.
pub struct StoreNetwork(Vec<TcpProxy>);

impl StoreNetwork {
    /// Restarts the store nodes, which then advertise the proxies, and the serving processes.
    pub async fn install(cluster: &mut LocalCluster) -> anyhow::Result<Self> {
        let mut proxies = Vec::new();
        for mut node in cluster.list_nodes(Role::Store) {
            let address = node.command.iter().find_map(|argument| argument.strip_prefix("--listen="));
            let proxy = TcpProxy::start(address.context("the store node has no --listen")?.parse()?)?;
            node.command.push(format!("--advertise={}", proxy.address));
            proxies.push(proxy);
            restart_node(cluster, node).await?;
        }
        for node in cluster.list_nodes(Role::Server) {
            restart_node(cluster, node).await?;
        }
        Ok(Self(proxies))
    }

    /// Applies `fault` to what `node` sends on its current connections, and ends any earlier fault.
    pub fn set_fault(&self, node: &Node, fault: LinkFault) -> anyhow::Result<()> {
        let ports = list_connection_ports(node.pid.context("the node was never started")?)?;
        for proxy in &self.0 {
            let mut settings = proxy.settings.lock();
            let is_proxied = |&&(_, remote_port): &&(u16, u16)| remote_port == proxy.address.port();
            settings.faulty_ports = ports.iter().filter(is_proxied).map(|(local_port, _)| *local_port).collect();
            settings.fault = fault;
        }
        Ok(())
    }
}

async fn restart_node(cluster: &mut LocalCluster, node: Node) -> anyhow::Result<()> {
    cluster.kill_node(&node.name)?;
    cluster.define_node(node);
    cluster.start_stopped_nodes()?;
    cluster.wait_until_ready().await
}

/// Returns the local and the remote port of each IPv4 connection of a process.
fn list_connection_ports(pid: u32) -> io::Result<Vec<(u16, u16)>> {
    let descriptors = std::fs::read_dir(format!("/proc/{pid}/fd"))?.flatten();
    let files: BTreeSet<_> = descriptors.filter_map(|entry| std::fs::read_link(entry.path()).ok()).collect();
    let parse_port = |address: &str| u16::from_str_radix(address.split_once(':')?.1, 16).ok();
    let parse_line = |line: &str| {
        let [_, local, remote, _, _, _, _, _, _, inode, ..] = line.split_whitespace().collect::<Vec<_>>()[..] else {
            return None;
        };
        let is_owned = files.contains(std::path::Path::new(&format!("socket:[{inode}]")));
        parse_port(local).zip(parse_port(remote)).filter(|_| is_owned)
    };
    Ok(std::fs::read_to_string(format!("/proc/{pid}/net/tcp"))?.lines().filter_map(parse_line).collect())
}

//! The latency floor of a step: three round trips and an fsync, with none of the engine's code.
//!
//! A message passes through three hops, which stand for the session's owner, the shard's leader and a follower. The last
//! hop writes it to disk before it replies. Hops are not authenticated, so use them on a private network.

use std::fs::File;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use rand::RngExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::load::{LatencyStats, LoadPlan, run_open_loop};

const MESSAGE_BYTES: usize = 1024;
const PROBES_PER_S: f64 = 25.0;
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_IN_FLIGHT_COUNT: u32 = 256;

#[derive(clap::Args)]
pub struct BaselineHopOptions {
    #[arg(long, value_name = "HOST:PORT")]
    listen: String,
    /// Relay each message to the hop at this address
    #[arg(long, value_name = "HOST:PORT", required_unless_present = "data_dir", conflicts_with = "data_dir")]
    next: Option<String>,
    /// Write each message to a temporary file in this directory, and fsync it
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
}

pub async fn run_baseline_hop(options: BaselineHopOptions) -> anyhow::Result<()> {
    let hop = match options.next {
        Some(address) => Hop::Relay(address),
        None => Hop::create_writer(&options.data_dir.context("--next or --data-dir is required")?)?,
    };
    hop.spawn(TcpListener::bind(&options.listen).with_context(|| format!("cannot use --listen {}", options.listen))?);
    std::future::pending().await
}

enum Hop {
    Relay(String),
    Writer(File),
}

impl Hop {
    fn create_writer(directory: &Path) -> anyhow::Result<Self> {
        let file = tempfile::tempfile_in(directory);
        Ok(Self::Writer(file.with_context(|| format!("cannot create a file in {}", directory.display()))?))
    }

    /// Serves each connection on a thread of its own, until the process exits.
    fn spawn(self, listener: TcpListener) {
        let hop = Arc::new(self);
        std::thread::spawn(move || {
            for connection in listener.incoming().flatten() {
                let hop = hop.clone();
                // An error closes the connection, which the probe counts as a failure.
                std::thread::spawn(move || hop.serve_connection(connection));
            }
        });
    }

    fn serve_connection(&self, connection: TcpStream) -> std::io::Result<()> {
        match self {
            Self::Relay(address) => {
                let mut next_connection = TcpStream::connect(address)?;
                next_connection.set_nodelay(true)?;
                answer_messages(connection, |message| {
                    next_connection.write_all(message).and_then(|()| next_connection.read_exact(message))
                })
            }
            Self::Writer(file) => {
                answer_messages(connection, |message| file.write_all_at(message, 0).and_then(|()| file.sync_data()))
            }
        }
    }
}

fn answer_messages(
    mut connection: TcpStream,
    mut handle_message: impl FnMut(&mut [u8]) -> std::io::Result<()>,
) -> std::io::Result<()> {
    connection.set_nodelay(true)?;
    let mut message = [0; MESSAGE_BYTES];
    loop {
        connection.read_exact(&mut message)?;
        handle_message(&mut message)?;
        connection.write_all(&message)?;
    }
}

/// Sends messages to the first hops of any number of chains.
#[derive(Clone, Default)]
pub struct BaselineProbe(Vec<Arc<Chain>>);

struct Chain {
    address: String,
    idle_connections: Mutex<Vec<tokio::net::TcpStream>>,
}

impl BaselineProbe {
    pub fn new(addresses: &[String]) -> Self {
        let create_chain = |address: &String| Chain { address: address.clone(), idle_connections: Mutex::default() };
        Self(addresses.iter().map(create_chain).map(Arc::new).collect())
    }

    /// Runs one chain in this process, on loopback, with its file in `directory`.
    pub fn start_local(directory: &Path) -> anyhow::Result<Self> {
        let spawn_hop = |hop: Hop| {
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
            let address = listener.local_addr()?.to_string();
            hop.spawn(listener);
            anyhow::Ok(address)
        };
        let follower_address = spawn_hop(Hop::create_writer(directory)?)?;
        let leader_address = spawn_hop(Hop::Relay(follower_address))?;
        Ok(Self::new(&[spawn_hop(Hop::Relay(leader_address))?]))
    }

    /// Returns `None` at once if the probe has no chain.
    pub async fn measure_latency(&self, duration: Duration) -> anyhow::Result<Option<LatencyStats>> {
        if self.0.is_empty() {
            return Ok(None);
        }
        let chains = self.0.clone();
        let plan = LoadPlan::new(PROBES_PER_S, duration, MAX_IN_FLIGHT_COUNT).without_progress();
        let [stats] = run_open_loop(plan, move |rng, _| {
            let (chain, byte) = (chains[rng.random_range(0..chains.len())].clone(), rng.random());
            (0, async move { matches!(tokio::time::timeout(PROBE_TIMEOUT, chain.send_message(byte)).await, Ok(Ok(()))) })
        })
        .await?;
        Ok(Some(stats))
    }
}

impl Chain {
    async fn send_message(&self, fill_byte: u8) -> anyhow::Result<()> {
        let idle_connection = self.idle_connections.lock().pop();
        let mut connection = match idle_connection {
            Some(connection) => connection,
            None => tokio::net::TcpStream::connect(&self.address).await?,
        };
        connection.set_nodelay(true)?;
        let (message, mut reply) = ([fill_byte; MESSAGE_BYTES], [0; MESSAGE_BYTES]);
        connection.write_all(&message).await?;
        connection.read_exact(&mut reply).await?;
        ensure!(reply == message, "the reply of {} differs from the message", self.address);
        self.idle_connections.lock().push(connection);
        Ok(())
    }
}

/// Describes `floor`, and the latency of `steps` as multiples of it.
pub fn format_baseline_comparison(floor: &LatencyStats, steps: &LatencyStats) -> String {
    let [p50, p99] = [0.5, 0.99].map(|quantile| floor.get_quantile_ms(quantile));
    let (p50_ratio, p99_ratio) = (steps.get_quantile_ms(0.5) / p50, steps.get_quantile_ms(0.99) / p99);
    format!("floor p50 {p50:.2} p99 {p99:.2} ms (steps take {p50_ratio:.2} and {p99_ratio:.2} times that)")
}

//! Picks a range of free loopback ports.
//!
//! The range lies below the kernel's ephemeral ports, so no outgoing connection takes the port of a node that is down.
//! A lock file per block keeps other local clusters out of it.

use std::fs::File;
use std::net::Ipv4Addr;
use std::ops::Range;

use anyhow::bail;
use tokio::net::TcpSocket;

const CANDIDATE_PORTS: Range<u16> = 10_000..32_000;
const BLOCK_SIZE: u16 = 50;
const MAX_ATTEMPT_COUNT: usize = 500;

/// Dropping it lets another cluster use the ports.
pub struct PortRange {
    pub first_port: u16,
    _block_locks: Vec<File>,
}

impl PortRange {
    /// Claims `port_count` free ports, starting at `preferred_port` if possible.
    pub fn claim_free(port_count: u16, preferred_port: Option<u16>) -> anyhow::Result<Self> {
        let pick_block = || rand::random_range(CANDIDATE_PORTS) / BLOCK_SIZE * BLOCK_SIZE;
        for first_port in preferred_port.into_iter().chain(std::iter::repeat_with(pick_block).take(MAX_ATTEMPT_COUNT)) {
            let ports = first_port..first_port.saturating_add(port_count);
            let block_locks = ports.clone().step_by(BLOCK_SIZE.into()).map(lock_block).collect::<Option<_>>();
            if let Some(_block_locks) = block_locks
                && ports.into_iter().all(is_port_free)
            {
                return Ok(Self { first_port, _block_locks });
            }
        }
        bail!("found no range of {port_count} free ports in {CANDIDATE_PORTS:?}")
    }

    pub fn new_fixed(first_port: u16) -> Self {
        Self { first_port, _block_locks: Vec::new() }
    }
}

/// The probe never listens. A child that another thread forks holds a copy of the socket until it calls `exec`, and a
/// listening copy would make the port appear to be in use.
pub fn is_port_free(port: u16) -> bool {
    let bind_socket = || {
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind((Ipv4Addr::LOCALHOST, port).into())
    };
    bind_socket().is_ok()
}

fn lock_block(first_port: u16) -> Option<File> {
    let path = std::env::temp_dir().join(format!("quirelog-ports-{first_port}.lock"));
    let file = File::create_new(&path).or_else(|_| File::open(&path)).ok()?;
    file.try_lock().ok().map(|()| file)
}

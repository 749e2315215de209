//! Prepares the process for thousands of connections.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// The table takes 8 bytes for each.
const TABLE_DESCRIPTOR_COUNT: u64 = 65_536;

/// Raises the usual soft limit of 1,024 descriptors, and grows the descriptor table. Linux doubles the table on
/// demand, and each time blocks every thread that opens or accepts a descriptor for an RCU grace period. In the burst
/// of connections after a failover, those were all the workers. A failure is only logged.
pub fn reserve_descriptors() {
    if let Err(error) = raise_limit_and_grow_table() {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

fn raise_limit_and_grow_table() -> std::io::Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let last_descriptor = maximum.unwrap_or(u64::MAX).min(TABLE_DESCRIPTOR_COUNT) - 1;
    // The table never shrinks, so the duplicate is closed at once.
    rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), last_descriptor as i32)?;
    Ok(())
}

/// The soft limit on open descriptors.
pub fn get_descriptor_limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

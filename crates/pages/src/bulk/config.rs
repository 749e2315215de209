//! Limits and timeouts of the bulk scheduler. journal/bulk-scheduler.md has the measurements behind the defaults.

use std::time::Duration;

use super::BulkGate;

#[derive(Clone, Debug)]
pub struct BulkConfig {
    pub gate: BulkGate,
    /// Limit on requests in flight. A quarter is set aside for maintenance.
    pub max_requests: u64,
    /// While bulk storage itself is slow, the limit on demand reads rises with its latency, up to this multiple.
    pub max_demand_limit_factor: u64,
    /// Limit on the payload bytes in flight, divided in the same way.
    pub max_bytes: u64,
    /// A larger object is uploaded in parts of this size. S3 requires at least 5 MiB.
    pub part_size_bytes: usize,
    /// An attempt that bulk storage answers with a request to slow down does not count, unless a staged commit of the
    /// session has made no progress for `demand_timeout`. Otherwise only the timeouts below end those.
    pub max_attempts: u32,
    /// Doubles after each failed attempt, up to `max_retry_delay`.
    pub first_retry_delay: Duration,
    pub max_retry_delay: Duration,
    /// How long a first attempt without payload may transfer nothing. It grows with the payload, up to the size of a socket's
    /// buffer, and doubles after each timeout.
    pub attempt_timeout: Duration,
    /// Limit on a demand read, including its time in the queue and all its attempts. Any operation fails if, after its
    /// first timeouts, bulk storage answers no probe for this long.
    pub demand_timeout: Duration,
    /// The same limit for read-ahead and prefetch.
    pub scan_timeout: Duration,
    /// The same limit for maintenance. It is long so that a slow upload finishes instead of restarting.
    pub maintenance_timeout: Duration,
    /// This share of the demand reads, the slowest, is sent a second time. 0 turns that off.
    pub hedged_read_share: f64,
}

impl Default for BulkConfig {
    fn default() -> Self {
        Self {
            gate: BulkGate::default(),
            max_requests: 256,
            max_demand_limit_factor: 4,
            max_bytes: 128 << 20,
            part_size_bytes: 5 << 20,
            max_attempts: 10,
            first_retry_delay: Duration::from_millis(20),
            max_retry_delay: Duration::from_secs(2),
            attempt_timeout: Duration::from_secs(4),
            demand_timeout: Duration::from_secs(15),
            scan_timeout: Duration::from_secs(60),
            maintenance_timeout: Duration::from_secs(600),
            hedged_read_share: 0.1,
        }
    }
}

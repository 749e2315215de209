//! The process's own CPU time and resident memory, under the names that Prometheus client libraries use.

use metrics::gauge;
use rustix::time::{ClockId, clock_gettime};

/// Resident memory comes from Linux's `/proc`, and is absent elsewhere.
pub fn record_resource_usage() {
    let cpu_time = clock_gettime(ClockId::ProcessCPUTime);
    // The recorder's counters are integers.
    gauge!("process_cpu_seconds_total").set(cpu_time.tv_sec as f64 + cpu_time.tv_nsec as f64 / 1e9);
    let statm = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
    if let Some(page_count) = statm.split(' ').nth(1).and_then(|field| field.parse::<f64>().ok()) {
        gauge!("process_resident_memory_bytes").set(page_count * rustix::param::page_size() as f64);
    }
}

//! Limits the snapshots that a partition receives: their number, their rate, and the disk space that they take. See
//! journal/repair-within-capacity.md.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use quirelog_protocol::disk_usage::DiskReport;

use super::config::{NodeConfig, TICK_MS, to_ticks};

/// More would only delay the first complete replica, and make their leaders retain more of their logs.
const MAX_DOWNLOAD_COUNT: usize = 2;
/// A snapshot leaves this much free for the node's other replicas, or an eighth of the data directory if that is more.
const MIN_RESERVE_BYTES: u64 = 256 << 20;
const RESERVE_DIVISOR: u64 = 8;
const WARNING_INTERVAL_TICKS: u64 = to_ticks(60_000);

#[derive(Default)]
pub struct SnapshotIntake {
    /// `None` until the first measurement.
    pub disk: Option<DiskReport>,
    /// The bytes that each download has yet to receive. One whose permit was dropped has ended.
    remaining_bytes: Vec<Arc<AtomicU64>>,
    /// Received beyond the rate.
    excess_bytes: u64,
    /// Until the next warning of a refusal.
    warning_delay_ticks: u64,
}

/// Held for as long as a download lasts.
pub struct DownloadPermit(Arc<AtomicU64>);

#[derive(Debug, PartialEq, Eq)]
pub enum Refusal {
    Busy,
    NoSpace,
}

impl SnapshotIntake {
    pub fn admit_download(&mut self, size_bytes: u64) -> Result<DownloadPermit, Refusal> {
        self.remaining_bytes.retain(|bytes| Arc::strong_count(bytes) > 1);
        let promised_bytes: u64 = self.remaining_bytes.iter().map(|bytes| bytes.load(Ordering::Relaxed)).sum();
        if !self.has_space(size_bytes) {
            if self.warning_delay_ticks == 0 {
                self.warning_delay_ticks = WARNING_INTERVAL_TICKS;
                let available_bytes = self.disk.as_ref().map(|disk| disk.available_bytes);
                tracing::warn!(
                    size_bytes,
                    available_bytes,
                    "a replica cannot catch up: the disk has no room for its snapshot"
                );
            }
            return Err(Refusal::NoSpace);
        }
        if self.remaining_bytes.len() >= MAX_DOWNLOAD_COUNT || !self.has_space(promised_bytes + size_bytes) {
            return Err(Refusal::Busy);
        }
        let remaining_bytes = Arc::new(AtomicU64::new(size_bytes));
        self.remaining_bytes.push(remaining_bytes.clone());
        Ok(DownloadPermit(remaining_bytes))
    }

    /// Whether the reserve remains after `size_bytes` more.
    pub fn has_space(&self, size_bytes: u64) -> bool {
        self.disk.as_ref().is_none_or(|disk| {
            let used_bytes = disk.capacity_bytes.saturating_sub(disk.available_bytes) + size_bytes;
            size_bytes + MIN_RESERVE_BYTES.max(used_bytes / RESERVE_DIVISOR) <= disk.available_bytes
        })
    }

    pub fn record_chunk(&mut self, DownloadPermit(remaining_bytes): &DownloadPermit, size_bytes: u64) {
        remaining_bytes.store(remaining_bytes.load(Ordering::Relaxed).saturating_sub(size_bytes), Ordering::Relaxed);
        self.excess_bytes += size_bytes;
    }

    pub fn may_request_chunk(&self, config: &NodeConfig) -> bool {
        self.excess_bytes < get_tick_bytes(config)
    }

    pub fn handle_tick(&mut self, config: &NodeConfig) {
        self.excess_bytes = self.excess_bytes.saturating_sub(get_tick_bytes(config));
        self.warning_delay_ticks = self.warning_delay_ticks.saturating_sub(1);
    }
}

fn get_tick_bytes(config: &NodeConfig) -> u64 {
    (config.snapshot_bytes_per_second / (1_000 / TICK_MS) / config.partitions.get_partition_count() as u64).max(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn downloads_are_admitted_while_their_number_and_their_remaining_bytes_fit() {
        const GIB: u64 = 1 << 30;
        let disk = DiskReport { available_bytes: 10 * GIB, capacity_bytes: 18 * GIB, ..DiskReport::default() };
        let mut intake = SnapshotIntake { disk: Some(disk), ..SnapshotIntake::default() };
        assert_eq!(intake.admit_download(8 * GIB + 8).err(), Some(Refusal::NoSpace));
        let first = intake.admit_download(5 * GIB).unwrap();
        assert_eq!(intake.admit_download(4 * GIB).err(), Some(Refusal::Busy));
        intake.record_chunk(&first, GIB);
        let _second = intake.admit_download(4 * GIB).unwrap();
        assert_eq!(intake.admit_download(0).err(), Some(Refusal::Busy));
        drop(first);
        intake.admit_download(4 * GIB).unwrap();
    }
}

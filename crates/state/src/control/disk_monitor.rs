//! Collects the store nodes' disk reports at the control group's leader, and proposes them when they have changed enough.

use std::collections::BTreeMap;

use quirelog_protocol::control::{ControlCommand, NodeId};
use quirelog_protocol::disk_usage::{DiskReport, DiskUsage};

use super::ControlMachine;

const PROPOSAL_INTERVAL_MS: u64 = 1_000;
/// A size is stored again once it has changed by this fraction and by `MIN_CHANGE_BYTES`.
const CHANGE_DIVISOR: u64 = 32;
const MIN_CHANGE_BYTES: u64 = 1 << 20;

#[derive(Default)]
pub struct DiskMonitor {
    /// Since the last proposal. A joining node reports before it is a member.
    reported: DiskUsage,
    next_proposal_ms: u64,
}

impl DiskMonitor {
    pub fn record_report(&mut self, node: NodeId, report: &DiskReport) {
        self.reported.capacity_bytes.insert(node, report.capacity_bytes);
        self.reported.hot_bytes.extend(&report.hot_bytes);
    }

    pub fn plan_update(&mut self, now_ms: u64, machine: &ControlMachine) -> Option<ControlCommand> {
        if now_ms < self.next_proposal_ms {
            return None;
        }
        self.next_proposal_ms = now_ms + PROPOSAL_INTERVAL_MS;
        let (reported, stored) = (std::mem::take(&mut self.reported), &machine.disk_usage);
        let has_changed = has_changed(&stored.capacity_bytes, &reported.capacity_bytes)
            || has_changed(&stored.hot_bytes, &reported.hot_bytes);
        has_changed.then_some(ControlCommand::RecordDiskUsage(reported))
    }
}

fn has_changed<Key: Ord>(stored: &BTreeMap<Key, u64>, reported: &BTreeMap<Key, u64>) -> bool {
    reported.iter().any(|(key, &size_bytes)| {
        stored.get(key).is_none_or(|old| old.abs_diff(size_bytes) > MIN_CHANGE_BYTES.max(old / CHANGE_DIVISOR))
    })
}

//! The last report of each shard's leader, from which the control group's leader answers requests for notices.

use std::collections::BTreeMap;

use quirelog_format::ShardId;
use quirelog_protocol::control::ServerId;
use quirelog_protocol::heartbeat::{NOTICE_VALIDITY_MS, ShardNotice, ShardReport};

#[derive(Default)]
pub struct ShardReports {
    /// Each with the time at which it expires.
    reports: BTreeMap<ShardId, (ShardReport, u64)>,
}

impl ShardReports {
    /// A deposed leader may still report. A restored shard has a lower term too, so an expired report yields to any.
    pub fn record_report(&mut self, now_ms: u64, report: ShardReport) {
        let is_newer =
            |(known, expires_at_ms): &(ShardReport, u64)| report.term >= known.term || now_ms >= *expires_at_ms;
        if self.reports.get(&report.shard).is_none_or(is_newer) {
            self.reports.insert(report.shard, (report, now_ms + NOTICE_VALIDITY_MS));
        }
    }

    pub fn list_notices(&self, now_ms: u64, server: ServerId) -> Vec<ShardNotice> {
        let valid_reports = self.reports.values().filter(|(_, expires_at_ms)| now_ms < *expires_at_ms);
        valid_reports.map(|(report, _)| report.create_notice(server)).collect()
    }
}

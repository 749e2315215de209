//! The buffer reports that one collection has received, and whether they hold every acknowledged record between them.

use std::collections::BTreeMap;

use quirelog_protocol::control::NodeId;
use quirelog_protocol::shard::{BufferId, Ensemble};
use serde::{Deserialize, Serialize};

use super::census::{Census, MemberStatus};

/// How much of its buffer a replica has reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportProgress {
    pub buffer: BufferId,
    /// The index of the last reported batch in the buffer's log, if more follow it.
    pub cursor: Option<u64>,
}

pub struct Coverage {
    ensemble: Option<Ensemble>,
    reports: BTreeMap<NodeId, ReportProgress>,
}

impl Coverage {
    pub fn new(ensemble: Option<Ensemble>) -> Self {
        Self { ensemble, reports: BTreeMap::new() }
    }

    /// Returns whether `progress` is new, and leaves more records to request.
    pub fn record_progress(&mut self, node: NodeId, progress: ReportProgress) -> bool {
        let is_stale = self.reports.get(&node).is_some_and(|known| {
            known.buffer == progress.buffer
                && progress.cursor.is_some_and(|cursor| known.cursor.is_none_or(|known| cursor <= known))
        });
        if is_stale || !self.needs_report(node) {
            return false;
        }
        self.reports.insert(node, progress);
        progress.cursor.is_some()
    }

    /// A node that has lost its buffer is asked again, because it may be restarted on its former disk.
    pub fn needs_report(&self, node: NodeId) -> bool {
        matches!(self.get_status(node), MemberStatus::Pending | MemberStatus::Lost)
    }

    pub fn get_progress(&self, node: NodeId) -> Option<ReportProgress> {
        self.reports.get(&node).copied()
    }

    pub fn get_member_buffer(&self, node: NodeId) -> Option<BufferId> {
        self.ensemble.as_ref()?.members.get(&node).copied()
    }

    /// The Raft log restores no buffered record, so a buffer stays lost after its replica has caught up.
    fn get_status(&self, node: NodeId) -> MemberStatus {
        let Some(ReportProgress { buffer, cursor: None }) = self.get_progress(node) else {
            return MemberStatus::Pending;
        };
        match self.get_member_buffer(node) {
            Some(member_buffer) if !member_buffer.has_same_lineage(buffer) => MemberStatus::Lost,
            Some(member_buffer) if member_buffer != buffer => MemberStatus::Unproven,
            _ => MemberStatus::Intact,
        }
    }

    fn list_members(&self) -> impl Iterator<Item = NodeId> {
        self.ensemble.iter().flat_map(|ensemble| ensemble.members.keys().copied())
    }

    fn take_census(&self, is_absent: impl Fn(NodeId) -> bool) -> Option<Census> {
        let statuses = self.list_members().map(|node| match self.get_status(node) {
            MemberStatus::Pending if is_absent(node) => MemberStatus::Absent,
            status => status,
        });
        Some(Census::new(self.ensemble.as_ref()?.vote_count, statuses))
    }

    pub fn is_complete(&self, is_absent: impl Fn(NodeId) -> bool) -> bool {
        self.take_census(is_absent).is_none_or(Census::covers_each_quorum)
    }

    fn has_lost_quorum(&self) -> bool {
        self.take_census(|_| false).is_some_and(Census::has_lost_quorum)
    }

    /// Tells the operator why the coverage is incomplete.
    pub fn explain_gap(&self) -> String {
        let cause = if self.has_lost_quorum() {
            "a quorum of the ensemble has lost data, so acknowledged steps may be missing; start a lost node on its \
             former disk if that exists, and if this remains, run recover-store"
        } else {
            "acknowledged steps may be only on a member that has not answered; if it is gone for good, start it with an \
             empty data directory"
        };
        let describe_member = |node: NodeId| {
            let description = match self.get_status(node) {
                MemberStatus::Pending | MemberStatus::Absent => "has not answered",
                MemberStatus::Intact => "has an intact commit buffer",
                MemberStatus::Unproven => "cannot prove that its commit buffer is current",
                MemberStatus::Lost => "has lost records of its commit buffer",
            };
            format!("node {} {description}", node.0)
        };
        [cause.to_owned()].into_iter().chain(self.list_members().map(describe_member)).collect::<Vec<_>>().join("; ")
    }
}

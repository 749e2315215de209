//! The buffer reports that one collection has received, and whether they hold every acknowledged record between them.

use std::collections::BTreeMap;

use quirelog_protocol::control::NodeId;
use quirelog_protocol::shard::{BufferId, Ensemble};
use serde::{Deserialize, Serialize};

/// How much of its buffer a replica has reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportProgress {
    pub buffer: BufferId,
    /// The index of the last reported batch in the buffer's log, if more follow it.
    pub cursor: Option<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum BufferStatus {
    Unreported,
    Intact,
    /// As after a reboot: the buffer may be an old copy, but nothing shows that.
    Unproven,
    /// The Raft log restores no buffered record, so this holds also after the replica has caught up.
    Lost,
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
        matches!(self.get_status(node), BufferStatus::Unreported | BufferStatus::Lost)
    }

    pub fn get_progress(&self, node: NodeId) -> Option<ReportProgress> {
        self.reports.get(&node).copied()
    }

    pub fn get_member_buffer(&self, node: NodeId) -> Option<BufferId> {
        self.ensemble.as_ref()?.members.get(&node).copied()
    }

    fn get_status(&self, node: NodeId) -> BufferStatus {
        let Some(ReportProgress { buffer, cursor: None }) = self.get_progress(node) else {
            return BufferStatus::Unreported;
        };
        match self.get_member_buffer(node) {
            Some(member_buffer) if !member_buffer.has_same_lineage(buffer) => BufferStatus::Lost,
            Some(member_buffer) if member_buffer != buffer => BufferStatus::Unproven,
            _ => BufferStatus::Intact,
        }
    }

    fn list_members(&self) -> impl Iterator<Item = NodeId> {
        self.ensemble.iter().flat_map(|ensemble| ensemble.members.keys().copied())
    }

    fn count_members(&self, status: BufferStatus) -> usize {
        self.list_members().filter(|&node| self.get_status(node) == status).count()
    }

    /// The intact buffers must intersect every quorum. Otherwise all members must have reported, and the lost ones must
    /// not be a quorum.
    pub fn is_complete(&self) -> bool {
        let Some(ensemble) = &self.ensemble else { return true };
        self.count_members(BufferStatus::Intact) + ensemble.get_quorum().vote_count > ensemble.members.len()
            || (self.count_members(BufferStatus::Unreported) == 0 && !self.has_lost_quorum())
    }

    fn has_lost_quorum(&self) -> bool {
        let lost_count = self.count_members(BufferStatus::Lost);
        self.ensemble.as_ref().is_some_and(|ensemble| lost_count >= ensemble.get_quorum().vote_count)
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
                BufferStatus::Unreported => "has not answered",
                BufferStatus::Intact => "has an intact commit buffer",
                BufferStatus::Unproven => "cannot prove that its commit buffer is current",
                BufferStatus::Lost => "has lost records of its commit buffer",
            };
            format!("node {} {description}", node.0)
        };
        [cause.to_owned()].into_iter().chain(self.list_members().map(describe_member)).collect::<Vec<_>>().join("; ")
    }
}

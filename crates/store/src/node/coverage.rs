//! The buffer reports that one collection has received, and whether they hold every acknowledged record between them.

use std::collections::BTreeMap;

use quirelog_protocol::control::NodeId;
use quirelog_protocol::shard::{BufferId, Ensemble, RecordId};
use serde::{Deserialize, Serialize};

/// How much of its buffer a replica has reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportProgress {
    pub buffer: BufferId,
    /// Whether there is evidence that the replica has lost records for which it may have voted.
    pub has_lost_records: bool,
    /// The last reported record, if more follow it.
    pub cursor: Option<RecordId>,
}

#[derive(Default)]
pub struct Coverage(BTreeMap<NodeId, ReportProgress>);

impl Coverage {
    /// Returns whether `progress` is new, and leaves more records to request.
    pub fn record_progress(&mut self, node: NodeId, progress: ReportProgress) -> bool {
        let is_stale = self.0.get(&node).is_some_and(|known| {
            known.buffer == progress.buffer
                && progress.cursor.is_some_and(|cursor| known.cursor.is_none_or(|known| cursor <= known))
        });
        if is_stale || !self.needs_report(node) {
            return false;
        }
        self.0.insert(node, progress);
        progress.cursor.is_some()
    }

    /// A node that has lost records is asked again, because it may be restarted on its current disk.
    pub fn needs_report(&self, node: NodeId) -> bool {
        self.find_complete_report(node).is_none_or(|report| report.has_lost_records)
    }

    pub fn get_progress(&self, node: NodeId) -> Option<ReportProgress> {
        self.0.get(&node).copied()
    }

    fn find_complete_report(&self, node: NodeId) -> Option<ReportProgress> {
        self.get_progress(node).filter(|progress| progress.cursor.is_none())
    }

    /// The buffers that are provably intact must intersect every quorum. Otherwise all members must have reported, and
    /// those with evidence of a loss must not be a quorum.
    pub fn covers_ensemble(&self, ensemble: &Ensemble) -> bool {
        let members = &ensemble.members;
        let is_intact = |&(&node, &id): &(&NodeId, &BufferId)| {
            self.find_complete_report(node).is_some_and(|found| found.buffer == id)
        };
        members.iter().filter(is_intact).count() + ensemble.get_quorum().vote_count > members.len()
            || (members.keys().all(|&node| self.find_complete_report(node).is_some())
                && !self.has_lost_quorum(ensemble))
    }

    fn has_lost_quorum(&self, ensemble: &Ensemble) -> bool {
        let is_lost = |&(&node, &id): &(&NodeId, &BufferId)| {
            self.get_progress(node).is_some_and(|report| report.has_lost_records && report.buffer != id)
        };
        ensemble.members.iter().filter(is_lost).count() >= ensemble.get_quorum().vote_count
    }

    /// Tells the operator why the reports do not cover `ensemble`.
    pub fn explain_gap(&self, ensemble: &Ensemble) -> String {
        let cause = if self.has_lost_quorum(ensemble) {
            "a quorum of the ensemble has lost data, so acknowledged steps may be missing; start a lost node on its \
             former disk if that exists, and if this remains, run recover-store"
        } else {
            "acknowledged steps may be only on a member that has not answered; if it is gone for good, start it with an \
             empty data directory"
        };
        let describe_member = |(&node, &id): (&NodeId, &BufferId)| {
            let description = match self.find_complete_report(node) {
                None => "has not answered",
                Some(report) if report.buffer == id => "has an intact commit buffer",
                Some(report) if report.has_lost_records => "has lost records of its commit buffer",
                Some(_) => "cannot prove that its commit buffer is current",
            };
            format!("node {} {description}", node.0)
        };
        [cause.to_owned()]
            .into_iter()
            .chain(ensemble.members.iter().map(describe_member))
            .collect::<Vec<_>>()
            .join("; ")
    }
}

//! Tells the operator why a replica has no leader, or why a leader cannot finish a collection.

use quirelog_protocol::control::NodeId;

use super::{Replica, RestrictionStatus};
use crate::node::config::to_ticks;
use crate::node::context::Context;
use crate::node::verification::{find_loss, find_newest_membership, has_lost_majority};

/// Longer than an election.
const FIRST_WARNING_TICKS: u64 = to_ticks(5_000);
const WARNING_INTERVAL_TICKS: u64 = to_ticks(60_000);

impl Replica {
    pub(super) fn explain_missing_leader(&self) -> Option<String> {
        if self.get_leader().is_some() {
            return None;
        }
        let reports = self.list_reports();
        let voters = &find_newest_membership(&reports)?.voters;
        let describe_voter = |voter: &NodeId| {
            let description = match reports.get(voter) {
                None => "has not answered".to_owned(),
                Some(report) => match (report.retained_position, report.has_state) {
                    (Some(position), _) => format!("cannot load its damaged replica, whose log ends at {position}"),
                    (None, false) => "has no replica".to_owned(),
                    (None, true) => format!("has a log that ends at {}", report.last_position),
                },
            };
            let loss = find_loss(*voter, &reports).map(|loss| format!(", and counts as lost because {loss}"));
            format!("node {} {description}{}", voter.0, loss.unwrap_or_default())
        };
        let cause = match self.get_vote_floor() {
            _ if has_lost_majority(&reports) => {
                "most voters have lost data, so acknowledged steps may be missing; restore a current disk, or run recover-store"
                    .to_owned()
            }
            None => "this replica votes only after more of the other voters have answered; if one is gone for good, start \
                     it with an empty data directory"
                .to_owned(),
            Some(_) if let Some(RestrictionStatus { partners, .. }) = self.get_restriction_status() => format!(
                "this replica forms a quorum only with {}; if that is gone for good, start it with an empty data directory",
                Vec::from_iter(partners.iter().map(|partner| format!("node {}", partner.0))).join(" and ")
            ),
            Some(floor) if !self.is_caught_up() => format!("this replica votes only for a log that reaches {floor}"),
            Some(_) => "no majority of the voters has voted for one of them".to_owned(),
        };
        Some([cause].into_iter().chain(voters.iter().map(describe_voter)).collect::<Vec<_>>().join("; "))
    }

    pub(super) fn list_awaited_nodes(&self, context: &Context) -> Vec<NodeId> {
        let is_waiting = self.get_leader().is_none() || self.explain_stalled_collection().is_some();
        let mut nodes = if is_waiting { self.get_reported_membership().voters.clone() } else { Vec::new() };
        // A restricted replica ignores the other voters until its partners have released it.
        let partners = self.get_restrictions().get_own().map(|restriction| &restriction.partners.nodes);
        nodes.retain(|node| {
            self.is_member_absent(context, *node) && partners.is_none_or(|partners| partners.contains(node))
        });
        nodes
    }

    pub(super) fn explain_stalled_collection(&self) -> Option<String> {
        let collector = &self.leadership.as_ref()?.collector;
        (collector.count_waited_ticks() >= FIRST_WARNING_TICKS).then(|| collector.explain_wait())?
    }

    /// Called on every tick.
    pub(super) fn warn_of_stalled_collection(&self) {
        let Some(leadership) = &self.leadership else { return };
        if leadership.collector.count_waited_ticks() % WARNING_INTERVAL_TICKS == FIRST_WARNING_TICKS {
            let (group, cause) = (self.group, self.explain_stalled_collection());
            tracing::error!(%group, cause, "the leader cannot collect the acknowledged commit records");
        }
    }

    /// Called on every tick.
    pub(super) fn warn_of_missing_leader(&mut self, context: &Context) {
        if self.get_leader().is_some() {
            self.leaderless_ticks = 0;
            return;
        }
        self.leaderless_ticks += 1;
        if self.leaderless_ticks % WARNING_INTERVAL_TICKS == FIRST_WARNING_TICKS
            && (self.get_newest_membership().contains(self.get_node())
                || context.get_placement(self.group).contains(&self.get_node()))
        {
            let (group, cause) = (self.group, self.explain_missing_leader());
            if has_lost_majority(&self.list_reports()) {
                tracing::error!(%group, cause, "the group refuses to elect a leader");
            } else {
                tracing::warn!(%group, cause, "the group has no leader");
            }
        }
    }
}

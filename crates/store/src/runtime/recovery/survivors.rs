//! Judges the answers of one round of requests to the other survivors. An error is what the node still waits for.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{bail, ensure};
use quirelog_protocol::control::NodeId;

use super::file::{RecoveryState, Stage};
use crate::node::recovery::{RecoveryPlan, SurvivorReports, list_known_nodes};

const REPEAT_ADVICE: &str = "stop the survivors, and run recover-store on each with the same options";

pub enum PeerStatus {
    Recovering(Box<RecoveryState>),
    Running { replica_count: u32 },
}

#[derive(Default)]
pub struct Answers {
    /// Those of the other nodes that are not lost, with their addresses.
    pub statuses: BTreeMap<NodeId, (String, PeerStatus)>,
    pub polled_addresses: BTreeSet<String>,
    /// The error of each address that gave no answer.
    pub errors: BTreeMap<String, String>,
}

impl Answers {
    pub fn list_states(&self) -> impl Iterator<Item = (NodeId, &RecoveryState)> {
        self.statuses.iter().filter_map(|(&node, (_, status))| match status {
            PeerStatus::Recovering(state) => Some((node, &**state)),
            PeerStatus::Running { .. } => None,
        })
    }

    /// Returns the reports of `node` and all other survivors. A node that is not lost might hold a newer replica, so each
    /// that a report or any survivor's `--peers` names must have answered.
    pub fn collect_reports(&self, node: NodeId, own: &RecoveryState) -> anyhow::Result<SurvivorReports> {
        let mut reports = SurvivorReports::from([(node, own.report.clone())]);
        for (&other, (_, status)) in &self.statuses {
            match status {
                PeerStatus::Recovering(state) => {
                    ensure!(
                        state.lost_nodes == own.lost_nodes,
                        "node {} has other lost nodes; {REPEAT_ADVICE}",
                        other.0
                    );
                    ensure!(
                        state.report.input.rehearsal_identity == own.report.input.rehearsal_identity,
                        "node {} has another --replace-original or --rehearsal-prefix; {REPEAT_ADVICE}",
                        other.0
                    );
                    let is_polled = state.addresses.is_subset(&self.polled_addresses);
                    ensure!(is_polled, "the peers of node {} have not been asked yet", other.0);
                    reports.insert(other, state.report.clone());
                }
                PeerStatus::Running { replica_count: 0 } => {}
                PeerStatus::Running { .. } => bail!("node {} runs without a forced recovery; {REPEAT_ADVICE}", other.0),
            }
        }
        let is_absent =
            |other: &NodeId| *other != node && !own.lost_nodes.contains(other) && !self.statuses.contains_key(other);
        if let Some(NodeId(id)) = list_known_nodes(&reports).into_iter().find(is_absent) {
            bail!("node {id} has not answered; start it and list it in --peers, or name it in --lost-nodes");
        }
        let stores = reports.values().flat_map(|report| &report.store_addresses);
        let lost_addresses: BTreeSet<_> =
            stores.filter(|(other, _)| own.lost_nodes.contains(other)).map(|(_, address)| address).collect();
        let states = || self.list_states().map(|(_, state)| state).chain([own]);
        let is_required =
            |address| !lost_addresses.contains(address) && states().any(|state| state.addresses.contains(address));
        if let Some((address, error)) = self.errors.iter().find(|(address, _)| is_required(*address)) {
            bail!("{address} has not answered ({error}); start its node, or remove it from every survivor's --peers");
        }
        Ok(reports)
    }

    /// Succeeds once no other survivor needs the replicas of `node`.
    pub fn check_completion(&self, node: NodeId, plan: &RecoveryPlan) -> anyhow::Result<()> {
        for other in plan.survivors.iter().filter(|&&other| other != node) {
            match self.statuses.get(other).map(|(_, status)| status) {
                // It started only after it had seen that all survivors had recovered.
                Some(PeerStatus::Running { .. }) => {}
                Some(PeerStatus::Recovering(state)) if matches!(state.stage, Stage::Recovered(_)) => {
                    ensure!(
                        state.stage == Stage::Recovered(plan.clone()),
                        "node {} has made another plan; {REPEAT_ADVICE}",
                        other.0
                    );
                }
                _ => bail!("node {} has not finished its part", other.0),
            }
        }
        Ok(())
    }
}

//! Decides, from what all survivors hold, which groups are recovered and on which node. Equal reports give an equal plan.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use quirelog_format::ClusterIdentity;
use quirelog_protocol::control::NodeId;
use serde::{Deserialize, Serialize};

use crate::node::record::{LogPosition, Membership};
use crate::storage::GroupId;

/// What the operator and the bucket have told `recover-store`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryInput {
    /// By `ShardId`: the generation in the marker. Another recovery of the same disks may have used it.
    pub used_generations: Vec<u64>,
    /// Replaces the cluster's identity, so that the recovered cluster cannot use the original's objects.
    pub rehearsal_identity: Option<ClusterIdentity>,
}

impl RecoveryInput {
    /// Every recovery of a shard has also recovered the control group, whose generation the marker lacks.
    fn get_used_generation(&self, group: GroupId) -> u64 {
        let generation = match group.to_shard() {
            Some(shard) => self.used_generations.get(usize::from(shard.0)),
            None => self.used_generations.iter().max(),
        };
        generation.copied().unwrap_or_default()
    }
}

/// What one survivor's disks hold.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SurvivorReport {
    pub replicas: BTreeMap<GroupId, SurvivingReplica>,
    /// Why each other replica cannot be loaded.
    pub load_errors: BTreeMap<GroupId, String>,
    /// The store nodes in the map of the control replica, if there is one.
    pub store_addresses: BTreeMap<NodeId, String>,
    /// 0 without a control replica.
    pub shard_count: u16,
    /// Whether the witness vouches for the log. `None` before the node's first start after `recover-store`.
    pub has_witness: Option<bool>,
    /// Those of the control replica.
    pub identity: Option<ClusterIdentity>,
    pub location_path: Option<String>,
    pub input: RecoveryInput,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SurvivingReplica {
    /// The last readable entry.
    pub last_position: LogPosition,
    pub generation: u64,
    /// Why later entries are unreadable.
    pub damage: Option<String>,
    pub(super) membership: Membership,
    /// Whether the log holds a membership change that `membership` does not reflect, or that a start would not apply.
    pub(super) has_unapplied_change: bool,
    /// Whether the replica may lack entries that it has acknowledged.
    pub(super) has_loss: bool,
    /// An unverified replica votes only after every other voter has answered.
    pub(super) is_verified: bool,
    /// The only voters with which the replica forms a quorum, if it is restricted.
    pub(super) partners: BTreeSet<NodeId>,
    /// Whether the shard was rolled back, or an earlier forced recovery has yet to take effect.
    pub(super) requires_recovery: bool,
    /// The applied position that a recovery on this node writes.
    pub(super) recovered_position: LogPosition,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryPlan {
    pub survivors: BTreeSet<NodeId>,
    pub groups: BTreeMap<GroupId, GroupPlan>,
    pub(super) rehearsal_identity: Option<ClusterIdentity>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupPlan {
    /// The only voter from now on.
    pub node: NodeId,
    pub(super) position: LogPosition,
    /// The new generation exceeds it.
    pub(super) used_generation: u64,
    /// The other survivors with a replica. They contribute their commit buffers, and then discard their replicas.
    pub other_holders: Vec<NodeId>,
}

pub type SurvivorReports = BTreeMap<NodeId, SurvivorReport>;

impl SurvivorReport {
    fn has_group(&self, group: GroupId) -> bool {
        self.replicas.contains_key(&group) || self.load_errors.contains_key(&group)
    }
}

impl SurvivingReplica {
    fn can_continue(&self, is_intact: impl Fn(NodeId) -> bool) -> bool {
        let voters = &self.membership.voters;
        let has_majority = voters.iter().filter(|&&voter| is_intact(voter)).count() > voters.len() / 2;
        // The change may take the majority away once it is applied.
        let is_stable = !self.has_unapplied_change || self.membership.list_nodes().all(&is_intact);
        // A sole voter has no peer that would notice that its disk is a backup.
        has_majority && is_stable && voters.len() > 1 && !self.requires_recovery
    }
}

/// Each group's replica with the most advanced log, which holds every committed entry that any survivor has.
fn find_newest_replicas(reports: &SurvivorReports) -> BTreeMap<GroupId, (NodeId, &SurvivingReplica)> {
    let mut replicas: Vec<_> = (reports.iter())
        .flat_map(|(&node, report)| report.replicas.iter().map(move |(&group, replica)| (group, (node, replica))))
        .collect();
    replicas.sort_by_key(|(_, (node, replica))| (replica.last_position, Reverse(*node)));
    let mut newest_replicas = BTreeMap::new();
    newest_replicas.extend(replicas);
    newest_replicas
}

/// The nodes that may hold a replica, according to the newest map and memberships in `reports`.
pub fn list_known_nodes(reports: &SurvivorReports) -> BTreeSet<NodeId> {
    let replicas = find_newest_replicas(reports);
    let stores = replicas.get(&GroupId::CONTROL).into_iter().flat_map(|(node, _)| reports[node].store_addresses.keys());
    replicas.values().flat_map(|(_, replica)| replica.membership.list_nodes()).chain(stores.copied()).collect()
}

impl RecoveryPlan {
    /// `reports` must include every survivor. Without `lost_nodes` the disks are restored backups, so every group is
    /// recovered. The control group always is, because its map may list the nodes of a cluster that still runs.
    pub fn create(reports: &SurvivorReports, lost_nodes: &[NodeId]) -> Self {
        let plan_group = |(group, (node, newest)): (GroupId, (NodeId, &SurvivingReplica))| {
            let has_all_voters = newest.membership.voters.iter().all(|voter| reports.contains_key(voter));
            let is_intact = |voter| {
                let Some(report) = reports.get(&voter) else { return false };
                report.replicas.get(&group).is_some_and(|replica| {
                    // Without a witness the disk may be a copy, which must not continue the generation of its original.
                    let is_current = !replica.has_loss && report.has_witness != Some(false);
                    let has_partners = replica.partners.iter().all(|partner| reports.contains_key(partner));
                    is_current && (has_all_voters || (replica.is_verified && has_partners))
                })
            };
            let holders = reports.iter().filter(|(other, report)| **other != node && report.has_group(group));
            let other_holders = holders.map(|(&other, _)| other).collect();
            let used_generation =
                reports.values().map(|report| report.input.get_used_generation(group)).fold(0, u64::max);
            (lost_nodes.is_empty() || group == GroupId::CONTROL || !newest.can_continue(is_intact)).then_some((
                group,
                GroupPlan { node, position: newest.recovered_position, used_generation, other_holders },
            ))
        };
        let groups = find_newest_replicas(reports).into_iter().filter_map(plan_group).collect();
        let rehearsal_identity = reports.values().find_map(|report| report.input.rehearsal_identity);
        Self { survivors: reports.keys().copied().collect(), groups, rehearsal_identity }
    }

    pub fn list_groups_of(&self, node: NodeId) -> impl Iterator<Item = (GroupId, &GroupPlan)> {
        self.groups.iter().filter(move |(_, plan)| plan.node == node).map(|(&group, plan)| (group, plan))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHARD: GroupId = GroupId(1);

    fn create_report(index: u64, voters: &[u64], learners: &[u64]) -> SurvivorReport {
        let [voters, learners] = [voters, learners].map(|ids| ids.iter().copied().map(NodeId).collect());
        let replica = SurvivingReplica {
            last_position: LogPosition { term: 2, index },
            generation: 0,
            damage: None,
            membership: Membership { index: 1, voters, learners },
            has_unapplied_change: false,
            has_loss: false,
            is_verified: true,
            partners: BTreeSet::new(),
            requires_recovery: false,
            recovered_position: LogPosition::default(),
        };
        SurvivorReport { replicas: [(SHARD, replica)].into(), ..SurvivorReport::default() }
    }

    /// Returns which of the survivors 1 and 4 recovers the group after the loss of the nodes 2 and 3.
    fn find_recovering_node(first: SurvivorReport, fourth: SurvivorReport) -> Option<u64> {
        let plan = RecoveryPlan::create(&[(NodeId(1), first), (NodeId(4), fourth)].into(), &[NodeId(2), NodeId(3)]);
        plan.groups.get(&SHARD).map(|group| group.node.0)
    }

    #[test]
    fn learner_and_half_of_four_voters_are_no_majority() {
        assert_eq!(
            find_recovering_node(create_report(9, &[1, 2, 3], &[4]), create_report(8, &[1, 2, 3], &[4])),
            Some(1)
        );
        assert_eq!(
            find_recovering_node(create_report(8, &[1, 2, 3], &[4]), create_report(9, &[1, 2, 3], &[4])),
            Some(4)
        );
        assert_eq!(
            find_recovering_node(create_report(9, &[1, 2, 3, 4], &[]), create_report(9, &[1, 2, 3, 4], &[])),
            Some(1)
        );
    }

    #[test]
    fn group_with_a_surviving_majority_is_unchanged_although_a_stale_copy_has_none() {
        assert_eq!(find_recovering_node(create_report(3, &[1, 2, 3], &[]), create_report(9, &[1, 2, 4], &[])), None);
    }

    #[test]
    fn majority_that_would_wait_for_a_lost_voter_is_recovered() {
        let create_intact_report = || create_report(9, &[1, 2, 4], &[]);
        let change_replica = |change: fn(&mut SurvivingReplica)| {
            let mut report = create_intact_report();
            report.replicas.values_mut().for_each(change);
            find_recovering_node(create_intact_report(), report)
        };
        assert_eq!(change_replica(|replica| replica.is_verified = false), Some(1));
        assert_eq!(change_replica(|replica| replica.partners = [NodeId(2)].into()), Some(1));
        assert_eq!(change_replica(|replica| replica.partners = [NodeId(1)].into()), None);
        let rebooted_report = SurvivorReport { has_witness: Some(false), ..create_intact_report() };
        assert_eq!(find_recovering_node(create_intact_report(), rebooted_report), Some(1));
        let mut unverified_report = create_report(9, &[1, 4], &[]);
        unverified_report.replicas.values_mut().for_each(|replica| replica.is_verified = false);
        assert_eq!(find_recovering_node(unverified_report.clone(), unverified_report), None);
    }

    #[test]
    fn disks_without_a_witness_are_recovered_although_no_voter_is_lost() {
        let report = SurvivorReport { has_witness: Some(false), ..create_report(9, &[1, 4], &[]) };
        assert_eq!(find_recovering_node(report.clone(), report), Some(1));
    }

    #[test]
    fn unapplied_promotion_of_a_lost_node_ends_the_majority() {
        let mut report = create_report(9, &[1, 2, 4], &[3]);
        report.replicas.values_mut().for_each(|replica| replica.has_unapplied_change = true);
        assert_eq!(find_recovering_node(report.clone(), report), Some(1));
    }
}

//! Assigns the groups of one store process to its partitions.
//!
//! Placement gives a node shards whose ids have a common stride, such as 0, 4, 8 and 12, so the remainder of the id would
//! put them all into one partition. Nothing stored or sent depends on the assignment.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::RwLock;

use crate::storage::GroupId;

/// Clones share the assignments, which never change.
#[derive(Clone, Debug)]
pub struct PartitionTable {
    partition_count: usize,
    shard_partitions: Arc<RwLock<BTreeMap<GroupId, usize>>>,
}

impl PartitionTable {
    pub fn new(partition_count: usize) -> Self {
        Self { partition_count, shard_partitions: Arc::default() }
    }

    pub fn get_partition_count(&self) -> usize {
        self.partition_count
    }

    /// Partition 0 runs the control group, and answers for the shards that have no replica here.
    pub fn get_partition(&self, group: GroupId) -> usize {
        self.shard_partitions.read().get(&group).copied().unwrap_or(0)
    }

    /// As `get_partition`, for an input that may create the replica of `group`. Shards take the partitions in turn.
    pub fn assign_partition(&self, group: GroupId) -> usize {
        if self.partition_count == 1 || group == GroupId::CONTROL {
            return 0;
        }
        let partition = self.shard_partitions.read().get(&group).copied();
        partition.unwrap_or_else(|| {
            let mut shard_partitions = self.shard_partitions.write();
            let next_partition = (shard_partitions.len() + 1) % self.partition_count;
            *shard_partitions.entry(group).or_insert(next_partition)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shards_of_any_stride_are_spread_evenly_and_keep_their_partitions() {
        for (partition_count, stride) in (1..=4).flat_map(|count| (1..=8).map(move |stride| (count, stride))) {
            let table = PartitionTable::new(partition_count);
            let groups: Vec<_> = (0..12).map(|index| GroupId(1 + index * stride)).collect();
            assert!(groups.iter().all(|&group| table.get_partition(group) == 0));
            assert_eq!(table.assign_partition(GroupId::CONTROL), 0);
            let partitions: Vec<_> = groups.iter().map(|&group| table.assign_partition(group)).collect();
            for partition in 0..partition_count {
                assert_eq!(partitions.iter().filter(|&&assigned| assigned == partition).count(), 12 / partition_count);
            }
            let clone = table.clone();
            for (&group, &partition) in groups.iter().zip(&partitions).rev() {
                assert_eq!((clone.assign_partition(group), clone.get_partition(group)), (partition, partition));
            }
        }
    }
}

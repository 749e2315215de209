//! Detects a diverged replica even if it never leads, from samples of each store node's status and stored state.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use bytes::Bytes;
use quirelog_protocol::shard::ShardUsage;
use quirelog_state::{MemoryStorage, ShardMachine};
use quirelog_store::memory::{DiskImage, MemoryMap};
use quirelog_store::node::{APPLIED_RECORD_KEY, NodeStatus};
use quirelog_store::storage::{AppliedView, GroupId};
use xxhash_rust::xxh3::xxh3_64;

use crate::Check;
use crate::environment::{Host, World};

#[derive(Default)]
pub struct ReplicaChecker {
    /// The first sample at each applied index.
    usages: BTreeMap<(GroupId, u64), ShardUsage>,
    /// The first hash of the stored state with each applied record, which holds its log position.
    state_hashes: BTreeMap<(GroupId, Bytes), (Host, u64)>,
    /// The applied record of each replica's last hash.
    hashed_records: BTreeMap<(Host, GroupId), Bytes>,
}

/// `None` if a value is damaged.
fn compute_state_hash(group: GroupId, map: &MemoryMap) -> Option<u64> {
    let pairs = map.scan(&[], None, usize::MAX).ok()?;
    if group == GroupId::CONTROL {
        return Some(xxh3_64(&pairs.into_iter().flat_map(|(key, value)| [key, value]).collect::<Vec<_>>().concat()));
    }
    let storage = MemoryStorage(pairs.into_iter().map(|(key, value)| (key.into(), value)).collect());
    Some(ShardMachine::load(&storage).expect("a stored state without damage loads")?.compute_state_hash())
}

impl ReplicaChecker {
    pub fn check_status(&mut self, world: &World, status: NodeStatus) {
        for replica in status.replicas {
            if let Some(detail) = replica.divergence {
                world.record_violation(Check::ReplicaAgreement, detail);
            }
            let (group, index, Some(usage)) = (replica.group, replica.applied_index, replica.usage) else { continue };
            let expected = *self.usages.entry((group, index)).or_insert(usage);
            if usage != expected {
                let detail = format!("{group} has {usage:?} at index {index}, expected {expected:?}");
                world.record_violation(Check::ReplicaAgreement, detail);
            }
        }
    }

    /// Hashes each state that `host` has flushed since the last call.
    pub fn check_disk(&mut self, world: &World, host: Host, image: &DiskImage) {
        for (&group, map) in &image.maps {
            let Ok(Some(record)) = map.get(&APPLIED_RECORD_KEY) else { continue };
            if self.hashed_records.insert((host, group), record.clone()).as_ref() == Some(&record) {
                continue;
            }
            let Some(hash) = compute_state_hash(group, map) else { continue };
            match self.state_hashes.entry((group, record)) {
                Entry::Vacant(entry) => drop(entry.insert((host, hash))),
                Entry::Occupied(entry) if entry.get().1 == hash => world.count_event("replicas.equal_hashes"),
                Entry::Occupied(entry) => {
                    let ((_, record), (other_host, _)) = (entry.key(), entry.get());
                    let detail = format!("{host:?} and {other_host:?} store different states of {group} at {record:?}");
                    world.record_violation(Check::ReplicaAgreement, detail);
                }
            }
        }
    }
}

//! The difference between two versions of the cluster map.
//!
//! A whole map has every slot and every serving process, and every serving process watches it. Without updates, the
//! control group's leader would send bytes in proportion to the square of the cluster's size on each change.

use quirelog_format::SlotId;
use serde::{Deserialize, Serialize};

use crate::control::{ClusterMap, ServerId, ServerInfo, ServerProfile, SlotAssignment};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapUpdate {
    pub base_version: u64,
    pub version: u64,
    /// `None` removes the process.
    servers: Vec<(ServerId, Option<ServerInfo>)>,
    /// Of the added processes.
    profiles: Vec<(ServerId, ServerProfile)>,
    slots: Vec<(SlotId, SlotAssignment)>,
}

impl MapUpdate {
    /// Returns `None` if the maps differ in more than their serving processes and slots.
    pub fn compute(base: &ClusterMap, map: &ClusterMap) -> Option<Self> {
        let removed_servers = base.servers.keys().filter(|id| !map.servers.contains_key(id)).map(|&id| (id, None));
        let changed_servers = map.servers.iter().filter(|&(id, info)| base.servers.get(id) != Some(info));
        let new_profiles = map.server_profiles.iter().filter(|(id, _)| !base.server_profiles.contains_key(id));
        let slots = (0..).map(SlotId).zip(base.slots.iter().zip(&map.slots));
        let update = Self {
            base_version: base.version,
            version: map.version,
            servers: removed_servers.chain(changed_servers.map(|(&id, info)| (id, Some(info.clone())))).collect(),
            profiles: new_profiles.map(|(&id, profile)| (id, profile.clone())).collect(),
            slots: slots.filter(|(_, (old, new))| old != new).map(|(slot, (_, &new))| (slot, new)).collect(),
        };
        (update.apply(base.clone()).as_ref() == Some(map)).then_some(update)
    }

    /// Returns `None` if this is not an update of `map`.
    pub fn apply(&self, mut map: ClusterMap) -> Option<ClusterMap> {
        if map.version != self.base_version {
            return None;
        }
        map.version = self.version;
        for (id, info) in &self.servers {
            match info {
                Some(info) => map.servers.insert(*id, info.clone()),
                None => map.servers.remove(id),
            };
        }
        map.server_profiles.retain(|id, _| map.servers.contains_key(id));
        map.server_profiles.extend(self.profiles.iter().cloned());
        for &(slot, assignment) in &self.slots {
            *map.slots.get_mut(usize::from(slot.0))? = assignment;
        }
        Some(map)
    }

    pub fn count_changes(&self) -> usize {
        self.servers.len() + self.slots.len()
    }
}

//! The recent changes of the cluster map, from which the control group's leader answers map watches.

use std::collections::VecDeque;
use std::sync::Arc;

use quirelog_format::SLOT_COUNT;
use quirelog_protocol::control::{ClusterMap, ControlReply, MapUpdate};

use super::restart::MIN_SKIPPED_VERSION_COUNT;

/// Beyond this, updates are no smaller than the map.
const MAX_CHANGE_COUNT: usize = SLOT_COUNT as usize / 2;

#[derive(Default)]
pub struct MapHistory {
    newest_map: Option<Arc<ClusterMap>>,
    /// Consecutive, and ending at `newest_map`.
    updates: VecDeque<Arc<MapUpdate>>,
}

impl MapHistory {
    pub fn record_map(&mut self, map: &Arc<ClusterMap>) {
        let Some(base) = self.newest_map.replace(map.clone()).filter(|base| base.version != map.version) else {
            return;
        };
        // A watcher's map from before a skip may be a lost one with the same version.
        match MapUpdate::compute(&base, map).filter(|_| map.version - base.version < MIN_SKIPPED_VERSION_COUNT / 2) {
            Some(update) => self.updates.push_back(Arc::new(update)),
            None => self.updates.clear(),
        }
        let get_cost = |update: &Arc<MapUpdate>| update.count_changes().max(1);
        let mut change_count: usize = self.updates.iter().map(get_cost).sum();
        while let Some(update) = self.updates.pop_front_if(|_| change_count > MAX_CHANGE_COUNT) {
            change_count -= get_cost(&update);
        }
    }

    /// Returns the reply that takes a watcher from `known_version` to `map`.
    pub fn build_reply(&mut self, map: &Arc<ClusterMap>, known_version: u64) -> ControlReply {
        if map.version <= known_version {
            return ControlReply::Done;
        }
        self.record_map(map);
        match self.updates.binary_search_by_key(&known_version, |update| update.base_version) {
            Ok(first_index) => ControlReply::MapUpdates(self.updates.range(first_index..).cloned().collect()),
            Err(_) => ControlReply::Map(map.clone()),
        }
    }
}

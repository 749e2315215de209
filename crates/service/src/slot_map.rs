//! The slot map, by which clients send each request straight to its session's owner.

use std::collections::BTreeMap;

use quirelog_api::cluster::{SlotMap, SlotMapOptions};

use crate::service::SessionService;

impl SessionService {
    /// Every grant allows it.
    pub fn get_slot_map(&self, options: &SlotMapOptions) -> SlotMap {
        let map = &self.engine.membership.get_routes().map;
        let owners = (options.known_version < Some(map.version)).then(|| {
            let indexes: BTreeMap<_, _> = map.servers.keys().zip(0..).collect();
            map.slots.iter().map(|slot| indexes.get(&slot.server?).copied()).collect()
        });
        let urls = map.servers.values().map(|info| info.url.clone()).collect();
        SlotMap { map_version: map.version, urls, owners, sequences: self.engine.membership.list_known_sequences() }
    }
}

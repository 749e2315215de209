//! What a shard's leader reports to the control group, so that serving processes need not poll it.

use std::collections::BTreeMap;

use quirelog_format::SlotId;
use quirelog_protocol::control::ClusterMap;
use quirelog_protocol::heartbeat::ShardReport;
use quirelog_protocol::shard::ShardSequence;

use super::ShardMachine;

impl ShardMachine {
    /// Returns `None` if the shard was rolled back. Every process then polls it, and finds that out.
    pub fn create_report(&self, term: u64, map: &ClusterMap) -> Option<ShardReport> {
        self.require_current_history().ok()?;
        let mut due_times_ms = BTreeMap::new();
        for (slot, due_at_ms) in self.iterate_due_slots() {
            if let Some(server) = map.slots[usize::from(slot.0)].server {
                let earliest_ms = due_times_ms.entry(server).or_insert(due_at_ms);
                *earliest_ms = due_at_ms.min(*earliest_ms);
            }
        }
        let (shard, sequence) = (self.header.shard, ShardSequence(self.header.last_sequence));
        Some(ShardReport { shard, term, sequence, map_version: map.version, due_times_ms })
    }

    /// Covers every session that `Query::ListDue` can list. Maintenance is due at time 0.
    fn iterate_due_slots(&self) -> impl Iterator<Item = (SlotId, u64)> {
        let can_wake = !self.is_restoring() && !self.are_workflows_paused();
        let waking_slots = self.index.iterate_earliest_wake_times().take_while(move |_| can_wake);
        let maintained_slots =
            self.iterate_maintenance_due().map(|(slot, _)| slot).chain(self.iterate_returning_slots());
        waking_slots.chain(maintained_slots.map(|slot| (slot, 0)))
    }
}

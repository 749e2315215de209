//! The hot bytes that pins keep, by who holds the pins.
//!
//! Bytes that only the backup keeps take room that nothing else uses, like its queue. They count against no limit or
//! threshold, and the recording stops once they no longer fit in the budget.

use std::collections::BTreeSet;

use super::ShardMachine;
use super::archive::CROWDED_PIN_COUNT;
use super::packs::PackState;
use super::replay::Rule;
use super::session::SessionRecord;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PinnedBytes {
    /// Named by a snapshot, an export or a clone.
    pub by_clients: u64,
    /// The part of `by_clients` that the current state does not name.
    pub retained_by_clients: u64,
    /// Freed if the recording stops.
    pub backup_only: u64,
    /// The queued images of a session with over `CROWDED_PIN_COUNT` pins.
    pub crowded_image_count: usize,
}

impl PinnedBytes {
    /// Updates a sum in which `old` is replaced with `new`.
    pub fn replace_term(&mut self, old: Self, new: Self) {
        self.by_clients = self.by_clients + new.by_clients - old.by_clients;
        self.retained_by_clients = self.retained_by_clients + new.retained_by_clients - old.retained_by_clients;
        self.backup_only = self.backup_only + new.backup_only - old.backup_only;
        self.crowded_image_count = self.crowded_image_count + new.crowded_image_count - old.crowded_image_count;
    }
}

impl SessionRecord {
    /// Call it after everything that nothing names has been freed. A commit does not change the result.
    pub fn count_pinned_bytes(&self) -> PinnedBytes {
        let mut bytes = PinnedBytes::default();
        if self.pins.is_empty() {
            return bytes;
        }
        if self.pins.len() > CROWDED_PIN_COUNT {
            bytes.crowded_image_count = self.pins.values().filter(|pin| pin.is_image()).count();
        }
        let client_pins = || self.iterate_client_pins().map(|(_, pin)| pin);
        let client_pack_ids: BTreeSet<_> =
            client_pins().flat_map(|pin| &pin.manifest.packs).map(|info| info.id).collect();
        for (id, pack) in &self.packs {
            if client_pack_ids.contains(id) {
                bytes.by_clients += pack.get_hot_bytes();
                bytes.retained_by_clients += if pack.state == PackState::Published { 0 } else { pack.get_hot_bytes() };
            } else if pack.state == PackState::Unlinked {
                bytes.backup_only += pack.get_hot_bytes();
            }
        }
        let client_ranges = || client_pins().map(|pin| pin.get_tail_range());
        let tail_bytes = self.tail.sum_range_charges([self.get_tail_range()]);
        let tail_and_client_bytes = self.tail.sum_range_charges(client_ranges().chain([self.get_tail_range()]));
        bytes.by_clients += self.tail.sum_range_charges(client_ranges());
        bytes.retained_by_clients += tail_and_client_bytes - tail_bytes;
        bytes.backup_only += self.tail.sum_charges(|_| true) - tail_and_client_bytes;
        bytes
    }
}

impl ShardMachine {
    pub(super) fn are_backup_bytes_exempt(&self) -> bool {
        self.follows_rule(Rule::ExemptBackupBytes)
    }

    pub(super) fn get_exempt_bytes(&self, pinned: PinnedBytes) -> u64 {
        if self.are_backup_bytes_exempt() { pinned.backup_only } else { 0 }
    }

    /// The stored bytes that count against the limits and thresholds.
    pub(super) fn get_charged_bytes(&self) -> u64 {
        self.index.hot_bytes - self.get_exempt_bytes(self.index.pinned_bytes)
    }
}

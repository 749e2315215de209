//! The snapshots of recent requests, so that all copies of a request get the same one.

use std::collections::BTreeSet;

use quirelog_format::PinId;
use quirelog_protocol::shard::ShardSequence;

use super::hashed_map::HashedMap;
use super::keys;
use super::snapshots::SnapshotClaim;
use crate::storage::{StateStorage, StateWrite, StorageError, decode_value, encode_value};

const MAX_CLAIM_COUNT: usize = 1 << 14;

#[derive(Debug, Default, PartialEq, Eq)]
pub struct ClaimTable {
    /// Only the claim with the lowest pin is ever removed.
    pub claims: HashedMap<PinId, SnapshotClaim>,
    pub changed_pins: BTreeSet<PinId>,
    pins_by_hash: BTreeSet<(u64, PinId)>,
}

impl ClaimTable {
    pub fn list_claims(&self, request_hash: u64) -> impl Iterator<Item = SnapshotClaim> {
        let entries = self.pins_by_hash.range((request_hash, PinId(0))..=(request_hash, PinId(u64::MAX)));
        entries.map(|(_, pin)| self.claims[pin])
    }

    /// Whether no claim has been removed whose pin was created after `sequence`.
    pub fn is_complete_after(&self, sequence: ShardSequence) -> bool {
        self.claims.len() < MAX_CLAIM_COUNT || self.claims.keys().next().is_some_and(|pin| pin.sequence() <= sequence.0)
    }

    pub fn insert(&mut self, claim: SnapshotClaim) {
        self.claims.insert(claim.pin, claim);
        self.pins_by_hash.insert((claim.request_hash, claim.pin));
        self.changed_pins.insert(claim.pin);
        if self.claims.len() > MAX_CLAIM_COUNT
            && let Some((pin, removed)) = self.claims.pop_first()
        {
            self.pins_by_hash.remove(&(removed.request_hash, pin));
            self.changed_pins.insert(pin);
        }
    }

    pub fn mark_released(&mut self, pin: PinId) {
        if let Some(claim) = self.claims.get_mut(&pin) {
            claim.is_released = true;
            self.changed_pins.insert(pin);
        }
    }

    pub fn flush(&mut self) -> Vec<StateWrite> {
        let encode_claim = |pin| match self.claims.get(&pin) {
            Some(claim) => encode_value(keys::get_claim_key(pin), claim),
            None => (keys::get_claim_key(pin), None),
        };
        std::mem::take(&mut self.changed_pins).into_iter().map(encode_claim).collect()
    }

    pub fn load(storage: &dyn StateStorage) -> Result<Self, StorageError> {
        let mut table = Self::default();
        storage.scan_prefix(keys::CLAIM_PREFIX, &mut |key, value| {
            decode_value(key, value).map(|claim| table.insert(claim))
        })?;
        table.changed_pins.clear();
        Ok(table)
    }
}

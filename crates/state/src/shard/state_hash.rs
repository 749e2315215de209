//! A hash by which replicas are compared, and the record of a difference.
//!
//! The stored bytes of replicas differ, because each one flushes at its own times, so the hash covers the state in memory.
//! A collection that can grow with the sessions must be a `HashedMap`, so that idle sessions cost nothing.

use quirelog_protocol::shard::{ComparisonCommand, Reply, StateHashes};

use super::ShardMachine;
use super::hashed_map::hash_value;
use super::session::SessionRecord;

impl SessionRecord {
    pub(super) fn compute_hash(&self) -> u64 {
        hash_value(&(self, self.tail.get_entries()))
    }
}

impl ShardMachine {
    /// Equal on replicas that have applied the same commands. Records and blobs count only by their checksums.
    pub fn compute_state_hash(&mut self) -> u64 {
        let Self {
            header,
            protocol_version,
            last_retention_change,
            uids_kept_in_bulk,
            snapshot_claims,
            location_fence,
            history,
            direct_commits,
            sessions,
            slot_versions,
            removed_epochs,
            tombstones,
            delete_times,
            deleted_keys,
            refusals,
            claim_table,
            garbage,
            archive,
            divergence,
            missing_keys: _,
            uids_by_id: _,
            uids_by_pack: _,
            uids_by_pin: _,
            index: _,
            unflushed: _,
        } = self;
        hash_value(&(
            (header, protocol_version, last_retention_change, snapshot_claims, location_fence, history),
            (direct_commits, slot_versions, removed_epochs, divergence),
            [
                sessions.compute_hash(),
                uids_kept_in_bulk.compute_hash(),
                tombstones.compute_hash(),
                delete_times.times.compute_hash(),
                deleted_keys.records.compute_hash(),
                refusals.times_ms.compute_hash(),
                claim_table.claims.compute_hash(),
                garbage.compute_hash(),
                archive.compute_hash(),
            ],
        ))
    }

    /// The hashes that differed. Empty unless the shard is stopped for that.
    pub fn get_divergence(&self) -> &StateHashes {
        &self.divergence
    }

    pub(super) fn set_divergence(&mut self, hashes: StateHashes) {
        self.unflushed.has_divergence |= self.divergence != hashes;
        self.divergence = hashes;
    }

    pub(super) fn apply_comparison_command(&mut self, command: ComparisonCommand) -> Reply {
        match command {
            ComparisonCommand::ComputeHash => {
                self.normalize_released_state();
                Reply::StateHash(self.compute_state_hash())
            }
            ComparisonCommand::SetDivergence(hashes) => {
                self.set_divergence(hashes);
                Reply::Done
            }
        }
    }
}

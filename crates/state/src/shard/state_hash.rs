//! A hash by which replicas are compared, and the record of a difference.
//!
//! The stored bytes of replicas differ, because each one flushes at its own times, so the hash covers the state in memory.
//! A collection that can grow with the sessions must be a `HashedMap`, so that idle sessions cost nothing.

use quirelog_format::{DatabaseState, WorkflowSummary};
use quirelog_protocol::shard::{ComparisonCommand, Reply, StateHashes};

use super::ShardMachine;
use super::hashed_map::{hash_value, hash_words};
use super::session::SessionRecord;

impl SessionRecord {
    /// A sum, so that a commit changes it in constant time. Otherwise a comparison would visit every active session, and
    /// all replicas would stop voting at the same moment.
    pub(super) fn compute_hash(&self) -> u64 {
        let Self {
            id,
            uid,
            epoch,
            owner,
            state: _,
            summary: _,
            manifest,
            packs,
            pins,
            ended_epochs,
            is_deleted,
            last_write_sequence,
            tail,
            bytes: _,
        } = self;
        hash_value(&(id, uid, epoch, owner, manifest, packs, pins, ended_epochs, is_deleted, last_write_sequence))
            .wrapping_add(self.compute_last_state_hash())
            .wrapping_add(tail.compute_hash(*uid))
    }

    /// The term of `compute_hash` that a commit replaces.
    pub(super) fn compute_last_state_hash(&self) -> u64 {
        let DatabaseState { lsn, page_size, page_count, checksum } = self.state;
        let WorkflowSummary { wake_at_ms, paused_count, failed_count, listing } = self.summary;
        hash_words([
            self.uid.0,
            lsn.0,
            page_size.into(),
            page_count.into(),
            checksum.0,
            wake_at_ms.is_some().into(),
            wake_at_ms.unwrap_or(0),
            paused_count.into(),
            failed_count.into(),
            // Without a database, it depends on which release stored the session.
            if lsn.0 > 0 { u64::from(listing.revision) << 32 | u64::from(listing.short_run_names) } else { 0 },
        ])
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

#[cfg(test)]
mod tests {
    use quirelog_format::{Checksum, CommitRecord, Lsn, SessionId, ShardId};
    use quirelog_protocol::control::{ClusterSettings, ServerId};
    use quirelog_protocol::shard::{Command, OpenRequest};

    use super::super::hashed_map::MAX_CHANGED_ENTRY_COUNT;
    use super::*;
    use crate::{Answer, MemoryStorage, MemoryStore};

    #[test]
    fn comparison_hashes_a_bounded_number_of_the_sessions_that_opened_and_committed() {
        let settings = ClusterSettings { shard_count: 1, ..MemoryStore::DEFAULT_SETTINGS };
        let (mut machine, mut records) = (ShardMachine::create(ShardId(0), settings), Vec::new());
        for index in 0..10 * MAX_CHANGED_ENTRY_COUNT {
            let (session, server) = (SessionId::new(&format!("ledger-{index}")).unwrap(), ServerId(1));
            let request = OpenRequest { session, server, assignment_version: 1, create: true, preload_bytes: 0 };
            let Ok(Answer::Ready(Reply::Opened { epoch, image })) = machine.apply(Command::Open(request)) else {
                panic!("cannot open session {index}")
            };
            let (previous_checksum, state, summary) = Default::default();
            records.push(CommitRecord { uid: image.uid, epoch, previous_checksum, state, summary, deltas: "a".into() });
        }
        for lsn in 1..=3 {
            for record in &mut records {
                record.previous_checksum = record.state.checksum;
                record.state = DatabaseState { lsn: Lsn(lsn), page_size: 4096, page_count: 1, checksum: Checksum(lsn) };
                record.summary.wake_at_ms = Some(lsn);
                assert!(machine.apply(Command::Commit(record.clone())).is_ok());
            }
        }
        assert!(machine.sessions.count_changed_entries() <= MAX_CHANGED_ENTRY_COUNT);
        let mut storage = MemoryStorage::default();
        storage.write_changes(machine.flush());
        assert_eq!(machine.compute_state_hash(), ShardMachine::load(&storage).unwrap().unwrap().compute_state_hash());
    }
}

//! A hash by which replicas are compared. Their stored bytes differ, because each one flushes at its own times.

use std::collections::BTreeMap;

use quirelog_protocol::version::BASE_VERSION;
use xxhash_rust::xxh3::xxh3_64;

use super::ShardMachine;
use crate::storage::serialize_value;

impl ShardMachine {
    /// Equal on replicas that have applied the same commands. Records and blobs count only by their checksums.
    pub fn compute_state_hash(&self) -> u64 {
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
            deleted_keys,
            refusals,
            claim_table,
            garbage,
            archive,
            missing_keys: _,
            uids_by_id: _,
            uids_by_pack: _,
            uids_by_pin: _,
            index: _,
            unflushed: _,
        } = self;
        let sessions: BTreeMap<_, _> =
            sessions.iter().map(|(uid, session)| (uid, (session, session.tail.get_entries()))).collect();
        let base_hash = xxh3_64(&serialize_value(&(
            header,
            history,
            direct_commits,
            sessions,
            slot_versions,
            removed_epochs,
            tombstones,
            garbage,
            (&archive.state, &archive.retained_packs),
        )));
        // Replicas of the previous release compute the same hash, so state that it lacks is hashed only below.
        if *protocol_version == BASE_VERSION {
            return base_hash;
        }
        let hash = xxh3_64(&serialize_value(&(
            base_hash,
            (&archive.erasure, &archive.extension),
            protocol_version,
            last_retention_change,
            &deleted_keys.records,
            uids_kept_in_bulk,
            snapshot_claims,
            location_fence,
        )));
        // A hash from before these existed must still match.
        if refusals.times_ms.is_empty() && claim_table.claims.is_empty() {
            hash
        } else {
            xxh3_64(&serialize_value(&(hash, &refusals.times_ms, &claim_table.claims)))
        }
    }
}

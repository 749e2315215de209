//! Manifest edits. An edit is validated in full, then charged, then applied.

use std::collections::BTreeSet;

use bytes::Bytes;
use quirelog_faults::{Defect, has_defect};
use quirelog_format::{DatabaseState, Lsn, Manifest, PackId, PackInfo, Tier};
use quirelog_protocol::shard::{Edit, EditKind, MAX_BLOB_BYTES, NewPack, Rejection};
use xxhash_rust::xxh3::xxh3_64;

use super::budget::Purpose;
use super::commit::validate_next_state;
use super::merge_order::validate_merge_order;
use super::offload::validate_tier_change;
use super::packs::{PackState, report_not_reserved};
use super::session::SessionRecord;
use super::{ShardMachine, ensure_valid};
use crate::storage::serialize_value;

impl ShardMachine {
    pub(super) fn edit_manifest(&mut self, mut edit: Edit) -> Result<Manifest, Rejection> {
        if has_defect(Defect::NoEpochCheckOnPublish)
            && let Some(session) = self.sessions.get(&edit.ownership.uid)
            && session.epoch != edit.ownership.epoch
            && session.owner.is_some()
        {
            return Ok(self.apply_edit(edit, 0));
        }
        let session = self.find_owned_session(edit.ownership)?;
        edit.remove.sort_unstable();
        let edit_hash = hash_edit(&edit);
        let manifest = &session.manifest;
        if session.owner.is_some_and(|owner| owner.last_edit_hash == Some(edit_hash)) {
            return Ok(manifest.clone());
        }
        ensure_valid!(
            edit.manifest_version == manifest.version,
            "manifest_version is {}, expected {}",
            edit.manifest_version,
            manifest.version
        );
        validate_state(session, &edit.kind)?;
        validate_removed_packs(manifest, &edit)?;
        let added_bytes = validate_added_packs(session, &edit.add)? + validate_tier_change(manifest, &edit)?;
        validate_coverage(manifest, &edit)?;
        self.check_edit_capacity(session, &edit, added_bytes)?;
        let (uid, tail_bytes) = (session.uid, session.bytes.tail);
        // A restore from an image that precedes an offload would bring its hot bytes back.
        let needs_image = matches!(edit.kind, EditKind::Commit { .. } | EditKind::Offload(_));
        let checkpointed_page_count = count_checkpointed_pages(&edit);
        let manifest = self.apply_edit(edit, edit_hash);
        self.record_edit(uid, needs_image, tail_bytes - self.sessions[&uid].bytes.tail, checkpointed_page_count);
        Ok(manifest)
    }

    /// Charges the edit its net growth: its new blobs, less the records that it frees.
    fn check_edit_capacity(&self, session: &SessionRecord, edit: &Edit, added_bytes: u64) -> Result<(), Rejection> {
        let state = get_edited_state(&session.manifest, &edit.kind);
        let charged_pins =
            session.iterate_effective_pins().filter(|pin| !(pin.is_image() && self.are_backup_bytes_exempt()));
        let kept_ranges = charged_pins.map(|pin| pin.get_tail_range()).chain([state.lsn.next()..=Lsn(u64::MAX)]);
        let freed_bytes = session.tail.sum_charges(|_| true) - session.tail.sum_range_charges(kept_ranges);
        let removed_bytes: u64 = edit.remove.iter().map(|id| session.packs[id].get_hot_bytes()).sum();
        let growth_bytes = added_bytes.saturating_sub(freed_bytes);

        let budget = &self.header.budget;
        let is_bulk_only = edit.add.iter().all(|pack| split_new_pack(pack).0.tier.has_object());
        let is_commit = matches!(edit.kind, EditKind::Commit { .. });
        let purpose = match growth_bytes <= removed_bytes {
            true if is_bulk_only => Purpose::Promotion,
            true => Purpose::Shrink,
            // A compaction, or a promotion of pinned records, adds a few index bytes that must not block it.
            false if is_bulk_only && !is_commit => Purpose::Shrink,
            false => Purpose::Growth(budget.get_class(&state)),
        };
        budget.check_capacity(self.get_charged_bytes(), purpose, growth_bytes)
    }

    fn apply_edit(&mut self, edit: Edit, edit_hash: u64) -> Manifest {
        self.update_session(edit.ownership.uid, |machine, session| {
            let added: Vec<PackInfo> = edit.add.into_iter().map(|pack| machine.publish_pack(session, pack)).collect();
            for id in &edit.remove {
                session.packs.entry(*id).and_modify(|pack| pack.state = PackState::Held);
            }

            machine.change_tiers(session, &edit.kind);
            let manifest = &mut session.manifest;
            let removed_ids: BTreeSet<_> = edit.remove.iter().collect();
            let is_removed = |info: &PackInfo| removed_ids.contains(&info.id);
            let insert_index = match edit.kind {
                EditKind::Merge => manifest.packs.iter().rposition(is_removed),
                _ => None,
            };
            let insert_index = insert_index.unwrap_or(manifest.packs.len());
            manifest.packs.splice(insert_index..insert_index, added);
            manifest.packs.retain(|info| !is_removed(info));
            manifest.state = get_edited_state(manifest, &edit.kind);
            manifest.version += 1;
            if let EditKind::Commit { state, summary, .. } = edit.kind {
                session.state = state;
                session.summary = summary;
            }
            if let Some(owner) = &mut session.owner {
                owner.last_edit_hash = Some(edit_hash);
            }
            manifest.clone()
        })
    }

    fn publish_pack(&mut self, session: &mut SessionRecord, pack: NewPack) -> PackInfo {
        let (info, blob) = match pack {
            NewPack::Inline { info, blob } => (PackInfo { id: self.allocate_pack(session), ..info }, Some(blob)),
            NewPack::Reserved { info, blob } => (info, blob),
        };
        if let Some(blob) = blob {
            self.store_blob(session, info.id, blob);
        }
        session.packs.entry(info.id).and_modify(|pack| {
            pack.state = PackState::Published;
            pack.object_size_bytes = info.tier.has_object().then_some(info.size_bytes);
        });
        info
    }
}

pub(super) fn split_new_pack(pack: &NewPack) -> (&PackInfo, Option<&Bytes>) {
    match pack {
        NewPack::Inline { info, blob } => (info, Some(blob)),
        NewPack::Reserved { info, blob } => (info, blob.as_ref()),
    }
}

/// An upper bound on the pages that the records which `edit` drops have changed.
fn count_checkpointed_pages(edit: &Edit) -> u64 {
    let added = edit.add.iter().filter(|_| matches!(edit.kind, EditKind::Checkpoint(_)));
    added
        .map(|pack| split_new_pack(pack).0)
        .filter(|info| !info.is_warm_set)
        .map(|info| u64::from(info.page_count))
        .sum()
}

/// Each `PackInfo` holds a hash of its pack, so the blobs need not be hashed.
fn hash_edit(edit: &Edit) -> u64 {
    let added: Vec<&PackInfo> = edit.add.iter().map(|pack| split_new_pack(pack).0).collect();
    xxh3_64(&serialize_value(&(edit.manifest_version, &edit.kind, &edit.remove, added)))
}

fn get_edited_state(manifest: &Manifest, kind: &EditKind) -> DatabaseState {
    match kind {
        EditKind::Checkpoint(state) | EditKind::Offload(state) | EditKind::Commit { state, .. } => *state,
        EditKind::Merge | EditKind::RestoreIndex { .. } => manifest.state,
    }
}

fn validate_state(session: &SessionRecord, kind: &EditKind) -> Result<(), Rejection> {
    match kind {
        EditKind::Offload(state) if *state == session.manifest.state => {}
        EditKind::Checkpoint(state) | EditKind::Offload(state) => {
            if state.lsn > session.state.lsn {
                return Err(Rejection::OutOfOrder { expected_lsn: session.state.lsn.next() });
            }
            let is_accepted = state.lsn > session.manifest.state.lsn
                && state.page_size == session.state.page_size
                && session.tail.matches_state(state) == Some(true);
            ensure_valid!(is_accepted, "checkpoint state {state:?} matches no record of the tail");
        }
        EditKind::Commit { base, state, .. } => {
            if base.lsn > session.state.lsn {
                return Err(Rejection::OutOfOrder { expected_lsn: session.state.lsn.next() });
            }
            ensure_valid!(*base == session.state, "base is {base:?}, expected {:?}", session.state);
            // A restored session starts after the LSNs in its journal.
            let previous_lsn = if base.lsn == Lsn(0) { Lsn(state.lsn.0.saturating_sub(1)) } else { base.lsn };
            validate_next_state(&DatabaseState { lsn: previous_lsn, ..*base }, state)?;
        }
        EditKind::Merge | EditKind::RestoreIndex { .. } => {}
    }
    Ok(())
}

/// `edit.remove` is sorted.
fn validate_removed_packs(manifest: &Manifest, edit: &Edit) -> Result<(), Rejection> {
    let is_removed = |info: &PackInfo| edit.remove.binary_search(&info.id).is_ok();
    ensure_valid!(
        manifest.packs.iter().filter(|info| is_removed(info)).count() == edit.remove.len(),
        "removed packs {:?} are not distinct packs of the manifest",
        edit.remove
    );
    if edit.kind != EditKind::Merge || edit.add.is_empty() {
        return Ok(());
    }
    let Some(newest_index) = manifest.packs.iter().rposition(is_removed) else {
        return Err(Rejection::Invalid("a merge that adds packs must remove at least one".into()));
    };
    let outputs: Vec<_> = edit.add.iter().map(|pack| split_new_pack(pack).0).collect();
    validate_merge_order(&manifest.packs[..=newest_index], is_removed, &outputs)
}

/// Returns the size of the blobs that are not stored yet.
fn validate_added_packs(session: &SessionRecord, packs: &[NewPack]) -> Result<u64, Rejection> {
    let mut reserved_ids: BTreeSet<PackId> = BTreeSet::new();
    let mut added_bytes = 0;
    for pack in packs {
        let (info, blob) = split_new_pack(pack);
        let staged_bytes = if let NewPack::Inline { .. } = pack {
            ensure_valid!(info.tier == Tier::Hot, "a bulk pack needs a reservation");
            None
        } else {
            let reserved_pack = session.packs.get(&info.id).filter(|pack| pack.state == PackState::Reserved);
            ensure_valid!(reserved_ids.insert(info.id), "pack {} is added twice", info.id);
            reserved_pack.ok_or_else(|| report_not_reserved(info.id))?.blob_size_bytes.map(u64::from)
        };
        let blob_bytes = staged_bytes.or(blob.map(|blob| blob.len() as u64));
        let expected_bytes = info.hot_size_bytes();
        ensure_valid!(
            blob_bytes == Some(expected_bytes),
            "blob of pack {} has size {blob_bytes:?}, expected {expected_bytes} bytes",
            info.id
        );
        added_bytes += expected_bytes - staged_bytes.unwrap_or(0);
    }
    ensure_valid!(added_bytes <= MAX_BLOB_BYTES as u64, "blobs of {added_bytes} bytes exceed {MAX_BLOB_BYTES} bytes");
    Ok(added_bytes)
}

/// The shard sees only page ranges, so this catches a dropped pack, not a dropped page.
fn validate_coverage(manifest: &Manifest, edit: &Edit) -> Result<(), Rejection> {
    let kept_packs = manifest.packs.iter().filter(|info| edit.remove.binary_search(&info.id).is_err());
    let packs = kept_packs.chain(edit.add.iter().map(|pack| split_new_pack(pack).0));
    let mut ranges: Vec<(u32, u32)> = packs.map(|info| (info.first_page.0, info.last_page.0)).collect();
    ranges.sort_unstable();
    let mut covered_count = 0;
    for (first_page, last_page) in ranges {
        if first_page.saturating_sub(1) <= covered_count {
            covered_count = covered_count.max(last_page);
        }
    }
    let page_count = get_edited_state(manifest, &edit.kind).page_count;
    ensure_valid!(covered_count >= page_count, "no pack holds page {} of {page_count}", covered_count + 1);
    Ok(())
}

//! Reserving, staging and publishing packs. This is the only code that changes a session's manifest.
//!
//! One edit per session is in flight. If its outcome stays unknown, the session is lost, because the owner could no
//! longer tell which packs are live.

use std::sync::Arc;

use quirelog_format::{Manifest, PackId, PackInfo, Tier};
use quirelog_protocol::shard::{Command, Edit, EditKind, NewPack, Reply};
use rustc_hash::FxHashMap;
use tokio::sync::MutexGuard;

use super::{BuiltPack, dispatch_jobs};
use crate::error::expect_reply;
use crate::pack_references::PackReference;
use crate::session::{PageSession, State};
use crate::view::{Retention, Snapshot};
use crate::{CommitError, Error, Result};

/// Times that an edit is submitted, each with the store's own resends, before the owner gives up.
const MAX_ATTEMPT_COUNT: usize = 3;

/// Blobs of up to this fraction of the largest hot pack, together, travel in the edit.
const INLINE_DIVISOR: usize = 32;

/// Loses the session if the future that sent an edit is dropped before it has the reply.
struct EditInFlight<'a>(&'a PageSession);

impl Drop for EditInFlight<'_> {
    fn drop(&mut self) {
        self.0.mark_lost(Error::StoreUnavailable("manifest edit was cancelled in flight".into()), None);
    }
}

async fn reserve_packs(session: &PageSession, count: usize) -> Result<Vec<Arc<PackReference>>> {
    let (ownership, releaser) = (session.ownership, &session.services.releaser);
    let reply = session.submit_command(Command::Reserve { ownership, count: count as u32 }).await?;
    expect_reply!(Reply::Reserved(ids) = reply);
    Ok(ids.into_iter().map(|id| releaser.create_hold(ownership, id, false)).collect())
}

pub(crate) async fn reserve_pack(session: &PageSession) -> Result<Arc<PackReference>> {
    expect_reply!(Some(hold) = reserve_packs(session, 1).await?.pop());
    Ok(hold)
}

/// Stores the pack's hot blob ahead of the edit.
pub(crate) async fn stage_pack(session: &PageSession, pack: &mut BuiltPack) -> Result<()> {
    let id = match &pack.hold {
        Some(hold) => hold.id,
        None => pack.hold.insert(reserve_pack(session).await?).id,
    };
    session.submit_command(Command::Stage { ownership: session.ownership, pack: id, blob: pack.blob.clone() }).await?;
    pack.is_staged = true;
    Ok(())
}

/// The packs that an edit removes.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Removal<'a> {
    Packs(&'a [PackId]),
    /// The edit commits a state that does not follow from the current one. It loses the session before any view has that
    /// state, because the layers above cache what they have read in this epoch.
    WholeDatabase,
}

/// A failure is `NotCommitted` if the edit was never sent.
pub(crate) async fn publish_edit(
    session: &Arc<PageSession>,
    kind: EditKind,
    remove: &[PackId],
    packs: &mut [BuiltPack],
) -> Result<(), CommitError> {
    publish_with_removal(session, kind, Removal::Packs(remove), packs).await
}

pub(crate) async fn publish_with_removal(
    session: &Arc<PageSession>,
    kind: EditKind,
    removal: Removal<'_>,
    packs: &mut [BuiltPack],
) -> Result<(), CommitError> {
    let add = prepare_packs(session, packs).await.map_err(CommitError::not_committed)?;
    let edit_guard = session.edit_lock.lock().await;
    let is_commit = matches!(kind, EditKind::Commit { .. });
    let (manifest_version, remove) = {
        let mut state = session.state.lock();
        state.check_not_lost().map_err(CommitError::not_committed)?;
        if let EditKind::Commit { base, .. } = kind {
            if state.current != base || state.manifest.state != base {
                return Err(CommitError::not_committed(Error::StaleView));
            }
            state.is_publishing_commit = true;
        }
        // A staged commit has added packs that the offload's input lacks.
        if matches!(kind, EditKind::Offload(offloaded) if offloaded.lsn < state.manifest.state.lsn) {
            return Err(CommitError::not_committed(Error::StaleView));
        }
        let remove = match removal {
            Removal::Packs(ids) => ids.to_vec(),
            Removal::WholeDatabase => state.manifest.packs.iter().map(|info| info.id).collect(),
        };
        (state.manifest.version, remove)
    };
    let edit = Edit { ownership: session.ownership, manifest_version, kind, remove, add };
    let in_flight = EditInFlight(session);
    let reply = send_edit(session, &edit).await;
    std::mem::forget(in_flight);
    let result = reply.and_then(|manifest| install_manifest(session, &edit_guard, &edit, removal, manifest, packs));
    result.map_err(|error| {
        // A late copy of a refused edit may still be accepted. That is harmless unless it commits: the contents
        // are the same, and the next edit or reload finds the other version and ends the epoch.
        if error == Error::Fenced {
            metrics::counter!("quirelog_fenced_edits_total").increment(1);
        }
        if error != Error::HotTierFull || is_commit {
            session.mark_lost(error.clone(), None);
        }
        CommitError::unknown(error)
    })
}

/// Stages all but a few kilobytes of blobs, one at a time. An edit shares its connection with commits, and a staged
/// blob does not.
async fn stage_packs(session: &PageSession, packs: &mut [BuiltPack]) -> Result<()> {
    let config = &session.services.config;
    let mut unstaged: Vec<_> = packs.iter_mut().filter(|pack| !pack.is_staged).collect();
    let mut inline_bytes: usize = unstaged.iter().map(|pack| pack.blob.len()).sum();
    if inline_bytes <= config.get_max_hot_pack_bytes() / INLINE_DIVISOR {
        return Ok(());
    }
    let unreserved: Vec<_> = unstaged.iter_mut().filter(|pack| pack.hold.is_none()).collect();
    if !unreserved.is_empty() {
        for (hold, pack) in reserve_packs(session, unreserved.len()).await?.into_iter().zip(unreserved) {
            pack.hold = Some(hold);
        }
    }
    for pack in unstaged {
        match stage_pack(session, pack).await {
            // A staged blob needs room of its own, but one in the edit can use the room that the edit frees.
            Err(Error::HotTierFull) if inline_bytes <= config.max_blob_bytes => break,
            result => result?,
        }
        inline_bytes -= pack.blob.len();
    }
    Ok(())
}

async fn prepare_packs(session: &PageSession, packs: &mut [BuiltPack]) -> Result<Vec<NewPack>> {
    stage_packs(session, packs).await?;
    let mut add = Vec::with_capacity(packs.len());
    for pack in packs {
        let (info, blob) = (pack.info.clone(), pack.blob.clone());
        add.push(match &pack.hold {
            None => NewPack::Inline { info, blob },
            Some(hold) => {
                NewPack::Reserved { info: PackInfo { id: hold.id, ..info }, blob: (!pack.is_staged).then_some(blob) }
            }
        });
    }
    Ok(add)
}

async fn send_edit(session: &PageSession, edit: &Edit) -> Result<Manifest> {
    let mut attempt_count = 0;
    loop {
        attempt_count += 1;
        match session.submit_command(Command::Edit(edit.clone())).await {
            Err(Error::StoreUnavailable(_)) if attempt_count < MAX_ATTEMPT_COUNT => {}
            reply => {
                expect_reply!(Reply::Edited(manifest) = reply?);
                return Ok(*manifest);
            }
        }
    }
}

fn install_manifest(
    session: &Arc<PageSession>,
    _edit_guard: &MutexGuard<'_, ()>,
    edit: &Edit,
    removal: Removal<'_>,
    manifest: Manifest,
    packs: &mut [BuiltPack],
) -> Result<()> {
    let (old_retention, old_packs) = {
        let state = session.state.lock();
        (state.retention.clone(), state.snapshot.as_ref().map(|snapshot| snapshot.packs.clone()))
    };
    let Retention::Owner { holds: old_holds, .. } = &*old_retention else { unreachable!("a session has no pin") };
    let mut added_packs = packs.iter_mut();
    let (mut holds, mut blobs) = (Vec::new(), Vec::new());
    let old_holds: FxHashMap<_, _> = old_holds.iter().map(|hold| (hold.id, hold)).collect();
    for info in &manifest.packs {
        if let Some(&hold) = old_holds.get(&info.id) {
            holds.push(hold.clone());
            continue;
        }
        let pack = added_packs.next().filter(|pack| pack.info.index_hash == info.index_hash);
        let pack = pack.ok_or_else(|| Error::Internal(format!("edited manifest has unknown pack {}", info.id)))?;
        let hold = pack.hold.take();
        let hold = hold.unwrap_or_else(|| session.services.releaser.create_hold(session.ownership, info.id, true));
        hold.set_in_manifest(true);
        holds.push(hold);
        blobs.push((info.id, pack.blob.clone()));
        session.services.pack_store.cache_pages(info, pack.cached_pages.drain(..));
    }
    edit.remove.iter().filter_map(|id| old_holds.get(id)).for_each(|hold| hold.set_in_manifest(false));
    let retention = Arc::new(Retention::Owner { session: Arc::downgrade(session), holds });
    let pack_set = old_packs.map(|packs| packs.with_manifest(manifest.clone(), &blobs));

    let (mut wakers, ends_epoch) = (Vec::new(), removal == Removal::WholeDatabase);
    let mut state = session.state.lock();
    if let EditKind::Commit { state: committed, summary, .. } = edit.kind {
        (state.current, state.summary, state.is_publishing_commit) = (committed, summary, ends_epoch);
        state.pipeline.acknowledge(committed.lsn, &mut wakers);
    }
    let old_snapshot = state.snapshot.take();
    state.snapshot = old_snapshot.as_ref().zip(pack_set).map(|(snapshot, packs)| {
        let tail = match edit.kind {
            EditKind::Merge | EditKind::RestoreIndex { .. } => snapshot.tail.clone(),
            _ => snapshot.tail.retain_pages_after(manifest.state.lsn),
        };
        Arc::new(Snapshot { uid: snapshot.uid, state: state.current, tail, packs, retention: retention.clone() })
    });
    state.retention = retention;
    state.manifest = manifest;
    note_new_packs(&mut state, packs);
    session.update_memory_charge(&mut state);
    if !ends_epoch {
        dispatch_jobs(session, &mut state);
    }
    let last_lsn = state.current.lsn;
    drop(state);
    if ends_epoch {
        session.mark_lost(Error::Fenced, Some(last_lsn));
    }
    wakers.into_iter().for_each(std::task::Waker::wake);
    Ok(())
}

/// Finding live pages reads every index of a tier, so it is done only after an edit that may call for a merge.
fn note_new_packs(state: &mut State, added_packs: &[BuiltPack]) {
    let has_added = |tier| added_packs.iter().any(|pack| pack.info.tier == tier && !pack.info.is_warm_set);
    let has_shrunk = state.get_bulk_page_percent() > 200;
    if has_added(Tier::Hot) {
        state.maintenance.set_merge_check(Tier::Hot, true);
    }
    if has_added(Tier::Bulk) || has_shrunk {
        state.maintenance.set_merge_check(Tier::Bulk, true);
    }
}

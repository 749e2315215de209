//! Epochs: opening, closing and deleting sessions, and fencing former owners.
//!
//! The shard remembers the LSNs that each recently ended epoch accepted, so a fenced owner learns exactly which of its
//! records are durable.

use std::collections::VecDeque;

use quirelog_format::{
    DatabaseState, Epoch, Lsn, Manifest, SessionId, SessionUid, WorkflowSummary, get_generation,
    skip_to_next_generation,
};
use quirelog_protocol::shard::{OpenRequest, Ownership, Rejection, ShardSequence};
use serde::{Deserialize, Serialize};

use super::ensemble::Ending;
use super::packs::PackState;
use super::read::ImageReply;
use super::session::{Owner, SessionRecord};
use super::{Answer, ShardMachine, ensure_valid};

const ENDED_EPOCHS_PER_SESSION: usize = 4;
const ENDED_EPOCHS_OF_REMOVED_SESSIONS: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EndedEpoch {
    /// Unique in the shard.
    epoch: Epoch,
    /// The epoch accepted the LSNs above `base_lsn` up to `last_lsn`.
    pub base_lsn: Lsn,
    pub last_lsn: Lsn,
    is_ended_by_delete: bool,
}

/// Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EndedEpochs(VecDeque<EndedEpoch>);

impl EndedEpochs {
    fn push_epoch(&mut self, ended: EndedEpoch, capacity: usize) {
        if self.0.len() == capacity {
            self.0.pop_front();
        }
        self.0.push_back(ended);
    }
}

impl SessionRecord {
    fn end_epoch(&mut self, is_ended_by_delete: bool) {
        let Some(owner) = self.owner.take() else { return };
        let ended =
            EndedEpoch { epoch: self.epoch, base_lsn: owner.base_lsn, last_lsn: self.state.lsn, is_ended_by_delete };
        self.ended_epochs.push_epoch(ended, ENDED_EPOCHS_PER_SESSION);
        self.packs.values_mut().for_each(|pack| pack.release());
    }
}

impl ShardMachine {
    pub(super) fn open_session(&mut self, request: OpenRequest) -> Result<Answer, Rejection> {
        let OpenRequest { session: id, server, assignment_version, create, preload_bytes } = request;
        let slot = id.slot();
        let shard = slot.shard(self.header.budget.settings.shard_count);
        ensure_valid!(shard == self.header.shard, "slot {slot} belongs to shard {shard}, not {}", self.header.shard);
        let current_version = self.slot_versions.get(&slot).copied().unwrap_or(0);
        if assignment_version < current_version {
            return Err(Rejection::StaleAssignment { current_version });
        }
        if assignment_version > current_version {
            self.slot_versions.insert(slot, assignment_version);
            self.unflushed.changed_slots.insert(slot);
        }

        if !create {
            self.find_visible_session(&id)?;
        }
        if let Some(&uid) = self.uids_by_id.get(&id) {
            self.seal_epoch(Ownership { uid, epoch: self.sessions[&uid].epoch }, Ending::Close)?;
        }
        let uid = *self.uids_by_id.entry(id).or_insert_with_key(|id| {
            let uid = SessionUid::new(shard, self.header.allocate_sequence());
            self.sessions.insert(uid, Box::new(SessionRecord::new(id.clone(), uid)));
            uid
        });
        let sequence = self.header.allocate_sequence();
        self.update_session(uid, |machine, session| {
            machine.record_last_write(session);
            session.end_epoch(false);
            session.epoch = Epoch(sequence);
            session.owner = Some(Owner {
                server,
                assignment_version,
                base_lsn: session.state.lsn,
                activity_sequence: sequence,
                last_edit_hash: None,
            });
        });
        Ok(self.read_current_image(&self.sessions[&uid], preload_bytes, ImageReply::Opened(Epoch(sequence))))
    }

    pub(super) fn request_close(&mut self, ownership: Ownership) {
        if self.seal_epoch(ownership, Ending::Close).is_ok() {
            self.close_session(ownership);
        }
    }

    pub(super) fn close_session(&mut self, ownership: Ownership) {
        match self.find_owned_session(ownership) {
            Ok(session) if session.is_visible() => {
                self.update_session(ownership.uid, |machine, session| {
                    machine.record_last_write(session);
                    session.end_epoch(false);
                });
            }
            Ok(_) => self.remove_session(ownership.uid, false),
            Err(_) => {}
        }
    }

    /// Ends every epoch at once, so there must be no ensemble.
    pub(super) fn close_all_sessions(&mut self) {
        let owned_sessions = self.sessions.iterate_resident().filter(|session| session.owner.is_some());
        let mut ownerships: Vec<_> =
            owned_sessions.map(|session| Ownership { uid: session.uid, epoch: session.epoch }).collect();
        // The order of the hash map depends on when the replica was loaded.
        ownerships.sort_unstable();
        ownerships.into_iter().for_each(|ownership| self.close_session(ownership));
    }

    /// For a forced recovery: ends every epoch, whose owner may be ahead of this state, and skips the ids that the lost
    /// history may have allocated.
    pub fn start_generation(&mut self) {
        let packs = self.sessions.iterate_resident().flat_map(|session| &session.packs);
        let reserved_ids: Vec<_> =
            packs.filter(|(_, pack)| pack.state == PackState::Reserved).map(|(id, _)| *id).collect();
        self.retain_lost_backup();
        self.archive.forget_image_uploads();
        self.require_repeated_restore();
        self.stop_recording();
        self.dissolve_ensemble();
        self.set_divergence(Default::default());
        self.close_all_sessions();
        // The lost history may have published these packs, so its backup may name their objects.
        self.forget_garbage(&reserved_ids);
        let lost_generation = self.accept_rollback();
        while get_generation(self.header.last_sequence) <= lost_generation {
            self.header.last_sequence = skip_to_next_generation(self.header.last_sequence);
            self.header.last_pack_sequence = skip_to_next_generation(self.header.last_pack_sequence);
        }
        // The lost history may have deleted their objects.
        self.retire_all_idle_images();
    }

    pub(super) fn expire_epoch(&mut self, ownership: Ownership, sequence: u64) {
        let owner = self.find_owned_session(ownership).ok().and_then(|session| session.owner);
        if owner.is_some_and(|owner| owner.activity_sequence == sequence) {
            self.request_close(ownership);
        }
    }

    pub(super) fn delete_with_tombstone(&mut self, ownership: Ownership) -> Result<(), Rejection> {
        if let Ok(session) = self.find_owned_session(ownership) {
            let id = session.id.clone();
            self.note_repeated_delete(ownership.uid);
            let sequence = ShardSequence(self.header.allocate_sequence());
            self.insert_tombstone(id, sequence);
        }
        self.delete_session(ownership)
    }

    pub(super) fn insert_tombstone(&mut self, id: SessionId, sequence: ShardSequence) {
        if let Some(replaced) = self.tombstones.insert(id.clone(), sequence) {
            self.unflushed.changed_tombstones.insert((replaced, id.clone()));
        }
        self.unflushed.changed_tombstones.insert((sequence, id));
    }

    pub(super) fn delete_session(&mut self, ownership: Ownership) -> Result<(), Rejection> {
        match self.find_owned_session(ownership) {
            Ok(_) => self.remove_session(ownership.uid, true),
            Err(_) if self.find_ended_epoch(ownership).is_some_and(|ended| ended.is_ended_by_delete) => {}
            Err(rejection) => return Err(rejection),
        }
        Ok(())
    }

    /// Empties the session, so that only its pins keep anything.
    pub(super) fn remove_session(&mut self, uid: SessionUid, is_delete: bool) {
        self.update_session(uid, |machine, session| {
            session.end_epoch(is_delete);
            for ended in session.ended_epochs.0.drain(..) {
                machine.removed_epochs.push_epoch(ended, ENDED_EPOCHS_OF_REMOVED_SESSIONS);
            }
            machine.unflushed.has_removed_epochs = true;
            machine.uids_by_id.remove(&session.id);
            if is_delete {
                machine.archive.record_delete(&session.id, uid, machine.tombstones.get(&session.id).copied());
            }
            session.is_deleted = true;
            session.state = DatabaseState::default();
            session.summary = WorkflowSummary::default();
            session.manifest = Manifest::default();
            for pack in session.packs.values_mut().filter(|pack| pack.state == PackState::Published) {
                pack.state = PackState::Unlinked;
            }
        });
    }

    /// Returns the session if `ownership` is its current epoch.
    pub(super) fn find_owned_session(&self, ownership: Ownership) -> Result<&SessionRecord, Rejection> {
        match self.sessions.get(&ownership.uid) {
            Some(session) if session.epoch == ownership.epoch && session.owner.is_some() => Ok(session),
            _ => Err(self.report_fenced(ownership)),
        }
    }

    pub(super) fn find_ended_epoch(&self, ownership: Ownership) -> Option<&EndedEpoch> {
        let session = self.sessions.get(&ownership.uid).filter(|session| !session.is_deleted);
        let epochs = session.map_or(&self.removed_epochs, |session| &session.ended_epochs);
        epochs.0.iter().rfind(|ended| ended.epoch == ownership.epoch)
    }

    pub(super) fn report_fenced(&self, ownership: Ownership) -> Rejection {
        Rejection::Fenced { last_lsn: self.find_ended_epoch(ownership).map(|ended| ended.last_lsn) }
    }
}

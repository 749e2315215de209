//! The shard's part in the backup. See journal/backup.md.
//!
//! Every change that a restore must repeat becomes an event in a queue, which a serving process copies to the bucket.
//! The queue takes only room that nothing else uses: at half of it the steps are slowed, and when it runs out, the shard
//! drops the queue, and so records a gap.

mod backpressure;
mod early_opens;
mod erasure;
mod forced_recovery;
mod idle_images;
mod lost_backup;
mod queue;
mod recording;
mod restore;
mod retention;
mod stale_state;
mod state_hash;
mod unarchived_deletes;

pub(super) use self::backpressure::CROWDED_PIN_COUNT;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use quirelog_format::{PackId, PinId, SessionId, SessionUid, get_generation};
use quirelog_protocol::shard::{
    ArchiveCommand, ArchiveQuery, ArchiveStatus, Cut, Purge, Rejection, Reply, RestoreStage, RetentionLease,
};
use serde::{Deserialize, Serialize};

use self::early_opens::EarlyOpens;
use self::erasure::ErasureState;
use self::idle_images::{IdleImages, ImageUpload};
use self::queue::EventQueue;
use super::{Answer, ShardMachine, keys};
use crate::shard::hashed_map::HashedMap;
use crate::storage::{StateStorage, StateWrite, StorageError, decode_value, encode_value, report_corruption};

/// The `ttl_ms` of a pin that belongs to an `Image` event. No client can renew, list or release it.
pub const IMAGE_PIN_TTL_MS: u64 = u64::MAX - 1;

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Archive {
    pub state: ArchiveState,
    pub extension: ArchiveExtension,
    /// Stored with the header.
    pub erasure: ErasureState,
    /// Dead bulk packs that an archived state may name.
    pub retained_packs: HashedMap<PackId, RetainedPack>,
    retained_bytes: u64,
    pub idle_images: IdleImages,
    pub queue: EventQueue,
    pub changed_packs: BTreeSet<PackId>,
    /// Whether the last flush left a value. The default state has none.
    is_stored: bool,
}

#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveState {
    retention_ms: u64,
    enabled_at_ms: u64,
    announced: Cut,
    marked: Cut,
    mark_count: u64,
    start_position: u64,
    end_position: u64,
    /// `None` while the backup is off, and from an overflow to the next cut.
    recording: Option<Recording>,
    /// What the bucket can restore, oldest first.
    spans: VecDeque<Span>,
    expired_position: u64,
    /// With the sequence number of the last renewal.
    holds: BTreeMap<PinId, (RetentionLease, u64)>,
    purges: BTreeMap<SessionId, Purge>,
    restore_stage: RestoreStage,
}

/// The state from protocol version 5 on, which follows `ArchiveState` in its stored value.
#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveExtension {
    /// The sum of all reservations. Only differences have a meaning.
    reserved_upload_bytes: u64,
    /// The history before the first base from this position expires as soon as that base is complete. It is 0 again once
    /// that history is deleted.
    discard_position: u64,
    image_uploads: BTreeMap<PackId, ImageUpload>,
    early_opens: EarlyOpens,
}

/// An uninterrupted stream of events.
#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Recording {
    /// The newest base, which may be incomplete.
    base: Base,
    complete_base_position: Option<u64>,
    /// The pins of the queued `Image` events, oldest first.
    pins: VecDeque<ImagePin>,
    /// The bytes of each session's records that a restore would add to the tail that the session has here.
    checkpointed_bytes: HashedMap<SessionUid, u64>,
}

#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Base {
    position: u64,
    time_ms: u64,
    segment_count: u64,
    /// The sessions that have no image in this base yet.
    pending_uids: HashedMap<SessionUid, ()>,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
struct ImagePin {
    pin: PinId,
    position: u64,
    mark_count: u64,
}

/// Consecutive archived cuts that are restored from one base, or the placeholder of `lost_backup.rs`.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Span {
    base_position: u64,
    first_ms: u64,
    last: Cut,
    follows_gap: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetainedPack {
    pub uid: SessionUid,
    pub size_bytes: u64,
    /// No later event names the pack.
    position: u64,
}

impl Archive {
    pub fn discard_event_chunk(&mut self, position: u64) {
        self.queue.discard_chunk(position, self.state.start_position);
    }

    pub fn flush(&mut self) -> impl Iterator<Item = StateWrite> + use<> {
        let mut writes = self.idle_images.flush();
        let is_default = self.state == ArchiveState::default() && self.extension == ArchiveExtension::default();
        let was_stored = std::mem::replace(&mut self.is_stored, !is_default);
        if !is_default {
            let value = (&self.state, self.retained_packs.len(), &self.extension, self.idle_images.count_slots());
            writes.push(encode_value(keys::ARCHIVE.to_vec(), &value));
        } else if was_stored {
            writes.push((keys::ARCHIVE.to_vec(), None));
        }
        for pack in std::mem::take(&mut self.changed_packs) {
            let key = keys::get_retained_pack_key(pack);
            writes.push(match self.retained_packs.get(&pack) {
                Some(retained) => encode_value(key, &(pack, retained)),
                None => (key, None),
            });
        }
        writes.into_iter().chain(self.queue.flush())
    }

    /// A directory of version 4 has no such state, so its backup is off.
    pub fn load(storage: &dyn StateStorage) -> Result<Self, StorageError> {
        let decode_state = |value: Bytes| {
            decode_value(keys::ARCHIVE, value.clone()).or_else(|_| {
                decode_value(keys::ARCHIVE, value).map(|(state, pack_count)| (state, pack_count, Default::default(), 0))
            })
        };
        let value = storage.get(keys::ARCHIVE)?;
        let is_stored = value.is_some();
        let (state, pack_count, extension, slot_count): (ArchiveState, usize, _, usize) =
            value.map(decode_state).transpose()?.unwrap_or_default();
        let queue = EventQueue::load(storage, state.start_position..state.end_position)?;
        let idle_images = IdleImages::load(storage)?;
        let mut archive = Self { state, extension, is_stored, queue, idle_images, ..Self::default() };
        storage.scan_prefix(keys::RETAINED_PACK_PREFIX, &mut |key, value| {
            archive.retained_packs.extend([decode_value::<(PackId, RetainedPack)>(key, value)?]);
            Ok(())
        })?;
        if (archive.retained_packs.len(), archive.idle_images.count_slots()) != (pack_count, slot_count) {
            return Err(report_corruption(keys::ARCHIVE, "disagrees with the stored retained packs and idle images"));
        }
        archive.retained_bytes = archive.retained_packs.values().map(|pack| pack.size_bytes).sum();
        Ok(archive)
    }
}

impl ShardMachine {
    pub(super) fn apply_archive_command(&mut self, command: ArchiveCommand) -> Result<Reply, Rejection> {
        match command {
            ArchiveCommand::Configure { retention_ms, time_ms } => {
                self.note_retention(retention_ms, time_ms);
                self.configure_archive(retention_ms, time_ms);
            }
            ArchiveCommand::ConfigureAndDiscard { retention_ms, time_ms } => {
                self.archive.extension.discard_position = self.archive.state.end_position;
                return self.apply_archive_command(ArchiveCommand::Configure { retention_ms, time_ms });
            }
            ArchiveCommand::DiscardBefore { base_position } => self.discard_history(base_position),
            ArchiveCommand::FinishDiscard { deleted_position } => self.finish_discard(deleted_position),
            ArchiveCommand::AnnounceCut(cut) => self.archive.state.announced = self.archive.state.announced.max(cut),
            ArchiveCommand::MarkCut(cut) => {
                self.mark_cut(cut)?;
                self.skip_first_position();
            }
            ArchiveCommand::ConfirmCut(confirmation) => self.archive.confirm_cut(confirmation),
            ArchiveCommand::ReserveUpload { size_bytes } => return Ok(self.reserve_upload(size_bytes)),
            ArchiveCommand::Acknowledge { start_position, end_position, marks } => {
                self.acknowledge_events(start_position..end_position, &marks)?;
            }
            ArchiveCommand::ConfirmImages(objects) => self.confirm_idle_images(&objects),
            ArchiveCommand::ReplaceImages(objects) => self.retire_lost_images(&objects),
            ArchiveCommand::Abandon { start_position } => {
                if start_position == self.archive.state.start_position {
                    self.stop_recording();
                }
            }
            ArchiveCommand::Expire { now_ms } => self.expire_archive(now_ms),
            ArchiveCommand::Hold(hold) => return self.create_hold(hold).map(Reply::ArchiveHeld),
            ArchiveCommand::RequestPurge(session) => self.request_purge(session)?,
            ArchiveCommand::FinishPurge { purge, uids } => self.finish_purge(&purge, &uids),
            ArchiveCommand::ExtendRetention(packs) => self.archive.extend_retention(&packs),
            ArchiveCommand::DetachHold(pin) => self.detach_hold(pin),
            ArchiveCommand::ForgetLostBackup { generation } => self.forget_lost_backup(generation),
            ArchiveCommand::Restore(command) => self.apply_restore_command(command)?,
        }
        Ok(Reply::Done)
    }

    pub(super) fn query_archive(&self, query: &ArchiveQuery) -> Result<Answer, Rejection> {
        let state = &self.archive.state;
        Ok(Answer::Ready(match *query {
            ArchiveQuery::GetCuts => Reply::Cuts { announced: state.announced, marked: state.marked },
            ArchiveQuery::GetStatus => Reply::ArchiveStatus(Box::new(self.get_archive_status())),
            ArchiveQuery::ReadEvents { position } if position == state.end_position => Reply::Blob(Default::default()),
            ArchiveQuery::ReadEvents { position } if self.find_missing_events(position).is_some() => {
                return Err(Rejection::ValueMissing);
            }
            ArchiveQuery::ReadEvents { position } => {
                let is_queued = (state.start_position..state.end_position).contains(&position);
                let events = is_queued.then(|| self.archive.queue.read_events(position));
                return events.flatten().ok_or(Rejection::NotFound);
            }
            ArchiveQuery::GetRetention => Reply::ArchiveRetention(
                self.archive.get_retention_status(self.list_expired_uids(), self.protocol_version),
            ),
            ArchiveQuery::CheckDeleteRecord { ref session, uid } => {
                self.delete_times.covers_incarnation(session, uid).then_some(Reply::Done).ok_or(Rejection::NotFound)?
            }
            ArchiveQuery::ListRequestedSessions => {
                Reply::SessionIds(self.archive.extension.early_opens.requested_ids.iter().cloned().collect())
            }
            ArchiveQuery::ListAdmittedSessions => {
                Reply::SessionIds(self.archive.extension.early_opens.admitted_ids.iter().cloned().collect())
            }
            ArchiveQuery::GetHold(pin) => {
                Reply::RetentionLease(state.holds.get(&pin).ok_or(Rejection::PinExpired)?.0.clone())
            }
        }))
    }

    fn get_archive_status(&self) -> ArchiveStatus {
        let state = &self.archive.state;
        ArchiveStatus {
            retention_ms: state.retention_ms,
            announced: state.announced,
            enabled_at_ms: state.enabled_at_ms,
            start_position: state.start_position,
            end_position: state.end_position,
            expired_position: state.expired_position,
            next_expiry_ms: state.get_next_expiry_ms(self.protocol_version),
            lacks_base: state.recording.as_ref().is_none_or(|recording| recording.complete_base_position.is_none()),
            ranges_ms: state.list_ranges_ms(),
            retained_bytes: self.archive.retained_bytes,
            promotion_backlog_bytes: self.get_usage().promotion_backlog_bytes,
            purges: self.archive.list_pending_purges(),
            discard_position: Some(self.archive.extension.discard_position).filter(|position| *position > 0),
            restore_stage: state.restore_stage,
            generation: get_generation(self.header.last_sequence),
            is_empty: self.is_empty(),
        }
    }
}

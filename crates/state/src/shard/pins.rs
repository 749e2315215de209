//! Pins. A pin keeps one state's packs and tail records until a command removes it; nothing else revokes it.

use quirelog_format::{Lsn, Manifest, PinId, SessionId, SessionUid, WorkflowSummary};
use quirelog_protocol::shard::Rejection;
use serde::{Deserialize, Serialize};

use super::archive::IMAGE_PIN_TTL_MS;
use super::budget::Purpose;
use super::read::ImageReply;
use super::session::SessionRecord;
use super::tail::LsnRange;
use super::{Answer, ShardMachine};

pub const MAX_PINS_PER_SESSION: usize = 1024;

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pin {
    pub manifest: Manifest,
    pub lsn: Lsn,
    pub summary: WorkflowSummary,
    pub ttl_ms: u64,
    /// The sequence number of the last renewal.
    pub sequence: u64,
}

impl Pin {
    pub fn is_image(&self) -> bool {
        self.ttl_ms == IMAGE_PIN_TTL_MS
    }

    pub fn get_tail_range(&self) -> LsnRange {
        self.manifest.state.lsn.next()..=self.lsn
    }
}

impl ShardMachine {
    pub(super) fn create_pin(&mut self, id: &SessionId, ttl_ms: u64) -> Result<Answer, Rejection> {
        let (pin_id, uid) = self.admit_client_pin(id, ttl_ms)?;
        Ok(self.read_current_image(&self.sessions[&uid], 0, ImageReply::Pinned(pin_id)))
    }

    pub(super) fn admit_client_pin(&mut self, id: &SessionId, ttl_ms: u64) -> Result<(PinId, SessionUid), Rejection> {
        let session = self.find_visible_session(id)?;
        if session.iterate_client_pins().count() >= MAX_PINS_PER_SESSION {
            return Err(Rejection::TooManyPins { limit: MAX_PINS_PER_SESSION as u32 });
        }
        // A pin adds no bytes, but keeps promotion from freeing the session's.
        let budget = &self.header.budget;
        budget.check_capacity(self.get_charged_bytes(), Purpose::Step(budget.get_class(&session.state)), 1)?;

        let uid = session.uid;
        Ok((self.insert_pin(uid, ttl_ms), uid))
    }

    pub(super) fn insert_pin(&mut self, uid: SessionUid, ttl_ms: u64) -> PinId {
        let sequence = self.header.allocate_sequence();
        let pin_id = PinId::new(self.header.shard, sequence);
        self.uids_by_pin.insert(pin_id, uid);
        self.update_session(uid, |_, session| {
            let manifest = session.manifest.clone();
            session
                .pins
                .insert(pin_id, Pin { manifest, lsn: session.state.lsn, summary: session.summary, ttl_ms, sequence });
        });
        pin_id
    }

    /// Returns the pin's `ttl_ms`.
    pub(super) fn renew_pin(&mut self, id: PinId) -> Result<u64, Rejection> {
        if let Some(ttl_ms) = self.renew_hold(id) {
            return Ok(ttl_ms);
        }
        let client_pin = self.find_pin(id).ok().filter(|(_, pin)| !pin.is_image());
        let (uid, ttl_ms) = client_pin.map(|(session, pin)| (session.uid, pin.ttl_ms)).ok_or(Rejection::PinExpired)?;
        let sequence = self.header.allocate_sequence();
        self.update_session(uid, |_, session| {
            session.pins.entry(id).and_modify(|pin| pin.sequence = sequence);
        });
        Ok(ttl_ms)
    }

    pub(super) fn expire_pin(&mut self, id: PinId, sequence: u64) {
        let pin_sequence = self.find_pin(id).ok().map(|(_, pin)| pin.sequence);
        if pin_sequence.or(self.archive.get_hold_sequence(id)) == Some(sequence) {
            self.remove_pin(id);
        }
    }

    pub(super) fn release_pin(&mut self, id: PinId) {
        if !self.find_pin(id).is_ok_and(|(_, pin)| pin.is_image()) {
            self.remove_pin(id);
        }
    }

    pub(super) fn remove_pin(&mut self, id: PinId) {
        self.remove_hold(id);
        if let Some(uid) = self.uids_by_pin.remove(&id) {
            self.update_session(uid, |_, session| session.pins.remove(&id));
        }
    }

    pub(super) fn find_pin(&self, id: PinId) -> Result<(&SessionRecord, &Pin), Rejection> {
        let session = &self.sessions[self.uids_by_pin.get(&id).ok_or(Rejection::PinExpired)?];
        Ok((session, &session.pins[&id]))
    }
}

//! Snapshots: the pins that clients hold, and the limits that keep them from filling their shard.
//!
//! A pin names a fixed set of packs and records, so pinned bytes grow only when a pin is created. Checking then bounds
//! them by the limit plus one state of the session. The limits cover the deleted incarnations of the id too.

use std::collections::BTreeSet;

use quirelog_format::{Lsn, PinId, SessionId};
use quirelog_protocol::shard::{PinList, PinStatus, Rejection, Reply, ShardSequence};
use serde::{Deserialize, Serialize};

use super::budget::take_percent;
use super::pins::{MAX_PINS_PER_SESSION, Pin};
use super::replay::Rule;
use super::session::SessionRecord;
use super::{Answer, ShardMachine};

/// The remaining pins are for exports and clones.
const MAX_SNAPSHOT_COUNT: usize = MAX_PINS_PER_SESSION - 24;
/// Of the shard's share. It fits between the use that maintenance aims for and the use at which steps are refused.
const RETAINED_LIMIT_PERCENT: u64 = 8;
/// All of a shard's snapshots may name as many bytes as keep its use within the first value once their sessions have been
/// rewritten, but at least `RETAINED_LIMIT_PERCENT`, and at most the second value, which leaves room to grow.
const REWRITTEN_USE_PERCENT: u64 = 75;
const MAX_PINNED_PERCENT: u64 = 33;
/// Every flush stores them all.
const MAX_CLAIM_COUNT: usize = 256;

/// The snapshot that all copies of one request get.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotClaim {
    pub request_hash: u64,
    pub pin: PinId,
    pub lsn: Lsn,
    pub is_released: bool,
}

impl ShardMachine {
    pub(super) fn claim_snapshot(&mut self, request_hash: u64, pin: PinId, lsn: Lsn) -> Answer {
        let claim = self.snapshot_claims.iter().rfind(|claim| claim.request_hash == request_hash);
        // After an expiry, unlike a release, the client may still wait for its first reply.
        if let Some(&SnapshotClaim { pin: first_pin, lsn, is_released, .. }) = claim
            && (is_released || self.renew_pin(first_pin).is_ok())
        {
            if pin != first_pin {
                self.release_pin(pin);
            }
            return Answer::Ready(Reply::SnapshotCreated { pin: first_pin, lsn });
        }
        if self.snapshot_claims.len() == MAX_CLAIM_COUNT {
            self.snapshot_claims.pop_front();
        }
        self.snapshot_claims.push_back(SnapshotClaim { request_hash, pin, lsn, is_released: false });
        Answer::Ready(Reply::SnapshotCreated { pin, lsn })
    }

    pub(super) fn claim_bound_snapshot(&mut self, claim: SnapshotClaim, sequence: Option<ShardSequence>) -> Answer {
        let mut shared_claim = self.renew_claim(claim.request_hash);
        if shared_claim.is_none() && sequence.is_none_or(|sequence| self.claim_table.is_complete_after(sequence)) {
            self.claim_table.insert(claim);
            shared_claim = Some(claim);
        }
        if shared_claim.is_none_or(|shared_claim| shared_claim.pin != claim.pin) {
            self.release_pin(claim.pin);
        }
        Answer::Ready(
            shared_claim.map_or(Reply::Done, |claim| Reply::SnapshotCreated { pin: claim.pin, lsn: claim.lsn }),
        )
    }

    pub(super) fn create_claimed_snapshot(
        &mut self,
        id: &SessionId,
        ttl_ms: u64,
        request_hash: u64,
        sequence: Option<ShardSequence>,
    ) -> Result<Answer, Rejection> {
        if let Some(SnapshotClaim { pin, lsn, .. }) = self.renew_claim(request_hash) {
            return Ok(Answer::Ready(Reply::SnapshotCreated { pin, lsn }));
        }
        if sequence.is_some_and(|sequence| !self.claim_table.is_complete_after(sequence)) {
            return Ok(Answer::Ready(Reply::Done));
        }
        let answer = self.create_snapshot(id, ttl_ms)?;
        if let Answer::Ready(Reply::SnapshotCreated { pin, lsn }) = answer {
            self.claim_table.insert(SnapshotClaim { request_hash, pin, lsn, is_released: false });
        }
        Ok(answer)
    }

    /// Returns the claim that all copies of a request share, and renews its pin.
    fn renew_claim(&mut self, request_hash: u64) -> Option<SnapshotClaim> {
        let claims: Vec<_> = self.claim_table.list_claims(request_hash).collect();
        // After an expiry, unlike a release, the client may still wait for its first reply.
        claims.into_iter().find(|claim| claim.is_released || self.renew_pin(claim.pin).is_ok())
    }

    pub(super) fn release_snapshot(&mut self, pin: PinId) {
        self.claim_table.mark_released(pin);
        self.snapshot_claims.iter_mut().filter(|claim| claim.pin == pin).for_each(|claim| claim.is_released = true);
        self.release_pin(pin);
    }

    pub(super) fn create_snapshot(&mut self, id: &SessionId, ttl_ms: u64) -> Result<Answer, Rejection> {
        self.find_visible_session(id)?;
        let sessions = self.find_pinned_sessions(id);
        if sessions.iter().map(|session| session.iterate_client_pins().count()).sum::<usize>() >= MAX_SNAPSHOT_COUNT {
            return Err(Rejection::TooManySnapshots { limit: MAX_SNAPSHOT_COUNT as u32 });
        }
        let (retained_bytes, limit_bytes) = (sum_retained_bytes(&sessions), self.get_retained_limit_bytes());
        if retained_bytes > limit_bytes {
            return Err(Rejection::SnapshotsTooLarge { retained_bytes, limit_bytes });
        }
        if self.follows_rule(Rule::ShardSnapshotLimit) {
            self.check_shard_limit()?;
        }
        // An image would carry the whole tail, and the shard's commits would wait behind it on their connection.
        let (pin, uid) = self.admit_client_pin(id, ttl_ms)?;
        Ok(Answer::Ready(Reply::SnapshotCreated { pin, lsn: self.sessions[&uid].state.lsn }))
    }

    /// Bytes that a snapshot still shares with its session count too, because no later step is refused for unsharing them.
    fn check_shard_limit(&self) -> Result<(), Rejection> {
        let (pinned, share_bytes) = (self.index.pinned_bytes, self.header.budget.get_share_bytes());
        let live_bytes = self.get_charged_bytes() - pinned.retained_by_clients;
        let limit_bytes = (take_percent(share_bytes, REWRITTEN_USE_PERCENT).saturating_sub(live_bytes))
            .clamp(self.get_retained_limit_bytes(), take_percent(share_bytes, MAX_PINNED_PERCENT));
        if pinned.by_clients > limit_bytes {
            return Err(Rejection::SnapshotsTooLarge { retained_bytes: pinned.by_clients, limit_bytes });
        }
        Ok(())
    }

    pub(super) fn list_pins(&self, id: &SessionId) -> PinList {
        let sessions = self.find_pinned_sessions(id);
        let pins = sessions
            .iter()
            .flat_map(|session| session.iterate_client_pins().map(|(&id, pin)| describe_pin(session, id, pin)));
        PinList {
            pins: pins.chain(self.list_holds(id)).collect(),
            retained_bytes: sum_retained_bytes(&sessions),
            retained_limit_bytes: self.get_retained_limit_bytes(),
        }
    }

    /// Returns the incarnations of `id` that have pins, oldest first.
    fn find_pinned_sessions(&self, id: &SessionId) -> Vec<&SessionRecord> {
        let uids: BTreeSet<_> = self.uids_by_pin.values().filter(|uid| self.sessions[uid].id == *id).collect();
        uids.into_iter().map(|uid| &self.sessions[uid]).collect()
    }

    fn get_retained_limit_bytes(&self) -> u64 {
        take_percent(self.header.budget.get_share_bytes(), RETAINED_LIMIT_PERCENT)
    }
}

/// The hot bytes that pins name and the current state does not.
fn sum_retained_bytes(sessions: &[&SessionRecord]) -> u64 {
    sessions.iter().map(|session| session.bytes.pinned.retained_by_clients).sum()
}

fn describe_pin(session: &SessionRecord, id: PinId, pin: &Pin) -> PinStatus {
    let (packs, tail_range) = (pin.manifest.packs.iter(), pin.get_tail_range());
    PinStatus {
        pin: id,
        lsn: pin.lsn,
        ttl_ms: pin.ttl_ms,
        hot_bytes: packs.clone().map(|info| info.hot_size_bytes()).sum::<u64>()
            + session.tail.sum_range_charges([tail_range]),
        bulk_bytes: packs.filter(|info| info.tier.has_object()).map(|info| info.size_bytes).sum(),
        is_session_deleted: session.is_deleted,
        is_archived: false,
    }
}

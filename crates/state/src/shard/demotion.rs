//! Which sessions return from bulk storage to the hot tier: small ones whole, so that their steps survive an outage, and
//! large offloaded ones with their indexes and warm sets.
//!
//! An offloaded session returns only while it is open and has committed in that epoch, so every move back and forth needs new steps.

use quirelog_format::{SessionUid, SlotId};
use quirelog_protocol::shard::{Ownership, Rejection, get_demotion_capacity_bytes, get_return_bytes};

use super::ShardMachine;
use super::budget::take_percent;
use super::session::SessionRecord;

/// An offloaded session with a tail of this size returns although colder sessions must then leave.
const BUSY_TAIL_BYTES: u64 = 64 << 10;
/// Up to this use, one commit is enough. It is below the use at which sessions are offloaded.
const SPARE_USE_PERCENT: u64 = 40;
/// A month end wakes tens of thousands of a shard's sessions at once, and owners list them several times a second. The
/// limit is per slot and activity, so that no owner waits for the returns of another.
const MAX_RETURNING_COUNT: usize = 16;

/// How much a session has written since its offload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WokenActivity {
    Busy,
    Light,
}

impl SessionRecord {
    pub fn get_woken_activity(&self) -> Option<WokenActivity> {
        // A tail can be that of an earlier epoch, such as one that a timer opened.
        let has_epoch_committed = self.owner.is_some_and(|owner| owner.base_lsn < self.state.lsn);
        let bytes = Some(&self.bytes).filter(|bytes| bytes.has_cold_packs && has_epoch_committed)?;
        let is_busy = bytes.tail >= BUSY_TAIL_BYTES || self.get_offloadable_bytes() > bytes.tail;
        if is_busy { Some(WokenActivity::Busy) } else { (bytes.tail > 0).then_some(WokenActivity::Light) }
    }
}

impl ShardMachine {
    pub(super) fn keep_in_bulk(&mut self, ownership: Ownership) -> Result<(), Rejection> {
        self.find_owned_session(ownership)?;
        self.uids_kept_in_bulk.insert(ownership.uid, ());
        Ok(())
    }

    /// Call it after every change but a commit.
    pub(super) fn expire_bulk_request(&mut self, session: &SessionRecord) {
        if !session.is_visible() || !self.is_small(session) {
            self.uids_kept_in_bulk.remove(&session.uid);
        }
    }

    fn is_small(&self, session: &SessionRecord) -> bool {
        session.state.size_bytes() <= self.header.budget.settings.promotion_threshold_bytes
    }

    /// The offloaded sessions of `slots` that should return: busy ones first, and no more than fit. An owner asks again just
    /// before each return, so the listings of several owners exceed the capacity only by the returns that are running.
    pub(super) fn iterate_returning(&self, slots: &[SlotId]) -> impl Iterator<Item = (SlotId, SessionUid)> {
        let (budget, threshold_bytes) = (&self.header.budget, self.header.budget.settings.promotion_threshold_bytes);
        let mut used_bytes = self.index.hot_bytes + budget.credit_bytes;
        let get_capacity_bytes = |activity, used_bytes| match activity {
            WokenActivity::Busy => get_demotion_capacity_bytes(used_bytes, budget.get_share_bytes()),
            WokenActivity::Light => {
                take_percent(budget.get_share_bytes(), SPARE_USE_PERCENT).saturating_sub(used_bytes)
            }
        };
        let fit_session = move |&(slot, activity, uid): &(SlotId, WokenActivity, SessionUid)| {
            let capacity_bytes = Some(get_capacity_bytes(activity, used_bytes)).filter(|&bytes| bytes > 0)?;
            let size_bytes = get_return_bytes(self.sessions[&uid].state.size_bytes(), threshold_bytes);
            let does_fit = size_bytes <= capacity_bytes;
            used_bytes += if does_fit { size_bytes } else { 0 };
            Some(does_fit.then_some((slot, uid)))
        };
        let woken = &self.index.by_woken_activity;
        let slots = if woken.is_empty() { &[] } else { slots };
        let iterate_activity = move |activity| {
            slots.iter().flat_map(move |&slot| {
                let entries = woken.range((slot, activity, SessionUid(0))..=(slot, activity, SessionUid(u64::MAX)));
                entries.filter(|(.., uid)| !self.uids_kept_in_bulk.contains_key(uid)).take(MAX_RETURNING_COUNT)
            })
        };
        [WokenActivity::Busy, WokenActivity::Light]
            .into_iter()
            .flat_map(iterate_activity)
            .map_while(fit_session)
            .flatten()
    }

    /// The slots for which `iterate_returning` can list a session.
    pub(super) fn iterate_returning_slots(&self) -> impl Iterator<Item = SlotId> {
        let find_slot_from = |first_slot| {
            let mut entries =
                self.index.by_woken_activity.range((SlotId(first_slot), WokenActivity::Busy, SessionUid(0))..);
            entries.next().map(|(slot, ..)| *slot)
        };
        let slots = std::iter::successors(find_slot_from(0), move |slot| find_slot_from(slot.0 + 1));
        slots.filter(|&slot| self.iterate_returning(&[slot]).next().is_some())
    }

    /// Roughly smallest first, and no more than fit.
    pub(super) fn iterate_demotable(&self) -> impl Iterator<Item = &SessionRecord> {
        let budget = &self.header.budget;
        let mut capacity_bytes =
            get_demotion_capacity_bytes(self.index.hot_bytes + budget.credit_bytes, budget.get_share_bytes());
        let max_class = budget.settings.promotion_threshold_bytes.min(capacity_bytes).checked_ilog2();
        max_class
            .into_iter()
            .flat_map(|max_class| self.index.by_bulk_size_class.range(..=(max_class, SessionUid(u64::MAX))))
            .filter(|(_, uid)| !self.uids_kept_in_bulk.contains_key(uid))
            .map(|(_, uid)| &self.sessions[uid])
            .filter(move |session| {
                let size_bytes = session.state.size_bytes();
                let does_fit = self.is_small(session) && size_bytes <= capacity_bytes;
                capacity_bytes -= if does_fit { size_bytes } else { 0 };
                does_fit
            })
    }
}

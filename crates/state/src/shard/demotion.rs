//! Which small sessions return from bulk storage to the hot tier, so that their steps survive an outage.

use quirelog_format::SessionUid;
use quirelog_protocol::shard::{Ownership, Rejection, get_demotion_capacity_bytes};

use super::ShardMachine;
use super::session::SessionRecord;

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
            .map(|(_, uid)| &*self.sessions[uid])
            .filter(move |session| {
                let size_bytes = session.state.size_bytes();
                let does_fit = self.is_small(session) && size_bytes <= capacity_bytes;
                capacity_bytes -= if does_fit { size_bytes } else { 0 };
                does_fit
            })
    }
}

//! Limits the hot bytes that long-lived views keep after their sessions' manifests have dropped them. No maintenance can
//! free those, so the limits are those of snapshots. See journal/waits-and-budgets.md.

use quirelog_format::{PackId, SessionUid, ShardId};
use quirelog_protocol::shard::ShardUsage;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Retention, View};

/// Of the shard's share, for the older views of a session. So one view always fits.
const SESSION_LIMIT_PERCENT: u64 = 8;
/// The same for the older views of all sessions.
const SHARD_LIMIT_PERCENT: u64 = 33;
/// Beyond that limit, for the views of light sessions. Each must leave `HEADROOM_FACTOR` times its session's bytes of it free.
const RESERVE_PERCENT: u64 = 16;
const HEADROOM_FACTOR: u64 = 3;
/// From this use on, steps are about to be refused, and all views of the shard together have the second value.
const PRESSURE_PERCENT: u64 = 75;
const PRESSURE_LIMIT_PERCENT: u64 = 1;

/// One pass over the long-lived views of a process, oldest first. A pack that several of them keep counts once.
#[derive(Default)]
pub struct RetainedPacks {
    packs: FxHashSet<PackId>,
    bytes_by_session: FxHashMap<SessionUid, u64>,
    bytes_by_shard: FxHashMap<ShardId, u64>,
    /// The part of `bytes_by_shard` that was admitted beyond `SHARD_LIMIT_PERCENT`.
    reserve_bytes_by_shard: FxHashMap<ShardId, u64>,
}

impl RetainedPacks {
    /// Returns false if `view` exceeds a limit, so that the caller must drop it.
    pub fn try_add_view(&mut self, view: &View) -> bool {
        let Retention::Owner { session, holds } = &*view.0.retention else { return true };
        // The end of an epoch releases its packs.
        let Some(session) = session.upgrade() else { return true };
        let packs = view.0.packs.manifest().packs.iter().zip(holds);
        let packs = packs.filter(|(_, hold)| !hold.is_in_manifest()).map(|(info, _)| (info.id, info.hot_size_bytes()));
        let state = session.state.lock().current;
        self.try_add_packs(view.0.uid, session.get_account(&state).get_usage(), packs.collect())
    }

    fn try_add_packs(&mut self, uid: SessionUid, usage: ShardUsage, mut packs: Vec<(PackId, u64)>) -> bool {
        packs.retain(|(id, _)| !self.packs.contains(id));
        let added_bytes: u64 = packs.iter().map(|(_, size_bytes)| size_bytes).sum();
        if added_bytes == 0 {
            return true;
        }
        let session_bytes = self.bytes_by_session.entry(uid).or_default();
        let shard_bytes = self.bytes_by_shard.entry(uid.shard()).or_default();
        let exceeds_percent = |size_bytes: u64, percent: u64| size_bytes > usage.share_bytes / 100 * percent;
        let reserve_bytes = self.reserve_bytes_by_shard.entry(uid.shard()).or_default();
        let needs_reserve = exceeds_percent(*shard_bytes, SHARD_LIMIT_PERCENT);
        let headroom_bytes = HEADROOM_FACTOR * (*session_bytes + added_bytes);
        if exceeds_percent(*session_bytes, SESSION_LIMIT_PERCENT)
            || (needs_reserve && exceeds_percent(*reserve_bytes + added_bytes + headroom_bytes, RESERVE_PERCENT))
            || (exceeds_percent(usage.hot_bytes, PRESSURE_PERCENT)
                && exceeds_percent(*shard_bytes + added_bytes, PRESSURE_LIMIT_PERCENT))
        {
            return false;
        }
        *session_bytes += added_bytes;
        *shard_bytes += added_bytes;
        if needs_reserve {
            *reserve_bytes += added_bytes;
        }
        self.packs.extend(packs.into_iter().map(|(id, _)| id));
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_usage(hot_bytes: u64) -> ShardUsage {
        ShardUsage { hot_bytes, share_bytes: 1000, ..ShardUsage::default() }
    }

    fn add_pack(retained: &mut RetainedPacks, session_index: u64, hot_bytes: u64, pack: (u64, u64)) -> bool {
        let (uid, id) = (SessionUid::new(ShardId(0), session_index), PackId::new(ShardId(0), pack.0));
        retained.try_add_packs(uid, build_usage(hot_bytes), vec![(id, pack.1)])
    }

    #[test]
    fn session_keeps_its_limit_plus_one_view_and_shared_packs_count_once() {
        let mut retained = RetainedPacks::default();
        let results = [(1, 50), (1, 50), (2, 200), (3, 1), (2, 200)].map(|pack| add_pack(&mut retained, 1, 500, pack));
        assert_eq!(results, [true, true, true, false, true]);
        assert!(add_pack(&mut retained, 2, 500, (4, 100)));
        assert!(!add_pack(&mut retained, 3, 500, (5, 41)));
    }

    #[test]
    fn light_sessions_share_a_reserve_beyond_the_shard_limit() {
        let mut retained = RetainedPacks::default();
        let results =
            [(1, 600), (2, 41), (3, 40), (4, 31), (5, 10)].map(|pack| add_pack(&mut retained, pack.0, 700, pack));
        assert_eq!(results, [true, false, true, false, true]);
        let admitted_count = (6..200).filter(|&index| add_pack(&mut retained, index, 700, (index, 1))).count();
        assert_eq!(admitted_count, 107);
    }

    #[test]
    fn nearly_full_shard_keeps_only_small_views() {
        let mut retained = RetainedPacks::default();
        assert_eq!(
            [(1, 11), (2, 10), (3, 1)].map(|pack| add_pack(&mut retained, pack.0, 751, pack)),
            [false, true, false]
        );
    }
}

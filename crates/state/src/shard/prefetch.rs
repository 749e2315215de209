//! Loads what a batch of commits will need into the CPU's caches.
//!
//! Each record's session was last used long ago, and reaching it takes several dependent cache misses. A short loop for
//! each level lets the misses of different records overlap. Nothing here affects a result.

use std::hint::black_box;

use quirelog_protocol::shard::Ownership;

use super::ShardMachine;
use super::session::SessionRecord;

impl ShardMachine {
    /// For a vote on records of `ownerships`.
    pub fn prefetch_sessions(&self, ownerships: &[Ownership]) {
        self.load_sessions(ownerships);
    }

    /// For applying records of `ownerships`.
    pub fn prefetch_tails(&self, ownerships: &[Ownership]) {
        let sessions = self.load_sessions(ownerships);
        sessions.iter().for_each(|session| session.tail.prefetch_end());
        sessions.iter().for_each(|session| session.tail.prefetch_open_segment(session.uid, &self.unflushed.segments));
    }

    fn load_sessions(&self, ownerships: &[Ownership]) -> Vec<&SessionRecord> {
        let sessions: Vec<&SessionRecord> =
            ownerships.iter().filter_map(|ownership| self.sessions.get(&ownership.uid)).collect();
        for SessionRecord { epoch, owner, state, summary, bytes, .. } in &sessions {
            black_box((*epoch, owner.is_some(), state.lsn, summary.paused_count, bytes.hot, bytes.epoch_pack_count));
        }
        sessions
    }
}

//! What a workflow's rolled-back transactions have shown. It outlasts an execution.
//!
//! A transaction's function may have changed the workflow's variables, so no execution calls it twice: the workflow is
//! replayed instead. See journal/closures-and-replay.md.

use quirelog_engine::session::RunHistory;

/// Replaying a journal of this length costs more than a thread that waits for the missing pages.
const LONG_JOURNAL_ENTRY_COUNT: u32 = 64;

#[derive(Default)]
pub(super) struct Reruns {
    /// For a function in this process.
    pub history: RunHistory,
    /// For a function in a worker. The transaction takes the session's lock unless it is 0.
    pub conflict_count: u32,
    /// For a function in a worker, whose transaction waits for this much memory before it begins.
    pub reserved_bytes: usize,
    /// How often a run in a worker was preempted, and then needed the worker again.
    pub preemption_count: u32,
    /// Whether a step has reached the database's size limit, so that later ones must be told from the engine's records.
    pub is_near_size_limit: bool,
    /// The first four fields apply until the journal is longer than this.
    max_entry_count: u32,
}

impl Reruns {
    /// After a replay of `entry_count` entries, as many further ones avoid its cause. So all the replays of a workflow on a
    /// busy or cold session cost a multiple of its journal's length, and not the square.
    pub fn record_replay(&mut self, entry_count: u32) {
        self.max_entry_count = 2 * entry_count;
        if entry_count >= LONG_JOURNAL_ENTRY_COUNT {
            self.history = self.history.request_blocking();
        }
    }

    pub fn expire(&mut self, entry_count: u32) {
        if entry_count > self.max_entry_count {
            (self.history, self.conflict_count, self.reserved_bytes, self.preemption_count) = Default::default();
        }
    }
}

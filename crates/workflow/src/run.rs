//! A run in memory, as the loader and the executor see it for either journal version.

use futures::future::BoxFuture;
use quirelog_engine::error::Result;
use rusqlite::Connection;

use crate::entry::{Defect, Entry, Outcome};
use crate::operations::{OperationId, Operations};
use crate::tables::journal::StoredEntry;
use crate::{StepOrder, WorkerInstance};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ReplayEnd {
    Done,
    /// Replay the journal once more, from its first page.
    Repeat,
}

/// Each generator needs one, and so does each further thread that a replay moves to.
const MAX_SEEDING_REPEAT_COUNT: u32 = 8;

/// Tells code that draws random bytes in every execution from a generator that draws its seed at its first use, as a tracer's
/// does. Only the former still draws when a replay is repeated. See journal/closures-and-replay.md.
#[derive(Default)]
pub struct SeedingRepeats {
    count: u32,
}

impl SeedingRepeats {
    /// Whether a repeat has drawn again. The next ones exclude the draws of a tracing subscriber, which costs more.
    pub fn has_repeated_draws(&self) -> bool {
        self.count > 1
    }

    pub fn prepare_run(&self, run: &mut dyn Run) {
        if self.has_repeated_draws() {
            run.exclude_subscriber_draws();
        }
    }

    /// Returns whether the replay must be repeated in a new run.
    pub fn take_repeat(&mut self, has_conflicting_draws: bool) -> bool {
        self.count += u32::from(has_conflicting_draws);
        has_conflicting_draws && self.count <= MAX_SEEDING_REPEAT_COUNT
    }
}

/// The default methods are those of journal version 2, in which the SDK declares what the code awaits.
pub trait Run: Send {
    /// After a mismatch it ignores the remaining entries, and the exit is the pause.
    fn replay_page(&mut self, page: Vec<StoredEntry>) -> BoxFuture<'_, Result<()>>;

    /// With `has_passed_end`, an earlier execution has run the code that follows the last entry, so the markers in that code
    /// are newer than the run. The other methods may be called once this has returned `Done`.
    fn finish_replay(&mut self, has_passed_end: bool) -> BoxFuture<'_, Result<ReplayEnd>>;

    /// Whether the replay has failed because the code drew other random bytes from the operating system.
    fn has_conflicting_draws(&self) -> bool {
        false
    }

    /// Call it before the replay. See `Instance::exclude_subscriber_draws`.
    fn exclude_subscriber_draws(&mut self) {}

    fn get_operations(&mut self) -> &mut Operations;

    /// Call it before the replay of a restored run.
    fn track_step_order(&mut self, order: StepOrder) {
        self.get_operations().track_step_order(order);
    }

    /// Runs the code and its attempts until all of them wait. That updates the operations and their exit.
    fn advance(&mut self) -> BoxFuture<'_, Result<()>>;

    /// Returns whether the queued operation `id` may be completed now. If not, it has left its queue or the run has an exit.
    fn confirm_awaited(&mut self, _id: OperationId) -> bool {
        true
    }

    /// Adds what the journal version needs to the new `entry` of operation `id`.
    fn complete_entry(&mut self, _id: OperationId, _entry: &mut Entry) {}

    /// Sets the time that the journal has for the entry that is delivered next.
    fn set_entry_time(&mut self, _time_ms: u64) {}

    /// Completes the operation of the new `entry`. `advance` must follow before the next one.
    fn deliver(&mut self, entry: Entry);

    /// Runs the SQL of operation `id`, which stays pending. Returns `None` if the code turns out not to await it.
    fn run_transaction(&mut self, id: OperationId, connection: &Connection) -> Option<Result<Outcome, Defect>>;

    fn as_worker_instance(&mut self) -> Option<&mut WorkerInstance> {
        None
    }

    /// The attempt begins with the next `advance`.
    fn start_attempt(&mut self, id: OperationId, idempotency_key: String, number: u32);

    /// Resolves when an attempt needs `advance`, or has ended. It may be cancelled.
    fn wait_for_attempts(&mut self) -> BoxFuture<'_, Result<()>>;
}

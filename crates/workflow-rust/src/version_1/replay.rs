//! Replays a journal of version 1 until it is known which of the possible orders of its branches wrote it.

use quirelog_workflow::version_1::{AMBIGUOUS_ORDER_REASON, JournalOrder, UNKNOWN_POLL_COUNT_REASON};
use quirelog_workflow::{Defect, Exit, ReplayEnd, StoredEntry};
use quirelog_workflow_protocol::EntryKind;

use super::instance::Instance;
use super::markers::MarkerMode;
use crate::definition::Program;

/// One pass over the journal.
pub struct Replay {
    /// After a mismatch, its next exit is the pause.
    pub instance: Instance,
    marker_mode: MarkerMode,
    is_mismatch: bool,
    /// From this entry on, the journal has the number of polls.
    first_exact_index: u32,
    /// The entries for `probe_branch_order`, by ascending index.
    probed_indexes: Vec<u32>,
    /// Its results, up to the first mismatch.
    probe_results: Vec<bool>,
    /// The shared entries that lack their poll counts and precede steps of one name, by ascending index.
    inexact_shared_indexes: Vec<u32>,
}

impl Replay {
    /// `page` must not end between two markers: all those that follow an entry must be known before the code that follows it runs.
    pub fn replay_page(&mut self, page: Vec<StoredEntry>) {
        let markers = page.iter().map(|stored| &stored.entry.step).filter(|step| step.kind == EntryKind::Version);
        self.instance.lock_steps().markers.recorded.extend(markers.cloned());
        for StoredEntry { index, entry, .. } in page {
            if self.is_mismatch {
                return;
            }
            // This poll was omitted before cluster version 4.
            if entry.trial_polls.last().is_some_and(|poll| poll.step == entry.step) {
                self.first_exact_index = self.first_exact_index.min(index);
            }
            let result = match self.probed_indexes.binary_search(&index) {
                Ok(_) => self.instance.probe_branch_order(index, entry).map(|result| self.probe_results.push(result)),
                Err(_) => self.instance.replay(index, entry),
            };
            if let Err(defect) = result {
                self.instance.lock_steps().operations.exit = Some(Exit::Paused(defect));
                self.is_mismatch = true;
            }
        }
    }

    fn pause(&self, reason: &str) {
        self.instance.lock_steps().operations.exit = Some(Exit::Paused(Defect(reason.into())));
    }

    /// Whether a recorded step has another occurrence in `other`, which ran under the other `MarkerMode`.
    fn has_exchanged_steps(&self, other: &Self) -> bool {
        let (steps, other_steps) = (self.instance.lock_steps(), other.instance.lock_steps());
        steps.markers.list_exchanged_steps(&other_steps.markers).any(|step| steps.operations.find(step).is_none())
    }
}

pub struct ReplayChooser {
    program: Program,
    input: String,
    order: JournalOrder,
    /// The replay under `MarkerMode::Skip`, if it needs a second one.
    first_replay: Option<Replay>,
    /// The chosen replay, if a further one must probe its `inexact_shared_indexes`.
    unverified_replay: Option<Replay>,
}

impl ReplayChooser {
    pub fn new(program: Program, input: String, order: JournalOrder) -> Self {
        Self { program, input, order, first_replay: None, unverified_replay: None }
    }

    pub fn create_first_pass(&self) -> Replay {
        self.create_pass(MarkerMode::Skip, Vec::new())
    }

    fn create_pass(&self, marker_mode: MarkerMode, probed_indexes: Vec<u32>) -> Replay {
        Replay {
            instance: Instance::new(&self.program, self.input.clone(), marker_mode),
            marker_mode,
            is_mismatch: false,
            first_exact_index: if self.order.is_exact { 0 } else { u32::MAX },
            probed_indexes,
            probe_results: Vec::new(),
            inexact_shared_indexes: Vec::new(),
        }
    }

    /// Replaces `replay`, which has had the last entry, with the chosen one or with the next pass.
    pub fn finish_replay(&mut self, replay: &mut Replay, has_passed_end: bool) -> ReplayEnd {
        replay.instance.finish_replay(has_passed_end && !replay.is_mismatch);
        let inexact_indexes = self.order.confirmed_entry_count..replay.first_exact_index;
        replay.inexact_shared_indexes = Vec::from_iter(replay.instance.lock_steps().sharing.list_collision_indexes());
        replay.inexact_shared_indexes.retain(|index| inexact_indexes.contains(index));

        if let Some(unverified_replay) = self.unverified_replay.take() {
            let probe_results = std::mem::replace(replay, unverified_replay).probe_results;
            if probe_results.is_empty() || probe_results.contains(&true) {
                replay.pause(UNKNOWN_POLL_COUNT_REASON);
            }
            // The polls of a probe can cause a mismatch, which leaves the later entries to another replay.
            replay.inexact_shared_indexes.drain(..probe_results.len());
        } else if let Some(first_replay) = self.first_replay.take() {
            // If both match the journal but give an entry to different steps, the workflow pauses. That write confirms the
            // first replay's order for a later `resume`.
            if !first_replay.is_mismatch && !replay.is_mismatch && first_replay.has_exchanged_steps(replay) {
                first_replay.pause(AMBIGUOUS_ORDER_REASON);
            }
            if replay.is_mismatch || !first_replay.is_mismatch {
                *replay = first_replay;
            }
        } else if self.needs_second_replay(replay) {
            let second_replay = self.create_pass(MarkerMode::Suspend, Vec::new());
            self.first_replay = Some(std::mem::replace(replay, second_replay));
            return ReplayEnd::Repeat;
        }
        let is_paused = matches!(replay.instance.lock_steps().operations.exit, Some(Exit::Paused(_)));
        if is_paused || replay.inexact_shared_indexes.is_empty() {
            return ReplayEnd::Done;
        }
        let probe = self.create_pass(replay.marker_mode, replay.inexact_shared_indexes.clone());
        self.unverified_replay = Some(std::mem::replace(replay, probe));
        ReplayEnd::Repeat
    }

    /// Whether the journal may have been written under `MarkerMode::Suspend`, although `replay` skipped its markers.
    fn needs_second_replay(&self, replay: &Replay) -> bool {
        let steps = replay.instance.lock_steps();
        let is_order_unknown = steps.operations.version_1.has_name_collision && !self.order.is_marker_order_confirmed;
        steps.markers.has_skipped && (replay.is_mismatch || is_order_unknown)
    }
}

//! Decides what a version marker returns if the journal has no entry for it.
//!
//! Such a marker must leave no trace in a replay. If it suspended its branch, other branches would register their steps
//! first, and steps of one name would exchange their occurrences.

use std::sync::Arc;

use quirelog_workflow_protocol::{EntryKind, StepId};
use rustc_hash::{FxHashMap, FxHashSet};

/// The JSON text of the version of a marker that is newer than the journal.
pub const UNRECORDED_VERSION: &str = "0";

/// What happens at a marker without an entry.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum MarkerMode {
    /// The workflow is passing this point for the first time, so the executor writes an entry.
    #[default]
    Record,
    /// The workflow passed this point before the marker existed. The marker returns 0 without suspending its branch.
    Skip,
    /// As `Skip`, but the marker returns once all branches wait. Journals of earlier releases can depend on that: they
    /// lack a marker whose branch was dropped at once.
    Suspend,
}

#[derive(Default)]
pub struct Markers {
    pub mode: MarkerMode,
    /// The markers in the loaded part of the journal that have not been delivered yet.
    pub recorded: FxHashSet<StepId>,
    /// Whether any marker has returned under `MarkerMode::Skip`.
    pub has_skipped: bool,
    /// The version that a marker has returned, by its name and its current version. The values are JSON text.
    versions: FxHashMap<(Arc<str>, u32), String>,
    /// By unrecorded marker, the steps that were registered between its return and the next completion.
    successors: FxHashMap<StepId, Vec<StepId>>,
    /// The operation that was completed last, if it was an unrecorded marker.
    pub last_unrecorded: Option<StepId>,
}

impl Markers {
    /// Whether `marker` is newer than the part of the journal that is being replayed.
    pub fn is_unrecorded(&self, marker: &StepId) -> bool {
        self.mode != MarkerMode::Record && !self.recorded.contains(marker)
    }

    pub fn add_successor(&mut self, step: &StepId) {
        if let Some(marker) = self.last_unrecorded.as_ref().filter(|_| step.kind != EntryKind::Version) {
            self.successors.entry(marker.clone()).or_default().push(step.clone());
        }
    }

    /// The steps after a marker that have another occurrence in `other`, a replay of the same journal in the other mode.
    pub fn list_exchanged_steps<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a StepId> {
        let pairs = self
            .successors
            .iter()
            .flat_map(|(marker, steps)| steps.iter().zip(other.successors.get(marker).into_iter().flatten()));
        let pairs = pairs.filter(|(own, other)| own != other && (own.kind, &own.name) == (other.kind, &other.name));
        pairs.flat_map(<[_; 2]>::from)
    }

    /// The version to record for `marker`: the one that it returned when the workflow last passed it.
    pub fn choose_version(&self, marker: &StepId, current_version: u32) -> String {
        self.versions
            .get(&(marker.name.clone(), current_version))
            .cloned()
            .unwrap_or_else(|| current_version.to_string())
    }

    pub fn set_version(&mut self, marker: &StepId, current_version: u32, version: &str) {
        let (is_unrecorded, key) = (self.is_unrecorded(marker), (marker.name.clone(), current_version));
        if !is_unrecorded || !self.versions.contains_key(&key) {
            self.versions.insert(key, version.to_owned());
        }
        self.recorded.remove(marker);
    }
}

//! Derives the activations of a replay from the journal alone, so that a whole page reaches the worker in one message.
//!
//! `SdkRun` then checks each answer as if it had asked for it. It derives the same jobs from the steps in progress, unless
//! it finds a mismatch first.

use quirelog_workflow_protocol::{Activation, Job, Marker};
use rustc_hash::FxHashMap;

use crate::entry::{Entry, EntryKind, StepId};
use crate::run::Run;
use crate::schedule::ScheduledTimer;
use crate::tables::journal::StoredEntry;

/// The journal does not bound the answers to a page: they repeat the input of each message, and name each step that was dropped.
/// If they do not fit in memory, the replay is repeated with one activation at a time, which needs what the first execution did.
#[derive(Default)]
pub struct PrefetchFallback {
    is_active: bool,
}

impl PrefetchFallback {
    /// Call it before the replay.
    pub fn prepare_run(&self, run: &mut dyn Run) {
        if let Some(instance) = run.as_worker_instance().filter(|_| self.is_active) {
            instance.disable_prefetch();
        }
    }

    /// Returns whether the replay must be repeated in a new run.
    pub fn take_repeat(&mut self, run: &mut dyn Run) -> bool {
        let has_overflow = run.as_worker_instance().is_some_and(|instance| instance.has_prefetch_overflow());
        self.is_active |= has_overflow;
        has_overflow
    }
}

pub struct ReplayPlanner {
    /// The job and the time of the last entry, which wait for the markers that follow that entry.
    job: Option<(Job, u64)>,
    markers: Vec<Marker>,
    /// The values of the scheduled timers that have not expired.
    timer_outputs: FxHashMap<StepId, String>,
}

impl ReplayPlanner {
    pub fn new(started_at_ms: u64) -> Self {
        Self { job: Some((Job::Start, started_at_ms)), markers: Vec::new(), timer_outputs: FxHashMap::default() }
    }

    /// The job of the journal's last entry is in no page, since only the loader knows whether it is a replay.
    pub fn plan_page(&mut self, page: &[StoredEntry]) -> Vec<Activation> {
        let mut activations = Vec::new();
        for StoredEntry { entry, committed_at_ms, .. } in page {
            if entry.step.kind == EntryKind::Version {
                let version = entry.outcome.as_ref().ok().and_then(|json| json.parse().ok());
                self.markers.extend(version.map(|version| Marker { step: entry.step.clone(), version }));
                continue;
            }
            let (next_job, markers) = (self.derive_job(entry), std::mem::take(&mut self.markers));
            let job = std::mem::replace(&mut self.job, next_job.map(|job| (job, *committed_at_ms)));
            activations.extend(job.map(|(job, time_ms)| Activation { job, is_replay: true, time_ms, markers }));
        }
        activations
    }

    /// Returns `None` for an entry that is not the last of its step.
    fn derive_job(&mut self, Entry { step, outcome, .. }: &Entry) -> Option<Job> {
        let outcome = match (step.kind, outcome) {
            (EntryKind::Cancel, _) => return Some(Job::Cancel),
            (EntryKind::Timer, Ok(json)) => {
                if let Ok(timer) = serde_json::from_str::<ScheduledTimer>(json) {
                    self.timer_outputs.insert(step.replace_kind(EntryKind::Sleep), timer.format_output());
                }
                return None;
            }
            (EntryKind::RunKey | EntryKind::Call | EntryKind::SendSignal, Ok(_)) => return None,
            (EntryKind::Run, Err(error)) if error.retry_at_ms.is_some() => return None,
            (EntryKind::Sleep, Ok(_)) => Ok(self.timer_outputs.remove(step).unwrap_or_else(|| "null".into())),
            _ => outcome.clone(),
        };
        Some(Job::Deliver { step: crate::sdk_run::convert_to_sdk_step(step.clone()), outcome })
    }
}

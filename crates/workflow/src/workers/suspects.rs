//! Finds the workflow that keeps ending workers. See journal/worker-failures.md.
//!
//! Every run that had work in progress at a worker's loss is a suspect until it completes that work. After a second loss a
//! suspect waits for a turn, of which only a few run at once, and after a third its turn has its worker's isolation lock. A
//! turn lasts long enough to repeat the last loss. A loss after its end is no evidence, since other suspects run by then.
//! A record has the workflow's id, since a short run has no row yet. The records are a cache: a session's next owner starts again.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quirelog_format::SessionId;
use quirelog_workflow_protocol::Job;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use super::worker::IsolationLock;
use crate::entry::StepId;

const LIMITED_LOSS_COUNT: u32 = 2;
const ISOLATED_LOSS_COUNT: u32 = 3;
const BLAMED_LOSS_COUNT: u32 = 5;
const LIMITED_RUN_COUNT: usize = 32;
/// A turn lasts this much longer than twice the age of the last run at its loss.
const TURN_MARGIN: Duration = Duration::from_millis(500);
/// The longest first turn, which limits the delay after two unrelated losses. Each further loss quadruples it, so that work
/// which takes minutes to end a worker is found too.
const INITIAL_TURN_TIMEOUT: Duration = Duration::from_secs(5);
/// For the record of a workflow that has ended or moved meanwhile.
const RECORD_RETENTION: Duration = Duration::from_secs(86_400);

pub struct Suspects {
    records: Mutex<FxHashMap<(SessionId, String), Record>>,
    limited_permits: Arc<Semaphore>,
}

/// A job whose answer proves that a suspect's work has completed. That of a step covers its function and the code after it.
#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Milestone {
    Start,
    Cancellation,
    Step(StepId),
}

#[derive(Clone)]
struct Record {
    loss_count: u32,
    /// Without those after the end of a turn.
    evident_loss_count: u32,
    last_loss: Loss,
    recorded_at: Instant,
}

#[derive(Clone)]
pub struct Loss {
    pub worker_id: String,
    /// What the worker had been asked to do, such as `an attempt of run "charge"`.
    pub description: String,
    pub milestones: FxHashSet<Milestone>,
    pub run_age: Duration,
    /// Whether the worker was still connected.
    pub is_timeout: bool,
}

pub enum Admission {
    Unsuspected,
    Suspected(Turn),
    Blamed(String),
}

/// A suspect's permission to run.
pub struct Turn {
    record: Record,
    permit: Option<OwnedSemaphorePermit>,
}

/// The part of a suspect's run in which a loss adds to the earlier ones.
pub struct Probation {
    /// Those that the run has not reached.
    pub milestones: FxHashSet<Milestone>,
    /// `None` for a run that needed no turn.
    turn_end: Option<Instant>,
    /// Holds the turn's permit or lock until its timeout.
    _turn_task: AbortOnDropHandle<()>,
}

impl From<&Job> for Milestone {
    fn from(job: &Job) -> Self {
        match job {
            Job::Start => Self::Start,
            Job::Cancel => Self::Cancellation,
            Job::Deliver { step, .. } | Job::StartAttempt { step, .. } => Self::Step(step.clone()),
        }
    }
}

impl Default for Suspects {
    fn default() -> Self {
        Self { records: Mutex::default(), limited_permits: Arc::new(Semaphore::new(LIMITED_RUN_COUNT)) }
    }
}

impl Suspects {
    pub fn contains(&self, session: &SessionId, workflow_id: &str) -> bool {
        let records = self.records.lock();
        !records.is_empty() && records.contains_key(&(session.clone(), workflow_id.to_owned()))
    }

    /// A blame is returned once, so that a resumed workflow starts without a record.
    pub async fn admit_workflow(&self, session: &SessionId, workflow_id: &str) -> Admission {
        let Some(record) = self.records.lock().get(&(session.clone(), workflow_id.to_owned())).cloned() else {
            return Admission::Unsuspected;
        };
        if record.evident_loss_count >= BLAMED_LOSS_COUNT {
            self.clear_workflow(session, workflow_id);
            let Loss { worker_id, description, .. } = record.last_loss;
            return Admission::Blamed(format!(
                "its worker has ended or stopped answering {} times in a row, the last times with no other suspect; the \
                 last worker was {worker_id:?}, during {description}",
                record.loss_count
            ));
        }
        let permit = match record.evident_loss_count {
            LIMITED_LOSS_COUNT => self.limited_permits.clone().acquire_owned().await.ok(),
            _ => None,
        };
        Admission::Suspected(Turn { record, permit })
    }

    pub fn record_loss(&self, session: &SessionId, workflow_id: &str, probation: Option<Probation>, mut loss: Loss) {
        let (mut records, now) = (self.records.lock(), Instant::now());
        let id = (session.clone(), workflow_id.to_owned());
        let (mut loss_count, mut evident_loss_count) = (1, 1);
        if let Some((probation, record)) = probation.zip(records.get(&id)) {
            let is_evident = probation.turn_end.is_none_or(|end| now < end);
            loss_count += record.loss_count;
            evident_loss_count = record.evident_loss_count + u32::from(is_evident);
            loss.milestones.extend(probation.milestones);
        }
        records.insert(id, Record { loss_count, evident_loss_count, last_loss: loss, recorded_at: now });
    }

    pub fn clear_workflow(&self, session: &SessionId, workflow_id: &str) {
        self.records.lock().remove(&(session.clone(), workflow_id.to_owned()));
    }

    pub fn remove_expired(&self) {
        self.records.lock().retain(|_, record| record.recorded_at.elapsed() < RECORD_RETENTION);
    }
}

impl Turn {
    /// The worker in which the last run stalled. It may stall every run.
    pub fn get_avoided_worker(&self) -> Option<&str> {
        self.record.last_loss.is_timeout.then_some(&self.record.last_loss.worker_id)
    }

    pub fn needs_isolation(&self) -> bool {
        self.record.evident_loss_count >= ISOLATED_LOSS_COUNT
    }

    pub fn start_probation(self, isolation_lock: Option<IsolationLock>) -> Probation {
        let Self { record, permit } = self;
        let growth = 4u32.saturating_pow(record.loss_count.saturating_sub(LIMITED_LOSS_COUNT));
        let turn_end = Instant::now() + (2 * record.last_loss.run_age + TURN_MARGIN).min(INITIAL_TURN_TIMEOUT * growth);
        let turn_task = tokio::spawn(async move {
            sleep_until(turn_end).await;
            drop((permit, isolation_lock));
        });
        Probation {
            milestones: record.last_loss.milestones,
            turn_end: (record.evident_loss_count >= LIMITED_LOSS_COUNT).then_some(turn_end),
            _turn_task: AbortOnDropHandle::new(turn_task),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of losses before the blame. Loss `late_index` comes after the end of its turn.
    async fn count_losses_until_blame(late_index: Option<u32>) -> u32 {
        let (suspects, session) = (Suspects::default(), SessionId::new("a").unwrap());
        for index in 0..100 {
            let probation = match suspects.admit_workflow(&session, "1").await {
                Admission::Unsuspected => None,
                Admission::Suspected(turn) => Some(turn.start_probation(None)),
                Admission::Blamed(_) => return index,
            };
            let run_age = if late_index == Some(index) { 3 * TURN_MARGIN } else { Duration::from_millis(10) };
            tokio::time::sleep(run_age).await;
            let (worker_id, description, milestones) = Default::default();
            let loss = Loss { worker_id, description, milestones, run_age, is_timeout: false };
            suspects.record_loss(&session, "1", probation, loss);
        }
        panic!("the workflow was not blamed after 100 losses")
    }

    #[tokio::test(start_paused = true)]
    async fn blame_takes_exactly_five_losses_without_those_after_a_turn() {
        assert_eq!(count_losses_until_blame(None).await, 5);
        assert_eq!(count_losses_until_blame(Some(4)).await, 6);
    }
}

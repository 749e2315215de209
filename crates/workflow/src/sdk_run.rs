//! A run of journal version 2: turns entries into activations of an SDK, and its commands into operations.

use std::collections::VecDeque;

use futures::FutureExt;
use futures::future::BoxFuture;
use quirelog_engine::error::Result;
use quirelog_workflow_protocol::{Activation, ArgumentHash, Command, Job, Marker, Request};
use rusqlite::Connection;
use rustc_hash::FxHashMap;

use crate::entry::{Defect, Entry, EntryKind, Outcome, StepId};
use crate::operations::{Exit, OperationId, Operations};
use crate::run::{ReplayEnd, Run};
use crate::tables::journal::StoredEntry;
use crate::work::{AttemptStage, Continuation, Queue, Work};
use crate::{Instance, WorkerInstance};

/// The kind in a step's id, with that of its other entries.
const OTHER_ENTRY_KINDS: [(EntryKind, EntryKind); 4] = [
    (EntryKind::Sleep, EntryKind::Timer),
    (EntryKind::Run, EntryKind::RunKey),
    (EntryKind::Call, EntryKind::Reply),
    (EntryKind::SendSignal, EntryKind::SignalReceipt),
];

/// Converts the id of an entry to that of its step.
pub fn convert_to_sdk_step(step: StepId) -> StepId {
    let kinds = OTHER_ENTRY_KINDS.into_iter().find(|(_, entry_kind)| *entry_kind == step.kind);
    StepId { kind: kinds.map_or(step.kind, |(kind, _)| kind), ..step }
}

pub struct SdkRun {
    instance: Box<dyn Instance>,
    operations: Operations,
    /// Those that the SDK has not had. In a replay there is at most one, which waits for the markers that follow its entry.
    jobs: VecDeque<(Job, u64)>,
    /// The time of the last entry, or of the run's start. Each job is queued with it.
    time_ms: u64,
    /// Those markers with their indexes, until the code passes them.
    recorded_markers: FxHashMap<StepId, (u32, u32)>,
    is_mismatch: bool,
    has_conflicting_draws: bool,
}

impl SdkRun {
    pub fn new(instance: Box<dyn Instance>, started_at_ms: u64) -> Self {
        let (operations, recorded_markers, is_mismatch, has_conflicting_draws) = Default::default();
        let jobs = [(Job::Start, started_at_ms)].into();
        Self {
            instance,
            operations,
            jobs,
            time_ms: started_at_ms,
            recorded_markers,
            is_mismatch,
            has_conflicting_draws,
        }
    }

    async fn send_jobs(&mut self, is_replay: bool) -> Result<()> {
        while let Some((job, time_ms)) = self.jobs.pop_front().filter(|_| self.operations.exit.is_none()) {
            let markers = self.recorded_markers.iter();
            let markers = markers.map(|(step, &(_, version))| Marker { step: step.clone(), version }).collect();
            let commands = self.instance.activate(Activation { job, is_replay, time_ms, markers }).await?;
            self.apply_commands(commands);
        }
        let missed_marker = self.recorded_markers.drain().min_by_key(|(_, (index, _))| *index);
        if let Some((step, (index, _))) = missed_marker {
            self.report_mismatch(index, &step);
        }
        Ok(())
    }

    fn apply_commands(&mut self, commands: Vec<Command>) {
        for command in commands {
            if let Some(exit) = self.apply_command(command) {
                self.operations.exit.get_or_insert(exit);
            }
        }
    }

    fn apply_command(&mut self, command: Command) -> Option<Exit> {
        match command {
            Command::Start { step, request, argument_hash } => return self.start_step(step, request, argument_hash),
            Command::Suspend { step } => self.operations.suspend(self.find_operation(&step)?),
            Command::Resume { step } => _ = self.operations.resume(self.find_operation(&step)?),
            Command::Drop { step } => _ = self.operations.remove(self.find_operation(&step)?),
            Command::PassMarker(Marker { step, .. }) if self.operations.find(&step).is_some() => {
                return Some(Exit::Paused(Defect(format!("the SDK passed {step} twice"))));
            }
            Command::PassMarker(Marker { step, version }) => {
                if self.recorded_markers.remove(&step).is_none() {
                    self.operations.insert(step.replace_kind(EntryKind::Version), Work::Marker(version), None);
                }
            }
            Command::EndAttempt { step, outcome } => {
                let id = self.operations.find(&step)?;
                if self.operations.get(id)?.work.is_running_attempt() {
                    self.operations.set_attempt_stage(id, AttemptStage::Ended(outcome));
                }
            }
            Command::RejectSignal { step } => _ = self.operations.rejected_signals.insert(step),
            Command::DeferCancellation { is_deferred } => self.operations.defer_cancellation(is_deferred),
            Command::Finish { outcome } => return Some(Exit::Returned(outcome)),
            Command::ContinueAsNew { input } => return Some(Exit::ContinuedAsNew { input }),
            Command::Pause { reason } => return Some(Exit::Paused(Defect(reason))),
        }
        None
    }

    fn start_step(&mut self, step: StepId, request: Request, argument_hash: Option<ArgumentHash>) -> Option<Exit> {
        if step.kind != request.get_kind() || self.find_operation(&step).is_some() {
            let reason = format!("the SDK started {step} twice, or with a request of kind {}", request.get_kind());
            return Some(Exit::Paused(Defect(reason)));
        }
        let work = Work::from_request(&step.name, request);
        self.operations.insert(StepId { kind: work.get_kind(), ..step }, work, argument_hash);
        None
    }

    /// `step` is an id of the SDK.
    fn find_operation(&self, step: &StepId) -> Option<OperationId> {
        self.operations.find(step).or_else(|| {
            let (_, entry_kind) = OTHER_ENTRY_KINDS.into_iter().find(|(kind, _)| *kind == step.kind)?;
            self.operations.find(&step.replace_kind(entry_kind))
        })
    }

    async fn replay_entry(&mut self, index: u32, entry: Entry) -> Result<()> {
        if entry.step.kind == EntryKind::Version {
            match entry.outcome.ok().and_then(|json| json.parse().ok()) {
                Some(version) => _ = self.recorded_markers.insert(entry.step, (index, version)),
                None => self.report_mismatch(index, &entry.step),
            }
            return Ok(());
        }
        self.send_jobs(true).await?;
        let operation = self.operations.find(&entry.step).and_then(|id| self.operations.get(id));
        let is_expected = entry.step.kind == EntryKind::Cancel || operation.is_some_and(|found| found.is_queued());
        let hashes = operation.and_then(|operation| operation.argument_hash).zip(entry.argument_hash);
        if !is_expected || self.operations.exit.is_some() {
            self.report_mismatch(index, &entry.step);
        } else if let Some((hash, _)) = hashes.filter(|&(hash, recorded_hash)| hash.conflicts_with(recorded_hash)) {
            let code_behaviour = match hash.names {
                0 => "gives that step other arguments",
                ArgumentHash::RANDOM_DRAWS => {
                    "or its tracing subscriber has drawn a random value from outside the context, which that step's closure may capture"
                }
                _ => {
                    "gives that step other arguments or captured variables, such as a random value from outside the context"
                }
            };
            self.has_conflicting_draws = hash.names == ArgumentHash::RANDOM_DRAWS;
            let defect = Defect::from_mismatch(index, &entry.step, code_behaviour);
            (self.operations.exit, self.is_mismatch) = (Some(Exit::Paused(defect)), true);
        } else {
            self.operations.record_replay(index, &entry.step);
            self.deliver(entry);
        }
        Ok(())
    }

    fn report_mismatch(&mut self, index: u32, step: &StepId) {
        let exit = self.operations.exit.take();
        self.operations.exit = Some(Exit::Paused(self.operations.describe_mismatch(index, step, exit)));
        self.is_mismatch = true;
    }

    fn cancel_operations(&mut self) {
        let operations = self.operations.iterate().filter(|(_, operation)| operation.step.is_cancellable());
        for id in Vec::from_iter(operations.map(|(id, _)| id)) {
            self.operations.remove(id);
        }
        self.jobs.push_back((Job::Cancel, self.time_ms));
    }
}

impl Run for SdkRun {
    fn replay_page(&mut self, page: Vec<StoredEntry>) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            if let Some(instance) = self.instance.as_worker_instance().filter(|_| self.operations.exit.is_none()) {
                instance.prefetch_answers(&page).await?;
            }
            for StoredEntry { index, entry, committed_at_ms } in page {
                if !self.is_mismatch {
                    self.set_entry_time(committed_at_ms);
                    self.replay_entry(index, entry).await?;
                }
            }
            Ok(())
        })
    }

    fn finish_replay(&mut self, has_passed_end: bool) -> BoxFuture<'_, Result<ReplayEnd>> {
        if let Some(instance) = self.instance.as_worker_instance() {
            instance.end_prefetch();
        }
        let is_replay = has_passed_end || !self.recorded_markers.is_empty();
        Box::pin(async move { self.send_jobs(is_replay).await.map(|()| ReplayEnd::Done) })
    }

    fn has_conflicting_draws(&self) -> bool {
        self.has_conflicting_draws
    }

    fn exclude_subscriber_draws(&mut self) {
        self.instance.exclude_subscriber_draws();
    }

    fn get_operations(&mut self) -> &mut Operations {
        &mut self.operations
    }

    fn advance(&mut self) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            self.send_jobs(false).await?;
            if self.operations.exit.is_none() && self.operations.has_queued(Queue::Attempt) {
                self.wait_for_attempts().now_or_never().transpose()?;
            }
            Ok(())
        })
    }

    fn set_entry_time(&mut self, time_ms: u64) {
        self.time_ms = time_ms;
    }

    fn deliver(&mut self, Entry { step, outcome, .. }: Entry) {
        if step.kind == EntryKind::Cancel {
            return self.cancel_operations();
        }
        let Some(id) = self.operations.find(&step) else { return };
        let is_suspended = self.operations.get(id).is_some_and(|operation| operation.is_suspended);
        match self.operations.complete(id, outcome) {
            Some(Continuation::Next(work)) => {
                let next_id = self.operations.insert(StepId { kind: work.get_kind(), ..step }, work, None);
                if is_suspended {
                    self.operations.suspend(next_id);
                }
            }
            // The code has passed a marker before its entry.
            Some(Continuation::End(outcome)) if step.kind != EntryKind::Version => {
                self.jobs.push_back((Job::Deliver { step: convert_to_sdk_step(step), outcome }, self.time_ms));
            }
            _ => {}
        }
    }

    fn run_transaction(&mut self, id: OperationId, connection: &Connection) -> Option<Result<Outcome, Defect>> {
        Some(self.instance.run_transaction(&self.operations.get(id)?.step, connection))
    }

    fn as_worker_instance(&mut self) -> Option<&mut WorkerInstance> {
        self.instance.as_worker_instance()
    }

    fn start_attempt(&mut self, id: OperationId, idempotency_key: String, number: u32) {
        let step = self.operations.get(id).map(|operation| operation.step.clone());
        self.jobs.extend(step.map(|step| (Job::StartAttempt { step, number, idempotency_key }, self.time_ms)));
    }

    fn wait_for_attempts(&mut self) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            let commands = self.instance.receive_commands().await?;
            self.apply_commands(commands);
            Ok(())
        })
    }
}

//! Computes the entries that need no transaction: times, random values, deadlines, keys, backoffs and messages.

use std::time::Duration;

use quirelog_engine::error::Result;
use quirelog_engine::session::Session;
use quirelog_faults::{Switch, has_switch};
use quirelog_format::SessionId;
use quirelog_workflow_protocol::{AttemptPolicy, MessageRequest, Timer};
use rustc_hash::FxHashMap;
use serde::Serialize;

use super::binding::check_targets;
use super::{RETRY_BACKOFF, Runtime, wait_for_retry};
use crate::entry::{Outcome, StepId};
use crate::message::{
    Binding, Caller, LostStart, Message, MessageSeed, OutgoingMessage, Signal, check_message, check_signal,
    format_signal_arguments,
};
use crate::operations::{Operation, OperationId, Operations};
use crate::run_identity::{RunIdentity, RunNumber};
use crate::time::convert_to_timestamp;
use crate::work::{Attempt, AttemptStage, Queue, Work};
use crate::{Error, Schedule, WorkflowParent};

/// Bounds the concurrent lookups of a wide fan-out, and the time between a lookup and its message.
const MAX_CHECKED_TARGET_COUNT: usize = 256;

pub struct Recorder<'a> {
    runtime: &'a Runtime,
    session: &'a Session,
    workflow_key: i64,
    message_seed: MessageSeed,
    identity: RunIdentity,
    /// Whether the workflow may have sent its next messages before a restore.
    is_restored: bool,
    /// By queued message, the binding or the step's error.
    checked_targets: FxHashMap<OperationId, Result<Binding, Error>>,
}

impl<'a> Recorder<'a> {
    pub fn new(
        runtime: &'a Runtime,
        session: &'a Session,
        workflow_key: i64,
        message_seed: MessageSeed,
        identity: RunIdentity,
        is_restored: bool,
    ) -> Self {
        Self {
            runtime,
            session,
            workflow_key,
            message_seed,
            identity,
            is_restored,
            checked_targets: FxHashMap::default(),
        }
    }

    /// Whether `check_targets` must precede the record of operation `id`.
    pub fn needs_target_check(&self, operations: &Operations, id: OperationId) -> bool {
        self.find_target_to_check(operations, id).is_some() && !self.checked_targets.contains_key(&id)
    }

    /// The target of operation `id` and whether it may be created, if that is a message. In journal version 1 a `send` or a
    /// `call` is recorded without a check, and dropped later if its target had been deleted.
    fn find_target_to_check(&self, operations: &Operations, id: OperationId) -> Option<(SessionId, bool)> {
        let is_version_2 = matches!(self.identity.number, RunNumber::Version2(_));
        let work = &operations.get(id)?.work;
        let message = work.get_message().filter(|_| is_version_2 || matches!(work, Work::SendSignal { .. }))?;
        Some((SessionId::new(&message.session_id).ok()?, message.create_session))
    }

    /// Looks up the targets of the next messages together. It retries infrastructure errors, which would discard the
    /// buffered entries.
    pub async fn check_targets(&mut self, operations: &Operations) {
        let ids = operations.list_queue(Queue::Message).map(|(_, id)| id).take(MAX_CHECKED_TARGET_COUNT);
        let (ids, targets): (Vec<_>, Vec<_>) =
            ids.filter_map(|id| Some((id, self.find_target_to_check(operations, id)?))).unzip();
        let mut backoff = RETRY_BACKOFF;
        self.checked_targets = loop {
            match check_targets(&self.runtime.engine, self.session, &targets).await {
                Ok(decisions) => break ids.into_iter().zip(decisions).collect(),
                Err(error) => wait_for_retry(&mut backoff, self.session, &error).await,
            }
        };
    }

    /// Call it when no message is queued, since a suspended one may be resumed much later.
    pub fn forget_targets(&mut self) {
        self.checked_targets.clear();
    }

    /// Returns the outcome of the entry of operation `id`, and its message for the outbox. The operation must be one of
    /// `Operations::find_unrecorded`, and loses its payload.
    pub fn record(&mut self, operations: &mut Operations, id: OperationId) -> (Outcome, Option<OutgoingMessage>) {
        let clock = &self.runtime.engine.clock;
        let (min_time_ms, time_ms) = (operations.min_time_ms, clock.now_ms().max(operations.min_time_ms));
        let stable_step = operations.get(id).and_then(|operation| operations.stable_steps.derive_id(&operation.step));
        let Operation { step, work, .. } = operations.get_mut(id).expect("the operation is pending");
        let step = stable_step.as_ref().unwrap_or(step);
        if let Some(outcome) = record_value(work, time_ms) {
            return (outcome, None);
        }
        let outcome = match work {
            // Rounding up would let a message that races with a zero duration leave before the timer is due.
            Work::StartTimer(Timer::Duration { duration_ms: 0 }) => encode_entry(&convert_to_timestamp(time_ms)),
            Work::StartTimer(Timer::Duration { duration_ms }) => encode_entry(&convert_to_timestamp(
                clock.now_ceiling_ms().max(min_time_ms).saturating_add(*duration_ms),
            )),
            Work::StartTimer(Timer::Deadline { deadline }) => encode_entry(deadline),
            Work::StartTimer(Timer::Schedule { expression, time_zone, jitter_ms, after }) => {
                let schedule = Schedule::new(expression, time_zone);
                let schedule = schedule.map(|schedule| schedule.with_jitter(Duration::from_millis(*jitter_ms)));
                schedule.and_then(|schedule| encode_entry(&schedule.draw_deadline(*after)?))
            }
            Work::DeriveKey(_) => encode_entry(&self.identity.derive_idempotency_key(self.session.id(), step)),
            Work::Attempt(Attempt { policy, number, stage: AttemptStage::Ended(outcome), .. }) => {
                std::mem::replace(outcome, Ok(String::new())).map_err(|mut error| {
                    let is_final = error.is_terminal() || error.is_outcome_unknown() || *number >= policy.max_attempts;
                    error.retry_at_ms =
                        (!is_final).then(|| clock.now_ms().saturating_add(draw_backoff_ms(policy, *number)));
                    error
                })
            }
            Work::Send(message) => return split_message(self.build_message(id, step, message, None)),
            // Only the target knows whether a restored workflow has made this call before. So that call is sent, and its
            // cancellation follows at once.
            Work::Call { deadline_ms: Some(deadline_ms), .. } if *deadline_ms <= time_ms && !self.is_restored => {
                Err(Error::deadline_passed())
            }
            Work::Call { message, deadline_ms } => {
                let caller = Caller::new(self.session.id().clone(), self.workflow_key, *deadline_ms);
                return split_message(self.build_message(id, step, message, Some(caller)));
            }
            Work::SendSignal { message, workflow_id } => {
                return split_message(self.build_signal(id, step, message, workflow_id));
            }
            _ => unreachable!("{step} is in no queue of unrecorded operations"),
        };
        (outcome, None)
    }

    /// Whether operation `id` has the target or the position of `start`. The messages to one target arrive in order, so an earlier
    /// one to that target would be listed too.
    pub fn may_replace_start(&self, operations: &Operations, id: OperationId, start: &LostStart) -> bool {
        let Operation { step, work, .. } = operations.get(id).expect("the operation is pending");
        let stable_step = operations.stable_steps.derive_id(step);
        let step = stable_step.as_ref().unwrap_or(step);
        work.get_message().is_some_and(|message| message.session_id == start.target.as_str())
            || self.message_seed.derive_callee_id(self.session.id(), step, &start.target, &start.input)
                == start.workflow_id
    }

    /// Returns the id of the started workflow too.
    fn build_message(
        &mut self,
        id: OperationId,
        step: &StepId,
        request: &mut MessageRequest,
        caller: Option<Caller>,
    ) -> Result<(String, OutgoingMessage), Error> {
        let target = check_message(&step.name, request).map_err(Error::not_run)?;
        // The writer binds the messages of journal version 1 together, when it writes them.
        let binding = self.checked_targets.remove(&id).unwrap_or(Ok(Binding::Unresolved))?;
        let input = std::mem::take(&mut request.input);
        let workflow_id = self.message_seed.derive_callee_id(self.session.id(), step, &target, &input);
        let parent = (!has_switch(Switch::NoMessageParents)).then(|| WorkflowParent {
            session: self.session.id().to_string(),
            id: Some(self.identity.workflow_id.clone()),
        });
        let message = Message::Start {
            workflow_id: workflow_id.clone(),
            name: step.name.to_string(),
            input,
            caller,
            binding,
            earlier_copies: None,
            parent,
            lost_history: None,
        };
        Ok((workflow_id, OutgoingMessage { target, message }))
    }

    /// Returns the id of the signal too.
    fn build_signal(
        &mut self,
        operation_id: OperationId,
        step: &StepId,
        request: &mut MessageRequest,
        workflow_id: &str,
    ) -> Result<(String, OutgoingMessage), Error> {
        let target = check_signal(&step.name, workflow_id, request).map_err(Error::signal_refused)?;
        let binding = self.checked_targets.remove(&operation_id).expect("the target of a signal is checked")?;
        let payload = std::mem::take(&mut request.input);
        let arguments = format_signal_arguments(workflow_id, &payload);
        let id = self.message_seed.derive_callee_id(self.session.id(), step, &target, &arguments);
        let sender = Caller {
            workflow_id: Some(self.identity.workflow_id.clone()),
            ..Caller::new(self.session.id().clone(), self.workflow_key, None)
        };
        let (workflow_id, name) = (workflow_id.to_owned(), step.name.to_string());
        let message = Message::Signal(Signal {
            id: id.clone(),
            workflow_id,
            name,
            payload,
            sender,
            binding,
            earlier_copies: None,
            lost_history: None,
            sent_at_ms: None,
            excludes_sql_script: false,
        });
        Ok((id, OutgoingMessage { target, message }))
    }
}

/// The outcome of `work`, if it only records a value. `time_ms` is the workflow's time.
pub fn record_value(work: &Work, time_ms: u64) -> Option<Outcome> {
    Some(match work {
        Work::Marker(version) => encode_entry(version),
        Work::ReadClock => encode_entry(&convert_to_timestamp(time_ms)),
        Work::DrawInteger => encode_entry(&quirelog_random::draw_value::<u64>()),
        Work::DrawUuid => encode_entry(&quirelog_random::draw_uuid().to_string()),
        _ => return None,
    })
}

fn split_message(result: Result<(String, OutgoingMessage), Error>) -> (Outcome, Option<OutgoingMessage>) {
    match result {
        Ok((workflow_id, outgoing)) => (encode_entry(&workflow_id), Some(outgoing)),
        Err(error) => (Err(error), None),
    }
}

fn encode_entry(value: &impl Serialize) -> Outcome {
    Ok(serde_json::to_string(value)?)
}

/// The delay after the failure of attempt `number`.
fn draw_backoff_ms(policy: &AttemptPolicy, number: u32) -> u64 {
    let backoff_ms =
        policy.initial_backoff_ms.saturating_mul(2u64.saturating_pow(number - 1)).min(policy.max_backoff_ms);
    backoff_ms - quirelog_random::draw_up_to(backoff_ms / 4)
}

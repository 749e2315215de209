//! The stages of a step. Each stage ends with one journal entry, which decides the next stage or the step's result.
//!
//! | Step | Entries |
//! | --- | --- |
//! | `sleep` | `timer` with the deadline, then `sleep` |
//! | `run` | `run_key`, then one `run` for each attempt. A failed one carries the time of the next, so a backoff survives a crash and a changed policy cannot break a replay |
//! | `call` | `call` with the id of the called workflow, then `reply` |
//! | `send_signal` | `send_signal` with the id of the signal, then `signal_receipt` |
//! | Any other | One |

use std::sync::Arc;

use jiff::Timestamp;
use quirelog_format::SessionId;
use quirelog_workflow_protocol::{AttemptPolicy, MessageRequest, Request, Timer};
use serde::de::DeserializeOwned;

use crate::Error;
use crate::entry::{Defect, EntryKind, Outcome};
use crate::message::{format_reply_inbox_name, format_signal_inbox_name};
use crate::schedule::ScheduledTimer;
use crate::time::convert_deadline_to_ms;

/// What the executor must do for a step's next entry, unless a replay has it.
pub enum Work {
    /// Record this version.
    Marker(u32),
    ReadClock,
    DrawInteger,
    DrawUuid,
    Transact,
    StartTimer(Timer),
    Sleep {
        until_ms: u64,
        output: String,
    },
    DeriveKey(AttemptPolicy),
    Attempt(Attempt),
    Send(MessageRequest),
    Call {
        message: MessageRequest,
        deadline_ms: Option<u64>,
    },
    SendSignal {
        message: MessageRequest,
        workflow_id: String,
    },
    /// Take the oldest inbox row with this name.
    Receive {
        inbox_name: Arc<str>,
        row: AwaitedRow,
    },
    /// The same for a signal, without waiting.
    CheckSignal {
        inbox_name: Arc<str>,
    },
}

pub enum AwaitedRow {
    Signal,
    Reply(SentCall),
    SignalReceipt,
}

pub struct Attempt {
    pub policy: AttemptPolicy,
    pub idempotency_key: String,
    /// From 1.
    pub number: u32,
    pub stage: AttemptStage,
}

pub enum AttemptStage {
    /// It begins once it is due and everything before it is durable.
    Scheduled {
        not_before_ms: u64,
        last_error: Option<Error>,
    },
    Running,
    Ended(Outcome),
}

#[derive(Clone)]
pub struct SentCall {
    pub target: SessionId,
    pub callee_id: String,
    pub deadline_ms: Option<u64>,
}

/// The executor's queues, one for each kind of work.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Queue {
    Version,
    /// Entries that need no transaction and have no effect.
    Record,
    Message,
    Transact,
    Sleep,
    StartAttempt,
    Attempt,
    Receive,
    SignalCheck,
}

/// What follows an entry.
pub enum Continuation {
    Next(Work),
    /// The step returns this to the code.
    End(Outcome),
}

impl Work {
    /// The first stage of the step `name`.
    pub fn from_request(name: &str, request: Request) -> Self {
        match request {
            Request::Transact => Self::Transact,
            Request::Run { policy } => Self::DeriveKey(policy),
            Request::Sleep { timer } => Self::StartTimer(timer),
            Request::WaitForSignal => {
                Self::Receive { inbox_name: format_signal_inbox_name(name).into(), row: AwaitedRow::Signal }
            }
            Request::TryTakeSignal => Self::CheckSignal { inbox_name: format_signal_inbox_name(name).into() },
            Request::Send { message } => Self::Send(message),
            Request::Call { message, deadline } => {
                Self::Call { message, deadline_ms: deadline.map(convert_deadline_to_ms) }
            }
            Request::SendSignal { message, workflow_id } => Self::SendSignal { message, workflow_id },
            Request::ReadClock => Self::ReadClock,
            Request::DrawInteger => Self::DrawInteger,
            Request::DrawUuid => Self::DrawUuid,
        }
    }

    /// The kind of its entry.
    pub fn get_kind(&self) -> EntryKind {
        match self {
            Self::Marker(_) => EntryKind::Version,
            Self::ReadClock => EntryKind::Time,
            Self::DrawInteger | Self::DrawUuid => EntryKind::Random,
            Self::Transact => EntryKind::Transact,
            Self::StartTimer(_) => EntryKind::Timer,
            Self::Sleep { .. } => EntryKind::Sleep,
            Self::DeriveKey(_) => EntryKind::RunKey,
            Self::Attempt(_) => EntryKind::Run,
            Self::Send(_) => EntryKind::Send,
            Self::Call { .. } => EntryKind::Call,
            Self::SendSignal { .. } => EntryKind::SendSignal,
            Self::Receive { row: AwaitedRow::Signal, .. } => EntryKind::Signal,
            Self::Receive { row: AwaitedRow::Reply(_), .. } => EntryKind::Reply,
            Self::Receive { row: AwaitedRow::SignalReceipt, .. } => EntryKind::SignalReceipt,
            Self::CheckSignal { .. } => EntryKind::SignalCheck,
        }
    }

    /// Its queue, and the time at which it is due.
    pub fn get_queue(&self) -> (Queue, u64) {
        match self {
            Self::Marker(_) => (Queue::Version, 0),
            Self::ReadClock | Self::DrawInteger | Self::DrawUuid | Self::StartTimer(_) | Self::DeriveKey(_) => {
                (Queue::Record, 0)
            }
            Self::Transact => (Queue::Transact, 0),
            Self::Sleep { until_ms, .. } => (Queue::Sleep, *until_ms),
            Self::Attempt(attempt) => match attempt.stage {
                AttemptStage::Scheduled { not_before_ms, .. } => (Queue::StartAttempt, not_before_ms),
                AttemptStage::Running => (Queue::Attempt, 0),
                AttemptStage::Ended(_) => (Queue::Record, 0),
            },
            Self::Send(_) | Self::Call { .. } | Self::SendSignal { .. } => (Queue::Message, 0),
            Self::Receive { .. } => (Queue::Receive, 0),
            Self::CheckSignal { .. } => (Queue::SignalCheck, 0),
        }
    }

    pub fn get_message(&self) -> Option<&MessageRequest> {
        match self {
            Self::Send(message) | Self::Call { message, .. } | Self::SendSignal { message, .. } => Some(message),
            _ => None,
        }
    }

    pub fn is_running_attempt(&self) -> bool {
        matches!(self, Self::Attempt(Attempt { stage: AttemptStage::Running, .. }))
    }

    /// `outcome` is that of this stage's entry.
    pub(crate) fn continue_after(self, outcome: Outcome) -> Result<Continuation, Defect> {
        let next_work = match (self, outcome) {
            (Self::StartTimer(Timer::Schedule { .. }), Ok(json)) => {
                let timer: ScheduledTimer = decode_entry(&json, "scheduled timer")?;
                Self::Sleep { until_ms: convert_deadline_to_ms(timer.deadline), output: timer.format_output() }
            }
            (Self::StartTimer(_), Ok(json)) => {
                let deadline: Timestamp = decode_entry(&json, "deadline")?;
                Self::Sleep { until_ms: convert_deadline_to_ms(deadline), output: "null".into() }
            }
            (Self::Sleep { output, .. }, Ok(_)) => return Ok(Continuation::End(Ok(output))),
            (Self::DeriveKey(policy), Ok(json)) => {
                let stage = AttemptStage::Scheduled { not_before_ms: 0, last_error: None };
                Self::Attempt(Attempt { policy, idempotency_key: decode_entry(&json, "key")?, number: 1, stage })
            }
            (Self::Attempt(attempt), Err(error)) if let Some(not_before_ms) = error.retry_at_ms => {
                let stage = AttemptStage::Scheduled { not_before_ms, last_error: Some(error) };
                Self::Attempt(Attempt { number: attempt.number + 1, stage, ..attempt })
            }
            (Self::Call { message, deadline_ms }, Ok(json)) => {
                let callee_id: String = decode_entry(&json, "workflow id")?;
                let target = SessionId::new(&message.session_id).map_err(|error| Defect(error.to_string()))?;
                let inbox_name = format_reply_inbox_name(&callee_id).into();
                Self::Receive { inbox_name, row: AwaitedRow::Reply(SentCall { target, callee_id, deadline_ms }) }
            }
            (Self::SendSignal { .. }, Ok(json)) => {
                let signal_id: String = decode_entry(&json, "signal id")?;
                Self::Receive { inbox_name: format_reply_inbox_name(&signal_id).into(), row: AwaitedRow::SignalReceipt }
            }
            (_, outcome) => return Ok(Continuation::End(outcome)),
        };
        Ok(Continuation::Next(next_work))
    }
}

fn decode_entry<T: DeserializeOwned>(json: &str, description: &str) -> Result<T, Defect> {
    serde_json::from_str(json).map_err(|error| Defect(format!("recorded value is not a valid {description}: {error}")))
}

//! From an SDK to the core.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::{ArgumentHash, EntryKind, Marker, Outcome, StepId};

/// The core applies the commands of one answer together. If they end the run, none of their steps begins.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Command {
    /// The code awaits a new step, whose kind is that of `request`.
    Start {
        step: StepId,
        request: Request,
        /// The journal keeps it, and a replay with one that conflicts pauses the workflow. `None` matches any.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        argument_hash: Option<ArgumentHash>,
    },
    /// The code holds `step` without awaiting it. Its timer does not expire, its signal stays buffered, and its transaction,
    /// message or attempt does not begin.
    Suspend { step: StepId },
    /// The code awaits a suspended step again.
    Resume { step: StepId },
    /// The code will never await `step` again. What has begun outside the session is not undone.
    Drop { step: StepId },
    /// The code has passed a marker that is in [`Activation::markers`](crate::Activation::markers), or any marker outside
    /// a replay.
    PassMarker(Marker),
    /// The attempt of `step` has ended. The core decides whether another follows.
    EndAttempt { step: StepId, outcome: Outcome },
    /// The payload that was delivered to `step` did not decode, so a retry of the workflow waits for another signal.
    RejectSignal { step: StepId },
    /// While `is_deferred` holds, the core delivers no cancellation.
    DeferCancellation { is_deferred: bool },
    /// The function has returned.
    Finish { outcome: Outcome },
    /// Start another run with `input`, which is JSON text.
    ContinueAsNew { input: String },
    /// The code has a bug. Nothing of this answer is recorded, so that corrected code can continue.
    Pause { reason: String },
}

/// What a step asks of the core.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Request {
    /// Run the step's body in a transaction. Its value is the body's.
    Transact,
    /// Make attempts until one succeeds or `policy` allows no more. Its value is the last attempt's.
    Run { policy: AttemptPolicy },
    /// Its value is `null`, or the time of the occurrence for [`Timer::Schedule`].
    Sleep { timer: Timer },
    /// Take the oldest signal that has the step's name. Its value is the payload.
    WaitForSignal,
    /// The same without waiting. Its value is an array with the payload, or an empty one.
    TryTakeSignal,
    /// Start a workflow in another session. Its value is that workflow's id.
    Send { message: MessageRequest },
    /// The same, but its value is that workflow's output. At `deadline` the core asks the workflow to cancel, and still waits
    /// for its answer.
    Call { message: MessageRequest, deadline: Option<Timestamp> },
    /// Send the signal that has the step's name to the workflow `workflow_id` in the session of `message`, whose input is the
    /// payload. Its value is `null` once the signal is buffered there.
    SendSignal { message: MessageRequest, workflow_id: String },
    /// Its value is the workflow's time, in RFC 3339.
    ReadClock,
    /// Its value is a random integer below 2^64.
    DrawInteger,
    /// Its value is a random UUID.
    DrawUuid,
}

impl Request {
    /// The kind in the id of a step with this request.
    pub fn get_kind(&self) -> EntryKind {
        match self {
            Self::Transact => EntryKind::Transact,
            Self::Run { .. } => EntryKind::Run,
            Self::Sleep { .. } => EntryKind::Sleep,
            Self::WaitForSignal => EntryKind::Signal,
            Self::TryTakeSignal => EntryKind::SignalCheck,
            Self::Send { .. } => EntryKind::Send,
            Self::Call { .. } => EntryKind::Call,
            Self::SendSignal { .. } => EntryKind::SendSignal,
            Self::ReadClock => EntryKind::Time,
            Self::DrawInteger | Self::DrawUuid => EntryKind::Random,
        }
    }
}

/// The core records the deadline, so a sleeping workflow keeps it when the code changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Timer {
    Duration {
        duration_ms: u64,
    },
    Deadline {
        deadline: Timestamp,
    },
    /// The first occurrence of a cron `expression` that is later than `after`, plus a random delay of at most `jitter_ms`.
    Schedule {
        expression: String,
        time_zone: String,
        jitter_ms: u64,
        after: Timestamp,
    },
}

/// When the core makes another attempt. The SDK enforces an attempt's timeout, since only it can stop the code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttemptPolicy {
    pub max_attempts: u32,
    /// It doubles after each failure, and up to a quarter is taken off at random.
    pub initial_backoff_ms: u64,
    pub max_backoff_ms: u64,
}

/// The workflow that a `send` or a `call` starts, or the signal of a `send_signal`. Its name is the step's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MessageRequest {
    pub session_id: String,
    /// JSON text.
    pub input: String,
    /// Whether a session that has never existed is created. For any other absent session the step fails, and nothing is sent.
    #[serde(default)]
    pub create_session: bool,
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::BranchPath;

    #[test]
    fn commands_keep_their_json_form() {
        let branch = BranchPath::default().create_child(0, 1).create_child(2, 0);
        let step = StepId { branch, kind: EntryKind::Call, name: "credit".into(), occurrence: 3 };
        let input = u64::MAX.to_string();
        let message = MessageRequest { session_id: "acme".into(), input: input.clone(), create_session: true };
        let request = Request::Call { message, deadline: Some(Timestamp::UNIX_EPOCH) };
        let commands = [
            Command::Start { step, request, argument_hash: Some(ArgumentHash { values: 7, names: 1 }) },
            Command::Finish { outcome: Err(crate::Error::terminal("declined")) },
        ];
        let expected_json = json!([
            {
                "type": "start",
                "step": {"branch": "0.1/2.0", "kind": "call", "name": "credit", "occurrence": 3},
                "request": {
                    "type": "call",
                    "message": {"session_id": "acme", "input": input, "create_session": true},
                    "deadline": "1970-01-01T00:00:00Z",
                },
                "argument_hash": (1_u64 << 32) + 7,
            },
            {"type": "finish", "outcome": {"Err": {"kind": "terminal", "message": "declined"}}},
        ]);
        assert_eq!(serde_json::to_value(&commands).unwrap(), expected_json);
        assert_eq!(serde_json::from_value::<Vec<Command>>(expected_json).unwrap(), commands);
    }
}

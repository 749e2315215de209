//! Messages between sessions, as the outbox stores them and as they travel.

use quirelog_faults::{Defect, has_defect};
use quirelog_format::{SessionId, ShardId};
use quirelog_protocol::shard::{ShardSequence, Tombstone};
use quirelog_workflow_protocol::MessageRequest;
use serde::{Deserialize, Serialize};

use super::WorkflowParent;
use super::entry::{Outcome, StepId};
use super::run_identity::hash_parts;

/// The limit on a message's input or result.
pub const MAX_PAYLOAD_BYTES: usize = 1 << 20;
/// Above any encoded batch: a page of 1 MiB, then one message whose payload at most doubles when it is escaped.
pub const MAX_BATCH_BYTES: usize = 4 << 20;

/// The workflow that waits for the result of a `call`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Caller {
    pub session: SessionId,
    pub workflow_key: i64,
    /// Whether the caller has a row in its table of calls. Calls from before that table existed have none.
    #[serde(default)]
    pub is_tracked: bool,
    /// When the caller's session sends a `Message::Cancel`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deadline_ms: Option<u64>,
    /// Only the sender of a signal has it. The receipt repeats it, so the target's backup names the sender after a restore.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub workflow_id: Option<String>,
}

impl Caller {
    pub fn new(session: SessionId, workflow_key: i64, deadline_ms: Option<u64>) -> Self {
        Self { session, workflow_key, is_tracked: true, deadline_ms, workflow_id: None }
    }
}

/// The incarnation of its target that a message is meant for. It is durable before the message first leaves, and changes
/// only at the release of an imported sender, so every copy of the message gets the same decision.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Binding {
    /// The target's shard has not answered yet. Only earlier releases store a message in this state.
    Unresolved,
    /// The target was deleted and not created again, so the message never runs.
    Deleted,
    /// The first incarnation after this delete. With the default sequence it is the very first, which the message may
    /// create.
    After(ShardSequence),
}

/// A message that was stored without a binding precedes every tombstone.
impl Default for Binding {
    fn default() -> Self {
        Self::After(ShardSequence::default())
    }
}

impl Binding {
    /// The binding of a message that is sent now to a session with this tombstone.
    pub fn from_tombstone(tombstone: Option<Tombstone>) -> Self {
        match tombstone.filter(|_| !has_defect(Defect::NoSessionIncarnationCheck)) {
            None => Self::default(),
            Some(Tombstone { sequence, is_recreated: true }) => Self::After(sequence),
            Some(_) => Self::Deleted,
        }
    }

    /// Whether the incarnation is still there, given the binding that a new message would get.
    pub fn is_current(self, current: Self) -> bool {
        matches!((self, current), (Self::After(bound), Self::After(last_delete)) if last_delete <= bound)
    }
}

/// Identifies one copy of a message. Its target keeps the highest `sequence` of each `origin` for good.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutboxPosition {
    pub origin: String,
    pub sequence: i64,
}

/// What a restored session knows of a message that it repeats.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EarlierCopies {
    /// The target has acknowledged one, or the session no longer knows.
    Delivered,
    /// Only these can have arrived.
    Unacknowledged(Vec<OutboxPosition>),
}

/// Steps that a restore has lost without a record. They may include the next ones of a workflow, and so those of its messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostHistory {
    /// A time by which that history had ended.
    pub end_ms: u64,
    /// Set when the first workflow that has it runs.
    pub expires_at_ms: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Message {
    Start {
        workflow_id: String,
        name: String,
        input: String,
        caller: Option<Caller>,
        #[serde(default)]
        binding: Binding,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        earlier_copies: Option<EarlierCopies>,
        /// Absent in the messages of releases up to 0.3.0.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        parent: Option<WorkflowParent>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        lost_history: Option<LostHistory>,
    },
    Reply {
        workflow_key: i64,
        callee_id: String,
        outcome: Outcome,
        #[serde(default)]
        is_tracked: bool,
        /// That of the `ResendReply` which this answers.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        call_created_at_ms: Option<u64>,
        /// That of the `Caller`.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        workflow_id: Option<String>,
    },
    /// Asks for the reply to a call again, since a restore of the caller may have lost it. It follows the call's `Start`
    /// in the same outbox, and is ignored while the callee is unfinished.
    ResendReply {
        callee_id: String,
        caller: Caller,
        /// Identifies the call's row. A retry inserts another, which must not get the failure that it is retrying.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        call_created_at_ms: Option<u64>,
    },
    /// Continues a called workflow that has failed. The caller was retried, and waits for another reply.
    Retry {
        callee_id: String,
        caller: Caller,
        binding: Binding,
    },
    /// The deadline of a call has passed. It follows the call's `Start` or `Retry` in the same outbox.
    Cancel {
        callee_id: String,
    },
    Signal(Signal),
}

/// A signal from one workflow to another. `sender` awaits a `Message::Reply` whose `callee_id` is `id`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Signal {
    pub id: String,
    pub workflow_id: String,
    pub name: String,
    pub payload: String,
    pub sender: Caller,
    pub binding: Binding,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub earlier_copies: Option<EarlierCopies>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lost_history: Option<LostHistory>,
    /// Only if the release of a restored shard delivers it again. It then counts as having arrived at that time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sent_at_ms: Option<u64>,
    /// Whether a worker has sent it to a session outside its token's prefix, where it must not release a `sql_script`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub excludes_sql_script: bool,
}

impl Message {
    /// The others have none: they are bound to one call by the id of the callee.
    pub fn get_binding(&self) -> Option<Binding> {
        match self {
            Self::Start { binding, .. } | Self::Retry { binding, .. } | Self::Signal(Signal { binding, .. }) => {
                Some(*binding)
            }
            Self::Reply { .. } | Self::ResendReply { .. } | Self::Cancel { .. } => None,
        }
    }

    /// Returns the message's id too. `None` for a message that has no effect when it is repeated.
    pub fn get_earlier_copies_mut(&mut self) -> Option<(&str, &mut Option<EarlierCopies>)> {
        match self {
            Self::Start { workflow_id: id, earlier_copies, .. } | Self::Signal(Signal { id, earlier_copies, .. }) => {
                Some((id, earlier_copies))
            }
            Self::Reply { .. } | Self::ResendReply { .. } | Self::Retry { .. } | Self::Cancel { .. } => None,
        }
    }

    /// It has no effect on a message without an id of its own.
    pub fn set_id(&mut self, new_id: &str) {
        if let Self::Start { workflow_id: id, .. } | Self::Signal(Signal { id, .. }) = self {
            new_id.clone_into(id);
        }
    }

    /// Records that the message may have taken effect in `history`.
    pub fn add_lost_history(&mut self, mut history: LostHistory) {
        if let Self::Start { lost_history, .. } | Self::Signal(Signal { lost_history, .. }) = self {
            history.end_ms = history.end_ms.max(lost_history.map_or(0, |own| own.end_ms));
            *lost_history = Some(history);
        }
    }

    pub fn is_repeat(&self) -> bool {
        matches!(
            self,
            Self::Start { earlier_copies: Some(_), .. } | Self::Signal(Signal { earlier_copies: Some(_), .. })
        )
    }

    pub fn is_unresolved(&self) -> bool {
        self.get_binding() == Some(Binding::Unresolved)
    }

    pub fn resolve_binding(&mut self, resolved: Binding) {
        if let Self::Start { binding: binding @ Binding::Unresolved, .. } = self {
            *binding = resolved;
        }
    }

    pub fn get_payload_size_bytes(&self) -> usize {
        match self {
            Self::Start { input, .. } | Self::Signal(Signal { payload: input, .. }) => input.len(),
            Self::Reply { outcome, .. } => outcome.as_ref().map_or(0, String::len),
            Self::ResendReply { .. } | Self::Retry { .. } | Self::Cancel { .. } => 0,
        }
    }
}

pub struct OutgoingMessage {
    pub target: SessionId,
    pub message: Message,
}

/// The oldest unacknowledged messages from one session to another, in order.
#[derive(Default, Serialize, Deserialize)]
pub struct MessageBatch {
    /// Identifies the sender's outbox. It is random, so a re-created or cloned session is a new sender.
    pub origin: String,
    /// The origin that the sender had before its imports, under which its earlier workflows are queued in the receiver.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_origin: Option<String>,
    /// Each message with its sequence number in that outbox.
    pub messages: Vec<(i64, Message)>,
    /// The sender's shard and its generation. A batch of a lost history must not arrive after a restore has listed those that did.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sender_history: Option<(ShardId, u64)>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub redelivery: Option<Redelivery>,
    /// Only with `redelivery`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lost_starts: Vec<LostStart>,
}

/// A `send`, a `call` or a signal that a lost step of the workflow `parent_id` made, and that a surviving step has received.
/// For a signal, `workflow_id` is its id, and `input` is the result of `format_signal_arguments`.
#[derive(Clone, Serialize, Deserialize)]
pub struct LostStart {
    pub parent_id: String,
    pub name: String,
    pub workflow_id: String,
    pub target: SessionId,
    pub input: String,
}

/// What the id of a signal covers besides its step and its target.
pub fn format_signal_arguments(workflow_id: &str, payload: &str) -> String {
    format!("{} {workflow_id}{payload}", workflow_id.len())
}

/// Marks a batch that the release of a restored shard sends; see `shard_restore`. The target's workflows, with those that
/// the batch starts, may have taken steps that are lost.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Redelivery {
    /// Whether the target stays held after the release of its shard.
    pub needs_hold: bool,
}

/// What identifies one run of a workflow, also in a restored export.
pub struct MessageSeed {
    /// The origin that the session had when it allocated `journal_key`.
    pub origin: String,
    pub journal_key: i64,
    pub created_at_ms: u64,
}

impl MessageSeed {
    /// The seed of the first run of a workflow that a message has started. It depends only on `workflow_id`, so it is the
    /// same if an imported message starts that workflow again.
    pub fn from_workflow_id(workflow_id: &str) -> Self {
        let timestamp = uuid::Uuid::try_parse(workflow_id).ok().and_then(|id| id.get_timestamp());
        let (seconds, nanoseconds) = timestamp.map_or((0, 0), |timestamp| timestamp.to_unix());
        let created_at_ms = seconds.saturating_mul(1_000).saturating_add(u64::from(nanoseconds / 1_000_000));
        Self { origin: workflow_id.to_owned(), journal_key: 0, created_at_ms }
    }

    /// Turns the seed of a first run into that of run `run_number`. That run's own journal key would depend on the session's
    /// other workflows, and so differ after a restore.
    pub fn continue_as_new(self, run_number: i64) -> Self {
        Self { origin: format!("{}/{run_number}", self.origin), ..self }
    }

    /// The id of the workflow that `step` starts. A restored workflow that repeats the step with the same `target` and
    /// `input` derives the same id, which the receiver takes for a duplicate. A copy in another `session` does not.
    pub fn derive_callee_id(&self, session: &SessionId, step: &StepId, target: &SessionId, input: &str) -> String {
        let Self { origin, journal_key, created_at_ms } = self;
        let StepId { branch, kind, name, occurrence } = step;
        let run_and_step = format!("{origin} {journal_key} {kind} {occurrence}");
        // The root branch adds nothing, so a sequential workflow derives the same ids in both journal versions.
        let parts = [&run_and_step, session.as_str(), name, target.as_str(), input];
        let [bytes @ .., _, _, _, _, _, _] =
            hash_parts(parts.into_iter().chain((!branch.is_root()).then(|| branch.as_str())));
        uuid::Builder::from_unix_timestamp_millis(*created_at_ms, &bytes).into_uuid().to_string()
    }
}

/// Returns the target of a message that starts the workflow `workflow_name`, or the error of its step.
pub fn check_message(workflow_name: &str, message: &MessageRequest) -> crate::Result<SessionId> {
    let target = SessionId::new(&message.session_id)?;
    crate::check_name("workflow name", workflow_name)?;
    check_payload_size("input", &message.input).map(|()| target)
}

/// The same for the signal `name` to the workflow `workflow_id`.
pub fn check_signal(name: &str, workflow_id: &str, message: &MessageRequest) -> crate::Result<SessionId> {
    let target = SessionId::new(&message.session_id)?;
    crate::check_name("workflow id", workflow_id)?;
    crate::check_name("signal name", name)?;
    check_payload_size("payload", &message.input).map(|()| target)
}

fn check_payload_size(description: &str, json: &str) -> crate::Result<()> {
    match json.len() {
        0..=MAX_PAYLOAD_BYTES => Ok(()),
        size_bytes => Err(crate::Error::new(format!(
            "{description} has {size_bytes} bytes, over the limit of {MAX_PAYLOAD_BYTES}"
        ))),
    }
}

/// The inbox holds signals and replies. The prefixes keep their names apart.
pub fn format_signal_inbox_name(signal_name: &str) -> String {
    format!("signal:{signal_name}")
}

pub fn format_reply_inbox_name(callee_id: &str) -> String {
    format!("reply:{callee_id}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stored_messages_without_a_binding_reach_only_a_target_that_was_never_deleted() {
        let start = r#"{"start":{"workflow_id":"w","name":"n","input":"1","caller":{"session":"a","workflow_key":2}}}"#;
        let message: Message = serde_json::from_str(start).unwrap();
        assert!(matches!(&message, Message::Start { caller: Some(Caller { is_tracked: false, .. }), .. }));
        let is_current = |tombstone| message.get_binding().unwrap().is_current(Binding::from_tombstone(tombstone));
        assert!(is_current(None));
        for is_recreated in [false, true] {
            assert!(!is_current(Some(Tombstone { sequence: ShardSequence(1), is_recreated })));
        }

        let reply = r#"{"reply":{"workflow_key":2,"callee_id":"w","outcome":{"Ok":"1"}}}"#;
        assert!(matches!(serde_json::from_str(reply).unwrap(), Message::Reply { is_tracked: false, .. }));
    }
}

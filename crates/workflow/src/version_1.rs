//! What the core stores for runs of journal version 1, whose replay is a frozen module of the Rust SDK.

use serde::{Deserialize, Serialize};

use crate::entry::{EntryKind, StepId};

/// The reason of the pause of a workflow whose journal matches its code under two orders of its markers.
pub const AMBIGUOUS_ORDER_REASON: &str = "an earlier release of Quirelog wrote this journal, and a version marker that it \
    lacks decides which of several concurrent steps of one name has which result and idempotency key; resume the workflow \
    if that release never ran it with the marker, and otherwise check its effects and cancel it by force";

/// The reason of the pause of a workflow whose branches may have resumed in another order than in its replay.
pub const UNKNOWN_POLL_COUNT_REASON: &str = "several branches may have awaited one `Shared` step before cluster version 4, \
    and the journal does not show which of their steps of one name has which result and idempotency key; if `tokio::join!`, \
    `tokio::try_join!` or `stream::select` combines such branches, check the workflow's effects and cancel it by force, and \
    otherwise resume it";

/// The wake-ups of one step without a result, between two entries. Combinators queue their branches in the order of
/// wake-ups, or rotate them with each poll, so a replay repeats these before it delivers the second entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrialPoll {
    #[serde(flatten)]
    pub step: StepId,
    /// The number of wake-ups after the first.
    #[serde(default)]
    pub repeat_count: u16,
    /// Whether `step` becomes the successor of the step that was polled before it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_linked: bool,
    /// The number of steps that follow in the chain of successors, each with one wake-up.
    #[serde(default, skip_serializing_if = "is_default")]
    pub successor_count: u32,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

impl From<StepId> for TrialPoll {
    fn from(step: StepId) -> Self {
        Self { step, repeat_count: 0, is_linked: false, successor_count: 0 }
    }
}

/// Whether a step of `kind` is completed after a trial poll, and not right after its registration.
pub fn needs_trial_poll(kind: EntryKind) -> bool {
    use EntryKind::{Reply, Run, Signal, SignalCheck, SignalReceipt, Sleep, Transact};
    matches!(kind, Transact | Run | Sleep | Signal | SignalCheck | Reply | SignalReceipt)
}

/// What the tables know about the order of a journal's branches.
#[derive(Clone, Copy)]
pub struct JournalOrder {
    /// Whether the journal has all trial polls.
    pub is_exact: bool,
    pub is_marker_order_confirmed: bool,
    /// The number of entries whose replay order a `resume` has accepted.
    pub confirmed_entry_count: u32,
}

impl JournalOrder {
    /// With it, no replay pauses for an ambiguous order.
    pub(crate) const CONFIRMED: Self =
        Self { is_exact: true, is_marker_order_confirmed: true, confirmed_entry_count: u32::MAX };
}

/// What such a run tells the executor besides its operations.
#[derive(Default)]
pub struct Report {
    /// Whether the code must not be polled before the next completion, so that no operation can be confirmed.
    pub is_poll_deferred: bool,
    /// Whether two steps of one kind and name have been pending at once. Only then does the order after a marker matter.
    pub has_name_collision: bool,
    /// Why the code would pause a run of journal version 2.
    pub violation: Option<String>,
}

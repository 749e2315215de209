//! Journal entries and the JSON encoding of their values.
//!
//! Workflow code receives every step result by decoding the journal's text, on the first run too, so a live run and
//! a replay cannot see different values.

use std::fmt;
use std::sync::Arc;

pub use quirelog_api::workflow::EntryKind;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Error;
use super::null_markers::{encode_with_markers, find_null_part};

/// The limit on the JSON text of a step's result and of a workflow's input or output.
pub const MAX_VALUE_BYTES: usize = 16 << 20;

/// What replay matches on. `occurrence` counts the earlier steps of the same kind and name.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StepId {
    pub kind: EntryKind,
    pub name: Arc<str>,
    pub occurrence: u32,
}

impl fmt::Display for StepId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {:?}", self.kind, self.name)?;
        if self.occurrence > 0 { write!(formatter, " (occurrence {})", self.occurrence + 1) } else { Ok(()) }
    }
}

/// JSON text, or the application's error.
pub type Outcome = Result<String, Error>;

/// The wake-ups of one step without a result, between two entries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrialPoll {
    #[serde(flatten)]
    pub step: StepId,
    /// The number of wake-ups after the first.
    #[serde(default)]
    pub repeat_count: u16,
    /// Whether `step` becomes the successor of the step that was polled before it. See `poll_links`.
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

#[derive(Clone, Debug)]
pub struct Entry {
    pub step: StepId,
    pub outcome: Outcome,
    /// The steps that the executor has woken without a result since the previous entry. Combinators queue their branches
    /// in the order of wake-ups, or rotate them with each poll, so a replay repeats these before it delivers this entry.
    pub trial_polls: Vec<TrialPoll>,
}

impl Entry {
    pub fn get_payload_size_bytes(&self) -> usize {
        self.outcome.as_ref().map_or_else(|error| error.message().len(), String::len)
    }

    pub fn build_cancellation() -> Self {
        let step = StepId { kind: EntryKind::Cancel, name: "cancel".into(), occurrence: 0 };
        Self { step, outcome: Ok("null".into()), trial_polls: Vec::new() }
    }
}

/// A bug in workflow code. It pauses the workflow, so that a corrected deployment can resume it.
#[derive(Clone, Debug)]
pub struct Defect(pub String);

impl Defect {
    pub fn from_panic(payload: Box<dyn std::any::Any + Send>) -> Self {
        Self(quirelog_engine::task::describe_panic(payload))
    }
}

/// Whether the `reason` of a pause says that the code differs from the one that wrote the journal or accepted the input.
/// A paused workflow stores only this text.
pub fn is_code_mismatch(reason: &str) -> bool {
    ["replay mismatch ", "marker ", "invalid workflow input: "].iter().any(|prefix| reason.starts_with(prefix))
        || (reason.contains(": recorded value is not a valid ") && !reason.contains("panicked: "))
}

pub fn encode_value<T: Serialize + ?Sized>(value: &T) -> Result<Outcome, Defect> {
    let json = serde_json::to_string(value).map_err(|error| Defect(format!("value is not serializable: {error}")))?;
    Ok(match json.len() {
        0..=MAX_VALUE_BYTES => Ok(json),
        size_bytes => {
            Err(Error::terminal(format!("value has {size_bytes} bytes, over the limit of {MAX_VALUE_BYTES}")))
        }
    })
}

/// Fails if `value`, an input or an output, has a part that JSON stores as `null`. Clients read and write those as plain
/// JSON, so they have no markers. `description` names the value in the error.
pub fn check_plain_json<T: Serialize + ?Sized>(description: &str, value: &T) -> Result<(), String> {
    find_null_part(value).map_or(Ok(()), |part| {
        Err(format!(
            "{description} contains {part}, which would become null in JSON; use a `bool`, an enum or a string for it, \
             or convert the whole value with `serde_json::value::to_raw_value` if null is intended"
        ))
    })
}

/// Encodes a workflow's input or output.
pub fn encode_plain_value<T: Serialize + ?Sized>(description: &str, value: &T) -> Result<Outcome, Defect> {
    let outcome = encode_value(value)?;
    if outcome.as_ref().is_ok_and(|json| json.contains("null")) {
        check_plain_json(description, value).map_err(Defect)?;
    }
    Ok(outcome)
}

/// Encodes a step's result, and rejects a value that could never be read back, such as a NaN outside an `Option`.
///
/// If `is_rollback_possible`, it also rejects a value that needs markers, because an earlier release would replay another value.
pub fn encode_result<T: Serialize + DeserializeOwned>(
    result: Result<T, Error>,
    is_rollback_possible: impl FnOnce() -> bool,
) -> Result<Outcome, Defect> {
    let value = match result {
        Ok(value) => value,
        Err(error) => return Ok(Err(error)),
    };
    let outcome = encode_value(&value)?;
    if let Ok(json) = &outcome {
        let decoded_value = serde_json::from_str::<T>(json)
            .map_err(|error| Defect(format!("result does not survive a JSON round trip: {error}")))?;
        let build_defect = |advice: &str| {
            let part = find_null_part(&value).unwrap_or("a value");
            Defect(format!("result contains {part}, which would become null in JSON {advice}"))
        };
        let marked_json = if json.contains("null") { encode_with_markers(&value, &decoded_value) } else { Ok(None) };
        match marked_json {
            Ok(None) => {}
            Ok(Some(_)) if is_rollback_possible() => {
                return Err(build_defect(
                    "before cluster version 4; return `None` for it from the closure if the code ignores the difference, \
                     or run `cluster set-version 4` and resume the workflow",
                ));
            }
            Ok(Some(marked_json)) => return Ok(Ok(marked_json)),
            Err(_) => {
                return Err(build_defect("beside its custom `Deserialize`; use a `bool`, an enum or a string for it"));
            }
        }
    }
    Ok(outcome)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::null_markers::decode_with_markers;

    #[test]
    fn result_that_needs_markers_is_rejected_before_cluster_version_4() {
        let Defect(reason) = encode_result(Ok(Some(())), || true).unwrap_err();
        assert!(reason.contains("set-version 4"), "{reason}");
        assert_eq!(encode_result(Ok(None::<()>), || true).unwrap().unwrap(), "null");
        let json = encode_result(Ok(Some(())), || false).unwrap().unwrap();
        assert_eq!(decode_with_markers(&json), Some(Some(())));
    }

    /// See `journal/bug-intended-null-pauses-workflow.md`.
    #[test]
    #[should_panic(expected = "the result was rejected")]
    fn result_that_the_code_flattens_is_accepted_before_cluster_version_4() {
        let outcome = encode_result(Ok(Some(None::<i64>)), || true).expect("the result was rejected");
        assert_eq!(serde_json::from_str::<Option<Option<i64>>>(&outcome.unwrap()).unwrap().flatten(), None);
    }
}

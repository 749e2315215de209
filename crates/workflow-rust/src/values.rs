//! The JSON encoding of inputs, outputs and the results of steps.
//!
//! Workflow code receives every step result by decoding the journal's text, on the first run too, so a live run and
//! a replay cannot see different values.

use quirelog_workflow::Defect;
use quirelog_workflow_protocol::{MAX_VALUE_BYTES, MessageRequest, Outcome};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Error;
use crate::null_markers::{encode_with_markers, find_null_part};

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
pub fn encode_result<T: Serialize + DeserializeOwned>(result: Result<T, Error>) -> Result<Outcome, Defect> {
    let value = match result {
        Ok(value) => value,
        Err(error) => return Ok(Err(error)),
    };
    let outcome = encode_value(&value)?;
    if let Ok(json) = &outcome {
        let decoded_value = serde_json::from_str::<T>(json)
            .map_err(|error| Defect(format!("result does not survive a JSON round trip: {error}")))?;
        let marked_json = if json.contains("null") { encode_with_markers(&value, &decoded_value) } else { Ok(None) };
        match marked_json {
            Ok(None) => {}
            Ok(Some(marked_json)) => return Ok(Ok(marked_json)),
            Err(_) => {
                let part = find_null_part(&value).unwrap_or("a value");
                return Err(Defect(format!(
                    "result contains {part}, which would become null in JSON beside its custom `Deserialize`; use a `bool`, \
                     an enum or a string for it"
                )));
            }
        }
    }
    Ok(outcome)
}

/// The hash of a message's target and input. It is stored. The order of fields and of elements makes no difference, because
/// a `HashMap` or a `HashSet` serializes in another order in each replay.
pub fn hash_message(message: &MessageRequest) -> u32 {
    xxh3_64_with_seed(message.session_id.as_bytes(), hash_json(&message.input, false)) as u32
}

/// It is stored. The order of fields makes no difference, and that of elements only if `is_ordered`.
pub fn hash_json(json: &str, is_ordered: bool) -> u64 {
    // The parser refuses a value that is nested too deeply.
    let hash_text = |_| if is_ordered { xxh3_64_with_seed(json.as_bytes(), 0) } else { 0 };
    serde_json::from_str(json).map_or_else(hash_text, |value| hash_value(&value, is_ordered))
}

/// The same for a signal to the workflow `workflow_id`.
pub fn hash_signal(message: &MessageRequest, workflow_id: &str) -> u32 {
    xxh3_64_with_seed(workflow_id.as_bytes(), hash_message(message).into()) as u32
}

fn hash_value(value: &Value, is_ordered: bool) -> u64 {
    let hash_member = |member| hash_value(member, is_ordered);
    let (tag, sum) = match value {
        Value::Array(elements) if is_ordered => {
            (b"[", elements.iter().map(hash_member).fold(0, |seed, hash| xxh3_64_with_seed(&hash.to_le_bytes(), seed)))
        }
        Value::Array(elements) => (b"[", elements.iter().map(hash_member).fold(0, u64::wrapping_add)),
        Value::Object(fields) => {
            let hashes = fields.iter().map(|(name, value)| xxh3_64_with_seed(name.as_bytes(), hash_member(value)));
            (b"{", hashes.fold(0, u64::wrapping_add))
        }
        Value::String(text) => return xxh3_64_with_seed(text.as_bytes(), 0),
        Value::Number(number) => {
            (b"0", number.as_i128().map_or_else(|| number.as_f64().map_or(0, f64::to_bits), |integer| integer as u64))
        }
        Value::Bool(flag) => (b"t", u64::from(*flag)),
        Value::Null => (b"n", 0),
    };
    xxh3_64_with_seed(tag, sum)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::null_markers::decode_with_markers;

    #[test]
    fn result_keeps_the_parts_that_json_writes_as_null() {
        assert_eq!(encode_result(Ok(None::<()>)).unwrap().unwrap(), "null");
        let json = encode_result(Ok(Some(()))).unwrap().unwrap();
        assert_eq!(decode_with_markers(&json), Some(Some(())));
    }

    #[test]
    fn message_hash_is_stable_and_ignores_only_the_order_of_the_input() {
        let hash = |session_id: &str, input: &str| {
            hash_message(&MessageRequest { session_id: session_id.into(), input: input.into(), create_session: false })
        };
        let stored_hash = 1_240_873_744;
        assert_eq!(hash("acme", r#"{"cents":5,"tags":["a",1.5,true,null]}"#), stored_hash);
        assert_eq!(hash("acme", r#"{"tags":[null,true,1.5,"a"],"cents":5}"#), stored_hash);
        assert_ne!(hash("other", r#"{"cents":5,"tags":["a",1.5,true,null]}"#), stored_hash);
        assert_ne!(hash("acme", r#"{"cents":6,"tags":["a",1.5,true,null]}"#), stored_hash);
        assert_ne!(hash("acme", r#"{"debit":1,"credit":2}"#), hash("acme", r#"{"debit":2,"credit":1}"#));
    }
}

//! Finds out whether the receiver of an input loses anything if the input is sent as plain JSON.
//!
//! A receiver's type need not implement `Serialize`, so there is no round trip to compare. It is offered a `Some` at each
//! marked `null` instead. If it has no such value there, `null` is its only form of what was sent: a patch field of type
//! `Option<Option<T>>` with a custom `Deserialize` reads it as an `Option<T>`, and adds the outer `Some` by itself.

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{SOME, deserialize_with_markers, serialize_with_markers};

/// Limits the size of an input times its number of marked nulls, because each one takes a pass over the input.
const MAX_PROBED_BYTES: usize = 16 << 20;

/// Decodes a text with markers as the input type of one workflow.
#[derive(Clone, Copy)]
pub struct InputProbe(fn(&str) -> serde_json::Result<()>);

impl InputProbe {
    pub fn new<T: DeserializeOwned>() -> Self {
        Self(|json| deserialize_with_markers::<T>(json).map(drop))
    }
}

/// Whether the type of `probe` has no other value than that of a plain `null` for each marked part of `value`.
/// Returns `false` in doubt, and for an infinity or a NaN.
pub fn is_plain_json_sufficient<T: Serialize + ?Sized>(value: &T, InputProbe(decode): InputProbe) -> bool {
    let Ok((json, markers)) = serialize_with_markers(&value) else { return false };
    if markers.iter().any(|marker| *marker != SOME) || markers.len().saturating_mul(json.len()) > MAX_PROBED_BYTES {
        return false;
    }
    let marker = str::from_utf8(&SOME).expect("a marker is ASCII");
    let marked_null = format!("null{marker}");
    let segments: Vec<_> = json.split(&marked_null).map(|segment| segment.trim_start_matches(marker)).collect();
    let rejects_marker = |index: usize| {
        let json = [segments[..index].join("null"), segments[index..].join("null")].join(&marked_null);
        // Another error may come from a validation of the value that the marker restored.
        decode(&json).is_err_and(|error| error.to_string().starts_with("invalid type: null"))
    };
    // A replay runs this too, so a custom `Deserialize` that panics must not pause it.
    std::panic::catch_unwind(|| decode(&segments.join("null")).is_ok() && (1..segments.len()).all(rejects_marker))
        .unwrap_or(false)
}

#[cfg(test)]
mod tests {
    use serde::{Deserialize, Deserializer};
    use serde_json::Value;

    use super::*;

    fn deserialize_some<'de, D: Deserializer<'de>, T: Deserialize<'de>>(input: D) -> Result<Option<T>, D::Error> {
        T::deserialize(input).map(Some)
    }

    #[derive(Clone, Serialize, Deserialize)]
    #[serde(bound(deserialize = "T: Deserialize<'de>"))]
    struct Patch<T> {
        #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_some")]
        field: Option<Option<T>>,
    }

    const CLEAR: Patch<String> = Patch { field: Some(None) };

    fn is_sufficient_for_own_type<T: Serialize + DeserializeOwned>(value: T) -> bool {
        is_plain_json_sufficient(&value, InputProbe::new::<T>())
    }

    #[test]
    fn patch_fields_need_no_markers() {
        #[derive(Serialize, Deserialize)]
        #[serde(tag = "kind")]
        enum Change {
            Update {
                #[serde(flatten)]
                patch: Patch<String>,
            },
        }
        assert!(is_sufficient_for_own_type((CLEAR, "null\t \t ".to_owned(), None::<()>, vec![CLEAR; 100])));
        assert!(is_sufficient_for_own_type(Change::Update { patch: CLEAR }));
        assert!(is_plain_json_sufficient(&Some(Value::Null), InputProbe::new::<Option<String>>()));
    }

    #[test]
    fn patch_field_hides_no_loss() {
        assert!(!is_sufficient_for_own_type((CLEAR, Some(()))));
        assert!(!is_sufficient_for_own_type((Some(None::<u8>), CLEAR)));
        assert!(!is_sufficient_for_own_type((CLEAR, Some(Value::Null), CLEAR)));
        assert!(!is_sufficient_for_own_type(Patch { field: Some(Some(None::<u8>)) }));
        assert!(!is_sufficient_for_own_type(Patch { field: Some(Some(Value::Null)) }));
        assert!(!is_sufficient_for_own_type(Patch { field: Some(Some(f64::NAN)) }));
    }

    #[test]
    fn probe_without_a_clear_result_is_not_sufficient() {
        #[derive(Deserialize)]
        #[serde(try_from = "Option<()>")]
        struct Absent<const PANICS: bool>;
        impl<const PANICS: bool> TryFrom<Option<()>> for Absent<PANICS> {
            type Error = &'static str;
            fn try_from(value: Option<()>) -> Result<Self, Self::Error> {
                assert!(!PANICS || value.is_none());
                value.map_or(Ok(Self), |()| Err("expected None"))
            }
        }
        assert!(!is_plain_json_sufficient(&Some(()), InputProbe::new::<Absent<false>>()));
        assert!(!is_plain_json_sufficient(&Some(()), InputProbe::new::<Absent<true>>()));
        assert!(!is_plain_json_sufficient(&Some(()), InputProbe::new::<u8>()));
        assert!(!is_sufficient_for_own_type(vec![CLEAR; 2_000]));
    }
}

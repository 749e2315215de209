//! Preserves the parts of a step's result that `serde_json` writes as `null`: a float that is not finite, and `Some` of a
//! value that is `null`, such as `Some(None)` or `Some(())`.
//!
//! Such a `null` is followed by one marker for each level, innermost first. Markers are JSON whitespace, so the text has
//! the same value for every other reader of the journal.

mod deserializer;
mod probe;
mod serializer;

use serde::Serialize;
use serde::de::DeserializeOwned;

use self::deserializer::deserialize_with_markers;
pub use self::probe::{InputProbe, is_plain_json_sufficient};
use self::serializer::serialize_with_markers;

/// Each starts with a tab, which `serde_json` never writes.
type Marker = [u8; 4];

const SOME: Marker = *b"\t \t ";
const INFINITY: Marker = *b"\t \t\t";
const NEGATIVE_INFINITY: Marker = *b"\t\t \t";
const NAN: Marker = *b"\t  \t";

/// Describes a part of `value` that its plain JSON text has as `null`.
pub fn find_null_part<T: Serialize + ?Sized>(value: &T) -> Option<&'static str> {
    serialize_with_markers(&value).ok()?.1.first().map(|marker| match *marker {
        SOME => "`Some` of `None`, `()`, `Value::Null`, an infinity or a NaN",
        _ => "an infinity or a NaN",
    })
}

/// Neither the plain text of a value nor that with markers decodes to it.
#[derive(Debug)]
pub struct LossyEncoding;

/// Returns the JSON text of `value` with markers, if only that text decodes to it. `decoded_value` is what the text without
/// markers decodes to. A custom `Deserialize` may restore a `Some` by itself, and would then add a second one.
pub fn encode_with_markers<T: Serialize + DeserializeOwned>(
    value: &T,
    decoded_value: &T,
) -> Result<Option<String>, LossyEncoding> {
    let list_markers = |value: &T| serialize_with_markers(value).map(|(_, markers)| markers).map_err(|_| LossyEncoding);
    let (json, markers) = serialize_with_markers(value).map_err(|_| LossyEncoding)?;
    if markers.is_empty() {
        return Ok(None);
    }
    let plain_markers = list_markers(decoded_value)?;
    if plain_markers == markers {
        return Ok(None);
    }
    match list_markers(&deserialize_with_markers(&json).map_err(|_| LossyEncoding)?)? {
        restored_markers if restored_markers == markers => Ok(Some(json)),
        // The type itself discards the marked parts, as `skip_deserializing` does.
        restored_markers if restored_markers == plain_markers => Ok(None),
        _ => Err(LossyEncoding),
    }
}

/// Returns `None` if `json` has no markers or they do not fit `T`, which a deployment may have changed.
pub fn decode_with_markers<T: DeserializeOwned>(json: &str) -> Option<T> {
    json.contains('\t').then(|| deserialize_with_markers(json).ok()).flatten()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::fmt::Debug;

    use serde::{Deserialize, Deserializer};
    use serde_json::Value;
    use serde_json::value::RawValue;

    use super::*;

    #[track_caller]
    fn check_round_trip<T: Serialize + DeserializeOwned + Debug>(value: T) {
        let plain_json = serde_json::to_string(&value).unwrap();
        let mut decoded_value: T = serde_json::from_str(&plain_json).unwrap();
        if let Some(json) = encode_with_markers(&value, &decoded_value).unwrap() {
            assert_eq!(json.replace(['\t', ' '], ""), plain_json);
            decoded_value = decode_with_markers(&json).unwrap();
        }
        assert_eq!(format!("{decoded_value:?}"), format!("{value:?}"));
    }

    #[test]
    fn nested_options_and_non_finite_floats_are_preserved() {
        check_round_trip([None, Some(None), Some(Some(None)), Some(Some(Some(())))]);
        check_round_trip([f64::INFINITY, f64::NEG_INFINITY, f64::NAN, 0.1].map(|float| Some(Some(float))));
        check_round_trip((Some(f32::INFINITY), Some(Value::Null), u128::MAX, "null\t\"é".to_owned()));
        check_round_trip(["null", "[null]"].map(|json| Some(RawValue::from_string(json.into()).unwrap())));
        check_round_trip(BTreeMap::from([(1, Some(())), (2, None)]));
    }

    #[test]
    fn markers_apply_in_every_enum_representation() {
        #[derive(Debug, Serialize, Deserialize)]
        struct Ratio(Option<f64>);
        #[derive(Debug, Serialize, Deserialize)]
        #[serde(tag = "kind")]
        enum Tagged {
            Row { value: Option<Option<u8>> },
        }
        #[derive(Debug, Serialize, Deserialize)]
        enum Variant {
            Unit,
            Newtype(Option<Ratio>),
            Tuple(u8, Option<()>),
            Struct {
                value: Option<()>,
            },
            Flattened {
                #[serde(flatten)]
                fields: Tagged,
            },
            #[serde(untagged)]
            Untagged(Ratio),
        }
        check_round_trip([
            Variant::Newtype(Some(Ratio(Some(f64::NAN)))),
            Variant::Unit,
            Variant::Tuple(1, Some(())),
            Variant::Struct { value: Some(()) },
            Variant::Flattened { fields: Tagged::Row { value: Some(None) } },
            Variant::Untagged(Ratio(Some(f64::INFINITY))),
        ]);
        check_round_trip([Ok(Some(Ratio(None))), Err(Ratio(Some(f64::INFINITY)))]);
    }

    #[test]
    fn skipped_field_needs_no_markers_and_hides_no_loss() {
        #[derive(Serialize, Deserialize)]
        struct Report {
            #[serde(skip_deserializing)]
            ratio: f64,
            row: Option<()>,
        }
        let decoded_value = Report { ratio: 0.0, row: None };
        assert_eq!(encode_with_markers(&Report { ratio: f64::NAN, row: None }, &decoded_value).unwrap(), None);
        assert!(encode_with_markers(&Report { ratio: f64::NAN, row: Some(()) }, &decoded_value).is_err());
    }

    #[test]
    fn custom_deserializers_keep_their_results() {
        fn deserialize_some<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Option<Value>>, D::Error> {
            Option::deserialize(deserializer).map(Some)
        }
        fn deserialize_borrowed<'de, D: Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
            <&str>::deserialize(deserializer).map(str::to_owned)
        }
        #[derive(Debug, Serialize, Deserialize)]
        struct Patch(#[serde(deserialize_with = "deserialize_some")] Option<Option<Value>>);
        #[derive(Debug, Serialize, Deserialize)]
        struct Code(#[serde(deserialize_with = "deserialize_borrowed")] String);
        check_round_trip(Patch(Some(None)));
        check_round_trip((Code("a".into()), Some(())));
    }
}

//! The JSON form of a SQLite value. It keeps the SQLite type exactly and never rounds.

use std::borrow::Cow;

use base64::Engine as _;
use base64::prelude::BASE64_STANDARD;
use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use serde_json::value::RawValue;

#[derive(Clone, Debug, PartialEq)]
pub enum SqlValue<'a> {
    Null,
    Integer(i64),
    Real(f64),
    Text(Cow<'a, str>),
    Blob(Vec<u8>),
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct EncodedBlob<'a> {
    #[serde(rename = "$base64", borrow)]
    base64: Cow<'a, str>,
}

impl EncodedBlob<'_> {
    pub fn new(bytes: &[u8]) -> Self {
        Self { base64: BASE64_STANDARD.encode(bytes).into() }
    }
}

impl JsonSchema for SqlValue<'_> {
    fn schema_name() -> Cow<'static, str> {
        "SqlValue".into()
    }

    fn json_schema(generator: &mut schemars::SchemaGenerator) -> schemars::Schema {
        let scalar = serde_json::json!({"type": ["null", "boolean", "integer", "number", "string"]});
        schemars::json_schema!({"anyOf": [scalar, generator.subschema_for::<EncodedBlob>()]})
    }
}

impl<'a> SqlValue<'a> {
    pub fn into_owned(self) -> SqlValue<'static> {
        match self {
            Self::Null => SqlValue::Null,
            Self::Integer(integer) => SqlValue::Integer(integer),
            Self::Real(real) => SqlValue::Real(real),
            Self::Text(text) => SqlValue::Text(text.into_owned().into()),
            Self::Blob(bytes) => SqlValue::Blob(bytes),
        }
    }

    /// Works on the value's JSON text, because the JSON parser would turn an oversized integer into a real.
    fn parse(json: &'a str) -> Result<Self, String> {
        match json.as_bytes() {
            b"null" => Ok(Self::Null),
            b"true" => Ok(Self::Integer(1)),
            b"false" => Ok(Self::Integer(0)),
            [b'"', content @ .., _] if !content.contains(&b'\\') => Ok(Self::Text(json[1..json.len() - 1].into())),
            [b'"', ..] => match serde_json::from_str::<String>(json) {
                Ok(text) => Ok(Self::Text(text.into())),
                Err(_) => Err("string parameter has an unpaired surrogate escape".to_owned()),
            },
            [b'{', ..] => {
                let blob: EncodedBlob = serde_json::from_str(json)
                    .map_err(|_| r#"an object parameter must have the form {"$base64": "..."}"#)?;
                let bytes = BASE64_STANDARD.decode(&*blob.base64).map_err(|error| format!("invalid $base64: {error}"));
                bytes.map(Self::Blob)
            }
            [b'[', ..] => Err("a parameter cannot be an array".to_owned()),
            number if number.iter().any(|byte| matches!(byte, b'.' | b'e' | b'E')) => match json.parse::<f64>() {
                Ok(real) if real.is_finite() => Ok(Self::Real(real)),
                _ => Err(format!("real {json:.40} is outside the range of 64-bit floating point")),
            },
            _ => json.parse().map(Self::Integer).map_err(|_| format!("integer {json:.40} does not fit in 64 bits")),
        }
    }
}

impl<'de: 'a, 'a> Deserialize<'de> for SqlValue<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::parse(<&RawValue>::deserialize(deserializer)?.get()).map_err(de::Error::custom)
    }
}

impl Serialize for SqlValue<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Null => serializer.serialize_unit(),
            Self::Integer(integer) => integer.serialize(serializer),
            Self::Real(real) if real.is_finite() => real.serialize(serializer),
            // `serde_json` would write null.
            Self::Real(real) => Err(ser::Error::custom(format!("real {real} is not finite"))),
            Self::Text(text) => text.serialize(serializer),
            Self::Blob(bytes) => EncodedBlob::new(bytes).serialize(serializer),
        }
    }
}

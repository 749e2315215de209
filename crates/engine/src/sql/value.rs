//! The mapping between JSON and SQLite values. It keeps the SQLite type exactly and never rounds.

use std::borrow::Cow;

use base64::Engine as _;
use base64::prelude::BASE64_STANDARD;
use rusqlite::types::{Assign, ToSql, ValueRef};
use serde::{Deserialize, Deserializer, Serialize, de};
use serde_json::value::RawValue;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::error::{Error, ErrorCode, Result};

#[derive(Debug, PartialEq)]
pub enum Value<'a> {
    Null,
    Integer(i64),
    Real(f64),
    Text(Cow<'a, str>),
    Blob(Vec<u8>),
}

#[derive(Serialize, Deserialize, schemars::JsonSchema)]
#[serde(deny_unknown_fields)]
struct EncodedBlob<'a> {
    #[serde(rename = "$base64", borrow)]
    base64: Cow<'a, str>,
}

impl schemars::JsonSchema for Value<'_> {
    fn schema_name() -> Cow<'static, str> {
        "SqlValue".into()
    }

    fn json_schema(generator: &mut schemars::SchemaGenerator) -> schemars::Schema {
        let scalar = serde_json::json!({"type": ["null", "boolean", "integer", "number", "string"]});
        schemars::json_schema!({"anyOf": [scalar, generator.subschema_for::<EncodedBlob>()]})
    }
}

impl<'a> Value<'a> {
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

    pub fn extend_hash(&self, hash: u64) -> u64 {
        match self {
            Self::Null => extend_hash(hash, b'n', &[]),
            Self::Integer(integer) => extend_hash(hash, b'i', &integer.to_le_bytes()),
            Self::Real(real) => extend_hash(hash, b'r', &real.to_le_bytes()),
            Self::Text(text) => extend_hash(hash, b't', text.as_bytes()),
            Self::Blob(bytes) => extend_hash(hash, b'b', bytes),
        }
    }
}

/// Adds one tagged field to a request hash. The result is stored in the journal, so it must never change.
pub fn extend_hash(hash: u64, tag: u8, bytes: &[u8]) -> u64 {
    let mut state = [tag; 17];
    state[..8].copy_from_slice(&hash.to_le_bytes());
    state[8..16].copy_from_slice(&xxh3_64_with_seed(bytes, 0).to_le_bytes());
    xxh3_64_with_seed(&state, 0)
}

impl<'de: 'a, 'a> Deserialize<'de> for Value<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::parse(<&RawValue>::deserialize(deserializer)?.get()).map_err(de::Error::custom)
    }
}

impl ToSql for Value<'_> {
    fn to_sql(&self, target: Assign) -> rusqlite::Result<()> {
        let value = match self {
            Self::Null => ValueRef::Null,
            Self::Integer(integer) => ValueRef::Integer(*integer),
            Self::Real(real) => ValueRef::Real(*real),
            Self::Text(text) => ValueRef::Text(text.as_bytes()),
            Self::Blob(bytes) => ValueRef::Blob(bytes),
        };
        value.to_sql(target)
    }
}

/// The size of a text's or a blob's JSON form without its punctuation, and 0 for any other value.
pub fn get_min_json_size(value: ValueRef<'_>) -> usize {
    let get_escaped_size = |byte: &u8| match byte {
        b'"' | b'\\' | b'\n' | b'\r' | b'\t' | 0x08 | 0x0c => 2,
        ..0x20 => 6,
        _ => 1,
    };
    match value {
        ValueRef::Text(bytes) => bytes.iter().map(get_escaped_size).sum(),
        ValueRef::Blob(bytes) => bytes.len().div_ceil(3) * 4,
        _ => 0,
    }
}

/// Appends the JSON form of the value in column `column_index` of a result row.
pub fn write_value(value: ValueRef<'_>, column_index: usize, output: &mut Vec<u8>) -> Result<()> {
    let reject = |problem| Error::new(ErrorCode::SqlError, format!("result column {column_index} holds {problem}"));
    match value {
        ValueRef::Null => output.extend_from_slice(b"null"),
        ValueRef::Integer(integer) => write_json(&integer, output),
        ValueRef::Real(real) if real.is_finite() => write_json(&real, output),
        ValueRef::Real(_) => return Err(reject("an infinite real, which JSON cannot represent")),
        ValueRef::Text(bytes) => {
            let text = str::from_utf8(bytes).map_err(|_| reject("text that is not UTF-8; cast it to BLOB"))?;
            write_json(&text, output);
        }
        ValueRef::Blob(bytes) => write_json(&EncodedBlob { base64: BASE64_STANDARD.encode(bytes).into() }, output),
    }
    Ok(())
}

pub fn write_json(value: &impl Serialize, output: &mut Vec<u8>) {
    serde_json::to_writer(output, value).expect("scalars serialize to a vector without error");
}

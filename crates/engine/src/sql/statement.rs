//! Statements as clients send them. They borrow from the JSON text, so deserialize them with `serde_json::from_str`.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;

use serde::de::value::{MapAccessDeserializer, SeqAccessDeserializer};
use serde::de::{MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

use super::value::{Value, extend_hash};
use crate::error::{Error, ErrorCode, Result};

const MAX_STATEMENT_COUNT: usize = 100_000;

/// The body of a transaction or a query.
#[derive(Debug, Deserialize, schemars::JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct StatementList<'a> {
    #[serde(borrow)]
    pub statements: Vec<Statement<'a>>,
}

#[derive(Debug, Deserialize, schemars::JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Statement<'a> {
    #[serde(borrow)]
    pub(super) sql: Cow<'a, str>,
    #[serde(borrow, default)]
    params: Parameters<'a>,
}

#[derive(Debug, schemars::JsonSchema)]
#[schemars(untagged)]
enum Parameters<'a> {
    Positional(Vec<Value<'a>>),
    Named(BTreeMap<String, Value<'a>>),
}

impl StatementList<'_> {
    pub fn validate(&self) -> Result<()> {
        match self.statements.len() {
            0 => Err(Error::invalid_request("statements must hold at least one statement")),
            1..=MAX_STATEMENT_COUNT => Ok(()),
            count => {
                Err(Error::limit_exceeded(format!("{count} statements exceed the limit of {MAX_STATEMENT_COUNT}")))
            }
        }
    }

    /// Hashes the parsed body, so that whitespace, escapes and the order of fields make no difference.
    pub fn compute_hash(&self) -> u64 {
        self.statements.iter().fold(0, |hash, statement| {
            let hash = extend_hash(hash, b's', statement.sql.as_bytes());
            match &statement.params {
                Parameters::Positional(values) => values.iter().fold(hash, |hash, value| value.extend_hash(hash)),
                Parameters::Named(values) => values
                    .iter()
                    .fold(hash, |hash, (name, value)| value.extend_hash(extend_hash(hash, b'k', name.as_bytes()))),
            }
        })
    }
}

impl Statement<'_> {
    /// Binds every parameter of `prepared`. A missing or unused value is an error, never NULL.
    pub(super) fn bind_parameters(&self, prepared: &mut rusqlite::Statement<'_>) -> Result<()> {
        let reject = |detail: String| Error::new(ErrorCode::SqlError, detail);
        let parameter_count = prepared.parameter_count();
        match &self.params {
            Parameters::Positional(values) => {
                if values.len() != parameter_count {
                    let value_count = values.len();
                    return Err(reject(format!("expected {parameter_count} params, but got {value_count}")));
                }
                for (index, value) in values.iter().enumerate() {
                    prepared.raw_bind_parameter(index + 1, value)?;
                }
            }
            Parameters::Named(values) => {
                let mut unused_names: std::collections::BTreeSet<_> = values.keys().collect();
                for index in 1..=parameter_count {
                    let name = prepared.parameter_name(index);
                    let name = name.ok_or_else(|| reject(format!("parameter {index} has no name to bind by")))?;
                    // The client may leave out the one-byte prefix (`:`, `@`, `$` or `?`).
                    let entry = values.get_key_value(name).or_else(|| values.get_key_value(&name[1..]));
                    let (key, value) = entry.ok_or_else(|| reject(format!("params has no value for {name}")))?;
                    unused_names.remove(key);
                    prepared.raw_bind_parameter(index, value)?;
                }
                if let Some(name) = unused_names.first() {
                    return Err(reject(format!("the statement has no parameter named {name:?}")));
                }
            }
        }
        Ok(())
    }
}

impl Default for Parameters<'_> {
    fn default() -> Self {
        Self::Positional(Vec::new())
    }
}

impl<'de: 'a, 'a> Deserialize<'de> for Parameters<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(ParametersVisitor)
    }
}

struct ParametersVisitor;

impl<'de> Visitor<'de> for ParametersVisitor {
    type Value = Parameters<'de>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("params as an array or an object")
    }

    fn visit_unit<E>(self) -> Result<Self::Value, E> {
        Ok(Parameters::default())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, values: A) -> Result<Self::Value, A::Error> {
        Vec::deserialize(SeqAccessDeserializer::new(values)).map(Parameters::Positional)
    }

    fn visit_map<A: MapAccess<'de>>(self, values: A) -> Result<Self::Value, A::Error> {
        BTreeMap::deserialize(MapAccessDeserializer::new(values)).map(Parameters::Named)
    }
}

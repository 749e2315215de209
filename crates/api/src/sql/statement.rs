//! Statements as a server reads them. They borrow from the JSON text, so deserialize them with `serde_json::from_str`.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;

use schemars::JsonSchema;
use serde::de::value::{MapAccessDeserializer, SeqAccessDeserializer};
use serde::de::{MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use super::value::SqlValue;
use crate::transaction::WorkflowActions;

/// The body of a transaction or a query.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct StatementList<'a> {
    #[serde(borrow)]
    pub statements: Vec<Statement<'a>>,
    /// The request fails with `precondition_failed` unless the session's last step has this LSN, in `if_timeline`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub if_lsn: Option<u64>,
    /// The `timeline` of the reply that had `if_lsn`. The default is 0.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub if_timeline: Option<u64>,
    /// Only for a transaction.
    #[serde(default, skip_serializing_if = "WorkflowActions::is_empty")]
    pub workflows: WorkflowActions,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Statement<'a> {
    #[serde(borrow)]
    pub sql: Cow<'a, str>,
    #[serde(borrow, default)]
    pub params: Parameters<'a>,
    /// The request fails with `precondition_failed` unless the result's `changes` has this value.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expect_changes: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mode: Option<StatementMode>,
}

impl Statement<'_> {
    /// Copies what the statement borrows from its JSON text.
    pub fn into_owned(self) -> Statement<'static> {
        let params = match self.params {
            Parameters::Positional(values) => {
                Parameters::Positional(values.into_iter().map(SqlValue::into_owned).collect())
            }
            Parameters::Named(values) => {
                Parameters::Named(values.into_iter().map(|(name, value)| (name, value.into_owned())).collect())
            }
        };
        Statement { sql: self.sql.into_owned().into(), params, expect_changes: self.expect_changes, mode: self.mode }
    }
}

/// What a database driver needs beyond a statement's rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum StatementMode {
    /// The result has `column_types` and `last_insert_rowid`, and a query of the schema omits the engine's tables and views.
    /// For the rest of the transaction, `last_insert_rowid()`, `changes()` and `total_changes()` fail where SQLite would report on
    /// an earlier transaction.
    Driver,
    /// The statement is only compiled, and `params` is ignored. The result has `column_types` and `description`.
    Describe,
}

#[derive(Clone, Debug, PartialEq, Serialize, JsonSchema)]
#[serde(untagged)]
pub enum Parameters<'a> {
    Positional(Vec<SqlValue<'a>>),
    Named(BTreeMap<String, SqlValue<'a>>),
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

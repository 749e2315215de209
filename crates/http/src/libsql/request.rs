//! The bodies of requests. Hrana ignores unknown fields.
//!
//! Each message is one flat struct, because serde would buffer a tagged enum's fields instead of borrowing them.

use std::borrow::Cow;

use base64::Engine as _;
use base64::alphabet::STANDARD;
use base64::engine::{DecodePaddingMode, GeneralPurpose, GeneralPurposeConfig};
use quirelog_api::sql::SqlValue;
use serde::Deserialize;
use serde_json::value::RawValue;

const BASE64: GeneralPurpose = GeneralPurpose::new(
    &STANDARD,
    GeneralPurposeConfig::new().with_decode_padding_mode(DecodePaddingMode::Indifferent),
);

#[derive(Deserialize)]
pub struct PipelineBody<'a> {
    pub baton: Option<String>,
    #[serde(borrow)]
    pub requests: Vec<StreamRequest<'a>>,
}

#[derive(Deserialize)]
pub struct CursorBody<'a> {
    pub baton: Option<String>,
    #[serde(borrow)]
    pub batch: Batch<'a>,
}

#[derive(Deserialize)]
pub struct StreamRequest<'a> {
    #[serde(rename = "type")]
    pub kind: RequestKind,
    #[serde(borrow)]
    pub stmt: Option<StatementMessage<'a>>,
    #[serde(borrow)]
    pub batch: Option<Batch<'a>>,
    pub sql: Option<String>,
    pub sql_id: Option<i32>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RequestKind {
    Close,
    Execute,
    Batch,
    Sequence,
    Describe,
    StoreSql,
    CloseSql,
    GetAutocommit,
}

#[derive(Deserialize)]
pub struct Batch<'a> {
    #[serde(borrow)]
    pub steps: Vec<BatchStep<'a>>,
}

#[derive(Deserialize)]
pub struct BatchStep<'a> {
    pub condition: Option<Condition>,
    #[serde(borrow)]
    pub stmt: StatementMessage<'a>,
}

#[derive(Deserialize)]
#[serde(try_from = "EncodedCondition")]
pub enum Condition {
    Ok { step: usize },
    Error { step: usize },
    Not { cond: Box<Condition> },
    And { conds: Vec<Condition> },
    Or { conds: Vec<Condition> },
    IsAutocommit,
}

#[derive(Deserialize)]
struct EncodedCondition {
    #[serde(rename = "type")]
    kind: String,
    step: Option<usize>,
    cond: Option<Box<Condition>>,
    conds: Option<Vec<Condition>>,
}

impl TryFrom<EncodedCondition> for Condition {
    type Error = String;

    fn try_from(EncodedCondition { kind, step, cond, conds }: EncodedCondition) -> Result<Self, String> {
        Ok(match (&*kind, step, cond, conds) {
            ("ok", Some(step), ..) => Self::Ok { step },
            ("error", Some(step), ..) => Self::Error { step },
            ("not", _, Some(cond), _) => Self::Not { cond },
            ("and", .., Some(conds)) => Self::And { conds },
            ("or", .., Some(conds)) => Self::Or { conds },
            ("is_autocommit", ..) => Self::IsAutocommit,
            _ => return Err(format!("a condition of type {kind:.40?} is unknown or lacks its field")),
        })
    }
}

impl Condition {
    /// `has_succeeded` returns `None` for a step that has not run.
    pub fn evaluate(&self, has_succeeded: &impl Fn(usize) -> Option<bool>, is_autocommit: bool) -> bool {
        let evaluate = |condition: &Self| condition.evaluate(has_succeeded, is_autocommit);
        match self {
            Self::Ok { step } => has_succeeded(*step) == Some(true),
            Self::Error { step } => has_succeeded(*step) == Some(false),
            Self::Not { cond } => !evaluate(cond),
            Self::And { conds } => conds.iter().all(evaluate),
            Self::Or { conds } => conds.iter().any(evaluate),
            Self::IsAutocommit => is_autocommit,
        }
    }
}

#[derive(Deserialize)]
pub struct StatementMessage<'a> {
    pub sql: Option<String>,
    pub sql_id: Option<i32>,
    #[serde(borrow)]
    pub args: Option<Vec<Value<'a>>>,
    #[serde(borrow)]
    pub named_args: Option<Vec<NamedArgument<'a>>>,
    pub want_rows: Option<bool>,
}

#[derive(Deserialize)]
pub struct NamedArgument<'a> {
    pub name: String,
    #[serde(borrow)]
    pub value: Value<'a>,
}

#[derive(Deserialize)]
#[serde(try_from = "EncodedValue<'a>", bound = "'de: 'a")]
pub struct Value<'a>(SqlValue<'a>);

impl Value<'_> {
    pub fn copy_value(&self) -> SqlValue<'static> {
        match &self.0 {
            SqlValue::Null => SqlValue::Null,
            SqlValue::Integer(integer) => SqlValue::Integer(*integer),
            SqlValue::Real(real) => SqlValue::Real(*real),
            SqlValue::Text(text) => SqlValue::Text(text.to_string().into()),
            SqlValue::Blob(bytes) => SqlValue::Blob(bytes.clone()),
        }
    }
}

#[derive(Deserialize)]
struct EncodedValue<'a> {
    #[serde(rename = "type", borrow)]
    kind: Cow<'a, str>,
    #[serde(borrow)]
    value: Option<&'a RawValue>,
    base64: Option<String>,
}

impl<'a> TryFrom<EncodedValue<'a>> for Value<'a> {
    type Error = String;

    fn try_from(EncodedValue { kind, value, base64 }: EncodedValue<'a>) -> Result<Self, String> {
        let json = value.map_or("null", RawValue::get);
        let parse_text = || match serde_json::from_str(json) {
            Ok(SqlValue::Text(text)) => Some(text),
            _ => None,
        };
        let (value, expected) = match &*kind {
            "null" => return Ok(Self(SqlValue::Null)),
            "integer" => {
                (parse_text().and_then(|text| text.parse().ok()).map(SqlValue::Integer), "a 64-bit integer in a string")
            }
            "float" => (json.parse().ok().filter(|real: &f64| real.is_finite()).map(SqlValue::Real), "a finite number"),
            "text" => (parse_text().map(SqlValue::Text), "a string without an unpaired surrogate"),
            "blob" => (base64.and_then(|text| BASE64.decode(text).ok()).map(SqlValue::Blob), "valid base64"),
            _ => return Err(format!("unknown value type {kind:.40?}")),
        };
        value.map(Self).ok_or_else(|| format!("a value of type {kind} must hold {expected}"))
    }
}

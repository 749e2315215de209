//! The conversion of Rust values to statement parameters.
//!
//! `serde_json` converts an infinite or NaN float to `null`, which would store NULL. Here it becomes a marker object that
//! the client refuses to send, and that the server would refuse too.

use std::borrow::Cow;
use std::time::Instant;

use quirelog_api::transaction::WorkflowActions;
use serde::Serialize;
use serde_json::{Map, Number, Value, json};

use crate::transaction::InteractiveFields;
use crate::{Error, Statement};

const NON_FINITE_FIELD: &str = "$non_finite";

/// A value that [`Statement::bind`] accepts.
pub trait IntoParameter {
    fn into_parameter(self) -> Value;
}

macro_rules! implement_with {
    ($convert:expr => $($type:ty),*) => {$(
        impl IntoParameter for $type {
            fn into_parameter(self) -> Value {
                $convert(self.into())
            }
        }
    )*};
}

implement_with!(std::convert::identity => i8, i16, i32, i64, isize, u8, u16, u32, u64, usize, bool, ());
implement_with!(std::convert::identity => String, &str, Cow<'_, str>, Number, Map<String, Value>, Value);
implement_with!(convert_real => f32, f64);

impl<T: IntoParameter> IntoParameter for Option<T> {
    fn into_parameter(self) -> Value {
        self.map_or(Value::Null, T::into_parameter)
    }
}

fn convert_real(real: f64) -> Value {
    if real.is_finite() { real.into() } else { json!({ NON_FINITE_FIELD: real.to_string() }) }
}

/// The form of `StatementList` or `InteractiveRequest` whose parameters are JSON values.
#[derive(Serialize)]
pub(crate) struct StatementsBody<'a> {
    pub statements: &'a [Statement],
    #[serde(flatten)]
    pub fields: Option<BodyFields<'a>>,
}

/// What a body has besides its statements.
#[derive(Default, Serialize)]
pub(crate) struct BodyFields<'a> {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub if_lsn: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub if_timeline: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub workflows: Option<&'a WorkflowActions>,
    #[serde(flatten)]
    pub interactive: Option<&'a InteractiveFields>,
}

impl<'a> StatementsBody<'a> {
    pub fn new(statements: &'a [Statement], fields: Option<BodyFields<'a>>) -> Result<Self, Error> {
        for (index, statement) in statements.iter().enumerate() {
            if let Some(real) = statement.params.iter().find_map(|value| value.get(NON_FINITE_FIELD)) {
                return Err(Error::InvalidArgument(format!("parameter {real} of statement {index} is not finite")));
            }
        }
        Ok(Self { statements, fields })
    }

    /// Returns the time that orders the request in the throttle, or `None` if it must not wait there. A transaction that runs
    /// again keeps the position of its first run.
    pub fn get_queue_time(&self, call_started_at: Instant) -> Option<Instant> {
        let first_run_at = self.fields.as_ref().and_then(|fields| fields.interactive?.first_run_at);
        (!self.continues_transaction()).then(|| first_run_at.unwrap_or(call_started_at))
    }

    /// Such a transaction may hold its session's lock, and is otherwise more likely to conflict the longer it takes.
    pub fn continues_transaction(&self) -> bool {
        self.fields.as_ref().and_then(|fields| fields.interactive).is_some_and(|fields| fields.transaction_id.is_some())
    }
}

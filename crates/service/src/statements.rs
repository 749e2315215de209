//! The statements of a transaction or a query, which only the process that runs them decodes.

use std::sync::Arc;

use bytes::Bytes;
use quirelog_api::sql::{MigrationOptions, Parameters, SqlValue, StatementList};
use quirelog_engine::error::{Error, Result};
use quirelog_engine::sql::validate_statements;

use crate::json::parse_json;

pub struct StatementRequest {
    pub statements: Statements,
    pub options: MigrationOptions,
}

impl StatementRequest {
    pub(crate) fn skips_migrations(&self) -> bool {
        self.options.migrate == Some(false)
    }
}

pub struct Statements(Source);

enum Source {
    Json(Bytes),
    List(Arc<DecodedStatements>),
}

self_cell::self_cell!(
    /// A list with the JSON text that it borrows from, so that a session's queue and a prefetch can share it.
    pub(crate) struct DecodedStatements {
        owner: Bytes,
        #[covariant]
        dependent: StatementList,
    }
);

impl Statements {
    /// `json` is a `StatementList`. A process that forwards it never parses it.
    pub fn from_json(json: Bytes) -> Self {
        Self(Source::Json(json))
    }

    pub fn from_list(list: StatementList<'static>) -> Self {
        Self(Source::List(Arc::new(DecodedStatements::new(Bytes::new(), |_| list))))
    }

    /// The text decodes to a list with the same request hash.
    pub fn encode_json(&self) -> Result<Bytes> {
        match &self.0 {
            Source::Json(json) => Ok(json.clone()),
            Source::List(list) => serde_json::to_vec(list.borrow_dependent())
                .map(Bytes::from)
                .map_err(|error| Error::invalid_request(format!("invalid statements: {error}"))),
        }
    }

    pub(crate) fn decode_list(&self) -> Result<Arc<DecodedStatements>> {
        let list = match &self.0 {
            Source::Json(json) => Arc::new(DecodedStatements::try_new(json.clone(), |json| parse_json(json))?),
            Source::List(list) => check_reals(list.borrow_dependent()).map(|()| list.clone())?,
        };
        validate_statements(list.borrow_dependent()).map(|()| list)
    }
}

/// Refuses what a forwarding process could not encode, so that the result does not depend on which process owns the session.
/// SQLite would store NULL for NaN.
fn check_reals(list: &StatementList<'_>) -> Result<()> {
    let check_value = |value: &SqlValue<'_>| match value {
        SqlValue::Real(real) if !real.is_finite() => {
            Err(Error::invalid_request(format!("invalid statements: real {real} is not finite")))
        }
        _ => Ok(()),
    };
    list.statements.iter().try_for_each(|statement| match &statement.params {
        Parameters::Positional(values) => values.iter().try_for_each(check_value),
        Parameters::Named(values) => values.values().try_for_each(check_value),
    })
}

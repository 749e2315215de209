//! How a server binds and stores the API's types.

use rusqlite::types::{Assign, FromSql, FromSqlError, FromSqlResult, ToSql, ValueRef};
use serde::Deserialize;
use serde::de::IntoDeserializer;

use crate::sql::SqlValue;
use crate::workflow::{EntryKind, Status};

impl ToSql for SqlValue<'_> {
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

/// Stores an enum under the same names that the HTTP API uses.
macro_rules! store_as_name {
    ($($name:ty),*) => {$(
        impl ToSql for $name {
            fn to_sql(&self, parameter: Assign<'_>) -> rusqlite::Result<()> {
                self.to_string().to_sql(parameter)
            }
        }

        impl FromSql for $name {
            fn column_result(value: ValueRef<'_>) -> FromSqlResult<Self> {
                Self::deserialize(value.as_str()?.into_deserializer()).map_err(FromSqlError::other::<serde::de::value::Error>)
            }
        }
    )*};
}

store_as_name!(Status, EntryKind);

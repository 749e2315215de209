//! The hash by which a replay notices that a step gets other values than it did.

use rusqlite::types::{Assign, FromSql, FromSqlResult, ToSql, ValueRef};
use serde::{Deserialize, Serialize};

/// In JSON and in the journal it is the integer `names * 2^32 + values`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "i64", into = "i64")]
pub struct ArgumentHash {
    /// Of the step's arguments, and of the variables that its function captures.
    pub values: u32,
    /// Of the names of those variables, or 0 without any.
    pub names: u32,
}

impl ArgumentHash {
    /// The `names` of a hash of the random bytes that Rust code has drawn from the operating system. A worker's are less.
    pub const RANDOM_DRAWS: u32 = 1 << 21;

    /// False if the worker has skipped a value, such as an opaque instance. It then sets bit 20 of `names`.
    pub fn is_complete(self) -> bool {
        self.names & (1 << 20) == 0
    }

    /// A function that captures other variables is other code, so its values are not comparable.
    pub fn conflicts_with(self, other: Self) -> bool {
        self.names == other.names && self.values != other.values
    }
}

impl From<i64> for ArgumentHash {
    fn from(number: i64) -> Self {
        Self { values: number as u32, names: (number >> 32) as u32 }
    }
}

impl From<ArgumentHash> for i64 {
    fn from(hash: ArgumentHash) -> Self {
        Self::from(hash.names) << 32 | Self::from(hash.values)
    }
}

impl ToSql for ArgumentHash {
    fn to_sql(&self, assign: Assign<'_>) -> rusqlite::Result<()> {
        i64::from(*self).to_sql(assign)
    }
}

impl FromSql for ArgumentHash {
    fn column_result(value: ValueRef<'_>) -> FromSqlResult<Self> {
        value.as_i64().map(Self::from)
    }
}

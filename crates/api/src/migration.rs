//! The migrations that are registered with the cluster.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct MigrationRegistration {
    /// The start of the ids of the sessions that get the migrations. By default, all do.
    #[serde(default)]
    pub prefix: String,
    /// Those that are registered already must be unchanged.
    pub migrations: Vec<NewMigration>,
    /// With the current `revision`, `migrations` replace those of the prefix, and an empty list removes them. A session
    /// that has a migration keeps it. It needs the scope `admin`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replaced_revision: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NewMigration {
    /// They start at 1 and have no gap.
    pub version: u32,
    /// Any number of statements, without `BEGIN` or `COMMIT`.
    pub sql: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct MigrationList {
    /// It rises with every change, under any prefix.
    pub revision: u64,
    /// Those that can reach a session within the token's prefix.
    pub migrations: Vec<RegisteredMigration>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct RegisteredMigration {
    pub prefix: String,
    pub version: u32,
    /// Of the SQL, apart from its line endings and the whitespace around it.
    pub checksum: String,
}

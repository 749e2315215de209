//! The request, reply and error types of the API, in their JSON form. The server, its OpenAPI document and the Rust client
//! all use these definitions, and doc comments become the document's descriptions.
//!
//! A request type refuses unknown fields. A reply type ignores them, so that a client can read a later server's replies.

pub mod activity;
pub mod backup;
pub mod cluster;
pub mod error;
pub mod hold;
pub mod migration;
pub mod session;
pub mod snapshot;
pub mod sql;
#[cfg(feature = "rusqlite")]
mod sqlite;
pub mod transaction;
pub mod worker;
pub mod workflow;
pub mod workflow_tree;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// The body of a request that takes no fields.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct EmptyRequest {}

/// The reply to a request that has no result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct EmptyReply {}

/// Selects one page of a listing.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct PageOptions {
    /// The `next_cursor` of the previous page, or empty for the first.
    #[serde(default)]
    pub cursor: String,
    pub limit: Option<u32>,
}

//! Statements and results in their JSON form.

use rusqlite::Connection;
use serde::Deserialize;

use crate::error::Result;

/// `{"sql": "...", "params": [...]}`. It borrows from the JSON text, so deserialize it with `serde_json::from_str`.
#[derive(Debug, Deserialize)]
pub struct Statement<'a> {
    sql: &'a str,
}

/// Runs `statements` in order and appends the JSON list of their results to `output`.
pub fn execute_statements(
    connection: &Connection,
    statements: &[Statement<'_>],
    max_result_bytes: usize,
    output: &mut Vec<u8>,
) -> Result<()> {
    todo!()
}

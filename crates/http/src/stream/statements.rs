//! Registered statements. They are put back as JSON text, so they work in the body of any route, and a request is the same
//! with and without them.

use std::sync::Arc;

use bytes::Bytes;
use quirelog_api::sql::Statement;
use quirelog_engine::error::{Error, Result};
use quirelog_stream::{MAX_REGISTERED_STATEMENT_BYTES, MAX_REGISTERED_STATEMENT_COUNT};
use serde_json::value::RawValue;

#[derive(Default)]
pub struct StatementTable {
    /// By id: the text of a statement's object, up to the value of its `params`.
    prefixes: Vec<Arc<str>>,
    /// By id, without parameters.
    statements: Vec<Statement<'static>>,
    size_bytes: usize,
}

/// A body without the text of its registered statements. That can be far larger, so it is added only after admission.
#[derive(Default)]
pub struct CompactBody {
    text: Vec<u8>,
    /// Each prefix with its offset in `text`.
    insertions: Vec<(usize, Arc<str>)>,
}

impl StatementTable {
    pub fn register_statement(&mut self, id: u64, statement: Option<&RawValue>) -> Result<()> {
        let (expected_id, json) = (self.prefixes.len(), statement.map_or("", RawValue::get));
        if id != expected_id as u64 {
            return Err(Error::invalid_request(format!(
                "a statement is registered with id {id}, expected {expected_id}"
            )));
        }
        self.size_bytes += json.len();
        if expected_id == MAX_REGISTERED_STATEMENT_COUNT || self.size_bytes > MAX_REGISTERED_STATEMENT_BYTES {
            return Err(Error::limit_exceeded(format!(
                "a stream can register {MAX_REGISTERED_STATEMENT_COUNT} statements with {MAX_REGISTERED_STATEMENT_BYTES} bytes"
            )));
        }
        let reject = |cause| Error::invalid_request(format!("invalid body of registered statement {id}: {cause}"));
        let fields = json.strip_suffix('}').ok_or_else(|| reject("expected an object".into()))?;
        let prefix = format!(r#"{fields},"params":"#);
        let statement = serde_json::from_str(&format!("{prefix}[]}}")).map(Statement::into_owned);
        self.statements.push(statement.map_err(|error| reject(error.to_string()))?);
        self.prefixes.push(prefix.into());
        Ok(())
    }

    /// Also returns the size of the statement's JSON text.
    pub fn find_statement(&self, id: u64) -> Option<(&Statement<'static>, usize)> {
        let index = usize::try_from(id).ok()?;
        Some((self.statements.get(index)?, self.prefixes[index].len()))
    }

    /// Joins the fields `body` and `statements` of a message.
    pub fn build_body(&self, body: Option<&RawValue>, statements: Option<&[&RawValue]>) -> Result<CompactBody> {
        let Some(statements) = statements else {
            let text = body.map_or("", RawValue::get).into();
            return Ok(CompactBody { text, insertions: Vec::new() });
        };
        let other_fields = body.map_or("{}", RawValue::get).strip_prefix('{').map(str::trim_ascii_start);
        let other_fields = other_fields
            .ok_or_else(|| Error::invalid_request("the body of a message with statements must be an object"))?;
        let statement_bytes: usize = statements.iter().map(|statement| statement.get().len() + 1).sum();
        let mut text = Vec::with_capacity(statement_bytes + other_fields.len() + 20);
        let mut insertions = Vec::with_capacity(statements.len());
        text.extend_from_slice(br#"{"statements":["#);
        for (index, statement) in statements.iter().enumerate() {
            text.extend((index > 0).then_some(b','));
            let Some(pair) = statement.get().strip_prefix('[').and_then(|pair| pair.strip_suffix(']')) else {
                text.extend_from_slice(statement.get().as_bytes());
                continue;
            };
            // A third element would make the text invalid, because it is a value where an object needs a field.
            let (prefix, parameters) = self.resolve_pair(pair).ok_or_else(|| {
                Error::invalid_request(format!("statement {index} is not [id, params] with a registered id"))
            })?;
            insertions.push((text.len(), prefix.clone()));
            text.extend_from_slice(parameters.as_bytes());
            text.push(b'}');
        }
        text.extend_from_slice(if other_fields == "}" { b"]" } else { b"]," });
        text.extend_from_slice(other_fields.as_bytes());
        Ok(CompactBody { text, insertions })
    }

    fn resolve_pair<'a>(&self, pair: &'a str) -> Option<(&Arc<str>, &'a str)> {
        let (id, parameters) = pair.split_once(',')?;
        Some((self.prefixes.get(id.trim_ascii().parse::<usize>().ok()?)?, parameters))
    }
}

impl CompactBody {
    pub fn count_buffered_bytes(&self) -> usize {
        self.text.capacity() + self.insertions.capacity() * size_of::<(usize, Arc<str>)>()
    }

    pub fn count_expanded_bytes(&self) -> usize {
        self.text.len() + self.insertions.iter().map(|(_, prefix)| prefix.len()).sum::<usize>()
    }

    pub fn expand_statements(self) -> Bytes {
        if self.insertions.is_empty() {
            return self.text.into();
        }
        let (mut body, mut start) = (Vec::with_capacity(self.count_expanded_bytes()), 0);
        for (offset, prefix) in &self.insertions {
            body.extend_from_slice(&self.text[start..*offset]);
            body.extend_from_slice(prefix.as_bytes());
            start = *offset;
        }
        body.extend_from_slice(&self.text[start..]);
        body.into()
    }
}

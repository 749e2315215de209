//! Writes the message of a request, and decides which statements a stream registers.

use bytes::Bytes;
use parking_lot::RwLock;
use quirelog_stream::{
    Delivery, MAX_BATCHED_MESSAGE_BYTES, MAX_REGISTERED_STATEMENT_BYTES, MAX_REGISTERED_STATEMENT_COUNT, Outbox,
    write_json_string,
};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use crate::Statement;
use crate::attempt::Attempt;

/// With any escapes, its registration fits in a batch, and so arrives before its first use.
const MAX_REGISTERED_SQL_BYTES: usize = 8 << 10;
const MAX_CANDIDATE_COUNT: usize = 4_096;

/// A statement is registered at its second use, so that SQL with literals in it does not fill the table.
#[derive(Default)]
pub(super) struct StatementTable(RwLock<State>);

#[derive(Default)]
struct State {
    /// By SQL.
    registrations: FxHashMap<String, Registration>,
    registered_bytes: usize,
    /// The hashes of the SQL that has been used once.
    candidates: FxHashSet<u64>,
}

struct Registration {
    id: usize,
    expect_changes: Option<u64>,
}

impl StatementTable {
    /// Returns the message without its closing brace, or `None` if the request is so large that it should use HTTP.
    pub fn encode_request(&self, id: u64, attempt: &Attempt, outbox: &Outbox) -> Option<Vec<u8>> {
        let (request, mut text) = (attempt.request, Vec::with_capacity(512));
        text.extend_from_slice(br#"{"type":"request","id":"#);
        write_json(&mut text, &id);
        text.extend_from_slice(br#","method":"#);
        write_json_string(&mut text, request.method.as_str());
        text.extend_from_slice(br#","path":"#);
        write_json_string(&mut text, &request.path);
        text.extend_from_slice(br#","headers":{"#);
        let key = request.idempotency_key.as_deref().map(|key| ("idempotency-key", key));
        for (name, value) in key.into_iter().chain(attempt.id_header) {
            write_header_name(&mut text, name);
            write_json_string(&mut text, value);
        }
        if let Some((name, sequence)) = attempt.sequence_header {
            write_header_name(&mut text, name);
            text.push(b'"');
            write_json(&mut text, &sequence);
            text.push(b'"');
        }
        text.push(b'}');
        match (attempt.statements, &request.raw_body, &request.body) {
            (Some(body), ..) => {
                if let Some(fields) = &body.fields {
                    write_body(&mut text, fields);
                }
                self.write_statements(&mut text, body.statements, outbox)?;
            }
            (None, Some(raw_body), _) if raw_body.get().len() >= MAX_BATCHED_MESSAGE_BYTES => return None,
            (None, Some(raw_body), _) => write_body(&mut text, raw_body),
            (None, None, Some(body)) => write_body(&mut text, body),
            (None, None, None) => {}
        }
        (text.len() < MAX_BATCHED_MESSAGE_BYTES).then_some(text)
    }

    fn write_statements(&self, text: &mut Vec<u8>, statements: &[Statement], outbox: &Outbox) -> Option<()> {
        text.extend_from_slice(br#","statements":["#);
        let mut state = self.0.read();
        for (index, statement) in statements.iter().enumerate() {
            text.extend((index > 0).then_some(b','));
            let mut id = state.find_id(statement);
            if id.is_none() && state.may_register(statement) {
                drop(state);
                self.0.write().record_use(statement, outbox);
                state = self.0.read();
                id = state.find_id(statement);
            }
            match id {
                Some(id) => write_json(text, &(id, &statement.params)),
                None => write_json(text, statement),
            }
            if text.len() >= MAX_BATCHED_MESSAGE_BYTES {
                return None;
            }
        }
        text.push(b']');
        Some(())
    }
}

impl State {
    fn find_id(&self, statement: &Statement) -> Option<usize> {
        let registration = self.registrations.get(&statement.sql)?;
        (registration.expect_changes == statement.expect_changes).then_some(registration.id)
    }

    fn may_register(&self, statement: &Statement) -> bool {
        statement.sql.len() <= MAX_REGISTERED_SQL_BYTES
            && self.registrations.len() < MAX_REGISTERED_STATEMENT_COUNT
            && !self.registrations.contains_key(&statement.sql)
    }

    fn record_use(&mut self, statement: &Statement, outbox: &Outbox) {
        if self.candidates.len() == MAX_CANDIDATE_COUNT {
            self.candidates.clear();
        }
        if !self.may_register(statement) || self.candidates.insert(xxh3_64(statement.sql.as_bytes())) {
            return;
        }
        let (id, expect_changes) = (self.registrations.len(), statement.expect_changes);
        let mut body = Vec::new();
        write_json(&mut body, &Statement { expect_changes, ..Statement::new(&statement.sql) });
        if self.registered_bytes + body.len() <= MAX_REGISTERED_STATEMENT_BYTES {
            self.registered_bytes += body.len();
            let head = format!(r#"{{"type":"register","id":{id},"body":"#);
            outbox.push_message(head.as_bytes(), Bytes::from(body), Delivery::Unordered);
            self.registrations.insert(statement.sql.clone(), Registration { id, expect_changes });
        }
    }
}

fn write_header_name(text: &mut Vec<u8>, name: &str) {
    text.extend((text.last() != Some(&b'{')).then_some(b','));
    write_json_string(text, name);
    text.push(b':');
}

fn write_body(text: &mut Vec<u8>, body: &impl Serialize) {
    text.extend_from_slice(br#","body":"#);
    write_json(text, body);
}

fn write_json(text: &mut Vec<u8>, value: &impl Serialize) {
    serde_json::to_writer(text, value).expect("request types serialize to JSON");
}

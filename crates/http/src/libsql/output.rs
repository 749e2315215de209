//! Encodes replies. Hrana's form of a row can be 15 times as large as the service's, so rows are converted only as the client
//! reads them.

use std::collections::VecDeque;
use std::convert::Infallible;

use axum::body::Body;
use bytes::{Buf, Bytes};
use memchr::memchr2;
use quirelog_api::sql::StatementDescription;
use serde::{Deserialize, Serialize};
use serde_json::json;
use serde_json::value::RawValue;

use super::error::HranaError;

const CHUNK_BYTES: usize = 128 << 10;

/// A `StatementResult` whose rows stay JSON text.
#[derive(Deserialize)]
pub struct RawResult<'a> {
    columns: Vec<String>,
    column_types: Vec<Option<String>>,
    #[serde(borrow)]
    rows: &'a RawValue,
    changes: u64,
    last_insert_rowid: Option<i64>,
    description: Option<StatementDescription>,
}

impl RawResult<'_> {
    pub fn count_columns(&self) -> usize {
        self.columns.len()
    }
}

#[derive(Serialize)]
struct Column {
    name: String,
    decltype: Option<String>,
}

#[derive(Default)]
pub struct StepResult {
    columns: Vec<Column>,
    /// The service's JSON list of rows, without its outer brackets.
    pub rows: Bytes,
    change_count: u64,
    last_insert_rowid: Option<i64>,
    description: Option<StatementDescription>,
}

impl StepResult {
    /// `result` borrows from `reply`.
    pub fn new(result: RawResult<'_>, reply: &Bytes) -> Self {
        let rows = result.rows.get().as_bytes();
        let columns = result.columns.into_iter().zip(result.column_types);
        Self {
            columns: columns.map(|(name, decltype)| Column { name, decltype }).collect(),
            rows: reply.slice_ref(&rows[1..rows.len() - 1]),
            change_count: result.changes,
            last_insert_rowid: result.last_insert_rowid.filter(|_| result.changes > 0),
            description: result.description,
        }
    }
}

/// `None` for a step whose condition was false.
pub type StepOutcome = Option<Result<StepResult, HranaError>>;

/// The text around each row.
#[derive(Clone, Copy)]
struct RowFormat {
    prefix: &'static str,
    suffix: &'static str,
    separator: &'static str,
}

const PIPELINE_ROWS: RowFormat = RowFormat { prefix: "[", suffix: "]", separator: "," };
const CURSOR_ROWS: RowFormat = RowFormat { prefix: r#"{"type":"row","row":["#, suffix: "]}\n", separator: "" };

enum Segment {
    Text(Vec<u8>),
    Rows(Bytes, RowFormat),
}

#[derive(Default)]
pub struct Output {
    segments: VecDeque<Segment>,
    /// Follows `segments`.
    text: Vec<u8>,
}

impl Output {
    pub fn write_text(&mut self, text: &str) -> &mut Self {
        self.text.extend_from_slice(text.as_bytes());
        self
    }

    pub fn write_json(&mut self, value: &impl Serialize) -> &mut Self {
        serde_json::to_writer(&mut self.text, value).expect("reply types serialize to JSON");
        self
    }

    pub fn prepend_text(&mut self, text: String) {
        self.segments.push_front(Segment::Text(text.into()));
    }

    pub fn write_result(&mut self, result: &StepResult) -> &mut Self {
        self.write_text(r#"{"cols":"#).write_json(&result.columns).write_text(r#","rows":["#);
        self.write_rows(&result.rows, PIPELINE_ROWS).write_text("],").write_counts(result)
    }

    pub fn write_description(&mut self, result: &StepResult) -> &mut Self {
        let description = result.description.as_ref();
        let names = description.iter().flat_map(|description| &description.parameters);
        self.write_json(&json!({
            "params": names.map(|name| json!({"name": name})).collect::<Vec<_>>(),
            "cols": result.columns,
            "is_explain": description.is_some_and(|description| description.is_explain),
            "is_readonly": description.is_none_or(|description| description.is_read_only),
        }))
    }

    pub fn write_batch_result(&mut self, outcomes: &[StepOutcome]) -> &mut Self {
        self.write_text(r#"{"step_results":["#);
        for (index, outcome) in outcomes.iter().enumerate() {
            self.write_text(if index == 0 { "" } else { "," });
            match outcome {
                Some(Ok(result)) => self.write_result(result),
                _ => self.write_text("null"),
            };
        }
        let errors: Vec<_> = outcomes.iter().map(|outcome| outcome.as_ref()?.as_ref().err()).collect();
        self.write_text(r#"],"step_errors":"#).write_json(&errors).write_text("}")
    }

    pub fn write_cursor_entries(&mut self, outcomes: &[StepOutcome]) {
        for (index, outcome) in outcomes.iter().enumerate() {
            match outcome {
                None => continue,
                Some(Err(error)) => self.write_json(&json!({"type": "step_error", "step": index, "error": error})),
                Some(Ok(result)) => {
                    self.write_text(r#"{"type":"step_begin","step":"#).write_json(&index).write_text(r#","cols":"#);
                    self.write_json(&result.columns).write_text("}\n").write_rows(&result.rows, CURSOR_ROWS);
                    self.write_text(r#"{"type":"step_end","#).write_counts(result)
                }
            };
            self.write_text("\n");
        }
    }

    /// `guard` lives as long as the rows do.
    pub fn into_body(mut self, guard: impl Send + 'static) -> Body {
        self.segments.push_back(Segment::Text(std::mem::take(&mut self.text)));
        let first_chunk = self.encode_chunk();
        if self.segments.is_empty() {
            return first_chunk.into();
        }
        let later_chunks = std::iter::from_fn(move || {
            let _guard = &guard;
            (!self.segments.is_empty()).then(|| self.encode_chunk())
        });
        Body::from_stream(futures::stream::iter(
            std::iter::once(first_chunk).chain(later_chunks).map(Ok::<_, Infallible>),
        ))
    }

    fn write_rows(&mut self, rows: &Bytes, format: RowFormat) -> &mut Self {
        if !rows.is_empty() {
            self.segments.extend([Segment::Text(std::mem::take(&mut self.text)), Segment::Rows(rows.clone(), format)]);
        }
        self
    }

    fn write_counts(&mut self, result: &StepResult) -> &mut Self {
        self.write_text(r#""affected_row_count":"#)
            .write_json(&result.change_count)
            .write_text(r#","last_insert_rowid":"#);
        self.write_json(&result.last_insert_rowid.map(|rowid| rowid.to_string())).write_text("}")
    }

    fn encode_chunk(&mut self) -> Vec<u8> {
        let mut chunk = Vec::new();
        while chunk.len() < CHUNK_BYTES
            && let Some(segment) = self.segments.pop_front()
        {
            match segment {
                Segment::Text(text) => chunk.extend(text),
                Segment::Rows(mut rows, format) => {
                    rows.advance(convert_row(&rows, format, &mut chunk));
                    if !rows.is_empty() {
                        rows.advance(1);
                        chunk.extend_from_slice(format.separator.as_bytes());
                        self.segments.push_front(Segment::Rows(rows, format));
                    }
                }
            }
        }
        chunk
    }
}

/// Converts the row that starts `json`, which the engine has written without white space. Returns its length.
fn convert_row(json: &[u8], format: RowFormat, output: &mut Vec<u8>) -> usize {
    const BLOB_PREFIX: &[u8] = br#"{"$base64":"#;
    output.extend_from_slice(format.prefix.as_bytes());
    let mut offset = 0;
    while json[offset] != b']' {
        let rest = &json[offset + 1..];
        let (prefix, value, suffix, length) = match rest[0] {
            b'n' => (r#"{"type":"null""#, &rest[..0], "}", "null".len()),
            b'"' => {
                let value = find_string(rest);
                (r#"{"type":"text","value":"#, value, "}", value.len())
            }
            b'{' => {
                let value = find_string(&rest[BLOB_PREFIX.len()..]);
                (r#"{"type":"blob","base64":"#, value, "}", BLOB_PREFIX.len() + value.len() + 1)
            }
            _ => {
                let value = &rest[..memchr2(b',', b']', rest).unwrap_or(rest.len())];
                match value.iter().all(|byte| byte.is_ascii_digit() || *byte == b'-') {
                    true => (r#"{"type":"integer","value":""#, value, "\"}", value.len()),
                    false => (r#"{"type":"float","value":"#, value, "}", value.len()),
                }
            }
        };
        for part in [if offset == 0 { b"" } else { &b","[..] }, prefix.as_bytes(), value, suffix.as_bytes()] {
            output.extend_from_slice(part);
        }
        offset += 1 + length;
    }
    output.extend_from_slice(format.suffix.as_bytes());
    offset + 1
}

/// Returns the string that starts `json`, with its quotes.
fn find_string(json: &[u8]) -> &[u8] {
    let mut offset = 1;
    loop {
        offset += memchr2(b'"', b'\\', &json[offset..]).expect("the parser has checked the rows");
        if json[offset] == b'"' {
            return &json[..=offset];
        }
        offset += 2;
    }
}

//! Tables for people, JSON for scripts, and progress bars, which appear only on a terminal.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::io::{ErrorKind, Write};
use std::time::Duration;

use bytesize::ByteSize;
use comfy_table::{Table, presets};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;
use serde_json::value::RawValue;

const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// A JSON object whose values stay text, because parsing would round their numbers.
pub type RawObject = BTreeMap<String, Box<RawValue>>;

pub struct Output {
    pub is_json: bool,
}

impl Output {
    /// Prints `value` as JSON, or else `text`.
    pub fn print_message(&self, value: &impl Serialize, text: impl Display) -> anyhow::Result<()> {
        if self.is_json { print_line(serde_json::to_string(value)?) } else { print_line(text) }
    }

    /// Prints the `fields` of an object, one per line.
    pub fn print_object(&self, object: &impl Serialize, fields: &[&str]) -> anyhow::Result<()> {
        self.print_message(object, format_object(object, fields))
    }

    /// Prints the `fields` of each item as a row.
    pub fn print_items(&self, items: &[impl Serialize], fields: &[&str]) -> anyhow::Result<()> {
        self.print_message(&items, format_items(items, fields))
    }
}

pub fn format_object(object: &impl Serialize, fields: &[&str]) -> String {
    format_table(fields.iter().zip(format_fields(object, fields)).map(|(field, text)| vec![format_label(field), text]))
}

pub fn format_items(items: impl IntoIterator<Item: Serialize>, fields: &[&str]) -> String {
    let header = fields.iter().map(|field| format_label(field).to_uppercase()).collect();
    let rows = items.into_iter().map(|item| format_fields(&item, fields));
    format_table([header].into_iter().chain(rows))
}

pub fn format_table(rows: impl Iterator<Item = Vec<String>>) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING);
    table.add_rows(rows.map(|row| row.iter().map(|cell| escape_control_characters(cell)).collect::<Vec<_>>()));
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt()
}

/// Stored text must not reach the terminal as an escape sequence, or pose as another row.
pub fn escape_control_characters(text: &str) -> String {
    text.chars().fold(String::new(), |mut escaped, character| {
        if character.is_control() {
            escaped.extend(character.escape_default())
        } else {
            escaped.push(character)
        }
        escaped
    })
}

fn format_label(field: &str) -> String {
    field.trim_end_matches("_bytes").trim_start_matches("is_").replace('_', " ")
}

/// A value that is not an object has no fields.
fn format_fields(object: &impl Serialize, fields: &[&str]) -> Vec<String> {
    let object: RawObject =
        serde_json::to_string(object).and_then(|json| serde_json::from_str(&json)).unwrap_or_default();
    fields.iter().map(|&field| format_field(field, object.get(field).map_or("null", |value| value.get()))).collect()
}

fn format_field(field: &str, json: &str) -> String {
    match (serde_json::from_str::<Option<String>>(json), json.parse()) {
        (Ok(text), _) => text.unwrap_or_else(|| "-".into()),
        (_, Ok(size_bytes)) if field.ends_with("bytes") => ByteSize(size_bytes).to_string(),
        _ => json.into(),
    }
}

/// A reader that stops early, such as `head`, is not an error.
fn print_line(text: impl Display) -> anyhow::Result<()> {
    match writeln!(std::io::stdout(), "{text}") {
        Err(error) if error.kind() != ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

/// Shows a bar if `total_bytes` is known, and otherwise a spinner, until the result is dropped.
pub fn start_progress(message: impl Into<String>, total_bytes: Option<u64>) -> ProgressBar {
    let template = match total_bytes {
        Some(_) => "{spinner} {msg} {wide_bar} {bytes}/{total_bytes} {bytes_per_sec} {elapsed}",
        None => "{spinner} {msg} {elapsed}",
    };
    let progress = ProgressBar::new(total_bytes.unwrap_or(0))
        .with_style(ProgressStyle::with_template(template).expect("both templates are valid"))
        .with_message(message.into())
        .with_finish(ProgressFinish::AndClear);
    progress.enable_steady_tick(PROGRESS_INTERVAL);
    progress
}

pub async fn run_with_spinner<T>(message: &str, operation: impl Future<Output = T>) -> T {
    let _spinner = start_progress(message, None);
    operation.await
}

//! Tables for people, JSON for scripts, and progress bars, which appear only on a terminal.

use std::fmt::Display;
use std::io::{ErrorKind, Write};
use std::time::Duration;

use bytesize::ByteSize;
use comfy_table::{Table, presets};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::{Value, json};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

pub struct Output {
    pub is_json: bool,
}

impl Output {
    /// Prints `value` as JSON, or else `text`.
    pub fn print_message(&self, value: &Value, text: impl Display) -> anyhow::Result<()> {
        if self.is_json { print_line(value) } else { print_line(text) }
    }

    /// Prints the `fields` of an object, one per line.
    pub fn print_object(&self, object: &Value, fields: &[&str]) -> anyhow::Result<()> {
        self.print_message(object, format_object(object, fields))
    }

    /// Prints the `fields` of each item as a row.
    pub fn print_items(&self, items: &[Value], fields: &[&str]) -> anyhow::Result<()> {
        self.print_message(&json!(items), format_items(items, fields))
    }
}

pub fn format_object(object: &Value, fields: &[&str]) -> String {
    format_table(fields.iter().map(|field| vec![format_label(field), format_field(object, field)]))
}

pub fn format_items<'a>(items: impl IntoIterator<Item = &'a Value>, fields: &[&str]) -> String {
    let header = fields.iter().map(|field| format_label(field).to_uppercase()).collect();
    let rows = items.into_iter().map(|item| fields.iter().map(|field| format_field(item, field)).collect());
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
fn escape_control_characters(text: &str) -> String {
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

fn format_field(object: &Value, field: &str) -> String {
    match (&object[field], object[field].as_u64()) {
        (Value::Null, _) => "-".into(),
        (Value::String(text), _) => text.clone(),
        (_, Some(size_bytes)) if field.ends_with("bytes") => ByteSize(size_bytes).to_string(),
        (value, _) => value.to_string(),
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

//! The built-in workflow `sql_script`: a list of SQL transactions, each optionally preceded by a wait.

use std::time::Duration;

use jiff::Timestamp;
use quirelog_engine::sql::{ArrayBinding, Statement, execute_statements_with_binding};
use quirelog_workflow::check_name;
use quirelog_workflow_protocol::MAX_VALUE_BYTES;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::definition::RustDefinition;
use crate::{Context, Error, Result};

pub const NAME: &str = quirelog_workflow::SQL_SCRIPT_NAME;

/// What the results of all steps may add up to. The step that would exceed it fails, rather than the script after
/// its last step has committed.
const MAX_RESULT_BYTES: usize = MAX_VALUE_BYTES - r#"{"results":[]}"#.len();

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Script<'a> {
    #[serde(borrow)]
    steps: Vec<ScriptStep<'a>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ScriptStep<'a> {
    name: Option<String>,
    sleep_ms: Option<u64>,
    wake_at: Option<Timestamp>,
    signal: Option<String>,
    #[serde(borrow, default)]
    statements: Vec<Statement<'a>>,
}

#[derive(Serialize)]
struct ScriptOutput {
    results: Vec<Box<RawValue>>,
}

pub fn create_definition() -> RustDefinition {
    let mut definition = RustDefinition::new(run_script);
    definition.validate_input = validate_script;
    definition
}

fn validate_script(input: &str) -> Result<(), String> {
    let mut signal_names = parse_script(input)?.steps.into_iter().filter_map(|step| step.signal);
    signal_names.try_for_each(|name| {
        check_name("signal name", &name).map_err(|error| format!("invalid {NAME} input: {}", error.detail))
    })
}

fn parse_script(input: &str) -> Result<Script<'_>, String> {
    serde_json::from_str(input).map_err(|error| format!("invalid {NAME} input: {error}"))
}

async fn run_script(context: Context, input: Box<RawValue>) -> Result<ScriptOutput> {
    let mut results = Vec::new();
    let binding = if context.has_journal_version_1() { ArrayBinding::ByIndex } else { ArrayBinding::ByNumber };
    let mut remaining_bytes = MAX_RESULT_BYTES;
    for (index, step) in parse_script(input.get()).map_err(Error::new)?.steps.into_iter().enumerate() {
        let name = step.name.unwrap_or_else(|| format!("step-{index}"));
        if let Some(sleep_ms) = step.sleep_ms {
            context.sleep(&name, Duration::from_millis(sleep_ms)).await?;
        }
        if let Some(wake_at) = step.wake_at {
            context.sleep_until(&name, wake_at).await?;
        }
        if let Some(signal) = &step.signal {
            context.wait_for_signal::<IgnoredAny>(signal).await?;
        }
        let result = context.transact(&name, |connection| {
            let mut json = Vec::new();
            execute_statements_with_binding(connection, &step.statements, binding, remaining_bytes, &mut json)
                .map_err(|error| Error::new(format!("step {index}: {error}")))?;
            Ok(RawValue::from_string(String::from_utf8(json)?)?)
        });
        let result = result.await?;
        remaining_bytes = remaining_bytes.saturating_sub(result.get().len() + ",".len());
        results.push(result);
    }
    Ok(ScriptOutput { results })
}

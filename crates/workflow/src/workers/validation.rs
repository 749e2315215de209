//! Checks what a worker sends before the core stores or acts on it. Each error is the reason of a pause.

use quirelog_workflow_protocol::{Command, Job, MAX_ERROR_BYTES, Request, Timer};
use rustc_hash::FxHashMap;
use serde::de::IgnoredAny;

use super::WorkerPermissions;
use crate::entry::{EntryKind, MAX_VALUE_BYTES, Outcome, StepId};
use crate::{Error, SQL_SCRIPT_NAME};

const MAX_STEP_NAME_BYTES: usize = 1_024;
/// About what the core's tables in memory need for a step in progress.
const STEP_OVERHEAD_BYTES: usize = 512;

/// Follows the steps that one run has in progress.
#[derive(Default)]
pub struct CommandChecker {
    step_sizes_bytes: FxHashMap<StepId, usize>,
    total_size_bytes: usize,
}

impl CommandChecker {
    pub fn get_size_bytes(&self) -> usize {
        self.total_size_bytes
    }

    /// `commands` answer `job`. Messages may go only where `permissions` allow.
    pub fn check_answer(
        &mut self,
        job: &Job,
        commands: &[Command],
        permissions: &WorkerPermissions,
    ) -> Result<(), String> {
        match job {
            Job::Deliver { step, .. } => self.remove_step(step),
            Job::Cancel => {
                self.step_sizes_bytes.retain(|step, _| !step.is_cancellable());
                self.total_size_bytes = self.step_sizes_bytes.values().sum();
            }
            _ => {}
        }
        commands.iter().try_for_each(|command| self.check_command(job, command, permissions))
    }

    fn check_command(&mut self, job: &Job, command: &Command, permissions: &WorkerPermissions) -> Result<(), String> {
        match command {
            Command::Start { step, request, .. } => {
                check_step_name(step)?;
                let size_bytes = check_request(step, request, permissions)?
                    + STEP_OVERHEAD_BYTES
                    + step.name.len()
                    + step.branch.as_str().len();
                self.remove_step(step);
                self.step_sizes_bytes.insert(step.clone(), size_bytes);
                self.total_size_bytes += size_bytes;
            }
            Command::Drop { step } => self.remove_step(step),
            Command::Suspend { step } if step.kind == EntryKind::Transact => {
                return Err(format!("the worker suspended {step}, which only other kinds of steps allow"));
            }
            Command::PassMarker(marker) if marker.step.kind != EntryKind::Version => {
                return Err(format!("the worker passed {} as a version marker", marker.step));
            }
            Command::PassMarker(marker) => check_step_name(&marker.step)?,
            Command::RejectSignal { step } => {
                if !matches!(job, Job::Deliver { step: delivered_step, .. } if delivered_step == step) {
                    return Err(format!("the worker rejected {step} in the answer to another activation"));
                }
            }
            Command::EndAttempt { step, .. } => return Err(format!("the worker ended {step} with a command")),
            Command::Finish { outcome } => check_outcome("the workflow's output", outcome)?,
            Command::ContinueAsNew { input } => check_value("the input of continue_as_new", input)?,
            Command::Pause { reason } => return Err(truncate_reason(reason.clone())),
            Command::Suspend { .. } | Command::Resume { .. } | Command::DeferCancellation { .. } => {}
        }
        Ok(())
    }

    fn remove_step(&mut self, step: &StepId) {
        self.total_size_bytes -= self.step_sizes_bytes.remove(step).unwrap_or(0);
    }
}

fn check_step_name(step: &StepId) -> Result<(), String> {
    match step.name.len() + step.branch.as_str().len() {
        0..=MAX_STEP_NAME_BYTES => Ok(()),
        size_bytes => Err(format!(
            "the name of a {} step has {size_bytes} bytes, over the limit of {MAX_STEP_NAME_BYTES}",
            step.kind
        )),
    }
}

/// Returns the size of the request's text.
fn check_request(step: &StepId, request: &Request, permissions: &WorkerPermissions) -> Result<usize, String> {
    let (message, workflow_id) = match request {
        Request::Send { message } | Request::Call { message, .. } => (message, ""),
        Request::SendSignal { message, workflow_id } => (message, workflow_id.as_str()),
        Request::Sleep { timer: Timer::Schedule { expression, time_zone, .. } } => {
            return Ok(expression.len() + time_zone.len());
        }
        _ => return Ok(0),
    };
    let mut prefixes = vec![&permissions.prefix];
    // That workflow runs any SQL, which the token allows only under its own prefix. The receiver checks that for a signal.
    if step.kind == EntryKind::SendSignal || *step.name != *SQL_SCRIPT_NAME {
        prefixes.extend(&permissions.target_prefixes);
    }
    if !prefixes.iter().any(|prefix| message.session_id.starts_with(*prefix)) {
        return Err(truncate_reason(format!(
            "the worker's token allows {step} only to the session prefixes {prefixes:?}, but it has the target {:?}",
            message.session_id
        )));
    }
    check_value(format_args!("the input of {step}"), &message.input)?;
    Ok(message.session_id.len() + message.input.len() + workflow_id.len())
}

pub fn check_outcome(description: impl std::fmt::Display, outcome: &Outcome) -> Result<(), String> {
    match outcome {
        Ok(json) => check_value(description, json),
        Err(error) => check_error(description, error),
    }
}

/// Clients get the text as a part of their replies, so it must be one JSON value.
pub fn check_value(description: impl std::fmt::Display, json: &str) -> Result<(), String> {
    if json.len() > MAX_VALUE_BYTES {
        return Err(format!("{description} has {} bytes, over the limit of {MAX_VALUE_BYTES}", json.len()));
    }
    serde_json::from_str::<IgnoredAny>(json).map(drop).map_err(|error| format!("{description} is not JSON: {error}"))
}

pub fn check_error(description: impl std::fmt::Display, error: &Error) -> Result<(), String> {
    match (error.message().len(), error.retry_at_ms) {
        (_, Some(_)) => Err(format!("{description} is an error with `retry_at_ms`, which only the server sets")),
        (0..=MAX_ERROR_BYTES, None) => Ok(()),
        (size_bytes, None) => {
            Err(format!("{description} is an error of {size_bytes} bytes, over the limit of {MAX_ERROR_BYTES}"))
        }
    }
}

pub fn truncate_reason(mut reason: String) -> String {
    reason.truncate(reason.floor_char_boundary(MAX_ERROR_BYTES));
    reason
}

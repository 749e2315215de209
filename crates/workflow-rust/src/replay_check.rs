//! A test engine's check that a run would continue in the same way after a replay.
//!
//! It replays the run's activations into a copy, which like any replay calls no earlier closure. The copy must answer with the
//! same commands, and the closure of the next transaction must run the same statements. See journal/closures-and-replay.md.

use std::time::SystemTime;

use futures::future::BoxFuture;
use quirelog_engine::error::Result;
use quirelog_sqlite::record_statements;
use quirelog_workflow::{DENSE_REPLAY_CHECK_COUNT, Defect, Instance, SeedingRepeats};
use quirelog_workflow_protocol::{Activation, Command, Job, Outcome, StepId};
use rusqlite::Connection;

use crate::definition::Program;
use crate::instance::RustInstance;
use crate::system_clock::freeze_step_time;
use crate::values::hash_json;

/// Starts the reason of a pause for a failed check.
pub const REPLAY_CHECK_PREFIX: &str = "a replay would differ: ";
const ADVICE: &str = "draw random values from `Context`, use a `BTreeMap` where the order shows, and return values from closures \
    instead of changing a `Mutex` or an atomic; if both results are right, call `TestEngine::set_replay_checks(false)`";
const MAX_QUOTED_CHARACTER_COUNT: usize = 200;

pub struct CheckedInstance {
    instance: RustInstance,
    program: Program,
    input: String,
    /// Each with its answer. Those that start attempts are omitted.
    history: Vec<(Activation, Vec<Command>)>,
    command_checks: CheckSchedule,
    transaction_checks: CheckSchedule,
}

#[derive(Default)]
struct CheckSchedule {
    next_activation_count: usize,
}

impl CheckSchedule {
    fn take_due_check(&mut self, activation_count: usize) -> bool {
        let is_due =
            activation_count <= DENSE_REPLAY_CHECK_COUNT as usize || activation_count >= self.next_activation_count;
        if is_due {
            self.next_activation_count = 2 * activation_count;
        }
        is_due
    }
}

impl CheckedInstance {
    pub fn new(program: Program, input: String) -> Self {
        let instance = RustInstance::new(&program, input.clone());
        let (history, command_checks, transaction_checks) = Default::default();
        Self { instance, program, input, history, command_checks, transaction_checks }
    }

    /// As the loader, it repeats a replay that may only have seeded a generator.
    fn replay_history(&self) -> Result<RustInstance, Defect> {
        let mut repeats = SeedingRepeats::default();
        loop {
            let mut copy = RustInstance::new(&self.program, self.input.clone());
            if repeats.has_repeated_draws() {
                copy.exclude_subscriber_draws();
            }
            let result = self.compare_commands(&mut copy);
            if !repeats.take_repeat(result.is_err() && copy.has_random_draws()) {
                return result.map(|()| copy);
            }
        }
    }

    fn compare_commands(&self, copy: &mut RustInstance) -> Result<(), Defect> {
        for (activation, commands) in &self.history {
            let copy_commands = select_recorded_commands(&copy.answer_activation(activation.clone()));
            let count = commands.len().max(copy_commands.len());
            let mut pairs = (0..count).map(|index| (commands.get(index), copy_commands.get(index)));
            if let Some((command, copy_command)) = pairs.find(|&(command, other)| !is_same_command(command, other)) {
                let (description, other) = (describe_command(command), describe_command(copy_command));
                let other = if description == other {
                    "gives that step other values, or has drawn random ones"
                } else {
                    &other
                };
                return Err(build_defect(&format!("the code {description}, and after a replay it {other}")));
            }
        }
        Ok(())
    }

    fn run_checked_transaction(&mut self, step: &StepId, connection: &Connection) -> Result<Outcome, Defect> {
        let expected_statements = match self.predict_statements(step, connection) {
            Ok(statements) => statements,
            Err(result) => return result,
        };
        let (result, statements) = run_recorded_transaction(&mut self.instance, step, connection);
        // The engine interrupts a closure at any statement, and discards it.
        let Some(expected_statements) = expected_statements.filter(|_| matches!(result, Ok(Ok(_)))) else {
            return result;
        };
        let count = statements.len().max(expected_statements.len());
        match (0..count).find(|&index| !is_same_statement(statements.get(index), expected_statements.get(index))) {
            Some(index) => Err(build_defect(&format!(
                "{step} runs {}, and after a replay {}",
                quote_text(statements.get(index)),
                quote_text(expected_statements.get(index))
            ))),
            None => result,
        }
    }

    /// Returns what the closure of `step` runs after a replay, or `None` if that varies by itself, as when it draws an id. The
    /// error is the step's result.
    fn predict_statements(
        &self,
        step: &StepId,
        connection: &Connection,
    ) -> Result<Option<Vec<String>>, Result<Outcome, Defect>> {
        let mut copy = self.replay_history().map_err(Err)?;
        let Some(statements) = try_transaction(&mut copy, step, connection)? else { return Ok(None) };
        // A second call differs if the closure changes a variable, and a second copy if it captures a random value.
        let is_repeatable = try_transaction(&mut copy, step, connection)?.as_ref() == Some(&statements)
            || try_transaction(&mut self.replay_history().map_err(Err)?, step, connection)?.as_ref()
                == Some(&statements);
        Ok(is_repeatable.then_some(statements))
    }
}

/// Returns the statements too. They are sorted, because a closure may iterate over a `HashMap`.
fn run_recorded_transaction(
    instance: &mut RustInstance,
    step: &StepId,
    connection: &Connection,
) -> (Result<Outcome, Defect>, Vec<String>) {
    let (result, mut statements) = record_statements(|| instance.run_transaction(step, connection));
    statements.sort_by_cached_key(|statement| hash_json_literals(statement));
    (result, statements)
}

fn is_same_statement(statement: Option<&String>, other: Option<&String>) -> bool {
    statement.map(|sql| hash_json_literals(sql)) == other.map(|sql| hash_json_literals(sql))
}

/// Replaces each text literal that has a JSON object with a hash that ignores the order of fields, which a `HashMap` varies.
fn hash_json_literals(sql: &str) -> String {
    const QUOTE: char = '\'';
    let mut result = String::new();
    let mut remainder = sql;
    while let Some((prefix, suffix)) = remainder.split_once(QUOTE) {
        // Two quotes are one inside the literal.
        let mut length = 0;
        while let Some(index) =
            suffix[length..].find(QUOTE).filter(|index| suffix[length + index + 1..].starts_with(QUOTE))
        {
            length += index + 2;
        }
        length += suffix[length..].find(QUOTE).unwrap_or(suffix.len() - length);
        let (literal, is_json) = (&suffix[..length], suffix.starts_with(['{', '[']));
        let text = if is_json { hash_json(literal, true).to_string() } else { literal.to_owned() };
        result.extend([prefix, "'", &text, "'"]);
        remainder = suffix.get(length + 1..).unwrap_or_default();
    }
    result + remainder
}

/// Runs the closure of `step`, and rolls it back. Returns its statements if it succeeded. If the transaction cannot continue, as
/// after an interruption, the error is the step's result.
fn try_transaction(
    copy: &mut RustInstance,
    step: &StepId,
    connection: &Connection,
) -> Result<Option<Vec<String>>, Result<Outcome, Defect>> {
    connection.execute_batch("SAVEPOINT quirelog_replay_check").map_err(|error| Ok(Err(error.into())))?;
    let (result, statements) = run_recorded_transaction(copy, step, connection);
    match (connection.execute_batch("ROLLBACK TO quirelog_replay_check; RELEASE quirelog_replay_check"), result) {
        (Ok(()), result) => Ok(matches!(result, Ok(Ok(_))).then_some(statements)),
        (Err(error), Ok(Ok(_))) => Err(Ok(Err(error.into()))),
        (Err(_), result) => Err(result),
    }
}

/// The others tell which steps the code awaits, in an order that depends on its polls.
fn select_recorded_commands(commands: &[Command]) -> Vec<Command> {
    use Command::{ContinueAsNew, Finish, PassMarker, Pause, Start};
    let is_recorded = |command: &&Command| {
        matches!(command, Start { .. } | PassMarker(_) | Finish { .. } | ContinueAsNew { .. } | Pause { .. })
    };
    commands.iter().filter(is_recorded).cloned().collect()
}

/// As a replay, it ignores a timer's duration and the order within a value.
fn is_same_command(command: Option<&Command>, other: Option<&Command>) -> bool {
    use Command::{ContinueAsNew, Finish, Start};
    match (command, other) {
        (Some(Start { step, argument_hash, .. }), Some(Start { step: other_step, argument_hash: other_hash, .. })) => {
            step == other_step
                && !argument_hash.zip(*other_hash).is_some_and(|(hash, other)| hash.conflicts_with(other))
        }
        (Some(Finish { outcome: Ok(json) }), Some(Finish { outcome: Ok(other_json) }))
        | (Some(ContinueAsNew { input: json }), Some(ContinueAsNew { input: other_json })) => {
            hash_json(json, false) == hash_json(other_json, false)
        }
        _ => command == other,
    }
}

fn describe_command(command: Option<&Command>) -> String {
    match command {
        Some(Command::Start { step, .. }) => format!("starts {step}"),
        Some(Command::Finish { outcome: Ok(json) }) => format!("returns {}", quote_text(Some(json))),
        Some(Command::Finish { outcome: Err(error) }) => format!("fails with {}", quote_text(Some(&error.to_string()))),
        Some(Command::ContinueAsNew { input }) => format!("continues as new with {}", quote_text(Some(input))),
        Some(Command::Pause { reason }) => format!("pauses with {}", quote_text(Some(reason))),
        Some(Command::PassMarker(marker)) => format!("passes {}", marker.step),
        _ => "waits".into(),
    }
}

fn quote_text(text: Option<&String>) -> String {
    text.map_or("no further statement".into(), |text| format!("`{text:.MAX_QUOTED_CHARACTER_COUNT$}`"))
}

fn build_defect(difference: &str) -> Defect {
    Defect(format!("{REPLAY_CHECK_PREFIX}{difference}; {ADVICE}"))
}

impl Instance for CheckedInstance {
    fn activate(&mut self, activation: Activation) -> BoxFuture<'_, Result<Vec<Command>>> {
        let mut commands = self.instance.answer_activation(activation.clone());
        if !matches!(activation.job, Job::StartAttempt { .. }) {
            let is_replay = activation.is_replay;
            self.history.push((activation, select_recorded_commands(&commands)));
            let is_due = match commands.last() {
                Some(Command::Finish { .. } | Command::ContinueAsNew { .. }) => !is_replay,
                Some(Command::Pause { .. }) | None => false,
                Some(_) => !is_replay && self.command_checks.take_due_check(self.history.len()),
            };
            if is_due && let Err(Defect(reason)) = self.replay_history() {
                commands = vec![Command::Pause { reason }];
            }
        }
        Box::pin(std::future::ready(Ok(commands)))
    }

    fn receive_commands(&mut self) -> BoxFuture<'_, Result<Vec<Command>>> {
        self.instance.receive_commands()
    }

    fn exclude_subscriber_draws(&mut self) {
        self.instance.exclude_subscriber_draws();
    }

    fn run_transaction(&mut self, step: &StepId, connection: &Connection) -> Result<Outcome, Defect> {
        if !self.transaction_checks.take_due_check(self.history.len()) {
            return self.instance.run_transaction(step, connection);
        }
        let time_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        freeze_step_time(time_ms, || self.run_checked_transaction(step, connection))
    }
}

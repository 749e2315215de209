//! Runs the steps, in their final order, in a plain in-memory SQLite database, and compares every reply and the final
//! contents with it.

use std::collections::BTreeMap;

use anyhow::{Context, bail};
use quirelog_client::{Statement, StatementResult};
use rusqlite::types::{Value as SqlValue, ValueRef};
use rusqlite::{Connection, params_from_iter};
use serde_json::Value;

use super::Checker;
use crate::history::Observation;
use crate::ledger::{CONTENT_QUERIES, build_schema};
use crate::report::Rule;

impl Checker<'_> {
    pub(super) fn check_replay(&mut self) -> anyhow::Result<()> {
        let mut steps = BTreeMap::new();
        for write in &self.history.writes {
            steps.insert(&write.step.id, (&write.step, write.list_replies().next().map(|(_, reply)| &reply.results)));
        }
        for run in &self.history.workflows {
            for (index, step) in run.steps.iter().enumerate() {
                let results = run.completion.as_ref().and_then(|completion| completion.results.get(index));
                steps.insert(&step.step.id, (&step.step, results));
            }
        }
        let mut observations: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for read in &self.history.reads {
            for observation in &read.observations {
                observations.entry(observation.get_sequence()).or_default().push((read.kind, observation));
            }
        }

        let replica = Connection::open_in_memory()?;
        execute_statements(&replica, &build_schema())?;
        for entry in self.entries {
            let Some((step, results)) = steps.get(&entry.step_id) else {
                self.add_violation(Rule::ExactlyOnce, format!("no client sent {}", entry.step_id));
                return Ok(());
            };
            let expected = execute_statements(&replica, &step.build_statements()).context(step.id.clone())?;
            if let Some(results) = results.filter(|results| **results != expected) {
                self.add_violation(Rule::Replies, format!("{} returned {results:?}, expected {expected:?}", step.id));
            }
            for (kind, observation) in observations.remove(&Some(entry.sequence)).unwrap_or_default() {
                self.check_observation(&replica, kind, observation)?;
            }
        }
        for sequence in observations.keys() {
            self.add_violation(
                Rule::Replies,
                format!("a read saw sequence {sequence:?}, which is not in the database"),
            );
        }
        self.check_contents(&replica)
    }

    fn check_observation(&mut self, replica: &Connection, kind: &str, observation: &Observation) -> anyhow::Result<()> {
        let transaction = replica.unchecked_transaction()?;
        let expected = execute_statements(&transaction, &observation.probe.build_statements())?;
        if observation.results != expected {
            self.add_violation(
                Rule::Replies,
                format!("{kind} returned {:?}, expected {expected:?}", observation.results),
            );
        }
        Ok(transaction.rollback()?)
    }

    fn check_contents(&mut self, replica: &Connection) -> anyhow::Result<()> {
        for sql in CONTENT_QUERIES.into_iter().chain(["PRAGMA integrity_check"]) {
            let statement = Statement::new(sql);
            if execute_statement(&self.final_state.database, &statement)? != execute_statement(replica, &statement)? {
                self.add_violation(Rule::FinalContents, format!("`{sql}` differs from the replay"));
            }
        }
        Ok(())
    }
}

/// Returns the results that the HTTP API documents, for the value types that ledgers use.
pub fn execute_statements(database: &Connection, statements: &[Statement]) -> anyhow::Result<Vec<StatementResult>> {
    statements.iter().map(|statement| execute_statement(database, statement)).collect()
}

fn execute_statement(database: &Connection, statement: &Statement) -> anyhow::Result<StatementResult> {
    let mut prepared = database.prepare_cached(&statement.sql)?;
    let columns: Vec<_> = prepared.column_names().map(String::from).collect();
    let parameters = statement.params.iter().map(|value| match value {
        Value::String(text) => SqlValue::Text(text.clone()),
        value => value.as_i64().into(),
    });
    let previous_change_count = database.total_changes();
    let mut cursor = prepared.query(params_from_iter(parameters))?;
    let mut rows = Vec::new();
    while let Some(row) = cursor.next()? {
        rows.push((0..columns.len()).map(|index| convert_value(row.get_ref(index)?)).collect::<Result<_, _>>()?);
    }
    Ok(StatementResult {
        columns,
        rows,
        changes: database.total_changes() - previous_change_count,
        ..Default::default()
    })
}

fn convert_value(value: ValueRef) -> anyhow::Result<Value> {
    Ok(match value {
        ValueRef::Null => Value::Null,
        ValueRef::Integer(integer) => integer.into(),
        ValueRef::Text(bytes) | ValueRef::Blob(bytes) => str::from_utf8(bytes)?.into(),
        ValueRef::Real(real) => bail!("a ledger holds no REAL value, but {real} was read"),
    })
}

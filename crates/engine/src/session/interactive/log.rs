//! The statements of an interactive transaction, with a hash of each result that its client has received.
//!
//! If a run of the log on another state gives the same hashes, the client would have sent the same statements there.

use quirelog_api::sql::{Parameters, SqlValue};
use quirelog_sqlite::{ApplicationSql, RandomSeed};
use xxhash_rust::xxh3::xxh3_128;

use crate::error::{Error, ErrorCode, Result};
use crate::sql::{ArrayBinding, Statement, add_statement_index, execute_statement};

/// What a value, or a name, costs besides its bytes.
const VALUE_OVERHEAD_BYTES: usize = 48;

/// `None` for a deferred statement that succeeded.
type ResultHash = Option<u128>;

pub(super) struct StatementLog {
    entries: Vec<(Statement<'static>, ResultHash)>,
    size_bytes: usize,
    random_seed: RandomSeed,
    max_result_bytes: usize,
}

/// The statements of one request.
#[derive(Clone, Copy)]
pub(super) struct StatementBatch<'a> {
    pub statements: &'a [Statement<'a>],
    /// The first statements, whose results the client does not receive.
    pub deferred_count: usize,
}

/// A run of a `StatementBatch`, up to its first error.
pub(super) struct BatchRun {
    /// A JSON list.
    pub results: Vec<u8>,
    pub failure: Option<StatementFailure>,
    hashes: Vec<ResultHash>,
}

pub(super) struct StatementFailure {
    pub error: Error,
    /// Whether the transaction must roll back.
    pub is_fatal: bool,
}

impl StatementLog {
    pub fn new(max_result_bytes: usize) -> Self {
        Self { entries: Vec::new(), size_bytes: 0, random_seed: quirelog_random::draw_value(), max_result_bytes }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Runs `batch` after the log's statements, without adding it to the log.
    pub fn run_batch(&self, sql: &ApplicationSql<'_>, batch: StatementBatch<'_>) -> BatchRun {
        let (mut results, mut hashes) = (Vec::with_capacity(256), Vec::with_capacity(batch.statements.len()));
        results.push(b'[');
        let failure = batch.statements.iter().enumerate().find_map(|(index, statement)| {
            let (previous_length, is_deferred) = (results.len(), index < batch.deferred_count);
            results.extend((index > batch.deferred_count).then_some(b','));
            let result_offset = results.len();
            let result = self.run_statement(sql, self.entries.len() + index, statement, &mut results);
            match &result {
                Ok(()) => hashes.push((!is_deferred).then(|| xxh3_128(&results[result_offset..]))),
                // The size limit covers the results of a whole request, so a run of the log would not repeat that error.
                Err(failure) if failure.error.code == ErrorCode::LimitExceeded => {}
                Err(failure) => hashes.push(Some(hash_error(&failure.error))),
            }
            if is_deferred || result.is_err() {
                results.truncate(previous_length);
            }
            let StatementFailure { error, is_fatal } = result.err()?;
            Some(StatementFailure { error: add_statement_index(error, index), is_fatal: is_fatal || is_deferred })
        });
        results.push(b']');
        BatchRun { results, failure, hashes }
    }

    /// `run` is that of `batch`.
    pub fn append_batch(&mut self, batch: StatementBatch<'_>, run: &BatchRun) {
        for (statement, &hash) in batch.statements.iter().zip(&run.hashes) {
            self.size_bytes += estimate_size_bytes(statement);
            self.entries.push((statement.clone().into_owned(), hash));
        }
    }

    /// Runs the log's statements again. Fails with `transaction_conflict` at the first one whose result differs.
    pub fn replay_statements(&self, sql: &ApplicationSql<'_>) -> Result<()> {
        metrics::counter!("quirelog_interactive_replayed_statements_total").increment(self.entries.len() as u64);
        let mut output = Vec::new();
        for (index, (statement, expected_hash)) in self.entries.iter().enumerate() {
            output.clear();
            let hash = match self.run_statement(sql, index, statement, &mut output) {
                Ok(()) => expected_hash.map(|_| xxh3_128(&output)),
                Err(failure) => Some(hash_error(&failure.error)),
            };
            if hash != *expected_hash {
                let detail = format!(
                    "statement {index} of the transaction no longer has the same result; nothing has committed, so run the \
                     transaction again"
                );
                return Err(Error::new(ErrorCode::TransactionConflict, detail));
            }
        }
        Ok(())
    }

    fn run_statement(
        &self,
        sql: &ApplicationSql<'_>,
        log_index: usize,
        statement: &Statement<'_>,
        output: &mut Vec<u8>,
    ) -> Result<(), StatementFailure> {
        // With a seed of its own, a statement's values do not depend on how many rows the earlier ones found.
        let mut seed = self.random_seed;
        seed[..8].copy_from_slice(&(log_index as u64).to_le_bytes());
        sql.set_random_seed(seed);
        let connection = sql.get_connection();
        let previous_total_changes = connection.total_changes();
        execute_statement(connection, statement, ArrayBinding::ByNumber, self.max_result_bytes, output).map_err(
            |mut error| {
                if let Some(reason) = sql.take_denial_reason() {
                    error.detail = format!("{}: {reason}", error.detail);
                }
                // SQLite undoes a statement only for an error of its own, not for a row that JSON cannot represent.
                let is_undone = error.sqlite_code.is_some() || connection.total_changes() == previous_total_changes;
                StatementFailure {
                    is_fatal: error.code != ErrorCode::SqlError || !is_undone || sql.is_rolled_back(),
                    error,
                }
            },
        )
    }
}

impl StatementBatch<'_> {
    /// What the statements would add to a log.
    pub fn estimate_size_bytes(&self) -> usize {
        self.statements.iter().map(estimate_size_bytes).sum()
    }
}

fn hash_error(error: &Error) -> u128 {
    xxh3_128(format!("{:?} {:?} {}", error.code, error.sqlite_code, error.detail).as_bytes())
}

fn estimate_size_bytes(statement: &Statement<'_>) -> usize {
    let get_value_bytes = |value: &SqlValue<'_>| match value {
        SqlValue::Text(text) => VALUE_OVERHEAD_BYTES + text.len(),
        SqlValue::Blob(bytes) => VALUE_OVERHEAD_BYTES + bytes.len(),
        _ => size_of::<SqlValue>(),
    };
    let parameter_bytes: usize = match &statement.params {
        Parameters::Positional(values) => values.iter().map(get_value_bytes).sum(),
        Parameters::Named(values) => {
            values.iter().map(|(name, value)| VALUE_OVERHEAD_BYTES + name.len() + get_value_bytes(value)).sum()
        }
    };
    size_of::<(Statement, ResultHash)>() + statement.sql.len() + parameter_bytes
}

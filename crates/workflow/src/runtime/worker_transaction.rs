//! Serves the requests of a `transact` step's function that runs in a worker.

use std::sync::LazyLock;

use quirelog_engine::error::{Error, Result};
use quirelog_engine::session::{Ending, Execution, InteractiveTransaction};
use quirelog_engine::sql::Statement;
use quirelog_workflow_protocol::worker::{MessageType, ServerMessage, TransactionRequest};

use super::{RETRY_BACKOFF, wait_for_retry};
use crate::entry::{Outcome, StepId};
use crate::workers::{Failure, Message, RetryLimit, WorkerInstance, check_error, check_value};

pub static RESTART_COUNTER: LazyLock<metrics::Counter> =
    LazyLock::new(|| metrics::counter!("quirelog_worker_transaction_restarts_total"));

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Infrastructure(error)
    }
}

/// The last request of a function.
pub struct FunctionEnd<'a> {
    pub statements: Vec<Statement<'a>>,
    /// `None` if the step is a list of statements, whose results are its value.
    pub outcome: Option<Outcome>,
}

impl FunctionEnd<'_> {
    pub fn get_ending(&self) -> Ending<'_> {
        match self.outcome {
            None => Ending::Commit { statements: &self.statements, deferred_count: 0 },
            Some(Ok(_)) => Ending::Commit { statements: &self.statements, deferred_count: self.statements.len() },
            Some(Err(_)) => Ending::Rollback,
        }
    }
}

/// Answers `message` and returns `None`, unless it is the last request of the function of `step`. After an error, drop
/// `transaction`.
pub async fn serve_request<'a>(
    instance: &mut WorkerInstance,
    transaction: &mut InteractiveTransaction,
    step: &StepId,
    message: &'a Message,
    retry_limit: &RetryLimit,
) -> Result<Option<FunctionEnd<'a>>, Failure> {
    let TransactionRequest { step: requested_step, statements, deferred_count, output, error } = message.decode()?;
    // The code has dropped that step since.
    if requested_step != *step {
        return Ok(None);
    }
    let outcome = match (message.message_type, output, error) {
        (MessageType::ExecuteStatements, None, None) if deferred_count <= statements.len() => {
            let mut backoff = RETRY_BACKOFF;
            let execution = loop {
                match transaction.execute(&statements, deferred_count).await {
                    Ok(execution) => break execution,
                    Err(error) if transaction.get_next_reservation_bytes().is_some() || retry_limit.is_reached() => {
                        return Err(error.into());
                    }
                    Err(error) => wait_for_retry(&mut backoff, transaction.get_session(), &error).await,
                }
            };
            send_results(instance, step, execution)?;
            if transaction.is_blocking_others() {
                instance.expedite_messages();
            }
            return Ok(None);
        }
        (MessageType::CommitTransaction, None, None) => None,
        (MessageType::CommitTransaction, Some(output), None) => {
            check_value(format_args!("the result of {step}"), &output).map_err(Failure::Defect)?;
            Some(Ok(output))
        }
        (MessageType::FailTransaction, None, Some(error)) => {
            check_error(format_args!("the result of {step}"), &error).map_err(Failure::Defect)?;
            Some(Err(error))
        }
        _ => return Err(Failure::Defect(format!("the worker sent a request with invalid fields for {step}"))),
    };
    Ok(Some(FunctionEnd { statements, outcome }))
}

fn send_results(instance: &WorkerInstance, step: &StepId, execution: Execution) -> Result<()> {
    let Execution { results, error, is_open } = execution;
    let results =
        serde_json::from_slice(&results).map_err(|error| Error::internal(format!("invalid results: {error}")))?;
    let error = error.map(|error| error.to_problem(false));
    instance.send_message(|run_id| ServerMessage::StatementResults { run_id, step, results, error, is_open });
    Ok(())
}

//! Runs a `transact` step whose function is in a worker, as an interactive transaction.

use quirelog_engine::error::{Error, Result};
use quirelog_engine::session::{Ending, Execution, InteractiveTransaction, TransactionAccess, TransactionOptions};
use quirelog_workflow_protocol::worker::{MessageType, ServerMessage, TransactionRequest};
use tokio::time::Instant;

use super::transact::StepSql;
use super::{Executor, Progress};
use crate::entry::{Defect, StepId};
use crate::operations::{Exit, OperationId};
use crate::runtime::{RETRY_BACKOFF, wait_for_retry};
use crate::workers::{Failure, WorkerInstance, check_error, check_value};

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Infrastructure(error)
    }
}

impl Executor<'_> {
    pub(super) async fn transact_in_worker(&mut self, id: OperationId) -> Result<Progress> {
        match self.serve_transaction_function(id).await {
            Ok(progress) => Ok(progress),
            Err(Failure::Infrastructure(error)) => Err(error),
            Err(Failure::Defect(reason)) => self.exit(&Exit::Paused(Defect(reason))).await,
        }
    }

    /// Serves the one call of the function in this execution.
    async fn serve_transaction_function(&mut self, id: OperationId) -> Result<Progress, Failure> {
        let step = self.run.get_operations().get(id).expect("the operation is pending").step.clone();
        let deadline = Instant::now() + self.runtime.engine.config.limits.max_transaction_duration;
        let mut open_transaction = None;
        loop {
            let message = self.get_worker_instance().receive_transaction_message(&step, deadline).await?;
            let TransactionRequest { step: requested_step, statements, deferred_count, output, error } =
                message.decode()?;
            // The code has dropped that step since.
            if requested_step != step {
                continue;
            }
            let transaction = match &mut open_transaction {
                Some(transaction) => transaction,
                None => open_transaction.insert(self.begin_transaction().await),
            };
            let (ending, outcome) = match (message.message_type, output, error) {
                (MessageType::ExecuteStatements, None, None) if deferred_count <= statements.len() => {
                    let mut backoff = RETRY_BACKOFF;
                    let execution = loop {
                        match transaction.execute(&statements, deferred_count).await {
                            Ok(execution) => break execution,
                            Err(error) => wait_for_retry(&mut backoff, self.session, &error).await,
                        }
                    };
                    send_results(self.get_worker_instance(), &step, execution)?;
                    continue;
                }
                (MessageType::CommitTransaction, None, None) => {
                    (Ending::Commit { statements: &statements, deferred_count: 0 }, None)
                }
                (MessageType::CommitTransaction, Some(output), None) => {
                    check_value(format_args!("the result of {step}"), &output).map_err(Failure::Defect)?;
                    (Ending::Commit { statements: &statements, deferred_count: statements.len() }, Some(Ok(output)))
                }
                (MessageType::FailTransaction, None, Some(error)) => {
                    check_error(format_args!("the result of {step}"), &error).map_err(Failure::Defect)?;
                    (Ending::Rollback, Some(Err(error)))
                }
                _ => return Err(Failure::Defect(format!("the worker sent a request with invalid fields for {step}"))),
            };
            return Ok(self.transact(id, StepSql::Interactive { transaction, ending, outcome }).await?);
        }
    }

    /// It retries a refusal, which would discard the buffered entries.
    async fn begin_transaction(&mut self) -> InteractiveTransaction {
        let mut backoff = RETRY_BACKOFF;
        loop {
            let time_ms = Some(self.runtime.engine.clock.now_ms().max(self.writer.min_time_ms));
            let access = TransactionAccess::Rerunnable { conflict_count: self.reruns.conflict_count };
            match self.session.begin_transaction(TransactionOptions { access, time_ms, is_gated: false }) {
                Ok(transaction) => return transaction.remove_duration_limit(),
                Err(error) => wait_for_retry(&mut backoff, self.session, &error).await,
            }
        }
    }

    fn get_worker_instance(&mut self) -> &mut WorkerInstance {
        self.run.as_worker_instance().expect("the run is in a worker")
    }
}

fn send_results(instance: &WorkerInstance, step: &StepId, execution: Execution) -> Result<()> {
    let Execution { results, error, is_open } = execution;
    let results =
        serde_json::from_slice(&results).map_err(|error| Error::internal(format!("invalid results: {error}")))?;
    let error = error.map(|error| error.to_problem(false));
    instance.send_message(|run_id| ServerMessage::StatementResults { run_id, step, results, error, is_open });
    Ok(())
}

//! Runs a `transact` step whose function is in a worker, as an interactive transaction.

use quirelog_engine::error::Result;
use quirelog_engine::session::{InteractiveTransaction, TransactionAccess, TransactionOptions};
use tokio::time::Instant;

use super::transact::StepSql;
use super::{Executor, Progress};
use crate::entry::Defect;
use crate::operations::{Exit, OperationId};
use crate::runtime::worker_transaction::serve_request;
use crate::runtime::{RETRY_BACKOFF, wait_for_retry};
use crate::workers::{Failure, WorkerInstance};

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
            let transaction = match &mut open_transaction {
                Some(transaction) => transaction,
                None => open_transaction.insert(self.begin_transaction().await),
            };
            let Some(end) = serve_request(self.get_worker_instance(), transaction, &step, &message).await? else {
                continue;
            };
            let (ending, outcome) = (end.get_ending(), end.outcome.clone());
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

//! Runs a `transact` step whose function is in a worker, as an interactive transaction.

use quirelog_engine::error::Result;
use quirelog_engine::session::{InteractiveTransaction, TransactionAccess, TransactionOptions};
use tokio::time::Instant;

use super::transact::StepSql;
use super::{Executor, Progress};
use crate::entry::Defect;
use crate::operations::{Exit, OperationId};
use crate::runtime::worker_transaction::serve_request;
use crate::runtime::writer::InteractiveCommit;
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
        let max_duration = self.runtime.engine.config.limits.max_transaction_duration;
        let mut message =
            self.get_worker_instance().receive_transaction_message(&step, Instant::now() + max_duration).await?;
        let mut transaction = self.begin_transaction().await;
        let deadline = Instant::now() + max_duration;
        let retry_limit = &self.get_worker_instance().create_retry_limit(deadline);
        let result = loop {
            match serve_request(self.get_worker_instance(), &mut transaction, &step, &message, retry_limit).await {
                Ok(None) => {}
                Ok(Some(end)) => {
                    let (transaction, ending) = (&mut transaction, end.get_ending());
                    let commit = InteractiveCommit { transaction, ending, retry_limit };
                    let sql = StepSql::Interactive { commit, outcome: end.outcome.clone() };
                    break self.transact(id, sql).await.map_err(Failure::from);
                }
                Err(failure) => break Err(failure),
            }
            drop(message);
            message = self.get_worker_instance().receive_transaction_message(&step, deadline).await?;
        };
        if let Some(size_bytes) = transaction.get_refused_bytes() {
            drop((transaction, message));
            self.reruns.reserved_bytes = 2 * size_bytes;
            return Ok(self.repeat_after_replay().await?);
        }
        if matches!(result, Err(Failure::Infrastructure(_))) && retry_limit.is_reached() {
            self.get_worker_instance().mark_failed();
        }
        result
    }

    async fn begin_transaction(&mut self) -> InteractiveTransaction {
        let memory = self.session.reserve_transaction_memory(self.reruns.reserved_bytes).await;
        let time_ms = Some(self.runtime.engine.clock.now_ms().max(self.writer.min_time_ms));
        let access = TransactionAccess::Rerunnable { conflict_count: self.reruns.conflict_count };
        let options = TransactionOptions { access, time_ms, is_gated: false };
        self.session.begin_reserved_transaction(options, memory).remove_duration_limit()
    }

    fn get_worker_instance(&mut self) -> &mut WorkerInstance {
        self.run.as_worker_instance().expect("the run is in a worker")
    }
}

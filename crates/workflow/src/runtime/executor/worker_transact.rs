//! Runs a `transact` step whose function is in a worker, as an interactive transaction.

use quirelog_engine::error::Result;
use quirelog_engine::session::{InteractiveTransaction, TransactionAccess, TransactionMemory, TransactionOptions};
use quirelog_workflow_protocol::worker::MessageType;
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
        let memory = self.session.reserve_transaction_memory(self.reruns.reserved_bytes).await;
        let mut transaction = self.begin_transaction(memory);
        // This wait does not count as the function's duration.
        if message.message_type == MessageType::ExecuteStatements {
            transaction.wait_for_turn().await?;
        }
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
        let next_reservation_bytes = transaction.get_next_reservation_bytes();
        if let Some(size_bytes) = next_reservation_bytes.filter(|&size_bytes| size_bytes > self.reruns.reserved_bytes) {
            drop((transaction, message));
            self.reruns.reserved_bytes = size_bytes;
            return Ok(self.repeat_after_replay().await?);
        }
        if matches!(result, Err(Failure::Infrastructure(_)))
            && (next_reservation_bytes.is_some() || retry_limit.is_reached())
        {
            self.get_worker_instance().mark_failed();
        }
        result
    }

    fn begin_transaction(&self, memory: TransactionMemory) -> InteractiveTransaction {
        let time_ms = Some(self.runtime.engine.clock.now_ms().max(self.writer.min_time_ms));
        let access = TransactionAccess::Rerunnable { conflict_count: self.reruns.conflict_count };
        let options = TransactionOptions { access, time_ms, is_gated: false, always_takes_turn: true };
        self.session.begin_reserved_transaction(options, memory).remove_duration_limit()
    }

    fn get_worker_instance(&mut self) -> &mut WorkerInstance {
        self.run.as_worker_instance().expect("the run is in a worker")
    }
}

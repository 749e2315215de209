//! Operations of `Context`, timed inside a workflow: from the call until the function continues.

use std::time::Duration;

use serde_json::{Value, json};
use uuid::Uuid;

use super::ledger::Ledger;
use crate::app::{LibraryOperation, TimingPlan};
use crate::workflows::{wait_for_counter, wait_for_output};

const MAX_FAN_OUT_SAMPLE_COUNT: u32 = 20;

impl Ledger {
    pub async fn time_library_operation(
        &mut self,
        operation: LibraryOperation,
        mut sample_count: u32,
    ) -> anyhow::Result<Vec<Duration>> {
        match operation {
            LibraryOperation::Transaction => self.counter_value += i64::from(sample_count),
            LibraryOperation::TenTransactions => self.counter_value += 10 * i64::from(sample_count),
            LibraryOperation::Send => self.peer_counter_value += i64::from(sample_count),
            LibraryOperation::HundredCalls => sample_count = sample_count.min(MAX_FAN_OUT_SAMPLE_COUNT),
            _ => {}
        }
        let invoice_ids = (0..sample_count).map(|_| self.choose_invoice_id()).collect();
        let plan = TimingPlan { operation, invoice_ids, peer_session: self.peer.id().into() };
        let id = Uuid::new_v4().to_string();
        self.session.start_workflow(&id, "time_operation", json!(plan)).await?;
        for invoice_id in plan.invoice_ids.iter().filter(|_| operation == LibraryOperation::Signal) {
            self.session.signal_workflow(&id, "go", json!(invoice_id)).await?;
        }
        self.session.signal_workflow(&id, "start", Value::Null).await?;
        let durations = serde_json::from_value(wait_for_output(&self.session, &id).await?)?;
        wait_for_counter(&self.peer, self.peer_counter_value).await?;
        Ok(durations)
    }
}

//! Moves signals and replies from the inbox to the journal, each in one transaction.

use std::sync::Arc;

use quirelog_engine::error::Result;

use super::build_entry;
use crate::entry::{Entry, Outcome};
use crate::operations::OperationId;
use crate::run::Run;
use crate::runtime::inbox_index::InboxIndex;
use crate::runtime::writer::Transaction;
use crate::tables::inbox;
use crate::work::{Queue, Work};

#[derive(Default)]
pub struct InboxReader {
    index: InboxIndex,
    /// Whether the inbox may hold an event that must wait for a due timer, because it arrived after that deadline.
    pub has_late_events: bool,
}

impl InboxReader {
    pub fn add_awaited_name(&mut self, name: Arc<str>) {
        self.index.add_awaited_name(name);
    }

    /// Journals the oldest row that the code waits for. If that arrived after the deadline of a timer that is due at
    /// `now_ms`, it sets `has_late_events` instead.
    pub fn take_awaited_row(
        &mut self,
        transaction: &mut Transaction<'_, '_>,
        run: &mut dyn Run,
        now_ms: u64,
    ) -> Result<Option<Entry>> {
        let (db, key) = (transaction.get_connection(), transaction.row.key);
        let next_timer = run.get_operations().list_queue(Queue::Sleep).next();
        let due_deadline_ms =
            next_timer.map(|(deadline_ms, _)| deadline_ms).filter(|&deadline_ms| deadline_ms <= now_ms);
        // Each receiver that is not confirmed leaves its queue.
        let (sequence, id) = loop {
            let operations = &*run.get_operations();
            let find_awaited_name = |name: &str| Some(operations.find_receiver_from_name(name)?.0);
            let Some((sequence, name)) = self.index.find_oldest_row(db, key, find_awaited_name)? else {
                return Ok(None);
            };
            if due_deadline_ms.is_some_and(|deadline_ms| deadline_ms < inbox::extract_arrival_ms(sequence)) {
                self.has_late_events = true;
                return Ok(None);
            }
            if let Some(id) = operations.find_receiver(&name)
                && run.confirm_awaited(id)
                && run.get_operations().get(id).is_some()
            {
                break (sequence, id);
            }
        };
        let outcome = self.take_row(transaction, sequence)?;
        append_entry(transaction, run, id, outcome)
    }

    /// Journals the oldest signal for operation `id`, or that there is none.
    pub fn check_signal(
        &mut self,
        transaction: &mut Transaction<'_, '_>,
        run: &mut dyn Run,
        id: OperationId,
    ) -> Result<Option<Entry>> {
        let Some(Work::CheckSignal { inbox_name }) = run.get_operations().get(id).map(|operation| &operation.work)
        else {
            return Ok(None);
        };
        let outcome = match inbox::find_oldest_row(transaction.get_connection(), transaction.row.key, inbox_name)? {
            Some(sequence) => self.take_row(transaction, sequence)?.map(|payload| format!("[{payload}]")),
            None => Ok("[]".into()),
        };
        append_entry(transaction, run, id, outcome)
    }

    fn take_row(&mut self, transaction: &Transaction<'_, '_>, sequence: i64) -> Result<Outcome> {
        self.index.remove_row(sequence);
        inbox::take_row(transaction.get_connection(), sequence)
    }
}

fn append_entry(
    transaction: &mut Transaction<'_, '_>,
    run: &mut dyn Run,
    id: OperationId,
    outcome: Outcome,
) -> Result<Option<Entry>> {
    let entry = build_entry(run, id, outcome).expect("the receiver is pending");
    transaction.append_entry(&entry)?;
    transaction.mark_running()?;
    Ok(Some(entry))
}

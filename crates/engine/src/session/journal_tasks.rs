//! Runs a session's `JournalTask`s in transactions of their own, so that no step waits for the cold pages that they read.
//!
//! A task may be dropped: later steps ask for it again.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use super::Session;
use crate::error::Result;
use crate::journal::JournalTask;

const MAX_QUEUED_TASK_COUNT: usize = 1_024;

/// The default belongs to no session, and accepts no task.
#[derive(Default)]
pub struct JournalTaskQueue {
    session: Weak<Session>,
    /// The first one is running.
    tasks: Mutex<VecDeque<JournalTask>>,
}

impl JournalTaskQueue {
    pub fn new(session: Weak<Session>) -> Self {
        Self { session, tasks: Mutex::default() }
    }

    /// Returns false if none of the session's pages is cold after its first read.
    pub fn defer_task(&self, task: JournalTask) -> bool {
        let Some(session) = self.session.upgrade().filter(|session| session.owned.may_read_bulk_blocks()) else {
            return false;
        };
        let mut tasks = self.tasks.lock();
        if tasks.is_empty() {
            tokio::spawn(run_tasks(session, task));
        }
        if tasks.len() < MAX_QUEUED_TASK_COUNT && !tasks.contains(&task) {
            tasks.push_back(task);
        }
        true
    }
}

async fn run_tasks(session: Arc<Session>, mut task: JournalTask) {
    loop {
        let result = run_task(&session, task).await;
        let mut tasks = session.executor.journal_tasks.tasks.lock();
        tasks.pop_front();
        if let Err(error) = result {
            tracing::debug!(session = %session.id(), %error, "dropped the journal's background tasks");
            tasks.clear();
        }
        let Some(next_task) = tasks.front() else { return tasks.shrink_to_fit() };
        task = *next_task;
    }
}

async fn run_task(session: &Session, task: JournalTask) -> Result<()> {
    let write = session.write(|step| session.executor.journal.run_task(step.get_engine_connection(), task));
    write.await?.into_ungated()
}

//! The workload of one session on one server. Servers take sessions from each other, and a former owner continues until
//! the page layer tells it to stop. After the fault phase only the assigned server opens a session, and it only commits,
//! so that no takeover, delete or forced maintenance helps the recovery.

use std::sync::Arc;

use quirelog_format::{Lsn, PageSource, SessionId};
use quirelog_pages::{CommitError, Outcome, OwnedSession, Result, View};
use tokio::time::Instant;

use super::Server;
use super::transaction::{Transaction, draw_page_numbers};
use crate::checker::{Step, check_pages};
use crate::environment::{BulkCondition, Host};
use crate::scenario::FAULT_PHASE_MS;

impl Server {
    pub(super) async fn compete_for_session(self: Arc<Self>, id: SessionId) {
        self.world.sleep_randomly(0..500).await;
        loop {
            let assignment = self.get_assignment(&id);
            let is_assigned = match self.scenario.uses_assignment {
                true => assignment.server == Some(self.id),
                false => self.host == Host::Server(1),
            };
            if is_assigned || self.is_fault_phase() && self.world.draw_chance(80) {
                let result = self.open_session(&id, assignment.version, self.world.draw_chance(90)).await;
                if let Some(session) = self.check_result(result) {
                    self.owned_sessions.lock().insert(id.clone(), session.clone());
                    self.use_session(&session).await;
                    self.owned_sessions.lock().remove(&id);
                }
            }
            self.world.sleep_randomly(0..if self.is_fault_phase() { 2_000 } else { 200 }).await;
        }
    }

    fn is_fault_phase(&self) -> bool {
        self.world.get_time_ms() < FAULT_PHASE_MS
    }

    async fn use_session(self: &Arc<Self>, session: &OwnedSession) {
        while self.check_result(session.get_loss().map_or(Ok(()), Err)).is_some() {
            let result = self.run_operation(session.clone()).await;
            self.check_result(result);
            self.world.sleep_randomly(0..120).await;
        }
    }

    async fn run_operation(self: &Arc<Self>, session: OwnedSession) -> Result<()> {
        if !self.is_fault_phase() {
            return self.commit_step(&session, false).await;
        }
        let server = self.clone();
        if session.get_state().lsn == Lsn(0) && self.world.draw_chance(40) {
            return self.clone_session(&session).await;
        }
        if session.get_state().lsn == Lsn(0) && self.world.draw_chance(40) {
            return self.import_session(&session).await;
        }
        match self.world.draw_number(0..100) {
            0..48 => {
                for _ in 0..self.world.draw_item(&[1, 1, 2, 5]) {
                    self.commit_step(&session, false).await?;
                }
            }
            48..53 => self.commit_step(&session, true).await?,
            53..70 => self.spawn_operation(async move { server.confirm_read(&session).await }),
            70..75 => self.spawn_operation(async move { server.read_old_view(&session).await }),
            75..80 => self.spawn_operation(async move { session.checkpoint().await }),
            80..84 => self.spawn_operation(async move { session.promote().await }),
            84..86 => self.spawn_operation(async move { session.offload().await }),
            86 => {
                session.offload().await?;
                session.close().await?;
            }
            87..91 => self.spawn_operation(async move { session.compact().await }),
            91..96 => self.spawn_operation(async move { session.cleanup().await }),
            96..98 => self.spawn_operation(async move { server.verify_session(&session).await }),
            98 => session.close().await?,
            _ => self.delete_session(&session).await?,
        }
        Ok(())
    }

    /// Does not wait for durability.
    async fn commit_step(self: &Arc<Self>, session: &OwnedSession, is_spilled: bool) -> Result<()> {
        let admission_start = Instant::now();
        session.admit_step().await?;
        if !admission_start.elapsed().is_zero() {
            self.world.count_event("steps.delayed_at_admission");
        }
        let view = session.get_view().await?;
        check_pages(&self.scenario, &view, &draw_page_numbers(&self.world, view.state().page_count, 0..3)).await?;
        let transaction = Transaction::generate(&self.scenario, &view, is_spilled);
        let (step, write_set) = transaction.record_attempt(&self.scenario, session, view.state());
        let result = session.commit(view, write_set, step.summary).await;
        let server = self.clone();
        self.spawn_operation(async move { server.record_outcome(&step, async { result?.await }.await) });
        Ok(())
    }

    async fn clone_session(&self, session: &OwnedSession) -> Result<()> {
        let (pin, source): (_, View) = self.create_pin(&self.world.draw_item(&self.scenario.sessions)).await?;
        let transaction = Transaction::generate(&self.scenario, &source, false);
        let (step, write_set) = transaction.record_attempt(&self.scenario, session, session.get_state());
        self.record_outcome(&step, session.commit_clone(&source, Some(write_set), step.summary).await.map(drop))?;
        self.world.count_event("sessions.cloned");
        self.pages.release_pin(pin).await
    }

    async fn import_session(&self, session: &OwnedSession) -> Result<()> {
        let view = session.get_view().await?;
        let (step, _) =
            Transaction::generate(&self.scenario, &view, true).record_attempt(&self.scenario, session, view.state());
        let staging = async {
            let mut writer = session.start_import();
            for pages in step.pages.chunks(self.world.draw_item(&[1, 7, 1000])) {
                writer.add_pages(pages.to_vec()).await?;
            }
            writer.finish().await
        };
        let result = match staging.await {
            Ok(import) => session.commit_import(import, None, step.summary).await.map(drop),
            Err(cause) => Err(CommitError { outcome: Outcome::NotCommitted, cause }),
        };
        self.record_outcome(&step, result)?;
        self.world.count_event("sessions.imported");
        Ok(())
    }

    async fn delete_session(&self, session: &OwnedSession) -> Result<()> {
        self.scenario.history.record_delete_attempt(session);
        let result = session.delete().await;
        self.scenario.history.record_delete_outcome(session, &result);
        result.map(|()| self.world.count_event("sessions.deleted")).map_err(|error| error.cause)
    }

    fn record_outcome(&self, step: &Arc<Step>, result: Result<(), CommitError>) -> Result<()> {
        self.scenario.history.record_outcome(step, &result);
        if result.is_ok() && self.scenario.bucket.get_condition() == Some(BulkCondition::Down) {
            self.world.count_event("steps.acknowledged_in_bulk_outage");
        }
        result.map_err(|error| error.cause)
    }
}

//! Reads that run beside the commits: confirmed reads and long reads by the owner, and pinned reads by anyone.

use std::sync::Arc;
use std::time::Duration;

use quirelog_format::{PageSource, PinId, SessionId};
use quirelog_pages::{Error, OwnedSession, Result, View};

use super::Server;
use super::transaction::draw_page_numbers;
use crate::Check;
use crate::checker::{check_all_pages, check_pages};

const PIN_TIMEOUT_MS: u64 = 800;

impl Server {
    pub(super) async fn confirm_read(&self, session: &OwnedSession) -> Result<()> {
        let start = self.scenario.history.start_read(session.id());
        let view = session.get_view().await?;
        check_pages(&self.scenario, &view, &draw_page_numbers(&self.world, view.state().page_count, 1..4)).await?;
        session.confirm_view(&view).await.map_err(|error| error.cause)?;
        self.scenario.history.record_confirmed_read(&start, session, view.state());
        self.world.count_event("reads.confirmed");
        Ok(())
    }

    /// Holds a view while maintenance replaces its packs.
    pub(super) async fn read_old_view(&self, session: &OwnedSession) -> Result<()> {
        let view = session.get_view().await?;
        self.world.sleep_randomly(0..1_000).await;
        check_all_pages(&self.scenario, &view).await
    }

    pub(super) async fn create_pin(&self, session: &SessionId) -> Result<(PinId, View)> {
        let history = &self.scenario.history;
        let start = history.start_read(session);
        let result = self.pages.create_pin(session.clone(), Duration::from_millis(PIN_TIMEOUT_MS)).await;
        match &result {
            Ok((_, view)) => history.record_pin(&start, view.state()),
            Err(Error::NotFound) => history.record_not_found(&start),
            Err(_) => {}
        }
        result
    }

    pub(super) async fn read_pins(self: Arc<Self>) {
        loop {
            self.world.sleep_randomly(0..1_500).await;
            let start_time_ms = self.world.get_time_ms();
            let result = self.read_pin(&self.world.draw_item(&self.scenario.sessions)).await;
            let age_ms = self.world.get_time_ms() - start_time_ms;
            // The margin covers the lag of the leader's clock.
            if result == Err(Error::PinExpired) && age_ms < PIN_TIMEOUT_MS * 3 / 4 {
                self.world.record_violation(Check::ConsistentReads, format!("a pin expired within {age_ms} ms"));
            }
            self.check_result(result);
        }
    }

    async fn read_pin(&self, session: &SessionId) -> Result<()> {
        let (pin, mut view) = self.create_pin(session).await?;
        let pinned_state = view.state();
        self.world.sleep_randomly(0..1_200).await;
        if self.world.draw_chance(50) {
            view = self.pages.open_pin(session, pin).await?;
        }
        if view.state() != pinned_state {
            return Err(Error::Internal(format!("pin {pin} has {:?}, expected {pinned_state:?}", view.state())));
        }
        check_all_pages(&self.scenario, &view).await?;
        self.world.count_event("reads.pinned");
        // The other pins are left to expire.
        if self.world.draw_chance(80) { self.pages.release_pin(pin).await } else { Ok(()) }
    }
}

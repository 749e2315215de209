//! A scan on a blocking thread outlives the runtime when its process exits. It may fail then, but only as interrupted.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use quirelog_format::PageNumber;
use quirelog_pages::read::{PackSet, ScanReader};
use quirelog_pages::{Pages, Result};
use quirelog_protocol::Store;
use quirelog_protocol::shard::{Command, Reply};

use super::{Server, create_pages};
use crate::Check;
use crate::scenario::FAULT_PHASE_MS;

/// Longer than the fault phase.
const PIN_TIMEOUT_MS: u64 = 10_000;

impl Server {
    /// Scans until a scan is caught waiting for pages, and then exits.
    pub(super) async fn exit_during_scan(self: Arc<Self>) {
        self.world.sleep_randomly(0..FAULT_PHASE_MS).await;
        while self.world.get_time_ms() < FAULT_PHASE_MS {
            // A page layer of its own has empty caches.
            let (server, pages) = (self.clone(), create_pages(&self.scenario, &self.store, self.host, self.id));
            let mut scan = async move { _ = server.check_result(server.scan_session(&pages).await) }.boxed();
            let exit_delay = Duration::from_millis(self.world.draw_number(10..100));
            if tokio::time::timeout(exit_delay, &mut scan).await.is_err() {
                self.world.count_event("fault.exits_during_scans");
                return self.scenario.request_exit(self.host, scan);
            }
        }
    }

    async fn scan_session(&self, pages: &Pages) -> Result<()> {
        let session = self.world.draw_item(&self.scenario.sessions);
        let shard = session.slot().shard(self.scenario.settings.shard_count);
        let pinning = self.store.submit(shard, Command::Pin { session, ttl_ms: PIN_TIMEOUT_MS });
        let Reply::Pinned { pin, image } = pinning.await? else { panic!("the reply to Pin has another type") };
        let step = self.scenario.history.find_step(image.manifest.state);
        let mut reader = ScanReader::new(PackSet::new(pages.pack_store(), image.uid, image.manifest, &[]));
        for (number, expected) in (1..).map(PageNumber).zip(step.iter().flat_map(|step| &step.pages)) {
            if reader.read_page(number).await? != *expected {
                self.world.record_violation(Check::ConsistentReads, format!("scanned page {number} differs"));
            }
        }
        pages.release_pin(pin).await
    }
}

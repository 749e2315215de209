//! Heartbeats, which tell the control group that this process is alive, that its workers make progress, and how fast it
//! reaches the store. They run on a thread of their own, so a long step does not look like a death.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use futures::FutureExt;
use quirelog_protocol::control::{ControlReply, ControlRequest, ServerHealth};
use quirelog_protocol::version::VersionRange;
use quirelog_protocol::{Store, StoreError};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::load_meter::LoadMeter;
use super::membership::Membership;

pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// The workers cannot log their own stall.
const STALL_WARNING_MS: u32 = 1_000;
const LOAD_REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// Applies while the control group suspects that this process is slow. Ten heartbeats a second often miss a packet loss of 5%.
const SAMPLING_INTERVAL: Duration = Duration::from_millis(20);

/// The time for which the heartbeat thread has run since a worker last did.
#[derive(Default)]
pub struct StallMeter {
    stall_ms: AtomicU32,
}

impl StallMeter {
    /// Runs on the workers. The timer makes it depend on their I/O driver too, which one blocked worker can stall.
    pub async fn record_progress(&self) {
        loop {
            self.stall_ms.store(0, Ordering::Relaxed);
            sleep(HEARTBEAT_INTERVAL).await;
        }
    }

    /// A pause of the whole process counts as two intervals at most, because the workers resume with this thread.
    fn add_time(&self, elapsed: Duration) -> u32 {
        self.stall_ms.fetch_add(elapsed.min(2 * HEARTBEAT_INTERVAL).as_millis() as u32, Ordering::Relaxed)
    }
}

/// A heartbeat also registers the process, at its start and after a wrong suspicion.
pub async fn send_heartbeats(
    membership: &Membership,
    store: &dyn Store,
    mut load_meter: LoadMeter<'_>,
    stall_meter: &StallMeter,
) {
    let record_result = |result: Result<ControlReply, StoreError>, interval: &mut Duration| match result {
        Ok(reply) => {
            membership.record_store_reply();
            let is_suspected = reply == ControlReply::Heartbeat { is_suspected: true };
            *interval = if is_suspected { SAMPLING_INTERVAL } else { HEARTBEAT_INTERVAL };
        }
        Err(error) => tracing::debug!(%error, "heartbeat failed"),
    };
    let mut sent_at = Instant::now();
    let (mut next_load_report_at, mut interval) = (sent_at, HEARTBEAT_INTERVAL);
    let (mut health, mut slow_heartbeat) = (ServerHealth::default(), None);
    loop {
        let stall_ms = stall_meter.add_time(std::mem::replace(&mut sent_at, Instant::now()).elapsed());
        if std::mem::replace(&mut health.stall_ms, stall_ms) < STALL_WARNING_MS && stall_ms >= STALL_WARNING_MS {
            tracing::warn!(stall_ms, "the workers make no progress; if that lasts, this process loses its slots");
        }
        let mut load = Vec::new();
        if sent_at >= next_load_report_at {
            next_load_report_at = sent_at.max(next_load_report_at + LOAD_REPORT_INTERVAL);
            load = load_meter.take_load();
            health.load = load.iter().map(|(_, load)| load).sum();
        }
        let request = ControlRequest::Heartbeat {
            server: membership.server,
            info: membership.get_info(),
            load,
            health,
            protocol_version: VersionRange::get_supported().max,
        };
        let mut heartbeat = store.call_control(request);
        // A slow reply must not delay the next heartbeat. One is still awaited, so that a slow network is no outage.
        match timeout(HEARTBEAT_INTERVAL, &mut heartbeat).await {
            Ok(result) => record_result(result, &mut interval),
            Err(_) => _ = slow_heartbeat.get_or_insert((heartbeat, sent_at)),
        }
        if let Some(result) = slow_heartbeat.as_mut().and_then(|(heartbeat, _)| heartbeat.now_or_never()) {
            slow_heartbeat = None;
            record_result(result, &mut interval);
        }
        let round_trip = slow_heartbeat.as_ref().map_or(sent_at, |(_, sent_at)| *sent_at).elapsed();
        health.round_trip_ms = round_trip.as_millis() as u32;
        sleep_until(sent_at + interval).await;
    }
}

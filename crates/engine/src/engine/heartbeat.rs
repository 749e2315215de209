//! Heartbeats, which tell the control group that this process is alive, that its workers make progress, and how fast it
//! reaches the store. They run on a thread of their own, so a long step does not look like a death.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use futures::FutureExt;
use quirelog_protocol::Store;
use quirelog_protocol::control::{ControlReply, ControlRequest};
use quirelog_protocol::heartbeat::{HEARTBEAT_INTERVAL_MS, HealthState, Heartbeat, NOTICE_INTERVAL_MS, ServerHealth};
use quirelog_protocol::net::LossMeter;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::task::TaskTracker;

use super::load_meter::LoadMeter;
use super::membership::Membership;

pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(HEARTBEAT_INTERVAL_MS);
const NOTICE_INTERVAL: Duration = Duration::from_millis(NOTICE_INTERVAL_MS);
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
    import_tracker: &TaskTracker,
) {
    let mut sent_at = Instant::now();
    let (mut next_load_report_at, mut next_notice_request_at) = (sent_at, sent_at);
    let (mut health, mut loss_meter, mut slow_heartbeat) = (ServerHealth::default(), LossMeter::default(), None);
    loop {
        let stall_ms = stall_meter.add_time(std::mem::replace(&mut sent_at, Instant::now()).elapsed());
        if std::mem::replace(&mut health.stall_ms, stall_ms) < STALL_WARNING_MS && stall_ms >= STALL_WARNING_MS {
            tracing::warn!(stall_ms, "the workers make no progress; if that lasts, this process loses its slots");
        }
        health.is_importing = !import_tracker.is_empty();
        let mut load = Vec::new();
        if sent_at >= next_load_report_at {
            next_load_report_at = sent_at.max(next_load_report_at + LOAD_REPORT_INTERVAL);
            load = load_meter.take_load();
            health.load = load.iter().map(|(_, load)| load).sum();
            health.loss_permille = loss_meter.add_sample(&store.read_tcp_statistics().unwrap_or_default()) as u32;
        }
        let requests_notices = sent_at >= next_notice_request_at;
        let request = ControlRequest::Heartbeat(Heartbeat {
            profile: membership.profile.clone(),
            load,
            health,
            requests_notices,
            ..Heartbeat::new(membership.server, membership.get_info())
        });
        let mut heartbeat = store.call_control(request);
        // A slow reply must not delay the next heartbeat. One is still awaited, so that a slow network is no outage.
        let result = match timeout(HEARTBEAT_INTERVAL, &mut heartbeat).await {
            Ok(result) => Some((result, (sent_at, requests_notices))),
            Err(_) => {
                let (heartbeat, request) = slow_heartbeat.get_or_insert((heartbeat, (sent_at, requests_notices)));
                heartbeat.now_or_never().map(|result| (result, *request))
            }
        };
        slow_heartbeat.take_if(|_| result.is_some());
        match result {
            Some((Ok(ControlReply::Heartbeat(reply)), (requested_at, has_requested_notices))) => {
                record_state(membership, &mut health, reply.state);
                if has_requested_notices {
                    membership.notices.replace_notices(reply.notices, requested_at);
                    next_notice_request_at = requested_at + NOTICE_INTERVAL;
                }
            }
            Some((Err(error), _)) => tracing::debug!(%error, "heartbeat failed"),
            _ => {}
        }
        let round_trip = slow_heartbeat.as_ref().map_or(sent_at, |(_, (sent_at, _))| *sent_at).elapsed();
        health.round_trip_ms = round_trip.as_millis() as u32;
        let is_healthy = health.state == HealthState::Healthy;
        sleep_until(sent_at + if is_healthy { HEARTBEAT_INTERVAL } else { SAMPLING_INTERVAL }).await;
    }
}

fn record_state(membership: &Membership, health: &mut ServerHealth, state: HealthState) {
    membership.record_control_reply();
    if std::mem::replace(&mut health.state, state) != state && state == HealthState::Excluded {
        tracing::warn!(?health, "the control group has excluded this process as stalled, slow or without the bucket");
    }
}

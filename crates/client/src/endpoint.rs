//! One base URL, and whether it replies.
//!
//! A late request says nothing about its process: the step may be slow. A process is *suspected* only after a connection
//! error, or when neither a probe (a ping on its stream, or else `/healthz`) nor any request gets a reply. Any reply ends the suspicion, so a
//! process that is busy or overloaded is not suspected. journal/client-failover.md has the measurements.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quirelog_random::Backoff;
use tokio::sync::OnceCell;
use tokio::time::sleep;

use crate::cluster_identity::ClusterIdentity;
use crate::pools::Pools;
use crate::stream::StreamSlot;

/// A request is late, and a process is probed, after this long without a reply.
pub(crate) const LATE_REPLY_DELAY: Duration = Duration::from_millis(100);
/// A probe is overdue after this many waits of `PROBE_TICK`, plus twice the slowest recent probe. A pause of the client
/// counts as one wait.
const PROBE_TICK_COUNT: u32 = 4;
const PROBE_TICK: Duration = Duration::from_millis(45);
/// A slow probe counts half as much after this long.
const ROUND_TRIP_HALF_LIFE: Duration = Duration::from_secs(10);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_PROBE_DELAY: Duration = Duration::from_secs(10);
const SILENCE_CHECK_COUNT: u32 = 10;
const SHARED_CONNECTION_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    /// The application supplied the URL.
    Given,
    /// A serving process named it.
    Named,
    /// A serving process named it, but the client must send nothing there.
    Forbidden,
}

pub(crate) struct Endpoint {
    pub url: String,
    pub origin: Origin,
    pub stream_slot: StreamSlot,
    pools: Arc<Pools>,
    cluster: Arc<ClusterIdentity>,
    state: Mutex<State>,
}

struct State {
    is_suspected: bool,
    /// Whether a slot map has listed the URL. Otherwise it may be a load balancer's.
    is_serving_process: bool,
    /// The number of processes at or behind the URL that have left the cluster.
    departure_count: u64,
    is_probing: bool,
    next_probe_at: Instant,
    probe_backoff: Backoff,
    /// The round trip of the slowest recent probe, and when it ended.
    slowest_probe: (Duration, Instant),
    reply_count: u64,
    uploaded_chunk_count: u64,
    /// Set once `get_shared_pool` has waited for the current connection.
    handshake: Arc<OnceCell<()>>,
}

impl State {
    /// High for a distant or starved process, so that one wrong suspicion prevents the next.
    fn estimate_round_trip(&self) -> Duration {
        let (round_trip, measured_at) = self.slowest_probe;
        round_trip.mul_f64(0.5_f64.powf(measured_at.elapsed().div_duration_f64(ROUND_TRIP_HALF_LIFE)))
    }
}

impl Endpoint {
    /// A URL that is not given starts as suspected, because it may be unreachable from here.
    pub fn new(url: String, origin: Origin, pools: Arc<Pools>, cluster: Arc<ClusterIdentity>) -> Arc<Self> {
        let state = State {
            is_suspected: origin != Origin::Given,
            is_serving_process: origin != Origin::Given,
            departure_count: 0,
            is_probing: false,
            next_probe_at: Instant::now(),
            probe_backoff: create_probe_backoff(),
            slowest_probe: (Duration::ZERO, Instant::now()),
            reply_count: 0,
            uploaded_chunk_count: 0,
            handshake: Arc::default(),
        };
        Arc::new(Self { url, origin, stream_slot: StreamSlot::default(), pools, cluster, state: state.into() })
    }

    /// Whether a client that knows no cluster identity may take this endpoint's.
    pub fn is_trusted(&self) -> bool {
        self.origin == Origin::Given || self.state.lock().reply_count > 0
    }

    pub fn is_suspected(&self) -> bool {
        self.state.lock().is_suspected
    }

    /// Returns whether a new request may go here. A suspected endpoint is probed in the background.
    pub fn check_usable(self: &Arc<Self>) -> bool {
        let is_suspected = self.is_suspected();
        if is_suspected && self.origin != Origin::Forbidden {
            self.start_probe_if_due();
        }
        !is_suspected
    }

    pub fn record_reply(&self) {
        let mut state = self.state.lock();
        state.is_suspected = false;
        state.reply_count += 1;
        state.next_probe_at = Instant::now() + LATE_REPLY_DELAY;
        state.probe_backoff = create_probe_backoff();
    }

    /// Does not end a suspicion, because the socket buffers of a paused process take the first chunks too.
    pub fn record_upload_progress(&self) {
        self.state.lock().uploaded_chunk_count += 1;
    }

    pub fn mark_suspected(&self) {
        let mut state = self.state.lock();
        state.is_suspected = true;
        state.handshake = Arc::default();
    }

    pub fn mark_serving_process(&self) {
        self.state.lock().is_serving_process = true;
    }

    pub fn may_be_load_balancer(&self) -> bool {
        !self.state.lock().is_serving_process
    }

    pub fn get_departure_count(&self) -> u64 {
        self.state.lock().departure_count
    }

    pub fn record_departure(&self) {
        self.state.lock().departure_count += 1;
        // A load balancer may have tied it to the process that left.
        self.stream_slot.retire_stream();
    }

    /// Until a TLS handshake has negotiated HTTP/2, each concurrent request would open a connection of its own, and all
    /// but one would be discarded. An error is left for the request itself to report.
    pub async fn get_shared_pool(&self) -> reqwest::Client {
        let pool = self.pools.get_shared();
        if self.url.starts_with("https://") {
            let handshake = self.state.lock().handshake.clone();
            let connect = async || _ = self.send_health_check(&pool, SHARED_CONNECTION_TIMEOUT).await;
            handshake.get_or_init(connect).await;
        }
        pool
    }

    /// Resolves once the endpoint has been suspected for `timeout`, and has neither replied to a probe or a request nor
    /// taken a chunk of an upload.
    pub async fn wait_for_silence(self: &Arc<Self>, timeout: Duration) {
        let timeout = timeout.max(PROBE_TIMEOUT);
        let count_silent_checks = async {
            // A pause of the client counts as one check.
            let (mut silent_check_count, mut last_counts) = (0, None);
            while silent_check_count < SILENCE_CHECK_COUNT {
                sleep(timeout / SILENCE_CHECK_COUNT).await;
                self.start_probe_if_due();
                let State { is_suspected, reply_count, uploaded_chunk_count, .. } = *self.state.lock();
                let counts = (reply_count, uploaded_chunk_count);
                let is_silent = last_counts.replace(counts) == Some(counts) && is_suspected;
                silent_check_count = if is_silent { silent_check_count + 1 } else { 0 };
            }
        };
        // On a link that an upload fills, a round trip can exceed `PROBE_TIMEOUT`.
        let probe_with_long_timeout = async {
            loop {
                sleep(timeout / SILENCE_CHECK_COUNT).await;
                if self.is_suspected() && self.measure_round_trip(timeout).await.is_some() {
                    self.record_reply();
                }
            }
        };
        tokio::select! {
            () = count_silent_checks => {}
            never = probe_with_long_timeout => never,
        }
    }

    /// Returns `None` unless a health check gets a valid reply within `timeout`.
    async fn measure_round_trip(&self, timeout: Duration) -> Option<Duration> {
        // The stream's own connection can be broken although a new one would work.
        if let Some(stream) = self.stream_slot.get_stream().await {
            let started_at = Instant::now();
            if tokio::time::timeout(timeout, stream.probe()).await == Ok(true) {
                return Some(started_at.elapsed());
            }
            self.stream_slot.retire_stream();
            return None;
        }
        let pool = self.get_shared_pool().await;
        let started_at = Instant::now();
        let response = self.send_health_check(&pool, timeout).await.ok()?;
        // A load balancer need not route `/healthz`, but a named URL may lead to another service from here.
        let is_valid = (self.origin == Origin::Given || response.status().is_success())
            && !self.cluster.is_foreign(self, &response);
        // A connection returns to the pool only once its reply is read.
        (response.bytes().await.is_ok() && is_valid).then(|| started_at.elapsed())
    }

    /// Does nothing while a probe runs, or within `LATE_REPLY_DELAY` of a reply.
    pub fn start_probe_if_due(self: &Arc<Self>) {
        let mut state = self.state.lock();
        if !state.is_probing && Instant::now() >= state.next_probe_at {
            state.is_probing = true;
            let tick = PROBE_TICK + state.estimate_round_trip() * 2 / PROBE_TICK_COUNT;
            drop(state);
            tokio::spawn(Probe(self.clone()).run(tick));
        }
    }

    fn send_health_check(
        &self,
        pool: &reqwest::Client,
        timeout: Duration,
    ) -> impl Future<Output = reqwest::Result<reqwest::Response>> {
        self.cluster.add_header(pool.get(format!("{}/healthz", self.url))).timeout(timeout).send()
    }
}

/// Clears `is_probing` when dropped, which includes the shutdown of the runtime that it was spawned on.
struct Probe(Arc<Endpoint>);

impl Probe {
    async fn run(self, tick: Duration) {
        let endpoint = &self.0;
        let reply_count = endpoint.state.lock().reply_count;
        let suspect_if_silent = || {
            let mut state = endpoint.state.lock();
            state.is_suspected |= state.reply_count == reply_count;
        };
        let suspect_when_overdue = async {
            for _ in 0..PROBE_TICK_COUNT {
                sleep(tick).await;
            }
            suspect_if_silent();
            std::future::pending().await
        };
        let round_trip = tokio::select! {
            biased;
            round_trip = endpoint.measure_round_trip(PROBE_TIMEOUT) => round_trip,
            never = suspect_when_overdue => never,
        };
        if let Some(round_trip) = round_trip {
            endpoint.record_reply();
            let mut state = endpoint.state.lock();
            state.slowest_probe = (round_trip.max(state.estimate_round_trip()), Instant::now());
        } else {
            suspect_if_silent();
            let mut state = endpoint.state.lock();
            state.next_probe_at = Instant::now() + state.probe_backoff.draw_delay();
        }
    }
}

impl Drop for Probe {
    fn drop(&mut self) {
        self.0.state.lock().is_probing = false;
    }
}

fn create_probe_backoff() -> Backoff {
    Backoff::new(LATE_REPLY_DELAY, MAX_PROBE_DELAY)
}

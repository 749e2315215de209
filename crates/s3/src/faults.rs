//! Injected faults: the settings behind `PUT /_faults`, and the random decisions that they drive.

use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use rand_distr::{Distribution, StandardNormal};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};

/// The 99th percentile of the standard normal distribution.
const NORMAL_P99: f64 = 2.326;
const MAX_DELAY_MS: f64 = 3_600_000.0;
/// Unused link time that a later transfer may use, which absorbs the timer's granularity.
const BANDWIDTH_BURST: Duration = Duration::from_millis(10);

/// The default injects nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FaultSettings {
    /// Median added latency. It is log-normal if `latency_p99_ms` is larger, and constant otherwise.
    pub latency_ms: f64,
    pub latency_p99_ms: f64,
    /// Shared by all clients and both directions. 0 is unlimited.
    pub bandwidth_bytes_per_s: f64,
    /// Share of requests answered with 503 SlowDown.
    pub error_rate: f64,
    /// Answers every request with 503.
    pub outage: bool,
    /// Share of requests that are applied and never answered.
    pub drop_response_rate: f64,
    /// PUT and DELETE take effect this late, even if the client has disconnected by then.
    pub mutation_delay_ms: f64,
    /// Share of GETs with one flipped bit.
    pub corrupt_rate: f64,
}

impl FaultSettings {
    pub(crate) fn validate(&self) -> Result<(), String> {
        let fields = [
            ("latency_ms", self.latency_ms, MAX_DELAY_MS),
            ("latency_p99_ms", self.latency_p99_ms, MAX_DELAY_MS),
            ("mutation_delay_ms", self.mutation_delay_ms, MAX_DELAY_MS),
            ("bandwidth_bytes_per_s", self.bandwidth_bytes_per_s, 1e15),
            ("error_rate", self.error_rate, 1.0),
            ("drop_response_rate", self.drop_response_rate, 1.0),
            ("corrupt_rate", self.corrupt_rate, 1.0),
        ];
        match fields.into_iter().find(|(_, value, maximum)| !(0.0..=*maximum).contains(value)) {
            Some((name, value, maximum)) => Err(format!("{name} must be between 0 and {maximum}, but is {value}")),
            None => Ok(()),
        }
    }

    pub(crate) async fn wait_for_latency(&self) {
        let is_log_normal = self.latency_ms > 0.0 && self.latency_p99_ms > self.latency_ms;
        let sigma = if is_log_normal { (self.latency_p99_ms / self.latency_ms).ln() / NORMAL_P99 } else { 0.0 };
        let deviation: f64 = StandardNormal.sample(&mut rand::rng());
        sleep_ms(self.latency_ms * (sigma * deviation).exp()).await;
    }
}

pub async fn sleep_ms(duration_ms: f64) {
    if duration_ms > 0.0 {
        sleep(Duration::from_secs_f64(duration_ms.min(MAX_DELAY_MS) / 1000.0)).await;
    }
}

#[derive(Clone, Copy)]
pub struct BitFlip {
    offset: u64,
}

impl BitFlip {
    /// `chunk` starts at `chunk_offset` of the download.
    pub fn apply(self, chunk: &mut [u8], chunk_offset: u64) {
        if let Some(byte) = self.offset.checked_sub(chunk_offset).and_then(|index| chunk.get_mut(index as usize)) {
            *byte ^= 1 << rand::random_range(0..8);
        }
    }
}

pub struct Faults {
    state: Mutex<(FaultSettings, Instant)>,
    settings_replaced: Notify,
}

impl Faults {
    pub fn new() -> Self {
        Self { state: Mutex::new((FaultSettings::default(), Instant::now())), settings_replaced: Notify::new() }
    }

    pub fn settings(&self) -> FaultSettings {
        self.state.lock().0
    }

    pub fn replace_settings(&self, settings: FaultSettings) {
        *self.state.lock() = (settings, Instant::now());
        self.settings_replaced.notify_waiters();
    }

    /// Decides whether a download of `range` is corrupted, and at which offset.
    pub fn draw_bit_flip(&self, range: Range<u64>) -> Option<BitFlip> {
        let is_corrupted = !range.is_empty() && rand::random_bool(self.settings().corrupt_rate);
        is_corrupted.then(|| BitFlip { offset: rand::random_range(range) })
    }

    /// Waits until the shared link has carried `size_bytes`, after every transfer that was queued earlier. New settings
    /// apply to the transfers that are waiting, so a slowdown ends when its settings do.
    pub async fn wait_for_transfer(&self, size_bytes: usize) {
        loop {
            let settings_replaced = self.settings_replaced.notified();
            let Some(finished_at) = self.schedule_transfer(size_bytes) else { return };
            if timeout_at(finished_at, settings_replaced).await.is_err() {
                return;
            }
        }
    }

    /// Returns when the transfer will finish, or `None` if the bandwidth is unlimited.
    fn schedule_transfer(&self, size_bytes: usize) -> Option<Instant> {
        let (settings, link_idle_at) = &mut *self.state.lock();
        if settings.bandwidth_bytes_per_s == 0.0 {
            return None;
        }
        let transfer_s = (size_bytes as f64 / settings.bandwidth_bytes_per_s).min(MAX_DELAY_MS / 1000.0);
        *link_idle_at = (*link_idle_at).max(Instant::now() - BANDWIDTH_BURST) + Duration::from_secs_f64(transfer_s);
        Some(*link_idle_at)
    }
}

//! Refuses requests while the process's CPU is saturated, so that those it accepts finish promptly.
//!
//! Steps run on the async workers, so excess requests wait in the runtime's queues, where no handler can count them. A
//! probe task measures that wait: a *round* lasts from sending a probe until it has passed through the queues. Under
//! congestion, each round admits requests for a fixed time and refuses the rest, which costs far less than running them.
//! A slot that has had its share is refused much earlier in the round, so a flood on one session spares the others.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quirelog_format::{SLOT_COUNT, SlotId};

use super::refusal::Refusal;

/// Bounds the cost of probing.
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(2);
/// A longer round is slow. Under congestion, a round admits requests for this long.
const TARGET_ROUND_DURATION: Duration = Duration::from_millis(20);
const BUSY_SLOT_ROUND_DURATION: Duration = Duration::from_millis(2);
/// Replaces `TARGET_ROUND_DURATION` in a round that is mostly a flood, whose start makes a few rounds very long.
const FLOOD_ADMISSION_DURATION: Duration = Duration::from_millis(100);
/// Congestion starts once rounds have been slow for this long, so that a burst is queued, and lasts this long after
/// the last refusal.
const CONGESTION_INTERVAL: Duration = Duration::from_millis(250);
/// The rounds after a stall of 100 ms are shorter than this, less one part in `DRAIN_DIVISOR` of the time since, at up
/// to 90% of the capacity. Unless they are mostly a flood, such rounds do not start congestion.
const MAX_STALL_ROUND_DURATION: Duration = Duration::from_millis(200);
const DRAIN_DIVISOR: u32 = 8;
/// Every round admits this many requests, so a process that is slow without a backlog refuses nothing.
const MIN_ROUND_REQUEST_COUNT: u32 = 64;
/// A slot's share of a round is this many requests, plus one for every `SLOT_SHARE_DIVISOR` within all slots' shares.
const MIN_SLOT_REQUEST_COUNT: u32 = 16;
const SLOT_SHARE_DIVISOR: u32 = 16;

#[derive(Clone)]
pub struct AdmissionControl(Arc<Mutex<State>>);

struct State {
    round: u64,
    round_started_at: Instant,
    is_probe_queued: bool,
    /// The round's admitted requests that were within their slot's share.
    request_count: u32,
    /// Its requests beyond their slot's share, admitted or not.
    excess_count: u32,
    /// By slot: the last round in which it had requests, and how many were admitted.
    slot_request_counts: Box<[(u64, u32)]>,
    /// The start of the present series of slow rounds, or else of the present round.
    slow_since: Instant,
    /// If the last round was slow, when it ended.
    slow_round_ended_at: Option<Instant>,
    congested_until: Instant,
}

impl AdmissionControl {
    pub fn new() -> Self {
        let now = Instant::now();
        Self(Arc::new(Mutex::new(State {
            round: 0,
            round_started_at: now,
            is_probe_queued: false,
            request_count: 0,
            excess_count: 0,
            slot_request_counts: vec![(0, 0); usize::from(SLOT_COUNT)].into(),
            slow_since: now,
            slow_round_ended_at: None,
            congested_until: now,
        })))
    }

    pub fn admit_request(&self, slot: SlotId, now: Instant) -> Result<(), Refusal> {
        let mut state = self.0.lock();
        let is_new_round = !state.is_probe_queued && now >= state.round_started_at + MIN_PROBE_INTERVAL;
        if is_new_round {
            state.start_round(now);
        }
        let result = state.count_request(slot, now);
        drop(state);
        if is_new_round {
            self.send_probe();
        }
        result
    }

    /// A task that another thread spawns joins the runtime's shared queue, and one that yields joins its worker's.
    fn send_probe(&self) {
        let state = self.0.clone();
        tokio::task::spawn_blocking(move || {
            tokio::spawn(async move {
                tokio::task::yield_now().await;
                state.lock().finish_round(Instant::now());
            })
        });
    }
}

impl State {
    fn start_round(&mut self, now: Instant) {
        if self.slow_round_ended_at.is_none_or(|ended_at| now - ended_at > TARGET_ROUND_DURATION) {
            self.slow_since = now;
        }
        (self.round, self.round_started_at, self.is_probe_queued) = (self.round + 1, now, true);
        (self.request_count, self.excess_count) = (0, 0);
    }

    fn finish_round(&mut self, now: Instant) {
        self.is_probe_queued = false;
        self.slow_round_ended_at = Some(now).filter(|_| now - self.round_started_at > TARGET_ROUND_DURATION);
    }

    fn count_request(&mut self, slot: SlotId, now: Instant) -> Result<(), Refusal> {
        let (slot_round, slot_request_count) = &mut self.slot_request_counts[usize::from(slot.0)];
        if *slot_round != self.round {
            (*slot_round, *slot_request_count) = (self.round, 0);
        }
        let round_duration = now - self.round_started_at;
        let is_flood = self.excess_count > self.request_count;
        let slow_duration = now - self.slow_since;
        let is_draining = !is_flood && round_duration + slow_duration / DRAIN_DIVISOR <= MAX_STALL_ROUND_DURATION;
        let is_congested = now < self.congested_until || (slow_duration > CONGESTION_INTERVAL && !is_draining);
        let is_excess = *slot_request_count >= MIN_SLOT_REQUEST_COUNT + self.request_count / SLOT_SHARE_DIVISOR;
        self.excess_count += u32::from(is_excess);
        let is_slot_busy = is_excess && round_duration > BUSY_SLOT_ROUND_DURATION;
        // Even refusing a flood takes time, which is not charged to the other slots.
        let admission_duration = if is_flood { FLOOD_ADMISSION_DURATION } else { TARGET_ROUND_DURATION };
        let is_round_full = self.request_count >= MIN_ROUND_REQUEST_COUNT
            && round_duration * self.request_count > admission_duration * (self.request_count + self.excess_count);
        if is_congested && (is_slot_busy || is_round_full) {
            self.congested_until = now + CONGESTION_INTERVAL;
            return Err(if is_slot_busy { Refusal::SlotBusy } else { Refusal::RoundFull });
        }
        self.request_count += u32::from(!is_excess);
        *slot_request_count += 1;
        Ok(())
    }
}

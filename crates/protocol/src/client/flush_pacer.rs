//! Limits how often the driver takes the commits and epoch checks that wait for it, so that they form larger batches.
//!
//! A batch costs a write and a read for each replica, at both ends. All shards flush together, so their batches for one
//! node can share a write. In a large cluster a flush is spread over many nodes and its writes hold one record each, so the
//! limit is then on the writes: a process sends as many a second as it would to the replicas of one shard.
//! Flushes are also further apart while round trips are long: that adds little to them, and relieves a congested network.
//! journal/serving-cpu.md and journal/scaling-out.md have the measurements.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::Instant;

use crate::control::NodeId;

/// The flushes that may follow each other at once, so that the random arrivals of a low rate are never delayed.
const BURST_FLUSH_COUNT: u32 = 8;
/// A flush whose writes hold this many calls on average would gain little from a longer wait.
const FULL_WRITE_CALL_COUNT: usize = 4;
/// The interval is at least this fraction of a round trip, up to `BURST_FLUSH_COUNT` times the configured one.
const ROUND_TRIP_DIVISOR: u32 = 4;
/// The weight of one sample in the mean round trip.
const ROUND_TRIP_WEIGHT: f64 = 0.05;

/// What the driver has sent to the replicas since the last flush was recorded.
#[derive(Default)]
pub(super) struct FlushSize {
    nodes: BTreeSet<NodeId>,
    max_replica_count: usize,
    /// Each call counts once for each replica.
    sent_call_count: usize,
    /// Of the batches that got their votes meanwhile. The minimum keeps one slow shard from delaying the others.
    min_round_trip: Option<Duration>,
}

impl FlushSize {
    pub fn record_batch(&mut self, replicas: &[NodeId], call_count: usize) {
        self.nodes.extend(replicas);
        self.max_replica_count = self.max_replica_count.max(replicas.len());
        self.sent_call_count += replicas.len() * call_count;
    }

    pub fn record_round_trip(&mut self, round_trip: Duration) {
        self.min_round_trip = Some(self.min_round_trip.unwrap_or(round_trip).min(round_trip));
    }

    /// As a multiple of the cost of a flush to one shard.
    fn compute_cost(&self) -> f64 {
        let has_full_writes = self.sent_call_count >= FULL_WRITE_CALL_COUNT * self.nodes.len();
        if has_full_writes { 1.0 } else { self.nodes.len() as f64 / self.max_replica_count as f64 }
    }
}

/// A token bucket. It takes the time as an argument.
pub(super) struct FlushPacer {
    interval: Duration,
    mean_round_trip: Duration,
    /// When the bucket will be full again.
    full_at: Instant,
    next_flush_at: Instant,
}

impl FlushPacer {
    pub fn new(interval: Duration, now: Instant) -> Self {
        Self { interval, mean_round_trip: Duration::ZERO, full_at: now, next_flush_at: now }
    }

    pub fn next_flush_at(&self) -> Instant {
        self.next_flush_at
    }

    /// A flush before `next_flush_at` is allowed while no batch is in flight, and does not delay later ones.
    pub fn record_flush(&mut self, now: Instant, size: &FlushSize) {
        let max_round_trip = self.interval * BURST_FLUSH_COUNT * ROUND_TRIP_DIVISOR;
        if let Some(round_trip) = size.min_round_trip {
            let sample = round_trip.min(max_round_trip).mul_f64(ROUND_TRIP_WEIGHT);
            self.mean_round_trip = self.mean_round_trip.mul_f64(1.0 - ROUND_TRIP_WEIGHT) + sample;
        }
        if now >= self.next_flush_at {
            let interval = self.interval.mul_f64(size.compute_cost()).max(self.mean_round_trip / ROUND_TRIP_DIVISOR);
            self.full_at = self.full_at.max(now) + interval;
            self.next_flush_at = now + (self.full_at - now).saturating_sub((BURST_FLUSH_COUNT - 1) * self.interval);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(1);

    /// Sends `call_rate` calls, evenly spaced over one second, to shards in turn. Each shard has three of `node_count` nodes.
    /// Returns the number of writes, and the longest wait of a call.
    fn send_calls(node_count: u64, call_rate: u32) -> (usize, Duration) {
        let started_at = Instant::now();
        let (mut pacer, mut size) = (FlushPacer::new(INTERVAL, started_at), FlushSize::default());
        let (mut write_count, mut max_wait, mut first_call_at) = (0, Duration::ZERO, None);
        for index in 0..call_rate {
            let now = started_at + Duration::from_secs(1) * index / call_rate;
            size.record_batch(&[0, 1, 2].map(|replica| NodeId((3 * u64::from(index) + replica) % node_count)), 1);
            max_wait = max_wait.max(now - *first_call_at.get_or_insert(now));
            if now >= pacer.next_flush_at() {
                write_count += size.nodes.len();
                pacer.record_flush(now, &std::mem::take(&mut size));
                first_call_at = None;
            }
        }
        (write_count, max_wait)
    }

    #[test]
    fn process_sends_as_few_writes_to_twelve_nodes_as_to_three() {
        let [(few_node_count, _), (many_node_count, max_wait)] =
            [3, 12].map(|node_count| send_calls(node_count, 3_000));
        assert!(many_node_count < few_node_count * 11 / 10, "{many_node_count} writes against {few_node_count}");
        assert!(max_wait <= 4 * INTERVAL, "{max_wait:?}");
    }

    #[test]
    fn interval_follows_long_round_trips_up_to_a_limit() {
        for (round_trip_ms, expected_interval_ms) in [(2, 1), (20, 5), (500, 8)] {
            let (mut pacer, mut size) = (FlushPacer::new(INTERVAL, Instant::now()), FlushSize::default());
            size.record_round_trip(Duration::from_millis(round_trip_ms));
            let mut flush = || {
                let now = pacer.next_flush_at();
                pacer.record_flush(now, &size);
                pacer.next_flush_at() - now
            };
            let interval = (0..200).map(|_| flush()).last().unwrap();
            assert_eq!(interval.div_duration_f64(INTERVAL).round() as u64, expected_interval_ms);
        }
    }

    #[test]
    fn calls_wait_no_longer_in_a_large_cluster_if_they_are_rare_or_fill_their_writes() {
        assert_eq!(send_calls(12, 500).1, Duration::ZERO);
        assert!(send_calls(12, 30_000).0 > 12 * 950);
    }
}

//! Limits how often the driver takes the commits and epoch checks that wait for it, so that they form larger batches.
//!
//! A batch costs a write and a read for each replica, at both ends. All shards flush together, so their batches for one
//! node can share a write. In a large cluster a flush is spread over many nodes and its writes hold one record each, so the
//! limit is then on the writes: a process sends as many a second as it would to the replicas of one shard.
//!
//! A process that is short of CPU time also leaves a *gap* after each flush, which grows with the busy share of its workers.
//! journal/serving-cpu.md, journal/scaling-out.md and journal/fuller-batches.md have the measurements.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::Instant;

use crate::control::NodeId;

/// The flushes that may follow each other at once, so that the random arrivals of a low rate are never delayed.
const BURST_FLUSH_COUNT: u32 = 8;
/// A flush whose writes hold this many calls on average would gain little from a longer wait.
const FULL_WRITE_CALL_COUNT: usize = 4;
/// Between these busy shares, the gap grows from nothing to its full length. They are low because the workers' time omits
/// what the machine spends on a packet outside the process.
const MIN_BUSY_SHARE: f64 = 0.3;
const MAX_BUSY_SHARE: f64 = 0.6;
/// The full gap, in flush intervals: for each shard's worth of nodes that a flush has written to, and at most.
const GAP_INTERVALS_PER_SHARD: f64 = 2.5;
const MAX_GAP_INTERVALS: f64 = 10.0;

/// What the driver has sent to the replicas since the last flush was recorded.
#[derive(Default)]
pub(super) struct FlushSize {
    nodes: BTreeSet<NodeId>,
    max_replica_count: usize,
    /// Each call counts once for each replica.
    sent_call_count: usize,
}

impl FlushSize {
    pub fn record_batch(&mut self, replicas: &[NodeId], call_count: usize) {
        self.nodes.extend(replicas);
        self.max_replica_count = self.max_replica_count.max(replicas.len());
        self.sent_call_count += replicas.len() * call_count;
    }

    /// As a multiple of the cost of a flush to one shard.
    fn compute_cost(&self) -> f64 {
        let has_full_writes = self.sent_call_count >= FULL_WRITE_CALL_COUNT * self.nodes.len();
        if has_full_writes { 1.0 } else { self.nodes.len() as f64 / self.max_replica_count as f64 }
    }

    /// The gap of a saturated process. It is at most the time that fills the writes, at the rate at which the calls of this
    /// flush arrived during `elapsed`.
    fn compute_full_gap(&self, interval: Duration, elapsed: Duration) -> Duration {
        if self.nodes.is_empty() {
            return Duration::ZERO;
        }
        let shard_count = self.nodes.len() as f64 / self.max_replica_count as f64;
        let fill_time =
            elapsed.mul_f64((FULL_WRITE_CALL_COUNT * self.nodes.len()) as f64 / self.sent_call_count as f64);
        interval.mul_f64((GAP_INTERVALS_PER_SHARD * shard_count).min(MAX_GAP_INTERVALS)).min(fill_time)
    }
}

/// A token bucket. It takes the time as an argument.
pub(super) struct FlushPacer {
    interval: Duration,
    /// When the bucket will be full again.
    full_at: Instant,
    next_token_at: Instant,
    flushed_at: Instant,
    gap_ends_at: Instant,
}

impl FlushPacer {
    pub fn new(interval: Duration, now: Instant) -> Self {
        Self { interval, full_at: now, next_token_at: now, flushed_at: now, gap_ends_at: now }
    }

    /// With no batch in flight, a wait for a token would gather no more calls from a caller that awaits each reply.
    pub fn get_next_flush_time(&self, has_batch_in_flight: bool) -> Instant {
        if has_batch_in_flight { self.gap_ends_at.max(self.next_token_at) } else { self.gap_ends_at }
    }

    /// A flush without a token takes none from later ones, and one inside the gap does not extend it.
    pub fn record_flush(&mut self, now: Instant, size: &FlushSize, busy_share: f64) {
        if now >= self.next_token_at {
            self.full_at = self.full_at.max(now) + self.interval.mul_f64(size.compute_cost());
            self.next_token_at = now + (self.full_at - now).saturating_sub((BURST_FLUSH_COUNT - 1) * self.interval);
        }
        let elapsed = now - std::mem::replace(&mut self.flushed_at, now);
        if now >= self.gap_ends_at {
            let saturation = ((busy_share - MIN_BUSY_SHARE) / (MAX_BUSY_SHARE - MIN_BUSY_SHARE)).clamp(0.0, 1.0);
            self.gap_ends_at = now + size.compute_full_gap(self.interval, elapsed).mul_f64(saturation);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(1);

    /// Sends `call_rate` calls, evenly spaced over one second, to shards in turn. Each shard has three of `node_count` nodes.
    /// Returns the number of writes, and the longest wait of a call.
    fn send_calls(node_count: u64, call_rate: u32, busy_share: f64) -> (usize, Duration) {
        let started_at = Instant::now();
        let (mut pacer, mut size) = (FlushPacer::new(INTERVAL, started_at), FlushSize::default());
        let (mut write_count, mut max_wait, mut first_call_at) = (0, Duration::ZERO, None);
        for index in 0..call_rate {
            let now = started_at + Duration::from_secs(1) * index / call_rate;
            size.record_batch(&[0, 1, 2].map(|replica| NodeId((3 * u64::from(index) + replica) % node_count)), 1);
            max_wait = max_wait.max(now - *first_call_at.get_or_insert(now));
            if now >= pacer.get_next_flush_time(true) {
                write_count += size.nodes.len();
                pacer.record_flush(now, &std::mem::take(&mut size), busy_share);
                first_call_at = None;
            }
        }
        (write_count, max_wait)
    }

    #[test]
    fn process_sends_as_few_writes_to_twelve_nodes_as_to_three() {
        let [(few_node_count, _), (many_node_count, max_wait)] =
            [3, 12].map(|node_count| send_calls(node_count, 3_000, 0.0));
        assert!(many_node_count < few_node_count * 11 / 10, "{many_node_count} writes against {few_node_count}");
        assert!(max_wait <= 4 * INTERVAL, "{max_wait:?}");
    }

    #[test]
    fn calls_wait_no_longer_in_a_large_cluster_if_they_are_rare_or_fill_their_writes() {
        assert_eq!(send_calls(12, 500, MIN_BUSY_SHARE).1, Duration::ZERO);
        assert!(send_calls(12, 30_000, 0.0).0 > 12 * 950);
    }

    #[test]
    fn writes_of_sparse_flushes_fall_as_the_busy_share_rises() {
        let [idle_count, busy_count, saturated_count] =
            [0.0, 0.5, 1.0].map(|busy_share| send_calls(12, 1_500, busy_share).0);
        assert!(idle_count > 2_900 && busy_count < 2_000, "{idle_count}, {busy_count}");
        assert!(saturated_count <= 12 * 105, "{saturated_count}");
    }

    #[test]
    fn call_of_a_saturated_process_waits_at_most_the_longest_gap_and_not_at_all_if_calls_are_rare() {
        for (node_count, call_rate) in [(3, 1_500), (12, 1_500), (30, 1_500), (30, 10_000)] {
            let max_wait = send_calls(node_count, call_rate, 1.0).1;
            assert!(max_wait <= INTERVAL.mul_f64(MAX_GAP_INTERVALS), "{node_count}, {call_rate}: {max_wait:?}");
        }
        assert_eq!(send_calls(12, 300, 1.0).1, Duration::ZERO);
    }

    #[test]
    fn saturated_process_that_fills_its_writes_flushes_as_often_as_an_idle_one() {
        let [idle_count, saturated_count] = [0.0, 1.0].map(|busy_share| send_calls(3, 30_000, busy_share).0);
        assert!(saturated_count >= idle_count * 99 / 100, "{saturated_count} writes against {idle_count}");
    }
}

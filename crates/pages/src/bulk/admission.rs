//! Decides which request to bulk storage starts next.
//!
//! Maintenance has a quarter of the limits to itself, so promotion and reads cannot starve each other. The other
//! priorities share the rest in strict order, and scans and prefetch are capped so that a demand read finds room.
//! Within a priority, sessions take turns.
//!
//! Many processes with empty caches can send more demand reads than bulk storage delivers, and its throughput then
//! falls. So `DemandLimit` keeps the excess waiting here instead of in the network.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use metrics::Gauge;
use parking_lot::Mutex;
use quirelog_format::SessionUid;
use tokio::sync::oneshot;

use super::BulkConfig;
use super::demand_limit::{DemandLimit, MAX_SAMPLED_READ_BYTES};
use super::fair_queue::FairQueue;

/// A turn is long from `BulkConfig::demand_timeout` divided by this.
const LONG_TURN_DIVISOR: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Priority {
    /// A step or query is waiting for this page.
    Demand,
    /// Read-ahead of a query, an export or a verification.
    Scan,
    /// Speculative reads into the cache.
    Prefetch,
    /// Uploads, copies, deletions, and the reads of merges.
    Maintenance,
}

impl Priority {
    const ALL: [Self; 4] = [Self::Demand, Self::Scan, Self::Prefetch, Self::Maintenance];
    const SHARED: [Self; 3] = [Self::Demand, Self::Scan, Self::Prefetch];

    pub(super) fn as_str(self) -> &'static str {
        ["demand", "scan", "prefetch", "maintenance"][self as usize]
    }

    /// The part of `total` that this priority may use. That of `Demand` also bounds all of `SHARED` together.
    fn get_share(self, total: u64) -> u64 {
        (total / 16 * [12, 8, 1, 4][self as usize]).max(1)
    }
}

#[derive(Clone, Copy, Default)]
struct Usage {
    request_count: u64,
    size_bytes: u64,
}

struct Waiter {
    size_bytes: u64,
    sender: oneshot::Sender<Permit>,
}

struct State {
    usage: [Usage; 4],
    queues: [FairQueue<Waiter>; 4],
    demand_limit: DemandLimit,
}

pub(super) struct Admission {
    limits: [Usage; 4],
    demand_timeout: Duration,
    state: Mutex<State>,
    in_flight_gauges: [Gauge; 4],
}

/// The right to have one request in flight.
pub(super) struct Permit {
    admission: Arc<Admission>,
    priority: Priority,
    size_bytes: u64,
    /// The requests of this priority that were in flight at the grant, including this one.
    in_flight_count: u64,
    /// The session, if its turn took so long that a second one would probably exceed the step's time.
    delayed_uid: Option<SessionUid>,
}

impl Admission {
    pub fn new(config: &BulkConfig, records_metrics: bool) -> Arc<Self> {
        let limits = Priority::ALL.map(|priority| Usage {
            request_count: priority.get_share(config.max_requests),
            size_bytes: priority.get_share(config.max_bytes),
        });
        let in_flight_gauges = Priority::ALL.map(|priority| match records_metrics {
            true => metrics::gauge!("quirelog_bulk_requests_in_flight", "priority" => priority.as_str()),
            false => Gauge::noop(),
        });
        let demand_limit =
            DemandLimit::new(limits[Priority::Demand as usize].request_count, config.max_demand_limit_factor);
        let state = State { usage: Default::default(), queues: Default::default(), demand_limit };
        Arc::new(Self { limits, demand_timeout: config.demand_timeout, state: Mutex::new(state), in_flight_gauges })
    }

    /// Waits for the request's turn. Dropping the future leaves the queue.
    pub async fn acquire(self: &Arc<Self>, uid: SessionUid, priority: Priority, size_bytes: u64) -> Permit {
        let (sender, receiver) = oneshot::channel();
        // An oversized request runs alone instead of never.
        let size_bytes = size_bytes.min(self.limits[priority as usize].size_bytes);
        self.state.lock().queues[priority as usize].push(uid, Waiter { size_bytes, sender });
        self.grant_permits();
        receiver.await.expect("a waiter is dropped only after its receiver")
    }

    /// For a second copy of a demand read. It never waits, and a large one leaves half of the bytes to first copies, which would
    /// otherwise be late when the latency rises and every read is hedged.
    pub fn try_acquire_for_hedge(self: &Arc<Self>, uid: SessionUid, size_bytes: u64) -> Option<Permit> {
        let used_bytes = self.state.lock().usage[Priority::Demand as usize].size_bytes;
        let max_bytes = self.limits[Priority::Demand as usize].size_bytes / 2;
        let has_capacity = size_bytes <= MAX_SAMPLED_READ_BYTES || used_bytes + size_bytes <= max_bytes;
        has_capacity.then(|| self.acquire(uid, Priority::Demand, size_bytes).now_or_never())?
    }

    /// The time within which nearly all recent demand reads of a few blocks have finished, once they were sent.
    pub fn estimate_max_latency(&self) -> Duration {
        self.state.lock().demand_limit.estimate_max_latency()
    }

    fn grant_permits(self: &Arc<Self>) {
        let mut grants = Vec::new();
        let mut state = self.state.lock();
        self.drain_queue(&mut state, Priority::Maintenance, &mut grants);
        for priority in Priority::SHARED {
            self.drain_queue(&mut state, priority, &mut grants);
            if state.queues[priority as usize].peek().is_some() {
                break;
            }
        }
        for (gauge, usage) in self.in_flight_gauges.iter().zip(&state.usage) {
            gauge.set(usage.request_count as f64);
        }
        drop(state);
        for (sender, permit) in grants {
            // If the waiter has just gone, this drops the permit, which takes the lock.
            let _ = sender.send(permit);
        }
    }

    fn drain_queue(
        self: &Arc<Self>,
        state: &mut State,
        priority: Priority,
        grants: &mut Vec<(oneshot::Sender<Permit>, Permit)>,
    ) {
        let index = priority as usize;
        while let Some(waiter) = state.queues[index].peek() {
            let is_cancelled = waiter.sender.is_closed();
            if !is_cancelled && !self.has_capacity(state, priority, waiter.size_bytes) {
                return;
            }
            if let (Some((turn, Waiter { size_bytes, sender })), false) = (state.queues[index].pop(), is_cancelled) {
                let is_delayed = turn.queued_at.elapsed() >= self.demand_timeout / LONG_TURN_DIVISOR;
                let delayed_uid = is_delayed.then_some(turn.uid);
                state.usage[index].request_count += 1;
                state.usage[index].size_bytes += size_bytes;
                let in_flight_count = state.usage[index].request_count;
                grants.push((
                    sender,
                    Permit { admission: self.clone(), priority, size_bytes, in_flight_count, delayed_uid },
                ));
            }
        }
    }

    fn has_capacity(&self, state: &State, priority: Priority, size_bytes: u64) -> bool {
        let fits = |users: &[Priority], limit: Usage| {
            let usage = || users.iter().map(|user| state.usage[*user as usize]);
            usage().map(|usage| usage.request_count).sum::<u64>() < limit.request_count
                && usage().map(|usage| usage.size_bytes).sum::<u64>() + size_bytes <= limit.size_bytes
        };
        let (mut limit, mut shared_limit) = (self.limits[priority as usize], self.limits[Priority::Demand as usize]);
        shared_limit.request_count = shared_limit.request_count.max(state.demand_limit.get_request_count());
        if priority == Priority::Demand {
            limit.request_count = state.demand_limit.get_request_count();
        }
        fits(&[priority], limit) && (priority == Priority::Maintenance || fits(&Priority::SHARED, shared_limit))
    }
}

impl Permit {
    /// `latency` is that of a successful attempt, without its wait for this permit. `header_latency` ends with the first byte of
    /// its response.
    pub fn record_delivery(&self, latency: Duration, header_latency: Option<Duration>) {
        if self.priority != Priority::Demand {
            return;
        }
        let State { demand_limit, queues, .. } = &mut *self.admission.state.lock();
        if let Some(uid) = self.delayed_uid {
            queues[Priority::Demand as usize].grant_extra_turns(uid, self.admission.demand_timeout);
        }
        if self.size_bytes <= MAX_SAMPLED_READ_BYTES {
            demand_limit.record_delivery(latency, self.in_flight_count);
        } else if let Some(latency) = header_latency {
            demand_limit.record_large_delivery(latency, self.in_flight_count);
        }
    }

    pub fn record_timeout(&self) {
        if self.priority == Priority::Demand {
            self.admission.state.lock().demand_limit.record_timeout();
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut state = self.admission.state.lock();
        let usage = &mut state.usage[self.priority as usize];
        usage.request_count -= 1;
        usage.size_bytes -= self.size_bytes;
        drop(state);
        self.admission.grant_permits();
    }
}

//! Decides which request to bulk storage starts next.
//!
//! Maintenance has a quarter of the limits to itself, so promotion and reads cannot starve each other. The other
//! priorities share the rest in strict order, and scans and prefetch are capped so that a demand read finds room.
//! Within a priority, sessions take turns.
//!
//! Many processes with empty caches can send more demand reads than bulk storage delivers, and its throughput then
//! falls. So `DemandLimit` keeps the excess waiting here instead of in the network.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use metrics::Gauge;
use parking_lot::Mutex;
use quirelog_format::SessionUid;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use super::BulkConfig;
use super::demand_limit::{DemandLimit, MAX_SAMPLED_READ_BYTES};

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

/// Round-robin between sessions, first in first out within one. A session is in `turns` exactly if it has waiters.
#[derive(Default)]
struct FairQueue {
    turns: VecDeque<SessionUid>,
    waiters: FxHashMap<SessionUid, VecDeque<Waiter>>,
}

impl FairQueue {
    fn push(&mut self, uid: SessionUid, waiter: Waiter) {
        let waiters = self.waiters.entry(uid).or_default();
        if waiters.is_empty() {
            self.turns.push_back(uid);
        }
        waiters.push_back(waiter);
    }

    fn peek(&self) -> Option<&Waiter> {
        self.waiters.get(self.turns.front()?)?.front()
    }

    fn pop(&mut self) -> Option<Waiter> {
        let uid = self.turns.pop_front()?;
        let waiters = self.waiters.get_mut(&uid)?;
        let waiter = waiters.pop_front();
        if waiters.is_empty() {
            self.waiters.remove(&uid);
        } else {
            self.turns.push_back(uid);
        }
        waiter
    }
}

struct State {
    usage: [Usage; 4],
    queues: [FairQueue; 4],
    demand_limit: DemandLimit,
}

pub(super) struct Admission {
    limits: [Usage; 4],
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
        let demand_limit = DemandLimit::new(limits[Priority::Demand as usize].request_count);
        let state = State { usage: Default::default(), queues: Default::default(), demand_limit };
        Arc::new(Self { limits, state: Mutex::new(state), in_flight_gauges })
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
            if let (Some(Waiter { size_bytes, sender }), false) = (state.queues[index].pop(), is_cancelled) {
                state.usage[index].request_count += 1;
                state.usage[index].size_bytes += size_bytes;
                let in_flight_count = state.usage[index].request_count;
                grants.push((sender, Permit { admission: self.clone(), priority, size_bytes, in_flight_count }));
            }
        }
    }

    fn has_capacity(&self, state: &State, priority: Priority, size_bytes: u64) -> bool {
        let fits = |users: &[Priority], limit: Usage| {
            let usage = || users.iter().map(|user| state.usage[*user as usize]);
            usage().map(|usage| usage.request_count).sum::<u64>() < limit.request_count
                && usage().map(|usage| usage.size_bytes).sum::<u64>() + size_bytes <= limit.size_bytes
        };
        let mut limit = self.limits[priority as usize];
        if priority == Priority::Demand {
            limit.request_count = state.demand_limit.get_request_count();
        }
        fits(&[priority], limit)
            && (priority == Priority::Maintenance || fits(&Priority::SHARED, self.limits[Priority::Demand as usize]))
    }
}

impl Permit {
    /// `latency` is that of a successful attempt, without its wait for this permit.
    pub fn record_delivery(&self, latency: Duration) {
        if self.priority == Priority::Demand && self.size_bytes <= MAX_SAMPLED_READ_BYTES {
            self.admission.state.lock().demand_limit.record_delivery(latency, self.in_flight_count);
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

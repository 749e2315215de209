//! Decides which request to bulk storage starts next.
//!
//! Maintenance has a quarter of the limits to itself, so promotion and reads cannot starve each other. The other
//! priorities share the rest in strict order, and scans and prefetch are capped so that a demand read finds room.
//! Within a priority, sessions take turns.
//!
//! Many processes with empty caches can send more demand reads than bulk storage delivers, and its throughput then
//! falls. So their limit shrinks while they are slow, and the excess waits here instead of in the network.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use metrics::Gauge;
use parking_lot::Mutex;
use quirelog_format::SessionUid;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use super::BulkConfig;

/// Well above the p99 of a healthy S3.
const SLOW_READ_LATENCY: Duration = Duration::from_millis(500);
/// Each slow read takes one request from the limit, and this many others return it.
const READS_PER_RETURNED_REQUEST: u64 = 8;
/// The limit never falls below this fraction of the configured one.
const MIN_LIMIT_DIVISOR: u64 = 8;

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

#[derive(Default)]
struct State {
    usage: [Usage; 4],
    queues: [FairQueue; 4],
    /// The number of reads that must be fast before the limit on demand reads is the configured one again.
    owed_read_count: u64,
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
        Arc::new(Self { limits, state: Mutex::default(), in_flight_gauges })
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

    /// Takes the time of one attempt of a demand read, without its wait for a permit.
    pub fn record_demand_latency(&self, latency: Duration) {
        let max_count = self.limits[Priority::Demand as usize].request_count;
        let max_owed_count = (max_count - max_count.div_ceil(MIN_LIMIT_DIVISOR)) * READS_PER_RETURNED_REQUEST;
        let owed_count = &mut self.state.lock().owed_read_count;
        *owed_count = match latency >= SLOW_READ_LATENCY {
            true => max_owed_count.min(*owed_count + READS_PER_RETURNED_REQUEST),
            false => owed_count.saturating_sub(1),
        };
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
                grants.push((sender, Permit { admission: self.clone(), priority, size_bytes }));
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
            limit.request_count -= state.owed_read_count / READS_PER_RETURNED_REQUEST;
        }
        fits(&[priority], limit)
            && (priority == Priority::Maintenance || fits(&Priority::SHARED, self.limits[Priority::Demand as usize]))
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

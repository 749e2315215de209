//! Shares one worker's `max_run_count` among sessions. See journal/waits-and-budgets.md.
//!
//! A session must leave room by the rule of `quirelog_admission::Pool`, and the waiting session with the fewest runs goes
//! first. A `Pool` would visit every waiter at each release, and a backlog can have one for each due workflow.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::{Mutex, MutexGuard};
use quirelog_admission::{SessionKey, compute_headroom};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::{Notify, oneshot};

/// A waiting session with at most this fraction of the runs is starved, so that idle runs of others are preempted for it.
const STARVED_SHARE_DIVISOR: usize = 16;

/// The order of a waiter's arrival.
type Ticket = u64;

pub struct RunPermits {
    capacity: usize,
    /// Changes only under the lock of `state`.
    is_closed: AtomicBool,
    state: Mutex<State>,
    new_waiter: Notify,
}

#[derive(Default)]
struct State {
    run_count: usize,
    next_ticket: Ticket,
    /// Has no entry without runs and waiters.
    sessions: FxHashMap<SessionKey, SessionRuns>,
    /// The sessions with waiters, by their `get_rank`.
    queue: BTreeMap<(usize, Ticket), SessionKey>,
}

#[derive(Default)]
struct SessionRuns {
    run_count: usize,
    waiters: BTreeMap<Ticket, oneshot::Sender<RunPermit>>,
}

/// Returns its run to the worker when dropped.
pub struct RunPermit {
    permits: Arc<RunPermits>,
    session: SessionKey,
}

/// Removes a cancelled waiter, for which runs would otherwise be evicted.
struct WaiterGuard<'a> {
    permits: &'a RunPermits,
    session: SessionKey,
    ticket: Ticket,
}

/// The sessions that `STARVED_SHARE_DIVISOR` describes.
#[derive(Default)]
pub struct Starvation {
    pub sessions: FxHashSet<SessionKey>,
    pub waiter_count: usize,
}

impl SessionRuns {
    fn get_rank(&self) -> Option<(usize, Ticket)> {
        self.waiters.first_key_value().map(|(&ticket, _)| (self.run_count, ticket))
    }
}

impl State {
    fn update_session<T>(&mut self, session: SessionKey, change: impl FnOnce(&mut SessionRuns) -> T) -> T {
        let runs = self.sessions.entry(session).or_default();
        if let Some(rank) = runs.get_rank() {
            self.queue.remove(&rank);
        }
        self.run_count -= runs.run_count;
        let value = change(runs);
        self.run_count += runs.run_count;
        if let Some(rank) = runs.get_rank() {
            self.queue.insert(rank, session);
        } else if runs.run_count == 0 {
            self.sessions.remove(&session);
        }
        value
    }

    fn get_session_run_count(&self, session: SessionKey) -> usize {
        self.sessions.get(&session).map_or(0, |runs| runs.run_count)
    }
}

impl RunPermits {
    pub fn new(capacity: usize) -> Arc<Self> {
        let (is_closed, state, new_waiter) = Default::default();
        Arc::new(Self { capacity, is_closed, state, new_waiter })
    }

    pub fn get_run_count(&self) -> usize {
        self.state.lock().run_count
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Ordering::Acquire)
    }

    /// Refuses all waiters, and every later request.
    pub fn close(&self) {
        let mut state = self.state.lock();
        self.is_closed.store(true, Ordering::Release);
        for session in Vec::from_iter(state.queue.values().copied()) {
            state.update_session(session, |runs| runs.waiters.clear());
        }
        self.new_waiter.notify_one();
    }

    pub fn try_acquire(self: &Arc<Self>, session: SessionKey) -> Option<RunPermit> {
        self.try_grant_permit(&mut self.state.lock(), session)
    }

    /// Returns `None` if the permits are closed first. It may be cancelled.
    pub async fn acquire(self: &Arc<Self>, session: SessionKey) -> Option<RunPermit> {
        let (sender, receiver) = oneshot::channel();
        let ticket = {
            let mut state = self.state.lock();
            let permit = self.try_grant_permit(&mut state, session);
            if permit.is_some() || self.is_closed() {
                return permit;
            }
            let ticket = state.next_ticket;
            state.next_ticket += 1;
            state.update_session(session, |runs| runs.waiters.insert(ticket, sender));
            ticket
        };
        let _guard = WaiterGuard { permits: self, session, ticket };
        self.new_waiter.notify_one();
        receiver.await.ok()
    }

    /// Whether a workflow waits that belongs to `session`, or to one with fewer runs.
    pub fn is_contended(&self, session: SessionKey) -> bool {
        let state = self.state.lock();
        let Some((&(min_run_count, _), _)) = state.queue.first_key_value() else { return false };
        state.sessions.get(&session).is_some_and(|runs| !runs.waiters.is_empty() || min_run_count < runs.run_count)
    }

    /// Returns false once the permits are closed. It supports one caller.
    pub async fn wait_for_waiter(&self) -> bool {
        while !self.is_closed() && self.state.lock().queue.is_empty() {
            self.new_waiter.notified().await;
        }
        !self.is_closed()
    }

    /// Lists at most as many waiters as the worker has runs.
    pub fn find_starvation(&self) -> Starvation {
        let (state, mut starvation) = (self.state.lock(), Starvation::default());
        for (_, session) in state.queue.range(..=(self.capacity / STARVED_SHARE_DIVISOR, Ticket::MAX)) {
            if starvation.waiter_count >= self.capacity {
                break;
            }
            starvation.sessions.insert(*session);
            starvation.waiter_count += state.sessions[session].waiters.len();
        }
        starvation
    }

    /// It is false for every waiting session, so a request for which it is true overtakes no waiter with as few runs.
    fn has_room(&self, state: &State, session_run_count: usize) -> bool {
        state.run_count + compute_headroom(self.capacity, session_run_count + 1) < self.capacity
    }

    fn try_grant_permit(self: &Arc<Self>, state: &mut State, session: SessionKey) -> Option<RunPermit> {
        (!self.is_closed() && self.has_room(state, state.get_session_run_count(session))).then(|| {
            state.update_session(session, |runs| runs.run_count += 1);
            RunPermit { permits: self.clone(), session }
        })
    }

    fn admit_waiters(self: &Arc<Self>, mut state: MutexGuard<'_, State>) {
        let mut admitted_waiters = Vec::new();
        while let Some((_, &session)) = state.queue.first_key_value()
            && let Some(permit) = self.try_grant_permit(&mut state, session)
        {
            let waiter = state.update_session(session, |runs| runs.waiters.pop_first());
            admitted_waiters.push((waiter.expect("a queued session has a waiter").1, permit));
        }
        // A permit whose waiter has just left is dropped here, which locks the state again.
        drop(state);
        for (sender, permit) in admitted_waiters {
            drop(sender.send(permit));
        }
    }
}

impl RunPermit {
    pub fn get_session(&self) -> SessionKey {
        self.session
    }
}

impl Drop for RunPermit {
    fn drop(&mut self) {
        let mut state = self.permits.state.lock();
        state.update_session(self.session, |runs| runs.run_count -= 1);
        self.permits.admit_waiters(state);
    }
}

impl Drop for WaiterGuard<'_> {
    fn drop(&mut self) {
        self.permits.state.lock().update_session(self.session, |runs| runs.waiters.remove(&self.ticket));
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::BoxFuture;
    use quirelog_format::SessionUid;
    use xxhash_rust::xxh3::xxh3_64_with_seed;

    use super::*;

    fn build_key(index: usize) -> SessionKey {
        SessionUid(index as u64).into()
    }

    #[test]
    fn one_session_leaves_a_quarter_for_others() {
        for (capacity, expected_count) in [(1, 1), (3, 3), (4, 3), (1000, 750)] {
            let permits = RunPermits::new(capacity);
            let held_permits = Vec::from_iter(std::iter::from_fn(|| permits.try_acquire(build_key(0))));
            assert_eq!(held_permits.len(), expected_count);
            let other_permits = Vec::from_iter((1..=capacity).map_while(|index| permits.try_acquire(build_key(index))));
            assert_eq!(other_permits.len(), capacity - expected_count);
        }
    }

    #[test]
    fn random_requests_stay_within_the_capacity_and_every_waiter_is_admitted_or_reported() {
        for seed in 0..200 {
            let mut draw_count = 0u64;
            let mut draw_index = |length: usize| {
                draw_count += 1;
                xxh3_64_with_seed(&draw_count.to_le_bytes(), seed) as usize % length
            };
            let (capacity, session_count) = (1 + draw_index(40), 1 + draw_index(12));
            let permits = &RunPermits::new(capacity);
            let mut held_permits: Vec<RunPermit> = Vec::new();
            let mut waiters: Vec<(SessionKey, BoxFuture<'_, Option<RunPermit>>)> = Vec::new();
            for step_index in 0.. {
                let is_draining = step_index >= 500;
                match draw_index(6) {
                    0..3 if !is_draining => {
                        let session = build_key(draw_index(session_count).min(draw_index(session_count)));
                        waiters.push((session, permits.acquire(session).boxed()));
                    }
                    3 if !is_draining && !waiters.is_empty() => drop(waiters.remove(draw_index(waiters.len()))),
                    _ if !held_permits.is_empty() => drop(held_permits.swap_remove(draw_index(held_permits.len()))),
                    _ if is_draining => break,
                    _ => {}
                }
                waiters.retain_mut(|(_, waiter)| {
                    waiter.now_or_never().map(|permit| held_permits.extend(permit)).is_none()
                });
                assert!(held_permits.len() <= capacity && held_permits.len() == permits.get_run_count(), "seed {seed}");
                for (session, _) in &waiters {
                    if !held_permits.iter().any(|permit| permit.session == *session) {
                        assert_eq!(held_permits.len(), capacity, "seed {seed}");
                        assert!(held_permits.iter().all(|permit| permits.is_contended(permit.session)), "seed {seed}");
                        assert!(permits.find_starvation().waiter_count > 0, "seed {seed}");
                    } else {
                        assert!(permits.is_contended(*session), "seed {seed}");
                    }
                }
                let is_contended = held_permits.iter().any(|permit| permits.is_contended(permit.session));
                assert_eq!(is_contended, !waiters.is_empty(), "seed {seed}");
            }
            assert!(waiters.is_empty() && permits.state.lock().sessions.is_empty(), "seed {seed}");
        }
    }
}

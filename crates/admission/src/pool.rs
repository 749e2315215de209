//! A fixed amount of one resource, such as bytes or threads, that sessions borrow.
//!
//! The more a session holds, the more it must leave free: three times its own amount, up to a quarter of the pool. So
//! heavy users exhaust only their own access, however many they are, and a light one still finds room. A session also
//! gets no second permit beyond its limit. A permit that is alone in the pool may have any size.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use crate::SessionKey;

const HEADROOM_FACTOR: usize = 3;
/// The largest headroom, and the default limit of a session, as a fraction of the pool.
const SHARE_DIVISOR: usize = 4;

/// Clones share the resource.
#[derive(Clone)]
pub struct Pool(Arc<Shared>);

struct Shared {
    name: &'static str,
    capacity: usize,
    session_limit: usize,
    is_overtaking_bounded: bool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    used_amount: usize,
    /// The sum of `Permit::overtaking_amount`.
    overtaking_amount: usize,
    /// Has no entry with 0.
    session_amounts: FxHashMap<SessionKey, usize>,
    waiters: VecDeque<Waiter>,
    refusal_count: u64,
}

struct Waiter {
    session: SessionKey,
    amount: usize,
    sender: oneshot::Sender<Permit>,
}

/// Returns its amount to the pool when dropped.
#[must_use]
pub struct Permit {
    pool: Pool,
    session: SessionKey,
    amount: usize,
    /// What it was granted ahead of an earlier waiter, in a pool that bounds overtaking.
    overtaking_amount: usize,
}

/// When dropped, admits the waiters that only a cancelled one delayed.
struct CancellationGuard<'a>(&'a Pool);

impl Drop for CancellationGuard<'_> {
    fn drop(&mut self) {
        self.0.admit_waiters(self.0.0.state.lock());
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this session has used its share of the process's {pool_name}")]
pub struct PoolExhausted {
    pub pool_name: &'static str,
}

impl Pool {
    /// `name` appears in errors. One session may hold a quarter of `capacity`.
    pub fn new(name: &'static str, capacity: usize) -> Self {
        Self::with_session_limit(name, capacity, capacity / SHARE_DIVISOR)
    }

    pub fn with_session_limit(name: &'static str, capacity: usize, session_limit: usize) -> Self {
        Self(Arc::new(Shared { name, capacity, session_limit, is_overtaking_bounded: false, state: Mutex::default() }))
    }

    /// As `new`, for waits that have no timeout. The callers of `acquire` that overtake the first waiter must together
    /// leave room for it, so it is admitted at the latest when the permits from before its turn have been released.
    pub fn with_bounded_overtaking(name: &'static str, capacity: usize) -> Self {
        Self::with_bounded_overtaking_and_session_limit(name, capacity, capacity / SHARE_DIVISOR)
    }

    pub fn with_bounded_overtaking_and_session_limit(
        name: &'static str,
        capacity: usize,
        session_limit: usize,
    ) -> Self {
        Self(Arc::new(Shared { name, capacity, session_limit, is_overtaking_bounded: true, state: Mutex::default() }))
    }

    pub fn capacity(&self) -> usize {
        self.0.capacity
    }

    pub fn get_used_amount(&self) -> usize {
        self.0.state.lock().used_amount
    }

    /// How often a permit was refused or had to wait.
    pub fn get_refusal_count(&self) -> u64 {
        self.0.state.lock().refusal_count
    }

    /// Whether more than half is in use, so that the largest permits are refused or soon will be. One session alone
    /// makes it scarce only once there have been more than `known_refusal_count` refusals.
    pub fn is_scarce(&self, known_refusal_count: u64) -> bool {
        let state = self.0.state.lock();
        let is_contended = state.session_amounts.len() > 1 || state.refusal_count > known_refusal_count;
        is_contended && state.used_amount > self.0.capacity / 2
    }

    pub fn get_session_amount(&self, session: SessionKey) -> usize {
        self.0.state.lock().session_amounts.get(&session).copied().unwrap_or(0)
    }

    /// A permit for nothing yet, which `Permit::try_resize` can grow.
    pub fn create_permit(&self, session: SessionKey) -> Permit {
        Permit { pool: self.clone(), session, amount: 0, overtaking_amount: 0 }
    }

    pub fn try_acquire(&self, session: SessionKey, amount: usize) -> Result<Permit, PoolExhausted> {
        let mut permit = self.create_permit(session);
        permit.try_resize(amount).map(|()| permit)
    }

    /// Waits for room, and may be cancelled. Waiters that fit go in order, past those that do not. A caller that waits
    /// must hold no other permit of this pool, or all holders could wait for each other.
    pub async fn acquire(&self, session: SessionKey, amount: usize) -> Permit {
        let receiver = {
            let mut state = self.0.state.lock();
            let reserved_amount = match self.0.is_overtaking_bounded {
                true => state.waiters.iter().find_map(|waiter| self.0.get_reserved_amount(&state, waiter)),
                false => None,
            };
            if let Some(permit) = self.try_grant_permit(&mut state, reserved_amount, session, amount) {
                return permit;
            }
            // Amortized over the queue's growth, this keeps cancelled waiters from piling up while nothing is released.
            if state.waiters.len() == state.waiters.capacity() {
                state.waiters.retain(|waiter| !waiter.sender.is_closed());
            }
            let (sender, receiver) = oneshot::channel();
            state.waiters.push_back(Waiter { session, amount, sender });
            receiver
        };
        let _guard = self.0.is_overtaking_bounded.then(|| CancellationGuard(self));
        receiver.await.expect("a waiter leaves the queue only with its permit")
    }

    /// `reserved_amount` is that of the first earlier waiter that has one.
    fn try_grant_permit(
        &self,
        state: &mut State,
        reserved_amount: Option<usize>,
        session: SessionKey,
        amount: usize,
    ) -> Option<Permit> {
        let mut overtaking_amount = 0;
        if let Some(reserved_amount) = reserved_amount {
            if state.overtaking_amount + amount + reserved_amount > self.0.capacity {
                return None;
            }
            overtaking_amount = amount;
        }
        self.0.try_add(state, session, 0, amount).then(|| {
            state.overtaking_amount += overtaking_amount;
            Permit { pool: self.clone(), session, amount, overtaking_amount }
        })
    }

    fn release(&self, session: SessionKey, amount: usize, overtaking_amount: usize) {
        let mut state = self.0.state.lock();
        state.overtaking_amount -= overtaking_amount;
        state.used_amount -= amount;
        let session_amount = state.session_amounts.get_mut(&session).expect("a permit's amount is recorded");
        *session_amount -= amount;
        if *session_amount == 0 {
            state.session_amounts.remove(&session);
        }
        self.admit_waiters(state);
    }

    fn admit_waiters(&self, mut state: MutexGuard<'_, State>) {
        let (mut admitted_waiters, mut index, mut reserved_amount) = (Vec::new(), 0, None);
        while let Some(&Waiter { session, amount, ref sender }) = state.waiters.get(index) {
            if sender.is_closed() {
                state.waiters.remove(index);
            } else if let Some(permit) = self.try_grant_permit(&mut state, reserved_amount, session, amount) {
                admitted_waiters.push((state.waiters.remove(index).expect("index is in the queue").sender, permit));
            } else {
                if self.0.is_overtaking_bounded && reserved_amount.is_none() {
                    reserved_amount = self.0.get_reserved_amount(&state, &state.waiters[index]);
                }
                index += 1;
            }
        }
        // A permit whose waiter has just left is dropped here, which locks the state again.
        drop(state);
        for (sender, permit) in admitted_waiters {
            drop(sender.send(permit));
        }
    }
}

/// What a session that holds `session_amount` must leave free. Its first unit needs no headroom, so that all threads of a pool
/// can be used.
pub fn compute_headroom(capacity: usize, session_amount: usize) -> usize {
    (session_amount.saturating_sub(1) * HEADROOM_FACTOR).min(capacity / SHARE_DIVISOR)
}

impl Shared {
    /// The room that later waiters must leave for `waiter`. One that waits for its own session has none.
    fn get_reserved_amount(&self, state: &State, waiter: &Waiter) -> Option<usize> {
        let previous_amount = state.session_amounts.get(&waiter.session).copied().unwrap_or(0);
        let session_amount = previous_amount + waiter.amount;
        (!waiter.sender.is_closed() && (previous_amount == 0 || session_amount <= self.session_limit))
            .then(|| waiter.amount + compute_headroom(self.capacity, session_amount))
    }

    /// Records `added_amount` for a permit that has `held_amount`, if there is room.
    fn try_add(&self, state: &mut State, session: SessionKey, held_amount: usize, added_amount: usize) -> bool {
        if added_amount == 0 {
            return true;
        }
        let previous_amount = state.session_amounts.get(&session).copied().unwrap_or(0);
        let session_amount = previous_amount + added_amount;
        let headroom = compute_headroom(self.capacity, session_amount);
        let is_within_limit = previous_amount == held_amount || session_amount <= self.session_limit;
        let has_capacity = is_within_limit && state.used_amount + added_amount + headroom <= self.capacity;
        if !has_capacity && state.used_amount != held_amount {
            state.refusal_count += 1;
            return false;
        }
        state.used_amount += added_amount;
        state.session_amounts.insert(session, session_amount);
        true
    }
}

impl Permit {
    pub fn amount(&self) -> usize {
        self.amount
    }

    pub fn pool(&self) -> &Pool {
        &self.pool
    }

    /// Shrinking always succeeds. After an error the amount is unchanged.
    pub fn try_resize(&mut self, amount: usize) -> Result<(), PoolExhausted> {
        let shared = &*self.pool.0;
        if amount < self.amount {
            let released_overtaking_amount = self.overtaking_amount.saturating_sub(amount);
            self.overtaking_amount -= released_overtaking_amount;
            self.pool.release(self.session, self.amount - amount, released_overtaking_amount);
        } else if amount > self.amount
            && !shared.try_add(&mut shared.state.lock(), self.session, self.amount, amount - self.amount)
        {
            return Err(PoolExhausted { pool_name: shared.name });
        }
        self.amount = amount;
        Ok(())
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        if self.amount > 0 {
            self.pool.release(self.session, self.amount, self.overtaking_amount);
        }
    }
}

//! One class of work in the scheduler: what each session has started in this round, and what waits. No I/O.
//!
//! Work is counted in *units* of CPU time. A session starts up to `TURN_UNITS` in a round. What it uses beyond that is a
//! debt, which later rounds pay off.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::{Class, Refusal, SessionKey};

const TURN_UNITS: usize = 16;
/// While other sessions are active, a waiting one starts at most this much work in a turn. So a flood keeps the rounds
/// short, and each round is a delay for every step in progress.
const SHARED_TURN_START_COUNT: usize = 4;
/// Bounds the delay that one slow transaction costs its own session.
const MAX_DEBT_UNITS: usize = 16 * TURN_UNITS;
/// A queue absorbs a stall or a burst up to this wait. A longer one starts congestion.
const MAX_WAIT: Duration = Duration::from_millis(200);
/// Replaces `MAX_WAIT` under congestion.
const CONGESTED_MAX_WAIT: Duration = Duration::from_millis(20);
/// Congestion lasts this long after the last refusal. It must outlast the time in which the clients' throttles grow back, or
/// they would overshoot to `MAX_WAIT` again and again.
const CONGESTION_DURATION: Duration = Duration::from_secs(2);
/// A request that has waited this long is refused unless it starts in its session's next turn.
const WAIT_TIMEOUT: Duration = Duration::from_millis(400);
/// Work that cannot be refused gets this multiple of its share once it has waited for `WAIT_TIMEOUT`. Its queue would otherwise
/// grow for as long as an overload lasts, so the excess must fall on requests.
const OVERDUE_SHARE_FACTOR: usize = 4;
const MAX_WAITER_COUNT: usize = 8_192;

pub type Decision = Result<(), Refusal>;

pub struct WorkQueue {
    round_units: usize,
    remaining_units: usize,
    /// The sessions that have waiters, a debt, or work in this round.
    accounts: FxHashMap<SessionKey, Account>,
    /// The sessions with waiters in the order of their turns, each with the time since which it has waited for one.
    turns: VecDeque<(SessionKey, Instant)>,
    waiter_count: usize,
    has_busy_session: bool,
    congestion: Congestion,
}

#[derive(Default)]
struct Account {
    used_units: usize,
    /// What the session's next work is expected to cost beyond one unit.
    extra_units: usize,
    /// Oldest first.
    waiters: VecDeque<Waiter>,
    congestion: Congestion,
}

struct Waiter {
    arrived_at: Instant,
    sender: oneshot::Sender<Decision>,
}

#[derive(Default)]
struct Congestion {
    ends_at: Option<Instant>,
}

impl Congestion {
    fn is_active(&self, now: Instant) -> bool {
        self.ends_at.is_some_and(|ends_at| now < ends_at)
    }

    /// Decides about a request for a queue whose first entry has waited since `waiting_since`.
    fn should_refuse(&mut self, waiting_since: Instant, is_full: bool, now: Instant) -> bool {
        let max_wait = if self.is_active(now) { CONGESTED_MAX_WAIT } else { MAX_WAIT };
        let should_refuse = is_full || now - waiting_since > max_wait;
        if should_refuse {
            self.ends_at = Some(now + CONGESTION_DURATION);
        }
        should_refuse
    }
}

impl Account {
    /// Returns the expected cost. The expectation decays, unless `WorkQueue::charge_units` confirms it.
    fn record_start(&mut self) -> usize {
        let units = 1 + self.extra_units;
        self.used_units += units;
        self.extra_units -= self.extra_units.div_ceil(4);
        units
    }
}

impl WorkQueue {
    pub fn new(round_units: usize) -> Self {
        Self {
            round_units,
            remaining_units: round_units,
            accounts: FxHashMap::default(),
            turns: VecDeque::new(),
            waiter_count: 0,
            has_busy_session: false,
            congestion: Congestion::default(),
        }
    }

    /// The next round is prepared in the middle of this one, so that no work waits unless the workers are behind.
    pub fn needs_round(&self) -> bool {
        self.remaining_units <= self.round_units / 2 || self.has_busy_session || self.has_waiters()
    }

    pub fn is_full(&self) -> bool {
        self.waiter_count >= MAX_WAITER_COUNT
    }

    /// Whether work of all sessions was refused lately.
    pub fn is_congested(&self, now: Instant) -> bool {
        self.congestion.is_active(now)
    }

    pub fn has_waiters(&self) -> bool {
        self.waiter_count > 0
    }

    pub fn try_start(&mut self, session: SessionKey) -> bool {
        if self.remaining_units == 0 {
            return false;
        }
        let account = self.accounts.entry(session).or_default();
        if account.used_units >= TURN_UNITS || !account.waiters.is_empty() {
            return false;
        }
        self.remaining_units = self.remaining_units.saturating_sub(account.record_start());
        self.has_busy_session |= account.used_units >= TURN_UNITS / 2;
        true
    }

    /// Records that started work of `session` took `units`.
    pub fn charge_units(&mut self, session: SessionKey, units: usize) {
        let account = self.accounts.entry(session).or_default();
        let extra_units = units.clamp(1, MAX_DEBT_UNITS) - 1;
        account.used_units = (account.used_units + extra_units.saturating_sub(account.extra_units)).min(MAX_DEBT_UNITS);
        account.extra_units = extra_units;
        self.has_busy_session |= account.used_units >= TURN_UNITS / 2;
    }

    /// Decides whether a request of `session` may wait. Nothing is refused for its wait while one round can start all
    /// that wait: the process is then slow, not overloaded.
    pub fn check_wait(&mut self, session: SessionKey, now: Instant) -> Decision {
        let is_full = self.is_full();
        if (is_full || self.turns.len() > self.round_units)
            && self.congestion.should_refuse(self.turns[0].1, is_full, now)
        {
            return Err(Refusal::ProcessBusy);
        }
        if let Some(Account { waiters, congestion, .. }) = self.accounts.get_mut(&session)
            && waiters.len() >= TURN_UNITS
            && self.waiter_count > self.round_units
            && congestion.should_refuse(waiters[0].arrived_at, waiters.len() >= MAX_WAITER_COUNT / 4, now)
        {
            return Err(Refusal::SessionBusy);
        }
        Ok(())
    }

    pub fn enqueue(&mut self, session: SessionKey, now: Instant) -> oneshot::Receiver<Decision> {
        let waiters = &mut self.accounts.entry(session).or_default().waiters;
        if waiters.is_empty() {
            self.turns.push_back((session, now));
        }
        let (sender, receiver) = oneshot::channel();
        waiters.push_back(Waiter { arrived_at: now, sender });
        self.waiter_count += 1;
        receiver
    }

    /// Whether more than one session has had work lately.
    pub fn is_shared(&self) -> bool {
        self.accounts.len() > 1
    }

    /// Gives each waiting session at most one turn. A waiter that was dropped costs nothing.
    pub fn start_round(&mut self, now: Instant, class: Class, is_shared: bool) {
        let is_overdue =
            class == Class::Workflow && self.turns.front().is_some_and(|(_, since)| now - *since > WAIT_TIMEOUT);
        self.remaining_units = self.round_units * if is_overdue { OVERDUE_SHARE_FACTOR } else { 1 };
        self.has_busy_session = false;
        self.accounts.retain(|_, account| {
            let was_active = account.used_units > 0 || !account.waiters.is_empty();
            account.used_units = account.used_units.saturating_sub(TURN_UNITS);
            was_active
        });
        let can_refuse = class == Class::Request && self.waiter_count > self.round_units;
        let turn_start_count = if is_shared { SHARED_TURN_START_COUNT } else { TURN_UNITS };
        for _ in 0..self.turns.len() {
            let Some((session, _)) = self.turns.pop_front_if(|_| self.remaining_units > 0) else { return };
            let account = self.accounts.get_mut(&session).expect("a session with a turn has an account");
            let (previous_count, has_turn) = (account.waiters.len(), account.used_units < TURN_UNITS);
            while account.used_units < TURN_UNITS
                && self.remaining_units > 0
                && previous_count - account.waiters.len() < turn_start_count
                && let Some(waiter) = account.waiters.pop_front()
            {
                if waiter.sender.send(Ok(())).is_ok() {
                    self.remaining_units = self.remaining_units.saturating_sub(account.record_start());
                }
            }
            let is_expired = |waiter: &mut Waiter| can_refuse && has_turn && now - waiter.arrived_at > WAIT_TIMEOUT;
            while let Some(waiter) = account.waiters.pop_front_if(is_expired) {
                _ = waiter.sender.send(Err(Refusal::SessionBusy));
            }
            self.waiter_count -= previous_count - account.waiters.len();
            if !account.waiters.is_empty() {
                self.turns.push_back((session, now));
            }
        }
    }
}

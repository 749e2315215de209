//! The order of the waiting requests of one priority: round-robin between sessions, first in first out within one.
//!
//! A step's reads depend on each other. If each of them took a turn of a long queue, most steps would get some reads and none
//! all. So a session can be given extra turns, which precede all others.

use std::collections::VecDeque;
use std::time::Duration;

use quirelog_format::SessionUid;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

/// The reads of a wake that posts an invoice. More would let one session's backlog delay the others.
const EXTRA_TURN_COUNT: u32 = 16;

pub(super) struct Turn {
    pub uid: SessionUid,
    pub queued_at: Instant,
}

struct ExtraTurns {
    count: u32,
    expires_at: Instant,
}

/// A session is in `turns` exactly if it has waiters.
pub(super) struct FairQueue<T> {
    turns: VecDeque<Turn>,
    waiters: FxHashMap<SessionUid, VecDeque<T>>,
    extra_turns: FxHashMap<SessionUid, ExtraTurns>,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { turns: VecDeque::new(), waiters: FxHashMap::default(), extra_turns: FxHashMap::default() }
    }
}

impl<T> FairQueue<T> {
    pub fn push(&mut self, uid: SessionUid, waiter: T) {
        if !self.waiters.contains_key(&uid) {
            self.queue_turn(uid);
        }
        self.waiters.entry(uid).or_default().push_back(waiter);
    }

    pub fn peek(&self) -> Option<&T> {
        self.waiters.get(&self.turns.front()?.uid)?.front()
    }

    pub fn pop(&mut self) -> Option<(Turn, T)> {
        let turn = self.turns.pop_front()?;
        let waiters = self.waiters.get_mut(&turn.uid)?;
        let waiter = waiters.pop_front()?;
        if waiters.is_empty() {
            self.waiters.remove(&turn.uid);
        } else {
            self.queue_turn(turn.uid);
        }
        Some((turn, waiter))
    }

    /// The turns expire after `validity`.
    pub fn grant_extra_turns(&mut self, uid: SessionUid, validity: Duration) {
        let now = Instant::now();
        self.extra_turns.retain(|_, turns| turns.expires_at > now);
        self.extra_turns.insert(uid, ExtraTurns { count: EXTRA_TURN_COUNT, expires_at: now + validity });
        if self.waiters.contains_key(&uid) {
            self.turns.retain(|turn| turn.uid != uid);
            self.queue_turn(uid);
        }
    }

    fn queue_turn(&mut self, uid: SessionUid) {
        let turn = Turn { uid, queued_at: Instant::now() };
        match self.extra_turns.get_mut(&uid).filter(|turns| turns.count > 0 && turns.expires_at > turn.queued_at) {
            Some(turns) => {
                turns.count -= 1;
                self.turns.push_front(turn);
            }
            None => self.turns.push_back(turn),
        }
    }
}

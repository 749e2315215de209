//! Offloaded sessions that are open only for their timers.
//!
//! Such a session is idle again once its due work has ended, so it is closed then, and stays offloaded. Otherwise a month end
//! would keep every ledger in memory for a minute, copy it to the hot tier and to the backup, and later offload it again.
//! See journal/month-end-waste.md.

use std::sync::atomic::Ordering;

use super::Engine;
use super::background::MAX_IDLE_TIME;
use crate::session::Session;

impl Session {
    /// Whether anything but a wake-up has used it in this epoch, or it has outlasted the work of its wake-up.
    pub(super) fn is_marked_used(&self) -> bool {
        self.last_used_tick.load(Ordering::Relaxed) > 0
    }

    /// Whether it is to be closed after its due work, unless that schedules more soon.
    pub(super) fn is_open_only_for_timers(&self) -> bool {
        !self.is_marked_used() && self.pages().is_lightly_woken()
    }
}

impl Engine {
    /// Whether `session` is closed as soon as no task holds it. It would be closed as idle before its next wake time anyway.
    pub fn is_wake_finished(&self, session: &Session) -> bool {
        let idle_at_ms = || self.clock.now_ms() + MAX_IDLE_TIME.as_millis() as u64;
        session.is_open_only_for_timers() && session.summary().wake_at_ms.is_none_or(|time_ms| time_ms > idle_at_ms())
    }
}

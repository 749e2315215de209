//! Bounds the requests in flight to a process or session that is refusing some as `overloaded`.
//!
//! A refusal costs a serving process about a third of a step, so a large excess, which retries multiply, would leave it no
//! time for steps. journal/overload.md has the measurements.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quick_cache::sync::Cache;

const MAX_TARGET_COUNT: usize = 10_000;
const INITIAL_LIMIT: f64 = 256.0;
const MIN_LIMIT: f64 = 16.0;
/// Added for each accepted request, while a refusal subtracts 1. So it is also the ratio of refused to accepted requests.
const LIMIT_INCREMENT: f64 = 0.1;
/// Retries may fill only this share of a window. They are late already, so under lasting overload first attempts go first.
const RETRY_SHARE: f64 = 0.5;
/// The limit is removed this long after the last refusal.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);

/// Has a window for each target, a URL or a session, that has recently refused a request.
pub struct Throttle(Cache<String, Arc<Mutex<Window>>>);

struct Window {
    limit: f64,
    in_flight_count: u32,
    last_refused_at: Instant,
}

/// Counts one request as in flight.
pub struct Permit<'a> {
    throttle: &'a Throttle,
    target: &'a str,
    window: Option<Arc<Mutex<Window>>>,
}

impl Throttle {
    pub fn new() -> Self {
        Self(Cache::new(MAX_TARGET_COUNT))
    }

    /// Returns `None` if the window of `target` is full.
    pub fn acquire_permit<'a>(&'a self, target: &'a str, is_retry: bool) -> Option<Permit<'a>> {
        let window = self.0.get(target);
        if let Some(mut window) = window.as_ref().map(|window| window.lock()) {
            if window.last_refused_at.elapsed() > IDLE_TIMEOUT {
                self.0.remove(target);
            } else if f64::from(window.in_flight_count) >= window.limit * if is_retry { RETRY_SHARE } else { 1.0 } {
                return None;
            }
            window.in_flight_count += 1;
        }
        Some(Permit { throttle: self, target, window })
    }
}

impl Permit<'_> {
    pub fn record_reply(self, is_refusal: bool) {
        match self.window.as_ref().map(|window| window.lock()) {
            Some(mut window) if is_refusal => {
                window.limit = (window.limit.min(window.in_flight_count.into()) - 1.0).max(MIN_LIMIT);
                window.last_refused_at = Instant::now();
            }
            Some(mut window) => window.limit += LIMIT_INCREMENT,
            None if is_refusal && !self.throttle.0.contains_key(self.target) => {
                let window = Window { limit: INITIAL_LIMIT, in_flight_count: 0, last_refused_at: Instant::now() };
                self.throttle.0.insert(self.target.into(), Arc::new(Mutex::new(window)));
            }
            None => {}
        }
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        if let Some(window) = &self.window {
            window.lock().in_flight_count -= 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retries_leave_half_of_a_window_to_first_attempts() {
        let throttle = Throttle::new();
        throttle.acquire_permit("a", false).unwrap().record_reply(true);
        let permits = [true, false]
            .map(|is_retry| Vec::from_iter((0..300).map_while(|_| throttle.acquire_permit("a", is_retry))));
        assert_eq!(permits.each_ref().map(Vec::len), [128, 128]);
    }
}

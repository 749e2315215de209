//! Exponential backoff with jitter, for retries and for probes of a process that does not reply.

use std::time::Duration;

pub(crate) struct Backoff {
    delay: Duration,
    max_delay: Duration,
}

impl Backoff {
    pub fn new(initial_delay: Duration, max_delay: Duration) -> Self {
        Self { delay: initial_delay, max_delay }
    }

    /// The result is at least `min_delay`. Without jitter, requests that were refused together would return together.
    pub fn take_delay(&mut self, min_delay: Duration) -> Duration {
        let delay = self.delay.max(min_delay).mul_f64(rand::random_range(1.0..2.0));
        self.delay = (self.delay * 2).min(self.max_delay);
        delay
    }
}

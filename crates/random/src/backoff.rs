//! The delays between the attempts of an operation.

use std::time::Duration;

/// Doubles its delay after each attempt, up to a maximum. Each delay is shortened by up to half at random, so that
/// callers that failed together do not retry together.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    next_delay: Duration,
    max_delay: Duration,
}

impl Backoff {
    pub const fn new(first_delay: Duration, max_delay: Duration) -> Self {
        Self { next_delay: first_delay, max_delay }
    }

    pub fn draw_delay(&mut self) -> Duration {
        let delay = self.next_delay.min(self.max_delay);
        self.next_delay = delay.saturating_mul(2);
        delay.mul_f64(1.0 - crate::draw_value::<f64>() / 2.0)
    }

    /// Whether the delay has stopped growing, which means that the failure is lasting.
    pub fn is_at_maximum(&self) -> bool {
        self.next_delay >= self.max_delay
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delays_double_up_to_the_maximum_with_jitter() {
        let mut backoff = Backoff::new(Duration::from_millis(100), Duration::from_millis(500));
        for limit_ms in [100, 200, 400, 500, 500] {
            assert_eq!(backoff.is_at_maximum(), limit_ms == 500);
            assert!((limit_ms / 2..=limit_ms).contains(&backoff.draw_delay().as_millis()));
        }
        assert_ne!(backoff.draw_delay(), backoff.draw_delay());
    }
}

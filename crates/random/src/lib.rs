//! Random ids, jitter and backoff. They come from the operating system's entropy unless a simulation has
//! seeded the thread. Secrets must not come from here.

mod backoff;

use std::cell::RefCell;

pub use backoff::Backoff;
use rand::distr::{Distribution, StandardUniform};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use uuid::{Builder, Uuid};

thread_local! {
    static SEEDED_GENERATOR: RefCell<Option<StdRng>> = const { RefCell::new(None) };
}

/// Makes this thread's values a function of `seed`. `None` restores the default.
pub fn set_thread_seed(seed: Option<u64>) {
    SEEDED_GENERATOR.set(seed.map(StdRng::seed_from_u64));
}

/// A uniformly distributed value. A float is at least 0 and less than 1.
pub fn draw_value<T>() -> T
where
    StandardUniform: Distribution<T>,
{
    SEEDED_GENERATOR.with_borrow_mut(|generator| generator.as_mut().map_or_else(rand::random, StdRng::random))
}

/// An integer from 0 to `max`, inclusive.
pub fn draw_up_to(max: u64) -> u64 {
    ((u128::from(draw_value::<u64>()) * (u128::from(max) + 1)) >> u64::BITS) as u64
}

/// A version 4 UUID.
pub fn draw_uuid() -> Uuid {
    Builder::from_random_bytes(draw_value()).into_uuid()
}

/// A version 7 UUID for the Unix time `time_ms`.
pub fn draw_time_ordered_uuid(time_ms: u64) -> Uuid {
    Builder::from_unix_timestamp_millis(time_ms, &draw_value()).into_uuid()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_repeat_only_under_a_seed() {
        let draw_with_seed = |seed| {
            set_thread_seed(seed);
            draw_uuid()
        };
        assert_eq!(draw_with_seed(Some(1)), draw_with_seed(Some(1)));
        assert_ne!(draw_with_seed(Some(1)), draw_with_seed(Some(2)));
        assert_ne!(draw_with_seed(None), draw_with_seed(None));
    }

    #[test]
    fn bounded_draw_reaches_both_bounds_and_nothing_else() {
        set_thread_seed(Some(1));
        let values: std::collections::BTreeSet<_> = (0..100).map(|_| draw_up_to(2)).collect();
        assert_eq!(values, [0, 1, 2].into());
    }
}

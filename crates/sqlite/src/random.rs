//! The source of SQL's `random()` and `randomblob()`.

use std::cell::{Cell, RefCell};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

pub type RandomSeed = [u8; 32];

/// Uses the calling thread's generator, unless it has a seed.
#[derive(Default)]
pub(crate) struct RandomSource {
    seed: Cell<Option<RandomSeed>>,
    /// Created on first use, since most statements draw no value.
    generator: RefCell<Option<Box<StdRng>>>,
}

impl RandomSource {
    pub fn set_seed(&self, seed: Option<RandomSeed>) {
        self.seed.set(seed);
        self.generator.take();
    }

    /// Since the seed was set.
    pub fn has_drawn_from_seed(&self) -> bool {
        self.generator.borrow().is_some()
    }

    pub fn fill_bytes(&self, bytes: &mut [u8]) {
        let Some(seed) = self.seed.get() else { return rand::fill(bytes) };
        self.generator.borrow_mut().get_or_insert_with(|| Box::new(StdRng::from_seed(seed))).fill_bytes(bytes);
    }
}

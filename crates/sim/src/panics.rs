//! Turns every panic on a simulation's thread into a violation, including one that tokio catches in a task.

use std::cell::RefCell;
use std::panic::{self, AssertUnwindSafe};
use std::sync::{Arc, Once};

use crate::Check;
use crate::environment::World;

thread_local! {
    static CURRENT_WORLD: RefCell<Option<Arc<World>>> = const { RefCell::new(None) };
}

pub fn record_panics(world: &Arc<World>, simulation: impl FnOnce()) {
    static HOOK_INSTALLATION: Once = Once::new();
    HOOK_INSTALLATION.call_once(|| {
        let previous_hook = panic::take_hook();
        panic::set_hook(Box::new(move |info| match CURRENT_WORLD.with_borrow(Clone::clone) {
            Some(world) => world.record_violation(Check::NoCrash, info.to_string()),
            None => previous_hook(info),
        }));
    });
    CURRENT_WORLD.set(Some(world.clone()));
    // The hook has already recorded the error.
    drop(panic::catch_unwind(AssertUnwindSafe(simulation)));
    CURRENT_WORLD.set(None);
}

//! Turns every panic on a simulation's thread into a violation, including one that tokio catches in a task.

use std::cell::{Cell, RefCell};
use std::panic::{self, AssertUnwindSafe};
use std::sync::{Arc, Once};

use crate::Check;
use crate::environment::World;

const SHUTDOWN_MESSAGE: &str = "context was found, but it is being shutdown";

thread_local! {
    static IS_AFTER_SHUTDOWN: Cell<bool> = const { Cell::new(false) };
    static CURRENT_WORLD: RefCell<Option<Arc<World>>> = const { RefCell::new(None) };
}

/// Runs `work` of a process that is exiting. Tokio's timers panic then, which ends `work` without a result.
pub fn tolerate_shutdown_panic(work: impl FnOnce()) {
    IS_AFTER_SHUTDOWN.set(true);
    drop(panic::catch_unwind(AssertUnwindSafe(work)));
    IS_AFTER_SHUTDOWN.set(false);
}

pub fn record_panics(world: &Arc<World>, simulation: impl FnOnce()) {
    static HOOK_INSTALLATION: Once = Once::new();
    HOOK_INSTALLATION.call_once(|| {
        let previous_hook = panic::take_hook();
        panic::set_hook(Box::new(move |info| match CURRENT_WORLD.with_borrow(Clone::clone) {
            Some(_)
                if IS_AFTER_SHUTDOWN.get()
                    && info.payload_as_str().is_some_and(|text| text.contains(SHUTDOWN_MESSAGE)) => {}
            Some(world) => world.record_violation(Check::NoCrash, info.to_string()),
            None => previous_hook(info),
        }));
    });
    CURRENT_WORLD.set(Some(world.clone()));
    // The hook has already recorded the error.
    drop(panic::catch_unwind(AssertUnwindSafe(simulation)));
    CURRENT_WORLD.set(None);
}

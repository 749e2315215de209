//! Notices the random bytes that workflow code draws from the operating system, as `Uuid::new_v4` does.
//!
//! Their hash is the `argument_hash` of each later step with a closure, which may have captured them. A replay draws other
//! bytes, and so pauses. The linker prefers this module's `getrandom` to the C library's. See journal/closures-and-replay.md.

use std::cell::Cell;
use std::hash::RandomState;

use quirelog_workflow_protocol::ArgumentHash;
use tracing::dispatcher;
use tracing::subscriber::NoSubscriber;

/// What the code of one run has drawn so far.
#[derive(Clone, Copy, Default)]
pub struct RandomDraws {
    /// `None` before the first draw.
    pub hash: Option<u64>,
    /// Whether to omit what a tracing subscriber draws for a new span or an event.
    pub excludes_subscriber: bool,
}

thread_local! {
    /// It has no destructor and no lazy initialization, so a signal handler may read it.
    static DRAWS: Cell<Option<RandomDraws>> = const { Cell::new(None) };
}

/// Adds what `code` draws to `draws`, unless that is `None`.
pub fn run_with_draws<T>(draws: &mut Option<RandomDraws>, code: impl FnOnce() -> T) -> T {
    struct RestoreGuard<'a> {
        draws: &'a mut Option<RandomDraws>,
        outer_draws: Option<RandomDraws>,
    }
    impl Drop for RestoreGuard<'_> {
        fn drop(&mut self) {
            *self.draws = DRAWS.replace(self.outer_draws);
        }
    }
    // The first `HashMap` of a thread draws that thread's keys.
    std::hint::black_box(RandomState::new());
    // With a scoped dispatcher, `tracing` hides the subscriber from its own callbacks, which is how a draw recognizes them.
    let _dispatcher_guard = draws.as_mut().filter(|draws| draws.excludes_subscriber).and_then(|draws| {
        draws.excludes_subscriber = is_subscriber_visible();
        draws.excludes_subscriber.then(|| dispatcher::set_default(&dispatcher::get_default(Clone::clone)))
    });
    let _guard = RestoreGuard { outer_draws: DRAWS.replace(*draws), draws };
    code()
}

fn is_subscriber_visible() -> bool {
    dispatcher::get_default(|dispatch| !dispatch.is::<NoSubscriber>())
}

/// An execution without a draw conflicts with none, so a generator that is seeded already pauses no replay.
pub fn hash_draws() -> Option<ArgumentHash> {
    Some(ArgumentHash { values: DRAWS.get()?.hash? as u32, names: ArgumentHash::RANDOM_DRAWS })
}

#[cfg(all(target_os = "linux", target_pointer_width = "64"))]
#[allow(unsafe_code)]
mod interposer {
    use libc::{c_uint, c_void, size_t, ssize_t};
    use tracing::dispatcher::get_default;
    use xxhash_rust::xxh3::xxh3_64_with_seed;

    use super::{DRAWS, RandomDraws};

    /// Requires a scoped dispatcher. Every nested `get_default` then gets the same static, so the two calls agree only if
    /// the outer one is nested too. A `NoSubscriber` that the workflow has scoped has another address.
    fn is_in_subscriber_callback() -> bool {
        get_default(|outer| get_default(|inner| std::ptr::eq(outer, inner)))
    }

    /// # Safety
    ///
    /// `buffer` must be valid for a write of `size_bytes`, as the C function requires.
    #[unsafe(no_mangle)]
    unsafe extern "C" fn getrandom(buffer: *mut c_void, size_bytes: size_t, flags: c_uint) -> ssize_t {
        // SAFETY: the caller's contract.
        let written_bytes = unsafe { libc::syscall(libc::SYS_getrandom, buffer, size_bytes, flags) } as ssize_t;
        if let Some(RandomDraws { hash, excludes_subscriber }) = DRAWS.get()
            && written_bytes > 0
            && !(excludes_subscriber && is_in_subscriber_callback())
        {
            // SAFETY: the kernel has written that many bytes.
            let bytes = unsafe { std::slice::from_raw_parts(buffer.cast(), written_bytes as usize) };
            DRAWS.set(Some(RandomDraws {
                hash: Some(xxh3_64_with_seed(bytes, hash.unwrap_or(0))),
                excludes_subscriber,
            }));
        }
        written_bytes
    }
}

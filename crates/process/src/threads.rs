//! Ends threads without `pthread_detach`, which can crash in glibc if its thread exits meanwhile.
//!
//! See journal/bug-crash-at-exit.md.

use std::mem::{ManuallyDrop, forget};
use std::thread::Builder;

/// Calls `join_threads` on a new thread, whose handle is leaked. If no thread can start, `join_threads` is leaked instead.
pub fn join_in_background(join_threads: impl FnOnce() + Send + 'static) {
    let join_threads = ManuallyDrop::new(join_threads);
    forget(Builder::new().name("join".to_owned()).spawn(move || ManuallyDrop::into_inner(join_threads)()));
}

//! Makes a full disk a stalled one, which the replicas already handle: a write waits for space instead of ending the node.

use std::cell::OnceCell;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use metrics::gauge;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

thread_local! {
    static IS_STOPPING: OnceCell<Arc<AtomicBool>> = const { OnceCell::new() };
}

/// Lets the writes of this thread wait until `is_stopping` is set. On any other thread, as during a start, they fail.
pub fn allow_waits_for_space(is_stopping: Arc<AtomicBool>) {
    IS_STOPPING.with(|cell| _ = cell.set(is_stopping));
}

/// Repeats `write` for as long as the disk is full. It must be idempotent, and must not repeat an fsync of the same
/// descriptor: the second could succeed without the data.
pub(super) fn wait_for_space<T>(mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let must_wait = |result: &io::Result<T>| {
        result.as_ref().is_err_and(|error| matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
            && IS_STOPPING.with(|cell| cell.get().is_some_and(|is_stopping| !is_stopping.load(Ordering::Relaxed)))
    };
    let mut result = write();
    if must_wait(&result) {
        tracing::error!("the disk is full: a write waits for space, and the other nodes commit without this one");
        let waiting_writes = gauge!("quirelog_store_writes_waiting_for_space");
        waiting_writes.increment(1);
        while must_wait(&result) {
            std::thread::sleep(RETRY_INTERVAL);
            result = write();
        }
        waiting_writes.decrement(1);
    }
    result
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn write_is_repeated_only_while_the_disk_is_full_and_the_node_runs() {
        let is_stopping = Arc::<AtomicBool>::default();
        // Returns the number of attempts, and whether the last succeeded.
        let run_write = |error_kind: ErrorKind, stops_at_second_attempt: bool| {
            let mut attempt_count = 0;
            let result = wait_for_space(|| {
                attempt_count += 1;
                is_stopping.store(stops_at_second_attempt && attempt_count == 2, Ordering::Relaxed);
                if attempt_count < 3 { Err(error_kind.into()) } else { Ok(()) }
            });
            (attempt_count, result.is_ok())
        };
        assert_eq!(run_write(ErrorKind::StorageFull, false), (1, false));
        allow_waits_for_space(is_stopping.clone());
        assert_eq!(run_write(ErrorKind::StorageFull, false), (3, true));
        assert_eq!(run_write(ErrorKind::Other, false), (1, false));
        assert_eq!(run_write(ErrorKind::StorageFull, true), (2, false));
    }
}

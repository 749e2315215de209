//! Finds a future that a branch awaits beside its step, such as the timer of `tokio::time::timeout`.
//!
//! A pending future must retain the waker of its latest poll. A poll without a result reaches only the futures that the branch
//! awaits now. So after such a poll with a new waker, each clone of that waker belongs to one source of wake-ups. A step, a
//! combinator and an adapter with its own waker retain one, and a held step or an idle stream is not polled and retains none.

use std::panic::resume_unwind;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use tokio::runtime::Handle;
use tokio::task::coop::poll_proceed;

use crate::branch_tree::SharedTree;

struct ProbeWaker(Waker);

impl Wake for ProbeWaker {
    fn wake(self: Arc<Self>) {
        self.0.wake_by_ref();
    }
}

/// Calls `poll_branch`, which polls the current branch of `tree`. If that is pending, it reports a violation unless the
/// branch awaits one step or combinator and nothing else.
pub fn poll_and_check_branch<T>(
    tree: &SharedTree,
    context: &mut Context<'_>,
    mut poll_branch: impl FnMut(&mut Context<'_>) -> Poll<T>,
) -> Poll<T> {
    if let Poll::Ready(output) = poll_branch(context) {
        return Poll::Ready(output);
    }
    let awaited_node = {
        let mut tree = tree.lock();
        tree.check_pending_branch();
        tree.find_node_to_probe()
    };
    let Some(awaited_node) = awaited_node else { return Poll::Pending };
    let probe = Arc::new(ProbeWaker(context.waker().clone()));
    let probe_waker = Waker::from(probe.clone());
    let poll = poll_branch(&mut Context::from_waker(&probe_waker));
    if poll.is_pending() {
        let (mut tree, clone_count) = (tree.lock(), Arc::strong_count(&probe) - 2);
        tree.check_pending_branch();
        // If the branch has advanced, a future that it no longer awaits may retain a clone.
        if tree.find_node_to_probe() == Some(awaited_node) {
            match clone_count {
                0 | 1 => tree.check_adapter(awaited_node, &probe_waker, context.waker()),
                _ => tree.report_foreign_future(awaited_node),
            }
        }
    }
    poll
}

/// Calls `poll` with tokio's cooperative budget exhausted. Each of tokio's timers, channels and sockets that it reaches then wakes
/// its caller at once, which reveals one inside an adapter with its own waker. That takes another thread, because a scheduler
/// would postpone the wake-up. Returns `None` if there is no runtime or no thread.
pub fn run_without_budget<T: Send>(poll: impl FnOnce() -> T + Send) -> Option<T> {
    let runtime = Handle::try_current().ok()?;
    let run = async {
        while let Poll::Ready(progress) = poll_proceed(&mut Context::from_waker(Waker::noop())) {
            progress.made_progress();
        }
        poll()
    };
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().spawn_scoped(scope, || runtime.block_on(run)).ok()?;
        Some(thread.join().unwrap_or_else(|payload| resume_unwind(payload)))
    })
}

//! Finds a future that a branch awaits beside its step, such as the timer of `tokio::time::timeout`.
//!
//! A pending future must retain the waker of its latest poll. A poll without a result reaches only the futures that the branch
//! awaits now. So after such a poll with a new waker, each clone of that waker belongs to one source of wake-ups. A step, a
//! combinator and an adapter with its own waker retain one, and a held step or an idle stream is not polled and retains none.

use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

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
    let poll = poll_branch(&mut Context::from_waker(&probe.clone().into()));
    if poll.is_pending() {
        let (mut tree, clone_count) = (tree.lock(), Arc::strong_count(&probe) - 1);
        tree.check_pending_branch();
        // If the branch has advanced, a future that it no longer awaits may retain a clone.
        if clone_count > 1 && tree.find_node_to_probe() == Some(awaited_node) {
            tree.report_foreign_future(awaited_node);
        }
    }
    poll
}

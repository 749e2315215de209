//! The futures of one combinator, each of which runs as a branch.
//!
//! A poll reaches only the branches that have been woken, by ascending index, so a result costs the same however wide the
//! combinator is. Outside a workflow's code, as in the closure of a `run` step, the futures are polled in the same way
//! but are no branches.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use futures::FutureExt;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use quirelog_faults::{Defect, has_defect};

use crate::branch_tree::{BranchId, NodeId, SharedTree, get_current_tree};
use crate::version_1::{self, PollOrder};
use crate::waker_probe::poll_and_check_branch;

/// `Ready` with the value with which the combinator broke off, or with `None` once all futures have ended.
pub type SetPoll<B> = Poll<Option<B>>;

pub struct BranchSet<F> {
    name: &'static str,
    /// It is dropped before the futures, so that their steps are suspended when they are dropped.
    combinator: Option<Combinator>,
    state: State<F>,
}

enum State<F> {
    Unpolled { futures: Vec<F>, limit: usize, version_1_order: Option<PollOrder> },
    Running(Scheduler<F>),
    RunningVersion1(version_1::Scheduler<F>),
    Finished,
}

struct Combinator {
    tree: SharedTree,
    node: NodeId,
}

impl Drop for Combinator {
    fn drop(&mut self) {
        self.tree.lock().remove_node(self.node, false);
    }
}

impl<F: Future + Unpin> BranchSet<F> {
    /// At most `limit` futures are in progress. `version_1_order` is that of the combinator of `futures` that this replaces.
    pub fn new(name: &'static str, futures: Vec<F>, limit: usize, version_1_order: Option<PollOrder>) -> Self {
        Self { name, combinator: None, state: State::Unpolled { futures, limit, version_1_order } }
    }

    /// Passes the index and the output of each future that ends to `handle_output`. If that breaks, the others are dropped.
    pub fn poll_branches<B>(
        &mut self,
        context: &mut Context<'_>,
        handle_output: impl FnMut((usize, F::Output)) -> ControlFlow<B>,
    ) -> SetPoll<B> {
        if let State::Unpolled { futures, limit, version_1_order } = &mut self.state {
            self.combinator = get_current_tree().map(|tree| {
                let node = tree.lock().create_combinator(self.name);
                Combinator { tree, node }
            });
            let branches = futures.drain(..).enumerate().map(|(index, future)| {
                let parent = self.combinator.as_ref().map(|combinator| (combinator.tree.clone(), combinator.node));
                Branch { index, future, parent, id: None }
            });
            let is_version_1 = self.combinator.as_ref().is_some_and(|combinator| combinator.tree.lock().is_version_1);
            self.state = match version_1_order.filter(|_| is_version_1) {
                Some(order) => State::RunningVersion1(version_1::Scheduler::new(order, branches)),
                None => State::Running(Scheduler::new(branches.collect(), *limit)),
            };
        }
        if let Some(Combinator { tree, node }) = &self.combinator {
            tree.lock().await_node(*node, context.waker());
        }
        let output = std::task::ready!(match &mut self.state {
            State::Running(scheduler) => scheduler.poll_branches(context, handle_output),
            State::RunningVersion1(scheduler) => scheduler.poll_branches(context, handle_output),
            State::Unpolled { .. } | State::Finished => panic!("`{}` was polled after its end", self.name),
        });
        if let Some(combinator) = self.combinator.take() {
            combinator.tree.lock().remove_node(combinator.node, true);
        }
        self.state = State::Finished;
        Poll::Ready(output)
    }
}

/// Makes its branch the current one while `future` is polled.
pub struct Branch<F> {
    index: usize,
    future: F,
    /// `None` outside a workflow's code.
    parent: Option<(SharedTree, NodeId)>,
    /// `None` before the first poll.
    id: Option<BranchId>,
}

impl<F: Future + Unpin> Future for Branch<F> {
    type Output = (usize, F::Output);

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let Self { index, future, parent, id } = self.get_mut();
        let mut poll_future = |context: &mut Context<'_>| future.poll_unpin(context).map(|output| (*index, output));
        let Some((tree, combinator)) = parent else { return poll_future(context) };
        let parent_branch = {
            let mut tree = tree.lock();
            let id = *id.get_or_insert_with(|| tree.open_branch(*combinator, *index));
            tree.enter_branch(id)
        };
        let poll = poll_and_check_branch(tree, context, poll_future);
        let mut tree = tree.lock();
        if poll.is_ready() {
            tree.finish_branch(*combinator);
        }
        tree.enter_branch(parent_branch);
        poll
    }
}

struct Scheduler<F> {
    unstarted_branches: std::vec::IntoIter<Branch<F>>,
    running_branches: BTreeMap<usize, (Branch<F>, Waker)>,
    limit: usize,
    woken_branches: Arc<WokenBranches>,
}

#[derive(Default)]
struct WokenBranches {
    indexes: Mutex<BTreeSet<usize>>,
    parent_waker: AtomicWaker,
}

struct BranchWaker {
    woken_branches: Arc<WokenBranches>,
    index: usize,
}

impl Wake for BranchWaker {
    fn wake(self: Arc<Self>) {
        self.woken_branches.indexes.lock().insert(self.index);
        self.woken_branches.parent_waker.wake();
    }
}

impl<F: Future + Unpin> Scheduler<F> {
    fn new(branches: Vec<Branch<F>>, limit: usize) -> Self {
        let (running_branches, woken_branches) = Default::default();
        Self { unstarted_branches: branches.into_iter(), running_branches, limit, woken_branches }
    }

    fn poll_branches<B>(
        &mut self,
        context: &mut Context<'_>,
        mut handle_output: impl FnMut((usize, F::Output)) -> ControlFlow<B>,
    ) -> SetPoll<B> {
        self.woken_branches.parent_waker.register(context.waker());
        let mut woken_indexes = std::mem::take(&mut *self.woken_branches.indexes.lock());
        while let Some(index) = woken_indexes.pop_first().or_else(|| self.start_next_branch()) {
            let Some((branch, waker)) = self.running_branches.get_mut(&index) else { continue };
            let Poll::Ready(output) = branch.poll_unpin(&mut Context::from_waker(waker)) else { continue };
            self.running_branches.remove(&index);
            if let ControlFlow::Break(value) = handle_output(output) {
                return Poll::Ready(Some(value));
            }
        }
        if self.running_branches.is_empty() { Poll::Ready(None) } else { Poll::Pending }
    }

    /// Returns its index, unless the limit has been reached or no branch is left.
    fn start_next_branch(&mut self) -> Option<usize> {
        if self.running_branches.len() >= self.limit {
            return None;
        }
        let is_reversed = has_defect(Defect::RandomBranchOrder) && quirelog_random::draw_value();
        let branch = if is_reversed { self.unstarted_branches.next_back() } else { self.unstarted_branches.next() }?;
        let index = branch.index;
        let waker = Arc::new(BranchWaker { woken_branches: self.woken_branches.clone(), index });
        self.running_branches.insert(index, (branch, waker.into()));
        Some(index)
    }
}

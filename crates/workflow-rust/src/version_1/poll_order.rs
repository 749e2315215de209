//! Polls the branches of a combinator as the combinators of `futures` 0.3 did when they wrote a journal of version 1.
//! Occurrences are counted across all branches there, so another order would exchange steps of one name.

use std::ops::ControlFlow;
use std::task::{Context, Poll, ready};

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use crate::branch_set::{Branch, SetPoll};

/// Above this many futures, `join_all` polls them through a `FuturesUnordered`.
const MAX_NARROW_JOIN_WIDTH: usize = 30;

#[derive(Clone, Copy)]
pub enum PollOrder {
    EveryBranch,
    ByWakeUp,
}

impl PollOrder {
    /// `max_width` is the upper bound of the iterator's `size_hint`.
    pub fn for_join_all(max_width: Option<usize>) -> Self {
        if max_width.is_some_and(|width| width <= MAX_NARROW_JOIN_WIDTH) { Self::EveryBranch } else { Self::ByWakeUp }
    }
}

pub enum Scheduler<F> {
    /// A branch is `None` once it has ended.
    EveryBranch(Vec<Option<Branch<F>>>),
    ByWakeUp(FuturesUnordered<Branch<F>>),
}

impl<F: Future + Unpin> Scheduler<F> {
    pub fn new(order: PollOrder, branches: impl Iterator<Item = Branch<F>>) -> Self {
        match order {
            PollOrder::EveryBranch => Self::EveryBranch(branches.map(Some).collect()),
            PollOrder::ByWakeUp => Self::ByWakeUp(branches.collect()),
        }
    }

    pub fn poll_branches<B>(
        &mut self,
        context: &mut Context<'_>,
        mut handle_output: impl FnMut((usize, F::Output)) -> ControlFlow<B>,
    ) -> SetPoll<B> {
        match self {
            Self::EveryBranch(branches) => {
                for branch in branches.iter_mut() {
                    let Some(Poll::Ready(output)) = branch.as_mut().map(|branch| branch.poll_unpin(context)) else {
                        continue;
                    };
                    *branch = None;
                    if let ControlFlow::Break(value) = handle_output(output) {
                        return Poll::Ready(Some(value));
                    }
                }
                if branches.iter().all(Option::is_none) { Poll::Ready(None) } else { Poll::Pending }
            }
            Self::ByWakeUp(branches) => {
                while let Some(output) = ready!(branches.poll_next_unpin(context)) {
                    if let ControlFlow::Break(value) = handle_output(output) {
                        return Poll::Ready(Some(value));
                    }
                }
                Poll::Ready(None)
            }
        }
    }
}

//! The only ways to make steps concurrent. Each future becomes a branch, whose steps are counted apart from all others.

use std::convert::Infallible;
use std::ops::ControlFlow::{self, Break, Continue};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures::FutureExt;

use crate::branch_set::BranchSet;
use crate::version_1::PollOrder;

/// The result of [`race`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Winner<A, B> {
    /// The first argument finished first.
    First(A),
    /// The second argument finished first.
    Second(B),
}

/// Runs two futures until both have finished.
pub fn join<A: Future, B: Future>(first: A, second: B) -> Join<A, B> {
    Join { branches: create_pair("join", first, second), outputs: (None, None) }
}

/// Like [`join`], but the first error ends it. The other future is then dropped, as the loser of a [`race`] is.
pub fn try_join<A, B, T, U, E>(first: A, second: B) -> TryJoin<A, B>
where
    A: Future<Output = Result<T, E>>,
    B: Future<Output = Result<U, E>>,
{
    TryJoin(Join { branches: create_pair("try_join", first, second), outputs: (None, None) })
}

/// Runs `futures` until all have finished, and returns their outputs in the same order.
pub fn join_all<I: IntoIterator<Item: Future>>(futures: I) -> JoinAll<I::Item> {
    let futures = futures.into_iter();
    let order = PollOrder::for_join_all(futures.size_hint().1);
    JoinAll::new("join_all", futures, usize::MAX, Some(order))
}

/// Like [`join_all`], but the first error ends it. The other futures are then dropped, as the loser of a [`race`] is.
pub fn try_join_all<I, T, E>(futures: I) -> TryJoinAll<I::Item>
where
    I: IntoIterator<Item: Future<Output = Result<T, E>>>,
{
    let futures = futures.into_iter();
    let order = PollOrder::for_join_all(futures.size_hint().1);
    TryJoinAll(JoinAll::new("try_join_all", futures, usize::MAX, Some(order)))
}

/// Runs the future that `map` returns for each of `items`, at most `limit` at a time, and returns their outputs in the
/// order of `items`. `map` is called for all items at once.
///
/// # Panics
///
/// If `limit` is 0.
pub fn map_concurrent<I: IntoIterator, F: Future>(items: I, limit: usize, map: impl FnMut(I::Item) -> F) -> JoinAll<F> {
    JoinAll::new("map_concurrent", items.into_iter().map(map), limit, None)
}

/// Like [`map_concurrent`], but the first error ends it. The futures in progress are then dropped, and no other begins.
pub fn try_map_concurrent<I, F, T, E>(items: I, limit: usize, map: impl FnMut(I::Item) -> F) -> TryJoinAll<F>
where
    I: IntoIterator,
    F: Future<Output = Result<T, E>>,
{
    TryJoinAll(JoinAll::new("try_map_concurrent", items.into_iter().map(map), limit, None))
}

/// Runs two futures until one finishes, and drops the other.
///
/// A step that loses leaves no result: its transaction does not run and its signal stays buffered. An external call
/// that had started is abandoned, and may have taken effect. Pass `&mut future` to keep the loser: it is suspended until it
/// is awaited or raced again.
pub fn race<A: Future, B: Future>(first: A, second: B) -> Race<A, B> {
    Race(create_pair("race", first, second))
}

/// Like [`race`], for any number of `futures`. Returns the index and the output of the winner.
///
/// # Panics
///
/// If `futures` is empty.
pub fn race_all<I: IntoIterator<Item: Future>>(futures: I) -> RaceAll<I::Item> {
    let futures = Vec::from_iter(futures.into_iter().map(Box::pin));
    assert!(!futures.is_empty(), "`race_all` needs at least one future");
    RaceAll(BranchSet::new("race_all", futures, usize::MAX, Some(PollOrder::EveryBranch)))
}

/// The future of [`join`].
#[must_use = "no step begins before it is awaited"]
pub struct Join<A: Future, B: Future> {
    branches: BranchSet<PairItem<A, B>>,
    outputs: (Option<A::Output>, Option<B::Output>),
}

/// The future of [`try_join`].
#[must_use = "no step begins before it is awaited"]
pub struct TryJoin<A: Future, B: Future>(Join<A, B>);

/// The future of [`join_all`] and [`map_concurrent`].
#[must_use = "no step begins before it is awaited"]
pub struct JoinAll<F: Future> {
    branches: BranchSet<Pin<Box<F>>>,
    outputs: Vec<Option<F::Output>>,
}

/// The future of [`try_join_all`] and [`try_map_concurrent`].
#[must_use = "no step begins before it is awaited"]
pub struct TryJoinAll<F: Future>(JoinAll<F>);

/// The future of [`race`].
#[must_use = "no step begins before it is awaited"]
pub struct Race<A, B>(BranchSet<PairItem<A, B>>);

/// The future of [`race_all`].
#[must_use = "no step begins before it is awaited"]
pub struct RaceAll<F>(BranchSet<Pin<Box<F>>>);

// The futures are boxed, and outputs are never pinned.
impl<A: Future, B: Future> Unpin for Join<A, B> {}
impl<F: Future> Unpin for JoinAll<F> {}
impl<A, B> Unpin for Race<A, B> {}
impl<F> Unpin for RaceAll<F> {}

type PairOutputs<A, B> = (<A as Future>::Output, <B as Future>::Output);

enum PairItem<A, B> {
    First(Pin<Box<A>>),
    Second(Pin<Box<B>>),
}

fn create_pair<A: Future, B: Future>(name: &'static str, first: A, second: B) -> BranchSet<PairItem<A, B>> {
    let futures = vec![PairItem::First(Box::pin(first)), PairItem::Second(Box::pin(second))];
    BranchSet::new(name, futures, usize::MAX, Some(PollOrder::EveryBranch))
}

impl<A: Future, B: Future> Future for PairItem<A, B> {
    type Output = Winner<A::Output, B::Output>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        match self.get_mut() {
            Self::First(future) => future.poll_unpin(context).map(Winner::First),
            Self::Second(future) => future.poll_unpin(context).map(Winner::Second),
        }
    }
}

impl<A: Future, B: Future> Join<A, B> {
    /// Ends early if `check_output` breaks.
    fn poll_outputs<E>(
        &mut self,
        context: &mut Context<'_>,
        check_output: impl Fn(Winner<A::Output, B::Output>) -> ControlFlow<E, Winner<A::Output, B::Output>>,
    ) -> Poll<Result<PairOutputs<A, B>, E>> {
        let error = ready!(self.branches.poll_branches(context, |(_, output)| {
            match check_output(output)? {
                Winner::First(output) => self.outputs.0 = Some(output),
                Winner::Second(output) => self.outputs.1 = Some(output),
            }
            Continue(())
        }));
        let (first, second) = std::mem::take(&mut self.outputs);
        Poll::Ready(error.map_or_else(|| Ok(first.zip(second).expect("both branches have ended")), Err))
    }
}

impl<A: Future, B: Future> Future for Join<A, B> {
    type Output = (A::Output, B::Output);

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let Ok(outputs) = ready!(self.get_mut().poll_outputs::<Infallible>(context, Continue));
        Poll::Ready(outputs)
    }
}

impl<A, B, T, U, E> Future for TryJoin<A, B>
where
    A: Future<Output = Result<T, E>>,
    B: Future<Output = Result<U, E>>,
{
    type Output = Result<(T, U), E>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let outputs = ready!(self.get_mut().0.poll_outputs(context, |output| match output {
            Winner::First(Err(error)) | Winner::Second(Err(error)) => Break(error),
            output => Continue(output),
        }));
        Poll::Ready(outputs.and_then(|(first, second)| Ok((first?, second?))))
    }
}

impl<F: Future> JoinAll<F> {
    fn new(name: &'static str, futures: impl Iterator<Item = F>, limit: usize, order: Option<PollOrder>) -> Self {
        assert!(limit > 0, "the limit of `{name}` must be at least 1");
        let futures = Vec::from_iter(futures.map(Box::pin));
        let outputs = futures.iter().map(|_| None).collect();
        Self { branches: BranchSet::new(name, futures, limit, order), outputs }
    }

    /// Ends early if `check_output` breaks.
    fn poll_outputs<E>(
        &mut self,
        context: &mut Context<'_>,
        check_output: impl Fn(F::Output) -> ControlFlow<E, F::Output>,
    ) -> Poll<Result<Vec<F::Output>, E>> {
        let error = ready!(self.branches.poll_branches(context, |(index, output)| {
            self.outputs[index] = Some(check_output(output)?);
            Continue(())
        }));
        let outputs = std::mem::take(&mut self.outputs).into_iter().flatten();
        Poll::Ready(error.map_or_else(|| Ok(outputs.collect()), Err))
    }
}

impl<F: Future> Future for JoinAll<F> {
    type Output = Vec<F::Output>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let Ok(outputs) = ready!(self.get_mut().poll_outputs::<Infallible>(context, Continue));
        Poll::Ready(outputs)
    }
}

impl<F: Future<Output = Result<T, E>>, T, E> Future for TryJoinAll<F> {
    type Output = Result<Vec<T>, E>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let check_output = |output: F::Output| output.map_or_else(Break, |value| Continue(Ok(value)));
        let outputs = ready!(self.get_mut().0.poll_outputs(context, check_output));
        Poll::Ready(outputs.and_then(|outputs| outputs.into_iter().collect()))
    }
}

impl<A: Future, B: Future> Future for Race<A, B> {
    type Output = Winner<A::Output, B::Output>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let winner = ready!(self.get_mut().0.poll_branches(context, |(_, output)| Break(output)));
        Poll::Ready(winner.expect("a race has two branches"))
    }
}

impl<F: Future> Future for RaceAll<F> {
    type Output = (usize, F::Output);

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let winner = ready!(self.get_mut().0.poll_branches(context, Break));
        Poll::Ready(winner.expect("a race has a branch"))
    }
}

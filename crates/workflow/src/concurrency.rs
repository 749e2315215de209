//! Combinators for concurrent steps. Steps complete one at a time in journal order, so any combinator that draws no
//! random numbers replays deterministically. `futures::select!`, and `tokio::select!` without `biased;`, do draw them.

use std::pin::pin;

use futures::future::{Either, select};
pub use futures::future::{join, join_all};

/// The result of [`race`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Winner<A, B> {
    /// The first argument finished first.
    First(A),
    /// The second argument finished first.
    Second(B),
}

/// Runs two futures until one finishes, and drops the other.
///
/// A step that loses leaves no result: its transaction does not run and its signal stays buffered. An external call
/// that had started is abandoned, and may have taken effect.
pub async fn race<A: Future, B: Future>(first: A, second: B) -> Winner<A::Output, B::Output> {
    match select(pin!(first), pin!(second)).await {
        Either::Left((output, _)) => Winner::First(output),
        Either::Right((output, _)) => Winner::Second(output),
    }
}

//! Combinators for concurrent steps. Steps complete one at a time in journal order, so any combinator that draws no
//! random numbers replays deterministically. `futures::select!`, and `tokio::select!` without `biased;`, do draw them.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::FutureExt;
use futures::future::{Either, select};
pub use futures::future::{join, join_all};

// Set while `race` polls one of its arguments.
scoped_tls::scoped_thread_local!(static RACE_PATH: RacePath);

/// The races around a step, outermost first: each one's id, and the index of the argument that contains the step.
#[derive(Clone, Default)]
pub struct RacePath(Vec<(u64, u8)>);

impl RacePath {
    pub fn get_current() -> Self {
        if RACE_PATH.is_set() { RACE_PATH.with(Self::clone) } else { Self::default() }
    }

    /// Whether the two paths lead into different arguments of one race.
    pub fn competes_with(&self, other: &Self) -> bool {
        self.0.iter().zip(&other.0).any(|(own, other)| own.0 == other.0 && own.1 != other.1)
    }
}

fn extend_race_path<F: Future + Unpin>(
    mut future: F,
    race_id: u64,
    index: u8,
) -> impl Future<Output = F::Output> + Unpin {
    let mut path = RacePath::get_current();
    path.0.push((race_id, index));
    poll_fn(move |context| RACE_PATH.set(&path, || future.poll_unpin(context)))
}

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
    static NEXT_RACE_ID: AtomicU64 = AtomicU64::new(0);
    let (first, second, race_id) = (pin!(first), pin!(second), NEXT_RACE_ID.fetch_add(1, Ordering::Relaxed));
    match select(extend_race_path(first, race_id, 0), extend_race_path(second, race_id, 1)).await {
        Either::Left((output, _)) => Winner::First(output),
        Either::Right((output, _)) => Winner::Second(output),
    }
}

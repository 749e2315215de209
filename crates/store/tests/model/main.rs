//! Checks every behaviour of two models, and shows that each of their rules is needed: the direct commit protocol, and the
//! return of a voter whose disk may be old.

mod direct_commit_checks;
mod direct_commits;
mod voter_checks;
mod voters;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, Expectation, HasDiscoveries, Model};

trait CheckedModel:
    Model<State: Clone + Debug + Hash + PartialEq + Send + Sync, Action: Clone + Debug + PartialEq>
    + Debug
    + Send
    + Sync
    + 'static
{
}

impl CheckedModel for direct_commits::Protocol {}
impl CheckedModel for voters::Voters {}

fn explore_states<M: CheckedModel>(model: M) -> impl Checker<M> {
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    model.checker().threads(thread_count).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join()
}

fn assert_properties(model: impl CheckedModel) {
    let checker = explore_states(model);
    println!("{} states: {:?}", checker.unique_state_count(), checker.model());
    checker.assert_properties();
}

fn assert_violation(model: impl CheckedModel) {
    let checker = explore_states(model);
    let mut invariants =
        checker.model().properties().into_iter().filter(|property| property.expectation == Expectation::Always);
    assert!(invariants.any(|property| checker.discovery(property.name).is_some()), "{:?} is safe", checker.model());
}

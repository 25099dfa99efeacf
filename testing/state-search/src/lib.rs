//! Small models that are searched exhaustively. Each says at its top what production code it
//! drives, and what it leaves out. The configurations and the planted bugs are in `tests/`.

pub mod advances;
pub mod checks;
pub mod recovery;
pub mod refill;
pub mod reserves;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};

/// Visits every state of `model`, and returns how many there are. It uses one thread, or
/// `COUNTDOWN_MODEL_THREADS`.
///
/// # Panics
/// If an `always` property fails, with the steps that lead there, or if no state has a `sometimes`
/// property, which means that the bounds are too tight to show what they should.
pub fn verify<M>(model: M) -> usize
where
    M: Model<
            State: Hash + Debug + Clone + PartialEq + Send + Sync,
            Action: Debug + Clone + PartialEq,
        >,
    M: Send + Sync + 'static,
{
    let threads =
        std::env::var("COUNTDOWN_MODEL_THREADS").map_or(1, |n| n.parse().expect("a number"));
    let checker = model.checker().threads(threads);
    let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    for property in checker.model().properties() {
        let steps = checker.discovery(property.name).map(|path| path.into_actions());
        let expected = property.expectation == stateright::Expectation::Sometimes;
        assert!(expected || steps.is_none(), "not so: {}, after {steps:#?}", property.name);
    }
    checker.assert_properties();
    checker.unique_state_count()
}

/// The fewest steps that break `property`, if any do.
pub fn counterexample<M>(model: M, property: &'static str) -> Option<Vec<M::Action>>
where
    M: Model<State: Hash + Clone + PartialEq + Send + Sync, Action: Clone + PartialEq>,
    M: Send + Sync + 'static,
{
    let until = HasDiscoveries::AnyOf([property].into());
    let checker = model.checker().finish_when(until).spawn_bfs().join();
    checker.discovery(property).map(|path| path.into_actions())
}

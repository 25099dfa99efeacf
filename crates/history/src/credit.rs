//! Who made a change, of all who had a part in its version.

use std::collections::{BTreeMap, BTreeSet};

use countdown_model::history::{Cause, Change, Found};
use countdown_model::writing::mark;
use countdown_model::{Name, SharePath};

/// The places, among the deliveries of `version`, of those that may have changed `path`.
pub fn deliveries_of(version: &Found, path: &SharePath) -> Vec<usize> {
    let all = || version.deliveries.iter().map(|it| &it.1).enumerate();
    let around = Vec::from_iter(all().filter(|(_, it)| path.is_within(&it.within)));
    let mut places = Vec::from_iter(around.iter().map(|it| it.0));
    if around.len() > 1 {
        let own = mark(path);
        let with = |test: &dyn Fn(&[u32]) -> bool| {
            Some(Vec::from_iter(around.iter().filter(|it| test(&it.1.marks)).map(|it| it.0)))
                .filter(|it| !it.is_empty())
        };
        places = with(&|it| it.contains(&own)).or_else(|| with(&<[_]>::is_empty)).unwrap_or(places);
    }
    if places.is_empty() {
        // A folder that was made or deleted for the paths in it.
        places.extend(all().filter(|(_, it)| it.within.is_within(path)).map(|it| it.0));
    }
    places
}

/// The writers of the deliveries at `places`. Without any, the publisher, unless that only received.
pub fn makers(version: &Found, places: &[usize]) -> Vec<Name> {
    let writers = BTreeSet::from_iter(places.iter().map(|at| version.deliveries[*at].0.clone()));
    if writers.is_empty() && version.cause != Cause::Delivered {
        return Vec::from_iter(version.published.as_ref().map(|it| it.by.clone()));
    }
    writers.into_iter().collect()
}

/// Parts the `changes` of `version` by their [`deliveries_of`].
pub fn by_delivery(version: &Found, changes: Vec<Change>) -> BTreeMap<Vec<usize>, Vec<Change>> {
    let mut parts = BTreeMap::<_, Vec<_>>::new();
    for change in changes {
        parts.entry(deliveries_of(version, &change.path)).or_default().push(change);
    }
    parts
}

#[cfg(test)]
mod tests {
    use countdown_model::history::Previous;
    use countdown_model::query::Publication;
    use countdown_model::writing::Delivery;
    use countdown_model::{CapId, Hash};

    use super::*;

    fn version(cause: Cause, deliveries: &[(&str, &str, &[&str])]) -> Found {
        let delivery = |(by, within, paths): &(&str, &str, &[&str])| {
            let marks = paths.iter().map(|it| mark(&it.parse().unwrap())).collect();
            let (cap, within) = (CapId([0; 8]), within.parse().unwrap());
            (
                by.parse().unwrap(),
                Delivery {
                    cap,
                    within,
                    marks,
                    message: String::new(),
                    name: None,
                    has_repeats: false,
                },
            )
        };
        Found {
            number: 2,
            root: Hash::default(),
            previous: Previous::Nothing,
            published: Some(Publication { unix_ms: 0, by: "server".parse().unwrap() }),
            cause,
            tags: Vec::new(),
            deliveries: deliveries.iter().map(delivery).collect(),
            is_pruned: false,
        }
    }

    fn credited(version: &Found, path: &str) -> Vec<String> {
        let places = deliveries_of(version, &path.parse().unwrap());
        makers(version, &places).iter().map(Name::to_string).collect()
    }

    #[test]
    fn each_writer_of_a_shared_version_gets_its_own_files() {
        let deliveries: [(_, _, &[_]); _] = [
            ("ana", "a/comp", &[]),
            ("odd", "b", &["b/f1", "b/f3"]),
            ("even", "b", &["b/f2"]),
            ("large", "b", &[]),
        ];
        let version = version(Cause::Delivered, &deliveries);
        for (path, by) in [
            ("a/comp/x", "ana"),
            ("a", "ana"),
            ("b/f3", "odd"),
            ("b/f2", "even"),
            ("b/f9", "large"),
        ] {
            assert_eq!(credited(&version, path), [by], "{path}");
        }
    }

    #[test]
    fn a_doubt_names_every_candidate_and_never_the_receiver() {
        let large = version(Cause::Delivered, &[("one", "b", &[]), ("two", "b", &[])]);
        assert_eq!(credited(&large, "b/f1"), ["one", "two"]);
        assert!(credited(&version(Cause::Delivered, &[]), "b/f1").is_empty());
        assert_eq!(credited(&version(Cause::Shared, &[]), "b/f1"), ["server"]);
    }
}

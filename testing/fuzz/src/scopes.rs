//! Two scopes as people type them, and the work of comparing them.
//!
//! An empty line parts the two. A line is a count and an item, which is repeated with its place for
//! `~` and that many zeros for `^`. So a short input can reach the limits.

use countdown_model::limits::{SCOPE_BYTES, SCOPE_ITEMS};
use countdown_model::{Effort, Scope, SharePath};

const MOST_STEPS: usize = 1 << 18;
/// The most steps for one path or one range: a few searches for each item of the other scope.
const STEPS_PER_ITEM: usize = 1 << 20;

pub(crate) fn scopes(input: &[u8]) -> bool {
    let parsed = str::from_utf8(input).ok().and_then(|text| text.split_once("\n\n"));
    let Some((Some(one), Some(other))) = parsed.map(|(one, other)| (scope(one), scope(other)))
    else {
        return false;
    };
    let meets = bounded(|effort| one.meets_within(&other, effort).ok());
    let includes = bounded(|effort| one.includes_within(&other, effort).ok());
    let common = bounded(|effort| one.common_within(&other, effort).ok());
    assert!(includes != Some(true) || meets != Some(false), "a part does not meet the whole");
    let covers = |scope: &Scope, path: &SharePath| bounded(|it| scope.covers_counting(path, it));
    if let Some((paths, frames)) = common {
        let ends = frames.iter().flat_map(|it| [it.first, it.last].map(|end| it.path(end)));
        let found = ends.map(|path| path.expect("a frame has a path")).chain(paths).take(16);
        let found = Vec::from_iter(found);
        assert!(found.iter().all(|it| covers(&one, it) && covers(&other, it)), "it is not common");
        assert!(meets != Some(found.is_empty()), "meeting and having a common path differ");
    }
    true
}

pub(crate) fn scopes_seeds() -> Vec<Vec<u8>> {
    let seeds = [
        "1 a/s.<UDIM>.0001.tx@1001-1100\n1 b\n\n1 a/s.1001.%04d.tx@1-3\n4 b/~",
        "1 p.####@-5-91x2\n\n1 p.%d0@1-4000000000\n9 p.00~/x",
        "20 ^%02d^@0-999\n\n20 ^1%d@10-99,200",
        "30 f/p%d.~@0-9\n\n30 f/p~.$F@0-99",
    ];
    seeds.map(Vec::from).into()
}

fn scope(lines: &str) -> Option<Scope> {
    let (mut items, mut bytes) = (Vec::new(), 0);
    for line in lines.lines() {
        let (count, item) = line.split_once(' ')?;
        for at in 0..count.parse::<usize>().ok().filter(|count| *count <= SCOPE_ITEMS)? {
            let item = item.replace('~', &at.to_string()).replace('^', &"0".repeat(at));
            bytes += item.len();
            items.push((bytes <= SCOPE_BYTES).then_some(item)?);
        }
    }
    Scope::parse(items).ok()
}

fn bounded<T>(work: impl FnOnce(&Effort) -> T) -> T {
    let effort = Effort::new(MOST_STEPS);
    let result = work(&effort);
    assert!(effort.steps() <= MOST_STEPS + STEPS_PER_ITEM, "it took {} steps", effort.steps());
    result
}

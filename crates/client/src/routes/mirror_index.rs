//! Finds the few mirrors that have to do with a path, without searching the scope of each.

use countdown_model::{Scope, SharePath};

pub(crate) struct MirrorIndex {
    /// Each path and each folder of frames in some scopes, sorted, with its place in `positions`.
    items: Vec<(SharePath, usize)>,
    /// Those of each distinct scope. The first are of the whole capability, and have no items.
    positions: Vec<Vec<usize>>,
}

impl MirrorIndex {
    pub fn new<'a>(scopes: impl Iterator<Item = &'a Scope>, whole: &'a Scope) -> Self {
        let (mut items, mut distinct, mut positions) = (Vec::new(), vec![whole], vec![Vec::new()]);
        for (position, scope) in scopes.enumerate() {
            let place = distinct.iter().position(|it| *it == scope).unwrap_or(distinct.len());
            if place == distinct.len() {
                let folders = scope.frames().iter().map(|range| &range.folder);
                items.extend(scope.paths().iter().chain(folders).map(|it| (it.clone(), place)));
                distinct.push(scope);
                positions.push(Vec::new());
            }
            positions[place].push(position);
        }
        items.sort();
        items.dedup();
        Self { items, positions }
    }

    /// Whether the scope at `position` is all of the capability's.
    pub fn is_whole(&self, position: usize) -> bool {
        self.positions[0].binary_search(&position).is_ok()
    }

    /// The positions, in order, of all scopes that reveal `path`, and perhaps of a few more.
    pub fn near(&self, path: &SharePath) -> Vec<usize> {
        let (mut found, mut rest) = (vec![0], &self.items[..]);
        for up in path.lineage() {
            rest = &rest[rest.partition_point(|(item, _)| item.as_str() < up)..];
            let is_last = up.len() == path.as_str().len();
            let matches = |item: &str| if is_last { item.starts_with(up) } else { item == up };
            found.extend(rest.iter().take_while(|it| matches(it.0.as_str())).map(|it| it.1));
        }
        found.sort_unstable();
        found.dedup();
        let mut found =
            Vec::from_iter(found.into_iter().flat_map(|it| &self.positions[it]).copied());
        found.sort_unstable();
        found
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_misses_no_scope_that_reveals_a_path_and_skips_unrelated_ones() {
        let items = ["", "a", "a.b", "a/b", "a/b/c", "a/p%d@1-5", "p%d@1-5", "a/b/p%d@1-5", "b"];
        let scopes = items.map(|item| Scope::parse([item, "z"]).unwrap());
        let index = MirrorIndex::new(scopes.iter(), &scopes[0]);
        let paths = ["", "a", "a.b", "a/b", "a/b/c/d", "a/p3", "a/p3/x", "a/p6", "p1", "c", "z/z"];
        for path in paths.map(|text| text.parse().unwrap()) {
            let reveals = |position: &usize| scopes[*position].reveals(&path);
            let found: Vec<_> = index.near(&path).into_iter().filter(reveals).collect();
            assert_eq!(found, (0..items.len()).filter(reveals).collect::<Vec<_>>(), "{path}");
        }
        assert_eq!(index.near(&"b/x".parse().unwrap()), [0, 6, 8]);
    }
}

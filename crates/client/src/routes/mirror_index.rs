//! Finds the few mirrors that have to do with a path, without searching the scope of each.

use countdown_model::{Scope, SharePath};

/// Each path and each folder of frames in some scopes, sorted, with the position of its scope.
pub(crate) struct MirrorIndex(Vec<(SharePath, usize)>);

impl MirrorIndex {
    pub fn new<'a>(scopes: impl Iterator<Item = &'a Scope>) -> Self {
        let mut items = Vec::new();
        for (position, scope) in scopes.enumerate() {
            let folders = scope.frames().iter().map(|range| &range.folder);
            items.extend(scope.paths().iter().chain(folders).map(|it| (it.clone(), position)));
        }
        items.sort();
        items.dedup();
        Self(items)
    }

    /// The positions, in order, of all scopes that reveal `path`, and perhaps of a few more.
    pub fn near(&self, path: &SharePath) -> Vec<usize> {
        let (mut found, mut rest) = (Vec::new(), &self.0[..]);
        for up in path.lineage() {
            rest = &rest[rest.partition_point(|(item, _)| item.as_str() < up)..];
            let is_last = up.len() == path.as_str().len();
            let matches = |item: &str| if is_last { item.starts_with(up) } else { item == up };
            found.extend(rest.iter().take_while(|it| matches(it.0.as_str())).map(|it| it.1));
        }
        found.sort_unstable();
        found.dedup();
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
        let index = MirrorIndex::new(scopes.iter());
        let paths = ["", "a", "a.b", "a/b", "a/b/c/d", "a/p3", "a/p3/x", "a/p6", "p1", "c", "z/z"];
        for path in paths.map(|text| text.parse().unwrap()) {
            let reveals = |position: &usize| scopes[*position].reveals(&path);
            let found: Vec<_> = index.near(&path).into_iter().filter(reveals).collect();
            assert_eq!(found, (0..items.len()).filter(reveals).collect::<Vec<_>>(), "{path}");
        }
        assert_eq!(index.near(&"b/x".parse().unwrap()), [0, 6, 8]);
    }
}

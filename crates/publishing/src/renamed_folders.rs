//! Finds what a folder's new name would take out from under the excludes. It does no I/O.

use std::collections::{HashMap, HashSet};

use countdown_model::SharePath;

use crate::Excludes;
use crate::base::{Change, State};

/// So many lost files with one name and content are each taken for a new file's origin.
const MOST_ORIGINS: usize = 16;

impl Excludes {
    /// The paths that `changes` add in a renamed folder, and that these leave out under its old name.
    pub fn escaping_by_rename(&self, changes: &[Change]) -> Vec<SharePath> {
        let old_names = old_names(changes);
        let escapes = |change: &&Change| {
            let olds = change.path.parent().and_then(|it| old_names.get(&it));
            let mut before = olds.into_iter().flatten().flat_map(|it| it.join(change.path.name()));
            before.any(|it| self.hide(&it, change.to == Some(State::Folder)))
        };
        let added = changes.iter().filter(|it| !old_names.is_empty() && it.is_an_addition());
        added.filter(escapes).map(|it| it.path.clone()).collect()
    }
}

/// For each new folder, the deleted ones that it has a file of. A new folder in it has their folder of that name.
fn old_names(changes: &[Change]) -> HashMap<SharePath, HashSet<SharePath>> {
    let gone = changes.iter().filter(|it| it.replaces_a_folder()).map(|it| &it.path);
    let (gone, mut names) = (HashSet::<_>::from_iter(gone), HashMap::<_, HashSet<_>>::new());
    if gone.is_empty() {
        return names;
    }
    let mut lost = HashMap::<_, Vec<_>>::new();
    for Change { path, from, .. } in changes.iter().filter(|it| it.withdraws()) {
        lost.entry((State::content(*from), path.name())).or_default().push(path);
    }
    for Change { path, to, .. } in changes.iter().filter(|it| it.is_an_addition()) {
        let origins = lost.get(&(State::content(*to), path.name())).into_iter().flatten();
        for origin in origins.take(MOST_ORIGINS) {
            let ways = above(path).zip(above(origin)).take_while(|(_, old)| gone.contains(old));
            ways.for_each(|(new, old)| _ = names.entry(new).or_default().insert(old));
        }
    }
    // They are sorted, so a folder comes before those in it.
    for Change { path, .. } in changes.iter().filter(|it| it.to == Some(State::Folder)) {
        let olds = path.parent().and_then(|it| names.get(&it)).into_iter().flatten();
        let olds = olds.flat_map(|it| it.join(path.name())).filter(|it| gone.contains(it));
        let olds = Vec::from_iter(olds);
        names.entry(path.clone()).or_default().extend(olds);
    }
    names
}

fn above(path: &SharePath) -> impl Iterator<Item = SharePath> {
    std::iter::successors(path.parent(), SharePath::parent)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A name that ends in a slash is a folder. A file's bytes are its name.
    fn escaping(pattern: &str, deleted: &str, added: &str) -> String {
        let state = |it: &str| match it.rsplit('/').next().unwrap() {
            "" => State::Folder,
            name => State::of_link(name.as_bytes()),
        };
        let change = |it: &str, from, to| Change::forced(it.parse().unwrap(), from, to);
        let deleted = deleted.split(' ').map(|it| change(it, Some(state(it)), None));
        let added = added.split(' ').map(|it| change(it, None, Some(state(it))));
        let mut changes = Vec::from_iter(deleted.chain(added));
        changes.sort_by(|one, other| one.path.cmp(&other.path));
        let found = Excludes::new(pattern, &[], &[]).escaping_by_rename(&changes);
        Vec::from_iter(found.iter().map(SharePath::as_str)).join(" ")
    }

    #[test]
    fn only_what_the_old_name_left_out_escapes() {
        for (pattern, deleted, added, expected) in [
            ("/sh/bids", "sh/ sh/f", "old/ old/f old/new old/bids/ old/bids/a", "old/bids"),
            ("/sh*/bids/", "sh/ sh/f", "a/ a/sh/ a/sh/f a/sh/bids/", "a/sh/bids"),
            ("/sh/x/*.pdf", "sh/ sh/f sh/x/", "old/ old/f old/x/ old/x/a.pdf", "old/x/a.pdf"),
            ("/sh/bids", "sh/ sh/x/ sh/x/f", "old/ old/x/ old/x/f old/bids", "old/bids"),
            ("/sh/bids", "sh/ sh/f", "other/ other/g other/bids", ""),
            ("/sh/bids", "sh/f", "other/ other/f other/bids", ""),
        ] {
            assert_eq!(escaping(pattern, deleted, added), expected, "{pattern}: {added}");
        }
    }
}

//! Decides whether the files that a folder has lost are deleted, or stay until its owner says which. It
//! does no I/O.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::iter::successors;

use countdown_model::{Scope, SharePath};

use super::{Sides, State};

/// What a run does with the paths that its folder had, and has no longer.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Deletions {
    /// A main folder deletes them, even if it may have been emptied. Earlier doubts stay.
    #[default]
    Published,
    /// The same, and it deletes the files that were in doubt too.
    Confirmed,
    /// So does any folder, even a job's.
    Stated,
    /// They stay in the share, and so do the files that were in doubt.
    Kept,
    /// A main folder deletes them, unless it may have been emptied.
    UnlessEmptied,
    /// The same, for a watch, which may be looking at the first half of an emptying. All but these
    /// are put off.
    OnlyDue(BTreeSet<SharePath>),
}

/// What has become of the recorded files in some scope.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Tally {
    /// The files that still have their name, or whose bytes have another.
    kept: usize,
    /// The files whose name and bytes have both gone.
    lost: usize,
    /// Whether a name has gone by anything but a rename.
    pub has_deletion: bool,
}

impl Deletions {
    /// Whether a main folder's are taken as meant, even if it may have been emptied.
    pub(crate) fn are_trusted(&self) -> bool {
        matches!(self, Self::Published | Self::Confirmed | Self::Stated)
    }
}

impl Tally {
    pub fn of(
        paths: &HashMap<SharePath, Sides>,
        scope: &Scope,
        is_untouched: impl Fn(&SharePath) -> bool,
    ) -> Self {
        let mut within = Vec::from_iter(paths.iter().filter(|it| scope.covers(it.0)));
        // Each name that has got some bytes stands for only one that has lost them.
        let mut arrivals = HashMap::<_, usize>::new();
        let changed = within.iter().filter(|it| it.1.folder != it.1.base());
        for content in changed.filter_map(|it| State::content(it.1.folder)) {
            *arrivals.entry(content).or_default() += 1;
        }
        within.sort_by_cached_key(|(path, it)| !(it.is_gone() && is_untouched(path)));
        let mut tally = Self::default();
        for (path, sides) in within.into_iter().filter(|it| !it.1.is_excluded) {
            let Some(content) = State::content(sides.base()) else { continue };
            if !sides.is_gone() {
                tally.kept += 1;
            } else if let Some(left) = arrivals.get_mut(&content).filter(|it| **it > 0) {
                *left -= 1;
                tally.kept += 1;
                tally.has_deletion |= sides.is_lost() && !is_untouched(path);
            } else {
                tally.lost += 1;
                tally.has_deletion |= sides.is_lost();
            }
        }
        tally
    }

    /// How many more files were lost than kept.
    pub fn excess_of_lost(self) -> usize {
        self.lost.saturating_sub(self.kept)
    }
}

impl Sides {
    fn is_gone(&self) -> bool {
        self.folder.is_none() && !self.is_unread && self.base().is_some()
    }

    /// Whether the folder has lost a path that the share still has.
    pub fn is_lost(&self) -> bool {
        self.is_gone() && self.newest.is_some() && !self.is_cleared
    }
}

/// Has the folder count as never having had the lost files that `stay`. Returns them, and their lost folders.
pub(crate) fn spare(
    paths: &mut HashMap<SharePath, Sides>,
    stay: impl Fn(&SharePath, &Sides) -> bool,
) -> HashSet<SharePath> {
    let lost = paths.iter().filter(|(_, it)| it.is_lost() && State::content(it.newest).is_some());
    let files = lost.filter(|(path, sides)| stay(path, sides));
    let ways = files.flat_map(|(path, _)| successors(Some(path.clone()), SharePath::parent));
    let spared = HashSet::from_iter(ways.filter(|it| paths.get(it).is_some_and(Sides::is_lost)));
    for path in &spared {
        paths.get_mut(path).expect("it was just found").is_cleared = true;
    }
    spared
}

/// Has the lost paths count as unchanged, and returns them. The files that are due, renamed, or in the
/// way of a file are deleted.
pub(crate) fn put_off(
    paths: &mut HashMap<SharePath, Sides>,
    is_due: impl Fn(&SharePath) -> bool,
) -> BTreeSet<SharePath> {
    // Bytes were only renamed if as many names have got them as have lost them.
    let mut missing = HashMap::<_, isize>::new();
    for sides in paths.values() {
        if let Some(content) = State::content(sides.base()).filter(|_| sides.is_lost()) {
            *missing.entry(content).or_default() += 1;
        }
        if let Some(content) = State::content(sides.folder).filter(|_| sides.folder != sides.base())
        {
            *missing.entry(content).or_default() -= 1;
        }
    }
    let mut put_off = BTreeSet::new();
    for (path, sides) in paths.iter().filter(|it| it.1.is_lost() && !is_due(it.0)) {
        let way = successors(Some(path.clone()), SharePath::parent);
        let way = Vec::from_iter(way.filter_map(|it| paths.get_key_value(&it)));
        if State::content(sides.base()).is_some_and(|content| missing[&content] > 0)
            && way.iter().all(|(_, it)| State::content(it.folder).is_none())
        {
            put_off.extend(way.iter().filter(|it| it.1.is_lost()).map(|it| it.0.clone()));
        }
    }
    paths.iter_mut().for_each(|(path, sides)| sides.is_unread |= put_off.contains(path));
    put_off
}

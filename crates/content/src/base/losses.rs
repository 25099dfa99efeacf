//! Tells the files that a folder's owner has deleted from those that went when a scratch folder was
//! emptied for its next task. It does no I/O.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::iter::successors;

use countdown_model::{Scope, SharePath};

use super::{Sides, State};

/// What a run does with the paths that its folder had, and has no longer.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Deletions {
    #[default]
    Published,
    /// They stay in the share if the whole folder was emptied.
    UnlessEmptied,
    /// The same, for a watch, which may be looking at the first half of an emptying. All but these
    /// are put off.
    OnlyDue(BTreeSet<SharePath>),
}

/// What has become of a record's files.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Tally {
    pub lost: usize,
    /// Those whose bytes are still there, under any name.
    pub kept: usize,
    /// Those that have other bytes now.
    pub edited: usize,
    pub has_new_work: bool,
}

impl Tally {
    pub fn of(paths: &HashMap<SharePath, Sides>, scope: &Scope) -> Self {
        let within = Vec::from_iter(paths.iter().filter(|it| scope.covers(it.0)).map(|it| it.1));
        let had = HashSet::<_>::from_iter(within.iter().filter_map(|it| State::content(it.base())));
        let has = HashSet::<_>::from_iter(within.iter().filter_map(|it| State::content(it.folder)));
        let mut tally = Self::default();
        for it in within {
            let is_kept = State::content(it.base()).map(|content| has.contains(&content));
            tally.kept += usize::from(is_kept == Some(true));
            tally.lost += usize::from(is_kept == Some(false) && it.is_gone() && !it.is_excluded);
            tally.edited += usize::from(is_kept == Some(false) && !it.is_gone());
            tally.has_new_work |= State::content(it.folder).is_some_and(|it| !had.contains(&it));
        }
        tally
    }

    pub fn is_mostly_lost(self) -> bool {
        self.lost > self.kept
    }

    /// In a job's folder this is the next task, even if other files were left for it.
    pub fn is_replaced(self) -> bool {
        self.has_new_work && self.is_mostly_lost()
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

/// Has the folder count as never having had what it has lost in `scope`.
pub(crate) fn spare(paths: &mut HashMap<SharePath, Sides>, scope: &Scope) {
    let within = paths.iter_mut().filter(|it| scope.covers(it.0));
    within.for_each(|(_, sides)| sides.is_cleared |= sides.is_lost());
}

/// Has the lost paths count as unchanged, and returns them. Those that are `due`, renamed, or in the way
/// of a file are deleted.
pub(crate) fn put_off(
    paths: &mut HashMap<SharePath, Sides>,
    due: &BTreeSet<SharePath>,
) -> BTreeSet<SharePath> {
    let has = HashSet::<_>::from_iter(paths.values().filter_map(|it| State::content(it.folder)));
    let mut put_off = BTreeSet::new();
    for (path, sides) in paths.iter().filter(|it| it.1.is_lost() && !due.contains(it.0)) {
        let way = successors(Some(path.clone()), SharePath::parent);
        let way = Vec::from_iter(way.filter_map(|it| paths.get_key_value(&it)));
        if State::content(sides.base()).is_some_and(|content| !has.contains(&content))
            && way.iter().all(|(_, it)| State::content(it.folder).is_none())
        {
            put_off.extend(way.iter().filter(|it| it.1.is_lost()).map(|it| it.0.clone()));
        }
    }
    paths.iter_mut().for_each(|(path, sides)| sides.is_unread |= put_off.contains(path));
    put_off
}

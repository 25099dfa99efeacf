//! Tells the files that a folder's owner has deleted from those that went when a scratch folder was
//! emptied for its next task. It does no I/O.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::iter::successors;

use countdown_model::{Scope, SharePath};

use super::{Sides, State};

/// What a run does with the paths that its folder had, and has no longer.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Deletions {
    /// They are deleted, unless a job has gone on to its next task. Earlier doubts stay as they are.
    #[default]
    Published,
    /// The same, and the files that were in doubt are deleted too.
    Confirmed,
    /// They stay in the share, and so do the files that were in doubt.
    Kept,
    /// They stay in the share if the folder may have been emptied.
    UnlessEmptied,
    /// The same, for a watch, which may be looking at the first half of an emptying. All but these
    /// are put off. A job's folder deletes not even these, if another device holds them.
    OnlyDue(BTreeSet<SharePath>),
}

/// What becomes of the lost files that another device holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fate {
    Deleted,
    Kept,
    /// They stay, and each `share` fails until the owner says which it is to be.
    InDoubt,
}

/// What has become of the recorded files in some scope.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Tally {
    /// The files whose bytes are still there, under any name.
    same: usize,
    edited: usize,
    /// The files whose name and bytes have both gone.
    lost: usize,
    /// Whether a name has gone, and whether one has come, by anything but a rename.
    has_deletion: bool,
    pub has_addition: bool,
    has_new_bytes: bool,
}

/// What is known of a folder that has lost files.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Losses {
    /// It has only ever been shared with `--path`.
    pub is_a_jobs: bool,
    /// This run shares it whole.
    pub is_whole: bool,
    /// It has lost its record, or the files went in an emptying that a run of another `--path` saw.
    pub was_reset: bool,
    pub has_untouched_file: bool,
    /// The run would delete more files than the whole folder has kept.
    pub has_lost_most: bool,
}

impl Deletions {
    /// Whether they are taken as meant, even if the folder may have been emptied.
    pub(crate) fn are_trusted(&self) -> bool {
        matches!(self, Self::Published | Self::Confirmed)
    }
}

impl Tally {
    pub fn of(
        paths: &HashMap<SharePath, Sides>,
        scope: &Scope,
        is_untouched: impl Fn(&SharePath) -> bool,
    ) -> Self {
        let mut within = Vec::from_iter(paths.iter().filter(|it| scope.covers(it.0)));
        let had =
            HashSet::<_>::from_iter(within.iter().filter_map(|it| State::content(it.1.base())));
        // Each name that has got some bytes stands for only one that has lost them.
        let mut arrivals = HashMap::<_, usize>::new();
        let changed = within.iter().filter(|it| it.1.folder != it.1.base());
        for content in changed.filter_map(|it| State::content(it.1.folder)) {
            *arrivals.entry(content).or_default() += 1;
        }
        let gone = within.iter().filter(|it| it.1.is_gone());
        let gone = HashSet::<_>::from_iter(gone.filter_map(|it| State::content(it.1.base())));
        // To delete a duplicate of an untouched file loses no bytes. That file too stands for only one.
        let mut duplicated = HashSet::<_>::from_iter(within.iter().filter_map(|(path, it)| {
            let content = State::content(it.folder).filter(|content| gone.contains(content));
            content.filter(|_| it.folder == it.base() && is_untouched(path))
        }));
        within.sort_by_cached_key(|(path, it)| Reverse(it.is_gone().then(|| is_untouched(path))));
        let (mut tally, mut new_names, mut renames) = (Self::default(), 0, 0);
        for (path, sides) in within {
            let now = State::content(sides.folder);
            tally.has_new_bytes |= now.is_some_and(|it| !had.contains(&it));
            let Some(content) = State::content(sides.base()) else {
                new_names += usize::from(now.is_some());
                continue;
            };
            let is_same = now == Some(content)
                || arrivals.get_mut(&content).filter(|it| **it > 0).map(|it| *it -= 1).is_some();
            let is_gone = sides.is_gone() && !sides.is_excluded;
            let is_duplicate = is_gone && !is_same && duplicated.remove(&content);
            tally.same += usize::from(is_same || is_duplicate);
            tally.edited += usize::from(!is_same && !sides.is_gone());
            tally.lost += usize::from(!is_same && is_gone && !is_duplicate);
            if is_gone && is_same && is_untouched(path) {
                renames += 1;
            } else {
                tally.has_deletion |= sides.is_lost();
            }
        }
        Self { has_addition: new_names > renames, ..tally }
    }

    /// How many more files were lost than kept. A job's edited files may be the next task's logs.
    pub fn excess_of_lost(self, is_a_jobs: bool) -> usize {
        self.lost.saturating_sub(self.same + if is_a_jobs { 0 } else { self.edited })
    }
}

impl Losses {
    /// For one `--path`, which has this `tally`. A count can spare a file, but never deletes one.
    pub fn fate(self, tally: Tally, deletions: &Deletions) -> Fate {
        let Self { is_a_jobs, is_whole, was_reset, has_untouched_file, has_lost_most } = self;
        let is_next_task =
            is_a_jobs && !is_whole && tally.has_new_bytes && tally.excess_of_lost(true) > 0;
        let is_emptied = has_lost_most && !has_untouched_file;
        let may_be_a_slip =
            was_reset || has_lost_most || !has_untouched_file || (is_a_jobs && tally.has_addition);
        if is_next_task || *deletions == Deletions::Kept {
            Fate::Kept
        } else if deletions.are_trusted() || !tally.has_deletion || !may_be_a_slip {
            Fate::Deleted
        } else if is_emptied && (is_a_jobs || !is_whole) {
            Fate::Kept
        } else {
            Fate::InDoubt
        }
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

//! Tells the files that a folder's owner has deleted from those that went when a scratch folder was
//! emptied for its next task. It does no I/O.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::iter::successors;

use countdown_model::{Scope, SharePath};

use super::{Sides, Standing, State};

/// What a run does with the paths that its folder had, and has no longer.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Deletions {
    #[default]
    Published,
    /// They stay in the share if the whole folder was emptied.
    UnlessEmptied,
    /// The same, for a watch, which may be looking at the first half of an emptying. All but these
    /// are put off. A job's folder deletes not even these, if another device holds them.
    OnlyDue(BTreeSet<SharePath>),
}

/// What a task's outputs have in common, and its scene file and log have not.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct FileType<'a> {
    extension: &'a str,
    is_numbered: bool,
}

impl<'a> FileType<'a> {
    fn of(path: &'a SharePath) -> Self {
        let parts = path.name().rsplit_once('.').filter(|it| it.1.parse::<u64>().is_err());
        let (stem, extension) = parts.unwrap_or((path.name(), ""));
        Self { extension, is_numbered: stem.contains(|it: char| it.is_ascii_digit()) }
    }
}

/// What the names of one sequence of frames have in common.
fn sequence_of(path: &SharePath) -> String {
    path.name().replace(|it: char| it.is_ascii_digit(), "")
}

/// Whether new work in `scope` takes the place of a whole sequence of frames, or of all its own files of some type:
/// of numbered frames, or of files like the new ones. In a job's folder that is the next task, even if a scene file
/// or a texture was left for it.
pub(crate) fn is_next_task(paths: &HashMap<SharePath, Sides>, scope: &Scope) -> bool {
    let within = Vec::from_iter(paths.iter().filter(|it| scope.covers(it.0)));
    let count_names = |side: fn(&Sides) -> Option<State>| {
        let mut counts = HashMap::<_, usize>::new();
        for content in within.iter().filter_map(|it| State::content(side(it.1))) {
            *counts.entry(content).or_default() += 1;
        }
        counts
    };
    let (had, has) = (count_names(|it| it.base()), count_names(|it| it.folder));
    let (mut kept, mut lost, mut new) = (HashSet::new(), HashSet::new(), HashSet::new());
    let (mut kept_sequences, mut lost_frames) = (HashSet::new(), HashMap::<_, usize>::new());
    for (path, sides) in within {
        let file_type = FileType::of(path);
        match State::content(sides.base()) {
            Some(_) if sides.folder == sides.base() => {
                kept.insert(file_type);
                kept_sequences.extend(file_type.is_numbered.then(|| sequence_of(path)));
            }
            // Bytes under another name show nothing: that may be a rename, or one more black frame.
            Some(content) if sides.is_gone() && has.get(&content) < had.get(&content) => {
                lost.extend((sides.recorded.standing != Standing::Fetched).then_some(file_type));
                if file_type.is_numbered {
                    *lost_frames.entry(sequence_of(path)).or_default() += 1;
                }
            }
            _ => {}
        }
        if State::content(sides.folder).is_some_and(|it| !had.contains_key(&it)) {
            new.insert(file_type);
        }
    }
    !new.is_empty()
        && (lost.difference(&kept).any(|it| it.is_numbered || new.contains(it))
            || lost_frames.iter().any(|(name, count)| *count > 1 && !kept_sequences.contains(name)))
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

/// Has the folder count as never having had the files that it has lost in `scope`. A file that is not `held`
/// elsewhere is not spared, as nobody could read it.
pub(crate) fn spare(
    paths: &mut HashMap<SharePath, Sides>,
    scope: &Scope,
    is_held: impl Fn(&SharePath) -> bool,
) {
    let lost = paths.iter().filter(|(path, it)| it.is_lost() && scope.covers(path));
    let files = lost.filter(|(_, it)| State::content(it.newest).is_some());
    let held = files.filter(|(path, it)| it.base() != it.newest || is_held(path));
    let ways = held.flat_map(|(path, _)| successors(Some(path.clone()), SharePath::parent));
    for path in HashSet::<_>::from_iter(ways) {
        paths.entry(path).and_modify(|sides| sides.is_cleared |= sides.is_lost());
    }
}

/// Has the lost paths count as unchanged, and returns them. The files that are due, renamed, or in the
/// way of a file are deleted.
pub(crate) fn put_off(
    paths: &mut HashMap<SharePath, Sides>,
    is_due: impl Fn(&SharePath) -> bool,
) -> BTreeSet<SharePath> {
    let has = HashSet::<_>::from_iter(paths.values().filter_map(|it| State::content(it.folder)));
    let mut put_off = BTreeSet::new();
    for (path, sides) in paths.iter().filter(|it| it.1.is_lost() && !is_due(it.0)) {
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

//! Decides what a folder publishes, by comparing each path three ways: in the folder, in the folder's
//! base, and in the share's newest version. It does no I/O.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::iter::successors;

use countdown_model::{Hash, SharePath};

use super::store::Edits;
use super::{Recorded, Standing, State};

/// A folder remembers that it deleted a path for so many versions. Later it needs leave to put back the
/// same bytes.
const DELETIONS_LAST: u64 = 65_536;

/// One path, on all three sides. `None` stands for a path that is absent.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Sides {
    pub recorded: Recorded,
    pub folder: Option<State>,
    pub newest: Option<State>,
    /// The folder's file is still being written or cannot be read, so it counts as unchanged.
    pub is_unread: bool,
    /// The folder still has it, and an exclude leaves it out.
    pub is_excluded: bool,
    /// The folder's file is one that the share has withdrawn or superseded, which the three sides of this
    /// path do not show.
    pub is_withdrawn: bool,
    /// The trace of the folder's file under a name that it had before, if only the group can judge that.
    pub former_trace: Option<u64>,
    /// The folder lost it by being emptied for another task.
    pub is_cleared: bool,
}

/// What an owner has allowed beyond the folder's own changes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Allowed {
    /// The folder wins at every path that it has or had.
    pub revert: bool,
    /// Paths that the folder never had are deleted.
    pub delete_unseen: bool,
}

/// What the rule knows beside the paths.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Occasion {
    pub allowed: Allowed,
    /// The number of the version that is being made.
    pub number: u64,
    /// Whether it is the first since the group was restored.
    pub is_restored: bool,
    /// Whether the folder's base is a lost version that was built on the newest.
    pub is_ahead: bool,
}

/// A path at which the next version differs from the newest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    pub path: SharePath,
    pub(crate) from: Option<State>,
    pub(crate) to: Option<State>,
    /// See [`Recorded::seen_in`].
    pub(crate) seen_in: u64,
    /// `to` with the other executable bit.
    pub(crate) other_mode: Option<State>,
    /// See [`Sides::former_trace`].
    pub(crate) former_trace: Option<u64>,
    /// The folder has not changed the file, which has [lapsed](Standing::Lapsed).
    pub(crate) is_resumed: bool,
    /// Only [`Allowed`] lets it through.
    pub is_forced: bool,
}

/// A folder's changes, laid over the newest version.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Merge {
    /// Sorted by path.
    pub changes: Vec<Change>,
    /// The paths that stay as the newest version has them, although the folder differs.
    pub behind: BTreeSet<SharePath>,
    /// What to record before publishing. The changes are only noted there, so that the next run can
    /// tell by the newest version whether they were published.
    pub(crate) before: Edits,
    /// The files that had lapsed, and that the folder has lost since. They count as withdrawn.
    pub(crate) abandoned: BTreeMap<SharePath, State>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Verdict {
    Publish,
    Force,
    Keep,
    Conflict,
}

impl Sides {
    pub fn base(&self) -> Option<State> {
        let had = self.recorded.had.filter(|_| self.lapsed().is_none());
        self.recorded.noted.filter(|it| *it == self.newest).unwrap_or(had)
    }

    /// What the folder had when the path [lapsed](Standing::Lapsed), unless the share has that again.
    pub fn lapsed(&self) -> Option<State> {
        let Recorded { had, noted, standing, .. } = self.recorded;
        had.filter(|_| {
            standing == Standing::Lapsed && had != self.newest && noted != Some(self.newest)
        })
    }

    /// Whether the folder differs from its base.
    pub fn is_changed(&self) -> bool {
        !self.is_unread && self.folder != self.base()
    }

    /// Whether only the folder has the path.
    pub fn is_added(&self) -> bool {
        self.is_changed() && self.newest.is_none() && self.base().is_none()
    }

    /// Whether the folder still has a file that it fetched, or has been given another folder's edit.
    fn has_anothers_file(&self) -> bool {
        let Recorded { had, noted, standing, .. } = self.recorded;
        match State::content(self.folder).and(had) {
            None => false,
            Some(_) if self.folder == had => standing == Standing::Fetched,
            Some(_) => self.folder == self.newest && noted != Some(self.folder),
        }
    }

    /// `None` if there is nothing to decide.
    fn verdict(&self, occasion: Occasion) -> Option<Verdict> {
        let Occasion { allowed, is_restored, is_ahead, .. } = occasion;
        let (base, is_sure) = (self.base(), self.recorded.standing != Standing::Unsure);
        let force_if = |is_allowed, or| if is_allowed { Verdict::Force } else { or };
        Some(match (self.folder, self.newest) {
            _ if self.is_unread => return (base != self.newest).then_some(Verdict::Keep),
            (Some(_), _) if self.is_withdrawn && !allowed.revert => Verdict::Conflict,
            (folder, newest) if folder == newest => return None,
            _ if self.is_withdrawn => Verdict::Force,
            _ if self.is_cleared => force_if(allowed.delete_unseen, Verdict::Keep),
            (_, newest) if newest == base || is_ahead => Verdict::Publish,
            (None, _) if base.is_none() && (is_sure || self.recorded.seen_in == 0) => {
                force_if(allowed.delete_unseen, Verdict::Keep)
            }
            (_, None) if !is_sure && is_restored => Verdict::Publish,
            (folder, _) if folder == base && is_sure => force_if(allowed.revert, Verdict::Keep),
            _ => force_if(allowed.revert, Verdict::Conflict),
        })
    }

    fn outcome(&self, verdict: Verdict) -> Option<State> {
        if verdict == Verdict::Keep { self.newest } else { self.folder }
    }
}

/// Fails with the sorted paths that both sides have changed, in different ways.
pub(crate) fn merge(
    paths: &HashMap<SharePath, Sides>,
    occasion: Occasion,
) -> Result<Merge, Vec<SharePath>> {
    let verdicts = paths.iter().filter_map(|(path, it)| Some((path, it.verdict(occasion)?)));
    let mut verdicts = HashMap::from_iter(verdicts);
    keep_folders_above(paths, &mut verdicts);
    let (mut merge, mut conflicts) = (Merge::default(), Vec::new());
    for (path, sides) in paths {
        let seen_in = sides.recorded.seen_in;
        let mut next = Recorded { seen_in, ..Recorded::settled(sides.folder) };
        let is_news =
            sides.folder != sides.recorded.had || (sides.folder.is_some() && seen_in == 0);
        if sides.folder == sides.newest && is_news {
            next.seen_in = seen_in.max(occasion.number - 1);
        }
        // A restored group gives the lost versions' numbers to new ones.
        if sides.recorded.standing == Standing::Unsure {
            next.seen_in = next.seen_in.min(occasion.number - 1);
        }
        if sides.has_anothers_file() {
            next.standing = Standing::Fetched;
        }
        let is_old = next.seen_in.saturating_add(DELETIONS_LAST) < occasion.number;
        if sides.folder.is_none() && (is_old || sides.is_cleared) {
            next = Recorded::default();
        }
        match verdicts.get(path) {
            None => match sides.lapsed().filter(|_| sides.folder.is_none() && !sides.is_unread) {
                Some(_) if sides.is_excluded => next = sides.recorded,
                Some(had) if !sides.is_cleared => {
                    merge.abandoned.insert(path.clone(), had);
                    next.seen_in = occasion.number;
                }
                _ => {}
            },
            Some(Verdict::Conflict) => conflicts.push(path.clone()),
            Some(Verdict::Keep) => drop(merge.behind.insert(path.clone())),
            Some(verdict) => {
                let (from, to, is_forced) =
                    (sides.newest, sides.folder, *verdict == Verdict::Force);
                let (path, is_resumed) = (path.clone(), to.is_some() && to == sides.lapsed());
                let other_mode = None;
                merge.changes.push(Change {
                    path,
                    from,
                    to,
                    seen_in,
                    other_mode,
                    former_trace: sides.former_trace,
                    is_resumed,
                    is_forced,
                });
                let (had, noted) = (sides.lapsed().or(sides.base()), Some(to));
                next = Recorded { had, noted, seen_in: occasion.number, ..sides.recorded };
            }
        }
        if next != sides.recorded && !sides.is_unread {
            merge.before.insert(path.clone(), next);
        }
    }
    merge.changes.sort_unstable_by(|one, other| one.path.cmp(&other.path));
    conflicts.sort_unstable();
    if conflicts.is_empty() { Ok(merge) } else { Err(conflicts) }
}

/// A folder that one side has deleted stays for what the other side has put in it. If the first side
/// has a file there instead, that is a conflict.
fn keep_folders_above<'a>(
    paths: &'a HashMap<SharePath, Sides>,
    verdicts: &mut HashMap<&'a SharePath, Verdict>,
) {
    let staying = verdicts.iter().filter(|(path, it)| paths[**path].outcome(**it).is_some());
    let staying = staying.filter(|(_, verdict)| **verdict != Verdict::Conflict);
    for (path, verdict) in Vec::from_iter(staying.map(|(path, verdict)| (*path, *verdict))) {
        for above in successors(path.parent(), SharePath::parent) {
            let Some(theirs) = verdicts.get_mut(&above) else { break };
            *theirs = match paths[&above].outcome(*theirs) {
                _ if *theirs == Verdict::Conflict => break,
                Some(State::Folder) => break,
                Some(State::Leaf(_)) => Verdict::Conflict,
                None => verdict,
            };
        }
    }
}

impl Merge {
    /// The changes that take a file or link out of the share, and give its content no new name.
    pub fn removals(&self) -> Vec<&Change> {
        let mut new_names = HashMap::<_, usize>::new();
        let additions = self.changes.iter().filter(|it| it.is_an_addition());
        for content in additions.flat_map(|it| [it.to, it.other_mode]).filter_map(State::content) {
            *new_names.entry(content).or_default() += 1;
        }
        let mut is_renamed = |change: &Change| {
            let left = State::content(change.from).and_then(|it| new_names.get_mut(&it));
            left.filter(|left| **left > 0).map(|left| *left -= 1).is_some()
        };
        self.changes
            .iter()
            .filter(|it| it.withdraws() && (it.is_forced || !is_renamed(it)))
            .collect()
    }

    /// What to record once the version `number` has the changes. A version that is shared again after an
    /// `unshare` keeps its number, so the next one may be another folder's.
    pub(crate) fn after(&self, number: u64) -> Edits {
        let row = |to| Recorded { seen_in: number, ..Recorded::settled(to) };
        self.changes.iter().map(|it| (it.path.clone(), row(it.to))).collect()
    }
}

impl Change {
    /// One that an owner has asked for by name, and that comes from no folder.
    pub(crate) fn forced(path: SharePath, from: Option<State>, to: Option<State>) -> Self {
        let (seen_in, other_mode, former_trace, is_resumed) = (0, None, None, false);
        Self { path, from, to, seen_in, other_mode, former_trace, is_resumed, is_forced: true }
    }

    pub fn is_a_deletion(&self) -> bool {
        self.to.is_none()
    }

    /// Whether the newest version has a file or link at the path, and the next has neither.
    pub(crate) fn withdraws(&self) -> bool {
        State::content(self.from).is_some() && State::content(self.to).is_none()
    }

    /// Whether the newest version has nothing at the path.
    pub fn is_an_addition(&self) -> bool {
        self.from.is_none()
    }

    /// Whether it adds a file or link at a path of which the folder's record knows nothing.
    pub fn is_a_new_file(&self) -> bool {
        self.is_an_addition()
            && State::content(self.to).is_some()
            && self.seen_in == 0
            && !self.is_resumed
    }

    /// Whether neither version has a folder at the path.
    pub fn involves_no_folder(&self) -> bool {
        ![self.from, self.to].contains(&Some(State::Folder))
    }

    pub fn replaces_a_folder(&self) -> bool {
        self.from == Some(State::Folder)
    }

    /// Whether the newest version has this very file at the path.
    pub fn replaces_just(&self, hash: Hash, executable: bool) -> bool {
        self.from == Some(State::of_file(hash, executable))
    }

    /// Whether the newest version has a file with this hash at the path.
    pub fn replaces(&self, hash: Hash) -> bool {
        [false, true].into_iter().any(|executable| self.replaces_just(hash, executable))
    }
}
